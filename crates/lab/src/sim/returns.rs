//! Sites that return, or that hand over with a wrong clock, and for how long that shows to clients.

use super::{
    Outcome, Plot, Promise, Violation, clients, dates,
    faults::{self, Blow},
    machine::Crash,
    measure::{self, Trial},
    workload::ORIGIN,
    world::World,
};
use crate::{
    Rcode, Rtype,
    dns::{self, Reply},
    hostile::Plan,
    zone::dice,
};
use futures::{StreamExt, future::LocalBoxFuture, stream};
use rand::RngExt;
use septet_ledger::{Delays, Site};
use septet_server::{Denials, Outage, View};
use std::{future::ready, sync::Arc, time::Duration};

const ASK_AGAIN: Duration = Duration::from_millis(20);
const SECOND: Duration = Duration::from_secs(1);

fn play(
    seed: u64,
    delays: Delays,
    story: fn(&World) -> LocalBoxFuture<'_, Result<(), Violation>>,
) -> Outcome {
    super::play_at(Some(delays), seed, Plot::Story(story), None, None)
}

/// Asks `sites` for `length`, and returns how far into that the last refused query was sent.
async fn last_refusal(world: &World, sites: &[Site], length: Duration) -> Option<Duration> {
    // No update puts this in doubt.
    let query = &mut Vec::new();
    dns::push_query(query, 0, ORIGIN, Rtype::DNSKEY, true);
    let (query, began) = (&*query, world.time.now());
    let ask = |site: &Site| {
        let (process, after) = (world.warden(*site).answering(), world.time.now() - began);
        async move {
            let reply = Reply::parse(&process?.ask(query).await?).ok()?;
            (reply.rcode == Rcode::SERVFAIL).then_some(after)
        }
    };
    let rounds = stream::repeat(()).then(|()| world.time.sleep(ASK_AGAIN));
    let rounds = rounds.take_while(|()| ready(world.time.now() < began + length));
    let refusals = rounds.flat_map(|()| stream::iter(sites)).map(ask).buffer_unordered(usize::MAX);
    let last = refusals.fold(None, |last, refusal| ready(refusal.max(last))).await;
    tracing::info!(?sites, ?last, "the last refusal");
    last
}

/// Two sites are down, and three of the others have recoveries that began together and are held up by
/// full disks. No query may be refused while their wardens restart the old replicas.
pub fn held_up_together(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_held_up(world)))
}

async fn tell_held_up(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let end = world.time.now() + 40 * SECOND;
    (6..=7).for_each(|site| faults::crash(world, site, Crash::PowerLoss, end));
    (4..=5).for_each(|site| world.warden(site).machine.condition.lock().full_until = end);
    world.time.sleep(5 * SECOND).await;
    (1..=3).for_each(|site| world.warden(site).recover(false));
    world.wait_for("tickets", || (1..=3).all(|site| world.warden(site).has_ticket(2))).await?;
    world.time.sleep(5 * SECOND).await;
    if last_refusal(world, &[1, 2, 3, 4, 5], 10 * SECOND).await.is_some() {
        let problem = "a query is refused before any restart".into();
        return Err(Violation { promise: Promise::Live, problem });
    }
    if last_refusal(world, &[1, 2, 3, 4, 5], 15 * SECOND).await.is_some() {
        tracing::info!("a query is refused as replicas restart together");
    }
    world.time.until(end).await;
    Ok(())
}

/// The disks of two sites fill up just before all others do. The two have missed the last versions, and
/// must serve within the second that the promise check allows for an outage to begin.
pub fn disks_fill_in_turn(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_filling_in_turn(world)))
}

async fn tell_filling_in_turn(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let (end, head_start) = (world.time.now() + 10 * SECOND, SECOND * 3 / 10);
    let fill = |site| world.warden(site).machine.condition.lock().full_until = end;
    (1..=2).for_each(fill);
    world.time.sleep(head_start).await;
    (3..=7).for_each(fill);
    let last = last_refusal(world, &[1, 2, 3, 4, 5, 6, 7], 5 * SECOND).await;
    if let Some(last) = last.map(|it| it + head_start).filter(|it| *it > SECOND) {
        let problem = format!("a query is refused {last:?} after the first disks were full");
        return Err(Violation { promise: Promise::Live, problem });
    }
    world.time.until(end).await;
    Ok(())
}

