//! Gathers what is left of a re-founded cluster that is lost too, for the next founding.
//!
//! Rule: no founding is proposed or dealt that starts behind a version or a block which a site in reach or a
//! given folder holds. The proposer and each dealer look for themselves, and keep the newest that
//! they have found in `rescue/salvage`.

mod served;
mod sites;

use super::{
    bundle, safety,
    survivor::Survivor,
    testimony::{Evidence, TESTIMONY, Testimony},
};
use crate::process::note;
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_ledger::{
    Block, Cluster, Genesis, SiteCard, State, Summary, Version,
    rescue::{Estate, Recency},
};
use septet_warden::{Folder, files, tether};
use septet_zone::{Seal, Trie, trie::Hash};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

const SALVAGE: &str = "salvage";

/// Two histories, of which one began later and the other ran until later.
#[derive(Debug, thiserror::Error)]
#[error(
    "it holds serial {0} of one history, and another has serial {1}. Nothing shows which has replaced \
     the other, so find out to which the registrars last sent updates. Then leave the other out: name \
     its sites with --without, do not give it with --from, and move rescue/salvage away if that has it"
)]
struct Rivals(u32, u32);

/// Where to look for a lost successor, besides the sites that this one has dealt to.
#[derive(Debug, clap::Args)]
pub struct Sources {
    /// What is left of an earlier founding: a site's folder, its genesis file, a testimony, or
    /// another survivor's rescue/salvage
    #[arg(long, value_name = "PATH")]
    from: Vec<PathBuf>,
    /// Give up what the sites at these HTTP addresses claim to hold and do not hand over
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    without: Vec<SocketAddr>,
    /// If the earlier founding has rolled to a key that is lost with it: the tag of the survivors'
    /// key, once the parent has its DS again
    #[arg(long, value_name = "TAG")]
    parent_has_ds: Option<u16>,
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
    /// Where what a folder holds is put for a moment.
    scratch_file: PathBuf,
    estate: &'a Estate,
    /// That of this site's testimony.
    own: Recency,
    /// The sites to ask.
    cards: Vec<SiteCard>,
    newest: Option<(Summary, State)>,
    tail: Tail,
    /// The HTTP addresses of the running sites that have added to that.
    tails_from: BTreeSet<SocketAddr>,
    /// What the given folders have from a rescue of their own cluster.
    renewals: Vec<Version>,
}

/// The settled `estate`, with the newest data of a successor, if any is found.
pub fn gather(survivor: &Survivor, estate: &Estate, sources: &Sources) -> Result<Option<Estate>> {
    let mut search = Search::new(estate, survivor.testified_seal(), survivor.path("examined"));
    search.add_cards(&survivor.successors()?);
    search.add_cards(&estate.state().affairs.roster.sites);
    let kept = survivor.path(SALVAGE);
    for path in files::exists(&kept)?.then_some(&kept).into_iter().chain(&sources.from) {
        search.read(path).with_context(|| format!("cannot salvage {}", path.display()))?;
    }
    let asked = search.ask_sites(&sources.without);
    if asked.as_ref().is_err_and(|error| error.is::<Rivals>()) {
        return asked.map(|()| None);
    }
    search.add_renewals()?;
    let asked = search.check_dns_ports(&sources.without).and(asked);
    survivor.note_earlier_sites(&search.cards)?;
    let Some((summary, sealed)) = &search.newest else { return asked.map(|()| None) };
    search.tail.blocks.retain(|_, block| block.height > sealed.height());
    bundle::write(&kept, SALVAGE, &(summary, &search.tail), sealed)?;
    survivor.set_succeeded(&summary.seal)?;
    asked?;
    safety::check_is_down(&survivor.cluster, &sealed.affairs.roster.sites)?;

    let last = search.state_after(summary, sealed)?;
    let salvaged = estate.with_data_of(last.clone());
    note(format_args!(
        "an earlier founding has served: {} has its seal at height {}, and its blocks up to height \
         {}, with serial {}",
        kept.display(),
        sealed.height(),
        salvaged.state().height(),
        salvaged.revision()
    ));
    note(
        "warning: it may have saved later updates, so give every folder that is left with --from, and \
         have the registrars send their last ones again",
    );
    check_ds(&last, &salvaged, sources.parent_has_ds)?;
    if survivor.has_settled_more_than_it_dealt(estate)? {
        note(
            "warning: this site has since settled updates that the earlier founding lacks. They \
             are left out, so have the registrars send them again",
        );
    }
    Ok(Some(salvaged))
}

/// Rule: no founding goes back from a key whose DS the parent may have, until the operators say
/// that the parent has the DS of the key that will sign.
fn check_ds(last: &State, salvaged: &Estate, parent_has_ds: Option<u16>) -> Result<()> {
    let active = |state: &State| Some(state.affairs.zone_keys()?.active()?.public);
    let key = active(salvaged.state()).context("no key is active")?;
    let tag = key.id().tag;
    let mut signing = last.affairs.keys.iter().flat_map(|keys| &keys.signing);
    let is_recalled = signing.any(|it| it.stage.is_recalled());
    ensure!(
        (active(last) == Some(key) && !is_recalled) || parent_has_ds == Some(tag),
        "the earlier founding has rolled its key, and these survivors have no share of the new one. \
         The zone would be bogus. Have the parent publish this record, and then add \
         --parent-has-ds {tag}: {}",
        key.ds_text(&salvaged.cluster().origin)
    );
    Ok(())
}

