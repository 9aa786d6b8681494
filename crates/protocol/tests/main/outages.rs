//! The rule for an outage against a hostile world, with the real leases beside it.
//!
//! Each version changes one name, and its height is its serial. The property: whatever a site would
//! serve in an outage holds every version that any honest site has acknowledged. Each mutant undoes
//! one clause of the rule from outside, and must break the property.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Dice, seq::SliceRandom};
use septet_protocol::{
    Peer, Timing,
    leases::{Ceiling, Fence, Grant, Heights, Leases, Message},
    outage::{Change, Doubts, Finding, Pledges, Position, Tally, Word},
};
use septet_server::thread_time;
use septet_zone::{Fact, Revision};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const SITES: usize = 7;
const QUORUM: usize = 5;
const NAMES: u8 = 20;
const STEP: Duration = Duration::from_millis(10);
const STEPS: u32 = 800;
/// Shorter than the real one, so that more happens in a run. Scenes that excuse absences have none.
const ABSENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scene {
    /// All are honest, and any number are cut off or restarted.
    Crashes,
    /// Two sites pledge at once that nothing has changed. The honest ones are in reach, and one lags.
    Liars,
    /// The same liars, and leases and blocks are lost between honest sites. Those still answer each
    /// other's questions, but as late as they may, and abstain for long stretches.
    Feigned,
    /// Crashes and liars. The liars can then feign an outage, but no site denies what it had acknowledged itself.
    Beyond,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    TwoPledges,
    NoHold,
    OnlyExecutedBlocks,
    PledgeFromReceipt,
    NoWaitAfterStart,
    NewerVersionCounts,
    SerialIsAlwaysSure,
    NoContradiction,
    NoPatience,
    NoOwnDoubts,
    AbstentionIsSilence,
    HalfThePatience,
}

enum Event {
    Lease(Box<Message>),
    /// Each names the asker's run, and when it asked.
    Question(u64, Duration),
    Answer(u64, Duration, Word),
}

struct Replica {
    run: u64,
    leases: Leases,
    pledges: Pledges,
    tally: Option<Tally>,
    offer: Option<(u64, Arc<Doubts>)>,
    /// Until when it serves which version, what it refuses, and whether it shows the serial.
    outage: Option<(Duration, u64, Vec<Fact>, bool)>,
    /// What it had acknowledged when it worked that out.
    acknowledged_before: u64,
    executed: u64,
    start_block: u64,
    /// These outlast a restart.
    sealed: u64,
    on_disk: u64,
    acknowledged: u64,
}

struct World {
    dice: Dice,
    scene: Scene,
    mutant: Option<Mutant>,
    timing: Timing,
    now: Duration,
    /// With the sender and the recipient.
    events: BTreeMap<(Duration, u64), (usize, usize, Event)>,
    count: u64,
    touched: Vec<u8>,
    /// The honest ones.
    replicas: Vec<Replica>,
    /// Sites hear those on their own side.
    sides: [u8; SITES],
    /// One site that executes nothing until then.
    lagging: (usize, Duration),
    /// No answer reaches each site before then.
    stalled_until: [Duration; SITES],
    abstains_until: [Duration; SITES],
    answers: u64,
    refusals: u64,
    stale_answers: u64,
    /// The highest serial that a site has shown in an outage, and how often one has been lower since.
    shown_serial: u64,
    fallen_serials: u64,
}

fn peer(index: usize) -> Peer {
    Peer { site: index as u8 + 1, identity: [index as u8 + 1; 32] }
}

fn roster() -> Vec<[u8; 32]> {
    (0..SITES).map(|index| peer(index).identity).collect()
}

fn doubts(position: Position, changes: Vec<Change>) -> Arc<Doubts> {
    Doubts {
        position,
        roster: roster(),
        leaving: None,
        has_lost_votes: false,
        is_disk_confirmed: true,
        changes,
    }
    .into()
}

fn fence(height: u64) -> Fence {
    Fence { height, roster: roster(), is_next: true, ..Fence::default() }
}

fn up_to(height: u64) -> Ceiling {
    Ceiling { height, ..Ceiling::default() }
}

fn at(height: u64) -> Position {
    Position { height, revision: Revision::exact(height as u32), epoch: 0 }
}

impl World {
    fn play(seed: u64, scene: Scene, mutant: Option<Mutant>) -> Self {
        let mut world = Self {
            dice: Dice::seed_from_u64(seed),
            scene,
            mutant,
            timing: Timing::new(&Default::default()),
            now: Duration::from_secs(100),
            events: BTreeMap::new(),
            count: 0,
            touched: vec![NAMES],
            replicas: Vec::new(),
            sides: [0; SITES],
            lagging: Default::default(),
            stalled_until: Default::default(),
            abstains_until: Default::default(),
            answers: 0,
            refusals: 0,
            stale_answers: 0,
            shown_serial: 0,
            fallen_serials: 0,
        };
        world.timing.absence = match (scene, mutant) {
            (Scene::Crashes | Scene::Beyond, _) | (_, Some(Mutant::NoPatience)) => Duration::ZERO,
            (_, Some(Mutant::HalfThePatience)) => ABSENCE / 2,
            _ => ABSENCE,
        };
        let honest = if scene == Scene::Crashes { SITES } else { QUORUM };
        world.replicas = (0..honest).map(|who| world.start(who, 0)).collect();
        for step in 0..STEPS {
            let end = world.now + STEP;
            world.disturb();
            world.order();
            for who in (0..honest).filter(|who| (step + *who as u32).is_multiple_of(5)) {
                world.renew(who);
            }
            while let Some(next) = world.events.first_entry().filter(|next| next.key().0 < end) {
                let ((at, _), (from, to, event)) = next.remove_entry();
                world.now = at;
                world.receive(from, to, event);
            }
            world.now = end;
            (0..honest).for_each(|who| world.judge(who));
            world.judge_serials();
        }
        world
    }

    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn start(&mut self, who: usize, sealed: u64) -> Replica {
        self.count += 1;
        let run = u128::from(self.count).to_le_bytes();
        let mut leases = Leases::new(peer(who), run, QUORUM, self.timing, fence(sealed));
        leases.begin_asking();
        leases.on_alone(if self.is(Mutant::NoWaitAfterStart) { Duration::ZERO } else { self.now });
        Replica {
            run: self.count,
            leases,
            pledges: Pledges::default(),
            tally: None,
            offer: None,
            outage: None,
            acknowledged_before: 0,
            executed: sealed,
            start_block: self.touched.len() as u64,
            sealed,
            on_disk: sealed,
            acknowledged: 0,
        }
    }

