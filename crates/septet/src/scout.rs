//! `septet replica --scout`: tells a warden whose recovery is slow how large the zone is, and
//! whether a quorum is in reach.
//!
//! The warden's two replicas may both be hostile, and it reads nothing from the network itself. The
//! scout can open no file, so nothing that they have left reaches it. It asks at the other sites'
//! transfer ports, as a candidate does.

mod kept_down;
mod watch;

use anyhow::{Context, Result, ensure};
use kept_down::{KeptDown, Port};
use nix::errno::Errno;
use septet_ledger::{
    Cluster, SizeClaim,
    handover::{Order, Report},
};
use septet_protocol::{
    Timing,
    wire::{Reply, Request},
};
use septet_warden::{Handout, machine::HANDOVER_TIMEOUT};
use std::{
    io::{self, Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, UdpSocket},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

/// A log that moves is sealed at least twice in this time, even without updates.
const INTERVAL: Duration = Duration::from_secs(5);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_BYTES: usize = 256 << 10;

/// When a call last failed before it had left this machine.
static OBSTRUCTED_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// It stays until its warden ends it, which would take no report from a scout that it has found dead.
pub(crate) fn run(keeps_watch: bool) -> Result<()> {
    scout(keeps_watch)?;
    Ok(io::copy(&mut io::stdin(), &mut io::sink()).map(drop)?)
}

/// Returns when every look for [`HANDOVER_TIMEOUT`] has found f + 1 sites each with a newer seal than it had.
///
/// Rule: it waits for no quorum, or two sites could keep a thief in place by their silence.
/// But it does wait while f sites show that their own replicas are [kept down](KeptDown).
fn scout(keeps_watch: bool) -> Result<()> {
    let handout = Handout::receive(io::stdin().lock())?;
    septet_warden::limit_scouts_resources(&handout.config)?;
    let cluster = &handout.cluster()?;
    let peers = handout.cards().filter(|card| card.id != handout.config.id);
    let sites = Vec::from_iter(peers.map(|card| [0, 1].map(|it| card.transfer_address(it))));
    let ports = Vec::from_iter(sites.as_flattened().iter().map(SocketAddr::port));
    septet_warden::confine_to_network(&ports)?;
    let absence = Timing::new(&cluster.genesis.settings).absence;
    let mut kept_down = KeptDown::new(sites.len(), cluster.faults(), absence);
    if keeps_watch {
        let sealed_height = |port: &_| Some(newest_seal(cluster, *port)?.0);
        return watch::report(cluster, &sites, kept_down, sealed_height, |at| {
            port_at(cluster, *at)
        });
    }
    let (mut before, mut moving_since, began) = (vec![None; sites.len()], None, Instant::now());
    loop {
        let mut look = Look::at(cluster, &sites);
        // Rule: the replicas may be why few sites are heard, so the warden may pause them.
        if look.is_blind(cluster.faults(), &before) {
            report(&Report::Blind)?;
            wait_until_alone()?;
            look = Look::at(cluster, &sites);
            report(&Report::Looked(!look.is_blind(cluster.faults(), &before)))?;
            if look.is_blind(cluster.faults(), &before) && is_obstructed() {
                report(&Report::Obstructed)?;
            }
        }
        report(if look.is_founded { &Report::Sealed } else { &Report::TooEarly })?;
        if let Some(bytes) = look.state_bytes {
            report(&Report::StateBytes(bytes))?;
        }
        let has_moved = look.has_moved(cluster.faults(), &before);
        before.iter_mut().zip(look.heights).for_each(|(old, new)| *old = new.max(*old));
        moving_since = has_moved.then(|| moving_since.unwrap_or_else(Instant::now));
        kept_down.note(began.elapsed(), &look.ports);
        if kept_down.leaves_votes()
            && moving_since.is_some_and(|since| since.elapsed() >= HANDOVER_TIMEOUT)
        {
            return report(&Report::LogMoves);
        }
        thread::sleep(INTERVAL);
    }
}

/// What the other sites have said.
struct Look {
    /// For each site, if it has answered.
    heights: Vec<Option<u64>>,
    state_bytes: Option<u64>,
    ports: Vec<[Port; 2]>,
    /// One of them has shown a seal of the whole zone.
    is_founded: bool,
}

impl Look {
    /// Asks everything at once, so that a site that is slow to answer delays no question to another.
    fn at(cluster: &Cluster, sites: &[[SocketAddr; 2]]) -> Self {
        let is_founded = AtomicBool::new(false);
        let height = |port| {
            let (height, is_whole) = newest_seal(cluster, port)?;
            is_founded.fetch_or(is_whole, Relaxed);
            Some(height)
        };
        thread::scope(|scope| {
            let ask_size = |port| scope.spawn(move || ask(cluster, port, Request::Size));
            let asking = Vec::from_iter(sites.as_flattened().iter().copied().map(ask_size));
            let heights = survey(sites, height);
            let replies = Vec::from_iter(asking.into_iter().map(join));
            let ports =
                replies.as_chunks().0.iter().map(|it| it.each_ref().map(Port::of)).collect();
            let claims = Vec::from_iter(replies.into_iter().filter_map(size_claim));
            let state_bytes = SizeClaim::proven(cluster, &claims);
            Self { heights, state_bytes, ports, is_founded: is_founded.load(Relaxed) }
        })
    }

    /// Whether f + 1 sites are each beyond what they have shown `before`.
    ///
    /// Rule: each is compared with itself alone, so one that has risen is correct. A hostile site
    /// can show old seals in turn, and so raise any rank among sites that stand still.
    fn has_risen(&self, faults: usize, before: &[Option<u64>]) -> bool {
        self.heights.iter().zip(before).filter(|(now, before)| now > before).count() > faults
    }

    /// A site's first seal may be of any age.
    fn has_moved(&self, faults: usize, before: &[Option<u64>]) -> bool {
        before.iter().flatten().count() > faults && self.has_risen(faults, before)
    }

    /// It hears few sites, and neither f + 1 that have moved nor f that may stand still.
    ///
    /// Rule: the f + 1 survivors of an outage need each other's pledges, so none is paused. A thief
    /// cannot feign f sites that stand still, since its own site is one of the f faults.
    fn is_blind(&self, faults: usize, before: &[Option<u64>]) -> bool {
        let stands = |(now, before): &(&Option<u64>, &Option<u64>)| {
            now.is_some() && (now == before || before.is_none())
        };
        !self.has_risen(faults, before)
            && self.heights.iter().zip(before).filter(stands).count() < faults
            && self.heights.iter().flatten().count() <= 2 * faults
    }
}

fn wait_until_alone() -> Result<()> {
    let line = io::stdin().lines().next().context("the warden is gone")??;
    ensure!(serde_json::from_str::<Order>(&line)? == Order::Alone, "an order is not for a scout");
    Ok(())
}

pub(crate) fn report(report: &Report) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(report)?)?)
}

