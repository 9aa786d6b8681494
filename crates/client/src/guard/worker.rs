//! One thread's work: from a client's message to the reply.

use super::{
    Core, Excuse, Mode, Sender,
    arrival::Heartbeat,
    ear::Ear,
    gateway::{Room, Verdict},
    hearing::VerifiedReply,
    inquiry::{Finding, QuorumRead},
    line::{Line, Rank, about_apex},
};
use crate::{RollbackDetector, floor::Floor, trust::Vouched};
use domain::base::{
    Header,
    iana::{Class, ExtendedErrorCode, OptRcode, Rtype},
};
use septet_ledger::Site;
use septet_server::{Messages, TRANSFER_PROHIBITED, tsig, uptime};
use septet_zone::{
    Claim,
    answer::{Kind, Query, Reply, Shows, TCP_REPLY_BYTES, Transport, UDP_REPLY_BYTES},
    proof::Proven,
    seal::SEAL_LABEL,
};
use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::{
    sync::{Mutex, Notify, mpsc},
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until},
};

/// After this a query gets a marked answer or SERVFAIL. Hostile sites cannot hold up an honest
/// one's answer for so long, and a resolver is still listening.
const DEADLINE: Duration = Duration::from_millis(1_500);
/// Far sites hold a question for longer. While f+1 may yet vouch, a query has time for so many such
/// waits, which by default is the same as [`DEADLINE`].
const WAITS: u32 = 3;
/// No resolver listens for longer.
const LAST_DEADLINE: Duration = Duration::from_secs(5);
/// More sites are asked after twice the usual round trip and this much.
const HEDGE_SLACK: Duration = Duration::from_millis(5);
const MAX_HEDGE_GAP: Duration = Duration::from_millis(250);
const UNVOUCHED: (ExtendedErrorCode, &str) =
    (ExtendedErrorCode::NO_REACHABLE_AUTHORITY, "too few sites vouch for it");

/// How a query was answered.
#[derive(Clone, Copy)]
pub(super) enum Answered {
    Unmarked,
    Marked,
    Failed,
}

impl Answered {
    /// Every one, with its name in metrics.
    pub const ALL: [(Self, &str); 3] =
        [(Self::Unmarked, "unmarked"), (Self::Marked, "marked"), (Self::Failed, "failed")];
}

pub(super) struct Worker {
    core: Arc<Core>,
    /// Those of sites 1 to n.
    lines: Vec<Line>,
    /// A site may have come into reach.
    probed: Notify,
    /// Held while the floor is flushed, so that many answers wait for one flush.
    flushing: Arc<Mutex<()>>,
    pub heartbeat: Heartbeat,
    answers: [AtomicU64; Answered::ALL.len()],
}

impl Worker {
    pub fn new(core: Arc<Core>, sockets_opened: Duration) -> Self {
        let lines = core.sites.numbers().map(Line::new).collect();
        let (probed, flushing, answers) = Default::default();
        Self { core, lines, probed, flushing, heartbeat: Heartbeat::new(sockets_opened), answers }
    }

    /// Starts the tasks that keep its connections, and its heartbeat.
    pub fn connect(self: &Arc<Self>) {
        let worker = self.clone();
        tokio::spawn(async move { worker.heartbeat.run().await });
        let worker = self.clone();
        tokio::spawn(async move { worker.complete_floor().await });
        for site in self.core.sites.numbers() {
            let worker = self.clone();
            tokio::spawn(async move { worker.line(site).run(&worker.core, &worker.probed).await });
        }
    }

    /// Has the sites vouch for a serial, in case an outage comes before any client has asked for one.
    async fn complete_floor(&self) {
        const PAUSE: Duration = Duration::from_millis(50);
        let (core, message) = (&*self.core, about_apex(&self.core, Rtype::SOA));
        let query = Query::parse(&message).expect("it is a query");
        while !core.passed_soa.is_floor_complete() {
            let have_vouched = |it: Arc<Vouched>| core.sites.exposed_by_enough(1, &it) > 0;
            if !core.trust.newest().is_some_and(have_vouched) {
                sleep(PAUSE).await;
            } else if let Some(finding) =
                self.inquire(&query, core.mode).await.filter(|it| !it.marked)
            {
                self.raise_floor(&finding).await;
                core.passed_soa.complete_floor();
            } else {
                sleep(DEADLINE).await;
            }
        }
    }

