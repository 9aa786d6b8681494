//! Finds out whether this replica's disk has lost votes that it cast, or versions that it stored.
//!
//! Rule: a replica without its vote journal is a new incarnation, or it might vote twice in a view.
//! The one exception is for a cluster that has no quorum without it: see [`rejoin`].
//! An old copy of a journal looks as sound as the real one, so the replica keeps a [`Mark`] of how
//! far its journal reaches in two other places: with its secrets, and with its peers. It signs the
//! peers' copies, so one peer is enough to convict the disk, and no peer can frame it. The site's
//! [`witness`] convicts it in the same way.
//!
//! Rule: a replica that has lost stored versions does not vote until it has them again. If all sites
//! had lost them, say to a backup, their votes would otherwise begin a second history.
//!
//! Rule: a replica votes only when a quorum has answered its mark, the other peers have had the time
//! to, and it lacks no version that one of them has proven and a quorum may have forgotten. So
//! sites that were restored together do not outvote one that remembers what came after. A peer
//! that is still loading its zone shows what it remembers too. Until then it gives no pledge either,
//! unless no quorum answers or it lists the blocks of those versions, since a restored quorum would
//! serve its old zone on its own pledges.
//!
//! Rule: a replica whose date has leapt votes for no block until its peers have had the time to
//! answer again, and it treats their answers as it does at its start. Its machine may have been
//! restored with its memory.

pub mod rejoin;
pub mod witness;

use crate::{
    Runtime,
    secrets::Keyring,
    shared::Shared,
    sync,
    unfit::{OrUnfit, Unfit},
    votes::{StoredVotes, journal_of},
    watched::Watched,
};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use ed25519_dalek::SigningKey;
use septet_ledger::{CannotVote, PausesProof, ProblemKind, SealedPauses, Site};
use septet_protocol::wire::{Mark, Recollection, Round, SignedMark};
use septet_zone::trie::Hash;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
    time::Duration,
};

/// A disk that goes back by less than this is not found out, and is left to [`Finalizations`].
///
/// [`Finalizations`]: crate::votes::Finalizations
pub const MARK_INTERVAL: Duration = Duration::from_millis(500);
/// No machine is restored faster, and a running replica looks at the date ten times as often.
const LEAP_MS: u64 = 5_000;
/// A genuine mark has under half of this. A hostile peer's must not fill the disk.
const MAX_MARK_BYTES: usize = 2 << 10;

/// The highest mark of each peer. They are stored with this replica's own.
#[derive(Default)]
pub struct PeersMarks(pub(crate) Mutex<BTreeMap<Site, SignedMark>>);

impl PeersMarks {
    /// Returns the highest mark of the same signer.
    fn keep(&self, shared: &Shared, new: SignedMark) -> SignedMark {
        let site = shared.head.with(|head| head.affairs.roster.site_of(&new.identity));
        let is_small = borsh::object_length(&new).is_ok_and(|bytes| bytes <= MAX_MARK_BYTES);
        let Some(site) = site.filter(|_| is_small && new.is_genuine()) else { return new };
        let mut marks = self.0.lock();
        let kept = marks.entry(site).or_insert_with(|| new.clone());
        if kept.identity != new.identity || kept.mark < new.mark || is_forked(kept, shared) {
            *kept = new;
        }
        kept.clone()
    }
}

fn sign_mark(mark: Mark, run: u64, shared: &Shared, key: &SigningKey) -> SignedMark {
    SignedMark::new(mark, run, shared.stored.get().as_deref(), key)
}

/// Whether `mark` was made in another history than this replica's.
pub(crate) fn is_forked(mark: &SignedMark, shared: &Shared) -> bool {
    mark.history.as_ref().is_some_and(|history| !shared.agrees_with(history))
}

/// Keeps a peer's `mark`, and answers it.
pub(crate) fn recollect(shared: &Shared, mark: SignedMark) -> Recollection {
    let seal = shared.sealed.get().and_then(|version| PausesProof::of(&version));
    let (block_height, finalizations) = (*shared.highest_block.lock(), shared.finalizations.show());
    Recollection { mark: shared.peers_marks.keep(shared, mark), seal, block_height, finalizations }
}

