//! DNSViz and Zonemaster audit a cluster. Both want port 53 and would ask the root, so the test
//! runs in a network namespace of its own, which has only loopback.

use super::*;
use outside::run;
use std::process::Command;

/// Both servers are site 1, which is on port 53.
const AUDITED: &str = "\
quill. 3600 IN SOA a.nic.quill. hostmaster.nic.quill. 1 14400 3600 1209600 900
quill. 3600 IN NS a.nic.quill.
quill. 3600 IN NS b.nic.quill.
a.nic.quill. 3600 IN A 127.0.0.1
b.nic.quill. 3600 IN AAAA ::1
plain.quill. 3600 IN NS ns.example.
";

#[test]
fn dnsviz_and_zonemaster_find_no_error() {
    if !outside::is_in_own_network() {
        return;
    }
    let builder = Cluster::builder().sites(4).port(52).args(["--refresh", "off"]);
    let cluster = builder.zone_text(ORIGIN, AUDITED).start();
    let dig =
        |rtype| succeed(Command::new("dig").args(["@::1", "+short", "+nosplit", ORIGIN, rtype]));
    let cds = dig("CDS");
    let ds = cds.trim();
    let wrong = format!("{}{}", &ds[..ds.len() - 8], "0".repeat(8));

    let report = dnsviz(&cluster, &dig("CDNSKEY"));
    let is_clean = |report: &str| {
        !["\"errors\"", "\"warnings\"", "[!]", "[?]"].iter().any(|mark| report.contains(mark))
    };
    assert!(is_clean(&report) && report.contains("\"VALID\""), "{report}");
    assert!(!is_clean(&dnsviz(&cluster, &format!("257 3 15 {}=", "A".repeat(43)))));

    let report = zonemaster(ds);
    let is_bad = |line: &str| ["WARNING", "ERROR", "CRITICAL"].iter().any(|it| line.contains(it));
    assert!(!report.lines().any(is_bad) && report.contains("HAS_CDS_AND_CDNSKEY"), "{report}");
    assert!(zonemaster(&wrong).lines().any(is_bad));
}

fn succeed(command: &mut Command) -> String {
    let finished = run(command, "");
    assert_eq!(finished.code, Some(0), "{command:?}: {}", finished.text);
    finished.text
}

/// The analysis of the zone, with this key as the trust anchor.
fn dnsviz(cluster: &Cluster, key: &str) -> String {
    let (probed, anchor) = (cluster.dir().join("probed.json"), cluster.dir().join("anchor"));
    fs::write(&anchor, format!("{ORIGIN} 3600 IN DNSKEY {key}\n")).unwrap();
    // `+`: do not look for a parent.
    let servers = "quill+:a.nic.quill=127.0.0.1,b.nic.quill=[::1]";
    let mut probe = Command::new("dnsviz");
    probe.args(["probe", "-A", "-E", "-x", servers, "-o"]).arg(&probed);
    succeed(probe.args(["quill", "a.nic.quill", "none.quill"]));
    // Debian 12's `grok` fails if it is given an anchor.
    succeed(Command::new("dnsviz").args(["grok", "-r"]).arg(&probed))
        + &succeed(Command::new("dnsviz").args(["print", "-r"]).arg(probed).arg("-t").arg(anchor))
}

fn zonemaster(ds: &str) -> String {
    let mut command = Command::new("zonemaster-cli");
    command.args(["--ns", "a.nic.quill/127.0.0.1", "--ns", "b.nic.quill/::1"]);
    command.args(["--ds", &ds.replace(' ', ","), "--test", "DNSSEC", "--test", "Nameserver"]);
    succeed(command.args(["--raw", "--level", "INFO", "quill"]))
}
