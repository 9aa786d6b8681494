//! The lease rule against a hostile world, with nothing else of a replica around it.
//!
//! Two of seven sites grant, fence and release everything. The others meet unbounded delays, loss,
//! pauses, restarts, handovers and drifting clocks. The property: an answer for a name holds every
//! version of it that any honest replica had exposed before the query arrived, and an NSEC3 record
//! every version that any had acknowledged. Each mutant undoes one clause of the rule from outside,
//! and must break the property.
//!
//! In the worlds of [`early`], blocks are also fenced and released before they are final.

mod early;

use early::{Knowledge, Proposal};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Dice, seq::IndexedRandom};
use septet_protocol::{
    Peer, Timing,
    leases::{ConditionalRelease, Fence, Grant, Heights, Leases, Message},
};
use std::{collections::BTreeMap, time::Duration};

/// Each honest site has two places, for an incarnation and its successor.
const HONEST: usize = 5;
const PLACES: usize = 2 * HONEST;
const LIARS: [u8; 2] = [6, 7];
/// The attacker has the identities of these sites' replaced incarnations.
const ROBBED: [u8; 2] = [2, 3];
const NAMES: u8 = 3;
const STEP: Duration = Duration::from_millis(20);
const STEPS: u32 = 600;
/// From this seed on, the attacker also chooses by how much each replica stretches its leases.
const STRETCHED: u64 = 1 << 32;
/// From this seed on, it orders the blocks too.
const EARLY: u64 = 2 << 32;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    NoReleaseQuorum,
    QuorumOfFour,
    NoFloor,
    FloorIsWhatWasReleased,
    NoWaitAfterStart,
    WaitLeavesOutTheStretch,
    NoRunName,
    LeaseFromReceipt,
    NoHold,
    ExposeDiskAtStart,
    NoStartBlock,
    RestartIsFirstRun,
    NoWaitForOwnGrants,
    PredecessorStillCounts,
    SuccessorCountsEarly,
    PredecessorReleasesOn,
    FetchedVersionIsNext,
    SuccessorReleasesAtOnce,
    ConditionOmitsAHolder,
    AcknowledgeWhenPublished,
    NoNsec3Floor,
    DeferredIsReportedFenced,
    ConditionIncludesDeferred,
    CurrentIgnoresTheNextVersion,
    CurrentGoesByTheLease,
    Early(early::Mutant),
}

enum Event {
    Receive(Peer, Box<Message>),
    Renew,
    /// One version is executed. More are fetched as one.
    Fence(u64),
    Query(u8),
}

/// The site's number, and the incarnation's.
fn peer(site: u8, incarnation: u8) -> Peer {
    let mut identity = [site; 32];
    identity[1] = incarnation;
    Peer { site, identity }
}

fn place_of(identity: &[u8; 32]) -> usize {
    usize::from(identity[0] - 1) + HONEST * usize::from(identity[1] % 2)
}

struct Replica {
    me: Peer,
    run: [u8; 16],
    leases: Leases,
    rate: f64,
    fenced: u64,
    released: u64,
    exposed: u64,
    /// The first version whose block was proposed after this run's start.
    start_block: u64,
    is_alone: bool,
    waiting: Vec<Query>,
    knowledge: Knowledge,
}

struct Query {
    arrived: Duration,
    name: u8,
    /// The answer only carries an NSEC3 record that changes with the name.
    is_for_neighbour: bool,
    must_hold: u64,
    need: Option<u64>,
}

struct World {
    dice: Dice,
    mutant: Option<Mutant>,
    timing: Timing,
    is_stretched: bool,
    /// Empty unless blocks are fenced early.
    proposals: Vec<Proposal>,
    now: Duration,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    /// Numbers events and runs.
    count: u64,
    /// The name that each version changes. The first is the empty zone.
    touched: Vec<u8>,
    /// For each version, the incarnation of each honest site.
    rosters: Vec<[u8; HONEST]>,
    /// The most that any replica has exposed.
    exposed: u64,
    /// The most that any has acknowledged.
    acknowledged: u64,
    delays: [[Duration; PLACES]; PLACES],
    paused_until: [Duration; PLACES],
    lagging_until: [Duration; PLACES],
    /// Meanwhile a replica fences, and gets no signatures.
    unsigned_until: [Duration; PLACES],
    answers: u64,
    /// Answers that did not wait for an NSEC3 record which was about to change.
    deferred_answers: u64,
    stale_answers: u64,
    /// Releases by a successor whose predecessor was still running.
    early_releases: u64,
    /// First publications of a version, by a replica that had not released it by its height.
    early_versions: u64,
    /// Times that a query was spared an early fence.
    spared_answers: u64,
    /// Answers that passed a fence, since their grants showed that nothing newer was published.
    current_answers: u64,
}

