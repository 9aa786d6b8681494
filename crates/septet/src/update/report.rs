//! Prints the outcomes in the script's order, and finds the exit status.

use super::{End, REFUSED, SAVED, UNKNOWN};
use crate::{
    process::{note, say},
    text::{list, printable},
};
use anyhow::{Result, ensure};
use septet_client::{FileError, Finished, Outcome};
use std::path::PathBuf;

/// One update's outcome, and the file of its receipt if one was to be kept.
pub(super) struct Sent {
    pub finished: Finished,
    pub kept: Option<Result<PathBuf, FileError>>,
}

#[derive(Default)]
pub(super) struct Report {
    /// The updates in the script, if it was read whole.
    count: Option<u64>,
    printed: u64,
    saved: u64,
    refused: u64,
    unknown: u64,
}

impl Report {
    pub fn new(count: Option<u64>) -> Self {
        Self { count, ..Self::default() }
    }

    pub fn print(&mut self, Sent { finished, kept }: &Sent) {
        self.printed += 1;
        match finished.outcome {
            Some(Outcome::Saved { .. }) => self.saved += 1,
            Some(Outcome::Refused { .. }) => self.refused += 1,
            Some(Outcome::Unknown { .. }) => self.unknown += 1,
            None => {}
        }
        let text = finished.outcome.as_ref().map_or_else(|| "not sent".into(), describe);
        match self.count {
            Some(1) => say(text),
            Some(count) => say(format_args!("update {} of {count} {text}", self.printed)),
            None => say(format_args!("update {} {text}", self.printed)),
        }
        match kept.as_ref().zip(finished.receipt.as_ref()) {
            Some((Ok(path), _)) => say(format_args!("receipt: {}", path.display())),
            // The exit status tells the outcome, which a full disk does not change.
            Some((Err(error), receipt)) => {
                note(format_args!("cannot keep the receipt, so here it is: {error}"));
                say(receipt.to_json());
            }
            None => {}
        }
    }

    /// Says what was left out, and gives the exit status.
    pub fn finish(self, end: &End, with_totals: bool) -> Result<u8> {
        let Self { count, printed, saved, refused, unknown } = self;
        match end {
            End::Complete => ensure!(printed > 0, "the script on standard input holds no update"),
            End::Mistake(error) => note(format_args!("error: {error}")),
            End::Stopped => {}
        }
        let is_whole = matches!(end, End::Complete) || count == Some(printed);
        if with_totals {
            let unsent = count.unwrap_or(printed) - saved - refused - unknown;
            note(format_args!(
                "{saved} saved, {refused} refused, {unknown} unknown, {unsent} not sent"
            ));
        }
        if !is_whole {
            note(format_args!("the updates from number {} on were not sent", printed + 1));
        }
        Ok(match unknown {
            0 if is_whole && saved == printed => SAVED,
            0 => REFUSED,
            _ => UNKNOWN,
        })
    }
}

fn describe(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Saved { sites } => format!("saved: acknowledged by sites {}", list(sites)),
        Outcome::Refused { rcode, reason, sites } if sites.is_empty() => {
            format!("refused: {rcode}{}, and never sent", aside(reason))
        }
        Outcome::Refused { rcode, reason, sites } => {
            format!("refused: {rcode}{}, by sites {}", aside(reason), list(sites))
        }
        Outcome::Unknown { until, reason } => format!(
            "unknown: too few sites gave a final answer{}; it may yet take effect, and the log takes it in until {}",
            aside(reason),
            humantime::format_rfc3339_seconds(*until)
        ),
    }
}

fn aside(reason: &Option<String>) -> String {
    reason.as_ref().map(|reason| format!(" ({})", printable(reason))).unwrap_or_default()
}
