//! Runs a replica's [`Feed`] on a thread and a reactor of its own, so that no mirror can wake the
//! thread that votes.

use super::{diskless, peer_ports::PeerPorts};
use septet_mirror::Feed;
use std::{net::SocketAddr, sync::Arc};

/// Where one incarnation takes the calls of its mirrors.
pub struct FeedPort {
    address: SocketAddr,
    /// Its socket.
    pub port: PeerPorts,
}

impl FeedPort {
    /// Binds that of `incarnation`, given the `first` of the site's two.
    pub fn bind(first: SocketAddr, incarnation: u64) -> anyhow::Result<Self> {
        let address = septet_mirror::feed_address(first, incarnation);
        Ok(Self { address, port: PeerPorts::bind(address.ip(), &[address.port()])? })
    }

    pub(super) fn start(self, feed: Arc<Feed>) -> anyhow::Result<()> {
        let admitted = feed.clone();
        let port = self.port.expecting(move |from| admitted.admits(from));
        diskless::run_on_thread("mirrors", port, async move |ctx| {
            let ended = feed.run(ctx, self.address).await;
            ended.unwrap_or_else(|error| tracing::error!("no mirror is served: {error:#}"));
        })
    }
}
