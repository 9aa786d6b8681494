//! The pledge that a replica has ready, those that it has given, and what it has concluded from its peers'.

use super::doubts::Borrowed;
use crate::{secrets::Keyring, vote_gate::VoteGate, votes::Finalizations};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use septet_follower::{
    Chain, Head, Node,
    runtime::{Reader, Watched},
};
use septet_ledger::{Progress, Site};
use septet_protocol::leases::Ceiling;
use septet_protocol::outage::{Answer, Conclusion, Encoded, Lineup, Pledges, Presence, Question};
use septet_zone::trie::Hash;
use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    thread::Thread,
    time::Duration,
};

/// What the [watcher](super::Watcher) shares with the publisher and with the transfer port.
pub struct OutageState {
    node: Arc<Node>,
    chain: Arc<Chain>,
    gate: Arc<VoteGate>,
    finalizations: Arc<Finalizations>,
    /// The height of the newest version that a quorum is known to have released.
    released: Reader<u64>,
    /// Set once it is known that the replica cannot vouch.
    pub(super) is_unsure: Watched<bool>,
    /// See [`Self::set_missed`].
    pub(super) missed: Watched<Vec<Site>>,
    pub(super) offer: Mutex<Option<Offer>>,
    /// See [`super::Watcher::has_gone_back`].
    pub(super) has_gone_back: Mutex<bool>,
    pub(super) pledges: Mutex<Pledges>,
    pub(super) borrowed: Mutex<Borrowed>,
    /// The blocks that it has wanted, and has found to be no higher than its seal.
    pub(super) passed: Mutex<BTreeSet<Hash>>,
    /// The last that it has [found to be final](super::Watcher::final_handover).
    pub(super) handover: Watched<Option<Handover>>,
    presence: Mutex<Presence>,
    /// Is woken when the site counts as present again.
    pub presence_keeper: OnceLock<Thread>,
    /// With whether no view has it yet.
    conclusion: Watched<(Conclusion, bool)>,
}

/// One that is proven final, and that was not executed when it was found.
pub(super) struct Handover {
    pub after: Head,
    /// The blocks before it, from the last one that had been executed.
    pub ancestors: BTreeSet<Hash>,
}

impl Handover {
    /// Rule: it counts only while the executed log leads to it. Its proof may be of a history that
    /// a rollback has lost.
    pub(super) fn is_ahead_of(&self, executed: &Head) -> bool {
        self.after.progress.epoch > executed.progress.epoch
            && self.ancestors.contains(&executed.progress.digest)
    }
}

/// What it is ready to pledge.
#[derive(Clone)]
pub(super) struct Offer {
    /// Its doubts cover every block that it has executed or certified, which is all up to this.
    pub listed: Ceiling,
    /// By the version on which its doubts build.
    pub length: Duration,
    pub doubts: Encoded,
    /// They call its disk confirmed, and its machine may have been restored with its memory since.
    pub needs_witness: bool,
}

impl OutageState {
    pub fn new(
        node: Arc<Node>,
        chain: Arc<Chain>,
        gate: Arc<VoteGate>,
        finalizations: Arc<Finalizations>,
        released: Reader<u64>,
    ) -> Self {
        let (is_unsure, missed, offer, has_gone_back, pledges) = Default::default();
        let (borrowed, passed, handover, conclusion) = Default::default();
        Self {
            presence: Mutex::new(Presence::since(node.meter.now())),
            presence_keeper: OnceLock::new(),
            node,
            chain,
            gate,
            finalizations,
            released,
            is_unsure,
            missed,
            offer,
            has_gone_back,
            pledges,
            borrowed,
            passed,
            handover,
            conclusion,
        }
    }

    /// Tells whether the replica can vouch for its answers.
    pub fn set_vouching(&self, vouches: bool) {
        if self.is_unsure.get() == vouches {
            self.is_unsure.set(!vouches);
        }
    }

    /// Notes that the replica runs. False if it may have missed a founding: see [`Presence`].
    pub fn is_present(&self) -> bool {
        self.presence.lock().note(self.node.meter.now())
    }

    /// The site has been away for long before this run, or cannot tell.
    pub fn note_absence(&self) {
        *self.presence.lock() = Presence::default();
    }

    /// A lease, a quorum's pledges or the administrator has shown that.
    pub fn confirm_no_successor(&self) {
        let now = self.node.meter.now();
        if !std::mem::replace(&mut *self.presence.lock(), Presence::since(now)).note(now) {
            self.presence_keeper.get().inspect(|keeper| keeper.unpark());
        }
    }

    /// Tells which sites have fallen silent as the lease ran out. More than f are asked at once,
    /// since queries are refused until they count as absent. Its own pledge holds releases back, so the
    /// replica gives that only later, when it knows that it cannot vouch.
    pub fn set_missed(&self, mut sites: Vec<Site>) {
        if sites.len() <= self.node.cluster.faults() {
            sites.clear();
        }
        if self.missed.with(|old| *old != sites) {
            self.missed.set(sites);
        }
    }

