//! The serial that rises at most once in a period.

use crate::execution::{add, delete, run};
use crate::operators::order;
use septet_ledger::{
    Delays, Genesis, Level, SerialPeriod, Settings, Statement, Step, TickRequest, Unsound,
    operators::{Action, Objection, Preview, Prior},
    testing::Log,
};
use septet_zone::Claim;

const PERIOD: SerialPeriod = SerialPeriod(3_000);

fn set(period_ms: SerialPeriod) -> Action {
    Action::SetSerialPeriod { period_ms }
}

fn claim(log: &Log) -> Claim {
    log.versions.last().unwrap().0.seal().claim
}

/// The revision after an update that adds the name.
fn after_adding(log: &mut Log, label: &str) -> String {
    let update = add(log, label);
    run(log, &[&update]);
    claim(log).revision().to_string()
}

#[test]
fn the_serial_ticks_by_one_when_the_period_has_passed_and_the_zone_has_changed() {
    let mut log = Log::ticking(PERIOD, 1, 0);
    assert_eq!(after_adding(&mut log, "a"), "2", "a quiet zone ticks at once");
    let ticked = claim(&log);
    assert_eq!(["b", "c", "c"].map(|label| after_adding(&mut log, label)), ["2+1", "2+2", "2+2"]);
    log.idle(ticked.time_ms + 2_980 - log.time_ms);
    assert_eq!(claim(&log).pending.unwrap().since_height, ticked.height);
    assert_eq!(log.idle(0).expect("an empty block ticks").zone.messages().len(), 1);
    assert_eq!(claim(&log).revision().to_string(), "3");
    log.idle(4_000);
    assert_eq!(claim(&log).revision().to_string(), "3");
}

#[test]
fn a_leaders_date_brings_no_tick_forward() {
    let mut log = Log::ticking(PERIOD, 1, 0);
    (2..=7).for_each(|leader| drop(log.append(|block| block.leader = leader)));
    assert_eq!(["a", "b"].map(|label| after_adding(&mut log, label)), ["2", "2+1"]);
    log.append(|block| block.time_ms += 4_000);
    assert_eq!(claim(&log).revision().to_string(), "2+1");
}

#[test]
fn orders_change_the_period_and_no_two_changes_can_pass_for_one_step() {
    let mut log = Log::serving(1, 0);
    let first = log.versions.len();
    for (period, expected) in [(SerialPeriod::OFF, "3"), (PERIOD, "4+1"), (SerialPeriod::OFF, "7")]
    {
        assert_eq!(order(&mut log, set(period)), Ok(()));
        assert!(claim(&log).is_exact() && log.state().serial_period() == period);
        for change in [add, delete] {
            let update = change(&log, &format!("brief{}", &expected[..1]));
            run(&mut log, &[&update]);
        }
        assert_eq!(claim(&log).revision().to_string(), expected);
    }
    for start in first..log.versions.len() {
        let before = log.versions[start - 1].0.state();
        let (mut merged, mut changes): (Step, _) = (log.versions[start].1.clone(), 0);
        for (_, step) in &log.versions[start..] {
            merged.zone.extend(step.zone.clone());
            merged.books.extend(step.books.clone());
            merged.seal = step.seal.clone();
            changes += usize::from(!step.zone.is_empty());
            let refusal = before.follow(&log.cluster, &merged).err();
            assert_eq!(refusal, (changes > 1).then_some(Unsound::Leap));
        }
    }
}

#[test]
fn a_period_is_previewed_and_one_that_does_not_fit_the_cluster_is_refused() {
    let mut log = Log::ticking(PERIOD, 1, 0);
    let Preview { decision, prior, .. } =
        Preview::of(&log.cluster, log.state(), set(SerialPeriod::OFF));
    assert_eq!((decision, prior.unwrap().value()), (Ok(()), Some(&Prior::SerialPeriodMs(PERIOD))));
    let genesis = log.cluster.genesis.clone();
    for serial_period in [99, Log::LIFETIME_S * 1000 / 8 + 1, u32::MAX].map(SerialPeriod) {
        assert_eq!(order(&mut log, set(serial_period)), Err(Objection::Invalid));
        assert!(Genesis { serial_period, ..genesis.clone() }.check().is_err());
    }
    assert!(Genesis { format: 6, ..genesis.clone() }.check().is_err());
    assert_ne!(genesis.digest(), Genesis { serial_period: SerialPeriod::OFF, ..genesis }.digest());
}

