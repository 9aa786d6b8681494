//! `septet-lab up`: the same cluster as `septet up`, whose replicas have the lab's [`Conduct`].

use crate::delay;
use anyhow::Result;
use septet_ledger::{Genesis, Settings, Site};
use septet_replica::Conduct;
use std::{net::SocketAddr, sync::Arc, time::Duration};

/// Those of `septet up`, and the lab's.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    up: septet::up::Options,
    /// Delay between any two sites, one way. A new cluster's --site-delay is raised to it, unless
    /// that is given too
    #[arg(long, value_name = "ONE_WAY", default_value_t = 0)]
    delay_ms: u32,
}

/// Runs a cluster until SIGINT or SIGTERM.
pub fn run(Options { mut up, delay_ms }: Options) -> Result<()> {
    let delay = Duration::from_millis(delay_ms.into());
    if delay_ms > Settings::default().site_delay_ms && !up.dir.join("genesis.json").exists() {
        up.timing.site_delay.get_or_insert(delay);
    }
    septet::up::run(up, &|genesis, site| match delay_ms {
        0 => Ok(Vec::new()),
        _ => hold_back(genesis, site, delay),
    })
}

/// Starts the proxies for all that `site` may dial. Returns the arguments that make it use them.
fn hold_back(genesis: &Genesis, site: Site, delay: Duration) -> Result<Vec<String>> {
    for peer in &genesis.sites {
        // A site's own incarnations are on one machine.
        let delay = if peer.id == site { Duration::ZERO } else { delay };
        for incarnation in [1, 2] {
            delay::carry(site, peer.link_address(incarnation), delay)?;
            delay::carry(site, peer.transfer_address(incarnation), delay)?;
        }
    }
    Ok(vec!["--detour".into(), site.to_string()])
}

/// What `septet-lab up` tells a replica, through its warden.
#[derive(clap::Args)]
pub struct ReplicaOptions {
    #[command(flatten)]
    replica: septet::replica::Options,
    /// Dial through the proxies of this site
    #[arg(long, value_name = "SITE")]
    detour: Option<Site>,
}

/// Runs a replica until its warden is gone.
pub fn run_replica(ReplicaOptions { replica, detour }: ReplicaOptions) -> Result<()> {
    septet::replica::run(replica, Arc::new(LabConduct { detour }))
}

struct LabConduct {
    detour: Option<Site>,
}

impl Conduct for LabConduct {
    fn route(&self, to: SocketAddr) -> SocketAddr {
        self.detour.map_or(to, |site| delay::detour(site, to))
    }
}
