//! A replica lets its mirrors share its lease, each for a few milliseconds from when it asked.
//!
//! Rule: while it does, it reports a fence, to its peers and to itself, only when every such *sublease*
//! under a view without that fence has run out. To its grantors, a replica and its mirrors are then one
//! holder. It waits for no mirror, so any number of slow, dead or hostile ones cost the same.

use super::with_drift;
use std::{collections::VecDeque, time::Duration};

/// With the allowance for drift and the timers' step, an update waits about 5 ms for it.
pub const SUBLEASE: Duration = Duration::from_micros(3_800);

/// A delay line for the `Report` of what a replica has fenced.
pub struct Subleases<Report> {
    /// The view that queries and mirrors see offers them.
    are_offered: bool,
    /// Those under all earlier views have run out by then.
    end: Duration,
    /// What may be reported, unless that is all that is fenced.
    reportable: Option<Report>,
    /// Later reports, each with when it is due.
    queue: VecDeque<(Duration, Report)>,
}

impl<Report> Default for Subleases<Report> {
    fn default() -> Self {
        Self { are_offered: false, end: Duration::ZERO, reportable: None, queue: VecDeque::new() }
    }
}

impl<Report: Copy + PartialEq> Subleases<Report> {
    /// By `now`, mirrors see a view that has all of `fenced`, and that `offers` subleases or not.
    pub fn on_shown(&mut self, fenced: Report, offers: bool, now: Duration) {
        if std::mem::replace(&mut self.are_offered, offers) {
            self.end = now + with_drift(SUBLEASE);
        }
        let last = self.queue.back().map(|(_, report)| *report).or(self.reportable);
        match last {
            Some(last) if last != fenced => self.queue.push_back((self.end.max(now), fenced)),
            None if offers => self.reportable = Some(fenced),
            _ => {}
        }
    }

    pub fn expire(&mut self, now: Duration) {
        while let Some((_, report)) = self.queue.pop_front_if(|(due, _)| *due <= now) {
            self.reportable = Some(report);
        }
        if !self.are_offered && self.end <= now && self.queue.is_empty() {
            self.reportable = None;
        }
    }

    /// What is reported in place of all that is fenced, if anything is.
    pub fn reportable(&self) -> Option<Report> {
        self.reportable
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.queue.front().map(|(due, _)| *due)
    }
}
