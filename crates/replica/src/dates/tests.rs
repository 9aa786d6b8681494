use super::*;
use crate::{Replica, process::clock_evidence::EvidenceFile};
use septet_follower::Head;
use septet_ledger::testing::Log;
use std::time::UNIX_EPOCH;

const DAY_MS: u64 = 86_400_000;
const UPTIME: Duration = Duration::from_secs(20 * 86_400);

#[test]
fn a_clock_that_a_quorum_shares_is_not_blamed_for_blocks_that_come_late() {
    let replica = Replica::for_test(0);
    let (date_ms, now_ms) = (replica.node.date_ms(), replica.node.uptime_ms());
    *replica.dates.last_new_block.lock() = Some((date_ms - 60_000, now_ms));
    for site in 1..=replica.node.cluster.quorum() as u8 {
        assert_eq!(replica.dates.date_objection(), Some(CannotVote::WrongDate));
        replica.dates.quorum.hear(site, DateReport { date_ms, ..Default::default() }, now_ms);
    }
    assert_eq!(replica.dates.date_objection(), None);
}

/// A site that has heard from its peers, and whose newest seal is `age_ms` old by its wall clock.
fn after_a_stop(age_ms: u64) -> (Replica, u32) {
    let version = Log::serving(1, 1).versions.pop().unwrap().0;
    let claim = version.seal().claim;
    let replica = Replica::for_test_with(|config| {
        config.uptime = Arc::new(|| UPTIME);
        config.date = Arc::new(move || UNIX_EPOCH + Duration::from_millis(claim.time_ms + age_ms));
    });
    replica.follower.tip.head.set(Head::of(version.state()));
    replica.follower.tip.sealed.set(Some(version.into()));
    assert_eq!(replica.dates.expiry_time_s(), Some(claim.time_s() + (age_ms / 1000) as u32));
    replica.follower.progress.has_surveyed.set(true);
    (replica, claim.time_s())
}

#[test]
fn signatures_expire_by_the_highest_genuine_seal_that_a_peer_has_shown() {
    let (replica, mut log) = (Replica::for_test(0), Log::serving(1, 0));
    let own = log.versions.last().unwrap().0.clone();
    log.idle(5_000).unwrap();
    let newer = &log.versions.last().unwrap().0;
    let [own_s, newer_s] = [&own, newer].map(|it| it.seal().claim.time_s());
    replica.follower.tip.sealed.set(Some(own.into()));
    replica.follower.progress.has_surveyed.set(true);
    assert_eq!(replica.dates.expiry_time_s(), Some(own_s));
    replica.follower.progress.peers_seal.set(Some(septet_ledger::SealedPauses::of(newer)));
    assert!(replica.dates.expiry_time_s() == Some(newer_s) && newer_s > own_s);
}

#[test]
fn after_a_stop_signatures_expire_by_a_date_that_the_next_seal_would_have() {
    let (replica, sealed_s) = after_a_stop(3_600_000);
    assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + 3_600));

    let (replica, sealed_s) = after_a_stop(30 * DAY_MS);
    let confirmation =
        Confirmation { date_ms: replica.node.date_ms(), uptime_ms: replica.node.uptime_ms() };
    replica.dates.confirmation.set(confirmation).unwrap();
    assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + 30 * 86_400));
}

/// A chair builds on its own block before anybody has judged that block's date.
#[test]
fn a_parent_with_the_last_date_of_all_ends_no_process() {
    for parent_ms in [u64::MAX, u64::MAX - 1] {
        let ((right, _), mut block) = (after_a_stop(0), Block::default());
        assert!(right.dates.stamp(&mut block, parent_ms));
        assert_eq!(block.time_ms, right.node.date_ms());
        // A site that may not give its own date tries the least step.
        let (ahead, _) = after_a_stop(30 * DAY_MS);
        assert!(!ahead.dates.stamp(&mut block, parent_ms));
        assert_eq!(block.time_ms, u64::MAX);
    }
}

/// Bug 1090.
#[test]
fn signatures_expire_in_the_first_seconds_after_the_last_seal_too() {
    for age_s in 1..=11 {
        let (replica, sealed_s) = after_a_stop(1_000 * u64::from(age_s));
        assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + age_s));
    }
}

