//! Nothing from a disk or a peer is believed unless this cluster sealed it.

use crate::execution::{add, delete, run};
use bytes::Bytes;
use septet_ledger::{Notice, State, Statement, Step, Unsound, Version, testing::Log};
use septet_zone::{
    Seal,
    trie::{Changes, Trie},
};

fn log(seed: u64) -> Log {
    let mut log = Log::serving(seed, 5);
    log.open_refresh(2);
    log.finish_resharing();
    for label in ["one", "two"] {
        let update = add(&log, label);
        run(&mut log, &[&update]);
    }
    log
}

fn tries(version: &Version) -> [Trie; 2] {
    [version.state().zone.clone(), version.state().books.clone()]
}

fn flipped(value: &[u8], at: usize) -> Bytes {
    let mut value = value.to_vec();
    value[at] ^= 1;
    value.into()
}

/// `changes` with an entry added, and with each entry left out, deleted or altered.
fn tampered(changes: &Changes) -> Vec<Changes> {
    let mut all = vec![changes.clone()];
    all[0].insert([0xee; 20], Some(Bytes::from_static(b"more")));
    for (key, value) in changes {
        let mut without = changes.clone();
        without.remove(key);
        let others = value.iter().flat_map(|v| [None, Some(Bytes::new()), Some(flipped(v, 0))]);
        all.extend(others.map(|v| without.clone().into_iter().chain([(*key, v)]).collect()));
        all.extend(value.is_some().then_some(without));
    }
    all
}

#[test]
fn steps_lead_a_follower_from_genesis_through_a_refresh() {
    let log = log(1);
    let mut state = log.genesis.clone();
    for (version, step) in &log.versions {
        assert_eq!(step.after, state.height());
        state = state.follow(&log.cluster, step).unwrap().state().clone();
        assert_eq!(state.progress, version.state().progress);
        assert_eq!(format!("{:?}", state.affairs), format!("{:?}", version.state().affairs));
    }
}

#[test]
fn a_step_that_was_tampered_with_is_refused() {
    let log = log(1);
    let mut before: &State = &log.genesis;
    for (version, step) in &log.versions {
        let zone = tampered(&step.zone).into_iter().map(|zone| Step { zone, ..step.clone() });
        let books = tampered(&step.books).into_iter().map(|books| Step { books, ..step.clone() });
        for step in zone.chain(books) {
            assert!(before.follow(&log.cluster, &step).is_err());
        }
        before = version.state();
    }
    let [.., (first, _), _, (_, third)] = &log.versions[..] else { panic!() };
    assert_eq!(first.state().follow(&log.cluster, third).err(), Some(Unsound::Root));
}

/// A follower fences what a step changes. It would go on denying this name, unmarked, and tell
/// its peers that it had fenced the version in which the name was saved.
#[test]
fn a_step_cannot_hide_a_change_that_was_undone() {
    let mut log = log(1);
    for change in [add, delete] {
        let update = change(&log, "brief");
        run(&mut log, &[&update]);
    }
    let [.., (before, _), (_, added), (_, deleted)] = &log.versions[..] else { panic!() };
    let both = |one: &Changes, other: &Changes| one.clone().into_iter().chain(other.clone());
    let merged = Step {
        after: added.after,
        zone: both(&added.zone, &deleted.zone).collect(),
        books: both(&added.books, &deleted.books).collect(),
        seal: deleted.seal.clone(),
    };
    let touched = |step: &Step| septet_zone::touched(&before.state().zone, &step.zone).len();
    assert_eq!((touched(added), touched(&merged)), (3, 0));
    assert_eq!(before.state().follow(&log.cluster, &merged).err(), Some(Unsound::Leap));
}

#[test]
fn every_byte_of_a_seal_counts() {
    let log = log(1);
    let [.., (before, _), (version, step)] = &log.versions[..] else { panic!() };
    let bytes = borsh::to_vec(version.seal()).unwrap();
    for at in 0..bytes.len() {
        let seal: Seal = borsh::from_slice(&flipped(&bytes, at)).unwrap();
        let step = Step { seal: seal.clone(), ..step.clone() };
        assert_eq!(before.state().follow(&log.cluster, &step).err(), Some(Unsound::Seal));
        assert_eq!(Version::verify(&log.cluster, tries(version), seal).err(), Some(Unsound::Seal));
    }
}

