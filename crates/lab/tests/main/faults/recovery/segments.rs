//! A zone that is just large enough to be kept in segments.

use super::*;
use std::{
    collections::BTreeSet,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt},
};

fn segments(cluster: &Cluster, incarnation: u64) -> Vec<(PathBuf, u64)> {
    files(&cluster.site_dir(1).join(format!("data/segments/{incarnation}")))
}

/// Whether that incarnation of site 1 has one image, which holds little of the zone.
fn is_segmented(cluster: &Cluster, incarnation: u64) -> bool {
    let images = files(&cluster.site_dir(1).join(format!("data/{incarnation}/images")));
    let segment_bytes: u64 = segments(cluster, incarnation).iter().map(|file| file.1).sum();
    matches!(images[..], [(_, bytes)] if bytes < segment_bytes / 20)
}

/// The inodes of the segments that the replica of site 1 has mapped.
fn mapped(cluster: &Cluster) -> BTreeSet<String> {
    let maps = fs::read_to_string(format!("/proc/{}/maps", cluster.replica(1).unwrap().pid()));
    let inode = |line: &str| line.split_whitespace().nth(4).unwrap().into();
    maps.unwrap().lines().filter(|line| line.contains("/data/segments/")).map(inode).collect()
}

fn can_protect_segments(cluster: &Cluster) -> bool {
    let config = septet_warden::Config::load(&septet_warden::Folder::new(cluster.site_dir(1)));
    let memory_bytes = septet_warden::memory_bytes(&config.unwrap()).unwrap();
    let gaps = thread::spawn(|| septet_warden::confine_to_network(&[]).unwrap()).join().unwrap();
    let obstacle = septet_warden::obstacle_to_segments(&gaps, memory_bytes);
    needs(&format!("a machine that can protect segments: {obstacle:?}"), obstacle.is_none())
}

#[test]
fn a_successor_shares_the_segments_and_damaged_ones_are_fetched_again() {
    let builder = Cluster::builder().zone(&Zone::new(230_000)).sites(4);
    let cluster = builder.args(["--refresh", "off"]).start();
    let load = Load::start(&cluster, Weight::Light);
    if !can_protect_segments(&cluster) {
        cluster.recover(1);
        assert_eq!(folders(&cluster, 1, "data"), ["2"], "this machine cannot protect segments");
        return load.audit(&cluster);
    }
    wait_until("the zone is in segments", || is_segmented(&cluster, 1));
    let before = mapped(&cluster);
    cluster.recover(1);
    assert!(before.len() >= 4 && mapped(&cluster) == before && is_segmented(&cluster, 2));
    wait_until("the old links are gone", || folders(&cluster, 1, "data/segments") == ["2"]);

    // The kernel lets this open the file only when the replica that has mapped it has ended.
    let (replica, files) = (cluster.replica(1).unwrap(), segments(&cluster, 2));
    fs::remove_file(&files[0].0).unwrap();
    fs::set_permissions(&files[1].0, fs::Permissions::from_mode(0o600)).unwrap();
    let file = fs::File::options().write(true).open(&files[1].0).unwrap();
    file.write_all_at(&[0; 4096], files[1].1 / 2).unwrap();
    drop(file);
    wait_until("the replica has ended", || !replica.is_alive());
    wait_until("it has fetched the two", || cluster.log(1).contains("complete=true"));
    wait_until_serving(&cluster, 1);
    let status = status(&cluster, 1);
    assert!(status.problems.iter().any(|it| it.text.contains("segment")), "{status:?}");
    assert!(status.transferred_bytes < status.state_bytes / 2, "{status:?}");
    wait_until("they are written anew", || !files[1].0.exists() && is_segmented(&cluster, 2));

    fs::remove_dir_all(cluster.site_dir(1).join("data/segments")).unwrap();
    wait_until("it writes them from memory", || {
        let inode = |(path, _): (PathBuf, _)| Some(path.metadata().ok()?.ino().to_string());
        let on_disk = BTreeSet::from_iter(segments(&cluster, 2).into_iter().filter_map(inode));
        on_disk.len() == before.len() && mapped(&cluster) == on_disk
    });
    let transfers = cluster.log(1).matches("complete=true").count();
    let (genuine, data) =
        (septet_ledger::Cluster::new(cluster.genesis()).unwrap(), cluster.site_dir(1).join("data"));
    let read = || septet_replica::process::newest_version(&genuine, vec![data.join("2")]).unwrap();
    wait_until("an image lists them", || read().is_some());

    // A stand-in and a rescue read them without a warden.
    cluster.stop(1);
    let remains =
        septet_replica::remains::Remains::read(&genuine, &data, &[], &Default::default()).unwrap();
    assert_eq!(read().unwrap().seal(), remains.version.unwrap().seal());
    cluster.start(1);
    wait_until_serving(&cluster, 1);
    assert_eq!(cluster.log(1).matches("complete=true").count(), transfers);
    load.audit(&cluster);
}

