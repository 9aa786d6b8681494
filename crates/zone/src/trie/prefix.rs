//! The first bits of a key, which name a part of a trie.

use std::fmt;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{KEY_BITS, Key};

/// Bit number `depth` of `key`, counted from the most significant.
pub(super) fn bit(key: &Key, depth: usize) -> usize {
    usize::from(key[depth / 8] >> (7 - depth % 8) & 1)
}

/// All keys that start with certain bits. Prefixes sort by their first key, then the wider first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Prefix {
    /// Zero after `bits`, so that a prefix has one encoding.
    first: Key,
    bits: u8,
}

impl Prefix {
    /// The empty prefix, which holds every key.
    pub const ALL: Prefix = Prefix { first: [0; 20], bits: 0 };

    /// The first `bits` bits of `key`, or all of it if it has fewer.
    pub fn new(key: &Key, bits: usize) -> Prefix {
        let bits = bits.min(KEY_BITS);
        let mut first = *key;
        if let Some((partial, rest)) = first[bits / 8..].split_first_mut() {
            *partial &= !(0xff >> (bits % 8));
            rest.fill(0);
        }
        Prefix { first, bits: bits as u8 }
    }

    /// All that have so many `bits`, which are fewer than 64, in order.
    pub fn all_of(bits: usize) -> impl ExactSizeIterator<Item = Prefix> {
        (0..1_usize << bits).map(move |number| {
            let mut key = Key::default();
            key[..8].copy_from_slice(&((number as u64) << (63 - bits) << 1).to_be_bytes());
            Prefix::new(&key, bits)
        })
    }

    /// The length, from 0 to 160.
    pub fn bits(&self) -> usize {
        usize::from(self.bits)
    }

    /// The least key under this prefix.
    pub fn first(&self) -> Key {
        self.first
    }

    /// Whether `key` starts with these bits.
    pub fn contains(&self, key: &Key) -> bool {
        Prefix::new(key, self.bits()) == *self
    }

    /// Whether one of the two lies within the other.
    pub fn overlaps(&self, other: &Prefix) -> bool {
        self.contains(&other.first) || other.contains(&self.first)
    }

    /// The two prefixes that are one bit longer, or `None` for a whole key.
    pub fn halves(&self) -> Option<[Prefix; 2]> {
        let mut upper = self.first;
        *upper.get_mut(self.bits() / 8)? |= 0x80 >> (self.bits % 8);
        Some([self.first, upper].map(|first| Prefix { first, bits: self.bits + 1 }))
    }
}

impl BorshDeserialize for Prefix {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Prefix> {
        let (first, bits) = BorshDeserialize::deserialize_reader(reader)?;
        let prefix = Prefix { first, bits };
        if prefix != Prefix::new(&first, prefix.bits()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a malformed prefix"));
        }
        Ok(prefix)
    }
}

/// In the manner of an IP prefix: `a8/5`.
impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", hex::encode(&self.first[..self.bits().div_ceil(8)]), self.bits)
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
