//! Old serials, given again after everything else, in each place where a client can see one.

use super::*;

const THREE: &[u8] = &[1, 2, 3];

/// An early answer that some servers give again, 10 s after the history's end.
#[derive(Clone)]
struct Replay {
    case: Case,
    round: Round,
}

impl Replay {
    fn of(wanted: impl Fn(Question, u8) -> bool) -> Self {
        let mut case = REAL.clone();
        case.faults.clear();
        let mut round =
            case.round(|it, message| !it.zone_version && wanted(it.question, rcode(message)));
        round.sent_us = case.end_us() + 10 * SECOND;
        Self { case, round }.by(&[7])
    }

    fn of_soa() -> Self {
        Self::of(|question, _| question == Question::Soa)
    }

    fn of_denial() -> Self {
        Self::of(|question, code| matches!(question, Question::Receipt(..)) && code == NXDOMAIN)
    }

    fn by(mut self, sites: &[u8]) -> Self {
        let voice = |&site| (Server::Replica(site), self.round.sent_us + 1);
        self.round.replies[0].from = sites.iter().map(voice).collect();
        self
    }

    fn marked(mut self) -> Self {
        mark(&mut self.round.replies[0].message);
        self
    }

    /// The times are relative to the replay.
    fn with(mut self, effect: Effect, sites: &[u8], from_s: i64, to_s: i64) -> Self {
        let [from_us, to_us] = [from_s, to_s].map(|it| self.round.sent_us + it * SECOND);
        self.case.add_fault(sites, from_us, to_us);
        self.case.faults.last_mut().unwrap().effect = effect;
        self
    }

    fn in_outage(self) -> Self {
        self.with(Effect::Down, THREE, -9, 9)
    }

    fn breaks(mut self, check: Check) -> bool {
        self.case.history.rounds.push(self.round);
        self.case.judged().violations(check) > 0
    }
}

#[test]
fn an_older_soa_is_allowed_only_in_a_marked_denial() {
    let no_ds =
        || Replay::of(|it, code| matches!(it, Question::Receipt(_, Form::Ds)) && code == NOERROR);
    for denial in [Replay::of_denial(), no_ds()] {
        assert!(!denial.clone().marked().in_outage().breaks(Check::SiteSerials));
        assert!(denial.clone().in_outage().breaks(Check::SiteSerials));
        assert!(denial.in_outage().breaks(Check::Linear));
    }
    for question in [Question::Soa, Question::Seal] {
        assert!(Replay::of(|it, _| it == question).marked().in_outage().breaks(Check::SiteSerials));
    }
    assert!(Replay::of(|it, _| it == Question::Plain).in_outage().breaks(Check::SiteSerials));
}

#[test]
fn an_older_zone_version_is_not_allowed_even_there() {
    let mut replay = Replay::of_denial().in_outage();
    let message = &mut replay.round.replies[0].message;
    message.pop();
    message.extend([16, 0, 15, 0, 2, 0, 3, 0, 19, 0, 6, 1, 0, 0, 0, 0, 1]);
    replay.round.zone_version = true;
    assert!(replay.breaks(Check::SiteSerials));
}

#[test]
fn an_older_soa_is_allowed_only_while_more_than_f_sites_are_absent() {
    let denial = || Replay::of_denial().marked();
    assert!(denial().breaks(Check::SiteSerials));
    for (effect, sites, from_s, to_s, is_allowed) in [
        (Effect::CutOff, THREE, -9, 9, true),
        (Effect::CutOff, &[5, 6, 7], -9, 9, true),
        (Effect::CutOff, &[3, 4, 5, 6, 7], -9, 9, false),
        (Effect::Down, &[1, 2], -9, 9, false),
        (Effect::Down, &[1, 2, 7], -9, -1, false),
        (Effect::Down, THREE, 1, 9, false),
        (Effect::Down, THREE, -9, -6, false),
        (Effect::DiskFailing, THREE, -9, 9, false),
        (Effect::WrongDate, THREE, -9, 9, false),
    ] {
        let is_caught = denial().with(effect, sites, from_s, to_s).breaks(Check::SiteSerials);
        assert_ne!(is_caught, is_allowed, "{sites:?} from {from_s} s to {to_s} s");
    }
}

