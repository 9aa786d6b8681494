//! A runtime whose listeners were bound before the process entered its sandbox.
//!
//! Rule: a confined replica binds no TCP port, and cannot change `SO_REUSEADDR`. A connection
//! outlives its process for as long as the other end likes, and without that option it would keep
//! every later incarnation from the port. The runtime's own network cannot adopt a socket.
//!
//! The links allow only so many handshakes at once, and a stranger could keep all of them open. So
//! connections from addresses that are neither a site's nor listed are let in at a low rate. They
//! are not all refused, because a site's traffic may leave from another address than its own.
//!
//! Rule: nobody chooses how much the thread that votes has to do here. Each port has a thread that
//! accepts, and that passes only so many of an address's connections on to the links. The transfer
//! port cannot be limited so, since a hostile replica shares its address with its scout and its
//! successor. Its connections have a reactor of their own instead, as their server has a thread.

use super::flushing::Flushing;
use anyhow::Context as _;
use commonware_runtime as runtime;
use commonware_runtime::{
    BlobVersion, Clock, Error, IoBufs, Metrics, Resolver, Spawner, Storage, Supervisor,
};
use commonware_utils::{NZU32, sync::Mutex};
use futures::{FutureExt, future::select_all};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use rand_core::CryptoRng;
use septet_follower::runtime::DEAD_CONNECTION;
use septet_server::late_binding::LateBinder;
use socket2::{Domain, Socket, Type};
use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::{IpAddr, Shutdown, SocketAddr},
    ops::RangeInclusive,
    os::fd::{AsFd, AsRawFd, OwnedFd, RawFd},
    path::Path,
    sync::{Arc, LazyLock},
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream, tcp},
    sync::mpsc,
    time::timeout,
};

const BACKLOG: i32 = 4096;
/// For each port. That is a quarter of what the links keep places for, beside the hostile sites.
const STRANGERS_PER_S: u32 = 32;
/// From one address to a port of the links. They would make no more handshakes in any second.
const LINKS_PER_S: u32 = 2 * crate::net::HANDSHAKES_PER_S;
/// Connections that have been let in, and wait for their stage.
const MAX_ADMITTED: usize = 16;
/// After a failure to accept, as for lack of descriptors.
const ACCEPT_AGAIN: Duration = Duration::from_millis(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel would send a lost SYN again only after a second. This is the least delay that RFC 8305 recommends.
const CONNECT_AGAIN: Duration = Duration::from_millis(100);
/// So many attempts go on at once. The oldest then ends, as no path is that long.
const MAX_ATTEMPTS: usize = 20;
const READ_BUFFER_BYTES: usize = 64 << 10;
/// TCP widens its receive window only as it is used. The first large block on a long link would so take
/// several round trips, and its view would time out. The kernel adds as much again for its bookkeeping.
const FIRST_WINDOW_BYTES: usize = 2 << 20;

/// Its thread hears of all events at the transfer port's connections.
static TRANSFER_REACTOR: LazyLock<io::Result<tokio::runtime::Runtime>> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("transfer-port").enable_io().build()
});

/// Sockets that have their addresses, and refuse connections until a stage listens on them.
#[derive(Clone)]
pub struct PeerPorts {
    idle: Arc<Mutex<BTreeMap<SocketAddr, Socket>>>,
    is_expected: Arc<dyn Fn(IpAddr) -> bool + Send + Sync>,
    transfer_port: Option<u16>,
}

impl PeerPorts {
    /// Binds the `ports` of `host`.
    pub fn bind(host: IpAddr, ports: &[u16]) -> anyhow::Result<Self> {
        Self::bind_by(None, host, ports)
    }

    /// The same, unless another process has the ports. The warden then binds them later, as the `binder`.
    pub fn bind_by(
        binder: Option<&LateBinder>,
        host: IpAddr,
        ports: &[u16],
    ) -> anyhow::Result<Self> {
        Self::bind_with(binder, host, ports, false)
    }

