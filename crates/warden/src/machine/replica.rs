//! Starts and restarts the two processes, and chooses the one that answers queries.

use super::{Action, Machine, folders::share_ports};
use std::time::Duration;

/// The first restart is immediate. The pause before each further one doubles from this.
const MIN_PAUSE: Duration = Duration::from_millis(100);
/// While its replica is down the site is one of the faults, so a restart never waits longer.
const MAX_RESTART_PAUSE: Duration = Duration::from_secs(1);
/// A process that has had its zone for this long is clear of what ended the ones before it.
const STEADY_AFTER: Duration = Duration::from_secs(3);
/// After so many exits in a row an active replica does not get the sockets back until it is steady.
/// Each time that it does, the candidate that had them must restart.
const UNSTEADY_EXITS: u8 = 2;
/// Exits are counted up to this, at which an incarnation is due for replacement: after about 7 s of restarts.
pub(super) const MAX_EXITS: u8 = 10;

/// An incarnation that runs, or may be asked to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Replica {
    pub number: u64,
    pub run: Option<Run>,
    /// The time until its next process starts, once there is none. `None` leaves it down.
    start_in: Option<Duration>,
    /// Exits in a row that the warden did not cause.
    pub exits: u8,
    /// Its last process found its votes or secrets lost.
    pub is_unfit: bool,
}

/// One process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Run {
    pub has_read_disk: bool,
    /// It has last said that no peer offers a version.
    pub has_no_source: bool,
    pub is_loaded: bool,
    pub is_alone: bool,
    /// Its restart is due, and waits only for the active replica to load.
    pub is_overdue: bool,
    /// It is restarted as soon as the active replica has loaded, although it does not have the sockets.
    pub restarts_next: bool,
    /// The time until the exits before it are forgotten.
    steady_in: Duration,
}

/// The pause after so many failures in a row.
pub(super) fn backoff(failures: u8, limit: Duration) -> Duration {
    let doublings = failures.checked_sub(2).map(|count| count.min(16));
    doublings.map_or(Duration::ZERO, |count| limit.min(MIN_PAUSE * (1 << count)))
}

impl Replica {
    pub fn new(number: u64) -> Self {
        Self { number, run: None, start_in: None, exits: 0, is_unfit: false }
    }

    pub fn is_loaded(&self) -> bool {
        self.run.is_some_and(|run| run.is_loaded)
    }

    pub fn is_overdue(&self) -> bool {
        self.run.is_some_and(|run| run.is_overdue)
    }

    /// Whether it runs, or is about to.
    pub fn is_coming(&self) -> bool {
        self.start_in.is_some()
    }

    pub fn start_afresh(&mut self) {
        (self.start_in, self.exits) = (Some(Duration::ZERO), 0);
    }

    /// Starts it at once if it is down, and leaves the count of its exits as it is.
    pub fn revive(&mut self) {
        self.start_in = Some(Duration::ZERO);
    }

    pub fn stay_down(&mut self) {
        self.start_in = None;
    }

    pub fn set_unfit(&mut self) {
        (self.start_in, self.is_unfit) = (None, true);
    }

    /// Returns the pause until its restart.
    pub fn on_exit(&mut self) -> Duration {
        (self.run, self.exits) = (None, MAX_EXITS.min(self.exits + 1));
        *self.start_in.insert(backoff(self.exits, MAX_RESTART_PAUSE))
    }

    pub fn elapse(&mut self, time: Duration) {
        self.start_in = self.start_in.map(|left| left.saturating_sub(time));
        if let Some(run) = self.run.as_mut().filter(|run| run.is_loaded && !run.steady_in.is_zero())
        {
            run.steady_in = run.steady_in.saturating_sub(time);
            if run.steady_in.is_zero() {
                (self.exits, self.is_unfit) = (0, false);
            }
        }
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.run.map_or(self.start_in, |run| run.is_loaded.then_some(run.steady_in))
    }

    fn is_steady(&self) -> bool {
        self.exits < UNSTEADY_EXITS && !self.is_unfit
    }

