//! What to do with one message, however it came. There is no socket or clock here.
//!
//! A query is answered unmarked only from the exposed version, and only if that holds all that
//! was exposed anywhere before the query arrived, as far as the answer can tell:
//!
//! 1. It waits for a view whose lease covers its arrival. That view has fenced all such versions.
//! 2. If the answer reads nothing that they change, it is given at once.
//! 3. If it does, the query waits until none of what it reads is fenced, or until all those versions
//!    are exposed. A later view may show that [fewer](crate::Undecided) of them matter, or [none](View::current_until), but never more.
//!    The serial is such a fact too. Every denial shows it, and so does the answer to a query for the SOA.
//!
//! Ordinary answers may come from a version that is not yet sealed. Proofs, ZONEVERSION and the
//! seal itself wait for the seal. A [follow-up](septet_zone::proof::Ask::follow_up) asks for no freshness, and
//! waits only for the height that it names.
//!
//! A query that cannot be answered so gets SERVFAIL, and its resolver asks another site. The one
//! exception is an [`Outage`].
//!
//! A query that would only be sent to TCP is sent there at once, or it would wait twice.

use std::cell::Cell;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use domain::base::Header;
use domain::base::iana::{ExtendedErrorCode, OptRcode, Rcode, Rtype};
use septet_zone::answer::{
    Kind, Leaves, Query, QueryLeaves, Reply, Shows, TCP_REPLY_BYTES, Transport,
};
use septet_zone::proof::{Attestation, Body, OUTAGE_WITHOUT_SERIAL, Reading, Wants};
use septet_zone::trie::Key;
use septet_zone::{Fact, SignedSerial};

use crate::{Denials, Fences, Outage, Served, Verdict, View};

/// Enough for any reply to an update.
pub const VERDICT_BYTES: usize = 1232;
/// The text of the mark on an answer that is given in an outage. See also [`OUTAGE_WITHOUT_SERIAL`].
pub const OUTAGE: &str = "outage";
const UNVOUCHED: &str = "this site cannot tell whether its data is current";
const IN_DOUBT: &str = "a change to this answer may have been saved before the outage";

/// What a reply says of its own freshness.
#[derive(Clone, Copy, PartialEq)]
enum Mark<'a> {
    None,
    /// It is written only to see whether it fits.
    Unsent,
    Stale,
    Outage,
    /// An outage that leaves the serial in doubt, and the SOA that a denial gets instead.
    WithoutSerial(Option<&'a SignedSerial>),
}

/// What becomes of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Response {
    /// Send this many bytes of the buffer.
    Reply(usize),
    /// Keep it with its [`Wait`], and try again when that [is over](View::ends).
    Wait,
    /// Get a verdict first.
    Update,
    /// Send nothing.
    Silence,
}

/// How far a query has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    arrived: Duration,
    min_height: u64,
    is_follow_up: bool,
    /// The height that it waits for, once a lease has covered it.
    need: Option<u64>,
    /// It can go on sooner if this is no longer fenced.
    held_by: Option<Hold>,
    /// Only a sealed version can answer it.
    needs_seal: bool,
    /// An outage covers it, but its answer is a denial that [waits](Denials::Wait).
    needs_soa: bool,
}

/// What an answer shows, and is fenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Hold {
    Fact(Fact),
    Serial,
}

impl Wait {
    /// For a query that had arrived by this time.
    pub fn new(arrived: Duration) -> Wait {
        Wait {
            arrived,
            min_height: 0,
            is_follow_up: false,
            need: None,
            held_by: None,
            needs_seal: false,
            needs_soa: false,
        }
    }

    /// Whether no lease has covered it yet.
    pub fn lacks_lease(&self) -> bool {
        self.need.is_none()
    }

    /// The height whose seal it waits for, or zero.
    pub(crate) fn awaited_seal(&self) -> u64 {
        self.need.filter(|_| self.needs_seal).unwrap_or(0)
    }

    /// The height that the query itself asked for.
    pub(crate) fn min_height(&self) -> u64 {
        self.min_height
    }
}

impl View {
    /// Decides `message`, which arrived before this view was loaded. A reply is written to
    /// `buffer`, which has at least 512 bytes.
    #[inline]
    pub fn respond(
        &self,
        message: &[u8],
        transport: Transport,
        wait: &mut Wait,
        now: Duration,
        buffer: &mut [u8],
    ) -> Response {
        let Some(query) = &Query::parse(message) else { return Response::Silence };
        self.decide(&mut Out::new(query, transport, buffer), wait, now)
    }

