mod backlog;
mod overdue;
mod oversight;
mod raise;
mod repeats;

use super::{
    fairness::Source,
    pool::Unchecked,
    pool::{Pending, Pool},
    response::Unknown,
    window::Signers,
    *,
};
use bytes::Bytes;
use rand::{SeedableRng, rngs::StdRng};
use septet_ledger::{
    Barred, Block, BlockLimits, Decided, Flaw, MAX_UPDATE_LIFETIME_S, Registrar,
    operators::Action,
    testing::{Log, registrar_key, site_key},
    update::{Refusal, Request, sign},
};
use septet_server::ReplyTo;
use septet_zone::{Owner, Validity};
use std::collections::HashSet;

const START: Duration = Duration::from_secs(100);
const USUAL_TIME: Duration = Duration::from_millis(225);

fn mempool() -> Arc<Mempool> {
    crate::Replica::for_test(0).mempool
}

fn waiter(wants_signature: bool) -> Waiter {
    Waiter {
        asked_at: START,
        give_up_ms: u64::MAX,
        wants_signature,
        waits_itself: false,
        stock: None,
        is_first: false,
        owner: None,
        sender: ReplyTo::alone().0,
    }
}

/// The far end of a [`ReplyTo`].
struct Sender(futures::future::BoxFuture<'static, Reply>);

impl Sender {
    fn new() -> (ReplyTo, Self) {
        let (to, reply) = ReplyTo::alone();
        (to, Self(Box::pin(reply)))
    }

    fn try_recv(&mut self) -> Option<Reply> {
        futures::FutureExt::now_or_never(&mut self.0)
    }
}

fn submit(mempool: &Mempool, update: Bytes) -> Sender {
    let (to, sender) = Sender::new();
    mempool.submit(update, to, 0);
    sender
}

fn answer_at_once(mempool: &Mempool, bytes: Bytes) -> Option<Answer> {
    mempool.admit(vec![Unchecked { bytes, waiter: Some(waiter(false)) }])[0]
}

/// An update that changes nothing, and has so many bytes in an ignored record.
fn padded(log: &Log, (owner, id): (u32, u16), lifetime_s: u32, padding_bytes: u16) -> Bytes {
    let header = [id, 0x2800, 1, 0, 0, 1].map(u16::to_be_bytes);
    let zone_and_record = b"\x05quill\0\0\x06\0\x01\0\0\x0a\0\x01\0\0\0\0";
    let (length, padding) = (padding_bytes.to_be_bytes(), vec![0; padding_bytes.into()]);
    let message = [header.as_flattened(), zone_and_record, &length, &padding].concat();
    signed(log, owner, message, lifetime_s)
}

/// In the name of registrar `owner`, with the key of registrar 1.
fn signed(log: &Log, owner: u32, message: Vec<u8>, lifetime_s: u32) -> Bytes {
    let now_s = (log.time_ms / 1000) as u32;
    let validity = Validity { inception: now_s, expiration: now_s + lifetime_s };
    sign(message, &format!("r{owner}.").parse().unwrap(), &registrar_key(), validity).into()
}

/// An update that deletes one name.
fn ordinary(log: &Log, owner: u32, id: u16) -> Bytes {
    let header = [id, 0x2800, 1, 0, 1, 0].map(u16::to_be_bytes);
    let zone_and_record = b"\x05quill\0\0\x06\0\x01\x01x\xc0\x0c\0\xff\0\xff\0\0\0\0\0\0";
    signed(log, owner, [header.as_flattened(), zone_and_record].concat(), 60)
}

fn forged(update: &Bytes) -> Bytes {
    let mut forged = update.to_vec();
    *forged.iter_mut().rev().nth(10).unwrap() ^= 1;
    forged.into()
}

fn request(update: &Bytes) -> Request {
    Request::parse(update.clone(), &"quill.".parse().unwrap()).unwrap()
}

fn wait(pool: &mut Pool, owner: u32, update: Bytes) -> Bytes {
    wait_from(pool, owner, &update, START);
    update
}

fn wait_from(pool: &mut Pool, owner: u32, update: &Bytes, now: Duration) {
    let verified = request(update).verify(registrar_key().verifying_key().as_bytes()).unwrap();
    assert_eq!(
        pool.add(Pending::new(verified, fingerprint(update), owner), &mut None, now),
        Ok(())
    );
}

/// Exposes the log's last version. Gives the answers of the updates that left the pool.
fn expose(pool: &mut Pool, log: &Log) -> Vec<Answer> {
    let version = Arc::new(log.state().clone());
    let settled = pool.settle(&version, Default::default());
    pool.exposed = Some(version);
    settled.into_iter().map(|(_, answer)| answer).collect()
}

/// A leader's choice, so long after the updates came, when nothing has been sealed.
fn choose(pool: &mut Pool, log: &Log, ancestors: &[Bytes], after_ms: u64) -> Vec<Bytes> {
    let proposed: Proposed = ancestors.iter().map(|update| fingerprint(update)).collect();
    let now = START + Duration::from_millis(after_ms);
    let signers = Signers { sealed_height: 0, usual_time: USUAL_TIME, now };
    pool.choose(&proposed, signers, BlockLimits::at(log.time_ms), u32::MAX)
}

/// A voter's verdict, when it has none of the updates.
fn check(log: &Log, updates: Vec<Bytes>) -> Result<(), Flaw> {
    let (mempool, block) = (mempool(), Block { updates, ..Block::default() });
    mempool.pool.with(|pool| expose(pool, log));
    let held = Held::new(Block { time_ms: log.time_ms, ..block }.into());
    mempool.check(&held, StdRng::seed_from_u64(1))
}

#[test]
fn a_version_settles_what_it_decided_what_was_skipped_and_what_has_expired() {
    let (mut log, mut pool) = (Log::serving(1, 1), Pool::default());
    log.idle(5_000 - log.time_ms % 1_000);
    expose(&mut pool, &log);
    let [first, second, _] = [1, 2, 3].map(|id| wait(&mut pool, 1, padded(&log, (1, id), 10, 0)));

    let executed = log.append(|block| block.updates.push(first)).unwrap();
    pool.executed(executed.height(), &executed.decided, START);
    assert_eq!(pool.decided_by(log.state()), Some(vec![1]));
    pool.executed(executed.height(), &executed.decided, START);
    assert_eq!(expose(&mut pool, &log).len(), 1);

    // As if its version had been fetched.
    log.append(|block| block.updates.push(second));
    assert_eq!(expose(&mut pool, &log).len(), 1);

    let executed = log.idle(11_000).unwrap();
    pool.executed(executed.height(), &executed.decided, START);
    assert_eq!(expose(&mut pool, &log).len(), 1);
    assert!(pool.pending.len() == 0 && pool.by_id.is_empty() && pool.decided.is_empty());
    assert!(pool.queue.due(2 * START).is_empty());
}

#[test]
fn one_registrars_padded_updates_leave_room_for_anothers() {
    let (log, mut pool, mut bytes) = (Log::serving(1, 1), Pool::default(), 0);
    for id in 0.. {
        if !pool.queue.admits(1, Source::Peer) {
            break;
        }
        bytes += wait(&mut pool, 1, padded(&log, (1, id), 60, 16_000)).len();
    }
    assert!(bytes < 10 << 20, "it holds {bytes} bytes");
    let others = Vec::from_iter((0..50).map(|id| {
        assert!(pool.queue.admits(2, Source::Client));
        wait(&mut pool, 2, ordinary(&log, 2, id))
    }));
    let block = choose(&mut pool, &log, &[], 0);
    assert!(others.iter().all(|update| block.contains(update)) && block.len() <= 55);
}

#[test]
fn a_waiting_update_does_not_keep_the_message_that_enclosed_it() {
    let (log, mempool) = (Log::serving(1, 1), mempool());
    mempool.pool.with(|pool| expose(pool, &log));
    let message = Bytes::from(acknowledgment::enclose(&ordinary(&log, 1, 0), 0));
    let _reply = submit(&mempool, message.clone());
    mempool.check_waiting();
    assert!(mempool.pending() == 1 && message.is_unique());
}

#[test]
fn registrars_that_fill_the_pool_together_leave_room_for_one_with_little_waiting() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    let key = registrar_key().verifying_key().to_bytes();
    let update = request(&padded(&log, (1, 0), 60, 16_000)).verify(&key).unwrap();
    let mut add = |number: u32, owner| {
        let new = Pending::new(update.clone(), fingerprint(&number.to_le_bytes()), owner);
        pool.add(new, &mut None, START)
    };
    let is_full = (1..5_000).any(|number| add(number, number % 100) == Err(Err(Unknown::Busy)));
    assert!(is_full && add(0, 100).is_ok());
    // That room has an end too, however many registrars share it.
    assert!((5_000..10_000).any(|number| add(number, number) == Err(Err(Unknown::Busy))));
}

