//! Names that have an owner and no delegation.

use crate::{
    execution::{exists, name, outcome, run, signed, validity},
    operators::{order, set},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use septet_client::script;
use septet_ledger::{
    Level, Outcome,
    operators::{Action, Decision, Objection},
    testing::Log,
    undelegated,
    update::Refusal,
};
use septet_zone::{Draft, Leaf, Name, Owner, Place, undelegated::Undelegated};

/// An update of r1's. Each line is `add RECORD` or `delete NAME`.
fn send(log: &mut Log, lines: &[&str]) -> Outcome {
    let mut message = (log.blocks.len() as u16).to_be_bytes().to_vec();
    message.extend([0x28, 0, 0, 1, 0, 0, 0, lines.len() as u8, 0, 0]);
    message.extend(b"\x05quill\0\0\x06\0\x01");
    for (verb, rest) in lines.iter().map(|line| line.split_once(' ').unwrap()) {
        if verb == "delete" {
            message.extend([name(rest).as_slice(), b"\0\xff\0\xff\0\0\0\0\0\0"].concat());
            continue;
        }
        let it = script::record(rest).unwrap();
        message.extend([it.name.as_slice(), &it.rtype.to_int().to_be_bytes(), &[0, 1]].concat());
        message.extend([&it.ttl.to_be_bytes(), &[0, it.rdata.len() as u8][..], &it.rdata].concat());
    }
    let update = signed(message, validity(log, -10, 60));
    run(log, &[&update]);
    outcome(log, &update).unwrap()
}

fn delegate(log: &mut Log, name: &str) -> Outcome {
    send(log, &[&format!("add {name} 60 NS ns.example.")])
}

fn give(log: &mut Log, name: &str, to: Option<&str>) -> Decision {
    order(log, Action::Move { delegation: name.into(), to: to.map(Into::into) })
}

fn disown(log: &mut Log, name: &str) -> Decision {
    order(log, Action::Disown { name: name.into() })
}

fn find(log: &Log, at: &str) -> Place {
    Draft::new(name("quill."), log.state().zone.clone()).find(&name(at))
}

fn all(log: &Log) -> Vec<Undelegated> {
    let books = &log.state().books;
    undelegated::owned_in(books)
}

#[test]
fn a_name_of_the_registrys_stays_so_without_records() {
    let mut log = Log::serving(1, 1);
    give(&mut log, "d0.quill.", None).unwrap();
    set(&mut log, "d0.quill.", "NS", &[]).unwrap();
    for name in ["www.quill.", "a.b.quill."] {
        set(&mut log, name, "TXT", &["text"]).unwrap();
        set(&mut log, name, "TXT", &[]).unwrap();
    }
    assert_eq!(log.state().zone.len(), 2, "only the apex and the seal are in the chain");
    let tried = ["d0.quill.", "www.quill.", "b.quill."].map(|it| delegate(&mut log, it).err());
    assert_eq!(
        tried,
        [Refusal::RegistryName, Refusal::RegistryName, Refusal::AboveOtherNames].map(Some)
    );
}

#[test]
fn a_name_of_the_registrys_with_others_below_it_stays_so_too() {
    let mut log = Log::serving(1, 0);
    delegate(&mut log, "x.co.quill.").unwrap();
    set(&mut log, "co.quill.", "TXT", &["text"]).unwrap();
    set(&mut log, "co.quill.", "TXT", &[]).unwrap();
    assert_eq!(delegate(&mut log, "y.co.quill."), Err(Refusal::RegistryName));
    assert_eq!(set(&mut log, "co.quill.", "NS", &["ns.example."]), Err(Objection::NotDelegable));
    assert_eq!(give(&mut log, "co.quill.", Some("r1")), Err(Objection::NotDelegable));
    send(&mut log, &["delete x.co.quill."]).unwrap();
    assert_eq!(delegate(&mut log, "co.quill."), Err(Refusal::RegistryName));

    set(&mut log, "z.co.quill.", "NS", &["ns.example."]).unwrap();
    disown(&mut log, "co.quill.").unwrap();
    delegate(&mut log, "y.co.quill.").unwrap();
}

#[test]
fn orphan_glue_at_a_name_itself_does_not_block_it() {
    let mut log = Log::serving_at(Level::V6, 1, 1);
    set(&mut log, "held.quill.", "A", &["192.0.2.1"]).unwrap();
    send(&mut log, &["add d0.quill. 60 NS held.quill."]).unwrap();
    log.raise();
    give(&mut log, "held.quill.", Some("r1")).unwrap();
    delegate(&mut log, "held.quill.").unwrap();
}

#[test]
fn glue_outlasts_its_delegation_and_returns_to_it() {
    let mut log = Log::serving(1, 1);
    send(&mut log, &["add ns1.d0.quill. 70 A 192.0.2.1", "add d0.quill. 80 AAAA ::1"]).unwrap();
    let before = find(&log, "d0.quill.");
    give(&mut log, "d0.quill.", None).unwrap();
    set(&mut log, "d0.quill.", "NS", &[]).unwrap();
    assert!(matches!(find(&log, "ns1.d0.quill."), Place::Registry(it) if it[0].ttl == 70));
    assert_eq!(send(&mut log, &["delete ns1.d0.quill."]), Err(Refusal::RegistryName));
    assert_eq!(disown(&mut log, "d0.quill."), Err(Objection::NotUndelegated));

    give(&mut log, "d0.quill.", Some("r1")).unwrap();
    assert_eq!(set(&mut log, "ns1.d0.quill.", "A", &[]), Err(Objection::NotTheRegistrys));
    assert_eq!(send(&mut log, &["add ns2.d0.quill. 60 A 192.0.2.2"]), Err(Refusal::WithoutNs));
    delegate(&mut log, "d0.quill.").unwrap();
    assert_eq!((find(&log, "d0.quill."), all(&log), log.state().zone.len()), (before, vec![], 3));
}

#[test]
fn a_name_that_is_disowned_is_free_and_so_are_those_above_it() {
    let mut log = Log::serving(1, 0);
    set(&mut log, "a.b.quill.", "NS", &["ns.example."]).unwrap();
    set(&mut log, "a.b.quill.", "NS", &[]).unwrap();
    assert_eq!(set(&mut log, "b.quill.", "NS", &["ns.example."]), Err(Objection::NotDelegable));
    disown(&mut log, "a.b.quill.").unwrap();
    delegate(&mut log, "b.quill.").unwrap();
}

#[test]
fn orphan_glue_of_an_older_cluster_can_be_delegated_once_the_level_is_raised() {
    let mut log = Log::serving_at(Level::V6, 1, 1);
    set(&mut log, "ns1.held.quill.", "A", &["192.0.2.1"]).unwrap();
    set(&mut log, "www.co.quill.", "A", &["192.0.2.1"]).unwrap();
    send(&mut log, &["add d0.quill. 60 NS ns1.held.quill."]).unwrap();
    assert_eq!(give(&mut log, "held.quill.", Some("r1")), Err(Objection::NoSuchDelegation));
    log.raise();
    assert_eq!(delegate(&mut log, "held.quill."), Err(Refusal::RegistryName));
    give(&mut log, "held.quill.", Some("r1")).unwrap();
    delegate(&mut log, "held.quill.").unwrap();
    delegate(&mut log, "shop.co.quill.").unwrap();
    let Place::Delegation { delegation, .. } = find(&log, "ns1.held.quill.") else { panic!() };
    assert_eq!(delegation.records.len(), 2);
}

#[test]
fn no_order_signs_what_other_servers_would_not_load() {
    let mut log = Log::serving(1, 0);
    let lacks_address = Err(Objection::ServerWithoutAddress);
    assert_eq!(set(&mut log, "quill.", "NS", &["a.nic.quill."]), lacks_address);
    set(&mut log, "a.nic.quill.", "A", &["192.0.2.1"]).unwrap();
    set(&mut log, "quill.", "NS", &["a.nic.quill."]).unwrap();
    assert_eq!(set(&mut log, "a.nic.quill.", "A", &[]), lacks_address);
    assert!(exists(&log, "a.nic") && all(&log).is_empty());
    assert_eq!(set(&mut log, "x.quill.", "SSHFP", &["1 1 abcd"]), Err(Objection::Invalid));
}

#[test]
fn random_orders_and_updates_keep_the_zone_and_the_owners_consistent() {
    const NAMES: [&str; 5] =
        ["a.quill.", "b.a.quill.", "c.a.quill.", "d.b.a.quill.", "e.d.b.a.quill."];
    for seed in 0..8 {
        let (mut log, mut rng) = (Log::serving(seed, 0), Xoshiro256PlusPlus::seed_from_u64(seed));
        // Each name that got its entry by losing its records, with each host that it then had.
        let mut unlisted = Vec::new();
        for _ in 0..250 {
            let (at, before) = (NAMES[rng.random_range(0..NAMES.len())], all(&log));
            let (log, step) = (&mut log, rng.random_range(0..13));
            match step {
                0 => _ = delegate(log, at),
                1 => _ = send(log, &[&format!("add {at} 60 A 192.0.2.2")]),
                2 => _ = send(log, &[&format!("delete {at}")]),
                3 => _ = set(log, at, "NS", &["ns.example."]),
                4 => _ = set(log, at, "A", &["192.0.2.1"]),
                5 if seed % 2 == 0 => _ = set(log, at, "TXT", &["text"]),
                5..10 => _ = set(log, at, ["NS", "A", "TXT"][step % 3], &[]),
                10 => _ = give(log, at, None),
                11 => _ = give(log, at, Some("r1")),
                _ => _ = disown(log, at),
            }
            let after = all(log);
            let is_kept = |old: &Undelegated| {
                after.iter().any(|it| (&it.name, it.owner) == (&old.name, old.owner))
            };
            assert!(
                step > 2 || before.iter().filter(|it| it.owner == Owner::REGISTRY).all(is_kept)
            );
            let has_entry = |all: &[Undelegated], top: &Name| all.iter().any(|it| it.name == *top);
            if matches!(step, 5 | 7 | 8) && !has_entry(&before, &name(at)) {
                let hosts = NAMES.iter().filter(|it| find(log, it) != Place::Absent);
                unlisted.extend(hosts.map(|host| (name(at), name(host))));
            }
            if step == 12 && !has_entry(&after, &name(at)) {
                // The names above a disowned one do not take over its hosts.
                for host in before.iter().filter(|it| it.name == name(at)).flat_map(|it| &it.hosts)
                {
                    unlisted.extend(after.iter().map(|top| (top.name.clone(), host.clone())));
                }
            }
            unlisted.retain(|(top, _)| has_entry(&after, top));
            check_leaves(log, &after, &unlisted);
        }
    }
}

fn check_leaves(log: &Log, undelegated: &[Undelegated], unlisted: &[(Name, Name)]) {
    let leaves = log.state().zone.iter().map(|(_, value)| Leaf::new(value));
    let leaves = Vec::from_iter(
        leaves.map(|it| (Name::from_octets(it.name().to_vec().into()).unwrap(), it)),
    );
    for (name, leaf) in &leaves {
        let children = leaves.iter().filter(|(it, _)| it.parent().as_ref() == Some(name)).count();
        assert_eq!(leaf.children() as usize, children, "{name}");
        assert!(if children == 0 { !leaf.is_empty_non_terminal() } else { !leaf.is_delegation() });
        assert!(leaf.is_delegation() || leaf.rrsets().all(|it| it.signature().is_some()));
        let mut lists = Vec::from_iter(undelegated.iter().filter(|it| name.ends_with(&it.name)));
        lists.sort_by_key(|it| std::cmp::Reverse(it.name.len()));
        let others = lists.split_off(lists.len().min(usize::from(!leaf.is_delegation())));
        assert!(others.iter().all(|it| !it.hosts.contains(name)), "{name}");
        for above in lists {
            let is_older = above.owner == Owner::REGISTRY
                && unlisted.contains(&(above.name.clone(), name.clone()));
            assert!(
                leaf.is_empty_non_terminal() || above.hosts.contains(name) || is_older,
                "{name}"
            );
        }
        assert!(!leaf.is_delegation() || undelegated.iter().all(|it| !it.name.ends_with(name)));
    }
}
