//! The cluster's own business: who is in force, and how the key is shared among them.
//!
//! This is the public half of DESIGN.md's resharing (section 4), a function of the log alone.
//! Key generation is the first resharing. Every later one is opened by a ticket.

use crate::{
    Charter, Cluster, Member, Notice, OpenResharing, OrderedDelays, Roster, Schedule, Site,
    Statement,
    keys::{LaterKey, Trailing, ZoneKeys},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_threshold::{Dealing, OneTimeKey, Resharing, Sharing};
use septet_zone::ZoneKey;
use std::{collections::BTreeMap, sync::Arc};

/// How long after the first ticket a resharing opens. Tickets that come meanwhile share it.
const GATHERING_MS: u64 = 500;
/// How long a resharing waits for members that have no unused keys on the log.
const FRESH_KEYS_MS: u64 = 3_000;
/// A resharing that takes longer is given up, and opened again with the newest tickets and keys.
const RESHARING_TIMEOUT_MS: u64 = 30_000;

/// Cheap to clone. A part that has not changed keeps its pointer.
#[derive(Clone, Debug)]
pub struct Affairs {
    /// Who is in force.
    pub roster: Arc<Roster>,
    /// The sharing in force, once the key is made.
    pub period: Option<Arc<Period>>,
    /// The resharing under way.
    pub open: Option<Arc<OpenResharing>>,
    /// Begun when the key is made.
    pub charter: Option<Arc<Charter>>,
    /// None while the cluster key alone signs, and no other is published.
    pub keys: Option<Arc<ZoneKeys>>,
    /// Who may lead.
    pub schedule: Arc<Schedule>,
    /// The table of delays, once the operators have ordered one.
    pub delays: Option<Arc<OrderedDelays>>,
}

/// A key period, with all that a member needs to recover its share, however long it was down.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Period {
    /// Counts from 1.
    pub number: u64,
    /// The public side of the shares.
    pub sharing: Sharing,
    /// The resharing that made it.
    pub resharing: Resharing,
    /// The first f + 1 good dealings.
    pub dealings: Vec<(Site, Dealing)>,
    /// The same for the keys after the cluster key.
    pub later: Trailing<LaterKey>,
}

impl Affairs {
    /// As they are before the first block.
    pub fn at_genesis(cluster: &Cluster) -> Self {
        let roster = Roster::at_genesis(&cluster.genesis);
        let key = cluster.genesis.heritage.as_ref().map(|heritage| heritage.key());
        Self {
            roster: Arc::new(roster),
            period: cluster.first_period.clone(),
            open: None,
            keys: cluster.genesis.first_keys().map(Arc::new),
            charter: key.map(|key| Arc::new(Charter { key, witnesses: BTreeMap::new() })),
            schedule: Arc::new(Schedule::at_genesis(cluster)),
            delays: None,
        }
    }

    /// Whether `other` is a clone of this, with no change since but in the steps of its `keys`.
    pub fn is_same(&self, other: &Self) -> bool {
        fn same<T>(a: &Option<Arc<T>>, b: &Option<Arc<T>>) -> bool {
            a.as_ref().map(Arc::as_ptr) == b.as_ref().map(Arc::as_ptr)
        }
        Arc::ptr_eq(&self.roster, &other.roster)
            && Arc::ptr_eq(&self.schedule, &other.schedule)
            && same(&self.period, &other.period)
            && same(&self.open, &other.open)
            && same(&self.charter, &other.charter)
            && same(&self.delays, &other.delays)
    }

    /// Whether both have the same voters, and so belong to one epoch.
    pub(crate) fn votes_like(&self, other: &Self) -> bool {
        self.roster.identities() == other.roster.identities()
            && self.roster.voting_keys() == other.roster.voting_keys()
    }

    /// The zone key, once there is a charter for it. Nothing is signed before.
    pub fn zone_key(&self, cluster: &Cluster) -> Option<ZoneKey> {
        self.charter.as_ref().filter(|charter| charter.is_complete(cluster)).map(|c| c.key)
    }

