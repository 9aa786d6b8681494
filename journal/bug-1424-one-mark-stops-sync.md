# Bug 1424: one mark that did not fit stopped all of `sync`

A model that tested the backups found it.

**How it showed.** An owners line such as `www.bank r1 locked`, inside the delegation `bank`, ended the run before anything was sent. So did a hold of a name that cannot be delegated. The manual says that the other names go on.

**Cause.** `sync` reads its files with the import's code, which refuses such a line.

**Fix.** When the files are only compared, such a name is listed with its line. Nothing at, above or below it is changed, and the status is 1. The import still refuses the file. So does `sync` if the owners file is an unchanged export, since the two files are then of different exports.
A line that cannot be read still stops the run, such as one whose registrar is no valid name. The file may then be of another format altogether.

**Test.** `a_mark_that_does_not_fit_stops_only_its_own_name`.
