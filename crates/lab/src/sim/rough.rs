//! What the seeds in [`SEEDS`] have beside the usual faults: sites that are far apart or behind
//! gateways, links that lose packets or stall, operators' orders, and the behaviours that other
//! seeds leave out.
//!
//! All checkers apply as they are. A stall or a heavy loss is a fault of its links while it lasts.
//! Distance and a light loss excuse nothing.

use super::{
    check::{Promise, Violation},
    faults::{self, Blow, take_over},
    planted::Bug,
    script::Script,
    workload::{self, INTRUDER, ORIGIN},
    world::{TICK, World},
};
use crate::{
    hostile::Attack,
    zone::{Dice, dice},
};
use ed25519_dalek::SigningKey;
use futures::future::{join_all, try_join_all};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use septet_ledger::{
    Delays, Quota, Registrar, Site,
    operators::{Action, Mandate, Operator, Proposal},
};
use septet_protocol::Timing;
use std::{collections::BTreeSet, ops::Range, time::Duration};

/// The seeds that draw them.
pub const SEEDS: Range<u64> = 35_000_000_000..36_000_000_000;

/// A seed's draws depend on this list, so a new behaviour goes into a new range of seeds.
const BEHAVIOURS: [Attack; 13] = {
    use Attack::*;
    [
        Starve,
        Grind,
        Stuff,
        Drip,
        Flood,
        Garble,
        HastyCensor,
        Revoke,
        HideRelease,
        Crumbs,
        Preload,
        Clog,
        Misdate,
    ]
};
/// These cost much real time for each simulated second, so they last only for [`FLOOD_TIME`].
const FLOODS: [Attack; 4] = [Attack::Flood, Attack::Crumbs, Attack::Preload, Attack::Clog];
const FLOOD_TIME: Duration = Duration::from_millis(400);
/// The longest one-way delays. Under attack the 2 s hold up to about 80 ms: see docs/latency.md.
const DELAYS_MS: [u64; 4] = [25, 50, 80, 80];
const LIGHT_LOSS: f64 = 0.01;
const HEAVY_LOSS: Range<f64> = 0.03..0.3;
/// For an order to be decided, from the end of the faults.
const ORDER_LIMIT: Duration = Duration::from_secs(45);
const RESEND: Duration = Duration::from_secs(1);

pub(super) fn script(seed: u64, bug: Option<Bug>) -> Script {
    let delay_ms = *DELAYS_MS.choose(&mut dice(seed, b'H', 0)).expect("it is not empty");
    let delays = Some(Delays::uniform(Duration::from_millis(delay_ms)));
    Script { delays, ..Script::draw(seed, bug) }
}

/// Returns when the last fault has passed, and every order is decided. Attackers may stay.
pub(super) async fn strike(world: &World) -> Result<(), Violation> {
    // So a late update fails the run at its end, and hides no worse fault.
    world.checkers.borrow_mut().live.defers_lateness = true;
    let blow = |number| Blow { world, dice: dice(world.seed, b'H', number) };
    if blow(1).dice.random_ratio(1, 3) {
        tracing::info!("fault: all links lose a few packets");
        links(world).for_each(|(a, b)| world.network.link(a, b, |link| link.loss = LIGHT_LOSS));
    }
    let mut gateways = blow(5);
    if gateways.dice.random_ratio(1, 4) {
        let sites = gateways.some_sites();
        tracing::info!(?sites, "sites call through gateways");
        let through = links(world).filter(|(from, _)| sites.contains(from));
        through.for_each(|(a, b)| world.network.link(a, b, |link| link.has_gateway = true));
    }
    let beside = async {
        while !faults::is_founded(world) && world.time.now() < faults::FOUNDING_LIMIT {
            world.time.sleep(TICK).await;
        }
        futures::join!(give_orders(blow(2)), spoil_links(blow(3)), attack(blow(4))).0
    };
    futures::join!(faults::strike(world), beside).1
}

