//! Group commit: an engine goes on while its votes are flushed, and many of them share one flush.
//!
//! Simplex sends a vote when the [journal](super::journal) has returned, which is now before the flush.
//! It also counts that vote at once. So all that it gives out passes an [`Outlet`].
//!
//! **Rule:** a vote's signature leaves the engine only when that vote is on disk and with the witness.
//! So a certificate of its view and kind waits with it, as do a report of either and any answer to a
//! request for repairs. A crash before then is like one before the vote was signed.
//!
//! **Rule:** the outlet takes that from nobody's word. Each time that it sends a vote, it finds the signature in
//! a flushed section of the journal. A new vote that is missing there stops the replica. A repeated one is dropped,
//! since Simplex prunes a view only when a later one is final.
//!
//! The engine may certify a block whose notarization still waits. Its vote to finalize then lies behind
//! that in the journal, so a site that all others wait for can save both votes with one flush.
//!
//! For a nullification that counts such a vote the engine itself waits, since it must not act in the next
//! term before the pacemaker is told.

use super::{
    Scheme,
    journal::Sections,
    unsent::{Kind, Unsent, VoteId},
};
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Decode as _, DecodeExt as _};
use commonware_consensus::{
    Reporter, Viewable as _,
    simplex::types::{Activity, Attributable as _, Certificate, Vote},
};
use commonware_cryptography::{
    certificate::{Scheme as _, Verifier as _},
    sha256::Digest,
};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender as _};
use commonware_runtime::{Clock, IoBuf, IoBufs, Spawner, Storage};
use commonware_utils::Participant;
use std::{sync::Arc, time::SystemTime};

const OWN: &str = "the engine's own message is well formed";

/// Holds back what one engine gives out.
pub struct Outlet<S: Storage> {
    sections: Arc<Sections<S>>,
    unsent: Unsent,
    me: Option<Participant>,
}

/// What an engine sends to its peers.
#[derive(Clone, Copy)]
pub enum Channel {
    Votes,
    /// Those that have left before, and that a peer may have missed.
    RepeatedVotes,
    Certificates,
    Repairs,
}

impl<S: Storage + Clock + Spawner> Outlet<S> {
    /// For the engine that writes to `sections`, and signs with `scheme`.
    pub fn new(sections: Arc<Sections<S>>, scheme: &Scheme) -> Arc<Self> {
        let me = scheme.me().and_then(|it| it.signer());
        Arc::new(Self { unsent: sections.unsent(), sections, me })
    }

    /// What the engine is to be given in place of the sender `inner`.
    pub fn sender<T>(self: &Arc<Self>, channel: Channel, inner: T) -> Outgoing<S, T> {
        Outgoing { outlet: self.clone(), channel, inner }
    }

    /// The same for its reporter.
    pub fn reporter<A>(self: &Arc<Self>, inner: A) -> Reports<S, A> {
        Reports { outlet: self.clone(), inner }
    }

    fn send(&self, channel: Channel, message: IoBuf, send: impl FnOnce() + Send + 'static) {
        match channel {
            Channel::Votes => self.send_vote(read_vote(message), send),
            Channel::RepeatedVotes => {
                let (vote, signature) = read_vote(message);
                let sections = self.sections.clone();
                let repeat = move || match sections.holds(vote.0, &signature) {
                    true => send(),
                    false => tracing::debug!("a vote that the journal has dropped is not repeated"),
                };
                self.after(|unsent| unsent == vote, repeat);
            }
            Channel::Certificates => {
                let limits = Scheme::certificate_codec_config_unbounded();
                let id =
                    match Certificate::<Scheme, Digest>::decode_cfg(message, &limits).expect(OWN) {
                        Certificate::Notarization(it) => (it.view().get(), Kind::Notarize),
                        Certificate::Finalization(it) => (it.view().get(), Kind::Finalize),
                        Certificate::Nullification(it) => (it.view().get(), Kind::Nullify),
                    };
                self.after(|vote| vote == id, send);
            }
            Channel::Repairs => self.after(|_| true, send),
        }
    }

    fn send_vote(
        &self,
        (vote, signature): (VoteId, [u8; 64]),
        send: impl FnOnce() + Send + 'static,
    ) {
        let (sections, unsent) = (self.sections.clone(), self.unsent.clone());
        if !unsent.note_handover(vote) {
            return;
        }
        self.unsent.start(async move {
            sections.save().await;
            sections.insist_on(vote.0, &signature).await;
            send();
            unsent.note_sending(vote);
        });
    }

