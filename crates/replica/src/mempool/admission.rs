//! Decides which updates enter the pool, a batch at a time.
//!
//! Eight signatures cost little more to check than one. So an update from a registrar's connection
//! waits unchecked until a block needs it, until the mempool's next tick, or until a batch is full.
//! It is no later in a block for that, and no thread is woken for it.

use super::{
    Fingerprint, Held, Mempool,
    fairness::Source,
    fingerprint,
    pool::{Pending, Pool, Unchecked, Waiter},
    response::{
        Answer, Unknown, is_for_stranger, judge, judge_before_key, judge_dates, judge_outcome,
        judge_under_earlier_key, judge_unsigned,
    },
};
use bytes::Bytes;
use septet_ledger::{
    Account, State, is_early,
    update::{Refusal, Request, Verified, acknowledgment},
};
use septet_protocol::timing::OUTCOME_WAIT_MS;
use septet_server::{Dated, Prospect, ReplyTo, Stakes};
use septet_zone::Owner;
use std::sync::Arc;

/// Whoever hands in the last update of so many checks them all, which takes about a millisecond.
const MAX_UNCHECKED: usize = 64;
/// The same if they have so many bytes.
const MAX_UNCHECKED_BYTES: usize = 24 << 10;
/// So many of a peer's updates are checked at first, and then as many again as were genuine. So a
/// forgery wastes no more checks than that.
const GOSSIP_BATCH: usize = 8;

/// Clients' updates, in their order.
#[derive(Default)]
pub struct Batch {
    updates: Vec<Unchecked>,
    bytes: usize,
}

/// An update that may enter the pool, if its registrar has signed it.
struct Screened {
    request: Request,
    account: Account,
    /// If it is in the pool already.
    known: Option<Verified>,
}

/// What earlier checks have shown of an update's bytes.
enum Known {
    Nothing,
    InPool(Verified),
    /// It has been in the pool.
    SignedBy([u8; 32]),
}

impl Mempool {
    /// Takes an update from a client. It waits unchecked, unless [`Self::check_waiting`] follows.
    pub fn submit(&self, bytes: Bytes, sender: ReplyTo, now_ms: u64) {
        let enclosed = acknowledgment::asked_for(&bytes);
        let waiter = Waiter {
            asked_at: self.node.meter.now(),
            give_up_ms: now_ms + OUTCOME_WAIT_MS,
            wants_signature: enclosed.is_some(),
            waits_itself: enclosed.as_ref().is_some_and(|it| it.len() < bytes.len())
                && acknowledgment::waits_itself(&bytes),
            stock: None,
            is_first: false,
            owner: None,
            sender,
        };
        if waiter.wants_signature {
            self.want_lease(waiter.asked_at);
        }
        let update = Unchecked { bytes: enclosed.unwrap_or(bytes), waiter: Some(waiter) };
        let mut batch = self.unchecked.lock();
        batch.bytes += update.bytes.len();
        batch.updates.push(update);
        let (count, bytes) = (batch.updates.len(), batch.bytes);
        drop(batch);
        if count == 1 {
            self.pool.update(|pool| {
                pool.arrivals += 1;
                pool.batches.0 += 1;
            });
        }
        // While one thread checks a batch, the others go on reading, up to a second one.
        match (count / MAX_UNCHECKED).max(bytes / MAX_UNCHECKED_BYTES) {
            0 => {}
            1 => self.try_check_waiting(),
            _ => self.check_waiting(),
        }
    }

    /// Whether a client has handed in this update, which still waits for its outcome.
    pub fn is_awaited(&self, bytes: &Bytes) -> bool {
        let (enclosed, _no_check_under_way) =
            (acknowledgment::asked_for(bytes), self.checking.lock());
        let bytes = enclosed.as_ref().unwrap_or(bytes);
        let is_unchecked = self.unchecked.lock().updates.iter().any(|it| it.bytes == bytes);
        is_unchecked || !self.asked_at(&[fingerprint(bytes)]).is_empty()
    }

    /// The signature is not checked: a forgery takes no effect in any order.
    pub fn prospect(&self, bytes: &Bytes) -> Prospect {
        if acknowledgment::asked_for(bytes).is_some() {
            return Prospect::SentToAll;
        }
        let request = Request::parse(bytes.clone(), &self.node.cluster.origin).ok();
        let Some((request, exposed)) = request.zip(self.exposed()) else {
            return Prospect::HARMLESS;
        };
        if exposed.outcome(&request).is_some() {
            return Prospect::Decided;
        }
        let Some(account) = exposed.account_of(&request) else { return Prospect::HARMLESS };
        if account.postdates(&request) || exposed.is_below_floor_of(account.owner, &request) {
            return Prospect::Decided;
        }
        let dated = if exposed.progress.has_surely_expired(&request) {
            Dated::ExpiredAt(request.validity().expiration)
        } else if is_early(request.validity(), exposed.progress.time_ms) {
            Dated::Early
        } else if exposed.progress.doubts_validity_of(&request) {
            Dated::InDoubt
        } else {
            Dated::ValidFrom(request.validity().inception)
        };
        Prospect::Open(Stakes {
            signer: Some(request.signer().clone()),
            most_bytes: request.most_growth_bytes(),
            left: septet_server::Amount {
                bytes: exposed.room_bytes(account.owner),
                deletions: exposed.deletions_left(account.owner),
            },
            dated,
            zone_serial: Some(exposed.revision(&self.node.cluster.origin).serial),
        })
    }

