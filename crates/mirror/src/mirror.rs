//! The mirror's side: keeps a link to each incarnation of its replica, and asks when queries wait.

use crate::{
    fetch::fetch,
    link::{self, Handshake, Receiver, Sender, feed_address},
    repack::keep_packed,
};
use anyhow::{Context as _, Result, bail, ensure};
use commonware_macros::select;
use commonware_runtime::{Sink, SinkOf, Stream, StreamOf};
use ed25519_dalek::SigningKey;
use futures::future::join3;
use rand::RngExt as _;
use septet_follower::{
    Node,
    runtime::{Runtime, Watched},
};
use septet_ledger::{CannotVote, ClockWay, Phase, RosterProof, Status};
use septet_protocol::{
    Identity, Peer, encode,
    leases::SUBLEASE,
    mirror::{Challenge, Recency, Session, ToMirror, ToReplica, Troubles, Voices, best_view},
    pauses::PauseWatch,
    secondaries, status_of_view,
};
use septet_server::{Exposed, Journal, Served, View};
use septet_zone::{Claim, trie::Trie};
use std::{
    convert::Infallible,
    io::{self, Read, Write},
    net::SocketAddr,
    pin::pin,
    sync::Arc,
    time::Duration,
};

/// It asks this often even if no query comes, so that both ends notice a dead link.
const HEARTBEAT: Duration = Duration::from_millis(100);
/// While an ask is open, queries wait so long for the next. A near replica has replied by then.
const ASK_GAP: Duration = Duration::from_millis(10);
/// For this long after a query has had to wait, a mirror keeps its sublease renewed.
const BUSY: Duration = Duration::from_secs(1);
/// It then asks after this pause, which timers round up to about half a sublease.
const RENEWAL: Duration = Duration::from_micros(900);
/// A link ends if its replica shows a roster that puts it in force, and is not heeded for so long. After a
/// rollback that roster may be older than the mirror's, and the next link brings it under a later seal.
const MAX_UNHEEDED: Duration = Duration::from_secs(2);
/// A candidate must be found well before its handover, and a restarted replica at once.
const REDIAL: Duration = Duration::from_millis(50);
/// The same after a replica has taken the call, and no link has come of it.
const REDIAL_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// How often it looks whether a replica has fallen silent, and whether the journal has work.
const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// One run of one mirror.
pub struct Mirror {
    /// Its cluster, its site and its clock.
    pub node: Node,
    /// What queries see.
    pub exposed: Exposed,
    /// Given before it runs, if it is to be the primary of stock secondaries.
    pub journal: Option<Arc<Journal>>,
    /// The latest that the machine's boot has been dated. A seal is no younger than that and the uptime
    /// say, or a thief who holds the date back could keep an old seal recent.
    pub booted_ms: u64,
    handshake: Handshake,
    replica: SocketAddr,
    state: Watched<State>,
}

struct State {
    voices: Voices,
    /// That of the roster by which `voices` goes.
    recency: Recency,
    /// It has logged that it heeds none of its links.
    lacks_evidence: bool,
    /// By port.
    sessions: [Option<Linked>; 2],
    /// What its predecessor or an ended link has left. No query sees them.
    leaves: Trie,
    /// By port: it has yet to make its first call, or a replica has taken a call and has not replied to an ask yet.
    is_fetching: [bool; 2],
    pauses: PauseWatch,
}

/// The incarnation at the other end of a link.
struct Linked {
    identity: Identity,
    /// The last that it has shown.
    roster: Arc<RosterProof>,
    /// By that roster.
    is_in_force: bool,
    unheeded_since: Option<Duration>,
    /// An open one, and when it was made.
    challenge: Option<(Challenge, Duration)>,
    /// What counts unless the roster names it: that of the last roster that did, or of its own response.
    recency: Recency,
    session: Session,
    /// Its view has changed since the journal last saw its versions.
    has_new_versions: bool,
}

impl State {
    fn session(&mut self, port: usize) -> Option<&mut Session> {
        Some(&mut self.sessions[port].as_mut()?.session)
    }