/// Answers a peer's `mark` from what is stored beside the zone.
pub(crate) fn recollect_while_loading(
    shared: &Shared,
    keyring: &Keyring,
    mark: SignedMark,
) -> Recollection {
    let is_askers = |kept: &&SignedMark| kept.identity == mark.identity;
    let kept = shared.peers_marks.0.lock().values().find(is_askers).cloned();
    let (seal, finalizations) = (keyring.stored_seal.lock().clone(), shared.finalizations.show());
    Recollection { mark: kept.unwrap_or(mark), seal, block_height: 0, finalizations }
}

/// What this replica tells its peers, and what they tell it back.
pub struct Marks {
    /// The mark with which it began. A peer gets no other until it has answered, since a later one
    /// would take the place of what that peer remembers.
    first: SignedMark,
    own: SignedMark,
    /// Among the marks that it does not remember having made.
    highest_heard: Mark,
    /// The peers that have answered, each with the heights whose blocks it says that it has kept,
    /// and for which it has no version.
    unsealed: BTreeMap<Site, RangeInclusive<u64>>,
    /// The ports at which a peer has answered while it was loading.
    loading: BTreeSet<(Site, bool)>,
    /// The genuine seals in the peers' first answers, each with the digest of its block.
    seals: Vec<(SealedPauses, Hash)>,
}

impl Marks {
    pub fn for_peer(&self, site: Site) -> SignedMark {
        if self.unsealed.contains_key(&site) { &self.own } else { &self.first }.clone()
    }

    pub fn hear(&mut self, shared: &Shared, site: Site, answer: Recollection, after_leap: bool) {
        let sealed = answer.seal.as_ref().map_or(0, PausesProof::claimed_height);
        let unsealed = sealed.saturating_add(1)..=answer.block_height;
        let is_first = self.unsealed.insert(site, unsealed).is_none();
        self.weigh(shared, answer, is_first || after_leap);
    }

    /// Such a peer does not count as having answered, since it may find more in its files.
    pub fn hear_while_loading(
        &mut self,
        shared: &Shared,
        port: (Site, bool),
        answer: Recollection,
        after_leap: bool,
    ) {
        let is_first = self.loading.insert(port);
        self.weigh(shared, answer, is_first || after_leap);
    }

    /// Only a first answer says how far the log has got, or a hostile peer could keep it waiting.
    fn weigh(&mut self, shared: &Shared, answer: Recollection, is_first: bool) {
        let Recollection { mark: theirs, seal, finalizations, .. } = answer;
        let highest = self.highest_heard.and(theirs.mark);
        // One of this run that it has not made yet shows that its memory was restored too.
        let is_forgotten = theirs.run != self.own.run || theirs.mark > self.own.mark;
        if highest != self.highest_heard
            && theirs.identity == shared.identity
            && is_forgotten
            && theirs.is_genuine()
            && !is_forked(&theirs, shared)
        {
            self.highest_heard = highest;
            shared.rejoining.lock().is_contradicted = true;
        }
        let seal = seal.filter(|_| is_first).zip(shared.sealed.get());
        let sealed = seal
            .and_then(|(proof, own)| proof.verify_with_block(&shared.cluster.origin, &own.key()));
        if is_first && sealed.as_ref().is_none_or(|(sealed, _)| shared.agrees_with(sealed)) {
            self.seals.extend(sealed);
            shared.finalizations.hear(finalizations, shared.cluster.genesis.sites.len());
        }
    }

    /// The heights and blocks of those seals. Rule: one of another history does not count, and the
    /// replica may have taken its own side of the fork only since it was shown.
    fn proven(&self, shared: &Shared) -> impl Iterator<Item = (u64, Hash)> {
        self.seals.iter().filter(|it| shared.agrees_with(&it.0)).map(|it| (it.0.height(), it.1))
    }

