//! A long past for IXFR, as an undo log: for each serial, its seal and the leaves that the next changed.
//!
//! A kept version also holds the neighbours of each changed leaf, and so costs many times as much.
//! Here a version is rebuilt only when a secondary asks from it. See `journal/mirror-primaries.md`.
//!
//! Rule: a rebuilt version counts only if it verifies against its seal, is exact, and is of the history
//! that is being served. Its serial then names just one zone, so the log can be taken over from a
//! predecessor that is not trusted.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_zone::proof::ProvenLeaf;
use septet_zone::trie::{Changes, Hash};
use septet_zone::{Name, Seal, Snapshot, Trie, ZoneKey, seal};

use crate::Served;

/// What an entry takes besides its leaves and its pauses.
const ENTRY_BYTES: usize = 320;
/// A successor is sent the new entries, and the last one again, this often.
const HANDING_PERIOD: Duration = Duration::from_millis(100);
/// A larger entry, as after a very long pause, ends the handing over.
const MAX_HANDED_ENTRY_BYTES: u64 = 256 << 20;
/// It gives up on a predecessor that is behind, and has only repeated itself so often.
const MAX_REPEATS: usize = 20;

/// Whether no rollback of the cluster lies between two sealed versions. Only their books tell, which
/// this crate cannot read.
pub type AreOfOneHistory = fn(&Served, &Served) -> bool;

/// The log of one process.
pub struct Journal {
    max_bytes: usize,
    pub(super) are_of_one_history: AreOfOneHistory,
    log: Mutex<Log>,
    /// Rule: whoever locks the log enters these first, so that no reader finds it behind.
    unentered: Mutex<Vec<Arc<Served>>>,
}

#[derive(Default)]
struct Log {
    /// The first version that it has seen of the newest serial.
    head: Option<Arc<Served>>,
    /// The height and serial of the first that this process has recorded itself.
    first: Option<(u64, u32)>,
    /// By height. The last is that of the head, and has nothing to undo.
    entries: BTreeMap<u64, Arc<Entry>>,
    bytes: usize,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub seal: Seal,
    books_root: Hash,
    pauses: Option<ProvenLeaf>,
    /// Encoded [`Changes`], which lead here from the version of the next entry.
    undo: Box<[u8]>,
}

impl Entry {
    pub fn new(version: &Served, next: &Served) -> Entry {
        Entry::from_leaves(version, next.snapshot.trie())
    }

    fn from_leaves(version: &Served, next: &Trie) -> Entry {
        let changed = version.snapshot.trie().diff(next);
        let undo = Changes::from_iter(
            changed.map(|(key, [old, _])| (key, old.as_deref().map(Bytes::copy_from_slice))),
        );
        let undo = borsh::to_vec(&undo).expect("a vector takes any input").as_slice().into();
        let (seal, pauses) = (version.snapshot.seal().clone(), version.pauses.clone());
        Entry { seal, books_root: version.books_root, pauses, undo }
    }

    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.undo.len() + borsh::object_length(&self.pauses).unwrap_or(0)
    }

    fn can_be_handed(&self) -> bool {
        2 * self.bytes() as u64 <= MAX_HANDED_ENTRY_BYTES
    }

    /// Its version, if `undo` leads there from `later`.
    pub fn rebuild(&self, later: &Served, undo: &Changes) -> Option<Arc<Served>> {
        let later = &later.snapshot;
        self.complete(later.trie().apply(undo), later.origin(), later.key())
    }

    /// Its version, if `zone` is what `key` has sealed.
    fn complete(&self, zone: Trie, origin: &Name, key: &ZoneKey) -> Option<Arc<Served>> {
        let Entry { seal, books_root, pauses, .. } = self;
        let is_sound = seal.claim.whole
            && seal.claim.is_exact()
            && seal.claim.root == seal::root(&zone.root(), books_root)
            && seal.verify(origin, key);
        is_sound.then(|| {
            let snapshot = Snapshot::new(origin.clone(), *key, zone, seal.clone());
            let (books_root, pauses) = (*books_root, pauses.clone());
            Arc::new(Served { snapshot, books_root, roster: Vec::new(), pauses })
        })
    }
}

impl Log {
    fn insert(&mut self, entry: Entry, max_bytes: usize) {
        self.bytes += entry.bytes();
        let replaced = self.entries.insert(entry.seal.claim.height, entry.into());
        self.bytes -= replaced.map_or(0, |it| it.bytes());
        while self.bytes > max_bytes {
            self.bytes -= self.entries.pop_first().map_or(self.bytes, |(_, it)| it.bytes());
        }
    }
}

