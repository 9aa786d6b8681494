//! The log's longest pauses, by which anyone can tell whether two seals are of one history.
//!
//! A cluster that is restored from a snapshot goes on from an old block, at today's date. Its log
//! thus has a pause at the height where it forked, and the history that was lost has none there, or
//! a shorter one. So every version lists the longest pauses in its log, and two seals are in one
//! history only if their lists agree up to the lower of their heights.
//!
//! The pause of a young snapshot may be too short for that list. So it also has the latest pauses,
//! whatever their length.
//!
//! Rule: two seals of one history always agree, whatever the leaders and the clocks did. Time only
//! decides which pauses are listed. The comparison itself reads no clock.

use crate::{Level, Progress, Settings, State, Version, books, legacy};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Claim, Name, Seal, ZoneKey,
    proof::ProvenLeaf,
    seal,
    trie::{Hash, Overlay},
};

/// The list travels with each proof to a guard, so it is kept to about 650 bytes.
const MAX_PAUSES: usize = 32;
/// Besides those.
const MAX_SHORT_PAUSES: usize = 8;
/// An idle log has several blocks in this time, and no cluster is restored so fast.
pub(crate) const MIN_PAUSE_MS: u64 = 1_000;

/// The time between two consecutive blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Pause {
    /// The height of the second block.
    height: u64,
    length_ms: u64,
}

/// Every pause of a log that is longer than some limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pauses {
    /// That limit. It rises whenever the list overflows.
    forgotten_ms: u64,
    /// In order of height. An entry of length zero is a *marker*: after it no pause is left out.
    list: Vec<Pause>,
}

impl Pauses {
    /// The key of their entry in the metadata trie.
    pub const KEY: septet_zone::trie::Key = books::PAUSES;

    /// Notes that the block at `height` is dated `length_ms` from its parent, later or earlier.
    pub fn note(&mut self, height: u64, length_ms: u64) {
        self.list.push(Pause { height, length_ms });
        let shortest_ms = self.list.iter().map(|pause| pause.length_ms).min();
        if self.list.len() > MAX_PAUSES {
            self.forgotten_ms = self.forgotten_ms.max(shortest_ms.unwrap_or(0));
        }
        self.list.retain(|pause| pause.length_ms > self.forgotten_ms);
    }

    /// The same, and keeps the latest pauses too. The marker moves up to each short pause that is dropped.
    fn note_with_latest(&mut self, height: u64, length_ms: u64) {
        let (mut marker, mut all) =
            (self.complete_after().min(height.saturating_sub(1)), self.list.clone());
        if length_ms >= MIN_PAUSE_MS {
            all.push(Pause { height, length_ms });
            self.list.retain(|pause| pause.length_ms > self.forgotten_ms);
            self.note(height, length_ms);
        }
        let mut short = all.iter().filter(|it| (1..=self.forgotten_ms).contains(&it.length_ms));
        marker = marker.max(short.nth_back(MAX_SHORT_PAUSES).map_or(0, |it| it.height));
        all.retain(|pause| pause.length_ms > self.forgotten_ms || pause.height > marker);
        if self.forgotten_ms > 0 {
            let place = all.partition_point(|pause| pause.height <= marker);
            all.insert(place, Pause { height: marker, length_ms: 0 });
        }
        self.list = all;
    }

    /// The height after which it lists every pause.
    fn complete_after(&self) -> u64 {
        let marker = self.list.iter().find(|pause| pause.length_ms == 0);
        marker.map_or(if self.forgotten_ms == 0 { 0 } else { u64::MAX }, |it| it.height)
    }

    /// As [`Self::note`], in the ledger's state. The first block always makes the entry.
    pub(crate) fn note_in(metadata: &mut Overlay, level: Level, height: u64, length_ms: u64) {
        let known: Option<Self> = metadata.get(&Self::KEY).map(books::decode);
        let mut pauses = known.clone().unwrap_or_default();
        match known {
            None => pauses.note(height, length_ms),
            Some(_) if legacy::blocks::note_pause(level, &mut pauses, height, length_ms) => {}
            Some(_) => pauses.note_with_latest(height, length_ms),
        }
        if length_ms >= MIN_PAUSE_MS || known.as_ref() != Some(&pauses) {
            metadata.put(Self::KEY, Some(books::encode(&pauses)));
        }
    }

    pub(crate) fn read(state: &State) -> Self {
        state.books.get(&Self::KEY).map(books::decode).unwrap_or_default()
    }

    /// Those of its pauses that `other` would list too.
    fn comparable_with(&self, other: &Self) -> impl Iterator<Item = &Pause> + use<'_> {
        let forgotten_ms = self.forgotten_ms.max(other.forgotten_ms);
        let marker = self.complete_after().max(other.complete_after());
        self.list.iter().filter(move |it| it.length_ms > forgotten_ms || it.height > marker)
    }

    /// Whether both list the same pauses up to a `height` that both logs have reached.
    pub(crate) fn agree_up_to(&self, height: u64, other: &Self) -> bool {
        let both = [self.comparable_with(other), other.comparable_with(self)];
        let [ours, theirs] = both.map(|all| all.filter(move |pause| pause.height <= height));
        ours.eq(theirs)
    }

    /// Reads them from `entry`, if its path leads to the root of a sealed metadata trie.
    pub fn proven_by(entry: &ProvenLeaf, metadata_root: &Hash) -> Option<Self> {
        let is_proven = entry.path.root(&Self::KEY, &entry.value) == *metadata_root;
        is_proven.then(|| borsh::from_slice(&entry.value).ok())?
    }
}

