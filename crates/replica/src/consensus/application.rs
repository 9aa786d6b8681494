//! What Simplex asks of the application: propose a block, judge one, and vouch for having it.

use super::{
    Blocks, Consensus, Leaders, Likely, PeerHealth,
    batches::{Batches, Window},
    copies::{Copies, Kind},
    outline,
    punctuality::Punctuality,
    resend::OpenVotes,
    stragglers::Stragglers,
    timer::ViewTimer,
    votes::Votes,
};
use crate::{
    dates::Dates,
    hooks::VoterHooks,
    mempool::{Fingerprint, Held, Mempool, Proposed, fingerprint},
    vote_gate::VoteGate,
    votes::{Finalizations, Scheme},
};
use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        types::{Activity, Attributable, Certificate, Context, Vote},
    },
    types::{Participant, Round},
};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use rand::RngExt as _;
use septet_follower::{
    Chain, Node,
    runtime::{Runtime, Watched, now_ms},
};
use septet_ledger::{Block, Flaw};
use septet_protocol::{
    Identity, encode,
    leases::{Ballot, Bystanders},
    pacemaker::{Event, Obstacle, limits},
    timetable::Timetable,
};
use septet_zone::trie::Hash;
use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// A replica stops voting when ordering has run this far ahead of its seals, which bounds the
/// finalized blocks that it holds. The [`limits`] bound the others.
const MAX_UNSEALED_BLOCKS: u64 = 256;

type View = Context<Digest, PublicKey>;

/// With the height of the table of delays, and the first view of the term, that it is for.
type LastTimetable = ((u64, u64), Option<Arc<Timetable>>);

/// One epoch's voter. Simplex holds several clones.
pub struct Voter<E>(Arc<Inner<E>>);

struct Inner<E> {
    ctx: E,
    node: Arc<Node>,
    chain: Arc<Chain>,
    gate: Arc<VoteGate>,
    dates: Arc<Dates>,
    hooks: Arc<dyn VoterHooks>,
    finalizations: Arc<Finalizations>,
    likely: Arc<Likely>,
    blocks: Arc<Blocks>,
    mempool: Arc<Mempool>,
    leaders: Leaders,
    health: Arc<PeerHealth>,
    timer: Arc<ViewTimer>,
    votes: Mutex<Votes>,
    punctuality: Watched<Punctuality>,
    timetable: Mutex<LastTimetable>,
    window: Mutex<Window>,
    open_votes: Arc<OpenVotes>,
    copies: Arc<Copies>,
    stragglers: Arc<Stragglers>,
}

impl<E> Clone for Voter<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Runtime> Voter<E> {
    pub fn new(
        ctx: E,
        consensus: &Consensus<E>,
        leaders: &Leaders,
        timer: &Arc<ViewTimer>,
        open_votes: &Arc<OpenVotes>,
    ) -> Self {
        consensus.blocks.timetable().set(None);
        Self(Arc::new(Inner {
            ctx,
            node: consensus.node.clone(),
            chain: consensus.chain.clone(),
            gate: consensus.gate.clone(),
            dates: consensus.dates.clone(),
            hooks: consensus.hooks.clone(),
            finalizations: consensus.finalizations.clone(),
            likely: consensus.likely.clone(),
            blocks: consensus.blocks.clone(),
            mempool: consensus.mempool.clone(),
            leaders: leaders.clone(),
            health: consensus.health.clone(),
            timer: timer.clone(),
            votes: Mutex::default(),
            punctuality: Watched::new(Punctuality::unknown(consensus.node.meter.now())),
            timetable: Mutex::default(),
            window: Mutex::default(),
            open_votes: open_votes.clone(),
            copies: Arc::default(),
            stragglers: Arc::default(),
        }))
    }

    pub fn copies(&self) -> Arc<Copies> {
        self.0.copies.clone()
    }

    pub fn stragglers(&self) -> Arc<Stragglers> {
        self.0.stragglers.clone()
    }

