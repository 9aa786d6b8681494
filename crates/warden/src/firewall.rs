//! Finds a firewall that lets only some of a site's four peer ports through.
//!
//! Incarnations use two of the ports in turn, so such a cluster is founded without trouble, and
//! stalls at its first recoveries. Where nothing listens, an open port refuses the connection, and
//! a filtered one stays silent or is unreachable. So the other sites need not run.
//!
//! A firewall that rejects a connection with an ICMP error is found in the same way. One that sends
//! a reset looks like a port on which nothing listens. It shows only at a site that runs, and only
//! at the two ports of its present incarnation.

use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, poll},
    sys::socket::{
        AddressFamily, MsgFlags, SockFlag, SockType, SockaddrStorage, connect, getsockopt, recv,
        setsockopt, socket, sockopt,
    },
};
use septet_ledger::SiteCard;
use std::{
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd},
    thread,
    time::Duration,
};

/// Long enough for a lost SYN to be sent again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Port {
    Accepts,
    Refuses,
    Filtered,
}

/// One warning for each closed port of a peer. A peer that is silent on all may be switched off.
/// Fails if ports of more peers are closed than the cluster tolerates `faults`.
pub(crate) fn check<'a>(
    peers: impl Iterator<Item = &'a SiteCard>,
    faults: usize,
) -> anyhow::Result<Vec<String>> {
    let found: Vec<_> = thread::scope(|scope| {
        let checks = Vec::from_iter(peers.map(|peer| scope.spawn(|| check_peer(peer))));
        checks.into_iter().map(|it| it.join().expect("a panic ends the process")).collect()
    });
    let blocked = found.iter().filter(|(is_blocked, _)| *is_blocked).count();
    let warnings = Vec::from_iter(found.into_iter().flat_map(|(_, warnings)| warnings));
    anyhow::ensure!(blocked <= faults, "the site cannot call a quorum: {}", warnings.join("; "));
    Ok(warnings)
}

/// Whether one of its ports is surely closed, and the warnings.
fn check_peer(peer: &SiteCard) -> (bool, Vec<String>) {
    let [links, transfers] = [SiteCard::link_address, SiteCard::transfer_address]
        .map(|address| [0, 1].map(|incarnation| address(peer, incarnation)));
    let addresses =
        [links[0], links[1], transfers[0], transfers[1], (peer.host, peer.dns_port).into()];
    let found = thread::scope(|scope| {
        let probes = addresses.map(|address| scope.spawn(move || probe(address)));
        probes.map(|it| it.join().expect("a panic ends the process"))
    });
    let (peer_ports, runs) = (&found[..4], found.contains(&Port::Accepts));
    let is_off = !runs && peer_ports.iter().all(|port| *port == Port::Filtered);
    // An incarnation opens its transfer port first, and its link port when it has the zone.
    let is_closed = |index: &usize| match found[*index] {
        Port::Filtered => !is_off,
        Port::Refuses => *index >= 2 && found[index - 2] == Port::Accepts,
        Port::Accepts => false,
    };
    let advice = format!("open all four peer ports of site {}", peer.id);
    let blocks = |index: usize| format!("a firewall blocks {}: {advice}", addresses[index]);
    let mut warnings = Vec::from_iter((0..4).filter(is_closed).map(blocks));
    let is_blocked = !warnings.is_empty();
    if runs && found[..2] == [Port::Refuses; 2] {
        let [first, second] = links;
        warnings.push(format!(
            "both {first} and {second} refuse: unless that site is still loading the zone, {advice}"
        ));
    }
    (is_blocked, warnings)
}

fn probe(address: SocketAddr) -> Port {
    try_probe(address).unwrap_or(Port::Filtered)
}

