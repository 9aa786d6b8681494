//! The recent past, kept in memory for peers that are behind.

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use septet_ledger::Version;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::{Arc, Weak},
};

/// Steps are kept up to a part of the state's size, since beyond that a transfer is as cheap.
const MIN_STEP_BYTES: usize = 2 << 20;
const MAX_STEP_BYTES: usize = 32 << 20;
/// That is only 4 s at 10,000 updates a second. So the steps of this time are kept too, up to one part in
/// so many of the zone's size. A transfer of scattered changes to a large zone takes over a minute.
const RESTART_MS: u64 = 45_000;
const RESTART_RATIO: usize = 16;
/// While a peer is catching up they are kept up to the state's whole size, within these bounds.
const HELD_STEP_BYTES: RangeInclusive<usize> = 64 << 20..=1 << 30;
/// How long after its last request a peer counts as catching up.
pub const HOLD_MS: u64 = 8_000;
const REPLY_BYTES: usize = 1 << 20;
/// A larger one might not fit into a reply behind others, and its version is fetched instead.
const MAX_SERVED_STEP_BYTES: usize = super::MAX_REPLY_BYTES - 2 * REPLY_BYTES;
/// A version must last from when a peer hears of it until it asks for its first part.
const VERSION_AGE_MS: u64 = 2_000;
const MIN_VERSIONS: usize = 4;
const MAX_VERSIONS: usize = 128;

/// The recent steps and versions.
#[derive(Default)]
pub struct History(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    /// An unbroken run, each with the height before it.
    steps: VecDeque<(u64, Bytes)>,
    step_bytes: usize,
    /// The block time and the size of each step within [`RESTART_MS`], and the sum of those sizes.
    young: VecDeque<(u64, usize)>,
    young_bytes: usize,
    versions: VecDeque<Arc<Version>>,
    /// Those that were handed out. Each lasts only while some connection pins it.
    lent: BTreeMap<u64, Weak<Version>>,
    /// In block time.
    held_until_ms: u64,
}

impl Recent {
    fn note_young(&mut self, now_ms: u64, bytes: usize) {
        self.young.push_back((now_ms, bytes));
        self.young_bytes += bytes;
        while let Some((_, bytes)) = self.young.pop_front_if(|it| it.0 + RESTART_MS < now_ms) {
            self.young_bytes -= bytes;
        }
    }

    /// While no peer is catching up.
    fn usual_step_bytes(&self, zone_bytes: usize) -> usize {
        let for_a_restart = self.young_bytes.min(zone_bytes / RESTART_RATIO);
        (zone_bytes / 4).clamp(MIN_STEP_BYTES, MAX_STEP_BYTES).max(for_a_restart)
    }

    fn trim_steps(&mut self, max_bytes: usize) {
        while self.step_bytes > max_bytes && self.steps.len() > 1 {
            self.step_bytes -= self.steps.pop_front().map_or(0, |oldest| oldest.1.len());
        }
    }
}

fn steady_ms(version: &Version) -> u64 {
    version.state().progress.clock.steady_ms
}

impl History {
    /// `step` leads to `version` from the one at height `after`. Gives the versions that it
    /// has let go, for the caller to free.
    pub fn push(
        &self,
        after: u64,
        version: &Arc<Version>,
        step: Option<Bytes>,
    ) -> Vec<Arc<Version>> {
        match step {
            Some(step) => {
                self.0.lock().note_young(steady_ms(version), step.len());
                self.push_step(after, &step);
            }
            None => self.clear(),
        }
        self.push_version(version)
    }

    /// It keeps a copy, since `step` may lie in a far larger buffer.
    pub fn push_step(&self, after: u64, step: &[u8]) {
        let step = Bytes::copy_from_slice(step);
        let mut recent = self.0.lock();
        recent.step_bytes += step.len();
        recent.steps.push_back((after, step));
        let is_held = recent.held_until_ms > 0;
        let usual = recent.usual_step_bytes(usize::MAX);
        recent.trim_steps(if is_held { *HELD_STEP_BYTES.end() } else { usual });
    }

