//! A last act for some runs: one long outage, during which recoveries fall due.
//!
//! The other faults are short, and [P5's checker](super::check) waits for sites to catch up. Here
//! much piles up meanwhile, and catching up is timed too.

use super::{
    check::{Promise, Violation},
    clients,
    disk_faults::DiskFault,
    faults::{Blow, take_over},
    world::{TICK, World},
};
use crate::{hostile::Attack, zone::dice};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use septet_ledger::Site;
use std::{ops::Range, time::Duration};

/// It may end on either side of a warden's patience with a handover.
const LENGTH: Range<Duration> = Duration::from_secs(6)..Duration::from_secs(26);
/// Some outages are this much longer, so that recoveries become overdue.
const EXTENSION: Duration = Duration::from_secs(55);
/// As in `crates/check/README.md`: a site is correct 5 s after its fault, and an update then has 2 s.
const RESUMING_LIMIT: Duration = Duration::from_secs(7);
/// About as long as a recovery takes, so that the outage meets each of its steps.
const MAX_LEAD: Duration = Duration::from_millis(1_500);
/// What an attacker may do besides withholding.
const BESIDES: [Attack; 8] = {
    use Attack::*;
    [Revoke, Equivocate, Frame, SlowLeader, SlowFence, BadDealing, BadChunks, Silent]
};

/// For a cluster in which all is well.
pub async fn strike(world: &World) -> Result<(), Violation> {
    let mut blow = Blow { world, dice: dice(world.seed, b'o', 0) };
    if !blow.dice.random_ratio(1, 4) {
        return Ok(());
    }
    // These vote and do not sign, so ordering runs far ahead of the seals.
    let (faults, sites) = (world.setup.cluster.faults(), world.sites());
    let attackers = if blow.dice.random_ratio(3, 4) { faults } else { 0 };
    for site in sites.clone().sample(&mut blow.dice, attackers) {
        if blow.may_take(site) {
            let besides = *BESIDES.choose(&mut blow.dice).expect("it is not empty");
            take_over(world, site, [Attack::Withhold, besides].into());
        }
    }
    recover_some(&mut blow);
    world.time.sleep(blow.dice.random_range(Duration::ZERO..MAX_LEAD)).await;

    let (victims, length) = (blow.some_sites(), blow.dice.random_range(LENGTH));
    let disk_dice = &mut dice(world.seed, b'd', 2);
    let length = if disk_dice.random_ratio(1, 8) { length + EXTENSION } else { length };
    let end = world.time.now() + length;
    tracing::info!(?victims, ?length, "fault: a long outage");
    take_down(&mut blow, &victims, end);
    if disk_dice.random_ratio(1, 3) {
        let fault = [DiskFault::Full, DiskFault::FailedFlush][disk_dice.random_range(0..2)];
        let blow = &mut Blow { world, dice: disk_dice.clone() };
        let sites = blow.some_sites();
        fault.strike(blow, &sites, end);
    }
    world.time.sleep(blow.dice.random_range(Duration::ZERO..length)).await;
    recover_some(&mut blow);
    world.time.until(end).await;
    expect_to_resume(world).await?;
    clients::wait_until_all_is_well(world).await
}

/// An attacker stays, or the outage would end with its site's recovery.
fn recover_some(blow: &mut Blow) {
    for site in blow.world.sites() {
        if blow.dice.random() && !blow.world.warden(site).incarnation().is_compromised.get() {
            blow.recover(site);
        }
    }
}

fn take_down(blow: &mut Blow, victims: &[Site], end: Duration) {
    match blow.dice.random_range(0..4) {
        0 => victims.iter().for_each(|site| blow.kill(*site, end)),
        1 => victims.iter().for_each(|site| blow.cut_power(*site, end)),
        2 => blow.pause(victims, end),
        _ => blow.partition(victims, end),
    }
}

async fn expect_to_resume(world: &World) -> Result<(), Violation> {
    let (ended_at, progress) = (world.time.now(), &world.progress);
    let goals = progress.sent.each_ref().map(|sent| sent.get());
    while progress.saved.iter().zip(goals).any(|(saved, goal)| saved.get() < goal) {
        if world.time.now() > ended_at + RESUMING_LIMIT {
            let problem = format!("updates still wait {RESUMING_LIMIT:?} after a long outage");
            return Err(Violation { promise: Promise::Live, problem });
        }
        world.time.sleep(TICK).await;
    }

    tracing::info!(took = ?(world.time.now() - ended_at), "updates have resumed");
    Ok(())
}
