//! The state of the key at all sites, and the rules by which it changes.
//!
//! Resharings are numbered from 1, and key generation is number 0. A key period has the number of
//! the resharing that began it. A pair of period keys opens the dealings of each resharing that has
//! pinned it, and votes in the period that such a resharing begins. So a set of resharings says all
//! that a site's secrets, or a thief's loot, are good for.

use super::{Erasure, Fix, Scenario};
use std::fmt;

/// A set of resharings.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Resharings(u8);

impl Resharings {
    pub const MAX: u8 = 7;

    fn of(number: u8) -> Self {
        Self(1 << number)
    }

    pub fn has(self, number: u8) -> bool {
        self.0 & 1 << number != 0
    }

    pub fn iter(self) -> impl DoubleEndedIterator<Item = u8> {
        (0..=Self::MAX).filter(move |number| self.has(*number))
    }

    fn add(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl FromIterator<u8> for Resharings {
    fn from_iter<I: IntoIterator<Item = u8>>(numbers: I) -> Self {
        Self(numbers.into_iter().fold(0, |set, number| set | 1 << number))
    }
}

impl fmt::Debug for Resharings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// Who has the private keys of the candidate that a ticket names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Holder {
    Site,
    Thief,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Presence {
    /// It stores each seal, erases and logs new keys at once.
    Current,
    /// It does nothing, for any length of time.
    Away,
    /// It is back, and stores and erases, but has not logged new keys yet.
    Back,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Site {
    pub presence: Presence,
    /// The key period of its stored version.
    pub stored: u8,
    /// What the shares and period keys on its disk are good for.
    pub secrets: Resharings,
    /// The key periods whose rosters name an identity on its disk. This is tracked only if
    /// identities can vote.
    identities: Resharings,
    /// Pairs of period keys that are on the log, and that no resharing has pinned.
    unused_keys: u8,
    /// What the pair that will be pinned next has served already.
    next_key_served: Resharings,
    /// It has run out of keys, which raises an alert.
    pub has_reused_key: bool,
    pub waiting: Option<Holder>,
    pub pinned: Option<Holder>,

    /// The thief has the incarnation in force, and so all keys that it has or will make.
    pub is_held: bool,
    /// The thief has a ticket for keys of its own, which the log would still accept.
    pub has_forged_ticket: bool,
    pub stolen: Resharings,
    stolen_identities: Resharings,
    /// There was a break-in, and no successor from its own warden has come into force since.
    pub is_exposed: bool,
    /// The key periods in which it counts against the attacker's bound.
    pub exposed_in: Resharings,
}

/// The log, and the sites in sorted order, since it does not matter which is which.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub sites: Vec<Site>,
    /// The number of the last resharing that was opened.
    pub opened: u8,
    pub is_open: bool,
    /// The resharings whose last acknowledgment is finalized.
    pub finished: Resharings,
    /// The key period that the newest seal shows.
    pub sealed: u8,
    pub has_acted_on_false_block: bool,
}

/// One transition. A number is a position in the sorted sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The site's warden signs a ticket for a clean candidate, and the log takes it.
    Ticket(usize),
    /// A resharing opens and is sealed. Its dealings become public.
    Open,
    /// It is abandoned.
    TimeOut,
    /// Its last acknowledgment is finalized.
    Finish,
    /// The shares of the old period seal the version that begins the new one.
    Seal,
    /// The site goes down, or is cut off.
    Leave(usize),
    /// It erases its secrets meanwhile, if the scenario has an [`Erasure`].
    Erase(usize),
    /// It comes back, and stores the newest seal.
    Return(usize),
    /// It logs new period keys.
    LogKeys(usize),
    /// The thief takes the site's replica and all its secrets, and uses the site key for a moment.
    BreakIn {
        /// The site.
        site: usize,
        /// The thief takes the candidate that has a ticket too.
        with_candidate: bool,
    },
    /// The log takes a ticket that the thief has signed.
    ForgedTicket(usize),
    /// The thief finalizes a false block for a site that is cut off.
    FalseBlock(usize),
}

impl Cluster {
    pub fn new(scenario: &Scenario) -> Self {
        let none = Resharings::default();
        let site = Site {
            presence: Presence::Current,
            stored: 0,
            secrets: Resharings::of(0),
            identities: if scenario.has(Fix::VotingKeys) { none } else { Resharings::of(0) },
            unused_keys: scenario.spare_keys,
            next_key_served: none,
            has_reused_key: false,
            waiting: None,
            pinned: None,
            is_held: false,
            has_forged_ticket: false,
            stolen: none,
            stolen_identities: none,
            is_exposed: false,
            exposed_in: none,
        };
        let (sites, finished) = (vec![site; scenario.sites()], Resharings::of(0));
        Self {
            sites,
            opened: 0,
            is_open: false,
            finished,
            sealed: 0,
            has_acted_on_false_block: false,
        }
    }

