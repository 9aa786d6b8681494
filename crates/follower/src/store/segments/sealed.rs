//! A segment's file: a [`Header`], and then the entries under one prefix of a sealed version.
//!
//! Rule: every byte of a segment is checked against its own seal, once the bytes can no longer
//! change. The newest seal would not do, since it does not cover entries that have been replaced.

use super::{files::SegmentFiles, folder::SegmentFolder};
use crate::store::room::{NoRoom, Room};
use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_utils::sync::{Mutex, RwLock};
use septet_ledger::{
    Charter, Cluster, Version,
    handover::{MAX_SEGMENTS, segment_file_name},
};
use septet_zone::{
    Salt, Seal, ZoneKey, seal,
    trie::{Hash, Path, Prefix, Segment, Trie},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind::{InvalidData, NotFound, StorageFull},
    sync::{Arc, Weak},
    thread,
};

const PLAIN_MAGIC: [u8; 8] = *b"septseg1";
/// The salt follows the header, and the entries are packed.
const SALTED_MAGIC: [u8; 8] = *b"septseg2";
/// So many are opened ahead of the threads that check them, or a quarter as many as are sound. At the
/// end of each such wave most threads are idle.
const WAVE: usize = 32;
/// A wave also ends at this size and a quarter of what has been found sound. So false segments take
/// little memory, whatever the size of the zone.
const WAVE_BYTES: u64 = 32 << 20;
/// A listing is read no further when so many of its segments have been read in vain.
const MAX_UNSOUND: usize = 16;
/// The threads that check segments which no image lists.
const DISCOVERERS: usize = 4;

/// A smaller part stays in the image, if a segment may hold `max_bytes`.
pub fn smallest_bytes(max_bytes: usize) -> usize {
    max_bytes / 32 + 1
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    prefix: Prefix,
    proof: Proof,
}

/// Shows that a part is of a sealed version.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// From the entries' hash to the zone's root.
    pub path: Path,
    pub books_root: Hash,
    pub seal: Seal,
}

/// The segments on which an image builds.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// Vouches for the key of their seals.
    pub charter: Charter,
    /// In the order of their prefixes, none of which lies within another.
    pub names: Vec<(Prefix, u64)>,
}

/// Reads and writes the segments of one process.
pub struct Segments {
    pub(in crate::store) files: Box<dyn SegmentFiles>,
    /// Those that are in use. Several images may list the same.
    checked: Mutex<BTreeMap<(Prefix, u64), Weak<Segment>>>,
    /// The name of each that this process has ever looked at.
    seen: Mutex<BTreeSet<u64>>,
    /// Those that the last fetch has written. An image of an older version does not list them.
    pub(super) arrived: Mutex<Vec<Weak<Segment>>>,
    /// A fetch shares this from before a segment has its name until it is among those.
    pub(super) arriving: RwLock<()>,
    /// A round has a clone while it runs.
    pub(super) rounds: Arc<()>,
}

impl Segments {
    /// Those in `files`.
    pub fn new(files: impl SegmentFiles) -> Arc<Self> {
        let (checked, seen, arrived, arriving, rounds) = Default::default();
        Arc::new(Self { files: Box::new(files), checked, seen, arrived, arriving, rounds })
    }

    /// Those in a site's folder `data`, for a process that only reads them.
    pub fn read_only(data: impl AsRef<std::path::Path>) -> Arc<Self> {
        Self::new(SegmentFolder::new(data.as_ref(), None))
    }