    /// Admits or answers all updates that wait unchecked.
    pub fn check_waiting(&self) {
        let _in_order = self.checking.lock();
        self.check_batch();
    }

    /// The same, for a task that must not wait for another thread's checks.
    pub(super) fn try_check_waiting(&self) {
        if let Some(_in_order) = self.checking.try_lock() {
            self.check_batch();
        }
    }

    fn check_batch(&self) {
        let Batch { updates, .. } = std::mem::take(&mut *self.unchecked.lock());
        if !updates.is_empty() {
            self.admit(updates);
            self.pool.with(|pool| pool.batches.1 += 1);
        }
    }

    /// Takes the updates that a peer has passed on. No honest peer passes on a forgery.
    pub(super) fn admit_gossip(&self, updates: &[Bytes]) {
        self.admit_from_peer(updates, Source::Peer);
    }

    pub(super) fn admit_from_peer(&self, updates: &[Bytes], source: Source) {
        let mut new =
            Vec::from_iter(acknowledgment::digests(updates.iter()).into_iter().zip(updates));
        self.pool.with(|pool| new.retain(|(fingerprint, _)| !pool.index.contains_key(fingerprint)));
        let (mut rest, mut genuine) = (&new[..], 0);
        while !rest.is_empty() {
            let batch;
            (batch, rest) =
                rest.split_at(genuine.clamp(GOSSIP_BATCH, MAX_UNCHECKED).min(rest.len()));
            let unchecked = |(name, bytes): &(_, &Bytes)| {
                (*name, Unchecked { bytes: Bytes::clone(bytes), waiter: None })
            };
            let (fingerprints, updates) = batch.iter().map(unchecked).unzip();
            let answers = self.admit_named(updates, fingerprints, source);
            genuine += answers.iter().filter(|it| it.is_none()).count();
            if answers.into_iter().flatten().any(is_for_stranger) {
                return;
            }
        }
    }

    /// Gives each update's answer, unless it has entered the pool to wait for one. The senders of
    /// the others are told theirs.
    pub(super) fn admit(&self, updates: Vec<Unchecked>) -> Vec<Option<Answer>> {
        let fingerprints = acknowledgment::digests(updates.iter().map(|update| &update.bytes));
        self.admit_named(updates, fingerprints, Source::Peer)
    }

    /// The `source` is that of those for which no client waits.
    fn admit_named(
        &self,
        mut updates: Vec<Unchecked>,
        fingerprints: Vec<Fingerprint>,
        source: Source,
    ) -> Vec<Option<Answer>> {
        let (exposed, known) = self.pool.with(|pool| {
            let recall = |it| match pool.find(it) {
                Some(update) => Known::InPool(update),
                None => pool.answered.signer_of(it).map_or(Known::Nothing, Known::SignedBy),
            };
            (pool.exposed.clone(), fingerprints.iter().map(recall).collect())
        });
        let checked = self.check_all(&mut updates, known, exposed.as_deref(), source);
        let (now, mut turned_away) = (self.node.meter.now(), Vec::new());
        let answers = self.pool.update(|pool| {
            let is_current =
                pool.exposed.as_ref().map(Arc::as_ptr) == exposed.as_ref().map(Arc::as_ptr);
            let add = if is_current { Pool::add_judged } else { Pool::add };
            let all = updates.into_iter().zip(fingerprints).zip(checked);
            let enter = |((Unchecked { mut waiter, .. }, fingerprint), checked): (_, Checked)| {
                let enter = |(update, owner)| {
                    // All of a batch were screened before any had entered. Only now are they known
                    // to be genuine, so only now may they count against each other.
                    let source = if waiter.is_some() { Source::Client } else { source };
                    if !pool.queue.admits(owner, source) && !pool.index.contains_key(&fingerprint) {
                        return Err(Err(Unknown::OverShare));
                    }
                    waiter.iter_mut().for_each(|it| it.owner = Some(Owner(owner)));
                    let new = Pending::new(update, fingerprint, owner);
                    let came_overdue = source == Source::Overdue;
                    add(pool, Pending { came_overdue, ..new }, &mut waiter, now)
                };
                let answer = checked.and_then(enter).err()?;
                turned_away.extend(waiter.map(|waiter| (waiter, fingerprint, answer)));
                Some(answer)
            };
            all.map(enter).collect()
        });
        self.tell(turned_away);
        answers
    }

