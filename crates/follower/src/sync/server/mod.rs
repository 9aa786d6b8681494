//! The source's side: hands out sealed versions to the other sites.
//!
//! Rule: whatever else comes from its address, a site can learn the newest seal. The scout of an
//! overdue recovery depends on that, and calls from the address of the replica that is to go.

mod pins;

use super::{
    Allowance, Control, Envelope, History, MAX_REQUEST_BYTES, Reply, Request,
    gateways::{self, Gateways},
    history::HOLD_MS,
    places::Places,
    shelf::PIECE_BYTES,
    work::Place,
};
use crate::{
    runtime::{Runtime, Watched, within},
    sync::Transfers,
};
use anyhow::{Context as _, ensure};
use commonware_macros::select;
use commonware_runtime::{Listener, Sink, Stream};
use commonware_utils::sync::Mutex;
use futures::StreamExt as _;
use pins::{Pin, Pins};
use septet_ledger::{Unwelcome, Version};
use septet_protocol::Identity;
use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

/// For each site at an address: two incarnations, each following and fetching.
const CONNECTIONS_PER_SITE: usize = 24;
/// What each site at an address may have of the server's thread. Chunks are made
/// elsewhere, so they count only as a request.
const BYTES_PER_SITE_S: u64 = 16 << 20;
const BYTES_PER_REQUEST: usize = 16 << 10;
/// How long a request for steps may wait for one.
pub const WAIT_FOR_STEP: Duration = Duration::from_millis(500);
/// A connection that is quiet for this long is closed, and lets go of its version.
const IDLE: Duration = Duration::from_secs(10);
/// A stranger has so long to send its request, and again to take the reply.
const STRANGERS_TIME: Duration = Duration::from_secs(3);
/// The peer ports let in fewer within that time, unless their addresses are listed.
const MAX_STRANGERS: usize = 256;
/// For how long one thread serves parts, before the hold on the history is renewed.
const PARTS_STRETCH: Duration = Duration::from_millis(HOLD_MS / 4);

/// Answers on one transfer port.
pub struct Server {
    transfers: Arc<Transfers>,
    history: Arc<History>,
    /// Until the replica has loaded its version it answers only marks, and from where it calls.
    pub is_loading: Watched<bool>,
    control: Arc<dyn Control>,
    chunk_bytes: usize,
    shares: Mutex<BTreeMap<IpAddr, Share>>,
    gateways: Gateways,
    /// The address of each stranger's connection, for as long as that lasts.
    strangers: Mutex<Vec<Weak<IpAddr>>>,
    /// The sites' addresses from which another release has called. Each is logged once.
    other_releases: Mutex<BTreeSet<IpAddr>>,
}

/// What the sites at one address may use.
#[derive(Clone)]
struct Share {
    places: Arc<Mutex<Places>>,
    bytes: Arc<Allowance>,
    pins: Arc<Pins>,
}

impl Share {
    fn of(sites: usize) -> Self {
        let bytes = Arc::<Allowance>::default();
        bytes.limit((sites as u64 * BYTES_PER_SITE_S).try_into().ok(), || {});
        Self {
            places: Arc::new(Mutex::new(Places::new(sites * CONNECTIONS_PER_SITE))),
            bytes,
            pins: Pins::for_sites(sites).into(),
        }
    }
}

impl Server {
    pub(crate) fn new(
        transfers: Arc<Transfers>,
        history: Arc<History>,
        control: Arc<dyn Control>,
        chunk_bytes: usize,
    ) -> Self {
        Self {
            transfers,
            history,
            is_loading: Default::default(),
            control,
            chunk_bytes,
            shares: Default::default(),
            gateways: Default::default(),
            strangers: Default::default(),
            other_releases: Default::default(),
        }
    }

