//! A version as the server takes it.

use septet_ledger::{Cluster, Pauses, Version};
use septet_server::Served;
use septet_zone::{Snapshot, proof::ProvenLeaf};
use std::sync::Arc;

/// A zone that is not yet whole is never served.
pub fn served(cluster: &Cluster, version: &Version) -> Option<Arc<Served>> {
    let (state, seal, origin) = (version.state(), version.seal(), cluster.origin.clone());
    let served = || Served {
        snapshot: Snapshot::new(origin, version.key(), state.zone.clone(), seal.clone()),
        roster: state.affairs.roster.voting_keys(),
        pauses: ProvenLeaf::of(&state.books, &Pauses::KEY),
        books_root: state.books.root(),
    };
    seal.claim.whole.then(served).map(Arc::new)
}
