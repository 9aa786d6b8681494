//! Holds, locks and reservations, and how an owners file states them.
//!
//! They are no part of the served zone, so the ledger keeps them. In an owners file they follow a
//! name and its registrar, and so do all records of a held name, which the zone file lacks:
//!
//! ```text
//! ink.quill. acme locked held=registrar,operators | ink.quill. 3600 NS ns.example.
//! ```

use std::fmt::{self, Display};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use domain::base::iana::Rtype;

use crate::{Delegation, Name, Node, Owner, Record, Trie, import, rules, undelegated};

/// Stands for the registrar of a reserved name that has none.
pub const NO_OWNER: &str = "-";
/// Comes before each record of a held name.
pub const RECORD_SEPARATOR: char = '|';

/// Who has put a name on hold, from the lowest rank to the highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holder {
    /// The name's owner.
    Registrar,
    /// A back end.
    Backend,
    /// The registry's operators.
    Operators,
}

impl Holder {
    /// From the lowest rank up.
    pub const ALL: [Self; 3] = [Self::Registrar, Self::Backend, Self::Operators];

    /// What files and updates call it.
    pub fn as_str(self) -> &'static str {
        ["registrar", "backend", "operators"][self as usize]
    }
}

impl FromStr for Holder {
    type Err = String;

    fn from_str(word: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|holder| holder.as_str() == word);
        found.ok_or_else(|| "a hold is by `registrar`, `backend` or `operators`".into())
    }
}

/// A set of holders. A name is in the DNS only while it has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holds(u8);

impl Holds {
    /// The empty set.
    pub const NONE: Self = Self(0);

    /// Whether the name is on hold.
    pub fn any(self) -> bool {
        self != Self::NONE
    }

    /// Whether `holder` is among them.
    pub fn has(self, holder: Holder) -> bool {
        self.with(holder) == self
    }

    /// These and `holder`.
    pub fn with(self, holder: Holder) -> Self {
        Self(self.0 | 1 << holder as u8)
    }

    /// These but for `holder`.
    pub fn without(self, holder: Holder) -> Self {
        Self(self.0 & !(1 << holder as u8))
    }

    /// Whether any of them has a higher rank than `holder`.
    pub fn outrank(self, holder: Holder) -> bool {
        self.iter().any(|it| it > holder)
    }

    /// From the lowest rank up.
    pub fn iter(self) -> impl Iterator<Item = Holder> {
        Holder::ALL.into_iter().filter(move |holder| self.has(*holder))
    }
}

/// What restricts one name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Marks {
    /// Who keeps it out of the DNS.
    pub holds: Holds,
    /// No update changes it.
    pub is_locked: bool,
    /// No update creates it.
    pub is_reserved: bool,
}

impl Marks {
    /// Whether anything restricts the name.
    pub fn any(self) -> bool {
        self != Self::default()
    }

    /// Adds what one word of an owners file says. A plain `held` is the registrar's own hold.
    pub fn take_word(&mut self, word: &str) -> Result<(), String> {
        match (word, word.strip_prefix("held=")) {
            ("locked", _) => self.is_locked = true,
            ("reserved", _) => self.is_reserved = true,
            ("held", _) => self.holds = self.holds.with(Holder::Registrar),
            (_, Some(holders)) => {
                for holder in holders.split(',') {
                    self.holds = self.holds.with(holder.parse()?);
                }
            }
            _ => {
                return Err(format!(
                    "expected a name and a registrar, and then only `undelegated`, `locked`, \
                     `reserved` or `held=...`, but not `{}`",
                    word.escape_default()
                ));
            }
        }
        Ok(())
    }
}

/// Each word with a space before it.
impl Display for Marks {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(if self.is_locked { " locked" } else { "" })?;
        f.write_str(if self.is_reserved { " reserved" } else { "" })?;
        self.holds.iter().enumerate().try_for_each(|(index, holder)| {
            write!(f, "{}{}", if index == 0 { " held=" } else { "," }, holder.as_str())
        })
    }
}

/// A name that is held, locked or reserved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Marked {
    /// In lower case.
    pub name: Name,
    /// Some mark is set.
    pub marks: Marks,
    /// If it is held, its whole delegation, with the glue that is still served. Otherwise none.
    pub records: Vec<Record>,
}

impl Marked {
    /// Reads an entry that [`attach`] has made.
    pub fn decode(leaf: &[u8]) -> Self {
        let Delegation { owner: Owner(marks), records } = Delegation::decode(leaf);
        let [holds, locked, reserved, _] = marks.to_be_bytes();
        let marks = Marks { holds: Holds(holds), is_locked: locked > 0, is_reserved: reserved > 0 };
        Self { name: Node::decode(leaf).name, marks, records }
    }

    /// A leaf with the marks in the place of its owner.
    fn encode(&self) -> Bytes {
        let Marks { holds, is_locked, is_reserved } = self.marks;
        let owner = Owner(u32::from_be_bytes([holds.0, is_locked.into(), is_reserved.into(), 0]));
        Delegation { owner, records: self.records.clone() }.encode(&self.name)
    }
}

/// Hands `names` to the ledger, as [`undelegated::attach`] does.
pub fn attach(zone: &Trie, names: &[Marked]) -> Trie {
    undelegated::attach_others(zone, names.iter().map(Marked::encode))
}

/// Reads the records of the held name `cut`, from after the first [`RECORD_SEPARATOR`] of its line.
/// They must make a delegation, whose size is not judged here.
pub fn parse_records(origin: &Name, cut: &Name, text: &str) -> Result<Vec<Record>, String> {
    let records = text.split(RECORD_SEPARATOR).map(|text| parse_record(origin, cut, text.trim()));
    let records = records.collect::<Result<Vec<_>, _>>()?;
    if !records.iter().any(|record| record.rtype == Rtype::NS) {
        return Err("the records of a held name must include its NS records".into());
    }
    Ok(records)
}

fn parse_record(origin: &Name, cut: &Name, text: &str) -> Result<Record, String> {
    let fail = |why: &dyn Display| format!("`{}`: {why}", text.escape_default());
    let mut words = Vec::from_iter(text.split_whitespace());
    // The class may stand before or after the TTL (RFC 1035 §5.1).
    let is_class = |at: &usize| words.get(*at).is_some_and(|it| it.eq_ignore_ascii_case("IN"));
    if let Some(at) = (1..=2).find(is_class) {
        words.remove(at);
    }
    let [name, ttl, rtype, ref data @ ..] = words[..] else {
        return Err(fail(&"expected a record's name, TTL, type and data"));
    };
    let name = crate::names::parse(name).map_err(|why| fail(&why))?;
    let ttl = ttl.parse().map_err(|_| fail(&"expected a TTL in seconds"))?;
    let rtype = rtype.parse().map_err(|_| fail(&"expected a record type"))?;
    if !(name.ends_with(cut) && rules::fits_delegation(rtype, name == *cut)) {
        return Err(fail(&"a held name has only its own NS and DS records, and glue"));
    }
    import::typed_record(origin, &name, ttl, rtype, &data.join(" ")).map_err(|why| fail(&why))
}
