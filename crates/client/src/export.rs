//! Fetching the signed zone from replicas that are not trusted, over a path that is not trusted either.
//!
//! The sites take turns. Each goes on from what the others have delivered, so neither a handover nor a
//! liar that sends slowly costs more than a turn.

use crate::{Cluster, ReplicaEntry, current::Present, http, status};
use borsh::BorshDeserialize;
use rayon::prelude::*;
use septet_ledger::{Account, Level, PausesProof, Rights, RightsProof, SealedPauses, undelegated};
use septet_zone::{
    Leaf, Name, Owner, Revision, Seal, Snapshot, ZoneKey,
    key::DnskeyError,
    marks::Marked,
    proof::ProvenLeaf,
    seal,
    trie::{Download, DownloadError, Excerpt, Hash, Prefix, Summary},
    undelegated::Undelegated,
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
    io::{self, BufRead, BufReader, Read, Write},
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
/// A site that has held a request for so long was waiting for the serial to tick.
const HELD: Duration = Duration::from_secs(1);
/// Room for some 50,000 registrars.
const MAX_ACCOUNTS_BYTES: u64 = 64 << 20;
/// For sites of 0.3.0, which send these in one piece. Room for some six million held names.
const MAX_UNDELEGATED_BYTES: u64 = 2 << 30;
/// What one thread reads at a time.
const PART_LEAVES: usize = 1 << 14;

pub use septet_ledger::update::REGISTRY_AS_OWNER;

/// What was exported.
#[derive(Clone, Debug)]
pub struct Exported {
    /// The zone matches it.
    pub seal: Seal,
    /// By the signatures of f + 1 sites, it is of the cluster's present history, and has every update
    /// that was saved before the export began.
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
    /// With [`Wanted::owners`], the registrars in the order of their admission, their rights, and the
    /// latest Unix time by which their updates have been judged, if that is proven.
    /// Sites of earlier releases do not send those.
    pub keys: Option<(Vec<Account>, Rights, Option<u64>)>,
}

impl Fetched {
    /// The zone and the owners of a `state` that is at hand, and that nobody vouches for.
    pub fn of_state(snapshot: Snapshot, state: &septet_ledger::State) -> Option<Self> {
        let books = state.books.root();
        let mut registrars = BTreeMap::from([(Owner::REGISTRY, REGISTRY_AS_OWNER.to_owned())]);
        let accounts = Account::all_proven_by(&state.prove_accounts(), &books)?;
        let keys = Some(proven_keys(&accounts, &RightsProof::of(&state.books), &books)?);
        registrars.extend(accounts.into_iter().map(|it| (it.owner, it.registrar.name)));
        let undelegated = undelegated::owned_in(&state.books);
        let (marked, signers) = (undelegated::marked_in(&state.books), BTreeMap::new());
        Some(Self { snapshot, is_fresh: false, registrars, signers, undelegated, marked, keys })
    }

    /// Writes the owners file: lines of `name registrar`.
    pub fn write_owners(&self, out: impl Write) -> io::Result<()> {
        // The dot tells a registrar of this name from the word for none.
        let name_of = |owner| match self.registrars[&owner].as_str() {
            septet_zone::marks::NO_OWNER => "-.",
            name => name,
        };
        septet_zone::export_owners(&self.snapshot, &self.undelegated, &self.marked, name_of, out)
    }
}

fn proven_keys(
    accounts: &[Account],
    proof: &RightsProof,
    books_root: &Hash,
) -> Option<(Vec<Account>, Rights, Option<u64>)> {
    let by_number = BTreeMap::from_iter(accounts.iter().map(|it| (it.owner, it.clone())));
    let (rights, date_s) = (proof.verify(books_root, accounts)?, proof.latest_date_s(books_root));
    Some((by_number.into_values().collect(), rights, date_s))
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
    #[error("it does not prove the registrars' roles and limits")]
    NoRights,
    #[error("its seal is old, of height {0}")]
    Behind(u64),
    #[error("it has another history than the sites that serve: see docs/runbooks/rollback.md")]
    OtherHistory,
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
    fetch_into(cluster, wanted, Download::with_progress(progress))
}

/// The same with a `download` of the caller's, such as one that keeps the zone in files.
pub fn fetch_into(
    cluster: &Cluster,
    wanted: Wanted,
    download: Download,
) -> Result<Fetched, ExportError> {
    let key = cluster.zone_key()?;
    Ok(fetch_since(cluster, Present::ask(cluster, key).as_ref(), 0, wanted, download)?.0)
}

/// As [`fetch`], of a version that is current by `present`, and at `least_height` or above, if one can
/// be had. It comes with the pauses under its seal, which show its history.
pub(crate) fn fetch_since(
    cluster: &Cluster,
    present: Option<&Present>,
    least_height: u64,
    wanted: Wanted,
    download: Download,
) -> Result<Traced, ExportError> {
    let fetcher = Fetcher {
        origin: &cluster.origin,
        key: cluster.zone_key()?,
        present,
        wants_current: present.is_some(),
        wants_owners: wanted.owners,
        wants_exact: !wanted.at_once,
        path: if wanted.at_once { "/newest-zone" } else { "/zone" },
        tick_wait: Duration::ZERO,
        download,
        revisions: HashSet::new(),
    };
    fetcher.newest(cluster, least_height)
}

pub(crate) type Traced = (Fetched, Option<SealedPauses>);

struct Fetcher<'a> {
    origin: &'a Name,
    key: ZoneKey,
    present: Option<&'a Present>,
    /// False once no site has given a version that `present` vouches for.
    wants_current: bool,
    wants_owners: bool,
    /// False once f + 1 sites, or all that answer, lack one: the cluster has stopped between two ticks.
    wants_exact: bool,
    path: &'static str,
    /// How long a site may send nothing because it waits for the serial to tick.
    tick_wait: Duration,
    download: Download,
    /// Of the versions that it has begun to read.
    revisions: HashSet<Revision>,
}

