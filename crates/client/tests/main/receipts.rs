//! Whose signatures count, and what a receipt proves.

use super::{
    signing::{SAVED, Voice, identity, now_ms, seal, zone_key},
    submit::{DEAD, FOREVER, replica, sign},
    *,
};
use domain::base::iana::Rcode;
use ed25519_dalek::Signer;
use septet_client::{Client, DEFAULT_LIFETIME, InvalidReceipt, Outcome, Receipt, SignedUpdate};
use septet_ledger::update::{
    Refusal,
    acknowledgment::{self, Acknowledgment, Finding},
};
use septet_zone::{Claim, ZoneKey};
use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, Instant},
};
use tokio::sync::mpsc;

const FIRST: [u8; 4] = [1; 4];

async fn saying(voice: Voice) -> u16 {
    replica(move |update| voice.reply(update, SAVED)).await
}

/// Two sites acknowledge, which would do if their signatures counted. The client shows that they
/// did not by asking both again.
async fn assert_not_counted(voices: [Voice; 2], update_signed: fn(&[u8]) -> Vec<u8>) {
    let (mut ports, mut asked) = (vec![DEAD; 4], Vec::new());
    for (port, voice) in ports.iter_mut().zip(voices) {
        let (tell, told) = mpsc::unbounded_channel();
        asked.push(told);
        *port = replica(move |update| {
            let _ = tell.send(());
            voice.reply(&update_signed(update), SAVED)
        })
        .await;
    }
    let (client, update) = (Client::new(&cluster(ports)), sign(DEFAULT_LIFETIME));
    let asked_again = async {
        for told in &mut asked {
            told.recv().await.and(told.recv().await).unwrap();
        }
    };
    tokio::select! {
        outcome = client.submit(&update, Instant::now() + FOREVER) => panic!("{outcome:?}"),
        () = asked_again => {}
    }
}

#[tokio::test]
async fn only_keys_of_one_recent_roster_count() {
    let honest = |site| Voice::new(site, &FIRST, 5);
    let old_claim = Claim { time_ms: now_ms() - 60_000, ..honest(1).roster.seal.claim };
    let old = |site| Voice { roster: seal(&FIRST, old_claim), ..honest(site) };
    let invented = |site| {
        let mut voice = Voice::new(site, &[9; 4], 6);
        voice.roster.seal = honest(site).roster.seal;
        voice
    };
    let cases = [
        [honest(1), honest(1)],
        [honest(1), Voice { site: 2, ..honest(1) }],
        [honest(1), Voice { key: identity(2, 2), ..honest(2) }],
        [old(1), old(2)],
        [invented(1), invented(2)],
        // Each key is in force in the roster that it shows, but there is no roster with both.
        [honest(1), Voice::new(2, &[2, 2, 1, 1], 6)],
    ];
    futures::future::join_all(cases.map(|case| assert_not_counted(case, <[u8]>::to_vec))).await;
}

#[tokio::test]
async fn the_acknowledgment_of_another_update_does_not_count() {
    let other =
        |update: &[u8]| [&update[..update.len() - 1], &[!update[update.len() - 1]]].concat();
    assert_not_counted([1, 2].map(|site| Voice::new(site, &FIRST, 5)), other).await;
}

#[tokio::test]
async fn a_handover_in_the_middle_of_an_update_only_delays_it() {
    let next = [2, 1, 1, 1];
    // The old incarnation answers first. Its successor then shows a roster that predates it.
    let voices =
        [Voice::new(1, &FIRST, 5), Voice { key: identity(1, 2), ..Voice::new(1, &FIRST, 5) }];
    let asked = AtomicUsize::new(0);
    let first = replica(move |update| {
        voices[asked.fetch_add(1, Ordering::Relaxed).min(1)].reply(update, SAVED)
    });
    let client =
        Client::new(&cluster([first.await, saying(Voice::new(2, &next, 6)).await, DEAD, DEAD]));
    let (outcome, receipt) =
        client.submit_for_receipt(&sign(DEFAULT_LIFETIME), Instant::now() + FOREVER).await;
    assert_eq!(outcome, Outcome::Saved { sites: vec![1, 2] });
    assert_eq!(receipt.unwrap().roster.seal.claim.height, 6);
}

