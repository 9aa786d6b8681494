//! The one reader for an address whose port has a default.

use std::net::{IpAddr, SocketAddr};

/// Reads `192.0.2.1`, `2001:db8::1` or `[2001:db8::1]` with `PORT`, and the first and last with any other.
pub fn read_address<const PORT: u16>(text: &str) -> Result<SocketAddr, String> {
    let bare = text.parse::<IpAddr>().map(|it| (it, PORT).into());
    bare.or(text.parse()).or(format!("{text}:{PORT}").parse()).map_err(|_| {
        format!(
            "give an IP address such as 192.0.2.1, 192.0.2.1:{PORT} or [2001:db8::1]:{PORT}. \
             A server's name is not looked up"
        )
    })
}
