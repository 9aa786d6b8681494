//! All that a replica needs of its site's folder. The warden reads it and hands it over, so a file
//! that is misspelt, damaged or unreadable never keeps a replica from starting.

use crate::{Config, Folder, SiteKey, files};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Cluster, Genesis, Level, Protocol, SiteCard, rescue::Predecessors};
use septet_zone::ZoneKey;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use sha2::{Digest, Sha256};
use std::io::BufRead;

/// The first line of a replica's input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handout {
    /// From site.toml.
    pub config: Config,
    /// From genesis.json.
    pub genesis: Genesis,
    /// The zone's public key, once the site has learned it.
    pub zone_key: Option<[u8; 32]>,
    /// The cards that have taken the place of those in the genesis.
    pub replaced: Vec<SiteCard>,
    /// The highest level that the last pinned executable to have worked knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pinned_max_level: Option<Level>,
    /// From predecessors.json, which only a re-founded site has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessors: Option<Predecessors>,
}

/// A handout on its way to a replica.
///
/// Rule: a warden and its replica speak the same protocol. Otherwise the replica ends before it has
/// touched a file or a peer. One of release 0.2.0 or earlier does too, since it cannot read this.
#[derive(Serialize, Deserialize)]
struct Envelope<H> {
    #[serde(default)]
    protocol: Protocol,
    handout: Option<H>,
}

impl Handout {
    /// Reads the files of the site in `folder`, and fails if any is bad.
    pub fn load(folder: &Folder) -> Result<Self> {
        let (config, genesis) = (Config::load(folder)?, folder.genesis()?);
        let (zone_key, replaced) =
            (folder.zone_key()?.map(|key| key.0), folder.replaced(&genesis)?);
        Ok(Self {
            config,
            genesis,
            zone_key,
            replaced,
            pinned_max_level: None,
            predecessors: folder.predecessors(),
        })
    }

    /// Reads what [`Self::line`] gave.
    pub fn receive(mut input: impl BufRead) -> Result<Self> {
        let mut line = String::new();
        input.read_line(&mut line).context("cannot hear the warden")?;
        let unreadable = "a replica must be started by a warden of its release";
        let Envelope::<IgnoredAny> { protocol, .. } =
            serde_json::from_str(&line).context(unreadable)?;
        ensure!(
            protocol == Protocol::SPOKEN,
            "this release cannot run under a warden of another protocol: remove the `binary` line from \
             site.toml, install the new program, and restart the sites as docs/upgrading.md says"
        );
        serde_json::from_str::<Envelope<Self>>(&line)
            .context(unreadable)?
            .handout
            .context(unreadable)
    }

    /// Its encoding for a replica.
    pub fn line(&self) -> String {
        json_line(&Envelope { protocol: Protocol::SPOKEN, handout: Some(self) })
    }

    /// The cluster, with the zone key pinned if the site knows it.
    pub fn cluster(&self) -> Result<Cluster> {
        let cluster = Cluster::new(self.genesis.clone())?;
        self.zone_key.into_iter().for_each(|key| cluster.pin(ZoneKey(key)));
        Ok(cluster)
    }

    /// This site's card.
    pub(crate) fn card(&self) -> Option<&SiteCard> {
        self.cards().find(|card| card.id == self.config.id)
    }

    /// Every site's card.
    pub fn cards(&self) -> impl Iterator<Item = &SiteCard> {
        let newer = |old: &SiteCard| self.replaced.iter().find(|new| new.id == old.id);
        self.genesis.sites.iter().map(move |card| newer(card).unwrap_or(card))
    }

    /// The TCP ports on which `incarnation` listens for the other sites.
    pub fn peer_ports(&self, incarnation: u64) -> Vec<u16> {
        let of =
            |card: &SiteCard| [card.link_address(incarnation), card.transfer_address(incarnation)];
        self.card().into_iter().flat_map(of).map(|address| address.port()).collect()
    }

    /// Reads the site key. Its public half on the site's card serves as its checksum.
    pub(crate) fn site_key(&self, folder: &Folder) -> Result<SiteKey> {
        let key = SiteKey::load(folder)?;
        ensure!(
            self.card().is_some_and(|card| card.site_key == key.public()),
            "{} does not name this site's key as that of site {}: is {} damaged or another \
             cluster's, or has the site been replaced?",
            folder.genesis_file().display(),
            self.config.id,
            key.file().display(),
        );
        Ok(key)
    }

    /// What a replica of the site last worked with, if one ever has.
    pub(crate) fn last_good(folder: &Folder) -> Result<Option<Self>> {
        let path = folder.last_good_file();
        let read = || {
            let text = files::read(&path)?;
            let sound = text.split_once('\n').filter(|(sum, line)| *sum == checksum(line));
            let handout = sound.and_then(|(_, line)| serde_json::from_str(line).ok());
            handout.with_context(|| format!("{} is damaged", path.display()))
        };
        files::exists(&path)?.then(read).transpose()
    }

    pub(crate) fn save_as_last_good(&self, folder: &Folder) -> Result<()> {
        let line = json_line(self);
        let text = format!("{}\n{line}", checksum(&line));
        files::write_secret(&folder.last_good_file(), text.as_bytes())
    }
}

fn json_line(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("no map here has odd keys") + "\n"
}

/// The SHA-256 of `text`, in hexadecimal.
pub(crate) fn checksum(text: &str) -> String {
    hex::encode(Sha256::digest(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_refuses_a_warden_of_another_protocol_and_gives_the_step() {
        let of_9c93cd50 = r#"{"config":{},"genesis":{}}"#;
        let of_0_2_0 = r#"{"warden_max_level":8,"handout":{"config":{}}}"#;
        let later = r#"{"protocol":{"oldest":11,"newest":11},"handout":[]}"#;
        for line in [of_9c93cd50, of_0_2_0, later] {
            let refusal = Handout::receive(line.as_bytes()).unwrap_err().to_string();
            assert!(refusal.contains("restart the sites as docs/upgrading.md says"), "{refusal}");
        }
    }
}
