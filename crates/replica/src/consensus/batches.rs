//! When a leader orders another batch of the first signing, an urgent renewal, a rollover or queued glue.
//!
//! This is a congestion window over the batches that are not yet sealed, as in TCP Vegas. A leader keeps
//! as many on their way as were sealed within a target time, and a few more. So the signers never wait
//! for a round trip, and little queues up at slow cores or on thin links. While the zone is served, a
//! leader also spaces its batches, which leaves most of the cores to updates.
//! `journal/signing-a-range.md` has the figures.

use septet_follower::Head;
use septet_ledger::Cluster;
use septet_protocol::Timing;
use std::{collections::VecDeque, time::Duration};

const LEAST_WINDOW: usize = 2;
/// A batch is sealed about six delays after its block, and one is ordered every 60 ms.
const DELAY_PER_BATCH: Duration = Duration::from_millis(10);
/// No update waits behind the first signing, whose windows are so many times as large.
const FIRST_WINDOW_RATIO: usize = 3;
/// Its large batches also take so much longer to compute.
const FIRST_COMPUTING: Duration = Duration::from_millis(400);
/// For each key that signs. Signing a batch with one key takes about two cores for so long.
const SPACING: Duration = Duration::from_millis(30);
/// A batch of glue has some 512 leaves, and all of them are new.
const GLUE_SPACING: Duration = Duration::from_millis(250);

/// The rules for the next block.
pub struct Batches {
    is_wanted: bool,
    /// It would serve queued glue, and so let the zone grow.
    pub is_glue: bool,
    min_window: usize,
    /// Voters accept no more, whoever leads.
    max_window: usize,
    spacing: Duration,
    /// How long a batch may take from its block to its seal.
    target: Duration,
}

impl Batches {
    pub fn new(cluster: &Cluster, head: &Head, timing: &Timing) -> Self {
        let (renewal, keys) = (&head.progress.renewal, head.affairs.keys.as_deref());
        let is_wanted = head.progress.signs_in_batches(&head.affairs)
            && head.affairs.zone_key(cluster).is_some();
        let (ratio, spacing, target) = match renewal.whole {
            true => (1, SPACING * keys.map_or(1, |it| it.signing.len() as u32), timing.backlog),
            false => (FIRST_WINDOW_RATIO, Duration::ZERO, timing.backlog + FIRST_COMPUTING),
        };
        let (min_window, max_window) = (ratio * LEAST_WINDOW, ratio * window(timing.delay));
        Self { is_wanted, is_glue: false, min_window, max_window, spacing, target }
    }

    /// The rules while glue is queued. It gets the batches that nothing else wants, if the zone `may_grow`.
    pub fn with_queued_glue(self, may_grow: bool) -> Self {
        match self.is_wanted {
            true => self,
            false => Self { is_wanted: may_grow, is_glue: true, spacing: GLUE_SPACING, ..self },
        }
    }

    /// Whether a block may order a batch, after so many `unsealed` ones.
    pub fn have_room(&self, unsealed: usize) -> bool {
        unsealed < self.max_window
    }
}

/// What a leader remembers of its batches. All times are uptimes.
#[derive(Default)]
pub struct Window {
    ordered_at: Duration,
    /// When it last looked, with those that it has ordered since.
    unsealed: usize,
    /// When it saw each recent one sealed.
    sealed_at: VecDeque<Duration>,
}

impl Window {
    /// How long it is until the next batch, while so many are `unsealed`. None if that depends on a
    /// seal or on execution.
    pub fn due_in(&mut self, rules: &Batches, unsealed: usize, now: Duration) -> Option<Duration> {
        let sealed = std::mem::replace(&mut self.unsealed, unsealed).saturating_sub(unsealed);
        self.sealed_at.extend(std::iter::repeat_n(now, sealed));
        self.sealed_at.retain(|at| *at + rules.target > now);
        let has_room =
            unsealed < rules.min_window + self.sealed_at.len() && rules.have_room(unsealed);
        (rules.is_wanted && has_room).then(|| (self.ordered_at + rules.spacing).saturating_sub(now))
    }

    pub fn note_order(&mut self, now: Duration) {
        (self.ordered_at, self.unsealed) = (now, self.unsealed + 1);
    }
}

fn window(longest_delay: Duration) -> usize {
    LEAST_WINDOW + longest_delay.div_duration_f64(DELAY_PER_BATCH) as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    /// With half a core for each replica. The time for a name is from `journal/long-stops.md`.
    #[test]
    fn updates_do_not_wait_long_behind_the_batches_of_an_urgent_renewal() {
        const NAME: Duration = Duration::from_micros(2 * 117);
        let mut log = Log::serving(1, 4_000);
        let settings = log.cluster.genesis.settings;
        log.idle(1_000 * u64::from(settings.signature_lifetime_s));
        log.append(|block| block.sign_more = true);
        let batches = Batches::new(&log.cluster, &Head::of(log.state()), &Timing::new(&settings));
        let wait = NAME * (batches.max_window * log.versions.last().unwrap().1.zone.len()) as u32;
        assert!(wait <= Duration::from_secs(2), "an update waits {wait:?} for signers");
    }

    #[test]
    fn a_full_site_orders_batches_for_signatures_and_none_for_glue() {
        let rules = |is_wanted, may_grow| {
            let (spacing, target) = (SPACING, SPACING);
            let plain = Batches {
                is_wanted,
                is_glue: false,
                min_window: 2,
                max_window: 2,
                spacing,
                target,
            };
            let it = plain.with_queued_glue(may_grow);
            (Window::default().due_in(&it, 0, Duration::ZERO), it.is_glue)
        };
        assert_eq!(rules(false, true), (Some(GLUE_SPACING), true));
        assert_eq!(rules(false, false), (None, true));
        assert_eq!(rules(true, false), (Some(SPACING), false));
    }

    /// Signers 900 ms away take `each_ms` for a batch. Gives how many they seal in the last of 20 s, and
    /// the longest time from an order to its seal.
    fn steady_state(spacing_ms: u64, each_ms: u64) -> (usize, u64) {
        let ms = Duration::from_millis;
        let rules = Batches {
            is_glue: false,
            is_wanted: true,
            min_window: 2,
            max_window: 54,
            spacing: ms(spacing_ms),
            target: ms(1_200),
        };
        let (mut window, mut seals_ms, mut longest_ms) = (Window::default(), Vec::<u64>::new(), 0);
        for now_ms in (0..20_000).step_by(20) {
            let unsealed = seals_ms.iter().filter(|at| **at > now_ms).count();
            if window.due_in(&rules, unsealed, ms(now_ms)) == Some(Duration::ZERO) {
                window.note_order(ms(now_ms));
                let sealed_ms = (now_ms + 900).max(seals_ms.last().map_or(0, |it| it + each_ms));
                seals_ms.push(sealed_ms);
                longest_ms = longest_ms.max(sealed_ms - now_ms);
            }
        }
        (seals_ms.iter().filter(|at| (19_000..20_000).contains(*at)).count(), longest_ms)
    }

    #[test]
    fn far_signers_are_kept_busy_up_to_the_spacing_and_slow_ones_get_no_backlog() {
        assert_eq!([(0, 1), (100, 1)].map(|it| steady_state(it.0, it.1)), [(50, 900), (10, 900)]);
        let (sealed, longest_ms) = steady_state(0, 200);
        assert!(sealed == 5 && longest_ms <= 1_200 + 3 * 200, "{sealed} {longest_ms}");
    }
}
