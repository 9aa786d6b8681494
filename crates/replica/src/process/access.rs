//! Who may use the private routes of the HTTP port.

use crate::Replica;
use axum::http::StatusCode;
use std::net::{IpAddr, SocketAddr};

pub const NOT_FOR_STRANGERS: (StatusCode, &str) =
    (StatusCode::FORBIDDEN, "add this address to export_to in site.toml\n");

/// Loopback, the sites where they are now, and whoever the site's operator has listed.
pub fn is_trusted(replica: &Replica, export_to: &[IpAddr], from: SocketAddr) -> bool {
    let from = from.ip().to_canonical();
    let roster = replica.chain.head.with(|head| head.affairs.roster.clone());
    from.is_loopback() || export_to.contains(&from) || roster.sites.iter().any(|c| c.host == from)
}
