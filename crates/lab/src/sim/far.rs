//! What the seeds in [`SEEDS`] have beside the usual faults: sites on several continents.
//!
//! Half of them play on the map, and the others on a random one that is no larger. The cluster has the
//! serial period that suits its table, and the clocks that docs/site.md allows between far sites.

use super::{planted::Bug, script::Script};
use crate::{
    clock::Clock,
    zone::{Dice, dice},
};
use rand::RngExt;
use septet_ledger::{Delays, Site};
use std::{
    f64::consts::{PI, TAU},
    ops::Range,
};

/// The seeds that draw them.
pub const SEEDS: Range<u64> = 96_000_000_000..97_000_000_000;

const MAP: &str = include_str!("../../../../deploy/world.csv");
/// From two sites in one city to two at opposite ends of the earth.
const ROUND_TRIPS_MS: Range<f64> = 4.0..328.0;

pub(super) fn script(seed: u64, bug: Option<Bug>) -> Script {
    let (script, dice) = (Script::draw(seed, bug), &mut dice(seed, b'W', 0));
    let delays = match dice.random() {
        true => MAP.parse().expect("the map is a table of delays"),
        false => draw_map(script.sites, dice),
    };
    Script { sites: delays.sites().unwrap_or(script.sites), delays: Some(delays), ..script }
}

/// Most far sites have a timekeeper, since each answer otherwise waits for a round trip.
pub(super) fn draw_clock(seed: u64) -> Clock {
    if dice(seed, b'W', 1).random_ratio(1, 4) { Clock::Peers } else { Clock::Timekeeper }
}

/// The sites lie anywhere on a globe, and each route follows a great circle.
fn draw_map(sites: Site, dice: &mut Dice) -> Delays {
    let draw_place = |_| (dice.random_range(-1.0..1.0_f64).asin(), dice.random_range(0.0..TAU));
    let places = Vec::from_iter((0..sites).map(draw_place));
    Delays::from_fn(sites, |one, other| {
        let [(lat_a, lon_a), (lat_b, lon_b)] = [one, other].map(|it| places[usize::from(it) - 1]);
        let cosine = lat_a.sin() * lat_b.sin() + lat_a.cos() * lat_b.cos() * (lon_a - lon_b).cos();
        let Range { start, end } = ROUND_TRIPS_MS;
        (start + (end - start) * cosine.clamp(-1.0, 1.0).acos() / PI) as u16
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn far_seeds_draw_the_map_and_others_that_are_no_larger() {
        let map: Delays = MAP.parse().unwrap();
        let tables = Vec::from_iter(SEEDS.take(64).map(|seed| script(seed, None).delays.unwrap()));
        assert!((20..44).contains(&tables.iter().filter(|it| **it == map).count()));
        assert!(tables.iter().any(|it| it.sites() == Some(4)));
        let far = Duration::from_millis(50)..=map.longest();
        assert!(tables.iter().all(|it| far.contains(&it.longest())));
    }
}
