//! The hosts of held names whose glue is yet to enter the zone, or to leave it.
//!
//! The hold of a [look-alike](crate::look_alikes) is nobody's update, and cannot wait. The glue that it
//! changes can be a million leaves. So that goes through this queue. The block of the hold serves what one
//! registrar's allowance covers, which is any ordinary hold. The rest waits for [batches](Block::sign_more).
//!
//! Rule: no other block serves the queue, so sites at their memory limit can stop it by their votes.
//! Rule: nothing else brings all of a name's queued hosts up to date, since nobody would pay for that.

use crate::{
    Affairs, Block, Ledger, Progress, State,
    books::{self, GLUE_QUEUE},
    quota::Budget,
    undelegated,
    update::{held_host_bytes, limits::REWRITE_BURST_BYTES},
};
use septet_zone::{
    Owner,
    names::suffixes,
    trie::{Key, Overlay},
};

/// Hosts sort by their number of labels, so that no ordinary one waits behind costly ones.
fn key(host: &[u8]) -> Key {
    let mut key = books::name_key(GLUE_QUEUE, host);
    key[1] = suffixes(host).count() as u8;
    key
}

pub(crate) fn add(books: &mut Overlay, host: &[u8]) {
    books.put(key(host), Some(books::encode(&host)));
}

pub(crate) fn has(books: &Overlay, host: &[u8]) -> bool {
    books.contains(&key(host))
}

/// Those with the fewest labels come first.
pub(crate) fn hosts(books: &Overlay) -> impl Iterator<Item = Vec<u8>> {
    let entries = books.iter_from(&GLUE_QUEUE).take_while(|(key, _)| key[0] == GLUE_QUEUE[0]);
    entries.map(|(_, value)| books::decode(value))
}

impl State {
    /// Whether glue of held names waits for a [batch](Block::sign_more).
    pub fn has_queued_glue(&self) -> bool {
        hosts(&Overlay::new(self.books.clone())).next().is_some()
    }
}

impl Progress {
    /// Whether a [batch](Block::sign_more) goes to the first signing, an urgent renewal or a rollover.
    /// Such a batch serves no queued glue, so a site at its memory limit can vote for it.
    pub fn signs_in_batches(&self, affairs: &Affairs) -> bool {
        let is_rolling = affairs.keys.as_deref().is_some_and(|it| it.signed_fraction().is_some());
        self.renewal.wants_batches() || is_rolling
    }
}

/// Brings hosts up to date, if `block` orders a batch or `has_held` a look-alike. True if there were any.
pub(crate) fn serve(ledger: &mut Ledger, block: &Block, has_held: bool) -> bool {
    let Ledger { zone, books, progress, affairs, .. } = ledger;
    let is_batch = block.sign_more && !progress.signs_in_batches(affairs);
    if !is_batch && !has_held {
        return false;
    }
    let (mut budget, mut due) = (Budget::of(|key| books.get(key), Owner::REGISTRY), Vec::new());
    let (steady_ms, mut batch_bytes) = (progress.clock.steady_ms, 0);
    for host in hosts(books) {
        let held = undelegated::held_above(books, &host, zone.origin()).unwrap_or_default();
        let bytes = held_host_bytes(&host, zone.origin().as_slice(), held) as u64;
        // Voters bound the batches. So those leave the allowance to the next hold.
        if is_batch && batch_bytes < REWRITE_BURST_BYTES {
            batch_bytes += bytes;
        } else if !is_batch && !budget.must_wait(steady_ms) {
            budget.pay_for_rewriting(steady_ms, bytes);
        } else {
            break;
        }
        due.push(host);
    }
    budget.write(books);
    for host in &due {
        books.put(key(host), None);
        undelegated::serve_held_glue(books, zone, host);
    }
    !due.is_empty()
}
