//! What an import has to tell: everything in which the zone differs from its file.

use std::collections::{BTreeMap, HashSet};
use std::fmt::{self, Display};

use domain::base::iana::Rtype;

use super::shown;
use crate::answer::is_within;
use crate::draft::is_address;
use crate::{Draft, Leaf, Name};

/// Something that whoever imports a zone should know.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Note {
    /// How many records of each type. TXT stands for an old seal.
    Dropped(BTreeMap<Rtype, u64>),
    NewKey,
    KeysWithoutSignatures,
    OptOut,
    ChangedExport,
    Duplicates(Lines),
    LoweredTtls(Lines),
    /// The first record of an export that any other file would be refused for.
    Unloadable {
        line: u64,
        why: String,
    },
    /// A record of an export that lies below a delegation.
    Hidden {
        cut: Name,
        line: u64,
        why: String,
    },
    /// The same for an address, which is kept as glue. A new import refuses it, but a genesis may have
    /// fixed the zone with it.
    HiddenAddress {
        cut: Name,
        host: Name,
    },
    /// A host of an export, with an address that the held name above it does not have.
    AddressInHeldName(String),
    /// A name of an export that level 7 has let stay inside a registered one.
    InsideAnother(Name),
    /// A delegation whose label is the NSEC3 hash of another name.
    Collision(String),
    MissingGlue {
        names: usize,
        first: String,
    },
    /// Delegations that have one of the zone's own name servers.
    OwnServers {
        names: usize,
        first: String,
    },
    OrphanGlue {
        names: usize,
        first: String,
    },
}

/// Some records of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lines {
    /// How many.
    pub count: u64,
    /// The line of the first.
    pub first: u64,
}

impl Lines {
    pub(super) fn add(lines: &mut Option<Self>, line: u64) {
        let Self { count, first } = lines.unwrap_or(Self { count: 0, first: line });
        *lines = Some(Self { count: count + 1, first: first.min(line) });
    }
}

impl Display for Lines {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}, the first on line {}", self.count, self.first)
    }
}

impl Display for Note {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Dropped(counts) => {
                let item = |(rtype, count): (&Rtype, &u64)| match *rtype {
                    Rtype::TXT => format!("{count} TXT at _seal"),
                    _ => format!("{count} {rtype}"),
                };
                let list = Vec::from_iter(counts.iter().map(item)).join(", ");
                write!(f, "dropped the earlier signer's records: {list}")
            }
            Self::NewKey => f.write_str(
                "warning: the zone is already signed, and the cluster will sign it with a new \
                 DNSKEY. The DS in the parent zone will not match that key: validating resolvers \
                 will reject the cluster's answers until the parent publishes the new DS",
            ),
            Self::KeysWithoutSignatures => f.write_str(
                "warning: the file has a signer's records but no RRSIG. If it once had signatures, \
                 it may be cut short: check the number of delegations",
            ),
            Self::OptOut => f.write_str(
                "warning: the file's NSEC3 chain uses opt-out, so it cannot show whether delegations \
                 without a DS are missing: check their number. The new chain has no opt-out",
            ),
            Self::ChangedExport => f.write_str(
                "warning: this export was appended to or stripped of its signatures, so its \
                 checksum does not cover all of it: check the number of delegations",
            ),
            Self::Unloadable { line, why } => {
                write!(f, "warning: line {line} of this export is kept, and should be corrected: {why}")
            }
            Self::Hidden { line, why, .. } => {
                write!(f, "warning: line {line} of this export is dropped: {why}")
            }
            Self::HiddenAddress { cut, host } => {
                write!(f, "warning: {cut} hid an address of {host}, which this export mixes with its glue")
            }
            Self::AddressInHeldName(host) => {
                write!(f, "warning: an address of {host} is dropped, since the held name lacks it")
            }
            Self::InsideAnother(name) => {
                write!(f, "warning: {name}. is dropped, since it lies inside a registered name")
            }
            Self::Collision(cut) => write!(
                f,
                "warning: the delegation {cut} spells the NSEC3 hash of another name, which it could \
                 make bogus. A cluster keeps it on hold"
            ),
            Self::Duplicates(lines) => write!(f, "dropped duplicate records: {lines}"),
            Self::LoweredTtls(lines) => {
                write!(f, "warning: records whose TTL was lowered to their RRset's lowest: {lines}")
            }
            Self::MissingGlue { names, first } => write!(
                f,
                "warning: name servers inside their own delegation that have no glue: {names}, \
                 such as {first}"
            ),
            Self::OwnServers { names, first } => write!(
                f,
                "warning: delegations to this zone's own name servers: {names}, such as {first} Septet \
                 serves one zone, so they will be lame wherever it takes over such a server's address"
            ),
            Self::OrphanGlue { names, first } => write!(
                f,
                "warning: name servers with addresses but no delegation above them (orphan glue): \
                 {names}, such as {first} They are kept, and signed as the zone's own data"
            ),
        }
    }
}

