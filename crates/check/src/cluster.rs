//! `cluster.json`: all that the check knows of a cluster.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;

#[derive(Deserialize)]
pub(crate) struct Cluster {
    pub origin: String,
    pub dnskey: String,
    pub replicas: Vec<Replica>,
    #[serde(default)]
    pub registrars: Vec<Registrar>,
    #[serde(default)]
    pub mirrors: Vec<Replica>,
}

/// A replica, or a mirror.
#[derive(Deserialize)]
pub(crate) struct Replica {
    #[serde(alias = "site")]
    pub id: u8,
    host: String,
    dns_port: u16,
    pub pid_file: Option<PathBuf>,
    pub data_dir: Option<PathBuf>,
}

#[derive(Deserialize)]
pub(crate) struct Registrar {
    pub sig0_private_key_file: PathBuf,
}

impl Cluster {
    pub fn read(file: &Path) -> Result<Self> {
        let context = || format!("cannot read {}", file.display());
        serde_json::from_slice(&fs::read(file).with_context(context)?).with_context(context)
    }
}

impl Replica {
    pub fn address(&self) -> Result<SocketAddr> {
        let found = (self.host.as_str(), self.dns_port).to_socket_addrs().ok();
        found.and_then(|mut all| all.next()).with_context(|| format!("no host {}", self.host))
    }
}

/// How many of so many sites may be faulty: f, where there are 3f+1.
pub fn tolerated(sites: usize) -> usize {
    sites.saturating_sub(1) / 3
}
