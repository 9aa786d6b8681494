//! A volume's file: its digest, and then its links, packed with LZ4 if that makes them shorter.
//!
//! So a file that has the length of both parts is not packed.

use bytes::Bytes;
use septet_ledger::chain::{Part, Volume};
use std::io::Read;

/// The parts in their order.
pub const PARTS: [Part; 2] = [Part::Digest, Part::Links];

/// The file of a volume with these parts.
pub fn write([digest, links]: &[Bytes; 2]) -> Vec<u8> {
    let packed = lz4_flex::compress(links);
    [&digest[..], if packed.len() < links.len() { &packed } else { links }].concat()
}

/// No file of `volume` is longer.
pub fn max_bytes(volume: &Volume) -> u64 {
    volume.place_of(Part::Links).end
}

/// What the `file` of `volume` has for that `part`, which is not verified. It may end after that part.
pub fn read(volume: &Volume, part: Part, file: &[u8]) -> Option<Bytes> {
    let place = volume.place_of(part);
    let (start, end) = (place.start as usize, place.end as usize);
    match file.get(start..end) {
        Some(plain) => Some(Bytes::copy_from_slice(plain)),
        None if part == Part::Digest => None,
        None => lz4_flex::decompress(file.get(start..)?, end - start).ok().map(Bytes::from),
    }
}

/// Whether the `file` of `volume` cannot be read, or lacks the true parts.
pub fn is_damaged(volume: &Volume, file: impl Read) -> bool {
    let mut bytes = Vec::new();
    file.take(max_bytes(volume)).read_to_end(&mut bytes).is_err()
        || verify(volume, &bytes).is_none()
}

/// Both parts, if `file` has the true ones.
pub fn verify(volume: &Volume, file: &[u8]) -> Option<[Bytes; 2]> {
    let [digest, links] =
        PARTS.map(|part| read(volume, part, file).filter(|bytes| volume.has(part, bytes)));
    Some([digest?, links?])
}