    /// Listens on the port of this incarnation. Ends only if it cannot bind that.
    pub async fn run(self: Arc<Self>, ctx: impl Runtime, listen: IpAddr) -> anyhow::Result<()> {
        let port =
            self.transfers.node.card().transfer_address(self.transfers.node.incarnation).port();
        let address = SocketAddr::new(listen, port);
        let listener = ctx.bind(address).await;
        let mut listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let callers = futures::stream::unfold(&mut listener, |listener| async {
            loop {
                match listener.accept().await {
                    Ok(caller) => return Some((caller, listener)),
                    Err(_) => ctx.sleep(WAIT_FOR_STEP).await,
                }
            }
        });
        // Rule: all connections share this task. One of their own would run on the thread that votes.
        let attend = |(from, sink, stream)| self.attend(&ctx, from, sink, stream);
        callers.for_each_concurrent(None, attend).await;
        Ok(())
    }

    /// The same for a process whose port another stage or process may still hold. Never ends.
    pub async fn run_when_port_is_free(self: Arc<Self>, ctx: impl Runtime, listen: IpAddr) {
        while self.clone().run(ctx.child("serve"), listen).await.is_err() {
            ctx.sleep(WAIT_FOR_STEP).await;
        }
    }

    async fn attend(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        from: SocketAddr,
        mut sink: impl Sink,
        stream: impl Stream,
    ) {
        let address = from.ip().to_canonical();
        let sites = self.sites_at(address);
        let ended = if sites > 0 {
            self.attend_site(ctx, self.share(address, sites, ctx.current()), sink, stream).await
        } else if self.gateways.has(address, ctx.current()) {
            let share = self.share(address, 1, ctx.current());
            select! {
                ended = self.attend_site(ctx, share, sink, stream) => ended,
                _ = self.gateways.lapse(ctx, &self.transfers, address) => Ok(()),
            }
        } else if let Some(_place) = self.place_for_stranger(address) {
            self.attend_stranger(ctx, address, sink, stream).await
        } else {
            self.turn_away(&mut sink).await
        };
        ended.unwrap_or_else(|error| {
            let is_other_release = matches!(error.downcast_ref(), Some(Unwelcome::OtherRelease(_)));
            if is_other_release && sites > 0 && self.other_releases.lock().insert(address) {
                tracing::warn!("the site at {address} is not answered: {error}");
            }
            tracing::trace!(%from, "a transfer connection ended: {error:#}");
        });
    }

    async fn attend_site(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        Share { places, bytes, pins }: Share,
        mut sink: impl Sink,
        stream: impl Stream,
    ) -> anyhow::Result<()> {
        let place = places.lock().take(ctx.current());
        match place {
            Some(place) => select! {
                ended = self.clone().converse(ctx, bytes, pins, sink, stream) => ended,
                _ = place => Err(anyhow::anyhow!("another has taken its place")),
            },
            None => self.turn_away(&mut sink).await,
        }
    }

    fn place_for_stranger(&self, from: IpAddr) -> Option<Arc<IpAddr>> {
        let mut strangers = self.strangers.lock();
        strangers.retain(|it| it.strong_count() > 0);
        let there = strangers.iter().filter_map(Weak::upgrade).filter(|it| **it == from).count();
        let has_room = there < CONNECTIONS_PER_SITE && strangers.len() < MAX_STRANGERS;
        has_room.then(|| Arc::new(from)).inspect(|place| strangers.push(Arc::downgrade(place)))
    }

    /// It gets one reply, with nothing that is not public. That is all that a scout needs.
    async fn attend_stranger(
        &self,
        ctx: &impl Runtime,
        from: IpAddr,
        mut sink: impl Sink,
        mut stream: impl Stream,
    ) -> anyhow::Result<()> {
        let request = super::receive::<Envelope>(&mut stream, MAX_REQUEST_BYTES);
        let request = self.open(within(ctx, STRANGERS_TIME, request).await?)?;
        if request.is_for_archive() && self.is_heir(from) {
            return self.attend_heir(ctx, from, request, sink, stream).await;
        }
        let reply = match request {
            Request::Claim { site, incarnation } => {
                self.gateways.check_claim(ctx, &self.transfers, from, (site, incarnation)).await;
                Reply::Noted
            }
            Request::Newest
            | Request::Size
            | Request::Identify
            | Request::Address { .. }
            | Request::Seals(_) => self.reply(ctx, request, None).await.unwrap_or(Reply::Lacking),
            _ => Reply::Stranger(from),
        };
        let reply = self.transfers.node.hooks.transfer(reply).context("no reply")?;
        let farewell = async {
            super::send(&mut sink, &reply).await?;
            // Closing the connection would reset it, and might lose the reply.
            Ok(stream.recv(1).await.map(drop)?)
        };
        within(ctx, STRANGERS_TIME, farewell).await
    }

