//! What serials promise: one content each, updates in their order, and no way back.

use std::collections::HashMap;

use super::answers::{Answer, Fact};
use super::fates::Fates;
use super::windows::Windows;
use super::{Check, Highest, Report, seconds};
use crate::history::{History, Micros, SECOND, Server};

/// A block's time may be 10 s ahead of a voter's clock, and that 10 s ahead of the recorder's.
const SEAL_AHEAD_MAX: Micros = 20 * SECOND;

pub fn check(
    history: &History,
    fates: &Fates,
    answers: &[Answer],
    windows: &Windows,
    report: &mut Report,
) {
    check_contents(answers, report);
    check_seals(history, answers, windows, report);
    check_linear(answers, report);
    check_prefixes(fates, report);
    check_freshness(fates, answers, report);
    check_rising(Check::MatchingSerials, &matching(answers, history.header.quorum()), report);
    for &guard in history.header.servers.iter().filter(|it| matches!(it, Server::Guard(_))) {
        let given = answers.iter().filter(|answer| answer.server == guard && answer.is_fresh());
        let accepted: Vec<_> =
            given.filter_map(|it| Some((it.round.sent_us, it.received_us, it.serial()?))).collect();
        report.expect(Check::Evidence, !accepted.is_empty(), || format!("{guard} gave no serial"));
        check_rising(Check::GuardSerials, &accepted, report);
    }
}

fn check_contents(answers: &[Answer], report: &mut Report) {
    let mut first_seen = HashMap::new();
    for answer in answers {
        let subject = match answer.content.fact {
            Fact::Hot(hot, _) => ("hot", hot.into()),
            Fact::Receipt(id, _) => ("receipt", id),
            Fact::Zone(_) => ("zone", 0),
            Fact::Soa | Fact::Seal(..) => continue,
            Fact::Key(same) => {
                report.expect(Check::SameKey, same, || answer.to_string());
                continue;
            }
        };
        let Some(serial) = answer.serial() else { continue };
        if let Some(other) = first_seen.insert((subject, serial), answer) {
            let same = other.content.fact == answer.content.fact;
            report.expect(Check::OneContent, same, || format!("{other}; but {answer}"));
        }
    }
}

/// One root and one serial at each height, and no lower serial or time at a greater height.
/// Around a step of more than f sites' dates, a time may fall, or be ahead, by as much as the step.
fn check_seals(history: &History, answers: &[Answer], windows: &Windows, report: &mut Report) {
    let seals = answers.iter().filter_map(|answer| match &answer.content.fact {
        Fact::Seal(height, ms, root) => Some(((*height, answer.serial(), *ms, root), answer)),
        _ => None,
    });
    let mut seals: Vec<_> = seals.collect();
    seals.sort_by_key(|(seal, _)| *seal);
    for ((low, first), (high, second)) in seals.iter().zip(seals.iter().skip(1)) {
        let agree = if low.0 == high.0 { low == high } else { low.1 <= high.1 };
        report.expect(Check::OneContent, agree, || format!("{first}; but {second}"));
        let steps_s = windows.date_steps_s(first.received_us, second.received_us);
        let fall_ms = steps_s.map(|step_s| step_s.abs() * 1000 + SEAL_AHEAD_MAX / 1000).max();
        let rises = low.2 - fall_ms.unwrap_or(0) <= high.2;
        report.expect(Check::SealTimes, rises, || format!("{first}; but {second}"));
    }
    for ((_, _, time_ms, _), answer) in seals {
        let latest_ms = (history.header.unix_us + answer.received_us + SEAL_AHEAD_MAX) / 1000;
        let step_s = windows.date_steps_s(answer.received_us, answer.received_us).fold(0, i64::max);
        report
            .expect(Check::SealTimes, time_ms <= latest_ms + step_s * 1000, || answer.to_string());
    }
}

