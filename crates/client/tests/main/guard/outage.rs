//! What a guard passes on when too few sites vouch for an answer.

use super::{
    ALL, NEAREST, answering, rewriting,
    stage::{Seen::*, *},
};
use domain::base::{MessageBuilder, Rtype, iana::Rcode, message_builder::OptBuilder};
use septet_client::guard::{Excuse, Guard, Mode};
use septet_server::{Fences, Outage, Served, View};
use septet_zone::proof::{Body, Wants};
use std::time::Duration;

/// The text with which a site marks a reply when it knows of an outage.
pub const OUTAGE: Option<&str> = Some("outage");

/// A site that knows of an outage, and has `version` as its newest.
pub fn in_outage(version: Served, is_serial_sure: bool) -> View {
    let outage = Outage { is_serial_sure, ..Outage::lasting(version.into()) };
    let fallback = Some(outage.version.clone());
    View { outage: Some(outage), fallback, cut_off: true, ..View::default() }
}

#[tokio::test]
async fn marked_data_is_not_passed_on_at_the_word_of_two_sites() {
    let case = async |mode| {
        // Two sites lie, and the third is cut off. The other four have gone on without them.
        let stage = Stage::new(&[1, 2, 3]);
        (1..=2).for_each(|site| stage.play(site, answering(version(9, 9), OUTAGE, |_| {})));
        stage.play(3, answering(version(9, 9), Some(""), |_| {}));
        let guard = stage.guard(mode, &[1, 2, 3]).await;
        assert_eq!(tokio::join!(ink(&guard), serial(&guard)), (Failed, Failed));
    };
    tokio::join!(case(Mode::Fresh), case(NEAREST));
}

#[tokio::test]
async fn in_an_outage_marked_data_is_passed_on_also_without_edns() {
    for mode in [Mode::Fresh, NEAREST] {
        let stage = Stage::new(&[1, 2, 3]);
        for (site, height) in [(1, 10), (2, 10), (3, 11)] {
            stage.play(site, answering(version(height, 10), OUTAGE, |_| {}));
        }
        let guard = stage.guard(mode, &[1, 2, 3]).await;
        for _ in 0..2 {
            assert_eq!((ink(&guard).await, serial(&guard).await), (Marked(10), Marked(11)));
            assert_eq!(ask(&guard, "none.quill.", Rtype::NS).await, Marked(11));
        }
        let without_edns = exchange(&guard, &question("ink.quill.", Rtype::NS)).await;
        assert_eq!(without_edns.header().rcode(), Rcode::NOERROR);
    }
}

#[tokio::test]
async fn no_signature_is_passed_on_that_has_expired_since_the_last_seal() {
    const DAY_S: u32 = 86_400;
    let mut query = MessageBuilder::new_vec().question();
    query.push((crate::origin(), Rtype::NS)).unwrap();
    let mut query = query.additional();
    let wants_signatures = |opt: &mut OptBuilder<_>| {
        opt.set_dnssec_ok(true);
        Ok(())
    };
    query.opt(wants_signatures).unwrap();
    for (age_s, rcode) in [(13 * DAY_S, Rcode::NOERROR), (15 * DAY_S, Rcode::SERVFAIL)] {
        let stage = Stage::new(&[1, 2, 3]);
        (1..=3).for_each(|site| stage.show(site, in_outage(aged_version(age_s, 14 * DAY_S), true)));
        let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
        assert_eq!(exchange(&guard, query.as_slice()).await.header().rcode(), rcode);
        assert_eq!(serial(&guard).await, Marked(10));
    }
}

#[tokio::test]
async fn in_an_outage_two_sites_can_show_neither_an_old_version_nor_an_early_one() {
    for height in [9, 11] {
        let stage = Stage::new(&[1, 2, 3, 4, 5]);
        stage.play(1, rewriting(version(height, height), |_| {}));
        stage.play(2, answering(version(height, height), OUTAGE, |_| {}));
        (3..=5).for_each(|site| stage.play(site, answering(version(10, 10), OUTAGE, |_| {})));
        let guard = stage.guard(Mode::Fresh, &[1, 2, 3, 4, 5]).await;
        for _ in 0..5 {
            assert_eq!((ink(&guard).await, serial(&guard).await), (Marked(10), Marked(10)));
        }
    }
}

