//! Replaces the replica with a clean one, and makes before it breaks (DESIGN.md, section 6).
//!
//! A candidate is prepared, started, given a ticket and, once the roster names it, handed the site.
//! After a crash all of that is simply done again, and the steps that were finished take no time.
//! A candidate that fails or takes too long is given up for another.

mod setbacks;

use super::{Backoff, Warden};
use crate::{child::Child, control::Call, inheritance, record::Candidate, schedule::unix_ms};
use anyhow::{Context, Result, ensure};
use septet_ledger::{
    Candidacy,
    handover::{Order, Report},
};
use std::time::{Duration, Instant};
use tracing::{info, warn};

/// With a ticket, a handover takes a few seconds unless something is wrong.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(20);
/// A candidate has a refresh period, within these bounds. The next one has twice as long.
const MIN_PATIENCE: Duration = Duration::from_secs(60);
const MAX_PATIENCE: Duration = Duration::from_secs(600);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// Lasts until some candidate is in force.
pub(super) struct Recovery {
    attempt: Option<Attempt>,
    cold: bool,
    /// The clock alone asked for it.
    is_routine: bool,
    /// The next candidate's number must be above this.
    floor: u64,
    /// When the next candidate is begun, or a killed one is started again.
    retry_at: Instant,
    backoff: Backoff,
    failures: u32,
    patience: Duration,
    has_restarted_old: bool,
    /// Operators who wait for it.
    calls: Vec<Call>,
    /// Operators who asked too late, and wait for the next.
    late_calls: Vec<Call>,
    shown_at: Instant,
}

/// One candidate.
struct Attempt {
    candidate: Candidate,
    /// This very run of the warden began it, and so knows for certain whether it has a ticket.
    is_own: bool,
    child: Option<Child>,
    /// It answers on the sockets, since no other replica runs.
    stands_in: bool,
    give_up_at: Instant,
    stuck_at: Option<Instant>,
    /// By its own account: the incarnation in force, and how much of the zone it has.
    named: Option<u64>,
    fetched: Option<f64>,
}

impl Recovery {
    pub fn child(&self) -> Option<&Child> {
        self.attempt.as_ref()?.child.as_ref()
    }

    /// Only one incarnation at a time reads the sockets. The candidate is started again.
    pub fn make_way(&mut self) {
        if let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.stands_in) {
            (attempt.child, attempt.stands_in) = (None, false);
        }
    }

    /// Ends its processes. The record stays, so a later start goes on from here.
    pub fn suspend(self) {
        for call in self.calls.into_iter().chain(self.late_calls) {
            call.reply(Err(anyhow::anyhow!("the site was stopped before the recovery had ended")));
        }
    }

    fn progress(&self) -> (String, Option<f64>) {
        self.attempt.as_ref().map_or_else(
            || ("a candidate has failed, and another will be tried: see site.log".into(), None),
            Attempt::progress,
        )
    }

    fn show_progress(&mut self) {
        let (text, done) = self.progress();
        for calls in [&mut self.calls, &mut self.late_calls] {
            calls.retain_mut(|call| call.show(&text, done));
        }
    }
}

impl Attempt {
    fn progress(&self) -> (String, Option<f64>) {
        let (stage, done) = match self {
            Attempt { candidate: Candidate { keys: Some(_), .. }, stuck_at: None, .. } => {
                ("has a ticket, and waits for a quorum of sites", None)
            }
            Attempt { candidate: Candidate { keys: Some(_), .. }, .. } => {
                ("has a ticket, and waits for its share of the key", None)
            }
            Attempt { named: None, fetched: Some(done), .. } => ("fetches the zone", Some(*done)),
            _ => ("is catching up", None),
        };
        (format!("incarnation {} {stage}", self.candidate.number), done)
    }
}

impl Warden {
    /// Begins a recovery, unless one is under way.
    pub(super) fn recover(&mut self, why: &str, is_routine: bool) -> &mut Recovery {
        let period = self.schedule.period().unwrap_or(MAX_PATIENCE);
        let recovery = self.recovery.get_or_insert_with(|| {
            info!("recovery begins: {why}");
            Recovery {
                attempt: None,
                cold: false,
                is_routine,
                floor: 0,
                retry_at: Instant::now(),
                backoff: Backoff::default(),
                failures: 0,
                patience: period.clamp(MIN_PATIENCE, MAX_PATIENCE),
                has_restarted_old: false,
                calls: Vec::new(),
                late_calls: Vec::new(),
                shown_at: Instant::now(),
            }
        });
        recovery.is_routine &= is_routine;
        recovery
    }

    /// Goes on with the recovery that a crash or an operator broke off, if there is one.
    pub(super) fn resume_recovery(&mut self) {
        let unfinished = self.record.candidate.filter(|new| new.number > self.incarnation);
        if let (Some(candidate), None) = (unfinished, &self.recovery) {
            self.recover("one was under way", true).cold = candidate.cold;
            self.attempt(candidate, false);
        }
    }

