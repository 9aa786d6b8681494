//! A leaf decoded for editing, and the records and signed bytes that follow from it.

use bytes::{BufMut, Bytes};
use domain::base::Rtype;
use domain::base::iana::Class;

use super::encode::{self, Head};
use super::{Leaf, Owner, Record, RrsetView, Signatures, label_count};
use crate::key::{Validity, ZoneKey};
use crate::trie::Key;
use crate::{KeyId, Name, nsec3};

/// The content of a leaf. A node with no RRsets is an empty non-terminal, unless it is the seal's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    /// In lower case.
    pub name: Name,
    /// Who may change it.
    pub owner: Owner,
    /// How many leaves have a name one label below this one. It tells when an empty non-terminal
    /// must go.
    pub children: u32,
    /// This is `_seal.<origin>`: its bitmap has TXT, but until a rollover that record is kept outside the trie.
    pub is_seal: bool,
    /// In order of type. A delegation has only NS and DS here.
    pub rrsets: Vec<Rrset>,
    /// A delegation's A and AAAA records at or below its cut, in the order of [`Leaf::glue`].
    pub glue: Vec<Record>,
    /// The next hash of the NSEC3 chain.
    pub next: Key,
    /// The signature of the NSEC3 record.
    pub nsec3_signature: Option<Signatures>,
}

/// The records of one name and type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rrset {
    /// The type of its records.
    pub rtype: Rtype,
    /// In seconds.
    pub ttl: u32,
    /// Sorted, with no duplicates, and each as [`Record::rdata`].
    pub rdatas: Vec<Bytes>,
    /// None for the NS of a delegation, and until it is signed.
    pub signature: Option<Signatures>,
}

impl Node {
    /// An empty non-terminal that is not linked or signed yet.
    pub fn new(name: Name) -> Node {
        Node {
            name,
            owner: Owner::REGISTRY,
            children: 0,
            is_seal: false,
            rrsets: Vec::new(),
            glue: Vec::new(),
            next: [0; 20],
            nsec3_signature: None,
        }
    }

    /// Decodes a value of the zone's trie.
    pub fn decode(value: &[u8]) -> Node {
        // One copy, which all names and rdata then share.
        let value = Bytes::copy_from_slice(value);
        let leaf = Leaf::new(&value);
        let name = |wire| Name::from_octets(value.slice_ref(wire)).expect("a leaf holds names");
        let rrsets = leaf.rrsets().map(|rrset| Rrset {
            rtype: rrset.rtype,
            ttl: rrset.ttl,
            rdatas: rrset.rdatas().map(|rdata| value.slice_ref(rdata)).collect(),
            signature: rrset.signature().map(Signatures::owned),
        });
        let glue = leaf.glue().map(|glue| Record {
            name: name(glue.name),
            rtype: glue.rtype,
            ttl: glue.ttl,
            rdata: value.slice_ref(glue.rdata),
        });
        Node {
            name: name(leaf.name()),
            owner: leaf.owner(),
            children: leaf.children(),
            is_seal: leaf.is_seal(),
            rrsets: rrsets.collect(),
            glue: glue.collect(),
            next: leaf.next(),
            nsec3_signature: leaf.nsec3_signature().map(Signatures::owned),
        }
    }

    /// The value that the trie holds under [`Node::key`].
    pub fn encode(&self) -> Bytes {
        Bytes::copy_from_slice(&self.to_vec())
    }

    /// As [`Node::encode`], with room to spare.
    pub(crate) fn to_vec(&self) -> Vec<u8> {
        let Self { owner, children, is_seal, next, .. } = *self;
        let (name, nsec3_signature) = (self.name.as_slice(), self.nsec3_signature.as_ref());
        let rrsets = self.rrsets.iter().map(|set| {
            (set.rtype, set.ttl, set.signature.as_ref(), set.rdatas.iter().map(|it| &it[..]))
        });
        let head = Head { name, owner, children, is_seal, next, nsec3_signature };
        encode::leaf(head, rrsets, self.glue.iter().map(Record::view))
    }

    /// The name, type and data of each record, glue included.
    pub(crate) fn parts(&self) -> impl Iterator<Item = (&[u8], Rtype, &[u8])> + Clone {
        let own = self.rrsets.iter().flat_map(|set| set.rdatas.iter().map(|it| (set.rtype, it)));
        let own = own.map(|(rtype, rdata)| (self.name.as_slice(), rtype, &rdata[..]));
        own.chain(self.glue.iter().map(|it| (it.name.as_slice(), it.rtype, &it.rdata[..])))
    }

    /// The NSEC3 hash of the name.
    pub fn key(&self) -> Key {
        nsec3::hash(self.name.as_slice())
    }

    /// The RRset of one type.
    pub fn rrset(&self, rtype: Rtype) -> Option<&Rrset> {
        self.rrsets.iter().find(|rrset| rrset.rtype == rtype)
    }

    /// Whether the name is a zone cut.
    pub fn is_delegation(&self) -> bool {
        encode::is_delegation(self.types())
    }

