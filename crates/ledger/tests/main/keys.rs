//! Rollovers and foreign keys, block by block.

use domain::base::iana::Rtype;
use septet_ledger::{
    Level, MAX_CLOCK_SKEW_MS, Statement, Version,
    keys::{Algorithm, KeyObjection, KeyState, KeyState::*, KeysProof, Stage},
    operators::{Action, Objection, Preview},
    testing::{Keys, Log},
};
use septet_zone::{Node, Owner, PublicKey, SignedSerial, import, leaf::Signer, nsec3};

/// From RFC 6605, section 6.1.
const P256_KEY: &str = "257 3 13 GojIhhXUN/u4v54ZQqGSnyhWJwaubCvTmeexv7bR6edbkrSqQpF64cYbcB7wNcP+e+MAnLr+Wi9xMWyQLc8NAA==";
const DAY_MS: u64 = 86_400_000;

fn newest(log: &Log) -> &Version {
    &log.versions.last().unwrap().0
}

fn states(log: &Log) -> Vec<KeyState> {
    let report = log.affairs().zone_keys().unwrap().report(&log.cluster.origin);
    report.keys.iter().map(|key| key.state).collect()
}

fn key(log: &Log, index: usize) -> PublicKey {
    log.affairs().zone_keys().unwrap().signing[index].public
}

fn at_apex(log: &Log, version: &Version, rtype: Rtype) -> Vec<PublicKey> {
    let apex = Node::decode(log.cluster.apex(&version.state().zone).unwrap());
    let rdatas = apex.rrset(rtype).into_iter().flat_map(|rrset| &rrset.rdatas);
    rdatas.filter_map(|rdata| PublicKey::from_dnskey_rdata(rdata)).collect()
}

fn has_signed_all(log: &Log, version: &Version, key: PublicKey) -> bool {
    let (origin, zone) = (&log.cluster.origin, &version.state().zone);
    let soa = Node::decode(log.cluster.apex(zone).unwrap()).rrset(Rtype::SOA).unwrap().clone();
    let signer = Signer::with(origin.clone(), key.id());
    zone.iter().map(|(_, value)| Node::decode(value)).all(|node| {
        let link =
            (&node.nsec3_name(origin), &node.nsec3(nsec3::negative_ttl(soa.ttl, &soa.rdatas[0])));
        let rrsets = node.rrsets.iter().filter(|rrset| node.signs(rrset.rtype));
        rrsets.map(|rrset| (&node.name, rrset)).chain([link]).all(|(name, rrset)| {
            let signatures = rrset.signature.unwrap();
            let message = signer.message(name, rrset, signatures.validity());
            let mut each = signatures.each(version.key().public().id());
            each.any(|(id, bytes)| id == key.id() && key.verify(&message, bytes))
        })
    })
}

#[track_caller]
fn assert_every_published_key_always_signed_all(log: &Log) {
    for (version, _) in log.versions.iter().filter(|it| it.0.seal().claim.whole) {
        let published = at_apex(log, version, Rtype::DNSKEY);
        let is_signed = published.iter().all(|key| has_signed_all(log, version, *key));
        assert!(is_signed && !published.is_empty(), "at height {}", version.height());
    }
}

fn order(log: &mut Log, action: Action) -> Result<(), KeyObjection> {
    let Preview { decision, .. } = Preview::of(&log.cluster, log.state(), action.clone());
    let (before, mandate) = (log.affairs().zone_keys(), log.mandate(action));
    log.append(|block| block.mandates.push(mandate));
    decision.map_err(|objection| {
        let Objection::Keys(objection) = objection else { panic!("{objection}") };
        assert!(log.affairs().zone_keys() == before || states(log).contains(&Signing));
        objection
    })
}

fn retire(log: &mut Log, key: PublicKey) -> Result<(), KeyObjection> {
    order(log, Action::RetireKey { tag: key.id().tag, ds_ttl_s: 600 })
}

