//! A version that a replica keeps costs the memory of all that has changed since.

use super::{
    Outcome, Plot, Violation, clients,
    faults::Blow,
    world::{TICK, World},
};
use crate::zone::dice;
use std::{sync::Arc, time::Duration};

/// Three sites are cut off for a while. The versions that were served meanwhile must be freed.
pub fn after_an_outage(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let mut blow = Blow { world, dice: dice(world.seed, b'l', 0) };
    let end = world.time.now() + Duration::from_secs(5);
    blow.partition(&[5, 6, 7], end);
    let served = |site| {
        let view = world.warden(site).answering()?.replica.exposed().view();
        Some(Arc::downgrade(&view.outage.as_ref()?.version))
    };
    world.wait_for("an outage", || served(1).is_some()).await?;
    let mut versions = Vec::new();
    while world.time.now() < end + Duration::from_secs(5) {
        versions.extend(world.sites().filter_map(served));
        world.time.sleep(TICK).await;
    }
    clients::wait_until_all_is_well(world).await?;
    let are_freed = || versions.iter().all(|version| version.strong_count() == 0);
    world.wait_for("the end of the outage's versions", are_freed).await
}