    #[inline]
    pub(crate) fn decide(&self, out: &mut Out, wait: &mut Wait, now: Duration) -> Response {
        let is_new = now == wait.arrived;
        out.newest_seal_s = self.newest_seal_s;
        match out.query.kind() {
            Kind::Update => Response::Update,
            Kind::Error(rcode) => {
                let reason = (ExtendedErrorCode::NOT_SUPPORTED, "");
                Response::Reply(out.fail(rcode, (rcode == OptRcode::NOTIMP).then_some(reason)))
            }
            Kind::Question => match self.fresh(out, wait) {
                Some(length) => Response::Reply(length),
                None if self.gives_up(wait, now) && !self.holds_for_soa(out, wait, now) => {
                    Response::Reply(self.unvouched(out, wait.arrived))
                }
                None if is_new && self.overflows(out) => Response::Reply(out.truncated()),
                None => Response::Wait,
            },
        }
    }

    /// Steps 1 and 3 for a request that reads the whole zone. Gives a sealed version that has all that
    /// was saved before the request arrived, or none if the request is to be refused.
    pub(crate) fn whole_zone(&self, wait: &mut Wait, now: Duration) -> Poll<Option<&Arc<Served>>> {
        wait.needs_seal = true;
        wait.need = wait.need.into_iter().chain(self.needed_by(wait.arrived)).min();
        match self.exposed.as_ref().filter(|it| wait.need.is_some_and(|need| it.height() >= need)) {
            _ if self.cut_off => Poll::Ready(None),
            None if !self.gives_up(wait, now) => Poll::Pending,
            fresh => Poll::Ready(fresh),
        }
    }

    /// False if [`View::respond`] would leave this wait as it is. It costs far less.
    #[inline]
    pub fn ends(&self, wait: &Wait, now: Duration) -> bool {
        self.moves_on(wait) || self.gives_up(wait, now)
    }

    /// The height that `wait` needs, if this view can tell.
    #[inline]
    fn needed_for(&self, wait: &Wait) -> Option<u64> {
        let is_covered = wait.is_follow_up && !self.cut_off;
        let needed = if is_covered { Some(0) } else { self.needed_by(wait.arrived) };
        needed.map(|it| it.max(wait.min_height))
    }

    /// Rule: only a view whose lease covers the query can lower its need, or end a hold.
    #[inline]
    fn moves_on(&self, wait: &Wait) -> bool {
        let needed = self.needed_for(wait);
        let Some(need) = wait.need else { return needed.is_some() };
        let Some((served, fences)) = self.source(wait) else { return false };
        let is_free = || match &wait.held_by {
            Some(Hold::Fact(fact)) => !fences.contains(fact),
            Some(Hold::Serial) => !fences.contains_serial(),
            None => false,
        };
        served.height() >= need || needed.is_some_and(|needed| needed < need || is_free())
    }

    /// Whether a denial that has come this far would have to wait for the serial.
    #[inline]
    pub(crate) fn holds_denial(&self, wait: &Wait) -> bool {
        let is_fenced = |(served, fences): (&Served, &Fences)| {
            served.height() < self.fenced && fences.contains_serial()
        };
        wait.lacks_lease() && self.source(wait).is_some_and(is_fenced)
    }

    /// Whether a query that had `arrived` by then has no lease or pledge left to wait for.
    #[inline]
    pub(crate) fn decides(&self, arrived: Duration) -> bool {
        self.ends(&Wait::new(arrived), arrived)
    }

    /// The length of the reply to a query that gave [`Response::Wait`] and cannot wait.
    pub fn fall_back(
        &self,
        message: &[u8],
        transport: Transport,
        now: Duration,
        buffer: &mut [u8],
    ) -> usize {
        let query = &Query::parse(message).expect("it was parsed when it came");
        self.unvouched(&mut Out::new(query, transport, buffer), now)
    }

    /// Whether the answer may be too long for UDP. That tells nothing of the zone.
    fn overflows(&self, out: &mut Out) -> bool {
        if out.transport != Transport::Udp {
            return false;
        }
        // A proof that fits now may not fit after the wait: its paths change with any update.
        let wants_proof = out.query.ask().is_some_and(|ask| ask.wants != Wants::Digest);
        if let Some(exposed) = self.exposed.as_deref().filter(|_| !(wants_proof || out.is_tried)) {
            out.answer(exposed, None, Mark::Unsent);
        }
        wants_proof || (out.is_tried && Header::for_message_slice(out.buffer).tc())
    }

