//! A site's new machine takes over only once it has a share, and only with administrators' approval.

use crate::{
    operators::{order, post},
    resharing::assert_void,
};
use ed25519_dalek::SigningKey;
use septet_ledger::{
    Delays, Member, Notice, RosterProof, Site, SiteCard, Statement, Tenure,
    operators::{Action, Mandate, Objection, Operator, Void},
    testing::{Log, administrator_key, operator_key, site_key},
};

fn public(key: &SigningKey) -> [u8; 32] {
    key.verifying_key().to_bytes()
}

fn new_site_key(site: Site) -> SigningKey {
    SigningKey::from_bytes(&[70 + site; 32])
}

fn card(log: &Log, site: Site) -> SiteCard {
    log.affairs().roster.card(site).unwrap().clone()
}

fn new_card(log: &Log, site: Site) -> SiteCard {
    let site_key = public(&new_site_key(site));
    SiteCard { site_key, host: [10, 0, 0, site].into(), ..card(log, site) }
}

fn replace(log: &mut Log, site: Site) -> Result<(), Objection> {
    order(log, Action::ReplaceSite(new_card(log, site)))
}

/// A ticket that the site's new machine has signed.
fn new_ticket(log: &Log, site: Site, member: Member) -> Notice {
    let statement = Statement::Ticket(log.candidacy(site, member));
    Notice::sign(&log.cluster.id, site, statement, &new_site_key(site))
}

fn reshare(log: &mut Log) {
    log.idle(5_000);
    log.finish_resharing();
}

#[test]
fn a_pending_card_changes_nothing_and_only_one_is_pending() {
    let mut log = Log::serving(1, 1);
    let before = log.affairs().roster.sites.clone();
    assert_eq!(replace(&mut log, 1), Ok(()));
    assert!((1..=7).all(|site| replace(&mut log, site) == Err(Objection::ReplacementPending)));
    assert_eq!(log.affairs().roster.sites, before);

    // The old machine goes on recovering, and an invalid ticket of the new one does not stop it.
    let invalid = Member { one_time_key: [0; 32], ..log.keys.member(5) };
    log.post([new_ticket(&log, 1, invalid)]);
    let member = log.open_refresh(1);
    log.finish_resharing();
    assert_eq!(card(&log, 1), SiteCard { member, ..before[0].clone() });
    assert_eq!(log.affairs().roster.tenure(&public(&new_site_key(1))), Tenure::Pending);
}

#[test]
fn a_card_may_have_its_own_sites_address_and_no_others() {
    let mut log = Log::serving(1, 1);
    let mut replace_at = |site| {
        let card = SiteCard { host: card(&log, site).host, ..new_card(&log, 4) };
        order(&mut log, Action::ReplaceSite(card))
    };
    assert_eq!([replace_at(5), replace_at(4)], [Err(Objection::AddressInUse), Ok(())]);
}

#[test]
fn a_cancelled_card_never_takes_over_even_from_an_open_resharing() {
    let mut log = Log::serving(1, 1);
    let (old, member, other) = (card(&log, 3), log.keys.member(2), log.keys.member(2));
    replace(&mut log, 3).unwrap();
    log.post([new_ticket(&log, 3, member), log.ticket(5, other)]);
    log.idle(5_000);
    assert_eq!(log.affairs().open.as_ref().unwrap().next[2], member);
    let mut cancel = |site| order(&mut log, Action::CancelReplacement { site });
    assert_eq!([cancel(4), cancel(3)], [Err(Objection::NoReplacementPending), Ok(())]);
    let late = log.keys.member(3);
    log.post([new_ticket(&log, 3, late)]);
    reshare(&mut log);
    assert_eq!((card(&log, 3), card(&log, 5).member), (old, other));
    assert_eq!(replace(&mut log, 4), Ok(()));
}

