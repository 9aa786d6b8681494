//! Random imports, updates and orders on a few nested names. Nothing may panic, the books must agree
//! with the zone, no record may lie below a delegation, and the export must import.

use super::{
    backups::{flaws_of_backup, restored},
    *,
};
use domain::base::iana::Rtype;
use rand::seq::IndexedRandom;
use septet_ledger::operators::Preview;
use septet_zone::{Draft, Leaf, loadable, names::suffixes};

/// Deep names of one branch are drawn most often.
const NAMES: [&str; 9] = ["a", "a", "a", "ns.a", "ns.a", "x.ns.a", "x.ns.a", "b", "\\034\\059.b"];

fn pick<T: Clone>(rng: &mut StdRng, choices: &[T]) -> T {
    choices.choose(rng).unwrap().clone()
}

pub(super) fn set(name: &str, rtype: &str, data: &[&str]) -> Action {
    let data = data.iter().map(|it| it.to_string()).collect();
    Action::SetRecords { name: name.into(), rtype: rtype.into(), ttl: 60, data }
}

fn update(it: &mut Registry, lines: &str) {
    it.log.time_ms += 1_000;
    it.send(BACKEND, &script::parse(&format!("{lines}\nsend\n"), &origin()).unwrap());
}

/// None if the import refuses the files.
fn random_import(rng: &mut StdRng) -> Option<Registry> {
    if rng.random_bool(0.5) {
        return Some(Registry::new(Level::NEWEST, "a A 192.0.2.1\nns.a A 192.0.2.1\n"));
    }
    let mut zone = format!("{APEX}ns.a A 192.0.2.1\n{}", pick(rng, &["", "@ NS ns.a\n"]));
    let mut owners = String::from("none - reserved\n");
    for name in ["a", "b", "\\034\\059.b"] {
        zone += &pick(rng, &["", "~ NS ns.a\n", "~ NS a.\n", "~ A 192.0.2.1\n"]).replace('~', name);
        let lines = ["", "", "~ @\n", "~ r1 held\n", "~ r1 undelegated locked\n", "~ - reserved\n"];
        owners += &pick(rng, &lines).replace('~', name);
    }
    restored(&zone, &owners).ok()
}

fn random_step(it: &mut Registry, rng: &mut StdRng) {
    random_step_with(it, rng, order_if_allowed);
}

fn random_step_with(it: &mut Registry, rng: &mut StdRng, order: fn(&mut Registry, Action)) {
    let [name, other] = [(); 2].map(|()| format!("{}.quill.", pick(rng, &NAMES)));
    // On either side of the limit for one name.
    let text = format!("{} ", "x".repeat(199)).repeat(pick(rng, &[1, 56, 57]));
    let (rtype, data) =
        pick(rng, &[("NS", &other[..]), ("A", "192.0.2.1"), ("A", "192.0.2.2"), ("TXT", &text)]);
    let action = match rng.random_range(0..12) {
        0..4 => set(&name, rtype, &[data]),
        4 => set(&name, rtype, &[]),
        // An address moves down by two labels.
        5 => {
            order(it, set(&name, "A", &[]));
            set(&format!("x.ns.{name}"), "A", &["192.0.2.1"])
        }
        6 => set("quill.", "NS", &["a.", &other][..rng.random_range(1..=2)]),
        7..9 => {
            use Verb::*;
            let to = pick(rng, &[None, Some("r1".into())]);
            let verb =
                pick(rng, &[Move { to }, Hold, Release, Lock, Unlock, Reserve, Unreserve, Disown]);
            Action::ForNames { verb, names: vec![name] }
        }
        _ => {
            let lines = [
                format!("add {name} 60 NS ns.{name}\nadd ns.{name} 70 A 192.0.2.2"),
                format!("delete user.quill.\nadd user.quill. 60 NS {other}"),
                format!("delete user.quill.\nadd user.quill. 60 NS {other}"),
                format!("delete {name}\ndelete ns.{name}"),
                pick(rng, &["delete ~ NS\nadd ~ 0", "add ns.~ 9 AAAA ::1\nadd ~ 0", "delete ~"])
                    .replace('~', &name)
                    + " TXT undelegated",
                format!("{} {name}", pick(rng, &["hold", "release"])),
            ];
            return update(it, &pick(rng, &lines));
        }
    };
    order(it, action);
}

fn order_if_allowed(it: &mut Registry, action: Action) {
    let preview = Preview::of(&it.log.cluster, it.log.state(), action.clone());
    if preview.decision.is_ok() {
        it.order(action);
    }
}

