//! Moves a site to another machine, without ever taking a working site out of the cluster.
//!
//! 1. An order makes the new machine's card *pending*. The old machine stays in the roster: it is
//!    dialled, votes, recovers, and can testify in a rescue. The new one may fetch the zone.
//! 2. The new machine's first ticket shows that it runs and has caught up. From then on only its
//!    tickets count for the site, so a hostile old warden cannot outbid it.
//! 3. The resharing that deals to the new machine puts its card in the roster. While it is open, the
//!    site counts towards a read lease only if both machines grant one.
//!
//! Rule: one card is pending at a time, and until step 3 the operators can cancel it.

use crate::{Affairs, Cluster, Member, Notice, OpenResharing, Roster, Site, SiteCard, Statement};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// A replacement that has been ordered, and has not taken effect.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Pending {
    /// The new machine's card. Its `member` is not used.
    pub card: SiteCard,
    /// The identity of the old machine's last incarnation, once the new machine has a ticket.
    outgoing: Option<[u8; 32]>,
}

/// What a machine, known by its site key, is to a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenure {
    /// The machine is its site.
    InForce,
    /// The machine is to replace its site's present one.
    Pending,
    /// The machine has been replaced, its order was cancelled, or it was never ordered.
    Absent,
}

impl Roster {
    /// The cards in force, and then the pending one.
    pub fn cards(&self) -> impl Iterator<Item = &SiteCard> {
        self.sites.iter().chain(self.pending.iter().map(|pending| &pending.card))
    }

    /// What the machine with this site key is to the cluster.
    pub fn tenure(&self, site_key: &[u8; 32]) -> Tenure {
        match self.cards().position(|card| card.site_key == *site_key) {
            Some(index) if index < self.sites.len() => Tenure::InForce,
            Some(_) => Tenure::Pending,
            None => Tenure::Absent,
        }
    }

    /// The card of the machine whose tickets count for `site`.
    fn ticketing_card(&self, site: Site) -> Option<&SiteCard> {
        let pending = self.pending.as_ref().filter(|pending| pending.outgoing.is_some());
        pending.map(|pending| &pending.card).filter(|card| card.id == site).or(self.card(site))
    }

    /// The key that must sign a ticket for `site`.
    pub(crate) fn ticket_key(&self, site: Site) -> Option<[u8; 32]> {
        self.ticketing_card(site).map(|card| card.site_key)
    }

    /// Whether `member` runs on a machine whose replacement has a ticket. Each machine numbers its
    /// own incarnations, since a hostile warden may have used the numbers up.
    fn is_outgoing(&self, member: &Member) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.outgoing == Some(member.identity))
    }

    /// The card of the machine that runs `member`, one of [`Affairs::incarnations`].
    pub fn machine_of(&self, site: Site, member: &Member) -> Option<&SiteCard> {
        if self.is_outgoing(member) { self.card(site) } else { self.ticketing_card(site) }
    }

    /// Whether `member` is in force, or waits, on the machine with this site key.
    pub fn names(&self, site_key: &[u8; 32], member: &Member) -> bool {
        let in_force = self.sites.iter().map(|card| (card.id, &card.member));
        let mut named = in_force.chain(self.waiting.iter().map(|(site, it)| (*site, it)));
        named.any(|(site, it)| {
            (it.incarnation, it.identity) == (member.incarnation, member.identity)
                && self.machine_of(site, it).is_some_and(|card| card.site_key == *site_key)
        })
    }
}

impl Affairs {
    /// Those of [`Self::incarnations`] that run on the machine with this site key.
    pub fn incarnations_of(&self, site_key: &[u8; 32]) -> impl Iterator<Item = &Member> {
        self.incarnations().filter_map(move |(site, member)| {
            (self.roster.machine_of(site, member)?.site_key == *site_key).then_some(member)
        })
    }

    /// If the open resharing would move a site: the identities on its old machine and on its new one.
    pub fn moving(&self) -> Option<[[u8; 32]; 2]> {
        let Pending { card, outgoing } = self.roster.pending.as_ref()?;
        let (old, new) =
            ((*outgoing)?, self.open.as_ref()?.next[usize::from(card.id) - 1].identity);
        (old != new).then_some([old, new])
    }