#[test]
fn a_replaced_wardens_tickets_are_void_even_those_that_wait() {
    let mut log = Log::serving(1, 1);
    let greedy = log.keys.member(1 + septet_ledger::MAX_INCARNATION_STEP);
    log.post([log.ticket(3, greedy)]);
    reshare(&mut log);

    // Site 3's warden has raised its number as far as it can. Site 4's has a ticket in an open resharing.
    for site in [3, 4] {
        let (waiting, late) = (log.keys.member(9), log.keys.member(10));
        log.post([log.ticket(site, waiting)]);
        let other = log.open_refresh(5);
        let expected = new_card(&log, site);
        assert_eq!(replace(&mut log, site), Ok(()));
        let member = log.keys.member(2);
        log.post([new_ticket(&log, site, member), log.ticket(site, late)]);

        let (affairs, old) = (log.affairs(), card(&log, site));
        assert_eq!(affairs.roster.machine_of(site, &old.member), Some(&old));
        assert_eq!(Vec::from_iter(affairs.incarnations_of(&expected.site_key))[0], &member);
        reshare(&mut log);
        if !log.affairs().roster.waiting.is_empty() {
            assert_eq!(card(&log, site).site_key, old.site_key, "it has no share yet");
            reshare(&mut log);
        }
        log.post([log.ticket(site, late)]);
        assert_eq!(
            (card(&log, site), card(&log, 5).member),
            (SiteCard { member, ..expected }, other)
        );
        let roster = &log.affairs().roster;
        assert!(roster.waiting.is_empty() && roster.pending.is_none());
        assert_eq!(roster.tenure(&old.site_key), Tenure::Absent);
    }
}

/// The thief has kept the secrets of a candidate on the new machine, and that candidate's ticket.
#[test]
fn a_ticket_from_before_its_machines_order_gives_a_thief_no_share() {
    for was_logged in [true, false] {
        let mut log = Log::serving(1, 1);
        replace(&mut log, 3).unwrap();
        let robbed = log.keys.member(2);
        let kept = new_ticket(&log, 3, robbed);
        log.post(was_logged.then(|| kept.clone()));
        order(&mut log, Action::CancelReplacement { site: 3 }).unwrap();
        let working = log.open_refresh(3);
        log.finish_resharing();

        replace(&mut log, 3).unwrap();
        let honest = log.keys.member(3);
        let fresh = new_ticket(&log, 3, honest);
        log.post([kept]);
        log.idle(5_000);
        if log.affairs().open.is_some() {
            log.finish_resharing();
        }
        assert_eq!(card(&log, 3).member, working, "the thief has a share");
        log.post([fresh]);
        reshare(&mut log);
        assert_eq!(card(&log, 3).member, honest);
    }
}

#[test]
fn a_site_does_not_move_back_to_an_old_site_key_and_revives_none_of_its_tickets() {
    let mut log = Log::serving(1, 1);
    let (first_machine, robbed) = (card(&log, 3), log.keys.member(2));
    let logged = log.ticket(3, robbed);
    log.post([logged.clone()]);
    reshare(&mut log);
    replace(&mut log, 3).unwrap();
    let member = log.keys.member(2);
    log.post([new_ticket(&log, 3, member)]);
    reshare(&mut log);
    log.open_refresh(5);
    log.finish_resharing();

    for id in [3, 4] {
        let card = SiteCard { site_key: first_machine.site_key, ..new_card(&log, id) };
        assert_eq!(order(&mut log, Action::ReplaceSite(card)), Err(Objection::KeyInUse));
    }
    assert_eq!(order(&mut log, Action::ReplaceSite(first_machine)), Err(Objection::KeyInUse));
    assert_void(&mut log, logged);
}