#[test]
fn an_old_replica_neither_changes_its_successors_segments_nor_ends_or_bloats_it() {
    let builder = Cluster::builder().zone(&Zone::new(230_000)).sites(4).lab();
    let attack = ["--refresh=off", "--attack-from=cue", "--hostile=1=spoil-segments"];
    let cluster = builder.args(attack).start();
    if !can_protect_segments(&cluster) {
        return assert!(mapped(&cluster).is_empty());
    }
    let load = Load::start(&cluster, Weight::Light);
    wait_until("the zone is in segments", || is_segmented(&cluster, 1));
    let contents = |number| {
        let files = segments(&cluster, number).into_iter().filter(|file| file.1 > 0);
        BTreeSet::from_iter(files.map(|file| fs::read(file.0).unwrap()))
    };
    let before = (mapped(&cluster), contents(1));
    cluster.attack("1=spoil-segments");
    wait_until("the attack", || cluster.log(1).contains("began to spoil its segments"));
    cluster.attack("");
    cluster.recover(1);
    let log = cluster.log(1);
    assert_eq!(log.matches("recovery: started").count(), 1, "a candidate was ended: {log}");
    assert_eq!(mapped(&cluster), before.0, "it has copied a segment: {log}");
    assert!(contents(2) == before.1, "a segment has changed");
    load.audit(&cluster);
}

#[test]
fn a_last_site_writes_a_deleted_segment_anew() {
    let builder = Cluster::builder().zone(&Zone::new(230_000)).sites(4);
    let cluster = builder.args(["--refresh", "off"]).start();
    if !can_protect_segments(&cluster) {
        return assert!(mapped(&cluster).is_empty());
    }
    wait_until("the zone is in segments", || is_segmented(&cluster, 1));
    (2..=4).for_each(|site| cluster.stop(site));
    // For the last version to be stored.
    thread::sleep(Duration::from_secs(1));
    fs::remove_file(&segments(&cluster, 1)[0].0).unwrap();
    let genuine = septet_ledger::Cluster::new(cluster.genesis()).unwrap();
    wait_until("the disk has the zone again", || {
        let data = vec![cluster.site_dir(1).join("data/1")];
        septet_replica::process::newest_version(&genuine, data).unwrap().is_some()
    });
}

/// The zone is large enough for rounds of segments during its first signing.
#[test]
fn a_founding_ends_in_signed_segments_also_at_a_site_that_starts_late() {
    let builder = Cluster::builder().zone(&Zone::new(460_000)).sites(4).unready();
    let cluster = builder.args(["--refresh", "off"]).start();
    cluster.pause(4);
    wait_until_serving(&cluster, 1);
    if !can_protect_segments(&cluster) {
        return assert!(mapped(&cluster).is_empty());
    }
    let images = || files(&cluster.site_dir(4).join("data/1/images")).into_iter().map(|it| it.1);
    let (imported, mut largest) = (images().max(), None);
    cluster.kill(4);
    wait_until("site 4 has stored what it has fetched", || {
        let has_segments = !files(&cluster.site_dir(4).join("data/segments/1")).is_empty();
        largest = largest.max(images().max());
        assert!(!has_segments || images().max() < imported, "it keeps the imported zone");
        cluster.log(4).contains("loaded")
    });
    assert!(cluster.log(4).contains("complete=true"), "{}", cluster.log(4));
    assert_eq!(largest, imported, "an image has held the zone");
    wait_until_serving(&cluster, 4);
    wait_until("the zone is in signed segments", || {
        let bytes: u64 = segments(&cluster, 1).iter().map(|file| file.1).sum();
        let signed = files(&cluster.site_dir(4).join("data/segments/1"));
        let signed: u64 = signed.iter().map(|file| file.1).sum();
        is_segmented(&cluster, 1) && bytes.abs_diff(signed) < signed / 30
    });
}

