//! Binds the orders that have no value to be bound to, such as `thaw`: one freeze looks like another.
//!
//! From level 8 on the books count such orders, by kind and subject. Each is bound to the counts of
//! those that it would undo.

use super::{Action, Office, Prior, Verb};
use crate::{Level, books, census, history, undelegated::Entry};
use septet_zone::{Name, trie::Key};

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

fn key(switch: u8, subject: &[u8]) -> Key {
    books::name_key(books::SWITCHES, &[&[switch], subject].concat())
}

impl Office<'_> {
    /// For an order that has been carried out.
    pub(super) fn count_switch(&mut self, action: &Action) {
        let Some((switch, subjects)) = Switch::of(action, self.zone.origin()) else { return };
        subjects.iter().for_each(|it| _ = census::add(self.books, key(switch as u8, it), 1));
    }

    /// Whether `action` is a thaw that finds no freeze. Below level 8 that makes no difference.
    pub(super) fn is_idle_thaw(&self, action: &Action) -> bool {
        self.progress.level >= Level::V8
            && *action == Action::Thaw
            && self.books.get(&books::FROZEN).is_none()
    }

    pub(super) fn prior_switches(&self, action: &Action) -> Option<Prior> {
        let (switch, subjects) = Switch::of(action, self.zone.origin())?;
        // This one also lifts the holds that updates have made.
        let lifts_all = matches!(action, Action::ForNames { verb: Verb::Release, .. });
        // A thaw that is proposed ahead of its freeze is meant for the next one.
        let to_come = u32::from(self.is_idle_thaw(action));
        let undone = Vec::from_iter(subjects.iter().map(|subject| {
            let holds = lifts_all.then(|| {
                (
                    Entry::read(self.books, subject).marks.holds,
                    history::last_change_of_holds(self.books, subject),
                )
            });
            let so_far = self.books.get(&key(switch.opposite(), subject));
            let count = so_far.map_or(0, books::decode::<u32>).saturating_add(to_come);
            ((count > 0).then(|| books::encode(&count).to_vec()), holds)
        }));
        let digest = crate::digest("septet 1 switches", &undone);
        Some(Prior::Records { ttl: None, count: 0, digest })
    }
}
