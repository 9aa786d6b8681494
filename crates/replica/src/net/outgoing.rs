//! The messages that wait for one connection, and when they leave.
//!
//! A write to a socket, and the wake-up of the peer that reads it, cost several times what the message
//! itself does. So a message for which no update waits is held until the next one that cannot wait,
//! and they leave in one [frame].
//!
//! **Rule:** no message is held for longer than [`LONG_HOLD`], which the slack of every timeout covers,
//! unless the [`Timetable`] says that it is then still in time.

use super::frame::{self, Message};
use commonware_runtime::IoBufs;
use septet_follower::runtime::Watched;
use septet_ledger::Site;
use septet_protocol::{
    timetable::{Errand, Timetable},
    wire::Lane,
};
use std::{collections::VecDeque, time::Duration};

/// Longer than a flush of a sound disk, which lies between a notarization and the next vote.
const SHORT_HOLD: Duration = Duration::from_millis(2);
/// While updates keep coming, a vote or a signature share leaves at least this often.
const LONG_HOLD: Duration = Duration::from_millis(10);
/// Of gossip, and of all else. What finds its queue full is dropped, as any link may do.
const MAX_QUEUED: usize = 1024;
/// The same in bytes. A peer that asks for blocks and reads them slowly could otherwise keep gigabytes here.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// When a message leaves. One that leaves takes along all that are held for the same connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Urgency {
    /// At once.
    Now,
    /// With those that leave [`Self::Soon`], and at once if there are none.
    WithOthers,
    /// Within [`SHORT_HOLD`].
    Soon,
    /// Within [`LONG_HOLD`].
    Later,
    /// Within this time.
    Within(Duration),
}

/// An urgency, and the errand for which a [`Timetable`] may give more time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Departure(pub Urgency, pub Option<Errand>);

impl Urgency {
    /// The same, unless a timetable has more time for that `errand`.
    pub const fn or_in_time_for(self, errand: Errand) -> Departure {
        Departure(self, Some(errand))
    }
}

impl From<Urgency> for Departure {
    fn from(urgency: Urgency) -> Self {
        Self(urgency, None)
    }
}

impl Departure {
    pub fn to(self, site: Site, timetable: Option<&Timetable>) -> Urgency {
        let hold = timetable.zip(self.1).map(|(table, errand)| table.hold(errand, site));
        hold.filter(|it| *it > SHORT_HOLD).map_or(self.0, Urgency::Within)
    }
}

#[derive(Default)]
pub struct Outgoing(Watched<Queue>);

#[derive(Default)]
struct Queue {
    /// Without a connection, all that is sent is dropped.
    is_open: bool,
    /// Gossip goes last: a block or a version may hold up queries, and gossip only an update.
    by_priority: [Waiting; 2],
    is_due: bool,
    /// On the uptime.
    held_until: Option<Duration>,
}

#[derive(Default)]
struct Waiting {
    messages: VecDeque<Message>,
    bytes: usize,
}

/// A connection's claim to its queue.
pub struct Open<'a>(&'a Outgoing);