/// The zone is large enough for segments from its first version on.
#[test]
fn a_site_that_falls_behind_in_the_first_signing_fetches_into_segments() {
    let builder = Cluster::builder().zone(&Zone::new(720_000)).sites(4).unready();
    let cluster = builder.args(["--refresh", "off"]).start();
    wait_until("site 1 has started", || cluster.replica(1).is_some());
    if !can_protect_segments(&cluster) {
        return assert!(mapped(&cluster).is_empty());
    }
    let images = || files(&cluster.site_dir(1).join("data/1/images")).into_iter().map(|it| it.1);
    let (imported, mut largest) = (images().max(), None);
    wait_until("an image lists the first segments", || images().all(|it| Some(it) != imported));
    cluster.pause(1);
    wait_until_serving(&cluster, 2);
    cluster.kill(1);
    let stored = images().max();
    wait_until("it has stored what it has fetched", || {
        largest = largest.max(images().max());
        let bytes: u64 = segments(&cluster, 1).iter().map(|file| file.1).sum();
        let others = files(&cluster.site_dir(2).join("data/segments/1"));
        let signed: u64 = others.iter().map(|file| file.1).sum();
        let has_fetched = cluster.log(1).contains("complete=true");
        has_fetched && is_segmented(&cluster, 1) && bytes.abs_diff(signed) < signed / 30
    });
    assert!(largest <= stored.max(imported), "an image has held the signed leaves");
    wait_until_serving(&cluster, 1);
}

/// The data of site 1 on a file system whose free room a test can set.
struct TightDisk(PathBuf);

impl TightDisk {
    /// Nothing, for a user who may not mount or a machine that cannot protect segments.
    fn under_cluster() -> Option<(Cluster, Self)> {
        let builder = Cluster::builder().zone(&Zone::new(230_000)).sites(4);
        let cluster =
            Some(builder.args(["--refresh", "off"]).start()).filter(can_protect_segments)?;
        wait_until("the zone is in segments", || is_segmented(&cluster, 1));
        cluster.stop(1);
        let disk = Self(cluster.site_dir(1).join("data"));
        let script = r#"cp -a "$0" "$0.old" && mount -t tmpfs -o size=200m tmpfs "$0" &&
            cp -a "$0.old/." "$0""#;
        needs("root, to mount a file system", disk.run(script)).then_some(())?;
        cluster.start(1);
        wait_until_serving(&cluster, 1);
        // The warden takes its reserve within a second or two, and would take the room that a test leaves.
        wait_until("the free room is steady", || {
            disk.run(
                r#"free() { stat -f -c '%a * %S' "$0"; }; before=$(($(free))); sleep 2
                [ $((before - $(free))) -lt 1000000 ]"#,
            )
        });
        Some((cluster, disk))
    }

    fn run(&self, script: &str) -> bool {
        Command::new("sh").args(["-c", script]).arg(&self.0).status().unwrap().success()
    }

    fn leave_free(&self, bytes: u64) {
        let script =
            r#"rm -f "$0/filler"; fallocate "$0/filler" -l $(($(stat -f -c '%a * %S' "$0")"#;
        assert!(self.run(&format!("{script} - {bytes}))")));
    }
}

impl Drop for TightDisk {
    fn drop(&mut self) {
        self.run(r#"umount --lazy "$0""#);
    }
}

#[test]
fn on_a_tight_disk_the_segments_are_written_once_the_predecessor_is_gone() {
    let Some((cluster, _disk)) = TightDisk::under_cluster() else { return };
    assert!(cluster.site_command("recover", 1).arg("--cold").status().unwrap().success());
    wait_until("the zone is in segments again", || is_segmented(&cluster, 2));
}

#[test]
fn a_cold_recovery_needs_no_room_for_a_second_copy_and_the_old_replica_serves_meanwhile() {
    let Some((cluster, disk)) = TightDisk::under_cluster() else { return };
    let (load, before) = (Load::start(&cluster, Weight::Light), mapped(&cluster));
    let zone_bytes: u64 = segments(&cluster, 1).iter().map(|file| file.1).sum();
    let logged = cluster.log(1).len();
    disk.leave_free(zone_bytes * 9 / 10);
    assert!(cluster.site_command("recover", 1).arg("--cold").status().unwrap().success());
    let log = cluster.log(1).split_off(logged);
    assert!(!log.contains("suspend") && !log.contains("takes the old segments"), "{log}");
    assert!(is_segmented(&cluster, 2) && mapped(&cluster).is_disjoint(&before));
    let transferred = status(&cluster, 1).transferred_bytes;
    assert!((zone_bytes..zone_bytes * 3 / 2).contains(&transferred), "{transferred}");
    load.audit(&cluster);
}

/// Site 4 is down, so the warden suspends nothing.
#[test]
fn on_a_tight_disk_a_candidate_waits_only_for_the_room_that_it_needs() {
    let Some((cluster, disk)) = TightDisk::under_cluster() else { return };
    cluster.stop(4);
    disk.leave_free(30 << 20);
    assert!(disk.run(r#"fallocate -l 28M "$0/more""#));
    let mut order = cluster.site_command("recover", 1).spawn().unwrap();
    wait_until("it has no room", || cluster.log(1).contains("only stands in"));
    fs::remove_file(disk.0.join("more")).unwrap();
    wait_until("it has taken over", || order.try_wait().unwrap().is_some());
    assert!(order.wait().unwrap().success());
}
