//! The lease rule against a hostile world, with nothing else of a replica around it.
//!
//! Two of seven sites grant, fence and release everything. The others meet unbounded delays, loss,
//! pauses, restarts, handovers and drifting clocks. The property: an answer for a name holds every
//! version of it that any honest replica had exposed before the query arrived. Each mutant undoes
//! one clause of the rule from outside, and must break the property.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Dice, seq::IndexedRandom};
use septet_replica::{
    Peer, Timing,
    leases::{Body, Leases, Message},
};
use std::{collections::BTreeMap, time::Duration};

const HONEST: usize = 5;
const LIARS: [u8; 2] = [6, 7];
const NAMES: u8 = 3;
const STEP: Duration = Duration::from_millis(20);
const STEPS: u32 = 600;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    NoReleaseQuorum,
    QuorumOfFour,
    NoFloor,
    NoWaitAfterStart,
    NoRunName,
    LeaseFromReceipt,
    NoHold,
    ExposeDiskAtStart,
    NoStartBlock,
}

enum Event {
    Receive(Peer, Message),
    Ask,
    Fence,
    Query(u8),
}

struct Replica {
    me: Peer,
    leases: Leases,
    rate: f64,
    fenced: u64,
    released: u64,
    exposed: u64,
    /// The first version whose block was proposed after this run's start.
    start_block: u64,
    waiting: Vec<Query>,
}

struct Query {
    arrived: Duration,
    name: u8,
    must_hold: u64,
    need: Option<u64>,
}

struct World {
    dice: Dice,
    mutant: Option<Mutant>,
    timing: Timing,
    now: Duration,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    /// Numbers events and runs.
    count: u64,
    /// The name that each version changes. The first is the empty zone.
    touched: Vec<u8>,
    /// The most that any replica has exposed.
    exposed: u64,
    delays: [[Duration; HONEST]; HONEST],
    paused_until: [Duration; HONEST],
    lagging_until: [Duration; HONEST],
    answers: u64,
    stale_answers: u64,
}