impl Journal {
    /// One that forgets its oldest serials beyond `max_bytes`.
    pub fn new(max_bytes: usize, are_of_one_history: AreOfOneHistory) -> Journal {
        Journal {
            max_bytes,
            are_of_one_history,
            log: Mutex::default(),
            unentered: Mutex::default(),
        }
    }

    /// Takes a sealed version that has been exposed. One that it has seen, or passed, changes nothing.
    ///
    /// It returns at once, and holds the version until [`Self::catch_up`] or a reader enters it.
    pub fn record(&self, version: &Arc<Served>) {
        if version.snapshot.seal().claim.is_exact() {
            self.unentered().push(version.clone());
        }
    }

    /// Enters the recorded versions. That takes as long as copying all their changes.
    pub fn catch_up(&self) {
        drop(self.log());
    }

    fn record_in(&self, log: &mut Log, version: &Arc<Served>) {
        let claim = version.snapshot.seal().claim;
        let is_passed = |head: &Served| {
            claim.height <= head.height() && claim.time_ms <= head.snapshot.seal().claim.time_ms
        };
        match log.head.clone() {
            _ if !claim.is_exact() || self.max_bytes == 0 => return,
            Some(head) if is_passed(&head) => return,
            Some(head) if !(self.are_of_one_history)(&head, version) => {
                *log = Log { first: Some((claim.height, claim.serial)), ..Log::default() };
            }
            Some(head) if claim.serial == head.serial() || claim.height <= head.height() => return,
            Some(head) => log.insert(Entry::new(&head, version), self.max_bytes),
            None => {
                let ahead = log.entries.split_off(&claim.height);
                log.bytes -= ahead.values().map(|it| it.bytes()).sum::<usize>();
                log.first = Some((claim.height, claim.serial));
            }
        }
        log.insert(Entry::new(version, version), self.max_bytes);
        log.head = Some(version.clone());
    }

    /// The first version that it knows with `serial`. That takes as long as applying all changes since.
    pub(crate) fn find(&self, serial: u32) -> Option<Arc<Served>> {
        let is_since =
            |it: &&Arc<Entry>| it.seal.claim.serial.wrapping_sub(serial).cast_signed() >= 0;
        let (head, since) = {
            let log = self.log();
            (
                log.head.clone()?,
                Vec::from_iter(log.entries.values().rev().take_while(is_since).cloned()),
            )
        };
        let rebuild = |at: usize| {
            let wanted = since.get(at).filter(|it| it.seal.claim.serial == serial)?;
            let mut undo = Changes::new();
            for entry in &since[..=at] {
                undo.extend(borsh::from_slice::<Changes>(&entry.undo).ok()?);
            }
            wanted.rebuild(&head, &undo).filter(|it| (self.are_of_one_history)(it, &head))
        };
        // A predecessor may have seen the serial begin. Whatever else it has left spoils no later entry.
        let newest = since.iter().position(|it| it.seal.claim.serial == serial)?;
        let oldest = since.iter().rposition(|it| it.seal.claim.serial == serial)?;
        rebuild(oldest).or_else(|| (newest != oldest).then(|| rebuild(newest))?)
    }

    /// The memory that it takes, and the time from its oldest serial to its newest.
    pub fn extent(&self) -> (usize, Duration) {
        let log = self.log();
        let ends = [log.entries.first_key_value(), log.entries.last_key_value()];
        let [from_ms, to_ms] = ends.map(|end| end.map_or(0, |(_, it)| it.seal.claim.time_ms));
        (log.bytes, Duration::from_millis(to_ms.saturating_sub(from_ms)))
    }

    /// Writes its head for a successor that has `leaves`, and gives it.
    pub fn write_head(
        &self,
        leaves: &Trie,
        mut out: impl Write,
    ) -> io::Result<Option<Arc<Served>>> {
        let head = self.log().head.clone();
        let entry = head.as_ref().map(|head| Entry::from_leaves(head, leaves));
        entry.filter(Entry::can_be_handed).serialize(&mut out).map(|()| head)
    }

