//! Whole clusters, as registrars, resolvers and operators meet them, judged wherever possible by
//! programs that we did not write. Checks that can share a cluster do.

mod audits;
mod differential;
mod history;
mod import;
mod knot;
mod mirror_primaries;
mod random;
mod registrars;
mod renewal;
mod repeats;
mod resend;
pub mod secondaries;
mod shapes;
mod sizes;
mod validators;
mod wire;

use septet_client::{Client, Outcome, RegistrarKey, SignedUpdate, Update, script};
use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, PATIENCE, wait_until},
    dns::{self, Record},
    outside,
};
use septet_ledger::Site;
use std::{
    fs,
    time::{Duration, Instant, SystemTime},
};

const ORIGIN: &str = "quill.";

/// Every kind of name that a zone can hold, written as `septet export` writes it.
const ZONE: &str = "\
quill. 3600 IN SOA a.nic.quill. hostmaster.nic.quill. 1 1800 900 604800 900
quill. 3600 IN NS a.nic.quill.
quill. 3600 IN NS ns.example.
quill. 3600 IN MX 10 mail.nic.quill.
quill. 3600 IN TXT \"the registry\"
a.nic.quill. 3600 IN A 192.0.2.1
a.nic.quill. 3600 IN AAAA 2001:db8::1
mail.nic.quill. 600 IN A 192.0.2.25
_whois._tcp.nic.quill. 600 IN SRV 0 0 43 a.nic.quill.
signed.quill. 3600 IN NS ns1.signed.quill.
signed.quill. 3600 IN NS ns.example.
signed.quill. 3600 IN DS 1 13 1 0123456789ABCDEF0123456789ABCDEF01234567
ns1.signed.quill. 3600 IN A 192.0.2.53
ns1.signed.quill. 3600 IN AAAA 2001:db8::53
plain.quill. 3600 IN NS ns1.signed.quill.
deep.down.under.quill. 3600 IN NS ns.example.
";

/// The data of a DS record, one for each tag.
fn ds(tag: u16) -> String {
    format!("{tag} 13 2 {}", format!("{tag:04X}").repeat(16))
}

fn running_sites(cluster: &Cluster) -> Vec<Site> {
    cluster.sites().filter(|&site| cluster.replica(site).is_some()).collect()
}

/// Waits until every running site serves all that has been saved so far.
fn settle(cluster: &Cluster) {
    let sites = running_sites(cluster);
    let serial = |site| cluster.query(site, &origin(cluster), Rtype::SOA).serial();
    let newest = sites.iter().map(|&site| serial(site)).max().flatten();
    wait_until("all sites agree", || sites.iter().all(|&site| serial(site) >= newest));
}

fn origin(cluster: &Cluster) -> String {
    cluster.description().origin.fmt_with_dot().to_string()
}

/// The RRset that every running site serves once it has settled.
#[track_caller]
fn served(cluster: &Cluster, name: &str, rtype: Rtype) -> Vec<Record> {
    settle(cluster);
    let at = |site| {
        let reply = cluster.query(site, name, rtype);
        assert!([Rcode::NOERROR, Rcode::NXDOMAIN].contains(&reply.rcode), "site {site}: {reply:?}");
        reply.records(rtype).filter(|record| record.name == name).cloned().collect()
    };
    let mut rrsets: Vec<Vec<Record>> = running_sites(cluster).into_iter().map(at).collect();
    rrsets.dedup();
    assert_eq!(rrsets.len(), 1, "the sites differ on {name} {rtype}: {rrsets:?}");
    rrsets.remove(0)
}

/// What `septet export` prints.
fn export(cluster: &Cluster) -> String {
    let output = cluster.septet().args(["export", "--cluster"]).arg(cluster.file()).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn complaints(cluster: &Cluster, zone: &str) -> Vec<String> {
    let file = cluster.dir().join("export.zone");
    fs::write(&file, zone).unwrap();
    outside::complaints_about_zone(&origin(cluster), &file)
}

/// An export that all three checkers have passed.
#[track_caller]
fn verified_export(cluster: &Cluster) -> String {
    settle(cluster);
    let zone = export(cluster);
    let complaints = complaints(cluster, &zone);
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
    zone
}

/// The fields of each record in a zone file that has one to a line: name, TTL, class, type, data.
fn fields(zone: &str) -> impl Iterator<Item = Vec<&str>> {
    let lines = zone.lines().filter(|line| !line.is_empty() && !line.starts_with(';'));
    lines.map(|line| line.split_whitespace().collect())
}

/// The records of a zone file, in order, without the SOA and what signing adds.
fn content(zone: &str) -> Vec<String> {
    let is_content = |fields: &Vec<&str>| {
        !["SOA", "DNSKEY", "CDS", "CDNSKEY", "RRSIG", "NSEC3", "NSEC3PARAM"].contains(&fields[3])
            && !fields[0].starts_with("_seal.")
    };
    let mut lines: Vec<_> = fields(zone).filter(is_content).map(|f| f.join(" ")).collect();
    lines.sort();
    lines
}

pub fn key(cluster: &Cluster, registrar: &str) -> RegistrarKey {
    RegistrarKey::load(cluster.key_file(registrar)).unwrap()
}

/// The one update in these lines of an nsupdate script.
fn parse(lines: &str) -> Update {
    let updates = script::parse(&format!("{}\nsend\n", lines.trim()), &ORIGIN.parse().unwrap());
    updates.unwrap_or_else(|error| panic!("{error}\n{lines}")).remove(0)
}

/// Signs for longer than any test runs.
pub fn sign(key: &RegistrarKey, lines: &str) -> SignedUpdate {
    parse(lines).sign(key, SystemTime::now(), Duration::from_secs(3600))
}

/// The code on which f+1 sites agree.
async fn submit(client: &Client, update: &SignedUpdate) -> Rcode {
    match client.submit(update, Instant::now() + PATIENCE).await {
        Outcome::Saved { .. } => Rcode::NOERROR,
        Outcome::Refused { rcode, .. } => rcode,
        unknown @ Outcome::Unknown { .. } => panic!("{unknown:?}"),
    }
}

/// One site's reply to a message.
pub fn send(cluster: &Cluster, site: Site, message: &[u8]) -> Rcode {
    let reply = dns::over_tcp(cluster.dns_address(site), message, PATIENCE).unwrap();
    Rcode::masked_from_int(reply[3])
}