#[test]
fn no_key_gets_two_roles() {
    let mut log = Log::serving(1, 1);
    for secret in [site_key(2), operator_key(1), administrator_key(2)] {
        let key = public(&secret);
        for action in [
            Action::ReplaceSite(SiteCard { site_key: key, ..card(&log, 3) }),
            Action::ReplaceSite(SiteCard { administrator: key, ..new_card(&log, 3) }),
            Action::ChangeAdministrator { site: 3, public_key: key },
            Action::ChangeOperator(Operator { name: "o3".into(), public_key: key }),
        ] {
            let mut mandate = log.mandate(action);
            mandate.approve(&secret);
            assert_eq!(post(&mut log, &mandate), Some(Err(Objection::KeyInUse)));
        }
    }
    let mut genesis = log.cluster.genesis.clone();
    genesis.sites[0].administrator = public(&operator_key(1));
    assert!(genesis.check().is_err());
}

fn approved_by(log: &Log, action: Action, keys: &[SigningKey]) -> Mandate {
    let mut mandate = Mandate { approvals: Vec::new(), ..log.mandate(action) };
    keys.iter().for_each(|key| mandate.approve(key));
    mandate
}

#[test]
fn two_operators_and_two_hostile_sites_get_no_share_and_no_key_trusted() {
    let (mut log, own) = (Log::serving(1, 1), SigningKey::from_bytes(&[9; 32]));
    // A card that is merely pending gives its administrator no say.
    let pending = SigningKey::from_bytes(&[10; 32]);
    let card = SiteCard { administrator: public(&pending), ..new_card(&log, 5) };
    let mut mandate = log.mandate(Action::ReplaceSite(card));
    mandate.approve(&pending);
    assert_eq!(post(&mut log, &mandate), Some(Ok(())));
    let stolen = [1, 2].map(operator_key).into_iter().chain([6, 7].map(administrator_key));
    let stolen = Vec::from_iter(stolen.chain([site_key(6), site_key(7), pending, own.clone()]));
    let before = log.affairs().roster.clone();
    let (sites, operators) = (before.sites.clone(), before.operators.clone());
    for action in [
        Action::ReplaceSite(new_card(&log, 1)),
        Action::ChangeOperator(Operator { name: "o3".into(), public_key: public(&own) }),
        Action::ChangeAdministrator { site: 1, public_key: public(&own) },
        Action::Refound { estate: [0; 32], step: 1, sites, operators },
    ] {
        let mut mandate = approved_by(&log, action.clone(), &stolen);
        mandate.approvals.extend(mandate.approvals.clone());
        let checked = mandate.check_approvals(&log.cluster, &before);
        assert_eq!(checked, Err(Void::TooFewAdministrators(3)));
        assert_eq!(post(&mut log, &mandate), None);
        let unordered = approved_by(&log, action, &[1, 2, 3, 4, 5, 6, 7].map(administrator_key));
        assert_eq!(post(&mut log, &unordered), None);
    }
    assert_eq!(log.affairs().roster, before);
}

#[test]
fn no_key_is_trusted_that_nobody_has_shown_to_hold() {
    let (log, new) = (Log::serving(1, 1), SigningKey::from_bytes(&[9; 32]));
    let (roster, public_key) = (&log.affairs().roster, public(&new));
    let operator = Operator { name: "o2".into(), public_key };
    // The third operator stays, and so need not approve.
    let mut operators = roster.operators.clone();
    operators[1] = operator.clone();
    let mut sites = roster.sites.clone();
    sites[6].administrator = public_key;
    for action in [
        Action::ReplaceSite(SiteCard { administrator: public_key, ..new_card(&log, 7) }),
        Action::Refound { estate: [0; 32], step: 1, sites, operators: roster.operators.clone() },
        Action::ChangeOperator(operator),
        Action::ChangeAdministrator { site: 7, public_key },
        Action::Refound { estate: [0; 32], step: 1, sites: roster.sites.clone(), operators },
    ] {
        let mut mandate = log.mandate(action);
        assert_eq!(mandate.check_approvals(&log.cluster, roster), Err(Void::UnprovenKey));
        mandate.approve(&new);
        assert_eq!(mandate.check_approvals(&log.cluster, roster), Ok(()));
    }
}

