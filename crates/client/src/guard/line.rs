//! One worker's TLS connection to one site, kept open, and how well it is doing.
//!
//! The handshake only tells which key is at the other end. Each reply is judged with that key
//! against the roster of the moment. A site ends the connection with each key period, and is then
//! dialled again at once.

use super::{
    Core, Excuse, Lie, Mode,
    ear::{Ear, Heard},
    hearing::VerifiedReply,
};
use crate::{link::Backoff, trust::Vouched};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use domain::base::{MessageBuilder, Rtype};
use septet_ledger::Site;
use septet_server::{tls, uptime};
use septet_zone::{
    answer::Query,
    proof::{Ask, VotingKey, Wants},
};
use slab::Slab;
use std::{
    convert::Infallible,
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

/// Questions that a site owes a reply. This bounds the unsent bytes too.
const MAX_IN_FLIGHT: usize = 8_192;
const READ_BYTES: usize = 64 << 10;
/// A probe keeps the connection open, the roster recent and the round trip known.
const PROBE_GAP: Duration = Duration::from_millis(500);
const PROBE: Ask = Ask { wants: Wants::ProofAndPauses, min_height: 0 };
/// A site that has owed replies and sent none for this long is asked last, and not waited for.
const SILENCE: Duration = Duration::from_secs(1);
/// For a handshake or a probe.
const PATIENCE: Duration = Duration::from_secs(3);
/// A connection that brings nothing at all for this long after a probe, and two round trips, has
/// died without a word. It exceeds [`SILENCE`], or a site that is only slow would never be asked last.
const DEAD_AFTER: Duration = Duration::from_millis(1_500);
/// A site whose connection has ended is expected back, under its next key, for so long.
const RETURN: Duration = Duration::from_millis(1_500);
/// For any reply. Only closing the connection frees its message ID.
const OVERDUE: Duration = Duration::from_secs(10);

/// What to ask one site.
#[derive(Clone, Copy)]
pub(super) struct Question {
    pub ask: Ask,
    /// See [`Ask::follow_up`].
    pub is_follow_up: bool,
}

impl From<Ask> for Question {
    fn from(ask: Ask) -> Self {
        Self { ask, is_follow_up: false }
    }
}

/// The least is asked first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_silent: bool,
    is_shunned: bool,
    is_stale: bool,
    pub round_trip: Duration,
    pub stint: Stint,
}

/// What is new at a site when it is worth asking the same question again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stint {
    /// Tells the line's connections apart.
    pub connected_at: Instant,
    /// The probes on it that were answered unmarked, or as in an outage.
    pub served_probes: u64,
}

pub(super) struct Line {
    pub site: Site,
    state: Mutex<State>,
    has_unsent: Notify,
    /// The key under which the site last ended a connection.
    closed: Mutex<Option<VotingKey>>,
    /// When a connection last ended that had worked until then, or else when the guard started.
    lost_at: Mutex<Instant>,
    /// The first probe has been answered, or the first connection has failed.
    pub tried: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    /// Some while connected.
    voting_key: Option<VotingKey>,
    connected_at: Option<Instant>,
    /// A probe has found that key in the roster.
    was_in_force: bool,
    unsent: Vec<u8>,
    /// By message ID.
    owed: Slab<Owed>,
    /// The first question since the last reply.
    silent_since: Option<Instant>,
    heard_at: Option<Instant>,
    round_trip: Option<Duration>,
    /// The last probe brought no unmarked answer.
    is_stale: bool,
    served_probes: u64,
    /// The last unmarked proof of the SOA: the [`uptime`] when it was asked for, and its height.
    vouched: Option<(Duration, u64)>,
}

/// A question that has had no reply.
struct Owed {
    sent: Instant,
    /// Whether the time that it takes counts for the site's rank.
    is_timed: bool,
    heard: Heard,
    /// Nobody listens if other sites have already settled the answer.
    ear: Weak<Ear>,
}

impl Owed {
    fn settle(self, reply: Option<Bytes>) {
        if let Some(ear) = self.ear.upgrade() {
            ear.tell(Heard { reply, ..self.heard });
        }
    }
}