    /// The links whose word counts. If the roster names none of them, as after a rollback, the site
    /// key's word will do.
    fn heeded(&self, now: Duration) -> impl Iterator<Item = &Linked> {
        self.sessions.iter().flatten().filter(move |it| {
            self.voices.is_last(it.identity) || self.recency_of(it).is_some_and(|it| it.holds(now))
        })
    }

    /// None if no evidence would make it count.
    fn recency_of(&self, linked: &Linked) -> Option<Recency> {
        if self.voices.names(linked.identity) {
            return Some(self.recency);
        }
        let has_voice = |it: &Linked| self.voices.heeds(it.identity);
        (has_voice(linked) || !self.sessions.iter().flatten().any(has_voice))
            .then_some(linked.recency)
    }

    /// Makes one for the link at `port`, if that is due.
    fn challenge(
        &mut self,
        port: usize,
        now: Duration,
        draw: impl FnOnce() -> Challenge,
    ) -> Option<ToReplica> {
        let linked = self.sessions[port].as_ref()?;
        let is_due = linked.challenge.is_none() && self.recency_of(linked)?.is_due(now);
        let open = &mut self.sessions[port].as_mut()?.challenge;
        is_due.then(|| ToReplica::Challenge(open.insert((draw(), now)).0))
    }

    /// Those from which a new link starts.
    fn newest_leaves(&self) -> Trie {
        let in_use = self.sessions.iter().flatten().find_map(|it| it.session.sealed_leaves());
        in_use.unwrap_or(&self.leaves).clone()
    }
}

impl Mirror {
    /// One that proves `key` to the `replica`, at the first of its two ports for mirrors. It refuses
    /// all queries until it [runs](Self::run) and has caught up.
    pub fn new(node: Node, key: &SigningKey, replica: SocketAddr) -> Self {
        let (voices, (sessions, leaves)) =
            (Voices::new(node.cluster.clone(), node.site), Default::default());
        let (state, exposed) = (
            Watched::new(State {
                voices,
                recency: Recency::default(),
                lacks_evidence: false,
                sessions,
                leaves,
                is_fetching: [true; 2],
                pauses: PauseWatch::new(Default::default(), 0),
            }),
            Exposed::on_demand(),
        );
        exposed.publish(View { cut_off: true, ..View::default() });
        Self {
            node,
            exposed,
            journal: None,
            booted_ms: 0,
            handshake: Handshake::new(key),
            replica,
            state,
        }
    }

    /// Shows it a roster, which counts if it is sealed and the latest so far. False if it is not sealed.
    pub fn see(&self, roster: RosterProof) -> bool {
        self.state.with(|state| state.voices.see(roster, self.node.date_ms()))
    }

    /// That latest roster.
    pub fn roster(&self) -> Option<Arc<RosterProof>> {
        self.state.with(|state| state.voices.roster().cloned())
    }

    /// Writes what its successor can start from: its leaves, and then its journal.
    pub fn bequeath(&self, mut out: impl Write) -> io::Result<()> {
        let leaves = self.state.with(|state| state.newest_leaves());
        leaves.write_to(&mut out)?;
        let Some(journal) = &self.journal else { return out.flush() };
        let head = journal.write_head(&leaves, &mut out)?;
        drop(leaves);
        out.flush()?;
        journal.hand_over(head, out)
    }

    /// Reads those leaves, before it runs. It keeps only the parts whose hashes its replica's seal confirms.
    /// Gives the head of that journal, if it is sealed.
    pub fn inherit(&self, mut input: impl Read) -> io::Result<Option<Arc<Served>>> {
        let (leaves, cluster) = (Trie::read_from(&mut input)?, &self.node.cluster);
        self.state.with(|state| state.leaves = leaves.clone());
        let key = self.roster().and_then(|it| it.summary.charter.verify(cluster));
        match self.journal {
            Some(_) => Journal::read_head(&leaves, &cluster.origin, key, input),
            None => Ok(None),
        }
    }