    /// An operator wants keys that are made after the call, or at least not yet in use.
    pub(super) fn recover_for(&mut self, call: Call, cold: bool) {
        self.resume_recovery();
        let recovery = self.recover("an operator asked", false);
        let candidate = recovery.attempt.as_ref().map(|attempt| attempt.candidate);
        let is_late = candidate.is_some_and(|new| new.keys.is_some() || (cold && !new.cold));
        recovery.cold |= cold && !is_late;
        let calls = if is_late { &mut recovery.late_calls } else { &mut recovery.calls };
        calls.push(call);
    }

    /// Does whatever is due.
    pub(super) fn advance_recovery(&mut self) {
        if let Err(error) = self.try_advance() {
            self.candidate_failed(&format!("{error:#}"));
        }
        let now = Instant::now();
        if let Some(recovery) = self.recovery.as_mut().filter(|r| r.shown_at < now) {
            recovery.shown_at = now + PROGRESS_INTERVAL;
            recovery.show_progress();
        }
        if let Some(replica) = &mut self.replica {
            replica.tell_of_successor(self.recovery.as_ref().map(|recovery| {
                let (text, done) = recovery.progress();
                text + &done.map(|done| format!(", {:.0}%", 100.0 * done)).unwrap_or_default()
            }));
        }
    }

    fn try_advance(&mut self) -> Result<()> {
        let (now, has_replica) = (Instant::now(), self.has_replica());
        let Some(recovery) = &mut self.recovery else { return Ok(()) };
        let Some(attempt) = &mut recovery.attempt else {
            return if now >= recovery.retry_at { self.begin_candidate() } else { Ok(()) };
        };
        if let Some(child) = attempt.child.take_if(Child::is_dead) {
            if std::mem::take(&mut attempt.stands_in) {
                let _ = std::fs::remove_file(self.folder.pid_file());
            }
            let ending = child.end();
            ensure!(ending.by_operator, "{ending}");
            recovery.retry_at = now + recovery.backoff.next();
        }
        if now >= attempt.give_up_at {
            recovery.patience *= 2;
            self.unstick();
            self.give_up("it has taken too long");
        } else if attempt.stuck_at.take_if(|at| now >= *at).is_some() {
            self.unstick();
        } else if attempt.child.is_none() && now >= recovery.retry_at {
            self.start_candidate()?;
        } else if let Some(mut child) =
            attempt.child.take_if(|_| !has_replica && !attempt.stands_in)
        {
            attempt.stands_in = true;
            self.folder.set_pid(child.pid())?;
            self.hand_doors_to(&mut child)?;
            self.current_attempt().expect("it stands in").child = Some(child);
        }
        Ok(())
    }

    fn begin_candidate(&mut self) -> Result<()> {
        self.follow_pin();
        let recovery = self.recovery.as_ref().expect("a recovery is under way");
        let newest = self.record.candidate.map_or(0, |last| last.number);
        let floor = newest.max(recovery.floor).max(self.incarnation);
        // The two that run at once share four ports by their parity. A number whose folders exist
        // may be one that this warden has forgotten, and that the roster names.
        let is_free = |number: &u64| {
            number % 2 != self.incarnation % 2
                && !self.folder.secrets_of(*number).exists()
                && !self.folder.data_of(*number).exists()
        };
        let number = (floor + 1..).find(is_free).expect("a folder has only so many entries");
        let candidate = Candidate { number, cold: recovery.cold, keys: None };
        self.record.candidate = Some(candidate);
        self.record.save(&self.folder)?;
        self.attempt(candidate, true);
        Ok(())
    }

    fn attempt(&mut self, candidate: Candidate, is_own: bool) {
        let Candidate { number, cold, keys } = candidate;
        info!(incarnation = number, cold, "recovery: candidate");
        let recovery = self.recovery.as_ref().expect("a recovery is under way");
        if self.config.stop_first && !recovery.has_restarted_old {
            self.set_aside();
        }
        let recovery = self.recovery.as_mut().expect("a recovery is under way");
        recovery.attempt = Some(Attempt {
            candidate,
            is_own,
            child: None,
            stands_in: false,
            give_up_at: Instant::now() + recovery.patience,
            stuck_at: keys.map(|_| Instant::now() + HANDOVER_PATIENCE),
            named: None,
            fetched: None,
        });
    }

    fn current_attempt(&mut self) -> Option<&mut Attempt> {
        self.recovery.as_mut()?.attempt.as_mut()
    }