    fn restart(&mut self, who: usize) {
        let Replica { sealed, on_disk, acknowledged, .. } = self.replicas[who];
        self.replicas[who] = Replica { on_disk, acknowledged, ..self.start(who, sealed) };
    }

    fn disturb(&mut self) {
        let honest = self.replicas.len();
        if self.lagging.1 < self.now && self.dice.random_bool(0.02) {
            self.lagging = (self.dice.random_range(0..honest), self.now + self.timing.silence);
        }
        if self.scene == Scene::Feigned {
            return self.disturb_within_reach();
        }
        if self.scene != Scene::Liars && self.dice.random_bool(0.02) {
            let layouts =
                [[0; SITES], [0, 0, 0, 0, 0, 1, 1], [0, 0, 0, 0, 0, 1, 2], [0, 0, 0, 0, 1, 1, 1]];
            self.sides = layouts[self.dice.random_range(0..layouts.len())];
            self.sides.shuffle(&mut self.dice);
            let share = [0.0, 0.0, 0.5, 1.0][self.dice.random_range(0..4)];
            for who in 0..honest {
                if self.dice.random_bool(share) {
                    self.restart(who);
                }
            }
        }
    }

    fn disturb_within_reach(&mut self) {
        if self.dice.random_bool(0.01) {
            let layouts = [[0; QUORUM], [0, 0, 0, 0, 1], [0, 0, 0, 1, 1], [0, 0, 1, 1, 2]];
            self.sides[..QUORUM].copy_from_slice(&layouts[self.dice.random_range(0..4)]);
            self.sides[..QUORUM].shuffle(&mut self.dice);
        }
        let (who, renewal) = (self.dice.random_range(0..QUORUM), self.timing.renewal);
        if self.stalled_until[who] + renewal < self.now && self.dice.random_bool(0.05) {
            self.stalled_until[who] = self.now + ABSENCE - renewal;
        }
        if self.dice.random_bool(0.02) {
            self.abstains_until[who] = self.now + 2 * ABSENCE;
        }
    }

    /// The honest sites in reach of `who`, itself among them.
    fn beside(&self, who: usize) -> Vec<usize> {
        (0..self.replicas.len()).filter(|it| self.sides[*it] == self.sides[who]).collect()
    }

    /// Finalizes, executes and seals. The liars help every side.
    fn order(&mut self) {
        let (honest, last) = (self.replicas.len(), self.touched.len() as u64 - 1);
        let (needed, leader) = (QUORUM - (SITES - honest), self.dice.random_range(0..honest));
        let mut voters = self.beside(leader);
        voters.retain(|who| self.lagging.0 != *who || self.lagging.1 < self.now);
        voters.shuffle(&mut self.dice);
        if voters.len() >= needed && self.dice.random_bool(0.2) {
            self.touched.push(self.dice.random_range(0..NAMES));
            voters[..needed].iter().for_each(|who| self.replicas[*who].on_disk = last + 1);
        }
        for who in 0..honest {
            let beside = self.beside(who);
            let mut executed = Vec::from_iter(beside.iter().map(|it| self.replicas[*it].executed));
            executed.sort_unstable();
            let can_seal = executed.iter().copied().nth_back(needed - 1).unwrap_or(0);
            let can_fetch = beside.iter().map(|it| self.replicas[*it].sealed).max().unwrap();
            let is_final = if beside.len() >= needed { last } else { 0 };
            if self.lagging.0 == who && self.now <= self.lagging.1 {
                continue;
            }
            let replica = &mut self.replicas[who];
            if self.dice.random_bool(0.05) {
                replica.sealed = replica.sealed.max(can_seal).max(can_fetch);
            }
            let known = if self.dice.random() { is_final } else { 0 };
            replica.executed = replica.executed.max(replica.sealed).max(known);
            replica.on_disk = replica.on_disk.max(replica.executed);
            replica.leases.fence(fence(replica.executed), self.now);
            self.settle(who);
        }
    }

    fn send(&mut self, from: usize, to: usize, event: Event) {
        let is_slow =
            matches!(self.scene, Scene::Crashes | Scene::Beyond) && self.dice.random_bool(0.02);
        let delay = if is_slow { self.timing.query_wait } else { STEP };
        let mut at = self.now + self.dice.random_range(Duration::ZERO..delay);
        if matches!(event, Event::Answer(..)) {
            at = at.max(self.stalled_until[to]);
        }
        let is_in_reach = self.sides[from] == self.sides[to]
            || (self.scene == Scene::Feigned && !matches!(event, Event::Lease(_)));
        if is_in_reach && to < self.replicas.len() && from != to {
            self.count += 1;
            self.events.insert((at, self.count), (from, to, event));
        }
    }