#[test]
fn a_renewal_keeps_the_revision_of_an_estate_and_a_founding_ticks_it() {
    let mut log = Log::ticking(PERIOD, 1, 0);
    assert_eq!(["a", "b"].map(|label| after_adding(&mut log, label)), ["2", "2+1"]);
    assert_eq!(log.renewal().seal().claim.revision(), claim(&log).revision());
    let mut heir = log.successor();
    heir.sign_zone();
    assert!(claim(&heir).is_exact() && claim(&heir).serial > 2);
    assert_eq!(heir.state().serial_period(), PERIOD);
}

/// A site in an outage needs an SOA whose serial fits its own number.
#[test]
fn an_soa_that_is_signed_again_and_again_displaces_no_older_serial() {
    let mut log = Log::ticking(SerialPeriod(100_000), 1, 0);
    for refresh in 1..30 {
        let data = vec![format!("ns.example. a.example. 1 {} 1 1 1", 1 + refresh % 2)];
        let (name, rtype) = ("quill.".into(), "SOA".into());
        assert_eq!(order(&mut log, Action::SetRecords { name, rtype, ttl: 60, data }), Ok(()));
    }
    assert_eq!(Vec::from_iter(log.state().recent_soas.newest_first().map(|it| it.serial)), [2, 1]);
}

#[test]
fn the_serial_skips_zero_and_that_is_one_step_for_a_follower() {
    let mut log = Log::serving_from(Level::NEWEST, u32::MAX);
    let before = log.state().clone();
    assert_eq!(["a", "b"].map(|label| after_adding(&mut log, label)), ["1", "2"]);
    let [(_, first), (_, second)] = log.versions.last_chunk().unwrap();
    assert!(before.follow(&log.cluster, first).is_ok());
    let mut merged = Step { seal: second.seal.clone(), ..first.clone() };
    merged.zone.extend(second.zone.clone());
    merged.books.extend(second.books.clone());
    assert_eq!(before.follow(&log.cluster, &merged).err(), Some(Unsound::Leap));
}

#[test]
fn an_outage_before_a_tick_is_no_part_of_its_period() {
    for outage_ms in [2_000, 8_000, 3_600_000] {
        let mut log = Log::ticking(PERIOD, 1, 0);
        log.lead(1..=7, 0);
        log.time_ms += outage_ms;
        assert_eq!(["a", "b"].map(|label| after_adding(&mut log, label)), ["2", "2+1"]);
        log.lead(1..=7, 300);
        assert_eq!(claim(&log).serial, 2, "after {outage_ms} ms");
        log.lead(1..=7, 300);
        assert_eq!(claim(&log).serial, 3);
    }
}

#[test]
fn an_order_takes_the_serial_above_another_signers_in_one_step() {
    for mut log in [Log::ticking(PERIOD, 1, 0), Log::serving_from(Level::NEWEST, u32::MAX - 9)] {
        let first = log.versions.len() - 1;
        ["a", "b"].iter().for_each(|label| drop(after_adding(&mut log, label)));
        for (above, serial) in [(304, 305), (305, 307), (10, 307), (4_000_000, 4_000_001)] {
            assert_eq!(order(&mut log, Action::RaiseSerial { above }), Ok(()));
            assert_eq!(claim(&log).revision().to_string(), serial.to_string());
        }
        let too_far = Action::RaiseSerial { above: 4_200_000 };
        assert_eq!(order(&mut log, too_far), Err(Objection::SerialTooFar));
        for pair in log.versions[first..].windows(2) {
            pair[0].0.state().follow(&log.cluster, &pair[1].1).unwrap();
        }
    }
}

