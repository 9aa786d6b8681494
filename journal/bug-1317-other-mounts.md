# Bug 1317: other mounts used up a hung witness's helpers

**Found by** a model that tested the fix of [bug 1217](bug-1217-new-volume-never-used.md).

**How it showed.** After nine logins beside a dead share, the empty volume in its place was not used. And root's `site check` failed if only root could read the program.

**Cause.** A stuck helper was replaced at any mount, up to 16 times. The check started its helper with the rights of the site's user.

**Fix.** Only the mounts at and above the witness count, so the limit is gone. The helper is started with the command's own rights.

**Test.** `votes_resume_when_an_empty_volume_is_mounted_in_place_of_a_hung_witness` now makes other mounts first. The second half has no test, since it takes root.
