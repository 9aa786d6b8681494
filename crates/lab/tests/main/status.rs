//! `septet status` and the metrics, about what lies beside real sites.

use septet_lab::cluster::{Cluster, wait_until};
use std::{fs, net::UdpSocket, path::Path, process::Command};

fn status(cluster: &Cluster) -> String {
    let output = cluster.septet().args(["status", "--cluster"]).arg(cluster.file()).output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

fn first_sites_metrics(cluster: &Cluster) -> String {
    let page = format!("http://{}/metrics", cluster.description().replicas[0].http_address());
    let output = Command::new("curl").args(["-s", "--noproxy", "*", &page]).output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

fn append(file: &Path, settings: &str) {
    fs::write(file, format!("{}\n{settings}\n", fs::read_to_string(file).unwrap())).unwrap();
}

/// Bugs H38 and H42.
#[test]
fn dead_secondaries_timekeepers_and_mirrors_show_also_after_a_recovery() {
    let mut cluster = Cluster::builder().sites(4).mirrors(1).args(["--refresh", "off"]).start();
    cluster.terminate();
    let silent = UdpSocket::bind("127.0.123.2:0").unwrap();
    let address = silent.local_addr().unwrap();
    let notify = format!("[dns.secondaries]\nnotify = [{{ to = '{address}' }}]");
    append(&cluster.site_dir(1).join("site.toml"), &notify);
    let mirror = cluster.dir().join("mirror-1-1");
    append(&mirror.join("mirror.toml"), &notify);
    // `up` chooses its mirrors' clocks, so this stands for a timekeeper that fails.
    fs::write(mirror.join("missed-pause"), "").unwrap();
    cluster.up_again();
    cluster.recover(1);
    for warning in
        ["secondary of site 1 does not", "secondary of site 1's mirrors", ": the timekeeper"]
    {
        wait_until(warning, || status(&cluster).contains(warning));
    }
    let has = |line: &str| first_sites_metrics(&cluster).contains(&format!("\nseptet_{line}\n"));
    wait_until("both are counted", || has("secondaries_failing 2") && has("mirrors_silent 0"));

    let mirror = cluster.mirror(&cluster.description().mirrors[0]).unwrap();
    mirror.signal(nix::sys::signal::Signal::SIGSTOP).unwrap();
    wait_until("the mirror is counted", || has("mirrors_silent 1"));
}

/// Bug H47.
#[test]
fn hidden_sites_are_no_faults_at_a_machine_that_they_do_not_list() {
    let cluster = Cluster::builder().sites(4).args(["--refresh", "off"]).start();
    for site in [1, 2] {
        let hidden = "[dns]\nhidden = true\npriority_clients = ['192.0.2.1/32']";
        append(&cluster.site_dir(site).join("site.toml"), hidden);
        cluster.recover(site);
    }
    wait_until("the cause is named", || {
        let status = status(&cluster);
        status.starts_with("WARNING: quill. has 4 of 4") && status.contains("priority_clients")
    });
}

/// As after the restore of a backup. Another cluster's site stands for the secondary.
#[test]
fn a_secondary_with_a_higher_serial_is_a_warning() {
    let start = |serial: u32| {
        let zone = format!(
            "@ 60 SOA ns.example. ops.example. {serial} 60 60 600 60\n@ 60 NS ns.example.\n"
        );
        Cluster::builder().sites(4).zone_text("quill.", &zone).args(["--refresh", "off"]).start()
    };
    let (cluster, ahead) = (start(1), start(1_000_000));
    let notify = format!("[dns.secondaries]\nnotify = [{{ to = '{}' }}]", ahead.dns_address(1));
    append(&cluster.site_dir(1).join("site.toml"), &notify);
    cluster.recover(1);
    wait_until("the log names the cause", || cluster.log(1).contains("keeps another serial"));
    wait_until("the status warns", || status(&cluster).contains("A secondary of site 1"));
}
