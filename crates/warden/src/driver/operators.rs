//! What the warden does for `septet site start`, `stop` and `recover`.

use super::{Warden, release::Release};
use crate::{
    control::{Call, Request},
    machine::{Event, Reason, Stage},
};
use anyhow::{Context, Result, anyhow, bail};
use septet_ledger::handover::Order;
use std::sync::Arc;
use tracing::{info, warn};

impl Warden {
    pub(super) fn on_call(&mut self, call: Call) {
        let outcome = match call.request {
            Request::Start => self.start(),
            Request::Stop => Ok(self.stop()),
            Request::Withdraw => self.withdraw(),
            Request::ConfirmDisk => self.confirm_disk(),
            Request::Recover { cold } => return self.recover(call, cold),
            Request::EraseFork => return self.recover(call, true),
        };
        outcome.iter().for_each(|report| info!("on request: {report}"));
        call.reply(outcome);
    }

    pub(super) fn start(&mut self) -> Result<String> {
        if let Some(replica) = self.children.get(&self.machine.active()) {
            return Ok(format!("the replica already runs, as process {}", replica.pid()));
        }
        self.releases.forget_rejection();
        self.releases.reload(&self.folder, None);
        self.open_sockets()?;
        if !std::mem::take(&mut self.given_up).is_empty() {
            warn!("the old replica runs again, so --erase-fork no longer holds");
        }
        self.step(Event::Start);
        match self.children.get(&self.machine.active()) {
            Some(replica) => Ok(format!("the replica runs, as process {}", replica.pid())),
            None if self.machine.stage().is_some() => Ok("a new incarnation is taking over".into()),
            None if self.options.restart => Ok("the replica is being tried again".into()),
            None => bail!("the replica cannot be started: see site.log"),
        }
    }

    pub(super) fn stop(&mut self) -> String {
        let has_run = !self.children.is_empty();
        self.step(Event::Stop);
        // Its open files would keep the volumes from being unmounted.
        self.reserve.give_up();
        self.folder.remove_pid_files();
        self.fail_calls("the site was stopped before the recovery had ended");
        if has_run { "the replica is stopped" } else { "no replica runs" }.into()
    }

    /// Rule: the withdrawal is on disk before the replica pledges for good.
    fn withdraw(&mut self) -> Result<String> {
        self.check_replica_runs_on_its_disk()
            .context("stop its warden to withdraw without a replica")?;
        self.folder.withdraw()?;
        self.children.values().for_each(|child| child.order(&Order::PledgeForGood));
        Ok("the site has withdrawn".into())
    }

    /// An operator who has changed the settings or the release wants a replica that runs on those.
    fn recover(&mut self, call: Call, cold: bool) {
        self.releases.forget_rejection();
        self.releases.reload(&self.folder, Some(self.machine.active()));
        if let Some(problem) = self.releases.obstacle() {
            return call.reply(Err(anyhow!("{problem}")));
        }
        if call.request == Request::EraseFork {
            self.given_up = self.folder.data_numbers().unwrap_or_default();
        }
        self.calls.push((u64::MAX, call));
        if cold {
            self.set_holds_fork(Some(false));
        }
        self.step(Event::Recover { cold });
        self.end_what_is_given_up();
        // The machine does not know that a fork has kept its cold candidate warm.
        let candidate = self.machine.cold_candidate().filter(|_| cold);
        if let Some(child) =
            candidate.and_then(|it| self.children.get_mut(&it)).filter(|it| !it.is_cold)
        {
            child.kill();
        }
        // One on an earlier executable may never catch up.
        if let Some(Stage::CatchingUp(number)) = self.machine.stage()
            && let Some(child) = self.children.get_mut(&number)
            && !Arc::ptr_eq(&child.release.binary, &self.releases.newest().binary)
        {
            child.kill();
        }
        let before = self.machine.last_number_before_request();
        self.calls.last_mut().into_iter().for_each(|(number, _)| *number = before);
        if cold {
            self.cold_order_after = before;
        }
    }

    /// A process has failed. If it ran on a new release or new settings, those are set aside.
    pub(super) fn reject(&mut self, release: &Arc<Release>, why: &str) {
        if self.releases.reject(release, why) {
            let problem = self.releases.obstacle().unwrap_or_default();
            self.fail_calls(&problem);
            self.events.push_back(Event::CallOff(Reason::Operator));
        }
    }

    pub(super) fn on_recovered(&mut self, number: u64) {
        if std::mem::take(&mut self.has_handed_over) {
            info!(incarnation = number, "recovery: done");
        }
        let process = self.children.get(&number).map(|new| format!(", as process {}", new.pid()));
        let report = format!("incarnation {number} has taken over{}", process.unwrap_or_default());
        for (_, call) in self.calls.extract_if(.., |(before, _)| *before < number) {
            call.reply(match self.cleaner.problem() {
                None => Ok(report.clone()),
                Some(problem) => Err(anyhow!("{report}, but {}", problem.text)),
            });
        }
    }

    /// The roster that shows this may be an old one, so the recovery goes on. Its candidate gets no ticket.
    pub(super) fn on_replaced(&mut self) {
        let why =
            "another machine has taken this site's place, or this machine's order was withdrawn";
        self.folder.displaced().set(true);
        warn!("{why}");
        self.fail_calls(why);
    }

    pub(super) fn fail_calls(&mut self, why: &str) {
        self.calls.drain(..).for_each(|(_, call)| call.reply(Err(anyhow!("{why}"))));
    }
}
