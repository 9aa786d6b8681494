//! The kernel's clocks that are never set.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// By how much a sleep may be counted short. A lease's allowance for drift has room for that.
const SLEEP_ERROR_NS: i64 = 200_000;
/// A thread that is held up between two clocks reads them again, at most so often.
const MAX_READINGS: usize = 4;

/// The clock of leases and timers. Unlike `Instant` it runs while the machine sleeps.
///
/// Rule: no time daemon changes its rate. chrony slews all the kernel's other clocks by up to 8.3%,
/// and a lease allows for 1%.
pub fn uptime() -> Duration {
    static SLEPT_NS: AtomicI64 = AtomicI64::new(i64::MIN);
    unslewed(&SLEPT_NS, read)
}

/// What dates are compared with. It is slewed with them, and all processes and releases agree on it.
pub fn since_boot() -> Duration {
    read(ClockId::CLOCK_BOOTTIME)
}

/// The CPU time that the calling thread has used.
pub fn thread_time() -> Duration {
    read(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).expect("Linux has had these clocks since 2.6.39").into()
}

/// The raw clock, and the time asleep that it leaves out. That is the difference of two other clocks.
fn unslewed(slept_ns: &AtomicI64, mut read: impl FnMut(ClockId) -> Duration) -> Duration {
    let mut ns = |clock| read(clock).as_nanos() as i64;
    for _ in 0..MAX_READINGS {
        let (awake, all) = (ns(ClockId::CLOCK_MONOTONIC), ns(ClockId::CLOCK_BOOTTIME));
        if all - awake - SLEEP_ERROR_NS <= slept_ns.load(SeqCst) {
            break;
        }
        slept_ns.fetch_max(all - ns(ClockId::CLOCK_MONOTONIC), SeqCst);
    }
    let raw = ns(ClockId::CLOCK_MONOTONIC_RAW);
    Duration::from_nanos((raw + slept_ns.load(SeqCst)).max(0).cast_unsigned())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The uptime in ms, on a machine whose daemon runs the clocks at `rate`. It has been awake and asleep for so long.
    fn uptime_ms(slept_ns: &AtomicI64, rate: f64, [awake_ms, asleep_ms]: [u64; 2]) -> u128 {
        let [awake, asleep] = [awake_ms, asleep_ms].map(Duration::from_millis);
        let read = |clock| match clock {
            ClockId::CLOCK_MONOTONIC_RAW => awake,
            ClockId::CLOCK_MONOTONIC => awake.mul_f64(rate),
            _ => awake.mul_f64(rate) + asleep,
        };
        unslewed(slept_ns, read).as_millis()
    }

    #[test]
    fn the_clock_of_leases_keeps_its_rate_under_a_slew_and_counts_every_sleep() {
        for rate in [0.9, 1.0, 1.1] {
            let slept_ns = AtomicI64::new(i64::MIN);
            let moments = [[1_000, 7], [1_160, 7], [1_160, 9_007], [2_000, 9_008]];
            let uptimes = moments.map(|it| uptime_ms(&slept_ns, rate, it));
            assert_eq!(uptimes, [1_007, 1_167, 10_167, 11_008], "{rate}");
        }
    }

    #[test]
    fn a_thread_that_is_held_up_between_two_clocks_counts_a_sleep_neither_long_nor_short() {
        for held_up_at in 0..4 {
            let (slept_ns, mut readings) = (AtomicI64::new(0), 0..);
            unslewed(&slept_ns, |clock| {
                let awake_s = 10 + u64::from(readings.next() > Some(held_up_at));
                Duration::from_secs(awake_s + 5 * u64::from(clock == ClockId::CLOCK_BOOTTIME))
            });
            assert_eq!(slept_ns.into_inner(), 5_000_000_000, "{held_up_at}");
        }
    }
}
