//! A process that loads the zone while the one that it is to replace still runs.
//!
//! It also finds out which sites are absent. A replica that starts would have to wait for those before
//! it votes or pledges, and for 2 s before it answers in an outage.
//!
//! Rule: until its cue it only reads the stored versions and asks its peers, as a process without keys
//! would. It opens no secrets and no votes, has no port, and writes nothing. So the incarnation never
//! votes, signs or pledges in two processes at once.

use super::{PeerPorts, diskless, warden};
use crate::{Conduct, Replica};
use anyhow::{Context as _, Result};
use commonware_macros::select;
use commonware_runtime::{Clock, Storage, tokio as runtime};
use futures::executor::block_on;
use septet_follower::{
    Node, Standby,
    store::{FolderOnDisk, Loader, Preloaded, SegmentFolder, Segments},
};
use septet_ledger::{
    Cluster, Site,
    handover::{Order, Report},
};
use septet_protocol::timing::as_ms;
use septet_server::{Serials, Settings, View, uptime};
use std::{
    io::{self, BufRead as _},
    net::Ipv4Addr,
    os::unix::net::UnixStream,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant, SystemTime},
};

/// It reads the folder again after this long, or after so many times what the last reading took.
const MIN_REST: Duration = Duration::from_millis(500);
const REST_RATIO: u32 = 4;
/// It never rests longer, since all that is stored meanwhile may be left for after the cue.
const MAX_REST: Duration = Duration::from_secs(2);
/// After the cue, queries wait in the sockets for the zone for this long at most.
const MAX_HOLD: Duration = Duration::from_secs(1);
/// And then for a lease or pledges. The first can take a little longer than the server lets a query wait.
const MAX_FURTHER_HOLD: Duration = Duration::from_millis(300);
const HOLD_STEP: Duration = Duration::from_millis(2);
/// How often the lookout's thread checks whether it is still needed.
const LOOKOUT_STEP: Duration = Duration::from_millis(50);

/// What an understudy has read by its cue.
pub struct HeadStart {
    pub(super) serials: Arc<Serials>,
    segments: Arc<Segments>,
    preloaded: Option<Preloaded>,
    lookout: Arc<Standby>,
}

impl HeadStart {
    pub(super) fn give_to(self, replica: &Replica) {
        replica.folders.segments.get_or_init(|| self.segments);
        *replica.folders.preloaded.lock() = self.preloaded;
        if let Some(tally) = self.lookout.tally() {
            replica.gate.absent_at_start.get_or_init(|| tally.absent_sites(uptime()).collect());
        }
        *replica.watcher.lookout.lock() = Some(self.lookout);
    }

    fn read(&mut self, cluster: &Cluster, folder: &FolderOnDisk) {
        let loader = Loader {
            serials: Some((&self.serials, as_ms(SystemTime::now()))),
            segments: Some(&self.segments),
            preloaded: self.preloaded.as_ref(),
            ..Loader::new(cluster)
        };
        // The folder's owner may be deleting a file. Any lasting failure shows again after the cue.
        let read = block_on(loader.preload::<<runtime::Context as Storage>::Blob>(folder));
        let Ok(Some(newer)) = read else { return };
        self.lookout.follower.adopt(&newer.version);
        if self.preloaded.replace(newer).is_none() {
            warden::report(Report::Preloaded);
        }
    }
}

/// It asks the peers of `site` from its first version on, for as long as the result is held.
fn start_lookout(cluster: &Cluster, site: Site, conduct: Arc<dyn Conduct>) -> Result<Arc<Standby>> {
    let cluster = Arc::new(Cluster::new(cluster.genesis.clone())?);
    let mut node = Node::new(cluster, site, Arc::new(uptime), Arc::new(SystemTime::now))?;
    node.hooks = conduct;
    let lookout = Arc::new(Standby::lookout(node));
    let (own, no_ports) = (lookout.clone(), PeerPorts::bind(Ipv4Addr::LOCALHOST.into(), &[])?);
    diskless::run_on_thread("lookout", no_ports, async move |ctx| {
        let is_needless = async {
            while Arc::strong_count(&own) > 1 {
                ctx.sleep(LOOKOUT_STEP).await;
            }
        };
        select! {
            _ = own.look_out(&ctx) => {},
            _ = is_needless => {},
        }
    })?;
    Ok(lookout)
}

/// Keeps up with the versions of `incarnation` until [`Order::Cue`], and gives that order's arguments.
/// `segments` is the channel to the warden, if it has one.
pub fn wait_for_cue(
    (cluster, site): (&Cluster, Site),
    (data_dir, incarnation): (&Path, u64),
    segments: Option<UnixStream>,
    settings: &Settings,
    conduct: Arc<dyn Conduct>,
) -> Result<(HeadStart, Vec<String>)> {
    let mut head_start = HeadStart {
        serials: Arc::new(Serials::new(&settings.secondaries)),
        segments: Segments::new(SegmentFolder::new(data_dir, segments)),
        preloaded: None,
        lookout: start_lookout(cluster, site, conduct)?,
    };
    let folder = FolderOnDisk(data_dir.join(incarnation.to_string()));
    // A thread cannot raise its priority again, so these are not the replica's own.
    let pool = super::bulk_threads(true).build().context("cannot start threads")?;
    let (sender, cue) = mpsc::sync_channel(1);
    thread::Builder::new().name("cue".into()).spawn(move || {
        let line = io::stdin().lock().lines().next();
        sender.send(line.and_then(|line| warden::parse(&line.ok()?)))
    })?;
    loop {
        let began = Instant::now();
        pool.install(|| head_start.read(cluster, &folder));
        match cue.recv_timeout((REST_RATIO * began.elapsed()).clamp(MIN_REST, MAX_REST)) {
            Ok(Some(Order::Cue(arguments))) => return Ok((head_start, arguments)),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            _ => anyhow::bail!("its warden has given no cue"),
        }
    }
}

/// Returns when the server is to begin. Before that it would refuse the queries that wait in the sockets.
pub(super) async fn hold_queries(clock: &impl Clock, replica: &Replica) {
    let hold = async |limit, is_over: fn(&View) -> bool| {
        let began = Instant::now();
        while !is_over(&replica.exposed().view()) && began.elapsed() < limit {
            clock.sleep(HOLD_STEP).await;
        }
    };
    hold(MAX_HOLD, |view| !view.wait_limit.is_zero()).await;
    let can_answer = |view: &View| {
        view.outage.is_some() || (view.exposed.is_some() && !view.granted_until.is_zero())
    };
    hold(MAX_FURTHER_HOLD, can_answer).await;
}
