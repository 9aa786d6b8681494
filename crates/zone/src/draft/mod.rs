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
mod keys;
mod legacy;
mod unsigned;

use std::collections::BTreeSet;
use std::mem;

use bytes::Bytes;
use domain::base::iana::Rtype;
use rayon::prelude::*;

pub(crate) use self::content::{
    SERIAL_FROM_END_BYTES, change_serial, is_address, lower_case, node_with, records_in, soa_serial,
};
use self::content::{records_of, unsigned_node};
pub use self::keys::CLUSTER_KEY_PREFIX;
pub use self::legacy::Mended;
use self::unsigned::Signing;
pub use self::unsigned::{Unsigned, differences, touched};
use crate::leaf::{Signer, edit};
use crate::seal::SEAL_LABEL;
use crate::trie::{Changes, Key, Overlay, Trie};
use crate::undelegated::{self, Attached};
use crate::{KeyId, Leaf, Name, Node, Owner, Record, Validity, ZoneKey, names, nsec3};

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
    /// The leaves that now differ from `finished`, with their links not yet mended.
    edited: Changes,
    /// The leaves whose signatures are all to be made anew.
    renewed: BTreeSet<Key>,
    /// A finished version has changed the zone since the serial rose. Its owner keeps this up to date.
    pub has_pending_changes: bool,
}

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
            edited: Changes::new(),
            renewed: BTreeSet::new(),
            has_pending_changes: false,
        }
    }

    /// The zone's name.
    pub fn origin(&self) -> &Name {
        &self.origin
    }

    /// The leaf of a name in wire form and lower case, with all edits so far. Whatever signatures
    /// it has mean nothing.
    pub fn leaf(&self, name: &[u8]) -> Option<Leaf<'_>> {
        self.value(&nsec3::hash(name)).map(Leaf::new)
    }

    /// Whether some name has this hash, with all edits so far.
    pub fn has_hash(&self, hash: &Key) -> bool {
        self.value(hash).is_some()
    }

    /// The delegations that the edits so far have made the owner name of an NSEC3 record.
    pub fn new_collisions(&self) -> BTreeSet<Vec<u8>> {
        let origin = self.origin.as_slice();
        let mut found = BTreeSet::new();
        for (key, leaf) in self.edited.iter().filter_map(|(key, it)| Some((key, it.as_ref()?))) {
            let taken = names::hash_taken_by(Leaf::new(leaf), origin);
            found.extend(
                taken.filter(|it| self.has_hash(it)).map(|it| names::look_alike(&it, origin)),
            );
            if self.finished.get(key).is_none() {
                let name = names::look_alike(key, origin);
                found.extend(self.leaf(&name).is_some_and(|it| it.is_delegation()).then_some(name));
            }
        }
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
        let kept =
            self.finished.iter_from(&[0; 20]).filter(|(key, _)| !self.edited.contains_key(*key));
        let edited = self.edited.values().flatten().map(|value| &value[..]);
        kept.map(|(_, value)| value).chain(edited).map(Leaf::new)
    }

    /// Has `read` go through [the leaves](Self::leaves) in parts, on all cores. Gives each part's result,
    /// in the order of the leaves.
    pub fn read_in_parts<'a, T: Send>(
        &'a self,
        read: impl Fn(&mut dyn Iterator<Item = Leaf<'a>>) -> T + Sync,
    ) -> Vec<T> {
        let part = |first: u8| {
            let mut from = Key::default();
            from[0] = first;
            let all = self.finished.iter_from(&from).take_while(|(key, _)| key[0] == first);
            let kept = all.filter(|(key, _)| !self.edited.contains_key(*key));
            read(&mut kept.map(|(_, value)| Leaf::new(value)))
        };
        let mut parts: Vec<T> = (0..=u8::MAX).into_par_iter().map(part).collect();
        parts.push(read(&mut self.edited.values().flatten().map(|value| Leaf::new(value))));
        parts
    }

    /// Takes out the entries that [`undelegated::attach`] has added to an import.
    pub fn take_attached(&mut self) -> Vec<Attached> {
        let read = |(key, value): (&Key, _)| Some((*key, undelegated::attached(key, value)?));
        let (keys, names): (Vec<Key>, _) =
            self.finished.iter_from(&[0; 20]).map_while(read).unzip();
        // They are no links of the chain, and to look for each one's neighbours takes quadratic time.
        keys.into_iter().for_each(|key| self.finished.put(key, None));
        names
    }

    /// As [`Trie::prefetch`].
    pub fn prefetch(&self, keys: &[Key]) {
        self.finished.prefetch(keys);
    }

    /// As [`Self::leaf`], for the origin.
    pub fn apex(&self) -> Leaf<'_> {
        Leaf::new(self.value(&self.apex).expect("a zone has an apex"))
    }

    /// The leaf whose NSEC3 link changes if the lower-case `name` comes or goes, as of the last
    /// finished version: its owner, and the bytes of its RDATA and of its glue's names.
    pub fn neighbour(&self, name: &[u8]) -> (Owner, usize) {
        let found = self.finished.before(&nsec3::hash(name)).or_else(|| self.finished.last());
        let leaf = Leaf::new(found.expect("a zone has an apex").1);
        let rdatas = leaf.rrsets().flat_map(|rrset| rrset.rdatas()).map(<[u8]>::len);
        let glue = leaf.glue().map(|glue| glue.name.len() + glue.rdata.len());
        (leaf.owner(), rdatas.chain(glue).sum())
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
        let cut = lower_case(cut);
        let key = key_of(&cut);
        let existed = self.value(&key).is_some();
        let node = delegation.map(|new| node_with(cut.clone(), new.owner, new.records));
        match (existed, node.is_some()) {
            (false, true) => self.add_to_ancestors(&cut),
            (true, false) => self.remove_from_ancestors(&cut),
            _ => {}
        }
        self.edit(key, node.as_ref().map(Node::to_vec));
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
            (false, true) => self.add_to_ancestors(&name),
            (true, false) => self.remove_from_ancestors(&name),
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
        let keys = self.finished.iter_from(from).map(|(key, _)| *key);
        let mut keys = keys.take_while(|key| until.is_none_or(|until| key < until));
        self.renewed.extend(keys.by_ref().take(max_leaves));
        keys.next()
    }

    /// Renews the leaves that validators need whatever name they ask for: the apex, the denial of
    /// the wildcard, the seal's leaf, and those of the zone's own name servers.
    pub fn renew_apex(&mut self) {
        let below_apex = |label: &[u8]| nsec3::hash(&[label, self.origin.as_slice()].concat());
        let mut keys = vec![self.apex, below_apex(SEAL_LABEL)];
        keys.push(self.predecessor(&below_apex(b"\x01*")));
        let servers = self.apex_node().rrset(Rtype::NS).map(|ns| ns.rdatas.clone());
        for server in servers.into_iter().flatten().flat_map(Name::from_octets) {
            keys.extend(server.iter_suffixes().map(|name| key_of(&name)));
        }
        keys.retain(|key| self.finished.get(key).is_some());
        self.renewed.extend(keys);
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
        let before = self.finished.clone();
        self.write_edits();
        let mut changes = self.finished.commit(height);
        let renewed = mem::take(&mut self.renewed);
        for key in &renewed {
            changes.entry(*key).or_insert_with(|| before.get(key).map(Bytes::copy_from_slice));
        }

        let (soa_ttl, soa_rdata) = self.soa();
        let nsec3_ttl = nsec3::negative_ttl(soa_ttl, soa_rdata);
        let signing = Signing { signer: Signer::new(self.origin.clone(), key), nsec3_ttl };
        let mut unsigned = Unsigned::new(validity);
        let keys = Vec::from_iter(changes.keys().copied());
        for (at, (key, new)) in changes.into_iter().enumerate() {
            before.prefetch_from(&keys, at);
            let old = before.get(&key);
            unsigned.touch(content::changed_facts(key, old, new.as_deref()));
            let still_signed = old.filter(|_| !renewed.contains(&key));
            unsigned.push(key, new, still_signed.map(Leaf::new), &signing);
        }
        unsigned.by(&self.signing_keys)
    }

    /// All edits, for a zone that is not signed yet.
    pub fn into_unsigned_changes(mut self) -> Changes {
        self.write_edits();
        self.finished.commit(0)
    }

    /// Takes `signed`, the zone as of `height`, as the new base, and frees the edits up to there.
    pub fn rebase(&mut self, signed: Trie, height: u64) {
        self.finished.rebase(signed, height);
    }

    /// Moves the edits into `finished`, and mends the chain.
    fn write_edits(&mut self) {
        let (mut came_or_went, keys) = (Vec::new(), Vec::from_iter(self.edited.keys().copied()));
        for (at, (key, new)) in mem::take(&mut self.edited).into_iter().enumerate() {
            self.finished.prefetch_from(&keys, at);
            if self.finished.get(&key).is_some() != new.is_some() {
                came_or_went.push(key);
            }
            self.finished.put(key, new);
        }
        let neighbours: Vec<Key> = came_or_went.iter().map(|key| self.predecessor(key)).collect();
        for key in came_or_went.into_iter().chain(neighbours) {
            let Some(value) = self.finished.get(&key) else { continue };
            let next = self.successor(&key);
            if Leaf::new(value).next() != next {
                let mut value = value.to_vec();
                edit::set_next(&mut value, &next);
                self.finished.put(key, Some(value.into()));
            }
        }
    }

    fn predecessor(&self, key: &Key) -> Key {
        self.finished.before(key).or_else(|| self.finished.last()).map_or(*key, |(key, _)| *key)
    }

    fn successor(&self, key: &Key) -> Key {
        let after = self.finished.iter_from(key).find(|(other, _)| *other != key);
        after.or_else(|| self.finished.iter_from(&[0; 20]).next()).map_or(*key, |(key, _)| *key)
    }

    fn add_to_ancestors(&mut self, name: &Name) {
        for ancestor in name.iter_suffixes().skip(1) {
            let key = key_of(&ancestor);
            let found = self.value(&key);
            let existed = found.is_some();
            let mut value = found.map_or_else(|| Node::new(ancestor).to_vec(), <[u8]>::to_vec);
            let children = Leaf::new(&value).children() + 1;
            edit::set_children(&mut value, children);
            self.edit(key, Some(value));
            if existed {
                break;
            }
        }
    }

    fn remove_from_ancestors(&mut self, name: &Name) {
        for ancestor in name.iter_suffixes().skip(1) {
            let key = key_of(&ancestor);
            // Nothing counts a leaf that has lain below a delegation: see `mend`.
            let Some(mut value) = self.value(&key).map(<[u8]>::to_vec) else { break };
            let leaf = Leaf::new(&value);
            let Some(children) = leaf.children().checked_sub(1) else { break };
            let stays = children > 0 || !leaf.is_empty_non_terminal();
            edit::set_children(&mut value, children);
            self.edit(key, stays.then_some(value));
            if stays {
                break;
            }
        }
    }

    fn edit(&mut self, key: Key, mut new: Option<Vec<u8>>) {
        let is_same = match (self.finished.get(&key).map(Leaf::new), &mut new) {
            (Some(old), Some(new)) => {
                edit::set_next(new, &old.next());
                let new = Leaf::new(new);
                old.children() == new.children() && old.has_records_of(&new)
            }
            (old, new) => old.is_none() && new.is_none(),
        };
        match is_same {
            true => self.edited.remove(&key),
            false => self.edited.insert(key, new.map(Bytes::from)),
        };
    }

    fn value(&self, key: &Key) -> Option<&[u8]> {
        self.edited.get(key).map_or_else(|| self.finished.get(key), Option::as_deref)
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
