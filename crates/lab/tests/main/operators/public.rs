//! A real parent zone, and validating resolvers that keep asking while a registry changes its keys.

use super::*;
use septet_lab::outside::{Internet, Resolver, run};
use std::time::{Duration, Instant};

/// That of all records but DNSKEY, in seconds.
pub const TTL_S: u64 = 2;
/// Site 1 has port 53 of this address.
pub const CLUSTER_HOST: &str = "127.0.0.1";
const BANKS: usize = 40;

/// A zone with signed delegations, whose name server is `server` in the parent zone.
pub fn zone_text(server: &str) -> String {
    let (apex, digest) = (format!("@ SOA {server} ops 1 60 60 600 {TTL_S}"), "ab".repeat(32));
    let bank = |at| format!("bank{at} NS ns.example.\nbank{at} DS 1 13 2 {digest}\n");
    let banks = String::from_iter((0..BANKS).map(bank));
    format!("$ORIGIN quill.\n$TTL {TTL_S}\n{apex}\n@ NS {server}\nplain NS ns.example.\n{banks}")
}

/// Sends these lines of `nsupdate` to Knot.
#[track_caller]
pub fn nsupdate(host: &str, zone: &str, lines: &str) {
    let script = format!("server {host}\nzone {zone}\nttl {TTL_S}\n{lines}\nsend\n");
    let sent = run(Command::new("nsupdate").arg("-v"), &script);
    assert_eq!(sent.code, Some(0), "{lines}: {}", sent.text);
}

/// The data of the DS record in a line of a zone file.
pub fn ds_data(line: &str) -> String {
    line.replace('\t', " ").split_once(" DS ").unwrap().1.lines().next().unwrap().into()
}

pub struct Public {
    parent: Internet,
    /// No resolver keeps a record for longer.
    cache_s: u64,
    warm: [Resolver; 3],
    rounds: usize,
    /// Under opt-out no validator calls a denial of a name secure.
    pub has_opt_out: bool,
}

impl Public {
    /// The parent delegates to `server`, which is `cluster.` or `other.`.
    pub fn start(server: &str, ds: &str, cache_s: u64) -> Self {
        let other = septet_lab::outside::OtherSigner::HOST;
        let parent = Internet::start(&format!(
            "cluster A {CLUSTER_HOST}\nother A {other}\n$TTL {TTL_S}\nquill NS {server}\nquill DS {ds}\n"
        ));
        Self { warm: resolvers(&parent, cache_s), parent, cache_s, rounds: 0, has_opt_out: false }
    }

    #[track_caller]
    pub fn tell_parent(&self, lines: &str) {
        nsupdate(Internet::HOST, ".", lines);
    }

    /// Asks the warm resolvers until `has_ended`, and then some with empty caches.
    #[track_caller]
    pub fn validate_until(&mut self, mut has_ended: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !has_ended() {
            assert!(Instant::now() < deadline, "the step does not end");
            self.rounds += 1;
            self.validate_at(&self.warm);
            std::thread::sleep(Duration::from_millis(200));
        }
        self.validate_at(&resolvers(&self.parent, self.cache_s));
    }

    /// Waits a TTL out. Resolvers count in whole seconds.
    #[track_caller]
    pub fn validate_for(&mut self, ttl_s: u64) {
        let end = Instant::now() + Duration::from_secs(ttl_s + 1);
        self.validate_until(|| Instant::now() > end);
    }

    #[track_caller]
    fn validate_at(&self, resolvers: &[Resolver; 3]) {
        let round = self.rounds;
        for (resolver, kind) in resolvers.iter().zip(["Unbound", "strict Unbound", "BIND"]) {
            for (name, rtype, rcode, count) in [
                (format!("bank{}.quill.", round % BANKS), Rtype::DS, Rcode::NOERROR, 1),
                ("quill.".into(), Rtype::AAAA, Rcode::NOERROR, 0),
                (format!("none{round}.quill."), Rtype::A, Rcode::NXDOMAIN, 0),
            ] {
                let (security, reply) = resolver.resolve(&name, rtype);
                let is_opted_out =
                    self.has_opt_out && (security, rcode) == (Security::Insecure, Rcode::NXDOMAIN);
                assert!(
                    security == Security::Secure || is_opted_out,
                    "{kind}: {name} is {security:?}"
                );
                assert_eq!((reply.rcode, reply.records(rtype).count()), (rcode, count), "{name}");
            }
        }
    }
}

fn resolvers(parent: &Internet, cache_s: u64) -> [Resolver; 3] {
    let unbound = format!("cache-max-ttl: {cache_s}\n val-log-level: 2\n harden-algo-downgrade:");
    [
        ("unbound", format!("{unbound} no")),
        ("unbound", format!("{unbound} yes")),
        ("named", format!("max-cache-ttl {cache_s};")),
    ]
    .map(|(program, settings)| Resolver::start_with(program, parent, &settings))
}
