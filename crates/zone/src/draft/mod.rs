//! The zone as execution edits it, some versions ahead of signing.
//!
//! Edits collect until [`Draft::finish`], which compares them with the version before, mends the
//! NSEC3 chain, and says what must be signed. So only the net change costs signatures.
//!
//! **Rule:** a draft never looks at a signature, not even to see whether there is one. Replicas
//! differ in how far signing lags and in when they restarted, so they differ in the signatures
//! that their drafts can see, and yet they must derive the same messages. Signatures that stay
//! are carried over later, from the signed version before, by [`Unsigned::signed`].

mod content;
mod edits;
mod keys;
mod legacy;
mod links;
mod slab;
mod unsigned;

use std::collections::{BTreeSet, HashSet};
use std::mem;

use bytes::Bytes;
use domain::base::iana::Rtype;
use rayon::prelude::*;

pub(crate) use self::content::{
    SERIAL_FROM_END_BYTES, change_serial, is_address, lower_case, node_with, records_in, soa_serial,
};
use self::content::{records_of, unsigned_node};
use self::edits::Edits;
pub use self::edits::Replacement;
pub use self::keys::CLUSTER_KEY_PREFIX;
pub use self::legacy::Mended;
use self::links::{Change, in_parts};
pub use self::links::{Neighbour, is_in_pool};
use self::unsigned::Signing;
pub use self::unsigned::{Unsigned, differences, touched};
use crate::leaf::Signer;
use crate::seal::SEAL_LABEL;
use crate::trie::{Changes, FastKey, Key, Overlay, PREFETCH_KEYS, Trie};
use crate::undelegated::{self, Attached};
use crate::{KeyId, Leaf, Name, Node, Owner, Record, Validity, ZoneKey, names, nsec3};

/// A pass over the whole zone unpacks so many at a time, on each core.
const PART_LEAVES: usize = 8192;

/// All that a registrar controls at one zone cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delegation {
    /// Who may change it.
    pub owner: Owner,
    /// NS and DS at the cut, and A and AAAA glue at or below it. [`Draft::find`] sorts them.
    pub records: Vec<Record>,
}

impl Delegation {
    /// It as a leaf without a link or signatures, for keeping outside the zone.
    pub fn encode(self, cut: &Name) -> Bytes {
        node_with(cut.clone(), self.owner, self.records).encode()
    }

    /// Reads what [`Self::encode`] made.
    pub fn decode(leaf: &[u8]) -> Self {
        let node = Node::decode(leaf);
        Self { owner: node.owner, records: records_of(node) }
    }
}

/// What the zone has at a name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// The name is at or below a zone cut.
    Delegation {
        /// The name that has the NS records.
        cut: Name,
        /// All of the delegation, not only the records at the name that was asked for.
        delegation: Delegation,
    },
    /// The apex, a name with the registry's own data, or the seal's name, whose list is empty.
    Registry(Vec<Record>),
    /// The name has no records, but names below it do.
    EmptyNonTerminal,
    /// Nothing is at or below the name, or it is outside the zone.
    Absent,
}

/// The zone being edited.
#[derive(Clone)]
pub struct Draft {
    origin: Name,
    apex: Key,
    /// See [`Self::sign_with`].
    signing_keys: Vec<KeyId>,
    /// The content as of the last `finish`.
    finished: Overlay,
    /// With their links not yet mended.
    edited: Edits,
    /// The leaves whose signatures are all to be made anew.
    renewed: BTreeSet<FastKey>,
    /// A finished version has changed the zone since the serial rose. Its owner keeps this up to date.
    pub has_pending_changes: bool,
    /// Whether a large leaf counts as several in a [renewal](Self::renew).
    pub weighs_leaves: bool,
}

/// A renewal copies, hashes and stores each leaf whole, so one counts once more for so many bytes of records.
const RENEWED_BYTES_PER_LEAF: usize = 1024;

