//! A mirror's folder, and its settings. It holds no zone: a mirror keeps that in memory.

use crate::{
    files,
    notes::{Note, Notes},
};
use anyhow::{Context, Result, ensure};
use ed25519_dalek::SigningKey;
use septet_ledger::{Genesis, MirrorCard, Site};
use septet_server::{Settings, outside::NamedClock};
use serde::{Deserialize, Serialize};
use std::{
    net::{IpAddr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

const HEADING: &str = "\
# The settings of this mirror. docs/mirrors.md explains them, and the tables under [dns] are those of
# site.toml. A change takes effect when `septet mirror run` is started again.

format = 1
";

/// The content of mirror.toml.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorConfig {
    /// Checked before the rest is read.
    #[serde(skip_serializing)]
    pub format: Option<u32>,
    /// The default of its NSID.
    pub name: String,
    /// The site for which it answers.
    pub site: Site,
    /// The `listen` under `[mirrors]` in that site's site.toml.
    pub replica: SocketAddr,
    /// Where it takes queries, over UDP and TCP.
    pub dns_listen: Vec<SocketAddr>,
    /// Where it serves its status, metrics and health.
    pub http_listen: SocketAddr,
    /// Query threads for each DNS address. Unless set, one for each core.
    pub workers: Option<NonZeroUsize>,
    /// The most memory that one process may take, in megabytes. Unless set, three quarters of the machine's.
    pub memory_mb: Option<NonZeroU32>,
    /// The memory for the past from which secondaries get an IXFR, in megabytes. Unless set, 1,500 if
    /// any secondary is configured.
    pub ixfr_mb: Option<u32>,
    /// As in site.toml. A mirror with no outside clock asks its replica about each batch of queries.
    pub timekeeper: Option<NamedClock>,
    /// As in site.toml.
    pub never_paused: Option<bool>,
    /// NSID, cookies, the rate limit and secondaries.
    #[serde(default, skip_serializing_if = "Settings::is_default")]
    pub dns: Settings,
}

/// The first line of a mirror's input. It reads no file.
#[derive(Clone, Serialize, Deserialize)]
pub struct MirrorHandout {
    /// From mirror.toml.
    pub config: MirrorConfig,
    /// From genesis.json.
    pub genesis: Genesis,
    /// The secret half of the key that its site admits.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// The encoding of the latest [roster](septet_ledger::RosterProof) that an earlier process has seen.
    #[serde(with = "hex")]
    pub roster: Vec<u8>,
    /// An earlier process has reported that.
    #[serde(default)]
    pub has_missed_a_pause: bool,
    /// The latest that the machine's boot has been dated while the warden ran.
    #[serde(default)]
    pub booted_ms: u64,
    /// The descriptor of the pipe from its predecessor, if it has one.
    pub inheritance: Option<i32>,
    /// That of the pipe to its successor.
    pub bequest: Option<i32>,
}

/// The paths in a mirror's folder.
#[derive(Clone, Debug)]
pub struct MirrorFolder(pub PathBuf);

impl MirrorFolder {
    /// Its settings. They are written last, so a folder that has them is complete.
    pub fn config_file(&self) -> PathBuf {
        self.0.join("mirror.toml")
    }

    /// Names the process that now answers queries.
    pub fn pid_file(&self) -> PathBuf {
        self.0.join("mirror.pid")
    }

    /// Its log.
    pub fn log_file(&self) -> PathBuf {
        self.0.join("mirror.log")
    }

    pub(crate) fn roster_file(&self) -> PathBuf {
        self.0.join("roster")
    }

    pub(crate) fn missed_pause(&self, notes: &Notes) -> Note {
        notes.at(self.0.join("missed-pause"))
    }

    fn genesis_file(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    fn key_file(&self) -> PathBuf {
        self.0.join("mirror.key")
    }

    /// Makes the folder, with a new key.
    pub fn create(&self, genesis: &Genesis, config: &MirrorConfig) -> Result<()> {
        config.check(&self.config_file(), genesis)?;
        files::create_private_dir(&self.0)?;
        files::write_json(&self.genesis_file(), genesis)?;
        files::write_secret(&self.key_file(), hex::encode(rand::random::<[u8; 32]>()).as_bytes())?;
        self.save(config)
    }

    /// Replaces its settings.
    pub fn save(&self, config: &MirrorConfig) -> Result<()> {
        let text = HEADING.to_owned() + &toml::to_string(config)?;
        files::write_secret(&self.config_file(), text.as_bytes())
    }

    /// Reads all its files, and fails if any is bad. Only the roster may be missing or damaged.
    pub fn load(&self) -> Result<MirrorHandout> {
        let (path, name) = (self.config_file(), self.0.display());
        ensure!(files::exists(&path)?, "{name} holds no mirror: run `septet mirror init`");
        let config = MirrorConfig { format: None, ..files::read_toml(&path)? };
        let genesis = files::read_genesis(&self.genesis_file())?;
        config.check(&path, &genesis)?;
        let key = hex::FromHex::from_hex(files::read(&self.key_file())?.trim());
        Ok(MirrorHandout {
            config,
            genesis,
            key: key.with_context(|| format!("{} is damaged", self.key_file().display()))?,
            roster: std::fs::read(self.roster_file()).unwrap_or_default(),
            has_missed_a_pause: self.missed_pause(&Notes::default()).read().may_be_present(),
            booted_ms: 0,
            inheritance: None,
            bequest: None,
        })
    }
}

impl MirrorConfig {
    /// Those by which it rules out a pause. A mirror is part of a trial only if it calls and answers on loopback.
    pub fn clock(&self, genesis: &Genesis) -> crate::ClockSettings {
        let mut addresses = self.dns_listen.iter().chain([&self.replica, &self.http_listen]);
        crate::ClockSettings {
            timekeeper: self.timekeeper,
            never_paused: self.never_paused,
            is_trial: addresses.all(|it| crate::trial::is_trial(&genesis.sites, it.ip())),
            has_missed_a_pause: false,
        }
    }

    fn check(&self, path: &Path, genesis: &Genesis) -> Result<()> {
        let checked = || {
            ensure!(!self.dns_listen.is_empty(), "dns_listen is empty");
            MirrorCard::check_name(&self.name).map_err(anyhow::Error::msg)?;
            self.clock(genesis).check()?;
            Ok(self.dns.check()?)
        };
        checked().with_context(|| path.display().to_string())
    }
}

impl MirrorHandout {
    /// What its site must admit, if it calls from `host`.
    pub fn card(&self, host: IpAddr) -> MirrorCard {
        let key = SigningKey::from_bytes(&self.key).verifying_key().to_bytes();
        MirrorCard { name: self.config.name.clone(), host, key }
    }
}

/// The `[mirrors]` table of site.toml.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mirrors {
    /// Where replicas take their calls: on this TCP port and the next, in turn.
    pub listen: SocketAddr,
    /// Those that get the zone, and replies to their asks.
    #[serde(default)]
    pub admit: Vec<MirrorCard>,
}

impl Mirrors {
    pub(crate) fn check(&self) -> Result<()> {
        let has_two_ports = (1..u16::MAX).contains(&self.listen.port());
        ensure!(has_two_ports, "in [mirrors]: listen needs a port from 1 to 65534");
        let most = MirrorCard::MAX_PER_SITE;
        ensure!(self.admit.len() <= most.into(), "in [mirrors]: a site admits at most {most}");
        for (at, card) in self.admit.iter().enumerate() {
            MirrorCard::check_name(&card.name).map_err(anyhow::Error::msg)?;
            let is_new =
                self.admit[..at].iter().all(|it| it.name != card.name && it.key != card.key);
            ensure!(is_new, "in [mirrors]: {} has the name or the key of another", card.name);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::ClockWay;

    #[test]
    fn a_mirror_beside_its_replica_is_in_a_trial_only_if_all_sites_are_on_loopback() {
        let mut genesis = septet_ledger::testing::Log::new(1, 1).cluster.genesis.clone();
        let least = "name = 'm'\nsite = 1\ndns_listen = ['[::1]:1']\nhttp_listen = '[::1]:2'\n";
        let config =
            |more: &str| toml::from_str::<MirrorConfig>(&format!("{least}{more}")).unwrap();
        let [beside, apart] = ["replica = '127.0.0.1:5330'", "replica = '192.0.2.1:5330'"];
        let own_clock = config(&format!("{beside}\ntimekeeper = '127.0.0.1'"));
        let is_unguarded = |more, genesis: &Genesis| {
            config(more).clock(genesis).test().0.way == ClockWay::NeverPaused
        };
        genesis.sites.iter_mut().for_each(|card| card.host = [127, 0, 0, card.id].into());
        assert!(is_unguarded(beside, &genesis) && !is_unguarded(apart, &genesis));
        assert!(own_clock.check("mirror.toml".as_ref(), &genesis).is_ok());
        // Bug 2221. Its cluster may have moved since it was founded.
        for address in ["192.0.2.1:53", "[::]:53"] {
            let mut public = config(beside);
            public.dns_listen.push(address.parse().unwrap());
            assert_ne!(public.clock(&genesis).test().0.way, ClockWay::NeverPaused);
        }
        genesis.sites[6].host = [192, 0, 2, 7].into();
        assert!(!is_unguarded(beside, &genesis));
        assert!(own_clock.check("mirror.toml".as_ref(), &genesis).is_err());
    }
}
