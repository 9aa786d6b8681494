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

/// Site 1 gets `--erase-fork`, and its candidates fail for as long as the listener is kept.
fn keep_replica_down(cluster: &Cluster) -> (TcpListener, Request) {
    let squatter = TcpListener::bind(cluster.genesis().sites[0].transfer_address(2)).unwrap();
    let old = cluster.replica(1).unwrap();
    let request = Request::new(cluster, 1, &["--cold", "--erase-fork"]);
    wait_until("the replica has ended", || !old.is_alive());
    (squatter, request)
}

/// Bug 1013. Its file is set back, in place of waiting for a minute.
#[test]
fn a_replica_that_was_kept_down_while_the_log_moved_counts_in_an_outage() {
    let cluster = small_cluster().sites(4).start();
    let began = std::time::Instant::now();
    wait_until("its warden has been awake for long", || began.elapsed().as_secs() >= 10);
    let _held = keep_replica_down(&cluster);
    wait_until("a scout has seen a quorum", || cluster.log(1).contains("recovery is held up"));
    fs::write(cluster.site_dir(1).join("data/1/present"), [0; 8]).unwrap();
    (3..=4).for_each(|site| cluster.stop(site));
    wait_until("it runs again", || cluster.log(1).contains("--erase-fork no longer holds"));
    let serves = |site| cluster.serial(site).is_some();
    wait_until("both survivors serve", || serves(1) && serves(2));
}

/// Bug 1014.
#[test]
fn a_scout_watches_from_the_moment_that_an_order_to_erase_a_fork_ends_the_replica() {
    let cluster = small_cluster().sites(4).start();
    cluster.stop(4);
    let _request = Request::new(&cluster, 1, &["--cold", "--erase-fork"]);
    wait_until("the order is taken", || cluster.log(1).contains("cold=true"));
    // A warden does all that is due before it answers a call.
    cluster.site_command("confirm-disk", 1).output().unwrap();
    let words = |pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let watches = cluster.processes().iter().any(|it| words(it.pid()).contains("--watch"));
    let runs_again = || cluster.log(1).contains("--erase-fork no longer holds");
    assert!(watches || runs_again(), "no scout watches");
    wait_until("the replica runs again", runs_again);
}

/// Bug 1015. Sites 2 and 3 are stopped, and the test replies in their place as candidates do.
#[test]
fn a_scout_has_no_replica_suspended_while_two_other_sites_keep_theirs_down() {
    use std::io::{BufRead, BufReader, Read, Write};
    let cluster = small_cluster().sites(7).start();
    for site in [2, 3] {
        cluster.stop(site);
        let address = cluster.genesis().sites[usize::from(site) - 1].transfer_address(2);
        let port = TcpListener::bind(address).unwrap();
        let reply = borsh::to_vec(&septet_protocol::wire::Reply::Lacking).unwrap();
        let reply = [&(reply.len() as u32).to_be_bytes()[..], &reply].concat();
        thread::spawn(move || {
            for mut call in port.incoming().flatten() {
                let _ = call.write_all(&reply);
                thread::spawn(move || call.read_to_end(&mut Vec::new()));
            }
        });
    }
    let folder = septet_warden::Folder::new(cluster.site_dir(1));
    let mut command = cluster.septet();
    command.args(["replica", "--scout", "--incarnation", "0", "--dir"]).arg(folder.path());
    septet_warden::tether::tie(&mut command);
    let mut scout = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let handout = septet_warden::Handout::load(&folder).unwrap().line();
    writeln!(scout.stdin.as_ref().unwrap(), "{}", handout.trim_end()).unwrap();
    let lines = BufReader::new(scout.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut reports = lines.inspect(|report| {
        if report.contains("blind") {
            writeln!(scout.stdin.as_ref().unwrap(), "\"alone\"").unwrap();
        }
    });
    // Six looks would be enough otherwise.
    for _ in 0..8 {
        let report = reports.find(|it| it.contains("sealed") || it.contains("log-moves")).unwrap();
        assert!(report.contains("sealed"), "the fifth voter would be suspended");
    }
    cluster.start(3);
    assert!(reports.take(60).any(|it| it.contains("log-moves")));
    scout.kill().and_then(|()| scout.wait()).unwrap();
}
