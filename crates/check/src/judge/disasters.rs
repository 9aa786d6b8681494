//! What is promised after a disaster, beyond safety: updates are saved again within 10 s.

use std::collections::BTreeMap;

use super::answers::{Answer, Fact};
use super::fates::Fates;
use super::windows::{RESUME_WITHIN, Window, Windows};
use super::{Check, NEVER, Report, seconds};
use crate::cluster::tolerated;
use crate::faults::Effect;
use crate::history::{History, Micros, SECOND, Server};

pub fn check(
    history: &History,
    fates: &Fates,
    answers: &[Answer],
    windows: &Windows,
    report: &mut Report,
) {
    let most = tolerated(history.header.sites().count());
    for window in windows.all.iter().filter(|window| window.fault.disaster) {
        let title = format!("{} {:?}", window.fault.what, window.fault.sites);
        let is_hidden = matches!(window.fault.effect, Effect::DiskFailing | Effect::WrongDate);
        if is_hidden && window.fault.sites.len() > most {
            let felt = took_hold(history, fates, answers, window);
            report.expect(Check::Evidence, felt, || format!("no client felt {title}"));
        }

        // Faults that overlap the 10 s leave fewer sites sound. If too few, the last of them is judged.
        let overlaps = |it: &&Window| {
            let lasts = it.from_us < window.to_us + RESUME_WITHIN && window.to_us < it.to_us;
            lasts && it.fault.effect != Effect::None
        };
        let faulty: Vec<_> =
            windows.all.iter().filter(overlaps).flat_map(|it| &it.fault.sites).collect();
        let sound: Vec<_> = history.header.sites().filter(|site| !faulty.contains(&site)).collect();
        let needed = history.header.sites().count() - most;
        if sound.len() < needed {
            continue;
        }
        let start_us = match window.fault.effect {
            Effect::WrongDate => window.to_us,
            _ => loaded_us(answers, &sound, needed, window.to_us),
        };
        // A late acknowledgment of an update that was committed earlier does not count.
        let later = fates.values().filter(|fate| fate.update.sent_us >= window.to_us);
        let saved_us = later.map(|fate| fate.saved_us).min().unwrap_or(NEVER);
        let [ended, start, saved] = [window.to_us, start_us, saved_us].map(seconds);
        let story = format!("{title}: ended {ended}, loaded {start}, a new update saved {saved}");
        let in_time = saved_us != NEVER && saved_us <= start_us.saturating_add(RESUME_WITHIN);
        report.expect(Check::Resumes, in_time, || story.clone());
        report.note(story);
    }
}

/// When so many of these sites had answered a question that was asked after this time.
fn loaded_us(answers: &[Answer], sites: &[u8], count: usize, after_us: Micros) -> Micros {
    let mut first = BTreeMap::new();
    for answer in answers.iter().filter(|answer| answer.round.sent_us >= after_us) {
        if matches!(answer.server, Server::Replica(site) if sites.contains(&site)) {
            let known_us = first.entry(answer.server).or_insert(NEVER);
            *known_us = answer.received_us.min(*known_us);
        }
    }
    let mut times: Vec<_> = first.into_values().collect();
    times.sort_unstable();
    times.get(count - 1).copied().unwrap_or(NEVER)
}

/// Whether an update waited for over 2 s during the fault, or a seal's date was over 10 s off.
fn took_hold(history: &History, fates: &Fates, answers: &[Answer], window: &Window) -> bool {
    let during = |time: Micros| (window.from_us..window.to_us).contains(&time);
    let mut sent = fates.values().filter(|fate| during(fate.update.sent_us));
    let is_off = |answer: &Answer| match answer.content.fact {
        Fact::Seal(_, time_ms, _) => {
            (time_ms * 1000 - history.header.unix_us - answer.received_us).abs() > 10 * SECOND
        }
        _ => false,
    };
    sent.any(|fate| fate.decided_us() > fate.update.sent_us + 2 * SECOND)
        || answers.iter().any(|answer| during(answer.received_us) && is_off(answer))
}
