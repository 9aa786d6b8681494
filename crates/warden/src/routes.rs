//! Finds a machine that calls its peers from another address than the one on its card.
//!
//! The peer ports take any other address for a stranger's until they have called back, and let only
//! a few strangers in. So a flood could keep such a site from fetching what it has missed.

use anyhow::{Result, bail};
use septet_ledger::{Site, SiteCard};
use std::net::{IpAddr, UdpSocket};

/// Fails if the machine of site `me` has the host on its card, and would call a peer from another.
/// What a gateway makes of the address cannot be seen from here.
pub fn check(me: Site, cards: &[&SiteCard]) -> Result<()> {
    let own = cards.iter().find(|card| card.id == me).map(|card| card.host);
    let Some(host) = own.filter(|host| !host.is_loopback() && is_own(*host)) else { return Ok(()) };
    for peer in cards.iter().filter(|peer| !is_own(peer.host)) {
        if let Some(source) = source_towards(host, peer).filter(|source| *source != host) {
            bail!(
                "this machine would call site {} from {source}, and sites transfer the zone only to \
                 {host}, the address on its card: give the route to {} the option `src {host}`",
                peer.id,
                peer.host
            );
        }
    }
    Ok(())
}

pub(crate) fn is_own(address: IpAddr) -> bool {
    UdpSocket::bind((address, 0)).is_ok()
}

/// Connecting a UDP socket sends nothing, and shows the address that the routing table chooses.
fn source_towards(host: IpAddr, peer: &SiteCard) -> Option<IpAddr> {
    let any = if host.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
    let socket = UdpSocket::bind(any).ok()?;
    socket.connect(peer.transfer_address(0)).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
