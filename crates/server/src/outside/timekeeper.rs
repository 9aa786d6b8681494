//! A *timekeeper*: a stock NTP server on another machine nearby.
//!
//! The thread that has read a batch sends the request itself. One more thread takes the replies, and
//! sends the requests that had to wait, the repetitions and the heartbeats.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::ntp::{Client, PACKET_BYTES, SLOWEST, Trouble};
use super::{HEARTBEAT, Outcome, OutsideClock, Reading};
use crate::bell::Bell;
use crate::{Exposed, uptime};

/// While queries come, the thread looks this often for a request that has been lost.
const BUSY_CHECK: Duration = Duration::from_millis(2);

pub struct Timekeeper {
    address: SocketAddr,
    socket: UdpSocket,
    /// With when the thread will next look at it.
    client: Mutex<(Client, Duration)>,
    bell: Bell,
}

impl Timekeeper {
    pub fn new(address: SocketAddr) -> io::Result<Self> {
        let socket = socket_for(address)?;
        socket.set_nonblocking(true)?;
        // The network may not be up yet. Each heartbeat tries again.
        let _ = socket.connect(address);
        Ok(Self { address, socket, client: Mutex::default(), bell: Bell::new()? })
    }

    /// Gives `exposed` all readings. Never ends.
    pub fn run(&self, exposed: &Exposed) {
        let mut logged = None;
        loop {
            self.take_replies(|reading| exposed.note_reading(reading));
            let (patience, trouble) = self.attend();
            if !self.replies_soon(uptime()) {
                exposed.do_without_reading();
            }
            if std::mem::replace(&mut logged, trouble) != trouble {
                match trouble {
                    Some(trouble) => tracing::warn!("answers are slow: {}", self.describe(trouble)),
                    None => tracing::info!("the timekeeper replies again"),
                }
            }
            self.sleep(patience);
        }
    }

    /// Reads it for a moment as a busy site would. Gives the usual round trip, or what is wrong.
    pub fn test(&self) -> Result<Duration, String> {
        let (began, mut lengths) = (uptime(), Vec::new());
        // A silent server may turn out to be slow.
        while uptime() < began + if lengths.is_empty() { 10 } else { 3 } * HEARTBEAT {
            self.read(uptime());
            self.sleep(BUSY_CHECK);
            self.take_replies(|it| lengths.push(it.ended - it.began));
            if let Some(trouble) = self.client().0.trouble.filter(|it| *it != Trouble::Silent) {
                return Err(self.describe(trouble));
            }
        }
        lengths.retain(|_| self.client().0.trouble.is_none());
        lengths.sort_unstable();
        lengths.get(lengths.len() / 2).copied().ok_or_else(|| self.describe(Trouble::Silent))
    }

    fn describe(&self, trouble: Trouble) -> String {
        let what = match trouble {
            Trouble::Silent => {
                "does not reply: it must run, allow this machine, have no rate limit, and pass the firewall"
            }
            Trouble::LimitsRate => "drops or refuses many requests: turn its rate limit off",
            Trouble::Denies => "denies this machine: allow that in its settings",
            Trouble::Slow => &format!("takes over {SLOWEST:?} to reply: name a nearer one"),
            Trouble::Coarse => {
                "has a clock that is too coarse to show a pause: name one that counts milliseconds"
            }
        };
        format!("the timekeeper at {} {what}", self.address)
    }

    fn take_replies(&self, mut note: impl FnMut(Reading)) {
        let mut reply = [0; PACKET_BYTES];
        while let Ok(length) = self.socket.recv(&mut reply) {
            let reading = self.client().0.receive(&reply[..length], uptime());
            reading.into_iter().for_each(&mut note);
        }
    }

    /// Sends what is due. Gives how long the thread may sleep.
    fn attend(&self) -> (Duration, Option<Trouble>) {
        let (mut state, now) = (self.client(), uptime());
        let (client, wakes_at) = &mut *state;
        let (request, trouble) = (client.request(now, nonce), client.trouble);
        let longest = if client.is_busy(now) { BUSY_CHECK } else { HEARTBEAT };
        let patience = client.due_at().saturating_sub(now).min(longest);
        *wakes_at = now + patience;
        drop(state);
        if let Some(request) = request
            && self.socket.send(&request).is_err()
        {
            let _ = self.socket.connect(self.address);
        }
        (patience, trouble)
    }

    fn sleep(&self, patience: Duration) {
        let mut sources =
            [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(&self.bell, PollFlags::IN)];
        let _is_interrupted = poll(&mut sources, Timespec::try_from(patience).ok().as_ref());
        if !sources[1].revents().is_empty() {
            self.bell.silence();
        }
    }

    fn client(&self) -> MutexGuard<'_, (Client, Duration)> {
        self.client.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl OutsideClock for Timekeeper {
    fn read(&self, arrived: Duration) -> Outcome {
        let (mut state, now) = (self.client(), uptime());
        let (client, wakes_at) = &mut *state;
        client.want(arrived);
        let (request, is_soon) = (client.request(now, nonce), client.replies_soon(now));
        // A reply wakes the thread anyway, so the bell is for a request that has to wait.
        let wakes_late = request.is_none() && client.due_at() < *wakes_at;
        if wakes_late {
            *wakes_at = now;
        }
        drop(state);
        if let Some(request) = request {
            let _counts_as_lost = self.socket.send(&request);
        } else if wakes_late {
            self.bell.ring();
        }
        if is_soon { Outcome::Soon } else { Outcome::Doubtful }
    }

    fn replies_soon(&self, now: Duration) -> bool {
        self.client().0.replies_soon(now)
    }

    fn is_suspect(&self) -> bool {
        self.client().0.is_suspect
    }
}

/// From the kernel, which can learn that the machine was restored with its memory.
fn nonce() -> [u8; 8] {
    let mut nonce = [0; 8];
    let drawn = rustix::rand::getrandom(&mut nonce, rustix::rand::GetRandomFlags::empty());
    drawn.expect("the kernel always has so few random bytes");
    nonce
}

/// Whether `address` is one of this machine's own, which it is if a route to it can start from it.
/// Nothing is sent.
///
/// Binding alone shows nothing under `ip_nonlocal_bind`. For IPv6 the kernel chooses that source if it
/// can (RFC 6724, rule 1). For IPv4 it chooses the subnet's first address, but checks one that is given.
/// An address in a local IPv6 route is never chosen, but its path has the MTU of the loopback device.
/// Netlink would name the route's type, and the service may not use it.
pub fn is_own(mut address: SocketAddr) -> bool {
    /// Ethernet, InfiniBand and tunnels all stay below it.
    const LOOPBACK_MTU: u32 = 65_536;
    let host = address.ip().to_canonical();
    address.set_ip(host);
    let socket = if host.is_ipv4() { UdpSocket::bind((host, 0)) } else { socket_for(address) };
    let stays_here = |socket: UdpSocket| {
        socket.connect(address).is_ok()
            && (socket.local_addr().is_ok_and(|it| it.ip() == host)
                || rustix::net::sockopt::ipv6_mtu(&socket).is_ok_and(|it| it >= LOOPBACK_MTU))
    };
    host.is_loopback() || socket.is_ok_and(stays_here)
}

fn socket_for(address: SocketAddr) -> io::Result<UdpSocket> {
    match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }
}
