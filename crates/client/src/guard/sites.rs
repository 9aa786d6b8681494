//! What the guard knows of each site: how far it has come, and how it has behaved.

use super::relay::lock;
use crate::{Cluster, trust::Vouched};
use septet_ledger::Site;
use septet_server::uptime;
use septet_zone::proof::VotingKey;
use std::{
    net::SocketAddr,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// A liar is asked last for this long.
const SHUN_S: u64 = 60;
/// One line in the log for each site in this time, at most.
const LOG_GAP_S: u64 = 10;

/// What no honest replica sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// A reply that does not follow the format, or that nobody asked for.
    Malformed,
    /// A seal that the zone key did not sign, or that of a zone not yet wholly signed.
    BadSeal,
    /// Leaves or a roster that the seal does not cover, or too few leaves.
    BadProof,
    /// An unmarked version below the height asked for.
    OldSeal,
    /// A digest that a proof of the same version refutes.
    FalseDigest,
}

/// What an honest replica may do, too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    /// It had nothing to serve.
    Declined,
    /// It marked its reply, or its seal was too old for the guard.
    Stale,
    /// Others, asked later, answered first.
    Slow,
    /// Its key has left the roster, or is about to enter it.
    Handover,
    /// Its seal is of another history than the one that the guard remembers.
    OtherHistory,
    /// Another site answered at its address: a mistake in the cluster file, or someone on the path.
    WrongSite,
}

impl Lie {
    /// Every one, with its name in logs and metrics.
    pub(super) const ALL: [(Self, &str); 5] = [
        (Self::Malformed, "malformed"),
        (Self::BadSeal, "bad_seal"),
        (Self::BadProof, "bad_proof"),
        (Self::OldSeal, "old_seal"),
        (Self::FalseDigest, "false_digest"),
    ];
}

impl Excuse {
    /// Every one, with its name in metrics.
    pub(super) const ALL: [(Self, &str); 6] = [
        (Self::Declined, "declined"),
        (Self::Stale, "stale"),
        (Self::Slow, "slow"),
        (Self::Handover, "handover"),
        (Self::OtherHistory, "other_history"),
        (Self::WrongSite, "wrong_site"),
    ];
}

struct Record {
    address: SocketAddr,
    /// With the key under which it was claimed.
    height: Mutex<(VotingKey, u64)>,
    lies: [AtomicU64; Lie::ALL.len()],
    excuses: [AtomicU64; Excuse::ALL.len()],
    /// On the clock of [`uptime`], as is the next.
    shunned_until_s: AtomicU64,
    quiet_until_s: AtomicU64,
}

#[cfg_attr(test, derive(Default))]
pub(super) struct Sites(Vec<Record>);

impl Sites {
    pub fn new(cluster: &Cluster) -> Self {
        let records = cluster.replicas.iter().map(|replica| Record {
            address: replica.dns_address(),
            height: Mutex::default(),
            lies: Default::default(),
            excuses: Default::default(),
            shunned_until_s: AtomicU64::default(),
            quiet_until_s: AtomicU64::default(),
        });
        Self(records.collect())
    }

    pub fn numbers(&self) -> impl Iterator<Item = Site> + use<> {
        1..=self.0.len() as Site
    }

    fn record(&self, site: Site) -> &Record {
        &self.0[usize::from(site) - 1]
    }

    pub fn address(&self, site: Site) -> SocketAddr {
        self.record(site).address
    }

    /// The version that `site` last claimed to have exposed, if it did so under `voting_key`.
    ///
    /// Rule: a boast ends with its key period, though its connection may last longer.
    pub fn height(&self, site: Site, voting_key: &VotingKey) -> u64 {
        let (claimed_under, height) = *lock(&self.record(site).height);
        if claimed_under == *voting_key { height } else { 0 }
    }

    /// The same, under its key in `roster`.
    pub fn claimed_height(&self, site: Site, roster: &Vouched) -> u64 {
        roster.key(site).map_or(0, |key| self.height(site, key.as_bytes()))
    }

    /// The highest version up to `limit` that f+1 sites claim to have exposed.
    pub fn exposed_by_enough(&self, limit: u64, roster: &Vouched) -> u64 {
        let mut heights = Vec::from_iter(self.numbers().map(|it| self.claimed_height(it, roster)));
        heights.sort_unstable();
        heights.into_iter().nth_back(roster.threshold() - 1).unwrap_or(0).min(limit)
    }

    /// The last claim and not the highest, so that a boast ends with the process that made it.
    pub fn set_height(&self, site: Site, voting_key: VotingKey, height: u64) {
        *lock(&self.record(site).height) = (voting_key, height);
    }

    pub fn blame(&self, site: Site, lie: Lie) {
        let (record, now_s) = (self.record(site), uptime().as_secs());
        let count = record.lies[lie as usize].fetch_add(1, Relaxed) + 1;
        record.shunned_until_s.store(now_s + SHUN_S, Relaxed);
        let next_line = |until_s| (until_s <= now_s).then_some(now_s + LOG_GAP_S);
        if record.quiet_until_s.fetch_update(Relaxed, Relaxed, next_line).is_ok() {
            let (address, lie) = (record.address, Lie::ALL[lie as usize].1);
            tracing::warn!(site, %address, %lie, count, "discarded a lie: tell the zone's operators");
        }
    }

    pub fn excuse(&self, site: Site, excuse: Excuse) {
        self.record(site).excuses[excuse as usize].fetch_add(1, Relaxed);
    }

    pub fn is_shunned(&self, site: Site) -> bool {
        let until_s = self.record(site).shunned_until_s.load(Relaxed);
        until_s > 0 && uptime().as_secs() < until_s
    }

    pub fn lies(&self, site: Site, lie: Lie) -> u64 {
        self.record(site).lies[lie as usize].load(Relaxed)
    }

    pub fn excuses(&self, site: Site, excuse: Excuse) -> u64 {
        self.record(site).excuses[excuse as usize].load(Relaxed)
    }
}
