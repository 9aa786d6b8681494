//! A replica's side of its site's witness (journal/witness.md).
//!
//! It keeps telling its warden how far its disk has come, and at its start it compares the disk with
//! the last [`Watermark`] of an earlier run. That needs no peer, so it also works if many sites were
//! restored together, or if all that know better are down.
//!
//! Rule: a disk is confirmed only by something that no restore brings back. That is a witness, the
//! site's administrator, a lease, or the fact that the incarnation has never had a ticket.

use crate::{vote_gate::VoteGate, votes::StoredVotes};
use commonware_utils::sync::Mutex;
use septet_follower::runtime::{Runtime, Watched};
use septet_ledger::{DiskState, SealedPauses, Watermark, handover::Report};
use septet_protocol::{encode, wire::Mark};
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// An unchanged watermark is reported again after so many intervals, since a paused warden misses some.
const REPEAT_INTERVALS: u64 = 10;
/// A witness that is behind the disk by more than both of these has not been kept up to date.
const MAX_LAG_MS: u64 = 3_000;
const MAX_LAG_BLOCKS: u64 = 16;

/// What the site's witness remembers of this incarnation, and what follows for its disk.
#[derive(Default)]
pub struct Witnessed {
    watermark: Mutex<Option<Watermark>>,
    disk: Watched<DiskState>,
    /// Rule: this outlasts a lease, which brings no vote back.
    lost: Mutex<Mark>,
}

impl Witnessed {
    pub fn new(is_new_incarnation: bool) -> Self {
        let disk = if is_new_incarnation { DiskState::Confirmed } else { DiskState::Unconfirmed };
        Self { disk: Watched::new(disk), ..Self::default() }
    }

    pub fn disk(&self) -> DiskState {
        self.disk.get()
    }

    /// What the disk had reached, if it has been found to lack some of that.
    pub fn lost(&self) -> Mark {
        *self.lost.lock()
    }

    /// A lease takes every version that a quorum has fenced, and so every saved update.
    pub fn note_lease(&self) {
        if self.disk() != DiskState::Confirmed {
            self.disk.set(DiskState::Confirmed);
        }
    }

    fn confirm(&self) {
        self.disk.update(|disk| {
            if *disk == DiskState::Unconfirmed {
                *disk = DiskState::Confirmed;
            }
        });
    }
}

impl VoteGate {
    /// Tells it, before it runs, what the site's witness remembers under its number.
    pub fn note_watermark(&self, watermark: Watermark) {
        let is_own = watermark.identity == self.node.identity;
        let witnessed = &self.witnessed;
        if is_own && witnessed.disk() == DiskState::Unconfirmed {
            *witnessed.watermark.lock() = Some(watermark);
        }
    }

    /// Passes on an administrator's word that the disk was not restored. A witness outweighs that.
    pub fn confirm_disk(&self) {
        self.witnessed.confirm();
    }

    /// To be called once it has loaded its version, and before it pledges or votes. It writes nothing.
    pub(crate) async fn compare_with_witness(&self, ctx: &impl Runtime) -> anyhow::Result<()> {
        let witnessed = &self.witnessed;
        // After a rollback, operators may put back the folders of the other history.
        witnessed.watermark.lock().take_if(|it| !self.chain.agrees_with(&it.stored));
        let Some(watermark) = witnessed.watermark.lock().clone() else { return Ok(()) };
        let (epoch, stored_epoch) = (watermark.round.0, self.chain.stored_epoch());
        let last_view = match epoch < stored_epoch {
            true => None,
            false => StoredVotes::read(ctx, epoch).await?.last_view(),
        };
        let own = self.chain.stored.get().map(|it| it.seal().claim).unwrap_or_default();
        let theirs = watermark.stored.seal.claim;
        let has_lagged = own.time_ms.abs_diff(theirs.time_ms) > MAX_LAG_MS
            && own.height.saturating_sub(theirs.height) > MAX_LAG_BLOCKS;
        if watermark.is_beyond((own.height, stored_epoch), (epoch, last_view.unwrap_or(0))) {
            tracing::warn!(theirs.height, own.height, "its witness remembers more than its disk");
            *witnessed.lost.lock() = Mark { epoch, view: watermark.round.1, height: theirs.height };
            witnessed.disk.set(DiskState::Old);
            self.rejoining.lock().is_contradicted = true;
        } else if watermark.disk == DiskState::Confirmed && !has_lagged {
            witnessed.confirm();
        }
        Ok(())
    }

    /// Reports nothing until the disk `is_compared` with the witness. Never ends.
    pub(crate) async fn report_watermarks(
        &self,
        ctx: &impl Runtime,
        is_compared: impl Fn() -> bool,
        report: &impl Fn(Report),
    ) {
        let mut told = None;
        for interval in 0.. {
            let (disk, before) = (&self.witnessed.disk, self.witnessed.disk());
            commonware_macros::select! {
                _ = ctx.sleep(REPORT_INTERVAL) => {},
                _ = disk.until(|now| *now != before) => {},
            }
            let watermark = is_compared().then(|| self.watermark()).flatten();
            if watermark != told || interval % REPEAT_INTERVALS == 0 {
                watermark.iter().for_each(|it| report(Report::Watermark(encode(it).into())));
                told = watermark;
            }
        }
    }

    /// Rule: it is never below that of an earlier run, or an old disk would erase the evidence.
    fn watermark(&self) -> Option<Watermark> {
        let (mut round, mut stored) =
            (*self.journaled_view.lock(), SealedPauses::of(&*self.chain.stored.get()?));
        if let Some(earlier) = self.witnessed.watermark.lock().clone() {
            round = round.max(earlier.round);
            stored = std::cmp::max_by_key(earlier.stored, stored, SealedPauses::height);
        }
        Some(Watermark { identity: self.node.identity, round, stored, disk: self.witnessed.disk() })
    }
}
