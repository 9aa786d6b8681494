//! Execution is a pure function of the blocks, and applies each update at most once.

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use septet_client::{RegistrarKey, script};
use septet_ledger::{
    Ledger, MAX_UPDATE_LIFETIME_S, Outcome, State,
    testing::{Log, registrar_key},
    update::{self, Refusal, Request, Verified},
};
use septet_zone::{Draft, Name, Place, Validity, leaf::Leaf};
use std::time::{Duration, UNIX_EPOCH};

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// Adds the name with one NS record, or deletes it. `nonce` makes it another update.
pub fn message(label: &str, add: bool, nonce: u16) -> Vec<u8> {
    let mut message = nonce.to_be_bytes().to_vec();
    message.extend(b"\x28\0\0\x01\0\0\0\x01\0\0\x05quill\0\0\x06\0\x01");
    message.extend(name(&format!("{label}.quill.")).as_slice());
    message.extend(match add {
        true => &b"\0\x02\0\x01\0\0\0\x3c\0\x08\x02ns\x03net\0"[..],
        false => b"\0\xff\0\xff\0\0\0\0\0\0",
    });
    message
}

/// From and until so many seconds after the last block.
pub fn validity(log: &Log, from_s: i64, until_s: i64) -> Validity {
    let at = |offset_s| (log.time_ms as i64 / 1000 + offset_s) as u32;
    Validity { inception: at(from_s), expiration: at(until_s) }
}

pub fn signed(message: Vec<u8>, validity: Validity) -> Bytes {
    update::sign(message, &name("r1."), &registrar_key(), validity).into()
}

pub fn add(log: &Log, label: &str) -> Bytes {
    signed(message(label, true, log.blocks.len() as u16), validity(log, -10, 60))
}

pub fn delete(log: &Log, label: &str) -> Bytes {
    signed(message(label, false, log.blocks.len() as u16), validity(log, -10, 60))
}

/// True if the block made a version.
pub fn run(log: &mut Log, updates: &[&Bytes]) -> bool {
    log.append(|block| block.updates.extend(updates.iter().copied().cloned())).is_some()
}

pub fn request(update: &Bytes) -> Request {
    Request::parse(update.clone(), &name("quill.")).unwrap()
}

pub fn outcome(log: &Log, update: &Bytes) -> Option<Outcome> {
    log.state().outcome(&request(update))
}

pub fn exists(log: &Log, label: &str) -> bool {
    let draft = Draft::new(name("quill."), log.state().zone.clone());
    draft.find(&name(&format!("{label}.quill."))) != Place::Absent
}

fn forged(update: &Bytes) -> Bytes {
    let mut forged = update.to_vec();
    *forged.iter_mut().rev().nth(10).unwrap() ^= 1;
    forged.into()
}

fn verified(update: &Bytes) -> Option<Verified> {
    request(update).verify(registrar_key().verifying_key().as_bytes()).ok()
}

/// Only a seal gives the room back that it has taken in the window, and of its leader's unsealed work.
#[test]
fn an_update_that_expires_on_its_way_into_a_block_makes_a_version() {
    let mut log = Log::serving(1, 1);
    log.idle(5_500 - log.time_ms % 1_000);
    let update = signed(message("new", true, 0), validity(&log, -10, 0));
    log.time_ms += 600;
    assert!(run(&mut log, &[&update]), "it keeps its room until the next seal is due");
    assert!(!exists(&log, "new"));
}

#[test]
fn an_update_applies_once_and_is_forgotten_only_when_it_has_expired() {
    let mut log = Log::serving(1, 3);
    let books = log.state().books.len();
    let first = add(&log, "new");
    run(&mut log, &[&first]);
    assert!(exists(&log, "new"));
    let undo = delete(&log, "new");
    run(&mut log, &[&undo, &first]);

    // Twice a second, across the very second in which its signature expires.
    let expiration = u64::from(request(&first).validity().expiration);
    log.idle(55_000);
    while log.time_ms / 1000 < expiration + 3 {
        log.time_ms += 490;
        let other = delete(&log, "absent");
        run(&mut log, &[&other]);
        run(&mut log, &[&first]);
        assert!(!exists(&log, "new"), "a replay took effect");
        let is_live = log.state().progress.time_ms / 1000 <= expiration;
        assert_eq!(outcome(&log, &first), is_live.then_some(Ok(())));
    }
    log.idle(70_000);
    assert_eq!(
        log.state().books.len(),
        books + 9,
        "only the chain with its two links, one list of idle deletions, a replay floor, usage, the logs of deletions and redirections and the pool stay"
    );
}

#[test]
fn a_refusal_is_final_even_when_its_cause_is_gone() {
    let mut log = Log::serving(1, 3);
    let below_a_cut = add(&log, "sub.d0");
    run(&mut log, &[&below_a_cut]);
    let refusal = outcome(&log, &below_a_cut);
    assert!(matches!(refusal, Some(Err(_))));

    log.idle(40_000);
    let free = delete(&log, "d0");
    run(&mut log, &[&free, &below_a_cut]);
    assert_eq!(outcome(&log, &below_a_cut), refusal);
    assert!(!exists(&log, "d0"));
}

