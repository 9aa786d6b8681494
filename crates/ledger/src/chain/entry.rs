//! One change of one name, as the chain keeps it.
//!
//! It has each RRset that differs, whole, as it was and as it became. Names and RDATA are in wire
//! form, and a record's name lacks the part that is the entry's.

use crate::update::Record;
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::Rtype;
use septet_zone::{
    Name, Owner,
    marks::{Holds, Marks},
};

/// Who made a change.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Author {
    /// By an update.
    Registrar(Owner),
    /// By the proposal whose id starts so.
    Operators([u8; 8]),
}

/// What happened to a delegation, or to a name of the registry's own.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// It had no records before.
    Created,
    /// It has other records.
    Changed,
    /// It has none any more.
    Deleted,
    /// It has another owner.
    MovedTo(Owner),
    /// The holds that it then had.
    Holds(Holds),
    /// Whether it then was locked.
    Locked(bool),
    /// Whether it then was reserved.
    Reserved(bool),
    /// An update or an order found it as it should be. This is noted, since older files may differ.
    Confirmed,
}

impl Change {
    pub(crate) fn between(existed: bool, exists: bool) -> Self {
        match (existed, exists) {
            (_, false) => Self::Deleted,
            (false, true) => Self::Created,
            (true, true) => Self::Changed,
        }
    }
}

/// One update can change a name's records, its owner and its holds.
pub type What = [Option<Change>; 3];

/// Some parts of a name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Parts(u8);

#[allow(missing_docs, reason = "the names say it all")]
impl Parts {
    pub const NONE: Self = Self(0);
    pub const NS: Self = Self(1);
    pub const DS: Self = Self(2);
    pub const GLUE: Self = Self(4);
    pub const OWNER: Self = Self(8);
    pub const HOLDS: Self = Self(16);
    pub const ALL: Self = Self(31);

    /// The part to which the records of this type belong.
    pub fn of(rtype: Rtype) -> Self {
        match rtype {
            Rtype::NS => Self::NS,
            Rtype::DS => Self::DS,
            _ => Self::GLUE,
        }
    }

    pub fn with(self, more: Self) -> Self {
        Self(self.0 | more.0)
    }

    pub fn has(self, part: Self) -> bool {
        self.0 & part.0 != 0
    }

    fn others(self) -> Self {
        Self(!self.0 & Self::ALL.0)
    }
}

/// The key's number has three bytes, and the fourth has the parts that were not asked for. So an entry
/// of level 9, whose number has all four, says that any part may have been.
const KEY_NUMBER_BITS: u32 = 24;

/// A name's owner, if it has one, and its marks.
pub type Status = (Option<Owner>, Marks);

/// An entry but for its author.
pub(crate) struct Note {
    pub name: Name,
    pub what: What,
    /// The holds afterwards, if they have changed.
    pub new_holds: Option<Holds>,
    /// See [`Entry::asked`].
    pub asked: Parts,
    bytes: Vec<u8>,
}

impl Note {
    /// Of a name that is as it was.
    pub fn confirmed(name: Name) -> Self {
        Self::new(name, [Some(Change::Confirmed), None, None], Default::default())
    }

    /// Takes the status and all records of `name`, before and after. They are sorted by [`Record::key`].
    pub fn new(name: Name, what: What, sides: [(Status, &[Record]); 2]) -> Self {
        let mut bytes = Vec::with_capacity(256);
        put_name(&mut bytes, name.as_slice());
        put(&mut bytes, &what);
        let [before, after] = sides;
        for ((status, these), (_, those)) in [(before, after), (after, before)] {
            let differing = || rrsets(these).filter(|rrset| !has_rrset(those, rrset)).flatten();
            put(&mut bytes, &(status, differing().count() as u32));
            for record in differing() {
                put_name(&mut bytes, &record.name[..record.name.len().saturating_sub(name.len())]);
                put(&mut bytes, &(record.rtype.to_int(), record.ttl, record.rdata.len() as u16));
                bytes.extend_from_slice(record.rdata);
            }
        }
        let [old, new] = sides.map(|((_, marks), _)| marks.holds);
        Self { name, what, new_holds: (old != new).then_some(new), asked: Parts::ALL, bytes }
    }

