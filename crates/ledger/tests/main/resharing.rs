//! Key generation and refresh as the log sees them (DESIGN.md, sections 4 and 6).

use septet_ledger::{
    Member, Notice, PeriodKeys, Site, Statement,
    testing::{Log, site_key},
};
use septet_zone::ZoneKey;
use std::sync::Arc;

#[track_caller]
pub fn assert_void(log: &mut Log, notice: Notice) {
    let before = log.affairs().clone();
    log.post([notice]);
    assert!(log.affairs().is_same(&before));
}

/// Refuses every forgery of `notice`, takes the genuine one, and takes it only once.
#[track_caller]
fn assert_only_genuine_counts(log: &mut Log, notice: Notice) {
    let (id, site, statement) = (log.cluster.id, notice.site, || notice.statement.clone());
    let signer = log.affairs().expects(&log.cluster, site, &notice.statement).unwrap();
    let keys = log.keys.identities.values().cloned().chain((1..=7).map(site_key));
    let sign = |key: ed25519_dalek::SigningKey| match key.verifying_key().to_bytes() == signer {
        true => Notice::sign(&[9; 32], site, statement(), &key),
        false => Notice::sign(&id, site, statement(), &key),
    };
    let mut forgeries: Vec<Notice> = keys.map(sign).collect();
    forgeries.extend([0, site % 7 + 1, 8, 255].map(|site| Notice { site, ..notice.clone() }));
    forgeries.push(Notice { signature: [0; 64], ..notice.clone() });
    let before = log.affairs().clone();
    log.post(forgeries);
    assert!(log.affairs().is_same(&before), "a forgery counted");

    log.post([notice.clone()]);
    assert!(!log.affairs().is_same(&before), "the genuine one did not count");
    assert_void(log, notice);
}

fn open_key_generation() -> Log {
    let mut log = Log::new(1, 3);
    log.idle(0);
    log
}

fn good_dealers(log: &Log) -> Vec<Site> {
    log.affairs().open.as_ref().unwrap().good.clone()
}

#[test]
fn nothing_is_signed_until_five_founders_have_witnessed_the_key() {
    let mut log = open_key_generation();
    log.finish_resharing();
    let period = log.period();
    assert_eq!((period.number, period.sharing.dealers()), (1, &[2, 4, 7][..]));
    // Sites 6 and 7 acknowledged nothing, and hold shares all the same.
    (1..=7).for_each(|site| assert_eq!(log.share(site, &period).site(), site));

    log.post([1, 2, 3, 4, 4].map(|site| log.witness(site)));
    let other_key = log.notice(5, Statement::Witness(ZoneKey([5; 32])));
    assert_void(&mut log, other_key);
    let early = log.keys.member(2);
    let early = log.ticket(1, early);
    assert_void(&mut log, early);
    assert!(log.append(|block| block.sign_more = true).is_none());

    log.post([log.witness(7)]);
    assert!(log.append(|block| block.sign_more = true).is_some());
    let version = &log.versions[0].0;
    assert_eq!(version.key().0, period.sharing.public_key());
    assert_eq!(version.summary().verify(&log.cluster), Ok(()));
}

#[test]
fn forged_and_repeated_notices_change_nothing() {
    let mut log = open_key_generation();
    let dealing = log.dealing(1);
    assert_only_genuine_counts(&mut log, dealing);
    let acknowledgment = log.acknowledgment(3, 1);
    assert_only_genuine_counts(&mut log, acknowledgment);
    log.finish_resharing();
    let witness = log.witness(6);
    assert_only_genuine_counts(&mut log, witness);
    log.post([1, 2, 3, 4].map(|site| log.witness(site)));
    let key = log.keys.period_keys();
    let key = log.next_keys(5, key);
    assert_only_genuine_counts(&mut log, key);
    let member = log.keys.member(2);
    let ticket = log.ticket(2, member);
    assert_only_genuine_counts(&mut log, ticket);
}

#[test]
fn no_notice_can_be_replayed_in_a_later_resharing() {
    let mut log = Log::serving(1, 3);
    log.log_keys([5]);
    log.open_refresh(1);
    log.finish_resharing();
    log.open_refresh(2);
    let dealing = log.dealing(4);
    log.post([dealing]);
    let old: Vec<_> = log.blocks.iter().flat_map(|b| b.block().notices.clone()).collect();
    let before = log.affairs().clone();
    log.post(old);
    assert!(log.affairs().is_same(&before));
}