    fn renew(&mut self, who: usize) {
        let (now, honest, replica) = (self.now, self.replicas.len(), &mut self.replicas[who]);
        let run = replica.run;
        replica.leases.renew((0..honest).map(|it| peer(it).identity), now);
        for liar in honest..SITES {
            let to = u128::from(run).to_le_bytes();
            let grant = Some(Grant { to, asked_at_us: u64::MAX, ..Grant::default() });
            let (fenced, released) = (Heights::MAX, Heights::MAX);
            let lie = Message { fenced, released, grant, ..Message::default() };
            replica.leases.receive(peer(liar), lie, now);
        }
        self.settle(who);
        if !self.replicas[who].leases.has_lapsed() {
            return;
        }
        let Replica { tally, sealed, .. } = &mut self.replicas[who];
        let tally = tally.get_or_insert(Tally::new(self.timing, roster(), now));
        (0..SITES).for_each(|it| tally.note_question(peer(it).site, now));
        for liar in honest..SITES {
            let lie = doubts(at(*sealed), Vec::new());
            tally.hear(peer(liar).site, Word::Pledges(now + self.timing.longest_lease(), lie), now);
        }
        (0..honest).for_each(|to| self.send(who, to, Event::Question(run, now)));
        self.deliberate(who);
    }

    fn settle(&mut self, who: usize) {
        let (holds, now) = (!self.is(Mutant::NoHold), self.now);
        let replica = &mut self.replicas[who];
        if replica.executed >= replica.start_block {
            replica.leases.on_start_confirmed();
        }
        let ceiling = replica.pledges.admit(up_to(replica.executed), now);
        replica.leases.limit_releases(if holds { ceiling } else { Ceiling::MAX });
        replica.leases.settle(now);
        replica.acknowledged = replica.acknowledged.max(replica.leases.agreed().records);
        if !replica.leases.has_lapsed() {
            (replica.tally, replica.offer, replica.outage) = (None, None, None);
        }
        for (to, message) in replica.leases.take_messages() {
            for other in (0..SITES).filter(|it| to.is_none_or(|to| to == peer(*it).identity)) {
                self.send(who, other, Event::Lease(message.clone().into()));
            }
        }
    }

    fn pledge(&mut self, who: usize, asked_at: Duration) -> Word {
        let length = self.timing.longest_lease();
        let abstention =
            if self.is(Mutant::AbstentionIsSilence) { Word::Nothing } else { Word::Abstains };
        let Replica { offer, pledges, leases, .. } = &mut self.replicas[who];
        match offer {
            _ if self.now < self.abstains_until[who] => abstention,
            Some((height, doubts)) if pledges.give(up_to(*height), length, self.now) => {
                Word::Pledges(asked_at + length, doubts.clone())
            }
            _ if leases.has_lapsed() => abstention,
            _ if self.mutant == Some(Mutant::NoContradiction) => Word::Nothing,
            _ => Word::Vouches,
        }
    }

    fn receive(&mut self, from: usize, to: usize, event: Event) {
        match event {
            Event::Lease(message) => {
                self.replicas[to].leases.receive(peer(from), *message, self.now);
                self.settle(to);
            }
            Event::Question(run, asked_at) => {
                let word = self.pledge(to, asked_at);
                self.send(to, from, Event::Answer(run, asked_at, word));
            }
            Event::Answer(run, asked_at, mut word) => {
                if let Word::Pledges(until, doubts) = &mut word {
                    if self.is(Mutant::PledgeFromReceipt) {
                        *until += self.now - asked_at;
                    }
                    if self.is(Mutant::NewerVersionCounts) {
                        Arc::make_mut(doubts).position = at(self.replicas[to].sealed);
                    }
                }
                let replica = &mut self.replicas[to];
                if let Some(tally) = replica.tally.as_mut().filter(|_| replica.run == run) {
                    tally.hear(peer(from).site, word, self.now);
                }
            }
        }
    }

    fn deliberate(&mut self, who: usize) {
        let Replica { sealed, executed, on_disk, .. } = self.replicas[who];
        let top = if self.is(Mutant::OnlyExecutedBlocks) { executed } else { on_disk };
        let change = |height: u64| Change {
            height,
            revision: Revision::exact(height as u32),
            facts: vec![Fact::Records([self.touched[height as usize]; 20])],
        };
        let own = doubts(at(sealed), (sealed + 1..=top).map(change).collect());
        let (now, mutant, replica) = (self.now, self.mutant, &mut self.replicas[who]);
        replica.acknowledged_before = replica.acknowledged;
        let lags = replica.tally.as_ref().unwrap().do_others_vouch(now);
        replica.offer = (!lags).then(|| (executed, own.clone()));
        let (word, replica) = (self.pledge(who, now), &mut self.replicas[who]);
        let tally = replica.tally.as_mut().unwrap();
        if mutant == Some(Mutant::TwoPledges) {
            tally.hear(SITES as u8 + 1, word.clone(), now);
        }
        tally.hear(peer(who).site, word, now);
        tally.note_executed(executed);
        let Finding::Outage(until, pledged) = tally.find(at(sealed), now) else {
            return replica.outage = None;
        };
        let own = Some(&own).filter(|_| mutant != Some(Mutant::NoOwnDoubts));
        let (facts, is_sure) = pledged.weigh(at(sealed), own);
        replica.outage =
            Some((until, sealed, facts, is_sure || mutant == Some(Mutant::SerialIsAlwaysSure)));
    }

    /// A site with a lease waits for what it has fenced, and then shows that.
    fn judge_serials(&mut self) {
        let in_outage = self.replicas.iter().filter_map(|it| it.outage.as_ref());
        let in_outage = in_outage.filter(|it| self.now <= it.0 && it.3).map(|it| it.1);
        let leased = self.replicas.iter().filter(|it| self.now <= it.leases.lease_until());
        let lowest = in_outage.clone().chain(leased.map(|it| it.leases.fenced().records)).min();
        self.fallen_serials += u64::from(lowest.is_some_and(|it| it < self.shown_serial));
        self.shown_serial = in_outage.fold(self.shown_serial, u64::max);
    }

    fn judge(&mut self, who: usize) {
        let replica = &self.replicas[who];
        let Some((until, version, doubts, shows_serial)) = &replica.outage else { return };
        let due = match self.scene {
            Scene::Beyond => replica.acknowledged_before,
            _ => self.replicas.iter().map(|it| it.acknowledged).max().unwrap(),
        };
        if self.now <= *until {
            let is_served =
                |height: u64| !doubts.contains(&Fact::Records([self.touched[height as usize]; 20]));
            let is_stale = (version + 1..=due).any(|height| *shows_serial || is_served(height));
            self.answers += 1;
            self.refusals += u64::from(due > *version);
            self.stale_answers += u64::from(is_stale);
        }
    }
}

