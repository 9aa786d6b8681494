//! The start and the end of an outage, as a client of the survivors sees them.

use super::{Outcome, Plot, Violation, clients, faults::Blow, workload::ORIGIN, world::World};
use crate::{
    Rcode, Rtype,
    dns::{self, Reply},
    zone::dice,
};
use futures::{StreamExt, stream};
use septet_ledger::Site;
use std::time::Duration;

const VICTIMS: [Site; 3] = [5, 6, 7];
const LENGTH: Duration = Duration::from_secs(5);
const AFTERMATH: Duration = Duration::from_secs(4);
const ASK_AGAIN: Duration = Duration::from_millis(20);

/// The seed also chooses whether three sites are killed, paused or cut off.
pub fn outage(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let (mut blow, end) =
        (Blow { world, dice: dice(world.seed, b'e', 0) }, world.time.now() + LENGTH);
    match world.seed % 3 {
        0 => VICTIMS.into_iter().for_each(|site| blow.kill(site, end)),
        1 => blow.pause(&VICTIMS, end),
        _ => blow.partition(&VICTIMS, end),
    }
    let survivors = Vec::from_iter(world.sites().filter(|site| !VICTIMS.contains(site)));
    keep_asking(world, &survivors, end - LENGTH / 2, end + AFTERMATH).await;
    clients::wait_until_all_is_well(world).await
}

/// Four sites are paused, and two of them wake before the other two.
pub fn partial_return(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(return_in_part(world, false))), None, None)
}

/// The same, but one of the three survivors was restarted 5 s before they wake.
pub fn partial_return_after_a_restart(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(return_in_part(world, true))), None, None)
}

async fn return_in_part(world: &World, restarts: bool) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let (blow, first_back) =
        (Blow { world, dice: dice(world.seed, b'e', 0) }, world.time.now() + 2 * LENGTH);
    blow.pause(&[4, 5], first_back);
    blow.pause(&[6, 7], first_back + AFTERMATH);
    world.time.sleep(LENGTH).await;
    if restarts {
        world.warden(3).kill(true, world.time.now());
    }
    keep_asking(world, &[1, 2], first_back - LENGTH / 5, first_back + AFTERMATH / 2).await;
    clients::wait_until_all_is_well(world).await
}

/// Refusals of queries that are sent from `later` on are counted apart.
async fn keep_asking(world: &World, survivors: &[Site], later: Duration, until: Duration) {
    let rounds = stream::repeat(()).then(|()| world.time.sleep(ASK_AGAIN));
    let rounds = rounds.take_while(|()| std::future::ready(world.time.now() < until));
    // No update puts this in doubt.
    let query = &mut Vec::new();
    dns::push_query(query, 0, ORIGIN, Rtype::DNSKEY, true);
    let query = &*query;
    let ask = |site| async move {
        let (Some(process), sent_at) = (world.warden(site).answering(), world.time.now()) else {
            return;
        };
        let reply = process.ask(query).await;
        let rcode = reply.and_then(|reply| Reply::parse(&reply).ok()).map(|reply| reply.rcode);
        match rcode {
            Some(Rcode::NOERROR) => {}
            _ if sent_at < later => tracing::info!("a survivor refuses at the start"),
            _ => tracing::info!("a survivor refuses later"),
        }
    };
    rounds
        .flat_map(|()| stream::iter(survivors.iter().copied()))
        .for_each_concurrent(None, ask)
        .await;
}
