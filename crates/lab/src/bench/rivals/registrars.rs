//! Rivals who hold a registrar's key, and use the real client.

use super::{Deeds, FIRST_NAME, MAX_NAMES, Orders};
use crate::bench::{
    SECOND_NS, UNSAVED_MS,
    client::{self, Clock},
    schedule::{Ended, Schedule},
};
use anyhow::{Context, Result};
use septet_client::{Client, Cluster, DEFAULT_LIFETIME, Outcome, RegistrarKey, script};
use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};
use tokio::task::JoinSet;

/// Names that the mover has in flight.
const WINDOW_NAMES: usize = 12_000;
const ATTEMPTS_PER_NAME: u32 = 100;
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn move_names(orders: &Orders, cluster: &Cluster) -> Result<Deeds> {
    let (zone, mut attempts) = (orders.zone(), Attempts::new(orders, cluster)?);
    let per_update = orders.options.bulk_per_update.unwrap_or(1) as usize;
    let lines = |&index: &u32| {
        let old = zone.delegation(index);
        let entries = old.entries().filter(|entry| entry.record().rtype != domain::base::Rtype::DS);
        let mut lines: String = entries.map(|entry| format!("update delete {entry}\n")).collect();
        for host in ["ns1", "ns2"] {
            lines += &format!("update add {} 86400 NS {host}.moved.example.\n", old.name);
        }
        lines
    };
    let (names, clock) = (Vec::from_iter(orders.options.names()), client::await_start()?);
    let gap_ns = orders
        .options
        .bulk_per_s
        .map_or(0, |per_s| per_update as u64 * SECOND_NS / u64::from(per_s));
    for (k, some) in
        (0..).zip(names.chunks(per_update)).take_while(|_| clock.now_ns() < orders.span_ns)
    {
        if k * gap_ns > clock.now_ns() {
            tokio::time::sleep(clock.until(k * gap_ns)).await;
        }
        attempts.send(&some.iter().map(lines).collect::<String>())?;
        attempts.settle(WINDOW_NAMES / per_update).await?;
    }
    attempts.end(clock).await
}

/// Gives the latency of each valid update too.
pub(super) fn storm(orders: &Orders, cluster: &Cluster, per_s: u32) -> Result<(Deeds, Vec<f64>)> {
    let (zone, registrars) = (orders.zone(), orders.key_files.len() as u32);
    let create = |index| {
        let name = zone.name(index);
        format!("prereq nxdomain {name}\nupdate add {name} 86400 NS ns.won.example.\nsend\n")
    };
    let times_ns =
        |per_s| (0..).zip(orders.times_ns(f64::from(per_s) / f64::from(orders.processes)));
    // The tag says whether it is valid, and when it is due.
    let mut schedule = Schedule::new(cluster, (0..).zip(orders.key_files.clone()))?;
    for (k, due_ns) in times_ns(per_s) {
        let script = create(FIRST_NAME + k * orders.processes / ATTEMPTS_PER_NAME);
        schedule.add((false, due_ns), k % registrars, due_ns, &script)?;
    }
    for (k, due_ns) in orders.options.storm_valid.into_iter().flat_map(times_ns) {
        let script = create(FIRST_NAME + MAX_NAMES - k * orders.processes - orders.number);
        schedule.add((true, due_ns), k % registrars, due_ns, &script)?;
    }
    let (mut deeds, mut valid_ms) = (Deeds::default(), Vec::new());
    schedule.run(|outcomes| {
        for Ended { tag, outcome, at_ns } in outcomes {
            match (tag, outcome) {
                ((true, due_ns), Outcome::Saved { .. }) => {
                    valid_ms.push((at_ns - due_ns) as f64 / 1e6)
                }
                ((true, _), _) => valid_ms.push(UNSAVED_MS),
                ((false, due_ns), outcome) => {
                    deeds.slowest_attempt_ms =
                        deeds.slowest_attempt_ms.max((at_ns - due_ns) / 1_000_000);
                    deeds.sent += 1;
                    deeds.count(&outcome);
                }
            }
            deeds.ended_ms = at_ns / 1_000_000;
        }
        Ok(())
    })?;
    Ok((deeds, valid_ms))
}

impl Deeds {
    fn count(&mut self, outcome: &Outcome) {
        match outcome {
            Outcome::Saved { .. } => self.saved += 1,
            Outcome::Refused { .. } => self.refused += 1,
            Outcome::Unknown { .. } => {}
        }
    }
}

/// Updates on their way, from each registrar in turn.
pub(super) struct Attempts<'a> {
    /// How long their signatures last.
    pub lifetime: Duration,
    cluster: &'a Cluster,
    registrars: Vec<Arc<(RegistrarKey, Client)>>,
    tasks: JoinSet<Outcome>,
    deeds: Deeds,
}

impl<'a> Attempts<'a> {
    pub fn new(orders: &Orders, cluster: &'a Cluster) -> Result<Self> {
        let client = || match orders.options.hostile_registrar {
            Some(_) => Client::new(cluster).unordered().unpaced(),
            None => Client::new(cluster).unordered(),
        };
        let registrar = |file| Ok(Arc::new((RegistrarKey::load(file)?, client())));
        let registrars = orders.key_files.iter().map(registrar).collect::<Result<_>>()?;
        let (tasks, deeds) = (JoinSet::new(), Deeds::default());
        Ok(Self { lifetime: DEFAULT_LIFETIME, cluster, registrars, tasks, deeds })
    }

    pub fn send(&mut self, lines: &str) -> Result<()> {
        let update = script::parse(&format!("{lines}send\n"), &self.cluster.origin)?.pop();
        let update = update.context("a rival's update is empty")?;
        let by = self.registrars[self.deeds.sent as usize % self.registrars.len()].clone();
        self.deeds.sent += 1;
        let lifetime = self.lifetime;
        self.tasks.spawn(async move {
            let signed = update.sign(&by.0, SystemTime::now(), lifetime);
            by.1.submit(&signed, Instant::now() + PATIENCE).await
        });
        Ok(())
    }

    /// Counts the outcomes that are in, and waits until at most so many are not.
    pub async fn settle(&mut self, in_flight: usize) -> Result<()> {
        while let Some(outcome) = match self.tasks.len() > in_flight {
            true => self.tasks.join_next().await,
            false => self.tasks.try_join_next(),
        } {
            self.deeds.count(&outcome?);
        }
        Ok(())
    }

    pub async fn end(mut self, clock: Clock) -> Result<Deeds> {
        self.settle(0).await?;
        Ok(Deeds { ended_ms: clock.now_ns() / 1_000_000, ..self.deeds })
    }
}