    /// Works on an answer for as long as Simplex wants it.
    fn answer<T, Work>(&self, work: impl FnOnce(Arc<Inner<E>>) -> Work) -> oneshot::Receiver<T>
    where
        T: Send + 'static,
        Work: Future<Output = T> + Send + 'static,
    {
        let (mut sender, receiver) = oneshot::channel();
        let work = work(self.0.clone());
        self.0.ctx.child("answer").spawn(move |_| async move {
            select! {
                _ = sender.closed() => {},
                answer = work => drop(sender.send(answer)),
            }
        });
        receiver
    }
}

impl<E: Runtime> Inner<E> {
    /// Rule: a proposal is also its leader's vote, so it waits for as long as that vote would.
    async fn propose(self: Arc<Self>, view: View) -> Digest {
        let mut block = loop {
            match self.draft(&view).await {
                Some(block) => break block,
                None => self.wait_for_date(view.round).await,
            }
        };
        self.hooks.propose(&mut block);
        let held = Held::new(Arc::new(block));
        self.accept(&held);
        Digest(held.digest)
    }

    async fn wait_for_date(&self, round: Round) {
        self.timer.step(round.view().get(), Event::Blocked(Obstacle::DatesDiffer));
        self.ctx.sleep(self.node.timing.exchange).await;
    }

    /// This replica's block for `view`, unless it would not vote for that block's date.
    async fn draft(&self, view: &View) -> Option<Block> {
        let parent = view.parent.1.0;
        let (number, terms) = (view.round.view().get(), self.timer.terms);
        // A term's first block shows at once that its leader is there.
        let is_first = terms.length > 1 && terms.start(number) == number;
        let idle = if is_first { Duration::ZERO } else { self.node.timing.idle };
        let mut time_is_up = pin!(self.ctx.sleep(idle));
        self.timer.permit(&self.ctx, number).await;
        self.wait_to_vote(view.round, view.parent.0.get()).await;
        let (parent_height, parent_time_ms) = self.height_and_time(parent).await;
        let parent_held = self.blocks.get(&parent);
        let parent_at = self.proposed_at(parent_held.as_deref(), parent_time_ms);
        let since_parent = self.node.meter.now().saturating_sub(parent_at);
        let in_crowd = self.mempool.gap_in_crowd(parent_held.as_deref());
        let gap = in_crowd.unwrap_or_else(|| {
            self.mempool.block_gap().max(self.health.pacemaker(|it| it.gap_for_loss()))
        });
        // Even a sleep of no length would last until the timers' next millisecond.
        if let Some(rest) = gap.checked_sub(since_parent) {
            self.ctx.sleep(rest).await;
        }
        self.timer.uncongested(&self.ctx, in_crowd.is_some()).await;

        let mut block = Block {
            epoch: view.round.epoch().get(),
            view: view.round.view().get(),
            height: parent_height + 1,
            parent,
            leader: self.node.site,
            ..Block::default()
        };
        loop {
            if self.timer.is_epoch_over() {
                block = Block { sign_more: false, updates: Vec::new(), ..block };
                break time_is_up.await;
            }
            let (executed, sealed) =
                (self.chain.head.get().progress.height, self.chain.sealed.height());
            let unsealed = || self.ancestors(parent, sealed);
            let own_us = self.mempool.cost_us_of(block.leader, unsealed());
            let batch_due_in = self.batch_due_in(unsealed());
            block.sign_more = batch_due_in == Some(Duration::ZERO);
            let proposed = self.proposed(parent);
            let arrivals = self.mempool.fill(&mut block, &proposed, parent_time_ms, own_us);
            let said = block.notices.len() + block.hellos.len() + block.mandates.len();
            if block.sign_more || block.updates.len() + said > 0 {
                break;
            }
            let batch_is_due = async {
                match batch_due_in {
                    Some(wait) => self.ctx.sleep(wait).await,
                    None => std::future::pending().await,
                }
            };
            select! {
                _ = &mut time_is_up => break,
                _ = batch_is_due => {},
                _ = self.mempool.arrival_after(arrivals) => {},
                // Nothing tells when a registrar's rate has covered its next update.
                _ = self.ctx.sleep(self.node.timing.pace) => {},
                _ = self.chain.sealed.after(sealed) => {},
                _ = self.chain.head.until(|head| head.progress.height > executed) => {},
            }
        }
        if block.sign_more {
            self.window.lock().note_order(self.node.meter.now());
        }
        self.dates.add_uptimes(&mut block);
        // The raise draws the zone's salt from its block.
        block.hellos.extend(block.raise().map(|_| self.ctx.child("salt").random::<[u8; 16]>()));
        let finalized_view = self.blocks.finalized_view(block.epoch);
        self.health.pacemaker(|it| it.fit(&mut block, view.parent.0.get(), finalized_view));
        let is_timely = self.dates.stamp(&mut block, parent_time_ms);
        (is_timely || !self.hooks.heeds_dates()).then_some(block)
    }

