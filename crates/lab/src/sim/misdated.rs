//! A site that is rebooted with a date which it refuses itself. The others would vote for its parent's.

use super::{Outcome, Plot, Promise, Violation, clients, faults::Blow, world::World};
use crate::zone::dice;
use septet_ledger::{Block, MAX_DATE_STEP_MS, Site};
use std::time::Duration;

const MISDATED: Site = 3;
const LENGTH: Duration = Duration::from_secs(10);

/// The seed also chooses whether its clock is a month ahead, a month behind, or right.
pub fn lead(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let mut blow = Blow { world, dice: dice(world.seed, b'm', 0) };
    let machine = world.warden(MISDATED).machine.clone();
    let month_ms = 30 * MAX_DATE_STEP_MS as i64;
    blow.cut_power(MISDATED, world.time.now() + Duration::from_millis(100));
    let error_ms = [month_ms, -month_ms, 0][world.seed as usize % 3];
    machine.set_clock(error_ms);
    world.time.sleep(LENGTH).await;
    let (promise, problem) = match (has_led(world), error_ms) {
        (true, 0) | (false, ..0 | 1..) => return Ok(()),
        (true, _) => (Promise::Genuine, "a leader has voted for a date that it refuses"),
        (false, 0) => (Promise::Live, "a site whose date is right has not led"),
    };
    Err(Violation { promise, problem: problem.into() })
}

/// Whether the log has an uptime of that site's present boot.
fn has_led(world: &World) -> bool {
    let boot_id = world.warden(MISDATED).machine.condition.lock().booted_at.as_millis() as u32;
    let own = Block { leader: MISDATED, boot_id, uptime_ms: u64::MAX, ..Block::default() };
    let stored = world.warden(1).answering().and_then(|process| process.replica.stored());
    stored.is_some_and(|it| it.state().progress.clock.expected_by_leader(&own).is_some())
}
