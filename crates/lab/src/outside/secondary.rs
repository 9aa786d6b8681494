//! Knot DNS, NSD and BIND as stock secondaries, which take transfers and NOTIFY under a TSIG key.

use super::{daemon::Daemon, knot};
use std::net::SocketAddr;

/// It starts empty, lets loopback transfer its copy, and ends when this is dropped.
pub struct Secondary(Daemon);

impl Secondary {
    /// The name of the key, which is for hmac-sha256.
    pub const KEY: &str = "secondary";
    /// Its secret.
    pub const SECRET: &str = "YSBzZWNyZXQgdGhhdCBvbmx5IHRlc3RzIGV2ZXIgdXNl";

    /// Knot, following the `primaries`.
    pub fn knot(origin: &str, primaries: &[SocketAddr]) -> Self {
        Self::start_knot(origin, primaries, &format!("key: {}", Self::KEY))
    }

    /// Knot, following a `primary` that lets loopback transfer.
    pub fn knot_without_key(origin: &str, primary: SocketAddr) -> Self {
        Self::start_knot(origin, &[primary], "")
    }

    fn start_knot(origin: &str, primaries: &[SocketAddr], remote_key: &str) -> Self {
        let (key, secret, primary) = (Self::KEY, Self::SECRET, at(primaries).join(", "));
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
    address: [{primary}]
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

    /// NSD, following the `primaries`.
    pub fn nsd(origin: &str, primaries: &[SocketAddr]) -> Self {
        let (key, secret) = (Self::KEY, Self::SECRET);
        let primary = at(primaries).join(&format!(" {key}\n  request-xfr: "));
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

    /// BIND, following the `primaries`.
    pub fn bind(origin: &str, primaries: &[SocketAddr]) -> Self {
        let (key, secret) = (Self::KEY, Self::SECRET);
        let primary = |it: &SocketAddr| format!("{} port {} key \"{key}\";", it.ip(), it.port());
        let primaries = String::from_iter(primaries.iter().map(primary));
        Self(Daemon::start("named", &["-g", "-4", "-n1"], |dir, port| {
            let dir = dir.display();
            format!(
                r#"options {{ directory "{dir}"; listen-on port {port} {{ 127.0.0.1; }}; pid-file none; session-keyfile none;
  recursion no; dnssec-validation no; notify no; allow-transfer {{ 127.0.0.1; }}; }};
controls {{ }};
key "{key}" {{ algorithm hmac-sha256; secret "{secret}"; }};
zone "{origin}" {{ type secondary; file "copy"; primaries {{ {primaries} }}; }};
"#
            )
        }))
    }

    /// Where it answers, over UDP and TCP.
    pub fn address(&self) -> SocketAddr {
        self.0.address()
    }
}

fn at(addresses: &[SocketAddr]) -> Vec<String> {
    addresses.iter().map(|it| format!("{}@{}", it.ip(), it.port())).collect()
}