#[test]
fn after_hostile_turns_one_block_takes_each_registrars_share_of_what_waited() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    let mut waiting = Vec::new();
    for (owner, count) in [(1, 2_500), (2, 800), (3, 800), (4, 800)] {
        waiting.extend((0..count).map(|id| wait(&mut pool, owner, ordinary(&log, owner, id))));
    }
    // Two ancestors hold forged copies of them all, and replays that are nobody's business.
    let junk = waiting.iter().map(forged).chain((0..4_000).map(|id| ordinary(&log, 9, id)));
    let block = choose(&mut pool, &log, &junk.collect::<Vec<_>>(), 400);
    let share = (Block::MAX_SIGNER_COST_US / request(&waiting[0]).cost_us()) as usize;
    let due: HashSet<_> = waiting[..share].iter().chain(&waiting[2_500..]).collect();
    assert!(HashSet::from_iter(&block) == due, "it has {} of {}", block.len(), due.len());
    assert_eq!(check(&log, block.clone()), Ok(()));

    // The next block goes on from there. If this one is dropped or void, it begins anew.
    assert!(choose(&mut pool, &log, &block, 450) == waiting[share..2 * share]);
    assert!(choose(&mut pool, &log, &[], 450) == block);
}

#[test]
fn ordering_does_not_run_away_from_the_signers() {
    let (log, mut pool, mut proposed) = (Log::serving(1, 1), Pool::default(), Vec::new());
    for (owner, id) in (1..=20).flat_map(|owner| (0..20).map(move |id| (owner, id))) {
        wait(&mut pool, owner, padded(&log, (owner, id), 60, 16_000));
    }
    (0..10).for_each(|_| proposed.extend(choose(&mut pool, &log, &proposed, 1_000)));
    let cost_us = request(&proposed[0]).cost_us();
    assert_eq!(proposed.len() as u32, 1_675_000_u32.div_ceil(cost_us));
}

/// Signers that do 0.4 ms of work in a millisecond, and a block every 25 ms.
#[test]
fn on_a_slow_machine_a_backlog_gets_the_spare_time_and_holds_up_nobody() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    (0..4_000).for_each(|id| drop(wait(&mut pool, 1, padded(&log, (1, id), 60, 1_000))));
    let (mut sealed_at, mut work_us, mut waits) = (vec![START], 0, Vec::new());
    for number in 1..=400 {
        let now = START + number * Duration::from_millis(25);
        let small = ordinary(&log, 2, number as u16);
        wait_from(&mut pool, 2, &small, now);
        let sealed_height = sealed_at.iter().filter(|at| **at <= now).count() as u64 - 1;
        let signers = Signers { sealed_height, usual_time: USUAL_TIME, now };
        let block =
            pool.choose(&Proposed::default(), signers, BlockLimits::at(log.time_ms), u32::MAX);
        assert!(block.contains(&small));

        let decided = Vec::from_iter(block.iter().map(|update| {
            let (owner, update) = (Owner(1 + u32::from(*update == small)), request(update));
            Decided { id: update.id(), owner, cost_us: update.cost_us(), is_saved: true }
        }));
        pool.executed(number.into(), &decided, now);
        let cost_us: u32 = decided.iter().map(|update| update.cost_us).sum();
        let done_at =
            now.max(sealed_at[sealed_at.len() - 1]) + Duration::from_micros(cost_us.into()) * 5 / 2;
        sealed_at.push(done_at);
        work_us += cost_us;
        waits.push(done_at - now);
    }
    let (at_first, later) = (waits.iter().max().unwrap(), waits[100..].iter().max().unwrap());
    assert!(*at_first < 6 * USUAL_TIME && *later < 3 * USUAL_TIME / 2, "{at_first:?}, {later:?}");
    assert!(work_us > 3_800_000, "only {work_us} us of 4 s were used");
}

#[test]
fn more_may_be_in_flight_only_while_the_signers_have_just_saved_as_much() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    for (owner, id) in (1..=20).flat_map(|owner| (0..20).map(move |id| (owner, id))) {
        wait(&mut pool, owner, padded(&log, (owner, id), 60, 16_000));
    }
    let mut in_flight_after = |height, is_saved, after_ms| {
        let (id, now) = (request(&ordinary(&log, 99, 0)).id(), START + Duration::from_secs(height));
        pool.decided.clear();
        pool.executed(
            height,
            &[Decided { id, owner: Owner(99), cost_us: 4_000_000, is_saved }],
            now,
        );
        pool.note_published(height, Signers { sealed_height: 0, usual_time: USUAL_TIME, now });
        pool.decided.clear();
        let (mut proposed, at_ms) = (Vec::new(), 1_000 * height + after_ms);
        (0..10).for_each(|_| proposed.extend(choose(&mut pool, &log, &proposed, at_ms)));
        proposed.iter().map(|update| request(update).cost_us()).sum::<u32>() / 100_000
    };
    assert_eq!(in_flight_after(1, true, 100), 40);
    assert_eq!([in_flight_after(2, true, 500), in_flight_after(3, false, 100)], [16, 16]);
}