    /// The keys that sign the zone, once the cluster key is made.
    pub fn zone_keys(&self) -> Option<ZoneKeys> {
        let only = || Some(ZoneKeys::only(&self.charter.as_ref()?.key));
        self.keys.as_deref().cloned().or_else(only)
    }

    /// Every incarnation that is in force or may soon be.
    pub fn incarnations(&self) -> impl Iterator<Item = (Site, &Member)> {
        let in_force = self.roster.sites.iter().map(|card| (card.id, &card.member));
        let waiting = self.roster.waiting.iter().map(|(&site, member)| (site, member));
        let next = self.open.iter().flat_map(|open| (1..).zip(&open.next));
        in_force.chain(waiting).chain(next)
    }

    /// If the log has use for this statement now: the key that must have signed it.
    pub fn expects(&self, cluster: &Cluster, site: Site, said: &Statement) -> Option<[u8; 32]> {
        let card = self.roster.card(site)?;
        let open = |number| self.open.as_ref().filter(|open| open.resharing.number == number);
        match said {
            Statement::Ticket(new) => self.zone_key(cluster).and(self.expects_ticket(site, new)),
            Statement::PeriodKeys { identity, index, .. } => {
                self.period.as_ref()?;
                let queue = self.roster.key_queue(self.member(site, identity)?);
                (queue.wanted() == Some(*index)).then_some(*identity)
            }
            Statement::Dealings { resharing, .. } if open(*resharing)?.later.is_empty() => None,
            Statement::Dealing { resharing, .. } | Statement::Dealings { resharing, .. } => {
                (!open(*resharing)?.dealt.contains(&site)).then_some(card.member.identity)
            }
            Statement::Acknowledgment { resharing, dealer, digest } => {
                let open = open(*resharing)?;
                let (_, checkers) = open.dealings.get(dealer)?;
                let wanted = checkers.len() < cluster.quorum() && !checkers.contains(&site);
                (wanted && open.digest_of(*dealer)? == *digest)
                    .then_some(open.next[usize::from(site) - 1].identity)
            }
            Statement::Witness(key) => {
                let charter = self.charter.as_ref().filter(|c| !c.is_complete(cluster))?;
                let wanted = charter.key == *key && !charter.witnesses.contains_key(&site);
                wanted.then_some(card.member.voting_key)
            }
            Statement::Raise(_) | Statement::Uptime(_) => None,
            Statement::Tick(_) => Some(card.member.identity),
        }
    }

    /// Whether the log has use for `notice`, and it is genuine and sound. Only such a notice may
    /// take the place of another that waits for a leader.
    pub fn is_acceptable(&self, cluster: &Cluster, notice: &Notice) -> bool {
        let signer = self.expects(cluster, notice.site, &notice.statement);
        signer.is_some_and(|key| notice.is_signed_by(cluster, &key))
            && match &notice.statement {
                Statement::Ticket(new) => self.is_sound_ticket(cluster, notice.site, new),
                Statement::PeriodKeys { keys, .. } => keys.is_valid(),
                _ => true,
            }
    }

    /// Acts on a notice of the block at `height`. One that is forged, late or repeated changes nothing.
    pub(crate) fn take(&mut self, cluster: &Cluster, notice: &Notice, height: u64, time_ms: u64) {
        if !self.is_acceptable(cluster, notice) {
            return;
        }
        let site = notice.site;
        match &notice.statement {
            Statement::Ticket(new) => self.take_ticket(site, new, height, time_ms),
            Statement::PeriodKeys { identity, keys, .. } => {
                let member = *self.member(site, identity).expect("expected above");
                Arc::make_mut(&mut self.roster).key_queue_mut(&member).push(*keys);
            }
            Statement::Dealing { dealing, .. } => self.open_mut().take(site, dealing, &[]),
            Statement::Dealings { dealing, later, .. } => {
                self.open_mut().take(site, dealing, later)
            }
            Statement::Acknowledgment { dealer, .. } => {
                let open = self.open_mut();
                let (_, checkers) = open.dealings.get_mut(dealer).expect("expected above");
                checkers.insert(site);
                if checkers.len() == cluster.quorum() {
                    open.good.push(*dealer);
                }
                if open.good.len() > cluster.faults() {
                    self.begin_period(height, time_ms);
                }
            }
            Statement::Witness(_) => {
                let charter = Arc::make_mut(self.charter.as_mut().expect("expected above"));
                charter.witnesses.insert(site, notice.signature);
            }
            Statement::Raise(_) | Statement::Uptime(_) | Statement::Tick(_) => {}
        }
    }

