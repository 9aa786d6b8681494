//! Fuzzes its running peers: all that it says is preceded by a damaged copy.
//!
//! The targets of `crates/fuzz` stop at the edge of a replica's tasks. This reaches the pools,
//! queues and timers behind it.

use super::{letter::encode, *};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use septet_protocol::{Table, wire::Request};
use septet_zone::trie::Prefix;

const PAUSE: Duration = Duration::from_millis(50);
/// Simplex cuts a link at the first malformed message, and then no other gets through.
const SIMPLEX_ODDS: u32 = 2_000;
/// Kinds, heights, times and lengths are at the start of a message.
const HEAD_BYTES: usize = 96;

#[derive(Default)]
pub struct Garble {
    turn: Mutex<u64>,
}

impl Garble {
    /// The attack's own randomness comes from what it damages.
    fn dice(&self, bytes: &[u8]) -> StdRng {
        let mut turn = lock(&self.turn);
        *turn += 1;
        let mut hasher = blake3::Hasher::new();
        StdRng::from_seed(hasher.update(&turn.to_le_bytes()).update(bytes).finalize().into())
    }

    fn damage(&self, bytes: &[u8]) -> Bytes {
        let (mut dice, mut bytes) = (self.dice(bytes), bytes.to_vec());
        let reach = if dice.random() { bytes.len().min(HEAD_BYTES) } else { bytes.len() };
        let at = dice.random_range(0..reach);
        let word = at..bytes.len().min(at + 8);
        match dice.random_range(0..6) {
            0 => bytes[at] ^= 1 << dice.random_range(0..8),
            1 => bytes[at] = dice.random(),
            2 => bytes[word].fill(0),
            3 | 4 => bytes[word].fill(u8::MAX),
            _ => bytes.truncate(at),
        }
        bytes.into()
    }

    fn damaged<T: BorshSerialize + BorshDeserialize>(&self, value: &T) -> Option<T> {
        borsh::from_slice(&self.damage(&encode(value))).ok()
    }
}

impl Behaviour for Garble {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let is_simplex = matches!(letter.lane, Lane::Votes | Lane::Certificates | Lane::Repairs);
        let is_spared = is_simplex && !self.dice(&letter.bytes).random_ratio(1, SIMPLEX_ODDS);
        if is_spared || letter.bytes.is_empty() || scene.is_hostile(letter.to.site) {
            return vec![letter];
        }
        scene.did("garbled a message");
        vec![Letter { bytes: self.damage(&letter.bytes), ..letter.clone() }, letter]
    }

    /// Its place in the log stays, or nobody would vote for it.
    fn propose(&self, scene: &Scene, block: &mut Block) {
        if let Some(damaged) = self.damaged(block) {
            let Block { epoch, height, parent, leader, .. } = *block;
            *block = Block { epoch, height, parent, leader, ..damaged };
            scene.did("proposed a garbled block");
        }
    }

    fn transfer(&self, _: &Scene, reply: Reply) -> Option<Reply> {
        self.damaged(&reply).or(Some(reply))
    }

    fn run<'a>(&'a self, scene: &'a Scene) -> BoxFuture<'a, ()> {
        let pester = async move |site| loop {
            let height = scene.sealed().map_or(0, |version| version.height());
            let requests = [
                Request::Steps { after: height, wait: false },
                Request::Part { height, table: Table::Zone, prefix: Prefix::new(&[0; 20], 3) },
            ];
            let damaged = requests.iter().filter_map(|request| self.damaged(request)).collect();
            if scene.ask(site, damaged).await.is_some() {
                scene.did("garbled a request");
            }
            scene.sleep(PAUSE).await;
        };
        async move { drop(join_all(scene.victims().iter().map(|it| pester(it.site))).await) }
            .boxed()
    }
}
