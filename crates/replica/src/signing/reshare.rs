//! This replica's part in making and refreshing the key: it deals, checks and acknowledges.
//!
//! It keeps no state of its own. Whenever the log has moved, it works out what the log still
//! expects of it, and says that until the log has it.

use crate::{mempool::Mempool, net::links::Outbox, secrets::Keyring, vote_gate::VoteGate};
use commonware_macros::select;
use septet_follower::{
    Chain, Node, Peers,
    runtime::{Reader, Runtime},
};
use septet_ledger::{Affairs, Notice, OpenResharing, ProblemKind, Site, Statement, Version};
use septet_protocol::{Identity, wire::Gossip};
use septet_threshold::with_clean_stack;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::SystemTime,
};

pub struct Resharer<E> {
    pub ctx: E,
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub peers: Arc<Peers>,
    pub gate: Arc<VoteGate>,
    /// The height of the newest version that a quorum is known to have released.
    pub released: Reader<u64>,
    pub keyring: Arc<Keyring>,
    pub mempool: Arc<Mempool>,
    pub gossip: Arc<Outbox<Gossip>>,
    pub notes: Notes,
}

/// What a [`Resharer`] remembers from one look at the log to the next.
#[derive(Default)]
pub struct Notes {
    /// By topic: what is not yet on the log, and when to say it again.
    outstanding: BTreeMap<(u8, Site), (Notice, SystemTime)>,
    /// Dealings that failed their check, by resharing and dealer.
    rejected: BTreeSet<(u64, Site)>,
    /// The incarnations that have a ticket, and by when each has had the time to make its links.
    newcomers: BTreeMap<Identity, SystemTime>,
}

impl<E: Runtime> Resharer<E> {
    pub async fn run(mut self) -> anyhow::Result<()> {
        // An old disk would have it act on a resharing that is long over.
        self.gate.opened().await;
        loop {
            // The head is never behind the stored version, so it needs no key that was erased.
            let stored = self.chain.stored.get().map(|version| version.state().affairs.clone());
            let affairs = self.chain.head.get().affairs;
            self.notes
                .outstanding
                .retain(|_, (notice, _)| is_expected(&self.node, &affairs, &notice.statement));
            self.note_newcomers(&affairs);
            self.work_out(&affairs, stored.as_ref())?;
            self.speak();
            // Until they are erased, old secrets add up with those stolen at other sites.
            if let Some(stored) = &stored {
                self.keyring.erase_old(self.node.site, stored)?;
                let site_key = self.node.card().site_key;
                self.keyring.erase_if_cancelled(&site_key, &stored.roster)?;
                self.keyring
                    .check_first_keys((&site_key, self.node.incarnation), &stored.roster)?;
            }
            self.log_keys(&affairs)?;
            self.speak();
            let has_moved = move |version: &Option<Arc<Version>>| {
                let newest = version.as_ref().map(|version| &version.state().affairs);
                newest.is_some_and(|new| stored.as_ref().is_none_or(|old| !new.is_same(old)))
            };
            let now = self.ctx.current();
            let linked_at = self.notes.newcomers.values().copied().filter(|at| *at > now);
            let wake_at = linked_at.fold(now + self.node.timing.retry, SystemTime::min);
            select! {
                _ = self.chain.head.once(move |head| !head.affairs.is_same(&affairs)) => {},
                _ = self.chain.stored.once(has_moved) => {},
                _ = self.ctx.sleep_until(wake_at) => {},
            }
        }
    }

    fn note_newcomers(&mut self, affairs: &Affairs) {
        let linked_at = self.ctx.current() + self.node.timing.linking;
        let identities = affairs.incarnations().map(|(_, member)| member.identity);
        self.notes.newcomers = (identities.filter(|it| affairs.roster.site_of(it).is_none()))
            .map(|it| (it, self.notes.newcomers.get(&it).copied().unwrap_or(linked_at)))
            .collect();
    }

    /// Rule: no dealing is acknowledged before the newcomers have had the time to make their links.
    /// Beside two hostile sites, every lease needs a newcomer's grant from the handover on.
    fn is_too_early(&self, open: &OpenResharing) -> bool {
        let mut linked_at =
            open.next.iter().filter_map(|next| self.notes.newcomers.get(&next.identity));
        linked_at.any(|at| *at > self.ctx.current())
    }

    fn work_out(&mut self, affairs: &Affairs, stored: Option<&Affairs>) -> anyhow::Result<()> {
        let site = self.node.site;
        if let Some(period) = affairs.period.as_ref().filter(|_| self.node.is_in(&affairs.roster)) {
            self.keyring.share(site, period)?;
            self.say(
                affairs,
                Statement::Witness(septet_zone::ZoneKey(period.sharing.public_key())),
            );
        }
        match &affairs.open {
            Some(open) => {
                // Rule: a share is dealt only in a resharing that the zone key has sealed, so no
                // forged certificate can choose its recipients. Key generation deals no share.
                let sealed = stored.and_then(|stored| stored.open.as_ref());
                if affairs.period.is_none()
                    || sealed.is_some_and(|it| it.resharing == open.resharing)
                {
                    self.deal(affairs, open)?;
                }
                if self.is_too_early(open) || !affairs.may_acknowledge(self.released.get()) {
                    return Ok(());
                }
                self.acknowledge(affairs, open)
            }
            None => {
                self.notes.rejected.clear();
                Ok(())
            }
        }
    }