    fn batches(&self) -> Batches {
        let Node { cluster, timing, .. } = &*self.node;
        let batches = self.chain.head.with(|head| Batches::new(cluster, head, timing));
        match self.chain.sealed.get().is_some_and(|it| it.state().has_queued_glue()) {
            true => batches.with_queued_glue(!self.mempool.is_out_of_memory()),
            false => batches,
        }
    }

    /// Rule: a replica at its memory limit votes for no batch of glue.
    fn check_batch(&self, block: &Block) -> Result<(), Flaw> {
        match block.sign_more && self.mempool.is_out_of_memory() && self.batches().is_glue {
            true => Err(Flaw::OutOfMemory),
            false => Ok(()),
        }
    }

    fn batch_due_in(&self, unsealed: impl Iterator<Item = Arc<Held>>) -> Option<Duration> {
        let unsealed = unsealed.filter(|held| held.block.sign_more).count();
        self.window.lock().due_in(&self.batches(), unsealed, self.node.meter.now())
    }

    fn has_room_for_batch(&self, unsealed: impl Iterator<Item = Arc<Held>>) -> bool {
        self.batches().have_room(unsealed.filter(|held| held.block.sign_more).count())
    }

    fn accept(self: &Arc<Self>, held: &Arc<Held>) {
        self.blocks.keep(held);
        // A large block is rehearsed beside the votes to notarize it, and so delays no round of signing.
        // So is any block at a site whose fence has far to go. Not after a failed view, or a series of
        // those would take up all places for speculations.
        let Node { site, cluster, timing, .. } = &*self.node;
        let is_remote = timing.fences_on_accepting(*site, held.block.leader, cluster.quorum());
        let parent = self.blocks.get(&held.block.parent);
        let follows_parent = held.block.view == 1
            || parent.is_some_and(|parent| parent.block.view + 1 == held.block.view);
        if follows_parent && (is_remote || outline::is_large_and_far(held, timing)) {
            self.likely.add(held);
        }
        if is_remote {
            self.blocks.ballots.note(Ballot::Accepted(held.round(), held.digest));
        }
        self.note_accepted(held);
    }

    fn note_accepted(self: &Arc<Self>, held: &Arc<Held>) {
        let has_updates = !held.block.updates.is_empty();
        self.timer.step(held.block.view, Event::Accepted { has_updates });
        if self.timer.is_epoch_over() {
            return;
        }
        let until_ms = now_ms(&self.ctx) + self.node.timing.retry.as_millis() as u64;
        if !outline::is_large_and_far(held, &self.node.timing) {
            return self.mempool.note_accepted(held, until_ms);
        }
        let (mempool, held) = (self.mempool.clone(), held.clone());
        self.ctx.child("accepted").shared(true).spawn(move |ctx| async move {
            ctx.sleep(outline::VOTE_FIRST).await;
            mempool.note_accepted(&held, until_ms);
        });
    }

