//! Drives the warden's real state machine with simulated processes, files and time.
//!
//! This module decides nothing. It turns reports and exits into events, carries out the actions,
//! and keeps for the checkers what the simulator knows of each incarnation.

use super::{
    machine::{Crash, Life, Machine, WARDEN},
    process::{Incarnation, Process},
    site_dir::{self, Chore},
    witness::Witness,
    world::World,
};
use anyhow::{Context, Result, ensure};
use ed25519_dalek::SigningKey;
use rand::RngExt;
use septet_ledger::{
    Candidacy, Notice, Roster, Statement,
    handover::{self, Standing},
};
use septet_replica::Unfit;
use septet_warden::machine::{
    self as warden, Action, Event, Exit, Folders, HANDOVER_TIMEOUT, Policy, Report,
};
use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

/// No turn comes by itself, since the faults ask for recoveries. The period only says when one is
/// overdue, and this is the shortest that the warden goes by.
const POLICY: Policy = Policy {
    restart: true,
    stop_first: false,
    refresh: Some(Duration::from_secs(60)),
    lag: Duration::ZERO,
};
/// How long a retiring replica may go on when no query waits, and its last message takes to leave.
const STOP_LIMIT: Duration = Duration::from_millis(80);
const SENDING_TIME: Duration = Duration::from_millis(10);
const SCOUT_INTERVAL: Duration = Duration::from_secs(5);
const CHORE_RETRY: Duration = Duration::from_secs(1);

/// The folders of stored versions.
pub const VERSIONS: [&str; 2] = ["images", "steps"];

pub fn holds_versions(folder: &str) -> bool {
    VERSIONS.contains(&folder) || folder == handover::SEGMENTS
}

pub struct Warden {
    pub machine: Arc<Machine>,
    /// It does not hear that its candidate is in force, and so the replaced replica runs on. That
    /// one stands for an attacker who has copied its identity.
    pub keeps_its_replica: bool,
    pub witness: Witness,
    pub key: SigningKey,
    run: Option<Run>,
    /// What the simulator knows. The warden itself remembers nothing from one run to the next.
    incarnations: BTreeMap<u64, Rc<Incarnation>>,
    active: u64,
    /// An operator who finds the warden down asks again when it is back.
    requests: Vec<Event>,
    /// No process starts before then, the warden included.
    down_until: Duration,
}

/// One process of the warden.
struct Run {
    state: warden::Machine,
    life: Arc<Life>,
    children: BTreeMap<u64, Child>,
    events: VecDeque<Event>,
    /// The real warden deletes in the background, so these are done one to a tick.
    chores: VecDeque<Chore>,
    /// After a chore has failed, the next attempt waits until then.
    chores_at: Duration,
    ticked_at: Duration,
    scout: Option<Scout>,
}

/// It sees the seals that the site's own processes have fetched.
struct Scout {
    newest: Option<u64>,
    looks_at: Duration,
    moving_since: Option<Duration>,
}

impl Scout {
    /// True once it has seen the log move for as long as the real one waits.
    fn look(&mut self, now: Duration, height: impl FnOnce() -> Option<u64>) -> bool {
        if now >= self.looks_at {
            let height = height();
            let has_moved = self.newest.is_some() && height > self.newest;
            self.moving_since = has_moved.then(|| self.moving_since.unwrap_or(now));
            (self.newest, self.looks_at) = (self.newest.max(height), now + SCOUT_INTERVAL);
            return self.moving_since.is_some_and(|since| now - since >= HANDOVER_TIMEOUT);
        }
        false
    }
}

#[derive(Default)]
struct Child {
    /// It begins at a later tick than its `Start`, since a killed process frees its ports late.
    process: Option<Rc<Process>>,
    is_new: bool,
    is_cold: bool,
    is_alone: bool,
    /// What it has asked a ticket for in this run.
    candidacy: Option<Candidacy>,
    /// When it gives its leases back.
    stops_at: Option<Duration>,
    ends_at: Option<Duration>,
}

