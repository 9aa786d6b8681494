//! Carries a connection through a third site, while two sites are gone and every other link is needed.
//!
//! The caller opens a [`tunnel`] to a site that hears both ends, and that *relay* calls the peer and
//! [passes the bytes on](Relay::splice). The usual handshake runs through it, so the relay can delay or
//! drop them, as any network can, but neither read nor forge them. A direct connection displaces a relayed one.
//!
//! Rule: a site relays only while it is linked to exactly a quorum, which has both ends in it. So with
//! two faults or fewer, no hostile site can make it work for long.

use super::directory::Kind;
use anyhow::Context as _;
use bytes::BytesMut;
use commonware_macros::select;
use commonware_runtime::{Clock, Error, IoBufs, Sink, Stream};
use commonware_stream::{Receiver, Sender};
use commonware_utils::sync::Mutex;
use septet_follower::{Node, runtime::Watched};
use septet_ledger::Site;
use septet_protocol::{Identity, Peer};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// The most that one message of a tunnel carries.
pub const PIECE_BYTES: usize = 16 << 10;
/// What a site relays in all. A chair at full load sends a tenth of that to each peer.
const BYTES_PER_S: u32 = 32 << 20;
/// A piece counts for at least so much.
const MIN_PIECE_BYTES: usize = 2 << 10;
/// So much of that rate may be used ahead.
const BURST: Duration = Duration::from_millis(20);
/// A relay goes on for this long after a sixth site is back, since that has to catch up first.
const LINGER: Duration = Duration::from_secs(10);

/// The way that a connection takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route {
    Direct,
    Relayed,
}

impl Route {
    /// The first byte of such a call.
    pub fn byte(self, kind: Kind) -> u8 {
        kind as u8 + if self == Self::Relayed { 2 } else { 0 }
    }

    pub fn of(byte: u8) -> Option<(Self, Kind)> {
        let all = Kind::ALL.into_iter().flat_map(|it| [(Self::Direct, it), (Self::Relayed, it)]);
        all.into_iter().find(|(route, kind)| route.byte(*kind) == byte)
    }
}

/// The first byte of a call that opens a tunnel.
pub const TUNNEL_BYTE: u8 = 6;

struct Connection {
    site: Site,
    route: Route,
    is_displaced: bool,
}

type Key = (Identity, u8);
type Connections = BTreeMap<Key, Connection>;

/// Knows the route of each open connection, and from that when to ask for a relay and when to be one.
pub struct Relay {
    node: Arc<Node>,
    open: Watched<Connections>,
    /// When the rate will have paid for all that was relayed, on the uptime.
    paid_at: Mutex<Duration>,
}

/// A connection's place among the open ones.
pub struct Entry<'a>(&'a Relay, Key);

impl Relay {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, open: Watched::default(), paid_at: Mutex::default() }
    }

    pub fn enter(&self, peer: Peer, kind: Kind, route: Route) -> Entry<'_> {
        let key = (peer.identity, kind as u8);
        let connection = Connection { site: peer.site, route, is_displaced: false };
        self.open.update(|open| _ = open.insert(key, connection));
        Entry(self, key)
    }

    pub fn route(&self, peer: Peer, kind: Kind) -> Option<Route> {
        self.open.with(|open| open.get(&(peer.identity, kind as u8)).map(|it| it.route))
    }

    /// Ends that connection if it is relayed.
    pub async fn displace(&self, peer: Peer, kind: Kind) {
        let key = (peer.identity, kind as u8);
        if self.route(peer, kind) == Some(Route::Relayed) {
            self.open.update(|open| open.get_mut(&key).map(|it| it.is_displaced = true));
            self.open.until(|open| open.get(&key).is_none_or(|it| !it.is_displaced)).await;
        }
    }

    /// How many sites this one is linked to directly, itself included.
    fn linked(&self, open: &Connections) -> usize {
        let sites = direct(open).map(|peer| peer.site).chain([self.node.site]);
        BTreeSet::from_iter(sites).len()
    }

    /// Waits until that connection is missing from a quorum. Gives the peers that might relay it, the nearest first.
    pub async fn until_needed(&self, to: Peer, kind: Kind) -> Vec<Peer> {
        let Node { site: me, timing, cluster, .. } = &*self.node;
        let relays = |open: &mut Connections| {
            let is_needed = !open.contains_key(&(to.identity, kind as u8))
                && self.linked(open) < cluster.quorum();
            let others = direct(open).filter(|it| is_needed && ![*me, to.site].contains(&it.site));
            Some(Vec::from_iter(others)).filter(|it| !it.is_empty())
        };
        let (mut relays, delays) = (self.open.wait(relays).await, timing.delays);
        relays.sort_by_key(|it| delays.one_way(*me, it.site) + delays.one_way(it.site, to.site));
        relays
    }

    pub fn will_relay(&self, ends: &[Peer]) -> bool {
        self.open.with(|open| {
            self.linked(open) == self.node.cluster.quorum()
                && ends.iter().all(|end| direct(open).any(|it| it == *end))
        })
    }

    /// Passes bytes between a tunnel and a connection, until one of them fails or no relay is needed.
    pub async fn splice(
        &self,
        clock: &impl Clock,
        (mut back, mut tunnel): (impl Sender, impl Receiver),
        (mut sink, mut stream): (impl Sink, impl Stream),
    ) -> anyhow::Result<()> {
        let there = async {
            loop {
                let piece = tunnel.recv().await?.coalesce();
                self.pay(clock, piece.len()).await;
                sink.send(piece).await?;
            }
        };
        let here = async {
            loop {
                let mut piece = stream.recv(1).await?;
                let arrived = stream.peek(PIECE_BYTES - 1).len();
                piece.append(stream.recv(arrived).await?.coalesce());
                self.pay(clock, arrived).await;
                back.send(piece).await?;
            }
        };
        let needless = async {
            self.open.until(|open| self.linked(open) > self.node.cluster.quorum()).await;
            clock.sleep(LINGER).await;
        };
        select! {
            ended = there => ended,
            ended = here => ended,
            _ = needless => None.context("it needs no relay any more"),
        }
    }

    async fn pay(&self, clock: &impl Clock, bytes: usize) {
        let cost = Duration::from_secs(bytes.max(MIN_PIECE_BYTES) as u64) / BYTES_PER_S;
        let wait = {
            let (now, mut paid_at) = (self.node.meter.now(), self.paid_at.lock());
            *paid_at = now.max(*paid_at) + cost;
            paid_at.saturating_sub(now + BURST)
        };
        if !wait.is_zero() {
            clock.sleep(wait).await;
        }
    }
}

