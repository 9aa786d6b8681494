//! A run whose only fault is a given plan of attack, on seven sites as far apart as they may be.

use super::{check::Violation, clients, faults::take_over, script::Script, world::World};
use crate::hostile::Plan;
use septet_ledger::Site;
use std::time::Duration;

/// Long enough for a leader to be benched, and for what follows to show.
const LENGTH: Duration = Duration::from_secs(20);

pub fn script(seed: u64) -> Script {
    let drawn = Script::draw(seed, None).plain();
    Script { sites: 7, delegations: 8, lifetime_s: 86_400, skew_ms: 0, ..drawn }
}

/// Attacks a cluster in which all is well, and goes on until the run ends.
pub async fn strike(world: &World, plan: &Plan, benched: &[Site]) -> Result<(), Violation> {
    let delays = world.setup.cluster.genesis.settings.delays;
    for from in world.sites() {
        for to in world.sites() {
            world.network.link(from, to, |link| link.delay = delays.one_way(from, to));
        }
    }
    clients::wait_until_all_is_well(world).await?;
    super::seats::bench(world, benched).await?;
    plan.0.iter().for_each(|role| take_over(world, role.site, role.attacks.clone()));
    world.time.sleep(LENGTH).await;
    clients::wait_until_all_is_well(world).await
}
