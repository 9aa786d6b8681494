//! Executes every block that the ledger's tests of commit 82180db4 make, and compares the versions.
//!
//! 1. In a checkout of that commit, apply `record.patch`, and run
//!    `CORPUS=DIR cargo test -p septet-ledger --test main`.
//! 2. Copy this file to `crates/ledger/tests/`, and run `CORPUS=DIR cargo test -p septet-ledger --test replay`.

use borsh::BorshDeserialize;
use septet_ledger::*;
use septet_zone::{Claim, Trie};
use std::{collections::HashMap, sync::Arc};

#[test]
fn each_block_gives_the_recorded_version() {
    let (mut good, mut blocks, mut updates, mut orders, mut bad) = (0, 0, 0, 0, Vec::new());
    for file in std::fs::read_dir(std::env::var("CORPUS").unwrap()).unwrap() {
        let path = file.unwrap().path();
        // That test sets the level by hand.
        if path.to_string_lossy().contains("no_state_of_an_unknown_level") {
            continue;
        }
        let bytes = std::fs::read(&path).unwrap();
        let one = || {
            let rest = &mut &bytes[..];
            let genesis: Genesis =
                serde_json::from_slice(&Vec::<u8>::deserialize(rest).unwrap()).unwrap();
            let cluster = Arc::new(Cluster::new(genesis).unwrap());
            let tries = [(); 2].map(|()| Trie::read_from(&mut *rest).unwrap());
            let root = tries[1].root();
            let state = State::at_start(&cluster, tries).unwrap();
            assert_eq!(state.books.root(), root);
            let mut known = HashMap::from([(
                state.progress.digest,
                (Ledger::new(cluster.clone(), &state), state),
            )]);
            let mut counts = [0; 3];
            while !rest.is_empty() {
                let (block, result) =
                    <(Block, Option<(Vec<[u8; 64]>, Claim, [u32; 3])>)>::deserialize(rest).unwrap();
                let (mut ledger, mut state) = known[&block.parent].clone();
                let (digest, height) = (block.digest(), block.height);
                counts = [
                    counts[0] + 1,
                    counts[1] + block.updates.len(),
                    counts[2] + block.mandates.len(),
                ];
                let executed =
                    ledger.execute(&Finalized::by_consensus(block.into(), digest), |_| None);
                assert_eq!(executed.is_some(), result.is_some(), "{height}");
                if let Some((executed, (signatures, claim, numbers))) = executed.zip(result) {
                    let signed = state.assemble(&executed, &signatures).signed();
                    assert_eq!(signed.claim, claim, "{height}");
                    assert_eq!(
                        [
                            executed.decided.len(),
                            executed.deferred.len(),
                            executed.crowded_out.len()
                        ]
                        .map(|it| it as u32),
                        numbers
                    );
                    state = signed.state;
                    ledger.rebase(&state);
                }
                known.insert(digest, (ledger, state));
            }
            counts
        };
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(one)) {
            Ok([a, b, c]) => {
                (good, blocks, updates, orders) = (good + 1, blocks + a, updates + b, orders + c)
            }
            Err(_) => {
                println!("BAD {path:?}");
                bad.push(path)
            }
        }
    }
    println!("{good} logs, {blocks} blocks, {updates} updates, {orders} orders; bad {}", bad.len());
    assert!(bad.is_empty());
}
