//! What serials promise: one content each, and updates in their order.

use std::collections::HashMap;

use super::answers::{Answer, Fact};
use super::fates::Fates;
use super::windows::Windows;
use super::{Check, Highest, Report};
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
    check_contents(answers, windows.terms.scene, report);
    check_seals(history, answers, windows, report);
    check_linear(answers, report);
    check_prefixes(fates, report);
}

fn check_contents(answers: &[Answer], is_scene: bool, report: &mut Report) {
    let mut first_seen = HashMap::new();
    for answer in answers {
        let subject = match answer.content.fact {
            Fact::Hot(hot, _) => ("hot", hot.into()),
            Fact::Receipt(id, _) => ("receipt", id),
            // A rescue renews the signatures, and so changes the hash, without a new serial.
            Fact::Zone(height, _) if is_scene && answer.content.marked => ("zone", height),
            Fact::Zone(..) => ("zone", 0),
            Fact::Soa | Fact::Seal(..) | Fact::Plain => continue,
            Fact::Key(same) => {
                report.expect(Check::SameKey, same, || answer.to_string());
                continue;
            }
        };
        let Some(serial) = answer.serial() else { continue };
        if let Some(other) = first_seen.insert((subject, serial), answer) {
            let same = match (&other.content.fact, &answer.content.fact) {
                (Fact::Zone(_, one), Fact::Zone(_, another)) => one == another,
                (one, another) => one == another,
            };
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

/// Once an honest replica has shown an update unmarked, saved or not, no other may deny it.
fn check_linear(answers: &[Answer], report: &mut Report) {
    let fresh =
        answers.iter().filter(|it| it.is_fresh() && matches!(it.server, Server::Replica(_)));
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
