//! An outage that begins when a handover is final and has no seal, and in which survivors restart.

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::crash,
    machine::Crash,
    world::{TICK, World},
};
use septet_ledger::{Site, Version};
use septet_replica::Lane;
use std::{sync::{Arc, atomic::Ordering::Relaxed}, time::Duration};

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

/// The seed is a sum of the constants above.
pub fn outage(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    let has = |flag| world.seed & flag != 0;
    let processes = |site| Vec::from_iter(world.warden(site).processes().cloned());
    let away = has(MISSED).then_some(1);
    let cut_until = |until| {
        for (one, other) in away.into_iter().flat_map(|one| world.sites().map(move |it| (one, it))) {
            world.network.link(one, other, |link| link.cut_until = until);
            world.network.link(other, one, |link| link.cut_until = until);
        }
    };
    let present = || world.sites().filter(|site| Some(*site) != away).flat_map(processes);
    clients::wait_until_all_is_well(world).await?;
    cut_until(world.time.now() + 10 * OUTAGE);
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
    cut_until(world.time.now());
    world.time.sleep(DARKNESS_LIMIT).await;
    while world.time.now() < began + OUTAGE {
        for site in SURVIVORS {
            let view = world.warden(site).answering().map(|it| it.replica.exposed().view());
            if view.is_none_or(|view| view.outage.is_none()) {
                let problem = format!("site {site} refuses");
                return Err(Violation { promise: Promise::Live, problem });
            }
        }
        world.time.sleep(TICK).await;
    }
    if world.warden(RECOVERING).incarnation().number == 1 {
        tracing::info!("the handover has had no seal");
    }
    Ok(())
}
