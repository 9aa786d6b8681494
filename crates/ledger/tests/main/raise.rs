//! A cluster at an old level is raised by a block, which repairs what that level has left behind.

use crate::{
    execution::{add, exists, name, outcome},
    operators::order,
    registry::Registry,
    rules::{delete, give, leaves, preview, with_overlooked_host},
};
use septet_ledger::{
    Genesis, Level, Notice, Statement, Terms,
    operators::{Action, Objection, SealedDecision, Verb},
    testing::{Keys, Log},
    update::{Refusal, Request},
};

const OLD: [Level; 4] = [Level::V6, Level::V7, Level::V8, Level::V9];

pub fn raise(log: &mut Log) {
    log.raise().expect("the raise makes a version");
    assert_eq!(log.state().progress.level, Level::NEWEST);
}

#[test]
fn it_comes_before_the_updates_of_its_block() {
    for level in OLD {
        let mut it = Registry::of(level, "d NS a.\n");
        assert!(it.log.state().awaits_raise());
        // To levels 6 and 7 this prerequisite is a TXT record that is missing.
        let update = it.sign(1, "yxrrset new~ TXT free\nadd new~ 60 NS a.");
        it.log.append(|block| {
            (block.notices, block.updates) = (vec![Notice::raise()], vec![update.clone()]);
        });
        let state = it.log.state();
        assert_eq!((state.progress.level, state.delegations()), (Level::NEWEST, Some(2)));
        assert_eq!((outcome(&it.log, &update), state.awaits_raise()), (Some(Ok(())), false));
        assert!(it.log.raise().is_none(), "a second raise changes nothing");
    }
}

#[test]
fn a_stored_raise_to_level_9_leaves_the_turns_and_the_next_raise_changes_only_who_leads() {
    let mut log = Log::serving_at(Level::V8, 1, 3);
    let to_level_9 = Notice { statement: Statement::Raise(Level::V9), ..Notice::raise() };
    let epoch = log.progress().epoch;
    log.post([to_level_9.clone()]);
    let at_9 = log.state().clone();
    assert_eq!((at_9.progress.level, at_9.progress.epoch), (Level::V9, epoch));
    assert_eq!(at_9.affairs.terms(), Terms::ROTATING);
    assert!(at_9.zone.salt().is_some() && at_9.awaits_raise());
    assert!(log.post([to_level_9.clone()]).is_none());

    raise(&mut log);
    let at_10 = log.state().clone();
    assert_eq!((at_10.affairs.terms(), at_10.progress.epoch), (Terms::STABLE, epoch + 1));
    let origin = &log.cluster.origin;
    assert_eq!(at_10.revision(origin), at_9.revision(origin));
    assert_eq!(at_10.zone.root(), at_9.zone.root());
    // The progress, the turns, the seats and the pool's count of members. Its sum is at [0x6d, 0].
    let changed = Vec::from_iter(at_9.books.diff(&at_10.books).map(|(key, _)| [key[0], key[1]]));
    assert_eq!(changed, [[0, 0], [0x48, 0], [0x49, 0], [0x6d, 1]]);
    assert!(log.post([to_level_9]).is_none() && log.progress().level == Level::V10);
}

#[test]
fn it_waits_for_the_first_signing() {
    for level in OLD {
        let Log { genesis, .. } = Log::new(1, 3_000);
        let mut keys = Keys::new(1);
        let founders = [(); 7].map(|()| keys.member(1));
        let mut log = Log::of_zone(founders, keys, genesis.zone, |it| it.format = level.0);
        log.raise();
        log.make_key();
        let update = add(&log, "early");
        log.append(|block| {
            (block.notices, block.updates) = (vec![Notice::raise()], vec![update.clone()]);
            block.sign_more = true;
        });
        let state = log.state();
        assert!(!state.progress.renewal.whole && !state.awaits_raise());
        assert_eq!((state.progress.level, outcome(&log, &update)), (level, None));
        log.sign_zone();
        raise(&mut log);
        assert_eq!(log.state().delegations(), Some(3_000));
    }
}

#[test]
fn a_resharing_goes_on_across_it() {
    for level in OLD {
        let mut log = Log::serving_at(level, 1, 1);
        log.open_refresh(2);
        log.deal_well(2);
        raise(&mut log);
        log.deal_well(4);
        log.deal_well(7);
        assert_eq!(log.affairs().roster.card(2).unwrap().member.incarnation, 2);
    }
}

