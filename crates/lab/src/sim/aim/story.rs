//! The course of one aimed run: the scenario, the fault, its sequel, and the return to health.

use super::{
    Case, Harm, Scenario, Sequel, Victims,
    scenario::has_unsealed,
    trap::{Cue, Step, Strike, Survey, Trap},
};
use crate::{
    sim::{
        check::{Promise, Violation},
        clients, disk_faults, faults,
        machine::{Crash, FlushFailure},
        script::Script,
        world::{TICK, World},
    },
    zone::{Dice, dice},
};
use clap::ValueEnum;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use septet_ledger::Site;
use std::{ops::Range, sync::Arc, time::Duration};

/// Once one victim is struck, the others have this long to come to their step. Without the first
/// they may never get there.
const GRACE: Duration = Duration::from_millis(150);
const LENGTH: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(1_200);
/// Past a warden's patience with a failing candidate, with a handover, and with a whole recovery.
const LONG_LENGTHS_S: [u64; 3] = [9, 22, 63];
/// A second fault comes after fewer steps than one of these. A start takes about 30 steps, and a
/// second of running over 100.
const RECOVERY_STEPS: [usize; 2] = [40, 400];
/// A site that takes no steps, as while it waits for a quorum, is struck after this long.
const RECOVERY_TIME: Duration = Duration::from_secs(3);
/// What follows a scenario's last visible event, such as the erasure of an old share.
const AFTERMATH: Duration = Duration::from_millis(100);

/// A survey, or a case with the survey that it is based on.
pub struct Aim {
    scenario: Scenario,
    sites: Site,
    case: Option<(Case, Arc<Survey>)>,
    trap: Arc<Trap>,
}

impl Aim {
    pub(super) fn survey(scenario: Scenario, sites: Site) -> Self {
        Self { scenario, sites, case: None, trap: Arc::default() }
    }

    pub(super) fn case(case: Case, survey: Arc<Survey>) -> Self {
        Self { case: Some((case, survey)), ..Self::survey(case.scenario, case.victims.sites()) }
    }

    pub fn script(&self) -> Script {
        self.scenario.script(self.sites)
    }

    pub(super) fn surveyed(&self) -> Survey {
        let taken = self.trap.taken();
        let own: Vec<Step> = taken.iter().filter(|t| t.0 == 1).map(|t| t.1.clone()).collect();
        let targets = self.scenario.targets(&own).unwrap_or_default().into();
        Survey { targets, taken: taken.into_iter().collect() }
    }

    pub async fn tell(&self, world: &World) -> Result<(), Violation> {
        self.scenario.begin(world).await?;
        for site in world.sites() {
            world.warden(site).machine.condition.lock().trigger = Some(self.trap.clone());
        }
        let Some((case, survey)) = &self.case else { return self.watch(world).await };
        let name = blake3::hash(format!("{} {case}", world.seed).as_bytes());
        let seed = u64::from_le_bytes(*name.as_bytes().first_chunk().expect("it has 32 bytes"));
        let dice = &mut dice(seed, b'a', 0);

        let target = survey.targets.get(case.step).ok_or_else(|| no_such("step"))?;
        let cue = |site| {
            let comes_to_it = survey.taken.contains(&(site, target.clone()));
            match site == 1 || (comes_to_it && case.victims != Victims::AllAtOnce) {
                true => Cue::At(target.clone()),
                false => Cue::WithTheFirst,
            }
        };
        let mut strike = draw_strike(case.harm, dice);
        strike.tears &= case.sequel != Sequel::Peace;
        if case.sequel == Sequel::LongOutage {
            strike.length = Duration::from_secs(*LONG_LENGTHS_S.choose(dice).expect("it has some"));
        }
        self.arm(world, case.victims, strike, cue);
        world.wait_for("the aimed step", || self.trap.sprung_at().is_some()).await?;
        self.wait_out(world, strike).await;
        if self.scenario == Scenario::Unsealed && has_unsealed(world) {
            tracing::info!("a fault has struck between an acknowledgment and its seal");
        }
        match case.sequel {
            Sequel::Peace => {}
            Sequel::SecondFault | Sequel::LongOutage => self.strike_again(world, case, dice).await,
            Sequel::LostDisks => lose_disks(world, case, dice).await,
        }
        tracing::info!("the faults are over");
        clients::wait_until_all_is_well(world).await
    }

    async fn watch(&self, world: &World) -> Result<(), Violation> {
        let began = world.time.now();
        let is_over = || self.scenario.is_over(world, world.time.now() - began);
        world.wait_for("the scenario's end", is_over).await?;
        world.time.sleep(AFTERMATH).await;
        if self.surveyed().targets.is_empty() { Err(no_such("scenario")) } else { Ok(()) }
    }

    fn arm(&self, world: &World, victims: Victims, strike: Strike, cue: impl Fn(Site) -> Cue) {
        let victim = |site| (world.warden(site).machine.clone(), cue(site));
        self.trap.arm(strike, (1..=victims.last()).map(victim));
    }

    /// Returns just before the fault ends, so that a second trap sees the first step after it.
    async fn wait_out(&self, world: &World, strike: Strike) {
        let sprung_at = self.trap.sprung_at().expect("the trap has sprung");
        let is_at_once = self.case.as_ref().is_some_and(|it| it.0.victims == Victims::FiveAtOnce);
        let grace = if is_at_once { Duration::ZERO } else { GRACE };
        while self.trap.has_victims_left() && world.time.now() < sprung_at + grace {
            world.time.sleep(TICK).await;
        }
        self.trap.spring();
        world.time.until(sprung_at + strike.length - TICK / 10).await;
    }

    /// A loss of power is drawn most often, since it shows what the first fault left unflushed.
    async fn strike_again(&self, world: &World, case: &Case, dice: &mut Dice) {
        let any = *Harm::value_variants().choose(dice).expect("it has some");
        let is_drawn = case.second_step.is_none();
        let mut strike = draw_strike(
            if is_drawn && dice.random_ratio(1, 3) { any } else { Harm::PowerLoss },
            dice,
        );
        strike.tears &= is_drawn;
        let most = *RECOVERY_STEPS.choose(dice).expect("it has some");
        let steps = case.second_step.unwrap_or_else(|| dice.random_range(0..most));
        let deadline = world.time.now() + RECOVERY_TIME;
        tracing::info!(steps, "a second fault is aimed");
        self.arm(world, case.victims, strike, |_| Cue::After(steps));
        while self.trap.sprung_at().is_none() {
            if world.time.now() >= deadline {
                self.trap.spring();
            }
            world.time.sleep(TICK).await;
        }
        self.wait_out(world, strike).await;
    }
}

fn draw_strike(harm: Harm, dice: &mut Dice) -> Strike {
    let flush_failure = *FlushFailure::ALL.choose(dice).expect("it has some");
    Strike { harm, length: dice.random_range(LENGTH), tears: dice.random(), flush_failure }
}

/// Mostly the victims lose them, which leaves few sites that are ahead, and few that are behind.
async fn lose_disks(world: &World, case: &Case, dice: &mut Dice) {
    let until = world.time.now() + dice.random_range(LENGTH);
    world.sites().for_each(|site| faults::crash(world, site, Crash::TornPowerLoss, until));
    let last = if dice.random_ratio(2, 3) { case.victims.last() } else { world.script.sites };
    for site in (1..=last).sample(dice, world.setup.cluster.faults()) {
        disk_faults::ruin(world, site, dice);
    }
    world.time.until(until).await;
}

fn no_such(what: &str) -> Violation {
    Violation { promise: Promise::Live, problem: format!("the run has no such {what}") }
}