    /// Whether it is catching up, with its predecessor or with a replica.
    pub fn is_fetching(&self) -> bool {
        self.state.with(|state| state.is_fetching.contains(&true))
    }

    /// Whether it answers queries, be it with a mark.
    pub fn serves(&self) -> bool {
        let status = self.status();
        status.state == Phase::Serving || status.is_in_outage
    }

    /// What it serves, in the terms of a site's status.
    pub fn status(&self) -> Status {
        let (view, Node { cluster, site, .. }) = (self.exposed.view(), &self.node);
        let has_lease = !view.cut_off && view.lease_until + view.wait_limit > self.node.meter.now();
        let of_outage = view.outage.as_ref().map(|outage| &outage.version);
        let version = of_outage.filter(|_| !has_lease).or(view.exposed.as_ref());
        let round_trip =
            self.state.with(|it| (0..2).find_map(|port| it.session(port)?.round_trip()));
        let status = Status {
            clock: self.node.clock_status(&self.exposed, round_trip),
            id: *site,
            state: if has_lease && version.is_some() { Phase::Serving } else { Phase::CutOff },
            has_lease,
            cannot_vote: Some(CannotVote::NotInRoster),
            serial: version.map(|it| it.serial()),
            pending_versions: version.map_or(0, |it| it.snapshot.seal().claim.revision().pending),
            height: version.map_or(0, |it| it.height()),
            release: Some(env!("CARGO_PKG_VERSION").into()),
            secondaries: secondaries(self.node.meter.now()),
            failing_secondaries: septet_server::failing_secondaries(),
            rate_limited: septet_server::rate_limited_lately(self.node.meter.now()),
            protocol: cluster.protocol,
            signature_lifetime_s: cluster.genesis.settings.signature_lifetime_s,
            ..Status::default()
        };
        status_of_view(&view, status)
    }

    /// Never ends.
    pub async fn run(self: Arc<Self>, ctx: impl Runtime) {
        if let Some(journal) = self.journal.clone() {
            // A thread of its own, since one tick of the serial can bring a million changes.
            ctx.child("journal").dedicated().spawn(move |ctx| async move {
                loop {
                    ctx.sleep(LOOK_AGAIN).await;
                    journal.catch_up();
                }
            });
        }
        let mirror = self.clone();
        ctx.child("repack").dedicated().spawn(move |ctx| async move {
            let in_use = |state: &mut State| {
                Some(state.newest_leaves()).filter(|_| !state.is_fetching.contains(&true))
            };
            keep_packed(&ctx, || mirror.state.with(in_use)).await;
        });
        let watching = async {
            loop {
                ctx.sleep(LOOK_AGAIN).await;
                self.state.with(|state| self.publish(state));
            }
        };
        let _: (_, _, ()) = join3(self.keep_link(&ctx, 0), self.keep_link(&ctx, 1), watching).await;
    }

    async fn keep_link(self: &Arc<Self>, ctx: &impl Runtime, port: usize) {
        let (address, mut last_failure) = (feed_address(self.replica, port as u64), String::new());
        self.state.with(|state| state.is_fetching[port] = false);
        loop {
            let Ok(connection) = ctx.dial(self.node.hooks.route(address)).await else {
                ctx.sleep(REDIAL).await;
                continue;
            };
            let Err(failure) = self.use_connection(ctx, port, connection).await;
            let failure = format!("{failure:#}");
            if self.end_session(port) {
                tracing::info!("the link to the replica at {address} has ended: {failure}");
            } else {
                if failure != last_failure {
                    tracing::warn!("no link to the replica at {address}: {failure}");
                }
                ctx.sleep(REDIAL_AFTER_FAILURE).await;
            }
            last_failure = failure;
        }
    }

    /// True if the replica had replied in it.
    fn end_session(&self, port: usize) -> bool {
        self.state.with(|state| {
            state.is_fetching[port] = false;
            let Some(Linked { session, .. }) = state.sessions[port].take() else { return false };
            session.sealed_leaves().inspect(|leaves| state.leaves = Trie::clone(leaves));
            // After a wrong date, the roster of the link that has ended may have displaced a later one.
            for other in state.sessions.iter().flatten() {
                state.voices.see(other.roster.clone(), self.node.date_ms());
            }
            self.publish(state);
            session.view().is_some()
        })
    }