/// Asks both ports of all `sites` at once. Gives the higher number of each.
fn survey(
    sites: &[[SocketAddr; 2]],
    ask: impl Fn(SocketAddr) -> Option<u64> + Sync,
) -> Vec<Option<u64>> {
    ask_all(sites, ask).into_iter().map(|[first, second]| first.max(second)).collect()
}

fn ask_all<T: Send>(
    sites: &[[SocketAddr; 2]],
    ask: impl Fn(SocketAddr) -> T + Sync,
) -> Vec<[T; 2]> {
    let ask = &ask;
    thread::scope(|scope| {
        let ask_site = |ports: &[_; 2]| ports.map(|port| scope.spawn(move || ask(port)));
        let replies = Vec::from_iter(sites.iter().map(ask_site));
        replies.into_iter().map(|both| both.map(join)).collect()
    })
}

fn join<T>(thread: thread::ScopedJoinHandle<T>) -> T {
    thread.join().expect("a panic ends the process")
}

/// The height of the newest seal at `port`, checked, and whether it covers the whole zone.
fn newest_seal(cluster: &Cluster, port: SocketAddr) -> Option<(u64, bool)> {
    let Ok(Reply::Newest(summary, _)) = ask(cluster, port, Request::Newest) else { return None };
    summary.verify(cluster).is_ok().then_some((summary.seal.claim.height, summary.seal.claim.whole))
}

fn port_at(cluster: &Cluster, port: SocketAddr) -> Port {
    Port::of(&ask(cluster, port, Request::Size))
}

fn size_claim(reply: Result<Reply>) -> Option<SizeClaim> {
    let Ok(Reply::Size(claim)) = reply else { return None };
    Some(*claim)
}

fn is_obstructed() -> bool {
    let at = *OBSTRUCTED_AT.lock().expect("a panic ends the process");
    at.is_some_and(|at| at.elapsed() < INTERVAL)
}

/// Whether a call to `port` has failed for lack of something that a replica can use up.
fn is_shortage(error: &io::Error, port: SocketAddr) -> bool {
    // A machine that has no address to call from gives the same error as one without a free port.
    let has_no_address = || {
        let any: IpAddr = if port.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        UdpSocket::bind((any, 0)).is_ok_and(|socket| socket.connect(port).is_err())
    };
    match error.raw_os_error().map(Errno::from_raw) {
        Some(Errno::EADDRNOTAVAIL) => !has_no_address(),
        Some(Errno::ENOBUFS | Errno::ENOMEM | Errno::ENFILE) => true,
        _ => false,
    }
}