#[test]
fn a_candidate_counts_its_own_replica_among_the_absent_and_no_more() {
    let is_caught = |down: &[u8], candidate, to_s| {
        let mut replay = Replay::of_denial().marked().with(Effect::Down, down, -9, to_s);
        replay.case.faults[0].candidates = vec![candidate];
        replay.breaks(Check::SiteSerials)
    };
    assert!(!is_caught(&[1, 2, 7], 7, 9));
    assert!(
        is_caught(&[1, 2, 7], 1, 9) && is_caught(&[1, 7], 7, 9) && is_caught(&[1, 2, 7], 7, -6)
    );
}

#[test]
fn three_sites_may_never_agree_on_an_older_serial() {
    let plain = Replay::of(|it, _| it == Question::Plain);
    for replay in [Replay::of_denial().marked(), Replay::of_soa().marked(), plain] {
        assert!(replay.clone().by(&[5, 6, 7]).in_outage().breaks(Check::MatchingSerials));
        assert!(!replay.by(&[6, 7]).in_outage().breaks(Check::MatchingSerials));
    }
}

#[test]
fn a_serial_that_was_shown_only_in_marked_denials_binds_later_answers() {
    let mut replay = Replay::of_soa().by(&[5, 6, 7]).in_outage();
    replay.case.history.rounds.reverse();
    let mut newest = replay.case.round(|it, message| {
        matches!(it.question, Question::Receipt(..))
            && !it.zone_version
            && rcode(message) == NXDOMAIN
    });
    mark(&mut newest.replies[0].message);
    replay.case.history.rounds = vec![newest];
    assert!(replay.clone().breaks(Check::MatchingSerials));
    assert!(replay.breaks(Check::SiteSerials));
}

#[test]
fn a_guard_has_no_exception() {
    let mut replay = Replay::of_denial().marked().in_outage();
    let mut newest = replay.case.round(|it, _| it.question == Question::Soa && it.audit);
    for round in [&mut replay.round, &mut newest] {
        round.replies[0].from[0].0 = Server::Guard(1);
    }
    replay.case.history.header.servers.push(Server::Guard(1));
    replay.case.history.rounds.push(newest);
    assert!(replay.breaks(Check::GuardSerials));
}

#[test]
fn a_site_that_is_left_over_is_excused_only_until_two_seconds_after_it_could_know() {
    let left_over = |it: Replay, sites| it.with(Effect::LeftOver, sites, -999, 9);
    let cut_until = |it: Replay, to_s| it.with(Effect::CutOff, &[7], -999, to_s);
    let stale = || Replay::of_soa().marked();
    for check in [Check::Fresh, Check::SiteSerials] {
        assert!(!cut_until(left_over(stale(), &[7]), -1).breaks(check));
        assert!(cut_until(left_over(stale(), &[7]), -3).breaks(check));
        assert!(cut_until(left_over(stale(), &[6]), -1).breaks(check));
        assert!(cut_until(left_over(Replay::of_soa(), &[7]), -1).breaks(check));
        assert!(left_over(stale(), &[7]).breaks(check));
    }
}

#[test]
fn a_zone_that_goes_dark_in_a_scene() {
    let dark = |seconds: i64, excused_s: i64| {
        let mut case = REAL.clone();
        let stretch = 2 * SECOND..(2 + seconds) * SECOND;
        let voices = case.history.rounds.iter_mut().flat_map(|it| &mut it.replies);
        voices.for_each(|reply| reply.from.retain(|it| !stretch.contains(&it.1)));
        case.add_fault(THREE, stretch.start, stretch.start + excused_s * SECOND);
        case.faults.last_mut().unwrap().effect = Effect::Dark;
        let terms = Terms { scene: true, ..Terms::default() };
        judge(&case.history, &case.faults, &terms).unwrap().violations(Check::NotDark)
    };
    assert_eq!(dark(5, 1), dark(5, 5) + 1);
}

