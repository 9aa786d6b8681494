//! What must hold for any bytes that a stranger or a peer sends.
//!
//! Each [`Target`] feeds its input to the product, and panics if a promise breaks. Where a
//! signature would stop every mutation at the door, the target signs the input first, as a hostile
//! registrar or site could. `fuzz/run` drives the targets with libFuzzer, and this crate's test
//! with their seeds.

mod audit;
mod chain;
mod dealing;
mod follow;
mod frame;
mod leases;
mod log;
mod peer;
mod query;
mod receipt;
mod segment;
mod signing;
mod simd;
mod timekeeper;
mod transfer;
mod update;
mod zone;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::Name;

/// One way in.
pub struct Target {
    /// What `fuzz/run` calls it.
    pub name: &'static str,
    /// True if the input got past all checks, which shows that the target reaches beyond them.
    pub run: fn(&[u8]) -> bool,
    /// Inputs to start from. The product's own encoders make them, so they follow its formats.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// All of them.
pub const TARGETS: &[Target] = &[
    Target { name: "query", run: query::query, seeds: query::query_seeds },
    Target { name: "proof", run: query::proof, seeds: query::proof_seeds },
    Target { name: "update", run: update::run, seeds: update::seeds },
    Target { name: "zonefile", run: zone::file, seeds: zone::file_seeds },
    Target { name: "block", run: log::blocks, seeds: log::block_seeds },
    Target { name: "mandate", run: log::mandates, seeds: log::mandate_seeds },
    Target { name: "preview", run: log::previews, seeds: log::preview_seeds },
    Target { name: "peer", run: peer::message, seeds: peer::message_seeds },
    Target { name: "chunk", run: peer::chunk, seeds: peer::chunk_seeds },
    Target { name: "segment", run: segment::run, seeds: segment::seeds },
    Target { name: "signing", run: signing::run, seeds: signing::seeds },
    Target { name: "simd", run: simd::run, seeds: simd::seeds },
    Target { name: "dealing", run: dealing::run, seeds: dealing::seeds },
    Target { name: "leases", run: leases::run, seeds: leases::seeds },
    Target { name: "receipt", run: receipt::run, seeds: receipt::seeds },
    Target { name: "transfer", run: transfer::run, seeds: transfer::seeds },
    Target { name: "follow", run: follow::run, seeds: follow::seeds },
    Target { name: "names", run: chain::names, seeds: chain::names_seeds },
    Target { name: "changes", run: chain::changes, seeds: chain::changes_seeds },
    Target { name: "frame", run: frame::run, seeds: frame::seeds },
    Target { name: "timekeeper", run: timekeeper::run, seeds: timekeeper::seeds },
];

/// Parts one message of an input from the next. Lengths would not survive an insertion.
const SEPARATOR: &[u8] = b"\xfe|\xfe";

fn parts(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    std::iter::from_fn(move || {
        let all = rest?;
        let end = all.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        rest = end.map(|end| &all[end + SEPARATOR.len()..]);
        Some(&all[..end.unwrap_or(all.len())])
    })
}

/// The next value of an input that is read as a list of choices.
fn take<T: BorshDeserialize>(input: &mut &[u8]) -> Option<T> {
    T::deserialize(input).ok()
}

/// A whole message. Whatever decodes must also encode, to something that decodes.
fn decode<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    let value: T = borsh::from_slice(bytes).ok()?;
    let encoded = encode(&value);
    assert_eq!(encode(&borsh::from_slice::<T>(&encoded).unwrap()), encoded);
    Some(value)
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).unwrap()
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn origin() -> Name {
    name("quill.")
}
