//! The facts that are about to change.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{Fact, trie::Key};

/// One lookup in this many gets past the filter in vain.
const FILTER_BITS_PER_KEY: usize = 32;

/// A set of facts, made for lookups that miss. It is cheap to clone, and empty by default.
#[derive(Clone, Debug, Default)]
pub struct Fences {
    everything: bool,
    /// A bit for each value of a key's first bytes. Whoever grinds names only gets as far as the
    /// binary search. The length is a power of two.
    filter: Arc<[u64]>,
    sorted: Arc<[Fact]>,
}

impl Fences {
    /// Fences around these facts, given in any order.
    pub fn of<'a>(facts: impl IntoIterator<Item = &'a Fact>) -> Fences {
        let mut sorted: Vec<Fact> = facts.into_iter().copied().collect();
        sorted.sort_unstable();
        sorted.dedup();
        let mut filter =
            vec![0; (sorted.len() * FILTER_BITS_PER_KEY).div_ceil(64).next_power_of_two()];
        for fact in &sorted {
            let (word, bit) = place(fact.key(), filter.len());
            filter[word] |= bit;
        }
        Fences { everything: false, filter: filter.into(), sorted: sorted.into() }
    }

    /// For when it is not known what will change.
    pub fn everything() -> Fences {
        Fences { everything: true, ..Fences::default() }
    }

    /// Whether this fact is fenced.
    #[inline]
    pub fn contains(&self, fact: &Fact) -> bool {
        if self.sorted.is_empty() {
            return self.everything;
        }
        let (word, bit) = place(fact.key(), self.filter.len());
        self.filter[word] & bit != 0 && self.sorted.binary_search(fact).is_ok()
    }
}

/// For mirrors.
impl BorshSerialize for Fences {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (!self.everything).then_some(&*self.sorted).serialize(writer)
    }
}

impl BorshDeserialize for Fences {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Fences> {
        let facts = Option::<Vec<Fact>>::deserialize_reader(reader)?;
        Ok(facts.as_ref().map_or_else(Fences::everything, Fences::of))
    }
}

#[inline]
fn place(&[a, b, c, d, ..]: &Key, words: usize) -> (usize, u64) {
    let number = u32::from_le_bytes([a, b, c, d]) as usize;
    ((number / 64) & (words - 1), 1 << (number % 64))
}
