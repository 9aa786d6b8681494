//! Takes updates and notices in, holds them until a leader proposes them, and answers each
//! update's sender once its outcome is exposed.

use crate::{
    Runtime,
    fair::{self, Crowd, Room},
    fresh::leases::Run,
    links::{Inbox, Outbox},
    notary::Notary,
    order::{Held, Proposal},
    shared::Shared,
    timing::now_ms,
    watched::Watched,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use domain::base::iana::Rcode;
use septet_ledger::{
    Block, MAX_CLOCK_SKEW_MS, MAX_UPDATE_LIFETIME_S, Notice, Outcome, Site, Version,
    operators::Mandate,
    update::{Refusal, Request, Verified, acknowledgment},
};
use septet_server::Verdict;
use septet_zone::trie::Hash;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::oneshot;

const MAX_PENDING: usize = 32_768;
const MAX_PENDING_BYTES: usize = 32 << 20;
const MAX_MANDATES: usize = 64;
/// Senders waiting for one update: a client's resends, at most.
const MAX_WAITERS: usize = 8;
/// After this a sender is told that the outcome is unknown. The update stays pending.
const WAIT_MS: u64 = 4_000;
/// Updates are passed on to peers in batches, this often.
const GOSSIP_PERIOD: Duration = Duration::from_millis(10);
const GOSSIP_AGAIN_MS: u64 = 500;
const MAX_GOSSIP_BYTES: usize = 256 << 10;
/// More than fit in so many bytes, as each has a signature.
const MAX_GOSSIP_UPDATES: usize = MAX_GOSSIP_BYTES / 64;
/// Of a block's bytes, those for updates and those for notices.
const UPDATE_BYTES: usize = 256 << 10;
const NOTICE_BYTES: usize = Block::MAX_BYTES / 4;

/// Names an update by all of its bytes, its signature too: a forged copy is another update.
pub type Fingerprint = Hash;

pub fn fingerprint(bytes: &[u8]) -> Fingerprint {
    blake3::hash(bytes).into()
}

/// A signature alone would not do: a leader could put it under another statement, and the real
/// notice would pass for proposed.
pub fn notice_fingerprint(notice: &Notice) -> Fingerprint {
    fingerprint(&crate::encode(notice))
}

/// What a replica passes on, so that the next leader has it.
#[derive(BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Gossip {
    Updates(Vec<Bytes>),
    Notice(Box<Notice>),
    Hello(Run),
}

/// Why a replica cannot say what became of an update.
#[derive(Clone, Copy)]
enum Unknown {
    NotReady,
    Busy,
    TooLongLived,
    KeyMayCome,
    NoQuorum,
}

type Answer = Result<Outcome, Unknown>;

#[derive(Default)]
pub struct Intake(Watched<Pool>);

#[derive(Default)]
struct Pool {
    /// The version whose outcomes may be told.
    exposed: Option<Arc<Version>>,
    /// In order of arrival.
    pending: BTreeMap<u64, Pending>,
    arrival_of: BTreeMap<Fingerprint, u64>,
    /// Counts all that has come in, so that a waiting leader can tell that something has.
    arrivals: u64,
    pending_bytes: usize,
    crowd: Crowd,
    notices: BTreeMap<(Site, (u8, Site)), Notice>,
    hellos: BTreeMap<Site, Run>,
    mandates: Vec<Mandate>,
}

struct Pending {
    update: Verified,
    fingerprint: Fingerprint,
    owner: u32,
    /// With the time at which each gives up.
    waiters: Vec<(u64, oneshot::Sender<Answer>)>,
    gossip_at_ms: u64,
    /// When this replica first saw it waiting, and first told its peers.
    seen_ms: Option<u64>,
    told_ms: Option<u64>,
    /// When a client first handed it in here.
    asked_at: Option<Duration>,
}

impl Intake {
    /// Takes an update from a client.
    pub fn submit(
        &self,
        shared: &Shared,
        notary: &Arc<Notary>,
        bytes: Bytes,
        now_ms: u64,
    ) -> impl Future<Output = Verdict> + use<> {
        let to_sign = acknowledgment::asked_for(&bytes);
        let bytes = to_sign.clone().unwrap_or(bytes);
        let (waiter, answer) = oneshot::channel();
        let at_once = self.admit(shared, bytes, Some((now_ms + WAIT_MS, waiter))).err();
        let is_stranger = matches!(at_once, Some(Ok(Err(why))) if why.needs_no_key());
        let to_sign = to_sign.filter(|_| !is_stranger || notary.has_time_for_stranger(now_ms));
        let notary = notary.clone();
        async move {
            let mut verdict = verdict(match at_once {
                Some(answer) => answer,
                None => answer.await.unwrap_or(Err(Unknown::Busy)),
            });
            if let Some(update) = to_sign {
                notary.sign(&update, &mut verdict);
            }
            verdict
        }
    }

