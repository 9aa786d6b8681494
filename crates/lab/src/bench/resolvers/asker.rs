//! One process's share of the queries: many sockets, each of which asks all replicas in turn.
//!
//! The loop is open: query *n* is due at a fixed time, whatever became of those before it. Nothing
//! is sent twice.

use super::{
    Answer, News, Orders, Regard, Target,
    socket::{Arrival, BATCH, Buffers, Pending, REPLY_BYTES, Resolver, TIMEOUT_NS},
};
use crate::{
    bench::{
        SECOND_NS,
        client::{self, Clock},
        tally::Tally,
    },
    dns::{self, Summary},
    model::{Exchange, Model, Question, Subject, Verdict},
    zone::{self, Dice, Zone},
};
use anyhow::{Result, bail};
use borsh::BorshSerialize;
use domain::base::iana::Rcode;
use nix::sys::socket::SockaddrIn;
use rand::RngExt;
use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io::{self, BufWriter, Write},
    net::SocketAddr,
    os::fd::AsFd,
};

/// The least time between two rounds of sending. Waking more often costs more than the queries.
const TICK_NS: u64 = 150_000;
/// How long after sending a socket is read. Nearly all its replies are there by then.
const READ_AFTER_NS: u64 = 4_000_000;
/// Sockets read in a round, so that catching up on replies holds up no query.
const READS_PER_ROUND: usize = 8;

/// Lets through about a fixed number a second, at uneven gaps: even ones could fall in step with
/// the replicas' turns, and leave some replica unchecked.
#[derive(Clone, Copy)]
struct Ration {
    gap_ns: Option<u64>,
    next_ns: u64,
}

impl Ration {
    fn take(&mut self, now_ns: u64, dice: &mut Dice) -> bool {
        let gap_ns = self.gap_ns.filter(|_| now_ns >= self.next_ns);
        gap_ns.map(|gap_ns| self.next_ns = now_ns + dice.random_range(0..=2 * gap_ns)).is_some()
    }
}

struct Asker {
    orders: Orders,
    clock: Clock,
    /// Of the zone as imported.
    model: Model,
    /// A bit for each name whose update has been due.
    touched: Vec<u64>,
    updates_due: usize,
    addresses: Vec<SockaddrIn>,
    resolvers: Vec<Resolver>,
    /// The socket that sends next.
    turn: usize,
    /// Each socket that is not idle, once, and when to read it.
    unread: VecDeque<(u64, usize)>,
    /// Half of the samples are of names that are being updated, and half are of the rest.
    rations: [Ration; 2],
    dice: Dice,
    /// How many queries have been due.
    count: u64,
    name: String,
    seconds: BTreeMap<u64, Tally>,
    news: BufWriter<File>,
}

/// In the client's process. Returns when every query has had its reply, or its time.
pub fn run(orders: Orders) -> Result<()> {
    let zone = Zone { seed: orders.seed, ..Zone::new(orders.size) };
    let gap_ns = (orders.samples_per_s > 0.0).then(|| (2e9 / orders.samples_per_s) as u64);
    let is_local = orders.targets.iter().all(|to| to.address.ip().is_loopback());
    let address = |to: &Target| match to.address {
        SocketAddr::V4(address) => Ok(address.into()),
        SocketAddr::V6(address) => bail!("the lab asks only over IPv4, and not {address}"),
    };
    let asker = Asker {
        touched: vec![0; (orders.size as usize + orders.updates.1.len()).div_ceil(64)],
        updates_due: 0,
        addresses: orders.targets.iter().map(address).collect::<Result<_>>()?,
        resolvers: (0..orders.sockets).map(|_| Resolver::open(is_local)).collect::<Result<_>>()?,
        turn: 0,
        unread: VecDeque::new(),
        rations: [Ration { gap_ns, next_ns: 0 }; 2],
        dice: zone::dice(zone.seed, b'q', orders.number),
        count: 0,
        name: String::new(),
        seconds: BTreeMap::new(),
        // Standard output's own buffer would be flushed at each byte that looks like a line's end.
        news: BufWriter::new(io::stdout().as_fd().try_clone_to_owned()?.into()),
        model: Model::new(zone, 0, orders.span_ns),
        orders,
        clock: client::await_start()?,
    };
    asker.run(&mut Buffers::new())
}

