use domain::base::iana::Rtype;
use futures::FutureExt;

use super::*;

/// An update of `quill.` that deletes these names, which leave the zone's own out.
pub fn deleting(names: &[&str]) -> Vec<u8> {
    let mut message = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01".to_vec();
    message[9] = names.len() as u8;
    for name in names {
        for label in name.split_terminator('.') {
            message.push(label.len() as u8);
            message.extend(label.bytes());
        }
        message.extend(b"\xc0\x0c\0\xff\0\xff\0\0\0\0\0\0");
    }
    message
}

#[test]
fn an_update_waits_only_for_names_at_above_or_below_its_own() {
    for (one, other, overlaps) in [
        ("ink", "INK", true),
        ("ink", "ns.ink", true),
        ("", "ink", false),
        ("e.d.c.b.a", "f.e.d.c.b.a", true),
        ("ink", "pen", false),
        ("ink.co", "pen.co", false),
    ] {
        for names in [[one, other], [other, one]] {
            let sequencer = Sequencer::default();
            let first = sequencer.enter(&deleting(&["x", names[0]]), None);
            let second = sequencer.enter(&deleting(&[names[1], "y"]), None);
            assert_eq!(first.turn().now_or_never(), Some(true));
            assert_eq!(second.turn().now_or_never().is_none(), overlaps, "{names:?}");
            first.leave(true);
            assert_eq!(second.turn().now_or_never(), Some(true));
            drop(second);
            assert!(lock(&sequencer.table).open.is_empty());
        }
    }
}

#[test]
fn no_update_is_sent_past_one_that_is_open_or_has_stayed_unknown() {
    let sequencer = Sequencer::default();
    let enter = |name| sequencer.enter(&deleting(&[name]), None);
    let [first, given_up, behind_it] = ["ink", "Ink", "INK"].map(enter);
    drop(given_up);
    assert_eq!(behind_it.turn().now_or_never(), Some(false));
    drop(behind_it);
    let last = enter("ns.ink");
    assert_eq!(last.turn().now_or_never(), None);
    first.leave(false);
    assert_eq!(last.turn().now_or_never(), Some(false));
}

/// The same, but it adds records of these types.
fn adding(records: &[(&str, Rtype)]) -> Vec<u8> {
    let mut message = deleting(&[]);
    message[9] = records.len() as u8;
    for (name, rtype) in records {
        let record = deleting(&[name]).split_off(deleting(&[]).len());
        message.extend(&record[..record.len() - 10]);
        message.extend([rtype.to_int(), 1, 0, 60, 0].map(u16::to_be_bytes).as_flattened());
    }
    message
}

fn overlap(one: &[u8], other: &[u8]) -> bool {
    let sequencer = Sequencer::default();
    let [_first, second] = [one, other].map(|it| sequencer.enter(it, None));
    second.turn().now_or_never().is_none()
}

/// With 52 glue records under `ink`, a hostile site that had both could have the wrong one refused.
#[test]
fn an_update_that_adds_glue_keeps_its_order_with_all_others_of_its_delegation() {
    let glue = adding(&[("a.ns2.ink", Rtype::A)]);
    for other in [deleting(&["ns1.ink"]), adding(&[("ns3.ink", Rtype::AAAA)])] {
        assert!(overlap(&other, &glue) && overlap(&glue, &other), "a hostile site has both");
    }
    assert!(!overlap(&glue, &deleting(&["ns1.pen"])));
    let whole = adding(&[("ns.ink.co", Rtype::A), ("ink.co", Rtype::NS)]);
    assert!(overlap(&whole, &deleting(&["ns2.ink.co"])));
    assert!(!overlap(&whole, &deleting(&["pen.co"])));
}

/// As a guard and the client library do, with a claim of 10 bytes.
fn claiming(sequencer: &Sequencer, signer: &str, message: &[u8]) -> Place {
    let claim = Claim {
        signer: signer.parse().ok(),
        most_bytes: 10,
        expiry_s: None,
        is_early: false,
        zone_serial: None,
    };
    sequencer.enter(message, Some(claim))
}

fn turns<const N: usize>(places: [&Place; N]) -> [Option<bool>; N] {
    places.map(|it| it.turn().now_or_never())
}

