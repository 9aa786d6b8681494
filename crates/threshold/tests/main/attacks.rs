//! The six rules of the crate's documentation. For each, a test goes around the defence and takes
//! the key (or, for rule 6, a signature), and shows the real code refusing the same attack.
//!
//! Sites 1 and 2 are hostile, and site 4 is the victim.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar};
use septet_threshold::Round::{Nonces, Shares};
use septet_threshold::{Batch, Committed, Error, Packet, Share, Sharing, Summands};

use crate::loot::{self, SCALE, challenge, interpolate, vanishing};
use crate::world::{Period, Transcript, point, rng, scalar, subsets};

const MESSAGE: &[u8] = b"a committed RRset";

fn two_periods() -> (Period, Period) {
    let old = Period::generate(7, &mut rng(1));
    let new = old.refresh(&[3, 5, 6], &mut rng(2));
    (old, new)
}

fn nonce_point(honest: &Transcript, site: u8) -> EdwardsPoint {
    point(&honest.row(Nonces, site)[0])
}

/// The nonce that a site really uses, from its own seeds.
fn nonce(period: &Period, site: u8) -> Scalar {
    Scalar::from(SCALE) * loot::nonce(period, &loot::seeds(period, &[site]), MESSAGE, site)
}

/// Site 3 gave its share under the true nonce point, and site 4 gave `share` under another. From
/// those two public values and their own disks, sites 1 and 2 solve for the key.
fn steal(honest: &Transcript, other_point: EdwardsPoint, share: Scalar) -> Scalar {
    let period = honest.period;
    let keys = [1, 2].map(|site| (site, loot::share(period, site)));
    let nonces = [1, 2].map(|site| (site, nonce(period, site)));
    // What they do not know of each polynomial is one multiple of (1-x)(2-x).
    let unknown = |site, share: Scalar, challenge: Scalar| {
        let known = interpolate(&nonces, site) + challenge * interpolate(&keys, site);
        (share - known) * vanishing(&[1, 2], site).invert()
    };
    let c3 = challenge(period, &honest.signatures[0][..32], MESSAGE);
    let c4 = challenge(period, &other_point.compress().0, MESSAGE);
    let difference = unknown(3, scalar(&honest.row(Shares, 3)[0]), c3) - unknown(4, share, c4);
    interpolate(&keys, 0) + vanishing(&[1, 2], 0) * difference * (c3 - c4).invert()
}

/// The victim gets `odd` as site 5's packet. The liars put their own points on the polynomial
/// through sites 3, 4 and that one, so that five agree. Returns whether they got the key.
fn odd_point_gives_key(honest: &Transcript, odd: Packet) -> bool {
    let three =
        [(3, nonce_point(honest, 3)), (4, nonce_point(honest, 4)), (5, point(&odd.row()[0]))];
    let mut victim = honest.victim(4);
    for liar in [1, 2] {
        let row = vec![interpolate(&three, liar).compress().0];
        victim.receive(liar, honest.lie(Nonces, liar, 4, row));
    }
    honest.deliver(Nonces, &[3], 4, &mut victim);
    victim.receive(5, odd);
    if let Some(answer) = victim.packets_for(1).get(1) {
        let other_point = interpolate(&three, 0) * Scalar::from(SCALE);
        assert!(honest.period.is_key(steal(honest, other_point, scalar(&answer.row()[0]))));
        return true;
    }
    // The refused packet neither used up the place of site 5 nor got it blamed.
    honest.deliver(Nonces, &[5, 6, 7], 4, &mut victim);
    honest.deliver(Shares, &[5, 6], 4, &mut victim);
    assert_eq!((victim.signatures(), victim.liars()), (Some(&honest.signatures[..]), vec![1, 2]));
    false
}

#[test]
fn rule_1_torsion_does_not_reach_the_nonce_point() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&[MESSAGE.to_vec()]);

    let twisted = point(&honest.signatures[0][..32].try_into().unwrap()) + EIGHT_TORSION[4];
    let under_twisted = challenge(&period, &twisted.compress().0, MESSAGE);
    let share = nonce(&period, 4) + under_twisted * loot::share(&period, 4);
    assert!(period.is_key(steal(&honest, twisted, share)));

    // Whether torsion survives interpolation depends on the basis, so try every one.
    for victim_site in 3..=7 {
        let others = subsets(7, 2).into_iter().filter(|pair| !pair.contains(&victim_site));
        for (basis, torsion) in others.flat_map(|pair| [(pair.clone(), [1, 0]), (pair, [3, 1])]) {
            let mut victim = honest.victim(victim_site);
            for from in basis.into_iter().chain(1..=7).filter(|from| *from != victim_site) {
                let twist = torsion.get(usize::from(from) - 1).map_or(0, |twist| *twist);
                let row = vec![(nonce_point(&honest, from) + EIGHT_TORSION[twist]).compress().0];
                victim.receive(from, honest.lie(Nonces, from, victim_site, row));
            }
            assert_eq!(victim.packets_for(1)[1].row(), honest.row(Shares, victim_site));
        }
    }
}

