//! The warden's decisions, as a state machine with no I/O and no clock.
//!
//! A driver turns what happens into [`Event`]s and carries out the [`Action`]s that come back. The
//! real warden, the simulator and the model checker all drive this one machine.
//!
//! At most two incarnations run: the *active* one, and during a recovery a *candidate*. Any other
//! incarnation on the disk is *parked*, and runs again if the roster comes to name it.
//!
//! The machine keeps no record across a crash. It starts from the [`Folders`] that it finds, and
//! learns the rest from its replicas. What they report of the roster comes with a seal, and so has
//! been true. Any other report may be false: that erases no secret that is needed, and stops no timer.
//!
//! | Module     | Decides |
//! |------------|---------|
//! | `replica`  | when a process is started and restarted, and which one answers queries |
//! | `recovery` | when a candidate is begun, given up or handed the site |
//! | `suspension` | when the active replica is kept down for a candidate, and both for a scout |
//! | `overdue`  | what is done about a recovery that takes too long |
//! | `departure` | when it is the site's turn to restart or suspend its replica for that |
//! | `understudy` | when the replica's next process loads the zone ahead of that restart |
//! | `bar`      | which incarnations stay down, when that has failed again and again |
//! | `folders`  | what is deleted. Nothing else deletes anything |
//! | `schedule` | when it is the site's turn |

mod bar;
mod departure;
mod folders;
mod overdue;
mod recovery;
mod replica;
mod schedule;
mod suspension;
#[cfg(test)]
mod tests;
mod understudy;

pub use departure::NOTICE;
pub use folders::Folders;
pub use overdue::MAX_PARKED;
pub use recovery::{HANDOVER_TIMEOUT, MAX_NUMBER_JUMP, Reason};
pub use schedule::Schedule;
pub use suspension::Vote;

use recovery::{Candidate, Recovery, Request};
use replica::{MAX_EXITS, Replica};
use septet_ledger::handover::{self, Standing};
use std::{collections::BTreeSet, time::Duration};
use understudy::Understudy;

/// The administrator's choices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Policy {
    /// Whether an active replica that dies is started again unasked.
    pub restart: bool,
    /// Whether a recovery stops the active replica first, for lack of memory.
    pub stop_first: bool,
    /// How often the replica is replaced, if at all.
    pub refresh: Option<Duration>,
    /// For how long the cluster must have had room before the replica departs: [`Self::lag_of`].
    pub lag: Duration,
}

/// Something that has happened. A number names an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// This much time has passed since the last such event.
    Elapsed(Duration),
    /// The site is to run. A new machine runs nothing until it hears this, or [`Self::Recover`].
    Start,
    /// The site is to stay down.
    Stop,
    /// The [`Schedule`] says that it is the site's turn.
    Turn,
    /// An operator asks for a new incarnation.
    Recover {
        /// It is to take nothing from this site's disk.
        cold: bool,
    },
    /// A recovery that was begun for this reason alone has become pointless.
    CallOff(Reason),
    /// Whether no process could start now, for a cause that no replica can bring about: a failing
    /// disk, or a folder that the warden cannot use. No running process is restarted meanwhile.
    CannotStart(bool),
    /// The scout that [`Action::Scout`] began has seen the log move for as long as a handover may take.
    LogMoves {
        /// The disk has room for one more copy of the zone, if the reserve is counted.
        has_room: bool,
    },
    /// Follows [`Self::LogMoves`], and counts towards the bar on the old incarnations.
    RoundWasted,
    /// What a scout sees now of the other sites.
    Vote(Vote),
    /// Whether a scout sees so many other replicas away for their recoveries that this one must stay.
    Crowded(bool),
    /// A scout has seen no new seal for some seconds of a suspension.
    LogStands,
    /// A candidate needs this long to read or fetch the zone. No replica has a say in that.
    LoadingTime(Duration),
    /// Whether the active incarnation's next process [has loaded the zone](Machine::wants_understudy).
    Understudy(bool),
    /// The machine has hardly any memory left for the candidate.
    MemoryRunsOut,
    /// A running replica has reported.
    Report(u64, Report),
    /// A process has ended, or could not be started. Each [`Action::Start`] leads to one of these.
    Exited(u64, Exit),
}

