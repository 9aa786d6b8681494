//! Registrars that send thousands of updates a second, each on one TCP connection to every site.
//!
//! Their updates only create receipts, so none overlaps another. They are judged like any other.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::registrar::{GIVE_UP_AFTER, LINGER, RETRY_AFTER, verdict};
use super::{Clients, resolver};
use crate::dns::SERVFAIL;
use crate::history::{Attempt, Change, Form, Line, Micros, Question, SECOND, Update, unix_us};

/// What each sends a second, which is well within a registrar's default share.
pub const RATE_EACH: u32 = 500;
const SEND_EVERY: Duration = Duration::from_millis(10);
/// Beyond this many updates without an outcome, a registrar waits.
const UNDECIDED_MAX: usize = 3 * RATE_EACH as usize;
/// One of so many saved updates is asked for at once.
const READ_BACK_EVERY: usize = 100;

/// All that one registrar has sent. An update's place here is also its message's id.
#[derive(Default)]
struct Log {
    /// Each with its message and that one's length, until it has an outcome.
    updates: Vec<(Update, Option<Vec<u8>>)>,
    undecided: usize,
}

/// What is under way on one connection, by the places in the [`Log`].
#[derive(Default)]
struct Open {
    /// With the time of sending.
    sent: HashMap<u16, (usize, Micros)>,
    /// With the time of the SERVFAIL.
    failed: Vec<(usize, Micros)>,
}

struct Registrar {
    clients: Arc<Clients>,
    log: Mutex<Log>,
    has_grown: watch::Sender<()>,
}

/// Sends with the key of this `registrar` until the load ends, and then waits for the outcomes.
pub async fn send(clients: Arc<Clients>, registrar: usize, per_second: u32) {
    let this = Registrar { clients, log: Mutex::default(), has_grown: watch::Sender::new(()) };
    let connections = this.clients.sites().map(|(site, address)| this.keep_calling(site, address));
    tokio::select! {
        _ = join_all(connections) => {}
        () = this.offer(registrar, per_second) => {}
    }
    let updates = std::mem::take(&mut this.log().updates);
    updates.into_iter().for_each(|(update, _)| this.clients.write(Line::Update(update)));
}

impl Registrar {
    fn log(&self) -> std::sync::MutexGuard<'_, Log> {
        self.log.lock().expect("no holder panics")
    }

    async fn offer(&self, registrar: usize, per_second: u32) {
        let (clients, began_us, mut offered) = (&self.clients, self.clients.now_us(), 0);
        while !*clients.load_ended.borrow() {
            let due = (clients.now_us() - began_us) * Micros::from(per_second) / SECOND;
            (std::mem::replace(&mut offered, due)..due).for_each(|_| self.add(registrar));
            self.has_grown.send_replace(());
            sleep(SEND_EVERY).await;
        }
        let outcomes = async {
            while self.log().undecided > 0 {
                self.has_grown.send_replace(());
                sleep(SEND_EVERY).await;
            }
        };
        let _ = timeout(GIVE_UP_AFTER, outcomes).await;
        sleep(LINGER).await;
    }

    fn add(&self, registrar: usize) {
        let (clients, mut log) = (&self.clients, self.log());
        if log.undecided == UNDECIDED_MAX {
            return;
        }
        let (id, change) = (clients.updates_begun.fetch_add(1, Ordering::Relaxed), Change::Nothing);
        let mut message = clients.names.update(id, change);
        message[..2].copy_from_slice(&(log.updates.len() as u16).to_be_bytes());
        let message = clients.keys[registrar].sign(message, (unix_us() / SECOND) as u32);
        let framed = [&(message.len() as u16).to_be_bytes(), &message[..]].concat();
        let (sent_us, attempts) = (clients.now_us(), Vec::new());
        let update = Update { id, registrar, change, tcp: true, sent_us, attempts };
        log.updates.push((update, Some(framed)));
        log.undecided += 1;
    }

    /// Each new connection gets all that has no outcome yet.
    async fn keep_calling(&self, site: u8, address: SocketAddr) {
        loop {
            if let Ok(mut stream) = TcpStream::connect(address).await {
                let _only_slower_without = stream.set_nodelay(true);
                let ((reading, writing), open) = (stream.split(), Mutex::default());
                let _broken =
                    tokio::try_join!(self.read(site, reading, &open), self.write(writing, &open));
            }
            sleep(RETRY_AFTER / 10).await;
        }
    }

    async fn write(&self, mut stream: WriteHalf<'_>, open: &Mutex<Open>) -> io::Result<()> {
        let (mut has_grown, mut written) = (self.has_grown.subscribe(), 0);
        while has_grown.changed().await.is_ok() {
            let (mut bytes, now_us) = (Vec::new(), self.clients.now_us());
            {
                let (log, Open { sent, failed }) =
                    (self.log(), &mut *open.lock().expect("no holder panics"));
                let is_due =
                    |it: &mut (usize, Micros)| it.1 + RETRY_AFTER.as_micros() as Micros <= now_us;
                let again = failed.extract_if(.., is_due).map(|(place, _)| place);
                for place in again.chain(written..log.updates.len()) {
                    let Some(message) = &log.updates[place].1 else { continue };
                    sent.insert(place as u16, (place, now_us));
                    bytes.extend(message);
                }
                written = log.updates.len();
            }
            stream.write_all(&bytes).await?;
        }
        Ok(())
    }

    async fn read(&self, site: u8, stream: ReadHalf<'_>, open: &Mutex<Open>) -> io::Result<()> {
        let (mut stream, mut reply) = (BufReader::new(stream), Vec::new());
        loop {
            reply.resize(stream.read_u16().await?.into(), 0);
            stream.read_exact(&mut reply).await?;
            let (rcode, ended_us) = (verdict(&reply), self.clients.now_us());
            let mut open = open.lock().expect("no holder panics");
            let sent =
                reply.first_chunk().and_then(|id| open.sent.remove(&u16::from_be_bytes(*id)));
            let Some((place, sent_us)) = sent else { continue };
            open.failed.extend((rcode == Some(SERVFAIL)).then_some((place, ended_us)));
            self.note(place, Attempt { site, sent_us, ended_us, rcode });
        }
    }

    fn note(&self, place: usize, attempt: Attempt) {
        let (Log { updates, undecided }, rcode) = (&mut *self.log(), attempt.rcode);
        let (update, message) = &mut updates[place];
        update.attempts.push(attempt);
        let is_outcome =
            |rcode| rcode != SERVFAIL && update.agreed_us(rcode, self.clients.quorum).is_some();
        if message.take_if(|_| rcode.is_some_and(is_outcome)).is_none() {
            return;
        }
        *undecided -= 1;
        if place.is_multiple_of(READ_BACK_EVERY) {
            let (clients, question) =
                (self.clients.clone(), Question::Receipt(update.id, Form::Below));
            tokio::spawn(
                async move { resolver::ask(&clients, question, Default::default()).await },
            );
        }
    }
}
