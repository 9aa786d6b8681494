//! Those who compete with the measured registrars: one that moves many names, a crowd that fights
//! over a few, a hostile one, and strangers. They keep to names that the model knows nothing of.

mod hostile;
mod registrars;
mod strangers;

use super::{Run, schedule::UPDATES_PER_PROCESS_S};
use crate::{cluster::Cluster, zone::Zone};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use clap::value_parser;
use serde::Serialize;
use std::{
    io::{self, Write},
    ops::Range,
};

/// The rivals' names begin at this index.
pub(super) const FIRST_NAME: u32 = u32::MAX - MAX_NAMES - 10_000;
const MAX_NAMES: u32 = 10_000_000;

/// At most one kind of rival.
#[derive(clap::Args, BorshSerialize, BorshDeserialize, Clone, Debug, Default, Serialize)]
#[group(skip)]
pub struct Options {
    /// One more registrar moves this many names to other servers, as fast as it can
    #[arg(long, value_name = "NAMES", group = "rival", value_parser = value_parser!(u32).range(1..=i64::from(MAX_NAMES)))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bulk: Option<u32>,
    /// How many of them it puts into one update [default: 1]
    #[arg(long, value_name = "NAMES", requires = "bulk", value_parser = value_parser!(u32).range(1..=100))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bulk_per_update: Option<u32>,
    /// How many of them it moves in a second [default: as many as it can]
    #[arg(long, value_name = "NAMES", requires = "bulk", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bulk_per_s: Option<u32>,
    /// More registrars make this many attempts a second to create names, a hundred for each name
    #[arg(long, value_name = "PER_S", group = "rival", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub storm: Option<u32>,
    /// How many they are, each with its own key and connections [default: 2000]
    #[arg(long, value_name = "N", requires = "storm", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub storm_registrars: Option<u32>,
    /// Valid updates a second that the same registrars send on the same connections
    #[arg(long, value_name = "PER_S", requires = "storm", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub storm_valid: Option<u32>,
    /// One more registrar does what harm it can within the limits on an update
    #[arg(long, value_name = "KIND", group = "rival")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hostile_registrar: Option<hostile::Kind>,
    /// How many updates it keeps in flight [default: 16 for `fat`, `wide` and `deep`, and otherwise 3000]
    #[arg(long, value_name = "N", requires = "hostile_registrar", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hostile_in_flight: Option<u32>,
    /// Strangers send each replica this many badly signed updates a second by UDP, and all that
    /// it will read on 200 TCP connections
    #[arg(long, value_name = "PER_S", group = "rival", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forgeries: Option<u32>,
    /// Strangers open this many TCP connections a second to each replica, and leave them idle
    #[arg(long, value_name = "PER_S", group = "rival", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idlers: Option<u32>,
}

/// What the rivals got done.
#[derive(BorshSerialize, BorshDeserialize, Clone, Copy, Debug, Default, Serialize)]
pub struct Deeds {
    /// Updates sent or, by idlers, connections opened.
    pub sent: u64,
    /// Updates that were saved.
    pub saved: u64,
    /// Updates that f+1 sites refused. Strangers do not count them.
    pub refused: u64,
    /// The longest that an attempt in a race has waited for its outcome, or until it was given up.
    pub slowest_attempt_ms: u64,
    /// When the last rival was done.
    pub ended_ms: u64,
}

/// The work of one process.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Orders {
    options: Options,
    cluster_file: String,
    key_files: Vec<String>,
    seed: u64,
    span_ns: u64,
    number: u32,
    processes: u32,
}

impl Options {
    /// How many registrars they are.
    pub(super) fn registrars(&self) -> u32 {
        let crowd = self.storm.map_or(0, |_| self.storm_registrars.unwrap_or(2_000));
        crowd + u32::from(self.is_one_registrar())
    }

    fn is_one_registrar(&self) -> bool {
        self.bulk.is_some() || self.hostile_registrar.is_some()
    }

    /// The names that are the first rival's from the start.
    pub(super) fn names(&self) -> Range<u32> {
        FIRST_NAME..FIRST_NAME + self.bulk.unwrap_or(0)
    }

    pub(super) fn orders(&self, run: &Run, cluster: &Cluster) -> Vec<Orders> {
        let (zone, strangers) = (run.model.zone(), self.forgeries.or(self.idlers));
        let processes = match (self.storm, strangers) {
            (Some(per_s), _) => per_s.div_ceil(UPDATES_PER_PROCESS_S / 2).min(self.registrars()),
            (_, Some(_)) => cluster.sites().count() as u32,
            _ => self.registrars(),
        };
        let key_file = |rival| cluster.key_file(&format!("r{}", zone.registrars + 1 + rival));
        let orders = |number| Orders {
            options: self.clone(),
            cluster_file: cluster.file().display().to_string(),
            key_files: (number..self.registrars())
                .step_by(processes as usize)
                .map(|rival| key_file(rival).display().to_string())
                .collect(),
            seed: zone.seed,
            span_ns: run.span_ns,
            number,
            processes,
        };
        (0..processes).map(orders).collect()
    }
}

pub(super) fn hear(run: &Run, (news, racers_ms): (Deeds, Vec<f64>)) {
    run.findings.racers_ms.lock().expect("a panic ends the process").extend(racers_ms);
    let mut all = run.findings.rivals.lock().expect("a panic ends the process");
    let all = all.get_or_insert_default();
    all.sent += news.sent;
    all.saved += news.saved;
    all.refused += news.refused;
    all.slowest_attempt_ms = all.slowest_attempt_ms.max(news.slowest_attempt_ms);
    all.ended_ms = all.ended_ms.max(news.ended_ms);
}

/// In the client's process.
pub(super) fn run(orders: Orders) -> Result<()> {
    let cluster = septet_client::Cluster::load(&orders.cluster_file)?;
    let news = match orders.options.storm {
        Some(per_s) => registrars::storm(&orders, &cluster, per_s)?,
        None => (run_others(&orders, &cluster)?, Vec::new()),
    };
    io::stdout().write_all(&borsh::to_vec(&news)?)?;
    Ok(io::stdout().flush()?)
}

fn run_others(orders: &Orders, cluster: &septet_client::Cluster) -> Result<Deeds> {
    let threads = if orders.options.is_one_registrar() { 4 } else { 1 };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        match orders.options {
            Options { bulk: Some(_), .. } => registrars::move_names(orders, cluster).await,
            Options { hostile_registrar: Some(kind), .. } => kind.run(orders, cluster).await,
            Options { forgeries: Some(per_s), .. } => {
                strangers::forge(orders, cluster, per_s).await
            }
            Options { idlers, .. } => strangers::idle(orders, cluster, idlers.unwrap_or(0)).await,
        }
    })
}

impl Orders {
    fn zone(&self) -> Zone {
        Zone { seed: self.seed, ..Zone::new(0) }
    }

    /// When this process's share of so many deeds a second is due.
    fn times_ns(&self, per_s: f64) -> impl Iterator<Item = u64> + '_ {
        let phase = f64::from(self.number) / f64::from(self.processes);
        let time_ns = move |k: u32| ((f64::from(k) + phase) * 1e9 / per_s) as u64;
        (0..).map(time_ns).take_while(|&time_ns| time_ns < self.span_ns)
    }
}
