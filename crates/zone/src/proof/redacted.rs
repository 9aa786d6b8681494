//! What a proof shows of a leaf in a salted zone: the parts that its answer reads, and hashes in
//! place of all others.
//!
//! Rule: no answer is made from a hidden part. The answering code [asks](crate::answer::Leaves::has)
//! before it reads one, and a proof that lacks it is refused.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::BufMut;
use domain::base::Rtype;

use crate::Leaf;
use crate::leaf::hash::{self, Outline};
use crate::leaf::hosts::{Hosts, Shown, Told};
use crate::leaf::{FLAG_LARGE, Part, Salt, providers};
use crate::trie::{Hash, Key};

/// No leaf has these flags.
const FORM: u8 = 0x80;
/// The bulk of a hidden SOA: its length, and the root for both its names.
const BLANK_SOA: [u8; 4] = [0, 22, 0, 0];

/// It follows [`FORM`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Redacted {
    nsec3: Vec<u8>,
    rest: Rest,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Rest {
    /// The hash of the outline.
    Hidden(Hash),
    /// The outline, the type and bulk of some of its RRsets in their order, and a part of its hosts.
    Outlined(Vec<u8>, Vec<(u16, Vec<u8>)>, Vec<Shown>),
}

/// The parts of a leaf that a proof has shown.
pub(super) struct Known {
    /// None if the proof has only the NSEC3 record.
    pub outline: Option<Vec<u8>>,
    pub rounded_bytes: usize,
    hidden_types: Vec<Rtype>,
    hosts: Told,
}

impl Redacted {
    /// The encoding that shows the NSEC3 record of the leaf `value`, and its `parts`. A large leaf's hash
    /// spares the hashing of all its glue.
    pub fn encode(
        salt: &Salt,
        (key, large): (&Key, Option<Hash>),
        value: &[u8],
        parts: &[Part<&[u8]>],
    ) -> Vec<u8> {
        let (leaf, mut hosts) = (Leaf::new(value), vec![Shown::Empty]);
        let make = || hash::private(salt, key, &leaf);
        let private = large.map_or_else(make, |hash| providers::private_hash(&leaf, hash, make));
        let outline = hash::outline(&leaf, private, |provable| {
            let all = Hosts::of(salt, &[(key, provable)]);
            let root;
            (hosts, root) = all.show(parts.iter().filter_map(Part::host));
            root
        });
        let rest = if parts.is_empty() {
            Rest::Hidden(hash::of_outline(&outline))
        } else {
            let rrsets = leaf.rrsets().filter(|it| parts.contains(&Part::Rrset(it.rtype)));
            let rrsets = rrsets.map(|it| (it.rtype.to_int(), it.split().0.to_vec()));
            Rest::Outlined(outline, rrsets.collect(), hosts)
        };
        let redacted = Redacted { nsec3: leaf.encoded_nsec3().to_vec(), rest };
        borsh::to_vec(&(FORM, redacted)).expect("a vector takes any input")
    }

    /// None if `value`, which may be any bytes, has another form.
    pub fn decode(value: &[u8]) -> Option<Redacted> {
        borsh::from_slice(value.strip_prefix(&[FORM])?).ok()
    }

    /// The hash of the whole leaf, if its NSEC3 record and its outline are genuine.
    pub fn leaf_hash(&self, key: &Key) -> Hash {
        let outline = match &self.rest {
            Rest::Hidden(hash) => *hash,
            Rest::Outlined(outline, ..) => hash::of_outline(outline),
        };
        hash::of_parts(key, &self.nsec3, &outline)
    }

    /// Once [that hash](Self::leaf_hash) has been checked: a leaf in which all that is hidden is
    /// blank. None if an RRset or some glue is not the outline's.
    pub(super) fn open(self) -> Option<(Vec<u8>, Known)> {
        let (hidden_types, hosts) = Default::default();
        let mut known = Known { outline: None, rounded_bytes: 0, hidden_types, hosts };
        let Rest::Outlined(bytes, rrsets, hosts) = self.rest else {
            return Some(([&[0; 10][..], &self.nsec3, &[0; 2]].concat(), known));
        };
        let outline = Outline::new(&bytes);
        let mut out = Vec::with_capacity(2 * bytes.len() + self.nsec3.len() + 128);
        // The glue that a large leaf has for others is in no proof, so nothing is left to cut off.
        out.extend([outline.flags & !FLAG_LARGE, 0, 0, 0, 0]);
        out.put_u32(outline.children);
        out.put_u8(outline.name.len() as u8);
        out.put_slice(outline.name);
        out.put_slice(&self.nsec3);
        out.put_u16(outline.rrsets.len() as u16);
        let mut shown = rrsets.iter().peekable();
        for rrset in &outline.rrsets {
            let same = shown.next_if(|(rtype, bulk)| {
                *rtype == rrset.rtype.to_int() && hash::of_rrset(bulk) == *rrset.hash
            });
            let bulk = same.map(|(_, bulk)| &bulk[..]).unwrap_or_else(|| {
                known.hidden_types.push(rrset.rtype);
                if rrset.rtype == Rtype::SOA { &BLANK_SOA } else { &[] }
            });
            out.put_u16(rrset.rtype.to_int());
            out.put_u32(rrset.ttl);
            out.put_slice(rrset.signature.as_ref().map_or(&[0], |it| it.encoded()));
            out.put_u32((bulk.len() + rrset.numbers.len()) as u32);
            out.put_slice(bulk);
            out.put_slice(rrset.numbers);
        }
        known.hosts = Told::check(&hosts, &outline.hosts).filter(|_| shown.next().is_none())?;
        out.put_slice(&known.hosts.glue);
        Some((out, Known { rounded_bytes: outline.rounded_bytes, outline: Some(bytes), ..known }))
    }
}

impl Known {
    pub fn has(&self, part: Part<&[u8]>) -> bool {
        self.outline.is_some()
            && match part {
                Part::Name => true,
                Part::Rrset(rtype) => !self.hidden_types.contains(&rtype),
                Part::Glue(host) => self.hosts.covers(host),
            }
    }
}

/// What a digest covers of a leaf: all that its `parts` tell of its [records](crate::Fact::Records).
/// It is the same for the whole leaf and for any that a proof of those parts is opened to.
pub(super) fn records_in(value: &[u8], parts: &[Part<&[u8]>]) -> Vec<u8> {
    let (leaf, mut out) = (Leaf::new(value), Vec::with_capacity(256));
    out.extend([leaf.flags() & !FLAG_LARGE, leaf.name().len() as u8]);
    out.put_slice(leaf.name());
    out.put_u16(leaf.rrset_count());
    for rrset in leaf.rrsets() {
        let (bulk, numbers) = rrset.split();
        let bulk = if parts.contains(&Part::Rrset(rrset.rtype)) { bulk } else { &[] };
        out.put_u16(rrset.rtype.to_int());
        out.put_u32(rrset.ttl);
        out.put_u32(bulk.len() as u32);
        out.put_slice(bulk);
        out.put_slice(numbers.get(size_of::<u32>()..).unwrap_or_default());
    }
    for host in parts.iter().filter_map(Part::host) {
        leaf.glue().filter(|it| it.name == host).for_each(|it| out.put_slice(it.encoded));
    }
    out
}
