//! What a seed decides before its run begins.
//!
//! Each run has only some kinds of fault, so that one kind can strike again and again without
//! the others getting in its way.

use super::{disk_faults::DiskFault, far, faults::Fault, planted::Bug};
use crate::{
    clock::Clock,
    zone::{Dice, dice},
};
use anyhow::{Result, anyhow};
use clap::ValueEnum;
use rand::{RngExt, seq::IndexedRandom};
use septet_follower::store::StoreLimits;
use septet_ledger::{Delays, Site};
use septet_protocol::outage::Policy;
use std::{num::NonZeroU32, time::Duration};

/// With these a short run closes a segment about twice a second, and writes several images. Even
/// the small zone is fetched in several chunks.
pub const SMALL_STORE: StoreLimits = StoreLimits {
    segment_bytes: 8 << 10,
    min_journal_bytes: 24 << 10,
    peak_journal_bytes: 0,
    chunk_bytes: 2 << 10,
    min_segmented_bytes: u64::MAX,
    zone_segment_bytes: 4 << 10,
};
/// With these even the small zone lies in several segments.
pub const SEGMENTED_STORE: StoreLimits = StoreLimits { min_segmented_bytes: 0, ..SMALL_STORE };

/// Names the [`Clock`] of every run whose scene does not set one, in place of the seed's.
const CLOCK: &str = "SEPTET_SIM_CLOCK";

/// Half of all seeds have what real sites have by default. No other draw depends on this one.
pub fn draw_clock(seed: u64) -> Clock {
    if far::SEEDS.contains(&seed) {
        return far::draw_clock(seed);
    }
    if dice(seed, b'P', 0).random() { Clock::Peers } else { Clock::Shared }
}

/// The clock that the environment names, if it does.
pub fn chosen_clock() -> Result<Option<Clock>> {
    let parse = |name: String| Clock::from_str(&name, false).map_err(|it| anyhow!("{CLOCK}: {it}"));
    std::env::var(CLOCK).ok().map(parse).transpose()
}

#[derive(Debug)]
pub struct Script {
    pub sites: Site,
    /// The cluster's setting, and what the links take, if it is not left to the seed.
    pub delays: Option<Delays>,
    /// Besides those that the writers change. A large zone has more than one chunk.
    pub delegations: usize,
    /// Further registrars, which share those delegations, for a measured load.
    pub bulk_registrars: u16,
    /// Their sizes follow Zipf's law, as in the benchmark.
    pub is_uneven: bool,
    /// How many updates a second the [hostile neighbour](super::neighbour) sends, if there is one.
    pub neighbour: Option<NonZeroU32>,
    /// Registrars ask for signed acknowledgments, as Septet's client does. Replicas take such an
    /// update for one that all sites have, and are in no hurry to pass it on.
    pub asks_for_receipts: bool,
    /// One more registrar tries to change the first writer's names.
    pub has_intruder: bool,
    /// The shortest keeps signatures being renewed.
    pub lifetime_s: u32,
    pub policy: Policy,
    pub store_limits: StoreLimits,
    /// How far a healthy wall clock may be off, either way.
    pub skew_ms: i64,
    pub faults: Vec<Fault>,
    /// Half of the runs have none.
    pub disk_faults: Vec<DiskFault>,
    /// Faults begin with key generation, and not with the first seal.
    pub strikes_early: bool,
    pub mean_gap: Duration,
    /// For how long faults strike.
    pub length: Duration,
    /// The mean time between two rounds of queries to all sites.
    pub poll: Duration,
    /// The most that a writer waits between two updates.
    pub max_thinking: Duration,
}

impl Script {
    pub fn draw(seed: u64, bug: Option<Bug>) -> Self {
        let has_neighbour = dice(seed, b'g', 0).random_ratio(1, 4);
        let asks_for_receipts = dice(seed, b'R', 0).random_ratio(1, 4);
        let (disk_dice, dice) = (&mut dice(seed, b'd', 0), &mut dice(seed, b's', 0));
        let disk_share = if disk_dice.random() { disk_dice.random_range(0.3..0.8) } else { 0.0 };
        let disk_faults = DiskFault::ALL.into_iter().filter(|_| disk_dice.random_bool(disk_share));
        let share = dice.random_range(0.15..0.6);
        let mut faults: Vec<_> =
            Fault::ALL.into_iter().filter(|_| dice.random_bool(share)).collect();
        faults.extend(Fault::ALL.choose(dice));
        let is_large = dice.random_ratio(1, 40);
        let script = Self {
            sites: if is_large || dice.random() { 4 } else { 7 },
            delays: None,
            bulk_registrars: 0,
            is_uneven: false,
            neighbour: NonZeroU32::new(10).filter(|_| has_neighbour && bug.is_none()),
            asks_for_receipts: asks_for_receipts && bug.is_none(),
            has_intruder: true,
            delegations: if is_large { 2_000 } else { 8 },
            lifetime_s: if !is_large && dice.random_ratio(1, 4) { 300 } else { 86_400 },
            policy: {
                // This once chose a setting. Without it each seed would draw other faults.
                let _ = dice.random_ratio(1, 4);
                Policy::default()
            },
            skew_ms: *[0, 20, 200].choose(dice).expect("it is not empty"),
            faults,
            disk_faults: disk_faults.collect(),
            poll: Duration::from_millis(50),
            max_thinking: Duration::from_millis(500),
            strikes_early: dice.random_ratio(1, 5),
            mean_gap: Duration::from_millis(dice.random_range(300..1_500)),
            length: Duration::from_millis(dice.random_range(4_000..12_000)),
            store_limits: if dice.random() { SMALL_STORE } else { StoreLimits::default() },
        };
        match bug {
            // Real attackers would make it more than one site too many.
            Some(Bug::SmallQuorum) => Self {
                faults: vec![Fault::Partition, Fault::Lag],
                disk_faults: Vec::new(),
                ..script
            },
            _ => script,
        }
    }

    /// With the same faults, and only the clients that every run has.
    pub fn plain(self) -> Self {
        Self { neighbour: None, asks_for_receipts: false, ..self }
    }

    /// For an aimed run: a small zone, light traffic, and no random fault.
    pub fn quiet(sites: Site) -> Self {
        Self {
            sites,
            delays: None,
            bulk_registrars: 0,
            is_uneven: false,
            neighbour: None,
            asks_for_receipts: false,
            has_intruder: true,
            delegations: 8,
            lifetime_s: 86_400,
            policy: Policy::default(),
            store_limits: StoreLimits::default(),
            skew_ms: 20,
            faults: Vec::new(),
            disk_faults: Vec::new(),
            strikes_early: false,
            mean_gap: Duration::ZERO,
            length: Duration::ZERO,
            poll: Duration::from_millis(150),
            max_thinking: Duration::from_millis(800),
        }
    }

    pub fn draw_skew_ms(&self, dice: &mut Dice) -> i64 {
        dice.random_range(-self.skew_ms..=self.skew_ms)
    }

    /// No more than the cluster's setting.
    pub fn draw_delay(&self, from: Site, to: Site, dice: &mut Dice) -> Duration {
        let longest_ms = Delays::default().longest().as_millis() as u32;
        let drawn = Duration::from_millis(dice.random_range(2..=longest_ms).into());
        self.delays.map_or(drawn, |delays| delays.one_way(from, to))
    }
}
