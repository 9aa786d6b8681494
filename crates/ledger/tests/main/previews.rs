//! An order replaces only what its approvers were shown.

use crate::{
    execution::{add, run},
    operators::order,
};
use ed25519_dalek::SigningKey;
use septet_ledger::{
    Quota, Registrar, SiteCard,
    operators::{Action, Objection, Operator, Preview, Prior, Verb},
    testing::{Log, administrator_key},
};

fn bound(log: &Log, action: Action) -> Action {
    let preview = Preview::of(&log.cluster, log.state(), action.clone());
    assert_eq!(preview.decision, Ok(()), "{action:?}");
    Action::IfUnchanged { prior: preview.prior.unwrap(), order: action.into() }
}

/// One order of each kind that replaces something. Those of another `k` replace the same things.
fn orders(log: &Log, k: u8) -> Vec<Action> {
    let key = |seed: u8| SigningKey::from_bytes(&[seed + k; 32]).verifying_key().to_bytes();
    let records = |rtype: &str, ttl, data: String| Action::SetRecords {
        name: "quill.".into(),
        rtype: rtype.into(),
        ttl,
        data: vec![data],
    };
    let quota = Quota { growth_mib: k.into(), ..Quota::DEFAULT };
    vec![
        records("NS", k.into(), "ns.example.".into()),
        records("TXT", 60, k.to_string()),
        records("SOA", 60, format!("ns.example. a.example. 1 9{k} 1 1 1")),
        Action::Move { delegation: "d0.quill.".into(), to: None },
        Action::SetQuota { registrar: Some("r1".into()), quota },
        Action::ChangeKey(Registrar {
            name: "r1".into(),
            sig0_name: "r1.".into(),
            public_key: key(170),
        }),
        Action::ChangeOperator(Operator { name: "o3".into(), public_key: key(180) }),
        Action::ChangeAdministrator { site: 7, public_key: key(180) },
        Action::ReplaceSite(SiteCard {
            site_key: key(190),
            ..log.affairs().roster.sites[6].clone()
        }),
    ]
}

/// With the approval of the keys that [`orders`] name.
fn submit(log: &mut Log, action: Action, k: u8) -> Result<(), Objection> {
    let mut mandate = log.mandate(action);
    mandate.approve(&SigningKey::from_bytes(&[180 + k; 32]));
    mandate.approve(&administrator_key(7));
    crate::operators::post(log, &mandate).unwrap()
}

#[test]
fn of_two_orders_that_replace_one_thing_the_later_is_refused() {
    for kind in 0..orders(&Log::new(1, 1), 1).len() {
        let mut log = Log::serving(1, 1);
        // A replacement would bring back the administrator that its card names.
        let [first, second] = [(1, kind.min(7)), (2, kind)]
            .map(|(k, kind)| bound(&log, orders(&log, k).remove(kind)));
        assert_eq!(first.needs_administrators(), kind >= 6);
        let unrelated = add(&log, "new");
        run(&mut log, &[&unrelated]);
        assert_eq!(submit(&mut log, first, 1), Ok(()), "kind {kind}");
        assert_eq!(submit(&mut log, second, 2), Err(Objection::Changed), "kind {kind}");
    }
}

#[test]
fn a_cancellation_ends_no_later_replacement() {
    let (mut log, cancel) = (Log::serving(1, 1), Action::CancelReplacement { site: 7 });
    let [first, second] = [1, 2].map(|k| orders(&log, k).pop().unwrap());
    order(&mut log, first).unwrap();
    let left_over = bound(&log, cancel.clone());
    order(&mut log, cancel).unwrap();
    order(&mut log, second).unwrap();
    assert_eq!(order(&mut log, left_over), Err(Objection::Changed));
}

#[test]
fn a_condition_neither_nests_nor_carries_an_order_of_another_kind() {
    let wrap =
        |order: Action| Action::IfUnchanged { prior: Prior::Owner(None), order: order.into() };
    let decodes = |action| borsh::from_slice::<Action>(&borsh::to_vec(&action).unwrap()).is_ok();
    let plain = Action::Disown { name: "a.quill.".into() };
    assert_eq!([wrap(plain.clone()), wrap(wrap(plain))].map(decodes), [true, false]);
    let action = wrap(Action::TakeDateBack { not_before_s: u32::MAX, odometer_s: 0 });
    assert_eq!(order(&mut Log::serving(1, 0), action), Err(Objection::Changed));
}

