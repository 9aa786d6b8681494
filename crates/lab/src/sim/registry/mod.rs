//! A registry's daily work in the midst of a seed's faults: roles, holds, locks, reservations and the
//! brake. Each verdict, each state and the answers that follow are held against a model of the rules.

mod compare;
mod course;
mod model;
mod step;

pub(super) use {compare::leaves_in, course::Course};

use super::{
    Outcome, Plot, Promise, Violation, clients, doubt, faults, script::Script, world::World,
};
use crate::{dns, zone::dice};
use anyhow::{Result, ensure};
use bytes::Bytes;
use domain::base::iana::{Rcode, Rtype};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use model::Model;
use septet_ledger::{
    Site, Version,
    operators::{Action, SealedDecision},
    update::Request,
};
use std::{cell::Cell, sync::Arc, time::Duration};
use step::{KEYS, Message, NAMES, Step};

const ASK_AGAIN: Duration = Duration::from_millis(50);
/// The work goes on after the faults until it has had so many steps.
const MIN_STEPS: u32 = 50;

/// Plays the faults of `seed`.
pub fn under_faults(seed: u64) -> Outcome {
    super::play(seed, Plot::Registry, None, None)
}

pub(super) fn script(seed: u64) -> Script {
    Script { bulk_registrars: KEYS.len() as u16, ..Script::draw(seed, None) }
}

pub(super) async fn tell(world: &World) -> Result<(), Violation> {
    let is_over = Cell::new(false);
    let story = async {
        faults::strike(world).await;
        clients::wait_until_all_is_well(world).await?;
        is_over.set(true);
        world.time.sleep(MIN_STEPS * Duration::from_secs(2)).await;
        Err(Violation { promise: Promise::Live, problem: "the registry's work has stalled".into() })
    };
    commonware_macros::select! {
        ending = work(world, &is_over) => ending?,
        ending = story => ending?,
    }
    world.checkers.borrow_mut().live.deferred_lateness()
}

async fn work(world: &World, is_over: &Cell<bool>) -> Result<(), Violation> {
    let (mut model, mut dice) = (Model::default(), dice(world.seed, b'k', 0));
    for number in (0..).take_while(|number| *number < MIN_STEPS || !is_over.get()) {
        let step = Step::draw(&mut dice, &model, number);
        let mut next = model.clone();
        next.take(&step);
        world.progress.registry.borrow_mut().begins(&next);
        let (site, version, is_done) = match step.message(number, world.time.date()) {
            Message::Update(update) => send(world, update).await,
            Message::Order(action) => order(world, *action, number).await,
        };
        tracing::info!(?step, is_done, "a step of the registry's work is decided");
        Promise::Genuine.at(site, check(&mut model, &step, is_done, &version))?;
        world.progress.registry.borrow_mut().is_decided_by(version.height());
        let name = match &step {
            Step::Update { changes, .. } => changes[0].0,
            Step::Names(_, names) => names[0],
            _ => NAMES[0],
        };
        try_join_all(world.sites().map(|site| ask(world, site, name, &model))).await?;
    }
    Ok(())
}

fn check(model: &mut Model, step: &Step, is_done: bool, version: &Version) -> Result<()> {
    let verdict = if is_done { "carries out" } else { "refuses" };
    ensure!(model.take(step) == is_done, "unlike the model, it {verdict} {step:?}");
    compare::compare(model, version.state())
        .map_err(|error| error.context(format!("after {step:?}")))
}

/// An honest site, its version after a step, and whether that has taken effect.
type Decided = (Site, Arc<Version>, bool);

async fn send(world: &World, update: Bytes) -> Decided {
    let verdicts = world.sites().map(|site| clients::verdict(world, site, &update, Duration::ZERO));
    let mut honest = FuturesUnordered::from_iter(verdicts).filter(|it| std::future::ready(it.2));
    let (_, rcode, _) = honest.next().await.expect("most sites are honest");
    let request =
        Request::parse(update.clone(), &world.setup.cluster.origin).expect("it is an update");
    loop {
        if let Some((site, version)) =
            stored(world).find(|it| it.1.state().outcome(&request).is_some())
        {
            return (site, version, rcode == Rcode::NOERROR);
        }
        world.time.sleep(ASK_AGAIN).await;
    }
}

