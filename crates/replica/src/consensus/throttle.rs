//! Slows views down while none of them is finalized.
//!
//! Simplex keeps a file and an open descriptor for each view until a later one is finalized, and
//! opens them all again at a start. Two hostile sites that vote for blocks and never finalize them
//! can keep views going at full speed while one honest site is cut off. Within ten minutes no
//! honest replica could then start any more. Views cannot simply stop, since only a new one can be
//! finalized.
//!
//! **Rule:** after many views without a finalization, a replica abstains in every eighth view, and
//! gives it up only after a pause that grows exponentially. All choose the same views, so a quorum
//! must wait. The other views keep their timeouts, so a site that returns need not know of the pauses.

use std::{collections::BTreeSet, time::Duration};

/// So many views without a finalization are not slowed down.
const FREE_VIEWS: usize = 128;
/// The views in between have honest leaders, whoever is hostile.
const PERIOD: u64 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const VIEWS_PER_DOUBLING: usize = 64;
const MAX_PAUSE: Duration = Duration::from_secs(600);

/// What one epoch's engine has not been able to prune.
#[derive(Default)]
pub struct Throttle {
    /// Only those that it has been through: one that was away has no files for the others.
    unfinalized_views: BTreeSet<u64>,
}

impl Throttle {
    pub fn view_ended(&mut self, view: u64) {
        self.unfinalized_views.insert(view);
    }

    /// Hostile sites can keep an old finalization for later, so one excuses no later view.
    pub fn finalized(&mut self, view: u64) {
        self.unfinalized_views.retain(|ended| *ended > view);
    }

    /// How long this replica waits in `view`, if it abstains there.
    pub fn pause(&self, view: u64) -> Option<Duration> {
        let doublings = self.unfinalized_views.len().checked_sub(FREE_VIEWS)? / VIEWS_PER_DOUBLING;
        let pause = FIRST_PAUSE.saturating_mul(2_u32.saturating_pow(doublings as u32));
        view.is_multiple_of(PERIOD).then_some(pause.min(MAX_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_without_a_finalization_leaves_two_thousand_views_and_a_late_one_excuses_few() {
        let (mut throttle, mut elapsed) = (Throttle::default(), Duration::ZERO);
        for view in 1..=2_000 {
            elapsed += throttle.pause(view).unwrap_or_default();
            throttle.view_ended(view);
        }
        assert!(elapsed > Duration::from_secs(86_400), "{elapsed:?}");
        throttle.finalized(10);
        assert_eq!([2_008, 2_009].map(|view| throttle.pause(view)), [Some(MAX_PAUSE), None]);
        throttle.finalized(1_990);
        assert_eq!(throttle.pause(2_008), None);
    }
}