impl Outgoing {
    /// Gives nothing if another connection has the queue.
    fn open(&self) -> Option<Open<'_>> {
        self.0.with(|it| !std::mem::replace(&mut it.is_open, true)).then(|| Open(self))
    }

    /// Waits until the last connection has let go of it.
    pub async fn open_when_free(&self) -> Open<'_> {
        loop {
            self.0.until(|it| !it.is_open).await;
            if let Some(open) = self.open() {
                return open;
            }
        }
    }

    /// Returns whether that changes [`Self::held_until`].
    pub fn push(&self, message: Message, urgency: Urgency, now: Duration) -> bool {
        let (is_newly_due, has_changed) = self.0.with(|it| {
            let queue = &mut it.by_priority[usize::from(message.0 == Lane::Gossip)];
            let bytes = queue.bytes + message.1.len();
            if !it.is_open || queue.messages.len() >= MAX_QUEUED || bytes > MAX_QUEUED_BYTES {
                return (false, false);
            }
            queue.bytes = bytes;
            queue.messages.push_back(message);
            if it.is_due {
                return (false, false);
            }
            let before = it.held_until;
            let within = |hold| Some(before.map_or(now + hold, |until| until.min(now + hold)));
            it.held_until = match urgency {
                Urgency::Now => None,
                Urgency::WithOthers => before.filter(|until| *until <= now + SHORT_HOLD),
                Urgency::Soon => within(SHORT_HOLD),
                Urgency::Later => within(LONG_HOLD),
                Urgency::Within(hold) => within(hold),
            };
            it.is_due = it.held_until.is_none();
            (it.is_due, it.held_until != before)
        });
        if is_newly_due {
            self.0.update(|_| {});
        }
        has_changed
    }

    pub fn held_until(&self) -> Option<Duration> {
        self.0.with(|it| it.held_until)
    }

    /// Lets go what is held until `time` at the latest.
    pub fn release(&self, time: Duration) {
        if self.0.with(|it| it.held_until.take_if(|until| *until <= time)).is_some() {
            self.0.update(|it| it.is_due = true);
        }
    }

    /// Waits for the next frame to write.
    pub async fn frame(&self) -> IoBufs {
        let take = |Queue { by_priority, is_due, .. }: &mut Queue| {
            let frame = frame::pack(|room| {
                let queue = by_priority.iter_mut().find(|it| *is_due && !it.messages.is_empty())?;
                let next = queue.messages.pop_front_if(|(_, bytes)| bytes.len() <= room);
                next.inspect(|(_, bytes)| queue.bytes -= bytes.len())
            });
            *is_due &= by_priority.iter().any(|it| !it.messages.is_empty());
            frame
        };
        self.0.wait(|it| it.is_due.then(|| take(it)).flatten()).await
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        drop(self.0.0.update(std::mem::take));
    }
}

#[cfg(test)]
mod tests {
    use super::{Urgency::*, *};
    use bytes::{Buf as _, Bytes};
    use futures::FutureExt as _;

    /// How many of these messages have left at once, and how long the others are held.
    fn sent(urgencies: &[Urgency]) -> (usize, Option<Duration>) {
        let outgoing = Outgoing::default();
        let _open = outgoing.open().unwrap();
        let written = || outgoing.frame().now_or_never().map_or(0, |it| it.remaining() / 5);
        let send = |urgency: &Urgency| {
            outgoing.push((Lane::Votes, Bytes::new()), *urgency, Duration::ZERO);
            written()
        };
        let (at_once, hold) = (urgencies.iter().map(send).sum(), outgoing.held_until());
        outgoing.release(hold.unwrap_or_default());
        assert_eq!(at_once + written(), urgencies.len());
        (at_once, hold)
    }

    #[test]
    fn a_held_message_leaves_with_the_next_urgent_one_or_when_its_time_is_up() {
        assert_eq!(sent(&[Soon, WithOthers]), (0, Some(SHORT_HOLD)));
        assert_eq!(sent(&[Soon, WithOthers, Now]), (3, None));
        assert_eq!(sent(&[Soon, Now, WithOthers, Soon]), (3, Some(SHORT_HOLD)));
        assert_eq!(sent(&[Later, WithOthers, Later]), (2, Some(LONG_HOLD)));
        assert_eq!(sent(&[Later, Soon, Later]), (0, Some(SHORT_HOLD)));
        assert_eq!(sent(&[Within(2 * LONG_HOLD), Later]), (0, Some(LONG_HOLD)));
        assert_eq!(sent(&[Within(2 * LONG_HOLD), Now]), (2, None));
    }

    #[test]
    fn a_peer_that_reads_slowly_keeps_few_bytes_waiting_and_loses_nothing_once_it_has_read() {
        let (outgoing, block) = (Outgoing::default(), Bytes::from(vec![0; 1 << 20]));
        let _open = outgoing.open().unwrap();
        let kept_of = |sent| {
            for _ in 0..sent {
                outgoing.push((Lane::Blocks, block.clone()), Now, Duration::ZERO);
            }
            std::iter::from_fn(|| outgoing.frame().now_or_never()).count()
        };
        assert_eq!([kept_of(1_000), kept_of(64), kept_of(64)], [64; 3]);
    }

    #[test]
    fn a_new_connection_gets_nothing_that_was_meant_for_the_last() {
        let outgoing = Outgoing::default();
        let push = || outgoing.push((Lane::Votes, Bytes::new()), Now, Duration::ZERO);
        let first = outgoing.open();
        assert!(first.is_some() && outgoing.open().is_none());
        push();
        drop(first);
        push();
        let _second = outgoing.open().unwrap();
        assert!(outgoing.frame().now_or_never().is_none());
    }
}
