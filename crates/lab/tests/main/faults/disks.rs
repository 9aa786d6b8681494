//! A disk that fails stops its replica's votes and no other's. One that was damaged is not believed.

use super::*;
use septet_lab::outside::{Security, Unbound};
use septet_ledger::{CannotVote, ProblemKind};
use std::process::Command;

/// The replica says why it does not vote, and refuses queries while the others go on.
fn expect_refusals(cluster: &Cluster, load: &Load, site: Site) {
    let is_failing = || status(cluster, site).cannot_vote == Some(CannotVote::DiskFailing);
    wait_until("the replica finds its disk failing", is_failing);
    let (process, problems) = (cluster.replica(site), status(cluster, site).problems);
    assert!(problems.iter().any(|problem| problem.kind == ProblemKind::DiskFull), "{problems:?}");
    load.wait_for_rounds(2);
    assert!(refuses(cluster, site) && status(cluster, site).serial.is_some());
    assert!(is_failing() && process.is_some() && cluster.replica(site) == process);
}

/// The replica has stopped, its warden has said why and has restarted it, and the others go on.
fn expect_clear_stop(cluster: &Cluster, load: &Load, site: Site, stops_before: usize) {
    let last_words = || {
        let log = cluster.log(site);
        log.lines()
            .filter(|line| line.contains("the replica ended"))
            .nth(stops_before)
            .map(String::from)
    };
    wait_until("the replica has stopped", || last_words().is_some());
    let words = last_words().unwrap();
    assert!(words.contains("is the disk full?") && !words.contains("bug"), "{words}");
    wait_until_serving(cluster, site);
    load.wait_for_rounds(2);
}

fn limit_file_size(cluster: &Cluster, site: Site, bytes: impl std::fmt::Display) {
    let pid = cluster.replica(site).unwrap().pid();
    let limit = [format!("--pid={pid}"), format!("--fsize={bytes}:")];
    assert!(Command::new("prlimit").args(limit).status().unwrap().success());
}

fn warden_of(cluster: &Cluster, site: Site) -> String {
    let pid = cluster.replica(site).unwrap().pid();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap().trim().into()
}

/// Two recoveries wait with their tickets, and the disks of the other two sites fail. All four answer
/// each other, and restarts would leave too few to pledge.
#[test]
fn replicas_are_not_restarted_together_in_an_outage_in_which_all_sites_answer() {
    let cluster = small_cluster().sites(4).start();
    cluster.save("r1", "update add saved.quill. 3600 NS ns.example.");
    let pids = || [1, 2].map(|site| cluster.replica(site).map(|it| it.pid()));
    let before = pids();
    for site in [3, 4] {
        limit_file_size(&cluster, site, 0);
    }
    for site in [3, 4] {
        let is_failing = || status(&cluster, site).cannot_vote == Some(CannotVote::DiskFailing);
        wait_until("the replica finds its disk failing", is_failing);
    }
    let recover =
        |site| cluster.site_command("recover", site).stderr(std::process::Stdio::null()).spawn();
    let orders = [1, 2].map(|site| recover(site).unwrap());
    wait_until("both have tickets", || (1..=2).all(|it| cluster.log(it).contains("ticket signed")));
    // A scout's first finding can come too late for the first time that the warden looks.
    thread::sleep(2 * septet_warden::machine::HANDOVER_TIMEOUT + Duration::from_secs(3));
    assert_eq!(pids(), before, "a replica whose pledge is needed was restarted");
    assert!(cluster.query(1, "quill.", Rtype::DNSKEY).marked);
    for site in [3, 4] {
        cluster.stop(site);
        cluster.start(site);
    }
    for mut order in orders {
        wait_until("the recovery has ended", || order.try_wait().unwrap().is_some());
        assert!(order.wait().unwrap().success());
    }
}

/// No process that this warden starts from now on can write a byte.
fn forbid_writes(warden: &str) {
    let limit = [&format!("--pid={warden}"), "--fsize=0:"];
    assert!(Command::new("prlimit").args(limit).status().unwrap().success());
}

