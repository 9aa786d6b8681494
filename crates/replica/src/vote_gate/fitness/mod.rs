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

mod exchange;
mod reads;
pub mod rejoin;
pub mod witness;

use crate::{
    secrets::{Keyring, PeersMarks},
    unfit::{OrUnfit, Unfit},
    vote_gate::VoteGate,
    votes::{StoredVotes, journal_of},
};
use commonware_macros::select;
use ed25519_dalek::SigningKey;
use futures::{FutureExt as _, future::join_all};
use septet_follower::runtime::{Runtime, Watched};
use septet_ledger::{CannotVote, PausesProof, ProblemKind, SealedPauses, Site};
use septet_protocol::{
    rejoin::Standstill,
    wire::{Mark, Recollection, Reply, SignedMark},
};
use septet_zone::trie::Hash;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
    time::Duration,
};

/// A disk that goes back by less than this is left to the [`witness`] and to [`Finalizations`].
///
/// [`Finalizations`]: crate::votes::Finalizations
pub const MARK_INTERVAL: Duration = Duration::from_millis(500);
/// A genuine mark has under half of this. A hostile peer's must not fill the disk.
const MAX_MARK_BYTES: usize = 2 << 10;

impl PeersMarks {
    /// Returns the highest mark of the same signer.
    fn keep(&self, gate: &VoteGate, new: SignedMark) -> SignedMark {
        let site = gate.chain.head.with(|head| head.affairs.roster.site_of(&new.identity));
        let is_small = borsh::object_length(&new).is_ok_and(|bytes| bytes <= MAX_MARK_BYTES);
        let Some(site) = site.filter(|_| is_small && new.is_genuine()) else { return new };
        let mut marks = self.0.lock();
        let kept = marks.entry(site).or_insert_with(|| new.clone());
        if kept.identity != new.identity || kept.mark < new.mark || is_forked(kept, gate) {
            *kept = new;
        }
        kept.clone()
    }
}

fn sign_mark(mark: Mark, run: u64, gate: &VoteGate, key: &SigningKey) -> SignedMark {
    SignedMark::new(mark, run, gate.chain.stored.get().as_deref(), key)
}

/// Whether `mark` was made in another history than this replica's.
fn is_forked(mark: &SignedMark, gate: &VoteGate) -> bool {
    mark.history.as_ref().is_some_and(|history| !gate.chain.agrees_with(history))
}

/// Keeps a peer's `mark`, and answers it.
fn recollect(gate: &VoteGate, mark: SignedMark) -> Recollection {
    let seal = gate.chain.sealed.get().and_then(|version| PausesProof::of(&version));
    let (block_height, finalizations) = (gate.highest_block.get(), gate.finalizations.show());
    Recollection { mark: gate.peers_marks.keep(gate, mark), seal, block_height, finalizations }
}

/// Answers a peer's `mark` from what is stored beside the zone.
fn recollect_while_loading(gate: &VoteGate, keyring: &Keyring, mark: SignedMark) -> Recollection {
    let is_askers = |kept: &&SignedMark| kept.identity == mark.identity;
    let kept = gate.peers_marks.0.lock().values().find(is_askers).cloned();
    let (seal, finalizations) = (keyring.stored_seal.lock().clone(), gate.finalizations.show());
    Recollection { mark: kept.unwrap_or(mark), seal, block_height: 0, finalizations }
}

/// The reply to a peer's `mark`.
pub fn answer_mark(
    gate: &VoteGate,
    keyring: &Keyring,
    mark: SignedMark,
    is_loading: bool,
) -> Option<Reply> {
    Some(if is_loading {
        Reply::Loading(recollect_while_loading(gate, keyring, mark).into())
    } else if is_forked(&mark, gate) {
        Reply::Forked(gate.node.identity, PausesProof::of(&*gate.chain.sealed.get()?)?.into())
    } else {
        Reply::Mark(recollect(gate, mark).into())
    })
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
    shown: Vec<Shown>,
}

