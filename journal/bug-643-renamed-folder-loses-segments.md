# Bug 643: a renamed data folder lost its segments

**Found by** a model that read the store for lost data.

**How it showed.** With a zone of over 64 MiB, `data/1` was renamed to a date and an older backup was unpacked. Within seconds five segments were gone at each site. With the folders put back, no site loaded a zone.

**Cause.** Links to segments belong to an incarnation's number. The restored replica had that number, and removed all that its own image did not list. The warden did the same to the links of a replaced incarnation.

**Fix.** At its start, and before either removal, the warden links every segment in use into a folder for each renamed data folder. A replica finds segments there when its folder is put back. If the links cannot be made, nothing is freed.
Links inside the renamed folder would travel with it, but once it is put back its replica could write to segments that a successor maps.

**Cost.** A renamed folder keeps one copy of the zone on the disk, as it does for a small zone, until the administrator deletes its links. The warden's warning names them.

**A folder that leaves `data/`** was not protected at first, since the warden cannot tell it from a deleted one. It now keeps the segments of both, unless it has deleted the folder itself.
Each folder of links names its own inode and that of its data folder in an extended attribute. If only the second has changed, the folder was moved. If both have, all of `data/` was copied.
So an administrator who deletes `data/N` must also delete the links that the warning names. A file system without extended attributes has no such protection.

**Tests.** warden: `a_renamed_data_folder_finds_its_segments_when_it_is_put_back`, and `a_folder_that_was_moved_out_of_data_finds_its_segments_when_it_is_put_back`, which was the expected failure.
