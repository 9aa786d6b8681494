//! All that a replica needs of its site's folder. The warden reads it and hands it over, so a file
//! that is misspelt, damaged or unreadable never keeps a replica from starting.

use crate::{Config, Folder, SiteKey, files};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Cluster, Genesis, Level, SiteCard, rescue::Predecessors};
use septet_zone::ZoneKey;
use serde::{Deserialize, Serialize};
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
/// Commit 9c93cd50 sends it bare. So its warden cannot start a later replica, nor a later warden
/// its replica: the process ends before it has touched a file or a peer.
#[derive(Serialize, Deserialize)]
struct Envelope<H> {
    /// The highest level that the warden knows, by which a later replica can tell its age.
    warden_max_level: Level,
    handout: H,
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
        ensure!(
            !line.starts_with(r#"{"config":"#),
            "this release cannot run under a warden of commit 9c93cd50: remove the pin, and upgrade \
             the wardens as docs/upgrading.md says"
        );
        let envelope = serde_json::from_str::<Envelope<Self>>(&line);
        Ok(envelope.context("a replica must be started by a warden of its release")?.handout)
    }

    /// Its encoding for a replica.
    pub fn line(&self) -> String {
        json_line(&Envelope { warden_max_level: Level::NEWEST, handout: self })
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
        path.exists().then(read).transpose()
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
