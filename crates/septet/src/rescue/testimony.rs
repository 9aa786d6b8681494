//! `rescue settle`: from what each survivor holds to one estate.

use super::{
    bundle::{self, Rest},
    completeness::{Caveats, Statement},
    survivor::{Position, Survivor},
};
use crate::{
    process::{note, say},
    text::{date, list},
};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::{Signature, VerifyingKey};
use septet_ledger::{
    Block, Cluster, Progress, RecentSoas, Roster, SealedPauses, Site, SiteCard, Summary, Version,
    rescue::{Estate, Tip},
};
use septet_replica::remains;
use septet_zone::trie::Hash;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    sync::Arc,
};

pub const TESTIMONY: &str = "testimony";
/// More than a site has incarnations at one time.
pub const MAX_SIGNATURES: usize = 8;

/// The head of a testimony. All of it can be verified. The file ends with the site key's signature
/// over all that comes before, which adds that the site has left, and has left nothing out. If that key
/// is lost, each of the site's incarnations appends such a signature.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    pub cluster: [u8; 32],
    pub site: Site,
    /// Of the version that follows in the file.
    pub summary: Summary,
    pub blocks: Vec<Arc<Block>>,
    pub certificates: Vec<Bytes>,
}

/// Makes what is signed of a testimony.
pub fn hasher() -> blake3::Hasher {
    blake3::Hasher::new_derive_key("septet 1 testimony")
}

/// The first of these `cards` whose machine has signed the file.
fn signer<'a>(path: &Path, mut cards: impl Iterator<Item = &'a SiteCard>) -> Result<&'a SiteCard> {
    let (mut file, mut signature) = (File::open(path)?, [0; Signature::BYTE_SIZE]);
    let (size, mut hasher, mut signed) = (file.metadata()?.len(), hasher(), Vec::new());
    let count = (size / signature.len() as u64).min(MAX_SIGNATURES as u64);
    hasher.update_reader((&mut file).take(size - count * signature.len() as u64))?;
    for _ in 0..count {
        file.read_exact(&mut signature)?;
        signed.push((hasher.finalize(), Signature::from(signature)));
        hasher.update(&signature);
    }
    let has_signed = |key: VerifyingKey| {
        signed.iter().any(|(digest, it)| key.verify_strict(digest.as_bytes(), it).is_ok())
    };
    let card = cards.find(|card| {
        [card.site_key, card.member.identity]
            .iter()
            .flat_map(VerifyingKey::from_bytes)
            .any(has_signed)
    });
    card.with_context(|| format!("{} is damaged, or not by its site's warden: a new machine counts only after its handover", path.display()))
}

/// What some testimonies hold together.
pub struct Evidence {
    pub cluster: Arc<Cluster>,
    /// The newest version in any of them.
    pub base: Version,
    pub blocks: BTreeMap<Hash, Arc<Block>>,
    pub certificates: Vec<Bytes>,
}

/// What each site says whose testimony counts in some [`Evidence`].
type CaveatsBySite = Vec<(Site, Caveats)>;

impl Evidence {
    /// Rule: a greater height is newer only within one history. Testimonies of two are refused, unless
    /// the operators have chosen that of one site. Nothing is then taken from those that disagree.
    fn new(
        cluster: &Arc<Cluster>,
        mut heard: Vec<(Testimony, Rest, &Path)>,
        history_of: Option<Site>,
    ) -> Result<(Self, CaveatsBySite)> {
        heard.sort_by_key(|(said, ..)| {
            (Some(said.site) == history_of, said.summary.seal.claim.height)
        });
        let (mut blocks, mut certificates, mut caveats) = (BTreeMap::new(), Vec::new(), Vec::new());
        let (mut chosen, mut newest) = (None::<SealedPauses>, None::<(Site, Version)>);
        for (said, rest, path) in heard.into_iter().rev() {
            let seal = said.summary.seal;
            let is_higher = newest.as_ref().is_none_or(|it| seal.claim.height > it.1.height());
            let read = rest.tries_and::<(RecentSoas, Caveats)>();
            match read.and_then(|(tries, it)| Ok((Version::verify(cluster, tries, seal)?, it.1))) {
                Err(error) if is_higher => {
                    bail!("the version in {} is not to be believed: {error:#}", path.display())
                }
                // It proves no history, and its blocks and certificates are verified by themselves.
                Err(_) => {}
                Ok((version, its_caveats)) => {
                    let history = SealedPauses::of(&version);
                    if chosen.as_ref().is_some_and(|it| !it.agrees_with(&history)) {
                        note(format_args!(
                            "warning: the history of site {} is given up",
                            said.site
                        ));
                        continue;
                    }
                    newest.iter().try_for_each(|it| {
                        check_one_history((it.0, &it.1), (said.site, &version))
                    })?;
                    caveats.push((said.site, its_caveats.if_labelled()));
                    chosen = chosen.or(history_of.map(|_| history));
                    if is_higher {
                        newest = Some((said.site, version));
                    }
                }
            }
            blocks.extend(said.blocks.into_iter().map(|block| (block.digest(), block)));
            certificates.extend(said.certificates);
        }
        let (_, base) = newest.context("there is no testimony")?;
        Ok((Self { cluster: cluster.clone(), base, blocks, certificates }, caveats))
    }

