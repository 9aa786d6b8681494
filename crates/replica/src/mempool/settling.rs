//! Answers the updates on which a newly exposed version has the last word.
//!
//! Most versions concern only the updates that their blocks decided. About once a second one may
//! concern any, and all are judged. The voting thread needs the pool's lock, so they are judged outside it.

use super::{
    Mempool,
    pool::{Pending, Pool},
    response::{Answer, Unknown, has_lost_key, judge_verified},
    window::Signers,
};
use septet_ledger::{State, update::Verified};
use std::sync::Arc;

/// So many updates are copied out of the pool at a time.
const SLICE: usize = 256;
/// Answering so many takes about a millisecond.
const MAX_SETTLED_AT_ONCE: usize = 256;

/// What a version says of all updates that arrived before number `until`.
#[derive(Default)]
pub struct Judged {
    answers: Vec<(u64, Answer)>,
    until: u64,
}

impl Mempool {
    /// As [`Self::settle`]. The caller keeps the leases, which must not lapse over thousands of
    /// acknowledgments. So it leaves those to [`Self::settle_large_versions`].
    pub fn settle_soon(&self, exposed: Arc<State>) {
        match self.unsettled.with(|it| it.is_none()) && self.pending() <= MAX_SETTLED_AT_ONCE {
            true => self.settle(exposed),
            false => drop(self.unsettled.update(|it| it.replace(exposed))),
        }
    }

    /// One that is behind goes straight to the newest.
    pub(super) async fn settle_large_versions(&self) {
        loop {
            let exposed = self.unsettled.wait(|it| it.clone()).await;
            self.settle(exposed.clone());
            self.unsettled.with(|it| it.take_if(|newest| Arc::ptr_eq(newest, &exposed)));
            commonware_runtime::reschedule().await;
        }
    }

    /// Acknowledges, or refuses for good, all updates whose outcome `exposed` holds.
    pub(super) fn settle(&self, exposed: Arc<State>) {
        let (signers, judged) = (Signers::of(&self.node, &self.chain), self.judge_all(&exposed));
        let height = exposed.height();
        self.stock.lock().skip_to(height, signers.now);
        // The version before is freed, and the senders are woken, outside the lock.
        let (settled, _before) = self.pool.with(|pool| {
            if let Some(came_at) = pool.decided.get(&exposed.height()).and_then(|it| it.came_at) {
                pool.load.note_turnaround(signers.now.saturating_sub(came_at));
            }
            pool.note_published(exposed.height(), signers);
            (pool.settle(&exposed, judged), pool.exposed.replace(exposed))
        });
        self.tell(settled.into_iter().flat_map(|(it, answer)| it.answered(answer)).collect());
        self.node.meter.exposed(height);
    }

    /// Judges all that is in the pool now, and that `new` may concern.
    pub(super) fn judge_all(&self, new: &State) -> Judged {
        let (concerned, until, accounts_differ) = self.pool.with(|pool| {
            let accounts_differ = pool.has_other_accounts_than(new);
            let decided = pool.decided_by(new).filter(|_| !accounts_differ);
            let concerned =
                decided.unwrap_or_else(|| pool.pending.since(0).map(|(at, _)| at).collect());
            (concerned, pool.pending.next(), accounts_differ)
        });
        let mut answers = Vec::new();
        for slice in concerned.chunks(SLICE) {
            let slice: Vec<_> = self.pool.with(|pool| {
                let copy = |at: &u64| Some((*at, pool.pending.get(at)?.update.clone()));
                slice.iter().filter_map(copy).collect()
            });
            let judge = |(at, update)| Some((at, last_word(new, &update, accounts_differ)?));
            answers.extend(slice.into_iter().filter_map(judge));
        }
        Judged { answers, until }
    }
}

impl Pool {
    /// Moves on to `exposed`, and takes out all updates on which it has the last word.
    pub fn settle(&mut self, exposed: &State, judged: Judged) -> Vec<(Pending, Answer)> {
        let (Judged { mut answers, until }, accounts_differ) =
            (judged, self.has_other_accounts_than(exposed));
        self.decided = self.decided.split_off(&(exposed.height() + 1));
        answers.extend(self.pending.since(until).filter_map(|(arrival, pending)| {
            Some((arrival, last_word(exposed, &pending.update, accounts_differ)?))
        }));
        let mut settled = Vec::with_capacity(answers.len());
        settled.extend(answers.into_iter().filter_map(|(at, it)| Some((self.remove(at)?, it))));
        settled
    }

    /// The arrivals that the blocks up to `new` have decided. Nothing, if it may concern others.
    pub(super) fn decided_by(&self, new: &State) -> Option<Vec<u64>> {
        let decided = self.decided.range(..=new.height()).flat_map(|(_, block)| &block.updates);
        let arrivals = decided.flat_map(|update| self.by_id.of(update.id));
        self.knows_all_decided_by(new).then(|| arrivals.collect())
    }

    /// Not if a block was not executed here, or a second has passed, with which replay floors rise.
    fn knows_all_decided_by(&self, new: &State) -> bool {
        let second = |version: &State| version.progress.time_ms / 1000;
        self.exposed.as_ref().is_some_and(|old| {
            second(old) == second(new)
                && (old.height() + 1..=new.height()).all(|at| self.decided.contains_key(&at))
        })
    }

    fn has_other_accounts_than(&self, new: &State) -> bool {
        self.exposed.as_ref().is_none_or(|old| old.accounts_digest() != new.accounts_digest())
    }
}

fn last_word(exposed: &State, update: &Verified, accounts_differ: bool) -> Option<Answer> {
    // Left in the pool, it would look like a forgery in this replica's blocks.
    let is_stranded = || accounts_differ && has_lost_key(exposed, update);
    judge_verified(exposed, update).or_else(|| is_stranded().then_some(Err(Unknown::NoQuorum)))
}
