//! No older order undoes a newer one, even if the old value has come back.

use crate::{
    keys,
    operators::{order, post},
    registry::Registry,
};
use ed25519_dalek::SigningKey;
use septet_ledger::{
    Delays, DeletionLimit, Level, Quota, Registrar, Role, SerialPeriod, SiteCard,
    operators::{Action, Decision, Mandate, Objection, Operator, Preview, Prior, Verb},
    testing::{Log, administrator_key, operator_key},
};
use std::collections::BTreeSet;

fn new_key() -> SigningKey {
    SigningKey::from_bytes(&[181; 32])
}

fn names(verb: Verb, label: &str) -> Action {
    Action::ForNames { verb, names: vec![format!("{label}.quill.")] }
}

fn move_to(label: &str, to: Option<&str>) -> Action {
    Action::Move { delegation: format!("{label}.quill."), to: to.map(String::from) }
}

fn bound(log: &Log, action: &Action) -> Action {
    action.clone().bound(&log.cluster, log.state())
}

/// With the approval of each key that an order here brings in.
fn submit(log: &mut Log, action: Action) -> Decision {
    let mut mandate = log.mandate_as_it_is(action);
    [new_key(), operator_key(3), administrator_key(7)].iter().for_each(|it| mandate.approve(it));
    post(log, &mandate).unwrap()
}

#[track_caller]
fn carry_out(log: &mut Log, action: &Action) {
    assert_eq!(submit(log, bound(log, action)), Ok(()), "{action:?}");
}

/// At least one of each kind.
fn samples(log: &Log) -> Vec<Action> {
    let (public_key, r1) = (new_key().verifying_key().to_bytes(), || "r1".to_owned());
    let registrar =
        |name: &str| Registrar { name: name.into(), sig0_name: format!("{name}."), public_key };
    let (quota, estate, step) = (Quota { growth_mib: 1, ..Quota::DEFAULT }, [0; 32], 1);
    let data = vec!["x".into()];
    let verbs = [Verb::Hold, Verb::Release, Verb::ReleaseOwn, Verb::Lock, Verb::Unlock];
    let verbs = verbs.into_iter().chain([Verb::Reserve, Verb::Unreserve, Verb::Move { to: None }]);
    let others = [
        Action::AddRegistrar(registrar("new")),
        Action::ChangeKey(registrar("r1")),
        Action::Suspend { registrar: r1() },
        Action::Reinstate { registrar: r1() },
        move_to("d0", None),
        Action::SetRecords { name: "quill.".into(), rtype: "TXT".into(), ttl: 60, data },
        Action::Freeze,
        Action::Thaw,
        Action::ReplaceSite(new_card(log)),
        Action::CancelReplacement { site: 7 },
        Action::ChangeOperator(Operator { name: "o3".into(), public_key }),
        Action::ChangeAdministrator { site: 7, public_key },
        Action::Renew { estate, step, signed_at_s: 0, signers: Vec::new() },
        Action::Refound { estate, step, sites: Vec::new(), operators: Vec::new() },
        log.take_date_back().proposal.action,
        Action::SetQuota { registrar: Some(r1()), quota },
        Action::RaiseLevel { level: Level::NEWEST, without: Vec::new() },
        Action::RefoundAbove { estate, step, sites: Vec::new(), operators: Vec::new(), serial: 1 },
        Action::Disown { name: "free.quill.".into() },
        names(Verb::Disown, "free"),
        bound(log, &Action::Thaw),
        Action::SetDelays(Delays::from_fn(7, |_, _| 30).into()),
        Action::SetSerialPeriod { period_ms: SerialPeriod(3_000) },
        Action::RollKey { algorithm: None },
        Action::RetireKey { tag: 0, ds_ttl_s: 60 },
        Action::SetForeignKeys {
            keys: vec![format!("256 3 15 {}=", "A".repeat(43))],
            other_algorithm: false,
        },
        Action::SetRole { registrar: r1(), role: Role::Backend },
        Action::SetBrake { registrar: None, deletions: DeletionLimit::Off, quota: None },
        Action::RaiseSerial { above: 50 },
        Action::LimitRedirections { registrar: None, limit: septet_ledger::RedirectionLimit::Off },
    ];
    verbs.map(|verb| names(verb, "d0")).chain(others).collect()
}

fn new_card(log: &Log) -> SiteCard {
    SiteCard {
        site_key: new_key().verifying_key().to_bytes(),
        ..log.affairs().roster.sites[6].clone()
    }
}

