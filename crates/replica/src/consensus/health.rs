//! What the leases show of the peers, as far as it bears on the timeouts of views.

use super::{returns::Returns, slowness::Slowness};
use commonware_utils::sync::Mutex;
use septet_ledger::Site;
use std::time::Duration;

/// The publisher reports to it, and the view timers consult it. It outlasts their epochs.
#[derive(Default)]
pub struct PeerHealth {
    pub(super) returns: Mutex<Returns>,
    pub(super) slowness: Mutex<Slowness>,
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

    pub fn own_disk_is_slow(&self) -> bool {
        self.slowness.lock().own_disk_is_slow
    }
}
