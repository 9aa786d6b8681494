//! Two sites are down, and some of the other five do not reach each other.

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::crash,
    machine::Crash,
    measure::each_link,
    retimed::status,
    world::{TICK, World},
};
use septet_ledger::Site;
use std::time::Duration;

const UP: [Site; 5] = [1, 2, 3, 4, 5];
/// The links that are cut, by seed: one, one in one direction, and two of one site.
const CUTS: [&[(Site, Site)]; 3] =
    [&[(1, 2), (2, 1)], &[(1, 2)], &[(1, 2), (2, 1), (1, 3), (3, 1)]];
/// For the sites to notice who is silent.
const SETTLING: Duration = Duration::from_secs(4);
const WATCH: Duration = Duration::from_secs(8);
/// Of every link once the cut is mended, so that a round trip shows the route.
const DELAY: Duration = Duration::from_millis(25);

/// All five must go on sealing and answering, and use the link again once it is mended.
pub fn beside_two_faults(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    let view = |site| world.warden(site).answering().expect("it runs").replica.exposed().view();
    let fail = |problem| Err(Violation { promise: Promise::Live, problem });
    clients::wait_until_all_is_well(world).await?;
    let end = world.time.now() + 2 * SETTLING + WATCH;
    [6, 7].into_iter().for_each(|site| crash(world, site, Crash::Kill, end + WATCH + TICK));
    world.time.sleep(SETTLING).await;
    for (from, to) in CUTS[world.seed as usize % CUTS.len()] {
        world.network.link(*from, *to, |link| link.cut_until = end);
    }
    world.time.sleep(SETTLING).await;
    while world.time.now() + TICK < end {
        let fenced = UP.map(|site| (site, view(site).fenced));
        world.time.sleep(WATCH / 4).await;
        for (site, height) in fenced {
            if view(site).exposed.as_ref().is_none_or(|it| it.height() <= height) {
                return fail(format!("site {site} has sealed nothing above height {height}"));
            } else if view(site).cut_off {
                return fail(format!("site {site} has no lease"));
            }
        }
    }
    each_link(world, |from, to| {
        world.network.link(from, to, |link| (link.delay, link.is_exact) = (DELAY, true));
    });
    world.time.until(end + WATCH).await;
    let round_trip = Duration::from_millis(status(world, 1).round_trips_ms[&2].into());
    if round_trip >= 4 * DELAY {
        return fail(format!("the link is still relayed, and takes {round_trip:?}"));
    }
    clients::wait_until_all_is_well(world).await
}

/// One link fails for 6 s, as many times as the seed says, with 3 s between.
pub fn flapping(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_flapping(world))), None, None)
}

async fn tell_flapping(world: &World) -> Result<(), Violation> {
    let [cut, between, too_long] = [6, 3, 2].map(Duration::from_secs);
    let view = |site| world.warden(site).answering().expect("it runs").replica.exposed().view();
    clients::wait_until_all_is_well(world).await?;
    let back = world.time.now() + 2 * SETTLING + (cut + between) * world.seed as u32;
    [6, 7].into_iter().for_each(|site| crash(world, site, Crash::Kill, back));
    world.time.sleep(SETTLING).await;
    for _ in 0..world.seed {
        let end = world.time.now() + cut;
        for (from, to) in CUTS[0] {
            world.network.link(*from, *to, |link| link.cut_until = end);
        }
        let mut rose = UP.map(|_| (None, world.time.now()));
        let mut longest = Duration::ZERO;
        while world.time.now() < end {
            for (site, (height, at)) in UP.into_iter().zip(&mut rose) {
                let exposed = view(site).exposed.as_ref().map(|it| it.height());
                if exposed != *height {
                    (*height, *at) = (exposed, world.time.now());
                }
                longest = longest.max(world.time.now() - *at);
            }
            world.time.sleep(TICK).await;
        }
        if longest > too_long {
            tracing::info!("a site waits long for a seal");
        }
        world.time.until(end + between).await;
    }
    Ok(())
}
