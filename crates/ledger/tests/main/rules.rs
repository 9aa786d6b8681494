//! Rules for odd names and large registrations, also in a cluster that was raised from level 7.

use crate::{
    execution::name,
    operators::{order, set},
    raise::raise,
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

pub fn preview(log: &Log, action: &Action) -> Decision {
    Preview::of(&log.cluster, log.state(), action.clone()).decision
}

pub fn give(name: &str, to: &str) -> Action {
    Action::Move { delegation: name.into(), to: Some(to.into()) }
}

pub fn delete(name: &str, rtype: &str) -> Action {
    Action::SetRecords { name: name.into(), rtype: rtype.into(), ttl: 0, data: Vec::new() }
}

#[test]
fn a_signer_of_256_octets_is_refused() {
    let sig0_name = format!("{0}.{0}.{0}.{1}.c.", "a".repeat(63), "b".repeat(60));
    let public_key = operator_key(1).verifying_key().to_bytes();
    let add = Action::AddRegistrar(Registrar { name: "long".into(), sig0_name, public_key });
    let mut log = Log::serving(1, 0);
    assert_eq!([preview(&log, &add), order(&mut log, add)], [Err(Objection::Invalid); 2]);
}

/// The list of `lab` has `a.ns.lab`, and lacks `ns.lab`.
pub fn with_overlooked_host(level: Level) -> Registry {
    let mut it = Registry::of(level, "lab A 192.0.2.1\nns.lab A 192.0.2.2\nink NS a.\n");
    set(&mut it.log, "lab.quill.", "A", &[]).unwrap();
    set(&mut it.log, "a.ns.lab.quill.", "A", &["192.0.2.3"]).unwrap();
    assert_eq!(preview(&it.log, &give("lab.quill.", "r2")), Err(Objection::NotDelegable));
    it
}

pub fn leaves(it: &Registry) -> Vec<(Vec<u8>, u32)> {
    let leaves = it.log.state().zone.iter().map(|(_, value)| Leaf::new(value));
    leaves.map(|leaf| (leaf.name().into(), leaf.children())).collect()
}

#[test]
fn no_name_is_delegated_over_a_record_that_its_list_overlooks() {
    let mut it = with_overlooked_host(Level::NEWEST);
    assert_eq!(order(&mut it.log, give("lab.quill.", "r2")), Err(Objection::NotDelegable));
    assert_eq!(set(&mut it.log, "lab.quill.", "NS", &["a."]), Err(Objection::NotDelegable));

    let mut it = with_overlooked_host(Level::V7);
    order(&mut it.log, give("lab.quill.", "r2")).unwrap();
    raise(&mut it.log);
    it.send(2, "yxrrset ns.lab~ A\nadd lab~ 60 NS ns.lab~").unwrap();
    assert_eq!(leaves(&it), leaves(&Registry::of(Level::NEWEST, "lab NS a.\nink NS a.\n")));
}

#[test]
fn no_order_deletes_the_record_of_the_cluster_key_and_the_raise_restores_it() {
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
fn no_delegation_grows_beyond_what_an_import_takes() {
    // With its NS this has 119,995 bytes.
    let hosts = String::from_iter((0..4_137).map(|k| format!("h{k:04}.d A 192.0.2.1\n")));
    let ds = |tag| format!("add d~ 60 DS {tag} 15 1 {}", "01".repeat(20));
    let mut it = Registry::of(Level::V7, &format!("d NS a.\n{hosts}"));
    it.send(1, &ds(1)).unwrap();
    it.send(1, &ds(2)).unwrap();
    order(&mut it.log, Action::RaiseLevel { level: Level::V8, without: Vec::new() }).unwrap();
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
    raise(&mut it.log);
    assert_eq!(set(&mut it.log, "d.quill.", "DS", &[&ds]), Ok(()));

    // With its NS this has 499,972 bytes.
    let long = "x".repeat(46);
    let hosts = String::from_iter((0..6_666).map(|k| format!("{long}h{k:04}.d A 192.0.2.1\n")));
    let mut it = Registry::of(Level::NEWEST, &format!("d NS a.\n{hosts}"));
    assert_eq!(it.send(1, "add four.d~ 60 A 192.0.2.1"), Ok(()));
    it.log.idle(1_000);
    assert_eq!(it.send(1, "add d~ 60 NS b."), Err(Refusal::Unprovable));
}

#[test]
fn an_apex_that_the_import_takes_can_be_changed() {
    let text = format!("\"{}\" ", "x".repeat(199)).repeat(22);
    let mut it = Registry::of(Level::NEWEST, &format!("@ NS b.\n@ TXT {text}\n"));
    assert_eq!(set(&mut it.log, "quill.", "NS", &["c."]), Ok(()));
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
    assert_eq!(it.send(1, &Vec::from_iter(gather).join("\n")), Err(Refusal::TooMuchGlue));
}

/// The delegation `d`, with so many hosts of six addresses.
fn provider(hosts: usize) -> String {
    let records =
        |(k, n)| format!("host-{k}.ns.d A 192.0.2.{n}\nhost-{k}.ns.d AAAA 2001:db8::{n}\n");
    let all = (0..hosts).flat_map(|k| (1..=3).map(move |n| (k, n)));
    all.map(records).fold("d NS host-0.ns.d\n".into(), |text: String, more| text + &more)
}

#[test]
fn a_provider_can_add_hosts_up_to_its_size_and_only_the_registry_makes_one() {
    let add = "add new.ns.d~ 60 A 192.0.2.9";
    for hosts in [100, 900, 1_365] {
        let mut it = Registry::of(Level::NEWEST, &provider(hosts));
        assert_eq!(it.send(1, add), Ok(()), "{hosts}");
        it.log.idle(1_000);
        let expected = if hosts < 1_365 { Ok(()) } else { Err(Refusal::Unprovable) };
        assert_eq!(it.send(1, "add new.ns.d~ 60 A 192.0.2.10"), expected, "{hosts}");
        it.log.idle(1_000);
        assert_eq!(it.send(1, "delete host-7.ns.d~"), Ok(()), "{hosts}");
    }
    assert_eq!(Registry::of(Level::V8, &provider(100)).send(1, add), Err(Refusal::TooMuchGlue));

    let mut it = Registry::of(Level::NEWEST, &provider(8));
    let five = String::from_iter((1..=5).map(|n| format!("add new.ns.d~ 60 A 192.0.2.{n}\n")));
    assert_eq!(it.send(1, &five), Err(Refusal::TooMuchGlue));
    it.set_role("r2", septet_ledger::Role::Backend);
    assert_eq!([it.send(2, &five), it.send(1, add)], [Ok(()); 2]);
}

#[test]
fn the_largest_provider_can_be_changed_and_its_registrar_pays_in_time() {
    let long = "x".repeat(40);
    let mut it = Registry::of(Level::NEWEST, &provider(1_050).replace("host", &long));
    let update = it.sign(1, "add d~ 60 NS b.");
    let started_ms = it.log.time_ms;
    assert_eq!(it.send(1, "add new.ns.d~ 60 A 192.0.2.9"), Ok(()));
    while crate::execution::outcome(&it.log, &update).is_none() {
        crate::execution::run(&mut it.log, &[&update]);
    }
    assert_eq!(crate::execution::outcome(&it.log, &update), Some(Ok(())));
    assert!(it.log.time_ms - started_ms > 200, "{} ms", it.log.time_ms - started_ms);
}

#[test]
fn an_update_can_hold_release_and_delete_a_provider_whose_hosts_are_all_in_use() {
    let users = String::from_iter((0..900).map(|k| format!("u{k} NS host-{k}.ns.d\n")));
    let text = provider(900) + &users;
    assert_eq!(Registry::of(Level::V9, &text).send(1, "hold d~"), Err(Refusal::TooMuchRewriting));
    let mut it = Registry::of(Level::NEWEST, &text);
    let delete = |hosts: std::ops::Range<usize>| {
        String::from_iter(hosts.map(|k| format!("delete host-{k}.ns.d~\n")))
    };
    let steps =
        ["hold d~", "release d~", "hold d~", &delete(0..550), &(delete(550..900) + "delete d~")];
    for lines in steps {
        assert_eq!(it.send(1, lines), Ok(()), "{}", &lines[..7]);
        if lines == "hold d~" {
            let next = it.sign(1, "add other~ 60 NS a.");
            crate::execution::run(&mut it.log, &[&next]);
            assert_eq!(crate::execution::outcome(&it.log, &next), None, "it pays in time");
        }
        it.log.idle(1_000);
    }
    assert!(!crate::execution::exists(&it.log, "d"));
}

#[test]
fn a_delegation_can_be_deleted_however_much_held_glue_goes_with_it() {
    let hosts = Vec::from_iter((0..26).map(|k| format!("{}h{k}.d", "a.".repeat(100))));
    let lines =
        hosts.iter().zip(0..).map(|(it, k)| format!("{it} A 192.0.2.1\nu{} NS {it}\n", k % 2));
    let text = format!("d NS a.\n{}", String::from_iter(lines));
    let all = String::from_iter(hosts.iter().map(|it| format!("delete {it}~\n")));
    for (level, outcome) in [(Level::V9, Err(Refusal::TooMuchRewriting)), (Level::NEWEST, Ok(()))] {
        let mut it = Registry::of(level, &text);
        it.order(Verb::Hold, &["d"]).unwrap();
        assert_eq!(it.send(1, "delete u0~"), outcome);
        it.log.idle(1_000);
        assert_eq!(it.send(1, &all), outcome);
    }
}

#[test]
fn a_provider_cannot_pass_its_number_of_records_by_giving_up_bytes() {
    let long = format!("{}.d", "x".repeat(60));
    let text = format!("{}{long} A 192.0.2.1\n", provider(1_365));
    let swap = |count| {
        let new = (1..=count).map(|n| format!("\nadd n.d~ 60 A 192.0.2.{n}"));
        format!("delete {long}~{}", String::from_iter(new))
    };
    let mut it = Registry::of(Level::NEWEST, &text);
    assert_eq!(it.send(1, &swap(2)), Err(Refusal::Unprovable));
    it.log.idle(1_000);
    assert_eq!(it.send(1, &swap(1)), Ok(()));

    let mut old = Registry::of(Level::V9, &text);
    assert_eq!(old.send(1, &swap(3)), Ok(()));
    raise(&mut old.log);
    old.log.idle(1_000);
    assert_eq!(old.send(1, "delete n.d~ A 192.0.2.1"), Ok(()));
}

#[test]
fn a_name_of_the_registrys_lists_none_of_the_registered_names_below_it() {
    let hosts = |it: &Registry| {
        let books = &it.log.state().books;
        let all = undelegated::owned_in(books);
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
fn a_move_with_an_escaped_capital_is_refused() {
    let mut it = Registry::of(Level::V7, "ink NS a.\n");
    assert_eq!(preview(&it.log, &give("\\073nk.quill.", "r2")), Err(Objection::Invalid));
    raise(&mut it.log);
    assert_eq!(order(&mut it.log, give("\\073nk.quill.", "r2")), Err(Objection::Invalid));
    assert_eq!(it.log.state().delegations(), Some(1));
}

#[test]
fn a_checked_move_of_a_reserved_name_is_refused_once_the_name_has_an_owner() {
    let (mut it, action) = (Registry::of(Level::NEWEST, ""), give("vip.quill.", "r1"));
    it.order(Verb::Reserve, &["vip"]).unwrap();
    let prior = Preview::of(&it.log.cluster, it.log.state(), action.clone()).prior.unwrap();
    let checked = Action::IfUnchanged { prior, order: action.into() };
    order(&mut it.log, checked.clone()).unwrap();
    assert_eq!(order(&mut it.log, checked), Err(Objection::Changed));
}

#[test]
fn a_list_that_is_given_to_nobody_may_be_repeated() {
    let mut it = Registry::of(Level::NEWEST, "a TXT t\nd NS a.\n");
    set(&mut it.log, "a.quill.", "TXT", &[]).unwrap();
    assert_eq!(
        ["a", "a", "d"].map(|name| it.order(Verb::Disown, &[name]).is_ok()),
        [true, true, false]
    );
}

#[test]
fn an_old_limit_does_not_bring_back_the_brakes_warning() {
    let mut it = Registry::of(Level::NEWEST, "d NS a.\n");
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

/// Bug 1003.
#[test]
fn a_registrar_cannot_fill_the_history_with_names_that_do_not_exist() {
    let mut it = Registry::of(Level::NEWEST, "ink NS a.\n");
    it.send(1, "delete absent~").unwrap();
    let history = septet_ledger::history::History::of(it.log.state(), &name("absent.quill."));
    assert_eq!(history.events, []);
}

/// Bug 1041.
#[test]
fn an_order_sets_records_at_a_name_with_any_bytes() {
    let mut it = Registry::of(Level::NEWEST, "");
    for text in ["a\\059b.quill.", "a\\034b.quill.", "a\\040b.quill.", "\\036a.quill."] {
        assert_eq!(set(&mut it.log, text, "A", &["192.0.2.1"]), Ok(()), "{text}");
        let zone = Draft::new(name("quill."), it.log.state().zone.clone());
        assert!(zone.leaf(name(text).as_slice()).is_some());
    }
}