#[test]
fn an_overload_makes_blocks_small_and_then_the_queue_short_until_it_is_over() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    for (owner, id) in (1..=20).flat_map(|owner| (0..2).map(move |id| (owner, id))) {
        wait(&mut pool, owner, padded(&log, (owner, id), 60, 16_000));
    }
    let id = request(&ordinary(&log, 99, 0)).id();
    pool.executed(1, &[Decided { id, owner: Owner(99), cost_us: 500, is_saved: true }], START);
    assert_eq!([100, 300].map(|ms| choose(&mut pool, &log, &[], ms).len()), [15, 10]);
    pool.decided.clear();
    let admitted_at = |pool: &mut Pool, ms, is_moving| {
        let now = START + Duration::from_millis(ms);
        let signers = Signers { sealed_height: 0, usual_time: USUAL_TIME, now };
        pool.window.note_finished(if is_moving { 500 } else { 0 }, signers);
        pool.watch_for_overload(signers);
        [1, 21].map(|owner| pool.queue.admits(owner, Source::Client))
    };
    assert_eq!(admitted_at(&mut pool, 400, true), [true, true]);
    assert_eq!(admitted_at(&mut pool, 2_000, false), [true, true], "an outage is no overload");
    assert_eq!(admitted_at(&mut pool, 3_000, true), [true, true]);
    assert_eq!(admitted_at(&mut pool, 4_000, true), [false, true]);
    assert_eq!(admitted_at(&mut pool, 6_000, false), [false, true], "a pause lets a burst in");
    assert_eq!([8_000, 10_000].map(|ms| choose(&mut pool, &log, &[], ms).len()), [10, 15]);
    assert_eq!(admitted_at(&mut pool, 14_000, false), [true, true], "an outage ends an overload");
}

#[test]
fn a_flood_is_cut_at_once_and_the_backlog_of_a_stall_is_not() {
    let at = |ms| Signers {
        sealed_height: 0,
        usual_time: USUAL_TIME,
        now: START + Duration::from_millis(ms),
    };
    let mut window = window::Window::default();
    assert_eq!(
        [1_000_000, 5_000_000].map(|us| window.overload(us, at(0))),
        [None, Some(3_400_000)]
    );
    window.note_finished(1_700_000, at(0));
    assert_eq!(window.overload(5_000_000, at(3_000)), None);
}

#[test]
fn a_voter_refuses_a_block_beyond_any_limit() {
    let log = Log::serving(1, 1);
    let of = |owners: u32, each: u16, padding_bytes| {
        let all = (1..=owners).flat_map(|owner| (0..each).map(move |id| (owner, id)));
        Vec::from_iter(all.map(|whose| padded(&log, whose, 60, padding_bytes)))
    };
    assert_eq!(check(&log, of(1, 4, 16_000)), Ok(()));
    assert_eq!(check(&log, of(1, 5, 16_000)), Err(Flaw::OverShare));
    assert_eq!(check(&log, of(8, 4, 16_000)), Err(Flaw::Full));
    assert_eq!(check(&log, vec![Bytes::from_static(b"junk")]), Err(Flaw::Malformed));
    let long_lived = padded(&log, (1, 0), MAX_UPDATE_LIFETIME_S as u32 + 1, 0);
    assert_eq!(check(&log, vec![long_lived]), Err(Flaw::TooLongLived));
}

/// A hostile chair and its deputy, with seven registrars' keys, beside replicas of one core.
#[test]
fn voters_accept_no_more_work_from_hostile_leaders_than_two_seconds_leave() {
    let log = Log::serving(1, 1);
    let all = (1..=7).flat_map(|owner| (0..4).map(move |id| (owner, id)));
    let mut updates = Vec::from_iter(all.map(|whose| padded(&log, whose, 60, 16_000)));
    while check(&log, updates.clone()).is_err() {
        updates.pop();
    }
    let cost = |bytes| Request::parse(bytes, &log.cluster.origin).unwrap().cost_us().into();
    let work = Duration::from_micros(updates.into_iter().map(cost).map(|us: u64| us).sum());
    let longest = septet_protocol::Timing::new(&Default::default()).bound(2)
        + work
        + Duration::from_micros(mempool().capacity().unsealed_us.into());
    assert!(longest <= Duration::from_secs(2), "an update can take {longest:?}");
}

/// Replicas of one core, whose signers have not been behind yet.
#[test]
#[should_panic(expected = "an update waits behind")]
fn known_bug_57_colluding_registrars_add_a_full_window_to_the_work_of_hostile_leaders() {
    let (log, mut pool, mut proposed) = (Log::serving(1, 1), Pool::default(), Vec::new());
    for (owner, id) in (1..=7).flat_map(|owner| (0..20).map(move |id| (owner, id))) {
        wait(&mut pool, owner, padded(&log, (owner, id), 60, 16_000));
    }
    (0..5).for_each(|_| proposed.extend(choose(&mut pool, &log, &proposed, 400)));
    let honest_us: u32 = proposed.iter().map(|update| request(update).cost_us()).sum();
    let work = Duration::from_micros((honest_us + 2 * Block::MAX_COST_US).into());
    assert!(work <= Duration::from_secs(2), "an update waits behind {work:?} of work");
}

#[test]
fn a_leader_has_little_more_than_one_blocks_work_unsealed_however_many_it_proposes() {
    let (log, mempool) = (Log::serving(1, 1), mempool());
    let block = |leader, keys, sign_more| {
        let all = (1..=keys).flat_map(|owner| (0..4).map(move |id| (owner, id)));
        let updates = all.map(|whose| padded(&log, whose, 60, 16_000)).collect();
        Held::new(Block { leader, updates, sign_more, ..Block::default() }.into())
    };
    let unsealed = [block(6, 2, false), block(7, 3, false), block(6, 2, false)];
    let has_room = |held: Arc<Held>| mempool.has_room_for(&held, unsealed.iter().cloned());
    assert!(!has_room(block(6, 2, false)));
    assert!(has_room(block(6, 0, true)) && has_room(block(1, 3, false)));
    assert!(mempool.has_room_for(&block(6, 2, false), unsealed[1..].iter().cloned()));
}

/// The signers are behind with what two hostile leaders keep unsealed, which is more than the window.
#[test]
fn hostile_leaders_that_keep_the_window_full_keep_no_small_update_out() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    let (id, cost_us) = (request(&ordinary(&log, 99, 0)).id(), Block::MAX_SIGNER_COST_US);
    let stuffing = |owner| Decided { id, owner: Owner(owner), cost_us, is_saved: true };
    (1..=2).for_each(|height| pool.executed(height, &[11, 12, 13].map(stuffing), START));
    (0..4).for_each(|id| drop(wait(&mut pool, 11, padded(&log, (11, id), 60, 16_000))));
    let small = wait(&mut pool, 2, ordinary(&log, 2, 0));
    assert_eq!(choose(&mut pool, &log, &[], 400), [small]);

    // That room has an end too.
    let now = START + Duration::from_millis(400);
    let signers = Signers { sealed_height: 0, usual_time: USUAL_TIME, now };
    assert!(pool.choose(&Proposed::default(), signers, BlockLimits::at(log.time_ms), 0).is_empty());
}