    /// Does `action` once the votes have left that are signed by now and `matter`.
    fn after(&self, matter: impl Fn(VoteId) -> bool, action: impl FnOnce() + Send + 'static) {
        let (votes, unsent) = (self.unsent.votes(matter), self.unsent.clone());
        if votes.is_empty() {
            return action();
        }
        self.unsent.start(async move {
            unsent.until_sent(&votes).await;
            action();
        });
    }
}

/// Which vote it is, and its signature.
fn read_vote(message: IoBuf) -> (VoteId, [u8; 64]) {
    let signature = *message.as_ref().last_chunk().expect(OWN);
    let vote = match Vote::<Scheme, Digest>::decode(message).expect(OWN) {
        Vote::Notarize(it) => (it.view().get(), Kind::Notarize),
        Vote::Finalize(it) => (it.view().get(), Kind::Finalize),
        Vote::Nullify(it) => (it.view().get(), Kind::Nullify),
    };
    (vote, signature)
}

/// A channel behind an [`Outlet`].
pub struct Outgoing<S: Storage, T> {
    outlet: Arc<Outlet<S>>,
    channel: Channel,
    inner: T,
}

impl<S: Storage, T: Clone> Clone for Outgoing<S, T> {
    fn clone(&self) -> Self {
        Self { outlet: self.outlet.clone(), channel: self.channel, inner: self.inner.clone() }
    }
}

impl<S: Storage + Clock + Spawner, T: LimitedSender> LimitedSender for Outgoing<S, T> {
    type PublicKey = T::PublicKey;
    type Checked<'a> = Addressed<'a, S, T>;

    fn check(&mut self, to: Recipients<T::PublicKey>) -> Result<Addressed<'_, S, T>, SystemTime> {
        Ok(Addressed(self, to))
    }
}

pub struct Addressed<'a, S: Storage, T: LimitedSender>(
    &'a mut Outgoing<S, T>,
    Recipients<T::PublicKey>,
);

impl<S: Storage + Clock + Spawner, T: LimitedSender> CheckedSender for Addressed<'_, S, T> {
    type PublicKey = T::PublicKey;

    fn recipients(&self) -> Vec<T::PublicKey> {
        let mut inner = self.0.inner.clone();
        inner.check(self.1.clone()).map(|it| it.recipients()).unwrap_or_default()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let Self(Outgoing { outlet, channel, inner }, to) = self;
        let (mut inner, message) = (inner.clone(), message.into().coalesce());
        outlet.send(*channel, message.clone(), move || drop(inner.send(to, message, priority)));
        Unreliable::new(Feedback::Ok)
    }
}

/// A reporter behind an [`Outlet`].
pub struct Reports<S: Storage, A> {
    outlet: Arc<Outlet<S>>,
    inner: A,
}

impl<S: Storage, A: Clone> Clone for Reports<S, A> {
    fn clone(&self) -> Self {
        Self { outlet: self.outlet.clone(), inner: self.inner.clone() }
    }
}

impl<S, A> Reporter for Reports<S, A>
where
    S: Storage + Clock + Spawner,
    A: Reporter<Activity = Activity<Scheme, Digest>>,
{
    type Activity = A::Activity;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let Outlet { sections, unsent, me } = &*self.outlet;
        let kind = match &activity {
            Activity::Notarize(vote) if Some(vote.signer()) == *me => Kind::Notarize,
            Activity::Finalize(vote) if Some(vote.signer()) == *me => Kind::Finalize,
            Activity::Nullify(vote) if Some(vote.signer()) == *me => Kind::Nullify,
            Activity::Notarization(_) => Kind::Notarize,
            Activity::Finalization(_) => Kind::Finalize,
            _ => return self.inner.report(activity),
        };
        let id = (activity.view().get(), kind);
        let is_urgent = matches!(activity, Activity::Finalization(_)) && !sections.may_defer();
        let mut inner = self.inner.clone();
        let report = move || _ = inner.report(activity);
        if is_urgent {
            let (sections, outlet) = (sections.clone(), self.outlet.clone());
            unsent.start(async move {
                sections.flush().await;
                outlet.after(|vote| vote == id, report);
            });
        } else {
            self.outlet.after(|vote| vote == id, report);
        }
        Feedback::Ok
    }
}

#[cfg(test)]
mod tests;