/// What is wrong with the zone and the books.
fn disagreement(it: &Registry) -> Option<&'static str> {
    let (fetched, zone) = (it.fetch(), Draft::new(origin(), it.log.state().zone.clone()));
    let leaves = Vec::from_iter(zone.leaves());
    let children = |leaf: &Leaf| {
        leaves.iter().filter(|it| suffixes(it.name()).nth(1) == Some(leaf.name())).count()
    };
    let has_records =
        |name: &Name| zone.leaf(name.as_slice()).is_some_and(|it| !it.is_empty_non_terminal());
    let servers = leaves.iter().filter_map(|it| it.rrset(Rtype::NS)).flat_map(|it| it.rdatas());
    let servers = Vec::from_iter(servers);
    let mut held_glue =
        fetched.marked.iter().flat_map(|it| &it.records).filter(|it| it.rtype == Rtype::A);
    let delegations = leaves.iter().filter(|it| it.is_delegation());
    let rules = [
        (delegations.clone().all(|it| children(it) == 0), "a record is hidden"),
        (leaves.iter().all(|it| it.children() as usize == children(it)), "children are miscounted"),
        (it.log.state().delegations() == Some(delegations.count() as u64), "the census is wrong"),
        (loadable::servers_without_address(&zone).is_empty(), "a name server has no address"),
        (fetched.undelegated.iter().flat_map(|it| &it.hosts).all(has_records), "a host is stale"),
        (
            held_glue.all(|it| has_records(&it.name) == servers.contains(&it.name.as_slice())),
            "the wrong glue is served",
        ),
    ];
    rules.into_iter().find(|(holds, _)| !holds).map(|(_, breach)| breach)
}

#[test]
fn no_imports_updates_and_orders_set_the_zone_the_books_and_the_backup_apart() {
    for seed in 0..420 {
        let mut rng = StdRng::seed_from_u64(seed);
        let raised = || {
            let mut it = with_its_own_server_on_hold_at_level_7();
            it.order(Action::RaiseLevel { level: Level::V8, without: Vec::new() });
            it
        };
        let Some(mut it) = (seed >= 400).then(raised).or_else(|| random_import(&mut rng)) else {
            continue;
        };
        for step in 0..80 {
            random_step(&mut it, &mut rng);
            assert_eq!(disagreement(&it), None, "seed {seed}, step {step}");
        }
        assert_eq!(flaws_of_backup(&it), [""; 0], "seed {seed}");
    }
}

/// With the line that an import asks for if the export has a hidden address (bug 1422).
fn restored_as_advised(zone: &str, owners: &str) -> anyhow::Result<Registry> {
    restored(&format!("{zone}{}\n", septet_zone::frame::HIDDEN_AS_GLUE), owners)
}

/// Bugs 624 and 1251. That release had no preview at level 8, and its exports name no version.
#[test]
fn whatever_release_0_1_0_has_let_in_its_export_imports() {
    // The last seeds leave a reserved, a held and a locked name inside another.
    for seed in (0..12).chain([42, 239, 279, 493, 458, 517]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut it = match seed % 4 {
            0 => with_its_own_server_on_hold_at_level_7(),
            _ => Registry::new(Level::V7, "a A 192.0.2.1\nns.a A 192.0.2.1\n"),
        };
        for _ in 0..4 {
            (0..20).for_each(|_| random_step_with(&mut it, &mut rng, Registry::order));
            let [zone, owners] = it.export().map(|it| it.replace("; septet version", ";"));
            restored_as_advised(&zone, &owners)
                .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        }
    }
}

/// Bug 1250. In seeds 40 and 204 an order frees a name of the registry's.
#[test]
fn an_undo_that_reports_nothing_has_brought_the_export_back() {
    let mut clean = 0;
    for seed in (0..=40).chain([204]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let Some(mut it) = random_import(&mut rng) else { continue };
        for _ in 0..8 {
            let ([zone, owners], before) = (it.export(), it.content());
            (0..5).for_each(|_| random_step(&mut it, &mut rng));
            let plan = it.plan_for(BACKEND, &files_as_given(&zone, Some(&owners)).unwrap());
            if it.carry_out(BACKEND, &plan).iter().all(Outcome::is_ok) && plan.skipped.is_empty() {
                assert_eq!(it.content(), before, "seed {seed}");
                clean += usize::from(plan.changes().next().is_some());
            }
            (0..3).for_each(|_| random_step(&mut it, &mut rng));
        }
    }
    assert!(clean > 10, "only {clean} undos were complete");
}

