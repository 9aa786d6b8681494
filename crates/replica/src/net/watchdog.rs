//! Measures for how long a connection has been silent, and closes one that no spare has replaced by then.
//!
//! At each renewal every peer sends a lease message on one connection and a heartbeat on the
//! other, so a live one is never silent for long. TCP can stall for seconds, in one direction too,
//! and beside two hostile sites no honest link can be spared. Silence is measured on the bytes,
//! since a large block may take long on a thin link.
//!
//! A link's patience doubles each time that it has run out, for the peer may be short of processor
//! time, or farther away than the settings say.

use bytes::{BufMut, BytesMut};
use commonware_runtime::{Clock, Error, IoBufs, Stream};
use commonware_utils::sync::Mutex;
use septet_follower::Node;
use septet_protocol::{Identity, Peer};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// So much must arrive to end a silence, if that much is expected. It fits one packet.
const PIECE_BYTES: usize = 1 << 10;
/// After a pause of this process, its timers fire before it has looked at its sockets.
const SECOND_LOOK: Duration = Duration::from_millis(5);
/// A link's patience is the shortest again when it has not run out for this long.
const FORGET: Duration = Duration::from_secs(30);

pub struct Watchdog {
    node: Arc<Node>,
    /// By peer: when its link was last closed, on the uptime, and the patience with its next one.
    closed: Mutex<BTreeMap<Identity, (Duration, Duration)>>,
}

/// Since when a connection is waited for, on the uptime. One that is not being read is not silent.
#[derive(Clone, Default)]
pub struct Silence(Arc<Mutex<Option<Duration>>>);

impl Silence {
    pub fn length(&self, now: Duration) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }
}

/// The reading half of a connection.
pub struct TimedStream<I> {
    inner: I,
    node: Arc<Node>,
    silence: Silence,
}

impl Watchdog {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, closed: Mutex::default() }
    }

    pub fn watch<I>(&self, inner: I) -> (TimedStream<I>, Silence) {
        let silence = Silence::default();
        (TimedStream { inner, node: self.node.clone(), silence: silence.clone() }, silence)
    }

    /// Returns when a connection to `peer` is to be closed. It sets no timer for each message.
    pub async fn run_out(
        &self,
        clock: &impl Clock,
        (peer, is_relayed): (Peer, bool),
        Silence(since): &Silence,
    ) {
        let Node { timing, meter, site: me, .. } = &*self.node;
        // The longest round trip through a third site.
        let further = if is_relayed { 4 * timing.delay } else { Duration::ZERO };
        let patience = loop {
            let (now, began) = (meter.now(), *since.lock());
            // A patience that was raised during this silence is for the next connection.
            let is_raised =
                |(at, _): &(Duration, _)| (*at..*at + FORGET).contains(&began.unwrap_or(now));
            let raised = self.closed.lock().get(&peer.identity).copied().filter(is_raised);
            let patience = raised.map_or(timing.dead_link(*me, peer.site), |it| it.1);
            let until = began.unwrap_or(now) + patience + further;
            clock.sleep(until.saturating_sub(now)).await;
            if began.is_some() && *since.lock() == began {
                clock.sleep(SECOND_LOOK).await;
                if *since.lock() == began {
                    break patience;
                }
            }
        };
        tracing::debug!(site = peer.site, ?patience, "closing a silent link");
        let (mut closed, now) = (self.closed.lock(), meter.now());
        closed.retain(|_, (at, _)| now < *at + FORGET);
        let entry = closed.entry(peer.identity).or_default();
        *entry = (now, entry.1.max(2 * patience));
    }
}

impl<I: Stream> TimedStream<I> {
    async fn piece(&mut self, len: usize) -> Result<IoBufs, Error> {
        *self.silence.0.lock() = Some(self.node.meter.now());
        let bytes = self.inner.recv(len).await;
        *self.silence.0.lock() = None;
        bytes
    }
}

impl<I: Stream> Stream for TimedStream<I> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let next = |stream: &Self, rest: usize| stream.peek(rest).len().max(rest.min(PIECE_BYTES));
        if next(self, len) == len {
            return self.piece(len).await;
        }
        let mut bytes = BytesMut::with_capacity(len);
        while bytes.len() < len {
            bytes.put(self.piece(next(self, len - bytes.len())).await?);
        }
        Ok(bytes.freeze().into())
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.inner.peek(max_len)
    }
}
