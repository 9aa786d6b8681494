//! What enough sites report alike.

use crate::status::dates::Dates;
use septet_ledger::{ProblemKind, Site, Status};

/// The sites that answered, each under the number that the cluster file gives it.
pub struct Witnesses<'a> {
    pub reports: Vec<(Site, &'a Status)>,
    pub without_dns: &'a [Site],
    pub threshold: usize,
    pub dates: Dates,
}

impl Witnesses<'_> {
    /// The highest value that f + 1 sites have reached. Liars alone cannot raise it, nor lower it
    /// while f + 1 others answer.
    pub fn reached<T: Ord>(&self, value: impl Fn(&Status) -> Option<T>) -> Option<T> {
        let mut values: Vec<_> = self.reports.iter().filter_map(|(_, r)| value(r)).collect();
        values.sort();
        values.into_iter().rev().nth(self.threshold - 1)
    }

    /// The same, or the lowest value if f sites or fewer answer at all.
    pub fn reached_or_lowest<T: Ord>(&self, value: impl Fn(&Status) -> Option<T>) -> Option<T> {
        match self.reports.len() < self.threshold {
            true => self.reports.iter().filter_map(|(_, report)| value(report)).min(),
            false => self.reached(value),
        }
    }

    /// The latest that f + 1 sites report alike.
    pub fn latest<T: PartialEq>(&self, value: impl Fn(&Status) -> Option<T>) -> Option<T> {
        let all = self.reports.iter().filter_map(|(_, report)| value(report));
        let height_of =
            |said: &T| self.reached(|it| (value(it).as_ref() == Some(said)).then_some(it.height));
        let backed = all.filter_map(|said| Some((height_of(&said)?, said)));
        Some(backed.max_by_key(|(height, _)| *height)?.1)
    }

    pub fn stands_still(&self) -> bool {
        let is_stalled =
            |report: &Status| report.problems.iter().any(|it| it.kind == ProblemKind::Stalled);
        self.reached(|report| Some(is_stalled(report))) == Some(true)
    }

    /// Serials wrap around (RFC 1982), so they are ranked from the one in the midst of all.
    pub fn serial(&self) -> Option<u32> {
        let serials = || self.reports.iter().filter_map(|(_, report)| report.serial);
        let lead = |serial: u32, over: u32| serial.wrapping_sub(over).cast_signed();
        let spread = |&from: &u32| serials().map(|it| i64::from(lead(it, from)).abs()).sum::<i64>();
        let middle = serials().min_by_key(spread)?;
        Some(middle.wrapping_add_signed(self.reached(|report| Some(lead(report.serial?, middle)))?))
    }

    pub fn who_say(&self, of: Site, holds: impl Fn(&Status) -> bool) -> Vec<Site> {
        let others = self.reports.iter().filter(|(site, report)| *site != of && holds(report));
        others.map(|(site, _)| *site).collect()
    }
}
