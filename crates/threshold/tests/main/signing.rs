//! Batches: the same verified bytes at every site, whatever the order and whoever lies.

use std::sync::Arc;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_POINT as BASE};
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha20Rng;
use septet_threshold::Round::{self, Nonces, Shares};
use septet_threshold::{Committed, Packet};

use crate::loot::{lagrange, vanishing};
use crate::world::{Period, Row, Transcript, messages, point, rng, scalar, subsets};

const ALL: [u8; 7] = [1, 2, 3, 4, 5, 6, 7];

/// An honest row, with `error` added at one position.
fn off_by(honest: &Transcript, round: Round, from: u8, position: usize, error: Scalar) -> Row {
    let mut row = honest.row(round, from);
    row[position] = match round {
        Nonces => (point(&row[position]) + BASE * error).compress().0,
        Shares => (scalar(&row[position]) + error).to_bytes(),
    };
    row
}

#[test]
fn a_signature_depends_only_on_the_message_and_the_sharing() {
    for n in [4, 7, 10] {
        let period = Period::generate(n, &mut rng(1));
        let all = messages(5);
        let together = period.sign(&all).signatures;
        let again = period.sign(&[all[3].clone(), all[0].clone(), all[3].clone()]).signatures;
        assert_eq!(again, [together[3], together[0], together[3]]);
        assert_eq!(period.sign(&all[4..]).signatures, together[4..]);
    }
}

#[test]
fn an_empty_batch_ends_with_its_commit() {
    let period = Period::generate(4, &mut rng(1));
    assert_eq!(period.start(1, &[]).signatures(), None);
    assert_eq!(period.committed(1, &[]).signatures(), Some(&[][..]));
}

/// At n = 10 this also takes the integer coefficients to their largest.
#[test]
fn both_rounds_end_from_every_set_of_f_plus_one_and_round_2_never_from_f() {
    for (n, sets) in [(4, 6), (7, 35), (10, 210)] {
        let period = Period::generate(n, &mut rng(1));
        let honest = period.sign(&messages(2));
        let signers = subsets(n, period.group.threshold());
        assert_eq!(signers.len(), sets);
        for (set, me) in signers.iter().flat_map(|set| set.iter().map(move |me| (set, *me))) {
            let mut batch = honest.victim(me);
            honest.deliver(Nonces, set, me, &mut batch);
            honest.deliver(Nonces, &Vec::from_iter(1..=n), me, &mut batch);
            for &peer in set.iter().filter(|peer| **peer != me) {
                assert_eq!(batch.signatures(), None);
                honest.deliver(Shares, &[peer], me, &mut batch);
            }
            assert_eq!(batch.signatures(), Some(&honest.signatures[..]), "{set:?} at {me}");
        }
    }
}

#[test]
fn round_1_takes_2f_plus_1_different_sites() {
    for n in [4, 7, 10] {
        let period = Period::generate(n, &mut rng(1));
        let honest = period.sign(&messages(1));
        let mut batch = honest.victim(1);
        for from in 2..=period.group.quorum() {
            assert_eq!(batch.rounds_ready(), 1);
            honest.deliver(Nonces, &[from, from], 1, &mut batch);
        }
        assert_eq!(batch.rounds_ready(), 2);
    }
}

/// A replica holds packets back until there are so many.
#[test]
fn a_batch_lacks_just_the_packets_that_end_each_round() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&messages(1));
    let mut batch = honest.victim(1);
    let mut lacks_after = |round, senders: &[u8]| {
        honest.deliver(round, senders, 1, &mut batch);
        batch.lacks()
    };
    assert_eq!(lacks_after(Nonces, &[]), [Some(4), Some(2)]);
    assert_eq!(lacks_after(Nonces, &[2, 2, 3, 4]), [Some(1), Some(2)]);
    assert_eq!(lacks_after(Shares, &[7]), [Some(1), Some(1)]);
    assert_eq!(lacks_after(Nonces, &[5]), [None, Some(1)]);
    assert_eq!(lacks_after(Shares, &[6]), [None, None]);
}

