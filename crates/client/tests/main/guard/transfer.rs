//! AXFR at a guard, from sites that have only an HTTP port.

use super::{stage::*, updates::tsig_key};
use crate::http::{Sealed, serving, serving_by};
use domain::{
    base::{
        MessageBuilder,
        iana::{Rcode, Rtype},
    },
    rdata::tsig::Time48,
    tsig::ClientTransaction,
};
use septet_client::guard::{Config, Guard, Mode, TsigKey};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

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
        std::thread::sleep(std::time::Duration::from_secs(3));
        Sealed::at(5).image()
    };
    let (guard, request) = guard_of([1, 2, 3, 4].map(|it| serving_by(it, Sealed::at(5), image)));
    let (mut first, mut second) = (connect(&guard, 1).await, connect(&guard, 2).await);
    let replies =
        tokio::join!(exchange_on(&mut first, &request), exchange_on(&mut second, &request));
    assert_eq!([replies.0, replies.1].map(|it| it.header().rcode()), [Rcode::NOERROR; 2]);
    assert_eq!(FETCHES.load(Relaxed), 1);
}