#[test]
fn no_answer_in_an_outage_is_stale() {
    for (scene, least_answers) in [
        (Scene::Crashes, 10_000),
        (Scene::Liars, 0),
        (Scene::Feigned, 1_000),
        (Scene::Beyond, 1_000),
    ] {
        let (mut answers, mut refusals) = (0, 0);
        for seed in 0..100 {
            let world = World::play(seed, scene, None);
            assert!(world.fallen_serials == 0 || scene == Scene::Beyond, "{scene:?}, seed {seed}");
            assert_eq!(world.stale_answers, 0, "{scene:?}, seed {seed}");
            (answers, refusals) = (answers + world.answers, refusals + world.refusals);
        }
        println!(
            "{scene:?}: {answers} looks in an outage, {refusals} with a saved update in doubt"
        );
        assert!(answers >= least_answers && refusals >= least_answers / 10, "{scene:?}");
    }
}

/// Site 4 has its lease from sites 1 and 2 and the liars, and hears of no new block. Sites 1 to 3 have
/// no lease. They seal version 10 just after a renewal, and they and the liars pledge it.
#[test]
fn no_serial_is_shown_in_an_outage_while_a_lease_yields_a_lower_one() {
    let (timing, mut now) = (Timing::new(&Default::default()), Duration::from_secs(100));
    let [mut one, mut two, mut holder] = [0, 1, 3].map(|who| {
        let mut leases = Leases::new(peer(who), [who as u8; 16], QUORUM, timing, fence(9));
        leases.on_first_run();
        leases.begin_asking();
        leases.stretch_by(Duration::MAX);
        leases
    });
    let pass = |from, giver: &mut Leases, to, taker: &mut Leases, now| {
        giver.renew([peer(to).identity], now);
        giver.take_messages().into_iter().for_each(|it| taker.receive(peer(from), it.1, now));
    };
    let (mut tally, mut serials) = (Tally::new(timing, roster(), now), Vec::new());
    for round in 0..20 {
        for (who, grantor) in [(0, &mut one), (1, &mut two)] {
            pass(3, &mut holder, who, grantor, now);
            pass(who, grantor, 3, &mut holder, now);
            grantor.fence(fence(10), now);
        }
        let grant = Grant { to: [3; 16], asked_at_us: u64::MAX, ..Grant::default() };
        let lie = Message { grant: Some(grant), ..Message::default() };
        (QUORUM..SITES).for_each(|liar| holder.receive(peer(liar), lie.clone(), now));
        holder.settle(now);
        [1, 2, 3, 6, 7].into_iter().for_each(|site| tally.hear(site, pledge(10, &[]), now));
        let Finding::Outage(_, pledged) = tally.find(at(10), now) else { panic!("{round}") };
        serials.extend(pledged.weigh(at(10), None).1.then_some(10));
        serials.extend((now <= holder.lease_until()).then_some(holder.fenced().records));
        now += timing.renewal;
    }
    assert!(serials.is_sorted() && serials.contains(&9) && serials.contains(&10), "{serials:?}");
}

#[test]
fn every_clause_of_the_rule_for_outages_is_needed() {
    use {Mutant::*, Scene::*};
    #[rustfmt::skip]
    let mutants = [
        (TwoPledges, Crashes), (NoHold, Crashes),
        (OnlyExecutedBlocks, Crashes), (PledgeFromReceipt, Crashes), (NoWaitAfterStart, Crashes),
        (NewerVersionCounts, Crashes), (SerialIsAlwaysSure, Crashes), (NoContradiction, Liars),
        (NoPatience, Liars), (NoOwnDoubts, Beyond), (AbstentionIsSilence, Feigned),
        (HalfThePatience, Feigned),
    ];
    let catches = |(mutant, scene)| {
        (mutant, (0..1_000).find(|seed| World::play(*seed, scene, Some(mutant)).stale_answers > 0))
    };
    let caught = mutants.map(catches);
    println!("caught at these seeds: {caught:?}");
    assert!(caught.iter().all(|(_, seed)| seed.is_some()), "{caught:?}");
}

fn pledge(sealed: u64, facts: &[Fact]) -> Word {
    let change = Change {
        height: sealed + 1,
        revision: Revision::exact(sealed as u32 + 1),
        facts: facts.to_vec(),
    };
    let changes = if facts.is_empty() { Vec::new() } else { vec![change] };
    Word::Pledges(Duration::MAX, doubts(at(sealed), changes))
}

/// The same pledge from a site that knows of a handover of each of the `replaced` sites.
fn after_handover(mut word: Word, replaced: &[usize]) -> Word {
    if let Word::Pledges(_, doubts) = &mut word {
        let doubts = Arc::make_mut(doubts);
        doubts.position.epoch = replaced.len() as u64;
        replaced.iter().for_each(|site| doubts.roster[site - 1][0] = 0xff);
    }
    word
}

/// What a site at height 9 refuses and whether it shows its serial, if it serves at all, once it has
/// asked all sites at each of these `times` and has had these words.
fn served_at(
    times: impl Iterator<Item = Duration>,
    words: &[Word],
    executed: u64,
) -> Option<(Vec<Fact>, bool)> {
    let mut now = Duration::ZERO;
    let mut tally = Tally::new(Timing::new(&Default::default()), roster(), now);
    for time in times {
        now = time;
        (1..=SITES as u8).for_each(|site| tally.note_question(site, now));
        (1..).zip(words).for_each(|(site, word)| tally.hear(site, word.clone(), now));
    }
    tally.note_executed(executed);
    let Finding::Outage(_, pledged) = tally.find(at(9), now) else { return None };
    Some(pledged.weigh(at(9), None))
}

