//! Keeps the order of one sender's updates, whatever hostile sites do.
//!
//! A stock update does not say what came before it, so a site that has two can have either executed
//! first. **Rule:** an update is shown to no site that may be hostile until the earlier ones that it
//! *overlaps* have their outcomes. Two overlap if a name in one is at or below a name in the other.
//! An address that is added also overlaps all of its delegation, whose glue is limited. Near a quota,
//! [all must keep their order](crate::quota_order). A sender that signs its updates itself can name the
//! [overlapped](Place::overlapped) ones in each instead, and the sites then refuse any other order.
//!
//! The sender at the far end of a connection may have sent more before it learns that an update has
//! no outcome. So such an update keeps its names and its place in the order, until the same bytes come
//! again or it has [expired for good](Dated). **Rule:** a connection that has refused an update for
//! that, and on which the earlier one does not come again, is [spent](Sequencer::spent_at), and is
//! closed. So nothing is held back for good behind an update that its sender has given up.

pub(crate) mod paths;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::num::NonZeroU64;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use septet_zone::Name;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use self::paths::{APEX, Path, cut, paths};
use crate::quota_order::{Account, Amount, Claim, Ticket};

/// A connection is also spent when its updates without an outcome keep more names than this.
const MAX_KEPT_NAMES: usize = 1024;
/// What one name of an update takes in the table.
const NAME_BYTES: usize = 64;
/// The time that a sender has after such a refusal, to send the earlier update again.
const TIME_TO_SEND_AGAIN: Duration = Duration::from_secs(2);

/// Whether an update has got its outcome, once that is known.
pub(crate) type End = Arc<SetOnce<bool>>;

/// What a site knows of an update that may yet take effect. Its signature has not been checked.
#[derive(Clone, Debug, PartialEq)]
pub struct Stakes {
    /// Its registrar.
    pub signer: Option<Name>,
    /// What it can add to that registrar's quota at most.
    pub most_bytes: i64,
    /// What is left of the quota and the brake, after all updates whose verdicts have been given.
    pub left: Amount,
    /// How its signature's times stand to the log's date.
    pub dated: Dated,
    /// See [`Claim::zone_serial`].
    pub zone_serial: Option<u32>,
}

impl Stakes {
    /// For an update of no registrar.
    pub const NONE: Self = Self {
        signer: None,
        most_bytes: 0,
        left: Amount { bytes: i64::MAX, deletions: i64::MAX },
        dated: Dated::InDoubt,
        zone_serial: None,
    };
}

/// The log's date may be wrong, and an update that has expired by it may become valid again.
/// **Rule:** it gives up its names only when its sender has agreed, by sending a current update whose
/// validity begins after its own has ended. The numbers are Unix times.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dated {
    /// It is valid, and has been since then.
    ValidFrom(u32),
    /// It has expired, and no step of the clocks accounts for that.
    ExpiredAt(u32),
    /// It is signed for a later time.
    Early,
    /// None of these.
    InDoubt,
}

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
    /// The updates that ended without an outcome, by the same hash. None if the sender learns of that
    /// at once.
    kept: Option<HashMap<u64, Kept>>,
    kept_names: usize,
    /// The expiries and hashes of those among them that have expired.
    expired: BTreeSet<(u32, u64)>,
    /// The numbers of the open and kept updates that are [early](Claim::is_early), or wait for such a one.
    early: BTreeSet<u64>,
    /// When an update was first refused for an earlier one, since such a one last came again.
    refused_at: Option<Instant>,
    /// By signer.
    accounts: HashMap<Option<Name>, Account>,
}

struct Kept {
    number: u64,
    paths: Vec<Path>,
    signer: Option<Name>,
    expired_s: Option<u32>,
}

/// One update's place in that order, which its copies share. Dropping the last says that its outcome
/// is unknown.
pub struct Place(Option<Arc<Entry>>);

struct Entry {
    table: Arc<Mutex<Table>>,
    message: u64,
    /// Counts the updates that have entered, also those that came again.
    arrival: u64,
    /// Its arrival when it first came, which is its place in the order of its names.
    number: u64,
    expired_s: Option<u32>,
    paths: Vec<Path>,
    /// The updates that it overlaps, by their numbers, and last its turn in the quota, with none.
    earlier: Vec<(Option<NonZeroU64>, End)>,
    /// At most so many names were looked at to find those.
    looked_at: usize,
    end: End,
    claim: Option<(Option<Name>, Ticket)>,
}

impl Sequencer {
    /// For a sender at the far end of a connection.
    pub fn of_connection() -> Self {
        let table = Table { kept: Some(HashMap::new()), ..Table::default() };
        Self { table: Arc::new(Mutex::new(table)), ..Self::default() }
    }

    /// From when the connection should be read no more, and closed once all that was read is answered.
    pub fn spent_at(&self) -> Option<Instant> {
        let table = lock(&self.table);
        let is_full = table.kept_names > MAX_KEPT_NAMES;
        is_full.then(Instant::now).or(table.refused_at.map(|at| at + TIME_TO_SEND_AGAIN))
    }

