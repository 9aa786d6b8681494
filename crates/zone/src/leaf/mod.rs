//! A leaf is all that belongs to one name, as one value of the trie.
//!
//! [`Leaf`] reads it in place, for answers. [`Node`] is the same content decoded, for editing and
//! signing. Integers are big-endian, and names and rdata are in canonical wire form, so that an
//! answer is mostly copied:
//!
//! ```text
//! leaf      = flags:1 owner:4 children:4 name link signature count:2 rrset* glue*
//! name      = length:1 bytes
//! link      = length:2 next_hash:20 type_bitmap        the end of the NSEC3 rdata
//! signature = see `Signatures`
//! rrset     = type:2 ttl:4 signature length:4 rdata*
//! glue      = name type:2 ttl:4 rdata
//! rdata     = length:2 bytes
//! ```
//!
//! A leaf comes from [`Node::encode`] or from under a verified root, never straight from a
//! stranger. So reading one does not check it, and panics if it is cut short. Only
//! [`Leaf::checked`] takes any bytes.

pub(crate) mod edit;
pub(crate) mod encode;
pub(crate) mod hash;
pub(crate) mod hosts;
mod node;
pub(crate) mod pack;
pub(crate) mod providers;
mod salt;
mod signatures;
mod view;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use domain::base::Rtype;

pub use self::node::{Node, Rrset, Signer};
pub use self::salt::Salt;
pub use self::signatures::{MAX_SIGNING_KEYS, Signatures};
pub use self::view::{Glue, Leaf, RrsetView};
use crate::Name;

const FLAG_DELEGATION: u8 = 1;
const FLAG_SEAL: u8 = 2;
pub(crate) const FLAG_LARGE: u8 = 4;

/// Whose a name is: 0 for the registry, k for the k-th registrar.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Owner(pub u32);

impl Owner {
    /// The owner of every name that is not a registrar's delegation.
    pub const REGISTRY: Owner = Owner(0);
}

/// A part of a leaf that a proof shows only if its answer reads it. `H` is a name in wire form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part<H> {
    /// The name and flags, the type, TTL and signature of each RRset, and the numbers of an SOA.
    Name,
    /// The data of one RRset.
    Rrset(Rtype),
    /// The addresses of one host, or that it has none.
    Glue(H),
}

impl<H> Part<H> {
    pub(crate) fn map<'a, T>(&'a self, change: impl FnOnce(&'a H) -> T) -> Part<T> {
        match self {
            Part::Name => Part::Name,
            Part::Rrset(rtype) => Part::Rrset(*rtype),
            Part::Glue(host) => Part::Glue(change(host)),
        }
    }

    pub(crate) fn host(&self) -> Option<H>
    where
        H: Copy,
    {
        if let Part::Glue(host) = self { Some(*host) } else { None }
    }
}

/// One record of class IN.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    /// In lower case.
    pub name: Name,
    /// The record's type.
    pub rtype: Rtype,
    /// In seconds.
    pub ttl: u32,
    /// Uncompressed and canonical (RFC 4034 §6.2), and at most 65,535 bytes.
    pub rdata: Bytes,
}

/// A [`Record`] that borrows its name, in wire form, and its data.
#[derive(Clone, Copy, PartialEq)]
#[allow(missing_docs, reason = "the fields are those of a record")]
pub struct RecordView<'a> {
    pub name: &'a [u8],
    pub rtype: Rtype,
    pub ttl: u32,
    pub rdata: &'a [u8],
}

impl<'a> RecordView<'a> {
    /// Views sort by the bytes of their names: DNS's own order is slow for deep ones.
    #[inline]
    pub fn key(&self) -> (&'a [u8], Rtype, &'a [u8]) {
        (self.name, self.rtype, self.rdata)
    }
}

impl Record {
    /// It, borrowed.
    pub fn view(&self) -> RecordView<'_> {
        let Record { name, rtype, ttl, rdata } = self;
        RecordView { name: name.as_slice(), rtype: *rtype, ttl: *ttl, rdata }
    }
}

/// The Labels field of an RRSIG for this owner, given in wire form (RFC 4034 §3.1.3).
pub(crate) fn label_count(name: &[u8]) -> u8 {
    let (mut at, mut count) = (0, 0);
    while name[at] != 0 {
        at += usize::from(name[at]) + 1;
        count += 1;
    }
    count
}
