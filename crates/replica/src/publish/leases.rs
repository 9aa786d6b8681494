//! The lease rule of DESIGN.md, section 5, with no clock and no socket: events in, messages out.
//!
//! A replica that answers holds grants from 2f + 1 sites, and a version is exposed only when
//! 2f + 1 have released it. One honest site is in both groups. It released the version either
//! before it granted, and then its grant said so, or after the holder had fenced it.
//!
//! Heights here are those of versions. Times are on this replica's own monotonic clock.

use super::{lateness::Lateness, reach::Reach};
use crate::{links::Peer, shared::Identity, timing::Timing};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

/// A grantor keeps its promise this much longer than it says, for clocks that run 1% fast or slow.
const DRIFT_PERCENT: u32 = 3;
/// Floors of one site's grants that this replica has yet to reach.
const MAX_UNREACHED_GRANTS: usize = 32;
/// A lease is asked for this many times within its length, so that one lost ask costs nothing.
pub const ASKS_PER_LEASE: u32 = 4;
/// On a network far slower than its setting, a query may wait for so many lease times.
const SLOW_WAIT_LEASES: u32 = 3;

/// Names one run of a replica. Fences and grants do not outlive it.
pub type Run = [u8; 16];

/// Every message says where its sender stands.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Message {
    /// The sender's.
    pub run: Run,
    /// The sender gives no unmarked answer that lacks a version up to this.
    pub fenced: u64,
    /// Nor does any holder of its grants.
    pub released: u64,
    /// What else it has to say.
    pub body: Body,
}

/// The kinds of message.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// Nothing more.
    Status,
    /// Asks for a grant.
    Ask {
        /// On the sender's clock.
        at_us: u64,
    },
    /// Answers an ask.
    Grant {
        /// The run that asked.
        to: Run,
        /// As in the ask.
        asked_at_us: u64,
        /// Counted from then. Zero for a peer that fences late.
        length_us: u64,
        /// What the holder must have fenced before it may use the grant.
        floor: u64,
    },
}

/// One replica's side of the rule: it is both holder and grantor.
pub struct Leases {
    me: Peer,
    run: Run,
    quorum: usize,
    timing: Timing,
    fenced: u64,
    released: u64,
    /// Released by a quorum.
    agreed: u64,
    /// What peers were last told: fenced and released.
    told: (u64, u64),
    surrendered: bool,
    /// Grants that this site gave before this run, and that it has forgotten, end by then.
    forgotten_until: Option<Duration>,
    /// Above all that this site released before this run.
    start_floor: Option<u64>,
    /// This replica is among them.
    peers: BTreeMap<Identity, Holder>,
    grants: BTreeMap<Site, Grants>,
    /// How far a quorum's grants reach.
    lease_until: Duration,
    reach: Reach,
    lateness: Lateness,
    outbox: Vec<(Option<Identity>, Message)>,
}

#[derive(Default)]
struct Holder {
    site: Site,
    run: Run,
    fenced: u64,
    released: u64,
    heard_at: Duration,
    promised_until: Duration,
    /// What is still owed to its earlier runs: the least that they fenced, and until when.
    earlier: Option<(u64, Duration)>,
}

impl Holder {
    /// The most that may be released for its sake.
    fn limit(&self, now: Duration) -> Option<u64> {
        let promises = [Some((self.fenced, self.promised_until)), self.earlier];
        promises
            .into_iter()
            .flatten()
            .filter(|(_, until)| *until > now)
            .map(|(fenced, _)| fenced)
            .min()
    }
}

#[derive(Default)]
struct Grants {
    usable: Term,
    /// Usable once this replica has fenced each floor.
    unreached: BTreeMap<u64, Term>,
    /// The latest ask that was granted at all.
    asked_at: Duration,
    /// From the ask to the grant, the last time.
    round_trip: Duration,
}

/// The latest times of some grants from one site.
#[derive(Clone, Copy, Default)]
struct Term {
    asked_at: Duration,
    /// Queries that arrived by then are covered, as far as this site goes.
    until: Duration,
}

impl Term {
    fn join(self, other: Self) -> Self {
        Self { asked_at: self.asked_at.max(other.asked_at), until: self.until.max(other.until) }
    }
}

impl Leases {
    /// `fenced` is the height of the version found on disk.
    pub fn new(me: Peer, run: Run, quorum: usize, timing: Timing, fenced: u64) -> Self {
        Self {
            me,
            run,
            quorum,
            timing,
            fenced,
            released: 0,
            agreed: 0,
            told: (0, 0),
            surrendered: false,
            forgotten_until: None,
            start_floor: None,
            peers: BTreeMap::new(),
            grants: BTreeMap::new(),
            lease_until: Duration::ZERO,
            reach: Reach::default(),
            lateness: Lateness::new(timing),
            outbox: Vec::new(),
        }
    }

