//! Each size of cluster works with f replicas dead, says so, and waits with one more.

use super::{
    ORIGIN, ZONE, ds, served,
    validators::{Found, assert_secure},
    verified_export,
};
use septet_lab::{
    Rtype,
    cluster::{Cluster, wait_until},
    outside::run,
};
use septet_ledger::Site;
use serde_json::Value;
use std::collections::BTreeSet;

#[test]
fn four_sites_work_with_one_dead() {
    works_with_faults(1);
}

#[test]
fn seven_sites_work_with_two_dead() {
    works_with_faults(2);
}

#[test]
fn ten_sites_work_with_three_dead() {
    works_with_faults(3);
}

fn works_with_faults(faults: Site) {
    let cluster = Cluster::builder().zone_text(ORIGIN, ZONE).sites(3 * faults + 1).no_restart();
    let cluster = cluster.start();
    (1..=faults).for_each(|site| cluster.kill(site));

    let add =
        format!("update add new.quill. 300 NS ns.example.\nupdate add new.quill. 300 DS {}", ds(1));
    let output = cluster.update("r1", &add);
    assert_eq!(output.status.code(), Some(0), "{output:?}");
    let receipt = String::from_utf8(output.stdout).unwrap();
    let list = receipt.trim().strip_prefix("saved: acknowledged by sites ").expect(&receipt);
    let sites: BTreeSet<Site> = list.split(", ").map(|site| site.parse().unwrap()).collect();
    assert_eq!(sites.len(), usize::from(faults) + 1, "{receipt}");
    for site in sites {
        let reply = cluster.ask(site, "new.quill.", Rtype::DS).expect("it is alive");
        assert_eq!(reply.records(Rtype::DS).count(), 1, "site {site} acknowledged too early");
    }
    let cases = [
        ("new.quill.", Rtype::DS, Found::Data),
        ("plain.quill.", Rtype::DS, Found::NoData),
        ("absent.quill.", Rtype::DS, Found::NoName),
    ];
    assert_secure(&cluster, &cases);
    verified_export(&cluster);
    status_tells_the_truth(&cluster, faults);
    one_more_fault_leaves_the_outcome_unknown(&cluster, faults + 1);
}

fn status_tells_the_truth(cluster: &Cluster, faults: Site) {
    let status = |options: &[&str]| {
        let finished = run(
            cluster.septet().args(["status", "--cluster"]).arg(cluster.file()).args(options),
            "",
        );
        // Without --json it is a monitor's warning.
        assert_eq!(finished.code, Some(options.is_empty().into()), "{finished:?}");
        finished.text
    };
    let json: Value = serde_json::from_str(&status(&["--json"])).unwrap();
    let serial = cluster.query(faults + 1, ORIGIN, Rtype::SOA).serial().unwrap();
    assert!(json["serial"] == serial && json["key_period"] == 1, "{json}");
    for site in cluster.sites() {
        let row = &json["replicas"][usize::from(site) - 1];
        let serving =
            row["state"] == "serving" && row["serial"] == serial && row["incarnation"] == 1;
        let down = row["state"] == "down" && row["serial"].is_null();
        assert!(row["id"] == site && if site <= faults { down } else { serving }, "{json}");
    }
    let (table, count) = (status(&[]), cluster.sites().len());
    assert!(table.contains(&format!("{} of {count} sites serving", 2 * faults + 1)), "{table}");
}

fn one_more_fault_leaves_the_outcome_unknown(cluster: &Cluster, site: Site) {
    cluster.kill(site);
    let mut command = cluster.septet();
    command.args(["update", "--timeout", "2s", "--cluster"]).arg(cluster.file());
    command.arg("--key").arg(cluster.key_file("r1"));
    let unknown = run(&mut command, "update add late.quill. 300 NS ns.example.\nsend\n");
    assert!(unknown.code == Some(2) && unknown.text.starts_with("unknown"), "{unknown:?}");
    assert_eq!(served(cluster, "late.quill.", Rtype::NS), []);
    assert_secure(cluster, &[("new.quill.", Rtype::DS, Found::Data)]);

    cluster.start(site);
    wait_until("updates are saved again", || {
        cluster.update("r1", "update delete new.quill.").status.success()
    });
}
