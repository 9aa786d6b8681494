//! The guard against replicas that lag, stall and lie.

mod denials;
mod outage;
mod repeats;
mod rollback;
mod stage;
mod strangers;
mod ticks;
mod transfer;
mod tsig;
mod updates;

use crate::{
    black_hole::BlackHole,
    name, origin,
    signing::{now_ms, zone_key},
    submit::sign,
};
use domain::base::{Rtype, iana::Rcode};
use septet_client::guard::{Excuse, Guard, Lie, Mode};
use septet_server::{Fences, Response, Served, Unsealed, View, Wait};
use septet_zone::{
    Fact, Owner, Seal, Snapshot,
    answer::{Leaves, Query, Reply, Transport},
    nsec3,
    proof::{Attestation, Body, Evidence, Wants},
};
use stage::{Seen::*, *};
use std::time::Duration;

const ALL: [u8; 7] = [1, 2, 3, 4, 5, 6, 7];
const NEAREST: Mode = Mode::Nearest(Duration::from_secs(20));

fn assert_nobody_accused(guard: &Guard) {
    let metrics = guard.metrics();
    let lies = metrics.lines().filter(|line| line.starts_with("septet_guard_lies_total"));
    assert_eq!(lies.filter(|line| line.ends_with(" 0")).count(), 7 * 5, "{metrics}");
}

/// Answers unmarked from `version`, whatever height is asked for, and then edits the evidence.
fn rewriting(
    version: Served,
    edit: fn(&mut Body),
) -> impl Fn(&Query, &[u8]) -> Option<Vec<u8>> + Send {
    answering(version, None, edit)
}

/// As [`rewriting`], and marked with the text of `mark` if there is one.
fn answering(
    version: Served,
    mark: Option<&'static str>,
    edit: fn(&mut Body),
) -> impl Fn(&Query, &[u8]) -> Option<Vec<u8>> + Send {
    let view = View::settled(version);
    move |query, _| {
        let (mut ask, mut buffer) = (*query.ask()?, vec![0; 65_535]);
        ask.min_height = 0;
        let (message, now) = (ask.query(0, query), Duration::ZERO);
        let honest = view.respond(&message, Transport::Tcp, &mut Wait::new(now), now, &mut buffer);
        let Response::Reply(length) = honest else { return None };
        let mut body = Evidence::parse(&buffer[..length]).ok()?.body;
        edit(&mut body);
        let (body, mut reply) = (body.encode(), Reply::new(query, Transport::Tcp, &mut buffer));
        mark.into_iter().for_each(|text| reply.set_extended_error(3, text));
        reply.set_evidence(&body);
        let length = reply.finish();
        Some(buffer[..length].to_vec())
    }
}

fn resealed(version: Served, seal: Seal) -> Served {
    let snapshot = Snapshot::new(origin(), zone_key(), version.snapshot.trie().clone(), seal);
    Served { snapshot, ..version }
}

#[tokio::test]
async fn each_lie_is_discarded_and_counted_against_its_site() {
    let genuine = version(10, 10).snapshot.seal().clone();
    let unsigned = Seal { signature: [1; 64], ..version(11, 666).snapshot.seal().clone() };
    let omit = |body: &mut Body| {
        if let Body::ProofAndPauses(proof, _) = body {
            proof.leaves.clear();
        }
    };
    let unwhole = |body: &mut Body| {
        if let Body::ProofAndPauses(proof, _) = body {
            proof.seal = version_with(11, 666, &FIRST, |c| c.whole = false).snapshot.seal().clone();
        }
    };
    let keep: fn(&mut Body) = |_| {};
    let cases = [
        (resealed(version(10, 666), genuine), keep, Lie::BadProof),
        (resealed(version(11, 666), unsigned), keep, Lie::BadSeal),
        (version(11, 666), unwhole, Lie::BadSeal),
        (version(10, 10), omit, Lie::BadProof),
        (Served { roster: vec![[9; 32]; 7], ..version(10, 10) }, keep, Lie::BadProof),
        (version_with(3, 3, &FIRST, |claim| claim.time_ms -= 60_000), keep, Lie::OldSeal),
    ];
    let case = async |(shown, edit, lie)| {
        let stage = Stage::new(&[1, 2, 3]);
        stage.play(1, rewriting(shown, edit));
        let guard = stage.lenient_guard(Mode::Fresh, &[1, 2, 3]).await;
        until("the lie is counted", async || guard.lies(1, lie) > 0).await;
        // With only two honest sites, the liar's word must not make the third.
        assert!(matches!(serial(&guard).await, Marked(10)), "{lie:?}");
        assert_eq!(guard.lies(2, lie) + guard.lies(3, lie), 0);
    };
    futures::future::join_all(cases.map(case)).await;
}

