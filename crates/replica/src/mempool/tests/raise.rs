//! Admission and votes at an old level.

use super::*;
use septet_ledger::{Level, ProblemKind, Statement, testing::Keys};
use septet_zone::{Draft, Name, Place, import};

/// A cluster at level 7 in which `shop.TOP` lies below the delegation `TOP`.
fn barred(top: &str) -> Log {
    let name = |text: &str| text.parse::<Name>().unwrap();
    let read = |cut: &str| {
        let text = format!("$TTL 60\n@ SOA a. b. 1 1 1 1 1\n@ NS a.\n{cut} NS a.\n");
        import(&name("quill."), "", text.as_bytes(), |_| Owner(1)).unwrap().trie
    };
    let (cut, zone) = (name(&format!("{top}.quill.")), read(&format!("shop.{top}")));
    let Place::Delegation { delegation, .. } = Draft::new(name("quill."), read(top)).find(&cut)
    else {
        panic!("it is delegated")
    };
    let (mut draft, mut keys) = (Draft::new(name("quill."), zone.clone()), Keys::new(1));
    draft.set_delegation(&cut, Some(delegation));
    let (founders, zone) =
        ([(); 7].map(|()| keys.member(1)), zone.apply(&draft.into_unsigned_changes()));
    let mut log = Log::of_zone(founders, keys, zone, |genesis| genesis.format = 7);
    log.make_key();
    log.sign_zone();
    log.raise();
    log
}

/// An [`ordinary`] update deletes `x`.
#[test]
fn a_barred_cluster_admits_only_updates_of_the_names_that_its_status_lists() {
    for (top, answer) in [("x", None), ("y", Some(Err(Unknown::OldLevel)))] {
        let (log, mempool) = (barred(top), mempool());
        mempool.pool.with(|pool| expose(pool, &log));
        assert_eq!(answer_at_once(&mempool, ordinary(&log, 1, 0)), answer);
        let problem = bar_in(log.state()).unwrap();
        assert_eq!(problem.kind, ProblemKind::RaiseBarred);
        assert!(problem.text.ends_with(&format!("shop.{top}.quill. lies below {top}.quill.")));
    }
}

#[test]
fn no_voter_accepts_a_raise_to_another_level_than_its_own() {
    let verdicts = [8, Level::NEWEST.0, Level::NEWEST.0 + 1].map(|level| {
        let notices = vec![Notice { statement: Statement::Raise(Level(level)), ..Notice::raise() }];
        let held = Held::new(Block { notices, ..Block::default() }.into());
        mempool().check(&held, StdRng::seed_from_u64(1))
    });
    assert_eq!(verdicts, [Err(Flaw::Level), Ok(()), Err(Flaw::Level)]);
}
