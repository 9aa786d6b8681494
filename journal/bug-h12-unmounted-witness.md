# Bug H12: an unmounted witness moved to the system disk

**Found by** a model that wrote none of the code, on the real programs.

**How it showed.** The sites had their folders on volumes of their own, and their witnesses' volumes were unmounted. They went on voting with a file under the mount point, and `site check` passed. After a restore of the machines all four denied a saved name.

**Cause.** The witness's device was compared only with those of the site's folders. The system disk passed for a new volume, to which a running warden writes its record.

**Fix.** `site init` and the warden note the witness's mount point, and its path within its file system, in `warden/witness-volume`. The helper checks before each write that the folder has not fallen back to what lies underneath. That is so if the inner path has changed, and either the mount point has moved up or the inner path has only grown. [A later fix](bug-h12-file-under-the-mount-point.md) has replaced that rule.

**What was rejected.** "The folder was a mount point" misses a witness in a folder of a larger volume. It also misses a container, whose bind mount stays when the host's volume is not there. The mount point alone differs between a service's namespace and a command's. The device's number would refuse a new volume, which the manual allows.

**Cost.** Two `stat` calls and one more walk of the path for each vote. A bind mount of a folder that replaces a whole volume looks like the container's case, and needs the note deleted.

**What is left.** A volume that has never been seen mounted by this release cannot be missed. So mount it before the first start after the upgrade, and before you add `witness` to an existing site.

**Tests.** `a_site_takes_the_folder_under_its_witness_for_none_and_votes_again_when_that_is_mounted`, and the table in `warden/src/witness/seat.rs`.
