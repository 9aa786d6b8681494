# Bug 20: a leftover named `probe` misled a replica about its disk

**How it showed.** After a crash during a probe of the disk, a replica took a sound disk for a failing one for good. With three such sites nothing was saved. The other way round,
a replica on a read-only disk ended once a second, and its site was silent.

**Cause.** A process that stood in probed with a file named `probe`, and the store with a folder of that name. Each failed on what the other had left.

**Fix.** The process that stands in probes with a file that has no name, as the warden does. A replica removes whatever is named `probe` when it starts.

**Test.** septet: `neither_a_file_nor_a_folder_named_probe_misleads_a_replica_about_its_disk`. Without the fix it fails in its first half.

**Reproducers.** `probe-name-clash.py` finds no file to aim its kill at, and an update is saved 1 s after the disks have room again. `probe-folder-silences.py` sees no restart, and the site answers.

**Cost.** On a file system without `O_TMPFILE`, a replica that cannot open its folders for errors of I/O ends instead of standing in. `site check` names such a file system.

## An attempt to break it

An independent reviewer read the probes and the loop that waits for the disk, and found nothing.
