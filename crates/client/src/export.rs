//! Fetching the signed zone from replicas that are not trusted, over a path that is not trusted either.
//!
//! The sites take turns. Each goes on from what the others have delivered, so neither a handover nor a
//! liar that sends slowly costs more than a turn.

use crate::{Cluster, ReplicaEntry, http, status, trust::Vouched};
use borsh::BorshDeserialize;
use septet_ledger::{
    Account, Level, undelegated,
    update::acknowledgment::{Acknowledgment, Finding, fence_digest},
};
use septet_zone::{
    Leaf, Name, Owner, Revision, Seal, Snapshot, ZoneKey,
    key::DnskeyError,
    marks::Marked,
    proof::ProvenLeaf,
    seal,
    trie::{Download, DownloadError, Excerpt, Hash, Summary},
    undelegated::Undelegated,
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
    io::{self, BufReader, Read, Write},
    thread,
    time::{Duration, Instant},
};

/// The turns double from round to round, so that on a slow link each is still worth its start.
const FIRST_TURN: Duration = Duration::from_secs(20);
const LONGEST_TURN: Duration = Duration::from_secs(640);
/// A liar can send the same genuine chunks again and again, and a link can be too slow for the zone's
/// changes. With five honest sites these rounds have room for over three days of downloading.
const MAX_ROUNDS: u32 = 100;
/// While the zone stands still, a summary of this size says all that matters. It fits into a URL.
const BRIEF_SUMMARY_BYTES: usize = 1 << 10;
const MAX_FENCE_BYTES: u64 = 8 << 10;
/// The sites are asked for their fences so often, since their keys may be changing just then.
const FENCE_TRIES: u32 = 3;
const FENCE_PAUSE: Duration = Duration::from_millis(200);
/// Room for some 50,000 registrars.
const MAX_ACCOUNTS_BYTES: u64 = 64 << 20;
/// Room for some six million held names, or five times as many that are locked or reserved.
const MAX_UNDELEGATED_BYTES: u64 = 2 << 30;

pub use septet_ledger::update::REGISTRY_AS_OWNER;

/// What was exported.
#[derive(Clone, Debug)]
pub struct Exported {
    /// The zone matches it.
    pub seal: Seal,
    /// By the signatures of f + 1 sites, it has every update that was saved before the export began.
    pub is_fresh: bool,
}

/// A version that has been checked against its seal.
pub struct Fetched {
    /// The zone.
    pub snapshot: Snapshot,
    /// See [`Exported::is_fresh`].
    pub is_fresh: bool,
    /// With [`Wanted::owners`], the name of each owner.
    pub registrars: BTreeMap<Owner, String>,
    /// With [`Wanted::owners`], the owner for each name that a key signs as.
    pub signers: BTreeMap<Name, Owner>,
    /// With [`Wanted::owners`], the names that have an owner and no delegation.
    pub undelegated: Vec<Undelegated>,
    /// The same for the names that are held, locked or reserved.
    pub marked: Vec<Marked>,
}

impl Fetched {
    /// Writes the owners file: lines of `name registrar`.
    pub fn write_owners(&self, out: impl Write) -> io::Result<()> {
        let name_of = |owner| self.registrars[&owner].as_str();
        septet_zone::export_owners(&self.snapshot, &self.undelegated, &self.marked, name_of, out)
    }
}

