//! A replica's part: while it cannot vouch, it asks for pledges, and has one ready for others.

use super::{
    doubts::{Branches, Outcome, Rehearsed},
    state::{Handover, Offer, OutageState},
};
use crate::{consensus::Blocks, secrets::Keyring, vote_gate::VoteGate, votes::Finalizations};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use futures::{
    FutureExt,
    future::{join_all, join3},
};
use septet_follower::{
    Chain, Head, Node, Peers, Standby,
    runtime::{Reader, Runtime, Watched},
    sync::{Source, Transfers, seal_watch},
};
use septet_ledger::{CannotVote, DiskState, Site, SiteCard, Version};
use septet_protocol::{
    Timing,
    leases::Ceiling,
    outage::{
        Answer, Doubts, Encoded, Inquiry, Lineup, MAX_BLOCKS, PledgeClient, Policy, Position,
        Successor, Tally, Word,
    },
    wire::{Reply, Request},
};
use septet_server::Exposed;
use septet_zone::trie::Hash;
use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// A replica's own doubts, and what they were worked out from.
struct Own {
    blocks: Vec<Hash>,
    rehearsed: Rehearsed,
    /// One of the blocks whose execution has failed.
    failed: Option<Hash>,
    doubts: Arc<Doubts>,
    encoded: Encoded,
}

/// The incarnations that have a ticket at `head`, or in a block that may follow it.
fn successors_after(head: &Head, own: Option<&Own>) -> BTreeSet<(Site, Successor)> {
    let later = own.iter().flat_map(|own| own.rehearsed.values());
    let later = later.filter(|it| it.progress.height > head.progress.height);
    let known = later.map(|it| &it.affairs).chain([&head.affairs]).flat_map(|it| it.incarnations());
    let new = known.filter(|it| head.affairs.roster.site_of(&it.1.identity).is_none());
    new.map(|(site, it)| (site, (it.identity, it.voting_key))).collect()
}

/// What the tasks of one epoch have in common.
struct Hearing {
    /// At its beginning.
    head: Head,
    inquiry: Mutex<Inquiry>,
    is_heard: Watched<bool>,
    /// The newest final block, when a peer last proved that the epoch has ended.
    shown: Mutex<Option<Hash>>,
    /// The final blocks that its doubts should list, and do not.
    wanted: Watched<Vec<Hash>>,
    /// The incarnations that a handover which this site has missed may have put in force.
    successors: Mutex<BTreeSet<(Site, Successor)>>,
    /// The uptime until which its witness has shown that the machine was not restored with its memory.
    witnessed_until: Mutex<Duration>,
}

/// The task that asks for pledges and prepares this replica's own. It outlasts the stages.
pub struct Watcher {
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub peers: Arc<Peers>,
    pub transfers: Arc<Transfers>,
    pub gate: Arc<VoteGate>,
    pub finalizations: Arc<Finalizations>,
    pub outage: Arc<OutageState>,
    pub keyring: Arc<Keyring>,
    pub policy: Policy,
    pub exposed: Exposed,
    /// The sites that this one does not hear.
    pub silent: Reader<Vec<Site>>,
    /// Once they are loaded, with the height that earlier runs are known to have stored.
    pub blocks: OnceLock<(Arc<Blocks>, u64)>,
    /// The same process has been asking with this since it was an understudy, and does while it exists.
    pub lookout: Mutex<Option<Arc<Standby>>>,
}

