//! Gathers what is left of a re-founded cluster that is lost too, for the next founding.
//!
//! Rule: no founding is proposed or dealt that starts behind a version which a site in reach or a
//! given folder holds. The proposer and each dealer look for themselves, and keep the newest that
//! they have found in `rescue/salvage`.

use super::{
    bundle, safety,
    survivor::Survivor,
    testimony::{Evidence, TESTIMONY, Testimony},
};
use crate::{process::note, roster};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_ledger::{
    Block, Cluster, Site, SiteCard, State, Status, Summary, Version, rescue::Estate,
};
use septet_warden::{Folder, files, tether};
use septet_zone::{Trie, trie::Hash};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

const SALVAGE: &str = "salvage";

/// Where to look for a lost successor, besides the sites that this one has dealt to.
#[derive(Debug, clap::Args)]
pub struct Sources {
    /// What is left of an earlier founding: a site's folder, its genesis file, a testimony, or
    /// another survivor's rescue/salvage
    #[arg(long, value_name = "PATH")]
    from: Vec<PathBuf>,
    /// Give up what these sites claim to hold and do not hand over
    #[arg(long, value_name = "ID,ID", value_delimiter = ',')]
    without: Vec<Site>,
}

/// What may follow the newest sealed version: an update is acknowledged before it is sealed.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Tail {
    /// As JSON. The version's charter tells which of them is its cluster's.
    genesis_files: BTreeSet<String>,
    blocks: BTreeMap<Hash, Arc<Block>>,
    certificates: BTreeSet<Bytes>,
}

struct Search<'a> {
    survivor: &'a Survivor,
    estate: &'a Estate,
    /// That of this site's testimony.
    own_height: u64,
    /// The sites to ask.
    cards: Vec<SiteCard>,
    newest: Option<(Summary, State)>,
    tail: Tail,
}

/// The settled `estate`, with the newest data of a successor, if any is found.
pub fn gather(survivor: &Survivor, estate: &Estate, sources: &Sources) -> Result<Option<Estate>> {
    let own_height =
        survivor.testified_seal().map_or(estate.state().height(), |it| it.claim.height);
    let mut search = Search {
        survivor,
        estate,
        own_height,
        cards: Vec::new(),
        newest: None,
        tail: Tail::default(),
    };
    search.add_cards(&survivor.successors()?);
    search.add_cards(&estate.state().affairs.roster.sites);
    let kept = survivor.path(SALVAGE);
    for path in files::exists(&kept)?.then_some(&kept).into_iter().chain(&sources.from) {
        search.read(path).with_context(|| format!("cannot salvage {}", path.display()))?;
    }
    let asked = search.ask_sites(&sources.without);
    let Some((summary, sealed)) = &search.newest else { return asked.map(|()| None) };
    search.tail.blocks.retain(|_, block| block.height > sealed.height());
    bundle::write(&kept, SALVAGE, &(summary, &search.tail), sealed)?;
    survivor.set_succeeded()?;
    asked?;
    safety::check_is_down(&survivor.cluster, &sealed.affairs.roster.sites)?;

    let last = search.tail.execute(summary, sealed).unwrap_or_else(|| sealed.clone());
    let salvaged = estate.with_data_of(last);
    note(format_args!(
        "an earlier founding has served: {} has its seal at height {}, and its blocks up to height \
         {}, with serial {}",
        kept.display(),
        sealed.height(),
        salvaged.state().height(),
        salvaged.serial()
    ));
    if survivor.has_settled_more_than_it_dealt(estate)? {
        note(
            "warning: this site has since settled updates that the earlier founding lacks. They \
             are left out, so have the registrars send them again",
        );
    }
    Ok(Some(salvaged))
}

impl Tail {
    /// The state after the last certified block, if the genesis file of `sealed` is known.
    fn execute(&self, summary: &Summary, sealed: &State) -> Option<State> {
        self.genesis_files.iter().find_map(|json| {
            let cluster = Arc::new(Cluster::new(serde_json::from_str(json).ok()?).ok()?);
            let tries = [sealed.zone.clone(), sealed.books.clone()];
            let base = Version::verify(&cluster, tries, summary.seal.clone()).ok()?;
            let certificates = self.certificates.iter().cloned().collect();
            let evidence = Evidence { cluster, base, blocks: self.blocks.clone(), certificates };
            Some(evidence.settle(|_| true).0.state().clone())
        })
    }
}

