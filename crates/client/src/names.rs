//! Looking names up with their owners, holds and locks, at sites that are not trusted.

use crate::{Cluster, ReplicaEntry, current::Present, http};
use septet_ledger::names_proof::{self, Proven};
use septet_zone::{Claim, Name};
use std::{
    io::{BufReader, Read},
    time::Duration,
};

/// More than the most names take, if each is as large as one can be.
const MAX_BYTES: u64 = 256 << 20;
/// How long each site may take, in each round.
const TURNS: [Duration; 3] =
    [Duration::from_secs(3), Duration::from_secs(10), Duration::from_secs(60)];
const PAUSE: Duration = Duration::from_millis(500);

/// Asks the sites for names, beginning with the one that has answered last.
pub struct NameReader<'a> {
    cluster: &'a Cluster,
    first: usize,
}

impl<'a> NameReader<'a> {
    /// It asks nothing yet.
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, first: 0 }
    }

    /// The lower-case `name` in the newest version that can be had, and whether f + 1 sites vouch that
    /// this has every change that was saved before this call. Blocks.
    pub fn current(&mut self, name: &Name) -> Option<(Proven, bool)> {
        let (names, cluster) = (std::slice::from_ref(name), self.cluster);
        let present = Present::ask(cluster, cluster.zone_key().ok()?);
        let current = present.and_then(|present| self.read(names, |it| present.is_covered_by(it)));
        current.map(|it| (it, true)).or_else(|| {
            let all = http::at_all(cluster, |site| ask(cluster, site, names, TURNS[0]));
            Some((all.into_iter().flatten().max_by_key(|it| it.claim.time_ms)?, false))
        })
    }

    /// Up to [`names_proof::MAX_NAMES`], in a version whose claim `is_new` enough. Blocks.
    pub fn read(&mut self, names: &[Name], is_new: impl Fn(&Claim) -> bool) -> Option<Proven> {
        let sites = &self.cluster.replicas;
        (0..).zip(TURNS).find_map(|(round, turn)| {
            std::thread::sleep(round * PAUSE);
            sites.iter().find_map(|_| {
                let proven = ask(self.cluster, &sites[self.first], names, turn)
                    .filter(|it| is_new(&it.claim));
                self.first = (self.first + usize::from(proven.is_none())) % sites.len();
                proven
            })
        })
    }
}

fn ask(cluster: &Cluster, site: &ReplicaEntry, names: &[Name], turn: Duration) -> Option<Proven> {
    let request = names_proof::request(names);
    let reply = http::agent(turn).post(http::url(site, "/names")).send(&request[..]).ok()?;
    let body = BufReader::new(reply.into_body().into_reader().take(MAX_BYTES));
    names_proof::read(body, &cluster.origin, &cluster.zone_key().ok()?, names)
}
