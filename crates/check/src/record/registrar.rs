//! The life of one update: sent to every replica until it has an outcome, read back at once, and
//! sometimes sent again long after.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{sleep, timeout};

use super::{Clients, net, resolver};
use crate::dns::{Message, NOERROR, SERVFAIL};
use crate::history::{Attempt, Change, Line, Prerequisite, Question, Update, unix_us};

/// Longer than the judge allows a replica to keep silent.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(20);
/// Shorter than the signature lasts.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
pub const RETRY_AFTER: Duration = Duration::from_millis(500);
/// The slower replicas' verdicts are evidence too.
pub const LINGER: Duration = Duration::from_secs(1);

struct Submission<'a> {
    clients: &'a Clients,
    message: Vec<u8>,
    tcp: bool,
    log: watch::Sender<Update>,
}

pub async fn update(
    clients: Arc<Clients>,
    id: u64,
    mut rng: ChaCha8Rng,
    place: OwnedSemaphorePermit,
) {
    let (registrar, change) = choose(&clients, &mut rng);
    let now_s = (unix_us() / 1_000_000) as u32;
    let message = clients.keys[registrar].sign(clients.names.update(id, change), now_s);
    let (tcp, sent_us) = (rng.random_ratio(1, 5), clients.now_us());
    let log = watch::Sender::new(Update { id, registrar, change, tcp, sent_us, attempts: vec![] });
    let submission = Submission { clients: &clients, message, tcp, log };

    let read_back = async {
        let saved = submission.outcome().await;
        drop(place);
        if saved {
            follow(&clients, id, registrar, change, &mut rng).await;
        }
    };
    let first = submission.send_to_all(|| async {
        submission.outcome().await;
        sleep(LINGER).await;
    });
    tokio::join!(first, read_back);

    if rng.random_ratio(1, 4) {
        let delay = Duration::from_millis(rng.random_range(0..20_000));
        let _ = timeout(delay, clients.load_ended.subscribe().wait_for(|&ended| ended)).await;
        submission.send_to_all(|| sleep(2 * LINGER)).await;
    }
    clients.write(Line::Update(submission.log.borrow().clone()));
}

/// Mostly the registrar that seems to hold the name, so that most updates are saved.
fn choose(clients: &Clients, rng: &mut ChaCha8Rng) -> (usize, Change) {
    let holders = clients.holders.lock().expect("no holder panics");
    let hot = rng.random_range(0..holders.len() as u16);
    let holder = holders[usize::from(hot)];
    let (anyone, intrudes) = (rng.random_range(0..clients.first_bulk_key), rng.random_ratio(1, 6));
    let registrar = holder.filter(|_| !intrudes).map_or(anyone, |(_, registrar)| registrar);
    let seen = holder.map_or(Prerequisite::Free, |(id, _)| Prerequisite::Value(id));
    let change = match rng.random_range(0..100) {
        0..15 => Change::Nothing,
        15..50 => Change::Write(hot, Prerequisite::None),
        50..80 => Change::Write(hot, seen),
        80..88 => Change::Write(hot, Prerequisite::Free),
        _ => Change::Delete(hot),
    };
    (registrar, change)
}

/// The moment after the third acknowledgment is when a stale answer is likeliest.
async fn follow(
    clients: &Clients,
    id: u64,
    registrar: usize,
    change: Change,
    rng: &mut ChaCha8Rng,
) {
    let form = resolver::any_form(rng);
    let mut written = Question::Receipt(id, form);
    let hot_rather = rng.random_ratio(2, 3);
    if let Some(hot) = change.hot() {
        let holder = matches!(change, Change::Write(..)).then_some((id, registrar));
        clients.holders.lock().expect("no holder panics")[usize::from(hot)] = holder;
        if hot_rather {
            written = Question::Hot(hot, form);
        }
    }
    let versioned = [Question::Soa, Question::Seal, written][rng.random_range(0..3)];
    tokio::join!(
        resolver::ask(clients, written, resolver::Manner::default()),
        resolver::ask(clients, versioned, resolver::Manner::versioned(versioned == written)),
    );
}

impl Submission<'_> {
    /// Waits until the update is saved (true), refused or given up.
    async fn outcome(&self) -> bool {
        let quorum = self.clients.quorum;
        let saved = |update: &Update| update.agreed_us(NOERROR, quorum).is_some();
        let mut log = self.log.subscribe();
        let decided = log.wait_for(|update| saved(update) || update.refused_us(quorum).is_some());
        matches!(timeout(GIVE_UP_AFTER, decided).await, Ok(Ok(update)) if saved(&update))
    }

    async fn send_to_all<F: Future<Output = ()>>(&self, enough: impl Fn() -> F) {
        join_all(self.clients.sites().map(|(site, at)| self.send_to(site, at, enough()))).await;
    }

    /// Until this replica gives a verdict, or `enough` is ready.
    async fn send_to(&self, site: u8, address: SocketAddr, enough: impl Future<Output = ()>) {
        tokio::pin!(enough);
        loop {
            let sent_us = self.clients.now_us();
            let exchange = timeout(ATTEMPT_LIMIT, net::exchange(address, &self.message, self.tcp));
            let (rcode, last) = tokio::select! {
                reply = exchange => {
                    let rcode = reply.ok().and_then(|reply| verdict(&reply.ok()?.reply));
                    (rcode, rcode.is_some_and(|rcode| rcode != SERVFAIL))
                }
                () = &mut enough => (None, true),
            };
            let attempt = Attempt { site, sent_us, ended_us: self.clients.now_us(), rcode };
            self.log.send_modify(|update| update.attempts.push(attempt));
            if last || timeout(RETRY_AFTER, &mut enough).await.is_ok() {
                return;
            }
        }
    }
}

pub fn verdict(reply: &[u8]) -> Option<u8> {
    let message = Message::parse(reply).ok()?;
    Some(if message.says_expired() { SERVFAIL } else { message.rcode })
}
