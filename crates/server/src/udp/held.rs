//! The batches that one thread has read, while a timekeeper or a mirror's replica is asked about them.
//!
//! They stay in their receive buffers, and the thread reads on into others. The waiting room would
//! copy each query and parse it twice. See `journal/mirrors.md`.

use std::collections::VecDeque;
use std::time::Duration;
use std::{mem, thread};

use crate::sys::Inbox;
use crate::{Exposed, uptime};

/// UDP queries cause an ask at most this often, however many threads read them.
const ASK_PERIOD: Duration = Duration::from_micros(250);
/// After this long a batch goes to the waiting room, and the thread reads on.
const HOLD_LIMIT: Duration = Duration::from_millis(4);
/// What one thread can answer in about that time.
const MAX_BATCHES: usize = 48;

/// It holds nothing that is covered at once, or that waits for other sites.
pub struct Held {
    exposed: Exposed,
    /// The oldest first, each with the time by which it had arrived.
    batches: VecDeque<(Inbox, Duration)>,
    spare: Vec<Inbox>,
}

impl Held {
    pub fn new(exposed: Exposed) -> Held {
        Held { exposed, batches: VecDeque::new(), spare: Vec::new() }
    }

    /// Takes the batch in `inbox`, which had `arrived` by then, and has all batches answered whose
    /// turn has come. Unless the thread `has_more` to read, it waits until that is all of them.
    #[inline]
    pub fn pass(
        &mut self,
        inbox: &mut Inbox,
        arrived: Duration,
        has_more: bool,
        mut answer: impl FnMut(&Inbox, Duration),
    ) {
        if inbox.datagrams().len() > 0 {
            if !self.exposed.is_worth_holding(arrived) {
                // What has covered this batch has covered the earlier ones, or they hope in vain.
                self.release(&mut answer);
                return answer(inbox, arrived);
            }
            let empty = self.spare.pop().unwrap_or_default();
            self.batches.push_back((mem::replace(inbox, empty), arrived));
        }
        self.reduce_to(if has_more { MAX_BATCHES } else { 0 }, answer);
    }

    fn release(&mut self, mut answer: impl FnMut(&Inbox, Duration)) {
        for (inbox, arrived) in self.batches.drain(..) {
            answer(&inbox, arrived);
            self.spare.push(inbox);
        }
    }

    /// Has all batches answered whose turn has come, and waits while more than `most` are left.
    pub fn reduce_to(&mut self, most: usize, mut answer: impl FnMut(&Inbox, Duration)) {
        let exposed = &self.exposed;
        while let (Some(&(_, oldest)), Some(&(_, newest))) =
            (self.batches.front(), self.batches.back())
        {
            let (now, deadline) = (uptime(), oldest + HOLD_LIMIT);
            // An ask costs as much as several answers. So one who reads on asks for all at once.
            let unasked = self.batches.iter().find(|(_, arrived)| *arrived > exposed.wanted());
            let reads_on = self.batches.len() <= most;
            let can_wait = reads_on && unasked.is_some_and(|(_, since)| now < *since + ASK_PERIOD);
            let next_ask = if can_wait { Duration::MAX } else { ask_for(exposed, newest, now) };
            let is_due = || now >= deadline || self.exposed.load().decides(oldest);
            if is_due() {
                let (inbox, _) = self.batches.pop_front().expect("it has a front");
                answer(&inbox, oldest);
                self.spare.push(inbox);
            } else if self.batches.len() <= most {
                return;
            } else {
                self.exposed.unpark_at_next_view();
                if !is_due() {
                    thread::park_timeout(next_ask.min(deadline) - now);
                }
            }
        }
    }
}

/// Sees to an ask for the queries that had `arrived` by then. Returns when to call this again.
fn ask_for(exposed: &Exposed, arrived: Duration, now: Duration) -> Duration {
    let latest = exposed.wanted();
    if latest < arrived {
        if now < latest + ASK_PERIOD {
            return latest + ASK_PERIOD;
        }
        exposed.want(now);
    }
    Duration::MAX
}
