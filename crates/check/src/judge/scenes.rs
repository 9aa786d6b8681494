//! What a scene from the runbooks must show beyond safety: that the zone stayed in service, and
//! that the load met each step.

use std::collections::BTreeMap;

use super::answers::{Answer, Fact};
use super::fates::Fates;
use super::windows::Windows;
use super::{Check, NEVER, Report, seconds};
use crate::faults::Effect;
use crate::history::{History, Micros, Question, Server};

pub fn check(
    history: &History,
    fates: &Fates,
    answers: &[Answer],
    windows: &Windows,
    report: &mut Report,
) {
    let is_for_resolvers = |it: &&Answer| it.round.question != Question::Proof && !it.round.audit;
    let answers: Vec<_> = answers.iter().filter(is_for_resolvers).collect();
    super::timing::note_lags(history, report);
    note_steps(fates, &answers, windows, report);
    check_darkness(history, &answers, windows, report);
    require_evidence(history, fates, windows, report);
    for &mirror in history.header.servers.iter().filter(|it| matches!(it, Server::Mirror(..))) {
        let has_answered = answers.iter().any(|it| it.server == mirror);
        report.expect(Check::Evidence, has_answered, || format!("{mirror} never answered"));
    }
}

/// Says who answered between each event and the next.
fn note_steps(fates: &Fates, answers: &[&Answer], windows: &Windows, report: &mut Report) {
    let mut events = Vec::new();
    for window in &windows.all {
        let title = format!("{} {:?}", window.fault.what, window.fault.sites);
        if matches!(window.fault.effect, Effect::Down | Effect::CutOff) {
            events.push((window.to_us, format!("end of: {title}")));
        }
        events.push((window.from_us, title));
    }
    let last_us = answers.last().map_or(0, |it| it.round.sent_us);
    events.retain(|it| it.0 < last_us);
    events.sort();
    let ends = events.iter().skip(1).map(|it| it.0).chain([last_us]);
    for ((from_us, title), to_us) in events.iter().zip(ends) {
        let during = |time: Micros| (*from_us..to_us).contains(&time);
        let (mut given, mut bare, mut mirrored) = (BTreeMap::<u8, u32>::new(), 0, 0);
        for answer in answers.iter().filter(|it| during(it.round.sent_us)) {
            mirrored += u32::from(matches!(answer.server, Server::Mirror(..)));
            let Server::Replica(site) = answer.server else { continue };
            *given.entry(site).or_default() += 1;
            let denies =
                matches!(answer.content.fact, Fact::Receipt(_, false) | Fact::Hot(_, None));
            bare += u32::from(denies && answer.content.soa_serial.is_none());
        }
        let saved = fates.values().filter(|it| during(it.saved_us)).count();
        let from = seconds(*from_us);
        report.note(format!(
            "{from}: {title}: {saved} saved, answers {given:?} and {mirrored} of mirrors, \
             {bare} denials without an SOA"
        ));
    }
}

/// No stretch without any site's answer is longer than the start of an outage.
fn check_darkness(history: &History, answers: &[&Answer], windows: &Windows, report: &mut Report) {
    let of_sites = answers.iter().filter(|it| matches!(it.server, Server::Replica(_)));
    let mut times: Vec<_> = of_sites.map(|it| it.received_us).collect();
    times.push(history.load_ended_us);
    times.sort_unstable();
    let mut longest_us = 0;
    for (&from_us, &to_us) in times.iter().zip(&times[1..]) {
        let excuses = windows.all.iter().filter(|it| it.fault.effect == Effect::Dark);
        let excused = excuses.map(|it| (it.to_us.min(to_us) - it.from_us.max(from_us)).max(0));
        let dark_us = to_us - from_us - excused.sum::<Micros>();
        longest_us = longest_us.max(dark_us);
        report.expect(Check::NotDark, dark_us <= windows.terms.finding_absent_us(), || {
            format!("no site answered from {} to {}", seconds(from_us), seconds(to_us))
        });
    }
    report.note(format!("where some site had to answer, none did for {}", seconds(longest_us)));
}

fn require_evidence(history: &History, fates: &Fates, windows: &Windows, report: &mut Report) {
    let saved = || fates.values().map(|it| it.saved_us).filter(|&time| time != NEVER);
    let starts = || windows.all.iter().map(|it| it.from_us);
    let surrounded = saved().min() < starts().min() && starts().max() < saved().max();
    report.expect(Check::Evidence, surrounded, || {
        "no update was saved before the scene, or none after it".into()
    });
    let is_absence = |effect| matches!(effect, Effect::Down | Effect::CutOff);
    let ended = windows.all.iter().filter(|it| it.to_us < history.load_ended_us);
    for window in ended.filter(|it| is_absence(it.fault.effect)) {
        for &site in &window.fault.sites {
            let after = history.rounds.iter().filter(|it| it.sent_us > window.to_us);
            let mut voices = after.flat_map(|it| &it.replies).flat_map(|it| &it.from);
            report.expect(Check::Evidence, voices.any(|it| it.0 == Server::Replica(site)), || {
                format!("site {site} never replied after {}", seconds(window.to_us))
            });
        }
    }
}
