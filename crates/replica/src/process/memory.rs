//! Stops taking updates before the zone outgrows the memory that a replica may have.
//!
//! All sites hold the same zone, so sites with the same limit would all end at the same update, and
//! could not start again. A site that takes no updates goes on voting, signing and answering.
//!
//! Rule: this goes by the size of the state and not by the memory in use, which a stranger can raise.

use crate::{Replica, store};
use bytes::Bytes;
use futures::future::BoxFuture;
use septet_ledger::ProblemKind;
use septet_server::{NoUpdates, Updates, Verdict};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// At its peak a replica needs about so many percent of its state's size.
const PEAK_PERCENT: u64 = 160;
/// It reports a problem when that is so many percent of its limit.
const WARNING_PERCENT: u64 = 80;
const INTERVAL: Duration = Duration::from_millis(250);
const REFUSAL: NoUpdates = NoUpdates("the zone has outgrown this site's memory");

/// A replica's way in for updates.
pub struct WithinMemory {
    replica: Arc<Replica>,
    is_full: AtomicBool,
}

impl WithinMemory {
    /// Watches the state of `replica` from a task of the current runtime.
    pub fn start(replica: Arc<Replica>, limit_bytes: u64) -> Arc<Self> {
        let watched = Arc::new(Self { replica, is_full: false.into() });
        let updates = watched.clone();
        tokio::spawn(async move {
            let mut told = None;
            loop {
                let finding = watched.look(limit_bytes);
                if std::mem::replace(&mut told, finding) != finding {
                    let problems = &watched.replica.shared.problems;
                    problems.clear(ProblemKind::ShortOfMemory);
                    finding.inspect(|text| problems.raise(ProblemKind::ShortOfMemory, text));
                }
                tokio::time::sleep(INTERVAL).await;
            }
        });
        updates
    }

    /// Returns the problem, if there is one.
    fn look(&self, limit_bytes: u64) -> Option<&'static str> {
        let version = self.replica.stored()?;
        let state_bytes = store::image_bytes([&version.state().zone, &version.state().books]);
        let percent = state_bytes.saturating_mul(PEAK_PERCENT) / limit_bytes.max(1);
        self.is_full.store(percent >= 100, Relaxed);
        match percent {
            100.. => Some("the zone needs all of memory_mb, so this site takes no updates"),
            WARNING_PERCENT.. => Some("the zone needs most of memory_mb, and updates will stop"),
            _ => None,
        }
    }
}

impl Updates for WithinMemory {
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
        match self.is_full.load(Relaxed) {
            true => REFUSAL.submit(message),
            false => Updates::submit(&*self.replica, message),
        }
    }

    fn submit_for_batch(&self, message: Bytes) -> Option<BoxFuture<'static, (Verdict, bool)>> {
        let replica = Some(&*self.replica).filter(|_| !self.is_full.load(Relaxed))?;
        Updates::submit_for_batch(replica, message)
    }

    fn is_copy(&self, message: &Bytes) -> bool {
        Updates::is_copy(&*self.replica, message)
    }
}