#[test]
fn a_replica_that_cannot_store_a_newer_version_from_another_folder_keeps_its_own_and_denies_nothing()
 {
    let cluster = small_cluster().sites(4).start();
    let (warden, data) = (warden_of(&cluster, 4), cluster.site_dir(4).join("data"));
    cluster.stop(4);
    assert!(
        Command::new("cp").args(["-a", "1", "old"]).current_dir(&data).status().unwrap().success()
    );
    cluster.start(4);
    cluster.save("r1", "update add late.quill. 3600 NS ns.example.");
    let saved = cluster.sites().map(|site| status(&cluster, site).height).max().unwrap();
    wait_until("it has stored a newer version", || status(&cluster, 4).height > saved);
    let mark = || fs::read(cluster.site_dir(4).join("secrets/1/mark")).unwrap();
    for _ in 0..3 {
        let before = mark();
        wait_until("it has made a mark", || mark() != before);
    }
    cluster.stop(4);
    for (from, to) in [("1", "0"), ("old", "1")] {
        fs::rename(data.join(from), data.join(to)).unwrap();
    }
    forbid_writes(&warden);
    assert!(cluster.site_command("start", 4).output().unwrap().status.success());
    let is_failing = || status(&cluster, 4).cannot_vote == Some(CannotVote::DiskFailing);
    wait_until("the replica finds its disk failing", is_failing);
    assert!(refuses(&cluster, 4) && status(&cluster, 4).serial.is_some());
}

/// New processes inherit the warden's limit, so only the candidates' writes fail.
#[test]
fn candidates_whose_writes_fail_do_not_get_the_serving_replica_stopped() {
    let cluster = small_cluster().sites(4).start();
    let (load, replica) = (Load::start(&cluster, Weight::Light), cluster.replica(4).unwrap());
    forbid_writes(&warden_of(&cluster, 4));
    let mut recovery = cluster.site_command("recover", 4).spawn().unwrap();
    wait_until("a candidate has begun", || cluster.site_dir(4).join("secrets/2").exists());
    load.wait_for_rounds(20);
    assert!(cluster.replica(4) == Some(replica) && recovery.try_wait().unwrap().is_none());
    let reply = cluster.first_reply(4, "quill.", Rtype::SOA);
    assert!(reply.serial().is_some() && !reply.marked, "{reply:?}");
    recovery.kill().and_then(|()| recovery.wait()).unwrap();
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
        expect_refusals(&cluster, &load, 4);
        limit_file_size(&cluster, 4, "unlimited");
        expect_clear_stop(&cluster, &load, 4, stops);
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
        needs("root, to mount a file system", output.status.success()).then(|| Self(folder))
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
            expect_refusals(&cluster, &load, 4);
            cluster.stop(4);
            cluster.start(4);
            expect_refusals(&cluster, &load, 4);
            fs::remove_file(disk.filler()).unwrap();
        }
        None => {
            limit_file_size(&cluster, 4, 1);
            expect_refusals(&cluster, &load, 4);
            limit_file_size(&cluster, 4, "unlimited");
        }
    }
    expect_clear_stop(&cluster, &load, 4, 0);
    prove_needed(&cluster, &load, 4);
    load.audit(&cluster);
}

#[test]
fn a_candidate_without_room_leaves_the_disk_to_the_running_replica() {
    let cluster = small_cluster().sites(4).start();
    cluster.stop(4);
    let Some(disk) = SmallDisk::mount(cluster.site_dir(4).join("data")) else { return };
    cluster.start(4);
    wait_until_serving(&cluster, 4);
    fs::write(disk.filler(), vec![1; 32 << 20]).unwrap_err();
    let filler = fs::File::options().write(true).open(disk.filler()).unwrap();
    filler.set_len(filler.metadata().unwrap().len() - (4 << 20)).unwrap();

    let mut recovery = cluster.site_command("recover", 4).spawn().unwrap();
    let says_so = |it: &Status| it.problems.iter().any(|it| it.text.contains("disk is too small"));
    wait_until("the status names the disk", || cluster.status()[3].as_ref().is_some_and(says_so));
    filler.set_len(0).unwrap();
    assert!(recovery.wait().unwrap().success());
    wait_until("the problem is gone", || {
        cluster.status()[3].as_ref().is_some_and(|it| !says_so(it))
    });
}

