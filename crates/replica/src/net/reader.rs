//! Reads one connection, and holds its peer to what it may send.
//!
//! A peer that is over the [budget](super::budget) of its link, or over the rate of a lane, is not read
//! meanwhile. One that sends more bytes than any honest one would is cut off for a while, before its
//! messages are looked at.

use super::{
    budget::Verdict,
    directory::Directory,
    frame,
    inbox::{Inbox, Slot},
    ration::Ration,
};
use anyhow::{Context as _, bail, ensure};
use borsh::BorshDeserialize;
use bytes::Bytes;
use commonware_runtime::Clock;
use commonware_stream::Receiver;
use commonware_utils::sync::Mutex;
use septet_protocol::{Peer, wire::Lane};
use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

/// From one peer in one lane. An honest one at full load sends less than a third of it.
const MAX_BYTES_PER_S: u64 = 64 << 20;

/// How many messages of a lane are read from one connection in a second, and how many at once.
/// That is so far above honest traffic that what piled up during a pause or a partition is read in
/// a small part of that time.
const fn rate(lane: Lane) -> (u32, u32) {
    match lane {
        Lane::Votes | Lane::Certificates => (5_000, 128),
        Lane::Repairs => (500, 64),
        Lane::Blocks => (2_000, 32),
        Lane::Gossip => (4_000, 32),
        Lane::Signing | Lane::Leases => (20_000, 256),
        Lane::Heartbeats => (20_000, 32),
    }
}

/// Where all connections deliver.
pub struct Lanes {
    pub directory: Arc<Directory>,
    by_number: [(Slot, Mutex<Ration>); Lane::ALL.len()],
}

impl Lanes {
    pub fn new(directory: Arc<Directory>) -> Self {
        let new = |lane| (Slot::new(lane), Mutex::new(Ration::new(MAX_BYTES_PER_S)));
        Self { directory, by_number: Lane::ALL.map(new) }
    }

    pub fn inbox<M: BorshDeserialize + 'static>(&self, lane: Lane) -> Inbox<M> {
        Inbox::new(self.directory.net.clone(), self.by_number[lane as usize].0.clone())
    }

    /// Has the stages repeat what `peer` may have missed.
    pub fn announce(&self, peer: Peer) {
        self.directory.net.links_made.update(|made| *made.entry(peer.site).or_default() += 1);
    }

    /// Delivers what `peer` sends. It ends only with the reason to close the connection.
    pub async fn read(
        &self,
        clock: &impl Clock,
        peer: Peer,
        mut frames: impl Receiver,
        mut is_announced: bool,
    ) -> anyhow::Result<()> {
        let (net, meter) = (&self.directory.net, &self.directory.net.node.meter);
        let made_at = meter.now();
        let mut paid_at = [Duration::ZERO; Lane::ALL.len()];
        loop {
            // Both connections go. What has piled up on the other would pass for a relapse.
            let is_closed = || net.budgets.was_closed_after(&peer.identity, made_at);
            ensure!(!is_closed(), "its other connection was over the budget");
            let mut rest = Bytes::from(frames.recv().await?.coalesce());
            // Only a message shows that the other end is ready for messages too.
            if !std::mem::replace(&mut is_announced, true) {
                self.announce(peer);
            }
            let frame_bytes = rest.len();
            loop {
                let (lane, bytes) =
                    frame::unpack(&mut rest, frame_bytes).context("a malformed frame")?;
                let now = meter.now();
                let verdict = net.budgets.charge(peer, bytes.len(), now);
                self.deliver(peer, lane, bytes, now)?;

                let ((per_s, burst), paid_at) = (rate(lane), &mut paid_at[lane as usize]);
                let cost = Duration::from_secs(1) / per_s;
                *paid_at = now.max(*paid_at) + cost;
                let wait = paid_at.saturating_sub(now + cost * burst);
                let wait = wait.max(self.heed(clock, peer, verdict).await?);
                if !wait.is_zero() {
                    clock.sleep(wait).await;
                    ensure!(!is_closed(), "its other connection was over the budget");
                }
                if rest.is_empty() {
                    break;
                }
            }
        }
    }

    /// Gives the time for which the connection is to be left unread.
    async fn heed(
        &self,
        clock: &impl Clock,
        peer: Peer,
        verdict: Verdict,
    ) -> anyhow::Result<Duration> {
        match verdict {
            Verdict::Read => return Ok(Duration::ZERO),
            Verdict::Wait(length) => return Ok(length),
            Verdict::Close => {
                tracing::info!(site = peer.site, "closing a link that is far over its budget");
            }
            Verdict::Shun(length) => {
                self.directory.net.peers.suspect(peer.site, "a flood");
                clock.sleep(length).await;
            }
        }
        bail!("it has sent far more than the others")
    }

    fn deliver(&self, peer: Peer, lane: Lane, bytes: Bytes, now: Duration) -> anyhow::Result<()> {
        let (net, (slot, ration)) = (&self.directory.net, &self.by_number[lane as usize]);
        if bytes.len() > lane.max_bytes() {
            net.peers.blame(peer.site, "an oversized message");
        } else if lane == Lane::Heartbeats {
            if !bytes.is_empty() {
                self.directory.routes.hear(peer, &bytes, now);
            }
            return Ok(());
        } else if ration.lock().take(peer, bytes.len(), UNIX_EPOCH + now) {
            net.node.meter.peer_bytes.inc_by(bytes.len() as u64);
            slot.put(peer, bytes, now);
            return Ok(());
        } else {
            net.peers.suspect(peer.site, "a flood");
        }
        self.directory.cut_off(&peer.identity);
        bail!("it is cut off")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{IoBufs, Runner, Supervisor, deterministic};

    /// A connection on which so many frames have piled up, each with so many messages.
    struct Backlog(u32, usize);

    impl Receiver for Backlog {
        type Error = commonware_runtime::Error;

        async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
            self.0 = self.0.checked_sub(1).ok_or(commonware_runtime::Error::Closed)?;
            Ok([&[Lane::Leases as u8, 0, 0, 0, 100][..], &[0; 100]].concat().repeat(self.1).into())
        }
    }

    #[test]
    fn a_backlog_on_both_connections_costs_one_link_and_no_suspicion_and_a_second_one_does() {
        for (frames, messages) in [(25_000, 1), (2, 12_500)] {
            deterministic::Runner::default().start(|ctx| async move {
                let (clock, began) = (ctx.child("uptime"), ctx.current());
                let uptime = Arc::new(move || clock.current().duration_since(began).unwrap());
                let net = crate::Replica::for_test_with(|config| config.uptime = uptime).net;
                let identity = net.node.cluster.genesis.sites[1].member.identity;
                let lanes = Lanes::new(Arc::new(Directory::new(net.clone())));
                let read = || {
                    lanes.read(&ctx, Peer { site: 2, identity }, Backlog(frames, messages), false)
                };
                let _closed = futures::join!(read(), read());
                assert!(net.peers.suspicions().is_empty(), "an honest site is shunned");
                let _closed = futures::join!(read(), read());
                assert!(net.peers.suspicions().contains_key(&2), "a flood is borne");
            });
        }
    }
}