/// Readies `log` for `action`, and gives the orders that take that back. None if it has no count.
fn undoing(log: &mut Log, action: &mut Action) -> Option<Vec<Action>> {
    let roster = log.affairs().roster.clone();
    let mut first = |undo: Action| {
        carry_out(log, &undo);
        undo
    };
    let mut allot = || {
        first(names(Verb::Reserve, "free"));
        first(move_to("free", Some("r1")))
    };
    Some(vec![match action {
        Action::Disown { .. } => allot(),
        Action::ForNames { verb, .. } => match verb {
            Verb::Hold => names(Verb::Release, "d0"),
            Verb::Release | Verb::ReleaseOwn => first(names(Verb::Hold, "d0")),
            Verb::Lock => names(Verb::Unlock, "d0"),
            Verb::Unlock => first(names(Verb::Lock, "d0")),
            Verb::Reserve => names(Verb::Unreserve, "d0"),
            Verb::Unreserve => first(names(Verb::Reserve, "d0")),
            Verb::Move { .. } => move_to("d0", Some("r1")),
            Verb::Disown => allot(),
        },
        Action::ChangeKey(_) => Action::ChangeKey(log.cluster.genesis.registrars[0].clone()),
        Action::Suspend { registrar } => Action::Reinstate { registrar: registrar.clone() },
        Action::Reinstate { registrar } => first(Action::Suspend { registrar: registrar.clone() }),
        Action::Move { .. } => names(Verb::Move { to: Some("r1".into()) }, "d0"),
        Action::SetRecords { name, rtype, .. } => Action::SetRecords {
            name: name.to_uppercase(),
            rtype: rtype.to_lowercase(),
            ttl: 0,
            data: Vec::new(),
        },
        Action::Thaw => first(Action::Freeze),
        Action::ReplaceSite(_) => Action::CancelReplacement { site: 7 },
        Action::CancelReplacement { .. } => {
            let replace = Action::ReplaceSite(new_card(log));
            carry_out(log, &replace);
            replace
        }
        Action::ChangeOperator(_) => Action::ChangeOperator(roster.operators[2].clone()),
        Action::ChangeAdministrator { .. } => {
            Action::ChangeAdministrator { site: 7, public_key: roster.sites[6].administrator }
        }
        Action::SetQuota { registrar, .. } => Action::SetBrake {
            registrar: registrar.clone(),
            deletions: DeletionLimit::Standard,
            quota: Some(Quota::DEFAULT),
        },
        Action::SetBrake { .. } => {
            Action::SetBrake { registrar: None, deletions: DeletionLimit::Standard, quota: None }
        }
        Action::LimitRedirections { .. } => Action::LimitRedirections {
            registrar: None,
            limit: septet_ledger::RedirectionLimit::Alarm,
        },
        Action::SetDelays(_) => first(Action::SetDelays(Delays::from_fn(7, |_, _| 20).into())),
        Action::SetSerialPeriod { .. } => Action::SetSerialPeriod { period_ms: SerialPeriod::OFF },
        Action::SetForeignKeys { .. } => {
            Action::SetForeignKeys { keys: Vec::new(), other_algorithm: false }
        }
        Action::SetRole { registrar, .. } => {
            Action::SetRole { registrar: registrar.clone(), role: Role::Registrar }
        }
        // No order takes these back. A second one is still refused by its count, and not by chance.
        Action::RetireKey { tag, .. } => {
            *tag = keys::begin(log, None)[1].id().tag;
            return Some(Vec::new());
        }
        Action::AddRegistrar(_) | Action::RollKey { .. } | Action::RaiseSerial { .. } => {
            return Some(Vec::new());
        }
        Action::Freeze
        | Action::TakeDateBack { .. }
        | Action::RaiseLevel { .. }
        | Action::IfUnchanged { .. }
        | Action::Renew { .. }
        | Action::Refound { .. }
        | Action::RefoundAbove { .. } => return None,
    }])
}

#[test]
fn the_samples_have_every_kind() {
    let tag = |it: &Action| borsh::to_vec(it).unwrap()[0];
    let tags = BTreeSet::from_iter(samples(&Log::serving(1, 1)).iter().map(tag));
    let beyond = borsh::from_slice::<Action>(&[tags.len() as u8]).unwrap_err().to_string();
    assert!(
        tags.iter().copied().eq(0..tags.len() as u8) && beyond.contains("variant tag"),
        "{beyond}"
    );
}

#[test]
fn an_order_of_any_kind_is_refused_once_another_has_done_and_undone_the_same() {
    for mut action in samples(&Log::serving(1, 1)) {
        let mut log = Log::serving(1, 1);
        let Some(undo) = undoing(&mut log, &mut action) else {
            assert_eq!(action.check_is_bound(), Ok(()), "{action:?}");
            continue;
        };
        let prior =
            |log: &Log| Preview::of(&log.cluster, log.state(), action.clone()).prior.unwrap();
        let (kept, before) = (bound(&log, &action), prior(&log));
        assert_eq!(submit(&mut log, action.clone()), Err(Objection::Unbound), "{action:?}");
        if let Some(value) = before.value() {
            let of_old_release =
                Action::IfUnchanged { prior: value.clone(), order: action.clone().into() };
            assert_eq!(submit(&mut log, of_old_release), Err(Objection::Unbound), "{action:?}");
        }
        assert_eq!(submit(&mut log, kept.clone()), Ok(()), "{action:?}");
        undo.iter().for_each(|it| carry_out(&mut log, it));
        let has_come_back = prior(&log).value() == before.value();
        assert!(has_come_back || matches!(before.value(), Some(Prior::Holds(_))), "{action:?}");
        assert_eq!(submit(&mut log, kept), Err(Objection::Changed), "{action:?}");
    }
}

