//! Keeps the order of one sender's updates, whatever hostile sites do.
//!
//! A signed update does not say what came before it, so a site that has two can have either executed
//! first. **Rule:** an update is shown to no site that may be hostile until the earlier ones that it
//! *overlaps* have their outcomes. Two overlap if a name in one is at or below a name in the other.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tokio::sync::SetOnce;

/// Deeper names count as their ancestor at this depth below the zone, which only costs time.
const DEPTH: usize = 4;
/// The records, and the labels and pointers in their names, of any update that can be saved.
const MAX_RECORDS: usize = 1024;
const MAX_STEPS: usize = 32 * 1024;
const HEADER_BYTES: usize = 12;

/// Hashes of a name's labels from the zone down, and then zeros. So those below it follow it.
type Path = [u32; DEPTH];
/// Whether an update has got its outcome, once that is known.
type End = Arc<SetOnce<bool>>;

/// The updates of one sender that are under way. Clones share them.
#[derive(Clone, Default)]
pub struct Sequencer {
    table: Arc<Mutex<Table>>,
    hasher: RandomState,
}

#[derive(Default)]
struct Table {
    /// By name, and then in the sender's order.
    open: BTreeMap<(Path, u64), End>,
    /// By a hash of the whole message.
    by_message: HashMap<u64, Weak<Entry>>,
    count: u64,
}

/// One update's place in that order, which its copies share. Dropping the last says that its outcome
/// is unknown.
pub struct Place(Option<Arc<Entry>>);

struct Entry {
    table: Arc<Mutex<Table>>,
    message: u64,
    number: u64,
    paths: Vec<Path>,
    earlier: Vec<End>,
    end: End,
}

impl Sequencer {
    /// Puts `message` behind all so far. Anything but a well-framed UPDATE overlaps nothing.
    pub fn enter(&self, message: &[u8]) -> Place {
        let Some(mut paths) = self.paths(message).filter(|paths| !paths.is_empty()) else {
            return Place(None);
        };
        paths.sort_unstable();
        paths.dedup();
        let (message, end) = (self.hasher.hash_one(message), End::default());
        let table = &mut *lock(&self.table);
        if let Some(original) = table.by_message.get(&message).and_then(Weak::upgrade) {
            return Place(Some(original));
        }
        let mut earlier = Vec::from_iter(paths.iter().flat_map(|it| table.last_overlapping(*it)));
        earlier.sort_unstable_by_key(Arc::as_ptr);
        earlier.dedup_by_key(|end| Arc::as_ptr(end));
        table.count += 1;
        table.open.extend(paths.iter().map(|path| ((*path, table.count), end.clone())));
        let number = table.count;
        let entry =
            Arc::new(Entry { table: self.table.clone(), message, number, paths, earlier, end });
        table.by_message.insert(message, Arc::downgrade(&entry));
        Place(Some(entry))
    }

    /// Those of the prerequisites and changes. A stranger may have made `message`.
    fn paths(&self, message: &[u8]) -> Option<Vec<Path>> {
        let u16_at = |at: usize| Some(u16::from_be_bytes(*message.get(at..)?.first_chunk()?));
        let records = usize::from(u16_at(6)?) + usize::from(u16_at(8)?);
        let is_update = message[2] & 0xf8 == 0x28 && u16_at(4)? == 1;
        (is_update && records <= MAX_RECORDS).then_some(())?;
        let (mut labels, mut steps_left) = (Vec::new(), MAX_STEPS);
        let mut at = read_name(message, HEADER_BYTES, &mut labels, &mut steps_left)? + 4;
        let zone_labels = labels.len();
        let path = |_| {
            at = read_name(message, at, &mut labels, &mut steps_left)? + 10;
            at += usize::from(u16_at(at - 2)?);
            let below_zone = labels.iter().rev().skip(zone_labels);
            let mut hashes = below_zone.map(|it| self.hasher.hash_one(it.to_ascii_lowercase()));
            Some(std::array::from_fn(|_| hashes.next().map_or(0, |hash| (hash as u32).max(1))))
        };
        (0..records).map(path).collect()
    }
}

/// Reads the name at `at` into `labels`, and gives the offset at which it ends.
fn read_name<'a>(
    message: &'a [u8],
    mut at: usize,
    labels: &mut Vec<&'a [u8]>,
    steps_left: &mut usize,
) -> Option<usize> {
    labels.clear();
    let mut end = None;
    loop {
        *steps_left = steps_left.checked_sub(1)?;
        match *message.get(at..)? {
            [0, ..] => return Some(end.unwrap_or(at + 1)),
            [high @ 0xc0..=0xff, low, ..] => {
                end.get_or_insert(at + 2);
                at = u16::from_be_bytes([high & 0x3f, low]).into();
            }
            [length @ 1..=63, ref rest @ ..] => {
                labels.push(rest.get(..length.into())?);
                at += 1 + usize::from(length);
            }
            _ => return None,
        }
    }
}

