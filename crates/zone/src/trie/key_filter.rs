//! A Bloom filter with one hash. Whoever makes keys collide only costs the search that it would spare.

use std::hash::BuildHasher;

use super::{Key, bucket::as_numbers};

/// So at most one absent key in this many passes. A new filter has twice as many, to grow into.
const BITS_PER_KEY: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct KeyFilter(Vec<u64>);

impl KeyFilter {
    pub fn of<'a>(keys: impl ExactSizeIterator<Item = &'a Key>) -> Self {
        let mut filter = Self(vec![0; (2 * keys.len() * BITS_PER_KEY).div_ceil(64)]);
        filter.add(keys);
        filter
    }

    /// Whether it suits so many keys in all.
    pub fn has_room_for(&self, keys: usize) -> bool {
        keys * BITS_PER_KEY <= 64 * self.0.len()
    }

    /// It must have room for them.
    pub fn add<'a>(&mut self, keys: impl Iterator<Item = &'a Key>) {
        for key in keys {
            let (word, bit) = self.place(key);
            self.0[word] |= bit;
        }
    }

    pub fn may_hold(&self, key: &Key) -> bool {
        let (word, bit) = self.place(key);
        self.0.get(word).is_some_and(|word| word & bit != 0)
    }

    /// Keys of the books are no hashes, and may differ only at either end.
    fn place(&self, key: &Key) -> (usize, u64) {
        let hash = foldhash::quality::FixedState::default().hash_one(as_numbers(key));
        let bit = ((u128::from(hash) * (64 * self.0.len()) as u128) >> 64) as usize;
        (bit / 64, 1 << (bit % 64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_passes_all_its_keys_and_few_others_wherever_they_differ() {
        for at in [0, 7, 16] {
            let key = |number: u32| {
                let mut key = Key::default();
                key[at..at + 4].copy_from_slice(&number.to_be_bytes());
                key
            };
            let filter = KeyFilter::of(Vec::from_iter((0..1000).map(key)).iter());
            assert!((0..1000).all(|number| filter.may_hold(&key(number))));
            assert!((1000..2000).filter(|number| filter.may_hold(&key(*number))).count() < 150);
        }
        assert!(!KeyFilter::default().may_hold(&Key::default()));
    }
}
