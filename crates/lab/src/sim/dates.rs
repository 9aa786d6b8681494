//! An act for some runs: wall clocks that are wrong by seconds to years, and long stops of the whole
//! cluster, after which an administrator confirms the date if it is right.
//!
//! The checkers validate every answer and every new signature at the true time. Once the clocks are
//! right, updates must be saved again within 10 s.

use super::{
    check::{Promise, Violation},
    clients, doubt,
    faults::{self, Blow, take_over},
    machine::{Crash, HARMLESS_SKEW_MS},
    world::{TICK, World},
};
use crate::{hostile::Attack, zone::dice};
use commonware_macros::select;
use rand::{RngExt, seq::IteratorRandom};
use septet_ledger::{Block, CannotVote, MAX_DATE_STEP_MS, Site, operators::Action};
use septet_replica::Confirmation;
use std::{cell::Cell, collections::BTreeSet, time::Duration};

const HOUR_MS: f64 = 3_600_000.0;
const MAX_ERROR_MS: f64 = 3.0 * 365.0 * 24.0 * HOUR_MS;
/// Long enough for the timeouts of consensus to back off as far as they can.
const LONG_STEP: Duration = Duration::from_secs(100);
/// A longer leap of the odometer voids an order to take the date back.
const VOIDING_LEAP_S: i64 = 30;

/// What the clients and checkers must know of this act.
#[derive(Default)]
pub struct Stop {
    /// The act has begun. Until then no signature may expire.
    pub has_begun: Cell<bool>,
    /// Writers send nothing new, since an update that waits through the stop would expire.
    pub is_near: Cell<bool>,
    /// The Unix time at which a stop began that signatures may not have outlasted, until all are
    /// renewed.
    pub stale_since_s: Cell<Option<u32>>,
    /// The present fault has touched more than f sites, so updates have 10 s and not 2 s.
    pub is_beyond_f: Cell<bool>,
    /// The clocks are right again, but were ahead where too few uptimes could refute that. Setting
    /// them right then looks like a step back, and only the operators can say that it is none.
    may_need_order: Cell<bool>,
}

/// For a cluster in which all is well.
pub async fn strike(world: &World) -> Result<(), Violation> {
    let mut blow = Blow { world, dice: dice(world.seed, b't', 0) };
    if !blow.dice.random_ratio(1, 3) {
        return Ok(());
    }
    world.stop.has_begun.set(true);
    let attackers = blow.dice.random_range(0..=world.setup.cluster.faults());
    for site in world.sites().sample(&mut blow.dice, attackers) {
        if blow.may_take(site) {
            take_over(world, site, [Attack::FalseTime].into());
        }
    }
    for _ in 0..blow.dice.random_range(1..=2) {
        let fault = async {
            match blow.dice.random_ratio(1, 3) {
                true => stop_all(&mut blow).await?,
                false => step_clocks(&mut blow).await,
            }
            clients::wait_until_all_is_well(world).await
        };
        select! {
            ending = fault => ending?,
            _ = excuse_the_two_seconds(world) => {},
            _ = take_date_back_if_asked(world) => {},
        }
        world.stop.may_need_order.set(false);
        world.stop.is_beyond_f.set(false);
    }
    Ok(())
}

/// Only for a fault beyond f sites. The limit of 10 s goes on applying.
pub async fn excuse_the_two_seconds(world: &World) {
    loop {
        if world.stop.is_beyond_f.get() {
            world.checkers.borrow_mut().live.disturb(&[]);
        }
        world.time.sleep(TICK).await;
    }
}

/// Operators who are told by status that the date has gone back, and who may be needed, order that.
/// As the runbook says, they propose it anew if the end of a standstill has made it void, and only then.
async fn take_date_back_if_asked(world: &World) {
    // How far the odometer was ahead of the true date at their last proposal.
    let mut proposed_at_lead_s = None;
    loop {
        world.time.sleep(25 * TICK).await;
        if !world.stop.may_need_order.get() {
            continue;
        }
        let honest = |site| world.warden(site).answering().filter(|process| process.is_honest());
        let reports = world.sites().filter_map(honest).map(|process| process.replica.status());
        let is_recent = |date_ms: u64| date_ms.abs_diff(self::date_ms(world)) < 20_000;
        let asking =
            reports.filter(|it| it.date_jump_ms < 0 && it.log_date_ms.is_some_and(is_recent));
        let Some(odometer_s) = asking.filter_map(|report| report.odometer_s).max() else {
            continue;
        };
        let not_before_s = world.time.date().as_secs() as u32;
        let lead_s = odometer_s as i64 - i64::from(not_before_s);
        if proposed_at_lead_s.is_none_or(|then_s| lead_s > then_s + VOIDING_LEAP_S) {
            tracing::info!("the operators take the date back");
            let action = Action::TakeDateBack { not_before_s, odometer_s };
            doubt::submit(world, &doubt::mandate(world, action, 600));
            proposed_at_lead_s = Some(lead_s);
        }
    }
}

