//! Where all replicated state other than the zone lies in its trie.
//!
//! A key's first byte says what it holds. Values are borsh. Because the books are a trie like
//! the zone, they are sealed, stored and transferred by the same code.

use crate::{
    Affairs, Clock, Level, Registrar, Renewal, Schedule, Spans, operators::Proposal,
    purpose::Purpose, update::Refusal, update::Request,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_zone::{
    Name, Owner,
    proof::ProvenLeaf,
    trie::{Changes, Hash, Key, Trie},
};
use std::sync::Arc;

pub(crate) const PROGRESS: Key = key(0x00);
pub(crate) const ROSTER: Key = key(0x10);
const PERIOD: Key = key(0x20);
const OPEN: Key = key(0x30);
const CHARTER: Key = key(0x40);
pub(crate) const ZONE_KEYS: Key = key(0x42);
/// Present while a rollover waits.
pub(crate) const STOPWATCH: Key = key(0x43);
/// The date of the last tick under a serial period.
pub(crate) const TICK_DATE: Key = key(0x44);
/// How many serials orders have skipped, if any.
pub(crate) const SKIPPED_SERIALS: Key = key(0x45);
/// The steady time at which the sites may again have a whole burst of ticks for their older SOAs.
pub(crate) const TICK_BUCKET: Key = {
    let mut key = TICK_DATE;
    key[19] = 1;
    key
};
/// At an old level, in place of [`SEATS`].
const TURNS: Key = key(0x48);
const SEATS: Key = key(0x49);
pub(crate) const DELAYS: Key = key(0x4a);
/// An entry for each site key that has been in force, and whose replacement has been ordered.
const OUTGOING_MACHINES: Key = key(0x4c);
pub(crate) const REGISTRARS: Key = key(0x50);
pub(crate) const ROLES: Key = key(0x54);
pub(crate) const QUOTAS: Key = key(0x58);
pub(crate) const REDIRECTION_ALARMS: Key = key(0x59);
pub(crate) const BRAKE_LIMITS: Key = key(0x5a);
pub(crate) const REDIRECTION_LIMITS: Key = key(0x5b);
pub(crate) const BRAKE_LOGS: Key = key(0x5c);
pub(crate) const REDIRECTION_LOGS: Key = key(0x5d);
pub(crate) const BRAKE_REFUSALS: Key = key(0x5e);
/// Those from [below level 9](crate::legacy::outcomes).
pub(crate) const OUTCOMES: Key = key(0x60);
pub(crate) const OUTCOME_PAGES: Key = key(0x64);
pub(crate) const REPLAY_FLOORS: Key = key(0x68);
pub(crate) const USAGE: Key = key(0x6c);
/// The sum of what the registrars without a quota of their own have used.
pub(crate) const POOL: Key = key(0x6d);
/// How many registrars have the default quota.
pub(crate) const POOL_MEMBERS: Key = {
    let mut key = POOL;
    key[1] = 1;
    key
};
/// Present while the search for outcomes to forget is part of the way through them.
pub(crate) const FORGETTING: Key = key(0x6e);
/// The same for the pages of outcomes.
pub(crate) const FORGETTING_PAGES: Key = {
    let mut key = FORGETTING;
    key[19] = 1;
    key
};
/// How many delegations are in the DNS.
pub(crate) const DELEGATIONS: Key = key(0x6f);
pub(crate) const DECISIONS: Key = key(0x70);
/// How many orders have been carried out on each subject.
pub(crate) const ORDER_COUNTS: Key = key(0x71);
/// At level 8, how often each order such as `freeze` or `lock` has been carried out.
pub(crate) const SWITCHES: Key = key(0x72);
/// At level 8, if the cluster began below it: the latest expiry of the orders from before.
pub(crate) const LEFT_OVERS_UNTIL: Key = key(0x73);
/// The longest TTL that the zone has ever had, unless it was imported below level 8.
pub(crate) const LONGEST_TTL: Key = key(0x74);
/// The hosts whose [held glue is yet to change](crate::glue_queue).
pub(crate) const GLUE_QUEUE: Key = key(0x76);
/// Present while updates are frozen.
pub(crate) const FROZEN: Key = key(0x78);
/// The Unix time of the last thaw, if there has been one. It is never after the log's latest date.
pub(crate) const LAST_THAW: Key = {
    let mut key = FROZEN;
    key[19] = 1;
    key
};
/// Present once the cluster has had a serial period.
pub(crate) const TICKER: Key = key(0x7a);
/// Present unless the entries of names are kept by the [old rules](crate::legacy::names).
pub(crate) const MENDED: Key = key(0x7b);
/// Present while old data [bars](crate::legacy::bar) the raise of the level.
pub(crate) const BAR: Key = {
    let mut key = MENDED;
    key[19] = 1;
    key
};
pub(crate) const UNDELEGATED: Key = key(0x7c);
/// The records of held names. One proof covers these and the entries before them.
pub(crate) const HELD: Key = key(0x7d);
pub(crate) const HOST_USERS: Key = key(0x7e);
/// For each name that has held names below it, how many.
pub(crate) const HELD_BELOW: Key = key(0x7f);
/// The totals of the history [below level 9](crate::legacy::history).
pub(crate) const HISTORY: Key = key(0x80);
/// Present if the zone may have had changes in an earlier cluster. One proof covers this and [`HISTORY`].
pub(crate) const EARLIER_LIFE: Key = {
    let mut key = HISTORY;
    key[19] = 1;
    key
};
/// Each registrar's last deletions of names that were free. That proof covers these too.
pub(crate) const IDLE_DELETIONS: Key = {
    let mut key = HISTORY;
    key[19] = 2;
    key
};
/// The last [steps](crate::history::Steps) of the log's date. That proof covers them too.
pub(crate) const DATE_STEPS: Key = {
    let mut key = HISTORY;
    key[19] = 3;
    key
};
pub(crate) const HISTORY_QUEUE: Key = key(0x88);
pub(crate) const HISTORY_PAGES: Key = key(0x90);
/// For each name that is held, the change that has given it its holds.
pub(crate) const HOLD_CHANGES: Key = key(0x98);
/// That of the [chain of changes](crate::chain).
pub(crate) const CHAIN_HEAD: Key = key(0xa0);
/// One proof covers these and the head.
pub(crate) const CHAIN_VOLUMES: Key = key(0xa1);
pub(crate) const CHAIN_DIGESTS: Key = key(0xa2);
pub(crate) const CHAIN_LINKS: Key = key(0xa3);
/// That of the zone's hashes, from level 9 on.
pub(crate) const SALT: Key = key(0xbf);
/// Secret numbers. Each range of entries that tell of names or owners has one, so no hash beside the
/// path to a public entry lets a stranger test a guess. The last also keeps [`SALT`] out of excerpts.
pub(crate) const BLINDS: [Key; 4] = [key(0x5f), key(0x6b), key(0x79), key(0xbe)];
/// A re-founded cluster carries it over, so that its seals agree with its predecessor's.
pub(crate) const PAUSES: Key = key(0xc0);

const fn key(tag: u8) -> Key {
    let mut key = [0; 20];
    key[0] = tag;
    key
}

/// Where the log stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The height of the last block.
    pub height: u64,
    /// Its digest.
    pub digest: Hash,
    /// Its date, since 1970. It can go back, so no timeout runs on it.
    pub time_ms: u64,
    /// The steady time, and what uptime says of the date.
    pub clock: Clock,
    /// The consensus epoch of the next block.
    pub epoch: u64,
    /// The digest of the block from which that epoch starts.
    pub anchor: Hash,
    /// How far signing has come.
    pub renewal: Renewal,
    /// The rules for the next block. While a block is executed, those for that block.
    ///
    /// It is encoded last, and takes the rest of the input.
    #[borsh(serialize_with = "Level::write_last", deserialize_with = "Level::read_last")]
    pub level: Level,
}

