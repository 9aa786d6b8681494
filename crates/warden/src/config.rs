//! site.toml: the settings that concern one machine alone.

use crate::{ClockSettings, Folder, Handout, Mirrors, files};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Site, SiteCard};
use septet_server::Settings;
use serde::{Deserialize, Serialize};
use std::{
    net::{IpAddr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

/// Every setting, commented out, with what it is for.
const TEMPLATE: &str = include_str!("site.toml");

/// The content of site.toml.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Checked before the rest is read.
    #[serde(skip_serializing)]
    pub format: Option<u32>,
    /// The site's number.
    pub id: Site,
    /// Where it takes queries and updates, over UDP and TCP.
    pub dns_listen: Vec<SocketAddr>,
    /// Something leads clients from the port on the site's card to another in `dns_listen`.
    #[serde(default)]
    pub dns_redirected: bool,
    /// Where it serves its status and the export.
    pub http_listen: SocketAddr,
    /// Where it takes links from its peers, on the ports of its card.
    pub peer_listen: IpAddr,
    /// Query threads for each DNS address. Unless set, half of the cores.
    pub workers: Option<NonZeroUsize>,
    /// Who may export the zone, besides loopback and the other sites.
    #[serde(default)]
    pub export_to: Vec<IpAddr>,
    /// Serve marked answers also with too few sites in reach to know of an outage, and show a
    /// serial that is in doubt.
    #[serde(default)]
    pub serve_stale: bool,
    /// An NTP server on another machine nearby, or the host, by whose clock the site rules out that it was paused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timekeeper: Option<septet_server::outside::NamedClock>,
    /// The administrator's word that nothing ever stops this machine together with its clocks. With
    /// false, the site counts on no clock but a timekeeper.
    ///
    /// True saves a virtual machine without an outside clock a round trip to the peers for each answer.
    /// It is off because a paused machine would give stale answers. Turn it on only for a physical
    /// machine that is not recognized as one (journal/outside-clock.md).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub never_paused: Option<bool>,
    /// The administrator's consent to run beyond loopback on a kernel without Landlock or seccomp.
    ///
    /// It is off because an intruder there outlasts every recovery (journal/bug-759-no-sandbox.md).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allow_no_sandbox: Option<bool>,
    /// The folder of the site's [witness](crate::witness). A relative path starts at the site's folder.
    ///
    /// With one, a restored disk is found out without any peer, and three survivors serve after a
    /// reboot. It has no default, because only the administrator knows what the machine's snapshots
    /// leave out. Every real site should set it (journal/witness.md).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub witness: Option<PathBuf>,
    /// The administrator has chosen to run the site without one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_witness: bool,
    /// The most that a replica sends and receives in transfers of the zone, in megabytes a second.
    pub transfer_mb_per_s: Option<NonZeroU32>,
    /// The most memory that one replica may take, in megabytes. Unless set, the machine's less a
    /// quarter or 2 GiB, whichever is less, or all of it under `stop_first`.
    pub memory_mb: Option<NonZeroU32>,
    /// For a machine without the memory for two replicas: a recovery ends the old one first, and
    /// the site counts as one of the faults until the new one is in force.
    #[serde(default)]
    pub stop_first: bool,
    /// What replicas are started from. Unless set, the warden's own executable.
    pub binary: Option<Pin>,
    /// NSID, cookies, the rate limit and secondaries.
    #[serde(default, skip_serializing_if = "Settings::is_default")]
    pub dns: Settings,
    /// The machines that answer queries for the site, besides its replica.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mirrors: Option<Mirrors>,
}

/// An executable, and what it must be. It is read again at each recovery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    /// Where it is.
    pub path: PathBuf,
    /// As `sha256sum` prints it.
    pub sha256: String,
}

impl Config {
    /// Reads the settings of the site in `folder`.
    pub fn load(folder: &Folder) -> Result<Self> {
        Self::read(&folder.config_file())
    }

    /// Reads a site.toml that may lie anywhere.
    pub fn read(path: &Path) -> Result<Self> {
        let config = Self { format: None, ..files::read_toml(path)? };
        ensure!(!config.dns_listen.is_empty(), "{}: dns_listen is empty", path.display());
        config.dns.check().with_context(|| path.display().to_string())?;
        let mirrors = config.mirrors.iter().try_for_each(Mirrors::check);
        mirrors.with_context(|| path.display().to_string())?;
        Ok(config)
    }