impl Warden {
    pub fn new(machine: Arc<Machine>, key: SigningKey) -> Self {
        let founder = Incarnation { number: 1, has_ticket: true.into(), ..Incarnation::default() };
        founder.was_in_force.set(true);
        let (run, requests, down_until) = Default::default();
        let incarnations = [(1, founder.into())].into();
        Self {
            machine,
            keeps_its_replica: false,
            witness: Witness::new(),
            key,
            run,
            incarnations,
            active: 1,
            requests,
            down_until,
        }
    }

    /// The incarnation that the warden takes to be active, or did when it last ran.
    pub fn incarnation(&self) -> Rc<Incarnation> {
        self.incarnations[&self.active].clone()
    }

    fn child(&self, number: u64) -> Option<&Child> {
        self.run.as_ref()?.children.get(&number).filter(|child| child.ends_at.is_none())
    }

    /// The process of the active incarnation.
    pub fn replica(&self) -> Option<&Rc<Process>> {
        self.child(self.active)?.process.as_ref()
    }

    /// The process that reads the site's sockets.
    pub fn answering(&self) -> Option<Rc<Process>> {
        self.child(self.run.as_ref()?.state.serving()?)?.process.clone()
    }

    pub fn processes(&self) -> impl Iterator<Item = &Rc<Process>> {
        self.run.iter().flat_map(|run| run.children.values()).flat_map(|child| &child.process)
    }

    /// Whether no fault keeps it from running its replicas.
    pub fn is_up(&self) -> bool {
        self.machine.time.now() >= self.down_until && self.machine.is_well()
    }

    pub fn is_recovering(&self) -> bool {
        let is_newest = self.machine.disk.incarnations("secrets").last() <= Some(&self.active);
        self.run.as_ref().map_or(!is_newest, |run| run.state.stage().is_some())
    }

    /// Whether nothing is under way, and no folder of an earlier incarnation is left.
    pub fn is_settled(&self) -> bool {
        let is_tidy = |dir| self.machine.disk.incarnations(dir).first() == Some(&self.active);
        !self.is_recovering() && self.requests.is_empty() && is_tidy("data") && is_tidy("secrets")
    }

    /// Whether an incarnation that may come into force at any moment is not there for it.
    pub fn lacks_its_candidate(&self) -> bool {
        let is_ready = |number| self.child(number).is_some_and(|child| child.candidacy.is_some());
        let mut later = self.incarnations.range(self.active + 1..).map(|(_, later)| later);
        later.any(|new| new.has_ticket.get() && !is_ready(new.number))
    }

    pub fn known(&self, number: u64) -> Option<&Incarnation> {
        self.incarnations.get(&number).map(Rc::as_ref)
    }

    pub fn has_ticket(&self, number: u64) -> bool {
        self.known(number).is_some_and(|known| known.has_ticket.get())
    }

    /// Whether the simulator has changed the folders of an incarnation that may still be needed.
    ///
    /// A warden that restarts after the loss of its disk takes its first candidate for active. That
    /// one has no vote, so the damage lasts until a roster has named it or a successor.
    pub fn is_damaged(&self) -> bool {
        let first = self.voter().map_or(0, |voter| voter.number);
        self.incarnations.range(first..).any(|(_, known)| known.is_damaged())
    }

    /// Whether the simulator has taken the votes of the incarnation that is in force. Its stand-in
    /// answers queries, but the site has no vote until it has been handed over.
    pub fn has_lost_its_voter(&self) -> bool {
        self.voter().is_some_and(|voter| voter.has_lost_votes.get())
    }

    fn voter(&self) -> Option<&Rc<Incarnation>> {
        self.incarnations.range(..=self.active).map(|(_, it)| it).rfind(|it| it.was_in_force.get())
    }

    /// Some replica has stored `roster`. Keys are compared, as a lost disk's numbers are used again.
    pub fn note_roster(&self, roster: &Roster) {
        let Some(card) = roster.card(self.machine.site) else { return };
        let is_named = |it: &&Rc<Incarnation>| {
            it.member.get().is_some_and(|member| member.identity == card.member.identity)
        };
        self.incarnations.values().filter(is_named).for_each(|it| it.was_in_force.set(true));
    }

    /// The simulator has damaged the disk. A replica need not notice that it has lost votes, so
    /// such a site counts as faulty until it has been handed over.
    pub fn note_damage(&mut self, spares_votes: bool) {
        for incarnation in self.incarnations.values() {
            incarnation.is_tampered.set(true);
            incarnation.has_lost_votes.update(|has| has || !spares_votes);
        }
    }