    /// As [`Estate::settle`], with the certificates that `counts` picks.
    pub fn settle(&self, counts: impl Fn(&Tip) -> bool) -> Result<(Estate, bool)> {
        let tips = |start: &Progress, roster: &Roster| {
            let tips = remains::tips(&self.certificates, start, roster);
            tips.into_iter().filter(&counts).collect()
        };
        Ok(Estate::settle(self.cluster.clone(), &self.base, &self.blocks, tips)?)
    }

    /// Whether `estate`, which was settled from this, includes the final state at `other`.
    fn includes(&self, estate: &Estate, other: &Position) -> bool {
        let parent = |digest: &Hash| self.blocks.get(digest).map(|block| block.parent);
        let mut chain = std::iter::successors(Some(estate.state().progress.digest), parent);
        other.height <= self.base.height() || chain.any(|digest| digest == other.digest)
    }
}

/// Fails unless one of these two sites' versions can descend from the other.
fn check_one_history(one: (Site, &Version), other: (Site, &Version)) -> Result<()> {
    let describe = |(site, version): (Site, &Version)| {
        let claim = version.seal().claim;
        format!("site {site} ends with serial {} on {}", claim.serial, date(claim.time_ms / 1000))
    };
    ensure!(
        SealedPauses::of(one.1).agrees_with(&SealedPauses::of(other.1)),
        "the cluster was rolled back, and these survivors hold two histories: that of {}, and that \
         of {}. Find out to which the registrars last sent updates, and name a site that holds it \
         with --history-of, at every survivor",
        describe(one),
        describe(other)
    );
    Ok(())
}

/// Checks the signatures of the `authors`, and gives `estate` in a key period of which each has a share.
fn with_authors_shares(
    estate: Estate,
    base: &Version,
    authors: &[(Site, &Path)],
) -> Result<Estate> {
    let [sealed, last] = [base.state(), estate.state()].map(|it| &it.affairs.roster.sites);
    let (mut outgoing, mut current) = (BTreeSet::new(), BTreeSet::new());
    for (site, path) in authors {
        // Until a replacement is sealed, its site's old machine may speak for it.
        let card = signer(path, last.iter().chain(sealed).filter(|card| card.id == *site))?;
        let machines = if last.contains(card) { &mut current } else { &mut outgoing };
        machines.insert(*site);
    }
    Ok(if outgoing.is_subset(&current) { estate } else { estate.with_shares_of(base) })
}

fn open<'a>(cluster: &Cluster, path: &'a Path) -> Result<(Testimony, Rest, &'a Path)> {
    let (testimony, rest): (Testimony, Rest) = bundle::open(path, TESTIMONY)?;
    ensure!(testimony.cluster == cluster.id, "{} is of another cluster", path.display());
    Ok((testimony, rest, path))
}

/// Fails if this site's own testimony, which is not in `evidence`, shows that a block was final and
/// `estate` lacks it. That takes a damaged disk or a lie at one of the sites that were heard.
fn check_own(survivor: &Survivor, evidence: &Evidence, estate: &Estate) -> Result<()> {
    let (cluster, path) = (&survivor.cluster, survivor.path(TESTIMONY));
    let (mut own, _) = Evidence::new(cluster, vec![open(cluster, &path)?], None)?;
    let [ours, theirs] = [&own.base, &evidence.base].map(SealedPauses::of);
    ensure!(ours.agrees_with(&theirs), "it holds another history than the others");
    own.blocks.extend(evidence.blocks.clone());
    let (saved, _) = own.settle(|tip| tip.is_final)?;
    ensure!(
        evidence.includes(estate, &Position::of(&saved)),
        "it holds final blocks up to height {}, with serial {}, which the others lack",
        saved.state().height(),
        saved.revision()
    );
    Ok(())
}

/// The estate by this site's own testimony alone, whose version is `base`.
pub fn own_estate(survivor: &Survivor, base: &Version) -> Result<Estate> {
    let (cluster, path) = (survivor.cluster.clone(), survivor.path(TESTIMONY));
    let (Testimony { blocks, certificates, .. }, ..) = open(&cluster, &path)?;
    let blocks = blocks.into_iter().map(|block| (block.digest(), block)).collect();
    Ok(Evidence { cluster, base: base.clone(), blocks, certificates }.settle(|_| true)?.0)
}