impl Table {
    /// The last update for each name at, above or below `path`. It waits for the others in turn.
    fn last_overlapping(&self, path: Path) -> impl Iterator<Item = End> {
        let depth = path.iter().take_while(|label| **label != 0).count();
        let cut =
            move |depth, fill| std::array::from_fn(|k| if k < depth { path[k] } else { fill });
        let last = |from: Path, to: (Path, u64)| self.open.range((from, 0)..to).next_back();
        let above = (0..depth).filter_map(move |it| last(cut(it, 0), (cut(it, 0), u64::MAX)));
        let lowest = last(path, (cut(depth, u32::MAX), u64::MAX));
        let below = std::iter::successors(lowest, move |((name, _), _)| last(path, (*name, 0)));
        above.chain(below).map(|(_, end)| end.clone())
    }
}

impl Place {
    /// Waits until the update may be sent. False if it may not, because it could pass an earlier
    /// one whose outcome has stayed unknown.
    pub async fn turn(&self) -> bool {
        for end in self.0.iter().flat_map(|entry| &entry.earlier) {
            if !*end.wait().await {
                return false;
            }
        }
        true
    }

    /// With an outcome, it lets those behind it go.
    pub fn leave(self, has_outcome: bool) {
        let _a_copy_was_first = self.0.filter(|_| has_outcome).map(|entry| entry.end.set(true));
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let table = &mut *lock(&self.table);
        self.paths.iter().for_each(|path| drop(table.open.remove(&(*path, self.number))));
        table.by_message.remove(&self.message);
        let _has_an_outcome = self.end.set(false);
    }
}

fn lock(table: &Mutex<Table>) -> MutexGuard<'_, Table> {
    table.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
pub(crate) mod tests {
    use futures::FutureExt;

    use super::*;

    /// An update of `quill.` that deletes these names, which leave the zone's own out.
    pub fn deleting(names: &[&str]) -> Vec<u8> {
        let mut message = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01".to_vec();
        message[9] = names.len() as u8;
        for name in names {
            for label in name.split_terminator('.') {
                message.push(label.len() as u8);
                message.extend(label.bytes());
            }
            message.extend(b"\xc0\x0c\0\xff\0\xff\0\0\0\0\0\0");
        }
        message
    }

    #[test]
    fn an_update_waits_only_for_names_at_above_or_below_its_own() {
        for (one, other, overlaps) in [
            ("ink", "INK", true),
            ("ink", "ns.ink", true),
            ("", "ink", true),
            ("e.d.c.b.a", "f.e.d.c.b.a", true),
            ("ink", "pen", false),
            ("ink.co", "pen.co", false),
        ] {
            for names in [[one, other], [other, one]] {
                let sequencer = Sequencer::default();
                let first = sequencer.enter(&deleting(&["x", names[0]]));
                let second = sequencer.enter(&deleting(&[names[1], "y"]));
                assert_eq!(first.turn().now_or_never(), Some(true));
                assert_eq!(second.turn().now_or_never().is_none(), overlaps, "{names:?}");
                first.leave(true);
                assert_eq!(second.turn().now_or_never(), Some(true));
                drop(second);
                assert!(lock(&sequencer.table).open.is_empty());
            }
        }
    }

    #[test]
    fn no_update_is_sent_past_one_that_is_open_or_has_stayed_unknown() {
        let sequencer = Sequencer::default();
        let enter = |name| sequencer.enter(&deleting(&[name]));
        let [first, given_up, behind_it] = ["ink", "Ink", "INK"].map(enter);
        drop(given_up);
        assert_eq!(behind_it.turn().now_or_never(), Some(false));
        drop(behind_it);
        let last = enter("ns.ink");
        assert_eq!(last.turn().now_or_never(), None);
        first.leave(false);
        assert_eq!(last.turn().now_or_never(), Some(false));
    }

    /// With 52 glue records under `ink`, a hostile site that has both can have the second refused.
    #[test]
    #[should_panic(expected = "a hostile site can have both")]
    fn known_bug_31_an_update_that_needs_the_room_of_another_name_does_not_wait_for_it() {
        let sequencer = Sequencer::default();
        let mut adding = deleting(&["ns2.ink"]);
        adding.splice(adding.len() - 10.., *b"\0\x01\0\x01\0\0\0\x3c\0\x04\xc0\0\x02\x01");
        let [_first, second] = [deleting(&["ns1.ink"]), adding].map(|it| sequencer.enter(&it));
        assert!(second.turn().now_or_never().is_none(), "a hostile site can have both");
    }

    #[test]
    fn a_copy_has_the_place_of_its_original() {
        let sequencer = Sequencer::default();
        let names = ["ink", "ns.ink", "ink", "ns.ink"];
        let [first, second, copies @ ..] = names.map(|it| sequencer.enter(&deleting(&[it])));
        assert_eq!(copies.each_ref().map(|it| it.turn().now_or_never()), [Some(true), None]);
        first.leave(false);
        assert_eq!(second.turn().now_or_never(), None);
        let [copy, _] = copies;
        copy.leave(true);
        assert_eq!(second.turn().now_or_never(), Some(true));
    }

    #[test]
    fn a_name_that_points_at_itself_or_is_cut_short_overlaps_nothing() {
        let (sequencer, mut message) = (Sequencer::default(), deleting(&["ink"]));
        (0..message.len()).for_each(|end| assert_eq!(sequencer.paths(&message[..end]), None));
        message[28] = 23;
        assert_eq!(sequencer.paths(&message), None);
    }
}
