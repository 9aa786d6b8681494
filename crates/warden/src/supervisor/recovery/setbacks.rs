//! What the warden does when a candidate fails, or a handover does not come.
//!
//! Nothing here erases the secrets of an incarnation that a roster may still name.

use super::Warden;
use crate::{inheritance, record::Candidate};
use std::time::Instant;
use tracing::{info, warn};

/// After so many failed candidates the old incarnation may be the cause, say by taking their ports.
const SUSPICIOUS_FAILURES: u32 = 3;

impl Warden {
    /// Rule: if the handover cannot finish, the old incarnation is restarted from the checked
    /// binary, once. Its vote may be the one that is missing, and it may be withholding it.
    pub(super) fn unstick(&mut self) {
        let named = self.current_attempt().and_then(|attempt| attempt.named);
        let newest = self.record.candidate.map_or(0, |candidate| candidate.number);
        let is_shelved = |number: &u64| {
            (self.incarnation + 1..newest).contains(number)
                && self.folder.secrets_of(*number).exists()
        };
        let shelved = named.filter(is_shelved);
        let recovery = self.recovery.as_mut().expect("a recovery is under way");
        let is_first_time = !std::mem::replace(&mut recovery.has_restarted_old, true);
        if let Some(number) = shelved {
            // The two may need the same ports.
            self.give_up(&format!("incarnation {number}, given up before, has come into force"));
            self.set_aside();
            self.commit(number).unwrap_or_else(|error| warn!("{error:#}"));
        } else if self.replica.is_some() && !is_first_time {
            return;
        }
        warn!("recovery is held up: incarnation {} is restarted", self.incarnation);
        self.set_aside();
        self.restart();
    }

    pub(super) fn candidate_failed(&mut self, why: &str) {
        self.give_up(why);
        let recovery = self.recovery.as_mut().expect("a recovery is under way");
        // What it inherited may have been made to do this.
        recovery.cold = true;
        recovery.failures += 1;
        if recovery.failures == SUSPICIOUS_FAILURES {
            self.unstick();
        }
    }

    pub(super) fn give_up(&mut self, why: &str) {
        warn!("site {}: a candidate is given up for another: {why}", self.config.id);
        self.end_attempt();
        let recovery = self.recovery.as_mut().expect("a recovery is under way");
        recovery.retry_at = Instant::now() + recovery.backoff.next();
    }

    /// There is nothing to recover before the zone has been signed.
    pub(super) fn call_off(&mut self) {
        info!("recovery is called off: the zone has not been sealed yet");
        self.end_attempt();
        (self.recovery, self.record.candidate) = (None, None);
        self.record.save(&self.folder).unwrap_or_else(|error| warn!("{error:#}"));
        self.schedule.plan(None);
        if self.is_set_aside {
            self.restart();
        }
    }

    fn end_attempt(&mut self) {
        let Some(attempt) = self.recovery.as_mut().and_then(|r| r.attempt.take()) else { return };
        let (Candidate { number, keys, .. }, is_own) = (attempt.candidate, attempt.is_own);
        if attempt.stands_in {
            self.remove_pid_file();
        }
        self.remove_candidate_pid_file();
        drop(attempt);
        let cleared = match is_own && keys.is_none() {
            true => inheritance::erase(&self.folder, number, &mut self.litter),
            false => inheritance::shelve(&self.folder, number, &mut self.litter),
        };
        cleared.unwrap_or_else(|error| warn!("{error:#}"));
    }
}