/// Bug 800. It tries each run of up to four blocks.
#[test]
fn no_blocks_change_more_than_is_found_without_executing_them() {
    let mut changed = 0;
    for seed in 0..150 {
        let mut rng = StdRng::seed_from_u64(seed);
        let old = || Registry::new(Level::V7, "a A 192.0.2.1\nns.a A 192.0.2.1\n");
        let Some(mut it) = (seed % 3 == 0).then(old).or_else(|| random_import(&mut rng)) else {
            continue;
        };
        let first = it.log.versions.len() - 1;
        // So that the names are not all each other's neighbours.
        update(&mut it, &String::from_iter((0..40).map(|k| format!("add n{k}.quill. 60 NS a.\n"))));
        (0..80).for_each(|_| random_step(&mut it, &mut rng));
        let states = Vec::from_iter(it.log.versions[first..].iter().map(|it| it.0.state()));
        for run in (2..=5).flat_map(|length| states.windows(length)) {
            let (from, to) = (run[0], run[run.len() - 1]);
            let blocks = &it.log.blocks[from.height() as usize..to.height() as usize];
            let reach = from.reach_of(&it.log.cluster, blocks.iter().map(|it| it.block())).unwrap();
            for fact in septet_zone::differences(&from.zone, &to.zone) {
                assert!(reach.contains(&fact), "seed {seed}, height {}", to.height());
                changed += 1;
            }
        }
    }
    assert!(changed > 10_000, "only {changed} facts have changed");
}

/// With the tests' short signatures, the keys' TTL depends on the level at which a cluster began.
fn without_keys(it: &Registry) -> Vec<String> {
    it.content()
        .into_iter()
        .filter(|it| !it.contains("DNSKEY\t") && !it.contains("CDS\t"))
        .collect()
}

#[test]
fn a_backup_of_what_level_7_has_let_in_can_be_restored() {
    let hosts = String::from_iter((0..4_137).map(|k| format!("h{k:04}.d A 192.0.2.1\n")));
    let mut it = Registry::new(Level::V7, &format!("lab TXT t\nns.lab TXT t\nd NS a.\n{hosts}"));
    update(&mut it, &format!("add d.quill. 60 {DS}"));
    it.order(set("lab.quill.", "TXT", &[]));
    it.order(set("a.ns.lab.quill.", "A", &["192.0.2.1"]));
    it.order(set("lab.quill.", "NS", &["a."]));
    let [zone, owners] = it.export();
    let [before, after] = [&it, &restored(&zone, &owners).unwrap()].map(without_keys);
    it.order(Action::RaiseLevel { level: Level::V8, without: Vec::new() });
    assert!(before != after && without_keys(&it) == after, "only the hidden record is dropped");
}

fn with_its_own_server_on_hold_at_level_7() -> Registry {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "a r1 held\n").unwrap();
    let strangers = crate::owners::Strangers::Admit;
    let owners = crate::owners::Owners::load(Some(file.path()), &origin(), Vec::new(), strangers);
    let text = format!("{APEX}@ NS ns.a\na NS ns.a\nns.a A 192.0.2.1\n");
    let flaws = crate::import::Flaws::Warn;
    let zone = crate::import::from_text(text.as_bytes(), "", &origin(), &owners.unwrap(), flaws);
    Registry::of_zone(Level::V7, zone.unwrap().trie)
}

#[test]
fn the_zones_own_server_keeps_its_address_in_a_name_that_level_7_has_imported_on_hold() {
    let mut it = with_its_own_server_on_hold_at_level_7();
    let use_and_drop = |it: &mut Registry| {
        update(it, "add user.quill. 60 NS ns.a.quill.");
        update(it, "delete user.quill.");
        disagreement(it)
    };
    assert_eq!(use_and_drop(&mut it), Some("a name server has no address"));
    it.order(Action::RaiseLevel { level: Level::V8, without: Vec::new() });
    assert_eq!([disagreement(&it), use_and_drop(&mut it)], [None; 2]);
    assert_eq!(flaws_of_backup(&it), [""; 0]);
}

#[test]
#[should_panic(expected = "a name server has no address")]
fn known_bug_607_it_does_so_before_the_raise_too() {
    let mut it = with_its_own_server_on_hold_at_level_7();
    update(&mut it, "add user.quill. 60 NS ns.a.quill.");
    assert!(disagreement(&it).is_none());
    update(&mut it, "delete user.quill.");
    assert_eq!(disagreement(&it), None);
}

