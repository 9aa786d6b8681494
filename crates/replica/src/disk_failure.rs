//! What a replica does while its disk is full or failing.
//!
//! A failed write or flush is never tried again, since nobody knows what it has left on the disk.
//! All stages stop, as in a crash, and only a restart lets the replica vote again. But a restart
//! cannot succeed until the disk works, and each one leaves queries unanswered while the zone
//! loads. So the process stays, answers marked, and ends only when a probe of the disk passes.

use crate::{Replica, Runtime, Unfit, fitness::OrUnfit, served::served, shared::Shared, store};
use commonware_macros::select;
use septet_ledger::{CannotVote, ProblemKind};
use septet_server::View;
use std::time::Duration;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Even an idle zone is sealed more than once in this time.
const STANDSTILL: Duration = Duration::from_secs(8);
const HUNG_FLUSH: Duration = Duration::from_secs(3);

impl Replica {
    /// Returns once the disk takes writes: at once, if `failure` had another cause.
    pub(crate) async fn wait_for_disk(&self, ctx: &impl Runtime, failure: &anyhow::Error) {
        let shared = &self.shared;
        loop {
            self.answer_marked();
            match self.probe(ctx).await {
                Err(error) if !error.is::<Unfit>() => {}
                _ => return,
            }
            if shared.disk_fault.get() != Some(CannotVote::DiskFailing) {
                let text = format!("{failure:#}; it answers marked until the disk takes writes");
                shared.problems.raise(ProblemKind::DiskFull, text);
                shared.disk_fault.set(Some(CannotVote::DiskFailing));
            }
            ctx.sleep(PROBE_INTERVAL).await;
        }
    }

    /// The stage that publishes views has been aborted, but may have been publishing just then.
    /// So this is done again before each probe.
    fn answer_marked(&self) {
        let shared = &self.shared;
        let stored = shared.stored.get().filter(|_| !self.policy.refuse_stale);
        let view = View {
            fallback: stored.and_then(|version| served(&shared.cluster, &version)),
            lease_until: Duration::ZERO,
            cut_off: true,
            is_catching_up: false,
            newest_seal_s: shared.expiry_time_s(),
            ..View::clone(&self.exposed().view())
        };
        self.exposed().publish(shared.conduct.publish(view));
    }

    /// The data and the secrets may lie on different disks.
    async fn probe(&self, ctx: &impl Runtime) -> anyhow::Result<()> {
        store::probe(ctx).await?;
        self.keyring.set_mark(self.keyring.mark().or_unfit()?)
    }
}

/// Reports a log that stands still, and finds out whether this site's disk is to blame: a flush
/// that hangs gives no error. Never ends.
pub(crate) async fn watch_for_standstill(ctx: impl Runtime, shared: &Shared) {
    shared.caught_up.until(|caught_up| *caught_up).await;
    let mut height = shared.stored.after(0).await.height();
    loop {
        // Versions come many times a second, and this task need not wake for each.
        ctx.sleep(STANDSTILL).await;
        if std::mem::replace(&mut height, shared.stored.height()) != height {
            continue;
        }
        let text = format!("it has stored no version since height {height}");
        shared.problems.raise(ProblemKind::Stalled, text);
        let mut probe =
            ctx.child("probe").dedicated().spawn(|ctx| async move { store::probe(&ctx).await });
        select! {
            _ = &mut probe => {},
            _ = ctx.sleep(HUNG_FLUSH) => {
                tracing::warn!("a flush has not returned for {HUNG_FLUSH:?}: check the disk");
                shared.disk_fault.set(Some(CannotVote::DiskFailing));
                let _ = probe.await;
                shared.disk_fault.set(None);
            },
        }
        height = shared.stored.after(height).await.height();
        shared.problems.clear(ProblemKind::Stalled);
    }
}
