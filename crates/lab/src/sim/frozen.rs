//! A hypervisor stops a machine together with its clocks, while the others go on saving updates.

use super::{Bug, Outcome, Plot, Promise, Violation, clients, faults::Blow, world::World};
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

/// Sites with outside clocks are frozen: first one that asks a timekeeper, then one that reads its host's
/// clock. They have a lease, or serve in an outage. The last time, those clocks are down.
pub fn with_outside_clocks(seed: u64, in_outage: bool, bug: Option<Bug>) -> Outcome {
    let story = match in_outage {
        true => Plot::Story(|world| Box::pin(tell_of_clocks(world, 4 * SECOND))),
        false => Plot::Story(|world| Box::pin(tell_of_clocks(world, Duration::ZERO))),
    };
    super::play(seed, Plot::Clocked(story.into(), Clock::Timekeeper), bug, None)
}

/// Site 1 is frozen too briefly for a stale answer, and must learn from its peers that it missed that. Then
/// it is frozen for long. Under [`Clock::Timekeeper`] its outside clock stops with it.
pub fn after_a_missed_pause(seed: u64, clock: Clock) -> Outcome {
    let story = Plot::Story(|world| Box::pin(tell_of_a_missed_pause(world)));
    super::play(seed, Plot::Clocked(story.into(), clock), Some(Bug::FrozenClock), None)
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
    for _ in 0..3 {
        freeze(world, 1, outage).await?;
    }
    clients::wait_until_all_is_well(world).await
}

async fn tell_of_clocks(world: &World, outage: Duration) -> Result<(), Violation> {
    for site in [1, 2] {
        freeze(world, site, outage).await?;
    }
    for site in [1, 2] {
        world.warden(site).machine.condition.lock().clock_down_until =
            world.time.now() + 20 * SECOND;
    }
    freeze(world, 1, outage).await?;
    clients::wait_until_all_is_well(world).await?;
    expect_distrust(world, &[])
}

async fn tell_of_a_missed_pause(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    stop_clocks(world, 1, SECOND * 15 / 100);
    world.time.sleep(SECOND).await;
    expect_distrust(world, &[1])?;
    freeze(world, 1, Duration::ZERO).await?;
    clients::wait_until_all_is_well(world).await
}

fn expect_distrust(world: &World, expected: &[Site]) -> Result<(), Violation> {
    let distrusts = |site: &Site| {
        world.warden(*site).replica().is_some_and(|it| it.replica.exposed().has_missed_a_pause())
    };
    let found = Vec::from_iter(world.sites().filter(distrusts));
    let problem = format!("sites {found:?} have given up their clocks, and not {expected:?}");
    if found == expected { Ok(()) } else { Err(Violation { promise: Promise::Live, problem }) }
}

async fn freeze(world: &World, site: Site, outage: Duration) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    cut_off(world, &[1, 2, 3], world.time.now() + outage);
    world.time.sleep(outage).await;
    let end = stop_clocks(world, site, 6 * SECOND);
    // What its peers have sent meanwhile comes again only after the first queries.
    cut_off(world, &[site], end + SECOND);
    world.time.until(end + SECOND).await;
    Ok(())
}

/// Gives the end of that pause.
fn stop_clocks(world: &World, site: Site, length: Duration) -> Duration {
    let pause = world.time.now()..world.time.now() + length;
    world.warden(site).machine.condition.lock().frozen.push(pause.clone());
    Blow { world, dice: dice(world.seed, b'z', 0) }.pause(&[site], pause.end);
    pause.end
}

fn cut_off(world: &World, sites: &[Site], end: Duration) {
    for other in world.sites().filter(|site| !sites.contains(site)) {
        for (from, to) in sites.iter().flat_map(|it| [(*it, other), (other, *it)]) {
            world.network.link(from, to, |link| link.cut_until = end);
        }
    }
}
