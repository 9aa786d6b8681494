//! One version's SOA, kept for the denials of another version.

use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::Rtype;

use crate::draft::{change_serial, soa_serial};
use crate::leaf::{Signatures, Signer};
use crate::{Leaf, Node, PublicKey, ZoneKey};

/// The serial of an SOA, and the signature of that SOA. Its other fields are those of the version
/// that it [fits](Self::fits). Sites store this encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSerial {
    /// The serial.
    pub serial: u32,
    /// They cover the whole SOA.
    pub signature: Signatures,
}

impl SignedSerial {
    /// That of the zone with this leaf at its apex, once it is signed. Any other bytes may be given.
    pub fn of(apex: &[u8]) -> Option<Self> {
        let soa = Leaf::checked(apex)?.rrset(Rtype::SOA)?;
        Some(Self { serial: soa_serial(soa.encoded_rdatas()), signature: soa.signature()?.owned() })
    }

    /// Whether each published key that signs `apex` has signed its SOA with this serial in place of
    /// its own. So it fails for a forgery, and if the keys, the TTL or any other field have changed since.
    pub fn fits(&self, apex: &[u8], cluster_key: &ZoneKey) -> bool {
        let (mut apex, cluster_key) = (Node::decode(apex), cluster_key.public().id());
        change_serial(&mut apex, |_| self.serial);
        let (Some(soa), Some(dnskeys)) = (apex.rrset(Rtype::SOA), apex.rrset(Rtype::DNSKEY)) else {
            return false;
        };
        let published = dnskeys.rdatas.iter().filter_map(|it| PublicKey::from_dnskey_rdata(it));
        let by = |key: &PublicKey, signatures: &Signatures| {
            signatures.each(cluster_key).find(|(id, _)| *id == key.id()).map(|(_, bytes)| *bytes)
        };
        let mut keys =
            published.filter(|key| soa.signature.and_then(|it| by(key, &it)).is_some()).peekable();
        keys.peek().is_some()
            && keys.all(|key| {
                let signer = Signer::with(apex.name.clone(), key.id());
                let message = signer.message(&apex.name, soa, self.signature.validity());
                by(&key, &self.signature).is_some_and(|bytes| key.verify(&message, &bytes))
            })
    }

    /// Whether a validator would take its signature at that time. One that was made under a wrong
    /// date may begin later.
    pub fn is_valid_at(&self, time_s: u32) -> bool {
        let validity = self.signature.validity();
        time_s.wrapping_sub(validity.inception).cast_signed() >= 0
            && !validity.has_expired_by(time_s)
    }
}
