//! The asking side of a connection to one site.

use super::{MAX_REPLY_BYTES, Reply, Request, gateways, transfers::card_in_force};
use crate::{
    node::Node,
    runtime::{Runtime, Watched},
    sync::Transfers,
};
use anyhow::{Context as _, bail, ensure};
use commonware_macros::select;
use commonware_runtime::{SinkOf, StreamOf};
use septet_ledger::{Site, SiteCard, Summary};
use septet_protocol::outage::Seals;
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

/// A connection to one site's transfer port, which is made anew whenever it has failed.
pub struct Source<E: Runtime> {
    /// The site that is asked.
    pub site: Site,
    ctx: E,
    transfers: Arc<Transfers>,
    connection: Option<Connection<E>>,
    /// Asks the site's other port. This replica's roster may be too old to say which is in use.
    other_port: bool,
    /// Counts the ends of calls and of connections. Each has taken at most one round trip.
    steps: Arc<Watched<u64>>,
}

/// A peer has shown a genuine seal of another history.
#[derive(Debug, thiserror::Error)]
#[error("it holds another history")]
pub struct Forked;

struct Connection<E: Runtime> {
    address: SocketAddr,
    sink: SinkOf<E>,
    stream: StreamOf<E>,
    /// Requests that have been sent, and whose replies have not been read.
    unanswered: usize,
    /// How many links to the site had been made when it first had a reply.
    links_made: Option<u64>,
    /// That of its quickest pledge. Other replies may have waited for something.
    round_trip: Option<Duration>,
}

impl<E: Runtime> Source<E> {
    /// It dials when it is first asked, at the port of the incarnation in force.
    pub fn new(ctx: E, transfers: Arc<Transfers>, site: Site) -> Self {
        Self { site, ctx, transfers, connection: None, other_port: false, steps: Arc::default() }
    }

    /// A source that begins at the site's other port, where its candidate listens if it has one.
    pub fn on_other_port(ctx: E, transfers: Arc<Transfers>, site: Site) -> Self {
        Self { other_port: true, ..Self::new(ctx, transfers, site) }
    }

    /// Whether its next call goes to the port that the roster does not name.
    pub fn is_on_other_port(&self) -> bool {
        self.other_port
    }

    /// Another connection to the same incarnation.
    pub fn twin(&self) -> Self {
        let twin = Self::new(self.ctx.child("twin"), self.transfers.clone(), self.site);
        Self { other_port: self.other_port, ..twin }
    }

    /// A source that fails, or lacks what is asked, is next tried on its site's other port. It
    /// stays there only while that has news: it may be a candidate's, which lives on steps itself.
    pub async fn ask(&mut self, request: Request, limit: Duration) -> anyhow::Result<Reply> {
        self.ask_ahead(&[request], limit).await
    }

    /// Sends all of `requests`, and waits only for the reply to the first. The next call must begin
    /// with the others, which are not sent again on the same connection.
    pub(super) async fn ask_ahead(
        &mut self,
        requests: &[Request],
        limit: Duration,
    ) -> anyhow::Result<Reply> {
        let timeout = self.ctx.sleep(limit);
        self.ask_until(requests, limit, timeout).await
    }

    async fn ask_until(
        &mut self,
        requests: &[Request],
        limit: Duration,
        timeout: impl Future<Output = ()>,
    ) -> anyhow::Result<Reply> {
        let reply = select! {
            reply = self.exchange(requests) => reply,
            _ = timeout => Err(anyhow::anyhow!("no answer within {limit:?}")),
        };
        let has_no_news = matches!(&reply, Ok(Reply::Steps(steps, _)) if steps.is_empty());
        if matches!(reply, Err(_) | Ok(Reply::Lacking | Reply::Loading(_))) {
            (self.connection, self.other_port) = (None, !self.other_port);
        } else if has_no_news {
            let usual = self.address(false);
            self.connection.take_if(|connection| Some(connection.address) != usual);
            self.other_port = false;
        }
        reply
    }

    /// The usual port is that of the incarnation in force.
    fn address(&self, other_port: bool) -> Option<SocketAddr> {
        let card = card_in_force(&self.transfers, self.site)?;
        Some(card.transfer_address(card.member.incarnation ^ u64::from(other_port)))
    }

