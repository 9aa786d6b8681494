//! The facts that are about to change.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{Fact, trie::Key};

/// Each fact sets two bits. So about one lookup in 200 gets past the filter in vain.
const FILTER_BITS_PER_FACT: usize = 32;

/// Some facts of one version. They are sorted once, and shared by all [`Fences`] that have them.
#[derive(Clone, Debug)]
pub struct FactSet(Arc<[Fact]>);

impl FromIterator<Fact> for FactSet {
    fn from_iter<I: IntoIterator<Item = Fact>>(facts: I) -> Self {
        let mut sorted = Vec::from_iter(facts);
        sorted.sort_unstable();
        sorted.dedup();
        Self(sorted.into())
    }
}

/// A set of facts, made for lookups that miss. It is cheap to clone, and empty by default.
///
/// The serial is a fact of its own, which every denial shows. It counts as fenced unless the maker
/// [says otherwise](Self::keeping_serial).
#[derive(Clone, Debug, Default)]
pub struct Fences {
    everything: bool,
    keeps_serial: bool,
    /// A Bloom filter with all bits of a key in one word. Whoever grinds names only gets as far as
    /// the binary searches. The length is a power of two.
    filter: Arc<[u64]>,
    sets: Arc<[FactSet]>,
}

impl Fences {
    /// Fences around these facts, given in any order.
    pub fn of<'a>(facts: impl IntoIterator<Item = &'a Fact>) -> Fences {
        Fences::around([&facts.into_iter().copied().collect()])
    }

    /// Fences around the facts of all these sets.
    pub fn around<'a>(sets: impl IntoIterator<Item = &'a FactSet>) -> Fences {
        let sets: Arc<[_]> = sets.into_iter().filter(|set| !set.0.is_empty()).cloned().collect();
        let count: usize = sets.iter().map(|set| set.0.len()).sum();
        let mut filter = vec![0; (count * FILTER_BITS_PER_FACT).div_ceil(64).next_power_of_two()];
        for fact in sets.iter().flat_map(|set| &*set.0) {
            let (word, bits) = place(fact.key(), filter.len());
            filter[word] |= bits;
        }
        Fences { filter: filter.into(), sets, ..Fences::default() }
    }

    /// For when it is not known what will change.
    pub fn everything() -> Fences {
        Fences { everything: true, ..Fences::default() }
    }

    /// Says whether all fenced versions have the serial of the one that is served.
    pub fn keeping_serial(self, keeps_serial: bool) -> Fences {
        Fences { keeps_serial: keeps_serial && !self.everything, ..self }
    }

    /// What it is [around](Self::around). None if that is everything.
    pub fn sets(&self) -> Option<&[FactSet]> {
        (!self.everything).then_some(&self.sets)
    }

    /// Whether the serial is fenced.
    #[inline]
    pub fn contains_serial(&self) -> bool {
        !self.keeps_serial
    }

    /// Whether this fact is fenced.
    #[inline]
    pub fn contains(&self, fact: &Fact) -> bool {
        if self.sets.is_empty() {
            return self.everything;
        }
        let (word, bits) = place(fact.key(), self.filter.len());
        self.filter[word] & bits == bits
            && self.sets.iter().any(|set| set.0.binary_search(fact).is_ok())
    }
}

impl FactSet {
    /// Whether `other` is a clone of this one.
    pub fn is(&self, other: &FactSet) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// For mirrors.
impl BorshSerialize for FactSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for FactSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<FactSet> {
        Vec::<Fact>::deserialize_reader(reader).map(FactSet::from_iter)
    }
}

#[inline]
fn place(&[a, b, c, d, e, f, ..]: &Key, words: usize) -> (usize, u64) {
    (u32::from_le_bytes([a, b, c, d]) as usize & (words - 1), 1 << (e % 64) | 1 << (f % 64))
}
