//! Crashes, outages and failing disks, each under a [`Load`] that would show a lost update.

mod catching_up;
mod deadly;
mod deletions;
mod disks;
mod flat;
mod flushes;
mod forks;
mod kills;
pub mod load;
mod outages;
pub mod recovery;
mod resolvers;
mod stalls;
mod witnesses;

use load::{Load, Weight};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use septet_lab::{
    Rtype,
    cluster::{Builder, Cluster, wait_until},
    zone::Zone,
};
use septet_ledger::{Phase, Site, Status};
use septet_testing::needs;
use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

/// A small zone, whose replicas stay down until the test starts them.
fn small_cluster() -> Builder {
    Cluster::builder().zone(&Zone::new(200)).no_restart().args(["--refresh", "off"])
}

/// Chooses victims and moments.
struct Fate(Xoshiro256PlusPlus);

impl Fate {
    fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    /// Lets up to `max_ms` pass, so that the next blow may fall at any point of a version's life.
    fn dawdle(&mut self, max_ms: u64) {
        thread::sleep(Duration::from_micros(self.0.random_range(0..max_ms * 1000)));
    }

    fn sites(&mut self, count: usize) -> Vec<Site> {
        let picks = rand::seq::index::sample(&mut self.0, 7, count);
        picks.iter().map(|index| index as Site + 1).collect()
    }
}

/// Asks no other site, since a paused one takes seconds to give no answer.
pub fn status(cluster: &Cluster, site: Site) -> Status {
    let mut alone = cluster.description().clone();
    alone.replicas.retain(|replica| replica.id == site);
    septet_client::status(&alone).remove(0).unwrap_or_default()
}

/// Whether `site` answers SERVFAIL, for a question that no update changes.
fn refuses(cluster: &Cluster, site: Site) -> bool {
    let reply = cluster.ask(site, "quill.", Rtype::DNSKEY);
    reply.is_ok_and(|reply| reply.rcode == septet_lab::Rcode::SERVFAIL)
}

/// Whether `site` gives the SOA, marked, as it does in an outage.
fn serves_marked(cluster: &Cluster, site: Site) -> bool {
    let reply = cluster.ask(site, "quill.", Rtype::SOA);
    reply.is_ok_and(|reply| reply.marked && reply.records(Rtype::SOA).count() == 1)
}

/// The reply to a request for a page on the HTTP port of `site`, if its status is 200.
fn page(cluster: &Cluster, site: Site, path: &str) -> Option<Vec<u8>> {
    use std::io::{Read, Write};
    let replica = cluster.description().replicas.iter().find(|it| it.id == site)?;
    let mut stream = std::net::TcpStream::connect((replica.host, replica.http_port)).ok()?;
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).ok()?;
    (reply.get(9..12) == Some(b"200")).then_some(reply)
}

fn wait_until_serving(cluster: &Cluster, site: Site) {
    wait_until(&format!("site {site} serves"), || status(cluster, site).state == Phase::Serving);
}

/// Shows that `site` votes and signs: updates are saved while f others are dead.
fn prove_needed(cluster: &Cluster, load: &Load, site: Site) {
    let faults = cluster.sites().len() / 3;
    let others: Vec<Site> = cluster.sites().filter(|other| *other != site).take(faults).collect();
    others.iter().for_each(|other| cluster.kill(*other));
    load.wait_for_rounds(3);
    others.iter().for_each(|other| cluster.start(*other));
}

/// Restarts `site` with its votes and secrets but no zone, and waits until it has fetched one.
fn lose_state(cluster: &Cluster, site: Site) {
    let transfers = || cluster.log(site).matches("complete=true").count();
    cluster.kill(site);
    let before = transfers();
    for folder in ["images", "steps"] {
        fs::remove_dir_all(data_folder(cluster, site, folder)).unwrap();
    }
    cluster.start(site);
    wait_until_serving(cluster, site);
    wait_until("the log tells of a transfer", || transfers() > before);
}

/// Each of `sites` serves the key that `cluster.json` got when it was made.
fn assert_key_is_kept(cluster: &Cluster, sites: &[Site]) {
    let (description, origin) = (cluster.description(), cluster.description().origin.to_string());
    let expected = description.zone_key().unwrap().public().dnskey_rdata();
    for &site in sites {
        let reply = cluster.query(site, &origin, Rtype::DNSKEY);
        let keys: Vec<_> = reply.records(Rtype::DNSKEY).map(|key| &key.rdata[..]).collect();
        assert_eq!(keys, [&expected[..]], "site {site}");
    }
}

/// One of `steps`, `images`, `blocks` and `votes-0`.
fn data_folder(cluster: &Cluster, site: Site, name: &str) -> PathBuf {
    cluster.site_dir(site).join("data/1").join(name)
}

/// The files in `folder` with their sizes, oldest first.
fn files(folder: &Path) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut files: Vec<_> =
        entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len()))).collect();
    files.sort();
    files
}

fn has_summands(cluster: &Cluster, site: Site) -> bool {
    cluster.site_dir(site).join("secrets/1/summands-1").exists()
}
