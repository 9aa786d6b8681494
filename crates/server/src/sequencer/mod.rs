//! Keeps the order of one sender's updates, whatever hostile sites do.
//!
//! A signed update does not say what came before it, so a site that has two can have either executed
//! first. **Rule:** an update is shown to no site that may be hostile until the earlier ones that it
//! *overlaps* have their outcomes. Two overlap if a name in one is at or below a name in the other.
//! An address that is added also overlaps all of its delegation, whose glue is limited. Near a quota,
//! [all must keep their order](crate::quota_order).
//!
//! The sender at the far end of a connection may have sent more before it learns that an update has
//! no outcome. So such an update keeps its names until the same bytes come again. **Rule:** a
//! connection that has refused an update for that is [spent](Sequencer::is_spent), and is closed.
//! So nothing is held back for good, even behind an update that has expired.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use domain::base::iana::{Class, Rtype};
use septet_zone::Name;
use tokio::sync::SetOnce;

use crate::quota_order::{Account, Claim, Ticket};

/// Deeper names count as their ancestor at this depth below the zone, which only costs time.
const DEPTH: usize = 4;
/// The records, and the labels and pointers in their names, of any update that can be saved.
const MAX_RECORDS: usize = 1024;
const MAX_STEPS: usize = 32 * 1024;
const HEADER_BYTES: usize = 12;
/// A connection is also spent when its updates without an outcome keep more names than this.
const MAX_KEPT_NAMES: usize = 1024;

/// Hashes of a name's labels from the zone down, and then zeros. So those below it follow it.
type Path = [u32; DEPTH];
/// Whether an update has got its outcome, once that is known.
pub(crate) type End = Arc<SetOnce<bool>>;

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
    /// The numbers and names of the updates that ended without an outcome, by the same hash. None
    /// if the sender learns of that at once.
    kept: Option<HashMap<u64, (u64, Vec<Path>)>>,
    kept_names: usize,
    has_refused: bool,
    /// By signer.
    accounts: HashMap<Option<Name>, Account>,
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
    claim: Option<(Option<Name>, Ticket)>,
}

impl Sequencer {
    /// For a sender at the far end of a connection.
    pub fn of_connection() -> Self {
        let table = Table { kept: Some(HashMap::new()), ..Table::default() };
        Self { table: Arc::new(Mutex::new(table)), ..Self::default() }
    }

    /// Whether the connection should be read no more, and closed once all that was read is answered.
    pub fn is_spent(&self) -> bool {
        let table = lock(&self.table);
        table.has_refused || table.kept_names > MAX_KEPT_NAMES
    }

    /// Puts `message` behind all so far. Anything but a well-framed UPDATE overlaps nothing.
    pub fn enter(&self, message: &[u8], claim: Option<Claim>) -> Place {
        self.enter_knowing(message, claim, None)
    }

    /// The same at a site, which knows the room after all updates whose verdicts it has given.
    pub(crate) fn enter_at_site(&self, message: &[u8], most_bytes: i64, left_bytes: i64) -> Place {
        let claim = Claim { signer: None, most_bytes, expiry_s: None };
        self.enter_knowing(message, Some(claim), Some(left_bytes))
    }

    /// Frees what `message` may have kept at a site, since it has got its outcome.
    pub(crate) fn release(&self, message: &[u8]) {
        let (message, table) = (self.hasher.hash_one(message), &mut *lock(&self.table));
        table.release(message);
        table.with_account(&None, |account| account.forget((u32::MAX, message)));
    }

