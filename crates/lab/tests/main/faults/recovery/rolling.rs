//! It makes before it breaks: nobody notices a recovery, even with no site to spare.

use super::*;
use septet_lab::{
    Rcode,
    dns::{Reply, Summary, push_query},
    outside,
};
use std::{
    net::UdpSocket,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

const QUERY_INTERVAL: Duration = Duration::from_micros(500);
/// Under 0.1% of the 2,000 queries in the second of the handover.
const MAX_LOST: usize = 1;

/// Asks one site for the first writer's count, in an open loop.
struct Resolver<'a> {
    socket: UdpSocket,
    load: &'a Load,
    /// For each query: the count that was saved before it was sent, and what became of it.
    queries: Mutex<Vec<(u64, Option<Reply>)>>,
    stop: AtomicBool,
}

impl<'a> Resolver<'a> {
    fn new(cluster: &Cluster, site: Site, load: &'a Load) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        // Queries that have waited are all answered at once.
        nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::RcvBuf, &(4 << 20))
            .unwrap();
        socket.connect(cluster.dns_address(site)).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
        Self { socket, load, queries: Mutex::default(), stop: AtomicBool::new(false) }
    }

    fn ask(&self) {
        for number in (0..).take_while(|_| !self.stop.load(Relaxed)) {
            let mut query = Vec::new();
            push_query(&mut query, 0, &format!("{number:08}.writer-0.quill."), Rtype::A, false);
            self.queries.lock().unwrap().push((self.load.counts()[0], None));
            self.socket.send(&query).unwrap();
            thread::sleep(QUERY_INTERVAL);
        }
    }

    fn listen(&self) {
        let (mut buffer, mut answered) = ([0; 2048], 0);
        while !self.stop.load(Relaxed) || answered < self.queries.lock().unwrap().len() {
            let Ok(length) = self.socket.recv(&mut buffer) else {
                if self.stop.load(Relaxed) { return } else { continue }
            };
            let label = &Summary::of(&buffer[..length]).unwrap().question[1..9];
            let number: usize = str::from_utf8(label).unwrap().parse().unwrap();
            self.queries.lock().unwrap()[number].1 = Some(Reply::parse(&buffer[..length]).unwrap());
            answered += 1;
        }
    }

    fn judge(self, site: Site) {
        let queries = self.queries.into_inner().unwrap();
        let answered = queries.iter().filter_map(|(saved, reply)| Some((saved, reply.as_ref()?)));
        let answered: Vec<_> =
            answered.filter(|(_, reply)| reply.rcode == Rcode::NOERROR).collect();
        let unmarked: Vec<_> = answered.iter().filter(|(_, reply)| !reply.marked).collect();
        for (saved, reply) in &answered {
            let target = &reply.records(Rtype::NS).next().unwrap().rdata;
            let count = str::from_utf8(&target[2..=usize::from(target[0])]).unwrap();
            assert!(
                count.parse::<u64>().unwrap() >= **saved,
                "site {site} gave {count} after {saved}"
            );
        }
        let (lost, marked) = (queries.len() - answered.len(), answered.len() - unmarked.len());
        println!("site {site}: of {} queries, {lost} lost and {marked} marked", queries.len());
        let rcodes = queries.iter().map(|(_, reply)| reply.as_ref().map(|reply| reply.rcode));
        let losses = Vec::from_iter(rcodes.enumerate().filter(|it| it.1 != Some(Rcode::NOERROR)));
        assert!(lost <= MAX_LOST, "site {site} lost {lost} queries: {losses:?}");
        assert!(!queries.last().unwrap().1.as_ref().unwrap().marked);
    }
}

#[test]
fn each_of_five_is_replaced_while_two_are_silent() {
    let cluster = small_cluster().start();
    let load = Load::start(&cluster, Weight::Light);
    cluster.pause(6);
    cluster.pause(7);
    for site in 1..=5 {
        load.wait_for_rounds(2);
        let (resolver, old) =
            (Resolver::new(&cluster, site, &load), cluster.replica(site).unwrap());
        thread::scope(|scope| {
            scope.spawn(|| resolver.ask());
            scope.spawn(|| resolver.listen());
            let recovering = scope.spawn(|| {
                cluster.recover(site);
                assert!(!old.is_alive() && cluster.replica(site).is_some());
                load.wait_for_rounds(3);
            });
            let outcome = recovering.join();
            resolver.stop.store(true, Relaxed);
            outcome.unwrap();
        });
        resolver.judge(site);
        wait_until_replaced(&cluster, site, 1);
        assert_eq!(status(&cluster, site).key_period, u64::from(site) + 1);
    }
    // These two have slept through five resharings.
    cluster.resume(6);
    cluster.resume(7);
    prove_needed(&cluster, &load, 7);
    load.audit(&cluster);
}