#[test]
fn a_version_is_refused_if_any_entry_differs() {
    let log = log(1);
    let version = &log.versions.last().unwrap().0;
    let verify = |tries| Version::verify(&log.cluster, tries, version.seal().clone());
    assert_eq!(verify(tries(version)).unwrap().state().progress, version.state().progress);
    for table in 0..2 {
        for (key, value) in tries(version)[table].iter() {
            for value in [None, Some(Bytes::new()), Some(flipped(value, value.len() - 1))] {
                let mut tries = tries(version);
                tries[table] = tries[table].apply(&[(*key, value)].into());
                assert!(verify(tries).is_err());
            }
        }
        let mut summary = version.summary();
        summary.roots[table][0] ^= 1;
        assert_eq!(summary.verify(&log.cluster), Err(Unsound::Root));
    }
    let other_zone = State::at_genesis(&log.cluster, version.state().zone.clone());
    assert_eq!(other_zone.err(), Some(Unsound::Root));
}

#[test]
fn another_clusters_versions_are_refused() {
    let (ours, theirs) = (log(1), log(2));
    let (version, step) = &theirs.versions[0];
    let verified = Version::verify(&ours.cluster, tries(version), version.seal().clone());
    assert_eq!(verified.err(), Some(Unsound::Charter));
    assert_eq!(ours.genesis.follow(&ours.cluster, step).err(), Some(Unsound::Charter));
    assert_eq!(version.summary().verify(&ours.cluster), Err(Unsound::Charter));
}

/// An attacker who moves collects the identities. The voting keys would take copies of secrets.
#[test]
fn all_founding_keys_together_cannot_change_a_key_that_is_known() {
    let (ours, theirs) = (log(1), log(2));
    let genuine = ours.versions[0].0.summary();
    let mut forged = theirs.versions.last().unwrap().0.summary();
    let statement = Statement::Witness(forged.charter.key);
    let witness = |site, key| {
        let key = &ours.keys.identities[&key];
        (site, Notice::sign(&ours.cluster.id, site, statement.clone(), key).signature)
    };
    let founders = || ours.cluster.genesis.sites.iter();
    forged.charter.witnesses = founders().map(|it| witness(it.id, it.member.identity)).collect();
    assert_eq!(forged.verify(&ours.cluster), Err(Unsound::Charter));
    forged.charter.witnesses = founders().map(|it| witness(it.id, it.member.voting_key)).collect();
    assert_eq!(forged.verify(&ours.cluster), Ok(()));

    ours.cluster.pin(genuine.charter.key);
    ours.cluster.pin(forged.charter.key);
    assert_eq!(forged.verify(&ours.cluster), Err(Unsound::Charter));
    assert_eq!(genuine.verify(&ours.cluster), Ok(()));
}

#[test]
fn four_stolen_founding_keys_cannot_forge_a_charter() {
    let (ours, theirs) = (log(1), log(2));
    let mut summary = theirs.versions[0].0.summary();
    let statement = Statement::Witness(summary.charter.key);
    let witness = |site: u8, member: septet_ledger::Member| {
        let key = &ours.keys.identities[&member.voting_key];
        (site, Notice::sign(&ours.cluster.id, site, statement.clone(), key).signature)
    };
    let founder = |site: u8| ours.cluster.genesis.sites[usize::from(site) - 1].member;
    let stolen = [4, 5, 6, 7].map(|site| witness(site, founder(site)));
    let genuine = ours.versions[0].0.summary().charter.witnesses;
    let fifths = [
        stolen[0],
        (1, genuine[&1]),
        witness(1, founder(4)),
        witness(0, founder(4)),
        witness(8, founder(4)),
        witness(2, ours.affairs().roster.card(2).unwrap().member),
    ];
    for fifth in fifths {
        summary.charter.witnesses = stolen.into_iter().chain([fifth]).collect();
        assert_eq!(summary.verify(&ours.cluster), Err(Unsound::Charter));
    }
    summary.charter.witnesses = stolen.into_iter().chain([witness(1, founder(1))]).collect();
    assert_eq!(summary.verify(&ours.cluster), Ok(()));
}
