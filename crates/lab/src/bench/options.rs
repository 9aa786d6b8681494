//! The command line of `bench`. Versions are compared by these options: add, but never change.

use super::{elsewhere, resolvers::Demand, rivals};
use crate::{
    clock::Clock,
    hostile::{Attack, Plan, Role},
    zone::Zone,
};
use anyhow::{Result, ensure};
use clap::value_parser;
use septet_ledger::Site;
use serde::Serialize;

/// What to measure.
#[derive(clap::Args, Clone, Debug, Serialize)]
pub struct Options {
    /// Delegations in the zone
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = value_parser!(u32).range(1..=i64::from(Zone::MAX_SIZE)))]
    pub size: u32,
    /// What they are like
    #[command(flatten)]
    #[serde(flatten)]
    pub makeup: crate::zone::Makeup,
    /// How long the load lasts
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Updates a second, from all registrars together
    #[arg(long, value_name = "PER_S", default_value_t = 300)]
    pub updates: u32,
    /// Queries a second, for each live replica
    #[arg(long, value_name = "PER_REPLICA", default_value_t = 1_000)]
    pub qps: u32,
    /// Decides the zone, the updates and the queries
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// 4, 7 or 10
    #[arg(long, value_name = "N", default_value_t = 7)]
    pub sites: u8,
    /// Registrars, unevenly large and busy
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub registrars: u32,
    /// Sockets that the queries come from
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u32).range(1..))]
    pub resolvers: u32,
    /// Query threads for each replica
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub workers: u32,
    /// Delay between any two sites, one way. Clients have none
    #[arg(long, value_name = "ONE_WAY", default_value_t = 0)]
    pub delay_ms: u32,
    /// In place of --delay-ms: the round trip between each two sites, as in deploy/world.csv
    #[arg(long, value_name = "FILE", conflicts_with = "delay_ms")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delays: Option<String>,
    /// With --delays: the registrars are beside this site [default: 2]
    #[arg(long, value_name = "SITE", requires = "delays")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub home: Option<Site>,
    /// How the sites rule out a pause of their machines [default: shared]
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock: Option<Clock>,
    /// As for `septet up`
    #[arg(long, value_name = "PERIOD|off")]
    pub refresh: Option<String>,
    /// As for `septet up`
    #[arg(long, value_name = "TIME|off")]
    pub serial_period: Option<String>,
    /// As for `septet up`
    #[arg(long, value_name = "13|15")]
    pub algorithm: Option<String>,
    /// Replicas to kill before the load starts, from the last site down. They stay dead
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub dead: u8,
    /// Kill one more replica this many seconds into the load. It stays dead. May be repeated
    #[arg(long, value_name = "SECONDS")]
    pub kill_at: Vec<u32>,
    /// Replies a second that are checked in full, at most and on average
    #[arg(long, value_name = "PER_S", default_value_t = 2_000, value_parser = value_parser!(u32).range(1..))]
    pub checks: u32,
    /// As for `septet-lab up`. The attack begins with the load. Queries go only to the other
    /// sites, and only their CPU and memory are counted
    #[arg(long, value_name = "ID=BEHAVIOUR[,BEHAVIOUR]")]
    pub hostile: Vec<Role>,
    /// Send the queries of all replicas to one guard in this mode instead
    #[arg(long, value_name = "MODE", conflicts_with = "ask_hostile", value_parser = ["fresh", "nearest"])]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guard: Option<String>,
    /// Mirrors for each site. Each is sent --qps, and the replicas get no queries
    #[arg(long, value_name = "N", conflicts_with = "guard", value_parser = value_parser!(u16).range(..=1_000))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mirrors: Option<u16>,
    /// Delay between the guard and any site, one way
    #[arg(long, value_name = "ONE_WAY", requires = "guard")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guard_delay_ms: Option<u32>,
    /// Ask the hostile replicas as much as the others. Their replies are not judged
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub ask_hostile: bool,
    /// Ask only the first N replicas or mirrors, as a flood would
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub asked: Option<u8>,
    /// Processes for the registrars, up to one each [default: one for 5,000 updates a second]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub registrar_processes: Option<u32>,
    /// Processes for the resolvers, up to one each [default: one for 50,000 queries a second]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resolver_processes: Option<u32>,
    /// Who competes with the registrars that are measured
    #[command(flatten)]
    #[serde(flatten)]
    pub rivals: rivals::Options,
    /// A cluster that already runs
    #[command(flatten)]
    #[serde(flatten)]
    pub elsewhere: elsewhere::Options,
    /// Give query threads, and the resolvers, priority over the rest of this machine, as cores of
    /// their own would. Needs root
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub favour_queries: bool,
    /// More arguments for `septet-lab up`
    #[arg(last = true)]
    pub up_args: Vec<String>,
}

impl Options {
    pub(super) fn check(&self) -> Result<()> {
        let killed = usize::from(self.dead) + self.kill_at.len() + self.plan().gang().len();
        ensure!(
            killed < self.sites.into(),
            "--dead, --kill-at and --hostile must leave an honest replica"
        );
        ensure!(
            self.kill_at.iter().all(|&at| at < self.seconds),
            "--kill-at must be below --seconds"
        );
        ensure!(
            self.home.is_none_or(|site| (1..=self.sites).contains(&site)),
            "--home must be one of the sites 1 to {}",
            self.sites
        );
        let names = u64::from(self.size) + u64::from(self.updates) * u64::from(self.seconds);
        let names = names + u64::from(self.elsewhere.after.unwrap_or(0));
        ensure!(
            names <= u64::from(rivals::FIRST_NAME),
            "--size and all updates need over {} names",
            rivals::FIRST_NAME
        );
        Ok(())
    }

    pub(super) fn demand(&self) -> Demand {
        Demand {
            queries_per_replica_s: self.qps,
            sockets: self.resolvers,
            samples_per_s: self.checks,
            processes: self.resolver_processes,
        }
    }

    pub(super) fn plan(&self) -> Plan {
        Plan(self.hostile.clone())
    }

    /// The registrar whose key hostile leaders hold uses up its own share, so it is not measured.
    pub(super) fn colluders(&self) -> u32 {
        self.hostile.iter().any(|role| role.attacks.contains(&Attack::Stuff)).into()
    }

    pub(super) fn zone(&self) -> Zone {
        Zone {
            registrars: self.registrars,
            seed: self.seed,
            makeup: self.makeup,
            ..Zone::new(self.size)
        }
    }
}