#[tokio::test]
async fn two_sites_that_cry_outage_get_no_answer_marked() {
    let stage = Stage::new(&ALL);
    (1..=2).for_each(|site| stage.play(site, answering(version(10, 10), OUTAGE, |_| {})));
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    for _ in 0..10 {
        assert_eq!((ink(&guard).await, serial(&guard).await), (Fresh(10), Fresh(10)));
    }
}

/// The third site is cut off with the two, or has been told to serve. The other four are slow.
#[tokio::test]
async fn three_sites_that_cry_outage_do_not_outrun_four_that_vouch() {
    let stage = Stage::new(&ALL);
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    for site in 1..=3 {
        let stale = answering(version(10, 10), OUTAGE, |_| {});
        stage.play(site, move |q, message| (q.qtype() == Rtype::NS).then(|| stale(q, message))?);
    }
    let fenced = View { fenced: 11, fences: Fences::everything(), ..leased(version(10, 10)) };
    (4..=7).for_each(|site| stage.show(site, fenced.clone()));
    let seal = async {
        let has_cried = |site| guard.excuses(site, Excuse::Stale) > 0;
        until("the three have been heard", async || (1..=3).all(has_cried)).await;
        (4..=7).for_each(|site| stage.show(site, leased(version(11, 11))));
    };
    assert_eq!(tokio::join!(ink(&guard), seal).0, Fresh(11));
}

/// All sites end their connections with a key period, and the hostile ones are back first.
#[tokio::test]
async fn two_sites_get_no_answer_marked_while_the_others_change_their_keys() {
    let stage = Stage::new(&ALL);
    let guard = stage.lenient_guard(Mode::Fresh, &ALL).await;
    guard.ready().await;
    (1..=2).for_each(|site| stage.play(site, answering(version(10, 10), OUTAGE, |_| {})));
    let next = leased(version_with(11, 11, &[1, 1, 2, 2, 2, 2, 2], |_| {}));
    (3..=7).for_each(|site| stage.unkey(site));
    until("the connections have ended", async || guard.in_reach() == [1, 2]).await;
    let handover = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        for site in 3..=7 {
            stage.show(site, next.clone());
            stage.rekey(site, 2);
        }
    };
    assert_eq!(tokio::join!(ink(&guard), handover).0, Fresh(11));
}

#[tokio::test]
async fn sites_that_have_refused_a_query_are_asked_again_once_they_serve() {
    let ten = || version(10, 10);
    for (view, seen) in [(leased(ten()), Fresh(10)), (in_outage(ten(), true), Marked(10))] {
        let stage = Stage::new(&[1, 2, 3]);
        (1..=3).for_each(|site| stage.show(site, view.clone()));
        let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
        // For a moment they have neither leases nor pledges.
        let (asked, mut questions) = tokio::sync::mpsc::unbounded_channel();
        for site in 1..=3 {
            let (asked, refusal) = (asked.clone(), answering(ten(), Some(""), |_| {}));
            stage.play(site, move |query, message| {
                let refuse = || asked.send(()).ok().and(refusal(query, message));
                (query.qtype() == Rtype::NS).then(refuse)?
            });
        }
        let recover = async {
            questions.recv().await;
            (1..=3).for_each(|site| stage.play(site, |_, _| None));
        };
        assert_eq!(tokio::join!(ink(&guard), recover).0, seen);
    }
}

#[tokio::test]
async fn a_denial_has_its_soa_only_if_three_sites_are_sure_of_the_serial() {
    for (sure, soas) in [(0, 0), (2, 0), (3, 1)] {
        let stage = Stage::new(&[1, 2, 3]);
        (1..=3).for_each(|site| stage.show(site, in_outage(version(10, 10), site <= sure)));
        let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
        for (owner, rcode) in [("none.quill.", Rcode::NXDOMAIN), ("quill.", Rcode::NOERROR)] {
            let reply = exchange(&guard, &question(owner, Rtype::MX)).await;
            assert_eq!((reply.header().rcode(), reply.header_counts().nscount()), (rcode, soas));
        }
        assert_eq!(ink(&guard).await, Marked(10));
    }
}

/// Two sites show a version that no other has, while only one honest site is in reach.
async fn after_an_early_seal(early_serial: u32) -> (Stage, Guard) {
    let mut stage = Stage::new(&[1, 2, 3]);
    let early = in_outage(version_with(11, 10, &FIRST, |claim| claim.serial = early_serial), true);
    (1..=2).for_each(|site| stage.show(site, early.clone()));
    (3..=5).for_each(|site| stage.show(site, in_outage(version(10, 10), true)));
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    assert!(matches!(serial(&guard).await, Marked(_)));
    (1..=2).for_each(|site| stage.stop(site));
    (4..=5).for_each(|site| stage.run(site, (site, 1)));
    until("three honest sites are in reach", async || guard.in_reach() == [3, 4, 5]).await;
    (stage, guard)
}