impl Watcher {
    /// Never ends.
    pub async fn watch_for_outage(&self, ctx: impl Runtime) {
        let standing = &self.outage;
        self.chain.stored.until(|it| it.as_ref().is_some_and(|it| it.seal().claim.whole)).await;
        // The vote journal may have put its flush off.
        if let Some(proof) = self.keyring.handover_proof() {
            self.finalizations.recall(proof, self.node.cluster.genesis.sites.len());
        }
        let mut earlier: Option<Tally> = None;
        loop {
            standing.reason_to_ask(|missed| !missed.is_empty()).await;
            let executed = self.chain.head.get();
            standing.handover.with(|it| it.take_if(|it| !it.is_ahead_of(&executed)));
            let head = standing.beyond(&executed);
            let (epoch, roster) = (head.progress.epoch, head.affairs.roster.clone());
            let (cluster, now) = (self.node.cluster.clone(), self.node.meter.now());
            let mut inquiry =
                Inquiry::new(cluster, self.node.site, self.outage_policy(), &roster, now);
            earlier = earlier.or_else(|| self.lookout.lock().take()?.tally());
            earlier.iter().for_each(|earlier| inquiry.tally.go_on_from(earlier));
            let inquiry = Mutex::new(inquiry);
            let (is_heard, shown, wanted, successors, witnessed_until) = Default::default();
            let hearing =
                &Hearing { head, inquiry, is_heard, shown, wanted, successors, witnessed_until };
            let others = roster.sites.iter().filter(|it| it.member.identity != self.node.identity);
            let asking = join_all(others.map(|card| self.ask(&ctx, card, hearing)));
            let deliberating = async {
                loop {
                    select! {
                        _ = standing.is_unsure.until(|is_unsure| !*is_unsure) => {},
                        _ = self.deliberate(&ctx, hearing) => {},
                        _ = self.ask_own_witness(&ctx, hearing) => {},
                    }
                    standing.withdraw();
                    hearing.wanted.set(Vec::new());
                    hearing.inquiry.lock().forget_outage();
                    standing.is_unsure.until(|is_unsure| *is_unsure).await;
                    hearing.inquiry.lock().tally.begin_again(self.node.meter.now());
                }
            };
            let is_later = |it: &Handover| it.after.progress.epoch > epoch;
            let epoch_has_ended = async {
                let is_behind = |it: &Head| {
                    it.progress.epoch < epoch && standing.beyond(it).progress.epoch == epoch
                };
                self.chain.head.until(|head| !is_behind(head)).await;
                self.chain.head.once(move |head| head.progress.epoch != epoch).await;
            };
            select! {
                // Rule: a replaced incarnation's pledge does not bind its successor.
                _ = epoch_has_ended => {},
                _ = standing.handover.until(|it| it.as_ref().is_some_and(is_later)) => {},
                _ = join3(deliberating, asking, self.borrow_what_is_wanted(&ctx, hearing)) => {},
            }
            standing.withdraw();
            earlier = Some(hearing.inquiry.lock().tally.clone());
        }
    }

    fn sealed(&self) -> Arc<Version> {
        self.chain.sealed.get().or(self.chain.stored.get()).expect("it has waited for one")
    }

    /// A predecessor's seal, which may be of a lost history, does not bind one that has taken over.
    fn outage_policy(&self) -> Policy {
        match self.chain.is_in_force() && self.gate.witnessed.disk() == DiskState::Confirmed {
            true => Policy { witnessed_height: 0, ..self.policy },
            false => self.policy,
        }
    }

    /// Asks for seals whenever it cannot vouch. Never ends.
    pub(crate) async fn watch_seals(&self, ctx: &impl Runtime) {
        let is_unsure = &self.outage.is_unsure;
        loop {
            is_unsure.until(|is_unsure| *is_unsure).await;
            select! {
                _ = is_unsure.until(|is_unsure| !*is_unsure) => {},
                _ = seal_watch::keep_asking(ctx, &self.transfers) => {},
            }
        }
    }

    /// In an outage, waits until it has found the silent sites absent. A replica that was restarted
    /// would otherwise take the queries back from a candidate that serves, and refuse them meanwhile.
    pub async fn wait_for_absences(&self, ctx: &impl Runtime) {
        let absent_at = self.node.meter.now() + self.node.timing.absence;
        let deadline = absent_at + self.node.timing.silence;
        let is_undecided = || {
            let view = self.exposed.view();
            // Until then it needs a quorum of pledges, and the next site may be about to restart.
            // But after a handover only its successor pledges, whose restart must then not be put off.
            let head = self.chain.head.get();
            let is_frail = view.outage.is_some()
                && self.node.meter.now() < absent_at
                && self.outage.beyond(&head).progress.epoch == head.progress.epoch;
            self.silent.with(Vec::len) > self.node.cluster.faults()
                && (is_frail || (view.awaits_pledges && view.outage.is_none()))
        };
        while self.chain.is_in_force() && is_undecided() && self.node.meter.now() < deadline {
            ctx.sleep(self.node.timing.renewal).await;
        }
    }

