//! Labels that look like NSEC3 hashes, and those that are one.

use crate::{
    execution::{exists, name, outcome, run},
    operators::set,
    raise::raise,
    registry::Registry,
};
use septet_ledger::{
    Level, Role,
    history::History,
    operators::{NameObjection, Objection, Verb},
    update::Refusal,
};
use septet_zone::{Fact, names, nsec3};

const PLUMBER: &str = "thebestplumbersinsanfranciscoinc";
const BACKEND: usize = 3;

pub fn hash_of(label: &str) -> [u8; 20] {
    nsec3::hash(name(&format!("{label}.quill.")).as_slice())
}

pub fn look_alike(label: &str) -> String {
    String::from_utf8(nsec3::label(&hash_of(label))[1..].into()).unwrap()
}

fn registry(delegations: &str) -> Registry {
    let mut it = Registry::of(Level::NEWEST, delegations);
    it.set_role("r3", Role::Backend);
    it
}

fn is_delegated(it: &Registry, label: &str) -> bool {
    it.log
        .state()
        .zone
        .get(&hash_of(label))
        .is_some_and(|it| septet_zone::Leaf::new(it).is_delegation())
}

#[test]
fn only_the_label_just_below_the_origin_imitates_a_hash() {
    let hash = look_alike("ink");
    let imitated = |label: String| {
        names::imitated_hash(name(&format!("{label}.quill.")).as_slice(), b"\x05quill\0")
    };
    assert_eq!([hash.clone(), format!("ns.{hash}")].map(imitated), [Some(hash_of("ink")); 2]);
    let others = [format!("{hash}.co"), format!("w{}", &hash[1..]), format!("a.{}", &hash[2..])];
    assert_eq!(others.map(imitated), [None; 3]);
}

#[test]
fn a_look_alike_comes_from_the_registry_and_its_registrar_changes_it() {
    let create = format!("add {PLUMBER}~ 60 NS a.");
    let from_backend = |it: &mut Registry| {
        it.send(BACKEND, &create).unwrap();
        it.send(BACKEND, &format!("transfer {PLUMBER}~ r1")).unwrap();
    };
    let from_operators = |it: &mut Registry| {
        for verb in [Verb::Reserve, Verb::Move { to: Some("r1".into()) }, Verb::Unreserve] {
            it.order(verb, &[PLUMBER]).unwrap();
        }
        it.send(1, &create).unwrap();
    };
    type Bring<'a> = &'a dyn Fn(&mut Registry);
    let ways: [(&str, Bring); 3] =
        [(&format!("{PLUMBER} NS a.\n"), &|_| {}), ("", &from_backend), ("", &from_operators)];
    for (imported, bring) in ways {
        let mut it = registry(imported);
        bring(&mut it);
        let glue = format!("add {PLUMBER}~ 60 NS ns.{PLUMBER}~\nadd ns.{PLUMBER}~ 60 A 192.0.2.1");
        for lines in [glue, format!("hold {PLUMBER}~"), format!("release {PLUMBER}~")] {
            it.send(1, &lines).unwrap();
        }
        assert!(is_delegated(&it, PLUMBER));
        it.send(1, &format!("delete {PLUMBER}~\ndelete ns.{PLUMBER}~")).unwrap();
        assert_eq!(it.send(1, &create), Err(Refusal::NameLikeHash));
        set(&mut it.log, &format!("{PLUMBER}.quill."), "TXT", &["t"]).unwrap();
    }
}

#[test]
fn the_hash_of_a_name_in_the_zone_is_refused() {
    let mut it = registry("ink NS a.\npen.co NS a.\n");
    for hash in ["ink", "co", "_seal"].map(look_alike) {
        for cut in [&hash, &format!("below.{hash}")] {
            assert_eq!(
                it.send(BACKEND, &format!("add {cut}~ 60 NS a.")),
                Err(Refusal::NameLikeHash)
            );
        }
        assert_eq!(
            set(&mut it.log, &format!("{hash}.quill."), "NS", &["a."]),
            Err(Objection::NotDelegable)
        );
    }
}

