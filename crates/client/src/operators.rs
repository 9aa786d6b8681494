//! What operators ask of the HTTP ports. All calls block, and trust no single site.

use crate::{Cluster, ReplicaEntry, current, http, signed::Signers};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{
    Roster, RosterProof, Site, Standing,
    keys::{KeysProof, ZoneKeys},
    operators::{Action, Decision, Mandate, Preview, Proposal, SealedDecision},
};
use septet_zone::{Name, ZoneKey};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

const ASK_AGAIN: Duration = Duration::from_millis(100);
/// The HTTP status for an order that has neither a decision nor enough approvals.
const NO_DECISION: u16 = 400;
/// That for one which has no decision, and whose expiry the log's date has passed.
const VOID: u16 = 410;
const PREVIEW_TRIES: u32 = 3;
const MAX_DECISION_BYTES: u64 = 16 << 10;
const MAX_ROSTER_BYTES: u64 = 256 << 10;
const MAX_STANDINGS_BYTES: u64 = 1 << 20;

/// Hands `mandate` to every site until f + 1 show a decision that `key` has sealed, and gives that
/// with their numbers. With `None` the outcome is unknown, and it is safe to submit it again.
pub fn submit(
    cluster: &Cluster,
    key: ZoneKey,
    mandate: &Mandate,
    deadline: Instant,
) -> Option<(Decision, Vec<Site>)> {
    let (sender, decisions) = mpsc::channel();
    for replica in cluster.replicas.iter().cloned() {
        let (sender, mandate, origin) = (sender.clone(), mandate.clone(), cluster.origin.clone());
        thread::spawn(move || {
            for tries in 1.. {
                let shown: Option<SealedDecision> = post(&replica, "/mandate", &mandate);
                let decision = shown.and_then(|it| it.verify(&mandate.proposal, &origin, &key));
                // The send fails once the caller has what it needs.
                if sender.send((replica.id, decision)).is_err() || decision.is_some() {
                    return;
                }
                // Between near sites a decision comes soon, and a long list has hundreds to wait for.
                thread::sleep(ASK_AGAIN * tries.min(5) / 5);
            }
        });
    }
    let mut sites = BTreeSet::new();
    loop {
        let left = deadline.checked_duration_since(Instant::now())?;
        if let (site, Some(decision)) = decisions.recv_timeout(left).ok()? {
            sites.insert(site);
            if sites.len() == cluster.threshold() {
                return Some((decision, sites.into_iter().collect()));
            }
        }
    }
}

/// Learns what became of orders, and hands none of them in.
pub struct Hindsight<'a> {
    cluster: &'a Cluster,
    key: ZoneKey,
    signers: Option<Signers<'a>>,
    up_to_date: Vec<Site>,
}

/// What became of an order.
pub enum Fate {
    /// As these f + 1 sites show.
    Decided(Decision, Vec<Site>),
    /// f + 1 sites that have all that is saved know of no decision.
    Undecided,
    /// They also sign that the log's date is past its expiry, so it will get none.
    Void,
}

impl<'a> Hindsight<'a> {
    /// It knows of all that was saved before this call.
    pub fn new(cluster: &'a Cluster, key: ZoneKey) -> Self {
        let signers = Signers::ask(cluster);
        let up_to_date = signers.iter().flat_map(|it| current::up_to_date(cluster, it)).collect();
        Self { cluster, key, signers, up_to_date }
    }

    /// Whether enough sites are up to date to show that an order has no decision.
    pub fn has_enough_sites(&self) -> bool {
        self.up_to_date.len() >= self.cluster.threshold()
    }

