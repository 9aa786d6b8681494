# Bug 645: the rescue after deleted data folders was refused, or lacked saved updates

**Found by** a model that tested disk faults.

**How it showed.** All data folders were deleted while the sites ran. With witnesses, `rescue withdraw` then called every folder an old copy. Without them, the new cluster denied up to 1,281 saved updates.

**Cause.** The candidates fetch only what is sealed. The later blocks and their certificates were in the old replicas' memory alone. The witnesses were right to miss the votes.

**Fix.** A replica that finds its files gone stores those blocks, its newest certificates and its last round as `secrets/N/log-end`, before it reports the loss. A testimony includes them, and the round counts against the witness.
Having the candidate fetch them would take a new request, and leave them in memory for longer.

**Cost.** One file of up to 256 blocks beside the secrets. If it does not fit there, the site counts as one that has lost votes, and [the rescue says so](bug-755-rescue-loses-updates-in-silence.md).

**Test.** lab: `sites_with_witnesses_are_rescued_after_all_data_folders_were_deleted`.