    pub fn count(&self, condition: impl Fn(&Site) -> bool) -> usize {
        self.sites.iter().filter(|site| condition(site)).count()
    }

    /// The key period that resharing `number` has begun, or else the one in which it was opened.
    fn period_of(&self, number: u8) -> u8 {
        self.finished.iter().rfind(|period| *period <= number).unwrap_or_default()
    }

    pub fn period(&self) -> u8 {
        self.period_of(self.opened)
    }

    /// Whether `step` can happen now. The thief's sites help the log whenever that suits it.
    pub fn allows(&self, scenario: &Scenario, step: Step) -> bool {
        let has_share = |it: &Site| it.presence != Presence::Away && it.secrets.has(self.sealed);
        let has_quorum = self.count(has_share) >= scenario.quorum();
        let can_log = has_quorum && self.sealed == self.period();
        let is_unerased =
            |it: &Site| it.presence == Presence::Away && it.secrets != Resharings::default();
        let awaits_lease = scenario.erasure == Some(Erasure::Lease) && self.count(is_unerased) > 0;
        match step {
            Step::Finish | Step::Seal if awaits_lease => false,
            Step::Erase(site) => scenario.erasure.is_some() && is_unerased(&self.sites[site]),
            Step::Ticket(site) => can_log && self.sites[site].presence != Presence::Away,
            Step::Open => can_log && !self.is_open && self.count(|it| it.waiting.is_some()) > 0,
            Step::TimeOut => can_log && self.is_open,
            Step::Finish => {
                let checks =
                    |it: &Site| it.presence != Presence::Away && it.secrets.has(self.opened);
                can_log && self.is_open && self.count(checks) >= scenario.quorum()
            }
            Step::Seal => has_quorum && self.sealed != self.period(),
            Step::Leave(site) => self.sites[site].presence != Presence::Away,
            Step::Return(site) => self.sites[site].presence == Presence::Away,
            Step::LogKeys(site) => can_log && self.sites[site].presence == Presence::Back,
            Step::BreakIn { site, with_candidate } => {
                !with_candidate || self.sites[site].waiting.is_some()
            }
            Step::ForgedTicket(site) => can_log && self.sites[site].has_forged_ticket,
            Step::FalseBlock(site) => self.can_fool(scenario, &self.sites[site]),
        }
    }

    /// The thief needs a quorum of votes of the victim's key period. Up to f correct sites have
    /// missed the real block, and may vote for the false one.
    fn can_fool(&self, scenario: &Scenario, victim: &Site) -> bool {
        let period = victim.stored;
        let is_stolen = |it: &Site| it.stolen.has(period) || it.stolen_identities.has(period);
        let is_cut_off =
            |it: &Site| it.presence == Presence::Away && it.stored == period && !is_stolen(it);
        let votes = self.count(is_stolen) + self.count(is_cut_off).min(scenario.faults);
        is_cut_off(victim) && votes >= scenario.quorum()
    }

    pub fn take(&mut self, scenario: &Scenario, step: Step) {
        match step {
            Step::Ticket(site) => {
                // Tickets are ordered by their seals, and this one's is newer than the thief's.
                self.sites[site].waiting = Some(Holder::Site);
                self.sites[site].has_forged_ticket &= !scenario.has(Fix::TicketsCarrySeals);
            }
            Step::Open => {
                (self.opened, self.is_open) = (self.opened + 1, true);
                self.sites.iter_mut().for_each(|site| site.pin(scenario, self.opened));
            }
            Step::TimeOut => {
                self.is_open = false;
                self.sites.iter_mut().for_each(|site| site.pinned = None);
            }
            Step::Finish => {
                self.is_open = false;
                self.finished.add(Resharings::of(self.opened));
                self.sites.iter_mut().for_each(|site| site.begin_period(scenario, self.opened));
            }
            Step::Seal => self.sealed = self.period(),
            Step::Leave(site) => self.sites[site].presence = Presence::Away,
            Step::Erase(site) => self.sites[site].secrets = Resharings::default(),
            Step::Return(site) => self.sites[site].presence = Presence::Back,
            Step::LogKeys(site) => self.sites[site].presence = Presence::Current,
            Step::BreakIn { site, with_candidate } => self.break_in(scenario, site, with_candidate),
            Step::ForgedTicket(site) => self.sites[site].waiting = Some(Holder::Thief),
            Step::FalseBlock(site) => {
                // The site signs what the block says. If the block opens a resharing, it may deal.
                self.has_acted_on_false_block = true;
                if !scenario.has(Fix::DealsOnlyWhenSealed) {
                    let site = &mut self.sites[site];
                    site.stolen.add(Resharings::of(site.stored));
                }
            }
        }
        self.follow_the_log(scenario);
    }

