//! The same history with disasters that never happened, and the violations that go with them.

use super::*;

const ALL: [u8; 7] = [1, 2, 3, 4, 5, 6, 7];

impl Case {
    fn add_disaster(&mut self, effect: Effect, sites: &[u8], from_s: i64, to_s: i64) -> &mut Fault {
        self.add_fault(sites, from_s * SECOND, to_s * SECOND);
        let fault = self.faults.last_mut().unwrap();
        (fault.effect, fault.disaster) = (effect, true);
        fault
    }
}

fn violations(check: Check, plant: impl FnOnce(&mut Case)) -> u64 {
    let mut case = REAL.clone();
    plant(&mut case);
    case.judged().violations(check)
}

#[test]
fn updates_that_resume_late() {
    for effect in [Effect::Down, Effect::DiskFailing, Effect::WrongDate] {
        let late = |first_saved_s: i64| {
            violations(Check::Resumes, |case| {
                case.faults.clear();
                case.add_disaster(effect, &ALL, 0, 1);
                // Those that were sent before the end are saved at once, which must not count.
                let later = case.history.updates.iter_mut().filter(|it| it.sent_us >= SECOND / 2);
                let attempts = later.flat_map(|update| &mut update.attempts);
                attempts.for_each(|it| it.ended_us = it.ended_us.max(first_saved_s * SECOND));
            })
        };
        assert_eq!((late(10), late(15)), (0, 1));
    }
}

#[test]
fn a_cluster_that_never_comes_back() {
    caught_by(Check::Resumes, |case| {
        let end_s = case.end_us() / SECOND;
        case.add_disaster(Effect::Down, &ALL, end_s, end_s + 1);
    });
}

#[test]
fn sites_that_fall_silent_for_a_wrong_date_or_a_full_disk() {
    for effect in [Effect::WrongDate, Effect::DiskFailing] {
        caught_by(Check::Served, |case| case.faults[0].effect = effect);
    }
}

#[test]
fn failing_disks_excuse_a_refusal_only_while_updates_are_still_saved() {
    const SERVFAIL: u8 = 2;
    let is_caught = |last_saved_s: i64| {
        let mut case = REAL.clone();
        let mut round = case.round(|it, _| it.question == Question::Key && !it.zone_version);
        let began_s = case.end_us() / SECOND;
        case.faults.clear();
        case.add_disaster(Effect::DiskFailing, &ALL, began_s, began_s + 20);
        let (update, sent_us) = (case.saved(|_| true), (began_s + last_saved_s) * SECOND);
        update.sent_us = sent_us;
        update
            .attempts
            .iter_mut()
            .for_each(|it| (it.sent_us, it.ended_us) = (sent_us, sent_us + 1));
        (round.sent_us, round.audit) = ((began_s + 5) * SECOND, false);
        round.replies[0].message[3] = SERVFAIL;
        round.replies[0].from = vec![(Server::Replica(7), round.sent_us + 1)];
        case.history.rounds.push(round);
        case.judged().violations(Check::ServedInOutage) > 0
    };
    assert_eq!([-1, 3, 6, 21].map(is_caught), [true, true, false, true]);
}

#[test]
fn a_step_excuses_a_seals_date_only_by_its_size_in_its_time_and_at_more_than_f_sites() {
    let ahead = |sites: &[u8], date_step_s, to_s| {
        violations(Check::SealTimes, |case| {
            case.history.header.unix_us -= 60 * SECOND;
            case.add_disaster(Effect::WrongDate, sites, 0, to_s).date_step_s = date_step_s;
        })
    };
    assert_eq!(ahead(&ALL, 60, 1000), 0);
    for (sites, step_s, to_s) in [(7, 15, 1000), (7, -60, 1000), (7, 60, 1), (2, 60, 1000)] {
        assert!(ahead(&ALL[..sites], step_s, to_s) > 0, "{sites} sites, {step_s} s, to {to_s} s");
    }
}

#[test]
fn a_signature_that_is_valid_only_at_the_stepped_date() {
    const YEAR_S: i64 = 365 * 86_400;
    caught_by(Check::Valid, |case| {
        case.history.header.unix_us -= YEAR_S * SECOND;
        case.add_disaster(Effect::WrongDate, &ALL, 0, 1000).date_step_s = YEAR_S;
    });
}

#[test]
fn a_step_or_a_full_disk_that_no_client_felt() {
    let unfelt = |effect| {
        violations(Check::Evidence, |case| {
            for update in &mut case.history.updates {
                let at_once = (update.sent_us, update.sent_us + 1);
                update.attempts.iter_mut().for_each(|it| (it.sent_us, it.ended_us) = at_once);
            }
            case.add_disaster(effect, &ALL, 1, 3);
        })
    };
    assert_eq!(unfelt(Effect::WrongDate), unfelt(Effect::Impaired) + 1);
    assert_eq!(unfelt(Effect::DiskFailing), unfelt(Effect::Impaired) + 1);
}