impl State {
    fn silence(&self, now: Instant) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// A query that waits for a changing name says little of the site, so samples are clipped.
    fn note_round_trip(&mut self, sample: Duration) {
        let usual = self.round_trip.unwrap_or(sample);
        self.round_trip = Some((7 * usual + sample.min(2 * usual + Duration::from_millis(1))) / 8);
    }
}

impl Line {
    pub fn new(site: Site) -> Self {
        let (state, has_unsent, closed, tried) = Default::default();
        Self { site, state, has_unsent, closed, lost_at: Instant::now().into(), tried }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// None if there is no connection, or its key is not in force.
    pub fn rank(&self, core: &Core, roster: &Vouched, now: Instant) -> Option<Rank> {
        let state = self.state();
        let silence = state.silence(now);
        let stint = Stint { connected_at: state.connected_at?, served_probes: state.served_probes };
        roster.names(self.site, &state.voting_key?).then(|| Rank {
            stint,
            is_silent: silence >= SILENCE,
            is_shunned: core.sites.is_shunned(self.site),
            is_stale: state.is_stale,
            round_trip: state.round_trip.unwrap_or(SILENCE).max(silence),
        })
    }

    /// Whether a site that has no rank may only be changing its key.
    pub fn may_return(&self, now: Instant) -> bool {
        let state = self.state();
        (state.was_in_force && state.silence(now) < SILENCE) || now < *self.lost_at() + RETURN
    }

    fn lost_at(&self) -> MutexGuard<'_, Instant> {
        self.lost_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Moves the site down the ranks. A probe or two will let it try again.
    pub fn was_overtaken(&self) {
        self.state().note_round_trip(OVERDUE);
    }

    /// Unless this is false, `ear` will get exactly one [`Heard`].
    pub fn ask(&self, core: &Core, question: Question, query: &Query, ear: &Arc<Ear>) -> bool {
        self.put(core, question, query, ear, true)
    }

    fn put(
        &self,
        core: &Core,
        Question { ask, is_follow_up }: Question,
        query: &Query,
        ear: &Arc<Ear>,
        is_timed: bool,
    ) -> bool {
        let (stored_height, sent) = (core.rollbacks.stored_height(), Instant::now());
        let state = &mut *self.state();
        let Some(voting_key) = state.voting_key.filter(|_| state.owed.len() < MAX_IN_FLIGHT) else {
            return false;
        };
        let heard = Heard { site: self.site, voting_key, ask, stored_height, reply: None };
        let id = state.owed.insert(Owed { sent, is_timed, heard, ear: Arc::downgrade(ear) });
        let message =
            if is_follow_up { Ask::follow_up } else { Ask::query }(&ask, id as u16, query);
        state.silent_since = state.silent_since.or(is_timed.then_some(sent));
        if state.unsent.is_empty() {
            self.has_unsent.notify_one();
        }
        state.unsent.put_u16(message.len() as u16);
        state.unsent.put_slice(&message);
        true
    }

    /// Tells `probed` of each new connection, and of each probe that finds the site's key in force.
    pub async fn run(&self, core: &Core, probed: &Notify) {
        let mut backoff = Backoff::default();
        loop {
            let began = Instant::now();
            let Err(error) = self.serve(core, probed).await;
            tracing::debug!(site = self.site, %error, "no connection to the replica");
            let may_have_new_key = self.note_closing(core, &error);
            self.hang_up();
            core.sites.set_height(self.site, VotingKey::default(), 0);
            self.tried.send_replace(true);
            // Queries are waiting for a site that has just been lost, so the pauses do not yet grow.
            if may_have_new_key || self.lost_at().elapsed() < PATIENCE || began.elapsed() > OVERDUE
            {
                backoff = Backoff::default();
            }
            if !may_have_new_key {
                backoff.wait().await;
            }
        }
    }

    /// True if the site has ended the connection, for the first time under a key that was in force.
    fn note_closing(&self, core: &Core, error: &io::Error) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let State { voting_key, was_in_force, .. } = *self.state();
        let is_named = |key: &_| core.trust.newest().is_some_and(|it| it.names(self.site, key));
        let key = voting_key.filter(|key| was_in_force || is_named(key));
        let is_closed = matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe);
        let Some(key) = key.filter(|_| is_closed) else { return false };
        let mut closed = self.closed.lock().unwrap_or_else(PoisonError::into_inner);
        closed.replace(key) != Some(key)
    }

    /// A version that, the site says, has all updates that were saved by `since`, an [`uptime`].
    pub fn vouched_height(&self, roster: &Vouched, since: Duration) -> Option<u64> {
        let state = self.state();
        let (asked_at, height) = state.vouched?;
        (asked_at >= since && roster.names(self.site, &state.voting_key?)).then_some(height)
    }

    fn hang_up(&self) {
        let (state, now) = (std::mem::take(&mut *self.state()), Instant::now());
        if state.was_in_force && state.silence(now) < SILENCE {
            *self.lost_at() = now;
        }
        state.owed.into_iter().for_each(|(_, owed)| owed.settle(None));
    }

    async fn serve(&self, core: &Core, probed: &Notify) -> io::Result<Infallible> {
        let address = core.sites.address(self.site);
        let expected = core.trust.newest().and_then(|it| Some(it.key(self.site)?.to_bytes()));
        let connect =
            async { tls::connect_expecting(TcpStream::connect(address).await?, expected).await };
        let (stream, voting_key) = timeout(PATIENCE, connect).await??;
        let (key, connected_at) = (Some(voting_key), Some(Instant::now()));
        *self.state() = State { voting_key: key, connected_at, ..State::default() };
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            biased;
            ended = self.send(writer) => ended,
            ended = self.receive(reader, core, voting_key) => ended,
            ended = self.probe(core, probed) => ended,
            ended = self.announce(core, &voting_key, probed) => ended,
            ended = self.follow_serial(core), if core.mode != Mode::Fresh => ended,
        }
    }

    async fn send(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let mut bytes = Vec::new();
        loop {
            self.has_unsent.notified().await;
            bytes.clear();
            std::mem::swap(&mut bytes, &mut self.state().unsent);
            writer.write_all(&bytes).await?;
            writer.flush().await?;
        }
    }

    async fn receive(
        &self,
        mut reader: impl AsyncRead + Unpin,
        core: &Core,
        voting_key: VotingKey,
    ) -> io::Result<Infallible> {
        let mut input = BytesMut::with_capacity(READ_BYTES);
        loop {
            input.reserve(READ_BYTES / 4);
            if reader.read_buf(&mut input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let (now, mut state) = (Instant::now(), self.state());
            while let Some(reply) = take_message(&mut input) {
                let id = reply.first_chunk().map(|id| u16::from_be_bytes(*id));
                // A reply to what is still unsent would let `unsent` grow without bound.
                let owed = id.and_then(|id| state.owed.try_remove(id.into()));
                let is_read = state.unsent.len() <= MAX_IN_FLIGHT * 512;
                let Some(owed) = owed.filter(|_| is_read) else {
                    core.blame(self.site, &voting_key, Lie::Malformed);
                    return Err(io::Error::other("a reply to no question"));
                };
                (state.silent_since, state.heard_at) = (None, Some(now));
                if owed.is_timed {
                    state.note_round_trip(now - owed.sent);
                }
                owed.settle(Some(reply));
            }
        }
    }

    /// Tells the queries that wait of a new connection. After a change of keys it first fetches the roster,
    /// which unlike a probe need not wait for the site's lease.
    async fn announce(
        &self,
        core: &Core,
        key: &VotingKey,
        probed: &Notify,
    ) -> io::Result<Infallible> {
        let message = about_apex(core, Rtype::DNSKEY);
        let (query, ear) = (Query::parse(&message).expect("it is a query"), Ear::new());
        if core.trust.newest().is_some_and(|it| !it.names(self.site, key))
            && self.put(core, Question { ask: PROBE, is_follow_up: true }, &query, &ear, false)
        {
            core.hear(&ear.listen().await, &query);
        }
        probed.notify_waiters();
        std::future::pending().await
    }

    /// Asks for the apex DNSKEY, which never changes and so never waits.
    async fn probe(&self, core: &Core, probed: &Notify) -> io::Result<Infallible> {
        let message = about_apex(core, Rtype::DNSKEY);
        let query = Query::parse(&message).expect("it is a query");
        let (ear, challenger) = (Ear::new(), Ear::new());
        loop {
            while let Some(heard) = challenger.take() {
                core.hear(&heard, &query);
            }
            if self.ask(core, PROBE.into(), &query, &ear) {
                let heard = tokio::select! {
                    biased;
                    heard = timeout(PATIENCE, ear.listen()) => heard?,
                    () = self.death() => return Err(io::Error::other("it has fallen silent")),
                };
                let testimony = core.hear(&heard, &query).unwrap_or_default();
                self.state().is_stale = !testimony.is_fresh();
                self.state().served_probes += u64::from(testimony.word.is_some());
                if let Some(challenge) = challenge(core, &testimony) {
                    self.put(core, challenge.into(), &query, &challenger, false);
                }
                self.check_key(core, &heard.voting_key)?;
                probed.notify_waiters();
                self.tried.send_replace(true);
            }
            if self.state().owed.iter().any(|(_, owed)| owed.sent.elapsed() > OVERDUE) {
                return Err(io::Error::other("a reply is overdue"));
            }
            sleep(PROBE_GAP).await;
        }
    }

    /// Asks for the SOA, which waits for every saved update. It tells a guard in `nearest` mode
    /// which versions are too old, whatever their dates say.
    async fn follow_serial(&self, core: &Core) -> io::Result<Infallible> {
        let message = about_apex(core, Rtype::SOA);
        let query = Query::parse(&message).expect("it is a query");
        let ear = Ear::new();
        loop {
            let asked_at = uptime();
            if self.put(core, PROBE.into(), &query, &ear, false) {
                let testimony = core.hear(&ear.listen().await, &query);
                if let Some(word) = testimony.filter(|it| !it.is_marked).and_then(|it| it.word) {
                    self.state().vouched = Some((asked_at, word.height));
                }
            }
            sleep(PROBE_GAP).await;
        }
    }

    /// Resolves if a connection that has worked brings nothing more.
    async fn death(&self) {
        let State { heard_at, round_trip, .. } = *self.state();
        sleep(DEAD_AFTER + 2 * round_trip.unwrap_or(PATIENCE)).await;
        if self.state().heard_at != heard_at {
            std::future::pending().await
        }
    }

    /// Fails if the key is not in force: a new connection may find the site's next key.
    fn check_key(&self, core: &Core, voting_key: &VotingKey) -> io::Result<()> {
        let Some(roster) = core.trust.newest() else { return Ok(()) };
        if roster.names(self.site, voting_key) {
            self.state().was_in_force = true;
            return Ok(());
        }
        // An honest site that is cut off keeps an old key for as long as that lasts.
        match roster.sealed.voting_keys.contains(voting_key) {
            true => core.sites.excuse(self.site, Excuse::WrongSite),
            false => core.sites.excuse(self.site, Excuse::Handover),
        }
        Err(io::Error::other("its key is not the one that the roster has for it"))
    }
}

/// Asks a site whose unmarked seal is old for a version that exists. One that only lags will wait,
/// or mark its reply. One that replays may give itself away.
fn challenge(core: &Core, testimony: &VerifiedReply) -> Option<Ask> {
    let min_height =
        testimony.word.filter(|_| testimony.is_old && !testimony.is_marked)?.height + 1;
    let exists = core.trust.newest()?.sealed.seal.claim.height >= min_height;
    exists.then_some(Ask { wants: Wants::Digest, min_height })
}

pub(super) fn about_apex(core: &Core, rtype: Rtype) -> Vec<u8> {
    let mut message = MessageBuilder::new_vec().question();
    message.push((&core.trust.origin, rtype)).expect("a vector has room");
    message.finish()
}

/// Each message follows two bytes with its length (RFC 1035 section 4.2.2).
fn take_message(input: &mut BytesMut) -> Option<Bytes> {
    let length = usize::from(u16::from_be_bytes(*input.first_chunk()?));
    let message = Bytes::copy_from_slice(input.get(2..2 + length)?);
    input.advance(2 + length);
    Some(message)
}
