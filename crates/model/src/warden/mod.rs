//! The warden's real state machine, run against a model of its disk, its processes and the log.
//!
//! A [`Budget`] bounds how many faults, requests and lies there are. It does not bound when they
//! come, or for how long an outage or a frozen process lasts.
//!
//! | Module     | Has |
//! |------------|-----|
//! | `site`     | the state |
//! | `log`      | tickets, resharings, seals and the quorum |
//! | `driver`   | the effect of each of the machine's actions, and the checks of safety |
//! | `progress` | what correct replicas do |
//! | `faults`   | what goes wrong |
//! | `healing`  | the check of liveness |
//! | `mutants`  | wardens with a bug |

mod driver;
mod faults;
mod healing;
mod log;
mod mutants;
mod progress;
mod site;

pub use mutants::Mutant;

use crate::{Counterexample, Outcome};
use driver::Driver;
use faults::{Fault, Lie};
use healing::Healing;
use log::Peers;
use progress::Progress;
use septet_warden::machine::{Event, Policy, Reason, Stage};
use site::{Conduct, Site};
use stateright::{Model, Property};
use std::time::Duration;

/// Timers up to this long race with everything else. Longer ones expire only when nothing else can
/// happen, which an outage or a frozen process brings about at any point.
const RACING_TIMEOUT: Duration = Duration::from_secs(1);
const PROMISES_ARE_KEPT: &str = "the warden keeps its promises";

/// What the model checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// An incarnation with a ticket keeps its secrets while it is in force or can come into force,
    /// and until the site has flushed a seal that names a later one.
    SecretsAreKept,
    /// The newest version that an incarnation with a ticket has stored is deleted only when the
    /// site holds another that is as new.
    NewestVersionIsKept,
    /// No two processes use the same peer ports.
    PortsAreNotShared,
    /// A process gets the public sockets once, and only one process has them.
    OneHasTheSockets,
    /// No earlier incarnation runs when a replica is told that it is alone.
    AloneIsTrue,
    /// No earlier incarnation has a folder when a recovery is announced as done.
    RecoveredIsTrue,
    /// Orders go to processes that run, starts to incarnations that exist, deletions to idle ones.
    ActionsArePossible,
    /// An understudy has ended before another incarnation gets the sockets, and before its folders go.
    UnderstudyIsEnded,
    /// A site with no fault of its own answers without a break, through outages and recoveries.
    AnswersThroughOutages,
    /// Until a recovery is overdue, a replica that may be the fifth voter is not restarted for a handover.
    FifthVoteIsKept,
    /// A hostile process is ended within a refresh period and a recovery, and so is an incarnation
    /// whose files break into it again.
    LiarIsEnded,
    /// Once faults stop, timers keep a sound incarnation in force from voting for at most 10 s.
    VotesSoon,
    /// Once faults stop, every recovery ends with one incarnation, which votes and answers.
    Settles,
}

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Turns, and operators' commands.
    pub requests: u8,
    /// Outages, crashes and other faults.
    pub faults: u8,
    /// Break-ins, and false reports and exits.
    pub lies: u8,
}

/// One search.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The administrator's choices.
    pub policy: Policy,
    /// Every site does and suffers the same at the same moment. The log then moves only while this
    /// site votes, and a version can be fetched only while this site offers it.
    pub is_lockstep: bool,
    /// The faults include backups that come back, and the loss of the disk.
    pub has_backups: bool,
    /// An understudy is ready whenever a timer runs out, if the machine would keep one.
    pub has_understudies: bool,
    /// How much may happen.
    pub budget: Budget,
    /// A bug to put into the warden.
    pub mutant: Option<Mutant>,
}

impl Scenario {
    /// The default policy, with the shortest period to which the machine's timers scale.
    pub const POLICY: Policy = Policy {
        restart: true,
        stop_first: false,
        refresh: Some(Duration::from_secs(60)),
        lag: Duration::ZERO,
    };

    fn period(&self) -> Duration {
        self.policy.refresh.expect("without turns, nothing is promised about a liar")
    }

    fn quorums(&self) -> &'static [Peers] {
        if self.is_lockstep { &[Peers::Four] } else { &[Peers::Four, Peers::Five] }
    }
}

/// The site, and what is left of the budget.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    site: Site,
    left: Budget,
}

/// One transition.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step(Kind);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Progress(Progress),
    Wait,
    QuorumReturns(Peers),
    DiskRecovers,
    Thaw(u64),
    Request(Event),
    Fault(Fault),
    Lie(Lie),
}

/// The model of one [`Scenario`].
pub struct Warden {
    scenario: Scenario,
    healing: Healing,
}

impl Warden {
    /// Searches `scenario`. A promise that is broken comes with the story of how.
    pub fn search(scenario: Scenario, threads: usize) -> Outcome<(Promise, String)> {
        let model = Self { scenario, healing: Healing::default() };
        crate::search(model, threads).map(|run| explain(&scenario, &run))
    }
}

fn explain(scenario: &Scenario, run: &Counterexample<Warden>) -> (Promise, String) {
    let mut driver = Driver::new(scenario, run.start.site.clone());
    driver.trace = Some(vec![format!("{:?} peers are in reach", driver.site.log.peers)]);
    for Step(step) in &run.steps {
        if !matches!(step, Kind::Progress(Progress::Act) | Kind::Fault(_)) {
            driver.finish_actions();
        }
        driver.note(|| format!("{step:?}"));
        take(&mut driver, *step);
    }
    driver.finish_actions();
    let broken = driver.site.broken.or_else(|| Healing::default().check(&mut driver).err());
    let mut lines = driver.trace.unwrap_or_default();
    lines.truncate(400);
    let broken = broken.expect("the search has found one");
    (broken, format!("broken: {broken:?}\n{}", lines.join("\n")))
}

