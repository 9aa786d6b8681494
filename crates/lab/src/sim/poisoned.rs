//! A block whose execution panics, by a fault that exists only here.

use super::{Outcome, Plot, Promise, Violation, clients, tap::Tap, world::World};
use septet_ledger::{CannotVote, Site};
use std::{
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// A bug in one stage of one replica, which does nothing until it is planted.
#[derive(Default)]
pub struct Poison {
    /// The highest block that the stage has begun.
    reached: AtomicU64,
    strikes_above: OnceLock<u64>,
}

impl Poison {
    /// The stage begins a block.
    pub(super) fn meet(&self, height: u64, has_updates: bool) {
        self.reached.fetch_max(height, Relaxed);
        let strikes = has_updates && self.strikes_above.get().is_some_and(|it| height > *it);
        assert!(!strikes, "a planted bug");
    }
}

/// So many of seven sites can execute no block with an update, until they are restarted.
pub fn at_sites(count: Site) -> Outcome {
    super::play(
        count.into(),
        Plot::Story(|world| Box::pin(tell(world, |it| &it.fails_on_updates))),
        None,
        None,
    )
}

/// The same, but they fail only as they put the signatures in.
pub fn in_assembly_at_sites(count: Site) -> Outcome {
    let plot = Plot::Story(|world| Box::pin(tell(world, |it| &it.fails_on_signatures)));
    super::play(count.into(), plot, None, None)
}

async fn tell(world: &World, bug: fn(&Tap) -> &Poison) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let struck = Vec::from_iter(1..=world.seed as Site);
    let process = |site: &Site| world.warden(*site).replica().expect("it runs").clone();
    let processes = Vec::from_iter(struck.iter().map(process));
    // The same block must fail at all of them. One that some have passed already may get its seal.
    let bugs = || processes.iter().map(|it| bug(&it.tap));
    let reached = Vec::from_iter(bugs().map(|it| it.reached.load(Relaxed)));
    let highest = *reached.iter().max().expect("a site is struck");
    bugs().for_each(|it| it.strikes_above.set(highest).expect("it is planted once"));
    tracing::info!(?reached, "a bug is planted in the blocks that no struck site has begun");
    struck.iter().for_each(|it| world.warden(*it).incarnation().is_poisoned.set(true));
    // Once three have stopped, the others may never learn that the block is final.
    let have_stopped = || {
        let reasons = processes.iter().map(|it| it.replica.status().cannot_vote);
        reasons.filter(|it| *it == Some(CannotVote::ExecutionFailed)).count() >= struck.len().min(3)
    };
    world.wait_for("the report of the failed block", have_stopped).await?;
    // Too few may be left to seal the block, and then the administrators must restart the others.
    if struck.len() > world.setup.cluster.faults() {
        let are_all = struck.len() == world.sites().count();
        world.time.sleep(Duration::from_secs(5)).await;
        for site in struck {
            if !world.warden(site).incarnation().is_poisoned.take() && are_all {
                let problem = format!("site {site} has not stayed to report the failed block");
                return Err(Violation { promise: Promise::Live, problem });
            }
            if process(&site).replica.exposed().view().outage.is_some() {
                tracing::info!("a site serves beside a block that it cannot execute");
            }
            world.warden(site).kill(true, world.time.now());
        }
    }
    clients::wait_until_all_is_well(world).await
}
