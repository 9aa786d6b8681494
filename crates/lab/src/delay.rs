//! Distance between the sites of a cluster on one machine.
//!
//! Where site *i* would dial `127.0.0.1:port`, it dials `127.0.1.i:port`. A proxy listens there,
//! and so knows both ends of each link. It holds all bytes for the delay, in both directions. Two
//! threads serve all connections of a path, since hundreds of registrars share one.
//!
//! The proxy ends each TCP connection, so it plays only the window: [`WINDOW_BYTES`] a round trip.
//! It has no slow start, congestion or loss.
//!
//! A link that is cut takes bytes and delivers none, as TCP does over a broken path. They arrive
//! when it is healed, unless an end has given up.

use anyhow::{Context, Result};
use nix::{
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sys::socket::{setsockopt, sockopt::IpBindAddressNoPort},
};
use septet_ledger::Site;
use std::{
    cell::RefCell,
    collections::{BTreeSet, VecDeque},
    future::poll_fn,
    io,
    net::{Ipv4Addr, SocketAddr},
    os::fd::AsFd,
    pin::Pin,
    thread,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{mpsc, watch},
};

/// Where registrars are on a table of delays, unless told. In `deploy/world.csv` it is Washington.
pub const CLIENTS_SITE: Site = 2;
/// About what Linux's default send buffer of 4 MiB lets one connection have unacknowledged.
const WINDOW_BYTES: usize = 3 << 20;
const CHUNK_BYTES: usize = 64 * 1024;
/// In one direction of one link. When they are all under way, the sender waits.
const CHUNKS_IN_FLIGHT: usize = 1024;
const CHUNKS_PER_WRITE: usize = 16;
/// A busy path delivers this often, and so up to this much late. A wake-up for each chunk would take a core.
const LEAST_SLEEP: Duration = Duration::from_micros(400);
/// Connections that wait to be accepted.
const BACKLOG: i32 = 4096;

/// The links that are cut, each from one site to another. Clones share them.
#[derive(Clone, Default)]
pub struct Cuts(watch::Sender<BTreeSet<Link>>);

type Link = (Site, Site);

impl Cuts {
    /// Cuts these, and heals all others.
    pub fn set(&self, links: impl IntoIterator<Item = Link>) {
        self.0.send_replace(links.into_iter().collect());
    }

    async fn wait_until_whole(&self, link: Link) {
        drop(self.0.subscribe().wait_for(|cuts| !cuts.contains(&link)).await);
    }
}

/// The way from one site to another.
#[derive(Clone)]
pub struct Path {
    /// The sites at its start and its end.
    pub link: Link,
    /// One way.
    pub delay: Duration,
    /// The cluster's.
    pub cuts: Cuts,
}

/// Where site `from` dials to reach `to` through the proxy.
pub fn detour(from: Site, to: SocketAddr) -> SocketAddr {
    (Ipv4Addr::new(127, 0, 1, from), to.port()).into()
}

/// Carries connections along `path` to the address `to`, until this process ends.
pub fn carry(path: Path, to: SocketAddr) -> Result<()> {
    let address = detour(path.link.0, to);
    let listener = std::net::TcpListener::bind(address).with_context(|| {
        format!("the delay proxy cannot listen on {address}: try another --port")
    })?;
    socket2::SockRef::from(&listener).listen(BACKLOG)?;
    thread::spawn(move || {
        if let Err(error) = serve(listener, &path, to) {
            eprintln!("the delay proxy on {address} has failed: {error}");
        }
    });
    Ok(())
}

/// Bytes that are under way, when they arrive, and their place in the queue at the far end.
type Chunk = (Vec<u8>, Instant, mpsc::OwnedPermit<Vec<u8>>);
/// All chunks of one path. They have the same delay, so they are due in this order.
type Line = mpsc::UnboundedSender<Chunk>;

