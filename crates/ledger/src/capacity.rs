//! How much a block may hold, which follows from the distance between the sites.
//!
//! An update is in flight for several round trips until it is sealed. So far sites need more room for the
//! same rate of updates. But all that an honest leader may propose, a hostile one may too: docs/latency.md has
//! the bound that follows. Voters apply these limits, and execution knows none of them.

use crate::{Affairs, Block, Cluster, keys::Key};
use septet_zone::PublicKey;
use std::time::Duration;

/// The limits on one block. Costs are those of [`Request::cost_us`](crate::update::Request::cost_us).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// The most that its updates may cost together.
    pub cost_us: u32,
    /// The same for those of one signer. A hostile leader can cause this much work for each
    /// registrar's key that it holds.
    pub signer_cost_us: u32,
    /// The most that the updates in all of one leader's blocks may cost that are not yet sealed.
    pub unsealed_us: u32,
    /// The most updates.
    pub updates: usize,
}

impl Capacity {
    /// Between near sites with one Ed25519 key: about 3,000 ordinary updates. One signer may have 1,000, or two of the costliest.
    pub const LEAST: Self = Self::at(Duration::ZERO);
    /// At any distance.
    pub const MOST: Self = Self::at(Duration::MAX);

    /// A block holds the work of so many cores in one round trip, and one signer has half of that.
    const CORES: u32 = 3;
    /// Beyond this delay, up to which the 2 s are promised, it holds that of one more. 10,000 updates a
    /// second cost two cores, and a block after a change of leader holds what several round trips have brought.
    const FAR_US: u32 = 100_000;
    /// Beyond this one blocks grow no more, so that their updates have 3 MB at most.
    const MAX_DELAY_US: u32 = 187_500;

    /// Near sites have room to spare, since a block holds more than a round trip's work.
    const NEAR_US: u32 = 500_000;

    /// Where the longest one-way delay between two sites is `delay`.
    pub const fn at(delay: Duration) -> Self {
        Self::new(delay, Self::NEAR_US)
    }

    const fn new(delay: Duration, near_us: u32) -> Self {
        const fn at_least(least: u32, value: u32) -> u32 {
            if value < least { least } else { value }
        }
        let is_farther = delay.as_micros() > Self::MAX_DELAY_US as u128;
        let delay_us = if is_farther { Self::MAX_DELAY_US } else { delay.as_micros() as u32 };
        let for_backlogs = (delay_us > Self::FAR_US) as u32;
        let work_us = (Self::CORES + for_backlogs) * 2 * delay_us;
        let cost_us = at_least(near_us, work_us);
        Self {
            cost_us,
            signer_cost_us: at_least(160_000, work_us / 2),
            // The work of two cores, or far apart of three, while an update takes seven delays and 100 ms to its seal.
            unsealed_us: at_least(cost_us * 7 / 5, (2 + for_backlogs) * (7 * delay_us + 100_000)),
            updates: 4096 * cost_us as usize / 500_000,
        }
    }
}

const _: () = assert!(Block::BATCH_COST_US <= Capacity::NEAR_US / 2);

impl Affairs {
    /// By the table of delays and the keys in force. For the few blocks that are under way when either
    /// changes, voters may differ, which can cost those views.
    ///
    /// Prices assume one Ed25519 signature for each RRset. P-256 or a second key can double the work, so
    /// near sites then give up half of their room. Far sites need all of theirs (`journal/p256-speed.md`).
    pub fn capacity(&self, cluster: &Cluster) -> Capacity {
        let signing = self.keys.as_ref().map_or(&[][..], |keys| &keys.signing);
        let is_priced = matches!(signing, [] | [Key { public: PublicKey::Ed25519(_), .. }]);
        let near_us = Capacity::NEAR_US / if is_priced { 1 } else { 2 };
        Capacity::new(self.settings(cluster).delays.longest(), near_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_grow_with_the_delay_from_83_ms_to_187() {
        let at = |ms| Capacity::at(Duration::from_millis(ms));
        let costs_ms = [0, 83, 100, 164, 250, 900].map(|ms| at(ms).cost_us / 1000);
        assert_eq!(costs_ms, [500, 500, 600, 1_312, 1_500, 1_500]);
        assert_eq!([25, 100, 164].map(|ms| at(ms).signer_cost_us / 1000), [160, 300, 656]);
    }
}