    /// Whether this survivor has dealt to a site at that address, or its estate has one there.
    fn is_heir(&self, address: IpAddr) -> bool {
        self.transfers.further_sites.lock().iter().any(|card| card.host == address)
    }

    /// It has the estate, and may have the changes that led to that.
    async fn attend_heir(
        &self,
        ctx: &impl Runtime,
        from: IpAddr,
        mut request: Request,
        mut sink: impl Sink,
        mut stream: impl Stream,
    ) -> anyhow::Result<()> {
        let allowance = self.share(from, 1, ctx.current()).bytes;
        while request.is_for_archive() {
            let exchange = async {
                allowance.spend(ctx, PIECE_BYTES).await;
                let reply = self.read_archive(ctx, request).await.unwrap_or(Reply::Lacking);
                super::send(&mut sink, &reply).await?;
                Ok(self.open(super::receive(&mut stream, MAX_REQUEST_BYTES).await?)?)
            };
            request = within(ctx, 2 * IDLE, exchange).await?;
        }
        Ok(())
    }

    /// On a thread of its own, since the disk may be slow.
    async fn read_archive(&self, ctx: &impl Runtime, request: Request) -> Option<Reply> {
        self.transfers.shelf.get()?;
        let transfers = self.transfers.clone();
        let reading = ctx.child("archive").dedicated().spawn(move |_| async move {
            transfers.allowance.give_way();
            transfers.shelf.get()?.answer(&request)
        });
        let reply = reading.abort_on_drop().join().await.ok()??;
        self.transfers.allowance.spend(ctx, borsh::object_length(&reply).ok()?).await;
        Some(reply)
    }

    fn open(&self, (greeting, request): Envelope) -> Result<Request, Unwelcome> {
        let is_for_seals = matches!(request, Request::Seals(_));
        match self.transfers.node.cluster.welcome(&greeting) {
            Err(Unwelcome::OtherCluster) if is_for_seals || request.is_for_archive() => Ok(request),
            Err(Unwelcome::OtherRelease(_))
                if is_for_seals && self.transfers.successor().is_some() =>
            {
                Ok(request)
            }
            welcome => welcome.map(|()| request),
        }
    }

    /// How many sites have `address` on their cards. The zone is not for strangers.
    fn sites_at(&self, address: IpAddr) -> usize {
        let roster = self.transfers.chain.head.get().affairs.roster;
        let there = roster.cards().filter(|card| card.host == address).count();
        // On one machine a site may call from any loopback address.
        let is_local = address.is_loopback() && roster.sites.iter().any(|c| c.host.is_loopback());
        there.max(is_local.into())
    }

    /// One address cannot use up another's connections.
    fn share(&self, from: IpAddr, sites: usize, now: SystemTime) -> Share {
        let mut shares = self.shares.lock();
        if !shares.contains_key(&from) {
            let counts =
                |it| self.sites_at(it) > 0 || self.gateways.has(it, now) || self.is_heir(it);
            shares.retain(|address, it| Arc::strong_count(&it.places) > 1 || counts(*address));
        }
        shares.entry(from).or_insert_with(|| Share::of(sites)).clone()
    }

    /// The reply fits into the socket's buffer, so the caller cannot make this wait.
    async fn turn_away(&self, sink: &mut impl Sink) -> anyhow::Result<()> {
        let newest = self.transfers.chain.sealed.get().and_then(|version| Reply::newest(&version));
        let reply = newest.and_then(|reply| self.transfers.node.hooks.transfer(reply));
        super::send(sink, &reply.context("it has no place")?).await
    }