#[tokio::test]
async fn a_false_digest_is_refuted() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.lenient_guard(Mode::Fresh, &[1, 2, 3]).await;
    // Being caught at this puts the site last, so that it is asked for a digest.
    stage.play(3, |_, message| Some(message[..12].to_vec()));
    until("the garbage is counted", async || guard.lies(3, Lie::Malformed) > 0).await;
    let falsify = |body: &mut Body| {
        if let Body::Digest(Attestation { digest, .. }) = body {
            digest[0] ^= 1;
        }
    };
    stage.play(3, rewriting(version(10, 10), falsify));
    until("the digest is refuted", async || {
        assert!(matches!(ink(&guard).await, Marked(10) | Fresh(10)));
        guard.lies(3, Lie::FalseDigest) > 0
    })
    .await;
}

#[tokio::test]
async fn two_sites_cannot_replay_a_recent_version() {
    let stage = Stage::new(&[1, 2, 3]);
    for site in [1, 2] {
        stage.play(site, rewriting(version(9, 9), |_| {}));
    }
    for question in [("ink.quill.", Rtype::NS), ("quill.", Rtype::SOA)] {
        let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
        // The one honest site has the newest version, and nobody to confirm it.
        assert_eq!(ask(&guard, question.0, question.1).await, Marked(10));
    }
}

#[tokio::test]
async fn an_early_seal_does_not_raise_the_floor() {
    let mut stage = Stage::new(&[1, 2, 3]);
    for site in [1, 2] {
        stage.play(site, rewriting(version(11, 10), |_| {}));
    }
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    until("a liar's proof may have been used", async || ink(&guard).await == Fresh(10)).await;
    for site in [4, 5] {
        stage.show(site, leased(version(10, 10)));
        stage.run(site, (site, 1));
    }
    until("five sites are in reach", async || guard.in_reach().len() == 5).await;
    for _ in 0..10 {
        assert_eq!(serial(&guard).await, Fresh(10));
        assert_eq!(ask(&guard, "none.quill.", Rtype::NS).await, Fresh(10));
    }
    for site in [1, 2] {
        stage.stop(site);
    }
    assert_eq!(ink(&guard).await, Fresh(10));
}

#[tokio::test]
async fn a_name_is_answered_though_no_two_sites_agree() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    // Each question finds a later version than the one before, anywhere.
    let height = std::sync::Arc::new(std::sync::atomic::AtomicU64::new(11));
    for site in [1, 2, 3] {
        let height = height.clone();
        stage.play(site, move |query, message| {
            let height = height.fetch_add(1, std::sync::atomic::Ordering::SeqCst);
            rewriting(version(height, height), |_| {})(query, message)
        });
    }
    for question in [("ink.quill.", Rtype::NS), ("quill.", Rtype::SOA)].repeat(10) {
        let before = height.load(std::sync::atomic::Ordering::SeqCst);
        let seen = ask(&guard, question.0, question.1).await;
        assert!(matches!(seen, Fresh(number) if u64::from(number) >= before), "{seen:?}");
    }
    assert_nobody_accused(&guard);
}

#[tokio::test]
async fn no_version_is_passed_on_below_an_earlier_one() {
    for mode in [Mode::Fresh, NEAREST] {
        let stage = Stage::new(&[1, 2, 3]);
        let guard = stage.guard(mode, &[1, 2, 3]).await;
        assert_eq!(serial(&guard).await, Fresh(10));
        for site in [1, 2, 3] {
            stage.play(site, rewriting(version(9, 9), |_| {}));
        }
        assert_eq!((ink(&guard).await, serial(&guard).await), (Failed, Failed));
        assert!(guard.lies(1, Lie::OldSeal) > 0);
    }
}

#[tokio::test]
async fn a_seal_from_the_future_is_not_recent_and_its_leap_accuses_nobody() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    assert_eq!(ink(&guard).await, Fresh(10));
    let ahead = |claim: &mut septet_zone::Claim| claim.time_ms = now_ms() + 3_600_000;
    stage.show(1, leased(version_with(11, 11, &FIRST, ahead)));
    for _ in 0..20 {
        ink(&guard).await;
    }
    for site in [2, 3] {
        stage.show(site, leased(version_with(11, 11, &FIRST, ahead)));
    }
    until("the answer is marked", async || ink(&guard).await == Marked(11)).await;
    assert_nobody_accused(&guard);

    for site in [1, 2, 3] {
        stage.show(site, leased(version(12, 12)));
    }
    until("the answer is fresh again", async || ink(&guard).await == Fresh(12)).await;
}

