//! Where the log's date has moved against the steady time. With these, the chain's dates tell a length of time.

use crate::{MAX_CLOCK_SKEW_MS, books, chain::Head};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::trie::{Key, Overlay};

/// A stall makes two, since the steady time takes it in a few blocks late.
const KEPT: usize = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Step {
    /// How many changes had come before it.
    changes: u64,
    /// The date to which it has led.
    date_ms: u64,
    length_ms: i64,
}

/// The last steps of the log's date, the oldest first.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Steps(Vec<Step>);

impl Steps {
    pub(crate) fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>) -> Self {
        books(&books::DATE_STEPS).map(books::decode).unwrap_or_default()
    }

    /// For a block that has taken the date from `parent_ms` to `date_ms`, and the steady time on by `passed_ms`.
    pub(crate) fn note(books: &mut Overlay, [parent_ms, date_ms]: [u64; 2], passed_ms: u64) {
        let length_ms = date_ms.wrapping_sub(parent_ms).wrapping_sub(passed_ms) as i64;
        if parent_ms > 0 && length_ms.unsigned_abs() > MAX_CLOCK_SKEW_MS {
            let Self(mut steps) = Self::of(|key| books.get(key));
            steps.push(Step {
                changes: Head::of(|key| books.get(key)).changes,
                date_ms,
                length_ms,
            });
            steps.drain(..steps.len().saturating_sub(KEPT));
            books.put(books::DATE_STEPS, Some(books::encode(&steps)));
        }
    }

    /// The earliest date that the log has had within `length_ms` before it had so many `changes` and `date_ms`.
    pub fn earliest_date_ms(&self, (changes, date_ms): (u64, u64), length_ms: u64) -> u64 {
        let after = |count: usize| {
            let mut from_ms = date_ms.saturating_sub(length_ms);
            let mut earliest_ms = from_ms;
            for step in self.0[..count].iter().rev() {
                if step.date_ms < from_ms {
                    break;
                }
                from_ms = from_ms.saturating_add_signed(step.length_ms.saturating_neg());
                earliest_ms = earliest_ms.min(from_ms);
            }
            earliest_ms
        };
        // A step with just that count may have come before or after.
        let first = self.0.partition_point(|it| it.changes < changes);
        let open = self.0.iter().zip(1..).skip(first).take_while(|it| it.0.changes == changes);
        let possible = open.filter(|it| it.0.date_ms <= date_ms.saturating_add(MAX_CLOCK_SKEW_MS));
        possible.map(|it| after(it.1)).fold(after(first), u64::min)
    }
}
