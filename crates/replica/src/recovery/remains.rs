//! What a site's disk holds once its replica has stopped for good, for a rescue.

use crate::{
    files::{FileSystem as _, OsFiles},
    secrets::{self, Folder, Keyring},
    votes::{Scheme, StoredVotes, journal_of},
};
use anyhow::Context as _;
use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::{certificate::Verifier, sha256::Digest};
use commonware_parallel::Sequential;
use commonware_runtime::Runner as _;
use septet_follower::{
    runtime::{Runtime, runner},
    store::{Journal, Segments, stored_version},
};
use septet_ledger::{
    Block, Cluster, JournalPlace, Progress, Roster, SealedPauses, Site, Version, rescue::Tip,
};
use septet_protocol::wire::{Mark, Round};
use septet_zone::trie::Hash;
use std::{
    cmp::{Ordering, Reverse},
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

type Entry = Artifact<Scheme, Digest>;

/// What a replica whose files were deleted had in memory, beyond its stored version.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct LogEnd {
    /// The height of that version.
    pub after_height: u64,
    /// The latest epoch and view in the vote journal that it has lost.
    pub last_round: Round,
    /// Where its last vote was.
    pub last_vote: JournalPlace,
    pub blocks: Vec<Arc<Block>>,
    pub certificates: Vec<Bytes>,
}

/// What the incarnations have noted beside their secrets, and is no secret. It has not been parsed.
#[derive(Default)]
pub struct Notes {
    marks: Vec<(u64, Vec<u8>)>,
    log_ends: Vec<Vec<u8>>,
}

impl Notes {
    /// For a process that is about to lose its access to `secrets_dir`.
    pub fn read(secrets_dir: &Path) -> Self {
        let mut notes = Self::default();
        for number in incarnations(secrets_dir).into_iter().flatten() {
            let peek = |name: &str| Some(Folder::peek(secrets_dir, number, name)?.to_vec());
            notes.marks.extend(peek(secrets::MARK).map(|mark| (number, mark)));
            let names = OsFiles.list(&secrets_dir.join(number.to_string())).unwrap_or_default();
            let log_ends = names.iter().filter(|name| name.starts_with(secrets::LOG_END));
            notes.log_ends.extend(log_ends.filter_map(|name| peek(name)));
        }
        notes
    }
}

/// All that the site's incarnations hold together. During a recovery there are two.
#[derive(Default)]
pub struct Remains {
    /// The newest sealed version.
    pub version: Option<Arc<Version>>,
    /// The blocks after it, final or not.
    pub blocks: Vec<Arc<Block>>,
    /// The notarizations and finalizations in the vote journals, for [`tips`].
    pub certificates: Vec<Bytes>,
    /// The latest epoch and view in those journals.
    pub last_round: (u64, u64),
    /// Where they end.
    pub journal_end: JournalPlace,
    /// The folders that are left out, since they hold another history.
    pub rivals: Vec<PathBuf>,
    /// The site's own files show that votes, or blocks that it has voted for, are missing.
    pub has_losses: bool,
    /// The last vote to finalize.
    last_vote: Option<(Round, Hash)>,
}

impl Remains {
    /// Reads every incarnation under `data_dir`. None of them may be running.
    ///
    /// Rule: the site's history is that of its latest incarnation. An earlier one, or a stray folder
    /// that only has the name of one, counts only if it agrees with that, however high it is.
    pub fn read(
        cluster: &Cluster,
        data_dir: &Path,
        strays: &[u64],
        notes: &Notes,
    ) -> anyhow::Result<Self> {
        let (mut remains, segments) = (Self::default(), Segments::read_only(data_dir));
        let mut numbers = incarnations(data_dir)?;
        numbers.sort_by_key(|number| (strays.contains(number), Reverse(*number)));
        for incarnation in numbers {
            let folder = data_dir.join(incarnation.to_string());
            runner(&folder)
                .start(|ctx| remains.add(ctx, cluster, &segments, &folder))
                .with_context(|| format!("cannot read {}", folder.display()))?;
        }
        let height = remains.version.as_ref().map_or(0, |version| version.height());
        for end in notes.log_ends.iter().flat_map(|it| borsh::from_slice::<LogEnd>(it)) {
            remains.blocks.extend(end.blocks);
            remains.certificates.extend(end.certificates);
            if height >= end.after_height {
                remains.last_round = remains.last_round.max(end.last_round);
                remains.journal_end = remains.journal_end.max(end.last_vote);
            }
        }
        remains.has_losses |= remains.lacks_votes(notes, data_dir) || remains.lacks_last_block();
        remains.blocks.retain(|block| block.height > height);
        Ok(remains)
    }

    fn progress(&self) -> Progress {
        self.version.as_ref().map(|it| it.state().progress).unwrap_or_default()
    }

    /// No vote from before the epoch of its version is needed.
    fn lacks_votes(&self, notes: &Notes, data_dir: &Path) -> bool {
        let is_rival = |number: u64| self.rivals.contains(&data_dir.join(number.to_string()));
        let marks = notes.marks.iter().filter(|it| !is_rival(it.0));
        marks.flat_map(|it| borsh::BorshDeserialize::deserialize(&mut &it.1[..])).any(|it: Mark| {
            it.view > 0
                && it.epoch >= self.progress().epoch
                && (it.epoch, it.view) > self.last_round
        })
    }

    /// A journal whose end is damaged looks like one that a crash has torn. Only the vote tells.
    fn lacks_last_block(&self) -> bool {
        let sealed = self.progress();
        self.last_vote.is_some_and(|(round, digest)| {
            let covers = |block: &Arc<Block>| match (block.epoch, block.view).cmp(&round) {
                Ordering::Less => false,
                Ordering::Equal => block.digest() == digest,
                Ordering::Greater => block.height <= sealed.height + 1,
            };
            round.0 >= sealed.epoch && digest != sealed.digest && !self.blocks.iter().any(covers)
        })
    }

