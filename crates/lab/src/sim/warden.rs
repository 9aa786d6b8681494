//! A site's warden, with its processes, files and clock replaced by simulated ones.
//!
//! It takes the steps of `septet_warden`'s supervisor, on the same reports. It never gives up a
//! candidate, since no run lasts that long.

use super::{
    machine::{Crash, Life, Machine},
    process::{Incarnation, Process},
    world::World,
};
use anyhow::{Context as _, Result, ensure};
use ed25519_dalek::SigningKey;
use rand::RngExt;
use septet_ledger::{Notice, Statement, handover::Report};
use septet_replica::Unfit;
use std::{rc::Rc, sync::Arc, time::Duration};

const HANDOVER_PATIENCE: Duration = Duration::from_secs(20);
/// How long a retiring replica may go on answering, and its last message takes to leave.
const STOP_LIMIT: Duration = Duration::from_millis(80);
const SENDING_TIME: Duration = Duration::from_millis(10);

/// The folders of stored versions, which pass from one incarnation to the next.
pub const VERSIONS: [&str; 2] = ["images", "steps"];

pub fn holds_versions(folder: &str) -> bool {
    VERSIONS.contains(&folder)
}

pub struct Warden {
    pub machine: Arc<Machine>,
    key: SigningKey,
    incarnation: Rc<Incarnation>,
    replica: Option<Rc<Process>>,
    /// The incarnation is unfit, and is not started again.
    is_set_aside: bool,
    candidate: Option<Candidate>,
    retiring: Option<Retiring>,
    /// Nothing is started before then.
    down_until: Duration,
}

pub struct Candidate {
    incarnation: Rc<Incarnation>,
    process: Option<Rc<Process>>,
    ticket: Option<Notice>,
    /// In this run it has said that it follows its peers closely.
    is_ready: bool,
    stuck_at: Option<Duration>,
}

struct Retiring {
    process: Rc<Process>,
    stops_at: Option<Duration>,
    ends_at: Duration,
}

impl Warden {
    pub fn new(machine: Arc<Machine>, key: SigningKey) -> Self {
        let incarnation =
            Incarnation { number: 1, has_ticket: true.into(), ..Default::default() }.into();
        let (replica, is_set_aside, candidate, retiring, down_until) = Default::default();
        Self { machine, key, incarnation, replica, is_set_aside, candidate, retiring, down_until }
    }

    /// The incarnation that the warden takes to be active.
    pub fn incarnation(&self) -> Rc<Incarnation> {
        self.incarnation.clone()
    }

    /// The process of that incarnation.
    pub fn replica(&self) -> Option<&Rc<Process>> {
        self.replica.as_ref()
    }

    pub fn is_recovering(&self) -> bool {
        self.candidate.is_some()
    }

    pub fn has_ticket(&self, number: u64) -> bool {
        let has_ticket = |new: &Candidate| new.incarnation.has_ticket.get();
        number <= self.incarnation.number || self.candidate.as_ref().is_some_and(has_ticket)
    }

    pub fn is_tampered(&self, number: u64) -> bool {
        number == self.incarnation.number && self.incarnation.is_tampered.get()
    }

    pub fn processes(&self) -> impl Iterator<Item = &Rc<Process>> {
        let retiring = self.retiring.as_ref().map(|retiring| &retiring.process);
        let candidate = self.candidate.as_ref().and_then(|new| new.process.as_ref());
        self.replica.iter().chain(candidate).chain(retiring)
    }

    /// The process that reads the site's sockets.
    pub fn answering(&self) -> Option<Rc<Process>> {
        let stand_in = || self.candidate.as_ref().filter(|_| self.is_set_aside)?.process.clone();
        self.replica.clone().or_else(stand_in)
    }

    /// Whether an incarnation that may come into force at any moment is not there for it.
    pub fn lacks_its_candidate(&self) -> bool {
        self.candidate.as_ref().is_some_and(|new| new.ticket.is_some() && !new.is_ready)
    }

    pub fn kill_replica(&mut self, until: Duration) {
        self.replica.take().inspect(|replica| replica.kill());
        self.down_until = self.down_until.max(until);
    }

    pub fn kill_candidate(&mut self, until: Duration) {
        if let Some(candidate) = &mut self.candidate {
            candidate.process.take().inspect(|process| process.kill());
            candidate.is_ready = false;
            self.down_until = self.down_until.max(until);
        }
    }

    pub fn crash(&mut self, crash: Crash, until: Duration) {
        self.retiring.take().inspect(|retiring| retiring.process.kill());
        self.kill_replica(until);
        self.kill_candidate(until);
        let mut condition = self.machine.condition.lock();
        if crash != Crash::Kill {
            condition.booted_at = self.down_until;
            let dice = (crash == Crash::TornPowerLoss).then_some(&mut condition.dice);
            self.machine.disk.lose_power(dice);
        }
    }

    /// Begins a recovery, unless one is under way.
    pub fn recover(&mut self, is_cold: bool) {
        if self.candidate.is_some() {
            return;
        }
        let (site, number) = (self.machine.site, self.incarnation.number + 1);
        tracing::info!(site, number, is_cold, "a recovery begins");
        let life = Life::new(self.machine.clone(), number);
        let made = life.make_dirs(&format!("data/{number}")).and_then(|()| life.sync_dir("data"));
        made.expect("the disk is well");
        let incarnation = Incarnation { number, is_cold, ..Incarnation::default() };
        self.candidate = Some(Candidate {
            incarnation: incarnation.into(),
            process: None,
            ticket: None,
            is_ready: false,
            stuck_at: None,
        });
    }

