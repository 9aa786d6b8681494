//! Finds out whether a cluster has really signed what a file holds.
//!
//! A cluster at level 6 can hold data that other servers would not load, and its backup must open.
//! No other file may bring such data in.

use std::collections::BTreeMap;

use domain::base::iana::Rtype;
use rayon::prelude::*;

use super::rdata;
use super::scan::Tokens;
use crate::leaf::Signer;
use crate::seal::SEAL_LABEL;
use crate::{Draft, Leaf, Name, Node, Place, Seal, Validity, ZoneKey, loadable};

/// Where an RRSIG's times stand in its data (RFC 4034 section 3.1).
const EXPIRATION_AT: usize = 8;
const INCEPTION_AT: usize = 12;

/// A file's key and seal, and the signatures of all but its delegations and its chain.
#[derive(Default)]
pub(super) struct Signatures {
    dnskey: Vec<u8>,
    seal: Vec<u8>,
    rrsigs: BTreeMap<(Vec<u8>, Rtype), Vec<u8>>,
}

impl Signatures {
    /// Takes note of a record that is dropped. Its name is `owner` below `apex`.
    pub fn take(&mut self, owner: &[u8], apex: &Name, rtype: Rtype, mut data: Tokens) {
        let is_wanted = match rtype {
            Rtype::RRSIG => {
                data.peek().is_some_and(|it| !matches!(it.text, b"DS" | b"NSEC" | b"NSEC3"))
            }
            _ => [Rtype::DNSKEY, Rtype::TXT].contains(&rtype),
        };
        let mut wire = Vec::new();
        if !is_wanted || rdata::read(rtype, &mut data, &mut wire).is_err() {
            return;
        }
        match rtype {
            Rtype::DNSKEY => self.dnskey = wire,
            Rtype::TXT => self.seal = wire,
            _ => {
                let covered = Rtype::from_int(u16::from_be_bytes([wire[0], wire[1]]));
                self.rrsigs.insert(([owner, apex.as_slice()].concat(), covered), wire);
            }
        }
    }

    /// Whether the key that sealed the file has signed every RRset outside the delegations.
    /// An unloadable delegation passes only if the file `has_checksum`, since no key signs glue.
    pub fn cover(&self, zone: &Draft, leaves: &[&[u8]], has_checksum: bool) -> bool {
        let Some(key) = self.key_of_seal(zone.origin()) else { return false };
        let signer = Signer::new(zone.origin().clone(), &key);
        leaves.par_iter().all(|value| {
            let leaf = Leaf::new(value);
            if leaf.is_delegation() {
                return has_checksum
                    || matches!(zone.find(&Node::decode(value).name), Place::Delegation { delegation, .. }
                        if loadable::check_counts(&delegation.records).is_ok());
            }
            super::chain::types_in_file(leaf).all(|rtype| self.verify(&key, &signer, leaf, rtype) == Some(true))
        })
    }

    fn key_of_seal(&self, origin: &Name) -> Option<ZoneKey> {
        let key = ZoneKey(*self.dnskey.last_chunk()?);
        let rrsig = self.rrsigs.get(&([SEAL_LABEL, origin.as_slice()].concat(), Rtype::TXT))?;
        Seal::parse(&self.seal, rrsig)?.verify(origin, &key).then_some(key)
    }

    fn verify(&self, key: &ZoneKey, signer: &Signer, leaf: Leaf, rtype: Rtype) -> Option<bool> {
        let rrsig = self.rrsigs.get(&(leaf.name().into(), rtype))?;
        let time_at = |at: usize| Some(u32::from_be_bytes(*rrsig.get(at..)?.first_chunk()?));
        let validity =
            Validity { expiration: time_at(EXPIRATION_AT)?, inception: time_at(INCEPTION_AT)? };
        let message = signer.rrset_message(leaf.name(), &leaf.rrset(rtype)?, validity);
        Some(key.verify(&message, rrsig.last_chunk()?))
    }
}
