//! How long the reply to an update from `nsupdate` must wait. See [`septet_server::Repeats`].
//!
//! Rule 3.6: a replica that cannot rule a repeat out delays the reply. The wait itself is spent at the
//! sender's socket, here or at its guard, where it holds up nothing else. Where no wait can help, the
//! outcome is [overtaken](septet_server::Overtaken).

use super::{
    Held, Mempool,
    pool::Waiter,
    response::{Answer, is_for_stranger},
};
use septet_ledger::{Decided, update::Request};
use septet_server::{Moment, Overtaken, REPEAT_WAIT, Repeatable, Repeats};
use std::{collections::HashMap, ops::Range, time::Duration};

/// What a replica knows of the updates that `nsupdate` has signed in the last second.
#[derive(Default)]
pub struct StockUpdates {
    executed: Repeats,
    overtaken: Overtaken,
    /// Each block up to this one was executed here, or is accounted for in `unsure`.
    height: Option<u64>,
    /// Whatever was acknowledged by then, anywhere, is in one of those blocks.
    covered_until: Duration,
    /// An update that comes in this time may follow one of a block that was not executed here.
    unsure: Range<Duration>,
}

impl StockUpdates {
    /// Notes the block at `height`, and those of `nsupdate`'s updates that it has decided, in their order.
    pub fn executed(&mut self, height: u64, decided: &[Request], now: Duration) {
        self.skip_to(height.saturating_sub(1), now);
        self.height = self.height.max(Some(height));
        decided.iter().for_each(|update| self.executed.note(repeatable(update), now));
    }

    /// Notes that outcomes up to `height` may be told. After a start or a fetch, that is beyond the
    /// last executed block.
    pub fn skip_to(&mut self, height: u64, now: Duration) {
        if self.height < Some(height) {
            self.height = Some(height);
            let is_unsure = self.unsure.contains(&now);
            let start = if is_unsure { self.unsure.start } else { self.covered_until.min(now) };
            self.unsure = start..now + REPEAT_WAIT;
        }
    }

    /// Whatever is acknowledged by `until` is in a version that this replica has `fenced`, or fences first.
    /// So the versions that it fetches once it has handed over delay no update that was open by then.
    pub fn note_lease(&mut self, until: Duration, fenced: u64, now: Duration) {
        let is_known = Some(fenced) <= self.height;
        self.covered_until = if is_known { until } else { self.covered_until.min(now) };
    }

    /// When the sender of a saved `update` may be told so. That may be past. It was signed before it was
    /// asked for, so its own second is over at most [`REPEAT_WAIT`] after that.
    pub fn due_at(&self, update: &Request, asked_at: Duration) -> Duration {
        let unsure_until = self.unsure.contains(&asked_at).then_some(self.unsure.end);
        let until = self.executed.possible_until(repeatable(update));
        until.max(unsure_until.unwrap_or_default()).min(asked_at + REPEAT_WAIT)
    }
}

fn repeatable(update: &Request) -> Repeatable<'_> {
    // Both forms expire five minutes after their signing.
    let (key, second) = (update.signer().as_slice(), update.validity().expiration);
    Repeatable { id: update.id().0, key, second, message: update.bytes() }
}

impl Mempool {
    /// How much longer `answer` is to be kept from this `waiter`.
    ///
    /// Rule: an update that has changed nothing has overtaken no outcome, and does not wait.
    pub(super) fn wait_of(&self, waiter: &Waiter, answer: Answer) -> Duration {
        let update = waiter.stock.as_ref().filter(|it| answer == Ok(Ok(())) && it.has_changes());
        update.map_or(Duration::ZERO, |update| {
            let due_at = self.stock.lock().due_at(update, waiter.asked_at);
            due_at.saturating_sub(self.node.meter.now())
        })
    }

    /// Whether `answer` is an outcome that was overtaken before this `waiter` asked for it.
    pub(super) fn is_overtaken(&self, waiter: &Waiter, answer: Answer) -> bool {
        let update = waiter.stock.as_ref().filter(|_| answer.is_ok() && !is_for_stranger(answer));
        update.is_some_and(|it| self.stock.lock().overtaken.has(it.id().0, waiter.asked_at))
    }

    /// Notes a finalized block, whichever sites its updates were sent to. Refused ones count too, since
    /// a stored refusal can be just as stale.
    pub(super) fn note_stock_updates(&self, held: &Held, decided: &[Decided]) {
        let (now, date) = (self.node.meter.now(), Duration::from_millis(held.block.time_ms));
        let moment = Moment { now, date };
        let is_watching = self.stock.lock().overtaken.is_watching(moment);
        let is_of_interest = !decided.is_empty() && (is_watching || self.summary(held).has_stock);
        let in_order = if is_of_interest { self.in_order(held, decided) } else { Vec::new() };
        let (stock, mut repeatable) = (&mut *self.stock.lock(), Vec::new());
        for (update, is_saved) in in_order {
            if is_saved {
                stock.overtaken.note_saved(update.bytes(), moment);
            }
            if update.may_be_made_twice() {
                stock.overtaken.watch(update.id().0, update.bytes(), moment);
                repeatable.push(update);
            }
        }
        if !held.block.mandates.is_empty() {
            stock.overtaken.note_order(moment);
        }
        stock.executed(held.block.height, &repeatable, now);
    }

    /// The updates that a block has `decided`, and whether each was saved.
    fn in_order(&self, held: &Held, decided: &[Decided]) -> Vec<(Request, bool)> {
        let all = self.requests(held).into_iter().map(|it| (it.id(), it));
        let mut all = HashMap::<_, _, foldhash::fast::RandomState>::from_iter(all);
        Vec::from_iter(decided.iter().filter_map(|it| Some((all.remove(&it.id)?, it.is_saved))))
    }
}
