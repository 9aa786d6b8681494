//! The hosts of held names whose glue is yet to enter the zone, or to leave it.
//!
//! The hold of a [look-alike](crate::look_alikes) is nobody's update, and cannot wait. The glue that it
//! changes can be a million leaves. So that goes through this queue, at the rate of one registrar's
//! allowance, which has room for any ordinary hold in the same version.
//!
//! Rule: nothing else brings all of a name's queued hosts up to date, since nobody would pay for that.

use crate::{
    books::{self, GLUE_QUEUE},
    quota::Budget,
    undelegated,
    update::held_host_bytes,
};
use septet_zone::{Draft, Owner, trie::Overlay};

pub(crate) fn add(books: &mut Overlay, host: &[u8]) {
    books.put(books::name_key(GLUE_QUEUE, host), Some(books::encode(&host)));
}

pub(crate) fn has(books: &Overlay, host: &[u8]) -> bool {
    books.contains(&books::name_key(GLUE_QUEUE, host))
}

/// In no particular order.
pub(crate) fn hosts(books: &Overlay) -> impl Iterator<Item = Vec<u8>> {
    let entries = books.iter_from(&GLUE_QUEUE).take_while(|(key, _)| key[0] == GLUE_QUEUE[0]);
    entries.map(|(_, value)| books::decode(value))
}

/// Brings as many hosts up to date as the registry's own allowance covers. True if there were any.
pub(crate) fn serve(books: &mut Overlay, zone: &mut Draft, steady_ms: u64) -> bool {
    let (mut budget, mut due) = (Budget::of(|key| books.get(key), Owner::REGISTRY), Vec::new());
    for host in hosts(books) {
        if budget.must_wait(steady_ms) {
            break;
        }
        let held = undelegated::held_above(books, &host, zone.origin()).unwrap_or_default();
        let bytes = held_host_bytes(&host, zone.origin().as_slice(), held);
        budget.pay_for_rewriting(steady_ms, bytes as u64);
        due.push(host);
    }
    budget.write(books);
    for host in &due {
        books.put(books::name_key(GLUE_QUEUE, host), None);
        undelegated::serve_held_glue(books, zone, host);
    }
    !due.is_empty()
}
