//! The steps that happen by themselves: what correct processes and the log do next.
//!
//! Any of them may come first, so reports and exits are late in every possible way. A process that
//! has died unnoticed looks like one that is silent, so its death and its exit are one step.

use super::{
    driver::Driver,
    log::{Identity, LogStep, Peers},
    site::{Conduct, Process},
};
use septet_warden::machine::{Event, Exit, Report, Vote};

/// A step that needs no fault and no operator. A number names a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The driver carries out its next action.
    Act,
    /// A process ends as it was told to, or finds its secrets useless.
    End(u64),
    /// It loads the newest version that it can get, and says so.
    Load(u64),
    /// It finds no version anywhere, and says so.
    FindNoSource(u64),
    /// It flushes the newest sealed version.
    Store(u64),
    /// The warden hears its next report about the roster that it has flushed.
    Report(u64),
    /// It asks for a ticket.
    Ask(u64),
    /// It flushes a block that was proposed after it was told that it is alone, and says so.
    Establish(u64),
    /// The log moves.
    Log(LogStep),
    /// A scout sees whether the site's vote is needed. Until then the warden goes by an older view.
    Watch(Vote),
    /// The scout has seen it move. That takes so long that it comes after all other steps.
    Scout,
}

impl Driver<'_> {
    pub fn progress(&self) -> Vec<Progress> {
        let site = &self.site;
        if !site.todo.is_empty() {
            return vec![Progress::Act];
        }
        let mut of_log = Vec::new();
        site.log.steps(|who| site.votes(who), |who| site.follows(who), &mut of_log);
        let of_processes = site.processes.iter().filter_map(|(n, it)| self.next_of(*n, it));
        let steps: Vec<_> = of_processes.chain(of_log.into_iter().map(Progress::Log)).collect();
        let is_hostile = |it: &Process| it.conduct == Conduct::Hostile;
        let is_blinded = site.exposure.is_some_and(|it| it.blinds_scouts)
            && site.processes.values().any(is_hostile);
        let vote = match site.log.peers {
            _ if is_blinded => Vote::Unknown,
            Peers::Five => Vote::Spare,
            Peers::Four if site.votes(site.log.sealed) => Vote::Needed,
            Peers::Four => Vote::Missed,
            _ => Vote::Undecided,
        };
        match vote {
            _ if !steps.is_empty() => steps,
            _ if vote != site.machine.vote() => vec![Progress::Watch(vote)],
            Vote::Spare | Vote::Needed if site.has_scout => vec![Progress::Scout],
            _ => steps,
        }
    }

    fn next_of(&self, number: u64, process: &Process) -> Option<Progress> {
        let site = &self.site;
        if process.is_ending {
            return Some(Progress::End(number));
        }
        if process.conduct != Conduct::Correct {
            return None;
        }
        let Some(own) = site.disk.identity(number) else { return Some(Progress::End(number)) };
        if !process.is_loaded {
            return match self.loadable(number) {
                _ if site.disk.fails => None,
                Some(_) => Some(Progress::Load(number)),
                None => (!process.has_found_no_source).then_some(Progress::FindNoSource(number)),
            };
        }
        if self.next_report(own).is_some() {
            return Some(Progress::Report(number));
        }
        let (standing, offer) = (own.standing(site.disk.version(number)?), self.offer()?);
        match standing {
            _ if site.disk.fails => None,
            _ if own.standing(offer) != standing => Some(Progress::Store(number)),
            [Some(Report::ActiveIs(_)), None] if !process.has_asked => Some(Progress::Ask(number)),
            [Some(Report::Active), _] if process.is_alone && !process.is_established => {
                let is_in_force = site.log.finalized.in_force == own;
                (is_in_force && site.log.has_quorum(true)).then_some(Progress::Establish(number))
            }
            _ => None,
        }
    }

    /// The version that can be fetched from the peers. Peers that are copies of this site have it
    /// only if a process of this site does, and has been on the log so that they know its keys.
    fn offer(&self) -> Option<Identity> {
        let (site, sealed) = (&self.site, self.site.log.sealed);
        let offers = |number: &u64| {
            let is_known =
                |own: Identity| site.log.finalized.knows(own) || own.number <= sealed.number;
            site.disk.identity(*number).is_some_and(|own| site.follows(own) && is_known(own))
                && site.disk.version(*number) == Some(sealed)
        };
        let is_held = !self.scenario.is_lockstep || site.processes.keys().any(offers);
        (site.log.peers != Peers::None && is_held).then_some(sealed)
    }

    fn loadable(&self, number: u64) -> Option<Identity> {
        let (disk, is_cold) = (&self.site.disk, self.site.processes[&number].is_cold);
        let own = disk.version(number);
        let inherits = !is_cold && own != disk.identity(number);
        let on_disk = disk.versions().filter(|_| inherits).chain(own);
        self.offer().or_else(|| on_disk.max_by_key(|it| it.number))
    }

    fn next_report(&self, own: Identity) -> Option<Report> {
        let heard = usize::from(self.site.processes[&own.number].reports_heard);
        *own.standing(self.site.disk.version(own.number)?).get(heard)?
    }

    fn process(&mut self, number: u64) -> &mut Process {
        self.site.processes.get_mut(&number).expect("only a process that runs takes a step")
    }

    fn store(&mut self, number: u64, version: Option<Identity>) {
        let has_ticket = self.site.disk.has_ticket(number);
        let data = self.site.disk.data.entry(number).or_default();
        (data.version, data.may_be_newest) = (version, has_ticket);
        self.process(number).reports_heard = 0;
    }

    pub fn make(&mut self, step: Progress) {
        match step {
            Progress::Act => self.act(),
            Progress::End(number) => {
                let exit = if self.process(number).is_ending { Exit::Killed } else { Exit::Unfit };
                self.exit(number, exit);
            }
            Progress::Load(number) => {
                self.store(number, self.loadable(number));
                let process = self.process(number);
                (process.is_loaded, process.has_found_no_source) = (true, false);
                process.is_preloaded = false;
                self.send(Event::Report(number, Report::Loaded));
            }
            Progress::FindNoSource(number) => {
                self.process(number).has_found_no_source = true;
                self.send(Event::Report(number, Report::NoSource));
            }
            Progress::Store(number) => self.store(number, self.offer()),
            Progress::Report(number) => {
                let report = self.site.disk.identity(number).and_then(|own| self.next_report(own));
                self.process(number).reports_heard += 1;
                self.send(Event::Report(number, report.expect("one is due")));
            }
            Progress::Ask(number) => {
                self.process(number).has_asked = true;
                self.send(Event::Report(number, Report::Ready));
            }
            Progress::Establish(number) => {
                self.process(number).is_established = true;
                for (other, data) in &mut self.site.disk.data {
                    data.may_be_newest &= self.site.processes.contains_key(other);
                }
                self.send(Event::Report(number, Report::Established));
            }
            Progress::Log(step) => self.move_log(step),
            Progress::Watch(vote) => self.send(Event::Vote(vote)),
            Progress::Scout => {
                self.site.has_scout = false;
                self.send(Event::LogMoves { has_room: true });
            }
        }
    }

    fn move_log(&mut self, step: LogStep) {
        let before = self.site.log.sealed;
        self.site.log.take(step);
        let sealed = self.site.log.sealed;
        // If no copy of this site flushes the seal, it is as if there had been none.
        if self.scenario.is_lockstep && sealed != before {
            self.store(before.number, Some(sealed));
        }
        // A candidate asks again if another ticket has taken the place of its own.
        for (number, process) in &mut self.site.processes {
            let identity = self.site.disk.identity(*number);
            process.has_asked &= identity.is_some_and(|own| self.site.log.may_need(own));
        }
    }
}
