//! `septet replica --scout`: tells a warden whose recovery is slow how large the zone is, and
//! whether a quorum is in reach.
//!
//! The warden's two replicas may both be hostile, and it reads nothing from the network itself. The
//! scout can open no file, so nothing that they have left reaches it. It asks at the other sites'
//! transfer ports, as a candidate does.

mod standstill;

use anyhow::{Result, ensure};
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

/// Returns when every look for [`HANDOVER_TIMEOUT`] has found a newer seal at f + 1 sites.
pub(crate) fn run(awaits_standstill: bool) -> Result<()> {
    let handout = Handout::receive(io::stdin().lock())?;
    septet_warden::limit_resources(&handout.config)?;
    septet_warden::confine_to_network()?;
    let cluster = &handout.cluster()?;
    let peers = handout.cards().filter(|card| card.id != handout.config.id);
    let sites = Vec::from_iter(peers.map(|card| [0, 1].map(|it| card.transfer_address(it))));
    if awaits_standstill {
        return standstill::report(sites.as_flattened(), |port| sealed_height(cluster, *port));
    }
    let (mut newest, mut moving_since) = (None, None);
    loop {
        let sizes = survey(&sites, |port| state_bytes(cluster, port));
        // Rule: hostile sites cannot lengthen a recovery's time limit, since one of f + 1 is correct.
        if let Some(bytes) = sizes.get(cluster.faults()) {
            report(&Report::StateBytes(*bytes))?;
        }
        // Fewer sites could feign a move, by showing old seals one after another.
        let heights = survey(&sites, |port| sealed_height(cluster, port));
        let height = heights.get(cluster.faults()).copied();
        let has_moved = newest.is_some() && height > newest;
        newest = newest.max(height);
        moving_since = has_moved.then(|| moving_since.unwrap_or_else(Instant::now));
        if moving_since.is_some_and(|since| since.elapsed() >= HANDOVER_TIMEOUT) {
            return report(&Report::LogMoves);
        }
        thread::sleep(INTERVAL);
    }
}

fn report(report: &Report) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(report)?)?)
}

/// Asks both ports of all `sites` at once. Gives one number for each that answers, highest first.
fn survey(sites: &[[SocketAddr; 2]], ask: impl Fn(SocketAddr) -> Option<u64> + Sync) -> Vec<u64> {
    let ask = &ask;
    let mut numbers: Vec<_> = thread::scope(|scope| {
        let ask_site = |ports: &[_; 2]| ports.map(|port| scope.spawn(move || ask(port)));
        let replies = Vec::from_iter(sites.iter().map(ask_site));
        let highest = |both: [thread::ScopedJoinHandle<_>; 2]| {
            both.into_iter().filter_map(|reply| reply.join().ok()?).max()
        };
        replies.into_iter().filter_map(highest).collect()
    });
    numbers.sort_by(|one, other| other.cmp(one));
    numbers
}

/// The height of the newest seal at `port`, checked.
fn sealed_height(cluster: &Cluster, port: SocketAddr) -> Option<u64> {
    let Ok(Reply::Newest(summary, _)) = ask(cluster, port, Request::Newest) else { return None };
    summary.verify(cluster).is_ok().then_some(summary.seal.claim.height)
}

fn state_bytes(cluster: &Cluster, port: SocketAddr) -> Option<u64> {
    let Ok(Reply::Size(bytes)) = ask(cluster, port, Request::Size) else { return None };
    Some(bytes)
}

/// A peer that drips its reply gains no time.
fn ask(cluster: &Cluster, port: SocketAddr, request: Request) -> Result<Reply> {
    let deadline = Instant::now() + REPLY_TIMEOUT;
    let mut stream = TcpStream::connect_timeout(&port, REPLY_TIMEOUT)?;
    let request = borsh::to_vec(&(cluster.id, request))?;
    let request = [&u32::try_from(request.len())?.to_be_bytes()[..], &request].concat();
    // A peer that has no place for the connection has sent its newest seal, and closed it already.
    let _closed = stream.write_all(&request);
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
    Ok(borsh::from_slice(reply)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_that_answers_at_both_its_ports_counts_once() {
        let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let sites = [[1, 2], [90, 91], [0, 3], [0, 0]].map(|ports| ports.map(address));
        let number = |at: SocketAddr| (at.port() > 0).then_some(at.port().into());
        assert_eq!(survey(&sites, number), [91, 3, 2]);
    }
}
