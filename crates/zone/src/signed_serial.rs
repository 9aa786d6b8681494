//! One version's SOA, kept for the denials of another version.

use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::Rtype;

use crate::draft::{change_serial, soa_serial};
use crate::leaf::{Signature, Signer, alleged_soa};
use crate::{Node, ZoneKey};

/// The serial of an SOA, and the signature of that SOA. Its other fields are those of the version
/// that it [fits](Self::fits). Sites store this encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSerial {
    /// The serial.
    pub serial: u32,
    /// It covers the whole SOA.
    pub signature: Signature,
}

impl SignedSerial {
    /// The length of its encoding.
    pub const BYTES: usize = 76;

    /// That of the zone with this leaf at its apex, once it is signed. Any other bytes may be given.
    pub fn of(apex: &[u8]) -> Option<Self> {
        let (rdata, signature) = alleged_soa(apex)?;
        Some(Self { serial: soa_serial(rdata), signature })
    }

    /// Whether `key` has signed the SOA of `apex` with this serial in place of its own. So it fails
    /// for a forgery, and if the key, the TTL or any other field has changed since.
    pub fn fits(&self, apex: &[u8], key: &ZoneKey) -> bool {
        let (mut apex, Signature { validity, bytes }) = (Node::decode(apex), self.signature);
        change_serial(&mut apex, |_| self.serial);
        let signer = Signer::new(apex.name.clone(), key);
        let message = apex.rrset(Rtype::SOA).map(|soa| signer.message(&apex.name, soa, validity));
        message.is_some_and(|message| key.verify(&message, &bytes))
    }

    /// Whether a validator would take its signature at that time. One that was made under a wrong
    /// date may begin later.
    pub fn is_valid_at(&self, time_s: u32) -> bool {
        let validity = self.signature.validity;
        time_s.wrapping_sub(validity.inception).cast_signed() >= 0
            && !validity.has_expired_by(time_s)
    }
}
