//! Runs the scout of an overdue recovery: see [`crate::machine::Action::Scout`].
//!
//! The warden takes a scout's word. It is a new process that can open no file, and its word only
//! has a candidate parked and a replica suspended, once for each time that a recovery is overdue.

use super::{Message, Warden, child::Child};
use crate::machine::Event;
use septet_ledger::handover::Report;
use std::time::Duration;
use tracing::warn;

/// A scout is no incarnation. This number stands for it in its arguments and in the log.
const NUMBER: u64 = 0;
/// One that has died is replaced no sooner than this after its start.
const MIN_LIFE: Duration = Duration::from_secs(5);

impl Warden {
    pub(super) fn start_scout(&mut self) {
        self.scout = self.spawn_scout(&[]);
    }

    fn spawn_scout(&self, options: &[&str]) -> Option<Child> {
        let release = self.releases.of(self.machine.active());
        let mut command = release.binary.command();
        command.args(["replica", "--scout", "--dir"]).arg(self.folder.path());
        command.arg("--incarnation").arg(NUMBER.to_string()).args(&self.options.replica_args);
        command.args(options).env("MALLOC_ARENA_MAX", "1");
        let (messages, handout) = (self.messages.clone(), self.releases.handout(&release));
        let on_report =
            move |pid, report| drop(messages.send(Message::Report(pid, Box::new(report))));
        let scout = Child::spawn(command, NUMBER, &handout, release, &self.log, on_report);
        scout.inspect_err(|error| warn!("no scout runs: {error:#}")).ok()
    }

    /// A second scout runs for as long as a suspension lasts, and reports a log that stands still.
    pub(super) fn tend_standstill_scout(&mut self) {
        let is_needed = self.machine.is_suspended();
        self.standstill_scout.take_if(|it| !is_needed || (it.age() > MIN_LIFE && it.is_dead()));
        if is_needed && self.standstill_scout.is_none() {
            self.standstill_scout = self.spawn_scout(&["--standstill"]);
        }
    }

    /// Ends a scout that is no longer needed, and replaces one that has died.
    pub(super) fn tend_scout(&mut self) {
        self.scout.take_if(|_| !self.machine.is_overdue());
        if self.scout.as_mut().is_some_and(|scout| scout.age() > MIN_LIFE && scout.is_dead()) {
            self.start_scout();
        }
    }

    pub(super) fn on_scout_report(&mut self, pid: u32, report: &Report) {
        let sees_standstill = |it: &mut Child| it.pid() == pid && *report == Report::LogStands;
        if self.standstill_scout.take_if(sees_standstill).is_some() {
            return self.step(Event::LogStands);
        }
        let has_seen = |scout: &mut Child| scout.pid() == pid && *report == Report::LogMoves;
        if self.scout.take_if(has_seen).is_none() {
            return;
        }
        // Without the site key no other candidate would fare better.
        if self.releases.site_key(&self.folder).is_some() && self.signer.problem().is_none() {
            self.step(Event::CannotStart(self.cannot_restart()));
            self.step(Event::LogMoves { has_room: self.reserve.has_room_for_a_copy() });
        }
    }
}
