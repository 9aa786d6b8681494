//! Whatever updates and orders have made of a zone, its backup opens whole.

use super::*;
use crate::{
    import::{self, Flaws},
    owners::{Owners, Strangers},
};
use rand::seq::IndexedRandom;

/// Some lie below others.
const NAMES: [&str; 7] = ["a", "ns.a", "b", "co", "x.co", "ns.x.co", "y.co"];
/// The import takes these, and no update would.
const ODD: &str =
    "a 2147483647 NS \\035\\059\\124.\na DS 0 0 0 00\na DS 1 255 9 ABCD\nns.a A 0.0.0.0\n";

/// Tries one update or order, which may well be refused.
fn random_step(it: &mut Registry, rng: &mut StdRng) {
    let [name, other] = [(); 2].map(|()| format!("{}.quill.", NAMES.choose(rng).unwrap()));
    let records = [("NS", &other[..]), ("NS", "a."), ("A", "192.0.2.1"), ("TXT", "t")];
    let (rtype, data) = *records.choose(rng).unwrap();
    let set = |name: &str, rtype: &str, data: &[&str]| Action::SetRecords {
        name: name.into(),
        rtype: rtype.into(),
        ttl: 60,
        data: data.iter().map(|it| it.to_string()).collect(),
    };
    match rng.random_range(0..12) {
        0 => it.order(set(&name, rtype, &[data])),
        1 | 2 => it.order(set(&name, rtype, &[])),
        3 => it.order(set("quill.", "NS", &["a.", &other][..rng.random_range(1..=2)])),
        4..=7 => {
            use Verb::*;
            let moves = [None, Some("r1".into())].map(|to| Move { to });
            let verbs = [&moves[..], &[Hold, Release, Lock, Unlock, Reserve, Unreserve, Disown]];
            let verb = verbs.concat().choose(rng).unwrap().clone();
            it.order(Action::ForNames { verb, names: vec![name] });
        }
        _ => {
            let lines = [
                format!("add {name} 60 NS {other}"),
                format!("add {name} 60 NS ns.{name}\nadd ns.{name} 70 A 192.0.2.2"),
                format!("add {name} 60 AAAA ::1"),
                format!("delete {name}\ndelete ns.{name}"),
                format!("hold {name}"),
                format!("transfer {name} {}", ["@", "r3"].choose(rng).unwrap()),
            ];
            let script = format!("{}\nsend\n", lines.choose(rng).unwrap());
            it.log.time_ms += 1_000;
            it.send(BACKEND, &script::parse(&script, &origin()).unwrap());
        }
    }
}

pub(super) fn restored(zone: &str, owners: &str) -> anyhow::Result<Registry> {
    restored_at(Level::NEWEST, zone, owners)
}

pub(super) fn restored_at(level: Level, zone: &str, owners: &str) -> anyhow::Result<Registry> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, owners)?;
    let registrars = ["r1", "r2", "r3"].map(String::from).into();
    let mut owners = Owners::load(Some(file.path()), &origin(), registrars, Strangers::Refuse)?;
    owners.level = level;
    let zone = import::from_text(zone.as_bytes(), "zone", &origin(), &owners, Flaws::Refuse)?;
    Ok(Registry::of_zone(level, zone.trie))
}

/// What an import of its backup lacks or adds, and what `sync` would do with that backup.
pub(super) fn flaws_of_backup(it: &Registry) -> Vec<String> {
    let [zone, owners] = it.export();
    let as_imported = |it: &Registry| {
        Vec::from_iter(it.content().iter().map(|line| {
            let mut fields = Vec::from_iter(line.split('\t'));
            // Each cluster chooses the TTL of its keys.
            if let [_, ttl, _, "DNSKEY" | "CDNSKEY" | "CDS", ..] = &mut fields[..] {
                *ttl = "";
            }
            fields.join("\t")
        }))
    };
    let (old, new) = match restored(&zone, &owners) {
        Ok(new) => (as_imported(it), as_imported(&new)),
        Err(error) => return vec![format!("{error:#}")],
    };
    let plan = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
    let lines = old.iter().chain(&new).filter(|line| !old.contains(line) || !new.contains(line));
    let changes = plan.changes().map(|change| format!("sync: {change}"));
    let skipped = plan.skipped.iter().map(|(name, why)| format!("sync skips {name}: {why}"));
    lines.cloned().chain(changes).chain(skipped).collect()
}

#[test]
fn a_backup_opens_whole_after_any_updates_and_orders() {
    for seed in [0, 9] {
        let (mut it, mut rng) = (Registry::new(Level::NEWEST, ODD), StdRng::seed_from_u64(seed));
        for _ in 0..6 {
            (0..25).for_each(|_| random_step(&mut it, &mut rng));
            assert_eq!(flaws_of_backup(&it), [""; 0], "seed {seed}");
        }
    }
}

/// A cluster of level 6 may have imported more addresses of one host than BIND loads.
#[test]
fn only_a_backup_may_have_a_held_name_that_other_servers_would_not_load() {
    let glue = |separator| (0..101).map(move |k| format!("{separator}ns.a.quill. 60 A 10.0.0.{k}"));
    let text = format!("{APEX}{ODD}b NS ns.a{}\n", String::from_iter(glue("\n")));
    let zone = septet_zone::import::import_with_flaw(&origin(), "", text.as_bytes(), |_| Owner(1));
    let mut it = Registry::of_zone(Level::V6, zone.unwrap().0.trie);
    it.order(Action::RaiseLevel { level: Level::V7, without: Vec::new() });
    for name in ["a.quill.", "b.quill."] {
        it.order(Action::ForNames { verb: Verb::Hold, names: vec![name.into()] });
        assert!(it.export()[1].contains(&format!("{name} r1 held")));
        assert_eq!(flaws_of_backup(&it), [""; 0]);
    }
    let typed = format!("a r1 held | a.quill. 60 NS a.{}\n", String::from_iter(glue(" | ")));
    let error = restored(APEX, &typed).err().expect("it is signed once it is released");
    assert!(format!("{error:#}").contains(":1: ns.a.quill. has more than 100 A records"));
}