    fn enter_knowing(
        &self,
        message: &[u8],
        claim: Option<Claim>,
        left_bytes: Option<i64>,
    ) -> Place {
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
        table.release(message);
        let mut earlier = Vec::from_iter(paths.iter().flat_map(|it| table.last_overlapping(*it)));
        earlier.sort_unstable_by_key(Arc::as_ptr);
        earlier.dedup_by_key(|end| Arc::as_ptr(end));
        table.count += 1;
        table.open.extend(paths.iter().map(|path| ((*path, table.count), end.clone())));
        let number = table.count;
        let claim = claim.map(|Claim { signer, most_bytes, expiry_s }| {
            let ticket = Ticket { number, id: (expiry_s.unwrap_or(u32::MAX), message), most_bytes };
            earlier.push(table.with_account(&signer, |it| it.enter(&ticket, left_bytes)));
            (signer, ticket)
        });
        let entry = Arc::new(Entry {
            table: self.table.clone(),
            message,
            number,
            paths,
            earlier,
            end,
            claim,
        });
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
        let (mut paths, mut cuts, mut glue) = (Vec::new(), BTreeSet::new(), Vec::new());
        for index in 0..records {
            at = read_name(message, at, &mut labels, &mut steps_left)?;
            let (rtype, class) = (Rtype::from_int(u16_at(at)?), Class::from_int(u16_at(at + 2)?));
            at += 10 + usize::from(u16_at(at + 8)?);
            let below_zone = labels.iter().rev().skip(zone_labels);
            let mut hashes = below_zone.map(|it| self.hasher.hash_one(it.to_ascii_lowercase()));
            let path = std::array::from_fn(|_| hashes.next().map_or(0, |it| (it as u32).max(1)));
            match (index >= u16_at(6)?.into() && class == Class::IN).then_some(rtype) {
                Some(Rtype::NS) => drop(cuts.insert(path)),
                Some(Rtype::A | Rtype::AAAA) => glue.push(path),
                _ => {}
            }
            paths.push(path);
        }
        // Unless the update shows where the delegation begins, that may be just below the zone.
        glue.retain(|path| !(1..=DEPTH).any(|depth| cuts.contains(&cut(*path, depth, 0))));
        paths.extend(glue.into_iter().map(|path| cut(path, 1, 0)));
        Some(paths)
    }
}

/// The first labels of `path`, and then `fill`.
fn cut(path: Path, depth: usize, fill: u32) -> Path {
    std::array::from_fn(|k| if k < depth { path[k] } else { fill })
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
        let cut = move |depth, fill| cut(path, depth, fill);
        let last = |from: Path, to: (Path, u64)| self.open.range((from, 0)..to).next_back();
        let above = (0..depth).filter_map(move |it| last(cut(it, 0), (cut(it, 0), u64::MAX)));
        let lowest = last(path, (cut(depth, u32::MAX), u64::MAX));
        let below = std::iter::successors(lowest, move |((name, _), _)| last(path, (*name, 0)));
        above.chain(below).map(|(_, end)| end.clone())
    }

    /// A stranger can invent signers, so only an account that holds something is kept.
    fn with_account<R>(&mut self, signer: &Option<Name>, act: impl FnOnce(&mut Account) -> R) -> R {
        let new = || Account::new(self.kept.is_some());
        let account = self.accounts.entry(signer.clone()).or_insert_with(new);
        let result = act(account);
        if account.is_blank() {
            self.accounts.remove(signer);
        }
        result
    }

    fn release(&mut self, message: u64) {
        if let Some((number, paths)) = self.kept.as_mut().and_then(|it| it.remove(&message)) {
            self.kept_names -= paths.len();
            self.close(number, &paths);
        }
    }

    fn close(&mut self, number: u64, paths: &[Path]) {
        paths.iter().for_each(|path| drop(self.open.remove(&(*path, number))));
    }
}

impl Place {
    /// Waits until the update may be sent. False if it may not, because it could pass an earlier
    /// one whose outcome has stayed unknown.
    pub async fn turn(&self) -> bool {
        let Some(entry) = &self.0 else { return true };
        for end in &entry.earlier {
            if !*end.wait().await {
                lock(&entry.table).has_refused = true;
                return false;
            }
        }
        true
    }

    /// Whether no update is behind it. On entering, that fails only for a copy.
    pub fn is_last(&self) -> bool {
        self.0.as_ref().is_none_or(|entry| entry.number == lock(&entry.table).count)
    }

    /// With an outcome, it lets those behind it go.
    pub fn leave(self, has_outcome: bool) {
        self.leave_with(has_outcome, None);
    }