fn until_ms(end: u64) -> impl Iterator<Item = Duration> {
    (0..=end).step_by(50).map(Duration::from_millis)
}

/// When the silent sites have become absent.
fn served_on(words: &[Word], executed: u64) -> Option<(Vec<Fact>, bool)> {
    served_at(until_ms(2_000), words, executed)
}

const EVERYTHING: Option<(Vec<Fact>, bool)> = Some((Vec::new(), true));

#[test]
fn a_site_is_absent_only_after_two_seconds_in_which_the_asker_ran() {
    let words = vec![pledge(9, &[]); 3];
    assert_eq!(served_at(until_ms(1_950), &words, 9), None);
    assert_eq!(served_at(until_ms(2_000), &words, 9), EVERYTHING);
    let paused = until_ms(500).chain([Duration::from_secs(60)]);
    assert_eq!(served_at(paused, &words, 9), None);
    assert_eq!(served_at(until_ms(0), &vec![pledge(9, &[]); 5], 9), Some((Vec::new(), false)));
}

#[test]
fn an_absence_outlasts_the_handover_of_another_site_and_no_break() {
    let timing = Timing::new(&Default::default());
    let mut earlier = Tally::new(timing, roster(), Duration::ZERO);
    until_ms(2_000).for_each(|now| (4..=7).for_each(|site| earlier.note_question(site, now)));
    let serves = |replaced: &[usize], at_ms| {
        let (now, mut roster) = (Duration::from_millis(at_ms), roster());
        replaced.iter().for_each(|site| roster[site - 1][0] = 0xff);
        let mut tally = Tally::new(timing, roster, now);
        tally.go_on_from(&earlier);
        (1..=3).for_each(|site| tally.hear(site, pledge(9, &[]), now));
        matches!(tally.find(at(9), now), Finding::Outage(..))
    };
    assert!(serves(&[3], 2_000));
    assert!(!serves(&[5, 6, 7], 2_000) && !serves(&[3], 2_200));
}

#[test]
fn a_site_that_abstains_or_whose_pledge_has_run_out_clears_nothing() {
    let beside = |word: &Word, count| {
        served_on(&[vec![pledge(9, &[]); 3], vec![word.clone(); count]].concat(), 9)
    };
    assert_eq!([2, 3].map(|count| beside(&Word::Abstains, count)), [EVERYTHING, None]);
    let (now, mut tally) =
        (Duration::from_secs(9), Tally::new(Timing::new(&Default::default()), roster(), STEP));
    for (site, until) in (1..).zip([now, now, now, now, STEP, STEP, STEP]) {
        tally.hear(site, Word::Pledges(until, doubts(at(9), Vec::new())), now);
    }
    assert!(matches!(tally.find(at(9), now), Finding::Outage(STEP, _)));
}

/// Sites 1 and 2 have both missed version 10, and 3 and 4 lie. Of the three that have saved it, one
/// has crashed since. Four survivors beside two liars that vouch would hear the very same.
#[test]
#[should_panic(expected = "it denies a saved update")]
fn limit_09_two_liars_and_a_crash_deceive_two_sites_that_are_behind() {
    let words = [vec![pledge(9, &[]); 4], vec![Word::Vouches; 2]].concat();
    assert_eq!(served_on(&words, 9), None, "it denies a saved update");
}

/// The same with one liar, site 3, if two of the four that have saved the update have crashed.
#[test]
#[should_panic(expected = "it denies a saved update")]
fn limit_09_one_liar_and_two_crashes_deceive_two_sites_that_are_behind() {
    let words = [vec![pledge(9, &[]); 3], vec![pledge(10, &[]); 2]].concat();
    assert_eq!(served_on(&words, 9), None, "it denies a saved update");
}

/// As with two liars, but sites 1 and 2 were away for long, and are fetching a version whose seal they have seen.
#[test]
fn no_pledges_make_a_site_serve_that_has_seen_a_seal_far_above_its_own() {
    let serves = |height, serial| {
        let mut tally = Tally::new(Timing::new(&Default::default()), roster(), STEP);
        (1..=5).for_each(|site| tally.hear(site, pledge(9, &[]), STEP));
        tally.note_seal(height, Revision::exact(serial));
        matches!(tally.find(at(9), STEP), Finding::Outage(..))
    };
    assert!(!serves(1_000, 10), "it serves a zone that it knows to be old");
    assert!(serves(1_000, 9), "the zone is the same");
    assert!(serves(10, 10), "a liar that withholds one version darkens it");
}

/// As with two liars and a crash, once a site that vouches has shown the seal of version 10.
#[test]
fn no_pledges_make_a_replica_serve_that_lacks_the_block_of_a_seal_that_it_has_seen() {
    let serves = |changes| {
        let (mut tally, mut now) =
            (Tally::new(Timing::new(&Default::default()), roster(), STEP), STEP);
        for time in until_ms(2_100) {
            now = time;
            tally.note_question(7, now);
            (1..=4).for_each(|site| tally.hear(site, pledge(9, &[]), now));
            (5..=6).for_each(|site| tally.hear(site, Word::Vouches, now));
        }
        tally.note_seal(10, Revision::exact(10));
        tally.proven.allow_for(&doubts(at(9), changes));
        matches!(tally.find(at(9), now), Finding::Outage(..))
    };
    assert!(!serves(Vec::new()), "it denies a saved update");
    assert!(serves(vec![Change { height: 10, revision: Revision::exact(10), facts: Vec::new() }]));
}

/// A pledge lists nothing that its giver has sealed.
#[test]
fn between_two_ticks_no_pledge_counts_whose_giver_has_sealed_a_change_that_this_site_lacks() {
    let beside = |pending| {
        let theirs = Position { height: 12, revision: Revision { serial: 9, pending }, epoch: 0 };
        served_on(&vec![Word::Pledges(Duration::MAX, doubts(theirs, Vec::new())); 3], 9)
    };
    assert_eq!([beside(0), beside(1)], [EVERYTHING, None]);
}