#[test]
fn a_wall_clock_that_is_ahead_of_the_others_makes_no_signature_expire() {
    let (replica, sealed_s) = after_a_stop(3_600_000);
    let hear = |site, date_ms| {
        let report = DateReport { date_ms, ..Default::default() };
        replica.dates.quorum.hear(site, report, replica.node.uptime_ms());
    };
    [7, 6].into_iter().for_each(|site| hear(site, replica.node.date_ms()));
    [1, 2].into_iter().for_each(|site| hear(site, 1_000 * u64::from(sealed_s)));
    assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s));
    hear(5, replica.node.date_ms());
    assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + 3_600), "two liars are too few");
}

#[test]
fn while_a_site_runs_through_an_outage_signatures_expire_by_its_uptime() {
    let (replica, sealed_s) = after_a_stop(0);
    *replica.dates.last_new_block.lock() = Some((1_000 * u64::from(sealed_s), 0));
    assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + UPTIME.as_secs() as u32));
}

/// Every site led `age_ms` ago, in boot 0 and with an uptime of a day. Also gives the log's last date.
fn after_a_lap(age_ms: u64, boot_id: u32, uptime_ms: u64) -> (Replica, u64) {
    let uptime = Duration::from_millis(uptime_ms);
    let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
    log.time_ms = replica.node.date_ms() - age_ms;
    log.make_key();
    for leader in 1..=7 {
        log.append(|it| (it.leader, it.uptime_ms, it.sign_more) = (leader, DAY_MS, true));
        log.time_ms += 2_000 * u64::from(leader == 6);
    }
    replica.follower.tip.head.set(Head::of(log.state()));
    replica.dates.boot_id.get_or_init(|| boot_id);
    (replica, log.time_ms)
}

fn days_believed_since(replica: &Replica, stopped_ms: u64) -> u64 {
    (replica.dates.believed_date_ms(stopped_ms) - stopped_ms + DAY_MS / 2) / DAY_MS
}

#[test]
fn after_a_long_stop_without_a_reboot_signatures_expire_by_the_uptime() {
    const STOP_MS: u64 = 30 * DAY_MS;
    let days_believed = |boot_id: u32, uptime_ms: u64| {
        let (replica, stopped_ms) = after_a_lap(STOP_MS, boot_id, DAY_MS + uptime_ms);
        days_believed_since(&replica, stopped_ms)
    };
    assert_eq!(days_believed(0, STOP_MS), 30);
    assert_eq!(days_believed(0, 2 * DAY_MS), 2, "the wall clock was stepped");
    assert_eq!(days_believed(1, STOP_MS), 0, "the machine was rebooted");
}

#[test]
fn after_a_long_stop_signatures_expire_by_a_date_for_which_three_other_sites_would_vote() {
    let (replica, sealed_s) = after_a_stop(30 * DAY_MS);
    let own = replica.node.site;
    let days = Vec::from_iter(replica.node.peers().take(3).map(|site| {
        let report = DateReport {
            date_ms: replica.node.date_ms(),
            accepts: [own].into(),
            holds_order: false,
        };
        replica.dates.quorum.hear(site, report, replica.node.uptime_ms());
        (replica.dates.expiry_time_s().unwrap() - sealed_s) / 86_400
    }));
    assert_eq!(days, [0, 0, 30]);
    assert!(!replica.dates.may_follow(replica.node.date_ms(), &[]));
}

#[test]
fn a_time_daemon_makes_signatures_expire_only_after_a_reboot_and_confirms_no_date() {
    let days_believed = |boot_id: u32| {
        let (replica, stopped_ms) = after_a_lap(30 * DAY_MS, boot_id, DAY_MS);
        let date_ms = replica.node.date_ms();
        replica.dates.synchronized.get_or_init(|| Confirmation { date_ms, uptime_ms: DAY_MS });
        assert!(!replica.dates.may_follow(date_ms, &[]));
        days_believed_since(&replica, stopped_ms)
    };
    assert_eq!([0, 1].map(days_believed), [0, 30]);
}

/// The site cannot tell this stop from a step forward, in which the same signatures are good.
#[test]
#[should_panic(expected = "expired signatures are sent")]
fn limit_60_after_a_long_stop_expired_signatures_are_sent_until_the_date_is_confirmed() {
    let (replica, _) = after_a_stop(30 * DAY_MS);
    let expiration = replica.chain.sealed.get().unwrap().seal().claim.validity.expiration;
    assert!(u64::from(expiration) < replica.node.date_ms() / 1000, "this log is of the past");
    assert!(replica.dates.expiry_time_s() > Some(expiration), "expired signatures are sent");
}

