//! What `docs/updates.md` promises, through `septet update` and stock `nsupdate`.

use super::{ORIGIN, ZONE, content, ds, export, served, settle, verified_export};
use septet_lab::{
    Rtype,
    cluster::{Cluster, wait_until},
    outside::{Finished, run},
};
use septet_ledger::Site;
use std::{path::Path, process::Command};

#[test]
fn registrars_get_what_the_manual_promises() {
    let cluster =
        Cluster::builder().zone_text(ORIGIN, ZONE).owners_text("plain.quill. r2\n").start();
    stock_nsupdate_works_against_one_replica(&cluster);
    stock_nsupdate_needs_a_registrars_key(&cluster);
    refused_updates_change_nothing(&cluster);
    a_name_is_free_again_once_its_owner_deletes_it(&cluster);
    only_the_net_change_is_signed(&cluster);
    verified_export(&cluster);
}

fn nsupdate(cluster: &Cluster, site: Site, key: Option<&Path>, tcp: bool, lines: &str) -> Finished {
    let mut command = Command::new("nsupdate");
    command.args(tcp.then_some("-v")).args(["-t", "180", "-u", "30"]);
    command.args(key.into_iter().flat_map(|key| [Path::new("-k"), key]));
    let port = cluster.dns_address(site).port();
    run(&mut command, &format!("server 127.0.0.1 {port}\n{lines}\nsend\n"))
}

fn stock_nsupdate_works_against_one_replica(cluster: &Cluster) {
    let key = cluster.key_file("r3");
    for (site, name, tcp) in [(2, "udp.quill.", false), (6, "tcp.quill.", true)] {
        // With no `zone` line, nsupdate first asks for the SOA of the name.
        let create = format!(
            "prereq nxdomain {name}\nupdate add {name} 300 NS NS1.{name}\n\
             update add Ns1.{name} 300 A 192.0.2.7\nupdate add {name} 300 DS {}",
            ds(7)
        );
        let saved = nsupdate(cluster, site, Some(&key), tcp, &create);
        assert_eq!((saved.code, saved.text.as_str()), (Some(0), ""));
        assert_eq!(cluster.query(site, name, Rtype::DS).records(Rtype::DS).count(), 1);
        assert_eq!(served(cluster, &format!("ns1.{name}"), Rtype::A)[0].rdata, [192, 0, 2, 7]);

        let again = format!("zone quill.\nprereq nxdomain {name}\nupdate delete {name} DS");
        let refused = nsupdate(cluster, site, Some(&key), tcp, &again);
        assert!(refused.code == Some(2) && refused.text.contains("YXDOMAIN"), "{refused:?}");
    }
}

fn stock_nsupdate_needs_a_registrars_key(cluster: &Cluster) {
    let keygen = |name| {
        let mut command = Command::new("dnssec-keygen");
        command.args(["-q", "-T", "KEY", "-n", "HOST", "-a", "ED25519", name]);
        let made = run(command.current_dir(cluster.dir()), "");
        Some(cluster.dir().join(format!("{}.private", made.text.trim())))
    };
    let add = "zone quill.\nupdate add stranger.quill. 300 NS ns.example.";
    for (key, rcode) in [(None, "REFUSED"), (keygen("r1."), "NOTAUTH"), (keygen("r9."), "NOTAUTH")]
    {
        let refused = nsupdate(cluster, 1, key.as_deref(), false, add);
        assert!(refused.code == Some(2) && refused.text.contains(rcode), "{key:?}: {refused:?}");
    }
    assert_eq!(served(cluster, "stranger.quill.", Rtype::NS), []);
}

#[track_caller]
fn assert_refused(cluster: &Cluster, registrar: &str, lines: &str, rcode: &str) {
    let output = cluster.update(registrar, lines);
    let receipt = String::from_utf8_lossy(&output.stdout);
    let as_due =
        output.status.code() == Some(1) && receipt.starts_with(&format!("refused: {rcode} ("));
    assert!(as_due && receipt.contains("by sites"), "{lines}\n{output:?}");
}

