//! Holds the reading end of every link to its peer's [budget](crate::net::budget).

use super::Net;
use crate::net::{
    budget::Verdict,
    directory::{Directory, identity_of},
    layer::Layer,
};
use bytes::Buf;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, IoBufs};
use commonware_stream::{Receiver, Sender};
use futures::future::BoxFuture;
use septet_protocol::{Identity, Peer};
use std::{sync::Arc, time::Duration};

#[derive(Clone)]
pub struct Metered(Arc<Meter>);

struct Meter {
    net: Arc<Net>,
    directory: Directory,
    sleep: Box<dyn Fn(Duration) -> BoxFuture<'static, ()> + Send + Sync>,
}

pub struct Reader<R> {
    inner: R,
    meter: Arc<Meter>,
    peer: Identity,
    /// On the uptime.
    made_at: Duration,
    verdict: Verdict,
    has_spoken: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum Error<E> {
    #[error(transparent)]
    Link(E),
    #[error("the peer has sent far more than the others")]
    OverBudget,
}

impl Metered {
    pub fn new(clock: impl Clock, net: Arc<Net>, directory: Directory) -> Self {
        let sleep = Box::new(move |length| Box::pin(clock.sleep(length)) as _);
        Self(Arc::new(Meter { net, directory, sleep }))
    }
}

impl<R> Reader<R> {
    fn new(inner: R, meter: Arc<Meter>, peer: &PublicKey) -> Self {
        let peer = identity_of(peer);
        let made_at = meter.net.node.meter.now();
        Self { inner, meter, peer, made_at, verdict: Verdict::Read, has_spoken: false }
    }
}

impl<R: Receiver> Receiver for Reader<R> {
    type Error = Error<R::Error>;

    async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
        let Meter { net, directory, sleep } = &*self.meter;
        match std::mem::replace(&mut self.verdict, Verdict::Read) {
            Verdict::Read => {}
            Verdict::Wait(length) => sleep(length).await,
            Verdict::Close => return Err(Error::OverBudget),
            Verdict::Shun(length) => {
                sleep(length).await;
                return Err(Error::OverBudget);
            }
        }
        // Both connections go. What has piled up on the other would pass for a relapse.
        if net.budgets.was_closed_after(&self.peer, self.made_at) {
            return Err(Error::OverBudget);
        }
        let message = self.inner.recv().await.map_err(Error::Link)?;
        // The link of one that has left the directory is being closed.
        if let Some(site) = directory.read().get(&self.peer).map(|known| known.0) {
            // Only a message shows that the other end is ready for messages too.
            if !std::mem::replace(&mut self.has_spoken, true) {
                net.links_made.update(|made| *made.entry(site).or_default() += 1);
            }
            let peer = Peer { site, identity: self.peer };
            self.verdict = net.budgets.charge(peer, message.remaining(), net.node.meter.now());
            match self.verdict {
                Verdict::Close => {
                    tracing::info!(site, "closing a link that is far over its budget")
                }
                Verdict::Shun(_) => net.peers.suspect(site, "a flood"),
                Verdict::Read | Verdict::Wait(_) => {}
            }
        }
        Ok(message)
    }
}

impl Layer for Metered {
    type Reader<R: Receiver> = Reader<R>;

    async fn open<S: Sender, R: Receiver>(
        self,
        peer: &PublicKey,
        _: &mut S,
        inner: R,
    ) -> Reader<R> {
        Reader::new(inner, self.0, peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::directory::public_key;
    use commonware_runtime::{Runner, Supervisor, deterministic};

    /// A connection on which so many messages have piled up.
    struct Backlog(u32);

    impl Receiver for Backlog {
        type Error = commonware_runtime::Error;

        async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
            self.0 = self.0.checked_sub(1).ok_or(commonware_runtime::Error::Closed)?;
            Ok(vec![0; 100].into())
        }
    }

    #[test]
    fn a_backlog_on_both_connections_costs_one_link_and_no_suspicion_and_a_second_one_does() {
        deterministic::Runner::default().start(|ctx| async move {
            let (clock, began) = (ctx.child("uptime"), ctx.current());
            let uptime = Arc::new(move || clock.current().duration_since(began).unwrap());
            let net = crate::Replica::for_test_with(|config| config.uptime = uptime).net;
            let (identity, directory) =
                (net.node.cluster.genesis.sites[1].member.identity, Directory::default());
            directory.write().insert(identity, (2, public_key(&identity)));
            let Metered(meter) = Metered::new(ctx, net.clone(), directory);
            let read = async || {
                let mut reader =
                    Reader::new(Backlog(25_000), meter.clone(), &public_key(&identity));
                while reader.recv().await.is_ok() {}
            };
            futures::join!(read(), read());
            assert!(net.peers.suspicions().is_empty(), "an honest site is shunned");
            futures::join!(read(), read());
            assert!(net.peers.suspicions().contains_key(&2), "a flood is borne");
        });
    }
}