/// What a replica says of itself. "The roster" is that of its newest flushed version. A liar can
/// show any roster that was ever sealed, and no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Report {
    /// It has a version from which it can answer queries.
    Loaded,
    /// It has no version, and finds none at any peer.
    NoSource,
    /// It has read the site's disk, and asks its peers for a version.
    Seeking,
    /// A part of that version has arrived.
    Fetching,
    /// The disk has no room for it. If it has a version it stays, and ends when there is room.
    NoRoom,
    /// Its files are gone, and it still has its version in memory.
    FilesLost,
    /// It follows its peers closely, and asks for a ticket.
    Ready,
    /// The roster names it.
    Active,
    /// The roster names this other incarnation of the site.
    ActiveIs(u64),
    /// It cannot be in any later roster, since the log knows this number, which is not lower.
    Superseded(u64),
    /// It has never been in a roster and never can be: its number is too far above this one.
    OutOfRange(u64),
    /// It has flushed a version that is at least as new as every block proposed before
    /// [`Action::Alone`], and so at least as new as all that its predecessors have stored.
    Established,
}

impl Report {
    /// What it means for incarnation `number` that a seal shows this `standing`.
    pub fn of_standing(number: u64, standing: Standing) -> Vec<Self> {
        match standing {
            Standing::InForce => vec![Self::Active],
            Standing::Another(named) if named >= number => {
                vec![Self::ActiveIs(named), Self::Superseded(named)]
            }
            Standing::Another(named) if number - named > MAX_NUMBER_JUMP => {
                vec![Self::ActiveIs(named), Self::OutOfRange(named)]
            }
            Standing::Another(named) => vec![Self::ActiveIs(named)],
            Standing::Replaced => Vec::new(),
        }
    }

    /// The part of a replica's `report` that bears on a decision, and that no seal can show.
    pub fn of(report: &handover::Report) -> Option<Self> {
        Some(match *report {
            handover::Report::Loaded => Self::Loaded,
            handover::Report::NoSource => Self::NoSource,
            handover::Report::Fetching(done) if done > 0.0 => Self::Fetching,
            handover::Report::Fetching(_) => Self::Seeking,
            handover::Report::NoRoom => Self::NoRoom,
            handover::Report::FilesLost => Self::FilesLost,
            handover::Report::Ready(..) => Self::Ready,
            handover::Report::Established => Self::Established,
            _ => return None,
        })
    }
}

/// How a process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Exit {
    /// By a signal from an operator.
    Killed,
    /// With an error that may pass.
    Failed,
    /// After its disk was full or failing. Only a new process can vote again, so one always follows.
    DiskFailed,
    /// In a way that suggests damaged files, but could also be a bug at all sites at once.
    Suspect,
    /// It found that its votes or secrets are lost or damaged.
    Unfit,
    /// An operator has given its data up, for as long as the recovery lasts.
    GivenUp,
}

/// What the driver is to do, in the order given. A number names an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Start a process.
    Start {
        /// Its incarnation.
        number: u64,
        /// Make its two folders if they are missing, and let it make its keys if it has none.
        is_new: bool,
        /// It may not read the site's other data folders.
        is_cold: bool,
        /// It gets the public sockets at once, as by [`Self::Serve`].
        serve: bool,
    },
    /// Give it the public sockets. A process gets them at most once, and if another has them, a
    /// [`Self::Retire`] for that one follows.
    Serve(u64),
    /// Let it give its leases back, and end it within [`handover::retirement_limit`] whatever it does.
    Retire(u64),
    /// End it at once.
    Kill(u64),
    /// Tell it that no earlier run or incarnation of the site is running any more.
    Alone(u64),
    /// Sign the ticket for which it has just asked.
    Ticket(u64),
    /// Start a scout, unless one runs already: a process from the checked binary that reads
    /// no file, and watches the sites' seals until [`Event::LogMoves`] or the recovery's end.
    Scout,
    /// Note on the disk that it is active, for [`Folders::new`]. If that fails, no harm is done.
    MarkActive(u64),
    /// Overwrite and remove its secrets.
    EraseSecrets(u64),
    /// Remove its data folder.
    DeleteData(u64),
    /// It is active, and nothing is left of any incarnation before it.
    Recovered(u64),
}

