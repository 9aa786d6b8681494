//! Makes the connections of each link, and runs each until it fails.
//!
//! Only the end with the lower identity dials, so two calls never cross. Both connections go to the
//! same port, and the caller's first byte says which it is, and whether it comes through a [relay]. The handshake covers that byte.
//!
//! Each end's first frame says which [protocol](septet_ledger::Protocol) it speaks. Neither waits for the
//! other's, which would cost a round trip. A link to another release is closed before anything else is
//! read from it, and nobody is blamed.

use super::{
    directory::{Kind, Link, Standing, identity_of},
    frame,
    reader::Lanes,
    relay::{self, PIECE_BYTES, Relay, Route, TUNNEL_BYTE},
    same_history,
    watchdog::{Silence, Watchdog},
};
use anyhow::{Context as _, bail, ensure};
use commonware_cryptography::{
    ChaCha20Poly1305,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_macros::select;
use commonware_runtime::{KeyedRateLimiter, Listener as _, Quota, Sink, Stream};
use commonware_stream::{Receiver, Sender, Upgrader as _, cups, sake};
use commonware_utils::{NZU32, sync::Mutex};
use rand::RngExt as _;
use septet_follower::{
    Head,
    runtime::{Runtime, within},
};
use septet_protocol::{Identity, Peer};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// From one address, which all sites share on one machine.
pub const HANDSHAKES_PER_S: u32 = 128;
/// The addresses that have called are forgotten after so many calls, unless they have called lately.
const CALLS_BETWEEN_SWEEPS: u32 = 1 << 14;
/// Peers refuse an incarnation until the log has its ticket, which in an outage takes long. Its calls
/// count against their limits meanwhile, so it waits this long after each.
const UNNAMED_REDIAL: Duration = Duration::from_secs(1);

type Handshake = cups::Cups<sake::Sake<PrivateKey>, ChaCha20Poly1305>;

pub struct Calls {
    lanes: Lanes,
    handshake: Handshake,
    watchdog: Watchdog,
    relay: Relay,
    /// When the last call was taken between two ends with each first byte, on the uptime.
    taken_at: Mutex<BTreeMap<([Identity; 2], u8), Duration>>,
}

impl Calls {
    pub fn new(lanes: Lanes, signer: PrivateKey) -> Self {
        // The handshake's timestamps are not checked, so that a wrong date cuts no site off. Both ends
        // use fresh keys, so a replayed first message makes no link.
        let (any, version) = (Duration::from_millis(u64::MAX), sake::Version::V1);
        let sake = sake::Sake { signer, synchrony_bound: any, max_handshake_age: any, version };
        let watchdog = Watchdog::new(lanes.directory.net.node.clone());
        let handshake = cups::Cups::new(sake, cups::Version::V1);
        let relay = Relay::new(lanes.directory.net.node.clone());
        Self { lanes, handshake, watchdog, relay, taken_at: Mutex::default() }
    }

    fn namespace(&self, first_byte: u8) -> Vec<u8> {
        [&self.lanes.directory.net.node.cluster.id[..], b"link", &[first_byte]].concat()
    }

    /// From the call until the connection carries messages.
    fn time_limit(&self) -> Duration {
        Duration::from_secs(2) + self.lanes.directory.net.node.timing.retry
    }

    /// Keeps a new `link` connected for as long as it is in the directory, if that falls to this end.
    pub fn begin(self: &Arc<Self>, ctx: &impl Runtime, link: Arc<Link>) {
        let dials = link.peer.identity > self.lanes.directory.net.node.identity;
        for kind in Kind::ALL.into_iter().filter(|_| dials) {
            for route in [Route::Direct, Route::Relayed] {
                let (calls, link) = (self.clone(), link.clone());
                ctx.child("dialer").spawn(move |ctx| calls.keep_dialling(ctx, link, kind, route));
            }
        }
    }

    async fn keep_dialling(
        self: Arc<Self>,
        mut ctx: impl Runtime,
        link: Arc<Link>,
        kind: Kind,
        route: Route,
    ) {
        let (node, mut next_at) = (&self.lanes.directory.net.node, Duration::ZERO);
        let mut untried = Vec::new();
        while let standing @ Standing { address: Some(address), cut_off_until } =
            link.standing.get()
        {
            let now = node.meter.now();
            if let Some(rest) =
                next_at.max(cut_off_until).checked_sub(now).filter(|it| !it.is_zero())
            {
                ctx.sleep(rest).await;
                continue;
            }
            let relay = if route == Route::Direct {
                // A restarted peer may be the fifth vote, so it must be found again at once.
                next_at =
                    now + node.timing.redial + ctx.random_range(Duration::ZERO..node.timing.redial);
                None
            } else {
                let relays = select! {
                    _ = link.standing.until(|it| *it != standing) => continue,
                    relays = self.relay.until_needed(link.peer, kind) => relays,
                };
                untried.retain(|it| relays.contains(it));
                if untried.is_empty() {
                    untried = relays;
                }
                next_at = node.meter.now() + node.timing.retry;
                Some(untried.remove(0))
            };
            let (calls, link) = (self.clone(), link.clone());
            let call = ctx.child("call").spawn(move |ctx| async move {
                let dial = async {
                    match relay {
                        None => calls.dial(&ctx, &link, kind, address).await,
                        Some(relay) => calls.dial_through(&ctx, &link, kind, relay).await,
                    }
                };
                select! {
                    _ = link.standing.until(|it| *it != standing) => {},
                    ended = dial => note_end(Some(&link), ended),
                }
            });
            let _aborted = call.await;
        }
    }

    async fn dial(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        link: &Arc<Link>,
        kind: Kind,
        address: SocketAddr,
    ) -> anyhow::Result<()> {
        let connect = async {
            let (mut sink, stream) = ctx.dial(address).await?;
            sink.send(vec![Route::Direct.byte(kind)]).await?;
            self.greet(ctx, link, (Route::Direct, kind), sink, stream).await
        };
        let (halves, silence) = within(ctx, self.time_limit(), connect).await?;
        self.carry(ctx, link, (Route::Direct, kind), halves, silence).await
    }

    /// The first message in a tunnel is the first byte of the call that it asks for, and the peer to call.
    async fn dial_through(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        link: &Arc<Link>,
        kind: Kind,
        relay: Peer,
    ) -> anyhow::Result<()> {
        let connect = async {
            let (relay, address) = self.address_of(&relay.identity)?;
            let (mut sink, stream) = ctx.dial(address).await?;
            sink.send(vec![TUNNEL_BYTE]).await?;
            let (keys, namespace) = (ctx.child("keys"), self.namespace(TUNNEL_BYTE));
            let (handshake, key) = (self.handshake.clone(), relay.key.clone());
            let (mut sender, receiver) =
                handshake.dial(keys, &namespace, PIECE_BYTES as u32, key, stream, sink).await?;
            sender.send([&[Route::Relayed.byte(kind)][..], &link.peer.identity].concat()).await?;
            let (sink, stream) = relay::tunnel(sender, receiver);
            self.greet(ctx, link, (Route::Relayed, kind), sink, stream).await
        };
        let (halves, silence) = within(ctx, 2 * self.time_limit(), connect).await?;
        self.carry(ctx, link, (Route::Relayed, kind), halves, silence).await
    }

    fn address_of(&self, peer: &Identity) -> anyhow::Result<(Arc<Link>, SocketAddr)> {
        let link = self.lanes.directory.get(peer).context("it is no peer")?;
        let address = link.standing.get().address.context("it is no peer any more")?;
        Ok((link, address))
    }

    /// The caller's handshake.
    async fn greet<E: Runtime, O: Sink, I: Stream>(
        &self,
        ctx: &E,
        link: &Link,
        (route, kind): (Route, Kind),
        sink: O,
        stream: I,
    ) -> anyhow::Result<((impl Sender + use<E, O, I>, impl Receiver + use<E, O, I>), Silence)> {
        let ((stream, silence), namespace) =
            (self.watchdog.watch(stream), self.namespace(route.byte(kind)));
        let (keys, max_bytes) = (ctx.child("keys"), frame::MAX_BYTES as u32);
        let handshake = self.handshake.clone().dial(
            keys,
            &namespace,
            max_bytes,
            link.key.clone(),
            stream,
            sink,
        );
        let halves = select! {
            halves = handshake => halves.map_err(anyhow::Error::from),
            _ = self.watchdog.run_out(ctx, (link.peer, route), &silence) => Err(anyhow::anyhow!("it is silent")),
        };
        match halves {
            Ok(_) => same_history::wait_for(&self.lanes.directory.net, &link.peer.identity).await,
            Err(_) => self.wait_unless_named(ctx).await,
        }
        Ok((halves?, silence))
    }

    async fn wait_unless_named(&self, ctx: &impl Runtime) {
        let net = &self.lanes.directory.net;
        let is_named = |head: &Head| {
            head.affairs.incarnations().any(|(_, it)| it.identity == net.node.identity)
        };
        select! {
            _ = net.chain.head.until(is_named) => {},
            _ = ctx.sleep(UNNAMED_REDIAL) => {},
        }
    }

    /// Takes the calls to `address`. It ends only if that port cannot be had.
    ///
    /// A site's traffic may leave from another address than its own, so a call from anywhere gets a handshake.
    pub async fn answer(self: &Arc<Self>, ctx: &impl Runtime, address: SocketAddr) {
        let Ok(mut listener) = ctx.bind(address).await else { return };
        // What one address can keep open, with its burst of a second: for each hostile site, and once
        // more for strangers and honest sites. So hostile sites cannot take all places.
        let of_one_address = HANDSHAKES_PER_S as usize * (self.time_limit().as_secs() as usize + 2);
        let faults = self.lanes.directory.net.node.cluster.faults();
        let places = Arc::new(Semaphore::new((faults + 1) * of_one_address));
        let quota = Quota::per_second(NZU32!(HANDSHAKES_PER_S));
        let callers = KeyedRateLimiter::hashmap_with_clock(quota, ctx.child("callers"));
        loop {
            for _ in 0..CALLS_BETWEEN_SWEEPS {
                let Ok((from, sink, stream)) = listener.accept().await else { continue };
                let is_within_rate = callers.check_key(&from.ip()).is_ok();
                let Some(place) =
                    places.clone().try_acquire_owned().ok().filter(|_| is_within_rate)
                else {
                    continue;
                };
                let calls = self.clone();
                ctx.child("handshaker").spawn(move |ctx| async move {
                    note_end(None, calls.serve(&ctx, place, sink, stream).await);
                });
            }
            callers.retain_recent();
        }
    }

    /// Runs one call to its end. It keeps its `place` until the caller is known.
    async fn serve(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        place: OwnedSemaphorePermit,
        sink: impl Sink,
        stream: impl Stream,
    ) -> anyhow::Result<()> {
        let (link, call, halves, silence) =
            within(ctx, self.time_limit(), self.take(ctx, sink, stream)).await?;
        let Some(call) = call else { return self.be_relay(ctx, place, &link, halves).await };
        drop(place);
        let (standing, me) = (link.standing.get(), self.lanes.directory.net.node.identity);
        if self.is_welcome(&link, call) && self.is_rested([link.peer.identity, me], call) {
            select! {
                _ = link.standing.until(|it| *it != standing) => {},
                ended = self.carry(ctx, &link, call, halves, silence) => note_end(Some(&link), ended),
            }
        }
        Ok(())
    }

    /// The called end's handshake. A call that opens a tunnel has no route or kind.
    async fn take<E: Runtime, O: Sink, I: Stream>(
        &self,
        ctx: &E,
        sink: O,
        mut stream: I,
    ) -> anyhow::Result<(
        Arc<Link>,
        Option<(Route, Kind)>,
        (impl Sender + use<E, O, I>, impl Receiver + use<E, O, I>),
        Silence,
    )> {
        let first = stream.recv(1).await?.coalesce().as_ref()[0];
        let (call, max_bytes) = match first {
            TUNNEL_BYTE => (None, PIECE_BYTES),
            _ => (Some(Route::of(first).context("of no known kind")?), frame::MAX_BYTES),
        };
        let link_of = |key: &PublicKey| {
            self.lanes.directory.get(&identity_of(key)).filter(|link| match call {
                Some(call) => self.is_welcome(link, call),
                None => self.relay.will_relay(&[link.peer]),
            })
        };
        let bouncer = |key| std::future::ready(link_of(&key).is_some());
        let ((stream, silence), namespace) = (self.watchdog.watch(stream), self.namespace(first));
        let (key, sender, receiver) = self
            .handshake
            .clone()
            .listen(ctx.child("keys"), &namespace, max_bytes as u32, bouncer, stream, sink)
            .await?;
        let link = link_of(&key).context("it is no longer welcome")?;
        same_history::wait_for(&self.lanes.directory.net, &link.peer.identity).await;
        Ok((link, call, (sender, receiver), silence))
    }

    /// Makes the call that a tunnel from `caller` asks for, and joins the two.
    async fn be_relay(
        &self,
        ctx: &impl Runtime,
        place: OwnedSemaphorePermit,
        caller: &Link,
        (sender, mut receiver): (impl Sender, impl Receiver),
    ) -> anyhow::Result<()> {
        let connect = async {
            let request = receiver.recv().await?.coalesce();
            let (&first, called) = request.as_ref().split_first().context("it asks for nothing")?;
            let call = Route::of(first).filter(|it| it.0 == Route::Relayed);
            let (called, address) = self.address_of(called.try_into()?)?;
            let ends = [caller.peer, called.peer];
            ensure!(
                self.relay.will_relay(&ends)
                    && call.is_some_and(|call| self.is_rested(ends.map(|it| it.identity), call)),
                "it gets no relay"
            );
            let (mut sink, stream) = ctx.dial(address).await?;
            sink.send(vec![first]).await?;
            Ok((sink, stream))
        };
        let onward = within(ctx, self.time_limit(), connect).await?;
        drop(place);
        self.relay.splice(ctx, (sender, receiver), onward).await
    }

    fn is_welcome(&self, link: &Link, (route, kind): (Route, Kind)) -> bool {
        let (node, standing) = (&self.lanes.directory.net.node, link.standing.get());
        let present = self.relay.route(link.peer, kind);
        link.peer.identity < node.identity
            && standing.address.is_some()
            && standing.cut_off_until <= node.meter.now()
            && present.is_none_or(|it| (it, route) == (Route::Relayed, Route::Direct))
    }

    /// Each new connection makes the stages repeat their messages. So no peer gets one more often
    /// than an honest one dials.
    fn is_rested(&self, ends: [Identity; 2], (route, kind): (Route, Kind)) -> bool {
        let (node, mut taken_at) = (&self.lanes.directory.net.node, self.taken_at.lock());
        let now = node.meter.now();
        taken_at.retain(|_, at| now < *at + node.timing.redial);
        let key = (ends, route.byte(kind));
        !taken_at.contains_key(&key) && taken_at.insert(key, now).is_none()
    }

    /// Reads and writes, each in a task that ends with the caller's.
    async fn carry(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        link: &Arc<Link>,
        (route, kind): (Route, Kind),
        (mut sender, mut receiver): (impl Sender, impl Receiver),
        silence: Silence,
    ) -> anyhow::Result<()> {
        let (protocol, peer) = (self.lanes.directory.net.node.cluster.protocol, link.peer);
        if route == Route::Direct {
            self.relay.displace(peer, kind).await;
        }
        let open = link.outgoing(kind).open().context("it has another connection")?;
        // In this order, the queue is free by the time that the entry is gone.
        let claim = (open, self.relay.enter(peer, kind, route));
        if (route, kind) == (Route::Relayed, Kind::Control) {
            tracing::warn!(
                site = peer.site,
                "the link to this site is cut, and goes through a third"
            );
        }
        let (calls, written) = (self.clone(), link.clone());
        let writing = ctx.child("writer").spawn(move |_| async move {
            sender.send(protocol.to_bytes().to_vec()).await?;
            loop {
                sender.send(written.outgoing(kind).frame().await).await?;
            }
        });
        let reading = ctx.child("reader").spawn(move |ctx| async move {
            let first = receiver.recv().await?.coalesce();
            protocol.expect_of(first.as_ref().try_into().context("it names no protocol")?)?;
            calls.lanes.read(&ctx, peer, receiver).await
        });
        select! {
            ended = writing => ended?,
            ended = reading => ended?,
            _ = self.watchdog.run_out(ctx, (peer, route), &silence) => bail!("it is silent"),
            _ = claim.1.until_displaced() => bail!("a direct one has taken its place"),
        }
    }
}

fn note_end(link: Option<&Link>, ended: anyhow::Result<()>) {
    if let Err(error) = ended {
        tracing::trace!(site = link.map(|it| it.peer.site), "a connection has ended: {error:#}");
    }
}
