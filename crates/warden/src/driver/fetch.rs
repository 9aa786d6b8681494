//! How far a candidate has fetched the zone, and how long the rest will take at its rate so far.

use std::time::{Duration, Instant};

/// A rate is taken over this much time at least.
const MIN_SAMPLE: Duration = Duration::from_secs(5);

/// A candidate's own account of its transfer.
#[derive(Default)]
pub(super) struct Fetch {
    /// From 0 to 1.
    pub done: Option<f64>,
    /// The first report of any progress. The time before it went into finding sources.
    first: Option<(Instant, f64)>,
}

impl Fetch {
    pub fn note(&mut self, now: Instant, done: f64) {
        let done = done.clamp(0.0, 1.0);
        self.done = Some(done);
        // A new attempt counts from zero again.
        self.first.take_if(|(_, first)| done < *first);
        self.first = self.first.or((done > 0.0).then_some((now, done)));
    }

    /// False until the rate is known.
    pub fn takes_longer_than(&self, now: Instant, limit: Duration) -> bool {
        self.first.zip(self.done).is_some_and(|((since, first), done)| {
            let sample = now - since;
            sample >= MIN_SAMPLE
                && (1.0 - done) * sample.as_secs_f64() > (done - first) * limit.as_secs_f64()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transfer_is_judged_by_its_rate_since_it_began_to_move() {
        let (start, seconds, mut fetch) = (Instant::now(), Duration::from_secs, Fetch::default());
        let mut is_late = |at_s, done, limit_s| {
            fetch.note(start + seconds(at_s), done);
            fetch.takes_longer_than(start + seconds(at_s), seconds(limit_s))
        };
        assert!(!is_late(0, 0.0, 1) && !is_late(10, 0.01, 1) && !is_late(14, 0.05, 1));
        assert!(is_late(15, 0.06, 90) && !is_late(15, 0.06, 100));
        assert!(!is_late(16, 0.0, 1) && !is_late(17, 0.5, 1));
    }
}
