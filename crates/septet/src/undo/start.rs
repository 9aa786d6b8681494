//! Where the changes begin that are to be taken back.
//!
//! Rule: they are all from one place in the chain on. A date only names that place, and is refused if the
//! sites' clocks have gone back so that it could mean another.

use septet_ledger::chain::Chain;
use std::ops::RangeInclusive;

/// Changes in a row that have one date.
struct Run {
    time_ms: u64,
    /// The first and the last number among those of the registrar.
    own: Option<(u64, u64)>,
    /// The latest date of these and all earlier changes.
    latest_ms: u64,
}

/// The dates of the chain from some volume on.
pub(super) struct Dates {
    runs: Vec<Run>,
    latest_ms: u64,
}

impl Dates {
    /// `latest_ms` is the latest date of all changes before those.
    pub fn after(latest_ms: u64) -> Self {
        Self { runs: Vec::new(), latest_ms }
    }

    /// Takes the next change, with its number if it is the registrar's `own`.
    pub fn note(&mut self, time_ms: u64, own: Option<u64>) {
        if self.runs.last().is_none_or(|it| it.time_ms != time_ms) {
            self.latest_ms = self.latest_ms.max(time_ms);
            self.runs.push(Run { time_ms, own: None, latest_ms: self.latest_ms });
        }
        if let Some((run, number)) = self.runs.last_mut().zip(own) {
            run.own = Some((run.own.map_or(number, |it| it.0), number));
        }
    }

    /// The registrar's changes that may have come before `since_ms` or after it. A change is placed by its own
    /// date if that is in order with all others, and else only by the nearest of which that holds.
    pub fn in_doubt(&self, since_ms: u64) -> Option<RangeInclusive<u64>> {
        let (mut doubt, mut earliest_ms) = (None::<(u64, u64)>, u64::MAX);
        for run in self.runs.iter().rev() {
            earliest_ms = earliest_ms.min(run.time_ms);
            let is_ahead = Chain::is_behind(earliest_ms, run.time_ms);
            match (is_ahead || Chain::is_behind(run.time_ms, run.latest_ms), run.own) {
                (true, Some((first, last))) => doubt = Some((first, doubt.map_or(last, |it| it.1))),
                (true, None) => {}
                (false, _) if run.time_ms >= since_ms => doubt = None,
                // The first change with such a date is still to come, and all after it would be taken back.
                (false, _) if run.latest_ms >= since_ms => {}
                (false, _) => break,
            }
        }
        doubt.map(|(first, last)| first..=last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_in_doubt_only_for_changes_near_a_step_back() {
        // A negative date is that of another's change.
        let doubt = |dates_s: &[i64], since_s: u64| {
            let mut dates = Dates::after(0);
            for (time_s, number) in dates_s.iter().zip(0..) {
                dates.note(1000 * time_s.unsigned_abs(), (*time_s > 0).then_some(number));
            }
            dates.in_doubt(1000 * since_s)
        };
        assert_eq!(doubt(&[100, 210, 195, 300], 200), None);
        // The clocks were ahead before the theft.
        assert_eq!(doubt(&[100, 7300, 210, 211], 200), Some(1..=3));
        assert_eq!(doubt(&[100, -7300, -210, 7400], 200), None);
        assert_eq!(doubt(&[100, 7300, 210, 7400, 7600], 7500), None);
        // Bug 2270. The true time has nearly reached the wrong date.
        assert_eq!(doubt(&[100, -7300, 210, -7278, 7295], 7290), Some(2..=2));
        // They went back during it, or just before it.
        assert_eq!(doubt(&[8000, 8100, 900], 8050), Some(0..=2));
        assert_eq!(doubt(&[-8000, 900], 8050), Some(1..=1));
        assert_eq!(doubt(&[100, 600, 8100, 900], 500), None);
    }
}