    /// Offers `version` to the peers that fetch a whole one.
    pub fn push_version(&self, version: &Arc<Version>) -> Vec<Arc<Version>> {
        let mut recent = self.0.lock();
        let zone_bytes = version.state().zone.size_bytes() as usize;
        if recent.held_until_ms > steady_ms(version) {
            recent.trim_steps(zone_bytes.clamp(*HELD_STEP_BYTES.start(), *HELD_STEP_BYTES.end()));
        } else {
            recent.held_until_ms = 0;
            let usual = recent.usual_step_bytes(zone_bytes);
            recent.trim_steps(usual);
        }
        recent.versions.push_back(version.clone());
        let is_old = |old: &Version| steady_ms(old) + VERSION_AGE_MS < steady_ms(version);
        let mut old = Vec::new();
        while recent.versions.len() > MAX_VERSIONS
            || (recent.versions.len() > MIN_VERSIONS && is_old(&recent.versions[0]))
        {
            old.extend(recent.versions.pop_front());
        }
        old
    }

    /// Keeps its steps for a while, because a peer is about to need them.
    pub fn hold(&self) {
        let mut recent = self.0.lock();
        if let Some(newest) = recent.versions.back() {
            recent.held_until_ms = steady_ms(newest) + HOLD_MS;
        }
    }

    /// Forgets all that it has.
    pub fn clear(&self) {
        *self.0.lock() = Recent::default();
    }

    /// A recent version, or one that another connection still pins. A busy peer may begin its
    /// first connection in time, and the others only when the version is no longer recent.
    pub fn version(&self, height: u64) -> Option<Arc<Version>> {
        let mut recent = self.0.lock();
        let version = recent.versions.iter().find(|version| version.height() == height).cloned();
        let version = version.or_else(|| recent.lent.get(&height)?.upgrade())?;
        recent.lent.retain(|_, lent| lent.strong_count() > 0);
        recent.lent.insert(height, Arc::downgrade(&version));
        Some(version)
    }

    /// One reply's worth of the steps after `height`, and whether there are more.
    pub fn steps_after(&self, height: u64) -> Option<(Vec<Bytes>, bool)> {
        let recent = self.0.lock();
        let first = recent.steps.binary_search_by_key(&height, |step| step.0).ok()?;
        let (mut steps, mut bytes) = (Vec::new(), 0_usize);
        // Far sites make a step in each round trip, so a peer that got one at a time would gain nothing.
        let enough = REPLY_BYTES.max(2 * recent.steps[first].1.len());
        for (_, step) in recent.steps.range(first..) {
            let fits = step.len() + bytes.saturating_sub(REPLY_BYTES) <= MAX_SERVED_STEP_BYTES;
            if bytes > enough || !fits {
                return (!steps.is_empty()).then_some((steps, true));
            }
            bytes += step.len();
            steps.push(step.clone());
        }
        Some((steps, false))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    /// Two updates make such a step, if their new names follow another registrar's large ones.
    #[test]
    fn a_step_of_9_mb_is_handed_out() {
        let history = History::default();
        history.push_step(1, &vec![0; 9 << 20]);
        assert!(history.steps_after(1).is_some(), "no peer gets this step");
    }

    #[test]
    fn large_steps_are_handed_out_three_at_a_time_as_far_as_they_fit_a_reply() {
        let in_one_reply = |megabytes: usize| {
            let history = History::default();
            (1..=3).for_each(|after| history.push_step(after, &vec![0; megabytes << 20]));
            history.steps_after(1).unwrap().0.len()
        };
        assert_eq!([2, 6, 9].map(in_one_reply), [3, 2, 1]);
    }

    #[test]
    fn a_large_zone_keeps_the_steps_of_a_restart_but_only_while_its_load_is_heavy() {
        let mut recent = Recent::default();
        (0..100).for_each(|second| recent.note_young(1_000 * second, 8 << 20));
        let kept_mb =
            |recent: &Recent, zone_mb: usize| recent.usual_step_bytes(zone_mb << 20) >> 20;
        assert_eq!([8, 300, 1_600, 16_000].map(|it| kept_mb(&recent, it)), [2, 32, 100, 368]);
        recent.note_young(200_000, 1_000);
        assert_eq!(kept_mb(&recent, 16_000), 32);
    }

    #[test]
    fn an_old_version_is_found_for_as_long_as_it_is_pinned() {
        let (mut log, history) = (Log::serving(1, 5), History::default());
        let newest = |log: &Log| Arc::new(log.versions.last().unwrap().0.clone());
        let height = newest(&log).height();
        history.push_version(&newest(&log));
        let pinned = history.version(height).unwrap();
        for _ in 0..MIN_VERSIONS {
            log.idle(100_000);
            history.push_version(&newest(&log));
        }
        assert!(history.version(height).is_some());
        drop(pinned);
        assert!(history.version(height).is_none());
    }
}