    /// Reads that, and gives it if `key` has sealed it.
    pub fn read_head(
        leaves: &Trie,
        origin: &Name,
        key: Option<ZoneKey>,
        input: impl Read,
    ) -> io::Result<Option<Arc<Served>>> {
        let entry = Option::<Entry>::deserialize_reader(&mut input.take(MAX_HANDED_ENTRY_BYTES))?;
        Ok(entry.and_then(|it| {
            it.complete(leaves.apply(&borsh::from_slice(&it.undo).ok()?), origin, &key?)
        }))
    }

    /// Writes all entries, and then the new ones as they come, until the reader has had enough.
    ///
    /// The last has nothing to undo. So it carries the way from the head that was `handed` before.
    pub fn hand_over(
        &self,
        mut handed: Option<Arc<Served>>,
        mut out: impl Write,
    ) -> io::Result<()> {
        let mut from = 0;
        loop {
            let log = self.log();
            let Some(head) = log.head.clone() else { return Ok(()) };
            let mut entries = Vec::from_iter(log.entries.range(from..).map(|(_, it)| it.clone()));
            drop(log);
            let way = handed.replace(head.clone()).map(|before| Entry::new(&head, &before));
            if let Some((last, way)) = entries.last_mut().zip(way.filter(Entry::can_be_handed)) {
                *last = way.into();
            }
            for entry in entries {
                entry.serialize(&mut out)?;
                from = entry.seal.claim.height;
            }
            out.flush()?;
            thread::sleep(HANDING_PERIOD);
        }
    }

    /// Reads what a predecessor [hands over](Self::hand_over), up to where its own entries begin.
    /// The entries must come in order, and their size and number are bounded.
    pub fn take_over(&self, input: impl Read) -> io::Result<()> {
        self.take_over_until(input, None, || false)
    }

    /// As [`Self::take_over`], which also ends if it has no version of its own, and `expects_none` soon.
    /// It gets none while its site is down, and from a new replica none before the serial's next tick.
    ///
    /// It follows the predecessor's `head`, and goes on from that, or joins it to its own first version.
    pub fn take_over_until(
        &self,
        input: impl Read,
        mut head: Option<Arc<Served>>,
        expects_none: impl FnMut() -> bool,
    ) -> io::Result<()> {
        let outcome = self.read_entries(input, &mut head, expects_none);
        head.inspect(|head| self.adopt(head));
        outcome
    }

    fn adopt(&self, head: &Arc<Served>) {
        let mut log = self.log();
        let Some((height, serial)) = log.first else { return self.record_in(&mut log, head) };
        let is_last =
            log.entries.range(..height).next_back().is_some_and(|it| *it.0 == head.height());
        drop(log);
        if is_last && let Some(first) = self.find(serial) {
            let entry = Entry::new(head, &first);
            self.log().insert(entry, self.max_bytes);
        }
    }

    fn read_entries(
        &self,
        input: impl Read,
        head: &mut Option<Arc<Served>>,
        mut expects_none: impl FnMut() -> bool,
    ) -> io::Result<()> {
        let (mut input, mut last_height, mut repeats) =
            (input.take(2 * self.max_bytes as u64), 0, 0);
        while repeats < MAX_REPEATS {
            let entry =
                Entry::deserialize_reader(&mut input.by_ref().take(MAX_HANDED_ENTRY_BYTES))?;
            let earlier = head.as_ref().filter(|it| it.height() < entry.seal.claim.height);
            let later =
                earlier.and_then(|it| entry.rebuild(it, &borsh::from_slice(&entry.undo).ok()?));
            let (expects_none, mut log, claim) = (expects_none(), self.log(), entry.seal.claim);
            let before = std::mem::replace(&mut last_height, claim.height);
            if claim.height < before {
                return Err(io::Error::other("the entries are out of order"));
            }
            if log.first.is_none_or(|(height, _)| claim.height < height) {
                *head = later.or(head.take());
                log.insert(entry, self.max_bytes);
            }
            let (height, serial) = match log.first {
                Some(first) => first,
                None if expects_none && claim.height == before => break,
                None => continue,
            };
            if claim.height >= height || claim.serial == serial {
                break;
            }
            repeats += usize::from(claim.height == before);
        }
        Ok(())
    }

    fn log(&self) -> MutexGuard<'_, Log> {
        let mut log = self.log.lock().unwrap_or_else(PoisonError::into_inner);
        let versions = std::mem::take(&mut *self.unentered());
        versions.into_iter().for_each(|version| self.record_in(&mut log, &version));
        log
    }

    fn unentered(&self) -> MutexGuard<'_, Vec<Arc<Served>>> {
        self.unentered.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
