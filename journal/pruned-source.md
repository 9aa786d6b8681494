# A recovery warned that "a stored state is not to be believed"

**How it showed.** In 2 of 11 clusters of 450,000 names, both on XFS, a recovery just after the first signing gave that warning, and then went through. Their logs were not kept.

**The paths.** One line gives it, when an image with the steps after it does not match its seal.

| Folder | When | Is something wrong? |
|---|---|---|
| Its own | A file is damaged, or a transfer left only a checkpoint. A candidate's own folder is empty | Yes, or a crash |
| Another incarnation's | A file is damaged or forged | Yes |
| Another incarnation's | Its owner finishes an image meanwhile. It then shrinks the older image and the journal in steps of 4 MB, and removes the segments that it no longer lists | No. The candidate sees that the images have changed, and reads the folder again |

**Cause.** The last. After the first signing the owner writes its first image, while a candidate takes seconds to replay the whole signing from the journal. The warning came before the second reading. The file system can only shift that race.

**Reproduced** with [a script](../experiments/pruned-source/run) and release 0.2.0 on XFS, with 450,000 names. Two recoveries that began at once did not warn. Of two whose candidates were stopped until the imported image was gone, one warned at height 230, and 0.5 s later inherited height 247 from the same folder.

**Fix.** A candidate warns only if the folder's images have stayed as they were, or have changed during each of its three readings. The warning names the folder. What it believes has not changed. The same script then gave no warning in two stopped recoveries.

| Option that lost | |
|---|---|
| Unlink old files without shrinking them, so that a reader keeps them | A disk that discards a gigabyte at once holds up the votes |
| Have the owner wait for its candidate | A hostile candidate could then fill the disk |

**Test.** `a_source_that_does_not_verify_is_reported_unless_its_owner_has_replaced_the_image`. Its control has the same shrunk file beside an unchanged image, and requires the warning.
