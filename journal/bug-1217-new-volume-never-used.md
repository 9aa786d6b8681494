# Bug 1217: an empty volume in place of a hung witness was never used

**Found by** a model that tested the witness on a FUSE volume which withheld its replies.

**How it showed.** The administrator detached the volume and mounted an empty one, as the manual says. The site never voted again.

**Cause.** The warden waited for its stuck helper without a limit.

**Fix.** A helper that has not replied for 3 s is killed and replaced if the mounts on the way to the witness have changed. A plain time limit was rejected: each attempt on a frozen volume would leave a process that cannot end.

**Test.** lab: `votes_resume_when_an_empty_volume_is_mounted_in_place_of_a_hung_witness`, which failed before the fix.