    fn line(&self, site: Site) -> &Line {
        &self.lines[usize::from(site) - 1]
    }

    pub async fn has_tried_all(&self) {
        for line in &self.lines {
            let _ = line.tried.subscribe().wait_for(|tried| *tried).await;
        }
    }

    pub fn reaches(&self, site: Site) -> bool {
        let roster = self.core.trust.newest();
        let rank = roster.and_then(|r| self.line(site).rank(&self.core, &r, Instant::now()));
        rank.is_some_and(|rank| !rank.is_silent)
    }

    pub fn answers(&self, kind: Answered) -> u64 {
        self.answers[kind as usize].load(Ordering::Relaxed)
    }

    pub fn claim(&self, message: &[u8]) -> Option<septet_server::Claim> {
        let zone_serial = self.core.passed_soa.serial();
        Some(septet_server::Claim { zone_serial, ..self.core.gateway.claim(message)? })
    }

    pub fn signs_anew(&self, message: &[u8]) -> bool {
        self.core.gateway.signs_anew(message)
    }

    /// The replies to a message that came by TCP, if it asks for the zone and may have it.
    pub async fn transfer(&self, message: &[u8]) -> Option<mpsc::Receiver<Vec<u8>>> {
        let (core, query) = (&*self.core, Query::parse(message)?);
        (self.asks_for_zone(&query) && core.rollbacks.rollback().is_none()).then_some(())?;
        let signed = tsig::check(&core.tsig_key.0, message, &query).ok()??;
        if query.qtype() == Rtype::IXFR
            && let (reply, false) = Box::pin(self.answer_ixfr(message, &query)).await
        {
            let (sender, replies) = mpsc::channel(1);
            sender.try_send(signed.signer.sign_reply(reply, &query, Transport::Tcp)).ok()?;
            return Some(replies);
        }
        Some(self.core.clone().transfer(message, signed))
    }

    /// The SOA alone, or a refusal, and whether the client needs the zone. Over UDP that SOA then tells it
    /// to use TCP (RFC 1995 section 2).
    ///
    /// Rule: in either mode, f+1 sites vouch for this serial. The client would drop a mark.
    /// Between two ticks the serial does not name the zone, so nobody is up to date by that.
    async fn answer_ixfr(&self, message: &[u8], query: &Query<'_>) -> (Vec<u8>, bool) {
        let about_soa = about_apex(&self.core, Rtype::SOA);
        let about_soa = Query::parse(&about_soa).expect("it is a query");
        let finding = self.inquire(&about_soa, Mode::Fresh).await.filter(|it| !it.marked);
        let is_exact = finding.as_ref().is_some_and(|it| it.proof.seal().claim.is_exact());
        let soa = self.reply_from(finding, &about_soa, Transport::Tcp).await;
        match Messages::new(message, &[], None).soa_from(&soa) {
            Some((_, true)) if !is_exact => (truncated(query), true),
            Some((reply, is_up_to_date)) => (reply, !is_up_to_date),
            None => (failure(query, OptRcode::SERVFAIL, Some(UNVOUCHED)), false),
        }
    }

    fn asks_for_zone(&self, query: &Query) -> bool {
        matches!(query.qtype(), Rtype::AXFR | Rtype::IXFR)
            && (query.kind(), query.qclass()) == (Kind::Question, Class::IN)
            && query.name() == self.core.trust.origin.as_slice()
    }