    /// An update that need not or cannot wait for the log gets its answer as the error.
    fn admit(
        &self,
        shared: &Shared,
        bytes: Bytes,
        waiter: Option<(u64, oneshot::Sender<Answer>)>,
    ) -> Result<(), Answer> {
        let fingerprint = fingerprint(&bytes);
        let (exposed, known) = self.0.with(|pool| (pool.exposed.clone(), pool.find(&fingerprint)));
        let exposed = exposed.ok_or(Err(Unknown::NotReady))?;
        let refused = |refusal| Ok(Err(refusal));
        let request = match &known {
            Some(update) => update.request().clone(),
            None => Request::parse(bytes, &shared.cluster.origin).map_err(refused)?,
        };
        if waiter.is_none() && (known.is_some() || judge(&exposed, &request).is_some()) {
            return Ok(());
        }
        let unsigned = |refusal| judge_unsigned(&exposed, &request, refusal);
        let account = exposed.state().account(request.signer());
        let account = account.ok_or_else(|| unsigned(Refusal::UnknownKey))?;
        if account.postdates(&request) {
            // It may have been saved under the key before.
            return Err(judge(&exposed, &request).unwrap_or(refused(Refusal::BeforeKey)));
        }
        // Turning an update away must cost less than taking it.
        let is_crowded_out =
            known.is_none() && !self.0.with(|pool| pool.crowd.admits(account.owner.0));
        if is_crowded_out && judge(&exposed, &request).is_none() {
            return Err(Err(Unknown::Busy));
        }
        let update = match known {
            Some(update) => update,
            None => request.clone().verify(&account.registrar.public_key).map_err(unsigned)?,
        };
        let pending = Pending {
            update,
            fingerprint,
            owner: account.owner.0,
            asked_at: waiter.as_ref().map(|_| shared.meter.now()),
            waiters: Vec::from_iter(waiter),
            gossip_at_ms: 0,
            seen_ms: None,
            told_ms: None,
        };
        self.0.update(|pool| pool.add(pending))
    }

    /// The update with this fingerprint, if its signature has been checked here.
    pub fn checked(&self, fingerprint: &Fingerprint) -> Option<Verified> {
        self.0.with(|pool| pool.find(fingerprint))
    }

    /// When clients handed these updates in, for those that they handed in here.
    pub fn asked_at(&self, updates: &[Fingerprint]) -> Vec<Duration> {
        self.0.with(|pool| {
            updates.iter().filter_map(|f| pool.pending[pool.arrival_of.get(f)?].asked_at).collect()
        })
    }

    /// How many updates wait for their outcome.
    pub fn pending(&self) -> usize {
        self.0.with(|pool| pool.pending.len())
    }

    /// Holds `notice` for a leader, if the log has use for it. True if so.
    pub fn post(&self, shared: &Shared, notice: Notice) -> bool {
        let (affairs, cluster) = (shared.head.with(|head| head.affairs.clone()), &shared.cluster);
        let signer = affairs.expects(cluster, notice.site, &notice.statement);
        let fits = borsh::object_length(&notice).is_ok_and(|bytes| bytes <= NOTICE_BYTES);
        let genuine = fits && signer.is_some_and(|key| notice.is_signed_by(cluster, &key));
        if genuine {
            self.0.update(|pool| {
                pool.arrivals += 1;
                pool.notices.insert((notice.site, notice.statement.topic()), notice);
            });
        }
        genuine
    }

    /// Holds the hello of a replica that has just started for a leader.
    pub fn hello(&self, site: Site, hello: Run) {
        self.0.update(|pool| {
            pool.arrivals += 1;
            pool.hellos.insert(site, hello);
        });
    }

    /// Holds a mandate, whose approvals have been checked, until this replica leads.
    pub fn order(&self, mandate: &Mandate) {
        self.0.update(|pool| {
            let is_new = pool.mandates.iter().all(|held| held.proposal != mandate.proposal);
            if is_new && pool.mandates.len() < MAX_MANDATES {
                pool.arrivals += 1;
                pool.mandates.push(mandate.clone());
            }
        });
    }

    /// The version whose outcomes may be told.
    pub fn exposed(&self) -> Option<Arc<Version>> {
        self.0.with(|pool| pool.exposed.clone())
    }

    /// Forgets the notices, mandates and hellos of a finalized block, whatever came of them.
    pub fn executed(&self, Held { block, notices, .. }: &Held) {
        let is_in_block = |notice: &Notice| notices.contains(&notice_fingerprint(notice));
        self.0.with(|pool| {
            pool.notices.retain(|_, notice| !is_in_block(notice));
            pool.mandates.retain(|mandate| !block.mandates.contains(mandate));
            pool.hellos.retain(|_, hello| !block.hellos.contains(hello));
        });
    }