    /// A kept connection that fails says nothing about the source, which closes idle ones. So the
    /// same port is dialled once more. Every request may be repeated.
    async fn exchange(&mut self, requests: &[Request]) -> anyhow::Result<Reply> {
        let was_kept = self.connection.is_some();
        let reply = match self.exchange_once(requests).await {
            Err(_) if was_kept => {
                self.steps.update(|count| *count += 1);
                self.exchange_once(requests).await
            }
            reply => reply,
        };
        let Ok(Reply::Stranger(address)) = reply else { return reply };
        let (source, Node { site, incarnation, .. }) = (self.site, &*self.transfers.node);
        let claim = Request::Claim { site: *site, incarnation: *incarnation };
        let port = self.connection.take().context("no connection")?.address;
        gateways::remember(&self.transfers, source, port, address, self.ctx.current());
        self.exchange_once(&[claim]).await?;
        self.connection = None;
        let reply = self.exchange_once(requests).await?;
        ensure!(
            !matches!(reply, Reply::Stranger(_)),
            "it takes {address} for a stranger's address"
        );
        Ok(reply)
    }

    /// A site that may have moved is called at both machines.
    async fn connect(&self) -> anyhow::Result<Connection<E>> {
        let (ctx, hooks) = (&self.ctx, &self.transfers.node.hooks);
        let dial = |address| async move {
            let (sink, stream) = ctx.dial(hooks.route(address)).await?;
            anyhow::Ok(Connection {
                address,
                sink,
                stream,
                unanswered: 0,
                links_made: None,
                round_trip: None,
            })
        };
        let known = self.address(self.other_port).context("no such site")?;
        let moved = self.transfers.moved_sites().into_iter().filter(|card| card.id == self.site);
        let port =
            |it: SiteCard| it.transfer_address(it.member.incarnation ^ u64::from(self.other_port));
        let calls = Vec::from_iter(moved.map(port).chain([known]).map(|it| Box::pin(dial(it))));
        let call = futures::future::select_ok(calls).await;
        self.steps.update(|count| *count += 1);
        Ok(call?.0)
    }

    async fn exchange_once(&mut self, requests: &[Request]) -> anyhow::Result<Reply> {
        // It is taken out, so that an exchange that is cancelled half way leaves none behind.
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        let asked_at = matches!(requests[0], Request::Pledge(_)).then(|| self.ctx.current());
        let known = (connection.links_made, connection.round_trip.unwrap_or_default());
        for request in &requests[connection.unanswered..] {
            // A source that has no place for the connection has answered and closed it already.
            let _closed = super::send(
                &mut connection.sink,
                &(self.transfers.node.cluster.greeting(), request),
            )
            .await;
        }
        let length = select! {
            length = super::receive_length(&mut connection.stream, MAX_REPLY_BYTES) => length?,
            _ = suspect_a_stall(&self.ctx, &self.transfers, self.site, known) => {
                bail!("it is silent, and older than a link")
            },
        };
        let took = asked_at.and_then(|at| self.ctx.current().duration_since(at).ok());
        connection.round_trip = connection.round_trip.into_iter().chain(took).min();
        let reply: Reply = super::receive_body(&mut connection.stream, length).await?;
        connection
            .links_made
            .get_or_insert_with(|| links_made(&self.transfers.links_made.get(), self.site));
        let is_unasked =
            matches!(reply, Reply::Newest(..)) && !matches!(requests[0], Request::Newest);
        ensure!(!is_unasked, "it has no place for this connection");
        *self.transfers.transferred_bytes.lock() += borsh::object_length(&reply)? as u64;
        self.connection = Some(Connection { unanswered: requests.len() - 1, ..connection });
        Ok(reply)
    }

    /// Asks for something small, of whichever of the site's incarnations has it.
    pub async fn ask_either_port(
        &mut self,
        request: impl Fn() -> Request,
        limit: Duration,
    ) -> anyhow::Result<Reply> {
        match self.ask(request(), limit).await {
            Err(_) | Ok(Reply::Lacking) => self.ask(request(), limit).await,
            reply => reply,
        }
    }

    /// As [`Self::ask_either_port`], but each round trip has the whole `limit`: that of a call, of a call
    /// to the wrong port, and of the request. Until one has run out, `on_step` is told as each next begins.
    pub async fn ask_step_by_step(
        &mut self,
        request: Request,
        limit: Duration,
        on_step: impl Fn(),
    ) -> anyhow::Result<Reply> {
        let (clock, steps, requests) = (self.ctx.child("steps"), self.steps.clone(), [request]);
        let (mut is_late, mut reply) = (false, Ok(Reply::Lacking));
        for _port in 0..2 {
            let mut seen = steps.get();
            let timeout = async {
                loop {
                    select! {
                        _ = steps.until(|count| *count != seen) => {},
                        _ = clock.sleep(limit) => break is_late = true,
                    }
                    seen = steps.get();
                    if !is_late {
                        on_step();
                    }
                }
            };
            if matches!(reply, Err(_) | Ok(Reply::Lacking)) {
                reply = self.ask_until(&requests, limit, timeout).await;
            }
        }
        reply
    }