#[test]
fn an_update_that_needs_the_quota_of_another_name_waits_for_it() {
    let sequencer = Sequencer::default();
    let messages = [deleting(&["ink"]), adding(&[("pen", Rtype::NS)])];
    let [_first, second] = messages.map(|it| claiming(&sequencer, "r1.", &it));
    assert_eq!(turns([&second]), [None], "a hostile site can have both");
    assert_eq!(turns([&claiming(&sequencer, "r2.", &deleting(&["nib"]))]), [Some(true)]);
}

#[test]
fn an_update_without_an_outcome_keeps_its_claim_and_tells_no_room_when_it_comes_again() {
    let sequencer = Sequencer::default();
    let enter = |name| claiming(&sequencer, "r1.", &deleting(&[name]));
    let [lost, behind_it] = ["a", "b"].map(enter);
    drop(lost);
    assert_eq!(turns([&behind_it]), [Some(false)]);
    drop(behind_it);
    enter("c").leave_with(true, Some(unbraked(39)));
    let [d, e] = ["d", "e"].map(enter);
    assert_eq!(turns([&d, &e]), [Some(true), None], "the lost one may still take its room");
    [d, e].into_iter().for_each(|it| it.leave(true));
    // A site that is behind has its outcome, and the room of that time.
    enter("a").leave_with(true, Some(unbraked(1_000)));
    let [f, g] = ["f", "g"].map(enter);
    assert_eq!(turns([&f, &g]), [Some(true), None]);
}

#[test]
fn a_claim_ends_when_its_update_has_expired() {
    let sequencer = Sequencer::default();
    let claim = Claim {
        signer: "r1.".parse().ok(),
        most_bytes: 1_000,
        expiry_s: Some(1),
        is_early: false,
        zone_serial: None,
    };
    drop(sequencer.enter(&deleting(&["a"]), Some(claim)));
    let enter = |name| claiming(&sequencer, "r1.", &deleting(&[name]));
    enter("b").leave_with(true, Some(unbraked(30)));
    let [c, d] = ["c", "d"].map(enter);
    assert_eq!(turns([&c, &d]), [Some(true); 2]);
}

/// Updates end in any order, and each tells the room of any version from its own on.
#[test]
fn updates_that_are_shown_together_all_fit_in_any_order() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    let mut most_shown = 0;
    for seed in 0..300 {
        let (mut rng, sequencer) = (StdRng::seed_from_u64(seed), Sequencer::default());
        let (mut room, mut held, mut shown, mut decided) = (200, vec![], vec![], vec![]);
        for step in 0..300 {
            match rng.random_range(0..3) {
                0 => held.push(claiming(&sequencer, "r1.", &deleting(&[&step.to_string()]))),
                1 if !shown.is_empty() => {
                    room -= rng.random_range(-4..=10).min(room);
                    decided.push((shown.swap_remove(rng.random_range(0..shown.len())), room));
                }
                2 if !decided.is_empty() => {
                    let at = rng.random_range(0..decided.len());
                    let (place, then): (Place, _) = decided.swap_remove(at);
                    place.leave_with(true, Some(unbraked(if rng.random() { then } else { room })));
                }
                _ => {}
            }
            shown.extend(held.extract_if(.., |it| it.turn().now_or_never() == Some(true)));
            assert!(shown.len() < 2 || 10 * shown.len() as i64 <= room, "seed {seed}");
            most_shown = most_shown.max(shown.len());
        }
    }
    assert!(most_shown > 5);
}

/// A round of ordering takes 150 ms between sites that are 25 ms apart.
#[test]
#[should_panic(expected = "the last attempt takes")]
fn known_bug_102_attempts_of_one_sender_on_one_name_take_a_round_each() {
    let (sequencer, mut rounds) = (Sequencer::default(), 0);
    let attempt = |id: u8| sequencer.enter(&[&[id], &deleting(&["ink"])[1..]].concat(), None);
    let mut open = Vec::from_iter((0..20).map(attempt));
    while !open.is_empty() {
        let going = open.extract_if(.., |it| it.turn().now_or_never().is_some());
        Vec::from_iter(going).into_iter().for_each(|it| it.leave(true));
        rounds += 1;
    }
    assert!(150 * rounds <= 2_000, "the last attempt takes {rounds} rounds");
}