/// Up to the block that has made the new key.
pub fn begin(log: &mut Log, algorithm: Option<Algorithm>) -> [PublicKey; 2] {
    order(log, Action::RollKey { algorithm }).unwrap();
    reshare(log);
    [key(log, 0), key(log, 1)]
}

fn reshare(log: &mut Log) {
    log.idle(5_000);
    if log.affairs().open.is_some() {
        log.finish_resharing();
    }
}

fn walk(log: &mut Log) {
    while states(log).contains(&Signing) {
        log.idle(0);
    }
}

/// All that follows [`begin`].
fn end(log: &mut Log, old: PublicKey) {
    walk(log);
    log.idle(8 * DAY_MS);
    retire(log, old).unwrap();
    (0..2).for_each(|_| drop(log.idle(DAY_MS)));
    reshare(log);
}

fn roll(log: &mut Log, algorithm: Option<Algorithm>) -> PublicKey {
    let [old, new] = begin(log, algorithm);
    end(log, old);
    assert_eq!((states(log), key(log, 0)), (vec![Active], new));
    new
}

#[test]
fn each_step_of_a_rollover_waits_for_the_caches() {
    let mut log = Log::serving(1, 40);
    let lifetime_ms = 1000 * u64::from(Log::LIFETIME_S);
    let cached_ms = lifetime_ms + MAX_CLOCK_SKEW_MS + lifetime_ms / 4;
    let [old, new] = begin(&mut log, Some(Algorithm::P256));
    let shown = |log: &Log| {
        let [dnskeys, offered] =
            [Rtype::DNSKEY, Rtype::CDNSKEY].map(|it| at_apex(log, newest(log), it));
        (states(log), [old, new].map(|key| dnskeys.contains(&key)), offered)
    };
    let wait = |log: &mut Log, length_ms: u64| {
        let before = shown(log);
        log.idle(length_ms - 1_000);
        assert_eq!(shown(log), before, "a step comes early");
        log.idle(1_000);
    };
    assert_eq!(shown(&log), (vec![Active, Signing], [true, false], vec![old]));
    assert_eq!(order(&mut log, Action::RollKey { algorithm: None }), Err(KeyObjection::UnderWay));
    walk(&mut log);
    assert_eq!(shown(&log), (vec![Active, Published], [true, true], vec![old]));
    assert_eq!(retire(&mut log, old), Err(KeyObjection::NoOtherKey));
    wait(&mut log, cached_ms);
    assert_eq!(shown(&log), (vec![Active, Active], [true, true], vec![new]));
    retire(&mut log, old).unwrap();
    assert_eq!(retire(&mut log, new), Err(KeyObjection::NoOtherKey));
    assert_eq!(retire(&mut log, old), Err(KeyObjection::Retired));
    wait(&mut log, 600_000);
    assert_eq!(shown(&log), (vec![Withdrawn, Active], [false, true], vec![new]));
    assert!(has_signed_all(&log, newest(&log), old));
    wait(&mut log, cached_ms);
    assert_eq!(shown(&log), (vec![Active], [false, true], vec![new]));
    assert_eq!(retire(&mut log, old), Err(KeyObjection::NoSuchKey));
    assert_every_published_key_always_signed_all(&log);
    assert!(newest(&log).seal().verify(&log.cluster.origin, &newest(&log).key()));
}

#[test]
fn a_rollover_takes_the_batches_that_leaders_offer_and_goes_on_without_them() {
    let mut log = Log::serving(1, 2_400);
    let [_, new] = begin(&mut log, None);
    let mut leaves = |sign_more| {
        log.append(|block| block.sign_more = sign_more);
        log.versions.last().unwrap().1.zone.len()
    };
    assert!((8..300).contains(&leaves(false)) && leaves(true) >= 2_048);
    assert_eq!(states(&log), [Active, Signing]);
    log.append(|block| block.sign_more = true);
    assert_eq!(states(&log), [Active, Published]);
    assert!(has_signed_all(&log, newest(&log), new));
}

