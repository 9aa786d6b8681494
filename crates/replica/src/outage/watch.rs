//! A replica's part: while it cannot vouch, it asks for pledges, and has one ready for others.

use super::{
    Answer, Conclusion, Doubts, Inquiry, Pledges, Position, Question, Witness, Word,
    doubts::{Branches, Rehearsed},
    message::Encoded,
};
use crate::{
    Replica, Runtime,
    secrets::Keyring,
    shared::{Head, Shared},
    sync::{Reply, Request, Source},
    watched::Watched,
};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use futures::future::{join, join_all};
use septet_ledger::{CannotVote, SiteCard, Version};
use septet_server::View;
use septet_zone::trie::Hash;
use std::{sync::Arc, time::Duration};

/// What this module shares with the publisher and with the transfer port.
#[derive(Default)]
pub struct Standing {
    /// Set once it is known that the replica cannot vouch.
    is_unsure: Watched<bool>,
    offer: Mutex<Option<Offer>>,
    pledges: Mutex<Pledges>,
    /// With whether no view has it yet.
    conclusion: Watched<(Conclusion, bool)>,
}

/// What it is ready to pledge.
#[derive(Clone)]
struct Offer {
    /// Its doubts cover every block that it has executed, which is all up to this.
    height: u64,
    doubts: Encoded,
    keyring: Arc<Keyring>,
}

impl Standing {
    /// Tells whether the replica can vouch for its answers.
    pub fn set_vouching(&self, vouches: bool) {
        if self.is_unsure.get() == vouches {
            self.is_unsure.set(!vouches);
        }
    }

    /// See [`Pledges::admit`].
    pub fn admit(&self, fenced: u64, now: Duration) -> u64 {
        self.pledges.lock().admit(fenced, now)
    }

    /// Puts the latest conclusion into `view`. True if it is new.
    pub fn show(&self, view: &mut View) -> bool {
        self.conclusion.with(|(conclusion, is_new)| {
            Conclusion { outage: view.outage, awaits_pledges: view.awaits_pledges } =
                conclusion.clone();
            std::mem::take(is_new)
        })
    }

    /// Waits for a conclusion that has not been shown.
    pub async fn news(&self) {
        self.conclusion.until(|(_, is_new)| *is_new).await;
    }

    fn conclude(&self, new: Conclusion) {
        let (old, _) = self.conclusion.get();
        if old.outage.is_some() != new.outage.is_some() {
            match new.outage {
                Some(_) => tracing::warn!("an outage has begun: answers are marked"),
                None => tracing::info!("it knows of no outage any more"),
            }
        }
        if old.outage.is_some() || new.outage.is_some() || old.awaits_pledges != new.awaits_pledges
        {
            self.conclusion.set((new, true));
        }
    }
}

impl Shared {
    /// Nothing, if the question is for another incarnation.
    pub fn answer(&self, question: &Question) -> Option<Answer> {
        (question.to == self.identity).then(|| match self.pledge() {
            Some(offer) => offer.doubts.pledge(question, offer.keyring.identity()),
            None if self.outage.is_unsure.get() || self.released.get() == 0 => Answer::Abstains,
            None => Answer::Vouches,
        })
    }

    /// Gives the pledge that is ready, if one is.
    fn pledge(&self) -> Option<Offer> {
        let offer = self.outage.offer.lock().clone().filter(|_| self.outage.is_unsure.get())?;
        let (length, now) = (self.timing.longest_lease(), self.meter.now());
        self.outage.pledges.lock().give(offer.height, length, now).then_some(offer)
    }
}

/// A replica's own doubts, and what they were worked out from.
struct Own {
    blocks: Vec<Hash>,
    rehearsed: Rehearsed,
    doubts: Arc<Doubts>,
    encoded: Encoded,
}

impl Replica {
    /// Never ends.
    pub(crate) async fn watch_for_outage(&self, ctx: impl Runtime) {
        let (shared, standing) = (&self.shared, &self.shared.outage);
        shared.stored.until(|it| it.as_ref().is_some_and(|it| it.seal().claim.whole)).await;
        loop {
            standing.is_unsure.until(|is_unsure| *is_unsure).await;
            let inquiry = Inquiry::new(shared.cluster.clone(), self.policy, shared.meter.now());
            let (inquiry, is_heard) = (Mutex::new(inquiry), Watched::new(false));
            let Head { progress, affairs, .. } = shared.head.get();
            let others =
                affairs.roster.sites.iter().filter(|it| it.member.identity != shared.identity);
            let asking = join_all(others.map(|card| self.ask(&ctx, card, &inquiry, &is_heard)));
            select! {
                _ = standing.is_unsure.until(|is_unsure| !*is_unsure) => {},
                // Rule: a replaced incarnation's pledge does not bind its successor.
                _ = shared.head.until(|head| head.progress.epoch != progress.epoch) => {},
                _ = join(asking, self.deliberate(&ctx, progress.epoch, &inquiry, &is_heard)) => {},
            }
            *standing.offer.lock() = None;
            standing.conclude(Conclusion::default());
        }
    }

