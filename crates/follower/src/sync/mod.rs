//! How a replica gets what it has missed: from its peers' sealed versions, never from old votes.
//!
//! One that is a little behind follows the [`deltas`] since its own version. One that is far
//! behind, or has nothing, fetches a [`snapshot`] in chunks. All of it is checked against a
//! seal, so a source need not be trusted or even authenticated. It runs on connections of its
//! own, where it cannot hold up a vote.

mod allowance;
mod client;
pub mod deltas;
mod errands;
pub mod forks;
mod frontier;
mod gateways;
mod history;
mod places;
pub mod seal_watch;
pub mod server;
mod shelf;
pub mod snapshot;
mod spool;
#[cfg(test)]
mod tests;
mod transfers;
mod upcalls;
pub mod volumes;
mod window;
mod work;

pub use allowance::Allowance;
pub use client::Source;
pub use errands::repeat;
pub use history::History;
pub use places::{Place, Places};
pub use shelf::Shelf;
pub use spool::Spool;
pub use transfers::Transfers;
pub use upcalls::{Bystander, Control, Role};

use crate::runtime::Runtime;
use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use commonware_runtime::{Sink, Stream};
use septet_ledger::Version;
use septet_protocol::{
    Table, encode,
    wire::{Envelope, Reply, Request},
};
use septet_zone::trie::{Outline, Prefix, Trie};
use std::sync::Arc;

/// What a source aims for. Smaller chunks cost more round trips, and larger ones reuse less.
pub const CHUNK_BYTES: usize = 256 << 10;
const MAX_REQUEST_BYTES: usize = 128 << 10;
const MAX_REPLY_BYTES: usize = 16 << 20;

/// How to cut up the entries under `prefix`, if they are too many for one chunk.
pub fn outline_if_large(trie: &Trie, prefix: Prefix, chunk_bytes: usize) -> Option<Outline> {
    let is_large = trie.chunk_bytes(prefix) > chunk_bytes;
    is_large.then(|| trie.outline(prefix, chunk_bytes)).filter(|outline| outline.parts().len() > 1)
}

/// A part of `version`: its outline if it is large, and else a chunk, or a patch for `digests`.
fn part(
    version: &Version,
    (table, prefix): work::Place,
    digests: Option<&[u64]>,
    chunk_bytes: usize,
) -> Reply {
    let trie = [&version.state().zone, &version.state().books][table as usize];
    match (outline_if_large(trie, prefix, chunk_bytes), digests) {
        (Some(outline), _) => Reply::Outline(outline),
        (None, None) => Reply::Chunk(trie.salt(), trie.part(prefix).into()),
        (None, Some(digests)) => {
            let (stale, chunk) = trie.patch(prefix, digests);
            Reply::Patch(trie.salt(), stale, chunk.into())
        }
    }
}

/// Without this, the steps after a version could be gone by the time that it is read or fetched,
/// and under load a large zone would never be caught up with.
pub fn hold_steps_until_caught_up(ctx: &impl Runtime, transfers: Arc<Transfers>) {
    ctx.child("hold").spawn(move |ctx| async move {
        commonware_macros::select! {
            _ = transfers.chain.caught_up.until(|caught_up| *caught_up) => {},
            _ = errands::hold_steps(&ctx, &transfers) => {},
        }
    });
}

/// Sends one message, behind its length.
pub async fn send(sink: &mut impl Sink, message: &impl BorshSerialize) -> anyhow::Result<()> {
    let body = encode(message);
    let length = Bytes::copy_from_slice(&(body.len() as u32).to_be_bytes());
    Ok(sink.send([length.into(), body.into()] as [commonware_runtime::IoBuf; 2]).await?)
}

/// Receives one message, and refuses one of more than `max_bytes` unread.
pub async fn receive<T: BorshDeserialize>(
    stream: &mut impl Stream,
    max_bytes: usize,
) -> anyhow::Result<T> {
    let length = receive_length(stream, max_bytes).await?;
    receive_body(stream, length).await
}

async fn receive_length(stream: &mut impl Stream, max_bytes: usize) -> anyhow::Result<usize> {
    let length = stream.recv(4).await?.get_u32() as usize;
    ensure!(length <= max_bytes, "a message of {length} bytes is too long");
    Ok(length)
}

async fn receive_body<T: BorshDeserialize>(
    stream: &mut impl Stream,
    length: usize,
) -> anyhow::Result<T> {
    Ok(borsh::from_slice(stream.recv(length).await?.coalesce().as_ref())?)
}