/// Each of these updates also holds a change that would be fine alone.
fn refused_updates_change_nothing(cluster: &Cluster) {
    settle(cluster);
    let (before, fine) = (content(&export(cluster)), "update add fine.quill. 300 NS ns.example.");
    let many = (0..14).map(|i| format!("update add many.quill. 300 NS ns{i}.example.\n"));
    let cases = [
        ("prereq yxdomain absent.quill.", "NXDOMAIN"),
        ("prereq yxdomain down.under.quill.", "NXDOMAIN"),
        ("prereq nxdomain ns1.signed.quill.", "YXDOMAIN"),
        ("prereq yxrrset plain.quill. DS", "NXRRSET"),
        ("prereq yxrrset signed.quill. NS ns.example.", "NXRRSET"),
        ("prereq nxrrset signed.quill. DS", "YXRRSET"),
        ("update add other.example. 300 NS ns.example.", "NOTZONE"),
        ("update delete plain.quill.", "REFUSED"),
        ("update add ns.plain.quill. 300 A 192.0.2.9", "REFUSED"),
        ("update add quill. 300 NS evil.example.", "REFUSED"),
        ("update add a.nic.quill. 300 A 192.0.2.9", "REFUSED"),
        ("update add nic.quill. 300 NS evil.example.", "REFUSED"),
        ("update add _seal.quill. 300 NS evil.example.", "REFUSED"),
        ("update add under.quill. 300 NS ns.example.", "REFUSED"),
        ("update add sub.signed.quill. 300 NS ns.example.", "REFUSED"),
        ("update delete signed.quill. NS", "REFUSED"),
        ("update delete signed.quill.", "REFUSED"),
        ("update add under_score.quill. 300 NS ns.example.", "REFUSED"),
        ("update add signed.quill. 300 TXT text", "REFUSED"),
        (&many.collect::<String>(), "REFUSED"),
    ];
    for (lines, rcode) in cases {
        assert_refused(cluster, "r1", &format!("{fine}\n{lines}"), rcode);
    }
    settle(cluster);
    assert_eq!(content(&export(cluster)), before);
    cluster.save("r1", fine);
}

fn a_name_is_free_again_once_its_owner_deletes_it(cluster: &Cluster) {
    let take = "update add plain.quill. 300 NS ns.r3.example.";
    assert_refused(cluster, "r3", take, "REFUSED");
    cluster.save("r2", "update delete plain.quill.");
    cluster.save("r3", take);
    assert_refused(cluster, "r2", "update delete plain.quill.", "REFUSED");
    assert_eq!(served(cluster, "plain.quill.", Rtype::NS).len(), 1);
}

fn only_the_net_change_is_signed(cluster: &Cluster) {
    let replace = |ttl_s: u32| {
        let add = format!(
            "update add net.quill. 300 NS ns.example.\nupdate add net.quill. {ttl_s} DS {}",
            ds(1)
        );
        cluster.save("r1", &format!("update delete net.quill.\n{add}"));
        settle(cluster);
        cluster.query(1, "net.quill.", Rtype::DS).records(Rtype::RRSIG).next().unwrap().clone()
    };
    let first = replace(300);
    // Within one second, signing anew would give the same bytes.
    let expiration = |rdata: &[u8]| rdata[8..12].to_vec();
    wait_until("a seal from a later second", || {
        let seal = cluster.query(1, "_seal.quill.", Rtype::TXT);
        seal.records(Rtype::RRSIG).any(|seal| expiration(&seal.rdata) > expiration(&first.rdata))
    });
    assert_eq!(replace(300), first);

    let second = replace(600);
    assert_eq!((second.ttl, &second.rdata[4..8]), (600, &600_u32.to_be_bytes()[..]));
    assert!(expiration(&second.rdata) > expiration(&first.rdata));
}