async fn order(world: &World, action: Action, number: u32) -> Decided {
    doubt::until_orders_can_be_proposed(world).await;
    // The lifetime makes each order differ from all before it.
    let mandate = doubt::mandate(world, action, 86_400 + u64::from(number));
    let decided = |(site, version): (Site, Arc<Version>)| {
        let exposed =
            world.warden(site).answering()?.replica.exposed().view().exposed.as_ref()?.height();
        let sealed = SealedDecision::of(&version, &mandate.proposal)?;
        let decision =
            sealed.verify(&mandate.proposal, &world.setup.cluster.origin, &version.key())?;
        (exposed >= version.height()).then_some((site, version, decision.is_ok()))
    };
    loop {
        doubt::submit(world, &mandate);
        world.time.sleep(ASK_AGAIN).await;
        if let Some(decided) = stored(world).find_map(decided) {
            return decided;
        }
    }
}

fn stored(world: &World) -> impl Iterator<Item = (Site, Arc<Version>)> {
    world.sites().filter_map(|site| {
        Some((site, world.warden(site).answering().filter(|it| it.is_honest())?.replica.stored()?))
    })
}

/// An honest answer that is not marked shows each hold and each release that has been acknowledged.
async fn ask(world: &World, site: Site, name: &str, model: &Model) -> Result<(), Violation> {
    let Some(process) = world.warden(site).answering() else { return Ok(()) };
    let mut query = Vec::new();
    dns::push_query(&mut query, 0, name, Rtype::NS, true);
    let Some(reply) = process.ask(&query).await.filter(|_| process.is_honest()) else {
        return Ok(());
    };
    let judged = dns::Reply::parse(&reply).and_then(|reply| {
        let expected = if model.exists(name) { Rcode::NOERROR } else { Rcode::NXDOMAIN };
        let is_right = reply.marked || [expected, Rcode::SERVFAIL].contains(&reply.rcode);
        ensure!(is_right, "it answers {} for {name}", reply.rcode);
        Ok(())
    });
    Promise::Saved.at(site, judged)
}

#[cfg(test)]
mod tests {
    use super::{super::workload, *};
    use septet_ledger::testing::{Keys, Log};

    /// Without consensus and faults there is time for far more steps. Halfway, the cluster is founded again.
    #[test]
    fn the_ledger_alone_agrees_with_the_model() {
        let mut refusals = std::collections::HashSet::new();
        for seed in 0..4 {
            let (script, mut keys) = (
                Script { bulk_registrars: KEYS.len() as u16, ..Script::quiet(7) },
                Keys::new(seed),
            );
            let (founders, zone) =
                ([(); 7].map(|()| keys.member(1)), workload::zone(&script).unwrap());
            let mut log = Log::of_zone(founders, keys, zone, |it| {
                it.registrars = workload::registrars(&script)
            });
            log.make_key();
            let (mut model, mut dice) = (Model::default(), dice(seed, b'k', 0));
            for number in 0..600 {
                if number == 300 {
                    log = log.successor();
                }
                log.sign_zone();
                let step = Step::draw(&mut dice, &model, number);
                let is_done = match step.message(number, Duration::from_millis(log.time_ms)) {
                    Message::Update(update) => {
                        log.append(|block| block.updates.push(update.clone()));
                        let outcome = log
                            .state()
                            .outcome(&Request::parse(update, &log.cluster.origin).unwrap());
                        outcome.unwrap().map_err(|refusal| refusals.insert(refusal)).is_ok()
                    }
                    Message::Order(action) => {
                        let mandate = log.mandate(*action);
                        log.append(|block| block.mandates.push(mandate.clone()));
                        let (version, proposal) =
                            (&log.versions.last().unwrap().0, &mandate.proposal);
                        let sealed = SealedDecision::of(version, proposal).unwrap();
                        sealed
                            .verify(proposal, &log.cluster.origin, &version.key())
                            .unwrap()
                            .is_ok()
                    }
                };
                let checked = check(&mut model, &step, is_done, &log.versions.last().unwrap().0);
                checked.unwrap_or_else(|error| {
                    panic!(
                        "seed {seed}, step {number}: {error:#}\n{:?}\n{:?}",
                        model.domains, model.reserved
                    )
                });
            }
        }
        use septet_ledger::update::Refusal::*;
        for refusal in
            [Braked, Locked, Reserved, HeldByOthers, DsOnly, NotBackend, NoSuchDelegation]
        {
            assert!(refusals.contains(&refusal), "no step was refused as {refusal:?}");
        }
    }
}
