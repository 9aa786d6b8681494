//! What serials promise: one content each, and updates in their order.

use std::collections::HashMap;

use super::answers::{Answer, Fact};
use super::fates::Fates;
use super::windows::Windows;
use super::{Check, Highest, Report};
use crate::faults::Effect;
use crate::history::{History, Micros, SECOND};

/// A block's time may be 10 s ahead of a voter's clock, and that 10 s ahead of the recorder's.
const SEAL_AHEAD_MAX: Micros = 20 * SECOND;

pub fn check(
    history: &History,
    fates: &Fates,
    answers: &[Answer],
    windows: &Windows,
    report: &mut Report,
) {
    check_contents(answers, windows, report);
    check_zones(answers, windows, report);
    check_seals(history, answers, windows, report);
    check_linear(answers, report);
    check_prefixes(fates, report);
}

fn check_contents(answers: &[Answer], windows: &Windows, report: &mut Report) {
    let mut first_seen = HashMap::new();
    for answer in answers {
        let subject = match answer.content.fact {
            Fact::Hot(hot, _) => ("hot", hot.into()),
            Fact::Receipt(id, _) => ("receipt", id),
            Fact::Staged(number, _) => ("staged", number.into()),
            Fact::Soa | Fact::Seal(..) | Fact::Zone(..) | Fact::Plain => continue,
            Fact::Key(same) => {
                let mut begun = windows.all.iter().filter(|it| it.from_us < answer.received_us);
                let is_retired = begun.any(|it| it.fault.effect == Effect::KeyRetired);
                report.expect(Check::SameKey, same || is_retired, || answer.to_string());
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

/// One hash of the whole zone for each serial, marked or not. A rescue renews the signatures, and so
/// changes the hash, without a new serial. So what may be a renewal is compared only at its own height.
fn check_zones(answers: &[Answer], windows: &Windows, report: &mut Report) {
    let mut last_seen = HashMap::new();
    for answer in answers {
        let Fact::Zone(height, hash) = &answer.content.fact else { continue };
        let may_be_renewed = answer.content.marked
            && windows.at(answer.server, Effect::Renewed, answer.received_us).is_some();
        let zone = (answer.serial(), answer.content.pending);
        let any_height = (!may_be_renewed).then_some(None);
        for height in [Some(height)].into_iter().chain(any_height) {
            if let Some((same, other)) = last_seen.insert((zone, height), (hash, answer)) {
                report.expect(Check::OneContent, same == hash, || format!("{other}; but {answer}"));
            }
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
    let fresh = answers.iter().filter(|it| it.is_fresh() && it.server.site().is_some());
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::faults::Fault;
    use crate::history::{Header, Question, Round, Server};
    use crate::judge::{Terms, answers::Content};

    /// No real history can be falsified in this way, since the hashes are signed.
    #[test]
    fn a_marked_proof_may_have_another_zone_only_if_it_may_be_a_renewal() {
        let (origin, dnskey, tag, servers) = Default::default();
        let header = Header { unix_us: 0, origin, dnskey, other_keys: false, tag, servers };
        let (updates, rounds, lags, replies, own_us) = Default::default();
        let history = History { header, updates, rounds, lags, load_ended_us: 0 };
        let question = Question::Proof;
        let round =
            &Round { question, zone_version: false, audit: false, sent_us: 0, replies, own_us };
        let proof = |site, height, hash: &str, marked| {
            let content = Content {
                fact: Fact::Zone(height, hash.into()),
                marked,
                says_outage: marked,
                signed_serial: Some(5),
                soa_serial: None,
                zone_version: None,
                pending: Some(0),
                nsec3s: Vec::new(),
            };
            let (server, content) = (Server::Replica(site), content.into());
            Answer { round, server, honest: true, current_us: 0, received_us: 1, content }
        };
        let faults = [Fault { from_unix_ms: 0, ..Fault::begin("renew", Effect::Renewed, &[3]) }];
        let terms = Terms { scene: true, ..Terms::default() };
        let is_caught = |site, height, marked| {
            let answers = [proof(1, 10, "one", false), proof(site, height, "another", marked)];
            let mut report = Report::default();
            let windows = Windows::new(&history, &faults, &terms);
            check(&history, &Fates::new(), &answers, &windows, &mut report);
            report.violations(Check::OneContent) > 0
        };
        assert!(!is_caught(3, 11, true));
        assert!(is_caught(2, 11, true) && is_caught(3, 10, true) && is_caught(3, 11, false));
    }
}
