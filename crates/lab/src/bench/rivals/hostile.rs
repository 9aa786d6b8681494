//! A registrar that stays within every limit on an update, and costs the cluster all that it can.

use super::{Deeds, Orders, registrars::Attempts};
use crate::bench::client;
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_client::Cluster;
use septet_ledger::{
    MAX_UPDATE_LIFETIME_S,
    update::limits::{MAX_GLUE, MAX_NAMES, MAX_NS},
};
use serde::Serialize;
use std::time::Duration;

/// The size of a prerequisite that is there only as padding.
const PADDING_BYTES: usize = 73;
/// The fat delegations, in groups of as many as one update may change.
const MAX_FAT_GROUPS: usize = 8;
/// How many fat delegations are being made at once.
const MAKING_IN_FLIGHT: usize = 32;

/// What the hostile registrar sends.
#[derive(clap::ValueEnum, BorshSerialize, BorshDeserialize, Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Updates of 16 kB that change nothing, to fill the memory for waiting updates
    Padded,
    /// The same of 6.5 kB, each of which takes a whole block while the signers are behind
    Heavy,
    /// Makes delegations of 17 kB, and then has 256 of them rewritten with each small update
    Fat,
    /// Updates that are refused, and whose outcomes must be remembered for a day
    LongLived,
}

impl Kind {
    pub(super) async fn run(self, orders: &Orders, cluster: &Cluster) -> Result<Deeds> {
        let origin = cluster.origin.fmt_with_dot().to_string();
        let usual = if matches!(self, Self::Fat) { 16 } else { 3_000 };
        let in_flight = orders.options.hostile_in_flight.unwrap_or(usual) as usize;
        let fat_groups = in_flight.div_ceil(2).min(MAX_FAT_GROUPS);
        let mut attempts = Attempts::new(orders, cluster)?;
        match self {
            Self::Fat => make_fat(orders, cluster, fat_groups * MAX_NAMES, &origin).await?,
            Self::LongLived => attempts.lifetime = Duration::from_secs(MAX_UPDATE_LIFETIME_S - 600),
            Self::Padded | Self::Heavy => {}
        }
        let clock = client::await_start()?;
        for number in (0..).take_while(|_| clock.now_ns() < orders.span_ns) {
            attempts.send(&self.script(number, fat_groups, &origin))?;
            attempts.settle(in_flight).await?;
        }
        attempts.end(clock).await
    }

    /// The lines of its update with this `number`.
    fn script(self, number: usize, fat_groups: usize, origin: &str) -> String {
        let padding = |bytes: usize| {
            let line = |line| format!("prereq nxdomain {number:030}{line:030}.{origin}\n");
            (0..bytes / PADDING_BYTES).map(line).collect()
        };
        match self {
            Self::Padded => padding(16_000),
            Self::Heavy => padding(6_500),
            // A new TTL for one address makes the whole leaf be written again.
            Self::Fat => {
                let first = number % fat_groups * MAX_NAMES;
                let line = |name| format!("update add fat{name}.{origin} {number} A 192.0.2.1\n");
                (first..first + MAX_NAMES).map(line).collect()
            }
            Self::LongLived => format!("prereq yxdomain absent{number}.{origin}\n"),
        }
    }
}

/// Registers the fat delegations, before the load starts.
async fn make_fat(orders: &Orders, cluster: &Cluster, count: usize, origin: &str) -> Result<()> {
    let mut attempts = Attempts::new(orders, cluster)?;
    for number in 0..count {
        attempts.send(&fat_delegation(number, origin))?;
        attempts.settle(MAKING_IN_FLIGHT).await?;
    }
    attempts.settle(0).await
}

/// As many records as a delegation may have but one, with names that compress well in an update.
fn fat_delegation(number: usize, origin: &str) -> String {
    let cut = format!("fat{number}.{origin}");
    let long = format!("{0}.{0}.{0}.{1}.{cut}", "x".repeat(63), "y".repeat(36));
    let servers = (0..MAX_NS).map(|n| format!("update add {cut} 60 NS n{n}.{long}\n"));
    let glue = (1..MAX_GLUE).map(|n| format!("update add n0.{long} 60 AAAA 2001:db8::{n}\n"));
    servers.chain(glue).collect()
}
