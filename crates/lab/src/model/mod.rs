//! What a correct replica may answer while a planned series of updates is under way.
//!
//! Each update of a plan changes a name of its own. So a name has at most two states, and the
//! model needs no knowledge of the order in which the cluster took the updates.

mod check;
mod plan;
mod proof;
mod question;

pub use check::Checker;
pub use plan::Change;
pub(crate) use proof::Validator;
pub(crate) use proof::{denies, nsec3_hash};
pub use question::{Question, Subject};

use crate::zone::{Delegation, Zone};
use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::{Rcode, Rtype};
use std::{collections::HashMap, ops::Range};

/// The slower replicas keep a name fenced for a while after the faster ones have saved its update.
const FENCED_AFTER_SAVED_NS: u64 = 100_000_000;

/// A zone, the updates planned for it, and how far each has come.
pub struct Model {
    zone: Zone,
    /// First those of other runs.
    changes: Vec<Change>,
    foreign: usize,
    /// From a name's index to the place of its change.
    changed: HashMap<u32, usize>,
}

/// A question, and when it was out. Times count from the start of the run.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Exchange {
    /// What was asked.
    pub question: Question,
    /// Read before the query left.
    pub sent_ns: u64,
    /// Read after the reply came.
    pub received_ns: u64,
}

/// What the model makes of a reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It shows a state that was sent, and lacks no saved update.
    Right,
    /// It lacks an update that was saved before the query was sent. A mark is no excuse.
    Stale,
    /// It shows no state that was ever sent, or does not validate.
    Wrong(String),
}

/// One of the two states of a name.
#[derive(Clone, Copy)]
enum State<'a> {
    Imported,
    After(&'a Change),
}

impl Model {
    /// Plans `count` updates, due at random times within `span_ns`.
    pub fn new(zone: Zone, count: u32, span_ns: u64) -> Self {
        let changes = plan::draw(&zone, count, span_ns);
        Self::of(zone, changes, 0)
    }

    /// For one of several runs on a cluster, whose updates are all from one series. This run has
    /// those in `stretch` whose registrar `is_own`. Any other, up to the end of that stretch, may or
    /// may not have been made.
    pub fn shared(
        zone: Zone,
        stretch: Range<u32>,
        span_ns: u64,
        is_own: impl Fn(u32) -> bool,
    ) -> Self {
        let mut changes = plan::draw_series(&zone, stretch.clone(), span_ns);
        let own = changes.extract_if(stretch.start as usize.., |it| is_own(zone.owner(it.index)));
        let (own, foreign) = (Vec::from_iter(own), changes.len());
        changes.iter().for_each(|change| change.note_sent(0));
        changes.extend(own);
        Self::of(zone, changes, foreign)
    }

    fn of(zone: Zone, changes: Vec<Change>, foreign: usize) -> Self {
        let changed = changes.iter().enumerate().map(|(i, change)| (change.index, i)).collect();
        Self { zone, changes, foreign, changed }
    }

    /// The zone before any update.
    pub fn zone(&self) -> &Zone {
        &self.zone
    }

    /// The planned updates, in the order in which they are due.
    pub fn changes(&self) -> &[Change] {
        &self.changes[self.foreign..]
    }

    /// From when on each name may have changed, the earliest first. Other runs' updates count too.
    pub fn touches(&self) -> impl Iterator<Item = (u64, u32)> {
        let foreign = self.changes[..self.foreign].iter().map(|change| (0, change.index));
        foreign.chain(self.changes().iter().map(|change| (change.due_ns, change.index)))
    }

    /// Judges a reply by its code alone, which is cheap enough for every reply.
    pub fn judge_code(&self, exchange: &Exchange, rcode: Rcode) -> Verdict {
        self.judge(exchange, |state| {
            let exists = match (exchange.question.subject, state) {
                (Subject::Apex, _) => true,
                (Subject::Absent(_), _) => false,
                (Subject::Name(index), State::Imported) => index < self.zone.size,
                (Subject::Name(_), State::After(change)) => change.after.is_some(),
            };
            let expected = if exists { Rcode::NOERROR } else { Rcode::NXDOMAIN };
            ensure!(rcode == expected, "the code is {rcode}, not {expected}");
            Ok(())
        })
    }

    /// Whether a replica may have held the query at a fence: it asks for the SOA, or for a name in
    /// the midst of its update. That a neighbour in the NSEC3 chain is changing is not foreseen.
    pub fn may_wait(&self, exchange: &Exchange) -> bool {
        let is_over = |saved_ns| saved_ns + FENCED_AFTER_SAVED_NS < exchange.sent_ns;
        exchange.question.rtype == Rtype::SOA
            || self.sent_change(exchange).is_some_and(|sent| !sent.saved_ns().is_some_and(is_over))
    }

    /// The update of the name that was asked for, if it was sent before the reply came.
    fn sent_change(&self, exchange: &Exchange) -> Option<&Change> {
        let Subject::Name(index) = exchange.question.subject else { return None };
        let change = &self.changes[*self.changed.get(&index)?];
        change.was_sent_by(exchange.received_ns).then_some(change)
    }

    /// Tries each state that the name may have had, the newer first.
    fn judge(&self, exchange: &Exchange, fits: impl Fn(State) -> Result<()>) -> Verdict {
        let sent = self.sent_change(exchange);
        let newer = match sent.map(|change| fits(State::After(change))) {
            Some(Ok(())) => return Verdict::Right,
            Some(Err(problem)) => format!("; as updated, {problem:#}"),
            None => String::new(),
        };
        let owed = sent.and_then(Change::saved_ns).is_some_and(|saved| saved < exchange.sent_ns);
        match fits(State::Imported) {
            Ok(()) if owed => Verdict::Stale,
            Ok(()) => Verdict::Right,
            Err(problem) => Verdict::Wrong(format!("{problem:#}{newer}")),
        }
    }

    fn delegation(&self, index: u32, state: State) -> Option<Delegation> {
        match state {
            State::Imported => (index < self.zone.size).then(|| self.zone.delegation(index)),
            State::After(change) => change.after.clone(),
        }
    }
}
