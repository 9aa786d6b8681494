//! Images, whole and damaged.

use super::*;

fn image_of(model: &Model) -> Vec<u8> {
    let mut image = Vec::new();
    Trie::from_sorted(model.clone()).write_to(&mut image).unwrap();
    image
}

/// Larger than what is read ahead at once.
fn large_model() -> Model {
    let mut source = Source::new(Keys::Queue);
    (0..20_000).map(|index| (source.key(), vec![index as u8; 2000].into())).collect()
}

#[test]
fn images_are_read_back_one_after_another() {
    let mut models: Vec<Model> = sources().map(|mut source| source.model(10_000)).collect();
    models.extend([Model::new(), large_model(), Source::new(Keys::Even).model(1)]);
    let stream = models.iter().map(image_of).collect::<Vec<_>>().concat();
    let mut reader = stream.as_slice();
    for model in &models {
        assert_holds(&Trie::read_from(&mut reader).unwrap(), model);
    }
    assert!(reader.is_empty());
}

/// The image of one chunk, whatever its row claims.
fn handmade(hash: Hash, length_bytes: u64, chunk: &[u8]) -> Vec<u8> {
    let header = b"septtrie\x01\0\0\0\x01\0\0\0";
    let table = [&header[..], &[0; 21], &hash, &length_bytes.to_le_bytes()].concat();
    [&table, &blake3::hash(&table).as_bytes()[..], chunk].concat()
}

#[test]
fn the_format_is_pinned() {
    let model = Model::from([([9; 20], Bytes::from("abc"))]);
    let chunk = [&[9; 20][..], b"\x03\0\0\0abc"].concat();
    assert_eq!(image_of(&model), handmade(reference_hash(&model, Prefix::ALL), 27, &chunk));
}

#[test]
fn any_damage_is_noticed() {
    let mut source = Source::new(Keys::Even);
    let image = image_of(&(0..10).map(|_| (source.key(), "value".into())).collect());
    for at in 0..image.len() {
        assert!(Trie::read_from(&image[..at]).is_err(), "cut at {at}");
        let mut damaged = image.clone();
        damaged[at] ^= 0x80;
        assert!(Trie::read_from(damaged.as_slice()).is_err(), "damaged at {at}");
    }
    assert!(Trie::read_from(handmade([1; 32], u64::MAX, b"short").as_slice()).is_err());
}

#[test]
fn damage_is_noticed_beyond_what_is_read_ahead_at_once() {
    let mut image = image_of(&large_model());
    assert!(Trie::read_from(&image[..image.len() - 1]).is_err());
    *image.last_mut().unwrap() ^= 1;
    assert!(Trie::read_from(image.as_slice()).is_err());
}
