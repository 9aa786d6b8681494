//! Limits how much work may be in flight, which is proposed and not yet sealed. More would only move
//! the queue from the mempool, where newcomers can pass it, to the log, where they cannot.
//!
//! A registrar's rate suits a machine with cores to spare. On a slower one it would keep the signers
//! behind for good. So each registrar also has a congestion window, as a TCP connection has: when
//! the signers are behind it shrinks to half of what the busiest registrar has in flight, and
//! then it grows at a constant rate. Registrars with less in flight than that notice nothing.
//!
//! Those limits suit a small machine, and would leave most of a large one idle. So they rise with
//! what the signers have just shown that they can do: all that they finished in the last
//! [`Signers::proving_time`] may be in flight, and an eighth of it for one registrar.
//!
//! A full block can take a small machine so long that its answers are marked as stale. So once the
//! signers have been behind, the window is *tight*: blocks are limited by what is proven too. If
//! much then keeps waiting, that is an *overload*, and the queue is cut to about twice what is proven.
//! A longer one would only add to the work for each block.
//!
//! If most of an overload's updates are saved, the signers are *saturated*. Then blocks are smaller
//! still, and less is in flight. That saves as many, and slow sites keep their leases.

use super::slow_start::SlowStart;
use foldhash::fast::FixedState;
use septet_follower::{Chain, Node};
use septet_ledger::Block;
use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

/// All registrars together may have so many cores' work in flight, and two full blocks unless the
/// window is tight.
const CORES_FOR_ALL: u64 = 3;
/// One registrar may have so many at most.
const CORES_FOR_ONE: u64 = 2;
/// About 350 ordinary updates.
const MIN_WINDOW_US: u64 = 60_000;
const GROWTH_US_PER_MS: u64 = 50;
/// Of the work that the signers have proven, one registrar may have this part in flight.
const PROVEN_PART: u64 = 8;
/// While the window is tight, a block has half of the proven work, or about 1,800 ordinary updates.
const BLOCKS_PER_PROVEN: u64 = 2;
const MIN_BLOCK_US: u64 = 300_000;
/// While the signers are saturated, a block has half as much again as recent ones had, or about 900
/// ordinary updates. So blocks stay even, and can grow if the views are what limits them.
const MIN_SATURATED_BLOCK_US: u64 = 150_000;
/// Those add this to the signers' usual time, in place of [`LARGE_BLOCKS`].
const SMALL_BLOCKS: Duration = Duration::from_millis(60);
/// And a core's work less may be in flight, up to this. Between far sites the rest is on its way.
const MAX_SATURATED_CUT_US: u64 = 225_000;
/// It stays tight for so long after the signers were behind, or much was waiting.
const TIGHT_FOR: Duration = Duration::from_secs(5);
/// The backlog after a site's failure is gone sooner, so none of it is turned away.
const OVERLOAD_AFTER: Duration = Duration::from_secs(1);
/// What may wait in an overload, at least: about 2,400 ordinary updates.
const MIN_QUEUE_US: u64 = 400_000;
/// Or so many times what is proven, and what is refused in this time. Turning a racer away costs nearly
/// as much as refusing it, so that is put off until its verdict would be late.
const QUEUE_PER_PROVEN: u64 = 2;
const RACERS_WAIT: Duration = Duration::from_secs(2);
/// Until then, about 20,000 ordinary updates may wait, or so many times the most that was lately proven.
/// A second of a flood would otherwise leave a small machine with more than its senders wait for.
const MIN_BURST_US: u64 = 3_400_000;
const BURST_PER_PROVEN: u64 = 4;
const PEAK_KEPT_FOR: Duration = Duration::from_secs(10);
/// What large blocks add to the signers' usual time, with room to catch up.
const LARGE_BLOCKS: Duration = Duration::from_millis(250);

/// How far the signers have come.
#[derive(Clone, Copy)]
pub struct Signers {
    pub sealed_height: u64,
    /// They are behind if a block that was final this long ago is not yet sealed.
    pub usual_time: Duration,
    pub now: Duration,
}

impl Signers {
    pub fn of(node: &Node, chain: &Chain) -> Self {
        let (sealed_height, now) = (chain.sealed.height(), node.meter.now());
        Self { sealed_height, usual_time: node.timing.backlog, now }
    }

