//! A runtime whose listeners were bound before the process entered its sandbox.
//!
//! Rule: a confined replica binds no TCP port, and cannot change `SO_REUSEADDR`. A connection
//! outlives its process for as long as the other end likes, and without that option it would keep
//! every later incarnation from the port. The runtime's own network cannot adopt a socket.
//!
//! The links allow only so many handshakes at once, and a stranger could keep all of them open. So
//! connections from addresses that are neither a site's nor listed are let in at a low rate. They
//! are not all refused, because a site's traffic may leave from another address than its own.

use super::DEAD_CONNECTION;
use anyhow::Context as _;
use commonware_runtime::{
    self as runtime, BlobVersion, Clock, Error, IoBufs, Metrics, Resolver, Spawner, Storage,
    Supervisor,
};
use commonware_utils::{NZU32, sync::Mutex};
use futures::{StreamExt, stream::FuturesUnordered};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use rand_core::CryptoRng;
use socket2::{Domain, SockRef, Socket, Type};
use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Shutdown, SocketAddr},
    ops::RangeInclusive,
    os::fd::{AsRawFd, RawFd},
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream, tcp},
    time::timeout,
};

const BACKLOG: i32 = 4096;
/// For each port. That is a quarter of what the links keep places for, beside the hostile sites.
const STRANGERS_PER_S: u32 = 32;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel would send a lost SYN again only after a second. This is RFC 8305's delay.
const CONNECT_AGAIN: Duration = Duration::from_millis(250);
const READ_BUFFER_BYTES: usize = 64 << 10;

/// Sockets that have their addresses, and refuse connections until a stage listens on them.
#[derive(Clone)]
pub struct PeerPorts {
    idle: Arc<Mutex<BTreeMap<SocketAddr, Socket>>>,
    is_expected: Arc<dyn Fn(IpAddr) -> bool + Send + Sync>,
}

impl PeerPorts {
    /// Binds the `ports` of `host`.
    pub fn bind(host: IpAddr, ports: &[u16]) -> anyhow::Result<Self> {
        let bind = |address: SocketAddr| -> io::Result<_> {
            let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            socket.set_nonblocking(true)?;
            socket.bind(&address.into()).map(|()| (address, socket))
        };
        let addresses = ports.iter().map(|port| SocketAddr::new(host, *port));
        let sockets =
            addresses.map(|at| bind(at).with_context(|| format!("cannot listen on {at}")));
        let idle = Arc::new(Mutex::new(sockets.collect::<Result<_, _>>()?));
        Ok(Self { idle, is_expected: Arc::new(|_| false) })
    }

    /// The descriptors on which it will listen, if it has not begun to.
    pub fn descriptors(&self) -> Vec<RawFd> {
        self.idle.lock().values().map(Socket::as_raw_fd).collect()
    }

    /// Says which addresses are no strangers'.
    pub(super) fn expecting(
        self,
        is_expected: impl Fn(IpAddr) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { is_expected: Arc::new(is_expected), ..self }
    }

    fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        let mut idle = self.idle.lock();
        let socket = idle.get(&address).ok_or(io::ErrorKind::AddrInUse)?;
        socket.listen(BACKLOG)?;
        let listener = TcpListener::from_std(socket.try_clone()?.into())?;
        let strangers = RateLimiter::direct(Quota::per_second(NZU32!(STRANGERS_PER_S)));
        Ok(Listener {
            listener,
            address,
            socket: idle.remove(&address),
            ports: self.clone(),
            strangers,
        })
    }
}

/// When it is dropped, its socket stops listening and can be used again.
pub struct Listener {
    listener: TcpListener,
    address: SocketAddr,
    socket: Option<Socket>,
    ports: PeerPorts,
    strangers: DefaultDirectRateLimiter,
}

impl Drop for Listener {
    fn drop(&mut self) {
        let _ = SockRef::from(&self.listener).shutdown(Shutdown::Read);
        self.ports.idle.lock().extend(self.socket.take().map(|socket| (self.address, socket)));
    }
}

impl runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        loop {
            let (connection, from) = self.listener.accept().await.map_err(|_| Error::Closed)?;
            let address = from.ip().to_canonical();
            // Sites that share a machine call each other from addresses of their own in 127.0.0.0/16.
            let is_local = matches!(address, IpAddr::V4(v4) if v4.octets()[..2] == [127, 0]);
            if is_local || (self.ports.is_expected)(address) || self.strangers.check().is_ok() {
                let (sink, stream) = split(connection);
                return Ok((from, sink, stream));
            }
            let _already_gone = connection.set_zero_linger();
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

/// Begins another `attempt` every [`CONNECT_AGAIN`], until one has ended. The earlier ones go on, as
/// the path may only be long.
async fn first_of<F: Future>(attempt: impl Fn() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(attempt());
        if let Ok(Some(outcome)) = timeout(CONNECT_AGAIN, attempts.next()).await {
            return outcome;
        }
    }
}