    async fn use_connection<E: Runtime>(
        self: &Arc<Self>,
        ctx: &E,
        port: usize,
        connection: (SinkOf<E>, StreamOf<E>),
    ) -> Result<Infallible> {
        // A thread of its own, since queries may be waiting for replies on the other link.
        let (mirror, opening) = (self.clone(), ctx.child("open").dedicated());
        let opening =
            opening.spawn(move |ctx| async move { mirror.open(&ctx, port, connection).await });
        let (session, sender, receiver) = opening.await??;
        self.state.with(|state| {
            state.sessions[port] = Some(session);
            self.note_seals(state, port);
        });
        select! {
            failure = self.keep_listening(port, receiver) => failure,
            failure = self.keep_asking(ctx, port, sender) => failure,
        }
    }

    async fn open<O: Sink, I: Stream>(
        &self,
        ctx: &impl Runtime,
        port: usize,
        connection: (O, I),
    ) -> Result<(Linked, Sender<O>, Receiver<I>)> {
        let cluster = &self.node.cluster;
        let (identity, roster, mut sender, mut receiver) =
            self.handshake.call(ctx, cluster, connection).await?;
        let key = roster.summary.charter.verify(cluster).filter(|_| self.see(roster.clone()));
        let key = key.context("it shows a roster that this cluster has not sealed")?;
        self.state.with(|state| {
            self.note_seal(state, &roster.summary.seal.claim);
            state.is_fetching[port] = true;
        });
        let ToMirror::Offer(offer) = link::receive(&mut receiver).await? else {
            bail!("it offers no version")
        };
        ensure!(offer.is_sealed_by(&cluster.origin, &key), "it offers a version with a false seal");
        let mut zone = self.state.with(|state| state.newest_leaves()).with_salt(offer.salt);
        // A successor may be started at any moment, and goes on from there.
        let keep = |zone: &Trie| {
            drop(self.state.with(|it| std::mem::replace(&mut it.leaves, zone.clone())))
        };
        let fetched = fetch(&mut zone, offer.zone_root, keep, &mut sender, &mut receiver).await;
        // A session has its own, and these would only grow old beside it.
        let left = if fetched.is_err() { zone.clone() } else { Trie::default() };
        drop(self.state.with(|state| std::mem::replace(&mut state.leaves, left)));
        fetched?;
        let first =
            offer.complete(&cluster.origin, key, zone).context("its parts do not add up")?;
        tracing::info!(height = first.height(), "a mirror has fetched its replica's version");
        Ok((
            Linked {
                identity,
                is_in_force: self.puts_in_force(&roster, identity),
                unheeded_since: None,
                challenge: None,
                recency: Recency::default(),
                roster: roster.into(),
                session: Session::new(first),
                has_new_versions: false,
            },
            sender,
            receiver,
        ))
    }

    fn puts_in_force(&self, proof: &RosterProof, identity: Identity) -> bool {
        let card = proof.verify(&self.node.cluster).and_then(|it| it.card(self.node.site));
        card.is_some_and(|it| it.member.identity == identity)
    }