#[test]
fn hostile_leaders_that_keep_the_window_full_keep_no_large_update_and_no_backlog_out() {
    let log = Log::serving(1, 1);
    let backlog = Vec::from_iter((0..100).map(|id| ordinary(&log, 2, id)));
    for waiting in [vec![padded(&log, (2, 0), 60, 16_000)], backlog] {
        let mut pool = Pool::default();
        let (id, cost_us) = (request(&ordinary(&log, 99, 0)).id(), Block::MAX_SIGNER_COST_US);
        let stuffing = |owner| Decided { id, owner: Owner(owner), cost_us, is_saved: true };
        (1..=2).for_each(|height| pool.executed(height, &[11, 12, 13].map(stuffing), START));
        waiting.iter().for_each(|update| wait_from(&mut pool, 2, update, START));
        let small = wait(&mut pool, 3, ordinary(&log, 3, 0));
        let chosen = choose(&mut pool, &log, &[], 400);
        assert!(chosen.contains(&waiting[0]), "it is kept out for as long as they like");
        assert!(chosen.contains(&small));
    }
}

#[test]
fn only_an_open_update_that_comes_to_this_site_alone_may_be_held_back() {
    use septet_server::{Dated, Prospect, Stakes};
    let (mut log, mempool) = (Log::serving(1, 1), mempool());
    let dated = |inception, expiration| {
        let message = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01".to_vec();
        let validity = Validity { inception, expiration };
        let update = sign(message, &"r1.".parse().unwrap(), &registrar_key(), validity);
        match mempool.prospect(&update.into()) {
            Prospect::Open(stakes) => Some(stakes.dated),
            _ => None,
        }
    };
    mempool.pool.with(|pool| expose(pool, &log));
    assert_eq!(dated(5, 9), Some(Dated::ExpiredAt(9)));

    let [saved, open] = [0, 1].map(|id| ordinary(&log, 1, id));
    log.append(|block| block.updates.push(saved.clone()));
    mempool.pool.with(|pool| expose(pool, &log));
    assert_eq!(mempool.prospect(&saved), Prospect::Decided);
    assert_eq!(mempool.prospect(&acknowledgment::enclose(&open, 0).into()), Prospect::SentToAll);
    assert!(matches!(
        mempool.prospect(&open),
        Prospect::Open(Stakes {
            most_bytes: 1..,
            left: septet_server::Amount { bytes: 0x2000_0000, deletions: 10_000..=10_010 },
            dated: Dated::ValidFrom(_),
            ..
        })
    ));
    // The saved update has put the expired one below the replay floor.
    assert_eq!([dated(5, 9), dated(u32::MAX - 1, u32::MAX)], [None, Some(Dated::Early)]);
}

#[test]
fn a_voter_lets_a_few_forgeries_pass_and_not_hundreds() {
    let mut log = Log::serving(1, 1);
    let genuine = Vec::from_iter((0..300).map(|id| padded(&log, (1, id), 60, 0)));
    let forgeries = Vec::from_iter(genuine.iter().map(forged));
    assert_eq!(check(&log, forgeries[..8].to_vec()), Ok(()));
    assert_eq!(check(&log, [&genuine[..], &forgeries[..20]].concat()), Ok(()));
    assert_eq!(check(&log, forgeries.clone()), Err(Flaw::Forgeries));

    // Replays cost execution no check, so they do not hide forgeries that would.
    log.append(|block| block.updates = genuine[20..].to_vec());
    assert_eq!(check(&log, [&genuine[20..], &forgeries[..20]].concat()), Err(Flaw::Forgeries));
}

#[test]
fn a_suspended_registrars_updates_leave_the_pool_and_its_outcomes_stay_known() {
    let (mut log, mut pool) = (Log::serving(1, 1), Pool::default());
    let saved = ordinary(&log, 1, 0);
    log.append(|block| block.updates.push(saved.clone()));
    expose(&mut pool, &log);
    wait(&mut pool, 1, ordinary(&log, 1, 1));
    let order = log.mandate(Action::Suspend { registrar: "r1".into() });
    log.append(|block| block.mandates.push(order));
    assert_eq!(expose(&mut pool, &log), [Err(Unknown::Barred(Barred::Suspended))]);

    let mempool = mempool();
    mempool.pool.with(|pool| expose(pool, &log));
    let answer = |update| answer_at_once(&mempool, update);
    assert_eq!(answer(saved), Some(Ok(Ok(()))));
    // Not even its signature is checked.
    let unchecked = forged(&ordinary(&log, 1, 2));
    assert_eq!(answer(unchecked), Some(Err(Unknown::Barred(Barred::Suspended))));
}

/// One hostile leader dates the update's block ahead, and the other dates the order's block back.
#[test]
fn an_update_that_was_saved_under_an_earlier_key_is_never_refused() {
    let mut log = Log::serving(1, 1);
    (2..=3).for_each(|leader| drop(log.append(|block| block.leader = leader)));
    let true_ms = log.time_ms;
    log.time_ms += 15_000;
    let saved = ordinary(&log, 1, 0);
    log.time_ms = true_ms;
    let hostile_block = |log: &mut Log, ahead_ms: u64, updates, mandates| {
        log.append(|block| {
            (block.updates, block.mandates) = (updates, mandates);
            block.time_ms += ahead_ms;
        })
    };
    hostile_block(&mut log, 9_000, vec![saved.clone()], Vec::new());
    let answer = |log: &Log| {
        let mempool = mempool();
        mempool.pool.with(|pool| expose(pool, log));
        answer_at_once(&mempool, saved.clone())
    };
    assert_eq!(answer(&log), Some(Ok(Ok(()))));

    let public_key = site_key(1).verifying_key().to_bytes();
    let registrar = Registrar { public_key, ..log.cluster.genesis.registrars[0].clone() };
    let order = log.mandate(Action::ChangeKey(registrar));
    hostile_block(&mut log, 0, Vec::new(), vec![order]);
    log.idle(10_000);
    assert_eq!(answer(&log), Some(Ok(Ok(()))));
    log.idle(100_000);
    assert_eq!(answer(&log), Some(Err(Unknown::DateInDoubt)), "that is no verdict");
}

#[test]
fn a_key_that_is_changed_under_a_wrong_date_turns_no_saved_update_into_a_refusal() {
    // The order comes during a step back, or after the operators have taken a wrong date back.
    for was_ahead in [false, true] {
        let mut log = Log::serving(1, 1);
        let true_ms = log.time_ms;
        log.idle(if was_ahead { 30 * 86_400_000 } else { 0 });
        let saved = ordinary(&log, 1, 0);
        log.append(|block| block.updates.push(saved.clone()));
        log.idle(100_000);
        assert_eq!(log.state().outcome(&request(&saved)), None);

        let mut orders = Vec::new();
        if was_ahead {
            log.time_ms = true_ms;
            orders.push(log.take_date_back());
        }
        let public_key = site_key(1).verifying_key().to_bytes();
        let registrar = Registrar { public_key, ..log.cluster.genesis.registrars[0].clone() };
        orders.push(log.mandate(Action::ChangeKey(registrar)));
        let back_ms = if was_ahead { 0 } else { 600_000 };
        log.append(|block| (block.mandates, block.time_ms) = (orders, block.time_ms - back_ms));
        assert_eq!(log.state().account(request(&saved).signer()).unwrap().earlier_keys.len(), 1);
        for pause_ms in [10_000, 31 * 86_400_000] {
            log.idle(pause_ms);
            let mempool = mempool();
            mempool.pool.with(|pool| expose(pool, &log));
            let answer = answer_at_once(&mempool, saved.clone()).unwrap();
            assert!(answer.is_err(), "{answer:?}");
        }
    }
}