#[tokio::test]
async fn nearest_bounds_the_age_of_the_seal() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(NEAREST, &[1, 2, 3]).await;
    assert_eq!(ink(&guard).await, Fresh(10));
    // Bug 682. The word of three sites bounds what an answer lacks, even if its seal is older than that.
    for (height, age_ms, expected) in [(11, 21_000, Fresh(11)), (12, 31_000, Marked(12))] {
        let old = version_with(height, height, &FIRST, |claim| claim.time_ms = now_ms() - age_ms);
        let old = leased(old);
        (1..=3).for_each(|site| stage.show(site, old.clone()));
        assert_eq!(ink(&guard).await, expected);
    }
    assert_nobody_accused(&guard);
}

#[tokio::test]
async fn sites_that_answer_only_probes_are_hedged_around() {
    for mode in [Mode::Fresh, NEAREST] {
        let mut stage = Stage::new(&[1, 2]);
        for site in [1, 2] {
            stage.play(site, |query, _| (query.qtype() != Rtype::DNSKEY).then(Vec::new));
        }
        // A site that marks its probes ranks last, so the silent ones are asked first.
        for site in [3, 4, 5] {
            let cut_off = View { lease_until: Duration::ZERO, ..View::settled(version(10, 10)) };
            let honest = rewriting(version(10, 10), |_| {});
            stage.show(site, cut_off);
            stage.play(site, move |q, m| (q.qtype() != Rtype::DNSKEY).then(|| honest(q, m))?);
            stage.run(site, (site, 1));
        }
        let guard = stage.guard(mode, &[1, 2, 3, 4, 5]).await;
        until("both silent sites have been overtaken", async || {
            assert_eq!(ink(&guard).await, Fresh(10));
            guard.excuses(1, Excuse::Slow) + guard.excuses(2, Excuse::Slow) > 1
        })
        .await;
        assert_nobody_accused(&guard);
    }
}

#[tokio::test]
async fn sites_that_have_all_been_silent_are_still_asked() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    for site in [1, 2, 3] {
        stage.play(site, |query, _| (query.qtype() == Rtype::DNSKEY).then(Vec::new));
    }
    until("one that follows a silence is answered", async || {
        guard.in_reach().is_empty() && ink(&guard).await == Fresh(10)
    })
    .await;
}

#[tokio::test]
async fn one_site_cannot_answer_at_three_addresses() {
    let mut stage = Stage::new(&[1, 2, 3]);
    stage.run(2, (1, 1));
    stage.run(3, (1, 1));
    let guard = stage.lenient_guard(Mode::Fresh, &[1]).await;
    until("both are found out", async || {
        [2, 3].map(|s| guard.excuses(s, Excuse::WrongSite) > 0) == [true; 2]
    })
    .await;
    assert_eq!(ink(&guard).await, Marked(10));

    let strict = start_guard(stage.ports().collect(), Mode::Fresh, in_memory(&stage));
    strict.ready().await;
    assert_eq!(ink(&strict).await, Failed);
}

#[tokio::test]
async fn every_site_is_replaced_in_turn_with_no_gap() {
    let (mut stage, mut roster) = (Stage::new(&ALL), FIRST);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    for site in ALL {
        let height = 10 + u64::from(site);
        roster[usize::from(site) - 1] = 2;
        for any in ALL {
            stage.show(any, leased(version_with(height, height, &roster, |_| {})));
        }
        until("the old key is dropped", async || {
            assert_eq!(ink(&guard).await, Fresh(height as u32));
            guard.excuses(site, Excuse::Handover) > 0
        })
        .await;
        assert!(!guard.in_reach().contains(&site));
        stage.run(site, (site, 2));
        until("the new key is in force", async || guard.in_reach() == ALL).await;
    }
    assert_nobody_accused(&guard);
}

#[tokio::test]
async fn a_query_waits_while_all_sites_change_their_keys() {
    let five = [1, 2, 3, 4, 5];
    let stage = Stage::new(&five);
    let guard = stage.guard(Mode::Fresh, &five).await;
    for period in 2..6 {
        for site in five {
            let version = version_with(10 + u64::from(period), 10, &[period; 7], |_| {});
            stage.show(site, leased(version));
            stage.rekey(site, period);
        }
        assert_eq!(ink(&guard).await, Fresh(10));
    }
    assert_nobody_accused(&guard);
}

/// Between continents a site may hold a question for 1.6 s, and a guard may have to ask twice.
#[tokio::test]
async fn a_guard_outwaits_far_sites() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.far_guard(&[1, 2, 3]).await;
    for site in 1..=3 {
        let fences = Fences::of(&[Fact::Records(nsec3::hash(name("ink.quill.").as_slice()))]);
        stage.show(site, View { fenced: 11, fences, ..leased(version(10, 10)) });
    }
    let release = async {
        tokio::time::sleep(2 * Duration::from_millis(1_600)).await;
        (1..=3).for_each(|site| stage.show(site, leased(version(11, 11))));
    };
    let (held, ()) = tokio::join!(ink(&guard), release);
    assert_ne!(held, Failed, "the guard gives up before the sites answer");
    assert_eq!(held, Fresh(11));
}