/// A peer that drips its reply gains no time.
fn ask(cluster: &Cluster, port: SocketAddr, request: Request) -> Result<Reply> {
    let deadline = Instant::now() + REPLY_TIMEOUT;
    let mut stream = TcpStream::connect_timeout(&port, REPLY_TIMEOUT).inspect_err(|error| {
        if is_shortage(error, port) {
            *OBSTRUCTED_AT.lock().expect("a panic ends the process") = Some(Instant::now());
        }
    })?;
    let request = borsh::to_vec(&(cluster.greeting(), request))?;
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
    use septet_ledger::{Site, testing::Log};
    use std::net::TcpListener;

    /// What a scout believes, if each of `claims` is the answer at another site's ports.
    fn size_believed(log: &Log, claims: &[SizeClaim]) -> Option<u64> {
        let listen = |claim: &SizeClaim| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let port = listener.local_addr().unwrap();
            let reply = borsh::to_vec(&Reply::Size(claim.clone().into())).unwrap();
            let reply = [&(reply.len() as u32).to_be_bytes()[..], &reply].concat();
            thread::spawn(move || {
                let answer = |mut caller: TcpStream| caller.write_all(&reply).map(|()| caller);
                let callers = Vec::from_iter(listener.incoming().flatten().take(4).map(answer));
                for mut caller in callers.into_iter().flatten() {
                    let _closed = io::copy(&mut caller, &mut io::sink());
                }
            });
            [port; 2]
        };
        Look::at(&log.cluster, &Vec::from_iter(claims.iter().map(listen))).state_bytes
    }

    #[test]
    fn a_size_counts_only_if_three_sites_of_one_key_period_have_signed_it() {
        let mut log = Log::serving(1, 1);
        let claim = |log: &Log, site: Site, signer: Site, bytes| {
            let key = log.affairs().roster.card(signer).unwrap().member.voting_key;
            let version = &log.versions.last().unwrap().0;
            SizeClaim::sign(&log.cluster, version, site, bytes, &log.keys.identities[&key])
        };
        let stolen_earlier = claim(&log, 4, 4, u64::MAX);
        log.open_refresh(4);
        log.finish_resharing();
        let honest = [5, 6, 7].map(|site| claim(&log, site, site, 1000));
        let hostile = [2, 3].map(|site| claim(&log, site, site, u64::MAX));
        let forged = [5, 6, 7].map(|site| claim(&log, site, 2, u64::MAX));
        assert_eq!(size_believed(&log, &forged), None);
        assert_eq!(size_believed(&log, &[hostile.clone(), hostile.clone()].concat()), None);
        let all = [&hostile[..], &[stolen_earlier], &honest].concat();
        assert_eq!(size_believed(&log, &all), Some(1000));
    }

    fn look(heights: &[u64]) -> Look {
        let heights = heights.iter().copied().map(Some).collect();
        Look { heights, state_bytes: None, ports: Vec::new(), is_founded: true }
    }

    /// The survivors would all be suspended, and their candidates given up.
    #[test]
    fn old_seals_that_hostile_sites_show_in_turn_make_no_outage_look_like_a_move() {
        for hostile in [1, 2] {
            let shown = |old| look(&[&[90, 90][hostile - 1..], &vec![old; hostile]].concat());
            assert!(!shown(2).has_moved(2, &shown(1).heights));
        }
    }

    #[test]
    fn a_scout_is_blind_only_if_it_sees_no_move_and_hears_too_few_sites() {
        let is_blind = |heights: &[u64], before| look(heights).is_blind(2, &[before; 6]);
        assert!(is_blind(&[], None) && is_blind(&[9], None));
        assert!(is_blind(&[9, 9], Some(5)) && is_blind(&[9, 9, 5], Some(5)));
        assert!(!is_blind(&[9, 9, 9], Some(5)) && !is_blind(&[5; 5], Some(5)));
    }

    #[test]
    fn no_replica_is_paused_for_a_scout_that_hears_the_two_other_survivors_of_an_outage() {
        for before in [None, Some(5)] {
            assert!(!look(&[5; 2]).is_blind(2, &[before; 6]));
            assert!(look(&[5]).is_blind(2, &[before; 6]), "this one may be hostile");
        }
    }

    #[test]
    fn three_sites_show_that_the_log_moves_and_two_do_not() {
        let has_moved = |heights: &[u64]| look(heights).has_moved(2, &[Some(5); 6]);
        assert!(has_moved(&[9; 3]) && has_moved(&[9, 9, 9, 9, 5, 5]));
        assert!(!has_moved(&[9; 2]) && !has_moved(&[9, 9, 5, 5, 5, 5]));
    }

    #[test]
    fn a_site_that_answers_at_both_its_ports_counts_once() {
        let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let sites = [[1, 2], [90, 91], [0, 3], [0, 0]].map(|ports| ports.map(address));
        let number = |at: SocketAddr| (at.port() > 0).then_some(at.port().into());
        assert_eq!(survey(&sites, number), [Some(2), Some(91), Some(3), None]);
    }
}
