//! This replica's part in making and refreshing the key: it deals, checks and acknowledges.
//!
//! It keeps no state of its own. Whenever the log has moved, it works out what the log still
//! expects of it, and says that until the log has it.

use crate::{Runtime, mempool::Intake, net::links::Outbox, secrets::Keyring, shared::Shared};
use commonware_macros::select;
use septet_ledger::{Affairs, Notice, OpenResharing, ProblemKind, Site, Statement, Version};
use septet_protocol::{Identity, wire::Gossip};
use septet_threshold::with_clean_stack;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::SystemTime,
};

pub struct Resharer<E> {
    ctx: E,
    shared: Arc<Shared>,
    keyring: Arc<Keyring>,
    intake: Arc<Intake>,
    gossip: Arc<Outbox<Gossip>>,
    /// By topic: what is not yet on the log, and when to say it again.
    outstanding: BTreeMap<(u8, Site), (Notice, SystemTime)>,
    /// Dealings that failed their check, by resharing and dealer.
    rejected: BTreeSet<(u64, Site)>,
    /// The incarnations that have a ticket, and by when each has had the time to make its links.
    newcomers: BTreeMap<Identity, SystemTime>,
}

impl<E: Runtime> Resharer<E> {
    pub fn new(
        ctx: E,
        shared: Arc<Shared>,
        keyring: Arc<Keyring>,
        intake: Arc<Intake>,
        gossip: Arc<Outbox<Gossip>>,
    ) -> Self {
        let (outstanding, rejected, newcomers) = Default::default();
        Self { ctx, shared, keyring, intake, gossip, outstanding, rejected, newcomers }
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        // An old disk would have it act on a resharing that is long over.
        shared.caught_up.until(|caught_up| *caught_up).await;
        shared.may_vote.until(|may_vote| *may_vote).await;
        loop {
            // The head is never behind the stored version, so it needs no key that was erased.
            let stored = shared.stored.get().map(|version| version.state().affairs.clone());
            let affairs = shared.head.get().affairs;
            self.outstanding
                .retain(|_, (notice, _)| is_expected(&shared, &affairs, &notice.statement));
            self.note_newcomers(&affairs);
            self.work_out(&affairs, stored.as_ref())?;
            self.speak();
            // Until they are erased, old secrets add up with those stolen at other sites.
            if let Some(stored) = &stored {
                self.keyring.erase_old(shared.site, stored)?;
                let site_key = shared.card().site_key;
                self.keyring.erase_if_cancelled(&site_key, &stored.roster)?;
                self.keyring.check_first_keys((&site_key, shared.incarnation), &stored.roster)?;
            }
            self.log_keys(&affairs)?;
            self.speak();
            let has_moved = |version: &Option<Arc<Version>>| {
                let newest = version.as_ref().map(|version| &version.state().affairs);
                newest.is_some_and(|new| stored.as_ref().is_none_or(|old| !new.is_same(old)))
            };
            let now = self.ctx.current();
            let linked_at = self.newcomers.values().copied().filter(|at| *at > now);
            let wake_at = linked_at.fold(now + shared.timing.retry, SystemTime::min);
            select! {
                _ = shared.head.until(|head| !head.affairs.is_same(&affairs)) => {},
                _ = shared.stored.until(has_moved) => {},
                _ = self.ctx.sleep_until(wake_at) => {},
            }
        }
    }

    fn note_newcomers(&mut self, affairs: &Affairs) {
        let linked_at = self.ctx.current() + self.shared.timing.linking;
        let identities = affairs.incarnations().map(|(_, member)| member.identity);
        self.newcomers = (identities.filter(|it| affairs.roster.site_of(it).is_none()))
            .map(|it| (it, self.newcomers.get(&it).copied().unwrap_or(linked_at)))
            .collect();
    }

    /// Rule: no dealing is acknowledged before the newcomers have had the time to make their links.
    /// Beside two hostile sites, every lease needs a newcomer's grant from the handover on.
    fn is_too_early(&self, open: &OpenResharing) -> bool {
        let mut linked_at = open.next.iter().filter_map(|next| self.newcomers.get(&next.identity));
        linked_at.any(|at| *at > self.ctx.current())
    }