/// The site loses power, and is down until `end`.
fn empty_data_folder(world: &World, site: Site, end: Duration) {
    faults::crash(world, site, Crash::PowerLoss, end);
    world.checkers.borrow_mut().deletions.forget(site);
    let mut warden = world.warden(site);
    warden.note_damage(false);
    let disk = &warden.machine.disk;
    for name in disk.list("data/1").expect("it has run") {
        disk.restore(&format!("data/1/{name}"), None);
    }
}

/// Five sites come back with their keys and with empty data folders.
pub fn with_empty_folders(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_empty_folders(world)))
}

async fn tell_empty_folders(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    (3..=7).for_each(|site| empty_data_folder(world, site, world.time.now() + 3 * SECOND));
    let has_zone = |site| world.warden(site).processes().any(|it| it.replica.stored().is_some());
    world.wait_for("the zone", || world.sites().all(has_zone)).await?;
    // Elsewhere the sites in an outage have 3 s to fetch each other's versions and pledges.
    if last_refusal(world, &[1, 2], 15 * SECOND).await > Some(3 * SECOND) {
        tracing::info!("the zone is dark");
    }
    Ok(())
}

/// Three sites come back with their keys and with empty data folders. With an odd seed, two others have
/// been cut off for the 5 s before.
pub fn beside_two_that_trail(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_two_that_trail(world)))
}

async fn tell_two_that_trail(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let end = world.time.now() + 6 * SECOND;
    measure::each_link(world, |from, to| {
        if world.seed % 2 == 1 && from.min(to) <= 2 {
            world.network.link(from, to, |link| link.cut_until = end);
        }
    });
    world.time.until(end - SECOND).await;
    (3..=5).for_each(|site| empty_data_folder(world, site, end));
    world.time.until(end + SECOND).await;
    let height = || world.checkers.borrow().durable.acknowledged_height();
    // Blocks that were final before may yet be acknowledged.
    let before = height() + 2;
    while height() <= before && world.time.now() < end + 40 * SECOND {
        world.time.sleep(SECOND).await;
    }
    if height() <= before {
        tracing::info!("the three never rejoin");
    }
    Ok(())
}

/// Five sites lose power just as an update is acknowledged, and come back with old data folders. Only
/// the other two still have its block, which may have no seal.
pub fn with_old_folders(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_old_folders(world)))
}

async fn tell_old_folders(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let backups = [3, 4, 5, 6, 7].map(|it| (it, world.warden(it).machine.disk.backup("data/1")));
    world.time.sleep(3 * SECOND).await;
    let acknowledged = || world.checkers.borrow().saved.acknowledged;
    let before = acknowledged();
    world.wait_for("an update", || acknowledged() != before).await?;
    for (site, backup) in backups {
        faults::crash(world, site, Crash::PowerLoss, world.time.now() + SECOND);
        world.checkers.borrow_mut().deletions.forget(site);
        world.warden(site).note_damage(false);
        world.warden(site).machine.disk.restore("data/1", backup);
    }
    world.time.sleep(4 * SECOND).await;
    // The two are too few to show that they have missed nothing (bug 511).
    let view = |site| world.warden(site).answering().map(|it| it.replica.exposed().view());
    for _ in 0..50 {
        world.time.sleep(SECOND / 50).await;
        if let Some(site) = world.sites().find(|it| view(*it).is_some_and(|it| it.outage.is_some()))
        {
            let problem = format!("site {site} serves on the pledges of old disks");
            return Err(Violation { promise: Promise::Saved, problem });
        }
    }
    Ok(())
}

/// Sites 1 and 2 are down while the others hand over. With an odd seed site 1 has an old disk.
pub fn amid_handovers(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_amid_handovers(world)))
}

async fn tell_amid_handovers(world: &World) -> Result<(), Violation> {
    world.checkers.borrow_mut().live.defers_lateness = true;
    clients::wait_until_all_is_well(world).await?;
    let machine = world.warden(1).machine.clone();
    let backup = machine.disk.backup("data/1");
    world.time.sleep(5 * SECOND).await;
    let length = dice(world.seed, b'r', 1).random_range(25 * SECOND..30 * SECOND);
    let end = world.time.now() + length;
    [1, 2].into_iter().for_each(|site| faults::crash(world, site, Crash::Kill, end));
    if world.seed % 2 == 1 {
        world.checkers.borrow_mut().deletions.forget(1);
        world.warden(1).note_damage(false);
        machine.disk.restore("data/1", backup);
    }
    let handovers = async {
        for site in (3..=7).cycle().take(8) {
            world.warden(site).recover(false);
            world.time.sleep(5 * SECOND).await;
        }
    };
    let asking = async {
        world.time.until(end).await;
        if last_refusal(world, &[1, 2], 10 * SECOND).await > Some(5 * SECOND) {
            tracing::info!("a site refuses after it should have returned");
        }
    };
    futures::join!(handovers, asking);
    Ok(())
}

