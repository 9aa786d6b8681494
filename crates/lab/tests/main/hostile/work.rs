//! A peer chooses how much work its bytes are, but not how much of it a replica does, or where.
//!
//! Site 1 is the victim. Its CPU time is held against that of site 3, which does the same but for the
//! attack, so busy cores cannot make these tests fail.

use super::*;
use septet_lab::cluster::Process;
use std::{
    net::{SocketAddr, TcpStream},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

/// In cores.
#[derive(Debug)]
struct Cost {
    in_all: f64,
    of_voting_thread: f64,
}

/// What the attack costs site 1, until that is `enough` for the coarse clock of `/proc`.
fn cost(cluster: &Cluster, enough: Duration) -> Cost {
    let used = |replica: Process| {
        // The runtime's only worker is older than the threads that inherit its name.
        let voting = replica.threads_named("tokio").next().unwrap();
        [replica.cpu_time(), replica.cpu_time_of(voting)].map(|it| it.unwrap().as_secs_f64())
    };
    let extra = || {
        let [victim, other] = [1, 3].map(|site| used(cluster.replica(site).unwrap()));
        [0, 1].map(|k| victim[k] - other[k])
    };
    let (began, before) = (Instant::now(), extra());
    wait_until("the attack has cost something", || extra()[0] > before[0] + enough.as_secs_f64());
    let (after, seconds) = (extra(), began.elapsed().as_secs_f64());
    let [in_all, of_voting_thread] = [0, 1].map(|k| (after[k] - before[k]) / seconds);
    println!("{in_all:.2} cores, {of_voting_thread:.2} of them on the voting thread");
    Cost { in_all, of_voting_thread }
}

/// Each of the two has a fifth of a thread. The voting thread has only to read their 48 MB a second.
#[track_caller]
fn rationed(attack: &str, deed: &str) -> Siege {
    let siege = Siege::by(NEIGHBOURS, attack);
    let cost = cost(&siege.has_done(deed, 64).cluster, Duration::from_secs(3));
    let elsewhere = cost.in_all - cost.of_voting_thread;
    assert!(elsewhere < 0.55 && cost.of_voting_thread < 0.6 * cost.in_all, "{cost:?}");
    siege
}

#[test]
fn blocks_of_empty_updates_cost_their_senders_ration_and_not_the_voting_thread() {
    rationed("crumbs", "sent blocks of empty updates").assert_withstood();
}

#[test]
fn tangled_gossip_costs_its_senders_ration_and_wrong_dates_beside_it_stop_nothing() {
    let siege = rationed("clog,misdate", "gossiped tangled updates");
    siege.has_led("misdated its block", 1);
    siege.assert_withstood();
}

#[test]
fn a_site_that_keeps_calling_the_peer_ports_does_not_reach_the_voting_thread() {
    let cluster = Cluster::builder().zone(&Zone::new(200)).sites(4).no_restart().start();
    // Site 1 is then needed for every update.
    cluster.kill(4);
    let (load, card) = (Load::start(&cluster, Weight::Light), &cluster.genesis().sites[0]);
    let stop = AtomicBool::new(false);
    let knock = |to: SocketAddr| -> std::io::Result<TcpStream> {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
        socket.set_linger(Some(Duration::ZERO))?;
        socket.bind(&SocketAddr::from(([127, 0, 0, 77], 0)).into())?;
        socket.connect_timeout(&to.into(), Duration::from_millis(10)).map(|()| socket.into())
    };
    thread::scope(|scope| {
        let (_stop, stop) = (floods::StopOnDrop(&stop), &stop);
        for port in [card.link_address(1), card.transfer_address(1)] {
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    drop(Vec::from_iter((0..50).map(|_| knock(port))));
                }
            });
        }
        let cost = cost(&cluster, Duration::from_secs(2));
        assert!(cost.of_voting_thread < 0.5 * cost.in_all, "{cost:?}");
        load.wait_for_rounds(5);
    });
    load.audit_among(&cluster, &[1, 2, 3]);
}
