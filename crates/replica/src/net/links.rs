//! Authenticated, encrypted links to every incarnation that is in force or about to be.
//!
//! A link may drop any message. Each stage repeats what it must.

use super::{
    Net,
    admission::follow_rosters,
    calls::Calls,
    directory::Directory,
    inbox::Inbox,
    lane::{LinkBlocker, Receiving, Sending},
    outgoing::{Departure, Urgency},
    reader::Lanes,
};
use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_macros::select;
use commonware_runtime::Handle;
use septet_follower::runtime::{Runtime, Watched};
use septet_protocol::{Identity, Peer, encode, timetable::Timetable, wire::Lane};
use std::{iter::once, marker::PhantomData, net::SocketAddr, sync::Arc};

pub type RawChannel = (Sending, Receiving);
/// Sends without asking the replica's conduct.
pub type Bypass = Box<dyn Fn(Lane, Peer, Bytes) + Send + Sync>;
pub type Channel<M> = (Outbox<M>, Inbox<M>);

/// One channel for each kind of traffic, so that none can crowd out another.
pub struct Links {
    /// Simplex's votes, certificates and repairs.
    pub consensus: [RawChannel; 3],
    pub blocker: LinkBlocker,
    pub blocks: Channel<septet_protocol::wire::BlockMessage>,
    pub gossip: Channel<septet_protocol::wire::Gossip>,
    pub signing: Channel<septet_protocol::wire::SigningMessage>,
    pub leases: Channel<septet_protocol::leases::Message>,
    pub bypass: Bypass,
}

/// Starts the links. The task ends only if they fail.
pub fn start<E: Runtime>(
    ctx: E,
    net: &Arc<Net>,
    key: PrivateKey,
    listen: SocketAddr,
) -> (Links, Handle<anyhow::Result<()>>) {
    let directory = Arc::new(Directory::new(net.clone()));
    let lanes = Lanes::new(directory.clone());
    let raw = |lane| {
        let receiving = Receiving::new(lanes.inbox(lane), directory.clone());
        (Sending { directory: directory.clone(), lane }, receiving)
    };
    let direct = directory.clone();
    let links = Links {
        consensus: [Lane::Votes, Lane::Certificates, Lane::Repairs].map(raw),
        blocker: LinkBlocker(directory.clone()),
        blocks: typed(&lanes, Lane::Blocks),
        gossip: typed(&lanes, Lane::Gossip),
        signing: typed(&lanes, Lane::Signing),
        leases: typed(&lanes, Lane::Leases),
        bypass: Box::new(move |lane, to, bytes| {
            direct.send_undiverted(Urgency::Now, once((Some(to.identity), (lane, bytes))));
        }),
    };
    let calls = Arc::new(Calls::new(lanes, key));
    let task = ctx.spawn(move |ctx| async move {
        let timed = directory.clone();
        let holds = ctx.child("holds").spawn(|ctx| async move { timed.keep_time(ctx).await });
        select! {
            _ = follow_rosters(&ctx, &directory, |link| calls.begin(&ctx, link)) => {},
            _ = calls.answer(&ctx, listen) => {},
            _ = holds => {},
        }
        None.with_context(|| format!("the peer links on {listen} failed: is the port free?"))
    });
    (links, task)
}

fn typed<M: BorshDeserialize + 'static>(lanes: &Lanes, lane: Lane) -> Channel<M> {
    let directory = lanes.directory.clone();
    (Outbox { directory, lane, message: PhantomData }, lanes.inbox(lane))
}

pub struct Outbox<M> {
    directory: Arc<Directory>,
    lane: Lane,
    message: PhantomData<fn(M)>,
}

impl<M: BorshSerialize> Outbox<M> {
    #[cfg(test)]
    pub fn without_links() -> Self {
        let directory = Arc::new(Directory::new(crate::Replica::for_test(0).net));
        Self { directory, lane: Lane::Gossip, message: PhantomData }
    }

    pub fn broadcast(&self, message: &M) {
        self.directory.send(Urgency::Now, once((None, (self.lane, encode(message)))));
    }

    /// Those with whom it may have a link.
    pub fn linked(&self) -> Vec<Identity> {
        self.directory.identities()
    }

    /// By which all lanes hold their messages.
    pub fn timetable(&self) -> &Watched<Option<Arc<Timetable>>> {
        &self.directory.timetable
    }