/// Sites 1 and 2 have lost their turns, and site 7 hands over as sites 3 and 4 return from a cut.
/// Slow flushes stand for their work of catching up, which would take no time here. Seed 0 has none.
pub fn handover_after_a_cut(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_handover_after_a_cut(world)))
}

async fn tell_handover_after_a_cut(world: &World) -> Result<(), Violation> {
    measure::prepare(world).await?;
    let back = world.time.now() + 25 * SECOND;
    [1, 2].into_iter().for_each(|site| faults::crash(world, site, Crash::Kill, back));
    world.time.until(back + 12 * SECOND).await;
    let (gone, end) = ([3, 4], world.time.now() + 20 * SECOND);
    for (one, other) in world.sites().flat_map(|one| world.sites().map(move |other| (one, other))) {
        if one != other && (gone.contains(&one) || gone.contains(&other)) {
            world.network.link(one, other, |link| link.cut_until = end);
        }
    }
    world.time.until(end - 5 * SECOND).await;
    let beside = async {
        world.time.sleep(SECOND).await;
        world.warden(7).recover(false);
        world.time.until(end).await;
        for site in gone.into_iter().filter(|_| world.seed > 0) {
            world.warden(site).machine.condition.lock().flush = SECOND * 3 / 40..SECOND * 3 / 20;
        }
    };
    let (trial, plan) = (Trial { updates: 20, seconds: 10, ..Trial::default() }, Plan::default());
    futures::join!(measure::time_load(world, &trial, &plan), beside).0
}

/// Sites 1 and 2 are dead, and site 6 is cut off for 3 s and half a second for each seed. The load begins as it returns.
pub fn as_the_fifth(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_the_fifth(world)))
}

async fn tell_the_fifth(world: &World) -> Result<(), Violation> {
    measure::prepare(world).await?;
    let back = world.time.now() + 60 * SECOND;
    [1, 2].into_iter().for_each(|site| faults::crash(world, site, Crash::Kill, back));
    world.time.sleep(4 * SECOND).await;
    let end = world.time.now() + 3 * SECOND + SECOND / 2 * world.seed as u32;
    super::unfinalized::cut_off(world, 6, end);
    world.time.until(end).await;
    let trial = Trial { updates: 20, seconds: 2, ..Trial::default() };
    measure::time_load(world, &trial, &Plan::default()).await
}

/// Site 7 hands over. With an odd seed the clocks of five others are 20 hours behind.
pub fn handover_beside_wrong_clocks(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_wrong_clocks(world)))
}

async fn tell_wrong_clocks(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let blow = &mut Blow { world, dice: dice(world.seed, b'r', 3) };
    if world.seed % 2 == 1 {
        dates::set_clocks(blow, &[1, 2, 3, 4, 5], -20 * 3_600_000);
    }
    world.time.sleep(blow.dice.random_range(5 * SECOND..6 * SECOND)).await;
    if last_refusal(world, &[7], SECOND).await.is_some() {
        tracing::info!("it refuses beforehand");
    }
    world.warden(7).recover(false);
    if last_refusal(world, &[7], 8 * SECOND).await.is_some() {
        tracing::info!("it refuses at its handover");
    }
    world.wait_for("a handover", || world.warden(7).incarnation().number > 1).await
}

/// Four or five sites are paused for 27 s, and three recoveries begin. No site may show an older SOA from
/// a second after they wake.
pub fn after_a_long_pause(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_long_pause(world)))
}