    /// Waits until the replica cannot vouch, or the missed sites are reason enough to ask.
    pub(super) async fn reason_to_ask(&self, is_reason: impl Fn(&Vec<Site>) -> bool) {
        select! {
            _ = self.is_unsure.until(|is_unsure| *is_unsure) => {},
            _ = self.missed.until(is_reason) => {},
        }
    }

    /// See [`Pledges::admit`].
    pub fn admit(&self, fenced: Ceiling, now: Duration) -> Ceiling {
        self.pledges.lock().admit(fenced, now)
    }

    /// Its site has withdrawn, and will start no replica again.
    pub fn pledge_for_good(&self) {
        self.pledges.lock().are_for_good = true;
    }

    /// The finalization that shows the end of the epoch before that of `lineup`.
    pub fn proof_of_handover_to(&self, lineup: &Lineup) -> Option<bytes::Bytes> {
        self.finalizations.proof(lineup.since.0.checked_sub(1)?)
    }

    /// The new [`Lineup`] is on disk.
    pub fn end_hold_for_lineup(&self) {
        self.pledges.lock().last_noted = None;
    }

    /// The latest conclusion, and whether no view has it yet.
    pub fn take_conclusion(&self) -> (Conclusion, bool) {
        self.conclusion.with(|(conclusion, is_new)| (conclusion.clone(), std::mem::take(is_new)))
    }

    /// Waits for a conclusion that has not been shown.
    pub async fn news(&self) {
        self.conclusion.until(|(_, is_new)| *is_new).await;
    }

    /// What follows a final handover that is ahead of `executed`, or else that itself.
    pub(super) fn beyond(&self, executed: &Head) -> Head {
        self.handover.with(|handover| {
            let ahead = handover.as_ref().filter(|it| it.is_ahead_of(executed));
            ahead.map_or(executed, |it| &it.after).clone()
        })
    }

    /// It pledges no more, and serves on no pledge.
    pub(super) fn withdraw(&self) {
        *self.offer.lock() = None;
        self.conclude(Conclusion::default());
    }

    pub(super) fn conclude(&self, new: Conclusion) {
        if new.log_change_from(&self.conclusion.get().0) {
            self.conclusion.set((new, true));
        }
    }

    /// Its head, or what follows a handover that it knows to be final and has yet to execute.
    pub fn known_head(&self) -> Head {
        self.beyond(&self.chain.head.get())
    }

    /// To be called before the version after its head is fenced. If that one's `lineup` is new, it is
    /// put into `unnoted`, and nothing more is released [for now](OutageState::end_hold_for_lineup).
    pub fn hold_for_lineup(&self, lineup: Lineup, unnoted: &mut Option<Lineup>) {
        let (old, height) =
            self.chain.head.with(|it| (Lineup::of(&it.progress, &it.affairs), it.version_height));
        if !lineup.is_same_as(&old) {
            self.pledges.lock().last_noted.get_or_insert(height);
            *unnoted = Some(lineup);
        }
    }

    /// Nothing, if the question is not for this incarnation, or if that [is faulty](Self::is_faulty).
    pub async fn answer(&self, question: &Question, keyring: &Keyring) -> Option<Answer> {
        let Head { progress: Progress { epoch, .. }, affairs, .. } = self.known_head();
        let is_in_force = self.node.is_in(&affairs.roster);
        if question.wants_proof
            && (self.chain.stored_epoch()..epoch).contains(&question.epoch)
            && let Some(proof) = self.finalizations.proof(question.epoch)
        {
            return Some(Answer::HandedOver(proof));
        }
        // The asker may be a few key periods ahead.
        let is_meant = if epoch > question.epoch { is_in_force } else { keyring.has(&question.to) };
        let is_for_good = self.pledges.lock().are_for_good;
        match is_meant.then(|| self.pledge())? {
            Some(Offer { doubts, needs_witness, .. }) => {
                if needs_witness {
                    self.gate.reread_witness().await;
                }
                let sign = |key: &_| match is_for_good {
                    true => doubts.pledge_for_good(question, key),
                    false => doubts.pledge(question, key),
                };
                let own = affairs.roster.card(self.node.site)?.member.voting_key;
                let signed = [question.to, own].iter().find_map(|key| keyring.sign_as(key, sign));
                signed.or(Some(Answer::Abstains))
            }
            None if self.is_unsure.get() || self.released.get() == 0 => {
                (!self.is_faulty()).then_some(Answer::Abstains)
            }
            None => Some(Answer::Vouches),
        }
    }

    /// Whether it has yet to come back from a crash, or its disk keeps it from voting. It then counts
    /// as one of the faults anyway, and must not keep three others from serving by abstaining.
    pub(super) fn is_faulty(&self) -> bool {
        self.released.get() == 0
            || self.gate.disk_fault().get().is_some()
            || *self.has_gone_back.lock()
    }

    /// Gives the pledge that is ready, if one is.
    pub(super) fn pledge(&self) -> Option<Offer> {
        let offer = self.offer.lock().clone().filter(|_| self.is_unsure.get())?;
        let now = self.node.meter.now();
        self.pledges.lock().give(offer.listed, offer.length, now).then_some(offer)
    }
}