    /// An ask waits a while for the reply to the last, so the busier the replica is, the more queries share each.
    async fn keep_asking(
        &self,
        ctx: &impl Runtime,
        port: usize,
        mut sender: Sender<impl Sink>,
    ) -> Result<Infallible> {
        let demand = self.exposed.demand();
        let (mut heartbeat, mut asked_at) = (pin!(ctx.sleep(HEARTBEAT)), Duration::ZERO);
        let mut renews = false;
        loop {
            let is_wanted = async {
                let is_idle = |it: &mut Session| it.unanswered_since().is_none().then_some(());
                select! {
                    () = self.state.wait(|state| is_idle(state.session(port)?)) => {},
                    () = ctx.sleep(ASK_GAP) => {},
                }
                match renews {
                    true => select! {
                        () = demand.reaches(asked_at) => {},
                        () = ctx.sleep(RENEWAL) => {},
                    },
                    false => demand.reaches(asked_at).await,
                }
            };
            // It also keeps the link alive while one reply brings many seconds of changes.
            let is_heartbeat = select! {
                () = &mut heartbeat => true,
                () = is_wanted => false,
            };
            if is_heartbeat {
                heartbeat.set(ctx.sleep(HEARTBEAT));
            }
            asked_at = self.node.meter.now();
            let ask = self.state.with(|state| Some(state.session(port)?.ask(asked_at)));
            let report = (is_heartbeat && self.serves()).then(|| secondaries(asked_at));
            let troubles = report.as_ref().and_then(|_| Troubles::of(&self.status()));
            let draw = || ctx.child("challenge").random();
            let challenge = self.state.with(|state| state.challenge(port, asked_at, draw));
            let has_renewed = std::mem::replace(&mut renews, self.wants_sublease(port, asked_at));
            let wish =
                (renews && (is_heartbeat || !has_renewed)).then_some(ToReplica::WantSublease);
            let messages = ask
                .into_iter()
                .chain(wish)
                .chain(report.map(ToReplica::Secondaries))
                .chain(troubles.map(ToReplica::Troubles))
                .chain(challenge);
            let tick = is_heartbeat.then(|| self.exposed.take_wanted_tick()).flatten();
            let limited = is_heartbeat.then(|| septet_server::rate_limited_lately(asked_at));
            let messages = messages.chain(tick.map(ToReplica::TickAfter));
            let messages = messages.chain(limited.map(ToReplica::RateLimited));
            link::send(&mut sender, messages.map(|it| encode(&it)).collect()).await?;
        }
    }

    /// A sublease costs each update some time, so only a mirror that can use one asks for it.
    fn wants_sublease(&self, port: usize, now: Duration) -> bool {
        let can_time_it = match self.node.clock_way.get() {
            _ if self.exposed.has_missed_a_pause() => false,
            None | Some(ClockWay::Peers) => false,
            Some(ClockWay::NeverPaused) => true,
            Some(_) => self.exposed.clock_health(now).round_trip.is_some(),
        };
        let is_near = |it: &mut Session| it.round_trip().is_some_and(|it| it < SUBLEASE / 2);
        can_time_it
            && now < self.exposed.wanted() + BUSY
            && self.state.with(|state| state.session(port).is_some_and(is_near))
    }

    async fn keep_listening(
        &self,
        port: usize,
        mut receiver: Receiver<impl Stream>,
    ) -> Result<Infallible> {
        let mut was_piece = false;
        loop {
            let message = link::receive(&mut receiver).await?;
            // The next piece of a large version is always there, and would keep the asks from leaving.
            let is_piece = matches!(message, ToMirror::Changes(_));
            if std::mem::replace(&mut was_piece, is_piece) && is_piece {
                commonware_runtime::reschedule().await;
            }
            self.state.update(|state| self.take(state, port, message))?;
        }
    }