#[test]
fn rollovers_follow_each_other_and_a_retired_key_is_shared_no_more() {
    let mut log = Log::serving(2, 3);
    let wishes = [None, Some(Algorithm::P256), None, Some(Algorithm::Ed25519)];
    for (number, (wish, algorithm)) in (1..).zip(wishes.into_iter().zip([15, 13, 13, 15])) {
        assert_eq!(roll(&mut log, wish).id().algorithm, algorithm);
        assert_eq!(Vec::from_iter(log.period().later.iter().map(|key| key.number)), [number]);
    }
    assert_every_published_key_always_signed_all(&log);
}

#[test]
fn retiring_the_new_key_cancels_a_rollover_at_any_step() {
    for steps in 0..3 {
        let mut log = Log::serving(3, 30);
        let [old, new] = begin(&mut log, Some(Algorithm::P256));
        (steps > 0).then(|| walk(&mut log));
        (steps > 1).then(|| log.idle(8 * DAY_MS));
        retire(&mut log, new).unwrap();
        assert_eq!(at_apex(&log, newest(&log), Rtype::CDNSKEY), [old]);
        assert_eq!(at_apex(&log, newest(&log), Rtype::DNSKEY).contains(&new), steps > 0);
        (steps > 1).then(|| retire(&mut log, new).unwrap());
        (0..2).for_each(|_| drop(log.idle(DAY_MS)));
        reshare(&mut log);
        assert_eq!(at_apex(&log, newest(&log), Rtype::DNSKEY), [old]);
        assert!(log.period().later.is_empty());
        assert_every_published_key_always_signed_all(&log);
    }
}

#[test]
fn a_block_holds_half_as_much_with_two_keys_or_with_p256() {
    let mut log = Log::serving(15, 3);
    let cost_ms = |log: &Log| log.affairs().capacity(&log.cluster).cost_us / 1000;
    for (algorithm, after_ms) in [(Algorithm::Ed25519, 500), (Algorithm::P256, 250)] {
        assert_eq!(cost_ms(&log), 500);
        let [old, _] = begin(&mut log, Some(algorithm));
        assert_eq!(cost_ms(&log), 250);
        end(&mut log, old);
        assert_eq!(cost_ms(&log), after_ms);
    }
}

#[test]
fn a_dealer_is_admitted_with_all_its_keys_or_none() {
    let mut log = Log::serving(4, 0);
    order(&mut log, Action::RollKey { algorithm: Some(Algorithm::P256) }).unwrap();
    log.idle(5_000);
    let parts = [1, 2, 3].map(|site| match log.dealing(site).statement {
        Statement::Dealings { resharing, dealing, later } => (resharing, dealing, later),
        _ => panic!("it deals for one key"),
    });
    let [(resharing, first, of_first), (_, second, _), (_, third, of_third)] = parts;
    log.post([
        log.notice(1, Statement::Dealing { resharing, dealing: first }),
        log.notice(2, Statement::Dealings { resharing, dealing: second, later: of_first }),
        log.notice(3, Statement::Dealings { resharing, dealing: third.clone(), later: of_third }),
    ]);
    let open = log.affairs().open.clone().unwrap();
    assert_eq!((open.dealt.len(), Vec::from_iter(open.dealings.keys())), (3, vec![&3]));
    assert_ne!(open.digest_of(3), Some(third.digest()), "an acknowledgment covers one key");
}

#[test]
fn a_founding_in_the_midst_of_a_rollover_goes_on_with_it() {
    let mut log = Log::signing_with(Algorithm::P256, 5, 30);
    let keys = begin(&mut log, Some(Algorithm::Ed25519));
    assert_eq!(keys.map(|key| key.id().algorithm), [13, 15]);
    let mut heir = log.successor();
    let file = serde_json::to_string(&heir.cluster.genesis).unwrap();
    assert_eq!(heir.cluster.genesis, serde_json::from_str(&file).unwrap());
    heir.sign_zone();
    walk(&mut heir);
    assert_eq!((states(&heir), [key(&heir, 0), key(&heir, 1)]), (vec![Active, Published], keys));
    [&log, &heir].into_iter().for_each(assert_every_published_key_always_signed_all);
}

