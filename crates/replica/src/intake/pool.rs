//! All that waits for a leader, and the senders who wait for an answer.

use super::{
    Fingerprint, MAX_GOSSIP_BYTES,
    fair::Crowd,
    verdict::{Answer, Unknown, has_lost_key, judge},
};
use crate::fresh::leases::Run;
use bytes::Bytes;
use septet_ledger::{Notice, Site, Version, operators::Mandate, update::Verified};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::oneshot;

const MAX_PENDING: usize = 32_768;
const MAX_PENDING_BYTES: usize = 32 << 20;
/// Senders waiting for one update: a client's resends, at most.
const MAX_WAITERS: usize = 8;
/// Only the oldest updates are passed on again. The rest wait for room, not for lack of news.
const MAX_GOSSIP_AGAIN: usize = 1_024;
const GOSSIP_AGAIN_MS: u64 = 500;

#[derive(Default)]
pub struct Pool {
    /// The version whose outcomes may be told.
    pub exposed: Option<Arc<Version>>,
    /// In order of arrival.
    pub pending: BTreeMap<u64, Pending>,
    pub arrival_of: BTreeMap<Fingerprint, u64>,
    /// Counts all that has come in, so that a waiting leader can tell that something has.
    pub arrivals: u64,
    pending_bytes: usize,
    pub crowd: Crowd,
    pub notices: BTreeMap<(Site, (u8, Site)), Notice>,
    pub hellos: BTreeMap<Site, Run>,
    pub mandates: Vec<Mandate>,
}

pub struct Pending {
    pub update: Verified,
    pub fingerprint: Fingerprint,
    pub owner: u32,
    /// With the time at which each gives up.
    pub waiters: Vec<(u64, oneshot::Sender<Answer>)>,
    pub gossip_at_ms: u64,
    /// When this replica first saw it waiting, and first told its peers.
    pub seen_ms: Option<u64>,
    pub told_ms: Option<u64>,
    /// When a client first handed it in here.
    pub asked_at: Option<Duration>,
}

impl Pool {
    pub fn find(&self, fingerprint: &Fingerprint) -> Option<Verified> {
        Some(self.pending[self.arrival_of.get(fingerprint)?].update.clone())
    }

    pub fn add(&mut self, new: Pending) -> Result<(), Answer> {
        let request = new.update.request();
        if let Some(answer) = self.exposed.as_ref().and_then(|exposed| judge(exposed, request)) {
            return Err(answer);
        }
        if self.exposed.as_ref().is_some_and(|exposed| has_lost_key(exposed, &new.update)) {
            return Err(Err(Unknown::NoQuorum));
        }
        if let Some(known) =
            self.arrival_of.get(&new.fingerprint).and_then(|k| self.pending.get_mut(k))
        {
            known.asked_at = known.asked_at.or(new.asked_at);
            known.waiters.extend(new.waiters);
            let excess = known.waiters.len().saturating_sub(MAX_WAITERS);
            known.waiters.drain(..excess);
            return Ok(());
        }
        if self.pending.len() >= MAX_PENDING || self.pending_bytes >= MAX_PENDING_BYTES {
            return Err(Err(Unknown::Busy));
        }
        self.crowd.enter(new.owner);
        self.pending_bytes += request.bytes().len();
        self.arrivals += 1;
        self.arrival_of.insert(new.fingerprint, self.arrivals);
        self.pending.insert(self.arrivals, new);
        Ok(())
    }

    pub fn remove(&mut self, arrival: u64) -> Pending {
        let pending = self.pending.remove(&arrival).expect("the caller has just seen it");
        self.arrival_of.remove(&pending.fingerprint);
        self.pending_bytes -= pending.update.request().bytes().len();
        self.crowd.leave(pending.owner);
        pending
    }

    /// Returns the updates to pass on now.
    pub fn tick(&mut self, now_ms: u64) -> Vec<Bytes> {
        let (mut due, mut due_bytes) = (Vec::new(), 0);
        for (place, pending) in self.pending.values_mut().enumerate() {
            for (_, waiter) in pending.waiters.extract_if(.., |waiter| waiter.0 <= now_ms) {
                let _ = waiter.send(Err(Unknown::NoQuorum));
            }
            pending.seen_ms.get_or_insert(now_ms);
            let awaited = !pending.waiters.is_empty();
            let is_due = pending.told_ms.is_none()
                || (place < MAX_GOSSIP_AGAIN && pending.gossip_at_ms <= now_ms);
            if awaited && is_due && due_bytes < MAX_GOSSIP_BYTES {
                pending.told_ms.get_or_insert(now_ms);
                pending.gossip_at_ms = now_ms + GOSSIP_AGAIN_MS;
                let bytes = pending.update.request().bytes();
                due_bytes += bytes.len();
                due.push(bytes.clone());
            }
        }
        due
    }
}