#[test]
fn rule_2_a_row_counts_only_for_its_sender_sharing_and_messages() {
    let (old, period) = two_periods();
    let honest = period.sign(&[MESSAGE.to_vec()]);
    let other_message = period.sign(&[b"another RRset".to_vec()]).packet(Nonces, 5, 4);
    let mut altered = borsh::to_vec(&honest.packet(Nonces, 5, 4)).unwrap();
    altered[5..37].copy_from_slice(&BASE.compress().0);
    let replays = [
        ("another message", other_message),
        ("another sharing", old.sign(&honest.messages).packet(Nonces, 5, 4)),
        ("another sender", honest.packet(Nonces, 6, 4)),
        ("reflected", honest.packet(Nonces, 4, 5)),
        ("another row", borsh::from_slice(&altered).unwrap()),
    ];
    for (what, replay) in replays {
        let tagged_anew = honest.lie(Nonces, 5, 4, replay.row().to_vec());
        assert!(odd_point_gives_key(&honest, tagged_anew), "{what}");
        assert!(!odd_point_gives_key(&honest, replay), "{what}");
    }
}

#[test]
fn rule_2_a_row_counts_only_for_its_round() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&[MESSAGE.to_vec()]);
    let mut relabelled = borsh::to_vec(&honest.packet(Shares, 5, 4)).unwrap();
    relabelled[0] = Nonces as u8;
    let mut victim = honest.victim(4);
    victim.receive(5, borsh::from_slice(&relabelled).unwrap());
    honest.deliver(Nonces, &[3, 5, 6, 7], 4, &mut victim);
    assert_eq!((victim.rounds_ready(), victim.liars()), (2, vec![]));
}

#[test]
fn rule_2_two_sites_cannot_forge_a_tag_even_with_all_the_old_link_keys() {
    let (old, period) = two_periods();
    let honest = period.sign(&[MESSAGE.to_vec()]);
    let forge = |seeds| loot::forge(&period, &seeds, MESSAGE, [5, 4], vec![BASE.compress().0]);
    assert!(odd_point_gives_key(&honest, forge(loot::seeds(&period, &[5]))));
    assert!(!odd_point_gives_key(&honest, forge(loot::seeds(&period, &[1, 2]))));
    assert!(!odd_point_gives_key(&honest, forge(loot::seeds(&old, &[5]))));
}

#[test]
fn rule_3_a_site_with_a_wrong_seed_does_not_start() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&[MESSAGE.to_vec()]);
    let mut seeds = loot::seeds(&period, &[5]);
    seeds.get_mut(&vec![3, 4]).unwrap()[0] ^= 1;
    let wrong = EdwardsPoint::mul_base(&loot::nonce(&period, &seeds, MESSAGE, 5));
    assert!(odd_point_gives_key(&honest, honest.lie(Nonces, 5, 4, vec![wrong.compress().0])));

    let load = |disk: &[u8]| Share::load(&period.sharing, 5, &Summands::from_bytes(disk)?);
    assert!(load(period.disk(5)).is_ok());
    for summand in 0..45 {
        let mut disk = period.disk(5).to_vec();
        disk[1 + 32 * summand] ^= 1;
        assert_eq!(load(&disk).unwrap_err(), Error::WrongSummands);
    }
    // Swapping two dealers' summands leaves the share as it is, and changes only a seed.
    let mut swapped = period.disk(5).to_vec();
    swapped[1..65].rotate_left(32);
    let next = period.refresh(&[1, 2, 3], &mut rng(2));
    for disk in [&swapped, period.disk(6), next.disk(5), &period.disk(5)[..33]] {
        assert_eq!(load(disk).unwrap_err(), Error::WrongSummands);
    }
}

/// The sharing, with `offset(x)` times the base point added to the key (x = 0) and share points.
pub fn shifted(sharing: &Sharing, offset: impl Fn(u8) -> Scalar) -> Sharing {
    let mut bytes = borsh::to_vec(sharing).unwrap();
    for x in 0..=7 {
        let old = sharing.share_point(x).unwrap_or(sharing.public_key());
        let new = point(&old) + EdwardsPoint::mul_base(&offset(x));
        let at = bytes.windows(32).position(|window| window == old).unwrap();
        bytes[at..at + 32].copy_from_slice(&new.compress().0);
    }
    borsh::from_slice(&bytes).unwrap()
}