    /// Asks the site of `card` while this one misses it or cannot vouch, and then until it has answered.
    /// So hostile sites that grant a lease now and then do not make it wait for the absent ones each time.
    async fn ask(&self, ctx: &impl Runtime, card: &SiteCard, hearing: &Hearing) {
        let (site, to) = (card.id, card.member.identity);
        let (mut witness, mut dice) = (PledgeClient::default(), ctx.child("nonce"));
        let new_source = || Source::new(ctx.child("source"), self.transfers.clone(), site);
        let (mut source, mut wants_proof) = (new_source(), true);
        let reason_to_ask = || self.outage.reason_to_ask(|missed| missed.contains(&site));
        if !hearing.inquiry.lock().tally.is_owed_an_answer_by(site) {
            reason_to_ask().await;
        }
        loop {
            let mut nonce = [0; 16];
            rand_core::Rng::fill_bytes(&mut dice, &mut nonce);
            let mut question =
                witness.question(card.member.voting_key, hearing.head.progress.epoch, nonce);
            question.wants_proof = wants_proof;
            let asked_at = self.node.meter.now();
            hearing.inquiry.lock().tally.note_question(site, asked_at);
            let on_step = || hearing.inquiry.lock().tally.note_step(site, self.node.meter.now());
            let reply = source
                .ask_step_by_step(Request::Pledge(question), self.node.timing.absence, on_step)
                .await;
            let answer = match reply {
                // Its heights and serials are those of another history.
                Ok(Reply::Pledge(Answer::Pledges(..) | Answer::PledgesForGood(..)))
                    if self.peers.is_forked_peer(site, &to) =>
                {
                    None
                }
                Ok(Reply::Pledge(Answer::HandedOver(proof))) if wants_proof => {
                    let (cluster, finalizations) = (&self.node.cluster, &self.finalizations);
                    if !self.peers.is_forked_peer(site, &to)
                        && finalizations.take_proof(&mut dice, cluster, &hearing.head, proof)
                    {
                        *hearing.shown.lock() = finalizations.last_block(question.epoch);
                    }
                    wants_proof = false;
                    continue;
                }
                Ok(Reply::Pledge(answer)) => Some(answer),
                _ => None,
            };
            let successors = hearing.successors.lock().clone().into_iter();
            let successors = Vec::from_iter(successors.filter(|it| it.0 == site).map(|it| it.1));
            let word = witness.hear(&question, &successors, answer, asked_at).lasting(
                &self.node.cluster,
                &self.sealed(),
                Policy {
                    may_be_paused: self.policy.may_be_paused || self.exposed.has_missed_a_pause(),
                    ..self.policy
                },
            );
            let (pause, now) = (word.pause(&self.node.timing), self.node.meter.now());
            let has_answered = !matches!(word, Word::Nothing);
            hearing.inquiry.lock().tally.hear(site, word, now);
            hearing.is_heard.set(true);
            ctx.sleep((asked_at + pause).saturating_sub(now)).await;
            if has_answered && reason_to_ask().now_or_never().is_none() {
                (source, witness) = (new_source(), PledgeClient::default());
                reason_to_ask().await;
            }
        }
    }

    /// Its own pledge waits for the witness, as those do that it gives to others. Never ends.
    async fn ask_own_witness(&self, ctx: &impl Runtime, hearing: &Hearing) {
        if !self.policy.may_be_paused {
            return std::future::pending().await;
        }
        loop {
            let asked_at = self.node.meter.now();
            self.gate.reread_witness().await;
            *hearing.witnessed_until.lock() = asked_at;
            hearing.is_heard.set(true);
            let due_at = asked_at + self.node.timing.renewal;
            ctx.sleep(due_at.saturating_sub(self.node.meter.now())).await;
        }
    }

    /// Whether it cannot vouch, and its witness no longer shows that its memory was not restored.
    pub fn misses_witness(&self) -> bool {
        self.policy.may_be_paused && self.outage.is_unsure.get() && self.gate.has_witness_stopped()
    }

    /// Never ends. A block that it cannot get leaves its pledge as it is.
    async fn borrow_what_is_wanted(&self, ctx: &impl Runtime, hearing: &Hearing) {
        let borrow = |digest: Hash| async move {
            let (sealed, (blocks, _)) =
                (self.chain.sealed.get()?.state().progress, self.blocks.get()?);
            if blocks.obtain(ctx, digest, Duration::ZERO).await.block.height <= sealed.height {
                self.outage.passed.lock().insert(digest);
            }
            let chain = blocks.borrow(ctx, digest, &sealed, MAX_BLOCKS as u64).await;
            self.outage.borrowed.lock().extend(chain.into_iter().map(|it| (it.digest, it)));
            Some(())
        };
        loop {
            let wanted = hearing.wanted.get();
            let has_changed = || hearing.wanted.until(|it| *it != wanted);
            select! {
                _ = has_changed() => {},
                _ = join_all(wanted.iter().copied().map(borrow)) => has_changed().await,
            }
        }
    }

