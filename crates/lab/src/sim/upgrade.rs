//! An upgrade under load, in groups of sites, to a release that exists only here.
//!
//! That release speaks the next protocol, and is otherwise this one. All sites have the default settings,
//! a witness and a mirror.

use super::{
    Outcome, Plot, Promise, Trial, Violation, clients, faults,
    machine::Crash,
    measure,
    retimed::status,
    workload::Question,
    world::{TICK, World},
};
use crate::{clock::Clock, dns::Reply, hostile::Plan, zone::dice};
use commonware_macros::select;
use domain::base::iana::Rcode;
use futures::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use septet_ledger::{Cluster, Protocol, Site};
use std::{cell::Cell, ops::Range, time::Duration};

/// The longest time in which no site may answer, if the steps in `docs/upgrading.md` are followed.
const DARKNESS_LIMIT: Duration = Duration::from_secs(4);
/// From a warden's end to the start of the next.
const RESTART: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(500);
/// A group runs so long before the next is restarted, so that its sites find the others absent.
const STEP: Duration = Duration::from_secs(4);

/// How the administrators go about it.
#[derive(Clone, Copy, Debug)]
pub struct Steps {
    /// How many sites each step restarts.
    pub groups: &'static [Site],
    /// Whether some site must answer throughout, but for a short pause.
    pub keeps_answering: bool,
}

impl Steps {
    /// Those of `docs/upgrading.md`.
    pub const DOCUMENTED: Self = Self { groups: &[4, 3], keeps_answering: true };
}

/// Takes the `steps` under a load of 40 updates a second.
pub fn in_groups(seed: u64, steps: Steps) -> Outcome {
    let seconds = 3 + steps.groups.len() as u32 * STEP.as_secs() as u32;
    let trial = Trial { updates: 40, seconds, denials: true, ..Trial::default() };
    let plot = Plot::Mirrored(Plot::Upgrade(trial, steps).into(), None);
    super::play(seed, Plot::Clocked(plot.into(), Clock::Peers), None, None)
}

/// `cluster` as the next release knows it.
pub(super) fn next_release(cluster: &Cluster) -> Cluster {
    let mut next = Cluster::new(cluster.genesis.clone()).expect("it has been checked");
    next.protocol = Protocol(cluster.protocol.0 + 1);
    next
}

pub(super) async fn tell(world: &World, trial: &Trial, steps: Steps) -> Result<(), Violation> {
    measure::prepare(world).await?;
    let (plan, darkest) = (Plan::default(), Cell::default());
    let upgrading = futures::future::try_join(
        measure::time_load(world, trial, &plan),
        upgrade(world, steps.groups),
    );
    select! {
        ended = upgrading => drop(ended?),
        ended = time_darkness(world, &darkest) => ended?,
    }
    let darkest = darkest.get();
    tracing::info!(?darkest, "the longest time without an answer");
    let problem = format!("no site has answered for {darkest:?}");
    expect(!steps.keeps_answering || darkest <= DARKNESS_LIMIT, &problem)?;
    clients::wait_until_all_is_well(world).await?;
    expect_no_blame(world)?;
    world.checkers.borrow_mut().live.deferred_lateness()
}

async fn upgrade(world: &World, groups: &[Site]) -> Result<(), Violation> {
    let dice = &mut dice(world.seed, b'u', 0);
    let mut old = Vec::from_iter(world.sites());
    rand::seq::SliceRandom::shuffle(&mut old[..], dice);
    world.time.sleep(dice.random_range(Duration::from_secs(1)..Duration::from_secs(2))).await;
    for &count in groups {
        for site in old.split_off(old.len() - usize::from(count)) {
            faults::crash(world, site, Crash::Kill, world.time.now() + dice.random_range(RESTART));
            world.setup.upgraded.borrow_mut().insert(site);
            super::mirrors::restart(world, site);
        }
        world.time.sleep(STEP).await;
        expect_no_blame(world)?;
        let new = Vec::from_iter(world.sites().filter(|site| !old.contains(site)));
        for group in [&old, &new] {
            let has_quorum = group.len() >= world.setup.cluster.quorum();
            let has_leases = group.iter().any(|site| status(world, *site).has_lease);
            expect(has_leases == has_quorum, &format!("leases at {group:?}: {has_leases}"))?;
        }
    }
    Ok(())
}

/// Keeps asking all sites for a name that no update changes. Ends only when a promise is broken.
async fn time_darkness(world: &World, darkest: &Cell<Duration>) -> Result<(), Violation> {
    let answered_at = &Cell::new(world.time.now());
    let ask = |site| async move {
        let reply = clients::reply_of(world, site, Question::Untouched).await?;
        darkest.set(darkest.get().max(world.time.now() - answered_at.get()));
        let reply = reply.and_then(|it| Reply::parse(&it).ok());
        if reply.is_some_and(|it| it.rcode == Rcode::NOERROR) {
            answered_at.set(world.time.now());
        }
        Ok(())
    };
    let rounds = stream::repeat(()).then(|()| world.time.sleep(5 * TICK));
    rounds
        .flat_map(|()| stream::iter(world.sites()))
        .map(Ok)
        .try_for_each_concurrent(None, ask)
        .await
}

fn expect_no_blame(world: &World) -> Result<(), Violation> {
    let mut reports = world.sites().map(|site| status(world, site));
    expect(reports.all(|it| it.lies.is_empty() && it.suspicions.is_empty()), "a site is blamed")
}

fn expect(holds: bool, problem: &str) -> Result<(), Violation> {
    holds.then_some(()).ok_or_else(|| Violation { promise: Promise::Live, problem: problem.into() })
}
