//! How a link gets its first version. The mirror starts from whatever leaves it has, and descends
//! only where their hashes differ from the sealed ones.

use crate::link::{self, Receiver, Sender};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use commonware_runtime::{Sink, Stream};
use futures::{StreamExt as _, channel::mpsc, future::try_join};
use septet_follower::sync::outline_if_large;
use septet_protocol::{
    encode,
    mirror::{ToMirror, ToReplica},
};
use septet_zone::trie::{Hash, Prefix, Subtree, Trie};
use std::collections::VecDeque;

/// A changed leaf costs both ends the digests of its whole part, so parts are smaller than between sites.
const PART_BYTES: usize = 64 << 10;
/// A mirror that has more entries in a part sends no digests, and gets all of it.
const MAX_DIGESTS: usize = 1_024;
/// The longest message from a mirror.
pub const MAX_REQUEST_BYTES: usize = 8 * MAX_DIGESTS + 256;
/// Requests that are under way. Their replies fill a path of 300 ms at the slowest rate that a replica allows.
const WINDOW: usize = 512;

/// The replica's reply to [`ToReplica::Part`].
pub fn part(zone: &Trie, prefix: Prefix, digests: &[u64]) -> ToMirror {
    match outline_if_large(zone, prefix, PART_BYTES) {
        Some(outline) => ToMirror::Outline(outline),
        None if digests.is_empty() => ToMirror::Patch(Vec::new(), zone.chunk(prefix)),
        None => {
            let (stale, chunk) = zone.patch(prefix, digests);
            ToMirror::Patch(stale, chunk)
        }
    }
}

/// Turns `zone` into the one with `root`. After a failure it has the parts that came until then.
pub async fn fetch(
    zone: &mut Trie,
    root: Hash,
    on_part: impl Fn(&Trie),
    sender: &mut Sender<impl Sink>,
    receiver: &mut Receiver<impl Stream>,
) -> Result<()> {
    // Replies are read while requests are written, or both ends could wait to write.
    let (requests, mut queue) = mpsc::unbounded();
    let writing = async {
        while let Some(request) = queue.next().await {
            link::send(sender, vec![request]).await?;
        }
        Ok(())
    };
    try_join(descend(zone, root, on_part, requests, receiver), writing).await.map(drop)
}

async fn descend(
    zone: &mut Trie,
    root: Hash,
    on_part: impl Fn(&Trie),
    requests: mpsc::UnboundedSender<Bytes>,
    receiver: &mut Receiver<impl Stream>,
) -> Result<()> {
    let (mut wanted, mut asked) = (vec![(Prefix::ALL, root)], VecDeque::new());
    loop {
        while asked.len() < WINDOW
            && let Some((prefix, hash)) = wanted.pop()
        {
            if zone.hash_of(prefix) != hash {
                let digests = Vec::from_iter(zone.digests(prefix, &hash).take(MAX_DIGESTS));
                let digests = if digests.len() < MAX_DIGESTS { digests } else { Vec::new() };
                asked.push_back((prefix, hash, digests.is_empty()));
                requests.unbounded_send(encode(&ToReplica::Part(prefix, digests)))?;
            }
        }
        let Some((prefix, hash, is_whole)) = asked.pop_front() else { return Ok(()) };
        match link::receive(receiver).await? {
            ToMirror::Outline(it) if it.parts().len() > 1 && it.describes(prefix, &hash) => {
                wanted.extend(it.parts());
            }
            ToMirror::Patch(stale, chunk) if Subtree::is_within(PART_BYTES, &chunk) => {
                let part = match is_whole {
                    true => Subtree::decode(prefix, &chunk, zone.salt())?,
                    false => zone.patched(prefix, &stale, &chunk)?,
                };
                ensure!(part.hash() == hash, "it sends a part that is not the sealed one");
                *zone = zone.graft(part);
                on_part(zone);
            }
            _ => bail!("it sends something else than the part that was asked for"),
        }
    }
}