    /// The blocks that it must list, if it is to pledge without versions that its peers have shown.
    ///
    /// Rule: the newest that a peer has proven final is among them. Updates are saved before they are
    /// sealed, so a restored quorum would otherwise outvote the sites that have the last of them.
    /// If `head` is after a handover that it has not executed, that holds for both epochs.
    fn withheld(
        &self,
        ctx: &impl Runtime,
        sealed: &Version,
        [executed, head]: [&Head; 2],
    ) -> Vec<Hash> {
        let mut blocks = self.gate.rejoining().lacks_only.clone();
        if !blocks.is_empty() {
            let is_above = |it: &Hash| {
                *it != sealed.state().progress.digest && !self.outage.passed.lock().contains(it)
            };
            let rng = &mut ctx.child("floor");
            let mut last = self.finalizations.shown_block(rng, &self.chain.head);
            if head.progress.epoch > executed.progress.epoch {
                // What the old epoch has finalized after its handover is void.
                last.take_if(|it| self.descends_from(it, head));
                blocks.extend(self.finalizations.shown_block_after(rng, head));
            }
            blocks.extend(last.filter(is_above));
        }
        blocks
    }

    fn descends_from(&self, digest: &Hash, head: &Head) -> bool {
        let get = |digest: &Hash| {
            self.blocks
                .get()?
                .0
                .get(digest)
                .or_else(|| self.outage.borrowed.lock().get(digest).cloned())
        };
        std::iter::successors(get(digest), |held| get(&held.block.parent))
            .any(|held| held.block.parent == head.progress.digest)
    }

    /// The latest handover between `executed` and the final block `last`, if it has those blocks.
    ///
    /// Rule: it goes by such a handover without executing it. A replica that has been restarted
    /// executes nothing until a quorum has answered, and its peers may have executed the block.
    fn final_handover(&self, own: &Own, executed: &Head, last: &Hash) -> Option<Handover> {
        let (blocks, _) = self.blocks.get()?;
        let borrowed = self.outage.borrowed.lock();
        let get = |digest: &Hash| blocks.get(digest).or_else(|| borrowed.get(digest).cloned());
        let mut chain = std::iter::successors(get(last), |held| get(&held.block.parent))
            .take_while(|held| held.block.height > executed.progress.height)
            .skip_while(|held| !own.rehearsed.contains_key(&held.digest))
            .peekable();
        let Outcome { progress, affairs, .. } = &own.rehearsed[&chain.peek()?.digest];
        let after = Head { progress: *progress, affairs: affairs.clone(), ..*executed };
        let handover = Handover { after, ancestors: chain.map(|it| it.block.parent).collect() };
        handover.is_ahead_of(executed).then_some(handover)
    }