#[test]
fn a_rescue_renews_the_signatures_of_the_keys_that_sign() {
    let mut log = Log::serving(6, 3);
    roll(&mut log, None);
    let keys = begin(&mut log, None);
    let renewed = log.renewal();
    assert!(keys.iter().all(|key| has_signed_all(&log, &renewed, *key)));
    assert!(renewed.seal().claim.has_later_keys);
}

fn dnskeys(log: &Log, version: &Version) -> Vec<PublicKey> {
    at_apex(log, version, Rtype::DNSKEY)
}

/// The survivors of `log` found a cluster, which does `deed` and is lost. They then found another.
fn second_founding(log: &mut Log, deed: impl FnOnce(&mut Log)) -> Log {
    let mut first = log.successor();
    first.sign_zone();
    deed(&mut first);
    log.time_ms = first.time_ms;
    let mut second = log.successor_on(&log.estate().with_data_of(first.state().clone()));
    second.sign_zone();
    second
}

#[test]
fn a_second_founding_does_not_take_back_a_rollover_that_the_first_has_ended() {
    let mut log = Log::serving(11, 30);
    let [old, new] = begin(&mut log, Some(Algorithm::P256));
    let second = second_founding(&mut log, |first| end(first, old));
    assert_eq!((states(&second), dnskeys(&second, newest(&second))), (vec![Active], vec![new]));
    assert_every_published_key_always_signed_all(&second);
}

#[test]
fn a_second_founding_gives_up_a_key_that_only_the_first_had_and_can_roll_again() {
    for steps in 0..5 {
        let mut log = Log::signing_with(Algorithm::P256, 12, 3);
        let mut second = second_founding(&mut log, |first| {
            let [old, _] = begin(first, None);
            (steps > 0).then(|| walk(first));
            (steps > 1).then(|| first.idle(8 * DAY_MS));
            (steps == 3).then(|| retire(first, old).unwrap());
            (steps == 4).then(|| end(first, old));
        });
        assert_eq!(at_apex(&second, newest(&second), Rtype::CDNSKEY), [key(&log, 0)]);
        assert_eq!(dnskeys(&second, newest(&second)), [key(&log, 0)]);
        roll(&mut second, None);
        assert_every_published_key_always_signed_all(&second);
    }
}

#[test]
fn a_second_founding_has_the_foreign_keys_of_the_first() {
    let mut log = Log::serving(13, 3);
    let [gone, came] = [1, 2].map(|byte| PublicKey::Ed25519([byte; 32]));
    order(&mut log, foreign(&[data(gone)], false)).unwrap();
    let second =
        second_founding(&mut log, |first| order(first, foreign(&[data(came)], false)).unwrap());
    let published = dnskeys(&second, newest(&second));
    assert_eq!([gone, came].map(|key| published.contains(&key)), [false, true]);
    assert_eq!(second.affairs().zone_keys().unwrap().foreign, [came.dnskey_rdata()]);
}

#[test]
fn survivors_with_shares_from_before_a_new_key_renew_the_zone_without_it() {
    let mut log = Log::serving(14, 3);
    let base = newest(&log).clone();
    let [old, _] = begin(&mut log, None);
    walk(&mut log);
    let renewed = log.renewal_of(&log.estate().with_shares_of(&base));
    assert_eq!(dnskeys(&log, &renewed), [old]);
    assert!(has_signed_all(&log, &renewed, old));
}

#[test]
fn an_older_soa_fits_only_if_every_published_key_has_signed_it() {
    let mut log = Log::serving(7, 30);
    let soa = |log: &Log| SignedSerial::of(log.cluster.apex(&log.state().zone).unwrap()).unwrap();
    let fits = |log: &Log, soa: SignedSerial| {
        let stored: SignedSerial = borsh::from_slice(&borsh::to_vec(&soa).unwrap()).unwrap();
        stored.fits(log.cluster.apex(&log.state().zone).unwrap(), &newest(log).key())
    };
    let by_one = soa(&log);
    begin(&mut log, Some(Algorithm::P256));
    log.idle(0);
    let by_both = soa(&log);
    assert_eq!([by_one, by_both].map(|soa| fits(&log, soa)), [true, true]);
    walk(&mut log);
    assert_eq!([by_one, by_both].map(|soa| fits(&log, soa)), [false, true]);
}