/// From a second to years, either way. Half are hours, where the limit of a day is near.
fn draw_error_ms(blow: &mut Blow) -> i64 {
    let size_ms = match blow.dice.random() {
        true => blow.dice.random_range(12.0..26.0) * HOUR_MS,
        false => 1_000.0 * (MAX_ERROR_MS / 1_000.0).powf(blow.dice.random()),
    };
    if blow.dice.random() { size_ms as i64 } else { -size_ms as i64 }
}

pub fn set_clocks(blow: &mut Blow, sites: &[Site], error_ms: i64) {
    for site in sites {
        let skew_ms = error_ms + blow.world.script.draw_skew_ms(&mut blow.dice);
        blow.world.warden(*site).machine.set_clock(skew_ms);
    }
}

/// Steps some clocks up to three times, while replicas restart and recover, and sets them right.
async fn step_clocks(blow: &mut Blow<'_>) {
    let (world, step_ms) = (blow.world, draw_error_ms(blow));
    let sites: Vec<_> =
        if blow.dice.random() { world.sites().collect() } else { blow.some_sites() };
    let is_hostile = |site| world.warden(site).incarnation().is_compromised.get();
    let faulty = world.sites().filter(|site| sites.contains(site) || is_hostile(*site)).count();
    world.stop.is_beyond_f.set(faulty > world.setup.cluster.faults());
    let mut unaware = BTreeSet::from_iter(world.sites().filter(|site| is_hostile(*site)));
    unaware.extend(world.sites().filter(|site| is_benched_without_uptime(world, *site)));
    let mut was_ahead = false;
    for count in 1..=blow.dice.random_range(1..=3) {
        let error_ms = if blow.dice.random() { count * step_ms } else { draw_error_ms(blow) };
        let is_long = blow.dice.random_ratio(1, 30);
        let length = if is_long { LONG_STEP } else { 2 * blow.length() };
        tracing::info!(?sites, error_ms, ?length, "fault: the date is wrong");
        set_clocks(blow, &sites, error_ms);
        was_ahead |= can_put_log_ahead(world, &sites, error_ms);
        world.time.sleep(length / 2).await;
        let (soon, others) = (world.time.now() + length / 4, blow.some_sites());
        match blow.dice.random_range(0..5) {
            0 => world.sites().for_each(|site| blow.kill(site, soon)),
            1 => {
                others.iter().for_each(|site| blow.cut_power(*site, soon));
                unaware.extend(others);
            }
            2 => blow.recover(others[0]),
            _ => {}
        }
        world.time.sleep(length / 2).await;
    }
    set_clocks(blow, &sites, 0);
    world.stop.may_need_order.set(was_ahead && unaware.len() >= world.setup.cluster.quorum());
}

/// Whether `site` is benched, and has been rebooted or replaced since it last led.
fn is_benched_without_uptime(world: &World, site: Site) -> bool {
    let warden = world.warden(site);
    let boot_id = warden.machine.condition.lock().booted_at.as_millis() as u32;
    let own = Block { leader: site, boot_id, uptime_ms: u64::MAX, ..Block::default() };
    warden.answering().and_then(|process| process.replica.stored()).is_some_and(|version| {
        let state = version.state();
        state.affairs.schedule.out().any(|out| out == site)
            && state.progress.clock.expected_by_leader(&own).is_none()
    })
}

/// Whether a quorum may vote for a date ahead, if the clocks of `sites` have this error.
fn can_put_log_ahead(world: &World, sites: &[Site], error_ms: i64) -> bool {
    let is_hostile = |site| world.warden(site).incarnation().is_compromised.get();
    let voters = world.sites().filter(|site| sites.contains(site) || is_hostile(*site));
    error_ms > 0 && voters.count() >= world.setup.cluster.quorum()
}

