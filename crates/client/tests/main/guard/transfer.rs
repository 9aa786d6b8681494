//! AXFR at a guard, from sites that have only an HTTP port, and IXFR, from sites that have none.

use super::{ALL, outage::in_outage, stage::*, updates::tsig_key};
use crate::http::{Sealed, serving, serving_by};
use domain::{
    base::{
        Message, MessageBuilder, Ttl,
        iana::{Rcode, Rtype},
    },
    rdata::{Soa, tsig::Time48},
    tsig::ClientTransaction,
};
use septet_client::guard::{Config, Guard, Mode, TsigKey};
use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

/// With a request for the zone.
fn guard_of(ports: [u16; 4]) -> (Guard, Vec<u8>) {
    let (folder, mut config) = (tempfile::tempdir().unwrap(), config(ports.into(), Mode::Fresh));
    config.cluster.replicas.iter_mut().for_each(|it| it.dns_port = 0);
    let (file, key) = tsig_key(folder.path());
    let mut request = MessageBuilder::new_vec().question();
    request.push((crate::origin(), Rtype::AXFR)).unwrap();
    let mut request = request.additional();
    ClientTransaction::request(&key, &mut request, Time48::now()).unwrap();
    (
        Guard::start(Config { tsig_key: TsigKey::load(file).ok(), ..config }).unwrap(),
        request.finish(),
    )
}

/// Bug 667.
#[tokio::test]
async fn a_transfer_raises_the_floor_and_is_never_from_between_two_ticks() {
    let exact = Sealed::at(5);
    for (version, expected) in
        [(exact, (Rcode::NOERROR, 5)), (exact.between_ticks(), (Rcode::SERVFAIL, 0))]
    {
        let (guard, request) =
            guard_of([1, 2, 3, 4].map(|it| serving(it, version, version.image())));
        let reply = exchange_on(&mut connect(&guard, 1).await, &request).await;
        assert_eq!((reply.header().rcode(), guard.flushed_floor()), expected);
    }
}

/// Bug 681. Each fetch would wait for a tick of its own.
#[tokio::test]
async fn transfers_that_wait_together_share_one_fetch() {
    static FETCHES: AtomicU32 = AtomicU32::new(0);
    let image = || {
        FETCHES.fetch_add(1, Relaxed);
        std::thread::sleep(Duration::from_secs(3));
        Sealed::at(5).image()
    };
    let (guard, request) = guard_of([1, 2, 3, 4].map(|it| serving_by(it, Sealed::at(5), image)));
    let (mut first, mut second) = (connect(&guard, 1).await, connect(&guard, 2).await);
    let replies =
        tokio::join!(exchange_on(&mut first, &request), exchange_on(&mut second, &request));
    assert_eq!([replies.0, replies.1].map(|it| it.header().rcode()), [Rcode::NOERROR; 2]);
    assert_eq!(FETCHES.load(Relaxed), 1);
}

async fn guard_for_ixfr(stage: &Stage, mode: Mode) -> Guard {
    let folder = tempfile::tempdir().unwrap();
    let tsig_key = TsigKey::load(tsig_key(folder.path()).0).ok();
    let mut config =
        Config { tsig_key, serve_stale: true, ..config(stage.ports().collect(), mode) };
    config.cluster.replicas.iter_mut().for_each(|it| it.http_port = 0);
    let guard = Guard::start(config).unwrap();
    until("the sites are in reach", async || guard.in_reach() == ALL).await;
    guard
}

