//! Whether a sealed version is *current*: of the history that the cluster goes on with, and with every
//! update that was saved before the sites were asked. Exports, `sync` and a guard's transfers share this test.
//!
//! A height alone does not show it, since a history that a rollback has lost may be the higher one.
//! So f + 1 sites with a lease, which a forked site lacks, each show a fence and their newest seal.
//!
//! Rule: a version is current if, for each of f + 1 such sites, it covers the fence, and is no earlier than
//! that seal, by height and by date. Its own [pauses](SealedPauses) must show the same history, whatever the clocks did.

use crate::{Cluster, ReplicaEntry, http, signed::Signers};
use septet_ledger::{
    SealedPauses, Site, Status,
    update::acknowledgment::{Acknowledgment, Finding, fence_digest},
};
use septet_zone::{Claim, ZoneKey};
use serde::de::DeserializeOwned;
use std::{thread, time::Duration};

const MAX_FENCE_BYTES: u64 = 8 << 10;
/// The sites are asked so often, since their keys or leases may be changing just then.
const TRIES: u32 = 5;
const PAUSE: Duration = Duration::from_millis(200);

/// What one site has signed together with a new nonce, under its key in the roster of `newest`.
struct Statement {
    site: Site,
    /// It covers all saved updates. The seal may not, since an update is acknowledged before it is sealed.
    fence: u64,
    newest: SealedPauses,
    /// f + 1, by that roster.
    threshold: usize,
}

/// The statements of at least f + 1 sites of one roster, so that one is an honest site's.
pub(crate) struct Present(Vec<Statement>);

impl Present {
    /// None if too few sites have a lease, or are in reach. Blocks.
    ///
    /// It waits only for 2f + 1 statements of one roster, since f + 1 of those are honest.
    pub fn ask(cluster: &Cluster, key: ZoneKey) -> Option<Self> {
        Self::ask_for(2 * cluster.threshold() - 1, cluster, key)
    }

    /// The same with each site that answers at all.
    fn ask_all(cluster: &Cluster, key: ZoneKey) -> Option<Self> {
        Self::ask_for(cluster.replicas.len(), cluster, key)
    }

    fn ask_for(statements: usize, cluster: &Cluster, key: ZoneKey) -> Option<Self> {
        let (nonce, roster) = (rand::random(), |it: &Statement| it.newest.seal.claim.roster);
        (0..TRIES).find_map(|tries| {
            thread::sleep(tries * PAUSE);
            let asked = cluster.clone();
            let ask = move |site: &ReplicaEntry| Statement::ask(&asked, key, site, nonce);
            let replies = http::at_enough(cluster, ask, |so_far| {
                let rosters = || so_far.iter().flatten().map(roster);
                rosters().any(|one| rosters().filter(|it| *it == one).count() >= statements)
            });
            let mut all = Vec::from_iter(replies.into_iter().flatten());
            let is_shared = |it: &&Statement| {
                all.iter().filter(|other| roster(other) == roster(it)).count() >= it.threshold
            };
            let shared = roster(all.iter().filter(is_shared).max_by_key(|it| it.newest.height())?);
            all.retain(|it| roster(it) == shared);
            Some(Self(all))
        })
    }

    /// False if `sealed` is of another history.
    pub fn agrees_with(&self, sealed: &SealedPauses) -> bool {
        self.is_said_by_enough(|it| it.newest.agrees_with(sealed))
    }

    /// Whether `version` is current.
    pub fn vouches_for(&self, version: &SealedPauses) -> bool {
        self.is_said_by_enough(|it| {
            it.is_covered_by(&version.seal.claim) && it.newest.agrees_with(version)
        })
    }

    /// The same for a version whose pauses are not known.
    pub fn is_covered_by(&self, claim: &Claim) -> bool {
        self.is_said_by_enough(|it| it.is_covered_by(claim))
    }

    fn is_said_by_enough(&self, says: impl Fn(&Statement) -> bool) -> bool {
        self.0.iter().filter(|it| says(it)).count() >= self.0[0].threshold
    }
}

