//! What the chain of changes says, and that outcomes and history outlast every way of coming by a state.

use crate::{
    execution::{exists, name, request, run},
    operators::{order, set},
    raise::raise,
    registry::{Registry, for_names},
};
use septet_client::{Update, script};
use septet_ledger::{
    Ledger, Level, State, Version,
    chain::{Author, Chain, Dated, Entry, NO_ARCHIVE, Part, Side},
    history::{History, LastChangesProof, Since},
    operators::{Action, Prior, Verb},
    update::Refusal,
};
use septet_zone::Owner;

fn changes(it: &Registry) -> Vec<Dated> {
    let chain = Chain::of(&it.log.state().books);
    chain.changes(chain.open_volume(), None, NO_ARCHIVE).unwrap()
}

fn side(owner: Option<u32>, records: &[&str]) -> Side {
    let record = |text: &&str| script::record(&text.replace('~', ".quill.")).unwrap();
    Side {
        owner: owner.map(Owner),
        records: records.iter().map(record).collect(),
        ..Side::default()
    }
}

#[test]
fn a_change_has_its_author_and_what_was_before_and_after() {
    let mut it = Registry::of(Level::NEWEST, "ink NS ns.ink\nns.ink A 192.0.2.1\n");
    it.send(1, "add ns.ink~ 60 A 192.0.2.2").unwrap();
    it.send(2, "add pen~ 60 NS a.").unwrap();
    it.send(2, "add ink~ 60 NS a.").unwrap_err();
    it.order(Verb::Move { to: Some("r3".into()) }, &["pen"]).unwrap();
    it.order(Verb::Hold, &["ink", "absent"]).unwrap_err();
    it.order(Verb::Hold, &["pen"]).unwrap();
    set(&mut it.log, "nic.quill.", "A", &["192.0.2.9"]).unwrap();
    it.send(1, "delete ink~\ndelete ns.ink~").unwrap();

    let (one, two, ns) = ("ns.ink~ 60 A 192.0.2.1", "ns.ink~ 60 A 192.0.2.2", "ink~ 60 NS ns.ink~");
    let mut held = side(Some(3), &[]);
    held.marks.holds = held.marks.holds.with(septet_zone::marks::Holder::Operators);
    let mut all = changes(&it);
    // Its TTL is the helper's choice.
    all[4].entry.after.records[0].ttl = 60;
    let expected = [
        ("ink", Some(1), side(Some(1), &[one]), side(Some(1), &[one, two])),
        ("pen", Some(2), side(None, &[]), side(Some(2), &["pen~ 60 NS a."])),
        ("pen", None, side(Some(2), &[]), side(Some(3), &[])),
        ("pen", None, side(Some(3), &[]), held),
        ("nic", None, side(None, &[]), side(None, &["nic~ 60 A 192.0.2.9"])),
        ("ink", Some(1), side(Some(1), &[one, two, ns]), side(None, &[])),
    ];
    assert_eq!(all.len(), expected.len());
    assert_eq!(all[5].time_ms, it.log.state().progress.time_ms);
    for (Dated { entry, .. }, (label, by, before, after)) in all.into_iter().zip(expected) {
        let registrar = if let Author::Registrar(Owner(it)) = entry.by { Some(it) } else { None };
        let expected = (name(&format!("{label}.quill.")), by, before, after);
        assert_eq!((entry.name, registrar, entry.before, entry.after), expected);
    }
}

#[test]
fn an_order_that_frees_a_name_lists_no_record_below_it_as_deleted() {
    for (level, times_in_links) in [(Level::V9, 2), (Level::NEWEST, 1)] {
        let mut it = Registry::of(level, "co TXT x\na.co NS a.\n");
        let set = |name: &str, rtype: &str, data: Option<&str>| {
            let data = data.into_iter().map(String::from).collect();
            Action::SetRecords { name: name.into(), rtype: rtype.into(), ttl: 60, data }
        };
        for (action, counts_at_level_9) in [
            (set("co.quill.", "TXT", None), 4),
            (set("www.co.quill.", "A", Some("192.0.2.7")), 5),
            (for_names(Verb::Disown, &["co"]), 2),
        ] {
            let mut action = action.bound(&it.log.cluster, it.log.state());
            // A preview binds an order for the newest level. Level 9 took fewer counts, all zero here.
            if let Action::IfUnchanged { prior: Prior::Counted { orders, .. }, .. } = &mut action
                && level == Level::V9
            {
                let counts = borsh::to_vec(&vec![0u64; counts_at_level_9]).unwrap();
                *orders = blake3::derive_key("septet 1 order counts", &counts);
            }
            order(&mut it.log, action).unwrap();
        }
        assert!(exists(&it.log, "www.co"));
        let Entry { before, after, .. } = changes(&it).pop().unwrap().entry;
        assert!(before.owner.is_some() && after.owner.is_none());
        assert_eq!(before.records, after.records, "a served record is listed as deleted");
        let chain = Chain::of(&it.log.state().books);
        let links = chain.part(chain.open_volume(), Part::Links, NO_ARCHIVE).unwrap();
        assert_eq!(links.windows(4).filter(|it| *it == [192, 0, 2, 7]).count(), times_in_links);
    }
}

fn loaded(it: &Registry) -> State {
    let (version, cluster) = (&it.log.versions.last().unwrap().0, &it.log.cluster);
    let tries = [version.state().zone.clone(), version.state().books.clone()];
    Version::verify(cluster, tries, version.seal().clone()).unwrap().state().clone()
}

