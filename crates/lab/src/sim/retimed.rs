//! The operators change the table of delays under load.

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::{self, Blow},
    machine::Crash,
    measure::{self, Trial},
    rough,
    world::World,
};
use crate::{hostile::Plan, zone::dice};
use rand::RngExt;
use septet_ledger::{
    Delays, Site, Status,
    operators::{Action, Mandate},
};
use septet_server::{Denials, Outage};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// The table is raised and lowered again, each time while one site is cut off and misses the order,
/// and another loses power at about that moment.
pub fn beside_faults(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_faults(world))), None, None)
}

async fn tell_faults(world: &World) -> Result<(), Violation> {
    let mut blow = Blow { world, dice: dice(world.seed, b't', 0) };
    for one_way_ms in [blow.dice.random_range(40..100), 25] {
        clients::wait_until_all_is_well(world).await?;
        let [deaf, forgetful] = [1..=3, 4..=7].map(|sites| blow.dice.random_range(sites));
        blow.partition(&[deaf], world.time.now() + 3 * SECOND);
        let crash = async {
            world.time.sleep(blow.dice.random_range(Duration::ZERO..SECOND / 2)).await;
            faults::crash(world, forgetful, Crash::PowerLoss, world.time.now() + SECOND / 10);
        };
        futures::join!(order(world, one_way_ms), crash).0?;
        world.time.sleep(3 * SECOND).await;
        wait_for_table(world, one_way_ms).await?;
    }
    blow.partition(&[5, 6, 7], world.time.now() + 5 * SECOND);
    world.time.sleep(5 * SECOND).await;
    clients::wait_until_all_is_well(world).await
}

/// A table that is far too long is put right, and then three sites are cut off for a while.
pub fn outage_after_a_long_table(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_long_table(world))), None, None)
}

async fn order_and_correct(world: &World, one_way_ms: u64) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    // No promise of latency holds under such a table.
    for (from, to) in world.sites().flat_map(|from| world.sites().map(move |to| (from, to))) {
        world.network.link(from, to, |link| link.slow_until = world.time.now() + 8 * SECOND);
    }
    for one_way_ms in [one_way_ms, 25] {
        order(world, one_way_ms).await?;
        wait_for_table(world, one_way_ms).await?;
    }
    world.time.sleep(8 * SECOND).await;
    Ok(())
}

async fn tell_long_table(world: &World) -> Result<(), Violation> {
    order_and_correct(world, 1_000).await?;
    let mut blow = Blow { world, dice: dice(world.seed, b't', 0) };
    blow.partition(&[5, 6, 7], world.time.now() + 5 * SECOND);
    world.time.sleep(12 * SECOND).await;
    for _ in 0..50 {
        if world.sites().any(|site| status(world, site).is_in_outage) {
            let problem = "the outage lasts although all sites are in reach".into();
            return Err(Violation { promise: Promise::Live, problem });
        }
        world.time.sleep(SECOND / 10).await;
    }
    Ok(())
}

/// A table of `one_way_ms` is put right. Then three sites are restarted, and updates are timed once those
/// have loaded.
pub fn restart_after_a_table_of(one_way_ms: u64) -> Outcome {
    let plot = Plot::Story(|world| Box::pin(tell_restart(world)));
    super::play_at(Some(table(25)), one_way_ms, plot, None, None)
}

async fn tell_restart(world: &World) -> Result<(), Violation> {
    measure::prepare(world).await?;
    order_and_correct(world, world.seed).await?;
    (5..=7)
        .for_each(|site| faults::crash(world, site, Crash::Kill, world.time.now() + SECOND / 10));
    world.time.sleep(SECOND).await;
    let trial = Trial { updates: 5, seconds: 4, ..Trial::default() };
    measure::time_load(world, &trial, &Plan::default()).await
}

/// Four sites are down, and the other three are 300 ms apart where the table says 25.
pub fn slow_survivors(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_slow_survivors(world))), None, None)
}

async fn tell_slow_survivors(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let end = world.time.now() + 60 * SECOND;
    let set_delays = |delay| {
        for (from, to) in [(1, 2), (1, 3), (2, 3)].into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
            world.network.link(from, to, |link| {
                (link.delay, link.is_exact, link.slow_until) = (delay, true, end + SECOND);
            });
        }
    };
    set_delays(3 * SECOND / 10);
    (4..=7).for_each(|site| faults::crash(world, site, Crash::Kill, end));
    world.time.sleep(15 * SECOND).await;
    while world.time.now() < end {
        if let Some(site) = (1..=3).find(|site| !status(world, *site).is_in_outage) {
            let problem = format!("site {site} refuses, although two others are in reach");
            return Err(Violation { promise: Promise::Live, problem });
        }
        world.time.sleep(SECOND / 20).await;
    }
    set_delays(SECOND / 100);
    clients::wait_until_all_is_well(world).await
}

/// Two sites are down, and a third needs 1.2 s for each reply.
pub fn slow_third_site(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_slow_third_site(world))), None, None)
}

async fn tell_slow_third_site(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    // Each site must have an older SOA of its own.
    world.wait_for("a lap of serials", || status(world, 1).serial > Some(10)).await?;
    let end = world.time.now() + 20 * SECOND;
    let set_delays = |delay| {
        for (from, to) in (1..=4).flat_map(|other| [(5, other), (other, 5)]) {
            world.network.link(from, to, |link| {
                (link.delay, link.is_exact, link.slow_until) = (delay, true, end + SECOND);
            });
        }
    };
    (6..=7).for_each(|site| faults::crash(world, site, Crash::Kill, end));
    let view = |site| world.warden(site).replica().expect("it runs").replica.exposed().view();
    let is_changing = || view(1).fences.contains_serial();
    world.wait_for("an update that is not yet sealed", is_changing).await?;
    set_delays(6 * SECOND / 10);
    while world.time.now() < end {
        for site in 1..=4 {
            match &view(site).outage {
                Some(Outage {
                    denials: Denials::WithOlderSoa(soa),
                    is_serial_sure: false,
                    version,
                    ..
                }) if soa.serial != version.serial() => {
                    let problem = format!("site {site} shows an older SOA with two sites absent");
                    return Err(Violation { promise: Promise::Rising, problem });
                }
                _ => {}
            }
        }
        world.time.sleep(SECOND / 20).await;
    }
    set_delays(SECOND / 100);
    clients::wait_until_all_is_well(world).await
}

fn table(one_way_ms: u64) -> Delays {
    Delays::uniform(Duration::from_millis(one_way_ms))
}

pub(super) async fn order(world: &World, one_way_ms: u64) -> Result<(), Violation> {
    let mandate = approved(world, Action::SetDelays(table(one_way_ms).into()));
    rough::order(world, &mandate, world.time.now() + 30 * SECOND).await
}

async fn wait_for_table(world: &World, one_way_ms: u64) -> Result<(), Violation> {
    let has_it = |site| status(world, site).settings.map(|it| it.delays) == Some(table(one_way_ms));
    world.wait_for("the new table", || world.sites().all(has_it)).await
}

pub(super) fn approved(world: &World, action: Action) -> Mandate {
    super::doubt::mandate(world, action, 3_600)
}

pub(super) fn status(world: &World, site: Site) -> Status {
    world.warden(site).answering().map(|it| it.replica.status()).unwrap_or_default()
}