    fn start_candidate(&mut self) -> Result<()> {
        let Candidate { number, keys, cold } =
            self.current_attempt().expect("one is due").candidate;
        if keys.is_none() && !self.folder.data_of(number).exists() {
            // Dropping the litter waits for the room that it takes.
            drop(std::mem::take(&mut self.litter));
            crate::files::create_private_dir(&self.folder.data_of(number))?;
            info!(incarnation = number, "recovery: prepared");
        }
        let mut child = self.spawn(number, keys.is_none(), cold)?;
        crate::files::write(&self.folder.candidate_pid_file(), format!("{}\n", child.pid()))?;
        info!(incarnation = number, process = child.pid(), "recovery: started");
        keys.into_iter().for_each(|keys| child.order(&self.ticket(keys)));
        self.current_attempt().expect("one is due").child = Some(child);
        Ok(())
    }

    pub(super) fn hear_candidate(&mut self, report: Report) {
        let is_founded = self.record.first_seal_ms.is_some();
        let Some(Recovery { attempt: Some(attempt), is_routine, floor, .. }) = &mut self.recovery
        else {
            return;
        };
        match report {
            Report::TooEarly if !is_founded && *is_routine && attempt.candidate.keys.is_none() => {
                self.call_off();
            }
            Report::Fetching(done) => attempt.fetched = Some(done.clamp(0.0, 1.0)),
            Report::ActiveIs(number) => attempt.named = Some(number),
            // A restart would then only take one more site from those that still answer. The old
            // replica may bring this about, but gains no more than until the candidate is given up.
            Report::Stranded => {
                attempt.stuck_at = attempt.stuck_at.map(|_| Instant::now() + HANDOVER_PATIENCE);
            }
            Report::Ready(keys) => {
                if let Err(error) = self.grant_ticket(keys) {
                    self.candidate_failed(&format!("{error:#}"));
                }
            }
            Report::Active => self.hand_over(),
            // No honest count gets ahead of the clock, so a liar cannot use the numbers up.
            Report::Superseded(number) if number <= unix_ms() / 1000 => {
                *floor = number.max(*floor);
                self.give_up(&format!("the log already has incarnation {number}"));
            }
            _ => {}
        }
    }

    fn grant_ticket(&mut self, keys: Candidacy) -> Result<()> {
        let candidate = self.current_attempt().expect("it has reported").candidate;
        if let Some(granted) = candidate.keys {
            return (granted == keys).then_some(()).context("it has lost the keys of its ticket");
        }
        ensure!(
            keys.member.incarnation == candidate.number
                && keys.is_valid(&self.cluster.id, self.config.id),
            "its keys are invalid"
        );
        let candidate = Candidate { keys: Some(keys), ..candidate };
        self.record.candidate = Some(candidate);
        self.record.save(&self.folder)?;
        info!(incarnation = candidate.number, "recovery: ticket signed");
        let ticket = self.ticket(keys);
        let attempt = self.current_attempt().expect("it has reported");
        attempt.candidate = candidate;
        attempt.stuck_at = Some(Instant::now() + HANDOVER_PATIENCE);
        attempt.child.iter_mut().for_each(|child| child.order(&ticket));
        Ok(())
    }

    fn ticket(&self, keys: Candidacy) -> Order {
        Order::Ticket(self.site_key.sign_ticket(&self.cluster.id, self.config.id, keys))
    }

    /// The new one answers before the old one stops, and grants leases only once that has ended.
    fn hand_over(&mut self) {
        let Recovery { attempt, calls, late_calls, .. } =
            self.recovery.take().expect("its candidate has reported");
        let Attempt { candidate: Candidate { number, .. }, child, .. } = attempt.expect("as above");
        let mut child = child.expect("as above");
        info!(incarnation = number, "recovery: in force");
        self.folder.set_pid(child.pid()).unwrap_or_else(|error| warn!("{error:#}"));
        if let Err(error) = self.hand_doors_to(&mut child) {
            warn!("{error:#}; the new replica is ended, to try again");
            child.kill();
        }
        child.order(&Order::Alone);
        info!(incarnation = number, "recovery: handed over");

        let report = format!("incarnation {number} has taken over, as process {}", child.pid());
        (self.replica, self.restart_at, self.is_set_aside) = (Some(child), None, false);
        self.remove_candidate_pid_file();
        let erased = self.commit(number);
        self.schedule.plan(self.record.first_seal_ms);
        match &erased {
            Ok(()) => info!(incarnation = number, "recovery: done"),
            Err(error) => warn!("{report}, but {error:#}"),
        }
        for call in calls {
            let failed = |error| anyhow::anyhow!("{report}, but {error:#}");
            call.reply(erased.as_ref().map(|()| report.clone()).map_err(failed));
        }
        let cold = late_calls.iter().any(Call::is_cold);
        late_calls.into_iter().for_each(|call| self.recover_for(call, cold));
    }

    /// Rule: an incarnation that has a ticket keeps its secrets until a seal shows it superseded.
    /// A roster's numbers only rise, so a seal that names `number` shows that of all below it.
    fn commit(&mut self, number: u64) -> Result<()> {
        self.incarnation = number;
        self.folder.set_incarnation(number)?;
        inheritance::erase_before(&self.folder, number, &mut self.litter)
    }
}
