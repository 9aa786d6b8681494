//! Writes a zone that is being fetched straight into segments.
//!
//! The replica that is to be replaced [adopts](super::adoption) them and then removes its own, so the
//! site needs no room for a second copy. The fetch keeps only a little ahead of that.
//!
//! Rule: a candidate removes nothing of its predecessor's. If that one does not give way and the disk
//! has no room for both, the candidate takes those of its segments that verify.

use super::sealed::{Proof, Segments, smallest_bytes};
use crate::{
    store::room::{NoRoom, Room},
    sync::Spool,
};
use commonware_utils::sync::Mutex;
use septet_ledger::{Cluster, Summary};
use septet_zone::{
    trie::{Path, Prefix, Trie},
    undelegated::entries_prefix,
};
use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// The fetch may be so many segments ahead of their removal, and this share of all.
const LEAD_SEGMENTS: f64 = 32.0;
const LEAD_SHARE: f64 = 0.125;
/// This share of the zone's size stays free on the disk, for the images of both replicas.
const SPARE_SHARE: f64 = 0.0625;
/// A write that is only ahead waits no longer, or the sources would close their idle connections.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A predecessor that has removed nothing for so long is not waited for. It looks for new segments
/// every few seconds, and must write an image.
const PATIENCE: Duration = Duration::from_secs(20);

/// See the module.
pub struct Arrivals {
    segments: Arc<Segments>,
    cluster: Arc<Cluster>,
    incarnation: u64,
    room: Room,
    min_zone_bytes: u64,
    max_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Whether it takes segments of the site's earlier incarnations.
    inherits: bool,
    /// The share of all keys that has segments, and the size of those.
    done: f64,
    done_bytes: u64,
    /// The same for those that tell the zone's size, since all their keys are hashes.
    sample: (f64, u64),
    /// The largest of those, and how many are being written.
    largest_bytes: Option<u64>,
    writing: u64,
    /// The fewest that its predecessors have had of their own, and since when it has waited for fewer.
    waiting: Option<(usize, SystemTime)>,
    failure: Option<anyhow::Error>,
}

impl State {
    /// Takes the segment of `bytes` that has this `prefix` of `zone`.
    fn count(&mut self, zone: &Trie, prefix: Prefix, bytes: u64) {
        let (share, extra) = (0.5_f64.powi(prefix.bits() as i32), entries_prefix());
        self.done += share;
        self.done_bytes += bytes;
        self.largest_bytes = self.largest_bytes.max(Some(bytes));
        if !prefix.overlaps(&extra) || zone.only(extra).is_empty() {
            self.sample = (self.sample.0 + share, self.sample.1 + bytes);
        }
    }

    /// About what a `share` of the zone takes on the disk.
    fn bytes_of(&self, share: f64) -> u64 {
        (self.sample.1 as f64 * share / self.sample.0) as u64
    }
}

impl Arrivals {
    /// It `inherits` from the start unless the recovery is cold.
    pub(in crate::store) fn new(
        segments: Arc<Segments>,
        (cluster, incarnation): (Arc<Cluster>, u64),
        room: Room,
        (min_zone_bytes, max_bytes): (u64, usize),
        inherits: bool,
    ) -> Self {
        let state = Mutex::new(State { inherits, ..State::default() });
        Self { segments, cluster, incarnation, room, min_zone_bytes, max_bytes, state }
    }

    fn fail(&self, error: anyhow::Error) {
        self.state.lock().failure.get_or_insert(error);
    }

    fn own_names(&self) -> BTreeSet<u64> {
        self.segments.files.names_of(self.incarnation..=self.incarnation)
    }

    fn earlier_names(&self) -> BTreeSet<u64> {
        self.segments.files.names_of(0..=self.incarnation.saturating_sub(1))
    }

    fn is_ready(&self, now: SystemTime, waited: Duration) -> bool {
        let earlier = self.earlier_names();
        let to_go = earlier.difference(&self.own_names()).count();
        let mut state = self.state.lock();
        let left = (1.0 - state.done).max(0.0);
        let allowed = earlier.len() as f64 * (left + LEAD_SHARE) + LEAD_SEGMENTS;
        // Beside this one, the predecessor's image may have to hold a part that has lost its segment.
        let largest_bytes = state.largest_bytes.unwrap_or(self.max_bytes as u64 / 2);
        let to_write = (state.writing + 1) * largest_bytes + self.max_bytes as u64 / 2;
        let has_room =
            self.room.check(to_write.saturating_add(state.bytes_of(SPARE_SHARE))).is_ok();
        if to_go == 0 || (has_room && to_go as f64 <= allowed) {
            state.waiting = None;
            return true;
        }
        state.waiting.take_if(|(fewest, _)| to_go < *fewest);
        if now < state.waiting.get_or_insert((to_go, now)).1 + PATIENCE {
            return has_room && waited >= MAX_WAIT;
        }
        if let Err(error) = self.room.check(state.bytes_of(left + SPARE_SHARE)) {
            state.failure.get_or_insert(error.into());
        }
        state.failure.is_none()
    }