#[test]
fn a_site_that_has_missed_an_unsealed_handover_serves_in_an_outage() {
    let (unaware, after) =
        (pledge(9, &[]), |replaced: &[_]| after_handover(pledge(9, &[]), replaced));
    assert_eq!(served_on(&vec![after(&[7]); 3], 9), EVERYTHING);
    assert_eq!(served_on(&[unaware.clone(), after(&[7]), after(&[6, 7])], 9), EVERYTHING);
    // The third is the successor itself.
    assert_eq!(served_on(&[unaware.clone(), after(&[3]), after(&[3])], 9), EVERYTHING);
    // Two liars invent a handover, under which they doubt a name.
    let lie = after_handover(pledge(9, &[Fact::Records([1; 20])]), &[3, 7]);
    let words = [unaware.clone(), unaware, after(&[6]), lie.clone(), lie];
    assert_eq!(served_on(&words, 9), EVERYTHING);
}

/// The successor of site 2 releases what it likes.
#[test]
fn a_pledge_does_not_count_with_one_whose_giver_knows_it_to_be_replaced() {
    let beside = |replaced| {
        served_on(&[pledge(9, &[]), pledge(9, &[]), after_handover(pledge(9, &[]), &[replaced])], 9)
    };
    assert_eq!([7, 2].map(beside), [EVERYTHING, None]);
}

/// Site 1 knows that the machine of site 3 is about to be replaced.
fn knowing_of_a_move() -> Word {
    let doubts = Doubts { leaving: Some(peer(2).identity), ..(*doubts(at(9), Vec::new())).clone() };
    Word::Pledges(Duration::MAX, doubts.into())
}

/// The new machine saves updates with sites 4 and 5 and the liars, as `moved_site.rs` shows, while
/// nothing from those three reaches sites 1 and 2 and the old machine for a second.
#[test]
fn the_pledge_of_a_machine_that_is_being_replaced_feigns_no_outage() {
    let [aware, unaware, late] = [knowing_of_a_move(), pledge(9, &[]), Word::Nothing];
    let words = [&aware, &unaware, &unaware, &late, &late, &unaware, &unaware].map(Word::clone);
    assert_eq!(served_at(until_ms(1_000), &words, 9), None);
    let others = [&aware, &unaware, &unaware, &unaware].map(Word::clone);
    assert_eq!(served_on(&others, 9), EVERYTHING);
    let liars = [&unaware, &unaware, &unaware, &aware, &aware].map(Word::clone);
    assert_eq!(served_on(&liars, 9), EVERYTHING, "an invented move darkens nothing");
}

#[test]
#[should_panic(expected = "three survivors refuse")]
fn known_bug_91_a_machine_that_is_being_replaced_counts_among_three_survivors() {
    let words = [knowing_of_a_move(), pledge(9, &[]), pledge(9, &[])];
    assert_eq!(served_on(&words, 9), EVERYTHING, "three survivors refuse");
}

/// Site 1 has been down for a minute.
#[test]
#[should_panic(expected = "it never counts again")]
fn known_bug_1201_a_site_that_returns_to_three_survivors_counts_again() {
    let mut tally = Tally::new(Timing::new(&Default::default()), roster(), STEP);
    let word = Word::Pledges(STEP * 2, doubts(at(9), Vec::new()));
    tally.hear(1, unconfirmed(&word), STEP);
    (2..=4).for_each(|site| tally.hear(site, word.clone(), STEP));
    let beside_three = tally.rules_out_a_founding(STEP);
    tally.hear(5, word, STEP);
    assert!(tally.rules_out_a_founding(STEP));
    assert!(beside_three, "it never counts again");
}

/// Only a site that withdraws while it runs leaves a pledge for good.
#[test]
#[should_panic(expected = "the other two refuse")]
fn known_bug_380_two_survivors_serve_beside_one_that_was_stopped_before_its_withdrawal() {
    let beside = |third| served_on(&[pledge(9, &[]), pledge(9, &[]), third], 9);
    assert_eq!(beside(pledge(9, &[])), EVERYTHING);
    assert_eq!(beside(Word::Nothing), EVERYTHING, "the other two refuse");
}

/// Version 10 was saved while the site was down. It and two liars pledge first, and the liars keep the
/// leases from the other four. Three sites that are back with old disks would say the same.
#[test]
fn three_pledges_do_not_outvote_three_sites_that_know_of_a_saved_update() {
    let saved = Fact::Records([1; 20]);
    let [clear, doubting, ahead] = [pledge(9, &[]), pledge(9, &[saved]), pledge(10, &[])];
    let beside = |others: &[&Word], executed| {
        let words = [&clear; 3].into_iter().chain(others.iter().copied()).cloned();
        served_on(&Vec::from_iter(words), executed)
    };
    let (everything, all_but_it) = (Some((Vec::new(), true)), Some((vec![saved], false)));
    assert_eq!(beside(&[&ahead; 4], 9), None);
    assert_eq!(beside(&[&ahead, &Word::Vouches, &Word::Vouches, &clear], 9), None);
    assert_eq!(beside(&[&doubting, &doubting, &doubting, &clear], 9), all_but_it);
    assert_eq!(beside(&[&ahead, &Word::Vouches, &doubting, &clear], 9), all_but_it);
    let early = [&clear, &clear, &clear, &clear, &doubting, &doubting].map(Word::clone);
    assert_eq!(served_at(until_ms(1_950), &early, 9), all_but_it, "the last has yet to answer");
    for lie in [&ahead, &doubting, &Word::Vouches] {
        assert_eq!(beside(&[lie, lie, &Word::Nothing, &Word::Nothing], 9), everything);
    }
    // One that lacks only the seal knows by itself what to refuse.
    assert!(beside(&[&ahead; 4], 10).is_some());
}

