//! Keeps the certificates of a history that a rollback has lost from the engine.
//!
//! They are genuine until an epoch has ended, and an engine that leapt to one would never come back.
//! A site that was away since before the fork agrees with both histories, so the
//! [links](crate::net::same_history) alone would let it carry them over.
//!
//! Rule: an engine leaps only to a view in which it has voted, or that f + 1 voters say they have reached.
//! That stops no sound cluster. Of any quorum, f + 1 have voted for the newest certificate, so they take it
//! from whoever has it, and each repeats its newest while it waits.
//!
//! Rule: it leaps on any voter's word once f + 1 sites have lost their votes. No quorum is left then, in any
//! history, until those rejoin, and for that all others must stand in one view.

use super::{copies::Copies, timer::ViewTimer};
use crate::{vote_gate::fitness::rejoin::Straggler, votes::Scheme};
use bytes::Bytes;
use commonware_codec::Decode;
use commonware_consensus::{Viewable, simplex::types::Certificate};
use commonware_cryptography::{certificate::Verifier as _, ed25519::PublicKey, sha256::Digest};
use commonware_p2p::{Message, Receiver};
use commonware_utils::sync::Mutex;
use septet_protocol::wire::Round;
use std::{fmt, num::NonZeroUsize, sync::Arc, time::Duration};

/// So many views are no leap. A site that hears only one peer still follows it.
const NEAR_VIEWS: u64 = 8;
/// An engine that has been kept from a leap for this long asks whether sites have lost their votes.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// In a message of commonware's resolver, after the request's number.
const RESPONSE_TAG: u8 = 1;

/// The latest view whose certificates one epoch's engine takes.
pub struct Horizon {
    pub scheme: Scheme,
    pub timer: Arc<ViewTimer>,
    /// The engine counts as having reached this view.
    pub rejoined_view: u64,
    pub copies: Arc<Copies>,
    pub straggler: Arc<Straggler>,
    /// The engine's round when a certificate was last hidden, and the time of the first in that round.
    pub hidden_since: Mutex<(Round, Duration)>,
}

impl Horizon {
    /// The engine's channel for certificates, without [`Copies`] or those beyond the horizon. Each one first
    /// tells the pacemaker how far its sender has got.
    pub fn certificates<R>(self: &Arc<Self>, inner: R) -> Within<R> {
        Within { inner, horizon: self.clone(), certificate_in: Some, is_own_word: true }
    }

    /// The same for its channel for repairs, where a later certificate may answer for an earlier view.
    pub fn repairs<R>(self: &Arc<Self>, inner: R) -> Within<R> {
        let certificate_in = |message| {
            let (_, tag, value) =
                <(u64, u8, Bytes)>::decode_cfg(message, &((), (), (..).into())).ok()?;
            (tag == RESPONSE_TAG).then_some(value)
        };
        Within { inner, horizon: self.clone(), certificate_in, is_own_word: false }
    }

    /// A malformed one has none, and is left to the engine, which accuses its sender.
    fn view_of(&self, certificate: Bytes) -> Option<u64> {
        let limits = self.scheme.certificate_codec_config();
        Some(Certificate::<Scheme, Digest>::decode_cfg(certificate, &limits).ok()?.view().get())
    }

    fn hides(&self, view: u64) -> bool {
        let near = view.saturating_sub(NEAR_VIEWS);
        self.timer.furthest_view().max(self.rejoined_view) < near
            && !self.timer.has_honest_site_reached(near)
            && !self.is_quorum_lost()
    }

    /// It finds that out only after the engine has stood for a while.
    fn is_quorum_lost(&self) -> bool {
        let ((round, now), mut hidden) = (self.timer.round_and_time(), self.hidden_since.lock());
        if hidden.0 != round {
            *hidden = (round, now);
        } else if now >= hidden.1 + STUCK_AFTER {
            self.straggler.stuck_in.set(Some(round));
        }
        *self.straggler.may_leap_from.lock() == Some(round)
    }
}

