# Bug 643: a renamed data folder lost its segments

**Found by** a model that read the store for lost data.

**How it showed.** With a zone of over 64 MiB, `data/1` was renamed to a date and an older backup was unpacked. Within seconds five segments were gone at each site. With the folders put back, no site loaded a zone.

**Cause.** Links to segments belong to an incarnation's number. The restored replica had that number, and removed all that its own image did not list. The warden did the same to the links of a replaced incarnation.

**Fix.** At its start, and before either removal, the warden links every segment in use into a folder for each renamed data folder. A replica finds segments there when its folder is put back. If the links cannot be made, nothing is freed.
Links inside the renamed folder would travel with it, but once it is put back its replica could write to segments that a successor maps.

**Cost.** A renamed folder keeps one copy of the zone on the disk, as it does for a small zone, until the administrator deletes its links. The warden's warning names them.

**What remains.** A single `data/N` that is moved out of `data/` before a warden has seen it is not protected. The warden cannot tell it from a deleted one.

**Test.** warden: `a_renamed_data_folder_finds_its_segments_when_it_is_put_back`.

`known_bug_643_so_does_one_that_was_moved_out_of_data` shows what remains.