    /// The blocks of the versions that peers have proven, that this replica lacks, and that its votes might undo.
    ///
    /// A hostile site may withhold a version, and this replica's vote may be needed to seal it again.
    /// But then f + 1 correct sites have kept its block, unless their disks have gone back. One that
    /// has the version does not count: it hands that over, and f liars would make f + 1 with it.
    fn forgotten_blocks(&self, shared: &Shared) -> Vec<Hash> {
        let own = shared.sealed.height() + 1..=*shared.highest_block.lock();
        let is_forgotten = |(height, _): &(u64, Hash)| {
            let holders = self.unsealed.values().chain([&own]).filter(|it| it.contains(height));
            height >= own.start() && holders.count() <= shared.cluster.faults()
        };
        self.proven(shared).filter(is_forgotten).map(|(_, block)| block).collect()
    }

    fn lacks_forgotten_version(&self, shared: &Shared) -> bool {
        !self.forgotten_blocks(shared).is_empty()
    }
}

impl Shared {
    /// Returns at once, unless the date has leapt since the replica last knew of no mark against it.
    /// Never returns if a vote to go on from view `parent` would undo what a peer has shown.
    pub async fn wait_after_leap(&self, epoch: u64, parent: u64) {
        if self.has_leapt_since(self.vouched_at_ms.get()) {
            // This wakes the task that asks the peers.
            self.vouched_at_ms.update(|_| {});
            self.vouched_at_ms.until(|at_ms| !self.has_leapt_since(*at_ms)).await;
        }
        if self.finalizations.is_undone(epoch, parent) {
            std::future::pending().await
        }
    }

    fn has_leapt_since(&self, date_ms: Option<u64>) -> bool {
        let most_ms = LEAP_MS + self.timing.exchange.as_millis() as u64;
        date_ms.is_some_and(|date_ms| self.date_ms().abs_diff(date_ms) > most_ms)
    }
}

/// As [`run`], but a replica that is found out before it has voted stays to [`rejoin`]. If no quorum
/// is left to replace it, the zone would be dark without its pledge.
pub async fn run_or_rejoin(
    ctx: impl Runtime,
    shared: Arc<Shared>,
    keyring: Arc<Keyring>,
) -> anyhow::Result<()> {
    let was_known = rejoin::has_lost_votes(&ctx).await?;
    let Err(finding) = run(ctx.child("check"), shared.clone(), keyring.clone()).await else {
        return Ok(());
    };
    if was_known || shared.may_vote.get() || !rejoin::has_lost_votes(&ctx).await? {
        return Err(finding);
    }
    tracing::warn!("{}", finding.root_cause());
    run(ctx.child("rejoin"), shared, keyring).await
}

/// Checks the disk, says when the replica may vote, and keeps the marks up to date. Ends only with
/// an error.
async fn run(ctx: impl Runtime, shared: Arc<Shared>, keyring: Arc<Keyring>) -> anyhow::Result<()> {
    shared.rejoining.lock().may_lack_saved_updates = true;
    let kept = keyring.mark().or_unfit()?;
    let has_lost_votes = rejoin::has_lost_votes(&ctx).await?;
    if !has_lost_votes {
        check(&ctx, &shared, kept, "its secrets show").await?;
    }
    let run = shared.date_ms();
    let own = sign_mark(kept, run, &shared, keyring.identity());
    let (first, (unsealed, loading, seals)) = (own.clone(), Default::default());
    let highest_heard = kept.and(shared.witnessed.lost());
    let marks = Marks { first, own, highest_heard, unsealed, loading, seals };
    let marks = Watched::new(marks);
    let fitness = Fitness { ctx: &ctx, shared: &shared, keyring: &keyring, marks: &marks };
    let vouch_and_mark = async {
        let rejoined = match has_lost_votes {
            true => Some(rejoin::wait(&ctx, &shared, &marks).await?),
            false => fitness.vouch().await.map(|()| None)?,
        };
        fitness.keep_marks(rejoined).await
    };
    select! {
        failure = vouch_and_mark => failure,
        _ = sync::exchange_marks(&ctx, &shared, &marks) => Ok(()),
    }
}

struct Fitness<'a, E> {
    ctx: &'a E,
    shared: &'a Arc<Shared>,
    keyring: &'a Keyring,
    marks: &'a Watched<Marks>,
}