fn links(world: &World) -> impl Iterator<Item = (Site, Site)> {
    world.sites().flat_map(|from| world.sites().map(move |to| (from, to)))
}

async fn spoil_links(mut blow: Blow<'_>) {
    let (world, script) = (blow.world, &blow.world.script);
    let (end, is_spoiled) = (world.time.now() + script.length, blow.dice.random_ratio(2, 3));
    let timing = Timing::new(&world.setup.cluster.genesis.settings);
    while is_spoiled && world.time.now() < end {
        world.time.sleep(blow.dice.random_range(Duration::ZERO..2 * script.mean_gap)).await;
        let sites = blow.some_sites();
        let is_struck = |(from, to): &(Site, Site)| sites.contains(from) != sites.contains(to);
        let struck = Vec::from_iter(links(world).filter(is_struck).filter(|_| blow.dice.random()));
        let is_ill_for = |length: Duration| {
            let until = world.time.now() + length;
            for &(from, to) in &struck {
                world.network.link(from, to, |link| link.slow_until = until.max(link.slow_until));
            }
        };
        if blow.dice.random() {
            tracing::info!(?struck, "fault: connections stall");
            struck.iter().for_each(|(from, to)| world.network.stall(*from, *to));
            is_ill_for(timing.dead_link(1, 2));
            continue;
        }
        let (loss, length) = (blow.dice.random_range(HEAVY_LOSS), blow.length());
        tracing::info!(?struck, loss, ?length, "fault: links lose many packets");
        // The last packet that is lost comes four delays late.
        is_ill_for(length + 4 * timing.delay);
        let usual = world.network.link(1, 2, |link| link.loss);
        let set =
            |loss| struck.iter().for_each(|&(a, b)| world.network.link(a, b, |l| l.loss = loss));
        set(loss);
        world.time.sleep(length).await;
        set(usual);
    }
}

async fn attack(mut blow: Blow<'_>) {
    let world = blow.world;
    // The first is where `starve` is aimed from.
    let gang = match blow.dice.random_range(0..4) {
        0 => vec![1, 4],
        1 => Vec::new(),
        _ => world.sites().sample(&mut blow.dice, world.setup.cluster.faults()),
    };
    let count = blow.dice.random_range(1..=2);
    let common = BTreeSet::from_iter(BEHAVIOURS.sample(&mut blow.dice, count).copied());
    let attackers = gang.into_iter().map(|site| {
        let mut blow = Blow { world, dice: dice(blow.dice.random(), b'b', 0) };
        let mut attacks = common.clone();
        attacks.extend(BEHAVIOURS.choose(&mut blow.dice).filter(|_| blow.dice.random()));
        async move {
            let latest = world.script.length / 3;
            world.time.sleep(blow.dice.random_range(Duration::ZERO..latest)).await;
            occupy(blow, site, attacks).await
        }
    });
    join_all(Vec::from_iter(attackers)).await;
}

/// An attacker takes `site` if the promises allow that, and may be put out after a while.
pub(super) async fn occupy(mut blow: Blow<'_>, site: Site, attacks: BTreeSet<Attack>) {
    let (world, length) = (blow.world, blow.world.script.length);
    if !blow.may_take(site) {
        return;
    }
    take_over(world, site, attacks.clone());
    if attacks.contains(&Attack::Drip) && faults::is_founded(world) {
        world.warden(site % world.script.sites + 1).recover(true);
    }
    let taken = world.warden(site).incarnation();
    world.time.sleep(FLOOD_TIME).await;
    for role in world.plan.borrow_mut().0.iter_mut().filter(|role| role.site == site) {
        role.attacks.retain(|attack| !FLOODS.contains(attack));
    }
    let processes = Vec::from_iter(world.warden(site).processes().cloned());
    let hostile = processes.iter().filter(|process| !process.is_honest());
    hostile.for_each(|process| process.tap.hostile.follow(&world.plan.borrow()));
    world.time.sleep(blow.dice.random_range(length / 3..length)).await;
    if blow.dice.random() && world.warden(site).incarnation().number == taken.number {
        blow.recover(site);
    }
}

