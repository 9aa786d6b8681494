//! The updates: each is sent when it is due, whatever became of those before it.

use super::Run;
use crate::cluster::Cluster;
use anyhow::{Context, Result};
use septet_client::{Client, DEFAULT_LIFETIME, Outcome, RegistrarKey, Update, script};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};
use tokio::runtime::Runtime;

/// An update that is not saved this long after it was due counts as unsaved.
const PATIENCE: Duration = Duration::from_secs(10);

/// Each has its own key, and its own connection to every replica.
pub(super) struct Registrars {
    registrars: Vec<Arc<(RegistrarKey, Client)>>,
    origin: septet_zone::Name,
}

impl Registrars {
    pub fn new(cluster: &Cluster, count: u32, runtime: &Runtime) -> Result<Self> {
        let _inside = runtime.enter();
        let registrar = |number| {
            let key = RegistrarKey::load(cluster.key_file(&format!("r{number}")))?;
            Ok(Arc::new((key, Client::new(cluster.description()))))
        };
        let registrars = (1..=count).map(registrar).collect::<Result<_>>()?;
        Ok(Self { registrars, origin: cluster.description().origin.clone() })
    }

    /// Returns when every update has an outcome. This thread keeps the time, since the runtime's
    /// timers would start each update up to a millisecond late.
    pub fn run(&self, run: &Arc<Run>, runtime: &Runtime) -> Result<()> {
        let mut tasks = Vec::new();
        for (place, change) in run.model.changes().iter().enumerate() {
            let update = script::parse(&change.script(), &self.origin)?.pop();
            let update = update.context("a planned update is empty")?;
            let registrar = &self.registrars[run.model.zone().owner(change.index) as usize - 1];
            run.sleep_until(change.due_ns);
            tasks.push(runtime.spawn(submit(run.clone(), place, update, registrar.clone())));
        }
        Ok(tasks.into_iter().try_for_each(|task| runtime.block_on(task))?)
    }
}

async fn submit(run: Arc<Run>, place: usize, update: Update, by: Arc<(RegistrarKey, Client)>) {
    let (change, (key, client)) = (&run.model.changes()[place], &*by);
    let signed = update.sign(key, SystemTime::now(), DEFAULT_LIFETIME);
    change.note_sent(run.now_ns());
    match client.submit(&signed, run.instant(change.due_ns) + PATIENCE).await {
        Outcome::Saved { .. } => {
            change.note_saved(run.now_ns());
            run.findings.saved.fetch_add(1, Relaxed);
        }
        Outcome::Refused { rcode, reason, .. } => {
            let reason = reason.map_or(rcode.to_string(), |reason| format!("{rcode} ({reason})"));
            run.findings.note_refused(&change.script(), &reason);
        }
        Outcome::Unknown { .. } => {}
    }
}
