//! Decides when an executed version is fenced.
//!
//! Usually at once, so that it is released by the time that it is sealed. But execution can run
//! far ahead of busy signers, and queries for its leaves would wait out their whole backlog, or
//! be marked. Then a fence goes up only for the last stretch. None of this bears on what is safe:
//! a version that is not fenced here is neither released nor exposed here.
//!
//! So it does while the mempool finds the signers saturated. Percents of a zone would else be fenced.
//!
//! A version that changes only the serial, for a renewal or a tick, is always fenced that late. No
//! registrar waits for it, and all denials would.
//!
//! With a serial period, a central site also puts off the fence of a tick that has updates, by its
//! [`head_start`]. The release waits for the remote sites anyway.

use super::fenced::Touched;
use septet_ledger::{Delays, Site};
use std::{collections::VecDeque, time::Duration};

const MAX_TIMED: usize = 256;

/// By how much later `site` can fence a block of `leader`, so that none of all `sites` releases it later.
pub fn head_start(delays: &Delays, (site, leader): (Site, Site), sites: Site) -> Duration {
    let finalized = delays.finalized_after(leader, sites);
    let (released, own) =
        (delays.heard_from(sites.into(), &finalized), finalized[usize::from(site - 1)]);
    let spare = released.into_iter().zip(1..).map(|(at, to)| at - own - delays.one_way(site, to));
    spare.min().unwrap_or_default()
}

pub struct FenceQueue<T> {
    pub patience: Duration,
    /// For how long after its execution a version with a new serial may stay unfenced.
    pub tick_delay: Duration,
    /// When that ends, for the first that is still unfenced.
    pub tick_due_at: Option<Duration>,
    /// When unexposed versions were executed.
    timed: VecDeque<(u64, Duration)>,
    /// Bounded by the versions that the pipeline has in signing.
    unfenced: VecDeque<(u64, T, Touched)>,
    /// That of the last version to be fenced, if it is known.
    serial: Option<u32>,
}

impl<T> FenceQueue<T> {
    pub fn new(patience: Duration) -> Self {
        let (tick_delay, tick_due_at, timed, unfenced, serial) = Default::default();
        Self { patience, tick_delay, tick_due_at, timed, unfenced, serial }
    }

    pub fn push(&mut self, height: u64, fence: T, touched: Touched, now: Duration) {
        self.timed.truncate(MAX_TIMED - 1);
        self.timed.push_back((height, now));
        self.unfenced.push_back((height, fence, touched));
    }

    pub fn is_backed_up(&self, now: Duration) -> bool {
        self.timed.front().is_some_and(|(_, at)| *at + self.patience <= now)
    }

    /// The versions to fence now, in order. Those up to `needed` are not put off.
    pub fn take_due(&mut self, needed: u64, exposed: u64, now: Duration) -> Vec<(T, Touched)> {
        self.timed.retain(|(height, _)| *height > exposed);
        let is_backed_up = self.is_backed_up(now);
        let changes_facts = |touched: &Touched| touched.as_ref().is_none_or(|it| !it.0.is_empty());
        let urgent = self.unfenced.iter().rfind(|it| changes_facts(&it.2)).map_or(0, |it| it.0);
        let mut due = Vec::new();
        while let Some((height, _, touched)) = self.unfenced.front() {
            let serial = touched.as_ref().map(|it| it.1);
            let is_tick = self.serial.zip(serial).is_some_and(|(old, new)| old != new);
            let is_early = is_tick && now < *self.tick_due_at.get_or_insert(now + self.tick_delay);
            let may_wait = is_backed_up || is_early || (is_tick && *height > urgent);
            if may_wait && *height > needed {
                break;
            }
            (self.serial, self.tick_due_at) = (serial, None);
            due.extend(self.unfenced.pop_front().map(|(_, fence, touched)| (fence, touched)));
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fences_are_put_off_only_behind_a_backlog_and_only_until_they_are_needed() {
        let mut queue = FenceQueue::new(Duration::from_secs(2));
        let mut due_with = |height, needed, exposed| {
            let now = Duration::from_secs(height);
            queue.push(height, height, None, now);
            Vec::from_iter(queue.take_due(needed, exposed, now).into_iter().map(|it| it.0))
        };
        assert_eq!(due_with(1, 0, 0), [1]);
        assert_eq!(due_with(2, 0, 0), [2]);
        assert!(due_with(3, 2, 0).is_empty());
        assert_eq!(due_with(4, 3, 1), [3]);
        assert_eq!(due_with(5, 3, 3), [4, 5]);
    }

    #[test]
    fn a_new_serial_alone_is_fenced_once_it_is_signed_or_an_update_follows() {
        let mut queue = FenceQueue::new(Duration::from_secs(2));
        let mut due_with = |height, facts, serial, needed| {
            let facts = vec![septet_zone::Fact::Records([0; 20]); facts];
            queue.push(height, height, Some((facts, serial)), Duration::ZERO);
            Vec::from_iter(queue.take_due(needed, 0, Duration::ZERO).into_iter().map(|it| it.0))
        };
        assert_eq!([due_with(1, 0, 7, 0), due_with(2, 0, 7, 0)], [[1], [2]]);
        assert!(due_with(3, 0, 8, 2).is_empty() && due_with(4, 0, 8, 2).is_empty());
        assert_eq!(due_with(5, 0, 9, 3), [3, 4]);
        assert_eq!(due_with(6, 1, 10, 3), [5, 6]);
    }

    #[test]
    fn a_central_site_puts_a_tick_off_by_its_head_start() {
        let delays = Delays::from_fn(4, |from, to| if from.min(to) == 1 { 100 } else { 300 });
        assert_eq!(head_start(&delays, (4, 1), 4), Duration::ZERO);
        let mut queue = FenceQueue::new(Duration::from_secs(2));
        queue.tick_delay = head_start(&delays, (1, 1), 4);
        for (height, serial) in [(1, 7), (2, 7), (3, 8), (4, 8)] {
            let facts = vec![septet_zone::Fact::Records([0; 20])];
            queue.push(height, (), Some((facts, serial)), Duration::ZERO);
        }
        let fenced = [0, 149, 150].map(|ms| queue.take_due(0, 0, Duration::from_millis(ms)).len());
        assert_eq!(fenced, [2, 0, 2]);
    }
}
