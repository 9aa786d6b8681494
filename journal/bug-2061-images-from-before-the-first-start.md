# Bug 2061: images from before the first start began the cluster again

**Fixed.** A model that wrote none of the code [showed it](check-of-the-upgrade.md) on real processes.

**How it showed.** All sites were restored to images from between `site join` and their first start, beside empty witness volumes. They founded the cluster again, and denied every name that had been saved.

**Cause.** An empty witness stops only a disk that has votes. We had thought that no fix exists, since every byte is as at the founding. That held only because the founding left nothing outside the image.

**Fix.** `site join` writes the first record to the witness, and notes that in `warden/founder-witnessed`. With that note, the founding incarnation does not vote beside a witness that does not know it. It reports `witness-empty`, and waits for the volume or for `site confirm-disk`. A trial is exempt.

**Cost.** The witness's volume must take a write at `site join`. If it is replaced before the first start, the administrator must confirm the disk.

**Tests.** `a_founder_whose_witness_has_lost_its_first_record_votes_only_on_its_administrators_word`, and `an_image_from_before_the_first_start_founds_nothing_beside_an_empty_witness` on real processes.

## What remains

An image from before `site join` holds no cluster, and to run that command on it is to found one again. An image of a site that an earlier release has joined, or that got its witness after it joined, lacks the note.
