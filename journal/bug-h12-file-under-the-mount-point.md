# Bug H12, continued: what lay under the mount point still passed for the witness

**Found by** a model that wrote none of the code, on the real programs, after [the first fix](bug-h12-unmounted-witness.md).

**How it showed.**

1. A witness's file was left under the mount point, from before the volume was mounted. The machines were restored, booted without their volumes, and were given empty ones. All four sites denied a saved name, and saved new updates.
2. A container's host had mounted a folder of the volume, and booted without it. The site voted with its witness on the system disk.

**Cause.**

1. Reads were exempt from the check of the volume, on the guess that an old file can only show a disk to be old. But it also made the incarnation known, and the warden copied it to the empty volume.
2. The check tried to recognize the folder underneath by how its path had changed, and knew only two patterns.

**Fix.** Two simpler rules replace these.

1. While the noted volume is away, every request fails, reads too. The noted volume has been written since any file under it, so that file has nothing to add.
2. A folder whose path within its file system has changed is refused, unless it is now the root of one.

**What was rejected.** A second kind of record, which shows a disk old but knows no incarnation. Every reader would have to tell the two apart.

**Cost.** A witness that moves to another folder or subvolume of a new volume needs the note deleted, as the message says. That includes a volume that is first mounted above the witness's folder after the site has run.
A warden that cannot read the note at its start treats the witness as missing.

**What is left.** A folder underneath that has the very path within its file system that the witness had within its volume passes for a new volume.

**Tests.** The end of `a_site_takes_the_folder_under_its_witness_for_none_and_votes_again_when_that_is_mounted`, and the table in `warden/src/witness/seat.rs`.
