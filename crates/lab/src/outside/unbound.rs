//! Unbound, as the stock validating resolver.

use super::{Security, daemon::Daemon};
use crate::{
    Rcode, Rtype,
    cluster::{Cluster, PATIENCE},
    dns::{self, Reply},
};
use domain::base::Header;
use std::net::{SocketAddr, TcpStream};

/// Unbound with one zone and one trust anchor. It ends when this is dropped.
///
/// It keeps an answer only to the end of the second, unless `settings` say otherwise.
pub struct Unbound(Daemon);

impl Unbound {
    /// Asks all sites of a cluster, and trusts the key in its `cluster.json`. All must be running:
    /// Unbound may give a query up while it waits for one that is not.
    pub fn of(cluster: &Cluster) -> Self {
        let servers: Vec<_> = cluster.sites().map(|site| cluster.dns_address(site)).collect();
        Self::start(&cluster.description().dnskey, &servers, "")
    }

    /// Asks `servers` about the zone of `dnskey`, a line of a zone file, and trusts that key.
    /// `settings` are more lines for the `server:` clause, and override ours.
    pub fn start(dnskey: &str, servers: &[SocketAddr], settings: &str) -> Self {
        let origin = dnskey.split_whitespace().next().expect("a DNSKEY record");
        let stub =
            |server: &SocketAddr| format!("  stub-addr: {}@{}\n", server.ip(), server.port());
        let stubs: String = servers.iter().map(stub).collect();
        let daemon = Daemon::start("unbound", &["-d"], |dir, port| {
            // The root is a port of ours where nothing listens, so no query leaves the machine.
            let (dir, root_port) = (dir.display(), port + 1);
            format!(
                r#"server:
  interface: 127.0.0.1@{port}
  directory: "{dir}"
  chroot: ""
  username: ""
  pidfile: ""
  use-syslog: no
  val-log-level: 2
  module-config: "validator iterator"
  do-not-query-localhost: no
  outgoing-interface: 127.0.0.1
  outgoing-interface: ::1
  outgoing-port-avoid: 0-32767
  trust-anchor: "{dnskey}"
  trust-anchor-signaling: no
  local-zone: "." refuse
  local-zone: "{origin}" transparent
  cache-max-ttl: 0
  aggressive-nsec: no
  val-sig-skew-min: 0
  val-sig-skew-max: 0
{settings}
stub-zone:
  name: "."
  stub-addr: 127.0.0.1@{root_port}
stub-zone:
  name: "{origin}"
{stubs}"#
            )
        });
        daemon.wait_until_ready(|| TcpStream::connect(daemon.address()).is_ok());
        Self(daemon)
    }

    /// Where it takes queries, over UDP and TCP.
    pub fn address(&self) -> SocketAddr {
        self.0.address()
    }

    /// All that it has logged.
    pub fn log(&self) -> String {
        self.0.log()
    }

    /// Its answer, and its opinion of that. A bogus answer is the one that it would not pass on.
    pub fn resolve(&self, name: &str, rtype: Rtype) -> (Security, Reply) {
        resolve(self.address(), name, rtype)
    }
}

/// As [`Unbound::resolve`], at any validating resolver.
pub(super) fn resolve(resolver: SocketAddr, name: &str, rtype: Rtype) -> (Security, Reply) {
    let (header, reply) = ask(resolver, name, rtype, false);
    if [Rcode::NOERROR, Rcode::NXDOMAIN].contains(&reply.rcode) {
        return (if header.ad() { Security::Secure } else { Security::Insecure }, reply);
    }
    let (_, unchecked) = ask(resolver, name, rtype, true);
    let came = [Rcode::NOERROR, Rcode::NXDOMAIN].contains(&unchecked.rcode);
    (if came { Security::Bogus } else { Security::Unanswered }, unchecked)
}

fn ask(resolver: SocketAddr, name: &str, rtype: Rtype, checking_disabled: bool) -> (Header, Reply) {
    let mut query = Vec::new();
    dns::push_query(&mut query, rand::random(), name, rtype, true);
    let header = Header::for_message_slice_mut(&mut query);
    header.set_rd(true);
    header.set_cd(checking_disabled);
    let exchange = || {
        let bytes = dns::over_tcp(resolver, &query, PATIENCE)?;
        let reply = Reply::parse(&bytes)?;
        anyhow::Ok((*Header::for_message_slice(&bytes), reply))
    };
    exchange().unwrap_or_else(|error| panic!("asking {resolver} for {name} {rtype}: {error:#}"))
}
