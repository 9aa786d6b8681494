//! What transfers may take from queries and votes: a bounded bandwidth, and spare CPU time.

use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use std::{
    num::NonZeroU64,
    sync::OnceLock,
    time::{Duration, SystemTime},
};

/// No limit, until one is set.
#[derive(Default)]
pub struct Allowance {
    limits: OnceLock<(Option<NonZeroU64>, fn())>,
    /// When all chunks so far are paid for.
    paid_at: Mutex<Option<SystemTime>>,
}

impl Allowance {
    /// `lower_priority` is called on each thread that does nothing but transfer.
    pub fn limit(&self, bytes_per_s: Option<NonZeroU64>, lower_priority: fn()) {
        self.limits.get_or_init(|| (bytes_per_s, lower_priority));
    }

    /// The limit, if there is one.
    pub fn bytes_per_s(&self) -> Option<u64> {
        Some(self.limits.get()?.0?.get())
    }

    /// Lowers the priority of the calling thread.
    pub fn give_way(&self) {
        self.limits.get().into_iter().for_each(|(_, lower_priority)| lower_priority());
    }

    /// Waits until the limit allows for `bytes` more. All connections share it. A wait that is
    /// cancelled costs nothing, so that connections which are closed leave no debt to later ones.
    pub async fn spend(&self, clock: &impl Clock, bytes: usize) {
        let Some(bytes_per_s) = self.bytes_per_s() else { return };
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64);
        let now = clock.current();
        let due = {
            let mut paid_at = self.paid_at.lock();
            let from = paid_at.map_or(now, |paid_at| paid_at.max(now));
            *paid_at = Some(from + cost);
            from
        };
        if due > now {
            let mut refund = Refund { allowance: self, cost };
            clock.sleep_until(due).await;
            refund.cost = Duration::ZERO;
        }
    }
}

/// Gives `cost` back when it is dropped.
struct Refund<'a> {
    allowance: &'a Allowance,
    cost: Duration,
}

impl Drop for Refund<'_> {
    fn drop(&mut self) {
        self.allowance.paid_at.lock().iter_mut().for_each(|paid_at| *paid_at -= self.cost);
    }
}