    /// Fills `block` with what is waiting and not among the `proposed`. Returns a token for
    /// [`Self::arrival_after`].
    pub fn fill(
        &self,
        shared: &Shared,
        block: &mut Block,
        proposed: &BTreeSet<Fingerprint>,
        room: Room,
    ) -> u64 {
        let affairs = shared.head.with(|head| head.affairs.clone());
        self.0.with(|pool| {
            pool.notices
                .retain(|_, n| affairs.expects(&shared.cluster, n.site, &n.statement).is_some());
            let notices =
                pool.notices.values().filter(|n| !proposed.contains(&notice_fingerprint(n)));
            block.notices = up_to(notices.cloned(), Block::MAX_NOTICES, NOTICE_BYTES);
            block.mandates = pool.mandates.iter().take(Block::MAX_MANDATES).cloned().collect();
            block.hellos = pool.hellos.values().copied().collect();
            let updates = pool.pending.values().filter(|p| !proposed.contains(&p.fingerprint));
            let updates = room.deal(updates.map(|p| (p.owner, p.update.request().bytes())));
            block.updates = up_to(updates.into_iter().cloned(), Block::MAX_UPDATES, UPDATE_BYTES);
            pool.arrivals
        })
    }

    /// Holds a block against what is waiting here and not among the `proposed`. Of the updates
    /// that it lacks, only those count of which this replica told its leader: others may have
    /// been kept from it in order to frame it.
    pub fn review(
        &self,
        held: &Held,
        proposed: &BTreeSet<Fingerprint>,
        told_by_ms: u64,
    ) -> Proposal {
        let included: BTreeSet<_> = held.fingerprints.iter().collect();
        let weight: usize = held.block.updates.iter().map(fair::weight).sum();
        let (mut review, has_room) = (Proposal::default(), weight < fair::LIGHT_BLOCK);
        self.0.with(|pool| {
            for pending in pool
                .pending
                .values()
                .filter(|p| !proposed.contains(&p.fingerprint))
                .take(Block::MAX_UPDATES)
            {
                let is_included = included.contains(&pending.fingerprint);
                let since_ms = if is_included { pending.seen_ms } else { pending.told_ms };
                review.had_work_since_ms =
                    review.had_work_since_ms.into_iter().chain(since_ms).min();
                review.censors |=
                    has_room && !is_included && since_ms.is_some_and(|ms| ms <= told_by_ms);
            }
        });
        review
    }

    pub async fn arrival_after(&self, token: u64) {
        self.0.until(|pool| pool.arrivals != token).await;
    }

    /// Updates in blocks up to this height are no longer pending.
    pub fn settled_height(&self) -> u64 {
        self.0.with(|pool| pool.exposed.as_ref().map_or(0, |version| version.height()))
    }

    /// Acknowledges, or refuses for good, all updates whose outcome `exposed` holds.
    pub fn settle(&self, exposed: Arc<Version>) {
        self.0.with(|pool| {
            let accounts = pool.exposed.as_ref().map(|before| before.state().accounts_digest());
            let accounts_differ = accounts != Some(exposed.state().accounts_digest());
            let mut settled = Vec::new();
            for (&arrival, pending) in &pool.pending {
                match judge(&exposed, pending.update.request()) {
                    // It may have taken effect in a version that this replica skipped.
                    Some(Ok(Err(Refusal::Expired))) => {
                        settled.push((arrival, Err(Unknown::NoQuorum)))
                    }
                    Some(answer) => settled.push((arrival, answer)),
                    // Left here, it would look like a forgery in this replica's blocks.
                    None if accounts_differ && has_lost_key(&exposed, &pending.update) => {
                        settled.push((arrival, Err(Unknown::NoQuorum)))
                    }
                    None => {}
                }
            }
            for (arrival, answer) in settled {
                for (_, waiter) in pool.remove(arrival).waiters {
                    let _ = waiter.send(answer);
                }
            }
            pool.exposed.replace(exposed)
        });
    }

    /// Takes in what peers pass on.
    pub async fn listen(&self, shared: &Shared, mut inbox: Inbox<Gossip>) {
        loop {
            match inbox.recv().await {
                (peer, Gossip::Hello(hello)) => self.hello(peer.site, hello),
                (_, Gossip::Notice(notice)) => drop(self.post(shared, *notice)),
                (_, Gossip::Updates(updates)) => {
                    // No honest peer passes on a forgery, so a message costs one wasted check.
                    let is_forged = |update| matches!(self.admit(shared, update, None), Err(Ok(Err(why))) if why.needs_no_key());
                    updates.into_iter().take(MAX_GOSSIP_UPDATES).any(is_forged);
                }
            }
        }
    }

