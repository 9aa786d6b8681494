//! `cluster.json`: where a cluster's replicas are, and the key that its zone is signed with.

use crate::FileError;
use septet_ledger::Site;
use septet_zone::{Name, ZoneKey, key::DnskeyError};
use serde::{Deserialize, Serialize};
use std::{
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
};

/// A cluster, as its clients see it. Relative paths start at the file's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    /// The zone's name, in lower case.
    #[serde(with = "name_with_dot")]
    pub origin: Name,
    /// The zone's DNSKEY record. Empty until the sites have made the key.
    #[serde(default)]
    pub dnskey: String,
    /// One for each site.
    pub replicas: Vec<ReplicaEntry>,
    /// The mirrors that run on this machine. Updates and guards go only to the replicas.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<MirrorEntry>,
    /// How long a site may hold a query, which grows with the distances. A guard goes by it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub query_wait_ms: Option<u64>,
    /// The registrars whose keys are on this machine.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub registrars: Vec<RegistrarEntry>,
}

/// One site's replica. The paths are there only if it runs on this machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaEntry {
    /// The site's number.
    pub id: Site,
    /// Its address.
    pub host: IpAddr,
    /// Queries and updates.
    pub dns_port: u16,
    /// Status and export.
    pub http_port: u16,
    /// Names the process that now answers queries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pid_file: Option<PathBuf>,
    /// Its zone and journals.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    /// Its keys and summands.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub secrets_dir: Option<PathBuf>,
}

/// One mirror.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirrorEntry {
    /// The site for which it answers.
    pub site: Site,
    /// Its address.
    pub host: IpAddr,
    /// Queries.
    pub dns_port: u16,
    /// Status, metrics and health.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http_port: Option<u16>,
    /// Names the process that now answers queries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pid_file: Option<PathBuf>,
}

impl MirrorEntry {
    /// Where it takes queries.
    pub fn dns_address(&self) -> SocketAddr {
        (self.host, self.dns_port).into()
    }
}

/// One registrar.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegistrarEntry {
    /// As in the owners file.
    pub name: String,
    /// The signer's name in its SIG(0) records.
    pub sig0_name: String,
    /// For [`RegistrarKey::load`](crate::RegistrarKey::load) or `nsupdate -k`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sig0_private_key_file: Option<PathBuf>,
}

impl Cluster {
    /// Reads a cluster file. Fields that this release does not know are ignored.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let text =
            septet_server::text_file::read(path).map_err(|error| FileError::new(path, error))?;
        let json: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
        // The parser would repeat it, and it may be a PIN whose file was named by mistake.
        if json.is_number() || json.is_string() {
            return Err(FileError::new(path, "not a cluster file: it holds a single value"));
        }
        if let Some(format) = json.get("format").filter(|format| **format != 1) {
            let problem = format!("it is in format {format}: use the release that wrote it");
            return Err(FileError::new(path, problem));
        }
        let mut cluster: Self = serde_json::from_slice(&text)
            .map_err(|error| FileError::new(path, format!("not a cluster file: {error}")))?;

        // A site left out would lower f, and one listed twice would have two voices.
        cluster.replicas.sort_by_key(|replica| replica.id);
        let numbered = cluster.replicas.iter().zip(1..=10).all(|(replica, id)| replica.id == id);
        if !numbered || ![4, 7, 10].contains(&cluster.replicas.len()) {
            let problem = "it must list all 4, 7 or 10 replicas once each, with ids from 1";
            return Err(FileError::new(path, problem));
        }
        Ok(cluster)
    }

    /// f+1: the fewest sites among which one must be honest.
    pub fn threshold(&self) -> usize {
        threshold(self.replicas.len())
    }

    /// The key in [`Cluster::dnskey`].
    pub fn zone_key(&self) -> Result<ZoneKey, DnskeyError> {
        ZoneKey::from_dnskey_text(&self.dnskey)
    }
}

impl ReplicaEntry {
    /// A replica on another machine.
    pub fn remote(id: Site, host: IpAddr, dns_port: u16, http_port: u16) -> Self {
        Self { id, host, dns_port, http_port, pid_file: None, data_dir: None, secrets_dir: None }
    }

    /// Where it takes queries and updates.
    pub fn dns_address(&self) -> SocketAddr {
        (self.host, self.dns_port).into()
    }

    /// Where it gives its status and the zone.
    pub fn http_address(&self) -> SocketAddr {
        (self.host, self.http_port).into()
    }
}

/// f+1, of 3f+1 sites.
pub(crate) fn threshold(sites: usize) -> usize {
    sites.saturating_sub(1) / 3 + 1
}

pub(crate) mod name_with_dot {
    use septet_zone::Name;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(name: &Name, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&name.fmt_with_dot())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Name, D::Error> {
        String::deserialize(deserializer)?.to_ascii_lowercase().parse().map_err(Error::custom)
    }
}
