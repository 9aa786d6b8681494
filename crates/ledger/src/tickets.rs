//! Which tickets count, so that brief use of a site key gives only a brief hold on the site.
//!
//! A ticket carries a whole seal, whose signature nobody can know in advance. So it shows that
//! the site key was used after that seal was made.
//!
//! - A ticket replaces a waiting one only if its seal is later.
//! - Rule: a ticket is void, even while it waits, once its site's incarnation has changed since its
//!   seal. Of all that a thief signs at one time, one at most ever comes into force.
//! - Rule: a ticket is also void if its seal is older than its machine's order. A machine may have
//!   been ordered before, and the log forgets the limits of one that has left the roster.
//! - Its number lies above the one in force, but not so far that a thief could use the numbers up.
//! - Each resharing costs the whole cluster work and keys, so a site's tickets have a rate limit.

use crate::{Affairs, Candidacy, Cluster, Roster, Site};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// The most by which a ticket's number may exceed that of the incarnation in force.
pub const MAX_INCARNATION_STEP: u64 = 1 << 24;

/// A token bucket: a site gains one ticket in this time, and can save up so many.
const TICKET_INTERVAL_MS: u64 = 5_000;
const TICKET_BURST: u64 = 8;

/// What the tickets under one site key must meet.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TicketLimits {
    /// The lowest height that the next ticket's seal may have.
    min_seal_height: u64,
    /// The steady time at which the token bucket is full again.
    full_at_ms: u64,
}

impl Roster {
    /// A ticket under this site key is void if its seal is lower than this.
    pub fn min_seal_height(&self, site_key: &[u8; 32]) -> u64 {
        self.ticket_limits.get(site_key).map_or(0, |limits| limits.min_seal_height)
    }

    /// The number of the incarnation in force on the machine with this site key. Each machine
    /// numbers its own, so that of a pending one is 0.
    pub fn active_number(&self, site_key: &[u8; 32]) -> u64 {
        let card = self.sites.iter().find(|card| card.site_key == *site_key);
        card.map_or(0, |card| card.member.incarnation)
    }

    /// The block at `height` has put a new incarnation of `site` in force.
    pub(crate) fn void_tickets(&mut self, site: Site, height: u64) {
        self.waiting.remove(&site);
        let site_key = self.ticket_key(site).expect("the site is in the roster");
        self.void_tickets_under(site_key, height);
    }

    /// No ticket under this site key counts any more if its seal is below `height`.
    pub(crate) fn void_tickets_under(&mut self, site_key: [u8; 32], height: u64) {
        self.ticket_limits.entry(site_key).or_default().min_seal_height = height;
    }
}

impl Affairs {
    /// If the log has use for this ticket now: the site key that must have signed it.
    pub(crate) fn expects_ticket(&self, site: Site, new: &Candidacy) -> Option<[u8; 32]> {
        let site_key = self.roster.ticket_key(site)?;
        let step = new.member.incarnation.checked_sub(self.roster.active_number(&site_key))?;
        // Rule: quorums count sites, so no key may stand for two of them.
        let is_expected =
            self.incarnations().all(|(_, known)| known.identity != new.member.identity)
                && (1..=MAX_INCARNATION_STEP).contains(&step)
                && new.seal.claim.height >= self.roster.min_seal_height(&site_key);
        is_expected.then_some(site_key)
    }

    /// Whether the candidate's keys are sound and meant for `site`, and its seal is genuine.
    pub(crate) fn is_sound_ticket(&self, cluster: &Cluster, site: Site, new: &Candidacy) -> bool {
        new.is_valid(&cluster.id, site)
            && self.zone_key(cluster).is_some_and(|key| new.seal.verify(&cluster.origin, &key))
    }

    /// Lets an accepted ticket wait for a resharing, unless its site is over its rate. A candidate
    /// presents its ticket until it is logged, so that only delays it.
    pub(crate) fn take_ticket(&mut self, site: Site, new: &Candidacy, height: u64, time_ms: u64) {
        let site_key = self.roster.ticket_key(site).expect("the ticket was accepted");
        let limits = self.roster.ticket_limits.get(&site_key).copied().unwrap_or_default();
        let full_at_ms = limits.full_at_ms.max(time_ms) + TICKET_INTERVAL_MS;
        // A seal from above this height was made in a rescue, and would bar all true ones.
        if full_at_ms > time_ms + TICKET_BURST * TICKET_INTERVAL_MS
            || new.seal.claim.height >= height
        {
            return;
        }
        let roster = Arc::make_mut(&mut self.roster);
        let site_keys: Vec<_> = roster.cards().map(|card| card.site_key).collect();
        roster.ticket_limits.retain(|key, _| site_keys.contains(key));
        let min_seal_height = new.seal.claim.height + 1;
        roster.ticket_limits.insert(site_key, TicketLimits { min_seal_height, full_at_ms });
        if roster.waiting.is_empty() {
            roster.waiting_since_ms = time_ms;
        }
        roster.waiting.insert(site, new.member);
    }
}
