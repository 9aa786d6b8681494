//! What a site's replicas run on: clocks, a disk and a network, each of which can fail.

mod disk;
mod host;
mod network;
mod segments;
mod steps;
mod storage;
mod wakes;

pub use disk::{Disk, FlushFailure};
pub use host::{Host, Life, WARDEN};
pub use network::Network;
pub use segments::Links;
pub use steps::{Deletion, Files, Op, Trigger};

use crate::{sim::check::Fingerprint, zone::Dice};
use commonware_runtime::{Clock, deterministic::Context};
use commonware_utils::sync::Mutex;
use rand::RngExt;
use septet_ledger::Site;
use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// When every run begins, in Unix time.
pub const BEGINNING: Duration = Duration::from_secs(1_800_000_000);
/// What the design allows a lease's clock to gain or lose.
const MAX_DRIFT: f64 = 0.01;
/// A site whose wall clock is within this of true time is correct, however often it is stepped.
pub const HARMLESS_SKEW_MS: i64 = 4_000;
/// How long a flush takes on a disk that is well.
pub const USUAL_FLUSH: Range<Duration> = Duration::from_micros(200)..Duration::from_millis(4);

/// True time, counted from the beginning. No replica sees it.
#[derive(Clone)]
pub struct Time(Arc<Context>, Arc<Mutex<Duration>>);

impl Time {
    pub fn new(context: Context) -> Self {
        Self(Arc::new(context), Arc::default())
    }

    /// The true Unix time.
    pub fn date(&self) -> Duration {
        BEGINNING + self.now() + *self.1.lock()
    }

    /// Moves the true date on, without simulating that time. No process may be running.
    pub fn skip(&self, length: Duration) {
        *self.1.lock() += length;
    }

    pub fn now(&self) -> Duration {
        self.0.current().duration_since(SystemTime::UNIX_EPOCH + BEGINNING).unwrap_or_default()
    }

    pub fn sleep(&self, length: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.0.sleep(length)
    }

    pub fn until(&self, moment: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.0.sleep_until(SystemTime::UNIX_EPOCH + BEGINNING + moment)
    }
}

/// One site's computer.
pub struct Machine {
    pub site: Site,
    pub time: Time,
    pub network: Arc<Network>,
    pub disk: Disk,
    pub condition: Mutex<Condition>,
    uptime_rate: f64,
    trace: Mutex<Fingerprint>,
}

/// What is wrong with a machine.
pub struct Condition {
    /// How far its wall clock is ahead.
    pub skew_ms: i64,
    pub booted_at: Duration,
    /// Skipped time for which it was switched on, and the boot in which that was.
    idled: (Duration, Duration),
    /// What its warden passes to each replica.
    pub confirmation: Option<septet_replica::Confirmation>,
    pub paused_until: Duration,
    /// The pauses in which its uptime stands still too.
    pub frozen: Vec<Range<Duration>>,
    /// Until then the clock outside it gives no reading.
    pub clock_down_until: Duration,
    /// How long a flush takes. If the range is empty, a flush never waits.
    pub flush: Range<Duration>,
    /// A planted bug: flushes of stored versions return before they are done.
    pub flushes_late: bool,
    /// A planted bug: a flush does nothing in the folders whose names begin so.
    pub never_flushed: Option<&'static str>,
    /// Until then every write fails with ENOSPC.
    pub full_until: Duration,
    /// Until then every flush fails with EIO.
    pub failing_until: Duration,
    pub flush_failure: FlushFailure,
    /// A crash in the middle of a process's work, and until when the site stays down. No process
    /// runs on, and the world does the rest at its next tick.
    pub crash: Option<(Crash, Duration)>,
    pub trigger: Option<Arc<dyn Trigger>>,
    /// Those that the checker has not yet seen.
    pub deletions: Vec<Deletion>,
    pub dice: Dice,
}

impl Condition {
    /// Spends skipped time with no process running, after `crash`.
    pub fn sit_out(&mut self, length: Duration, crash: Crash) {
        self.confirmation = None;
        if crash == Crash::Kill {
            self.idled = (self.idled() + length, self.booted_at);
        }
    }

