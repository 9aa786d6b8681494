//! Draws plans and changes them. It knows which conditions suit each verb, and no attack.

use super::plan::{AttackPlan, SITES};
use crate::{
    hostile::{
        Attack,
        moves::{Kind, Lap, Move, Party, Phase, Verb},
    },
    zone::Dice,
};
use clap::ValueEnum;
use rand::{RngExt, seq::IndexedRandom};
use septet_ledger::Site;
use std::{collections::BTreeSet, time::Duration};

const MAX_MOVES: usize = 24;
const MAX_SECONDS: u32 = 12;
/// Enough for a recovery to reach its handover.
const RECOVERY_SECONDS: u32 = 9;
const UPDATE_RATES: [u32; 6] = [2, 5, 10, 20, 20, 40];
/// The ready-made attacks that no moves add up to.
const LIES: [Attack; 6] = [
    Attack::BadShares,
    Attack::BadDealing,
    Attack::FalseLease,
    Attack::BadChunks,
    Attack::FalseTime,
    Attack::ForgeNotices,
];

/// The source of all changes.
pub struct Mutator {
    pub dice: Dice,
    /// The longest one-way delay, which is the scale of all times that matter.
    pub delay: Duration,
    /// Whether honest sites are recovered.
    pub has_recoveries: bool,
    /// Those that it draws.
    pub verbs: Vec<Verb>,
}

/// How often a verb is drawn. Those that make a run costly are rare.
fn weight(verb: &Verb) -> u32 {
    match verb {
        Verb::Drop | Verb::Delay => 24,
        Verb::Censor | Verb::Abstain | Verb::Dangle => 8,
        Verb::Nullify | Verb::HideFence | Verb::Forge | Verb::Drag => 5,
        Verb::Omit | Verb::Shun | Verb::StuffPadded => 3,
        Verb::Equivocate | Verb::HideRelease | Verb::HideGrant | Verb::Shortcut => 3,
        Verb::Finalize | Verb::Complain | Verb::Hello | Verb::Ticket | Verb::CensorNotices => 2,
        _ => 1,
    }
}

/// What a verb acts on.
#[derive(PartialEq)]
enum Object {
    Message,
    Block,
    Other,
}

fn object(verb: Verb) -> Object {
    use Verb::*;
    match verb {
        Ticket | Shortcut | Register | Pad => Object::Other,
        Censor | CensorNotices | Forge | Repeat | Stuff => Object::Block,
        Omit | Shun | Drag => Object::Block,
        StuffPadded | Inflate | Postdate | Backdate | Misplace => Object::Block,
        _ => Object::Message,
    }
}

impl Mutator {
    pub fn draw_plan(&mut self) -> AttackPlan {
        let mut plan = AttackPlan::new(self.gang());
        plan.wait_ms = self.wait_ms();
        plan.moves = (0..self.dice.random_range(4..14)).map(|_| self.draw_move()).collect();
        if self.has_recoveries || plan.moves.iter().any(|step| step.verb == Verb::Ticket) {
            plan.seconds = RECOVERY_SECONDS;
        }
        plan
    }

    /// Makes one change or a few. Some take moves from `other`.
    pub fn mutate(&mut self, plan: &AttackPlan, other: &AttackPlan) -> AttackPlan {
        let mut child = plan.clone();
        while child == *plan || self.dice.random_ratio(1, 2) {
            self.change_plan(&mut child, other);
        }
        child
    }

    fn change_plan(&mut self, plan: &mut AttackPlan, other: &AttackPlan) {
        let (count, has_room) = (plan.moves.len(), plan.moves.len() < MAX_MOVES);
        let at = self.dice.random_range(0..count.max(1));
        match self.dice.random_range(0..100) {
            0..22 if has_room => {
                let new = self.draw_move();
                if new.verb == Verb::Ticket {
                    plan.seconds = plan.seconds.max(RECOVERY_SECONDS);
                }
                plan.moves.push(new);
            }
            22..30 if has_room => plan.moves.extend(other.moves.choose(&mut self.dice).cloned()),
            30..34 if has_room && count > 0 => {
                let mut copy = plan.moves[at].clone();
                self.change_move(&mut copy);
                plan.moves.push(copy);
            }
            34..50 if count > 0 => drop(plan.moves.remove(at)),
            50..84 if count > 0 => self.change_move(&mut plan.moves[at]),
            84..90 => plan.gang = self.gang(),
            90..94 => plan.wait_ms = self.wait_ms(),
            94..96 => plan.updates = self.pick(&UPDATE_RATES),
            96..98 => plan.seconds = self.dice.random_range(3..=MAX_SECONDS),
            98.. => self.toggle(&mut plan.also, &LIES),
            _ => {}
        }
    }

