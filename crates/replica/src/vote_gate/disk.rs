//! Finds the failures of a disk that no write reports.

use super::VoteGate;
use commonware_macros::select;
use septet_follower::{runtime::Runtime, store};
use septet_ledger::{CannotVote, ProblemKind};
use std::time::Duration;

pub const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Even an idle zone is sealed more than once in this time.
const STANDSTILL: Duration = Duration::from_secs(8);
const HUNG_FLUSH: Duration = Duration::from_secs(3);

/// Fails once the replica's files are gone. Its writes would not show that, since they go to files
/// that are open, and so it would vote with no record that outlasts it.
pub async fn watch_for_loss(ctx: impl Runtime, gate: &VoteGate) -> anyhow::Result<()> {
    gate.chain.stored.after(0).await;
    while !store::is_gone(&ctx).await {
        ctx.sleep(PROBE_INTERVAL).await;
    }
    anyhow::bail!("its data folder is missing or empty")
}

/// Reports a log that stands still, and finds out whether this site's disk is to blame: a flush
/// that hangs gives no error. Never ends.
pub async fn watch_for_standstill(ctx: impl Runtime, gate: &VoteGate) {
    gate.chain.caught_up.until(|caught_up| *caught_up).await;
    let mut height = gate.chain.stored.after(0).await.height();
    loop {
        // Versions come many times a second, and this task need not wake for each.
        ctx.sleep(STANDSTILL).await;
        if std::mem::replace(&mut height, gate.chain.stored.height()) != height {
            continue;
        }
        let text = format!("it has stored no version since height {height}");
        gate.node.problems.raise(ProblemKind::Stalled, text);
        let mut probe =
            ctx.child("probe").dedicated().spawn(|ctx| async move { store::probe(&ctx).await });
        select! {
            _ = &mut probe => {},
            _ = ctx.sleep(HUNG_FLUSH) => {
                tracing::warn!("a flush has not returned for {HUNG_FLUSH:?}: check the disk");
                gate.disk_fault.set(Some(CannotVote::DiskFailing));
                let _ = probe.await;
                gate.disk_fault.set(None);
            },
        }
        height = gate.chain.stored.after(height).await.height();
        gate.node.problems.clear(ProblemKind::Stalled);
    }
}
