//! Sites that come back from a power cut with old copies of their whole disks, beside two that had
//! been down. No site in reach remembers what they have lost (bugs 372 and 373).

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::crash,
    machine::Crash,
    world::{TICK, World},
};
use septet_ledger::{CannotVote, Site};
use std::time::Duration;

/// They miss the last updates.
const DOWN: [Site; 2] = [2, 3];
const FOR_GOOD: Duration = Duration::from_secs(3_600);
const REBOOT: Duration = Duration::from_millis(200);
/// Several times what three sites need to begin serving in an outage.
const WATCHED: Duration = Duration::from_secs(8);

/// A seed is a sum of these constants and any multiple of 64. With this one no site has a witness on disk.
pub const NO_WITNESSES: u64 = 1;
/// Site 1 is recovered after its snapshot, while its old replica is down.
pub const RECOVERED: u64 = 2;
/// All sites keep their own disks.
pub const CONTROL: u64 = 4;
/// The witnesses of the restored sites hang for a while, from the moment of the snapshots (bug 402).
pub const HUNG_WITNESSES: u64 = 8;
/// The snapshots hold the witnesses too (bug 753).
pub const RESTORED_WITNESSES: u64 = 16;
/// The restored sites get new, empty volumes for their witnesses. Then all that run reboot once more.
pub const EMPTIED_WITNESSES: u64 = 32;

/// Site 1 is restored, and only sites 1 to 3 return.
pub fn one(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_one(world))), None, None)
}

/// Sites 1, 4 and 5 are restored, and sites 1 to 5 return.
pub fn three(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(strike(world, &[1, 4, 5], 5))), None, None)
}

/// Every site that has the last updates is restored, and all seven return.
pub fn five(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(strike(world, &[1, 4, 5, 6, 7], 7))), None, None)
}

/// All sites reboot with their own disks, and five witnesses stay away (bug 1129).
pub fn without_five_witnesses(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_without_witnesses(world))), None, None)
}

/// Sites lose their witnesses and keep their disks. Two are recovered unasked, and all seven go on once
/// their administrators say so.
pub fn with_new_witnesses(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_new_witnesses(world))), None, None)
}

async fn tell_new_witnesses(world: &World) -> Result<(), Violation> {
    let reboot_beside_new_volume = |site| {
        crash(world, site, Crash::PowerLoss, world.time.now() + REBOOT);
        empty_witness(world, site);
    };
    clients::wait_until_all_is_well(world).await?;
    DOWN.into_iter().for_each(reboot_beside_new_volume);
    let is_replaced = |site: &Site| world.warden(*site).incarnation().number > 1;
    world.wait_for("two recoveries", || DOWN.iter().all(is_replaced)).await?;
    world.wait_for("peace", || world.sites().all(|it| world.warden(it).is_settled())).await?;

    world.sites().for_each(reboot_beside_new_volume);
    world.time.sleep(WATCHED).await;
    let objection = |site| world.warden(site).replica()?.replica.status().cannot_vote;
    if !world.sites().all(|site| objection(site) == Some(CannotVote::WitnessEmpty)) {
        let problem = "a site votes beside an empty witness".into();
        return Err(Violation { promise: Promise::Saved, problem });
    }
    world.sites().for_each(|site| confirm_disk(world, site));
    let sent = world.progress.sent[0].get();
    world.wait_for("a saved update", || world.progress.saved[0].get() > sent).await
}

fn empty_witness(world: &World, site: Site) {
    let witness = &world.warden(site).witness;
    witness.lock().file = Some(Default::default());
    witness.forget();
}

fn confirm_disk(world: &World, site: Site) {
    let warden = world.warden(site);
    warden.witness.lock().is_waived = true;
    warden.processes().for_each(|it| it.replica.confirm_disk());
}

async fn tell_without_witnesses(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    world.time.sleep(Duration::from_secs(1)).await;
    for site in world.sites() {
        if !DOWN.contains(&site) {
            world.warden(site).witness.lock().file = None;
            world.warden(site).witness.lock().hangs_until = FOR_GOOD;
        }
        crash(world, site, Crash::PowerLoss, world.time.now() + REBOOT);
    }
    world.time.sleep(WATCHED).await;
    let view = |site| Some(world.warden(site).answering()?.replica.exposed().view());
    let is_served = world.sites().filter_map(view).any(|it| !it.cut_off || it.outage.is_some());
    let problem = "all sites run, and none answers".into();
    is_served.then_some(()).ok_or(Violation { promise: Promise::Live, problem })
}

