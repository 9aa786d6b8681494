//! Two sites are down, and two of the other five do not reach each other.

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::crash,
    machine::Crash,
    world::{TICK, World},
};
use septet_ledger::Site;
use std::time::Duration;

/// They hear a quorum.
const MIDDLE: [Site; 3] = [3, 4, 5];
/// For the sites to notice who is silent.
const SETTLING: Duration = Duration::from_secs(4);
const WATCH: Duration = Duration::from_secs(8);

/// The sites that hear five must go on sealing, and so have no names in doubt.
pub fn beside_two_faults(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    let view = |site| world.warden(site).answering().expect("it runs").replica.exposed().view();
    clients::wait_until_all_is_well(world).await?;
    let end = world.time.now() + 2 * SETTLING + WATCH;
    [6, 7].into_iter().for_each(|site| crash(world, site, Crash::Kill, end));
    world.time.sleep(SETTLING).await;
    for (from, to) in [(1, 2), (2, 1)] {
        world.network.link(from, to, |link| link.cut_until = end);
    }
    world.time.sleep(SETTLING).await;
    while world.time.now() + TICK < end {
        let fenced = MIDDLE.map(|site| (site, view(site).fenced));
        world.time.sleep(WATCH / 4).await;
        for (site, height) in fenced {
            if view(site).exposed.as_ref().is_none_or(|it| it.height() <= height) {
                let problem = format!("site {site} has sealed nothing above height {height}");
                return Err(Violation { promise: Promise::Live, problem });
            }
        }
    }
    clients::wait_until_all_is_well(world).await
}