fn serve(listener: std::net::TcpListener, path: &Path, to: SocketAddr) -> io::Result<()> {
    // Most paths are never dialed, and a runtime takes several descriptors.
    let mut dialed = [PollFd::new(listener.as_fd(), PollFlags::POLLIN)];
    let _interrupted = poll(&mut dialed, PollTimeout::NONE);
    listener.set_nonblocking(true)?;
    let (line, chunks) = mpsc::unbounded_channel();
    thread::spawn(move || deliver(chunks));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = TcpListener::from_std(listener)?;
        loop {
            // If the far end is down, the dialer sees its connection close, and tries again.
            if let Ok((dialer, _)) = listener.accept().await {
                tokio::spawn(link(dialer, to, path.clone(), line.clone()));
            }
        }
    })
}

/// On a plain thread, since a runtime's timers would add up to a millisecond to every hop.
fn deliver(mut chunks: mpsc::UnboundedReceiver<Chunk>) {
    let mut woke = Instant::now();
    while let Some((bytes, due, place)) = chunks.blocking_recv() {
        if due > woke {
            thread::sleep(due.max(woke + LEAST_SLEEP).saturating_duration_since(Instant::now()));
            woke = Instant::now();
        }
        place.send(bytes);
    }
}

async fn link(mut dialer: TcpStream, to: SocketAddr, path: Path, line: Line) -> io::Result<()> {
    // From an address of the site that dialed, since transfer ports give each address a share.
    let socket = TcpSocket::new_v4()?;
    // `bind` would seek a port that no connection to any site has, and thousands of registrars use those up.
    setsockopt(&socket, IpBindAddressNoPort, &true)?;
    socket.bind(([127, 0, 2, path.link.0], 0).into())?;
    let mut dialed = socket.connect(to).await?;
    dialer.set_nodelay(true)?;
    dialed.set_nodelay(true)?;
    let back = Path { link: (path.link.1, path.link.0), ..path.clone() };
    let (dialer, dialed) = (dialer.split(), dialed.split());
    tokio::join!(relay(dialer.0, dialed.1, &path, &line), relay(dialed.0, dialer.1, &back, &line));
    Ok(())
}

/// None at the end. All connections share one buffer, since clearing thousands would stall a load's start.
async fn read_chunk(from: &mut ReadHalf<'_>) -> Option<Vec<u8>> {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]));
    let read = poll_fn(|context| {
        BUFFER.with_borrow_mut(|buffer| {
            let mut read = ReadBuf::new(buffer);
            Pin::new(&mut *from).poll_read(context, &mut read).map_ok(|()| read.filled().to_vec())
        })
    });
    read.await.ok().filter(|bytes| !bytes.is_empty())
}

async fn relay(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, path: &Path, line: &Line) {
    let (places, mut arrived) = mpsc::channel::<Vec<u8>>(CHUNKS_IN_FLIGHT);
    let read = async move {
        let (mut recent, mut recent_bytes) = (VecDeque::new(), 0);
        while let Some(bytes) = read_chunk(&mut from).await
            && let Ok(place) = places.clone().reserve_owned().await
        {
            let (now, length) = (Instant::now(), bytes.len());
            let _failed = line.send((bytes, now + path.delay, place));
            recent.push_back((now + 2 * path.delay, length));
            recent_bytes += length;
            while let Some((acknowledged_at, length)) =
                recent.pop_front_if(|(at, _)| recent_bytes >= WINDOW_BYTES || *at <= now)
            {
                if acknowledged_at > Instant::now() {
                    tokio::time::sleep_until(acknowledged_at.into()).await;
                }
                recent_bytes -= length;
            }
        }
    };
    let write = async move {
        let mut chunks = Vec::new();
        while arrived.recv_many(&mut chunks, CHUNKS_PER_WRITE).await > 0 {
            path.cuts.wait_until_whole(path.link).await;
            if to.write_all(&std::mem::take(&mut chunks).concat()).await.is_err() {
                break;
            }
        }
        let _ = to.shutdown().await;
    };
    tokio::join!(read, write);
}