    /// The newest version at this port, checked. One of another history is the error [`Forked`].
    pub async fn newest(&mut self, limit: Duration) -> anyhow::Result<Summary> {
        let Reply::Newest(summary, proof) = self.ask(Request::Newest, limit).await? else {
            bail!("it has no version")
        };
        let checked = summary.verify(&self.transfers.node.cluster);
        checked.inspect_err(|unsound| self.transfers.peers.suspect(self.site, unsound))?;
        let cluster = &self.transfers.node.cluster;
        let key = self.transfers.chain.sealed.get().map(|own| own.key());
        let key = key.or_else(|| summary.charter.verify(cluster));
        self.transfers.hear_seals(Seals { own: Some(*proof.clone()), ..Seals::default() });
        // Rule: only the proof says of which history a seal is, and a liar may send another's.
        if let Some(theirs) = key.and_then(|key| proof.verify(&cluster.origin, &key)) {
            ensure!(self.transfers.chain.agrees_with(&theirs), Forked);
            self.transfers.note_seal(theirs);
        }
        Ok(*summary)
    }
}

fn links_made(by_site: &BTreeMap<Site, u64>, site: Site) -> u64 {
    by_site.get(&site).copied().unwrap_or(0)
}

/// What has stalled a link may have stalled this connection too, and it has no heartbeats to show
/// that. So once a link to `site` is newer than it, it gets only a short time to begin each reply.
async fn suspect_a_stall(
    ctx: &impl Runtime,
    transfers: &Transfers,
    site: Site,
    (known, round_trip): (Option<u64>, Duration),
) {
    transfers
        .links_made
        .until(|made| known.is_some_and(|known| links_made(made, site) > known))
        .await;
    ctx.sleep(transfers.node.timing.exchange.max(round_trip * 3 / 2)).await;
}

#[cfg(test)]
mod tests {
    use super::{super::*, *};
    use crate::chain::Head;
    use commonware_runtime::{Listener, Network, Runner, Spawner, Supervisor, deterministic};
    use septet_ledger::{PausesProof, testing::Log};

    type Context = deterministic::Context;

    /// An incarnation of site 1 that gives so many steps to its first caller, whenever it is asked.
    async fn serve(ctx: &Context, transfers: &Transfers, incarnation: u64, steps: usize) {
        let card = transfers.chain.head.get().affairs.roster.card(1).unwrap().clone();
        let mut listener = ctx.bind(card.transfer_address(incarnation)).await.unwrap();
        ctx.child("port").spawn(move |_| async move {
            let (_, mut sink, mut stream) = listener.accept().await.unwrap();
            while receive::<Envelope>(&mut stream, MAX_REQUEST_BYTES).await.is_ok() {
                send(&mut sink, &Reply::Steps(vec![Bytes::new(); steps], false)).await.unwrap();
            }
        });
    }

    async fn steps(source: &mut Source<impl Runtime>) -> Option<usize> {
        match source.ask(Request::Steps { after: 0, wait: false }, Duration::from_secs(1)).await {
            Ok(Reply::Steps(steps, _)) => Some(steps.len()),
            _ => None,
        }
    }

    #[test]
    fn a_connection_that_has_stalled_with_its_link_is_made_anew_with_it() {
        deterministic::Runner::default().start(|ctx| async move {
            let transfers = crate::Follower::for_test(0).transfers;
            let card = transfers.chain.head.get().affairs.roster.card(1).unwrap().clone();
            let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
            ctx.child("port").spawn(move |_| async move {
                let mut stalled = Vec::new();
                while let Ok((_, mut sink, stream)) = listener.accept().await {
                    send(&mut sink, &Reply::Steps(Vec::new(), false)).await.unwrap();
                    stalled.push((sink, stream));
                }
            });
            let mut source = Source::new(ctx.child("source"), transfers.clone(), 1);
            assert_eq!(steps(&mut source).await, Some(0));
            transfers.links_made.update(|made| made.insert(1, 1));
            assert_eq!(steps(&mut source).await, Some(0));
        });
    }