#[test]
fn orders_on_different_subjects_can_await_approval_together() {
    let mut it = Registry::of(Level::NEWEST, "a NS a.\nb NS a.\n");
    let all = [
        move_to("a", Some("r2")),
        move_to("b", Some("r2")),
        names(Verb::Hold, "a"),
        names(Verb::Lock, "a"),
        names(Verb::Reserve, "a"),
        records("nic", "A", &["192.0.2.1"]),
        records("nic", "AAAA", &["2001:db8::1"]),
        Action::Suspend { registrar: "r1".into() },
        Action::Suspend { registrar: "r2".into() },
        Action::SetRole { registrar: "r1".into(), role: Role::DsOnly },
    ];
    let kept = all.map(|action| bound(&it.log, &action));
    // Nor can a registrar keep a move from its name by touching that.
    it.send(1, "add a~ 60 NS b.").unwrap();
    kept.into_iter().for_each(|action| assert_eq!(submit(&mut it.log, action), Ok(())));
}

#[test]
fn an_order_undoes_no_newer_one_of_another_kind() {
    let mut log = Log::serving(1, 1);
    let log = &mut log;
    let mut disown = Action::Disown { name: "free.quill.".into() };
    let allot = undoing(log, &mut disown).unwrap().remove(0);
    let kept = bound(log, &disown);
    carry_out(log, &names(Verb::Lock, "free"));
    assert_eq!(submit(log, kept), Err(Objection::Changed), "it would end the lock");

    carry_out(log, &disown);
    let (name, data) = ("ns.free.quill.".into(), vec!["192.0.2.1".into()]);
    let kept = bound(log, &Action::SetRecords { name, rtype: "A".into(), ttl: 60, data });
    [allot, disown].iter().for_each(|it| carry_out(log, it));
    assert_eq!(submit(log, kept), Err(Objection::Changed), "it would take the name back");

    let brake = |deletions| Action::SetBrake { registrar: None, deletions, quota: None };
    let kept = bound(log, &Action::SetQuota { registrar: None, quota: Quota::DEFAULT });
    carry_out(log, &brake(DeletionLimit::Off));
    assert_eq!(submit(log, kept), Err(Objection::Changed));
}

fn records(label: &str, rtype: &str, data: &[&str]) -> Action {
    Action::SetRecords {
        name: format!("{label}.quill."),
        rtype: rtype.into(),
        ttl: 60,
        data: data.iter().map(|it| it.to_string()).collect(),
    }
}

/// Bug H18.
#[test]
fn an_older_order_deletes_or_frees_no_name_after_a_newer_one_about_it() {
    let (delete, free) = (records("ink", "NS", &[]), Action::Disown { name: "co.quill.".into() });
    let come_and_go = |name| vec![records(name, "A", &["192.0.2.3"]), records(name, "A", &[])];
    let scenes = [
        (delete.clone(), vec![names(Verb::Lock, "ink")]),
        (delete.clone(), vec![records("NS.ink", "A", &["192.0.2.2"])]),
        (delete.clone(), vec![names(Verb::Hold, "ink"), names(Verb::Release, "ink")]),
        (delete, vec![names(Verb::Reserve, "ink")]),
        (records("ink", "NS", &["other."]), vec![names(Verb::Lock, "ink")]),
        (records("ns.ink", "A", &[]), vec![names(Verb::Lock, "ink")]),
        (records("ns.ink", "A", &[]), vec![records("ink", "NS", &["ns.ink.quill.", "other."])]),
        (free.clone(), come_and_go("www.co")),
        (free.clone(), come_and_go("co")),
        (free, vec![names(Verb::Reserve, "a.b.co")]),
        (names(Verb::Disown, "co"), vec![names(Verb::Reserve, "co")]),
    ];
    for (older, newer) in scenes {
        let submit_after = |newer: &[Action]| {
            let log = &mut Registry::of(Level::NEWEST, "ink NS ns.ink\nns.ink A 192.0.2.1\n").log;
            carry_out(log, &move_to("ink", None));
            come_and_go("co").iter().for_each(|it| carry_out(log, it));
            let kept = bound(log, &older);
            newer.iter().for_each(|it| carry_out(log, it));
            submit(log, kept)
        };
        assert_eq!(submit_after(&newer), Err(Objection::Changed), "{older:?} after {newer:?}");
        assert_eq!(submit_after(&come_and_go("other")), Ok(()), "{older:?}");
    }
}

