//! Replaces the active replica with a clean one, and makes before it breaks (DESIGN.md, section 6).
//!
//! A candidate catches up, gets a ticket, and takes over once it has flushed a seal that names it.
//! A lack of quorum is never a reason to give it up. It is given up only if it keeps failing, can no
//! longer be named, or is overdue while the log moves. If it may have a ticket it is then parked with all that it has.

use super::{
    Action, Exit, Machine, Stage,
    departure::Departure,
    folders::share_ports,
    replica::{MAX_EXITS, Replica, backoff},
    suspension::Quarantine,
};
use std::time::Duration;
use tracing::{info, warn};

/// The most by which the log lets a number exceed that of the incarnation in force.
pub const MAX_NUMBER_JUMP: u64 = septet_ledger::MAX_INCARNATION_STEP;

/// With a ticket and a quorum, a handover takes a few seconds. After this long the active replica
/// is restarted, if a scout's finding allows it, since it may be withholding the one vote that is missing.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(20);
/// As [`HANDOVER_TIMEOUT`], where the active replica was stopped and its vote is surely missing.
/// It runs from when the candidate has loaded the zone.
pub(super) const HANDOVER_TIMEOUT_IF_STOPPED: Duration = Duration::from_secs(5);
/// After so many failed candidates the active replica may be the cause, say by taking the memory.
pub(super) const SUSPICIOUS_FAILURES: u8 = 3;
/// The longest pause between candidates, each of which may write a copy of the zone.
const MAX_CANDIDATE_PAUSE: Duration = Duration::from_secs(10);
/// A recovery that follows another waits this long, at most, for the old copy of the zone to go.
const CLEAN_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a recovery was begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reason {
    /// The schedule asked for it.
    Turn,
    /// An operator did.
    Operator,
    /// The site cannot do without it, or there is more than one reason.
    Repair,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Request {
    /// An operator wants all state to come from the peers.
    pub is_cold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Candidate {
    pub replica: Replica,
    /// This run of the warden began it and has not signed a ticket for it, so it has none. Any
    /// other candidate may have one.
    pub is_fresh: bool,
    pub is_cold: bool,
    /// The request that it serves, which passes to the next candidate if this one is given up.
    pub request: Request,
    has_asked: bool,
    /// Its process has found no room on the disk, and will end when there is some.
    pub lacks_room: bool,
    /// One of its processes has.
    pub has_lacked_room: bool,
    /// How many suspensions have run out while it had room only by them.
    pub lapsed_loans: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Recovery {
    reason: Reason,
    /// The next candidate's number must be above this.
    floor: u64,
    /// The incarnation on this disk that is in the newest roster that a replica has shown.
    named: Option<u64>,
    /// Candidates that were given up.
    pub failures: u8,
    /// The last one failed on what it may have read from this site's disk.
    distrusts_disk: bool,
    /// A candidate that [only looks](Candidate::only_looks) has shown a roster.
    pub has_looked: bool,
    /// How often its time limit has been doubled, once it is overdue.
    pub doublings: Option<u8>,
    pub next_candidate_in: Duration,
    pub overdue_in: Duration,
    /// The longest that a scout has found a candidate to need for getting the zone.
    pub loading_time: Duration,
    /// Runs from the first ticket. It is zero once the active replica has been restarted.
    pub handover_in: Option<Duration>,
    /// How much longer the active replica is suspended. It stays zero until the recovery is overdue.
    pub suspension: Option<Duration>,
    pub quarantine: Quarantine,
    pub departure: Departure,
    /// While its time limit is doubled: when the active replica has had another period.
    pub period_in: Option<Duration>,
    /// How often it has been overdue while a quorum of other sites sealed.
    pub wasted_rounds: u8,
    /// The incarnations up to this one are [barred](super::bar).
    pub barred_up_to: Option<u64>,
}

impl Candidate {
    /// One that an earlier warden began, or that was parked.
    pub fn found(number: u64) -> Self {
        let (replica, request) = (Replica::new(number), Request::default());
        let (is_fresh, is_cold, has_asked, lacks_room, has_lacked_room) = Default::default();
        Self {
            replica,
            is_fresh,
            is_cold,
            request,
            has_asked,
            lacks_room,
            has_lacked_room,
            lapsed_loans: 0,
        }
    }

    /// An operator has asked for a cold one, and it reads the disk only to show who is in force.
    pub fn only_looks(&self) -> bool {
        self.is_fresh && self.request.is_cold && !self.is_cold
    }

    pub fn stage(&self) -> Stage {
        let stage = if self.has_asked { Stage::Ticketed } else { Stage::CatchingUp };
        stage(self.replica.number)
    }
}

impl Recovery {
    pub fn timeouts(&self) -> impl Iterator<Item = Duration> {
        // The limits stand still during a quarantine.
        let limits = [Some(self.overdue_in), self.handover_in, self.period_in];
        let limits = limits.map(|limit| limit.filter(|_| self.quarantine != Quarantine::UnderWay));
        limits.into_iter().flatten().chain([self.next_candidate_in]).chain(self.suspension)
    }

    pub fn is_overdue(&self) -> bool {
        self.doublings.is_some()
    }

    fn has_restarted_active(&self) -> bool {
        self.handover_in == Some(Duration::ZERO)
    }
}

impl Machine {
    /// Operators who have asked for a recovery so far are served by any incarnation above this.
    pub fn last_number_before_request(&self) -> u64 {
        match self.candidate.map(|new| new.replica.number) {
            Some(number) if self.request.is_some() => number,
            Some(number) => number - 1,
            None => self.active.number,
        }
    }

    pub(super) fn is_named(&self, number: u64) -> bool {
        self.recovery.is_some_and(|recovery| recovery.named == Some(number))
    }

    /// Begins a recovery, unless one is under way.
    pub(super) fn recover(&mut self, reason: Reason, why: &str) {
        let overdue_in = self.overdue_after(0);
        let recovery = self.recovery.get_or_insert_with(|| {
            info!("recovery begins: {why}");
            Recovery {
                reason,
                floor: 0,
                named: None,
                failures: 0,
                distrusts_disk: false,
                has_looked: false,
                doublings: None,
                next_candidate_in: Duration::ZERO,
                overdue_in,
                loading_time: Duration::ZERO,
                handover_in: None,
                suspension: None,
                quarantine: Quarantine::Unused,
                departure: Departure::default(),
                period_in: None,
                wasted_rounds: 0,
                barred_up_to: None,
            }
        });
        if recovery.reason != reason {
            recovery.reason = Reason::Repair;
        }
        match &mut self.candidate {
            Some(new) if !new.replica.is_coming() => new.replica.start_afresh(),
            Some(_) => {}
            None => _ = self.request.get_or_insert_default(),
        }
    }

    /// Rule: a site that is down for each recovery takes no turn outside its slot. Whatever calls for
    /// one, such as the end of an outage, does so at all sites at once.
    pub fn keeps_to_its_slot(&self) -> bool {
        self.policy.stop_first && self.policy.refresh.is_some()
    }

    pub(super) fn take_turn(&mut self) {
        if self.recovery.is_none() {
            self.recover(Reason::Turn, "it is this site's turn");
        } else if !self.keeps_to_its_slot() {
            // The candidate may be hostile already, and must not get a second period this way.
            self.request.get_or_insert_default();
        } else if let Some(Candidate { replica, is_fresh, .. }) = self.candidate
            && (replica.is_loaded() || !is_fresh)
            && self.is_overdue()
        {
            // Nor must its process, if the turn is left out.
            self.end(Action::Retire, replica.number);
        }
        if !self.is_overdue() {
            self.shorten_time_limit();
        }
    }

    /// A parked incarnation's ticket may be on the log, where only a newer one can take its place.
    pub(super) fn resume_recovery(&mut self) {
        if self.recovery.is_none() && self.folders.after(self.active.number).next().is_some() {
            self.recover(Reason::Turn, "one was under way");
            self.make_room();
        }
    }

    /// An operator wants keys that are not in use yet.
    pub(super) fn recover_for_operator(&mut self, cold: bool) {
        self.recover(Reason::Operator, "an operator asked");
        // A warm candidate may never ask for a ticket, as when the disk holds another history.
        let is_in_the_way = |new: Candidate| {
            cold && !new.is_cold && !new.has_asked && !self.is_named(new.replica.number)
        };
        if self.candidate.is_some_and(is_in_the_way) {
            self.drop_candidate();
        }
        let will_do = |new: &&mut Candidate| new.is_fresh && (new.is_cold || !cold);
        match self.candidate.as_mut().filter(will_do) {
            Some(new) => new.request.is_cold |= cold,
            None => self.request.get_or_insert_default().is_cold |= cold,
        }
    }

    pub(super) fn call_off(&mut self, reason: Reason) {
        let is_optional = self.recovery.is_some_and(|recovery| recovery.reason == reason);
        let fresh = self.candidate.filter(|new| new.is_fresh).map(|new| new.replica.number);
        // Any other incarnation may have a ticket on the log, or even be in force.
        if is_optional && self.folders.after(self.active.number).all(|other| Some(other) == fresh) {
            info!("recovery is called off");
            self.drop_candidate();
            self.end_suspension();
            self.lift_bar();
            (self.request, self.recovery) = (None, None);
            if (self.policy.stop_first || self.active.is_unfit) && !self.is_stopped {
                self.active.revive();
            }
        }
    }

    /// Under `stop_first` a candidate takes the site's vote, so a routine one waits for a scout's finding,
    /// and then for the site's turn to depart.
    pub(super) fn begin_candidate_if_due(&mut self) {
        let is_due = |recovery: &Recovery| recovery.next_candidate_in.is_zero();
        let Some(recovery) = self.recovery.filter(is_due) else { return };
        if self.is_about_to_stop_for_turn() {
            if self.may_vote_be_needed() {
                return;
            }
            if let Some(departure) = self.must_wait() {
                departure.for_memory = true;
                return;
            }
        }
        let Some(request) = self.request.take_if(|_| self.candidate.is_none()) else { return };
        let number = self.folders.add(recovery.floor, self.active.number);
        let is_cold = request.is_cold || recovery.distrusts_disk;
        let mut new = Candidate { is_fresh: true, is_cold, request, ..Candidate::found(number) };
        new.replica.start_afresh();
        self.candidate = Some(new);
        self.make_room();
    }

    /// Whether the active replica makes room for this recovery, as under `stop_first` until a setback.
    pub fn stops_first(&self) -> bool {
        let goes_well = |it: Recovery| it.failures == 0 && !it.has_restarted_active();
        self.policy.stop_first && self.recovery.is_some_and(goes_well)
    }

    pub(super) fn is_about_to_stop_for_turn(&self) -> bool {
        let is_routine = self.recovery.is_some_and(|it| it.reason == Reason::Turn);
        is_routine && self.stops_first() && self.candidate.is_none()
    }

    fn make_room(&mut self) {
        if self.stops_first() {
            self.end(Action::Retire, self.active.number);
            self.active.stay_down();
        }
    }

    pub(super) fn grant_ticket(&mut self) {
        if self.candidate.is_some_and(|new| new.only_looks()) {
            return self.drop_candidate();
        }
        let (Some(new), Some(recovery)) = (&mut self.candidate, &mut self.recovery) else { return };
        let is_first = !std::mem::replace(&mut new.has_asked, true);
        new.is_fresh = false;
        // If most sites are unfit, the zone is dark until their old replicas are back to pledge.
        let is_out = self.active.is_unfit && !self.active.is_coming();
        let timeout = if is_out { HANDOVER_TIMEOUT_IF_STOPPED } else { HANDOVER_TIMEOUT };
        recovery.handover_in.get_or_insert(timeout);
        self.actions.push(Action::Ticket(new.replica.number));
        if is_first {
            self.limit_suspension(HANDOVER_TIMEOUT_IF_STOPPED);
        }
    }

    /// The active replica may have the only copy of the zone, even if it was found unfit before.
    pub(super) fn on_no_source(&mut self) {
        self.end_suspension();
        if !self.is_stopped && !self.active.is_coming() {
            self.active.revive();
        }
    }

    /// An unfit replica that has found no version would store a second copy of the same zone. If it is
    /// needed later, it inherits the candidate's.
    pub(super) fn on_candidate_fetching(&mut self) {
        let Replica { number, run, is_unfit, .. } = self.active;
        if is_unfit && run.is_some_and(|run| run.has_read_disk && !run.is_loaded) {
            info!("incarnation {number} is unfit, and leaves the fetching to its candidate");
            self.end(Action::Kill, number);
            self.active.stay_down();
        }
    }

    /// This counts as a setback, so that even `stop_first` leaves the zone in the replica's memory.
    pub(super) fn on_files_lost(&mut self) {
        self.recover(Reason::Repair, "the replica's files are gone");
        self.recovery.iter_mut().for_each(|recovery| recovery.failures = recovery.failures.max(1));
    }

    /// If the other sites have stopped their replicas too, no ticket will be asked for.
    pub(super) fn on_candidate_loaded(&mut self) {
        self.limit_suspension(HANDOVER_TIMEOUT_IF_STOPPED);
        let is_stopped = self.policy.stop_first && !self.active.is_coming();
        if let Some(recovery) = self.recovery.as_mut().filter(|_| is_stopped) {
            recovery.handover_in.get_or_insert(HANDOVER_TIMEOUT_IF_STOPPED);
        }
    }

    /// The candidate answers before the old replica stops, and grants leases once that has ended.
    pub(super) fn hand_over(&mut self) {
        // One without a ticket can only have shown a roster with older keys under its number.
        let Some(Candidate { replica, is_fresh: false, .. }) = self.candidate else { return };
        info!(incarnation = replica.number, "recovery: in force");
        self.serve(replica.number);
        self.end(Action::Retire, self.active.number);
        (self.active, self.candidate, self.is_stopped) = (replica, None, false);
        self.mark_active();
        let reason = self.recovery.take().map_or(Reason::Repair, |recovery| recovery.reason);
        if self.request.is_some() || self.folders.after(replica.number).next().is_some() {
            self.recover(reason, "another was asked for meanwhile");
            self.recovery.iter_mut().for_each(|next| next.next_candidate_in = CLEAN_UP_TIMEOUT);
        }
    }

    pub(super) fn mark_active(&mut self) {
        if self.folders.confirm(self.active.number) {
            self.actions.push(Action::MarkActive(self.active.number));
        }
    }

    pub(super) fn on_established(&mut self) {
        self.folders.establish(self.active.number);
        if let Some(recovery) = self.recovery.as_mut().filter(|it| it.failures == 0) {
            recovery.next_candidate_in = Duration::ZERO;
        }
    }

    /// A candidate that only looks has done its work, and a cold one takes its place.
    pub(super) fn on_roster_shown(&mut self, reporter: u64, named: u64) {
        let has_looked = |new: Candidate| new.replica.number == reporter && new.only_looks();
        if self.candidate.is_some_and(has_looked) {
            self.recovery.iter_mut().for_each(|recovery| recovery.has_looked = true);
            self.drop_candidate();
        }
        self.follow_roster(reporter, named);
    }

    /// The `reporter` has found `named` in the roster. If that one is parked, it must run again.
    fn follow_roster(&mut self, reporter: u64, named: u64) {
        let active = self.active;
        if reporter == active.number {
            self.recover(Reason::Repair, "the roster does not name this incarnation");
        }
        // A warm candidate first shows the roster on this site's disk, which may be an old one.
        let is_old = self.recovery.is_some_and(|recovery| recovery.named > Some(named));
        if is_old || named == active.number || !self.folders.may_be_in_force(named) {
            return;
        }
        // Rule: the active replica's word displaces no candidate, which will see the roster itself.
        let is_another = |new: Candidate| new.replica.number != named;
        if reporter == active.number && self.candidate.is_some_and(is_another) {
            return;
        }
        // A fresh candidate has no ticket, so the roster means another incarnation with its number.
        if self.candidate.is_some_and(|new| new.replica.number == named && new.is_fresh) {
            return;
        }
        self.recover(Reason::Repair, "the roster names another incarnation");
        self.recovery.iter_mut().for_each(|recovery| recovery.named = Some(named));
        // The roster has other keys under its number, and those were lost with an earlier disk.
        if reporter == named {
            warn!("a candidate is given up for another: the log already has incarnation {named}");
            return self.replace_active(named);
        }
        if self.candidate.is_some_and(|new| new.replica.number == named) {
            return;
        }
        warn!("incarnation {named}, given up before, has come into force");
        // An overdue recovery does not wait for it again, since it may be what held that up.
        if named < active.number || share_ports(named, active.number) || self.is_overdue() {
            return self.replace_active(named);
        }
        self.drop_candidate();
        let mut parked = Candidate::found(named);
        parked.replica.start_afresh();
        self.candidate = Some(parked);
    }

    /// Makes `number` the active incarnation on the word of another. That deletes nothing.
    pub(super) fn replace_active(&mut self, number: u64) {
        self.end_suspension();
        if self.is_overdue() {
            self.shorten_time_limit();
        }
        self.end(Action::Retire, self.active.number);
        let fits = |new: Candidate| {
            new.replica.number > number && !share_ports(new.replica.number, number)
        };
        if !self.candidate.is_some_and(fits) {
            self.drop_candidate();
        }
        self.active = Replica::new(number);
        self.active.start_afresh();
    }

    pub(super) fn on_superseded(&mut self, is_active: bool, newest: u64) {
        let why = format!("the log already has incarnation {newest}");
        self.recover(Reason::Repair, &why);
        self.recovery.iter_mut().for_each(|recovery| recovery.floor = newest.max(recovery.floor));
        if !is_active {
            self.give_up(&why);
        }
    }

    /// A stray folder has led to such a number, so the count goes back.
    pub(super) fn on_out_of_range(&mut self, newest: u64) {
        self.give_up(&format!("its number is too far above {newest}, which the log has"));
        // Rule: an old roster, which a liar can show, has nothing deleted.
        if newest == self.active.number {
            self.folders.discard_after(newest + MAX_NUMBER_JUMP);
        }
        self.recovery.iter_mut().for_each(|recovery| recovery.floor = 0);
    }

    pub(super) fn on_candidate_exit(&mut self, exit: Exit) {
        let is_suspended = self.is_suspended();
        let Some(new) = &mut self.candidate else { return };
        let had_loaded = new.replica.is_loaded();
        // The room may be gone again before its next process has used it. Queries wait in its sockets
        // then, which no other incarnation may have, so it is started again to stand in.
        let has_found_room = std::mem::take(&mut new.lacks_room)
            || (new.has_lacked_room && is_suspended && !had_loaded);
        new.replica.on_exit();
        let costs_nothing = new.is_fresh && exit != Exit::Killed && !has_found_room;
        let is_given_up = costs_nothing
            || matches!(exit, Exit::Unfit | Exit::GivenUp)
            || new.replica.exits == MAX_EXITS;
        if has_found_room && !is_given_up {
            self.limit_suspension(self.time_to_load());
        } else {
            self.end_suspension();
        }
        if is_given_up {
            self.give_up_failing(had_loaded);
        }
    }

    /// The next candidate is cold if this one may have died of what it read on the site's disk.
    pub(super) fn give_up_failing(&mut self, had_loaded: bool) {
        let (Some(new), Some(recovery)) = (self.candidate, &mut self.recovery) else { return };
        recovery.distrusts_disk = !had_loaded && !new.is_cold;
        self.give_up("it has failed");
        if self.is_named(new.replica.number) {
            // The active one has no vote any more, and so its ports go to the next candidate.
            self.replace_active(new.replica.number);
        } else {
            self.suspend_if_starved();
        }
    }

    pub(super) fn give_up(&mut self, why: &str) {
        warn!("a candidate is given up for another: {why}");
        self.drop_candidate();
        let Some(recovery) = &mut self.recovery else { return };
        recovery.failures = MAX_EXITS.min(recovery.failures + 1);
        recovery.next_candidate_in = backoff(recovery.failures, MAX_CANDIDATE_PAUSE);
        self.end_suspension();
        if self.policy.stop_first && !self.is_stopped && !self.active.is_unfit {
            self.active.revive();
        }
    }

    /// Parks the candidate, or discards it if it has no ticket, and asks for another.
    fn drop_candidate(&mut self) {
        let request = self.candidate.map_or_else(Request::default, |new| new.request);
        self.request.get_or_insert_default().is_cold |= request.is_cold;
        let Some(Candidate { replica, is_fresh, .. }) = self.candidate else { return };
        self.end(Action::Kill, replica.number);
        if is_fresh {
            self.folders.discard(replica.number);
        }
        self.candidate = None;
        // The driver may still be removing its folders, so its number is not used again.
        self.recovery.iter_mut().for_each(|it| it.floor = it.floor.max(replica.number));
    }

    pub(super) fn elapse_in_recovery(&mut self, time: Duration) {
        let Some(recovery) = &mut self.recovery else { return };
        recovery.next_candidate_in = recovery.next_candidate_in.saturating_sub(time);
        if recovery.quarantine == Quarantine::UnderWay {
            return self.elapse_in_suspension(time);
        }
        recovery.overdue_in = recovery.overdue_in.saturating_sub(time);
        if recovery.overdue_in.is_zero() {
            return self.on_overdue();
        }
        self.elapse_in_period(time);
        if self.is_suspended() {
            return self.elapse_in_suspension(time);
        }
        let Some(recovery) = &mut self.recovery else { return };
        match recovery.handover_in {
            Some(left) if left > time => recovery.handover_in = Some(left - time),
            Some(_) => self.restart_active_once(),
            None => {}
        }
    }

    pub(super) fn restart_active_once(&mut self) {
        let is_spared = (self.cannot_start && self.active.is_coming()) || self.may_vote_be_needed();
        let Some(recovery) = self.recovery.as_mut().filter(|it| !it.has_restarted_active()) else {
            return;
        };
        recovery.handover_in = recovery.handover_in.map(|_| HANDOVER_TIMEOUT);
        match self.must_wait() {
            _ if is_spared => {}
            Some(departure) => departure.for_handover = true,
            None => self.restart_active(),
        }
    }

    /// The active incarnation keeps its secrets and votes, and without an understudy a candidate that
    /// has the zone answers meanwhile. One that was unfit is tried again, in case that finding was false.
    pub(super) fn restart_active(&mut self) {
        match self.cue_understudy() {
            true => self.note_restart(),
            false => self.end_active(),
        }
        self.active.revive();
    }

    fn note_restart(&mut self) {
        warn!("recovery is held up: incarnation {} is restarted", self.active.number);
        self.recovery.iter_mut().for_each(|recovery| recovery.handover_in = Some(Duration::ZERO));
        self.set_departure(Departure::default());
    }

    pub(super) fn end_active(&mut self) {
        self.note_restart();
        if let Some(new) = self.candidate.filter(|new| new.replica.is_loaded()) {
            self.serve(new.replica.number);
        }
        self.end(Action::Retire, self.active.number);
    }
}