#[test]
fn no_site_can_pass_the_cluster_key_off_as_the_zone_key() {
    let log = Log::signing_with(Algorithm::P256, 8, 0);
    let (_, keys) = KeysProof::of(newest(&log)).verify(&log.cluster).unwrap();
    assert_eq!(keys.active().unwrap().public, at_apex(&log, newest(&log), Rtype::DNSKEY)[0]);
    let without_entry = borsh::to_vec(&(newest(&log).summary(), None::<u8>)).unwrap();
    assert!(borsh::from_slice::<KeysProof>(&without_entry).unwrap().verify(&log.cluster).is_none());
}

fn data(key: PublicKey) -> String {
    key.dnskey_text(&"quill.".parse().unwrap()).split_once("DNSKEY ").unwrap().1.to_owned()
}

fn foreign(keys: &[String], other_algorithm: bool) -> Action {
    Action::SetForeignKeys { keys: keys.to_vec(), other_algorithm }
}

#[test]
fn foreign_keys_are_checked_and_take_the_place_of_the_cds() {
    let mut log = Log::serving(9, 3);
    let own = key(&log, 0);
    let many = [1, 2, 3, 4, 5].map(|byte| data(PublicKey::Ed25519([byte; 32])));
    let p256 = [P256_KEY.to_owned()];
    for (keys, objection) in [
        (&["385 3 15".to_owned() + &many[0][8..]][..], KeyObjection::BadKey),
        (&["257 3 15 AAAA".into()], KeyObjection::BadKey),
        (&[data(own)], KeyObjection::OwnKey),
        (&many, KeyObjection::TooManyKeys),
        (&p256, KeyObjection::OtherAlgorithm),
    ] {
        assert_eq!(order(&mut log, foreign(keys, false)), Err(objection));
    }
    order(&mut log, foreign(&p256, true)).unwrap();
    order(&mut log, foreign(&[many[0].clone(), data(own)], false)).unwrap();
    let counts =
        |log: &Log| [Rtype::DNSKEY, Rtype::CDNSKEY].map(|it| at_apex(log, newest(log), it).len());
    assert_eq!(counts(&log), [2, 0]);
    assert!(has_signed_all(&log, newest(&log), own) && !newest(&log).seal().claim.has_later_keys);
    let refusal = order(&mut log, Action::RollKey { algorithm: None });
    assert_eq!(refusal, Err(KeyObjection::BesideForeignKeys));
    order(&mut log, foreign(&[], false)).unwrap();
    assert_eq!(counts(&log), [1, 1]);

    let mut by_operators = log.mandate(foreign(&many[..1], false));
    let operators = log.affairs().roster.operators.clone();
    by_operators.approvals.retain(|it| operators.iter().any(|one| one.public_key == it.public_key));
    log.append(|block| block.mandates.push(by_operators));
    log.idle(5_000);
    assert_eq!(counts(&log), [1, 1], "two operators' keys can sign any record");
}

#[test]
fn foreign_keys_that_would_fail_the_zone_are_refused() {
    let mut log = Log::serving(9, 0);
    let PublicKey::Ed25519(mut twin) = key(&log, 0) else { panic!("another algorithm") };
    twin.rotate_left(2);
    let rsa = |head, tail| format!("256 3 8 {head}{}{tail}", "f".repeat(336));
    for (text, objection) in [
        (P256_KEY.replace("Goj", "Gaj"), KeyObjection::BadKey),
        (format!("256 3 14 {}", "B".repeat(128)), KeyObjection::BadKey),
        (rsa("zwEAAfff", "ffff"), KeyObjection::BadKey),
        (rsa("AwEAAfff", "fffe"), KeyObjection::BadKey),
        (data(PublicKey::Ed25519(twin)), KeyObjection::OwnKey),
    ] {
        let action = foreign(&[text], true);
        let preview = Preview::of(&log.cluster, log.state(), action.clone());
        assert_eq!(preview.decision, Err(Objection::Keys(objection)));
        let (before, mandate) = (log.affairs().zone_keys(), log.mandate(action));
        log.append(|block| block.mandates.push(mandate));
        assert_eq!(log.affairs().zone_keys(), before);
    }
    order(&mut log, foreign(&[P256_KEY.into(), rsa("AwEAAfff", "ffff")], true)).unwrap();
}

