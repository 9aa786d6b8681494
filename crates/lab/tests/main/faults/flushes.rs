//! Flushes that really fail: ext4 on a thinly provisioned device whose pool is full.

use super::*;
use septet_ledger::CannotVote;
use std::process::Command;

/// A file system over a folder, with the folder's contents, on a sparse file in a small tmpfs.
struct ThinDisk(PathBuf);

impl ThinDisk {
    /// Nothing, for a user who may not mount. Only the free blocks are ever taken from the device,
    /// so that the file system's own journal goes on working.
    fn mount(folder: PathBuf) -> Option<Self> {
        let disk = Self(folder);
        let script = r#"cp -a "$0" "$0.old" && mkdir "$0.pool" &&
            mount -t tmpfs -o size=72m tmpfs "$0.pool" && truncate -s 64m "$0.pool/device" &&
            mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 "$0.pool/device" &&
            fallocate -l 64m "$0.pool/device" && mount -o loop "$0.pool/device" "$0" &&
            cp -a "$0.old/." "$0" && sync -f "$0""#;
        needs("root, e2fsprogs and a loop device", disk.run(script)).then_some(disk)
    }

    fn run(&self, script: &str) -> bool {
        Command::new("sh").args(["-c", script]).arg(&self.0).output().unwrap().status.success()
    }

    /// Nothing may flush the whole file system meanwhile: ext4 turns read-only when it fails to
    /// write a new directory, and then the disk does not come back.
    fn fill_pool(&self) {
        self.run(r#"fstrim "$0"; cat /dev/zero >> "$0.pool/filler""#);
    }

    /// ext4 sets 2 MB aside for the small files of each core, and trims none of that. Writes would go on
    /// working until a directory is written back. It gives those blocks up when it runs out of others.
    fn drop_preallocations(&self) {
        assert!(self.run(r#"fallocate -l 64m "$0/all"; rm "$0/all" && sync -f "$0""#));
    }

    fn free_pool(&self) {
        assert!(self.run(r#"rm "$0.pool/filler""#));
    }

    /// Drops all that the kernel remembers of it, as a reboot does.
    fn remount(&self) {
        wait_until("the disk is not in use", || self.run(r#"umount "$0""#));
        assert!(self.run(r#"mount -o loop "$0.pool/device" "$0""#));
    }
}

impl Drop for ThinDisk {
    fn drop(&mut self) {
        self.run(r#"umount --lazy "$0"; umount --lazy "$0.pool""#);
    }
}

/// Site 4 is needed, so no new incarnation can make up for its files.
fn cluster_with_thin_disk() -> Option<(Cluster, ThinDisk)> {
    let cluster = small_cluster().sites(4).start();
    cluster.stop(4);
    let disk = ThinDisk::mount(cluster.site_dir(4).join("data"))?;
    cluster.stop(1);
    Some((cluster, disk))
}

#[test]
fn a_replica_votes_again_after_a_failed_flush_without_a_reboot() {
    let Some((cluster, disk)) = cluster_with_thin_disk() else { return };
    cluster.start(4);
    for round in 0..3 {
        cluster.save("r1", &format!("update add before{round}.quill. 3600 NS ns.example."));
        // The replica must not meet a disk that is merely full.
        cluster.pause(4);
        disk.drop_preallocations();
        disk.fill_pool();
        cluster.resume(4);
        wait_until("a flush has failed", || {
            disk.fill_pool();
            status(&cluster, 4).cannot_vote == Some(CannotVote::DiskFailing)
        });
        cluster.stop(4);
        disk.free_pool();
        cluster.start(4);
    }
    cluster.save("r1", "update add after.quill. 3600 NS ns.example.");
    assert_eq!(status(&cluster, 4).incarnation, 1);
    assert!(!cluster.log(4).contains("panicked"));
}

#[test]
fn a_read_only_disk_is_named_and_not_taken_for_a_bug() {
    let Some((cluster, disk)) = cluster_with_thin_disk() else { return };
    assert!(disk.run(r#"mount -o remount,ro "$0""#));
    cluster.site_command("start", 4).output().unwrap();
    wait_until("the replica has said why", || cluster.log(4).contains("only stands in"));
    // Site 1 is down too, so this is an outage.
    wait_until("it answers marked", || serves_marked(&cluster, 4));
    assert!(disk.run(r#"mount -o remount,rw "$0""#));
    wait_until("the warden has said why", || cluster.log(4).contains("the replica ended"));
    let log = cluster.log(4);
    assert!(log.contains("Read-only file system") && !log.contains("panicked"), "{log}");
}

#[test]
fn no_vote_goes_to_a_file_whose_header_was_never_flushed() {
    let Some((cluster, disk)) = cluster_with_thin_disk() else { return };
    let votes = files(&cluster.site_dir(4).join("data/1")).into_iter().map(|(path, _)| path);
    let votes = votes.filter(|path| path.to_string_lossy().contains("votes-")).max().unwrap();
    let header = fs::read(&files(&votes)[0].0).unwrap()[..4096].to_vec();
    // As the runtime leaves the next file, when it fails to flush its header.
    let file = votes.join(format!("{:016x}", 1 << 20));
    wait_until("a flush has failed", || {
        disk.fill_pool();
        fs::write(&file, &header).unwrap();
        fs::File::open(&file).unwrap().sync_all().is_err()
    });
    disk.free_pool();
    cluster.start(4);
    cluster.save("r1", "update add after.quill. 3600 NS ns.example.");
    cluster.stop(4);
    disk.remount();
    let left = files(&votes);
    assert!(!left.is_empty() && !file.exists(), "{left:?}");
    for (path, _) in left {
        assert!(fs::read(path).unwrap().starts_with(&header), "votes follow a header of zeros");
    }
}
