//! How lately a site's witness has shown that its machine was not restored with its memory.
//!
//! Sites that are restored together could otherwise renew each other's leases for good, since a lease
//! needs no vote (journal/bug-2037-restored-memory-beside-a-failing-witness.md).
//!
//! Rule: a machine that may be paused grants leases only for [`LIFE`] from when it asked for the last
//! read that has succeeded. Time that the machine has lost in a pause counts too.

use std::{collections::VecDeque, time::Duration};

/// A read is due if none has been asked for in this time. Each vote is one.
const PERIOD: Duration = Duration::from_millis(250);
/// A witness that answers each vote in time thus costs no grant.
const LIFE: Duration = Duration::from_millis(1_500);
/// Of the reads that are asked for within this time, only the first is remembered.
const GRAIN: Duration = Duration::from_millis(50);

/// All times are uptimes.
#[derive(Default)]
pub(super) struct Reads {
    /// The number of each that is unanswered, and until when it would vouch.
    open: VecDeque<(u64, Duration)>,
    /// The same time for the last that was asked for, and for the last that was answered.
    asked_until: Duration,
    vouched_until: Duration,
}

impl Reads {
    pub fn note_ask(&mut self, number: u64, now: Duration) {
        if self.asked_until + GRAIN <= now + LIFE {
            self.asked_until = now + LIFE;
            self.open.retain(|(_, until)| *until > now);
            self.open.push_back((number, self.asked_until));
        }
    }

    pub fn note_answer(&mut self, number: u64) {
        while let Some((_, until)) = self.open.pop_front_if(|it| it.0 <= number) {
            self.vouched_until = until;
        }
    }

    /// The uptime has stood still for so long.
    pub fn charge(&mut self, lost: Duration) {
        let open = self.open.iter_mut().map(|(_, until)| until);
        for until in open.chain([&mut self.asked_until, &mut self.vouched_until]) {
            *until = until.saturating_sub(lost);
        }
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.asked_until + PERIOD <= now + LIFE
    }

    pub fn vouched_until(&self) -> Duration {
        self.vouched_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(100);

    #[test]
    fn a_read_vouches_from_when_it_was_asked_for_and_not_from_its_answer() {
        let mut reads = Reads::default();
        reads.note_ask(1, START);
        reads.note_ask(2, START + PERIOD);
        assert_eq!(reads.vouched_until(), Duration::ZERO);
        reads.note_answer(1);
        assert_eq!(reads.vouched_until(), START + LIFE);
        reads.note_answer(2);
        assert_eq!(reads.vouched_until(), START + PERIOD + LIFE);
    }

    #[test]
    fn an_answer_from_before_a_pause_vouches_for_nothing_after_it() {
        let mut reads = Reads::default();
        reads.note_ask(1, START);
        assert!(!reads.is_due(START));
        reads.charge(LIFE);
        reads.note_answer(1);
        assert!(reads.vouched_until() <= START && reads.is_due(START));
    }
}
