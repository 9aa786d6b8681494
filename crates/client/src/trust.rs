//! Whose word counts: the newest roster that the zone key has vouched for, while that is recent.
//!
//! A roster's keys serve one key period, so an attacker who moves never has f+1 of one roster. It
//! has that many of several, so signatures under different rosters never add up. That a roster must
//! also be recent is a second line of defence.

use arc_swap::ArcSwapOption;
use ed25519_dalek::VerifyingKey;
use septet_ledger::{
    Site,
    update::acknowledgment::{Finding, SealedRoster, TreeSignature},
};
use septet_zone::{Name, Seal, ZoneKey};
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// The age up to which a seal vouches for its roster. An idle zone is sealed every 2 s, and the
/// cluster's clock may be 10 s off. The rest is room for the client's clock.
pub const RECENT: Duration = Duration::from_secs(30);

/// While the roster stays the same, one seal is checked in this time.
const RENEWAL_MS: u64 = 1_000;

/// So many good signatures are remembered. Each stands for up to 512 outcomes of one version at one
/// site, so the largest block brings about 85.
const MAX_VERIFIED: usize = 256;

/// A roster whose seal has been verified.
pub(crate) struct Vouched {
    pub sealed: SealedRoster,
    keys: Vec<VerifyingKey>,
    /// What was signed, which names its site, and the signature. The newest come first.
    verified: Mutex<VecDeque<([u8; 32], [u8; 64])>>,
}

impl Vouched {
    pub fn new(sealed: SealedRoster, origin: &Name, key: &ZoneKey) -> Option<Self> {
        sealed.verify(origin, key).then_some(())?;
        let keys = sealed.voting_keys.iter().map(|key| VerifyingKey::from_bytes(key).ok());
        let (keys, verified) = (keys.collect::<Option<_>>()?, Mutex::default());
        Some(Self { keys, sealed, verified })
    }

    /// Whether `signature` is that of `site` on `finding`.
    pub fn has_signed(&self, site: Site, finding: &Finding, signature: &TreeSignature) -> bool {
        let Some(message) = finding.signed_bytes(site, signature) else { return false };
        let verified = || self.verified.lock().unwrap_or_else(PoisonError::into_inner);
        if verified().contains(&(message, signature.signature)) {
            return true;
        }
        let is_good = self.key(site).is_some_and(|key| finding.is_signed_by(site, key, signature));
        if is_good {
            let mut verified = verified();
            verified.truncate(MAX_VERIFIED - 1);
            verified.push_front((message, signature.signature));
        }
        is_good
    }

    pub fn key(&self, site: Site) -> Option<&VerifyingKey> {
        self.keys.get(usize::from(site).checked_sub(1)?)
    }

    pub fn names(&self, site: Site, voting_key: &[u8; 32]) -> bool {
        self.key(site).is_some_and(|key| key.as_bytes() == voting_key)
    }

    /// f+1, by the roster and not by the cluster file.
    pub fn threshold(&self) -> usize {
        crate::cluster::threshold(self.keys.len())
    }

    pub fn is_recent(&self, now: SystemTime) -> bool {
        age(&self.sealed.seal, now) <= RECENT
    }
}

/// Zero for a seal that is a little ahead of our clock. One that is further ahead than [`RECENT`] was
/// made under a wrong date at some unknown time, and counts as old by as much.
pub(crate) fn age(seal: &Seal, now: SystemTime) -> Duration {
    let now = now.duration_since(UNIX_EPOCH).unwrap_or_default();
    let sealed = Duration::from_millis(seal.claim.time_ms);
    if sealed > now + RECENT { sealed - now } else { now.saturating_sub(sealed) }
}

/// The zone's public key, and all that has been learned from it.
pub(crate) struct Trust {
    pub origin: Name,
    pub key: ZoneKey,
    newest: ArcSwapOption<Vouched>,
}

impl Trust {
    pub fn new(origin: Name, key: ZoneKey) -> Self {
        Self { origin, key, newest: ArcSwapOption::empty() }
    }

    /// The newest roster seen, however old.
    pub fn newest(&self) -> Option<Arc<Vouched>> {
        self.newest.load_full()
    }

    /// Whether the roster behind `seal` is worth an [offer](Self::offer).
    pub fn wants(&self, seal: &Seal) -> bool {
        self.newest.load().as_ref().is_none_or(|held| {
            let (held, new) = (&held.sealed.seal.claim, &seal.claim);
            new.height > held.height
                && (new.roster != held.roster || new.time_ms.abs_diff(held.time_ms) >= RENEWAL_MS)
        })
    }

    /// Takes a roster from anyone. One that is forged, or no news, is ignored.
    pub fn offer(&self, sealed: &SealedRoster) {
        if !self.wants(&sealed.seal) {
            return;
        }
        let Some(new) = Vouched::new(sealed.clone(), &self.origin, &self.key) else { return };
        let (new, height) = (Arc::new(new), sealed.seal.claim.height);
        self.newest.rcu(|held| {
            let newer = held.clone().filter(|held| held.sealed.seal.claim.height >= height);
            Some(newer.unwrap_or_else(|| new.clone()))
        });
    }
}
