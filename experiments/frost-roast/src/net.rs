//! Seven sites in simulated time. The cryptography is real, and a step takes as long as the CPU
//! time that it used, so neither a busy machine nor a small one distorts the result.
//!
//! As in a replica, each batch is one task at each site, and tasks share the site's cores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

pub type Site = u8;
pub const SITES: RangeInclusive<Site> = 1..=7;
pub const THRESHOLD: usize = 3;
pub const QUORUM: usize = 5;

#[derive(Clone, Copy)]
pub struct Setting<'a> {
    /// The signatures of each version, without its seal.
    pub sizes: &'a [usize],
    pub interval: Duration,
    pub delay: Duration,
    pub cores: usize,
    pub liars: &'a [Site],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId {
    pub version: usize,
    pub is_seal: bool,
}

impl Setting<'_> {
    /// As long as what the RRSIG of an NSEC3 record covers.
    pub fn messages(&self, BatchId { version, is_seal }: BatchId) -> Vec<Vec<u8>> {
        let size = if is_seal { 1 } else { self.sizes[version] };
        (0..size).map(|k| format!("{version:050}{is_seal:50}{k:050}").into_bytes()).collect()
    }
}

pub trait Scheme {
    type Message;
    /// The site knows what to sign. Messages for the batch are held until then.
    fn start(&mut self, step: &mut Step<Self::Message>);
    fn receive(&mut self, step: &mut Step<Self::Message>, from: Site, message: Self::Message);
}

/// One turn of one task.
pub struct Step<M> {
    pub site: Site,
    pub batch: BatchId,
    sent: Vec<(Site, Event<M>)>,
    ahead: Vec<(Site, Duration)>,
}

enum Event<M> {
    Start,
    Message(Site, M),
    Done,
}

type Addressed<M> = (Site, BatchId, Event<M>);

impl<M> Step<M> {
    pub fn send(&mut self, to: Site, message: M) {
        self.sent.push((to, Event::Message(self.site, message)));
    }

    /// The site has the batch's signatures, and knows that no other site will have different ones.
    pub fn done(&mut self) {
        self.sent.push((self.site, Event::Done));
    }

    /// Work that `site` would have done in advance. It takes a core, but this task does not wait.
    pub fn in_advance<T>(&mut self, site: Site, work: impl FnOnce() -> T) -> T {
        let (before, result) = (cpu_time(), work());
        self.ahead.push((site, cpu_time() - before));
        result
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap().into()
}

#[derive(Default)]
struct Machine {
    /// When each core, and each task that has started, is free.
    cores: Vec<Duration>,
    tasks: BTreeMap<BatchId, Duration>,
    cpu: Duration,
    done: BTreeSet<BatchId>,
    /// A root covers all versions before it, so seals are begun and stored in order.
    seals_begun: usize,
    sealed_at: Vec<Duration>,
}

impl Machine {
    fn occupy(&mut self, now: Duration, cpu: Duration) {
        let core = self.cores.iter_mut().min().unwrap();
        *core = now.max(*core) + cpu;
        self.cpu += cpu;
    }
}

struct Net<'a, S: Scheme> {
    setting: Setting<'a>,
    scheme: S,
    machines: BTreeMap<Site, Machine>,
    /// By time, and then by age.
    events: BTreeMap<(Duration, u64), Addressed<S::Message>>,
    held: BTreeMap<(Site, BatchId), Vec<Event<S::Message>>>,
    count: u64,
}

