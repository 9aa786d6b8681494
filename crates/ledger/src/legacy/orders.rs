//! How levels 6 to 9 executed orders.
//!
//! Level 9 bound them to fewer counts.
//! Level 8 carried orders out as today, and differs in their conditions. It bound most to a value, and
//! *switches* such as `lock` to the count of their opposites. Levels 6 and 7 also checked less.

use super::{bar::Bar, keys};
use crate::{
    Level, State, books, census,
    chain::Change,
    keys::Caches,
    operators::{
        Action, Decision, Mandate, Objection, Office, Prior, Proposal, Rrset, Verb, is_address,
    },
    undelegated,
    update::records_bytes,
};
use domain::base::{ToName, iana::Rtype};
use septet_zone::{
    Delegation, Name, Owner, Record, import, proof,
    rules::parts,
    trie::{Key, Overlay},
};

/// A nonce began so if the order lacked its condition on purpose.
const UNCONDITIONAL: &[u8] = b"ANY.";

/// Whether `level` lacked this kind of order, and so gave it no decision.
pub(crate) fn ignores(level: Level, action: &Action) -> bool {
    level
        < match action {
            Action::LimitRedirections { .. } => Level::V10,
            Action::RaiseSerial { .. } => Level::V8,
            Action::Disown { .. }
            | Action::IfUnchanged { .. }
            | Action::RollKey { .. }
            | Action::RetireKey { .. }
            | Action::SetForeignKeys { .. }
            | Action::ForNames { .. }
            | Action::SetRole { .. }
            | Action::SetBrake { .. }
            | Action::SetDelays(_)
            | Action::SetSerialPeriod { .. } => Level::V7,
            _ => Level::V6,
        }
}

/// The level that carries out a new order while old data bars the raise. Otherwise the raise comes first.
pub(crate) fn barred_level(state: &State) -> Option<Level> {
    (!state.nested_names().is_empty()).then_some(state.progress.level)
}

/// Whether an order was bound only to the subjects that it sets, and a freeze to nothing.
pub(crate) fn relates_no_kinds(level: Level) -> bool {
    level < Level::V10
}

/// Whether `action` is a thaw that is bound to the next freeze, since none is in force.
pub(crate) fn awaits_a_freeze(office: &Office, action: &Action) -> bool {
    office.progress.level < Level::V10 && office.is_idle_thaw(action)
}

/// Whether `books` from below level 10 show that there may have been a thaw. Levels 6 and 7 noted none.
pub(super) fn may_have_thawed(books: &Overlay) -> bool {
    crate::operators::freezes(books) > 0
        || books.get(&switch_key(Switch::Thaw as u8, b"")).is_some()
}

/// Whether a list had no word for a name that was already as ordered.
pub(crate) fn confirms_nothing(level: Level) -> bool {
    level < Level::V8
}

/// Whether a held or locked name could be served although others lay below it.
pub(crate) fn may_hide_names(level: Level) -> bool {
    level < Level::V8
}

/// Whether a name without records took none of its owner's quota.
pub(crate) fn has_free_empty_names(level: Level) -> bool {
    level < Level::V8
}

/// The decision on an order of an older release, in a block below level 9.
///
/// An order that meets a [`Bar`] is of a later release, and needs its counts as at level 9.
pub(crate) fn decide(office: &mut Office, mandate: &Mandate) -> Option<Decision> {
    match office.progress.level {
        level if Bar::read(level, |key| office.books.get(key)).is_some() => None,
        Level::V6 | Level::V7 => Some(office.act_below_8(mandate)),
        Level::V8 => Some(office.act_at_8(mandate)),
        _ => None,
    }
}

/// Carries out an order, if its level did that otherwise than [`Office::carry_out`].
pub(crate) fn carry_out(office: &mut Office, mandate: &Mandate) -> Option<Decision> {
    let level = office.progress.level;
    Some(match mandate.proposal.action.plain() {
        Action::RaiseLevel { level: new, .. } if level < Level::V9 => Objection::LevelReached
            .unless(new > office.next_level)
            .map(|()| *office.next_level = *new),
        Action::SetRecords { name, rtype, ttl, data } if level < Level::V8 => {
            let new = read_rrset(office.zone.origin(), name, rtype, *ttl, data);
            new.and_then(|new| office.set_records_below_8(new)).map(|(name, change)| {
                Caches::note_ttl(office.books, *ttl);
                office.note(
                    mandate,
                    crate::operators::notes::note_of(&name, change, Default::default()),
                );
            })
        }
        Action::RetireKey { tag, ds_ttl_s } if level < Level::V9 => {
            let now_ms = office.progress.clock.steady_ms;
            office.change_keys(|it| keys::retire(level, it, *tag, *ds_ttl_s, now_ms))
        }
        Action::SetForeignKeys { keys: texts, other_algorithm } if level < Level::V9 => {
            office.change_keys(|it| keys::set_foreign(level, it, texts, *other_algorithm))
        }
        Action::SetBrake { registrar, deletions, quota } if level < Level::V8 => {
            office.set_brake(registrar.as_deref(), deletions, quota)
        }
        _ => return None,
    })
}

