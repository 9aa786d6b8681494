//! One site's votes on their way to its disk, its witness and its peers (`replica/src/votes/outlet`).
//!
//! This is a model of the Rules, and runs none of the product's code. The site casts a row of votes, each
//! for one of two things that conflict. A vote counts as sent when its signature leaves, by itself or in
//! a certificate. The witness knows how many the journal has, and a digest of them.

use crate::Outcome;
use stateright::{Model, Property};

const VOTES_ONCE: &str = "it sends no two votes that conflict";
const HAS_ITS_VOTES: &str = "it starts only from a disk that has all that it has sent";
const LOOKS_SOUND: &str = "only a restore makes its disk look old";
/// What a search reaches.
pub const FOUND_OUT: &str = "a restore is found out";
/// What a search reaches.
pub const GROUP_COMMIT: &str =
    "it signs while two votes wait for the disk, and one for the witness";

/// A bug that can be put into the Rules, to show that the model finds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mutant {
    /// A certificate that the engine has made with its own vote leaves at once.
    SendsWhenSigned,
    /// A vote does not wait for the witness.
    SendsWhenFlushed,
    /// The witness is flushed beside the journal.
    TellsBeforeFlush,
    /// The same, and a disk may be one vote behind its witness.
    ExcusesLastRecord,
    /// A warden compares the file with what its replica has told it, and not with what it has written.
    ComparesWithMemory,
    /// A witness knows only how many votes the journal has.
    OnlyCounts,
}

/// One search.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scenario {
    /// How many votes the site may cast.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=8))]
    pub votes: u8,
    /// Put this bug into the Rules.
    #[arg(long)]
    pub mutant: Option<Mutant>,
}

/// All that a snapshot with memory holds. The numbers count votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Machine {
    /// A bit for each vote that is signed: which of the two things it is for.
    choices: u8,
    signed: u8,
    flushed: u8,
    /// What the warden has been told, what it has last written, and what it has let go.
    told: u8,
    written: u8,
    cleared: u8,
}

/// The site, and what its peers have seen of it.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    machine: Machine,
    witness: u8,
    /// The choices of that many votes.
    digest: u8,
    snapshot: Option<Machine>,
    was_restored: bool,
    is_convicted: bool,
    has_started_without_a_vote: bool,
    /// For each of the two things, a bit for each vote for it that was sent.
    sent: [u8; 2],
}

/// What happens next.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Step {
    Sign { choice: u8 },
    Flush { up_to: u8 },
    Tell,
    WriteWitness,
    Send { vote: u8 },
    CutPower,
    TakeSnapshot,
    RestoreDisk,
    RestoreWithMemory,
}

impl Scenario {
    /// Visits every state. A run that breaks a promise comes with its story.
    pub fn search(self, threads: usize) -> Outcome<String> {
        crate::search(self, threads)
            .map(|run| format!("{} is broken by {:?}", run.property, run.steps))
    }

    fn tells_early(&self) -> bool {
        matches!(self.mutant, Some(Mutant::TellsBeforeFlush | Mutant::ExcusesLastRecord))
    }

    /// Boots from the disk of `machine`.
    fn start(&self, state: &mut State, Machine { choices, flushed, .. }: Machine) {
        let (on_disk, witness) = (first(flushed), state.witness);
        let (choices, signed, told, written) = (choices & on_disk, flushed, witness, witness);
        state.machine = Machine { choices, signed, flushed, told, written, cleared: 0 };
        let excused = u8::from(self.mutant == Some(Mutant::ExcusesLastRecord));
        let differs = (choices ^ state.digest) & first(witness.min(flushed)) != 0;
        state.is_convicted =
            witness > flushed + excused || (differs && self.mutant != Some(Mutant::OnlyCounts));
        let lacks_a_vote = (state.sent[0] | state.sent[1]) & !on_disk != 0;
        state.has_started_without_a_vote |= lacks_a_vote && !state.is_convicted;
    }
}

/// A bit for each of the first `votes`.
fn first(votes: u8) -> u8 {
    ((1_u16 << votes) - 1) as u8
}

impl Model for Scenario {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let Machine { signed, flushed, cleared, .. } = state.machine;
        if state.is_convicted {
            return;
        }
        let may_leave = match self.mutant {
            Some(Mutant::SendsWhenSigned) => signed,
            Some(Mutant::SendsWhenFlushed) => flushed,
            _ => flushed.min(cleared),
        };
        steps.extend((0..2).filter(|_| signed < self.votes).map(|choice| Step::Sign { choice }));
        steps.extend((flushed + 1..=signed).map(|up_to| Step::Flush { up_to }));
        steps.extend((0..may_leave).map(|vote| Step::Send { vote }));
        steps.extend([Step::Tell, Step::WriteWitness]);
        steps.push(Step::CutPower);
        match state.snapshot {
            None => steps.push(Step::TakeSnapshot),
            Some(_) => steps.extend([Step::RestoreDisk, Step::RestoreWithMemory]),
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let machine = &mut state.machine;
        match step {
            Step::Sign { choice } => {
                machine.choices |= choice << machine.signed;
                machine.signed += 1;
            }
            Step::Flush { up_to } => machine.flushed = up_to,
            Step::Tell => {
                let reached = machine.signed.min(machine.flushed + u8::from(self.tells_early()));
                machine.told = machine.told.max(reached);
            }
            Step::WriteWitness => {
                let is_old_rule = self.mutant == Some(Mutant::ComparesWithMemory);
                if state.witness > if is_old_rule { machine.told } else { machine.written } {
                    state.is_convicted = true;
                } else {
                    (state.witness, machine.written, machine.cleared) =
                        (machine.told, machine.told, machine.told);
                    state.digest = machine.choices & first(machine.told);
                }
            }
            Step::Send { vote } => {
                state.sent[usize::from(machine.choices >> vote & 1)] |= 1 << vote
            }
            Step::CutPower => self.start(&mut state, before.machine),
            Step::TakeSnapshot => state.snapshot = Some(before.machine),
            Step::RestoreDisk => self.start(&mut state, before.snapshot?),
            Step::RestoreWithMemory => *machine = before.snapshot?,
        }
        state.was_restored |= matches!(step, Step::RestoreDisk | Step::RestoreWithMemory);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(VOTES_ONCE, |_, state| state.sent[0] & state.sent[1] == 0),
            Property::<Self>::always(HAS_ITS_VOTES, |_, state| !state.has_started_without_a_vote),
            Property::<Self>::always(LOOKS_SOUND, |_, state| {
                state.was_restored || !state.is_convicted
            }),
            Property::<Self>::sometimes(FOUND_OUT, |_, state| state.is_convicted),
            Property::<Self>::sometimes(GROUP_COMMIT, |_, State { machine, .. }| {
                machine.cleared < machine.flushed && machine.flushed + 2 <= machine.signed
            }),
        ]
    }
}
