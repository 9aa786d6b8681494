//! A whole attack, as one line of text.

use crate::hostile::{
    Attack,
    moves::{Move, parse_words, words},
};
use anyhow::{Context, Result, bail, ensure};
use septet_ledger::Site;
use std::{collections::BTreeSet, fmt, str::FromStr};

/// The search is for a cluster of this size.
pub const SITES: Site = 7;

/// Two hostile sites, the honest load that they meet, and their moves, with semicolons between:
///
/// ```text
/// gang=1,2 updates=20 seconds=5 wait=300; censor; drop kind=finalize to=3,4
/// ```
///
/// With the same seed and the same options it replays exactly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttackPlan {
    /// The lower number is first.
    pub(super) gang: [Site; 2],
    /// The honest updates a second. Few of them make the cluster idle.
    pub(super) updates: u32,
    pub(super) seconds: u32,
    /// Load and attack begin so long after the cluster is well, which decides who leads first.
    pub(super) wait_ms: u32,
    /// Ready-made attacks that both sites run as well.
    pub(super) also: BTreeSet<Attack>,
    pub(super) moves: Vec<Move>,
}

impl AttackPlan {
    /// One in which the gang does nothing.
    pub(super) fn new(gang: [Site; 2]) -> Self {
        let (wait_ms, also, moves) = Default::default();
        Self { gang, updates: 20, seconds: 5, wait_ms, also, moves }
    }
}

impl FromStr for AttackPlan {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut plan, mut parts) = (Self::new([0, 0]), text.split(';'));
        for setting in parts.next().unwrap_or_default().split_whitespace() {
            let number = |text: &str| text.parse().with_context(|| format!("{setting}: no number"));
            match setting.split_once('=') {
                Some(("gang", sites)) => {
                    let (first, second) = sites.split_once(',').context("write gang=1,4")?;
                    plan.gang = [first.parse()?, second.parse()?];
                }
                Some(("updates", per_s)) => plan.updates = number(per_s)?,
                Some(("seconds", seconds)) => plan.seconds = number(seconds)?,
                Some(("wait", ms)) => plan.wait_ms = number(ms)?,
                Some(("also", attacks)) => plan.also = parse_words(attacks)?,
                _ => bail!("{setting} is none of gang=, updates=, seconds=, wait= and also="),
            }
        }
        let [first, second] = plan.gang;
        let is_pair = 0 < first && first < second && second <= SITES;
        ensure!(is_pair, "a plan begins with two of the sites 1 to {SITES} in order, as gang=1,4");
        plan.moves = parts.map(str::parse).collect::<Result<_>>()?;
        Ok(plan)
    }
}

impl fmt::Display for AttackPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { gang: [first, second], updates, seconds, wait_ms, also, moves } = self;
        write!(f, "gang={first},{second} updates={updates} seconds={seconds} wait={wait_ms}")?;
        if !also.is_empty() {
            write!(f, " also={}", words(also))?;
        }
        moves.iter().try_for_each(|step| write!(f, "; {step}"))
    }
}
