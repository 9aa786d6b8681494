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
