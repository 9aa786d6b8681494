//! What the leases show of the peers, as far as it bears on the timeouts of views.

use super::{late_votes::LateVotes, returns::Returns, slowness::Slowness};
use commonware_utils::sync::Mutex;
use septet_ledger::Site;
use std::time::Duration;

/// The publisher reports to it, and the view timers consult it. It outlasts their epochs.
#[derive(Default)]
pub struct PeerHealth {
    pub(super) returns: Mutex<Returns>,
    pub(super) slowness: Mutex<Slowness>,
    pub(super) late_votes: Mutex<LateVotes>,
}

impl PeerHealth {
    /// Notes which sites are not heard, and which are heard and far behind.
    pub fn note_absent(&self, silent: &[Site], behind: Vec<Site>, now: Duration) {
        self.returns.lock().note(silent, behind, now);
    }

    /// Notes, of each peer that the site `me` hears, whether it is slow.
    pub fn note_paces(
        &self,
        me: Site,
        peers: impl Iterator<Item = (Site, bool)>,
        quorum: usize,
        now: Duration,
    ) {
        let mut slowness = self.slowness.lock();
        let heard = Vec::from_iter(peers.chain([(me, slowness.own_disk_is_slow)]));
        slowness.note(&heard, quorum, now);
    }

    /// Notes which peers say that their votes are late, or say nothing.
    pub fn note_late_voters(&self, peers: Vec<Site>) {
        self.late_votes.lock().peers = peers;
    }

    /// Whether `site` is not heard, or is far behind.
    pub fn is_away(&self, site: Site) -> bool {
        self.returns.lock().is_away(site)
    }

    pub fn votes_late(&self, faults: usize) -> bool {
        self.late_votes.lock().is_own_late(faults)
    }

    pub fn own_disk_is_slow(&self) -> bool {
        self.slowness.lock().own_disk_is_slow
    }
}
