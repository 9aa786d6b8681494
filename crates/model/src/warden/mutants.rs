//! Wardens with one bug each, made by changing what goes into the real machine or comes out of it.
//! The model must find them all, or its silence about the real one would mean nothing.

use super::{Promise, site::Site};
use septet_warden::machine::{Action, Event, Exit, Report, Vote};

/// One bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mutant {
    /// Empties a candidate that it has given up, although its ticket may be on the log.
    EmptiesParkedCandidate,
    /// Hands over as soon as it has signed the ticket, before any seal names the candidate.
    HandsOverEarly,
    /// Deletes the old data together with the old secrets.
    DeletesDataEarly,
    /// Puts off its timers while the log stands still, so that failed replicas stay down.
    PutsOffTimers,
    /// Does not restart a replica that failed on a full disk, until its recovery is held up.
    LeavesFailedReplicaDown,
    /// Restarts an overdue replica without letting the candidate answer meanwhile.
    RestartsWithoutCover,
    /// Tells the new replica that it is alone as soon as it has the sockets.
    SaysAloneEarly,
    /// Starts the next process without waiting for the last to end.
    DoesNotWaitForExit,
    /// Gives every new process the sockets.
    ServesTwice,
    /// Does not hear that the roster names an incarnation that it has given up.
    ForgetsParkedCandidate,
    /// Stops its timers while a ticket is on its way to the log, which a hostile replica can hold up.
    WaitsForHandover,
    /// Takes every overdue recovery for one that lacks a quorum.
    IgnoresScout,
    /// Takes a hostile candidate's word that it is in force.
    BelievesCandidate,
    /// Takes a scout that cannot work for one that sees an outage.
    ToleratesBlindScout,
    /// Restarts its replica for a handover in an outage, whose end may come at any moment.
    RestartsInOutage,
    /// Lets no candidate of a cold recovery read the disk, even if no peer has a version.
    StaysCold,
}

impl Mutant {
    /// The promise that it breaks.
    pub fn breaks(self) -> Promise {
        match self {
            Self::EmptiesParkedCandidate | Self::HandsOverEarly | Self::BelievesCandidate => {
                Promise::SecretsAreKept
            }
            Self::DeletesDataEarly => Promise::NewestVersionIsKept,
            Self::RestartsInOutage => Promise::FifthVoteIsKept,
            Self::PutsOffTimers | Self::ForgetsParkedCandidate | Self::StaysCold => {
                Promise::Settles
            }
            Self::RestartsWithoutCover => Promise::AnswersThroughOutages,
            Self::SaysAloneEarly => Promise::AloneIsTrue,
            Self::DoesNotWaitForExit => Promise::PortsAreNotShared,
            Self::ServesTwice => Promise::OneHasTheSockets,
            Self::LeavesFailedReplicaDown => Promise::VotesSoon,
            Self::WaitsForHandover | Self::IgnoresScout | Self::ToleratesBlindScout => {
                Promise::LiarIsEnded
            }
        }
    }

    pub(super) fn step(self, site: &mut Site, event: Event) -> Vec<Action> {
        let active = site.machine.active();
        let has_quorum = site.log.has_quorum(site.votes(site.log.finalized.in_force));
        let event = match (self, event) {
            (Self::PutsOffTimers, Event::Elapsed(_)) if !has_quorum => return Vec::new(),
            (Self::WaitsForHandover, Event::Elapsed(_)) if !site.log.tickets.is_empty() => {
                return Vec::new();
            }
            // The machine must seem to have heard the scout, and does not act on it.
            (Self::ToleratesBlindScout, Event::Vote(Vote::Unknown) | Event::Elapsed(_))
                if site.exposure.is_some_and(|it| it.blinds_scouts) =>
            {
                let finding =
                    if let Event::Vote(vote) = event { vote } else { site.machine.vote() };
                site.machine.step(Event::Vote(Vote::Undecided));
                let time = if let Event::Elapsed(time) = event { time } else { Default::default() };
                let actions = site.machine.step(Event::Elapsed(time));
                let unheeded =
                    [Event::CannotStart(true), Event::Vote(finding), Event::CannotStart(false)];
                unheeded.into_iter().for_each(|event| drop(site.machine.step(event)));
                return actions;
            }
            (Self::RestartsInOutage, Event::Elapsed(_))
                if site.machine.vote() == Vote::Undecided =>
            {
                site.machine.step(Event::Vote(Vote::Missed));
                event
            }
            (Self::StaysCold, Event::Report(number, Report::NoSource))
                if site.processes[&number].is_cold =>
            {
                let actions = site.machine.step(event);
                site.machine.step(Event::Report(number, Report::Fetching));
                return actions;
            }
            (Self::IgnoresScout, Event::LogMoves { .. }) => return Vec::new(),
            (Self::BelievesCandidate, Event::Report(number, Report::Established))
                if site.exposure.is_some() && number != active =>
            {
                Event::Report(number, Report::Active)
            }
            (Self::ForgetsParkedCandidate, Event::Report(_, Report::ActiveIs(_))) => {
                return Vec::new();
            }
            (Self::RestartsWithoutCover, Event::Report(new, Report::Loaded))
                if new != active && !site.machine.is_suspended() =>
            {
                return Vec::new();
            }
            (Self::LeavesFailedReplicaDown, Event::Exited(number, Exit::Failed)) => {
                Event::Exited(number, Exit::Unfit)
            }
            (Self::HandsOverEarly, Event::Report(number, Report::Ready)) => {
                site.machine.step(event);
                Event::Report(number, Report::Active)
            }
            _ => event,
        };
        let mut actions = site.machine.step(event);
        for (index, action) in actions.clone().into_iter().enumerate() {
            match (self, action) {
                (Self::EmptiesParkedCandidate, Action::Start { is_new: true, .. }) => {
                    let parked = site
                        .disk
                        .secrets
                        .keys()
                        .filter(|other| **other > active && site.disk.has_ticket(**other));
                    actions.extend(parked.copied().map(Action::EraseSecrets));
                }
                (Self::DeletesDataEarly, Action::EraseSecrets(old)) => {
                    actions.push(Action::DeleteData(old));
                }
                (Self::SaysAloneEarly, Action::MarkActive(new)) => actions.push(Action::Alone(new)),
                (Self::DoesNotWaitForExit, Action::Retire(old)) => {
                    let exited = Event::Exited(old, Exit::Killed);
                    let is_start = |action: &Action| matches!(action, Action::Start { .. });
                    actions.extend(site.machine.clone().step(exited).into_iter().filter(is_start));
                }
                (Self::ServesTwice, Action::Start { number, is_new, is_cold, .. }) => {
                    actions[index] = Action::Start { number, is_new, is_cold, serve: true };
                }
                _ => {}
            }
        }
        actions
    }
}
