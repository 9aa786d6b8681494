//! An estate holds every finalized block, and no void one.

use crate::execution::{add, name, run};
use septet_ledger::{
    Block, Level, Notice, Statement, Summary, Version,
    rescue::{Estate, Resigning, Tip},
    testing::Log,
};
use septet_zone::{Draft, Place};
use std::sync::Arc;

/// A block with its view, and whether a survivor has its finalization.
type Certified = (Block, u64, bool);

/// The blocks after `base`, each notarized in the view of its height.
fn blocks_after(log: &Log, base: &Version) -> Vec<Certified> {
    let blocks = log.blocks.iter().map(|it| it.block()).filter(|it| it.height > base.height());
    blocks.map(|block| (block.clone(), block.height, false)).collect()
}

fn settle(log: &Log, base: &Version, certified: &[Certified], lost: &[u64]) -> (Estate, bool) {
    try_settle(log, base, certified, lost).unwrap()
}

fn try_settle(
    log: &Log,
    base: &Version,
    certified: &[Certified],
    lost: &[u64],
) -> Result<(Estate, bool), septet_ledger::UnknownLevel> {
    let held = certified.iter().filter(|(_, view, _)| !lost.contains(view));
    let blocks = held.map(|(block, ..)| (block.digest(), Arc::new(block.clone()))).collect();
    Estate::settle(log.cluster.clone(), base, &blocks, |start, _| {
        let of_epoch = certified.iter().filter(|(block, ..)| block.epoch == start.epoch);
        of_epoch
            .map(|&(ref block, view, is_final)| Tip { view, is_final, digest: block.digest() })
            .collect()
    })
}

fn has(estate: &Estate, label: &str) -> bool {
    let draft = Draft::new(name("quill."), estate.state().zone.clone());
    draft.find(&name(&format!("{label}.quill."))) != Place::Absent
}

fn save(log: &mut Log, label: &str) -> Block {
    let update = add(log, label);
    run(log, &[&update]);
    log.blocks.last().unwrap().block().clone()
}

#[test]
fn it_follows_the_log_into_a_new_epoch_and_key_period_and_leaves_void_blocks_out() {
    let mut log = Log::serving(1, 1);
    let base = log.versions.last().unwrap().0.clone();
    save(&mut log, "one");
    log.open_refresh(3);
    log.finish_resharing();
    let end = log.blocks.last().unwrap().block().clone();
    let (parent, height, updates) = (end.digest(), end.height + 1, vec![add(&log, "void")]);
    let void = Block { parent, height, updates, notices: Vec::new(), ..end };
    save(&mut log, "two");

    let mut certified = blocks_after(&log, &base);
    certified.push((void, 1_000, true));
    let (estate, has_gap) = settle(&log, &base, &certified, &[]);
    assert_eq!(["one", "two", "void"].map(|label| has(&estate, label)), [true, true, false]);
    assert_eq!((estate.period().number, has_gap), (2, false));
    assert_eq!(estate.state().books.root(), log.state().books.root());
    assert_eq!(estate.serial(), log.versions.last().unwrap().0.seal().claim.serial);
}

#[test]
fn a_renewal_is_valid_by_its_own_seal_even_if_the_estate_has_a_date_in_the_future() {
    let mut log = Log::serving(1, 1);
    let now_s = log.time_ms / 1000 + 5;
    for ahead_ms in [0, 30 * 86_400_000] {
        log.idle(ahead_ms);
        let base = log.versions.last().unwrap().0.clone();
        let mut renewal = Resigning::new(&settle(&log, &base, &[], &[]).0, 1, now_s);
        while renewal.advance(|_, all| Ok::<_, ()>(vec![[0; 64]; all.len()])).unwrap() {}
        let claim = renewal.finish().seal([0; 64]).0.seal().claim;
        let sealed_s = (claim.time_ms / 1000) as u32;
        assert!((claim.validity.inception..claim.validity.expiration).contains(&sealed_s));
        assert!(claim.time_ms == base.seal().claim.time_ms || claim.time_ms / 1000 < now_s - 600);
    }
}

/// A successor may have an earlier date, and must admit no key for what its predecessor refused.
#[test]
fn a_successor_knows_the_dates_that_its_predecessor_had() {
    let log = Log::serving(1, 1);
    let (estate, _) = settle(&log, &log.versions.last().unwrap().0, &[], &[]);
    let draft = estate.draft(1, log.cluster.genesis.sites.clone(), Vec::new());
    let now_s = (log.time_ms / 1000) as u32;
    assert!(draft.heritage.unwrap().dates_had.touch(now_s, now_s));
}

/// The serial of an estate, and the first of the clusters that are founded on it in these `steps`.
fn serials_of_foundings<const N: usize>(steps: [u32; N]) -> (u32, [u32; N]) {
    let log = Log::serving(1, 1);
    let (estate, _) = settle(&log, &log.versions.last().unwrap().0, &[], &[]);
    let serial = |zone| Draft::new(name("quill."), zone).serial();
    let firsts = steps.map(|step| {
        let draft = estate.draft(step, log.cluster.genesis.sites.clone(), Vec::new());
        let tries = [&estate.state().zone, &estate.state().books];
        let [zone, _] = draft.heritage.unwrap().tries(&log.cluster, tries).unwrap();
        serial(zone)
    });
    (serial(estate.state().zone.clone()), firsts)
}