/// Closing the connection resets it, so that nothing of it lingers.
fn split(connection: TcpStream) -> (Sink, Stream) {
    let _already_gone = connection.set_nodelay(true).and_then(|()| connection.set_zero_linger());
    let (reader, writer) = connection.into_split();
    (Sink(Some(writer)), Stream(Some(BufReader::with_capacity(READ_BUFFER_BYTES, reader))))
}

/// A call that fails or is cancelled may have sent part of a message, and so closes this half.
pub struct Sink(Option<tcp::OwnedWriteHalf>);

impl runtime::Sink for Sink {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let (mut writer, mut bytes) = (self.0.take().ok_or(Error::Closed)?, bytes.into());
        let sent = timeout(DEAD_CONNECTION, writer.write_all_buf(&mut bytes)).await;
        sent.map_err(|_| Error::Timeout)?.map_err(|_| Error::SendFailed)?;
        self.0 = Some(writer);
        Ok(())
    }
}

/// A call that fails or is cancelled may have taken part of a message, and so closes this half.
pub struct Stream(Option<BufReader<tcp::OwnedReadHalf>>);

impl runtime::Stream for Stream {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let (mut reader, mut bytes) = (self.0.take().ok_or(Error::Closed)?, vec![0; len]);
        let received = timeout(DEAD_CONNECTION, reader.read_exact(&mut bytes)).await;
        received.map_err(|_| Error::Timeout)?.map_err(|_| Error::RecvFailed)?;
        self.0 = Some(reader);
        Ok(bytes::Bytes::from(bytes).into())
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        let arrived = self.0.as_ref().map_or(&[][..], BufReader::buffer);
        &arrived[..max_len.min(arrived.len())]
    }
}

/// A runtime that listens on `ports`. All but its network is passed through.
pub struct OnPeerPorts<E> {
    pub inner: E,
    pub ports: PeerPorts,
}

impl<E: Send + Sync + 'static> runtime::Network for OnPeerPorts<E> {
    type Listener = Listener;

    async fn bind(&self, address: SocketAddr) -> Result<Listener, Error> {
        self.ports.listen(address).map_err(|_| Error::BindFailed)
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        let connected = timeout(CONNECT_TIMEOUT, first_of(|| TcpStream::connect(address))).await;
        connected.map_err(|_| Error::Timeout)?.map(split).map_err(|_| Error::ConnectionFailed)
    }
}

impl<E: Clock> Clock for OnPeerPorts<E> {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep_until(at)
    }
}

impl<E: Resolver> Resolver for OnPeerPorts<E> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl<E: Storage> Storage for OnPeerPorts<E> {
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

crate::pass_through!([E: Supervisor] Supervisor(ports) for OnPeerPorts<E>);
crate::pass_through!([E: Spawner] Spawner(ports) for OnPeerPorts<E>);
crate::pass_through!([E: Clock] RateClock for OnPeerPorts<E>);
crate::pass_through!([E: Metrics] Metrics for OnPeerPorts<E>);
crate::pass_through!([E: CryptoRng] CryptoRng for OnPeerPorts<E>);

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_lost_attempt_to_connect_is_not_waited_for_and_a_slow_one_is_not_given_up() {
        for answered in [0, 1] {
            let begun = std::cell::Cell::new(0);
            let attempt = || {
                let number = begun.replace(begun.get() + 1);
                async move {
                    let length =
                        if number == answered { CONNECT_AGAIN * 2 } else { CONNECT_TIMEOUT };
                    tokio::time::sleep(length).await;
                    number
                }
            };
            assert_eq!(first_of(attempt).await, answered);
        }
    }

    #[tokio::test]
    async fn a_port_takes_connections_only_while_it_has_a_listener() {
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let ports = PeerPorts::bind(address.ip(), &[address.port()]).unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(address).await.is_err());
            let mut listener = ports.listen(address).unwrap();
            assert!(ports.listen(address).is_err());
            let _client = TcpStream::connect(address).await.unwrap();
            runtime::Listener::accept(&mut listener).await.unwrap();
        }
    }
}