#[test]
fn a_look_alike_that_came_first_is_on_hold_for_as_long_as_the_name_is_there() {
    let hash = look_alike("ink");
    let mut it = registry(&format!("{hash} NS a.\n"));
    it.send(2, "add ink~ 60 NS a.").unwrap();
    assert!(is_delegated(&it, "ink") && !exists(&it.log, &hash));
    let events = History::of(it.log.state(), &name(&format!("{hash}.quill."))).events;
    assert!(events.iter().map(|event| &event.what).eq(["held (operators)"]), "{events:?}");
    assert_eq!(it.send(BACKEND, &format!("release {hash}~")), Err(Refusal::HeldByOthers));
    let refused = Err(Objection::OfName { index: 0, why: NameObjection::NotDelegable });
    assert_eq!(it.order(Verb::Release, &[&hash]), refused);

    it.send(2, "delete ink~").unwrap();
    it.order(Verb::Release, &[&hash]).unwrap();
    it.send(1, &format!("hold {hash}~")).unwrap();
    it.send(2, "add ink~ 60 NS a.").unwrap();
    assert_eq!(it.send(1, &format!("release {hash}~")), Err(Refusal::NameLikeHash));
}

#[test]
fn a_look_alike_gives_way_in_an_import_and_in_the_same_update() {
    let hash = look_alike("ink");
    let imported = registry(&format!("{hash} NS a.\nink NS a.\n"));
    let mut updated = registry("");
    updated.send(BACKEND, &format!("add {hash}~ 60 NS a.\nadd ink~ 60 NS a.")).unwrap();
    for it in [imported, updated] {
        assert!(is_delegated(&it, "ink") && !exists(&it.log, &hash));
        assert_eq!(it.log.state().delegations(), Some(1));
    }
}

/// The hold of the first turns its glue into a name, whose hash the second has taken.
#[test]
fn a_hold_keeps_used_glue_and_leads_to_further_holds_which_an_outage_doubts() {
    let first = look_alike("ink");
    let second = look_alike(&format!("ns.{first}"));
    let mut it = registry(&format!(
        "{first} NS ns.{first}\nns.{first} A 192.0.2.1\nuser NS ns.{first}\n{second} NS a.\n"
    ));
    let (before, update) = (it.log.state().clone(), it.sign(2, "add ink~ 60 NS a."));
    let block = septet_ledger::Block { updates: vec![update.clone()], ..Default::default() };
    run(&mut it.log, &[&update]);
    assert_eq!(outcome(&it.log, &update), Some(Ok(())));
    assert!(exists(&it.log, &format!("ns.{first}")) && is_delegated(&it, "user"));
    assert!(!is_delegated(&it, &first) && !is_delegated(&it, &second));

    let reach = before.reach_of(&it.log.cluster, [&block]).unwrap();
    for label in [&first, &second, &format!("ns.{first}")] {
        assert!(reach.contains(&Fact::Records(hash_of(label))), "{label}");
    }
}

/// 40 used hosts of 60 labels take five times the allowance.
#[test]
fn the_glue_of_a_costly_hold_follows_within_seconds_and_an_outage_doubts_it() {
    let cut = look_alike("ink");
    let hosts = Vec::from_iter((0..40).map(|k| format!("{}h{k}.{cut}", "a.".repeat(58))));
    let lines = hosts.iter().enumerate().map(|(k, it)| format!("{it} A 192.0.2.1\nu{k} NS {it}\n"));
    let text = format!("{cut} NS a.\n{}", String::from_iter(lines));
    let served = |it: &Registry| hosts.iter().filter(|host| exists(&it.log, host)).count();
    let [mut old, mut it] = [Level::V9, Level::NEWEST].map(|level| Registry::of(level, &text));
    for it in [&mut old, &mut it] {
        it.send(2, "add ink~ 60 NS a.").unwrap();
        assert!(is_delegated(it, "ink") && !is_delegated(it, &cut));
    }
    assert_eq!([served(&old), served(&it)], [40, 9]);

    let reach = it.log.state().reach_of(&it.log.cluster, []).unwrap();
    let doubted = hosts.iter().filter(|host| reach.contains(&Fact::Records(hash_of(host))));
    assert_eq!(doubted.count(), 31);
    // Neither an order nor the name's registrar can have the rest written for nothing.
    it.order(Verb::Move { to: Some("r2".into()) }, &[&cut]).unwrap();
    it.send(2, &format!("add {cut}~ 60 NS b.")).unwrap();
    assert!(served(&it) < 13);
    (0..4).for_each(|_| drop(it.log.append(|block| block.sign_more = true)));
    assert_eq!(served(&it), 40);
    assert_eq!(it.log.state().reach_of(&it.log.cluster, []), Some(Vec::new()));
}

