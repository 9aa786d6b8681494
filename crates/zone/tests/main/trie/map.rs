//! Lookups, versions and proofs.

use septet_zone::trie::Path;

use super::*;

fn probe(trie: &Trie, model: &Model, source: &mut Source) {
    for key in (0..30).map(|_| source.key_near(model)).chain([[0; 20], [0xff; 20]]) {
        assert_eq!(trie.get(&key), model.get(&key).map(AsRef::as_ref));
        assert_eq!(trie.before(&key), model.range(..key).next_back().map(pair));
        assert_eq!(trie.at_or_before(&key), model.range(..=key).next_back().map(pair));
        assert!(trie.iter_from(&key).take(50).eq(model.range(key..).take(50).map(pair)));
        let proven = trie.prove(&key).map(|path| path.root(&key, &model[&key]));
        assert_eq!(proven, model.contains_key(&key).then(|| trie.root()));
    }
    // It has no result, but must bear any shape of trie and any number of keys.
    trie.prefetch(&Vec::from_iter((0..model.len() % 50).map(|i| [i as u8 * 5; 20])));
    for _ in 0..5 {
        let prefix = source.prefix(model);
        assert_eq!(trie.hash_of(prefix), reference_hash(model, prefix), "{prefix}");
    }
}

#[test]
fn a_trie_follows_the_model_as_it_grows_and_shrinks_to_nothing() {
    for mut source in sources() {
        let (mut trie, mut model) = (Trie::default(), Model::new());
        let mut old_versions = Vec::new();
        let mut round = 0;
        while round < 120 || !model.is_empty() {
            let most = if round % 40 == 39 { 4000 } else { 1 + model.len() / 4 };
            let count = source.below(most + 3);
            let changes = source.changes(&model, count, if round < 120 { 35 } else { 100 });
            trie = trie.apply(&changes);
            apply(&mut model, &changes);
            assert_holds(&trie, &model);
            probe(&trie, &model, &mut source);
            if round % 20 == 0 {
                old_versions.push((trie.clone(), model.clone()));
            }
            round += 1;
        }
        old_versions.iter().for_each(|(trie, model)| assert_holds(trie, model));
    }
}

#[test]
fn from_sorted_spans_batches_and_survives_disorder() {
    let mut source = Source::new(Keys::Even);
    let model = source.model(140_000);
    assert_holds(&Trie::from_sorted(model.clone()), &model);

    let mut source = Source::new(Keys::Dense);
    let entries: Vec<_> = (0..5000).map(|_| (source.key(), source.value())).collect();
    assert_holds(&Trie::from_sorted(entries.clone()), &entries.into_iter().collect());
}

#[test]
fn the_deepest_path_and_the_largest_values_work() {
    let mut neighbour = [0xff; 20];
    neighbour[19] = 0xfe;
    let value = Bytes::from(vec![1; 1 << 20]);
    let model = Model::from([([0xff; 20], value.clone()), (neighbour, value.clone())]);
    let trie = Trie::from_sorted(model.clone());
    assert_holds(&trie, &model);

    let encoded = borsh::to_vec(&trie.prove(&neighbour).unwrap()).unwrap();
    assert_eq!(encoded.len(), 4 + 160 * 32);
    assert_eq!(borsh::from_slice::<Path>(&encoded).unwrap().root(&neighbour, &value), trie.root());
    assert!(borsh::from_slice::<Path>(&borsh::to_vec(&vec![[0_u8; 32]; 161]).unwrap()).is_err());
}

#[test]
fn a_path_proves_nothing_else() {
    for mut source in sources() {
        let model = source.model(300);
        let trie = Trie::from_sorted(model.clone());
        for (key, value) in model.iter().step_by(10) {
            let path = trie.prove(key).unwrap();
            assert_ne!(path.root(key, &[value, &[0][..]].concat()), trie.root());
            let mut other = *key;
            other[19] ^= 1;
            assert_ne!(path.root(&other, value), trie.root());
        }
    }
}

#[test]
fn an_inner_node_cannot_pass_for_an_entry() {
    let trie = Trie::from_sorted([([0; 20], b"left"), ([0xff; 20], b"rite")]);
    let input = Prefix::ALL.halves().unwrap().map(|half| trie.hash_of(half)).concat();
    let (key, value) = input.split_first_chunk().unwrap();
    let no_siblings: Path = borsh::from_slice(&[0; 4]).unwrap();
    assert_ne!(no_siblings.root(key, value), trie.root());
}