/// The peers whose control connection is direct.
fn direct(open: &Connections) -> impl Iterator<Item = Peer> {
    open.iter()
        .filter(|((_, kind), it)| *kind == Kind::Control as u8 && it.route == Route::Direct)
        .map(|((identity, _), it)| Peer { site: it.site, identity: *identity })
}

impl Entry<'_> {
    pub async fn until_displaced(&self) {
        self.0.open.until(|open| open.get(&self.1).is_some_and(|it| it.is_displaced)).await;
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.open.update(|open| _ = open.remove(&self.1));
    }
}

/// Makes the two halves of a byte stream of the caller's connection to its relay.
pub fn tunnel(
    sender: impl Sender + Sync,
    receiver: impl Receiver + Sync,
) -> (impl Sink, impl Stream) {
    (TunnelSink(sender), TunnelStream(receiver, BytesMut::new()))
}

struct TunnelSink<S>(S);

impl<S: Sender + Sync> Sink for TunnelSink<S> {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let bytes = bytes.into().coalesce();
        for piece in bytes.as_ref().chunks(PIECE_BYTES) {
            self.0.send(piece.to_vec()).await.map_err(|_| Error::SendFailed)?;
        }
        Ok(())
    }
}

/// With what has arrived and is unread.
struct TunnelStream<R>(R, BytesMut);

impl<R: Receiver + Sync> Stream for TunnelStream<R> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        while self.1.len() < len {
            let piece = self.0.recv().await.map_err(|_| Error::RecvFailed)?.coalesce();
            // No budget counts these, so a relay may not send them without end.
            if piece.is_empty() {
                return Err(Error::RecvFailed);
            }
            self.1.extend_from_slice(piece.as_ref());
        }
        Ok(self.1.split_to(len).into())
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        &self.1[..max_len.min(self.1.len())]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt as _;

    #[test]
    fn a_site_asks_only_without_a_quorum_and_relays_only_between_two_of_exactly_a_quorum() {
        let relay = Relay::new(crate::Replica::for_test(0).net.node.clone());
        let others = relay.node.peers().map(|site| Peer { site, identity: [site; 32] });
        let peers = Vec::from_iter(others);
        let (ends, last) = ([peers[0], peers[1]], peers[5]);
        let mut entries = vec![relay.enter(last, Kind::Bulk, Route::Direct)];
        let verdicts = Vec::from_iter(peers[..5].iter().map(|peer| {
            entries.push(relay.enter(*peer, Kind::Control, Route::Direct));
            assert!(!relay.will_relay(&[ends[0], last]));
            let asks = relay.until_needed(last, Kind::Control).now_or_never().is_some();
            (asks, relay.will_relay(&ends))
        }));
        let (asks, relays) = ((true, false), (false, true));
        assert_eq!(verdicts, [asks, asks, asks, relays, (false, false)]);
    }
}