    /// What [`Entry::read`] reads.
    pub(super) fn into_entry(mut self, by: Author, key_number: u32) -> Vec<u8> {
        let unasked = u32::from(self.asked.others().0);
        put(&mut self.bytes, &(by, key_number | unasked << KEY_NUMBER_BITS));
        self.bytes
    }
}

fn rrsets<'a, 'b>(records: &'a [Record<'b>]) -> impl Iterator<Item = &'a [Record<'b>]> {
    records.chunk_by(|a, b| (a.rtype, a.name) == (b.rtype, b.name))
}

fn has_rrset(records: &[Record], rrset: &[Record]) -> bool {
    let start = records.partition_point(|it| (it.name, it.rtype) < (rrset[0].name, rrset[0].rtype));
    rrsets(&records[start..]).next() == Some(rrset)
}

fn put(bytes: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(bytes).expect("a vector takes any input");
}

fn put_name(bytes: &mut Vec<u8>, name: &[u8]) {
    put(bytes, &(name.len() as u16));
    bytes.extend_from_slice(name);
}

fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> Option<T> {
    T::deserialize(bytes).ok()
}

fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take::<u16>(bytes)?;
    bytes.split_off(..usize::from(length))
}

/// A name before or after a change. Both sides of one that is only [confirmed](Change::Confirmed) are empty.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Side {
    /// None if it is free, or is one of the registry's other names.
    pub owner: Option<Owner>,
    /// Its holds, lock and reservation.
    pub marks: Marks,
    /// Its RRsets and those of its glue, as far as the other side lacks them or has them otherwise.
    pub records: Vec<septet_zone::Record>,
}

/// One change of one name.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    /// A delegation, or a name of the registry's own.
    pub name: Name,
    /// Who made it.
    pub by: Author,
    /// How many keys a registrar had had before the one that signed the update.
    pub key_number: u32,
    /// What happened.
    pub what: What,
    /// The parts that the update has spoken of, whether it has changed them or found them as it asked.
    /// All of them where that is not noted: for an order, a creation, a confirmation, and at level 9.
    pub asked: Parts,
    /// The name as it was.
    pub before: Side,
    /// The name as it became.
    pub after: Side,
}

impl Entry {
    /// Takes one off the front of `bytes`.
    pub(super) fn read(bytes: &mut &[u8]) -> Option<Self> {
        let to_name = |wire: Vec<u8>| Name::from_octets(wire.into()).ok();
        let (name, what) = (to_name(take_bytes(bytes)?.into())?, take(bytes)?);
        let mut side = || {
            let ((owner, marks), count): (Status, u32) = take(bytes)?;
            let record = |_| {
                let name = to_name([take_bytes(bytes)?, name.as_slice()].concat())?;
                let (rtype, ttl) = take(bytes)?;
                let (rtype, rdata) = (Rtype::from_int(rtype), take_bytes(bytes)?.to_vec().into());
                Some(septet_zone::Record { name, rtype, ttl, rdata })
            };
            Some(Side { owner, marks, records: (0..count).map(record).collect::<Option<_>>()? })
        };
        let (mut before, after) = (side()?, side()?);
        let (by, last): (_, u32) = take(bytes)?;
        let (key_number, unasked) = (last % (1 << KEY_NUMBER_BITS), last >> KEY_NUMBER_BITS);
        let asked = Parts(unasked as u8).others();
        // Level 9 noted the records below a name that an order had freed, although they stayed.
        // No other order takes an owner away without a record of the name itself.
        let is_freed = matches!(by, Author::Operators(_)) && before.owner.is_some();
        if is_freed && after.owner.is_none() && before.records.iter().all(|it| it.name != name) {
            before.records.clear();
        }
        Some(Self { name, by, key_number, what, asked, before, after })
    }
}
