//! What a case of the aimed search consists of, and its name on the command line.

use super::trap::Step;
use crate::sim::machine::Op;
use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use septet_ledger::Site;
use std::{fmt, str::FromStr};

/// The operation during which the fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Scenario {
    /// From the first start to the first saved update
    Founding,
    /// Site 1 replaces its replica
    Handover,
    /// A quorum of sites replace theirs in one resharing
    Handovers,
    /// Site 1 deals, receives and erases shares for another site's handover
    Resharing,
    /// An image is written, and the journal before it is dropped
    Image,
    /// The journals of versions and of votes each begin a new file
    Rotation,
    /// An update has been acknowledged, and no site has stored its version yet
    Unsealed,
    /// Segments of the zone are written anew, an image lists them, and the old ones are removed
    Segments,
    /// Site 1 replaces its replica, and the candidate takes over the zone's segments
    SegmentedHandover,
    /// The same with a cold candidate, whose segments the old replica takes in place of its own
    ColdHandover,
}

/// The sites that the fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Victims {
    /// One of four
    One,
    /// Five of seven, each when it comes to the step
    Five,
    /// All four, each when it comes to the step
    All,
    /// All four, in the instant when site 1 comes to the step
    AllAtOnce,
    /// Sites 1 to 5 of seven, as soon as the first of them comes to the step
    FiveAtOnce,
}

/// The fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Harm {
    /// Power is lost before the step, and with it all that was not flushed
    PowerLoss,
    /// The warden and its replicas are killed before the step, and the cache stays
    Kill,
    /// The disk is full from this step on, for a while
    FullDisk,
    /// This flush fails, and so may those that follow for a while
    FailedFlush,
}

/// What follows the fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Sequel {
    /// Nothing
    Peace,
    /// A second fault, at a step of the recovery from the first
    SecondFault,
    /// All sites lose power, and as many as may be faulty lose or damage their disks
    LostDisks,
    /// The fault lasts until the wardens' deadlines have passed, and a second one follows
    LongOutage,
}

/// A start takes fewer steps than this until the runtime has flushed all that it found.
const START_STEPS: usize = 12;

/// One run of the search. Its name reads like `handover/five/power-loss/120/peace`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Case {
    /// During what.
    pub scenario: Scenario,
    /// Where.
    pub victims: Victims,
    /// What.
    pub harm: Harm,
    /// At which of the steps that site 1 takes in the scenario, counted from 0.
    pub step: usize,
    /// And then.
    pub sequel: Sequel,
    /// The second fault is a loss of power after exactly so many steps, and is not drawn. The name
    /// then ends like `second-fault/8`.
    pub second_step: Option<usize>,
}

impl Victims {
    /// The size of the cluster. Four sites show the same as seven, at a third of the cost.
    pub(super) fn sites(self) -> Site {
        if self.last() == 5 { 7 } else { 4 }
    }

    /// The victims are the sites from 1 to this.
    pub(super) fn last(self) -> Site {
        match self {
            Self::One => 1,
            Self::Five | Self::FiveAtOnce => 5,
            Self::All | Self::AllAtOnce => 4,
        }
    }
}

impl Harm {
    pub(super) fn can_strike(self, op: Op) -> bool {
        match self {
            Self::PowerLoss | Self::Kill => true,
            Self::FullDisk => op.needs_room(),
            Self::FailedFlush => op.is_flush(),
        }
    }
}

impl Case {
    /// Whether the full search has this case. Any other can be run by its name.
    ///
    /// Every step gets a loss of power, and a full disk or a failed flush. Most steps are those of
    /// the journals of votes and blocks, which repeat in every view, so only some of those get
    /// each sequel as well. So do only some steps of the long scenarios with seven sites, which cost
    /// most. Each `round` takes others.
    pub(super) fn is_searched(&self, target: &Step, round: u64) -> bool {
        let one_in = |count: u64| {
            (self.step as u64 + self.harm as u64 + round % count).is_multiple_of(count)
        };
        let is_plain = self.sequel == Sequel::Peace;
        let is_wanted = match (self.victims, self.harm, self.sequel) {
            // The other two then store what the five have just sealed, and are ahead of them all.
            (Victims::FiveAtOnce, harm, sequel) => {
                (self.scenario, harm, sequel)
                    == (Scenario::Image, Harm::PowerLoss, Sequel::LostDisks)
            }
            (Victims::AllAtOnce, harm, sequel) => {
                let is_unsealed = self.scenario == Scenario::Unsealed;
                harm == Harm::PowerLoss && (is_plain || is_unsealed && sequel != Sequel::LongOutage)
            }
            // A kill differs from a loss of power only by what a later fault finds unflushed.
            (_, Harm::Kill, sequel) => sequel == Sequel::SecondFault,
            (Victims::One, _, Sequel::LostDisks | Sequel::LongOutage) => false,
            (_, _, Sequel::LongOutage) => one_in(7),
            _ => true,
        };
        let is_routine = target.is_routine() && self.scenario != Scenario::Rotation;
        let is_short =
            matches!(self.scenario, Scenario::Image | Scenario::Rotation | Scenario::Unsealed);
        let is_costly = self.victims == Victims::Five && !is_short;
        let is_sampled = (!is_routine || one_in(11)) && (!is_costly || one_in(5));
        // Only one or two of these steps leave two sites ahead of all others.
        let needs_every_step = is_plain || self.victims == Victims::FiveAtOnce;
        // The other steps of these three are those of an image and of a handover.
        let is_new = !matches!(
            self.scenario,
            Scenario::Segments | Scenario::SegmentedHandover | Scenario::ColdHandover
        ) || ["/segments", "/images"].iter().any(|place| target.place.contains(place))
            || target.place == "data";
        is_wanted && is_new && self.harm.can_strike(target.op) && (needs_every_step || is_sampled)
    }

    /// This case and its variants. A kill just before a directory's flush leaves a name that looks
    /// durable and is not, so power is then also lost at each step of the next start in turn.
    pub(super) fn with_variants(self, target: &Step) -> impl Iterator<Item = Self> + use<> {
        let leaves_a_name = self.harm == Harm::Kill && target.op == Op::FlushDir;
        let is_varied = leaves_a_name && self.victims == Victims::One && !target.is_routine();
        let steps = (0..if is_varied { START_STEPS } else { 0 }).map(Some);
        [None].into_iter().chain(steps).map(move |second_step| Self { second_step, ..self })
    }
}

fn name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is hidden").get_name().into()
}

fn value<T: ValueEnum>(name: &str) -> Result<T> {
    T::from_str(name, false).map_err(|_| {
        let names: Vec<_> = T::value_variants().iter().cloned().map(self::name).collect();
        anyhow!("{name} is none of {}", names.join(", "))
    })
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&name(*self))
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, victims, harm, step, sequel, second_step } = *self;
        write!(f, "{scenario}/{}/{}/{step}/{}", name(victims), name(harm), name(sequel))?;
        second_step.map_or(Ok(()), |step| write!(f, "/{step}"))
    }
}

impl FromStr for Case {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = Vec::from_iter(text.split('/'));
        let (&[scenario, victims, harm, step, sequel], rest) = parts
            .split_first_chunk()
            .filter(|(_, rest)| rest.len() <= 1)
            .context("write it like handover/five/power-loss/120/peace")?;
        Ok(Self {
            scenario: value(scenario)?,
            victims: value(victims)?,
            harm: value(harm)?,
            step: step.parse()?,
            sequel: value(sequel)?,
            second_step: rest.first().map(|step| step.parse()).transpose()?,
        })
    }
}