#[test]
fn an_order_that_takes_the_date_back_passes_all_others() {
    let (log, mempool) = (Log::serving(1, 1), mempool());
    let order = |action, nonce: usize| {
        let mut mandate = log.mandate(action);
        mandate.proposal.nonce[0] = nonce as u8;
        mandate.proposal.expires_s = (mempool.node.date_ms() / 1000 + 600) as u32;
        mempool.order(&mandate);
        mandate
    };
    for nonce in 0..2 * MAX_MANDATES {
        order(Action::Freeze, nonce);
    }
    for nonce in 0..Block::MAX_MANDATES {
        order(Action::TakeDateBack { not_before_s: u32::MAX, odometer_s: 0 }, nonce);
    }
    let (back, mut block) =
        (order(Action::TakeDateBack { not_before_s: 0, odometer_s: 0 }, 0), Block::default());
    mempool.fill(&mut block, &Proposed::default(), 0, 0);
    assert_eq!(block.mandates[0], back);
}

#[test]
fn an_order_is_proposed_again_only_if_an_ancestor_holds_it_with_spoilt_approvals() {
    let (log, mempool, mut block) = (Log::serving(1, 1), mempool(), Block::default());
    let orders = [0, 1, 2, 3, 4, 5].map(|nonce| {
        let mut mandate = log.mandate(Action::Freeze);
        mandate.proposal.nonce[0] = nonce;
        mempool.order(&mandate);
        mandate
    });
    let mut held = orders[..4].to_vec();
    held[1].approvals.clear();
    let proposed = held.iter().map(|it| fingerprint(&septet_protocol::encode(it))).collect();
    mempool.fill(&mut block, &proposed, 0, 0);
    assert_eq!(block.mandates, [1, 4, 5].map(|k| orders[k].clone()));
}

fn key_order(log: &Log, key: &ed25519_dalek::SigningKey) -> Mandate {
    let public_key = key.verifying_key().to_bytes();
    let registrar = Registrar { public_key, ..log.cluster.genesis.registrars[0].clone() };
    log.mandate(Action::ChangeKey(registrar))
}

/// Gives registrar 1 this key, and waits until it counts.
fn change_key(log: &mut Log, key: ed25519_dalek::SigningKey) {
    let order = key_order(log, &key);
    log.append(|block| block.mandates.push(order));
    log.idle(12_000);
}

/// What a site that has the last version of `log` says of `update` at once.
fn answer_of(log: &Log, update: &Bytes) -> Option<Answer> {
    let mempool = mempool();
    mempool.pool.with(|pool| expose(pool, log));
    answer_at_once(&mempool, update.clone())
}

#[test]
fn a_key_that_is_changed_under_a_date_ahead_has_no_valid_update_refused() {
    let mut log = Log::serving(1, 1);
    log.time_ms += 60_000;
    let valid = signed_again(&ordinary(&log, 1, 0), &site_key(1));
    let true_ms = log.time_ms;
    log.idle(30 * 86_400_000);
    change_key(&mut log, site_key(1));
    assert_eq!(answer_of(&log, &valid), Some(Err(Unknown::DateInDoubt)));

    log.time_ms = true_ms;
    let order = log.take_date_back();
    log.append(|block| block.mandates.push(order));
    log.append(|block| block.updates.push(valid.clone()));
    assert_eq!(answer_of(&log, &valid), Some(Ok(Ok(()))));
}

/// The date is confirmed half a minute ahead. Under a right one this update is older than its key.
#[test]
#[should_panic(expected = "a valid update is refused")]
fn known_bug_26_a_key_that_is_admitted_under_a_date_ahead_has_its_first_updates_refused() {
    let mut log = Log::serving(1, 1);
    log.idle(30 * 86_400_000);
    change_key(&mut log, site_key(1));
    log.time_ms -= 30_000;
    let valid = signed_again(&ordinary(&log, 1, 0), &site_key(1));
    assert_ne!(
        answer_of(&log, &valid),
        Some(Ok(Err(Refusal::BeforeKey))),
        "a valid update is refused"
    );
}

/// Five administrators confirm a date 30 days ahead. It is taken back an hour later, and then
/// registrar 1 gets another key. Gives what that key signed and was refused meanwhile, and the date.
fn after_a_wrong_date_and_a_new_key() -> (Log, Bytes, u64) {
    let mut log = Log::serving(1, 1);
    let true_ms = log.time_ms;
    log.idle(30 * 86_400_000);
    let (early, ahead_ms) = (signed_again(&ordinary(&log, 1, 0), &site_key(1)), log.time_ms);
    assert_eq!(answer_of(&log, &early), Some(Ok(Err(Refusal::BadSignature))));
    log.idle(3_600_000);

    log.time_ms = true_ms + 3_600_000;
    let order = log.take_date_back();
    log.append(|block| block.mandates.push(order));
    change_key(&mut log, site_key(1));
    (log, early, ahead_ms)
}

/// The answer to an update that is signed now with that key, after a leader has proposed it.
fn answer_under_new_key(log: &mut Log) -> Option<Answer> {
    let update = signed_again(&ordinary(log, 1, 1), &site_key(1));
    log.append(|block| block.updates.push(update.clone()));
    answer_of(log, &update)
}

#[test]
fn an_update_that_was_refused_under_a_date_ahead_is_not_saved_when_that_date_comes() {
    let (mut log, early, ahead_ms) = after_a_wrong_date_and_a_new_key();
    assert_eq!(answer_under_new_key(&mut log), Some(Ok(Ok(()))));
    log.idle(ahead_ms - log.time_ms);
    log.append(|block| block.updates.push(early.clone()));
    assert_eq!(log.state().outcome(&request(&early)), None, "a refused update took effect");
    assert_eq!(answer_under_new_key(&mut log), Some(Err(Unknown::DateUsedUp)));
    log.idle(3_612_000);
    assert_eq!(answer_under_new_key(&mut log), Some(Ok(Ok(()))));
}

/// Stock `nsupdate` dates its signatures five minutes back.
#[test]
fn an_update_that_begins_at_a_wrong_date_which_has_just_passed_is_not_refused() {
    let (mut log, _, ahead_ms) = after_a_wrong_date_and_a_new_key();
    log.idle(ahead_ms + 3_400_000 - log.time_ms);
    let update = signed_again(&padded(&log, (1, 1), 600, 0), &site_key(1));
    for _ in 0..30 {
        assert_eq!(answer_of(&log, &update), Some(Err(Unknown::DateUsedUp)));
        log.idle(20_000);
    }
}

