//! Outages that begin while the survivors lack the seal of a final block, and in which they restart.

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::{crash, take_over},
    machine::Crash,
    process::Process,
    world::{TICK, World},
};
use septet_ledger::{Site, Version};
use septet_protocol::wire::{BatchId, Lane, SigningMessage};
use std::{
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

const RECOVERING: Site = 3;
const SURVIVORS: [Site; 3] = [1, 2, RECOVERING];
/// For the last messages to arrive, or for processes to start.
const SETTLING: Duration = Duration::from_millis(150);
/// A replica loads in no time, and then has as long as in any outage.
const DARKNESS_LIMIT: Duration = Duration::from_secs(3);
const OUTAGE: Duration = Duration::from_secs(6);

/// Site 1 is restarted when the outage begins.
pub const FIRST: u64 = 1;
/// So is site 2.
pub const SECOND: u64 = 2;
/// So is the replica that has been replaced.
pub const OLD: u64 = 4;
/// So is its successor.
pub const NEW: u64 = 8;
/// Site 1 is cut off from before the recovery until then, and can fetch no version afterwards.
pub const MISSED: u64 = 16;
/// Site 2 has recovered before all that.
pub const LATER: u64 = 32;

/// The block is a handover. The seed is a sum of the constants above.
pub fn outage(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    let has = |flag| world.seed & flag != 0;
    let processes = |site| Vec::from_iter(world.warden(site).processes().cloned());
    let away = has(MISSED).then_some(1);
    let cut_off = |until| away.into_iter().for_each(|site| cut_until(world, site, until));
    let present = || world.sites().filter(|site| Some(*site) != away).flat_map(processes);
    clients::wait_until_all_is_well(world).await?;
    if has(LATER) {
        world.warden(2).recover(false);
        world.wait_for("a recovery", || world.warden(2).incarnation().number == 2).await?;
        clients::wait_until_all_is_well(world).await?;
    }
    cut_off(world.time.now() + 10 * OUTAGE);
    world.warden(RECOVERING).recover(false);
    // Shares are dealt only in a resharing whose beginning is sealed.
    let has_begun = |version: Arc<Version>| version.state().affairs.open.is_some();
    let have_all = || present().all(|it| it.replica.stored().is_some_and(has_begun));
    world.wait_for("a resharing", have_all).await?;
    for process in present() {
        process.tap.lose(Some(Arc::new(|lane, _, _| lane == Lane::Signing)));
    }
    let is_final = || {
        world.checkers.borrow_mut().live.disturb(&[]);
        present().all(|process| {
            let roster = process.tap.hostile.inside().expect("it has loaded").head().1.roster;
            roster.card(RECOVERING).is_some_and(|card| card.member.incarnation == 2)
        })
    };
    world.wait_for("the handover's block", is_final).await?;

    let began = world.time.now();
    for site in world.sites().filter(|site| !SURVIVORS.contains(site)) {
        crash(world, site, Crash::Kill, began + 2 * OUTAGE);
    }
    world.time.sleep(SETTLING).await;
    let now = world.time.now();
    for (flag, site, is_active) in
        [(FIRST, 1, true), (SECOND, 2, true), (OLD, RECOVERING, true), (NEW, RECOVERING, false)]
    {
        if has(flag) {
            world.warden(site).kill(is_active, now);
        }
    }
    world.time.sleep(SETTLING).await;
    present().for_each(|it| it.tap.withholds_versions.store(away.is_some(), Relaxed));
    cut_off(world.time.now());
    expect_light(world, &SURVIVORS, began).await?;
    if world.warden(RECOVERING).incarnation().number == 1 {
        tracing::info!("the handover has had no seal");
    }
    Ok(())
}

/// Only a hostile site has the seal, and it withholds the version. The four honest survivors all
/// restart, and two of them lack the block.
pub fn withheld(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_withheld(world))), None, None)
}