    fn try_recall(&self, summary: &Summary, zone: &mut Trie) -> anyhow::Result<()> {
        let Some(key) = summary.charter.verify(&self.cluster) else { return Ok(()) };
        let earlier = self.state.lock().inherits.then(|| self.earlier_names());
        let names = self.own_names().into_iter().chain(earlier.into_iter().flatten());
        let mut taken = BTreeSet::from_iter(zone.segments().iter().map(|it| it.prefix()));
        let is_wanted = |prefix: Prefix| {
            let (before, after) = (taken.range(..prefix).next_back(), taken.range(prefix..).next());
            !before.into_iter().chain(after).any(|it| it.overlaps(&prefix)) && taken.insert(prefix)
        };
        for segment in self.segments.discover(&self.cluster, &key, names, is_wanted)? {
            if zone.is_empty() {
                *zone = zone.with_salt(segment.entries().salt());
            }
            if segment.entries().salt() == zone.salt() {
                *zone = zone.graft(segment.entries().subtree(segment.prefix()));
                zone.add_segment(segment);
            }
        }
        Ok(())
    }
}

impl Spool for Arrivals {
    fn min_zone_bytes(&self) -> u64 {
        self.min_zone_bytes
    }

    fn part_bytes(&self) -> RangeInclusive<usize> {
        smallest_bytes(self.max_bytes)..=self.max_bytes
    }

    fn beside_store(&self, zone: &Trie) -> Option<Trie> {
        self.segments.arrived.lock().clear();
        (Arc::strong_count(&self.segments.rounds) == 1).then(|| zone.detached())
    }

    fn recall(&self, summary: &Summary, mut zone: Trie) -> Trie {
        self.try_recall(summary, &mut zone).unwrap_or_else(|error| self.fail(error));
        while let Some(moved) = zone.moved() {
            zone = moved;
        }
        let mut state = self.state.lock();
        (state.done, state.done_bytes, state.sample) = (0.0, 0, (0.0, 0));
        zone.usable_segments()
            .iter()
            .for_each(|it| state.count(&zone, it.prefix(), it.stored_bytes()));
        zone
    }

    fn may_begin(&self, now: SystemTime, waited: Duration) -> bool {
        let may_begin = self.is_ready(now, waited);
        self.state.lock().writing += u64::from(may_begin);
        may_begin
    }

    fn write(&self, summary: &Summary, zone: &Trie, prefix: Prefix, path: Path) {
        let write = || {
            let key = summary.charter.verify(&self.cluster).expect("the summary was verified");
            let proof = Proof { path, books_root: summary.roots[1], seal: summary.seal.clone() };
            self.segments.write_part((&self.cluster, &key), zone, prefix, proof, &self.room)
        };
        let _arriving = self.segments.arriving.read();
        let written = write();
        self.state.lock().writing -= 1;
        match written {
            Ok(segment) => {
                self.segments.arrived.lock().push(Arc::downgrade(&segment));
                self.state.lock().count(zone, segment.prefix(), segment.stored_bytes());
            }
            Err(error) => self.fail(error),
        }
    }

    fn check(&self) -> anyhow::Result<bool> {
        let mut state = self.state.lock();
        if state.done_bytes > 0 {
            self.segments.files.expect_free_heap();
        }
        match state.failure.take() {
            Some(error) if error.is::<NoRoom>() && !state.inherits => {
                tracing::warn!("it takes the old segments that verify, since {error}");
                state.inherits = true;
                Ok(false)
            }
            failure => failure.map_or(Ok(true), Err),
        }
    }

    fn has_failed(&self) -> bool {
        self.state.lock().failure.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_zone::undelegated::attach_restore;

    /// Bug 2271.
    #[test]
    fn the_extra_entries_of_an_import_do_not_tell_the_size_of_the_zone() {
        let zone = attach_restore(&Trie::default(), &"quill.".parse().unwrap());
        let mut state = State::default();
        state.count(&zone, entries_prefix(), 8_000_000);
        assert_eq!(state.bytes_of(1.0), 0);
        state.count(&zone, Prefix::ALL.halves().unwrap()[1], 1_000);
        assert_eq!(state.bytes_of(1.0), 2_000);
    }
}