    /// Whether an update that has ended without an outcome still keeps its place.
    pub fn is_in_doubt(&self) -> bool {
        lock(&self.table).kept_names > 0
    }

    pub(crate) fn keep_warm(&self) {
        crate::listener::keep_warm(&*self.table);
    }

    /// Puts `message` behind all so far. Anything but a well-framed UPDATE overlaps nothing.
    pub fn enter(&self, message: &[u8], claim: Option<Claim>) -> Place {
        self.enter_knowing(message, claim, None, Dated::InDoubt)
    }

    /// The same at a site, which knows more.
    pub(crate) fn enter_at_site(&self, message: &[u8], stakes: Stakes) -> Place {
        let Stakes { signer, most_bytes, left, dated, zone_serial } = stakes;
        let claim = Claim {
            signer,
            most_bytes,
            expiry_s: None,
            is_early: dated == Dated::Early,
            zone_serial,
        };
        let place = self.enter_knowing(message, Some(claim), Some(left), dated);
        // It will get no outcome. By ending now, it can give its names up to the very next update.
        let is_in_vain = matches!(dated, Dated::ExpiredAt(_)) && place.turn_now() == Some(true);
        if is_in_vain { Place(None) } else { place }
    }

    /// Takes in the room that is now left in a quota at a site.
    pub(crate) fn learn_room(&self, Stakes { signer, left, .. }: &Stakes) {
        lock(&self.table).with_account(signer, |account| account.learn_room(*left));
    }

    /// Frees what `message` may have kept at a site, since it can take no more effect.
    pub(crate) fn release(&self, message: &[u8]) {
        lock(&self.table).release(self.hasher.hash_one(message));
    }

    fn enter_knowing(
        &self,
        message: &[u8],
        claim: Option<Claim>,
        left: Option<Amount>,
        dated: Dated,
    ) -> Place {
        let Some((mut paths, serial, deletions)) =
            paths(&self.hasher, message).filter(|it| !it.0.is_empty())
        else {
            return Place(None);
        };
        paths.sort_unstable();
        paths.dedup();
        let (message, end) = (self.hasher.hash_one(message), End::default());
        let table = &mut *lock(&self.table);
        if let Some(original) = table.by_message.get(&message).and_then(Weak::upgrade) {
            return Place(Some(original));
        }
        if let Dated::ValidFrom(inception_s) = dated {
            table.release_expired_before(inception_s);
        }
        table.count += 1;
        let arrival = table.count;
        let number = table.take_kept(message).map_or(arrival, |kept| kept.number);
        let mut earlier =
            Vec::from_iter(paths.iter().flat_map(|it| table.last_overlapping(*it, number)));
        earlier.sort_unstable_by_key(|(number, _)| *number);
        earlier.dedup_by_key(|(number, _)| *number);
        let is_early = claim.as_ref().is_some_and(|it| it.is_early)
            || earlier.iter().any(|(number, _)| table.early.contains(number));
        let looked_at = earlier.capacity();
        let mut earlier =
            Vec::from_iter(earlier.into_iter().map(|(number, end)| (NonZeroU64::new(number), end)));
        if is_early {
            table.early.insert(number);
            // Rule: an update that requires a serial which the zone has reached cannot take effect after
            // any other change. So those of other names need not wait for it to keep the order.
            let serials = claim.as_ref().and_then(|it| it.zone_serial).zip(serial);
            if serials
                .is_some_and(|(zone, required)| zone.wrapping_sub(required).cast_signed() >= 0)
            {
                paths.retain(|path| *path != APEX);
            }
        }
        table.open.extend(paths.iter().map(|path| ((*path, number), end.clone())));
        let claim = claim.and_then(|Claim { signer, most_bytes, expiry_s, .. }| {
            let id = (expiry_s.unwrap_or(u32::MAX), message);
            if is_early {
                table.with_account(&signer, |account| account.forget(id));
                return None;
            }
            let ticket =
                Ticket { number: arrival, id, most: Amount { bytes: most_bytes, deletions } };
            earlier.push((None, table.with_account(&signer, |it| it.enter(&ticket, left))));
            Some((signer, ticket))
        });
        let entry = Arc::new(Entry {
            table: self.table.clone(),
            message,
            arrival,
            number,
            expired_s: if let Dated::ExpiredAt(expiry_s) = dated { Some(expiry_s) } else { None },
            paths,
            earlier,
            looked_at,
            end,
            claim,
        });
        table.by_message.insert(message, Arc::downgrade(&entry));
        Place(Some(entry))
    }
}