    pub fn send(&self, to: &Identity, message: &M) {
        self.send_to_each([*to], message);
    }

    /// Encodes `message` only once.
    pub fn send_to_each(&self, peers: impl IntoIterator<Item = Identity>, message: &M) {
        let bytes = std::cell::LazyCell::new(|| encode(message));
        let addressed = peers.into_iter().map(|to| (Some(to), (self.lane, bytes.clone())));
        self.directory.send(Urgency::Now, addressed);
    }

    /// Sends each message to its peer, or to all. None leaves before the last is encoded.
    pub fn post(
        &self,
        departure: impl Into<Departure>,
        messages: impl Iterator<Item = (Option<Identity>, M)>,
    ) {
        let addressed = Vec::from_iter(messages.map(|(to, it)| (to, (self.lane, encode(&it)))));
        self.directory.send(departure, addressed.into_iter());
    }

    /// Sends each message at once, with two heartbeats, and the peer wakes once for all three. One has this
    /// replica's report on its [routes](super::routes). The empty one keeps the bulk connection from being silent.
    pub fn post_with_heartbeats(&self, messages: impl Iterator<Item = (Option<Identity>, M)>) {
        let report = self.directory.routes.review(&self.directory.peers());
        let all = |(to, it)| {
            let heartbeats = [report.clone(), Bytes::new()].map(|it| (Lane::Heartbeats, it));
            once((self.lane, encode(&it))).chain(heartbeats).map(move |message| (to, message))
        };
        self.directory.send(Urgency::Now, Vec::from_iter(messages.flat_map(all)).into_iter());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::directory::public_key;
    use commonware_codec::DecodeExt;
    use commonware_cryptography::Signer as _;
    use commonware_p2p::Blocker as _;
    use commonware_runtime::{Clock, Metrics, Runner, Spawner, Supervisor, deterministic};
    use septet_follower::{Follower, Honest, Node, runtime::Writer};
    use septet_ledger::{Cluster, Protocol, Site, testing::Log};
    use septet_protocol::wire::Gossip;
    use std::time::Duration;

    type Context = deterministic::Context;

    /// The links of a site that speaks this protocol.
    fn links_of(ctx: &Context, site: Site, protocol: u16) -> (Links, Arc<Net>) {
        links_with_key(ctx, site, protocol, None).0
    }

    /// The same for an incarnation that may have another key than the founder.
    fn links_with_key(
        ctx: &Context,
        site: Site,
        protocol: u16,
        key: Option<PrivateKey>,
    ) -> ((Links, Arc<Net>), Follower) {
        let log = Log::new(1, 0);
        let card = &log.cluster.genesis.sites[usize::from(site) - 1];
        let (clock, began) = (ctx.child("meter"), ctx.current());
        let uptime = Arc::new(move || clock.current().duration_since(began).unwrap());
        let mut cluster = Cluster::new(log.cluster.genesis.clone()).unwrap();
        cluster.protocol = Protocol(protocol);
        let date = Arc::new(std::time::SystemTime::now);
        let mut own = Node::new(cluster.into(), site, uptime, date).unwrap();
        let seed = Bytes::copy_from_slice(log.keys.identities[&card.member.identity].as_bytes());
        let ctx = ctx.child("links").with_attribute("site", site);
        let key = key.unwrap_or(PrivateKey::decode(seed).unwrap());
        (own.incarnation, own.identity) = (1, key.public_key()[..].try_into().unwrap());
        let links_made = Writer::default();
        let follower = Follower::new(own, Arc::default(), links_made.reader());
        let (node, chain, peers) =
            (follower.node.clone(), follower.chain.clone(), follower.peers.clone());
        let net = Arc::new(Net::new(node, chain, peers, Arc::new(Honest), links_made));
        ((start(ctx, &net, key, card.link_address(1)).0, net), follower)
    }

    #[test]
    fn nothing_is_kept_of_a_replaced_peer() {
        deterministic::Runner::default().start(|ctx| async move {
            let ends = [1, 2].map(|site| links_with_key(&ctx, site, 9, None));
            let name = public_key(&ends[1].1.node.identity).to_string();
            let counters = || {
                let is_its = |it: &&str| it.contains(r#"site="1""#) && it.contains(&name);
                ctx.encode().lines().filter(is_its).count()
            };
            ctx.sleep(Duration::from_secs(2)).await;
            ends[0].1.tip.head.update(|head| {
                let successor = PrivateKey::from_seed(9).public_key()[..].try_into().unwrap();
                Arc::make_mut(&mut head.affairs.roster).sites[1].member.identity = successor;
                head.progress.epoch += 1;
            });
            ctx.sleep(Duration::from_secs(30)).await;
            assert!(!ends[0].0.0.gossip.0.linked().contains(&ends[1].1.node.identity));
            assert_eq!(counters(), 0, "counters of a replaced replica are kept");
        });
    }

    #[test]
    fn releases_hear_each_other_only_in_the_same_protocol_and_blame_nobody() {
        for (theirs, is_heard) in [(9, true), (7, false), (10, false)] {
            deterministic::Runner::default().start(|ctx| async move {
                let mut ends = [links_of(&ctx, 1, 9), links_of(&ctx, 2, theirs)];
                for _ in 0..1000 {
                    ends.iter().for_each(|end| end.0.gossip.0.broadcast(&Gossip::Hello([0; 16])));
                    ctx.sleep(Duration::from_millis(2)).await;
                }
                for (links, net) in &mut ends {
                    let heard = select! {
                        _ = links.gossip.1.recv() => true,
                        _ = ctx.sleep(Duration::from_secs(1)) => false,
                    };
                    assert_eq!(heard, is_heard, "{theirs:?}");
                    assert!(net.peers.lies().is_empty() && net.peers.suspicions().is_empty());
                }
            });
        }
    }

    #[test]
    fn nothing_passes_either_way_until_a_restarted_replica_has_compared_histories() {
        for (restarted, other) in [(0, 2), (1, 1)] {
            deterministic::Runner::default().start(|ctx| async move {
                let mut ends = [1, 2].map(|site| links_of(&ctx, site, 9));
                let peers = ends[restarted].1.peers.clone();
                peers.doubt_histories([other].into_iter());
                for is_compared in [false, true] {
                    for _ in 0..300 {
                        ends.iter()
                            .for_each(|end| end.0.gossip.0.broadcast(&Gossip::Hello([0; 16])));
                        ctx.sleep(Duration::from_millis(10)).await;
                    }
                    for (links, _) in &mut ends {
                        let heard = futures::FutureExt::now_or_never(links.gossip.1.recv());
                        assert_eq!(heard.is_some(), is_compared);
                    }
                    peers.note_same_history(other);
                }
            });
        }
    }

    #[test]
    fn a_candidate_without_a_ticket_makes_few_calls() {
        deterministic::Runner::default().start(|ctx| async move {
            let lowest = (0..1_000).map(PrivateKey::from_seed).min_by_key(|it| it.public_key()[0]);
            let _ends = (links_of(&ctx, 1, 9), links_with_key(&ctx, 2, 9, lowest));
            ctx.sleep(Duration::from_secs(5)).await;
            let metrics = ctx.encode();
            let is_count = |it: &&str| it.contains("tasks_spawned") && it.contains("handshaker");
            let count = metrics.lines().find(is_count).and_then(|it| it.rsplit(' ').next());
            let handshakes: u32 = count.unwrap().parse().unwrap();
            assert!((8..=24).contains(&handshakes), "{handshakes} on four connections");
        });
    }

    #[test]
    fn a_peer_that_simplex_cuts_off_is_not_heard_on_its_bulk_connection_either() {
        deterministic::Runner::default().start(|ctx| async move {
            let [(mut victim, _), (flooder, peer)] = [1, 2].map(|it| links_of(&ctx, it, 9));
            ctx.child("flood").spawn(move |ctx| async move {
                loop {
                    flooder.gossip.0.broadcast(&Gossip::Hello([0; 16]));
                    ctx.sleep(Duration::from_millis(50)).await;
                }
            });
            let mut heard_in = async |seconds| {
                let (until, mut heard) = (ctx.current() + Duration::from_secs(seconds), 0);
                loop {
                    select! {
                        _ = ctx.sleep_until(until) => return heard,
                        _ = victim.gossip.1.recv() => heard += 1,
                    }
                }
            };
            assert!(heard_in(2).await > 0);
            victim.blocker.block(public_key(&peer.node.identity));
            let _on_their_way = heard_in(1).await;
            assert_eq!(heard_in(8).await, 0, "it is still heard");
            assert!(heard_in(4).await > 0, "its link stays dead");
        });
    }
}
