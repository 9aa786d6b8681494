//! Holds a chair to the notices, orders and hellos that wait here, and exchanges complaints of it.
//!
//! No registrar waits for these *errands*, so they have no deadline of their own. One that is not final in
//! the usual time is sent to the chair, and if that does not help, the replica complains.

use super::{
    Mempool,
    owed::{Chair, Errands},
    pool::Pool,
};
use crate::net::links::Outbox;
use septet_ledger::{Notice, Site};
use septet_protocol::{
    encode,
    wire::{Gossip, Round},
};
use std::{collections::BTreeMap, time::Duration};

const PERIOD: Duration = Duration::from_millis(100);
/// A chair that has been sent an errand so many times leaves it out on purpose.
const MAX_REMINDERS: u32 = 3;
/// A fault is complained of for this long, so that the complaints of different sites meet.
const COMPLAINING_FOR: Duration = Duration::from_secs(10);
/// A complaint is repeated this often, and counts for thrice as long.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(1);

impl Errands {
    /// How many sites complain of the chair of `term`.
    pub fn complaints_of(&self, term: Round, now: Duration) -> usize {
        let counts =
            |(of, at): &&(Round, Duration)| *of == term && now < *at + 3 * COMPLAINT_PERIOD;
        self.complaints.values().filter(counts).count()
    }
}

impl Mempool {
    /// Call it often while anything waits.
    pub(super) fn run_errands(&self, outbox: &Outbox<Gossip>, now: Duration) {
        let (unannounced, chair) = self.pool.with(|Pool { errands, oversight, .. }| {
            let is_due = errands.checked_at + PERIOD <= now;
            errands.checked_at = if is_due { now } else { errands.checked_at };
            (std::mem::take(&mut errands.unannounced), is_due.then_some(oversight.chair))
        });
        unannounced.iter().for_each(|errand| outbox.broadcast(errand));
        let Some(chair) = chair else { return };
        self.drop_void_notices();
        let Some(chair) = chair else { return };
        for errand in self.overdue_errands(chair, now) {
            outbox.send(&chair.peer.identity, &errand);
        }
        if self.pool.with(|pool| pool.complain(self.node.site, chair, now)) {
            tracing::debug!(site = chair.peer.site, "the leader drags, or leaves something out");
            outbox.broadcast(&Gossip::Complaint(chair.term));
        }
    }

    /// The log has no use for them any more.
    pub(super) fn drop_void_notices(&self) {
        let affairs = self.chain.head.with(|head| head.affairs.clone());
        let is_expected = |it: &Notice| affairs.signer_of(&self.node.cluster, it).is_some();
        self.pool.with(|pool| pool.notices.retain(|_, it| is_expected(it)));
    }

    fn overdue_errands(&self, chair: Chair, now: Duration) -> Vec<Gossip> {
        let waiting = self.pool.with(|pool| {
            let notices = pool.notices.values().map(|it| Gossip::Notice(it.clone().into()));
            let mandates = pool.mandates.iter().map(|it| Gossip::Mandate(it.clone().into()));
            let hellos = pool.hellos.iter().filter(|((from, site), _)| from == site);
            let hellos = hellos.map(|((_, site), hello)| Gossip::HelloOf(*site, *hello));
            Vec::from_iter(notices.chain(mandates).chain(hellos))
        });
        let waiting = waiting.into_iter().map(|it| (super::fingerprint(&encode(&it)), it));
        let (waiting, usual) = (BTreeMap::from_iter(waiting), self.node.timing.exchange);
        let overdue = self.pool.with(|Pool { errands, oversight, .. }| {
            let is_progressing = oversight.progressing_since(now).is_some();
            let is_same_term = std::mem::replace(&mut errands.term, chair.term) == chair.term;
            errands.reminders.retain(|key, _| is_same_term && waiting.contains_key(key));
            let remind = |(key, errand)| {
                let (at, sent) = errands.reminders.entry(key).or_insert((now, 0));
                (*at + usual <= now).then(|| {
                    (*at, *sent) = (now, if is_progressing { *sent + 1 } else { 0 });
                    (errand, *sent > MAX_REMINDERS)
                })
            };
            Vec::from_iter(waiting.into_iter().filter_map(remind))
        });
        if overdue.iter().any(|(errand, is_left_out)| *is_left_out && self.is_sound(errand)) {
            self.find_fault();
        }
        overdue.into_iter().map(|(errand, _)| errand).collect()
    }

    /// Whether the chair has had no reason to refuse it.
    fn is_sound(&self, errand: &Gossip) -> bool {
        let (affairs, cluster) =
            (self.chain.head.with(|it| it.affairs.clone()), &self.node.cluster);
        match errand {
            Gossip::Notice(notice) => affairs.accepts(cluster, notice),
            Gossip::Mandate(mandate) => self.check_order(mandate).is_ok(),
            _ => true,
        }
    }
}

impl Pool {
    /// True if the site `me` is to tell its peers now.
    fn complain(&mut self, me: Site, chair: Chair, now: Duration) -> bool {
        let last = self.errands.complaints.get(&me);
        self.oversight.found_fault_at.take_if(|at| *at + COMPLAINING_FOR <= now);
        let is_due = self.oversight.found_fault_at.is_some()
            && last.is_none_or(|(term, at)| *term != chair.term || *at + COMPLAINT_PERIOD <= now);
        self.errands.complaints.extend(is_due.then_some((me, (chair.term, now))));
        is_due
    }
}