#[test]
fn an_update_without_an_outcome_keeps_its_names_until_it_comes_again() {
    let sequencer = Sequencer::of_connection();
    let play = |name, has_outcome| {
        let place = sequencer.enter(&deleting(&[name]), None);
        let may_go = place.turn().now_or_never().unwrap();
        place.leave(may_go && has_outcome);
        may_go
    };
    assert!(play("ink", false) && play("pen", true) && play("ink", true) && play("Ink", false));
    assert!(sequencer.spent_at().is_none());
    assert!(!play("INK", true) && sequencer.spent_at().is_some());

    let sequencer = Sequencer::of_connection();
    for number in 0..=MAX_KEPT_NAMES {
        assert!(sequencer.spent_at().is_none());
        drop(sequencer.enter(&deleting(&[&number.to_string()]), None));
    }
    assert!(sequencer.spent_at().is_some_and(|at| at <= Instant::now()));
}

/// Sends an update to a site, and says whether it was passed on.
fn play(sequencer: &Sequencer, name: &str, dated: Dated, has_outcome: bool) -> bool {
    let place = sequencer.enter_at_site(&deleting(&[name]), Stakes { dated, ..Stakes::NONE });
    let may_go = place.turn_now().unwrap();
    place.leave(may_go && has_outcome);
    may_go
}

#[test]
fn updates_that_come_again_have_their_old_order_and_keep_the_connection() {
    let sequencer = Sequencer::of_connection();
    let round = |names: [&str; 3], has_outcome| {
        names.map(|it| play(&sequencer, it, Dated::InDoubt, has_outcome))
    };
    assert_eq!(round(["ink", "ns.ink", "INK"], false), [true, false, false]);
    assert_eq!(round(["INK", "ns.ink", "pen"], true), [false, false, true]);
    assert!(sequencer.spent_at().is_some());
    assert_eq!(round(["ink", "INK", "ns.ink"], true), [true, false, true]);
    assert_eq!(round(["INK", "Ink", "ns.Ink"], true), [true; 3]);
    assert!(sequencer.spent_at().is_none() && lock(&sequencer.table).open.is_empty());
}

/// The sender sends new updates and failed ones in any order, and the site fails some.
#[test]
fn however_updates_come_again_none_is_shown_before_an_earlier_one_has_its_outcome() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    let mut most_decided = 0;
    for mut rng in (0..200).map(StdRng::seed_from_u64) {
        let (sequencer, names) = (Sequencer::of_connection(), ["a", "x.a", "y.a", "b", "c"]);
        let draw = |id: u8| {
            let two = [(); 2].map(|()| names[rng.random_range(0..names.len())]);
            [&[id], &deleting(&two)[1..]].concat()
        };
        let messages = Vec::from_iter((0..8).map(draw));
        let (mut sent, mut open, mut decided) =
            (0, BTreeMap::<usize, Place>::new(), BTreeSet::new());
        for _ in 0..200 {
            let at = rng.random_range(0..messages.len().min(sent + 1));
            match open.get(&at).map(Place::turn_now) {
                None if !decided.contains(&at) => {
                    open.insert(at, sequencer.enter(&messages[at], None));
                    sent = sent.max(at + 1);
                }
                Some(Some(may_go)) => {
                    let is_passed =
                        |it: usize| !decided.contains(&it) && overlap(&messages[it], &messages[at]);
                    assert!(!may_go || !(0..at).any(is_passed));
                    let has_outcome = may_go && rng.random();
                    open.remove(&at).unwrap().leave(has_outcome);
                    decided.extend(has_outcome.then_some(at));
                }
                _ => {}
            }
        }
        most_decided = most_decided.max(decided.len());
    }
    assert_eq!(most_decided, 8);
}

#[test]
fn an_expired_update_gives_up_its_names_once_its_sender_has_signed_for_a_later_time() {
    for (first, later, may_go) in [
        (Dated::ExpiredAt(100), Dated::ValidFrom(101), true),
        (Dated::ExpiredAt(100), Dated::ValidFrom(100), false),
        (Dated::ExpiredAt(100), Dated::InDoubt, false),
        (Dated::InDoubt, Dated::ValidFrom(101), false),
    ] {
        let sequencer = Sequencer::of_connection();
        let stakes = Stakes { dated: first, ..Stakes::NONE };
        let _unanswered = sequencer.enter_at_site(&deleting(&["ink"]), stakes);
        let stakes = Stakes { dated: later, ..Stakes::NONE };
        let place = sequencer.enter_at_site(&deleting(&["INK"]), stakes);
        assert_eq!(place.turn_now() == Some(true), may_go, "{first:?}, {later:?}");
    }
}

