//! A runtime on plain tokio, for a process that may have no folder. Commonware's cannot start without one.
//!
//! It has time and tasks, and [`OnPeerPorts`] adds the network. Its tasks have no supervisor, and run
//! until they end or their process does.

use super::peer_ports::{OnPeerPorts, PeerPorts};
use anyhow::Context as _;
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Resolver, Spawner, Storage, Supervisor,
    signal::{Signal, Signaler},
    telemetry::metrics::{Metric, Registered},
};
use rand::rngs::SysRng;
use rand_core::UnwrapErr;
use septet_follower::{Standby, pass_through, runtime::Clocked};
use std::{
    net::IpAddr,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::oneshot;

/// Runs `standby` on the operating system, until the process ends. It listens on `ports` at `listen`.
pub fn start_standby(
    standby: Arc<Standby>,
    ports: PeerPorts,
    listen: IpAddr,
) -> anyhow::Result<()> {
    let (ports, sites) = (ports.with_transfers_at(standby.transfer_port()), standby.clone());
    run_on_thread("reactor", ports.expecting(move |from| sites.is_site(from)), async move |ctx| {
        standby.run(ctx, listen).await;
        // Its last view would go on answering, whatever the other sites prove.
        tracing::error!("a task that follows the other sites has ended");
        std::process::exit(1)
    })
}

/// Runs `work` on a new thread, which is also its reactor. It can listen on `ports`.
pub fn run_on_thread(
    name: &str,
    ports: PeerPorts,
    work: impl AsyncFnOnce(Clocked<OnPeerPorts<Diskless>>) + Send + 'static,
) -> anyhow::Result<()> {
    let reactor = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let reactor = reactor.context("cannot start a reactor")?;
    let ctx = OnPeerPorts::new(Diskless { inner: UnwrapErr(SysRng) }, ports, None);
    let run = move || reactor.block_on(work(Clocked::steady(ctx, Arc::new(septet_server::uptime))));
    std::thread::Builder::new()
        .name(name.into())
        .spawn(run)
        .map(drop)
        .context("cannot start a thread")
}

#[derive(Clone)]
pub struct Diskless {
    inner: UnwrapErr<SysRng>,
}

impl Clock for Diskless {
    fn current(&self) -> SystemTime {
        SystemTime::now()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        tokio::time::sleep(duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.sleep(at.duration_since(self.current()).unwrap_or_default())
    }
}

impl Supervisor for Diskless {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, _label: &'static str) -> Self {
        self.clone()
    }

    fn with_attribute(self, _key: &'static str, _value: impl std::fmt::Display) -> Self {
        self
    }
}

impl Spawner for Diskless {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    /// Each task gets a thread, since one that transfers lowers its thread's priority.
    fn spawn<F, Fut, T>(self, f: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let ((sender, receiver), reactor) = (oneshot::channel(), tokio::runtime::Handle::current());
        let task = move || drop(sender.send(Ok(reactor.block_on(async { f(self).await }))));
        let _handle_then_fails = std::thread::Builder::new().name("task".into()).spawn(task);
        Handle::from_receiver(receiver)
    }

    async fn stop(self, _value: i32, _timeout: Option<Duration>) -> Result<(), Error> {
        Err(Error::Closed)
    }

    fn stopped(&self) -> Signal {
        Signaler::new().1
    }
}

impl Metrics for Diskless {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _: N,
        _: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl Resolver for Diskless {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        Err(Error::ResolveFailed(host.into()))
    }
}

impl Storage for Diskless {
    type Blob = <commonware_runtime::tokio::Context as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        _name: &[u8],
        _versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        Err(Error::PartitionCreationFailed(partition.into()))
    }

    async fn remove(&self, partition: &str, _name: Option<&[u8]>) -> Result<(), Error> {
        Err(Error::PartitionMissing(partition.into()))
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        Err(Error::PartitionMissing(partition.into()))
    }
}

pass_through!([] RateClock for Diskless);
pass_through!([] CryptoRng for Diskless);
