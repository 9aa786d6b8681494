//! Zone files of others, through `septet up`.

use super::{
    ZONE, content, ds, fields,
    validators::{Found, assert_secure},
    verified_export,
};
use septet_lab::{
    Rtype,
    cluster::{Cluster, Ports, executable},
    outside::run,
};
use std::{fs, process::Command};

const ORIGIN: &str = "co.ink.example.";

/// As BIND signs and writes it: two keys, relative names, records over several lines.
fn signed_by_bind(zone: &str, options: &[&str]) -> String {
    let dir = tempfile::tempdir().unwrap();
    let succeed = |program, args: &[&str]| {
        let finished = run(Command::new(program).args(args).current_dir(&dir), "");
        assert_eq!(finished.code, Some(0), "{program}: {finished:?}");
    };
    fs::write(dir.path().join("zone"), zone).unwrap();
    succeed("dnssec-keygen", &["-a", "ECDSAP256SHA256", "-L", "3600", ORIGIN]);
    succeed("dnssec-keygen", &["-a", "ECDSAP256SHA256", "-L", "3600", "-f", "KSK", ORIGIN]);
    succeed("dnssec-signzone", &[options, &["-S", "-o", ORIGIN, "zone"]].concat());
    fs::read_to_string(dir.path().join("zone.signed")).unwrap()
}

#[test]
fn a_zone_of_another_origin_loses_its_old_signatures_and_nothing_else() {
    let zone = ZONE.replace("quill.", ORIGIN);
    let with_nsec: &[&str] = &[];
    for options in [with_nsec, &["-3", "abcd", "-H", "5", "-A"]] {
        let signed = signed_by_bind(&zone, options);
        let cluster = Cluster::builder().zone_text(ORIGIN, &signed).sites(4).start();
        let exported = verified_export(&cluster);
        assert_eq!(content(&exported), content(&zone));
        assert_eq!(fields(&exported).filter(|fields| fields[3] == "DNSKEY").count(), 1);

        cluster.save("r1", &format!("update add plain.{ORIGIN} 300 DS {}", ds(1)));
        let cases = [
            ("plain.co.ink.example.", Rtype::DS, Found::Data),
            ("deep.down.under.co.ink.example.", Rtype::DS, Found::NoData),
            ("absent.co.ink.example.", Rtype::DS, Found::NoName),
        ];
        assert_secure(&cluster, &cases);
    }
}

#[test]
fn a_bad_zone_stops_up_with_file_line_and_reason() {
    let cases = [
        ("*.quill. 300 IN A 192.0.2.1", "wildcard"),
        ("www.quill. 300 IN CNAME a.nic.quill.", "CNAME"),
        ("old.quill. 300 IN DNAME new.example.", "DNAME"),
        ("bad.quill. 300 IN A 192.0.2.256", ""),
        ("other.example. 300 IN NS ns.example.", "outside"),
        (&format!("lone.quill. 300 IN DS {}", ds(1)), "NS"),
    ];
    let ports = Ports::reserve().unwrap();
    for (line, reason) in cases {
        let dir = tempfile::tempdir().unwrap();
        let zone = format!("{ZONE}\n; a comment\n{line}\nlast.quill. 300 IN NS ns.example.\n");
        fs::write(dir.path().join("bad.zone"), zone).unwrap();
        // If `up` took the zone, it would run for ever.
        let mut up = Command::new("timeout");
        up.arg("180").arg(executable("septet").unwrap()).current_dir(&dir);
        up.args([
            "up",
            "--dir",
            "cluster",
            "--zone",
            "bad.zone",
            "--port",
            &ports.first().to_string(),
        ]);
        let failed = run(&mut up, "");
        let place = format!("bad.zone:{}: ", ZONE.lines().count() + 3);
        let told = failed.text.split_once(&place).map(|(_, told)| told.trim());
        let as_due = told.is_some_and(|told| !told.is_empty() && told.contains(reason));
        assert!(failed.code == Some(1) && as_due, "{line}: {failed:?}");
        assert!(!dir.path().join("cluster/cluster.json").exists());
    }
}
