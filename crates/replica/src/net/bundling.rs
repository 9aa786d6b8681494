//! Lets small messages share a packet.
//!
//! A write to a socket, and the wake-up of the peer that reads it, cost several times what the message
//! itself does. A block takes ten messages to each peer, of which half are needed only by a peer that has
//! missed something. Those are held until the next message that cannot wait, which mostly comes
//! within a millisecond. The links then find them queued together, and write them at once.
//!
//! **Rule:** no message is held for longer than [`MAX_HOLD`], which the slack of every timeout covers.

use commonware_actor::{Feedback, Unreliable};
use commonware_macros::select;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender as _};
use commonware_runtime::{Clock, IoBufs};
use septet_follower::runtime::Watched;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

/// Longer than a flush of a sound disk, which lies between a notarization and the next vote.
const MAX_HOLD: Duration = Duration::from_millis(2);

/// When a message leaves.
#[derive(Clone, Copy, PartialEq)]
pub enum Urgency {
    /// At once, with all that are held.
    Now,
    /// With those that are held, and at once if there are none.
    WithOthers,
    /// It may be held.
    Soon,
}

/// The messages that a replica holds.
#[derive(Default)]
pub struct Bundle(Watched<Held>);

#[derive(Default)]
struct Held {
    sends: Vec<Box<dyn FnOnce() + Send>>,
    /// How many bundles have left.
    number: u64,
    /// Nothing is held unless [`Bundle::keep_time`] runs.
    is_timed: bool,
}

impl Held {
    fn release(&mut self) {
        self.number += 1;
        self.sends.drain(..).for_each(|send| send());
    }
}

impl Bundle {
    /// Calls `send` when its message is to leave. Messages keep their order.
    pub fn add(&self, urgency: Urgency, send: impl FnOnce() + Send + 'static) {
        let concerns_timer = self.0.with(|held| {
            let was_empty = held.sends.is_empty();
            held.sends.push(Box::new(send));
            let may_wait =
                urgency == Urgency::Soon || (urgency == Urgency::WithOthers && !was_empty);
            if !(may_wait && held.is_timed) {
                held.release();
            }
            was_empty != held.sends.is_empty()
        });
        if concerns_timer {
            self.0.update(|_| {});
        }
    }

    /// Releases each bundle that has waited long enough. Never ends.
    pub async fn keep_time(&self, clock: impl Clock) {
        /// What is held when the links end would keep them in memory.
        struct Timing<'a>(&'a Watched<Held>);
        impl Drop for Timing<'_> {
            fn drop(&mut self) {
                drop(self.0.with(std::mem::take));
            }
        }
        let _timing = Timing(&self.0);
        self.0.with(|held| held.is_timed = true);
        loop {
            let number = self.0.wait(|held| held.sends.first().map(|_| held.number)).await;
            select! {
                _ = self.0.until(|held| held.number != number) => {},
                _ = clock.sleep(MAX_HOLD) => self.0.with(Held::release),
            }
        }
    }
}

/// A channel of Simplex, all of whose messages have one urgency. It does not tell who was reached.
#[derive(Clone)]
pub struct Bundled<S>(pub S, pub Arc<Bundle>, pub Urgency);

impl<S: LimitedSender> LimitedSender for Bundled<S> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = Addressed<'a, S>;

    fn check(&mut self, to: Recipients<S::PublicKey>) -> Result<Addressed<'_, S>, SystemTime> {
        Ok(Addressed(self, to))
    }
}

pub struct Addressed<'a, S: LimitedSender>(&'a Bundled<S>, Recipients<S::PublicKey>);

impl<S: LimitedSender> CheckedSender for Addressed<'_, S> {
    type PublicKey = S::PublicKey;

    fn recipients(&self) -> Vec<S::PublicKey> {
        Vec::new()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let Self(Bundled(sender, bundle, urgency), to) = self;
        let (mut sender, message) = (sender.clone(), message.into());
        bundle.add(*urgency, move || drop(sender.send(to, message, priority)));
        Unreliable::new(Feedback::Ok)
    }
}

#[cfg(test)]
mod tests {
    use super::{Urgency::*, *};
    use commonware_runtime::{Runner, Spawner, Supervisor, deterministic};
    use commonware_utils::sync::Mutex;

    /// How many of these messages have left at once. All must leave in order, and in time.
    fn sent_at_once(urgencies: &'static [Urgency]) -> usize {
        deterministic::Runner::default().start(|ctx| async move {
            let (bundle, sent) = (Arc::new(Bundle::default()), Arc::new(Mutex::new(Vec::new())));
            let timed = bundle.clone();
            ctx.child("timer").spawn(|ctx| async move { timed.keep_time(ctx).await });
            ctx.sleep(MAX_HOLD).await;
            for (number, urgency) in urgencies.iter().enumerate() {
                let sent = sent.clone();
                bundle.add(*urgency, move || sent.lock().push(number));
            }
            let at_once = sent.lock().len();
            ctx.sleep(2 * MAX_HOLD + Duration::from_millis(1)).await;
            assert!(sent.lock().iter().copied().eq(0..urgencies.len()));
            at_once
        })
    }

    #[test]
    fn a_held_message_leaves_with_the_next_urgent_one_or_when_its_time_is_up() {
        assert_eq!(sent_at_once(&[Soon, WithOthers]), 0);
        assert_eq!(sent_at_once(&[Soon, WithOthers, Now]), 3);
        assert_eq!(sent_at_once(&[Soon, Now, WithOthers, Soon]), 3);
    }
}
