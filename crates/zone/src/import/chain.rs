//! Finds out from an earlier signer's records whether a part of the file is missing.
//!
//! Each NSEC or NSEC3 record promises the next one, and an RRset of each type in its bitmap. Each
//! such RRset that is authoritative promises a signature. No signature is verified, and the order
//! of the records does not matter. See `journal/bug-374-cut-files.md` for what this cannot show.

use std::collections::{BTreeMap, BTreeSet};

use domain::base::iana::Rtype;
use domain::base::name::ToName;
use domain::base::scan::Scan;
use domain::dep::octseq::Parser;
use domain::rdata::{Nsec, Nsec3};
use domain::utils::base32;
use rayon::prelude::*;
use sha1::{Digest, Sha1};

use super::notes::{lacks_glue, servers};
use super::scan::Tokens;
use super::{Fault, Reason, rdata};
use crate::frame::Incomplete;
use crate::names::{labels, suffixes};
use crate::{Draft, Leaf, nsec3};

/// A zone has two chains while its signer changes parameters.
const MAX_CHAINS: usize = 4;
/// RFC 5155 section 10.3.
const MAX_ITERATIONS: u16 = 2_500;
/// Where an RRSIG's key tag and its signature stand among its fields.
const KEY_TAG_FIELD: usize = 6;
const SIGNATURE_FIELD: usize = 8;

/// Six bytes of a name's hash, and a type. A collision can only hide a gap, and in a zone of 20
/// million names does so for one gap in 14 million.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RrsetId(u64);

impl RrsetId {
    fn new(hash: &[u8], rtype: Rtype) -> Self {
        let name = hash.iter().take(6).fold(0, |bits, byte| bits << 8 | u64::from(*byte));
        Self(name << 16 | u64::from(rtype.to_int()))
    }

    fn rtype(self) -> Rtype {
        Rtype::from_int(self.0 as u16)
    }
}

/// How a chain hashes names (RFC 5155 section 5). The default also serves for NSEC.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Hashing {
    salt: Vec<u8>,
    iterations: u16,
}

impl Hashing {
    fn hash(&self, name: &[u8]) -> [u8; 20] {
        let once = |data: &[u8]| Sha1::new_with_prefix(data).chain_update(&self.salt).finalize();
        (0..self.iterations).fold(once(name), |hash, _| once(&hash)).into()
    }
}

/// What the records that the import drops say about the others.
#[derive(Default)]
pub(super) struct Chain {
    /// Each with the first line that has it.
    hashings: BTreeMap<Hashing, u64>,
    /// The NSEC and NSEC3 records, by the names that they speak of.
    links: Vec<RrsetId>,
    /// The same by their own names, with their lines.
    link_owners: Vec<(RrsetId, u64)>,
    /// With the line that promises each.
    promised: Vec<(RrsetId, u64)>,
    signed: Vec<RrsetId>,
    /// The keys and the like, which are in bitmaps and not in the imported zone.
    others: BTreeSet<(Vec<u8>, Rtype)>,
    /// By key tag, how long its last signature was in Base64.
    signature_lengths: BTreeMap<u16, usize>,
    /// The key tag, the length and the line of each key's first signature.
    first_signatures: Vec<(u16, usize, u64)>,
    /// The line of the last signature that was as long as the one before by the same key.
    pub whole_signature_line: u64,
    unreadable: Option<Fault>,
    /// How many links list the type RRSIG.
    links_of_signed_names: usize,
    pub has_opt_out: bool,
    has_kept_records: bool,
    /// Whether a record that is kept stands after a link. If not, a cut takes the chain first.
    pub is_among_records: bool,
}

