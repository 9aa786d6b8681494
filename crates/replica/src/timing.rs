//! Every timeout, derived from one setting: the worst delay between two sites.

use commonware_runtime::Clock;
use septet_ledger::Settings;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// The timeouts of one cluster.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The setting itself.
    pub delay: Duration,
    /// The least time from one block to the next. Simplex has no pace of its own.
    pub pace: Duration,
    /// How long a leader with nothing to propose waits for something.
    pub idle: Duration,
    /// How long voters wait for a proposal.
    pub leader: Duration,
    /// No live replica is silent on a link for longer, since it asks for a lease that often.
    pub heartbeat: Duration,
    /// How long they wait for its block and its votes: all that one hostile leader can cost.
    pub certification: Duration,
    /// How long an answer from a peer may take before the question is asked again.
    pub retry: Duration,
    /// The signers are behind when a block that was proposed this long ago is not yet sealed.
    pub backlog: Duration,
    /// A turn that took longer kept the signers idle, and does not show that they are behind.
    pub turn: Duration,
    /// How long a grant lasts: all that one hostile holder can cost.
    pub lease: Duration,
    /// A grant to a holder that has often been late: just enough to last from one ask to the next.
    pub short_lease: Duration,
    /// How long after a quorum a holder may fence a version before it is late.
    pub fence_slack: Duration,
    /// How long a query may wait in all, and exposure stand still before none waits. A hostile
    /// holder can keep a version fenced for a lease and two delays, and P5 allows a lease and 200 ms.
    pub query_wait: Duration,
}

impl Timing {
    /// Derives them.
    pub fn new(settings: &Settings) -> Self {
        let of = |fixed_ms: u64, delays: u32| {
            Duration::from_millis(fixed_ms) + delays * settings.delays.longest()
        };
        Self {
            delay: of(0, 1),
            pace: of(25, 0),
            idle: of(100, 0),
            leader: of(150, 4),
            heartbeat: of(200, 8) / crate::leases::ASKS_PER_LEASE,
            certification: of(200, 8),
            retry: of(50, 3),
            backlog: of(50, 7),
            turn: of(25, 2),
            lease: of(200, 8),
            short_lease: of(30, 2),
            fence_slack: of(25, 1),
            query_wait: of(250, 10).min(of(370, 8)),
        }
    }

    /// `unsealed_at` is when the blocks that are being signed were proposed, newest first.
    pub(crate) fn are_signers_behind(
        &self,
        mut later_at: Duration,
        unsealed_at: impl Iterator<Item = Duration>,
    ) -> bool {
        let turn = |at| std::mem::replace(&mut later_at, at).saturating_sub(at).min(self.turn);
        unsealed_at.map(turn).sum::<Duration>() > self.backlog
    }

    /// When something was sent that came at `came_at`. Its date is of another site's clock, so it
    /// only places that within one delay.
    pub(crate) fn sent_at(&self, by_date: Duration, came_at: Duration) -> Duration {
        by_date.clamp(came_at.saturating_sub(self.delay), came_at)
    }
}

/// On the timers' clock, which is not the date: see [`crate::clock`].
pub fn now_ms(clock: &impl Clock) -> u64 {
    as_ms(clock.current())
}

pub fn as_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peers_wrong_clock_moves_the_age_of_its_block_by_one_delay_at_most() {
        let (timing, ms) = (Timing::new(&Default::default()), Duration::from_millis);
        let sent_at = [5_000, 8_990, 13_000].map(|by_date| timing.sent_at(ms(by_date), ms(9_000)));
        assert_eq!(sent_at, [8_975, 8_990, 9_000].map(ms));
    }

    #[test]
    fn slow_leaders_do_not_make_the_signers_look_behind() {
        let are_behind = |at_ms: &[u64]| {
            let at = at_ms.iter().copied().map(Duration::from_millis);
            let parent_at = Duration::from_millis(at_ms[0]);
            Timing::new(&Settings::default()).are_signers_behind(parent_at, at)
        };
        assert!(are_behind(&[275, 220, 165, 110, 55, 0]));
        assert!(!are_behind(&[165, 110, 55, 0]));
        assert!(!are_behind(&[855, 800, 400, 0]));
    }
}
