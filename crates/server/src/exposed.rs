//! Where the replica publishes its views to the server.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::Thread;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use tokio::sync::{Notify, watch};

use crate::bell::Bell;
use crate::outside::{Health, Outcome, OutsideClock, Reading, Readings};
use crate::{Demand, Served, View};

/// The view being served. Clones share it. Until one is published, queries get SERVFAIL.
///
/// With an [outside clock](crate::outside), each reading extends that view to the queries before it.
#[derive(Clone, Default)]
pub struct Exposed(Arc<Shared>);

#[derive(Default)]
struct Shared {
    view: ArcSwap<View>,
    /// Whoever replaces the view holds this lock.
    readings: Mutex<Readings>,
    /// Who has waiting queries: tasks for TCP, and threads for UDP.
    tasks: watch::Sender<()>,
    threads: Mutex<Vec<Thread>>,
    bells: Mutex<Vec<Arc<Bell>>>,
    publications: watch::Sender<()>,
    clock: OnceLock<Arc<dyn OutsideClock>>,
    has_missed_a_pause: AtomicBool,
    /// The latest arrival that is [wanted](Exposed::want).
    wanted_ns: AtomicU64,
    /// The latest that a reading would cover, if the clocks part no further.
    reach_ns: AtomicU64,
    demand: Demand,
    /// Until when mirrors are taken to want subleases.
    sublease_ns: AtomicU64,
    is_mirrors: bool,
    wanted_serial: Mutex<Option<u32>>,
    serial_is_wanted: Notify,
    wanted_seal: watch::Sender<u64>,
}

impl Exposed {
    /// A mirror's, whose [demand](Self::demand) is met within a short round trip.
    pub fn on_demand() -> Exposed {
        Exposed(Arc::new(Shared { is_mirrors: true, ..Shared::default() }))
    }

    /// Where queries say that no clock helps them, so that the publisher asks others.
    #[inline]
    pub fn demand(&self) -> &Demand {
        &self.0.demand
    }

    /// Says that a transfer or an export waits for the serial to tick beyond `serial`. The waiter repeats it.
    pub fn want_tick_after(&self, serial: u32) {
        *self.0.wanted_serial.lock().unwrap_or_else(PoisonError::into_inner) = Some(serial);
        self.0.serial_is_wanted.notify_one();
    }