impl<E: Runtime> Fitness<'_, E> {
    async fn vouch(&self) -> anyhow::Result<()> {
        let Self { ctx, shared, marks, .. } = *self;
        let answered = |sites: usize| marks.until(move |it| it.unsealed.len() + 1 >= sites);
        let answered_in_time = |sites| async move {
            select! {
                _ = answered(sites) => {},
                _ = ctx.sleep(shared.timing.exchange) => {},
            }
        };
        answered_in_time(shared.cluster.quorum()).await;
        self.check_what_was_heard().await?;
        shared.disk_is_sound.set(true);

        // With so few sites it must pledge without them, or a withheld seal would darken the zone.
        // Rule: a mark counts as soon as it is shown, since no quorum may ever answer.
        let are_few = |it: &Marks| it.unsealed.len() + 1 < shared.cluster.quorum();
        // Rule: a quorum that has just started pledges only once the others have had the time to
        // answer. One that has pledged for as long as an outage takes goes on, until it is contradicted.
        let outage_at = ctx.current() + shared.timing.absence;
        let ends_pledges = |it: &Marks| {
            let is_wary = ctx.current() < outage_at || it.lacks_forgotten_version(shared);
            let has_news = it.highest_heard != it.own.mark || (!are_few(it) && is_wary);
            let mut rejoining = shared.rejoining.lock();
            rejoining.may_lack_saved_updates =
                has_news || (rejoining.may_lack_saved_updates && !are_few(it));
            has_news
        };
        while marks.with(|it| are_few(it)) {
            marks.until(|it| ends_pledges(it) || !are_few(it)).await;
            self.check_what_was_heard().await?;
        }
        let mut all_have_answered = pin!(answered_in_time(shared.cluster.genesis.sites.len()));
        select! {
            _ = marks.until(ends_pledges) => all_have_answered.await,
            _ = &mut all_have_answered => { marks.with(|it| ends_pledges(it)); },
        }
        self.check_what_was_heard().await?;
        // A version that is not withheld has mostly come by then.
        let overdue_at = ctx.current() + shared.timing.exchange;
        while marks.with(|marks| marks.lacks_forgotten_version(shared)) {
            shared.rejoining.lock().is_contradicted = true;
            shared.rejoining.lock().may_lack_saved_updates = true;
            // Rule: a pledge that lists a version's blocks is as good as one from that version.
            let blocks = marks.with(|it| {
                let is_all = it.highest_heard == it.own.mark && ctx.current() >= overdue_at;
                if is_all { it.forgotten_blocks(shared) } else { Vec::new() }
            });
            shared.rejoining.lock().lacks_only = blocks;
            ctx.sleep(shared.timing.pace).await;
        }
        shared.rejoining.lock().lacks_only.clear();
        self.check_what_was_heard().await?;
        shared.rejoining.lock().may_lack_saved_updates = false;
        Ok(())
    }

    /// Returns when its disk has all that the peers have so far shown it to have had.
    async fn check_what_was_heard(&self) -> anyhow::Result<()> {
        let (heard, own) = self.marks.with(|marks| (marks.highest_heard, marks.own.mark));
        if heard != own {
            // The evidence must outlast the peer that has shown it.
            self.keyring.set_mark(heard)?;
            check(self.ctx, self.shared, heard, "its witness or a peer shows").await?;
            self.publish(heard);
        }
        regain(self.shared, heard.height).await;
        Ok(())
    }

    fn publish(&self, mark: Mark) {
        let run = self.marks.with(|marks| marks.own.run);
        let own = sign_mark(mark, run, self.shared, self.keyring.identity());
        self.marks.update(|marks| marks.own = own);
    }

    async fn keep_marks(&self, rejoined: Option<Round>) -> anyhow::Result<()> {
        let Self { ctx, shared, keyring, marks } = *self;
        let epoch = shared.head.with(|head| head.progress.epoch);
        let last_view = StoredVotes::read(ctx, epoch).await?.last_view().unwrap_or(0);
        let (mut at_start, vouched) = ((epoch, last_view), marks.with(|marks| marks.own.mark));
        // An earlier run may have voted in an epoch that this one has yet to reach.
        if let Some(view) = StoredVotes::read(ctx, epoch + 1).await?.last_view() {
            at_start = (epoch + 1, view);
            *shared.journaled_view.lock() = at_start;
        }
        // A peer that answers late can still convict the disk, whatever the journal has gained.
        // A rejoin excuses only the votes that it has allowed for.
        let is_loss = |heard: Mark| {
            (heard.epoch, heard.view) > at_start.max((vouched.epoch, vouched.view))
                && heard.epoch >= shared.stored_epoch()
                && !rejoined.is_some_and(|round| rejoin::fits(heard, round))
        };
        loop {
            let date_ms = shared.date_ms();
            if shared.has_leapt_since(shared.vouched_at_ms.get()) {
                marks.with(|marks| marks.seals.clear());
                select! {
                    _ = sync::exchange_marks_after_leap(ctx, shared, marks) => {},
                    _ = ctx.sleep(shared.timing.exchange) => {},
                }
                shared.finalizations.prove_for_head(&mut ctx.child("floor"), shared);
                while marks
                    .with(|it| it.lacks_forgotten_version(shared) && !is_loss(it.highest_heard))
                {
                    ctx.sleep(shared.timing.pace).await;
                }
            }
            let heard = marks.with(|marks| marks.highest_heard);
            if is_loss(heard) {
                shared.rejoining.lock().may_lack_saved_updates = true;
                keyring.set_mark(heard.and(marks.with(|marks| marks.own.mark)))?;
                let finding = loss(heard, "a peer that has answered late shows");
                return Err(rejoin::convict(ctx, finding.context(Unfit)).await);
            }
            shared.vouched_at_ms.set(Some(date_ms));
            if !shared.may_vote.get() {
                shared.may_vote.set(true);
            }
            select! {
                _ = marks.until(|marks| is_loss(marks.highest_heard)) => continue,
                _ = shared.vouched_at_ms.until(|at_ms| shared.has_leapt_since(*at_ms)) => continue,
                _ = ctx.sleep(MARK_INTERVAL) => {},
            }
            let ((epoch, view), own) =
                (*shared.journaled_view.lock(), marks.with(|it| it.own.mark));
            let mark = own.and(Mark { epoch, view, height: shared.stored.height() });
            if mark != own {
                *keyring.stored_seal.lock() =
                    shared.stored.get().and_then(|it| PausesProof::of(&it));
                keyring.set_mark(mark)?;
                self.publish(mark);
            }
            if (epoch, view) > at_start {
                shared.has_voted.set(true);
            }
        }
    }
}

