//! Finds the leaders whose own votes take longer than the slack, as with a disk that is a little slow.
//!
//! Such a leader proposes just too late, and seldom [lags](super::laggards) by enough to show. So each
//! replica times its own votes and tells its peers, which then give its turns up at once.
//!
//! **Rule:** a site speaks only of itself, and only after f + 1 late votes in a row. One of those was
//! for an honest leader's block, so hostile leaders cannot cause it with large ones.
//!
//! **Rule:** that counts only while at most f sites are late or silent. More mean that the whole
//! cluster is slow, which the [back-off](super::backoff) is for.

use septet_ledger::Site;
use std::time::Duration;

/// What this replica and its peers have found. Times are on its uptime.
#[derive(Default)]
pub struct LateVotes {
    /// The view of the last block that it has accepted, and when.
    accepted: Option<(u64, Duration)>,
    late_in_a_row: usize,
    /// The peers that say that their votes are late, or say nothing.
    pub peers: Vec<Site>,
}

impl LateVotes {
    pub fn note_accepted(&mut self, view: u64, now: Duration) {
        self.accepted = Some((view, now));
    }

    /// Its vote for the block of `view` is on disk.
    pub fn note_voted(&mut self, view: u64, slack: Duration, now: Duration) {
        if let Some((_, at)) = self.accepted.take_if(|it| it.0 == view) {
            self.late_in_a_row = if now > at + slack { self.late_in_a_row + 1 } else { 0 };
        }
    }

    pub fn is_own_late(&self, faults: usize) -> bool {
        self.late_in_a_row > faults
    }

    /// Whether the turns of `site` are given up.
    pub fn excuses(&self, site: Site, faults: usize) -> bool {
        self.peers.contains(&site)
            && self.peers.len() + usize::from(self.is_own_late(faults)) <= faults
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_turn_is_given_up_while_more_than_two_sites_vote_late() {
        let (mut late, ms) =
            (LateVotes { peers: vec![1, 2], ..Default::default() }, Duration::from_millis);
        let excused = [100, 100, 100, 5].map(|took| {
            late.note_accepted(9, ms(1_000));
            late.note_voted(9, ms(60), ms(1_000 + took));
            [1, 3].map(|site| late.excuses(site, 2))
        });
        assert_eq!(excused, [[true, false], [true, false], [false, false], [true, false]]);
    }
}
