//! How queries make a site ask its peers, or a mirror its replica.
//!
//! Without an [outside clock](crate::outside), a view covers only the queries that arrived before its
//! last ask left. All threads share the asks, so one round trip serves every query that has come by then.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Notify;

/// The latest arrival for which a view is wanted.
#[derive(Default)]
pub struct Demand {
    latest_ns: AtomicU64,
    raised: Notify,
}

impl Demand {
    /// Wants a view for all queries that had arrived by this [uptime](crate::uptime).
    pub fn raise(&self, arrived: Duration) {
        let arrived_ns = arrived.as_nanos() as u64;
        if self.latest_ns.fetch_max(arrived_ns, Ordering::SeqCst) < arrived_ns {
            self.raised.notify_waiters();
        }
    }

    /// The highest time that it has been raised to.
    pub fn latest(&self) -> Duration {
        Duration::from_nanos(self.latest_ns.load(Ordering::SeqCst))
    }

    /// Waits until a view is wanted for a query that arrived at `time` or later.
    pub async fn reaches(&self, time: Duration) {
        loop {
            let mut raised = pin!(self.raised.notified());
            raised.as_mut().enable();
            if self.latest() >= time {
                return;
            }
            raised.await;
        }
    }
}
