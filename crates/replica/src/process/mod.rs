//! A replica as a process: on the operating system's clock, disk and network, behind the sockets
//! that its warden holds.

mod http;

use crate::{Conduct, Config, Replica, secrets::Folder, store::image};
use anyhow::{Context as _, ensure};
use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Runner as _, Spawner, Supervisor, tokio as runtime};
use futures::{FutureExt, future::BoxFuture};
use septet_ledger::{Cluster, Genesis, Site};
use septet_server::{Sockets, Updates, Verdict};
use septet_zone::trie::Trie;
use std::{
    fs::File,
    net::{IpAddr, TcpListener},
    path::{Path, PathBuf},
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};
use tokio::sync::oneshot;

/// Threads for votes, links and TCP clients. Signing and UDP have their own.
const MAX_WORKER_THREADS: usize = 4;

/// What the warden gives its replica.
pub struct Setup {
    /// The cluster's founding document.
    pub genesis: Genesis,
    /// The replica's site.
    pub site: Site,
    /// Its number at that site, from 1.
    pub incarnation: u64,
    /// Holds a folder for each incarnation's votes and versions.
    pub data_dir: PathBuf,
    /// Holds a folder for each incarnation's secrets.
    pub secrets_dir: PathBuf,
    /// The address for the peer ports.
    pub listen: IpAddr,
    /// Who may export the zone, besides loopback and the sites.
    pub export_to: Vec<IpAddr>,
    /// For queries and updates.
    pub dns: Sockets,
    /// For status and export.
    pub http: TcpListener,
    /// [`crate::Honest`], except in the lab.
    pub conduct: Arc<dyn Conduct>,
}

/// Makes the data folder of a new incarnation. A founding one starts from the imported `zone`.
pub fn prepare(data_dir: &Path, incarnation: u64, zone: Option<&Trie>) -> anyhow::Result<()> {
    let folder = data_dir.join(incarnation.to_string());
    let made = std::fs::create_dir_all(&folder).and_then(|()| File::open(data_dir)?.sync_all());
    made.with_context(|| format!("cannot make {}", folder.display()))?;
    let Some(zone) = zone else { return Ok(()) };
    runner(&folder)
        .start(|ctx| async move { image::write(&ctx, [zone, &Trie::default()], None).await })
}

/// Runs the replica until standard input closes, which means that its warden is gone.
pub fn run(setup: Setup) -> anyhow::Result<()> {
    let Setup { genesis, site, incarnation, data_dir, secrets_dir, listen, .. } = setup;
    let folder = data_dir.join(incarnation.to_string());
    // Rule: one without its vote journal might vote twice in a view.
    ensure!(
        folder.is_dir(),
        "{} is gone, and with it the record of this replica's votes",
        folder.display()
    );
    let cluster = Arc::new(Cluster::new(genesis).context("the genesis file is invalid")?);
    let vault = Arc::new(Folder::open(&secrets_dir, incarnation)?);
    let sites = cluster.genesis.sites.iter().map(|card| card.host);
    let export_to = sites.chain(setup.export_to).collect();
    let config = Config {
        cluster,
        site,
        incarnation,
        vault,
        listen,
        conduct: setup.conduct,
        policy: Default::default(),
        uptime: Arc::new(septet_server::uptime),
    };
    let replica = Arc::new(Replica::new(config)?);
    replica.alone();

    let (hang_up, hung_up) = oneshot::channel::<()>();
    std::thread::spawn(move || {
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        drop(hang_up);
    });
    runner(&folder).start(|ctx| async move {
        let updates = Arc::new(OnTheClock(replica.clone()));
        let _dns = septet_server::serve_with(
            replica.server_options(),
            setup.dns,
            replica.exposed().clone(),
            updates,
        )?;
        let http = http::serve(setup.http, replica.clone(), export_to);
        let failure = ctx
            .child("replica")
            .dedicated()
            .spawn(move |ctx| async move { replica.run(ctx).await });
        select! {
            failure = failure => Err(failure?.context(format!("in {}", folder.display()))),
            ended = http => ended.context("the HTTP port failed"),
            _ = hung_up => Ok(()),
        }
    })
}

fn runner(folder: &Path) -> runtime::Runner {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let config = runtime::Config::new()
        .with_worker_threads(cores.clamp(2, MAX_WORKER_THREADS))
        .with_tcp_nodelay(Some(true))
        .with_storage_directory(folder);
    runtime::Runner::new(config)
}

struct OnTheClock(Arc<Replica>);

impl Updates for OnTheClock {
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.0.submit(message, now.as_millis() as u64).boxed()
    }
}