/// One hostile packet. Liars that pick the same position collude: their errors lie on one
/// polynomial, which is zero at the victim and at f-1 other sites.
fn random_lie(honest: &Transcript, round: Round, link: [u8; 2], rng: &mut ChaCha20Rng) -> Packet {
    let [from, to] = link;
    let position = rng.random_range(0..honest.messages.len());
    let group = honest.period.group;
    let roots: Vec<u8> = (0..group.faults()).map(|step| (to - 1 + step) % group.n() + 1).collect();
    let mut row = honest.row(round, from);
    match rng.random_range(0..7) {
        0 => row[position] = rng.random(),
        1 => row[position] = [0xff; 32],
        2 => row.truncate(position),
        3 => row.push([0; 32]),
        4 => row = off_by(honest, round, from, position, Scalar::ONE),
        5 => row = off_by(honest, round, from, 1, vanishing(&roots, from)),
        _ => {}
    }
    honest.lie(round, from, to, row)
}

#[test]
fn every_site_gets_the_same_bytes_under_any_order_and_any_f_liars() {
    for n in [4, 7, 10] {
        let rng = &mut rng(n.into());
        let period = Period::generate(n, rng);
        let honest = period.sign(&messages(4));
        let faults = usize::from(period.group.faults());
        let (mut all_named, mut searched_again) = (0, 0);
        for _ in 0..300 {
            let mut sites = Vec::from_iter(1..=n);
            sites.shuffle(rng);
            let (me, liars, others) = (sites[0], &sites[1..=faults], &sites[faults + 1..]);
            // `None` is the commit. A liar sends up to two different packets in each round.
            let mut events = vec![None];
            for round in [Nonces, Shares] {
                for &from in others {
                    let packet = Some((from, honest.packet(round, from, me)));
                    events.extend(vec![packet; rng.random_range(1..=2)]);
                }
                for &from in liars {
                    for _ in 0..rng.random_range(0..=2) {
                        events.push(Some((from, random_lie(&honest, round, [from, me], rng))));
                    }
                }
            }
            events.shuffle(rng);
            let mut batch = period.start(me, &honest.messages);
            batch.suspect((1..=n).filter(|_| rng.random_bool(0.2)));
            for event in events {
                match event {
                    Some((from, packet)) => batch.receive(from, packet),
                    None => batch.commit(Committed::by_finalized_block()),
                }
            }
            assert_eq!(batch.signatures(), Some(&honest.signatures[..]));
            assert_eq!(batch.packets_for(liars[0])[1], honest.packet(Shares, me, liars[0]));
            assert!(batch.liars().iter().all(|site| liars.contains(site)));
            assert!(batch.searches() <= 2 * faults + 1);
            all_named += usize::from(batch.liars().len() == faults);
            searched_again += usize::from(batch.searches() > 1);
        }
        assert!(all_named > 0 && searched_again > 0, "the rare branches were reached");
    }
}

#[test]
fn liars_that_take_turns_cost_five_searches_whatever_the_size() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&messages(100));
    let mut batch = honest.victim(7);
    for (liar, position) in [(1, 30), (2, 60)] {
        let row = off_by(&honest, Nonces, liar, position, Scalar::ONE);
        batch.receive(liar, honest.lie(Nonces, liar, 7, row));
    }
    honest.deliver(Nonces, &[3, 4, 5, 6], 7, &mut batch);
    assert_eq!((batch.rounds_ready(), batch.searches(), batch.liars()), (2, 5, vec![1, 2]));
}