type Replicas = [Option<Replica>; PLACES];

impl World {
    fn play(seed: u64, mutant: Option<Mutant>) -> Self {
        let mut world = Self {
            dice: Dice::seed_from_u64(seed),
            mutant,
            timing: Timing::new(&Default::default()),
            is_stretched: (STRETCHED..EARLY).contains(&seed),
            proposals: Vec::from_iter((seed >= EARLY).then(Proposal::genesis)),
            now: Duration::from_secs(100),
            events: BTreeMap::new(),
            count: 0,
            touched: vec![NAMES],
            rosters: vec![[0; HONEST]],
            exposed: 0,
            acknowledged: 0,
            delays: [[Duration::from_millis(1); PLACES]; PLACES],
            paused_until: Default::default(),
            lagging_until: Default::default(),
            unsigned_until: Default::default(),
            answers: 0,
            deferred_answers: 0,
            stale_answers: 0,
            early_releases: 0,
            early_versions: 0,
            spared_answers: 0,
            current_answers: 0,
        };
        let mut replicas = Replicas::default();
        for (place, site) in replicas.iter_mut().zip(1..=HONEST as u8) {
            let founder = place.insert(world.start(peer(site, 0), 0));
            world.tell_alone(founder);
        }
        for _ in 0..STEPS {
            let end = world.now + STEP;
            world.plan_step(&mut replicas);
            while let Some(next) = world.events.first_entry().filter(|next| next.key().0 < end) {
                let ((at, _), (who, event)) = next.remove_entry();
                world.now = at;
                match (world.paused_until[who], &mut replicas[who]) {
                    (_, None) => {}
                    (until, _) if until > at => world.schedule(until - at, who, event),
                    (_, Some(replica)) => world.act(who, replica, event),
                }
            }
            world.now = end;
        }
        world
    }

    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn schedule(&mut self, after: Duration, who: usize, event: Event) {
        self.count += 1;
        self.events.insert((self.now + after, self.count), (who, event));
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        self.dice.random_range(Duration::ZERO..most)
    }

    fn fence(&self, me: Peer, height: u64, is_next: bool) -> Fence {
        self.fence_under(self.rosters[height as usize], me, height, is_next)
    }

    fn fence_under(
        &self,
        mut numbers: [u8; HONEST],
        me: Peer,
        height: u64,
        is_next: bool,
    ) -> Fence {
        if self.is(Mutant::PredecessorReleasesOn) {
            let own = &mut numbers[usize::from(me.site) - 1];
            *own = me.identity[1].min(*own);
        }
        let roster = (1..).zip(numbers).chain(LIARS.map(|site| (site, 0)));
        let roster = roster.map(|(site, number)| peer(site, number).identity).collect();
        Fence {
            height,
            roster,
            is_next: is_next || self.is(Mutant::FetchedVersionIsNext),
            ..Fence::default()
        }
    }

    fn start(&mut self, me: Peer, on_disk: u64) -> Replica {
        self.count += 1;
        let run = u128::from(if self.is(Mutant::NoRunName) { 1 } else { self.count }).to_le_bytes();
        let quorum = if self.is(Mutant::QuorumOfFour) { 4 } else { 5 };
        let mut leases = Leases::new(me, run, quorum, self.timing, self.fence(me, on_disk, false));
        leases.begin_asking();
        Replica {
            me,
            run,
            leases,
            rate: self.dice.random_range(0.99..=1.01),
            fenced: on_disk,
            released: 0,
            exposed: if self.is(Mutant::ExposeDiskAtStart) { on_disk } else { 0 },
            start_block: if self.is(Mutant::NoStartBlock) { 0 } else { self.touched.len() as u64 },
            is_alone: false,
            waiting: Vec::new(),
            knowledge: Knowledge::new(on_disk, self.proposals.len()),
        }
    }