/// Signs and seals all versions, and describes what that took.
pub fn run<S: Scheme>(setting: Setting, scheme: S) -> String {
    let machine = || Machine { cores: vec![Duration::ZERO; setting.cores], ..Machine::default() };
    let machines = SITES.map(|site| (site, machine())).collect();
    let (events, held) = Default::default();
    let mut net = Net { setting, scheme, machines, events, held, count: 0 };
    for (version, site) in (0..setting.sizes.len()).flat_map(|v| SITES.map(move |site| (v, site))) {
        let batch = BatchId { version, is_seal: false };
        net.push(setting.interval * version as u32, site, batch, Event::Start);
    }
    while let Some(((now, age), (site, batch, event))) = net.events.pop_first() {
        let machine = &net.machines[&site];
        let (task, core) = (machine.tasks.get(&batch), *machine.cores.iter().min().unwrap());
        let free_at = task.map_or(core, |task| core.max(*task));
        match event {
            Event::Done => net.finish(now, site, batch),
            Event::Message(..) if task.is_none() => {
                net.held.entry((site, batch)).or_default().push(event)
            }
            _ if free_at > now => drop(net.events.insert((free_at, age), (site, batch, event))),
            _ => net.step(now, site, batch, event),
        }
    }
    net.report()
}

impl<S: Scheme> Net<'_, S> {
    fn push(&mut self, at: Duration, site: Site, batch: BatchId, event: Event<S::Message>) {
        self.count += 1;
        self.events.insert((at, self.count), (site, batch, event));
    }

    fn step(&mut self, now: Duration, site: Site, batch: BatchId, event: Event<S::Message>) {
        let (mut step, before) = (Step { site, batch, sent: vec![], ahead: vec![] }, cpu_time());
        match event {
            Event::Message(from, message) => self.scheme.receive(&mut step, from, message),
            _ => self.scheme.start(&mut step),
        }
        let cpu = cpu_time() - before - step.ahead.iter().map(|(_, cpu)| *cpu).sum();
        let machine = self.machines.get_mut(&site).unwrap();
        machine.occupy(now, cpu);
        machine.tasks.insert(batch, now + cpu);
        for (site, cpu) in step.ahead {
            self.machines.get_mut(&site).unwrap().occupy(now, cpu);
        }
        let held = self.held.remove(&(site, batch)).into_iter().flatten();
        for (to, event) in held.map(|event| (site, event)).chain(step.sent) {
            let delay = if to == site { Duration::ZERO } else { self.setting.delay };
            self.push(now + cpu + delay, to, batch, event);
        }
    }

    fn finish(&mut self, now: Duration, site: Site, batch: BatchId) {
        let it = self.machines.get_mut(&site).unwrap();
        it.done.insert(batch);
        while it.done.contains(&BatchId { version: it.sealed_at.len(), is_seal: true }) {
            it.sealed_at.push(now);
        }
        let first = it.seals_begun;
        while it.done.contains(&BatchId { version: it.seals_begun, is_seal: false }) {
            it.seals_begun += 1;
        }
        for version in first..it.seals_begun {
            self.push(now, site, BatchId { version, is_seal: true }, Event::Start);
        }
    }

    /// Latency runs from a block's finalization to the third honest site that has its seal.
    fn report(&self) -> String {
        let Setting { sizes, interval, liars, .. } = self.setting;
        let honest = SITES.filter(|site| !liars.contains(site)).map(|site| &self.machines[&site]);
        let honest: Vec<_> = honest.collect();
        let latency_ms = |version: usize| {
            let mut times: Vec<_> = honest.iter().map(|it| it.sealed_at[version]).collect();
            times.sort();
            (times[THRESHOLD - 1] - interval * version as u32).as_secs_f64() * 1e3
        };
        let mut latencies: Vec<_> = (0..sizes.len()).map(latency_ms).collect();
        latencies.sort_by(f64::total_cmp);
        let [p50, p99] = [50, 99].map(|p| latencies[(latencies.len() * p).div_ceil(100) - 1]);
        let cpu_s = honest.iter().map(|it| it.cpu.as_secs_f64()).sum::<f64>() / honest.len() as f64;
        let each_us = 1e6 * cpu_s / (sizes.iter().sum::<usize>() + sizes.len()) as f64;
        let cores = cpu_s / (interval.as_secs_f64() * sizes.len() as f64);
        format!(
            "us/signature/site={each_us:<5.0} cores/site={cores:<6.2} p50_ms={p50:<7.1} p99_ms={p99:.1}"
        )
    }
}