    /// Begins a recovery. A warm one is the site's turn, which is skipped during another recovery.
    pub fn recover(&mut self, cold: bool) {
        tracing::info!(site = self.machine.site, cold, "a recovery is asked for");
        self.requests.push(if cold { Event::Recover { cold } } else { Event::Turn });
    }

    /// Kills the active replica or the other processes. Their next start takes until `until`.
    pub fn kill(&mut self, the_active: bool, until: Duration) {
        let Some(run) = &mut self.run else { return };
        let numbers = run.children.keys().filter(|number| (**number == self.active) == the_active);
        for number in numbers.copied().collect::<Vec<_>>() {
            run.reap(number, Exit::Killed);
            self.down_until = self.down_until.max(until);
        }
    }

    /// Ends the warden and all its replicas, and with them all that was only in memory.
    pub fn crash(&mut self, crash: Crash, until: Duration) {
        self.processes().for_each(|process| process.kill());
        self.run.take().inspect(|run| run.life.has_ended.store(true, Relaxed));
        self.witness.forget();
        // A file is closed only a moment after its process was killed.
        self.down_until = self.down_until.max(until).max(self.machine.time.now() + SENDING_TIME);
        let mut condition = self.machine.condition.lock();
        if crash != Crash::Kill {
            condition.booted_at = self.down_until;
            let dice = (crash == Crash::TornPowerLoss).then_some(&mut condition.dice);
            self.machine.disk.lose_power(dice);
        }
    }

    /// Changes the time at which a machine that has lost power boots again.
    pub fn keep_down_until(&mut self, until: Duration) {
        (self.down_until, self.machine.condition.lock().booted_at) = (until, until);
    }

    /// Does whatever is due. An error is a replica's that no fault explains.
    pub fn tick(&mut self, world: &World) -> Result<()> {
        let now = world.time.now();
        if self.machine.paused_until().is_some() || (self.run.is_none() && now < self.down_until) {
            return Ok(());
        }
        let mut run = self.run.take().unwrap_or_else(|| Run::new(&self.machine));
        let outcome = self.advance(&mut run, world);
        self.run = Some(run);
        outcome
    }

    fn advance(&mut self, run: &mut Run, world: &World) -> Result<()> {
        let now = world.time.now();
        run.events.push_back(Event::Elapsed(now - std::mem::replace(&mut run.ticked_at, now)));
        run.events.extend(self.requests.drain(..));
        self.witness.write(now);
        for number in run.children.keys().copied().collect::<Vec<_>>() {
            self.tend(run, number, world)?;
        }
        let processes = run.children.values().flat_map(|child| &child.process);
        let height = || processes.filter_map(|it| Some(it.replica.stored()?.height())).max();
        run.scout.take_if(|_| !run.state.is_overdue() || self.keeps_its_replica);
        if run.scout.take_if(|scout| scout.look(now, height)).is_some() {
            tracing::info!(site = self.machine.site, "a scout sees the log move");
            run.events.push_back(Event::LogMoves { has_room: true });
        }
        if let Some(chore) = run.chores.front().filter(|_| now >= run.chores_at) {
            match chore.carry_out(&run.life) {
                true => _ = run.chores.pop_front(),
                false => run.chores_at = now + CHORE_RETRY,
            }
        }
        while let Some(event) = run.events.pop_front().filter(|_| !run.life.is_dead()) {
            let actions = run.state.step(event);
            if let Some(bug) = world.setup.bug {
                run.chores.extend(bug.mislead(event, self));
            }
            self.follow(run);
            actions.into_iter().for_each(|action| self.act(run, action, world));
        }
        Ok(())
    }

    /// Notes which incarnation the machine now takes to be active.
    fn follow(&mut self, run: &Run) {
        let (old, new) = (self.incarnation(), run.state.active());
        if std::mem::replace(&mut self.active, new) == new {
            return;
        }
        self.know(new);
        let Some(Child { process: Some(process), candidacy, .. }) = run.children.get(&new) else {
            return;
        };
        tracing::info!(site = self.machine.site, "a site is handed over");
        let was_running = run.children.get(&old.number).is_some_and(|old| old.process.is_some());
        if was_running && old.is_compromised.get() {
            tracing::info!(site = self.machine.site, "an attacker is put out");
        }
        process.has_served.set(candidacy.is_some() && was_running);
    }