/// The numbers are part of the replicated state.
#[derive(Clone, Copy)]
#[repr(u8)]
enum Switch {
    Freeze = 0,
    Thaw = 1,
    Suspend = 2,
    Reinstate = 3,
    Hold = 4,
    Release = 5,
    Lock = 6,
    Unlock = 7,
    Reserve = 8,
    Unreserve = 9,
    /// Any order about the zone's keys can undo any other.
    Keys = 10,
}

impl Switch {
    fn opposite(self) -> u8 {
        if let Self::Keys = self { self as u8 } else { self as u8 ^ 1 }
    }

    /// That of `action`, and its subjects.
    fn of(action: &Action, origin: &Name) -> Option<(Self, Vec<Vec<u8>>)> {
        let one = |switch, subject: &str| Some((switch, vec![subject.into()]));
        match action {
            Action::Freeze => one(Self::Freeze, ""),
            Action::Thaw => one(Self::Thaw, ""),
            Action::Suspend { registrar } => one(Self::Suspend, registrar),
            Action::Reinstate { registrar } => one(Self::Reinstate, registrar),
            Action::RollKey { .. } | Action::RetireKey { .. } | Action::SetForeignKeys { .. } => {
                one(Self::Keys, "")
            }
            Action::ForNames { verb, names } => {
                let switch = match verb {
                    Verb::Hold => Self::Hold,
                    Verb::Release | Verb::ReleaseOwn => Self::Release,
                    Verb::Lock => Self::Lock,
                    Verb::Unlock => Self::Unlock,
                    Verb::Reserve => Self::Reserve,
                    Verb::Unreserve => Self::Unreserve,
                    Verb::Move { .. } | Verb::Disown => return None,
                };
                let names =
                    names.iter().take(Verb::MAX_NAMES).flat_map(|it| Verb::name(it, origin));
                Some((switch, names.map(|name| name.as_slice().into()).collect()))
            }
            _ => None,
        }
    }
}

fn switch_key(switch: u8, subject: &[u8]) -> Key {
    books::name_key(books::SWITCHES, &[&[switch], subject].concat())
}

/// Level 8.
impl Office<'_> {
    fn act_at_8(&mut self, mandate: &Mandate) -> Decision {
        let action = &mandate.proposal.action;
        Objection::Changed.unless(!self.may_be_left_over(&mandate.proposal))?;
        action.check_form(self.zone.origin())?;
        if let Action::IfUnchanged { prior, order } = action
            && !self.is_idle_thaw(order)
        {
            Objection::Changed.unless(self.prior_at_8(order).as_ref() == Some(prior))?;
        }
        self.carry_out(mandate)?;
        if let Some((switch, subjects)) = Switch::of(action.plain(), self.zone.origin()) {
            for subject in subjects {
                census::add(self.books, switch_key(switch as u8, &subject), 1);
            }
        }
        Ok(())
    }

    /// Whether `proposal` may lack its condition only because a lower level had none for its kind.
    fn may_be_left_over(&self, proposal: &Proposal) -> bool {
        let until_s: Option<u64> = self.books.get(&books::LEFT_OVERS_UNTIL).map(books::decode);
        until_s.is_some_and(|it| u64::from(proposal.expires_s) <= it)
            && !proposal.nonce.starts_with(UNCONDITIONAL)
            && proposal.action != Action::Thaw
            && self.prior_at_8(&proposal.action).is_some()
    }

    fn is_idle_thaw(&self, action: &Action) -> bool {
        *action == Action::Thaw && self.books.get(&books::FROZEN).is_none()
    }

    /// A switch's digest went into a [`Prior::Records`], which older clients could decode.
    fn prior_at_8(&self, action: &Action) -> Option<Prior> {
        if *action == Action::Freeze {
            return None;
        }
        let Some((switch, subjects)) = Switch::of(action, self.zone.origin()) else {
            return self.value(action);
        };
        let lifts_all = matches!(action, Action::ForNames { verb: Verb::Release, .. });
        let to_come = u32::from(self.is_idle_thaw(action));
        let undone = Vec::from_iter(subjects.iter().map(|subject| {
            let holds = lifts_all.then(|| self.holds_of(subject));
            let so_far = self.books.get(&switch_key(switch.opposite(), subject));
            let count = so_far.map_or(0, books::decode::<u32>).saturating_add(to_come);
            ((count > 0).then(|| books::encode(&count).to_vec()), holds)
        }));
        let digest = crate::digest("septet 1 switches", &undone);
        Some(Prior::Records { ttl: None, count: 0, digest })
    }
}

