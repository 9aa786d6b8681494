//! The updates: each is sent when it is due, whatever became of those before it. Every registrar
//! has its own key, and its own connection to every replica.

use super::{
    Run,
    client::{self, Clock},
};
use crate::cluster::Cluster;
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_client::{Client, DEFAULT_LIFETIME, Outcome, RegistrarKey, Update, script};
use std::{
    collections::BTreeMap,
    io::{self, Write},
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};
use tokio::task::JoinSet;

/// An update that is not saved this long after it was due counts as unsaved.
const PATIENCE_NS: u64 = 10_000_000_000;
/// What one thread signs, sends and verifies with time to spare.
const UPDATES_PER_THREAD_S: u64 = 1_000;

/// The work of one process.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Orders {
    cluster_file: String,
    key_files: BTreeMap<u32, String>,
    errands: Vec<Errand>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Errand {
    /// In the model's plan.
    place: usize,
    registrar: u32,
    due_ns: u64,
    script: String,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum News {
    Saved { place: usize, at_ns: u64 },
    Refused { place: usize, reason: String },
    GivenUp { reason: String },
}

/// Deals the registrars out to at most this many processes, which find the cluster by `file`.
pub(super) fn orders(run: &Run, cluster: &Cluster, file: &Path, processes: u32) -> Vec<Orders> {
    let registrars = run.model.zone().registrars;
    let processes = processes.min(registrars);
    let idle = Orders { cluster_file: file.display().to_string(), ..Orders::default() };
    let mut all = vec![idle; processes as usize];
    for number in 1..=registrars {
        let file = cluster.key_file(&format!("r{number}")).display().to_string();
        all[(number % processes) as usize].key_files.insert(number, file);
    }
    for (place, change) in run.model.changes().iter().enumerate() {
        let (registrar, due_ns) = (run.model.zone().owner(change.index), change.due_ns);
        // News of the true time could come after an answer that shows the update.
        change.note_sent(due_ns);
        let errand = Errand { place, registrar, due_ns, script: change.script() };
        all[(registrar % processes) as usize].errands.push(errand);
    }
    all
}

pub(super) fn hear(run: &Run, news: News) {
    match news {
        News::Saved { place, at_ns } => {
            run.model.changes()[place].note_saved(at_ns);
            run.findings.saved.fetch_add(1, Relaxed);
        }
        News::GivenUp { reason } => {
            let mut given_up = run.findings.given_up.lock().expect("a panic ends the process");
            *given_up.entry(reason).or_default() += 1;
        }
        News::Refused { place, reason } => {
            run.findings.note_refused(&run.model.changes()[place].script(), &reason);
        }
    }
}

/// In the client's process. Returns when every update has an outcome. This thread keeps the time,
/// since the runtime's timers would start each update up to a millisecond late.
pub(super) fn run(orders: Orders) -> Result<()> {
    let span = Duration::from_nanos(orders.errands.last().map_or(0, |last| last.due_ns));
    let threads = 1 + orders.errands.len() as u64 / (span.as_secs() + 1) / UPDATES_PER_THREAD_S;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads as usize).enable_all().build()?;
    let _inside = runtime.enter();
    let cluster = septet_client::Cluster::load(&orders.cluster_file)?;
    let (mut registrars, first) = (BTreeMap::new(), Client::new(&cluster));
    for (number, file) in orders.key_files {
        registrars.insert(number, Arc::new((RegistrarKey::load(file)?, first.sibling(&cluster))));
    }

    let (clock, mut tasks) = (client::await_start()?, JoinSet::new());
    for errand in orders.errands {
        let update = script::parse(&errand.script, &cluster.origin)?.pop();
        let update = update.context("a planned update is empty")?;
        let by = registrars[&errand.registrar].clone();
        clock.sleep_until(errand.due_ns);
        tasks.spawn(submit(clock, errand, update, by));
        while let Some(done) = tasks.try_join_next() {
            done??;
        }
    }
    Ok(runtime.block_on(tasks.join_all()).into_iter().collect::<io::Result<()>>()?)
}

async fn submit(
    clock: Clock,
    Errand { place, due_ns, .. }: Errand,
    update: Update,
    by: Arc<(RegistrarKey, Client)>,
) -> io::Result<()> {
    let (key, client) = &*by;
    let signed = update.sign(key, SystemTime::now(), DEFAULT_LIFETIME);
    let deadline = Instant::now() + clock.until(due_ns + PATIENCE_NS);
    let news = match client.submit(&signed, deadline).await {
        Outcome::Saved { .. } => News::Saved { place, at_ns: clock.now_ns() },
        Outcome::Refused { rcode, reason, .. } => {
            let reason = reason.map_or(rcode.to_string(), |reason| format!("{rcode} ({reason})"));
            News::Refused { place, reason }
        }
        Outcome::Unknown { reason, .. } => {
            News::GivenUp { reason: reason.unwrap_or("no reply".into()) }
        }
    };
    let mut out = io::stdout().lock();
    news.serialize(&mut out)?;
    out.flush()
}
