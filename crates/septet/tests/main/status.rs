//! What `septet status` makes of reports, two of which may be lies.

use septet::status::summary::{Health, Summary};
use septet_client::{Cluster, ReplicaEntry};
use septet_ledger::{
    CannotVote, Level, MirrorStatus, Phase, Problem, ProblemKind, Protocol, Status,
};

const DAY_S: u64 = 86_400;

fn dnskey(seed: u8) -> String {
    let key = ed25519_dalek::SigningKey::from_bytes(&[seed; 32]).verifying_key();
    septet_zone::ZoneKey(key.to_bytes()).dnskey_text(&"quill.".parse().unwrap())
}

/// Seven sound sites at the time 0, after `change`.
fn summary(change: impl FnOnce(&mut [Option<Status>])) -> Summary {
    let sound = Status {
        state: Phase::Serving,
        serial: Some(5),
        height: 50,
        key_period: 3,
        earliest_expiry_s: Some(7 * DAY_S),
        signature_lifetime_s: 14 * DAY_S as u32,
        ..Status::default()
    };
    let entry = |id| ReplicaEntry::remote(id, [192, 0, 2, id].into(), 53, 5380);
    let cluster = Cluster {
        origin: "quill.".parse().unwrap(),
        dnskey: dnskey(1),
        replicas: (1..=7).map(entry).collect(),
        mirrors: Vec::new(),
        query_wait_ms: None,
        registrars: Vec::new(),
    };
    let mut reports = vec![Some(sound); 7];
    change(&mut reports);
    let genuine = |status| septet_client::Report { status, is_genuine: true };
    let reports = Vec::from_iter(reports.into_iter().map(|it| it.map(genuine)));
    Summary::new(&cluster, &reports, &[], 0, None, Vec::new())
}

fn with(sites: usize, change: impl Fn(&mut Status)) -> Summary {
    summary(|reports| reports[7 - sites..].iter_mut().flatten().for_each(change))
}

#[test]
fn each_site_that_is_down_uses_up_a_fault() {
    for (down, health) in
        [Health::Ok, Health::Warning, Health::Warning, Health::Critical].into_iter().enumerate()
    {
        let summary = summary(|reports| reports[..down].fill(None));
        assert_eq!((summary.health, summary.faults_to_spare), (health, 2 - down as i64));
    }
    assert!(summary(|reports| reports.fill(None)).to_string().contains("No replica answers"));
}

#[test]
fn an_upgrade_is_a_warning_until_the_level_has_risen() {
    let of_0_2_0 =
        r#"{"release":"0.2.0","max_level":8,"level":8,"protocols":{"oldest":7,"newest":7}}"#;
    let old: Status = serde_json::from_str(of_0_2_0).unwrap();
    let upgraded = |sites: usize, raised: usize| {
        summary(|reports| {
            for (at, it) in reports.iter_mut().flatten().rev().enumerate() {
                (it.release, it.max_level, it.protocol) = match at < sites {
                    true => (Some("next".into()), Level::NEWEST, Protocol::SPOKEN),
                    false => (old.release.clone(), old.max_level, old.protocol),
                };
                it.level = if at < raised { Level::NEWEST } else { old.level };
            }
        })
    };
    assert_eq!(upgraded(0, 0).health, Health::Ok);
    let half_way = upgraded(4, 0);
    let screen = half_way.to_string();
    assert!(screen.contains("Sites 1, 2, 3 run another release than sites 4, 5, 6, 7"), "{screen}");
    assert!(screen.contains("level 8, release next at sites 4, 5, 6, 7; 0.2.0 at"), "{screen}");
    let json = serde_json::to_value(&half_way).unwrap();
    assert!(json["level"] == 8 && json["replicas"][0]["release"] == "0.2.0", "{json}");
    assert_eq!(json["replicas"][6]["protocols"], serde_json::json!({"oldest": 10, "newest": 10}));

    // Two liars cannot end the warning.
    for (raised, health) in [(0, Health::Warning), (2, Health::Warning), (7, Health::Ok)] {
        let summary = upgraded(7, raised);
        assert_eq!(summary.health, health, "{summary}");
        assert_eq!(summary.to_string().contains("is still at level 8"), health != Health::Ok);
    }
}

#[test]
fn a_site_that_serves_but_cannot_vote_uses_up_a_fault() {
    let summary = with(2, |report| report.cannot_vote = Some(CannotVote::NotInRoster));
    assert_eq!((summary.health, summary.faults_to_spare), (Health::Warning, 0));
    assert!(summary.to_string().contains("Site 7 cannot vote"), "{summary}");
    let failing =
        with(1, |r| (r.state, r.cannot_vote) = (Phase::CutOff, Some(CannotVote::DiskFailing)));
    assert!(failing.advice[0].contains("its disk takes no writes"), "{failing}");
}