/// The finalizations in a peer's first answer, and the seal that tells which history they are of.
struct Shown {
    site: Site,
    seal: Option<SealedPauses>,
    finalizations: Vec<bytes::Bytes>,
}

impl Marks {
    pub fn for_peer(&self, site: Site) -> SignedMark {
        if self.unsealed.contains_key(&site) { &self.own } else { &self.first }.clone()
    }

    pub fn hear(&mut self, gate: &VoteGate, site: Site, answer: Recollection, after_leap: bool) {
        let sealed = answer.seal.as_ref().map_or(0, PausesProof::claimed_height);
        let unsealed = sealed.saturating_add(1)..=answer.block_height;
        let is_first = self.unsealed.insert(site, unsealed).is_none();
        self.weigh(gate, site, answer, is_first || after_leap);
    }

    /// Such a peer does not count as having answered, since it may find more in its files.
    pub fn hear_while_loading(
        &mut self,
        gate: &VoteGate,
        port: (Site, bool),
        answer: Recollection,
        after_leap: bool,
    ) {
        let is_first = self.loading.insert(port);
        self.weigh(gate, port.0, answer, is_first || after_leap);
    }

    /// Only a first answer says how far the log has got, or a hostile peer could keep it waiting.
    fn weigh(&mut self, gate: &VoteGate, site: Site, answer: Recollection, is_first: bool) {
        let Recollection { mark: theirs, seal, finalizations, .. } = answer;
        let highest = self.highest_heard.and(theirs.mark);
        // One of this run that it has not made yet shows that its memory was restored too.
        let is_forgotten = theirs.run != self.own.run || theirs.mark > self.own.mark;
        if highest != self.highest_heard
            && theirs.identity == gate.node.identity
            && is_forgotten
            && theirs.is_genuine()
            && !is_forked(&theirs, gate)
        {
            self.highest_heard = highest;
            gate.rejoining.lock().is_contradicted = true;
        }
        let seal = seal.filter(|_| is_first).zip(gate.chain.sealed.get());
        let sealed = seal.and_then(|(proof, own)| {
            proof.verify_with_block(&gate.node.cluster.origin, &own.key())
        });
        if is_first && sealed.as_ref().is_none_or(|(sealed, _)| gate.chain.agrees_with(sealed)) {
            self.seals.extend(sealed.clone());
            self.hear_finalizations(
                gate,
                Shown { site, seal: sealed.map(|it| it.0), finalizations },
            );
        }
    }

    /// Rule: those of a history that f + 1 peers contradict do not count, since no quorum goes on with
    /// it. A replica whose own version is from before the fork cannot tell otherwise.
    fn hear_finalizations(&mut self, gate: &VoteGate, new: Shown) {
        let cluster = &gate.node.cluster;
        let hear = |it: &Shown| {
            gate.finalizations.hear(it.finalizations.clone(), cluster.genesis.sites.len())
        };
        hear(&new);
        self.shown.push(new);
        let is_lost = |one: &Shown| {
            let others = self.shown.iter().filter(|other| {
                one.seal.as_ref().zip(other.seal.as_ref()).is_some_and(|(a, b)| !a.agrees_with(b))
            });
            BTreeSet::from_iter(others.map(|it| it.site)).len() > cluster.faults()
        };
        if self.shown.iter().any(is_lost) {
            gate.finalizations.forget_shown();
            self.shown.iter().filter(|it| !is_lost(it)).for_each(hear);
        }
    }

    /// The heights and blocks of those seals. Rule: one of another history does not count, and the
    /// replica may have taken its own side of the fork only since it was shown.
    fn proven(&self, gate: &VoteGate) -> impl Iterator<Item = (u64, Hash)> {
        self.seals.iter().filter(|it| gate.chain.agrees_with(&it.0)).map(|it| (it.0.height(), it.1))
    }