    fn gives_up(&self, wait: &Wait, now: Duration) -> bool {
        let has_hope = || self.awaits_pledges || (self.awaits_grants && wait.lacks_lease());
        let is_decided = || match self.outage_at(wait.arrived) {
            Some(outage) => !(wait.needs_soa && outage.holds_denials()),
            None => !has_hope(),
        };
        (self.cut_off && is_decided()) || now.saturating_sub(wait.arrived) >= self.wait_limit
    }

    /// Whether the query turns out to be a denial that has time left to wait for its SOA.
    #[cold]
    fn holds_for_soa(&self, out: &mut Out, wait: &mut Wait, now: Duration) -> bool {
        let outage = self.outage_at(wait.arrived).filter(|outage| outage.holds_denials());
        // A guard has an SOA of its own.
        if let Some(outage) = outage.filter(|_| !wait.needs_soa && out.query.ask().is_none()) {
            wait.needs_soa = out.answer(&outage.version, None, Mark::None).shows == Shows::Denial;
        }
        !self.gives_up(wait, now)
    }

    fn outage_at(&self, arrived: Duration) -> Option<&Outage> {
        self.outage.as_ref().filter(|outage| arrived <= outage.until)
    }

    /// The newest version that can answer a query, and what is fenced above it.
    #[inline]
    fn source(&self, wait: &Wait) -> Option<(&Served, &Fences)> {
        match &self.unsealed {
            Some(unsealed) if !wait.needs_seal => Some((&unsealed.served, &unsealed.fences)),
            _ => Some((self.exposed.as_deref()?, &self.fences)),
        }
    }

    #[inline]
    fn fresh(&self, out: &mut Out, wait: &mut Wait) -> Option<usize> {
        let before = *wait;
        if wait.need.is_none() {
            wait.min_height = out.query.ask().map_or(0, |ask| ask.min_height);
            wait.is_follow_up = out.query.is_follow_up();
            wait.needs_seal |= out.query.ask().is_some();
        } else if !self.moves_on(wait) {
            return None;
        }
        let needed = self.needed_for(wait);
        let need = wait.need.into_iter().chain(needed).min()?;
        (wait.need, wait.held_by) = (Some(need), None);
        let (served, fences) = self.source(wait).filter(|it| it.0.height() >= wait.min_height)?;
        let fences = (served.height() < need).then_some(fences);
        let answer = out.answer(served, fences, Mark::None);
        let serial = fences.is_some_and(Fences::contains_serial).then_some(Hold::Serial);
        let fact = answer.fenced.map(Hold::Fact);
        wait.held_by = match answer.shows {
            Shows::Leaves => fact,
            Shows::Denial => serial.or(fact),
            Shows::Version if is_plain_soa(out.query) => serial.or(fact),
            Shows::Version if !wait.needs_seal => {
                *wait = Wait { needs_seal: true, ..before };
                return self.fresh_from_sealed(out, wait);
            }
            Shows::Version => return fences.is_none().then_some(answer.length),
        };
        wait.held_by.is_none().then_some(answer.length)
    }

    #[cold]
    fn fresh_from_sealed(&self, out: &mut Out, wait: &mut Wait) -> Option<usize> {
        self.fresh(out, wait)
    }

    /// Rule: no stock resolver reads the mark, so it is never all that stands between a client and
    /// an answer that lacks a saved update.
    #[cold]
    pub(crate) fn unvouched(&self, out: &mut Out, arrived: Duration) -> usize {
        out.newest_seal_s = self.newest_seal_s;
        let outage = self.outage_at(arrived);
        if let Some(Outage { version, doubts, is_serial_sure, denials, .. }) = outage {
            let (mark, may_show) = match denials {
                _ if *is_serial_sure => (Mark::Outage, Shows::Version),
                Denials::WithOlderSoa(soa) => (Mark::WithoutSerial(Some(soa)), Shows::Denial),
                Denials::Wait { then_refuse: true } if out.query.ask().is_none() => {
                    (Mark::WithoutSerial(None), Shows::Leaves)
                }
                _ => (Mark::WithoutSerial(None), Shows::Denial),
            };
            let answer = out.answer(version, Some(doubts), mark);
            if answer.fenced.is_none() && answer.shows <= may_show {
                return answer.length;
            }
        }
        let has_expired = |it: &Served| {
            self.newest_seal_s
                .is_some_and(|now_s| it.snapshot.seal().claim.validity.has_expired_by(now_s))
        };
        match self.fallback.as_ref().filter(|it| !has_expired(it)) {
            Some(fallback) if out.query.ask().is_some() && !self.is_catching_up => {
                out.answer(fallback, None, Mark::Stale).length
            }
            _ => {
                let reason = if outage.is_some() { IN_DOUBT } else { UNVOUCHED };
                out.fail(OptRcode::SERVFAIL, Some((ExtendedErrorCode::NOT_READY, reason)))
            }
        }
    }
}

