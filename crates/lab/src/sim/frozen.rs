//! A hypervisor stops a machine together with its clocks, while the others go on saving updates.

use super::{Outcome, Plot, Violation, clients, faults::Blow, world::World};
use crate::{clock::Clock, hostile::Plan, zone::dice};
use septet_ledger::Site;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// Site 1 is frozen while it has a lease. `is_foreseen` says whether the sites allow for that.
pub fn with_a_lease(seed: u64, is_foreseen: bool) -> Outcome {
    play(seed, Plot::Story(|world| Box::pin(tell(world, Duration::ZERO))), is_foreseen)
}

/// The same while it serves in an outage, which ends meanwhile.
pub fn with_pledges(seed: u64, is_foreseen: bool) -> Outcome {
    play(seed, Plot::Story(|world| Box::pin(tell(world, 4 * SECOND))), is_foreseen)
}

/// The hostile sites of `plan`, beside sites that allow for a freeze.
pub fn under_siege(seed: u64, plan: Plan) -> Outcome {
    play(seed, Plot::Siege(plan, Vec::new()), true)
}

fn play(seed: u64, plot: Plot, is_foreseen: bool) -> Outcome {
    let clock = if is_foreseen { Clock::Peers } else { Clock::Shared };
    super::play(seed, Plot::Clocked(plot.into(), clock), None, None)
}

async fn tell(world: &World, outage: Duration) -> Result<(), Violation> {
    let blow = Blow { world, dice: dice(world.seed, b'z', 0) };
    for _ in 0..3 {
        clients::wait_until_all_is_well(world).await?;
        cut_off(world, &[1, 2, 3], world.time.now() + outage);
        world.time.sleep(outage).await;
        let pause = world.time.now()..world.time.now() + 6 * SECOND;
        world.warden(1).machine.condition.lock().frozen.push(pause.clone());
        blow.pause(&[1], pause.end);
        // What its peers have sent meanwhile comes again only after the first queries.
        cut_off(world, &[1], pause.end + SECOND);
        world.time.until(pause.end + SECOND).await;
    }
    clients::wait_until_all_is_well(world).await
}

fn cut_off(world: &World, sites: &[Site], end: Duration) {
    for other in world.sites().filter(|site| !sites.contains(site)) {
        for (from, to) in sites.iter().flat_map(|it| [(*it, other), (other, *it)]) {
            world.network.link(from, to, |link| link.cut_until = end);
        }
    }
}
