//! Updates that vouch for each other, and the record of what became of them.
//!
//! Each writer counts upwards in a delegation of its own. Update k requires the count to be
//! k - 1, and is sent only once that one is saved. So if a saved update is ever lost, or applied
//! twice, the writer's next one is refused, or the sites end up serving the wrong count.

use septet_client::{Client, Outcome, RegistrarKey, Update, script};
use septet_lab::{
    Rtype,
    cluster::{Cluster, PATIENCE, wait_until},
    dns::push_name,
};
use septet_ledger::Site;
use septet_zone::{Name, Record};
use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};
use tokio::{runtime::Runtime, task::JoinHandle};

/// How much an update carries besides its count.
#[derive(Clone, Copy)]
pub enum Weight {
    Light,
    /// At least [`Load::HEAVY_BYTES`] in its block and in its step, at no cost in signatures.
    Heavy,
}

pub struct Load {
    runtime: Runtime,
    writers: Vec<JoinHandle<()>>,
    shared: Arc<Shared>,
}

struct Shared {
    client: Client,
    key: RegistrarKey,
    origin: Name,
    weight: Weight,
    lifetime: Duration,
    stop: AtomicBool,
    /// Each writer's last saved count.
    saved: Mutex<Vec<u64>>,
    refusals: Mutex<Vec<String>>,
    longest_wait: Mutex<Duration>,
}

impl Load {
    pub const HEAVY_BYTES: u64 = 7_000;

    pub fn start(cluster: &Cluster, weight: Weight) -> Self {
        Self::with_lifetime(cluster, weight, 2 * PATIENCE)
    }

    /// Its updates' signatures expire after `lifetime`.
    pub fn with_lifetime(cluster: &Cluster, weight: Weight, lifetime: Duration) -> Self {
        let writers = match weight {
            Weight::Light => 8,
            Weight::Heavy => 32,
        };
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let shared = Arc::new(Shared {
            client: runtime.block_on(async { Client::new(cluster.description()).unordered() }),
            key: RegistrarKey::load(cluster.key_file("r1")).unwrap(),
            origin: cluster.description().origin.clone(),
            weight,
            lifetime,
            stop: AtomicBool::new(false),
            saved: Mutex::new(vec![0; writers]),
            refusals: Mutex::default(),
            longest_wait: Mutex::default(),
        });
        let writers = (0..writers).map(|id| runtime.spawn(shared.clone().write(id))).collect();
        Self { runtime, writers, shared }
    }

    /// How many updates have been saved.
    pub fn saved(&self) -> u64 {
        self.counts().iter().sum()
    }

    /// Waits until each writer has saved `rounds` more.
    #[track_caller]
    pub fn wait_for_rounds(&self, rounds: u64) {
        let before = self.counts();
        wait_until("every writer has got further", || {
            self.counts().iter().zip(&before).all(|(now, before)| *now >= before + rounds)
        });
    }

    /// The longest time that an update took, of those saved since the last call.
    pub fn take_longest_wait(&self) -> Duration {
        std::mem::take(&mut self.shared.longest_wait.lock().unwrap())
    }

    /// Each writer's last saved count.
    pub fn counts(&self) -> Vec<u64> {
        let refusals = self.shared.refusals.lock().unwrap().clone();
        assert!(refusals.is_empty(), "an update was lost or applied twice: {refusals:#?}");
        self.shared.saved.lock().unwrap().clone()
    }

    /// Stops, and checks that every site serves exactly what was saved.
    #[track_caller]
    pub fn audit(self, cluster: &Cluster) {
        self.audit_among(cluster, &cluster.sites().collect::<Vec<_>>());
    }

    /// The same for the `honest` sites, which may blame all others.
    #[track_caller]
    pub fn audit_among(self, cluster: &Cluster, honest: &[Site]) {
        self.audit_counts(cluster, honest);
        super::assert_key_is_kept(cluster, honest);
    }

    /// The same for a cluster whose zone key may have been rolled.
    #[track_caller]
    pub fn audit_counts(self, cluster: &Cluster, honest: &[Site]) {
        self.wait_for_rounds(1);
        self.shared.stop.store(true, Ordering::Relaxed);
        wait_until("the last updates are saved", || self.writers.iter().all(|w| w.is_finished()));
        for (writer, count) in self.counts().into_iter().enumerate() {
            let (name, mut expected) = (self.shared.counter(writer), Vec::new());
            push_name(&mut expected, &format!("n{count}.example."));
            for &site in honest {
                wait_until(&format!("site {site} serves count {count} of {name}"), || {
                    cluster.ask(site, &name, Rtype::NS).is_ok_and(|reply| {
                        reply.records(Rtype::NS).map(|ns| &ns.rdata).eq([&expected])
                    })
                });
            }
        }
        self.runtime.shutdown_background();
        let others = Vec::from_iter(cluster.sites().filter(|site| !honest.contains(site)));
        let names_other = |line: &str| others.iter().any(|s| line.contains(&format!(" site={s} ")));
        for &site in honest {
            let log = cluster.log(site);
            assert!(!log.contains("a bug in Septet"), "site {site} panicked:\n{log}");
            let is_just = log.lines().filter(|line| line.contains("lying")).all(names_other);
            assert!(is_just, "site {site} blamed an honest one:\n{log}");
        }
    }
}

impl Shared {
    async fn write(self: Arc<Self>, writer: usize) {
        for count in 1.. {
            let update = self.update(writer, count);
            let (mut in_doubt, sent_at) = (false, Instant::now());
            loop {
                let signed = update.sign(&self.key, SystemTime::now(), self.lifetime);
                match self.client.submit(&signed, Instant::now() + self.lifetime).await {
                    Outcome::Saved { .. } => {
                        let mut longest_wait = self.longest_wait.lock().unwrap();
                        *longest_wait = sent_at.elapsed().max(*longest_wait);
                        self.saved.lock().unwrap()[writer] = count;
                        if self.stop.load(Ordering::Relaxed) {
                            return;
                        }
                        break;
                    }
                    Outcome::Unknown { .. } => in_doubt = true,
                    // The copy that expired took effect. If not, the next count is refused.
                    Outcome::Refused { .. } if in_doubt => break,
                    refusal => {
                        let refusal = format!("writer {writer}, count {count}: {refusal:?}");
                        return self.refusals.lock().unwrap().push(refusal);
                    }
                }
            }
        }
    }

    fn counter(&self, writer: usize) -> String {
        format!("writer-{writer}.{}", self.origin.fmt_with_dot())
    }

    fn update(&self, writer: usize, count: u64) -> Update {
        let counter = self.counter(writer);
        let at = |count| ns(&counter, &format!("n{count}.example."));
        let mut update = Update::new(&self.origin);
        match count {
            1 => update.require_no_name(&at(0).name),
            _ => update.require_record(&at(count - 1)).delete(&at(count - 1)),
        };
        update.add(&at(count));
        if let Weight::Heavy = self.weight {
            for ballast in (0..3).map(|number| format!("ballast-{number}-{counter}")) {
                update.delete_name(&ballast.parse().unwrap());
                for server in 0..13 {
                    let label = format!("{count:x>60}");
                    update
                        .add(&ns(&ballast, &format!("{label}.{label}.{label}.s{server}.example.")));
                }
            }
        }
        update
    }
}

fn ns(name: &str, target: &str) -> Record {
    script::record(&format!("{name} 3600 NS {target}")).unwrap()
}
