//! What a start costs that keeps the latest versions for the secondaries.

use super::*;
use septet_alloc::Counting;
use septet_ledger::update::{self, Request};
use septet_server::{
    Serials,
    settings::{Notify, Secondaries},
};

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Sets the TTL of `d0`'s NS record to `number`.
fn update(log: &Log, number: u32) -> Bytes {
    let head = b"\0\0\x28\0\0\x01\0\0\0\x01\0\0\x05quill\0\0\x06\0\x01\x02d0\xc0\x0c\0\x02\0\x01";
    let message = [&head[..], &number.to_be_bytes(), b"\0\x03\x01a\0"].concat();
    let now_s = (log.time_ms / 1000) as u32;
    let validity = septet_zone::Validity { inception: now_s, expiration: now_s + 60 };
    let key = septet_ledger::testing::registrar_key();
    update::sign(message, &"r1.".parse().unwrap(), &key, validity).into()
}

/// The bytes that loading allocates, for an image with so many `outcomes` and so many `steps` after it.
fn allocated_bytes(outcomes: u32, steps: u32) -> u64 {
    let mut log = Log::serving(1, 1);
    let updates = Vec::from_iter((0..outcomes + steps).map(|number| update(&log, number)));
    let (first, later) = updates.split_at(outcomes as usize);
    let image = log.versions.len();
    for updates in [first].into_iter().chain(later.chunks(1)) {
        log.append(|block| block.updates = updates.into()).unwrap();
    }
    Runner::default().start(|ctx| async move {
        let mut store = reopen(&ctx, &log).await.0;
        store.replace(&log.versions[image].0).await.unwrap();
        store.store(log.versions[image + 1..].iter().map(to_store).collect()).await.unwrap();
        drop(store);
        let notify = vec![Notify { to: "192.0.2.1:53".parse().unwrap(), from: None, key: None }];
        let serials = Serials::new(&Secondaries { notify, ..Secondaries::default() });
        let loader = Loader { serials: Some((&serials, log.time_ms)), ..loader(&log) };
        let (before, problems) = (Counting::bytes_so_far(), Problems::default());
        let (limits, room) = (StoreLimits::default(), Room::unknown());
        let opened = Store::open(ctx.child("store"), limits, room, loader, 0, &problems).await;
        let bytes = Counting::bytes_so_far() - before;
        let Found::Sealed(version) = opened.unwrap().1 else { panic!("it has a version") };
        let request = |it: &Bytes| Request::parse(it.clone(), &log.cluster.origin).unwrap();
        assert!(updates.iter().all(|it| version.state().outcome(&request(it)) == Some(Ok(()))));
        bytes
    })
}

#[test]
fn a_step_costs_a_start_no_more_behind_many_outcomes() {
    let [few, many] = [1, 3_000].map(|it| allocated_bytes(it, 50) - allocated_bytes(it, 10));
    assert!(many < 2 * few, "40 steps take {few} bytes, and {many} behind 3,000 outcomes");
}

/// Bug H45. A serial ages from when the next one began, so the last has no age.
#[test]
fn a_start_keeps_the_last_serial_whatever_its_age() {
    let mut log = Log::serving(1, 1);
    let image = log.versions.len() - 1;
    let ticks = [1, 2].map(|number| {
        let update = update(&log, number);
        log.append(|block| block.updates = vec![update]).unwrap();
        let tick = log.versions.last().unwrap().0.seal().claim;
        log.idle(5_000).unwrap();
        tick
    });
    assert_ne!(ticks[0].serial, ticks[1].serial);
    Runner::default().start(|ctx| async move {
        let mut store = reopen(&ctx, &log).await.0;
        store.replace(&log.versions[image].0).await.unwrap();
        store.store(log.versions[image + 1..].iter().map(to_store).collect()).await.unwrap();
        drop(store);
        let notify = vec![Notify { to: "192.0.2.1:53".parse().unwrap(), from: None, key: None }];
        let serials = Serials::new(&Secondaries { notify, ..Secondaries::default() });
        let loader = Loader { serials: Some((&serials, log.time_ms + 40_000)), ..loader(&log) };
        let (limits, room, problems) =
            (StoreLimits::default(), Room::unknown(), Problems::default());
        let opened = Store::open(ctx.child("store"), limits, room, loader, 0, &problems).await;
        let Found::Sealed(version) = opened.unwrap().1 else { panic!("it has a version") };
        assert_eq!(version.height(), log.versions.last().unwrap().0.height());
        let exposed = septet_protocol::served(&log.cluster, &version).unwrap();
        let kept = ticks.map(|tick| serials.find(tick.serial, &exposed).map(|it| it.height()));
        assert_eq!(kept, [None, Some(ticks[1].height)]);
    });
}
