//! Reads the chain from its end, out of the books and an archive that is not trusted.

use super::{
    Entry, Head, Link, MAX_VOLUMES, Part, Volume,
    head::key,
    link::{self, NameKey, name_key},
    volume::{self, Moment},
};
use crate::books::{self, CHAIN_DIGESTS, CHAIN_LINKS, CHAIN_VOLUMES};
use bytes::Bytes;
use septet_zone::{
    Name,
    trie::{Hash, Trie},
};

/// Gives a part of a volume, if it can. What it gives is verified.
pub type Archive<'a> = &'a dyn Fn(&Volume, Part) -> Option<Bytes>;

/// For a reader that has only the books.
pub const NO_ARCHIVE: Archive = &|_, _| None;

/// The chain as far as one version.
#[derive(Clone)]
pub struct Chain {
    books: Trie,
    pub(crate) head: Head,
}

/// An entry, and where it stands in the chain.
#[derive(Clone, Debug, PartialEq)]
pub struct Dated {
    /// So many changes have come before it.
    pub number: u64,
    /// That of its block.
    pub height: u64,
    /// The date of its block.
    pub time_ms: u64,
    /// What has changed.
    pub entry: Entry,
}

impl Chain {
    /// That of these sealed `books`.
    pub fn of(books: &Trie) -> Self {
        Self { head: Head::of(|key| books.get(key)), books: books.clone() }
    }

    /// The same from the parts of the books that have the volumes and the totals, if `open` are the
    /// links of the open volume.
    pub(crate) fn with_links([books, totals]: [&Trie; 2], open: &[u8]) -> Option<Self> {
        let head = Head::of(|key| books.get(key).or_else(|| totals.get(key)));
        head.open.has(Part::Links, open).then_some(())?;
        let keys = head.open.links.clone().map(|number| key(CHAIN_LINKS, number));
        let links = volume::split(open).map(|link| Some(Bytes::copy_from_slice(link)));
        Some(Self { books: books.apply(&keys.zip(links).collect()), head })
    }

    /// The one that still grows.
    pub fn open_volume(&self) -> &Volume {
        &self.head.open
    }

    /// The one with this `number`, if it is closed and the books still name it.
    pub fn volume(&self, number: u64) -> Option<Volume> {
        let volume: Volume = books::decode(self.books.get(&key(CHAIN_VOLUMES, number))?);
        (volume.number == number).then_some(volume)
    }