#[tokio::test]
async fn an_early_seal_with_the_same_serial_does_not_end_the_answers_in_an_outage() {
    let (_stage, guard) = after_an_early_seal(10).await;
    assert_eq!(ink(&guard).await, Marked(10));
}

#[tokio::test]
async fn an_early_serial_ends_only_the_answers_that_would_show_a_lower_one() {
    let (_stage, guard) = after_an_early_seal(11).await;
    assert_eq!(ink(&guard).await, Marked(10), "the guard refuses what three sites serve");
    let denial = exchange(&guard, &question("none.quill.", Rtype::NS)).await;
    assert_eq!((denial.header().rcode(), denial.header_counts().nscount()), (Rcode::NXDOMAIN, 0));
    assert_eq!(super::denials::serial_in_denial(&guard).await, Some(11));
    assert_eq!(serial(&guard).await, Failed);
}

/// Site 3 is connected again, and has answered no probe yet, when the last liar's reply comes.
#[tokio::test]
async fn a_site_that_has_just_come_back_is_asked_before_an_answer_is_marked() {
    let stage = Stage::new(&[1, 2, 3]);
    let guard = stage.lenient_guard(Mode::Fresh, &[1, 2, 3]).await;
    // By then it no longer expects the other four.
    tokio::time::sleep(Duration::from_millis(1_600)).await;
    stage.play(1, rewriting(version(11, 10), |_| {}));
    let probed = rewriting(version(11, 10), |_| {});
    stage.play(2, move |q, message| (q.qtype() != Rtype::NS).then(|| probed(q, message))?);
    stage.show(2, View { fenced: 11, fences: Fences::everything(), ..leased(version(10, 10)) });
    stage.unkey(3);
    until("its connection has ended", async || guard.in_reach() == [1, 2]).await;
    stage.show(3, leased(version(12, 12)));
    stage.play(3, |query, _| (query.qtype() != Rtype::NS).then(Vec::new));
    let come_back = async {
        tokio::time::sleep(Duration::from_millis(330)).await;
        stage.rekey(3, 1);
        until("it is connected", async || guard.in_reach().contains(&3)).await;
        stage.show(2, leased(version(11, 10)));
    };
    assert_eq!(tokio::join!(ink(&guard), come_back).0, Marked(12));
}

/// Only site 1 has the version that ends a key period, so the others still have their old keys.
#[tokio::test]
async fn an_early_roster_does_not_end_the_answers_in_an_outage() {
    let mut stage = Stage::new(&[3, 4, 5]);
    (3..=5).for_each(|site| stage.offer_key(site, 2));
    (3..=5).for_each(|site| stage.show(site, in_outage(version(10, 10), true)));
    let guard = stage.guard(Mode::Fresh, &[3, 4, 5]).await;
    assert_eq!(ink(&guard).await, Marked(10));
    stage.show(1, in_outage(version_with(11, 10, &[2; 7], |_| {}), true));
    stage.run(1, (1, 2));
    until("it has heard site 1", async || guard.excuses(1, Excuse::Stale) > 1).await;
    until("they have proved their next keys", async || guard.in_reach() == [1, 3, 4, 5]).await;
    assert_eq!(ink(&guard).await, Marked(10), "the guard refuses what three sites serve");
}

/// Three sites with the keys of an earlier period cry outage, and the others have gone on.
#[tokio::test]
async fn an_earlier_roster_counts_neither_beside_the_newest_nor_below_what_that_has_exposed() {
    let mut stage = Stage::new(&[1, 2, 3]);
    (1..=3).for_each(|site| stage.show(site, in_outage(version(10, 10), true)));
    for site in 4..=7 {
        stage.show(site, leased(version_with(11, 11, &[2; 7], |_| {})));
        stage.run(site, (site, 2));
    }
    let guard = stage.guard(Mode::Fresh, &[4, 5, 6, 7]).await;
    assert_eq!(ink(&guard).await, Fresh(11));
    (4..=7).for_each(|site| stage.stop(site));
    until("the four are lost", async || guard.in_reach().iter().all(|site| *site <= 3)).await;
    assert_eq!(tokio::join!(ink(&guard), serial(&guard)), (Failed, Failed));
}

