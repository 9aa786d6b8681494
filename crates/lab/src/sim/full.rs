//! Sites whose zone has filled their memory vote for no updates. The log must go on without any.

use super::{Outcome, Plot, Promise, Violation, clients, heavy, world::World};
use septet_ledger::Site;
use std::time::Duration;

const FULL: [Site; 2] = [1, 2];
const LOST: Site = 7;
const FOR_GOOD: Duration = Duration::from_secs(86_400);
const SENDING: Duration = Duration::from_millis(250);
const LONGEST_STOP: Duration = Duration::from_secs(10);

/// Two sites are full, and neither leads. Then the chair is cut off.
pub fn beside_a_lost_site(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world, None, LONGEST_STOP))), None, None)
}

/// The same, and from that cut on a block with updates takes longer to send than its deadline allows.
pub fn on_thin_links(seed: u64) -> Outcome {
    super::play(
        seed,
        Plot::Story(|world| Box::pin(tell(world, Some(SENDING), LONGEST_STOP))),
        None,
        None,
    )
}

/// The same with blocks that take over half of the longest timeout. The log may stop for two minutes.
pub fn on_very_thin_links(seed: u64) -> Outcome {
    const SENDING: Duration = Duration::from_secs(8);
    const LONGEST_STOP: Duration = Duration::from_secs(120);
    let plot = Plot::Story(|world| Box::pin(tell(world, Some(SENDING), LONGEST_STOP)));
    super::play(seed, plot, None, None)
}

async fn tell(
    world: &World,
    sending: Option<Duration>,
    longest_stop: Duration,
) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    // So the checker expects no update to be saved.
    for (from, to) in FULL.into_iter().flat_map(|a| world.sites().map(move |b| (a, b))) {
        world.network.link(from, to, |link| link.slow_until = FOR_GOOD);
    }
    let replica = |site| world.warden(site).replica().expect("it runs").replica.clone();
    FULL.into_iter().for_each(|site| replica(site).limit_state(1));
    let stored = || replica(3).stored().expect("all was well");
    world.time.sleep(Duration::from_secs(2)).await;
    for (from, to) in world.sites().flat_map(|other| [(LOST, other), (other, LOST)]) {
        world.network.link(from, to, |link| link.cut_until = FOR_GOOD);
    }
    if let Some(sending) = sending {
        heavy::thin_links(world, sending, FOR_GOOD);
    }
    for _ in 0..3 {
        let height = stored().state().height();
        world.time.sleep(longest_stop).await;
        if stored().state().height() == height {
            let problem = format!("the log has stopped at height {height}");
            return Err(Violation { promise: Promise::Live, problem });
        }
    }
    Ok(())
}
