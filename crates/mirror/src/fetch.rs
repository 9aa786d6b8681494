//! How a link gets its first version. The mirror starts from whatever leaves it has, and descends
//! only where their hashes differ from the sealed ones.

use crate::link::{self, Receiver, Sender};
use anyhow::{Context as _, Result, bail};
use bytes::Bytes;
use commonware_runtime::{Sink, Stream};
use futures::{StreamExt as _, channel::mpsc, future::try_join};
use septet_follower::sync::outline_if_large;
use septet_protocol::{
    encode,
    mirror::{ToMirror, ToReplica},
};
use septet_zone::trie::{Hash, MIN_PACKED_BYTES, Prefix, Subtree, Trie};
use std::collections::VecDeque;

/// A changed leaf costs both ends the digests of its whole part, so parts are smaller than between sites.
const PART_BYTES: usize = 64 << 10;
/// The same where the mirror has nothing of a large zone. It keeps such a part as it comes, and a larger one packs better.
const WHOLE_BYTES: usize = 1 << 20;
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

/// The same to [`ToReplica::Whole`].
pub fn whole(zone: &Trie, prefix: Prefix) -> ToMirror {
    let most = if zone.size_bytes() >= MIN_PACKED_BYTES { WHOLE_BYTES } else { PART_BYTES };
    let outline = outline_if_large(zone, prefix, most);
    outline.map_or_else(|| ToMirror::Patch(Vec::new(), zone.part(prefix)), ToMirror::Outline)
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

fn request(zone: &Trie, prefix: Prefix, wanted: &Hash) -> ToReplica {
    let digests = Vec::from_iter(zone.digests(prefix, wanted).take(MAX_DIGESTS));
    match digests.len() {
        0 => ToReplica::Whole(prefix),
        MAX_DIGESTS => ToReplica::Part(prefix, Vec::new()),
        _ => ToReplica::Part(prefix, digests),
    }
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
                let request = request(zone, prefix, &hash);
                requests.unbounded_send(encode(&request))?;
                asked.push_back((prefix, hash, request));
            }
        }
        let Some((prefix, hash, request)) = asked.pop_front() else { return Ok(()) };
        match link::receive(receiver).await? {
            ToMirror::Outline(it) if it.parts().len() > 1 && it.describes(prefix, &hash) => {
                wanted.extend(it.parts());
            }
            ToMirror::Patch(stale, chunk) => {
                let part = match request {
                    ToReplica::Part(..) if !Subtree::is_within(PART_BYTES, &chunk) => None,
                    ToReplica::Part(_, digests) if digests.is_empty() => {
                        Subtree::decode(prefix, &chunk, zone.salt()).ok()
                    }
                    ToReplica::Part(..) => zone.patched(prefix, &stale, &chunk).ok(),
                    _ => Subtree::receive((prefix, hash), chunk.into(), zone.salt(), WHOLE_BYTES),
                };
                let part = part.filter(|it| it.hash() == hash);
                *zone = zone.graft(part.context("it sends a part that is not the sealed one")?);
                on_part(zone);
            }
            _ => bail!("it sends something else than the part that was asked for"),
        }
    }
}