    fn tell_alone(&mut self, replica: &mut Replica) {
        let now = self.now.mul_f64(replica.rate);
        replica.leases.on_alone(match self.mutant {
            Some(Mutant::NoWaitAfterStart) => Duration::ZERO,
            Some(Mutant::WaitLeavesOutTheStretch) => {
                now + self.timing.longest_lease() - self.timing.longest_grant()
            }
            _ => now,
        });
        replica.is_alone = true;
    }

    fn plan_step(&mut self, replicas: &mut Replicas) {
        if !self.proposals.is_empty() {
            self.order(replicas);
        } else if self.dice.random_bool(0.15) {
            self.commit(replicas);
        }
        if self.dice.random_bool(0.08) {
            self.disturb(replicas);
        }
        if self.dice.random_bool(0.03) {
            let (who, time) =
                (self.dice.random_range(0..PLACES), self.up_to(self.timing.query_wait));
            self.unsigned_until[who] = self.now + 2 * time;
        }
        if self.dice.random_bool(0.1) {
            self.recover(replicas);
        }
        for who in (0..PLACES).filter(|who| replicas[*who].is_some()) {
            let (after, name) = (self.up_to(STEP), self.dice.random_range(0..NAMES));
            self.schedule(after, who, Event::Query(name));
            if self.dice.random_bool(0.4) {
                self.schedule(Duration::ZERO, who, Event::Renew);
            }
            if self.lagging_until[who] < self.now && self.dice.random_bool(0.6) {
                let (after, count) = (self.up_to(STEP), [1, 1, 5].choose(&mut self.dice));
                self.schedule(after, who, Event::Fence(*count.unwrap()));
            }
        }
    }

    /// Makes a version, which may put candidates in force.
    fn commit(&mut self, replicas: &Replicas) {
        let roster = self.roster_after(*self.rosters.last().unwrap(), replicas);
        self.rosters.push(roster);
        self.touched.push(self.dice.random_range(0..NAMES));
    }

    fn roster_after(&mut self, mut roster: [u8; HONEST], replicas: &Replicas) -> [u8; HONEST] {
        for Peer { site, identity } in replicas.iter().flatten().map(|replica| replica.me) {
            let in_force = &mut roster[usize::from(site) - 1];
            if identity[1] > *in_force && self.dice.random_bool(0.3) {
                *in_force = identity[1];
            }
        }
        roster
    }

    /// Takes a site's recovery one step further: starts a candidate, or ends a replaced replica.
    fn recover(&mut self, replicas: &mut Replicas) {
        let index = self.dice.random_range(0..HONEST);
        let (site, number) = (index as u8 + 1, self.rosters.last().unwrap()[index]);
        let (active, next) = (place_of(&peer(site, number).identity), peer(site, number + 1));
        let other = place_of(&next.identity);
        match &mut replicas[other] {
            None => {
                let on_disk = replicas[active].as_ref().unwrap().fenced;
                replicas[other].insert(self.start(next, on_disk)).leases.on_first_run();
            }
            Some(candidate) if candidate.me.identity == next.identity => {}
            Some(old) if self.dice.random() => old.leases.relinquish(),
            Some(_) => {
                replicas[other] = None;
                self.tell_alone(replicas[active].as_mut().unwrap());
            }
        }
    }

    fn disturb(&mut self, replicas: &mut Replicas) {
        let running: Vec<_> = (0..PLACES).filter(|who| replicas[*who].is_some()).collect();
        let (who, wait) = (*running.choose(&mut self.dice).unwrap(), self.timing.query_wait);
        match self.dice.random_range(0..6) {
            0 => self.paused_until[who] = self.now + self.up_to(3 * wait),
            1 => self.lagging_until[who] = self.now + self.up_to(4 * wait),
            // A restart on a current or an old disk.
            2 => {
                let lost = if self.dice.random_ratio(1, 3) { 5 } else { 0 };
                let Replica { me, fenced, .. } = replicas[who].take().unwrap();
                let mut replica = self.start(me, fenced.saturating_sub(lost));
                let now = self.now.mul_f64(replica.rate);
                let waits = !self.is(Mutant::NoWaitForOwnGrants);
                replica.leases.on_restart(if waits { now } else { Duration::ZERO });
                let other = replicas[(who + HONEST) % PLACES].as_ref();
                if other.is_none_or(|other| other.me.identity[1] > me.identity[1]) {
                    self.tell_alone(&mut replica);
                }
                if self.is(Mutant::RestartIsFirstRun) {
                    replica.leases.on_first_run();
                }
                replicas[who] = Some(replica);
                self.lagging_until[who] = self.now + wait * self.dice.random_range(0..2) * 2;
            }
            _ => {
                for delay in self.delays.as_flattened_mut() {
                    let ms = [1, 1, 1, 20, 20, 320, 1_000_000].choose(&mut self.dice).unwrap();
                    *delay = Duration::from_millis(*ms);
                }
            }
        }
    }