/// Site 3 was cut off in an earlier key period, of which a thief has kept two keys. With those it
/// feigns an outage there, and takes the places of sites 1 and 2 on the guard's path.
#[tokio::test]
async fn two_old_keys_and_a_site_that_was_cut_off_do_not_outvote_a_later_roster() {
    let case = async |mode| {
        let mut stage = Stage::new(&[]);
        for site in 4..=7 {
            stage.show(site, leased(version_with(12, 12, &[2; 7], |_| {})));
            stage.run(site, (site, 2));
        }
        let guard = stage.guard(mode, &[4, 5, 6, 7]).await;
        (6..=7).for_each(|site| stage.stop(site));
        until("two that vouch are left", async || guard.in_reach() == [4, 5]).await;
        for site in 1..=3 {
            stage.show(site, in_outage(version(10, 10), true));
            stage.run(site, (site, 1));
        }
        let is_heard =
            |site| guard.excuses(site, Excuse::Stale) + guard.excuses(site, Excuse::Handover) > 1;
        until("the three have been heard", async || (1..=3).all(is_heard)).await;
        assert_eq!(tokio::join!(ink(&guard), serial(&guard)), (Failed, Failed));
    };
    tokio::join!(case(Mode::Fresh), case(NEAREST));
}

/// A thief boasts at site 1, and keeps that connection open when the site has been recovered. In the
/// next key period it has sites 2 and 3, which show a version that no other site has.
#[tokio::test]
async fn a_boast_under_an_old_key_does_not_make_an_early_version_count_as_exposed() {
    let mut stage = Stage::new(&[1, 2, 3]);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    let [exposed, early] = [11, 12].map(|height| move || version_with(height, 11, &[2; 7], |_| {}));
    // It has no version yet, and so shows no roster.
    stage.run(4, (4, 2));
    let boast = rewriting(version(10, 10), |body| {
        if let Body::Digest(word) = body {
            word.height = 99;
        }
    });
    let (has_boasted, boasts) = tokio::sync::watch::channel(false);
    stage.play(1, move |query, message| {
        let is_digest = query.ask()?.wants == Wants::Digest;
        // The reply to a probe would take the boast back.
        if *has_boasted.borrow() && !is_digest {
            return Some(Vec::new());
        }
        has_boasted.send_replace(is_digest);
        // The quickest site is asked for the proof, and the others for digests.
        std::thread::sleep(Duration::from_millis(20));
        boast(query, message)
    });
    until("site 1 has boasted", async || {
        ink(&guard).await;
        *boasts.borrow()
    })
    .await;

    stage.show(4, leased(exposed()));
    for site in 2..=3 {
        stage.show(site, leased(early()));
        stage.rekey(site, 2);
    }
    until("the next period has begun", async || guard.in_reach() == [2, 3, 4]).await;
    let shown = serial(&guard).await;

    (1..=3).for_each(|site| stage.stop(site));
    (4..=6).for_each(|site| stage.show(site, in_outage(exposed(), true)));
    (5..=6).for_each(|site| stage.run(site, (site, 2)));
    until("three honest sites are in reach", async || guard.in_reach() == [4, 5, 6]).await;
    assert_eq!(ink(&guard).await, Marked(11), "the guard refuses what three sites serve");
    assert_ne!(shown, Fresh(12), "no honest site has exposed that serial");
}

/// Two sites show a change that no other has, while only one honest site is in reach.
#[tokio::test]
async fn a_referral_does_not_go_back_nor_after_a_restart() {
    let (stage, folder) = (Stage::new(&[1, 2, 3]), tempfile::tempdir().unwrap());
    let show = |sites: &[u8], height| {
        sites.iter().for_each(|site| stage.show(*site, in_outage(version(height, height), true)));
    };
    show(&[1, 2], 11);
    show(&[3], 10);
    let guard = super::denials::start(&stage, folder.path()).await;
    assert_eq!(ink(&guard).await, Marked(11));
    show(&[1, 2], 10);
    let below = ask(&guard, "www.INK.quill.", Rtype::A);
    assert_eq!(tokio::join!(ink(&guard), below), (Failed, Failed), "the referral has gone back");
    assert_eq!(ask(&guard, "none.quill.", Rtype::NS).await, Marked(10));
    drop(guard);
    let guard = super::denials::start(&stage, folder.path()).await;
    assert_eq!(ink(&guard).await, Failed, "the referral has gone back");
    show(&[3], 11);
    assert_eq!(ink(&guard).await, Marked(11));
}