    /// All that the books name, the open one first.
    pub fn volumes(&self) -> impl Iterator<Item = Volume> + use<'_> {
        let end = self.head.open.number;
        let closed = (end.saturating_sub(MAX_VOLUMES)..end).rev().map_while(|it| self.volume(it));
        [self.head.open.clone()].into_iter().chain(closed)
    }

    /// The latest Unix time in the volume before those, if there has been one.
    pub fn forgotten_until_s(&self) -> Option<u32> {
        self.head.forgotten.map(|it| it.1)
    }

    /// What names its end in a [stamp](septet_zone::stamp::Stamp::chain).
    pub(crate) fn mark(&self) -> [[u8; 8]; 2] {
        self.head.open.hashes.map(short)
    }

    /// The number before which its changes are surely those of the history that had this `mark`.
    pub fn shared_with(&self, [start, end]: [[u8; 8]; 2], archive: Archive) -> u64 {
        let Some(volume) = self.volumes().find(|it| short(it.hashes[0]) == start) else { return 0 };
        let links = self.part(&volume, Part::Links, archive).unwrap_or_default();
        let mut hash = volume.hashes[0];
        for link in volume::split(&links) {
            if short(hash) == end {
                return Link::decode(link).0.first;
            }
            hash = link::extend(hash, link);
        }
        if self.mark() == [start, end] { self.head.changes } else { volume.changes.start }
    }

    /// Whether the books have all links of `volume`.
    pub fn has_in_tail(&self, volume: &Volume) -> bool {
        let first = self.books.get(&key(CHAIN_LINKS, volume.links.start));
        let is_first = |link| volume.changes.contains(&Link::decode(link).0.first);
        volume.links.is_empty() || first.is_some_and(is_first)
    }

    fn links_in_tail(&self, volume: &Volume) -> Option<impl Iterator<Item = &[u8]> + use<'_>> {
        let link = |number| self.books.get(&key(CHAIN_LINKS, number)).expect("the tail is whole");
        self.has_in_tail(volume).then(|| volume.links.clone().map(link))
    }

    /// A `part` of one of its volumes. None if neither the books nor `archive` have it.
    pub fn part(&self, volume: &Volume, part: Part, archive: Archive) -> Option<Bytes> {
        let in_books = match part {
            Part::Links => self.links_in_tail(volume).map(volume::join),
            Part::Digest if volume.number == self.head.open.number => {
                self.links_in_tail(volume).map(|links| volume.digest(links))
            }
            Part::Digest => {
                self.books.get(&key(CHAIN_DIGESTS, volume.number)).map(Bytes::copy_from_slice)
            }
        };
        in_books.or_else(|| archive(volume, part).filter(|bytes| volume.has(part, bytes)))
    }

    /// Whether a change of `time_ms` was dated by clocks that had gone back, if an earlier one has `latest_ms`.
    /// Two leaders' dates may differ by twice the skew, with no clock being wrong.
    pub fn is_behind(time_ms: u64, latest_ms: u64) -> bool {
        time_ms + 3 * crate::MAX_CLOCK_SKEW_MS < latest_ms
    }

    /// The number of the first change that may have come at `time_ms` or later. That is the first with such a
    /// date, or the first of those right before it that are [behind](Self::is_behind) or not to be had.
    pub fn first_since(&self, time_ms: u64, archive: Archive) -> u64 {
        let volumes = Vec::from_iter(self.volumes());
        let recent = volumes.iter().rposition(|it| u64::from(it.latest_s) >= time_ms / 1000);
        let mut first = 0;
        for (at, volume) in volumes.iter().enumerate().skip(recent.unwrap_or(0)) {
            first = volume.changes.start;
            let Some(links) = self.part(volume, Part::Links, archive) else { break };
            let earlier = volumes[at + 1..].iter().map(|it| 1000 * u64::from(it.latest_s));
            let (mut latest_ms, mut last_before) = (earlier.max().unwrap_or(0), None);
            let links = Vec::from_iter(volume::split(&links).map(|it| Link::decode(it).0));
            for (at, link) in links.iter().enumerate().take_while(|it| it.1.time_ms < time_ms) {
                if !Self::is_behind(link.time_ms, latest_ms) {
                    last_before = Some(at);
                }
                latest_ms = latest_ms.max(link.time_ms);
            }
            if let Some(at) = last_before {
                return links.get(at + 1).map_or(volume.changes.end, |it| it.first);
            }
        }
        first
    }

    /// The last change of each name in `volume`.
    pub(crate) fn last_changes(
        &self,
        volume: &Volume,
        archive: Archive,
    ) -> Option<Vec<(NameKey, Moment)>> {
        Some(volume.read_digest(&self.part(volume, Part::Digest, archive)?).collect())
    }

    /// The changes in `volume`, oldest first: those of these `names`, or else all. None if that takes a
    /// part which is not to be had.
    pub fn changes(
        &self,
        volume: &Volume,
        names: Option<&[Name]>,
        archive: Archive,
    ) -> Option<Vec<Dated>> {
        let keys =
            names.map(|names| Vec::from_iter(names.iter().map(|it| name_key(it.as_slice()))));
        let is_wanted = |key: &NameKey| keys.as_ref().is_none_or(|keys| keys.contains(key));
        if names.is_some() && !self.last_changes(volume, archive)?.iter().any(|it| is_wanted(&it.0))
        {
            return Some(Vec::new());
        }
        let (links, mut found) = (self.part(volume, Part::Links, archive)?, Vec::new());
        for (link, entries) in volume::split(&links).map(Link::decode) {
            if link.names.iter().any(is_wanted) {
                let Link { first, height, time_ms, .. } = link;
                let dated = |(number, entry)| Dated { number, height, time_ms, entry };
                let all = (first..).zip(entries).map(dated);
                found.extend(all.filter(|it| names.is_none_or(|all| all.contains(&it.entry.name))));
            }
        }
        Some(found)
    }
}

fn short(hash: Hash) -> [u8; 8] {
    *hash.first_chunk().expect("32 bytes")
}
