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

/// Honest sites sign "expired" for anyone who sends them a saved update's bytes late enough.
#[test]
fn signatures_on_expired_are_no_receipt_for_a_refusal() {
    let update = sign(DEFAULT_LIFETIME).bytes().clone();
    let signed = |refusal: Refusal| {
        let (rcode, extended_error) = (refusal.rcode(), refusal.extended_error());
        let (zone_key, digest) = (zone_key(), acknowledgment::digest(&update));
        let finding = Finding { zone_key, update: digest, rcode: rcode.to_int(), extended_error };
        let signatures = [1, 2].map(|site| (site, finding.sign(site, &identity(site, 1)))).into();
        let (origin, update, roster) = (origin(), update.clone(), Voice::new(1, &FIRST, 5).roster);
        Receipt { origin, update, rcode, extended_error, roster, signatures }.verify(&zone_key)
    };
    assert_eq!(signed(Refusal::NotOwner), Ok(()));
    assert!(signed(Refusal::Expired).is_err_and(|why| why.to_string().contains("expired")));
}

#[test]
fn what_is_signed_is_what_the_document_says() {
    let update = blake3::derive_key("septet 1 acknowledged update", b"update");
    let fields = [&[3][..], &zone_key().0, &update, &[5, 18, 0]].concat();
    let signature = identity(3, 1).sign(&blake3::derive_key("septet 1 acknowledgment", &fields));
    let update = acknowledgment::digest(b"update");
    let finding = Finding { zone_key: zone_key(), update, rcode: 5, extended_error: 18 };
    let signed = Acknowledgment {
        signature: finding.sign(3, &identity(3, 1)),
        roster: seal(&FIRST, Claim::default()),
    };
    let bytes = borsh::to_vec(&signed).unwrap();
    assert_eq!((&bytes[..64], bytes.len()), (&signature.to_bytes()[..], 64 + 157 + 4 + 4 * 32));
}
