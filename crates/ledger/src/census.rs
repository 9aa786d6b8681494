//! Counts that only a pass over the whole zone could give otherwise: its delegations, and for each
//! name server inside the zone, the delegations that use it and do not contain it.
//!
//! Rule: no delegation is written without a call of [`count`].

use crate::books::{self, DELEGATIONS, HOST_USERS};
use domain::base::iana::Rtype;
use rayon::slice::ParallelSliceMut;
use septet_zone::{
    Delegation, Draft, Leaf, Name,
    answer::is_within,
    trie::{Key, Overlay},
};
use std::collections::BTreeMap;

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
    let parts = zone.read_in_parts(|leaves| {
        let (mut count, mut users) = (0_u64, Vec::new());
        for leaf in leaves.filter(Leaf::is_delegation) {
            count += 1;
            let hosts =
                servers(leaf).filter(|it| is_sibling(it, leaf.name(), zone.origin().as_slice()));
            users.extend(hosts.map(|host| books::name_key(HOST_USERS, host)));
        }
        (count, users)
    });
    let (counts, users): (Vec<u64>, Vec<_>) = parts.into_iter().unzip();
    let mut users = users.concat();
    users.par_sort_unstable();
    for of_host in users.chunk_by(PartialEq::eq) {
        books.put(of_host[0], Some(books::encode(&(of_host.len() as u32))));
    }
    books.put(DELEGATIONS, Some(books::encode(&counts.iter().sum::<u64>())));
}

/// Counts `new` in the place of what `zone` has at `cut`. Gives the hosts that thereby get their first
/// user, or lose their last.
pub(crate) fn count(
    books: &mut Overlay,
    zone: &Draft,
    cut: &Name,
    new: Option<&Delegation>,
) -> Vec<Vec<u8>> {
    let Some(count) = delegations(|key| books.get(key)) else { return Vec::new() };
    let (origin, cut) = (zone.origin().as_slice(), cut.as_slice());
    let old = zone.leaf(cut).filter(Leaf::is_delegation);
    if old.is_some() != new.is_some() {
        let count = if new.is_some() { count + 1 } else { count.saturating_sub(1) };
        books.put(DELEGATIONS, Some(books::encode(&count)));
    }
    let records = new.iter().flat_map(|it| &it.records).filter(|it| it.rtype == Rtype::NS);
    let hosts = records.map(|it| &it.rdata[..]).filter(|host| is_sibling(host, cut, origin));
    // An order may state a record twice, and it counts once.
    let mut changes = BTreeMap::from_iter(hosts.map(|host| (host, 1)));
    for host in old.into_iter().flat_map(servers).filter(|host| is_sibling(host, cut, origin)) {
        *changes.entry(host).or_insert(0) -= 1;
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
