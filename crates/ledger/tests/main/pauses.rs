//! Whether two seals belong to one history.

use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use septet_ledger::{PausesProof, SealedPauses, Unsound, Version, testing::Log};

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
    assert!(seals.iter().all(|seal| borsh::to_vec(&seal.pauses).unwrap().len() <= 524));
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
