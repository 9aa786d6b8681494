//! The story of the seeds in [`SEEDS`]: a power cut of hours, and a step of all clocks that may last
//! for hours, during which the operators change a registrar's key.
//!
//! No update may get two verdicts, no valid one may be refused, and no update or order that has
//! expired may take effect. The usual writers and checkers run beside that.

use super::{
    check::{Promise, Violation},
    clients,
    dates::{excuse_the_two_seconds, halt, set_clocks},
    faults::{Blow, take_over},
    machine::Crash,
    script::Script,
    workload::{self, INTRUDER, ORIGIN},
    world::{TICK, World},
};
use crate::{dns, hostile::Attack, zone::dice};
use anyhow::anyhow;
use bytes::Bytes;
use commonware_macros::select;
use domain::base::iana::{Rcode, Rtype};
use ed25519_dalek::SigningKey;
use futures::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use septet_ledger::{
    Quota, Registrar, State, Version,
    operators::{Action, Mandate, Proposal},
    update,
};
use septet_zone::Validity;
use std::{ops::Range, sync::Arc, time::Duration};

/// The seeds that play it.
pub const SEEDS: Range<u64> = 26_000_000_000..27_000_000_000;
/// What the first six reach.
pub const EVENTS: [&str; 5] = [
    "fault: a power cut of hours",
    "fault: a step forward lasts for hours",
    "fault: a step back lasts for hours",
    "a key is changed during a step",
    "a full quota of outcomes is used again",
];

/// The registrar whose updates are watched.
const REGISTRAR: u16 = INTRUDER + 1;
const OUTCOMES: u32 = 8;
const HOUR_S: u64 = 3_600;
const PAUSE: Duration = Duration::from_millis(250);

pub(super) fn script(seed: u64) -> Script {
    let sites = if dice(seed, b'T', 0).random_ratio(1, 4) { 7 } else { 4 };
    Script { bulk_registrars: 1, lifetime_s: 14 * 86_400, ..Script::quiet(sites) }
}

pub(super) async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    world.stop.has_begun.set(true);
    select! {
        ending = strike(world) => ending,
        _ = excuse_the_two_seconds(world) => unreachable!("it never ends"),
    }
}

async fn strike(world: &World) -> Result<(), Violation> {
    let mut blow = Blow { world, dice: dice(world.seed, b'T', 1) };
    let liar = blow.dice.random::<bool>().then(|| blow.dice.random_range(world.sites()));
    let (old_key, new_key) = (workload::key_of(REGISTRAR), SigningKey::from_bytes(&[26; 32]));
    let (name, sig0_name) = (format!("r{REGISTRAR}"), format!("r{REGISTRAR}."));
    let quota = Quota { outcomes: OUTCOMES, ..Quota::DEFAULT };
    order(world, Action::SetQuota { registrar: Some(name.clone()), quota }).await?;

    // One is saved and forgotten. The others expire before any site has seen them.
    let [saved, lost] = [0, 1].map(|id| signed(world, &old_key, id, 4));
    let void = mandate(world, Action::Thaw, 4);
    save(world, &saved).await?;
    world.time.sleep(Duration::from_secs(10)).await;

    if blow.dice.random() {
        tracing::info!("fault: a power cut of hours");
        let length = Duration::from_secs(blow.dice.random_range(HOUR_S..8 * HOUR_S));
        halt(world, length, Crash::TornPowerLoss).await?;
        go_on(world).await?;
        for id in 0..OUTCOMES as u16 + 2 {
            save(world, &signed(world, &old_key, 100 + id, 3)).await?;
            world.time.sleep(Duration::from_secs(1)).await;
        }
        tracing::info!("a full quota of outcomes is used again");
    }

    // Only now, since it keeps the log's date ahead by more than the updates above are signed for.
    liar.into_iter().for_each(|site| take_over(world, site, [Attack::FalseTime].into()));
    let step_ms = 1_000 * blow.dice.random_range(HOUR_S / 5..HOUR_S) as i64;
    let (is_forward, sites) = (blow.dice.random(), Vec::from_iter(world.sites()));
    world.stop.is_near.set(true);
    world
        .wait_for("a pause in the updates", || world.progress.sent == world.progress.saved)
        .await?;
    world.stop.is_beyond_f.set(true);
    let error_ms = if is_forward { step_ms } else { -step_ms };
    set_clocks(&mut blow, &sites, error_ms);
    if blow.dice.random() {
        match is_forward {
            true => tracing::info!("fault: a step forward lasts for hours"),
            false => tracing::info!("fault: a step back lasts for hours"),
        }
        let length = Duration::from_secs(blow.dice.random_range(4 * HOUR_S..14 * HOUR_S));
        halt(world, length, Crash::Kill).await?;
    }
    world.stop.is_near.set(false);
    let follows = |state: &State| {
        let date_ms = (world.time.date().as_millis() as u64).saturating_add_signed(error_ms);
        state.progress.time_ms.abs_diff(date_ms) < 15_000
    };
    world.wait_for("the log's step", || everywhere(world, follows)).await?;
    world.time.sleep(Duration::from_secs(3)).await;

    let valid = signed(world, &old_key, 2, 60);
    hear(world, &valid, "a valid update", true).await?;
    submit(world, &void);
    hear(world, &lost, "an expired update", false).await?;
    let public_key = new_key.verifying_key().to_bytes();
    order(world, Action::ChangeKey(Registrar { name, sig0_name, public_key })).await?;
    tracing::info!("a key is changed during a step");
    hear(world, &saved, "a saved update", true).await?;

    set_clocks(&mut blow, &sites, 0);
    go_on(world).await?;
    // A new key counts from 10 s after its order, and a leader's date may be ahead by as much.
    world.time.sleep(Duration::from_secs(20)).await;
    save(world, &signed(world, &new_key, 3, 60)).await?;
    hear(world, &saved, "a saved update", true).await?;
    if !everywhere(world, |state| !state.has_decided(&void.proposal)) {
        let problem = "an order that had expired has taken effect".into();
        return Err(Violation { promise: Promise::Genuine, problem });
    }
    Ok(())
}