    /// The blocks of the versions that peers have proven, that this replica lacks, and that its votes might undo.
    ///
    /// A hostile site may withhold a version, and this replica's vote may be needed to seal it again.
    /// But then f + 1 correct sites have kept its block, unless their disks have gone back. One that
    /// has the version does not count: it hands that over, and f liars would make f + 1 with it.
    fn forgotten_blocks(&self, gate: &VoteGate) -> Vec<Hash> {
        let own = gate.chain.sealed.height() + 1..=gate.highest_block.get();
        let is_forgotten = |(height, _): &(u64, Hash)| {
            let holders = self.unsealed.values().chain([&own]).filter(|it| it.contains(height));
            height >= own.start() && holders.count() <= gate.node.cluster.faults()
        };
        self.proven(gate).filter(is_forgotten).map(|(_, block)| block).collect()
    }

    fn lacks_forgotten_version(&self, gate: &VoteGate) -> bool {
        !self.forgotten_blocks(gate).is_empty()
    }
}

/// As [`run`], but a replica that is found out before it has voted stays to [`rejoin`]. If no quorum
/// is left to replace it, the zone would be dark without its pledge.
pub async fn run_or_rejoin(
    ctx: impl Runtime,
    gate: Arc<VoteGate>,
    keyring: Arc<Keyring>,
) -> anyhow::Result<()> {
    let was_known = rejoin::has_lost_votes(&ctx).await?;
    let Err(finding) = run(ctx.child("check"), gate.clone(), keyring.clone()).await else {
        return Ok(());
    };
    if was_known || gate.may_vote.get() || !rejoin::has_lost_votes(&ctx).await? {
        return Err(finding);
    }
    tracing::warn!("{}", finding.root_cause());
    run(ctx.child("rejoin"), gate, keyring).await
}

/// Checks the disk, says when the replica may vote, and keeps the marks up to date. Ends only with
/// an error.
async fn run(ctx: impl Runtime, gate: Arc<VoteGate>, keyring: Arc<Keyring>) -> anyhow::Result<()> {
    gate.rejoining.lock().may_lack_saved_updates = true;
    let kept = keyring.mark().or_unfit()?;
    let has_lost_votes = rejoin::has_lost_votes(&ctx).await?;
    if !has_lost_votes {
        check(&ctx, &gate, kept, "its secrets show").await?;
    }
    let run = gate.node.date_ms();
    let own = sign_mark(kept, run, &gate, keyring.identity());
    let (first, (unsealed, loading, seals, shown)) = (own.clone(), Default::default());
    let highest_heard = kept.and(gate.witnessed.lost());
    let marks = Marks { first, own, highest_heard, unsealed, loading, seals, shown };
    let marks = Watched::new(marks);
    let fitness = Fitness { ctx: &ctx, gate: &gate, keyring: &keyring, marks: &marks };
    let vouch_and_mark = async {
        let rejoined = match has_lost_votes {
            true => Some(rejoin::wait(&ctx, &gate, &marks).await?),
            false => fitness.vouch().await.map(|()| None)?,
        };
        fitness.keep_marks(rejoined).await
    };
    select! {
        failure = vouch_and_mark => failure,
        _ = exchange::exchange_marks(&ctx, &gate, &marks) => Ok(()),
        _ = rejoin::look_after_straggler(&ctx, &gate) => Ok(()),
    }
}

struct Fitness<'a, E> {
    ctx: &'a E,
    gate: &'a Arc<VoteGate>,
    keyring: &'a Keyring,
    marks: &'a Watched<Marks>,
}

