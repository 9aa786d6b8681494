//! A link as the replica uses it: within its mirror's budget, and with short messages from there.

use crate::{
    fetch::MAX_REQUEST_BYTES,
    link::{self, Sender},
};
use anyhow::Result;
use bytes::Bytes;
use commonware_runtime::{Clock, Error, IoBufs, Sink, Stream};
use septet_follower::sync::Allowance;
use std::{
    num::NonZeroU64,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

/// What one mirror may be sent, on all its links together. That takes about a fifth of a core.
const BYTES_PER_S: u64 = 200 << 20;
/// What any message from a mirror counts for. So it may ask three times as often as UDP queries make it.
pub const REQUEST_BYTES: usize = 16 << 10;
/// What a request for a part counts for besides. Finding the entries that differ reads all of them.
pub const PART_REQUEST_BYTES: usize = 32 << 10;
/// Timers are too coarse to pay for each message.
const INSTALMENT_BYTES: usize = 1 << 20;

/// A token bucket for one mirror, in bytes.
pub struct Budget {
    allowance: Allowance,
    unpaid_bytes: AtomicUsize,
}

impl Budget {
    pub fn new() -> Self {
        let allowance = Allowance::default();
        allowance.limit(NonZeroU64::new(BYTES_PER_S), || {});
        Self { allowance, unpaid_bytes: AtomicUsize::new(0) }
    }

    /// Waits if the mirror is over its rate.
    pub async fn spend(&self, clock: &impl Clock, bytes: usize) {
        if self.unpaid_bytes.fetch_add(bytes, Relaxed) + bytes >= INSTALMENT_BYTES {
            self.allowance.spend(clock, self.unpaid_bytes.swap(0, Relaxed)).await;
        }
    }

    /// Pays for `messages`, and sends them.
    pub async fn send(
        &self,
        clock: &impl Clock,
        sender: &mut Sender<impl Sink>,
        messages: Vec<Bytes>,
    ) -> Result<()> {
        self.spend(clock, messages.iter().map(Bytes::len).sum()).await;
        link::send(sender, messages).await
    }
}

/// Refuses a long message unread. A link's own limit is the same in both directions.
pub struct FromMirror<I>(pub I);

impl<I: Stream> Stream for FromMirror<I> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        if length > MAX_REQUEST_BYTES { Err(Error::RecvFailed) } else { self.0.recv(length).await }
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.0.peek(max_length)
    }
}