/// Whether the answer tells no more of its version than a denial does.
fn is_plain_soa(query: &Query) -> bool {
    query.qtype() == Rtype::SOA && !query.wants_version() && query.ask().is_none()
}

/// A query, and the place for its reply.
pub(crate) struct Out<'a> {
    pub query: &'a Query<'a>,
    transport: Transport,
    pub buffer: &'a mut [u8],
    /// Encoded EDNS options for any reply.
    pub options: &'a [u8],
    /// See [`Reply::set_first_key`].
    pub first_key: Option<Key>,
    /// The code of a failure that the header has no room for.
    extended_rcode: Option<OptRcode>,
    /// See [`View::newest_seal_s`].
    newest_seal_s: Option<u32>,
    /// The buffer holds an answer.
    is_tried: bool,
}

/// A reply that has been written, and may yet be held back.
struct Answer {
    length: usize,
    /// One of the facts that it has read, if any is fenced.
    fenced: Option<Fact>,
    shows: Shows,
}

impl<'a> Out<'a> {
    #[inline]
    pub fn new(query: &'a Query<'a>, transport: Transport, buffer: &'a mut [u8]) -> Self {
        Out {
            query,
            transport,
            buffer,
            options: &[],
            first_key: None,
            extended_rcode: None,
            newest_seal_s: None,
            is_tried: false,
        }
    }

    /// The code of the reply that has been written.
    #[inline]
    pub fn rcode(&self) -> OptRcode {
        self.extended_rcode.unwrap_or(OptRcode::masked_from_int((self.buffer[3] & 0xf).into()))
    }

    /// Writes a reply that says only to ask again over TCP.
    pub fn truncated(&mut self) -> usize {
        let mut reply = self.reply(Mark::None);
        reply.truncate();
        reply.finish()
    }

    /// The same with the code in a header's fourth octet: NOERROR to an update would mean "saved".
    pub fn truncated_with(&mut self, octet: u8) -> usize {
        let length = self.truncated();
        self.buffer[3] |= octet & 0xf;
        length
    }

    /// See [`Reply::answer_in_chaos`].
    #[cold]
    pub fn chaos(&mut self, text: &[u8]) -> usize {
        let mut reply = self.reply(Mark::None);
        reply.answer_in_chaos(text);
        reply.finish()
    }

    /// Writes a reply that was made elsewhere, if the client takes that much.
    pub fn copy(&mut self, reply: &[u8]) -> usize {
        if reply.len() > self.reply(Mark::None).limit_bytes() {
            return self.truncated_with(reply[3]);
        }
        self.buffer[..reply.len()].copy_from_slice(reply);
        reply.len()
    }

    #[inline]
    fn answer(&mut self, from: &Served, fences: Option<&Fences>, mark: Mark) -> Answer {
        self.is_tried = true;
        if let Some(ask) = self.query.ask() {
            return self.evidence(from, ask.wants, fences, mark);
        }
        let leaves = Watched { leaves: from.snapshot.leaves(), fences, fenced: Cell::new(None) };
        let mut reply = self.reply(mark);
        if mark == Mark::Unsent
            || (mark == Mark::None && fences.is_some_and(Fences::contains_serial))
        {
            reply.skip_denial();
        }
        from.snapshot.answerer().answer(&leaves, &mut reply);
        let (shows, fenced) = (reply.shows(), leaves.fenced.get());
        Answer { length: reply.finish(), fenced, shows }
    }

    #[inline(never)]
    fn evidence(
        &mut self,
        from: &Served,
        wants: Wants,
        fences: Option<&Fences>,
        mark: Mark,
    ) -> Answer {
        let (snapshot, leaves) = (&from.snapshot, from.snapshot.leaves());
        let reading = Reading::of(&leaves, self.query);
        let Some(reading) = reading.filter(|_| snapshot.seal().claim.whole) else {
            let length = self.fail(OptRcode::SERVFAIL, None);
            return Answer { length, fenced: None, shows: Shows::Leaves };
        };
        let length = match encode(&reading, from, wants) {
            Some(evidence) => {
                let mut reply = self.reply(mark);
                reply.set_evidence(&evidence);
                reply.finish()
            }
            None => {
                let reason = (ExtendedErrorCode::OTHER, "the proof does not fit in a message");
                self.fail(OptRcode::SERVFAIL, Some(reason))
            }
        };
        // A client takes this as our word for the proofs of all later versions.
        let fenced = fences.and_then(|set| {
            let whole = reading.with_all_hosts(&leaves, self.query);
            whole.as_ref().unwrap_or(&reading).facts().iter().copied().find(|it| set.contains(it))
        });
        Answer { length, fenced, shows: reading.shows() }
    }

