//! Which records make an answer, a referral or a denial (RFC 1034 §4.3.2, RFC 4035 §3.1,
//! RFC 5155 §7.2).
//!
//! Rule: no signature is sent that has expired by the time of the newest known seal. The answer is
//! SERVFAIL instead, which sends a resolver to another site and stays in no cache for long.

use bytes::Bytes;
use domain::base::iana::{Class, ExtendedErrorCode, OptRcode, Rtype};

use super::lookup::{Apex, Entry, Found, Leaves, Lookup};
use super::reply::{Reply, Section, Shows};
use super::wire::{is_within, name_at};
use crate::draft::SERIAL_FROM_END_BYTES;
use crate::key::ZoneKey;
use crate::leaf::providers;
use crate::leaf::{Leaf, Node, Part, Rrset, RrsetView, Signatures, label_count};
use crate::seal::{SEAL_LABEL, SEAL_TTL_S, Seal};
use crate::trie::Trie;
use crate::{KeyId, Name, SignedSerial, nsec3};

/// How many hosts of one RRset are looked up for their addresses. It bounds the work of a query.
const MAX_HOSTS: usize = 32;
/// A record with a compressed name and no data, an RRSIG without its signer's name, and an NSEC3 record
/// whose types end at CAA. With higher types, a denial may wait and then be truncated all the same.
const RECORD_BYTES: usize = 12;
const RRSIG_BYTES: usize = RECORD_BYTES + 18 + 64;
const NSEC3_BYTES: usize = RECORD_BYTES + 33 + 26 + 37;

/// All that answering needs of one version, besides its leaves.
#[derive(Clone, Debug)]
pub struct Answerer {
    pub(super) origin: Name,
    pub(super) apex: Apex,
    cluster_key: KeyId,
    serial: u32,
    is_exact: bool,
    whole: bool,
    sealed_at_s: u32,
    /// The seal's TXT and signature, encoded as a leaf so that they are served like any others.
    seal_records: Bytes,
}

impl Answerer {
    /// For the version that `seal` seals, of the zone at `origin`, which is in lower case.
    pub fn new(origin: Name, key: &ZoneKey, seal: &Seal) -> Answerer {
        let mut node = Node::new(origin.clone());
        node.rrsets.push(Rrset {
            rtype: Rtype::TXT,
            ttl: SEAL_TTL_S,
            rdatas: vec![seal.txt_rdata().into()],
            signature: Some(Signatures::by_cluster_key(seal.claim.validity, &seal.signature)),
        });
        Answerer {
            apex: Apex::new(origin.as_slice()),
            origin,
            cluster_key: key.public().id(),
            serial: seal.claim.serial,
            is_exact: seal.claim.is_exact(),
            whole: seal.claim.whole,
            sealed_at_s: seal.claim.time_s(),
            seal_records: node.encode(),
        }
    }

    /// The serial, if the zone has changed since it rose.
    pub(crate) fn inexact_serial(&self) -> Option<u32> {
        (!self.is_exact).then_some(self.serial)
    }

    /// Fills in the reply to a query of [`Kind::Question`](super::Kind::Question).
    pub fn answer<'a>(&'a self, leaves: &'a impl Leaves, reply: &mut Reply<'a>) {
        let query = reply.query;
        let lookup = Lookup { leaves, origin: self.origin.as_slice(), apex: &self.apex };
        if query.qclass() == Class::CH
            && query.name().strip_prefix(SEAL_LABEL) == Some(lookup.origin)
        {
            reply.wire.class = Class::CH;
        } else if !matches!(query.qclass(), Class::IN | Class::ANY)
            || !lookup.contains(query.name())
        {
            reply.set_extended_error(ExtendedErrorCode::NOT_AUTHORITATIVE.to_int(), "");
            return reply.fail(OptRcode::REFUSED);
        }
        if matches!(query.qtype(), Rtype::AXFR | Rtype::IXFR) {
            reply.set_extended_error(ExtendedErrorCode::NOT_SUPPORTED.to_int(), "");
            return reply.fail(OptRcode::REFUSED);
        }
        if query.wants_version() {
            reply.set_version(
                label_count(self.origin.as_slice()),
                self.is_exact.then_some(self.serial),
            );
        }
        let dnssec = query.edns().is_some_and(|edns| edns.dnssec_ok);
        let now_s = reply.newest_seal_s.unwrap_or(self.sealed_at_s);
        let mut sections =
            Sections { zone: self, lookup, dnssec, now_s, has_expired: false, reply };
        if !self.whole || sections.fill().is_none() {
            reply.fail(OptRcode::SERVFAIL);
        } else if sections.has_expired {
            reply.set_extended_error(ExtendedErrorCode::SIGNATURE_EXPIRED.to_int(), "");
            reply.fail(OptRcode::SERVFAIL);
        }
    }
}