    fn work_out(&mut self, affairs: &Affairs, stored: Option<&Affairs>) -> anyhow::Result<()> {
        let site = self.shared.site;
        if let Some(period) = affairs.period.as_ref().filter(|_| self.shared.is_in(&affairs.roster))
        {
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
                if self.is_too_early(open) || !affairs.may_acknowledge(self.shared.released.get()) {
                    return Ok(());
                }
                self.acknowledge(affairs, open)
            }
            None => {
                self.rejected.clear();
                Ok(())
            }
        }
    }

    /// Keeps unused keys on the log, and reports it if they have run out.
    fn log_keys(&mut self, affairs: &Affairs) -> anyhow::Result<()> {
        let Shared { site, identity, problems, .. } = &*self.shared;
        let Some(member) = affairs.member(*site, identity) else { return Ok(()) };
        // One that has rejoined is being replaced already, and its vote is needed for that.
        if !self.shared.has_rejoined.get() {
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
        let site = self.shared.site;
        let is_dealing =
            |(notice, _): &(Notice, _)| matches!(notice.statement, Statement::Dealing { .. });
        let has_dealt = open.dealt.contains(&site) || self.outstanding.values().any(is_dealing);
        if self.shared.is_in(&affairs.roster) && !has_dealt {
            let share = affairs
                .period
                .as_ref()
                .map(|period| self.keyring.share(site, period))
                .transpose()?;
            let dealing = Arc::new(open.resharing.deal(site, share.as_deref(), &mut self.ctx)?);
            self.say(affairs, Statement::Dealing { resharing: open.resharing.number, dealing });
            tracing::info!(number = open.resharing.number, "resharing: dealt");
        }
        Ok(())
    }

    fn acknowledge(&mut self, affairs: &Affairs, open: &OpenResharing) -> anyhow::Result<()> {
        let (site, resharing) = (self.shared.site, open.resharing.number);
        for &dealer in open.dealt.iter().filter(|dealer| !open.dealings.contains_key(dealer)) {
            if self.rejected.insert((resharing, dealer)) {
                self.shared.blame(dealer, "a dealing that fails the public checks");
            }
        }
        for (&dealer, (dealing, _)) in &open.dealings {
            let acknowledgment =
                Statement::Acknowledgment { resharing, dealer, digest: dealing.digest() };
            if !self.is_new(affairs, &acknowledgment)
                || self.rejected.contains(&(resharing, dealer))
            {
                continue;
            }
            let secret =
                self.keyring.one_time_secret(&open.resharing.recipients[usize::from(site) - 1])?;
            match open.resharing.check(dealer, dealing, site, &secret) {
                Ok(()) => {
                    tracing::info!(number = resharing, dealer, "resharing: acknowledged");
                    self.say(affairs, acknowledgment);
                }
                Err(flaw) => {
                    self.rejected.insert((resharing, dealer));
                    self.shared.blame(dealer, flaw);
                }
            }
        }
        Ok(())
    }

    fn is_new(&self, affairs: &Affairs, statement: &Statement) -> bool {
        is_expected(&self.shared, affairs, statement)
            && !self.outstanding.contains_key(&statement.topic())
    }

    fn say(&mut self, affairs: &Affairs, statement: Statement) {
        if !self.is_new(affairs, &statement) {
            return;
        }
        let (shared, topic) = (&self.shared, statement.topic());
        let voting_key = self.keyring.statement_key(shared.site, &affairs.roster);
        let key = match (&statement, &voting_key) {
            (Statement::Witness(_), Some(key)) => key,
            (Statement::Witness(_), None) => return,
            _ => self.keyring.identity(),
        };
        let sign = || Notice::sign(&shared.cluster.id, shared.site, statement, key);
        self.outstanding.insert(topic, (with_clean_stack(sign), SystemTime::UNIX_EPOCH));
    }

    fn speak(&mut self) {
        let now = self.ctx.current();
        for (notice, again_at) in self.outstanding.values_mut().filter(|said| said.1 <= now) {
            *again_at = now + self.shared.timing.exchange;
            self.intake.post(notice.clone());
            self.gossip.broadcast(&Gossip::Notice(notice.clone().into()));
        }
    }
}

fn is_expected(shared: &Shared, affairs: &Affairs, statement: &Statement) -> bool {
    affairs.expects(&shared.cluster, shared.site, statement).is_some_and(|key| match statement {
        Statement::Witness(_) => shared.is_in(&affairs.roster),
        _ => key == shared.identity,
    })
}