#[tokio::test]
async fn a_guard_that_is_cut_off_from_far_sites_waits_no_longer() {
    let mut stage = Stage::new(&[1, 2, 3]);
    let guard = stage.far_guard(&[1, 2, 3]).await;
    stage.stop(3);
    until("it is out of reach", async || guard.in_reach() == [1, 2]).await;
    tokio::select! {
        biased;
        seen = ink(&guard) => assert_eq!(seen, Failed),
        () = tokio::time::sleep(Duration::from_millis(4_500)) => panic!("it still waits"),
    }
}

/// Sites 1 and 2 serve the guard's probes, and never reply about the name.
async fn ink_beside_two_that_stall(stage: &Stage, in_reach: &[u8], limit_ms: u64) -> Seen {
    let guard = stage.far_guard(in_reach).await;
    for site in 1..=2 {
        let fences = Fences::of(&[Fact::Records(nsec3::hash(name("ink.quill.").as_slice()))]);
        stage.show(site, View { fenced: 11, fences, ..leased(version(10, 10)) });
    }
    tokio::time::timeout(Duration::from_millis(limit_ms), ink(&guard))
        .await
        .expect("it still waits")
}

#[tokio::test]
async fn two_far_sites_that_stall_do_not_prolong_the_wait_in_an_outage() {
    for in_reach in [&ALL[..5], &ALL[..6]] {
        let stage = Stage::new(in_reach);
        for &site in &in_reach[2..] {
            stage.play(site, answering(version(10, 10), outage::OUTAGE, |_| {}));
        }
        assert_eq!(ink_beside_two_that_stall(&stage, in_reach, 4_500).await, Marked(10));
    }
}

#[tokio::test]
#[should_panic(expected = "it still waits")]
async fn known_bug_340_two_far_sites_that_stall_beside_one_honest_site_cost_a_query_only_1_5_s() {
    ink_beside_two_that_stall(&Stage::new(&[1, 2, 3]), &[1, 2, 3], 2_000).await;
}

#[tokio::test]
async fn stolen_identities_count_until_they_are_replaced_and_no_longer() {
    let mut stage = Stage::new(&ALL);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    assert_eq!(ink(&guard).await, Fresh(10));
    let handovers = |guard: &Guard| ALL.map(|site| guard.excuses(site, Excuse::Handover));
    for site in ALL {
        stage.show(site, leased(version_with(11, 11, &[2; 7], |_| {})));
    }
    until("the old keys are dropped", async || guard.in_reach().is_empty()).await;
    ALL.into_iter().for_each(|site| stage.run(site, (site, 2)));
    until("the new keys are in force", async || guard.in_reach() == ALL).await;
    assert_eq!(ink(&guard).await, Fresh(11));

    // A thief has every old key and every address, and would freeze the zone as it is, or was.
    for (height, roster) in [(11, [2; 7]), (10, FIRST)] {
        ALL.into_iter().for_each(|site| stage.stop(site));
        until("all connections are gone", async || guard.in_reach().is_empty()).await;
        let before = handovers(&guard);
        for site in ALL {
            stage.show(site, leased(version_with(height, height, &roster, |_| {})));
            stage.run(site, (site, 1));
        }
        until("the guard has met each old key", async || {
            assert!(!matches!(ink(&guard).await, Fresh(_)));
            handovers(&guard).iter().zip(before).all(|(now, before)| *now > before)
        })
        .await;
        assert!(guard.in_reach().is_empty());
    }

    // A guard that starts now knows no later roster, but goes by the age of the seal.
    for site in ALL {
        stage.show(site, leased(version_with(10, 10, &FIRST, |claim| claim.time_ms -= 3_600_000)));
    }
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    assert_eq!(ink(&guard).await, Marked(10));
}

#[tokio::test]
async fn unsigned_acknowledgments_from_all_sites_are_not_success() {
    let stage = Stage::new(&ALL);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    let reply = exchange(&guard, sign(Duration::from_secs(4)).bytes()).await;
    assert_eq!(reply.header().rcode(), Rcode::SERVFAIL);
}