/// The slack leaves time for a busy machine, and would let a lease cover every query at once.
#[test]
fn sites_that_may_be_paused_answer_only_after_their_peers_have() {
    let far = ["--delay-ms", "25", "--slack", "2s"];
    let mut cluster = small_cluster().sites(4).lab().args(far).start();
    cluster.terminate();
    cluster.sites().for_each(|site| configure(&cluster, site, "never_paused = false"));
    cluster.up_again();
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(2);
    let is_marked_after_a_round_trip = || {
        let mut marked = None;
        wait_until("site 1 answers", || {
            let asked_at = std::time::Instant::now();
            let reply = cluster.ask(1, "quill.", Rtype::NS).ok();
            marked = reply.filter(|it| it.rcode == Rcode::NOERROR).map(|it| it.marked);
            assert!(marked.is_none() || asked_at.elapsed() >= Duration::from_millis(50));
            marked.is_some()
        });
        marked == Some(true)
    };
    assert!(!is_marked_after_a_round_trip());

    let resolver = Resolver::new(&cluster, 1, &load);
    thread::scope(|scope| {
        scope.spawn(|| resolver.ask());
        scope.spawn(|| resolver.listen());
        let outcome = scope.spawn(|| cluster.recover(1)).join();
        resolver.stop.store(true, Relaxed);
        outcome.unwrap();
    });
    resolver.judge(1);
    wait_until_replaced(&cluster, 1, 1);
    load.audit(&cluster);

    (3..=4).for_each(|site| cluster.pause(site));
    assert!(is_marked_after_a_round_trip());
}

/// A stock `nsupdate` at site 1, each run of which adds a name of its own.
struct Nsupdate<'a> {
    cluster: &'a Cluster,
    /// How often a run sends its update.
    sends: usize,
    sent: AtomicUsize,
}

impl<'a> Nsupdate<'a> {
    fn once_it_works(cluster: &'a Cluster) -> Self {
        let this = Self { cluster, sends: 1, sent: AtomicUsize::new(0) };
        wait_until("site 1 takes updates", || this.send(true).1.code == Some(0));
        this
    }

    fn send(&self, over_tcp: bool) -> (String, outside::Finished) {
        let mut command = Command::new("nsupdate");
        command.args(over_tcp.then_some("-v")).args(["-t", "180", "-u", "30"]);
        command.arg("-k").arg(self.cluster.key_file("r1"));
        let port = self.cluster.dns_address(1).port();
        let name = format!("once-{}.quill.", self.sent.fetch_add(1, Relaxed));
        let update = format!("update add {name} 60 NS ns.example.\nsend\n");
        let script = format!("server 127.0.0.1 {port}\nzone quill.\n{}", update.repeat(self.sends));
        (name, outside::run(&mut command, &script))
    }

    /// Keeps six runs going during `scene`, and gives those that fail, each with its name.
    fn failures(
        &self,
        over_tcp: [bool; 6],
        scene: impl FnOnce() + Send,
    ) -> Vec<(String, outside::Finished)> {
        let stop = AtomicBool::new(false);
        thread::scope(|scope| {
            let registrar = |over_tcp| {
                let runs =
                    std::iter::from_fn(|| (!stop.load(Relaxed)).then(|| self.send(over_tcp)));
                Vec::from_iter(runs.filter(|(_, run)| run.code != Some(0)))
            };
            let registrars = over_tcp.map(|it| scope.spawn(move || registrar(it)));
            let played = scope.spawn(scene).join();
            stop.store(true, Relaxed);
            played.unwrap();
            registrars.into_iter().flat_map(|it| it.join().unwrap()).collect()
        })
    }
}

/// Each takes longer than a replica without a successor would wait, and several are open at any
/// moment. The slack leaves time for a busy machine.
#[test]
fn updates_that_are_sent_to_one_site_have_their_outcomes_at_its_handover() {
    let far = ["--delay-ms", "100", "--site-delay", "100ms", "--slack", "2s"];
    let cluster = small_cluster().sites(4).lab().args(far).start();
    let failures = Nsupdate::once_it_works(&cluster)
        .failures([true, false, true, false, true, false], || cluster.recover(1));
    assert!(failures.is_empty(), "{failures:?}");
}

/// The reply to each second update is delayed by up to 1.05 s (Rule 3.6), and the old replica stays for 0.5 s.
#[test]
fn a_reply_that_is_delayed_for_nsupdate_is_not_cut_short_by_a_handover() {
    let cluster = small_cluster().sites(4).start();
    let nsupdate = Nsupdate { sends: 2, ..Nsupdate::once_it_works(&cluster) };
    let failures = nsupdate.failures([true; 6], || {
        // The runs keep in step with the seconds, so the handovers come at all parts of one.
        for tenths in 0..10 {
            thread::sleep(Duration::from_millis(1_100 + 100 * tenths));
            cluster.recover(1);
        }
    });
    assert!(failures.is_empty(), "{failures:?}");
}

/// Bug 272. The links are slower than the setting, so an update takes longer than the old replica stays.
/// The first seconds, without a handover, are the control.
#[test]
fn a_slow_update_over_tcp_has_its_outcome_at_a_handover() {
    let slow = ["--delay-ms", "150", "--site-delay", "25ms"];
    let cluster = small_cluster().sites(4).lab().args(slow).start();
    let nsupdate = Nsupdate::once_it_works(&cluster);
    let failures = nsupdate.failures([true; 6], || thread::sleep(Duration::from_secs(3)));
    assert!(failures.is_empty(), "the control: {failures:?}");
    // All six may happen to be near their outcomes at one handover.
    let failures = nsupdate.failures([true; 6], || (0..8).for_each(|_| cluster.recover(1)));
    assert!(failures.is_empty(), "{failures:?}");
}

/// A paused replica does nothing that its warden asks, and tells it nothing.
#[test]
fn the_clock_replaces_every_replica_again_and_again_willing_or_not() {
    let builder = Cluster::builder().zone(&Zone::new(200)).sites(4);
    let cluster = builder.args(["--refresh", "8s"]).start();
    let load = Load::start(&cluster, Weight::Light);
    cluster.pause(4);
    for site in cluster.sites() {
        wait_until("the site has had two turns", || status(&cluster, site).incarnation >= 3);
    }
    load.audit(&cluster);
}