    /// Rule: after its own start a replica releases nothing for one lease time...
    pub fn start(&mut self, now: Duration) {
        self.forgotten_until.get_or_insert(now + promise(self.timing.lease));
    }

    /// ...and grants nothing until it has fenced a block proposed since, as it now has.
    pub fn greet(&mut self) {
        self.start_floor.get_or_insert(self.fenced);
    }

    /// Whether it gives grants.
    pub fn is_greeted(&self) -> bool {
        self.start_floor.is_some()
    }

    /// What f + 1 sites have fenced. To put that off would soon make this replica late.
    pub fn awaited(&self) -> u64 {
        self.of_sites(self.quorum.div_ceil(2), |peer| peer.fenced)
    }

    /// Queries must see these fences before the next messages are sent.
    pub fn fence(&mut self, height: u64) {
        self.fenced = self.fenced.max(height);
    }

    /// This replica answers no more. Queries must see that before the next messages are sent.
    pub fn surrender(&mut self) {
        self.surrendered = true;
    }

    /// Asks every site for a grant. `routine` asks are those made by the clock, not for a query.
    pub fn ask(&mut self, now: Duration, routine: bool) {
        if !self.surrendered {
            if routine {
                self.reach.asked();
            }
            self.broadcast(Body::Ask { at_us: now.as_micros() as u64 }, now);
        }
    }

    /// For one that does not ask yet: a link that carries nothing is taken for dead.
    pub fn keep_alive(&mut self, now: Duration) {
        self.broadcast(Body::Status, now);
    }

    /// Takes a peer's message.
    pub fn receive(&mut self, from: Peer, message: Message, now: Duration) {
        let holder = self.peers.entry(from.identity).or_default();
        if holder.run != message.run {
            // Messages of two runs may cross, so what one fenced never counts for the other.
            let until =
                holder.earlier.map_or(holder.promised_until, |e| e.1.max(holder.promised_until));
            let earlier = holder.limit(now).map(|fenced| (fenced, until));
            *holder = Holder { site: from.site, run: message.run, earlier, ..Holder::default() };
        }
        holder.site = from.site;
        holder.heard_at = now;
        holder.fenced = holder.fenced.max(message.fenced);
        holder.released = holder.released.max(message.released);
        match message.body {
            Body::Ask { at_us } => self.grant(from, message.run, at_us, now),
            Body::Grant { to, asked_at_us, length_us, floor } if to == self.run => {
                // Rule: a grant counts from when it was asked for.
                let length = Duration::from_micros(length_us).min(self.timing.lease);
                let asked_at = Duration::from_micros(asked_at_us).min(now);
                let grants = self.grants.entry(from.site).or_default();
                (grants.asked_at, grants.round_trip) =
                    (asked_at.max(grants.asked_at), now - asked_at);
                // The lowest floors stay. One that trails would otherwise never reach any.
                if grants.unreached.len() >= MAX_UNREACHED_GRANTS {
                    grants.unreached.pop_last();
                }
                let term = grants.unreached.entry(floor).or_default();
                *term = term.join(Term { asked_at, until: asked_at + length });
            }
            Body::Grant { .. } | Body::Status => {}
        }
    }

    fn grant(&mut self, to: Peer, run: Run, asked_at_us: u64, now: Duration) {
        let Some(start_floor) = self.start_floor else { return };
        let holder = self.peers.get_mut(&to.identity).expect("it has just been heard");
        let is_me = to.identity == self.me.identity;
        // Its earlier runs count too. Otherwise it could prolong what they hold up by asking anew.
        let fenced = holder.limit(now).map_or(holder.fenced, |limit| limit.min(holder.fenced));
        let length =
            if is_me { self.timing.lease } else { self.lateness.lease_for(to.site, fenced, now) };
        holder.promised_until = holder.promised_until.max(now + promise(length));
        let floor = self.released.max(start_floor);
        let grant = self.message(Body::Grant {
            to: run,
            asked_at_us,
            length_us: length.as_micros() as u64,
            floor,
        });
        match is_me {
            true => self.receive(to, grant, now),
            false => self.outbox.push((Some(to.identity), grant)),
        }
    }

