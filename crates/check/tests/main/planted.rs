//! One real history, falsified in one way after another. Each must be caught, by the right check.

mod disasters;
mod serials;

use std::sync::LazyLock;

use septet_check::faults::{self, Effect, Fault};
use septet_check::history::{
    Attempt, Change, Form, History, Micros, Prerequisite, Question, Reply, Round, SECOND, Server,
    Update,
};
use septet_check::judge::{Check, Report, Terms, judge};

const NOERROR: u8 = 0;
const SERVFAIL: u8 = 2;
const NXDOMAIN: u8 = 3;
const REFUSED: u8 = 5;
const NOTAUTH: u8 = 9;

#[derive(Clone)]
struct Case {
    history: History,
    faults: Vec<Fault>,
}

/// One recording for all tests of a run. Under nextest each is a process, so they share a folder.
static REAL: LazyLock<Case> = LazyLock::new(|| {
    let dir = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("planted");
    let lock = std::fs::File::create(dir.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    let run = std::env::var("NEXTEST_RUN_ID").ok();
    if run.is_none() || std::fs::read_to_string(dir.join("run")).ok() != run {
        let _ = std::fs::remove_dir_all(&dir);
        assert!(super::run(&dir, "--seed 2 --kinds stop -- --refresh off"));
        std::fs::write(dir.join("run"), run.unwrap_or_default()).unwrap();
    }
    let history = History::read(&dir.join("history.jsonl")).unwrap();
    Case { history, faults: faults::read(&dir.join("faults.jsonl")).unwrap() }
});

impl Case {
    fn judged(&self) -> Report {
        judge(&self.history, &self.faults, &Terms::default()).unwrap()
    }

    /// The first round of this kind with an unmarked answer from at least three, and only that.
    fn round(&self, wanted: impl Fn(&Round, &[u8]) -> bool) -> Round {
        let fits = |round: &Round, reply: &Reply| {
            let marked = find(&reply.message, &[0, 15])
                .is_some_and(|at| reply.message.get(at + 4..at + 6) == Some(&[0, 3]));
            let answers = matches!(rcode(&reply.message), NOERROR | NXDOMAIN);
            reply.from.len() >= 3 && answers && !marked && wanted(round, &reply.message)
        };
        let found = self.history.rounds.iter().find_map(|round| {
            let reply = round.replies.iter().find(|reply| fits(round, reply))?;
            Some(Round { replies: vec![reply.clone()], ..round.clone() })
        });
        found.expect("the load asks such a question")
    }

    /// Gives an old answer again, after everything else.
    fn replay(&mut self, mut round: Round) {
        round.sent_us = self.end_us();
        round.replies[0].from.iter_mut().for_each(|from| from.1 = round.sent_us + 1);
        self.history.rounds.push(round);
    }

    fn end_us(&self) -> Micros {
        self.history.rounds.iter().map(|round| round.sent_us).max().unwrap() + 5 * SECOND
    }

    fn saved(&mut self, wanted: impl Fn(&Update) -> bool) -> &mut Update {
        let mut updates = self.history.updates.iter_mut();
        updates.find(|it| it.agreed_us(NOERROR, 3).is_some() && wanted(it)).unwrap()
    }

    fn refused(&mut self, rcode: u8) -> &mut Update {
        self.history.updates.iter_mut().find(|it| it.agreed_us(rcode, 3).is_some()).unwrap()
    }

    fn add_fault(&mut self, sites: &[u8], from_us: Micros, to_us: Micros) {
        let [from_unix_ms, to_unix_ms] =
            [from_us, to_us].map(|time| (self.history.header.unix_us + time) / 1000);
        let fault = Fault::begin("planted", Effect::Down, sites);
        self.faults.push(Fault { from_unix_ms, to_unix_ms, ..fault });
    }
}

fn rcode(message: &[u8]) -> u8 {
    message[3] & 15
}

fn find(message: &[u8], bytes: &[u8]) -> Option<usize> {
    message.windows(bytes.len()).rposition(|window| window == bytes)
}

/// The place of the serial in a ZONEVERSION option of a zone with one label.
fn zone_version(message: &mut [u8]) -> &mut [u8] {
    let at = find(message, &[0, 19, 0, 6, 1, 0]).unwrap() + 6;
    &mut message[at..at + 4]
}

/// Adds Extended DNS Error 3 to a message that ends with an empty OPT record.
fn mark(message: &mut Vec<u8>) {
    message.pop();
    message.extend([6, 0, 15, 0, 2, 0, 3]);
}

fn is_hot_referral(round: &Round, message: &[u8]) -> bool {
    matches!(round.question, Question::Hot(_, Form::Referral)) && rcode(message) == NOERROR
}

fn answer_all(update: &mut Update, rcode: u8) {
    update.attempts.iter_mut().for_each(|attempt| attempt.rcode = Some(rcode));
}

fn caught_by(check: Check, plant: impl FnOnce(&mut Case)) {
    let mut case = REAL.clone();
    plant(&mut case);
    let (before, after) = (REAL.judged(), case.judged());
    assert!(after.violations(check) > before.violations(check), "{after}");
}

/// Bug 1090.
#[test]
fn a_signature_that_had_expired_when_it_arrived_from_that_server() {
    let mut round = REAL.round(|round, _| round.question == Question::Soa && !round.audit);
    let message = &round.replies[0].message;
    // An RRSIG's type and class, and ten bytes later the type that it covers.
    let is_rrsig = |it: &&[u8]| it[..4] == [0, 46, 0, 1] && it[10..12] == [0, 6];
    let expiry = &message.windows(22).find(is_rrsig).unwrap()[18..];
    let expiry_s = Micros::from(u32::from_be_bytes(expiry.try_into().unwrap()));
    let end_us = (expiry_s + 1) * SECOND - REAL.history.header.unix_us;
    round.sent_us = end_us - SECOND;
    let invalid = |from: &[(Server, Micros)], own_us: &[(Server, Micros)]| {
        let (mut case, mut round) = (REAL.clone(), round.clone());
        (round.replies[0].from, round.own_us) = (from.into(), own_us.into());
        case.history.rounds.push(round);
        case.judged().violations(Check::Valid)
    };
    let (early, late) = ((Server::Replica(1), end_us - 1), (Server::Replica(2), end_us));
    assert_eq!([invalid(&[early, late], &[]), invalid(&[late, early], &[])], [1, 1]);
    assert_eq!(invalid(&[late], &[(late.0, 1)]), 0, "the recorder has read it late");
}

#[test]
fn a_false_signature() {
    caught_by(Check::Valid, |case| {
        let mut round =
            case.round(|round, _| round.question == Question::Soa && !round.zone_version);
        let message = &mut round.replies[0].message;
        let in_signature = message.len() - 11 - 40; // before the OPT record
        message[in_signature] ^= 1;
        case.history.rounds.push(round);
    });
}

#[test]
fn a_redirected_referral() {
    caught_by(Check::Valid, |case| {
        let mut round = case.round(is_hot_referral);
        let message = &mut round.replies[0].message;
        let at = find(message, b"example").unwrap();
        message[at] = b'z';
        case.history.rounds.push(round);
    });
}

#[test]
fn a_denial_without_proof() {
    caught_by(Check::Valid, |case| {
        let mut round = case.round(is_hot_referral);
        round.replies[0].message[3] |= NXDOMAIN;
        case.history.rounds.push(round);
    });
}

#[test]
fn another_key() {
    caught_by(Check::Valid, |case| {
        let key = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="; // RFC 8032, 7.1
        case.history.header.dnskey = format!("quill. 3600 IN DNSKEY 257 3 15 {key}");
    });
}

#[test]
fn data_that_nobody_sent() {
    caught_by(Check::Committed, |case| {
        let id = case.saved(|_| true).id;
        case.history.updates.retain(|update| update.id != id);
    });
}

#[test]
fn a_refused_update_that_took_effect() {
    caught_by(Check::Committed, |case| answer_all(case.saved(|_| true), REFUSED));
}

#[test]
fn a_saved_update_that_is_lost() {
    caught_by(Check::Survives, |case| {
        let mut updates = case.history.updates.iter_mut();
        answer_all(updates.find(|update| update.refused_us(3).is_some()).unwrap(), NOERROR);
    });
}

#[test]
fn a_verdict_that_changes_on_a_resend() {
    caught_by(Check::Final, |case| {
        let time = case.end_us();
        let resend = Attempt { site: 1, sent_us: time, ended_us: time + 1, rcode: Some(REFUSED) };
        case.saved(|_| true).attempts.push(resend);
    });
}

#[test]
fn a_stranger_who_takes_a_name() {
    caught_by(Check::Prerequisites, |case| {
        case.saved(|it| matches!(it.change, Change::Write(_, Prerequisite::Value(_)))).registrar +=
            1;
    });
}

#[test]
fn a_stranger_who_overwrites_a_name() {
    caught_by(Check::Prerequisites, |case| {
        let blind = |it: &&mut Update| matches!(it.change, Change::Write(_, Prerequisite::None));
        let strangers = case.history.updates.iter_mut().filter(blind);
        strangers.for_each(|update| update.registrar = 100 + update.id as usize);
        // The compare-and-swaps would give it away.
        for update in &mut case.history.updates {
            if let Change::Write(hot, Prerequisite::Value(_)) = update.change {
                update.change = Change::Write(hot, Prerequisite::None);
            }
        }
    });
}

#[test]
fn a_registrar_that_is_refused_its_own_name() {
    caught_by(Check::Refusals, |case| {
        case.history.updates.iter_mut().for_each(|update| update.registrar = 0);
    });
}

#[test]
fn a_refusal_with_the_wrong_code() {
    caught_by(Check::Refusals, |case| answer_all(case.refused(REFUSED), NOTAUTH));
}

#[test]
fn a_refusal_whose_code_changes_on_a_resend() {
    caught_by(Check::Final, |case| {
        let time = case.end_us();
        let resend = Attempt { site: 1, sent_us: time, ended_us: time + 1, rcode: Some(NOTAUTH) };
        case.refused(REFUSED).attempts.push(resend);
    });
}

#[test]
fn a_seal_from_the_future() {
    caught_by(Check::SealTimes, |case| case.history.header.unix_us -= 60 * SECOND);
}

#[test]
fn one_replica_that_goes_back() {
    let soa = |it: &Round, _: &[u8]| it.question == Question::Soa;
    caught_by(Check::Linear, |case| {
        let mut round = case.round(soa);
        round.replies[0].from.truncate(1);
        case.replay(round);
    });
}

#[test]
fn an_update_that_is_shown_and_then_denied() {
    caught_by(Check::Linear, |case| {
        let is_saved = |id| {
            case.history.updates.iter().any(|it| it.id == id && it.agreed_us(NOERROR, 3).is_some())
        };
        case.replay(case.round(|it, message| {
            let of_saved = matches!(it.question, Question::Receipt(id, _) if is_saved(id));
            of_saved && rcode(message) == NXDOMAIN && !it.zone_version
        }));
    });
}

#[test]
fn a_stale_referral() {
    caught_by(Check::Fresh, |case| {
        case.replay(case.round(|it, message| is_hot_referral(it, message) && !it.zone_version));
    });
}

#[test]
fn a_stale_denial() {
    caught_by(Check::Fresh, |case| {
        case.replay(case.round(|it, message| rcode(message) == NXDOMAIN && !it.zone_version));
    });
}

#[test]
fn a_serial_that_falls() {
    for check in [Check::MatchingSerials, Check::Fresh] {
        caught_by(check, |case| case.replay(case.round(|it, _| it.question == Question::Soa)));
    }
}

#[test]
fn a_serial_that_falls_behind_a_guard() {
    caught_by(Check::GuardSerials, |case| {
        let mut old = case.round(|round, _| round.question == Question::Soa);
        let mut new = case.round(|round, _| round.question == Question::Soa && round.audit);
        for round in [&mut old, &mut new] {
            round.replies[0].from[0].0 = Server::Guard(1);
        }
        case.history.header.servers.push(Server::Guard(1));
        case.history.rounds.push(new);
        case.replay(old);
    });
}

/// The first value of a hot name, labelled with the serial of its last.
fn bring_back_an_old_value(case: &mut Case) {
    let versioned = |it: &Round, message: &[u8]| is_hot_referral(it, message) && it.zone_version;
    let mut old = case.round(versioned);
    case.history.rounds.reverse();
    let same_name = |it: &Round| match (it.question, old.question) {
        (Question::Hot(one, _), Question::Hot(other, _)) => one == other,
        _ => false,
    };
    let mut new = case.round(|it, _| it.zone_version && same_name(it));
    let serial = zone_version(&mut new.replies[0].message);
    zone_version(&mut old.replies[0].message).copy_from_slice(serial);
    case.history.rounds.push(old);
}

#[test]
fn two_contents_under_one_serial() {
    caught_by(Check::OneContent, bring_back_an_old_value);
}

#[test]
fn an_update_that_takes_effect_twice() {
    caught_by(Check::OneHistory, bring_back_an_old_value);
}

#[test]
fn a_slow_update() {
    caught_by(Check::Latency, |case| {
        let in_time = |it: &Update| it.agreed_us(NOERROR, 3) < Some(it.sent_us + 2 * SECOND);
        case.saved(in_time).attempts.iter_mut().for_each(|it| it.ended_us += 2 * SECOND);
    });
}

#[test]
fn a_replica_that_stops_serving() {
    caught_by(Check::Served, |case| case.faults.clear());
}

#[test]
fn a_late_answer_unless_the_time_was_the_recorders_own() {
    let gaps = |own_us: &[(Server, Micros)]| {
        let mut case = REAL.clone();
        let mut round = case.round(|round, _| round.question == Question::Key && !round.audit);
        (round.sent_us, round.own_us) = (case.end_us(), own_us.into());
        round.replies[0].from = vec![(Server::Replica(1), round.sent_us + 3 * SECOND)];
        case.history.rounds.push(round);
        case.judged().violations(Check::Served)
    };
    // Only an old receipt counts as not changing, and updates flow.
    let (limit_us, this, other) = (2 * SECOND, Server::Replica(1), Server::Replica(2));
    let in_time = gaps(&[(this, 3 * SECOND)]);
    assert_eq!(gaps(&[(this, 3 * SECOND - limit_us)]), in_time);
    assert_eq!(gaps(&[(this, 3 * SECOND - limit_us - 1)]), in_time + 1);
    assert_eq!(gaps(&[(other, 3 * SECOND)]), in_time + 1);
    assert_eq!(gaps(&[]), in_time + 1);
}

#[test]
fn a_query_for_a_changing_name_that_waits_too_long() {
    caught_by(Check::QueryWait, |case| {
        let mut round = case.round(|it, message| is_hot_referral(it, message) && !it.audit);
        (round.sent_us, round.own_us) = (case.end_us(), Vec::new());
        round.replies[0].from = vec![(Server::Replica(1), round.sent_us + 600_001)];
        case.history.rounds.push(round);
    });
}

#[test]
fn a_mark_in_a_healthy_cluster_or_beside_two_hostile_sites() {
    let mut case = REAL.clone();
    let mut round = case.round(|round, _| round.question == Question::Soa && !round.zone_version);
    mark(&mut round.replies[0].message);
    case.replay(round);
    for hostile in [vec![], vec![6, 7]] {
        let terms = Terms { hostile, ..Terms::default() };
        let marks =
            |it: &Case| judge(&it.history, &it.faults, &terms).unwrap().violations(Check::Unmarked);
        assert!(marks(&case) > marks(&REAL));
    }
}

#[test]
fn no_mark_and_no_servfail_with_three_sites_gone() {
    for check in [Check::Marked, Check::Servfail] {
        caught_by(check, |case| {
            case.faults.clear();
            case.add_fault(&[1, 2, 3], -2 * SECOND, 60 * SECOND);
            let silence = Attempt { site: 7, sent_us: 0, ended_us: 20 * SECOND, rcode: None };
            case.saved(|_| true).attempts.push(silence);
        });
    }
}

#[test]
fn a_refusal_in_an_outage_unless_an_update_under_way_can_change_the_answer() {
    let is_caught = |wanted: fn(&Round, &[u8]) -> bool, after_the_load: bool| {
        let mut case = REAL.clone();
        let mut round = case.round(|it, message| !it.zone_version && wanted(it, message));
        let began_us = match after_the_load {
            true => case.end_us(),
            false => case.saved(|_| true).sent_us,
        };
        case.faults.clear();
        case.add_fault(&[1, 2, 3], began_us, began_us + 20 * SECOND);
        let before = case.judged().violations(Check::ServedInOutage);
        (round.sent_us, round.audit) = (began_us + 10 * SECOND, false);
        round.replies[0].message[3] = SERVFAIL;
        round.replies[0].from = vec![(Server::Replica(7), round.sent_us + 1)];
        case.history.rounds.push(round);
        case.judged().violations(Check::ServedInOutage) > before
    };
    assert!(is_caught(|it, _| it.question == Question::Key, false));
    assert!(!is_caught(|it, _| it.question == Question::Soa, false));
    assert!(is_caught(|it, _| it.question == Question::Soa, true));
    assert!(is_caught(is_hot_referral, true));
    assert!(is_caught(|_, message| rcode(message) == NXDOMAIN, true));
}

#[test]
fn a_refusal_as_an_outage_begins_unless_the_sites_are_so_far_apart_that_it_may_not_be_known() {
    let is_caught = |after_ms: Micros, delay_ms| {
        let mut case = REAL.clone();
        let mut round = case.round(|it, _| !it.zone_version && it.question == Question::Key);
        let (began_us, terms) = (case.end_us(), Terms { delay_ms, ..Terms::default() });
        case.faults.clear();
        case.add_fault(&[1, 2, 3], began_us, began_us + 20 * SECOND);
        (round.sent_us, round.audit) = (began_us + 1000 * after_ms, false);
        round.replies[0].message[3] = SERVFAIL;
        round.replies[0].from = vec![(Server::Replica(7), round.sent_us + 1)];
        case.history.rounds.push(round);
        judge(&case.history, &case.faults, &terms).unwrap().violations(Check::ServedInOutage) > 0
    };
    assert!(!is_caught(2_900, 25) && is_caught(3_100, 25));
    assert!(!is_caught(3_900, 164) && is_caught(4_000, 164));
}

#[test]
fn a_replaced_site_is_gone_until_then_and_faulty_throughout() {
    let found = |sites: &[u8], replaced_s: Option<i64>| {
        let mut case = REAL.clone();
        case.faults.clear();
        case.add_fault(sites, -2 * SECOND, 60 * SECOND);
        let fault = &mut case.faults[0];
        fault.replaced_unix_ms.extend(replaced_s.map(|it| (1, fault.from_unix_ms + 1000 * it)));
        let report = case.judged();
        (report.violations(Check::Marked), report.violations(Check::Served))
    };
    let (unmarked, gaps) = found(&[1, 2, 3], None);
    assert_eq!(found(&[1, 2, 3], Some(0)), (0, gaps));
    assert!((1..unmarked).contains(&found(&[1, 2, 3], Some(8)).0));
    assert_eq!(found(&[1, 2, 3], Some(62)), (unmarked, gaps));
    assert_eq!(found(&[1, 2, 3, 4], Some(0)).0, unmarked);
}

#[test]
fn a_replica_that_hangs_up_in_place_of_servfail() {
    caught_by(Check::Servfail, |case| {
        case.faults.clear();
        case.add_fault(&[1, 2, 3], -2 * SECOND, 60 * SECOND);
        let times = (0..20).map(|second| (second * SECOND, second * SECOND + SECOND / 2));
        let tries =
            times.map(|(sent_us, ended_us)| Attempt { site: 7, sent_us, ended_us, rcode: None });
        let attempts = &mut case.saved(|_| true).attempts;
        attempts.retain(|attempt| attempt.site != 7);
        attempts.extend(tries);
    });
}

#[test]
fn a_fault_that_met_no_load() {
    caught_by(Check::Evidence, |case| case.add_fault(&[1], -9 * SECOND, -8 * SECOND));
}
