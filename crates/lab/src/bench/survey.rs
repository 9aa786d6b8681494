//! The first look for every saved update at every replica, after the load.
//!
//! It uses all cores, and has many queries out at once. Honest replicas send the same bytes, so a reply
//! that equals one which was found right need not be checked again.

use super::Run;
use crate::{
    dns::{self, Reply, Summary},
    model::{Change, Checker, Exchange, Question, Subject, Verdict},
};
use anyhow::Result;
use domain::base::iana::{Rcode, Rtype};
use std::{
    io::{self, BufReader, Read, Write},
    net::{SocketAddr, TcpStream, UdpSocket},
    thread,
    time::Duration,
};

/// The queries that one thread has out at one replica. Their replies fit a socket's default buffer.
const WINDOW: usize = 64;
/// Each spends most of its time on the round trip to the farthest replica.
const THREADS_FROM_AFAR: usize = 32;
const LOOKS_FROM_AFAR: usize = 5;
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

/// An update that one replica has not shown at first sight.
pub(super) struct Unseen {
    pub replica: usize,
    /// In the plan.
    pub place: usize,
    /// None if there was no answer.
    pub verdict: Option<Verdict>,
}

/// Asks these `replicas` for each saved update. Gives what they do not show, in the order of the plan.
pub(super) fn unseen(run: &Run, dnskey: &str, replicas: &[usize]) -> Result<Vec<Unseen>> {
    let changes = run.model.changes().iter().enumerate();
    let saved = Vec::from_iter(changes.filter(|(_, change)| change.saved_ns().is_some()));
    let is_local = run.replicas.iter().all(|it| it.address.ip().is_loopback());
    if is_local {
        return in_parallel(run, dnskey, replicas, &saved, thread::available_parallelism()?.get());
    }
    let mut unseen = in_parallel(run, dnskey, replicas, &saved, THREADS_FROM_AFAR)?;
    // What is left is asked for one at a time, which would take hours at a far replica that was behind.
    let is_open = |it: &Unseen| !matches!(it.verdict, Some(Verdict::Wrong(_)));
    for &replica in replicas {
        for _ in 0..LOOKS_FROM_AFAR {
            let open = unseen.extract_if(.., |it| it.replica == replica && is_open(it));
            let open = Vec::from_iter(open.map(|it| (it.place, &run.model.changes()[it.place])));
            if open.is_empty() {
                break;
            }
            thread::sleep(PATIENCE);
            unseen.extend(in_parallel(run, dnskey, &[replica], &open, THREADS_FROM_AFAR)?);
        }
    }
    unseen.sort_by_key(|it| it.place);
    Ok(unseen)
}

fn in_parallel(
    run: &Run,
    dnskey: &str,
    replicas: &[usize],
    saved: &[(usize, &Change)],
    threads: usize,
) -> Result<Vec<Unseen>> {
    let share = saved.len().div_ceil(threads).max(WINDOW);
    let parts: Result<Vec<_>> = thread::scope(|scope| {
        let spawn = |part| scope.spawn(move || survey(run, dnskey, replicas, part));
        Vec::from_iter(saved.chunks(share).map(spawn)).into_iter().map(super::join).collect()
    });
    Ok(parts?.into_iter().flatten().collect())
}