    /// Draws all conclusions from the events since the last call.
    pub fn settle(&mut self, now: Duration) {
        self.receive(self.me, self.message(Body::Status), now);
        let forget_before = now.saturating_sub(self.timing.lease * 2);
        self.peers.retain(|_, peer| peer.heard_at >= forget_before);

        // Rule: release a version when every holder has fenced it, or its grant has run out.
        if self.forgotten_until.is_some_and(|until| until <= now) {
            let limits = self.peers.values().filter_map(|peer| peer.limit(now));
            self.released = self.released.max(limits.fold(self.fenced, u64::min));
            self.receive(self.me, self.message(Body::Status), now);
        }
        self.agreed = self.agreed.max(self.of_quorum(|peer| peer.released));
        let holders = self.peers.values().filter_map(|peer| Some((peer.site, peer.limit(now)?)));
        self.lateness.observe(self.of_quorum(|peer| peer.fenced).min(self.fenced), holders, now);

        // Rule: a grant counts only once the holder has fenced all that the grantor had released.
        for grants in self.grants.values_mut() {
            let reached = grants.unreached.extract_if(..=self.fenced, |_, _| true);
            grants.usable = reached.map(|(_, term)| term).fold(grants.usable, Term::join);
        }
        self.extend_lease(now);
        let Message { fenced, released, .. } = self.message(Body::Status);
        if self.told != (fenced, released) {
            self.broadcast(Body::Status, now);
        }
    }

    fn extend_lease(&mut self, now: Duration) {
        let of_quorum = |time: fn(&Grants) -> Duration| {
            kth_greatest(self.grants.values().map(time), self.quorum)
        };
        self.lease_until = of_quorum(|grants| grants.usable.until);
        let (granted, usable) = (of_quorum(|g| g.asked_at), of_quorum(|g| g.usable.asked_at));
        self.reach.observe(granted, usable, self.lease_until, now);
    }

    fn of_quorum(&self, height: impl Fn(&Holder) -> u64) -> u64 {
        self.of_sites(self.quorum, height)
    }

    /// The most that so many have reached. Rule: it counts sites, never incarnations.
    fn of_sites(&self, count: usize, height: impl Fn(&Holder) -> u64) -> u64 {
        let mut by_site = BTreeMap::new();
        for peer in self.peers.values() {
            let best = by_site.entry(peer.site).or_insert(0);
            *best = height(peer).max(*best);
        }
        kth_greatest(by_site.into_values(), count)
    }

    /// Queries that arrived by then may be answered unmarked.
    pub fn lease_until(&self) -> Duration {
        if self.surrendered { Duration::ZERO } else { self.lease_until }
    }

    /// How long a query may wait. Where f + 1 sites take more than a lease to grant one, the
    /// network is far slower than its setting, and with the usual limit no answer would be fresh.
    pub fn wait_limit(&self, is_unsteady: bool) -> Duration {
        let round_trips = self.grants.values().map(|grants| grants.round_trip);
        let is_slow = kth_greatest(round_trips, self.quorum.div_ceil(2)) > self.timing.lease;
        match () {
            _ if is_slow => self.timing.lease * SLOW_WAIT_LEASES,
            _ if is_unsteady => self.timing.lease * 3 / 4,
            _ => self.timing.query_wait,
        }
    }

    /// Its grants are too short to last until the next routine ask.
    pub fn is_running_low(&self, now: Duration) -> bool {
        !self.is_cut_off() && self.lease_until < now + self.timing.lease / 2
    }

    /// Versions up to this may be exposed, once they are sealed and stored.
    pub fn agreed(&self) -> u64 {
        self.agreed.min(self.fenced)
    }

    /// Whether it is of no use for a query to wait for a lease.
    pub fn is_cut_off(&self) -> bool {
        self.surrendered || self.reach.is_cut_off()
    }

    /// Whether `site` has spoken within the last two lease times.
    pub fn hears(&self, site: Site) -> bool {
        self.peers.values().any(|peer| peer.site == site)
    }

    /// What to send: each to one peer, or to all.
    pub fn take_messages(&mut self) -> Vec<(Option<Identity>, Message)> {
        std::mem::take(&mut self.outbox)
    }

    fn message(&self, body: Body) -> Message {
        // One that answers nothing has, in effect, fenced everything.
        let fenced = if self.surrendered { u64::MAX } else { self.fenced };
        Message { run: self.run, fenced, released: self.released, body }
    }

    fn broadcast(&mut self, body: Body, now: Duration) {
        let message = self.message(body);
        self.told = (message.fenced, message.released);
        self.outbox.push((None, message));
        self.receive(self.me, message, now);
    }
}

fn promise(length: Duration) -> Duration {
    length * (100 + DRIFT_PERCENT) / 100
}

fn kth_greatest<T: Ord + Default>(values: impl Iterator<Item = T>, k: usize) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(k - 1).unwrap_or_default()
}