#[test]
fn an_update_that_is_not_valid_yet_gets_no_outcome_until_it_is() {
    let mut log = Log::serving(1, 3);
    let early = signed(message("early", true, 0), validity(&log, 30, 90));
    assert!(!run(&mut log, &[&early]));
    log.idle(40_000);
    assert!(outcome(&log, &early).is_none() && !exists(&log, "early"));
    run(&mut log, &[&early]);
    assert_eq!(outcome(&log, &early), Some(Ok(())));
}

#[test]
fn a_forged_copy_neither_applies_nor_blocks_the_real_update() {
    let mut log = Log::serving(1, 3);
    let real = add(&log, "new");
    let copy = forged(&real);
    assert_eq!(request(&copy).id(), request(&real).id());
    assert!(!run(&mut log, &[&copy]));
    run(&mut log, &[&copy, &Bytes::from_static(b"junk"), &real, &copy]);
    assert!(exists(&log, "new"));
    assert_eq!(outcome(&log, &real), Some(Ok(())));
}

#[test]
fn what_no_registrar_signed_for_this_time_leaves_no_trace() {
    let mut log = Log::serving(1, 3);
    let (message, now) = (|| message("new", true, 0), validity(&log, -10, 60));
    let too_long_s = MAX_UPDATE_LIFETIME_S as i64 + 5;
    let stranger = RegistrarKey::generate(name("r2."));
    let script = script::parse("update delete d0.quill.\nsend", &name("quill.")).unwrap();
    let time = UNIX_EPOCH + Duration::from_millis(log.time_ms);
    let void: [Bytes; 5] = [
        Bytes::new(),
        message().into(),
        update::sign(message(), &name("r1."), &SigningKey::from_bytes(&[2; 32]), now).into(),
        script[0].sign(&stranger, time, Duration::from_secs(60)).bytes().clone(),
        signed(message(), validity(&log, -10, too_long_s)),
    ];
    assert!(!run(&mut log, &void.each_ref()));

    // The sites' date may be ahead, so an update that has expired is not even refused.
    for until_s in [-1, -12, -86_400] {
        let late = signed(message(), validity(&log, until_s - 60, until_s));
        assert!(!run(&mut log, &[&late]));
    }
}

#[test]
fn updates_wait_until_the_zone_is_whole() {
    let mut log = Log::new(1, 3);
    log.make_key();
    let update = add(&log, "new");
    run(&mut log, &[&update]);
    assert!(!log.versions[0].0.seal().claim.whole);
    assert_eq!(outcome(&log, &update), None);
    log.append(|block| block.sign_more = true);
    run(&mut log, &[&update]);
    assert!(exists(&log, "new"));
}

/// Updates that collide, forgeries, replays, renewal and a refresh.
fn eventful_log() -> Log {
    let (mut log, mut dice) = (Log::serving(1, 20), Xoshiro256PlusPlus::seed_from_u64(1));
    let mut sent: Vec<Bytes> = Vec::new();
    for round in 0..80 {
        let mut updates = Vec::new();
        for _ in 0..dice.random_range(0..4) {
            let label = ["d1", "d2", "x", "a.co", "b.co", "co"][dice.random_range(0..6)];
            let fresh = if dice.random() { add(&log, label) } else { delete(&log, label) };
            sent.push(fresh.clone());
            let old = sent[dice.random_range(0..sent.len())].clone();
            updates.extend(if dice.random() { [fresh, old] } else { [forged(&fresh), old] });
        }
        log.time_ms += [0, 0, 500, 30_000][dice.random_range(0..4)];
        log.append(|block| block.updates = updates);
        if round == 40 {
            log.open_refresh(4);
            log.finish_resharing();
        }
    }
    log
}