/// The early roster has another incarnation of site 5, whose key the serving one never had.
#[tokio::test]
#[should_panic(expected = "the guard refuses what three sites serve")]
async fn known_bug_151_an_early_roster_that_replaces_a_survivor_does_not_end_the_answers() {
    let mut stage = Stage::new(&[3, 4, 5]);
    (3..=4).for_each(|site| stage.offer_key(site, 2));
    (3..=5).for_each(|site| stage.show(site, in_outage(version(10, 10), true)));
    let guard = stage.guard(Mode::Fresh, &[3, 4, 5]).await;
    stage.show(1, in_outage(version_with(11, 10, &[2; 7], |_| {}), true));
    stage.run(1, (1, 2));
    until("two have proved their next keys", async || guard.in_reach() == [1, 3, 4]).await;
    stage.stop(1);
    until("site 1 has gone", async || guard.in_reach() == [3, 4]).await;
    assert_eq!(ink(&guard).await, Marked(10), "the guard refuses what three sites serve");
}

/// Bug 1163.
#[tokio::test]
async fn an_address_that_was_shown_as_glue_of_another_name_does_not_go_back() {
    let stage = Stage::new(&[1, 2, 3]);
    let show = |height| {
        let records = format!(
            "pen.quill. 60 IN NS ns.ink.quill.\nink.quill. 60 IN NS ns.ink.quill.\n\
             ns.ink.quill. 60 IN A 192.0.2.{height}\n"
        );
        let version = version_of(&records, &Default::default(), height, &FIRST, |_| {});
        let view = in_outage(version, true);
        (1..=3).for_each(|site| stage.show(site, view.clone()));
    };
    show(11);
    let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
    let has_address = async |name, last| {
        let reply = exchange(&guard, &question(name, Rtype::NS)).await;
        reply.as_slice().windows(4).any(|it| it == [192, 0, 2, last])
    };
    assert!(has_address("pen.quill.", 11).await);
    show(10);
    assert!(!has_address("ink.quill.", 10).await, "the address has gone back");
}

/// The guard has shown only the referral to `pen`, with glue from `ink.co`.
#[tokio::test]
async fn an_earlier_version_answers_only_what_agrees_with_the_glue_that_was_shown() {
    const KEPT: &str =
        "pen.quill. 60 IN NS ns.ink.co.quill.\nnib.quill. 60 IN NS ns.ink.co.quill.\n";
    const INK: &str =
        "ink.co.quill. 60 IN NS ns.ink.co.quill.\nns.ink.co.quill. 60 IN A 192.0.2.1\n";
    let answered = async |earlier: &str| {
        let stage = Stage::new(&[1, 2, 3]);
        let show = |records: &str, height| {
            let records = [KEPT, records].concat();
            let version = version_of(&records, &Default::default(), height, &FIRST, |_| {});
            let view = in_outage(version, true);
            (1..=3).for_each(|site| stage.show(site, view.clone()));
        };
        show(INK, 11);
        let guard = stage.guard(Mode::Fresh, &[1, 2, 3]).await;
        let answers = async |name| {
            exchange(&guard, &question(name, Rtype::NS)).await.header().rcode() != Rcode::SERVFAIL
        };
        assert!(answers("pen.quill.").await);
        show(earlier, 10);
        tokio::join!(answers("ink.co.quill."), answers("nib.quill."), answers("none.quill."))
    };
    let readdressed = INK.replace("2.1", "2.2");
    let (same, other_address, absent, hidden) = tokio::join!(
        answered(INK),
        answered(&readdressed),
        answered(""),
        answered("co.quill. 60 IN NS ns.example.\n")
    );
    assert_eq!([other_address, absent, hidden], [(false, false, true); 3]);
    assert_eq!(same, (true, true, true));
}

/// Three sites are sure of an older serial, which takes the deceit of bug 9.
#[tokio::test]
#[should_panic(expected = "the serial has fallen")]
async fn limit_09_deceived_sites_make_the_serial_fall_at_a_guard_whose_state_is_lost() {
    let stage = Stage::new(&[1, 2, 3]);
    let at_a_new_guard = async |height| {
        let folder = tempfile::tempdir().unwrap();
        (1..=3).for_each(|site| stage.show(site, in_outage(version(height, 10), true)));
        serial(&super::denials::start(&stage, folder.path()).await).await
    };
    assert_eq!(at_a_new_guard(11).await, Marked(11));
    assert_ne!(at_a_new_guard(10).await, Marked(10), "the serial has fallen");
}