impl Table {
    /// The last update before `number` for each name at, above or below `path`. It waits for the
    /// others in turn.
    fn last_overlapping(&self, path: Path, number: u64) -> impl Iterator<Item = (u64, End)> {
        let depth = path.iter().take_while(|label| **label != 0).count();
        let name_before =
            move |end| self.open.range((path, 0)..end).next_back().map(|(key, _)| key.0);
        let lowest = name_before((cut(path, depth, u32::MAX), u64::MAX));
        let below = std::iter::successors(lowest, move |name| name_before((*name, 0)));
        let above = (0..depth).map(move |depth| cut(path, depth, 0));
        let last = move |name| self.open.range((name, 0)..(name, number)).next_back();
        above.chain(below).filter_map(last).map(|((_, number), end)| (*number, end.clone()))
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

    fn take_kept(&mut self, message: u64) -> Option<Kept> {
        let kept = self.kept.as_mut()?.remove(&message)?;
        self.kept_names -= kept.paths.len().max(1);
        self.close(kept.number, &kept.paths);
        kept.expired_s.map(|expiry_s| self.expired.remove(&(expiry_s, message)));
        Some(kept)
    }

    fn release(&mut self, message: u64) {
        if let Some(Kept { signer, .. }) = self.take_kept(message) {
            self.with_account(&signer, |account| account.forget((u32::MAX, message)));
            self.refused_at = None;
        }
    }

    fn release_expired_before(&mut self, time_s: u32) {
        while let Some(&(_, message)) = self.expired.first().filter(|it| it.0 < time_s) {
            self.expired.pop_first();
            self.release(message);
        }
    }

    fn close(&mut self, number: u64, paths: &[Path]) {
        self.early.remove(&number);
        paths.iter().for_each(|path| drop(self.open.remove(&(*path, number))));
    }
}

impl Place {
    /// Waits until the update may be sent. False if it may not, because it could pass an earlier
    /// one whose outcome has stayed unknown.
    pub async fn turn(&self) -> bool {
        for (_, end) in self.earlier() {
            if !*end.wait().await {
                break;
            }
        }
        self.turn_now() == Some(true)
    }

    /// The part of [`Self::turn`] that is for the quota. It is enough for an update whose signature says
    /// that it follows the [overlapped](Self::overlapped) ones.
    pub async fn turn_in_quota(&self) -> bool {
        match self.earlier().last() {
            Some((None, turn)) => *turn.wait().await,
            _ => true,
        }
    }

    /// None if it overlaps nothing, whatever comes.
    pub fn number(&self) -> Option<u64> {
        Some(self.0.as_ref()?.number)
    }

    /// The numbers of the open updates that it came right behind, in their order.
    pub fn overlapped(&self) -> impl Iterator<Item = u64> {
        self.earlier().iter().filter_map(|(number, _)| number.map(NonZeroU64::get))
    }

    /// The most that it can take of a quota and the brake, and how many names it has.
    pub fn claim(&self) -> (Amount, usize) {
        let of = |it: &Entry| Some((it.claim.as_ref()?.1.most, it.paths.len()));
        self.0.as_deref().and_then(of).unwrap_or_default()
    }

    fn earlier(&self) -> &[(Option<NonZeroU64>, End)] {
        self.0.as_ref().map_or(&[], |entry| &entry.earlier)
    }

    /// What [`Self::turn`] gives, unless it must wait.
    pub(crate) fn turn_now(&self) -> Option<bool> {
        let Some(entry) = &self.0 else { return Some(true) };
        for (_, end) in &entry.earlier {
            if !*end.get()? {
                lock(&entry.table).refused_at.get_or_insert_with(Instant::now);
                return Some(false);
            }
        }
        if entry.number != entry.arrival {
            lock(&entry.table).refused_at = None;
        }
        Some(true)
    }

    /// The memory that it takes at most. That also bounds the time that entering took.
    pub(crate) fn bytes(&self) -> usize {
        let bytes =
            |it: &Entry| (it.looked_at + 1) * size_of::<(u64, End)>() + it.paths.len() * NAME_BYTES;
        self.0.as_deref().map_or(0, bytes)
    }

    /// Whether no update is behind it. On entering, that fails only for a copy.
    pub fn is_last(&self) -> bool {
        self.0.as_ref().is_none_or(|entry| entry.arrival == lock(&entry.table).count)
    }

    /// With an outcome, it lets those behind it go.
    pub fn leave(self, has_outcome: bool) {
        self.leave_with(has_outcome, None);
    }

    /// The same, with the room that f + 1 sites have found in its quota after its outcome.
    pub fn leave_with(self, has_outcome: bool, left: Option<Amount>) {
        let Some(entry) = self.0.filter(|_| has_outcome) else { return };
        if let Some((signer, ticket)) = &entry.claim {
            lock(&entry.table).with_account(signer, |account| {
                left.into_iter().for_each(|left| account.hear(ticket, left));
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
                table.kept_names += self.paths.len().max(1);
                let Self { message, number, expired_s, .. } = *self;
                let (paths, signer) =
                    (std::mem::take(&mut self.paths), self.claim.take().and_then(|it| it.0));
                kept.insert(message, Kept { number, paths, signer, expired_s });
                table.expired.extend(expired_s.map(|expiry_s| (expiry_s, message)));
            }
            None => table.close(self.number, &self.paths),
        }
    }
}

fn lock(table: &Mutex<Table>) -> MutexGuard<'_, Table> {
    table.lock().unwrap_or_else(PoisonError::into_inner)
}