async fn go_on(world: &World) -> Result<(), Violation> {
    world.stop.is_near.set(false);
    clients::wait_until_all_is_well(world).await?;
    world.stop.is_beyond_f.set(false);
    Ok(())
}

/// Whether that `holds` of the newest stored version at every site.
fn everywhere(world: &World, holds: impl Fn(&State) -> bool) -> bool {
    let stored = |site| world.warden(site).answering()?.replica.stored();
    world.sites().all(|site| stored(site).is_some_and(|version| holds(version.state())))
}

/// An update that changes nothing, signed at the true time.
fn signed(world: &World, key: &SigningKey, id: u16, lifetime_s: u32) -> Bytes {
    let mut message = [id, 0x2800, 1, 0, 0, 0].map(u16::to_be_bytes).concat();
    dns::push_question(&mut message, ORIGIN, Rtype::SOA);
    let (signer, now_s) = (format!("r{REGISTRAR}.").parse(), world.time.date().as_secs() as u32);
    let validity = Validity { inception: now_s, expiration: now_s + lifetime_s };
    update::sign(message, &signer.expect("it is a name"), key, validity).into()
}

/// The newest version that an honest site has stored, which is what an order is proposed on.
fn newest_honest(world: &World) -> Option<Arc<Version>> {
    let answering = world.sites().filter_map(|site| world.warden(site).answering());
    let stored = answering.filter(|it| it.is_honest()).filter_map(|it| it.replica.stored());
    stored.max_by_key(|it| it.height())
}

/// Returns as soon as there is such a version.
pub(super) async fn until_orders_can_be_proposed(world: &World) {
    while newest_honest(world).is_none() {
        world.time.sleep(Duration::from_millis(50)).await;
    }
}

/// `action` under the condition that `septet operator propose` would give it now.
pub(super) fn bound(world: &World, action: Action) -> Action {
    if !action.needs_condition() {
        return action;
    }
    let version = newest_honest(world).expect("an order is proposed while a site answers");
    action.bound(&world.setup.cluster, version.state())
}

pub(super) fn mandate(world: &World, action: Action, lifetime_s: u64) -> Mandate {
    let expires_s = (world.time.date().as_secs() + lifetime_s) as u32;
    let (action, cluster) = (bound(world, action), world.setup.cluster.id);
    let proposal = Proposal { action, cluster, expires_s, nonce: [0; 16] };
    let mut mandate = Mandate { proposal, approvals: Vec::new() };
    (1..=2).for_each(|operator| mandate.approve(&workload::operator_key(operator)));
    mandate
}

pub(super) fn submit(world: &World, mandate: &Mandate) {
    for process in world.sites().filter_map(|site| world.warden(site).answering()) {
        let _void_there = process.replica.order(mandate);
    }
}

async fn order(world: &World, action: Action) -> Result<(), Violation> {
    let mandate = mandate(world, action, 24 * HOUR_S);
    let is_decided = || everywhere(world, |state| state.has_decided(&mandate.proposal));
    submit(world, &mandate);
    world.wait_for("a decision on an order", is_decided).await
}

/// Sends `update` to all honest sites, and fails on any verdict but NOERROR, and on that
/// too unless it `may_be_saved`. Gives the number of verdicts.
async fn hear(
    world: &World,
    update: &Bytes,
    what: &str,
    may_be_saved: bool,
) -> Result<usize, Violation> {
    let honest = |site| Some((site, world.warden(site).answering().filter(|it| it.is_honest())?));
    let ask = async |(site, process): (_, std::rc::Rc<super::process::Process>)| {
        select! {
            verdict = process.replica.submit(update.clone()) => Some((site, verdict)),
            _ = world.time.sleep(200 * TICK) => None,
        }
    };
    let asked: FuturesUnordered<_> = world.sites().filter_map(honest).map(ask).collect();
    let verdicts = asked.collect::<Vec<_>>().await.into_iter().flatten();
    let verdicts = Vec::from_iter(verdicts.filter(|(_, it)| it.rcode != Rcode::SERVFAIL));
    for (site, verdict) in &verdicts {
        if verdict.rcode != Rcode::NOERROR || !may_be_saved {
            let problem = anyhow!("{what} gets {}: {:?}", verdict.rcode, verdict.reason);
            return Promise::Saved.at(*site, Err(problem));
        }
    }
    Ok(verdicts.len())
}

async fn save(world: &World, update: &Bytes) -> Result<(), Violation> {
    let deadline = world.time.now() + Duration::from_secs(2);
    while hear(world, update, "a valid update", true).await? <= world.setup.cluster.faults() {
        if world.time.now() > deadline {
            let problem = "a valid update of the watched registrar is not saved".into();
            return Err(Violation { promise: Promise::Live, problem });
        }
        world.time.sleep(PAUSE).await;
    }
    Ok(())
}