impl Fetcher<'_> {
    /// Goes on for as long as a round brings anything, or longer turns might, up to [`MAX_ROUNDS`].
    fn newest(mut self, cluster: &Cluster, least_height: u64) -> Result<Traced, ExportError> {
        // Without anyone to vouch for a version, each site's height may raise the floor.
        let reports =
            if self.wants_current { http::status_of_quorum(cluster) } else { status(cluster) };
        let mut periods = Vec::from_iter(reports.iter().flatten().map(|it| it.serial_period_ms));
        periods.sort_by_key(|&it| Reverse(it));
        let period_ms = periods.iter().take(cluster.threshold()).min().filter(|_| self.wants_exact);
        self.tick_wait = Duration::from_millis(period_ms.map_or(0, |&it| it.into()));
        let ticks_by = Instant::now() + 2 * self.tick_wait;
        let heights = reports.into_iter().map(|status| status.map(|status| status.height));
        let mut sources: Vec<_> = heights.zip(&cluster.replicas).collect();
        sources.sort_by_key(|(height, _)| Reverse(*height));

        // A liar can claim any height and then hand out an old version, truly sealed. The height
        // that f+1 sites claim has been reached by an honest one, so what is older is a last resort.
        let stored = sources.get(cluster.threshold() - 1).and_then(|(height, _)| *height);
        let stored = stored.filter(|_| !self.wants_current).unwrap_or(0);
        let (mut floor, mut turn) = (stored.max(least_height), FIRST_TURN);
        let mut failures = Vec::new();
        for _ in 0..MAX_ROUNDS {
            failures.clear();
            let (mut last_resort, mut inexact, mut awaits_tick) = (None, 0, false);
            let (received_bytes, mut needs_time) = (self.download.received_bytes(), false);
            for (_, replica) in &sources {
                let began = Instant::now();
                match self.fetch(replica, floor, turn) {
                    Ok(fetched) => return Ok(fetched),
                    Err(Failure::Behind(height)) => last_resort = last_resort.max(Some(height)),
                    Err(Failure::NotExact) => inexact += 1,
                    Err(Failure::Image(DownloadError::Keep(error))) => {
                        return Err(ExportError::Write(error));
                    }
                    Err(failure) => {
                        let failure =
                            format!("site {} at {}: {failure}", replica.id, replica.http_address());
                        tracing::warn!("no whole zone from {failure}");
                        failures.push(failure);
                    }
                }
                needs_time |= began.elapsed() >= turn && turn < LONGEST_TURN;
                // A long period outlasts the replicas, so each may be replaced while it waits.
                awaits_tick |= began.elapsed() >= HELD && Instant::now() < ticks_by;
                self.wants_exact &= inexact < cluster.threshold();
            }
            if self.download.received_bytes() > received_bytes || needs_time {
                turn = LONGEST_TURN.min(2 * turn);
            } else if inexact > 0 {
                self.wants_exact = false;
            } else if let Some(height) = last_resort {
                (floor, self.wants_current) = (height, false);
            } else if !awaits_tick {
                break;
            }
        }
        Err(ExportError::NoSource(failures))
    }

    /// All that is kept of the reply will have been checked, so only its time is limited.
    fn ask(
        &self,
        replica: &ReplicaEntry,
        turn: Duration,
    ) -> Result<(impl BufRead + use<>, Option<PausesProof>), ureq::Error> {
        let agent = http::patient_agent(turn, self.tick_wait);
        let url = http::url(replica, self.path);
        let is_brief = self.revisions.len() <= 1 && turn == FIRST_TURN;
        let max_bytes = if is_brief { BRIEF_SUMMARY_BYTES } else { Summary::MAX_BYTES };
        let reply = match self.download.summary(max_bytes) {
            None => agent.get(url).call(),
            Some(has) if is_brief => {
                agent.get(format!("{url}?{}", hex::encode(has.as_bytes()))).call()
            }
            Some(has) => agent.post(url).send(has.as_bytes()),
        }?;
        let history = reply.headers().get(PausesProof::HEADER);
        let history = history.and_then(|it| borsh::from_slice(&hex::decode(it).ok()?).ok());
        Ok((BufReader::new(reply.into_body().into_reader()), history))
    }

    fn fetch(
        &mut self,
        replica: &ReplicaEntry,
        least_height: u64,
        turn: Duration,
    ) -> Result<Traced, Failure> {
        let (mut body, history) = match self.ask(replica, turn) {
            Err(ureq::Error::StatusCode(403)) => return Err(Failure::Forbidden),
            reply => reply?,
        };
        let (seal, books) = <(Seal, Hash)>::deserialize_reader(&mut body)?;
        if !seal.verify(self.origin, &self.key) {
            return Err(Failure::BadSeal);
        } else if !seal.claim.whole {
            return Err(Failure::NotWhole);
        }
        let level = history.as_ref().and_then(PausesProof::level);
        let history = history.and_then(|it| it.verify(self.origin, &self.key));
        let history = history.filter(|it| it.seal.claim == seal.claim);
        let both = self.present.zip(history.as_ref());
        let is_fresh = both.is_some_and(|(present, history)| present.vouches_for(history));
        if both.is_some_and(|(present, history)| !present.agrees_with(history)) {
            return Err(Failure::OtherHistory);
        } else if seal.claim.height < least_height || (self.wants_current && !is_fresh) {
            return Err(Failure::Behind(seal.claim.height));
        } else if self.wants_exact && !seal.claim.is_exact() {
            return Err(Failure::NotExact);
        }
        self.revisions.insert(seal.claim.revision());
        let is_sealed = |zone: &Hash| seal::root(zone, &books) == seal.claim.root;
        let zone = self.download.read_from(&mut body, is_sealed)?;

        let mut names = BTreeMap::from([(Owner::REGISTRY, REGISTRY_AS_OWNER.to_owned())]);
        let (mut undelegated, mut marked) = (Vec::new(), Vec::new());
        let (mut signers, mut keys) = (BTreeMap::new(), None);
        if self.wants_owners {
            let mut body = body.take(MAX_ACCOUNTS_BYTES);
            let entries = Vec::<ProvenLeaf>::deserialize_reader(&mut body)?;
            let accounts = Account::all_proven_by(&entries, &books).ok_or(Failure::NoOwners)?;
            for account in &accounts {
                signers.extend(account.registrar.sig0_name.parse().map(|it| (it, account.owner)));
                names.insert(account.owner, account.registrar.name.clone());
            }
            let prefix = undelegated::prefix();
            let part = Excerpt::receive(body.get_mut(), &books, prefix, MAX_UNDELEGATED_BYTES)?;
            let part = part.ok_or(Failure::NoOwners)?;
            (undelegated, marked) = (undelegated::owned_in(&part), undelegated::marked_in(&part));
            body.set_limit(MAX_ACCOUNTS_BYTES);
            // Rule: only a version that an earlier release can serve may come without the rights.
            let is_old = history.as_ref().and(level).is_some_and(|it| it < Level::V10);
            if !(is_old || zone.salt().is_none()) || !body.fill_buf()?.is_empty() {
                let proof = RightsProof::deserialize_reader(&mut body)?;
                keys = Some(proven_keys(&accounts, &proof, &books).ok_or(Failure::NoRights)?);
            }
            let is_known = |owner| names.contains_key(&owner);
            let all_known =
                |part: Prefix| zone.scan(part).all(|it| is_known(Leaf::new(&it.1).owner()));
            if !(zone.parts(PART_LEAVES).into_par_iter().all(all_known)
                && undelegated.iter().all(|it| is_known(it.owner)))
            {
                return Err(Failure::NoOwners);
            }
        }
        let snapshot = Snapshot::new(self.origin.clone(), self.key, zone, seal);
        Ok((
            Fetched { snapshot, is_fresh, registrars: names, signers, undelegated, marked, keys },
            history,
        ))
    }
}