    /// None if too few sites tell.
    pub fn fate(&self, proposal: &Proposal) -> Option<Fate> {
        let Self { cluster, key, signers, up_to_date } = self;
        let bare = Mandate { proposal: proposal.clone(), approvals: Vec::new() };
        let (body, deadline) = (borsh::to_vec(&bare).ok()?, Instant::now() + http::REQUEST_TIMEOUT);
        let statuses = http::at_all(cluster, |site| {
            while up_to_date.contains(&site.id) && Instant::now() < deadline {
                let reply =
                    signers.as_ref()?.request(site, "/mandate", Some(&body), MAX_DECISION_BYTES)?;
                match reply.status {
                    NO_DECISION | VOID => return Some(reply.status),
                    401.. => thread::sleep(ASK_AGAIN),
                    _ => {
                        let shown: SealedDecision = borsh::from_slice(&reply.body).ok()?;
                        return shown.verify(proposal, &cluster.origin, key).map(|_| reply.status);
                    }
                }
            }
            None
        });
        let count = |status| statuses.iter().filter(|it| **it == Some(status)).count();
        let denials = count(VOID) + count(NO_DECISION);
        if count(VOID) >= cluster.threshold() {
            return Some(Fate::Void);
        } else if denials >= cluster.threshold() && denials == statuses.iter().flatten().count() {
            return Some(Fate::Undecided);
        }
        let (decision, sites) =
            submit(cluster, *key, &bare, Instant::now() + http::REQUEST_TIMEOUT)?;
        Some(Fate::Decided(decision, sites))
    }
}

/// What `action` would do now, as f + 1 sites tell alike. Of two such answers the later one counts.
pub fn preview(cluster: &Cluster, action: &Action) -> Option<Preview> {
    let (signers, body) = (Signers::ask(cluster)?, borsh::to_vec(action).ok()?);
    for tries in 0..PREVIEW_TRIES {
        thread::sleep(tries * ASK_AGAIN);
        let began = Instant::now();
        let told = http::at_all(cluster, |site| {
            let reply = signers.request(site, "/preview", Some(&body), MAX_DECISION_BYTES)?;
            borsh::from_slice::<Preview>(reply.content()?).ok()
        });
        let mut told = Vec::from_iter(told.into_iter().flatten());
        told.sort_by_key(|preview| std::cmp::Reverse(preview.height));
        told.iter_mut().for_each(|preview| preview.height = 0);
        let is_vouched = |k: &usize| {
            told[..=*k].iter().filter(|it| **it == told[*k]).count() == cluster.threshold()
        };
        let found = (0..told.len()).find(is_vouched);
        // Sites may have been busy, or between two versions. Silent ones are not worth another wait.
        if found.is_some() || (told.is_empty() && began.elapsed() > 10 * ASK_AGAIN) {
            return found.map(|k| told.swap_remove(k));
        }
    }
    None
}

fn post<T: BorshDeserialize>(
    replica: &ReplicaEntry,
    path: &str,
    body: &impl BorshSerialize,
) -> Option<T> {
    let request = http::agent(http::REQUEST_TIMEOUT).post(http::url(replica, path));
    decode(request.send(borsh::to_vec(body).ok()?).ok()?.into_body())
}

fn decode<T: BorshDeserialize>(body: ureq::Body) -> Option<T> {
    borsh::from_slice(&body.into_with_config().limit(MAX_DECISION_BYTES).read_to_vec().ok()?).ok()
}

/// The roster that each of the `sites` has stored, if it answers with one that `cluster` has sealed.
pub fn rosters(sites: &Cluster, cluster: &septet_ledger::Cluster) -> Vec<Option<RosterProof>> {
    let replies = http::get_all(sites, "/roster", MAX_ROSTER_BYTES).into_iter();
    let proofs = replies.map(|reply| borsh::from_slice::<RosterProof>(&reply?).ok());
    proofs.map(|proof| proof.filter(|proof| proof.verify(cluster).is_some())).collect()
}

/// The newest of those, in the history that the cluster goes on with.
pub fn roster(cluster: &septet_ledger::Cluster, sites: &Cluster) -> Option<(Roster, RosterProof)> {
    let proofs = Vec::from_iter(rosters(sites, cluster).into_iter().flatten());
    newest_of(sites, proofs.first()?.summary.charter.key, proofs)
}

