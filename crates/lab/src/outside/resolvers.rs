//! Four stock resolvers that iterate from a signed root, with their default settings for validation.
//!
//! Delegations lead only to port 53, so use these in a network namespace that has only loopback.

use super::{Security, daemon::Daemon, knot::config_head, run, unbound};
use crate::{Rtype, dns::Reply};
use std::{fs, net::TcpStream, process::Command};

/// Has Knot take updates and give transfers for all its zones.
pub(super) const LOCAL_UPDATES: &str = "acl:
  - id: local
    address: 127.0.0.0/8
    action: [update, transfer]
template:
  - id: default
    acl: local";

/// Knot, serving a signed root, the signed zone `signed.quill.` and the unsigned `plain.quill.`.
/// Every name in those two has an address. It takes updates from loopback.
pub struct Internet(Daemon);

impl Internet {
    /// Where it answers.
    pub const HOST: &str = "127.0.0.2";

    /// `delegation` has the root's records for `quill.`.
    pub fn start(delegation: &str) -> Self {
        let host = Self::HOST;
        let daemon = Daemon::start("knotd", &[], |dir, port| {
            let child = format!("* A {host}\n");
            let zones = [
                (".", delegation, "on"),
                ("signed.quill.", &child, "on"),
                ("plain.quill.", &child, "off"),
            ];
            let zones = zones.map(|(origin, records, signing)| {
                let file = dir.join(format!("{origin}zone"));
                let text = format!("$TTL 3600\n@ SOA ns ops 1 60 60 60 60\n@ NS ns\nns A {host}\n{records}");
                fs::write(&file, text).expect("room for the zone");
                format!(
                    "  - domain: {origin}\n    file: {}\n    dnssec-signing: {signing}\n    dnssec-policy: own\n",
                    file.display()
                )
            });
            let policy = "policy:\n  - id: own\n    cds-cdnskey-publish: always";
            format!(
                "{}\n  listen: {host}@53\n{LOCAL_UPDATES}\n{policy}\nzone:\n{}",
                config_head(dir, port),
                zones.concat()
            )
        });
        let internet = Self(daemon);
        internet
            .0
            .wait_until_ready(|| [".", "signed.quill."].iter().all(|it| internet.ds(it).is_some()));
        internet
    }

    /// The data of the DS record of a signed zone.
    pub fn ds(&self, origin: &str) -> Option<String> {
        let mut dig = Command::new("dig");
        dig.args(["-r", &format!("@{}", Self::HOST), "+short", "+nosplit", origin, "CDS"]);
        let dug = run(&mut dig, "");
        Some(dug.text.trim().to_owned()).filter(|ds| dug.code == Some(0) && !ds.is_empty())
    }
}

/// A validating resolver with an empty cache. It ends when this is dropped.
pub struct Resolver(Daemon);

impl Resolver {
    /// The programs that [`Self::start`] knows.
    pub const ALL: [&str; 4] = ["named", "unbound", "pdns_recursor", "kresd"];

    /// Starts one below the root of `internet`.
    pub fn start(program: &str, internet: &Internet) -> Self {
        Self::start_with(program, internet, "")
    }

    /// The same, with more `settings` for BIND's options or Unbound's `server:` clause.
    pub fn start_with(program: &str, internet: &Internet, settings: &str) -> Self {
        let ds = internet.ds(".").expect("the root is signed");
        let (head, digest) = ds.rsplit_once(' ').expect("a DS has four fields");
        let (options, config) = match program {
            "named" => (
                "-g -4 -n1 -c config",
                format!(
                    r#"options {{ listen-on port PORT {{ 127.0.0.1; }}; pid-file none; session-keyfile none;
  dnssec-validation yes; {settings} }};
controls {{ }};
trust-anchors {{ . static-ds {head} "{digest}"; }};
zone . {{ type hint; file "hints"; }};"#
                ),
            ),
            "unbound" => (
                "-d -c config",
                format!(
                    r#"server:
  interface: 127.0.0.1@PORT
  directory: ""
  chroot: ""
  username: ""
  pidfile: ""
  use-syslog: no
  do-not-query-localhost: no
  root-hints: hints
  {settings}
  trust-anchor: ". DS {ds}""#
                ),
            ),
            "pdns_recursor" => (
                "--config-dir=. --socket-dir=.",
                "local-address=127.0.0.1:PORT\nhint-file=hints\ndont-query=\ndnssec=validate\n\
                 lua-config-file=anchor.lua\nthreads=1\nsecurity-poll-suffix=\ndisable-syslog=yes"
                    .into(),
            ),
            _ => (
                "-n -c config",
                format!(
                    "net.listen('127.0.0.1', PORT)\nnet.ipv6 = false\nmodules.load('hints')\n\
                 hints.root_file('hints')\noption('ALLOW_LOCAL', true)\ntrust_anchors.remove('.')\n\
                 trust_anchors.add('. 3600 IN DS {ds}')\ncache.size = 10 * MB"
                ),
            ),
        };
        // The shell's second argument is the path of the configuration.
        let script = format!(r#"cd "${{2%/*}}" && exec {program} {options}"#);
        let daemon = Daemon::start("sh", &["-c", &script, program], |dir, port| {
            let config = config.replace("PORT", &port.to_string()) + "\n";
            let hints = format!(". 3600 NS ns.\nns. 3600 A {}\n", Internet::HOST);
            let anchor = format!("clearTA()\naddTA('.', '{ds}')\n");
            for (file, text) in
                [("hints", &hints), ("anchor.lua", &anchor), ("recursor.conf", &config)]
            {
                fs::write(dir.join(file), text).expect("room for the configuration");
            }
            config
        });
        daemon.wait_until_ready(|| TcpStream::connect(daemon.address()).is_ok());
        Self(daemon)
    }

    /// As [`Unbound::resolve`](super::Unbound::resolve).
    pub fn resolve(&self, name: &str, rtype: Rtype) -> (Security, Reply) {
        unbound::resolve(self.address(), name, rtype)
    }

    /// Where it takes queries.
    pub fn address(&self) -> std::net::SocketAddr {
        self.0.address()
    }
}
