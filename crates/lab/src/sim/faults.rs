//! Strikes the cluster.
//!
//! What passes may hit any number of sites, since only P5 depends on how many are up. What lasts
//! until a recovery, an attacker or a lost disk, hits no more than f at once.

use super::{
    machine::HARMLESS_SKEW_MS,
    machine::{Crash, USUAL_FLUSH},
    planted::Bug,
    warden::VERSIONS,
    world::{TICK, World},
};
use crate::{
    hostile::{Attack, Role},
    zone::{Dice, dice},
};
use clap::ValueEnum;
use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use septet_ledger::{MAX_CLOCK_SKEW_MS, Site};
use std::{collections::BTreeSet, time::Duration};

/// A run whose founding takes longer goes on, and fails at its end.
pub const FOUNDING_LIMIT: Duration = Duration::from_secs(30);
/// How long after putting back an old disk an operator asks for a recovery.
const OPERATOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Processes die, and what they wrote stays in the cache.
    Kill,
    PowerLoss,
    /// At all sites at once.
    Blackout,
    Pause,
    /// One way or both.
    Partition,
    /// Some links are far slower than their setting.
    Lag,
    BrokenConnections,
    SlowDisk,
    /// A wall clock is wrong by more than voters allow.
    WrongClock,
    /// The data folder, or the versions in it, are put back as they were.
    OldDisk,
    /// The versions are lost, or the votes too, or the secrets too.
    EmptyDisk,
    Recovery,
    /// It is put out by a recovery, or stays to the end.
    Attacker,
}

impl Fault {
    #[rustfmt::skip]
    pub const ALL: [Self; 13] = [
        Self::Kill, Self::PowerLoss, Self::Blackout, Self::Pause, Self::Partition, Self::Lag,
        Self::BrokenConnections, Self::SlowDisk, Self::WrongClock, Self::OldDisk, Self::EmptyDisk,
        Self::Recovery, Self::Attacker,
    ];
}

/// Returns when the last fault has passed.
pub async fn strike(world: &World) {
    let (script, time) = (&world.script, &world.time);
    if world.setup.bug == Some(Bug::SmallQuorum) {
        for site in world.sites().take(world.setup.cluster.faults() + 1) {
            take_over(world, site, [Attack::FalseLease].into());
        }
    }
    while !script.strikes_early && !is_founded(world) && time.now() < FOUNDING_LIMIT {
        time.sleep(TICK).await;
    }
    let dice = &mut dice(world.seed, b'f', 0);
    let blows: FuturesUnordered<LocalBoxFuture<()>> = FuturesUnordered::new();
    let mut after = dice.random_range(Duration::ZERO..script.mean_gap);
    while after < script.length {
        let fault = *script.faults.choose(dice).expect("a script has a fault");
        let blow = Blow { world, dice: crate::zone::dice(dice.random(), b'b', 0) };
        blows.push(time.sleep(after).then(move |()| blow.deal(fault)).boxed_local());
        after += dice.random_range(Duration::ZERO..2 * script.mean_gap);
    }
    let dice = &mut crate::zone::dice(world.seed, b'd', 1);
    let mut after = dice.random_range(Duration::ZERO..script.mean_gap);
    while let Some(&fault) = script.disk_faults.choose(dice).filter(|_| after < script.length) {
        let blow = Blow { world, dice: crate::zone::dice(dice.random(), b'b', 0) };
        blows.push(time.sleep(after).then(move |()| fault.deal(blow)).boxed_local());
        after += dice.random_range(Duration::ZERO..4 * script.mean_gap);
    }
    blows.push(step_clocks(world).boxed_local());
    blows.count().await;
}