/// A registrar, as the books know it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// Its mark on the delegations that it owns.
    pub owner: Owner,
    /// Its name and key.
    pub registrar: Registrar,
    /// The [dates that the log had had](Clock::dates_had) when its key came into force.
    pub dates_before_key: Spans,
    /// The keys that it has had before, oldest first. They sign nothing new, but what one of
    /// them has signed is still told its outcome.
    pub earlier_keys: Vec<[u8; 32]>,
    /// The operators have suspended it.
    pub suspended: bool,
}

impl Account {
    /// Reads `entry`, if its path shows it among the accounts in the books that have this root.
    pub fn proven_by(entry: &ProvenLeaf, books_root: &Hash) -> Option<Self> {
        let is_proven = entry.path.root(&entry.key, &entry.value) == *books_root;
        (is_proven && entry.key[0] == REGISTRARS[0])
            .then(|| borsh::from_slice(&entry.value).ok())?
    }

    /// As [`Self::proven_by`] for each of `entries`, if those are all accounts, in order.
    pub fn all_proven_by(entries: &[ProvenLeaf], books_root: &Hash) -> Option<Vec<Self>> {
        let accounts =
            entries.iter().map(|it| Self::proven_by(it, books_root)).collect::<Option<_>>()?;
        entries.is_sorted_by(|a, b| a.key < b.key).then_some(())?;
        let alone = Trie::from_sorted(entries.iter().map(|it| (it.key, &it.value)));
        let has_no_others = |first: &ProvenLeaf| {
            alone.prove(&first.key).is_some_and(|it| it.below(8) == first.path.below(8))
        };
        entries.first().is_none_or(has_no_others).then_some(accounts)
    }

