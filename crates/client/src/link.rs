//! One pipelined TCP connection to one replica (RFC 7766), made again whenever it is needed.
//!
//! A reply names its update only by the 16-bit message ID, which the signature covers, so it
//! cannot be chosen per connection. Rule: on one connection an ID is taken from the moment it is
//! sent until its reply arrives, even if nobody waits for that reply any more. The only other way
//! to free it is to close the connection. So no reply is ever taken for another update's.
//!
//! A machine that loses power closes nothing. An update may take seconds, so a replica that is
//! silent is *pinged* with a query that never waits, and one that stays silent is dialled again.

use crate::{
    SignedUpdate,
    channel::{Receiver, Sender, channel},
};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use foldhash::fast::RandomState;
use std::{
    collections::{HashMap, hash_map::Entry},
    future::poll_fn,
    io::{self, ErrorKind},
    net::SocketAddr,
    pin::{Pin, pin},
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWrite},
    net::TcpStream,
    task::AbortHandle,
    time::{Instant, Sleep, sleep, sleep_until, timeout},
};

/// Updates that wait for the connection. More are sent again after a pause.
const MAX_QUEUED: usize = 16 * 1024;
/// Updates sent on one connection and not yet answered.
const MAX_IN_FLIGHT: usize = 16 * 1024;
const MAX_PER_WRITE: usize = 128;
/// Room made for each read: a few replies, or a hundred once a read has filled it.
const READ_BYTES: [usize; 2] = [4 << 10, 64 << 10];
/// The bits of a message's third byte that hold QR and the opcode, and their values in replies.
const KIND: u8 = 0xf8;
const REPLY_TO_QUERY: u8 = 0x80;
const REPLY_TO_UPDATE: u8 = 0xa8;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica that owes a reply is pinged after so much silence, and has twice as long to answer.
const MIN_PING_GAP: Duration = Duration::from_millis(500);
/// A site whose last update took longer than that is short of time, and a ping costs it half as much as an
/// update. So the first ping then waits for twice the time of that update, up to this.
const MAX_FIRST_GAP: Duration = Duration::from_secs(3);
/// A client that is more patient than usual is so with pings too.
const PINGS_PER_PATIENCE: u32 = 30;
/// A query with no question, behind its length. Any reply will do.
const PING: [u8; 14] = [0, 12, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// The handle of the task that keeps the connection.
pub(crate) struct Link {
    jobs: Sender<Job>,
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
    sender: Sender<Delivery>,
    frame: Option<Bytes>,
}

impl ReplyTo {
    pub fn new(place: usize, sender: Sender<Delivery>) -> Self {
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
        self.sender.send((self.place, self.frame.take()), usize::MAX);
    }
}

impl Link {
    /// A connection is given up when a reply is missing for as long as `patience`.
    pub fn spawn(address: SocketAddr, patience: Duration) -> Self {
        let (jobs, receiver) = channel();
        let task = tokio::spawn(run(address, patience, receiver)).abort_handle();
        Self { jobs, task }
    }

    /// Sends the update once. There is no reply if it cannot be sent just now, or the connection ends.
    pub fn send(&self, update: &SignedUpdate, reply: ReplyTo) {
        let job = Job { message_id: update.message_id, bytes: update.sent.clone(), reply };
        self.jobs.send(job, MAX_QUEUED);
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

async fn run(address: SocketAddr, patience: Duration, mut jobs: Receiver<Job>) {
    let (mut backoff, mut was_silent) = (Backoff::default(), false);
    loop {
        let first = jobs.receive().await;
        if first.reply.is_closed() {
            continue;
        }
        let (dialled, mut ever_answered) = (Instant::now(), false);
        let error = match connect(address).await {
            Ok(stream) => {
                let ping_gap = MIN_PING_GAP.max(patience / PINGS_PER_PATIENCE) + dialled.elapsed();
                let (mut connection, mut alarm) =
                    (Connection::new(stream, ping_gap, patience), pin!(None));
                // A site that takes the call after a silence may only be busy, and each call adds to its work.
                if was_silent {
                    connection.first_gap = ping_gap.max(MAX_FIRST_GAP);
                }
                connection.admit(first, Instant::now());
                let error = poll_fn(|context| {
                    let error = connection.serve(context, &mut jobs, alarm.as_mut()).err();
                    error.map_or(Poll::Pending, Poll::Ready)
                })
                .await;
                ever_answered = connection.ever_answered;
                error
            }
            Err(error) => {
                drop(first);
                error
            }
        };
        was_silent = error.kind() == ErrorKind::TimedOut;
        tracing::debug!(%address, %error, "no connection to the replica");
        if ever_answered {
            backoff = Backoff::default();
        } else {
            backoff.wait().await;
        }
    }
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    stream.set_nodelay(true).map(|()| stream)
}

/// Dropping it fails all that is in flight.
struct Connection {
    stream: TcpStream,
    input: BytesMut,
    output: BytesMut,
    /// Each with the time when it was sent.
    in_flight: HashMap<u16, (Instant, ReplyTo), RandomState>,
    ever_answered: bool,
    /// Pings that have not been answered.
    pings: usize,
    ping_gap: Duration,
    /// The same for the first gap of a silence.
    first_gap: Duration,
    /// How many such gaps have passed since the replica was last heard, and when the next one ends. They
    /// are counted one by one, so that a pause of our own is not taken for the replica's silence.
    silence: (u8, Instant),
    patience: Duration,
    /// No reply is overdue before this time.
    patient_until: Instant,
}

impl Connection {
    fn new(stream: TcpStream, ping_gap: Duration, patience: Duration) -> Self {
        let ((input, output, in_flight, ever_answered, pings), now) =
            (Default::default(), Instant::now());
        let (silence, patient_until) = ((0, now), now);
        Self {
            stream,
            input,
            output,
            in_flight,
            ever_answered,
            pings,
            ping_gap,
            first_gap: ping_gap,
            silence,
            patience,
            patient_until,
        }
    }

    /// Does all that needs no waiting. The `alarm` is set only while a reply is owed, since a gateway has
    /// thousands of idle links.
    fn serve(
        &mut self,
        context: &mut Context,
        jobs: &mut Receiver<Job>,
        mut alarm: Pin<&mut Option<Sleep>>,
    ) -> io::Result<()> {
        self.receive(context)?;
        loop {
            self.send(context, jobs)?;
            if self.in_flight.is_empty() {
                alarm.set(None);
                return Ok(());
            }
            if alarm.is_none() {
                alarm.set(Some(sleep_until(self.silence.1.min(self.patient_until))));
            }
            if alarm.as_mut().as_pin_mut().is_some_and(|it| it.poll(context).is_pending()) {
                return Ok(());
            }
            alarm.set(None);
            self.check_times(Instant::now())?;
        }
    }

    fn send(&mut self, context: &mut Context, jobs: &mut Receiver<Job>) -> io::Result<()> {
        loop {
            while !self.output.is_empty() {
                let Poll::Ready(written) =
                    Pin::new(&mut self.stream).poll_write(context, &self.output)
                else {
                    return Ok(());
                };
                self.output.advance(written?);
            }
            self.output = BytesMut::new();
            let mut waiting =
                std::iter::from_fn(|| jobs.try_receive(context)).take(MAX_PER_WRITE).peekable();
            let Some(now) = waiting.peek().map(|_| Instant::now()) else { return Ok(()) };
            waiting.for_each(|job| self.admit(job, now));
        }
    }

    /// Frames a job, if it can be sent now. Otherwise its sender will try again.
    fn admit(&mut self, Job { message_id, bytes, reply }: Job, now: Instant) {
        if self.in_flight.is_empty() {
            (self.silence, self.patient_until) = ((0, now + self.first_gap), now + self.patience);
        }
        if self.in_flight.len() < MAX_IN_FLIGHT
            && !reply.is_closed()
            && let Entry::Vacant(free) = self.in_flight.entry(message_id)
        {
            free.insert((now, reply));
            self.output.reserve(2 + bytes.len());
            self.output.put_u16(bytes.len() as u16);
            self.output.put_slice(&bytes);
        }
    }

    fn receive(&mut self, context: &mut Context) -> io::Result<()> {
        let mut was_full = false;
        while self.stream.poll_read_ready(context)?.is_ready() {
            let mut input = std::mem::take(&mut self.input);
            input.reserve(READ_BYTES[usize::from(was_full)]);
            let read = pin!(self.stream.read_buf(&mut input)).poll(context)?;
            if read == Poll::Ready(0) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            was_full = input.len() == input.capacity();
            while let Some((length, rest)) = input.split_first_chunk()
                && let Some(frame) = rest.get(..u16::from_be_bytes(*length).into())
            {
                self.take(frame).map_err(|it| io::Error::new(ErrorKind::InvalidData, it))?;
                input.advance(2 + frame.len());
            }
            // The next link that reads then gets this memory, which is in the cache.
            if !input.is_empty() {
                self.input = input;
            }
            if read.is_pending() {
                break;
            }
        }
        Ok(())
    }

    /// Hands a reply on by its header alone.
    fn take(&mut self, frame: &[u8]) -> Result<(), &'static str> {
        let [high, low, flags, ..] = *frame else { return Err("a malformed reply") };
        let now = Instant::now();
        match flags & KIND {
            REPLY_TO_QUERY if self.pings > 0 => self.pings -= 1,
            REPLY_TO_UPDATE => {
                let sent = self.in_flight.remove(&u16::from_be_bytes([high, low]));
                let (sent_at, reply) = sent.ok_or("a reply to no update")?;
                reply.deliver(frame);
                let slow = Some(now - sent_at).filter(|took| *took > self.ping_gap);
                self.first_gap = slow
                    .map_or(self.ping_gap, |took| (2 * took).min(MAX_FIRST_GAP).max(self.ping_gap));
                self.ever_answered = true;
            }
            _ => return Err("a malformed reply"),
        }
        self.silence = (0, now + self.first_gap);
        Ok(())
    }

    fn check_times(&mut self, now: Instant) -> io::Result<()> {
        if self.silence.1 <= now {
            self.silence = (self.silence.0 + 1, now + self.ping_gap);
            match self.silence.0 {
                1 => {
                    self.pings += 1;
                    self.output.put_slice(&PING);
                }
                2 => {}
                _ => return Err(io::Error::new(ErrorKind::TimedOut, "it does not answer a ping")),
            }
        }
        if self.patient_until <= now {
            let oldest = self.in_flight.values().map(|(sent, _)| *sent).min().unwrap_or(now);
            if oldest + self.patience <= now {
                return Err(io::Error::new(ErrorKind::TimedOut, "a reply is overdue"));
            }
            self.patient_until = (oldest + self.patience).max(now + self.patience / 8);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_first_ping_comes_later_only_while_updates_are_slow() {
        let site = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = connect(site.local_addr().unwrap()).await.unwrap();
        let (mut connection, (sender, _replies)) =
            (Connection::new(stream, 4 * MIN_PING_GAP, CONNECT_TIMEOUT), channel());
        let gap_ms_after = |took_ms| {
            let job =
                Job { message_id: 0, bytes: Bytes::new(), reply: ReplyTo::new(0, sender.clone()) };
            connection.admit(job, Instant::now() - Duration::from_millis(took_ms));
            connection.take(&[0, 0, REPLY_TO_UPDATE]).unwrap();
            connection.first_gap.as_millis()
        };
        assert_eq!([1_100, 2_100, 9_000, 0].map(gap_ms_after), [2_000, 3_000, 3_000, 2_000]);
    }
}
