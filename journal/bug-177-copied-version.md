# Bug 177: a survivor judged `rescue/version` by its seal and its height alone

**How it showed.** In two tests that were written to break the fix of [bug 127](bug-127-serial-falls-at-a-rescue.md).

- The runbook has a fourth survivor copy that file from a signer. A hostile one gave it an old version of the cluster. After a restart the survivor served that, with its serial, and denied an update that it had stored itself.
- A survivor gave its testimony up with `--drop-own`, and helped to renew a shorter estate. Its running server refused the result as older, and would have gone on until its signatures expired.

**Cause.** Every version of the cluster has a true seal. A running server compared heights with what it held, and one that started compared nothing.

**Fix.** The file is refused if its serial is below that of the site's own testimony, unless it is that of the site's estate. A version with the estate's serial replaces one without it, whatever their heights. It costs nothing.
Bugs [200](bug-200-lost-version-with-the-estates-serial.md) and [202](bug-202-later-renewal-is-ignored.md) have since changed both rules.

**Tests.** `a_survivor_that_is_given_an_old_version_does_not_serve_it_after_a_restart` and `a_running_survivor_that_has_given_up_its_testimony_serves_the_renewal` were seen to fail without the fix.

**What is left.** A file that is copied over a newer renewal destroys that. After a restart the survivor then has older signatures, or only its testimony, until it is given a good copy. It refuses the names that this lacks.
