//! A proof of all entries under one prefix, from which none can be left out.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::prefix::bit;
use super::transfer::take_entry;
use super::{
    Download, DownloadError, EMPTY_HASH, Hash, KEY_BITS, Key, Prefix, Subtree, Trie, hash,
    read_at_most,
};
use crate::leaf::Salt;

/// In the place of the chunk's length, it says that the entries' hash and an image of them follow.
const STREAMED: u32 = u32::MAX;

/// The entries under a prefix, and the hashes beside the way down to them, the highest first.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    #[borsh(deserialize_with = "read_at_most::<KEY_BITS, _>")]
    siblings: Vec<Hash>,
    chunk: Vec<u8>,
}

impl Excerpt {
    /// What `trie`, which has no salt, has under `prefix`.
    pub fn of(trie: &Trie, prefix: Prefix) -> Self {
        let (siblings, within) = way_to(trie, prefix);
        Self { chunk: trie.chunk(within), siblings }
    }

    /// Writes the same for [`Self::receive`], and copies only a chunk at a time.
    pub fn stream(trie: &Trie, prefix: Prefix, mut out: impl Write) -> io::Result<()> {
        let (siblings, within) = way_to(trie, prefix);
        borsh::to_writer(&mut out, &(siblings, STREAMED, trie.hash_of(within)))?;
        trie.only(within).write_to(out)
    }

    /// Reads and [verifies](Self::verify) an excerpt. Each chunk of a [streamed](Self::stream) one is
    /// checked as it comes. Any other, as release 0.3.0 sends, may have up to `max_unchecked_bytes`.
    pub fn receive(
        mut reader: impl Read,
        root: &Hash,
        prefix: Prefix,
        max_unchecked_bytes: u64,
    ) -> io::Result<Option<Trie>> {
        let siblings = read_at_most::<KEY_BITS, Hash>(&mut reader)?;
        let length = u32::deserialize_reader(&mut reader)?;
        if length != STREAMED {
            let length = length.to_le_bytes();
            let chunk =
                Vec::deserialize_reader(&mut length.chain(reader.take(max_unchecked_bytes)))?;
            return Ok(Self { siblings, chunk }.verify(root, prefix));
        }
        let (key, depth) = (prefix.first(), siblings.len());
        let hash = Hash::deserialize_reader(&mut reader)?;
        if depth > prefix.bits() || hash::climb(hash, &key, &siblings) != *root {
            return Ok(None);
        }
        // These are the roots of a trie that has nothing else: for up to one entry, and for several.
        let roots = [hash, hash::climb(hash, &key, &vec![EMPTY_HASH; depth])];
        match Download::default().read_from(reader, |it| roots.contains(it)) {
            Ok(part) if part.salt().is_none() && part.hash_of(Prefix::new(&key, depth)) == hash => {
                Ok(Some(part.only(prefix)))
            }
            Ok(_) | Err(DownloadError::Mismatch) => Ok(None),
            Err(DownloadError::Read(error) | DownloadError::Keep(error)) => Err(error),
        }
    }

    /// Exactly the entries under `prefix` of the trie with this `root`, unless it is false.
    ///
    /// Rule: no node is built before the root has matched, since a liar's keys can make them large.
    pub fn verify(&self, root: &Hash, prefix: Prefix) -> Option<Trie> {
        let (key, depth) = (prefix.first(), self.siblings.len());
        let (within, mut rest) = (Prefix::new(&key, depth), &self.chunk[..]);
        let hash = hash_under(within, &mut rest).filter(|_| rest.is_empty())?;
        (depth <= prefix.bits() && hash::climb(hash, &key, &self.siblings) == *root)
            .then_some(())?;
        let part = Subtree::decode(within, &self.chunk, None).ok()?;
        Some(Trie::default().graft(Trie::default().graft(part).subtree(prefix)))
    }

    /// What `trie`, which may have a salt, has under one `key`.
    pub fn of_entry(trie: &Trie, key: &Key) -> Self {
        Self::of(trie, Prefix::new(key, KEY_BITS))
    }

    /// The value of `key` in the trie with this `root` and `salt`, or that it has none, unless it is false.
    pub fn verify_entry(
        &self,
        root: &Hash,
        key: &Key,
        salt: Option<Salt>,
    ) -> Option<Option<Vec<u8>>> {
        let mut rest = &self.chunk[..];
        let entry = take_entry(&mut rest);
        rest.is_empty().then_some(())?;
        let part =
            Subtree::decode(Prefix::new(key, self.siblings.len()), &self.chunk, salt).ok()?;
        (hash::climb(part.hash(), key, &self.siblings) == *root)
            .then(|| entry.filter(|it| it.key == key).map(|it| it.value.into()))
    }