/// Executes all blocks after `start` again, and compares each version with the log's.
fn replay(log: &Log, start: &State, lag: usize, checked: impl Fn(&Bytes) -> Option<Verified>) {
    let mut ledger = Ledger::new(log.cluster.clone(), start);
    let mut expected = log.versions.iter().filter(|version| version.0.height() > start.height());
    let mut signed = vec![start.clone()];
    for block in &log.blocks[start.height() as usize..] {
        let checked = |index: usize| checked(&block.block().updates[index]);
        let Some(executed) = ledger.execute(block, checked) else { continue };
        let (version, step) = expected.next().expect("a version too many");

        // Threshold signing is deterministic, so the log's signatures are the ones it would get.
        let leaves = step.zone.values().flatten().map(|leaf| Leaf::new(leaf));
        let of_leaf = |leaf: Leaf| -> Vec<_> {
            let signatures = leaf.rrsets().map(|rrset| rrset.signature());
            signatures
                .chain([leaf.nsec3_signature()])
                .flatten()
                .map(|s| *s.each(septet_zone::KeyId { algorithm: 15, tag: 0 }).next().unwrap().1)
                .collect()
        };
        let known: Vec<[u8; 64]> = leaves.flat_map(of_leaf).collect();
        let find = |message: &Vec<u8>| {
            let found = known.iter().find(|known| version.key().verify(message, known));
            *found.expect("the log signed the same message")
        };
        let signatures: Vec<_> = executed.zone.messages().iter().map(find).collect();
        let unsealed = signed.last().unwrap().assemble(&executed, &signatures);
        let (again, same_step) = unsealed.seal(version.seal().signature);
        assert_eq!(borsh::to_vec(&same_step).unwrap(), borsh::to_vec(step).unwrap());

        signed.push(again.state().clone());
        if let Some(behind) = signed.iter().rev().nth(lag) {
            ledger.rebase(behind);
        }
    }
    assert!(expected.next().is_none(), "a version too few");
}

#[test]
fn versions_do_not_depend_on_signing_lag_restarts_or_what_was_checked_before() {
    let log = eventful_log();
    for lag in [1, 3, 17, usize::MAX] {
        replay(&log, &log.genesis, lag, |_| None);
    }
    for (version, _) in log.versions.iter().step_by(5) {
        let tries = [version.state().zone.clone(), version.state().books.clone()];
        let read = septet_ledger::Version::verify(&log.cluster, tries, version.seal().clone());
        replay(&log, read.unwrap().state(), 2, |_| None);
    }
    replay(&log, &log.genesis, 0, verified);
    // A cache that confuses a forgery with the real update.
    replay(&log, &log.genesis, 0, |update| verified(&forged(update)));
}

#[test]
fn a_signature_that_was_checked_against_another_key_is_checked_again() {
    let mut log = Log::serving(1, 3);
    let mut ledger = Ledger::new(log.cluster.clone(), log.state());
    let key = SigningKey::from_bytes(&[2; 32]);
    let update = update::sign(message("new", true, 0), &name("r1."), &key, validity(&log, 0, 60));
    let update = Bytes::from(update);
    run(&mut log, &[&update]);
    let checked = request(&update).verify(key.verifying_key().as_bytes()).unwrap();
    assert!(ledger.execute(log.blocks.last().unwrap(), |_| Some(checked.clone())).is_none());
}

#[test]
fn of_the_updates_in_a_block_that_require_one_serial_only_the_first_is_saved() {
    let mut log = Log::serving(1, 1);
    let requiring = |log: &Log, label: &str, later_by: u32| {
        let Place::Registry(apex) =
            Draft::new(name("quill."), log.state().zone.clone()).find(&name("quill."))
        else {
            panic!("the apex is the registry's")
        };
        let mut soa = apex.iter().find(|record| record.rtype.to_int() == 6).unwrap().rdata.to_vec();
        let serial = log.versions.last().unwrap().0.seal().claim.serial + later_by;
        let serial_at = soa.len() - 20;
        soa[serial_at..][..4].copy_from_slice(&serial.to_be_bytes());
        let header = b"\xc0\x0c\0\x06\0\x01\0\0\0\0";
        let prerequisite = [&header[..], &(soa.len() as u16).to_be_bytes(), &soa].concat();
        // One prerequisite, between the zone section and the change.
        let mut message = message(label, true, 0);
        message[7] = 1;
        message.splice(23..23, prerequisite);
        signed(message, validity(log, -10, 60))
    };
    let updates = [("a", 0), ("b", 0), ("c", 1)].map(|(label, by)| requiring(&log, label, by));
    run(&mut log, &updates.each_ref());
    let due = [Ok(()), Err(Refusal::SerialChanged), Err(Refusal::RrsetDiffers)];
    assert_eq!(updates.map(|update| outcome(&log, &update).unwrap()), due);

    let next = requiring(&log, "d", 0);
    run(&mut log, &[&next]);
    assert_eq!(outcome(&log, &next), Some(Ok(())));
}

#[test]
#[should_panic(expected = "the deletion has passed the creation")]
fn known_bug_31_a_hostile_leader_can_reverse_two_updates_that_are_under_way_together() {
    let mut log = Log::serving(1, 1);
    let (first, second) = (add(&log, "new"), delete(&log, "new"));
    run(&mut log, &[&second, &first]);
    assert!(!exists(&log, "new"), "the deletion has passed the creation");
}

#[test]
fn an_update_with_a_later_edns_version_is_refused() {
    let (mut log, mut message) = (Log::serving(1, 0), message("a", true, 1));
    message[11] = 1;
    message.extend(b"\0\0\x29\x04\xd0\0\x01\0\0\0\0");
    let update = signed(message, validity(&log, -10, 60));
    run(&mut log, &[&update]);
    assert_eq!(outcome(&log, &update), Some(Err(septet_ledger::update::Refusal::EdnsVersion)));
}
