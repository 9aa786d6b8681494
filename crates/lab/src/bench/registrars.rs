//! The updates: each is sent when it is due, whatever became of those before it. Every registrar
//! has its own key, and its own connection to every replica.

use super::{
    Run,
    options::Options,
    schedule::{Ended, Schedule},
};
use crate::cluster::Cluster;
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_client::Outcome;
use std::{
    collections::BTreeMap,
    io::{self, Write},
    path::Path,
    sync::atomic::Ordering::Relaxed,
};

/// The work of one process.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Orders {
    cluster_file: String,
    key_files: BTreeMap<u32, String>,
    nsupdate_every: Option<u32>,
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

/// Deals the registrars out to processes, which find the cluster by `file`.
pub(super) fn orders(
    run: &Run,
    cluster: &Cluster,
    file: &Path,
    options: &Options,
) -> Result<Vec<Orders>> {
    let registrars = run.model.zone().registrars;
    let processes = options.registrar_processes()?.min(registrars);
    let idle = Orders {
        cluster_file: file.display().to_string(),
        nsupdate_every: options.nsupdate_every,
        ..Orders::default()
    };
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
    Ok(all)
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

/// In the client's process. Returns when every update has an outcome.
pub(super) fn run(orders: Orders) -> Result<()> {
    let cluster = septet_client::Cluster::load(&orders.cluster_file)?;
    let mut schedule = Schedule::new(&cluster, orders.key_files)?;
    schedule.nsupdate_every = orders.nsupdate_every;
    for Errand { place, registrar, due_ns, script } in orders.errands {
        schedule.add(place, registrar, due_ns, &script)?;
    }
    schedule.run(|outcomes| {
        let (mut bytes, mut out) = (Vec::new(), io::stdout().lock());
        outcomes.into_iter().try_for_each(|ended| news(ended).serialize(&mut bytes))?;
        out.write_all(&bytes)?;
        Ok(out.flush()?)
    })
}

fn news(Ended { tag: place, outcome, at_ns }: Ended<usize>) -> News {
    match outcome {
        Outcome::Saved { .. } => News::Saved { place, at_ns },
        Outcome::Refused { rcode, reason, .. } => {
            let reason = reason.map_or(rcode.to_string(), |reason| format!("{rcode} ({reason})"));
            News::Refused { place, reason }
        }
        Outcome::Unknown { reason, .. } => {
            News::GivenUp { reason: reason.unwrap_or("no reply".into()) }
        }
    }
}
