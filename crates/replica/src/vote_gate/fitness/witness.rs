//! A replica's side of its site's witness (journal/witness.md).
//!
//! It keeps telling its warden how far its disk has come, and at its start it compares the disk with
//! the last [`Watermark`] of an earlier run. That needs no peer, so it also works if many sites were
//! restored together, or if all that know better are down.
//!
//! Rule: a disk is confirmed only by something that no restore brings back. That is a witness, the
//! site's administrator, a lease, or the fact that the incarnation has never had a ticket.

use super::witness_lag::WitnessLag;
use crate::{vote_gate::VoteGate, votes::StoredVotes};
use commonware_utils::sync::Mutex;
use septet_follower::runtime::{Runtime, Watched};
use septet_ledger::{DiskState, SealedPauses, Watermark, handover::Report};
use septet_protocol::{
    encode,
    wire::{Mark, Round},
};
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
    /// How far earlier runs have voted, by the mark in its secrets. A new witness must learn that too.
    kept_round: Mutex<Round>,
    pub lag: WitnessLag,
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
    pub(crate) async fn compare_with_witness(
        &self,
        ctx: &impl Runtime,
        kept: Mark,
    ) -> anyhow::Result<()> {
        let witnessed = &self.witnessed;
        *witnessed.kept_round.lock() = (kept.epoch, kept.view);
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
    ///
    /// Rule: the first vote after a quiet time is reported at once, and so is one that
    /// [waits](WitnessLag). Until then the witness vouches for a snapshot from any moment of that time.
    pub(crate) async fn report_watermarks(
        &self,
        ctx: &impl Runtime,
        is_compared: impl Fn() -> bool,
        report: &impl Fn(Report),
    ) {
        let (mut told, mut is_quiet) = (None, false);
        for interval in 0.. {
            let (disk, before) = (&self.witnessed.disk, self.witnessed.disk());
            let round = self.journaled_view.get();
            let vote_waits = commonware_macros::select! {
                _ = self.witnessed.lag.vote_waits() => true,
                _ = ctx.sleep(REPORT_INTERVAL) => false,
                _ = self.journaled_view.until(|now| is_quiet && *now != round) => false,
                _ = disk.until(|now| *now != before) => false,
            };
            let watermark = is_compared().then(|| self.watermark()).flatten();
            is_quiet = watermark == told;
            if !is_quiet || interval % REPEAT_INTERVALS == 0 {
                watermark.iter().for_each(|it| report(Report::Watermark(encode(it).into())));
                told = watermark;
            }
            if vote_waits {
                report(Report::VoteWaits);
            }
        }
    }

    /// Rule: it is never below that of an earlier run, or an old disk would erase the evidence.
    fn watermark(&self) -> Option<Watermark> {
        let mut round = self.journaled_view.get().max(*self.witnessed.kept_round.lock());
        let mut stored = SealedPauses::of(&*self.chain.stored.get()?);
        if let Some(earlier) = self.witnessed.watermark.lock().clone() {
            round = round.max(earlier.round);
            stored = std::cmp::max_by_key(earlier.stored, stored, SealedPauses::height);
        }
        Some(Watermark { identity: self.node.identity, round, stored, disk: self.witnessed.disk() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Clock, Runner, deterministic};
    use septet_ledger::testing::Log;

    /// The last round that a replica has reported after `quiet_ms`, the `vote` if any, and 5 ms more.
    fn reported_round(kept: Mark, quiet_ms: u64, vote: Option<Round>) -> Round {
        let crate::Replica { gate, follower, .. } = crate::Replica::for_test(0);
        follower.stored.set(Some(Log::serving(1, 0).versions.pop().unwrap().0.into()));
        deterministic::Runner::default().start(|ctx| async move {
            gate.compare_with_witness(&ctx, kept).await.unwrap();
            let last = Mutex::new(None);
            let hear = |report| {
                let Report::Watermark(bytes) = report else { unreachable!() };
                *last.lock() = Watermark::decode(&bytes);
            };
            let events = async {
                ctx.sleep(Duration::from_millis(quiet_ms)).await;
                vote.into_iter().for_each(|round| gate.note_journaled(round));
                ctx.sleep(Duration::from_millis(5)).await;
            };
            commonware_macros::select! {
                _ = gate.report_watermarks(&ctx, || true, &hear) => {},
                _ = events => {},
            }
            last.into_inner().unwrap().round
        })
    }

    #[test]
    fn the_first_vote_after_a_quiet_time_is_reported_at_once() {
        for quiet_ms in [250, 1_020, 60_060] {
            assert_eq!(reported_round(Mark::default(), quiet_ms, Some((0, 7))), (0, 7));
        }
    }

    #[test]
    fn a_new_witness_hears_of_the_votes_of_earlier_runs() {
        assert_eq!(reported_round(Mark { epoch: 0, view: 9, height: 0 }, 500, None), (0, 9));
    }
}
