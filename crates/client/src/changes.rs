//! Fetching the chain of changes, from sites that are not trusted.

use crate::{
    Cluster, ReplicaEntry,
    current::{Informed, Present},
    http,
};
use borsh::BorshDeserialize;
use bytes::Bytes;
use septet_ledger::{
    chain::{Part, Volume},
    history::{LastChanges, LastChangesProof},
};
use septet_zone::Claim;
use std::{
    cell::RefCell,
    cmp::Reverse,
    io::{BufReader, Read},
    time::{Duration, Instant},
};

/// More than the end of a chain takes, with all that is left of the history below level 9.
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

/// The same, and whether f + 1 sites vouch that it has every change that was saved before this call.
pub fn current_changes(cluster: &Cluster) -> Option<(LastChanges, bool)> {
    let present = Present::ask(cluster, cluster.zone_key().ok()?);
    let changes = recent_changes(cluster)?;
    let is_current = present.is_some_and(|it| it.is_covered_by(&changes.claim));
    Some((changes, is_current))
}

/// How one site has served a reader of volumes.
#[derive(Clone, Copy, Default)]
struct Service {
    /// How long its last reply took. A false one counts as a whole turn.
    took: Duration,
    /// How often in a row it has let its turn pass.
    timeouts: usize,
}

/// Fetches each part of a volume from the quickest site that has it. Blocks.
pub fn archive(cluster: &Cluster) -> impl Fn(&Volume, Part) -> Option<Bytes> + use<'_> {
    let sites =
        RefCell::new(Vec::from_iter(cluster.replicas.iter().map(|it| (it, Service::default()))));
    move |volume, part| {
        let (path, mut sites) = (format!("/changes/{}/{part}", volume.number), sites.borrow_mut());
        let (place, mut lacking) = (volume.place_of(part), Vec::new());
        (0..TURNS.len() as u32).find_map(|round| {
            sites.sort_by_key(|it| it.1.took);
            sites.iter_mut().find_map(|(site, service)| {
                let turn =
                    *TURNS[..2].get(service.timeouts).filter(|_| !lacking.contains(&site.id))?;
                let (began, mut bytes) = (Instant::now(), Vec::new());
                let reply = http::get(site, &path, turn, place.end - place.start + 1);
                // A site that is busy with other exports says so, and has a place again soon.
                if let Err(ureq::Error::StatusCode(_)) = reply {
                    std::thread::sleep(round * PAUSE);
                    return None;
                }
                let _as_if_short = reply.map(|mut body| body.read_to_end(&mut bytes));
                let (is_true, took) = (volume.has(part, &bytes), began.elapsed());
                let timeouts = if took >= turn { service.timeouts + 1 } else { 0 };
                *service = Service { took: if is_true { took } else { turn }, timeouts };
                lacking.extend((timeouts == 0).then_some(site.id));
                is_true.then(|| bytes.into())
            })
        })
    }
}