#[test]
fn rule_3_share_points_must_interpolate_to_the_key() {
    let period = Period::generate(7, &mut rng(1));
    let summands = Summands::from_bytes(period.disk(5)).unwrap();
    let one_off = (0..=7).map(|off| shifted(&period.sharing, |x| u8::from(x == off).into()));
    let all_off = shifted(&period.sharing, |_| Scalar::ONE);
    for sharing in one_off.chain([all_off]) {
        assert_eq!(Share::load(&sharing, 5, &summands).unwrap_err(), Error::Inconsistent(1));
    }
}

/// One nonce under two challenges gives the share away.
fn solve(period: &Period, site: u8, challenges: [Scalar; 2]) -> Scalar {
    let [first, second] = challenges.map(|c| nonce(period, site) + c * loot::share(period, site));
    (first - second) * (challenges[0] - challenges[1]).invert()
}

#[test]
fn rule_4_the_nonce_depends_on_every_byte_and_on_the_sharing() {
    let period = Period::generate(7, &mut rng(1));
    let challenges = [MESSAGE, b"another RRset"].map(|m| challenge(&period, &[0; 32], m));
    let shares = [1, 2].map(|site| (site, loot::share(&period, site)));
    let third = (3, solve(&period, 3, challenges));
    assert!(period.is_key(interpolate(&[shares[0], shares[1], third], 0)));

    let long = vec![0; 70_000];
    let near = [vec![], vec![0], vec![1], vec![0, 0], [&long[..], &[0]].concat(), long];
    let mut points = period.start(3, &near).packets_for(1)[0].row().to_vec();
    // The challenge covers the key too. This sharing has another, and the same seeds for site 3.
    let other = shifted(&period.sharing, |x| vanishing(&[3], x));
    let share = Share::load(&other, 3, &Summands::from_bytes(period.disk(3)).unwrap()).unwrap();
    points.extend(Batch::start(share.into(), near.to_vec(), &mut rng(0)).packets_for(1)[0].row());
    points.sort_unstable();
    points.dedup();
    assert_eq!(points.len(), 2 * near.len());
}

#[test]
fn rule_5_seeds_stolen_in_different_periods_do_not_add_up() {
    let (old, new) = two_periods();
    let gives_key = |period: &Period, seeds: &loot::Seeds| {
        assert_eq!(seeds.len(), 21);
        let signature = period.sign(&[MESSAGE.to_vec()]).signatures[0];
        let nonce = Scalar::from(SCALE) * loot::nonce(period, seeds, MESSAGE, 0);
        let challenge = challenge(period, &signature[..32], MESSAGE);
        period.is_key((scalar(&signature[32..]) - nonce) * challenge.invert())
    };
    // Had site 3 kept its old seeds, a later break-in there would complete the set.
    assert!(gives_key(&old, &loot::seeds(&old, &[1, 2, 3])));

    let mut mixed = loot::seeds(&new, &[3]);
    mixed.extend(loot::seeds(&old, &[1, 2]));
    assert!(!gives_key(&old, &mixed) && !gives_key(&new, &mixed));
    let (before, after) = (loot::seeds(&old, &[1, 2, 3]), loot::seeds(&new, &[1, 2, 3]));
    assert!(before.values().all(|seed| after.values().all(|other| other != seed)));
}

#[test]
fn rule_6_no_share_leaves_before_the_commit() {
    let period = Period::generate(7, &mut rng(1));
    let honest = period.sign(&[MESSAGE.to_vec()]);
    let mut victim = period.start(4, &honest.messages);
    for round in [Nonces, Shares] {
        honest.deliver(round, &[1, 2, 3, 5, 6, 7], 4, &mut victim);
    }
    assert_eq!((victim.rounds_ready(), victim.packets_for(1).len()), (1, 1));
    assert_eq!(victim.signatures(), None);

    // That one share is all that the two lack.
    victim.commit(Committed::by_finalized_block());
    let mut signature = honest.signatures[0];
    let challenge = challenge(&period, &signature[..32], MESSAGE);
    let own = |site| (site, nonce(&period, site) + challenge * loot::share(&period, site));
    let shares = [own(1), own(2), (4, scalar(&victim.packets_for(1)[1].row()[0]))];
    signature[32..].copy_from_slice(interpolate(&shares, 0).as_bytes());
    assert!(period.verifies(MESSAGE, &signature));
}
