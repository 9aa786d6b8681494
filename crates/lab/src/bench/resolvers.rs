//! One thread's share of the queries: many sockets, each of which asks all replicas in turn.
//!
//! The loop is open: query *n* is due at a fixed time, whatever became of those before it. Nothing
//! is sent twice. Every reply is matched to its question and judged by its code here, and a sample
//! goes on to be judged in full.

use super::{Run, tally::Tally};
use crate::{
    dns::{self, Summary},
    model::{Exchange, Question, Verdict},
    zone::{self, Dice},
};
use anyhow::{Context, Result};
use domain::base::iana::Rcode;
use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, ppoll},
    sys::{
        epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout},
        socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrIn, recvmmsg, sendmmsg},
    },
};
use rand::RngExt;
use std::{
    array,
    collections::VecDeque,
    io::{IoSlice, IoSliceMut},
    net::{Ipv4Addr, UdpSocket},
    os::fd::{AsFd, AsRawFd},
    sync::mpsc::SyncSender,
    thread,
    time::Duration,
};

/// Packets for each system call. Few, so that one socket brings no replica a long burst.
const BATCH: usize = 16;
/// A query with no reply after this long is lost.
const TIMEOUT_NS: u64 = 2_000_000_000;
/// When queries are due more often than this, the thread sleeps through replies and takes them in
/// batches. Waking it for each would be charged to the replicas' CPU time.
const TICK: Duration = Duration::from_micros(50);
/// One more than our queries invite, so that a reply that is too long shows.
const REPLY_BYTES: usize = dns::UDP_BYTES as usize + 1;

/// A reply on its way to the full check.
pub(super) struct Sample {
    pub replica: usize,
    pub exchange: Exchange,
    pub reply: Vec<u8>,
}

/// One thread's part of the load.
#[derive(Clone, Copy)]
pub(super) struct Share {
    pub thread: u32,
    pub sockets: usize,
    /// To all replicas together.
    pub queries_per_s: f64,
    pub samples_per_s: f64,
}

struct Pending {
    question: Question,
    replica: usize,
    due_ns: u64,
    sent_ns: u64,
    sampled: bool,
}

/// One socket. Its queries have consecutive IDs.
struct Resolver {
    socket: UdpSocket,
    oldest_id: u16,
    pending: VecDeque<Option<Pending>>,
}

impl Resolver {
    /// Remembers a query and returns its ID. Forgets those that are answered or timed out.
    fn remember(&mut self, query: Pending) -> u16 {
        while let Some(oldest) = self.pending.front()
            && (oldest.as_ref().is_none_or(|oldest| oldest.sent_ns + TIMEOUT_NS < query.sent_ns)
                || self.pending.len() == usize::from(u16::MAX))
        {
            self.pending.pop_front();
            self.oldest_id = self.oldest_id.wrapping_add(1);
        }
        self.pending.push_back(Some(query));
        self.oldest_id.wrapping_add((self.pending.len() - 1) as u16)
    }

    fn recall(&mut self, id: u16) -> Option<Pending> {
        self.pending.get_mut(usize::from(id.wrapping_sub(self.oldest_id)))?.take()
    }
}

/// Lets through about a fixed number a second, at uneven gaps: even ones could fall in step with
/// the replicas' turns, and leave some replica unchecked.
struct Ration {
    gap_ns: u64,
    next_ns: u64,
}

impl Ration {
    fn take(&mut self, now_ns: u64, dice: &mut Dice) -> bool {
        let granted = now_ns >= self.next_ns;
        if granted {
            self.next_ns = now_ns + dice.random_range(0..=2 * self.gap_ns);
        }
        granted
    }
}

/// Asks and listens on one thread.
pub(super) struct Resolvers<'a> {
    run: &'a Run,
    resolvers: Vec<Resolver>,
    ready: Epoll,
    samples: SyncSender<Sample>,
    /// Half of the samples are of names that are being updated, and half are of the rest.
    rations: [Ration; 2],
    dice: Dice,
    gap_ns: f64,
    /// How many queries have been due.
    count: u64,
    updates_due: usize,
    /// The socket that sends next.
    turn: usize,
    name: String,
    packets: [Vec<u8>; BATCH],
    tally: Tally,
}

