//! How `septet up` shares a hundred loopback ports among up to ten sites.

use anyhow::{Context, Result};
use septet_ledger::Site;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};

pub(super) const HOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const HOST_V6: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);

const PORTS_PER_PEER: u16 = 4;

/// The ports of one site.
#[derive(Clone, Copy)]
pub(super) struct Ports {
    pub dns: u16,
    pub http: u16,
    pub first_peer: u16,
    /// The first of two for its mirrors' calls.
    pub first_feed: u16,
}

impl Ports {
    pub const DEFAULT_BASE: u16 = 5300;
    pub const MAX_BASE: u16 = u16::MAX - 99;

    pub fn of(id: Site, base: u16) -> Self {
        let id = u16::from(id);
        let first_peer = base + 20 + PORTS_PER_PEER * (id - 1);
        Self { dns: base + id, http: base + 80 + id, first_peer, first_feed: base + 58 + 2 * id }
    }

    /// Finds a taken port now, and not after a long import or in one site's log.
    pub fn check_free(self) -> Result<()> {
        let peers = self.first_peer..=self.first_peer + (PORTS_PER_PEER - 1);
        check_free(self.dns, peers.chain([self.http]))
    }
}

/// Some containers have no IPv6.
pub(super) fn dns_addresses(port: u16) -> Vec<SocketAddr> {
    let has_ipv6 = UdpSocket::bind((HOST_V6, 0)).is_ok();
    let hosts = [HOST].into_iter().chain(has_ipv6.then_some(HOST_V6));
    hosts.map(|host| SocketAddr::new(host, port)).collect()
}

/// Fails unless a port for DNS is free, and some `others` for TCP.
pub(super) fn check_free(dns: u16, others: impl Iterator<Item = u16>) -> Result<()> {
    let failed = |protocol: &str, address: SocketAddr| {
        format!("cannot use {protocol} {address} (free it, or choose another --port)")
    };
    for address in dns_addresses(dns) {
        UdpSocket::bind(address).with_context(|| failed("UDP", address))?;
    }
    let others = others.map(|port| SocketAddr::new(HOST, port));
    for address in dns_addresses(dns).into_iter().chain(others) {
        TcpListener::bind(address).with_context(|| failed("TCP", address))?;
    }
    Ok(())
}
