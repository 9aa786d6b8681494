//! One pipelined TCP connection to one replica (RFC 7766), made again whenever it is needed.
//!
//! A reply names its update only by the 16-bit message ID, which the signature covers, so it
//! cannot be chosen per connection. Rule: on one connection an ID is taken from the moment it is
//! sent until its reply arrives, even if nobody waits for that reply any more. The only other way
//! to free it is to close the connection. So no reply is ever taken for another update's.
//!
//! A machine that loses power closes nothing. An update may take seconds, so a replica that is
//! silent is *pinged* with a query that never waits, and one that stays silent is dialled again.

use crate::SignedUpdate;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::{
    collections::HashMap,
    convert::Infallible,
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::{Notify, mpsc},
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};

/// Updates that wait for the connection. More are sent again after a pause.
const MAX_QUEUED: usize = 16 * 1024;
/// Updates sent on one connection and not yet answered.
const MAX_IN_FLIGHT: usize = 16 * 1024;
const MAX_PER_WRITE: usize = 64;
/// Room made for each read: a few replies, or a hundred once a read has filled it.
const READ_BYTES: [usize; 2] = [4 << 10, 64 << 10];
/// The bits of a message's third byte that hold QR and the opcode, and their values in replies.
const KIND: u8 = 0xf8;
const REPLY_TO_QUERY: u8 = 0x80;
const REPLY_TO_UPDATE: u8 = 0xa8;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica that owes a reply is pinged after so much silence, and has twice as long to answer.
const MIN_PING_GAP: Duration = Duration::from_millis(500);
/// A client that is more patient than usual is so with pings too.
const PINGS_PER_PATIENCE: u32 = 30;
/// A query with no question, behind its length. Any reply will do.
const PING: [u8; 14] = [0, 12, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// The handle of the task that keeps the connection.
pub(crate) struct Link {
    queue: mpsc::Sender<Job>,
    task: AbortHandle,
}

struct Job {
    message_id: u16,
    bytes: Bytes,
    reply: ReplyTo,
}

/// The place of a link among its client's, and the reply that came on it, if one did.
type Delivery = (usize, Option<Bytes>);

/// Where a reply goes. It makes its one delivery when it is dropped, with a reply or without.
pub(crate) struct ReplyTo {
    place: usize,
    sender: mpsc::UnboundedSender<Delivery>,
    frame: Option<Bytes>,
}

impl ReplyTo {
    pub fn new(place: usize, sender: mpsc::UnboundedSender<Delivery>) -> Self {
        Self { place, sender, frame: None }
    }

    /// Nobody waits if other sites have already settled the outcome.
    fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    fn deliver(mut self, frame: &[u8]) {
        self.frame = (!self.is_closed()).then(|| Bytes::copy_from_slice(frame));
    }
}

impl Drop for ReplyTo {
    fn drop(&mut self) {
        let _nobody_waits = self.sender.send((self.place, self.frame.take()));
    }
}

impl Link {
    /// A connection is given up when a reply is missing for as long as `patience`.
    pub fn spawn(address: SocketAddr, patience: Duration) -> Self {
        let (queue, jobs) = mpsc::channel(MAX_QUEUED);
        let task = tokio::spawn(run(address, patience, jobs)).abort_handle();
        Self { queue, task }
    }

    /// Sends the update once. There is no reply if it cannot be sent just now, or the connection ends.
    pub fn send(&self, update: &SignedUpdate, reply: ReplyTo) {
        let job = Job { message_id: update.message_id, bytes: update.sent.clone(), reply };
        let _dropped_if_full = self.queue.try_send(job);
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Pauses that double from 50 ms up to a second.
#[derive(Default)]
pub(crate) struct Backoff(Duration);

impl Backoff {
    pub async fn wait(&mut self) {
        sleep(self.next_pause()).await;
    }

    pub fn next_pause(&mut self) -> Duration {
        self.0 = (2 * self.0).clamp(Duration::from_millis(50), Duration::from_secs(1));
        // Jitter keeps the updates that failed together from returning together.
        self.0.mul_f64(rand::random_range(0.5..=1.0))
    }
}

async fn run(address: SocketAddr, patience: Duration, mut jobs: mpsc::Receiver<Job>) {
    let mut backoff = Backoff::default();
    while let Some(first) = jobs.recv().await {
        if first.reply.is_closed() {
            continue;
        }
        let connection = Connection::default();
        let Err(error) = connection.serve(address, patience, first, &mut jobs).await;
        tracing::debug!(%address, %error, "no connection to the replica");
        if connection.end() {
            backoff = Backoff::default();
        } else {
            backoff.wait().await;
        }
    }
}

#[derive(Default)]
struct Connection {
    in_flight: Mutex<InFlight>,
    wants_ping: Notify,
}

#[derive(Default)]
struct InFlight {
    by_id: HashMap<u16, (Instant, ReplyTo)>,
    ever_answered: bool,
    /// Since when something has been owed, and nothing heard.
    silent_since: Option<Instant>,
    /// Pings that have not been answered.
    pings: usize,
}

impl InFlight {
    fn note_life(&mut self) {
        self.silent_since = (!self.by_id.is_empty()).then(Instant::now);
    }

    /// Hands a reply on by its header alone.
    fn take(&mut self, frame: &[u8]) -> Result<(), &'static str> {
        let [high, low, flags, ..] = *frame else { return Err("a malformed reply") };
        match flags & KIND {
            REPLY_TO_QUERY if self.pings > 0 => self.pings -= 1,
            REPLY_TO_UPDATE => {
                let sent = self.by_id.remove(&u16::from_be_bytes([high, low]));
                sent.ok_or("a reply to no update")?.1.deliver(frame);
                self.ever_answered = true;
            }
            _ => return Err("a malformed reply"),
        }
        self.note_life();
        Ok(())
    }
}

impl Connection {
    fn in_flight(&self) -> MutexGuard<'_, InFlight> {
        self.in_flight.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Fails all that is in flight, and says whether the connection ever worked.
    fn end(self) -> bool {
        self.in_flight().ever_answered
    }

    async fn serve(
        &self,
        address: SocketAddr,
        patience: Duration,
        first: Job,
        jobs: &mut mpsc::Receiver<Job>,
    ) -> io::Result<Infallible> {
        let dialled = Instant::now();
        let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.split();
        let ping_gap = MIN_PING_GAP.max(patience / PINGS_PER_PATIENCE) + dialled.elapsed();
        // In a set of their own they are polled only when their timers ring.
        let watchers =
            [self.listen_for_life(ping_gap).left_future(), self.watch(patience).right_future()];
        let mut watchers = FuturesUnordered::from_iter(watchers);
        // In this order, so that a pause of our own is not taken for the replica's silence.
        tokio::select! {
            biased;
            ended = self.receive(reader) => ended,
            ended = self.send(writer, first, jobs) => ended,
            Some(ended) = watchers.next() => ended,
        }
    }

    async fn send(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        first: Job,
        jobs: &mut mpsc::Receiver<Job>,
    ) -> io::Result<Infallible> {
        let mut batch = vec![first];
        loop {
            let frames = self.admit(batch.drain(..));
            writer.write_all(&frames).await?;
            tokio::select! {
                () = self.wants_ping.notified() => {
                    self.in_flight().pings += 1;
                    writer.write_all(&PING).await?;
                }
                taken = jobs.recv_many(&mut batch, MAX_PER_WRITE) => if taken == 0 {
                    return Err(io::Error::other("the client is gone"));
                },
            }
        }
    }

    /// Frames the jobs that can be sent now. The senders of the others will try again.
    fn admit(&self, jobs: impl Iterator<Item = Job>) -> Vec<u8> {
        let (InFlight { by_id, silent_since, .. }, now) = (&mut *self.in_flight(), Instant::now());
        let mut frames = Vec::new();
        for Job { message_id, bytes, reply } in jobs {
            if by_id.len() < MAX_IN_FLIGHT && !by_id.contains_key(&message_id) && !reply.is_closed()
            {
                by_id.insert(message_id, (now, reply));
                silent_since.get_or_insert(now);
                frames.reserve(2 + bytes.len());
                frames.put_u16(bytes.len() as u16);
                frames.put_slice(&bytes);
            }
        }
        frames
    }

    async fn receive(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let mut input = BytesMut::with_capacity(READ_BYTES[0]);
        loop {
            if reader.read_buf(&mut input).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let (in_flight, was_full) = (&mut *self.in_flight(), input.len() == input.capacity());
            while let Some((length, rest)) = input.split_first_chunk()
                && let Some(frame) = rest.get(..u16::from_be_bytes(*length).into())
            {
                in_flight.take(frame).map_err(|it| io::Error::new(ErrorKind::InvalidData, it))?;
                input.advance(2 + frame.len());
            }
            input.reserve(READ_BYTES[usize::from(was_full)]);
        }
    }

    async fn listen_for_life(&self, ping_gap: Duration) -> io::Result<Infallible> {
        loop {
            let since = self.in_flight().silent_since;
            let silence = since.map_or(Duration::ZERO, |since| since.elapsed());
            if silence < ping_gap {
                sleep(ping_gap - silence).await;
                continue;
            }
            self.wants_ping.notify_one();
            for _ in 0..2 {
                sleep(ping_gap).await;
                if self.in_flight().silent_since != since {
                    break;
                }
            }
            if self.in_flight().silent_since == since {
                return Err(io::Error::new(ErrorKind::TimedOut, "it does not answer a ping"));
            }
        }
    }

    async fn watch(&self, patience: Duration) -> io::Result<Infallible> {
        loop {
            let oldest = self.in_flight().by_id.values().map(|(sent, _)| sent.elapsed()).max();
            match patience.checked_sub(oldest.unwrap_or_default()) {
                Some(left) => sleep(left.max(patience / 8)).await,
                None => return Err(io::Error::new(ErrorKind::TimedOut, "a reply is overdue")),
            }
        }
    }
}