/// How long the sites then lead in turn until the keys' states change. The first `rebooted` have a new boot.
fn time_to_next_step(log: &mut Log, rebooted: u8, gap_ms: u64) -> u64 {
    let (before, since_ms) = (states(log), log.time_ms);
    for leader in (1..=7).cycle().take(2_000) {
        log.time_ms += gap_ms;
        log.append(|block| (block.leader, block.boot_id) = (leader, (leader <= rebooted).into()));
        if states(log) != before {
            break;
        }
    }
    log.time_ms - since_ms
}

/// Both keys are active, and all sites have led.
fn ready_to_retire(level: Level) -> (Log, [PublicKey; 2]) {
    let mut log = Log::serving_at(level, 16, 0);
    let keys = begin(&mut log, None);
    walk(&mut log);
    log.idle(8 * DAY_MS);
    log.lead((1..=7).chain(1..=7), 0);
    (log, keys)
}

#[test]
fn an_outage_before_the_order_is_no_part_of_the_wait_for_the_ds() {
    for rebooted in [0, 3, 4] {
        let (mut log, [old, _]) = ready_to_retire(Level::NEWEST);
        log.time_ms += 3_600_000;
        retire(&mut log, old).unwrap();
        let waited_ms = time_to_next_step(&mut log, rebooted, 2_000);
        assert!((600_000..640_000).contains(&waited_ms), "{waited_ms} ms, {rebooted} rebooted");
    }
}

#[test]
fn two_false_uptimes_end_no_wait() {
    let (mut log, [old, _]) = ready_to_retire(Level::NEWEST);
    // Only site 1 has shown this stall when the order comes, and the liars confirm it afterwards.
    log.time_ms += 3_600_000;
    retire(&mut log, old).unwrap();
    for (leader, lead_ms) in [6, 7].into_iter().cycle().zip((0..300).map(|k| k * 10_000)) {
        log.append(|block| (block.leader, block.uptime_ms) = (leader, block.uptime_ms + lead_ms));
    }
    assert_eq!(states(&log), [Retiring, Active]);
}

#[test]
fn under_one_leader_reports_from_before_an_order_are_no_part_of_its_wait() {
    let (mut log, [old, _]) = ready_to_retire(Level::NEWEST);
    log.time_ms += 100;
    let mut reports = Vec::from_iter((2..=7).map(|site| log.uptime(site)));
    log.time_ms += 9_000;
    retire(&mut log, old).unwrap();
    let began_ms = log.time_ms;
    while states(&log) == [Retiring, Active] && log.time_ms < began_ms + 610_000 {
        log.post(reports);
        log.time_ms += 2_000;
        reports = Vec::from_iter((2..=7).map(|site| log.uptime(site)));
    }
    assert!((602_000..610_000).contains(&(log.time_ms - began_ms)), "{}", log.time_ms - began_ms);
}

/// Its own uptime and that of site 6 run fast, and it carries one site's reports late after another's.
#[test]
fn under_one_hostile_leader_no_wait_ends_early() {
    let (mut log, [old, _]) = ready_to_retire(Level::NEWEST);
    retire(&mut log, old).unwrap();
    let mut kept = Vec::new();
    for turn in (0..5).cycle().take(145) {
        let (site, next) = (turn + 1, (turn + 1) % 5 + 1);
        let liar = log.uptime(6);
        for notices in [std::mem::take(&mut kept), vec![log.uptime(site), liar]] {
            log.append(|it| (it.leader, it.uptime_ms, it.notices) = (7, 2 * it.uptime_ms, notices));
        }
        kept = vec![log.uptime(next)];
        log.time_ms += 4_000;
        let notices = vec![log.uptime(site), log.uptime(6)];
        log.append(|it| (it.leader, it.uptime_ms, it.notices) = (7, 2 * it.uptime_ms, notices));
    }
    // After 585 of 600 s a confirmed date puts the steady time ahead, so only the stopwatch counts.
    log.append(|it| (it.leader, it.time_ms) = (6, it.time_ms + 2 * DAY_MS));
    assert_eq!(states(&log), [Retiring, Active]);
}