async fn tell_withheld(world: &World) -> Result<(), Violation> {
    const HOSTILE: Site = 4;
    let (behind, survivors, down) = ([3, 7], [1, 2, 3, 7], [5, 6]);
    let replica = |site| world.warden(site).replica().expect("it runs").clone();
    let height = |site| replica(site).replica.status().height;
    let lead =
        || height(HOSTILE).saturating_sub(survivors.map(height).into_iter().fold(0, u64::max));
    clients::wait_until_all_is_well(world).await?;
    take_over(world, HOSTILE, Default::default());
    replica(HOSTILE).tap.withholds_versions.store(true, Relaxed);
    behind.into_iter().for_each(|site| cut_until(world, site, world.time.now() + 10 * OUTAGE));
    world.time.sleep(SETTLING).await;
    let is_share =
        |it: SigningMessage| it.batch.part == BatchId::SEAL_PART && it.packet.round() == 2;
    for site in world.sites() {
        replica(site).tap.lose(Some(Arc::new(move |lane, to, bytes| {
            lane == Lane::Signing
                && to.site != HOSTILE
                && borsh::from_slice(bytes).is_ok_and(is_share)
        })));
    }
    world.time.sleep(SETTLING).await;
    world.wait_for("a seal that no other site has", || lead() > 1).await?;

    let began = world.time.now();
    replica(HOSTILE).tap.lose(Some(Arc::new(|_, _, _| true)));
    down.into_iter().for_each(|site| crash(world, site, Crash::Kill, began + 2 * OUTAGE));
    survivors.into_iter().for_each(|site| crash(world, site, Crash::Kill, began + SETTLING));
    world.time.sleep(SETTLING).await;
    behind.into_iter().for_each(|site| cut_until(world, site, world.time.now()));
    expect_light(world, &survivors, began).await?;
    if lead() > 0 {
        tracing::info!("the version has been withheld");
    }
    Ok(())
}

/// Three sites lose power when a handover is final and has no seal. With an odd seed they come back
/// with old data folders.
pub fn beside_old_disks(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_old_disks(world))), None, None)
}

async fn tell_old_disks(world: &World) -> Result<(), Violation> {
    let all = || world.sites().flat_map(|it| Vec::from_iter(world.warden(it).processes().cloned()));
    clients::wait_until_all_is_well(world).await?;
    let backups = [5, 6, 7].map(|site| (site, world.warden(site).machine.disk.backup("data/1")));
    world.time.sleep(Duration::from_secs(2)).await;
    world.warden(RECOVERING).recover(false);
    let has_begun = |version: Arc<Version>| version.state().affairs.open.is_some();
    let have_all = || all().all(|it| it.replica.stored().is_some_and(has_begun));
    world.wait_for("a resharing", have_all).await?;
    all().for_each(|it| it.tap.lose(Some(Arc::new(|lane, _, _| lane == Lane::Signing))));
    let epoch = |it: Rc<Process>| it.tap.hostile.inside().expect("it has loaded").head().0.epoch;
    let is_final = || {
        world.checkers.borrow_mut().live.disturb(&[]);
        all().all(|it| epoch(it) == 1)
    };
    world.wait_for("the handover's block", is_final).await?;

    for (site, backup) in backups {
        crash(world, site, Crash::PowerLoss, world.time.now() + SETTLING);
        if world.seed % 2 == 1 {
            world.checkers.borrow_mut().deletions.forget(site);
            world.warden(site).note_damage(false);
            world.warden(site).machine.disk.restore("data/1", backup);
        }
    }
    all().for_each(|it| it.tap.lose(None));
    world.checkers.borrow_mut().live.defers_lateness = true;
    clients::wait_until_all_is_well(world).await
}

pub(super) fn cut_until(world: &World, site: Site, until: Duration) {
    for (from, to) in world.sites().flat_map(|other| [(site, other), (other, site)]) {
        world.network.link(from, to, |link| link.cut_until = until);
    }
}

async fn expect_light(world: &World, survivors: &[Site], began: Duration) -> Result<(), Violation> {
    world.time.sleep(DARKNESS_LIMIT).await;
    while world.time.now() < began + OUTAGE {
        for &site in survivors {
            let view = world.warden(site).answering().map(|it| it.replica.exposed().view());
            if view.is_none_or(|view| view.outage.is_none()) {
                let problem = format!("site {site} refuses");
                return Err(Violation { promise: Promise::Live, problem });
            }
        }
        world.time.sleep(TICK).await;
    }
    Ok(())
}
