//! Knot DNS as the signer from which a registry moves, or to which it does.

use super::{daemon::Daemon, knot::config_head, resolvers::LOCAL_UPDATES, run};
use crate::{Rtype, dns};
use std::{fs, net::SocketAddr, process::Command, time::Duration};

/// It signs `quill.` with algorithm 13, a KSK and a ZSK, and NSEC3 with opt-out. It takes updates
/// from loopback, and needs port 53.
pub struct OtherSigner(Daemon);

impl OtherSigner {
    /// Where it answers.
    pub const HOST: &str = "127.0.0.3";

    /// Signs the text of a zone file, and waits until it is served.
    pub fn start(zone: &str, dnskey_ttl_s: u64) -> Self {
        let daemon = Daemon::start("knotd", &[], |dir, port| {
            fs::write(dir.join("zone"), zone).expect("room for the zone");
            let (head, dir, host) = (config_head(dir, port), dir.display(), Self::HOST);
            format!(
                "{head}
  listen: {host}@53
{LOCAL_UPDATES}
policy:
  - id: own
    algorithm: ecdsap256sha256
    dnskey-ttl: {dnskey_ttl_s}
    zsk-lifetime: 0
    cds-cdnskey-publish: none
    nsec3: on
    nsec3-opt-out: on
zone:
  - domain: quill.
    file: {dir}/zone
    dnssec-signing: on
    dnssec-policy: own
"
            )
        });
        let ask = || dns::ask(daemon.address(), "quill.", Rtype::SOA, Duration::from_secs(1));
        daemon.wait_until_ready(|| ask().is_ok_and(|reply| reply.serial().is_some()));
        Self(daemon)
    }

    /// Where it answers besides port 53.
    pub fn address(&self) -> SocketAddr {
        self.0.address()
    }

    /// Publishes `dnskey`, a line of a zone file, beside its own keys. Gives its name for that key.
    pub fn publish(&self, dnskey: &str) -> String {
        fs::write(self.0.dir().join("Kforeign.key"), format!("{dnskey}\n")).expect("room for it");
        let printed = self.change_keys(["import-pub", "Kforeign.key"]);
        printed.lines().next().expect("it prints the name").into()
    }

    /// Undoes [`Self::publish`].
    pub fn withdraw(&self, name: &str) {
        self.change_keys(["delete", name]);
    }

    fn change_keys(&self, [verb, key]: [&str; 2]) -> String {
        let tool = |program: &str, args: [&str; 3]| {
            let mut command = Command::new(format!("/usr/sbin/{program}"));
            let done = run(command.current_dir(self.0.dir()).args(["-c", "config"]).args(args), "");
            assert_eq!(done.code, Some(0), "{program}: {}", done.text);
            done.text
        };
        let printed = tool("keymgr", ["quill.", verb, key]);
        tool("knotc", ["-b", "zone-keys-load", "quill."]);
        printed
    }
}