/// Levels 6 and 7.
impl Office<'_> {
    fn act_below_8(&mut self, mandate: &Mandate) -> Decision {
        if let Action::IfUnchanged { prior, order } = &mandate.proposal.action {
            Objection::Changed.unless(self.prior_below_8(order).as_ref() == Some(prior))?;
        }
        self.carry_out(mandate)
    }

    fn prior_below_8(&self, action: &Action) -> Option<Prior> {
        match action {
            Action::Move { delegation: name, .. } | Action::Disown { name } => {
                self.owner_of(name).and(self.value(action))
            }
            Action::ForNames { verb: Verb::Release, .. } => None,
            _ => self.value(action),
        }
    }

    fn set_records_below_8(&mut self, mut new: Rrset) -> Result<(Name, Change), Objection> {
        let level = self.progress.level;
        Objection::Invalid.unless(!refuses_look_alike(level, &new, self.zone))?;
        if level == Level::V7 {
            new.name = new.name.to_canonical_name();
        }
        let (leaf, is_cut, old) = self.place_of(&new)?;
        let records = new.in_place_of(&old);
        Objection::TooManyRecords.unless(
            new.records.is_empty() || fits_below_level_8(is_cut, [&old, &records], level),
        )?;
        // At level 6 a delegation's glue had to go before its NS records.
        let is_glue_alone =
            is_cut && !records.is_empty() && records.iter().all(|it| it.rtype != Rtype::NS);
        Objection::BadShape.unless(level == Level::V7 || !is_glue_alone)?;
        self.check_shape(&new, (&leaf, is_cut), [&old, &records])?;
        let change = Change::between(!old.is_empty(), !records.is_empty());
        if level == Level::V7 {
            if !(old.is_empty() && records.is_empty()) {
                self.write_records(&new, (&leaf, is_cut), records)?;
            }
        } else if is_cut {
            let delegation =
                (!records.is_empty()).then_some(Delegation { owner: Owner::REGISTRY, records });
            undelegated::set_delegation(self.books, self.zone, &leaf, delegation);
        } else {
            self.zone.set_records(&leaf, records);
        }
        Ok((leaf, change))
    }
}

/// Below level 9 no order puts a record at or below a name that looks like an NSEC3 hash.
pub(crate) fn refuses_look_alike(level: Level, new: &Rrset, zone: &septet_zone::Draft) -> bool {
    let (name, origin) = (new.name.as_slice().to_ascii_lowercase(), zone.origin().as_slice());
    !new.records.is_empty() && super::updates::refuses_look_alike(level, &name, origin)
}

fn read_rrset(
    origin: &Name,
    name: &str,
    rtype: &str,
    ttl: u32,
    data: &[String],
) -> Result<Rrset, Objection> {
    let empty = Rrset::read(origin, name, rtype, ttl, &[])?;
    let read = |data: &String| import::record(origin, &empty.name, ttl, empty.rtype, data).ok();
    let records = data.iter().map(read).collect::<Option<_>>().ok_or(Objection::Invalid)?;
    Ok(Rrset { records, ..empty })
}

fn fits_below_level_8(is_cut: bool, [old, new]: [&[Record]; 2], level: Level) -> bool {
    const MAX_BYTES_AT_NAME: usize = 32 << 10;
    let fits = |records| {
        records_bytes(records) <= MAX_BYTES_AT_NAME
            && proof::check_size(is_cut, parts(records)).is_ok()
    };
    // An imported delegation may have more glue than fits. It can be changed, and gains none.
    let stays_large = || {
        let [before, after] = [old, new].map(|it| it.iter().filter(|it| is_address(it)).count());
        level >= Level::V7
            && is_cut
            && !fits(old)
            && after <= before
            && proof::check_large_delegation(parts(new)).is_ok()
    };
    fits(new) || stays_large()
}

/// Below level 9 the history has no records, so an order's name need not be fit to be looked up.
pub(crate) fn notes_no_records(level: Level) -> bool {
    level < Level::V9
}

/// Whether an order that freed a name noted the registry's records below it as deleted.
pub(crate) fn notes_unchanged_records(level: Level) -> bool {
    level < Level::V10
}

/// Below level 10 an order for a host of a name without NS records is noted under the host.
pub(crate) fn notes_lone_hosts(level: Level) -> bool {
    level < Level::V10
}
