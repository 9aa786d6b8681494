//! Signing packets into the live batch of site 1, while sites 6 and 7 say what they like.

use std::sync::{Arc, LazyLock};

use curve25519_dalek::{constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use septet_threshold::{Batch, Committed, Packet, Round, Share};

use crate::log::HISTORY;
use crate::{encode, take};

const VICTIM: u8 = 1;
const HOSTILE: [u8; 2] = [6, 7];
const MAX_STEPS: usize = 24;

struct Honest {
    shares: Vec<Arc<Share>>,
    /// Finished, by site.
    batches: Vec<Batch>,
}

static HONEST: LazyLock<Honest> = LazyLock::new(|| {
    let share = |site| Arc::new(HISTORY.log.share(site, &HISTORY.log.period()));
    let shares: Vec<_> = (1..=7).map(share).collect();
    let mut batches: Vec<_> = shares.iter().map(start).collect();
    batches.iter_mut().for_each(|batch| batch.commit(Committed::by_finalized_block()));
    for (from, to) in [(); 2].iter().flat_map(|()| (0..49).map(|pair| (pair / 7, pair % 7))) {
        for packet in batches[from].packets_for(to as u8 + 1) {
            batches[to].receive(from as u8 + 1, packet);
        }
    }
    Honest { shares, batches }
});

fn messages() -> Vec<Vec<u8>> {
    vec![b"one".into(), b"two".into(), b"three".into()]
}

fn start(share: &Arc<Share>) -> Batch {
    Batch::start(share.clone(), messages(), &mut ChaCha20Rng::seed_from_u64(0))
}

/// What a site truly says in round `index + 1`.
pub fn honest_packet(from: u8, index: usize) -> Packet {
    let to = if from == VICTIM { 2 } else { VICTIM };
    HONEST.batches[usize::from(from) - 1].packets_for(to).swap_remove(index)
}

/// Events in any order, and then all honest packets. The victim says nothing but what it says
/// among honest sites, since a second share for one nonce gives its key share away. It finishes,
/// with the same signatures, and blames no honest site.
pub fn run(mut input: &[u8]) -> bool {
    let (mut batch, mut is_committed) = (start(&HONEST.shares[0]), false);
    for _ in 0..MAX_STEPS {
        if step(&mut input, &mut batch, &mut is_committed).is_none() {
            break;
        }
        assert!(is_committed || batch.rounds_ready() == 1, "a share before the commit");
    }
    batch.commit(Committed::by_finalized_block());
    for (from, index) in (2..=5).flat_map(|from| [(from, 0), (from, 1)]) {
        batch.receive(from, honest_packet(from, index));
    }
    assert_eq!(batch.packets_for(2), HONEST.batches[0].packets_for(2));
    assert_eq!(batch.signatures().unwrap(), HONEST.batches[0].signatures().unwrap());
    assert!(batch.liars().iter().all(|liar| HOSTILE.contains(liar)) && batch.searches() <= 5);
    !batch.liars().is_empty()
}

fn step(input: &mut &[u8], batch: &mut Batch, is_committed: &mut bool) -> Option<()> {
    let [event, site, round] = take::<[u8; 3]>(input)?;
    let index = usize::from(round % 2);
    match event % 5 {
        0 => {
            *is_committed = true;
            batch.commit(Committed::by_finalized_block());
        }
        1 => batch.receive(site % 7 + 1, honest_packet(site % 7 + 1, index)),
        2 => batch.receive(site, take(input)?),
        3 => batch.suspect([site % 7 + 1]),
        _ => {
            let (from, round) =
                (HOSTILE[usize::from(site % 2)], [Round::Nonces, Round::Shares][index]);
            let row = lie(input, honest_packet(from, index).row().to_vec(), index)?;
            let share = &HONEST.shares[usize::from(from) - 1];
            batch.receive(from, Packet::new(share, &messages(), round, row, VICTIM)?);
        }
    }
    Some(())
}

fn lie(input: &mut &[u8], mut row: Vec<[u8; 32]>, index: usize) -> Option<Vec<[u8; 32]>> {
    let [how, place, which] = take::<[u8; 3]>(input)?;
    let at = usize::from(place) % row.len();
    match how % 5 {
        0 => row[at] = take(input)?,
        1 => row[at][usize::from(which / 8)] ^= 1 << (which % 8),
        2 => {
            let torsion = EIGHT_TORSION[usize::from(which % 8)];
            row[at] = (CompressedEdwardsY(row[at]).decompress()? + torsion).compress().0;
        }
        3 => row[at] = honest_packet(which % 7 + 1, index).row()[at],
        _ => row.resize(usize::from(which % 5), [0; 32]),
    }
    Some(row)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let lies = |round, how| [[4, 0, round, how, 0, 1], [4, 1, round, how, 2, 2]].concat();
    let mut seeds: Vec<_> = (1..5).flat_map(|how| [lies(0, how), lies(1, how)]).collect();
    seeds.push([&[4, 0, 0, 0, 0, 0][..], &[0; 32], &[0, 0, 0, 1, 2, 0, 3, 3, 0]].concat());
    seeds.push([vec![2, 3, 0], encode(&honest_packet(2, 0))].concat());
    seeds
}