    /// The reply, and until when it must wait at most. None if the right reply is silence. With an `obstacle`, the reply is SERVFAIL with that text.
    pub async fn respond(
        &self,
        message: &[u8],
        from: Sender,
        room: &Room,
        obstacle: Option<&str>,
    ) -> Option<(Vec<u8>, Option<Instant>)> {
        let (transport, mut due_at) = (from.transport(), None);
        let query = &Query::parse(message)?;
        let signed = match tsig::check(&self.core.tsig_key.0, message, query) {
            Ok(signed) => signed.map(Box::new),
            Err(rejected) => return Some((rejected.reply, None)),
        };
        let reply = match query.kind() {
            _ if let Some(text) = obstacle => {
                failure(query, OptRcode::SERVFAIL, Some((ExtendedErrorCode::OTHER, text)))
            }
            _ if self.core.rollbacks.rollback().is_some() => {
                self.answers[Answered::Failed as usize].fetch_add(1, Ordering::Relaxed);
                let reason = (ExtendedErrorCode::OTHER, "the cluster was rolled back");
                failure(query, OptRcode::SERVFAIL, Some(reason))
            }
            _ if signed.is_some() && self.asks_for_zone(query) => match query.qtype() {
                Rtype::IXFR => Box::pin(self.answer_ixfr(message, query)).await.0,
                _ => {
                    let reason = (ExtendedErrorCode::NOT_SUPPORTED, "AXFR needs TCP");
                    failure(query, OptRcode::NOTIMP, Some(reason))
                }
            },
            // Passed on, it would be taken for the guard's own wish for a transfer.
            Kind::Question if matches!(query.qtype(), Rtype::AXFR | Rtype::IXFR) => {
                let reason = (ExtendedErrorCode::PROHIBITED, TRANSFER_PROHIBITED);
                failure(query, OptRcode::REFUSED, Some(reason))
            }
            // Its proof would have no leaf, and so would prove nothing.
            Kind::Question if !self.is_about_zone(query) => {
                failure(query, OptRcode::REFUSED, Some((ExtendedErrorCode::NOT_AUTHORITATIVE, "")))
            }
            Kind::Question => {
                let finding = self.inquire(query, self.core.mode).await;
                self.reply_from(finding, query, transport).await
            }
            Kind::Error(rcode) => failure(query, rcode, None),
            Kind::Update if query.has_later_edns() => failure(query, OptRcode::BADVERS, None),
            Kind::Update => {
                let Verdict { rcode, reason, wait } =
                    Box::pin(self.core.gateway.pass_on(message, signed.as_deref(), from, room))
                        .await;
                due_at = wait.map(|(_, until)| until);
                let reason = reason.as_ref().map(|(code, text)| (*code, &text[..]));
                failure(query, rcode.into(), reason)
            }
        };
        match signed {
            Some(signed) => Some((signed.signer.sign_reply(reply, query, transport), due_at)),
            None => Some((reply, due_at)),
        }
    }

    fn is_about_zone(&self, query: &Query) -> bool {
        let origin = self.core.trust.origin.as_slice();
        match query.qclass() {
            Class::IN | Class::ANY => septet_zone::answer::is_within(query.name(), origin),
            class => class == Class::CH && query.name().strip_prefix(SEAL_LABEL) == Some(origin),
        }
    }

    /// Rule: a new roster is saved before the next answer, so that no restart brings the old keys back.
    async fn save_roster(&self) {
        use std::sync::atomic::Ordering::SeqCst;
        /// A disk that hangs holds the answers up for so long, once for each roster.
        const PATIENCE: Duration = Duration::from_millis(200);
        let count = self.core.rollbacks.new_rosters();
        if self.core.saved_rosters.load(SeqCst) >= count {
            return;
        }
        let (core, flushing) = (self.core.clone(), self.flushing.clone());
        let save = tokio::spawn(async move {
            let _turn = flushing.lock().await;
            if core.saved_rosters.load(SeqCst) < count {
                let saving = core.clone();
                let _reported_later = spawn_blocking(move || saving.rollbacks.save()).await;
                core.saved_rosters.fetch_max(count, SeqCst);
            }
        });
        let _late = tokio::time::timeout(PATIENCE, save).await;
        self.core.saved_rosters.fetch_max(count, SeqCst);
    }

