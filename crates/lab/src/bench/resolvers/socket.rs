//! One resolver: a socket, and the queries that it has out.
//!
//! Nothing waits on the socket. The kernel stamps each reply as it arrives, so replies can be read
//! late and many at a time, and no server pays for waking the load.

use super::super::client::Clock;
use crate::{dns, model::Question};
use anyhow::{Context, Result};
use nix::{
    errno::Errno,
    sys::{
        socket::{
            ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrIn, recvmmsg,
            sendmmsg, setsockopt, sockopt,
        },
        time::TimeSpec,
    },
};
use std::{
    array,
    collections::VecDeque,
    io::{IoSlice, IoSliceMut},
    net::{Ipv4Addr, UdpSocket},
    os::fd::AsRawFd,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// The most packets for one system call.
pub const BATCH: usize = 16;
/// A query with no reply after this long is lost.
pub const TIMEOUT_NS: u64 = 2_000_000_000;
/// One more than our queries invite, so that a reply that is too long shows.
pub const REPLY_BYTES: usize = dns::UDP_BYTES as usize + 1;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

pub struct Pending {
    pub question: Question,
    pub replica: usize,
    pub due_ns: u64,
    pub sent_ns: u64,
    pub sampled: bool,
}

pub struct Arrival {
    pub source: SockaddrIn,
    pub length: usize,
    pub time_ns: u64,
}

/// What all sockets of a thread send from and receive into. The headers keep pointers into the last
/// call's buffers, so each direction has its own.
pub struct Buffers {
    outgoing: MultiHeaders<SockaddrIn>,
    incoming: MultiHeaders<SockaddrIn>,
    pub queries: [Vec<u8>; BATCH],
    pub replies: Box<[[u8; REPLY_BYTES]; BATCH]>,
}

impl Buffers {
    pub fn new() -> Self {
        Self {
            outgoing: MultiHeaders::preallocate(BATCH, None),
            incoming: MultiHeaders::preallocate(BATCH, Some(nix::cmsg_space!(TimeSpec))),
            queries: Default::default(),
            replies: Box::new([[0; REPLY_BYTES]; BATCH]),
        }
    }
}

/// One of loopback's, for this process alone. A server that was held up answers the queries of a
/// process that has ended, whose ports and IDs may be in use here.
fn own_address() -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 128, 0, 0).to_bits() | std::process::id())
}

/// Its queries have consecutive IDs.
pub struct Resolver {
    socket: UdpSocket,
    oldest_id: u16,
    pending: VecDeque<Option<Pending>>,
}

impl Resolver {
    /// With `is_local` it can ask only on loopback.
    pub fn open(is_local: bool) -> Result<Self> {
        let host = if is_local { own_address() } else { Ipv4Addr::UNSPECIFIED };
        let socket = UdpSocket::bind((host, 0))
            .context("cannot open a socket: lower --resolvers, or raise `ulimit -Hn`")?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES)?;
        Ok(Self { socket, oldest_id: 0, pending: VecDeque::new() })
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns the query's ID. With no ID left, the oldest query is lost.
    pub fn remember(&mut self, query: Pending) -> u16 {
        if self.pending.len() == usize::from(u16::MAX) {
            self.forget_oldest();
        }
        self.pending.push_back(Some(query));
        self.oldest_id.wrapping_add((self.pending.len() - 1) as u16)
    }

    pub fn recall(&mut self, id: u16) -> Option<Pending> {
        self.pending.get_mut(usize::from(id.wrapping_sub(self.oldest_id)))?.take()
    }

    /// Forgets what is answered or timed out. All that came by `read_ns` has been read.
    pub fn tidy(&mut self, read_ns: u64) {
        while let Some(oldest) = self.pending.front()
            && oldest.as_ref().is_none_or(|oldest| oldest.due_ns + TIMEOUT_NS < read_ns)
        {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        self.pending.pop_front();
        self.oldest_id = self.oldest_id.wrapping_add(1);
    }

    /// Sends one of the buffers' queries to each address.
    pub fn send(&self, buffers: &mut Buffers, to: &[Option<SockaddrIn>]) -> Result<()> {
        let slices = buffers.queries.each_ref().map(|packet| [IoSlice::new(packet)]);
        let (socket, none) = (self.socket.as_raw_fd(), [] as [ControlMessage; 0]);
        sendmmsg(socket, &mut buffers.outgoing, &slices[..to.len()], to, none, MsgFlags::empty())
            .context("sending queries")?;
        Ok(())
    }

    /// Fills the buffers' replies from the first on.
    pub fn receive(&self, buffers: &mut Buffers, clock: Clock) -> Result<[Option<Arrival>; BATCH]> {
        let mut arrivals = [const { None }; BATCH];
        let mut unused = buffers.replies.iter_mut();
        let mut slices: [_; BATCH] =
            array::from_fn(|_| [IoSliceMut::new(unused.next().expect("one for each of a batch"))]);
        let (socket, flags) = (self.socket.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
        let replies = match recvmmsg(socket, &mut buffers.incoming, &mut slices, flags, None) {
            Err(Errno::EAGAIN) => return Ok(arrivals),
            outcome => outcome.context("receiving replies")?,
        };
        // Stamps are by the wall clock. In this order, a pause here makes no reply look early.
        let (wall, now_ns) = (SystemTime::now().duration_since(UNIX_EPOCH)?, clock.now_ns());
        for (arrival, reply) in arrivals.iter_mut().zip(replies) {
            let age = match reply.cmsgs()?.next() {
                Some(ControlMessageOwned::ScmTimestampns(at)) => wall.saturating_sub(at.into()),
                _ => Duration::ZERO,
            };
            let time_ns = now_ns.saturating_sub(age.as_nanos() as u64);
            *arrival = reply.address.map(|source| Arrival { source, length: reply.bytes, time_ns });
        }
        Ok(arrivals)
    }
}
