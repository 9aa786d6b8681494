//! What changes for the chair when thousands of updates wait.
//!
//! The slack covers the work on an ordinary block. A backlog takes longer whoever leads, and each change of
//! leader adds to it. One large block would also pass through the links, execution and signing in turn, while
//! the other two stand idle. See `journal/chair-under-load.md`.
//!
//! **Rule:** a chair works off a *crowd* in small blocks, without pauses.
//!
//! **Rule:** its deadlines grow with what waits, for as long as it keeps getting much done. Each registrar
//! counts only for a part of either, so a hostile chair gains nothing with one key.

use super::{Held, Mempool, owed::Oversight, pool::Pool};
use septet_ledger::{Capacity, Decided};
use septet_protocol::pacemaker::Workload;
use std::{collections::BTreeMap, time::Duration};

/// The most that one registrar's updates count for.
const EACH_US: u64 = 100_000;
/// So much may wait before deadlines grow: about 1,800 ordinary updates.
const USUAL_US: u64 = 300_000;
const MAX_ALLOWANCE: Duration = Duration::from_millis(1_500);
/// By then the voters allow for two more hops, even if they have a little less waiting than the chair.
const CROWD_US: u64 = 2 * USUAL_US;
/// A chair is at work while it has so much decided in each [`WORK_PERIOD`]: about 1,800 ordinary updates a second.
const WORK_US: u64 = 150_000;
const WORK_PERIOD: Duration = Duration::from_millis(500);
/// About 1,200 ordinary updates. With [`DRAINING_GAP`] that is 80,000 a second.
const BLOCK_US: u32 = 200_000;
const DRAINING_GAP: Duration = Duration::from_millis(15);

impl Pool {
    pub(super) fn is_crowded(&self) -> bool {
        self.queue.capped_us(EACH_US) >= CROWD_US
    }

    /// What this replica's own block may hold, of `all` that voters accept, if it has other work `beside_us`.
    pub(super) fn own_capacity(&self, all: Capacity, beside_us: u32) -> Capacity {
        let most_us = if self.is_crowded() { BLOCK_US + beside_us } else { u32::MAX };
        Capacity { cost_us: all.cost_us.min(most_us), ..all }
    }

    /// What the load may add to a chair's deadlines.
    pub(super) fn workload(&self, now: Duration) -> Workload {
        let waiting = Duration::from_micros(self.queue.capped_us(EACH_US).saturating_sub(USUAL_US));
        Workload {
            allowance: waiting.min(MAX_ALLOWANCE),
            is_moving: now < self.oversight.working_until,
        }
    }

    /// A block has been executed, and these updates have got their outcome.
    pub(super) fn note_work(&mut self, decided: &[Decided], now: Duration) {
        let Oversight { work_us, work_since, working_until, .. } = &mut self.oversight;
        if *work_since + WORK_PERIOD <= now {
            (*work_us, *work_since) = (BTreeMap::new(), now);
        }
        for update in decided {
            *work_us.entry(update.owner.0).or_default() += u64::from(update.cost_us);
        }
        if work_us.values().map(|it| EACH_US.min(*it)).sum::<u64>() >= WORK_US {
            (*work_us, *work_since, *working_until) = (BTreeMap::new(), now, now + WORK_PERIOD);
        }
    }
}

impl Mempool {
    /// The gap after this replica's block `parent` while there is a crowd, in which no congestion lengthens it.
    pub fn gap_in_crowd(&self, parent: Option<&Held>) -> Option<Duration> {
        let was_full = || parent.is_some_and(|it| 4 * self.cost_us(it) >= 3 * BLOCK_US);
        let gap = || if was_full() { self.block_gap().min(DRAINING_GAP) } else { self.block_gap() };
        self.pool.with(|pool| pool.is_crowded()).then(gap)
    }
}
