//! P5, and the other promises of time.

use std::collections::HashMap;

use super::answers::Answer;
use super::chain::Chain;
use super::fates::Fates;
use super::windows::Windows;
use super::{Check, NEVER, Report, seconds};
use crate::dns::SERVFAIL;
use crate::history::{Attempt, History, Micros, Question, Round, SECOND, Server, Update};

pub const OUTCOME_WITHIN: Micros = 2 * SECOND;
/// The documents say "bounded". This is as long as Septet's own client waits for a reply.
const SERVFAIL_WITHIN: Micros = 15 * SECOND;
/// The recorder pauses for half of this before it tries again.
const RETRY_WITHIN: Micros = SECOND;
/// Added to the time that a query may wait, for the way to the server and back.
const ROUND_TRIP: Micros = SECOND / 10;

pub fn check(
    history: &History,
    fates: &Fates,
    answers: &[Answer],
    windows: &Windows,
    report: &mut Report,
) {
    note_lags(history, report);
    check_latency(fates, windows, report);
    check_servfail(history, windows, report);
    check_marks(answers, windows, report);
    let is_timed = |round: &&Round| !round.audit && round.question != Question::Plain;
    let mut rounds: Vec<_> = history.rounds.iter().filter(is_timed).collect();
    rounds.sort_by_key(|round| round.sent_us);
    let nsec3s = answers.iter().flat_map(|answer| &answer.content.nsec3s);
    let chain = Chain::new(&history.header, fates, nsec3s.flat_map(|it| [it.owner, it.next]));
    let (still, changing): (Vec<_>, Vec<_>) = rounds.iter().partition(|it| chain.is_still(it));
    let mut counts = Counts::default();
    for &server in &history.header.servers {
        let given = answers.iter().filter(|answer| answer.server == server);
        let received = given.map(|it| (std::ptr::from_ref(it.round), it.received_us)).collect();
        let service = Service { server, other_keys: history.header.other_keys, received, windows };
        service.check_gaps(&still, true, &mut counts, report);
        service.check_gaps(&changing, false, &mut counts, report);
        service.check_outages(&rounds, &chain, report);
    }
    let (Counts { unanswered, gaps_with_own_time }, gaps) =
        (counts, report.violations(Check::Served));
    report.note(format!("at servers that were up, {unanswered} questions got SERVFAIL or nothing"));
    report
        .note(format!("gaps: {gaps}, or {gaps_with_own_time} if the recorder's own time counted"));
}

/// They excuse nothing, but say where to look first.
pub fn note_lags(history: &History, report: &mut Report) {
    if let Some(worst) = history.lags.iter().max_by_key(|lag| lag.late_us) {
        let (times, late, at) = (history.lags.len(), seconds(worst.late_us), seconds(worst.due_us));
        report.note(format!(
            "the recorder itself was held up {times} times, most for {late} at {at}"
        ));
    }
}

/// An update sent while too few sites are correct has its 2 s once enough of them are.
fn check_latency(fates: &Fates, windows: &Windows, report: &mut Report) {
    let mut latencies = Vec::new();
    for fate in fates.values() {
        let start_us = windows.next_live_us(fate.update.sent_us, OUTCOME_WITHIN);
        if start_us == fate.update.sent_us {
            latencies.push(fate.decided_us().saturating_sub(start_us));
        }
        let in_time = fate.decided_us() <= start_us.saturating_add(OUTCOME_WITHIN);
        report
            .expect(Check::Latency, in_time, || format!("{fate}, live from {}", seconds(start_us)));
        if fate.decided_us() == NEVER && start_us != NEVER {
            report.violate(Check::Final, || format!("{fate} got no outcome in two minutes"));
        }
    }
    latencies.sort_unstable();
    if let Some(last) = latencies.len().checked_sub(1) {
        let [median, p99, most] = [50, 99, 100].map(|it| seconds(latencies[last * it / 100]));
        report.note(format!("with at most f faulty: median {median}, p99 {p99}, most {most}"));
    }
}

fn check_servfail(history: &History, windows: &Windows, report: &mut Report) {
    for update in &history.updates {
        for attempt in &update.attempts {
            let last = end_of_silence(update, attempt);
            let (server, due_us) =
                (Server::Replica(attempt.site), attempt.sent_us + SERVFAIL_WITHIN);
            let (from_us, to_us) = (attempt.sent_us, last.ended_us.min(due_us));
            let overdue = last.ended_us > due_us;
            if (overdue || attempt.rcode.is_some())
                && windows.is_stranded(server, from_us, to_us)
                && windows.is_up(server, from_us, to_us)
            {
                report.expect(Check::Servfail, !overdue, || {
                    let (id, from) = (update.id, seconds(from_us));
                    format!("{server} kept silent on update {id} from {from}")
                });
            }
        }
    }
}

/// A connection that ends without a reply is no reply: the silence goes on through the retries.
fn end_of_silence<'a>(update: &'a Update, first: &'a Attempt) -> &'a Attempt {
    let retry = |&before: &&'a Attempt| {
        let soon = before.ended_us + 1..=before.ended_us + RETRY_WITHIN;
        let follows = |it: &&Attempt| it.site == before.site && soon.contains(&it.sent_us);
        before.rcode.is_none().then(|| update.attempts.iter().find(follows))?
    };
    std::iter::successors(Some(first), retry).last().unwrap_or(first)
}