/// The first reply to an IXFR from `theirs`: over UDP, and over TCP.
async fn ixfr(guard: &Guard, theirs: u32) -> [Message<Vec<u8>>; 2] {
    let (origin, ttl) = (crate::origin(), Ttl::ZERO);
    let key = tsig_key(tempfile::tempdir().unwrap().path()).1;
    let mut request = MessageBuilder::new_vec().question();
    request.push((&origin, Rtype::IXFR)).unwrap();
    let mut request = request.authority();
    let soa = Soa::new(&origin, &origin, theirs.into(), ttl, ttl, ttl, ttl);
    request.push((&origin, 0, soa)).unwrap();
    let mut request = request.additional();
    let tsig = ClientTransaction::request(&key, &mut request, Time48::now()).unwrap();
    let over_udp = exchange(guard, request.as_slice()).await;
    let over_tcp = exchange_on(&mut connect(guard, 1).await, request.as_slice()).await;
    [over_udp.as_slice(), over_tcp.as_slice()].map(|reply| {
        let mut reply = Message::from_octets(reply.to_vec()).unwrap();
        tsig.answer(&mut reply, Time48::now()).unwrap();
        assert_eq!(reply.qtype(), Some(Rtype::IXFR));
        reply
    })
}

/// The serial in each, if that is the SOA alone.
async fn lone_soa(guard: &Guard, theirs: u32) -> [Option<u32>; 2] {
    ixfr(guard, theirs).await.map(|reply| {
        (reply.header().rcode() != Rcode::SERVFAIL).then(|| {
            assert!(reply.header().aa() && reply.header_counts().ancount() == 1);
            let mut soas = reply.answer().unwrap().limit_to::<Soa<_>>();
            soas.next().unwrap().unwrap().data().serial().into_int()
        })
    })
}

/// One that is behind is to get the zone over TCP, which these sites cannot give.
#[tokio::test]
async fn an_ixfr_client_with_the_same_or_a_newer_serial_gets_the_soa_alone() {
    let stage = Stage::new(&ALL);
    let guard = guard_for_ixfr(&stage, Mode::Fresh).await;
    for theirs in [10, 11, 9 + (1 << 31)] {
        assert_eq!(lone_soa(&guard, theirs).await, [Some(10); 2], "{theirs}");
    }
    for theirs in [9, u32::MAX, 10 + (1 << 31)] {
        assert_eq!(lone_soa(&guard, theirs).await, [Some(10), None], "{theirs}");
    }
}

/// H21. It is sent to TCP, and there is to get the zone, which these sites cannot give.
#[tokio::test]
async fn no_ixfr_client_is_called_up_to_date_between_two_ticks() {
    let stage = Stage::new(&ALL);
    let guard = guard_for_ixfr(&stage, Mode::Fresh).await;
    ALL.into_iter().for_each(|site| stage.show(site, leased(after_tick(10, 2))));
    let said =
        |it: Message<_>| (it.header().rcode(), it.header().tc(), it.header_counts().ancount());
    let expected = [(Rcode::NOERROR, true, 0), (Rcode::SERVFAIL, false, 0)];
    assert_eq!(ixfr(&guard, 10).await.map(said), expected);
    assert_eq!(lone_soa(&guard, 9).await, [Some(10), None]);
}

#[tokio::test]
async fn no_ixfr_client_is_called_up_to_date_on_the_word_of_two_sites_or_in_an_outage() {
    for liars in [[1, 2], [3, 4], [5, 6], [6, 7]] {
        let stage = Stage::new(&ALL);
        let guard = guard_for_ixfr(&stage, Mode::Nearest(Duration::from_secs(30))).await;
        assert_eq!(serial(&guard).await, Seen::Fresh(10));
        let honest = ALL.into_iter().filter(|site| !liars.contains(site));
        honest.for_each(|site| stage.show(site, leased(version(11, 11))));
        assert_eq!(lone_soa(&guard, 10).await, [Some(11), None]);
    }
    let stage = Stage::new(&ALL);
    let guard = guard_for_ixfr(&stage, Mode::Fresh).await;
    ALL.into_iter().for_each(|site| stage.show(site, in_outage(version(10, 10), true)));
    assert_eq!((serial(&guard).await, lone_soa(&guard, 10).await), (Seen::Marked(10), [None; 2]));
}
