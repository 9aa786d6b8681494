//! What stays the same for as long as one process runs.

use crate::{
    current_timing::CurrentTiming,
    hooks::{Honest, Hooks},
    meter::Meter,
    problems::Problems,
    runtime::{Date, Uptime},
};
use anyhow::Context as _;
use commonware_utils::sync::Mutex;
use septet_ledger::{ClockStatus, ClockWay, Cluster, Roster, Settings, Site, SiteCard};
use septet_protocol::{Identity, Timing, timing::as_ms};
use septet_server::Exposed;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

/// Who a process is, which clocks it reads, and where it reports.
pub struct Node {
    /// The cluster that it follows.
    pub cluster: Arc<Cluster>,
    /// Its site.
    pub site: Site,
    /// See [`Self::card`]. Only [`Follower::use_cards`](crate::Follower::use_cards) changes it.
    pub(crate) card: Mutex<SiteCard>,
    /// Its number at that site, which chooses its ports.
    pub incarnation: u64,
    /// All zero for a process that has no keys. No roster names that.
    pub identity: Identity,
    /// The cluster's timeouts.
    pub timing: CurrentTiming,
    /// Rule: no timer and no duration is on this clock.
    pub date: Date,
    /// The clock of its leases and timers.
    pub uptime: Uptime,
    /// What it compares dates with, as in [`septet_server::since_boot`]. At first that is its uptime.
    pub since_boot: Uptime,
    /// How it rules out a pause. Only a real process has chosen that.
    pub clock_way: OnceLock<ClockWay>,
    /// [`Honest`], except in the lab.
    pub hooks: Arc<dyn Hooks>,
    /// Its counters.
    pub meter: Meter,
    /// What it has found wrong at its own site.
    pub problems: Problems,
}

impl Node {
    /// An honest process at `site` that has no keys. A replica then sets its incarnation and identity.
    pub fn new(
        cluster: Arc<Cluster>,
        site: Site,
        uptime: Uptime,
        date: Date,
    ) -> anyhow::Result<Self> {
        let card = cluster.genesis.sites.iter().find(|card| card.id == site);
        let card = card.with_context(|| format!("the genesis file has no site {site}"))?;
        Ok(Self {
            site,
            card: card.clone().into(),
            incarnation: 0,
            identity: Identity::default(),
            timing: CurrentTiming::new(Timing::new(&cluster.genesis.settings)),
            date,
            meter: Meter::new(uptime.clone()),
            since_boot: uptime.clone(),
            uptime,
            clock_way: OnceLock::new(),
            hooks: Arc::new(Honest),
            problems: Problems::default(),
            cluster,
        })
    }

    /// Those of the genesis, with the table of delays that it now goes by.
    pub fn settings(&self) -> Settings {
        Settings { delays: self.timing.delays, ..self.cluster.genesis.settings }
    }

    /// The wall clock, since 1970.
    pub fn date_ms(&self) -> u64 {
        as_ms((self.date)())
    }

    /// The uptime that goes with its dates.
    pub fn uptime_ms(&self) -> u64 {
        (self.since_boot)().as_millis() as u64
    }

    /// That of the clock which `exposed` reads. Asking the peers instead takes `round_trip`.
    pub fn clock_status(
        &self,
        exposed: &Exposed,
        round_trip: Option<Duration>,
    ) -> Option<ClockStatus> {
        let (way, health) = (*self.clock_way.get()?, exposed.clock_health((self.uptime)()));
        let has_clock = !matches!(way, ClockWay::NeverPaused | ClockWay::Peers);
        let status = ClockStatus {
            way,
            is_failing: has_clock && health.round_trip.is_none(),
            has_missed_a_pause: health.has_missed_a_pause,
            wait_us: None,
        };
        let wait = if status.asks_peers() { round_trip } else { health.round_trip };
        Some(ClockStatus { wait_us: wait.map(|it| it.as_micros() as u32), ..status })
    }

    /// The card of this machine, which may not be in the roster yet, or any more.
    pub fn card(&self) -> SiteCard {
        self.card.lock().clone()
    }

    /// The other sites' numbers.
    pub fn peers(&self) -> impl Iterator<Item = Site> + '_ {
        self.cluster.genesis.sites.iter().map(|card| card.id).filter(|&id| id != self.site)
    }

    /// Whether `roster` puts this incarnation in force.
    pub fn is_in(&self, roster: &Roster) -> bool {
        roster.site_of(&self.identity).is_some()
    }
}
