//! Small moves, from which the simulator's search composes attacks.
//!
//! A move is a verb, perhaps an amount, and the conditions under which it is made:
//!
//! ```text
//! delay 240 kind=block to=2,next leader=own from=500
//! ```
//!
//! A condition that is left out holds always, and one with several values holds if any of them does.
//! What accomplices send each other is never changed.

mod player;
mod queue;

pub(super) use player::Player;
pub use player::{MAX_PADDING_BYTES, padded_update};

use anyhow::{Context, Result, anyhow, bail};
use clap::ValueEnum;
use std::{collections::BTreeSet, fmt, str::FromStr, time::Duration};

/// What a move does. `N` is its amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Verb {
    /// Does not send a message.
    Drop,
    /// Sends a message N ms late, so that later ones may pass it.
    Delay,
    /// Sends no vote, certificate or share of a signature, except its own proposals.
    Abstain,
    /// Shows a hostile leader's block to so few sites that it lacks one vote for its notarization. That
    /// vote goes N ms late to the sites that `to` names, or with no N never. The others learn nothing.
    Dangle,
    /// Replaces a hostile leader's block, and the votes for it, by those of an empty rival.
    Equivocate,
    /// As `equivocate`, with a rival that skips the parent.
    Orphan,
    /// N ms after a message, also votes to nullify its view, or the view that it begins.
    Nullify,
    /// N ms after a vote for a block, also votes to finalize that block.
    Finalize,
    /// Says that it has fenced nothing.
    HideFence,
    /// Says that it has released nothing.
    HideRelease,
    /// Says that it has fenced nothing early, and releases nothing early.
    HideEarly,
    /// Says that it has fenced and released every round, and has accepted a block that does not exist.
    FakeEarly,
    /// Leaves the grant out of a lease message.
    HideGrant,
    /// Leaves all but N updates out of its block.
    Censor,
    /// Leaves one update in N out of its blocks, for good.
    Omit,
    /// Leaves the busiest registrar's updates out until it has had them for N ms, or with no N for good.
    Shun,
    /// Leaves every update out until it has had it for N ms. Its blocks come on time.
    Drag,
    /// Leaves all notices and hellos out of its block.
    CensorNotices,
    /// Puts N forged updates first in its block.
    Forge,
    /// Adds the updates of the N blocks before to its block.
    Repeat,
    /// Adds N genuine updates of the gang's registrar to its block.
    Stuff,
    /// As `stuff`, with updates that are padded to the largest size.
    StuffPadded,
    /// Adds N kB of hellos to its block, which the voters pass on with it.
    Inflate,
    /// Dates its block N ms ahead.
    Postdate,
    /// Dates its block N ms back.
    Backdate,
    /// Gives its block a wrong height.
    Misplace,
    /// Sends a new hello every N ms, so that leaders never wait for updates.
    Hello,
    /// Complains of an honest leader every N ms.
    Complain,
    /// Its warden recovers it, and again N ms after each handover. The successor is hostile too.
    Ticket,
    /// The gang's links to each other and to the sites that `to` names take 1 ms, from the start.
    Shortcut,
    /// The gang's registrar sends N small updates a second, to the sites that `to` names.
    Register,
    /// As `register`, with updates that are padded to the largest size.
    Pad,
}

/// What a message between sites holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
#[allow(missing_docs)]
pub enum Kind {
    /// The leader's own vote, which names its block.
    Proposal,
    Notarize,
    Nullify,
    Finalize,
    Notarization,
    Nullification,
    Finalization,
    Repair,
    Block,
    Want,
    Updates,
    Notice,
    Hello,
    Nonces,
    Shares,
    Lease,
}

/// Names sites, by number or by their part in the view to which a message belongs. One that names
/// no view belongs to its sender's current view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
#[allow(missing_docs)]
pub enum Party {
    #[value(name = "1")]
    Site1 = 1,
    #[value(name = "2")]
    Site2,
    #[value(name = "3")]
    Site3,
    #[value(name = "4")]
    Site4,
    #[value(name = "5")]
    Site5,
    #[value(name = "6")]
    Site6,
    #[value(name = "7")]
    Site7,
    /// The hostile site with the lower number.
    First,
    /// The one with the higher number.
    Second,
    /// The site that makes the move.
    Own,
    /// Its accomplice.
    Ally,
    Honest,
    /// The view's leader.
    Leader,
    /// The view's leader, if it may lead for the whole term.
    Chair,
    /// The view's leader, if it has only one view.
    Deputy,
    /// The next term's leader.
    Next,
    /// The view's leader, if it is honest and follows a hostile one.
    AfterGang,
    /// The view's leader, if it is honest and a hostile one follows.
    BeforeGang,
    /// An incarnation that is not in force.
    Candidate,
}

