//! Shares the cluster among registrars: who gets into a block, and who is sent away.
//!
//! Versions are signed in order, so whatever one registrar puts into a block delays everyone in
//! the blocks behind it. A registrar with much to do therefore waits in the pool, where it delays
//! nobody else.
//!
//! An equal share is no help against thousands of registrars that each ask for a little, as when
//! they race for names that are about to be dropped. Nearly all such attempts are refused. So a
//! registrar whose latest updates were refused is in the back [`Row`].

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
/// The same, for the back row.
const CROWDED_BACK: usize = 2_048;
const OVERDUE_PER_BLOCK: usize = LIGHT_BLOCK / 4;
/// A refusal counts one, and a saved update minus one. From half of this a registrar is in the back.
const MAX_REFUSALS: usize = 4;

/// Those in the back get the room that the front leaves, and are the first to be sent away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Row {
    Front,
    Back,
    /// In the back for long. A few come forward in each block, so that none starves.
    Overdue,
}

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

    /// Takes from each registrar in turn, the front row first. `waiting` is in order of arrival,
    /// and each registrar's updates stay in that order.
    pub fn deal<'a>(self, waiting: impl Iterator<Item = (u32, Row, &'a Bytes)>) -> Vec<&'a Bytes> {
        let (mut places, mut chosen) = (BTreeMap::new(), Vec::new());
        let mut come_forward = std::iter::repeat_n(Row::Front, OVERDUE_PER_BLOCK);
        for (owner, row, update) in waiting {
            let row =
                if row == Row::Overdue { come_forward.next().unwrap_or(Row::Back) } else { row };
            let (last_row, ahead) = places.entry(owner).or_insert((row, 0));
            if *ahead < self.each {
                *last_row = row.max(*last_row);
                chosen.push(((*last_row, *ahead), update));
                *ahead += weight(update);
            }
        }
        chosen.sort_by_key(|(place, _)| *place);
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

/// Who has how many updates waiting, and in which row.
#[derive(Default)]
pub struct Crowd {
    rows: BTreeMap<Row, Waiting>,
    /// Only for registrars that have any to their name.
    refusals: BTreeMap<u32, usize>,
}

#[derive(Default)]
struct Waiting {
    by_owner: BTreeMap<u32, usize>,
    all: usize,
}

impl Crowd {
    pub fn admits(&self, owner: u32) -> bool {
        self.admits_below(owner, |crowded| crowded)
    }

    /// For an update that a peer has admitted. Were it turned away, each replica would come to
    /// hold a crowd of its own, which only its own turns as leader drain.
    pub fn admits_from_peer(&self, owner: u32) -> bool {
        self.admits_below(owner, |crowded| crowded * 3 / 2)
    }

    fn admits_below(&self, owner: u32, limit: fn(usize) -> usize) -> bool {
        let row = self.row_of(owner);
        let limit = limit(if row == Row::Front { CROWDED } else { CROWDED_BACK });
        let Some(Waiting { by_owner, all }) = self.rows.get(&row) else { return true };
        *all < limit || by_owner.get(&owner).is_none_or(|waiting| *waiting < limit / by_owner.len())
    }

    fn row_of(&self, owner: u32) -> Row {
        match self.refusals.get(&owner) {
            Some(refusals) if *refusals >= MAX_REFUSALS / 2 => Row::Back,
            _ => Row::Front,
        }
    }

    /// The update leaves by the row that this gives.
    pub fn enter(&mut self, owner: u32) -> Row {
        let row = self.row_of(owner);
        let Waiting { by_owner, all } = self.rows.entry(row).or_default();
        *by_owner.entry(owner).or_default() += 1;
        *all += 1;
        row
    }

    pub fn leave(&mut self, owner: u32, row: Row) {
        let Waiting { by_owner, all } = self.rows.entry(row).or_default();
        *all -= 1;
        count_down(by_owner, owner);
    }

    pub fn saved(&mut self, owner: u32) {
        count_down(&mut self.refusals, owner);
    }

    pub fn refused(&mut self, owner: u32) {
        let refusals = self.refusals.entry(owner).or_default();
        *refusals = MAX_REFUSALS.min(*refusals + 1);
    }
}

fn count_down(counts: &mut BTreeMap<u32, usize>, owner: u32) {
    match counts.get_mut(&owner) {
        Some(count @ 2..) => *count -= 1,
        _ => drop(counts.remove(&owner)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latecomer_is_not_behind_another_registrars_backlog() {
        let updates: Vec<Bytes> = (0..1001u16).map(|k| k.to_be_bytes().to_vec().into()).collect();
        let waiting =
            || updates.iter().enumerate().map(|(k, update)| (k as u32 / 1000, Row::Front, update));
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
            room.deal((0..5_000).map(|owner| (owner, Row::Front, &update))).len()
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
        crowd.leave(1, Row::Front);
        crowd.leave(2, Row::Front);
        assert!(crowd.admits(1));
    }

    #[test]
    fn thousands_that_are_refused_keep_out_nobody_who_is_not() {
        let (mut crowd, mut waiting) = (Crowd::default(), Vec::new());
        let (attempt, update) = (Bytes::from_static(b"attempt"), Bytes::from_static(b"update"));
        (1..=2_000).flat_map(|rival| [rival; 2]).for_each(|rival| crowd.refused(rival));
        for rival in (1..=2_000).cycle().take(20_000) {
            if crowd.admits(rival) {
                waiting.push((rival, crowd.enter(rival), &attempt));
            }
        }
        assert_eq!(waiting.len(), CROWDED_BACK);
        for _ in 0..50 {
            assert!(crowd.admits(0));
            waiting.push((0, crowd.enter(0), &update));
        }
        let block = Room::LIGHT.deal(waiting.into_iter());
        assert_eq!((block.len(), &block[..50]), (LIGHT_BLOCK, &[&update; 50][..]));

        crowd.saved(1);
        assert_eq!([1, 2].map(|rival| crowd.enter(rival)), [Row::Front, Row::Back]);
    }

    #[test]
    fn a_registrar_that_comes_forward_does_not_overtake_itself() {
        let [first, second] = [b"1", b"2"].map(|bytes| Bytes::from_static(bytes));
        let waiting = [(1, Row::Back, &first), (1, Row::Front, &second)];
        assert_eq!(Room::LIGHT.deal(waiting.into_iter()), [&first, &second]);
    }

    #[test]
    fn the_overdue_get_a_part_of_a_full_block_and_no_more() {
        let (attempt, update) = (Bytes::from_static(b"attempt"), Bytes::from_static(b"update"));
        let overdue = (0..2_000).map(|rival| (rival, Row::Overdue, &attempt));
        let others = (2_000..4_000).map(|owner| (owner, Row::Front, &update));
        let block = Room::LIGHT.deal(overdue.chain(others));
        assert_eq!(block.iter().filter(|it| ***it == attempt).count(), OVERDUE_PER_BLOCK);
    }
}
