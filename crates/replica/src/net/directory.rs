//! The peers that may have a link, and the way to each.
//!
//! A link has two TCP connections, so that leases and votes never wait behind blocks. On a long path
//! that loses packets, one may carry less than the load needs, and all that is written to it then waits
//! for seconds. The *control* connection carries only small messages, and the *bulk* connection the others.

use super::{
    Net,
    frame::Message,
    outgoing::{Departure, Outgoing},
    routes::{Kind, Routes},
};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::ed25519::PublicKey;
use commonware_macros::select;
use commonware_p2p::BlockedSubscription;
use commonware_runtime::Clock;
use commonware_utils::{
    NZUsize,
    channel::ring,
    ordered::Set,
    sync::{Mutex, RwLock},
};
use septet_follower::runtime::Watched;
use septet_ledger::Site;
use septet_protocol::{Identity, Peer, timetable::Timetable, wire::Lane};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// For so long a peer that is cut off has no link.
const CUT_OFF: Duration = Duration::from_secs(10);
/// A packet of signing up to this size goes on the control connection, beside a vote or a fence.
const MAX_SMALL_PACKET_BYTES: usize = Lane::Votes.max_bytes();
/// Under a timetable, holds that end so soon after another end with it, and need no timer of their own.
const TIMER_SLACK: Duration = Duration::from_millis(3);
/// What one peer may keep open beside its two connections, of each sort.
const MAX_SIDE_CALLS: usize = 24;

pub type Addresses = BTreeMap<Identity, (Site, SocketAddr)>;

fn kind_of((lane, bytes): &Message) -> Kind {
    let is_small = match lane {
        Lane::Signing => bytes.len() <= MAX_SMALL_PACKET_BYTES,
        // One with a report must not wait behind blocks.
        Lane::Heartbeats => !bytes.is_empty(),
        _ => false,
    };
    let is_copy = *lane == Lane::Leases && septet_protocol::leases::Message::is_copy_in(bytes);
    if (lane.is_bulk() && !is_small) || is_copy { Kind::Bulk } else { Kind::Control }
}

pub struct Link {
    pub peer: Peer,
    pub key: PublicKey,
    /// A connection lasts only while this stays the same.
    pub standing: Watched<Standing>,
    outgoing: [Outgoing; 2],
    /// Places for its spare connections, direct and relayed.
    pub spares: [Semaphore; 2],
    /// Places for the connections that this replica relays for it.
    pub tunnels: Semaphore,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Standing {
    /// Absent once the peer has left the directory.
    pub address: Option<SocketAddr>,
    /// On the uptime.
    pub cut_off_until: Duration,
}

impl Link {
    pub fn outgoing(&self, kind: Kind) -> &Outgoing {
        &self.outgoing[kind.index()]
    }
}

pub struct Directory {
    pub net: Arc<Net>,
    pub routes: Routes,
    /// With this replica's own, which never has a connection.
    links: RwLock<BTreeMap<Identity, Arc<Link>>>,
    /// Changes with the time until which some messages are held.
    holds: Watched<()>,
    /// Present while all sites keep to it.
    pub timetable: Watched<Option<Arc<Timetable>>>,
    cut_off: Mutex<CutOff>,
}

/// Who is, and the engines that want to know.
#[derive(Default)]
struct CutOff {
    keys: Set<PublicKey>,
    subscribers: Vec<ring::Sender<Set<PublicKey>>>,
}

impl Directory {
    pub fn new(net: Arc<Net>) -> Self {
        let (links, holds, timetable, cut_off) = Default::default();
        Self { routes: Routes::new(net.node.clone()), net, links, holds, timetable, cut_off }
    }

    /// Has exactly these peers from now on, and gives the links that are new.
    pub fn admit(&self, peers: &Addresses) -> Vec<Arc<Link>> {
        let (mut links, mut new) = (self.links.write(), Vec::new());
        links.retain(|identity, link| {
            let address = peers.get(identity).map(|it| it.1);
            link.standing.update(|it| it.address = address);
            address.is_some()
        });
        for (&identity, &(site, address)) in peers {
            links.entry(identity).or_insert_with(|| {
                let standing = Standing { address: Some(address), cut_off_until: Duration::ZERO };
                let link = Arc::new(Link {
                    peer: Peer { site, identity },
                    key: public_key(&identity),
                    standing: Watched::new(standing),
                    outgoing: Default::default(),
                    spares: [MAX_SIDE_CALLS; 2].map(Semaphore::new),
                    tunnels: Semaphore::new(MAX_SIDE_CALLS),
                });
                new.push(link.clone());
                link
            });
        }
        new
    }