    fn act(&mut self, who: usize, replica: &mut Replica, event: Event) {
        let (me, clock) = (replica.me, self.now.mul_f64(replica.rate));
        match event {
            Event::Receive(from, message) => self.receive(replica, from, *message, clock),
            Event::Renew => {
                if self.is_stretched && self.dice.random_ratio(1, 5) {
                    let ms = [0, 100, u64::MAX, u64::MAX].choose(&mut self.dice).unwrap();
                    replica.leases.stretch_by(Duration::from_millis(*ms));
                }
                let roster = (1..).zip(*self.rosters.last().unwrap());
                let linked = roster.flat_map(|(site, number)| {
                    (number.saturating_sub(1)..=number + 1).map(move |it| peer(site, it).identity)
                });
                replica.leases.renew(linked, clock);
                self.lie(replica, clock);
            }
            Event::Fence(count) if !self.proposals.is_empty() => self.learn(replica, count, clock),
            Event::Fence(count) => {
                let height = (replica.fenced + count).min(self.touched.len() as u64 - 1);
                let fence = self.fence(me, height, height == replica.fenced + 1);
                replica.leases.fence(Fence { is_contended: self.dice.random(), ..fence }, clock);
                replica.fenced = height;
                if self.is(Mutant::SuccessorReleasesAtOnce) && !replica.is_alone {
                    replica.leases.on_alone(Duration::ZERO);
                }
            }
            Event::Query(name) => {
                replica.waiting.truncate(40);
                for (is_for_neighbour, known) in [(false, self.exposed), (true, self.acknowledged)]
                {
                    let (arrived, must_hold) = (clock, self.last_touch(name, known));
                    let query = Query { arrived, name, is_for_neighbour, must_hold, need: None };
                    replica.waiting.insert(0, query);
                }
            }
        }
        if replica.fenced >= replica.start_block && self.has_fenced_since_start(replica) {
            replica.leases.on_start_confirmed();
        }
        replica.leases.propose_releases();
        replica.leases.settle(clock);
        for (to, message) in replica.leases.take_messages() {
            let is_early = message.released.records > replica.released && !replica.is_alone;
            self.early_releases += u64::from(is_early);
            replica.released = message.released.records;
            self.send(who, me, to, message);
        }
        let alone = self.is(Mutant::NoReleaseQuorum);
        let agreed = if alone { Heights::both(replica.released) } else { replica.leases.agreed() };
        if self.unsigned_until[who] < self.now {
            replica.exposed = replica.exposed.max(agreed.records);
            replica.leases.on_published(replica.exposed);
        }
        self.early_versions += u64::from(replica.exposed > self.exposed.max(replica.released));
        self.exposed = self.exposed.max(replica.exposed);
        let released =
            if self.is(Mutant::AcknowledgeWhenPublished) { u64::MAX } else { agreed.nsec3 };
        self.acknowledged = self.acknowledged.max(replica.exposed.min(released));
        self.answer(replica);
    }

    fn receive(&self, replica: &mut Replica, from: Peer, message: Message, clock: Duration) {
        let grant = Message { grant: message.grant, ..Message::default() };
        replica.leases.receive(from, message, clock);
        let counted = self.rosters[replica.fenced as usize][usize::from(from.site) - 1];
        if (self.is(Mutant::PredecessorStillCounts) && from.identity[1] < counted)
            || (self.is(Mutant::SuccessorCountsEarly) && from.identity[1] > counted)
        {
            replica.leases.receive(peer(from.site, counted), grant, clock);
        }
    }

