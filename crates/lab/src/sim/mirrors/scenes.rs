//! What befalls the mirrors, and their sites.

use super::{judge::Record, rack::Slot};
use crate::{
    sim::{
        Promise, Violation, clients,
        faults::{Blow, crash},
        machine::Crash,
        unsealed::cut_until,
        world::World,
    },
    zone::dice,
};
use rand::RngExt;
use septet_ledger::Site;
use septet_protocol::wire::Lane;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

const SECOND: Duration = Duration::from_secs(1);

fn slot(world: &World, site: Site) -> &Slot {
    world.rack.of(site).expect("the run has mirrors")
}

fn record(world: &World, site: Site) -> Record {
    *slot(world, site).record.borrow()
}

fn expect(holds: bool, promise: Promise, problem: &str) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation { promise, problem: problem.into() }) }
}

/// Pauses, cuts off, slows and restarts mirrors at random. Never ends.
pub async fn harm_mirrors(world: &World) {
    let mut blow = Blow { world, dice: dice(world.seed, b'M', 0) };
    loop {
        world.time.sleep(blow.dice.random_range(Duration::ZERO..2 * SECOND)).await;
        let (site, length) = (blow.dice.random_range(world.sites()), 2 * blow.length());
        let (slot, kind) = (slot(world, site), blow.dice.random_range(0..6));
        let (own, mut until) = (slot.machine.site, world.time.now() + length);
        let (from, to) = if blow.dice.random() { (own, site) } else { (site, own) };
        tracing::info!(site, kind, ?length, "fault: a mirror is harmed");
        match kind {
            0 => slot.machine.condition.lock().paused_until = until,
            1 => world.network.link(from, to, |link| link.cut_until = link.cut_until.max(until)),
            2 | 3 => until += lag(world, (from, to), length / 8, until),
            4 => world.network.break_between(own, site),
            _ => slot.restart(world, site),
        }
        let disturbed_until = &mut slot.record.borrow_mut().disturbed_until;
        *disturbed_until = (*disturbed_until).max(if kind < 4 { until } else { world.time.now() });
    }
}

/// All mirrors are frozen while they hold subleases. What their replicas send comes only after the first queries.
pub async fn frozen(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    world.time.sleep(2 * SECOND).await;
    let pause = world.time.now()..world.time.now() + 2 * SECOND;
    for site in world.sites() {
        let (slot, back_at) = (slot(world, site), pause.end + SECOND / 4);
        let mut condition = slot.machine.condition.lock();
        condition.frozen.push(pause.clone());
        condition.paused_until = pause.end;
        drop(condition);
        world.network.link(site, slot.machine.site, |link| link.cut_until = back_at);
        slot.record.borrow_mut().disturbed_until = back_at;
    }
    world.time.until(pause.end + SECOND).await;
    clients::wait_until_all_is_well(world).await
}

fn lag(world: &World, (from, to): (Site, Site), lag: Duration, until: Duration) -> Duration {
    world.network.link(from, to, |link| (link.slow_until, link.lag) = (until, lag));
    lag
}

/// One mirror keeps starting empty, asks without a pause, and then stops reading. Never ends.
pub async fn be_hostile(world: &World) {
    let (slot, mut dice) = (world.rack.hostile().expect("it is there"), dice(world.seed, b'M', 1));
    loop {
        world.time.sleep(SECOND / 10).await;
        let (mirror, life) = slot.running();
        mirror.exposed.demand().raise(life.machine.uptime() + SECOND / 20);
        world.time.sleep(SECOND / 10).await;
        world.network.stall(slot.site, slot.machine.site);
        world.time.sleep(dice.random_range(Duration::ZERO..2 * SECOND)).await;
        slot.restart(world, slot.site);
    }
}

pub async fn recoveries(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    // One mirror is far from its replica.
    lag(world, (1, slot(world, 1).machine.site), SECOND / 20, 1_000 * SECOND);
    world.time.sleep(SECOND / 2).await;
    let refusals = || world.sites().map(|site| record(world, site).refusals).sum::<usize>();
    let before = refusals();
    for (site, is_cold, number) in [(2, false, 2), (3, true, 2), (2, false, 3)] {
        world.warden(site).recover(is_cold);
        let is_over = || {
            let warden = world.warden(site);
            warden.incarnation().number == number && warden.is_settled()
        };
        world.wait_for("a recovery", is_over).await?;
        let answers = record(world, site).answers;
        world.wait_for("a mirror's answer", || record(world, site).answers > answers + 3).await?;
    }
    expect(refusals() == before, Promise::Live, "a mirror has refused a query in a recovery")
}

pub async fn cut_off(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    cut_until(world, 2, world.time.now() + 3 * SECOND);
    world.time.sleep(3 * SECOND).await;
    let answers = record(world, 2).answers;
    world.wait_for("the mirror's return", || record(world, 2).answers > answers).await
}

pub async fn outage(world: &World) -> Result<(), Violation> {
    const SURVIVORS: [Site; 3] = [1, 2, 3];
    clients::wait_until_all_is_well(world).await?;
    // The survivors get no more shares or versions, so they fence an update and never serve it.
    for process in world.sites().filter_map(|site| world.warden(site).answering()) {
        process.tap.withholds_versions.store(true, Relaxed);
        process.tap.lose(Some(Arc::new(|lane, to, bytes| {
            let is_share = |it: septet_protocol::wire::SigningMessage| it.packet.round() == 2;
            let is_for_survivor = lane == Lane::Signing && SURVIVORS.contains(&to.site);
            is_for_survivor && borsh::from_slice(bytes).is_ok_and(is_share)
        })));
    }
    let sent = world.progress.sent[0].get();
    let is_saved = || {
        world.checkers.borrow_mut().live.disturb(&[]);
        world.progress.saved[0].get() > sent
    };
    world.wait_for("an update", is_saved).await?;
    for site in world.sites().filter(|site| !SURVIVORS.contains(site)) {
        crash(world, site, Crash::Kill, world.time.now() + 60 * SECOND);
    }
    world.time.sleep(3 * SECOND).await;
    let before = SURVIVORS.map(|site| record(world, site).answers);
    let all_serve = || SURVIVORS.iter().zip(before).all(|(it, n)| record(world, *it).answers > n);
    commonware_macros::select! {
        violation = clients::ask_steadily(world, crate::sim::workload::Question::Ds(1)) => Err(violation),
        () = world.time.sleep(2 * SECOND) => {
            expect(all_serve(), Promise::Live, "a survivor's mirror is dark in an outage")
        },
    }
}

pub async fn misled(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    slot(world, 2).restart(world, 3);
    slot(world, 2).record.borrow_mut().disturbed_until = 1_000 * SECOND;
    let before = record(world, 2).answers;
    world.time.sleep(SECOND).await;
    expect(record(world, 2).answers == before, Promise::Genuine, "a site has a second voice")
}
