//! Reports a disk or a witness whose flushes are so slow that they delay updates.

use super::VoteGate;
use septet_ledger::ProblemKind;
use std::time::Duration;

/// An update waits for up to eight flushes in a row.
const SLOW: Duration = Duration::from_millis(100);
/// A machine that is merely busy has a quick flush now and then.
const SLOW_FOR: Duration = Duration::from_secs(3);

/// What a vote waits for.
#[derive(Clone, Copy)]
pub enum Volume {
    Disk,
    Witness,
}

/// For each [`Volume`], since when all its flushes were slow, and the quickest of those.
#[derive(Default)]
pub struct FlushTimes {
    slow: [Option<(Duration, Duration)>; 2],
    last: [(Duration, Duration); 2],
    pub disk_busy_since: Option<Duration>,
    reported: Option<String>,
}

impl FlushTimes {
    /// Gives the text of the problem, if there is one.
    fn note(&mut self, volume: Volume, time: Duration, now: Duration) -> Option<String> {
        self.last[volume as usize] = (now, time);
        let slow = &mut self.slow[volume as usize];
        let (since, least) = slow.unwrap_or((now, time));
        *slow = (time >= SLOW).then_some((since, least.min(time)));
        let lasting = self.slow.iter().zip(["disk", "witness"]).filter_map(|(slow, name)| {
            let (_, least) = slow.filter(|(since, _)| *since + SLOW_FOR <= now)?;
            Some(format!("at least {} ms for its {name}", least.as_millis() / 10 * 10))
        });
        let lasting = Vec::from_iter(lasting);
        (!lasting.is_empty()).then(|| format!("each vote waits {}", lasting.join(", and ")))
    }
}

impl VoteGate {
    /// How long the last flush of its disk and that of its witness took together. One that is under way counts
    /// if it has taken longer, so that the peers learn of a slowness before it has cost a term.
    pub fn flush_ms(&self) -> u16 {
        let (now, witness_busy_since) = ((self.node.uptime)(), self.witnessed.waiting_since());
        let times = self.flush_times.lock();
        let volumes = times.last.iter().zip([times.disk_busy_since, witness_busy_since]);
        // A volume that has had time for another flush holds nothing up, and may be well again.
        let of_volume = |(&(ended_at, last), since): (&(Duration, Duration), Option<Duration>)| {
            let last = if now < ended_at + 2 * last + SLOW { last } else { Duration::ZERO };
            now.saturating_sub(since.unwrap_or(now)).max(last)
        };
        let time: Duration = volumes.map(of_volume).sum();
        time.as_millis().try_into().unwrap_or(u16::MAX)
    }

    /// A flush of `volume` has taken this `time`.
    pub fn note_flush(&self, volume: Volume, time: Duration) {
        let mut times = self.flush_times.lock();
        let text = times.note(volume, time, (self.node.uptime)());
        if text != times.reported {
            self.node.problems.clear(ProblemKind::SlowDisk);
            text.iter().for_each(|text| self.node.problems.raise(ProblemKind::SlowDisk, text));
            times.reported = text;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Volume::*, *};

    #[test]
    fn a_volume_is_reported_while_all_its_flushes_of_three_seconds_were_slow() {
        let mut times = FlushTimes::default();
        let mut note = |volume, ms, second| {
            times.note(volume, Duration::from_millis(ms), Duration::from_secs(second))
        };
        let glimpses = [(900, 0), (5, 2), (204, 3), (900, 5)].map(|(ms, at)| note(Disk, ms, at));
        assert_eq!(glimpses, [None, None, None, None]);
        assert_eq!(note(Witness, 150, 6).unwrap(), "each vote waits at least 200 ms for its disk");
        assert_eq!(note(Disk, 5, 9).unwrap(), "each vote waits at least 150 ms for its witness");
        assert_eq!(note(Witness, 99, 10), None);
    }
}
