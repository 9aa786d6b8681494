//! A cluster that is founded at an old level, and must raise itself before it takes an update.

use super::{Outcome, Plot, Promise, Violation, clients, retimed::status, world::World};
use septet_ledger::Level;
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

const HOSTILE_FOR: Duration = Duration::from_secs(10);

/// With the faults of `seed`.
pub fn under_faults(seed: u64, level: Level) -> Outcome {
    super::play(seed, Plot::Old(level, Plot::Random.into()), None, None)
}

/// For a while every leader leaves the raise out of its blocks, and keeps the updates in. All vote honestly.
pub fn against_hostile_leaders(seed: u64, level: Level) -> Outcome {
    let story = Plot::Story(|world| Box::pin(tell(world)));
    super::play(seed, Plot::Old(level, story.into()), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    let all_run = || world.sites().all(|site| world.warden(site).replica().is_some());
    world.wait_for("the start", all_run).await?;
    let drop_raises = |is_on, slow_until| {
        for site in world.sites() {
            world.warden(site).processes().for_each(|it| it.tap.drops_raise.store(is_on, Relaxed));
            // So the checker expects no update to be saved.
            world
                .sites()
                .for_each(|to| world.network.link(site, to, |it| it.slow_until = slow_until));
        }
    };
    drop_raises(true, world.time.now() + 10 * HOSTILE_FOR);
    let has_sent = || world.progress.sent.iter().any(|it| it.get() > 0);
    let have_leases = || world.sites().all(|site| status(world, site).has_lease);
    world.wait_for("the first update", || has_sent() && have_leases()).await?;
    world.time.sleep(HOSTILE_FOR).await;
    let are_at = |level| world.sites().all(|site| status(world, site).level == level);
    let is_saved = world.progress.saved.iter().any(|it| it.get() > 0);
    expect(!is_saved, "an update was executed by old rules")?;
    expect(are_at(world.setup.cluster.genesis.first_level()), "no raise was left out")?;

    drop_raises(false, world.time.now() + HOSTILE_FOR);
    clients::wait_until_all_is_well(world).await?;
    expect(are_at(Level::NEWEST), "the level has not risen")
}

fn expect(holds: bool, problem: &str) -> Result<(), Violation> {
    holds.then_some(()).ok_or_else(|| Violation { promise: Promise::Live, problem: problem.into() })
}