    /// The same, with the room that f + 1 sites have found in its quota after its outcome.
    pub fn leave_with(self, has_outcome: bool, left_bytes: Option<i64>) {
        let Some(entry) = self.0.filter(|_| has_outcome) else { return };
        if let Some((signer, ticket)) = &entry.claim {
            lock(&entry.table).with_account(signer, |account| {
                left_bytes.into_iter().for_each(|bytes| account.hear(ticket, bytes));
                account.leave(ticket, true);
            });
        }
        let _a_copy_was_first = entry.end.set(true);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let table = &mut *lock(&self.table);
        table.by_message.remove(&self.message);
        let lacks_outcome = self.end.set(false).is_ok();
        if let Some((signer, ticket)) = self.claim.as_ref().filter(|_| lacks_outcome) {
            table.with_account(signer, |account| account.leave(ticket, false));
        }
        match table.kept.as_mut().filter(|_| lacks_outcome) {
            Some(kept) => {
                table.kept_names += self.paths.len();
                kept.insert(self.message, (self.number, std::mem::take(&mut self.paths)));
            }
            None => table.close(self.number, &self.paths),
        }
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
                let first = sequencer.enter(&deleting(&["x", names[0]]), None);
                let second = sequencer.enter(&deleting(&[names[1], "y"]), None);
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
        let enter = |name| sequencer.enter(&deleting(&[name]), None);
        let [first, given_up, behind_it] = ["ink", "Ink", "INK"].map(enter);
        drop(given_up);
        assert_eq!(behind_it.turn().now_or_never(), Some(false));
        drop(behind_it);
        let last = enter("ns.ink");
        assert_eq!(last.turn().now_or_never(), None);
        first.leave(false);
        assert_eq!(last.turn().now_or_never(), Some(false));
    }

    /// The same, but it adds records of these types.
    fn adding(records: &[(&str, Rtype)]) -> Vec<u8> {
        let mut message = deleting(&[]);
        message[9] = records.len() as u8;
        for (name, rtype) in records {
            let record = deleting(&[name]).split_off(deleting(&[]).len());
            message.extend(&record[..record.len() - 10]);
            message.extend([rtype.to_int(), 1, 0, 60, 0].map(u16::to_be_bytes).as_flattened());
        }
        message
    }

    fn overlap(one: &[u8], other: &[u8]) -> bool {
        let sequencer = Sequencer::default();
        let [_first, second] = [one, other].map(|it| sequencer.enter(it, None));
        second.turn().now_or_never().is_none()
    }

    /// With 52 glue records under `ink`, a hostile site that had both could have the wrong one refused.
    #[test]
    fn an_update_that_adds_glue_keeps_its_order_with_all_others_of_its_delegation() {
        let glue = adding(&[("a.ns2.ink", Rtype::A)]);
        for other in [deleting(&["ns1.ink"]), adding(&[("ns3.ink", Rtype::AAAA)])] {
            assert!(overlap(&other, &glue) && overlap(&glue, &other), "a hostile site has both");
        }
        assert!(!overlap(&glue, &deleting(&["ns1.pen"])));
        let whole = adding(&[("ns.ink.co", Rtype::A), ("ink.co", Rtype::NS)]);
        assert!(overlap(&whole, &deleting(&["ns2.ink.co"])));
        assert!(!overlap(&whole, &deleting(&["pen.co"])));
    }

    /// As a guard and the client library do, with a claim of 10 bytes.
    fn claiming(sequencer: &Sequencer, signer: &str, message: &[u8]) -> Place {
        let claim = Claim { signer: signer.parse().ok(), most_bytes: 10, expiry_s: None };
        sequencer.enter(message, Some(claim))
    }

    fn turns<const N: usize>(places: [&Place; N]) -> [Option<bool>; N] {
        places.map(|it| it.turn().now_or_never())
    }

    #[test]
    fn an_update_that_needs_the_quota_of_another_name_waits_for_it() {
        let sequencer = Sequencer::default();
        let messages = [deleting(&["ink"]), adding(&[("pen", Rtype::NS)])];
        let [_first, second] = messages.map(|it| claiming(&sequencer, "r1.", &it));
        assert_eq!(turns([&second]), [None], "a hostile site can have both");
        assert_eq!(turns([&claiming(&sequencer, "r2.", &deleting(&["nib"]))]), [Some(true)]);
    }

    #[test]
    fn an_update_without_an_outcome_keeps_its_claim_and_tells_no_room_when_it_comes_again() {
        let sequencer = Sequencer::default();
        let enter = |name| claiming(&sequencer, "r1.", &deleting(&[name]));
        let [lost, behind_it] = ["a", "b"].map(enter);
        drop(lost);
        assert_eq!(turns([&behind_it]), [Some(false)]);
        drop(behind_it);
        enter("c").leave_with(true, Some(39));
        let [d, e] = ["d", "e"].map(enter);
        assert_eq!(turns([&d, &e]), [Some(true), None], "the lost one may still take its room");
        [d, e].into_iter().for_each(|it| it.leave(true));
        // A site that is behind has its outcome, and the room of that time.
        enter("a").leave_with(true, Some(1_000));
        let [f, g] = ["f", "g"].map(enter);
        assert_eq!(turns([&f, &g]), [Some(true), None]);
    }