    fn begin_run(&mut self) {
        let has_past = self.exits > 0 || self.is_unfit;
        let steady_in = if has_past { STEADY_AFTER } else { Duration::ZERO };
        self.run = Some(Run { steady_in, ..Run::default() });
    }
}

impl Machine {
    /// Ends the process of incarnation `number`, if it has one. Unless it is told to stay down or
    /// loses its role, the incarnation starts again when that process has gone.
    pub(super) fn end(&mut self, how: fn(u64) -> Action, number: u64) {
        let replica = self.replicas_mut().find(|replica| replica.number == number);
        if replica.and_then(|replica| replica.run.take()).is_some() {
            self.serving.take_if(|serving| *serving == number);
            self.ending.insert(number);
            self.actions.push(how(number));
        }
    }

    /// The sockets cannot be taken back from a process, so the one that loses them is ended.
    pub(super) fn serve(&mut self, number: u64) {
        let before = self.serving.replace(number);
        if before != Some(number) {
            self.actions.push(Action::Serve(number));
            before.into_iter().for_each(|before| self.end(Action::Retire, before));
        }
    }

    pub(super) fn run_what_is_due(&mut self) {
        if let Some(number) = self.better_server() {
            self.serve(number);
        }
        if let Some(Replica { number, run: Some(run), .. }) = self.candidate.map(|it| it.replica)
            && ((run.is_overdue && self.active.exits > 0)
                || (run.restarts_next && self.serving != Some(number) && self.active.is_loaded()))
        {
            self.end(Action::Retire, number);
        }
        if self.is_due(&self.active) {
            self.active.begin_run();
            self.launch(self.active.number, false, false);
        }
        if let Some(mut new) = self.candidate.filter(|new| self.is_due(&new.replica)) {
            new.replica.begin_run();
            new.lacks_room = false;
            self.candidate = Some(new);
            self.launch(new.replica.number, new.is_fresh, new.is_cold);
        }
        if let Some(run) = self.active.run.as_mut().filter(|run| !run.is_alone)
            && self.ending.iter().all(|other| *other > self.active.number)
        {
            run.is_alone = true;
            self.actions.push(Action::Alone(self.active.number));
        }
    }

    /// Where there is memory for only one process, each waits until the other has gone. So does an
    /// understudy, which must have the sockets at once.
    fn is_due(&self, replica: &Replica) -> bool {
        let waits_for_all = self.policy.stop_first || self.is_understudy_cued();
        let is_in_the_way = |other: &u64| waits_for_all || share_ports(*other, replica.number);
        replica.run.is_none()
            && replica.start_in == Some(Duration::ZERO)
            && !self.is_in_quarantine()
            && !self.ending.iter().any(is_in_the_way)
    }

    fn launch(&mut self, number: u64, is_new: bool, is_cold: bool) {
        let has_precedence = number == self.active.number || !self.active.is_coming();
        let serve = self.serving.is_none() && has_precedence && self.ending.is_empty();
        if serve {
            self.serving = Some(number);
        }
        self.actions.push(Action::Start { number, is_new, is_cold, serve });
    }

    /// Only the active replica can give unmarked answers and acknowledge updates, so it serves
    /// whenever it can. A candidate that has the zone answers in its place while it restarts.
    fn better_server(&self) -> Option<u64> {
        let (active, candidate) = (&self.active, self.candidate.map(|new| new.replica));
        match self.serving {
            Some(number) if number == active.number => None,
            Some(_) => {
                // Even one that the roster names gives them back when overdue, and so is restarted.
                let keeps_them = candidate.is_some_and(|new| {
                    (self.is_named(new.number) && !new.is_overdue())
                        || (new.is_loaded() && !active.is_steady())
                });
                (active.is_loaded() && !keeps_them).then_some(active.number)
            }
            // The process that had the sockets may not have let go of them yet.
            None if !self.ending.is_empty() || self.is_understudy_cued() => None,
            None => {
                let loaded = self.replicas().find(|replica| replica.is_loaded());
                let first = self.replicas().find(|replica| replica.is_coming());
                loaded.or(first.filter(|replica| replica.run.is_some())).map(|it| it.number)
            }
        }
    }
}