    /// Keeps asking the incarnation that `card` names.
    async fn ask(
        &self,
        ctx: &impl Runtime,
        card: &SiteCard,
        inquiry: &Mutex<Inquiry>,
        is_heard: &Watched<bool>,
    ) {
        let (site, to) = (card.id, card.member.identity);
        let (shared, mut witness, mut dice) =
            (&self.shared, Witness::default(), ctx.child("nonce"));
        let mut source = Source::new(ctx.child("source"), shared.clone(), site);
        loop {
            let mut nonce = [0; 16];
            rand_core::Rng::fill_bytes(&mut dice, &mut nonce);
            let (question, asked_at) = (witness.question(to, nonce), shared.meter.now());
            let reply =
                source.ask_either_port(|| Request::Pledge(question), shared.timing.silence).await;
            let answer = match reply {
                // Its heights and serials are those of another history.
                Ok(Reply::Pledge(Answer::Pledges(..))) if shared.is_forked_peer(site, &to) => None,
                Ok(Reply::Pledge(answer)) => Some(answer),
                _ => None,
            };
            let word = witness.hear(&question, answer, asked_at + shared.timing.longest_lease());
            let (pause, now) = (word.pause(&shared.timing), shared.meter.now());
            inquiry.lock().hear(site, word, now);
            is_heard.set(true);
            ctx.sleep((asked_at + pause).saturating_sub(now)).await;
        }
    }

    /// Keeps its own pledge ready, and draws the conclusion from each word that comes.
    async fn deliberate(
        &self,
        ctx: &impl Runtime,
        epoch: u64,
        inquiry: &Mutex<Inquiry>,
        is_heard: &Watched<bool>,
    ) {
        let (shared, mut own) = (&self.shared, None);
        loop {
            let sealed =
                shared.sealed.get().or(shared.stored.get()).expect("it has waited for one");
            let (head, began) = (shared.head.get(), shared.meter.now());
            // Rule: a site that hears f + 1 others vouch gives no pledge. It only lags.
            let lags = inquiry.lock().tally.do_others_vouch(began);
            let missing = if lags { None } else { self.reconsider(&mut own, &sealed, &head) };
            let own = own.as_ref().filter(|_| !lags);
            let offer =
                own.filter(|_| missing.is_none() && self.may_pledge(&head)).map(|own| Offer {
                    height: head.progress.height,
                    doubts: own.encoded.clone(),
                    keyring: self.keyring.clone(),
                });
            *shared.outage.offer.lock() = offer;
            let (doubts, now) = (own.map(|own| &own.doubts), shared.meter.now());
            if shared.is_in(&head.affairs.roster) {
                let pledged = shared.pledge().and(doubts.cloned());
                let until = now + shared.timing.longest_lease();
                let word = pledged.map_or(Word::Abstains, |doubts| Word::Pledges(until, doubts));
                inquiry.lock().hear(shared.site, word, now);
            }
            let is_complete = doubts.is_some() && missing.is_none();
            inquiry.lock().tally.note_executed(if is_complete { head.progress.height } else { 0 });
            let conclusion = inquiry.lock().conclude(&sealed, epoch, doubts, now);
            shared.outage.conclude(conclusion);
            // Executing blocks again must not take the time that a busy replica lacks already.
            ctx.sleep(shared.meter.now() - began).await;
            if let (Some(digest), Some((blocks, _))) = (missing, self.blocks.get()) {
                select! {
                    held = blocks.obtain(ctx, digest, Duration::ZERO) => blocks.keep(&held),
                    _ = ctx.sleep(shared.timing.renewal) => {},
                }
            }
            select! {
                _ = is_heard.wait(|is_heard| std::mem::take(is_heard).then_some(())) => {},
                _ = ctx.sleep(shared.timing.renewal / 2) => {},
            }
        }
    }

    /// Brings its own doubts up to date. Returns a block for want of which they are incomplete.
    fn reconsider(
        &self,
        own: &mut Option<Own>,
        sealed: &Arc<Version>,
        head: &Head,
    ) -> Option<Hash> {
        let (blocks, _) = self.blocks.get()?;
        let executed = (head.progress.height > sealed.height()).then_some(head.progress.digest);
        let branches = Branches::of(blocks, sealed.height(), executed, head.progress.epoch);
        let digests: Vec<_> = branches.blocks.keys().map(|(_, digest)| *digest).collect();
        let position = Position::of(sealed, head.progress.epoch);
        if own.as_ref().is_none_or(|own| (own.doubts.position, &own.blocks) != (position, &digests))
        {
            let mut rehearsed = own.take().map(|own| own.rehearsed).unwrap_or_default();
            let changes = branches.changes(&self.shared.cluster, sealed, &mut rehearsed);
            let doubts = Arc::new(Doubts { position, changes });
            *own = Some(Own { blocks: digests, rehearsed, encoded: Encoded::of(&doubts), doubts });
        }
        branches.missing
    }

    /// Rule: a disk that is known to have gone back may have lost the very block that matters.
    pub(crate) fn may_pledge(&self, head: &Head) -> bool {
        let shared = &self.shared;
        let has_gone_back =
            self.blocks.get().is_none_or(|(_, stored)| shared.sealed.height() < *stored)
                || shared.rejoining.lock().may_lack_saved_updates
                || (shared.disk_fault.get() == Some(CannotVote::LostVersions)
                    && !shared.has_lost_files.get());
        shared.is_in(&head.affairs.roster) && !has_gone_back && !shared.is_forked()
    }
}