/// A verified seal, with the pauses that it covers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedPauses {
    /// The seal.
    pub seal: Seal,
    /// Those of its version.
    pub pauses: Pauses,
}

impl SealedPauses {
    /// Those of `version`.
    pub fn of(version: &Version) -> Self {
        Self { seal: version.seal().clone(), pauses: Pauses::read(version.state()) }
    }

    /// The height of its version.
    pub fn height(&self) -> u64 {
        self.seal.claim.height
    }

    /// False proves that neither version descends from the other.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.pauses.agree_up_to(self.height().min(other.height()), &other.pauses)
    }

    /// True proves that its history does not have both of these versions, of which only the seals are
    /// known: between their heights it has a longer pause than their dates leave room for.
    ///
    /// Rule: each of the other blocks may be dated back by as much as is not listed.
    pub fn rules_out(&self, from: &Claim, to: &Claim) -> bool {
        let Pauses { forgotten_ms, list } = &self.pauses;
        let between = list.iter().filter(|it| it.height > from.height && it.height <= to.height);
        let lengths_ms = between.map(|it| it.length_ms);
        let longest_ms = lengths_ms.clone().max().unwrap_or(0);
        let blocks = to.height.saturating_sub(from.height);
        let unlisted_ms = blocks.saturating_mul(MIN_PAUSE_MS.max(*forgotten_ms));
        let others_ms = lengths_ms.fold(unlisted_ms, u64::saturating_add) - longest_ms;
        self.height() >= to.height
            && longest_ms.saturating_sub(others_ms) > to.time_ms.abs_diff(from.time_ms)
    }
}

/// All that it takes to check a version's pauses, and which block made it, with the zone key alone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PausesProof {
    seal: Seal,
    /// Of the zone and of the metadata.
    roots: [Hash; 2],
    entry: ProvenLeaf,
    progress: ProvenLeaf,
}

impl PausesProof {
    /// The HTTP header in which an export has that of its version, in hexadecimal.
    pub const HEADER: &str = "septet-history";

    /// The proof for `version`.
    pub fn of(version: &Version) -> Option<Self> {
        let state = version.state();
        let entry = ProvenLeaf::of(&state.books, &Pauses::KEY)?;
        let roots = [state.zone.root(), state.books.root()];
        let progress = ProvenLeaf::of(&state.books, &books::PROGRESS)?;
        Some(Self { seal: version.seal().clone(), roots, entry, progress })
    }

    /// The height of its version, if it is genuine.
    pub fn claimed_height(&self) -> u64 {
        self.seal.claim.height
    }

    /// None unless `key` sealed it.
    pub fn verify(self, origin: &Name, key: &ZoneKey) -> Option<SealedPauses> {
        let Self { seal, roots: [zone, metadata], entry, .. } = self;
        let is_sealed = seal.claim.root == seal::root(&zone, &metadata) && seal.verify(origin, key);
        let pauses = Pauses::proven_by(&entry, &metadata).filter(|_| is_sealed)?;
        Some(SealedPauses { seal, pauses })
    }

    /// The same, with the digest of the version's block.
    pub fn verify_with_block(self, origin: &Name, key: &ZoneKey) -> Option<(SealedPauses, Hash)> {
        let digest = self.progress()?.digest;
        Some((self.verify(origin, key)?, digest))
    }

    /// Whether the survivors of a rescue made the seal, if it is genuine. The log gives each of its
    /// seals the validity that follows from the block's clock, and a renewal that of its own date.
    pub fn is_of_renewal(&self, settings: &Settings) -> Option<bool> {
        let Progress { clock, time_ms, .. } = self.progress()?;
        Some(clock.validity(time_ms, settings) != self.seal.claim.validity)
    }

    /// The level of its version, if it is genuine.
    pub fn level(&self) -> Option<crate::Level> {
        Some(self.progress()?.level)
    }

    /// The epoch of its version, if it is genuine.
    pub fn epoch(&self) -> Option<u64> {
        Some(self.progress()?.epoch)
    }

    /// Where the log stands in its version, if it is genuine.
    pub(crate) fn progress(&self) -> Option<Progress> {
        let ProvenLeaf { value, path, .. } = &self.progress;
        let is_proven = path.root(&books::PROGRESS, value) == self.roots[1];
        is_proven.then(|| borsh::from_slice(value).ok())?
    }
}

/// Two seals of one cluster that are of different histories, so that a quorum has been rolled back.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ForkProof {
    charter: crate::Charter,
    seals: [PausesProof; 2],
}

impl ForkProof {
    /// For a version, and a seal that disagrees with it.
    pub fn of(own: &Version, theirs: PausesProof) -> Option<Self> {
        Some(Self { charter: own.summary().charter, seals: [PausesProof::of(own)?, theirs] })
    }

    /// For two seals that disagree, under the key that `charter` names.
    pub fn between(charter: crate::Charter, seals: [PausesProof; 2]) -> Self {
        Self { charter, seals }
    }

    /// Whether it is genuine.
    pub fn verify(self, cluster: &crate::Cluster) -> bool {
        let Some(key) = self.charter.verify(cluster) else { return false };
        let [own, theirs] = self.seals.map(|proof| proof.verify(&cluster.origin, &key));
        own.zip(theirs).is_some_and(|(own, theirs)| !own.agrees_with(&theirs))
    }
}