#[test]
fn a_replay_is_void_and_has_its_outcome_after_a_raise_a_load_steps_or_a_new_founding() {
    for level in [Level::V6, Level::V8, Level::NEWEST] {
        let mut it = Registry::of(level, "ink NS a.\n");
        let (first, mut sent) = (it.log.versions.len(), Vec::new());
        for number in 0..40 {
            if number == 20 && level.is_old() {
                raise(&mut it.log);
            }
            let [add, refused] = [format!("add n{number}~ 60 NS a."), "nxdomain ink~".into()]
                .map(|lines| it.sign(1, &lines));
            let delete = it.sign(1, &format!("delete n{number}~"));
            run(&mut it.log, &[&add, &refused, &delete, &add]);
            sent.extend([(add, Ok(())), (refused, Err(Refusal::NameInUse))]);
            it.log.time_ms += 300;
        }
        let start = it.log.versions[first - 1].0.state().clone();
        let followed = it.log.versions[first..].iter().fold(start, |state, (_, step)| {
            state.follow(&it.log.cluster, step).unwrap().state().clone()
        });
        let mut heir = it.log.successor();
        heir.sign_zone();
        let updates = Vec::from_iter(sent.iter().map(|it| it.0.clone()));
        for state in [it.log.state(), &followed, &loaded(&it), heir.state()] {
            assert!(sent.iter().all(|it| state.outcome(&request(&it.0)) == Some(it.1)));
        }
        for state in [&followed, &loaded(&it)] {
            let block = septet_ledger::Block {
                epoch: state.progress.epoch,
                height: state.height() + 1,
                parent: state.progress.digest,
                time_ms: it.log.time_ms,
                updates: updates.clone(),
                ..Default::default()
            };
            let rehearsal =
                Ledger::new(it.log.cluster.clone(), state).rehearse(&block, [1; 32], |_| None);
            assert!(rehearsal.changes().is_none_or(|(facts, _)| facts.is_empty()));
        }
        for log in [&mut it.log, &mut heir] {
            let executed = log.append(|block| block.updates = updates.clone());
            assert!(executed.is_none_or(|it| it.decided.is_empty()) && !exists(log, "n3"));
        }
        it.log.idle(700_000);
        assert_eq!(it.log.state().usage(Owner(1)).outcomes, 0, "old and new ones are forgotten");
        assert!(sent.iter().all(|sent| it.log.state().is_below_replay_floor(&request(&sent.0))));
    }
}

#[test]
fn the_history_and_the_count_go_on_across_the_raise() {
    let mut it = Registry::of(Level::V8, "ink NS a.\npen NS a.\nnib NS a.\n");
    it.send(1, "add ink~ 60 NS b.").unwrap();
    it.send(1, "add pen~ 60 NS b.").unwrap();
    raise(&mut it.log);
    it.send(1, "hold ink~").unwrap();
    let events = History::of(it.log.state(), &name("ink.quill.")).events;
    assert!(
        events.iter().map(|it| &it.what).eq(["changed", "held (registrar)"]) && events.is_sorted()
    );

    let version = &it.log.versions.last().unwrap().0;
    let proven = LastChangesProof::of(version).verify(&name("quill."), &version.key()).unwrap();
    assert_eq!(proven.stamp().changes, 3);
    for (label, changes, has_changed) in [
        ("ink", 2, true),
        ("ink", 3, false),
        ("pen", 1, true),
        ("pen", 2, false),
        ("nib", 0, false),
    ] {
        let name = name(&format!("{label}.quill."));
        let verdict = proven.has_changed(&name, Since { changes, time_s: u64::MAX });
        let mut update = Update::new(&crate::execution::name("quill."));
        let outcome = it.send_update(1, update.require_untouched(&name, changes, Owner(1)));
        assert_eq!(
            (verdict, outcome.is_err()),
            (Some(has_changed), has_changed),
            "{label} {changes}"
        );
    }
}

#[test]
fn no_byte_of_a_proof_can_be_changed_to_hide_a_change() {
    let mut it = Registry::of(Level::NEWEST, "ink NS a.\n");
    it.send(1, "add ink~ 60 NS b.").unwrap();
    let version = &it.log.versions.last().unwrap().0;
    let bytes = borsh::to_vec(&LastChangesProof::of(version)).unwrap();
    let verdict = |bytes: &[u8]| {
        let proof: LastChangesProof = borsh::from_slice(bytes).ok()?;
        let proven = proof.verify(&name("quill."), &version.key())?;
        Some(proven.has_changed(&name("ink.quill."), Since { changes: 0, time_s: u64::MAX }))
    };
    assert_eq!(verdict(&bytes), Some(Some(true)));
    for at in 0..bytes.len() {
        let mut lie = bytes.clone();
        lie[at] ^= 1;
        assert!(verdict(&lie).is_none_or(|it| it == Some(true)), "{at}");
    }
}

#[test]
fn a_history_has_the_last_changes_and_repeated_updates_push_none_out() {
    let mut it = Registry::of(Level::NEWEST, "ink NS a.\n");
    let history = |it: &Registry| History::of(it.log.state(), &name("ink.quill."));
    it.send(1, "add ink~ 60 NS b.").unwrap();
    (0..20).for_each(|_| it.send(1, "add ink~ 60 NS b.").unwrap());
    assert!(history(&it).events.iter().map(|it| &it.what).eq(["changed", "confirmed"]));
    assert_eq!(history(&it).since_s, 0);
    (0..20).for_each(|ttl| it.send(1, &format!("add ink~ {ttl} NS b.")).unwrap());
    let History { since_s, events, .. } = history(&it);
    assert!(since_s > 0 && events.iter().map(|it| &it.what).eq(["changed"; 16]), "{events:?}");
}
