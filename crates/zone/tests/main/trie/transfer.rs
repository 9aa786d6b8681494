//! Outlines, chunks and grafts, from honest sources and from liars.

use septet_zone::trie::{ChunkError, EMPTY_HASH, Excerpt, Outline, Subtree};

use super::*;

/// An outline's encoding, open to tampering: its prefix, and each part's prefix, hash and flag.
type OpenOutline = (Prefix, Vec<(Prefix, Hash, bool)>);

fn recode<T: borsh::BorshDeserialize>(from: &impl borsh::BorshSerialize) -> T {
    borsh::from_slice(&borsh::to_vec(from).unwrap()).unwrap()
}

/// A receiver that starts with nothing but an old trie.
#[derive(Default)]
struct Transfer {
    old: Trie,
    new: Trie,
    outlines: usize,
    fetched_entries: usize,
}

impl Transfer {
    fn fetch(&mut self, source: &Trie, within: Prefix, hash: Hash, chunk_bytes: usize) {
        let outline: Outline = recode(&source.outline(within, chunk_bytes));
        assert!(outline.describes(within, &hash));
        self.outlines += 1;
        for (part, hash) in outline.parts() {
            if self.old.hash_of(part) == hash {
                self.new = self.new.graft(self.old.subtree(part));
            } else if outline.is_oversized(part) {
                self.fetch(source, part, hash, chunk_bytes);
            } else {
                let chunk = source.chunk(part);
                assert_eq!(chunk.len(), source.chunk_bytes(part));
                let subtree = Subtree::decode(part, &chunk, None).unwrap();
                assert_eq!(subtree.hash(), hash);
                let before = self.new.len();
                self.new = self.new.graft(subtree);
                assert!(chunk.len() <= chunk_bytes || self.new.len() == before + 1);
                self.fetched_entries += self.new.len() - before;
            }
        }
    }
}

#[test]
fn a_transfer_fetches_only_what_the_old_trie_lacks() {
    for mut source in sources() {
        let mut model = source.model(4000);
        let old = Trie::from_sorted(model.clone());
        let changes = source.changes(&model, 10, 50);
        let wanted = old.apply(&changes);
        apply(&mut model, &changes);
        for (old, fetched) in [(Trie::default(), model.len()..=model.len()), (old, 1..=400)] {
            let mut transfer = Transfer { old, ..Transfer::default() };
            transfer.fetch(&wanted, Prefix::ALL, wanted.root(), 2000);
            assert_holds(&transfer.new, &model);
            assert!(fetched.contains(&transfer.fetched_entries));
        }
    }
}

#[test]
fn a_trie_too_large_for_one_outline_is_descended() {
    let model = Source::new(Keys::Queue).model(10_000);
    let wanted = Trie::from_sorted(model.clone());
    assert_eq!(wanted.outline(Prefix::ALL, 0).parts().len(), Outline::MAX_PARTS);
    let mut transfer = Transfer::default();
    transfer.fetch(&wanted, Prefix::ALL, wanted.root(), 0);
    assert_holds(&transfer.new, &model);
    assert!(transfer.outlines > 1);
}

#[test]
fn a_graft_replaces_exactly_its_prefix() {
    for mut source in sources() {
        for round in 0..300 {
            let (own, other) = ([0, 1, 20, 300][round % 4], [0, 1, 20, 40, 300][round % 5]);
            let (mut model, other) = (source.model(own), source.model(other));
            let (trie, donor) =
                (Trie::from_sorted(model.clone()), Trie::from_sorted(other.clone()));
            let prefix = source.prefix(if round % 3 == 0 { &model } else { &other });
            model.retain(|key, _| !is_under(prefix, key));
            model.extend(other.into_iter().filter(|(key, _)| is_under(prefix, key)));
            assert_holds(&trie.graft(donor.subtree(prefix)), &model);
            let grafted = trie.graft(Subtree::decode(prefix, &donor.chunk(prefix), None).unwrap());
            assert_holds(&grafted, &model);
            probe_after_change(&grafted, model, &mut source);
        }
    }
}

