//! What a warden does when a recovery does not simply go through.

use super::*;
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

/// As above, but the candidate only crashes, and with a site down its vote is needed.
#[test]
fn a_candidate_that_has_crashed_is_run_again_if_the_roster_names_it() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let request = Request::new(&cluster, 1, &[]);
    wait_until("the ticket is logged", || cluster.log(1).contains("ticket logged"));
    let crashed = candidate(&cluster, 1).unwrap();
    crashed.signal(Signal::SIGSTOP).unwrap();
    let is_named = |site| cluster.log(site).contains("voting epoch=1");
    wait_until("the roster names it", || {
        (2..=4).all(is_named) && status(&cluster, 1).key_period == 2
    });
    cluster.stop(4);
    crashed.signal(Signal::SIGABRT).and(crashed.signal(Signal::SIGCONT)).unwrap();
    request.succeed();
    assert_eq!(incarnation(&cluster, 1), 2);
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
