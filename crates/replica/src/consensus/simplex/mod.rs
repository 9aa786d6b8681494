//! All that bends commonware's Simplex, by way of the runtime that its engine is given.
//!
//! - **Timeouts.** Simplex takes two fixed timeouts, and ours depend on the leader and on what has
//!   happened. So it is given two that are years long, and a sleep of that length is handed to the
//!   [`ViewTimer`]. This could go if the application could expire a view.
//! - **Disk errors.** Simplex panics on them, so the [`Alarm`] keeps them from it. This could go if
//!   the engine returned errors.
//! - **Accusations.** Simplex has a peer cut off for one vote that may be honest, so a
//!   [`TolerantBlocker`] stands between. This could go if it said why it accuses.
//! - **New files.** Simplex makes a file for each view, and the [`Spare`] one is made in advance.

mod alarm;
mod blocker;
mod spare;

pub use alarm::Alarm;
pub use blocker::TolerantBlocker;

use super::timer::{Awaited, ViewTimer};
use crate::Runtime;
use alarm::Guarded;
use commonware_runtime::{BlobVersion, Clock, Error, Storage};
use futures::future::Either;
use spare::Spare;
use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// The engine sleeps for longer than this only to wait for a view's timeout.
const DECADE: Duration = Duration::from_secs(10 * 365 * 86_400);
/// What the engine is configured with, in place of the time that it waits for a proposal.
pub const PROPOSAL_TIMEOUT: Duration = DECADE.saturating_mul(2);
/// What the engine is configured with, in place of the time that it waits for a view's votes.
pub const VIEW_TIMEOUT: Duration = DECADE.saturating_mul(4);

/// A runtime with a [`ViewTimer`], an [`Alarm`] on its files and a [`Spare`] one. All else is
/// passed through.
pub struct EngineRuntime<E: Storage> {
    spare: Arc<Spare<E>>,
    inner: E,
    timer: Arc<ViewTimer>,
    /// For the timer's sleeps, which outlive the call that starts them.
    clock: Arc<E>,
    alarm: Alarm,
}

impl<E: Runtime> EngineRuntime<E> {
    pub fn new(inner: E, timer: Arc<ViewTimer>, alarm: Alarm) -> Self {
        let clock = Arc::new(inner.child("timer"));
        Self { spare: Arc::new(Spare::new()), inner, timer, clock, alarm }
    }
}

impl<E: Runtime> Clock for EngineRuntime<E> {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        let awaited = match at.duration_since(self.current()).unwrap_or_default() {
            left if (DECADE..=PROPOSAL_TIMEOUT).contains(&left) => Awaited::Proposal,
            left if (PROPOSAL_TIMEOUT..=VIEW_TIMEOUT).contains(&left) => Awaited::Votes,
            _ => return Either::Left(self.inner.sleep_until(at)),
        };
        Either::Right(self.timer.expiry(self.clock.clone(), awaited))
    }
}

impl<E: Runtime> Storage for EngineRuntime<E> {
    type Blob = Guarded<E::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let opening = self.spare.open(&self.inner, partition, name, versions);
        let path = format!("{partition}/{}", hex::encode(name));
        let (blob, size, version) = self.alarm.guard(&path, opening).await?;
        Ok((Guarded::new(blob, path, self.alarm.clone()), size, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.alarm.guard(partition, self.inner.remove(partition, name)).await?;
        let Some(name) = name else { return Ok(()) };
        self.alarm.guard(partition, self.spare.renew(&self.inner, partition, name)).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

crate::pass_through!([E: Runtime] Supervisor(spare, timer, clock, alarm) for EngineRuntime<E>);
crate::pass_through!([E: Runtime] Spawner(spare, timer, clock, alarm) for EngineRuntime<E>);
crate::pass_through!([E: Runtime] RateClock for EngineRuntime<E>);
crate::pass_through!([E: Runtime] Metrics for EngineRuntime<E>);
crate::pass_through!([E: Runtime] CryptoRng for EngineRuntime<E>);