    /// When a block of this date was proposed, on this replica's uptime.
    fn proposed_at(&self, held: Option<&Held>, date_ms: u64) -> Duration {
        let (now, age_ms) = (self.node.meter.now(), self.node.date_ms().saturating_sub(date_ms));
        let came_at = held.and_then(|held| held.kept_at.get().copied()).unwrap_or(now);
        self.node.timing.sent_at(now.saturating_sub(Duration::from_millis(age_ms)), came_at)
    }

    /// The block `digest` and its ancestors, as far as they are above `height`.
    fn ancestors(&self, digest: Hash, height: u64) -> impl Iterator<Item = Arc<Held>> {
        std::iter::successors(self.blocks.get(&digest), |held| self.blocks.get(&held.block.parent))
            .take_while(move |held| held.block.height > height)
    }

    /// What a child of `parent` may leave out. Rule: every genuine update in a block that wins
    /// votes gets an outcome. A block that is dropped or void is nobody's ancestor, so its updates
    /// are proposed again at once.
    fn proposed(&self, parent: Hash) -> Proposed {
        let mut proposed = Vec::<Fingerprint>::new();
        for held in self.ancestors(parent, self.mempool.settled_height()) {
            proposed.extend(held.fingerprints.iter().chain(&held.notices));
            // By all their bytes, since a hostile leader may have spoilt the approvals.
            proposed.extend(held.block.mandates.iter().map(|it| fingerprint(&encode(it))));
            proposed.extend(held.block.hellos.iter().map(|it| fingerprint(it)));
        }
        Proposed::from_iter(proposed)
    }

    /// Judges the block's place and time, and the limits on its updates. All else that it carries
    /// is judged by execution.
    async fn verify(self: Arc<Self>, view: View, digest: Hash) -> bool {
        // The leader's own copy is usually just behind its vote.
        let held = self.obtain(view.round, digest, self.node.timing.retry / 2).await;
        let (block, parent) = (&held.block, view.parent.1.0);
        let (parent_height, parent_time_ms) = self.height_and_time(parent).await;
        let in_place = (block.epoch, block.view) == turn(view.round)
            && (block.parent, block.height) == (parent, parent_height + 1)
            && block.leader == self.leaders.of(block.view).site;
        if !in_place {
            return false;
        }
        let needed_view = limits::finalization_needed(self.timer.terms, block, held.bytes);
        self.blocks.finalization_of(block.epoch, needed_view).await;
        let checked = self.mempool.check(&held, self.ctx.child("sample"));
        if let Err(flaw) = checked.and_then(|()| self.check_batch(block)) {
            tracing::debug!(leader = block.leader, "no vote for {flaw}");
            if matches!(flaw, Flaw::OutOfMemory) {
                self.timer.step(block.view, Event::OutOfMemory { parent: view.parent.0.get() });
            }
            return false;
        }
        self.mempool.wait_for_level(block).await;
        // Rule: voters bound a block's date from both sides. Clocks differ, so one that disagrees
        // abstains, and does not call the block invalid. It looks again while the view lasts, which
        // can be long after an outage, since its clock may be set right meanwhile.
        while !self.gate.accepts_date(block, parent_time_ms) {
            self.wait_for_date(view.round).await;
        }
        self.wait_to_vote(view.round, view.parent.0.get()).await;
        // An honest leader may have seen a seal a little sooner.
        let mut sealed = self.chain.sealed.height();
        while !self.mempool.has_room_for(&held, self.ancestors(parent, sealed))
            || (block.sign_more && !self.has_room_for_batch(self.ancestors(parent, sealed)))
        {
            self.chain.sealed.after(sealed).await;
            sealed = self.chain.sealed.height();
        }
        self.timer.permit(&self.ctx, block.view).await;
        self.accept(&held);
        if !self.timer.is_epoch_over() && self.dates.censors_uptimes(block) {
            self.mempool.find_fault();
        }
        tracing::debug!(height = block.height, updates = block.updates.len(), "accepted a block");
        true
    }