impl Asker {
    fn run(mut self, buffers: &mut Buffers) -> Result<()> {
        let end_ns = self.orders.span_ns + TIMEOUT_NS;
        loop {
            let now_ns = self.clock.now_ns();
            if now_ns < end_ns {
                self.send(now_ns, buffers)?;
            }
            for _ in 0..READS_PER_ROUND {
                let due = self.unread.pop_front_if(|(at_ns, _)| *at_ns <= now_ns);
                due.map_or(Ok(()), |(_, resolver)| self.read(resolver, buffers))?;
            }
            self.report(now_ns.saturating_sub(TIMEOUT_NS) / SECOND_NS)?;
            let next_read_ns = self.unread.front().map(|(at_ns, _)| *at_ns);
            let next_query_ns = self.due_ns().filter(|_| now_ns < end_ns);
            match next_query_ns.into_iter().chain(next_read_ns).min() {
                None => break,
                Some(next_ns) if next_ns <= now_ns => {}
                Some(next_ns) => self.clock.sleep_until(next_ns.max(now_ns + TICK_NS)),
            }
        }
        // A query that this process was too slow to send is lost like any other.
        while let Some(due_ns) = self.due_ns() {
            self.next_replica(due_ns);
        }
        self.report(u64::MAX)?;
        Ok(self.news.flush()?)
    }

    /// Of the next query.
    fn due_ns(&self) -> Option<u64> {
        let due_s = (self.count as f64 + self.orders.phase) / self.orders.queries_per_s;
        Some((due_s * 1e9) as u64).filter(|&due_ns| due_ns < self.orders.span_ns)
    }

    fn tally(&mut self, due_ns: u64) -> &mut Tally {
        self.seconds.entry(due_ns / SECOND_NS).or_default()
    }

    fn report(&mut self, before_second: u64) -> io::Result<()> {
        while let Some(second) = self.seconds.first_entry().filter(|s| *s.key() < before_second) {
            News::Second(*second.key() as usize, second.remove().pack())
                .serialize(&mut self.news)?;
            self.news.flush()?;
        }
        Ok(())
    }

    /// Counts the next query, and says where it goes unless that replica has been killed.
    fn next_replica(&mut self, due_ns: u64) -> Option<usize> {
        let turn = self.count + u64::from(self.orders.number);
        let replica = (turn % self.addresses.len() as u64) as usize;
        self.count += 1;
        let target = self.orders.targets[replica];
        (due_ns < target.until_ns).then(|| {
            self.tally(due_ns).counts.due += u64::from(target.regard != Regard::Hostile);
            replica
        })
    }

    fn follow_updates(&mut self, now_ns: u64) {
        let (times_ns, names) = &self.orders.updates;
        while times_ns.get(self.updates_due).is_some_and(|&due_ns| due_ns <= now_ns) {
            let index = names[self.updates_due] as usize;
            self.touched[index / 64] |= 1 << (index % 64);
            self.updates_due += 1;
        }
    }

    fn is_touched(&self, question: &Question) -> bool {
        let Subject::Name(index) = question.subject else { return false };
        self.touched[index as usize / 64] >> (index % 64) & 1 == 1
    }

    /// Sends queries that are due from the next socket, at most one to each replica. More would
    /// hand a server batches that real resolvers do not.
    fn send(&mut self, now_ns: u64, buffers: &mut Buffers) -> Result<()> {
        self.follow_updates(now_ns);
        let was_idle = self.resolvers[self.turn].is_idle();
        let (mut addresses, mut count) = ([None; BATCH], 0);
        while count < self.addresses.len().min(BATCH)
            && let Some(due_ns) = self.due_ns().filter(|&due_ns| due_ns <= now_ns)
        {
            let Some(replica) = self.next_replica(due_ns) else { continue };
            let updated = &self.orders.updates.1[..self.updates_due];
            let (question, changing) = Question::draw(self.model.zone(), updated, &mut self.dice);
            let sampled = self.orders.targets[replica].regard == Regard::Honest
                && self.rations[usize::from(changing)].take(due_ns, &mut self.dice);
            let query = Pending { question, replica, due_ns, sent_ns: now_ns, sampled };
            let id = self.resolvers[self.turn].remember(query);
            self.tally(due_ns).lag_ns.saturating_record(now_ns - due_ns);
            self.encode(id, &question, &mut buffers.queries[count]);
            addresses[count] = Some(self.addresses[replica]);
            count += 1;
        }
        if count > 0 {
            self.resolvers[self.turn].send(buffers, &addresses[..count])?;
            self.unread.extend(was_idle.then_some((now_ns + READ_AFTER_NS, self.turn)));
            self.turn = (self.turn + 1) % self.resolvers.len();
        }
        Ok(())
    }