#[test]
fn a_raise_of_the_serial_holds_beside_other_orders_of_its_block() {
    let raise = |above| Action::RaiseSerial { above };
    let apex = |rtype: &str, data: &str| Action::SetRecords {
        name: "quill.".into(),
        rtype: rtype.into(),
        ttl: 60,
        data: vec![data.into()],
    };
    for (actions, serial) in [
        (vec![raise(500), apex("NS", "ns.example.")], 501),
        (vec![apex("TXT", "a"), raise(500), apex("NS", "ns.example.")], 501),
        (vec![raise(500), raise(700), raise(600)], 701),
        (vec![raise(u32::MAX)], 1),
    ] {
        let [mut log, mut twin] = [(); 2].map(|()| Log::serving_from(Level::NEWEST, u32::MAX - 9));
        // Each gets the counts that those before it will leave.
        let mandates = Vec::from_iter(actions.into_iter().map(|action| {
            let action = action.bound(&twin.cluster, twin.state());
            crate::operators::order(&mut twin, action.clone()).unwrap();
            log.mandate(action)
        }));
        let before = log.state().clone();
        log.append(|block| block.mandates = mandates).unwrap();
        assert_eq!(claim(&log).serial, serial);
        before.follow(&log.cluster, &log.versions.last().unwrap().1).unwrap();
    }
}

#[test]
fn only_far_sites_have_a_period_by_default() {
    let period_s = |one_way_ms, signature_lifetime_s| {
        let delays = Delays::uniform(std::time::Duration::from_millis(one_way_ms));
        let settings = Settings { delays, signature_lifetime_s, ..Settings::default() };
        let period = SerialPeriod::suited_to(&settings);
        assert_eq!(period.check(&settings), Ok(()));
        period.length().as_secs()
    };
    assert_eq!([0, 25, 26, 100, 164, 2_000].map(|ms| period_s(ms, 86_400)), [0, 0, 5, 20, 30, 60]);
    assert_eq!(period_s(164, 30), 3);
}

/// The revision after a block in which site 2 asks for this serial.
fn after_asking(log: &mut Log, until: u32, is_for_soa: bool) -> String {
    log.post([log.notice(2, Statement::Tick(TickRequest { until, is_for_soa }))]);
    claim(log).revision().to_string()
}

#[test]
fn a_transfer_gets_a_tick_once_in_three_seconds_if_the_zone_has_changed() {
    let mut log = Log::ticking(SerialPeriod(60_000), 1, 0);
    assert_eq!(["a", "b"].map(|label| after_adding(&mut log, label)), ["2", "2+1"]);
    assert_eq!(after_asking(&mut log, 3, false), "2+1", "it is too soon");
    log.idle(3_000);
    assert_eq!(after_asking(&mut log, 2, false), "2+1", "it has been granted before");
    let request = Statement::Tick(TickRequest { until: 3, is_for_soa: false });
    log.post([septet_ledger::Notice { site: 3, ..log.notice(2, request) }]);
    assert_eq!(claim(&log).revision().to_string(), "2+1", "it is forged");
    assert_eq!(after_asking(&mut log, 3, false), "3");
    log.idle(3_000);
    assert_eq!(after_asking(&mut log, 4, false), "3", "the version is exact");
}

#[test]
fn sites_get_one_burst_of_ticks_for_their_older_soas_and_then_one_in_ten_seconds() {
    let mut log = Log::ticking(SerialPeriod(60_000), 1, 0);
    let (sites, first) = (log.cluster.genesis.sites.len() as u8, log.versions.len());
    let with_soa = |log: &Log| {
        let version = &log.versions.last().unwrap().0;
        (1..=sites).filter(|site| version.soa_of_site(&log.cluster, *site).is_some()).count()
    };
    assert_eq!(with_soa(&log), 1);
    (0..20).for_each(|_| drop(after_asking(&mut log, 100, true)));
    assert_eq!((claim(&log).serial, with_soa(&log)), (1 + u32::from(sites), sites.into()));
    (0..5).for_each(|_| drop(log.idle(2_000)));
    (0..20).for_each(|_| drop(after_asking(&mut log, 100, true)));
    assert_eq!(claim(&log).serial, 2 + u32::from(sites));
    for pair in log.versions[first - 1..].windows(2) {
        assert!(pair[0].0.state().follow(&log.cluster, &pair[1].1).is_ok());
    }

    assert_eq!(after_asking(&mut Log::serving(1, 0), 100, true), "1", "it has no period");
}
