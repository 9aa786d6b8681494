//! When the outcome of an update from `nsupdate` may be told. See [`septet_server::Repeats`].
//!
//! Rule 3.6: a replica that cannot rule a repeat out delays the reply, and never changes it.

use super::{
    Held, Mempool,
    pool::{Pool, Wait, Waiter},
};
use bytes::Bytes;
use septet_ledger::{
    Decided,
    update::{Request, UpdateId},
};
use septet_server::{REPEAT_WAIT, Repeatable, Repeats};
use std::{
    collections::{HashMap, HashSet},
    hash::Hash,
    ops::Range,
    time::Duration,
};

/// A guard asks again for 8 s.
const ARRIVALS_KEPT: Duration = Duration::from_secs(8);
const MAX_ARRIVALS: usize = 200_000;
/// A handover that has not come so long after its ticket is not waited for.
const HANDOVER_WITHIN: Duration = Duration::from_secs(10);
/// The time for a reply that is due to get out.
const SENDING_TIME: Duration = Duration::from_millis(100);

/// What a replica knows of the updates that `nsupdate` has signed in the last second.
#[derive(Default)]
pub struct StockUpdates {
    executed: Repeats,
    /// When each was first asked for or executed, so that asking again adds nothing to its wait.
    arrivals: HashMap<UpdateId, Duration>,
    swept_at: Duration,
    /// Each block up to this one was executed here, or is accounted for in `unsure`.
    height: Option<u64>,
    /// Whatever was acknowledged by then, anywhere, is in one of those blocks.
    covered_until: Duration,
    /// An update that comes in this time may follow one of a block that was not executed here.
    unsure: Range<Duration>,
    /// Since when it has known of a successor.
    parting_since: Option<Duration>,
    is_retiring: bool,
}

impl StockUpdates {
    /// Notes the block at `height`, and those of `nsupdate`'s updates that it has decided.
    pub fn executed(&mut self, height: u64, decided: &[Request], now: Duration) {
        self.skip_to(height.saturating_sub(1), now);
        self.height = self.height.max(Some(height));
        for update in decided {
            self.executed.note(repeatable(update), now);
            self.first_arrival(update.id(), now, now);
        }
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

    /// When the outcome of a genuine `update` may be told, if that is not now. It was signed before
    /// it came, so its own second is over at most [`REPEAT_WAIT`] after that.
    pub fn due_at(
        &mut self,
        update: &Request,
        asked_at: Duration,
        now: Duration,
    ) -> Option<Duration> {
        let came_at = self.first_arrival(update.id(), asked_at, now);
        let unsure_until = self.unsure.contains(&came_at).then_some(self.unsure.end);
        let until = self.executed.possible_until(repeatable(update));
        let until = until.max(unsure_until.unwrap_or_default()).min(came_at + REPEAT_WAIT);
        (until > now).then_some(until)
    }

    /// When to tell an outcome that may be told now, if a handover is near.
    ///
    /// Rule: a replica that retires stays only for its `grace`, which is shorter than [`REPEAT_WAIT`]. So
    /// from its successor's ticket on it spends the difference in advance, where it can give it up.
    pub fn due_in_advance(
        &mut self,
        has_successor: bool,
        grace: Duration,
        now: Duration,
    ) -> Option<Duration> {
        self.parting_since = has_successor.then(|| self.parting_since.unwrap_or(now));
        let is_near = now < self.parting_since? + HANDOVER_WITHIN && !self.is_retiring;
        (REPEAT_WAIT + SENDING_TIME).checked_sub(grace).filter(|_| is_near).map(|wait| now + wait)
    }

    fn first_arrival(&mut self, id: UpdateId, asked_at: Duration, now: Duration) -> Duration {
        if now >= self.swept_at + ARRIVALS_KEPT || self.arrivals.len() >= MAX_ARRIVALS {
            // To forget one only makes its next copy wait anew.
            let has_room = self.arrivals.len() < MAX_ARRIVALS;
            self.arrivals.retain(|_, came_at| has_room && now < *came_at + ARRIVALS_KEPT);
            self.swept_at = now;
        }
        *self.arrivals.entry(id).and_modify(|it| *it = asked_at.min(*it)).or_insert(asked_at)
    }
}

fn repeatable(update: &Request) -> Repeatable<'_, impl Hash> {
    let id = u64::from_le_bytes(*update.id().0.first_chunk().expect("it has 32 bytes"));
    // Both forms expire five minutes after their signing.
    let second = (update.signer().as_slice(), update.validity().expiration);
    Repeatable { id, second, message: update.bytes() }
}

impl Mempool {
    /// Until when the outcome of `update` is kept from this `waiter`, and why.
    pub(super) fn wait_of(&self, update: &Request, waiter: &Waiter) -> Option<(Duration, Wait)> {
        let (now, grace) = (self.node.meter.now(), self.node.timing.query_wait);
        let (has_successor, mut stock) = (self.chain.has_successor(), self.stock.lock());
        match stock.due_at(update, waiter.asked_at, now) {
            Some(due_at) => Some((due_at, Wait::Needed)),
            // A guard asks the successor.
            None if waiter.wants_signature => None,
            None => Some((stock.due_in_advance(has_successor, grace, now)?, Wait::InAdvance)),
        }
    }

    /// Its successor gets all further updates, so no outcome waits in advance any more.
    pub fn retire(&self) {
        self.stock.lock().is_retiring = true;
        self.tell(self.pool.update(Pool::end_waits_in_advance));
    }

    /// Notes a finalized block, whichever sites its updates were sent to. Refused ones count too, since
    /// a stored refusal can be just as stale.
    pub(super) fn note_stock_updates(&self, held: &Held, decided: &[Decided]) {
        let known = self.pool.with(|pool| {
            let find =
                |it| pool.index.get(it).map(|it| it.is_stock.then(|| it.update.request().clone()));
            Vec::from_iter(held.fingerprints.iter().map(find))
        });
        let request = |(bytes, known): (&Bytes, Option<_>)| {
            known.unwrap_or_else(|| Request::parse(bytes.clone(), &self.node.cluster.origin).ok())
        };
        let all = held.block.updates.iter().zip(known).filter_map(request);
        let mut stock = Vec::from_iter(all.filter(Request::may_be_made_twice));
        if !stock.is_empty() {
            let decided = HashSet::<UpdateId>::from_iter(decided.iter().map(|it| it.id));
            stock.retain(|it| decided.contains(&it.id()));
        }
        self.stock.lock().executed(held.block.height, &stock, self.node.meter.now());
    }
}
