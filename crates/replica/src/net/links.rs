//! Authenticated, encrypted links to every incarnation that is in force or about to be.
//!
//! A link may drop any message. Each stage repeats what it must.

use super::Net;
use crate::net::{
    admission::{MAX_INCARNATIONS_PER_SITE, follow_rosters},
    bundling::{Bundle, Urgency},
    directory::{Directory, public_key},
    inbox::Inbox,
    lane::{Ends, Receiving, Sending},
    layer::Layered,
    link_pair::{Aliases, LinkBlocker, Paired},
    metered::Metered,
    same_history::SameHistory,
    same_protocol::SameProtocol,
    watchdog::Watchdog,
};
use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::{
    ChaCha20Poly1305,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_macros::select;
use commonware_p2p::{Recipients, Sender as _, authenticated::lookup};
use commonware_runtime::{Handle, Quota};
use commonware_stream::{cups, sake};
use commonware_utils::{NZU32, NZUsize, sync::Mutex};
use septet_follower::runtime::Runtime;
use septet_protocol::{Identity, Peer, encode, wire::Lane};
use std::{collections::BTreeMap, marker::PhantomData, net::SocketAddr, sync::Arc, time::Duration};

const MAX_MESSAGE_BYTES: usize = Lane::Blocks.max_bytes();
/// A packet of signing up to this size goes on the control connection, beside a vote or a fence.
const MAX_SMALL_PACKET_BYTES: usize = Lane::Votes.max_bytes();
/// From one address, which all sites share on one machine.
pub const HANDSHAKES_PER_S: u32 = 128;

pub type RawChannel<E> = (Sending<E>, Receiving);
/// Sends without asking the replica's conduct.
pub type Bypass = Box<dyn Fn(Lane, Peer, Bytes) + Send + Sync>;
pub type Channel<M> = (Outbox<M>, Inbox<M>);

/// One channel for each kind of traffic, so that none can crowd out another.
pub struct Links<E: Runtime> {
    /// Simplex's votes, certificates and repairs.
    pub consensus: [RawChannel<E>; 3],
    pub blocker: LinkBlocker,
    pub blocks: Channel<septet_protocol::wire::BlockMessage>,
    pub gossip: Channel<septet_protocol::wire::Gossip>,
    pub signing: Channel<septet_protocol::wire::SigningMessage>,
    pub leases: Channel<septet_protocol::leases::Message>,
    pub bypass: Bypass,
}

/// Starts the links. The task ends only if they fail.
pub fn start<E: Runtime>(
    mut ctx: E,
    net: &Arc<Net>,
    key: PrivateKey,
    listen: SocketAddr,
) -> (Links<E>, Handle<anyhow::Result<()>>) {
    // The handshake's timestamps are not checked, so that a wrong date cuts no site off. Both ends
    // use fresh keys, so a replayed first message makes no link.
    let any = Duration::from_millis(u64::MAX);
    let (signer, version) = (key, sake::Version::V1);
    let handshake = sake::Sake { signer, synchrony_bound: any, max_handshake_age: any, version };
    let handshake = cups::Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
    let handshake = Layered(handshake, SameHistory(net.clone()));
    let directory = Directory::default();
    let handshake = Watchdog::new(handshake, ctx.child("watchdog"), net.clone(), directory.clone());
    let handshake = Layered(handshake, SameProtocol(net.node.cluster.protocol));
    let metered = Metered::new(ctx.child("metered"), net.clone(), directory.clone());
    let handshake = Layered(handshake, metered);
    let aliases = Aliases::new(&mut ctx);
    let handshake = Paired(handshake, aliases.clone());
    let max_peers = 2 * net.node.cluster.genesis.sites.len() * MAX_INCARNATIONS_PER_SITE + 1;
    let handshake_limit = Duration::from_secs(2) + net.node.timing.retry;
    // What one address can keep open, with its burst of a second: for each hostile site, and once
    // more for strangers and honest sites. So hostile sites cannot take all places.
    let of_one_address = HANDSHAKES_PER_S * (handshake_limit.as_secs() as u32 + 2);
    let handshakes = (net.node.cluster.faults() as u32 + 1) * of_one_address;
    let config = lookup::Config {
        // A restarted peer may be the fifth vote, so it must be found again at once.
        dial_frequency: Duration::from_millis(5),
        dial_timeout: handshake_limit,
        handshake_timeout: handshake_limit,
        max_concurrent_handshakes: NZU32!(handshakes),
        // Also how long the dialer may take to notice that a link has gone.
        peer_connection_cooldown: net.node.timing.redial,
        // A reader takes one ping in half this time, and holds up all that is behind the next. So
        // a stalled link must be dead before two can pile up. Leases keep a live one busy.
        ping_frequency: Duration::from_secs(60),
        block_duration: Duration::from_secs(10),
        allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(HANDSHAKES_PER_S)),
        // Sites may share a subnet, and one must not use up the others' handshakes.
        allowed_handshake_rate_per_subnet: Quota::per_second(NZU32!(256 * HANDSHAKES_PER_S)),
        // A site's traffic may leave from another address than the one that it is reached at.
        bypass_ip_check: true,
        tracked_peer_sets: NZUsize!(1),
        ..lookup::Config::local(
            handshake,
            &net.node.cluster.id,
            listen,
            NZUsize!(max_peers),
            MAX_MESSAGE_BYTES as u32,
            NZUsize!(1024),
        )
    };
    let (mut network, oracle) = lookup::Network::new(ctx.child("p2p"), config);
    let blocker = LinkBlocker(oracle.clone(), aliases.clone());
    let mut senders = BTreeMap::new();
    // A lane over its rate holds up its whole link. The rates are so far above honest traffic
    // that what piled up during a pause or a partition is read in a small part of that time.
    // Queues are allocated ahead as burst times peers, and a burst defaults to a second's worth.
    let mut channel = |lane: Lane, per_second, burst| {
        let quota = Quota::per_second(NZU32!(per_second)).allow_burst(NZU32!(burst));
        let (sender, receiver) = network.register(lane as u64, quota);
        let (directory, aliases) = (directory.clone(), aliases.clone());
        let ends = Ends { lane, is_bulk: lane.is_bulk(), net: net.clone(), directory, aliases };
        senders.insert(lane, (sender.clone(), ends.clone()));
        let receiving = Receiving::new(ctx.child("lane"), receiver, ends.clone(), blocker.clone());
        (Sending(sender, ends), receiving)
    };
    let heartbeats = typed(channel(Lane::Heartbeats, 20_000, 32));
    let links = Links {
        consensus: [
            channel(Lane::Votes, 5000, 128),
            channel(Lane::Certificates, 5000, 128),
            channel(Lane::Repairs, 500, 64),
        ],
        blocker: blocker.clone(),
        blocks: typed(channel(Lane::Blocks, 2000, 32)),
        gossip: typed(channel(Lane::Gossip, 4000, 32)),
        signing: typed(channel(Lane::Signing, 20_000, 256)),
        leases: typed(channel(Lane::Leases, 20_000, 256)),
        bypass: Box::new(move |lane, to, bytes| {
            let (sender, ends) = &senders[&lane];
            let to = ends.connections(Recipients::One(public_key(&to.identity)));
            sender.clone().send(to, bytes, true);
        }),
    };
    let (network, net) = (network.start(), net.clone());
    let task = ctx.child("rosters").spawn(move |ctx| async move {
        select! {
            _ = network => {},
            _ = beat(ctx.child("heartbeats"), heartbeats.0, net.node.timing.renewal) => {},
            _ = net.bundle.keep_time(ctx.child("bundle")) => {},
            _ = follow_rosters(ctx, &net, oracle, &directory, &aliases) => {},
        }
        None.with_context(|| format!("the peer links on {listen} failed: is the port free?"))
    });
    (links, task)
}

