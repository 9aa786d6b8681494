//! Runs a replica's [`Feed`] on a thread and a reactor of its own, so that no mirror can wake the
//! thread that votes.

use super::{diskless, peer_ports::PeerPorts, warden};
use ed25519_dalek::SigningKey;
use septet_follower::Standby;
use septet_ledger::{MirrorCard, handover::Report};
use septet_mirror::Feed;
use septet_protocol::encode;
use septet_server::late_binding::LateBinder;
use std::{net::SocketAddr, sync::Arc, time::Duration};

/// How often a process that answers looks whether its mirrors need a warrant.
const LOOK_AGAIN: Duration = Duration::from_millis(200);

/// Where one incarnation takes the calls of its mirrors.
pub struct FeedPort {
    address: SocketAddr,
    /// Its socket.
    pub port: PeerPorts,
}

impl FeedPort {
    /// Binds that of `incarnation`, given the `first` of the site's two.
    ///
    /// A failure is only logged, since the site's vote matters more. Its status then shows all mirrors as down.
    pub fn bind(binder: Option<&LateBinder>, first: SocketAddr, incarnation: u64) -> Self {
        let address = septet_mirror::feed_address(first, incarnation);
        let port = PeerPorts::bind_even_if_absent(binder, address).unwrap_or_else(|error| {
            tracing::error!("no mirror is served: {error:#}");
            PeerPorts::bind(address.ip(), &[]).expect("it binds nothing")
        });
        Self { address, port }
    }

    /// Serves the `admitted` mirrors of a process that has no vote. They need a warrant for `key`.
    pub fn start_for(
        self,
        standby: &Standby,
        key: &SigningKey,
        admitted: &[MirrorCard],
    ) -> anyhow::Result<Arc<Feed>> {
        let (follower, exposed) = (&standby.follower, standby.exposed.clone());
        let feed = Arc::new(Feed::new(follower, key, exposed, admitted, super::lower_priority));
        self.start(feed.clone()).map(|()| feed)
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

/// For a process that has been told to answer. Asks the warden for a warrant, and again under each
/// new incarnation of the site, unless the log names it. It has its mirrors' challenges signed too.
pub(super) async fn ask_for_warrants(feed: Option<Arc<Feed>>) {
    let (Some(feed), mut asked_under) = (feed, None) else { return };
    feed.note_serving();
    loop {
        if let Some((key, in_force, roster)) = feed.unnamed()
            && asked_under.replace(in_force) != Some(in_force)
        {
            warden::report(Report::Unnamed(key, encode(&roster).into()));
        } else if let Some((subject, roster)) = feed.challenged() {
            warden::report(Report::Challenged(subject, encode(&roster).into()));
        }
        tokio::time::sleep(LOOK_AGAIN).await;
    }
}