    /// Does whatever is due. An error is a replica's that no fault explains.
    pub fn tick(&mut self, world: &World) -> Result<()> {
        let now = world.time.now();
        if self.machine.paused_until().is_some() {
            return Ok(());
        }
        self.advance_retirement(now);
        if self.retiring.is_none() {
            let older = self.machine.disk.incarnations("secrets").into_iter();
            for number in older.filter(|number| *number < self.incarnation.number) {
                self.machine.disk.restore(&format!("secrets/{number}"), None);
                self.machine.disk.restore(&format!("data/{number}"), None);
            }
        }
        // A port is free, and a file closed, only a moment after its process was killed.
        if now >= self.down_until && self.retiring.is_none() {
            self.start_what_is_missing(world)?;
        }
        for heard in self.replica.iter().flat_map(|replica| replica.hear()).collect::<Vec<_>>() {
            self.hear_replica(heard, now)?;
        }
        let candidate = self.candidate.as_ref().and_then(|new| new.process.clone());
        for heard in candidate.iter().flat_map(|process| process.hear()) {
            match heard {
                // It has just been handed the site.
                heard if self.candidate.is_none() => self.hear_replica(heard, now)?,
                heard => self.hear_candidate(heard.context("a candidate has failed")?, world),
            }
        }
        let is_stuck = |new: &mut Candidate| new.stuck_at.take_if(|at| now >= *at).is_some();
        if self.candidate.as_mut().is_some_and(is_stuck) {
            tracing::info!(site = self.machine.site, "a handover is held up");
            self.kill_replica(now + SENDING_TIME);
        }
        Ok(())
    }

    fn start_what_is_missing(&mut self, world: &World) -> Result<()> {
        if self.replica.is_none() && !self.is_set_aside {
            let life = Life::new(self.machine.clone(), self.incarnation.number);
            match world.start(life, &self.incarnation, false) {
                Ok(replica) => self.replica.insert(replica).replica.alone(),
                Err(error) => self.hear_replica(Err(error), world.time.now())?,
            }
        }
        if let Some(new) = self.candidate.as_mut().filter(|new| new.process.is_none()) {
            let life = Life::new(self.machine.clone(), new.incarnation.number);
            let process = world.start(life, &new.incarnation, new.ticket.is_none())?;
            new.ticket.iter().for_each(|ticket| process.present(ticket.clone()));
            new.process = Some(process);
        }
        Ok(())
    }

    fn hear_replica(&mut self, heard: Result<Report>, now: Duration) -> Result<()> {
        let Err(error) = heard else { return Ok(()) };
        let is_explained = error.is::<Unfit>() && self.incarnation.is_tampered.get();
        ensure!(is_explained, "a replica has stopped: {error:#}");
        tracing::info!(site = self.machine.site, "a replica finds itself unfit");
        self.kill_replica(now);
        self.is_set_aside = true;
        self.recover(false);
        Ok(())
    }

    fn hear_candidate(&mut self, report: Report, world: &World) {
        let Some(Candidate { process: Some(process), ticket, is_ready, stuck_at, .. }) =
            &mut self.candidate
        else {
            return;
        };
        match report {
            Report::Ready(keys) => {
                *is_ready = true;
                if ticket.is_none() {
                    let (cluster, site) = (&world.setup.cluster.id, self.machine.site);
                    let signed = Notice::sign(cluster, site, Statement::Ticket(keys), &self.key);
                    tracing::info!(site, "a ticket is signed");
                    process.incarnation.has_ticket.set(true);
                    process.present(ticket.insert(signed).clone());
                    *stuck_at = Some(world.time.now() + HANDOVER_PATIENCE);
                }
            }
            Report::Stranded => *stuck_at = stuck_at.map(|_| world.time.now() + HANDOVER_PATIENCE),
            Report::Active => self.hand_over(world.time.now()),
            _ => {}
        }
    }

    /// The new one answers before the old one stops, and grants leases only once that has ended.
    fn hand_over(&mut self, now: Duration) {
        let Candidate { incarnation, process, is_ready, .. } =
            self.candidate.take().expect("it has reported");
        let new = process.expect("it has reported");
        tracing::info!(site = self.machine.site, "a site is handed over");
        if !self.replica.as_ref().is_none_or(|old| old.is_honest()) {
            tracing::info!(site = self.machine.site, "an attacker is put out");
        }
        (self.incarnation, self.is_set_aside) = (incarnation, false);
        new.has_served.set(is_ready && self.replica.is_some());
        let Some(old) = self.replica.replace(new.clone()) else { return new.replica.alone() };
        let stop = self.machine.condition.lock().dice.random_range(Duration::ZERO..STOP_LIMIT);
        let stops_at = old.is_honest().then_some(now + stop);
        self.retiring =
            Some(Retiring { process: old, stops_at, ends_at: now + stop + SENDING_TIME });
    }

    fn advance_retirement(&mut self, now: Duration) {
        let Some(old) = &mut self.retiring else { return };
        if old.stops_at.take_if(|at| now >= *at).is_some() {
            old.process.surrender();
        } else if now >= old.ends_at {
            old.process.kill();
            self.retiring = None;
            self.replica.iter().for_each(|new| new.replica.alone());
        }
    }
}
