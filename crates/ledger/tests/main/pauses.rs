//! Whether two seals belong to one history.

use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use septet_ledger::{Level, PausesProof, SealedPauses, Unsound, Version, testing::Log};

fn sealed(log: &Log, version: &Version) -> SealedPauses {
    PausesProof::of(version).unwrap().verify(&log.cluster.origin, &version.key()).unwrap()
}

fn all(log: &Log) -> Vec<SealedPauses> {
    log.versions.iter().map(|(version, _)| sealed(log, version)).collect()
}

/// Far more pauses than a version lists, of up to the 20 s that hostile leaders can make.
fn pause_often(log: &mut Log, seed: u64) {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    for _ in 0..100 {
        log.idle(500 * (rng.next_u64() % 40));
    }
}

#[test]
fn all_seals_of_one_history_agree_however_many_pauses_are_forgotten() {
    let mut log = Log::serving(1, 0);
    pause_often(&mut log, 1);
    let seals = all(&log);
    assert!(seals.iter().all(|one| seals.iter().all(|other| one.agrees_with(other))));
    assert!(seals.iter().all(|seal| borsh::to_vec(&seal.pauses).unwrap().len() <= 668));
}

#[test]
fn seals_agree_across_the_raise_from_level_7_also_as_release_0_1_0_reads_them() {
    let mut log = Log::serving_at(Level::V7, 1, 0);
    pause_often(&mut log, 1);
    log.raise();
    pause_often(&mut log, 2);
    assert_eq!(log.state().progress.level, Level::NEWEST);
    let mut seals = all(&log);
    seals.extend(all(&log).into_iter().map(|SealedPauses { seal, pauses }| {
        let (limit_ms, mut list): (u64, Vec<(u64, u64)>) =
            borsh::from_slice(&borsh::to_vec(&pauses).unwrap()).unwrap();
        list.retain(|(_, length_ms)| *length_ms > limit_ms);
        SealedPauses {
            seal,
            pauses: borsh::from_slice(&borsh::to_vec(&(limit_ms, list)).unwrap()).unwrap(),
        }
    }));
    assert!(seals.iter().all(|one| seals.iter().all(|other| one.agrees_with(other))));
}

/// Whether the last seals of two histories agree, if the second went on from a snapshot of 3 s before,
/// and has had so many short pauses since.
fn young_snapshot_is_missed(later_pauses: usize) -> bool {
    let [mut lost, mut restored] = [(); 2].map(|()| Log::serving(1, 0));
    for log in [&mut lost, &mut restored] {
        pause_often(log, 1);
    }
    (0..5).for_each(|_| drop(lost.idle(500)));
    restored.idle(3_000);
    (0..20).for_each(|_| drop(restored.idle(500)));
    (0..later_pauses).for_each(|_| drop(restored.idle(1_500)));
    let [lost, restored] = [lost, restored].map(|log| all(&log).pop().unwrap());
    lost.agrees_with(&restored)
}

/// Bug 767.
#[test]
fn a_rollback_to_a_young_snapshot_is_found_after_many_longer_pauses() {
    assert!(!young_snapshot_is_missed(0) && !young_snapshot_is_missed(7));
}

#[test]
#[should_panic(expected = "the rollback is missed")]
fn known_bug_767_a_rollback_to_a_young_snapshot_is_found_however_late_a_client_comes() {
    assert!(!young_snapshot_is_missed(8), "the rollback is missed");
}
#[test]
fn a_restored_history_disagrees_with_the_lost_one_however_far_it_grows() {
    // The lost history either went straight on from the snapshot, or had a pause there too.
    for downtime_ms in [0, 30_000] {
        let [mut lost, mut restored] = [(); 2].map(|()| Log::serving(1, 0));
        for log in [&mut lost, &mut restored] {
            pause_often(log, 1);
        }
        let shared = lost.versions.len();
        lost.idle(downtime_ms);
        pause_often(&mut lost, 2);
        restored.idle(lost.time_ms - restored.time_ms + 60_000);
        pause_often(&mut restored, 3);
        pause_often(&mut restored, 4);
        let (lost, restored) = (all(&lost), all(&restored));
        assert!(restored.last().unwrap().height() > lost.last().unwrap().height());
        for (index, remembered) in lost.iter().enumerate() {
            for present in &restored[shared..] {
                assert_eq!(remembered.agrees_with(present), index < shared);
            }
        }
    }
}

/// A hostile site can make a step between any two versions that it holds.
#[test]
fn no_step_leads_into_another_history() {
    let [own, mut other] = [5_000, 9_000].map(|pause_ms| {
        let mut log = Log::serving(1, 0);
        log.idle(pause_ms);
        log
    });
    other.idle(5_000);
    let [.., (_, first), (_, second)] = &other.versions[..] else { panic!() };
    let mut step = first.clone();
    step.books.extend(second.books.clone());
    step.seal = second.seal.clone();
    let followed = own.versions.last().unwrap().0.state().follow(&own.cluster, &step);
    assert_eq!(followed.err(), Some(Unsound::Fork));
}

#[test]
fn no_changed_byte_makes_a_proof_of_other_pauses() {
    let log = Log::serving(1, 0);
    let version = &log.versions.last().unwrap().0;
    let (bytes, genuine) =
        (borsh::to_vec(&PausesProof::of(version).unwrap()).unwrap(), sealed(&log, version));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        let proof = borsh::from_slice::<PausesProof>(&changed).ok();
        let (origin, key) = (&log.cluster.origin, &version.key());
        let block = proof.clone().and_then(|proof| proof.verify_with_block(origin, key));
        assert!(block.is_none_or(|it| it.1 == version.state().progress.digest), "byte {at}");
        let verified = proof.and_then(|proof| proof.verify(origin, key));
        assert!(verified.is_none_or(|verified| verified == genuine), "byte {at}");
    }
}

/// Bug 769. Otherwise a thief could feign a fork with two seals of the one history.
#[test]
fn no_two_seals_of_a_history_are_ruled_out_by_it_however_its_leaders_date_their_blocks() {
    let (mut log, mut rng) = (Log::serving(1, 0), ChaCha20Rng::seed_from_u64(1));
    for _ in 0..100 {
        log.idle(500 * (rng.next_u64() % 20));
        log.time_ms -= [0, 999, 3_000][rng.next_u64() as usize % 3];
        log.append(|_| {});
    }
    let seals = all(&log);
    for (from, to) in seals.iter().flat_map(|from| seals.iter().map(move |to| (from, to))) {
        assert!(!seals.iter().any(|it| it.rules_out(&from.seal.claim, &to.seal.claim)));
    }
}
