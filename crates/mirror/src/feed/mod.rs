//! The replica's side: replies to its mirrors' asks, and sends them its views and versions.
//!
//! Rule: it only reads the view, as a query does, so no stage of the replica waits for a mirror.
//! Only a candidate does, for a bounded time, before it asks for its ticket.
//!
//! Rule: what a mirror costs is bounded. It has a few links and a [budget](line::Budget), and keeps
//! no old version for long. All links share one thread, but for their first fetch, which gets one
//! of low priority. Like any connection, a link ends when it has been [dead] for some seconds.
//!
//! [dead]: septet_follower::runtime::DEAD_CONNECTION

mod challenges;
mod line;
mod press;
mod subscription;

use crate::{
    fetch,
    link::{self, Handshake, Receiver, Sender},
};
use anyhow::{Context as _, Result, bail};
use challenges::Challenges;
use commonware_macros::select;
use commonware_runtime::{Listener, Sink, Stream};
use commonware_utils::sync::Mutex;
use ed25519_dalek::SigningKey;
use futures::{FutureExt as _, StreamExt as _, future::join};
use line::{Budget, FromMirror, PART_REQUEST_BYTES};
use press::Press;
use septet_follower::{
    Follower, Milestone, Node,
    runtime::{Runtime, Watched, within},
    sync::Places,
};
use septet_ledger::{
    Attestation, MirrorCard, MirrorStatus, RosterProof, SecondaryStatus, Status, Warrant,
};
use septet_protocol::{
    Identity, encode,
    leases::Run,
    mirror::{Header, Stamp, ToMirror, ToReplica, Troubles},
};
use septet_server::{Exposed, Served};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::Duration,
};
use subscription::Subscription;

/// One for a mirror, one for its successor, and one that has died unnoticed.
const LINKS_PER_MIRROR: usize = 3;
/// A mirror that is behind keeps old versions in the replica's memory. It has this long to catch up,
/// and as long as the zone takes at [`MIN_BYTES_PER_S`]. Its next link goes on from what it has got.
const CATCHING_UP: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_S: u64 = 10 << 20;
/// A candidate gives its mirrors the first of these times to call, and up to the second to catch up.
const WAIT_FOR_MIRRORS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(20)];
/// Of all its mirrors, in its status.
const MAX_SECONDARIES: usize = 64;
/// While it has no version, or after a failure to accept.
const TRY_AGAIN: Duration = Duration::from_millis(20);

/// Serves the mirrors of one incarnation.
pub struct Feed {
    node: Arc<Node>,
    exposed: Exposed,
    sealed: Milestone,
    identity: Identity,
    /// The date and the uptime at its start.
    run: Run,
    warrant: Mutex<Option<Warrant>>,
    challenges: Mutex<Challenges>,
    handshake: Handshake,
    mirrors: Vec<Arc<Admitted>>,
    /// By address, for connections that have proved no key yet.
    handshakes: Mutex<BTreeMap<IpAddr, Places>>,
    lower_priority: fn(),
    press: Press,
    /// Counts the views that have been published.
    views: Watched<u64>,
    stage: Mutex<Stage>,
    /// Each connection has a clone until its mirror has been sent a view, and while it is sent `ahead`.
    behind: Arc<()>,
    ahead: Mutex<Weak<Served>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// A candidate whose version is older than its mirrors', which would have to go back to it.
    CatchingUp,
    /// A candidate that takes calls, since this uptime.
    Inviting(Duration),
    Serving,
}

struct Admitted {
    card: MirrorCard,
    places: Mutex<Places>,
    budget: Budget,
    rate_limited: Mutex<u32>,
    /// The last that it has reported, and when.
    troubles: Mutex<Option<(Duration, Troubles)>>,
    /// When it last said that it serves, and the serial that was exposed then.
    last_served: Mutex<Option<(Duration, Option<u32>)>>,
    secondaries: Mutex<Vec<SecondaryStatus>>,
}

impl Feed {
    /// For the replica with this `identity` and `follower`. It calls
    /// `lower_priority` on each thread that only sends a mirror its first version.
    pub fn new(
        follower: &Follower,
        identity: &SigningKey,
        exposed: Exposed,
        admitted: &[MirrorCard],
        lower_priority: fn(),
    ) -> Self {
        let admit = |card: &MirrorCard| Admitted {
            card: card.clone(),
            places: Places::new(LINKS_PER_MIRROR).into(),
            budget: Budget::new(),
            last_served: Mutex::default(),
            rate_limited: Mutex::default(),
            troubles: Mutex::default(),
            secondaries: Mutex::default(),
        };
        let mirrors = admitted.iter().map(admit).map(Arc::new).collect();
        let places = |host| {
            Places::new(LINKS_PER_MIRROR * admitted.iter().filter(|it| it.host == host).count())
        };
        let handshakes = Mutex::new(admitted.iter().map(|it| (it.host, places(it.host))).collect());
        let (handshake, views) = (Handshake::new(identity), Watched::default());
        let (node, sealed) = (follower.node.clone(), follower.chain.sealed.clone());
        let press = Press::new(node.cluster.clone(), follower.history.clone());
        let (identity, warrant) = (identity.verifying_key().to_bytes(), Mutex::default());
        let run = (u128::from(node.date_ms()) << 64 | node.meter.now().as_nanos()).to_le_bytes();
        Self {
            node,
            run,
            exposed,
            sealed,
            identity,
            warrant,
            challenges: Mutex::default(),
            handshake,
            mirrors,
            handshakes,
            lower_priority,
            press,
            views,
            stage: Mutex::new(Stage::Serving),
            behind: Arc::default(),
            ahead: Mutex::default(),
        }
    }

