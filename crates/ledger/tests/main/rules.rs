//! What level 8 refuses or repairs, beside what level 7 does with the same blocks.

use crate::{
    execution::{exists, name},
    operators::{order, set},
    registry::Registry,
};
use septet_ledger::{
    Level, Registrar,
    operators::{Action, Decision, Objection, Preview, Verb},
    testing::{Log, operator_key},
    undelegated,
    update::Refusal,
};
use septet_zone::{Draft, Leaf};

fn raise(log: &mut Log) {
    order(log, Action::RaiseLevel { level: Level::V8, without: Vec::new() }).unwrap();
}

fn preview(log: &Log, action: &Action) -> Decision {
    Preview::of(&log.cluster, log.state(), action.clone()).decision
}

fn give(name: &str, to: &str) -> Action {
    Action::Move { delegation: name.into(), to: Some(to.into()) }
}

fn delete(name: &str, rtype: &str) -> Action {
    Action::SetRecords { name: name.into(), rtype: rtype.into(), ttl: 0, data: Vec::new() }
}

#[test]
fn a_signer_of_256_octets_stops_no_level_and_is_proposed_at_none() {
    let sig0_name = format!("{0}.{0}.{0}.{1}.c.", "a".repeat(63), "b".repeat(60));
    let public_key = operator_key(1).verifying_key().to_bytes();
    let add = Action::AddRegistrar(Registrar { name: "long".into(), sig0_name, public_key });
    for level in [Level::V6, Level::V7, Level::V8] {
        let mut log = Log::serving_at(level, 1, 0);
        assert_eq!(preview(&log, &add), Err(Objection::Invalid));
        assert_eq!(order(&mut log, add.clone()).is_ok(), level < Level::V8);
    }
}

/// The list of `lab` has `a.ns.lab`, and lacks `ns.lab`.
fn with_overlooked_host(level: Level) -> Registry {
    let mut it = Registry::of(level, "lab A 192.0.2.1\nns.lab A 192.0.2.2\nink NS a.\n");
    set(&mut it.log, "lab.quill.", "A", &[]).unwrap();
    set(&mut it.log, "a.ns.lab.quill.", "A", &["192.0.2.3"]).unwrap();
    assert_eq!(preview(&it.log, &give("lab.quill.", "r2")), Err(Objection::NotDelegable));
    it
}

fn with_hidden_host() -> Registry {
    let mut it = with_overlooked_host(Level::V7);
    order(&mut it.log, give("lab.quill.", "r2")).unwrap();
    it.send(2, "add lab~ 60 NS ns.lab~\nadd ns.lab~ 60 A 192.0.2.2").unwrap();
    assert!(exists(&it.log, "ns.lab"));
    it
}

fn leaves(it: &Registry) -> Vec<(Vec<u8>, u32)> {
    let leaves = it.log.state().zone.iter().map(|(_, value)| Leaf::new(value));
    leaves.map(|leaf| (leaf.name().into(), leaf.children())).collect()
}

#[test]
fn no_name_is_delegated_over_a_record_that_its_list_overlooks() {
    let mut it = with_overlooked_host(Level::V8);
    assert_eq!(order(&mut it.log, give("lab.quill.", "r2")), Err(Objection::NotDelegable));
    assert_eq!(set(&mut it.log, "lab.quill.", "NS", &["a."]), Err(Objection::NotDelegable));

    let mut it = with_overlooked_host(Level::V7);
    order(&mut it.log, give("lab.quill.", "r2")).unwrap();
    raise(&mut it.log);
    it.send(2, "yxrrset ns.lab~ A\nadd lab~ 60 NS ns.lab~").unwrap();
    assert_eq!(leaves(&it), leaves(&Registry::of(Level::V8, "lab NS a.\nink NS a.\n")));
}

