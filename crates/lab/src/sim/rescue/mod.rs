//! Rescues during which the "lost" sites come back, and other scenes with processes that have no keys.
//!
//! The promise: whatever answers without a lease refuses, within 2 s, each answer that a site in reach
//! proves stale, and goes on with the others.

mod steps;

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::crash,
    machine::Crash,
    workload::{Count, Question},
    world::{TICK, World},
};
use anyhow::{Result, anyhow, ensure};
use septet_ledger::{Phase, Site};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use steps::{FOR_GOOD, Keyless, Server};

const LIMIT: Duration = Duration::from_secs(2);
/// For an outage to be known, or a process to have started.
const SETTLING: Duration = Duration::from_millis(3_500);
const SURVIVORS: [Site; 3] = [1, 2, 3];
const LOST: [Site; 4] = [4, 5, 6, 7];

macro_rules! scenes {
    ($($(#[$doc:meta])* $name:ident: |$world:ident| $story:expr;)*) => {$(
        $(#[$doc])*
        pub fn $name(seed: u64) -> Outcome {
            let plot = Plot::Story(|$world| Box::pin(async {
                clients::wait_until_all_is_well($world).await?;
                let broken = |error| Violation { promise: Promise::Saved, problem: format!("{error:#}") };
                $story.await.map_err(broken)
            }));
            super::play(seed, plot, None, None)
        }
    )*};
}

scenes! {
    /// Four sites come back when one survivor has withdrawn.
    return_after_one_withdrawal: |world| cluster_goes_on(world, &[1], &LOST);
    /// Three come back when two have.
    return_after_two_withdrawals: |world| cluster_goes_on(world, &[1, 2], &LOST[1..]);
    /// Four come back when three have withdrawn, and stay through a renewal and a founding.
    return_before_a_founding: |world| founding(world, Told::Throughout);
    /// They come back when the successor serves, and reach only a survivor that has heard of it.
    return_to_a_relay: |world| founding(world, Told::ByRelay);
    /// The survivors have been ended by then, and new sites have their addresses.
    return_to_new_sites: |world| founding(world, Told::ByNewSites);
    /// The same, but all new sites have other addresses.
    return_to_nobody_they_know: |world| founding(world, Told::ByCalls);
    /// One is in reach of the new sites from when those start, and the others hear it from that one.
    in_reach_of_a_founding: |world| founding(world, Told::ByFirstCalls);
    /// They stay cut off.
    never_return: |world| founding(world, Told::Never);
    /// Two survivors lack updates that the third has. For a while the first reaches only the second.
    survivors_that_are_behind: |world| behind(world, false);
    /// The third shows its seal, and withholds the version.
    survivor_withholds_its_version: |world| behind(world, true);
    /// A process with no version stands in while the cluster goes on, and then in an outage.
    stand_in: |world| standing_in(world);
}

async fn cluster_goes_on(world: &World, leaving: &[Site], lost: &[Site]) -> Result<()> {
    let back_at = world.time.now() + 2 * SETTLING + LIMIT;
    lost.iter().for_each(|site| crash(world, *site, Crash::PowerLoss, back_at));
    world.time.sleep(SETTLING).await;
    let left =
        leaving.iter().map(|it| Keyless::withdraw(world, *it)).collect::<Result<Vec<_>>>()?;
    let servers = Vec::from_iter(left.iter().map(Keyless::server));
    expect(world, SETTLING, &servers, Duty::Serves).await?;
    let count = world.progress.sent[0].get() + 1;
    until(world, "an update", || world.progress.saved[0].get() >= count).await?;
    expect(world, LIMIT, &servers, Duty::DoesNotLack(count)).await?;
    // Now no site says any more that it has a lease.
    lost.iter().for_each(|site| crash(world, *site, Crash::PowerLoss, FOR_GOOD));
    expect(world, SETTLING, &servers, Duty::DoesNotLack(count)).await
}

/// How the sites that were given up can learn of the successor.
#[derive(Clone, Copy, PartialEq)]
enum Told {
    Throughout,
    ByRelay,
    ByNewSites,
    ByCalls,
    ByFirstCalls,
    Never,
}

/// The lost sites were only cut off. Three pledge to each other, and the fourth stands in.
async fn founding(world: &World, told: Told) -> Result<()> {
    end_updates(world).await?;
    cut(world, &SURVIVORS, &LOST, FOR_GOOD);
    let stand_in = Keyless::stand_in(world, 7, Some(steps::stored(world, 7)?))?;
    let replica = |site| Server::replica(world, site);
    let leftovers = [replica(4)?, replica(5)?, replica(6)?, stand_in.server()];
    let withdraw = |site| Keyless::withdraw(world, site);
    let mut survivors = vec![withdraw(1)?, withdraw(2)?, withdraw(3)?];
    let (servers, base) =
        (Vec::from_iter(survivors.iter().map(Keyless::server)), survivors[0].newest()?);
    if told == Told::Throughout {
        cut(world, &SURVIVORS, &LOST, Duration::ZERO);
    }
    expect(world, SETTLING, &servers, Duty::Serves).await?;
    let renewal = steps::renew(world, &base)?;
    survivors.iter().for_each(|survivor| survivor.hold(renewal.clone(), true));
    expect(world, LIMIT, &servers, Duty::ShowsSerial).await?;
    expect(world, Duration::ZERO, &leftovers, Duty::ShowsSerial).await?;

    let mut addresses = [11, 12, 13, 14, 15, 16, 17];
    if matches!(told, Told::ByNewSites | Told::ByCalls | Told::ByFirstCalls) {
        survivors.clear();
    }
    if told == Told::ByNewSites {
        addresses[..3].copy_from_slice(&SURVIVORS);
    }
    let (heir, new_sites) = steps::found(world, &base, addresses).await?;
    // Only site 1 knows where they are.
    survivors
        .iter()
        .take(1)
        .for_each(|dealer| dealer.standby.follower.transfers.also_ask(heir.genesis.sites.clone()));
    if told == Told::ByFirstCalls {
        cut(world, &addresses, &LOST[1..], FOR_GOOD);
        steps::call_predecessors(world, &base, &heir, &new_sites);
    }
    let serves = || new_sites.iter().any(|it| it.replica.status().state == Phase::Serving);
    until(world, "the successor", serves).await?;
    match told {
        // No old serial may follow the first new one.
        Told::ByFirstCalls => {
            expect(world, Duration::ZERO, &leftovers, Duty::Refuses).await?;
        }
        Told::Throughout | Told::Never => {}
        Told::ByCalls => steps::call_predecessors(world, &base, &heir, &new_sites),
        Told::ByRelay => cut(world, &[3], &[4], Duration::ZERO),
        Told::ByNewSites => cut(world, &SURVIVORS, &LOST, Duration::ZERO),
    }
    let all = Vec::from_iter(survivors.iter().map(Keyless::server).chain(leftovers));
    expect(world, LIMIT, &all, Duty::Refuses).await
}

async fn behind(world: &World, is_withheld: bool) -> Result<()> {
    cut(world, &[1, 2], &[3, 4, 5, 6, 7], FOR_GOOD);
    let count = world.progress.sent[0].get() + 1;
    until(world, "an update", || world.progress.saved[0].get() >= count).await?;
    end_updates(world).await?;
    LOST.iter().for_each(|site| crash(world, *site, Crash::PowerLoss, FOR_GOOD));
    let withdraw = |site| Keyless::withdraw(world, site);
    let [first, second, third] = [withdraw(1)?, withdraw(2)?, withdraw(3)?];
    let servers = [first.server(), second.server()];
    expect(world, SETTLING, &servers, Duty::Refuses).await?;
    ensure!(first.newest()?.height() < third.newest()?.height(), "the scene proves nothing");

    third.tap.withholds_versions.store(is_withheld, Relaxed);
    cut(world, &[2], &[3], Duration::ZERO);
    expect(world, Duration::ZERO, &servers, Duty::DoesNotLack(count)).await?;
    let duty = if is_withheld { Duty::Refuses } else { Duty::Serves };
    expect(world, LIMIT / 2, &servers[1..], duty).await?;
    cut(world, &[1], &[3], Duration::ZERO);
    expect(world, LIMIT, &servers, duty).await?;
    expect(world, Duration::ZERO, &servers, Duty::DoesNotLack(count)).await?;
    expect(world, Duration::ZERO, &[third.server()], Duty::Serves).await?;
    ensure!(
        (first.newest()?.height() < third.newest()?.height()) == is_withheld,
        "the scene proves nothing"
    );
    third.hold(steps::renew(world, &*third.newest()?)?, true);
    expect(world, LIMIT, &servers, Duty::Refuses).await
}

async fn standing_in(world: &World) -> Result<()> {
    let stand_in = Keyless::stand_in(world, 1, None)?;
    let server = [stand_in.server()];
    expect(world, SETTLING, &server, Duty::Refuses).await?;
    let count = world.progress.saved[0].get();
    LOST[1..].iter().for_each(|site| crash(world, *site, Crash::PowerLoss, FOR_GOOD));
    expect(world, SETTLING, &server, Duty::Serves).await?;
    expect(world, Duration::ZERO, &server, Duty::DoesNotLack(count)).await
}

#[derive(Clone, Copy, Debug)]
enum Duty {
    /// Some name that no update has changed. Others may have a changed NSEC3 record.
    Serves,
    ShowsSerial,
    /// So many updates of the first writer.
    DoesNotLack(Count),
    Refuses,
}

impl Duty {
    fn is_kept(self, world: &World, server: &Server) -> bool {
        let answer = |question| server.answer(world, question);
        match self {
            Self::Serves => (0..8).any(|number| answer(Question::Ds(number)).is_some()),
            Self::ShowsSerial => answer(Question::Serial).is_some(),
            Self::DoesNotLack(count) => {
                [Question::Count(0), Question::Name(0, count)].into_iter().all(|question| {
                    answer(question)
                        .is_none_or(|it| question.counts(&it).is_ok_and(|it| *it.end() >= count))
                })
            }
            Self::Refuses => {
                [Question::Serial, Question::Untouched, Question::Absent, Question::Count(0)]
                    .into_iter()
                    .all(|question| answer(question).is_none())
            }
        }
    }
}

/// After `grace`, all `servers` must keep `duty` for a second.
async fn expect(world: &World, grace: Duration, servers: &[Server], duty: Duty) -> Result<()> {
    world.time.sleep(grace).await;
    for _ in 0..20 {
        for server in servers {
            ensure!(
                duty.is_kept(world, server),
                "site {} fails at {duty:?} after {grace:?}",
                server.0
            );
        }
        world.time.sleep(5 * TICK).await;
    }
    Ok(())
}

/// Returns when the last ones are stored.
async fn end_updates(world: &World) -> Result<()> {
    world.stop.is_near.set(true);
    until(world, "a pause in the updates", || world.progress.sent == world.progress.saved).await?;
    world.time.sleep(LIMIT / 2).await;
    Ok(())
}

async fn until(world: &World, what: &str, has_come: impl Fn() -> bool) -> Result<()> {
    world.wait_for(what, has_come).await.map_err(|late| anyhow!("{}", late.problem))
}

fn cut(world: &World, some: &[Site], others: &[Site], until: Duration) {
    for (one, other) in some.iter().flat_map(|one| others.iter().map(move |other| (*one, *other))) {
        world.network.link(one, other, |link| link.cut_until = until);
        world.network.link(other, one, |link| link.cut_until = until);
    }
}
