//! Attacks on signing, resharing and recovery.

use super::*;
use std::thread;

#[test]
fn bad_shares_are_named_and_spoil_no_signature() {
    let siege = Siege::by(NEIGHBOURS, "bad-shares");
    siege.has_done("lied in signing", 128).both_are_named();
    siege.assert_withstood();
}

#[test]
fn a_lie_in_one_position_of_a_batch_is_named() {
    let siege = Siege::by(APART, "one-position");
    siege.has_done("lied in signing", 64).both_are_named();
    siege.assert_withstood();
}

#[test]
fn torsion_in_nonce_points_spoils_no_signature() {
    let siege = Siege::by(APART, "torsion");
    siege.has_done("lied in signing", 256);
    siege.assert_withstood();
}

/// The signer's own tests show that such packets get no answer. Here they arrive first, and must
/// not take the place of the real ones or get an honest site blamed.
#[test]
fn rounds_on_uncommitted_data_are_ignored() {
    let siege = Siege::by(NEIGHBOURS, "uncommitted");
    siege.has_done("asked for shares of uncommitted data", 64);
    siege.assert_withstood();
}

#[test]
fn bad_dealings_leave_no_honest_site_without_its_share() {
    let builder = Cluster::builder().zone(&Zone::new(200)).args(["--attack-from", "start"]);
    let siege = Siege::of(builder, NEIGHBOURS, "bad-dealing");
    // Site 7's torsion points fail the public checks. Site 6's dealing takes a secret to refute.
    wait_until("each bad dealing has reached the log in time to be checked", || {
        siege.recover(1, &[]);
        siege.named().is_superset(&NEIGHBOURS.into())
    });
    siege.has_done("dealt badly", 1);
    // Now every honest share is needed.
    siege.gang.iter().for_each(|site| siege.cluster.kill(*site));
    siege.assert_withstood();
}

#[test]
fn forged_and_endless_tickets_put_off_no_recovery() {
    let siege = Siege::by(NEIGHBOURS, "forge-notices");
    siege.has_done("forged tickets", 8);
    // Real tickets, one after the other, as a hostile warden would issue them.
    thread::scope(|scope| {
        scope.spawn(|| (0..3).for_each(|_| siege.recover(7, &[])));
        scope.spawn(|| siege.recover(6, &[]));
        siege.recover(1, &[]);
    });
    let incarnations = siege.cluster.status().into_iter().map(|s| s.unwrap().incarnation);
    assert_eq!(incarnations.collect::<Vec<_>>(), [2, 1, 1, 1, 1, 2, 4]);
    // Only a recovery brings more notices.
    let has_decoyed = |site| siege.did(site, "proposed a decoy for a notice", 1);
    siege.lead_until("both have proposed a decoy", has_decoyed, || siege.recover(1, &[]));
    wait_until("the behaviour has stayed with the site", || {
        siege.cluster.log(7).lines().any(|l| l.starts_with("[4] ") && l.contains("forged tickets"))
    });
    siege.assert_withstood();
}

#[test]
fn bad_chunks_and_steps_are_named_and_spoil_no_recovery() {
    let siege = Siege::of(Cluster::builder().zone(&Zone::new(3_000)), NEIGHBOURS, "bad-chunks");
    siege.has_done("forged a step", 1).both_are_only_suspected();
    wait_until("a recovery has drawn a bad chunk", || {
        siege.recover(1, &["--cold"]);
        siege.gang.iter().any(|site| siege.cluster.log(*site).contains("spoiled a chunk"))
    });
    siege.assert_withstood();
}
