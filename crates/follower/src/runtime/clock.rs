//! Keeps the date out of every timer.
//!
//! A runtime has one clock, the wall clock, and commonware puts its rate limits and deadlines on
//! it. Set back, that clock would silence a replica for as long. So all tasks run on a [`Clocked`]
//! runtime that reads the uptime instead. The date is read only where it is meant: for a block's
//! date and for the age of a roster.

use commonware_runtime::{
    BlobVersion, Clock, Error, Metrics, Network, Resolver, SinkOf, Spawner, Storage, StreamOf,
    Supervisor,
};
use rand_core::CryptoRng;
use septet_protocol::timing::as_ms;
use std::{
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// Where the timers' clock stands at boot. Its zero means "long ago", also to commonware.
const BOOT: Duration = Duration::from_secs(365 * 86_400);

/// A monotonic clock that goes on while the machine sleeps. The server must read the same one.
pub type Uptime = Arc<dyn Fn() -> Duration + Send + Sync>;

/// The wall clock. It may be wrong, and may be set at any moment.
pub type Date = Arc<dyn Fn() -> SystemTime + Send + Sync>;

/// The timers' clock. It only has the type of a date.
pub fn steady(uptime: &Uptime) -> SystemTime {
    UNIX_EPOCH + BOOT + uptime()
}

/// A runtime with another clock. All else is passed through, and a sleep is monotonic anyway.
pub struct Clocked<E> {
    inner: E,
    read: Date,
}

impl<E> Clocked<E> {
    /// Puts `inner` on the [timers' clock](steady).
    pub fn steady(inner: E, uptime: Uptime) -> Self {
        Self { inner, read: Arc::new(move || steady(&uptime)) }
    }
}

impl<E: Clock> Clock for Clocked<E> {
    fn current(&self) -> SystemTime {
        (self.read)()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.sleep(at.duration_since(self.current()).unwrap_or_default())
    }
}

impl<E: Network> Network for Clocked<E> {
    type Listener = E::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<E::Listener, Error> {
        self.inner.bind(socket).await
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<E>, StreamOf<E>), Error> {
        self.inner.dial(socket).await
    }
}

impl<E: Resolver> Resolver for Clocked<E> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl<E: Storage> Storage for Clocked<E> {
    type Blob = E::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(E::Blob, u64, BlobVersion), Error> {
        self.inner.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

crate::pass_through!([E: Supervisor] Supervisor(read) for Clocked<E>);
crate::pass_through!([E: Spawner] Spawner(read) for Clocked<E>);
crate::pass_through!([E: Clock] RateClock for Clocked<E>);
crate::pass_through!([E: Metrics] Metrics for Clocked<E>);
crate::pass_through!([E: CryptoRng] CryptoRng for Clocked<E>);

/// On the timers' clock, which is not the date: see [`crate::runtime`].
pub fn now_ms(clock: &impl Clock) -> u64 {
    as_ms(clock.current())
}