    fn open_mut(&mut self) -> &mut OpenResharing {
        Arc::make_mut(self.open.as_mut().expect("the notice names an open resharing"))
    }

    fn begin_period(&mut self, height: u64, time_ms: u64) {
        let open = self.open.take().expect("the last acknowledgment names an open resharing");
        let number = self.period.as_ref().map_or(1, |period| period.number + 1);
        // Admitted dealings always combine, save for a sum of zero. Then another resharing opens.
        let Ok(period) = open.period(number) else { return };

        let roster = Arc::make_mut(&mut self.roster);
        for (site, next) in (1..).zip(&open.next) {
            let old = std::mem::replace(&mut roster.card_mut(site).member, *next);
            if old.identity != next.identity {
                roster.void_tickets(site, height);
            }
        }
        roster.waiting_since_ms = time_ms;
        let key = ZoneKey(period.sharing.public_key());
        self.charter.get_or_insert_with(|| Arc::new(Charter { key, witnesses: BTreeMap::new() }));
        if let Some(keys) = &mut self.keys
            && let Some(new) = period.later.iter().find(|key| key.number > keys.made)
        {
            Arc::make_mut(keys).admit(new.public());
        }
        self.period = Some(Arc::new(period));
    }

    /// Gives up a resharing that cannot finish, and opens one that is due. A resharing's number
    /// is the height at which it opens, so none is ever used twice.
    pub(crate) fn tick(&mut self, cluster: &Cluster, height: u64, time_ms: u64) {
        self.open.take_if(|open| time_ms >= open.opened_ms + RESHARING_TIMEOUT_MS);
        self.prune_key_queues();
        if self.open.is_some() || !self.is_resharing_due(time_ms) {
            return;
        }
        let mut next: Vec<Member> = self.next_members().copied().collect();
        if self.period.is_some() {
            let roster = Arc::make_mut(&mut self.roster);
            next.iter_mut().for_each(|next| *next = next.with(roster.key_queue_mut(next).pin()));
        }
        let resharing = Resharing {
            cluster: cluster.id,
            number: height,
            recipients: next.iter().map(|member| OneTimeKey(member.one_time_key)).collect(),
            previous: self.period.as_ref().map(|period| period.sharing.clone()),
        };
        let (keys, period) = (self.keys.as_deref(), self.period.as_deref());
        self.open = Some(Arc::new(OpenResharing::new(resharing, next, time_ms, keys, period)));
    }

    /// Who a resharing would deal to if it opened now.
    fn next_members(&self) -> impl Iterator<Item = &Member> {
        let Roster { sites, waiting, .. } = &*self.roster;
        sites.iter().map(|card| waiting.get(&card.id).unwrap_or(&card.member))
    }

    fn is_resharing_due(&self, time_ms: u64) -> bool {
        let roster = &self.roster;
        let all_fresh = self.next_members().all(|next| !roster.key_queue(next).unused.is_empty());
        let wait_ms = if all_fresh { GATHERING_MS } else { FRESH_KEYS_MS };
        // That makes a new key, and erases the shares of a retired one.
        let keys_differ =
            self.keys.as_ref().zip(self.period.as_ref()).is_some_and(|(keys, period)| {
                keys.later_numbers().ne(period.later.iter().map(|key| key.number))
            });
        let wanted = (keys_differ || !roster.waiting.is_empty())
            && time_ms >= roster.waiting_since_ms + wait_ms;
        wanted || self.period.is_none()
    }
}