    #[test]
    fn a_connection_that_is_only_far_is_kept_when_its_link_is_made_anew() {
        use septet_protocol::outage::{Answer, PledgeClient};
        const ROUND_TRIP: Duration = Duration::from_millis(600);
        deterministic::Runner::default().start(|ctx| async move {
            let transfers = crate::Follower::for_test(0).transfers;
            let card = transfers.chain.head.get().affairs.roster.card(1).unwrap().clone();
            let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
            ctx.child("port").spawn(move |ctx| async move {
                let (_, mut sink, mut stream) = listener.accept().await.unwrap();
                while receive::<Envelope>(&mut stream, MAX_REQUEST_BYTES).await.is_ok() {
                    commonware_runtime::Clock::sleep(&ctx, ROUND_TRIP).await;
                    let _closed = send(&mut sink, &Reply::Pledge(Answer::Abstains)).await;
                }
            });
            let mut source = Source::new(ctx.child("source"), transfers.clone(), 1);
            let question = PledgeClient::default().question(card.member.identity, 0, [0; 16]);
            for links in 1..=2 {
                let reply = source.ask(Request::Pledge(question), 3 * ROUND_TRIP).await;
                assert!(matches!(reply, Ok(Reply::Pledge(_))), "it has given the connection up");
                transfers.links_made.update(|made| made.insert(1, links));
            }
        });
    }

    /// The versions just before and after incarnation 2 of site 1 takes over.
    fn handover() -> [Arc<septet_ledger::Version>; 2] {
        let mut log = Log::serving(1, 0);
        let before = log.versions.last().unwrap().0.clone();
        log.open_refresh(1);
        log.finish_resharing();
        [before, log.versions.last().unwrap().0.clone()].map(Arc::new)
    }

    #[test]
    fn the_highest_genuine_seal_that_a_peer_has_shown_is_noted() {
        deterministic::Runner::default().start(|ctx| async move {
            let (transfers, [own, newer]) = (crate::Follower::for_test(0).transfers, handover());
            transfers.chain.sealed.set(Some(own.clone()));
            let mut forged = newer.summary();
            forged.seal.claim.time_ms += 1_000_000;
            let card = transfers.chain.head.get().affairs.roster.card(1).unwrap().clone();
            let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
            let forged = Reply::Newest(forged.into(), PausesProof::of(&newer).unwrap().into());
            let offers = [forged, Reply::newest(&newer).unwrap(), Reply::newest(&own).unwrap()];
            ctx.child("port").spawn(move |_| async move {
                let (_, mut sink, mut stream) = listener.accept().await.unwrap();
                for offer in offers {
                    receive::<Envelope>(&mut stream, MAX_REQUEST_BYTES).await.unwrap();
                    send(&mut sink, &offer).await.unwrap();
                }
                std::future::pending::<()>().await;
            });
            let mut source = Source::new(ctx.child("source"), transfers.clone(), 1);
            for (is_genuine, expected) in
                [(false, None), (true, Some(&newer)), (true, Some(&newer))]
            {
                assert_eq!(source.newest(Duration::from_secs(1)).await.is_ok(), is_genuine);
                assert_eq!(transfers.chain.seal_ahead(), expected.map(|it| it.seal().claim));
            }
            // Anyone may have answered at that port.
            assert!(
                transfers.peers.lies().is_empty() && transfers.peers.suspicions().keys().eq([&1])
            );
        });
    }

    #[test]
    fn a_source_does_not_stay_with_a_candidate_that_has_no_news() {
        deterministic::Runner::default().start(|ctx| async move {
            let transfers = crate::Follower::for_test(0).transfers;
            let source = &mut Source::new(ctx.child("source"), transfers.clone(), 1);
            serve(&ctx, &transfers, 2, 0).await;
            assert_eq!([steps(source).await, steps(source).await], [None, Some(0)]);
            serve(&ctx, &transfers, 1, 3).await;
            assert_eq!([steps(source).await, steps(source).await], [Some(3); 2]);
        });
    }

    #[test]
    fn the_seal_of_a_handover_is_asked_of_the_incarnation_that_signed_it() {
        deterministic::Runner::default().start(|ctx| async move {
            let (transfers, [before, after]) = (crate::Follower::for_test(0).transfers, handover());
            transfers.chain.sealed.set(Some(before));
            transfers.chain.head.set(Head::of(after.state()));
            serve(&ctx, &transfers, 1, 3).await;
            serve(&ctx, &transfers, 2, 0).await;
            let source = &mut Source::new(ctx.child("source"), transfers, 1);
            assert_eq!([steps(source).await, steps(source).await], [Some(3); 2]);
        });
    }

    #[test]
    fn a_source_leaves_a_port_that_the_roster_no_longer_names() {
        deterministic::Runner::default().start(|ctx| async move {
            let (transfers, [_, after]) = (crate::Follower::for_test(0).transfers, handover());
            serve(&ctx, &transfers, 2, 3).await;
            serve(&ctx, &transfers, 3, 0).await;
            let source = &mut Source::new(ctx.child("source"), transfers.clone(), 1);
            assert_eq!(steps(source).await, Some(0));
            transfers.chain.head.set(Head::of(after.state()));
            transfers.chain.sealed.set(Some(after));
            assert_eq!([steps(source).await, steps(source).await], [Some(0), Some(3)]);
        });
    }
}
