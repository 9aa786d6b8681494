//! Passes events to the real machine and carries out its actions, checking each before it is done.

use super::{
    Promise, Scenario,
    log::Peers,
    site::{Conduct, Process, Secrets, Site},
};
use septet_warden::machine::{Action, Event, Exit, Machine, Vote};
use std::time::Duration;

/// A hostile process must be gone after a refresh period and this much for the recovery: 5 s for
/// the last one to clean up, 20 s for the handover that the process holds up, and its restart.
const RECOVERY_ALLOWANCE: Duration = Duration::from_secs(30);
/// The same if it has left files that break into its incarnation again: the recovery may become
/// overdue twice.
const ALLOWANCE_IF_INFECTED: Duration = Duration::from_secs(150);

/// A site that is being moved on.
pub struct Driver<'a> {
    pub scenario: &'a Scenario,
    pub site: Site,
    /// Filled only when a counterexample is explained.
    pub trace: Option<Vec<String>>,
}

impl<'a> Driver<'a> {
    pub fn new(scenario: &'a Scenario, site: Site) -> Self {
        Self { scenario, site, trace: None }
    }

    pub fn note(&mut self, line: impl FnOnce() -> String) {
        self.trace.iter_mut().zip([line]).for_each(|(trace, line)| trace.push(line()));
    }

    /// Stops before the first action that would outlast a crash.
    pub fn send(&mut self, event: Event) {
        self.finish_actions();
        let actions = match self.scenario.mutant {
            Some(mutant) => mutant.step(&mut self.site, event),
            None => self.site.machine.step(event),
        };
        self.note(|| format!("    {event:?} -> {actions:?}"));
        let Site { machine, understudy, .. } = &mut self.site;
        understudy.take_if(|number| !machine.spares_understudy(*number, &actions));
        self.site.todo = actions;
        self.site.has_scout &= self.site.machine.is_overdue();
        self.act_until_lasting();
    }

    pub fn finish_actions(&mut self) {
        while !self.site.todo.is_empty() {
            self.act();
        }
    }

    pub fn act(&mut self) {
        let action = self.site.todo.remove(0);
        self.perform(action);
        self.act_until_lasting();
    }

    fn act_until_lasting(&mut self) {
        use Action::*;
        match self.site.todo.first() {
            Some(Start { is_new: true, .. } | MarkActive(_) | EraseSecrets(_) | DeleteData(_)) => {}
            Some(_) => self.act(),
            None => self.check_processes(),
        }
    }

    pub fn exit(&mut self, number: u64, exit: Exit) {
        let process = self.site.processes.remove(&number).expect("it runs");
        self.site
            .exposure
            .take_if(|it| process.conduct == Conduct::Hostile && it.infected.is_none());
        self.site.understudy.take_if(|own| *own == number && !process.is_ending);
        self.send(Event::Exited(number, exit));
    }

    pub fn timeout(&self) -> Option<Duration> {
        let turn_in = self.site.exposure.map(|exposure| exposure.turn_in);
        self.site.machine.timeout().into_iter().chain(turn_in).min()
    }

    /// Jumps to the next timeout.
    pub fn wait(&mut self) {
        if self.scenario.has_understudies && self.site.machine.keeps_understudy() {
            self.site.understudy = Some(self.site.machine.active());
            self.send(Event::Understudy(true));
        }
        let time = self.timeout().expect("a timer runs");
        let is_loading = self.site.processes.values().any(|it| !it.is_loaded && !it.is_ending);
        let (active, log) = (self.site.machine.active(), &self.site.log);
        let may_be_fifth = log.peers != Peers::Five
            && active == log.sealed.number
            && self.site.votes(log.sealed)
            && !self.site.history.had_fault
            && !self.scenario.policy.stop_first
            // The scout's view may be older than the outage.
            && !matches!(self.site.machine.vote(), Vote::Spare | Vote::Missed);
        self.send(Event::Elapsed(time));
        let runs_on = self.site.processes.get(&active).is_some_and(|it| !it.is_ending);
        let is_kept = !may_be_fifth || runs_on || self.site.machine.is_overdue();
        self.site.check(Promise::FifthVoteIsKept, is_kept);
        self.site.history.had_slow_load |=
            self.scenario.budget.lies > 0 && is_loading && self.site.machine.is_overdue();
        let Some(exposure) = &mut self.site.exposure else { return };
        let period = self.scenario.period();
        (exposure.age, exposure.turn_in) = (exposure.age + time, exposure.turn_in - time);
        let allowance = exposure.infected.map_or(RECOVERY_ALLOWANCE, |_| ALLOWANCE_IF_INFECTED);
        let is_in_time = exposure.age <= period + allowance;
        if exposure.turn_in.is_zero() {
            exposure.turn_in = period;
            self.send(Event::Turn);
        }
        self.site.check(Promise::LiarIsEnded, is_in_time);
    }

    /// The warden dies, with all its processes.
    pub fn crash(&mut self) {
        (self.site.todo, self.site.processes, self.site.exposure) = Default::default();
        (self.site.has_scout, self.site.understudy) = (false, None);
    }

    pub fn start_warden(&mut self) {
        self.site.machine = Machine::new(self.scenario.policy, self.site.disk.folders());
        self.site.is_stopped = false;
        self.send(Event::CannotStart(self.site.disk.fails));
        self.send(Event::Start);
    }

