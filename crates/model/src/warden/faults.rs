//! What can go wrong at a site, and what a liar can say.

use super::{
    driver::Driver,
    log::Peers,
    progress::Progress,
    site::{Conduct, Exposure, FIRST, Secrets},
};
use septet_ledger::handover::Standing;
use septet_warden::machine::{Action, Event, Exit, Report};
use std::{collections::BTreeSet, time::Duration};

const EXITS: [Exit; 4] = [Exit::Killed, Exit::Failed, Exit::Suspect, Exit::Unfit];
/// Enough failures in a row to make the warden suspect the active replica, and enough to make it
/// give up a candidate that has a ticket.
const FAILURES_IN_A_ROW: [u8; 2] = [3, 10];

/// One unit of the budget for faults. A number names an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The quorum is lost, for any length of time.
    Outage(Peers),
    /// The disk's flushes fail, for any length of time.
    DiskFails,
    /// The process does nothing, for any length of time.
    Freeze(u64),
    /// The process ends. If it says that it is unfit, that is a false alarm.
    Exit(u64, Exit),
    /// So many times in a row, each process that is started fails, as on a full disk.
    Failures {
        /// Only processes on the ports of this incarnation fail.
        only: Option<u64>,
        /// How many rounds of failures there are.
        times: u8,
        /// Each process loads a version before it fails.
        after_loading: bool,
    },
    /// Its secrets are damaged.
    Damage(u64),
    /// The warden and its processes die, and a new warden starts.
    Crash,
    /// As [`Self::Crash`], halfway through making, erasing or deleting a folder.
    CrashInAction,
    /// As [`Self::Crash`], and the disk is changed meanwhile.
    Restore(Backup),
}

/// What a backup does to the disk. A number names an incarnation that was in force in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backup {
    /// Its folders come back beside the others.
    Folders(u64),
    /// Its mark replaces the current one. A mark that could not be written has the same effect.
    Mark(u64),
    /// Its folders and its mark come back.
    FoldersAndMark(u64),
    /// It replaces the whole disk.
    Disk(u64),
    /// The disk is empty.
    Nothing,
}

/// One unit of the budget for lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// The process turns hostile, this long before the site's next turn.
    BreakIn(u64, Duration),
    /// It leaves files that break into each later process of its incarnation.
    Infect(u64),
    /// As [`Self::Infect`], and each of those processes keeps the scouts from working.
    InfectAndBlind(u64),
    /// The hostile process says this.
    Report(u64, Report),
    /// It ends like this.
    Exit(u64, Exit),
    /// It destroys its own secrets.
    Damage(u64),
}