/// The sites that show by now all that was saved before this call. Only their silence about a change
/// or a decision means that there is none. Empty if too few sites have a lease. Blocks.
pub(crate) fn up_to_date(cluster: &Cluster, signers: &Signers) -> Vec<Site> {
    let present = cluster.zone_key().ok().and_then(|key| Present::ask_all(cluster, key));
    let sites = http::at_all(cluster, |site| {
        let fence = present.as_ref()?.0.iter().find(|it| it.site == site.id)?.fence;
        for tries in 0..TRIES {
            thread::sleep(tries * PAUSE);
            if signers.status(site)?.height >= fence {
                return Some(site.id);
            }
        }
        None
    });
    sites.into_iter().flatten().collect()
}

/// The sites to ask about what an order may just have changed. It is done at f + 1 sites, so all the
/// others may still tell the old value.
///
/// Rule: if 2f + 1 sites are up to date, no other is asked. Of fewer, the hostile ones could be most.
pub(crate) struct Informed<'a> {
    cluster: &'a Cluster,
    signers: Signers<'a>,
    sites: Vec<Site>,
}

impl<'a> Informed<'a> {
    /// Waits for the sites that are just behind. None unless f + 1 show one roster.
    pub fn ask(cluster: &'a Cluster) -> Option<Self> {
        let signers = Signers::ask(cluster)?;
        let mut sites = up_to_date(cluster, &signers);
        if sites.len() < 2 * cluster.threshold() - 1 {
            sites = cluster.replicas.iter().map(|it| it.id).collect();
        }
        Some(Self { cluster, signers, sites })
    }

    /// The JSON at `path`.
    pub fn ask_all<T: DeserializeOwned + Send>(&self, path: &str, max_bytes: u64) -> Vec<T> {
        self.at_each(|site| self.signers.request(site, path, None, max_bytes)?.json())
    }

    fn at_each<T: Send>(&self, ask: impl Fn(&ReplicaEntry) -> Option<T> + Sync) -> Vec<T> {
        let ask = |site: &ReplicaEntry| self.sites.contains(&site.id).then(|| ask(site))?;
        http::at_all(self.cluster, ask).into_iter().flatten().collect()
    }
}

/// As [`crate::signed_status`], without the sites that may lack the last order, if enough others remain.
pub fn current_status(cluster: &Cluster) -> Vec<Status> {
    Informed::ask(cluster).map(|it| it.at_each(|site| it.signers.status(site))).unwrap_or_default()
}

/// The newest of the things that sites have just `shown`, each under a seal of `key`. If they differ,
/// and f + 1 sites have a lease, only those count that may precede these sites' newest seals.
pub(crate) fn newest<T>(
    cluster: &Cluster,
    key: ZoneKey,
    shown: Vec<(Claim, T)>,
    are_alike: impl Fn(&T, &T) -> bool,
) -> Option<T> {
    let differ = shown.iter().any(|(_, it)| !are_alike(it, &shown[0].1));
    let present = differ.then(|| Present::ask_all(cluster, key)).flatten();
    let is_present = |claim: &Claim| {
        let follows = |it: &Statement| may_precede(claim, &it.newest.seal.claim);
        present.as_ref().is_some_and(|it| it.is_said_by_enough(follows))
    };
    Some(shown.into_iter().max_by_key(|(claim, _)| (is_present(claim), claim.height))?.1)
}

fn may_precede(first: &Claim, second: &Claim) -> bool {
    first == second || (first.height < second.height && first.time_ms <= second.time_ms)
}

impl Statement {
    fn is_covered_by(&self, claim: &Claim) -> bool {
        self.fence <= claim.height && may_precede(&self.newest.seal.claim, claim)
    }

    fn ask(cluster: &Cluster, zone_key: ZoneKey, site: &ReplicaEntry, nonce: u64) -> Option<Self> {
        let (fence, signed): (u64, String) =
            http::ask(site, &format!("/fence/{nonce}"), MAX_FENCE_BYTES)?;
        let signed: Acknowledgment = borsh::from_slice(&hex::decode(signed).ok()?).ok()?;
        let http::NewestSeal { sealed: newest, roster, .. } =
            http::newest_seal(cluster, zone_key, site, nonce)?;
        let update = fence_digest(nonce, fence);
        let finding = Finding { zone_key, update, rcode: 0, extended_error: 0 };
        let is_signed = roster.has_signed(site.id, &finding, &signed.signature);
        is_signed.then(|| Self { site: site.id, fence, newest, threshold: roster.threshold() })
    }
}