#[test]
fn the_room_in_one_registrars_quota_lets_no_update_of_another_go() {
    let sequencer = Sequencer::of_connection();
    let enter = |(name, signer, left_bytes): (&str, &str, i64)| {
        let stakes = Stakes {
            signer: signer.parse().ok(),
            most_bytes: 10,
            left: unbraked(left_bytes),
            ..Stakes::NONE
        };
        sequencer.enter_at_site(&deleting(&[name]), stakes)
    };
    let places = [("a", "r1.", 15), ("b", "r1.", 15), ("c", "r2.", 900)].map(enter);
    assert_eq!(turns(places.each_ref()), [Some(true), None, Some(true)]);
    places.into_iter().for_each(|place| place.leave(true));
    assert!(lock(&sequencer.table).accounts.is_empty());
}

#[test]
fn a_copy_has_the_place_of_its_original() {
    let sequencer = Sequencer::default();
    let names = ["ink", "ns.ink", "ink", "ns.ink"];
    let [first, second, copies @ ..] = names.map(|it| sequencer.enter(&deleting(&[it]), None));
    assert_eq!(copies.each_ref().map(|it| it.turn().now_or_never()), [Some(true), None]);
    first.leave(false);
    assert_eq!(second.turn().now_or_never(), None);
    let [copy, _] = copies;
    copy.leave(true);
    assert_eq!(second.turn().now_or_never(), Some(true));
}

#[test]
fn a_name_that_points_at_itself_or_is_cut_short_overlaps_nothing() {
    let (sequencer, mut message) = (Sequencer::default(), deleting(&["ink"]));
    (0..message.len()).for_each(|end| assert_eq!(paths(&sequencer.hasher, &message[..end]), None));
    message[28] = 23;
    assert_eq!(paths(&sequencer.hasher, &message), None);
}

/// An update whose only record requires one value of the SOA.
pub fn testing_the_serial() -> Vec<u8> {
    let mut message = adding(&[("", Rtype::SOA)]);
    message.swap(7, 9);
    message
}

#[test]
fn of_all_that_names_the_apex_only_a_test_of_the_serial_overlaps_other_names() {
    let ink = deleting(&["ink"]);
    assert!(overlap(&testing_the_serial(), &ink) && overlap(&ink, &testing_the_serial()));
    let mut apex_exists = deleting(&[""]);
    apex_exists.swap(7, 9);
    let mut of_another_zone = deleting(&["", "ink"]);
    of_another_zone[13] = b'x';
    let outside = |name: &[u8]| [&ink[..23], name, &ink[ink.len() - 10..]].concat();
    let [other, below_other] = [outside(b"\x05other\0"), outside(b"\x03ink\x05other\0")];
    for it in [adding(&[("", Rtype::SOA)]), apex_exists, of_another_zone, other, below_other] {
        assert!(!overlap(&it, &ink) && !overlap(&ink, &it), "{it:?}");
    }
}

#[test]
fn an_early_update_holds_up_no_other_name_even_near_a_quota() {
    let sequencer = Sequencer::of_connection();
    let play = |name: &str, dated| {
        let stakes = Stakes {
            signer: "r1.".parse().ok(),
            most_bytes: 10,
            left: unbraked(15),
            dated,
            ..Stakes::NONE
        };
        let place = sequencer.enter_at_site(&deleting(&[name]), stakes);
        let may_go = place.turn_now().unwrap();
        place.leave(may_go && dated != Dated::Early);
        may_go
    };
    let valid = Dated::ValidFrom(1);
    for other in ["a", "b", "c"] {
        assert!(play("ink", Dated::Early) && !play("ns.ink", valid));
        assert!(play("", valid) && play(other, valid), "{other}");
    }
    assert!(play("ink", valid) && play("ns.ink", valid));
    let table = lock(&sequencer.table);
    assert!(table.early.is_empty() && table.accounts.is_empty());
}

#[test]
fn nor_does_it_at_a_guard_that_has_not_learned_the_room() {
    let sequencer = Sequencer::of_connection();
    let early = Claim {
        signer: "r1.".parse().ok(),
        most_bytes: 10,
        expiry_s: None,
        is_early: true,
        zone_serial: None,
    };
    let first = sequencer.enter(&deleting(&["ink"]), Some(early));
    let second = claiming(&sequencer, "r1.", &deleting(&["pen"]));
    assert_eq!(turns([&first, &second]), [Some(true); 2]);
}

