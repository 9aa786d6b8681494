//! Whether a site may have missed the founding of a successor.
//!
//! **Rule:** a site that was away for [`LONG_ABSENCE`], or cannot tell, does not count for an outage until
//! it has evidence that its cluster has no successor, or its administrator's word. A lease is such
//! evidence. So are the pledges of a quorum, since a founding takes f + 1 sites that have withdrawn.
//!
//! **Rule:** a survivor deals only when so long has passed since it withdrew and found the lost sites silent.

use std::time::Duration;

/// Long enough for a restart of the service, and short enough for every founding to wait it out.
pub const LONG_ABSENCE: Duration = Duration::from_secs(60);

/// Whether a site has run without a long absence. The default is that of a site that cannot tell.
#[derive(Clone, Copy, Default)]
pub struct Presence {
    /// The uptime at which it last ran, unless it has been away.
    last: Option<Duration>,
}

impl Presence {
    /// That of a site which had no successor at this uptime.
    pub fn since(now: Duration) -> Self {
        Self { last: Some(now) }
    }

    /// Notes that it runs. False if it has been away.
    pub fn note(&mut self, now: Duration) -> bool {
        self.last = self.last.filter(|last| now < *last + LONG_ABSENCE).map(|last| last.max(now));
        self.last.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_pause_is_not_made_up_for_by_running_on() {
        let mut presence = Presence::since(Duration::ZERO);
        let seen = [59, 118, 178, 179].map(|at_s| presence.note(Duration::from_secs(at_s)));
        assert_eq!(seen, [true, true, false, false]);
    }
}