#[tokio::test]
async fn connections_that_die_without_a_word_are_made_again() {
    let (stage, hole) = (Stage::new(&ALL), BlackHole::default());
    let ports = futures::future::join_all(stage.ports().map(|port| hole.before(port))).await;
    let guard = Stage::guard_of(ports, Mode::Fresh, &ALL).await;
    assert_eq!(ink(&guard).await, Fresh(10));
    hole.open();
    let began = std::time::Instant::now();
    assert_eq!(ink(&guard).await, Failed);
    until("it answers again", async || ink(&guard).await == Fresh(10)).await;
    println!("it answered again after {:?}", began.elapsed());
    assert_nobody_accused(&guard);
}

#[tokio::test]
async fn a_site_whose_seal_is_old_is_no_liar() {
    let stage = Stage::new(&ALL);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    // Its disk hangs, or it cannot publish, while it keeps its lease.
    stage.show(1, leased(version_with(3, 10, &FIRST, |claim| claim.time_ms -= 60_000)));
    let heard = || guard.excuses(1, Excuse::Stale) + guard.lies(1, Lie::OldSeal);
    until("its seal has been compared with newer ones", async || heard() > 2).await;
    assert_nobody_accused(&guard);
}

#[tokio::test]
async fn what_a_stranger_says_at_a_sites_address_is_not_held_against_the_site() {
    let mut stage = Stage::new(&[1, 2, 3]);
    let (forged, genuine) = (version(10, 666), version(10, 10).snapshot.seal().clone());
    stage.play(4, rewriting(resealed(forged, genuine), |_| {}));
    stage.play(5, |_, _| Some(vec![0xff; 12]));
    (4..=5).for_each(|site| stage.run(site, (site, 99)));
    // Someone on the path leads the guard's connection for site 6 to site 1.
    stage.show(6, leased(version(10, 10)));
    stage.run(6, (1, 1));
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    until("all three have been heard", async || {
        let metrics = guard.metrics();
        let counts = || metrics.lines().filter(|line| !line.ends_with(" 0"));
        (4..=6).all(|site| counts().any(|line| line.contains(&format!("site=\"{site}\",kind"))))
    })
    .await;
    assert_nobody_accused(&guard);
}

#[tokio::test]
async fn nearest_keeps_to_its_max_age_though_a_seal_is_dated_ahead() {
    const MAX_AGE: Duration = Duration::from_secs(1);
    for is_cut_off in [false, true] {
        let mut stage = Stage::new(&[1, 2, 3, 4]);
        let ahead = version_with(10, 10, &FIRST, |claim| claim.time_ms += 25_000);
        stage.play(1, rewriting(ahead, |_| {}));
        // The others answer only the guard's own questions, so the liar's answers come first.
        for site in 2..=4 {
            stage.play(site, |query, _| (query.qtype() == Rtype::NS).then(Vec::new));
        }
        let guard = stage.guard(Mode::Nearest(MAX_AGE), &[1, 2, 3, 4]).await;
        until("the nearest site's answer is passed on", async || {
            (2..=4).for_each(|site| stage.show(site, leased(version(10, 10))));
            ink(&guard).await == Fresh(10)
        })
        .await;
        for site in 2..=4 {
            match is_cut_off {
                true => stage.stop(site),
                false => stage.show(site, leased(version(11, 11))),
            }
        }
        tokio::time::sleep(MAX_AGE).await;
        assert_eq!(ink(&guard).await, Failed, "cut off: {is_cut_off}");
    }
}

#[tokio::test]
async fn a_query_is_asked_again_under_new_keys_while_two_sites_are_silent() {
    for mode in [Mode::Fresh, NEAREST] {
        let stage = Stage::new(&ALL);
        let guard = stage.guard(mode, &ALL).await;
        let (asked, mut all_asked) = tokio::sync::mpsc::unbounded_channel();
        for site in ALL {
            let asked = asked.clone();
            stage.play(site, move |query, _| {
                (query.qtype() == Rtype::NS).then(|| asked.send(site).map(|()| Vec::new()).ok())?
            });
        }
        let handover = async {
            for _ in ALL {
                all_asked.recv().await;
            }
            for site in 1..=5 {
                stage.play(site, |_, _| None);
                stage.show(site, leased(version_with(11, 11, &[2, 2, 2, 2, 2, 1, 1], |_| {})));
                stage.rekey(site, 2);
            }
        };
        assert_eq!(tokio::join!(ink(&guard), handover).0, Fresh(11), "{mode:?}");
    }
}

/// H33. Under load, each question that asks for freshness waits for the newest change. Here it waits for good.
#[tokio::test]
async fn a_query_waits_for_freshness_only_once_at_each_site() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.far_guard(&[1, 2, 3]).await;
    for (site, height) in [(1, 10), (2, 11), (3, 12)] {
        let [first, later] = [height, 12].map(|it| answering(version(it, it), None, |_| {}));
        let has_spoken = std::cell::Cell::new(false);
        stage.play(site, move |query, message| match query.qtype() {
            Rtype::NS if query.is_follow_up() => later(query, message),
            Rtype::NS if has_spoken.replace(true) => Some(Vec::new()),
            Rtype::NS => first(query, message),
            _ => None,
        });
    }
    assert_eq!(ink(&guard).await, Fresh(12));
}