/// One answer in the making. None always means that a leaf was not to be had.
struct Sections<'a, 'r, L> {
    zone: &'a Answerer,
    lookup: Lookup<'a, L>,
    dnssec: bool,
    /// The time by which signatures are judged.
    now_s: u32,
    /// A signature in the reply has expired.
    has_expired: bool,
    reply: &'r mut Reply<'a>,
}

impl<'a, L: Leaves> Sections<'a, '_, L> {
    fn fill(&mut self) -> Option<()> {
        let query = self.reply.query;
        let is_missing = |key| self.lookup.leaves.surely_lacks(&key);
        if self.reply.skips_denial && self.reply.first_key.is_some_and(is_missing) {
            self.begin_denial()?;
        }
        match self.lookup.find(query.name(), self.reply.first_key)? {
            Found::Name(entry) => self.authoritative(entry),
            // The DS belongs to the parent's side of the cut (RFC 4035 §3.1.4.1).
            Found::Cut(cut) if query.qtype() == Rtype::DS && cut.leaf.name() == query.name() => {
                self.authoritative(cut)
            }
            Found::Cut(cut) => self.referral(cut),
            // The owner of an NSEC3 record ends here too, as RFC 5155 §7.2.8 wants.
            Found::Nothing { encloser, cover } => self.no_such_name(encloser, cover),
        }
    }

    fn authoritative(&mut self, entry: Entry<'a>) -> Option<()> {
        self.reply.set_authoritative(OptRcode::NOERROR);
        let (name, qtype) = (entry.leaf.name(), self.reply.query.qtype());
        let is_seal = entry.leaf.is_seal()
            && (self.reply.wire.class == Class::CH || entry.leaf.rrsets().next().is_none());
        let leaf = if is_seal { Leaf::new(&self.zone.seal_records) } else { entry.leaf };
        let rrset = match qtype {
            // One RRset will do, and makes a poor amplifier (RFC 8482 §4.1 and §7).
            Rtype::ANY | Rtype::RRSIG => leaf.rrsets().next(),
            _ => leaf.rrset(qtype),
        };
        if rrset.is_some_and(|rrset| rrset.rtype == Rtype::SOA || is_seal) {
            self.reply.show(Shows::Version);
        }
        match rrset {
            None => self.no_data(entry),
            Some(rrset) if qtype == Rtype::RRSIG => {
                self.put_rrsig(Section::Answer, name, &rrset, rrset.ttl);
                Some(())
            }
            Some(rrset) => {
                self.lookup.need(entry.hash, Part::Rrset(rrset.rtype))?;
                self.put_rrset(Section::Answer, name, &rrset, rrset.ttl);
                self.put_addresses(&rrset, None)
            }
        }
    }

    /// RFC 5155 §7.2.3 and §7.2.4.
    fn no_data(&mut self, entry: Entry<'a>) -> Option<()> {
        let ttl = self.put_negative_soa()?;
        self.put_nsec3(&entry, ttl);
        Some(())
    }

    /// RFC 5155 §7.2.2. One record may prove more than one of the three facts.
    fn no_such_name(&mut self, encloser: Entry<'a>, cover: Entry<'a>) -> Option<()> {
        self.reply.set_authoritative(OptRcode::NXDOMAIN);
        let ttl = self.put_negative_soa()?;
        if self.dnssec {
            let wildcard = self.lookup.wildcard_cover(&encloser)?;
            self.put_nsec3(&encloser, ttl);
            if cover.hash != encloser.hash {
                self.put_nsec3(&cover, ttl);
            }
            if wildcard.hash != encloser.hash && wildcard.hash != cover.hash {
                self.put_nsec3(&wildcard, ttl);
            }
        }
        Some(())
    }

    /// RFC 4035 §3.1.4, RFC 5155 §7.2.7.
    fn referral(&mut self, cut: Entry<'a>) -> Option<()> {
        let (name, ns) = (cut.leaf.name(), cut.leaf.rrset(Rtype::NS)?);
        self.lookup.need(cut.hash, Part::Rrset(Rtype::NS))?;
        self.put_rrset(Section::Authority, name, &ns, ns.ttl);
        if self.dnssec {
            match cut.leaf.rrset(Rtype::DS) {
                Some(ds) => {
                    self.lookup.need(cut.hash, Part::Rrset(Rtype::DS))?;
                    self.put_rrset(Section::Authority, name, &ds, ds.ttl);
                }
                None => self.put_nsec3(&cut, self.soa()?.1),
            }
        }
        // All glue below the cut, or else TC (RFC 9471 §3.1).
        for host in ns.rdatas().filter(|host| host.ends_with(name) && is_within(host, name)) {
            self.put_glue(&cut, host, Rtype::A)?;
            self.put_glue(&cut, host, Rtype::AAAA)?;
        }
        self.put_addresses(&ns, Some(name))
    }

    /// Adds those addresses that fit, of the hosts that `rrset` names in this zone, outside the
    /// delegation at `except_cut` (RFC 1034 §4.3.2 step 6, RFC 9471 §3.2).
    fn put_addresses(&mut self, rrset: &RrsetView<'a>, except_cut: Option<&[u8]>) -> Option<()> {
        let bytes_before_host = match rrset.rtype {
            Rtype::NS => 0,
            Rtype::MX | Rtype::SVCB | Rtype::HTTPS => 2,
            Rtype::SRV => 6,
            _ => return Some(()),
        };
        let from_hosts = || rrset.rdatas().filter_map(|rdata| rdata.get(bytes_before_host..));
        let mut deep_ends = Vec::new();
        for (i, host) in from_hosts().filter_map(name_at).enumerate().take(MAX_HOSTS) {
            let wanted = self.lookup.contains(host)
                && !except_cut.is_some_and(|cut| is_within(host, cut))
                && !from_hosts().take(i).any(|earlier| earlier.starts_with(host));
            if wanted && self.reply.fits() && self.lookup.leaves.has_room_for_host(i) {
                let found = self.lookup.find_after(host, &mut deep_ends)?;
                self.put_address(&found, host, Rtype::A)?;
                self.put_address(&found, host, Rtype::AAAA)?;
            }
        }
        Some(())
    }

    fn put_address(&mut self, found: &Found<'a>, host: &'a [u8], rtype: Rtype) -> Option<()> {
        let (before, had_expired) = (self.reply.checkpoint(), self.has_expired);
        match found {
            Found::Name(entry) => {
                if let Some(rrset) = entry.leaf.rrset(rtype) {
                    self.lookup.need(entry.hash, Part::Rrset(rtype))?;
                    self.put_rrset(Section::Additional, host, &rrset, rrset.ttl);
                }
            }
            Found::Cut(cut) => self.put_glue(cut, host, rtype)?,
            Found::Nothing { .. } => {}
        }
        // Addresses are optional, so one that has expired is only left out.
        if !self.reply.fits() || self.has_expired {
            self.reply.rewind(before);
            self.has_expired = had_expired;
        }
        Some(())
    }

    /// The SOA, and the TTL of denials.
    fn soa(&self) -> Option<(RrsetView<'a>, u32)> {
        let soa = self.lookup.apex()?.leaf.rrset(Rtype::SOA)?;
        Some((soa, nsec3::negative_ttl(soa.ttl, soa.rdatas().next()?)))
    }

    /// Gives the [SOA](Self::soa), unless the denial is skipped.
    fn begin_denial(&mut self) -> Option<(RrsetView<'a>, u32)> {
        let (soa, ttl) = self.soa()?;
        self.reply.show(Shows::Denial);
        if self.reply.skips_denial && self.reply.has_room_for(self.most_denial_bytes(&soa)?) {
            return None;
        }
        Some((soa, ttl))
    }

    /// Returns the TTL that it used.
    fn put_negative_soa(&mut self) -> Option<u32> {
        let (soa, ttl) = self.begin_denial()?;
        self.lookup.need(&self.lookup.apex.hash, Part::Rrset(Rtype::SOA))?;
        if !self.reply.withholds_serial {
            self.put_rrset(Section::Authority, self.lookup.origin, &soa, ttl);
        } else if let Some(other) = self.reply.other_soa.filter(|it| it.is_valid_at(self.now_s)) {
            self.put_other_soa(&soa, other, ttl)?;
        }
        Some(ttl)
    }

    /// An SOA, and with DNSSEC three NSEC3 records and four signatures.
    fn most_denial_bytes(&self, soa: &RrsetView) -> Option<usize> {
        let proof_bytes = 3 * NSEC3_BYTES + 4 * (RRSIG_BYTES + self.lookup.origin.len());
        Some(RECORD_BYTES + soa.rdatas().next()?.len() + if self.dnssec { proof_bytes } else { 0 })
    }

    #[cold]
    fn put_other_soa(&mut self, soa: &RrsetView<'a>, other: &SignedSerial, ttl: u32) -> Option<()> {
        let (origin, rdata) = (self.lookup.origin, soa.rdatas().next()?);
        let wire = &mut self.reply.wire;
        wire.put_name(origin);
        wire.put_fields(Rtype::SOA, ttl, |wire| wire.put_rdata(Rtype::SOA, rdata));
        wire.put_at(wire.length() - SERIAL_FROM_END_BYTES, &other.serial.to_be_bytes());
        self.reply.count(Section::Authority);
        if self.dnssec {
            self.put_signature(Section::Authority, origin, soa, ttl, &other.signature);
        }
        Some(())
    }

    fn put_rrset(&mut self, section: Section, name: &'a [u8], rrset: &RrsetView<'a>, ttl: u32) {
        for rdata in rrset.rdatas() {
            if !self.reply.fits() {
                return;
            }
            self.reply.wire.put_name(name);
            self.reply.wire.put_fields(rrset.rtype, ttl, |wire| wire.put_rdata(rrset.rtype, rdata));
            self.reply.count(section);
        }
        if self.dnssec {
            self.put_rrsig(section, name, rrset, ttl);
        }
    }

    fn put_rrsig(&mut self, section: Section, name: &'a [u8], rrset: &RrsetView, ttl: u32) {
        if let Some(signature) = rrset.signature() {
            self.put_signature(section, name, rrset, ttl, &signature);
        }
    }

    #[inline]
    fn put_signature(
        &mut self,
        section: Section,
        name: &'a [u8],
        rrset: &RrsetView,
        ttl: u32,
        signatures: &Signatures<impl AsRef<[u8]>>,
    ) {
        let (validity, labels) = (signatures.validity(), label_count(name));
        self.has_expired |= validity.has_expired_by(self.now_s);
        for (key, bytes) in signatures.each(self.zone.cluster_key) {
            let header = validity.rrsig_header(rrset.rtype, labels, rrset.ttl, key);
            self.reply.wire.put_name(name);
            self.put_rrsig_fields(section, ttl, &header, bytes);
        }
    }

    #[inline]
    fn put_rrsig_fields(&mut self, section: Section, ttl: u32, header: &[u8], signature: &[u8]) {
        self.reply.wire.put_fields(Rtype::RRSIG, ttl, |wire| {
            wire.put(header);
            // Never compressed (RFC 4034 §3.1.7).
            wire.put(self.lookup.origin);
            wire.put(signature);
        });
        self.reply.count(section);
    }

    fn put_glue(&mut self, cut: &Entry<'a>, host: &'a [u8], rtype: Rtype) -> Option<()> {
        self.lookup.need(cut.hash, Part::Glue(host))?;
        let large =
            Trie::is_large(cut.leaf.bytes()).then(|| self.lookup.leaves.hash_of_large(cut.hash));
        for glue in
            providers::glue_of(&cut.leaf, large.flatten(), host).filter(|it| it.rtype == rtype)
        {
            self.reply.wire.put_name(host);
            self.reply.wire.put_fields(rtype, glue.ttl, |wire| wire.put(glue.rdata));
            self.reply.count(Section::Additional);
        }
        Some(())
    }

    fn put_nsec3(&mut self, entry: &Entry<'a>, ttl: u32) {
        if !self.dnssec {
            return;
        }
        self.lookup.leaves.note_nsec3(entry.hash);
        let (label, origin) = (nsec3::label(entry.hash), self.lookup.origin);
        let wire = &mut self.reply.wire;
        let owner_offset = wire.length();
        wire.put(&label);
        wire.put_name(origin);
        wire.put_fields(Rtype::NSEC3, ttl, |wire| {
            wire.put(&nsec3::PARAM_RDATA);
            wire.put(&[entry.hash.len() as u8]);
            wire.put(entry.leaf.link());
        });
        self.reply.count(Section::Authority);

        let Some(signatures) = entry.leaf.nsec3_signature() else { return };
        let (validity, labels) = (signatures.validity(), label_count(origin) + 1);
        self.has_expired |= validity.has_expired_by(self.now_s);
        for (key, bytes) in signatures.each(self.zone.cluster_key) {
            let wire = &mut self.reply.wire;
            if !wire.put_pointer(owner_offset) {
                wire.put(&label);
                wire.put_name(origin);
            }
            let header = validity.rrsig_header(Rtype::NSEC3, labels, ttl, key);
            self.put_rrsig_fields(Section::Authority, ttl, &header, bytes);
        }
    }
}