    async fn add(
        &mut self,
        ctx: impl Runtime,
        cluster: &Cluster,
        segments: &Arc<Segments>,
        folder: &Path,
    ) -> anyhow::Result<()> {
        if let Some(version) = stored_version(&ctx, cluster, Some(segments)).await? {
            let history = SealedPauses::of(&version);
            if self.version.as_ref().is_some_and(|it| !SealedPauses::of(it).agrees_with(&history)) {
                self.rivals.push(folder.into());
                return Ok(());
            }
            let both = self.version.take().into_iter().chain([version]);
            self.version = both.max_by_key(|version| version.height());
        }
        let keep = |record: Bytes| {
            self.blocks.push(borsh::from_slice(&record).ok()?);
            self.blocks.last().map(|block| block.height)
        };
        let journal = Journal::open(ctx.child("blocks"), "blocks", u64::MAX, keep).await?;
        self.has_losses |= journal.damaged_segments().next().is_some();
        for epoch in numbered(folder, journal_of(0).trim_end_matches('0'))? {
            self.add_certificates(ctx.child("votes").with_attribute("epoch", epoch), epoch).await?;
        }
        Ok(())
    }

    async fn add_certificates(&mut self, ctx: impl Runtime, epoch: u64) -> anyhow::Result<()> {
        let votes = StoredVotes::read(&ctx, epoch).await?;
        self.last_round = self.last_round.max((epoch, votes.last_view().unwrap_or(0)));
        self.has_losses |= votes.is_damaged();
        self.journal_end = self.journal_end.max(votes.end());
        for entry in votes.replay(ctx).await? {
            if let Entry::Finalize(vote) = &entry {
                let round = (epoch, vote.proposal.round.view().get());
                self.last_vote = self.last_vote.max(Some((round, vote.proposal.payload.0)));
            }
            if matches!(entry, Entry::Notarization(_) | Entry::Finalization(_)) {
                self.certificates.push(entry.encode());
            }
        }
        Ok(())
    }
}

/// The blocks that those of `certificates` name which a quorum of `roster` signed in the epoch of `start`.
pub fn tips(certificates: &[Bytes], start: &Progress, roster: &Roster) -> Vec<Tip> {
    let scheme = Scheme::verifier(&start.anchor, roster);
    let tip = |bytes: &Bytes| {
        let rng = &mut rand::rng();
        let (proposal, is_final) =
            match Entry::decode_cfg(bytes.clone(), &scheme.certificate_codec_config()).ok()? {
                Entry::Notarization(it) if it.verify(rng, &scheme, &Sequential) => {
                    (it.proposal, false)
                }
                Entry::Finalization(it) if it.verify(rng, &scheme, &Sequential) => {
                    (it.proposal, true)
                }
                _ => return None,
            };
        let tip = Tip { view: proposal.round.view().get(), is_final, digest: proposal.payload.0 };
        (proposal.round.epoch().get() == start.epoch).then_some(tip)
    };
    certificates.iter().filter_map(tip).collect()
}

/// The secrets of the incarnation that `roster` names for `site`. The warden may not have known
/// yet that this one was in force.
pub fn keyring(secrets_dir: &Path, site: Site, roster: &Roster) -> anyhow::Result<Keyring> {
    let member = roster.card(site).context("no such site")?.member;
    let folder = secrets_dir.join(member.incarnation.to_string());
    let missing = || format!("{} does not hold the secrets of site {site}", folder.display());
    anyhow::ensure!(folder.is_dir(), missing());
    let vault = Folder::open(secrets_dir, member.incarnation)?;
    anyhow::ensure!(secrets::exist_in(&vault)?, missing());
    let keyring = Keyring::open(Arc::new(vault))?;
    anyhow::ensure!(keyring.identity().verifying_key().to_bytes() == member.identity, missing());
    Ok(keyring)
}

/// The voting keys of all incarnations. No other secret is read.
pub fn voting_keys(secrets_dir: &Path) -> Vec<Arc<ed25519_dalek::SigningKey>> {
    let read = |number| secrets::voting_keys_in(&Folder::open(secrets_dir, number).ok()?).ok();
    incarnations(secrets_dir).into_iter().flatten().filter_map(read).flatten().collect()
}

/// The identity keys of all incarnations, from the first on. No other secret is read.
pub fn identities(secrets_dir: &Path) -> Vec<ed25519_dalek::SigningKey> {
    let mut numbers = incarnations(secrets_dir).unwrap_or_default();
    numbers.sort_unstable();
    let read = |number| Folder::peek(secrets_dir, number, secrets::IDENTITY)?[..].try_into().ok();
    numbers.into_iter().filter_map(read).collect()
}

/// Erases the secrets of every incarnation.
pub fn erase(secrets_dir: &Path) -> anyhow::Result<()> {
    for incarnation in incarnations(secrets_dir)? {
        let vault: &dyn secrets::Vault = &Folder::open(secrets_dir, incarnation)?;
        vault.list()?.iter().try_for_each(|name| vault.erase(name))?;
    }
    Ok(())
}

fn incarnations(dir: &Path) -> anyhow::Result<Vec<u64>> {
    numbered(dir, "")
}

/// The numbers that follow `prefix` in the names of the entries of `dir`.
fn numbered(dir: &Path, prefix: &str) -> anyhow::Result<Vec<u64>> {
    let entries = fs::read_dir(dir).with_context(|| format!("cannot list {}", dir.display()))?;
    let number =
        |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(prefix)?.parse().ok();
    Ok(entries.flatten().filter_map(number).collect())
}
