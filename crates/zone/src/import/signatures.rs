//! Finds out whether a cluster has really signed what a file holds.
//!
//! A cluster at level 6 can hold data that other servers would not load, and its backup must open.
//! No other file may bring such data in.

use std::collections::BTreeMap;

use domain::base::iana::Rtype;

use super::rdata;
use super::scan::Tokens;
use crate::draft::CLUSTER_KEY_PREFIX;
use crate::leaf::{MAX_SIGNING_KEYS, Rrset, Signer};
use crate::seal::SEAL_LABEL;
use crate::{
    DNSKEY_TTL_S, Delegation, Draft, Leaf, Name, Node, Place, PublicKey, Seal, Validity, ZoneKey,
    loadable,
};

/// Where an RRSIG's times stand in its data (RFC 4034 section 3.1).
const EXPIRATION_AT: usize = 8;
const INCEPTION_AT: usize = 12;
/// More than a cluster publishes.
const MAX_DNSKEYS: usize = 8;

/// A file's keys and seal, and the signatures of all but its delegations and its chain.
#[derive(Default)]
pub(super) struct Signatures {
    /// With their lines. The data of a malformed one is empty.
    pub dnskeys: Vec<(u64, Vec<u8>)>,
    seal: Vec<u8>,
    rrsigs: BTreeMap<(Vec<u8>, Rtype), Vec<Vec<u8>>>,
}

impl Signatures {
    /// Takes note of a record that is dropped. Its name is `owner` below `apex`.
    pub fn take(&mut self, line: u64, owner: &[u8], apex: &Name, rtype: Rtype, mut data: Tokens) {
        let is_wanted = match rtype {
            Rtype::RRSIG => {
                data.peek().is_some_and(|it| !matches!(it.text, b"DS" | b"NSEC" | b"NSEC3"))
            }
            _ => [Rtype::DNSKEY, Rtype::TXT].contains(&rtype),
        };
        let mut wire = Vec::new();
        if !is_wanted {
            return;
        } else if rdata::read(rtype, &mut data, &mut wire).is_err() {
            return self.dnskeys.extend((rtype == Rtype::DNSKEY).then_some((line, Vec::new())));
        }
        match rtype {
            Rtype::DNSKEY => self.dnskeys.push((line, wire)),
            Rtype::TXT => self.seal = wire,
            _ => {
                let covered = Rtype::from_int(u16::from_be_bytes([wire[0], wire[1]]));
                self.rrsigs
                    .entry(([owner, apex.as_slice()].concat(), covered))
                    .or_default()
                    .push(wire);
            }
        }
    }

    /// Adds those of the file's next piece.
    pub fn append(&mut self, later: Self) {
        self.dnskeys.extend(later.dnskeys);
        if !later.seal.is_empty() {
            self.seal = later.seal;
        }
        for (rrset, rrsigs) in later.rrsigs {
            self.rrsigs.entry(rrset).or_default().extend(rrsigs);
        }
    }

    /// Whether the key that sealed the file has signed every RRset outside the delegations.
    /// An unloadable delegation passes only if the file `ends_as_export`, since no key signs glue.
    pub fn cover(&self, zone: &Draft, ends_as_export: bool) -> bool {
        let Some(key) = self.key_of_seal(zone.origin()) else { return false };
        let signer = Signer::with(zone.origin().clone(), key.id());
        let is_covered = |leaf: Leaf| {
            if leaf.is_delegation() {
                return ends_as_export
                    || loadable::check_counts(&Delegation::decode(leaf.bytes()).records).is_ok();
            }
            super::chain::types_in_file(leaf).all(|rtype| self.verify(&key, &signer, leaf, rtype))
        };
        zone.read_in_parts(|leaves| leaves.filter(|it| !is_covered(*it)).count())
            .iter()
            .all(|it| *it == 0)
    }

    /// Each delegation and host below it whose address is signed. No cluster signs glue.
    pub fn signed_glue(&self, zone: &Draft) -> impl Iterator<Item = (Name, Name)> {
        let addresses = self.rrsigs.keys().filter(|it| [Rtype::A, Rtype::AAAA].contains(&it.1));
        addresses.filter_map(|(host, _)| {
            let host = Name::from_octets(host.clone().into()).ok()?;
            let Place::Delegation { cut, .. } = zone.find(&host) else { return None };
            Some((cut, host))
        })
    }

    /// After a rollover the file has no seal, and its place has a record that a zone key has signed.
    fn key_of_seal(&self, origin: &Name) -> Option<PublicKey> {
        let name = Name::from_octets([SEAL_LABEL, origin.as_slice()].concat().into()).ok()?;
        let seal = Seal::parse(
            &self.seal,
            self.rrsigs.get(&(name.as_slice().into(), Rtype::TXT))?.first()?,
        );
        let (rtype, rdatas) = (Rtype::TXT, vec![self.seal.clone().into()]);
        let rrsets = vec![Rrset { rtype, ttl: DNSKEY_TTL_S, rdatas, signature: None }];
        let in_its_place = Node { rrsets, ..Node::new(name) }.encode();
        let has_sealed = |key: &PublicKey| match (&seal, key) {
            (Some(seal), PublicKey::Ed25519(key)) => seal.verify(origin, &ZoneKey(*key)),
            _ => {
                let signer = Signer::with(origin.clone(), key.id());
                self.seal.get(1..).is_some_and(|it| it.starts_with(CLUSTER_KEY_PREFIX.as_bytes()))
                    && self.verify(key, &signer, Leaf::new(&in_its_place), rtype)
            }
        };
        let keys = self.dnskeys.iter().take(MAX_DNSKEYS);
        keys.filter_map(|(_, rdata)| PublicKey::from_dnskey_rdata(rdata)).find(has_sealed)
    }

    fn verify(&self, key: &PublicKey, signer: &Signer, leaf: Leaf, rtype: Rtype) -> bool {
        let verify = |rrsig: &Vec<u8>| {
            let time_at = |at: usize| Some(u32::from_be_bytes(*rrsig.get(at..)?.first_chunk()?));
            let validity =
                Validity { expiration: time_at(EXPIRATION_AT)?, inception: time_at(INCEPTION_AT)? };
            let message = signer.rrset_message(leaf.name(), &leaf.rrset(rtype)?, validity);
            key.verify(&message, rrsig.last_chunk()?).then_some(())
        };
        let rrsigs = self.rrsigs.get(&(leaf.name().into(), rtype)).into_iter().flatten();
        rrsigs.take(MAX_SIGNING_KEYS).find_map(verify).is_some()
    }
}