/// A reset and "port unreachable" give the same error. Only the second is also queued.
fn try_probe(address: SocketAddr) -> nix::Result<Port> {
    let family = if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    let flags = SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC;
    let call = socket(family, SockType::Stream, flags, None)?;
    match address {
        SocketAddr::V4(_) => setsockopt(&call, sockopt::Ipv4RecvErr, &true)?,
        SocketAddr::V6(_) => setsockopt(&call, sockopt::Ipv6RecvErr, &true)?,
    }
    let mut outcome = connect(call.as_raw_fd(), &SockaddrStorage::from(address));
    let timeout = CONNECT_TIMEOUT.as_millis() as u16;
    if outcome == Err(Errno::EINPROGRESS)
        && poll(&mut [PollFd::new(call.as_fd(), PollFlags::POLLOUT)], timeout)? > 0
    {
        outcome = match getsockopt(&call, sockopt::SocketError)? {
            0 => Ok(()),
            error => Err(Errno::from_raw(error)),
        };
    }
    let is_rejected = || recv(call.as_raw_fd(), &mut [], MsgFlags::MSG_ERRQUEUE).is_ok();
    match outcome {
        Err(Errno::ECONNREFUSED) if !is_rejected() => Ok(Port::Refuses),
        outcome => outcome.map(|()| Port::Accepts),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{
        iter,
        net::{TcpListener, TcpStream},
    };

    /// A site at `host` that listens on its peer ports with these indices.
    fn site(host: &str, open: &[u16]) -> (SiteCard, Vec<TcpListener>) {
        let card = septet_ledger::testing::Log::new(1, 0).cluster.genesis.sites[0].clone();
        let card =
            SiteCard { host: host.parse().unwrap(), dns_port: 5319, peer_port: 5320, ..card };
        let listen = |index: &u16| TcpListener::bind((card.host, card.peer_port + index)).unwrap();
        let listeners = open.iter().map(listen).collect();
        (card, listeners)
    }

    #[test]
    fn a_port_that_drops_connections_is_named_and_one_that_refuses_them_is_not() {
        let (card, _listeners) = site("127.0.8.1", &[0, 1]);
        let address = card.transfer_address(0);
        assert_eq!(check([&card].into_iter(), 1).unwrap(), [""; 0]);

        // The kernel drops every SYN once the queue of connections is full.
        let connect = || TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).ok();
        iter::from_fn(connect).for_each(drop);
        let warnings = check([&card].into_iter(), 1).unwrap();
        assert!(warnings.len() == 1 && warnings[0].contains(&address.to_string()), "{warnings:?}");
    }

    /// A firewall may send the same reset as a port without a listener.
    #[test]
    fn a_port_that_a_firewall_refuses_is_named() {
        let warnings = |open: &[u16]| {
            let (card, _listeners) = site("127.0.8.2", open);
            check([&card].into_iter(), 1).unwrap().concat()
        };
        // The incarnation's link port answers, and its transfer port, which is the next, refuses.
        assert!(warnings(&[0]).contains("127.0.8.2:5321"), "the closed port is not named");
        assert!(warnings(&[3]).contains("127.0.8.2:5322"));
        assert_eq!(warnings(&[]) + &warnings(&[0, 1, 3]), "", "it is off, or has a new candidate");
        let _dns = TcpListener::bind("127.0.8.2:5319").unwrap();
        assert!(warnings(&[]).contains("127.0.8.2:5320"));
    }

    #[test]
    fn the_check_fails_once_too_few_peers_can_be_called() {
        let sites = ["127.0.8.4", "127.0.8.5"].map(|host| site(host, &[0]));
        let check = |faults| check(sites.iter().map(|it| &it.0), faults);
        assert!(check(1).unwrap_err().to_string().contains("127.0.8.5:5321"));
        assert_eq!(check(2).unwrap().len(), 2);
    }

    /// A sound site looks the same, since nothing listens there until its next recovery.
    #[test]
    #[should_panic(expected = "the closed ports are not named")]
    fn known_bug_53_idle_ports_that_a_firewall_resets_pass_the_check() {
        let (card, _listeners) = site("127.0.8.3", &[0, 1]);
        assert!(
            !check([&card].into_iter(), 1).unwrap().is_empty(),
            "the closed ports are not named"
        );
    }
}