/// Bug 880.
#[test]
fn a_backup_is_restored_with_a_held_name_above_an_address_that_level_7_has_overlooked() {
    let mut it = Registry::new(Level::V7, "lab A 192.0.2.1\nns.lab A 192.0.2.2\n");
    it.order(set("lab.quill.", "A", &[]));
    it.order(set("a.ns.lab.quill.", "A", &["192.0.2.3"]));
    it.order(Action::ForNames {
        verb: Verb::Move { to: Some("r1".into()) },
        names: vec!["lab.quill.".into()],
    });
    it.script("add lab~ 60 NS a.\nhold lab~");
    let [zone, owners] = it.export();
    it.order(Action::RaiseLevel { level: Level::V8, without: Vec::new() });
    assert_eq!(without_keys(&restored(&zone, &owners).unwrap()), without_keys(&it));
}

/// Bug 1251.
#[test]
fn a_backup_is_restored_with_a_name_that_level_7_has_left_below_another() {
    let lock = Action::ForNames { verb: Verb::Lock, names: vec!["shop.ns.lab.quill.".into()] };
    let on_hold = "add lab~ 60 NS b.\nhold lab~";
    for last in [&["add lab~ 60 NS b."][..], &["add lab~ 60 NS b.", "hold lab~"], &[on_hold]] {
        for order in [None, Some(lock.clone()), Some(set("ns.lab.quill.", "TXT", &["t"]))] {
            let mut it = Registry::new(Level::V7, "lab A 192.0.2.1\nns.lab A 192.0.2.2\n");
            it.order(set("lab.quill.", "A", &[]));
            it.order(set("a.ns.lab.quill.", "A", &["192.0.2.3"]));
            it.order(Action::Move { delegation: "lab.quill.".into(), to: Some("r1".into()) });
            it.script("add lab~ 60 NS a.");
            it.script("delete lab~\ndelete a.ns.lab~");
            it.script("add shop.ns.lab~ 60 NS a.");
            order.into_iter().for_each(|order| it.order(order));
            last.iter().for_each(|lines| it.script(lines));
            let [zone, owners] = it.export();
            let [_, new_owners] = restored_as_advised(&zone, &owners).unwrap().export();
            let upper = owners.lines().find(|it| it.starts_with("lab.")).unwrap();
            assert!(owners.contains("shop.") && !new_owners.contains("shop."), "{new_owners}");
            assert!(new_owners.contains(upper), "{new_owners}");

            // Bug 1302. The operators have kept the lower name.
            let kept = Registry::new(Level::V8, "shop.ns.lab NS a.\n");
            for owners in [Some(&owners[..]), None] {
                let plan = kept.plan_for(BACKEND, &files_as_given(&zone, owners).unwrap());
                assert_eq!(changes(&plan), [""; 0], "{last:?}");
                assert!(!plan.skipped.is_empty());
            }
        }
    }
}

/// Bug 606.
#[test]
fn a_backup_is_restored_though_an_order_had_deleted_the_record_of_the_cluster_key() {
    let mut it = Registry::new(Level::V7, "a NS a.\n");
    let tag = it.log.versions.last().unwrap().0.key().public().id().tag;
    it.order(Action::RollKey { algorithm: None });
    it.log.idle(5_000);
    it.log.finish_resharing();
    for _ in 0..100 {
        (0..9).for_each(|_| drop(it.log.idle(30_000)));
        order_if_allowed(&mut it, Action::RetireKey { tag, ds_ttl_s: 1 });
    }
    it.order(set("_seal.quill.", "TXT", &[]));
    let [zone, owners] = it.export();
    assert!(zone.matches("\tDNSKEY\t").count() == 1 && !zone.contains("cluster-key="), "{zone}");
    assert_eq!(without_keys(&restored(&zone, &owners).unwrap()), without_keys(&it));
}

/// Bug 604.
#[test]
fn the_list_of_a_names_orphan_hosts_is_bounded() {
    let hosts = String::from_iter((0..9_000).map(|k| format!("h{k}.d A 192.0.2.1\n")));
    let refusal = restored(&format!("{APEX}{hosts}"), "d r1 undelegated\n").err();
    assert!(refusal.is_some_and(|it| it.to_string().contains("`d.quill @`")));
    let it = restored(&format!("{APEX}{hosts}"), "d.quill @\n").unwrap();
    let most = it.fetch().undelegated.iter().map(|it| it.hosts.len()).max().unwrap();
    assert!(most <= 8_192, "one entry has {most} hosts");
}

#[test]
#[should_panic(expected = "one entry has")]
fn known_bug_604_it_is_at_level_7_too() {
    let hosts = String::from_iter((0..9_000).map(|k| format!("h{k}.d A 192.0.2.1\n")));
    let it = super::backups::restored_at(Level::V7, &format!("{APEX}{hosts}"), "d @\n").unwrap();
    let most = it.fetch().undelegated[0].hosts.len();
    assert!(most <= 8_192, "one entry has {most} hosts");
}
