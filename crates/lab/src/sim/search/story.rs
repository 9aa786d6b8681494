//! Plays one plan against a cluster in which all is well, and measures it.

use super::plan::AttackPlan;
use crate::{
    hostile::{
        Plan, Role, StolenKey,
        moves::{MAX_PADDING_BYTES, Move, Party, Verb, padded_update},
    },
    sim::{
        Bug, Trial,
        check::Violation,
        measure,
        script::Script,
        workload::{self, INTRUDER},
        world::{TICK, World},
    },
};
use commonware_macros::select;
use futures::{FutureExt, future::join_all};
use septet_ledger::Site;
use std::{future::pending, sync::Arc, time::Duration};

const SHORTCUT: Duration = Duration::from_millis(1);

/// What a run with a plan is given.
pub struct Story {
    /// Its load is replaced by the plan's.
    pub trial: Trial,
    pub benched: Vec<Site>,
    /// Is called once the cluster is well. Nothing before that may depend on the plan.
    pub choose: Box<dyn Fn() -> Option<AttackPlan> + Send + Sync>,
}

/// Unless the `trial` names registrars, all honest updates are one's, which is far within its share.
pub fn script(trial: &Trial) -> Script {
    match trial.registrars {
        Some(_) => measure::script(trial),
        None => {
            Script { delegations: 64, bulk_registrars: 1, ..measure::script(&Trial::default()) }
        }
    }
}

impl Story {
    pub async fn tell(&self, world: &World) -> Result<(), Violation> {
        measure::prepare(world).await?;
        crate::sim::seats::bench(world, &self.benched).await?;
        let Some(plan) = (self.choose)() else { return Ok(()) };
        world.time.sleep(Duration::from_millis(plan.wait_ms.into())).await;

        let roles = plan.gang.map(|site| Role { site, attacks: plan.also.clone() });
        let (gang, updates, seconds) = (Plan(roles.into()), plan.updates, plan.seconds);
        let trial = Trial { updates, seconds, only_honest_count: true, ..self.trial.clone() };
        let outside = plan.moves.iter().map(|step| make_outside(world, &plan, step));
        let attack = async { futures::join!(hold(world, &plan, &gang), join_all(outside)) };
        select! {
            ending = measure::time_load(world, &trial, &gang) => ending,
            _ = attack => Ok(()),
        }
    }
}

/// Keeps every process of the gang's sites hostile, successors too. It does not end.
async fn hold(world: &World, plan: &AttackPlan, gang: &Plan) {
    let (moves, began): (Arc<[Move]>, _) = (plan.moves.clone().into(), world.time.date());
    loop {
        for warden in plan.gang.map(|site| world.warden(site)) {
            for process in warden.processes() {
                process.incarnation.is_compromised.set(true);
                process.tap.hostile.collude_with(registrar(world));
                process.tap.hostile.follow(gang);
                process.tap.hostile.make_moves(moves.clone(), began);
            }
        }
        world.time.sleep(TICK).await;
    }
}

fn registrar(world: &World) -> StolenKey {
    let shares_queue = world.setup.bug == Some(Bug::SharedQueue);
    workload::stolen_key(if shares_queue { INTRUDER + 1 } else { INTRUDER })
}

/// Makes a move that is not a replica's.
async fn make_outside(world: &World, plan: &AttackPlan, step: &Move) {
    let began = world.time.now();
    let is_due = || step.is_due(world.time.now() - began);
    let is_named =
        |site: &Site| step.to.is_empty() || step.to.iter().any(|to| *to as Site == *site);
    let makers = plan.gang.into_iter().zip([Party::First, Party::Second]);
    let makers = makers.filter(|(_, party)| step.by.is_empty() || step.by.contains(party));
    match step.verb {
        Verb::Shortcut => {
            for (site, _) in makers {
                for other in world.sites().filter(|it| is_named(it) || plan.gang.contains(it)) {
                    world.network.link(site, other, |link| link.delay = SHORTCUT);
                    world.network.link(other, site, |link| link.delay = SHORTCUT);
                }
            }
        }
        Verb::Ticket => {
            let recover = async |(site, _)| loop {
                if is_due() && world.warden(site).is_settled() {
                    world.warden(site).recover(false);
                    while !world.warden(site).is_settled() {
                        world.time.sleep(TICK).await;
                    }
                    world.time.sleep(step.length()).await;
                }
                world.time.sleep(TICK).await;
            };
            join_all(makers.map(recover)).await;
        }
        Verb::Register | Verb::Pad => {
            let (origin, key) = (&world.setup.cluster.origin, registrar(world));
            let padding = if step.verb == Verb::Pad { MAX_PADDING_BYTES } else { 8 };
            loop {
                world.time.sleep(Duration::from_secs(1) / step.amount.max(1)).await;
                if !is_due() {
                    continue;
                }
                let number = world.time.now().as_micros() as u64;
                let update = padded_update(origin, &key, number, padding, world.time.date());
                let sites = world.sites().filter(is_named);
                for process in sites.filter_map(|site| world.warden(site).answering()) {
                    // It is taken in at once, and nobody waits for its verdict.
                    process.replica.submit(update.clone()).now_or_never();
                }
            }
        }
        _ => pending().await,
    }
}