#[tokio::test]
async fn sites_that_are_a_key_period_behind_need_not_sign_again() {
    let ahead = saying(Voice::new(1, &[2; 4], 6)).await;
    let behind = [2, 3].map(|site| {
        let (voice, asked) = (Voice::new(site, &FIRST, 5), AtomicUsize::new(0));
        replica(move |update| match asked.fetch_add(1, Ordering::Relaxed) {
            0 => voice.reply(update, (Rcode::SERVFAIL, 14, "")),
            _ => voice.reply(update, SAVED),
        })
    });
    let [second, third] = behind;
    let client = Client::new(&cluster([ahead, second.await, third.await, DEAD]));
    let outcome = client.submit(&sign(Duration::from_secs(20)), Instant::now() + FOREVER).await;
    assert_eq!(outcome, Outcome::Saved { sites: vec![2, 3] });
}

#[tokio::test]
async fn a_receipt_survives_its_file_and_no_change() {
    let [a, b] = [1, 2].map(|site| saying(Voice::new(site, &FIRST, 5)));
    let client = Client::new(&cluster([a.await, b.await, DEAD, DEAD]));
    // This one travels enclosed, as one from nsupdate does.
    let update = SignedUpdate::from_bytes(sign(DEFAULT_LIFETIME).bytes().clone(), &origin());
    let (_, receipt) = client.submit_for_receipt(&update.unwrap(), Instant::now() + FOREVER).await;
    let (receipt, dir) = (receipt.unwrap(), tempfile::tempdir().unwrap());
    assert_eq!(Receipt::load(receipt.save(dir.path()).unwrap()).unwrap(), receipt);
    assert_eq!(receipt.verify(&zone_key()), Ok(()));

    let other_key = ZoneKey(identity(1, 1).verifying_key().to_bytes());
    assert_eq!(receipt.verify(&other_key), Err(InvalidReceipt::Roster));
    let changed = |change: &dyn Fn(&mut Receipt)| {
        let mut copy = receipt.clone();
        change(&mut copy);
        copy.verify(&zone_key()).unwrap_err()
    };
    let another = sign(Duration::from_secs(60));
    assert_eq!(changed(&|r| r.update = another.bytes().clone()), InvalidReceipt::Signature(1));
    assert_eq!(changed(&|r| r.rcode = Rcode::REFUSED), InvalidReceipt::Signature(1));
    assert_eq!(changed(&|r| _ = r.signatures.remove(&2)), InvalidReceipt::TooFew);
    assert_eq!(changed(&|r| r.roster.voting_keys.truncate(1)), InvalidReceipt::Roster);
    let long_ago = seal(&FIRST, Claim { time_ms: now_ms() - 600_000, ..Claim::default() });
    assert_eq!(changed(&|r| r.roster = long_ago.clone()), InvalidReceipt::OldRoster);
}

/// Earlier releases signed "expired" for anyone who sent them a saved update's bytes late enough.
#[test]
fn signatures_on_expired_are_no_receipt_for_a_refusal() {
    let update = sign(DEFAULT_LIFETIME).bytes().clone();
    let signed = |rcode: Rcode, extended_error| {
        let (zone_key, digest) = (zone_key(), acknowledgment::digest(&update));
        let finding = Finding { zone_key, update: digest, rcode: rcode.to_int(), extended_error };
        let signatures = [1, 2].map(|site| (site, finding.sign(site, &identity(site, 1)))).into();
        let (origin, update, roster) = (origin(), update.clone(), Voice::new(1, &FIRST, 5).roster);
        Receipt { origin, update, rcode, extended_error, roster, signatures }.verify(&zone_key)
    };
    assert_eq!(signed(Rcode::REFUSED, Refusal::NotOwner.extended_error()), Ok(()));
    assert!(signed(Rcode::NOTAUTH, 7).is_err_and(|why| why.to_string().contains("expired")));
}

