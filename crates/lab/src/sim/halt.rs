//! Outages that begin at each moment of an update's life, and the SOA in the denials meanwhile.

use super::{
    Outcome, Plot, Violation, check::Promise, clients, faults::Blow, tap::Tap, workload::Question,
    world::World,
};
use crate::{dns::Reply, zone::dice};
use commonware_macros::select;
use domain::base::iana::Rcode;
use rand::{RngExt, seq::SliceRandom};
use septet_ledger::{Delays, Site};
use septet_replica::{
    Lane,
    wire::{BatchId, SigningMessage},
};
use std::{sync::Arc, time::Duration};

const DELAY: Duration = Duration::from_millis(25);
/// From one outage to the next it begins so much later after an update is sent.
const STEP: Duration = Duration::from_millis(25);
const OUTAGES: u32 = 10;
/// For the others to find three sites absent, or a restarted one present.
const SETTLING: Duration = Duration::from_secs(4);

/// Three sites lose their power, or with an odd seed are cut off from the four. In every other outage
/// the four are then restarted, one by one.
pub fn outages(seed: u64) -> Outcome {
    let plot = Plot::Story(|world| Box::pin(tell(world)));
    super::play_at(Some(Delays::uniform(DELAY)), seed, plot, None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    select! {
        ending = strike(world) => ending,
        violation = clients::ask_steadily(world, Question::Ds(0)) => Err(violation),
    }
}

async fn strike(world: &World) -> Result<(), Violation> {
    let mut blow = Blow { world, dice: dice(world.seed, b'h', 0) };
    for outage in 0..OUTAGES {
        clients::wait_until_all_is_well(world).await?;
        let sent = world.progress.sent[0].get();
        world.wait_for("an update", || world.progress.sent[0].get() > sent).await?;
        world.time.sleep(STEP * outage + blow.dice.random_range(Duration::ZERO..STEP)).await;

        let mut sites = Vec::from_iter(world.sites());
        sites.shuffle(&mut blow.dice);
        let (three, four) = sites.split_at(3);
        let restarts = if outage % 2 == 1 { four } else { &[] };
        let end = world.time.now() + SETTLING * (2 + restarts.len().min(1) as u32 * 2);
        for lost in three {
            if world.seed.is_multiple_of(2) {
                blow.cut_power(*lost, end);
                continue;
            }
            for (from, to) in four.iter().flat_map(|other| [(*lost, *other), (*other, *lost)]) {
                world.network.link(from, to, |link| link.cut_until = end);
            }
        }
        world.time.sleep(SETTLING).await;
        // That is what `unsigned` shows.
        let is_signed = |it: &Site| tap(world, *it).unsigned_height().is_none();
        let sure = if four.iter().all(is_signed) { four } else { &[] };
        expect_soas(world, &sites, sure).await?;
        for site in restarts {
            world.warden(*site).kill(true, world.time.now());
            world.time.sleep(SETTLING / 4).await;
        }
        if !restarts.is_empty() {
            world.time.sleep(SETTLING).await;
            expect_soas(world, &sites, sure).await?;
        }
        world.time.until(end).await;
    }
    clients::wait_until_all_is_well(world).await
}

/// Four sites are lost between the signatures of a version's records and its seal.
pub fn three_survivors() -> Outcome {
    let plot = Plot::Story(|world| Box::pin(lose(world, 4, BatchId::SEAL_PART)));
    super::play(0, plot, None, None)
}

/// Three sites are lost at that moment.
pub fn four_survivors() -> Outcome {
    let plot = Plot::Story(|world| Box::pin(lose(world, 3, BatchId::SEAL_PART)));
    super::play(0, plot, None, None)
}

/// Three sites are lost between their votes for a block and round 1 of its records.
pub fn unsigned() -> Outcome {
    super::play(0, Plot::Story(|world| Box::pin(lose(world, 3, 0))), None, None)
}

/// The first `count` sites get no batch out from `part` on, and then lose their power.
async fn lose(world: &World, count: usize, part: u32) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let sites = Vec::from_iter(world.sites());
    let (lost, left) = sites.split_at(count);
    for site in lost {
        let is_late = move |it: SigningMessage| it.batch.part >= part;
        tap(world, *site).lose(Some(Arc::new(move |lane, _, bytes: &[u8]| {
            lane == Lane::Signing && borsh::from_slice(bytes).is_ok_and(is_late)
        })));
    }
    world.time.sleep(Duration::from_millis(1_500)).await;
    let (mut blow, end) =
        (Blow { world, dice: dice(world.seed, b'h', 1) }, world.time.now() + 2 * SETTLING);
    lost.iter().for_each(|site| blow.cut_power(*site, end));
    world.time.sleep(SETTLING).await;
    expect_soas(world, left, left).await
}

fn tap(world: &World, site: Site) -> Arc<Tap> {
    world.warden(site).replica().expect("it runs").tap.clone()
}

/// Asks `sites` twice, so that the checkers see if a serial falls. Those that are `sure` must show one.
async fn expect_soas(world: &World, sites: &[Site], sure: &[Site]) -> Result<(), Violation> {
    for (site, number) in sites.repeat(2).into_iter().flat_map(|it| (0..8).map(move |n| (it, n))) {
        let reply = clients::reply_of(world, site, Question::Ds(number)).await?;
        let reply = reply.and_then(|it| Reply::parse(&it).ok());
        let Some(denial) = reply.filter(|it| it.rcode == Rcode::NOERROR && it.answer.is_empty())
        else {
            continue;
        };
        let sealed = world.warden(site).replica().and_then(|it| it.replica.stored());
        match denial.serial() {
            None if sure.contains(&site) => {
                let problem = format!("site {site}: a denial has no SOA");
                return Err(Violation { promise: Promise::Live, problem });
            }
            None => tracing::info!("a denial has no SOA"),
            serial if serial > sealed.map(|it| it.seal().claim.serial) => {
                tracing::info!("a denial has the SOA of a version that is not sealed");
            }
            _ => tracing::info!("a denial has the SOA of a sealed version"),
        }
    }
    Ok(())
}
