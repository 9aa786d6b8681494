//! Random faults of disks and wardens. They have dice of their own, so that each seed also keeps
//! the [other faults](super::faults) that it has always had.

use super::{
    faults::{self, Blow},
    machine::{Crash, FlushFailure, Machine, Op, Trigger},
    warden::holds_versions,
    world::World,
};
use crate::zone::Dice;
use rand::{RngExt, seq::IndexedRandom};
use septet_ledger::Site;
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

/// A [`DiskFault::CrashAtStep`] comes within so many steps that are neither votes nor blocks.
const MAX_STEPS_TO_CRASH: usize = 40;
const MAX_FLIPPED_BITS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    Full,
    FailedFlush,
    /// The warden is killed, and its replicas die with it.
    WardenKill,
    /// Power is lost between two steps, which a crash at a random time seldom hits.
    CrashAtStep,
    /// The whole disk is lost, or some of its bits flip.
    Ruin,
}

impl DiskFault {
    pub const ALL: [Self; 5] =
        [Self::Full, Self::FailedFlush, Self::WardenKill, Self::CrashAtStep, Self::Ruin];

    /// These pass and lose nothing that was flushed, so they may strike all sites at once.
    pub async fn deal(self, mut blow: Blow<'_>) {
        let world = blow.world;
        let is_everywhere = blow.dice.random_ratio(1, 4);
        let sites = if is_everywhere { world.sites().collect() } else { blow.some_sites() };
        let until = world.time.now() + blow.length();
        if self != Self::Ruin {
            self.strike(&mut blow, &sites, until);
        } else if blow.may_ruin(sites[0]) && faults::is_founded(world) {
            blow.cut_power(sites[0], until);
            ruin(world, sites[0], &mut blow.dice);
        }
        world.time.until(until).await;
        for site in sites.iter().filter(|_| self == Self::CrashAtStep) {
            world.warden(*site).machine.condition.lock().trigger = None;
        }
    }

    pub fn strike(self, blow: &mut Blow, sites: &[Site], until: Duration) {
        tracing::info!(?sites, ?until, "fault: {self:?}");
        let flush_failure = *FlushFailure::ALL.choose(&mut blow.dice).expect("it has some");
        let steps = blow.dice.random_range(0..MAX_STEPS_TO_CRASH);
        for site in sites {
            let machine = blow.world.warden(*site).machine.clone();
            let mut condition = machine.condition.lock();
            match self {
                Self::Full => condition.full_until = until.max(condition.full_until),
                Self::FailedFlush => {
                    condition.failing_until = until.max(condition.failing_until);
                    condition.flush_failure = flush_failure;
                }
                Self::WardenKill => _ = condition.crash.get_or_insert((Crash::Kill, until)),
                Self::CrashAtStep => {
                    condition.trigger = Some(Arc::new(Countdown { steps: steps.into(), until }));
                }
                Self::Ruin => unreachable!("only so many disks may be ruined"),
            }
        }
    }
}

struct Countdown {
    steps: AtomicUsize,
    until: Duration,
}

impl Trigger for Countdown {
    fn before(&self, machine: &Machine, _: Op, path: &str) {
        let counts = !path.contains("/votes-") && !path.contains("/blocks");
        if counts && self.steps.fetch_sub(1, Relaxed) == 0 {
            tracing::info!(site = machine.site, path, "power is lost between two steps");
            machine.condition.lock().crash = Some((Crash::TornPowerLoss, self.until));
        }
    }
}

/// Loses or damages the disk of a site that is down. Only its site key is left for sure.
pub fn ruin(world: &World, site: Site, dice: &mut Dice) {
    let mut warden = world.warden(site);
    let (disk, mut spares_votes) = (&warden.machine.disk, false);
    if dice.random() {
        lose_disk(&warden.machine);
    } else {
        let mut files = [disk.files("data"), disk.files("secrets")].concat();
        spares_votes = dice.random();
        files.retain(|path| !spares_votes || path.split('/').any(holds_versions));
        let count = dice.random_range(1..=MAX_FLIPPED_BITS);
        for path in files.sample(dice, count) {
            tracing::info!(site, path, "fault: a bit flips");
            disk.flip_bit(path, dice);
        }
    }
    warden.note_damage(spares_votes);
    world.checkers.borrow_mut().deletions.forget(site);
}

fn lose_disk(machine: &Machine) {
    tracing::info!(site = machine.site, "fault: a whole disk is lost");
    for path in machine.disk.list("").unwrap_or_default() {
        machine.disk.restore(&path, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::{Plot, Violation, play};
    use futures::FutureExt;

    #[test]
    fn a_lost_disk_is_a_fault_until_the_roster_names_a_successor() {
        let plot = Plot::Test(|world| lose_a_disk_twice(world).boxed_local());
        assert_eq!(play(0, plot, None, None).violation, None);
    }

    /// The second time, the candidate has the number of the incarnation that the roster names.
    async fn lose_a_disk_twice(world: &World) -> Result<(), Violation> {
        let (site, other) = (1, 2);
        let blow = Blow { world, dice: crate::zone::dice(0, b't', 0) };
        let cut_until = |until| {
            for peer in world.sites().filter(|peer| *peer != site) {
                world.network.link(site, peer, |link| link.cut_until = until);
            }
        };
        world.wait_for("the founding", || faults::is_founded(world)).await?;
        for _ in 0..2 {
            world.wait_for("peace", || world.warden(site).is_settled()).await?;
            faults::crash(world, site, Crash::TornPowerLoss, world.time.now());
            lose_disk(&world.warden(site).machine);
            // A witness would keep that number from being run again.
            world.warden(site).witness = crate::sim::witness::Witness::new();
            world.warden(site).note_damage(false);
            world.checkers.borrow_mut().deletions.forget(site);
            cut_until(world.time.now() + Duration::from_secs(3));

            world.wait_for("a candidate", || world.warden(site).processes().count() == 1).await?;
            faults::crash(world, site, Crash::Kill, world.time.now());
            world.wait_for("a restart", || world.warden(site).replica().is_some()).await?;
            assert_eq!(world.warden(site).incarnation().number, 2);
            assert!(world.warden(site).is_damaged() && !blow.may_ruin(other));

            world.wait_for("the repair", || blow.may_ruin(other)).await?;
            assert!(world.warden(site).incarnation().was_in_force.get());
        }
        Ok(())
    }
}
