//! Measures how busy the zone and the machines are, so that busy ones get fewer and larger blocks.
//!
//! A block costs each replica as much as some twenty updates do, whatever it holds. But each
//! millisecond between two blocks is one that updates wait. So the gap grows with the rate of
//! updates, and with the time that a block takes, which rises when the cores are short.
//!
//! Neither refused updates count towards the rate, nor those of the busiest registrar. Otherwise one
//! registrar, or a crowd that races for names, could make all others wait longer. Only the first
//! 20 ms between far sites follow all saved updates.

use septet_ledger::Decided;
use std::{collections::BTreeMap, time::Duration};

const WINDOW: Duration = Duration::from_millis(500);
/// The mean turnaround follows about so many blocks.
const BLOCKS_AVERAGED: u32 = 16;
/// A longer turnaround is a stall, and says no more about the cores.
const MAX_TURNAROUND: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Load {
    window_began: Duration,
    saved_by_owner: BTreeMap<u32, u32>,
    /// In the window before.
    per_s: u32,
    /// The same with the busiest registrar.
    all_per_s: u32,
    turnaround: Duration,
}

impl Load {
    pub fn note(&mut self, decided: &[Decided], now: Duration) {
        let length = now.saturating_sub(self.window_began);
        if length >= WINDOW {
            let counts = std::mem::take(&mut self.saved_by_owner);
            let (all, busiest) =
                (counts.values().sum::<u32>(), counts.values().max().unwrap_or(&0));
            [self.per_s, self.all_per_s] =
                [all - busiest, all].map(|count| (f64::from(count) / length.as_secs_f64()) as u32);
            self.window_began = now;
        }
        for update in decided.iter().filter(|update| update.is_saved) {
            *self.saved_by_owner.entry(update.owner.0).or_default() += 1;
        }
    }

    /// A block's updates were answered so long after it came.
    pub fn note_turnaround(&mut self, time: Duration) {
        let sum = self.turnaround * (BLOCKS_AVERAGED - 1) + time.min(MAX_TURNAROUND);
        self.turnaround = sum / BLOCKS_AVERAGED;
    }

    pub fn updates_per_s(&self) -> u32 {
        self.per_s
    }

    pub fn all_per_s(&self) -> u32 {
        self.all_per_s
    }

    pub fn turnaround(&self) -> Duration {
        self.turnaround
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::update::UpdateId;
    use septet_zone::Owner;

    #[test]
    fn neither_one_registrar_nor_refused_attempts_make_the_zone_busy() {
        let rate_of = |owners: u32, is_saved| {
            let (mut load, id) = (Load::default(), UpdateId([0; 32]));
            let update =
                |number| Decided { id, owner: Owner(number % owners), cost_us: 0, is_saved };
            load.note(&Vec::from_iter((0..1_000).map(update)), Duration::ZERO);
            load.note(&[], WINDOW);
            load.updates_per_s()
        };
        assert_eq!([rate_of(1, true), rate_of(10, false), rate_of(10, true)], [0, 0, 1_800]);
    }
}
