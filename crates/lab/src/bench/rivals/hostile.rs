//! A registrar that stays within every limit on an update, and costs the cluster all that it can.

use super::{Deeds, Orders, registrars::Attempts};
use crate::bench::client;
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_client::Cluster;
use septet_ledger::{
    MAX_UPDATE_LIFETIME_S,
    update::limits::{MAX_GLUE, MAX_LABELS, MAX_NAMES, MAX_NS, REWRITE_BYTES_PER_MS},
};
use serde::Serialize;
use std::time::Duration;

/// The size of a prerequisite that is there only as padding.
const PADDING_BYTES: usize = 73;
/// As many as one update may change.
const FAT_DELEGATIONS: usize = MAX_NAMES;
/// They are made slowly enough for none to be refused.
const FAT_GAP: Duration = Duration::from_millis(20_000 / REWRITE_BYTES_PER_MS);
/// So many delegations with a DS fit into one update.
const WIDE_NAMES: usize = 192;

/// What the hostile registrar sends.
#[derive(clap::ValueEnum, BorshSerialize, BorshDeserialize, Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Updates of 16 kB that change nothing, to fill the memory for waiting updates
    Padded,
    /// The same of 6.5 kB
    Heavy,
    /// Makes delegations of 17 kB, and then has 256 of them rewritten with each small update
    Fat,
    /// Updates that are refused, and whose outcomes must be remembered for a day
    LongLived,
    /// Makes delegations of 17 kB, and then has one of them rewritten with each small update
    FatSingly,
    /// Updates that each create 192 delegations with a DS, for the most signatures
    Wide,
    /// Updates of 700 bytes that each create 240 names, by way of two very deep delegations
    Deep,
    /// Updates whose prerequisites have the most labels that may be looked up
    Lookups,
}

impl Kind {
    pub(super) async fn run(self, orders: &Orders, cluster: &Cluster) -> Result<Deeds> {
        let origin = cluster.origin.fmt_with_dot().to_string();
        let usual = match self {
            Self::Fat | Self::Wide | Self::Deep => 16,
            _ => 3_000,
        };
        let in_flight = orders.options.hostile_in_flight.unwrap_or(usual) as usize;
        let mut attempts = Attempts::new(orders, cluster)?;
        match self {
            Self::Fat | Self::FatSingly => make_fat(orders, cluster, &origin).await?,
            Self::LongLived => attempts.lifetime = Duration::from_secs(MAX_UPDATE_LIFETIME_S - 600),
            _ => {}
        }
        let clock = client::await_start()?;
        for number in (0..).take_while(|_| clock.now_ns() < orders.span_ns) {
            attempts.send(&self.script(number, &origin))?;
            attempts.settle(in_flight).await?;
        }
        attempts.end(clock).await
    }

    /// The lines of its update with this `number`.
    fn script(self, number: usize, origin: &str) -> String {
        let padding = |bytes: usize| {
            let line = |line| format!("prereq nxdomain {number:030}{line:030}.{origin}\n");
            (0..bytes / PADDING_BYTES).map(line).collect()
        };
        // A new TTL for one address makes the whole leaf be written again.
        let touch = |name| format!("update add fat{name}.{origin} {number} A 192.0.2.1\n");
        let create = |name: String| format!("update add {name}.{origin} 60 NS x.\n");
        match self {
            Self::Padded => padding(16_000),
            Self::Heavy => padding(6_500),
            Self::Fat => (0..FAT_DELEGATIONS).map(touch).collect(),
            Self::FatSingly => touch(number % FAT_DELEGATIONS),
            Self::Wide => String::from_iter((0..WIDE_NAMES).map(|k| {
                let (name, digest) = (format!("w{number}-{k}"), "ab".repeat(20));
                create(name.clone())
                    + &format!("update add {name}.{origin} 60 DS 1 15 1 {digest}\n")
            })),
            Self::Deep => {
                let below = "a.".repeat((243 - origin.len()) / 2);
                ["x", "y"].map(|side| create(format!("{below}{side}{number}"))).concat()
            }
            Self::Lookups => {
                let below = format!("{}l{number}.{origin}", "a.".repeat(100));
                let line = |k| format!("prereq nxdomain {k}.{below}\n");
                create(format!("{}l{number}", "a.".repeat(100)))
                    + &String::from_iter((0..MAX_LABELS / 110).map(line))
            }
            Self::LongLived => format!("prereq yxdomain absent{number}.{origin}\n"),
        }
    }
}

/// Registers the fat delegations, before the load starts.
async fn make_fat(orders: &Orders, cluster: &Cluster, origin: &str) -> Result<()> {
    let mut attempts = Attempts::new(orders, cluster)?;
    for number in 0..FAT_DELEGATIONS {
        attempts.send(&fat_delegation(number, origin))?;
        tokio::time::sleep(FAT_GAP).await;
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
