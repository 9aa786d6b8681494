//! What a second founding takes over from a first one that has served, and is lost too.
//!
//! The first cluster's survivors still have shares of the zone key, and the lost successor has the
//! newer data. So the estate of the second founding has the survivors' machines and key period, and
//! all else from the successor. Both seal with one key, so any single copy of its state will do.

use super::{Estate, estate};
use crate::{Affairs, Block, Pauses, State, Summary};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_zone::{Trie, seal};
use std::sync::Arc;

/// What a running site holds beyond its stored version. An update is saved before it is sealed.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Unsealed {
    /// Its cluster's genesis file, without which the rest cannot be verified.
    pub genesis: String,
    /// Final or not.
    pub blocks: Vec<Arc<Block>>,
    /// Its last notarizations and finalizations.
    pub certificates: Vec<Bytes>,
}

/// How new a state is, among those of all clusters that have had one zone key.
pub struct Recency {
    /// Of its last block.
    pub height: u64,
    /// The date of that block.
    pub time_ms: u64,
    /// That of its zone.
    pub serial: u32,
    pauses: Pauses,
}

impl Recency {
    /// That of `state`, whose zone has this serial.
    pub fn of(state: &State, serial: u32) -> Self {
        Self {
            height: state.height(),
            time_ms: state.progress.time_ms,
            serial,
            pauses: Pauses::read(state),
        }
    }

    /// Within one history the heights decide. A founding that was given up, or a history that was rolled
    /// back, may be longer than the one that took its place, and may have run until later.
    ///
    /// Rule: of two histories, one is the later only if its serial leads by a founding's leap, and it also
    /// ran until later. Dates alone may be wrong. Otherwise this gives nothing, and the operators must choose.
    pub fn is_after(&self, other: &Self) -> Option<bool> {
        if self.pauses.agree_up_to(self.height.min(other.height), &other.pauses) {
            return Some(self.height > other.height);
        }
        let lead = self.serial.wrapping_sub(other.serial).cast_signed();
        let is_shown = lead.unsigned_abs() >= estate::SUCCESSORS_LEAD / 2;
        (is_shown && (lead > 0) == (self.time_ms > other.time_ms)).then_some(lead > 0)
    }
}

impl Estate {
    /// Whether another cluster with this zone key has sealed the whole zone in `summary`. It is a
    /// successor, and no predecessor, if that is beyond a `height` which this cluster has reached.
    pub fn is_succeeded_by(&self, summary: &Summary, height: u64) -> bool {
        let Summary { charter, seal, roots: [zone, books] } = summary;
        self.state.affairs.charter.as_deref() != Some(charter)
            && seal.claim.whole
            && seal.claim.height > height
            && seal.claim.root == seal::root(zone, books)
            && seal.verify(&self.cluster.origin, &self.key())
    }

    /// The state in these tries, if they are those of `summary`, and [`Self::is_succeeded_by`] that.
    pub fn successors_state(
        &self,
        summary: &Summary,
        height: u64,
        [zone, books]: [Trie; 2],
    ) -> Option<State> {
        let is_sealed =
            self.is_succeeded_by(summary, height) && summary.roots == [zone.root(), books.root()];
        let affairs = is_sealed.then(|| Affairs::read(&books, None))?;
        // The seal covers only the charter in the books.
        let has_charter = affairs.charter.as_deref() == Some(&summary.charter);
        has_charter.then(|| State::read(zone, books, affairs))
    }

    /// This estate with the zone, the registrars and the operators of a `successor`.
    pub fn with_data_of(&self, successor: State) -> Self {
        Self { cluster: self.cluster.clone(), state: successor }.with_sites_of(&self.state.affairs)
    }

    /// An estate on which a founding in `step` begins above `serial` by its whole lead (RFC 1982).
    pub fn leading(mut self, serial: u32, step: u32) -> Self {
        let ahead = self.serial().wrapping_sub(serial);
        if ahead.saturating_add(estate::lead(step)) >= 1 << 31 {
            let (origin, zone) = (&self.cluster.origin, &self.state.zone);
            self.state.zone = estate::raised(origin, &self.key(), zone, ahead.wrapping_neg());
        }
        self
    }
}