    /// Whether this excerpt of `prefix` also proves that nothing lies under `other`, which is outside it.
    pub fn rules_out(&self, root: &Hash, prefix: Prefix, other: Prefix) -> bool {
        let fork =
            (0..other.bits()).find(|at| bit(&prefix.first(), *at) != bit(&other.first(), *at));
        match fork.and_then(|at| self.siblings.get(at)) {
            Some(beside) => *beside == EMPTY_HASH && self.verify(root, prefix).is_some(),
            None => self.verify(root, other).is_some_and(|it| it.is_empty()),
        }
    }
}

/// The hashes beside the way down to `prefix`, and where that ends.
fn way_to(trie: &Trie, prefix: Prefix) -> (Vec<Hash>, Prefix) {
    let (key, mut span, mut siblings) = (prefix.first(), trie.span(Prefix::ALL), Vec::new());
    // A lone entry has no inner hashes above it, so the way may end early.
    while siblings.len() < prefix.bits() && span.has_several() {
        let (halves, side) = (span.halves(), usize::from(bit(&key, siblings.len()) == 1));
        siblings.push(trie.hash(halves[1 - side]));
        span = halves[side];
    }
    let end = Prefix::new(&key, siblings.len());
    (siblings, end)
}

/// Takes the entries under `prefix` off the front of `chunk`, and hashes them where they lie.
fn hash_under(prefix: Prefix, chunk: &mut &[u8]) -> Option<Hash> {
    let within = |rest: &mut _| take_entry(rest).filter(|entry| prefix.contains(entry.key));
    let mut rest = *chunk;
    let Some(first) = within(&mut rest) else { return Some(EMPTY_HASH) };
    if within(&mut { rest }).is_none() {
        *chunk = rest;
        return Some(hash::leaf(first.key, first.value));
    }
    let [left, right] = prefix.halves()?;
    Some(hash::inner(&hash_under(left, chunk)?, &hash_under(right, chunk)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_proves_every_prefix_and_no_entry_can_be_left_out() {
        let keys = [[0x10; 20], [0x7c; 20], [0x7d; 20], [0x7e; 20], [0xc0; 20]];
        let trie_of = |set: usize| {
            let picked = keys.iter().enumerate().filter(|(k, _)| set >> k & 1 == 1);
            Trie::from_sorted(picked.map(|(_, key)| (*key, [1])))
        };
        for (set, bits) in (0..32).flat_map(|set| [4, 7, 8].map(|bits| (set, bits))) {
            let (trie, prefix) = (trie_of(set), Prefix::new(&keys[1], bits));
            let proven = Excerpt::of(&trie, prefix).verify(&trie.root(), prefix).unwrap();
            assert!(proven.iter().eq(trie.iter().filter(|(key, _)| prefix.contains(key))));
            let chunk = Excerpt::of(&trie_of(set & !2), prefix).chunk;
            let short = Excerpt { chunk, ..Excerpt::of(&trie, prefix) };
            assert_eq!(short.verify(&trie.root(), prefix).is_some(), set & 2 == 0);
            let other = Prefix::new(&keys[4], 8);
            let is_free = Excerpt::of(&trie, prefix).rules_out(&trie.root(), prefix, other);
            assert_eq!(is_free, set & 16 == 0);

            let receive =
                |bytes: &[u8]| Excerpt::receive(bytes, &trie.root(), prefix, 999).unwrap();
            let (whole, mut streamed) = (borsh::to_vec(&Excerpt::of(&trie, prefix)), Vec::new());
            Excerpt::stream(&trie, prefix, &mut streamed).unwrap();
            for bytes in [&whole.unwrap(), &streamed] {
                assert_eq!(receive(bytes).unwrap().root(), proven.root());
            }
            let (siblings, within) = way_to(&trie, prefix);
            let fewer = trie_of(set & !2).only(within);
            for claimed in [&trie, &fewer] {
                let mut lie =
                    borsh::to_vec(&(&siblings, STREAMED, claimed.hash_of(within))).unwrap();
                fewer.write_to(&mut lie).unwrap();
                assert_eq!(receive(&lie).is_some(), set & 2 == 0);
            }
        }
    }
}
