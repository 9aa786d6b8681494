//! A warden that has lost its count, and begins candidates whose numbers the log has used (bugs 453 and 530).

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::crash,
    machine::{Crash, USUAL_FLUSH},
    world::World,
};
use septet_ledger::Site;
use std::time::Duration;

const SITE: Site = 1;
/// The incarnation that is in force when the disk goes back.
const LAST: u64 = 2;
const REBOOT: Duration = Duration::from_millis(200);

/// Its candidates store each roster some time after they have verified it.
pub fn storing_lags(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_lag(world))), None, None)
}

/// Its candidates take seconds to get a version, as they do for a large zone.
pub fn loading_is_slow(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_slow_loading(world))), None, None)
}

async fn tell_lag(world: &World) -> Result<(), Violation> {
    go_back(world, Duration::from_millis(60)).await?;
    let holder = || world.warden(SITE).known(LAST).and_then(|it| it.member.get());
    let rightful = holder();
    let has_two = || holder().is_some() && holder() != rightful;
    world.wait_for("a recovery", || has_two() || is_replaced(world)).await?;
    expect(!has_two(), "a second ticket was signed for the number in force")
}

async fn tell_slow_loading(world: &World) -> Result<(), Violation> {
    go_back(world, Duration::from_secs(1)).await?;
    let first_to_load = || {
        let warden = world.warden(SITE);
        let loaded = warden.processes().filter(|it| it.replica.stored().is_some());
        loaded.map(|it| it.incarnation.number).find(|number| *number > 1)
    };
    world.wait_for("a candidate with a version", || first_to_load().is_some()).await?;
    expect(first_to_load() > Some(LAST), "a candidate has loaded the zone in vain")?;
    world.warden(SITE).machine.condition.lock().flush = USUAL_FLUSH;
    world.wait_for("a recovery", || is_replaced(world)).await
}

/// Restores the disk of incarnation 1 once [`LAST`] is in force. Each flush then takes about `flush`.
async fn go_back(world: &World, flush: Duration) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let machine = world.warden(SITE).machine.clone();
    let backups = ["data", "secrets", "warden"].map(|path| (path, machine.disk.backup(path)));
    world.warden(SITE).recover(false);
    let is_done = || {
        let warden = world.warden(SITE);
        warden.incarnation().number == LAST && warden.is_settled()
    };
    world.wait_for("a recovery", is_done).await?;
    crash(world, SITE, Crash::Kill, world.time.now() + REBOOT);
    world.checkers.borrow_mut().deletions.forget(SITE);
    world.warden(SITE).note_damage(false);
    backups.into_iter().for_each(|(path, backup)| machine.disk.restore(path, backup));
    machine.condition.lock().flush = flush / 2..flush;
    Ok(())
}

fn is_replaced(world: &World) -> bool {
    world.warden(SITE).incarnation().number > LAST
}

fn expect(holds: bool, problem: &str) -> Result<(), Violation> {
    holds.then_some(()).ok_or_else(|| Violation { promise: Promise::Live, problem: problem.into() })
}