fn check_marks(answers: &[Answer], windows: &Windows, report: &mut Report) {
    let lease = Micros::from(windows.terms.settings.lease_ms) * 1000;
    for answer in answers.iter().filter(|answer| answer.honest && !answer.round.audit) {
        let (from_us, to_us) = (answer.round.sent_us, answer.received_us);
        if windows.is_calm(from_us, to_us) {
            report.expect(Check::Unmarked, !answer.content.marked, || answer.to_string());
        } else if windows.is_stranded(answer.server, from_us - lease, to_us) {
            report.expect(Check::Marked, answer.content.marked, || answer.to_string());
        }
    }
}

#[derive(Default)]
struct Counts {
    unanswered: u64,
    gaps_with_own_time: u64,
}

struct Service<'a> {
    server: Server,
    other_keys: bool,
    received: HashMap<*const Round, Micros>,
    windows: &'a Windows<'a>,
}

impl Service<'_> {
    fn refusal_us(&self, round: &Round) -> Option<Micros> {
        let refusals = round
            .replies
            .iter()
            .filter(|it| it.message.get(3).is_some_and(|byte| byte & 15 == SERVFAIL));
        refusals.flat_map(|it| &it.from).find(|it| it.0 == self.server).map(|it| it.1)
    }

    /// In an outage each single refusal needs a reason: too few sites in reach, or an answer in doubt.
    fn check_outages(&self, rounds: &[&Round], chain: &Chain, report: &mut Report) {
        let Self { server, windows, .. } = *self;
        for &round in rounds {
            let (from_us, refusal_us) = (round.sent_us, self.refusal_us(round));
            let received_us = self.received.get(&std::ptr::from_ref(round)).copied();
            let Some(to_us) = received_us.or(refusal_us) else { continue };
            if windows.is_outage_at(server, from_us, to_us)
                && windows.is_up(server, from_us, to_us)
                && !windows.may_refuse(server, false, from_us, to_us)
            {
                let is_right = received_us.is_some()
                    || chain.may_change(round, &windows.doubtful_us(from_us, to_us));
                report.expect(Check::ServedInOutage, is_right, || {
                    format!("{server} refused {:?} at {}", round.question, seconds(to_us))
                });
            }
        }
    }

    /// When the server refused, if it may have had the right to. That too must come in time.
    fn excused_refusal_us(&self, round: &Round, still: bool) -> Option<Micros> {
        let received_us = self.refusal_us(round)?;
        let shows_version = round.zone_version
            || matches!(round.question, Question::Soa | Question::Seal | Question::Proof);
        let may_refuse = self.windows.may_refuse(
            self.server,
            !still || shows_version,
            round.sent_us,
            received_us,
        );
        may_refuse.then_some(received_us)
    }

    /// A gap is the wait for one answer, or a run of questions that all got none. An answer about
    /// a changing name may wait as long as the update does, unless updates have stopped.
    /// A replica promises more than that, which is counted apart.
    /// Only from the wait for an answer is the recorder's own time taken off.
    fn check_gaps(&self, rounds: &[&Round], still: bool, counts: &mut Counts, report: &mut Report) {
        let Self { server, windows, .. } = *self;
        let one_wait = Micros::from(windows.terms.settings.query_wait_ms) * 1000 + ROUND_TRIP;
        let mut unanswered_since = None;
        for &round in rounds.iter().filter(|round| round.question.is_for(server, self.other_keys)) {
            let received_us = self.received.get(&std::ptr::from_ref(round)).copied();
            let received_us = received_us.or_else(|| self.excused_refusal_us(round, still));
            let (from_us, to_us) = match received_us {
                Some(received_us) => (round.sent_us, received_us),
                None => (unanswered_since.unwrap_or(round.sent_us), round.sent_us),
            };
            let patient = !still && windows.is_live(from_us, to_us);
            let limit = if patient { OUTCOME_WITHIN } else { one_wait };
            let up = windows.is_up(server, from_us, to_us.max(round.sent_us + limit));
            unanswered_since = (up && received_us.is_none()).then_some(from_us);
            counts.unanswered += u64::from(unanswered_since.is_some());
            if up {
                let own = round.own_us.iter().find(|it| it.0 == server && received_us.is_some());
                let own_us = own.map_or(0, |it| it.1);
                counts.gaps_with_own_time += u64::from(to_us - from_us > limit);
                let story = || {
                    let [from, to, own] = [from_us, to_us, own_us].map(seconds);
                    let what = if received_us.is_some() { "waited" } else { "got no answer" };
                    format!("{server}: {:?} {what} from {from} to {to}, less {own}", round.question)
                };
                let wait_us = to_us - from_us - own_us;
                report.expect(Check::Served, wait_us <= limit, story);
                if patient && received_us.is_some() && server.site().is_some() {
                    report.expect(Check::QueryWait, wait_us <= one_wait, story);
                }
            }
        }
    }
}
