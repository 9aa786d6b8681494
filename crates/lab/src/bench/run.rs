//! What the threads of a run share.

use super::{
    Options, SECOND_NS,
    client::{Client, Clock},
    resolvers::{Regard, Target},
    tally::{Findings, Tally},
};
use crate::{
    cluster::{Cluster, Guard},
    model::{Exchange, Model, Verdict},
};
use anyhow::Result;
use septet_ledger::Site;
use std::{
    net::SocketAddr,
    sync::{Mutex, MutexGuard, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

/// Time for all clients to hear when the start is.
const COUNTDOWN: Duration = Duration::from_millis(300);

pub(super) struct Run {
    pub model: Model,
    /// Those that are alive when the load starts. Hostile ones only if they are asked. Mirrors take
    /// the place of their sites.
    pub replicas: Vec<Replica>,
    pub findings: Findings,
    pub span_ns: u64,
    seconds: Vec<Mutex<Tally>>,
    clock: OnceLock<Clock>,
}

pub(super) struct Replica {
    pub site: Site,
    pub address: SocketAddr,
    /// Where its share of the load goes: to itself, or to the guard.
    pub target: Target,
    pub kill_at_s: Option<u32>,
}

impl Replica {
    /// A mirror in the place of its site, if that is one of these `replicas`.
    fn mirror_among(replicas: &[Self], mirror: &septet_client::MirrorEntry) -> Option<Self> {
        let own = replicas.iter().find(|it| it.site == mirror.site)?;
        let target = Target { address: mirror.dns_address(), ..own.target };
        Some(Self { address: mirror.dns_address(), target, ..*own })
    }

    /// Whether it must show every saved update at the end.
    pub fn is_owing(&self) -> bool {
        self.target.regard == Regard::Honest && self.kill_at_s.is_none()
    }
}

impl Run {
    pub fn new(model: Model, replicas: Vec<Replica>, seconds: u32) -> Self {
        Self {
            model,
            replicas,
            findings: Findings::default(),
            span_ns: u64::from(seconds) * SECOND_NS,
            seconds: (0..seconds).map(|_| Mutex::default()).collect(),
            clock: OnceLock::new(),
        }
    }

    pub fn on(options: &Options, cluster: &Cluster, guard: Option<&Guard>) -> Self {
        let (gang, mut kills) = (options.plan().gang(), options.kill_at.clone());
        kills.sort_unstable();
        let mut kills = kills.into_iter();
        let replica = |site| {
            let (address, honest) = (cluster.dns_address(site), !gang.contains(&site));
            let kill_at_s = honest.then(|| kills.next()).flatten();
            let target = Target {
                address: guard.map_or(address, Guard::address),
                until_ns: kill_at_s.map_or(u64::MAX, |second| u64::from(second) * SECOND_NS),
                regard: if honest { Regard::Honest } else { Regard::Hostile },
            };
            Replica { site, address, target, kill_at_s }
        };
        // Kills go from the last site down.
        let live = (1..=options.sites - options.dead).rev();
        let mut replicas: Vec<_> =
            live.filter(|site| options.ask_hostile || !gang.contains(site)).map(replica).collect();
        replicas.reverse();
        let mirrors = &cluster.description().mirrors;
        if !mirrors.is_empty() {
            replicas =
                mirrors.iter().filter_map(|it| Replica::mirror_among(&replicas, it)).collect();
        }
        for spared in replicas.iter_mut().skip(options.asked.map_or(usize::MAX, usize::from)) {
            spared.target.until_ns = 0;
        }
        let count = options.updates * options.seconds;
        let model = options.elsewhere.model(options.zone(), count, options.seconds);
        Self::new(model, replicas, options.seconds)
    }

    pub fn start<'a>(&self, mut clients: impl Iterator<Item = &'a mut Client>) -> Result<()> {
        clients.try_for_each(|client| client.tell(&self.clock()))
    }

    /// The first look at it starts the run.
    pub fn clock(&self) -> Clock {
        *self.clock.get_or_init(|| Clock::starting_in(COUNTDOWN))
    }

    pub fn now_ns(&self) -> u64 {
        self.clock().now_ns()
    }

    /// Of the queries that were due in one second.
    pub fn tally(&self, second: usize) -> MutexGuard<'_, Tally> {
        self.seconds[second].lock().expect("a panic ends the process")
    }

    pub fn timeline(&self) -> Vec<Tally> {
        (0..self.seconds.len()).map(|second| self.tally(second).clone()).collect()
    }

    pub fn note(&self, replica: usize, exchange: &Exchange, verdict: Verdict) {
        match verdict {
            Verdict::Right => {}
            Verdict::Stale => drop(self.findings.stale.fetch_add(1, Relaxed)),
            Verdict::Wrong(problem) => {
                let (name, rtype) =
                    (exchange.question.name(self.model.zone()), exchange.question.rtype);
                self.findings
                    .note_wrong(&self.replicas[replica], &format!("{name} {rtype}: {problem}"));
            }
        }
    }
}