#[test]
#[should_panic(expected = "the record is hidden")]
fn known_bug_601_nor_at_level_7() {
    let mut it = with_overlooked_host(Level::V7);
    order(&mut it.log, give("lab.quill.", "r2")).unwrap();
    assert!(it.send(2, "add lab~ 60 NS a.").is_err(), "the record is hidden");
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
fn the_step_to_level_8_removes_hidden_records_and_links_the_rest_again() {
    for (updates, sound) in [
        (&[][..], "lab NS a.\n"),
        (&[(2, "hold lab~")], ""),
        (&[(1, "add ink~ 60 NS ns.lab~"), (2, "hold lab~")], "ns.lab A 192.0.2.2\n"),
        (&[(2, "delete lab~\ndelete ns.lab~\ndelete a.ns.lab~")], "ns.lab A 192.0.2.2\n"),
    ] {
        let mut it = with_hidden_host();
        updates.iter().for_each(|(registrar, lines)| it.send(*registrar, lines).unwrap());
        raise(&mut it.log);
        let sound = Registry::of(Level::V8, &format!("ink NS a.\n{sound}"));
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
    assert_eq!(leaves(&it), leaves(&Registry::of(Level::V8, "ink NS a.\n")));
    it.send(2, "release lab~").unwrap();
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
#[should_panic(expected = "a saved delegation lies below another")]
fn known_bug_881_level_7_hides_no_delegation() {
    let zone = Draft::new(name("quill."), with_hidden_delegation().log.state().zone.clone());
    let is_cut = |it| zone.leaf(name(it).as_slice()).is_some_and(|it| it.is_delegation());
    let are_cuts = ["lab.quill.", "shop.ns.lab.quill."].map(is_cut);
    assert_ne!(are_cuts, [true; 2], "a saved delegation lies below another");
}

fn try_raise(log: &mut Log) -> Decision {
    order(log, Action::RaiseLevel { level: Level::V8, without: Vec::new() })
}

/// Bug 881.
#[test]
fn the_step_is_refused_until_no_delegation_is_hidden() {
    let [lower, upper] = [(1, "shop.ns.lab.quill."), (2, "lab.quill.")];
    // No update reaches the lower name.
    let ways = [(lower, upper, true), (upper, lower, true), (upper, lower, false)];
    for is_held in [false, true] {
        for ((loser, gone), (keeper, kept), is_by_order) in ways {
            let mut it = with_hidden_delegation();
            if is_held {
                it.send(2, "hold lab~").unwrap();
            }
            let before = leaves(&it);
            assert_eq!(try_raise(&mut it.log), Err(Objection::NotDelegable));
            assert_eq!((it.log.state().progress.level, leaves(&it)), (Level::V7, before));
            if is_by_order {
                if is_held {
                    it.order(Verb::Release, &["lab"]).unwrap();
                }
                let take = Action::Move { delegation: gone.into(), to: None };
                for action in [take, delete(gone, "NS"), Action::Disown { name: gone.into() }] {
                    assert_eq!(preview(&it.log, &action), Ok(()), "{is_held} {action:?}");
                    order(&mut it.log, action).unwrap();
                }
            } else {
                it.send(loser, &format!("delete {gone}")).unwrap();
            }
            raise(&mut it.log);
            assert_eq!(it.log.state().progress.level, Level::V8);
            it.send(keeper, &format!("release {kept}")).unwrap();
            it.send(keeper, &format!("yxrrset {kept} NS\nadd {kept} 60 NS c.")).unwrap();
        }
    }
}

/// Bug 1301. Sites may still go back to release 0.1.0.
#[test]
fn a_refused_step_stores_an_objection_that_level_7_has() {
    let objection = try_raise(&mut with_hidden_delegation().log).unwrap_err();
    let [stored, last] = [objection, Objection::ServerOnHold].map(|it| borsh::to_vec(&it).unwrap());
    assert!(stored <= last, "{objection:?}");
}

/// Bug 881.
#[test]
fn the_history_tells_of_a_hidden_record_that_the_step_removes() {
    let mut it = with_hidden_host();
    raise(&mut it.log);
    let history = septet_ledger::history::History::of(it.log.state(), &name("ns.lab.quill."));
    let last = history.events.last().unwrap();
    assert!(last.what == "deleted" && last.by.starts_with("the operators"), "{last:?}");
}

#[test]
fn no_order_deletes_the_record_of_the_cluster_key_and_level_8_restores_it() {
    let is_named =
        |log: &Log| Draft::new(name("quill."), log.state().zone.clone()).has_later_keys();
    let mut log = Log::serving_at(Level::V7, 1, 0);
    order(&mut log, Action::RollKey { algorithm: None }).unwrap();
    log.idle(5_000);
    log.finish_resharing();
    (0..9).for_each(|_| drop(log.idle(2_000)));
    assert!(is_named(&log));
    for seal in ["_seal.quill.", "_\\083eal.quill."] {
        assert_eq!(preview(&log, &delete(seal, "TXT")), Err(Objection::Invalid));
    }
    order(&mut log, delete("_seal.quill.", "TXT")).unwrap();
    assert!(!is_named(&log));
    raise(&mut log);
    assert_eq!(order(&mut log, delete("_seal.quill.", "TXT")), Err(Objection::Invalid));
    assert!(is_named(&log));
}

#[test]
#[should_panic(expected = "it is carried out")]
fn known_bug_606_level_7_refuses_that_order_too() {
    let mut log = Log::serving_at(Level::V7, 1, 0);
    assert!(order(&mut log, delete("_seal.quill.", "TXT")).is_err(), "it is carried out");
}

#[test]
fn no_delegation_grows_beyond_what_an_import_takes() {
    // With its NS this has 119,995 bytes.
    let hosts = String::from_iter((0..4_137).map(|k| format!("h{k:04}.d A 192.0.2.1\n")));
    let ds = |tag| format!("add d~ 60 DS {tag} 15 1 {}", "01".repeat(20));
    let mut it = Registry::of(Level::V7, &format!("d NS a.\n{hosts}"));
    it.send(1, &ds(1)).unwrap();
    it.send(1, &ds(2)).unwrap();
    raise(&mut it.log);
    let mut send = |lines: &str| {
        it.log.idle(1_000);
        it.send(1, lines)
    };
    assert_eq!(send(&ds(3)), Err(Refusal::Unprovable));
    send("delete d~ NS\nadd d~ 60 NS b.").unwrap();
    send("delete h0000.d~").unwrap();
    send("delete d~ DS").unwrap();
    assert_eq!(send(&ds(3)), Err(Refusal::Unprovable));
    it.order(Verb::Lock, &["d"]).unwrap();
    let ds = format!("1 15 1 {}", "01".repeat(20));
    assert_eq!(set(&mut it.log, "d.quill.", "DS", &[&ds]), Err(Objection::TooManyRecords));
}

#[test]
#[should_panic(expected = "the delegation has grown too large")]
fn known_bug_628_nor_at_level_7() {
    let hosts = String::from_iter((0..4_137).map(|k| format!("h{k:04}.d A 192.0.2.1\n")));
    let mut it = Registry::of(Level::V7, &format!("d NS a.\n{hosts}"));
    let outcome = it.send(1, &format!("add d~ 60 DS 1 15 1 {}", "01".repeat(20)));
    assert!(outcome.is_err(), "the delegation has grown too large");
}

#[test]
fn an_apex_that_the_import_takes_can_be_changed() {
    let text = format!("\"{}\" ", "x".repeat(199)).repeat(22);
    for (level, decision) in [(Level::V7, Err(Objection::TooManyRecords)), (Level::V8, Ok(()))] {
        let mut it = Registry::of(level, &format!("@ NS b.\n@ TXT {text}\n"));
        assert_eq!(set(&mut it.log, "quill.", "NS", &["c."]), decision);
    }
}

#[test]
#[should_panic(expected = "the apex cannot shrink")]
fn known_bug_610_it_can_at_level_7_too() {
    let text = format!("\"{}\" ", "x".repeat(199)).repeat(22);
    let mut it = Registry::of(Level::V7, &format!("@ NS b.\n@ TXT {text}\n"));
    assert_eq!(set(&mut it.log, "quill.", "NS", &["c."]), Ok(()), "the apex cannot shrink");
}

#[test]
fn a_held_name_with_many_hosts_can_be_shrunk_and_released() {
    let hosts = String::from_iter((0..600).map(|k| format!("h{k}.d A 192.0.2.1\n")));
    let mut it = Registry::of(Level::V7, &format!("d NS a.\nuser NS h1.d\n{hosts}"));
    assert_eq!(it.send(1, "hold d~"), Err(Refusal::TooMuchRewriting));
    raise(&mut it.log);
    it.log.idle(1_000);
    let renumber = "delete h8.d~\nadd h8.d~ 60 A 192.0.2.8";
    for lines in ["hold d~", "delete h9.d~", "release d~", renumber] {
        it.send(1, lines).unwrap();
    }
    let gather = (100..201).map(|k| format!("delete h{k}.d~\nadd h0.d~ 60 A 192.0.2.{k}"));
    for lines in ["add h9.d~ 60 A 192.0.2.9", &Vec::from_iter(gather).join("\n")] {
        assert_eq!(it.send(1, lines), Err(Refusal::TooMuchGlue));
    }
}

#[test]
#[should_panic(expected = "TooMuchRewriting")]
fn known_bug_610_an_update_can_hold_a_name_whose_many_hosts_are_all_in_use() {
    let hosts =
        String::from_iter((0..600).map(|k| format!("h{k}.d A 192.0.2.1\nu{k} NS h{k}.d\n")));
    let mut it = Registry::of(Level::V8, &format!("d NS a.\n{hosts}"));
    assert_eq!(it.send(1, "hold d~"), Ok(()));
}

#[test]
fn a_name_of_the_registrys_lists_none_of_the_registered_names_below_it() {
    let hosts = |it: &Registry| {
        let books = &it.log.state().books;
        let all = undelegated::proven_by(&undelegated::prove(books), &books.root()).unwrap();
        all.iter().find(|it| it.name == name("co.quill.")).unwrap().hosts.len()
    };
    let text = "co TXT t\na.co NS ns.b.co\nb.co NS a.\nns.b.co A 192.0.2.1\n";
    let mut it = Registry::of(Level::V7, text);
    set(&mut it.log, "co.quill.", "TXT", &[]).unwrap();
    set(&mut it.log, "www.co.quill.", "A", &["192.0.2.1"]).unwrap();
    let churn = |it: &mut Registry| {
        for lines in ["hold a.co~", "hold b.co~", "release a.co~"] {
            it.send(1, lines).unwrap();
        }
        hosts(it)
    };
    assert_eq!(churn(&mut it), 3);
    raise(&mut it.log);
    assert_eq!([hosts(&it), churn(&mut it)], [1, 1]);
}

#[test]
fn a_hold_does_not_close_a_reserved_suffix_and_a_reservation_does_not_open_one() {
    let mut it = Registry::of(Level::V7, "a.co NS a.\n");
    it.order(Verb::Reserve, &["co", "gov.co"]).unwrap();
    it.send(1, "hold a.co~").unwrap();
    assert_eq!(it.send(2, "add b.co~ 60 NS a."), Err(Refusal::Reserved));
    raise(&mut it.log);
    it.send(2, "add b.co~ 60 NS a.\nhold b.co~").unwrap();
    it.send(1, "delete a.co~").unwrap();
    it.send(2, "add c.co~ 60 NS a.").unwrap();
    it.send(2, "delete b.co~\ndelete c.co~").unwrap();
    assert_eq!(it.send(2, "add d.co~ 60 NS a."), Err(Refusal::Reserved));
}

#[test]
#[should_panic(expected = "the suffix is closed")]
fn known_bug_608_a_hold_closes_no_reserved_suffix_at_level_7() {
    let mut it = Registry::of(Level::V7, "a.co NS a.\n");
    it.order(Verb::Reserve, &["co"]).unwrap();
    it.send(1, "hold a.co~").unwrap();
    assert_eq!(it.send(2, "add b.co~ 60 NS a."), Ok(()), "the suffix is closed");
}

#[test]
fn a_move_with_an_escaped_capital_is_refused() {
    let mut it = Registry::of(Level::V7, "ink NS a.\n");
    assert_eq!(preview(&it.log, &give("\\073nk.quill.", "r2")), Err(Objection::Invalid));
    raise(&mut it.log);
    assert_eq!(order(&mut it.log, give("\\073nk.quill.", "r2")), Err(Objection::Invalid));
    assert_eq!(it.log.state().delegations(), Some(1));
}

#[test]
#[should_panic(expected = "the name is counted twice")]
fn known_bug_609_it_spoils_no_count_at_level_7() {
    let mut it = Registry::of(Level::V7, "ink NS a.\n");
    order(&mut it.log, give("\\073nk.quill.", "r2")).unwrap();
    assert_ne!(it.log.state().delegations(), Some(2), "the name is counted twice");
}

#[test]
fn a_checked_move_of_a_reserved_name_is_refused_once_the_name_has_an_owner() {
    let (mut it, action) = (Registry::of(Level::V8, ""), give("vip.quill.", "r1"));
    it.order(Verb::Reserve, &["vip"]).unwrap();
    let prior = Preview::of(&it.log.cluster, it.log.state(), action.clone()).prior.unwrap();
    let checked = Action::IfUnchanged { prior, order: action.into() };
    order(&mut it.log, checked.clone()).unwrap();
    assert_eq!(order(&mut it.log, checked), Err(Objection::Changed));
}

#[test]
fn a_list_that_is_given_to_nobody_may_be_repeated() {
    let mut it = Registry::of(Level::V8, "a TXT t\nd NS a.\n");
    set(&mut it.log, "a.quill.", "TXT", &[]).unwrap();
    assert_eq!(
        ["a", "a", "d"].map(|name| it.order(Verb::Disown, &[name]).is_ok()),
        [true, true, false]
    );
}

#[test]
#[should_panic(expected = "the repeat is refused")]
fn known_bug_697_it_may_at_level_7_too() {
    let mut it = Registry::of(Level::V7, "a TXT t\n");
    set(&mut it.log, "a.quill.", "TXT", &[]).unwrap();
    it.order(Verb::Disown, &["a"]).unwrap();
    assert!(it.order(Verb::Disown, &["a"]).is_ok(), "the repeat is refused");
}

#[test]
fn an_old_limit_does_not_bring_back_the_brakes_warning() {
    let mut it = Registry::of(Level::V8, "d NS a.\n");
    let limit = |count| Action::SetBrake {
        registrar: None,
        deletions: septet_ledger::DeletionLimit::PerHour(count),
        quota: None,
    };
    order(&mut it.log, limit(0)).unwrap();
    assert_eq!(it.send(1, "delete d~"), Err(Refusal::Braked));
    let warnings = [0, 9, 0].map(|count| {
        order(&mut it.log, limit(count)).unwrap();
        it.log.state().braked().len()
    });
    assert_eq!(warnings, [1, 0, 0]);
}

/// Updates wait for that block.
#[test]
#[should_panic(expected = "one block's work grows with the zone")]
fn known_bug_611_the_raise_from_level_6_counts_every_host_in_one_block() {
    let [small, large] = [100, 1_000].map(|names| {
        let zone = String::from_iter((0..names).map(|k| format!("d{k} NS ns.h{k}\n")));
        let mut it = Registry::of(Level::V6, &zone);
        raise(&mut it.log);
        it.log.versions.iter().map(|(_, step)| step.books.len()).max().unwrap()
    });
    assert!(large < 2 * small, "one block's work grows with the zone");
}

/// Bug 1003.
#[test]
fn a_registrar_cannot_fill_the_history_with_names_that_do_not_exist() {
    let mut it = Registry::of(Level::V8, "ink NS a.\n");
    it.send(1, "delete absent~").unwrap();
    let history = septet_ledger::history::History::of(it.log.state(), &name("absent.quill."));
    assert_eq!(history.events, []);
}

/// Bug 1041.
#[test]
fn an_order_sets_records_at_a_name_with_any_bytes() {
    for (level, decision) in [(Level::V7, Err(Objection::Invalid)), (Level::V8, Ok(()))] {
        let mut it = Registry::of(level, "");
        for text in ["a\\059b.quill.", "a\\034b.quill.", "a\\040b.quill.", "\\036a.quill."] {
            assert_eq!(set(&mut it.log, text, "A", &["192.0.2.1"]), decision, "{text}");
            let zone = Draft::new(name("quill."), it.log.state().zone.clone());
            assert_eq!(zone.leaf(name(text).as_slice()).is_some(), decision.is_ok());
        }
    }
}
