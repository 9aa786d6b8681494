//! Shares the replica's one [`Pacemaker`], and tells it how well the sites are.

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use septet_follower::{
    Node,
    runtime::{Reader, Runtime, Writer, steady},
    store,
};
use septet_ledger::Site;
use septet_protocol::{
    Identity, Peer,
    leases::Message,
    leases::RecentStalls,
    pacemaker::{Pacemaker, Report},
};
use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has sent no heartbeat for so long is judged by its silence alone.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
/// A peer that begins to vote is sent much, so a hostile one cannot claim that more often.
const MIN_BETWEEN_STARTS: Duration = Duration::from_secs(1);

/// The publisher reports heartbeats to it, and each epoch's [timer](super::timer) the views.
pub struct PeerHealth {
    node: Arc<Node>,
    pacemaker: Mutex<Pacemaker>,
    is_starting: AtomicBool,
    /// When each peer last said that it is starting, if it still does.
    starting: Mutex<BTreeMap<Identity, Duration>>,
    /// How often each site has stopped saying so, and when that was last counted.
    starts: Writer<BTreeMap<Site, u64>>,
    started_at: Mutex<BTreeMap<Site, Duration>>,
}

impl PeerHealth {
    pub fn new(node: Arc<Node>) -> Self {
        let pacemaker = Pacemaker::new(node.site, node.cluster.genesis.sites.len(), *node.timing);
        let (is_starting, (starting, starts, started_at)) = (true.into(), Default::default());
        Self { node, pacemaker: Mutex::new(pacemaker), is_starting, starting, starts, started_at }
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

    /// A message that renews a lease has come from `peer`, so long `ago`.
    pub fn note_heartbeat(&self, peer: Peer, message: &Message, ago: Duration) {
        let now = self.now() - ago;
        self.pacemaker(|it| {
            if message.is_starting {
                it.note_restart(peer.site, now);
            }
            it.note_heartbeat(peer.site, now);
            it.note_stalls(peer.site, message.stalls);
        });
        let mut starting = self.starting.lock();
        starting.retain(|_, said_at| now < *said_at + FORGOTTEN_AFTER);
        if message.is_starting {
            starting.insert(peer.identity, now);
        } else if starting.remove(&peer.identity).is_some() {
            drop(starting);
            self.count_start(peer.site, now);
        }
    }

    fn count_start(&self, site: Site, now: Duration) {
        let mut started_at = self.started_at.lock();
        if started_at.get(&site).is_none_or(|at| *at + MIN_BETWEEN_STARTS <= now) {
            started_at.insert(site, now);
            self.starts.update(|starts| *starts.entry(site).or_default() += 1);
        }
    }

    /// How often each site has begun to vote. Its engine has heard nothing before.
    pub(super) fn starts(&self) -> &Reader<BTreeMap<Site, u64>> {
        &self.starts
    }

    /// See [`Pacemaker::recent_stalls`].
    pub fn recent_stalls(&self) -> RecentStalls {
        let now = self.now();
        self.pacemaker(|it| it.recent_stalls(now))
    }

    /// Whether the last heartbeat of `peer` has said that it cannot vote yet.
    pub(super) fn is_peer_starting(&self, peer: &Peer) -> bool {
        self.starting.lock().contains_key(&peer.identity)
    }

    /// Whether this replica still catches up, or has its disk checked, before its first vote.
    pub fn is_starting(&self) -> bool {
        self.is_starting.load(Relaxed)
    }

    pub(super) fn note_started(&self) {
        self.is_starting.store(false, Relaxed);
    }

    /// `site`, which may be this one, says how long its flushes take.
    pub fn note_flush_time(&self, site: Site, flush_ms: u16) {
        let (time, now) = (Duration::from_millis(flush_ms.into()), self.now());
        self.pacemaker(|it| it.note_flush_time(site, time, now));
    }

    /// The round trips to f + 1 peers are so much longer than the table says.
    pub fn note_stretch(&self, stretch: Duration) {
        self.pacemaker(|it| it.note_stretch(stretch));
    }

    /// Whether `site` is not heard, or is far behind.
    pub fn is_away(&self, site: Site) -> bool {
        self.pacemaker(|it| it.detector().is_absent(site))
    }

    /// Whether terms are given more time than the table of delays calls for.
    pub fn are_timeouts_longer(&self) -> bool {
        let now = self.now();
        self.pacemaker(|it| !(it.backoff() + it.turnaround_allowance(now)).is_zero())
    }

    /// See [`Pacemaker::deadline_allowance`].
    pub fn deadline_allowance(&self) -> Duration {
        let now = self.now();
        self.pacemaker(|it| it.deadline_allowance(now))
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