    fn gang(&mut self) -> [Site; 2] {
        let first = self.dice.random_range(0..SITES);
        let second = (first + self.dice.random_range(1..SITES)) % SITES;
        [first.min(second) + 1, first.max(second) + 1]
    }

    /// Up to a lap of views.
    fn wait_ms(&mut self) -> u32 {
        self.dice.random_range(0..=u32::from(SITES) * (2 * self.delay_ms() + 25))
    }

    fn delay_ms(&self) -> u32 {
        self.delay.as_millis() as u32
    }

    fn draw_move(&mut self) -> Move {
        let verb = self.verbs.choose_weighted(&mut self.dice, weight);
        let mut new = Move::new(*verb.expect("the weights are positive"));
        new.amount = self.amount(new.verb);
        new.kind = self.kinds(new.verb);
        if self.dice.random_bool(0.5) {
            self.draw_recipients(&mut new);
        }
        if self.dice.random_bool(0.5) {
            self.draw_leaders(&mut new);
        }
        if self.dice.random_bool(0.2) {
            self.draw_maker(&mut new);
        }
        if self.dice.random_bool(0.05) {
            self.draw_lap(&mut new);
        }
        if self.has_recoveries && self.dice.random_bool(0.2) {
            self.draw_phase(&mut new);
        }
        if self.dice.random_bool(0.1) {
            self.draw_times(&mut new);
        }
        new
    }

    fn change_move(&mut self, step: &mut Move) {
        match self.dice.random_range(0..20) {
            0..5 if step.amount > 0 => {
                let reach = (step.amount / self.pick(&[3, 10, 30])).max(1) as i32;
                let change = self.dice.random_range(-reach..=reach);
                step.amount = step.amount.saturating_add_signed(change).clamp(1, 5_000);
            }
            5 => step.amount = self.amount(step.verb),
            6..9 if matches!(step.verb, Verb::Drop | Verb::Delay) => {
                self.toggle(&mut step.kind, Kind::value_variants());
            }
            9 => step.kind = self.kinds(step.verb),
            10..12 if !step.to.is_empty() => self.toggle(&mut step.to, &recipients()),
            10..13 => self.draw_recipients(step),
            13..15 => self.draw_leaders(step),
            15 => self.draw_maker(step),
            16 if self.dice.random() => self.draw_phase(step),
            16 => self.draw_lap(step),
            17 => self.draw_times(step),
            _ => match self.dice.random_range(0..5) {
                0 => step.to.clear(),
                1 => step.leader.clear(),
                2 => step.by.clear(),
                3 => (step.lap, step.phase) = Default::default(),
                _ => (step.from_ms, step.until_ms) = (0, 0),
            },
        }
    }

    fn amount(&mut self, verb: Verb) -> u32 {
        let longest_view_ms = 4 * self.delay_ms() + 150;
        match verb {
            Verb::Delay | Verb::Drag => self.dice.random_range(1..=longest_view_ms),
            Verb::Nullify | Verb::Finalize => self.dice.random_range(0..=longest_view_ms),
            Verb::Dangle | Verb::Shun => {
                self.dice.random_range(0..=longest_view_ms) * self.pick(&[0, 1, 1, 1])
            }
            Verb::Omit => self.pick(&[2, 10, 40]),
            Verb::Inflate => self.pick(&[100, 500, 2_000]),
            Verb::Forge | Verb::Stuff | Verb::StuffPadded => self.pick(&[1, 1, 8, 64]),
            Verb::Repeat => self.dice.random_range(1..=7),
            Verb::Postdate | Verb::Backdate => self.pick(&[100, 1_000, 5_000, 9_900, 60_000]),
            Verb::Hello | Verb::Complain => self.pick(&[20, 100]),
            Verb::Ticket => self.dice.random_range(1..=3_000),
            Verb::Register => self.pick(&[10, 100]),
            Verb::Pad => self.pick(&[30, 300]),
            _ => 0,
        }
    }

