# Bug 1120: votes before the first version did not wait for the witness

**Found by** a model that followed the runbooks.

**How it showed.** A quorum of sites was restored to snapshots from just after `join`, and their witnesses' volumes were mounted 5 s after the start. They began a second history, denied a saved name, and gave it to another registrar.

**Cause.** A replica without a stored version has no watermark, so its votes did not wait. When the witness was read, its watermark was of another history, and so said nothing.

**Fix.** Every vote waits. One without a watermark leaves when the warden has read the witness and found nothing new.

**Cost.** A cluster is founded only when a quorum's witnesses work (N5).

**Test.** replica: `a_vote_before_the_first_version_waits_until_the_witness_has_been_read`.
