//! Bounds how fast blocks come, and what piles up while none is finalized.
//!
//! Simplex keeps each view, and the replica its block, until a later one is finalized. Two hostile
//! sites that vote for blocks and never finalize them can keep that going while one honest site is
//! cut off. Terms cannot simply stop, since only a new one may be able to finalize.
//!
//! **Rule:** a replica that has [`MAX_OPEN_BLOCKS`] takes only the first block of each further term.
//!
//! **Rule:** a block that is many terms after the last finalization must be small.
//!
//! **Rule:** after a lap of terms without a finalization, a chair's deadlines are somewhat longer. After thousands
//! all deadlines grow exponentially, which a site's return suspends.
//!
//! Leaders also keep their blocks short while deadlines are far too long. The links may be too thin for a
//! full block to arrive in time, and each failed term makes the next block fuller.

use crate::Timing;
use septet_ledger::{Block, Terms};
use std::time::Duration;

/// Three hops take about one and a half of Simplex's windows, and this leaves as much again.
pub const MAX_OPEN_BLOCKS: usize = 3 * Terms::STABLE.window as usize;
/// Half of an honest chair's shortest gap. A hostile one could otherwise keep every voter's cores and disk busy.
const MIN_GAP: Duration = Duration::from_millis(4);
/// So many terms without a finalization may have large blocks.
const FREE_TERMS: u64 = 128;
/// So many follow each other at full speed. Each of seven sites has then been the chair.
const UNPAUSED_TERMS: u64 = 14;
/// After so many the deadlines begin to grow.
const PROMPT_TERMS: u64 = 4_096;
const TERMS_PER_DOUBLING: u64 = 32;
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// Updates must be saved again within this time, and the site may first have to catch up.
pub(super) const NO_PAUSE_AFTER_RETURN: Duration = Duration::from_secs(10);
/// There is room for the mandate that confirms a date, without which no block may be finalized.
pub const SMALL_BLOCK_BYTES: usize = 8 << 10;
const SMALL_MANDATE_BYTES: usize = 1 << 10;
/// About 800 ordinary updates. The longest deadline lets them cross a link of 25 kB a second.
const UPDATE_BYTES_WHILE_LATE: usize = 256 << 10;

/// A token bucket: when a replica may accept the block after one that it accepts `now`.
pub(super) fn pace(paced_until: Duration, now: Duration) -> Duration {
    paced_until.max(now.saturating_sub(MAX_OPEN_BLOCKS as u32 * MIN_GAP)) + MIN_GAP
}

/// The view that must be known to be finalized before `block` may have a vote.
pub fn finalization_needed(terms: Terms, block: &Block, bytes: usize) -> u64 {
    let needed = terms.start(block.view).saturating_sub(FREE_TERMS * terms.length);
    if bytes <= SMALL_BLOCK_BYTES { 0 } else { needed }
}

/// Makes a leader's own block small, unless `finalized_view` is recent enough.
pub(super) fn fit(terms: Terms, block: &mut Block, finalized_view: u64) {
    let bytes = borsh::object_length(block).unwrap_or(Block::MAX_BYTES);
    if finalized_view < finalization_needed(terms, block, bytes) {
        (block.updates, block.notices) = Default::default();
        block
            .mandates
            .retain(|it| borsh::object_length(it).is_ok_and(|n| n <= SMALL_MANDATE_BYTES));
    }
}

/// Shortens a leader's own block if the back-off adds more to deadlines than a block on time leaves.
pub(super) fn fit_late_terms(block: &mut Block, added: Duration, timing: &Timing) {
    if added > 2 * timing.overrun_once_on_time() {
        let mut bytes = 0;
        block.updates.retain(|update| {
            bytes += update.len();
            bytes <= UPDATE_BYTES_WHILE_LATE
        });
    }
}

/// What is added to a chair's deadlines after so many terms without a finalization. An update can still
/// be saved in time after that, as far as the delays allow.
pub(super) fn short_pause(terms: u64, timing: &Timing, faults: usize) -> Duration {
    let room = Duration::from_secs(2).saturating_sub(timing.bound(faults));
    if terms > UNPAUSED_TERMS { room.max(Duration::from_millis(250)) } else { Duration::ZERO }
}

/// What is added to all deadlines after so many terms without a finalization.
pub(super) fn pause(terms: u64) -> Duration {
    let doublings = terms.saturating_sub(PROMPT_TERMS) / TERMS_PER_DOUBLING;
    Duration::from_secs(2_u64.pow(doublings.min(10) as u32) - 1).min(MAX_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn far_from_a_finalization_only_small_blocks_are_proposed_or_voted_for() {
        for terms in [Terms::ROTATING, Terms::STABLE] {
            let start_of = |term: u64| term * terms.length + 1;
            let updates = vec![vec![0; 10_000].into()];
            let mut block = Block { view: start_of(200), updates, ..Block::default() };
            let needed = [8_000, 10_000].map(|bytes| finalization_needed(terms, &block, bytes));
            assert_eq!(needed, [0, start_of(72)]);
            fit(terms, &mut block, start_of(72));
            assert_eq!(block.updates.len(), 1);
            fit(terms, &mut block, start_of(72) - 1);
            assert!(block.updates.is_empty());
        }
    }

    #[test]
    fn while_deadlines_are_long_a_block_keeps_only_its_first_updates() {
        let updates = Vec::from_iter((0..=255).map(|byte| vec![byte; 4_096].into()));
        let mut block = Block { updates: updates.clone(), ..Block::default() };
        let timing = Timing::new(&Default::default());
        fit_late_terms(&mut block, 2 * timing.overrun_once_on_time(), &timing);
        assert_eq!(block.updates.len(), 256);
        fit_late_terms(&mut block, Duration::from_secs(1), &timing);
        assert!(block.updates == updates[..64]);
    }

    /// The terms that pass in this `time` without a finalization, if each takes the least that it can.
    fn terms_in(time: Duration) -> u64 {
        let (mut elapsed, shortest) = (Duration::ZERO, Duration::from_millis(250));
        let is_over = |terms: &u64| {
            elapsed += shortest + pause(*terms);
            elapsed >= time
        };
        (0..).find(is_over).unwrap()
    }

    #[test]
    fn a_day_without_a_finalization_leaves_five_thousand_terms() {
        assert!(terms_in(Duration::from_secs(86_400)) < 5_000);
    }

    fn expect_a_short_pause_after(minutes: u64) {
        let (terms, timing) =
            (terms_in(Duration::from_secs(60 * minutes)), Timing::new(&Default::default()));
        let wait = pause(terms).max(short_pause(terms, &timing, 2)) + timing.bound(2);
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