/// The hashes that a graft leaves inside branches show only at the next change.
fn probe_after_change(trie: &Trie, mut model: Model, source: &mut Source) {
    let changes = source.changes(&model, 5, 50);
    apply(&mut model, &changes);
    assert_holds(&trie.apply(&changes), &model);
}

#[test]
fn a_false_outline_is_refused() {
    let trie = Trie::from_sorted(Source::new(Keys::Even).model(40));
    let [lower, upper] = Prefix::ALL.halves().unwrap();
    let (hash, honest) = (trie.hash_of(lower), recode::<OpenOutline>(&trie.outline(lower, 0)));
    let passes = |open: &OpenOutline| recode::<Outline>(open).describes(lower, &hash);
    assert!(passes(&honest));
    for at in 0..honest.1.len() {
        let (part, hash, _) = honest.1[at];
        let [left, right] = part.halves().unwrap();
        let replacements = [
            vec![],
            vec![(part, hash, false); 2],
            vec![(part, [1; 32], false)],
            vec![(left, hash, false)],
            vec![(left, hash, false), (right, EMPTY_HASH, false)],
            vec![(left, EMPTY_HASH, false), (right, hash, false)],
        ];
        for replacement in replacements {
            let mut lie = honest.clone();
            lie.1.splice(at..=at, replacement);
            assert!(!passes(&lie), "{lie:?}");
        }
    }
    assert!(!passes(&(upper, vec![(upper, hash, false)])), "it is of another prefix");
    assert!(!passes(&(lower, vec![(lower, hash, true)])), "it makes no progress");
}

#[test]
fn encodings_have_their_limits() {
    let parts = vec![(Prefix::ALL, EMPTY_HASH, false); Outline::MAX_PARTS + 1];
    assert!(borsh::from_slice::<Outline>(&borsh::to_vec(&(Prefix::ALL, parts)).unwrap()).is_err());
    let prefix = |key: Key, bits: u8| borsh::from_slice::<Prefix>(&[&key[..], &[bits]].concat());
    assert_eq!(prefix([0xff; 20], 160).unwrap(), Prefix::new(&[0xff; 20], 160));
    assert!(prefix([0xff; 20], 159).is_err());
    assert!(prefix([0; 20], 161).is_err());
}

#[test]
fn a_false_chunk_is_refused_or_has_another_hash() {
    let entry = |byte: u8| [&[byte; 20][..], &[3, 0, 0, 0], b"abc"].concat();
    let prefix = Prefix::new(&[0; 20], 3);
    let decode = |chunk: &[u8]| Subtree::decode(prefix, chunk, None).map(|subtree| subtree.hash());
    assert_eq!(decode(&[entry(2), entry(1)].concat()), Err(ChunkError::OutOfOrder));
    assert_eq!(decode(&[entry(1), entry(1)].concat()), Err(ChunkError::OutOfOrder));
    assert_eq!(decode(&[entry(1), entry(32)].concat()), Err(ChunkError::OutsidePrefix));
    assert_eq!(decode(&[&[0; 20][..], &[0xff; 4]].concat()), Err(ChunkError::Truncated));

    let chunk: Vec<u8> = (0..32).flat_map(entry).collect();
    let hash = decode(&chunk).unwrap();
    for at in 0..chunk.len() {
        assert_ne!(decode(&chunk[..at]), Ok(hash));
        for flipped in 0..8 {
            let mut lie = chunk.clone();
            lie[at] ^= 1 << flipped;
            assert_ne!(decode(&lie), Ok(hash));
        }
    }
}

/// Each 33 keys that differ only in their last byte would take some thirty branches.
#[test]
fn a_false_excerpt_is_refused_before_it_takes_much_memory() {
    let peak_bytes = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
    };
    let mut chunk = Vec::new();
    for (group, last) in (0..4_000_u32).flat_map(|group| (0..33).map(move |last| (group, last))) {
        chunk.extend([&group.to_be_bytes()[..], &[0; 15], &[last], &[0; 4]].concat());
    }
    let excerpt: Excerpt = recode(&(Vec::<Hash>::new(), &chunk));
    let before = peak_bytes();
    assert!(excerpt.verify(&[7; 32], Prefix::ALL).is_none());
    assert!(peak_bytes() - before < 10 * chunk.len(), "{} bytes", peak_bytes() - before);
}
