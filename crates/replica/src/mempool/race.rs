//! Keeps the losers of a race for names out of the log, where each would cost as much as a change.
//!
//! When names are dropped, hundreds of registrars try to create each. An *attempt* is an update whose
//! one prerequisite is that its name is free. While a crowd is being refused, an attempt is *held*
//! outside the fair queue as long as an earlier update for its name waits here. Once the served zone
//! shows the name taken, the attempt is *hopeless* and is turned away. Its registrar's other updates
//! are not touched.
//!
//! Rule: the log has not refused such an attempt, and another site may still propose it. So the
//! answer is SERVFAIL, and gives no receipt.
//!
//! Rule: an update that a peer has passed on is never held or turned away here, since that peer
//! blames a leader who leaves it out.

use super::{
    Fingerprint,
    admission::MAX_TRIED_COST_US,
    pool::{Pending, Pool},
    window::Signers,
};
use bytes::Bytes;
use septet_zone::Draft;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A race is on for two such periods when so many updates, of so many registrars, lose in one. Fewer
/// are within what their shares allow, and all get their receipts.
const PERIOD: Duration = Duration::from_millis(500);
const MIN_LOSSES: u32 = 250;
const MIN_LOSERS: usize = 32;
/// However slow the cluster is, an attempt is held no more than this beyond the usual time.
const MAX_OVERDUE: Duration = Duration::from_secs(1);
/// Held attempts count against no share. Any more go into the fair queue.
const MAX_HELD: usize = 8_192;

#[derive(Default)]
pub struct Race {
    period_began: Duration,
    losses: u32,
    losers: BTreeSet<u32>,
    on_until: Duration,
    /// By name: the updates that came during a race and are still in the pool.
    lines: BTreeMap<Bytes, Line>,
    /// The same updates, by their number of arrival.
    names: BTreeMap<u64, Bytes>,
    /// The held attempts, each with the time by which an update ahead of it is usually published.
    held: BTreeMap<u64, Duration>,
    /// The lines that an update has left since the last review.
    moved: BTreeSet<Bytes>,
    /// The highest number of arrival among the updates that have been published.
    pub last_settled: u64,
}

/// Numbers of arrival.
#[derive(Default)]
struct Line {
    attempts: BTreeSet<u64>,
    /// Any of these may free the name.
    others: BTreeSet<u64>,
    /// The registrar of the last of those. Its attempts are not held, so they stay in its own order.
    last_changer: Option<u32>,
}

impl Race {
    pub fn is_on(&self, now: Duration) -> bool {
        now < self.on_until
    }

    /// A genuine update of `owner` has been refused, or found hopeless.
    pub fn note_loss(&mut self, owner: u32, now: Duration) {
        if now >= self.period_began + PERIOD {
            (self.period_began, self.losses, self.losers) = (now, 0, BTreeSet::new());
        }
        self.losses += 1;
        self.losers.insert(owner);
        if self.losses >= MIN_LOSSES && self.losers.len() >= MIN_LOSERS {
            self.on_until = now + 2 * PERIOD;
        }
    }

    /// The update has left the pool.
    pub fn forget(&mut self, arrival: u64) {
        let Some(name) = self.names.remove(&arrival) else { return };
        self.held.remove(&arrival);
        let line = self.lines.get_mut(&name).expect("each of these names has a line");
        line.attempts.remove(&arrival);
        line.others.remove(&arrival);
        if line.attempts.is_empty() && line.others.is_empty() {
            self.lines.remove(&name);
            self.moved.remove(&name);
        } else {
            self.moved.insert(name);
        }
    }
}

impl Pool {
    /// Takes note of an update that has just been added, and holds it if it must wait. Gives it
    /// back if it is hopeless in the served `zone`.
    pub(super) fn enter_race(
        &mut self,
        fingerprint: &Fingerprint,
        zone: &Draft,
        signers: Signers,
    ) -> Option<Pending> {
        let arrival = *self.arrival_of.get(fingerprint)?;
        let Pending { update, owner, waiters, .. } = &self.pending[&arrival];
        let (name, is_attempt) = update.request().subject()?;
        let is_attempt = is_attempt && update.request().cost_us() <= MAX_TRIED_COST_US;
        let line = self.race.lines.entry(name.clone()).or_default();
        if is_attempt { &mut line.attempts } else { &mut line.others }.insert(arrival);
        self.race.names.insert(arrival, name);
        if !is_attempt {
            line.last_changer = Some(*owner);
        }
        if line.last_changer == Some(*owner)
            || waiters.is_empty()
            || self.race.held.len() >= MAX_HELD
        {
            return None;
        }
        self.queue.remove(*owner, arrival);
        self.race.held.insert(arrival, signers.now + signers.usual_time);
        self.review_attempt(arrival, zone, signers.now)
    }

    /// Takes out the held attempts that the newly served `zone` makes hopeless, and lets go those
    /// that are now first in their line.
    pub(super) fn review_race(&mut self, zone: &Draft, now: Duration) -> Vec<Pending> {
        let Race { moved, lines, held, .. } = &self.race;
        let attempts = moved.iter().flat_map(|name| &lines[name].attempts).copied();
        let attempts = Vec::from_iter(attempts.filter(|arrival| held.contains_key(arrival)));
        let hopeless = attempts.into_iter().filter_map(|it| self.review_attempt(it, zone, now));
        let hopeless = hopeless.collect();
        self.race.moved.clear();
        hopeless
    }

    fn review_attempt(&mut self, arrival: u64, zone: &Draft, now: Duration) -> Option<Pending> {
        let (line, pending) =
            (&self.race.lines[&self.race.names[&arrival]], &self.pending[&arrival]);
        if pending.is_decided || line.others.first().is_some_and(|other| *other < arrival) {
            return None;
        }
        if pending.update.request().fails_prerequisites(zone) {
            self.race.note_loss(pending.owner, now);
            return Some(self.remove(arrival));
        }
        if line.attempts.first() == Some(&arrival) {
            self.let_go(arrival, now);
        }
        None
    }

    /// What is ahead of an attempt may be in a hostile registrar's backlog. So an overdue attempt goes
    /// once a later update has been published. Until then the whole cluster is slow, and letting all
    /// losers into the log would keep it so.
    pub(super) fn let_overdue_go(&mut self, now: Duration) {
        while let Some((&arrival, &due)) = self.race.held.first_key_value()
            && ((due <= now && arrival < self.race.last_settled) || due + MAX_OVERDUE <= now)
        {
            self.let_go(arrival, now);
        }
    }

    /// Puts an attempt into the fair queue, if it is held.
    pub(super) fn let_go(&mut self, arrival: u64, now: Duration) {
        let pending = &self.pending[&arrival];
        if self.race.held.remove(&arrival).is_some() && !pending.is_decided {
            self.queue.push(pending.owner, arrival, pending.update.request().cost_us(), now);
            self.arrivals += 1;
        }
    }
}
