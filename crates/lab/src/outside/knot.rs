//! Knot DNS, as a second opinion on how a zone is to be answered.

use super::daemon::Daemon;
use crate::{Rtype, dns};
use std::{fs, net::SocketAddr, path::Path, time::Duration};

/// Knot serving one zone. It ends when this is dropped.
pub struct Knot(Daemon);

impl Knot {
    /// Serves the text of a zone file as it is, and waits until it is loaded.
    pub fn serve(origin: &str, zone: &str) -> Self {
        Self::start(origin, zone, ["", "journal-content: none"])
    }

    /// The same as a primary that signs. It takes updates from loopback, and gives transfers and sends
    /// NOTIFY to `secondary` under this key for hmac-sha256.
    pub fn primary(
        origin: &str,
        zone: &str,
        secondary: SocketAddr,
        [key, secret]: [&str; 2],
    ) -> Self {
        let (ip, port) = (secondary.ip(), secondary.port());
        let sections = format!(
            "key:
  - id: {key}
    algorithm: hmac-sha256
    secret: {secret}
remote:
  - id: secondary
    address: {ip}@{port}
    key: {key}
acl:
  - id: transfer
    key: {key}
    action: transfer
  - id: update
    address: 127.0.0.1
    action: update"
        );
        let settings = "dnssec-signing: on\n    notify: secondary\n    acl: [transfer, update]";
        Self::start(origin, zone, [&sections, settings])
    }

    fn start(origin: &str, zone: &str, [sections, settings]: [&str; 2]) -> Self {
        let daemon = Daemon::start("knotd", &[], |dir, port| {
            fs::write(dir.join("zone"), zone).expect("room for the zone");
            let (head, dir) = (config_head(dir, port), dir.display());
            format!(
                "{head}
{sections}
zone:
  - domain: {origin}
    file: {dir}/zone
    zonefile-sync: -1
    {settings}
"
            )
        });
        let ask = || dns::ask(daemon.address(), origin, Rtype::SOA, Duration::from_secs(1));
        daemon.wait_until_ready(|| ask().is_ok_and(|reply| reply.serial().is_some()));
        Self(daemon)
    }

    /// Where it answers, over UDP and TCP.
    pub fn address(&self) -> SocketAddr {
        self.0.address()
    }
}

/// What every configuration of Knot here starts with. It ends inside the section `server`.
pub(super) fn config_head(dir: &Path, port: u16) -> String {
    let dir = dir.display();
    format!(
        "log:
  - target: stderr
    any: info
database:
  storage: {dir}
server:
  rundir: {dir}
  listen: 127.0.0.1@{port}
  udp-workers: 1
  tcp-workers: 1
  background-workers: 1"
    )
}
