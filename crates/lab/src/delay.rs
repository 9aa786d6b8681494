//! Distance between the sites of a cluster on one machine.
//!
//! Where site *i* would dial `127.0.0.1:port`, it dials `127.0.1.i:port`. A proxy listens there,
//! and so knows both ends of each link. It holds all bytes for the delay, in both directions, on
//! plain threads: a runtime's timers would add up to a millisecond to every hop.
//!
//! The proxy ends each TCP connection, so it plays only the window: [`WINDOW_BYTES`] a round trip.
//! It has no slow start, congestion or loss.
//!
//! A link that is cut takes bytes and delivers none, as TCP does over a broken path. They arrive
//! when it is healed, unless an end has given up.

use anyhow::{Context, Result};
use septet_ledger::Site;
use socket2::{Domain, Socket, Type};
use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Condvar, LazyLock, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

/// Where registrars are on a table of delays, unless told. In `deploy/world.csv` it is Washington.
pub const CLIENTS_SITE: Site = 2;
/// About what Linux's default send buffer of 4 MiB lets one connection have unacknowledged.
const WINDOW_BYTES: usize = 3 << 20;
const CHUNK_BYTES: usize = 64 * 1024;
/// In one direction of one link. When they are all under way, the sender waits.
const CHUNKS_IN_FLIGHT: usize = 1024;

/// A pool whose threads never end. When paused sites wake, hundreds of connections close together.
/// While so many threads ended, no new one could start for a second, and so no link was made.
static RELAYS: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
    let mut pool = tokio::runtime::Builder::new_current_thread();
    pool.max_blocking_threads(1 << 20).thread_keep_alive(Duration::from_secs(u32::MAX.into()));
    pool.build().expect("it has no driver that could fail")
});

/// The links that are cut, each from one site to another. Clones share them.
#[derive(Clone, Default)]
pub struct Cuts(Arc<(Mutex<BTreeSet<Link>>, Condvar)>);

type Link = (Site, Site);

impl Cuts {
    /// Cuts these, and heals all others.
    pub fn set(&self, links: impl IntoIterator<Item = Link>) {
        *self.0.0.lock().expect("nothing panics under it") = links.into_iter().collect();
        self.0.1.notify_all();
    }

    fn wait_until_whole(&self, link: Link) {
        let cuts = self.0.0.lock().expect("nothing panics under it");
        drop(self.0.1.wait_while(cuts, |cuts| cuts.contains(&link)));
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
    let listener = TcpListener::bind(address).with_context(|| {
        format!("the delay proxy cannot listen on {address}: try another --port")
    })?;
    thread::spawn(move || {
        for dialer in listener.incoming() {
            // If the far end is down, the dialer sees its connection close, and tries again.
            let _ = dialer.and_then(|dialer| link(dialer, connect(path.link.0, to)?, &path));
        }
    });
    Ok(())
}

/// From an address of the site that dialed, since transfer ports give each address a share.
fn connect(from: Site, to: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from(([127, 0, 2, from], 0)).into())?;
    socket.connect(&to.into())?;
    Ok(socket.into())
}

fn link(a: TcpStream, b: TcpStream, path: &Path) -> io::Result<()> {
    a.set_nodelay(true)?;
    b.set_nodelay(true)?;
    relay(a.try_clone()?, b.try_clone()?, path.clone());
    relay(b, a, Path { link: (path.link.1, path.link.0), ..path.clone() });
    Ok(())
}

fn relay(mut from: TcpStream, mut to: TcpStream, Path { link, delay, cuts }: Path) {
    let (enter, leave) = mpsc::sync_channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
    RELAYS.spawn_blocking(move || {
        let (mut buffer, mut recent, mut recent_bytes) = (vec![0; CHUNK_BYTES], VecDeque::new(), 0);
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            let now = Instant::now();
            if enter.send((now + delay, buffer[..length].into())).is_err() {
                break;
            }
            recent.push_back((now + 2 * delay, length));
            recent_bytes += length;
            while let Some((acknowledged_at, length)) =
                recent.pop_front_if(|(at, _)| recent_bytes >= WINDOW_BYTES || *at <= now)
            {
                thread::sleep(acknowledged_at.saturating_duration_since(Instant::now()));
                recent_bytes -= length;
            }
        }
    });
    RELAYS.spawn_blocking(move || {
        for (due, chunk) in leave {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            cuts.wait_until_whole(link);
            if to.write_all(&chunk).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Write);
    });
}
