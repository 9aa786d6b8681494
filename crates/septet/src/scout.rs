//! `septet replica --scout`: tells a warden whose recovery is overdue that a quorum is in reach.
//!
//! The warden's two replicas may both be hostile, and it reads nothing from the network itself. The
//! scout can open no file, so nothing that they have left reaches it. It asks at the other sites'
//! transfer ports, as a candidate does.

mod standstill;

use anyhow::{Result, bail, ensure};
use septet_ledger::{Cluster, handover::Report};
use septet_replica::wire::{Reply, Request};
use septet_warden::{Handout, machine::HANDOVER_TIMEOUT};
use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    thread,
    time::{Duration, Instant},
};

/// A log that moves is sealed at least twice in this time, even without updates.
const INTERVAL: Duration = Duration::from_secs(5);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_BYTES: usize = 256 << 10;

/// Returns when every look for [`HANDOVER_TIMEOUT`] has found a newer seal at some site.
pub(crate) fn run(awaits_standstill: bool) -> Result<()> {
    let handout = Handout::receive(io::stdin().lock())?;
    septet_warden::limit_resources(&handout.config)?;
    septet_warden::confine_to_network()?;
    let cluster = &handout.cluster()?;
    let peers = handout.cards().filter(|card| card.id != handout.config.id);
    let ports = Vec::from_iter(peers.flat_map(|card| [0, 1].map(|it| card.transfer_address(it))));
    if awaits_standstill {
        return standstill::report(&ports, |port| sealed_height(cluster, port).ok());
    }
    let (mut newest, mut moving_since) = (None, None);
    loop {
        let height = thread::scope(|scope| {
            let ask = |port| scope.spawn(move || sealed_height(cluster, port));
            let replies = Vec::from_iter(ports.iter().map(ask));
            replies.into_iter().filter_map(|reply| reply.join().ok()?.ok()).max()
        });
        let has_moved = newest.is_some() && height > newest;
        newest = newest.max(height);
        moving_since = has_moved.then(|| moving_since.unwrap_or_else(Instant::now));
        if moving_since.is_some_and(|since| since.elapsed() >= HANDOVER_TIMEOUT) {
            return Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&Report::LogMoves)?)?);
        }
        thread::sleep(INTERVAL);
    }
}

/// The height of the newest seal at `port`, checked. A peer that drips its reply gains no time.
fn sealed_height(cluster: &Cluster, port: &SocketAddr) -> Result<u64> {
    let deadline = Instant::now() + REPLY_TIMEOUT;
    let mut stream = TcpStream::connect_timeout(port, REPLY_TIMEOUT)?;
    let request = borsh::to_vec(&(cluster.id, Request::Newest))?;
    stream.write_all(&[&u32::try_from(request.len())?.to_be_bytes()[..], &request].concat())?;
    let (mut received, mut buffer) = (Vec::new(), [0; 4096]);
    let reply = loop {
        if let Some((length, reply)) = received.split_first_chunk()
            && reply.len() >= u32::from_be_bytes(*length) as usize
        {
            break reply;
        }
        // A timeout of zero is an error.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        let count = stream.read(&mut buffer)?;
        ensure!(count > 0 && received.len() < MAX_REPLY_BYTES, "the reply does not end");
        received.extend_from_slice(&buffer[..count]);
    };
    let Reply::Newest(summary, _) = borsh::from_slice(reply)? else { bail!("it has no version") };
    summary.verify(cluster)?;
    Ok(summary.seal.claim.height)
}