    /// As [`Self::load`], but a bad file gives way to the last settings that worked, if any did.
    pub fn load_or_last_good(folder: &Folder) -> Result<Self> {
        match Self::last_good(folder) {
            Some(good) => {
                Ok(Self::load(folder).ok().filter(|config| config.id == good.id).unwrap_or(good))
            }
            None => Self::load(folder),
        }
    }

    /// The last settings with which a replica of the site in `folder` worked, if one ever has.
    pub fn last_good(folder: &Folder) -> Option<Self> {
        Some(Handout::last_good(folder).ok()??.config)
    }

    /// Fails on addresses that the warden of the site in `folder` would set aside.
    pub fn check_addresses(&self, folder: &Folder) -> Result<()> {
        let good = Handout::last_good(folder).unwrap_or_default();
        crate::check::check_own_addresses(self, good.as_ref().map(|good| &good.config))?;
        crate::check::check_addresses(self, good.as_ref().and_then(Handout::card))
    }

    /// Whether the site is part of a trial on one machine, with these `sites` in its genesis file.
    pub fn is_trial(&self, sites: &[SiteCard]) -> bool {
        crate::trial::is_trial(sites, self.peer_listen)
    }

    /// Whether this machine may stand still with its clocks while others of the `sites` run. Sites on
    /// loopback share one kernel, and so stop together.
    pub fn may_be_paused(&self, sites: &[SiteCard]) -> bool {
        self.timekeeper.is_some() || !self.never_paused.unwrap_or_else(|| self.is_trial(sites))
    }

    /// Those of the site in `folder`, which is one of `sites`.
    pub fn clock(&self, folder: &Folder, sites: &[SiteCard]) -> ClockSettings {
        ClockSettings {
            timekeeper: self.timekeeper,
            never_paused: self.never_paused,
            is_trial: self.is_trial(sites),
            has_missed_a_pause: folder.missed_pause().read().may_be_present(),
        }
    }

    /// Replaces the settings of the site in `folder`.
    pub fn save(&self, folder: &Folder) -> Result<()> {
        let (path, text) = (folder.config_file(), self.text()?);
        if self.holds_secrets() {
            return files::write_secret(&path, text.as_bytes());
        }
        files::write(&path, text)
    }

    pub(crate) fn holds_secrets(&self) -> bool {
        self.dns.cookie_secret.is_some() || !self.dns.secondaries.keys.is_empty()
    }

    /// The template, with the settings in their places, and those of `[dns]` at the end.
    fn text(&self) -> Result<String> {
        let mut settings = toml::Table::try_from(self)?;
        let mut text = String::new();
        for line in TEMPLATE.lines() {
            let key = line.strip_prefix('#').and_then(|line| Some(line.split_once(" = ")?.0));
            text += &match key.and_then(|key| Some((key, settings.remove(key)?))) {
                Some((key, value)) => format!("{key} = {value}\n"),
                None => format!("{line}\n"),
            };
        }
        Ok(text + &toml::to_string(&settings)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_may_be_paused_unless_all_sites_are_on_it_or_its_administrator_denies_that() {
        let mut sites = septet_ledger::testing::Log::new(1, 1).cluster.genesis.sites.clone();
        let least = "id = 1\ndns_listen = []\nhttp_listen = '[::1]:1'\npeer_listen = '::1'\n";
        let named = "never_paused = true\ntimekeeper = '192.0.2.9:123'";
        let configs = ["", "never_paused = true", "never_paused = false", named]
            .map(|line| toml::from_str::<Config>(&format!("{least}{line}")).unwrap());
        let judge = |sites: &[SiteCard]| configs.each_ref().map(|it| it.may_be_paused(sites));
        sites.iter_mut().for_each(|card| card.host = [127, 0, 0, card.id].into());
        assert_eq!(judge(&sites), [false, false, true, true]);
        let moved = Config { peer_listen: [192, 0, 2, 1].into(), ..configs[0].clone() };
        assert!(moved.may_be_paused(&sites), "it has left the machine of its founding");
        sites[6].host = [192, 0, 2, 7].into();
        assert_eq!(judge(&sites), [true, false, true, true]);
    }

    #[test]
    fn every_example_in_the_template_is_valid_and_survives_saving() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        let uncommented = TEMPLATE.replace("\n# ", "\n## ").replace("\n#", "\n");
        files::write(&folder.config_file(), uncommented).unwrap();
        let config = Config::load(&folder).unwrap();
        assert!(config.binary.is_some() && config.workers.is_some() && config.holds_secrets());
        config.save(&folder).unwrap();
        assert_eq!(Config::load(&folder).unwrap(), config);
    }
}