#[test]
fn an_outage_in_which_a_step_may_lack_its_seal_is_no_part_of_its_wait() {
    let (mut log, [old, _]) = ready_to_retire(Level::NEWEST);
    retire(&mut log, old).unwrap();
    time_to_next_step(&mut log, 0, 4_000);
    log.lead(1..=7, 0);
    log.time_ms += 3_600_000;
    assert!(time_to_next_step(&mut log, 0, 4_000) > 900_000);
}

#[test]
fn a_key_that_the_parent_may_have_read_in_the_cds_stays_until_a_second_order() {
    let mut log = Log::serving(17, 0);
    let [old, new] = begin(&mut log, None);
    walk(&mut log);
    log.idle(8 * DAY_MS);
    assert_eq!(at_apex(&log, newest(&log), Rtype::CDNSKEY), [new]);
    for is_published in [true, false] {
        retire(&mut log, new).unwrap();
        assert_eq!(retire(&mut log, old), Err(KeyObjection::NoOtherKey));
        (0..2).for_each(|_| drop(log.idle(30 * DAY_MS)));
        assert_eq!(at_apex(&log, newest(&log), Rtype::CDNSKEY), [old]);
        assert_eq!(dnskeys(&log, newest(&log)).contains(&new), is_published);
    }
    assert_every_published_key_always_signed_all(&log);
}

#[test]
fn a_rollover_goes_on_across_the_raise_and_a_key_that_level_8_has_recalled_stays_so() {
    let (mut log, [old, new]) = ready_to_retire(Level::V8);
    retire(&mut log, new).unwrap();
    let stage = |log: &Log| log.affairs().zone_keys().unwrap().signing[1].stage;
    assert_eq!(stage(&log), Stage::Published { until_ms: u64::MAX });
    assert_eq!((stage(&log).is_recalled(), stage(&log).until_ms()), (true, None));
    log.raise();
    (0..2).for_each(|_| drop(log.idle(30 * DAY_MS)));
    assert_eq!(log.state().affairs.zone_keys().unwrap().signing[1].stage, Stage::Recalled);
    assert_eq!(at_apex(&log, newest(&log), Rtype::CDNSKEY), [old]);
    assert!(dnskeys(&log, newest(&log)).contains(&new));
    retire(&mut log, new).unwrap();
    assert_eq!(states(&log), [Active, Retiring]);

    let mut log = Log::serving_at(Level::V7, 16, 100);
    let keys = begin(&mut log, None);
    assert!(log.affairs().zone_keys().unwrap().signed_fraction().is_some());
    log.raise();
    walk(&mut log);
    assert!(keys.iter().all(|key| dnskeys(&log, newest(&log)).contains(key)));
    assert_every_published_key_always_signed_all(&log);
}

/// What is left of the wait that is under way.
fn wait_s(log: &Log) -> u64 {
    let keys = log.affairs().zone_keys().unwrap().signing;
    let until_ms = keys.iter().find_map(|key| key.stage.until_ms()).unwrap();
    (until_ms - log.state().progress.clock.steady_ms) / 1000
}

