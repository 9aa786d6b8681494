//! Rounds of questions, and the audit.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use super::{Clients, Load, net};
use crate::dns::{Message, NOERROR, NXDOMAIN};
use crate::history::{Form, Line, Micros, Question, Reply, Round, Server};

const ANSWER_LIMIT: Duration = Duration::from_secs(3);
/// A site that is gone for good must not hold up each of the audit's questions for long.
const AUDIT_ANSWER_LIMIT: Duration = Duration::from_millis(500);
const AUDIT_RETRIES_FOR: Duration = Duration::from_secs(60);
const AUDIT_AT_ONCE: usize = 64;
/// After bulk updates, one of so many receipts is read at all servers, and each other at one.
const AUDIT_ALL_EVERY: u64 = 53;

#[derive(Clone, Copy, Default)]
pub struct Manner {
    zone_version: bool,
    tcp: bool,
    audit: bool,
    /// The one server to ask, in place of all.
    only: Option<Server>,
}

impl Manner {
    pub fn versioned(zone_version: bool) -> Self {
        Self { zone_version, ..Self::default() }
    }
}

pub fn any_form(rng: &mut ChaCha8Rng) -> Form {
    [Form::Referral, Form::Below, Form::Ds][rng.random_range(0..3)]
}

pub async fn ask_anything(clients: Arc<Clients>, hot_names: u16, mut rng: ChaCha8Rng) {
    let (form, begun) = (any_form(&mut rng), clients.updates_begun.load(Ordering::Relaxed));
    let (zone_version, tcp) = (rng.random_ratio(1, 3), rng.random_ratio(1, 10));
    let question = match rng.random_range(0..100) {
        0..45 => Question::Hot(rng.random_range(0..hot_names), form),
        45..60 => Question::Receipt(begun.saturating_sub(rng.random_range(0..12)), form),
        60..70 => Question::Receipt(rng.random_range(0..=begun), form),
        70..76 => Question::Receipt(rng.random_range(1 << 40..1 << 41), form),
        76..92 => Question::Soa,
        92..98 => Question::Seal,
        _ => Question::Key,
    };
    ask(&clients, question, Manner { zone_version, tcp, ..Manner::default() }).await;
}

/// Half of these questions go to the first few names, which orders change.
pub async fn ask_staged(clients: Arc<Clients>, names: u16, mut rng: ChaCha8Rng) {
    let among = if rng.random() { names.min(8) } else { names };
    let question = Question::Staged(rng.random_range(0..among), any_form(&mut rng));
    ask(&clients, question, Manner::versioned(rng.random_ratio(1, 3))).await;
}

/// Asks every server, and returns how many gave an unmarked answer. A proof goes with each seal,
/// and a denial without EDNS with each SOA.
pub async fn ask(clients: &Clients, question: Question, manner: Manner) -> usize {
    let companion = async {
        let question = match question {
            Question::Seal => Question::Proof,
            Question::Soa => Question::Plain,
            _ => return,
        };
        round(clients, question, Manner { zone_version: false, ..manner }).await;
    };
    tokio::join!(round(clients, question, manner), companion).0
}

async fn round(clients: &Clients, question: Question, manner: Manner) -> usize {
    let Manner { zone_version, tcp, audit, only } = manner;
    let id = clients.query_id.fetch_add(1, Ordering::Relaxed);
    let query = &clients.names.query(id, question, zone_version);
    let limit = if audit { AUDIT_ANSWER_LIMIT } else { ANSWER_LIMIT };
    let sent_us = clients.now_us();
    let asked = clients
        .servers
        .iter()
        .filter(|(server, _)| question.is_for(*server, clients.names.other_keys));
    let asked = asked.filter(|(server, _)| only.is_none_or(|only| only == *server));
    let exchanges = asked.map(|&(server, address)| async move {
        let exchange = timeout(limit, net::exchange(address, query, tcp)).await.ok()?.ok()?;
        Some((exchange, server, clients.now_us()))
    });
    let (mut replies, mut own_us) = (Vec::<Reply>::new(), Vec::new());
    for (exchange, server, received_us) in join_all(exchanges).await.into_iter().flatten() {
        let away_us = exchange.away.as_micros() as Micros;
        own_us.push((server, received_us - sent_us - away_us));
        let (message, from) = (exchange.reply, (server, received_us));
        match replies.iter_mut().find(|reply| reply.message == message) {
            Some(same) => same.from.push(from),
            None => replies.push(Reply { message, from: vec![from] }),
        }
    }
    let is_unmarked = |reply: &&Reply| {
        Message::parse(&reply.message)
            .is_ok_and(|it| matches!(it.rcode, NOERROR | NXDOMAIN) && !it.is_marked())
    };
    let unmarked = replies.iter().filter(is_unmarked).map(|reply| reply.from.len()).sum();
    clients.write(Line::Round(Round { question, zone_version, audit, sent_us, replies, own_us }));
    unmarked
}

/// Reads back every receipt and every hot name.
pub async fn audit(clients: &Clients, load: &Load) {
    let deadline = Instant::now() + AUDIT_RETRIES_FOR;
    let receipts = 0..clients.updates_begun.load(Ordering::Relaxed);
    let questions = (receipts.map(|id| Question::Receipt(id, Form::Referral)))
        .chain((0..load.hot_names).map(|hot| Question::Hot(hot, Form::Referral)))
        .chain([Question::Soa, Question::Seal, Question::Key]);
    let manner = Manner { audit: true, ..Manner::default() };
    let read = |question| async move {
        if let Question::Receipt(id, _) = question
            && load.bulk > 0
            && id % AUDIT_ALL_EVERY != 0
        {
            let only = Some(clients.servers[id as usize % clients.servers.len()].0);
            if ask(clients, question, Manner { only, ..manner }).await > 0 {
                return;
            }
        }
        while ask(clients, question, manner).await <= clients.quorum && Instant::now() < deadline {
            sleep(AUDIT_ANSWER_LIMIT).await;
        }
    };
    futures::stream::iter(questions).for_each_concurrent(AUDIT_AT_ONCE, read).await;
}
