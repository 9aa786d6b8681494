# Bug 2230: a registrar called `-` spoiled all backups

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** Once one of its names was locked, `genesis` and `sync` refused the owners file.

**Cause.** `-` is that file's word for no owner.

**Fix.** `add-registrar` and `genesis` refuse the name for a new registrar. An export writes an existing one as `-.`, and in an earlier export, `-` before a hold or a lock is read as that registrar. `registrar keygen` takes the name, so that its key can be changed.

**Limit.** In an earlier export, a name of that registrar which is only reserved is read as having no owner, and the file is refused until that line has `-.`.

**Test.** `the_names_of_a_registrar_that_is_called_dash_are_read_back`.