#[test]
fn an_order_that_was_left_over_undoes_no_later_one() {
    let names = |verb| Action::ForNames { verb, names: vec!["d0.quill.".into()] };
    let foreign = |keys| Action::SetForeignKeys { keys, other_algorithm: false };
    let registrar = || "r1".into();
    for (on, off) in [
        (foreign(vec![format!("256 3 15 {}=", "A".repeat(43))]), foreign(Vec::new())),
        (Action::Freeze, Action::Thaw),
        (Action::Suspend { registrar: registrar() }, Action::Reinstate { registrar: registrar() }),
        (names(Verb::Hold), names(Verb::Release)),
        (names(Verb::Hold), names(Verb::ReleaseOwn)),
        (names(Verb::Lock), names(Verb::Unlock)),
        (names(Verb::Unlock), names(Verb::Lock)),
        (names(Verb::Reserve), names(Verb::Unreserve)),
    ] {
        let mut log = Log::serving(1, 1);
        order(&mut log, on.clone()).unwrap();
        let left_over = bound(&log, off.clone());
        assert_eq!(order(&mut log, left_over.clone()), Ok(()));
        order(&mut log, on).unwrap();
        assert_eq!(order(&mut log, left_over), Err(Objection::Changed), "{off:?}");
    }
}

/// Bug 1012.
#[test]
fn a_release_lifts_no_newer_hold_that_has_left_the_names_history() {
    let mut it = crate::registry::Registry::of(septet_ledger::Level::NEWEST, "d0 NS a.\n");
    let hold_and_bury = |it: &mut crate::registry::Registry| {
        it.send(1, "hold d0~").unwrap();
        (0..16).for_each(|k| it.send(1, &format!("delete d0~ NS\nadd d0~ 60 NS n{k}.")).unwrap());
    };
    hold_and_bury(&mut it);
    let names = vec!["d0.quill.".into()];
    let release = bound(&it.log, Action::ForNames { verb: Verb::Release, names });
    it.send(1, "release d0~").unwrap();
    hold_and_bury(&mut it);
    assert_eq!(order(&mut it.log, release), Err(Objection::Changed));
}

/// Bug 981.
#[test]
fn a_release_lifts_no_hold_that_a_registrar_has_lifted_and_made_anew() {
    let mut it = crate::registry::Registry::of(septet_ledger::Level::NEWEST, "d0 NS a.\n");
    it.send(1, "hold d0~").unwrap();
    let names = vec!["d0.quill.".into()];
    let release = bound(&it.log, Action::ForNames { verb: Verb::Release, names });
    ["release d0~", "hold d0~"].iter().for_each(|line| it.send(1, line).unwrap());
    assert_eq!(order(&mut it.log, release), Err(Objection::Changed));
}

#[test]
fn a_release_lifts_no_hold_that_a_registrar_has_made_since() {
    let mut it = crate::registry::Registry::of(septet_ledger::Level::NEWEST, "d0 NS a.\n");
    it.order(Verb::Hold, &["d0"]).unwrap();
    let names = vec!["d0.quill.".into()];
    let release = bound(&it.log, Action::ForNames { verb: Verb::Release, names });
    it.send(1, "hold d0~").unwrap();
    assert_eq!(order(&mut it.log, release), Err(Objection::Changed));
}

/// Bug 777.
#[test]
fn a_thaw_ends_only_the_freeze_that_was_in_force_when_it_was_proposed() {
    let mut log = Log::serving(1, 1);
    for _ in 0..2 {
        let kept_ready = bound(&log, Action::Thaw);
        order(&mut log, Action::Freeze).unwrap();
        assert_eq!(order(&mut log, kept_ready), Err(Objection::Changed));
        let in_time = bound(&log, Action::Thaw);
        assert_eq!(order(&mut log, in_time.clone()), Ok(()));
        assert_eq!(order(&mut log, in_time), Err(Objection::Changed), "its freeze has ended");
    }
}

/// Bug 777.
#[test]
fn an_unchecked_order_undoes_no_newer_one() {
    let names = |verb| Action::ForNames { verb, names: vec!["d0.quill.".into()] };
    let mut log = Log::serving(1, 1);
    let left_over = log.mandate_as_it_is(names(Verb::Unlock));
    for verb in [Verb::Lock, Verb::Unlock, Verb::Lock] {
        order(&mut log, names(verb)).unwrap();
    }
    let decision = crate::operators::post(&mut log, &left_over).unwrap();
    assert!(decision.is_err(), "the newer lock is gone");
}
