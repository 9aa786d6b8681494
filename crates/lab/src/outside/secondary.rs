//! Knot DNS and NSD as stock secondaries, which take transfers and NOTIFY under a TSIG key.

use super::{daemon::Daemon, knot};
use std::net::SocketAddr;

/// It starts empty, lets loopback transfer its copy, and ends when this is dropped.
pub struct Secondary(Daemon);

impl Secondary {
    /// The name of the key, which is for hmac-sha256.
    pub const KEY: &str = "secondary";
    /// Its secret.
    pub const SECRET: &str = "YSBzZWNyZXQgdGhhdCBvbmx5IHRlc3RzIGV2ZXIgdXNl";

    /// Knot, following `primary`.
    pub fn knot(origin: &str, primary: SocketAddr) -> Self {
        Self::start_knot(origin, primary, &format!("key: {}", Self::KEY))
    }

    /// Knot, following a `primary` that lets loopback transfer.
    pub fn knot_without_key(origin: &str, primary: SocketAddr) -> Self {
        Self::start_knot(origin, primary, "")
    }

    fn start_knot(origin: &str, primary: SocketAddr, remote_key: &str) -> Self {
        let (key, secret, primary) = (Self::KEY, Self::SECRET, at(primary));
        Self(Daemon::start("knotd", &[], |dir, port| {
            let (head, dir) = (knot::config_head(dir, port), dir.display());
            format!(
                "{head}
  tcp-io-timeout: 0
key:
  - id: {key}
    algorithm: hmac-sha256
    secret: {secret}
remote:
  - id: septet
    address: {primary}
    {remote_key}
acl:
  - id: notify
    key: {key}
    action: notify
  - id: copy
    address: 127.0.0.1
    action: transfer
zone:
  - domain: {origin}
    storage: {dir}
    master: septet
    acl: [notify, copy]
    zonefile-sync: -1
"
            )
        }))
    }

    /// NSD, following `primary`.
    pub fn nsd(origin: &str, primary: SocketAddr) -> Self {
        let (key, secret, primary) = (Self::KEY, Self::SECRET, at(primary));
        Self(Daemon::start("nsd", &["-d"], |dir, port| {
            let dir = dir.display();
            format!(
                "server:
  ip-address: 127.0.0.1@{port}
  username: \"\"
  database: \"\"
  pidfile: \"\"
  zonesdir: {dir}
  zonelistfile: {dir}/zones
  xfrdfile: {dir}/xfrd
  xfrdir: {dir}
  verbosity: 2
remote-control:
  control-enable: no
key:
  name: {key}
  algorithm: hmac-sha256
  secret: \"{secret}\"
zone:
  name: {origin}
  request-xfr: {primary} {key}
  allow-notify: 127.0.0.1 {key}
  provide-xfr: 127.0.0.1 NOKEY
"
            )
        }))
    }

    /// Where it answers, over UDP and TCP.
    pub fn address(&self) -> SocketAddr {
        self.0.address()
    }
}

fn at(address: SocketAddr) -> String {
    format!("{}@{}", address.ip(), address.port())
}
