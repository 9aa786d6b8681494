//! A record of the journal that leads over several versions at once.
//!
//! It is a [`Step`] with one byte after it. That byte keeps it from being handed to peers, which
//! accept only single steps.

use borsh::BorshDeserialize;
use bytes::Bytes;
use septet_ledger::{Step, Version};
use septet_protocol::encode;
use septet_zone::trie::{Changes, Key, Trie};
use std::borrow::Cow;

/// It must stay below the largest record that a successor reads.
const MAX_BYTES: u64 = 48 << 20;
/// What a change takes beside its value.
const CHANGE_BYTES: usize = size_of::<Key>() + 5;
const MARKER: u8 = 1;

/// The record that leads from `old` to `new`, unless it would be larger than `max_bytes`.
pub fn between(old: &Version, new: &Version, max_bytes: u64) -> Option<Bytes> {
    let mut left = max_bytes.min(MAX_BYTES) as usize;
    let mut changes = |old: &Trie, new: &Trie| -> Option<Changes> {
        let change = |(key, [_, value]): (Key, [Option<Cow<[u8]>>; 2])| {
            let value = value.as_deref();
            left = left.checked_sub(CHANGE_BYTES + value.map_or(0, <[u8]>::len))?;
            Some((key, value.map(Bytes::copy_from_slice)))
        };
        old.diff(new).map(change).collect()
    };
    let zone = changes(&old.state().zone, &new.state().zone)?;
    let books = changes(&old.state().books, &new.state().books)?;
    Some(encode(&(Step { after: old.height(), zone, books, seal: new.seal().clone() }, MARKER)))
}

/// The step in a record of the journal, and whether it is a leap.
pub fn decode(mut record: &[u8]) -> Option<(Step, bool)> {
    let step = Step::deserialize(&mut record).ok()?;
    matches!(record, [] | [MARKER]).then_some((step, !record.is_empty()))
}