fn take(driver: &mut Driver, step: Kind) {
    match step {
        Kind::Progress(step) => driver.make(step),
        Kind::Wait => driver.wait(),
        Kind::QuorumReturns(peers) => driver.site.log.peers = peers,
        Kind::DiskRecovers => driver.set_disk_fails(false),
        Kind::Thaw(number) => driver.set_conduct(number, Conduct::Correct),
        Kind::Request(event) => {
            let site = &mut driver.site;
            let is_cold = event == Event::Recover { cold: true };
            site.history.had_fault |= is_cold || matches!(event, Event::Stop | Event::CallOff(_));
            site.is_stopped = event == Event::Stop || (site.is_stopped && event != Event::Start);
            driver.send(event);
        }
        Kind::Fault(fault) => driver.inject(fault),
        Kind::Lie(lie) => driver.tell(lie),
    }
}

impl Model for Warden {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let settled = |peers: &Peers| {
            let mut driver = Driver::new(&self.scenario, Site::new(&self.scenario, *peers));
            driver.start_warden();
            while let Some(step) = driver.progress().first() {
                driver.make(*step);
            }
            driver.site.forget_history_if_settled();
            State { site: driver.site, left: self.scenario.budget }
        };
        self.scenario.quorums().iter().map(settled).collect()
    }

    fn actions(&self, State { site, left }: &State, steps: &mut Vec<Step>) {
        let driver = Driver::new(&self.scenario, site.clone());
        let mut kinds: Vec<_> = driver.progress().into_iter().map(Kind::Progress).collect();
        let is_idle = kinds.is_empty();
        if left.faults > 0 && site.exposure.is_none() {
            kinds.extend(driver.faults().into_iter().map(Kind::Fault));
        }
        if site.todo.is_empty() {
            if driver.timeout().is_some_and(|time| is_idle || time <= RACING_TIMEOUT) {
                kinds.push(Kind::Wait);
            }
            if !site.log.has_quorum(true) {
                kinds.extend(self.scenario.quorums().iter().copied().map(Kind::QuorumReturns));
            }
            kinds.extend(site.disk.fails.then_some(Kind::DiskRecovers));
            let frozen = site.processes.iter().filter(|(_, it)| it.conduct == Conduct::Frozen);
            kinds.extend(frozen.map(|(number, _)| Kind::Thaw(*number)));
            if left.requests > 0 && site.exposure.is_none() {
                kinds.extend(REQUESTS.map(Kind::Request));
            } else if site.is_stopped {
                kinds.push(Kind::Request(Event::Start));
            }
            if left.lies > 0 {
                kinds.extend(driver.lies().into_iter().map(Kind::Lie));
            }
        }
        steps.extend(kinds.into_iter().map(Step));
    }

    fn next_state(&self, state: &State, Step(step): Step) -> Option<State> {
        let (mut driver, mut left) = (Driver::new(&self.scenario, state.site.clone()), state.left);
        take(&mut driver, step);
        match step {
            Kind::Request(Event::Start) if state.site.is_stopped => {}
            Kind::Request(_) => left.requests -= 1,
            Kind::Fault(_) => left.faults -= 1,
            Kind::Lie(_) => left.lies -= 1,
            _ => {}
        }
        if left.faults == 0 {
            driver.finish_actions();
        }
        driver.site.forget_history_if_settled();
        // Whatever follows a step that only spends budget is possible without that step too.
        (driver.site != state.site).then_some(State { site: driver.site, left })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES_ARE_KEPT, |model: &Self, state: &State| {
                let mut driver = Driver::new(&model.scenario, state.site.clone());
                state.site.broken.is_none() && model.healing.check(&mut driver).is_ok()
            }),
            Property::<Self>::sometimes(
                "a parked incarnation comes into force",
                |_, State { site, .. }| {
                    let in_force = site.log.sealed;
                    let is_later = |it| matches!(it, Stage::Ticketed(new) if new > in_force.number);
                    in_force.number > site.machine.active()
                        && site.has_keys_of(in_force)
                        && site.machine.stage().is_some_and(is_later)
                },
            ),
            Property::<Self>::sometimes(
                "an overdue candidate answers",
                |_, State { site, .. }| {
                    let serving = site.machine.serving();
                    site.machine.is_overdue()
                        && serving.is_some_and(|it| it != site.machine.active())
                },
            ),
            Property::<Self>::sometimes("an understudy takes over", |_, State { site, .. }| {
                site.processes.values().any(|it| it.is_preloaded)
            }),
            Property::<Self>::sometimes("a stale incarnation runs", |_, State { site, .. }| {
                site.processes.keys().any(|number| *number < site::FIRST)
            }),
        ]
    }
}

const REQUESTS: [Event; 7] = [
    Event::Turn,
    Event::Recover { cold: false },
    Event::Recover { cold: true },
    Event::Stop,
    Event::Start,
    Event::CallOff(Reason::Turn),
    Event::CallOff(Reason::Operator),
];