    /// The same for one `address`, which this machine may get only later.
    pub(super) fn bind_even_if_absent(
        binder: Option<&LateBinder>,
        address: SocketAddr,
    ) -> anyhow::Result<Self> {
        Self::bind_with(binder, address.ip(), &[address.port()], true)
    }

    fn bind_with(
        binder: Option<&LateBinder>,
        host: IpAddr,
        ports: &[u16],
        may_be_absent: bool,
    ) -> anyhow::Result<Self> {
        let bind = |address: SocketAddr| -> io::Result<_> {
            let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            if may_be_absent {
                socket.set_freebind_v4(true)?;
            }
            // Its connections inherit this, and so are reset when they are closed.
            socket.set_linger(Some(Duration::ZERO))?;
            match binder {
                Some(binder) => binder.ask(&socket, address)?,
                None => socket.bind(&address.into())?,
            }
            Ok((address, socket))
        };
        let addresses = ports.iter().map(|port| SocketAddr::new(host, *port));
        let sockets =
            addresses.map(|at| bind(at).with_context(|| format!("cannot listen on {at}")));
        let idle = Arc::new(Mutex::new(sockets.collect::<Result<_, _>>()?));
        Ok(Self { idle, is_expected: Arc::new(|_| false), transfer_port: None })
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

    /// Says which port is not for links.
    pub(super) fn with_transfers_at(self, port: u16) -> Self {
        Self { transfer_port: Some(port), ..self }
    }

    fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        let is_for_links = self.transfer_port != Some(address.port());
        let reactor = match is_for_links {
            true => tokio::runtime::Handle::current(),
            false => TRANSFER_REACTOR.as_ref().map_err(io::Error::kind)?.handle().clone(),
        };
        let mut idle = self.idle.lock();
        let socket = idle.get(&address).ok_or(io::ErrorKind::AddrInUse)?;
        if is_for_links {
            let _best_effort = septet_server::start_with_receive_buffer(socket, FIRST_WINDOW_BYTES);
        }
        socket.listen(BACKLOG)?;
        let gate = Gate {
            is_expected: self.is_expected.clone(),
            strangers: RateLimiter::direct(Quota::per_second(NZU32!(STRANGERS_PER_S))),
            links: is_for_links.then(|| (Instant::now(), BTreeMap::new())),
        };
        let (listening, (admit, admitted)) = (socket.try_clone()?, mpsc::channel(MAX_ADMITTED));
        let thread = thread::Builder::new().name("accept".into());
        let thread = thread.spawn(move || gate.run(&listening, &admit))?;
        let running = idle.remove(&address).map(|socket| (socket, thread));
        Ok(Listener { admitted, reactor, address, running, ports: self.clone() })
    }
}

type Admitted = (Socket, SocketAddr);

/// Decides which connections of one port are let in.
struct Gate {
    is_expected: Arc<dyn Fn(IpAddr) -> bool + Send + Sync>,
    strangers: DefaultDirectRateLimiter,
    /// At a port of the links: when this second began, and each address's connections in it.
    links: Option<(Instant, BTreeMap<IpAddr, u32>)>,
}

impl Gate {
    fn run(mut self, socket: &Socket, admit: &mpsc::Sender<Admitted>) {
        while !admit.is_closed() {
            let Ok((connection, from)) = socket.accept() else {
                thread::sleep(ACCEPT_AGAIN);
                continue;
            };
            if let Some(from) = from.as_socket().filter(|it| self.admits(it.ip().to_canonical())) {
                let _closed = admit.blocking_send((connection, from));
            }
        }
    }

    fn admits(&mut self, address: IpAddr) -> bool {
        // Sites that share a machine call each other from addresses of their own in 127.0.0.0/16.
        let is_local = matches!(address, IpAddr::V4(v4) if v4.octets()[..2] == [127, 0]);
        if !is_local && !(self.is_expected)(address) {
            return self.strangers.check().is_ok();
        }
        let Some((began, counts)) = &mut self.links else { return true };
        if began.elapsed() >= Duration::from_secs(1) {
            (*began, *counts) = (Instant::now(), BTreeMap::new());
        }
        let count = counts.entry(address).or_default();
        *count += 1;
        *count <= LINKS_PER_S
    }
}