    /// After the loss of a disk the warden may try an incarnation that never was.
    fn know(&mut self, number: u64) -> Rc<Incarnation> {
        let ghost = || Incarnation { number, has_lost_votes: true.into(), ..Default::default() };
        self.incarnations.entry(number).or_insert_with(|| ghost().into()).clone()
    }

    fn act(&mut self, run: &mut Run, action: Action, world: &World) {
        let (site, now) = (self.machine.site, world.time.now());
        tracing::debug!(site, ?action, "the warden acts");
        match action {
            Action::Start { number, is_new, is_cold, .. } => {
                if is_new && self.machine.disk.node(&format!("secrets/{number}")).is_err() {
                    self.incarnations
                        .insert(number, Incarnation { number, ..Default::default() }.into());
                }
                run.children.insert(number, Child { is_new, is_cold, ..Child::default() });
            }
            // Clients ask the machine who has the sockets.
            Action::Serve(_) | Action::Recovered(_) => {}
            Action::Retire(number) | Action::Kill(number) => {
                let Some(child) = run.children.get_mut(&number) else { return };
                let dice = &mut self.machine.condition.lock().dice;
                let stops_at = now + dice.random_range(Duration::ZERO..STOP_LIMIT);
                match child.process.as_ref().filter(|_| action == Action::Retire(number)) {
                    Some(process) => {
                        child.stops_at = process.is_honest().then_some(stops_at);
                        let limit =
                            handover::retirement_limit(&world.setup.cluster.genesis.settings);
                        child.ends_at = Some(if process.is_honest() {
                            now + limit
                        } else {
                            stops_at + SENDING_TIME
                        });
                    }
                    None => run.reap(number, Exit::Killed),
                }
            }
            Action::Scout => {
                run.scout = Some(Scout { newest: None, looks_at: now, moving_since: None });
            }
            Action::Alone(number) => {
                let Some(child) = run.children.get_mut(&number) else { return };
                child.is_alone = true;
                child.process.iter().for_each(|process| process.replica.alone());
            }
            Action::Ticket(number) => {
                let Some(Child { process: Some(process), candidacy: Some(keys), .. }) =
                    run.children.get(&number)
                else {
                    return;
                };
                tracing::info!(site, "a ticket is signed");
                process.incarnation.has_ticket.set(true);
                process.incarnation.member.set(Some(keys.member));
                let (cluster, ticket) = (&world.setup.cluster.id, Statement::Ticket(keys.clone()));
                process.present(Notice::sign(cluster, site, ticket, &self.key));
            }
            Action::MarkActive(number) => {
                Chore::MarkActive(number).carry_out(&run.life);
                self.witness.lock().record.note_handover(number);
            }
            Action::EraseSecrets(number) => {
                self.know(number).is_erased.set(true);
                run.chores.push_back(Chore::EraseSecrets(number));
            }
            Action::DeleteData(number) => run.chores.push_back(Chore::DeleteData(number)),
        }
    }

