//! P3: serials do not fall.
//!
//! Every serial that a client can see counts, marked or not: in an SOA answer, a seal, ZONEVERSION
//! or a denial. There is one exception. While more than f sites are absent, a site's marked denial
//! may carry an older SOA, and even then no three sites may agree on one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::answers::Answer;
use super::fates::Fates;
use super::timing::OUTCOME_WITHIN;
use super::windows::Windows;
use super::{Check, Highest, Report};
use crate::history::{History, Micros, Question, Server};

/// A serial that a client could take from one answer, or from several that match.
#[derive(Clone, Copy)]
struct Shown<'a> {
    serial: u32,
    /// It must be no lower than any that was taken before then.
    current_us: Micros,
    may_be_older: bool,
    /// With this answer the client had it.
    answer: &'a Answer<'a>,
}

pub fn check(
    history: &History,
    fates: &Fates,
    answers: &[Answer],
    windows: &Windows,
    report: &mut Report,
) {
    let all = answers.iter().flat_map(|answer| serials_in(answer, windows));
    let (mut of_sites, of_guards): (Vec<_>, Vec<_>) =
        all.partition(|it| it.answer.server.site().is_some());
    let accepted = matching(&of_sites, history.header.quorum());
    check_rising(Check::MatchingSerials, &accepted, report);

    // Two hostile sites could match any one honest answer, so P3 must hold for each of those alone.
    of_sites.retain(|it| it.answer.honest);
    let older = check_rising(Check::SiteSerials, &of_sites, report);
    report
        .note(format!("marked denials with an older SOA, while more than f were absent: {older}"));
    check_freshness(fates, of_sites.iter().chain(&of_guards), windows, report);
    of_sites.retain(|it| it.answer.is_fresh() && it.answer.round.question != Question::Plain);
    check_rising(Check::Linear, &of_sites, report);

    for &guard in history.header.servers.iter().filter(|it| matches!(it, Server::Guard(_))) {
        let own: Vec<_> =
            of_guards.iter().filter(|it| it.answer.server == guard).copied().collect();
        let tested = own.iter().any(|it| it.answer.is_fresh() && it.answer.serial().is_some());
        report.expect(Check::Evidence, tested, || format!("{guard} gave no serial"));
        check_rising(Check::GuardSerials, &own, report);
    }
}

/// A proof that is marked without the text `outage` claims no serial: its site would refuse the SOA
/// to anyone but a guard, and what the guard makes of it is judged.
fn serials_in<'a>(answer: &'a Answer, windows: &Windows) -> impl Iterator<Item = Shown<'a>> {
    let (marked, current_us) = (answer.content.marked, answer.current_us);
    let claimed = match answer.round.question {
        Question::Proof if answer.is_only_for_a_guard() => answer.content.soa_serial,
        _ => answer.claimed_serial(),
    };
    let in_denial = answer.denial_serial().map(|serial| {
        let may_be_older = marked
            && answer.server.site().is_some_and(|site| {
                windows.may_miss_more_than_f(site, answer.round.sent_us, answer.received_us)
            });
        Shown { serial, current_us, may_be_older, answer }
    });
    let claimed = claimed.map(|serial| Shown { serial, current_us, may_be_older: false, answer });
    claimed.into_iter().chain(in_denial)
}

/// Every serial that a matching client could accept, in whatever order the replies had reached it.
/// Hostile replicas count like any other. A site and its mirrors are one voice.
/// Nothing excuses a fall, not even at sites that a rescue has left over.
fn matching<'a>(shown: &[Shown<'a>], quorum: usize) -> Vec<Shown<'a>> {
    let mut accepted = Vec::new();
    for round in shown.chunk_by(|a, b| std::ptr::eq(a.answer.round, b.answer.round)) {
        let mut voices = BTreeMap::<u32, BTreeMap<Option<u8>, &Answer>>::new();
        for it in round {
            let first = voices.entry(it.serial).or_default().entry(it.answer.server.site());
            let first = first.or_insert(it.answer);
            *first = std::cmp::min_by_key(*first, it.answer, |it| it.received_us);
        }
        for (serial, same) in voices.into_iter().filter(|(_, same)| same.len() >= quorum) {
            let mut same: Vec<_> = same.into_values().collect();
            same.sort_by_key(|it| it.received_us);
            let (answer, current_us) = (same[quorum - 1], same[0].round.sent_us);
            accepted.push(Shown { serial, current_us, may_be_older: false, answer });
        }
    }
    accepted
}

/// Returns how many fell that were allowed to.
fn check_rising(check: Check, shown: &[Shown], report: &mut Report) -> usize {
    let taken = shown.iter().enumerate();
    // Of equal serials the first is kept, so that the report names it.
    let highest =
        Highest::of(taken.map(|(at, it)| (it.answer.received_us, (it.serial, Reverse(at)))));
    let mut excused = 0;
    for it in shown {
        let Some((_, (then, Reverse(at)))) = highest.before(it.current_us) else { continue };
        excused += usize::from(it.serial < then && it.may_be_older);
        report.expect(check, then <= it.serial || it.may_be_older, || {
            format!("{then} fell to {}: {}; but {}", it.serial, shown[at].answer, it.answer)
        });
    }
    excused
}

/// A serial is above every serial that is known to lack a saved update. One that ticks has a period
/// for that, unless the answer says that the zone has not changed since the tick.
fn check_freshness<'a>(
    fates: &Fates,
    shown: impl Iterator<Item = &'a Shown<'a>>,
    windows: &Windows,
    report: &mut Report,
) {
    let saved = Highest::of(fates.values().map(|it| (it.saved_us, (it.absent_at, it.update.id))));
    for it in shown.filter(|it| it.answer.holds_all_saved() && !it.may_be_older) {
        let content = &it.answer.content;
        let is_exact = content.zone_version.is_some() || content.pending == Some(0);
        let (check, due_us) = match windows.terms.settings.serial_period_ms.filter(|_| !is_exact) {
            None => (Check::Fresh, it.current_us),
            Some(ms) => (Check::Ticks, it.current_us - Micros::from(ms) * 1000 - OUTCOME_WITHIN),
        };
        let applies = check == Check::Fresh || windows.is_live(due_us, it.current_us);
        let Some((_, (absent_at, id))) = saved.before(due_us).filter(|_| applies) else { continue };
        report.expect(check, it.serial > absent_at, || {
            format!("{}, but serial {absent_at} still lacks {}", it.answer, fates[&id])
        });
    }
}