impl Draft {
    /// A draft with no edits. `zone` is an import of `origin`, or a later version of it.
    pub fn new(origin: Name, zone: Trie) -> Draft {
        let origin = lower_case(&origin);
        let apex = key_of(&origin);
        let finished = Overlay::new(zone);
        Draft {
            origin,
            apex,
            signing_keys: Vec::new(),
            finished,
            edited: Edits::default(),
            renewed: BTreeSet::new(),
            has_pending_changes: false,
            weighs_leaves: false,
        }
    }

    /// The zone's name.
    pub fn origin(&self) -> &Name {
        &self.origin
    }

    /// The leaf of a name in wire form and lower case, with all edits so far. Whatever signatures
    /// it has mean nothing.
    pub fn leaf(&self, name: &[u8]) -> Option<Leaf<'_>> {
        self.value(&self.key_of(name)).map(Leaf::new)
    }

    /// Whether some name has this hash, with all edits so far.
    pub fn has_hash(&self, hash: &Key) -> bool {
        self.edited.get(hash).map_or_else(|| self.finished.contains(hash), |it| it.new.is_some())
    }

    /// The delegations that the edits so far have made the owner name of an NSEC3 record.
    pub fn new_collisions(&self) -> BTreeSet<Vec<u8>> {
        let origin = self.origin.as_slice();
        let (mut found, mut added) = (BTreeSet::new(), Vec::new());
        for (leaf, key, edit) in self.edited.leaves() {
            let taken = names::hash_taken_by(leaf, origin).filter(|it| self.has_hash(it));
            found.extend(taken.map(|it| names::look_alike(&it, origin)));
            added.extend(edit.old.is_none().then_some(*key));
        }
        let collisions = in_parts(&added, |added| {
            let mut found = Vec::new();
            for keys in added.chunks(PREFETCH_KEYS) {
                let names = Vec::from_iter(keys.iter().map(|key| names::look_alike(key, origin)));
                let hashes = Vec::from_iter(names.iter().map(|name| nsec3::hash(name)));
                self.finished.prefetch_values(&hashes);
                let is_cut = |key| self.value(key).is_some_and(|it| Leaf::new(it).is_delegation());
                found.extend(
                    names.into_iter().zip(&hashes).filter(|it| is_cut(it.1)).map(|it| it.0),
                );
            }
            found
        });
        found.extend(collisions.into_iter().flatten());
        found
    }

    /// As [`Self::new_collisions`], in the whole zone.
    pub fn all_collisions(&self) -> BTreeSet<Vec<u8>> {
        let origin = self.origin.as_slice();
        let parts = self.read_in_parts(|leaves| {
            let taken = leaves.filter_map(|leaf| names::hash_taken_by(leaf, origin));
            Vec::from_iter(taken.filter(|hash| self.has_hash(hash)))
        });
        parts.iter().flatten().map(|hash| names::look_alike(hash, origin)).collect()
    }

    /// Every leaf, with all edits so far, in no particular order.
    pub fn leaves(&self) -> impl Iterator<Item = Leaf<'_>> {
        let kept = self.finished.iter_from(&[0; 20]).filter(|it| !self.edited.changes(it.0));
        kept.map(|(_, value)| Leaf::new(value)).chain(self.edited.leaves().map(|it| it.0))
    }

    /// Has `read` go through [the leaves](Self::leaves) in parts, on all cores, and keeps no copy of
    /// them. Gives each part's result, in the order of the leaves.
    pub fn read_in_parts<T: Send>(
        &self,
        read: impl for<'a> Fn(&mut dyn Iterator<Item = Leaf<'a>>) -> T + Sync,
    ) -> Vec<T> {
        let part = |prefix| {
            let kept = self.finished.scan(prefix).filter(|(key, _)| !self.edited.changes(key));
            read(&mut Vec::from_iter(kept).iter().map(|(_, value)| Leaf::new(value)))
        };
        let mut parts: Vec<T> =
            self.finished.parts(PART_LEAVES).into_par_iter().map(part).collect();
        parts.push(read(&mut self.edited.leaves().map(|it| it.0)));
        parts
    }

    /// Copies of the leaves that are wanted, which should be few.
    pub fn leaves_where(&self, is_wanted: impl Fn(&Leaf) -> bool + Sync) -> Vec<Vec<u8>> {
        let copy = |leaf: Leaf| leaf.bytes().to_vec();
        let parts = self.read_in_parts(|all| Vec::from_iter(all.filter(&is_wanted).map(copy)));
        parts.into_iter().flatten().collect()
    }

    /// Those of `hosts` that a delegation has among its name servers.
    pub fn used_servers<'a>(&self, hosts: &HashSet<&'a [u8]>) -> BTreeSet<&'a [u8]> {
        if hosts.is_empty() {
            return BTreeSet::new();
        }
        let parts = self.read_in_parts(|leaves| {
            let rrsets = leaves.filter(Leaf::is_delegation).filter_map(|it| it.rrset(Rtype::NS));
            let servers = rrsets.flat_map(|it| it.rdatas());
            BTreeSet::from_iter(servers.filter_map(|it| hosts.get(it).copied()))
        });
        parts.into_iter().flatten().collect()
    }

    /// Takes out the first entries that [`undelegated::attach`] has added to an import, until they would
    /// take `max_bytes` in the books.
    pub fn take_attached(&mut self, max_bytes: usize) -> Vec<Attached> {
        let (mut keys, mut names, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (key, value) in self.finished.scan(undelegated::entries_prefix()) {
            if bytes >= max_bytes {
                break;
            }
            bytes += undelegated::bytes_in_books(&value);
            names.push(undelegated::attached(&key, &value));
            keys.push(key);
        }
        // They are no links of the chain, and to look for each one's neighbours takes quadratic time.
        keys.into_iter().for_each(|key| self.finished.put(key, None));
        names
    }

    /// Whether any of those is left. Until then no leaf may come or go.
    pub fn has_attached(&self) -> bool {
        let first = self.finished.keys_from(&Key::default()).next();
        first.is_some_and(|key| undelegated::entries_prefix().contains(&key))
    }

    /// As [`Trie::prefetch`].
    pub fn prefetch(&self, keys: &[Key]) {
        self.finished.prefetch(keys);
    }

    /// As [`Self::leaf`], for the origin.
    pub fn apex(&self) -> Leaf<'_> {
        Leaf::new(self.value(&self.apex).expect("a zone has an apex"))
    }

    /// That of the lower-case `name`, and if it is `owner`'s, its bytes of RDATA and of glue's names.
    pub fn neighbour(&self, name: &[u8], owner: Owner) -> (Neighbour, Option<usize>) {
        Neighbour::find(&self.finished, nsec3::hash(name), |leaf| {
            let rdatas = leaf.rrsets().flat_map(|rrset| rrset.rdatas()).map(<[u8]>::len);
            let glue = || leaf.glue().map(|glue| glue.name.len() + glue.rdata.len());
            (leaf.owner() == owner).then(|| rdatas.chain(glue()).sum())
        })
    }

    /// The serial, with all edits so far.
    pub fn serial(&self) -> u32 {
        soa_serial(self.soa().1)
    }

    /// What is at `name`, with all edits so far.
    pub fn find(&self, name: &Name) -> Place {
        if !name.ends_with(&self.origin) {
            return Place::Absent;
        }
        // Nothing below a cut has a leaf, so the closest leaf above tells all.
        let name = lower_case(name);
        let closest = name.iter_suffixes().find_map(|suffix| self.node(&key_of(&suffix)));
        let node = closest.expect("a zone has an apex");
        if node.is_delegation() {
            let (cut, owner) = (node.name.clone(), node.owner);
            Place::Delegation { cut, delegation: Delegation { owner, records: records_of(node) } }
        } else if node.name != name {
            Place::Absent
        } else if is_bare(&node) {
            Place::EmptyNonTerminal
        } else {
            Place::Registry(records_of(node))
        }
    }

    /// Creates, replaces or removes the delegation at `cut`, with the empty non-terminals above.
    ///
    /// The caller has checked that [`find`](Self::find) gives this very cut, or [`Place::Absent`]
    /// for a name in the zone, and that the records are what [`Delegation`] says, NS among them.
    pub fn set_delegation(&mut self, cut: &Name, delegation: Option<Delegation>) {
        self.replace(self.prepare(cut, delegation));
    }

    /// Replaces all records at a name of the registry's own. An SOA keeps the zone's serial.
    ///
    /// The caller has checked that the name is in the zone and in no delegation, that the records
    /// make no delegation of it, and that the apex keeps its SOA and its negative TTL.
    pub fn set_records(&mut self, name: &Name, records: Vec<Record>) {
        let (name, serial) = (lower_case(name), self.serial());
        let (key, mut node) = (key_of(&name), node_with(name.clone(), Owner::REGISTRY, records));
        change_serial(&mut node, |_| serial);
        let old = self.node(&key);
        if let Some(old) = &old {
            (node.children, node.is_seal) = (old.children, old.is_seal);
        }
        let stays = node.children > 0 || !is_bare(&node);
        match (old.is_some(), stays) {
            (false, true) => self.add_to_ancestors(name.as_slice()),
            (true, false) => self.remove_from_ancestors(name.as_slice()),
            _ => {}
        }
        self.edit(key, stays.then(|| node.to_vec()));
    }

    /// Adds to the serial (RFC 1982), besides what [`finish`](Self::finish) may add.
    pub fn advance_serial(&mut self, by: u32) {
        let mut apex = self.apex_node();
        change_serial(&mut apex, |serial| serial.wrapping_add(by));
        self.edit(self.apex, Some(apex.to_vec()));
    }

    /// Has all signatures made anew in the leaves from `from` up to, but without, `until`. Returns
    /// where to go on if `max_leaves` ended it early. This is also how a zone is first signed.
    ///
    /// Leaves added since the last `finish` are not counted: they are signed in any case.
    pub fn renew(&mut self, from: &Key, until: Option<&Key>, max_leaves: usize) -> Option<Key> {
        let keys = self.finished.keys_from(from);
        let mut keys = keys.take_while(|key| until.is_none_or(|until| key < until));
        let (mut taken, mut left) = (Vec::new(), max_leaves);
        while left > 0
            && let Some(key) = keys.next()
        {
            let value = self.weighs_leaves.then(|| self.finished.read(&key)).flatten();
            let bytes = value.map_or(0, |it| Leaf::new(&it).records_bytes());
            left = left.saturating_sub(1 + bytes / RENEWED_BYTES_PER_LEAF);
            taken.push(FastKey(key));
        }
        self.renewed.append(&mut taken.into_iter().collect());
        keys.next()
    }

    /// Renews the leaves that validators need whatever name they ask for: the apex, the denial of
    /// the wildcard, the seal's leaf, and those of the zone's own name servers.
    pub fn renew_apex(&mut self) {
        let below_apex = |label: &[u8]| nsec3::hash(&[label, self.origin.as_slice()].concat());
        let mut keys = vec![self.apex, below_apex(SEAL_LABEL)];
        keys.push(links::predecessor(&self.finished, &below_apex(b"\x01*")));
        let servers = self.apex_node().rrset(Rtype::NS).map(|ns| ns.rdatas.clone());
        for server in servers.into_iter().flatten().flat_map(Name::from_octets) {
            keys.extend(server.iter_suffixes().map(|name| key_of(&name)));
        }
        keys.retain(|key| self.finished.contains(key));
        self.renewed.extend(keys.into_iter().map(FastKey));
    }

    /// Whether [`finish`](Self::finish) would change the zone. Edits that cancel out do not.
    pub fn is_changed(&self) -> bool {
        !self.edited.is_empty() || !self.renewed.is_empty()
    }

    /// Whether the serial names the zone as it is now, with all edits so far.
    pub fn is_exact(&self) -> bool {
        !(self.has_pending_changes || self.is_changed())
    }

    /// Ends the version at `height`, and returns its net change. With `bump_serial`, any change
    /// or renewal also adds 1 to the serial (RFC 1982).
    pub fn finish(
        &mut self,
        height: u64,
        key: &ZoneKey,
        validity: Validity,
        bump_serial: bool,
    ) -> Unsigned {
        if bump_serial && self.is_changed() {
            self.advance_serial(1);
        }
        let (soa_ttl, soa_rdata) = self.soa();
        let nsec3_ttl = nsec3::negative_ttl(soa_ttl, soa_rdata);
        let signing = Signing { signer: Signer::new(self.origin.clone(), key), nsec3_ttl };
        let changes = self.take_changes();
        let renewed = Vec::from_iter(mem::take(&mut self.renewed));
        let is_unchanged =
            |key: &&FastKey| changes.binary_search_by_key(*key, |it| it.key).is_err();
        let only_renewed = Vec::from_iter(renewed.iter().filter(is_unchanged).map(|it| it.0));
        let only_renewed = in_parts(&only_renewed, |keys| links::unchanged(&self.finished, keys));
        let committed = Vec::from_iter(changes.iter().map(|it| (it.key.0, it.new.clone())));
        self.finished.commit_sorted(height, &committed);

        let mut leaves = changes;
        leaves.extend(only_renewed.into_iter().flatten());
        leaves.sort_by_key(|it| it.key);
        let parts = in_parts(&leaves, |leaves| {
            let mut part = Unsigned::new(validity, leaves.len());
            for Change { key, old, new } in leaves {
                part.touch(content::changed_facts(key.0, old.as_deref(), new.as_deref()));
                let still_signed = old.as_deref().filter(|_| renewed.binary_search(key).is_err());
                part.push(key.0, new.clone(), still_signed.map(Leaf::new), &signing);
            }
            part
        });
        Unsigned::join(parts).by(&self.signing_keys)
    }

    /// All edits, for a zone that is not signed yet.
    pub fn into_unsigned_changes(mut self) -> Changes {
        self.take_changes().into_iter().map(|it| (it.key.0, it.new)).collect()
    }

    /// The net change since the last `finish` in the order of the keys, with the chain mended.
    fn take_changes(&mut self) -> Vec<Change> {
        let mut changes = links::mended(&self.finished, mem::take(&mut self.edited).into_sorted());
        let attached = self.finished.take_open();
        changes.extend(attached.map(|(key, new)| Change { key: FastKey(key), old: None, new }));
        changes.sort_by_key(|it| it.key);
        changes
    }

    /// Takes `signed`, the zone as of `height`, as the new base, and frees the edits up to there.
    pub fn rebase(&mut self, signed: Trie, height: u64) {
        self.finished.rebase(signed, height);
    }

    fn value(&self, key: &Key) -> Option<&[u8]> {
        self.edited.get(key).map_or_else(|| self.finished.get(key), |it| it.new.as_deref())
    }

    fn key_of(&self, name: &[u8]) -> Key {
        if name == self.origin.as_slice() { self.apex } else { nsec3::hash(name) }
    }

    fn node(&self, key: &Key) -> Option<Node> {
        self.value(key).map(unsigned_node)
    }

    fn apex_node(&self) -> Node {
        self.node(&self.apex).expect("a zone has an apex")
    }

    /// The SOA's TTL and rdata.
    fn soa(&self) -> (u32, &[u8]) {
        let soa = self.apex().rrset(Rtype::SOA);
        soa.and_then(|soa| Some((soa.ttl, soa.rdatas().next()?))).expect("a zone has an SOA")
    }
}

fn key_of(name: &Name) -> Key {
    nsec3::hash(name.as_slice())
}

/// Whether the leaf is there only for the names below it.
fn is_bare(node: &Node) -> bool {
    node.rrsets.is_empty() && !node.is_seal
}
