//! Takes updates and notices in, holds them until a leader proposes them, and answers each
//! update's sender once its outcome is exposed.

mod fairness;
mod pool;
mod response;

pub use fairness::Room;

use crate::{
    Runtime,
    consensus::{Held, Proposal},
    links::{Inbox, Outbox},
    notary::Notary,
    publish::leases::Run,
    shared::Shared,
    timing::now_ms,
    watched::Watched,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use pool::{Pending, Pool};
use response::{Answer, Unknown, is_for_stranger, judge, judge_unsigned, verdict};
use septet_ledger::{
    Block, Notice, Site, Tenure, Version,
    operators::Mandate,
    update::{Refusal, Request, UpdateId, Verified, acknowledgment},
};
use septet_server::Verdict;
use septet_zone::trie::Hash;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::oneshot;

const MAX_MANDATES: usize = 64;
/// After this a sender is told that the outcome is unknown. The update stays pending.
const WAIT_MS: u64 = 4_000;
/// Updates are passed on to peers in batches, this often.
const GOSSIP_PERIOD: Duration = Duration::from_millis(10);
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

#[derive(Default)]
pub struct Intake(Watched<Pool>);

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
        let is_stranger = at_once.is_some_and(is_for_stranger);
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
        let exposed = exposed.filter(|_| shared.disk_fault.get().is_none());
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
        let admits = if waiter.is_some() {
            fairness::Crowd::admits
        } else {
            fairness::Crowd::admits_from_peer
        };
        let is_crowded_out =
            known.is_none() && !self.0.with(|pool| admits(&pool.crowd, account.owner.0));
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
            row: fairness::Row::Front,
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

    /// How many of these updates, from the first on, have had their signatures checked here.
    pub fn checked_prefix(&self, updates: &[Fingerprint]) -> usize {
        self.0.with(|pool| updates.iter().take_while(|f| pool.arrival_of.contains_key(*f)).count())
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
        let signer = affairs.signer_of(cluster, &notice);
        let fits = borsh::object_length(&notice).is_ok_and(|bytes| bytes <= NOTICE_BYTES);
        let genuine = fits && affairs.accepts(cluster, &notice);
        if genuine {
            // A flood of tickets from a site's old machine must not displace its new machine's.
            let is_new = signer.is_some_and(|key| affairs.roster.tenure(&key) == Tenure::Pending);
            self.0.update(|pool| {
                pool.arrivals += 1;
                pool.notices.insert((notice.site, notice.statement.topic(), is_new), notice);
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

    /// Forgets the notices, mandates and hellos of a finalized block, whatever came of them. The
    /// updates that it `decided` stay until that is exposed.
    pub fn executed(&self, Held { block, notices, .. }: &Held, decided: Vec<UpdateId>) {
        let is_in_block = |notice: &Notice| notices.contains(&notice_fingerprint(notice));
        self.0.with(|pool| {
            pool.executed(block.height, decided);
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
        now_ms: u64,
    ) -> u64 {
        let affairs = shared.head.with(|head| head.affairs.clone());
        self.0.with(|pool| {
            pool.notices.retain(|_, n| affairs.signer_of(&shared.cluster, n).is_some());
            let notices =
                pool.notices.values().filter(|n| !proposed.contains(&notice_fingerprint(n)));
            block.notices = up_to(notices.cloned(), Block::MAX_NOTICES, NOTICE_BYTES);
            block.mandates = pool.mandates.iter().take(Block::MAX_MANDATES).cloned().collect();
            block.hellos = pool.hellos.values().copied().collect();
            let updates = pool.pending.values().filter(|p| !proposed.contains(&p.fingerprint));
            let updates = updates.map(|p| (p.owner, p.row_at(now_ms), p.update.request().bytes()));
            let updates = room.deal(updates);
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
        let weight: usize = held.block.updates.iter().map(fairness::weight).sum();
        let (mut review, has_room) = (Proposal::default(), weight < fairness::LIGHT_BLOCK);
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
        // The version before is freed, and the senders are woken, outside the lock.
        let (settled, _before) =
            self.0.with(|pool| (pool.settle(&exposed), pool.exposed.replace(exposed)));
        for (pending, answer) in settled {
            for (_, waiter) in pending.waiters {
                let _ = waiter.send(answer);
            }
        }
    }

    /// Takes in what peers pass on.
    pub async fn listen(&self, shared: &Shared, mut inbox: Inbox<Gossip>) {
        loop {
            match inbox.recv().await {
                (peer, Gossip::Hello(hello)) => self.hello(peer.site, hello),
                (_, Gossip::Notice(notice)) => drop(self.post(shared, *notice)),
                (_, Gossip::Updates(updates)) => {
                    // No honest peer passes on a forgery, so a message costs one wasted check.
                    let is_forged =
                        |update| self.admit(shared, update, None).is_err_and(is_for_stranger);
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
