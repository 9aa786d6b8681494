//! Keeps the peers' newest version in memory, for a process that has no folder and no keys.
//!
//! The runtime that [`super::snapshot`] needs cannot start without a folder. So this blocks, and asks
//! one source for one part at a time. As there, each part is checked against a seal, and whatever has
//! come is kept: a source that stalls or lies costs only its turn.

use super::{
    CHUNK_BYTES, MAX_REPLY_BYTES, Reply, Request,
    work::{Order, Work},
};
use anyhow::{Context as _, Result, bail, ensure};
use septet_ledger::{Cluster, Site, SiteCard, Summary, Version};
use septet_protocol::encode;
use septet_zone::trie::{Subtree, Trie};
use std::{
    cmp::Reverse,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    num::NonZeroU64,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

/// For a connection, and for each reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// A source's turn lasts this long, and a second more for so many bytes that it has sent. A fixed
/// time would not do, since updates spoil all chunks of a large zone sooner than those can be fetched.
const TURN: Duration = Duration::from_secs(20);
const MIN_BYTES_PER_S: u64 = 128 << 10;

/// Fetches whole versions, on the calling thread.
pub struct Mirror {
    cluster: Arc<Cluster>,
    peers: Vec<SiteCard>,
    bytes_per_s: Option<NonZeroU64>,
    /// Of the last whole version.
    height: u64,
    /// That version, with what has come of the next.
    tries: [Trie; 2],
}

impl Mirror {
    /// It fetches only the parts in which a newer version differs from `version`.
    pub fn new(
        cluster: Arc<Cluster>,
        peers: Vec<SiteCard>,
        version: Option<Arc<Version>>,
        bytes_per_s: Option<NonZeroU64>,
    ) -> Self {
        let state = version.as_ref().map(|version| version.state());
        let tries = state.map(|it| [it.zone.clone(), it.books.clone()]).unwrap_or_default();
        Self { cluster, peers, bytes_per_s, height: state.map_or(0, |it| it.height()), tries }
    }

    /// Gives each peer that has a newer version a turn, the newest first, until one is complete.
    pub fn newer_version(&mut self) -> Option<Version> {
        let ports = self.peers.iter().flat_map(|card| [0, 1].map(|it| card.transfer_address(it)));
        let cluster = &self.cluster;
        let mut offers: Vec<_> = thread::scope(|scope| {
            let ask = |port| scope.spawn(move || Some((port, offer_at(cluster, port).ok()?.1)));
            let replies = Vec::from_iter(ports.map(ask));
            replies.into_iter().filter_map(|reply| reply.join().ok()?).collect()
        });
        offers.retain(|(_, summary)| summary.seal.claim.height > self.height);
        offers.sort_by_key(|(_, summary)| Reverse(summary.seal.claim.height));
        offers.into_iter().find_map(|(port, summary)| {
            let version = self.fetch(port, summary.seal.claim.height);
            let version = version.inspect_err(|error| tracing::debug!(%port, "{error:#}")).ok()?;
            self.height = version.height();
            Some(version)
        })
    }

    /// The connection is a new one, since a source closes those that wait.
    fn fetch(&mut self, port: SocketAddr, offered_height: u64) -> Result<Version> {
        const SOURCE: Site = 0;
        let (mut stream, summary) = offer_at(&self.cluster, port)?;
        let (height, started) = (summary.seal.claim.height, Instant::now());
        ensure!(height >= offered_height, "it has taken its offer back");
        let mut work = Work::new(self.tries.clone(), &summary, 0);
        work.sources.insert(SOURCE, 0);
        while let Some(Order { place, hash, .. }) = work.next_for(SOURCE, u64::MAX) {
            let turn = TURN + Duration::from_secs(work.fetched_bytes / MIN_BYTES_PER_S);
            ensure!(started.elapsed() < turn, "it is too slow");
            let (table, prefix) = place;
            match ask(&mut stream, &self.cluster, Request::Part { height, table, prefix })? {
                Reply::Chunk(chunk) => {
                    ensure!(Subtree::is_within(CHUNK_BYTES, &chunk), "its chunk is too large");
                    let subtree = Subtree::decode(prefix, &chunk)?;
                    ensure!(subtree.hash() == hash, "it has sent a chunk that was not sealed");
                    work.take_chunk(place, SOURCE, subtree, chunk.len());
                    self.tries = work.tries.clone();
                    let cost = |rate: NonZeroU64| chunk.len() as f64 / rate.get() as f64;
                    thread::sleep(Duration::from_secs_f64(self.bytes_per_s.map_or(0.0, cost)));
                }
                Reply::Outline(it) if it.parts().len() > 1 && it.describes(prefix, &hash) => {
                    work.take_outline(place, SOURCE, it)
                }
                _ => bail!("it does not give that part"),
            }
        }
        Ok(Version::verify(&self.cluster, work.tries, summary.seal)?)
    }
}

/// The newest version at `port`, which holds it for as long as the connection lasts.
fn offer_at(cluster: &Cluster, port: SocketAddr) -> Result<(TcpStream, Summary)> {
    let mut stream = TcpStream::connect_timeout(&port, REPLY_TIMEOUT)?;
    let Reply::Newest(summary, _) = ask(&mut stream, cluster, Request::Newest)? else {
        bail!("it has no version")
    };
    summary.verify(cluster)?;
    ensure!(summary.seal.claim.whole, "the zone is still being signed");
    Ok((stream, *summary))
}

/// One exchange on a connection to a transfer port.
pub fn ask(stream: &mut TcpStream, cluster: &Cluster, request: Request) -> Result<Reply> {
    let (request, deadline) =
        (encode(&(cluster.greeting(), request)), Instant::now() + REPLY_TIMEOUT);
    stream.set_write_timeout(Some(REPLY_TIMEOUT))?;
    stream.write_all(&[&(request.len() as u32).to_be_bytes(), &request[..]].concat())?;
    let mut length = [0; 4];
    read_by(deadline, stream, &mut length)?;
    let length = u32::from_be_bytes(length) as usize;
    ensure!(length <= MAX_REPLY_BYTES, "a reply of {length} bytes is too long");
    let mut reply = vec![0; length];
    read_by(deadline, stream, &mut reply)?;
    borsh::from_slice(&reply).context("its reply is malformed")
}

/// A source that drips its reply gains no time.
fn read_by(deadline: Instant, stream: &mut TcpStream, mut buffer: &mut [u8]) -> Result<()> {
    while !buffer.is_empty() {
        // A timeout of zero is an error.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        let count = stream.read(buffer)?;
        ensure!(count > 0, "it has closed the connection");
        buffer = &mut buffer[count..];
    }
    Ok(())
}
