//! NSEC3 with the parameters of RFC 9276: SHA-1, no salt, no extra iterations, and no opt-out.

use domain::{base::Rtype, rdata::dnssec::RtypeBitmap};
use sha1::{Digest, Sha1};

use crate::trie::Key;

/// The rdata of the apex's NSEC3PARAM, which is also how every NSEC3 rdata starts.
pub(crate) const PARAM_RDATA: [u8; 5] = [1, 0, 0, 0, 0];

/// The hash of a name, which is the key of its leaf. The name is in wire form and lower case.
pub fn hash(name: &[u8]) -> Key {
    hash_joined(name, &[])
}

/// The same for a name in two pieces. Nearly every name fits into one block with its padding (RFC 3174 §4).
#[inline]
pub(crate) fn hash_joined(head: &[u8], tail: &[u8]) -> Key {
    let (length, mut block) = (head.len() + tail.len(), [0; 64]);
    if length + 1 + size_of::<u64>() > block.len() {
        return Sha1::new().chain_update(head).chain_update(tail).finalize().into();
    }
    block[..head.len()].copy_from_slice(head);
    block[head.len()..length].copy_from_slice(tail);
    block[length] = 0x80;
    block[56..].copy_from_slice(&(8 * length as u64).to_be_bytes());
    let mut state = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476, 0xc3d2_e1f0];
    sha1::block_api::compress(&mut state, &[block]);
    state.map(u32::to_be_bytes).as_flattened().try_into().expect("five words make a key")
}

/// The first label of an NSEC3 record's owner in wire form: a length, and the hash in base32hex.
pub fn label(hash: &Key) -> [u8; 33] {
    const DIGITS: &[u8; 32] = b"0123456789abcdefghijklmnopqrstuv";
    let mut label = [32; 33];
    for (bytes, digits) in hash.chunks_exact(5).zip(label[1..].chunks_exact_mut(8)) {
        let bits = u64::from_be_bytes([0, 0, 0, bytes[0], bytes[1], bytes[2], bytes[3], bytes[4]]);
        for (i, digit) in digits.iter_mut().enumerate() {
            *digit = DIGITS[(bits >> (35 - 5 * i)) as usize & 31];
        }
    }
    label
}

/// The TTL of NSEC3 records and of the SOA in a negative answer (RFC 9077, RFC 2308 §3).
pub fn negative_ttl(soa_ttl: u32, soa_rdata: &[u8]) -> u32 {
    soa_rdata.last_chunk().map_or(soa_ttl, |minimum| soa_ttl.min(u32::from_be_bytes(*minimum)))
}

/// The rdata of an NSEC3 record. `link` is its next hash and its type bitmap.
pub(crate) fn rdata(link: &[u8]) -> Vec<u8> {
    rdata_parts(link).concat()
}

/// The same, not yet joined.
pub(crate) fn rdata_parts(link: &[u8]) -> [&[u8]; 2] {
    const START: [u8; 6] = {
        let [algorithm, flags, high, low, salt_bytes] = PARAM_RDATA;
        [algorithm, flags, high, low, salt_bytes, size_of::<Key>() as u8]
    };
    [&START, link]
}

/// The type bitmap of RFC 5155 §3.2.1.
pub(crate) fn bitmap(types: impl IntoIterator<Item = Rtype>) -> RtypeBitmap<Vec<u8>> {
    let mut bitmap = RtypeBitmap::<Vec<u8>>::builder();
    for rtype in types {
        let Ok(()) = bitmap.add(rtype);
    }
    bitmap.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_of_any_length_in_any_two_pieces_has_its_sha_1() {
        let longest = Vec::from_iter(1..=255);
        for name in (0..=longest.len()).map(|length| &longest[..length]) {
            let digest = Key::from(Sha1::digest(name));
            assert!((0..=name.len()).all(|at| hash_joined(&name[..at], &name[at..]) == digest));
        }
    }
}
