//! Makes the connections of each link, and runs each until it fails.
//!
//! Only the end with the lower identity dials, so two calls never cross. Both connections go to the
//! same port, and the caller's first byte says which it is, and whether it comes through a [relay]. The handshake covers that byte.
//!
//! Each end's first frame says which [protocol](septet_ledger::Protocol) it speaks. A link to another
//! release is closed before anything else is read from it, and nobody is blamed. The caller holds that
//! frame back until its [routes](super::routes) want the connection, which is a spare one until then.

use super::{
    directory::{Link, Standing, identity_of},
    frame,
    reader::Lanes,
    relay::{self, PIECE_BYTES, Relay, TUNNEL_BYTE},
    routes::{Call, Entry, Kind, Route, Routes},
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
    runtime::{DEAD_CONNECTION, Runtime, within},
};
use septet_protocol::{Identity, Peer};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// From one address, which all sites share on one machine.
pub const HANDSHAKES_PER_S: u32 = 128;
/// The addresses that have called are forgotten after so many calls, unless they have called lately.
const CALLS_BETWEEN_SWEEPS: u32 = 1 << 14;
/// Peers refuse an incarnation until the log has its ticket, which in an outage takes long. Its calls
/// count against their limits meanwhile, so it waits this long after each.
const UNNAMED_REDIAL: Duration = Duration::from_secs(1);
/// A relay calls for the same connection no more often. Its calls count against its own at the called site.
const RELAY_REST: Duration = Duration::from_millis(250);
/// The longest pause between two calls through a relay that fail.
const MAX_RELAY_REST: Duration = Duration::from_secs(2);

type Handshake = cups::Cups<sake::Sake<PrivateKey>, ChaCha20Poly1305>;