/// So a query at a handover can take twice as long as a site may hold it.
#[tokio::test]
#[should_panic(expected = "it waits for freshness again")]
async fn known_bug_h33_nor_does_it_wait_again_when_the_keys_change() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.far_guard(&[1, 2, 3]).await;
    let (asked, mut all_asked) = tokio::sync::mpsc::unbounded_channel();
    for site in 1..=3 {
        let asked = asked.clone();
        stage.play(site, move |query, _| {
            (query.qtype() == Rtype::NS && !query.is_follow_up()).then(|| asked.send(site));
            None
        });
        stage.show(
            site,
            View { fenced: 11, fences: Fences::everything(), ..leased(version(10, 10)) },
        );
    }
    let handover = async {
        for _ in 1..=3 {
            all_asked.recv().await;
        }
        for site in 1..=3 {
            stage.show(site, leased(version_with(11, 11, &[2; 7], |_| {})));
            stage.rekey(site, 2);
        }
    };
    tokio::join!(ink(&guard), handover);
    assert!(all_asked.is_empty(), "it waits for freshness again");
}

/// H33. A probe waits for the site's lease, and here it waits for good.
#[tokio::test]
async fn a_guard_learns_new_keys_without_waiting_for_a_probe() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    for site in 1..=3 {
        stage.play(site, |query, _| {
            (query.qtype() == Rtype::DNSKEY && !query.is_follow_up()).then(Vec::new)
        });
    }
    for site in 1..=3 {
        stage.show(site, leased(version_with(11, 11, &[2; 7], |_| {})));
        stage.rekey(site, 2);
    }
    until("it answers under the new keys", async || ink(&guard).await == Fresh(11)).await;
}

#[tokio::test]
async fn the_serial_in_a_denial_includes_every_saved_update() {
    let stage = Stage::new(&[1, 2, 3]);
    for site in [1, 2] {
        stage.play(site, rewriting(version(9, 10), |_| {}));
    }
    // The honest site has only its word to give, and that names the same leaves.
    let wants_proof = |query: &Query| query.ask().unwrap().wants != Wants::Digest;
    // A site that marks its probes ranks last, and so is asked for a digest.
    let marked = answering(version(10, 10), Some(""), |_| {});
    stage.play(3, move |query, message| {
        let servfail = [&message[..2], &[0x80, 2, 0, 0, 0, 0, 0, 0, 0, 0]].concat();
        match query.qtype() {
            Rtype::DNSKEY => marked(query, message),
            _ => wants_proof(query).then_some(servfail),
        }
    });
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    let has_heard = || guard.excuses(3, Excuse::Stale) > 1;
    until("all three have been probed", async || has_heard()).await;
    assert_eq!(ask(&guard, "none.quill.", Rtype::NS).await, Failed);
}

#[tokio::test]
async fn names_whose_answers_read_many_or_large_leaves_are_proven() {
    let (deep, mut records) = (format!("{}quill.", "a.".repeat(123)), String::new());
    records += &format!("{deep} 60 IN NS ns7.\n");
    for number in 0..13 {
        let cut = format!("host{number}.quill.");
        records += &format!("shop.quill. 60 IN NS ns.{cut}\n");
        for host in (0..13).map(|n| format!("{0}.{0}.{0}.{n:046}.{cut}", "a".repeat(63))) {
            records += &format!("{cut} 60 IN NS {host}\n");
            records.extend((1..=4).map(|n| format!("{host} 60 IN AAAA 2001:db8::{n}\n")));
        }
    }
    records.extend((0..1_000).map(|number| format!("n{number}.quill. 60 IN NS ns.example.\n")));
    let version = version_of(&records, &Default::default(), 10, &FIRST, |_| {});
    let (stage, view) = (Stage::new(&[1, 2, 3]), leased(version));
    (1..=3).for_each(|site| stage.show(site, view.clone()));
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    let (mut stream, mut seen) = (connect(&guard, 1).await, Vec::new());
    for owner in ["shop.quill.", &deep, &deep[2..], &format!("b.{}", &deep[2..])] {
        let reply = exchange_on(&mut stream, &question(owner, Rtype::NS)).await;
        seen.push((reply.header().rcode(), reply.header_counts().nscount()));
    }
    let [found, denied] = [Rcode::NOERROR, Rcode::NXDOMAIN];
    assert_eq!(seen, [(found, 13), (found, 1), (found, 1), (denied, 1)]);
    assert_nobody_accused(&guard);
}

