//! The tests of the zone crate, in one binary.

mod answers;
mod asking;
mod draft;
mod export;
mod import;
mod leaf;
mod messages;
mod proofs;
mod seal;
mod trie;
mod zones;