/// The log stood still for an hour, and the wall clocks were stepped back by as much.
#[test]
fn after_a_stall_that_the_date_hides_a_site_proposes_and_votes_only_for_blocks_that_show_it() {
    const HOUR_MS: u64 = 3_600_000;
    for stall_ms in [0, HOUR_MS] {
        let uptime = Duration::from_millis(DAY_MS + stall_ms);
        let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
        log.time_ms = replica.node.date_ms();
        log.make_key();
        for leader in 1..=7 {
            log.append(|it| (it.leader, it.uptime_ms, it.sign_more) = (leader, DAY_MS, true));
            log.time_ms += 2_000 * u64::from(leader == 6);
        }
        replica.follower.tip.head.set(Head::of(log.state()));

        let updates = vec![bytes::Bytes::new()];
        let mut own =
            Block { leader: replica.node.site, updates: updates.clone(), ..Block::default() };
        assert!(replica.dates.stamp(&mut own, log.time_ms));
        assert_eq!(own.is_idle(), stall_ms > 0);
        let accepts = |block: Block| replica.dates.accepts_date(&block, log.time_ms);
        assert!(accepts(Block { leader: 1, ..own.clone() }));
        assert_eq!(accepts(Block { leader: 1, updates, ..own.clone() }), stall_ms == 0);
        assert_eq!(accepts(Block { leader: 1, uptime_ms: DAY_MS, ..own }), stall_ms == 0);
    }
}

/// The replica saw the last block of `log` so long ago. After a stall it takes and makes only idle blocks.
fn expect_stall_known(replica: &Replica, log: &Log, stall_ms: u64) {
    replica.dates.witness();
    replica.dates.witnessed.lock().1 -= stall_ms;

    let time_ms = replica.node.date_ms();
    let block = Block { leader: 1, time_ms, sign_more: true, ..Block::default() };
    assert_eq!(replica.dates.accepts_date(&block, log.time_ms), stall_ms == 0);
    let mut own = Block { leader: replica.node.site, ..block };
    assert!(replica.dates.stamp(&mut own, log.time_ms));
    assert_eq!(own.is_idle(), stall_ms > 0);
}

/// The same at a site that has never led, and that saw the last block an hour ago or just now.
#[test]
fn a_site_that_has_not_led_yet_knows_of_a_stall_that_it_has_witnessed() {
    for stall_ms in [0, 3_600_000] {
        let uptime = Duration::from_millis(DAY_MS);
        let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
        log.time_ms = replica.node.date_ms();
        log.make_key();
        for leader in 1..=6 {
            log.append(|it| (it.leader, it.sign_more) = (leader, true));
        }
        replica.follower.tip.head.set(Head::of(log.state()));
        expect_stall_known(&replica, &log, stall_ms);
    }
}

/// The same, but its replica is restarted at the end of that hour. Its machine runs all the while.
#[test]
fn a_replica_that_is_restarted_before_it_has_led_remembers_a_stall() {
    const STALL_MS: u64 = 3_600_000;
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::new(1, 1);
    log.time_ms = Replica::for_test(0).node.date_ms();
    log.make_key();
    for leader in 1..=6 {
        log.append(|it| (it.leader, it.sign_more) = (leader, true));
    }
    let votes_in_a_run = |boot_id: u32, stall_ms: u64| {
        let uptime = Duration::from_millis(DAY_MS + stall_ms);
        let replica = Replica::for_test_at(0, uptime);
        replica.dates.boot_id.get_or_init(|| boot_id);
        let mut file = EvidenceFile::open(folder.path(), &replica.dates).unwrap();
        file.update(&replica.dates);
        replica.follower.tip.head.set(Head::of(log.state()));
        file.update(&replica.dates);
        let time_ms = replica.node.date_ms();
        let block = Block { leader: 1, time_ms, sign_more: true, ..Block::default() };
        replica.dates.accepts_date(&block, log.time_ms)
    };
    assert!(votes_in_a_run(1, 0));
    for _ in 0..2 {
        assert!(!votes_in_a_run(1, STALL_MS), "it votes for what has expired");
    }
    assert!(votes_in_a_run(2, 2 * STALL_MS), "it counts on from the uptime of another boot");

    let path = folder.path().join("witness");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[24] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert!(votes_in_a_run(2, 3 * STALL_MS), "it believes a damaged file");
}