    /// What each site that is in reach does by itself.
    fn follow_the_log(&mut self, scenario: &Scenario) {
        let (period, sealed) = (self.period(), self.sealed);
        let oldest = if scenario.has(Fix::ErasesOnlyWhenSealed) { sealed } else { period };
        let in_use = [oldest, period].into_iter().chain(self.is_open.then_some(self.opened));
        let in_use: Resharings = in_use.collect();
        for site in self.sites.iter_mut().filter(|site| site.presence != Presence::Away) {
            if site.presence == Presence::Current && sealed == period {
                site.log_keys(scenario, period);
            }
            site.stored = sealed;
            site.secrets.0 &= in_use.0 | site.next_key_served.0;
            site.has_reused_key &= site.secrets.0 & !in_use.0 != 0 || site.unused_keys == 0;
        }
    }

    /// A theft counts from the oldest key period whose secrets the site still has. Abandoned
    /// resharings count only at a site that has raised the alert for a reused key.
    fn break_in(&mut self, scenario: &Scenario, index: usize, with_candidate: bool) {
        let mut site = self.sites[index];
        let counts = |number: &u8| site.has_reused_key || self.finished.has(*number);
        let since = site.secrets.iter().find(counts).map_or(site.stored, |it| self.period_of(it));
        let is_late = scenario.late_thefts && site.presence == Presence::Away;
        let since = if is_late { self.sealed } else { since };
        site.exposed_in.add(self.finished.iter().filter(|period| *period >= since).collect());
        (site.is_exposed, site.is_held, site.has_forged_ticket) = (true, true, true);
        let mut loot = site.secrets;
        if with_candidate {
            (site.waiting, site.pinned) =
                (Some(Holder::Thief), site.pinned.and(Some(Holder::Thief)));
        } else if site.pinned.is_some() {
            loot.0 &= !Resharings::of(self.opened).0;
        }
        site.stolen.add(loot);
        site.stolen_identities.add(site.identities);
        self.sites[index] = site;
    }
}

impl Site {
    /// A candidate is taken to have a new pair for each resharing.
    fn pin(&mut self, scenario: &Scenario, number: u8) {
        let resharing = Resharings::of(number);
        self.pinned = self.waiting;
        if self.pinned.is_none() {
            if !scenario.has(Fix::KeysServeOnce) {
                self.next_key_served.add(resharing);
            } else if self.unused_keys > 1 {
                self.unused_keys -= 1;
            } else if self.unused_keys == 1 || scenario.has(Fix::DealsUnderLastKey) {
                self.has_reused_key |= self.unused_keys == 0;
                self.unused_keys = 0;
                self.next_key_served.add(resharing);
            } else {
                return;
            }
        }
        self.secrets.add(resharing);
        if self.pinned.map_or(self.is_held, |holder| holder == Holder::Thief) {
            self.stolen.add(resharing);
        }
    }

    fn begin_period(&mut self, scenario: &Scenario, number: u8) {
        if let Some(holder) = self.pinned.take() {
            self.is_held = holder == Holder::Thief;
            self.is_exposed &= self.is_held;
            (self.unused_keys, self.next_key_served) = (scenario.spare_keys, Resharings::default());
            self.identities = Resharings::default();
            // Rule: a ticket is void, even while it waits, once the site's incarnation has changed.
            self.has_forged_ticket &= !scenario.has(Fix::TicketsCarrySeals);
            let is_void =
                scenario.has(Fix::TicketsCarrySeals) && scenario.has(Fix::WaitingTicketsLapse);
            self.waiting.take_if(|waiting| is_void || *waiting == holder);
        }
        if !scenario.has(Fix::VotingKeys) {
            self.identities.add(Resharings::of(number));
        }
        if self.is_exposed {
            self.exposed_in.add(Resharings::of(number));
        }
    }

    fn log_keys(&mut self, scenario: &Scenario, period: u8) {
        if scenario.has(Fix::KeysServeOnce) || self.next_key_served.has(period) {
            (self.unused_keys, self.next_key_served) = (scenario.spare_keys, Resharings::default());
        }
    }
}
