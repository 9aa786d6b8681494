//! What the honest replicas cost during a run, and whom they caught.

use crate::cluster::{Cluster, Process};
use septet_ledger::{Site, Traffic};
use std::{
    collections::{BTreeSet, HashMap},
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    time::Duration,
};

/// Readings from `/proc`. A process that ends takes its figures with it, so read often.
#[derive(Default)]
pub(super) struct Usage {
    /// The CPU time of each process when the load began, and when it was last seen.
    replicas: HashMap<Process, (Duration, Duration)>,
    mirrors: HashMap<Process, (Duration, Duration)>,
    own: HashMap<Process, (Duration, Duration)>,
    /// Those of `own` that send the measured updates.
    pub registrars: Vec<Process>,
    honest: Vec<Site>,
    /// What each replica had received from its peers when the load began.
    received_before: HashMap<Site, u64>,
    /// What each has received since, of those that answer at the end.
    pub received_bytes: Vec<u64>,
    pub liars: BTreeSet<Site>,
    pub not_leading: Vec<Site>,
    /// Of the first of them.
    pub traffic: Traffic,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
    pub guard_cpu: Option<Duration>,
}

impl Usage {
    /// Starts counting CPU time from now.
    pub fn start(cluster: &Cluster, gang: BTreeSet<Site>, clients: &[u32]) -> Self {
        let honest = cluster.sites().filter(|site| !gang.contains(site)).collect();
        let own = clients.iter().copied().chain([std::process::id()]).filter_map(Process::find);
        let own = own.map(|process| (process, Default::default())).collect();
        let mut usage = Self { honest, own, ..Self::default() };
        let statuses = cluster.status().into_iter().flatten();
        usage.received_before = statuses.map(|it| (it.id, it.traffic.peer_bytes)).collect();
        usage.read(cluster);
        let all = [&mut usage.replicas, &mut usage.mirrors, &mut usage.own];
        for (first, last) in all.into_iter().flat_map(HashMap::values_mut) {
            *first = *last;
        }
        usage
    }

    pub fn read(&mut self, cluster: &Cluster) {
        let processes = |site: &Site| [cluster.replica(*site), cluster.candidate(*site)];
        for replica in self.honest.iter().flat_map(processes).flatten() {
            if let Some(time) = replica.cpu_time() {
                self.replicas.entry(replica).or_default().1 = time;
            }
            self.peak_rss_bytes = self.peak_rss_bytes.max(replica.peak_rss_bytes().unwrap_or(0));
        }
        let mirrors =
            cluster.description().mirrors.iter().filter(|it| self.honest.contains(&it.site));
        mirrors
            .filter_map(|it| cluster.mirror(it))
            .for_each(|it| _ = self.mirrors.entry(it).or_default());
        for (process, (_, last)) in self.own.iter_mut().chain(&mut self.mirrors) {
            *last = process.cpu_time().unwrap_or(*last);
        }
    }

    pub fn read_disk(&mut self, cluster: &Cluster) {
        let sizes = cluster.sites().map(|site| disk_bytes(&cluster.site_dir(site)));
        self.disk_bytes = sizes.max().unwrap_or(0);
    }

    pub fn read_status(&mut self, cluster: &Cluster) {
        let honest = cluster.status().into_iter().flatten().filter(|s| self.honest.contains(&s.id));
        for status in honest.rev() {
            self.liars.extend(status.lies.into_keys().chain(status.suspicions.into_keys()));
            self.not_leading = status.not_leading;
            let before = self.received_before.get(&status.id).copied().unwrap_or(0);
            self.received_bytes.push(status.traffic.peer_bytes.saturating_sub(before));
            self.traffic = status.traffic;
        }
    }

    pub fn replica_cpu(&self) -> Duration {
        self.replicas.values().map(|&(first, last)| last - first).sum()
    }

    /// None without mirrors.
    pub fn mirror_cpu(&self) -> Option<Duration> {
        self.mirrors.values().map(|&(first, last)| last - first).reduce(|sum, it| sum + it)
    }

    pub fn registrar_cpu(&self) -> Duration {
        let times = self.registrars.iter().filter_map(|process| self.own.get(process));
        times.map(|&(first, last)| last - first).sum()
    }

    pub fn own_cpu(&self) -> Duration {
        self.own.values().map(|&(first, last)| last - first).sum()
    }
}

/// As `du` counts.
fn disk_bytes(path: &Path) -> u64 {
    let Ok(metadata) = fs::symlink_metadata(path) else { return 0 };
    let entries = metadata.is_dir().then(|| fs::read_dir(path).ok()).flatten();
    let below = entries.into_iter().flatten().flatten().map(|entry| disk_bytes(&entry.path()));
    metadata.blocks() * 512 + below.sum::<u64>()
}