    fn idled(&self) -> Duration {
        if self.idled.1 == self.booted_at { self.idled.0 } else { Duration::ZERO }
    }
}

/// How all of a site's processes end at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// What they wrote stays in the cache.
    Kill,
    /// Nothing that was not flushed reaches the disk.
    PowerLoss,
    /// Any part of what was not flushed reaches the disk.
    TornPowerLoss,
}

impl Machine {
    pub fn new(site: Site, time: Time, network: Arc<Network>, mut dice: Dice) -> Self {
        // The extremes are what the rule must bear.
        let uptime_rate = 1.0 + MAX_DRIFT * f64::from(dice.random_range(-1..=1));
        let condition = Condition {
            skew_ms: 0,
            booted_at: Duration::ZERO,
            idled: Default::default(),
            confirmation: None,
            paused_until: Duration::ZERO,
            frozen: Vec::new(),
            clock_down_until: Duration::ZERO,
            flush: USUAL_FLUSH,
            flushes_late: false,
            never_flushed: None,
            full_until: Duration::ZERO,
            failing_until: Duration::ZERO,
            flush_failure: FlushFailure::Retried,
            crash: None,
            trigger: None,
            deletions: Vec::new(),
            dice,
        };
        let (disk, condition) = (Disk::default(), Mutex::new(condition));
        Self { site, time, network, disk, condition, uptime_rate, trace: Default::default() }
    }

    /// Adds something that it has written to its disk, or told a client, to its fingerprint.
    pub fn record(&self, bytes: &[u8]) {
        self.trace.lock().add(self.time.now(), bytes);
    }

    /// Of all that it has [recorded](Self::record), and when.
    pub fn fingerprint(&self) -> Fingerprint {
        *self.trace.lock()
    }

    /// Whether it is awake, and its disk neither slow, full nor failing.
    pub fn is_well(&self) -> bool {
        self.works() && self.condition.lock().flush == USUAL_FLUSH
    }

    /// Whether it is awake, and its disk neither full nor failing.
    pub fn works(&self) -> bool {
        let is_awake = self.paused_until().is_none();
        let Condition { full_until, failing_until, crash, .. } = &*self.condition.lock();
        is_awake && *full_until.max(failing_until) <= self.time.now() && crash.is_none()
    }

    pub fn wall_clock(&self) -> SystemTime {
        let skew_ms = self.condition.lock().skew_ms;
        let skew = Duration::from_millis(skew_ms.unsigned_abs());
        let true_time = SystemTime::UNIX_EPOCH + self.time.date();
        if skew_ms < 0 { true_time - skew } else { true_time + skew }
    }

    pub fn set_clock(&self, skew_ms: i64) {
        self.condition.lock().skew_ms = skew_ms;
    }

    /// The clock of leases. It begins anew after a loss of power.
    pub fn uptime(&self) -> Duration {
        const BOOTING: Duration = Duration::from_secs(5);
        let condition = self.condition.lock();
        let since_boot = self.time.now().saturating_sub(condition.booted_at) + condition.idled();
        let lost = |it: &Range<Duration>| self.time.now().min(it.end).saturating_sub(it.start);
        let frozen = condition.frozen.iter().filter(|it| it.start >= condition.booted_at);
        BOOTING + (since_boot - frozen.map(lost).sum()).mul_f64(self.uptime_rate)
    }

    /// When it wakes, if it is paused.
    pub fn paused_until(&self) -> Option<Duration> {
        let until = self.condition.lock().paused_until;
        (until > self.time.now()).then_some(until)
    }

    async fn flush(&self) {
        let flush = self.condition.lock().flush.clone();
        self.flush_for(flush).await;
    }

    /// Waits for as long as a flush takes, on a volume where that lies in this `range`.
    pub async fn flush_for(&self, range: Range<Duration>) {
        if !range.is_empty() {
            let length = self.condition.lock().dice.random_range(range);
            self.time.sleep(length).await;
        }
    }
}