    /// Whether `request` is valid at a date that the log had before its key. It may have been
    /// refused then, so neither this key nor a later one can take it.
    pub fn postdates(&self, request: &Request) -> bool {
        request.is_valid_within(&self.dates_before_key)
    }
}

/// The accounts among the entries from [`REGISTRARS`] on.
pub(crate) fn accounts<'a>(
    entries: impl Iterator<Item = (&'a Key, &'a [u8])>,
) -> impl Iterator<Item = Account> {
    entries.take_while(|(key, _)| key[0] == REGISTRARS[0]).map(|(_, value)| decode(value))
}

/// What became of an update. It is remembered until the update's signature expires.
pub type Outcome = Result<(), Refusal>;

/// The result may have 256 octets, or a capital that an escape spells. From level 8 on,
/// [`Action::check_form`](crate::operators::Action::check_form) has refused those that do harm.
pub(crate) fn parse_name(text: &str) -> Option<Name> {
    text.to_ascii_lowercase().parse().ok()
}

/// The place in the books of the account whose SIG(0) records have this `signer`.
pub fn account_key(signer: &Name) -> Key {
    account_key_by(SIGNER.hash(&encode_signer(signer)))
}

/// The same for each, and faster for many.
pub(crate) fn account_keys<'a>(signers: impl Iterator<Item = &'a Name>) -> Vec<Key> {
    let encoded = Vec::from_iter(signers.map(encode_signer));
    SIGNER.hash_each(encoded.iter().map(Vec::as_slice)).into_iter().map(account_key_by).collect()
}

static SIGNER: Purpose = Purpose::new("septet 1 signer");

/// As borsh encodes it, behind its length.
fn encode_signer(signer: &Name) -> Vec<u8> {
    let mut encoded = [&(signer.len() as u32).to_le_bytes(), signer.as_slice()].concat();
    encoded[4..].make_ascii_lowercase();
    encoded
}

fn account_key_by(hash: [u8; 32]) -> Key {
    let mut key = REGISTRARS;
    key[1..].copy_from_slice(&hash[..19]);
    key
}

pub(crate) fn outgoing_machine_key(site_key: &[u8; 32]) -> Key {
    let hash = crate::digest("septet 1 site key", site_key);
    let mut key = OUTGOING_MACHINES;
    key[1..].copy_from_slice(&hash[..19]);
    key
}

/// The place of one registrar among the entries of one `kind`. The low byte comes first,
/// because each bit that all keys share costs every version one more hash.
pub(crate) fn owner_key(kind: Key, owner: Owner) -> Key {
    let mut key = kind;
    key[1..5].copy_from_slice(&owner.0.to_le_bytes());
    key
}

/// The registrars that have an entry of one `kind`.
pub(crate) fn owners_with(books: &Trie, kind: Key) -> impl Iterator<Item = Owner> {
    let keys = books.iter_from(&kind).map(|(key, _)| key).take_while(move |key| key[0] == kind[0]);
    keys.map(|key| Owner(u32::from_le_bytes([key[1], key[2], key[3], key[4]])))
}

/// The place of a name, in wire form and lower case, among the entries of one `kind`.
pub(crate) fn name_key(kind: Key, name: &[u8]) -> Key {
    let mut key = kind;
    key[1..].copy_from_slice(&blake3::hash(name).as_bytes()[..19]);
    key
}

/// Outcomes sort by expiry, so those to forget are among the first.
pub(crate) fn expiring_from(kind: Key, expiration: u32) -> Key {
    let mut key = kind;
    key[1..5].copy_from_slice(&expiration.to_be_bytes());
    key
}

