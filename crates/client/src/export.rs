//! Fetching the signed zone from a replica that is not trusted.

use crate::{Cluster, ReplicaEntry, http, status};
use borsh::BorshDeserialize;
use septet_zone::{Name, Seal, Snapshot, Trie, ZoneKey, key::DnskeyError, seal, trie::Hash};
use std::{
    cmp::Reverse,
    collections::VecDeque,
    io::{self, BufReader, Write},
    time::Duration,
};

/// What one hostile replica can cost, with a slow or an endless reply.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_HEIGHT_BYTES: u64 = 64;
const MAX_IMAGE_BYTES: u64 = 16 << 30;

/// What was exported.
#[derive(Clone, Debug)]
pub struct Exported {
    /// The zone matches it.
    pub seal: Seal,
    /// By the word of f + 1 sites, it has every update that was saved before the export began.
    pub is_fresh: bool,
}

/// Why the zone was not exported.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The cluster file has no usable key.
    #[error("the cluster file's dnskey cannot check the zone: {0}")]
    Key(#[from] DnskeyError),
    /// What went wrong with each replica.
    #[error("no replica gave a zone that matches a valid seal:\n  {}", .0.join("\n  "))]
    NoSource(Vec<String>),
    /// The output failed.
    #[error("cannot write the zone: {0}")]
    Write(io::Error),
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Http(#[from] ureq::Error),
    #[error(transparent)]
    Read(#[from] io::Error),
    #[error("its seal is not signed with the cluster file's dnskey")]
    BadSeal,
    #[error("the zone is still being signed for the first time")]
    NotWhole,
    #[error("its zone does not match its seal")]
    WrongRoot,
    #[error("its seal is old, of height {0}")]
    Behind(u64),
}

/// Writes the newest version that can be had as a zone file. Nothing is written before all of it
/// has been checked. Blocks.
pub fn export(cluster: &Cluster, out: impl Write) -> Result<Exported, ExportError> {
    let saved_height = saved_height(cluster);
    let snapshot = newest(cluster, cluster.zone_key()?, saved_height.unwrap_or(0))?;
    septet_zone::export(&snapshot, out).map_err(ExportError::Write)?;
    let seal = snapshot.seal().clone();
    Ok(Exported { is_fresh: saved_height.is_some_and(|it| it <= seal.claim.height), seal })
}

/// A height that covers all saved updates. Stored heights do not show it, since an update is
/// acknowledged before it is sealed. Of the f + 1 lowest fences, one is an honest site's.
fn saved_height(cluster: &Cluster) -> Option<u64> {
    let replies = http::ask_all::<Option<u64>>(cluster, "/fence", MAX_HEIGHT_BYTES);
    let mut fences: Vec<u64> = replies.into_iter().flatten().flatten().collect();
    fences.sort_unstable();
    fences.get(cluster.threshold() - 1).copied()
}

fn newest(cluster: &Cluster, key: ZoneKey, saved_height: u64) -> Result<Snapshot, ExportError> {
    let heights = status(cluster).into_iter().map(|status| status.map(|status| status.height));
    let mut sources: Vec<_> = heights.zip(&cluster.replicas).collect();
    sources.sort_by_key(|(height, _)| Reverse(*height));

    // A liar can claim any height and then hand out an old version, truly sealed. The height
    // that f+1 sites claim has been reached by an honest one, so what is older is a last resort.
    let stored = sources.get(cluster.threshold() - 1).and_then(|(height, _)| *height);
    let floor = stored.unwrap_or(0).max(saved_height);
    let mut sources: VecDeque<_> = sources.into_iter().map(|(_, replica)| replica).collect();
    let (mut behind, mut failures) = (Vec::new(), Vec::new());
    loop {
        behind.sort_by_key(|(height, _)| *height);
        let is_last_resort = sources.is_empty();
        let next = sources.pop_front().map(|replica| (floor, replica)).or_else(|| behind.pop());
        let Some((least_height, replica)) = next else {
            return Err(ExportError::NoSource(failures));
        };
        match fetch(replica, &cluster.origin, key, least_height) {
            Ok(snapshot) => return Ok(snapshot),
            Err(Failure::Behind(height)) if !is_last_resort => behind.push((height, replica)),
            Err(failure) => {
                let failure =
                    format!("site {} at {}: {failure}", replica.id, replica.http_address());
                tracing::warn!("no zone from {failure}");
                failures.push(failure);
            }
        }
    }
}

fn fetch(
    replica: &ReplicaEntry,
    origin: &Name,
    key: ZoneKey,
    least_height: u64,
) -> Result<Snapshot, Failure> {
    let mut body = BufReader::new(http::get(replica, "/zone", DOWNLOAD_TIMEOUT, MAX_IMAGE_BYTES)?);
    let (seal, books) = <(Seal, Hash)>::deserialize_reader(&mut body)?;
    if !seal.verify(origin, &key) {
        return Err(Failure::BadSeal);
    } else if !seal.claim.whole {
        return Err(Failure::NotWhole);
    } else if seal.claim.height < least_height {
        return Err(Failure::Behind(seal.claim.height));
    }
    let zone = Trie::read_from(body)?;
    if seal::root(&zone.root(), &books) != seal.claim.root {
        return Err(Failure::WrongRoot);
    }
    Ok(Snapshot::new(origin.clone(), key, zone, seal))
}