/// A registry whose queue has most of these deep hosts. The look-alike of `pen` has a plain one.
fn with_queued_glue() -> (Registry, Vec<String>) {
    let (cut, plain) = (look_alike("ink"), look_alike("pen"));
    let hosts = Vec::from_iter((0..50).map(|k| format!("{}h{k}.{cut}", "a.".repeat(100))));
    let lines = hosts.iter().enumerate().map(|(k, it)| format!("{it} A 192.0.2.1\nu{k} NS {it}\n"));
    let text = format!("{cut} NS a.\n{plain} NS a.\nns.{plain} A 192.0.2.1\nu NS ns.{plain}\n");
    let mut it = Registry::of(Level::NEWEST, &(text + &String::from_iter(lines)));
    it.send(2, "add ink~ 60 NS a.").unwrap();
    (it, hosts)
}

#[test]
fn blocks_that_a_full_site_votes_for_serve_no_queued_glue() {
    let (mut it, hosts) = with_queued_glue();
    let served = |it: &Registry| hosts.iter().filter(|host| exists(&it.log, host)).count();
    let before = served(&it);
    (0..4).for_each(|_| drop(it.log.idle(300)));
    it.send(2, "delete ink~").unwrap();
    assert!(served(&it) == before && it.log.state().has_queued_glue());
    (0..10).for_each(|_| drop(it.log.append(|block| block.sign_more = true)));
    assert!(served(&it) == hosts.len() && !it.log.state().has_queued_glue());
}

#[test]
fn a_plain_host_does_not_wait_behind_deep_ones() {
    let (mut it, _) = with_queued_glue();
    it.log.idle(300);
    it.log.append(|block| block.sign_more = true);
    it.send(2, "add pen~ 60 NS a.").unwrap();
    assert!(exists(&it.log, &format!("ns.{}", look_alike("pen"))));
}

#[test]
fn a_saved_change_of_a_queued_host_is_served_at_once() {
    let (mut it, hosts) = with_queued_glue();
    it.order(Verb::Move { to: Some("r2".into()) }, &[&look_alike("ink")]).unwrap();
    let waiting = |it: &Registry| Vec::from_iter(hosts.iter().filter(|h| !exists(&it.log, h)));
    let before = waiting(&it);
    it.send(2, &format!("add {}~ 3600 AAAA 2001:db8::1", before[0])).unwrap();
    assert_eq!(waiting(&it), before[1..]);
}

/// Bug 2095.
#[test]
fn the_deletion_of_one_address_brings_no_queued_host_into_the_zone() {
    let cut = look_alike("ink");
    let hosts = Vec::from_iter((0..25).map(|k| format!("{}h{k}.{cut}", "a.".repeat(100))));
    let lines = |(k, it)| format!("{it} A 192.0.2.1\n{it} A 192.0.2.2\nu{k} NS {it}\n");
    let text = format!("{cut} NS a.\n{}", String::from_iter(hosts.iter().enumerate().map(lines)));
    let mut it = Registry::of(Level::NEWEST, &text);
    it.send(2, "add ink~ 60 NS a.").unwrap();
    it.order(Verb::Move { to: Some("r2".into()) }, &[&cut]).unwrap();
    let waiting = |it: &Registry| Vec::from_iter(hosts.iter().filter(|h| !exists(&it.log, h)));
    let before = waiting(&it);
    it.send(2, &format!("delete {}~ A 192.0.2.2", before[0])).unwrap();
    assert_eq!(waiting(&it), before);
    (0..10).for_each(|_| drop(it.log.append(|block| block.sign_more = true)));
    assert!(waiting(&it).is_empty());
}

#[test]
fn stored_blocks_of_old_levels_refuse_every_look_alike() {
    for level in [Level::V7, Level::V8] {
        let mut it = Registry::of(level, "");
        it.set_role("r3", Role::Backend);
        let create = format!("add {PLUMBER}~ 60 NS a.");
        assert_eq!(it.send(BACKEND, &create), Err(Refusal::NameLikeHash));
        let ordered = set(&mut it.log, &format!("{PLUMBER}.quill."), "TXT", &["t"]);
        assert_eq!(ordered, Err(Objection::Invalid));
        it.order(Verb::Reserve, &[PLUMBER]).unwrap();
        assert!(it.order(Verb::Move { to: None }, &[PLUMBER]).is_err());
        it.order(Verb::Unreserve, &[PLUMBER]).unwrap();
        raise(&mut it.log);
        assert_eq!(it.send(BACKEND, &create), Ok(()));
    }
}

/// A host that others use is denied until its turn in the queue. See `journal/bug-queued-glue-is-denied.md`.
#[test]
#[should_panic(expected = "a host in use is denied")]
fn known_bug_the_hosts_of_a_costly_hold_are_denied_until_their_turn() {
    let (it, hosts) = with_queued_glue();
    assert!(hosts.iter().all(|host| exists(&it.log, host)), "a host in use is denied");
}
