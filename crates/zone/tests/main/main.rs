//! The tests of the zone crate, in one binary.

mod draft;
mod export;
mod import;
mod seal;
mod trie;
mod zones;