    /// The liars grant and release all that there is. So do stolen identities, once the handover
    /// that replaced them is published.
    fn lie(&self, replica: &mut Replica, clock: Duration) {
        let grant = Grant { to: replica.run, asked_at_us: u64::MAX, ..Grant::default() };
        let (fenced, released) = (Heights::both(u64::MAX - 1), Heights::MAX);
        let lie = Message { fenced, released, grant: Some(grant), ..Message::default() };
        let in_force = self.rosters[self.exposed.min(replica.fenced) as usize];
        let stolen = |site: u8| Some(peer(site, in_force[usize::from(site) - 1].checked_sub(1)?));
        let liars = LIARS.map(|site| peer(site, 0));
        for from in ROBBED.into_iter().filter_map(stolen).chain(liars) {
            if from.identity != replica.me.identity {
                replica.leases.receive(from, lie.clone(), clock);
            }
        }
    }

    /// A message for an incarnation that has ended may reach the next one in its place, which no
    /// real link allows. The names of runs keep even that harmless.
    fn send(&mut self, who: usize, from: Peer, to: Option<[u8; 32]>, mut message: Message) {
        if let Some(grant) = &mut message.grant {
            match self.mutant {
                Some(Mutant::LeaseFromReceipt) => grant.asked_at_us = u64::MAX,
                Some(Mutant::NoFloor) => grant.floor = Heights::both(0),
                Some(Mutant::NoNsec3Floor) => grant.floor.nsec3 = 0,
                Some(Mutant::FloorIsWhatWasReleased) => grant.floor = message.released,
                _ => {}
            }
        }
        if self.is(Mutant::DeferredIsReportedFenced) {
            message.fenced.nsec3 = message.fenced.records;
        }
        if let Some(ConditionalRelease { holders, height, .. }) = &mut message.conditional {
            if self.is(Mutant::ConditionIncludesDeferred) {
                height.nsec3 = height.records;
            }
            holders.truncate(holders.len() - usize::from(self.is(Mutant::ConditionOmitsAHolder)));
        }
        self.spoil_rounds(&mut message);
        let is_for = |place: &usize| to.map_or(*place != who, |to| place_of(&to) == *place);
        for place in (0..PLACES).filter(is_for) {
            if self.dice.random_bool(0.98) {
                let delay = self.delays[who][place];
                let after = delay / 2 + self.up_to(delay);
                self.schedule(after, place, Event::Receive(from, message.clone().into()));
            }
        }
    }

    fn answer(&mut self, replica: &mut Replica) {
        let (lease_until, nsec3) = (replica.leases.lease_until(), replica.leases.fenced().nsec3);
        let (early, spared_until) = (self.early_fences(replica), replica.leases.spared_until());
        let published = replica.exposed + u64::from(self.is(Mutant::CurrentIgnoresTheNextVersion));
        let mut current_until = replica.leases.current_until(published);
        if self.is(Mutant::CurrentGoesByTheLease) {
            current_until += self.timing.longest_lease();
        }
        replica.waiting.retain_mut(|query| {
            // An early fence may end, so a query goes by the lowest that any view has needed.
            if (query.need.is_none() || !self.proposals.is_empty()) && query.arrived <= lease_until
            {
                let fenced = if query.is_for_neighbour { nsec3 } else { replica.fenced };
                let [need, change] =
                    [fenced, replica.fenced].map(|it| self.last_touch(query.name, it));
                self.deferred_answers += u64::from((need..change).contains(&replica.exposed));
                let most = if query.arrived <= spared_until { replica.fenced } else { u64::MAX };
                self.spared_answers += u64::from(early[usize::from(query.name)] > most);
                let need = need.max(early[usize::from(query.name)].min(most));
                query.need = Some(query.need.map_or(need, |before| before.min(need)));
            }
            let is_due = |need| replica.exposed >= need || self.is(Mutant::NoHold);
            let is_current = query.arrived <= current_until.min(lease_until);
            let has_its_version = query.need.is_some_and(is_due);
            self.current_answers += u64::from(is_current && !has_its_version);
            let is_answered = is_current || has_its_version;
            self.answers += u64::from(is_answered && !query.is_for_neighbour);
            self.stale_answers += u64::from(is_answered && replica.exposed < query.must_hold);
            !is_answered
        });
    }

    fn last_touch(&self, name: u8, up_to: u64) -> u64 {
        self.touched[..=up_to as usize].iter().rposition(|of| *of == name).unwrap_or(0) as u64
    }
}

#[test]
fn no_answer_is_stale_with_stretched_leases() {
    let mut answers = 0;
    for seed in STRETCHED..STRETCHED + 300 {
        let world = World::play(seed, None);
        assert_eq!(world.stale_answers, 0, "seed {seed}");
        answers += world.answers;
    }
    assert!(answers > 100_000, "{answers}");
    let mutant = Some(Mutant::WaitLeavesOutTheStretch);
    let caught =
        (STRETCHED..).take(2_000).find(|seed| World::play(*seed, mutant).stale_answers > 0);
    println!("the mutant is caught at {caught:?}");
    assert!(caught.is_some());
}