pub fn settle(
    survivor: &Survivor,
    paths: &[PathBuf],
    drop_own: bool,
    history_of: Option<Site>,
    statement: Statement,
) -> Result<()> {
    let cluster = &survivor.cluster;
    // Other sites wrote these files. No thread has been started yet, so this binds them all.
    let own = [survivor.path(""), survivor.folder.secrets_dir()];
    let predecessors = Some(survivor.folder.predecessors_file()).filter(|it| it.exists());
    for gap in septet_warden::confine_to(&own, &[paths, predecessors.as_slice()].concat())? {
        note(format_args!("warning: {}", gap.warning()));
    }
    let heard = paths.iter().map(|path| open(cluster, path)).collect::<Result<Vec<_>>>()?;
    let authors = Vec::from_iter(heard.iter().map(|(said, _, path)| (said.site, *path)));
    let sites = Vec::from_iter(BTreeSet::from_iter(authors.iter().map(|(site, _)| *site)));
    ensure!(sites.len() > cluster.faults(), "it takes those of {} sites", cluster.faults() + 1);
    let is_heard = history_of.is_none_or(|site| sites.contains(&site));
    ensure!(is_heard, "--history-of must name one of sites {}", list(&sites));

    let (evidence, caveats) = Evidence::new(cluster, heard, history_of)?;
    let (base, (estate, has_gap)) = (&evidence.base, evidence.settle(|_| true)?);
    let estate = with_authors_shares(estate, base, &authors)?;
    if !sites.contains(&survivor.config.id) {
        match check_own(survivor, &evidence, &estate) {
            Ok(()) => note(
                "warning: this site's own testimony is left out. It shows no saved update that the \
                 estate lacks. Even so, add it at every survivor",
            ),
            Err(why) if drop_own => note(format_args!(
                "warning: this site's own testimony is given up, so saved updates may be lost: {why:#}"
            )),
            Err(why) => bail!(
                "without this site's own testimony, saved updates may be lost: {why:#}. Add it at \
                 every survivor, also at those that have signed, or give them up with --drop-own"
            ),
        }
    }
    // To give a history up is to accept a loss.
    let accept_loss = statement.accept_loss || history_of.is_some() && caveats.len() < paths.len();
    Statement { accept_loss, ..statement }.check(&caveats, cluster.faults(), has_gap)?;

    survivor.set_estate(&estate, |signed| evidence.includes(&estate, signed))?;
    survivor.set_accepts_loss(accept_loss || drop_own)?;
    say(format_args!(
        "sites {} hold a seal at height {}, and blocks up to height {}: serial {}, key period {}",
        list(&sites),
        base.height(),
        estate.state().height(),
        estate.revision(),
        estate.period().number
    ));
    say(format_args!("estate: {}", hex::encode(estate.id())));
    survivor.shares(&estate).map(drop).context("this site can neither sign nor deal")
}

#[cfg(test)]
mod tests {
    use super::*;
    use ed25519_dalek::{Signer, SigningKey};
    use septet_ledger::{Notice, Statement, operators::Action, testing};

    #[test]
    fn each_machine_of_a_move_that_was_never_sealed_has_a_share_of_the_estate_that_it_testifies_to()
    {
        let (mut log, new_key) = (testing::Log::serving(1, 1), SigningKey::from_bytes(&[71; 32]));
        let old = log.affairs().roster.sites[0].clone();
        let site_key = new_key.verifying_key().to_bytes();
        let new = SiteCard { site_key, host: [10, 0, 0, 1].into(), ..old.clone() };
        let mandate = log.mandate(Action::ReplaceSite(new));
        log.append(|block| block.mandates.push(mandate));
        let member = log.keys.member(1);
        let ticket = Statement::Ticket(log.candidacy(1, member));
        log.post([Notice::sign(&log.cluster.id, 1, ticket, &new_key)]);
        log.idle(5_000);
        let base = log.versions.last().unwrap().0.clone();
        log.finish_resharing();

        let blocks = log.blocks.iter().map(|it| (it.block().digest(), it.block().clone().into()));
        let last = log.blocks.last().unwrap().block();
        let tip = Tip { view: 1, is_final: true, digest: last.digest() };
        let tips =
            |at: &Progress, _: &Roster| Vec::from_iter((at.epoch == last.epoch).then_some(tip));
        let (moved, _) =
            Estate::settle(log.cluster.clone(), &base, &blocks.collect(), tips).unwrap();
        for (key, holder) in [(testing::site_key(1), old.member), (new_key, member)] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, key.sign(hasher().finalize().as_bytes()).to_bytes()).unwrap();
            let estate = with_authors_shares(moved.clone(), &base, &[(1, file.path())]).unwrap();
            let tries = [estate.state().zone.clone(), estate.state().books.clone()];
            let stored = Estate::with_id(log.cluster.clone(), tries, &estate.id()).unwrap();
            assert_eq!(stored.state().affairs.roster.sites[0].member.identity, holder.identity);
            assert_eq!(stored.period().resharing.recipients[0].0, holder.one_time_key);
            assert_eq!(stored.state().height(), last.height);
        }
    }
}