impl<'a> Resolvers<'a> {
    pub fn new(run: &'a Run, share: Share, samples: SyncSender<Sample>) -> Result<Self> {
        let ready = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let open = |number| {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))
                .context("cannot open a socket: lower --resolvers, or raise `ulimit -Hn`")?;
            ready.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, number as u64))?;
            Ok(Resolver { socket, oldest_id: 0, pending: VecDeque::new() })
        };
        let ration = || Ration { gap_ns: (2e9 / share.samples_per_s) as u64, next_ns: 0 };
        Ok(Self {
            run,
            resolvers: (0..share.sockets).map(open).collect::<Result<_>>()?,
            ready,
            samples,
            rations: [ration(), ration()],
            dice: zone::dice(run.model.zone().seed, b'q', share.thread),
            gap_ns: 1e9 / share.queries_per_s,
            count: 0,
            updates_due: 0,
            turn: 0,
            name: String::new(),
            packets: Default::default(),
            tally: Tally::new(run.replicas.len()),
        })
    }

    /// Returns when every query has had its reply, or its time.
    pub fn run(mut self) -> Result<Tally> {
        // The headers keep pointers into the last call's buffers, so each direction has its own.
        let [mut outgoing, mut incoming] = [(); 2].map(|()| MultiHeaders::preallocate(BATCH, None));
        let mut buffers = vec![[0; REPLY_BYTES]; BATCH];
        let mut events = [EpollEvent::empty(); 64];
        let (end_ns, mut now_ns) = (self.run.span_ns, 0);
        while now_ns < end_ns + TIMEOUT_NS
            && (self.due_ns() < end_ns || self.tally.awaits_replies())
        {
            self.send(now_ns, &mut outgoing)?;
            let count = self.ready.wait(&mut events, EpollTimeout::ZERO)?;
            for event in &events[..count] {
                self.receive(event.data() as usize, &mut incoming, &mut buffers)?;
            }
            let next_ns = if self.due_ns() < end_ns { self.due_ns() } else { end_ns + TIMEOUT_NS };
            if next_ns > now_ns && count < events.len() {
                self.wait(next_ns)?;
            }
            now_ns = self.run.now_ns();
        }
        // A query that this thread was too slow to send is lost like any other.
        while self.due_ns() < end_ns {
            self.next_replica();
        }
        Ok(self.tally)
    }

    fn due_ns(&self) -> u64 {
        (self.count as f64 * self.gap_ns) as u64
    }

    fn wait(&self, until_ns: u64) -> Result<()> {
        if self.gap_ns < TICK.as_nanos() as f64 {
            // The kernel adds its timer slack, which is one tick.
            thread::sleep(Duration::from_nanos(1));
        } else if self.due_ns() < self.run.span_ns || self.tally.awaits_replies() {
            let timeout = Duration::from_nanos(until_ns.saturating_sub(self.run.now_ns()));
            let ready = PollFd::new(self.ready.0.as_fd(), PollFlags::POLLIN);
            match ppoll(&mut [ready], Some(timeout.into()), None) {
                Ok(_) | Err(Errno::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Counts the next query, and says where it goes unless that replica has been killed.
    fn next_replica(&mut self) -> Option<usize> {
        let replica = (self.count % self.run.replicas.len() as u64) as usize;
        self.count += 1;
        self.run.replicas[replica].is_live().then(|| {
            self.tally.replicas[replica].due += 1;
            replica
        })
    }

    /// Sends up to one batch of the queries that are due.
    fn send(&mut self, now_ns: u64, headers: &mut MultiHeaders<SockaddrIn>) -> Result<()> {
        let model = &self.run.model;
        while model.changes().get(self.updates_due).is_some_and(|next| next.due_ns <= now_ns) {
            self.updates_due += 1;
        }
        let (mut addresses, mut count) = ([None; BATCH], 0);
        while count < BATCH && self.due_ns() <= now_ns.min(self.run.span_ns - 1) {
            let due_ns = self.due_ns();
            let Some(replica) = self.next_replica() else { continue };
            let (question, changing) =
                Question::draw(model, self.updates_due as u32, &mut self.dice);
            let sampled = self.rations[usize::from(changing)].take(due_ns, &mut self.dice);
            let query = Pending { question, replica, due_ns, sent_ns: now_ns, sampled };
            let id = self.resolvers[self.turn].remember(query);
            self.tally.lag_ns.saturating_record(now_ns - due_ns);
            self.encode(id, &question, count);
            addresses[count] = Some(self.run.replicas[replica].front);
            count += 1;
        }
        if count > 0 {
            let slices = self.packets.each_ref().map(|packet| [IoSlice::new(packet)]);
            let socket = self.resolvers[self.turn].socket.as_raw_fd();
            let none: [ControlMessage; 0] = [];
            sendmmsg(
                socket,
                headers,
                &slices[..count],
                &addresses[..count],
                none,
                MsgFlags::empty(),
            )
            .context("sending queries")?;
            self.turn = (self.turn + 1) % self.resolvers.len();
        }
        Ok(())
    }

    fn encode(&mut self, id: u16, question: &Question, slot: usize) {
        self.name.clear();
        question.push_name(&mut self.name, self.run.model.zone());
        self.packets[slot].clear();
        dns::push_query(&mut self.packets[slot], id, &self.name, question.rtype, question.dnssec);
    }

    fn receive(
        &mut self,
        resolver: usize,
        headers: &mut MultiHeaders<SockaddrIn>,
        buffers: &mut [[u8; REPLY_BYTES]],
    ) -> Result<()> {
        let mut arrivals = [None; BATCH];
        let mut unused = buffers.iter_mut();
        let mut slices: [_; BATCH] =
            array::from_fn(|_| [IoSliceMut::new(unused.next().expect("one for each of a batch"))]);
        let socket = self.resolvers[resolver].socket.as_raw_fd();
        match recvmmsg(socket, headers, &mut slices, MsgFlags::MSG_DONTWAIT, None) {
            Ok(replies) => {
                for (arrival, reply) in arrivals.iter_mut().zip(replies) {
                    *arrival = reply.address.map(|source| (source, reply.bytes));
                }
            }
            Err(Errno::EAGAIN) => {}
            Err(error) => return Err(error).context("receiving replies"),
        }
        let now_ns = self.run.now_ns();
        for (arrival, buffer) in arrivals.into_iter().zip(buffers) {
            // Other programs on this machine may still be writing to a port that is now ours.
            if let Some((source, length)) = arrival
                && let Some(replica) = self.run.replicas.iter().position(|r| r.front == source)
            {
                self.take_reply(resolver, replica, &buffer[..length], now_ns);
            }
        }
        Ok(())
    }

    fn take_reply(&mut self, resolver: usize, replica: usize, reply: &[u8], now_ns: u64) {
        let Some(summary) = Summary::of(reply).filter(|_| reply.len() < REPLY_BYTES) else {
            let problem = format!("a malformed reply: {}", hex::encode(reply));
            return self.run.findings.note_wrong(&self.run.replicas[replica], &problem);
        };
        let Some(query) = self.resolvers[resolver].recall(summary.id) else { return };
        if now_ns - query.sent_ns > TIMEOUT_NS {
            return;
        }
        self.encode(summary.id, &query.question, 0);
        let echoed = self.packets[0][dns::HEADER_BYTES..].starts_with(summary.question);
        let exchange =
            Exchange { question: query.question, sent_ns: query.sent_ns, received_ns: now_ns };
        let (from, replica) = (self.run.replicas[replica].front, query.replica);
        let verdict = if !echoed || from != self.run.replicas[replica].front {
            Verdict::Wrong("the reply is to another question".into())
        } else if summary.truncated || [Rcode::SERVFAIL, Rcode::REFUSED].contains(&summary.rcode) {
            self.tally.replicas[replica].failed += 1;
            return;
        } else {
            self.run.model.judge_code(&exchange, summary.rcode, summary.marked)
        };
        self.tally.note_answer(query.replica, now_ns - query.due_ns, summary.marked);
        let handed_on = query.sampled
            && !matches!(verdict, Verdict::Wrong(_))
            && self.samples.try_send(Sample { replica, exchange, reply: reply.into() }).is_ok();
        if !handed_on {
            self.run.note(replica, &exchange, verdict);
        }
    }
}