    /// Rule: a serial is on disk before it goes out, unless an honest site has exposed it and every
    /// later answer needs the word of f+1. Then the sites keep it from falling.
    async fn raise_floor(&self, finding: &Finding) {
        let core = &self.core;
        core.rollbacks.exposed_floor.raise(finding.exposed_height);
        core.rollbacks.floor.raise(finding.height);
        self.save_roster().await;
        let trusts_one_site = core.mode != Mode::Fresh || core.serve_stale;
        let is_needed =
            finding.marked || (trusts_one_site && finding.proof.shows() != Shows::Leaves);
        if is_needed {
            self.flush(|it| &it.floor, finding.height).await;
        }
        if finding.marked {
            self.flush(|it| &it.marked_floor, core.rollbacks.marked_floor.height()).await;
        }
    }

    async fn flush(&self, floor: fn(&RollbackDetector) -> &Floor, height: u64) {
        if floor(&self.core.rollbacks).flushed() < height {
            let (core, flushing) = (self.core.clone(), self.flushing.clone());
            // In a task of its own, since nothing polls this one while its client takes no replies.
            let flush = tokio::spawn(async move {
                let _turn = flushing.lock().await;
                if floor(&core.rollbacks).flushed() < height {
                    // The thread that saves the seals reports a failure.
                    let _ = spawn_blocking(move || floor(&core.rollbacks).flush()).await;
                }
            });
            let _ = flush.await;
        }
    }

    async fn reply_from(
        &self,
        finding: Option<Finding>,
        query: &Query<'_>,
        transport: Transport,
    ) -> Vec<u8> {
        let core = &*self.core;
        let kind = match finding {
            Some(Finding { marked: false, .. }) => Answered::Unmarked,
            Some(_) => Answered::Marked,
            None => Answered::Failed,
        };
        self.answers[kind as usize].fetch_add(1, Ordering::Relaxed);
        let Some(mut finding) = finding else {
            return failure(query, OptRcode::SERVFAIL, Some(UNVOUCHED));
        };
        let (now_s, floor) = (self.expiry_time_s(&finding.proof), core.rollbacks.floor.height());
        let other_soa = (finding.withholds_serial && query.edns().is_some())
            .then(|| core.passed_soa.choose(&mut finding, &core.trust, floor, now_s))
            .flatten();
        if finding.marked {
            core.marked.note(query, &finding.proof, finding.serial_height, &core.rollbacks);
        }
        self.raise_floor(&finding).await;
        core.passed_soa.note(&finding, &core.trust);

        let room = if transport == Transport::Udp { UDP_REPLY_BYTES } else { TCP_REPLY_BYTES };
        let mut buffer = vec![0; room];
        let mut reply = Reply::new(query, transport, &mut buffer);
        if finding.marked {
            reply.set_extended_error(ExtendedErrorCode::STALE_ANSWER.to_int(), "");
        }
        if finding.withholds_serial {
            reply.withhold_serial(other_soa.as_ref());
        }
        reply.set_newest_seal_time(Some(now_s));
        finding.proof.answer(&mut reply);
        let length = reply.finish();
        buffer.truncate(length);
        buffer
    }

    /// The time by which the signatures in an answer from `proof` are judged.
    fn expiry_time_s(&self, proof: &Proven) -> u32 {
        let newest = self.core.trust.newest().map(|roster| roster.sealed.seal.claim);
        let newer = newest.filter(|claim| claim.height > proof.seal().claim.height);
        // A guard needs a right clock anyway, and the validator behind it goes by the same.
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let claim = newer.unwrap_or(proof.seal().claim);
        let time_ms = claim.time_ms.max(now.as_millis() as u64);
        Claim { time_ms, ..claim }.time_s()
    }

