//! The updates of one hot name must fit into one order that explains every answer.
//!
//! Every value names its writer, so an answer says which update was the last. An update that took
//! effect twice, or was lost and came back, makes the order circular.

use std::collections::{BTreeMap, HashMap};

use super::answers::{Answer, Fact};
use super::fates::{Fate, Fates};
use super::{Check, NEVER, Report};
use crate::dns::{NXRRSET, REFUSED, YXDOMAIN};
use crate::history::{Change, Micros, Prerequisite, Update};

/// An update that may have taken effect.
struct Step<'a> {
    fate: &'a Fate<'a>,
    /// The highest serial at which its value was seen.
    current_at: u32,
    /// The last time that a question was asked whose fresh answer was its value.
    current_us: Micros,
    /// The first write to be saved, of those that must come after it.
    overwritten_by: Option<&'a Fate<'a>>,
    /// The lowest serial that includes one of those.
    overwritten_at: u32,
}

impl Step<'_> {
    fn overwritten_us(&self) -> Micros {
        self.overwritten_by.map_or(NEVER, |fate| fate.saved_us)
    }
}

struct HotName<'a> {
    steps: BTreeMap<u64, Step<'a>>,
    /// When the first write was saved, and its lowest serial. Until then the name is free.
    created: (Micros, u32),
}

/// Whether `first` must come before `second`, whatever the hot name was seen to hold.
fn precedes(first: &Fate, second: &Fate) -> bool {
    first.committed_us < second.update.sent_us
        || first.present_at <= second.absent_at
        || prerequisite(second) == Some(Prerequisite::Value(first.update.id))
}

/// Nothing for a deletion.
fn prerequisite(fate: &Fate) -> Option<Prerequisite> {
    match fate.update.change {
        Change::Write(_, prerequisite) => Some(prerequisite),
        _ => None,
    }
}

pub fn check(fates: &Fates, answers: &[Answer], report: &mut Report) {
    let mut reads = BTreeMap::<u16, Vec<_>>::new();
    for answer in answers {
        if let Fact::Hot(hot, value) = answer.content.fact {
            reads.entry(hot).or_default().push((answer, value));
        }
    }
    for (hot, reads) in reads {
        let mut name = HotName::new(hot, fates);
        for (answer, value) in reads {
            match value {
                Some(id) => name.check_value(answer, id, report),
                None => name.check_absence(answer, report),
            }
        }
        name.check_prerequisites(report);
        name.check_owners(report);
        name.check_order(report);
        for fate in fates.values().filter(|fate| fate.update.change.hot() == Some(hot)) {
            name.check_refusal(fate, report);
        }
    }
}

impl<'a> HotName<'a> {
    fn new(hot: u16, fates: &'a Fates) -> Self {
        let possible = |it: &&Fate| it.update.change.hot() == Some(hot) && it.refused_us == NEVER;
        let all: Vec<&Fate> = fates.values().filter(possible).collect();
        let writes =
            all.iter().copied().filter(|it| it.took_effect() && prerequisite(it).is_some());
        let steps = all.iter().map(|&fate| {
            // A value ends with any later update, an absence only with a later write.
            let ends_it = |it: &Fate| prerequisite(fate).or(prerequisite(it)).is_some();
            let later = all.iter().copied().filter(|&it| {
                it.update.id != fate.update.id
                    && it.took_effect()
                    && ends_it(it)
                    && precedes(fate, it)
            });
            let overwritten_by = later.clone().min_by_key(|it| it.saved_us);
            let overwritten_at = later.map(|it| it.present_at).min().unwrap_or(u32::MAX);
            let step = Step { fate, current_at: 0, current_us: 0, overwritten_by, overwritten_at };
            (fate.update.id, step)
        });
        let created = writes.fold((NEVER, u32::MAX), |(time, serial), write| {
            (time.min(write.saved_us), serial.min(write.present_at))
        });
        Self { steps: steps.collect(), created }
    }

    fn check_value(&mut self, answer: &Answer, id: u64, report: &mut Report) {
        // A value that cannot be there has been reported already.
        let Some(step) = self.steps.get_mut(&id) else { return };
        if let Some(serial) = answer.serial() {
            step.current_at = step.current_at.max(serial);
        }
        if answer.holds_all_saved() {
            let fresh = answer.current_us <= step.overwritten_us();
            report.expect(Check::Fresh, fresh, || {
                let lacking = step.overwritten_by.expect("it was overwritten");
                format!("{answer}, and so lacks {lacking}, which follows {}", step.fate)
            });
            if fresh && answer.is_fresh() {
                step.current_us = step.current_us.max(answer.round.sent_us);
            }
        }
    }