#[test]
fn a_site_whose_date_differs_from_the_others_is_a_fault_and_is_not_told_to_confirm_it() {
    let summary = summary(|reports| {
        reports.iter_mut().flatten().for_each(|report| report.date_ms = Some(2_000));
        let last = reports[6].as_mut().unwrap();
        (last.date_ms, last.cannot_vote) = (Some(3_000 * DAY_S), Some(CannotVote::DateUnconfirmed));
        reports[5].as_mut().unwrap().date_ms = Some(15_000);
    });
    assert_eq!((summary.health, summary.faults_to_spare), (Health::Warning, 0));
    let screen = summary.to_string();
    assert!(screen.contains("+15s") && !screen.contains("--confirm-date"), "{screen}");
}

/// A site reads its clock a moment after status has read its own.
#[test]
fn a_skew_is_rounded_to_the_nearest_unit_that_is_shown() {
    for (skew_s, shown) in
        [(119, "+119s"), (599, "+10m"), (10_799, "+3h"), (365 * DAY_S - 1, "+365d 0h")]
    {
        let screen = with(1, |report| report.date_ms = Some(1_000 * skew_s)).to_string();
        assert!(screen.contains(shown), "{screen}");
    }
}

#[test]
fn clocks_that_are_each_near_the_median_and_far_from_each_other_leave_fewer_faults_to_spare() {
    let spread = |dates_s: [u64; 7]| {
        let summary = summary(|reports| {
            for (report, date_s) in reports.iter_mut().flatten().zip(dates_s) {
                report.date_ms = Some(1_000 * date_s);
            }
        });
        (summary.health, summary.faults_to_spare)
    };
    assert_eq!(spread([0, 0, 0, 5, 10, 10, 10]), (Health::Ok, 2));
    assert_eq!(spread([0, 0, 0, 7, 14, 14, 14]), (Health::Warning, 0));
    assert_eq!(spread([0, 0, 7, 7, 14, 14, 14]), (Health::Warning, 1));
}

#[test]
fn sites_that_sign_with_another_key_than_the_files_are_critical_and_two_liars_cannot_feign_it() {
    let signing = |sites, seed| with(sites, |report| report.dnskey = Some(dnskey(seed))).health;
    assert_eq!([signing(7, 1), signing(2, 2)], [Health::Ok; 2]);
    assert_eq!(signing(7, 2), Health::Critical);
}

#[test]
fn a_date_that_has_gone_back_is_reported_and_two_liars_cannot_feign_it() {
    let jumped = |sites, jump_ms| with(sites, |report| report.date_jump_ms = jump_ms);
    assert_eq!([jumped(2, -600_000).health, jumped(7, 600_000).health], [Health::Ok; 2]);
    assert_eq!(jumped(5, -60_000).health, Health::Warning);
    assert_eq!(jumped(5, -600_000).health, Health::Critical);
    assert!(jumped(5, -600_000).to_string().contains("operator propose take-date-back"));
}

#[test]
fn a_log_that_is_ahead_is_reported_and_two_liars_cannot_feign_it() {
    let ahead = |sites, ahead_s: u64| {
        summary(|reports| {
            for (index, report) in reports.iter_mut().flatten().enumerate() {
                report.log_date_ms = Some(if index < sites { 1_000 * ahead_s } else { 0 });
            }
        })
    };
    assert_eq!(ahead(2, 9 * DAY_S).health, Health::Ok);
    assert_eq!(ahead(5, 600).health, Health::Warning);
    assert_eq!(ahead(5, 9 * DAY_S).health, Health::Critical);
    assert!(ahead(5, 9 * DAY_S).to_string().contains("operator propose take-date-back"));
}

#[test]
fn liars_at_a_height_between_the_others_cannot_choose_the_serial() {
    for (first, lie) in [(5, 666), (5, 0), (5, 1 << 31), (u32::MAX, 666), (u32::MAX, 1 << 31)] {
        let summary = summary(|reports| {
            for (report, step) in reports.iter_mut().flatten().zip([0, 0, 1, 2, 2]) {
                (report.height, report.serial) = (50 + step, Some(first.wrapping_add(step as u32)));
            }
            for report in reports[5..].iter_mut().flatten() {
                (report.height, report.serial) = (51, Some(lie));
            }
        });
        assert!(summary.serial.unwrap().wrapping_sub(first) <= 2, "{:?}", summary.serial);
    }
}