#[test]
fn an_update_that_begins_at_a_wrong_date_which_passed_during_a_long_stop_is_not_refused() {
    let (mut log, _, ahead_ms) = after_a_wrong_date_and_a_new_key();
    let true_ms = std::mem::replace(&mut log.time_ms, ahead_ms + 3_400_000);
    let update = signed_again(&padded(&log, (1, 1), 600, 0), &site_key(1));
    log.time_ms = true_ms;
    log.idle(ahead_ms + 3_700_000 - true_ms);
    assert_eq!(answer_of(&log, &update), Some(Err(Unknown::DateUsedUp)));
}

/// The clocks are an hour ahead for two minutes, and its sender does not give up.
#[test]
#[should_panic(expected = "it never gets an outcome")]
fn known_bug_121_an_update_that_expires_during_a_step_never_gets_an_outcome() {
    let mut log = Log::serving(1, 1);
    let update = ordinary(&log, 1, 0);
    for error_ms in [3_600_000, 0] {
        for leader in (1..=7).cycle().take(14) {
            log.time_ms += 9_000;
            log.append(|block| {
                (block.leader, block.time_ms) = (leader, block.time_ms + error_ms);
                block.updates.push(update.clone());
            });
        }
    }
    assert!(matches!(answer_of(&log, &update), Some(Ok(_))), "it never gets an outcome");
}

/// Its updates then look just like those that may have been refused.
#[test]
#[should_panic(expected = "the key is shut out")]
fn known_bug_98_a_key_is_shut_out_when_a_wrong_date_comes_that_the_log_had_before_it() {
    let (mut log, _, ahead_ms) = after_a_wrong_date_and_a_new_key();
    log.idle(ahead_ms - log.time_ms);
    assert_eq!(answer_under_new_key(&mut log), Some(Ok(Ok(()))), "the key is shut out");
}

/// The true date lies between those that the log has had, so the key may yet be admitted for it.
#[test]
fn under_a_date_ahead_an_update_of_an_unknown_key_is_not_refused_and_is_saved_afterwards() {
    let mut log = Log::serving(1, 1);
    let true_ms = log.time_ms + 60_000;
    log.time_ms = true_ms + 30_000;
    let update = signed_again(&ordinary(&log, 1, 0), &site_key(1));
    log.idle(30 * 86_400_000);
    assert_eq!(answer_of(&log, &update), Some(Err(Unknown::KeyMayCome)));

    log.time_ms = true_ms;
    let orders = vec![log.take_date_back(), key_order(&log, &site_key(1))];
    log.append(|block| block.mandates = orders);
    log.idle(30_000);
    log.append(|block| block.updates.push(update.clone()));
    assert_eq!(answer_of(&log, &update), Some(Ok(Ok(()))));
}

/// The same update with the signature of `key`. Its key tag stays, and so its id does.
fn signed_again(update: &Bytes, key: &ed25519_dalek::SigningKey) -> Bytes {
    // The record's header has 11 bytes, and its data 18, the name `r1.` and the signature.
    let (body, record) = update.split_at(update.len() - (11 + 18 + 4 + 64));
    let mut covered = [&record[11..33], body].concat();
    covered[22 + 11] -= 1;
    let signature = ed25519_dalek::Signer::sign(key, &covered).to_bytes();
    let again = Bytes::from([body, &record[..33], &signature].concat());
    assert!(request(&again).verify(key.verifying_key().as_bytes()).is_ok());
    assert_eq!(request(&again).id(), request(update).id());
    again
}

#[test]
fn bytes_that_were_refused_are_never_told_the_outcome_of_another_keys_signature() {
    let answer = |log: &Log, update: &Bytes| {
        let mempool = mempool();
        mempool.pool.with(|pool| expose(pool, log));
        answer_at_once(&mempool, update.clone())
    };
    let mut log = Log::serving(1, 1);
    change_key(&mut log, site_key(1));
    let by_past_key = ordinary(&log, 1, 0);
    let [genuine, by_next_key] = [1, 2].map(|key| signed_again(&by_past_key, &site_key(key)));
    let is_refused = |log: &Log, update| matches!(answer(log, update), Some(Ok(Err(_))));
    for next_key in [site_key(2), site_key(3), registrar_key(), site_key(4)] {
        assert!(is_refused(&log, &by_past_key) && is_refused(&log, &by_next_key));
        log.append(|block| block.updates.push(genuine.clone()));
        assert_eq!(answer(&log, &genuine), Some(Ok(Ok(()))));
        change_key(&mut log, next_key);
    }
}

#[test]
fn an_update_that_waits_under_an_old_key_is_not_told_the_outcome_of_the_new_keys_signature() {
    let (mut log, mut pool) = (Log::serving(1, 1), Pool::default());
    // Two keys count for one inception only if a leader dates its block ahead.
    (2..=3).for_each(|leader| drop(log.append(|block| block.leader = leader)));
    log.time_ms += 15_000;
    let by_past_key = wait(&mut pool, 1, ordinary(&log, 1, 0));
    log.time_ms -= 15_000;
    let order = key_order(&log, &site_key(1));
    log.append(|block| block.mandates.push(order));
    let genuine = signed_again(&by_past_key, &site_key(1));
    log.append(|it| (it.time_ms, it.updates) = (it.time_ms + 9_000, vec![genuine.clone()]));
    assert_eq!(log.state().outcome(&request(&genuine)), Some(Ok(())));
    assert_eq!(expose(&mut pool, &log), [Err(Unknown::NoQuorum)]);
}

#[test]
#[should_panic(expected = "the later update has passed the earlier")]
fn known_bug_31_a_hostile_site_need_not_lead_to_reverse_two_updates() {
    let (log, mempool) = (Log::serving(1, 1), mempool());
    mempool.pool.with(|pool| expose(pool, &log));
    let updates = [0, 1].map(|id| ordinary(&log, 1, id));
    mempool.admit_gossip(&updates[1..]);
    let _replies = updates.clone().map(|update| submit(&mempool, update));
    assert_eq!(queued(&mempool).len(), 2);
    assert!(queued(&mempool) == updates, "the later update has passed the earlier");
}

/// A connection does not show who has signed what it brings.
#[test]
#[should_panic(expected = "the later update has passed the earlier")]
fn known_bug_31_a_hostile_site_can_pose_as_a_sender_that_asks_for_signed_verdicts() {
    let (log, mempool) = (Log::serving(1, 1), mempool());
    mempool.pool.with(|pool| expose(pool, &log));
    let updates = [0, 1].map(|id| ordinary(&log, 1, id));
    let send = |at: usize| submit(&mempool, acknowledgment::enclose(&updates[at], 0).into());
    let (_of_hostile_site, _of_sender) = (send(1), [0, 1].map(send));
    assert_eq!(queued(&mempool).len(), 2);
    assert!(queued(&mempool) == updates, "the later update has passed the earlier");
}

#[test]
fn a_damaged_copy_of_a_saved_update_is_refused_under_every_key() {
    let (mut log, mempool) = (Log::serving(1, 1), mempool());
    change_key(&mut log, site_key(1));
    change_key(&mut log, registrar_key());
    let saved = ordinary(&log, 1, 0);
    log.append(|block| block.updates.push(saved.clone()));
    let refusals = [Refusal::BadSignature, Refusal::BeforeKey, Refusal::BeforeKey];
    for (refusal, next_key) in refusals.into_iter().zip(2..) {
        mempool.pool.with(|pool| expose(pool, &log));
        let answers = [saved.clone(), forged(&saved)].map(|it| answer_at_once(&mempool, it));
        assert_eq!(answers, [Some(Ok(Ok(()))), Some(Ok(Err(refusal)))]);
        change_key(&mut log, site_key(next_key));
    }
}