    fn take(&self, state: &mut State, port: usize, message: ToMirror) -> Result<()> {
        let linked = state.sessions[port].as_mut().context("it has no session")?;
        linked.has_new_versions |= matches!(message, ToMirror::Outlook(_));
        if let ToMirror::Roster(roster) = message {
            linked.is_in_force = self.puts_in_force(&roster, linked.identity);
            linked.roster = roster.into();
            ensure!(
                state.voices.see(linked.roster.clone(), self.node.date_ms()),
                "it shows a false roster"
            );
        } else if let ToMirror::Warrant(warrant) = message {
            state.voices.see_warrant(port, warrant);
        } else if let ToMirror::Response(response) = message {
            let open = linked.challenge.take().filter(|(challenge, _)| {
                response.challenges.contains(challenge)
                    && state.voices.is_genuine(&response, &linked.identity)
            });
            let (_, made_at) = open.context("the site key has not signed its response")?;
            match state.voices.names(linked.identity) {
                true => state.recency.renew(made_at, Duration::ZERO),
                false => linked.recency.renew(made_at, Duration::ZERO),
            }
        } else if linked.session.receive(message)? {
            let (identity, now) = (linked.identity, self.node.meter.now());
            state.voices.hear(identity);
            state.is_fetching[port] = false;
            self.note_seals(state, port);
            let is_heeded = state.heeded(now).any(|it| it.identity == identity);
            let linked = state.sessions[port].as_mut().context("it has no session")?;
            linked.session.time_reply(now);
            if is_heeded {
                let replica = Peer { site: self.node.site, identity };
                state.pauses.hear_replica(replica, &linked.session, now);
            }
            let since = linked.unheeded_since.unwrap_or(now);
            let is_passed_over = linked.is_in_force && !is_heeded && !state.voices.heeds(identity);
            linked.unheeded_since = is_passed_over.then_some(since);
            ensure!(
                linked.unheeded_since.is_none_or(|since| now < since + MAX_UNHEEDED),
                "its roster is older than this mirror's, as after a rollback"
            );
            if let Some(journal) = &self.journal
                && is_heeded
                && std::mem::take(&mut linked.has_new_versions)
            {
                linked.session.up_to_exposed().for_each(|version| journal.record(version));
            }
            self.publish(state);
        }
        Ok(())
    }

    /// Takes a sealed `claim` as evidence, if it has the mirror's roster.
    fn note_seal(&self, state: &mut State, claim: &Claim) {
        if state.voices.roster().is_some_and(|it| it.summary.seal.claim.roster == claim.roster) {
            let by_uptime_ms = self.booted_ms + self.node.uptime_ms();
            let age_ms = claim
                .time_ms
                .abs_diff(self.node.date_ms())
                .max(by_uptime_ms.saturating_sub(claim.time_ms));
            state.recency.renew(self.node.meter.now(), Duration::from_millis(age_ms));
        }
    }

    /// The same for the newest seals of the link at `port`.
    fn note_seals(&self, state: &mut State, port: usize) {
        let Some(Linked { session, roster, .. }) = &state.sessions[port] else { return };
        let newest = session.newest_sealed().map(|it| it.snapshot.seal().claim);
        for claim in newest.into_iter().chain([roster.summary.seal.claim]) {
            self.note_seal(state, &claim);
        }
        if let Some(linked) = &mut state.sessions[port]
            && state.voices.names(linked.identity)
        {
            linked.recency = state.recency;
        }
    }

    fn publish(&self, state: &mut State) {
        let now = self.node.meter.now();
        let has_waited = |it: &Linked| it.challenge.is_none_or(|(_, at)| now > at + MAX_UNHEEDED);
        let lacks_evidence = state.heeded(now).next().is_none()
            && state
                .sessions
                .iter()
                .flatten()
                .any(|it| it.is_in_force && it.session.view().is_some() && has_waited(it));
        if !std::mem::replace(&mut state.lacks_evidence, lacks_evidence) && lacks_evidence {
            tracing::warn!(
                "refusing queries, since neither a recent seal nor the site key vouches for the \
                 replica: check this machine's date, and the site's token"
            );
        }
        let is_never_paused = self.node.clock_way.get() == Some(&ClockWay::NeverPaused);
        let seen = |since, until| match is_never_paused {
            true => Some(Duration::ZERO),
            false => self.exposed.parted(since, until),
        };
        if state.pauses.is_one_missed(seen, now) && !self.exposed.has_missed_a_pause() {
            tracing::warn!(
                "the replica shows that this machine was paused, and it did not notice: it may have \
                 given stale answers, and from now on each waits for the replica"
            );
            self.exposed.distrust_clock();
        }
        let mut view = best_view(state.heeded(now).map(|it| &it.session), now);
        if is_never_paused && !self.exposed.has_missed_a_pause() {
            view.lease_until = view.lease_until.max(view.granted_until);
        }
        self.exposed.publish(self.node.hooks.publish(view));
    }
}