    /// For a candidate: it takes no call before [`Self::is_ready_for_handover`] or [`Self::note_serving`].
    pub fn hold_back(&self) {
        *self.stage.lock() = Stage::CatchingUp;
    }

    /// Its process has been told to answer.
    pub fn note_serving(&self) {
        *self.stage.lock() = Stage::Serving;
    }

    /// For a candidate that has caught up: whether its mirrors have too, or have had their time.
    pub fn is_ready_for_handover(&self) -> bool {
        let (mut stage, now) = (self.stage.lock(), self.node.meter.now());
        if *stage == Stage::CatchingUp {
            *stage = Stage::Inviting(now);
        }
        let Stage::Inviting(since) = *stage else { return true };
        now > since + WAIT_FOR_MIRRORS[usize::from(self.is_any_behind())]
    }

    /// Has the mirrors sent a sealed `version` before a view names it, for as long as the caller keeps it.
    /// They would refuse queries while they waited for one in which all leaves differ.
    pub fn send_ahead(&self, version: &Arc<Served>) {
        *self.ahead.lock() = Arc::downgrade(version);
        self.views.update(|count| *count += 1);
    }

    /// Whether a mirror is being sent its first view, or such a version.
    pub fn is_any_behind(&self) -> bool {
        Arc::strong_count(&self.behind) > 1
    }

    /// Whether it admits a mirror at `host`.
    pub fn admits(&self, host: IpAddr) -> bool {
        self.mirrors.iter().any(|it| it.card.host == host)
    }

    /// Unless its newest roster names it: its identity, the site's incarnation in force, and that roster.
    pub fn unnamed(&self) -> Option<(Identity, u64, RosterProof)> {
        let version = self.sealed.get()?;
        let (roster, site) = (&version.state().affairs.roster, self.node.site);
        let (in_force, candidate) = (&roster.card(site)?.member, roster.waiting.get(&site));
        let is_named =
            candidate.into_iter().chain([in_force]).any(|it| it.identity == self.identity);
        (!is_named).then(|| (self.identity, in_force.incarnation, RosterProof::of(&version)))
    }

    /// If mirrors have sent challenges: what the site key is to attest now, and its
    /// newest roster. A warrant for the process itself comes first.
    pub fn challenged(&self) -> Option<([u8; 32], RosterProof)> {
        let (version, warrant) = (self.sealed.get()?, *self.warrant.lock());
        let last = warrant.map(|it| it.last_incarnation);
        self.unnamed().is_none_or(|(_, in_force, _)| last >= Some(in_force)).then_some(())?;
        let subject = self.challenges.lock().subject(&self.identity, self.node.meter.now())?;
        Some((subject, RosterProof::of(&version)))
    }

    /// Shows `warrant` to each mirror with the reply to its next ask.
    pub fn show(&self, warrant: Warrant) {
        *self.warrant.lock() = Some(warrant);
    }

    /// Sends `attestation` to the mirrors whose challenges it covers.
    pub fn respond(&self, attestation: Attestation) {
        self.challenges.lock().take_signed(&self.identity, attestation);
    }

    /// Adds what it knows of its mirrors and their secondaries to `status`.
    pub fn report(&self, status: &mut Status) {
        let of = |mirror: &Arc<Admitted>| {
            let (last_served, now) = (*mirror.last_served.lock(), self.node.meter.now());
            let troubles = *mirror.troubles.lock();
            let troubles = troubles.filter(|(at, _)| now < *at + MirrorStatus::REPORT_LIFETIME);
            let Troubles { clock_failing, failing_secondaries } = troubles.unwrap_or_default().1;
            MirrorStatus {
                clock_failing,
                failing_secondaries: failing_secondaries.try_into().ok(),
                name: mirror.card.name.clone(),
                silent_ms: last_served.map(|(at, _)| now.saturating_sub(at).as_millis() as u64),
                serial: last_served.and_then(|(_, serial)| serial),
                rate_limited: *mirror.rate_limited.lock(),
            }
        };
        status.mirrors = self.mirrors.iter().map(of).collect();
        let secondaries = self.mirrors.iter().flat_map(|it| it.secondaries.lock().clone());
        status.secondaries.extend(secondaries.take(MAX_SECONDARIES));
    }

