//! Counts that only a pass over the whole zone could give otherwise: its delegations, and for each
//! name server inside the zone, the delegations that use it and do not contain it.
//!
//! Rule: no delegation is written without a call of [`count`].

use crate::books::{self, DELEGATIONS, HOST_USERS};
use domain::base::iana::Rtype;
use septet_zone::{
    Draft, Leaf, Name,
    answer::is_within,
    trie::{Key, Overlay},
};
use std::{
    collections::{BTreeMap, HashMap},
    sync::Mutex,
};

const UNPOISONED: &str = "no thread panics while it counts";

/// How many delegations are in the DNS.
pub(crate) fn delegations<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>) -> Option<u64> {
    books(&DELEGATIONS).map(books::decode)
}

/// Whether `host` serves any delegation in the DNS, besides one that it lies in.
pub(crate) fn is_used(books: &Overlay, host: &[u8]) -> bool {
    books.get(&books::name_key(HOST_USERS, host)).is_some()
}

/// Reads the whole zone, into books that have no counts yet.
pub(crate) fn take(books: &mut Overlay, zone: &Draft) {
    let users = Mutex::new(HashMap::<Key, u32>::new());
    let counts = zone.read_in_parts(|leaves| {
        let (mut count, mut of_part) = (0_u64, HashMap::<&[u8], u32>::new());
        for leaf in leaves.filter(Leaf::is_delegation) {
            count += 1;
            let hosts =
                servers(leaf).filter(|it| is_sibling(it, leaf.name(), zone.origin().as_slice()));
            hosts.for_each(|host| *of_part.entry(host).or_default() += 1);
        }
        let of_part = of_part.into_iter().map(|it| (books::name_key(HOST_USERS, it.0), it.1));
        let (of_part, mut users) = (Vec::from_iter(of_part), users.lock().expect(UNPOISONED));
        of_part.into_iter().for_each(|(key, count)| *users.entry(key).or_default() += count);
        count
    });
    for (key, count) in users.into_inner().expect(UNPOISONED) {
        books.put(key, Some(books::encode(&count)));
    }
    books.put(DELEGATIONS, Some(books::encode(&counts.iter().sum::<u64>())));
}

/// Counts the second of two leaves in the place of the first, which `zone` has at `cut`. Gives the hosts
/// that thereby get their first user, or lose their last.
pub(crate) fn count(
    books: &mut Overlay,
    origin: &Name,
    cut: &Name,
    [old, new]: [Option<Leaf>; 2],
) -> Vec<Vec<u8>> {
    let (origin, cut) = (origin.as_slice(), cut.as_slice());
    // At level 7 an order can spell a capital, and then finds no leaf.
    let old = old.filter(|it| it.is_delegation() && it.name() == cut);
    let Some(count) = delegations(|key| books.get(key)) else { return Vec::new() };
    if old.is_some() != new.is_some() {
        let count = if new.is_some() { count + 1 } else { count.saturating_sub(1) };
        books.put(DELEGATIONS, Some(books::encode(&count)));
    }
    let mut changes = BTreeMap::new();
    for (leaf, change) in [(new, 1), (old, -1)] {
        for host in leaf.into_iter().flat_map(servers).filter(|host| is_sibling(host, cut, origin))
        {
            *changes.entry(host).or_insert(0) += change;
        }
    }
    changes.retain(|host, change| *change != 0 && add_users(books, host, *change));
    changes.into_keys().map(Vec::from).collect()
}

/// The data of its NS records.
pub(crate) fn servers(leaf: Leaf<'_>) -> impl Iterator<Item = &[u8]> {
    leaf.rrset(Rtype::NS).into_iter().flat_map(|rrset| rrset.rdatas())
}

/// Whether a name server of the delegation at `cut` needs sibling glue (RFC 9471 section 2.2).
pub(crate) fn is_sibling(host: &[u8], cut: &[u8], origin: &[u8]) -> bool {
    is_within(host, origin) && !is_within(host, cut)
}

/// True if that changes what [`is_used`] says.
fn add_users(books: &mut Overlay, host: &[u8], change: i32) -> bool {
    add(books, books::name_key(HOST_USERS, host), change)
}

/// Changes a count that has no entry while it is zero. True if it was or becomes zero.
pub(crate) fn add(books: &mut Overlay, key: Key, change: i32) -> bool {
    let before = books.get(&key).map_or(0, books::decode::<u32>);
    let after = before.saturating_add_signed(change);
    books.put(key, (after > 0).then(|| books::encode(&after)));
    before == 0 || after == 0
}
