//! For each check, how much evidence it had and what it found.

use std::collections::BTreeMap;
use std::fmt;

/// One row of `journal/the-check-in-full.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "CHECKS describes each")]
pub enum Check {
    Valid,
    Committed,
    OneContent,
    OneHistory,
    Prerequisites,
    Refusals,
    SealTimes,
    Fresh,
    Survives,
    Final,
    MatchingSerials,
    SiteSerials,
    GuardSerials,
    Linear,
    SameKey,
    Staged,
    Latency,
    Served,
    ServedInOutage,
    QueryWait,
    Marked,
    Unmarked,
    Servfail,
    Resumes,
    NotDark,
    Ticks,
    Evidence,
}

const CHECKS: [(Check, &str); 27] = [
    (Check::Valid, "P1 honest answers validate"),
    (Check::Committed, "P1 only what was sent, and not refused, shows"),
    (Check::OneContent, "P1 one content for each serial"),
    (Check::OneHistory, "P1 one order, each update in it once"),
    (Check::Prerequisites, "P1 prerequisites and ownership held"),
    (Check::Refusals, "P1 each refusal had the ground that it gave"),
    (Check::SealTimes, "P1 seals' times rise, and are not far ahead"),
    (Check::Fresh, "P2 answers hold every saved update"),
    (Check::Survives, "P2 saved updates are there at the end"),
    (Check::Final, "P2 a verdict is final"),
    (Check::MatchingSerials, "P3 matching serials never fall"),
    (Check::SiteSerials, "P3 only an outage's denial has an older serial"),
    (Check::GuardSerials, "P3 a guard's serials never fall"),
    (Check::Linear, "P3 what one showed unmarked, all show"),
    (Check::SameKey, "P4 the key changes only as ordered"),
    (Check::Staged, "P2 answers show each hold, release and sync"),
    (Check::Latency, "P5 an outcome within 2 s (time)"),
    (Check::Served, "P5 signed data without a gap (time)"),
    (Check::ServedInOutage, "P5 an outage refuses only doubts (time)"),
    (Check::QueryWait, "P5 a changing name waits no longer (time)"),
    (Check::Marked, "P5 marks when more than f are gone (time)"),
    (Check::Unmarked, "P5 no marks while no fault is on (time)"),
    (Check::Servfail, "P5 SERVFAIL in bounded time (time)"),
    (Check::Resumes, "P5 updates within 10 s of a disaster (time)"),
    (Check::NotDark, "P5 some site answers during a runbook (time)"),
    (Check::Ticks, "P5 a serial that ticks is not late (time)"),
    (Check::Evidence, "each fault and promise was put to the test"),
];

impl Check {
    fn is_timing(self) -> bool {
        matches!(
            self,
            Self::Latency
                | Self::Served
                | Self::ServedInOutage
                | Self::QueryWait
                | Self::Marked
                | Self::Unmarked
                | Self::Servfail
                | Self::Resumes
                | Self::NotDark
                | Self::Ticks
        )
    }

    /// Whether only some runs have the means to test it.
    fn is_conditional(self) -> bool {
        matches!(
            self,
            Self::GuardSerials
                | Self::Staged
                | Self::Refusals
                | Self::ServedInOutage
                | Self::Marked
                | Self::Unmarked
                | Self::Servfail
                | Self::Resumes
                | Self::NotDark
                | Self::Ticks
                | Self::Evidence
        )
    }
}

#[derive(Default)]
struct Tally {
    evidence: u64,
    violations: u64,
    examples: Vec<String>,
}

/// The outcome of all checks.
#[derive(Default)]
pub struct Report {
    tallies: BTreeMap<Check, Tally>,
    notes: Vec<String>,
}

impl Report {
    /// Counts one piece of evidence, for or against.
    pub(crate) fn expect(&mut self, check: Check, holds: bool, otherwise: impl FnOnce() -> String) {
        let tally = self.tallies.entry(check).or_default();
        tally.evidence += 1;
        if !holds {
            tally.violations += 1;
            // Violations come in bursts, and the first few would all show the same one.
            if tally.violations.is_power_of_two() {
                tally.examples.push(otherwise());
            }
        }
    }

    pub(crate) fn violate(&mut self, check: Check, how: impl FnOnce() -> String) {
        self.expect(check, false, how);
    }

    pub(crate) fn note(&mut self, note: String) {
        self.notes.push(note);
    }

    pub(crate) fn require_evidence(&mut self, of_time_too: bool) {
        let is_required =
            |check: Check| !check.is_conditional() && (of_time_too || !check.is_timing());
        for (check, title) in CHECKS.iter().filter(|(check, _)| is_required(*check)) {
            let tested = self.tallies.contains_key(check);
            self.expect(Check::Evidence, tested, || format!("nothing tested \"{title}\""));
        }
    }

    /// How often this check failed.
    pub fn violations(&self, check: Check) -> u64 {
        self.tallies.get(&check).map_or(0, |tally| tally.violations)
    }

    /// Whether all checks passed, those of time aside.
    pub fn is_safe(&self) -> bool {
        self.tallies.iter().all(|(check, tally)| check.is_timing() || tally.violations == 0)
    }

    /// Whether all checks passed.
    pub fn is_clean(&self) -> bool {
        self.tallies.values().all(|tally| tally.violations == 0)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for note in &self.notes {
            writeln!(out, "{note}")?;
        }
        writeln!(out, "\n{:<48}{:>10}{:>12}", "", "evidence", "violations")?;
        let none = Tally::default();
        for (check, title) in CHECKS {
            let Tally { evidence, violations, examples } =
                self.tallies.get(&check).unwrap_or(&none);
            writeln!(out, "{title:<48}{evidence:>10}{violations:>12}")?;
            for example in examples {
                writeln!(out, "    {example}")?;
            }
        }
        Ok(())
    }
}