    fn kinds(&mut self, verb: Verb) -> BTreeSet<Kind> {
        use Kind::*;
        const FAMILIES: [&[Kind]; 7] = [
            &[Proposal, Block],
            &[Notarize, Nullify, Finalize],
            &[Notarization, Nullification, Finalization, Repair],
            &[Nullify, Nullification],
            &[Finalize, Finalization],
            &[Nonces, Shares],
            &[Updates, Notice, Hello],
        ];
        match verb {
            Verb::Drop | Verb::Delay => {
                let mut kinds = BTreeSet::new();
                while kinds.is_empty() || self.dice.random_ratio(2, 5) {
                    match self.dice.random() {
                        true => kinds.extend(self.pick(&FAMILIES)),
                        false => kinds.extend([self.pick(Kind::value_variants())]),
                    }
                }
                kinds
            }
            Verb::Nullify => [self.pick(&[Proposal, Notarize, Notarization, Nullification])].into(),
            _ => BTreeSet::new(),
        }
    }

    fn draw_recipients(&mut self, step: &mut Move) {
        if object(step.verb) == Object::Block {
            return;
        }
        let is_by_part = object(step.verb) == Object::Message && self.dice.random_ratio(1, 4);
        step.to = match is_by_part {
            true => [self.pick(&[Party::Leader, Party::Next, Party::Candidate])].into(),
            false => {
                let (sites, count) = (numbered(), self.dice.random_range(1..SITES));
                sites.sample(&mut self.dice, count.into()).copied().collect()
            }
        };
    }

    fn draw_leaders(&mut self, step: &mut Move) {
        use Party::*;
        const PARTS: [&[Party]; 10] = [
            &[Own],
            &[Own, Ally],
            &[Honest],
            &[Honest],
            &[First],
            &[Second],
            &[Chair],
            &[Deputy],
            &[AfterGang],
            &[BeforeGang],
        ];
        if object(step.verb) == Object::Message {
            step.leader = match self.dice.random_ratio(1, 8) {
                true => [self.pick(numbered())].into(),
                false => self.pick(&PARTS).iter().copied().collect(),
            };
        }
    }

    fn draw_maker(&mut self, step: &mut Move) {
        step.by = [self.pick(&[Party::First, Party::Second])].into();
    }

    fn draw_lap(&mut self, step: &mut Move) {
        if object(step.verb) != Object::Other {
            step.lap = [self.pick(Lap::value_variants())].into();
        }
    }

    fn draw_phase(&mut self, step: &mut Move) {
        if object(step.verb) != Object::Other {
            self.toggle(&mut step.phase, Phase::value_variants());
        }
    }

    fn draw_times(&mut self, step: &mut Move) {
        step.from_ms = self.dice.random_range(0..6_000);
        let length_ms = self.dice.random_range(100..4_000);
        step.until_ms = if self.dice.random() { 0 } else { step.from_ms + length_ms };
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.dice).expect("there is something to pick")
    }

    fn toggle<T: Copy + Ord>(&mut self, set: &mut BTreeSet<T>, among: &[T]) {
        let value = self.pick(among);
        if !set.remove(&value) {
            set.insert(value);
        }
    }
}

fn numbered() -> &'static [Party] {
    &Party::value_variants()[..SITES.into()]
}

fn recipients() -> Vec<Party> {
    [numbered(), &[Party::Leader, Party::Next, Party::Candidate]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_plan_reads_back_from_its_text() {
        let (dice, delay) = (crate::zone::dice(1, b'x', 0), Duration::from_millis(100));
        let mut mutator =
            Mutator { dice, delay, has_recoveries: false, verbs: Verb::value_variants().into() };
        let mut plan = mutator.draw_plan();
        for _ in 0..5_000 {
            let other = mutator.draw_plan();
            plan = mutator.mutate(&plan, &other);
            assert_eq!(plan.to_string().parse::<AttackPlan>().unwrap(), plan);
        }
    }
}
