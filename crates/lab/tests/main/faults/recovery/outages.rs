//! Outages that meet recoveries at many sites at once.

use super::*;
use septet_lab::{Rcode, cluster::PATIENCE, dns};
use std::ops::RangeInclusive;

/// Has one resharing take in the tickets of `sites`, and crashes their candidates after the block
/// that changes the roster is final and before it is sealed. The delay widens that moment.
fn crash_candidates_before_the_seal(count: u8, sites: RangeInclusive<Site>) {
    let builder = Cluster::builder().zone(&Zone::new(200)).sites(count).lab();
    let cluster = builder.args(["--refresh", "10m", "--delay-ms", "100"]).args(SLOW).start();
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(1);
    // A stopped site runs only its candidate, so there is no quorum until all have tickets.
    sites.clone().for_each(|site| cluster.stop(site));
    let requests: Vec<_> = sites.clone().map(|site| Request::new(&cluster, site, &[])).collect();
    wait_until("all have tickets", || {
        sites.clone().all(|site| cluster.log(site).contains("ticket signed"))
    });
    sites.clone().for_each(|site| cluster.start(site));
    let deadline = std::time::Instant::now() + septet_lab::cluster::PATIENCE;
    while status(&cluster, 1).key_period < 2 {
        assert!(std::time::Instant::now() < deadline, "the roster never changed");
    }
    let candidates: Vec<_> = sites.clone().filter_map(|site| candidate(&cluster, site)).collect();
    candidates.iter().for_each(|candidate| drop(candidate.signal(Signal::SIGABRT)));
    assert_eq!(candidates.len(), sites.len(), "a candidate had taken over before the blow");

    requests.into_iter().for_each(Request::succeed);
    sites.for_each(|site| wait_until_replaced(&cluster, site, 1));
    load.wait_for_rounds(2);
    assert_key_is_kept(&cluster, &Vec::from_iter(cluster.sites()));
    load.audit(&cluster);
}

const SLOW: [&str; 2] = ["--site-delay", "100ms"];

/// A warden that drops a failed candidate's versions, and erases the rest for it when the roster
/// names it, loses the zone and the key at every site.
#[test]
fn all_candidates_crash_just_before_the_roster_names_them() {
    crash_candidates_before_the_seal(4, 1..=4);
}

/// The other three are too few, so the candidates must run again without waiting for a timer.
#[test]
fn four_of_seven_candidates_crash_just_before_the_roster_names_them() {
    crash_candidates_before_the_seal(7, 1..=4);
}

/// The recovery becomes overdue twice in the outage. It takes two minutes, mostly idle.
#[test]
fn survivors_answer_every_query_while_their_replicas_are_restarted() {
    let cluster = small_cluster_with(["--refresh", "30s"]).start();
    // A writer's name must be refused if the outage leaves its last update in doubt. This one's is
    // sealed at each survivor, since a query for the SOA waits for that.
    cluster.save("r1", "update add saved.quill. 3600 NS ns.example.");
    for site in 1..=4 {
        wait_until("it has sealed the name", || cluster.serial(site).is_some());
    }
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(1);
    (5..=7).for_each(|site| cluster.stop(site));
    wait_until("it knows of the outage", || status(&cluster, 1).is_in_outage);
    let request = Request::new(&cluster, 1, &[]);
    // Each query is sent only once, so a single one that is dropped fails the test.
    let answers = || {
        let reply = dns::ask(cluster.dns_address(1), "saved.quill.", Rtype::NS, PATIENCE).unwrap();
        assert_eq!((reply.rcode, reply.records(Rtype::NS).count()), (Rcode::NOERROR, 1));
    };
    for restarts in 1..=2 {
        wait_until("the old replica is restarted", || {
            answers();
            cluster.log(1).matches("incarnation 1 is restarted").count() >= restarts
        });
        wait_until("it has the sockets back", || {
            answers();
            status(&cluster, 1).incarnation == 1
        });
    }
    assert_eq!(folders(&cluster, 1, "secrets"), ["1", "2"], "the candidate was given up");
    (5..=7).for_each(|site| cluster.start(site));
    request.succeed();
    load.audit(&cluster);
}