#[test]
fn a_replica_that_cannot_sign_gives_no_verdict_to_a_sender_who_asks_for_a_signature() {
    let (mut log, mempool) = (Log::serving(1, 1), mempool());
    let saved = ordinary(&log, 1, 0);
    log.append(|block| block.updates.push(saved.clone()));
    mempool.pool.with(|pool| expose(pool, &log));
    let messages = [acknowledgment::enclose(&saved, 0).into(), saved];
    let replies = messages.map(|message| submit(&mempool, message));
    mempool.check_waiting();
    let verdicts = replies.map(|mut reply| reply.try_recv().unwrap().verdict);
    assert_eq!(verdicts, [Err(Unknown::NotReady), Ok(Ok(()))].map(verdict));
}

/// Beside two hostile sites, its word would let a sender show them more updates than fit.
#[test]
fn a_replica_that_lags_does_not_tell_the_room_of_its_time_with_an_old_outcome() {
    let (mut log, mempool) = (Log::serving(1, 1), mempool());
    let rooms = |log: &Log| septet_ledger::Ledger::new(log.cluster.clone(), log.state()).rooms();
    let resent = Waiter { owner: Some(Owner(1)), ..waiter(true) };
    let told = || mempool.room_teller()(&resent, Ok(Ok(()))).map(Room::bytes);
    mempool.note_rooms(rooms(&log));
    mempool.settle(Arc::new(log.state().clone()));
    // So it is after a pause with the clocks: the grants seem to last, but no peer has confirmed that.
    let lease_until = START - Duration::from_millis(1);
    mempool.note_lease(&View { lease_until, granted_until: 2 * START, ..View::default() });
    assert_eq!(told(), None, "the others may have filled the quota since its lease ended");
    mempool.note_lease(&View { lease_until: START, ..View::default() });
    assert_eq!(told(), Some(128 << 20));

    let quota = septet_ledger::Quota { growth_mib: 0, ..septet_ledger::Quota::DEFAULT };
    let mandate = log.mandate(Action::SetQuota { registrar: None, quota });
    log.append(|block| block.mandates.push(mandate));
    mempool.note_rooms(rooms(&log));
    assert_eq!(told(), Some(0), "the others may have acknowledged what it has only fenced");
}

/// Bug 2140.
#[test]
fn an_outside_clock_lets_the_room_be_told_as_far_as_the_grants_last() {
    let (log, mempool) = (Log::serving(1, 1), crate::Replica::for_test_at(0, START).mempool);
    mempool.note_rooms(septet_ledger::Ledger::new(log.cluster.clone(), log.state()).rooms());
    let is_told = |granted_until, clocked_until| {
        mempool.note_lease(&View { lease_until: START / 2, granted_until, ..View::default() });
        mempool.views.publish(View { lease_until: clocked_until, ..View::default() });
        let waiter = Waiter { owner: Some(Owner(1)), ..waiter(true) };
        mempool.room_teller()(&waiter, Ok(Ok(()))).is_some()
    };
    assert!(is_told(START, START));
    assert!(!is_told(START, START / 2), "the machine may have been paused");
    assert!(!is_told(START / 2, START), "its grants have ended");
}

/// Bug 2118.
#[test]
fn after_an_outcome_that_came_before_its_lease_an_update_has_the_peers_asked_at_once() {
    let (log, mempool) = (Log::serving(1, 1), crate::Replica::for_test_at(0, START).mempool);
    let asks = |id| {
        submit(&mempool, acknowledgment::enclose(&ordinary(&log, 1, id), 0).into());
        mempool.views.demand().latest() == START
    };
    let tell = |lease_until| {
        mempool.note_lease(&View { lease_until, granted_until: 2 * START, ..View::default() });
        mempool.room_teller()(&Waiter { owner: Some(Owner(1)), ..waiter(true) }, Ok(Ok(())));
    };
    tell(START);
    assert!(!asks(0), "the renewals suffice");
    tell(START / 2);
    assert!(asks(1), "its sender would go on one update at a time");
}

#[test]
fn the_sender_of_an_update_that_is_crowded_out_is_told_why_and_may_send_it_again() {
    let (mut log, mempool) = (Log::serving(1, 1), mempool());
    mempool.pool.with(|pool| expose(pool, &log));
    let update = ordinary(&log, 1, 0);
    let mut reply = submit(&mempool, update.clone());
    mempool.check_waiting();
    let mut executed = log.append(|block| block.updates.push(update.clone())).unwrap();
    executed.crowded_out = std::mem::take(&mut executed.decided);
    mempool.executed(&Held::new(Block::default().into()), Some(&executed));
    assert_eq!(reply.try_recv().unwrap().verdict, verdict(Err(Unknown::PoolUsedUp)));
    assert_eq!((mempool.pending(), answer_at_once(&mempool, update)), (0, None));
}

/// An update that creates the name `label`, if that is free.
fn attempt(log: &Log, id: u8, label: &[u8; 2]) -> Bytes {
    let start = b"\x28\0\0\x01\0\x01\0\x01\0\0\x05quill\0\0\x06\0\x01\x02";
    let rest = b"\xc0\x0c\0\xff\0\xfe\0\0\0\0\0\0\xc0\x17\0\x02\0\x01\0\0\0\x3c\0\x06\x02ns\x01x\0";
    signed(log, 1, [&[0, id], &start[..], label, rest].concat(), 60)
}

/// All that waits in the fair queue.
fn queued(mempool: &Mempool) -> Vec<Bytes> {
    mempool.check_waiting();
    let later = mempool.node.meter.now() + Duration::from_secs(1);
    mempool.pool.with(|pool| {
        let bytes = |arrival| pool.pending[&arrival].update.request().bytes().clone();
        pool.queue.due(later).into_iter().map(|due| bytes(due.arrival)).collect()
    })
}

#[test]
fn every_loser_of_a_race_is_refused_for_good_even_while_the_signers_are_behind() {
    let (mut log, mempool) = (Log::serving(1, 1), crate::Replica::for_test_at(0, START).mempool);
    let winner = attempt(&log, 0, b"d1");
    log.append(|block| block.updates.push(winner));
    mempool.settle(Arc::new(log.state().clone()));
    // A crowd has just been refused, in a block that has waited for its seal for a long time.
    let (id, now) = (request(&ordinary(&log, 99, 0)).id(), mempool.node.meter.now());
    let refused = |k: u32| Decided { id, owner: Owner(10 + k), cost_us: 0, is_saved: false };
    mempool.pool.with(|pool| {
        pool.executed(1_000, &[refused(0)], Duration::ZERO);
        pool.executed(1_001, &Vec::from_iter((0..400).map(refused)), now);
    });

    let attempts = [(1, b"d1"), (2, b"d2"), (3, b"d2")].map(|(id, name)| attempt(&log, id, name));
    let replies = attempts.clone().map(|it| submit(&mempool, it));
    assert_eq!(queued(&mempool), attempts);
    log.append(|block| block.updates = attempts.into());
    mempool.settle(Arc::new(log.state().clone()));
    let verdicts = replies.map(|mut it| it.try_recv().unwrap().verdict);
    let lost = Ok(Err(Refusal::NameInUse));
    assert_eq!(verdicts, [lost, Ok(Ok(())), lost].map(verdict));
}

