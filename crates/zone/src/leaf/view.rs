//! Reading a leaf in place.

use domain::base::Rtype;

use super::{FLAG_DELEGATION, FLAG_LARGE, FLAG_SEAL, Owner, Signatures};
use crate::trie::Key;

/// The five numbers that end the data of an SOA.
pub(super) const SOA_NUMBERS_BYTES: usize = 20;

/// A view of an encoded leaf. Nothing here allocates.
#[derive(Clone, Copy, Debug)]
pub struct Leaf<'a> {
    value: &'a [u8],
    flags: u8,
    owner: Owner,
    children: u32,
    name: &'a [u8],
    link: &'a [u8],
    link_signature: Option<Signatures<&'a [u8]>>,
    rrset_count: u16,
    body: Cursor<'a>,
}

/// A view of one RRset of a leaf.
#[derive(Clone, Copy, Debug)]
pub struct RrsetView<'a> {
    /// The type of its records.
    pub rtype: Rtype,
    /// In seconds.
    pub ttl: u32,
    signature: Option<Signatures<&'a [u8]>>,
    /// Its type, TTL and signature, as encoded.
    head: &'a [u8],
    rdatas: Cursor<'a>,
}

/// A view of one address record at or below a zone cut.
#[derive(Clone, Copy, Debug)]
pub struct Glue<'a> {
    /// In wire form and lower case.
    pub name: &'a [u8],
    /// A or AAAA.
    pub rtype: Rtype,
    /// In seconds.
    pub ttl: u32,
    /// The address.
    pub rdata: &'a [u8],
    pub(crate) encoded: &'a [u8],
}

impl<'a> Leaf<'a> {
    /// Views a value of the zone's trie.
    #[inline(always)]
    pub fn new(value: &'a [u8]) -> Self {
        let mut cursor = Cursor(value);
        Leaf {
            value,
            flags: cursor.u8(),
            owner: Owner(cursor.u32()),
            children: cursor.u32(),
            name: cursor.name(),
            link: cursor.rdata(),
            link_signature: cursor.signature(),
            rrset_count: cursor.u16(),
            body: cursor,
        }
    }

    /// Views any bytes, if they follow the grammar to their end.
    #[inline]
    pub fn checked(value: &'a [u8]) -> Option<Self> {
        /// Reads a count of `WIDTH` bytes, and so many bytes.
        fn counted<'a, const WIDTH: usize>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
            let count = rest.split_off(..WIDTH)?.iter().fold(0, |n, it| n << 8 | usize::from(*it));
            rest.split_off(..count)
        }
        let rest = &mut { value };
        let _flags_owner_and_children = rest.split_off(..9)?;
        let _name = counted::<1>(rest)?;
        let _next = counted::<2>(rest)?.get(..size_of::<Key>())?;
        let _link_signature = Signatures::split_off(rest)?;
        for _ in 0..Cursor(rest.split_off(..2)?).u16() {
            let is_soa = Cursor(rest.split_off(..6)?).u16() == Rtype::SOA.to_int();
            let (_signature, mut rdatas) = (Signatures::split_off(rest)?, counted::<4>(rest)?);
            (!is_soa || rdatas.len() > SOA_NUMBERS_BYTES).then_some(())?;
            while !rdatas.is_empty() {
                counted::<2>(&mut rdatas)?;
            }
        }
        while !rest.is_empty() {
            let _glue = (counted::<1>(rest)?, rest.split_off(..6)?, counted::<2>(rest)?);
        }
        Some(Self::new(value))
    }

    /// The value that it views.
    pub(crate) fn bytes(&self) -> &'a [u8] {
        self.value
    }

    pub(crate) fn flags(&self) -> u8 {
        self.flags
    }

    pub(crate) fn rrset_count(&self) -> u16 {
        self.rrset_count
    }

    /// The link and its signature, as encoded.
    pub(crate) fn encoded_nsec3(&self) -> &'a [u8] {
        &self.value[10 + self.name.len()..self.value.len() - self.body.0.len() - size_of::<u16>()]
    }

    /// The name, in wire form and lower case.
    pub fn name(&self) -> &'a [u8] {
        self.name
    }

    /// Who may change it.
    pub fn owner(&self) -> Owner {
        self.owner
    }

    /// How many leaves have a name one label below this one.
    pub fn children(&self) -> u32 {
        self.children
    }

    /// Whether the name is a zone cut.
    pub fn is_delegation(&self) -> bool {
        self.flags & FLAG_DELEGATION != 0
    }

    /// Whether this is `_seal.<origin>`, whose TXT record is kept outside the trie until a rollover.
    pub fn is_seal(&self) -> bool {
        self.flags & FLAG_SEAL != 0
    }

    /// Whether `value` is a delegation that is too large for a proof to show it whole. The glue of
    /// its own name servers then stands before all other glue.
    pub(crate) fn is_large(value: &[u8]) -> bool {
        value.first().is_some_and(|flags| flags & FLAG_LARGE != 0)
    }

    /// The leaf `value`, without other delegations' glue if it is [large](Self::is_large).
    #[inline]
    pub(crate) fn provable_part(value: &[u8]) -> &[u8] {
        if Self::is_large(value) { Self::without_others_glue(value) } else { value }
    }

    fn without_others_glue(value: &[u8]) -> &[u8] {
        let leaf = Leaf::new(value);
        let mut servers = Vec::from_iter(leaf.rrset(Rtype::NS).iter().flat_map(|it| it.rdatas()));
        servers.sort_unstable();
        let mut rest = Cursor(leaf.encoded_glue());
        while !rest.0.is_empty() {
            let (start, host) = (value.len() - rest.0.len(), rest.glue().name);
            if servers.binary_search(&host).is_err() {
                return &value[..start];
            }
        }
        value
    }

    /// The next hash of the NSEC3 chain.
    pub fn next(&self) -> Key {
        *Cursor(self.link).array()
    }

    /// The end of the NSEC3 rdata: the next hash and the type bitmap.
    pub fn link(&self) -> &'a [u8] {
        self.link
    }

    /// The signature of the NSEC3 record.
    pub fn nsec3_signature(&self) -> Option<Signatures<&'a [u8]>> {
        self.link_signature
    }

    /// The RRsets at the name itself, in order of type.
    pub fn rrsets(&self) -> impl Iterator<Item = RrsetView<'a>> + use<'a> {
        let mut cursor = self.body;
        (0..self.rrset_count).map(move |_| cursor.rrset())
    }

    /// The RRset of one type.
    #[inline]
    pub fn rrset(&self, rtype: Rtype) -> Option<RrsetView<'a>> {
        self.rrsets().find(|rrset| rrset.rtype == rtype)
    }

    /// A delegation's addresses, in the order of [`Record`](super::Record) unless it is large.
    pub fn glue(&self) -> impl Iterator<Item = Glue<'a>> + use<'a> {
        Cursor(self.encoded_glue()).all_glue()
    }

    /// The size of its records. No signature counts, so it is the same before and after signing.
    pub(crate) fn records_bytes(&self) -> usize {
        let mut bytes = 0;
        self.for_each_rrset(|it| bytes += it.encoded_rdatas().len()).len() + bytes
    }

    /// Whether the leaf is there only for the names below it.
    pub fn is_empty_non_terminal(&self) -> bool {
        self.rrset_count == 0 && !self.is_seal()
    }

    /// Whether two states of a leaf differ at most in signatures, `children` and `next`.
    pub(crate) fn has_records_of(&self, other: &Leaf) -> bool {
        (self.flags, self.owner) == (other.flags, other.owner)
            && self.rrsets().map(|it| it.content()).eq(other.rrsets().map(|it| it.content()))
            && self.encoded_glue() == other.encoded_glue()
    }

    #[inline]
    pub(super) fn encoded_glue(&self) -> &'a [u8] {
        self.for_each_rrset(|_| {})
    }

    /// Gives the encoded glue, which follows them.
    #[inline(always)]
    pub(super) fn for_each_rrset(&self, mut visit: impl FnMut(RrsetView<'a>)) -> &'a [u8] {
        let mut cursor = self.body;
        for _ in 0..self.rrset_count {
            visit(cursor.rrset());
        }
        cursor.0
    }
}

impl<'a> RrsetView<'a> {
    /// Each record's rdata, in canonical order.
    pub fn rdatas(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut cursor = self.rdatas;
        std::iter::from_fn(move || (!cursor.0.is_empty()).then(|| cursor.rdata()))
    }

    /// None for the NS of a delegation, and in a zone that is not signed yet.
    pub fn signature(&self) -> Option<Signatures<&'a [u8]>> {
        self.signature
    }

    /// All but its signature, for comparing.
    pub(crate) fn content(&self) -> (Rtype, u32, &'a [u8]) {
        (self.rtype, self.ttl, self.encoded_rdatas())
    }

    pub(super) fn encoded_head(&self) -> &'a [u8] {
        self.head
    }

    pub(crate) fn encoded_rdatas(&self) -> &'a [u8] {
        self.rdatas.0
    }
}

