//! The command line of `bench`. Versions are compared by these options: add, but never change.

use super::{elsewhere, resolvers::Demand, rivals, schedule::UPDATES_PER_PROCESS_S};
use crate::{
    clock::Clock,
    hostile::{Attack, Plan, Role},
    zone::Zone,
};
use anyhow::{Result, ensure};
use clap::value_parser;
use nix::sys::resource::{Resource, getrlimit};
use septet_ledger::Site;
use serde::Serialize;

/// What a process of the load has open beside its connections, at most.
const OTHER_FILES: u32 = 100;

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
    /// Every Nth registrar signs as `nsupdate` does, so that some of its replies must wait
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nsupdate_every: Option<u32>,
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
    /// Processes for the registrars, up to one each [default: one for 5,000 updates a second, or more if their connections need that]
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
        self.registrar_processes().map(drop)
    }

    /// How many processes send the updates.
    pub(super) fn registrar_processes(&self) -> Result<u32> {
        self.registrar_processes_for(getrlimit(Resource::RLIMIT_NOFILE)?.1)
    }

    fn registrar_processes_for(&self, files: u64) -> Result<u32> {
        let sockets = u32::try_from(files).unwrap_or(u32::MAX).saturating_sub(OTHER_FILES);
        let registrars =
            self.registrars.div_ceil(self.elsewhere.part.map_or(1, |(_, parts)| parts));
        // A proxy has two sockets for each registrar, and a replica has one.
        let most = if self.delays.is_some() { sockets / 2 } else { sockets };
        ensure!(
            registrars <= most,
            "a process may open {files} files, which is enough for {most} registrars: raise `ulimit -Hn`"
        );
        let fewest = registrars.div_ceil((sockets / u32::from(self.sites)).max(1));
        let enough = self.updates.div_ceil(UPDATES_PER_PROCESS_S).max(fewest).max(1);
        let processes = self.registrar_processes.unwrap_or(enough);
        ensure!(
            processes >= fewest,
            "a process may open {files} files, so --registrar-processes must be at least {fewest}"
        );
        Ok(processes)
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
        self.hostile
            .iter()
            .any(|role| !role.attacks.is_disjoint(&[Attack::Stuff, Attack::Smother].into()))
            .into()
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

#[cfg(test)]
mod tests {
    use super::*;
    use clap::{Args as _, Command, FromArgMatches as _};

    fn processes(line: &str, files: u64) -> Option<u32> {
        let command = Options::augment_args(Command::new("bench").no_binary_name(true));
        let options = Options::from_arg_matches(&command.get_matches_from(line.split(' ')));
        options.unwrap().registrar_processes_for(files).ok()
    }

    #[test]
    fn no_process_gets_more_connections_than_it_may_open() {
        let many = "--registrars 3000 --delays world.csv";
        let by_limit = [30_000, 20_000, 6_100, 6_000].map(|files| processes(many, files));
        assert_eq!(by_limit, [Some(1), Some(2), Some(4), None]);
        assert_eq!(processes(&format!("{many} --updates 15000"), 20_000), Some(3));
        assert_eq!(processes(&format!("{many} --registrar-processes 1"), 20_000), None);
    }
}
