//! Tries whose entries lie in segments.

use std::sync::Arc;

use septet_zone::testing::SALT;
use septet_zone::trie::Segment;

use super::*;

fn bytes_of(trie: &Trie, prefix: Prefix) -> Vec<u8> {
    let mut bytes = Vec::new();
    trie.write_segment(prefix, &mut bytes);
    bytes
}

/// The values are no leaves, so their hashes are the same with a salt.
fn in_both_layouts() -> impl Iterator<Item = (Source, Option<septet_zone::Salt>)> {
    [None, Some(SALT)].into_iter().flat_map(|salt| sources().map(move |it| (it, salt)))
}

/// A segment for each quarter of the keys that has any, and its memory.
fn quarters(trie: &Trie) -> (Vec<Arc<Segment>>, Vec<Bytes>) {
    let prefixes = (0..4).map(|quarter| Prefix::new(&[quarter << 6; 20], 2));
    let segment = |prefix| {
        let bytes = Bytes::from(bytes_of(trie, prefix));
        (Arc::new(Segment::decode(0, prefix, bytes.clone(), trie.salt()).unwrap()), bytes)
    };
    prefixes.filter(|prefix| trie.chunk_bytes(*prefix) > 0).map(segment).unzip()
}

#[test]
fn a_trie_on_segments_changes_like_any_other_and_frees_those_that_are_replaced() {
    for (mut source, salt) in in_both_layouts() {
        let mut model = source.model(3_000);
        let (segments, mut memory) = quarters(&Trie::from_sorted(model.clone()).with_salt(salt));
        let mut trie = Trie::from_segments(segments);
        assert_holds(&trie, &model);
        for delete_percent in [10, 90, 50, 0] {
            let (segments, new_memory) = quarters(&trie);
            for step in 0..4 {
                // They come when the trie has gone on.
                if step == 2 {
                    segments.iter().for_each(|segment| trie.add_segment(segment.clone()));
                    assert!(!memory.iter().all(Bytes::is_unique));
                }
                let changes = source.changes(&model, 200, delete_percent);
                apply(&mut model, &changes);
                trie = trie.apply(&changes);
                assert_holds(&trie, &model);
            }
            assert!(std::mem::replace(&mut memory, new_memory).iter().all(Bytes::is_unique));
            let on_heap = Trie::from_sorted(model.clone()).with_salt(salt);
            assert_eq!(bytes_of(&trie, Prefix::ALL), bytes_of(&on_heap, Prefix::ALL));
            for (key, value) in model.iter().step_by(50) {
                assert_eq!(trie.prove(key).unwrap().root(key, value), trie.root());
            }
        }
    }
}

#[test]
fn a_change_leaves_its_neighbours_in_the_segment() {
    let mut source = Source::new(Keys::Even);
    let model = Model::from_iter((0..5_000).map(|_| (source.key(), vec![7; 300].into())));
    let (segments, memory) = quarters(&Trie::from_sorted(model.clone()).with_salt(Some(SALT)));
    let changes = source.changes(&model, 1_000, 30);
    let trie = Trie::from_segments(segments).apply(&changes);
    for (key, value) in trie.iter() {
        let is_shared = memory.iter().any(|it| it.as_ptr_range().contains(&value.as_ptr()));
        assert_eq!(is_shared, !changes.contains_key(key));
    }
}

#[test]
fn the_hash_covers_every_byte_of_a_segment() {
    for (mut source, salt) in in_both_layouts() {
        let entries = (0..60).map(|length| (source.key(), vec![1; length % 3]));
        let trie = Trie::from_sorted(Vec::from_iter(entries)).with_salt(salt);
        let bytes = bytes_of(&trie, Prefix::ALL);
        let passes = |bytes: Vec<u8>| {
            Segment::decode(0, Prefix::ALL, bytes.into(), salt)
                .is_some_and(|segment| segment.entries().root() == trie.root())
        };
        assert!(passes(bytes.clone()) && !passes([&bytes[..], &[0]].concat()));
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1 << source.below(8);
            assert!(!passes(changed) && !passes(bytes[..at].into()), "byte {at}");
        }
    }
}

#[test]
fn the_same_entries_in_other_buckets_or_under_another_prefix_are_refused() {
    let trie = Trie::from_sorted([([0x10; 20], [1]), ([0x90; 20], [2])]);
    let halves = Prefix::ALL.halves().unwrap();
    let split = halves.map(|half| bytes_of(&trie, half)).concat();
    assert!(Segment::decode(0, Prefix::ALL, split.into(), None).is_none());
    for half in halves {
        assert!(Segment::decode(0, half, bytes_of(&trie, Prefix::ALL).into(), None).is_none());
        assert_eq!(trie.prove_part(half).root_of_part(half, trie.hash_of(half)), Some(trie.root()));
    }
}

#[test]
fn keys_that_collide_cannot_make_a_segment_take_many_times_its_size() {
    let key = |group: u8, last: u8| std::array::from_fn(|at| if at < 19 { group } else { last });
    let entries = (0..=255).flat_map(|group| (0..33).map(move |last| (key(group, last), [])));
    for salt in [None, Some(SALT)] {
        let bytes = bytes_of(&Trie::from_sorted(entries.clone()).with_salt(salt), Prefix::ALL);
        assert!(Segment::decode(0, Prefix::ALL, bytes.into(), salt).is_none());
    }
}