/// Does for the [`Watchdog`] of a bulk connection what leases do for the other. Nobody reads them.
async fn beat(clock: impl Runtime, outbox: Outbox<()>, period: Duration) {
    loop {
        outbox.broadcast(&());
        clock.sleep(period).await;
    }
}

fn typed<E: Runtime, M: BorshDeserialize + 'static>(
    (sender, receiver): RawChannel<E>,
) -> Channel<M> {
    let Ends { lane, directory, net, .. } = receiver.ends.clone();
    let sender = Mutex::new(sender);
    let send = Arc::new(move |to, bytes: Bytes| {
        let is_small = lane == Lane::Signing && bytes.len() <= MAX_SMALL_PACKET_BYTES;
        let mut sender = sender.lock();
        sender.1.is_bulk = lane.is_bulk() && !is_small;
        sender.send(to, bytes, true);
    });
    (
        Outbox { send, directory, bundle: net.bundle.clone(), message: PhantomData },
        Inbox::new(receiver),
    )
}

pub struct Outbox<M> {
    send: Arc<dyn Fn(Recipients<PublicKey>, Bytes) + Send + Sync>,
    directory: Directory,
    bundle: Arc<Bundle>,
    message: PhantomData<fn(M)>,
}

impl<M: BorshSerialize> Outbox<M> {
    #[cfg(test)]
    pub fn without_links() -> Self {
        let (directory, bundle) = Default::default();
        Self { send: Arc::new(|_, _| {}), directory, bundle, message: PhantomData }
    }

