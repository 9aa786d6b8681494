//! Closes a link that has gone silent, so that it is dialled again.
//!
//! At each renewal every peer sends a lease message on one connection and a heartbeat on the
//! other, so a live one is never silent for long. TCP can stall for seconds, in one direction too,
//! and beside two hostile sites no honest link can be spared. Silence is measured on the bytes,
//! since a large block may take long on a thin link.
//!
//! A link's patience doubles each time that it has run out, for the peer may be short of processor
//! time, or farther away than the settings say.
//!
//! Peers refuse an incarnation until the log has its ticket, which in an outage takes long. Its calls
//! count against their limits on handshakes meanwhile, so it makes few.

use super::Net;
use crate::net::directory::{Directory, identity_of};
use commonware_cryptography::ed25519::PublicKey;
use commonware_macros::select;
use commonware_runtime::{Clock, Error, IoBufs, Sink, Stream};
use commonware_stream::Upgrader;
use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;
use rand_core::CryptoRng;
use septet_follower::{Head, Node};
use septet_protocol::Identity;
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// So much must arrive within a link's patience, if that much is expected.
const PIECE_BYTES: usize = 16 << 10;
/// After a pause of this process, its timers fire before it has looked at its sockets.
const SECOND_LOOK: Duration = Duration::from_millis(5);
/// A link's patience is the shortest again when it has not run out for this long.
const FORGET: Duration = Duration::from_secs(30);

/// How long an incarnation that the log does not name waits after a handshake has failed.
const UNNAMED_REDIAL: Duration = Duration::from_secs(1);

/// Makes links as `U` does.
#[derive(Clone)]
pub struct Watchdog<U>(U, Arc<Timers>);

struct Timers {
    net: Arc<Net>,
    directory: Directory,
    sleep: Box<dyn Fn(Duration) -> BoxFuture<'static, ()> + Send + Sync>,
    /// By peer: when its link was last closed, on the uptime, and the patience with its next one.
    closed: Mutex<BTreeMap<Identity, (Duration, Duration)>>,
}

/// The reading half of a connection.
pub struct TimedStream<I> {
    inner: I,
    timers: Arc<Timers>,
    /// A listener learns this only from the handshake, which has a limit of its own.
    peer: Arc<OnceLock<Identity>>,
}

impl<U> Watchdog<U> {
    pub fn new(inner: U, clock: impl Clock, net: Arc<Net>, directory: Directory) -> Self {
        let sleep = Box::new(move |length| Box::pin(clock.sleep(length)) as _);
        Self(inner, Arc::new(Timers { net, directory, sleep, closed: Mutex::default() }))
    }
}

impl Timers {
    async fn wait_to_redial(&self) {
        let is_named = |head: &Head| {
            head.affairs.incarnations().any(|(_, it)| it.identity == self.net.node.identity)
        };
        select! {
            _ = self.net.chain.head.until(is_named) => {},
            _ = (self.sleep)(UNNAMED_REDIAL) => {},
        }
    }

    /// Returns when the link to `peer` is to be closed. It is cancelled by whatever arrives.
    async fn run_out(&self, peer: Option<Identity>) {
        let known = peer.and_then(|peer| Some((peer, self.directory.read().get(&peer)?.0)));
        let Some((peer, site)) = known else { return std::future::pending().await };
        let Node { timing, meter, site: me, .. } = &*self.net.node;
        let raised =
            self.closed.lock().get(&peer).copied().filter(|it| meter.now() < it.0 + FORGET);
        let patience = raised.map_or(timing.dead_link(*me, site), |(_, patience)| patience);
        (self.sleep)(patience).await;
        (self.sleep)(SECOND_LOOK).await;
        tracing::debug!(site, ?patience, "closing a silent link");
        let (mut closed, now) = (self.closed.lock(), meter.now());
        closed.retain(|_, (at, _)| now < *at + FORGET);
        closed.insert(peer, (now, 2 * patience));
    }
}

impl<I: Stream> TimedStream<I> {
    async fn piece(&mut self, len: usize) -> Result<IoBufs, Error> {
        select! {
            bytes = self.inner.recv(len) => bytes,
            _ = self.timers.run_out(self.peer.get().copied()) => Err(Error::Timeout),
        }
    }
}

impl<I: Stream> Stream for TimedStream<I> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let mut bytes = self.piece(len.min(PIECE_BYTES)).await?;
        for done in (PIECE_BYTES..len).step_by(PIECE_BYTES) {
            bytes.append(self.piece((len - done).min(PIECE_BYTES)).await?.coalesce());
        }
        Ok(bytes)
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.inner.peek(max_len)
    }
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for Watchdog<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = U::Error;
    type Sender<I: Stream, O: Sink> = U::Sender<TimedStream<I>, O>;
    type Receiver<I: Stream, O: Sink> = U::Receiver<TimedStream<I>, O>;

    fn public_key(&self) -> PublicKey {
        self.0.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        ctx: C,
        namespace: &[u8],
        max_bytes: u32,
        peer: PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), U::Error> {
        let known = Arc::new(identity_of(&peer).into());
        let stream = TimedStream { inner: stream, timers: self.1.clone(), peer: known };
        let link = self.0.dial(ctx, namespace, max_bytes, peer, stream, sink).await;
        if link.is_err() {
            self.1.wait_to_redial().await;
        }
        link
    }

    async fn listen<C: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        ctx: C,
        namespace: &[u8],
        max_bytes: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), U::Error>
    where
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let peer = Arc::<OnceLock<Identity>>::default();
        let stream = TimedStream { inner: stream, timers: self.1, peer: peer.clone() };
        let link = self.0.listen(ctx, namespace, max_bytes, bouncer, stream, sink).await?;
        peer.get_or_init(|| identity_of(&link.0));
        Ok(link)
    }
}
