//! Slows views down while none of them is finalized.
//!
//! Simplex keeps each view, and the replica its block, until a later one is finalized. Two hostile
//! sites that vote for blocks and never finalize them can keep views going at full speed while one
//! honest site is cut off. Views cannot simply stop, since only a new one can be finalized.
//!
//! **Rule:** after many views without a finalization, a replica abstains in every fourth view, and
//! gives it up only after a pause. All choose the same views, so a quorum must wait. The other views
//! keep their timeouts, so a site that returns need not know of the pauses.
//!
//! **Rule:** a pause is short enough for an update to be saved in time after it, until thousands of
//! views have piled up. Only then does it grow, exponentially. A site's return ends it.
//!
//! **Rule:** a block that is so many views after the last finalization must be small.
//!
//! Leaders also keep their blocks short while views take far too long. The links may be too thin for a
//! full block to arrive within the longest timeout, and each failed view makes the next block fuller.

use crate::Timing;
use septet_ledger::Block;
use std::{collections::BTreeSet, time::Duration};

/// So many views without a finalization are not slowed down.
const FREE_VIEWS: usize = 128;
/// The views in between have honest leaders, whoever is hostile.
const PERIOD: u64 = 4;
/// With so many views the pauses begin to grow. That takes about twenty minutes.
const PROMPT_VIEWS: usize = 4_096;
const VIEWS_PER_DOUBLING: usize = 32;
/// With fewer views since the last finalization, ordering keeps up.
const RECENT_VIEWS: usize = 8;
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// There is room for the mandate that confirms a date, without which no block may be finalized.
pub const SMALL_BLOCK_BYTES: usize = 8 << 10;
const SMALL_MANDATE_BYTES: usize = 1 << 10;
/// About 800 ordinary updates. The longest timeout lets them cross a link of 25 kB a second.
const UPDATE_BYTES_WHILE_LATE: usize = 256 << 10;

/// The view that must be known to be finalized before `block` may have a vote.
pub fn finalization_needed(block: &Block, bytes: usize) -> u64 {
    if bytes <= SMALL_BLOCK_BYTES { 0 } else { block.view.saturating_sub(FREE_VIEWS as u64) }
}

/// Makes a leader's own block small, unless `finalized_view` is recent enough.
pub(super) fn fit(block: &mut Block, finalized_view: u64) {
    let bytes = borsh::object_length(block).unwrap_or(Block::MAX_BYTES);
    if finalized_view < finalization_needed(block, bytes) {
        (block.updates, block.notices) = Default::default();
        block
            .mandates
            .retain(|it| borsh::object_length(it).is_ok_and(|n| n <= SMALL_MANDATE_BYTES));
    }
}

/// Shortens a leader's own block if the back-off adds more to timeouts than a view on time leaves.
pub(super) fn fit_late_views(block: &mut Block, added: Duration, timing: &Timing) {
    if added > 2 * timing.overrun_once_on_time() {
        let mut bytes = 0;
        block.updates.retain(|update| {
            bytes += update.len();
            bytes <= UPDATE_BYTES_WHILE_LATE
        });
    }
}

/// What one epoch's engine has not been able to prune.
pub(super) struct Throttle {
    short_pause: Duration,
    /// Only those that it has been through: one that was away keeps nothing for the others.
    unfinalized_views: BTreeSet<u64>,
}

impl Throttle {
    pub fn new(short_pause: Duration) -> Self {
        Self { short_pause, unfinalized_views: BTreeSet::new() }
    }

    pub fn view_ended(&mut self, view: u64) {
        self.unfinalized_views.insert(view);
    }

    /// Hostile sites can keep an old finalization for later, so one excuses no later view.
    pub fn finalized(&mut self, view: u64) {
        self.unfinalized_views.retain(|ended| *ended > view);
    }

    /// Whether the last finalization is of one of the last few views.
    pub fn keeps_up(&self) -> bool {
        self.unfinalized_views.len() < RECENT_VIEWS
    }

    /// How long this replica waits in `view`, if it abstains there.
    pub fn pause(&self, view: u64) -> Option<Duration> {
        let views = self.unfinalized_views.len();
        let doublings = views.saturating_sub(PROMPT_VIEWS) / VIEWS_PER_DOUBLING;
        let pause = self.short_pause.saturating_mul(2_u32.saturating_pow(doublings as u32));
        (views >= FREE_VIEWS && view.is_multiple_of(PERIOD)).then_some(pause.min(MAX_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn far_from_a_finalization_only_small_blocks_are_proposed_or_voted_for() {
        let updates = vec![vec![0; 10_000].into()];
        let mut block = Block { view: 200, updates, ..Block::default() };
        assert_eq!([8_000, 10_000].map(|bytes| finalization_needed(&block, bytes)), [0, 72]);
        fit(&mut block, 72);
        assert_eq!(block.updates.len(), 1);
        fit(&mut block, 71);
        assert!(block.updates.is_empty());
    }

    #[test]
    fn while_timeouts_are_long_a_block_keeps_only_its_first_updates() {
        let updates = Vec::from_iter((0..=255).map(|byte| vec![byte; 4_096].into()));
        let mut block = Block { updates: updates.clone(), ..Block::default() };
        let timing = Timing::new(&Default::default());
        fit_late_views(&mut block, 2 * timing.overrun_once_on_time(), &timing);
        assert_eq!(block.updates.len(), 256);
        fit_late_views(&mut block, Duration::from_secs(1), &timing);
        assert!(block.updates == updates[..64]);
    }

    /// At the default delays, after pauses of this `length` in all. Also gives the next paused view.
    fn throttled_for(length: Duration) -> (Throttle, u64) {
        let mut throttle = Throttle::new(Timing::new(&Default::default()).short_pause(2));
        let (mut elapsed, mut view) = (Duration::ZERO, 1);
        while elapsed < length || !u64::is_multiple_of(view, PERIOD) {
            elapsed += throttle.pause(view).unwrap_or_default();
            throttle.view_ended(view);
            view += 1;
        }
        (throttle, view)
    }

    #[test]
    fn a_day_without_a_finalization_leaves_five_thousand_views_and_a_late_one_excuses_few() {
        let (mut throttle, view) = throttled_for(Duration::from_secs(86_400));
        assert!(view < 5_000, "{view}");
        throttle.finalized(10);
        assert_eq!([view, view + 1].map(|view| throttle.pause(view)), [Some(MAX_PAUSE), None]);
        throttle.finalized(view - 10);
        assert_eq!(throttle.pause(view), None);
    }

    fn expect_a_short_pause_after(minutes: u64) {
        let (throttle, view) = throttled_for(Duration::from_secs(60 * minutes));
        let bound = Timing::new(&Default::default()).bound(2);
        let wait = throttle.pause(view).unwrap() + bound;
        assert!(wait <= Duration::from_secs(2), "an update waits {wait:?}");
    }

    #[test]
    fn a_quarter_of_an_hour_without_a_finalization_leaves_time_for_an_update() {
        expect_a_short_pause_after(15);
    }

    #[test]
    #[should_panic(expected = "an update waits")]
    fn known_bug_43_a_pause_outlasts_an_attack_of_an_hour_in_which_no_site_was_away() {
        expect_a_short_pause_after(60);
    }
}