/// What is left to read. Each method reads one production of the grammar in the parent module.
/// Answers are compiled in the server's crate, where without `inline` each field would be a call.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub fn take(&mut self, length: usize) -> &'a [u8] {
        self.0.split_off(..length).expect("our own encoder made this leaf")
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> &'a [u8; N] {
        self.take(N).try_into().expect("N bytes were taken")
    }

    #[inline]
    pub fn u8(&mut self) -> u8 {
        self.take(1)[0]
    }

    #[inline]
    pub fn u16(&mut self) -> u16 {
        u16::from_be_bytes(*self.array())
    }

    #[inline]
    pub fn u32(&mut self) -> u32 {
        u32::from_be_bytes(*self.array())
    }

    #[inline]
    pub fn name(&mut self) -> &'a [u8] {
        let length = self.u8();
        self.take(length.into())
    }

    #[inline]
    fn rdata(&mut self) -> &'a [u8] {
        let length = self.u16();
        self.take(length.into())
    }

    #[inline]
    pub fn signature(&mut self) -> Option<Signatures<&'a [u8]>> {
        Signatures::split_off(&mut self.0).expect("our own encoder made this leaf")
    }

    #[inline(always)]
    fn rrset(&mut self) -> RrsetView<'a> {
        let start = self.0;
        let (rtype, ttl, signature) = (Rtype::from_int(self.u16()), self.u32(), self.signature());
        let (head, length) = (&start[..start.len() - self.0.len()], self.u32());
        RrsetView { rtype, ttl, signature, head, rdatas: Cursor(self.take(length as usize)) }
    }

    #[inline]
    pub fn all_glue(mut self) -> impl Iterator<Item = Glue<'a>> + use<'a> {
        std::iter::from_fn(move || (!self.0.is_empty()).then(|| self.glue()))
    }

    #[inline]
    fn glue(&mut self) -> Glue<'a> {
        let start = self.0;
        let (name, rtype, ttl) = (self.name(), Rtype::from_int(self.u16()), self.u32());
        let rdata = self.rdata();
        Glue { name, rtype, ttl, rdata, encoded: &start[..start.len() - self.0.len()] }
    }
}
