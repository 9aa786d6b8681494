//! The grants between this replica and one peer, in both directions.
//!
//! A grant does not follow its ask at once. It goes out with the grantor's own next ask, and says
//! for how long the grantor held the ask, as a reply in NTP does. So one message in each direction
//! renews both leases, and neither end needs to know the other's clock or the delay between them.

use super::{Early, EarlyReport, Grant, Heights, Message, Reach, Run};
use crate::ids::Round;
use std::{collections::BTreeMap, time::Duration};

/// The allowance for clocks that run up to 1% fast or slow.
const DRIFT_PERCENT: u32 = 3;
/// Floors of one peer's grants that this replica has yet to reach.
const MAX_UNREACHED: usize = 32;
/// No honest grantor holds an ask for so long. A hostile one could otherwise name an ask from before
/// the holder's oldest reading of its outside clock, and so make that clock useless.
const MAX_HELD: Duration = Duration::from_secs(4);

/// A grantor keeps its promise for this long if it has said `length`.
pub fn with_drift(length: Duration) -> Duration {
    length * (100 + DRIFT_PERCENT) / 100
}

/// The grantor's side.
#[derive(Default)]
pub struct Given {
    ask: Option<Ask>,
    /// One for each renewal within a lease, however often the peer asks.
    promises: Vec<Promise>,
}

struct Ask {
    run: Run,
    at_us: u64,
    came_at: Duration,
    /// The most that its run has said it has fenced.
    fenced: Heights,
    round: Round,
    /// How far this replica had released early when the ask came.
    released: u64,
}

struct Promise {
    run: Run,
    /// The holder cannot use the grant without having fenced this.
    fenced: Heights,
    /// Nor without this.
    round: Round,
    early_floor: Reach,
    until: Duration,
}

impl Given {
    /// Rule: messages of two runs may cross, so what one has fenced never counts for the other.
    pub fn hear(&mut self, message: &Message, released: u64, now: Duration) {
        let Message { run, fenced, early: EarlyReport { round, .. }, .. } = *message;
        if let Some(at_us) = message.ask {
            self.ask = Some(Ask { run, at_us, came_at: now, fenced, round, released });
        }
        let of_ask = self.ask.iter_mut().map(|it| (it.run, &mut it.fenced, &mut it.round));
        let of_promises =
            self.promises.iter_mut().map(|it| (it.run, &mut it.fenced, &mut it.round));
        for (_, heights, known) in of_ask.chain(of_promises).filter(|it| it.0 == run) {
            (*heights, *known) = (fenced.higher(*heights), round.max(*known));
        }
    }

    /// Whether `message` has a later ask than the last one, and of the same run.
    pub fn is_later_ask(&self, message: &Message) -> bool {
        self.ask.as_ref().is_some_and(|it| it.run == message.run && Some(it.at_us) < message.ask)
    }

    /// That of the asking run's grants, if it has any that this replica still keeps to.
    fn early_floor(&self) -> Option<Reach> {
        let run = self.ask.as_ref()?.run;
        self.promises.iter().filter(|it| it.run == run).map(|it| it.early_floor).min()
    }

    /// Whether the peer has asked within the last `lease`.
    pub fn is_wanted(&self, lease: Duration, now: Duration) -> bool {
        self.ask.as_ref().is_some_and(|ask| now < ask.came_at + lease)
    }

    /// Answers the latest ask.
    pub fn grant(
        &mut self,
        floor: Heights,
        early: &Early,
        length: Duration,
        now: Duration,
    ) -> Option<Grant> {
        let (ask, early_floor) = (self.ask.as_ref()?, early.floor(self.early_floor()));
        let until = now + with_drift(length);
        let (fenced, round) = (floor.higher(ask.fenced), early_floor.round.max(ask.round));
        self.promises.push(Promise { run: ask.run, fenced, round, early_floor, until });
        Some(Grant {
            to: ask.run,
            asked_at_us: ask.at_us,
            held_us: now.saturating_sub(ask.came_at).as_micros() as u64,
            length_us: length.as_micros() as u64,
            floor,
            early_floor,
            released: ask.released,
        })
    }

    pub fn expire(&mut self, now: Duration) {
        self.promises.retain(|promise| promise.until > now);
    }

    /// The most that may be released for this peer's sake.
    pub fn limit(&self) -> Option<Heights> {
        self.promises.iter().map(|promise| promise.fenced).reduce(Heights::lower)
    }

    /// The peer's runs that keep `height` or `round` from being released.
    pub fn runs_below(&self, height: Heights, round: Round) -> impl Iterator<Item = Run> {
        let is_below = move |it: &&Promise| !it.fenced.reaches(height) || it.round < round;
        self.promises.iter().filter(is_below).map(|it| it.run)
    }