fn finding(number: u32) -> Finding {
    let update = acknowledgment::digest(&number.to_be_bytes());
    Finding { zone_key: zone_key(), update, rcode: 5, extended_error: 18 }
}

#[test]
fn a_signature_on_a_tree_stands_for_each_of_its_findings_and_for_no_other() {
    let key = identity(3, 1);
    for count in [1, 2, 3, 7, 8, 1_025] {
        let room = |number: u32| {
            (number % 3 != 1).then(|| {
                acknowledgment::Room::of(1 << (number % 40)).with_deletions(1 << (number % 17))
            })
        };
        let must_wait = |number: u32| (number % 5 < 2).then_some(number.is_multiple_of(5));
        let remarks = |it| acknowledgment::Remarks {
            room: room(it),
            must_wait: must_wait(it),
            is_overtaken: it % 10 < 2,
        };
        let findings = Vec::from_iter((0..count).map(|number| (finding(number), remarks(number))));
        let signatures = Finding::sign_all(&findings, 3, &key);
        assert_eq!(signatures.len(), findings.len());
        for (number, signature) in (0..).zip(&signatures) {
            let holds = |finding: Finding| finding.is_signed_by(3, &key.verifying_key(), signature);
            assert!(holds(finding(number)) && !holds(finding(number ^ 1)));
            assert!(!holds(Finding { rcode: 0, ..finding(number) }));
            assert_eq!(signature.room(), room(number));
            assert_eq!(signature.must_wait(), must_wait(number));
            assert_eq!(signature.is_overtaken(), number % 10 < 2);
        }
    }
}

#[tokio::test]
async fn a_signature_that_was_good_for_one_update_is_not_believed_for_the_next() {
    let replaying = [1, 2].map(|site| {
        let (voice, first) = (Voice::new(site, &FIRST, 5), std::sync::OnceLock::new());
        replica(move |update| {
            let mut reply = first.get_or_init(|| voice.reply(update, SAVED)).clone();
            reply[2..4].copy_from_slice(&update[..2]);
            reply
        })
    });
    let [a, b] = replaying;
    let client = Client::new(&cluster([a.await, b.await, DEAD, DEAD]));
    let first = client.submit(&sign(DEFAULT_LIFETIME), Instant::now() + FOREVER).await;
    assert_eq!(first, Outcome::Saved { sites: vec![1, 2] });
    let second = client.submit(&sign(Duration::from_secs(2)), Instant::now() + FOREVER).await;
    assert!(matches!(second, Outcome::Unknown { .. }), "{second:?}");
}

#[test]
fn what_is_signed_is_what_the_document_says() {
    let leaves = [0_u32, 1].map(|number| {
        let update = blake3::derive_key("septet 1 acknowledged update", &number.to_be_bytes());
        blake3::derive_key("septet 1 finding", &[&zone_key().0[..], &update, &[5, 18, 0]].concat())
    });
    let children = [leaves[0].min(leaves[1]), leaves[0].max(leaves[1])].concat();
    let root = blake3::keyed_hash(b"septet 1 two trees of findings..", &children);
    let message =
        blake3::derive_key("septet 1 acknowledgment", &[&[3], &root.as_bytes()[..]].concat());
    let expected =
        [&identity(3, 1).sign(&message).to_bytes()[..], &[1, 0, 0, 0], &leaves[1]].concat();

    let signature =
        Finding::sign_all(&[0, 1].map(|it| (finding(it), Default::default())), 3, &identity(3, 1))
            .remove(0);
    let signed = Acknowledgment { signature, roster: seal(&FIRST, Claim::default()) };
    let bytes = borsh::to_vec(&signed).unwrap();
    assert_eq!((&bytes[..100], bytes.len()), (&expected[..], 100 + 157 + 4 + 4 * 32));
}