    /// Passes on the updates for which clients wait here, since `nsupdate` tells only one
    /// replica, and sends away the clients that have waited too long.
    pub async fn tend(&self, ctx: impl Runtime, outbox: &Outbox<Gossip>) {
        loop {
            self.0.until(|pool| !pool.pending.is_empty()).await;
            ctx.sleep(GOSSIP_PERIOD).await;
            let due = self.0.with(|pool| pool.tick(now_ms(&ctx)));
            if !due.is_empty() {
                outbox.broadcast(&Gossip::Updates(due));
            }
        }
    }
}

impl Pool {
    fn find(&self, fingerprint: &Fingerprint) -> Option<Verified> {
        Some(self.pending[self.arrival_of.get(fingerprint)?].update.clone())
    }

    fn add(&mut self, new: Pending) -> Result<(), Answer> {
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

    fn remove(&mut self, arrival: u64) -> Pending {
        let pending = self.pending.remove(&arrival).expect("the caller has just seen it");
        self.arrival_of.remove(&pending.fingerprint);
        self.pending_bytes -= pending.update.request().bytes().len();
        self.crowd.leave(pending.owner);
        pending
    }

    /// Returns the updates to pass on now.
    fn tick(&mut self, now_ms: u64) -> Vec<Bytes> {
        let (mut due, mut due_bytes) = (Vec::new(), 0);
        for pending in self.pending.values_mut() {
            for (_, waiter) in pending.waiters.extract_if(.., |waiter| waiter.0 <= now_ms) {
                let _ = waiter.send(Err(Unknown::NoQuorum));
            }
            pending.seen_ms.get_or_insert(now_ms);
            let awaited = !pending.waiters.is_empty();
            if awaited && pending.gossip_at_ms <= now_ms && due_bytes < MAX_GOSSIP_BYTES {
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

/// The answer to a genuine update, unless it must wait for the log.
fn judge(exposed: &Version, request: &Request) -> Option<Answer> {
    let now_s = exposed.state().progress.time_ms / 1000;
    match (exposed.state().outcome(request), u64::from(request.validity().expiration)) {
        (Some(outcome), _) => Some(Ok(outcome)),
        // Block times only rise, so this is final.
        (None, expiration) if expiration < now_s => Some(Ok(Err(Refusal::Expired))),
        (None, expiration) if expiration > now_s + MAX_UPDATE_LIFETIME_S => {
            Some(Err(Unknown::TooLongLived))
        }
        (None, _) => None,
    }
}

/// The answer to an update that no registrar's present key has signed. Operators may yet admit
/// the key that did, but only for updates that become valid after that.
fn judge_unsigned(exposed: &Version, request: &Request, refusal: Refusal) -> Answer {
    let latest_s = (exposed.state().progress.time_ms + MAX_CLOCK_SKEW_MS) / 1000;
    match u64::from(request.validity().inception) <= latest_s {
        true => Ok(Err(refusal)),
        false => Err(Unknown::KeyMayCome),
    }
}

fn has_lost_key(exposed: &Version, update: &Verified) -> bool {
    exposed.state().account(update.request().signer()).is_none_or(|account| {
        account.registrar.public_key != *update.public_key() || account.postdates(update.request())
    })
}

/// The first of `items` that fit both limits.
fn up_to<T: BorshSerialize>(
    items: impl Iterator<Item = T>,
    count: usize,
    mut bytes: usize,
) -> Vec<T> {
    let fits = |item: &T| {
        let left = borsh::object_length(item).ok().and_then(|length| bytes.checked_sub(length));
        left.inspect(|left| bytes = *left).is_some()
    };
    items.take(count).take_while(fits).collect()
}

fn verdict(answer: Answer) -> Verdict {
    // Extended DNS Errors: 0 is Other, 14 is Not Ready (RFC 8914).
    let unknown = |code, why: &str| (Rcode::SERVFAIL, Some((code, why.to_owned())));
    let (rcode, reason) = match answer {
        Ok(Ok(())) => (Rcode::NOERROR, None),
        Ok(Err(refusal)) => {
            (refusal.rcode(), Some((refusal.extended_error(), refusal.to_string())))
        }
        Err(Unknown::NotReady) => unknown(14, "this replica is not ready: ask another"),
        Err(Unknown::Busy) => unknown(0, "too many updates are waiting: send it again later"),
        Err(Unknown::TooLongLived) => unknown(0, "its signature must expire within a day"),
        Err(Unknown::KeyMayCome) => unknown(0, "no known key signed it, and it is not valid yet"),
        Err(Unknown::NoQuorum) => unknown(0, "not decided in time: send the same bytes again"),
    };
    Verdict { rcode, reason, option: None }
}
