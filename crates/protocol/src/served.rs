//! A version as the server takes it.

use septet_ledger::{Cluster, Pauses, SealedPauses, SecondaryStatus, Signed, Status, Version};
use septet_server::{LastTransfer, Served, View};
use septet_zone::{Seal, Snapshot, proof::ProvenLeaf};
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

/// For [`septet_server::Unsealed`]. It lacks what only proofs need.
pub fn served_unsealed(cluster: &Cluster, version: &Signed) -> Option<Arc<Served>> {
    let Signed { state, claim, key } = version;
    let blank = Seal { claim: *claim, signature: [0; 64] };
    let served = || Served {
        snapshot: Snapshot::new(cluster.origin.clone(), *key, state.zone.clone(), blank),
        roster: Vec::new(),
        pauses: None,
        books_root: state.books.root(),
    };
    claim.whole.then(served).map(Arc::new)
}

/// False if a rollback lies between two sealed versions, or if either does not prove its pauses.
pub fn are_of_one_history(one: &Served, other: &Served) -> bool {
    let [one, other] = [one, other].map(|it| {
        let pauses = Pauses::proven_by(it.pauses.as_ref()?, &it.books_root)?;
        Some(SealedPauses { seal: it.snapshot.seal().clone(), pauses })
    });
    one.zip(other).is_some_and(|(one, other)| one.agrees_with(&other))
}

/// `rest`, with what `view` says about an outage.
pub fn status_of_view(view: &View, rest: Status) -> Status {
    Status {
        is_in_outage: view.outage.is_some(),
        is_serial_in_doubt: view.outage.as_ref().is_some_and(|outage| !outage.is_serial_sure),
        denials_lack_soa: view.omits_soa(),
        ..rest
    }
}

/// The secondaries that this process has served, as of the uptime `now`.
pub fn secondaries(now: std::time::Duration) -> Vec<SecondaryStatus> {
    let of = |LastTransfer { entry, serial, at }| {
        let age_s = now.saturating_sub(at).as_secs();
        SecondaryStatus { mirror: None, entry: entry as u32, serial, age_s }
    };
    septet_server::last_transfers().into_iter().map(of).collect()
}
