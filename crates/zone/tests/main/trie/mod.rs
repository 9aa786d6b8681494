//! The trie against a `BTreeMap`, and against its hash as the documentation defines it.

mod image;
mod map;
mod overlay;
mod segment;
mod transfer;

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use septet_zone::trie::{Changes, Hash, Key, Prefix, Trie};

type Model = BTreeMap<Key, Bytes>;

#[derive(Clone, Copy, Debug)]
enum Keys {
    Even,
    /// A tag, a time and an identifier, as in the books.
    Queue,
    /// A few bits away from one key, so that paths part at every depth down to the last.
    Ground,
    /// Counting up in the last bits.
    Dense,
}

/// Seeded test data.
struct Source {
    keys: Keys,
    rng: StdRng,
}

fn sources() -> impl Iterator<Item = Source> {
    [Keys::Even, Keys::Queue, Keys::Ground, Keys::Dense].into_iter().map(Source::new)
}

impl Source {
    fn new(keys: Keys) -> Source {
        Source { keys, rng: StdRng::seed_from_u64(keys as u64) }
    }

    fn below(&mut self, limit: usize) -> usize {
        self.rng.random_range(0..limit)
    }

    fn key(&mut self) -> Key {
        let mut key: Key = self.rng.random();
        match self.keys {
            Keys::Even => {}
            Keys::Queue => {
                key[0] %= 3;
                key[1..9].copy_from_slice(&(1_800_000_000 + self.below(40) as u64).to_be_bytes());
            }
            Keys::Ground => {
                key = [0x5a; 20];
                (0..self.below(4)).for_each(|_| key[self.below(20)] ^= 1 << self.below(8));
            }
            Keys::Dense => {
                key[..18].fill(0xff);
                key[18] |= 0xf0;
            }
        }
        key
    }

    /// Often a key of the model.
    fn key_near(&mut self, model: &Model) -> Key {
        let key = self.key();
        let known = model.range(key..).next().or(model.first_key_value());
        known.filter(|_| self.below(3) > 0).map_or(key, |(known, _)| *known)
    }

    /// Some are empty, and some too large to share a bucket.
    fn value(&mut self) -> Bytes {
        let length = match self.below(200) {
            0 => self.below(30_000),
            1..20 => 0,
            _ => self.below(100),
        };
        vec![self.rng.random(); length].into()
    }

    fn model(&mut self, count: usize) -> Model {
        (0..count).map(|_| (self.key(), self.value())).collect()
    }

    fn changes(&mut self, model: &Model, count: usize, delete_percent: usize) -> Changes {
        let change = |_| match self.below(100) < delete_percent {
            true => (self.key_near(model), None),
            false => (self.key(), Some(self.value())),
        };
        (0..count).map(change).collect()
    }

    fn prefix(&mut self, model: &Model) -> Prefix {
        let bits = [self.below(12), self.below(161), 160 - self.below(12)][self.below(3)];
        Prefix::new(&self.key_near(model), bits)
    }
}

fn apply(model: &mut Model, changes: &Changes) {
    for (key, value) in changes {
        match value {
            Some(value) => model.insert(*key, value.clone()),
            None => model.remove(key),
        };
    }
}

fn pair<'a>((key, value): (&'a Key, &'a Bytes)) -> (&'a Key, &'a [u8]) {
    (key, value)
}

fn bit(key: &Key, depth: usize) -> bool {
    key[depth / 8] & (0x80 >> (depth % 8)) != 0
}

fn is_under(prefix: Prefix, key: &Key) -> bool {
    (0..prefix.bits()).all(|depth| bit(key, depth) == bit(&prefix.first(), depth))
}

/// Written from the documentation alone.
fn reference_hash(model: &Model, prefix: Prefix) -> Hash {
    fn hash(entries: &[(&Key, &Bytes)], depth: usize) -> Hash {
        let (domain, input) = match entries {
            [] => return [0; 32],
            [(key, value)] => (b"septet trie format 1: leaf hash.", [&key[..], value].concat()),
            _ => {
                let halves = entries.split_at(entries.partition_point(|e| !bit(e.0, depth)));
                let hashes = [hash(halves.0, depth + 1), hash(halves.1, depth + 1)];
                (b"septet trie format 1: inner hash", hashes.concat())
            }
        };
        blake3::keyed_hash(domain, &input).into()
    }
    let entries: Vec<_> = model.iter().filter(|entry| is_under(prefix, entry.0)).collect();
    hash(&entries, prefix.bits())
}

#[track_caller]
fn assert_holds(trie: &Trie, model: &Model) {
    assert!(trie.iter().eq(model.iter().map(pair)));
    assert_eq!(trie.len(), model.len());
    assert_eq!(trie.size_bytes(), model.values().map(|value| 24 + value.len() as u64).sum());
    assert_eq!(trie.last(), model.last_key_value().map(pair));
    assert_eq!(trie.root(), reference_hash(model, Prefix::ALL));
}