#[test]
fn a_zone_that_is_deleted_at_all_running_sites_is_stored_again_from_memory() {
    let mut cluster = small_cluster().sites(4).start();
    cluster.save("r1", "update add late.quill. 3600 NS ns.example.");
    cluster.sites().for_each(|site| cluster.pause(site));
    for site in cluster.sites() {
        fs::remove_dir_all(cluster.site_dir(site).join("data/1")).unwrap();
    }
    cluster.sites().for_each(|site| cluster.resume(site));
    for site in cluster.sites() {
        wait_until("a candidate has a ticket", || cluster.log(site).contains("ticket signed"));
        let problems = status(&cluster, site).problems;
        let has = |kind| problems.iter().any(|problem| problem.kind == kind);
        assert!(has(ProblemKind::DamagedFile) && !has(ProblemKind::DiskFull), "{problems:?}");
    }
    cluster.kill_all();
    for site in cluster.sites() {
        let images = files(&cluster.site_dir(site).join("data/2/images"));
        let has_name = |bytes: Vec<u8>| bytes.windows(5).any(|part| part == b"\x04late");
        assert!(images.iter().any(|(path, _)| has_name(fs::read(path).unwrap())));
    }
}

#[test]
fn a_replica_whose_files_are_gone_is_not_restarted_while_its_candidates_fail() {
    let cluster = small_cluster().sites(4).start();
    // The warden spares only a replica that it knows to have the zone, and writes this after that.
    let approved = cluster.site_dir(4).join("warden/last-good-settings");
    wait_until("its replica is established", || approved.exists());
    let (process, data) = (cluster.replica(4), cluster.site_dir(4).join("data"));
    cluster.pause(4);
    fs::remove_dir_all(&data).unwrap();
    fs::write(&data, "").unwrap();
    cluster.resume(4);
    let mut recovery = cluster.site_command("recover", 4).spawn().unwrap();
    wait_until("five candidates have failed", || cluster.log(4).matches("given up").count() >= 5);
    assert!(process.is_some() && cluster.replica(4) == process);
    fs::remove_file(&data).and_then(|()| fs::create_dir(&data)).unwrap();
    assert!(recovery.wait().unwrap().success());
}

#[test]
fn a_site_votes_again_by_itself_when_its_disk_is_back() {
    let cluster =
        Cluster::builder().zone(&Zone::new(200)).sites(4).args(["--refresh", "off"]).start();
    let load = Load::start(&cluster, Weight::Light);
    limit_file_size(&cluster, 4, 0);
    expect_refusals(&cluster, &load, 4);
    cluster.stop(1);
    limit_file_size(&cluster, 4, "unlimited");
    load.wait_for_rounds(3);
    cluster.start(1);
    load.audit(&cluster);
}

/// Nothing can be sealed, and once the other sites are gone only the failed ones can pledge.
#[test]
fn sites_whose_disks_have_failed_serve_in_an_outage() {
    let cluster = small_cluster().start();
    (1..=3).for_each(|site| limit_file_size(&cluster, site, 0));
    let is_failing = |site| status(&cluster, site).cannot_vote == Some(CannotVote::DiskFailing);
    wait_until("three disks are failing", || (1..=3).all(is_failing));
    wait_until("all serve", || cluster.sites().all(|site| serves_marked(&cluster, site)));
    let (security, _) = Unbound::of(&cluster).resolve("nothing.quill.", Rtype::DS);
    assert_eq!(security, Security::Secure);
    (4..=7).for_each(|site| cluster.kill(site));
    thread::sleep(Duration::from_secs(1));
    wait_until("the three serve", || (1..=3).all(|site| serves_marked(&cluster, site)));
    assert!((1..=3).all(|site| is_failing(site) && page(&cluster, site, "/healthz").is_some()));
}

/// Two of four sites are as many as an outage needs.
#[test]
fn a_site_whose_disk_failed_before_the_last_update_serves_in_an_outage() {
    let cluster = small_cluster().sites(4).start();
    limit_file_size(&cluster, 4, 0);
    let is_failing = || status(&cluster, 4).cannot_vote == Some(CannotVote::DiskFailing);
    wait_until("the replica finds its disk failing", is_failing);
    let before = status(&cluster, 4).serial;
    cluster.save("r1", "update add late.quill. 3600 NS ns.example.");
    wait_until("site 1 has sealed that", || status(&cluster, 1).serial > before);
    (2..=3).for_each(|site| cluster.kill(site));
    wait_until("there is an outage", || status(&cluster, 1).is_in_outage);
    thread::sleep(Duration::from_secs(2));
    let reply = cluster.first_reply(4, "quill.", Rtype::DNSKEY);
    assert!(reply.marked, "the site with the failed disk refuses");
}

