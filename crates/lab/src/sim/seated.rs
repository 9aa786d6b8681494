//! What the seeds in [`SEEDS`] have beside the usual faults: the attackers take the sites that lead.
//!
//! Other seeds draw their hostile sites at random, and such a site seldom comes to lead.

use super::{
    faults::{self, Blow, Fault},
    planted::Bug,
    rough,
    script::Script,
    world::{TICK, World},
};
use crate::{hostile::Attack, zone::dice};
use futures::future::join_all;
use rand::{RngExt, seq::IndexedRandom};
use septet_ledger::Site;
use std::{collections::BTreeSet, ops::Range, time::Duration};

/// The seeds that draw them.
pub const SEEDS: Range<u64> = 71_000_000_000..72_000_000_000;

/// Those that a leader can use. A seed's draws depend on this list.
const BEHAVIOURS: [Attack; 18] = {
    use Attack::*;
    [
        Censor,
        HastyCensor,
        Replay,
        ForgeUpdates,
        ForgeNotices,
        FalseTime,
        Equivocate,
        Withhold,
        Revoke,
        SlowLeader,
        Uncommitted,
        SlowFence,
        FalseLease,
        Garble,
        Grind,
        Stuff,
        HideRelease,
        Misdate,
    ]
};

/// No other attacker takes up the places of these.
pub(super) fn script(seed: u64, bug: Option<Bug>) -> Script {
    let mut script = Script::draw(seed, bug);
    let attackers = script.faults.iter_mut().filter(|it| **it == Fault::Attacker);
    attackers.for_each(|it| *it = Fault::Recovery);
    script
}

/// Returns when the last fault has passed. Attackers may stay.
pub(super) async fn strike(world: &World) {
    futures::join!(faults::strike(world), take_seats(world));
}

async fn take_seats(world: &World) {
    while !faults::is_founded(world) && world.time.now() < faults::FOUNDING_LIMIT {
        world.time.sleep(TICK).await;
    }
    let draws = &mut dice(world.seed, b'C', 0);
    world.time.sleep(draws.random_range(Duration::ZERO..world.script.length / 2)).await;
    let Some([chair, deputy, next_chair]) = next_leaders(world) else { return };
    let gang = [chair, if draws.random() { deputy } else { next_chair }];
    let attackers = gang.into_iter().take(world.setup.cluster.faults()).map(|site| {
        let count = draws.random_range(1..=3);
        let attacks = BTreeSet::from_iter(BEHAVIOURS.sample(draws, count).copied());
        rough::occupy(Blow { world, dice: dice(draws.random(), b'b', 0) }, site, attacks)
    });
    join_all(Vec::from_iter(attackers)).await;
}

/// The chair, its deputy and the next chair, by the newest version that any site has stored.
fn next_leaders(world: &World) -> Option<[Site; 3]> {
    let stored = |site| world.warden(site).answering()?.replica.stored();
    let newest = world.sites().filter_map(stored).max_by_key(|it| it.height())?;
    let schedule = &newest.state().affairs.schedule;
    let [chair, deputy] = schedule.chair_and_deputy()?;
    let order = (0..).map(|term| schedule.leader(term * schedule.terms().length + 1));
    Some([chair, deputy, order.skip_while(|it| *it != deputy).nth(1)?])
}