    /// Starts a child, hears it, or ends it.
    fn tend(&mut self, run: &mut Run, number: u64, world: &World) -> Result<()> {
        let (now, incarnation) = (world.time.now(), self.know(number));
        let child = run.children.get_mut(&number).expect("only its own turn removes a child");
        let Some(process) = child.process.clone() else {
            if now < self.down_until || run.life.is_dead() || incarnation.is_neglected.get() {
                return Ok(());
            }
            let life = Life::new(self.machine.clone(), number);
            if child.is_new && site_dir::make_folders(&run.life, number).is_err() {
                run.reap(number, Exit::Failed);
                return Ok(());
            }
            let has_secrets = self.machine.disk.node(&format!("secrets/{number}")).is_ok();
            let witness = &self.witness;
            let start =
                || world.start(life.clone(), &incarnation, child.is_new, child.is_cold, witness);
            let may_run =
                has_secrets && (child.is_new || !witness.lock().record.has_replaced(number));
            match if may_run { start() } else { Err(Unfit.into()) } {
                Ok(process) if child.is_alone => child.process.insert(process).replica.alone(),
                Ok(process) => child.process = Some(process),
                Err(_) if life.is_dead() => {}
                // A crash may have come before it had made its keys.
                Err(error) if error.is::<Unfit>() && !incarnation.has_ticket.get() => {
                    run.reap(number, Exit::Unfit)
                }
                Err(error) => run.reap(number, judge(&error, &incarnation, &life)?),
            }
            return Ok(());
        };
        for heard in process.hear() {
            match heard {
                Ok(report) => {
                    if let handover::Report::Ready(keys) = &report {
                        child.candidacy = Some(keys.clone());
                    }
                    if report == handover::Report::Leased {
                        self.witness.lock().is_waived = false;
                        let is_due = self.witness.lacks(number) && run.state.stage().is_none();
                        run.events.extend(is_due.then_some(Event::Turn));
                    }
                    let is_heard = |it: &Report| {
                        !self.keeps_its_replica || matches!(it, Report::Loaded | Report::Ready)
                    };
                    let reports = match report {
                        handover::Report::Standing(identity, proof) => {
                            let (cluster, key) = (&world.setup.cluster, self.key.verifying_key());
                            Standing::proven(cluster, &proof, key.as_bytes(), (number, identity))
                                .map(|standing| Report::of_standing(number, standing))
                                .context("the warden cannot verify a replica's standing")?
                        }
                        report => Vec::from_iter(Report::of(&report)),
                    };
                    let reports = reports.into_iter().filter(is_heard);
                    run.events.extend(reports.map(|it| Event::Report(number, it)));
                }
                Err(error) => {
                    run.reap(number, judge(&error, &incarnation, process.life())?);
                    return Ok(());
                }
            }
        }
        if process.has_surrendered() {
            child.ends_at = child.ends_at.map(|at| at.min(now + SENDING_TIME));
        }
        if child.stops_at.take_if(|at| now >= *at && process.waiting_queries.get() == 0).is_some() {
            process.surrender();
        } else if child.ends_at.is_some_and(|at| now >= at) {
            run.reap(number, Exit::Killed);
        }
        Ok(())
    }
}

impl Run {
    fn new(machine: &Arc<Machine>) -> Self {
        let numbers = |dir| machine.disk.incarnations(dir).into_iter().collect();
        let folders = Folders::new(numbers("secrets"), numbers("data"), site_dir::marked(machine));
        Self {
            state: warden::Machine::new(
                Policy { lag: Policy::lag_of(machine.site), ..POLICY },
                folders,
            ),
            life: Life::new(machine.clone(), WARDEN),
            children: BTreeMap::new(),
            // A scout's view is some seconds old, so a suspension may come at the worst of times.
            events: [Event::Vote(warden::Vote::Spare), Event::Start].into(),
            chores: VecDeque::new(),
            chores_at: Duration::ZERO,
            ticked_at: machine.time.now(),
            scout: None,
        }
    }

    fn reap(&mut self, number: u64, exit: Exit) {
        let child = self.children.remove(&number);
        child.and_then(|child| child.process).inspect(|process| process.kill());
        self.events.push_back(Event::Exited(number, exit));
    }
}

/// A replica may stop when its disk fails, but a fault that passes must never make it unfit: that
/// could happen at all sites at once.
fn judge(error: &anyhow::Error, incarnation: &Incarnation, life: &Life) -> Result<Exit> {
    let (site, is_unfit) = (life.machine.site, error.is::<Unfit>());
    if error.is::<septet_replica::ExecutionFailed>() && incarnation.is_poisoned.take() {
        return Ok(Exit::Failed);
    }
    let is_explained = match is_unfit {
        true => incarnation.is_damaged() || incarnation.is_erased.get(),
        false => life.has_met_disk_error.load(Relaxed),
    };
    ensure!(is_explained, "incarnation {} has stopped: {error:#}", incarnation.number);
    let error = format!("{error:#}");
    if is_unfit {
        tracing::info!(site, error, "a replica finds itself unfit");
        return Ok(Exit::Unfit);
    }
    tracing::info!(site, error, "a replica stops on a disk error");
    Ok(Exit::Failed)
}