/// A channel that drops what lies beyond the [`Horizon`], as a broken link would.
pub struct Within<R> {
    inner: R,
    horizon: Arc<Horizon>,
    certificate_in: fn(Bytes) -> Option<Bytes>,
    /// Whether a peer sends only the certificates of views that it has reached itself.
    is_own_word: bool,
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Within<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        loop {
            let (peer, bytes) = self.inner.recv().await?;
            if self.is_own_word
                && let Some(view) = self.horizon.copies.view_of(bytes.clone())
            {
                self.horizon.timer.note_certificate(&peer, view);
                continue;
            }
            let certificate = (self.certificate_in)(bytes.clone().into());
            let view = certificate.and_then(|it| self.horizon.view_of(it));
            if let Some(view) = view.filter(|_| self.is_own_word) {
                self.horizon.timer.note_certificate(&peer, view);
            }
            if !view.is_some_and(|it| self.horizon.hides(it)) {
                return Ok((peer, bytes));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }
}

impl<R: fmt::Debug> fmt::Debug for Within<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::{Leaders, Surroundings},
        *,
    };
    use crate::{Replica, net::directory::public_key};
    use commonware_codec::Encode;
    use commonware_consensus::{
        simplex::types::{Nullification, Nullify},
        types::{Epoch, Round, View},
    };
    use commonware_cryptography::{Signer as _, certificate::Scheme as _, ed25519::PrivateKey};
    use commonware_parallel::Sequential;
    use commonware_utils::iter::NonEmpty;
    use futures::FutureExt as _;
    use septet_ledger::{Affairs, Roster, Site};
    use std::io;

    #[derive(Debug)]
    struct One(Option<Message<PublicKey>>);

    impl Receiver for One {
        type Error = io::Error;
        type PublicKey = PublicKey;

        async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
            self.0.take().ok_or(io::ErrorKind::UnexpectedEof.into())
        }

        fn capacity(&self) -> NonZeroUsize {
            NonZeroUsize::MIN
        }
    }

    fn certificate(roster: &Roster, view: u64) -> Bytes {
        let votes = [1, 2, 3, 4, 5].map(|site| {
            let key = PrivateKey::from_seed(u64::from(site));
            let scheme = Scheme::signer(&[0; 32], roster, site, key.into()).unwrap();
            Nullify::sign::<Digest>(&scheme, Round::new(Epoch::new(0), View::new(view))).unwrap()
        });
        let (scheme, votes) = (Scheme::verifier(&[0; 32], roster), NonEmpty::try_new(votes.iter()));
        let proof = Nullification::from_nullifies(&scheme, votes.unwrap(), &Sequential);
        Certificate::<Scheme, Digest>::Nullification(proof.unwrap()).encode()
    }

    fn passes(mut channel: impl Receiver) -> bool {
        channel.recv().now_or_never().unwrap().is_ok()
    }

    /// That of an engine at site 7, which is in view 10.
    fn horizon() -> (Arc<Horizon>, Arc<Roster>) {
        let Replica { node, chain, dates, net, health, mempool, .. } = Replica::for_test(0);
        let affairs = Affairs::at_genesis(&node.cluster);
        let (roster, budgets) = (affairs.roster.clone(), net.budgets.clone());
        let scheme = Scheme::verifier(&[0; 32], &roster);
        let leaders = Leaders::new(&chain.head, 0, &affairs, scheme.participants());
        let around = Surroundings { node, chain, dates, budgets, health, mempool };
        let timer = Arc::new(ViewTimer::new(around, leaders, 0));
        timer.step(9, septet_protocol::pacemaker::Event::Certified);
        let (rejoined_view, copies, straggler, hidden_since) = Default::default();
        (
            Arc::new(Horizon { scheme, timer, rejoined_view, copies, straggler, hidden_since }),
            roster,
        )
    }

    fn message(roster: &Roster, site: Site, bytes: Bytes) -> One {
        One(Some((public_key(&roster.card(site).unwrap().member.identity), bytes.into())))
    }

    /// It has voted for a window of blocks, and of the sites that are left only one has their certificates.
    #[test]
    fn an_engine_takes_from_one_peer_the_certificate_of_a_view_in_which_it_has_voted() {
        let (horizon, roster) = horizon();
        let is_taken =
            |view| passes(horizon.certificates(message(&roster, 6, certificate(&roster, view))));
        let vote = |site| septet_protocol::pacemaker::Event::Vote { site, nullifies: false };
        horizon.timer.step(40, vote(6));
        assert!(!is_taken(40));
        horizon.timer.step(40, vote(7));
        assert_eq!([40, 900].map(is_taken), [true, false]);
    }

    /// Sites 6 and 7 hold a lost history, and the others have got to view 100.
    #[test]
    fn two_sites_cannot_make_an_engine_leap_into_a_lost_history() {
        let (horizon, roster) = horizon();
        let from = |site, bytes| message(&roster, site, bytes);
        let is_taken =
            |site, view| passes(horizon.certificates(from(site, certificate(&roster, view))));
        let repairs = |view| {
            let response = (0_u64, RESPONSE_TAG, certificate(&roster, view)).encode();
            passes(horizon.repairs(from(7, response)))
        };
        assert!(!is_taken(7, 900), "it leaps into the lost history");
        assert!(is_taken(2, 11));
        assert_eq!([2, 3].map(|site| is_taken(site, 100)), [false, true]);
        assert!(!is_taken(7, 900) && !is_taken(6, 900), "it leaps into the lost history");
        assert_eq!([100, 900].map(repairs), [true, false]);
    }
}