    /// Also about the longest that proven work can make an update wait in the log, on any machine.
    fn proving_time(self) -> Duration {
        self.usual_time + LARGE_BLOCKS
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
    saved: Recent,
    /// Refusals take far less time than their cost says. So they prove nothing of the signers, but they
    /// do shorten the queue.
    refused: Recent,
    tight_until: Duration,
    much_waits_since: Option<Duration>,
    slow_start: SlowStart,
    saturated_until: Duration,
    /// An overload has shown what the signers can do. So until this time a pause in it lets no new burst in.
    measured_until: Duration,
    /// How many had work in flight when that was last measured.
    registrars: usize,
}

/// The cost of some of the updates in recent versions.
#[derive(Default)]
struct Recent {
    /// Those of the last [`Signers::proving_time`], and when each was published.
    versions: VecDeque<(Duration, u64)>,
    /// Their greatest sum in the period of [`PEAK_KEPT_FOR`] before, and in this one.
    peaks_us: [u64; 2],
    period_began: Duration,
}

impl Recent {
    fn note(&mut self, cost_us: u64, signers: Signers) {
        self.versions.retain(|(at, _)| *at + signers.proving_time() > signers.now);
        self.versions.extend((cost_us > 0).then_some((signers.now, cost_us)));
        if self.period_began + PEAK_KEPT_FOR <= signers.now {
            (self.period_began, self.peaks_us) = (signers.now, [self.peaks_us[1], 0]);
        }
        self.peaks_us[1] = self.peaks_us[1].max(self.sum_us(signers));
    }

    fn sum_us(&self, signers: Signers) -> u64 {
        let recent =
            self.versions.iter().filter(|(at, _)| *at + signers.proving_time() > signers.now);
        recent.map(|(_, cost_us)| cost_us).sum()
    }

    fn peak_us(&self) -> u64 {
        self.peaks_us[0].max(self.peaks_us[1])
    }
}

/// The cost that is in flight, and its limits.
pub struct InFlight {
    by_owner: HashMap<u32, u64, FixedState>,
    all_us: u64,
    /// The most of one registrar, when it was measured.
    busiest_us: u64,
    /// The same by what the updates cost in their blocks, which is more for refused ones.
    pub nominal_us: u64,
    max_each_us: u64,
    max_all_us: u64,
    proven_us: u64,
    /// No leader limits `all_us` to less.
    least_all_us: u64,
    /// What the next block may bring `all_us` to.
    block_end_us: u64,
}

impl Window {
    /// Notes that updates of this cost have been saved and published.
    pub fn note_finished(&mut self, cost_us: u64, signers: Signers) {
        self.slow_start.note_published(signers.usual_time, signers.now);
        self.saved.note(cost_us, signers);
    }

    /// The same for updates that have been refused.
    pub fn note_refused(&mut self, cost_us: u64, signers: Signers) {
        self.refused.note(cost_us, signers);
    }

    /// How much may wait, if `demand_us` shows an overload or a flood. An outage is no overload.
    pub fn overload(&mut self, demand_us: u64, signers: Signers) -> Option<u64> {
        let [saved_us, refused_us] = [&self.saved, &self.refused].map(|it| it.sum_us(signers));
        // By the peak, or a handover would have thousands turned away.
        let racers_us =
            self.refused.peak_us() as f64 * RACERS_WAIT.div_duration_f64(signers.proving_time());
        let queue_us = MIN_QUEUE_US.max(QUEUE_PER_PROVEN * saved_us + racers_us as u64);
        let now = signers.now;
        let is_moving =
            self.saved.versions.back().is_some_and(|(at, _)| *at + OVERLOAD_AFTER > now);
        let much_waits = now < self.tight_until && is_moving && 3 * demand_us > queue_us;
        self.much_waits_since = much_waits.then(|| self.much_waits_since.unwrap_or(now));
        if much_waits {
            self.tight_until = now + TIGHT_FOR;
        }
        let is_overload = self.much_waits_since.is_some_and(|since| since + OVERLOAD_AFTER <= now);
        if is_overload && saved_us > refused_us {
            self.saturated_until = now + signers.usual_time;
        }
        let peak_us = self.saved.peak_us();
        let is_measured = now < self.measured_until;
        let burst_us = match is_measured {
            true => queue_us.max(QUEUE_PER_PROVEN * peak_us),
            false => MIN_BURST_US.max(BURST_PER_PROVEN * peak_us),
        };
        if is_overload || is_measured && is_moving && demand_us > burst_us {
            self.measured_until = now + PEAK_KEPT_FOR;
        }
        is_overload.then_some(queue_us).or((demand_us > burst_us).then_some(burst_us))
    }

