//! Data folders that are deleted under running sites.

use super::*;
use septet_lab::cluster::poll;
use septet_ledger::ProblemKind;
use std::{process::Command, time::Duration};

fn cluster(sites: u8, refresh: &str) -> Cluster {
    let builder = Cluster::builder().zone(&Zone::new(20)).sites(sites);
    let cluster = builder.args(["--refresh", refresh]).start();
    cluster.save("r1", "update add saved.quill. 3600 NS ns.example.");
    for site in cluster.sites() {
        let approved = cluster.site_dir(site).join("warden/last-good-settings");
        wait_until("its replica is established", || approved.exists() && has_saved(&cluster, site));
    }
    cluster
}

fn has_saved(cluster: &Cluster, site: Site) -> bool {
    cluster.ask(site, "saved.quill.", Rtype::NS).is_ok_and(|it| it.records(Rtype::NS).count() == 1)
}

fn delete(cluster: &Cluster, site: Site, pattern: &str) {
    let script = format!("until rm -rf {pattern}; do :; done");
    let mut shell = Command::new("sh");
    shell.args(["-c", &script]).current_dir(cluster.site_dir(site));
    assert!(shell.status().unwrap().success());
}

/// Bug 1204.
#[test]
fn a_site_heals_if_its_folders_are_deleted_before_its_candidate_has_stored_a_version() {
    let cluster = cluster(4, "off");
    (1..=3).for_each(|site| cluster.pause(site));
    let mut recovery = cluster.site_command("recover", 4).arg("--cold").spawn().unwrap();
    wait_until("the candidate seeks a version", || {
        status(&cluster, 4).recovery.is_some_and(|it| it.contains("fetches the zone"))
    });
    delete(&cluster, 4, "data/*");
    (1..=3).for_each(|site| cluster.resume(site));
    wait_until("the site is replaced", || status(&cluster, 1).roster[3] > 1);
    assert!(recovery.wait().unwrap().success());
}

/// Bug 1205. One folder is gone, and the other is only empty.
#[test]
fn replicas_without_files_that_cannot_rejoin_answer_on_when_their_recoveries_are_overdue() {
    let cluster = cluster(4, "60s");
    [3, 4].into_iter().for_each(|site| cluster.stop(site));
    let has = |site, kind| status(&cluster, site).problems.iter().any(|it| it.kind == kind);
    let both = |what, holds: &dyn Fn(Site) -> bool| wait_until(what, || holds(1) && holds(2));
    both("the log stands", &|site| has(site, ProblemKind::Stalled) && has_saved(&cluster, site));
    let replicas = || [1, 2].map(|site| cluster.replica(site));
    let before = replicas();
    delete(&cluster, 1, "data/*");
    cluster.pause(2);
    delete(&cluster, 2, &format!("data/{}/*", status(&cluster, 1).roster[1]));
    cluster.resume(2);
    both("the recoveries are overdue", &|site| has(site, ProblemKind::RecoveryOverdue));
    let restarted = poll(Duration::from_secs(15), || (replicas() != before).then_some(()));
    assert!(restarted.is_none(), "a replica that could pledge was restarted");
    both("they answer", &|site| has_saved(&cluster, site));
}

/// Bug 1207. No recovery becomes overdue in the time that this test waits.
#[test]
fn three_running_sites_whose_data_is_deleted_rejoin_four_sound_ones() {
    let cluster = cluster(7, "off");
    (1..=3).for_each(|site| cluster.pause(site));
    (1..).zip(["data/*", "data/*", "data/1/*"]).for_each(|(site, it)| delete(&cluster, site, it));
    (1..=3).for_each(|site| cluster.resume(site));
    wait_until("all three are replaced", || !status(&cluster, 4).roster[..3].contains(&1));
    cluster.save("r1", "update add later.quill. 3600 NS ns.example.");
    cluster.sites().for_each(|site| wait_until("it answers", || has_saved(&cluster, site)));
}
