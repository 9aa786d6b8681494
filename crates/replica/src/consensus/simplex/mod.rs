//! All that bends commonware's Simplex, by way of the runtime that its engine is given.
//!
//! - **Timeouts.** Simplex takes three fixed timeouts, and ours depend on the leader and on what has
//!   happened. So it is given ones that are decades long, and such a sleep is handed to the
//!   [`ViewTimer`]. This could go if the application could expire a view.
//! - **Disk errors.** Simplex panics on them, so the [`Alarm`] keeps them from it. This could go if
//!   the engine returned errors.
//! - **Accusations.** Simplex has a peer cut off for one vote that may be honest, so a
//!   [`TolerantBlocker`] stands between. This could go if it said why it accuses.
//! - **Files.** Simplex makes one for each view, and is given the [`Sections`] of a single one.
//! - **Flushes.** Simplex waits for one after each entry. The [`Sections`] return at once, and an
//!   [`Outlet`](crate::votes::Outlet) holds the votes. This could go if it had group commit.

mod blocker;

pub use blocker::TolerantBlocker;

use super::timer::ViewTimer;
use crate::votes::journal::{Section, Sections};
use commonware_runtime::{BlobVersion, Clock, Error, Storage};
use futures::future::Either;
use septet_follower::runtime::Runtime;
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

/// A runtime with a [`ViewTimer`], and [`Sections`] for files. All else is passed through.
pub struct EngineRuntime<E: Storage> {
    sections: Arc<Sections<E>>,
    inner: E,
    timer: Arc<ViewTimer>,
    /// For the timer's sleeps, which outlive the call that starts them.
    clock: Arc<E>,
}

impl<E: Runtime> EngineRuntime<E> {
    pub fn new(inner: E, timer: Arc<ViewTimer>, sections: Arc<Sections<E>>) -> Self {
        let clock = Arc::new(inner.child("timer"));
        Self { sections, inner, timer, clock }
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
        match at.duration_since(self.current()).is_ok_and(|left| left >= DECADE) {
            true => Either::Left(self.timer.expiry(self.clock.clone())),
            false => Either::Right(self.inner.sleep_until(at)),
        }
    }
}

impl<E: Runtime> Storage for EngineRuntime<E> {
    type Blob = Section<E>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.sections.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.sections.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.sections.scan(partition).await
    }
}

septet_follower::pass_through!([E: Runtime] Supervisor(sections, timer, clock) for EngineRuntime<E>);
septet_follower::pass_through!([E: Runtime] Spawner(sections, timer, clock) for EngineRuntime<E>);
septet_follower::pass_through!([E: Runtime] RateClock for EngineRuntime<E>);
septet_follower::pass_through!([E: Runtime] Metrics for EngineRuntime<E>);
septet_follower::pass_through!([E: Runtime] CryptoRng for EngineRuntime<E>);