pub struct Calls {
    lanes: Lanes,
    handshake: Handshake,
    watchdog: Watchdog,
    relay: Relay,
    /// Until when no other call is taken between two ends with each first byte, on the uptime.
    rests: Mutex<BTreeMap<([Identity; 2], u8), Duration>>,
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
        Self { lanes, handshake, watchdog, relay, rests: Mutex::default() }
    }

    fn namespace(&self, first_byte: u8) -> Vec<u8> {
        [&self.lanes.directory.net.node.cluster.id[..], b"link", &[first_byte]].concat()
    }

    fn routes(&self) -> &Routes {
        &self.lanes.directory.routes
    }

    /// For a TCP connection, and for a handshake.
    fn time_limit(&self) -> Duration {
        Duration::from_secs(2) + self.lanes.directory.net.node.timing.retry
    }

    /// Keeps a new `link` connected for as long as it is in the directory, if that falls to this end.
    ///
    /// Each connection has a dialer for the direct route, and one for each of f + 1 relays, so that one is honest.
    pub fn begin(self: &Arc<Self>, ctx: &impl Runtime, link: Arc<Link>) {
        let node = &self.lanes.directory.net.node;
        for kind in Kind::ALL.into_iter().filter(|_| link.peer.identity > node.identity) {
            for rank in std::iter::once(None).chain((0..=node.cluster.faults()).map(Some)) {
                let (calls, link) = (self.clone(), link.clone());
                ctx.child("dialer").spawn(move |ctx| calls.keep_dialling(ctx, link, kind, rank));
            }
        }
    }

    async fn keep_dialling(
        self: Arc<Self>,
        mut ctx: impl Runtime,
        link: Arc<Link>,
        kind: Kind,
        rank: Option<usize>,
    ) {
        let node = &self.lanes.directory.net.node;
        let (mut next_at, mut relay_rest) = (Duration::ZERO, RELAY_REST);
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
            let call = select! {
                _ = link.standing.until(|it| *it != standing) => continue,
                call = self.routes().next_call(link.peer, kind, rank) => call,
            };
            // A restarted peer may be the fifth vote, so it must be found again at once.
            let rest = if rank.is_some() { relay_rest } else { node.timing.redial };
            next_at =
                node.meter.now() + rest + ctx.random_range(Duration::ZERO..node.timing.redial);
            // An idle spare times out at its other end. Those of one connection are renewed at different times.
            let life = ctx.random_range(DEAD_CONNECTION / 2..DEAD_CONNECTION * 3 / 4);
            let (calls, link, (settled, outcome)) =
                (self.clone(), link.clone(), oneshot::channel());
            ctx.child("call").spawn(move |ctx| async move {
                let dial = async {
                    let spare = (call, life, settled);
                    match call.relay {
                        None => {
                            calls.dial(&ctx, &link, spare, calls.connect(&ctx, call, address)).await
                        }
                        Some(it) => {
                            calls.dial(&ctx, &link, spare, calls.tunnel(&ctx, call, it)).await
                        }
                    }
                };
                select! {
                    _ = link.standing.until(|it| *it != standing) => {},
                    ended = dial => note_end(Some(&link), ended),
                }
            });
            let has_failed = outcome.await.is_err();
            relay_rest = if has_failed { MAX_RELAY_REST.min(2 * relay_rest) } else { RELAY_REST };
        }
    }

    /// Runs one call to its end. Unless it fails first, `settled` is told once it is in use or needless.
    async fn dial(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        link: &Arc<Link>,
        (call, life, settled): (Call, Duration, oneshot::Sender<()>),
        connect: impl Future<Output = anyhow::Result<(impl Sink, impl Stream)>>,
    ) -> anyhow::Result<()> {
        let (routes, node) = (self.routes(), &self.lanes.directory.net.node);
        let prepare = async {
            let (sink, stream) = connect.await?;
            let (began, greeting) = (node.meter.now(), self.greet(ctx, link, call, sink, stream));
            let (halves, silence) = within(ctx, self.time_limit(), greeting).await?;
            let round_trip = node.meter.now() - began;
            if routes.route(call.peer, call.kind) == Some(Route::Direct) {
                // A peer that was only paused may answer here before it speaks on the old connection.
                ctx.sleep(node.timing.pace).await;
            }
            select! {
                entry = routes.adopt(call, &silence, round_trip) => anyhow::Ok(Some((entry, halves, silence))),
                _ = ctx.sleep(life) => Ok(None),
            }
        };
        let adopted = select! {
            adopted = prepare => adopted?,
            _ = routes.until_needless(&call) => None,
        };
        let _gone = settled.send(());
        let Some((entry, halves, silence)) = adopted else { return Ok(()) };
        self.carry(ctx, link, entry, halves, silence, End::Caller).await
    }

    async fn connect<E: Runtime>(
        &self,
        ctx: &E,
        call: Call,
        address: SocketAddr,
    ) -> anyhow::Result<(impl Sink + use<E>, impl Stream + use<E>)> {
        // An attempt goes on for a while beside the next, in case the network has just returned.
        let dial = || Box::pin(ctx.dial(address));
        let mut attempt = dial();
        let (mut sink, stream) = loop {
            select! {
                outcome = &mut attempt => break outcome?,
                _ = ctx.sleep(self.time_limit()) => {},
            }
            let mut next = dial();
            select! {
                outcome = &mut attempt => break outcome?,
                outcome = &mut next => break outcome?,
                _ = ctx.sleep(self.lanes.directory.net.node.timing.retry) => attempt = next,
            }
        };
        sink.send(vec![call.route.byte(call.kind)]).await?;
        Ok((sink, stream))
    }

    /// The first message in a tunnel is the first byte of the call that it asks for, and the peer to call.
    async fn tunnel<E: Runtime>(
        &self,
        ctx: &E,
        call: Call,
        relay: Peer,
    ) -> anyhow::Result<(impl Sink + use<E>, impl Stream + use<E>)> {
        let (relay, address) = self.address_of(&relay.identity)?;
        let open = async {
            let (mut sink, stream) = ctx.dial(address).await?;
            sink.send(vec![TUNNEL_BYTE]).await?;
            let (keys, namespace) = (ctx.child("keys"), self.namespace(TUNNEL_BYTE));
            let (handshake, key) = (self.handshake.clone(), relay.key.clone());
            let (mut sender, receiver) =
                handshake.dial(keys, &namespace, PIECE_BYTES as u32, key, stream, sink).await?;
            sender.send([&[call.route.byte(call.kind)][..], &call.peer.identity].concat()).await?;
            Ok(relay::tunnel(sender, receiver))
        };
        within(ctx, self.time_limit(), open).await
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
        Call { route, kind, .. }: Call,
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
            _ = self.watchdog.run_out(ctx, (link.peer, route == Route::Relayed), &silence) => Err(anyhow::anyhow!("it is silent")),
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
        let after = self.routes().count();
        let (link, call, (mut sender, mut receiver), silence) =
            within(ctx, self.time_limit(), self.take(ctx, sink, stream)).await?;
        let Some((route, kind)) = call else {
            return self.be_relay(ctx, place, &link, (sender, receiver)).await;
        };
        let spare = link.spares[usize::from(route == Route::Relayed)].try_acquire()?;
        drop(place);
        let (node, standing) = (&self.lanes.directory.net.node, link.standing.get());
        let call = Call { peer: link.peer, kind, route, relay: None, after };
        let run = async {
            self.name_protocol(&mut sender).await?;
            within(ctx, DEAD_CONNECTION, self.expect_protocol(&mut receiver)).await?;
            drop(spare);
            let ends = [link.peer.identity, node.identity];
            ensure!(
                self.is_welcome(&link)
                    && self.is_rested(ends, route.byte(kind), node.timing.redial),
                "it is not welcome"
            );
            let entry = self.routes().accept(call, &silence).context("it was overtaken")?;
            self.carry(ctx, &link, entry, (sender, receiver), silence, End::Called).await
        };
        select! {
            _ = link.standing.until(|it| *it != standing) => {},
            ended = run => note_end(Some(&link), ended),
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
                Some(_) => self.is_welcome(link),
                None => self.is_direct(link),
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
        let _tunnel = caller.tunnels.try_acquire()?;
        let connect = async {
            let request = receiver.recv().await?.coalesce();
            let (&first, called) = request.as_ref().split_first().context("it asks for nothing")?;
            let (called, address) = self.address_of(called.try_into()?)?;
            ensure!(
                Route::of(first).is_some_and(|it| it.0 == Route::Relayed)
                    && self.is_direct(&called)
                    && self.is_rested(
                        [caller.peer.identity, called.peer.identity],
                        first,
                        RELAY_REST
                    ),
                "it gets no relay"
            );
            let (mut sink, stream) = ctx.dial(address).await?;
            sink.send(vec![first]).await?;
            Ok((called.peer.site, sink, stream))
        };
        let onward = within(ctx, self.time_limit(), connect).await?;
        drop(place);
        let standing = caller.standing.get();
        select! {
            _ = caller.standing.until(|it| *it != standing) => Ok(()),
            ended = self.relay.splice(ctx, (caller.peer.site, sender, receiver), onward) => ended,
        }
    }

    fn is_direct(&self, link: &Link) -> bool {
        self.routes().route(link.peer, Kind::Control) == Some(Route::Direct)
    }

    fn is_welcome(&self, link: &Link) -> bool {
        let (node, standing) = (&self.lanes.directory.net.node, link.standing.get());
        link.peer.identity < node.identity
            && standing.address.is_some()
            && standing.cut_off_until <= node.meter.now()
    }

    /// Each new connection makes the stages repeat their messages. So no peer gets one more often
    /// than an honest one dials.
    fn is_rested(&self, ends: [Identity; 2], first_byte: u8, rest: Duration) -> bool {
        let (now, mut rests) = (self.lanes.directory.net.node.meter.now(), self.rests.lock());
        rests.retain(|_, until| now < *until);
        let key = (ends, first_byte);
        !rests.contains_key(&key) && rests.insert(key, now + rest).is_none()
    }

    async fn name_protocol(&self, sender: &mut impl Sender) -> anyhow::Result<()> {
        let protocol = self.lanes.directory.net.node.cluster.protocol;
        Ok(sender.send(protocol.to_bytes().to_vec()).await?)
    }

    async fn expect_protocol(&self, receiver: &mut impl Receiver) -> anyhow::Result<()> {
        let first = receiver.recv().await?.coalesce();
        let theirs = first.as_ref().try_into().context("it names no protocol")?;
        Ok(self.lanes.directory.net.node.cluster.protocol.expect_of(theirs)?)
    }

    /// Reads and writes, each in a task that ends with the caller's.
    async fn carry(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        link: &Arc<Link>,
        entry: Entry<'_>,
        (mut sender, mut receiver): (impl Sender, impl Receiver),
        silence: Silence,
        end: End,
    ) -> anyhow::Result<()> {
        let Call { peer, kind, route, .. } = entry.call;
        let run = async {
            let _open = link.outgoing(kind).open_when_free().await;
            if (route, kind) == (Route::Relayed, Kind::Control) {
                tracing::warn!(
                    site = peer.site,
                    "the link to this site is cut, and goes through a third"
                );
            }
            // Otherwise the stages wait for the peer's first message, which costs the caller a round trip.
            let is_announced = entry.is_successor;
            if is_announced {
                self.lanes.announce(peer);
            }
            let (calls, written) = (self.clone(), link.clone());
            let writing = ctx.child("writer").spawn(move |_| async move {
                if end != End::Called {
                    calls.name_protocol(&mut sender).await?;
                }
                loop {
                    sender.send(written.outgoing(kind).frame().await).await?;
                }
            });
            let calls = self.clone();
            let reading = ctx.child("reader").spawn(move |ctx| async move {
                if end != End::Called {
                    calls.expect_protocol(&mut receiver).await?;
                }
                calls.lanes.read(&ctx, peer, receiver, is_announced).await
            });
            select! {
                ended = writing => ended?,
                ended = reading => ended?,
            }
        };
        select! {
            _ = entry.until_replaced() => bail!("a spare has taken its place"),
            ended = run => ended,
            _ = self.watchdog.run_out(ctx, (peer, route == Route::Relayed), &silence) => bail!("it is silent"),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Caller,
    /// It has exchanged the first frames already.
    Called,
}

fn note_end(link: Option<&Link>, ended: anyhow::Result<()>) {
    if let Err(error) = ended {
        tracing::trace!(site = link.map(|it| it.peer.site), "a connection has ended: {error:#}");
    }
}
