//! One thread's work: from a client's message to the reply.

use super::{
    Core, Excuse, Mode,
    inquiry::{Finding, Inquiry},
    line::{Line, Rank},
};
use domain::base::iana::{ExtendedErrorCode, OptRcode, Rtype};
use septet_ledger::Site;
use septet_server::TRANSFER_PROHIBITED;
use septet_zone::{
    answer::{Kind, Query, Reply, TCP_REPLY_BYTES, Transport, UDP_REPLY_BYTES},
    seal::SEAL_LABEL,
};
use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout_at},
};

/// After this a query gets what there is, marked. Hostile sites cannot hold up an honest one's
/// answer for so long, and a resolver is still listening.
const DEADLINE: Duration = Duration::from_millis(1_500);
/// More sites are asked after twice the usual round trip and this much.
const HEDGE_SLACK: Duration = Duration::from_millis(5);
const MAX_HEDGE_GAP: Duration = Duration::from_millis(250);
/// The time that connections under new keys may take: three round trips, to sites far away.
const REKEYING: Duration = Duration::from_secs(1);
const MIN_REKEYING_PAUSE: Duration = Duration::from_millis(2);
const MAX_REKEYING_PAUSE: Duration = Duration::from_millis(25);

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
    answers: [AtomicU64; Answered::ALL.len()],
}

impl Worker {
    pub fn new(core: Arc<Core>) -> Self {
        let lines = core.sites.numbers().map(Line::new).collect();
        Self { core, lines, answers: Default::default() }
    }