    #[inline]
    fn reply<'r>(&'r mut self, mark: Mark<'r>) -> Reply<'r> {
        let mut reply = Reply::new(self.query, self.transport, self.buffer);
        reply.set_options(self.options);
        reply.set_first_key(self.first_key);
        reply.set_newest_seal_time(self.newest_seal_s);
        if !matches!(mark, Mark::None | Mark::Unsent) {
            let text = match mark {
                Mark::WithoutSerial(_) if self.query.ask().is_some() => OUTAGE_WITHOUT_SERIAL,
                Mark::Outage | Mark::WithoutSerial(_) => OUTAGE,
                _ => "",
            };
            reply.set_extended_error(ExtendedErrorCode::STALE_ANSWER.to_int(), text);
        }
        if let Mark::WithoutSerial(other_soa) = mark {
            reply.withhold_serial(other_soa);
        }
        reply
    }

    pub fn fail(&mut self, rcode: OptRcode, reason: Option<(ExtendedErrorCode, &str)>) -> usize {
        self.extended_rcode = Some(rcode).filter(|rcode| rcode.is_ext());
        let mut reply = self.reply(Mark::None);
        if let Some((code, text)) = reason {
            reply.set_extended_error(code.to_int(), text);
        }
        reply.fail(rcode);
        reply.finish()
    }
}

/// None if it is too large even for TCP.
fn encode(reading: &Reading, from: &Served, wants: Wants) -> Option<Vec<u8>> {
    // The rest of a reply, with the longest question.
    const ROOM_BYTES: usize = TCP_REPLY_BYTES - 512;
    if reading.size_bytes() > ROOM_BYTES {
        return None;
    }
    let prove = |roster| reading.prove(&from.snapshot, from.books_root, roster).map(Box::new);
    let body = match wants {
        Wants::Proof => Body::Proof(prove(&[])?),
        Wants::ProofAndRoster => Body::Proof(prove(&from.roster)?),
        Wants::ProofAndPauses => Body::ProofAndPauses(prove(&from.roster)?, from.pauses.clone()?),
        Wants::Digest => {
            Body::Digest(Attestation { height: from.height(), digest: reading.digest() })
        }
    };
    Some(body.encode()).filter(|bytes| bytes.len() <= ROOM_BYTES)
}

/// A snapshot's leaves, noting whether the answer depends on a fenced fact.
struct Watched<'a> {
    leaves: QueryLeaves<'a>,
    fences: Option<&'a Fences>,
    fenced: Cell<Option<Fact>>,
}

impl Watched<'_> {
    #[inline]
    fn note(&self, fact: Fact) {
        if self.fences.is_some_and(|fences| fences.contains(&fact)) {
            self.fenced.set(Some(fact));
        }
    }
}

impl Leaves for Watched<'_> {
    #[inline]
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        self.note(Fact::Records(*hash));
        self.leaves.at_or_covering(hash)
    }

    #[inline]
    fn surely_lacks(&self, hash: &Key) -> bool {
        !self.leaves.snapshot.trie().contains(hash)
    }

    fn hash_of_large(&self, hash: &Key) -> Option<septet_zone::trie::Hash> {
        self.leaves.hash_of_large(hash)
    }

    #[inline]
    fn note_nsec3(&self, hash: &Key) {
        self.note(Fact::Nsec3(*hash));
    }
}

/// The reply to a message that gave [`Response::Update`]: its header and zone section
/// (RFC 2136 §3.8).
pub fn to_update<'a>(
    message: &[u8],
    verdict: &Verdict,
    buffer: &'a mut [u8; VERDICT_BYTES],
) -> &'a [u8] {
    let query = Query::parse(message).expect("it was parsed when it came");
    let mut reply = Reply::new(&query, Transport::Udp, buffer);
    let is_refusal = ![Rcode::NOERROR, Rcode::SERVFAIL].contains(&verdict.rcode);
    let is_bad_version = is_refusal && query.has_later_edns();
    reply.fail(if is_bad_version { OptRcode::BADVERS } else { verdict.rcode.into() });
    if let Some((code, text)) = &verdict.reason {
        reply.set_extended_error(*code, text);
    }
    if let Some((code, data)) = &verdict.option {
        reply.add_option(*code, data);
    }
    let length = reply.finish();
    &buffer[..length]
}
