//! A token bucket for each peer.

use septet_protocol::{Identity, Peer};
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// Lets each peer have so much a second, and a second's worth at once.
///
/// Rule: each incarnation has its own, so that a hostile one cannot use up its successor's.
pub struct Ration {
    per_s: u64,
    /// When each peer will have paid for all that it has had.
    paid_at: BTreeMap<Identity, SystemTime>,
}

impl Ration {
    pub fn new(per_s: u64) -> Self {
        Self { per_s, paid_at: BTreeMap::new() }
    }

    /// False, and nothing is taken, if `peer` has had its ration.
    pub fn take(&mut self, peer: Peer, amount: usize, now: SystemTime) -> bool {
        const BURST: Duration = Duration::from_secs(1);
        if !self.paid_at.contains_key(&peer.identity) {
            self.paid_at.retain(|_, paid_at| *paid_at > now);
        }
        let paid_at = self.paid_at.entry(peer.identity).or_insert(now);
        *paid_at = (*paid_at).clamp(now, now + BURST * 2);
        let allowed = *paid_at <= now + BURST;
        if allowed {
            *paid_at += Duration::from_nanos(amount as u64 * 1_000_000_000 / self.per_s);
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_uses_up_its_ration_leaves_its_successor_a_whole_one() {
        let (mut ration, now) = (Ration::new(1_000), SystemTime::UNIX_EPOCH);
        let mut taken = |key| {
            let peer = Peer { site: 1, identity: [key; 32] };
            (0..100).filter(|_| ration.take(peer, 100, now)).count()
        };
        assert_eq!([taken(1), taken(2), taken(1)], [11, 11, 0]);
    }
}