/// How far a recovery has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The next candidate has not been begun yet.
    Pausing,
    /// This candidate has not asked for a ticket yet.
    CatchingUp(u64),
    /// This candidate has a ticket.
    Ticketed(u64),
}

/// The state of one run of one warden. Its timers count down, so it holds no point in time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    policy: Policy,
    folders: Folders,
    active: Replica,
    candidate: Option<Candidate>,
    /// A candidate that is to be begun as soon as there is no other.
    request: Option<Request>,
    /// Lasts from the first request until a candidate has taken over.
    recovery: Option<Recovery>,
    /// The incarnation whose process has the public sockets.
    serving: Option<u64>,
    /// Incarnations whose processes were told to end, and still hold their ports and files.
    ending: BTreeSet<u64>,
    /// An operator has stopped the active replica, and the site skips its turns.
    is_stopped: bool,
    cannot_start: bool,
    vote: Vote,
    is_crowded: bool,
    understudy: Understudy,
    actions: Vec<Action>,
}

impl Machine {
    /// A warden that has found `folders`, and runs nothing yet.
    pub fn new(policy: Policy, folders: Folders) -> Self {
        let active = folders.likely_active();
        Self {
            policy,
            active: Replica::new(active),
            candidate: folders.likely_candidate(active).map(Candidate::found),
            folders,
            request: None,
            recovery: None,
            serving: None,
            ending: BTreeSet::new(),
            is_stopped: true,
            cannot_start: false,
            vote: Vote::Undecided,
            is_crowded: false,
            understudy: Understudy::NotReady,
            actions: Vec::new(),
        }
    }

    /// Takes one event, and returns all that is to be done about it.
    pub fn step(&mut self, event: Event) -> Vec<Action> {
        match event {
            Event::Elapsed(time) => {
                self.replicas_mut().for_each(|replica| replica.elapse(time));
                self.elapse_before_departure(time);
                self.elapse_in_recovery(time);
            }
            Event::Start => self.start(),
            Event::Stop => self.stop(),
            Event::Turn if self.is_stopped => {}
            Event::Turn => self.take_turn(),
            Event::LogMoves { has_room } => self.on_log_moves(has_room),
            Event::RoundWasted => self.count_wasted_round(),
            Event::Vote(vote) => self.on_vote(vote),
            Event::Crowded(is_crowded) => self.is_crowded = is_crowded,
            Event::LogStands => self.on_log_stands(),
            Event::LoadingTime(time) => self.set_loading_time(time),
            Event::Understudy(is_ready) => self.on_understudy(is_ready),
            Event::MemoryRunsOut => self.on_memory_runs_out(),
            Event::Recover { cold } => self.recover_for_operator(cold),
            Event::CannotStart(fails) => self.cannot_start = fails,
            Event::CallOff(reason) => self.call_off(reason),
            Event::Report(number, report) => self.on_report(number, report),
            Event::Exited(number, exit) => self.on_exit(number, exit),
        }
        self.depart_if_due();
        self.begin_candidate_if_due();
        self.enforce_bar();
        self.run_what_is_due();
        self.forget_ended_understudy();
        let deletions = self.folders.delete_what_is_needless(&self.ending);
        self.actions.extend(deletions);
        std::mem::take(&mut self.actions)
    }

    /// How much time may pass before the machine must hear of it.
    pub fn timeout(&self) -> Option<Duration> {
        let of_replicas = self.replicas().filter_map(Replica::timeout);
        let of_recovery = self.recovery.iter().flat_map(Recovery::timeouts);
        let timeouts = of_replicas.chain(of_recovery).chain(self.departure_timeouts());
        timeouts.filter(|time| !time.is_zero()).min()
    }

    /// The incarnation that is in the roster, as far as the warden knows.
    pub fn active(&self) -> u64 {
        self.active.number
    }

    /// The incarnation whose process answers queries.
    pub fn serving(&self) -> Option<u64> {
        self.serving
    }

    /// How far the recovery has come, if one is under way.
    pub fn stage(&self) -> Option<Stage> {
        self.recovery.as_ref().map(|_| self.candidate.map_or(Stage::Pausing, |new| new.stage()))
    }