impl<E: Runtime> Fitness<'_, E> {
    async fn vouch(&self) -> anyhow::Result<()> {
        let Self { ctx, gate, marks, .. } = *self;
        let is_settled = |marks: &Marks, site: Site| {
            marks.unsealed.contains_key(&site)
                || gate.absent_at_start.get().is_some_and(|absent| absent.contains(&site))
        };
        let have_answered = |it: &Marks| {
            it.unsealed.len() + 1 >= gate.node.cluster.quorum()
                || gate.node.peers().all(|site| is_settled(it, site))
        };
        select! {
            _ = marks.until(have_answered) => {},
            _ = ctx.sleep(gate.node.timing.exchange) => {},
        }
        self.check_what_was_heard().await?;
        gate.disk_is_sound.set(true);

        // With so few sites it must pledge without them, or a withheld seal would darken the zone.
        // Rule: a mark counts as soon as it is shown, since no quorum may ever answer.
        let are_few = |it: &Marks| it.unsealed.len() + 1 < gate.node.cluster.quorum();
        // Rule: a quorum that has just started pledges only once the others have had the time to
        // answer. One that has pledged for as long as an outage takes goes on, until it is contradicted.
        let outage_at = ctx.current() + gate.node.timing.absence;
        let ends_pledges = |it: &Marks| {
            let is_wary = ctx.current() < outage_at || it.lacks_forgotten_version(gate);
            let has_news = it.highest_heard != it.own.mark || (!are_few(it) && is_wary);
            let mut rejoining = gate.rejoining.lock();
            rejoining.may_lack_saved_updates =
                has_news || (rejoining.may_lack_saved_updates && !are_few(it));
            has_news
        };
        while marks.with(|it| are_few(it)) {
            marks.until(|it| ends_pledges(it) || !are_few(it)).await;
            self.check_what_was_heard().await?;
        }
        let answered_in_time = |site| async move {
            let [exchange, _] = gate.node.timing.exchange_and_retry(gate.node.site, site);
            select! {
                _ = marks.until(|it| is_settled(it, site)) => {},
                _ = ctx.sleep(exchange) => {},
            }
        };
        let mut all_have_answered =
            pin!(join_all(gate.node.peers().map(answered_in_time)).map(drop));
        select! {
            _ = marks.until(ends_pledges) => all_have_answered.await,
            _ = &mut all_have_answered => { marks.with(|it| ends_pledges(it)); },
        }
        self.check_what_was_heard().await?;
        // A version that is not withheld has mostly come by then.
        let overdue_at = ctx.current() + gate.node.timing.exchange;
        while marks.with(|marks| marks.lacks_forgotten_version(gate)) {
            gate.rejoining.lock().is_contradicted = true;
            gate.rejoining.lock().may_lack_saved_updates = true;
            // Rule: a pledge that lists a version's blocks is as good as one from that version.
            let blocks = marks.with(|it| {
                let is_all = it.highest_heard == it.own.mark && ctx.current() >= overdue_at;
                if is_all { it.forgotten_blocks(gate) } else { Vec::new() }
            });
            gate.rejoining.lock().lacks_only = blocks;
            ctx.sleep(gate.node.timing.pace).await;
        }
        gate.rejoining.lock().lacks_only.clear();
        self.check_what_was_heard().await?;
        gate.rejoining.lock().may_lack_saved_updates = false;
        Ok(())
    }

    /// Returns when its disk has all that the peers have so far shown it to have had.
    async fn check_what_was_heard(&self) -> anyhow::Result<()> {
        let (heard, own) = self.marks.with(|marks| (marks.highest_heard, marks.own.mark));
        if heard != own {
            // The evidence must outlast the peer that has shown it.
            self.keyring.set_mark(heard)?;
            check(self.ctx, self.gate, heard, "its witness or a peer shows").await?;
            self.publish(heard);
        }
        if self.gate.witnessed.shows_lost_votes() {
            let finding = "its disk has gone back: its witness shows a vote that its journal lacks";
            return Err(rejoin::convict(self.ctx, anyhow::anyhow!(finding).context(Unfit)).await);
        }
        regain(self.gate, heard.height).await;
        self.gate.witnessed.note_regained();
        Ok(())
    }

    fn publish(&self, mark: Mark) {
        let run = self.marks.with(|marks| marks.own.run);
        let own = sign_mark(mark, run, self.gate, self.keyring.identity());
        self.marks.update(|marks| marks.own = own);
    }

    async fn keep_marks(&self, rejoined: Option<Standstill>) -> anyhow::Result<()> {
        let Self { ctx, gate, keyring, marks } = *self;
        let epoch = gate.chain.head.with(|head| head.progress.epoch);
        let last_view = StoredVotes::read(ctx, epoch).await?.last_view().unwrap_or(0);
        let (mut at_start, vouched) = ((epoch, last_view), marks.with(|marks| marks.own.mark));
        // An earlier run may have voted in an epoch that this one has yet to reach.
        if let Some(view) = StoredVotes::read(ctx, epoch + 1).await?.last_view() {
            at_start = (epoch + 1, view);
            gate.journaled_view.set(at_start);
        }
        // A peer that answers late can still convict the disk, whatever the journal has gained.
        // A rejoin excuses only the votes that it has allowed for.
        let is_loss = |heard: Mark| {
            (heard.epoch, heard.view) > at_start.max((vouched.epoch, vouched.view))
                && heard.epoch >= gate.chain.stored_epoch()
                && !rejoined.is_some_and(|it| it.explains((heard.epoch, heard.view)))
        };
        loop {
            let date_ms = gate.node.date_ms();
            if gate.has_leapt_since(gate.vouched_at_ms.get()) {
                marks.with(|marks| (marks.seals, marks.shown) = Default::default());
                gate.peers.doubt_histories(gate.node.peers());
                select! {
                    _ = exchange::exchange_marks_after_leap(ctx, gate, marks) => {},
                    _ = ctx.sleep(gate.node.timing.exchange) => {},
                }
                gate.finalizations.prove_for_head(&mut ctx.child("floor"), &gate.chain.head);
                while marks
                    .with(|it| it.lacks_forgotten_version(gate) && !is_loss(it.highest_heard))
                {
                    ctx.sleep(gate.node.timing.pace).await;
                }
            }
            let heard = marks.with(|marks| marks.highest_heard);
            if is_loss(heard) {
                gate.rejoining.lock().may_lack_saved_updates = true;
                keyring.set_mark(heard.and(marks.with(|marks| marks.own.mark)))?;
                let finding = loss(heard, "a peer that has answered late shows");
                return Err(rejoin::convict(ctx, finding.context(Unfit)).await);
            }
            gate.vouched_at_ms.set(Some(date_ms));
            if !gate.may_vote.get() {
                gate.may_vote.set(true);
            }
            select! {
                _ = marks.until(|marks| is_loss(marks.highest_heard)) => continue,
                _ = gate.vouched_at_ms.until(|at_ms| gate.has_leapt_since(*at_ms)) => continue,
                _ = ctx.sleep(MARK_INTERVAL) => {},
            }
            let ((epoch, view), own) = (gate.journaled_view.get(), marks.with(|it| it.own.mark));
            let mark = own.and(Mark { epoch, view, height: gate.chain.stored.height() });
            if mark != own {
                *keyring.stored_seal.lock() =
                    gate.chain.stored.get().and_then(|it| PausesProof::of(&it));
                keyring.set_mark(mark)?;
                self.publish(mark);
            }
            if (epoch, view) > at_start {
                gate.has_voted.set(true);
            }
        }
    }
}

/// Waits until the replica has stored a version at `height` or above.
async fn regain(gate: &VoteGate, height: u64) {
    let stored = gate.chain.stored.height();
    if stored < height {
        let text = format!("steps/ and images/ end at height {stored}, but had reached {height}");
        gate.node.problems.raise(ProblemKind::DamagedFile, text);
        gate.disk_fault.set(Some(CannotVote::LostVersions));
        gate.chain.stored.after(height - 1).await;
        gate.disk_fault.set(None);
    }
}

async fn check(ctx: &impl Runtime, gate: &VoteGate, mark: Mark, who: &str) -> anyhow::Result<()> {
    // It never votes in an epoch before that of its stored version.
    let Mark { epoch, view, .. } = mark;
    if epoch < gate.chain.stored_epoch() || (epoch, view) == (0, 0) {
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
