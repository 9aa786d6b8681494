//! Finds a firewall that lets only some of a site's four peer ports through.
//!
//! Incarnations use two of the ports in turn, so such a cluster is founded without trouble, and
//! stalls at its first recoveries. Where nothing listens, an open port refuses the connection, and
//! a filtered one stays silent or is unreachable. So the other sites need not run.

use septet_ledger::SiteCard;
use std::{
    io::ErrorKind,
    net::{SocketAddr, TcpStream},
    thread,
    time::Duration,
};

/// Long enough for a lost SYN to be sent again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// One warning for each filtered port of a peer. A peer that is silent on all may be switched off.
pub(crate) fn check<'a>(peers: impl Iterator<Item = &'a SiteCard>) -> Vec<String> {
    thread::scope(|scope| {
        let probe = |address| scope.spawn(move || is_filtered(address).then_some(address));
        let probe_all = |peer: &SiteCard| {
            let addresses = [0, 1].map(|it| [peer.link_address(it), peer.transfer_address(it)]);
            (peer.id, Vec::from_iter(addresses.into_iter().flatten().map(probe)))
        };
        let mut warnings = Vec::new();
        for (site, probes) in Vec::from_iter(peers.map(probe_all)) {
            let ports = probes.len();
            let found = probes.into_iter().map(|it| it.join().expect("a panic ends the process"));
            let filtered = Vec::from_iter(found.flatten());
            if filtered.len() < ports {
                warnings.extend(filtered.iter().map(|address| {
                    format!("a firewall blocks {address}: open all four peer ports of site {site}")
                }));
            }
        }
        warnings
    })
}

fn is_filtered(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)
        .is_err_and(|error| error.kind() != ErrorKind::ConnectionRefused)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{iter, net::TcpListener};

    #[test]
    fn a_port_that_drops_connections_is_named_and_one_that_refuses_them_is_not() {
        let listener = TcpListener::bind("127.0.8.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let card = septet_ledger::testing::Log::new(1, 0).cluster.genesis.sites[0].clone();
        let card = SiteCard { host: address.ip(), peer_port: address.port() - 1, ..card };
        assert_eq!(check([&card].into_iter()), [""; 0]);

        // The kernel drops every SYN once the queue of connections is full.
        let connect = || TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).ok();
        iter::from_fn(connect).for_each(drop);
        let warnings = check([&card].into_iter());
        assert!(warnings.len() == 1 && warnings[0].contains(&address.to_string()), "{warnings:?}");
    }

    /// A firewall that rejects a connection sends the same reset as a port without a listener.
    #[test]
    #[should_panic(expected = "the closed port is not named")]
    fn known_bug_53_a_port_that_a_firewall_refuses_passes_the_check() {
        // The incarnation's link port answers, and its transfer port, which is the next, refuses.
        let listener = TcpListener::bind("127.0.8.2:0").unwrap();
        let address = listener.local_addr().unwrap();
        let card = septet_ledger::testing::Log::new(1, 0).cluster.genesis.sites[0].clone();
        let card = SiteCard { host: address.ip(), peer_port: address.port(), ..card };
        assert!(!check([&card].into_iter()).is_empty(), "the closed port is not named");
    }
}