/// What follows from the records that were `dropped`.
pub(super) fn of_signing(dropped: BTreeMap<Rtype, u64>, has_opt_out: bool) -> Vec<Note> {
    let has = |rtype| dropped.contains_key(&rtype);
    let has_keys = has(Rtype::DNSKEY) || has(Rtype::NSEC3PARAM);
    let was_signed = dropped.keys().any(|rtype| ![Rtype::ZONEMD, Rtype::TXT].contains(rtype));
    let notes = [
        (!dropped.is_empty()).then(|| Note::Dropped(dropped.clone())),
        was_signed.then_some(Note::NewKey),
        (has_keys && !has(Rtype::RRSIG)).then_some(Note::KeysWithoutSignatures),
        has_opt_out.then_some(Note::OptOut),
    ];
    notes.into_iter().flatten().collect()
}

/// How many names were found, and the first of them.
#[derive(Default)]
struct Found(usize, Option<String>);

impl Found {
    fn add(&mut self, name: &[u8]) {
        self.0 += 1;
        self.1.get_or_insert_with(|| shown(name));
    }

    fn sum(parts: Vec<Self>) -> Option<(usize, String)> {
        Some((parts.iter().map(|it| it.0).sum(), parts.into_iter().find_map(|it| it.1)?))
    }
}

pub(super) fn of_lame_delegations(zone: &Draft) -> impl Iterator<Item = Note> {
    let own_servers = Vec::from_iter(servers(zone.apex()));
    let parts = zone.read_in_parts(|leaves| {
        let (mut glueless, mut to_own) = (Found::default(), Found::default());
        for cut in leaves.filter(Leaf::is_delegation) {
            let mut has_own = false;
            for server in servers(cut) {
                has_own |= own_servers.contains(&server);
                if lacks_glue(&cut, server) {
                    glueless.add(server);
                }
            }
            if has_own {
                to_own.add(cut.name());
            }
        }
        (glueless, to_own)
    });
    let (glueless, to_own) = parts.into_iter().unzip();
    let glueless = Found::sum(glueless).map(|(names, first)| Note::MissingGlue { names, first });
    glueless
        .into_iter()
        .chain(Found::sum(to_own).map(|(names, first)| Note::OwnServers { names, first }))
}

pub(super) fn servers(leaf: Leaf<'_>) -> impl Iterator<Item = &[u8]> {
    leaf.rrset(Rtype::NS).into_iter().flat_map(|rrset| rrset.rdatas())
}

/// Whether `server` lies within the delegation, which has no address for it.
pub(super) fn lacks_glue(delegation: &Leaf, server: &[u8]) -> bool {
    is_within(server, delegation.name()) && delegation.glue().all(|glue| glue.name != server)
}

/// Finds the names outside all delegations that have only addresses, and that serve a delegation
/// but not the apex.
pub(super) fn of_orphan_glue(zone: &Draft) -> Option<Note> {
    let apex = zone.apex();
    let hosts = zone.leaves_where(|leaf| {
        leaf.rrsets().next().is_some()
            && leaf.rrsets().all(|rrset| is_address(rrset.rtype))
            && servers(apex).all(|server| server != leaf.name())
    });
    let used = zone.used_servers(&HashSet::from_iter(hosts.iter().map(|it| Leaf::new(it).name())));
    Some(Note::OrphanGlue { names: used.len(), first: shown(used.first()?) })
}