impl Chain {
    /// Takes note of a record that is dropped. Its `name` is in wire form and lower case.
    pub fn take(&mut self, name: &[u8], rtype: Rtype, data: &mut Tokens, line: u64) {
        let taken = match rtype {
            Rtype::RRSIG => self.take_signature(name, data, line),
            Rtype::NSEC | Rtype::NSEC3 => self.take_link(name, rtype, data, line),
            _ => {
                self.others.insert((name.into(), rtype));
                Ok(())
            }
        };
        if let Err(why) = taken {
            self.unreadable.get_or_insert(gap(why.to_string(), line));
        }
    }

    pub fn take_kept_record(&mut self) {
        self.has_kept_records = true;
        self.is_among_records |= !self.links.is_empty();
    }

    /// Adds that of the file's next piece.
    pub fn append(&mut self, later: Self) {
        self.is_among_records |=
            later.is_among_records || later.has_kept_records && !self.links.is_empty();
        let first = later.first_signatures.iter();
        let whole =
            first.filter(|(tag, length, _)| self.signature_lengths.get(tag) == Some(length));
        let latest = self.whole_signature_line.max(later.whole_signature_line);
        self.whole_signature_line = whole.map(|(.., line)| *line).fold(latest, u64::max);
        self.signature_lengths.extend(later.signature_lengths);
        later.unreadable.into_iter().for_each(|it| it.keep_if_first(&mut self.unreadable));
        let mut hashings = Vec::from_iter(later.hashings);
        hashings.sort_by_key(|(_, line)| *line);
        for (hashing, line) in hashings {
            if let Err(why) = self.take_hashing(hashing, line) {
                gap(why.to_string(), line).keep_if_first(&mut self.unreadable);
            }
        }
        self.links.extend(later.links);
        self.link_owners.extend(later.link_owners);
        self.promised.extend(later.promised);
        self.signed.extend(later.signed);
        self.others.extend(later.others);
        self.links_of_signed_names += later.links_of_signed_names;
        self.has_opt_out |= later.has_opt_out;
    }

    /// Whether the record on `line` is a part of a signature or a link, which may be the first.
    pub fn breaks_off_on(&self, line: u64) -> bool {
        self.unreadable.as_ref().is_some_and(|fault| fault.line == line)
    }

    /// Whether the last signature is that of an NSEC3 record.
    pub fn ends_with_nsec3(&self) -> bool {
        self.signed.last().is_some_and(|it| it.rtype() == Rtype::NSEC3)
    }

    fn take_signature(&mut self, name: &[u8], data: &mut Tokens, line: u64) -> Result<(), Reason> {
        let covered = if data.is_generic() {
            let mut wire = Vec::new();
            rdata::read(Rtype::RRSIG, data, &mut wire)?;
            Rtype::from_int(u16::from_be_bytes([wire[0], wire[1]]))
        } else {
            let covered = Rtype::scan(data)?;
            (1..KEY_TAG_FIELD).try_for_each(|_| data.take().map(drop))?;
            let key_tag = u16::scan(data)?;
            let rest = std::iter::from_fn(|| data.take().ok());
            let length =
                rest.skip(SIGNATURE_FIELD - KEY_TAG_FIELD - 1).map(|it| it.text.len()).sum();
            match self.signature_lengths.insert(key_tag, length) {
                None => self.first_signatures.push((key_tag, length, line)),
                Some(before) if before == length => self.whole_signature_line = line,
                Some(_) => {}
            }
            covered
        };
        self.signed.push(RrsetId::new(&nsec3::hash(name), covered));
        Ok(())
    }

