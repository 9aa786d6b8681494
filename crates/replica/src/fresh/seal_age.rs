//! How long ago the zone key last vouched for a replica's roster.
//!
//! Rule: only a seal prolongs the trust in a roster. A block that is merely final does not.

use crate::shared::Shared;
use std::time::Duration;

/// The newest seal's height, and the uptime at which it was first seen.
#[derive(Default)]
pub struct SealAge(Option<(u64, Duration)>);

impl SealAge {
    /// The newest seal's age by its date or by uptime, whichever is more. So a seal that is ahead
    /// of this site's date grows old too.
    pub fn observe(&mut self, shared: &Shared, uptime: Duration) -> Duration {
        let Some(version) = shared.sealed.get() else { return Duration::MAX };
        self.0.take_if(|(height, _)| *height != version.height());
        let (_, seen_at) = *self.0.get_or_insert((version.height(), uptime));
        let by_date_ms = shared.date_ms().saturating_sub(version.seal().claim.time_ms);
        Duration::from_millis(by_date_ms).max(uptime.saturating_sub(seen_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;
    use std::sync::Arc;

    const MINUTE: Duration = Duration::from_secs(60);

    fn sealed_at(shared: &Shared, time_ms: u64) {
        let mut log = Log::serving(1, 0);
        log.idle(time_ms - log.time_ms);
        shared.sealed.set(log.versions.pop().map(|(version, _)| Arc::new(version)));
    }

    #[test]
    fn a_block_without_a_seal_does_not_make_the_roster_younger() {
        let shared = Shared::for_test();
        sealed_at(&shared, shared.date_ms() - 120_000);
        shared.head.update(|head| head.progress.time_ms = shared.date_ms());
        assert!(SealAge::default().observe(&shared, Duration::ZERO) > MINUTE);
    }

    #[test]
    fn a_seal_that_is_ahead_of_the_date_grows_old_by_uptime() {
        let (shared, mut age) = (Shared::for_test(), SealAge::default());
        sealed_at(&shared, shared.date_ms() + 3_600_000);
        assert_eq!(age.observe(&shared, MINUTE), Duration::ZERO);
        assert_eq!(age.observe(&shared, 3 * MINUTE), 2 * MINUTE);
    }
}