#[test]
fn a_changed_key_counts_at_once_and_the_old_one_no_more() {
    let mut log = Log::serving(1, 1);
    let [operator, administrator] = [8, 9].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    let change = Action::ChangeAdministrator { site: 3, public_key: public(&administrator) };
    let mut mandate = log.mandate(change);
    mandate.approve(&administrator);
    assert_eq!(post(&mut log, &mandate), Some(Ok(())));

    let change =
        Action::ChangeOperator(Operator { name: "o2".into(), public_key: public(&operator) });
    let mut mandate = log.mandate(change);
    mandate.approve(&operator);
    assert_eq!(post(&mut log, &mandate), None);
    mandate.approve(&administrator);
    assert_eq!(post(&mut log, &mandate), Some(Ok(())));

    let mut freeze = log.mandate(Action::Freeze);
    assert_eq!(post(&mut log, &freeze), None);
    freeze.approve(&operator);
    assert_eq!(post(&mut log, &freeze), Some(Ok(())));
}

#[test]
fn only_the_sealed_roster_of_this_cluster_is_believed() {
    let (log, other) = (Log::serving(1, 1), Log::serving(2, 1));
    let proof = RosterProof::of(&log.versions.last().unwrap().0);
    assert_eq!(proof.verify(&log.cluster), Some(&*log.affairs().roster));
    assert_eq!(proof.verify(&other.cluster), None);
    let by_key_of = |proof: &RosterProof, log: &Log| {
        proof.verify_by_key(&log.cluster.origin, &log.versions.last().unwrap().0.key()).is_some()
    };
    assert!(by_key_of(&proof, &log) && !by_key_of(&proof, &other));
    // The encoding starts with the number of sites, and the first one's id and address.
    let mut bytes = borsh::to_vec(&proof).unwrap();
    bytes[7] ^= 1;
    let forged: RosterProof = borsh::from_slice(&bytes).unwrap();
    assert!(forged.verify(&log.cluster).is_none() && !by_key_of(&forged, &log));
}

/// The machine is down, so it does not see the cancellation and keeps its one-time key.
#[test]
#[should_panic(expected = "its key still opens the dealings")]
fn known_bug_42_a_cancelled_machine_that_is_down_can_open_what_was_dealt_to_it() {
    let mut log = Log::serving(1, 1);
    replace(&mut log, 3).unwrap();
    let member = log.keys.member(2);
    log.post([new_ticket(&log, 3, member)]);
    log.idle(5_000);
    let dealings = [2, 4, 7].map(|site| log.dealing(site));
    log.post(dealings);
    let open = log.affairs().open.clone().unwrap();
    order(&mut log, Action::CancelReplacement { site: 3 }).unwrap();
    let dealt = Vec::from_iter(open.dealings.iter().map(|(site, it)| (*site, (*it.0).clone())));
    let opened = open.resharing.receive(&dealt, 3, &log.keys.one_time[&member.one_time_key]);
    assert!(opened.is_err(), "its key still opens the dealings");
}

#[test]
fn a_founding_keeps_the_table_of_delays_only_on_the_present_hosts() {
    let mut log = Log::serving(1, 1);
    let member = log.keys.member(2);
    replace(&mut log, 3).unwrap();
    log.post([new_ticket(&log, 3, member)]);
    reshare(&mut log);
    let table = Delays::from_fn(7, |a, b| if a == 3 || b == 3 { 80 } else { 10 });
    order(&mut log, Action::SetDelays(table.into())).unwrap();
    let on = |sites: &[SiteCard]| log.estate().draft(1, sites.into(), Vec::new()).settings.delays;
    assert_eq!(on(&log.affairs().roster.sites), table);
    assert_eq!(on(&log.cluster.genesis.sites), Delays::uniform(table.longest()));
}