#[test]
fn three_sites_that_are_left_over_may_not_agree_on_an_older_serial() {
    let stale = Replay::of_soa().marked().by(THREE).with(Effect::LeftOver, THREE, -999, 9);
    assert!(stale.with(Effect::CutOff, THREE, -999, -1).breaks(Check::MatchingSerials));
}

#[test]
fn nor_may_they_just_after_a_successors_first_serial() {
    let breaks = |left_over, since_s: i64| {
        let mut stale =
            Replay::of_soa().marked().by(THREE).with(Effect::LeftOver, left_over, -9, 9);
        let mut first = stale.case.round(|it, _| it.question == Question::Soa && it.audit);
        first.sent_us = stale.round.sent_us - since_s * SECOND;
        first.replies[0].from = vec![(Server::Replica(101), first.sent_us + 1)];
        stale.case.history.rounds.push(first);
        stale.breaks(Check::MatchingSerials)
    };
    assert!(breaks(THREE, 1) && breaks(THREE, 3) && breaks(&[7], 1));
}

#[test]
fn a_marked_proof_has_a_serial_if_any_client_would_get_its_answer() {
    let marked_with = |text: &str| {
        let mut replay = Replay::of(|it, _| it == Question::Proof).by(&[5, 6, 7]).in_outage();
        let message = &mut replay.round.replies[0].message;
        message.extend([0, 15, 0, 2 + text.len() as u8, 0, 3].into_iter().chain(text.bytes()));
        // The OPT record is the only one, after the header and the question for `quill.`.
        let data_at = 12 + 11 + 11;
        let length = (message.len() - data_at) as u16;
        message[data_at - 2..data_at].copy_from_slice(&length.to_be_bytes());
        replay
    };
    assert!(!marked_with("outage").breaks(Check::Valid));
    for check in [Check::SiteSerials, Check::MatchingSerials, Check::Fresh] {
        assert!(marked_with("outage").breaks(check));
    }
    for text in ["", "outage without serial"] {
        assert!(!marked_with(text).breaks(Check::SiteSerials));
    }
}

#[test]
fn a_serial_that_ticks_may_lack_a_saved_update_for_a_period_unless_its_seal_says_otherwise() {
    let breaks = |question, period_ms, check| {
        let Replay { mut case, round } = Replay::of(|it, _| it == question);
        case.history.rounds.push(round);
        let mut terms = Terms::default();
        terms.settings.serial_period_ms = Some(period_ms);
        judge(&case.history, &case.faults, &terms).unwrap().violations(check) > 0
    };
    assert!(breaks(Question::Soa, 1_000, Check::Ticks));
    for (check, is_broken) in
        [(Check::Ticks, false), (Check::Fresh, false), (Check::SiteSerials, true)]
    {
        assert_eq!(breaks(Question::Soa, 999_000, check), is_broken, "{check:?}");
    }
    assert!(breaks(Question::Seal, 999_000, Check::Fresh));
}

#[test]
fn a_mirror_is_held_to_its_sites_promises_and_adds_no_voice() {
    let by_mirrors = |sites: [u8; 3]| {
        let mut replay = Replay::of_soa().marked().by(&sites).in_outage();
        let voices = replay.round.replies[0].from.iter_mut().zip(sites).zip(1..);
        voices.for_each(|((voice, site), number)| voice.0 = Server::Mirror(site, number));
        replay
    };
    assert!(
        by_mirrors([7; 3]).breaks(Check::Fresh) && by_mirrors([7; 3]).breaks(Check::SiteSerials)
    );
    assert!(!by_mirrors([6, 7, 7]).breaks(Check::MatchingSerials));
    assert!(by_mirrors([5, 6, 7]).breaks(Check::MatchingSerials));
}