    fn take_link(
        &mut self,
        name: &[u8],
        rtype: Rtype,
        data: &mut Tokens,
        line: u64,
    ) -> Result<(), Reason> {
        let invalid = || Reason::Syntax(format!("bad {rtype} record"));
        let (mut wire, name_hash) = (Vec::with_capacity(64), nsec3::hash(name));
        rdata::read(rtype, data, &mut wire)?;
        let parser = &mut Parser::from_ref(&wire[..]);
        let mut link = |own: &[u8], next: &[u8], types: &mut dyn Iterator<Item = Rtype>| {
            let types =
                types.inspect(|it| self.links_of_signed_names += usize::from(*it == Rtype::RRSIG));
            let types = types.filter(|it| ![Rtype::RRSIG, Rtype::NSEC].contains(it));
            let promised = types.map(|it| RrsetId::new(own, it)).chain([RrsetId::new(next, rtype)]);
            self.promised.extend(promised.map(|id| (id, line)));
            self.links.push(RrsetId::new(own, rtype));
        };
        let hashing = if rtype == Rtype::NSEC {
            let record = Nsec::parse(parser).map_err(|_| invalid())?;
            let next = record.next_name().to_vec().as_slice().to_ascii_lowercase();
            link(&name_hash, &nsec3::hash(&next), &mut record.types().iter());
            Hashing::default()
        } else {
            let record = Nsec3::parse(parser).map_err(|_| invalid())?;
            let label = labels(name).next().and_then(|label| str::from_utf8(&label[1..]).ok());
            let own: Vec<u8> =
                label.and_then(|it| base32::decode_hex(it).ok()).ok_or_else(invalid)?;
            link(&own, record.next_owner().as_slice(), &mut record.types().iter());
            self.has_opt_out |= record.opt_out();
            Hashing { salt: record.salt().as_slice().into(), iterations: record.iterations() }
        };
        self.link_owners.push((RrsetId::new(&name_hash, rtype), line));
        self.take_hashing(hashing, line)
    }

    fn take_hashing(&mut self, hashing: Hashing, line: u64) -> Result<(), Reason> {
        let has_room = self.hashings.len() < MAX_CHAINS || self.hashings.contains_key(&hashing);
        if hashing.iterations > MAX_ITERATIONS || !has_room {
            return Err(Reason::syntax("its NSEC3 records have too many iterations or salts"));
        }
        self.hashings.entry(hashing).or_insert(line);
        Ok(())
    }

    /// Keys do not make a file a signed one, since a signer's input has them too. Nor does one stray
    /// NSEC or NSEC3 record, or those that `grep -v RRSIG` leaves.
    pub fn is_signed(&self) -> bool {
        !self.signed.is_empty() || self.links_of_signed_names > 1
    }

    /// Judges a signed file, whose other records have made `zone`. `open_entry` is the line of
    /// its last record, if the file ends in that record with no line end. Tells whether RRsets were
    /// added after the signing.
    pub fn check(mut self, zone: &Draft, open_entry: Option<u64>) -> Result<bool, Fault> {
        if let Some(line) = open_entry.filter(|line| *line != self.whole_signature_line) {
            return Err(gap("it is signed, and has no newline after its last record".into(), line));
        }
        self.unreadable.take().map_or(Ok(()), Err)?;
        if self.links.is_empty() {
            return Err(gap("it has RRSIG records, and no NSEC or NSEC3 chain".into(), 1));
        }
        self.check_promises(zone)?;
        if self.signed.is_empty() { Ok(true) } else { self.check_signatures(zone) }
    }

    fn check_promises(&mut self, zone: &Draft) -> Result<(), Fault> {
        let mut present = std::mem::take(&mut self.links);
        self.promised.par_sort_unstable();
        // With opt-out, few of the zone's RRsets are.
        let is_promised = |id: &RrsetId| self.is_promised(*id);
        for hashing in self.hashings.keys() {
            present.extend(self.others.iter().map(|it| RrsetId::new(&hashing.hash(&it.0), it.1)));
            let parts = zone.read_in_parts(|leaves| {
                let ids = leaves.flat_map(|leaf| {
                    let (name, hash) = (leaf.name(), hashing.hash(leaf.name()));
                    let glue = leaf.glue().filter(move |it| it.name == name).map(|it| it.rtype);
                    types_in_file(leaf).chain(glue).map(move |it| RrsetId::new(&hash, it))
                });
                Vec::from_iter(ids.filter(is_promised))
            });
            present.extend(parts.into_iter().flatten());
        }
        present.par_sort_unstable();
        let Some((line, rtype)) = first_missing(&mut self.promised, &present) else {
            return Ok(());
        };
        let evidence = match rtype {
            Rtype::NSEC | Rtype::NSEC3 => format!("its {rtype} chain breaks off after this record"),
            _ => format!("this record of its chain lists the type {rtype}, which the name lacks"),
        };
        Err(gap(evidence, line))
    }

