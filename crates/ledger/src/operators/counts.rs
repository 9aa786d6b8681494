//! Binds each order to the orders before it. A value alone would not do, since it can come back.
//!
//! Rule: the books count the orders that were carried out on each *subject*, and an order is refused
//! if a count of its subjects has changed since it was proposed. So no older order undoes a newer one.
//! No update changes a count, so no registrar can keep an order from its names by touching them.

use super::{Action, Office, Verb, records::Rrset};
use crate::{Site, books, census};
use borsh::BorshSerialize;
use domain::base::ToName;
use septet_zone::{
    Name,
    names::suffixes,
    trie::{Hash, Key},
};

/// What two orders must share for one to undo the other. Names are in wire form and in lower case.
/// The order of the variants is part of the replicated state.
#[derive(BorshSerialize)]
enum Subject<'a> {
    Freezes,
    RegistrarKey(&'a str),
    Suspension(&'a str),
    Role(&'a str),
    /// The quota and the brake of a registrar, or with none the default ones.
    Limits(Option<&'a str>),
    Owner(&'a [u8]),
    Holds(&'a [u8]),
    Lock(&'a [u8]),
    Reservation(&'a [u8]),
    Rrset(&'a [u8], u16),
    /// Its machine and its administrator. A card names both.
    Site(Site),
    Operator(&'a str),
    Delays,
    SerialPeriod,
    Serial,
    /// Any order about the zone's keys can undo any other.
    ZoneKeys,
    Redirections(Option<&'a str>),
}

impl Subject<'_> {
    fn key(&self) -> Key {
        books::name_key(books::ORDER_COUNTS, &books::encode(self))
    }
}

/// The places of an order's counts in the books.
#[derive(Default)]
struct Subjects {
    /// It is bound to these, and adds to them.
    changed: Vec<Key>,
    /// It is only bound to these.
    watched: Vec<Key>,
}

impl Subjects {
    /// A name that cannot be read has none. Such an order is refused for its form.
    fn of(action: &Action, origin: &Name) -> Self {
        let subject = match action {
            Action::Freeze => Subject::Freezes,
            Action::Thaw => {
                return Self { changed: Vec::new(), watched: vec![Subject::Freezes.key()] };
            }
            Action::AddRegistrar(it) | Action::ChangeKey(it) => Subject::RegistrarKey(&it.name),
            Action::Suspend { registrar } | Action::Reinstate { registrar } => {
                Subject::Suspension(registrar)
            }
            Action::SetRole { registrar, .. } => Subject::Role(registrar),
            Action::SetQuota { registrar, .. } | Action::SetBrake { registrar, .. } => {
                Subject::Limits(registrar.as_deref())
            }
            Action::LimitRedirections { registrar, .. } => {
                Subject::Redirections(registrar.as_deref())
            }
            Action::Move { delegation, to } => {
                let verb = Verb::Move { to: to.clone() };
                return Self::of_names(&verb, std::slice::from_ref(delegation), origin);
            }
            Action::Disown { name } => {
                return Self::of_names(&Verb::Disown, std::slice::from_ref(name), origin);
            }
            Action::ForNames { verb, names } => return Self::of_names(verb, names, origin),
            Action::SetRecords { name, rtype, .. } => {
                return Rrset::read(origin, name, rtype, 0, &[])
                    .map_or_else(|_| Self::default(), |it| Self::of_rrset(&it));
            }
            Action::ReplaceSite(card) => Subject::Site(card.id),
            Action::CancelReplacement { site } | Action::ChangeAdministrator { site, .. } => {
                Subject::Site(*site)
            }
            Action::ChangeOperator(it) => Subject::Operator(&it.name),
            Action::SetDelays(_) => Subject::Delays,
            Action::SetSerialPeriod { .. } => Subject::SerialPeriod,
            Action::RaiseSerial { .. } => Subject::Serial,
            Action::RollKey { .. } | Action::RetireKey { .. } | Action::SetForeignKeys { .. } => {
                Subject::ZoneKeys
            }
            // Rule: no wildcard here. `Action::needs_condition` says why these have no subject.
            Action::TakeDateBack { .. }
            | Action::RaiseLevel { .. }
            | Action::IfUnchanged { .. }
            | Action::Renew { .. }
            | Action::Refound { .. }
            | Action::RefoundAbove { .. } => return Self::default(),
        };
        Self { changed: vec![subject.key()], watched: Vec::new() }
    }

    fn of_names(verb: &Verb, names: &[String], origin: &Name) -> Self {
        let mut changed = Vec::new();
        for name in names.iter().take(Verb::MAX_NAMES).flat_map(|it| Verb::name(it, origin)) {
            let name = name.as_slice();
            let subjects: &[_] = match verb {
                Verb::Hold | Verb::Release | Verb::ReleaseOwn => &[Subject::Holds(name)],
                Verb::Lock | Verb::Unlock => &[Subject::Lock(name)],
                Verb::Reserve | Verb::Unreserve => &[Subject::Reservation(name)],
                Verb::Move { .. } => &[Subject::Owner(name)],
                // It ends the name's lock too.
                Verb::Disown => &[Subject::Owner(name), Subject::Lock(name)],
            };
            changed.extend(subjects.iter().map(Subject::key));
        }
        Self { changed, watched: Vec::new() }
    }

    /// New records would take back a name that has been set free, or one above it.
    fn of_rrset(rrset: &Rrset) -> Self {
        let name: Name = rrset.name.to_canonical_name();
        Self {
            changed: vec![Subject::Rrset(name.as_slice(), rrset.rtype.to_int()).key()],
            watched: suffixes(name.as_slice()).map(|it| Subject::Owner(it).key()).collect(),
        }
    }
}

impl Office<'_> {
    /// For an order that has been carried out.
    pub(super) fn count_order(&mut self, action: &Action) {
        for key in Subjects::of(action, self.zone.origin()).changed {
            census::add(self.books, key, 1);
        }
    }

    /// A digest of the counts that `action` is bound to.
    pub(super) fn counts(&self, action: &Action) -> Hash {
        let Subjects { changed, watched } = Subjects::of(action, self.zone.origin());
        // A thaw names the one freeze that it ends. If there is none now, that is the next.
        let to_come = *action == Action::Thaw && self.books.get(&books::FROZEN).is_none();
        let count = |key| self.books.get(key).map_or(0, books::decode::<u32>);
        let counts = changed.iter().chain(&watched).map(count);
        let counts = Vec::from_iter(counts.map(|it| u64::from(it) + u64::from(to_come)));
        crate::digest("septet 1 order counts", &counts)
    }
}
