//! Shares the cluster among registrars: who gets into a block, and who is sent away.
//!
//! Versions are signed in order, so whatever one registrar puts into a block delays everyone in
//! the blocks behind it. A registrar with much to do therefore waits in the pool, where it delays
//! nobody else.

use bytes::Bytes;
use std::collections::BTreeMap;

/// What one registrar may have in a block, for each millisecond since the block before.
const SHARE_PER_MS: usize = 4;
/// What a block carries while the signers are behind. No honest leader holds anything back from
/// a lighter block.
pub const LIGHT_BLOCK: usize = 64;
/// What may be ordered and not yet executed. That takes a fifth of a second, and more would only
/// move the queue from the pool, where newcomers can pass it, to the log, where they cannot.
const MAX_UNEXECUTED: usize = 1_280;
/// With this many updates waiting, only registrars below an equal share of them get another in.
const CROWDED: usize = 8_192;

/// How much a leader may put into its block, in units of [`weight`].
#[derive(Clone, Copy)]
pub struct Room {
    each: usize,
    all: usize,
}

impl Room {
    pub const NONE: Self = Self { each: 0, all: 0 };
    pub const LIGHT: Self = Self { each: LIGHT_BLOCK, all: LIGHT_BLOCK };

    pub fn after(parent_age_ms: u64) -> Self {
        let each = (parent_age_ms as usize).saturating_mul(SHARE_PER_MS).max(LIGHT_BLOCK);
        Self { each, all: usize::MAX }
    }

    /// What is left of it behind updates that are ordered and wait to be executed.
    pub fn behind<'a>(self, unexecuted: impl Iterator<Item = &'a Bytes>) -> Self {
        let left = MAX_UNEXECUTED.saturating_sub(unexecuted.map(weight).sum());
        Self { all: self.all.min(left.max(LIGHT_BLOCK)), ..self }
    }

    /// Takes from each registrar in turn. `waiting` is in order of arrival, and each registrar's
    /// updates stay in that order.
    pub fn deal<'a>(self, waiting: impl Iterator<Item = (u32, &'a Bytes)>) -> Vec<&'a Bytes> {
        let (mut weights, mut chosen) = (BTreeMap::new(), Vec::new());
        for (owner, update) in waiting {
            let ahead: &mut usize = weights.entry(owner).or_default();
            if *ahead < self.each {
                chosen.push((*ahead, update));
                *ahead += weight(update);
            }
        }
        chosen.sort_by_key(|(ahead, _)| *ahead);
        let mut total = 0;
        let fits = |update: &&Bytes| {
            let has_room = total < self.all;
            total += weight(update);
            has_room
        };
        chosen.into_iter().map(|(_, update)| update).take_while(fits).collect()
    }
}

/// An update of one name weighs 1. One of many weighs about as much as that many.
pub fn weight(update: &Bytes) -> usize {
    1 + update.len().saturating_sub(384) / 96
}

/// How many updates each registrar has waiting.
#[derive(Default)]
pub struct Crowd {
    by_owner: BTreeMap<u32, usize>,
    all: usize,
}

impl Crowd {
    pub fn admits(&self, owner: u32) -> bool {
        self.admits_below(CROWDED, owner)
    }

    /// For an update that a peer has admitted. Were it turned away, each replica would come to
    /// hold a crowd of its own, which only its own turns as leader drain.
    pub fn admits_from_peer(&self, owner: u32) -> bool {
        self.admits_below(CROWDED * 3 / 2, owner)
    }

    fn admits_below(&self, limit: usize, owner: u32) -> bool {
        let is_modest = |waiting: &usize| *waiting < limit / self.by_owner.len();
        self.all < limit || self.by_owner.get(&owner).is_none_or(is_modest)
    }

    pub fn enter(&mut self, owner: u32) {
        *self.by_owner.entry(owner).or_default() += 1;
        self.all += 1;
    }

    pub fn leave(&mut self, owner: u32) {
        self.all -= 1;
        let waiting = self.by_owner.entry(owner).or_insert(1);
        *waiting -= 1;
        if *waiting == 0 {
            self.by_owner.remove(&owner);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latecomer_is_not_behind_another_registrars_backlog() {
        let updates: Vec<Bytes> = (0..1001u16).map(|k| k.to_be_bytes().to_vec().into()).collect();
        let waiting = || updates.iter().enumerate().map(|(k, update)| (k as u32 / 1000, update));
        for (room, count) in [(Room::after(25), 101), (Room::LIGHT, 64)] {
            let block = room.deal(waiting());
            assert_eq!(block.len(), count);
            assert_eq!(block[..3], [&updates[0], &updates[1000], &updates[1]]);
        }
        assert!(Room::NONE.deal(waiting()).is_empty());
    }

    #[test]
    fn ordering_does_not_run_away_from_execution() {
        let update = Bytes::from_static(b"one name");
        let block = |room: Room, unexecuted| {
            let room = room.behind(std::iter::repeat_n(&update, unexecuted));
            room.deal((0..5_000).map(|owner| (owner, &update))).len()
        };
        assert_eq!(block(Room::after(25), 0), MAX_UNEXECUTED);
        assert_eq!(block(Room::after(25), 1_000), MAX_UNEXECUTED - 1_000);
        // A lighter block would pass for censorship.
        assert_eq!(block(Room::after(25), 5_000), LIGHT_BLOCK);
        assert_eq!(block(Room::NONE, 0), 0);
    }

    #[test]
    fn a_crowd_turns_away_only_those_who_make_it() {
        let mut crowd = Crowd::default();
        while crowd.admits(1) {
            crowd.enter(1);
        }
        crowd.enter(2);
        assert!(crowd.admits(2) && crowd.admits(3) && !crowd.admits(1));
        assert!(crowd.admits_from_peer(1));
        crowd.leave(1);
        crowd.leave(2);
        assert!(crowd.admits(1));
    }
}