impl Driver<'_> {
    pub fn faults(&self) -> Vec<Fault> {
        let (site, is_lockstep) = (&self.site, self.scenario.is_lockstep);
        match site.todo.first() {
            Some(Action::MarkActive(_)) => return vec![Fault::Crash],
            Some(_) => return vec![Fault::Crash, Fault::CrashInAction],
            None => {}
        }
        let mut faults = vec![Fault::Crash, Fault::DiskFails];
        let outages = [Peers::Three, Peers::None].into_iter().filter(|it| *it != site.log.peers);
        faults.extend(outages.map(Fault::Outage));
        let running = site.processes.iter().filter(|(_, it)| !it.is_ending).map(|(n, _)| *n);
        for number in running.clone() {
            faults.push(Fault::Freeze(number));
            faults.extend(EXITS.map(|exit| Fault::Exit(number, exit)));
        }
        let both = (running.clone().count() > 1).then_some(None);
        for only in running.map(Some).chain(both) {
            for times in FAILURES_IN_A_ROW {
                faults.push(Fault::Failures { only, times, after_loading: false });
                faults.push(Fault::Failures { only, times, after_loading: true });
            }
        }
        // No more than two sites may lose their disks.
        if !is_lockstep {
            faults.extend(site.disk.secrets.keys().map(|number| Fault::Damage(*number)));
        }
        if !self.scenario.has_backups {
            return faults;
        }
        faults.extend((!is_lockstep).then_some(Fault::Restore(Backup::Nothing)));
        // Unpacking a backup over a folder that is in use is one way to damage it.
        for old in (FIRST - 2..=FIRST).filter(|old| !site.disk.data.contains_key(old)) {
            let backups = [Backup::Folders, Backup::Mark, Backup::FoldersAndMark];
            faults.extend(backups.map(|backup| Fault::Restore(backup(old))));
            faults.extend((!is_lockstep).then_some(Fault::Restore(Backup::Disk(old))));
        }
        faults
    }

    pub fn inject(&mut self, fault: Fault) {
        let site = &mut self.site;
        site.history.had_fault |= !matches!(fault, Fault::Outage(_) | Fault::DiskFails);
        match fault {
            Fault::Outage(peers) => site.log.peers = peers,
            Fault::DiskFails => self.set_disk_fails(true),
            Fault::Freeze(number) => self.set_conduct(number, Conduct::Frozen),
            Fault::Exit(number, exit) => {
                site.history.may_be_slow |= exit == Exit::Unfit;
                self.exit(number, exit);
            }
            Fault::Failures { only, times, after_loading } => {
                (0..times).for_each(|_| self.fail_once(only, after_loading));
            }
            Fault::Damage(number) => _ = site.disk.secrets.insert(number, Secrets::Useless),
            Fault::Crash | Fault::CrashInAction | Fault::Restore(_) => {
                match fault {
                    Fault::CrashInAction => self.tear_action(),
                    Fault::Restore(backup) => self.restore(backup),
                    _ => {}
                }
                self.crash();
                self.start_warden();
            }
        }
    }

    pub fn set_disk_fails(&mut self, fails: bool) {
        self.site.disk.fails = fails;
        self.send(Event::CannotStart(fails));
    }

    pub fn set_conduct(&mut self, number: u64, conduct: Conduct) {
        self.site.processes.entry(number).and_modify(|process| process.conduct = conduct);
    }

    /// Waits for the restart of a process that is to fail. Nothing else moves meanwhile.
    fn fail_once(&mut self, only: Option<u64>, after_loading: bool) {
        let is_hit = |number: &u64| only.is_none_or(|only| only % 2 == number % 2);
        let is_soon = |time: Duration| time <= Duration::from_secs(1);
        // Two exits and two pauses are the most that can come before a restart.
        for _ in 0..5 {
            self.finish_actions();
            match self.site.processes.iter().find(|(_, process)| process.is_ending) {
                Some((&number, _)) => self.make(Progress::End(number)),
                None if self.site.processes.keys().any(is_hit) => break,
                None if self.timeout().is_some_and(is_soon) => self.wait(),
                None => return,
            }
        }
        for number in self.site.processes.keys().copied().filter(is_hit).collect::<Vec<_>>() {
            if after_loading && self.progress().contains(&Progress::Load(number)) {
                self.make(Progress::Load(number));
                self.finish_actions();
            }
            self.exit(number, Exit::Failed);
            self.finish_actions();
        }
    }

    fn restore(&mut self, backup: Backup) {
        self.site.history.had_restore = true;
        let disk = &mut self.site.disk;
        if let Backup::Disk(_) | Backup::Nothing = backup {
            *disk = Default::default();
        }
        if let Backup::Folders(old) | Backup::FoldersAndMark(old) | Backup::Disk(old) = backup {
            disk.restore(old);
        }
        if let Backup::Mark(old) | Backup::FoldersAndMark(old) | Backup::Disk(old) = backup {
            disk.mark = Some(old);
        }
        if !self.scenario.is_lockstep {
            return;
        }
        // The old mark and the old folders may also come from two backups.
        let history = &mut self.site.history;
        history.had_old_mark |= matches!(backup, Backup::Mark(_));
        history.had_old_folders |= matches!(backup, Backup::Folders(_));
        let is_restored = |mark: u64| {
            disk.secrets.keys().any(|old| (mark..self.site.log.sealed.number).contains(old))
        };
        let had_both = history.had_old_mark && history.had_old_folders;
        history.may_be_slow |= matches!(backup, Backup::FoldersAndMark(_))
            || (had_both && disk.mark.is_some_and(is_restored));
    }

    /// The bound on a liar's life holds with a quorum in reach and no other fault at the site.
    pub fn lies(&self) -> Vec<Lie> {
        let site = &self.site;
        let mut running = site.processes.iter().filter(|(_, it)| !it.is_ending);
        if site.exposure.is_none() {
            let is_calm = site.log.has_quorum(true)
                && !site.disk.fails
                && !site.history.had_slow_load
                && running.clone().all(|(_, it)| it.conduct == Conduct::Correct);
            let period = self.scenario.period();
            let phases = [period, period - Duration::from_secs(1)];
            let break_ins = running.flat_map(|(n, _)| phases.map(|phase| Lie::BreakIn(*n, phase)));
            return break_ins.filter(|_| is_calm).collect();
        }
        let Some((&liar, _)) = running.find(|(_, it)| it.conduct == Conduct::Hostile) else {
            return Vec::new();
        };
        let mut reports = vec![Report::Loaded, Report::Ready, Report::Established];
        reports.extend([Report::NoSource, Report::NoRoom, Report::FilesLost]);
        // It can show any roster up to the newest that is sealed, and claim any keys for its own.
        let named = site.disk.secrets.keys().copied().chain([FIRST - 1, site.log.sealed.number]);
        for number in BTreeSet::from_iter(named.filter(|it| *it <= site.log.sealed.number)) {
            reports.extend(Report::of_standing(liar, Standing::Another(number)));
            reports.extend((number == liar).then_some(Report::Active));
        }
        // An infected site is one of the faults for good, so five others must be sound.
        let infections = [Lie::Infect(liar), Lie::InfectAndBlind(liar)];
        let infection = infections.into_iter().filter(|_| site.log.peers == Peers::Five);
        let reports = reports.into_iter().map(|report| Lie::Report(liar, report));
        // Only an operator kills a process, and so may leave an infected incarnation down.
        let is_infected = site.exposure.is_some_and(|exposure| exposure.infected.is_some());
        let exits = EXITS.into_iter().filter(|exit| !is_infected || *exit != Exit::Killed);
        reports
            .chain(exits.map(|exit| Lie::Exit(liar, exit)))
            .chain([Lie::Damage(liar)])
            .chain(infection)
            .collect()
    }

    pub fn tell(&mut self, lie: Lie) {
        (self.site.history.had_fault, self.site.history.had_liar) = (true, true);
        match lie {
            Lie::BreakIn(number, turn_in) => {
                self.set_conduct(number, Conduct::Hostile);
                self.site.exposure = Some(Exposure {
                    age: Duration::ZERO,
                    turn_in,
                    infected: None,
                    blinds_scouts: false,
                });
            }
            Lie::Infect(number) | Lie::InfectAndBlind(number) => {
                for exposure in &mut self.site.exposure.iter_mut() {
                    exposure.infected = Some(number);
                    exposure.blinds_scouts = lie == Lie::InfectAndBlind(number);
                }
            }
            Lie::Report(number, report) => self.send(Event::Report(number, report)),
            Lie::Exit(number, exit) => self.exit(number, exit),
            Lie::Damage(number) => self.inject(Fault::Damage(number)),
        }
    }
}