/// Two hostile sites could match any one honest answer, so P3 must hold for each of those alone.
/// And an update that one has shown, saved or not, no other may deny afterwards.
fn check_linear(answers: &[Answer], report: &mut Report) {
    let fresh =
        answers.iter().filter(|it| it.is_fresh() && matches!(it.server, Server::Replica(_)));
    let timed = |it: &Answer| Some((it.round.sent_us, it.received_us, it.serial()?));
    check_rising(Check::Linear, &fresh.clone().filter_map(timed).collect::<Vec<_>>(), report);

    let mut first_shown = HashMap::<u64, &Answer>::new();
    for answer in fresh {
        match answer.content.fact {
            Fact::Receipt(id, true) | Fact::Hot(_, Some(id)) => {
                let first = first_shown.entry(id).or_insert(answer);
                *first = std::cmp::min_by_key(*first, answer, |it| it.received_us);
            }
            Fact::Receipt(id, false) => {
                let shown = first_shown.get(&id).filter(|it| it.received_us < answer.round.sent_us);
                report.expect(Check::Linear, shown.is_none(), || {
                    format!("{}; but {answer}", shown.expect("it was shown"))
                });
            }
            _ => {}
        }
    }
}

/// A version that includes an update includes all that were committed before that one was sent.
fn check_prefixes(fates: &Fates, report: &mut Report) {
    let committed = fates.values().map(|it| (it.committed_us, (it.absent_at, it.update.id)));
    let committed = Highest::of(committed);
    for fate in fates.values().filter(|fate| fate.present_at != u32::MAX) {
        let own = (fate.absent_at, fate.update.id);
        let (absent_at, id) = committed.before(fate.update.sent_us).map_or(own, |it| it.1.max(own));
        report.expect(Check::OneHistory, absent_at < fate.present_at, || {
            format!("serial {} has {fate}, but {absent_at} lacks {}", fate.present_at, fates[&id])
        });
    }
}

/// A fresh answer's serial is above every serial known to lack a saved update.
fn check_freshness(fates: &Fates, answers: &[Answer], report: &mut Report) {
    let saved = Highest::of(fates.values().map(|it| (it.saved_us, (it.absent_at, it.update.id))));
    for answer in answers.iter().filter(|answer| answer.holds_all_saved()) {
        let lacking = saved.before(answer.round.sent_us);
        if let (Some(serial), Some((_, (absent_at, id)))) = (answer.serial(), lacking) {
            report.expect(Check::Fresh, serial > absent_at, || {
                format!("{answer}, but serial {absent_at} still lacks {}", fates[&id])
            });
        }
    }
}

/// Every serial that a client could accept, in whatever order the replies had reached it: when it
/// asked, when it could accept, and the serial. Hostile replicas count like any other.
fn matching(answers: &[Answer], quorum: usize) -> Vec<(Micros, Micros, u32)> {
    let mut accepted = Vec::new();
    for round in answers.chunk_by(|a, b| std::ptr::eq(a.round, b.round)) {
        let voices = round.iter().filter(|it| matches!(it.server, Server::Replica(_)));
        let unmarked = voices.filter(|answer| !answer.content.marked);
        let mut serials: Vec<_> =
            unmarked.filter_map(|it| Some((it.claimed_serial()?, it.received_us))).collect();
        serials.sort_unstable();
        let enough = serials.chunk_by(|a, b| a.0 == b.0).filter_map(|same| same.get(quorum - 1));
        accepted.extend(enough.map(|&(serial, time)| (round[0].round.sent_us, time, serial)));
    }
    accepted
}

fn check_rising(check: Check, accepted: &[(Micros, Micros, u32)], report: &mut Report) {
    let highest = Highest::of(accepted.iter().map(|&(_, received, serial)| (received, serial)));
    for &(sent_us, _, serial) in accepted {
        let Some((then_us, then)) = highest.before(sent_us) else { continue };
        report.expect(check, then <= serial, || {
            let (then_at, now) = (seconds(then_us), seconds(sent_us));
            format!("serial {then} was accepted at {then_at}, and {serial} when asked at {now}")
        });
    }
}