/// What [`fetch`] is to bring. By default that is a zone which its serial names.
#[derive(Clone, Copy, Default)]
pub struct Wanted {
    /// Also who owns each name.
    pub owners: bool,
    /// The newest version at once, and not that of the serial's next tick.
    pub at_once: bool,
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
    #[error("it does not export to this address: add that to export_to in its site.toml")]
    Forbidden,
    #[error(transparent)]
    Read(#[from] io::Error),
    #[error("its seal is not signed with the cluster file's dnskey")]
    BadSeal,
    #[error("the zone is still being signed for the first time")]
    NotWhole,
    #[error(transparent)]
    Image(#[from] DownloadError),
    #[error("it does not prove who owns each delegation")]
    NoOwners,
    #[error("its seal is old, of height {0}")]
    Behind(u64),
    #[error("its zone has changed since its serial rose")]
    NotExact,
}

/// Writes the newest version that can be had as a zone file. Nothing is written before all of it
/// has been checked. Blocks.
pub fn export(cluster: &Cluster, out: impl Write) -> Result<Exported, ExportError> {
    export_with_owners(cluster, out, None::<io::Sink>)
}

/// As [`export`], and writes the owners file of the same version: lines of `name registrar`.
pub fn export_with_owners(
    cluster: &Cluster,
    out: impl Write,
    owners: Option<impl Write>,
) -> Result<Exported, ExportError> {
    let zone = fetch(cluster, Wanted { owners: owners.is_some(), at_once: false }, |_| {})?;
    septet_zone::export(&zone.snapshot, out).map_err(ExportError::Write)?;
    owners.map_or(Ok(()), |out| zone.write_owners(out)).map_err(ExportError::Write)?;
    Ok(Exported { seal: zone.snapshot.seal().clone(), is_fresh: zone.is_fresh })
}

/// Fetches the newest version that can be had, and tells `progress` which fraction of it has come.
/// Blocks.
pub fn fetch(
    cluster: &Cluster,
    wanted: Wanted,
    progress: impl FnMut(f64) + Send + 'static,
) -> Result<Fetched, ExportError> {
    let key = cluster.zone_key()?;
    let saved_height = saved_height(cluster, key);
    let (origin, download, revisions) =
        (&cluster.origin, Download::with_progress(progress), HashSet::new());
    let fetcher = Fetcher {
        origin,
        key,
        wants_owners: wanted.owners,
        has_undelegated: true,
        wants_exact: !wanted.at_once,
        path: if wanted.at_once { "/newest-zone" } else { "/zone" },
        download,
        revisions,
    };
    let zone = fetcher.newest(cluster, saved_height.unwrap_or(0))?;
    let is_fresh = saved_height.is_some_and(|it| it <= zone.snapshot.seal().claim.height);
    Ok(Fetched { is_fresh, ..zone })
}

/// A height that covers all saved updates. Stored heights do not show it, since an update is
/// acknowledged before it is sealed. Of f + 1 fences that keys of one roster have signed together
/// with a new nonce, one is an honest site's, and is not from before now.
fn saved_height(cluster: &Cluster, zone_key: ZoneKey) -> Option<u64> {
    let nonce = rand::random();
    let verified = |(replica, reply): (&ReplicaEntry, Option<Option<(u64, String)>>)| {
        let (height, signed) = reply??;
        let signed: Acknowledgment = borsh::from_slice(&hex::decode(signed).ok()?).ok()?;
        let roster = Vouched::new(signed.roster, &cluster.origin, &zone_key)?;
        let update = fence_digest(nonce, height);
        let finding = Finding { zone_key, update, rcode: 0, extended_error: 0 };
        roster.has_signed(replica.id, &finding, &signed.signature).then_some((roster, height))
    };
    (0..FENCE_TRIES).find_map(|tries| {
        thread::sleep(tries * FENCE_PAUSE);
        let replies = http::ask_all(cluster, &format!("/fence/{nonce}"), MAX_FENCE_BYTES);
        let mut fences = Vec::from_iter(cluster.replicas.iter().zip(replies).filter_map(verified));
        fences.sort_by_key(|(_, height)| *height);
        let vouched_for = |(roster, _): &(Vouched, u64)| {
            let keys = &roster.sealed.voting_keys;
            let mut alike = fences.iter().filter(|(other, _)| other.sealed.voting_keys == *keys);
            alike.nth(roster.threshold() - 1).map(|(_, height)| *height)
        };
        fences.iter().filter_map(vouched_for).min()
    })
}

struct Fetcher<'a> {
    origin: &'a Name,
    key: ZoneKey,
    wants_owners: bool,
    /// False at level 6, which has no such names, and whose sites may send no proof of that.
    has_undelegated: bool,
    /// False once f + 1 sites, or all that answer, lack one: the cluster has stopped between two ticks.
    wants_exact: bool,
    path: &'static str,
    download: Download,
    /// Of the versions that it has begun to read.
    revisions: HashSet<Revision>,
}

impl Fetcher<'_> {
    /// Goes on for as long as a round brings anything, or longer turns might, up to [`MAX_ROUNDS`].
    fn newest(mut self, cluster: &Cluster, saved_height: u64) -> Result<Fetched, ExportError> {
        let reports = status(cluster);
        let count =
            |is_old| reports.iter().flatten().filter(|it| (it.level < Level::V7) == is_old).count();
        self.has_undelegated = count(false) >= count(true).min(cluster.threshold());
        let heights = reports.into_iter().map(|status| status.map(|status| status.height));
        let mut sources: Vec<_> = heights.zip(&cluster.replicas).collect();
        sources.sort_by_key(|(height, _)| Reverse(*height));

        // A liar can claim any height and then hand out an old version, truly sealed. The height
        // that f+1 sites claim has been reached by an honest one, so what is older is a last resort.
        let stored = sources.get(cluster.threshold() - 1).and_then(|(height, _)| *height);
        let (mut floor, mut turn) = (stored.unwrap_or(0).max(saved_height), FIRST_TURN);
        let mut failures = Vec::new();
        for _ in 0..MAX_ROUNDS {
            failures.clear();
            let (mut last_resort, mut inexact) = (None, 0);
            let (received_bytes, mut needs_time) = (self.download.received_bytes(), false);
            for (_, replica) in &sources {
                let began = Instant::now();
                match self.fetch(replica, floor, turn) {
                    Ok(fetched) => return Ok(fetched),
                    Err(Failure::Behind(height)) => last_resort = last_resort.max(Some(height)),
                    Err(Failure::NotExact) => inexact += 1,
                    Err(failure) => {
                        let failure =
                            format!("site {} at {}: {failure}", replica.id, replica.http_address());
                        tracing::warn!("no whole zone from {failure}");
                        failures.push(failure);
                    }
                }
                needs_time |= began.elapsed() >= turn && turn < LONGEST_TURN;
                self.wants_exact &= inexact < cluster.threshold();
            }
            if self.download.received_bytes() > received_bytes || needs_time {
                turn = LONGEST_TURN.min(2 * turn);
            } else if inexact > 0 {
                self.wants_exact = false;
            } else if let Some(height) = last_resort {
                floor = height;
            } else {
                break;
            }
        }
        Err(ExportError::NoSource(failures))
    }