    /// Whether the zone signs this name's RRset of that type (RFC 4035 §2.2).
    pub fn signs(&self, rtype: Rtype) -> bool {
        rtype != Rtype::NS || !self.is_delegation()
    }

    /// The owner of this name's NSEC3 record.
    ///
    /// # Panics
    /// If the origin leaves no room for a hash below it: it must not be longer than 222 bytes.
    pub fn nsec3_name(&self, origin: &Name) -> Name {
        let wire = [&nsec3::label(&self.key())[..], origin.as_slice()].concat();
        Name::from_octets(wire.into()).expect("the origin leaves room for a hash")
    }

    /// This name's NSEC3 record, with the TTL from [`nsec3::negative_ttl`].
    pub fn nsec3(&self, ttl: u32) -> Rrset {
        let link = encode::link(&self.next, self.types(), self.is_seal);
        let (rdata, signature) = (nsec3::rdata(&link), self.nsec3_signature);
        Rrset { rtype: Rtype::NSEC3, ttl, rdatas: vec![rdata.into()], signature }
    }

    fn types(&self) -> impl Iterator<Item = Rtype> + Clone {
        self.rrsets.iter().map(|rrset| rrset.rtype)
    }
}

/// What all RRSIGs of a zone have in common: the signer's name and the key.
#[derive(Clone, Debug)]
pub struct Signer {
    origin: Name,
    key: KeyId,
}

impl Signer {
    /// The signer of the zone at `origin`.
    pub fn new(origin: Name, key: &ZoneKey) -> Signer {
        Self::with(origin, key.public().id())
    }

    /// The same for any key of the zone.
    pub fn with(origin: Name, key: KeyId) -> Signer {
        Signer { origin, key }
    }

    /// The bytes that the signature of `rrset` at `name` covers (RFC 4034 §3.1.8.1).
    pub fn message(&self, name: &Name, rrset: &Rrset, validity: Validity) -> Vec<u8> {
        let rdatas = rrset.rdatas.iter().map(|rdata| &rdata[..]);
        self.message_of(name.as_slice(), (rrset.rtype, rrset.ttl), rdatas, validity)
    }

    /// As [`Self::message`], for an RRset inside a leaf.
    pub(crate) fn rrset_message(
        &self,
        name: &[u8],
        rrset: &RrsetView,
        validity: Validity,
    ) -> Vec<u8> {
        self.message_of(name, (rrset.rtype, rrset.ttl), rrset.rdatas(), validity)
    }

    /// As [`Self::message`], for the NSEC3 record of the leaf at `key`.
    pub(crate) fn nsec3_message(
        &self,
        key: &Key,
        ttl: u32,
        link: &[u8],
        validity: Validity,
    ) -> Vec<u8> {
        let (label, origin) = (nsec3::label(key), self.origin.as_slice());
        let labels = 1 + label_count(origin);
        let mut out = validity.rrsig_prefix(Rtype::NSEC3, labels, ttl, self.key, &self.origin);
        put_record(&mut out, [&label, origin], (Rtype::NSEC3, ttl), nsec3::rdata_parts(link));
        out
    }

    fn message_of<'a>(
        &self,
        name: &[u8],
        (rtype, ttl): (Rtype, u32),
        rdatas: impl IntoIterator<Item = &'a [u8]>,
        validity: Validity,
    ) -> Vec<u8> {
        let mut out = validity.rrsig_prefix(rtype, label_count(name), ttl, self.key, &self.origin);
        for rdata in rdatas {
            put_record(&mut out, [name], (rtype, ttl), [rdata]);
        }
        out
    }

    /// The rdata of each RRSIG of `rrset` at `name`. Its key must be the cluster key.
    pub fn rrsigs(&self, name: &Name, rrset: &Rrset) -> impl Iterator<Item = Bytes> {
        let (labels, Rrset { rtype, ttl, .. }) = (label_count(name.as_slice()), rrset);
        rrset.signature.iter().flat_map(move |signatures| {
            let validity = signatures.validity();
            signatures.each(self.key).map(move |(key, bytes)| {
                let mut out = validity.rrsig_prefix(*rtype, labels, *ttl, key, &self.origin);
                out.put_slice(bytes);
                out.into()
            })
        })
    }
}

/// Appends a record in canonical form, whose name and data may come in parts.
#[inline]
fn put_record<const PARTS: usize>(
    out: &mut Vec<u8>,
    name: [&[u8]; PARTS],
    (rtype, ttl): (Rtype, u32),
    rdata: [&[u8]; PARTS],
) {
    name.iter().for_each(|part| out.put_slice(part));
    out.put_u16(rtype.to_int());
    out.put_u16(Class::IN.to_int());
    out.put_u32(ttl);
    let length: usize = rdata.iter().map(|part| part.len()).sum();
    out.put_u16(length.try_into().expect("rdata has at most 65,535 bytes"));
    rdata.iter().for_each(|part| out.put_slice(part));
}
