//! Bugs that the checkers must catch, planted from outside a replica.
//!
//! `experiments/planted-bugs` plants the same ones in a copy of the source.

use clap::ValueEnum;
use septet_server::{Served, View};
use septet_zone::Snapshot;
use std::sync::Arc;

/// Each has the effect of a mistake in the replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Bug {
    /// Acknowledges before the flush: each flush of stored versions leaves the last write out
    EarlyAck,
    /// A quorum of 2f: one site more than f grants and releases everything
    SmallQuorum,
    /// No query waits for a version that is on its way
    NoFence,
    /// A leaf is served as `bad-chunks` sent it, with its last bit flipped
    UncheckedChunk,
}

impl Bug {
    /// The view of a replica that has this bug.
    pub(super) fn spoil(self, view: View) -> View {
        match (self, &view.exposed) {
            (Self::NoFence, Some(exposed)) => {
                View { fenced: exposed.height(), fences: Default::default(), ..view }
            }
            (Self::UncheckedChunk, Some(exposed)) => {
                View { exposed: Some(with_spoiled_leaf(exposed)), ..view }
            }
            _ => view,
        }
    }
}

fn with_spoiled_leaf(served: &Served) -> Arc<Served> {
    let Served { snapshot, books_root, roster } = served;
    let (key, value) = snapshot.trie().last().expect("a zone has an apex");
    let mut value = value.to_vec();
    *value.last_mut().expect("no leaf is empty") ^= 1;
    let zone = snapshot.trie().apply(&[(*key, Some(value.into()))].into());
    let snapshot =
        Snapshot::new(snapshot.origin().clone(), *snapshot.key(), zone, snapshot.seal().clone());
    Arc::new(Served { snapshot, books_root: *books_root, roster: roster.clone() })
}