    /// The block of `round`, as it arrives or from its [outline]. Peers are asked for it after `grace`.
    async fn obtain(&self, round: Round, digest: Hash, grace: Duration) -> Arc<Held> {
        let from_outline = async {
            let leader = self.leaders.of(round.view().get()).site;
            let outline = self.blocks.outline(leader, digest).await;
            let find = |updates: &[Fingerprint]| self.mempool.bytes_of(updates);
            match outline::fill(&self.ctx, &outline, find).await {
                Some(held) => held,
                None => std::future::pending().await,
            }
        };
        select! {
            held = self.blocks.obtain(&self.ctx, digest, grace) => held,
            held = from_outline => held,
        }
    }

    fn is_own(&self, signer: Participant) -> bool {
        let mut members = self.leaders.members().iter();
        members.any(|(it, voter)| it.identity == self.node.identity && *voter == signer)
    }

    /// Rule: a chair that has failed and its deputy have no lease until a later chair's block is final.
    /// In a slow cluster they are probably honest, and their queries would wait for nothing.
    fn note_failure(&self, round: Round) {
        self.punctuality.set(Punctuality::unknown(self.node.meter.now()));
        self.go_by(None);
        let (view, terms) = (round.view().get(), self.timer.terms);
        let partner = match terms.has_chair(view) {
            true => Some(terms.next_start(view)),
            false => (terms.length > 1).then(|| terms.start(view) - 1),
        };
        let site_of = |view| self.leaders.of(view).site;
        if !(self.timer.is_epoch_over() || self.health.pacemaker(|it| it.is_cluster_slow())) {
            let (leader, next) = (site_of(view), partner.map(site_of));
            self.blocks.ballots.note(Ballot::Failed { round: turn(round), leader, next });
        }
    }

    /// A nullification covers the rest of its term, where blocks may have been accepted already.
    fn note_nullified(&self, round: Round) {
        let ((epoch, view), terms) = (turn(round), self.timer.terms);
        let later = self.votes.lock().views_in(view + 1..terms.next_start(view));
        for view in [view].into_iter().chain(later) {
            self.blocks.ballots.note(Ballot::Nullified((epoch, view)));
        }
        self.note_failure(round);
    }

    async fn certify(self: Arc<Self>, round: Round, digest: Hash) -> bool {
        let sealed = self.chain.sealed.get();
        if sealed.is_none_or(|version| version.state().progress.digest != digest) {
            // What a vote to finalize decides is what a child of the block would go on from.
            self.wait_to_vote(round, round.view().get()).await;
            let held = self.obtain(round, digest, Duration::ZERO).await;
            let is_new = self.blocks.get(&digest).is_none();
            self.blocks.certify(&held);
            if is_new {
                self.note_accepted(&held);
            }
            self.likely.add(&held);
            let voter = self.clone();
            self.ctx.child("forward").spawn(move |_| async move { voter.forward(&held).await });
            self.blocks.written(&digest).await;
        }
        true
    }

    /// **Rule:** whoever has a notarized block sends it to the sites that have not voted for it. So
    /// all honest sites enter the next view within one delay of the first, and fetch nothing.
    /// Candidates with a ticket get it too, since they must be ready to vote in the next epoch.
    ///
    /// A site that is away gets no copies, which it would have to read before anything new. One that
    /// is catching up sends none of blocks that are long final.
    ///
    /// A far site's vote comes long after the notarization. If its last ones were punctual, its copy
    /// waits until that vote is late, or until this replica gives the chair up.
    async fn forward(&self, held: &Held) {
        let (Node { timing, meter, .. }, view) = (&*self.node, held.block.view);
        let (notarized_at, punctuality) = (meter.now(), self.punctuality.get());
        let mut sent = BTreeSet::new();
        if !punctuality.are_all_punctual(notarized_at) || self.timetable_of(view).is_none() {
            self.ctx.sleep(timing.straggler).await;
            let has_timetable = self.timetable_of(view).is_some();
            sent = self.lacking(held);
            sent.retain(|it| {
                !has_timetable || self.punctuality.with(|all| all.is_late(it, meter.now()))
            });
            self.blocks.forward(held, sent.clone());
            if !has_timetable {
                return self.go_by(None);
            }
        }
        let until_last_vote =
            self.timetable_of(view).map_or(Duration::ZERO, |it| it.until_last_vote);
        let due_at = notarized_at + until_last_vote + timing.slack / 2;
        select! {
            _ = self.ctx.sleep(due_at.saturating_sub(meter.now())) => {},
            _ = self.punctuality.until(|it| it.has_lapsed_since(&punctuality)) => {},
        }
        let late = self.lacking(held);
        self.blocks.forward(held, &late - &sent);
        let are_all_punctual = self.punctuality.with(|it| {
            it.note(late, meter.now());
            it.are_all_punctual(meter.now())
        });
        let is_calm = are_all_punctual && !self.node.peers().any(|it| self.health.is_away(it));
        self.go_by(self.timetable_of(view).filter(|_| is_calm));
    }