/// Tells the laps of views apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
#[allow(missing_docs)]
pub enum Lap {
    Even,
    Odd,
}

/// Where the cluster stands in a handover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Phase {
    /// No resharing is open, and the epoch is the one in which the attack began.
    Before,
    /// A resharing is open. Its last acknowledgment will end the epoch.
    Resharing,
    /// An epoch has ended since the attack began, and no resharing is open.
    After,
}

/// One move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    /// What it does.
    pub verb: Verb,
    /// How much of it. The verb gives the unit.
    pub amount: u32,
    /// To which messages.
    pub kind: BTreeSet<Kind>,
    /// Which hostile site makes it.
    pub by: BTreeSet<Party>,
    /// For which recipients.
    pub to: BTreeSet<Party>,
    /// In whose views.
    pub leader: BTreeSet<Party>,
    /// In which laps.
    pub lap: BTreeSet<Lap>,
    /// In which phases of a handover.
    pub phase: BTreeSet<Phase>,
    /// From when, counted from the start of the attack.
    pub from_ms: u32,
    /// Until when. Zero stands for the end.
    pub until_ms: u32,
}

impl Move {
    /// One that is made always.
    pub fn new(verb: Verb) -> Self {
        let (amount, kind, by, to, leader, lap, phase, from_ms, until_ms) = Default::default();
        Self { verb, amount, kind, by, to, leader, lap, phase, from_ms, until_ms }
    }

    /// Whether it is made so long after the start of the attack.
    pub fn is_due(&self, elapsed: Duration) -> bool {
        let ms = elapsed.as_millis();
        ms >= self.from_ms.into() && (self.until_ms == 0 || ms < self.until_ms.into())
    }

    /// Its amount, where that is a time.
    pub fn length(&self) -> Duration {
        Duration::from_millis(self.amount.into())
    }
}

/// Reads values with commas between them.
pub fn parse_words<T: ValueEnum, All: FromIterator<T>>(text: &str) -> Result<All> {
    text.split(',').map(parse_word).collect()
}

fn parse_word<T: ValueEnum>(word: &str) -> Result<T> {
    T::from_str(word, false)
        .map_err(|_| anyhow!("{word} is none of {}", words(T::value_variants())))
}

/// Writes values with commas between them.
pub fn words<'a, T: ValueEnum + 'a>(values: impl IntoIterator<Item = &'a T>) -> String {
    let names = values.into_iter().filter_map(T::to_possible_value);
    Vec::from_iter(names.map(|value| value.get_name().to_owned())).join(",")
}

impl FromStr for Move {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.split_whitespace();
        let mut read = Self::new(parse_word(parts.next().context("a move begins with a verb")?)?);
        for part in parts {
            let number = |text: &str| text.parse().with_context(|| format!("{part} is no number"));
            match part.split_once('=') {
                None => read.amount = number(part)?,
                Some(("kind", values)) => read.kind = parse_words(values)?,
                Some(("by", values)) => read.by = parse_words(values)?,
                Some(("to", values)) => read.to = parse_words(values)?,
                Some(("leader", values)) => read.leader = parse_words(values)?,
                Some(("lap", values)) => read.lap = parse_words(values)?,
                Some(("phase", values)) => read.phase = parse_words(values)?,
                Some(("from", ms)) => read.from_ms = number(ms)?,
                Some(("until", ms)) => read.until_ms = number(ms)?,
                Some((name, _)) => {
                    bail!("{name} is none of kind,by,to,leader,lap,phase,from,until")
                }
            }
        }
        Ok(read)
    }
}

impl fmt::Display for Move {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let number = |value: u32| if value == 0 { String::new() } else { value.to_string() };
        let parts = [
            ("", number(self.amount)),
            ("kind=", words(&self.kind)),
            ("by=", words(&self.by)),
            ("to=", words(&self.to)),
            ("leader=", words(&self.leader)),
            ("lap=", words(&self.lap)),
            ("phase=", words(&self.phase)),
            ("from=", number(self.from_ms)),
            ("until=", number(self.until_ms)),
        ];
        f.write_str(&words([&self.verb]))?;
        let mut given = parts.iter().filter(|(_, value)| !value.is_empty());
        given.try_for_each(|(name, value)| write!(f, " {name}{value}"))
    }
}
