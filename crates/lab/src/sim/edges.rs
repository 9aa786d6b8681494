//! The start and the end of an outage, as a client of the four survivors sees them.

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
    let rounds = stream::repeat(()).then(|()| world.time.sleep(ASK_AGAIN));
    let rounds = rounds.take_while(|()| std::future::ready(world.time.now() < end + AFTERMATH));
    let survivors = || stream::iter(world.sites().filter(|site| !VICTIMS.contains(site)));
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
            _ if sent_at < end - LENGTH / 2 => tracing::info!("a survivor refuses at the start"),
            _ => tracing::info!("a survivor refuses later"),
        }
    };
    rounds.flat_map(|()| survivors()).for_each_concurrent(None, ask).await;
    clients::wait_until_all_is_well(world).await
}