    /// Gives a trie of the sound ones in `listing`, and the names of those that are damaged or missing.
    ///
    /// Rule: the work is bounded by the size of the zone, since each sound segment is a different part
    /// of it. An error in reading is no proof of loss, and is returned.
    pub(in crate::store) fn load(
        &self,
        cluster: &Cluster,
        Listing { charter, names }: &Listing,
    ) -> anyhow::Result<(Trie, Vec<u64>)> {
        let are_apart = names.is_sorted_by(|(a, _), (b, _)| a < b && !a.contains(&b.first()));
        let Some(key) =
            charter.verify(cluster).filter(|_| are_apart && names.len() <= MAX_SEGMENTS)
        else {
            return Ok(Default::default());
        };
        let (mut sound, mut missing, mut unsound) = (Vec::new(), Vec::new(), Vec::new());
        let (mut names, mut sound_bytes) = (names.iter(), 0);
        while names.len() > 0 && unsound.len() < MAX_UNSOUND {
            let (mut results, mut opened_bytes) = (vec![None; WAVE.max(sound.len() / 4)], 0);
            rayon::in_place_scope(|scope| {
                for result in &mut results {
                    let has_room = opened_bytes < WAVE_BYTES + sound_bytes / 4;
                    let Some(&(prefix, name)) = has_room.then(|| names.next()).flatten() else {
                        break;
                    };
                    if let Some(known) =
                        self.checked.lock().get(&(prefix, name)).and_then(Weak::upgrade)
                    {
                        *result = Some(Ok(known));
                        continue;
                    }
                    match self.open(name)?.inspect(|it| opened_bytes += it.len() as u64) {
                        Some(bytes) => scope.spawn(move |_| {
                            *result =
                                Some(self.check(cluster, &key, prefix, name, bytes).ok_or(name));
                        }),
                        None => missing.push(name),
                    }
                }
                anyhow::Ok(())
            })?;
            for result in results.into_iter().flatten() {
                match result {
                    Ok(segment) => {
                        sound_bytes += segment.entries().size_bytes();
                        sound.push(segment);
                    }
                    Err(name) => unsound.push(name),
                }
            }
        }
        Ok((Trie::from_segments(sound), [unsound, missing].concat()))
    }

    /// None if it is missing, or no segment's file.
    fn open(&self, name: u64) -> anyhow::Result<Option<Bytes>> {
        self.seen.lock().insert(name);
        match self.files.open(name) {
            Ok(bytes) => Ok(Some(bytes)),
            Err(error) if error.kind() == StorageFull => Err(NoRoom(1).into()),
            Err(error) if matches!(error.kind(), NotFound | InvalidData) => Ok(None),
            Err(error) => {
                Err(error).context(format!("cannot read the segment {}", segment_file_name(name)))
            }
        }
    }

    /// The names of those that the last fetch has written, and that some trie still has.
    pub(in crate::store) fn arrived_names(&self) -> BTreeSet<u64> {
        let _none_is_half_written = self.arriving.write();
        self.arrived.lock().iter().filter_map(Weak::upgrade).map(|it| it.name()).collect()
    }

    pub(super) fn has_seen(&self, name: u64) -> bool {
        self.seen.lock().contains(&name)
    }

    /// The sound segments among those `names` that it has not seen, and whose prefix `is_wanted`.
    pub(super) fn discover(
        &self,
        cluster: &Cluster,
        key: &ZoneKey,
        names: impl Iterator<Item = u64>,
        mut is_wanted: impl FnMut(Prefix) -> bool,
    ) -> anyhow::Result<Vec<Arc<Segment>>> {
        let (mut names, mut sound, mut unsound) = (names.take(MAX_SEGMENTS), Vec::new(), 0);
        while unsound < MAX_UNSOUND {
            let mut wave = Vec::new();
            while wave.len() < DISCOVERERS
                && let Some(name) = names.find(|name| !self.has_seen(*name))
            {
                let Some(bytes) = self.open(name)? else { continue };
                let prefix = Header::deserialize(&mut &bytes[..]).ok().map(|it| it.prefix);
                wave.extend(prefix.filter(|it| is_wanted(*it)).map(|it| (it, name, bytes)));
            }
            if wave.is_empty() {
                break;
            }
            // Not on the shared pool, where the next version's assembly would wait behind them.
            thread::scope(|scope| {
                let check = |(prefix, name, bytes)| {
                    scope.spawn(move || self.check(cluster, key, prefix, name, bytes))
                };
                for checking in Vec::from_iter(wave.into_iter().map(check)) {
                    match checking.join().expect("a panic ends the process") {
                        Some(segment) => sound.push(segment),
                        None => unsound += 1,
                    }
                }
            });
        }
        Ok(sound)
    }