fn survey(
    run: &Run,
    dnskey: &str,
    replicas: &[usize],
    saved: &[(usize, &Change)],
) -> Result<Vec<Unseen>> {
    let (mut checker, mut unseen) = (Checker::new(&run.model, dnskey)?, Vec::new());
    let connect = |&at: &usize| Line::to(run.replicas[at].address).ok();
    let mut sockets = Vec::from_iter(replicas.iter().map(connect));
    for window in saved.chunks(WINDOW) {
        let queries = Vec::from_iter(window.iter().map(|&(place, change)| {
            let (mut query, name) = (Vec::new(), question(change).name(run.model.zone()));
            dns::push_query(&mut query, place as u16, &name, question(change).rtype, true);
            query
        }));
        let (sent_ns, mut right) = (run.now_ns(), vec![None; window.len()]);
        for socket in sockets.iter_mut().flatten() {
            let _counts_as_lost = socket.send(&queries);
        }
        for (&replica, socket) in replicas.iter().zip(&mut sockets) {
            let mut replies = receive(socket.as_mut(), &queries);
            // A replica closes its connections when it is replaced.
            if matches!(socket, Some(Line::Tcp(_))) && replies.contains(&None) {
                *socket = Line::to(run.replicas[replica].address).ok();
                socket.take_if(|it| it.send(&queries).is_err());
                replies = receive(socket.as_mut(), &queries);
            }
            // A silent replica would cost each window the whole wait.
            socket.take_if(|_| replies.iter().all(Option::is_none));
            for ((&(place, change), reply), right) in window.iter().zip(replies).zip(&mut right) {
                if reply.is_some() && reply == *right {
                    continue;
                }
                let parsed = reply.as_deref().and_then(|bytes| Reply::parse(bytes).ok());
                match parsed.and_then(|it| judge(run, &mut checker, change, sent_ns, &it)) {
                    Some(Verdict::Right) => *right = reply,
                    verdict => unseen.push(Unseen { replica, place, verdict }),
                }
            }
        }
    }
    Ok(unseen)
}

/// The way to one replica. A network would drop bursts of datagrams, so beyond loopback it is TCP.
enum Line {
    Udp(UdpSocket),
    Tcp(BufReader<TcpStream>),
}

impl Line {
    fn to(address: SocketAddr) -> Result<Self> {
        if address.ip().is_loopback() {
            return Ok(Self::Udp(dns::connect_udp(address, PATIENCE)?));
        }
        let stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(PATIENCE)).and(stream.set_nodelay(true))?;
        Ok(Self::Tcp(BufReader::new(stream)))
    }

    fn send(&mut self, queries: &[Vec<u8>]) -> io::Result<()> {
        let framed = |query: &Vec<u8>| [&(query.len() as u16).to_be_bytes()[..], query].concat();
        match self {
            Self::Udp(socket) => queries.iter().try_for_each(|query| socket.send(query).map(drop)),
            Self::Tcp(it) => {
                it.get_mut().write_all(&Vec::from_iter(queries.iter().flat_map(framed)))
            }
        }
    }

    fn recv(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let stream = match self {
            Self::Udp(socket) => return socket.recv(buffer),
            Self::Tcp(stream) => stream,
        };
        stream.read_exact(&mut buffer[..2])?;
        let length = u16::from_be_bytes([buffer[0], buffer[1]]).into();
        stream.read_exact(buffer.get_mut(..length).ok_or(io::ErrorKind::InvalidData)?)?;
        Ok(length)
    }
}

/// The reply to each query, if a whole one comes in time.
fn receive(mut socket: Option<&mut Line>, queries: &[Vec<u8>]) -> Vec<Option<Vec<u8>>> {
    let (mut replies, mut buffer) = (vec![None; queries.len()], [0; dns::UDP_BYTES as usize]);
    for _ in queries {
        let Some(length) = socket.as_mut().and_then(|it| it.recv(&mut buffer).ok()) else { break };
        let summary = Summary::of(&buffer[..length]).filter(|it| !it.truncated);
        if let Some(at) = summary.and_then(|it| queries.iter().position(|query| it.answers(query)))
        {
            replies[at] = Some(buffer[..length].to_vec());
        }
    }
    replies
}

/// The question whose answer shows all of a change.
pub(super) fn question(change: &Change) -> Question {
    Question::new(Subject::Name(change.index), Rtype::NS)
}

/// Judges the reply to that question in full. Gives nothing if the replica has declined to answer.
pub(super) fn judge(
    run: &Run,
    checker: &mut Checker,
    change: &Change,
    sent_ns: u64,
    reply: &Reply,
) -> Option<Verdict> {
    let exchange = Exchange { question: question(change), sent_ns, received_ns: run.now_ns() };
    (![Rcode::SERVFAIL, Rcode::REFUSED].contains(&reply.rcode))
        .then(|| checker.judge(&exchange, reply))
}
