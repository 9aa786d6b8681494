//! The tests of the zone crate, in one binary.

mod answers;
mod asking;
mod cuts;
mod draft;
mod export;
mod import;
mod leaf;
mod loadable;
mod messages;
mod packed;
mod proofs;
mod seal;
mod trie;
mod zones;