/// Bug H18.
#[test]
fn a_kept_freeze_or_thaw_undoes_no_later_order() {
    let (freeze, thaw) = (&Action::Freeze, &Action::Thaw);
    for (older, newer, decision) in [
        (freeze, vec![freeze, thaw], Err(Objection::Changed)),
        (freeze, vec![thaw], Err(Objection::Changed)),
        (thaw, vec![freeze], Err(Objection::Changed)),
        (freeze, vec![freeze], Ok(())),
    ] {
        let log = &mut Log::serving(1, 1);
        let kept = bound(log, older);
        newer.iter().for_each(|it| carry_out(log, it));
        assert_eq!(submit(log, kept), decision, "{older:?} after {newer:?}");
    }
}

/// Bug H18.
#[test]
fn a_freeze_without_counts_is_refused_if_it_may_be_older_than_a_thaw() {
    let freeze_for_a_week = |log: &Log| {
        let mut mandate = log.mandate_as_it_is(Action::Freeze);
        mandate.proposal.expires_s = (log.time_ms / 1000 + Mandate::MAX_LIFETIME_S) as u32;
        (1..=2).for_each(|it| mandate.approve(&operator_key(it)));
        mandate
    };
    for level in [Level::V9, Level::NEWEST] {
        let log = &mut Log::serving_at(level, 1, 1);
        assert_eq!(submit(log, Action::Freeze), Ok(()));
        let kept = freeze_for_a_week(log);
        // The raise cannot tell whether a freeze of level 9 had its thaw, or when.
        match level {
            Level::V9 => drop(log.raise()),
            _ => carry_out(log, &Action::Thaw),
        }
        assert_eq!(post(log, &kept), Some(Err(Objection::MayUndoThaw)));
        log.time_ms += 2_000;
        assert_eq!(post(log, &freeze_for_a_week(log)), Some(Ok(())));
    }
}

/// Bug 2100.
#[test]
fn a_dated_freeze_is_refused_only_after_a_later_thaw() {
    let freeze_for_an_hour = |log: &Log| {
        let (mut mandate, now_s) = (log.mandate_as_it_is(Action::Freeze), log.time_ms / 1000);
        mandate.proposal.expires_s = now_s as u32 + 3600;
        mandate.proposal.set_date(now_s as u32);
        (1..=2).for_each(|it| mandate.approve(&operator_key(it)));
        mandate
    };
    let log = &mut Log::serving(1, 1);
    carry_out(log, &Action::Freeze);
    let kept = freeze_for_an_hour(log);
    carry_out(log, &Action::Thaw);
    assert_eq!(post(log, &kept), Some(Err(Objection::MayUndoThaw)));
    log.time_ms += 2_000;
    assert_eq!(post(log, &freeze_for_an_hour(log)), Some(Ok(())));
}

#[test]
fn a_raise_succeeds_for_a_level_that_is_reached_and_changes_nothing() {
    let mut log = Log::serving(1, 0);
    for level in (6..=Level::NEWEST.0).map(Level) {
        assert_eq!(order(&mut log, Action::RaiseLevel { level, without: vec![1] }), Ok(()));
    }
    let higher = Action::RaiseLevel { level: Level(Level::NEWEST.0 + 1), without: Vec::new() };
    assert_eq!(order(&mut log, higher), Err(Objection::LevelNotReached));
    assert_eq!(log.state().progress.level, Level::NEWEST);
}

#[test]
fn while_old_data_bars_the_raise_the_orders_for_its_names_have_counts_too() {
    let log = &mut crate::raise::barred(true).log;
    let (release, take) = (names(Verb::Release, "lab"), move_to("lab", None));
    assert_eq!(submit(log, release.clone()), Err(Objection::Unbound));
    let kept = bound(log, &take);
    [release, take, move_to("lab", Some("r2"))].iter().for_each(|it| carry_out(log, it));
    assert_eq!(submit(log, kept), Err(Objection::Changed));
    let other = Preview::of(&log.cluster, log.state(), move_to("ink", None));
    assert_eq!((other.decision, log.state().progress.level), (Err(Objection::Barred), Level::V7));
}

#[test]
fn counts_do_not_nest() {
    let counted =
        |value: Option<Prior>| Prior::Counted { orders: [0; 32], value: value.map(Box::new) };
    let decodes =
        |it: Prior| borsh::from_slice::<Prior>(&borsh::to_vec(&it).unwrap()).ok() == Some(it);
    let values = [None, Some(Prior::Holds([1; 32])), Some(counted(None))];
    assert_eq!(values.map(counted).map(decodes), [true, true, false]);
}
