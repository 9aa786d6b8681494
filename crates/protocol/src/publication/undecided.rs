//! Remembers which queries the lease had covered before each early fence that is not decided yet.
//!
//! Nothing above that fence's parent can have been published when those queries arrived.

use septet_server::View;
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub struct UndecidedFences {
    /// For each height that queries have been told to wait for, what was covered before.
    before: BTreeMap<u64, Duration>,
    /// The arrivals that a view's lease has covered so far.
    covered: Duration,
}

impl UndecidedFences {
    /// The versions up to `decided` are final. Returns what `view` covers without any later fence.
    pub fn observe(&mut self, view: &View, decided: u64, now: Duration) -> Duration {
        let View { lease_until, fenced, .. } = *view;
        self.before.entry(fenced).or_insert(self.covered);
        self.before.retain(|height, _| fenced.min(*height) > decided);
        self.covered = lease_until.min(now);
        self.before.values().copied().fold(lease_until, Ord::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_undecided_fence_spares_only_the_queries_that_were_covered_before_it() {
        let (mut fences, ms) = (UndecidedFences::default(), Duration::from_millis);
        let steps = [(5, 4, 4), (10, 5, 4), (400, 6, 4), (410, 6, 5), (420, 5, 5)];
        let spared = steps.map(|(at_ms, fenced, decided)| {
            let view = View { fenced, lease_until: ms(at_ms + 100), ..View::default() };
            fences.observe(&view, decided, ms(at_ms))
        });
        assert_eq!(spared, [105, 5, 5, 10, 520].map(ms));
    }
}