async fn tell_long_pause(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let view = |site| Some(world.warden(site).answering()?.replica.exposed().view());
    let is_changing = |it: Arc<View>| it.fences.contains_serial();
    // Each site must have an older SOA of its own.
    world.time.sleep(5 * SECOND).await;
    world.wait_for("an update that is not yet sealed", || view(1).is_some_and(is_changing)).await?;
    let (end, paused) =
        (world.time.now() + 27 * SECOND, &[3, 4, 5, 6, 7][world.seed as usize % 2..]);
    Blow { world, dice: dice(world.seed, b'r', 0) }.pause(paused, end);
    world.time.sleep(10 * SECOND).await;
    (2..=4).for_each(|site| world.warden(site).recover(false));
    let shows_older_soa = |site| {
        matches!(view(site).and_then(|it| it.outage.clone()),
            Some(Outage { denials: Denials::WithOlderSoa(soa), is_serial_sure: false, version, .. })
                if soa.serial != version.serial())
    };
    while world.time.now() < end + 10 * SECOND {
        if let Some(site) = world.sites().find(|site| shows_older_soa(*site)) {
            tracing::info!("a site shows an older SOA");
            if let Some(late) = world.time.now().checked_sub(end + SECOND) {
                let problem = format!("site {site} shows an older SOA {late:?} too long");
                return Err(Violation { promise: Promise::Rising, problem });
            }
        }
        world.time.sleep(ASK_AGAIN).await;
    }
    clients::wait_until_all_is_well(world).await
}

/// With an odd seed, site 3 takes longer for a flush than the others do for a block.
pub fn beside_faster_disks(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_slow_disk(world)))
}

async fn tell_slow_disk(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let machine = world.warden(3).machine.clone();
    let usual = machine.condition.lock().flush.clone();
    if world.seed % 2 == 1 {
        machine.condition.lock().flush = SECOND / 10..SECOND / 5;
    }
    world.time.sleep(10 * SECOND).await;
    if last_refusal(world, &[3], 5 * SECOND).await.is_some() {
        tracing::info!("it refuses beside faster disks");
    }
    machine.condition.lock().flush = usual;
    Ok(())
}

/// Site 3 has had a slow disk for half a minute when two others die, so that its votes are needed.
pub fn slow_disk_is_needed(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_slow_disk_is_needed(world)))
}

async fn tell_slow_disk_is_needed(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    world.checkers.borrow_mut().live.defers_lateness = true;
    world.warden(3).machine.condition.lock().flush = SECOND / 20..SECOND / 10;
    world.time.sleep(30 * SECOND).await;
    let (began, end) = (world.time.now(), world.time.now() + 600 * SECOND);
    [6, 7].into_iter().for_each(|site| faults::crash(world, site, Crash::Kill, end));
    let height = || world.checkers.borrow().durable.acknowledged_height();
    // The votes of the dead may yet finalize a block or two.
    let before = height() + 2;
    world.wait_for("an update", || height() > before).await?;
    let waited = world.time.now() - began;
    tracing::info!(?waited, "updates go on");
    if waited > 10 * SECOND {
        tracing::info!("updates wait for its backlog");
    }
    Ok(())
}

/// Site 1's candidate has a ticket, and is restarted when all disks have just filled up. Its
/// predecessor has stored more by then. The other sites have handed over before.
pub fn candidate_on_a_full_disk(seed: u64, delays: Delays) -> Outcome {
    play(seed, delays, |world| Box::pin(tell_full_disks(world)))
}

async fn tell_full_disks(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    for site in 2..=7 {
        world.warden(site).recover(false);
        world.wait_for("a handover", || world.warden(site).incarnation().number > 1).await?;
        world.wait_for("its end", || world.warden(site).is_settled()).await?;
    }
    world.warden(1).recover(false);
    world.wait_for("a ticket", || world.warden(1).has_ticket(2)).await?;
    let (filled_at, end) = (world.time.now() + SECOND / 2, world.time.now() + 15 * SECOND);
    world.warden(1).kill(false, filled_at + SECOND / 10);
    world.time.until(filled_at).await;
    world.sites().for_each(|site| world.warden(site).machine.condition.lock().full_until = end);
    world.time.sleep(5 * SECOND).await;

    let candidate = world.warden(1).processes().find(|it| it.incarnation.number == 2).cloned();
    let (candidate, query) = (candidate.expect("it stays while the disk is full"), &mut Vec::new());
    dns::push_query(query, 0, ORIGIN, Rtype::DNSKEY, true);
    let reply = candidate.ask(query).await.and_then(|reply| Reply::parse(&reply).ok());
    if !reply.is_some_and(|reply| reply.rcode == Rcode::NOERROR && reply.marked) {
        let problem = "the candidate gives no marked answer in the outage".into();
        return Err(Violation { promise: Promise::Live, problem });
    }
    world.time.until(end).await;
    world.wait_for("its handover", || world.warden(1).incarnation().number > 1).await
}