/// The holder of a stretched grant may be cut off, and the new run has measured no route yet.
#[test]
fn a_restarted_replica_waits_out_the_longest_grant_of_its_last_run() {
    let (timing, now, me) =
        (Timing::new(&Default::default()), Duration::from_secs(100), peer(1, 0));
    let roster: Vec<_> = (1..=7).map(|site| peer(site, 0).identity).collect();
    let fence = Fence { height: 1, roster, is_next: true, ..Fence::default() };
    let [mut old, mut new] = [1, 2].map(|run| Leases::new(me, [run; 16], 5, timing, fence.clone()));
    old.on_start_confirmed();
    old.stretch_by(Duration::MAX);
    old.receive(peer(2, 0), Message { ask: Some(0), ..Message::default() }, now);
    old.renew([peer(2, 0).identity], now);
    let length = Duration::from_micros(old.take_messages()[0].1.grant.unwrap().length_us);
    assert!(length > timing.longest_lease());
    new.on_restart(now);
    new.on_alone(now);
    new.settle(now + length);
    assert!(new.take_messages().iter().all(|(_, message)| message.released == Heights::default()));

    // Nor does it help that a quorum has released its handover, until that grant has expired.
    let mut new = Leases::new(me, [3; 16], 5, timing, fence);
    new.on_restart(now);
    let releases_at = |now| {
        let released = Message { released: Heights::both(1), ..Message::default() };
        (2..=7).for_each(|site| new.receive(peer(site, 0), released.clone(), now));
        new.settle(now);
        new.take_messages().iter().any(|(_, message)| message.released != Heights::default())
    };
    assert_eq!([now + length, now + 2 * length].map(releases_at), [false, true]);
}

#[test]
fn no_answer_is_stale() {
    let (mut totals, mut current_answers) = ([0; 4], 0);
    for seed in 0..500 {
        let world = World::play(seed, None);
        current_answers += world.current_answers;
        assert_eq!(world.stale_answers, 0, "seed {seed}");
        let counts = [world.answers, world.exposed, world.early_releases, world.deferred_answers];
        totals = std::array::from_fn(|k| totals[k] + counts[k]);
    }
    println!(
        "answers, versions, releases beside a predecessor, answers with a deferred fence: {totals:?}"
    );
    assert!(totals[0] > 250_000 && totals[1] > 25_000 && totals[2] > 2_500, "{totals:?}");
    assert!(totals[3] > 2_500 && current_answers > 2_500, "{totals:?}, {current_answers}");
}

#[test]
fn every_clause_is_needed() {
    use Mutant::*;
    #[rustfmt::skip]
    let mutants = [
        NoReleaseQuorum, QuorumOfFour, NoFloor, FloorIsWhatWasReleased, NoWaitAfterStart, NoRunName,
        LeaseFromReceipt, NoHold, ExposeDiskAtStart, NoStartBlock, RestartIsFirstRun,
        NoWaitForOwnGrants,
        PredecessorStillCounts, SuccessorCountsEarly, PredecessorReleasesOn, FetchedVersionIsNext,
        SuccessorReleasesAtOnce, ConditionOmitsAHolder, AcknowledgeWhenPublished, NoNsec3Floor,
        DeferredIsReportedFenced, ConditionIncludesDeferred, CurrentIgnoresTheNextVersion,
        CurrentGoesByTheLease,
    ];
    let catches =
        |mutant| (0..2_000).find(|seed| World::play(*seed, Some(mutant)).stale_answers > 0);
    let caught = mutants.map(|mutant| (mutant, catches(mutant)));
    println!("caught at these seeds: {caught:?}");
    assert!(caught.iter().all(|(_, seed)| seed.is_some()), "{caught:?}");
}