    /// Parts of the pinned version are served by a thread of low priority. It does nothing else,
    /// since it must not hold a lock that the pipeline waits for, such as the history's.
    async fn converse(
        self: Arc<Self>,
        ctx: &impl Runtime,
        allowance: Arc<Allowance>,
        pins: Arc<Pins>,
        sink: impl Sink,
        stream: impl Stream,
    ) -> anyhow::Result<()> {
        let mut talk = Conversation {
            server: self,
            allowance,
            sink,
            stream,
            pins,
            offered: None,
            pinned: None,
            is_new: true,
        };
        let mut request = within(ctx, IDLE, talk.receive()).await?;
        loop {
            while !talk.pin_for(&request) {
                request = within(ctx, IDLE, talk.answer(ctx, request)).await?;
            }
            let until = ctx.current() + PARTS_STRETCH;
            let parts = ctx.child("parts").dedicated().spawn(move |ctx| async move {
                talk.server.transfers.allowance.give_way();
                while talk.has_pinned_for(&request) && ctx.current() < until {
                    request = within(&ctx, IDLE, talk.answer(&ctx, request)).await?;
                }
                anyhow::Ok((talk, request))
            });
            (talk, request) = parts.abort_on_drop().join().await??;
        }
    }

    async fn reply(
        &self,
        ctx: &impl Runtime,
        request: Request,
        pinned: Option<&Version>,
    ) -> Option<Reply> {
        let sealed = &self.transfers.chain.sealed;
        match request {
            Request::Newest => Reply::newest(&*sealed.get()?),
            Request::Steps { after, wait } => {
                if wait {
                    select! {
                        _ = sealed.after(after) => {},
                        _ = ctx.sleep(WAIT_FOR_STEP) => {},
                    }
                }
                if sealed.height() <= after {
                    return Some(Reply::Steps(Vec::new(), false));
                }
                self.history.steps_after(after).map(|(steps, more)| Reply::Steps(steps, more))
            }
            Request::Hold => {
                self.history.hold();
                Some(Reply::Noted)
            }
            Request::Ticket(_)
            | Request::Mark(_)
            | Request::Size
            | Request::Pledge(_)
            | Request::Standing(_) => self.control.answer(request, self.is_loading.get()).await,
            // Only a stranger has anything to claim.
            Request::Claim { .. } => Some(Reply::Noted),
            Request::Address { told_by } => {
                gateways::address_told_by(&self.transfers, told_by, ctx.current())
            }
            Request::Seals(callers) => self.transfers.show_seals(*callers),
            Request::Identify => Some(Reply::Identity(self.transfers.node.identity)),
            Request::CallBack { incarnation } => select! {
                identity = self.call_back(ctx, incarnation) => identity.map(Reply::Identity),
                _ = ctx.sleep(super::snapshot::part_limit(&self.transfers)) => None,
            },
            Request::Volumes { .. } | Request::Volume { .. } => {
                self.read_archive(ctx, request).await
            }
            Request::Part { height, table, prefix } => {
                self.part(ctx, pinned, height, (table, prefix), None).await
            }
            Request::Patch { height, table, prefix, digests } => {
                self.part(ctx, pinned, height, (table, prefix), Some(&digests)).await
            }
        }
    }

    async fn part(
        &self,
        ctx: &impl Runtime,
        pinned: Option<&Version>,
        height: u64,
        place: Place,
        digests: Option<&[u64]>,
    ) -> Option<Reply> {
        let version = pinned.filter(|version| version.height() == height)?;
        let reply = super::part(version, place, digests, self.chunk_bytes);
        if let Reply::Chunk(_, chunk) | Reply::Patch(_, _, chunk) = &reply {
            self.transfers.allowance.spend(ctx, chunk.len()).await;
        }
        Some(reply)
    }

    /// Rule: the address is the roster's, so no caller can have this replica dial a stranger.
    async fn call_back(&self, ctx: &impl Runtime, incarnation: u64) -> Option<Identity> {
        let roster = self.transfers.chain.head.get().affairs.roster;
        let address = roster.pending.as_ref()?.card.transfer_address(incarnation);
        let (mut sink, mut stream) =
            ctx.dial(self.transfers.node.hooks.route(address)).await.ok()?;
        super::send(&mut sink, &(self.transfers.node.cluster.greeting(), Request::Identify))
            .await
            .ok()?;
        let reply = super::receive(&mut stream, MAX_REQUEST_BYTES).await.ok()?;
        if let Reply::Identity(identity) = reply { Some(identity) } else { None }
    }
}

