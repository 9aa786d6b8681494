//! Unbound and `delv` find every kind of answer secure, and only under the right key.

use super::{ORIGIN, ZONE, ds, settle};
use septet_lab::{
    Rcode, Rtype,
    cluster::Cluster,
    outside::{Security, Unbound, delv},
};
use septet_zone::ZoneKey;
use std::net::{Ipv6Addr, SocketAddr};

/// What a question must find.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Found {
    Data,
    NoData,
    NoName,
}

/// Asks a new Unbound, and `delv`, with `dnskey` as their trust anchor.
#[track_caller]
fn judge(dnskey: &str, servers: &[SocketAddr], cases: &[(&str, Rtype, Found)], due: Security) {
    let unbound = Unbound::start(dnskey, servers, "");
    for (&(name, rtype, found), &server) in cases.iter().zip(servers.iter().cycle()) {
        let (security, reply) = unbound.resolve(name, rtype);
        assert_eq!(security, due, "Unbound on {name} {rtype}: {reply:?}");
        let rcode = if found == Found::NoName { Rcode::NXDOMAIN } else { Rcode::NOERROR };
        assert_eq!(
            (reply.rcode, !reply.answer.is_empty()),
            (rcode, found == Found::Data),
            "{name}"
        );

        let (security, text) = delv(server, dnskey, &format!("-q {name} -t {rtype}"));
        assert_eq!(security, due, "delv on {name} {rtype}: {text}");
        let phrase = match found {
            Found::Data => "\n; fully validated",
            Found::NoData => "ncache nxrrset",
            Found::NoName => "ncache nxdomain",
        };
        assert!(due != Security::Secure || format!("\n{text}").contains(phrase), "{name}: {text}");
    }
}

/// Both validators, asking the running sites, find all that secure.
#[track_caller]
pub fn assert_secure(cluster: &Cluster, cases: &[(&str, Rtype, Found)]) {
    settle(cluster);
    let sites = super::running_sites(cluster).into_iter();
    let servers: Vec<_> = sites.map(|site| cluster.dns_address(site)).collect();
    judge(&cluster.description().dnskey, &servers, cases, Security::Secure);
}

#[test]
fn answers_are_secure_before_and_after_updates_and_bogus_under_another_key() {
    use Found::*;
    let cluster = Cluster::builder().zone_text(ORIGIN, ZONE).start();
    let imported = [
        ("signed.quill.", Rtype::DS, Data),
        ("plain.quill.", Rtype::DS, NoData),
        ("new.quill.", Rtype::DS, NoName),
        ("deep.down.under.quill.", Rtype::DS, NoData),
        ("down.under.quill.", Rtype::A, NoData),
        ("far.from.down.under.quill.", Rtype::A, NoName),
        ("quill.", Rtype::SOA, Data),
        ("quill.", Rtype::DNSKEY, Data),
        ("quill.", Rtype::NS, Data),
        ("quill.", Rtype::AAAA, NoData),
        ("a.nic.quill.", Rtype::AAAA, Data),
        ("_seal.quill.", Rtype::TXT, Data),
        ("_seal.quill.", Rtype::A, NoData),
    ];
    assert_secure(&cluster, &imported);

    let dnskey = &cluster.description().dnskey;
    let over_ipv6 = SocketAddr::from((Ipv6Addr::LOCALHOST, cluster.dns_address(1).port()));
    judge(dnskey, &[over_ipv6], &imported[..3], Security::Secure);

    let other = ed25519_dalek::SigningKey::from_bytes(&[7; 32]).verifying_key().to_bytes();
    let other = ZoneKey(other).dnskey_text(&cluster.description().origin);
    judge(&other, &[cluster.dns_address(1)], &imported[..3], Security::Bogus);

    let changes = [
        "update delete signed.quill. DS".into(),
        format!("update add plain.quill. 300 DS {}", ds(2)),
        "update add new.quill. 300 NS ns.example.".into(),
        "update add a.b.c.quill. 300 NS ns.example.".into(),
        "update delete deep.down.under.quill.".into(),
    ];
    cluster.save("r1", &changes.join("\n"));
    let updated = [
        ("signed.quill.", Rtype::DS, NoData),
        ("plain.quill.", Rtype::DS, Data),
        ("new.quill.", Rtype::DS, NoData),
        ("b.c.quill.", Rtype::NS, NoData),
        ("deep.down.under.quill.", Rtype::DS, NoName),
        ("under.quill.", Rtype::A, NoName),
        ("quill.", Rtype::SOA, Data),
    ];
    assert_secure(&cluster, &updated);
}