    fn deletions(&self) -> impl Iterator<Item = &Step<'a>> {
        self.steps.values().rev().filter(|step| prerequisite(step.fate).is_none())
    }

    fn may_be_free(&self, from_us: Micros, to_us: Micros) -> bool {
        let explains = |it: &Step| it.fate.update.sent_us < to_us && from_us <= it.overwritten_us();
        from_us <= self.created.0 || self.deletions().any(explains)
    }

    /// The writes whose value this update may have found there.
    fn may_have_met(&self, fate: &Fate) -> impl Iterator<Item = &Update> {
        let (id, from_us) = (fate.update.id, fate.update.sent_us);
        let to_us = fate.committed_us.min(fate.refused_us);
        let current = self.steps.values().filter(move |it| {
            it.fate.update.id != id
                && it.fate.update.sent_us < to_us
                && from_us <= it.overwritten_us()
        });
        current.filter(|it| prerequisite(it.fate).is_some()).map(|it| it.fate.update)
    }

    /// Whoever changed the name found it free, or its own.
    fn check_owners(&self, report: &mut Report) {
        for &Step { fate, .. } in self.effective() {
            let allowed = self.may_have_met(fate).any(|it| it.registrar == fate.update.registrar)
                || self.may_be_free(fate.update.sent_us, fate.committed_us);
            let how = || format!("{fate} changed another registrar's name");
            report.expect(Check::Prerequisites, allowed, how);
        }
    }

    /// The codes are those of `docs/updates.md`.
    fn check_refusal(&self, fate: &Fate, report: &mut Report) {
        let Some(code) = fate.refusal else { return };
        let mut met = self.may_have_met(fate);
        let deserved = match (code, prerequisite(fate)) {
            (REFUSED, _) => met.any(|it| it.registrar != fate.update.registrar),
            (YXDOMAIN, Some(Prerequisite::Free)) => met.next().is_some(),
            (NXRRSET, Some(Prerequisite::Value(old))) => {
                met.any(|it| it.id != old) || self.may_be_free(fate.update.sent_us, fate.refused_us)
            }
            _ => false,
        };
        report.expect(Check::Refusals, deserved, || format!("no ground for code {code} to {fate}"));
    }

    fn check_absence(&self, answer: &Answer, report: &mut Report) {
        if answer.holds_all_saved() {
            let fresh = self.may_be_free(answer.current_us, answer.received_us);
            let how = || format!("{answer}, but a saved write follows every deletion until then");
            report.expect(Check::Fresh, fresh, how);
        }
        if let Some(serial) = answer.serial() {
            let explains = |it: &Step| it.fate.absent_at < serial && serial < it.overwritten_at;
            let possible = serial < self.created.1 || self.deletions().any(explains);
            let how = || format!("{answer}, but no deletion can be the last at that serial");
            report.expect(Check::OneHistory, possible, how);
        }
    }

    fn effective(&self) -> impl Iterator<Item = &Step<'a>> {
        self.steps.values().filter(|step| step.fate.took_effect())
    }

    fn check_prerequisites(&self, report: &mut Report) {
        let mut successors = HashMap::new();
        for &Step { fate, .. } in self.effective() {
            let held = match prerequisite(fate) {
                Some(Prerequisite::Free) => {
                    self.may_be_free(fate.update.sent_us, fate.committed_us)
                }
                Some(Prerequisite::Value(old)) => self.steps.get(&old).is_some_and(|old| {
                    let between =
                        |it: &Step| precedes(old.fate, it.fate) && precedes(it.fate, fate);
                    old.fate.update.registrar == fate.update.registrar
                        && successors.insert(old.fate.update.id, fate).is_none()
                        && !self.effective().any(between)
                }),
                _ => continue,
            };
            report
                .expect(Check::Prerequisites, held, || format!("{fate} should have been refused"));
        }
    }

    /// Takes away updates that have nothing left before them. What remains holds a circle.
    fn check_order(&self, report: &mut Report) {
        let steps: Vec<_> = self.effective().collect();
        let before = |a: usize, b: usize| {
            let (first, second) = (steps[a].fate, steps[b]);
            a != b
                && (precedes(first, second.fate)
                    || first.present_at <= second.current_at
                    || first.saved_us < second.current_us)
        };
        let all = 0..steps.len();
        let mut waits_for: Vec<_> =
            all.clone().map(|b| all.clone().filter(|&a| before(a, b)).count()).collect();
        let mut free: Vec<_> = all.clone().filter(|&b| waits_for[b] == 0).collect();
        while let Some(a) = free.pop() {
            report.expect(Check::OneHistory, true, String::new);
            for b in all.clone().filter(|&b| before(a, b)) {
                waits_for[b] -= 1;
                if waits_for[b] == 0 {
                    free.push(b);
                }
            }
        }
        let mut left = all.filter(|&step| waits_for[step] > 0);
        let rest = left.clone();
        let Some(mut at) = left.next() else { return };
        let mut path = Vec::new();
        while !path.contains(&at) {
            path.push(at);
            at = rest.clone().find(|&a| before(a, at)).expect("it waits for one that is left");
        }
        let circle = path.iter().skip_while(|&&step| step != at);
        let circle: Vec<_> = circle.map(|&step| steps[step].fate.to_string()).collect();
        report.violate(Check::OneHistory, || format!("a circle: {}", circle.join(" is after ")));
    }
}
