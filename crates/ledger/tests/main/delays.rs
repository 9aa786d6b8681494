//! The order that replaces the table of delays.

use crate::operators::order;
use septet_ledger::{
    Delays, DelaysProof,
    operators::{Action, Objection, Preview},
    testing::Log,
};

fn set(sites: u8, round_trip_ms: u16) -> Action {
    Action::SetDelays(Delays::from_fn(sites, |_, _| round_trip_ms).into())
}

#[test]
fn an_ordered_table_is_sealed_with_the_peak_of_all_before_it_and_outlives_a_rescue() {
    let mut log = Log::serving(1, 1);
    for (round_trip_ms, peak_ms) in [(10, 50), (300, 300), (80, 300)] {
        assert_eq!(order(&mut log, set(7, round_trip_ms)), Ok(()));
        let proof = DelaysProof::of(&log.versions.last().unwrap().0).unwrap();
        let ordered = proof.verify(&log.cluster).unwrap();
        assert_eq!(ordered.table.round_trip(1, 7).as_millis(), round_trip_ms.into());
        assert_eq!((ordered.height, ordered.peak_round_trip_ms), (log.state().height(), peak_ms));
    }
    let genesis = log.cluster.genesis.clone();
    let heir = log.estate().draft(1, genesis.sites, genesis.operators);
    assert_eq!(heir.settings.delays.longest().as_millis(), 40);

    let mut forged =
        borsh::to_vec(&DelaysProof::of(&log.versions.last().unwrap().0).unwrap()).unwrap();
    let table = borsh::to_vec(&Delays::from_fn(7, |_, _| 4_000)).unwrap();
    forged[..table.len()].copy_from_slice(&table);
    assert_eq!(borsh::from_slice::<DelaysProof>(&forged).unwrap().verify(&log.cluster), None);
}

#[test]
fn a_table_is_refused_for_other_sites_or_in_place_of_one_that_was_not_shown() {
    let mut log = Log::serving(1, 1);
    assert_eq!(order(&mut log, set(4, 9)), Err(Objection::Invalid));
    let prior = Preview::of(&log.cluster, log.state(), set(7, 9)).prior.unwrap();
    let previewed = |ms| Action::IfUnchanged { prior: prior.clone(), order: set(7, ms).into() };
    assert_eq!(order(&mut log, previewed(9)), Ok(()));
    assert_eq!(order(&mut log, previewed(8)), Err(Objection::Changed));
}

#[test]
fn a_second_founding_has_the_table_that_was_ordered_after_the_first() {
    let mut log = Log::serving(1, 1);
    let mut heir = log.successor();
    heir.sign_zone();
    assert_eq!(order(&mut heir, set(7, 300)), Ok(()));
    let (estate, genesis) = (log.estate().with_data_of(heir.state().clone()), &log.cluster.genesis);
    let second = estate.draft(2, genesis.sites.clone(), genesis.operators.clone());
    assert_eq!(second.settings.delays, Delays::from_fn(7, |_, _| 300));
}