/// When it is dropped, its socket stops listening and can be used again.
pub struct Listener {
    admitted: mpsc::Receiver<Admitted>,
    reactor: tokio::runtime::Handle,
    address: SocketAddr,
    running: Option<(Socket, JoinHandle<()>)>,
    ports: PeerPorts,
}

impl Drop for Listener {
    fn drop(&mut self) {
        let Some((socket, thread)) = self.running.take() else { return };
        self.admitted.close();
        // That also wakes the thread, which must not take the next listener's connections.
        let _ = (socket.shutdown(Shutdown::Read), thread.join());
        self.ports.idle.lock().insert(self.address, socket);
    }
}

impl runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        let (connection, from) = self.admitted.recv().await.ok_or(Error::Closed)?;
        let _inside = self.reactor.enter();
        let connection =
            connection.set_nonblocking(true).and_then(|()| TcpStream::from_std(connection.into()));
        let (sink, stream) = split(connection.map_err(|_| Error::ConnectionFailed)?, None);
        Ok((from, sink, stream))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let _best_effort = septet_server::start_with_receive_buffer(&socket, FIRST_WINDOW_BYTES);
    socket.connect(address).await
}

/// Begins another `attempt` every [`CONNECT_AGAIN`], until one has ended. The earlier ones go on, as
/// the path may only be long.
async fn first_of<F: Future>(attempt: impl Fn() -> F) -> F::Output {
    let mut attempts = VecDeque::new();
    loop {
        attempts.truncate(MAX_ATTEMPTS - 1);
        attempts.push_front(Box::pin(attempt()));
        if let Ok((outcome, ..)) = timeout(CONNECT_AGAIN, select_all(&mut attempts)).await {
            return outcome;
        }
    }
}

/// Resets a dialled connection when both its halves are closed, so that nothing of it lingers. The
/// sandbox does not allow `SO_LINGER`.
struct Reset(OwnedFd);

impl Drop for Reset {
    fn drop(&mut self) {
        let _already_gone = rustix::net::connect_unspec(&self.0);
    }
}

type Half<T> = Option<(T, Option<Arc<Reset>>)>;

fn split(connection: TcpStream, reset: Option<Arc<Reset>>) -> (Sink, Stream) {
    let _already_gone = connection.set_nodelay(true);
    let (reader, writer) = connection.into_split();
    let reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
    (Sink(Some((writer, reset.clone()))), Stream(Some((reader, reset))))
}

/// A call that fails or is cancelled may have sent part of a message, and so closes this half.
pub struct Sink(Half<tcp::OwnedWriteHalf>);

impl runtime::Sink for Sink {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let (mut writer, mut bytes) = (self.0.take().ok_or(Error::Closed)?, bytes.into());
        let sent = timeout(DEAD_CONNECTION, writer.0.write_all_buf(&mut bytes)).await;
        sent.map_err(|_| Error::Timeout)?.map_err(|_| Error::SendFailed)?;
        self.0 = Some(writer);
        Ok(())
    }
}

/// A call that fails or is cancelled may have taken part of a message, and so closes this half.
pub struct Stream(Half<BufReader<tcp::OwnedReadHalf>>);

impl runtime::Stream for Stream {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        // Most have come with the last call's bytes, and need no timer.
        if let Some((reader, _)) = &mut self.0
            && let Some(bytes) = reader.buffer().get(..len).map(bytes::Bytes::copy_from_slice)
        {
            reader.consume(len);
            return Ok(bytes.into());
        }
        let (mut reader, mut bytes) = (self.0.take().ok_or(Error::Closed)?, vec![0; len]);
        let received = timeout(DEAD_CONNECTION, reader.0.read_exact(&mut bytes)).await;
        received.map_err(|_| Error::Timeout)?.map_err(|_| Error::RecvFailed)?;
        self.0 = Some(reader);
        Ok(bytes::Bytes::from(bytes).into())
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        let arrived = self.0.as_ref().map_or(&[][..], |(reader, _)| reader.buffer());
        &arrived[..max_len.min(arrived.len())]
    }
}