async fn tell_one(world: &World) -> Result<(), Violation> {
    let (is_control, survivors) = (world.seed & CONTROL != 0, [1, 2, 3]);
    let replica = |site| world.warden(site).answering().map(|it| it.replica.clone());
    let serves = |site| replica(site).is_some_and(|it| it.exposed().view().outage.is_some());
    let expect = |expected: bool, when: &str| match survivors.map(serves) {
        found if found == [expected; 3] => Ok(()),
        found => {
            Err(Violation { promise: Promise::Live, problem: format!("{found:?} serve {when}") })
        }
    };
    strike(world, &[1], 3).await?;
    expect(is_control && world.seed & NO_WITNESSES == 0, "after the reboot")?;
    if world.seed & RECOVERED != 0 && world.warden(1).replica().is_some() {
        let problem = "site 1 runs an incarnation that has been replaced".into();
        return Err(Violation { promise: Promise::Saved, problem });
    }
    if !is_control {
        return Ok(());
    }
    survivors.into_iter().for_each(|site| confirm_disk(world, site));
    world.time.sleep(Duration::from_secs(1)).await;
    expect(true, "once they are confirmed")?;
    for site in survivors {
        world.warden(site).kill(true, world.time.now() + TICK);
    }
    world.time.sleep(WATCHED).await;
    expect(true, "after their replicas have restarted")
}

/// The clients go on asking all the while, and the checkers judge each answer.
async fn strike(world: &World, restored: &[Site], last_to_return: Site) -> Result<(), Violation> {
    let has = |flag| world.seed & flag != 0;
    for site in world.sites().filter(|_| has(NO_WITNESSES)) {
        world.warden(site).witness.lock().file = None;
    }
    clients::wait_until_all_is_well(world).await?;
    world.time.sleep(Duration::from_secs(1)).await;
    let snapshot = |site: &Site| {
        let file = world.warden(*site).witness.lock().file.clone();
        let disk = &world.warden(*site).machine.disk;
        (*site, file, ["data", "secrets", "warden"].map(|path| (path, disk.backup(path))))
    };
    let mut snapshots = Vec::new();
    if has(RECOVERED) {
        world.warden(1).incarnation().is_neglected.set(true);
        world.warden(1).kill(true, world.time.now());
        world.time.sleep(REBOOT).await;
        // The two are needed for the recovery, so they go back as well, witnesses and all.
        snapshots.extend(restored.iter().chain(&DOWN).map(snapshot));
        let (old, files) = (
            world.warden(1).incarnation(),
            DOWN.map(|it| world.warden(it).witness.lock().file.take()),
        );
        world.warden(1).recover(false);
        world.wait_for("a recovery", || world.warden(1).incarnation().number > 1).await?;
        old.is_neglected.set(false);
        for (site, file) in DOWN.into_iter().zip(files) {
            world.warden(site).witness.lock().file = file;
        }
    }
    DOWN.into_iter().for_each(|site| crash(world, site, Crash::Kill, world.time.now() + FOR_GOOD));
    if !has(RECOVERED) {
        snapshots.extend(restored.iter().map(snapshot));
    }
    for site in restored.iter().filter(|_| has(HUNG_WITNESSES)) {
        world.warden(*site).witness.lock().hangs_until = world.time.now() + WATCHED;
    }
    let sent = world.progress.sent[0].get();
    world.wait_for("a saved update", || world.progress.saved[0].get() > sent).await?;

    let back_at = world.time.now() + REBOOT;
    for site in world.sites() {
        crash(world, site, Crash::TornPowerLoss, back_at);
        world.warden(site).keep_down_until(if site > last_to_return { FOR_GOOD } else { back_at });
    }
    for (site, file, folders) in snapshots.into_iter().filter(|_| !has(CONTROL)) {
        world.checkers.borrow_mut().deletions.forget(site);
        let mut warden = world.warden(site);
        warden.note_damage(false);
        if has(RESTORED_WITNESSES) {
            warden.witness.lock().file = file;
            warden.witness.forget();
        }
        folders.into_iter().for_each(|(path, backup)| warden.machine.disk.restore(path, backup));
    }
    if has(EMPTIED_WITNESSES) {
        restored.iter().for_each(|site| empty_witness(world, *site));
        world.time.sleep(WATCHED).await;
        (1..=last_to_return)
            .for_each(|it| crash(world, it, Crash::Kill, world.time.now() + REBOOT));
    }
    world.time.sleep(WATCHED).await;
    Ok(())
}