#[test]
fn a_problem_is_shown_with_its_text_and_is_no_fault() {
    let problem = Problem { kind: ProblemKind::DamagedFile, text: "zone.key\x1b is bad".into() };
    let summary = with(1, |report| report.problems = vec![problem.clone(); 1_000]);
    assert_eq!((summary.health, summary.faults_to_spare), (Health::Warning, 2));
    let screen = summary.to_string();
    assert!(screen.contains("Site 7, damaged-file: zone.key? is bad") && screen.len() < 2_000);
    let json = serde_json::to_value(&summary).unwrap();
    assert_eq!(json["replicas"][6]["problems"][0]["kind"], "damaged-file");
}

#[test]
fn it_takes_three_sites_to_say_anything_of_others_or_of_the_zone() {
    type Claim = fn(&mut Status);
    let claims: [(Claim, &str); 3] = [
        (|report| report.lies = [(1, 9)].into(), "Site 1 was caught lying"),
        (|report| report.silent = vec![1], "Site 1 is not heard by its peers"),
        (|report| report.frozen = true, "frozen"),
    ];
    for (claim, advice) in claims {
        let (two, three) = (with(2, claim), with(3, claim));
        assert_eq!((two.health, three.health), (Health::Ok, Health::Warning), "{advice}");
        assert!(!two.to_string().contains(advice) && three.to_string().contains(advice));
    }
    let boast: Claim = |r| (r.height, r.serial, r.key_period) = (u64::MAX, Some(9), 9);
    assert_eq!((with(2, boast).serial, with(2, boast).key_period), (Some(5), Some(3)));
    assert_eq!((with(3, boast).serial, with(3, boast).key_period), (Some(9), Some(9)));
}

#[test]
fn the_chair_is_the_latest_that_three_sites_name() {
    let with_newer = |sites: usize| {
        summary(|reports| {
            for (index, report) in reports.iter_mut().flatten().enumerate() {
                (report.height, report.chair, report.deputy) =
                    if index < sites { (60, Some(5), Some(4)) } else { (50, Some(7), Some(6)) };
            }
        })
    };
    assert!(with_newer(2).to_string().contains("site 7 is the chair, and site 6 its deputy\n"));
    let json = serde_json::to_value(with_newer(3)).unwrap();
    assert!(json["chair"] == 5 && json["deputy"] == 4, "{json}");
    assert!(!summary(|_| {}).to_string().contains("chair"), "an old level has none");
}

#[test]
fn false_data_from_three_sites_addresses_is_a_warning_and_makes_none_a_liar_or_a_fault() {
    let suspect = |report: &mut Status| report.suspicions = [(1, 9), (2, 9), (3, 9)].into();
    let (two, all) = (with(2, suspect), with(7, suspect));
    assert_eq!((two.health, all.health, all.faults_to_spare), (Health::Ok, Health::Warning, 2));
    assert!(all.advice[0].contains("on the path") && !all.to_string().contains("lying"), "{all}");
}

#[test]
fn liars_can_neither_feign_nor_hide_an_expiry() {
    let in_days = |days| move |report: &mut Status| report.earliest_expiry_s = Some(days * DAY_S);
    assert_eq!(with(2, in_days(0)).health, Health::Ok);
    assert_eq!(with(5, in_days(4)).health, Health::Warning);
    assert_eq!(with(5, in_days(1)).health, Health::Critical);
}

#[test]
fn an_urgent_renewal_shows_its_progress_and_two_sites_cannot_feign_one() {
    let renewing =
        |report: &mut Status| (report.earliest_expiry_s, report.renewal) = (Some(0), Some(0.425));
    assert_eq!((with(2, renewing).health, with(2, renewing).renewal_percent), (Health::Ok, None));
    let screen = with(5, renewing).to_string();
    assert!(screen.starts_with("CRITICAL") && screen.contains("renewal 42% done"), "{screen}");
}

#[test]
fn no_runbook_that_ends_the_cluster_is_named_while_waiting_would_do() {
    let troubles: [fn(&mut Status); 4] = [
        |report| report.earliest_expiry_s = Some(0),
        |report| (report.earliest_expiry_s, report.renewal) = (Some(0), Some(0.1)),
        |report| (report.earliest_expiry_s, report.state) = (Some(0), Phase::CutOff),
        |report| report.cannot_vote = Some(CannotVote::CatchingUp),
    ];
    let mut waiting = Vec::from(troubles.map(|trouble| with(7, trouble)));
    // These three only have their HTTP ports closed: their peers still hear them.
    waiting.push(summary(|reports| reports[..3].fill(None)));
    for summary in waiting {
        assert_eq!(summary.health, Health::Critical);
        assert!(!summary.to_string().contains("runbooks/"), "{summary}");
    }
    let three_gone = summary(|reports| {
        reports[..3].fill(None);
        reports.iter_mut().flatten().for_each(|report| report.silent = vec![1, 2, 3]);
    });
    assert!(three_gone.advice[0].contains("Waiting loses nothing"));
    assert!(three_gone.advice.last().unwrap().contains("cannot be undone"));
}