#[test]
fn the_waits_outlast_a_dnskey_set_that_is_cached_as_its_signature_ends() {
    for (step_ms, is_taken_back) in [(0, false), (1_800_000, false), (1_800_000, true)] {
        let mut log = Log::serving(18, 0);
        log.lead(1..=7, 0);
        for leader in (1..=7).cycle().take(21) {
            log.append(|block| (block.leader, block.time_ms) = (leader, block.time_ms + step_ms));
        }
        let apex = Node::decode(log.cluster.apex(&log.state().zone).unwrap());
        let cached = apex.rrset(Rtype::DNSKEY).unwrap();
        let until_s = u64::from(cached.signature.unwrap().validity().expiration + cached.ttl);
        log.lead((1..=7).chain(1..=7), 0);
        let mandates = Vec::from_iter(is_taken_back.then(|| log.take_date_back()));
        log.append(|block| block.mandates = mandates);
        log.lead(1..=7, 0);
        begin(&mut log, None);
        walk(&mut log);
        assert!(log.time_ms / 1000 + wait_s(&log) >= until_s, "after a step of {step_ms} ms");
    }
}

#[test]
fn a_new_key_waits_for_the_longest_ttl_that_the_zone_has_had() {
    const DAY_S: u32 = 86_400;
    for (level, imported, ordered, expected) in [
        (9, 1, 1, 7),
        (9, 10, 1, 10),
        (9, 1, 12, 12),
        (9, 99, 1, 14),
        (8, 10, 1, 10),
        (7, 1, 1, 14),
    ] {
        let text = format!("@ 60 SOA a. b. 1 1 1 1 1\n@ {} NS a.\n", imported * DAY_S);
        let zone = import::import(&"quill.".parse().unwrap(), "", text.as_bytes(), |_| Owner(1));
        let mut keys = Keys::new(19);
        let founders = [(); 7].map(|()| keys.member(1));
        let mut log = Log::of_zone(founders, keys, zone.unwrap().trie, |genesis| {
            (genesis.format, genesis.settings.signature_lifetime_s) = (level, 14 * DAY_S);
        });
        log.make_key();
        log.sign_zone();
        for data in [vec!["gone".to_owned()], Vec::new()] {
            let (name, rtype, ttl) = ("quill.".into(), "TXT".into(), ordered * DAY_S);
            order(&mut log, Action::SetRecords { name, rtype, ttl, data }).unwrap();
        }
        log.raise();
        begin(&mut log, None);
        walk(&mut log);
        assert_eq!(wait_s(&log) / u64::from(DAY_S), expected);
    }
}

/// Bug 1444.
#[test]
fn a_version_is_wholly_outdated_just_if_a_key_is_published_that_has_not_signed_it() {
    let mut log = Log::serving(20, 0);
    let first = log.versions.len() - 1;
    roll(&mut log, None);
    let versions = Vec::from_iter(log.versions[first..].iter().map(|it| &it.0));
    for (index, own) in versions.iter().enumerate() {
        for later in &versions[index..] {
            let published = at_apex(&log, later, Rtype::DNSKEY);
            let validates = published.into_iter().all(|key| has_signed_all(&log, own, key));
            let facts = own.state().outdated_by(later.state());
            let mut names = own.state().zone.iter().map(|it| septet_zone::Fact::Records(*it.0));
            assert_eq!(names.all(|it| facts.contains(&it)), !validates, "version {index}");
        }
    }
}

/// The second log is the first as it was before its rollover.
#[test]
#[should_panic(expected = "the zone is bogus")]
fn known_bug_891_a_rollback_loses_the_key_whose_ds_the_parent_has() {
    let (mut lost, mut restored) = (Log::serving(20, 0), Log::serving(20, 0));
    assert_eq!(key(&lost, 0), key(&restored, 0));
    let at_parent = roll(&mut lost, None);
    restored.sign_zone();
    assert!(dnskeys(&restored, newest(&restored)).contains(&at_parent), "the zone is bogus");
}

#[test]
#[should_panic(expected = "the zone is bogus")]
fn known_bug_780_a_second_founding_finds_nothing_of_a_first_that_has_rolled_its_key() {
    let mut log = Log::serving(21, 0);
    let mut first = log.successor();
    first.sign_zone();
    let at_parent = roll(&mut first, None);
    let mut second = log.successor();
    second.sign_zone();
    assert!(dnskeys(&second, newest(&second)).contains(&at_parent), "the zone is bogus");
}