    /// What [`Self::want_tick_after`] was last given, if that was since the last call.
    pub fn take_wanted_tick(&self) -> Option<u32> {
        self.0.wanted_serial.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    /// Waits until [`Self::take_wanted_tick`] may give something. Only one task may call it.
    pub async fn tick_is_wanted(&self) {
        self.0.serial_is_wanted.notified().await;
    }

    /// Says that a proof waits until the version at `height` is sealed and stored.
    pub fn want_seal(&self, height: u64) {
        let raise = |wanted: &mut u64| std::mem::replace(wanted, height.max(*wanted)) < height;
        self.0.wanted_seal.send_if_modified(raise);
    }

    /// Waits until a seal above `height` is [wanted](Self::want_seal).
    pub async fn seal_is_wanted_above(&self, height: u64) {
        let _never_closed =
            self.0.wanted_seal.subscribe().wait_for(|it| *it > height).await.is_ok();
    }

    /// Every query that arrives after this call is judged by `view`, or by a later one.
    pub fn publish(&self, mut view: View) {
        let readings = self.readings();
        self.extend(&mut view, &readings);
        self.replace(view, readings);
        self.0.publications.send_replace(());
    }

    /// From now on views are extended by the readings of `clock`.
    pub fn use_clock(&self, clock: Arc<dyn OutsideClock>) {
        self.0.clock.get_or_init(|| clock);
    }

    /// Sees to a view that covers the queries that had `arrived` by then.
    pub fn want(&self, arrived: Duration) {
        self.0.wanted_ns.fetch_max(arrived.as_nanos() as u64, SeqCst);
        match self.clock().map(|clock| clock.read(arrived)) {
            Some(Outcome::Read(reading)) => self.note_reading(reading),
            Some(Outcome::Soon) if self.is_in_reach(arrived) => {}
            _ => self.0.demand.raise(arrived),
        }
    }

    /// Takes a reading of its clock.
    pub fn note_reading(&self, reading: Reading) {
        let mut readings = self.readings();
        readings.note(reading);
        let mut view = View::clone(&self.load());
        self.extend(&mut view, &readings);
        self.replace(view, readings);
    }

    /// The reading for which queries wait is overdue.
    pub fn do_without_reading(&self) {
        self.raise_unless_decided(self.wanted());
    }

    /// The most by which the outside clock and the uptime may have parted from the uptime `since` on.
    /// None unless that clock was read before then, and after `until`.
    pub fn parted(&self, since: Duration, until: Duration) -> Option<Duration> {
        let readings = self.readings();
        readings.parted_since(since).filter(|_| readings.read_until() >= until)
    }

    /// For how long the outside clock shows that the uptime has stood still, in all. It never falls.
    pub fn lost_time(&self) -> Duration {
        self.readings().lost()
    }

    /// A mirror has asked at `now` that views [offer subleases](View::offers_sublease).
    pub fn want_sublease(&self, now: Duration) {
        self.0.sublease_ns.store((now + Duration::from_secs(2)).as_nanos() as u64, SeqCst);
    }

    /// Whether one has lately.
    pub fn is_sublease_wanted(&self, now: Duration) -> bool {
        (now.as_nanos() as u64) < self.0.sublease_ns.load(SeqCst)
    }

    /// Rule: a clock that has missed a pause extends no view again.
    pub fn distrust_clock(&self) {
        self.0.has_missed_a_pause.store(true, SeqCst);
    }

    /// Whether it has been told to [distrust](Self::distrust_clock) that.
    pub fn has_missed_a_pause(&self) -> bool {
        self.0.has_missed_a_pause.load(SeqCst)
    }

    /// That of its outside clock, at the uptime `now`.
    pub fn clock_health(&self, now: Duration) -> Health {
        let is_suspect = self.clock().is_some_and(|it| it.is_suspect());
        let round_trip = self.readings().round_trip(now).filter(|_| !is_suspect);
        Health { round_trip, has_missed_a_pause: self.has_missed_a_pause() }
    }

    /// The latest arrival that has been [wanted](Self::want).
    pub fn wanted(&self) -> Duration {
        Duration::from_nanos(self.0.wanted_ns.load(SeqCst))
    }

    /// Whether queries that had `arrived` by then, and that no view covers, had better stay in their
    /// buffers for a short round trip. If not, this has seen to their view.
    #[inline]
    pub(crate) fn is_worth_holding(&self, arrived: Duration) -> bool {
        if self.load().decides(arrived) {
            return false;
        }
        match self.clock() {
            Some(clock) if clock.replies_soon(arrived) && self.is_in_reach(arrived) => return true,
            _ if self.0.is_mirrors && !self.is_in_reach(arrived) => return true,
            _ => self.want(arrived),
        }
        self.0.is_mirrors && !self.load().decides(arrived)
    }

    fn clock(&self) -> Option<&Arc<dyn OutsideClock>> {
        self.0.clock.get().filter(|_| !self.has_missed_a_pause())
    }

    fn is_in_reach(&self, arrived: Duration) -> bool {
        arrived.as_nanos() as u64 <= self.0.reach_ns.load(SeqCst)
    }

    /// Applies the [rule](crate::outside) to the grants and the pledges of `view`.
    fn extend(&self, view: &mut View, readings: &Readings) {
        let mut reach = Duration::ZERO;
        let mut extend = |covered: &mut Duration, since, until| {
            let until = readings.shorten(since, until);
            (reach, *covered) = (reach.max(until), until.min(readings.read_until()).max(*covered));
            readings.read_until()..until
        };
        if self.clock().is_some() {
            view.clocked = extend(&mut view.lease_until, view.granted_since, view.granted_until);
            if let Some(outage) = &mut view.outage {
                extend(&mut outage.until, outage.pledged.start, outage.pledged.end);
            }
        }
        self.0.reach_ns.store(reach.as_nanos().try_into().unwrap_or(u64::MAX), SeqCst);
    }

    fn replace(&self, view: View, readings: MutexGuard<Readings>) {
        let (read_until, _freed_last) = (readings.read_until(), self.0.view.swap(Arc::new(view)));
        drop(readings);
        self.0.tasks.send_replace(());
        lock(&self.0.threads).drain(..).for_each(|thread| thread.unpark());
        lock(&self.0.bells).drain(..).for_each(|bell| bell.ring());
        self.raise_unless_decided(self.wanted().min(read_until));
    }

    fn raise_unless_decided(&self, arrived: Duration) {
        if !self.load().decides(arrived) {
            self.0.demand.raise(arrived);
        }
    }

    fn readings(&self) -> MutexGuard<'_, Readings> {
        lock(&self.0.readings)
    }

    /// The view published last.
    pub fn view(&self) -> Arc<View> {
        self.0.view.load_full()
    }

    /// Its exposed version.
    pub fn current(&self) -> Option<Arc<Served>> {
        self.load().exposed.clone()
    }

    /// Changes with each view that is published or extended.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.0.tasks.subscribe()
    }

    /// Changes only with those that are published. Readings come thousands of times a second.
    pub fn subscribe_to_versions(&self) -> watch::Receiver<()> {
        self.0.publications.subscribe()
    }

    /// Has `bell` rung by the next view that is published.
    pub(crate) fn ring_at_next_view(&self, bell: &Arc<Bell>) {
        let mut bells = lock(&self.0.bells);
        if !bells.iter().any(|known| Arc::ptr_eq(known, bell)) {
            bells.push(bell.clone());
        }
    }

    /// Has the calling thread unparked by the next view that is published.
    pub(crate) fn unpark_at_next_view(&self) {
        let caller = std::thread::current();
        let mut threads = lock(&self.0.threads);
        if threads.iter().all(|thread| thread.id() != caller.id()) {
            threads.push(caller);
        }
    }

    /// The view, without touching a counter that other threads share. Load it after a batch of
    /// queries has arrived, and drop it before waiting for the next.
    pub(crate) fn load(&self) -> Guard<Arc<View>> {
        self.0.view.load()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
