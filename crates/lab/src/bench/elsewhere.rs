//! The options of `bench` for a cluster that already runs, usually on other machines.
//!
//! The updates of all such runs on one zone are stretches of one endless series, which the seed
//! decides. So a run knows which names other runs may have changed, and takes either state of those
//! for right. `experiments/machines` sets such a cluster up.

use super::{SECOND_NS, rivals};
use crate::{model::Model, zone::Zone};
use anyhow::{Context, Result};
use clap::value_parser;
use serde::Serialize;
use std::{
    fs::File,
    io::{self, Write},
    path::PathBuf,
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// Where the cluster is, and which of its updates this run sends.
#[derive(clap::Args, Clone, Debug, Default, Serialize)]
#[group(skip)]
pub struct Options {
    /// Start no cluster, but load the one whose cluster.json, genesis.json and registrars' key files are
    /// in this folder. Its zone must be that of `septet-lab zone`. Its CPU, memory and disk are
    /// reported as 0, and --hostile only says which sites are not judged
    #[arg(long, value_name = "DIR")]
    #[arg(conflicts_with_all = ["delays", "delay_ms", "dead", "kill_at", "guard", "mirrors", "seed", "clock"])]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cluster: Option<PathBuf>,
    /// How many updates the earlier runs on that cluster have offered in all
    #[arg(long, value_name = "UPDATES", requires = "cluster")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<u32>,
    /// Send only the updates of every Nth registrar, from the Kth on. Other machines send the rest
    #[arg(long, value_name = "K/N", requires = "cluster", value_parser = parse_part)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub part: Option<(u32, u32)>,
    /// Begin the load at this time, in seconds since 1970. It is an error to be ready too late
    #[arg(long, value_name = "TIME", requires = "cluster")]
    #[serde(skip)]
    pub begin_at: Option<u32>,
}

fn parse_part(text: &str) -> Result<(u32, u32)> {
    let numbers = text.split_once('/').and_then(|(k, n)| Some((k.parse().ok()?, n.parse().ok()?)));
    numbers.filter(|(k, n)| (1..=*n).contains(k)).context("write it like 1/3, 2/3 or 3/3")
}

impl Options {
    /// The plan of `count` updates within `seconds`.
    pub(super) fn model(&self, zone: Zone, count: u32, seconds: u32) -> Model {
        let (span_ns, (k, n)) = (u64::from(seconds) * SECOND_NS, self.part.unwrap_or((1, 1)));
        let first = self.after.unwrap_or(0);
        match self.cluster {
            Some(_) => Model::shared(zone, first..first + count, span_ns, |it| it % n == k % n),
            None => Model::new(zone, count, span_ns),
        }
    }

    pub(super) fn await_begin(&self) -> Result<()> {
        let Some(seconds) = self.begin_at else { return Ok(()) };
        let begin = UNIX_EPOCH + Duration::from_secs(seconds.into());
        let wait = begin.duration_since(SystemTime::now()).ok();
        wait.map(thread::sleep).context("the load was not ready by --begin-at: give a later time")
    }
}

/// The files of `septet-lab zone`.
#[derive(clap::Args)]
pub struct ZoneOptions {
    /// Its delegations, besides those of hosters
    #[arg(value_parser = value_parser!(u32).range(..=i64::from(Zone::MAX_SIZE)))]
    size: u32,
    #[command(flatten)]
    makeup: crate::zone::Makeup,
    /// Write the file of their owners too
    #[arg(long, value_name = "FILE", group = "with_owners")]
    owners: Option<PathBuf>,
    /// Print the owners in place of the zone
    #[arg(long, group = "with_owners")]
    only_owners: bool,
    /// End what is printed with the line that proves to `septet genesis` that it is whole
    #[arg(long)]
    counted: bool,
    /// As for `bench`
    #[arg(long, value_name = "N", default_value_t = 20, requires = "with_owners", value_parser = value_parser!(u32).range(1..))]
    registrars: u32,
    /// Add the names that `bench --bulk` moves. They belong to one more registrar
    #[arg(long, value_name = "NAMES", requires = "with_owners")]
    bulk: Option<u32>,
}

/// Prints the zone.
pub fn write_zone(options: ZoneOptions) -> Result<()> {
    let ZoneOptions { size, makeup, owners, only_owners, counted, registrars, bulk } = options;
    let (zone, mut out) = (Zone { registrars, makeup, ..Zone::new(size) }, CountedOutput(0));
    let annex = rivals::Options { bulk, ..Default::default() }.names();
    if only_owners {
        zone.write_owners(&mut out)?;
        zone.write_annex(annex.clone(), io::sink(), &mut out)?;
    } else {
        zone.write(&mut out)?;
    }
    if let Some(path) = owners {
        let file =
            File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
        zone.write_owners(&file)?;
        zone.write_annex(annex, &mut out, file)?;
    }
    if counted {
        writeln!(io::stdout(), "; septet: end of {} lines", out.0)?;
    }
    Ok(())
}

/// Standard output, and the number of lines that have gone there.
struct CountedOutput(usize);

impl Write for CountedOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.iter().filter(|byte| **byte == b'\n').count();
        io::stdout().write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}
