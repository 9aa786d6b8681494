//! What became of each update, and where in the history it can lie. Its receipt tells most.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use super::answers::{Answer, Fact};
use super::{Check, Highest, NEVER, Report, Terms, seconds};
use crate::dns::dnssec::{Hash, Nsec3, hash};
use crate::dns::workload::Names;
use crate::dns::{NOERROR, SERVFAIL};
use crate::history::{Change, History, Micros, Update};

pub struct Fate<'a> {
    pub update: &'a Update,
    pub saved_us: Micros,
    pub refused_us: Micros,
    /// The code that it was refused with.
    pub refusal: Option<u8>,
    /// By then it was committed: it was saved, or an answer showed it.
    pub committed_us: Micros,
    /// The highest serial known to be without it.
    pub absent_at: u32,
    /// The lowest serial known to include it.
    pub present_at: u32,
}

pub type Fates<'a> = BTreeMap<u64, Fate<'a>>;

impl Fate<'_> {
    pub fn took_effect(&self) -> bool {
        self.committed_us != NEVER
    }

    pub fn decided_us(&self) -> Micros {
        self.saved_us.min(self.refused_us)
    }
}

impl fmt::Display for Fate<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Update { id, change, sent_us, .. } = self.update;
        let verdict = if self.refused_us == NEVER { "saved" } else { "refused" };
        let (sent, decided) = (seconds(*sent_us), seconds(self.decided_us()));
        write!(out, "update {id} ({change:?}, sent {sent}, {verdict} {decided})")
    }
}

pub fn establish<'a>(
    history: &'a History,
    answers: &[Answer],
    terms: &Terms,
    report: &mut Report,
) -> Fates<'a> {
    let serials = answers.iter().filter_map(|answer| {
        Some((answer.received_us, answer.serial().max(answer.content.signed_serial)?))
    });
    let (highest_serial, quorum) = (Highest::of(serials), history.header.quorum());
    let mut fates = Fates::new();
    for update in &history.updates {
        let saved_us = update.agreed_us(NOERROR, quorum).unwrap_or(NEVER);
        let refused = update.refused_us(quorum);
        let fate = Fate {
            update,
            saved_us,
            refused_us: refused.map_or(NEVER, |(time, _)| time),
            refusal: refused.map(|(_, code)| code),
            committed_us: saved_us,
            absent_at: highest_serial.before(update.sent_us).map_or(0, |(_, serial)| serial),
            present_at: u32::MAX,
        };
        check_verdicts(&fate, terms, report);
        fates.insert(update.id, fate);
    }
    for answer in answers {
        learn(&mut fates, answer, report);
    }
    let saved = fates.values().filter(|fate| fate.saved_us != NEVER).count();
    let unknown = fates.values().filter(|fate| fate.decided_us() == NEVER).count();
    report.note(format!("updates: {} sent, {saved} saved, {unknown} unknown", fates.len()));
    fates
}

/// Once there is an outcome, no honest replica may give another, then or on any resend.
fn check_verdicts(fate: &Fate, terms: &Terms, report: &mut Report) {
    let honest = fate.update.attempts.iter().filter(|it| !terms.hostile.contains(&it.site));
    for attempt in honest.filter(|_| fate.decided_us() != NEVER) {
        let Some(rcode) = attempt.rcode.filter(|&rcode| rcode != SERVFAIL) else { continue };
        let contradicted_us = if rcode == NOERROR { fate.refused_us } else { fate.saved_us };
        let same_code = fate.refusal.is_none_or(|code| code == rcode);
        report.expect(Check::Final, contradicted_us == NEVER && same_code, || {
            let time = seconds(attempt.ended_us);
            format!("replica {} gave code {rcode} at {time} for {fate}", attempt.site)
        });
    }
    if fate.update.change == Change::Nothing {
        let groundless = || format!("there was no ground to refuse {fate}");
        report.expect(Check::Prerequisites, fate.refused_us == NEVER, groundless);
    }
}

fn learn(fates: &mut Fates, answer: &Answer, report: &mut Report) {
    let (id, hot) = match answer.content.fact {
        Fact::Receipt(id, true) => (id, None),
        Fact::Hot(hot, Some(id)) => (id, Some(hot)),
        Fact::Receipt(id, false) => {
            if let (Some(fate), Some(serial)) = (fates.get_mut(&id), answer.serial()) {
                fate.absent_at = fate.absent_at.max(serial);
            }
            return;
        }
        _ => return,
    };
    let Some(fate) = fates.get_mut(&id) else {
        return report.violate(Check::Committed, || format!("{answer}, which nobody sent"));
    };
    let wrote_it =
        hot.is_none_or(|hot| matches!(fate.update.change, Change::Write(to, _) if to == hot));
    let possible = wrote_it && fate.update.sent_us < answer.received_us && fate.refused_us == NEVER;
    report.expect(Check::Committed, possible, || format!("{answer}, but see {fate}"));
    if possible {
        fate.committed_us = fate.committed_us.min(answer.received_us);
        fate.present_at = fate.present_at.min(answer.serial().unwrap_or(u32::MAX));
    }
}

/// No NSEC3 in a fresh answer may deny the receipt of a saved update, whatever was asked for.
pub fn check_receipts(history: &History, fates: &Fates, answers: &[Answer], report: &mut Report) {
    let names = Names::of(&history.header);
    let by_hash: BTreeMap<Hash, &Fate> =
        fates.iter().map(|(&id, fate)| (hash(&names.receipt(id)), fate)).collect();
    let mut audited = HashSet::new();
    for answer in answers.iter().filter(|answer| answer.honest) {
        check_denials(answer, &by_hash, report);
        let Fact::Receipt(asked, exists) = answer.content.fact else { continue };
        let Some(fate) = fates.get(&asked).filter(|_| answer.is_fresh()) else { continue };
        if fate.saved_us < answer.round.sent_us && answer.round.audit {
            report.expect(Check::Survives, exists, || format!("{answer}, and so lacks {fate}"));
            audited.insert(asked);
        }
    }
    let unread =
        fates.values().filter(|it| it.saved_us != NEVER && !audited.contains(&it.update.id));
    for fate in unread {
        report.violate(Check::Survives, || format!("no unmarked answer at the end shows {fate}"));
    }
}

fn check_denials(answer: &Answer, by_hash: &BTreeMap<Hash, &Fate>, report: &mut Report) {
    let nsec3s = &answer.content.nsec3s;
    if nsec3s.is_empty() {
        return;
    }
    let denied = || nsec3s.iter().flat_map(|nsec3| denied_by(nsec3, by_hash));
    let mut expect_none = |check, lacking: Option<&Fate>| {
        report.expect(check, lacking.is_none(), || {
            format!("{answer}, with an NSEC3 that denies {}", lacking.expect("there is one"))
        });
    };
    if answer.holds_all_saved() {
        expect_none(Check::Fresh, denied().find(|fate| fate.saved_us < answer.current_us));
    }
    if let Some(serial) = answer.serial() {
        expect_none(Check::OneHistory, denied().find(|fate| fate.present_at <= serial));
    }
}

fn denied_by<'a>(
    nsec3: &'a Nsec3,
    by_hash: &'a BTreeMap<Hash, &Fate>,
) -> impl Iterator<Item = &'a Fate<'a>> {
    let around = by_hash.range(nsec3.owner..).chain(by_hash.range(..nsec3.owner));
    let beyond_owner = around.filter(|(hash, _)| **hash != nsec3.owner);
    beyond_owner.take_while(|(hash, _)| nsec3.covers(hash)).map(|(_, fate)| *fate)
}
