# Bug 645: the rescue after deleted data folders was refused, or lacked saved updates

**Found by** a model that tested disk faults.

**How it showed.** All data folders were deleted while the sites ran. With witnesses, `rescue withdraw` then called every folder an old copy. Without them, the new cluster denied up to 1,281 saved updates.

**Cause.** The candidates fetch only what is sealed. The later blocks and their certificates were in the old replicas' memory alone. The witnesses were right to miss the votes.

**Fix.** A replica that finds its files gone stores those blocks, its newest certificates and its last round as `secrets/N/log-end`, before it reports the loss. A testimony includes them, and the round counts against the witness.
Having the candidate fetch them would take a new request, and leave them in memory for longer.

**A race in that fix.** An aborted stage can still finish a flush. In one of about 90 runs on busy cores, the witness had 7 records of the vote journal and `log-end` had 5, so the rescue called the folder an old copy.
The replica now ends its votes in the step in which it reads where they are. A later vote is neither sent nor told to the witness.

**Cost.** One file of up to 256 blocks beside the secrets. If it does not fit there, the site counts as one that has lost votes, and [the rescue says so](bug-755-rescue-loses-updates-in-silence.md).

**Test.** lab: `sites_with_witnesses_are_rescued_after_all_data_folders_were_deleted`.
