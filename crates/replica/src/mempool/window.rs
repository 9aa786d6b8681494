//! Limits how much work may be in flight, which is proposed and not yet sealed. More would only move
//! the queue from the mempool, where newcomers can pass it, to the log, where they cannot.
//!
//! A registrar's rate suits a machine with cores to spare. On a slower one it would keep the signers
//! behind for good. So each registrar also has a congestion window, as a TCP connection has: when
//! the signers are behind it shrinks to half of what the busiest registrar has in flight, and
//! then it grows at a constant rate. Registrars with less in flight than that notice nothing.

use crate::shared::Shared;
use septet_ledger::Block;
use std::{collections::BTreeMap, time::Duration};

/// All registrars together may have so many cores' work in flight, and one full block.
const CORES_FOR_ALL: u64 = 3;
/// One registrar may have so many at most.
const CORES_FOR_ONE: u64 = 2;
/// About 130 ordinary updates.
const MIN_WINDOW_US: u64 = 60_000;
const GROWTH_US_PER_MS: u64 = 50;

/// How far the signers have come.
#[derive(Clone, Copy)]
pub struct Signers {
    pub sealed_height: u64,
    /// They are behind if a block that was final this long ago is not yet sealed.
    pub usual_time: Duration,
    pub now: Duration,
}

impl Signers {
    pub fn of(shared: &Shared) -> Self {
        let (sealed_height, now) = (shared.sealed.height(), shared.meter.now());
        Self { sealed_height, usual_time: shared.timing.backlog, now }
    }

    fn work_us(self, cores: u64) -> u64 {
        cores * self.usual_time.as_micros() as u64
    }
}

/// The congestion window. It is the same for all registrars.
#[derive(Default)]
pub struct Window {
    /// When it last shrank, and to what cost.
    shrunk: Option<(Duration, u64)>,
}

/// The cost that is in flight, and its limits.
pub struct InFlight {
    by_owner: BTreeMap<u32, u64>,
    all_us: u64,
    max_each_us: u64,
    max_all_us: u64,
}

impl Window {
    /// Holds `updates`, each a registrar and a cost, against the window, which shrinks first if the
    /// signers `are_behind`. That happens at most once in their usual time.
    pub fn measure(
        &mut self,
        updates: impl Iterator<Item = (u32, u32)>,
        signers: Signers,
        are_behind: bool,
    ) -> InFlight {
        let max_all_us = signers.work_us(CORES_FOR_ALL) + u64::from(Block::MAX_COST_US);
        let max_each_us = signers.work_us(CORES_FOR_ONE).max(Block::MAX_SIGNER_COST_US.into());
        let mut flight = InFlight { by_owner: BTreeMap::new(), all_us: 0, max_each_us, max_all_us };
        updates.for_each(|(owner, cost_us)| flight.add(owner, cost_us));

        let busiest_us = flight.by_owner.values().copied().max().unwrap_or(0);
        let may_shrink = self.shrunk.is_none_or(|(at, _)| at + signers.usual_time <= signers.now);
        // If all have little in flight, no registrar is the cause.
        if are_behind && may_shrink && busiest_us > MIN_WINDOW_US {
            self.shrunk = Some((signers.now, MIN_WINDOW_US.max(busiest_us / 2)));
        }
        if let Some((at, cost_us)) = self.shrunk {
            let grown_us = signers.now.saturating_sub(at).as_millis() as u64 * GROWTH_US_PER_MS;
            flight.max_each_us = max_each_us.min(cost_us + grown_us);
        }
        flight
    }
}

impl InFlight {
    pub fn add(&mut self, owner: u32, cost_us: u32) {
        *self.by_owner.entry(owner).or_default() += u64::from(cost_us);
        self.all_us += u64::from(cost_us);
    }

    pub fn of(&self, owner: u32) -> u64 {
        self.by_owner.get(&owner).copied().unwrap_or(0)
    }

    /// Whether `owner` may have one more update in flight, whatever that costs.
    pub fn has_room(&self, owner: u32) -> bool {
        self.of(owner) < self.max_each_us && self.all_us < self.max_all_us
    }

    /// Whether it has so much room that every honest leader must find that it has some.
    pub fn has_ample_room(&self, owner: u32) -> bool {
        2 * self.of(owner) < self.max_each_us && 2 * self.all_us < self.max_all_us
    }
}
