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
fn a_salted_image_is_written_in_format_3_and_still_read_in_format_2() {
    use septet_zone::{testing::SALT, trie::Download};
    let trie = Trie::from_sorted([([9; 20], "abc"), ([200; 20], "de")]).with_salt(Some(SALT));
    let mut image = Vec::new();
    trie.write_to(&mut image).unwrap();
    assert!(image.starts_with(b"septtrie\x03\0\0\0"));

    let chunk = trie.chunk(Prefix::ALL);
    let row = ([0_u8; 21], trie.root(), chunk.len() as u64);
    let table = borsh::to_vec(&(*b"septtrie", 2_u32, SALT, vec![row])).unwrap();
    let mut image = [&table, &blake3::hash(&table).as_bytes()[..], &chunk].concat();
    let download = |image: &[u8]| Download::default().read_from(image, |_| true).ok();
    for read in [Trie::read_from(&image[..]).unwrap(), download(&image).unwrap()] {
        assert_eq!((read.root(), read.salt()), (trie.root(), Some(SALT)));
    }
    *image.last_mut().unwrap() ^= 1;
    assert!(Trie::read_from(&image[..]).is_err() && download(&image).is_none());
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

/// Its keys begin alike, so that its chunks have the prefixes of a large zone's.
fn part_of_a_large_zone() -> (Trie, Vec<u8>) {
    let key = |number: u16| {
        std::array::from_fn(|at| if at / 2 == 1 { number.to_be_bytes()[at % 2] } else { 0 })
    };
    let trie = Trie::from_sorted((0..4_000).map(|number| (key(number), [number as u8; 500])));
    let (trie, mut image) = (trie.with_salt(Some(septet_zone::testing::SALT)), Vec::new());
    trie.write_to(&mut image).unwrap();
    (trie, image)
}

#[test]
fn a_large_zone_stays_packed_where_the_reader_keeps_it_and_is_checked_there() {
    use septet_zone::trie::{Download, DownloadError};
    let (trie, mut image) = part_of_a_large_zone();
    let read = Trie::read_from(&image[..]).unwrap();
    assert!(read.root() == trie.root() && read.loose_bytes(Prefix::ALL) == 0);

    let (sender, kept) = std::sync::mpsc::channel();
    let keep = move |bytes: Vec<u8>| {
        let bytes = Bytes::from(bytes);
        sender.send(bytes.clone()).map(|()| bytes).map_err(std::io::Error::other)
    };
    let mut download = Download::default().keeping(Box::new(keep));
    *image.last_mut().unwrap() ^= 1;
    assert!(matches!(download.read_from(&image[..], |_| true), Err(DownloadError::Mismatch)));
    let mut rest = Vec::new();
    trie.write_rest_to(&download.summary(1 << 20).unwrap(), &mut rest).unwrap();
    let whole = download.read_from(&rest[..], |_| true).unwrap();
    let files = Vec::from_iter(kept.try_iter().map(|it| (it.as_ptr_range(), it)));
    let is_kept = |value: &[u8]| files.iter().any(|(place, _)| place.contains(&value.as_ptr()));
    assert!(whole.root() == trie.root() && whole.iter().all(|(_, value)| is_kept(value)));
    assert!(files.len() > 2, "it has read far ahead of what it had checked");

    drop(kept);
    assert!(matches!(download.read_from(&image[..], |_| true), Err(DownloadError::Keep(_))));
}
