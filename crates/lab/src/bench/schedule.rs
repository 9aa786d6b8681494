//! Sends updates that were signed beforehand, each when it is due, through the real client.
//!
//! One thread serves all connections of a process, so no reply has to wake another. A second only
//! keeps the time, since the runtime's timers would start each update up to a millisecond late.

use super::{
    SECOND_NS,
    client::{self, Clock},
};
use anyhow::{Context, Result};
use septet_client::{
    Client, Cluster, DEFAULT_LIFETIME, Outcome, RegistrarKey, SignedUpdate, script,
};
use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant, SystemTime},
};
use tokio::{runtime::Runtime, sync::mpsc};

/// What one process sends and verifies with time to spare.
pub(super) const UPDATES_PER_PROCESS_S: u32 = 5_000;
/// An update that has no outcome this long after it was due is given up.
const PATIENCE_NS: u64 = 10 * SECOND_NS;
/// The updates of one tick leave together, in one write for each connection. The wait for it counts
/// as latency, so the tick is this long only in a process that is fully loaded. It falls with the
/// square of the load.
const MAX_TICK_NS: u64 = 10_000_000;
const OUTCOMES_AT_ONCE: usize = 1_024;

/// The updates of one process, each with a tag `T`.
pub(super) struct Schedule<'a, T> {
    cluster: &'a Cluster,
    registrars: BTreeMap<u32, (RegistrarKey, Client)>,
    /// The registrars whose numbers are multiples of this sign as `nsupdate` does.
    pub nsupdate_every: Option<u32>,
    entries: Vec<Entry<T>>,
    made_at: SystemTime,
    runtime: Runtime,
}

struct Entry<T> {
    tag: T,
    due_ns: u64,
    client: Client,
    update: SignedUpdate,
}

/// What became of an update, and when that was known.
pub(super) struct Ended<T> {
    pub tag: T,
    pub outcome: Outcome,
    pub at_ns: u64,
}

impl<'a, T: Send + 'static> Schedule<'a, T> {
    /// Each registrar has a number and a key file, and gets its own connection to every replica.
    pub fn new(
        cluster: &'a Cluster,
        key_files: impl IntoIterator<Item = (u32, String)>,
    ) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _inside = runtime.enter();
        let first = Client::new(cluster).unordered();
        let load =
            |(number, file)| Ok((number, (RegistrarKey::load(file)?, first.sibling(cluster))));
        let registrars = key_files.into_iter().map(load).collect::<Result<_>>()?;
        Ok(Self {
            cluster,
            registrars,
            nsupdate_every: None,
            entries: Vec::new(),
            made_at: SystemTime::now(),
            runtime,
        })
    }

    /// Signs the update in `script`, dated as if the load had begun when the schedule was made.
    pub fn add(&mut self, tag: T, registrar: u32, due_ns: u64, script: &str) -> Result<()> {
        let update = script::parse(script, &self.cluster.origin)?.pop();
        let (key, client) = &self.registrars[&registrar];
        let date = self.made_at + Duration::from_nanos(due_ns);
        let update = update.context("a planned update is empty")?;
        let update = match self.nsupdate_every.is_some_and(|it| registrar.is_multiple_of(it)) {
            true => update.sign_as_nsupdate(key, date)?,
            false => update.sign(key, date, DEFAULT_LIFETIME),
        };
        self.entries.push(Entry { tag, due_ns, client: client.clone(), update });
        Ok(())
    }

    /// Waits for the start of the load. Returns when `hear` has had every outcome.
    pub fn run(mut self, mut hear: impl FnMut(Vec<Ended<T>>) -> Result<()>) -> Result<()> {
        self.entries.sort_by_key(|entry| entry.due_ns);
        let seconds = self.entries.last().map_or(0, |last| last.due_ns) / SECOND_NS + 1;
        let full_load = seconds * u64::from(UPDATES_PER_PROCESS_S);
        let load = (self.entries.len() as f64 / full_load as f64).min(1.0);
        let tick_ns = 1 + (MAX_TICK_NS as f64 * load * load) as u64;
        let (clock, runtime) = (client::await_start()?, self.runtime.handle().clone());
        // The number of updates bounds it.
        let (sender, mut outcomes) = mpsc::unbounded_channel();
        let mut entries = self.entries.into_iter().peekable();
        thread::spawn(move || {
            while let Some(next) = entries.peek() {
                clock.sleep_until(next.due_ns.next_multiple_of(tick_ns));
                let (now_ns, sender) = (clock.now_ns(), sender.clone());
                let due = std::iter::from_fn(|| entries.next_if(|entry| entry.due_ns <= now_ns));
                let due: Vec<_> = due.collect();
                runtime.spawn(async move {
                    for entry in due {
                        tokio::spawn(entry.submit(clock, sender.clone()));
                    }
                });
            }
        });
        self.runtime.block_on(async {
            let mut some = Vec::new();
            while outcomes.recv_many(&mut some, OUTCOMES_AT_ONCE).await > 0 {
                hear(std::mem::take(&mut some))?;
            }
            Ok(())
        })
    }
}

impl<T> Entry<T> {
    async fn submit(self, clock: Clock, outcomes: mpsc::UnboundedSender<Ended<T>>) {
        let deadline = Instant::now() + clock.until(self.due_ns + PATIENCE_NS);
        let outcome = self.client.submit(&self.update, deadline).await;
        let _has_failed = outcomes.send(Ended { tag: self.tag, outcome, at_ns: clock.now_ns() });
    }
}