/// Only sites that have not lost votes still have the block of a saved update.
#[test]
fn sites_that_have_lost_votes_outvote_no_other_and_darken_no_outage() {
    let saved = Fact::Records([1; 20]);
    let as_lost = |word: Word| {
        let Word::Pledges(until, doubts) = word else { unreachable!() };
        Word::Pledges(until, Doubts { has_lost_votes: true, ..(*doubts).clone() }.into())
    };
    let [clear, doubting] = [pledge(9, &[]), pledge(9, &[saved])];
    let [lost, lie] = [&clear, &doubting].map(|word| as_lost(word.clone()));
    let on = |words: &[&Word]| served_on(&Vec::from_iter(words.iter().copied().cloned()), 9);
    let all_but_it = Some((vec![saved], false));
    assert_eq!(on(&[&lost, &lost, &lost, &lost, &lost, &clear, &doubting]), all_but_it);
    assert_eq!(on(&[&lost, &lost, &lost, &lost, &clear, &clear, &doubting]), all_but_it);
    assert_eq!(on(&[&lost, &lost, &lost, &clear, &clear, &doubting, &doubting]), all_but_it);
    assert_eq!(on(&[&lost, &lost, &lost, &lost, &lost, &clear, &Word::Abstains]), None);
    assert_eq!(on(&[&lost, &lost, &lost, &lost, &lost, &clear, &clear]), EVERYTHING);
    assert_eq!(on(&[&lost, &clear, &clear]), EVERYTHING);
    assert_eq!(on(&[&clear, &clear, &clear, &lie, &lie]), EVERYTHING);
}

/// Three sites have rejoined, and have since saved an update together with two others. Those two
/// lie or have crashed, and sites 1 and 2 have missed the update.
#[test]
fn sites_that_have_lost_votes_are_heard_when_they_list_an_update() {
    let saved = Fact::Records([1; 20]);
    let (clear, Word::Pledges(until, doubts)) = (pledge(9, &[]), pledge(9, &[saved])) else {
        unreachable!()
    };
    let rejoined =
        Word::Pledges(until, Doubts { has_lost_votes: true, ..(*doubts).clone() }.into());
    for liars in [0, 1, 2] {
        let words = [vec![clear.clone(); 2 + liars], vec![rejoined.clone(); 3]].concat();
        assert_eq!(served_on(&words, 9), Some((vec![saved], false)), "{liars} liars");
    }
}

/// Every choice of words by two liars, beside every choice by five honest sites.
#[test]
fn two_liars_gain_nothing_by_saying_that_they_have_lost_votes() {
    let saved = Fact::Records([1; 20]);
    let [clear, doubting] = [pledge(9, &[]), pledge(9, &[saved])];
    let [lost_clear, lost_doubting] = [&clear, &doubting].map(|word| {
        let Word::Pledges(until, doubts) = word else { unreachable!() };
        Word::Pledges(*until, Doubts { has_lost_votes: true, ..(**doubts).clone() }.into())
    });
    let words = [clear, Word::Nothing, Word::Abstains, lost_clear, doubting, lost_doubting];
    let choices = |sites: u32| {
        let digits = move |n: usize| Vec::from_iter((0..sites).map(|at| n / 6usize.pow(at) % 6));
        (0..6usize.pow(sites)).map(digits).filter(|it| it.is_sorted())
    };
    for honest in choices(5) {
        let denies = |liars: &Vec<usize>| {
            let said = Vec::from_iter(honest.iter().chain(liars).map(|it| words[*it].clone()));
            served_on(&said, 9).is_some_and(|(refused, _)| !refused.contains(&saved))
        };
        let wins = Vec::from_iter(choices(2).filter(denies));
        let count = |word| honest.iter().filter(|it| **it == word).count();
        let is_safe = count(4) + count(5) >= 3 || (count(4) > 0 && count(0) == 0);
        assert!(!is_safe || wins.is_empty(), "{honest:?} with {wins:?}");
        let is_plain = |liars: &Vec<usize>| liars.iter().all(|it| *it < 2);
        assert!(wins.is_empty() || wins.iter().any(is_plain), "{honest:?} with {wins:?}");
    }
}

fn unconfirmed(word: &Word) -> Word {
    let Word::Pledges(until, doubts) = word else { unreachable!() };
    Word::Pledges(*until, Doubts { is_disk_confirmed: false, ..(**doubts).clone() }.into())
}

/// Five sites have saved an update, and some of them are back with disks from before it. Each of the
/// others is down, abstains, or pledges with or without a confirmed disk.
#[test]
fn old_disks_make_no_wrong_answer_whichever_sites_are_down() {
    let saved = Fact::Records([1; 20]);
    let [missed, has_it] = [pledge(9, &[]), pledge(9, &[saved])]
        .map(|word| [unconfirmed(&word), word, Word::Nothing, Word::Abstains]);
    let choices = |old: u32| (0..4usize.pow(7 - old)).map(move |choice| (old, choice));
    for (old, choice) in (1..=5).flat_map(choices) {
        let word =
            |at: u32| (if at < 2 { &missed } else { &has_it })[choice >> (2 * at) & 3].clone();
        let words =
            Vec::from_iter((0..7 - old).map(word).chain((0..old).map(|_| missed[0].clone())));
        let is_right = served_on(&words, 9).is_none_or(|served| served == (vec![saved], false));
        assert!(is_right, "{old} old disks, {choice:012b}");
    }
}

