//! Another signer's keys, which the zone publishes while a registry moves in or out (RFC 8901).
//!
//! Whoever holds such a key can sign any record. So publishing one takes the administrators too.

use super::{KeyObjection, ZoneKeys};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, ECDSA_P384_SHA384_FIXED, ParsedPublicKey};
use domain::{
    base::iana::{Rtype, SecurityAlgorithm},
    rdata::Dnskey,
};
use septet_zone::import::record_data;

/// A signer with two keys, in a rollover of both.
pub(super) const MAX_KEYS: usize = 4;
/// Four RSA keys of 2,048 bits.
pub(super) const MAX_BYTES: usize = 1_100;

impl ZoneKeys {
    /// The wire form of a DNSKEY's data, if it is that of a zone key which validators could use.
    pub fn foreign_rdata(text: &str) -> Result<Vec<u8>, KeyObjection> {
        let rdata = Self::zone_key_rdata(text)?;
        can_be_loaded(rdata[3], &rdata[4..]).then_some(rdata).ok_or(KeyObjection::BadKey)
    }

    /// The part of that which goes by the flags, the algorithm and the length.
    pub(crate) fn zone_key_rdata(text: &str) -> Result<Vec<u8>, KeyObjection> {
        let is_usable = |rdata: &Vec<u8>| match &rdata[..] {
            [1, 0 | 1, 3, algorithm, key @ ..] => matches!(
                (algorithm, key.len()),
                (5 | 7 | 8 | 10, 130..) | (13, 64) | (14, 96) | (15, 32) | (16, 57)
            ),
            _ => false,
        };
        record_data(Rtype::DNSKEY, text).ok().filter(is_usable).ok_or(KeyObjection::BadKey)
    }

    /// The tag of the DNSKEY with this data, if it can be read.
    pub fn foreign_tag(text: &str) -> Option<u16> {
        tag(&record_data(Rtype::DNSKEY, text).ok()?)
    }

    /// Publishes these in place of the earlier ones. The other signer's DNSKEY set has this
    /// cluster's key too, which is passed over.
    pub(crate) fn set_foreign(
        &mut self,
        keys: &[String],
        other_algorithm: bool,
    ) -> Result<(), KeyObjection> {
        let keys = keys.iter().map(|it| Self::foreign_rdata(it)).collect::<Result<_, _>>()?;
        let keys = self.fit_foreign(keys, other_algorithm)?;
        let own = self.signing[0].public.dnskey_rdata();
        if keys.iter().any(|key| key[3] == own[3] && tag(key) == tag(&own)) {
            return Err(KeyObjection::OwnKey);
        }
        self.foreign = keys;
        Ok(())
    }

    /// `keys` without this cluster's own, if the zone has room for them now.
    pub(crate) fn fit_foreign(
        &self,
        mut keys: Vec<Vec<u8>>,
        other_algorithm: bool,
    ) -> Result<Vec<Vec<u8>>, KeyObjection> {
        let own = self.signing[0].public.dnskey_rdata();
        let were_given = !keys.is_empty();
        keys.retain(|key| key[2..] != own[2..]);
        if were_given && self.is_rolling() {
            return Err(KeyObjection::UnderWay);
        } else if were_given && keys.is_empty() {
            return Err(KeyObjection::OwnKey);
        } else if keys.len() > MAX_KEYS || keys.concat().len() > MAX_BYTES {
            return Err(KeyObjection::TooManyKeys);
        } else if !other_algorithm && keys.iter().any(|key| key[3] != own[3]) {
            return Err(KeyObjection::OtherAlgorithm);
        }
        Ok(keys)
    }
}

fn tag(rdata: &[u8]) -> Option<u16> {
    let (&[high, low, protocol, algorithm], key) = rdata.split_first_chunk()?;
    let (flags, algorithm) =
        (u16::from_be_bytes([high, low]), SecurityAlgorithm::from_int(algorithm));
    Some(Dnskey::new(flags, protocol, algorithm, key).ok()?.key_tag())
}

/// BIND fails the whole zone for one key that it cannot load. It loads any EdDSA key of the right length.
fn can_be_loaded(algorithm: u8, key: &[u8]) -> bool {
    let is_point = |curve| ParsedPublicKey::new(curve, [&[4], key].concat()).is_ok();
    match algorithm {
        13 => is_point(&ECDSA_P256_SHA256_FIXED),
        14 => is_point(&ECDSA_P384_SHA384_FIXED),
        15 | 16 => true,
        _ => is_rsa(key),
    }
}

/// RFC 3110, section 2, with a modulus of 1,024 to 4,096 bits. BIND takes exponents of up to 35 bits.
fn is_rsa(key: &[u8]) -> bool {
    let [length @ 1..=5, rest @ ..] = key else { return false };
    let Some((exponent, modulus)) = rest.split_at_checked((*length).into()) else { return false };
    let is_odd_and_unpadded = |it: &[u8]| it[0] != 0 && it[it.len() - 1] % 2 == 1;
    (3..1 << 35).contains(&exponent.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte)))
        && (128..=512).contains(&modulus.len())
        && [exponent, modulus].into_iter().all(is_odd_and_unpadded)
}