    /// This site's, if `view` is of the chair whose term it is in.
    fn timetable_of(&self, view: u64) -> Option<Arc<Timetable>> {
        let (Node { site, timing, cluster, .. }, terms) = (&*self.node, self.timer.terms);
        let is_current = terms.start(view) == terms.start(self.timer.view());
        if !(is_current && terms.has_chair(view)) || self.timer.is_epoch_over() {
            return None;
        }
        let (key, mut last) = ((timing.table_height, terms.start(view)), self.timetable.lock());
        if last.0 != key {
            let schedule = self.leaders.schedule();
            let bystanders = Bystanders::of(view, (&schedule, terms), cluster.faults());
            *last = (
                key,
                Timetable::new(timing, *site, schedule.leader(view), bystanders).map(Arc::new),
            );
        }
        last.1.clone()
    }

    fn go_by(&self, timetable: Option<Arc<Timetable>>) {
        self.blocks.timetable().set(timetable);
    }

    /// The incarnations that are present, and have not voted for a block, unless that is long final.
    fn lacking(&self, held: &Held) -> BTreeSet<Identity> {
        if self.blocks.finalized_view(held.block.epoch)
            > held.block.view + self.timer.terms.window + 1
        {
            return BTreeSet::new();
        }
        let mut lacking: BTreeSet<_> = self.chain.head.with(|head| {
            let present = head.affairs.incarnations().filter(|it| !self.health.is_away(it.0));
            present.map(|(_, member)| member.identity).collect()
        });
        for (peer, voter) in self.leaders.members() {
            if !self.votes.lock().is_missing(held.block.view, *voter, &held.digest) {
                lacking.remove(&peer.identity);
            }
        }
        lacking.remove(&self.node.identity);
        lacking
    }

    /// Of a block that may be known only as the one that made the newest version.
    async fn height_and_time(&self, digest: Hash) -> (u64, u64) {
        let executed =
            self.chain.head.wait(|head| Some(head.progress).filter(|p| p.digest == digest));
        select! {
            progress = executed => (progress.height, progress.time_ms),
            held = self.blocks.obtain(&self.ctx, digest, Duration::ZERO) => {
                (held.block.height, held.block.time_ms)
            },
        }
    }

    /// If ordering is too far ahead of the signers: the height that they must seal beyond.
    fn awaited_seal(&self, round: Round) -> Option<u64> {
        let finalized = self.blocks.finalized_height(round.epoch().get()).unwrap_or(0);
        let height = finalized.saturating_sub(MAX_UNSEALED_BLOCKS);
        // Nothing can be sealed before the key is made.
        (1..=height).contains(&self.chain.sealed.height()).then_some(height)
    }

    /// Every vote for a block waits here. It is a vote to go on from the block of view `parent`.
    async fn wait_to_vote(&self, round: Round, parent: u64) {
        if let Some(height) = self.awaited_seal(round) {
            self.chain.sealed.after(height).await;
        }
        self.gate.wait_after_leap(round.epoch().get(), parent).await;
    }
}

