//! Answers the updates on which a newly exposed version has the last word.
//!
//! Most versions concern only the updates that their blocks decided. About once a second one may
//! concern any, and all are judged. The voting thread needs the pool's lock, so that is done outside it.

use super::{
    Mempool,
    pool::{Pending, Pool},
    response::{Answer, Unknown, has_lost_key, judge_verified},
    window::Signers,
};
use septet_ledger::{
    State,
    update::{UpdateId, Verified},
};
use std::sync::Arc;

/// So many updates are copied out of the pool at a time.
const SLICE: usize = 256;

/// What a version says of all updates that arrived before number `until`.
#[derive(Default)]
pub struct Judged {
    answers: Vec<(u64, Answer)>,
    until: u64,
}

impl Mempool {
    /// Acknowledges, or refuses for good, all updates whose outcome `exposed` holds.
    pub fn settle(&self, exposed: Arc<State>) {
        let (signers, judged) = (Signers::of(&self.node, &self.chain), self.judge_all(&exposed));
        // The version before is freed, and the senders are woken, outside the lock.
        let (settled, _before) = self.pool.with(|pool| {
            if let Some(came_at) = pool.decided.get(&exposed.height()).and_then(|it| it.came_at) {
                pool.load.note_turnaround(signers.now.saturating_sub(came_at));
            }
            pool.note_published(exposed.height(), signers);
            (pool.settle(&exposed, judged), pool.exposed.replace(exposed))
        });
        self.reply(settled.into_iter().flat_map(|(it, answer)| it.answered(answer)).collect());
    }

    /// Judges what is in the pool now, if `new` may concern any of it.
    pub(super) fn judge_all(&self, new: &State) -> Judged {
        let (end, accounts_differ) = self.pool.with(|pool| {
            let accounts_differ = pool.has_other_accounts_than(new);
            let concerns_any = accounts_differ || !pool.knows_all_decided_by(new);
            (if concerns_any { pool.arrivals + 1 } else { 0 }, accounts_differ)
        });
        let mut judged = Judged::default();
        while judged.until < end {
            let slice = self.pool.with(|pool| {
                let slice = pool.pending.range(judged.until..end).take(SLICE);
                Vec::from_iter(slice.map(|(arrival, it)| (*arrival, it.update.clone())))
            });
            judged.until = slice.last().map_or(end, |(arrival, _)| arrival + 1);
            let judge = |(at, update)| Some((at, last_word(new, &update, accounts_differ)?));
            judged.answers.extend(slice.into_iter().filter_map(judge));
        }
        judged
    }
}

impl Pool {
    /// Moves on to `exposed`, and takes out all updates on which it has the last word.
    pub fn settle(&mut self, exposed: &State, judged: Judged) -> Vec<(Pending, Answer)> {
        let (Judged { mut answers, until }, accounts_differ) =
            (judged, self.has_other_accounts_than(exposed));
        let concerned = self.decided_by(exposed).filter(|_| !accounts_differ);
        let unjudged = || self.pending.range(until..).map(|(arrival, _)| *arrival).collect();
        answers.extend(concerned.unwrap_or_else(unjudged).into_iter().filter_map(|arrival| {
            let update = &self.pending.get(&arrival)?.update;
            Some((arrival, last_word(exposed, update, accounts_differ)?))
        }));
        answers.into_iter().filter_map(|(at, answer)| Some((self.remove(at)?, answer))).collect()
    }

    /// The arrivals that the blocks up to `new` have decided. Nothing, if it may concern others.
    pub(super) fn decided_by(&mut self, new: &State) -> Option<Vec<u64>> {
        let is_all = self.knows_all_decided_by(new);
        let later = self.decided.split_off(&(new.height() + 1));
        let decided = std::mem::replace(&mut self.decided, later);
        let copies = |id: &UpdateId| self.by_id.range((*id, 0)..=(*id, u64::MAX));
        let ids = decided.values().flat_map(|block| &block.updates).map(|update| &update.id);
        is_all.then(|| ids.flat_map(copies).map(|(_, arrival)| *arrival).collect())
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
