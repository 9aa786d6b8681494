//! Makes a network that is slower than its setting slow, not stuck.
//!
//! Simplex's timeouts are fixed, and a view whose votes take longer is never finalized. So the
//! engine gets a clock of its own, which runs slower each time that every leader has failed in a
//! row. Hostile leaders alone cannot bring that about, as the others' blocks are finalized. It
//! runs true again as soon as votes are seen to be swift, or one fault more would cost seconds.
//!
//! The same clock leaps ahead, to use up the timeout of a leader that has fallen silent.

use super::alarm::{Alarm, Guarded};
use super::spare::Spare;
use crate::{Runtime, Timing, watched::Watched};
use commonware_consensus::types::Round;
use commonware_macros::select;
use commonware_runtime::{BlobVersion, Clock, Error, Storage};
use commonware_utils::sync::Mutex;
use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

const MAX_SLOWDOWN: u32 = 32;
/// The same while views fail because the sites' dates differ. Longer timeouts would not help, and
/// would delay the first update after the clocks are set right.
const MAX_SLOWDOWN_FOR_DATES: u32 = 8;
/// After this long with finalized blocks, the timeouts are halved again.
const RECOVERY: Duration = Duration::from_secs(5);
/// So many blocks in a row, each finalized well within the set timeouts, end a slowdown.
const SWIFT_BLOCKS: usize = 2;
/// Accepted blocks whose finalization is waited for.
const MAX_TIMED: usize = 4;

pub struct Patience {
    leaders: usize,
    timing: Timing,
    dial: Mutex<Dial>,
}

struct Dial {
    slowdown: u32,
    /// The true time and the engine's, when the slowdown was last set.
    since: (SystemTime, SystemTime),
    views_unfinalized: usize,
    /// When the last of those ended.
    counted_at: SystemTime,
    /// A block's date was refused since the last finalization.
    dates_differ: bool,
    accepted: VecDeque<(Round, SystemTime)>,
    swift_blocks: usize,
}

impl Dial {
    fn engine_time(&self, now: SystemTime) -> SystemTime {
        self.since.1 + now.duration_since(self.since.0).unwrap_or_default() / self.slowdown
    }

    fn set(&mut self, slowdown: u32, now: SystemTime) {
        tracing::warn!(slowdown, "ordering timeouts are now this many times their setting");
        self.since = (now, self.engine_time(now));
        (self.slowdown, self.views_unfinalized, self.swift_blocks) = (slowdown, 0, 0);
    }
}

impl Patience {
    pub fn new(leaders: usize, timing: Timing) -> Self {
        let never = SystemTime::UNIX_EPOCH;
        let dial = Dial {
            slowdown: 1,
            since: (never, never),
            views_unfinalized: 0,
            counted_at: never,
            dates_differ: false,
            accepted: VecDeque::new(),
            swift_blocks: 0,
        };
        Self { leaders, timing, dial: Mutex::new(dial) }
    }

    /// Whether a site that has been silent for so long has missed a heartbeat.
    pub fn is_gone(&self, silence: Duration) -> bool {
        silence > self.timing.heartbeat * 3 / 2 * self.dial.lock().slowdown
    }

    pub fn block_accepted(&self, round: Round, now: SystemTime) {
        let accepted = &mut self.dial.lock().accepted;
        accepted.truncate(MAX_TIMED - 1);
        accepted.push_front((round, now));
    }

    pub fn date_refused(&self, now: SystemTime) {
        let mut dial = self.dial.lock();
        dial.dates_differ = true;
        if dial.slowdown > MAX_SLOWDOWN_FOR_DATES {
            dial.set(MAX_SLOWDOWN_FOR_DATES, now);
        }
    }

    pub fn view_ended(&self, now: SystemTime) {
        let mut dial = self.dial.lock();
        // Views that end faster than any timeout were skipped, or are heard of late, or are those
        // of several epochs at once. They do not show that the timeouts are too short.
        if (dial.counted_at..dial.counted_at + self.timing.leader).contains(&now) {
            return;
        }
        dial.counted_at = now;
        dial.views_unfinalized += 1;
        let most = if dial.dates_differ { MAX_SLOWDOWN_FOR_DATES } else { MAX_SLOWDOWN };
        if dial.views_unfinalized > self.leaders && dial.slowdown < most {
            let doubled = dial.slowdown * 2;
            dial.set(doubled, now);
        }
    }