/// A folder in its place gives a lasting read error, as a bad sector does.
#[test]
fn a_replica_whose_mark_cannot_be_read_is_replaced() {
    let cluster =
        Cluster::builder().zone(&Zone::new(200)).sites(4).args(["--refresh", "off"]).start();
    cluster.stop(4);
    let mark = cluster.site_dir(4).join("secrets/1/mark");
    fs::remove_file(&mark).and_then(|()| fs::create_dir(&mark)).unwrap();
    cluster.start(4);
    wait_until("a new incarnation serves", || {
        let status = status(&cluster, 4);
        status.incarnation > 1 && status.state == Phase::Serving
    });
}

/// The backup's segments are shorter than those that they overwrite. Newer files stay.
#[test]
fn sites_that_have_all_lost_versions_to_a_backup_do_not_vote_until_one_has_them() {
    let cluster = small_cluster().sites(4).start();
    let tar = |site, verb, name: &str| {
        let mut command = Command::new("tar");
        command.args([verb, name, "data"]).current_dir(cluster.site_dir(site));
        // Files change while it reads them.
        assert!(matches!(command.output().unwrap().status.code(), Some(0 | 1)));
    };
    cluster.sites().for_each(|site| tar(site, "cf", "old.tar"));
    cluster.save("r1", "update add late.quill. 3600 NS ns.example.");
    let saved = cluster.sites().map(|site| status(&cluster, site).height).max().unwrap();
    for site in cluster.sites() {
        wait_until("it has stored the update", || status(&cluster, site).height >= saved);
        let mark = || fs::read(cluster.site_dir(site).join("secrets/1/mark")).unwrap();
        for _ in 0..2 {
            let before = mark();
            wait_until("it has made a mark", || mark() != before);
        }
    }
    cluster.sites().for_each(|site| cluster.stop(site));
    cluster.sites().for_each(|site| tar(site, "cf", "new.tar"));
    cluster.sites().for_each(|site| tar(site, "xf", "old.tar"));
    cluster.sites().for_each(|site| cluster.start(site));
    for site in cluster.sites() {
        let refuses = || status(&cluster, site).cannot_vote == Some(CannotVote::LostVersions);
        wait_until("it has found the loss", refuses);
    }

    // The others get from one site what that had stored, so it must be the one that got furthest.
    let reached = |site: &Site| {
        let text = status(&cluster, *site).problems.pop().unwrap().text;
        text.rsplit(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let holder = cluster.sites().max_by_key(reached).unwrap();
    cluster.stop(holder);
    tar(holder, "xf", "new.tar");
    cluster.start(holder);
    cluster.save("r1", "update add later.quill. 3600 NS ns.example.");
    for site in cluster.sites() {
        let reply = || cluster.query(site, "late.quill.", Rtype::NS);
        wait_until("it serves the update", || reply().records(Rtype::NS).count() == 1);
    }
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
    let problems = status(&cluster, 4).problems;
    assert!(problems.iter().any(|problem| problem.text.starts_with("images/")), "{problems:?}");
    prove_needed(&cluster, &load, 4);
    load.audit(&cluster);
}

/// A flush that hangs gives no error, and leases need no disk, so all sites go on serving unmarked.
#[test]
fn disks_that_hang_are_named_and_count_as_faults() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let hang = |site| {
        let pid = cluster.replica(site).unwrap().pid().to_string();
        let mut strace = Command::new("setpriv");
        strace.args(["--pdeathsig", "KILL", "strace", "-f", "-qq", "-o", "/dev/null", "-p", &pid]);
        strace.args([
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            "inject=fsync,fdatasync:delay_enter=600s",
        ]);
        strace.spawn().unwrap()
    };
    let tracers = [1, 2].map(hang);
    let faulty = |site| status(&cluster, site).cannot_vote == Some(CannotVote::DiskFailing);
    let is_stalled =
        |site| status(&cluster, site).problems.iter().any(|it| it.kind == ProblemKind::Stalled);
    wait_until("both are named", || faulty(1) && faulty(2) && is_stalled(3));
    assert!(!faulty(3));
    for mut tracer in tracers {
        tracer.kill().and_then(|()| tracer.wait()).unwrap();
    }
    load.wait_for_rounds(2);
    wait_until("all is well again", || {
        cluster.sites().all(|site| !faulty(site) && !is_stalled(site))
    });
    load.audit(&cluster);
}
