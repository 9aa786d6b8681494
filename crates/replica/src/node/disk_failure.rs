//! What a replica does while its disk is full or failing.
//!
//! A failed write or flush is never tried again, since nobody knows what it has left on the disk.
//! All stages stop, as in a crash, and only a restart lets the replica vote again. But a restart
//! cannot succeed until the disk works, and each one leaves queries unanswered while the zone
//! loads. So the process stays, and ends only when a probe of the disk passes. It has no lease, so
//! it answers only in an [outage](crate::outage), in which it also pledges. For that it keeps
//! up with its peers' versions, in memory.
//!
//! Meanwhile it serves transfers. If the files of all sites were deleted, that is how their
//! successors get the zone back onto a disk.

use crate::{
    Replica, Runtime, Unfit,
    execute::Fetched,
    shared::{Head, Shared},
    store,
    sync::deltas::Follower,
};
use commonware_macros::select;
use commonware_runtime::Handle;
use futures::future::join;
use septet_ledger::{CannotVote, ProblemKind};
use septet_protocol::served;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Even an idle zone is sealed more than once in this time.
const STANDSTILL: Duration = Duration::from_secs(8);
const HUNG_FLUSH: Duration = Duration::from_secs(3);

impl Replica {
    /// Returns once the disk takes writes: at once, if `failure` had another cause. It never
    /// returns while the replica is in force and its files are gone.
    pub(crate) async fn wait_for_disk(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        failure: &anyhow::Error,
    ) {
        let (shared, mut transfers, mut following) = (&self.shared, None, None);
        if !failure.is::<Unfit>() {
            shared.rejoining.lock().end_check();
        }
        let replica = self.clone();
        ctx.child("views").spawn(move |ctx| async move {
            loop {
                replica.publish_without_lease();
                select! {
                    _ = replica.shared.outage.news() => {},
                    _ = ctx.sleep(PROBE_INTERVAL) => {},
                }
            }
        });
        loop {
            self.publish_without_lease();
            let has_lost_files = shared.stored.get().is_some() && store::is_gone(ctx).await;
            let has_no_room_to_start =
                shared.stored.get().is_none() && failure.is::<store::NoRoom>();
            let (fault, kind, text) = if has_lost_files && shared.is_in_force() {
                let text = "its data folder is missing or empty, so its version is in memory only: \
                            do not stop it before a new incarnation has stored that";
                (CannotVote::LostVersions, ProblemKind::DamagedFile, text.into())
            } else if has_lost_files || failure.is::<Unfit>() || has_no_room_to_start {
                return;
            } else if self.probe(ctx).await.is_err() {
                let text = format!(
                    "{failure:#}; it refuses queries, except in an outage, until the disk takes writes"
                );
                (CannotVote::DiskFailing, ProblemKind::DiskFull, text)
            } else {
                return;
            };
            if shared.disk_fault.get() != Some(fault) {
                shared.problems.clear(ProblemKind::DiskFull);
                shared.problems.raise(kind, text);
                shared.disk_fault.set(Some(fault));
                shared.has_lost_files.set(has_lost_files);
            }
            transfers.get_or_insert_with(|| self.serve_transfers(ctx));
            if fault == CannotVote::DiskFailing {
                following.get_or_insert_with(|| self.follow_in_memory(ctx));
            }
            ctx.sleep(PROBE_INTERVAL).await;
        }
    }

    /// Takes the pipeline's place for the versions that peers hand out, and stores none of them.
    fn follow_in_memory(&self, ctx: &impl Runtime) -> Handle<()> {
        let (shared, history) = (self.shared.clone(), self.server.history.clone());
        ctx.child("follow").dedicated().spawn(move |ctx| async move {
            let (sender, mut fetched) = mpsc::channel(1);
            let follower =
                Follower::new(shared.clone(), sender, shared.sealed.after(0).await.state());
            let taking = async {
                while let Some(fetched) = fetched.recv().await {
                    let (version, verdict) = match fetched {
                        Fetched::Steps(mut steps, it) => (steps.pop().map(|step| step.1), Some(it)),
                        Fetched::Whole(version) => (Some(version), None),
                    };
                    let newer = version.filter(|it| it.height() > shared.sealed.height());
                    if let Some(version) = &newer {
                        if shared.head.with(|head| head.progress.height) < version.height() {
                            shared.head.set(Head::of(version.state()));
                        }
                        history.push(0, version, None);
                        shared.sealed.set(Some(version.clone()));
                    }
                    verdict.map(|verdict| verdict.send(newer.is_some()));
                }
            };
            join(follower.keep_up(&ctx), taking).await;
        })
    }

    /// Lets the peers fetch its version, which may be on no disk.
    fn serve_transfers(&self, ctx: &impl Runtime) -> Handle<()> {
        let (server, listen) = (self.server.clone(), self.listen);
        // The pipeline may have been aborted before it had added its last version.
        self.shared.sealed.get().inspect(|version| server.history.push_version(version));
        ctx.child("transfers").spawn(move |ctx| async move {
            // The aborted stage may still hold the port.
            while server.clone().run(ctx.child("serve"), listen).await.is_err() {
                ctx.sleep(PROBE_INTERVAL).await;
            }
        })
    }

    /// The stage that publishes views has been aborted, but may have been publishing just then.
    /// So this is done again and again.
    fn publish_without_lease(&self) {
        let shared = &self.shared;
        shared.outage.set_vouching(false);
        let newest = shared.stored.get().and_then(|version| served(&shared.cluster, &version));
        let (conclusion, _) = shared.outage.take_conclusion();
        let view = conclusion.unleased_view(newest, shared.expiry_time_s(), &shared.timing);
        self.exposed().publish(shared.conduct.publish(view));
    }

    /// The data and the secrets may lie on different disks. A mark that cannot be read is no reason
    /// to wait: a bad sector does not pass, and only a replica that ends is replaced.
    async fn probe(&self, ctx: &impl Runtime) -> anyhow::Result<()> {
        store::probe(ctx).await?;
        self.keyring.mark().map_or(Ok(()), |mark| self.keyring.set_mark(mark))
    }
}

/// Fails once the replica's files are gone. Its writes would not show that, since they go to files
/// that are open, and so it would vote with no record that outlasts it.
pub(crate) async fn watch_for_loss(ctx: impl Runtime, shared: &Shared) -> anyhow::Result<()> {
    shared.stored.after(0).await;
    while !store::is_gone(&ctx).await {
        ctx.sleep(PROBE_INTERVAL).await;
    }
    anyhow::bail!("its data folder is missing or empty")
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