    fn check_signatures(&mut self, zone: &Draft) -> Result<bool, Fault> {
        self.signed.par_sort_unstable();
        if let Some((line, rtype)) = first_missing(&mut self.link_owners, &self.signed) {
            return Err(gap(format!("this {rtype} record has no RRSIG"), line));
        }
        let is_unsigned = |&(name, rtype): &(&[u8], Rtype)| {
            self.signed.binary_search(&RrsetId::new(&nsec3::hash(name), rtype)).is_err()
        };
        // The chain is whole, so no loss can explain an RRset that it does not list.
        let is_lost = |(name, rtype): &&(&[u8], Rtype)| {
            self.hashings.keys().any(|it| self.is_promised(RrsetId::new(&it.hash(name), *rtype)))
        };
        let judge = |unsigned: Vec<(&[u8], Rtype)>| match unsigned.iter().find(is_lost) {
            Some((name, rtype)) => {
                Err(gap(format!("the {rtype} records of {} have no RRSIG", super::shown(name)), 1))
            }
            None => Ok(!unsigned.is_empty()),
        };
        let mut parts = zone.read_in_parts(|leaves| {
            let due = leaves.flat_map(|leaf| {
                let is_signed = move |it: &Rtype| !leaf.is_delegation() || *it == Rtype::DS;
                types_in_file(leaf).filter(is_signed).map(move |rtype| (leaf.name(), rtype))
            });
            judge(due.filter(is_unsigned).collect())
        });
        let others = self.others.iter().map(|(name, rtype)| (&name[..], *rtype));
        parts.push(judge(others.filter(is_unsigned).collect()));
        parts.into_iter().try_fold(false, |has_additions, part| Ok(has_additions | part?))
    }

    /// `promised` is sorted.
    fn is_promised(&self, id: RrsetId) -> bool {
        self.promised.binary_search_by_key(&id, |it| it.0).is_ok()
    }
}

/// The apex's leaf also has an NSEC3PARAM that the import has added.
pub(super) fn types_in_file(leaf: Leaf<'_>) -> impl Iterator<Item = Rtype> {
    leaf.rrsets().map(|rrset| rrset.rtype).filter(|rtype| *rtype != Rtype::NSEC3PARAM)
}

/// The first line that wants something that is not in `present`, which is sorted.
fn first_missing(wanted: &mut [(RrsetId, u64)], present: &[RrsetId]) -> Option<(u64, Rtype)> {
    // Searches in rising order stay in the cache.
    wanted.par_sort_unstable();
    let missing = wanted.par_iter().filter(|(id, _)| present.binary_search(id).is_err());
    missing.map(|(id, line)| (*line, id.rtype())).min()
}

/// Glue is in no chain, and follows its delegation. So a file that ends within a delegation must
/// have an address for each name server there. `last_name` is the owner of its last record.
pub(super) fn check_last_glue(zone: &Draft, last_name: &[u8], line: u64) -> Result<(), Fault> {
    let last = suffixes(last_name).filter_map(|name| zone.leaf(name)).find(Leaf::is_delegation);
    let Some(last) = last else { return Ok(()) };
    let lame = zone.read_in_parts(|leaves| {
        leaves.flat_map(servers).find(|server| lacks_glue(&last, server)).map(super::shown)
    });
    lame.into_iter().flatten().next().map_or(Ok(()), |server| {
        Err(gap(format!("it ends where the glue for {server} is due"), line))
    })
}

fn gap(evidence: String, line: u64) -> Fault {
    Reason::from(Incomplete::Gap(evidence)).at(line)
}
