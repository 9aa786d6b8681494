//! Takes updates and notices in, holds them until a leader proposes them, and answers each
//! update's sender once its outcome is exposed.

mod content;
mod fairness;
mod pool;
mod response;
#[cfg(test)]
mod tests;
mod window;

use crate::{
    Runtime,
    consensus::Held,
    date_quorum::DateReport,
    links::{Inbox, Outbox},
    notary::Notary,
    publish::leases::Run,
    shared::Shared,
    timing::{GOSSIP_PERIOD, OUTCOME_WAIT_MS, now_ms},
    watched::Watched,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use content::NOTICE_BYTES;
use fairness::Source;
use pool::{Pending, Pool};
use response::{Answer, Unknown, is_for_stranger, judge, judge_unsigned, verdict};
use septet_ledger::{
    Executed, Notice, Site, State, Tenure,
    operators::Mandate,
    update::{Refusal, Request, Verified, acknowledgment},
};
use septet_server::Verdict;
use septet_zone::{Draft, trie::Hash};
use std::{sync::Arc, time::Duration};
use tokio::sync::oneshot;
use window::Signers;

const MAX_MANDATES: usize = 64;
/// Trying the prerequisites of a costlier update could take longer than checking its signature.
const MAX_TRIED_COST_US: u32 = 1_000;
const MAX_GOSSIP_BYTES: usize = 256 << 10;
/// More than fit in so many bytes, as each has a signature.
const MAX_GOSSIP_UPDATES: usize = MAX_GOSSIP_BYTES / 64;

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
    Date(DateReport),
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
        let at_once = self.admit(shared, bytes, Some((now_ms + OUTCOME_WAIT_MS, waiter))).err();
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

    /// Whether a client has handed in this update, which still waits for its outcome.
    pub fn is_awaited(&self, bytes: &Bytes) -> bool {
        let enclosed = acknowledgment::asked_for(bytes);
        !self.asked_at(&[fingerprint(enclosed.as_ref().unwrap_or(bytes))]).is_empty()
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
        let account = exposed.account(request.signer());
        let account = account.ok_or_else(|| unsigned(Refusal::UnknownKey))?;
        if account.postdates(&request) {
            // It may have been saved under the key before.
            return Err(judge(&exposed, &request).unwrap_or(refused(Refusal::BeforeKey)));
        }
        // Turning an update away must cost less than taking it, so its signature is not checked.
        let source = if waiter.is_some() { Source::Client } else { Source::Peer };
        let obstacle = exposed.barred(&account).map(Unknown::Barred).or_else(|| {
            let (signers, origin) = (Signers::of(shared), &shared.cluster.origin);
            let zone = || Draft::new(origin.clone(), exposed.zone.clone());
            known
                .is_none()
                .then(|| self.lacks_room(&request, account.owner.0, source, signers, zone))?
        });
        if let Some(obstacle) = obstacle
            && judge(&exposed, &request).is_none_or(|answer| answer.is_err())
        {
            return Err(Err(obstacle));
        }
        // The log's date can go back, so the key before may have signed it whatever its inception.
        let miskeyed = |refusal| {
            let earlier = judge(&exposed, &request).filter(|_| account.first_inception_s > 0);
            earlier.filter(Result::is_ok).unwrap_or_else(|| unsigned(refusal))
        };
        let update = match known {
            Some(update) => update,
            None => request.clone().verify(&account.registrar.public_key).map_err(miskeyed)?,
        };
        let now = shared.meter.now();
        let pending = Pending {
            asked_at: waiter.as_ref().map(|_| now),
            waiters: Vec::from_iter(waiter),
            ..Pending::new(update, fingerprint, account.owner.0)
        };
        self.0.update(|pool| pool.add(pending, now))
    }

    /// Why a new update of `owner` is turned away, if it is.
    ///
    /// Shares are no help against hundreds of registrars that each ask for a little, as when they
    /// race for names that are about to be dropped. Nearly all such attempts fail on the published
    /// `zone` already, so those give way while the signers are behind. Their registrars' other
    /// updates do not.
    fn lacks_room(
        &self,
        request: &Request,
        owner: u32,
        source: Source,
        signers: Signers,
        zone: impl FnOnce() -> Draft,
    ) -> Option<Unknown> {
        let (is_within_share, is_behind) =
            self.0.with(|pool| (pool.queue.admits(owner, source), pool.are_behind(signers)));
        if !is_within_share {
            return Some(Unknown::OverShare);
        }
        let may_try = is_behind && request.cost_us() <= MAX_TRIED_COST_US;
        (may_try && request.fails_prerequisites(&zone())).then_some(Unknown::Busy)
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

    /// Those that wait for this replica's turn.
    pub fn mandates(&self) -> Vec<Mandate> {
        self.0.with(|pool| pool.mandates.clone())
    }

    /// The version whose outcomes may be told.
    pub fn exposed(&self) -> Option<Arc<State>> {
        self.0.with(|pool| pool.exposed.clone())
    }

    /// Forgets the notices, mandates and hellos of a finalized block, whatever came of them. The
    /// updates that it decided stay until that is exposed.
    pub fn executed(&self, held: &Held, executed: Option<&Executed>) {
        let (Held { block, notices, .. }, final_at) =
            (held, held.finalized_at.get().copied().unwrap_or_default());
        let is_in_block = |notice: &Notice| notices.contains(&notice_fingerprint(notice));
        self.0.with(|pool| {
            pool.executed(block.height, executed.map_or(&[], |it| &it.decided), final_at);
            // They have taken room in the block, and will take it again.
            for update in executed.iter().flat_map(|it| &it.deferred) {
                pool.queue.charge(update.owner.0, update.cost_us, final_at);
            }
            pool.notices.retain(|_, notice| !is_in_block(notice));
            pool.mandates.retain(|mandate| !block.mandates.contains(mandate));
            pool.hellos.retain(|_, hello| !block.hellos.contains(hello));
        });
    }

    pub async fn arrival_after(&self, token: u64) {
        self.0.until(|pool| pool.arrivals != token).await;
    }

    /// Updates in blocks up to this height are no longer pending.
    pub fn settled_height(&self) -> u64 {
        self.0.with(|pool| pool.exposed.as_ref().map_or(0, |version| version.height()))
    }

    /// Acknowledges, or refuses for good, all updates whose outcome `exposed` holds.
    pub fn settle(&self, exposed: Arc<State>) {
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
                (peer, Gossip::Date(report)) => {
                    shared.dates.quorum.hear(peer.site, report, shared.uptime_ms())
                }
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
    pub async fn tend(&self, ctx: impl Runtime, shared: &Shared, outbox: &Outbox<Gossip>) {
        loop {
            self.0.until(|pool| !pool.pending.is_empty()).await;
            ctx.sleep(GOSSIP_PERIOD).await;
            let due = self.0.update(|pool| pool.tick(now_ms(&ctx), shared.meter.now()));
            if !due.is_empty() {
                outbox.broadcast(&Gossip::Updates(due));
            }
        }
    }
}