    /// Does half of the next action.
    pub fn tear_action(&mut self) {
        let action = self.site.todo[0];
        self.perform(action);
        match action {
            Action::Start { number, .. } | Action::EraseSecrets(number) => {
                self.site.disk.secrets.insert(number, Secrets::Useless);
            }
            Action::DeleteData(number) => {
                _ = self.site.disk.data.insert(number, Default::default())
            }
            _ => {}
        }
    }

    fn perform(&mut self, action: Action) {
        let site = &mut self.site;
        let is_in_the_way = |understudy| match action {
            Action::Serve(number) => number != understudy,
            Action::EraseSecrets(number) | Action::DeleteData(number) => number == understudy,
            _ => false,
        };
        site.check(Promise::UnderstudyIsEnded, !site.understudy.is_some_and(is_in_the_way));
        match action {
            Action::Start { number, is_new, is_cold, serve } => {
                start(site, number, is_new);
                let is_infected = site.exposure.is_some_and(|it| it.infected == Some(number));
                let conduct = if is_infected { Conduct::Hostile } else { Conduct::Correct };
                let is_preloaded = site.understudy.take_if(|own| *own == number).is_some();
                let process = Process { is_cold, conduct, is_preloaded, ..Process::default() };
                site.processes.insert(number, process);
                if serve {
                    self.perform(Action::Serve(number));
                }
            }
            Action::Serve(number) => {
                let had_them =
                    tell(site, number, |it| std::mem::replace(&mut it.has_sockets, true));
                site.check(Promise::OneHasTheSockets, had_them != Some(true));
            }
            Action::Retire(number) | Action::Kill(number) => {
                tell(site, number, |it| it.is_ending = true);
            }
            Action::Alone(number) => {
                tell(site, number, |it| it.is_alone = true);
                site.check(Promise::AloneIsTrue, site.processes.range(..number).next().is_none());
            }
            Action::Ticket(number) => {
                tell(site, number, |_| ());
                if let Some(Secrets::Keys { identity, has_ticket }) =
                    site.disk.secrets.get_mut(&number)
                {
                    *has_ticket = true;
                    site.log.send_ticket(*identity);
                    site.disk.data.entry(number).or_default().may_be_newest = true;
                }
            }
            Action::Scout => site.has_scout = true,
            Action::MarkActive(number) => site.disk.mark = site.disk.mark.max(Some(number)),
            Action::EraseSecrets(number) => erase_secrets(site, number),
            Action::DeleteData(number) => {
                let was_newest = site.disk.data.remove(&number).is_some_and(|it| it.may_be_newest);
                site.check(Promise::NewestVersionIsKept, !was_newest || site.history.had_liar);
                site.check(Promise::ActionsArePossible, !site.processes.contains_key(&number));
            }
            Action::Recovered(number) => {
                let is_true = site.disk.data.range(..number).next().is_none()
                    && site.disk.secrets.range(..number).next().is_none();
                site.check(Promise::RecoveredIsTrue, is_true);
            }
        }
    }

    /// What must hold whenever the driver has done all that it was told.
    fn check_processes(&mut self) {
        let site = &mut self.site;
        let servers = site.processes.iter().filter(|(_, it)| it.has_sockets && !it.is_ending);
        let is_known = servers.map(|(number, _)| *number).eq(site.machine.serving());
        site.check(Promise::OneHasTheSockets, is_known);
        let is_excused = site.history.had_fault || self.scenario.policy.stop_first;
        site.check(Promise::AnswersThroughOutages, is_excused || site.answers());
    }
}

/// Gives an order to a process, which must be one that can still hear it.
fn tell<T>(site: &mut Site, number: u64, order: impl FnOnce(&mut Process) -> T) -> Option<T> {
    let result = site.processes.get_mut(&number).filter(|it| !it.is_ending).map(order);
    site.check(Promise::ActionsArePossible, result.is_some());
    result
}

fn start(site: &mut Site, number: u64, is_new: bool) {
    let has_ports = site.processes.keys().all(|other| other % 2 != number % 2);
    site.check(Promise::PortsAreNotShared, has_ports);
    let has_folder = site.disk.secrets.contains_key(&number);
    // Only a wrong mark, or a liar, can make the warden try an incarnation that is not there.
    let may_guess = site.history.had_restore || site.history.had_liar;
    let is_possible = if is_new { !site.disk.has_ticket(number) } else { has_folder || may_guess };
    site.check(Promise::ActionsArePossible, is_possible);
    if is_new && !has_folder {
        let keys = Secrets::Keys { identity: site.new_identity(number), has_ticket: false };
        site.disk.secrets.insert(number, keys);
        site.disk.data.entry(number).or_default();
    }
}

fn erase_secrets(site: &mut Site, number: u64) {
    site.exposure.take_if(|exposure| exposure.infected == Some(number));
    site.check(Promise::ActionsArePossible, !site.processes.contains_key(&number));
    let Some(Secrets::Keys { identity, has_ticket: true }) = site.disk.secrets.remove(&number)
    else {
        return;
    };
    let has_later_seal = site.disk.versions().any(|named| named.number > number);
    // A liar can show a seal without having flushed it.
    let is_needless = (has_later_seal || site.history.had_liar) && !site.log.may_need(identity);
    site.check(Promise::SecretsAreKept, is_needless);
}