    pub fn broadcast(&self, message: &M) {
        (self.send)(Recipients::All, encode(message));
    }

    /// Those with whom it may have a link.
    pub fn linked(&self) -> Vec<Identity> {
        self.directory.read().keys().copied().collect()
    }

    pub fn send(&self, to: &Identity, message: &M) {
        if let Some(to) = self.recipient(to) {
            (self.send)(to, encode(message));
        }
    }

    /// Encodes `message` only once.
    pub fn send_to_each(&self, peers: impl IntoIterator<Item = Identity>, message: &M) {
        let bytes = std::cell::LazyCell::new(|| encode(message));
        let recipients = peers.into_iter().filter_map(|peer| self.recipient(&peer));
        recipients.for_each(|to| (self.send)(to, bytes.clone()));
    }

    /// Sends each message to its peer, or to all, as one part of a [bundle](super::bundling).
    pub fn post(&self, urgency: Urgency, messages: impl Iterator<Item = (Option<Identity>, M)>) {
        let addressed = Vec::from_iter(messages.filter_map(|(to, message)| {
            Some((to.map_or(Some(Recipients::All), |to| self.recipient(&to))?, encode(&message)))
        }));
        if !addressed.is_empty() {
            let send = self.send.clone();
            let send_all = move || addressed.into_iter().for_each(|(to, bytes)| send(to, bytes));
            self.bundle.add(urgency, send_all);
        }
    }

    fn recipient(&self, peer: &Identity) -> Option<Recipients<PublicKey>> {
        self.directory.read().get(peer).map(|(_, key)| Recipients::One(key.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_codec::DecodeExt;
    use commonware_cryptography::Signer as _;
    use commonware_p2p::Blocker as _;
    use commonware_runtime::{Clock, Metrics, Runner, Spawner, Supervisor, deterministic};
    use septet_follower::{Follower, Honest, Node, runtime::Writer};
    use septet_ledger::{Cluster, Protocol, Site, testing::Log};
    use septet_protocol::wire::Gossip;

    type Context = deterministic::Context;

    /// The links of a site that speaks this protocol.
    fn links_of(ctx: &Context, site: Site, protocol: u16) -> (Links<Context>, Arc<Net>) {
        links_with_key(ctx, site, protocol, None).0
    }

    /// The same for an incarnation that may have another key than the founder.
    fn links_with_key(
        ctx: &Context,
        site: Site,
        protocol: u16,
        key: Option<PrivateKey>,
    ) -> ((Links<Context>, Arc<Net>), Follower) {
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
    #[should_panic(expected = "counters of a replaced replica are kept")]
    fn known_bug_59_nothing_is_kept_of_a_replaced_peer() {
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