/// After a power cut of two hours, four sites have led. The log then stands still for an hour, and
/// the wall clocks are stepped back by as much.
#[test]
fn a_site_knows_of_a_stall_that_begins_before_a_power_cut_is_believed() {
    for stall_ms in [0, 3_600_000] {
        let (replica, mut log) = (Replica::for_test_at(0, UPTIME), Log::new(1, 1));
        log.time_ms = replica.node.date_ms() - 7_200_000;
        log.make_key();
        (1..=7).for_each(|leader| _ = log.append(|it| it.leader = leader));
        log.time_ms = replica.node.date_ms();
        for leader in 1..=4 {
            log.append(|it| (it.leader, it.boot_id, it.sign_more) = (leader, 1, true));
        }
        replica.follower.tip.head.set(Head::of(log.state()));
        replica.dates.boot_id.get_or_init(|| 1);
        expect_stall_known(&replica, &log, stall_ms);
    }
}

/// The clocks were 13 hours ahead, and the log stood still for 100 s, which only this site has seen.
/// The clocks are then set back to `hidden_ms` before the true date.
fn votes_after_a_step(is_rebooted: bool, hidden_ms: u64) -> bool {
    const STALL_MS: u64 = 100_000;
    let uptime = Duration::from_millis(DAY_MS + STALL_MS);
    let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
    let time_ms = replica.node.date_ms();
    log.time_ms = time_ms - STALL_MS + hidden_ms;
    log.make_key();
    for leader in (1..=7).chain(1..=7) {
        log.append(|it| {
            (it.leader, it.uptime_ms, it.sign_more) = (leader, DAY_MS, true);
        });
    }
    log.time_ms += 13 * 3_600_000;
    log.append(|it| (it.leader, it.uptime_ms, it.sign_more) = (1, DAY_MS, true));
    replica.follower.tip.head.set(Head::of(log.state()));
    replica.dates.boot_id.get_or_init(|| is_rebooted.into());
    replica.dates.witness();
    replica.dates.witnessed.lock().1 -= STALL_MS;

    let block = Block { leader: 2, time_ms, sign_more: true, ..Block::default() };
    replica.dates.accepts_date(&block, log.time_ms)
}

#[test]
fn a_site_withholds_its_vote_until_it_has_reported_a_stall_that_it_alone_has_seen() {
    assert!(!votes_after_a_step(false, 0) && !votes_after_a_step(false, 100_000));
}

/// It cannot tell the step from a power cut, and an expired update could take effect.
#[test]
fn so_does_one_that_was_rebooted_since_its_last_report() {
    assert!(!votes_after_a_step(true, 0));
}

/// The clocks were stepped back, and the log has stood still for the two hours since.
#[test]
fn clocks_that_are_over_a_day_behind_need_an_order_however_long_the_log_has_waited() {
    const HOUR_MS: u64 = 3_600_000;
    for step_ms in [23 * HOUR_MS, 25 * HOUR_MS] {
        let uptime = Duration::from_millis(DAY_MS + 2 * HOUR_MS);
        let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
        let date_ms = replica.node.date_ms();
        log.time_ms = date_ms + step_ms - 2 * HOUR_MS;
        log.make_key();
        for leader in 1..=7 {
            log.append(|it| {
                (it.leader, it.uptime_ms, it.boot_id, it.sign_more) = (leader, DAY_MS, 1, true)
            });
            log.time_ms += 2_000 * u64::from(leader == 6);
        }
        replica.follower.tip.head.set(Head::of(log.state()));
        replica.follower.tip.sealed.set(Some(log.versions.last().unwrap().0.clone().into()));
        replica.dates.boot_id.get_or_init(|| 1);

        let (own, is_beyond) = (replica.dates.own_block(date_ms), step_ms > DAY_MS);
        assert_eq!(replica.dates.accepts_date(&own, log.time_ms), !is_beyond, "the stall is lost");
        assert_eq!(replica.dates.date_objection(), is_beyond.then_some(CannotVote::DateBehindLog));

        let parent_ms = std::mem::replace(&mut log.time_ms, date_ms);
        let mut order = log.take_date_back();
        order.proposal.cluster = replica.node.cluster.id;
        septet_ledger::testing::approve(&mut order);
        let mut ordering = Block { mandates: vec![order], ..own };
        assert!(replica.dates.stamp(&mut ordering, parent_ms));
        assert_eq!(ordering.is_idle(), !is_beyond);
    }
}

