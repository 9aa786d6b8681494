//! An upgrade under load, one site at a time, to a release that exists only here.
//!
//! That release knows one more level and speaks one more protocol. It executes as this one does.

use super::{
    Outcome, Plot, Promise, Trial, Violation, clients, measure,
    retimed::{approved, status},
    rough,
    world::World,
};
use crate::hostile::Plan;
use septet_ledger::{Cluster, Level, ProblemKind, Site, operators::Action};
use std::time::Duration;

const NEXT: Level = Level(Level::NEWEST.0 + 1);
const LAST: Site = 7;

/// When the order to raise the level comes.
#[derive(Clone, Copy, Debug)]
pub enum Raise {
    /// All sites know the level.
    InTime,
    /// The last site does not. It stops, and is then upgraded too.
    WithoutOne,
    /// Too few sites know it for a quorum, so nothing must come of it.
    TooEarly,
}

/// The load of `trial` must outlast the upgrade.
pub fn site_by_site(seed: u64, raise: Raise, trial: Trial) -> Outcome {
    super::play(seed, Plot::Upgrade(trial, raise), None, None)
}

/// `cluster` as the next release knows it.
pub(super) fn next_release(cluster: &Cluster) -> Cluster {
    let mut next = Cluster::new(cluster.genesis.clone()).expect("it has been checked");
    next.max_level = NEXT;
    next.protocols.newest += 1;
    next
}

pub(super) async fn tell(world: &World, trial: &Trial, raise: Raise) -> Result<(), Violation> {
    measure::prepare(world).await?;
    let (end, plan) =
        (world.time.now() + Duration::from_secs(trial.seconds.into()), Plan::default());
    let upgrading = async {
        upgrade(world, raise, end).await?;
        expect(world.time.now() < end, "the upgrade has outlasted the load")
    };
    futures::try_join!(measure::time_load(world, trial, &plan), upgrading)?;
    clients::wait_until_all_is_well(world).await?;
    let level = if let Raise::TooEarly = raise { Level::NEWEST } else { NEXT };
    expect(world.sites().all(|it| status(world, it).level == level), "a site has the wrong level")?;
    expect_no_blame(world)?;
    world.checkers.borrow_mut().live.deferred_lateness()
}

async fn upgrade(world: &World, raise: Raise, deadline: Duration) -> Result<(), Violation> {
    let upgraded = match raise {
        Raise::InTime => LAST,
        Raise::WithoutOne => LAST - 1,
        Raise::TooEarly => 2,
    };
    for site in 1..=upgraded {
        upgrade_site(world, site).await?;
    }
    let order = approved(world, Action::RaiseLevel { level: NEXT, without: Vec::new() });
    if let Raise::TooEarly = raise {
        let takes = |site: &Site| {
            world.warden(*site).answering().is_some_and(|it| it.replica.order(&order).is_ok())
        };
        return expect(
            world.sites().filter(takes).eq(1..=upgraded),
            "the wrong sites take the order",
        );
    }
    rough::order(world, &order, deadline).await?;
    if let Raise::WithoutOne = raise {
        world.checkers.borrow_mut().live.disturb(&[LAST]);
        let has_stopped =
            || status(world, LAST).problems.iter().any(|it| it.kind == ProblemKind::UnknownLevel);
        world.wait_for("the stop at an unknown level", has_stopped).await?;
        world.time.sleep(Duration::from_secs(3)).await;
        expect(status(world, LAST).level == Level::NEWEST, "it has gone on to an unknown level")?;
        upgrade_site(world, LAST).await?;
    }
    Ok(())
}

/// A new pin and a recovery.
async fn upgrade_site(world: &World, site: Site) -> Result<(), Violation> {
    expect_no_blame(world)?;
    world.setup.upgraded.borrow_mut().insert(site);
    world.warden(site).recover(false);
    let is_done = || status(world, site).max_level == NEXT && world.warden(site).is_settled();
    world.wait_for("the next release", is_done).await
}

fn expect_no_blame(world: &World) -> Result<(), Violation> {
    let mut reports = world.sites().map(|site| status(world, site));
    expect(reports.all(|it| it.lies.is_empty() && it.suspicions.is_empty()), "a site is blamed")
}

fn expect(holds: bool, problem: &str) -> Result<(), Violation> {
    holds.then_some(()).ok_or_else(|| Violation { promise: Promise::Live, problem: problem.into() })
}