/// In every third run the clocks keep jumping, beside the faults. That excuses nothing.
async fn step_clocks(world: &World) {
    let (dice, end) = (&mut dice(world.seed, b'k', 0), world.time.now() + world.script.length);
    let is_restless = dice.random_ratio(1, 3);
    while is_restless && world.time.now() < end {
        for machine in world.sites().map(|site| world.warden(site).machine.clone()) {
            let is_wrong = machine.condition.lock().skew_ms.abs() > HARMLESS_SKEW_MS;
            let skew_ms = dice.random_range(-HARMLESS_SKEW_MS..=HARMLESS_SKEW_MS);
            if dice.random() && !is_wrong {
                tracing::info!(site = machine.site, skew_ms, "a clock is stepped");
                machine.set_clock(skew_ms);
            }
        }
        world.time.sleep(dice.random_range(Duration::ZERO..world.script.length / 3)).await;
    }
}

/// An incarnation's whole data folder, or only its folders of versions.
fn data_of(incarnation: u64, with_votes: bool) -> Vec<String> {
    match with_votes {
        true => vec![format!("data/{incarnation}")],
        false => VERSIONS.map(|folder| format!("data/{incarnation}/{folder}")).into(),
    }
}

pub fn is_founded(world: &World) -> bool {
    world.checkers.borrow().is_founded()
}

pub fn take_over(world: &World, site: Site, attacks: BTreeSet<Attack>) {
    let role = Role { site, attacks };
    tracing::info!(%role, "fault: an attacker takes a site");
    world.warden(site).incarnation().is_compromised.set(true);
    let mut plan = world.plan.borrow_mut();
    plan.0.retain(|old| world.warden(old.site).incarnation().is_compromised.get());
    plan.0.push(role);
    for site in plan.gang() {
        let warden = world.warden(site);
        let taken = warden.processes().filter(|process| !process.is_honest());
        taken.for_each(|process| process.tap.hostile.follow(&plan));
    }
}

/// Ends all of a site's processes. Without power, peers hear nothing of that until it is back.
pub fn crash(world: &World, site: Site, crash: Crash, until: Duration) {
    world.warden(site).crash(crash, until);
    for other in world.sites().filter(|other| *other != site && crash != Crash::Kill) {
        cut(world, site, other, until);
        cut(world, other, site, until);
    }
}

fn cut(world: &World, from: Site, to: Site, until: Duration) {
    world.network.link(from, to, |link| link.cut_until = link.cut_until.max(until));
}

pub struct Blow<'a> {
    pub world: &'a World,
    pub dice: Dice,
}

