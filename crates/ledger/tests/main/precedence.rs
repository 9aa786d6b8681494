//! Bug 31: an update that says what it follows and reserves is refused in any other order.

use crate::{
    execution::{exists, name, outcome, request, run},
    operators::order,
};
use bytes::Bytes;
use septet_client::script;
use septet_ledger::{
    DeletionLimit, Outcome, Quota, RedirectionLimit,
    operators::Action,
    testing::{Log, registrar_key},
    update::{self, Precedence, Predecessor, Refusal, Reserve},
};

const OUT_OF_TURN: Option<Outcome> = Some(Err(Refusal::OutOfTurn));
const SAVED: Option<Outcome> = Some(Ok(()));

fn with_option(log: &Log, lines: &str, data: &[u8]) -> Bytes {
    let update = script::parse(&format!("{lines}\nsend"), &name("quill.")).unwrap().remove(0);
    let (key, now) = (septet_client::RegistrarKey::generate(name("r1.")), std::time::UNIX_EPOCH);
    let bytes = update.sign(&key, now, std::time::Duration::ZERO).bytes().clone();
    // Its OPT has 24 bytes of options, and its SIG(0) has 97 bytes.
    let (start, options) = bytes[..bytes.len() - 97].split_at(bytes.len() - 97 - 26);
    let [all, code, length] = [28 + data.len(), Precedence::OPTION.into(), data.len()]
        .map(|it| (it as u16).to_be_bytes());
    let mut message = [start, &all, &options[2..], &code, &length, data].concat();
    message[11] = 1;
    let validity = crate::execution::validity(log, -10, 60);
    update::sign(message, &name("r1."), &registrar_key(), validity).into()
}

fn following(log: &Log, lines: &str, earlier: &[&Bytes]) -> Bytes {
    let follows = earlier.iter().map(|it| Predecessor::of(&request(it))).collect();
    with_option(log, lines, &Precedence { follows, ..Default::default() }.encode())
}

#[test]
fn a_hostile_leader_cannot_reverse_two_updates_that_are_under_way_together() {
    let mut log = Log::serving(1, 1);
    let first = following(&log, "add new.quill. 60 NS x.", &[]);
    let second = following(&log, "delete new.quill.", &[&first]);
    let third = following(&log, "add new.quill. 60 NS y.", &[&second]);
    run(&mut log, &[&second, &first, &third, &second]);
    let outcomes = [&first, &second, &third].map(|it| outcome(&log, it));
    assert_eq!(outcomes, [SAVED, OUT_OF_TURN, OUT_OF_TURN]);

    let refused = following(&log, "prereq nxdomain new.quill.", &[&first]);
    let again = following(&log, "delete new.quill.", &[&first, &refused]);
    run(&mut log, &[&refused, &again]);
    assert_eq!(outcome(&log, &refused), Some(Err(Refusal::NameInUse)));
    assert!(outcome(&log, &again) == SAVED && !exists(&log, "new"));
}

/// Each limit has room for one of two updates, and there was room for both when they were sent.
#[test]
fn a_hostile_leader_cannot_choose_the_update_that_fits_a_limit_which_has_just_filled() {
    let registrar = || Some("r1".to_owned());
    let quota = Quota { growth_mib: 0, outcomes: 100 };
    let scenes = [
        (
            Action::SetQuota { registrar: registrar(), quota },
            "add n#.quill. 60 NS x.",
            Refusal::OverQuota,
        ),
        (
            Action::SetBrake {
                registrar: registrar(),
                deletions: DeletionLimit::PerHour(1),
                quota: None,
            },
            "delete d#.quill.",
            Refusal::Braked,
        ),
        (
            Action::LimitRedirections {
                registrar: registrar(),
                limit: RedirectionLimit::PerHour(1),
            },
            "delete d#.quill. NS\nadd d#.quill. 60 NS x.",
            Refusal::TooManyRedirections,
        ),
    ];
    for (limit, lines, refusal) in scenes {
        let mut log = Log::serving(1, 3);
        let gone = following(&log, "delete d0.quill.", &[]);
        if refusal == Refusal::OverQuota {
            run(&mut log, &[&gone]);
        }
        let first = following(&log, &lines.replace('#', "1"), &[]);
        let bytes = request(&first).most_growth_bytes() as u32;
        let reserve = Reserve { bytes, deletions: 1, redirections: 1 };
        let behind = Precedence { reserve, follows: Vec::new() }.encode();
        let [second, with_room, too_late] =
            [(); 3].map(|()| with_option(&log, &lines.replace('#', "2"), &behind));
        order(&mut log, limit).unwrap();
        run(&mut log, &[&second, &first]);
        assert_eq!([&first, &second].map(|it| outcome(&log, it)), [SAVED, OUT_OF_TURN], "{lines}");
        let alone = following(&log, &lines.replace('#', "2"), &[]);
        run(&mut log, &[&alone]);
        assert_eq!(outcome(&log, &alone), Some(Err(refusal)));
        // Bug 2261: with no room left, a reserve does not put the refusal off.
        run(&mut log, &[&too_late]);
        assert_eq!(outcome(&log, &too_late), Some(Err(refusal)));

        let mut far_from_limits = Log::serving(1, 3);
        run(&mut far_from_limits, &[&with_room]);
        assert_eq!(outcome(&far_from_limits, &with_room), SAVED);
    }
}

#[test]
fn an_option_of_another_length_is_malformed() {
    let mut log = Log::serving(1, 1);
    for length in [0, 11, 13, 12 + 9 * 19] {
        let update = with_option(&log, "delete d0.quill.", &vec![0; length]);
        run(&mut log, &[&update]);
        assert_eq!(outcome(&log, &update), Some(Err(Refusal::Malformed)), "{length}");
    }
}