    /// Whether a replica may acknowledge dealings, if it knows that a quorum has released the
    /// versions up to `released_height`.
    ///
    /// Rule: a site moves only once no lease rests on its old machine's grants alone. That is so when
    /// a quorum has released the version that opened the resharing, since every holder has fenced it.
    pub fn may_acknowledge(&self, released_height: u64) -> bool {
        let is_released = |open: &Arc<OpenResharing>| open.resharing.number <= released_height;
        self.moving().is_none() || self.open.as_ref().is_some_and(is_released)
    }

    /// As [`Self::expects`], but also knows the first ticket of a pending machine.
    pub fn signer_of(&self, cluster: &Cluster, notice: &Notice) -> Option<[u8; 32]> {
        let switched = self.switched_by(cluster, notice);
        switched.as_ref().unwrap_or(self).expects(cluster, notice.site, &notice.statement)
    }

    /// Whether the log has use for `notice` now, and it is genuine and sound.
    pub fn accepts(&self, cluster: &Cluster, notice: &Notice) -> bool {
        self.switched_by(cluster, notice).as_ref().unwrap_or(self).is_acceptable(cluster, notice)
    }

    /// Acts on a finalized notice, and moves the pending replacement on.
    pub(crate) fn take_notice(
        &mut self,
        cluster: &Cluster,
        notice: &Notice,
        height: u64,
        time_ms: u64,
    ) {
        match self.switched_by(cluster, notice) {
            Some(mut switched) => {
                switched.take(cluster, notice, height, time_ms);
                if switched.roster.waiting.contains_key(&notice.site) {
                    *self = switched;
                }
            }
            None => self.take(cluster, notice, height, time_ms),
        }
        self.complete_replacement();
    }

    /// If `notice` is the pending machine's first ticket: these affairs, with that machine's
    /// tickets counting in place of the old one's.
    fn switched_by(&self, cluster: &Cluster, notice: &Notice) -> Option<Self> {
        let Pending { card, outgoing: None } = self.roster.pending.as_ref()? else { return None };
        let is_ticket = card.id == notice.site && matches!(notice.statement, Statement::Ticket(_));
        (is_ticket && notice.is_signed_by(cluster, &card.site_key)).then(|| {
            let mut switched = self.clone();
            switched.forget_tickets(card.id);
            let roster = Arc::make_mut(&mut switched.roster);
            let outgoing = Some(roster.card_mut(card.id).member.identity);
            roster.pending = Some(Pending { card: card.clone(), outgoing });
            switched
        })
    }

    /// Puts the pending card in force, if a resharing has just replaced the outgoing incarnation.
    fn complete_replacement(&mut self) {
        let Some(Pending { card, outgoing: Some(identity) }) = &self.roster.pending else { return };
        if self.roster.site_of(identity).is_none() {
            let (card, roster) = (card.clone(), Arc::make_mut(&mut self.roster));
            let in_force = roster.card_mut(card.id);
            *in_force = SiteCard { member: in_force.member, ..card };
            roster.pending = None;
        }
    }

    /// The block at `height` has ordered `card`.
    pub(crate) fn begin_replacement(&mut self, card: SiteCard, height: u64) {
        let roster = Arc::make_mut(&mut self.roster);
        roster.void_tickets_under(card.site_key, height);
        roster.pending = Some(Pending { card, outgoing: None });
    }

    pub(crate) fn cancel_replacement(&mut self) {
        let pending = Arc::make_mut(&mut self.roster).pending.take();
        if let Some(Pending { card, outgoing: Some(_) }) = pending {
            self.forget_tickets(card.id);
        }
    }

    /// Drops the site's waiting ticket, and an open resharing that would put one of its tickets in
    /// force. Other sites' tickets still wait, and open another.
    fn forget_tickets(&mut self, site: Site) {
        let roster = Arc::make_mut(&mut self.roster);
        roster.waiting.remove(&site);
        let in_force = roster.card_mut(site).member.identity;
        self.open.take_if(|open| open.next[usize::from(site) - 1].identity != in_force);
    }
}