/// Ends all processes, and lets `length` pass at once. The writers pause until they are told to go on.
pub async fn halt(world: &World, length: Duration, crash: Crash) -> Result<(), Violation> {
    let progress = &world.progress;
    world.stop.is_near.set(true);
    world.wait_for("a pause in the updates", || progress.sent == progress.saved).await?;
    tracing::info!(?length, ?crash, "fault: the whole cluster stops");
    for site in world.sites() {
        faults::crash(world, site, crash, world.time.now() + 10 * TICK);
        let machine = world.warden(site).machine.clone();
        machine.condition.lock().sit_out(length, crash);
    }
    world.stop.is_beyond_f.set(true);
    if length.as_secs() > u64::from(world.script.lifetime_s) / 4 {
        world.stop.stale_since_s.set(Some(world.time.date().as_secs() as u32));
    }
    world.time.skip(length);
    Ok(())
}

/// Stops all sites for minutes to years. Some may come back with a wrong date at first.
async fn stop_all(blow: &mut Blow<'_>) -> Result<(), Violation> {
    let world = blow.world;
    let length = Duration::from_millis(draw_error_ms(blow).unsigned_abs());
    let crash = if blow.dice.random() { Crash::Kill } else { Crash::TornPowerLoss };
    halt(world, length, crash).await?;

    let must_ask = length.as_millis() as u64 > MAX_DATE_STEP_MS + 2 * HOUR_MS as u64;
    if blow.dice.random() {
        // A date within a day of the last seal could not be told from the right one.
        let (sites, error_ms) = (blow.some_sites(), draw_error_ms(blow).abs());
        tracing::info!(?sites, error_ms, "fault: the date is wrong");
        set_clocks(blow, &sites, error_ms);
        let was_ahead = can_put_log_ahead(world, &sites, error_ms);
        world.time.sleep(2 * blow.length()).await;
        set_clocks(blow, &sites, 0);
        // Uptimes that ran through the stop refute a step unless it is within their own error.
        let is_within_error = error_ms < length.as_millis() as i64 / 32 + 60_000;
        let is_believed = !matches!(crash, Crash::Kill) || is_within_error;
        world.stop.may_need_order.set(was_ahead && is_believed);
    }
    world.time.sleep(Duration::from_secs(2)).await;
    let newest_ms = world.sites().filter_map(|site| stored_date_ms(world, site)).max();
    if must_ask && newest_ms.is_some_and(|ms| ms + MAX_DATE_STEP_MS > date_ms(world)) {
        let problem = "the log went on after a long stop with no confirmation".into();
        return Err(Violation { promise: Promise::Genuine, problem });
    }
    world.stop.is_near.set(false);

    let is_renewed = |site| {
        let expiry_s = world.warden(site).answering()?.replica.status().earliest_expiry_s?;
        let is_stored = stored_date_ms(world, site)? + 5_000 > date_ms(world);
        Some(is_stored && 1_000 * expiry_s > date_ms(world))
    };
    let is_over = || {
        world.sites().for_each(|site| confirm_if_asked(world, site));
        world.sites().all(|site| is_renewed(site) == Some(true))
    };
    world.wait_for("the renewal after a long stop", is_over).await?;
    clients::wait_until_all_is_well(world).await?;
    world.stop.stale_since_s.set(None);
    Ok(())
}

/// An administrator who is asked, and finds the date right, starts the warden with its word.
fn confirm_if_asked(world: &World, site: Site) {
    let (mut warden, now) = (world.warden(site), world.time.now());
    let objection = warden.answering().and_then(|process| process.replica.status().cannot_vote);
    let machine = warden.machine.clone();
    let skew_ms = machine.condition.lock().skew_ms;
    if objection == Some(CannotVote::DateUnconfirmed) && skew_ms.abs() <= HARMLESS_SKEW_MS {
        tracing::info!(site, "an administrator confirms the date");
        let (date_ms, uptime_ms) =
            (date_ms(world).saturating_add_signed(skew_ms), machine.uptime().as_millis() as u64);
        warden.crash(Crash::Kill, now);
        machine.condition.lock().confirmation = Some(Confirmation { date_ms, uptime_ms });
    }
}

fn date_ms(world: &World) -> u64 {
    world.time.date().as_millis() as u64
}

fn stored_date_ms(world: &World, site: Site) -> Option<u64> {
    Some(world.warden(site).answering()?.replica.stored()?.seal().claim.time_ms)
}