#[test]
fn a_cluster_that_is_founded_on_an_old_estate_is_raised_when_it_has_signed() {
    for level in OLD {
        let mut heir = Log::serving_at(level, 1, 2).successor();
        assert_eq!(heir.cluster.genesis.first_level(), level);
        heir.sign_zone();
        raise(&mut heir);
        assert_eq!(heir.state().delegations(), Some(2));
        assert_eq!(heir.successor().cluster.genesis.format, Genesis::FORMAT);
    }
}

#[test]
fn from_level_8_it_does_not_repair_the_zone() {
    let mut log = Log::serving_at(Level::V8, 1, 100);
    raise(&mut log);
    let step = &log.versions.last().unwrap().1;
    // Five of them are the salt and its blinds, and two put the seats in place of the turns.
    assert!(step.books.len() <= 4 + 5 + 2 && step.zone.len() <= 3, "{:?}", step.books.keys());
}

fn with_hidden_host() -> Registry {
    let mut it = with_overlooked_host(Level::V7);
    order(&mut it.log, give("lab.quill.", "r2")).unwrap();
    it.send(2, "add lab~ 60 NS ns.lab~\nadd ns.lab~ 60 A 192.0.2.2").unwrap();
    assert!(exists(&it.log, "ns.lab"));
    it
}

fn with_hidden_delegation() -> Registry {
    let mut it = with_overlooked_host(Level::V7);
    order(&mut it.log, give("lab.quill.", "r2")).unwrap();
    it.send(2, "add lab~ 60 NS a.").unwrap();
    it.send(2, "delete lab~\ndelete a.ns.lab~").unwrap();
    it.send(1, "add shop.ns.lab~ 60 NS a.").unwrap();
    it.send(2, "add lab~ 60 NS b.").unwrap();
    it
}

#[test]
fn level_7_executes_the_blocks_that_remove_a_hidden_record() {
    let mut it = with_hidden_host();
    it.send(1, "add ink~ 60 NS ns.lab~").unwrap();
    it.send(2, "hold lab~").unwrap();
    it.send(1, "delete ink~ NS ns.lab~").unwrap();
    assert_eq!(leaves(&it), leaves(&Registry::of(Level::V7, "ink NS a.\n")));

    let mut it = with_hidden_host();
    order(&mut it.log, delete("ns.lab.quill.", "A")).unwrap();
    assert_eq!(leaves(&it), leaves(&Registry::of(Level::V7, "lab NS a.\nink NS a.\n")));
}

#[test]
fn it_removes_hidden_records_and_links_the_rest_again() {
    for (updates, sound) in [
        (&[][..], "lab NS a.\n"),
        (&[(2, "hold lab~")], ""),
        (&[(1, "add ink~ 60 NS ns.lab~"), (2, "hold lab~")], "ns.lab A 192.0.2.2\n"),
        (&[(2, "delete lab~\ndelete ns.lab~\ndelete a.ns.lab~")], "ns.lab A 192.0.2.2\n"),
    ] {
        let mut it = with_hidden_host();
        updates.iter().for_each(|(registrar, lines)| it.send(*registrar, lines).unwrap());
        raise(&mut it.log);
        let sound = Registry::of(Level::NEWEST, &format!("ink NS a.\n{sound}"));
        assert_eq!(leaves(&it), leaves(&sound), "{updates:?}");
    }
}

/// Bug 880.
#[test]
fn it_also_removes_an_overlooked_record_from_a_name_that_was_registered_on_hold() {
    let mut it = with_overlooked_host(Level::V7);
    order(&mut it.log, give("lab.quill.", "r2")).unwrap();
    it.send(2, "add lab~ 60 NS a.\nhold lab~").unwrap();
    raise(&mut it.log);
    assert_eq!(leaves(&it), leaves(&Registry::of(Level::NEWEST, "ink NS a.\n")));
    it.send(2, "release lab~").unwrap();
}

/// Bug 881.
#[test]
fn the_history_tells_of_a_hidden_record_that_it_removes() {
    let mut it = with_hidden_host();
    raise(&mut it.log);
    let history = septet_ledger::history::History::of(it.log.state(), &name("ns.lab.quill."));
    let last = history.events.last().unwrap();
    assert!(last.what == "deleted" && last.by.starts_with("the operators"), "{last:?}");
}

const UPPER: &str = "lab.quill.";
const LOWER: &str = "shop.ns.lab.quill.";

pub fn barred(is_held: bool) -> Registry {
    let mut it = with_hidden_delegation();
    if is_held {
        it.send(2, "hold lab~").unwrap();
    }
    let before = leaves(&it);
    it.log.raise();
    let state = it.log.state();
    assert_eq!((state.progress.level, leaves(&it)), (Level::V7, before));
    assert_eq!(state.nested_names(), [[name(UPPER), name(LOWER)]]);
    assert!(!state.awaits_raise() && it.log.raise().is_none());
    it
}

