//! Brings a peer into this replica's view when it begins to listen again.
//!
//! A peer misses what is sent while its link is down, and while it is starting. The sites then stand in different
//! views, and no view gets a quorum's votes. Simplex repeats one certificate after a timeout, and fetches the others
//! one by one. Between continents that takes over a second.
//!
//! **Rule:** such a peer is sent the last finalization, every later certificate, and this replica's votes to nullify.
//! [`super::resend`] sends it the votes for blocks.

use super::{Leaders, PeerHealth};
use crate::{net::directory::public_key, votes::Scheme};
use bytes::Bytes;
use commonware_codec::Encode as _;
use commonware_consensus::{
    Viewable as _,
    simplex::types::{Certificate, Nullify, Vote},
};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_macros::select;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use septet_follower::runtime::{Reader, Writer};
use septet_ledger::Site;
use septet_protocol::pacemaker::limits::MAX_OPEN_BLOCKS;
use std::{collections::BTreeMap, time::Duration};

/// One term's blocks, and its end. A peer that is further behind fetches the rest.
const KEPT: usize = MAX_OPEN_BLOCKS + 8;
/// Between two messages, so that they stay within the lanes' rates.
const SPACING: Duration = Duration::from_millis(1);
/// An engine has read its journal by then, and has reported what that holds.
const REPLAYING: Duration = Duration::from_millis(10);

/// For each site, a number that changes whenever it may have missed messages and listens again.
pub type Returns = BTreeMap<Site, u64>;

/// What one engine has reported since its last finalization.
#[derive(Default)]
pub struct Stragglers {
    open: Mutex<BTreeMap<(u64, Kind), Message>>,
    pub returns: Writer<Returns>,
}

/// In the order in which those of one view are sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Notarization,
    Nullify,
    Nullification,
    Finalization,
}

#[derive(Clone)]
enum Message {
    Certificate(Certificate<Scheme, Digest>),
    Nullify(Nullify<Scheme>),
}

impl Stragglers {
    /// The engine has this certificate.
    pub fn note_certificate(&self, certificate: Certificate<Scheme, Digest>) {
        let kind = match certificate {
            Certificate::Notarization(_) => Kind::Notarization,
            Certificate::Nullification(_) => Kind::Nullification,
            Certificate::Finalization(_) => Kind::Finalization,
        };
        self.keep((certificate.view().get(), kind), Message::Certificate(certificate));
    }

    /// This replica has cast `vote`.
    pub fn note_nullify(&self, vote: Nullify<Scheme>) {
        self.keep((vote.view().get(), Kind::Nullify), Message::Nullify(vote));
    }

    fn keep(&self, key: (u64, Kind), message: Message) {
        let mut open = self.open.lock();
        if open.keys().next().is_some_and(|first| first.1 == Kind::Finalization && key < *first) {
            return;
        }
        open.insert(key, message);
        if key.1 == Kind::Finalization {
            *open = open.split_off(&key);
        } else if open.len() > KEPT {
            let oldest = open.keys().find(|it| it.1 != Kind::Finalization).copied();
            oldest.map(|it| open.remove(&it));
        }
    }

    /// Keeps [`Self::returns`] up to date. Never ends.
    ///
    /// All peers count once at first, since the engine of a replica that has just started knows
    /// things that it could not send when its links were made.
    pub async fn count_returns(
        &self,
        clock: &impl Clock,
        (health, leaders): (&PeerHealth, &Leaders),
        links_made: Reader<Returns>,
        is_restarted: bool,
    ) {
        let (links_before, starts_before) = (links_made.get(), health.starts().get());
        clock.sleep(REPLAYING).await;
        loop {
            let (links, starts) = (links_made.get(), health.starts().get());
            let count = |site: Site| {
                let of = |counts: &Returns| counts.get(&site).copied().unwrap_or(0);
                let since = of(&links) + of(&starts) - of(&links_before) - of(&starts_before);
                Some((site, since + u64::from(is_restarted))).filter(|it| it.1 > 0)
            };
            let sites = leaders.members().iter().map(|(peer, _)| peer.site);
            self.returns.set(sites.filter_map(count).collect());
            select! {
                _ = links_made.until(|it| *it != links) => {},
                _ = health.starts().until(|it| *it != starts) => {},
            }
        }
    }

    /// Never ends.
    pub async fn resend(
        &self,
        clock: &impl Clock,
        (me, leaders): (Site, &Leaders),
        mut certificates: impl Sender<PublicKey = PublicKey>,
        mut votes: impl Sender<PublicKey = PublicKey>,
    ) {
        let mut known = Returns::new();
        loop {
            self.returns.until(|it| *it != known).await;
            let before = std::mem::replace(&mut known, self.returns.get());
            let peers = leaders.members().iter().map(|(peer, _)| peer);
            let back =
                peers.filter(|it| it.site != me && before.get(&it.site) != known.get(&it.site));
            let keys = Vec::from_iter(back.map(|peer| public_key(&peer.identity)));
            let open = Vec::from_iter(self.open.lock().values().cloned());
            for message in open {
                let to = Recipients::Some(keys.clone());
                let _: Vec<_> = match message {
                    Message::Certificate(it) => certificates.send(to, it.encode(), true),
                    Message::Nullify(it) => {
                        let vote: Bytes = Vote::<Scheme, Digest>::Nullify(it).encode();
                        votes.send(to, vote, true)
                    }
                };
                clock.sleep(SPACING).await;
            }
        }
    }
}
