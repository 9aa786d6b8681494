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
//! successors get the zone back onto a disk. Transfers carry only what is sealed, so such a replica
//! first stores its later blocks beside its secrets.
//!
//! A replica that cannot execute a block stays in the same way, since a restart would fail again. It
//! ends once its peers have handed it a version beyond that block.

use super::Replica;
use crate::{
    attempt::ExecutionFailed, recovery::remains::LogEnd, unfit::Unfit,
    vote_gate::disk::PROBE_INTERVAL,
};
use commonware_macros::select;
use commonware_runtime::Handle;
use septet_follower::{runtime::Runtime, store};
use septet_ledger::{CannotVote, ProblemKind};
use septet_protocol::{encode, outage::Conclusion, served};
use std::sync::Arc;

impl Replica {
    /// Returns once the disk takes writes: at once, if `failure` had another cause. It never
    /// returns while the replica is in force and its files are gone.
    pub(crate) async fn wait_for_disk(
        self: &Arc<Self>,
        ctx: &impl Runtime,
        failure: &anyhow::Error,
    ) {
        let (mut transfers, mut following, mut has_kept_log_end) = (None, None, false);
        if !failure.is::<Unfit>() {
            self.gate.end_check();
        }
        let replica = self.clone();
        ctx.child("views").spawn(move |ctx| async move {
            loop {
                replica.publish_without_lease();
                select! {
                    _ = replica.outage.news() => {},
                    _ = ctx.sleep(PROBE_INTERVAL) => {},
                }
            }
        });
        loop {
            self.publish_without_lease();
            let has_lost_files = self.has_lost_files(ctx).await;
            if has_lost_files && !std::mem::replace(&mut has_kept_log_end, true) {
                self.keep_log_end();
            }
            let has_no_room_to_start =
                self.chain.stored.get().is_none() && failure.is::<store::NoRoom>();
            let is_of_use = self.chain.is_in_force() && self.chain.sealed.get().is_some();
            let (fault, kind, text) = if has_lost_files && is_of_use {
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
            } else if let Some(failed @ ExecutionFailed { height }) = failure.downcast_ref()
                && self.chain.sealed.height() < *height
            {
                (CannotVote::ExecutionFailed, ProblemKind::Stalled, failed.to_string())
            } else {
                return;
            };
            if self.gate.disk_fault().get() != Some(fault) {
                self.node.problems.clear(ProblemKind::DiskFull);
                self.node.problems.raise(kind, text);
                self.gate.close(fault, has_lost_files);
            }
            transfers.get_or_insert_with(|| self.serve_transfers(ctx));
            following.get_or_insert_with(|| self.follow_in_memory(ctx));
            ctx.sleep(PROBE_INTERVAL).await;
        }
    }

    /// One that has stored no image yet misses only the folder, without which no probe would pass.
    async fn has_lost_files(&self, ctx: &impl Runtime) -> bool {
        match self.chain.stored.get() {
            Some(_) => store::is_gone(ctx).await,
            None => self.folders.path.get().is_some_and(|it| matches!(it.try_exists(), Ok(false))),
        }
    }

    /// If this fails, a rescue finds that the site has lost votes, and says so.
    fn keep_log_end(&self) {
        let Some((blocks, _)) = self.watcher.blocks.get() else { return };
        let (last_round, last_vote) = self.gate.end_votes();
        let after_height = self.chain.stored.height();
        let end = LogEnd {
            after_height,
            last_round,
            last_vote,
            blocks: blocks.kept_above(after_height),
            certificates: self.finalizations.last_certificates(),
        };
        if let Err(error) = self.keyring.keep_log_end(&encode(&end)) {
            tracing::warn!("its last blocks are on no disk: {error:#}");
        }
    }

    /// Takes the pipeline's place for the versions that peers hand out.
    fn follow_in_memory(&self, ctx: &impl Runtime) -> Handle<()> {
        let (follower, gate) = (self.follower.clone(), self.gate.clone());
        let ctx = ctx.child("follow").dedicated();
        ctx.spawn(move |ctx| async move { follower.follow_in_memory(&ctx, gate).await })
    }

    /// Lets the peers fetch its version, which may be on no disk.
    fn serve_transfers(&self, ctx: &impl Runtime) -> Handle<()> {
        let (server, listen) = (self.server.clone(), self.listen);
        // The pipeline may have been aborted before it had added its last version.
        self.chain
            .sealed
            .get()
            .inspect(|version| drop(self.follower.history.push_version(version)));
        // The aborted stage may still hold the port.
        ctx.child("transfers").spawn(move |ctx| server.run_when_port_is_free(ctx, listen))
    }

    /// The stage that publishes views has been aborted, but may have been publishing just then.
    /// So this is done again and again.
    fn publish_without_lease(&self) {
        self.outage.set_vouching(false);
        let newest =
            self.chain.stored.get().and_then(|version| served(&self.node.cluster, &version));
        let (conclusion, _) = self.outage.take_conclusion();
        let mut view =
            conclusion.unleased_view(newest, self.dates.expiry_time_s(), &self.node.timing);
        if self.findings.released().get() > 0 {
            Conclusion::keep_giving_denials(&mut view);
        }
        self.exposed().publish(self.node.hooks.publish(view));
    }

    /// The data and the secrets may lie on different disks.
    async fn probe(&self, ctx: &impl Runtime) -> anyhow::Result<()> {
        store::probe(ctx).await?;
        self.keyring.probe()
    }
}