    /// Starts the tasks that keep its connections.
    pub fn connect(self: &Arc<Self>) {
        for site in self.core.sites.numbers() {
            let worker = self.clone();
            tokio::spawn(async move { worker.line(site).run(&worker.core).await });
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

    /// None if the right reply is silence.
    pub async fn respond(
        &self,
        message: &[u8],
        from: SocketAddr,
        transport: Transport,
    ) -> Option<Vec<u8>> {
        let query = &Query::parse(message)?;
        let signed = match self.core.tsig_key.as_ref().map(|key| key.check(message)) {
            Some(Err(refusal)) => return Some(refusal),
            Some(Ok(signed)) => signed,
            None => None,
        };
        let reply = match query.kind() {
            _ if self.core.rollbacks.rollback().is_some() => {
                self.answers[Answered::Failed as usize].fetch_add(1, Ordering::Relaxed);
                let reason = (ExtendedErrorCode::OTHER, "the cluster was rolled back");
                failure(query, OptRcode::SERVFAIL, Some(reason))
            }
            // Passed on, it would be taken for the guard's own wish for a transfer.
            Kind::Question if matches!(query.qtype(), Rtype::AXFR | Rtype::IXFR) => {
                let reason = (ExtendedErrorCode::PROHIBITED, TRANSFER_PROHIBITED);
                failure(query, OptRcode::REFUSED, Some(reason))
            }
            Kind::Question => self.answer(query, transport, self.inquire(query).await),
            Kind::Error(rcode) => failure(query, rcode, None),
            Kind::Update => {
                let (rcode, reason) =
                    Box::pin(self.core.gateway.pass_on(message, signed.as_deref(), from)).await;
                let reason = reason.as_deref().map(|text| (ExtendedErrorCode::OTHER, text));
                failure(query, rcode.into(), reason)
            }
        };
        match signed {
            Some(signed) => signed.sign(&reply, query, transport),
            None => Some(reply),
        }
    }

    fn answer(&self, query: &Query, transport: Transport, finding: Option<Finding>) -> Vec<u8> {
        // Without EDNS there is no way to mark an answer.
        let finding = finding.filter(|finding| !finding.marked || query.edns().is_some());
        let kind = match finding {
            Some(Finding { marked: false, .. }) => Answered::Unmarked,
            Some(_) => Answered::Marked,
            None => Answered::Failed,
        };
        self.answers[kind as usize].fetch_add(1, Ordering::Relaxed);
        let Some(Finding { proof, marked, height }) = finding else {
            let reason = (ExtendedErrorCode::NO_REACHABLE_AUTHORITY, "too few sites in reach");
            return failure(query, OptRcode::SERVFAIL, Some(reason));
        };
        if self.core.floor.load(Ordering::SeqCst) < height {
            self.core.floor.fetch_max(height, Ordering::SeqCst);
        }
        let room = if transport == Transport::Udp { UDP_REPLY_BYTES } else { TCP_REPLY_BYTES };
        let mut buffer = vec![0; room];
        let mut reply = Reply::new(query, transport, &mut buffer);
        if marked {
            reply.set_extended_error(ExtendedErrorCode::STALE_ANSWER.to_int(), "");
        }
        let newest = self.core.trust.newest().map(|roster| roster.sealed.seal.claim);
        let newer = newest.filter(|claim| claim.height > proof.seal().claim.height);
        reply.set_newest_seal_time(newer.map(|claim| claim.time_s()));
        proof.answer(&mut reply);
        let length = reply.finish();
        buffer.truncate(length);
        buffer
    }

    /// Also says how long to wait before hedging.
    fn open_inquiry(&self, query: &Query, now: Instant) -> Option<(Inquiry<'_>, Duration)> {
        let (core, roster) = (&*self.core, self.core.trust.newest()?);
        let rank = |line: &Line| Some((line.rank(core, &roster, now)?, line.site));
        let mut ranks: Vec<(Rank, Site)> = self.lines.iter().filter_map(rank).collect();
        ranks.sort_unstable();
        let needed = if core.mode == Mode::Fresh { roster.threshold() } else { 1 };
        let first = ranks.iter().take(needed).filter(|(rank, _)| !rank.is_silent);
        let slowest = first.map(|(rank, _)| rank.round_trip).max().unwrap_or_default();
        let asks_for_serial = query.wants_version()
            || query.name().starts_with(SEAL_LABEL)
            || (query.qtype() == Rtype::SOA && query.name() == core.trust.origin.as_slice());
        let (sites, floor) = (ranks.into_iter().map(|r| r.1), core.floor.load(Ordering::SeqCst));
        let inquiry = Inquiry::new(&core.sites, sites, needed, floor, asks_for_serial);
        Some((inquiry, (2 * slowest + HEDGE_SLACK).min(DEADLINE / 2)))
    }

    /// While the sites change their keys, a query that gets no fresh answer is asked again.
    async fn inquire(&self, query: &Query<'_>) -> Option<Finding> {
        let (deadline, mut pause) = (Instant::now() + DEADLINE, MIN_REKEYING_PAUSE);
        loop {
            let finding = self.inquire_once(query, deadline).await;
            let is_fresh = finding.as_ref().is_some_and(|finding| !finding.marked);
            if is_fresh || !self.is_rekeying() || Instant::now() + 2 * pause >= deadline {
                return finding;
            }
            sleep(pause).await;
            pause = (pause * 3 / 2).min(MAX_REKEYING_PAUSE);
        }
    }

    /// Whether a key period has just ended: the roster has new keys, or f+1 sites have hung up.
    fn is_rekeying(&self) -> bool {
        let is_recent = |at: Instant| at.elapsed() < REKEYING;
        let closed = self.lines.iter().filter(|line| line.closed_at().is_some_and(is_recent));
        self.core.trust.newest().is_some_and(|roster| {
            roster.rekeyed_at.map(Instant::from).is_some_and(is_recent)
                || closed.count() >= roster.threshold()
        })
    }

    async fn inquire_once(&self, query: &Query<'_>, deadline: Instant) -> Option<Finding> {
        let began = Instant::now();
        let (mut inquiry, mut hedge_gap) = self.open_inquiry(query, began)?;
        let (ear, mut replies) = mpsc::unbounded_channel();
        let (mut hedge_at, mut laggards) = (began + hedge_gap, None::<Vec<Site>>);
        loop {
            while let Some((site, ask)) = inquiry.next_ask() {
                if !self.line(site).ask(ask, query, &ear, Instant::now()) {
                    inquiry.hear(site, Default::default(), None);
                }
            }
            if inquiry.awaited().next().is_none() {
                if !inquiry.has_unasked() {
                    return self.last_look(inquiry);
                }
                // A site has taken back a claim, or its key has left the roster.
                inquiry.hedge();
                continue;
            }
            match timeout_at(hedge_at.min(deadline), replies.recv()).await {
                Ok(heard) => {
                    let heard = heard.expect("we hold a sender");
                    inquiry.hear(heard.site, heard.voting_key, self.core.hear(&heard, query));
                    laggards.iter_mut().for_each(|sites| sites.retain(|&site| site != heard.site));
                    if let Some(finding) = inquiry.fresh(&*self.core.trust.newest()?) {
                        laggards.into_iter().flatten().for_each(|site| self.demote(site));
                        return Some(finding);
                    }
                }
                Err(_) if Instant::now() >= deadline => return self.last_look(inquiry),
                Err(_) if inquiry.is_hopeless(|s| self.reaches(s)) => return inquiry.fall_back(),
                Err(_) => {
                    laggards.get_or_insert_with(|| inquiry.awaited().collect());
                    inquiry.hedge();
                    hedge_gap = (2 * hedge_gap).min(MAX_HEDGE_GAP);
                    hedge_at = Instant::now() + hedge_gap;
                }
            }
        }
    }

    /// Replies to other queries may since have shown that a version is exposed.
    fn last_look(&self, mut inquiry: Inquiry) -> Option<Finding> {
        inquiry.fresh(&*self.core.trust.newest()?).or_else(|| inquiry.fall_back())
    }

    fn demote(&self, site: Site) {
        self.line(site).was_overtaken();
        self.core.sites.excuse(site, Excuse::Slow);
    }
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
