//! What a thief gains who has the use of a site key for a while.

use crate::resharing::assert_void;
use septet_ledger::{
    Candidacy, MAX_INCARNATION_STEP, Member, Notice, Statement,
    testing::{Log, site_key},
};

fn active(log: &Log) -> Member {
    log.affairs().roster.sites[0].member
}

fn waiting(log: &Log) -> Option<Member> {
    log.affairs().roster.waiting.get(&1).copied()
}

/// A ticket for new keys of site 1, with a later seal than any before.
fn ticket(log: &mut Log, incarnation: u64) -> (Member, Notice) {
    log.idle(5_000);
    let member = log.keys.member(incarnation);
    (member, log.ticket(1, member))
}

#[test]
fn of_all_that_a_thief_has_signed_one_ticket_at_most_comes_into_force() {
    let mut log = Log::serving(1, 3);
    let [first, second, third] = [2, 3, 4].map(|number| ticket(&mut log, number));
    log.post([first.1]);
    log.idle(5_000);
    log.post([second.1]);
    assert_eq!(waiting(&log), Some(second.0));
    log.finish_resharing();
    assert_eq!((active(&log), waiting(&log)), (first.0, None));
    assert_void(&mut log, third.1);

    let honest = log.open_refresh(1);
    log.finish_resharing();
    assert_eq!(active(&log), honest);
}

#[test]
fn a_later_seal_outranks_a_higher_number() {
    let mut log = Log::serving(1, 3);
    let [thief, again] = [0, 1].map(|k| ticket(&mut log, MAX_INCARNATION_STEP + k));
    let honest = ticket(&mut log, 2);
    log.post([thief.1, honest.1, again.1]);
    assert_eq!(waiting(&log), Some(honest.0));
}

#[test]
fn a_thief_cannot_use_the_numbers_up() {
    let mut log = Log::serving(1, 3);
    let greedy = ticket(&mut log, u64::MAX);
    assert_void(&mut log, greedy.1);
}

/// Such a ticket must not even wait for a leader, where it would take an honest one's place.
#[test]
fn a_ticket_cannot_be_dated_in_advance() {
    let mut log = Log::serving(1, 3);
    let member = log.keys.member(2);
    let mut seal = log.candidacy(1, member).seal;
    seal.claim.height += 1;
    let statement = Statement::Ticket(Candidacy { seal, ..log.candidacy(1, member) });
    let postdated = Notice::sign(&log.cluster.id, 1, statement, &site_key(1));
    (0..2).for_each(|_| drop(log.idle(5_000)));
    assert!(!log.affairs().accepts(&log.cluster, &postdated));
    assert_void(&mut log, postdated);
    assert!(log.affairs().accepts(&log.cluster, &log.ticket(1, member)));
}

#[test]
fn a_sites_tickets_are_limited_in_rate_and_one_that_was_refused_counts_later() {
    let mut log = Log::serving(1, 3);
    let members: Vec<_> = (2..12).map(|number| log.keys.member(number)).collect();
    members.iter().for_each(|member| drop(log.post([log.ticket(1, *member)])));
    assert_eq!(waiting(&log), Some(members[7]));
    let other = log.keys.member(2);
    let (refused, of_another_site) = (log.ticket(1, members[9]), log.ticket(2, other));
    log.post([refused.clone(), of_another_site]);
    assert_eq!(log.affairs().roster.waiting, [(1, members[7]), (2, other)].into());
    log.idle(5_000);
    log.post([refused]);
    assert_eq!(waiting(&log), Some(members[9]));
}

/// A warden's turn: it signs one ticket, and the log finishes all resharings that follow. The thief
/// acts before the ticket is signed, before it is logged, and while a resharing is open.
fn turn(log: &mut Log, mut thief: impl FnMut(&mut Log)) -> Member {
    thief(log);
    let (honest, notice) = ticket(log, active(log).incarnation + 1);
    thief(log);
    log.post([notice]);
    log.idle(5_000);
    thief(log);
    while log.affairs().open.is_some() {
        log.finish_resharing();
        log.idle(5_000);
    }
    honest
}

/// The thief signs a ticket for each seal of its time. It has seven moments, one before the turns
/// and three in each. At any two it presents the oldest that counts, or at any one all of them.
#[test]
fn whatever_a_thief_has_signed_it_has_lost_the_site_after_two_turns() {
    let mut held_after_one_turn = 0;
    let plans =
        (0..3_u32.pow(7)).map(|plan| [0, 1, 2, 3, 4, 5, 6].map(|k| plan / 3_u32.pow(k) % 3));
    for plan in plans.filter(|plan| plan.iter().sum::<u32>() <= 2) {
        let mut log = Log::serving(1, 3);
        let stock: Vec<_> = (1..=4).map(|k| ticket(&mut log, 1_000 * k)).collect();
        let mut acts = plan.into_iter();
        let mut thief = |log: &mut Log| {
            let counts = |notice: &Notice| log.affairs().accepts(&log.cluster, notice);
            let usable = stock.iter().map(|(_, notice)| notice.clone()).filter(counts);
            let count = [0, 1, stock.len()][acts.next().unwrap() as usize];
            let presented: Vec<_> = usable.take(count).collect();
            log.post(presented);
        };
        thief(&mut log);
        log.idle(5_000);
        let first = turn(&mut log, &mut thief);
        held_after_one_turn += usize::from(active(&log) != first);
        let second = turn(&mut log, &mut thief);
        assert_eq!(active(&log), second, "{plan:?}");
        stock.into_iter().for_each(|(_, notice)| assert_void(&mut log, notice));
    }
    assert!(held_after_one_turn > 0, "the thief has never had the site");
}
