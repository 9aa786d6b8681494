//! Tells an engine when a lane will take its next message, on the engine's own clock.
//!
//! A lane that is over its rate names a time on the replica's clock, and Simplex sleeps until then
//! on [its own](super::patience). After a leap it would not sleep at all, and after a slowdown for
//! far too long.

use crate::Timing;
use commonware_p2p::{LimitedSender, Recipients};
use commonware_runtime::{Clock, Supervisor};
use std::{sync::Arc, time::SystemTime};

#[derive(Clone)]
pub struct Retimed<S> {
    sender: S,
    retry_at: Arc<dyn Fn() -> SystemTime + Send + Sync>,
}

impl<S> Retimed<S> {
    /// Every lane has room again well within the pace of blocks.
    pub fn new(sender: S, engine: &(impl Clock + Supervisor), timing: Timing) -> Self {
        let clock = engine.child("retimed");
        Self { sender, retry_at: Arc::new(move || clock.current() + timing.pace) }
    }
}

impl<S: LimitedSender> LimitedSender for Retimed<S> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = S::Checked<'a>;

    fn check(&mut self, to: Recipients<S::PublicKey>) -> Result<S::Checked<'_>, SystemTime> {
        self.sender.check(to).map_err(|_| (self.retry_at)())
    }
}
