//! A disk that fails stops its replica and no other. One that was damaged is not believed.

use super::*;
use std::process::Command;

/// The replica has stopped, its warden has said why, and the others go on.
fn expect_clear_stop(cluster: &Cluster, load: &Load, site: Site, stops_before: usize) {
    let last_words = || {
        let log = cluster.log(site);
        log.lines().filter(|line| line.contains("stays down")).nth(stops_before).map(String::from)
    };
    wait_until("the replica has stopped", || last_words().is_some());
    let words = last_words().unwrap();
    assert!(words.contains("is the disk full?") && !words.contains("bug"), "{words}");
    assert!(cluster.replica(site).is_none());
    load.wait_for_rounds(2);
}

fn limit_file_size(cluster: &Cluster, site: Site, bytes: u64) {
    let pid = cluster.replica(site).unwrap().pid();
    let limit = [format!("--pid={pid}"), format!("--fsize={bytes}")];
    assert!(Command::new("prlimit").args(limit).status().unwrap().success());
}

/// The smallest limit hits the votes, and the others tear a record of the blocks or the steps.
#[test]
fn a_failed_write_stops_that_replica_with_a_clear_error() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Heavy);
    for (stops, limit_bytes) in [0, 500_000, 0, 2_000_000].into_iter().enumerate() {
        wait_until_serving(&cluster, 4);
        load.wait_for_rounds(1);
        limit_file_size(&cluster, 4, limit_bytes);
        expect_clear_stop(&cluster, &load, 4, stops);
        cluster.start(4);
    }
    prove_needed(&cluster, &load, 4);
    load.audit(&cluster);
}

/// A small file system over a folder, with the folder's contents.
struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Nothing, for a user who may not mount.
    fn mount(folder: PathBuf) -> Option<Self> {
        let script = r#"cp -a "$0" "$0.old" && mount -t tmpfs -o size=32m tmpfs "$0" &&
            cp -a "$0.old/." "$0""#;
        let output = Command::new("sh").args(["-c", script]).arg(&folder).output().unwrap();
        output.status.success().then(|| Self(folder))
    }

    fn filler(&self) -> PathBuf {
        self.0.join("filler")
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
fn a_full_disk_stops_that_replica_until_there_is_room() {
    let cluster = small_cluster().sites(4).start();
    cluster.stop(4);
    let disk = SmallDisk::mount(cluster.site_dir(4).join("data"));
    cluster.start(4);
    let load = Load::start(&cluster, Weight::Heavy);
    wait_until_serving(&cluster, 4);
    load.wait_for_rounds(2);

    match &disk {
        Some(disk) => {
            fs::write(disk.filler(), vec![1; 32 << 20]).unwrap_err();
            expect_clear_stop(&cluster, &load, 4, 0);
            cluster.start(4);
            expect_clear_stop(&cluster, &load, 4, 1);
            fs::remove_file(disk.filler()).unwrap();
        }
        None => {
            limit_file_size(&cluster, 4, 1);
            expect_clear_stop(&cluster, &load, 4, 0);
        }
    }
    cluster.start(4);
    prove_needed(&cluster, &load, 4);
    load.audit(&cluster);
}

/// Harms the largest file of a folder in three ways, and restarts site 4 after each.
fn damage(cluster: &Cluster, load: &Load, folder: &str) {
    let tear: fn(&mut Vec<u8>) = |bytes| bytes.truncate(bytes.len() - 7);
    let flip: fn(&mut Vec<u8>) = |bytes| *bytes.iter_mut().rev().nth(200).unwrap() ^= 1;
    let wipe: fn(&mut Vec<u8>) = |bytes| bytes.fill(0);
    for harm in [tear, flip, wipe] {
        load.wait_for_rounds(3);
        cluster.kill(4);
        let files = files(&data_folder(cluster, 4, folder));
        let (path, _) = files.iter().max_by_key(|file| file.1).unwrap();
        let mut bytes = fs::read(path).unwrap();
        harm(&mut bytes);
        fs::write(path, bytes).unwrap();
        cluster.start(4);
        wait_until_serving(cluster, 4);
    }
}

#[test]
fn torn_and_damaged_files_are_made_good_from_the_peers() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    for folder in ["steps", "blocks", "images"] {
        damage(&cluster, &load, folder);
    }
    // So far the journal has made up for the image, as the first signing rewrote every leaf.
    // Now a transfer leaves an image that nothing on this disk can make up for.
    lose_state(&cluster, 4);
    damage(&cluster, &load, "images");
    assert!(cluster.log(4).contains("not to be believed"));
    prove_needed(&cluster, &load, 4);
    load.audit(&cluster);
}
