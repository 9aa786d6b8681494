//! Mandates take two operators, work once, and never undo a refusal.

use crate::execution::{add, exists, message, name, outcome, run, validity};
use bytes::Bytes;
use domain::base::iana::Rtype;
use ed25519_dalek::SigningKey;
use septet_ledger::{
    Registrar,
    history::History,
    operators::{Action, Decision, Mandate, Objection, SealedDecision},
    testing::{Log, operator_key},
    update::{self, Refusal},
};
use septet_zone::{Draft, Place};

pub fn post(log: &mut Log, mandate: &Mandate) -> Option<Decision> {
    log.append(|block| block.mandates.push(mandate.clone()));
    let version = &log.versions.last().unwrap().0;
    let sealed = SealedDecision::of(version, &mandate.proposal)?;
    Some(sealed.verify(&mandate.proposal, &log.cluster.origin, &version.key()).unwrap())
}

pub fn order(log: &mut Log, action: Action) -> Decision {
    post(log, &log.mandate(action)).unwrap()
}

fn registrar(name: &str, seed: u8) -> (Registrar, SigningKey) {
    let key = SigningKey::from_bytes(&[seed; 32]);
    let public_key = key.verifying_key().to_bytes();
    (Registrar { name: name.into(), sig0_name: format!("{name}."), public_key }, key)
}

fn add_as(log: &Log, signer: &str, key: &SigningKey, label: &str, from_s: i64) -> Bytes {
    update::sign(message(label, true, 0), &name(signer), key, validity(log, from_s, 600)).into()
}

pub fn set(log: &mut Log, name: &str, rtype: &str, data: &[&str]) -> Decision {
    let data = data.iter().map(|data| data.to_string()).collect();
    order(log, Action::SetRecords { name: name.into(), rtype: rtype.into(), ttl: 60, data })
}

#[test]
fn only_two_different_operators_of_this_cluster_in_time_are_obeyed() {
    let mut log = Log::serving(1, 1);
    let spoilers: [fn(&mut Mandate); 7] = [
        |m| m.approvals.truncate(1),
        |m| m.approvals[1] = m.approvals[0].clone(),
        |m| m.approvals[1].signature = m.approvals[0].signature,
        |m| m.proposal.nonce[0] ^= 1,
        |m| reapproved(m, |m| m.proposal.cluster[0] ^= 1),
        |m| reapproved(m, |m| m.proposal.expires_s -= 62),
        |m| reapproved(m, |m| m.proposal.expires_s += 7 * 86_400),
    ];
    fn reapproved(mandate: &mut Mandate, change: fn(&mut Mandate)) {
        change(mandate);
        (1..=2).for_each(|k| mandate.approve(&operator_key(k)));
    }
    for (spoil, number) in spoilers.into_iter().zip(1..) {
        let mut mandate = log.mandate(Action::Freeze);
        spoil(&mut mandate);
        assert_eq!(post(&mut log, &mandate), None, "spoiler {number}");
        assert!(!log.state().is_frozen());
    }
    assert_eq!(order(&mut log, Action::Freeze), Ok(()));
    assert!(log.state().is_frozen());
}

#[test]
fn a_mandate_works_once_even_if_the_date_goes_back() {
    let mut log = Log::serving(1, 1);
    let freeze = log.mandate(Action::Freeze);
    post(&mut log, &freeze);
    order(&mut log, Action::Thaw).unwrap();
    assert_eq!(post(&mut log, &freeze), Some(Ok(())));
    assert!(!log.state().is_frozen());
    log.idle(62_000);
    log.time_ms -= 62_000;
    assert_eq!(post(&mut log, &freeze), Some(Ok(())));
    assert!(!log.state().is_frozen());
}

#[test]
fn an_update_refused_as_frozen_stays_refused() {
    let mut log = Log::serving(1, 1);
    order(&mut log, Action::Freeze).unwrap();
    let refused = add(&log, "early");
    run(&mut log, &[&refused]);
    order(&mut log, Action::Thaw).unwrap();
    let late = add(&log, "late");
    run(&mut log, &[&refused, &late]);
    assert_eq!(
        (outcome(&log, &refused), outcome(&log, &late)),
        (Some(Err(Refusal::Frozen)), Some(Ok(())))
    );
    assert!(!exists(&log, "early"));
}