    /// When [`Self::limit`] next rises by itself, if it is below `height`.
    pub fn holds_until(&self, height: Heights) -> Option<Duration> {
        let limit = self.limit()?;
        let rises_at = |of: fn(Heights) -> u64| {
            let lowest = self.promises.iter().filter(|it| of(it.fenced) == of(limit));
            lowest.map(|it| it.until).max().filter(|_| of(limit) < of(height))
        };
        rises_at(|it| it.records).into_iter().chain(rises_at(|it| it.nsec3)).min()
    }
}

/// The holder's side.
#[derive(Default)]
pub struct Received {
    term: Term,
    /// By floor: what `term` becomes once this replica has fenced that.
    unreached: BTreeMap<(Heights, Reach), Term>,
    latest: Option<Latest>,
    /// Until when the grantor had released nothing that this replica does not know to be final.
    pub not_released: Assurance,
    /// The same for what it had executed and fenced.
    pub not_executed: Assurance,
    /// The same for what it had fenced or released beyond the version that this replica has published.
    pub not_ahead: Assurance,
}

/// A grantor's word that it had gone no further than this replica when it was asked.
#[derive(Default)]
pub struct Assurance {
    /// When the latest such grant was asked for.
    pub until: Duration,
    /// By height: what `until` becomes once this replica has reached that.
    unreached: BTreeMap<u64, Duration>,
}

impl Assurance {
    fn add(&mut self, height: u64, asked_at: Duration) {
        if self.unreached.len() >= MAX_UNREACHED {
            self.unreached.pop_last();
        }
        let until = self.unreached.entry(height).or_default();
        *until = asked_at.max(*until);
    }

    pub fn reach(&mut self, height: u64) {
        let reached = self.unreached.extract_if(..=height, |_, _| true);
        self.until = reached.map(|(_, asked_at)| asked_at).fold(self.until, Ord::max);
    }
}

/// Which queries are covered, as far as one peer goes.
#[derive(Clone, Copy, Default)]
pub struct Term {
    /// Those that arrived by then, whatever the holder's clock has done since.
    pub asked_at: Duration,
    /// Those that arrived by then, if that clock has never stood still.
    pub until: Duration,
    /// When the grant was asked for that lasts so long.
    pub since: Duration,
}

impl Term {
    fn later(self, other: Self) -> Self {
        let longer = std::cmp::max_by_key(self, other, |it| (it.until, it.since));
        Self { asked_at: self.asked_at.max(other.asked_at), ..longer }
    }
}

#[derive(Clone, Copy)]
struct Latest {
    came_at: Duration,
    floor: Heights,
    round_trip: Duration,
}

impl Received {
    /// No grant counts for more than `longest` from its arrival, whatever it says.
    pub fn add(&mut self, grant: Grant, longest: Duration, now: Duration) {
        let [asked_at, held, length] =
            [grant.asked_at_us, grant.held_us, grant.length_us].map(Duration::from_micros);
        // Rule: a grant counts from the earliest time at which it can have been given.
        let given_at = asked_at + held * (100 - DRIFT_PERCENT) / 100;
        let (floor, round_trip) = (grant.floor, now.saturating_sub(asked_at + held));
        self.latest = Some(Latest { came_at: now, floor, round_trip });
        for assurance in [&mut self.not_released, &mut self.not_ahead] {
            assurance.add(grant.released.max(floor.records), asked_at.min(now));
        }
        self.not_executed.add(floor.records, asked_at.min(now));
        // The lowest floors stay. A replica that trails would otherwise never reach any.
        if self.unreached.len() >= MAX_UNREACHED {
            self.unreached.pop_last();
        }
        let until = (given_at + length).min(now.min(asked_at + MAX_HELD) + longest);
        let term = self.unreached.entry((floor, grant.early_floor)).or_default();
        let asked_at = asked_at.min(now);
        *term = term.later(Term { asked_at, until, since: asked_at });
    }

    /// Rule: a grant counts only once the holder has fenced both its floors.
    pub fn reach(&mut self, fenced: Heights, round: Round) {
        let reached = self.unreached.extract_if(.., |(floor, early), _| {
            fenced.reaches(*floor) && (round >= early.round || fenced.nsec3 >= early.height)
        });
        self.term = reached.map(|(_, term)| term).fold(self.term, Term::later);
        self.not_released.reach(fenced.records);
        self.not_executed.reach(fenced.nsec3);
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// The floor of the latest grant, if that came at `since` or later.
    pub fn floor_since(&self, since: Duration) -> Option<u64> {
        self.latest.filter(|latest| latest.came_at >= since).map(|latest| latest.floor.records)
    }

    /// As the latest grant shows it.
    pub fn round_trip(&self) -> Option<Duration> {
        self.latest.map(|latest| latest.round_trip)
    }
}