    /// Keeps its own pledge ready, and draws the conclusion from each word that comes.
    async fn deliberate(&self, ctx: &impl Runtime, hearing: &Hearing) {
        let Hearing { inquiry, is_heard, successors, .. } = hearing;
        let epoch = hearing.head.progress.epoch;
        let (mut own, first_words_at) = (None, self.node.meter.now() + self.node.timing.exchange);
        // A machine that wakes from a snapshot has just lost its lease too.
        self.blocks.get().inspect(|_| self.gate.recheck_witness());
        loop {
            let sealed = self.sealed();
            let (executed, began) = (self.chain.head.get(), self.node.meter.now());
            let head = self.outage.beyond(&executed);
            let certified = self.blocks.get().map(|it| it.0.certified_round()).unwrap_or_default();
            // Rule: a site that hears f + 1 others vouch gives no pledge. It only lags.
            let lags = inquiry.lock().tally.do_others_vouch(began)
                || (began < first_words_at && self.seems_only_busy(&sealed));
            let missing =
                if lags { None } else { self.reconsider(&mut own, &sealed, [&executed, &head]) };
            let own = own.as_ref().filter(|_| !lags);
            let withheld = self.withheld(ctx, &sealed, [&executed, &head]);
            let last = self.finalizations.last_block(head.progress.epoch);
            let proven = withheld.iter().chain(&last);
            let mut handovers =
                proven.filter_map(|last| self.final_handover(own?, &executed, last));
            if let Some(found) = handovers.find(|it| it.after.progress.epoch > epoch) {
                let epoch = found.after.progress.epoch;
                tracing::info!(epoch, "a handover is final, and not executed");
                self.outage.handover.set(Some(found));
                // That ends this hearing.
                return std::future::pending().await;
            }
            let is_listed = |it: &Hash| own.is_some_and(|own| own.rehearsed.contains_key(it));
            let lists = |it: &Hash| withheld.contains(it) && withheld.iter().all(is_listed);
            let mut wanted = Vec::from_iter(withheld.iter().copied().chain(*hearing.shown.lock()));
            // It may have executed a handover whose blocks had not reached its disk.
            wanted.extend(last.filter(|_| self.lineup(&head).since.0 > head.progress.epoch));
            wanted.retain(|it| own.is_some() && !is_listed(it));
            if wanted != hearing.wanted.get() {
                hearing.wanted.set(wanted);
            }
            // Rule: while it waits for a version, it abstains unless its blocks have only the one handover
            // by whose roster it has verified finalizations. Of two, one may be of a lost history.
            let is_other = |it: &Outcome| {
                it.progress.epoch > executed.progress.epoch
                    && it.progress.anchor != head.progress.anchor
            };
            let may_lack_next_epoch = !withheld.is_empty()
                && head.progress.epoch > executed.progress.epoch
                && own.is_none_or(|own| own.rehearsed.values().any(is_other));
            let may_pledge = !may_lack_next_epoch && self.may_pledge(&head, lists);
            let length = Timing::at(&self.node.cluster, &sealed).pledge_kept();
            let offer = own.filter(|_| missing.is_none() && may_pledge).map(|own| Offer {
                listed: Ceiling { height: executed.progress.height, round: certified },
                length,
                doubts: own.encoded.clone(),
                needs_witness: self.policy.may_be_paused && own.doubts.is_disk_confirmed,
            });
            *self.outage.offer.lock() = offer;
            *self.outage.has_gone_back.lock() = self.has_gone_back(lists);
            *successors.lock() = successors_after(&head, own);
            let (doubts, now) = (own.map(|own| &own.doubts), self.node.meter.now());
            if self.node.is_in(&head.affairs.roster) {
                let offer = self.outage.pledge();
                let until = match offer.as_ref().is_some_and(|it| it.needs_witness) {
                    true => *hearing.witnessed_until.lock(),
                    false => now + length,
                };
                let pledged = offer.and(doubts.cloned());
                let otherwise =
                    if self.outage.is_faulty() { Word::Nothing } else { Word::Abstains };
                let word = pledged.map_or(otherwise, |doubts| Word::Pledges(until, doubts));
                let tally = &mut inquiry.lock().tally;
                tally.note_question(self.node.site, now);
                tally.hear(self.node.site, word, now);
            }
            if inquiry.lock().tally.rules_out_a_founding(now) {
                self.outage.confirm_no_successor();
            }
            let is_complete = doubts.is_some() && missing.is_none();
            inquiry.lock().tally.note_executed(if is_complete { head.progress.height } else { 0 });
            inquiry.lock().tally.note_fellows(&self.transfers.fellows());
            inquiry.lock().tally.proven =
                self.transfers.proven(&sealed, sealed.seal().claim.revision());
            let conclusion = inquiry.lock().conclude(&sealed, epoch, doubts, now);
            self.outage.conclude(conclusion);
            // Executing blocks again must not take the time that a busy replica lacks already.
            ctx.sleep(self.node.meter.now() - began).await;
            if let (Some(digest), Some((blocks, _))) = (missing, self.blocks.get()) {
                select! {
                    held = blocks.obtain(ctx, digest, Duration::ZERO) => blocks.keep(&held),
                    _ = ctx.sleep(self.node.timing.renewal) => {},
                }
            }
            let until_absence = inquiry.lock().tally.until_next_absence(self.node.meter.now());
            select! {
                _ = is_heard.wait(|is_heard| std::mem::take(is_heard).then_some(())) => {},
                _ = ctx.sleep(until_absence.min(self.node.timing.renewal / 2)) => {},
            }
        }
    }

