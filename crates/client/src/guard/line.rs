//! One worker's TLS connection to one site, kept open, and how well it is doing.
//!
//! The handshake only tells which key is at the other end. Each reply is judged with that key
//! against the roster of the moment. A site ends the connection with each key period, and is then
//! dialled again at once.

use super::{Core, Excuse, Lie};
use crate::{link::Backoff, trust::Vouched};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use domain::base::{MessageBuilder, Rtype};
use septet_ledger::Site;
use septet_server::tls;
use septet_zone::{
    answer::Query,
    proof::{Ask, VotingKey, Wants},
};
use std::{
    collections::HashMap,
    convert::Infallible,
    io,
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::{Notify, mpsc, watch},
    time::{Instant, sleep, timeout},
};

/// Questions that a site owes a reply. This bounds the unsent bytes too.
const MAX_IN_FLIGHT: usize = 8_192;
const READ_BYTES: usize = 64 << 10;
/// A probe keeps the connection open, the roster recent and the round trip known.
const PROBE_GAP: Duration = Duration::from_millis(500);
/// A site that has owed replies and sent none for this long is asked last, and not waited for.
const SILENCE: Duration = Duration::from_secs(1);
/// For a handshake or a probe.
const PATIENCE: Duration = Duration::from_secs(3);
/// A connection that brings nothing at all for this long after a probe, and two round trips, has
/// died without a word. It exceeds [`SILENCE`], or a site that is only slow would never be asked last.
const DEAD_AFTER: Duration = Duration::from_millis(1_500);
/// For any reply. Only closing the connection frees its message ID.
const OVERDUE: Duration = Duration::from_secs(10);

/// What came of one question.
pub(super) struct Heard {
    pub site: Site,
    pub voting_key: VotingKey,
    pub ask: Ask,
    /// None if the connection ended first.
    pub reply: Option<Bytes>,
}

/// Bounded by the questions that its owner asks.
pub(super) type Ear = mpsc::UnboundedSender<Heard>;

/// The least is asked first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_silent: bool,
    is_shunned: bool,
    is_stale: bool,
    pub round_trip: Duration,
}

pub(super) struct Line {
    pub site: Site,
    state: Mutex<State>,
    has_unsent: Notify,
    /// When the site last ended a connection, and under which key.
    closed: Mutex<Option<(Instant, VotingKey)>>,
    /// The first probe has been answered, or the first connection has failed.
    pub tried: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    /// Some while connected.
    voting_key: Option<VotingKey>,
    /// A probe has found that key in the roster.
    was_in_force: bool,
    unsent: Vec<u8>,
    owed: HashMap<u16, (Instant, Ask, Ear)>,
    next_id: u16,
    /// The first question since the last reply.
    silent_since: Option<Instant>,
    heard_at: Option<Instant>,
    round_trip: Option<Duration>,
    /// The last probe brought no unmarked answer.
    is_stale: bool,
}

impl State {
    /// A query that waits for a changing name says little of the site, so samples are clipped.
    fn note_round_trip(&mut self, sample: Duration) {
        let usual = self.round_trip.unwrap_or(sample);
        self.round_trip = Some((7 * usual + sample.min(2 * usual + Duration::from_millis(1))) / 8);
    }
}