    /// All that is kept of the reply will have been checked, so only its time is limited.
    fn ask(&self, replica: &ReplicaEntry, turn: Duration) -> Result<Box<dyn Read>, ureq::Error> {
        let get = |path: &str| http::get(replica, path, turn, u64::MAX);
        let is_brief = self.revisions.len() <= 1 && turn == FIRST_TURN;
        let max_bytes = if is_brief { BRIEF_SUMMARY_BYTES } else { Summary::MAX_BYTES };
        Ok(match self.download.summary(max_bytes) {
            None => Box::new(get(self.path)?),
            Some(has) if is_brief => {
                Box::new(get(&format!("{}?{}", self.path, hex::encode(has.as_bytes())))?)
            }
            Some(has) => {
                Box::new(http::post(replica, (self.path, has.as_bytes()), turn, u64::MAX)?)
            }
        })
    }

    fn fetch(
        &mut self,
        replica: &ReplicaEntry,
        least_height: u64,
        turn: Duration,
    ) -> Result<Fetched, Failure> {
        let mut body = match self.ask(replica, turn) {
            Err(ureq::Error::StatusCode(403)) => return Err(Failure::Forbidden),
            reply => BufReader::new(reply?),
        };
        let (seal, books) = <(Seal, Hash)>::deserialize_reader(&mut body)?;
        if !seal.verify(self.origin, &self.key) {
            return Err(Failure::BadSeal);
        } else if !seal.claim.whole {
            return Err(Failure::NotWhole);
        } else if seal.claim.height < least_height {
            return Err(Failure::Behind(seal.claim.height));
        } else if self.wants_exact && !seal.claim.is_exact() {
            return Err(Failure::NotExact);
        }
        self.revisions.insert(seal.claim.revision());
        let is_sealed = |zone: &Hash| seal::root(zone, &books) == seal.claim.root;
        let zone = self.download.read_from(&mut body, is_sealed)?;

        let mut names = BTreeMap::from([(Owner::REGISTRY, REGISTRY_AS_OWNER.to_owned())]);
        let (mut undelegated, mut marked) = (Vec::new(), Vec::new());
        let mut signers = BTreeMap::new();
        if self.wants_owners {
            let mut body = body.take(MAX_ACCOUNTS_BYTES);
            for _ in 0..u32::deserialize_reader(&mut body)? {
                let entry = ProvenLeaf::deserialize_reader(&mut body)?;
                let account = Account::proven_by(&entry, &books).ok_or(Failure::NoOwners)?;
                signers.extend(account.registrar.sig0_name.parse().map(|it| (it, account.owner)));
                names.insert(account.owner, account.registrar.name);
            }
            body.set_limit(MAX_UNDELEGATED_BYTES);
            let proof = Excerpt::deserialize_reader(&mut body);
            if proof.is_ok() || self.has_undelegated {
                let proof = proof?;
                undelegated = undelegated::proven_by(&proof, &books).ok_or(Failure::NoOwners)?;
                marked = undelegated::marked_by(&proof, &books).ok_or(Failure::NoOwners)?;
            }
            let owners = zone.iter().map(|(_, leaf)| Leaf::new(leaf).owner());
            if owners
                .chain(undelegated.iter().map(|it| it.owner))
                .any(|it| !names.contains_key(&it))
            {
                return Err(Failure::NoOwners);
            }
        }
        let snapshot = Snapshot::new(self.origin.clone(), self.key, zone, seal);
        Ok(Fetched { snapshot, is_fresh: false, registrars: names, signers, undelegated, marked })
    }
}