    /// Listens at `address` from when the replica has a version. Ends only if it cannot bind that.
    pub async fn run(self: Arc<Self>, ctx: impl Runtime, address: SocketAddr) -> Result<()> {
        while self.offer().is_none() || *self.stage.lock() == Stage::CatchingUp {
            ctx.sleep(TRY_AGAIN).await;
        }
        let listener = ctx.bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let callers = futures::stream::unfold(listener, |mut listener| async {
            loop {
                match listener.accept().await {
                    Ok(caller) => return Some((caller, listener)),
                    Err(_) => ctx.sleep(TRY_AGAIN).await,
                }
            }
        });
        let (feed, ctx) = (&self, &ctx);
        let attending = callers.boxed().for_each_concurrent(None, |(from, sink, stream)| async move {
            let Err(error) = feed.attend(ctx, from, (sink, FromMirror(stream))).await;
            tracing::debug!(%from, error = format!("{error:#}"), "a mirror's connection has ended");
        });
        let counting = async {
            let mut published = self.exposed.subscribe();
            while published.changed().await.is_ok() {
                self.press.forget_view();
                self.views.update(|count| *count += 1);
            }
        };
        join(attending.boxed(), counting).await;
        Ok(())
    }

    /// The sealed version from which a new link starts.
    fn offer(&self) -> Option<Arc<Served>> {
        let view = self.exposed.view();
        view.fallback.clone().or_else(|| view.exposed.clone())
    }

    async fn attend(
        &self,
        ctx: &impl Runtime,
        from: SocketAddr,
        connection: (impl Sink, impl Stream),
    ) -> Result<Infallible> {
        // Rule: a key that has been stolen from a mirror is of no use at another address.
        let host = from.ip().to_canonical();
        let find =
            |key: &[u8]| self.mirrors.iter().find(|it| it.card.host == host && it.card.key == key);
        let turn = self.handshakes.lock().get_mut(&host).and_then(|it| it.take(ctx.current()));
        let turn = turn.context("that address has no mirror, or too many handshakes")?;
        let behind = self.behind.clone();
        let roster = RosterProof::of(&*self.sealed.get().context("it has no version")?);
        let (cluster, admits) = (&self.node.cluster, |key: &[u8]| find(key).is_some());
        let (key, mut sender, mut receiver) = select! {
            link = self.handshake.answer(ctx, cluster, roster, admits, connection) => link?,
            _ = turn => bail!("a newer handshake has taken its place"),
        };
        let mirror = find(&key).context("it is not admitted")?;
        let mut place =
            mirror.places.lock().take(ctx.current()).context("it has too many links")?;

        let first = self.offer().context("it has no version")?;
        let (its_own, lower_priority) = ((mirror.clone(), first.clone()), self.lower_priority);
        let opening = ctx.child("first").dedicated().spawn(move |ctx| async move {
            lower_priority();
            let (mirror, first) = its_own;
            let parts = send_first(&ctx, &mirror.budget, &first, &mut sender, &mut receiver);
            let ask = select! {
                ask = within(&ctx, catching_up(&first), parts) => ask?,
                _ = &mut place => bail!("a newer link has taken its place"),
            };
            Ok((ask, place, sender, receiver))
        });
        let (ask, place, sender, receiver) = opening.await??;

        let link = Subscription::new(self, mirror, first);
        select! {
            failure = link.keep_listening(ctx, ask, receiver) => failure,
            failure = link.keep_telling(ctx, sender, Some(behind)) => failure,
            _ = place => bail!("a newer link has taken its place"),
        }
    }
}

fn catching_up(version: &Served) -> Duration {
    CATCHING_UP + Duration::from_secs(version.snapshot.trie().size_bytes() / MIN_BYTES_PER_S)
}

/// Offers `version`, and sends its parts until the mirror's first ask.
async fn send_first(
    ctx: &impl Runtime,
    budget: &Budget,
    version: &Served,
    sender: &mut Sender<impl Sink>,
    receiver: &mut Receiver<impl Stream>,
) -> Result<Stamp> {
    let mut message = ToMirror::Offer(Header::of(version, true).into());
    let reader = version.snapshot.trie().reader();
    loop {
        anyhow::ensure!(!reader.must_give_up(), "it keeps too many old segments");
        budget.send(ctx, sender, vec![encode(&message)]).await?;
        budget.spend(ctx, PART_REQUEST_BYTES).await;
        message = match link::receive(receiver).await? {
            ToReplica::Part(at, digests) => fetch::part(version.snapshot.trie(), at, &digests),
            ToReplica::Whole(at) => fetch::whole(version.snapshot.trie(), at),
            ToReplica::Ask(stamp) => return Ok(stamp),
            ToReplica::Secondaries(_)
            | ToReplica::Challenge(_)
            | ToReplica::TickAfter(_)
            | ToReplica::WantSublease
            | ToReplica::Troubles(_)
            | ToReplica::RateLimited(_) => {
                bail!("it sends a message out of turn")
            }
        };
    }
}

#[cfg(test)]
mod tests;