#[test]
fn a_new_key_takes_no_update_that_a_replica_may_have_refused_as_unknown() {
    let (mut log, (r2, key)) = (Log::serving(1, 1), registrar("r2", 2));
    let refused = add_as(&log, "r2.", &key, "early", 10);
    order(&mut log, Action::AddRegistrar(r2.clone())).unwrap();
    assert_eq!(order(&mut log, Action::AddRegistrar(r2)), Err(Objection::RegistrarExists));
    log.idle(12_000);
    let late = add_as(&log, "r2.", &key, "late", 0);
    run(&mut log, &[&refused, &late]);
    assert!(!exists(&log, "early") && exists(&log, "late"));

    let taken = add(&log, "late");
    run(&mut log, &[&taken]);
    assert_eq!(outcome(&log, &taken), Some(Err(Refusal::NotOwner)));
}

#[test]
fn an_update_under_a_changed_key_is_void_and_holds_up_no_other() {
    let (mut log, (r1, key)) = (Log::serving(1, 1), registrar("r1", 9));
    let pending = add(&log, "old");
    order(&mut log, Action::ChangeKey(r1)).unwrap();
    log.idle(30_000);
    let (new, stolen) = (add_as(&log, "r1.", &key, "new", 0), add(&log, "stolen"));
    run(&mut log, &[&pending, &new, &stolen]);
    assert_eq!(["old", "new", "stolen"].map(|label| exists(&log, label)), [false, true, false]);
}

#[test]
fn the_registry_changes_only_its_own_records_and_keeps_the_zone_whole() {
    let mut log = Log::serving(1, 1);
    let find = |log: &Log, at| Draft::new(name("quill."), log.state().zone.clone()).find(&name(at));
    let (leaves, serial) =
        (log.state().zone.len(), log.versions.last().unwrap().0.seal().claim.serial);
    set(&mut log, "quill.", "SOA", &["ns.example. new.example. 99 2 2 2 1"]).unwrap();
    assert_eq!(log.versions.last().unwrap().0.seal().claim.serial, serial + 1);
    let Place::Registry(apex) = find(&log, "quill.") else { panic!() };
    assert!(apex.iter().any(|record| record.rtype == Rtype::DNSKEY));

    set(&mut log, "a.nic.quill.", "A", &["192.0.2.1"]).unwrap();
    assert_eq!(find(&log, "nic.quill."), Place::EmptyNonTerminal);
    for (name, rtype, data, objection) in [
        ("quill.", "SOA", &["ns.example. a.example. 1 1 1 1 30"][..], Objection::NegativeTtl),
        ("quill.", "NS", &[], Objection::BadShape),
        ("quill.", "DNSKEY", &[], Objection::Invalid),
        ("_seal.quill.", "A", &["192.0.2.1"], Objection::Invalid),
        (&format!("{}quill.", "a.".repeat(124)), "A", &["192.0.2.1"], Objection::Invalid),
        ("x.quill.", "TYPE23", &["\\# 3 014100"], Objection::Invalid),
        ("*.quill.", "A", &["192.0.2.1"], Objection::Invalid),
        ("x.quill.", "A", &["192.0.2.1\ny.quill. 60 A 192.0.2.2"], Objection::Invalid),
        ("nic.quill.", "NS", &["ns.example."], Objection::BadShape),
        ("d0.quill.", "NS", &["ns.example."], Objection::NotTheRegistrys),
        ("x.quill.", "TXT", &[&"abcdefghi ".repeat(1_200)], Objection::TooManyRecords),
    ] {
        assert_eq!(set(&mut log, name, rtype, data), Err(objection), "{name} {rtype}");
    }
    set(&mut log, "a.nic.quill.", "A", &[]).unwrap();
    assert_eq!(log.state().zone.len(), leaves);

    order(&mut log, Action::Move { delegation: "d0.quill.".into(), to: None }).unwrap();
    assert_eq!(set(&mut log, "d0.quill.", "TXT", &["a"]), Err(Objection::BadShape));
    set(&mut log, "d0.quill.", "NS", &[]).unwrap();
    let history = History::of(log.state(), &name("d0.quill."));
    let told: Vec<_> = history.events.iter().map(|event| &event.what).collect();
    assert_eq!(told, ["moved to the registry", "deleted"]);
}

/// Each string takes five bytes on a link, and over 30 in memory.
#[test]
fn no_block_is_held_whose_mandate_is_larger_than_a_valid_one() {
    let log = Log::new(1, 0);
    let is_held = |strings| {
        let (name, rtype, data) = ("quill.".into(), "TXT".into(), vec!["a".into(); strings]);
        let mandates = vec![log.mandate(Action::SetRecords { name, rtype, ttl: 60, data })];
        septet_ledger::Block { mandates, ..Default::default() }.is_within_limits()
    };
    assert_eq!([3_000, 4_000, 400_000].map(is_held), [true, false, false]);
}