impl Search<'_> {
    fn height(&self) -> u64 {
        self.newest.as_ref().map_or(self.own_height, |(_, state)| state.height())
    }

    fn add_cards<'c>(&mut self, cards: impl IntoIterator<Item = &'c SiteCard>) {
        self.cards.extend(cards.into_iter().cloned());
        self.cards.sort_by_key(|card| (card.host, card.http_port));
        self.cards.dedup_by_key(|card| (card.host, card.http_port));
    }

    fn add_version(&mut self, summary: Summary, tries: [Trie; 2]) -> Result<()> {
        let state = self.estate.successors_state(&summary, self.own_height, tries);
        let state = state.context("it holds no sealed zone of a successor of this cluster")?;
        self.add_cards(state.affairs.roster.cards());
        if state.height() > self.height() {
            self.newest = Some((summary, state));
        }
        Ok(())
    }

    fn read(&mut self, path: &Path) -> Result<()> {
        if path.is_dir() {
            self.read_folder(&Folder::open(path)?)
        } else if let Ok(((summary, tail), rest)) = bundle::open::<(Summary, Tail)>(path, SALVAGE) {
            self.tail.genesis_files.extend(tail.genesis_files);
            self.add_log(tail.blocks.into_values(), tail.certificates);
            self.add_version(summary, rest.tries()?)
        } else if let Ok((said, rest)) = bundle::open::<Testimony>(path, TESTIMONY) {
            self.add_log(said.blocks, said.certificates);
            self.add_version(said.summary, rest.tries()?)
        } else {
            let genesis = files::read_genesis(path)
                .context("it is no folder, and no sound salvage, testimony or genesis file")?;
            let is_heir = genesis.heritage.as_ref().is_some_and(|it| it.key() == self.estate.key());
            ensure!(
                is_heir && genesis.digest() != self.survivor.cluster.id,
                "it is not of a successor of this cluster"
            );
            self.add_cards(&genesis.sites);
            self.tail.genesis_files.insert(serde_json::to_string(&genesis)?);
            Ok(())
        }
    }

    fn add_log(
        &mut self,
        blocks: impl IntoIterator<Item = Arc<Block>>,
        certificates: impl IntoIterator<Item = Bytes>,
    ) {
        self.tail.blocks.extend(blocks.into_iter().map(|block| (block.digest(), block)));
        self.tail.certificates.extend(certificates);
    }

    /// As at a withdrawal, only a confined child process parses what a replica has written.
    fn read_folder(&mut self, folder: &Folder) -> Result<()> {
        self.read(&folder.genesis_file())?;
        let (_lock, copy) = (folder.lock()?, self.survivor.path("examined"));
        let mut command = tether::command(Path::new("/proc/self/exe"));
        command.args(["rescue", "examine", "--only-read", "--dir"]).arg(folder.path());
        files::write_with(&copy, |file| match command.stdout(file.try_clone()?).status()? {
            status if status.success() => Ok(()),
            _ => Err(io::Error::other("the folder could not be read")),
        })?;
        let read = self.read(&copy);
        read.and(fs::remove_file(&copy).map_err(Into::into))
    }

    /// Fetches the newest version in reach. Fails if a site claims a later one than is to be had.
    fn ask_sites(&mut self, without: &[Site]) -> Result<()> {
        let (cluster, key) = (&*self.survivor.cluster, self.estate.key());
        let dnskey = key.dnskey_text(&cluster.origin);
        let known = septet_client::Cluster { dnskey, ..roster::sites_at(cluster, &self.cards) };
        // Sites may have moved since their founding.
        if let Some(roster) = septet_client::operators::newest_roster(&known) {
            self.add_cards(roster.cards());
        }
        self.cards.retain(|card| !without.contains(&card.id));
        let sites = roster::sites_at(cluster, &self.cards);
        let reports = septet_client::status(&sites).into_iter().zip(&sites.replicas);
        let mut reports = Vec::from_iter(reports.filter_map(|(it, site)| Some((it?, site))));
        reports.sort_by_key(|(report, _)| Reverse(report.height));

        let mut failures = Vec::new();
        for (report, site) in reports {
            let (estate, height) = (self.estate, self.height());
            if report.height > height {
                match septet_client::salvage::fetch(site, |it| estate.is_succeeded_by(it, height)) {
                    Ok((summary, tries)) => self.add_version(summary, tries)?,
                    Err(error) => failures.push((report, site, error)),
                }
            }
        }
        // The height of an idle cluster rises too, so only a later serial shows a loss.
        let own = self.newest.as_ref().map_or(self.estate.serial(), |it| it.0.seal.claim.serial);
        let is_later = |it: &Status| {
            it.height > self.height().max(self.estate.state().height())
                && it.serial.is_none_or(|serial| serial.wrapping_sub(own).cast_signed() > 0)
        };
        if let Some((_, site, error)) = failures.iter().find(|it| is_later(&it.0)) {
            bail!(
                "site {id} at {} says that it holds a later version, and does not hand it over \
                 ({error}). Add this machine to its export_to, or stop it and give its folder with \
                 --from. If it lies, add --without {id}",
                site.http_address(),
                id = site.id
            );
        }
        Ok(())
    }
}
