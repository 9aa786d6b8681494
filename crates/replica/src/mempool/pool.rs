//! All that waits for a leader, and the senders who wait for an answer.

use super::{
    Fingerprint, MAX_GOSSIP_BYTES,
    fairness::{Crowd, Row},
    response::{Answer, Unknown, has_lost_key, judge},
};
use crate::publish::leases::Run;
use bytes::Bytes;
use septet_ledger::{
    Notice, Site, Version,
    operators::Mandate,
    update::{Refusal, UpdateId, Verified},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::oneshot;

const MAX_PENDING: usize = 32_768;
const MAX_PENDING_BYTES: usize = 32 << 20;
/// The second half of those bytes is only for registrars that hold less than this.
const MODEST_BYTES: usize = 64 << 10;
/// Senders waiting for one update: a client's resends, at most.
const MAX_WAITERS: usize = 8;
/// Only the oldest updates are passed on again. The rest wait for room, not for lack of news.
const MAX_GOSSIP_AGAIN: usize = 1_024;
const GOSSIP_AGAIN_MS: u64 = 500;
const MAX_IN_BACK_MS: u64 = 500;
/// A replica without a quorum exposes nothing, and forgets what its oldest blocks decided.
const MAX_UNEXPOSED_BLOCKS: usize = 128;

#[derive(Default)]
pub struct Pool {
    /// The version whose outcomes may be told.
    pub exposed: Option<Arc<Version>>,
    /// In order of arrival.
    pub pending: BTreeMap<u64, Pending>,
    pub arrival_of: BTreeMap<Fingerprint, u64>,
    /// One update may be here under several signatures.
    by_id: BTreeSet<(UpdateId, u64)>,
    /// By height: the updates that got their outcome in each block that is not yet exposed.
    decided: BTreeMap<u64, Vec<UpdateId>>,
    /// Counts all that has come in, so that a waiting leader can tell that something has.
    pub arrivals: u64,
    pending_bytes: usize,
    /// The same by registrar, of which the operators admit a bounded number.
    bytes_by_owner: BTreeMap<u32, usize>,
    pub crowd: Crowd,
    /// By site, topic, and whether the sender is the site's pending machine.
    pub notices: BTreeMap<(Site, (u8, Site), bool), Notice>,
    pub hellos: BTreeMap<Site, Run>,
    pub mandates: Vec<Mandate>,
}

pub struct Pending {
    pub update: Verified,
    pub fingerprint: Fingerprint,
    pub owner: u32,
    /// The row by which it came in.
    pub row: Row,
    /// With the time at which each gives up.
    pub waiters: Vec<(u64, oneshot::Sender<Answer>)>,
    pub gossip_at_ms: u64,
    /// When this replica first saw it waiting, and first told its peers.
    pub seen_ms: Option<u64>,
    pub told_ms: Option<u64>,
    /// When a client first handed it in here.
    pub asked_at: Option<Duration>,
}

impl Pending {
    pub fn row_at(&self, now_ms: u64) -> Row {
        let is_overdue = self.seen_ms.is_some_and(|ms| ms + MAX_IN_BACK_MS < now_ms);
        if is_overdue && self.row == Row::Back { Row::Overdue } else { self.row }
    }
}

impl Pool {
    pub fn find(&self, fingerprint: &Fingerprint) -> Option<Verified> {
        Some(self.pending[self.arrival_of.get(fingerprint)?].update.clone())
    }

    pub fn add(&mut self, mut new: Pending) -> Result<(), Answer> {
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
        let own_bytes = self.bytes_by_owner.entry(new.owner).or_default();
        let limit =
            if *own_bytes < MODEST_BYTES { MAX_PENDING_BYTES } else { MAX_PENDING_BYTES / 2 };
        if self.pending.len() >= MAX_PENDING || self.pending_bytes >= limit {
            return Err(Err(Unknown::Busy));
        }
        *own_bytes += request.bytes().len();
        new.row = self.crowd.enter(new.owner);
        self.pending_bytes += request.bytes().len();
        self.arrivals += 1;
        self.arrival_of.insert(new.fingerprint, self.arrivals);
        self.by_id.insert((request.id(), self.arrivals));
        self.pending.insert(self.arrivals, new);
        Ok(())
    }

    /// Notes what the block at `height` has decided.
    pub fn executed(&mut self, height: u64, decided: Vec<UpdateId>) {
        self.decided.insert(height, decided);
        if self.decided.len() > MAX_UNEXPOSED_BLOCKS {
            self.decided.pop_first();
        }
    }

    /// Moves on to `exposed`, and takes out all updates on which it has the last word.
    pub fn settle(&mut self, exposed: &Arc<Version>) -> Vec<(Pending, Answer)> {
        let accounts = self.exposed.as_ref().map(|before| before.state().accounts_digest());
        let accounts_differ = accounts != Some(exposed.state().accounts_digest());
        let answer = |pending: &Pending| match judge(exposed, pending.update.request()) {
            // It may have taken effect in a version that this replica skipped.
            Some(Ok(Err(Refusal::Expired)))
                if exposed.state().outcome(pending.update.request()).is_none() =>
            {
                Some(Err(Unknown::NoQuorum))
            }
            // Left here, it would look like a forgery in this replica's blocks.
            None if accounts_differ && has_lost_key(exposed, &pending.update) => {
                Some(Err(Unknown::NoQuorum))
            }
            answer => answer,
        };
        let concerned = self.decided_by(exposed).filter(|_| !accounts_differ);
        let concerned = concerned.unwrap_or_else(|| self.pending.keys().copied().collect());
        let settle = |arrival| {
            let answer = answer(self.pending.get(&arrival)?)?;
            let pending = self.remove(arrival);
            match answer {
                Ok(Ok(())) => self.crowd.saved(pending.owner),
                Ok(Err(_)) => self.crowd.refused(pending.owner),
                Err(_) => {}
            }
            Some((pending, answer))
        };
        concerned.into_iter().filter_map(settle).collect()
    }

    /// The arrivals that the blocks up to `new` have decided, so that a version costs no more
    /// for a backlog. Nothing, if it may concern others: because a block was not executed here,
    /// or because a second has passed, with which replay floors rise.
    fn decided_by(&mut self, new: &Version) -> Option<Vec<u64>> {
        let later = self.decided.split_off(&(new.height() + 1));
        let (decided, old) = (std::mem::replace(&mut self.decided, later), self.exposed.as_ref()?);
        let second = |version: &Version| version.state().progress.time_ms / 1000;
        let is_whole = (old.height() + 1..=new.height()).all(|at| decided.contains_key(&at));
        let copies = |id: &UpdateId| self.by_id.range((*id, 0)..=(*id, u64::MAX));
        let arrivals = decided.values().flatten().flat_map(copies).map(|(_, arrival)| *arrival);
        (is_whole && second(old) == second(new)).then(|| arrivals.collect())
    }

    fn remove(&mut self, arrival: u64) -> Pending {
        let pending = self.pending.remove(&arrival).expect("the caller has just seen it");
        self.arrival_of.remove(&pending.fingerprint);
        self.by_id.remove(&(pending.update.request().id(), arrival));
        let bytes = pending.update.request().bytes().len();
        self.pending_bytes -= bytes;
        self.bytes_by_owner.entry(pending.owner).and_modify(|own_bytes| *own_bytes -= bytes);
        self.crowd.leave(pending.owner, pending.row);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mempool::fingerprint;
    use septet_ledger::{
        testing::{Log, registrar_key},
        update::{Request, sign},
    };
    use septet_zone::Validity;

    /// Puts an update that changes nothing into the pool.
    fn wait(pool: &mut Pool, log: &Log, id: u8, lifetime_s: u32) -> Bytes {
        let pending = padded(log, id.into(), lifetime_s, 0);
        let bytes = pending.update.request().bytes().clone();
        assert!(pool.add(pending).is_ok());
        bytes
    }

    /// An update of registrar 1 that changes nothing, and has so many bytes in an ignored record.
    fn padded(log: &Log, id: u16, lifetime_s: u32, padding_bytes: u16) -> Pending {
        let header = [id, 0x2800, 1, 0, 0, 1].map(u16::to_be_bytes);
        let zone_and_record = b"\x05quill\0\0\x06\0\x01\0\0\x0a\0\x01\0\0\0\0";
        let (length, padding) = (padding_bytes.to_be_bytes(), vec![0; padding_bytes.into()]);
        let message = [header.as_flattened(), zone_and_record, &length, &padding];
        let (now_s, key) = ((log.time_ms / 1000) as u32, registrar_key());
        let validity = Validity { inception: now_s, expiration: now_s + lifetime_s };
        let bytes = Bytes::from(sign(message.concat(), &"r1.".parse().unwrap(), &key, validity));
        let request = Request::parse(bytes.clone(), &log.cluster.origin).unwrap();
        Pending {
            update: request.verify(key.verifying_key().as_bytes()).unwrap(),
            fingerprint: fingerprint(&bytes),
            owner: 1,
            row: Row::Front,
            waiters: Vec::new(),
            gossip_at_ms: 0,
            seen_ms: None,
            told_ms: None,
            asked_at: None,
        }
    }

    #[test]
    fn one_registrars_padded_updates_leave_room_for_anothers() {
        let (log, mut pool) = (Log::serving(1, 1), Pool::default());
        let taken = (0..).take_while(|id| pool.add(padded(&log, *id, 60, 16_000)).is_ok()).count();
        assert!(taken > 1_000, "only {taken} were taken");
        for id in 0..100 {
            assert!(pool.add(Pending { owner: 2, ..padded(&log, id, 60, 0) }).is_ok());
        }
        (1..=taken as u64).for_each(|arrival| drop(pool.remove(arrival)));
        assert_eq!(pool.bytes_by_owner[&1], 0);
    }

    /// Exposes the log's last version. Gives the number of updates that left the pool.
    fn expose(pool: &mut Pool, log: &Log) -> usize {
        let (version, _) = log.versions.last().unwrap();
        let version = Arc::new(version.clone());
        let settled = pool.settle(&version).len();
        pool.exposed = Some(version);
        settled
    }

    #[test]
    fn a_version_settles_what_it_decided_what_was_skipped_and_what_has_expired() {
        let (mut log, mut pool) = (Log::serving(1, 1), Pool::default());
        log.idle(5_000 - log.time_ms % 1_000);
        expose(&mut pool, &log);
        let [first, second, _] = [1, 2, 3].map(|id| wait(&mut pool, &log, id, 10));

        let executed = log.append(|block| block.updates.push(first)).unwrap();
        pool.executed(executed.height(), executed.decided.clone());
        assert_eq!(pool.decided_by(&log.versions.last().unwrap().0), Some(vec![1]));
        pool.executed(executed.height(), executed.decided);
        assert_eq!(expose(&mut pool, &log), 1);

        // As if its version had been fetched.
        log.append(|block| block.updates.push(second));
        assert_eq!(expose(&mut pool, &log), 1);

        let executed = log.idle(11_000).unwrap();
        pool.executed(executed.height(), executed.decided);
        assert_eq!(expose(&mut pool, &log), 1);
        assert!(pool.pending.is_empty() && pool.by_id.is_empty() && pool.decided.is_empty());
    }
}
