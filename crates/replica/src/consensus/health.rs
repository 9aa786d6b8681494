//! Shares the replica's one [`Pacemaker`], and tells it how well the sites are.

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use septet_follower::{
    Node,
    runtime::{Runtime, steady},
    store,
};
use septet_ledger::Site;
use septet_protocol::pacemaker::{Pacemaker, Report};
use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// The publisher reports heartbeats to it, and each epoch's [timer](super::timer) the views.
pub struct PeerHealth {
    node: Arc<Node>,
    pacemaker: Mutex<Pacemaker>,
}

impl PeerHealth {
    pub fn new(node: Arc<Node>) -> Self {
        let pacemaker = Pacemaker::new(node.site, node.cluster.genesis.sites.len(), *node.timing);
        Self { node, pacemaker: Mutex::new(pacemaker) }
    }

    /// The pacemaker's time, which is that of the timers' clock.
    pub(super) fn now(&self) -> Duration {
        steady(&self.node.uptime).duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    /// Runs `f` on the pacemaker. Rule: `f` takes no other lock, so a caller may hold any.
    pub(super) fn pacemaker<R>(&self, f: impl FnOnce(&mut Pacemaker) -> R) -> R {
        let mut pacemaker = self.pacemaker.lock();
        pacemaker.follow(&self.node.timing);
        f(&mut pacemaker)
    }

    /// Notes which sites are not heard, and which are heard and far behind.
    pub fn note_absent(&self, silent: &[Site], behind: Vec<Site>, _now: Duration) {
        self.report(Report::Absent { silent: silent.into(), behind });
    }

    /// Notes, of each peer that is heard, whether it is slow.
    pub fn note_paces(
        &self,
        _me: Site,
        peers: impl Iterator<Item = (Site, bool)>,
        _quorum: usize,
        _now: Duration,
    ) {
        self.report(Report::Paces(peers.collect()));
    }

    /// Notes which peers say that their votes are late, or say nothing.
    pub fn note_late_voters(&self, peers: Vec<Site>) {
        self.report(Report::LateVoters(peers));
    }

    /// Whether `site` is not heard, or is far behind.
    pub fn is_away(&self, site: Site) -> bool {
        self.pacemaker(|it| it.detector().is_absent(site))
    }

    /// Whether views are given more time than the table of delays calls for.
    pub fn are_timeouts_longer(&self) -> bool {
        self.pacemaker(|it| !it.backoff().is_zero())
    }

    pub fn votes_late(&self, _faults: usize) -> bool {
        self.pacemaker(|it| it.detector().own_votes_are_late())
    }

    pub fn own_disk_is_slow(&self) -> bool {
        self.pacemaker(|it| it.detector().own_disk_is_slow())
    }

    /// Times small writes to this replica's disk, for as long as its timeouts are lengthened.
    pub(super) async fn probe_disk(&self, ctx: impl Runtime) {
        let report = |is_slow| self.report(Report::OwnDiskIsSlow(is_slow));
        loop {
            ctx.sleep(PROBE_INTERVAL).await;
            if self.pacemaker(|it| it.backoff().is_zero()) {
                report(false);
                continue;
            }
            let mut probe = pin!(store::probe_small(&ctx));
            select! {
                written = &mut probe => report(written.is_err()),
                _ = ctx.sleep(2 * self.node.timing.slack) => {
                    report(true);
                    let _late = probe.await;
                },
            }
        }
    }

    fn report(&self, report: Report) {
        let now = self.now();
        self.pacemaker(|it| it.report(report, now));
    }
}
