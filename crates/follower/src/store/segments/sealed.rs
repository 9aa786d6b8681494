//! A segment's file: a [`Header`], and then the entries under one prefix of a sealed version.
//!
//! Rule: every byte of a segment is checked against its own seal, once the bytes can no longer
//! change. The newest seal would not do, since it does not cover entries that have been replaced.

use super::{files::SegmentFiles, folder::SegmentFolder};
use crate::store::room::NoRoom;
use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_utils::sync::Mutex;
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
};

const PLAIN_MAGIC: [u8; 8] = *b"septseg1";
/// The salt follows the header, and the entries are packed.
const SALTED_MAGIC: [u8; 8] = *b"septseg2";
/// So many are opened ahead of the threads that check them.
const WAVE: usize = 32;
/// A wave also ends at this size and a quarter of what has been found sound. So false segments take
/// little memory, whatever the size of the zone.
const WAVE_BYTES: u64 = 32 << 20;
/// A listing is read no further when so many of its segments have been read in vain.
const MAX_UNSOUND: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    prefix: Prefix,
    /// From the entries' hash to the zone's root.
    path: Path,
    books_root: Hash,
    seal: Seal,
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
}

impl Segments {
    /// Those in `files`.
    pub fn new(files: impl SegmentFiles) -> Arc<Self> {
        Arc::new(Self { files: Box::new(files), checked: Mutex::default() })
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
            let (mut results, mut opened_bytes) = (vec![None; WAVE], 0);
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
                    match self.files.open(name).inspect(|it| opened_bytes += it.len() as u64) {
                        Ok(bytes) => scope.spawn(move |_| {
                            *result =
                                Some(self.check(cluster, &key, prefix, name, bytes).ok_or(name));
                        }),
                        Err(error) if error.kind() == StorageFull => return Err(NoRoom(1).into()),
                        Err(error) if !matches!(error.kind(), NotFound | InvalidData) => {
                            let name = segment_file_name(name);
                            return Err(error).context(format!("cannot read the segment {name}"));
                        }
                        Err(_) => missing.push(name),
                    }
                }
                Ok(())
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

    fn check(
        &self,
        cluster: &Cluster,
        key: &ZoneKey,
        prefix: Prefix,
        name: u64,
        bytes: Bytes,
    ) -> Option<Arc<Segment>> {
        let mut rest = &bytes[..];
        let header = Header::deserialize(&mut rest)
            .ok()
            .filter(|header| header.prefix == prefix && header.seal.verify(&cluster.origin, key))?;
        let salt = match header.magic {
            PLAIN_MAGIC => None,
            SALTED_MAGIC => Some(Salt::deserialize(&mut rest).ok()?),
            _ => return None,
        };
        let segment = Arc::new(Segment::decode(name, prefix, bytes.slice_ref(rest), salt)?);
        let zone_root = header.path.root_of_part(prefix, segment.entries().hash_of(prefix))?;
        (seal::root(&zone_root, &header.books_root) == header.seal.claim.root).then(|| {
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
        let (path, seal) = (zone.prove_part(prefix), version.seal().clone());
        let magic = if zone.salt().is_some() { SALTED_MAGIC } else { PLAIN_MAGIC };
        let mut bytes = borsh::to_vec(&Header { magic, prefix, path, books_root, seal })?;
        bytes.extend(zone.salt().iter().flat_map(|salt| salt.0));
        zone.write_segment(prefix, &mut bytes);
        let name = self.files.write(&bytes).context("cannot write a segment: is the disk full?")?;
        if !self.files.can_map(bytes.len()) {
            // The next image lists it, and so the next process maps it.
            zone.add_segment(Segment::written_from(name, prefix, zone).into());
            return Ok(());
        }
        drop(bytes);
        let bytes = self.files.open(name).context("cannot read a new segment")?;
        let segment = self.check(cluster, &version.key(), prefix, name, bytes);
        zone.add_segment(segment.context("a new segment does not match its seal")?);
        self.checked.lock().retain(|_, segment| segment.strong_count() > 0);
        Ok(())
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
