//! Fetching the proof of which names have changed, from sites that are not trusted.

use crate::{Cluster, ReplicaEntry, current::Informed, http};
use borsh::BorshDeserialize;
use septet_ledger::history::{LastChanges, LastChangesProof};
use septet_zone::Claim;
use std::{cmp::Reverse, io::BufReader, time::Duration};

/// More than a full history takes.
const MAX_BYTES: u64 = 128 << 20;
/// How long each site may take, in each round. A liar that sends slowly costs the first only.
const TURNS: [Duration; 3] =
    [Duration::from_secs(10), Duration::from_secs(60), Duration::from_secs(300)];
const PAUSE: Duration = Duration::from_millis(500);

/// When each name was last changed, in a version that is not older than `floor`. None if no site
/// proves that. Blocks.
pub fn last_changes(cluster: &Cluster, floor: &Claim) -> Option<LastChanges> {
    let key = cluster.zone_key().ok()?;
    let ask = |replica: &ReplicaEntry, turn| {
        let mut body = BufReader::new(http::get(replica, "/changes", turn, MAX_BYTES).ok()?);
        let proof = LastChangesProof::deserialize_reader(&mut body).ok()?;
        // A history that a rollback has ended may be higher, but it is not later.
        let is_new = |it: &Claim| it.height >= floor.height && it.time_ms >= floor.time_ms;
        proof.verify(&cluster.origin, &key).filter(|it| is_new(&it.claim))
    };
    (0..).zip(TURNS).find_map(|(round, turn)| {
        std::thread::sleep(round * PAUSE);
        cluster.replicas.iter().find_map(|replica| ask(replica, turn))
    })
}

/// The same, in a version that is not older than what f + 1 sites have stored. An update is saved before
/// it is sealed, so they first get the time to store all that is saved.
pub fn recent_changes(cluster: &Cluster) -> Option<LastChanges> {
    Informed::ask(cluster);
    let mut claims = Vec::from_iter(http::seals(cluster).into_iter().map(|it| it.1.seal.claim));
    claims.sort_by_key(|claim| Reverse(claim.time_ms));
    last_changes(cluster, claims.get(cluster.threshold() - 1)?)
}