#[test]
fn three_confirmed_disks_serve_and_no_number_of_others_does() {
    let (confirmed, lie) = (pledge(9, &[]), pledge(9, &[Fact::Records([1; 20])]));
    let (rebooted, other_lie) = (unconfirmed(&confirmed), unconfirmed(&lie));
    let on = |words: &[&Word]| served_on(&Vec::from_iter(words.iter().copied().cloned()), 9);
    assert_eq!(on(&[&confirmed, &confirmed, &rebooted]), None);
    assert_eq!(on(&[&confirmed; 3]), EVERYTHING);
    let Word::Pledges(until, doubts) = &rebooted else { unreachable!() };
    let lost = Word::Pledges(*until, Doubts { has_lost_votes: true, ..(**doubts).clone() }.into());
    assert_eq!(on(&[&confirmed, &confirmed, &lost]), None);
    assert_eq!(on(&[&rebooted, &rebooted, &rebooted, &lost, &lost, &lost, &lost]), None);
    assert_eq!(on(&[&rebooted, &rebooted, &rebooted, &lost, &lost, &lost, &Word::Abstains]), None);
    assert_eq!(on(&[&rebooted; 7]), None);
    assert_eq!(on(&[&confirmed, &confirmed, &rebooted, &rebooted]), None);
    assert_eq!(on(&[&confirmed, &confirmed, &confirmed, &rebooted, &lost]), EVERYTHING);
    assert_eq!(on(&[&confirmed, &confirmed, &confirmed, &other_lie, &other_lie]), EVERYTHING);
    assert_eq!(on(&[&rebooted, &rebooted, &rebooted, &rebooted, &lie, &other_lie]), None);
}

/// Two liars send new lists twenty times a second, and no pledge is renewed while those are weighed.
#[test]
fn the_longest_lists_of_two_liars_are_weighed_in_less_time_than_they_take_to_sort() {
    let cost = |work: &dyn Fn()| {
        let before = thread_time();
        work();
        thread_time() - before
    };
    let mut dice = Dice::seed_from_u64(1);
    let facts: Vec<_> = (0..199_000).map(|_| Fact::Records(dice.random())).collect();
    let mut words = vec![pledge(9, &facts), pledge(9, &facts), Word::Nothing, Word::Nothing];
    words.resize(SITES, pledge(9, &facts[..1]));
    let weighing =
        cost(&|| assert!(served_on(&words, 9).unwrap().0.iter().all(|it| *it == facts[0])));
    let sorting = cost(&|| assert_eq!(BTreeSet::from_iter(&facts).len(), facts.len()));
    println!("weighing took {weighing:?}, and sorting {sorting:?}");
    assert!(weighing < 2 * sorting, "{weighing:?}, {sorting:?}");
}

/// A replica works its doubts out on another thread than the one that releases.
#[test]
fn no_pledge_is_given_below_what_may_have_been_released_and_none_is_passed() {
    let (mut pledges, [start, lease]) = (Pledges::default(), [100, 1].map(Duration::from_secs));
    assert_eq!(pledges.admit(up_to(7), start), up_to(7));
    assert!(!pledges.give(up_to(6), lease, start) && pledges.give(up_to(8), lease, start));
    assert_eq!(
        [start + lease, start + 2 * lease].map(|now| pledges.admit(up_to(9), now).height),
        [8, 9]
    );
}

/// Site 1 has been cut off for an hour. Whoever answers for sites 2 and 3 has their identities, and
/// for some the voting keys of the period that site 1 knows.
fn serves_beside_holder_of(voting_keys: &[u8]) -> bool {
    use septet_protocol::outage::{Encoded, PledgeClient};
    let log = septet_ledger::testing::Log::serving(1, 0);
    let mut tally = Tally::new(Timing::new(&Default::default()), roster(), Duration::ZERO);
    until_ms(3_600_000).for_each(|now| (2..=7).for_each(|site| tally.note_question(site, now)));
    let (now, feigned) = (Duration::from_secs(3_600), Encoded::of(&doubts(at(9), Vec::new())));
    tally.hear(1, pledge(9, &[]), now);
    for site in [2, 3] {
        let (mut client, member) =
            (PledgeClient::default(), log.affairs().roster.card(site).unwrap().member);
        let question = client.question(member.voting_key, 0, [site; 16]);
        let key = if voting_keys.contains(&site) { question.to } else { member.identity };
        let answer = Some(feigned.pledge(&question, &log.keys.identities[&key]));
        tally.hear(site, client.hear(&question, &[], answer, now), now);
    }
    matches!(tally.find(at(9), now), Finding::Outage(..))
}

/// Site 3 was robbed after site 2 had been replaced, and had erased that voting key by then.
#[test]
fn thefts_in_different_key_periods_feign_no_outage() {
    assert!(serves_beside_holder_of(&[2, 3]), "true survivors make one");
    for voting_keys in [&[2][..], &[]] {
        assert!(!serves_beside_holder_of(voting_keys), "it serves the zone of an hour ago");
    }
}

/// Sites 2 to 4 withdraw, and site 1 then hears nothing more of them, or only of their sites.
fn serves_on_pledges_for_good(after_s: u64, are_fellows: bool) -> bool {
    use septet_protocol::outage::{Fellow, Fellows};
    let mut tally = Tally::new(Timing::new(&Default::default()), roster(), Duration::ZERO);
    for now in until_ms(1_000 * after_s) {
        (2..=7).for_each(|site| tally.note_question(site, now));
        let for_good = Word::Pledges(Duration::MAX, doubts(at(9), Vec::new()));
        (2..=4).for_each(|site| tally.hear(site, for_good.clone(), now));
    }
    let word = Fellow { revision: at(9).revision, until: Duration::from_secs(after_s + 1) };
    let words = (2..=4).filter(|_| are_fellows).map(|site| (site, word)).collect();
    tally.note_fellows(&Fellows { words, ..Fellows::default() });
    matches!(tally.find(at(9), Duration::from_secs(after_s)), Finding::Outage(..))
}

#[test]
fn a_pledge_for_good_ends_before_its_giver_can_have_dealt_unless_its_site_renews_it() {
    let serves = serves_on_pledges_for_good;
    assert_eq!([serves(59, false), serves(60, false), serves(60, true)], [true, false, true]);
}

#[test]
#[should_panic(expected = "it refuses all queries")]
fn known_bug_1121_a_survivor_serves_beside_withdrawn_ones_that_are_slow_to_restart() {
    assert!(serves_on_pledges_for_good(61, false), "it refuses all queries");
}