    /// Whether it hears a quorum, and it has many updates to sign. Executing those again for a pledge
    /// would put it further behind, so it first gives its peers the time to say that they vouch.
    fn seems_only_busy(&self, sealed: &Version) -> bool {
        const MANY_UPDATES: usize = 1_000;
        let unsealed_updates = |(blocks, _): &(Arc<Blocks>, u64)| -> usize {
            let unsealed = blocks.certified_above(sealed.height());
            unsealed.iter().filter_map(|it| blocks.get(it)).map(|it| it.block.updates.len()).sum()
        };
        self.outage.missed.get().is_empty()
            && self.blocks.get().map_or(0, unsealed_updates) > MANY_UPDATES
    }

    /// Brings its own doubts up to date. Returns a block for want of which they are incomplete.
    /// `head` is the [known one](OutageState::known_head).
    fn reconsider(
        &self,
        own: &mut Option<Own>,
        sealed: &Arc<Version>,
        [executed, head]: [&Head; 2],
    ) -> Option<Hash> {
        let (blocks, _) = self.blocks.get()?;
        let unsealed =
            |it: &Head| (it.progress.height > sealed.height()).then_some(it.progress.digest);
        let mut borrowed = self.outage.borrowed.lock();
        borrowed.retain(|_, held| held.block.height > sealed.height());
        // Rule: a handover that it has not executed makes no block void that it has voted for.
        let (heads, epoch) = ([executed, head].map(unsealed), executed.progress.epoch);
        let branches = Branches::of(blocks, &borrowed, sealed, heads, epoch);
        drop(borrowed);
        let digests: Vec<_> = branches.blocks.keys().map(|(_, digest)| *digest).collect();
        let lineup = self.lineup(head);
        let position = Position::of(sealed, lineup.since.0);
        let has_lost_votes = self.gate.rejoining().has_lost_votes();
        let is_disk_confirmed =
            self.outage.is_present() && self.gate.is_disk_confirmed() && !self.misses_witness();
        if own.as_ref().is_none_or(|own| {
            (own.doubts.position, &own.blocks) != (position, &digests)
                || own.doubts.has_lost_votes != has_lost_votes
                || own.doubts.is_disk_confirmed != is_disk_confirmed
        }) {
            let mut rehearsed = own.take().map(|own| own.rehearsed).unwrap_or_default();
            let Node { hooks, cluster, .. } = &*self.node;
            let (changes, failed) =
                branches.changes_and_failure(&**hooks, cluster, sealed, &mut rehearsed);
            let later = rehearsed.values().filter(|it| it.progress.height > head.progress.height);
            let mut moves = later.filter_map(|it| it.affairs.moving());
            let leaving = lineup.leaving.or_else(|| moves.next().map(|[old, _]| old));
            let roster = lineup.roster;
            let doubts = Arc::new(Doubts {
                position,
                roster,
                leaving,
                has_lost_votes,
                is_disk_confirmed,
                changes,
            });
            let encoded = Encoded::of(&doubts);
            *own = Some(Own { blocks: digests, rehearsed, failed, encoded, doubts });
        }
        let Own { failed, .. } = own.as_ref().expect("it has just been made");
        branches.missing.or(*failed)
    }

    /// That of `head`, unless an earlier run has noted a later one.
    fn lineup(&self, head: &Head) -> Lineup {
        let (noted, own) = (self.keyring.lineup(), Lineup::of(&head.progress, &head.affairs));
        if noted.since > own.since { noted } else { own }
    }

    pub fn may_pledge(&self, head: &Head, lists: impl Fn(&Hash) -> bool) -> bool {
        self.node.is_in(&head.affairs.roster)
            && self.lineup(head).roster.contains(&self.node.identity)
            && !self.has_gone_back(lists)
    }

    /// Rule: a disk that is known to have gone back may have lost the very block that matters.
    /// `lists` says which blocks its doubts cover.
    fn has_gone_back(&self, lists: impl Fn(&Hash) -> bool) -> bool {
        self.blocks.get().is_none_or(|(_, stored)| self.chain.sealed.height() < *stored)
            || self.gate.rejoining().may_lack_more_than(lists)
            || (self.gate.disk_fault().get() == Some(CannotVote::LostVersions)
                && !self.gate.has_lost_files().get())
            || self.peers.is_forked()
    }
}