#[test]
fn a_dealing_is_good_with_acknowledgments_from_five_sites() {
    let mut log = open_key_generation();
    let premature = log.acknowledgment(1, 3);
    assert_void(&mut log, premature);
    let dealing = log.dealing(3);
    log.post([dealing]);
    log.post([2, 3, 4, 5, 5, 2].map(|site| log.acknowledgment(site, 3)));
    assert_eq!(good_dealers(&log), [0; 0]);
    log.post([log.acknowledgment(7, 3)]);
    assert_eq!(good_dealers(&log), [3]);
}

#[test]
fn the_dealers_are_the_first_three_different_sites_whose_dealings_are_good() {
    let mut log = open_key_generation();
    let unacknowledged = log.dealing(1);
    log.post([unacknowledged]);
    for _ in 0..3 {
        log.deal_well(6);
    }
    log.post([6, 7].map(|site| log.acknowledgment(site, 6)));
    log.deal_well(2);
    assert_eq!(good_dealers(&log), [6, 2]);
    log.deal_well(5);
    assert_eq!(log.period().sharing.dealers(), [2, 5, 6]);
}

#[test]
fn a_dealing_that_does_not_sum_to_the_dealers_share_cannot_be_acknowledged() {
    let mut log = Log::serving(1, 3);
    log.open_refresh(1);
    let Statement::Dealing { resharing, mut dealing } = log.dealing(3).statement else { panic!() };
    Arc::make_mut(&mut dealing).pieces[0].point = dealing.pieces[1].point;
    log.post([log.notice(3, Statement::Dealing { resharing, dealing })]);
    // That was its one attempt.
    log.deal_well(3);
    assert!(log.affairs().open.as_ref().unwrap().dealings.is_empty());
}

#[test]
fn a_ticket_brings_new_shares_of_the_same_key_and_a_new_epoch() {
    let mut log = Log::serving(1, 3);
    let old = log.period();
    let member = log.open_refresh(3);
    let dealing = log.dealing(1);
    log.post([dealing]);
    // The old incarnation has no say in what is dealt to the new one.
    let statement = log.acknowledgment(3, 1).statement;
    let by_the_old = log.notice(3, statement);
    assert_void(&mut log, by_the_old);
    assert_eq!(log.state().progress.epoch, 0);

    log.finish_resharing();
    let (new, progress) = (log.period(), log.state().progress);
    assert_eq!((new.number, new.sharing.public_key()), (2, old.sharing.public_key()));
    assert!((1..=7).all(|site| new.sharing.share_point(site) != old.sharing.share_point(site)));
    assert_eq!(new.resharing.recipients[2].0, member.one_time_key);
    assert_eq!(log.affairs().roster.card(3).unwrap().member, member);
    assert_eq!((progress.epoch, progress.anchor), (1, progress.digest));

    log.idle(60_000);
    assert!(log.affairs().open.is_none());
    assert_eq!(log.versions.last().unwrap().0.summary().verify(&log.cluster), Ok(()));
}

/// Signatures differ between periods, so replicas that chose differently would never agree.
#[test]
fn a_blocks_height_fixes_its_key_period() {
    let mut log = Log::serving(1, 3);
    let old = log.affairs().roster.identities();
    log.open_refresh(3);
    let last = log.finish_resharing().unwrap();
    assert_eq!((last.period.number, last.signers.identities()), (1, old));
    let new = log.affairs().roster.clone();
    assert_eq!(log.versions.last().unwrap().0.seal().claim.roster, new.digest());
    let first = log.idle(5_000).unwrap();
    assert_eq!((first.period.number, first.signers.identities()), (2, new.identities()));
}

#[test]
fn a_ticket_needs_a_rising_counter_and_sound_keys_of_its_own() {
    let mut log = Log::serving(1, 3);
    let (member, waiting) = (log.keys.member(2), log.keys.member(5));
    log.post([log.ticket(2, waiting)]);
    let in_force = |site| log.affairs().roster.card(site).unwrap().member.identity;
    let tickets = [
        log.ticket(1, Member { incarnation: 1, ..member }),
        log.ticket(1, Member { incarnation: 2 + septet_ledger::MAX_INCARNATION_STEP, ..member }),
        log.ticket(1, Member { identity: in_force(1), ..member }),
        log.ticket(1, Member { identity: in_force(7), ..member }),
        log.ticket(1, Member { identity: waiting.identity, ..member }),
        log.ticket(1, Member { identity: [0; 32], ..member }),
        log.ticket(1, Member { one_time_key: [0; 32], ..member }),
        log.ticket(1, Member { voting_key: [0; 32], ..member }),
        log.next_keys(1, PeriodKeys { one_time_key: [0; 32], ..member.period_keys() }),
        log.next_keys(1, PeriodKeys { voting_key: [0; 32], ..member.period_keys() }),
    ];
    tickets.into_iter().for_each(|ticket| assert_void(&mut log, ticket));
}