/// Bug 881.
#[test]
fn it_is_barred_until_no_delegation_is_hidden() {
    let [lower, upper] = [(1, LOWER), (2, UPPER)];
    // No update reaches the lower name.
    let ways = [(lower, upper, true), (upper, lower, true), (upper, lower, false)];
    for is_held in [false, true] {
        for ((loser, gone), (keeper, kept), is_by_order) in ways {
            let mut it = barred(is_held);
            if is_by_order {
                if is_held {
                    it.order(Verb::Release, &["lab"]).unwrap();
                }
                let take = Action::Move { delegation: gone.into(), to: None };
                for action in [take, delete(gone, "NS")] {
                    assert!(!it.log.state().bars_order(&action));
                    assert_eq!(preview(&it.log, &action), Ok(()), "{is_held} {action:?}");
                    order(&mut it.log, action).unwrap();
                }
            } else {
                it.send(loser, &format!("delete {gone}")).unwrap();
            }
            assert!(it.log.state().awaits_raise());
            raise(&mut it.log);
            if is_by_order {
                order(&mut it.log, Action::Disown { name: gone.into() }).unwrap();
            }
            it.send(keeper, &format!("release {kept}")).unwrap();
            it.send(keeper, &format!("yxrrset {kept} NS\nadd {kept} 60 NS c.")).unwrap();
        }
    }
}

#[test]
fn while_it_is_barred_only_the_listed_names_change() {
    let mut it = barred(false);
    let bars = |it: &Registry, update: &bytes::Bytes| {
        it.log.state().bars_update(&Request::parse(update.clone(), &name("quill.")).unwrap())
    };
    let updates = ["add new~ 60 NS a.", "add lab~ 60 NS c.\nadd other~ 60 NS a.", "yxdomain ink~"]
        .map(|lines| it.sign(2, lines));
    let orders = [Action::Freeze, give("ink.quill.", "r2")].map(|action| it.log.mandate(action));
    it.log.time_ms += 5_000;
    it.log.append(|block| {
        block.notices.push(Notice::raise());
        (block.updates, block.mandates) = (updates.to_vec(), orders.to_vec());
    });
    assert!(updates.iter().all(|update| bars(&it, update) && outcome(&it.log, update).is_none()));
    for order in &orders {
        assert!(it.log.state().bars_order(&order.proposal.action));
        assert!(SealedDecision::of(&it.log.versions.last().unwrap().0, &order.proposal).is_none());
    }
    assert!(!bars(&it, &it.sign(2, "add LAB~ 60 NS c.")));
    assert_eq!(it.send(1, "add lab~ 60 NS c."), Err(Refusal::NotOwner));

    // What got no outcome takes effect when it is sent again, in the block of the raise.
    it.send(2, "delete lab~").unwrap();
    assert!(!bars(&it, &updates[0]));
    it.log.append(|block| {
        (block.notices, block.updates) = (vec![Notice::raise()], vec![updates[0].clone()]);
    });
    assert!(exists(&it.log, "new") && it.log.state().progress.level == Level::NEWEST);
}

#[test]
fn a_bar_passes_to_a_cluster_that_is_founded_again() {
    let mut heir = barred(false).log.successor();
    heir.sign_zone();
    heir.raise();
    assert_eq!(heir.state().nested_names(), [[name(UPPER), name(LOWER)]]);
}

/// Release 0.2.0 raised the level by an order, at the end of a block.
#[test]
fn a_stored_order_for_level_8_is_carried_out_or_refused_as_it_was() {
    let action = Action::RaiseLevel { level: Level::V8, without: Vec::new() };
    let [mut sound, mut nested] = [with_hidden_host(), with_hidden_delegation()];
    assert_eq!(order(&mut sound.log, action.clone()), Ok(()));
    assert_eq!(order(&mut nested.log, action), Err(Objection::NotDelegable));
    assert_eq!([&sound, &nested].map(|it| it.log.state().progress.level), [Level::V8, Level::V7]);
    assert_eq!(leaves(&sound), leaves(&Registry::of(Level::NEWEST, "ink NS a.\nlab NS a.\n")));
    assert!(nested.log.state().nested_names().is_empty());
}

/// Bug 609. The limits name it.
#[test]
#[should_panic(expected = "the name is counted twice")]
fn limit_609_it_leaves_a_count_that_level_7_has_spoilt() {
    let mut it = Registry::of(Level::V7, "ink NS a.\n");
    order(&mut it.log, give("\\073nk.quill.", "r2")).unwrap();
    raise(&mut it.log);
    assert_ne!(it.log.state().delegations(), Some(2), "the name is counted twice");
}