/// A runtime that listens on `ports`, and whose files in `folder` are [`Flushing`]. All else is passed through.
pub struct OnPeerPorts<E> {
    inner: E,
    ports: PeerPorts,
    folder: Option<Arc<Path>>,
    /// The next task gets a [thread](super::threads) of its own.
    is_dedicated: bool,
}

impl<E> OnPeerPorts<E> {
    pub fn new(inner: E, ports: PeerPorts, folder: Option<Arc<Path>>) -> Self {
        Self { inner, ports, folder, is_dedicated: false }
    }
}

impl<E: Spawner> Spawner for OnPeerPorts<E> {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), is_dedicated: false, ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), is_dedicated: true, ..self }
    }

    fn spawn<F, Fut, T>(self, work: F) -> runtime::Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, ports, folder, is_dedicated } = self;
        let task = move |inner: E| {
            let label = is_dedicated.then(|| inner.name().label);
            let work = work(Self::new(inner, ports, folder));
            // Only the future runs on the new thread.
            async move { label.as_deref().map(super::threads::enter) }.then(|_| work)
        };
        septet_follower::runtime::spawn_boxed(inner, Box::new(|inner| Box::pin(task(inner))))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> runtime::signal::Signal {
        self.inner.stopped()
    }
}

impl<E: Send + Sync + 'static> runtime::Network for OnPeerPorts<E> {
    type Listener = Listener;

    async fn bind(&self, address: SocketAddr) -> Result<Listener, Error> {
        self.ports.listen(address).map_err(|_| Error::BindFailed)
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        let connected = timeout(CONNECT_TIMEOUT, first_of(|| connect(address))).await;
        let connection =
            connected.map_err(|_| Error::Timeout)?.map_err(|_| Error::ConnectionFailed)?;
        let reset = connection.as_fd().try_clone_to_owned().ok().map(|it| Arc::new(Reset(it)));
        Ok(split(connection, reset))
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
    type Blob = Flushing<E::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let (blob, size, version) = self.inner.open_versioned(partition, name, versions).await?;
        Ok((
            Flushing::new(blob, size, self.folder.as_deref(), partition, name).await,
            size,
            version,
        ))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

septet_follower::pass_through!([E: Supervisor] Supervisor(ports, folder, is_dedicated) for OnPeerPorts<E>);
septet_follower::pass_through!([E: Clock] RateClock for OnPeerPorts<E>);
septet_follower::pass_through!([E: Metrics] Metrics for OnPeerPorts<E>);
septet_follower::pass_through!([E: CryptoRng] CryptoRng for OnPeerPorts<E>);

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
    async fn a_connection_that_either_end_closes_is_reset() {
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let ports = PeerPorts::bind(address.ip(), &[address.port()]).unwrap();
        let mut listener = ports.listen(address).unwrap();
        let accepted = TcpStream::connect(address).await.unwrap();
        drop(runtime::Listener::accept(&mut listener).await.unwrap());

        let peer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let runtime = OnPeerPorts::new((), ports, None);
        let halves = runtime::Network::dial(&runtime, peer.local_addr().unwrap()).await.unwrap();
        let (dialled, _) = peer.accept().await.unwrap();
        drop(halves);
        for other_end in [accepted, dialled] {
            let is_reset = timeout(DEAD_CONNECTION, other_end.ready(tokio::io::Interest::ERROR));
            assert!(is_reset.await.is_ok());
        }
    }

    #[tokio::test]
    async fn both_ends_of_a_link_begin_with_the_receive_buffer_that_the_kernel_grants() {
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let ports = PeerPorts::bind(address.ip(), &[address.port()]).unwrap();
        let mut listener = ports.listen(address).unwrap();
        let dialled = connect(address).await.unwrap();
        let (accepted, _) = listener.admitted.recv().await.unwrap();

        let probe = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let _old_kernel = septet_server::start_with_receive_buffer(&probe, FIRST_WINDOW_BYTES);
        for end in [&*socket2::SockRef::from(&dialled), &accepted] {
            assert!(end.recv_buffer_size().unwrap() >= probe.recv_buffer_size().unwrap());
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
