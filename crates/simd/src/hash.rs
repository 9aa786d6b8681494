//! Keyed BLAKE3 of many short messages, as in a Merkle trie.

use crate::Simd;
use blake3::hazmat::{HasherExt as _, hash_derive_key_context};

/// So many messages are hashed at once with AVX-512, and half as many with AVX2.
pub(crate) const LANES: usize = 16;
/// A message that is longer has a tree of its own, which is left to the `blake3` crate.
const CHUNK_BYTES: usize = 1024;
/// Fewer messages than this are hashed faster one by one.
const MIN_MESSAGES: usize = 3;

/// A BLAKE3 hash.
pub type Hash = [u8; 32];
/// The bytes to hash, in two parts.
pub type Message<'a> = [&'a [u8]; 2];

/// What BLAKE3 takes its 32-byte key for. The number is that mode's flag.
#[derive(Clone, Copy)]
pub(crate) enum Mode {
    Keyed = 16,
    DeriveKey = 64,
}

/// The hash of one message, by the `blake3` crate.
pub fn keyed(key: &[u8; 32], [head, tail]: Message) -> Hash {
    match tail {
        [] => blake3::keyed_hash(key, head).into(),
        _ => blake3::Hasher::new_keyed(key).update(head).update(tail).finalize().into(),
    }
}

fn derived(context: &[u8; 32], [head, tail]: Message) -> Hash {
    blake3::Hasher::new_from_context_key(context).update(head).update(tail).finalize().into()
}

/// As [`keyed`], for each message.
pub fn keyed_each(key: &[u8; 32], messages: &[Message]) -> Vec<Hash> {
    each_by(Simd::get(), Mode::Keyed, key, messages)
}

/// As [`blake3::derive_key`], for each public message.
pub fn derive_each(context: &str, messages: &[Message]) -> Vec<Hash> {
    each_by(Simd::get(), Mode::DeriveKey, &hash_derive_key_context(context), messages)
}

pub(crate) fn each_by(
    simd: Option<Simd>,
    mode: Mode,
    key: &[u8; 32],
    messages: &[Message],
) -> Vec<Hash> {
    let alone = |message: &Message| match mode {
        Mode::Keyed => keyed(key, *message),
        Mode::DeriveKey => derived(key, *message),
    };
    let is_short = |[head, tail]: &Message| head.len() + tail.len() <= CHUNK_BYTES;
    let mut hashes = Vec::with_capacity(messages.len());
    for run in messages.chunk_by(|a, b| is_short(a) && is_short(b)) {
        match simd.filter(|_| run.len() >= MIN_MESSAGES) {
            Some(simd) => simd.keyed_each(mode, key, run, &mut hashes),
            None => hashes.extend(run.iter().map(alone)),
        }
    }
    hashes
}