async fn give_orders(mut blow: Blow<'_>) -> Result<(), Violation> {
    let (world, length) = (blow.world, blow.world.script.length);
    let deadline = world.time.now() + length + ORDER_LIMIT;
    let orders = (0..blow.dice.random_range(0..8)).map(|number| {
        let mandate = draw_mandate(&mut blow.dice, number, world);
        let after = blow.dice.random_range(Duration::ZERO..length);
        async move {
            world.time.sleep(after).await;
            super::doubt::until_orders_can_be_proposed(world).await;
            order(world, &mandate(), deadline).await
        }
    });
    try_join_all(Vec::from_iter(orders)).await.map(drop)
}

/// None of them touches the writers, or the number of names. Some cannot be carried out.
/// The result proposes the order, on the state of that moment.
fn draw_mandate<'a>(
    dice: &mut Dice,
    number: u8,
    world: &'a World,
) -> impl FnOnce() -> Mandate + use<'a> {
    let new_key = SigningKey::from_bytes(&dice.random());
    let public_key = new_key.verifying_key().to_bytes();
    let (intruder, site) = (format!("r{INTRUDER}"), dice.random_range(world.sites()));
    let name = format!("new{}", number % 2);
    let newcomer = Registrar { sig0_name: format!("{name}."), name: name.clone(), public_key };
    let action = match dice.random_range(0..9) {
        0 => Action::AddRegistrar(newcomer),
        1 => Action::ChangeKey(newcomer),
        2 => Action::Suspend { registrar: intruder },
        3 => Action::Reinstate { registrar: intruder },
        4 => Action::Move { delegation: format!("d1.{ORIGIN}"), to: Some(intruder) },
        5 => {
            let data = vec![format!("\"order {number}\"")];
            Action::SetRecords { name: ORIGIN.into(), rtype: "TXT".into(), ttl: 60, data }
        }
        6 => Action::ChangeOperator(Operator { name: "o3".into(), public_key }),
        7 => Action::CancelReplacement { site },
        _ => Action::SetQuota { registrar: Some(name), quota: Quota::DEFAULT },
    };
    let mut approvers = Vec::from([1, 2].map(workload::operator_key));
    if action.needs_administrators() {
        approvers.extend(world.sites().map(workload::administrator_key).chain([new_key]));
    }
    let (cluster, expires_s) = (world.setup.cluster.id, world.time.date().as_secs() as u32 + 3_600);
    move || {
        let action = super::doubt::bound(world, action);
        let proposal = Proposal { action, cluster, expires_s, nonce: [number; 16] };
        let mut mandate = Mandate { proposal, approvals: Vec::new() };
        approvers.iter().for_each(|key| mandate.approve(key));
        mandate
    }
}

/// Submits an order until f + 1 honest sites have stored its decision.
pub(super) async fn order(
    world: &World,
    mandate: &Mandate,
    deadline: Duration,
) -> Result<(), Violation> {
    let proposal = &mandate.proposal;
    tracing::info!(action = ?proposal.action, "an order is given");
    loop {
        let answering = world.sites().filter_map(|site| world.warden(site).answering());
        let honest = Vec::from_iter(answering.filter(|process| process.is_honest()));
        let stored = honest.iter().filter_map(|process| process.replica.stored());
        if stored.filter(|it| it.state().has_decided(proposal)).count()
            > world.setup.cluster.faults()
        {
            tracing::info!("an order is decided");
            return Ok(());
        }
        let void = Vec::from_iter(honest.iter().filter_map(|it| it.replica.order(mandate).err()));
        if world.time.now() > deadline {
            let problem = format!("{:?} is never decided, and is void: {void:?}", proposal.action);
            return Err(Violation { promise: Promise::Live, problem });
        }
        world.time.sleep(RESEND).await;
    }
}