/// The log has stood still for 25 hours, and the clocks are behind by as much. Three sites ran all
/// the while. Two that were rebooted and two hostile ones lack only the vote of one of those.
#[test]
fn a_leader_proposes_no_date_that_its_uptime_shows_to_be_over_a_day_early() {
    let mut log = Log::new(1, 1);
    let uptime = Duration::from_millis(2 * DAY_MS + 3_600_000);
    let [ran, rebooted] = [0, 0].map(|seed| Replica::for_test_at(seed, uptime));
    log.time_ms = ran.node.date_ms();
    log.make_key();
    for leader in 1..=7 {
        log.append(|it| {
            (it.leader, it.uptime_ms, it.boot_id, it.sign_more) = (leader, DAY_MS, 1, true)
        });
        log.time_ms += 2_000 * u64::from(leader == 6);
    }
    for (replica, boot_id) in [(&ran, 1), (&rebooted, 2)] {
        replica.follower.tip.head.set(Head::of(log.state()));
        replica.dates.boot_id.get_or_init(|| boot_id);
    }
    assert_eq!(ran.dates.date_objection(), Some(CannotVote::DateBehindLog));

    let mut block = Block { leader: ran.node.site, sign_more: true, ..Block::default() };
    assert!(rebooted.dates.stamp(&mut block.clone(), log.time_ms));
    assert!(!ran.dates.stamp(&mut block, log.time_ms), "its proposal is the fifth vote");
    let mut empty = Block { leader: ran.node.site, ..Block::default() };
    assert!(!ran.dates.stamp(&mut empty, log.time_ms), "that block would replace its reading");
}

/// After a long power cut its clock is right, and unconfirmed. Two honest sites whose clocks came
/// back at the last seal and two hostile ones lack only its vote.
#[test]
fn a_leader_whose_date_is_unconfirmed_does_not_propose_that_of_the_last_block() {
    let (replica, sealed_s) = after_a_stop(30 * DAY_MS);
    replica.dates.boot_id.get_or_init(|| 1);
    let mut block = Block { leader: replica.node.site, sign_more: true, ..Block::default() };
    assert!(
        !replica.dates.stamp(&mut block, 1000 * u64::from(sealed_s)),
        "its proposal is the fifth vote"
    );
}

#[test]
fn a_stall_of_a_day_needs_no_confirmation_at_a_site_that_ran_throughout() {
    const STALL_MS: u64 = DAY_MS + 3_600_000;
    let [led_at, now] = [DAY_MS, DAY_MS + STALL_MS].map(Duration::from_millis);
    let accepts = |[since, seen]: [Duration; 2], boot_id: u32, error_ms: u64| {
        let (replica, stopped_ms) = after_a_lap(STALL_MS + error_ms, boot_id, DAY_MS + STALL_MS);
        *replica.dates.vigil.lock() = Some(septet_server::Vigil::kept(since, seen));
        replica.dates.accepts_date(&replica.dates.own_block(replica.node.date_ms()), stopped_ms)
    };
    assert!(accepts([led_at, now], 0, 0), "the true date needs a confirmation");
    assert!(!accepts([led_at, now], 0, 3_600_000), "the wall clock was stepped");
    assert!(!accepts([led_at, now], 1, 0), "the machine was rebooted");
    assert!(!accepts([now, now], 0, 0), "the site was stopped");
    assert!(!accepts([led_at, led_at], 0, 0), "the machine was suspended or restored");
}

#[test]
fn a_confirmation_is_of_one_date_and_for_one_leap() {
    let mut log = Log::serving(1, 1);
    let confirmation = Confirmation { date_ms: log.time_ms + 3 * DAY_MS, uptime_ms: 7_000 };
    assert_eq!(confirmation.to_string().parse::<Confirmation>().unwrap(), confirmation);
    let allows = |log: &Log, days_by_date: u64, days_by_uptime: u64| {
        let date_ms = confirmation.date_ms + days_by_date * DAY_MS;
        let clock = log.state().progress.clock;
        confirmation.allows(&clock, date_ms, 7_000 + days_by_uptime * DAY_MS)
    };
    assert!(allows(&log, 0, 0) && allows(&log, 2, 2));
    assert!(!allows(&log, 2, 0), "the wall clock was stepped after it");

    log.idle(3 * DAY_MS);
    assert!(!allows(&log, 0, 0) && !allows(&log, 2, 2));
}