impl Blow<'_> {
    async fn deal(mut self, fault: Fault) {
        let (world, sites, length) = (self.world, self.some_sites(), self.length());
        let end = world.time.now() + length;
        let note = |what: &str| tracing::info!(?sites, ?length, "fault: {what}");
        match fault {
            Fault::Kill => {
                note("processes are killed");
                sites.iter().for_each(|site| self.kill(*site, end));
            }
            Fault::PowerLoss => {
                note("power is lost");
                sites.iter().for_each(|site| self.cut_power(*site, end));
            }
            Fault::Blackout => {
                tracing::info!(?length, "fault: power is lost everywhere");
                for site in world.sites() {
                    let end = end - self.dice.random_range(Duration::ZERO..length / 2);
                    self.cut_power(site, end);
                }
            }
            Fault::Pause => {
                note("machines are paused");
                self.pause(&sites, end);
            }
            Fault::Partition => self.partition(&sites, end),
            Fault::Lag => self.lag(&sites, end),
            Fault::BrokenConnections => {
                note("connections break");
                for (one, other) in self.links_across(&sites) {
                    world.network.break_between(one, other);
                    world.checkers.borrow_mut().live.disturb(&[one, other]);
                }
            }
            Fault::SlowDisk => return self.slow_down_disk(sites[0], end).await,
            Fault::WrongClock => return self.set_clock(sites[0], end).await,
            Fault::OldDisk => return self.put_back_disk(sites[0], end).await,
            Fault::EmptyDisk => self.empty_disk(sites[0], end),
            Fault::Recovery => self.recover(sites[0]),
            Fault::Attacker => return self.attack(sites[0], end).await,
        }
        world.time.until(end).await;
    }

    /// Mostly no more than f.
    pub fn some_sites(&mut self) -> Vec<Site> {
        let (faults, all) = (self.world.setup.cluster.faults(), self.world.sites());
        let most = if self.dice.random_ratio(1, 4) { all.len() - 1 } else { faults };
        let count = self.dice.random_range(1..=most);
        let picks = rand::seq::index::sample(&mut self.dice, all.len(), count);
        picks.iter().map(|index| index as Site + 1).collect()
    }

    /// From less than a message takes to longer than any timeout.
    pub fn length(&mut self) -> Duration {
        Duration::from_secs_f64(0.05 * 100_f64.powf(self.dice.random()))
    }

    fn links_across(&self, sites: &[Site]) -> Vec<(Site, Site)> {
        let others = || self.world.sites().filter(|site| !sites.contains(site));
        sites.iter().flat_map(|from| others().map(|to| (*from, to))).collect()
    }

    pub fn kill(&mut self, site: Site, until: Duration) {
        let (mut warden, which) = (self.world.warden(site), self.dice.random_range(0..3));
        if which > 0 || !warden.is_recovering() {
            warden.kill(true, until);
        }
        if which < 2 {
            warden.kill(false, until);
        }
    }

    pub fn pause(&self, sites: &[Site], until: Duration) {
        for site in sites {
            let machine = self.world.warden(*site).machine.clone();
            let paused_until = &mut machine.condition.lock().paused_until;
            *paused_until = until.max(*paused_until);
        }
    }

    pub fn cut_power(&mut self, site: Site, until: Duration) {
        crash(self.world, site, Crash::TornPowerLoss, until);
    }

    /// Some leave a few sites in reach of both sides.
    pub fn partition(&mut self, sites: &[Site], until: Duration) {
        let (out, back) = *[(true, true), (true, false), (false, true)]
            .choose(&mut self.dice)
            .expect("it is not empty");
        let count = self.dice.random_range(0..=self.world.setup.cluster.faults() + 1);
        let bridges = self.world.sites().sample(&mut self.dice, count);
        tracing::info!(?sites, out, back, ?bridges, ?until, "fault: a partition");
        for (inner, outer) in self.links_across(sites) {
            for (from, to, is_cut) in [(inner, outer, out), (outer, inner, back)] {
                if is_cut && !bridges.contains(&outer) {
                    cut(self.world, from, to, until);
                }
            }
        }
    }

    fn lag(&mut self, sites: &[Site], until: Duration) {
        let lag = self.length().min(Duration::from_secs(1));
        tracing::info!(?sites, ?lag, ?until, "fault: links are slow");
        for (one, other) in self.links_across(sites) {
            let (from, to) = if self.dice.random() { (one, other) } else { (other, one) };
            self.world.network.link(from, to, |link| {
                (link.slow_until, link.lag) = (until.max(link.slow_until), lag.max(link.lag));
            });
        }
    }

    async fn slow_down_disk(&mut self, site: Site, until: Duration) {
        let (machine, flush) = (self.world.warden(site).machine.clone(), self.length() / 5);
        tracing::info!(site, ?flush, ?until, "fault: a disk is slow");
        machine.condition.lock().flush = flush / 2..flush;
        self.world.time.until(until).await;
        machine.condition.lock().flush = USUAL_FLUSH;
    }

    async fn set_clock(&mut self, site: Site, until: Duration) {
        let (machine, limit_ms) =
            (self.world.warden(site).machine.clone(), MAX_CLOCK_SKEW_MS as i64);
        if machine.condition.lock().skew_ms.abs() > HARMLESS_SKEW_MS {
            return;
        }
        let skew_ms = self.dice.random_range(-2 * limit_ms..2 * limit_ms);
        tracing::info!(site, skew_ms, ?until, "fault: a clock is set wrong");
        machine.set_clock(skew_ms);
        self.world.time.until(until).await;
        machine.set_clock(self.world.script.draw_skew_ms(&mut self.dice));
    }

    /// Whether lasting harm to `site` leaves no more than f such sites.
    pub fn may_ruin(&self, site: Site) -> bool {
        let is_ruined = |site: &Site| {
            let warden = self.world.warden(*site);
            warden.incarnation().is_compromised.get() || warden.is_damaged()
        };
        let ruined = self.world.sites().filter(is_ruined).count();
        !is_ruined(&site) && ruined < self.world.setup.cluster.faults()
    }

    /// Stops the site, if it may lose its disk.
    fn open_up(&mut self, site: Site, until: Duration) -> bool {
        let may = is_founded(self.world)
            && self.may_ruin(site)
            && !self.world.warden(site).is_recovering();
        if may {
            self.cut_power(site, until);
            self.world.warden(site).incarnation().is_tampered.set(true);
            self.world.checkers.borrow_mut().deletions.forget(site);
        }
        may
    }

    async fn put_back_disk(&mut self, site: Site, at: Duration) {
        let incarnation = self.world.warden(site).incarnation();
        let machine = self.world.warden(site).machine.clone();
        let backup = |path: String| (machine.disk.backup(&path), path);
        let [whole, versions] = [true, false].map(|with_votes| {
            Vec::from_iter(data_of(incarnation.number, with_votes).into_iter().map(backup))
        });
        self.world.time.until(at).await;
        let (until, with_votes) = (at + self.length(), self.dice.random());
        if self.world.warden(site).incarnation().number == incarnation.number
            && self.open_up(site, until)
        {
            tracing::info!(site, with_votes, ?until, "fault: an old disk is put back");
            for (backup, path) in if with_votes { whole } else { versions } {
                machine.disk.restore(&path, backup);
            }
            incarnation.has_lost_votes.set(with_votes);
            self.world.time.until(until + OPERATOR).await;
            // A journal that goes back by less than the time between two marks is not found out.
            if self.world.warden(site).incarnation().has_lost_votes.get() {
                self.recover(site);
            }
        }
    }

    fn empty_disk(&mut self, site: Site, until: Duration) {
        if !self.open_up(site, until) {
            return;
        }
        let (warden, with_votes) = (self.world.warden(site), self.dice.random());
        tracing::info!(site, with_votes, ?until, "fault: a disk is emptied");
        for path in data_of(warden.incarnation().number, with_votes) {
            warden.machine.disk.restore(&path, None);
        }
        warden.incarnation().has_lost_votes.set(with_votes);
    }

    pub fn recover(&mut self, site: Site) {
        if is_founded(self.world) {
            self.world.warden(site).recover(self.dice.random());
        }
    }

    /// Whether an attacker may take `site`, and still be within what the promises allow.
    pub fn may_take(&self, site: Site) -> bool {
        self.may_ruin(site) && self.world.checkers.borrow().secret.may_move_to(site, self.world)
    }

    async fn attack(&mut self, site: Site, until: Duration) {
        if !self.may_take(site) {
            return;
        }
        // A flood costs CPU time, which takes no simulated time and much real time.
        // Garbling is a kind of fuzzing, and has its own runs (`journal/fuzzing.md`).
        let is_affordable = |attack: &&Attack| !matches!(attack, Attack::Flood | Attack::Garble);
        let affordable = Attack::value_variants().iter().filter(is_affordable);
        // One more to draw from would give every seed other faults.
        let affordable = affordable.filter(|a| !matches!(a, Attack::HastyCensor | Attack::Revoke));
        // A simulated replica has no sockets. The attacks after that one have tests of their own.
        let affordable = affordable.filter(|attack| **attack < Attack::SpoilSockets);
        let count = self.dice.random_range(1..=3);
        let attacks = affordable.copied().sample(&mut self.dice, count);
        let needs_victim =
            attacks.iter().any(|a| matches!(a, Attack::BadChunks | Attack::BadDealing));
        take_over(self.world, site, attacks.into_iter().collect());
        if needs_victim && is_founded(self.world) {
            self.world.warden(site % self.world.script.sites + 1).recover(true);
        }
        if self.dice.random_ratio(2, 3) {
            self.world.time.until(until).await;
            self.recover(site);
        }
    }
}
