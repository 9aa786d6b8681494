//! What a warden does when a recovery does not simply go through, and what it starts replicas from.

use super::*;
use septet_lab::cluster::executable;
use std::net::TcpListener;

#[test]
fn an_old_replica_that_withholds_the_deciding_vote_is_restarted() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    cluster.stop(4);
    cluster.pause(1);
    Request::new(&cluster, 1, &[]).succeed();
    assert_eq!(cluster.log(1).matches("incarnation 1 is restarted").count(), 1);
    load.wait_for_rounds(2);
    cluster.start(4);
    load.audit(&cluster);
}

/// Site 2 has its ticket first, and so would be the first to lose patience.
#[test]
fn an_old_replica_is_left_to_answer_while_too_few_others_are_in_reach() {
    let cluster = small_cluster().start();
    [6, 7].into_iter().for_each(|site| cluster.stop(site));
    cluster.pause(1);
    let stranded = Request::new(&cluster, 2, &[]);
    wait_until("site 2 has a ticket", || cluster.log(2).contains("ticket signed"));
    Request::new(&cluster, 1, &[]).succeed();
    stranded.succeed();
    assert_eq!([1, 2].map(|site| cluster.log(site).contains("is restarted")), [true, false]);
}

#[test]
fn candidates_that_fail_are_given_up_until_one_does_not() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let card = cluster.site_dir(1).join("card.json");
    let card: septet_ledger::SiteCard = septet_warden::files::read_json(&card).unwrap();
    let squatter = TcpListener::bind(card.transfer_address(2)).unwrap();
    let request = Request::new(&cluster, 1, &[]);
    wait_until("the old one is suspected", || cluster.log(1).contains("is restarted"));
    drop(squatter);
    request.succeed();
    wait_until_replaced(&cluster, 1, 6);
    load.audit(&cluster);
}

/// Its ticket is on the log and the resharing can end without it, so the roster comes to name an
/// incarnation that is lost.
#[test]
fn a_candidate_that_is_lost_with_its_ticket_is_followed_by_another() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let request = Request::new(&cluster, 1, &[]);
    wait_until("the ticket is logged", || cluster.log(1).contains("ticket logged"));
    let lost = candidate(&cluster, 1).unwrap();
    lost.signal(Signal::SIGSTOP).unwrap();
    wait_until("the roster names it", || status(&cluster, 2).key_period == 2);
    fs::remove_dir_all(cluster.site_dir(1).join("secrets/2")).unwrap();
    lost.signal(Signal::SIGKILL).unwrap();
    request.succeed();
    wait_until_replaced(&cluster, 1, 2);
    prove_needed(&cluster, &load, 1);
    load.audit(&cluster);
}

/// As above, but only its versions are unreadable, and with a site down its vote is needed.
#[test]
fn a_candidate_that_was_given_up_is_run_again_if_the_roster_names_it() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let request = Request::new(&cluster, 1, &[]);
    wait_until("the ticket is logged", || cluster.log(1).contains("ticket logged"));
    let given_up = candidate(&cluster, 1).unwrap();
    given_up.signal(Signal::SIGSTOP).unwrap();
    let is_named = |site| cluster.log(site).contains("voting epoch=1");
    wait_until("the roster names it", || {
        (2..=4).all(is_named) && status(&cluster, 1).key_period == 2
    });
    cluster.stop(4);
    given_up.signal(Signal::SIGABRT).and(given_up.signal(Signal::SIGCONT)).unwrap();
    request.succeed();
    assert!(cluster.log(1).contains("incarnation 2, given up before, has come into force"));
    load.wait_for_rounds(2);
    cluster.start(4);
    load.audit(&cluster);
}

#[test]
fn a_site_without_room_for_two_never_runs_two() {
    let mut cluster = small_cluster().sites(4).start();
    cluster.terminate();
    configure(&cluster, 1, "stop_first = true");
    cluster.up_again();
    let load = Load::start(&cluster, Weight::Light);
    let (old, request) = (cluster.replica(1).unwrap(), Request::new(&cluster, 1, &[]));
    wait_until("a candidate has run", || cluster.log(1).contains("recovery: started"));
    assert!(!old.is_alive());
    request.succeed();
    prove_needed(&cluster, &load, 1);
    load.audit(&cluster);
}

#[test]
fn an_upgrade_is_a_new_pin_and_a_file_that_fails_its_check_is_never_run() {
    let cluster = small_cluster().sites(4).start();
    let (path, old) =
        (cluster.dir().join("release"), fs::read(executable("septet").unwrap()).unwrap());
    let running = || fs::read(format!("/proc/{}/exe", cluster.replica(1).unwrap().pid())).unwrap();
    let new = [&old[..], b"a new release"].concat();
    fs::write(&path, &new).unwrap();
    let sum = Command::new("sha256sum").arg(&path).output().unwrap().stdout;
    let sum = str::from_utf8(&sum[..64]).unwrap();
    configure(&cluster, 1, &format!("binary = {{ path = {path:?}, sha256 = {sum:?} }}"));

    let tampered = [&old[..], b"a back door"].concat();
    for (file, expected) in [(&tampered, &old), (&new, &new), (&tampered, &new)] {
        fs::write(&path, file).unwrap();
        cluster.recover(1);
        assert!(running() == *expected);
    }
    assert!(cluster.log(1).contains("not the one pinned"));
}

/// Seen from a site that knows another key, the real cluster is the forger with all founding keys.
#[test]
fn a_site_keeps_the_zone_key_and_believes_no_charter_for_another() {
    let cluster = small_cluster().sites(4).start();
    let file = |site| cluster.site_dir(site).join("zone.key");
    wait_until("all wardens have the key", || (1..=4).all(|site| file(site).exists()));
    let known = fs::read_to_string(file(1)).unwrap();
    assert_eq!(known.trim(), cluster.description().dnskey);

    let other = septet_zone::ZoneKey([9; 32]).dnskey_text(&cluster.description().origin);
    fs::write(file(1), &other).unwrap();
    let request = Request::new(&cluster, 1, &["--cold"]);
    wait_until("the candidate refuses", || cluster.log(1).contains("is not this cluster's"));
    assert!(!cluster.log(1).contains("ticket signed") && incarnation(&cluster, 1) == 1);
    assert_eq!(fs::read_to_string(file(1)).unwrap(), other);

    fs::write(file(1), known).unwrap();
    candidate(&cluster, 1).unwrap().signal(Signal::SIGKILL).unwrap();
    request.succeed();
}
