//! The changes of one version, which make one link of the chain.

use super::Entry;
use crate::{books, purpose::Purpose};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_zone::trie::Hash;

/// Stands for a name in digests and in the index. Two names that share one can only make each other
/// seem to have changed.
pub(crate) type NameKey = u64;

/// That of a name in wire form.
pub(crate) fn name_key(name: &[u8]) -> NameKey {
    let hash = match name.iter().any(u8::is_ascii_uppercase) {
        true => blake3::hash(&name.to_ascii_lowercase()),
        false => blake3::hash(name),
    };
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
}

/// The start of a link, which its entries follow.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// The number of its first change. The others follow on.
    pub first: u64,
    /// That of its block.
    pub height: u64,
    /// The date of its block.
    pub time_ms: u64,
    /// One for each entry, so that no index needs to read those.
    pub(crate) names: Vec<NameKey>,
}

impl Link {
    pub(super) fn encode(&self, entries: &[(NameKey, Vec<u8>)]) -> Bytes {
        let start = books::encode(self);
        let parts = entries.iter().map(|it| &it.1[..]);
        Vec::from_iter([&start[..]].into_iter().chain(parts)).concat().into()
    }

    /// Reads a link that a seal covers. Its entries are decoded as they are asked for.
    pub(crate) fn decode(mut bytes: &[u8]) -> (Self, impl Iterator<Item = Entry>) {
        const SEALED: &str = "a sealed link is in this release's format";
        let link = Self::deserialize(&mut bytes).expect(SEALED);
        let entries = (0..link.names.len()).map(move |_| Entry::read(&mut bytes).expect(SEALED));
        (link, entries)
    }

    /// Each name, with the number of its change.
    pub(crate) fn touches(&self) -> impl Iterator<Item = (NameKey, u64)> {
        self.names.iter().copied().zip(self.first..)
    }

    /// The Unix time of its block.
    pub fn time_s(&self) -> u32 {
        (self.time_ms / 1000) as u32
    }
}

/// The hash of a chain that had the hash `before`, once `link` is added.
pub(super) fn extend(before: Hash, link: &[u8]) -> Hash {
    static CHAIN: Purpose = Purpose::new("septet 9 chain of changes");
    CHAIN.hash([before, blake3::hash(link).into()].as_flattened())
}
