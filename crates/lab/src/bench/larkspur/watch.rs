//! What happens to the sites during the run: their memory, their recoveries, and the kill.

use super::Victim;
use crate::{
    Rtype,
    bench::Options,
    cluster::{Cluster, Process},
    dns,
};
use septet_ledger::Site;
use std::{
    collections::BTreeSet,
    ops::Range,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

/// After this long a killed replica is taken to stay away.
const RETURN_PATIENCE: Duration = Duration::from_secs(120);

pub struct Watch {
    seconds: u32,
    victim: Site,
    pub gang: BTreeSet<Site>,
    /// For each site, what its serving replica had resident in each second.
    pub memory_bytes: Vec<Vec<Option<u64>>>,
    pub recoveries: Vec<Recovery>,
    pub kill: Option<Kill>,
}

pub struct Recovery {
    pub site: Site,
    pub seconds: Range<u32>,
    pub took_over: bool,
    candidate: Process,
}

pub struct Kill {
    pub site: Site,
    pub at_s: u32,
    /// Until its first unmarked answer.
    pub away: Option<Duration>,
    timer: Option<JoinHandle<Option<Duration>>>,
}

impl Watch {
    pub fn new(options: &Options, victim: Victim) -> Self {
        let gang = options.plan().gang();
        let fits = |site: &Site| gang.contains(site) == (victim == Victim::Hostile);
        Self {
            seconds: options.seconds,
            victim: (1..=options.sites).find(fits).unwrap_or(1),
            gang,
            memory_bytes: vec![Vec::new(); options.sites.into()],
            recoveries: Vec::new(),
            kill: None,
        }
    }

    /// The seconds with more faults than the cluster is meant to bear.
    pub fn beyond_promises(&self) -> Range<u32> {
        match &self.kill {
            Some(Kill { site, at_s, away, .. })
                if !self.gang.contains(site) && self.gang.len() >= 2 =>
            {
                *at_s..away.map_or(self.seconds, |away| at_s + away.as_secs() as u32 + 2)
            }
            _ => 0..0,
        }
    }

    pub fn look(&mut self, cluster: &Cluster, second: u32) {
        for (site, memory) in cluster.sites().zip(&mut self.memory_bytes) {
            let replica = cluster.replica(site);
            memory.push(replica.and_then(Process::rss_bytes));
            for recovery in self.recoveries.iter_mut().filter(|r| Some(r.candidate) == replica) {
                recovery.took_over = true;
            }
            let Some(candidate) = cluster.candidate(site) else { continue };
            match self.recoveries.iter_mut().find(|recovery| recovery.candidate == candidate) {
                Some(recovery) => recovery.seconds.end = second + 1,
                None => {
                    eprintln!("site {site} is replacing its replica");
                    let seconds = second..second + 1;
                    self.recoveries.push(Recovery { site, seconds, took_over: false, candidate });
                }
            }
        }
        if self.kill.is_none() && self.is_peak(second) {
            eprintln!("killing the replica of site {}", self.victim);
            self.kill = Some(Kill::now(cluster, self.victim, second));
        }
        if let Some(kill) = self.kill.as_mut().filter(|_| second == self.seconds) {
            kill.away = kill.timer.take().and_then(|timer| timer.join().ok()?);
        }
    }

    /// The clients' load is steady, so the peak is while another site fetches the zone on top of
    /// it: the first such second in the second half of the run.
    fn is_peak(&self, second: u32) -> bool {
        let mut under_way = self.recoveries.iter().filter(|r| r.seconds.contains(&second));
        let is_busy = under_way.next().is_some_and(|recovery| recovery.site != self.victim);
        second >= self.seconds / 2 && (is_busy || second >= self.seconds / 4 * 3)
    }
}

impl Kill {
    fn now(cluster: &Cluster, site: Site, at_s: u32) -> Self {
        let (address, origin) =
            (cluster.dns_address(site), cluster.description().origin.to_string());
        let killed = Instant::now();
        cluster.kill(site);
        let timer = thread::spawn(move || {
            crate::cluster::poll(RETURN_PATIENCE, || {
                let reply = dns::ask(address, &origin, Rtype::SOA, Duration::from_secs(1)).ok()?;
                (!reply.marked && reply.serial().is_some()).then(|| killed.elapsed())
            })
        });
        Self { site, at_s, away: None, timer: Some(timer) }
    }
}