#[test]
fn two_incarnations_of_one_site_are_one_voice() {
    let now = Duration::from_secs(100);
    let roster = (1..=7).map(|site| peer(site, 1).identity).collect();
    let (timing, on_disk) =
        (Timing::new(&Default::default()), Fence { height: 9, roster, ..Fence::default() });
    let mut leases = Leases::new(peer(1, 1), [1; 16], 5, timing, on_disk);
    let mut hear = |from| {
        let grant = Some(Grant { to: [1; 16], asked_at_us: u64::MAX, ..Grant::default() });
        let (fenced, released) = (Heights::both(9), Heights::both(9));
        leases.receive(from, Message { fenced, released, grant, ..Message::default() }, now);
        leases.settle(now);
        (leases.lease_until() >= now, leases.agreed().records)
    };
    for from in [peer(2, 1), peer(3, 1), peer(6, 1), peer(6, 2), peer(7, 1), peer(7, 2)] {
        assert_eq!(hear(from), (false, 0), "{from:?}");
    }
    assert_eq!(hear(peer(4, 1)), (true, 9));
}

/// The holder has restarted on an old disk, so what its earlier run had fenced proves nothing.
#[test]
fn only_the_run_that_holds_a_grant_meets_the_condition_of_a_release() {
    let (now, holder) = (Duration::from_secs(100), peer(2, 1));
    let roster = (1..=7).map(|site| peer(site, 1).identity).collect();
    let on_disk = Fence { height: 9, roster, ..Fence::default() };
    let mut leases = Leases::new(peer(1, 1), [1; 16], 5, Timing::new(&Default::default()), on_disk);
    let conditional = Some(ConditionalRelease {
        height: Heights::both(9),
        round: Default::default(),
        holders: vec![(holder.identity, [2; 16])],
    });
    let release = Message { conditional, ..Message::default() };
    (3..=7).for_each(|site| leases.receive(peer(site, 1), release.clone(), now));
    let agreed_after = |(from, run, fenced)| {
        let fenced = Heights::both(fenced);
        leases.receive(from, Message { run: [run; 16], fenced, ..Message::default() }, now);
        leases.settle(now);
        leases.agreed()
    };
    let reports = [(holder, 1, 9), (peer(2, 2), 2, 9), (holder, 2, 4), (holder, 2, 9)];
    assert_eq!(reports.map(agreed_after), [0, 0, 4, 9].map(Heights::both));
}

/// Site 1 is frozen for a second, and its clock with it. The others save a version meanwhile. Gives
/// whether it would answer a query that comes just after it wakes, if it goes by `cover`.
fn is_stale_after_a_freeze(cover: fn(&Leases) -> Duration) -> bool {
    let timing = Timing::new(&Default::default());
    let roster: Vec<_> = (1..=7).map(|site| peer(site, 0).identity).collect();
    let fence =
        |height| Fence { height, roster: roster.clone(), is_next: true, ..Fence::default() };
    let mut sites: Vec<_> = (1..=7)
        .map(|site| (peer(site, 0), Leases::new(peer(site, 0), [site; 16], 5, timing, fence(1))))
        .collect();
    for (_, leases) in &mut sites {
        leases.on_alone(Duration::ZERO);
        leases.on_start_confirmed();
        leases.begin_asking();
    }
    let run_for_a_second = |sites: &mut [(Peer, Leases)], from: Duration| {
        for now in (1..=20).map(|renewal| from + renewal * timing.renewal) {
            for at in 0..sites.len() {
                let (me, leases) = &mut sites[at];
                leases.renew(roster.clone(), now);
                leases.settle(now);
                let me = *me;
                for (to, message) in leases.take_messages() {
                    for (_, other) in
                        sites.iter_mut().filter(|it| to.is_none_or(|to| to == it.0.identity))
                    {
                        other.receive(me, message.clone(), now);
                    }
                }
            }
        }
        from + 20 * timing.renewal
    };
    let frozen_at = run_for_a_second(&mut sites, Duration::from_secs(100));
    sites[0].1.settle(frozen_at);
    assert!(!sites[0].1.has_lapsed());
    sites[1..].iter_mut().for_each(|(_, leases)| leases.fence(fence(2), frozen_at));
    run_for_a_second(&mut sites[1..], frozen_at);
    assert_eq!(sites[1].1.agreed().records, 2);
    cover(&sites[0].1) >= frozen_at + Duration::from_micros(1)
}

#[test]
fn a_machine_that_was_frozen_with_its_clock_has_no_grant_for_a_later_query() {
    assert!(!is_stale_after_a_freeze(Leases::confirmed_until));
    assert!(is_stale_after_a_freeze(Leases::lease_until), "the lease itself outlasts the freeze");
}