/// Bugs 166 and 173. The first replica to be restarted is paused, as if its zone took long to load.
#[test]
fn no_second_of_four_survivors_is_restarted_until_the_first_is_back() {
    let cluster = small_cluster_with(["--refresh", "60s"]).start();
    cluster.save("r1", "update add saved.quill. 3600 NS ns.example.");
    for site in 1..=4 {
        wait_until("it holds a lease", || status(&cluster, site).has_lease);
    }
    (5..=7).for_each(|site| cluster.stop(site));
    for site in 1..=4 {
        wait_until("it knows of the outage", || status(&cluster, site).is_in_outage);
    }
    let restarts = |site| cluster.log(site).matches("is restarted").count();
    let before = [1, 2, 3, 4].map(|site| (site, restarts(site)));
    let restarted =
        || Vec::from_iter(before.iter().filter(|it| restarts(it.0) > it.1).map(|it| it.0));
    // `replica.pid` names whichever process answers.
    let active = |site| {
        let (dir, number) = (cluster.site_dir(site), incarnation(&cluster, site));
        let words = format!("{}\0--incarnation\0{number}\0", dir.display());
        let command = |it: &Process| fs::read_to_string(format!("/proc/{}/cmdline", it.pid()));
        cluster.processes().into_iter().find(|it| command(it).is_ok_and(|it| it.contains(&words)))
    };
    let old = [1, 2, 3, 4].map(|site| active(site).unwrap().pid());
    wait_until("a replica is restarted", || !restarted().is_empty());
    let (first, mut slow) = (restarted()[0], None);
    wait_until("it has a new process", || {
        slow = active(first).filter(|it| !old.contains(&it.pid()));
        slow.is_some()
    });
    let slow = slow.unwrap();
    slow.signal(Signal::SIGSTOP).unwrap();
    let next = first % 4 + 1;
    wait_until("the next recovery is overdue", || {
        let problems = status(&cluster, next).problems;
        problems.iter().any(|it| it.kind == septet_ledger::ProblemKind::RecoveryOverdue)
    });
    thread::sleep(septet_warden::machine::Policy::lag_of(7));
    assert_eq!(restarted(), [first], "too few are left to pledge");
    slow.signal(Signal::SIGCONT).unwrap();
    wait_until("the next replica is restarted", || restarted().contains(&next));
}

fn small_cluster_with(args: [&str; 2]) -> Builder {
    Cluster::builder().zone(&Zone::new(200)).args(args)
}

/// Its ticket reaches the log only after it has been given up, and then its vote is needed.
#[test]
fn a_candidate_that_was_given_up_is_run_again_if_the_roster_names_it() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let request = Request::new(&cluster, 1, &[]);
    wait_until("the ticket is logged", || cluster.log(1).contains("ticket logged"));
    let given_up = candidate(&cluster, 1).unwrap();
    given_up.signal(Signal::SIGSTOP).unwrap();
    // The old replica cannot tell its warden whom the roster names.
    cluster.pause(1);
    wait_until("the roster names it", || status(&cluster, 2).key_period == 2);
    cluster.stop(4);
    let identity = cluster.site_dir(1).join("secrets/2/identity");
    let sound = fs::read(&identity).unwrap();
    fs::write(&identity, "damaged for a moment").unwrap();
    given_up.signal(Signal::SIGKILL).unwrap();
    wait_until("it is given up", || cluster.log(1).contains("given up for another"));
    fs::write(&identity, sound).unwrap();
    request.succeed();
    assert!(cluster.log(1).contains("incarnation 2, given up before, has come into force"));
    load.wait_for_rounds(2);
    cluster.start(4);
    load.audit(&cluster);
}

/// With its secrets or without, the backup brings back an incarnation that has been superseded.
#[test]
fn backups_that_are_unpacked_over_all_sites_take_nothing_back() {
    let mut cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let backup = |site| cluster.dir().join(format!("backup-{site}"));
    let backups: Vec<_> = cluster.sites().map(backup).collect();
    cluster.terminate();
    cluster.sites().zip(&backups).for_each(|(site, to)| copy(&cluster.site_dir(site), to));
    cluster.up_again();
    for has_secrets in [true, false] {
        (0..2).flat_map(|_| cluster.sites()).for_each(|site| cluster.recover(site));
        load.wait_for_rounds(1);
        cluster.terminate();
        for (site, from) in cluster.sites().zip(&backups) {
            if !has_secrets {
                fs::remove_dir_all(from.join("secrets")).unwrap();
            }
            let paths = [from.join("."), cluster.site_dir(site)];
            assert!(Command::new("cp").arg("-af").args(paths).status().unwrap().success());
        }
        cluster.up_again();
        load.wait_for_rounds(2);
        cluster.sites().for_each(|site| wait_until_replaced(&cluster, site, 1));
    }
    load.audit(&cluster);
}

#[test]
fn sites_without_room_for_two_all_recover_cold_at_once() {
    let mut cluster = small_cluster().sites(4).start();
    cluster.terminate();
    cluster.sites().for_each(|site| configure(&cluster, site, "stop_first = true"));
    cluster.up_again();
    let load = Load::start(&cluster, Weight::Light);
    // Paused, they offer nothing to a candidate before their own wardens have ended them.
    // Nor do they show the command that they have the zone, so it must be forced.
    cluster.sites().for_each(|site| cluster.pause(site));
    let requests = Vec::from_iter(
        cluster.sites().map(|site| Request::new(&cluster, site, &["--cold", "--erase-fork"])),
    );
    requests.into_iter().for_each(Request::succeed);
    load.audit(&cluster);
}