    /// Checks the signatures, and all that `exposed` has to say.
    fn check_all(
        &self,
        updates: &mut [Unchecked],
        known: Vec<Known>,
        exposed: Option<&State>,
        source: Source,
    ) -> Vec<Checked> {
        let Some(exposed) = exposed.filter(|_| self.disk_fault.get().is_none()) else {
            return vec![Err(Err(Unknown::NotReady)); updates.len()];
        };
        let is_out_of_memory = self.is_out_of_memory();
        let new = updates.iter().zip(&known).filter(|(_, it)| !matches!(it, Known::InPool(_)));
        let origin = &self.node.cluster.origin;
        let mut parsed =
            Request::parse_each(new.map(|(it, _)| it.bytes.clone()), origin).into_iter();
        let screen = |(update, known): (&mut Unchecked, Known)| {
            let (known, signer) = match known {
                Known::Nothing => (None, None),
                Known::InPool(update) => (Some(update), None),
                Known::SignedBy(key) => (None, Some(key)),
            };
            let request =
                known.as_ref().map(|it| Ok(it.request().clone())).or_else(|| parsed.next());
            let request =
                request.expect("each new one has one").map_err(|refusal| Ok(Err(refusal)))?;
            let obstacle =
                (is_out_of_memory && !request.only_deletes()).then_some(Unknown::OutOfMemory);
            let screened =
                self.screen((request, known), &mut update.waiter, exposed, obstacle, source)?;
            let outcome =
                signer.and_then(|key| Some((exposed.outcome_and_key(&screened.request)?, key)));
            match outcome {
                Some(((outcome, key), signer)) if key == signer => Err(Ok(outcome)),
                _ => Ok(screened),
            }
        };
        let screened: Vec<_> = updates.iter_mut().zip(known).map(screen).collect();
        let new = screened.iter().flatten().filter(|it| it.known.is_none());
        let new = new.map(|it| (it.request.clone(), it.account.registrar.public_key));
        let mut verdicts = Request::verify_each(&new.collect::<Vec<_>>()).into_iter();
        let mut conclude = |Screened { request, account, known }| {
            // The log's date can go back, so the key before may have signed it whatever its inception.
            let miskeyed = |refusal| {
                let unsigned = || judge_unsigned(exposed, &request, refusal);
                judge_under_earlier_key(exposed, &account, &request).unwrap_or_else(unsigned)
            };
            let verdict = known.map(Ok).or_else(|| verdicts.next()).expect("each new one has one");
            let update = verdict.map_err(miskeyed)?;
            let has_lost_key = account.registrar.public_key != *update.public_key();
            let answer = judge_outcome(exposed, &update)
                .or_else(|| judge_dates(exposed, Some(&account), &request))
                .or(has_lost_key.then_some(Err(Unknown::NoQuorum)));
            answer.map_or(Ok((update, account.owner.0)), Err)
        };
        screened.into_iter().map(|screened| conclude(screened?)).collect()
    }

    /// All checks but the signature's. Turning an update away must cost less than taking it.
    ///
    /// Rule: what an update asks for is no reason to turn it away, however sure it is to be refused.
    /// Only the log can refuse it for good, and a sender who is told SERVFAIL comes back.
    fn screen(
        &self,
        (request, known): (Request, Option<Verified>),
        waiter: &mut Option<Waiter>,
        exposed: &State,
        obstacle: Option<Unknown>,
        source: Source,
    ) -> Result<Screened, Answer> {
        if let Some(waiter) = waiter {
            waiter.stock = request.may_be_made_twice().then(|| request.clone());
        }
        // The peer may be behind, and is told nothing in any case.
        if waiter.is_none() && judge(exposed, &request).is_some() {
            return Err(Err(Unknown::Busy));
        }
        let account = exposed.account_of(&request);
        let account =
            account.ok_or_else(|| judge_unsigned(exposed, &request, Refusal::UnknownKey))?;
        if account.postdates(&request) {
            // It may have been saved under the key before.
            let earlier = judge_under_earlier_key(exposed, &account, &request);
            return Err(earlier.unwrap_or_else(|| judge_before_key(exposed, &account, &request)));
        }
        let source = if waiter.is_some() { Source::Client } else { source };
        let obstacle = obstacle.or(exposed.bars_update(&request).then_some(Unknown::OldLevel));
        let obstacle = obstacle.or(exposed.barred(&account).map(Unknown::Barred)).or_else(|| {
            let has_room = || self.pool.with(|pool| pool.queue.admits(account.owner.0, source));
            (known.is_none() && !has_room()).then_some(Unknown::OverShare)
        });
        match obstacle {
            Some(obstacle) if exposed.outcome(&request).is_none() => Err(Err(obstacle)),
            _ => Ok(Screened { request, account, known }),
        }
    }

    /// The updates of a block whose signatures have been checked here. Execution checks the others.
    pub fn checked(&self, held: &Held) -> Vec<Option<Verified>> {
        self.find_all(&held.fingerprints).1
    }

    /// The version whose outcomes may be told, and those of these updates that are in the pool.
    pub(super) fn find_all(
        &self,
        fingerprints: &[Fingerprint],
    ) -> (Option<Arc<State>>, Vec<Option<Verified>>) {
        self.pool.with(|pool| {
            (pool.exposed.clone(), fingerprints.iter().map(|f| pool.find(f)).collect())
        })
    }
}

/// A genuine update and its registrar, or the answer to one that need not or cannot wait for the log.
type Checked = Result<(Verified, u32), Answer>;