#[test]
fn a_report_cannot_write_to_the_terminal() {
    let text = format!("\x1b[2J\nOK: all is well{}", "!".repeat(9_000));
    let screen = with(1, |report| report.recovery = Some(text.clone())).to_string();
    assert!(!screen.contains('\x1b') && !screen.contains("\nOK") && screen.len() < 2_000);
}

#[test]
fn waiting_is_advised_for_two_unfit_sites_and_not_for_three() {
    let unfit = |report: &mut Status| {
        report.cannot_vote = Some(CannotVote::NotInRoster);
        report.problems = vec![Problem { kind: ProblemKind::Unfit, text: String::new() }];
    };
    let two = with(2, unfit).to_string();
    assert!(two.contains("a new incarnation takes over") && !two.contains("runbooks/"), "{two}");
    let three = with(3, unfit);
    assert!(three.advice[0].contains("Put those sites' own folders back"), "{three}");
    assert!(three.advice.last().unwrap().contains("cannot be undone"), "{three}");
    let screen = three.to_string();
    assert!(!screen.contains("so wait for") && !screen.contains("Waiting loses"), "{screen}");
}

#[test]
fn a_link_is_slow_if_both_of_its_ends_measure_more_than_the_genesis_says() {
    let on_the_map = |change: fn(u8, &mut Status)| {
        let delays = include_str!("../../../../deploy/world.csv").parse().unwrap();
        let settings = septet_ledger::Settings { delays, ..Default::default() };
        summary(|reports| {
            for (me, report) in (1..).zip(reports.iter_mut().flatten()) {
                let measure = |site| (site, delays.round_trip(me, site).as_millis() as u16 + 2);
                report.round_trips_ms = (1..=7).filter(|site| *site != me).map(measure).collect();
                report.settings = Some(settings);
                change(me, report);
            }
        })
    };
    // Two liars can neither change the table, nor make an honest site's other links look slow.
    let sound = on_the_map(|me, report| {
        if me <= 2 {
            report.settings = Some(Default::default());
            report.round_trips_ms.extend((3..=7).map(|site| (site, u16::MAX)));
        }
    });
    assert_eq!(sound.health, Health::Ok, "{sound}");
    assert!(sound.to_string().contains(" 330/328"), "{sound}");

    let slow =
        on_the_map(|me, report| report.round_trips_ms.extend((me >= 6).then_some((13 - me, 500))));
    assert_eq!((slow.health, slow.faults_to_spare), (Health::Warning, 2));
    assert!(
        slow.advice[0].contains("sites 6-7,") && slow.to_string().contains("!500/328"),
        "{slow}"
    );
    let [sound, slow] = [sound, slow].map(|summary| summary.distances.unwrap());
    assert_eq!((sound.links.len(), sound.bound_ms), (21, slow.bound_ms));
    assert!(slow.measured_bound_ms > sound.measured_bound_ms + 500);
}

#[test]
fn far_sites_without_a_serial_period_are_advised_to_order_one() {
    let advises = |one_way_ms, sites_without| {
        let delays = septet_ledger::Delays::uniform(std::time::Duration::from_millis(one_way_ms));
        let summary = summary(|reports| {
            for (me, report) in (1..).zip(reports.iter_mut().flatten()) {
                report.settings = Some(septet_ledger::Settings { delays, ..Default::default() });
                report.serial_period_ms = if me <= sites_without { 0 } else { 3_000 };
                report.height = 9;
            }
        });
        assert_eq!(summary.health, Health::Ok, "{summary}");
        summary.to_string().contains("set-serial-period 30s")
    };
    assert_eq!([advises(164, 7), advises(164, 2), advises(25, 7)], [true, false, false]);
}

/// The first `down` sites are down, and the others answer in an outage, after `change`.
fn outage(down: u8, change: impl Fn(u8, &mut Status)) -> Summary {
    summary(|reports| {
        reports[..down.into()].fill(None);
        for (site, report) in (down + 1..).zip(reports.iter_mut().flatten()) {
            (report.state, report.is_in_outage) = (Phase::CutOff, true);
            report.silent = (1..=down).collect();
            change(site, report);
        }
    })
}