    #[test]
    fn a_claim_ends_when_its_update_has_expired() {
        let sequencer = Sequencer::default();
        let claim = Claim { signer: "r1.".parse().ok(), most_bytes: 1_000, expiry_s: Some(1) };
        drop(sequencer.enter(&deleting(&["a"]), Some(claim)));
        let enter = |name| claiming(&sequencer, "r1.", &deleting(&[name]));
        enter("b").leave_with(true, Some(30));
        let [c, d] = ["c", "d"].map(enter);
        assert_eq!(turns([&c, &d]), [Some(true); 2]);
    }

    /// Updates end in any order, and each tells the room of any version from its own on.
    #[test]
    fn updates_that_are_shown_together_all_fit_in_any_order() {
        use rand::{RngExt, SeedableRng, rngs::StdRng};
        let mut most_shown = 0;
        for seed in 0..300 {
            let (mut rng, sequencer) = (StdRng::seed_from_u64(seed), Sequencer::default());
            let (mut room, mut held, mut shown, mut decided) = (200, vec![], vec![], vec![]);
            for step in 0..300 {
                match rng.random_range(0..3) {
                    0 => held.push(claiming(&sequencer, "r1.", &deleting(&[&step.to_string()]))),
                    1 if !shown.is_empty() => {
                        room -= rng.random_range(-4..=10).min(room);
                        decided.push((shown.swap_remove(rng.random_range(0..shown.len())), room));
                    }
                    2 if !decided.is_empty() => {
                        let at = rng.random_range(0..decided.len());
                        let (place, then): (Place, _) = decided.swap_remove(at);
                        place.leave_with(true, Some(if rng.random() { then } else { room }));
                    }
                    _ => {}
                }
                shown.extend(held.extract_if(.., |it| it.turn().now_or_never() == Some(true)));
                assert!(shown.len() < 2 || 10 * shown.len() as i64 <= room, "seed {seed}");
                most_shown = most_shown.max(shown.len());
            }
        }
        assert!(most_shown > 5);
    }

    /// A round of ordering takes 150 ms between sites that are 25 ms apart.
    #[test]
    #[should_panic(expected = "the last attempt takes")]
    fn known_bug_102_attempts_of_one_sender_on_one_name_take_a_round_each() {
        let (sequencer, mut rounds) = (Sequencer::default(), 0);
        let attempt = |id: u8| sequencer.enter(&[&[id], &deleting(&["ink"])[1..]].concat(), None);
        let mut open = Vec::from_iter((0..20).map(attempt));
        while !open.is_empty() {
            let going = open.extract_if(.., |it| it.turn().now_or_never().is_some());
            Vec::from_iter(going).into_iter().for_each(|it| it.leave(true));
            rounds += 1;
        }
        assert!(150 * rounds <= 2_000, "the last attempt takes {rounds} rounds");
    }

    #[test]
    fn an_update_without_an_outcome_keeps_its_names_until_it_comes_again() {
        let sequencer = Sequencer::of_connection();
        let play = |name, has_outcome| {
            let place = sequencer.enter(&deleting(&[name]), None);
            let may_go = place.turn().now_or_never().unwrap();
            place.leave(may_go && has_outcome);
            may_go
        };
        assert!(play("ink", false) && play("pen", true) && play("ink", true) && play("Ink", false));
        assert!(!sequencer.is_spent());
        assert!(!play("INK", true) && sequencer.is_spent());

        let sequencer = Sequencer::of_connection();
        for number in 0..=MAX_KEPT_NAMES {
            assert!(!sequencer.is_spent());
            drop(sequencer.enter(&deleting(&[&number.to_string()]), None));
        }
        assert!(sequencer.is_spent());
    }

    #[test]
    fn a_copy_has_the_place_of_its_original() {
        let sequencer = Sequencer::default();
        let names = ["ink", "ns.ink", "ink", "ns.ink"];
        let [first, second, copies @ ..] = names.map(|it| sequencer.enter(&deleting(&[it]), None));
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