#[test]
fn a_second_founding_begins_above_the_serials_of_the_first() {
    let (old, firsts) = serials_of_foundings([1, 2, 15, 16, 17, Estate::MAX_STEP]);
    assert!(firsts[..4].windows(2).all(|it| it[1] > it[0] + 16_000_000), "the serial falls");
    assert!(firsts.is_sorted() && firsts.iter().all(|it| (1 << 24..1 << 31).contains(&(it - old))));
}

/// But one that commit 9c93cd50 has drafted must still match its genesis file.
#[test]
fn no_founding_begins_with_the_serial_zero() {
    let (old, [first]) = serials_of_foundings([1]);
    let firsts = [Level::V6, Level::NEWEST].map(|level| {
        let mut heir = Log::serving_from(level, old.wrapping_sub(first)).successor();
        heir.sign_zone();
        heir.versions.last().unwrap().0.seal().claim.serial
    });
    assert_eq!(firsts, [0, 1]);
}

/// A survivor knows a later cluster by its serial, which must be ahead by less than half the range.
#[test]
fn a_survivor_does_not_overlook_the_seventh_cluster_after_its_own() {
    let (old, [first]) = serials_of_foundings([Estate::MAX_STEP]);
    assert!(7 * u64::from(first - old) < 1 << 31, "the serial wraps");
}

/// Its dealers have all missed the first founding, and so take the same step. Nobody gives them
/// anything of it, or names a serial.
#[test]
#[should_panic(expected = "the serial falls")]
fn known_bug_366_a_second_founding_by_other_survivors_begins_above_the_first() {
    let (_, [first, second]) = serials_of_foundings([1, 1]);
    assert!(second > first + 3, "the serial falls");
}

/// The first may have had the same step, or may have served for long enough that its serial wrapped.
#[test]
fn a_second_founding_begins_above_any_serial_that_is_named() {
    let log = Log::serving(1, 1);
    let (estate, _) = settle(&log, &log.versions.last().unwrap().0, &[], &[]);
    let (old, [first]) = serials_of_foundings([1]);
    let all_around = (0..256).map(|k| old.wrapping_add(k << 24));
    for named in all_around.chain([first + 3, first + 150 * 36 * 3_600]) {
        for step in [1, 2, Estate::MAX_STEP] {
            let estate = estate.clone().leading(named, step);
            let draft = estate.draft(step, log.cluster.genesis.sites.clone(), Vec::new());
            let tries = [&estate.state().zone, &estate.state().books];
            let [zone, _] = draft.heritage.unwrap().tries(&log.cluster, tries).unwrap();
            let lead = Draft::new(name("quill."), zone).serial().wrapping_sub(named);
            assert!((1 << 24..1 << 31).contains(&lead), "the serial falls from {named}");
        }
    }
}

/// A hostile site could hand over a version of a history that was rolled back, or of another zone key.
#[test]
fn no_version_of_the_cluster_itself_or_of_a_stranger_passes_for_a_successors() {
    let (mut log, stranger) = (Log::serving(1, 1), Log::serving(2, 1));
    let (estate, _) = settle(&log, &log.versions.last().unwrap().0, &[], &[]);
    save(&mut log, "later");
    let [own, foreign] = [&log, &stranger].map(|log| &log.versions.last().unwrap().0);
    for (version, charter) in [(own, own), (own, foreign), (foreign, foreign)] {
        let summary = Summary { charter: charter.summary().charter, ..version.summary() };
        let tries = [version.state().zone.clone(), version.state().books.clone()];
        assert!(estate.successors_state(&summary, 0, tries).is_none());
    }
}

#[test]
fn the_highest_view_wins_over_a_longer_fork_and_a_missing_block_matters_only_if_final() {
    let mut log = Log::serving(1, 1);
    let base = log.versions.last().unwrap().0.clone();
    let updates = vec![add(&log, "fork")];
    let saved = save(&mut log, "saved");
    let unheld = save(&mut log, "unheld");
    let fork = Block { updates, ..saved.clone() };
    let longer = Block { parent: fork.digest(), updates: Vec::new(), ..unheld.clone() };
    let mut certified =
        [(fork, 1, false), (longer, 2, false), (saved, 3, false), (unheld, 4, false)];

    let (estate, has_gap) = settle(&log, &base, &certified, &[4]);
    assert_eq!((has(&estate, "saved"), has(&estate, "fork"), has_gap), (true, false, false));
    certified[3].2 = true;
    assert!(settle(&log, &base, &certified, &[4]).1);
}

#[test]
fn blocks_of_an_unknown_level_do_not_abort_a_rescue() {
    let mut log = Log::serving(1, 1);
    let base = log.versions.last().unwrap().0.clone();
    let level = Level(Level::NEWEST.0 + 1);
    log.idle(0);
    let (mut blocks, last) = (blocks_after(&log, &base), log.blocks.last().unwrap().block());
    let notices = vec![Notice { statement: Statement::Raise(level), ..Notice::raise() }];
    let next = Block { height: last.height + 1, parent: last.digest(), notices, ..last.clone() };
    blocks.push((next, last.height + 1, true));
    assert_eq!(
        try_settle(&log, &base, &blocks, &[]).err(),
        Some(septet_ledger::UnknownLevel(level))
    );
}
