//! A handover beside two silent sites, to a candidate that may have been restarted since its ticket.

use super::{Outcome, Plot, Violation, clients, faults::Blow, world::World};
use crate::zone::dice;
use septet_ledger::{Delays, Site};
use std::time::Duration;

const RECOVERING: Site = 3;
const SILENT: [Site; 2] = [6, 7];

/// The sites are 80 ms apart, and call through gateways. With an odd seed the candidate is restarted.
pub fn hand_over(seed: u64) -> Outcome {
    let delays = Some(Delays::uniform(Duration::from_millis(80)));
    super::play_at(delays, seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    for (from, to) in world.sites().flat_map(|from| world.sites().map(move |to| (from, to))) {
        world.network.link(from, to, |link| link.has_gateway = true);
    }
    clients::wait_until_all_is_well(world).await?;
    let blow = Blow { world, dice: dice(world.seed, b'r', 0) };
    blow.pause(&SILENT, world.time.now() + Duration::from_secs(600));
    world.time.sleep(Duration::from_secs(5)).await;

    world.warden(RECOVERING).recover(false);
    world.wait_for("a ticket", || world.warden(RECOVERING).has_ticket(2)).await?;
    if world.seed % 2 == 1 {
        world.warden(RECOVERING).kill(false, world.time.now());
    }
    world.wait_for("a handover", || world.warden(RECOVERING).incarnation().number > 1).await?;
    world.time.sleep(Duration::from_secs(3)).await;
    Ok(())
}
