//! Holds and transfers in an update: TXT records at a delegation's name, which are never stored.
//!
//! Any RFC 2136 client can send those, and they overlap other updates of the name as any record does.

use super::{Refusal, records::Record};
use crate::{Level, books, chain::Recorder, legacy, registry::Role};
use domain::base::iana::Rtype;
use septet_zone::{Owner, marks::Holder, trie::Overlay, undelegated::KEYWORD};
use std::{
    cell::{OnceCell, RefCell},
    collections::HashMap,
    fmt,
};

/// Stands for the registry where a registrar is named.
pub const REGISTRY_AS_OWNER: &str = "@";

/// The text of such a record.
#[derive(Clone, Debug, PartialEq)]
pub enum Directive {
    /// `hold`, or `hold=HOLDER` for that one hold alone.
    Hold(Option<Holder>),
    /// `owner=REGISTRAR`.
    Owner(String),
    /// `undelegated`: the name has an owner and no NS records.
    Undelegated,
    /// `no-hold=HOLDER`, only as a prerequisite.
    NoHold(Holder),
    /// `free`, likewise: nobody owns the name.
    Free,
    /// `untouched-since=COUNT,NUMBER`, likewise: nothing has touched the name after the cluster's first
    /// so many changes, not even a deletion by the registrar of this number that found it free.
    UntouchedSince(u64, Owner),
}

impl Directive {
    fn parse(rdata: &[u8]) -> Option<Self> {
        let (_, text) = rdata.split_first().filter(|it| usize::from(*it.0) == it.1.len())?;
        let text = str::from_utf8(text).ok()?.to_ascii_lowercase();
        match text.split_once('=') {
            None if text == "hold" => Some(Self::Hold(None)),
            Some(("hold", holder)) => Some(Self::Hold(Some(holder.parse().ok()?))),
            Some(("owner", name)) => Some(Self::Owner(name.trim_end_matches('.').into())),
            Some(("no-hold", holder)) => Some(Self::NoHold(holder.parse().ok()?)),
            Some(("untouched-since", rest)) => {
                let (count, registrar) = rest.split_once(',')?;
                Some(Self::UntouchedSince(count.parse().ok()?, Owner(registrar.parse().ok()?)))
            }
            None if text == "free" => Some(Self::Free),
            None if text == KEYWORD => Some(Self::Undelegated),
            _ => None,
        }
    }
}

impl fmt::Display for Directive {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Hold(None) => f.write_str("hold"),
            Self::Hold(Some(holder)) => write!(f, "hold={}", holder.as_str()),
            Self::Owner(registrar) => write!(f, "owner={registrar}"),
            Self::NoHold(holder) => write!(f, "no-hold={}", holder.as_str()),
            Self::Free => f.write_str("free"),
            Self::UntouchedSince(count, Owner(registrar)) => {
                write!(f, "untouched-since={count},{registrar}")
            }
            Self::Undelegated => f.write_str(KEYWORD),
        }
    }
}

/// The owners' numbers by their names. The accounts are read when the first is asked for, so at most
/// once for a block.
#[derive(Default)]
pub(crate) struct Directory(OnceCell<HashMap<String, Owner>>);

impl Directory {
    pub(super) fn owner(&self, books: &Overlay, name: &str) -> Result<Owner, Refusal> {
        let read = || {
            let accounts = books::accounts(books.iter_from(&books::REGISTRARS));
            let all = accounts.map(|it| (it.registrar.name, it.owner));
            all.chain([(REGISTRY_AS_OWNER.into(), Owner::REGISTRY)]).collect()
        };
        self.0.get_or_init(read).get(name).copied().ok_or(Refusal::NoSuchRegistrar)
    }
}

/// Who has signed an update, and by which rules it is judged.
#[derive(Clone, Copy)]
pub(crate) struct Authority<'a> {
    pub owner: Owner,
    pub role: Role,
    pub level: Level,
    pub directory: &'a Directory,
    pub recorder: &'a Recorder,
    /// Gets each name that the recorder is asked about.
    pub asked: &'a RefCell<Vec<Vec<u8>>>,
}

impl Authority<'_> {
    /// The rank of its holds.
    pub(super) fn holder(&self) -> Holder {
        if self.role == Role::Backend { Holder::Backend } else { Holder::Registrar }
    }

    /// What `record` asks for, if it is a directive.
    pub(super) fn directive(&self, record: &Record) -> Option<Directive> {
        let directive = (record.rtype == Rtype::TXT).then(|| Directive::parse(record.rdata))?;
        directive.filter(|it| !legacy::updates::lacks(self.level, it))
    }
}
