//! Carries a connection through a third site.
//!
//! The caller opens a [`tunnel`] to a site that hears both ends, and that *relay* calls the peer and
//! [passes the bytes on](Relay::splice). The usual handshake runs through it, so the relay can delay or
//! drop them, as any network can, but neither read nor forge them.
//!
//! Rule: a relay cannot tell whether a link is cut, so two hostile sites can keep it busy. Each site
//! pays for what it sends from a rate of its own, and so takes nothing from the others.

use bytes::BytesMut;
use commonware_macros::select;
use commonware_runtime::{Clock, Error, IoBufs, Sink, Stream};
use commonware_stream::{Receiver, Sender};
use commonware_utils::sync::Mutex;
use septet_follower::Node;
use septet_ledger::Site;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The first byte of a call that opens a tunnel.
pub const TUNNEL_BYTE: u8 = 6;
/// The most that one message of a tunnel carries.
pub const PIECE_BYTES: usize = 16 << 10;
/// What is relayed from one site. A chair at full load sends a fifth of that to each peer.
const BYTES_PER_S: u32 = 16 << 20;
/// A piece counts for at least so much.
const MIN_PIECE_BYTES: usize = 4 << 10;
/// So much of that rate may be used ahead.
const BURST: Duration = Duration::from_millis(20);

pub struct Relay {
    node: Arc<Node>,
    /// When its rate will have paid for all that was relayed from each site, on the uptime.
    paid_at: Mutex<BTreeMap<Site, Duration>>,
}

impl Relay {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, paid_at: Mutex::default() }
    }

    /// Passes bytes between a tunnel and a connection, until one of them fails.
    pub async fn splice(
        &self,
        clock: &impl Clock,
        (caller, mut back, mut tunnel): (Site, impl Sender, impl Receiver),
        (called, mut sink, mut stream): (Site, impl Sink, impl Stream),
    ) -> anyhow::Result<()> {
        let there = async {
            loop {
                let piece = tunnel.recv().await?.coalesce();
                self.pay(clock, caller, piece.len()).await;
                sink.send(piece).await?;
            }
        };
        let here = async {
            loop {
                let mut piece = stream.recv(1).await?;
                let arrived = stream.peek(PIECE_BYTES - 1).len();
                piece.append(stream.recv(arrived).await?.coalesce());
                self.pay(clock, called, arrived).await;
                back.send(piece).await?;
            }
        };
        select! {
            ended = there => ended,
            ended = here => ended,
        }
    }

    async fn pay(&self, clock: &impl Clock, sender: Site, bytes: usize) {
        let cost = Duration::from_secs(bytes.max(MIN_PIECE_BYTES) as u64) / BYTES_PER_S;
        let wait = {
            let (now, mut by_site) = (self.node.meter.now(), self.paid_at.lock());
            let paid_at = by_site.entry(sender).or_default();
            *paid_at = now.max(*paid_at) + cost;
            paid_at.saturating_sub(now + BURST)
        };
        if !wait.is_zero() {
            clock.sleep(wait).await;
        }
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