    /// The candidate that is to take nothing from this site's disk, until it has a ticket.
    pub fn cold_candidate(&self) -> Option<u64> {
        self.candidate.filter(|new| new.is_cold && new.is_fresh).map(|new| new.replica.number)
    }

    /// Whether a recovery has taken longer than it may.
    pub fn is_overdue(&self) -> bool {
        self.recovery.as_ref().is_some_and(Recovery::is_overdue)
    }

    /// Whether an operator has stopped the active replica.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Whether no process runs, and none will until an operator or the schedule asks for one.
    pub fn is_down(&self) -> bool {
        self.recovery.is_none() && !self.active.is_coming() && self.ending.is_empty()
    }

    fn replicas(&self) -> impl Iterator<Item = &Replica> {
        [&self.active].into_iter().chain(self.candidate.as_ref().map(|new| &new.replica))
    }

    fn replicas_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        [&mut self.active].into_iter().chain(self.candidate.as_mut().map(|new| &mut new.replica))
    }

    fn start(&mut self) {
        self.is_stopped = false;
        self.end_suspension();
        self.lift_bar();
        self.active.start_afresh();
        self.resume_recovery();
    }

    fn stop(&mut self) {
        for number in self.replicas().map(|replica| replica.number).collect::<Vec<_>>() {
            self.end(Action::Kill, number);
        }
        self.replicas_mut().for_each(Replica::stay_down);
        (self.request, self.recovery, self.is_stopped) = (None, None, true);
    }

    fn on_report(&mut self, number: u64, report: Report) {
        let is_active = number == self.active.number;
        let sender = self.replicas_mut().find(|replica| replica.number == number);
        // A process that was told to end is no longer heard.
        let Some(run) = sender.and_then(|replica| replica.run.as_mut()) else { return };
        let (was_alone, was_loaded) = (run.is_alone, run.is_loaded);
        run.is_loaded |= report == Report::Loaded;
        if matches!(report, Report::Loaded | Report::NoSource | Report::Seeking | Report::Fetching)
        {
            (run.has_read_disk, run.has_no_source) =
                (true, report == Report::NoSource && !is_active);
        }
        match report {
            Report::Loaded if !is_active && !was_loaded => self.on_candidate_loaded(),
            Report::NoSource if !is_active => self.on_no_source(),
            Report::Fetching if !is_active => self.on_candidate_fetching(),
            Report::NoRoom if !is_active && (was_loaded || self.has_loan_lapsed()) => {
                self.on_no_room()
            }
            Report::FilesLost if is_active => self.on_files_lost(),
            Report::Ready if !is_active => self.grant_ticket(),
            Report::Active if is_active => self.mark_active(),
            Report::Active => self.hand_over(),
            Report::ActiveIs(named) => self.on_roster_shown(number, named),
            Report::Superseded(newest) => self.on_superseded(is_active, newest),
            Report::OutOfRange(newest) if !is_active => self.on_out_of_range(newest),
            Report::Established if was_alone => self.on_established(),
            Report::Loaded
            | Report::NoSource
            | Report::Seeking
            | Report::Fetching
            | Report::NoRoom
            | Report::FilesLost
            | Report::Ready
            | Report::OutOfRange(_)
            | Report::Established => {}
        }
    }

    fn on_exit(&mut self, number: u64, exit: Exit) {
        if self.ending.remove(&number) {
            return;
        }
        self.serving.take_if(|serving| *serving == number);
        if number != self.active.number {
            return self.on_candidate_exit(exit);
        }
        let pause = self.active.on_exit();
        if exit == Exit::GivenUp {
            return self.active.set_unfit();
        }
        if exit == Exit::Unfit {
            self.active.set_unfit();
            return self.recover(Reason::Repair, "the replica is unfit");
        }
        if exit == Exit::Suspect {
            self.recover(Reason::Repair, "the replica panicked before it voted");
        }
        if matches!(exit, Exit::Failed | Exit::DiskFailed) && self.active.exits == MAX_EXITS {
            self.recover(Reason::Repair, "the replica keeps failing");
        }
        if self.policy.restart || exit == Exit::DiskFailed {
            tracing::warn!("incarnation {number} restarts in {pause:?}");
        } else {
            self.active.stay_down();
            // A replica that ends by itself must not escape its replacement that way.
            self.is_stopped |= exit == Exit::Killed;
        }
    }
}
