//! The start and the end of an outage, as a client of the survivors sees them.

use super::{
    Outcome, Plot, Violation, clients, faults::Blow, serials, workload::ORIGIN, world::World,
};
use crate::{
    Rcode, Rtype,
    clock::Clock,
    dns::{self, Reply},
    zone::dice,
};
use futures::{
    StreamExt,
    future::{join, join_all, try_join_all},
    stream,
};
use septet_ledger::Site;
use std::time::Duration;

const VICTIMS: [Site; 3] = [5, 6, 7];
const LENGTH: Duration = Duration::from_secs(5);
const AFTERMATH: Duration = Duration::from_secs(4);
const ASK_AGAIN: Duration = Duration::from_millis(20);
/// From a resolver to any site.
const ROUND_TRIP: Duration = Duration::from_millis(20);

/// The seed also chooses whether three sites are killed, paused or cut off.
pub fn outage(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

/// Returns the survivors, and when the others come back.
fn begin(world: &World) -> (Vec<Site>, Duration) {
    let (mut blow, end) =
        (Blow { world, dice: dice(world.seed, b'e', 0) }, world.time.now() + LENGTH);
    match world.seed % 3 {
        0 => VICTIMS.into_iter().for_each(|site| blow.kill(site, end)),
        1 => blow.pause(&VICTIMS, end),
        _ => blow.partition(&VICTIMS, end),
    }
    (world.sites().filter(|site| !VICTIMS.contains(site)).collect(), end)
}

async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let (survivors, end) = begin(world);
    keep_asking(world, &survivors, end - LENGTH / 2, end + AFTERMATH).await;
    clients::wait_until_all_is_well(world).await
}

/// The same outage, for lookups that try each survivor once, as BIND and PowerDNS Recursor do.
pub fn first_lookups(seed: u64, clock: Clock) -> Outcome {
    let story = Plot::Story(|world| Box::pin(look_up_at_first(world)));
    super::play(seed, Plot::Clocked(story.into(), clock), None, None)
}

async fn look_up_at_first(world: &World) -> Result<(), Violation> {
    serials::come_of_age(world).await?;
    // An update under way may leave the serial in doubt.
    let sent = world.progress.sent[0].get();
    world.wait_for("an update", || world.progress.sent[0].get() > sent).await?;
    world.time.sleep(4 * ASK_AGAIN).await;
    let (survivors, end) = &begin(world);
    // A drawn partition may leave a survivor in reach of all, and then no site is absent for that one.
    for victim in VICTIMS.into_iter().filter(|_| world.seed % 3 == 2) {
        for (from, to) in survivors.iter().flat_map(|it| [(*it, victim), (victim, *it)]) {
            world.network.link(from, to, |link| link.cut_until = *end);
        }
    }
    let look_up = |number| async move {
        world.time.sleep(ASK_AGAIN * number).await;
        for site in survivors.iter().cycle().skip(number as usize).take(survivors.len()) {
            world.time.sleep(ROUND_TRIP).await;
            if answers(world, *site).await == Some(true) {
                return tracing::info!("a lookup succeeds");
            }
        }
        // A site that is never paused answers this one under what is left of its lease.
        let misses_a_lease = ASK_AGAIN * number + ROUND_TRIP < world.answer_allowance();
        match misses_a_lease {
            true => tracing::info!("a lookup fails, for lack of one round trip"),
            false => tracing::info!("a lookup fails"),
        }
    };
    // PowerDNS Recursor takes a denial without an SOA as final.
    let check_denial = |number| async move {
        world.time.sleep(LENGTH / 4 + ASK_AGAIN / 4 * number).await;
        let site = survivors[number as usize % survivors.len()];
        serials::expect_soa(world, site, number % 7, true).await
    };
    let denials = try_join_all((0..150).map(check_denial));
    join(join_all((0..50).map(look_up)), denials).await.1.map(drop)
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

/// Whether `site` answers a query that no update puts in doubt. Nothing if it is down.
async fn answers(world: &World, site: Site) -> Option<bool> {
    let mut query = Vec::new();
    dns::push_query(&mut query, 0, ORIGIN, Rtype::DNSKEY, true);
    let process = world.warden(site).answering()?;
    let reply = process.ask(&query).await.and_then(|reply| Reply::parse(&reply).ok());
    Some(reply.is_some_and(|reply| reply.rcode == Rcode::NOERROR))
}

/// Refusals of queries that are sent from `later` on are counted apart.
async fn keep_asking(world: &World, survivors: &[Site], later: Duration, until: Duration) {
    let rounds = stream::repeat(()).then(|()| world.time.sleep(ASK_AGAIN));
    let rounds = rounds.take_while(|()| std::future::ready(world.time.now() < until));
    let ask = |site| async move {
        let sent_at = world.time.now();
        match answers(world, site).await {
            Some(true) | None => {}
            _ if sent_at < later => tracing::info!("a survivor refuses at the start"),
            _ => tracing::info!("a survivor refuses later"),
        }
    };
    rounds
        .flat_map(|()| stream::iter(survivors.iter().copied()))
        .for_each_concurrent(None, ask)
        .await;
}