    pub fn view_finalized(&self, round: Round, now: SystemTime) {
        let mut dial = self.dial.lock();
        (dial.views_unfinalized, dial.dates_differ) = (0, false);
        if let Some((_, at)) = dial.accepted.iter().find(|accepted| accepted.0 == round) {
            let is_swift = now <= *at + self.timing.certification / 4;
            dial.swift_blocks = if is_swift { dial.swift_blocks + 1 } else { 0 };
        }
        if dial.slowdown > 1 && dial.swift_blocks >= SWIFT_BLOCKS {
            dial.set(1, now);
        } else if dial.slowdown > 1 && now >= dial.since.0 + RECOVERY * dial.slowdown / 2 {
            let halved = dial.slowdown / 2;
            dial.set(halved, now);
        }
    }
}

/// How far one engine's clock has leapt.
pub type Leap = Arc<Watched<Duration>>;

/// A runtime with the engine's clock, an [`Alarm`] on its files and a [`Spare`] one. All else is
/// passed through.
pub struct Patient<E: Storage> {
    spare: Arc<Spare<E>>,
    inner: E,
    patience: Arc<Patience>,
    leap: Leap,
    alarm: Alarm,
}

impl<E: Storage> Patient<E> {
    pub fn new(inner: E, patience: Arc<Patience>, leap: Leap, alarm: Alarm) -> Self {
        Self { spare: Arc::new(Spare::new()), inner, patience, leap, alarm }
    }
}

impl<E: Runtime> Clock for Patient<E> {
    fn current(&self) -> SystemTime {
        let leapt = self.leap.get();
        self.patience.dial.lock().engine_time(self.inner.current()) + leapt
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(duration.saturating_mul(self.patience.dial.lock().slowdown))
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        let (leap, leapt) = (self.leap.clone(), self.leap.get());
        let left = at.duration_since(self.current()).unwrap_or_default();
        let sleep = self.sleep(left);
        async move {
            select! {
                _ = sleep => {},
                _ = leap.until(|now| *now >= leapt.saturating_add(left)) => {},
            }
        }
    }
}

impl<E: Runtime> Storage for Patient<E> {
    type Blob = Guarded<E::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let opening = self.spare.open(&self.inner, partition, name, versions);
        let path = format!("{partition}/{}", hex::encode(name));
        let (blob, size, version) = self.alarm.guard(&path, opening).await?;
        Ok((Guarded::new(blob, path, self.alarm.clone()), size, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.alarm.guard(partition, self.inner.remove(partition, name)).await?;
        let Some(name) = name else { return Ok(()) };
        self.alarm.guard(partition, self.spare.renew(&self.inner, partition, name)).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

crate::pass_through!([E: Runtime] Supervisor(spare, patience, leap, alarm) for Patient<E>);
crate::pass_through!([E: Runtime] Spawner(spare, patience, leap, alarm) for Patient<E>);
crate::pass_through!([E: Runtime] RateClock for Patient<E>);
crate::pass_through!([E: Runtime] Metrics for Patient<E>);
crate::pass_through!([E: Runtime] CryptoRng for Patient<E>);

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic};
    use futures::FutureExt;

    #[test]
    fn a_site_is_gone_once_it_has_missed_a_heartbeat_and_later_on_a_slow_network() {
        let patience = Patience::new(7, Timing::new(&Default::default()));
        let is_gone = |silence_ms| patience.is_gone(Duration::from_millis(silence_ms));
        assert_eq!([140, 160].map(is_gone), [false, true]);
        patience.dial.lock().set(2, SystemTime::UNIX_EPOCH);
        assert_eq!([160, 320].map(is_gone), [false, true]);
    }

    #[test]
    fn a_leap_ends_the_timeouts_that_it_passes() {
        deterministic::Runner::default().start(|ctx| async move {
            let patience = Arc::new(Patience::new(7, Timing::new(&Default::default())));
            let (leap, second) = (Leap::default(), Duration::from_secs(1));
            let clock = Patient::new(ctx, patience, leap.clone(), Alarm::default());
            let now = Clock::current(&clock);
            let [near, far] = [1, 3].map(|seconds| clock.sleep_until(now + second * seconds));
            leap.update(|leapt| *leapt += second * 2);
            assert_eq!(Clock::current(&clock), now + second * 2);
            assert_eq!([near.now_or_never(), far.now_or_never()], [Some(()), None]);
        });
    }
}
