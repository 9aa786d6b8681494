//! Spares answers and proofs the reading of all of a provider's glue.
//!
//! Each thread remembers where the hosts lie in the large leaves that it has read. It finds that by the
//! leaf's hash, which covers every byte of the leaf. So nothing here can be out of date.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;

use super::view::Cursor;
use super::{Glue, Leaf};
use crate::trie::Hash;

/// A thread forgets all once it knows of more hosts than this, which take 8 MiB.
const MAX_HOSTS: usize = 1 << 20;
/// What a leaf counts as besides its hosts.
const HOSTS_PER_LEAF: usize = 16;

thread_local!(static KNOWN: RefCell<Known> = RefCell::default());

#[derive(Default)]
struct Known {
    providers: HashMap<Hash, Provider>,
    hosts: usize,
}

struct Provider {
    /// The places in the glue of the runs of records that have one name, in the order of those names.
    runs: Vec<Range<u32>>,
    /// See [`private_hash`].
    private: Option<Hash>,
}

impl Provider {
    fn of(leaf: &Leaf) -> Self {
        let (mut runs, mut end) = (Vec::<(&[u8], Range<u32>)>::new(), 0);
        for Glue { name, encoded, .. } in leaf.glue() {
            let start = end;
            end += encoded.len() as u32;
            match runs.last_mut() {
                Some((host, run)) if *host == name => run.end = end,
                _ => runs.push((name, start..end)),
            }
        }
        runs.sort_by_key(|(host, _)| *host);
        Self { runs: runs.iter().map(|(_, run)| run.clone()).collect(), private: None }
    }

    /// The part of `glue` from the first record of `host` to its last.
    fn find<'a>(&self, glue: &'a [u8], host: &[u8]) -> &'a [u8] {
        let name = |run: &Range<u32>| Cursor(&glue[run.start as usize..]).name();
        let runs = &self.runs[self.runs.partition_point(|run| name(run) < host)..];
        let last = runs.iter().take_while(|run| name(run) == host).last();
        last.map_or(&[], |last| &glue[runs[0].start as usize..last.end as usize])
    }
}

fn with<T>(leaf: &Leaf, hash: Hash, read: impl FnOnce(&mut Provider) -> T) -> T {
    KNOWN.with_borrow_mut(|Known { providers, hosts }| {
        if *hosts > MAX_HOSTS {
            (*providers, *hosts) = Default::default();
        }
        read(providers.entry(hash).or_insert_with(|| {
            let provider = Provider::of(leaf);
            *hosts += HOSTS_PER_LEAF + provider.runs.len();
            provider
        }))
    })
}

/// The addresses of `host` in `leaf`. Without the leaf's `hash` it reads all its glue.
#[inline]
pub(crate) fn glue_of<'a>(
    leaf: &Leaf<'a>,
    hash: Option<Hash>,
    host: &[u8],
) -> impl Iterator<Item = Glue<'a>> {
    let all = leaf.encoded_glue();
    let part = hash.map_or(all, |hash| with(leaf, hash, |it| it.find(all, host)));
    Cursor(part).all_glue().filter(move |glue| glue.name == host)
}

/// The [private hash](super::hash) in the outline of `leaf`, which covers all its glue.
pub(crate) fn private_hash(leaf: &Leaf, hash: Hash, make: impl FnOnce() -> Hash) -> Hash {
    with(leaf, hash, |it| *it.private.get_or_insert_with(make))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::answer::{Query, Reply, Transport};
    use crate::proof::{Reading, redacted::Redacted};
    use crate::{Snapshot, nsec3, testing::LocalSigner};

    /// `d` has 900 hosts, of which it uses one itself, and `user` another.
    fn zone(address: u8) -> Snapshot {
        let hosts = (0..900).map(|k| format!("h{k}.d A 192.0.2.{address}\nh{k}.d AAAA ::1\n"));
        let text = "$TTL 60\n@ SOA a.x. b.x. 1 1 2 3 4\n@ NS a.x.\nd NS h500.d\nuser NS h7.d\n";
        let (signer, origin) = (LocalSigner::new(Default::default()), "quill.".parse().unwrap());
        let trie = signer.sign_zone(&origin, &(text.to_owned() + &String::from_iter(hosts)));
        let seal = signer.seal(&origin, &trie, 1);
        Snapshot::new(origin, signer.key(), trie, seal)
    }

    fn known() -> [usize; 2] {
        let hashed = |it: &Known| it.providers.values().filter(|it| it.private.is_some()).count();
        KNOWN.with_borrow(|it| [it.providers.len(), hashed(it)])
    }

    #[test]
    fn a_search_reads_only_the_records_of_its_host() {
        let (zone, key) = (zone(1), nsec3::hash(b"\x01d\x05quill\0"));
        let leaf = Leaf::new(zone.trie().get(&key).unwrap());
        let (provider, all) = (Provider::of(&leaf), leaf.encoded_glue());
        for host in leaf.glue().map(|it| it.name) {
            let found = Cursor(provider.find(all, host)).all_glue();
            assert!(found.map(|it| it.name).eq([host; 2]));
        }
        for absent in [&b"\0"[..], b"\x02h5\x01e\0", b"\x3f"] {
            assert!(provider.find(all, absent).is_empty());
        }
        let (salt, value) = (zone.trie().salt().unwrap(), leaf.bytes());
        let proofs = [None, zone.trie().hash_of_large(&key)]
            .map(|it| Redacted::encode(&salt, (&key, it), value, &[]));
        assert_eq!((&proofs[0], known()), (&proofs[1], [1, 1]));
    }

    #[test]
    fn answers_and_proofs_read_a_provider_once_for_each_change_of_it() {
        let question = b"\0\0\0\0\0\x01\0\0\0\0\0\0\x04user\x05quill\0\0\x02\0\x01";
        let query = Query::parse(question).unwrap();
        for (address, count) in [(1, 1), (2, 2), (1, 2)] {
            let (zone, mut buffer) = (zone(address), [0; 512]);
            let leaves = zone.leaves();
            let mut reply = Reply::new(&query, Transport::Udp, &mut buffer);
            zone.answerer().answer(&leaves, &mut reply);
            let length = reply.finish();
            assert!(buffer[..length].windows(4).any(|it| it == [192, 0, 2, address]));
            assert_eq!(known()[0], count);
            Reading::of(&leaves, &query).unwrap().prove(&zone, [0; 32], &[]).unwrap();
            assert_eq!(known(), [count; 2]);
        }
    }
}