#[test]
fn a_hostile_warden_cannot_claim_another_sites_candidate() {
    let mut log = Log::serving(1, 3);
    let member = log.keys.member(2);
    let real = log.ticket(1, member);
    let warden = septet_ledger::testing::site_key(7);
    let theft = Notice::sign(&log.cluster.id, 7, real.statement.clone(), &warden);
    log.post([theft, real]);
    assert_eq!(log.affairs().roster.waiting, [(1, member)].into());
}

#[test]
fn a_resharing_pins_keys_and_tickets_when_it_opens() {
    let mut log = Log::serving(1, 3);
    let founders = log.period().resharing.recipients.clone();
    let (in_time, late) = (log.keys.period_keys(), log.keys.period_keys());
    log.post([log.next_keys(5, in_time)]);
    log.open_refresh(1);
    let number = log.affairs().open.as_ref().unwrap().resharing.number;
    let second = log.keys.member(2);
    log.post([log.next_keys(6, late), log.ticket(2, second)]);
    log.finish_resharing();

    let resharing = log.period().resharing.clone();
    assert_eq!((resharing.number, resharing.recipients[4].0), (number, in_time.one_time_key));
    // A key that is withheld or late blocks nobody.
    assert_eq!((resharing.recipients[1], resharing.recipients[5]), (founders[1], founders[5]));

    log.idle(5_000);
    let next = &log.affairs().open.as_ref().unwrap().next;
    assert_eq!((next[1], next[5].period_keys()), (second, late));
}

#[test]
fn a_resharing_that_cannot_finish_is_opened_anew() {
    let mut log = open_key_generation();
    log.deal_well(2);
    let stale = log.dealing(4);
    log.idle(29_000);
    assert_eq!(good_dealers(&log), [2]);
    log.idle(1_000);
    assert_eq!(good_dealers(&log), [0; 0]);
    assert_void(&mut log, stale);
    log.finish_resharing();
    assert_eq!(log.period().number, 1);
}

/// A replica that is cut off could be shown another dealing under the same number and dealer.
#[test]
fn an_acknowledgment_counts_only_for_the_dealing_that_was_checked() {
    let [mut forked, mut log] = [(); 2].map(|()| open_key_generation());
    let (checked, _, other) = (forked.dealing(6), log.dealing(6), log.dealing(6));
    forked.post([checked]);
    log.post([other]);
    assert_void(&mut log, forked.acknowledgment(1, 6));
    let genuine = log.acknowledgment(1, 6);
    assert_only_genuine_counts(&mut log, genuine);
}

/// Its dealings are public, so a key that was used again would open two periods' shares.
#[test]
fn an_abandoned_resharing_uses_up_its_keys() {
    let mut log = Log::serving(1, 3);
    (0..2).for_each(|_| log.log_keys(1..=7));
    let candidate = log.open_refresh(7);
    let (identity, keys) = (candidate.identity, log.keys.period_keys());
    let statement = Statement::PeriodKeys { identity, index: 1, keys };
    log.post([Notice::sign(&log.cluster.id, 7, statement, &log.keys.identities[&identity])]);
    let abandoned = log.affairs().open.clone().unwrap();
    log.idle(30_000);
    log.finish_resharing();

    assert_ne!(log.period().resharing.number, abandoned.resharing.number);
    for (card, old) in log.affairs().roster.sites.iter().zip(&abandoned.next) {
        let new = card.member;
        assert_eq!(new.identity, old.identity);
        assert!(new.one_time_key != old.one_time_key && new.voting_key != old.voting_key);
        assert!(!log.affairs().upcoming_keys(&new).contains(&old.period_keys()));
    }
}

#[test]
fn a_site_without_unused_keys_is_dealt_to_under_its_last_and_that_shows() {
    let mut log = Log::serving(1, 3);
    let queue = |log: &Log| log.affairs().roster.key_queue(&log.affairs().roster.sites[0].member);
    (0..10).for_each(|_| log.log_keys([1]));
    assert_eq!(queue(&log).unused.len(), septet_ledger::UNUSED_PERIOD_KEYS);
    let logged = queue(&log);
    for (keys, is_reused) in
        logged.unused.iter().map(|keys| (keys, false)).chain([(&logged.newest, true)])
    {
        log.open_refresh(2);
        log.finish_resharing();
        assert_eq!(log.affairs().roster.sites[0].member.period_keys(), *keys);
        assert_eq!((log.share(1, &log.period()).site(), queue(&log).is_reused), (1, is_reused));
    }
    log.log_keys([1]);
    assert!(!queue(&log).is_reused);
}