impl World {
    fn play(seed: u64, mutant: Option<Mutant>) -> Self {
        let mut world = Self {
            dice: Dice::seed_from_u64(seed),
            mutant,
            timing: Timing::new(&Default::default()),
            now: Duration::from_secs(100),
            events: BTreeMap::new(),
            count: 0,
            touched: vec![NAMES],
            exposed: 0,
            delays: [[Duration::from_millis(1); HONEST]; HONEST],
            paused_until: Default::default(),
            lagging_until: Default::default(),
            answers: 0,
            stale_answers: 0,
        };
        let founder = |site| Peer { site, identity: [site; 32] };
        let mut replicas = [1, 2, 3, 4, 5].map(|site| world.start(founder(site), 0));
        for _ in 0..STEPS {
            let end = world.now + STEP;
            world.plan_step(&mut replicas);
            while let Some(next) = world.events.first_entry().filter(|next| next.key().0 < end) {
                let ((at, _), (who, event)) = next.remove_entry();
                world.now = at;
                match world.paused_until[who] {
                    until if until > at => world.schedule(until - at, who, event),
                    _ => world.act(who, &mut replicas[who], event),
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

    fn start(&mut self, me: Peer, on_disk: u64) -> Replica {
        self.count += 1;
        let run = u128::from(if self.is(Mutant::NoRunName) { 1 } else { self.count }).to_le_bytes();
        let quorum = if self.is(Mutant::QuorumOfFour) { 4 } else { 5 };
        let mut leases = Leases::new(me, run, quorum, self.timing, on_disk);
        let rate = self.dice.random_range(0.99..=1.01);
        let now = self.now.mul_f64(rate);
        leases.start(if self.is(Mutant::NoWaitAfterStart) { Duration::ZERO } else { now });
        Replica {
            me,
            leases,
            rate,
            fenced: on_disk,
            released: 0,
            exposed: if self.is(Mutant::ExposeDiskAtStart) { on_disk } else { 0 },
            start_block: if self.is(Mutant::NoStartBlock) { 0 } else { self.touched.len() as u64 },
            waiting: Vec::new(),
        }
    }

    fn plan_step(&mut self, replicas: &mut [Replica]) {
        if self.dice.random_bool(0.15) {
            self.touched.push(self.dice.random_range(0..NAMES));
        }
        if self.dice.random_bool(0.08) {
            let who = self.dice.random_range(0..HONEST);
            self.disturb(who, &mut replicas[who]);
        }
        for who in 0..HONEST {
            let (after, name) = (self.up_to(STEP), self.dice.random_range(0..NAMES));
            self.schedule(after, who, Event::Query(name));
            if self.dice.random_bool(0.25) {
                self.schedule(Duration::ZERO, who, Event::Ask);
            }
            if self.lagging_until[who] < self.now && self.dice.random_bool(0.6) {
                let after = self.up_to(STEP);
                self.schedule(after, who, Event::Fence);
            }
        }
    }

    fn disturb(&mut self, who: usize, replica: &mut Replica) {
        let lease = self.timing.lease;
        match self.dice.random_range(0..6) {
            0 => self.paused_until[who] = self.now + self.up_to(3 * lease),
            1 => self.lagging_until[who] = self.now + self.up_to(4 * lease),
            // A restart on a current or an old disk, or a handover.
            2 => {
                let lost = if self.dice.random_ratio(1, 3) { 5 } else { 0 };
                let mut me = replica.me;
                me.identity[1] += u8::from(self.dice.random_ratio(1, 3));
                *replica = self.start(me, replica.fenced.saturating_sub(lost));
                self.lagging_until[who] = self.now + lease * self.dice.random_range(0..2) * 2;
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
        let clock = self.now.mul_f64(replica.rate);
        match event {
            Event::Receive(from, message) => replica.leases.receive(from, message, clock),
            Event::Ask => replica.leases.ask(clock, true),
            Event::Fence => {
                replica.fenced = (replica.fenced + 1).min(self.touched.len() as u64 - 1);
                replica.leases.fence(replica.fenced);
            }
            Event::Query(name) => {
                let must_hold = self.last_touch(name, self.exposed);
                replica.waiting.truncate(20);
                replica.waiting.insert(0, Query { arrived: clock, name, must_hold, need: None });
            }
        }
        if replica.fenced >= replica.start_block {
            replica.leases.greet();
        }
        replica.leases.settle(clock);
        for (to, message) in replica.leases.take_messages() {
            replica.released = message.released;
            self.send(who, replica.me, to, message);
        }
        let alone = self.is(Mutant::NoReleaseQuorum);
        let agreed = if alone { replica.released } else { replica.leases.agreed() };
        replica.exposed = replica.exposed.max(agreed);
        self.exposed = self.exposed.max(replica.exposed);
        self.answer(replica);
    }

    /// An identity begins with its site's number.
    fn send(&mut self, who: usize, from: Peer, to: Option<[u8; 32]>, mut message: Message) {
        if let Body::Grant { asked_at_us, floor, .. } = &mut message.body {
            *asked_at_us = if self.is(Mutant::LeaseFromReceipt) { u64::MAX } else { *asked_at_us };
            *floor = if self.is(Mutant::NoFloor) { 0 } else { *floor };
        }
        for peer in (0..HONEST).filter(|peer| *peer != who) {
            let is_for_peer = to.is_none_or(|to| usize::from(to[0]) == peer + 1);
            if is_for_peer && self.dice.random_bool(0.98) {
                let delay = self.delays[who][peer];
                let after = delay / 2 + self.up_to(delay);
                self.schedule(after, peer, Event::Receive(from, message));
            }
        }
        if let Body::Ask { at_us } = message.body {
            for site in LIARS {
                let (to, length_us) = (message.run, u64::MAX);
                let body = Body::Grant { to, asked_at_us: at_us, length_us, floor: 0 };
                let lie = Message { run: [0; 16], fenced: u64::MAX, released: u64::MAX, body };
                let liar = Peer { site, identity: [site; 32] };
                self.schedule(Duration::ZERO, who, Event::Receive(liar, lie));
            }
        }
    }

    fn answer(&mut self, replica: &mut Replica) {
        let lease_until = replica.leases.lease_until();
        replica.waiting.retain_mut(|query| {
            if query.need.is_none() && query.arrived <= lease_until {
                query.need = Some(self.last_touch(query.name, replica.fenced));
            }
            let is_due = |need| replica.exposed >= need || self.is(Mutant::NoHold);
            let is_answered = query.need.is_some_and(is_due);
            self.answers += u64::from(is_answered);
            self.stale_answers += u64::from(is_answered && replica.exposed < query.must_hold);
            !is_answered
        });
    }

    fn last_touch(&self, name: u8, up_to: u64) -> u64 {
        self.touched[..=up_to as usize].iter().rposition(|of| *of == name).unwrap_or(0) as u64
    }
}

#[test]
fn no_answer_is_stale() {
    let (mut answers, mut versions) = (0, 0);
    for seed in 0..500 {
        let world = World::play(seed, None);
        assert_eq!(world.stale_answers, 0, "seed {seed}");
        (answers, versions) = (answers + world.answers, versions + world.exposed);
    }
    println!("{answers} answers, {versions} versions");
    assert!(answers > 250_000 && versions > 25_000, "{answers} answers, {versions} versions");
}

#[test]
fn every_clause_is_needed() {
    use Mutant::*;
    #[rustfmt::skip]
    let mutants = [
        NoReleaseQuorum, QuorumOfFour, NoFloor, NoWaitAfterStart, NoRunName, LeaseFromReceipt,
        NoHold, ExposeDiskAtStart, NoStartBlock,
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
    let peer = |site, incarnation| Peer { site, identity: [10 * site + incarnation; 32] };
    let mut leases = Leases::new(peer(1, 1), [1; 16], 5, Timing::new(&Default::default()), 9);
    let mut hear = |from| {
        let asked_at_us = now.as_micros() as u64;
        let body = Body::Grant { to: [1; 16], asked_at_us, length_us: u64::MAX, floor: 0 };
        leases.receive(from, Message { run: [0; 16], fenced: 9, released: 9, body }, now);
        leases.settle(now);
        (leases.lease_until() >= now, leases.agreed())
    };
    for from in [peer(2, 1), peer(3, 1), peer(6, 1), peer(6, 2), peer(7, 1), peer(7, 2)] {
        assert_eq!(hear(from), (false, 0), "{from:?}");
    }
    assert_eq!(hear(peer(4, 1)), (true, 9));
}
