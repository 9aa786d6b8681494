//! The blocks of real clusters of earlier releases lead to the very versions that they sealed.
//!
//! If this fails, execution at an old level has changed. Keep the old rule in `src/legacy/`.

use crate::parallel::execute_both_ways;
use septet_ledger::{Block, Cluster, Executed, Finalized, Ledger, Level, State, Step};
use septet_zone::trie::{Prefix, Subtree, Trie};
use std::{collections::BTreeMap, process::Command, sync::Arc};

fn fixture(commit: &str, name: &str) -> Vec<u8> {
    let archive = format!("{}/../../fixtures/{commit}/stored.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let output = Command::new("tar").args(["-xOf", &archive, name]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// The signatures for `executed`, out of the recorded `step`. Markers in their place show where each lies.
fn signatures(state: &State, executed: &Executed, step: &Step) -> Vec<[u8; 64]> {
    let marker =
        |message: &Vec<u8>| std::array::from_fn(|at| blake3::hash(message).as_bytes()[at % 32]);
    let markers: Vec<[u8; 64]> = executed.zone.messages().iter().map(marker).collect();
    let leaves = executed.zone.signed(&state.zone, &markers);
    let recorded = |marker: &[u8; 64]| {
        leaves.iter().find_map(|(key, leaf)| {
            let at = leaf.as_ref()?.windows(64).position(|bytes| bytes == marker)?;
            step.zone.get(key)?.as_ref()?.get(at..)?.first_chunk().copied()
        })
    };
    markers.iter().map(|marker| recorded(marker).unwrap_or(*marker)).collect()
}

/// The entries of `kind` in all of `logs`, each of which is a commit and a folder in its archive.
fn recorded<T: borsh::BorshDeserialize>(logs: &[(&str, &str)], kind: &str) -> Vec<T> {
    let read = |(commit, folder): &(&str, &str)| {
        borsh::from_slice::<Vec<T>>(&fixture(commit, &format!("{folder}/{kind}"))).unwrap()
    };
    logs.iter().flat_map(read).collect()
}

/// Gives the last state. The archive of `commit` has the genesis file in `folder`. A later release may
/// have recorded a `sequel`.
fn replay(commit: &str, folder: &str, sequel: Option<(&str, &str)>) -> State {
    let logs = Vec::from_iter([(commit, "log")].into_iter().chain(sequel));
    let fixture = |name: &str| fixture(commit, name);
    let genesis = serde_json::from_slice(&fixture(&format!("{folder}/genesis.json"))).unwrap();
    let cluster = Arc::new(Cluster::new(genesis).unwrap());
    let zone =
        Trie::default().graft(Subtree::decode(Prefix::ALL, &fixture("log/zone"), None).unwrap());
    let mut state = State::at_genesis(&cluster, zone).unwrap();
    let mut steps: Vec<Step> = recorded(&logs, "steps");
    steps.sort_by_key(|step| step.after);
    steps.dedup_by_key(|step| step.after);
    let follow = |state: State, step| state.follow(&cluster, step).unwrap().state().clone();
    let last = steps.iter().fold(state.clone(), follow);

    // The journal also holds blocks that never became final.
    let blocks: Vec<Arc<Block>> = recorded(&logs, "blocks");
    let blocks = BTreeMap::from_iter(blocks.into_iter().map(|block| (block.digest(), block)));
    let chain =
        std::iter::successors(blocks.get(&last.progress.digest), |it| blocks.get(&it.parent));
    let (mut ledger, mut steps) = (Ledger::new(cluster.clone(), &state), steps.iter());
    for block in Vec::from_iter(chain).into_iter().rev() {
        let finalized = Finalized::by_consensus(block.clone(), block.digest());
        let Some(executed) = execute_both_ways(&mut ledger, (&cluster.origin, &state), &finalized)
        else {
            continue;
        };
        let step = steps.next().unwrap();
        let signatures = signatures(&state, &executed, step);
        let signed = state.assemble(&executed, &signatures).signed();
        assert_eq!(signed.claim, step.seal.claim, "after {block:?}");
        // The messages of a later key follow those of the cluster key.
        let of_cluster_key = &signatures[..signatures.len() / executed.messages().len()];
        for (message, signature) in executed.zone.messages().iter().zip(of_cluster_key) {
            assert!(septet_simd::Signed { key: &signed.key.0, message, signature }.verify());
        }
        state = signed.state;
        ledger.rebase(&state);
    }
    assert_eq!(state.height(), last.height());
    state
}

#[test]
fn recorded_blocks_of_level_7_reach_the_recorded_roots() {
    assert!(replay("b0f4b3d2", "rolling", None).affairs.keys.is_some());
}

#[test]
fn recorded_blocks_reach_the_recorded_roots() {
    let state = replay("9c93cd50", "stopped", None);
    assert!(state.height() > 200);
    assert_eq!(state.quota(septet_zone::Owner(1)).outcomes, 2_000_000);
}

#[test]
fn recorded_blocks_of_level_8_reach_the_recorded_roots() {
    let state = replay("304cc859", "stopped", None);
    assert!(state.progress.level == Level::V8 && state.affairs.keys.is_some());
}

#[test]
fn so_do_those_in_which_an_order_raises_level_7_to_8() {
    let state = replay("b0f4b3d2", "rolling", Some(("304cc859", "raised-log")));
    assert_eq!(state.progress.level, Level::V8);
}

#[test]
fn recorded_blocks_of_level_9_reach_the_recorded_roots() {
    let state = replay("82180db4", "stopped", None);
    assert!(state.progress.level == Level::V9 && state.affairs.keys.is_some());
}

#[test]
fn so_do_those_in_which_the_sites_raise_level_8_to_9() {
    let state = replay("304cc859", "stopped", Some(("82180db4", "raised-log")));
    assert_eq!(state.progress.level, Level::V9);
}