#[test]
fn wrong_shares_never_become_signatures_and_their_senders_are_named() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&messages(3));
    // These errors cancel in a plain sum over the batch.
    let mut cancelling = off_by(&honest, Shares, 1, 1, Scalar::ONE);
    cancelling[2] = off_by(&honest, Shares, 1, 2, -Scalar::ONE)[2];
    // With these, the rows of sites 1, 2, 3 and 7 lie on one wrong polynomial.
    let colluding = |liar| off_by(&honest, Shares, liar, 2, vanishing(&[3, 7], liar));
    let first = off_by(&honest, Shares, 2, 0, Scalar::ONE);
    let cases = [
        (cancelling, honest.row(Shares, 2), vec![1]),
        (honest.row(Shares, 1), first, vec![2]),
        (colluding(1), colluding(2), vec![1, 2]),
    ];
    for (row_1, row_2, liars) in cases {
        let mut batch = honest.victim(7);
        honest.deliver(Nonces, &ALL, 7, &mut batch);
        batch.receive(1, honest.lie(Shares, 1, 7, row_1));
        batch.receive(2, honest.lie(Shares, 2, 7, row_2));
        // Each honest row makes up for one liar, and no more are waited for.
        for from in (3..).take(liars.len()) {
            assert_eq!(batch.signatures(), None);
            honest.deliver(Shares, &[from], 7, &mut batch);
        }
        assert_eq!((batch.signatures(), batch.liars()), (Some(&honest.signatures[..]), liars));
    }
}

#[test]
fn errors_that_cancel_between_liars_get_no_honest_site_blamed() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&messages(1));
    let mut batch = period.start(7, &honest.messages);
    for (liar, sign) in [(1, Scalar::ONE), (2, -Scalar::ONE)] {
        let error = sign * lagrange(liar, &[1, 2, 7], 0).invert();
        batch.receive(liar, honest.lie(Shares, liar, 7, off_by(&honest, Shares, liar, 0, error)));
    }
    for round in [Nonces, Shares] {
        honest.deliver(round, &ALL, 7, &mut batch);
    }
    batch.commit(Committed::by_finalized_block());
    assert_eq!((batch.signatures(), batch.liars()), (Some(&honest.signatures[..]), vec![]));
}

#[test]
fn suspects_are_tried_last_but_are_not_shut_out() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&messages(1));
    // A liar is named only if its row was tried.
    for (suspects, named) in [(vec![], vec![1]), (vec![1, 0, 200], vec![])] {
        let mut batch = honest.victim(7);
        batch.suspect(suspects);
        batch.receive(1, honest.lie(Shares, 1, 7, off_by(&honest, Shares, 1, 0, Scalar::ONE)));
        honest.deliver(Shares, &[2, 3], 7, &mut batch);
        honest.deliver(Nonces, &ALL, 7, &mut batch);
        assert_eq!((batch.signatures(), batch.liars()), (Some(&honest.signatures[..]), named));
    }
    let mut batch = honest.victim(7);
    batch.suspect(ALL);
    honest.deliver(Nonces, &[1, 2, 3, 4], 7, &mut batch);
    honest.deliver(Shares, &[1, 2], 7, &mut batch);
    assert!(batch.signatures().is_some());
}

#[test]
fn a_finished_batch_lets_go_of_the_share_and_still_repeats_both_rounds() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&messages(3));
    assert_eq!(Arc::strong_count(period.share(1)), 1);
    // This batch stands for a restart: it has other randomness, and hears other peers.
    let (share, messages) = (period.share(1).clone(), honest.messages.clone());
    let mut batch = septet_threshold::Batch::start(share, messages, &mut rng(99));
    batch.commit(Committed::by_finalized_block());
    for round in [Nonces, Shares] {
        honest.deliver(round, &[7, 6, 5, 4], 1, &mut batch);
    }
    assert_eq!(Arc::strong_count(period.share(1)), 1);
    assert_eq!(batch.packets_for(2), [Nonces, Shares].map(|round| honest.packet(round, 1, 2)));
}

#[test]
fn sites_that_do_not_exist_are_neither_heard_nor_addressed() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&messages(1));
    let mut batch = honest.victim(1);
    for nobody in [0, 1, 8, 16, 255] {
        batch.receive(nobody, honest.packet(Nonces, 2, 1));
        assert_eq!(batch.packets_for(nobody), []);
        assert_eq!(Packet::new(period.share(1), &honest.messages, Nonces, vec![], nobody), None);
    }
    honest.deliver(Nonces, &[2, 3, 4], 1, &mut batch);
    assert_eq!((batch.rounds_ready(), batch.liars()), (1, vec![]));
}
