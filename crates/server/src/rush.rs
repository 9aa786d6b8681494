//! Slows a rush: hundreds of connections whose updates are all refused, as when registrars race for
//! names that are about to be dropped.
//!
//! Connections take turns at the threads that check signatures. When those fall behind, a turn
//! comes seldom, and a registrar with real work starves among the rest. An error would only make
//! them send again. So their updates are left unread for a while, which costs nothing.

use std::sync::{Arc, Weak};
use std::time::Duration;

use domain::base::iana::Rcode;

/// A connection is in the rush after so many refusals in a row.
const REFUSALS: u8 = 2;
/// Fewer connections cannot keep another from its turn for long.
const MIN_CONNECTIONS: usize = 256;
/// Threads that keep up give a connection its next turn within this time.
const USUAL_WAIT: Duration = Duration::from_millis(1);
/// So the others wait for about this small a part of what the rush does.
const REST_PER_WAIT: u32 = 64;
/// A client takes a longer silence for a dead connection.
const MAX_REST: Duration = Duration::from_secs(1);

/// Each connection in the rush holds a clone.
#[derive(Clone, Default)]
pub struct Rush(Arc<()>);

/// One connection's part in it.
pub struct Standing {
    rush: Weak<()>,
    refusals: u8,
    place: Option<Arc<()>>,
}

impl Rush {
    pub fn standing(&self) -> Standing {
        Standing { rush: Arc::downgrade(&self.0), refusals: 0, place: None }
    }
}

impl Standing {
    pub fn note(&mut self, verdict: Rcode) {
        match verdict {
            Rcode::SERVFAIL => {}
            Rcode::NOERROR => (self.refusals, self.place) = (0, None),
            _ if self.refusals + 1 < REFUSALS => self.refusals += 1,
            _ => self.place = self.rush.upgrade(),
        }
    }

    pub fn is_in_rush(&self) -> bool {
        self.place.as_ref().is_some_and(|place| Arc::strong_count(place) > MIN_CONNECTIONS)
    }

    /// How long to leave its next update, after it has `waited` for a turn.
    pub fn rest(&self, waited: Duration) -> Duration {
        match self.is_in_rush() {
            true => MAX_REST.min(waited.saturating_sub(USUAL_WAIT) * REST_PER_WAIT),
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_refused_rest_and_only_when_they_are_many_and_the_threads_behind() {
        let (rush, long) = (Rush::default(), Duration::from_millis(5));
        let refused = |times| {
            let mut standing = rush.standing();
            (0..times).for_each(|_| standing.note(Rcode::YXDOMAIN));
            standing
        };
        let mut many: Vec<_> = (1..MIN_CONNECTIONS).map(|_| refused(REFUSALS)).collect();
        assert!(many[0].rest(long).is_zero());
        many.push(refused(REFUSALS));
        assert!(many[0].rest(long) > long && many[0].rest(USUAL_WAIT).is_zero());
        assert_eq!(many[0].rest(Duration::from_secs(60)), MAX_REST);
        assert!(refused(REFUSALS - 1).rest(long).is_zero());

        many[0].note(Rcode::NOERROR);
        assert!(many.iter().all(|standing| standing.rest(long).is_zero()));
    }
}