/// A site answers from a version before it is sealed, and a guard needs the seal.
#[tokio::test]
#[should_panic(expected = "the guard waits where a site does not")]
async fn known_bug_57_a_guard_waits_for_a_seal_where_a_site_does_not() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    let unsealed = Some(Unsealed { served: version(11, 11).into(), fences: Fences::default() });
    let view =
        View { unsealed, fenced: 11, fences: Fences::everything(), ..leased(version(10, 10)) };
    let (query, now) = (question("ink.quill.", Rtype::NS), Duration::ZERO);
    let at_site = view.respond(&query, Transport::Udp, &mut Wait::new(now), now, &mut [0; 512]);
    assert!(matches!(at_site, Response::Reply(_)));
    (1..=3).for_each(|site| stage.show(site, view.clone()));
    assert_eq!(ink(&guard).await, Fresh(11), "the guard waits where a site does not");
}

fn with_ds(cut: &str, count: usize) -> String {
    String::from_iter((0..count).map(|tag| format!("{cut} 60 IN DS {tag} 15 4 {:096}\n", 0)))
}

fn import_error(records: &str) -> Option<String> {
    let apex = "quill. 60 IN SOA ns.example. op.example. 1 1 1 1 1\nquill. 60 IN NS ns.example.";
    let text = format!("{apex}\n{records}");
    let imported =
        septet_zone::import::import_with_flaw(&origin(), "z", text.as_bytes(), |_| Owner(1));
    imported.err().map(|error| error.to_string())
}

#[test]
fn delegations_that_are_too_large_to_prove_are_refused_at_import() {
    let mut records = String::new();
    for (cut, count) in [("ink.quill.", 500), ("host.quill.", 780)] {
        records += &format!("{cut} 60 IN NS ns.host.quill.\n{}", with_ds(cut, count));
    }
    records += "ns.host.quill. 60 IN A 192.0.2.1\n";
    assert!(import_error(&records).unwrap().starts_with("z:3: this name's records"));
}

/// Nearly every leaf is as large as the import lets it be, so most answers read only such.
#[tokio::test]
async fn every_answer_is_proven_in_a_zone_of_the_largest_names() {
    let largest = |records: &dyn Fn(usize) -> String| {
        let counts = Vec::from_iter(0..1_000);
        records(counts.partition_point(|&count| import_error(&records(count)).is_none()) - 1)
    };
    let mut records = String::new();
    for name in ["quill.", "co.quill."] {
        let text = |number| format!("{name} 60 IN TXT {number:030}\n");
        records += &largest(&|count| (0..count).map(text).collect());
    }
    let cuts = Vec::from_iter((0..12).map(|number| format!("d{number}.co.quill.")));
    for (cut, next) in cuts.iter().zip(cuts.iter().cycle().skip(1)) {
        let servers = format!("{cut} 60 IN NS a.{next}\n{cut} 60 IN NS no{cut}\n");
        records += &largest(&|count| servers.clone() + &with_ds(cut, count));
    }
    // Its first host leaves the proof just short of the size at which no more are looked up.
    for count in (30..130).step_by(2) {
        records += &format!("s{count}.quill. 60 IN NS a.d0.co.quill.\n");
        records += &format!("s{count}.quill. 60 IN NS nowhere{count}.co.quill.\n");
        records += &with_ds(&format!("s{count}.quill."), count);
    }
    let view = leased(version_of(&records, &Default::default(), 10, &FIRST, |_| {}));
    let stage = Stage::new(&[1, 2, 3]);
    (1..=3).for_each(|site| stage.show(site, view.clone()));
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    let mut stream = connect(&guard, 1).await;
    let absent = (0..40).map(|number| (format!("x{number}.co.quill."), Rcode::NXDOMAIN));
    let found = (30..130).step_by(2).map(|count| format!("s{count}.quill.")).chain(cuts);
    for (owner, rcode) in found.map(|cut| (cut, Rcode::NOERROR)).chain(absent) {
        let mut query = question(&owner, Rtype::NS);
        // An OPT record with the DO bit.
        query.extend([0, 0, 41, 4, 208, 0, 0, 0x80, 0, 0, 0]);
        query[11] = 1;
        assert_eq!(exchange_on(&mut stream, &query).await.header().rcode(), rcode, "{owner}");
    }
}

/// At a handover a site can for a moment have no key, or not the one in the guard's roster.
#[tokio::test]
async fn a_site_that_has_just_been_lost_is_dialled_again_without_growing_pauses() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    stage.rekey(1, 2);
    let began = std::time::Instant::now();
    until("it has been dialled ten times", async || guard.excuses(1, Excuse::Handover) >= 10).await;
    // Pauses that double take 2.75 s at least.
    assert!(began.elapsed() < Duration::from_millis(2_750), "{:?}", began.elapsed());
}

