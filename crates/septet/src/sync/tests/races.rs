//! Random updates, orders and block dates between the stamp, the fetch and each write of a run.
//!
//! The test keeps its own list of the names that others have touched, and reads no history for that.

use super::{properties::set, *};
use rand::seq::IndexedRandom;
use septet_ledger::operators::Preview;
use std::collections::BTreeSet;

const NAMES: u32 = 24;

/// The delegations are few in kind, so that a name often comes back to what it was.
fn random_zone(rng: &mut StdRng) -> String {
    let forms = [
        "",
        "~ NS a.\n",
        "~ NS b.\n",
        "~ NS a.\nns.~ A 192.0.2.1\n",
        "~ NS a.\nns.~ A 192.0.2.2\n",
    ];
    (0..NAMES).map(|k| forms.choose(rng).unwrap().replace('~', &format!("d{k}"))).collect()
}

/// Tries some updates and orders, in blocks of any date, and notes the names of those that succeed.
fn disturb(it: &mut Registry, rng: &mut StdRng, most: u32, touched: &mut BTreeSet<String>) {
    for _ in 0..rng.random_range(0..=most) {
        // As a leader may date it, or clocks that are set right: often before its parent.
        let minute_ms = it.log.time_ms - it.log.time_ms % 60_000;
        it.log.time_ms = minute_ms + rng.random_range(0..25_000);
        let name = format!("d{}.quill.", rng.random_range(0..NAMES));
        if rng.random_bool(0.5) {
            let scripts = [
                "add ~ 60 NS a.",
                "delete ~ NS b.",
                "delete ~\ndelete ns.~",
                "delete ~ DS",
                "transfer ~ r1",
            ];
            let lines = scripts.choose(rng).unwrap().replace('~', &name) + "\nsend\n";
            let mut update = script::parse(&lines, &origin()).unwrap().remove(0);
            // The same bytes would take effect only once.
            update.require_no_name(&format!("u{}.quill.", rng.random::<u64>()).parse().unwrap());
            touched.extend((it.send(BACKEND, &[update]) == [Ok(())]).then_some(name));
        } else {
            let host = format!("ns.{name}");
            let release = Action::ForNames { verb: Verb::Release, names: vec![name.clone()] };
            let is_free = !it.content().iter().any(|line| line.starts_with(&name));
            let (action, subject) = match rng.random_range(0..4) {
                0 => (release, name),
                1 => (set(&name, "NS", &["a."]), name),
                // The host of a delegation counts as that, and any other as itself.
                _ => (set(&host, "A", &[]), if is_free { host } else { name }),
            };
            if Preview::of(&it.log.cluster, it.log.state(), action.clone()).decision.is_ok() {
                it.order(action);
                touched.insert(subject);
            }
        }
    }
}

/// A dump or an edited export, each with a stamp of this moment.
fn stamped_file(it: &Registry, rng: &mut StdRng) -> String {
    let ([export, _], stamp) = (it.export(), it.last_changes().stamp());
    let frame = export.lines().filter(|it| it.starts_with(';')).map(|it| format!("{it}\n"));
    match rng.random_range(0..3) {
        0 => export,
        1 => format!("{}{APEX}{}; septet: edited\n", String::from_iter(frame), random_zone(rng)),
        _ => format!("{stamp}\n{APEX}{}", random_zone(rng)),
    }
}

#[test]
fn no_name_that_anyone_has_touched_after_the_stamp_is_written() {
    let (mut written, mut left_out, mut overtaken) = (0, 0, 0);
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut it, mut touched) =
            (Registry::new(Level::NEWEST, &random_zone(&mut rng)), BTreeSet::new());
        disturb(&mut it, &mut rng, 8, &mut BTreeSet::new());
        it.log.time_ms += [0, 600_000].choose(&mut rng).unwrap();
        disturb(&mut it, &mut rng, 2, &mut BTreeSet::new());
        let mut file = stamped_file(&it, &mut rng);
        disturb(&mut it, &mut rng, 8, &mut touched);
        if rng.random_bool(0.5) {
            file += &format!("{}\n", it.last_changes().stamp());
        }
        let (files, zone) = (files(&file, None).unwrap(), it.fetch());
        disturb(&mut it, &mut rng, 4, &mut touched);
        let lag = *[None, Some(Duration::ZERO)].choose(&mut rng).unwrap();
        let later =
            Later::new(it.last_changes(), &files.ages, lag, septet_ledger::chain::NO_ARCHIVE)
                .unwrap();
        let plan = Plan::new(zone, &files, &it.sender(BACKEND), Some(&later));
        left_out += plan.skipped.len();

        for change in plan.changes() {
            disturb(&mut it, &mut rng, 3, &mut touched);
            let updates = change.updates(&origin(), &|_| true);
            let records = change.old.records.iter().chain(&change.new.records);
            let is_touched =
                records.map(|it| format!("{}.", it.name)).any(|it| touched.contains(&it));
            let outcomes = it.send(BACKEND, &updates);
            assert!(!is_touched || outcomes[0].is_err(), "seed {seed}: it has undone {change}");
            assert!(is_touched || outcomes == [Ok(())], "seed {seed}: {outcomes:?} for {change}");
            *(if is_touched { &mut overtaken } else { &mut written }) += 1;
        }
    }
    assert!(written.min(left_out).min(overtaken) > 50, "{written} {left_out} {overtaken}");
}