    fn check(
        &self,
        cluster: &Cluster,
        key: &ZoneKey,
        prefix: Prefix,
        name: u64,
        bytes: Bytes,
    ) -> Option<Arc<Segment>> {
        let mut rest = &bytes[..];
        let Header { magic, proof, .. } = Header::deserialize(&mut rest)
            .ok()
            .filter(|it| it.prefix == prefix && it.proof.seal.verify(&cluster.origin, key))?;
        let salt = match magic {
            PLAIN_MAGIC => None,
            SALTED_MAGIC => Some(Salt::deserialize(&mut rest).ok()?),
            _ => return None,
        };
        let segment = Arc::new(Segment::decode(name, prefix, bytes.slice_ref(rest), salt)?);
        let zone_root = proof.path.root_of_part(prefix, segment.entries().hash_of(prefix))?;
        (seal::root(&zone_root, &proof.books_root) == proof.seal.claim.root).then(|| {
            self.checked.lock().insert((prefix, name), Arc::downgrade(&segment));
            segment
        })
    }

    /// Writes the part of `version` under `prefix` as a segment, into which later versions move.
    pub(super) fn write(
        &self,
        cluster: &Cluster,
        version: &Version,
        prefix: Prefix,
    ) -> anyhow::Result<()> {
        let (zone, books_root) = (&version.state().zone, version.state().books.root());
        let proof =
            Proof { path: zone.prove_part(prefix), books_root, seal: version.seal().clone() };
        self.write_part((cluster, &version.key()), zone, prefix, proof, &Room::unknown()).map(drop)
    }

    /// The same for a `zone` of which only that part need be the sealed one.
    pub(super) fn write_part(
        &self,
        (cluster, key): (&Cluster, &ZoneKey),
        zone: &Trie,
        prefix: Prefix,
        proof: Proof,
        room: &Room,
    ) -> anyhow::Result<Arc<Segment>> {
        let magic = if zone.salt().is_some() { SALTED_MAGIC } else { PLAIN_MAGIC };
        let mut bytes = borsh::to_vec(&Header { magic, prefix, proof })?;
        bytes.extend(zone.salt().iter().flat_map(|salt| salt.0));
        zone.write_segment(prefix, &mut bytes);
        room.check(bytes.len() as u64)?;
        let name = self.files.write(&bytes).context("cannot write a segment: is the disk full?")?;
        self.seen.lock().insert(name);
        let segment = if self.files.can_map(bytes.len()) {
            drop(bytes);
            let bytes = self.files.open(name).context("cannot read a new segment")?;
            let segment = self.check(cluster, key, prefix, name, bytes);
            segment.context("a new segment does not match its seal")?
        } else {
            // The next image lists it, and so the next process maps it.
            Segment::written_from(name, prefix, zone, bytes.len()).into()
        };
        zone.add_segment(segment.clone());
        self.checked.lock().retain(|_, segment| segment.strong_count() > 0);
        Ok(segment)
    }

    /// The segments of `zone` whose links would survive a loss of power.
    pub(in crate::store) fn durable(&self, zone: &Trie) -> anyhow::Result<Vec<Arc<Segment>>> {
        let mut segments = if self.files.can_write() { zone.usable_segments() } else { Vec::new() };
        if !segments.is_empty() {
            let names =
                BTreeSet::from_iter(self.files.list().context("cannot flush the segments")?);
            segments.retain(|segment| names.contains(&segment.name()));
        }
        Ok(segments)
    }
}