/// The same under a seal of the key in the cluster file.
pub fn newest_roster(cluster: &Cluster) -> Option<Roster> {
    let key = cluster.zone_key().ok()?;
    let replies = http::get_all(cluster, "/roster", MAX_ROSTER_BYTES).into_iter();
    let proofs = replies.filter_map(|reply| borsh::from_slice(&reply?).ok());
    Some(newest_of(cluster, key, proofs.collect())?.0)
}

fn newest_of(
    sites: &Cluster,
    key: ZoneKey,
    proofs: Vec<RosterProof>,
) -> Option<(Roster, RosterProof)> {
    let verified = proofs.into_iter().filter_map(|proof| {
        let roster = proof.verify_by_key(&sites.origin, &key)?.clone();
        Some((proof.summary.seal.claim, (roster, proof)))
    });
    current::newest(sites, key, verified.collect(), |one, other| one.0 == other.0)
}

/// The zone's newest keys that `cluster` has sealed, in the history that it goes on with.
pub fn zone_keys(sites: &Cluster, cluster: &septet_ledger::Cluster) -> Option<ZoneKeys> {
    let (mut key, mut shown) = (None, Vec::new());
    for reply in http::get_all(sites, "/zone-keys", MAX_ROSTER_BYTES).into_iter().flatten() {
        if let Ok(proof) = borsh::from_slice::<KeysProof>(&reply)
            && let Some((_, keys)) = proof.verify(cluster)
        {
            key = Some(proof.summary.charter.key);
            shown.push((proof.summary.seal.claim, keys));
        }
    }
    current::newest(sites, key?, shown, PartialEq::eq)
}

/// The role and the brake of the key that signs as `signer`. `None` unless f + 1 sites tell the same
/// role. Their counts may differ while the key is in use, and the median is given.
pub fn standing(cluster: &Cluster, signer: &Name) -> Option<Standing> {
    let path = format!("/standing/{}", hex::encode(signer.as_slice()));
    let told = current::Informed::ask(cluster)?.ask_all(&path, MAX_DECISION_BYTES);
    vouched_standing(cluster, told, by_deletions)
}

/// The same for each key that the brake has refused in the last hour.
pub fn braked(cluster: &Cluster) -> Vec<Standing> {
    vouched_standings(cluster, "/braked", by_deletions)
}

/// The same for each key that has made a mass change in the last hour, or was refused one.
pub fn mass_changers(cluster: &Cluster) -> Vec<Standing> {
    vouched_standings(cluster, "/mass-changes", |it| it.redirections)
}

/// The count whose median is taken.
type Rank = fn(&Standing) -> u64;

fn by_deletions(standing: &Standing) -> u64 {
    standing.deletions_left().unwrap_or(u64::MAX)
}

fn vouched_standings(cluster: &Cluster, path: &str, rank: Rank) -> Vec<Standing> {
    let mut told: BTreeMap<String, Vec<Standing>> = BTreeMap::new();
    for list in http::ask_all::<Vec<Standing>>(cluster, path, MAX_STANDINGS_BYTES) {
        let once_each = list.into_iter().flatten().map(|it| (it.registrar.clone(), it));
        for (registrar, standing) in BTreeMap::from_iter(once_each) {
            told.entry(registrar).or_default().push(standing);
        }
    }
    told.into_values().filter_map(|told| vouched_standing(cluster, told, rank)).collect()
}

fn vouched_standing(cluster: &Cluster, mut told: Vec<Standing>, rank: Rank) -> Option<Standing> {
    told.sort_by_key(|it| (it.registrar.clone(), it.role, rank(it)));
    let groups = told.chunk_by(|a, b| (&a.registrar, a.role) == (&b.registrar, b.role));
    let alike = groups.max_by_key(|it| it.len()).filter(|it| it.len() >= cluster.threshold())?;
    Some(alike[alike.len() / 2].clone())
}