    /// Keeps unused keys on the log, and reports it if they have run out.
    fn log_keys(&mut self, affairs: &Affairs) -> anyhow::Result<()> {
        let Node { site, identity, problems, .. } = &*self.node;
        let Some(member) = affairs.member(*site, identity) else { return Ok(()) };
        // One that has rejoined is being replaced already, and its vote is needed for that.
        if !self.gate.has_rejoined().get() {
            self.keyring.check_upcoming(member, affairs)?;
        }
        let (queue, identity) = (affairs.roster.key_queue(member), *identity);
        if queue.is_reused {
            problems.raise(ProblemKind::KeysReused, "its last keys serve a second resharing");
        } else {
            problems.clear(ProblemKind::KeysReused);
        }
        if let Some(index) = queue.wanted().filter(|_| affairs.period.is_some()) {
            let keys = self.keyring.period_keys(index, &mut self.ctx)?;
            self.say(affairs, Statement::PeriodKeys { identity, index, keys });
        }
        Ok(())
    }

    /// Rule: the summands that a replica deals are never stored. After a restart it deals anew.
    fn deal(&mut self, affairs: &Affairs, open: &OpenResharing) -> anyhow::Result<()> {
        let site = self.node.site;
        let is_dealing = |(notice, _): &(Notice, _)| notice.statement.is_dealing();
        let has_dealt =
            open.dealt.contains(&site) || self.notes.outstanding.values().any(is_dealing);
        if self.node.is_in(&affairs.roster) && !has_dealt {
            let shares = affairs.period.as_ref().map(|period| self.keyring.shares(site, period));
            let dealing = open.deal(site, shares.transpose()?.as_ref(), &mut self.ctx)?;
            self.say(affairs, dealing);
            tracing::info!(number = open.resharing.number, "resharing: dealt");
        }
        Ok(())
    }

    fn acknowledge(&mut self, affairs: &Affairs, open: &OpenResharing) -> anyhow::Result<()> {
        let (site, resharing) = (self.node.site, open.resharing.number);
        for &dealer in open.dealt.iter().filter(|dealer| !open.dealings.contains_key(dealer)) {
            if self.notes.rejected.insert((resharing, dealer)) {
                self.peers.blame(dealer, "a dealing that fails the public checks");
            }
        }
        for &dealer in open.dealings.keys() {
            let digest = open.digest_of(dealer).expect("it was admitted");
            let acknowledgment = Statement::Acknowledgment { resharing, dealer, digest };
            if !self.is_new(affairs, &acknowledgment)
                || self.notes.rejected.contains(&(resharing, dealer))
            {
                continue;
            }
            let secret =
                self.keyring.one_time_secret(&open.resharing.recipients[usize::from(site) - 1])?;
            match open.check(dealer, site, &secret) {
                Ok(()) => {
                    tracing::info!(number = resharing, dealer, "resharing: acknowledged");
                    self.say(affairs, acknowledgment);
                }
                Err(flaw) => {
                    self.notes.rejected.insert((resharing, dealer));
                    self.peers.blame(dealer, flaw);
                }
            }
        }
        Ok(())
    }

    fn is_new(&self, affairs: &Affairs, statement: &Statement) -> bool {
        is_expected(&self.node, affairs, statement)
            && !self.notes.outstanding.contains_key(&statement.topic())
    }

    fn say(&mut self, affairs: &Affairs, statement: Statement) {
        if !self.is_new(affairs, &statement) {
            return;
        }
        let topic = statement.topic();
        let voting_key = self.keyring.statement_key(self.node.site, &affairs.roster);
        let key = match (&statement, &voting_key) {
            (Statement::Witness(_), Some(key)) => key,
            (Statement::Witness(_), None) => return,
            _ => self.keyring.identity(),
        };
        let sign = || Notice::sign(&self.node.cluster.id, self.node.site, statement, key);
        self.notes.outstanding.insert(topic, (with_clean_stack(sign), SystemTime::UNIX_EPOCH));
    }

    fn speak(&mut self) {
        let now = self.ctx.current();
        for (notice, again_at) in self.notes.outstanding.values_mut().filter(|said| said.1 <= now) {
            *again_at = now + self.node.timing.exchange;
            self.mempool.post(notice.clone());
            self.gossip.broadcast(&Gossip::Notice(notice.clone().into()));
        }
    }
}

fn is_expected(node: &Node, affairs: &Affairs, statement: &Statement) -> bool {
    affairs.expects(&node.cluster, node.site, statement).is_some_and(|key| match statement {
        Statement::Witness(_) => node.is_in(&affairs.roster),
        _ => key == node.identity,
    })
}
