//! One pipelined TCP connection to one replica (RFC 7766), made again whenever it is needed.
//!
//! A reply names its update only by the 16-bit message ID, which the signature covers, so it
//! cannot be chosen per connection. Rule: on one connection an ID is taken from the moment it is
//! sent until its reply arrives, even if nobody waits for that reply any more. The only other way
//! to free it is to close the connection. So no reply is ever taken for another update's.

use crate::{SignedUpdate, tally::Reply};
use bytes::{BufMut, Bytes};
use std::{
    collections::HashMap,
    convert::Infallible,
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::{mpsc, oneshot},
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};

/// Updates that wait for the connection. More wait in their own `submit`.
const MAX_QUEUED: usize = 1024;
/// Updates sent on one connection and not yet answered.
const MAX_IN_FLIGHT: usize = 16 * 1024;
const MAX_PER_WRITE: usize = 64;
/// Between two updates that are offered again to a replica that had no room for them.
const INSISTING_GAP: Duration = Duration::from_millis(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// The handle of the task that keeps the connection.
pub(crate) struct Link {
    queue: mpsc::Sender<Job>,
    task: AbortHandle,
    may_insist_at: Mutex<Instant>,
}

/// Dropping a job tells its sender that no reply will come.
struct Job {
    message_id: u16,
    bytes: Bytes,
    reply: oneshot::Sender<Reply>,
}

impl Link {
    /// A connection is given up when a reply is missing for as long as `patience`.
    pub fn spawn(address: SocketAddr, patience: Duration) -> Self {
        let (queue, jobs) = mpsc::channel(MAX_QUEUED);
        let task = tokio::spawn(run(address, patience, jobs)).abort_handle();
        Self { queue, task, may_insist_at: Mutex::new(Instant::now()) }
    }

    /// Whether one more update that the replica had no room for may be sent again now. Without
    /// such a limit, an overloaded replica would do little but send the same updates away.
    pub fn may_insist(&self) -> bool {
        let mut at = self.may_insist_at.lock().unwrap_or_else(PoisonError::into_inner);
        let may = *at <= Instant::now();
        if may {
            *at = Instant::now() + INSISTING_GAP;
        }
        may
    }

    /// Sends the update once. `None` if it could not be sent just now, or the connection ended.
    pub async fn exchange(&self, update: &SignedUpdate) -> Option<Reply> {
        let (reply, awaited) = oneshot::channel();
        let job = Job { message_id: update.message_id, bytes: update.sent.clone(), reply };
        self.queue.send(job).await.ok()?;
        awaited.await.ok()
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
        self.0 = (2 * self.0).clamp(Duration::from_millis(50), Duration::from_secs(1));
        // Jitter keeps the updates that failed together from returning together.
        sleep(self.0.mul_f64(rand::random_range(0.5..=1.0))).await;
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
struct Connection(Mutex<InFlight>);

#[derive(Default)]
struct InFlight {
    by_id: HashMap<u16, (Instant, oneshot::Sender<Reply>)>,
    ever_answered: bool,
}

impl Connection {
    fn in_flight(&self) -> MutexGuard<'_, InFlight> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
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
        let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.split();
        tokio::select! {
            ended = self.send(writer, first, jobs) => ended,
            ended = self.receive(BufReader::new(reader)) => ended,
            ended = self.watch(patience) => ended,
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
            if jobs.recv_many(&mut batch, MAX_PER_WRITE).await == 0 {
                return Err(io::Error::other("the client is gone"));
            }
        }
    }

    /// Frames the jobs that can be sent now. The senders of the others will try again.
    fn admit(&self, jobs: impl Iterator<Item = Job>) -> Vec<u8> {
        let (by_id, now) = (&mut self.in_flight().by_id, Instant::now());
        let mut frames = Vec::new();
        for Job { message_id, bytes, reply } in jobs {
            if by_id.len() < MAX_IN_FLIGHT && !by_id.contains_key(&message_id) && !reply.is_closed()
            {
                by_id.insert(message_id, (now, reply));
                frames.put_u16(bytes.len() as u16);
                frames.put_slice(&bytes);
            }
        }
        frames
    }

    async fn receive(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let invalid = |problem| io::Error::new(ErrorKind::InvalidData, problem);
        loop {
            let mut frame = vec![0; reader.read_u16().await?.into()];
            reader.read_exact(&mut frame).await?;
            let reply = Reply::parse(&frame).ok_or_else(|| invalid("a malformed reply"))?;
            let mut in_flight = self.in_flight();
            let sent = in_flight.by_id.remove(&reply.message_id);
            let (_, waiter) = sent.ok_or_else(|| invalid("a reply to no update"))?;
            in_flight.ever_answered = true;
            // Nobody waits if other sites have already settled the outcome.
            let _ = waiter.send(reply);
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