#[tokio::test]
async fn no_type_or_name_in_a_query_gets_an_honest_site_accused() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    let hash = format!("{}.quill.", "v".repeat(32));
    let names = ["QUILL.", "ink.quill.", "a.ink.quill.", "_seal.quill.", "a._seal.quill."];
    for owner in names.into_iter().chain(["*.quill.", &hash]) {
        for rtype in (0..=66).chain(248..=256).map(Rtype::from_int) {
            let mut query = question(owner, rtype);
            // Class ANY, and an OPT record with the DO bit and ZONEVERSION.
            let plain = exchange(&guard, &query).await;
            query.splice(
                query.len() - 1..,
                [255, 0, 0, 41, 4, 208, 0, 0, 0x80, 0, 0, 4, 0, 19, 0, 0],
            );
            query[11] = 1;
            for reply in [plain, exchange(&guard, &query).await] {
                assert_ne!(reply.header().rcode(), Rcode::SERVFAIL, "{owner} {rtype}");
            }
        }
    }
    assert_nobody_accused(&guard);
}

/// The proof of version 10 is too large for the address of `c.pen.quill.`. Version 11 makes room for
/// it, though it changes no fact of the answer, and version 12 changes it. All three are saved.
#[tokio::test]
async fn no_old_address_is_passed_on_that_an_earlier_proof_had_no_room_for() {
    let zone = |height, absent: &str| {
        let mut records = String::new();
        for (cut, count) in [("large.quill.", 220), ("big.quill.", 280 * usize::from(height == 10))]
        {
            records += &format!("{cut} 60 IN NS ns.example.\n{}", with_ds(cut, count));
        }
        for host in ["a.large.quill.", &format!("b.{absent}"), "c.pen.quill."] {
            records += &format!("ink.quill. 60 IN NS {host}\n");
        }
        let address = if height < 12 { "192.0.2.11" } else { "192.0.2.12" };
        records += &format!("pen.quill. 60 IN NS c.pen.quill.\nc.pen.quill. 60 IN A {address}\n");
        version_of(&records, &Default::default(), height, &FIRST, |_| {})
    };
    let (hash, any) = (|owner: &str| nsec3::hash(name(owner).as_slice()), zone(10, "x.quill."));
    let is_denied_by_big = |owner: &String| {
        *any.snapshot.leaves().at_or_covering(&hash(owner)).unwrap().0 == hash("big.quill.")
    };
    let absent = (0..).map(|number| format!("x{number}.quill.")).find(is_denied_by_big).unwrap();
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    (1..=2).for_each(|site| stage.play(site, rewriting(zone(11, &absent), |_| {})));
    let (big, pen) = (hash("big.quill."), hash("pen.quill."));
    let fences = Fences::of(&[Fact::Records(big), Fact::Nsec3(big), Fact::Records(pen)]);
    stage.show(3, View { fenced: 12, fences, ..leased(zone(10, &absent)) });

    let address = async || {
        let reply = exchange(&guard, &question("ink.quill.", Rtype::NS)).await;
        reply.as_slice().windows(4).find(|it| it[..3] == [192, 0, 2]).map(|it| it[3])
    };
    let twelve = leased(zone(12, &absent));
    let catch_up = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        stage.show(3, twelve.clone());
    };
    assert_ne!(tokio::join!(address(), catch_up).0, Some(11), "the address is stale");
    for site in 1..=2 {
        stage.show(site, twelve.clone());
        stage.play(site, |_, _| None);
    }
    assert_eq!(address().await, Some(12));
}

/// H24. The proof for such a query hides the data that is signed.
#[tokio::test]
async fn no_liar_gets_an_old_signature_through() {
    let with_address = |height| {
        let host = format!("host.quill. 60 IN A 192.0.2.{height}\n");
        version_of(&host, &Default::default(), height, &FIRST, |_| {})
    };
    for liars in [[1, 2], [3, 4], [5, 6], [6, 7]] {
        let stage = Stage::new(&ALL);
        ALL.into_iter().for_each(|site| stage.show(site, leased(with_address(11))));
        let guard = stage.guard(Mode::Fresh, &ALL).await;
        let signature = async || {
            let reply = exchange(&guard, &question("host.quill.", Rtype::RRSIG)).await;
            assert_eq!(reply.header_counts().ancount(), 1);
            reply.into_octets().split_off(2)
        };
        let old = signature().await;
        for site in ALL {
            match liars.contains(&site) {
                true => stage.play(site, rewriting(with_address(11), |_| {})),
                false => stage.show(site, leased(with_address(12))),
            }
        }
        assert_ne!(signature().await, old, "{liars:?}");
    }
}
