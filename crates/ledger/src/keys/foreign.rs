//! Another signer's keys, which the zone publishes while a registry moves in or out (RFC 8901).
//!
//! Whoever holds such a key can sign any record. So publishing one takes the administrators too.

use super::{KeyObjection, ZoneKeys};
use domain::base::iana::Rtype;
use septet_zone::import::record_data;

/// A signer with two keys, in a rollover of both.
pub(super) const MAX_KEYS: usize = 4;
/// Four RSA keys of 2,048 bits.
pub(super) const MAX_BYTES: usize = 1_100;

impl ZoneKeys {
    /// The wire form of a DNSKEY's data, if it is that of a zone key which validators could use.
    pub fn foreign_rdata(text: &str) -> Result<Vec<u8>, KeyObjection> {
        let is_usable = |rdata: &Vec<u8>| match &rdata[..] {
            [1, 0 | 1, 3, algorithm, key @ ..] => matches!(
                (algorithm, key.len()),
                (5 | 7 | 8 | 10, 130..) | (13, 64) | (14, 96) | (15, 32) | (16, 57)
            ),
            _ => false,
        };
        record_data(Rtype::DNSKEY, text).ok().filter(is_usable).ok_or(KeyObjection::BadKey)
    }

    /// Publishes these in place of the earlier ones. The other signer's DNSKEY set has this
    /// cluster's key too, which is passed over.
    pub(crate) fn set_foreign(
        &mut self,
        keys: &[String],
        other_algorithm: bool,
    ) -> Result<(), KeyObjection> {
        let mut keys: Vec<_> =
            keys.iter().map(|it| Self::foreign_rdata(it)).collect::<Result<_, _>>()?;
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
        self.foreign = keys;
        Ok(())
    }
}
