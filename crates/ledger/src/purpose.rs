//! BLAKE3's key derivation, for the hashes that are taken of every update.

use blake3::hazmat::{ContextKey, HasherExt, hash_derive_key_context};
use std::sync::OnceLock;

/// A context string, which is hashed only once.
pub(crate) struct Purpose(&'static str, OnceLock<ContextKey>);

impl Purpose {
    pub const fn new(context: &'static str) -> Self {
        Self(context, OnceLock::new())
    }

    /// As [`blake3::derive_key`].
    pub fn hash(&self, message: &[u8]) -> [u8; 32] {
        let key = self.1.get_or_init(|| hash_derive_key_context(self.0));
        blake3::Hasher::new_from_context_key(key).update(message).finalize().into()
    }

    /// The same for each message, and several times as fast for many.
    pub fn hash_each<'a>(&self, messages: impl Iterator<Item = &'a [u8]>) -> Vec<[u8; 32]> {
        septet_simd::hash::derive_each(self.0, &Vec::from_iter(messages.map(|it| [it, &[]])))
    }
}