    fn encode(&mut self, id: u16, question: &Question, packet: &mut Vec<u8>) {
        self.name.clear();
        question.push_name(&mut self.name, self.model.zone());
        packet.clear();
        dns::push_query(packet, id, &self.name, question.rtype, question.dnssec);
    }

    /// Takes all that a socket holds.
    fn read(&mut self, resolver: usize, buffers: &mut Buffers) -> Result<()> {
        let (began_ns, mut is_full) = (self.clock.now_ns(), true);
        while is_full {
            let arrivals = self.resolvers[resolver].receive(buffers, self.clock)?;
            is_full = arrivals[BATCH - 1].is_some();
            for (arrival, reply) in arrivals.iter().flatten().zip(&*buffers.replies) {
                self.follow_updates(arrival.time_ns);
                let (reply, scratch) = (&reply[..arrival.length], &mut buffers.queries[0]);
                if let Some(news) = self.take_reply(resolver, arrival, reply, scratch) {
                    news.serialize(&mut self.news)?;
                }
            }
        }
        self.resolvers[resolver].tidy(began_ns);
        if !self.resolvers[resolver].is_idle() {
            self.unread.push_back((began_ns + 4 * READ_AFTER_NS, resolver));
        }
        Ok(())
    }

    fn take_reply(
        &mut self,
        resolver: usize,
        arrival: &Arrival,
        reply: &[u8],
        scratch: &mut Vec<u8>,
    ) -> Option<News> {
        // Other programs on this machine may still be writing to a port that is now ours.
        let sender = self.addresses.iter().position(|address| *address == arrival.source)?;
        let regard = self.orders.targets[sender].regard;
        let wrong = |replica, problem| {
            (regard == Regard::Honest).then_some(News::Wrong { replica, problem })
        };
        let Some(summary) = Summary::of(reply).filter(|_| reply.len() < REPLY_BYTES) else {
            return wrong(sender, format!("a malformed reply: {}", hex::encode(reply)));
        };
        let Pending { question, replica, due_ns, sent_ns, sampled } =
            self.resolvers[resolver].recall(summary.id)?;
        let exchange = Exchange { question, sent_ns, received_ns: arrival.time_ns.max(sent_ns) };
        let latency_ns = Some(exchange.received_ns - due_ns).filter(|&ns| ns <= TIMEOUT_NS)?;
        self.encode(summary.id, &question, scratch);
        let echoed = scratch[dns::HEADER_BYTES..].starts_with(summary.question);
        if !echoed || arrival.source != self.addresses[replica] {
            return wrong(sender, "the reply is to another question".into());
        }

        let (rcode, marked) = (summary.rcode, summary.marked);
        let counts = &mut self.tally(due_ns).counts;
        if regard == Regard::Hostile {
            counts.hostile += 1;
            return None;
        } else if summary.truncated || [Rcode::SERVFAIL, Rcode::REFUSED].contains(&rcode) {
            counts.failed += 1;
            return None;
        }
        counts.answered += 1;
        counts.marked += u64::from(marked);
        counts.bytes += reply.len() as u64;
        if sampled || self.is_touched(&question) {
            let (rcode, sample) = (rcode.to_int(), if sampled { reply.into() } else { vec![] });
            return Some(News::Answer(Answer { replica, exchange, due_ns, rcode, sample }));
        }
        let may_wait = self.model.may_wait(&exchange);
        self.tally(due_ns).note_latency(latency_ns, may_wait, (&question, rcode));
        let Verdict::Wrong(problem) = self.model.judge_code(&exchange, rcode) else {
            return None;
        };
        wrong(replica, format!("{} {}: {problem}", self.name, question.rtype))
    }
}