    pub fn get(&self, identity: &Identity) -> Option<Arc<Link>> {
        self.links.read().get(identity).cloned()
    }

    pub fn identities(&self) -> Vec<Identity> {
        self.links.read().keys().copied().collect()
    }

    pub fn peers(&self) -> Vec<Peer> {
        self.links.read().values().map(|link| link.peer).collect()
    }

    /// Sends each message to its peer, or to all.
    pub fn send(
        &self,
        departure: impl Into<Departure>,
        messages: impl Iterator<Item = (Option<Identity>, Message)>,
    ) {
        let Net { hooks, peers, node, .. } = &*self.net;
        if !hooks.diverts() {
            return self.send_undiverted(departure, messages);
        }
        for (to, (lane, bytes)) in messages {
            let all = self.peers();
            let is_meant = |peer: &Peer| {
                to.map_or(peer.identity != node.identity, |to| to == peer.identity)
                    && !peers.is_forked_peer(peer.site, &peer.identity)
            };
            all.into_iter().filter(is_meant).for_each(|to| hooks.divert(lane, to, bytes.clone()));
        }
    }

    /// The same, without asking the replica's conduct.
    pub fn send_undiverted(
        &self,
        departure: impl Into<Departure>,
        messages: impl Iterator<Item = (Option<Identity>, Message)>,
    ) {
        let (now, mut has_hold_changed) = (self.net.node.meter.now(), false);
        let (departure, timetable) = (departure.into(), self.timetable.get());
        for (to, message) in messages {
            let (links, kind) = (self.links.read(), kind_of(&message));
            let meant = match to {
                Some(to) => links.range(to..=to),
                None => links.range::<Identity, _>(..),
            };
            for (_, link) in meant {
                let urgency = departure.to(link.peer.site, timetable.as_deref());
                has_hold_changed |= link.outgoing(kind).push(message.clone(), urgency, now);
            }
        }
        if has_hold_changed {
            self.holds.update(|()| {});
        }
    }

    /// Lets the messages go that have been held long enough. Never ends.
    pub async fn keep_time(&self, clock: impl Clock) {
        let earliest = || {
            let links = self.links.read();
            links.values().flat_map(|it| &it.outgoing).filter_map(Outgoing::held_until).min()
        };
        loop {
            let until = self.holds.wait(|()| earliest()).await;
            select! {
                _ = self.holds.until(|()| earliest() != Some(until)) => {},
                _ = clock.sleep(until.saturating_sub(self.net.node.meter.now())) => {
                    let slack = self.timetable.with(|it| TIMER_SLACK * u32::from(it.is_some()));
                    let (links, time) = (self.links.read(), until.max(self.net.node.meter.now()) + slack);
                    links.values().flat_map(|it| &it.outgoing).for_each(|it| it.release(time));
                },
            }
        }
    }

    /// Closes both connections of a peer, which can send any lane on either, and makes none for a while.
    pub fn cut_off(&self, identity: &Identity) {
        let now = self.net.node.meter.now();
        let link = self.get(identity).filter(|_| *identity != self.net.node.identity);
        if let Some(link) = link.filter(|it| it.standing.get().cut_off_until <= now) {
            link.standing.update(|it| it.cut_off_until = now + CUT_OFF);
            self.announce_cut_off();
        }
    }

    /// Gives the peers that are cut off, at once and after each change.
    pub fn subscribe_to_cut_off(&self) -> BlockedSubscription<PublicKey> {
        let ((sender, receiver), mut cut_off) = (ring::channel(NZUsize!(1)), self.cut_off.lock());
        sender.send_lossy(cut_off.keys.clone());
        cut_off.subscribers.retain(|it| !it.is_closed());
        cut_off.subscribers.push(sender);
        receiver
    }

    /// Tells the subscribers if those have changed, as they do with time.
    pub fn announce_cut_off(&self) {
        let (now, mut cut_off) = (self.net.node.meter.now(), self.cut_off.lock());
        let links = self.links.read();
        let links = links.values().filter(|it| it.standing.get().cut_off_until > now);
        let keys = Set::from_iter_dedup(links.map(|it| it.key.clone()));
        if keys != cut_off.keys {
            cut_off.subscribers.retain(|it| it.send_lossy(keys.clone()));
            cut_off.keys = keys;
        }
    }
}

/// `identity` is from a roster or a ticket, which admit only valid keys.
pub fn public_key(identity: &Identity) -> PublicKey {
    PublicKey::decode(Bytes::copy_from_slice(identity)).expect("the ledger checks identity keys")
}

pub fn identity_of(key: &PublicKey) -> Identity {
    Identity::try_from(&key[..]).expect("an Ed25519 key has 32 bytes")
}
