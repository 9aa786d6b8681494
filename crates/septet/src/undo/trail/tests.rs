use super::*;
use crate::import::parse_name;
use septet_ledger::chain::Side;

/// Who takes a step.
#[derive(Clone, Copy, Debug, PartialEq)]
enum By {
    Thief,
    Backend,
    Scanner,
    Order,
}
use By::*;

/// A name with one NS record for each letter of `servers`. With none it is free.
fn name_with(servers: &str) -> Found {
    let name = parse_name("a.quill.").unwrap();
    let record =
        |it| Record { name: name.clone(), rtype: Rtype::NS, ttl: 60, rdata: vec![1, it, 0].into() };
    let records = sorted(servers.bytes().map(record).collect());
    Found { name, owner: (!servers.is_empty()).then_some(Owner(1)), marks: <_>::default(), records }
}

/// What an undo makes of a name that had the servers `first`, and then those of each step.
fn undone(first: &str, steps: &[(By, &str)]) -> Found {
    let (mut trail, mut now) = (Trail::default(), name_with(first));
    for (&(who, servers), number) in steps.iter().zip(0..) {
        let (next, name) = (name_with(servers), now.name.clone());
        let side =
            |it: &Found| Side { owner: it.owner, marks: it.marks, records: it.records.clone() };
        let (what, [before, after]) = match next == now {
            true => (Change::Confirmed, Default::default()),
            false => (Change::Changed, [&now, &next].map(side)),
        };
        let by = if who == Order { Author::Operators([0; 8]) } else { Author::Registrar(Owner(2)) };
        let asked = if next == now { Parts::ALL } else { Parts::NS };
        let entry =
            Entry { name, by, key_number: 0, what: [Some(what), None, None], asked, before, after };
        match who {
            Thief => trail.note_own(&entry, number),
            _ => trail.note_other(&entry, String::new(), who == Scanner),
        }
        now = next;
    }
    trail.undo(&now).0
}

#[test]
fn no_history_brings_back_a_server_that_only_the_thief_has_added() {
    let sets = ["", "o", "e", "r", "eo", "er"];
    let steps = Vec::from_iter([Thief, Backend].into_iter().flat_map(|by| sets.map(|it| (by, it))));
    let evil = name_with("e").records.remove(0);
    for (first, mut code) in
        ["", "o"].into_iter().flat_map(|it| (0..12_usize.pow(4)).map(move |n| (it, n)))
    {
        let history = [(); 4].map(|()| {
            let step = steps[code % 12];
            code /= 12;
            step
        });
        let earlier = [first].into_iter().chain(history.iter().map(|it| it.1));
        let mut added = history
            .iter()
            .zip(earlier)
            .filter(|(it, was)| it.1.contains('e') && !was.contains('e'));
        if !history[3].1.contains('e') && added.all(|(it, _)| it.0 == Thief) {
            let undone = undone(first, &history);
            assert!(!undone.records.contains(&evil), "{first:?} {history:?}");
            assert_eq!(undone.owner.is_none(), undone.records.is_empty(), "{first:?} {history:?}");
        }
    }
}

#[test]
fn a_change_after_anothers_goes_back_to_that_one() {
    for (first, left) in [("o", "r"), ("o", ""), ("", "r"), ("", "")] {
        assert_eq!(undone(first, &[(Thief, "e"), (Backend, left), (Thief, "w")]), name_with(left));
    }
}

#[test]
fn a_confirmation_keeps_only_what_its_author_could_have_asked_for() {
    for (by, expected) in [(Backend, "e"), (Scanner, "o"), (Order, "o")] {
        assert_eq!(undone("o", &[(Thief, "e"), (by, "e")]), name_with(expected), "{by:?}");
    }
    assert_eq!(undone("o", &[(Thief, ""), (Order, "")]), name_with(""));
}