pub(crate) fn decision_key(proposal: &Proposal) -> Key {
    let mut key = expiring_from(DECISIONS, proposal.expires_s);
    key[5..].copy_from_slice(&proposal.id()[..15]);
    key
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Bytes {
    // `borsh::to_vec` would take a kilobyte for each, and most have a few bytes.
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value.serialize(&mut bytes).expect("a vector takes any input");
    bytes.into()
}

/// The books hold only what [`encode`] made here, or what a verified seal covers.
pub(crate) fn decode<T: BorshDeserialize>(value: &[u8]) -> T {
    borsh::from_slice(value).expect("sealed books are in this release's format")
}

pub(crate) fn progress(books: &Trie) -> Progress {
    decode(books.get(&PROGRESS).expect("sealed books have a height"))
}

/// The charter in books that are not yet known to be genuine.
pub(crate) fn alleged_charter(books: &Trie) -> Option<crate::Charter> {
    borsh::from_slice(books.get(&CHARTER)?).ok()
}

impl Affairs {
    /// Reads them from `books`, which are `known`'s books with `changes`, if those are given.
    pub(crate) fn read(books: &Trie, known: Option<(&Affairs, &Changes)>) -> Self {
        fn part<T: BorshDeserialize>(
            books: &Trie,
            key: &Key,
            known: Option<(Option<&Arc<T>>, &Changes)>,
        ) -> Option<Arc<T>> {
            match known {
                Some((same, changes)) if !changes.contains_key(key) => same.cloned(),
                _ => books.get(key).map(decode).map(Arc::new),
            }
        }
        let roster = part(books, &ROSTER, known.map(|(a, c)| (Some(&a.roster), c)));
        let same = known.filter(|(_, it)| !(it.contains_key(&SEATS) || it.contains_key(&TURNS)));
        let schedule = same.map(|(affairs, _)| affairs.schedule.clone()).or_else(|| {
            let seats = books.get(&SEATS).map(|it| Schedule::Seats(decode(it)));
            seats.or_else(|| books.get(&TURNS).map(|it| Schedule::Turns(decode(it)))).map(Arc::new)
        });
        Self {
            schedule: schedule.expect("sealed books have a schedule"),
            roster: roster.expect("sealed books have a roster"),
            period: part(books, &PERIOD, known.map(|(a, c)| (a.period.as_ref(), c))),
            open: part(books, &OPEN, known.map(|(a, c)| (a.open.as_ref(), c))),
            delays: part(books, &DELAYS, known.map(|(a, c)| (a.delays.as_ref(), c))),
            keys: part(books, &ZONE_KEYS, known.map(|(a, c)| (a.keys.as_ref(), c))),
            charter: part(books, &CHARTER, known.map(|(a, c)| (a.charter.as_ref(), c))),
        }
    }

    /// What must be written to books that hold `written`, or nothing yet.
    pub(crate) fn changes(&self, written: Option<&Affairs>) -> Changes {
        fn part<T: BorshSerialize>(
            key: Key,
            new: Option<&Arc<T>>,
            old: Option<&Arc<T>>,
        ) -> Option<(Key, Option<Bytes>)> {
            (new.map(Arc::as_ptr) != old.map(Arc::as_ptr)).then(|| (key, new.map(encode)))
        }
        let parts = [
            part(ROSTER, Some(&self.roster), written.map(|old| &old.roster)),
            part(PERIOD, self.period.as_ref(), written.and_then(|old| old.period.as_ref())),
            part(OPEN, self.open.as_ref(), written.and_then(|old| old.open.as_ref())),
            part(DELAYS, self.delays.as_ref(), written.and_then(|old| old.delays.as_ref())),
            part(ZONE_KEYS, self.keys.as_ref(), written.and_then(|old| old.keys.as_ref())),
            part(CHARTER, self.charter.as_ref(), written.and_then(|old| old.charter.as_ref())),
        ];
        let mut changes = Changes::from_iter(parts.into_iter().flatten());
        let old = written.map(|old| &old.schedule);
        if old.is_none_or(|old| !Arc::ptr_eq(old, &self.schedule)) {
            changes.extend(
                old.filter(|it| matches!(***it, Schedule::Turns(_))).map(|_| (TURNS, None)),
            );
            changes.extend([match &*self.schedule {
                Schedule::Seats(seats) => (SEATS, Some(encode(seats))),
                Schedule::Turns(turns) => (TURNS, Some(encode(turns))),
            }]);
        }
        changes
    }
}
