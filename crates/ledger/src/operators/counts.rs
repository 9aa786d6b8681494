//! Binds each order to the orders before it. A value alone would not do, since it can come back.
//!
//! Rule: the books count the orders that were carried out on each *subject*, and an order is refused
//! if a count of its subjects has changed since it was proposed. So no older order undoes a newer one.
//! No update changes a count, so no registrar can keep an order from its names by touching them.

use super::{Action, Decision, Objection, Office, Proposal, Verb, records::Rrset};
use crate::{Site, books, census, legacy};
use borsh::BorshSerialize;
use domain::base::{ToName, iana::Rtype};
use septet_zone::{
    Name,
    names::suffixes,
    trie::{Hash, Key, Overlay},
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
    Thaws,
    /// The records at a name below the apex, and everything about the names below it.
    Inside(&'a [u8]),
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
    /// It only adds to these.
    touched: Vec<Key>,
}

impl Subjects {
    /// Those that `action` sets. A name that cannot be read has none. Such an order is refused for its form.
    fn own(action: &Action, origin: &Name) -> Self {
        let subject = match action {
            Action::Freeze => Subject::Freezes,
            Action::Thaw => {
                return Self { watched: vec![Subject::Freezes.key()], ..Self::default() };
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
        Self { changed: vec![subject.key()], ..Self::default() }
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
        Self { changed, ..Self::default() }
    }

    /// New records would take back a name that has been set free, or one above it.
    fn of_rrset(rrset: &Rrset) -> Self {
        let name: Name = rrset.name.to_canonical_name();
        Self {
            changed: vec![Subject::Rrset(name.as_slice(), rrset.rtype.to_int()).key()],
            watched: suffixes(name.as_slice()).map(|it| Subject::Owner(it).key()).collect(),
            ..Self::default()
        }
    }

    /// Adds what relates `action` to orders of other kinds, whose purpose it could defeat.
    fn relate(&mut self, action: &Action, origin: &Name) {
        match action {
            // No freeze undoes another, so one that is kept ready lasts until the next thaw.
            Action::Freeze => {
                self.touched.append(&mut self.changed);
                self.watched.push(Subject::Thaws.key());
            }
            Action::Thaw => self.changed.push(Subject::Thaws.key()),
            Action::Move { delegation, .. } => self.relate_name(delegation, false, origin),
            Action::Disown { name } => self.relate_name(name, true, origin),
            Action::ForNames { verb, names } => {
                for name in names.iter().take(Verb::MAX_NAMES) {
                    self.relate_name(name, *verb == Verb::Disown, origin);
                }
            }
            Action::SetRecords { name, rtype, data, .. } => {
                let Ok(rrset) = Rrset::read(origin, name, rtype, 0, &[]) else { return };
                let name: Name = rrset.name.to_canonical_name();
                let path = up_to_apex(&name, origin);
                self.touched.extend(path.iter().map(|it| Subject::Inside(it).key()));
                self.watched.extend(path.iter().map(|it| Subject::Lock(it).key()));
                if data.is_empty() {
                    self.watch_for_removal(&path, rrset.rtype == Rtype::NS);
                }
            }
            _ => {}
        }
    }

    fn relate_name(&mut self, name: &str, is_freed: bool, origin: &Name) {
        let Ok(name) = Verb::name(name, origin) else { return };
        let path = up_to_apex(&name, origin);
        self.touched.extend(path.iter().skip(1).map(|it| Subject::Inside(it).key()));
        if is_freed {
            self.watch_for_removal(&path, true);
        }
    }

    /// Rule: nothing is removed that a newer order has counted on. Those are the orders about the names
    /// on its `path`, and if a `whole` name goes, all about what is inside that.
    fn watch_for_removal(&mut self, path: &[&[u8]], whole: bool) {
        use Subject::*;
        let servers = |name| Rrset(name, Rtype::NS.to_int());
        let about = |&it| [Owner(it), Holds(it), Lock(it), Reservation(it), servers(it)];
        let inside = path.first().filter(|_| whole).map(|it| Inside(it));
        self.watched.extend(path.iter().flat_map(about).chain(inside).map(|it| it.key()));
    }
}

/// `name` and the names above it, without the apex.
fn up_to_apex<'a>(name: &'a Name, origin: &Name) -> Vec<&'a [u8]> {
    suffixes(name.as_slice()).take_while(|it| it.len() > origin.len()).collect()
}

/// How many freezes have been counted.
pub(crate) fn freezes(books: &Overlay) -> u32 {
    count(books, &Subject::Freezes.key())
}

/// A thaw under a date that has proved to be ahead counts as made now, which is the latest that it can be.
pub(crate) fn keep_thaw_in_the_past(books: &mut Overlay, progress: &crate::Progress) {
    let now_s = progress.latest_date_s();
    if books.get(&books::LAST_THAW).is_some_and(|it| books::decode::<u64>(it) > now_s) {
        books.put(books::LAST_THAW, Some(books::encode(&now_s)));
    }
}

fn count(books: &Overlay, key: &Key) -> u32 {
    books.get(key).map_or(0, books::decode)
}

impl Office<'_> {
    fn subjects(&self, action: &Action) -> Subjects {
        let mut subjects = Subjects::own(action, self.zone.origin());
        if !legacy::orders::relates_no_kinds(self.progress.level) {
            subjects.relate(action, self.zone.origin());
        }
        subjects
    }

    /// For an order that has been carried out.
    pub(super) fn count_order(&mut self, action: &Action) {
        let Subjects { changed, touched, .. } = self.subjects(action);
        for key in changed.into_iter().chain(touched) {
            census::add(self.books, key, 1);
        }
        if *action == Action::Thaw && !legacy::orders::relates_no_kinds(self.progress.level) {
            self.books.put(books::LAST_THAW, Some(books::encode(&self.progress.latest_date_s())));
        }
    }

    /// A digest of the counts that `action` is bound to.
    pub(super) fn counts(&self, action: &Action) -> Hash {
        let Subjects { changed, watched, .. } = self.subjects(action);
        let to_come = u64::from(legacy::orders::awaits_a_freeze(self, action));
        let counts = changed.iter().chain(&watched).map(|key| count(self.books, key));
        let counts = Vec::from_iter(counts.map(|it| u64::from(it) + to_come));
        crate::digest("septet 1 order counts", &counts)
    }

    /// A freeze that was proposed without the sites has no counts. It is taken to be as old as it can be.
    pub(super) fn check_age(&self, proposal: &Proposal) -> Decision {
        let thawed_s = self.books.get(&books::LAST_THAW).map(books::decode::<u64>);
        let may_be_older = thawed_s.is_some_and(|it| it >= proposal.earliest_s());
        Objection::MayUndoThaw.unless(proposal.action != Action::Freeze || !may_be_older)
    }
}