    fn open_inquiry(&self, query: &Query, mode: Mode, roster: &Vouched) -> QuorumRead<'_> {
        let (core, threshold) = (&*self.core, roster.threshold());
        let asks_for_serial = query.wants_version()
            || query.name().starts_with(SEAL_LABEL)
            || (query.qtype() == Rtype::SOA && query.name() == core.trust.origin.as_slice());
        let (needed, floor) =
            self.new_enough(mode, roster).map_or((threshold, 0), |height| (1, height));
        let floor = floor.max(core.rollbacks.floor.height());
        QuorumRead::new(&core.sites, (needed, threshold), floor, asks_for_serial)
    }

    /// In `nearest` mode, a height that has all but the updates of the last `max_age`, since f+1
    /// sites have vouched for it or a lower one. Without that, a query is treated as in `fresh` mode.
    fn new_enough(&self, mode: Mode, roster: &Vouched) -> Option<u64> {
        let Mode::Nearest(_) = mode else { return None };
        let since = uptime().saturating_sub(self.core.max_age());
        let heights = self.lines.iter().filter_map(|line| line.vouched_height(roster, since));
        let mut heights: Vec<_> = heights.collect();
        heights.sort_unstable();
        heights.get(roster.threshold() - 1).copied()
    }

    /// Tells `inquiry` of the best sites in reach, `most` of them. Says how long to wait before hedging.
    fn admit_sites(&self, inquiry: &mut QuorumRead, roster: &Vouched, most: usize) -> Duration {
        let now = Instant::now();
        let rank = |line: &Line| Some((line.rank(&self.core, roster, now)?, line.site));
        let mut ranks = Vec::<(Rank, Site)>::with_capacity(self.lines.len());
        ranks.extend(self.lines.iter().filter_map(rank));
        ranks.sort_unstable();
        ranks.iter().take(most).for_each(|(rank, site)| inquiry.admit(*site, rank.stint));
        let first = ranks.iter().take(inquiry.needed()).filter(|(rank, _)| !rank.is_silent);
        let slowest = first.map(|(rank, _)| rank.round_trip).max().unwrap_or_default();
        (2 * slowest + HEDGE_SLACK).min(DEADLINE / 2)
    }

    /// How many sites may yet vouch for an answer, and whether any of those is still to come back.
    fn hopes(&self, inquiry: &QuorumRead, roster: &Vouched) -> (usize, bool) {
        let (now, mut hopeful, mut is_any_away) = (Instant::now(), 0, false);
        for line in &self.lines {
            let rank = line.rank(&self.core, roster, now);
            let may_return = rank.is_none() && line.may_return(now);
            let stint = rank.filter(|rank| !rank.is_silent).map(|rank| rank.stint);
            hopeful += usize::from(inquiry.may_vouch(line.site, stint, may_return));
            is_any_away |= may_return;
        }
        (hopeful, is_any_away)
    }

    /// The marked answer, if there is one and no better is to be had.
    fn settle_for_less(
        &self,
        inquiry: &mut QuorumRead,
        roster: &Vouched,
        is_hedged: bool,
    ) -> Option<Finding> {
        let (hopeful, is_any_away) = self.hopes(inquiry, roster);
        let (is_hopeless, serve_stale) = (hopeful < roster.threshold(), self.core.serve_stale);
        if is_hopeless && let Some(finding) = inquiry.in_outage(roster) {
            return Some(finding);
        }
        let has_heard_all = inquiry.awaited().next().is_none() && (is_hopeless || !is_any_away);
        let is_last_resort = serve_stale && is_hedged && hopeful < inquiry.needed();
        (has_heard_all || is_last_resort).then(|| inquiry.fall_back(roster, serve_stale))?
    }

    /// The sites end all connections with each key period, and can lack a lease for a moment. So a
    /// query that lacks an answer waits until its deadline, and is put to each site again that comes
    /// back meanwhile.
    async fn inquire(&self, query: &Query<'_>, mode: Mode) -> Option<Finding> {
        let (core, began, roster) = (&*self.core, Instant::now(), self.core.trust.newest()?);
        let mut inquiry = self.open_inquiry(query, mode, &roster);
        // While every reply is fresh, it needs no other sites than the first.
        let (needed, mut is_all_fresh, mut knows_all) = (inquiry.needed(), true, false);
        let mut hedge_gap = self.admit_sites(&mut inquiry, &roster, needed);
        let ear = Ear::new();
        let (mut hedge_at, mut laggards) = (began + hedge_gap, None::<Vec<Site>>);
        let (mut deadline, mut is_hedged, mut has_asked) = (began + DEADLINE, false, false);
        let last_deadline = began + (WAITS * core.query_wait).min(LAST_DEADLINE);
        let mut alarm = std::pin::pin!(sleep_until(hedge_at.min(deadline)));
        loop {
            let roster = core.trust.newest()?;
            if let Some(finding) = inquiry.fresh(&roster) {
                laggards.into_iter().flatten().for_each(|site| self.demote(site));
                return Some(finding);
            }
            // Whoever has come into reach is asked before anything less is settled for.
            let needs_others = !knows_all && (!is_all_fresh || inquiry.has_been_refused());
            let is_short =
                has_asked && (inquiry.lacks_sites() || inquiry.awaited().next().is_none());
            if needs_others || is_hedged || is_short {
                self.admit_sites(&mut inquiry, &roster, usize::MAX);
                knows_all = true;
            }
            has_asked = true;
            while let Some((site, question)) = inquiry.next_ask() {
                if !self.line(site).ask(core, question, query, &ear) {
                    inquiry.hear(site, Default::default(), None);
                    self.admit_sites(&mut inquiry, &roster, usize::MAX);
                }
            }
            let is_idle = inquiry.awaited().next().is_none();
            if is_idle && inquiry.has_unasked() {
                // A site has taken back a claim, or its key has left the roster.
                inquiry.hedge();
                continue;
            }
            if is_hedged && Instant::now() >= deadline {
                if deadline >= last_deadline || self.hopes(&inquiry, &roster).0 < roster.threshold()
                {
                    let finding = inquiry.in_outage(&roster);
                    return finding.or_else(|| inquiry.fall_back(&roster, core.serve_stale));
                }
                deadline = last_deadline.min(Instant::now() + MAX_HEDGE_GAP);
            }
            if (is_idle || is_hedged || inquiry.has_been_refused())
                && let Some(finding) = self.settle_for_less(&mut inquiry, &roster, is_hedged)
            {
                return Some(finding);
            }
            if alarm.deadline() != hedge_at.min(deadline) {
                alarm.as_mut().reset(hedge_at.min(deadline));
            }
            tokio::select! {
                biased;
                first = ear.listen() => for heard in iter::once(first).chain(iter::from_fn(|| ear.take())) {
                    let reply = core.hear(&heard, query);
                    is_all_fresh &= reply.as_ref().is_some_and(VerifiedReply::is_fresh);
                    inquiry.hear(heard.site, heard.voting_key, reply);
                    laggards.iter_mut().for_each(|sites| sites.retain(|&site| site != heard.site));
                },
                () = &mut alarm => {
                    laggards.get_or_insert_with(|| inquiry.awaited().collect());
                    inquiry.hedge();
                    (is_hedged, hedge_gap) = (true, (2 * hedge_gap).min(MAX_HEDGE_GAP));
                    hedge_at = Instant::now() + hedge_gap;
                }
                () = self.probed.notified(), if is_idle || is_hedged || inquiry.lacks_sites() => {}
            }
        }
    }

    fn demote(&self, site: Site) {
        self.line(site).was_overtaken();
        self.core.sites.excuse(site, Excuse::Slow);
    }
}

/// A reply that sends the client to TCP (RFC 2181 section 9).
fn truncated(query: &Query) -> Vec<u8> {
    let mut reply = failure(query, OptRcode::NOERROR, None);
    Header::for_message_slice_mut(&mut reply).set_tc(true);
    reply
}

/// A reply with no records. It fits any transport.
pub(super) fn failure(
    query: &Query,
    rcode: OptRcode,
    reason: Option<(ExtendedErrorCode, &str)>,
) -> Vec<u8> {
    let mut buffer = [0; 512];
    let mut reply = Reply::new(query, Transport::Udp, &mut buffer);
    reply.fail(rcode);
    if let Some((code, text)) = reason {
        reply.set_extended_error(code.to_int(), text);
    }
    let length = reply.finish();
    buffer[..length].to_vec()
}