#[track_caller]
fn assert_says(summary: &Summary, said: &[&str], unsaid: &[&str]) {
    let screen = summary.to_string();
    said.iter().for_each(|text| assert!(screen.contains(text), "{text} is not in {screen}"));
    unsaid.iter().for_each(|text| assert!(!screen.contains(text), "{text} is in {screen}"));
}

#[test]
fn in_an_outage_it_says_who_answers_and_what_their_answers_lack() {
    let summary = outage(3, |site, report| {
        report.is_in_outage = site != 4;
        (report.is_serial_in_doubt, report.denials_lack_soa) = (site > 5, site == 7);
    });
    let said = [
        "CRITICAL: quill. has 3 of 7 sites serving, 3 with marked answers; too many faults; updates wait\n",
        "At sites 5, 6, 7, answers are marked",
        "At sites 6, 7, the serial is in doubt",
        "At site 7, denials lack their SOA",
        "Site 4 has no quorum, and refuses queries",
    ];
    assert_says(&summary, &said, &["Site 5", "No site in reach"]);
    let json = serde_json::to_value(&summary).unwrap();
    let row = |site: usize| ["state", "answers"].map(|it| json["replicas"][site - 1][it].as_str());
    assert_eq!([row(3), row(4)], [[Some("down"), None], [Some("cut-off"), Some("refuses")]]);
    assert_eq!((row(5)[1], json["updates_wait"].as_bool()), (Some("marked"), Some(true)));
}

#[test]
fn closed_http_ports_are_no_outage() {
    let summary = summary(|reports| reports[..3].fill(None));
    assert_says(&summary, &["may have stopped"], &["updates wait", "marked"]);
}

#[test]
fn the_last_two_sites_are_told_how_to_serve_and_when_their_signatures_expire() {
    let summary = outage(5, |_, report| report.is_in_outage = false);
    assert_says(&summary, &["0 of 7", "last-sites.md", "signatures good for 7d"], &[]);
}

#[test]
fn in_a_rescue_nobody_is_told_to_wait_or_to_start_a_withdrawn_site() {
    let withdrawn = |sites: u8| {
        outage(4, |site, report| {
            (report.has_withdrawn, report.earliest_expiry_s) = (site > 7 - sites, Some(DAY_S));
        })
    };
    let unsaid = ["Waiting loses", "Site 7", "cannot be undone", "renewal goes on by itself"];
    assert_says(&withdrawn(1), &["A rescue has begun (withdrawn: 7)", "updates wait"], &unsaid);
    let said = ["3 of 7 sites serving", "takes no more updates", "refound.md", "nothing renews"];
    assert_says(&withdrawn(3), &said, &[&unsaid[..], &["site start"]].concat());
}

#[test]
fn two_sites_can_feign_neither_an_outage_nor_a_rescue() {
    let summary = with(2, |report| {
        (report.state, report.has_withdrawn) = (Phase::CutOff, true);
        (report.is_in_outage, report.denials_lack_soa) = (true, true);
    });
    let said = ["WARNING", "Site 7 has withdrawn from a cluster that goes on"];
    assert_says(&summary, &said, &["updates wait", "renew-signatures.md", "is down"]);
}

/// Bug 850.
#[test]
fn a_site_at_its_memory_limit_is_a_fault() {
    assert_eq!(with(3, |report| report.memory_percent = 99).faults_to_spare, 2);
    assert_eq!(with(2, |report| report.memory_percent = 100).faults_to_spare, 0);
    let stopped = with(3, |report| report.memory_percent = 100);
    assert_eq!((stopped.health, stopped.updates_wait), (Health::Critical, true));
    assert!(stopped.to_string().contains("memory_mb"), "{stopped}");
}

/// Bug H42.
#[test]
fn a_silent_secondary_and_a_mirrors_failing_clock_are_warnings() {
    let warning = |change: &dyn Fn(&mut Status)| {
        let summary = with(1, change);
        assert_eq!((summary.health, summary.faults_to_spare), (Health::Warning, 2));
        summary.advice.concat()
    };
    assert!(
        warning(&|it| it.failing_secondaries = 1).starts_with("A secondary of site 7 does not")
    );
    let heard = MirrorStatus { name: "ams".into(), silent_ms: Some(0), ..MirrorStatus::default() };
    let slow = MirrorStatus { clock_failing: true, ..heard.clone() };
    assert!(warning(&|it| it.mirrors = vec![slow.clone()]).contains("mirrors ams: the timekeeper"));
    let primary = MirrorStatus { failing_secondaries: 1.try_into().ok(), ..heard };
    assert!(
        warning(&|it| it.mirrors = vec![primary.clone()]).contains("mirrors ams does not reply")
    );
}