/// One connection. Requests that were sent ahead wait in its socket, and are answered in order.
struct Conversation<Out, In> {
    server: Arc<Server>,
    allowance: Arc<Allowance>,
    sink: Out,
    stream: In,
    pins: Arc<Pins>,
    /// The version that it has shown as the newest, and until when it keeps that for a fetch to begin.
    offered: Option<(Arc<Version>, SystemTime)>,
    pinned: Option<Arc<Pin>>,
    /// Nothing has been answered on it yet.
    is_new: bool,
}

impl<Out: Sink, In: Stream> Conversation<Out, In> {
    async fn receive(&mut self) -> anyhow::Result<Request> {
        let request =
            self.server.open(super::receive(&mut self.stream, MAX_REQUEST_BYTES).await?)?;
        let needs_no_zone = matches!(request, Request::Mark(_) | Request::Address { .. });
        ensure!(needs_no_zone || !self.server.is_loading.get(), "this replica is still loading");
        Ok(request)
    }

    fn has_pinned_for(&self, request: &Request) -> bool {
        self.pinned.as_deref().is_some_and(|Pin(version, reader)| {
            request.part_of() == Some(version.height()) && !reader.must_give_up()
        })
    }

    /// If `request` is for a part of a version that is at hand, keeps that and the steps after it.
    fn pin_for(&mut self, request: &Request) -> bool {
        let Some(height) = request.part_of() else { return false };
        if !self.has_pinned_for(request) {
            let version = self.server.history.version(height);
            let version = version.filter(|it| !it.state().zone.is_over_budget());
            (self.offered, self.pinned) = (None, None);
            self.pinned = version.and_then(|it| self.pins.pin(it));
        }
        self.pinned.as_ref().inspect(|_| self.server.history.hold()).is_some()
    }

    /// Returns the next request.
    async fn answer(&mut self, ctx: &impl Runtime, request: Request) -> anyhow::Result<Request> {
        // It would have got this much without a place.
        let is_free = std::mem::take(&mut self.is_new) && matches!(request, Request::Newest);
        // A peer may follow steps on one connection for good, and then fetches no parts.
        let moves_on = matches!(request, Request::Newest | Request::Steps { .. });
        self.offered.take_if(|(_, until)| moves_on || *until <= ctx.current());
        self.pinned.take_if(|pin| moves_on || pin.1.must_give_up());
        // It is paid for first, since it takes a thread and may list the whole archive.
        if request.is_for_archive() {
            self.allowance.spend(ctx, PIECE_BYTES).await;
        }
        let reply = self.server.reply(ctx, request, self.pinned.as_ref().map(|it| &*it.0)).await;
        if let Some(Reply::Newest(summary, _)) = &reply {
            let version = self.server.history.version(summary.seal.claim.height);
            self.offered = version.map(|it| (it, ctx.current() + IDLE));
        }
        let (reply, conduct) = (reply.unwrap_or(Reply::Lacking), &self.server.transfers.node.hooks);
        let steps = if let Reply::Steps(steps, _) = &reply { &steps[..] } else { &[] };
        let doubts = if let Reply::Pledge(answer) = &reply { answer.size_bytes() } else { 0 };
        let bytes = doubts + steps.iter().map(|step| step.len()).sum::<usize>();
        if !is_free {
            self.allowance.spend(ctx, bytes.max(BYTES_PER_REQUEST)).await;
        }
        let delay = conduct.transfer_delay(&reply);
        if !delay.is_zero() {
            ctx.sleep(delay).await;
        }
        if let Some(reply) = conduct.transfer(reply) {
            super::send(&mut self.sink, &reply).await?;
        }
        self.receive().await
    }
}

#[cfg(test)]
mod tests;