/// The zone's serial is 7. Whether an update may pass one that requires `serial`, and that is early
/// itself or waits for an early one.
fn passes_a_test_of(serial: u32) -> [bool; 2] {
    let mut test = testing_the_serial();
    let header_end = test.len() - test.windows(4).rev().position(|it| it == [0, 6, 0, 1]).unwrap();
    test.truncate(header_end);
    test.extend([&[0, 0, 0, 0, 0, 22, 0, 0][..], &serial.to_be_bytes(), &[0; 16]].concat());
    let valid = Dated::ValidFrom(1);
    [Dated::Early, valid].map(|dated| {
        let sequencer = Sequencer::of_connection();
        let may_go = |message: &[u8], dated| {
            let stakes = Stakes { dated, zone_serial: Some(7), ..Stakes::NONE };
            sequencer.enter_at_site(message, stakes).turn_now().unwrap()
        };
        assert!(dated == Dated::Early || may_go(&deleting(&["ink"]), Dated::Early));
        assert_eq!(may_go(&test, dated), dated == Dated::Early);
        may_go(&deleting(&["pen"]), valid)
    })
}

#[test]
fn a_test_of_the_serial_behind_an_early_update_holds_up_no_other_name() {
    assert_eq!([u32::MAX, 7].map(passes_a_test_of), [[true; 2]; 2]);
}

/// The later update would bring that serial about, and so take effect first.
#[test]
#[should_panic(expected = "a valid update of another name is refused")]
fn known_bug_699_nor_does_a_test_of_a_serial_that_is_yet_to_come() {
    assert!(passes_a_test_of(8).contains(&true), "a valid update of another name is refused");
}

pub(crate) fn unbraked(bytes: i64) -> Amount {
    Amount { bytes, deletions: i64::MAX }
}

#[test]
fn deletions_that_may_not_all_pass_the_brake_keep_their_order() {
    let sequencer = Sequencer::default();
    let enter = |message: Vec<u8>| claiming(&sequencer, "r1.", &message);
    let room = |deletions| Some(Amount { bytes: 1 << 27, deletions });
    enter(adding(&[("a", Rtype::NS)])).leave_with(true, room(3));
    let [two, third, fourth] =
        [deleting(&["b", "c"]), adding(&[("d", Rtype::TXT)]), deleting(&["e"])].map(enter);
    assert_eq!(
        turns([&two, &third, &fourth]),
        [Some(true), Some(true), None],
        "a hostile site can choose"
    );
    [two, third].into_iter().for_each(|it| it.leave_with(true, room(0)));
    assert_eq!(turns([&fourth]), [Some(true)]);
    fourth.leave_with(true, room(0));
    // An update's own claim counts against the room that is told with it.
    enter(adding(&[("h", Rtype::NS)])).leave_with(true, room(0));
    let [f, g] = ["f", "g"].map(|name| enter(adding(&[(name, Rtype::NS)])));
    assert_eq!(turns([&f, &g]), [Some(true); 2], "the brake slows what it cannot refuse");
}

#[test]
fn a_transfer_and_a_change_of_name_servers_claim_nothing_of_the_brake() {
    let deletions = |records: &[(Rtype, u16, &[u8])]| {
        let mut message = deleting(&[]);
        message[9] = records.len() as u8;
        for (rtype, class, data) in records {
            let fields = [rtype.to_int(), *class, 0, 0, data.len() as u16].map(u16::to_be_bytes);
            message.extend([b"\x03ink\xc0\x0c", fields.as_flattened(), data].concat());
        }
        paths::paths(&Default::default(), &message).unwrap().2
    };
    let [transfer, hold] = [&b"\x08owner=r2"[..], b"\x04hold"].map(|it| (Rtype::TXT, 1, it));
    let [add_a, delete_a, delete_b, delete_all] =
        [(1, &b"\x01a\0"[..]), (254, b"\x01A\0"), (254, b"\x01b\0"), (255, b"")]
            .map(|(class, data)| (Rtype::NS, class, data));
    assert_eq!([&[transfer][..], &[add_a, delete_b], &[delete_all, add_a]].map(deletions), [0; 3]);
    assert_eq!([&[hold][..], &[add_a, delete_a], &[add_a, delete_all]].map(deletions), [1; 3]);
}