#[test]
fn gossip_takes_a_bounded_part_of_a_link_however_long_updates_wait() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    let gossiped = |pool: &mut Pool, seconds: std::ops::Range<u64>| -> usize {
        pool.pending.values_mut().for_each(|it| it.waiters = [waiter(false)].into());
        let ticks = (seconds.start * 1_000..seconds.end * 1_000).step_by(10);
        let updates = ticks
            .flat_map(|ms| pool.take_gossip(ms, START + Duration::from_millis(ms), USUAL_TIME));
        updates.map(|update| update.len()).sum()
    };
    (0..90).for_each(|id| drop(wait(&mut pool, 1, padded(&log, (1, id), 60, 16_000))));
    assert!(gossiped(&mut pool, 0..2) > 90 * 16_000);
    assert!(gossiped(&mut pool, 2..3) < 50_000, "the whole backlog is sent again");

    for (owner, id) in (2..=10).flat_map(|owner| (0..90).map(move |id| (owner, id))) {
        wait(&mut pool, owner, padded(&log, (owner, id), 60, 16_000));
    }
    assert!(gossiped(&mut pool, 3..5) < 3_300_000);
}

#[test]
fn copies_of_an_update_do_not_turn_its_first_sender_away() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    let update = ordinary(&log, 1, 1);
    let verified = request(&update).verify(registrar_key().verifying_key().as_bytes()).unwrap();
    let mut send = || {
        let (sender, answer) = Sender::new();
        let pending = Pending::new(verified.clone(), fingerprint(&update), 1);
        assert_eq!(pool.add(pending, &mut Some(Waiter { sender, ..waiter(false) }), START), Ok(()));
        answer
    };
    let mut answers: Vec<_> = (0..100).map(|_| send()).collect();
    assert!(answers[0].try_recv().is_none());
    assert_eq!(answers[1].try_recv().unwrap().verdict, verdict(Err(Unknown::Busy)));
    assert!(pool.pending[&1].waiters.iter().enumerate().all(|(at, it)| it.is_first == (at == 0)));
}

#[test]
fn an_update_that_all_sites_were_sent_is_passed_on_only_if_no_block_takes_it() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    let [to_all, to_one] = [1, 2].map(|id| wait(&mut pool, 1, ordinary(&log, 1, id)));
    for (pending, wants_signature) in pool.pending.values_mut().zip([true, false]) {
        pending.waiters.push(waiter(wants_signature));
    }
    let patience = Duration::from_millis(50);
    let mut gossip_at = |ms| pool.take_gossip(ms, START + Duration::from_millis(ms), patience);
    assert_eq!([10, 40, 50].map(&mut gossip_at), [vec![to_one], vec![], vec![to_all]]);
}

/// The first two are in a block that may yet fail.
#[test]
fn gossip_lets_no_update_pass_an_earlier_one_of_its_registrar() {
    let (log, mut pool) = (Log::serving(1, 1), Pool::default());
    let updates = [0, 1, 2].map(|id| wait(&mut pool, 1, ordinary(&log, 1, id)));
    let cases = [(true, 1_000), (true, 1_000), (false, 0)];
    for (pending, (wants_signature, gossip_at_ms)) in pool.pending.values_mut().zip(cases) {
        pending.waiters.push(waiter(wants_signature));
        (pending.asked_at, pending.gossip_at_ms) = (Some(START), gossip_at_ms);
    }
    assert_eq!(pool.take_gossip(10, START, USUAL_TIME), updates);
}

#[test]
fn each_update_of_a_batch_gets_its_own_answer_and_a_block_needs_no_tick_to_take_them() {
    let (mut log, mempool) = (Log::serving(1, 1), mempool());
    let saved = ordinary(&log, 1, 100);
    log.append(|block| block.updates.push(saved.clone()));
    mempool.pool.with(|pool| expose(pool, &log));
    let genuine = Vec::from_iter((0..9).map(|id| ordinary(&log, 1, id)));
    let mixed = genuine.iter().flat_map(|update| [forged(update), update.clone()]).chain([saved]);
    let mut replies = Vec::from_iter(mixed.map(|update| submit(&mempool, update)));
    assert_eq!(mempool.pending(), 0);

    let mut block = Block::default();
    mempool.fill(&mut block, &Proposed::default(), log.time_ms, 0);
    assert!(!block.updates.is_empty() && genuine.starts_with(&block.updates));
    let rcodes = replies.iter_mut().map(|it| Some(it.try_recv()?.verdict.rcode.to_int()));
    assert_eq!(Vec::from_iter(rcodes), [&[Some(9), None].repeat(9)[..], &[Some(0)]].concat());
}

#[test]
fn a_batch_gets_a_registrar_no_more_than_its_share_and_forgeries_take_none_of_that() {
    let (log, mempool) = (Log::serving(1, 1), mempool());
    mempool.pool.with(|pool| {
        expose(pool, &log);
        pool.queue.set_overload(Some(0));
    });
    let genuine = Vec::from_iter((0..3).map(|id| ordinary(&log, 1, id)));
    let batch = [forged(&genuine[0]), genuine[0].clone()].into_iter().chain(genuine);
    let unchecked = |bytes| Unchecked { bytes, waiter: Some(waiter(true)) };
    let (forgery, over) = (Some(Ok(Err(Refusal::BadSignature))), Some(Err(Unknown::OverShare)));
    assert_eq!(mempool.admit(batch.map(unchecked).collect()), [forgery, None, None, over, over]);
}

#[test]
fn only_the_very_bytes_that_were_answered_get_their_outcome_again_without_a_check() {
    let (mut log, mempool) = (Log::serving(1, 1), mempool());
    let (update, key) = (ordinary(&log, 1, 0), registrar_key().verifying_key().to_bytes());
    mempool.settle(Arc::new(log.state().clone()));
    assert_eq!(answer_at_once(&mempool, update.clone()), None);
    log.append(|block| block.updates.push(update.clone()));
    mempool.settle(Arc::new(log.state().clone()));
    assert_eq!(mempool.pool.with(|it| it.answered.signer_of(&fingerprint(&update))), Some(key));
    assert_eq!(answer_at_once(&mempool, update.clone()), Some(Ok(Ok(()))));

    let (copy, refused) = (forged(&update), Some(Ok(Err(Refusal::BadSignature))));
    assert_eq!(answer_at_once(&mempool, copy.clone()), refused);
    let answer_if_noted_under = |key: [u8; 32]| {
        mempool.pool.with(|it| it.answered.note(&fingerprint(&copy), &key));
        answer_at_once(&mempool, copy.clone())
    };
    assert_eq!([[7; 32], key].map(answer_if_noted_under), [refused, Some(Ok(Ok(())))]);
}