fn turn(round: Round) -> (u64, u64) {
    (round.epoch().get(), round.view().get())
}

impl<E: Runtime> Automaton for Voter<E> {
    type Context = View;
    type Digest = Digest;

    async fn propose(&mut self, view: View) -> oneshot::Receiver<Digest> {
        self.answer(|voter| async move { voter.propose(view).await })
    }

    async fn verify(&mut self, view: View, digest: Digest) -> oneshot::Receiver<bool> {
        self.answer(|voter| async move { voter.verify(view, digest.0).await })
    }
}

impl<E: Runtime> CertifiableAutomaton for Voter<E> {
    async fn certify(&mut self, round: Round, digest: Digest) -> oneshot::Receiver<bool> {
        self.answer(|voter| async move { voter.certify(round, digest.0).await })
    }
}

impl<E: Runtime> Relay for Voter<E> {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, digest: Digest, _: Plan<PublicKey>) -> Feedback {
        self.0.blocks.broadcast(&self.0.ctx, &digest.0);
        Feedback::Ok
    }
}

impl<E: Runtime> Reporter for Voter<E> {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let Inner { blocks, timer, votes, open_votes, copies, stragglers, .. } = &*self.0;
        match activity {
            Activity::Notarize(vote) => {
                votes.lock().note(vote.view().get(), vote.signer(), vote.proposal.payload.0);
                timer.note_vote(vote.signer(), vote.view().get(), false);
                if self.0.is_own(vote.signer()) {
                    // A block is flushed only once it is notarized, so a vote from the journal may lack it.
                    let view = vote.view().get();
                    if self.0.leaders.of(view).site == self.0.node.site
                        && blocks.get(&vote.proposal.payload.0).is_none()
                    {
                        timer.step(view, Event::BlockLost);
                    }
                    open_votes.note(Vote::Notarize(vote));
                }
            }
            // Its own votes are reported only once they are on disk.
            Activity::Nullify(vote) => {
                timer.note_vote(vote.signer(), vote.view().get(), true);
                if self.0.is_own(vote.signer()) {
                    self.0.gate.note_given_up(turn(vote.round));
                    self.0.note_failure(vote.round);
                    stragglers.note_nullify(vote);
                }
            }
            Activity::Finalize(vote) if self.0.is_own(vote.signer()) => {
                blocks.ballots.note(Ballot::Voted(turn(vote.round())));
                open_votes.note(Vote::Finalize(vote));
            }
            Activity::Finalization(finalization) => {
                let (round, digest) = (finalization.proposal.round, finalization.proposal.payload);
                copies.note(round, Kind::Finalization);
                blocks.finalize(round.epoch().get(), round.view().get(), digest.0);
                if let Some(held) = blocks.get(&digest.0).filter(|_| !timer.is_epoch_over()) {
                    let now = self.0.health.now();
                    let jitter = self.0.health.pacemaker(|it| it.turnaround_allowance(now));
                    self.0.mempool.note_finalized(held.block.height, jitter);
                }
                timer.step(round.view().get(), Event::Finalized);
                stragglers.note_certificate(Certificate::Finalization(finalization.clone()));
                self.0.finalizations.note(finalization);
            }
            Activity::Notarization(votes) => {
                copies.note(votes.proposal.round, Kind::Notarization);
                stragglers.note_certificate(Certificate::Notarization(votes.clone()));
                self.0.finalizations.note_notarization(votes);
            }
            Activity::Certification(votes) => timer.step(votes.view().get(), Event::Certified),
            Activity::Nullification(votes) => {
                self.0.note_nullified(votes.round());
                timer.step(votes.view().get(), Event::Nullified);
                // A term that fails while the voters wait for the signers needs no longer timeout.
                if self.0.awaited_seal(votes.round()).is_some() {
                    timer.step(votes.view().get(), Event::Blocked(Obstacle::SignersBehind));
                }
                stragglers.note_certificate(Certificate::Nullification(votes));
            }
            _ => {}
        }
        Feedback::Ok
    }
}
