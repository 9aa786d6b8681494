//! A benched site whose vote is needed withholds it, until it has told the log of a stall.
//!
//! The clocks are stepped forward, the log stands still, and the clocks are set right. Three sites have
//! carried the wrong date through the stall. One of them was rebooted, and cannot know that it is wrong.

use super::{
    Outcome, Plot, Violation, clients,
    dates::excuse_the_two_seconds,
    faults::crash,
    machine::Crash,
    unfinalized::{FOR_GOOD, cut_off},
    world::World,
};
use commonware_macros::select;
use septet_ledger::Site;
use std::time::Duration;

const BENCHED: Site = 3;
/// They see the blocks with the wrong date only after the stall.
const LATE: [Site; 2] = [1, 2];
const GONE: [Site; 2] = [6, 7];
const STEP_MS: i64 = 13 * 3_600_000;
const STEP: Duration = Duration::from_secs(4);
const STALL: Duration = Duration::from_secs(40);

/// Updates must be saved again within 10 s of the stall's end. The seed shifts the turn in which it begins.
pub fn after_a_step(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    super::seats::bench(world, &[BENCHED]).await?;
    world.stop.has_begun.set(true);
    world.stop.is_beyond_f.set(true);
    select! {
        ending = step_and_stall(world) => ending,
        _ = excuse_the_two_seconds(world) => unreachable!("it never ends"),
    }
}

async fn step_and_stall(world: &World) -> Result<(), Violation> {
    let set_clocks = |ms| world.sites().for_each(|site| world.warden(site).machine.set_clock(ms));
    let stall_at = world.time.now() + STEP + Duration::from_millis(130 * (world.seed % 8));
    LATE.into_iter().for_each(|site| cut_off(world, site, stall_at + STALL));
    set_clocks(STEP_MS);
    world.time.until(stall_at).await;
    GONE.into_iter().for_each(|site| cut_off(world, site, FOR_GOOD));
    crash(world, BENCHED, Crash::TornPowerLoss, stall_at + Duration::from_millis(100));
    world.time.sleep(STALL).await;
    set_clocks(0);
    tracing::info!("the stall has ended");
    let saved = || world.progress.saved.each_ref().map(|saved| saved.get());
    let before = saved();
    world.wait_for("a saved update", || saved() != before).await
}