/// Waits until the replica has stored a version at `height` or above.
async fn regain(shared: &Shared, height: u64) {
    let stored = shared.stored.height();
    if stored < height {
        let text = format!("steps/ and images/ end at height {stored}, but had reached {height}");
        shared.problems.raise(ProblemKind::DamagedFile, text);
        shared.disk_fault.set(Some(CannotVote::LostVersions));
        shared.stored.after(height - 1).await;
        shared.disk_fault.set(None);
    }
}

async fn check(ctx: &impl Runtime, shared: &Shared, mark: Mark, who: &str) -> anyhow::Result<()> {
    // It never votes in an epoch before that of its stored version.
    let Mark { epoch, view, .. } = mark;
    if epoch < shared.stored_epoch() || (epoch, view) == (0, 0) {
        return Ok(());
    }
    let votes = StoredVotes::read(ctx, epoch).await?;
    if votes.last_view() >= Some(view) {
        return Ok(());
    }
    Err(rejoin::convict(ctx, votes.damage().unwrap_or(loss(mark, who).context(Unfit))).await)
}

fn loss(Mark { epoch, view, .. }: Mark, who: &str) -> anyhow::Error {
    anyhow::anyhow!(
        "its disk has gone back: {who} that it got to view {view} of epoch {epoch}, \
         and its vote journal {} ends before that",
        journal_of(epoch)
    )
}

#[cfg(test)]
mod tests;