impl Tail {
    /// The state after the last certified block, if the genesis file of `sealed` is known.
    fn execute(&self, summary: &Summary, sealed: &State) -> Option<Result<State>> {
        self.genesis_files.iter().find_map(|json| {
            let cluster = Arc::new(Cluster::new(serde_json::from_str(json).ok()?).ok()?);
            let tries = [sealed.zone.clone(), sealed.books.clone()];
            let base = Version::verify(&cluster, tries, summary.seal.clone()).ok()?;
            let certificates = self.certificates.iter().cloned().collect();
            let evidence = Evidence { cluster, base, blocks: self.blocks.clone(), certificates };
            Some(evidence.settle(|_| true).map(|it| it.0.state().clone()))
        })
    }
}

impl<'a> Search<'a> {
    /// An estate that has been dealt may have a successor's data, so the `testified` seal counts.
    fn new(estate: &'a Estate, testified: Option<Seal>, scratch_file: PathBuf) -> Self {
        let mut own = Recency::of(estate.state(), estate.serial());
        if let Some(Seal { claim, .. }) = testified {
            (own.height, own.time_ms, own.serial) = (claim.height, claim.time_ms, claim.serial);
        }
        let (cards, newest, tail, tails_from, renewals) = Default::default();
        Self { scratch_file, estate, own, cards, newest, tail, tails_from, renewals }
    }

    fn state_after(&self, summary: &Summary, sealed: &State) -> Result<State> {
        self.tail.execute(summary, sealed).unwrap_or_else(|| {
            ensure!(
                self.tail.blocks.values().all(|block| block.height <= sealed.height()),
                "an earlier founding has left blocks that may hold saved updates, and only its \
                 genesis file can verify them: give that too with --from"
            );
            Ok(sealed.clone())
        })
    }

    /// A renewal has the updates of testimonies that may be lost by now. No block can follow it, so it
    /// is taken only if the blocks in hand do not lead as far.
    fn add_renewals(&mut self) -> Result<()> {
        for renewal in std::mem::take(&mut self.renewals) {
            let last = self.newest.as_ref().map(|it| self.state_after(&it.0, &it.1)).transpose()?;
            let reached = last.map(|state| state.revision(&self.estate.cluster().origin));
            let (revision, State { zone, books, .. }) =
                (renewal.seal().claim.revision(), renewal.state());
            if reached.is_none_or(|it| revision.is_after(it)) {
                self.add_version(renewal.summary(), [zone.clone(), books.clone()])?;
            }
        }
        Ok(())
    }

    fn add_cards<'c>(&mut self, cards: impl IntoIterator<Item = &'c SiteCard>) {
        self.cards.extend(cards.into_iter().cloned());
        self.cards.sort_by_key(|card| (card.host, card.http_port));
        self.cards.dedup_by_key(|card| (card.host, card.http_port));
    }

    fn add_version(&mut self, summary: Summary, tries: [Trie; 2]) -> Result<()> {
        let state = self.estate.successors_state(&summary, self.own.height, tries);
        let recency =
            |summary: &Summary, state: &State| Recency::of(state, summary.seal.claim.serial);
        let state =
            state.filter(|state| recency(&summary, state).is_after(&self.own) != Some(false));
        let state = state.context("it holds no sealed zone of a successor of this cluster")?;
        self.add_cards(state.affairs.roster.cards());
        let new = recency(&summary, &state);
        let is_after = |old: &Recency| new.is_after(old).ok_or(Rivals(new.serial, old.serial));
        is_after(&self.own)?;
        if self.newest.as_ref().map_or(Ok(true), |it| is_after(&recency(&it.0, &it.1)))? {
            self.newest = Some((summary, state));
        }
        Ok(())
    }

    fn read(&mut self, path: &Path) -> Result<()> {
        if path.is_dir() {
            self.read_folder(&Folder::open(path)?)
        } else if let Ok(((summary, tail), rest)) = bundle::open::<(Summary, Tail)>(path, SALVAGE) {
            let founded = tail.genesis_files.iter().flat_map(|json| serde_json::from_str(json));
            founded.for_each(|genesis: Genesis| self.add_cards(&genesis.sites));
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
                is_heir && genesis.digest() != self.estate.cluster().id,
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
        let (_lock, copy) = (folder.lock()?, self.scratch_file.clone());
        let mut command = tether::command(Path::new("/proc/self/exe"));
        command.args(["rescue", "examine", "--only-read", "--dir"]).arg(folder.path());
        files::write_with(&copy, |file| match command.stdout(file.try_clone()?).status()? {
            status if status.success() => Ok(()),
            _ => Err(io::Error::other("the folder could not be read")),
        })?;
        self.read(&copy).and(fs::remove_file(&copy).map_err(Into::into))?;
        let site = Survivor::before_withdrawal(folder.path());
        if let Some(site) = site.ok().filter(|site| site.version_file().exists()) {
            self.renewals.push(site.renewed_version()?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
