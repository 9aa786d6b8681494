//! Too few cores at every site. Computing takes no simulated time, so the sites take turns instead:
//! each runs for a slice of time, and is then paused until the six others have had theirs.

use super::{
    Outcome, Plot, Violation, clients, measure::take_turns, workload::Question, world::World,
};
use crate::{Rcode, dns::Reply};
use futures::{StreamExt, stream};
use std::time::Duration;

const LENGTH: Duration = Duration::from_secs(8);
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// A site is paused for 120 ms at a time, which is less than a lease.
pub fn briefly(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world, 20))), None, None)
}

/// A site is paused for 600 ms at a time, which is more than a query may wait.
pub fn badly(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world, 100))), None, None)
}

async fn tell(world: &World, slice_ms: u64) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let (slice, end) = (Duration::from_millis(slice_ms), world.time.now() + LENGTH);
    let rounds = stream::repeat(()).then(|()| world.time.sleep(ASK_AGAIN));
    let rounds = rounds.take_while(|()| std::future::ready(world.time.now() < end));
    let asking = rounds.flat_map(|()| stream::iter(world.sites())).for_each_concurrent(
        None,
        |site| async move {
            let Some(process) = world.warden(site).answering() else { return };
            let reply = process.ask(&Question::Untouched.query()).await;
            match reply.and_then(|reply| Reply::parse(&reply).ok()).map(|reply| reply.rcode) {
                Some(Rcode::NOERROR) => tracing::info!("a starved site answers"),
                _ => tracing::info!("a starved site refuses"),
            }
        },
    );
    futures::future::join(take_turns(world, slice, end), asking).await;
    clients::wait_until_all_is_well(world).await
}