impl Line {
    pub fn new(site: Site) -> Self {
        let (state, has_unsent, closed, tried) = Default::default();
        Self { site, state, has_unsent, closed, tried }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// None if there is no connection, or its key is not in force.
    pub fn rank(&self, core: &Core, roster: &Vouched, now: Instant) -> Option<Rank> {
        let state = self.state();
        let silence = state.silent_since.map_or(Duration::ZERO, |since| now - since);
        roster.names(self.site, &state.voting_key?).then(|| Rank {
            is_silent: silence >= SILENCE,
            is_shunned: core.sites.is_shunned(self.site),
            is_stale: state.is_stale,
            round_trip: state.round_trip.unwrap_or(SILENCE).max(silence),
        })
    }

    /// Moves the site down the ranks. A probe or two will let it try again.
    pub fn was_overtaken(&self) {
        self.state().note_round_trip(OVERDUE);
    }

    /// Unless this is false, `ear` will get exactly one [`Heard`].
    pub fn ask(&self, ask: Ask, query: &Query, ear: &Ear, now: Instant) -> bool {
        let state = &mut *self.state();
        if state.voting_key.is_none() || state.owed.len() >= MAX_IN_FLIGHT {
            return false;
        }
        while state.owed.contains_key(&state.next_id) {
            state.next_id = state.next_id.wrapping_add(1);
        }
        let message = ask.query(state.next_id, query);
        state.owed.insert(state.next_id, (now, ask, ear.clone()));
        state.next_id = state.next_id.wrapping_add(1);
        state.silent_since.get_or_insert(now);
        state.unsent.put_u16(message.len() as u16);
        state.unsent.put_slice(&message);
        self.has_unsent.notify_one();
        true
    }

    pub async fn run(&self, core: &Core) {
        let mut backoff = Backoff::default();
        loop {
            let began = Instant::now();
            let Err(error) = self.serve(core).await;
            tracing::debug!(site = self.site, %error, "no connection to the replica");
            let may_have_new_key = self.note_closing(core, &error);
            self.hang_up();
            core.sites.set_height(self.site, 0);
            self.tried.send_replace(true);
            if may_have_new_key || began.elapsed() > OVERDUE {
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
        let is_first = closed.is_none_or(|(_, last)| last != key);
        if is_first {
            *closed = Some((Instant::now(), key));
        }
        is_first
    }

    /// When the site last ended a connection in a way that suggests a new key.
    pub fn closed_at(&self) -> Option<Instant> {
        self.closed.lock().unwrap_or_else(PoisonError::into_inner).map(|(at, _)| at)
    }

    fn hang_up(&self) {
        let State { voting_key, owed, .. } = std::mem::take(&mut *self.state());
        for (_, ask, ear) in owed.into_values() {
            let voting_key = voting_key.unwrap_or_default();
            let _ = ear.send(Heard { site: self.site, voting_key, ask, reply: None });
        }
    }

    async fn serve(&self, core: &Core) -> io::Result<Infallible> {
        let address = core.sites.address(self.site);
        let connect = async { tls::connect(TcpStream::connect(address).await?).await };
        let (stream, voting_key) = timeout(PATIENCE, connect).await??;
        self.state().voting_key = Some(voting_key);
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            biased;
            ended = self.send(writer) => ended,
            ended = self.receive(reader, core, voting_key) => ended,
            ended = self.probe(core) => ended,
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
                let owed = id.and_then(|id| state.owed.remove(&id));
                let is_read = state.unsent.len() <= MAX_IN_FLIGHT * 512;
                let Some((sent, ask, ear)) = owed.filter(|_| is_read) else {
                    core.sites.blame(self.site, Lie::Malformed);
                    return Err(io::Error::other("a reply to no question"));
                };
                (state.silent_since, state.heard_at) = (None, Some(now));
                state.note_round_trip(now - sent);
                // Nobody listens if other sites have already settled the answer.
                let _ = ear.send(Heard { site: self.site, voting_key, ask, reply: Some(reply) });
            }
        }
    }

    /// Asks for the apex DNSKEY, which never changes and so never waits.
    async fn probe(&self, core: &Core) -> io::Result<Infallible> {
        let mut message = MessageBuilder::new_vec().question();
        message.push((&core.trust.origin, Rtype::DNSKEY)).expect("a vector has room");
        let query = Query::parse(message.as_slice()).expect("it is a query");
        let ask = Ask { wants: Wants::ProofAndPauses, min_height: 0 };
        let (ear, mut replies) = mpsc::unbounded_channel();
        loop {
            if self.ask(ask, &query, &ear, Instant::now()) {
                let heard = tokio::select! {
                    biased;
                    heard = timeout(PATIENCE, replies.recv()) => heard?.expect("we hold a sender"),
                    () = self.death() => return Err(io::Error::other("it has fallen silent")),
                };
                let word = core.hear(&heard, &query).and_then(|testimony| testimony.word);
                self.state().is_stale = word.is_none();
                self.check_key(core, &heard.voting_key)?;
                self.tried.send_replace(true);
            }
            if self.state().owed.values().any(|(sent, ..)| sent.elapsed() > OVERDUE) {
                return Err(io::Error::other("a reply is overdue"));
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
            true => core.sites.blame(self.site, Lie::Impersonation),
            false => core.sites.excuse(self.site, Excuse::Handover),
        }
        Err(io::Error::other("its key is not the one that the roster has for it"))
    }
}

/// Each message follows two bytes with its length (RFC 1035 section 4.2.2).
fn take_message(input: &mut BytesMut) -> Option<Bytes> {
    let length = usize::from(u16::from_be_bytes(*input.first_chunk()?));
    let message = Bytes::copy_from_slice(input.get(2..2 + length)?);
    input.advance(2 + length);
    Some(message)
}