    pub fn is_saturated(&self, now: Duration) -> bool {
        now < self.saturated_until
    }

    /// Holds `updates`, each a registrar and a cost, against the window, which shrinks first if the
    /// signers `are_behind`. That happens at most once in their usual time.
    pub fn measure(
        &mut self,
        updates: impl Iterator<Item = (u32, u32)>,
        signers: Signers,
        are_behind: bool,
    ) -> InFlight {
        if are_behind {
            self.tight_until = signers.now + TIGHT_FOR;
        }
        let (is_tight, tight_all_us) =
            (signers.now < self.tight_until, signers.work_us(CORES_FOR_ALL));
        let max_all_us =
            tight_all_us + if is_tight { 0 } else { 2 * u64::from(Block::MAX_COST_US) };
        let max_each_us = signers.work_us(CORES_FOR_ONE).max(Block::MAX_SIGNER_COST_US.into());
        let (by_owner, proven_us) = (
            HashMap::with_capacity_and_hasher(self.registrars, FixedState::default()),
            self.saved.sum_us(signers),
        );
        let mut flight = InFlight {
            by_owner,
            all_us: 0,
            busiest_us: 0,
            nominal_us: 0,
            max_each_us,
            max_all_us,
            proven_us,
            least_all_us: tight_all_us - signers.work_us(1).min(MAX_SATURATED_CUT_US),
            block_end_us: u64::MAX,
        };
        updates.for_each(|(owner, cost_us)| flight.add(owner, cost_us));
        self.registrars = flight.by_owner.len();
        if self.is_saturated(signers.now) {
            let mean_us = proven_us / self.saved.versions.len().max(1) as u64;
            flight.block_end_us = flight.all_us + MIN_SATURATED_BLOCK_US.max(mean_us * 3 / 2);
            let part = (signers.usual_time + SMALL_BLOCKS).div_duration_f64(signers.proving_time());
            flight.proven_us = (proven_us as f64 * part) as u64;
            flight.max_all_us = flight.least_all_us;
        } else if is_tight {
            flight.block_end_us = flight.all_us + MIN_BLOCK_US.max(proven_us / BLOCKS_PER_PROVEN);
        }
        let limit_us = self.slow_start.limit_us(proven_us, signers.usual_time, signers.now);
        flight.block_end_us = limit_us.into_iter().fold(flight.block_end_us, u64::min);
        if self.slow_start.may_limit_others(signers.usual_time, signers.now) {
            flight.least_all_us = 0;
        }

        let busiest_us = flight.by_owner.values().copied().max().unwrap_or(0);
        flight.busiest_us = busiest_us;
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

    /// All of it, if no registrar counts for more than `each_us`.
    pub fn capped_us(&self, each_us: u64) -> u64 {
        self.by_owner.values().map(|cost_us| each_us.min(*cost_us)).sum()
    }

    /// Whether `owner` has far less than a fair queue gives a registrar that keeps waiting. Large updates
    /// and refused ones make honest shares differ by a factor of four.
    pub fn is_outweighed(&self, owner: u32, margin_us: u64) -> bool {
        self.has_own_room(owner) && 8 * self.of(owner) + margin_us < self.busiest_us
    }

    /// Whether `owner` may have one more update in flight, whatever that costs.
    pub fn has_room(&self, owner: u32) -> bool {
        self.of(owner) < self.max_each_us.max(self.proven_us / PROVEN_PART) && !self.is_full()
    }

    pub fn is_full(&self) -> bool {
        self.all_us >= self.max_all_us.max(self.proven_us).min(self.block_end_us)
    }

    /// Whether it has so much room that every honest leader must find that it has some, whatever
    /// that leader's own signers have proven.
    pub fn has_ample_room(&self, owner: u32) -> bool {
        self.has_own_room(owner) && 4 * self.all_us < 3 * self.least_all_us
    }

    fn has_own_room(&self, owner: u32) -> bool {
        2 * self.of(owner) < self.max_each_us
    }
}
