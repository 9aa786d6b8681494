//! The grants between this replica and one peer, in both directions.
//!
//! A grant does not follow its ask at once. It goes out with the grantor's own next ask, and says
//! for how long the grantor held the ask, as a reply in NTP does. So one message in each direction
//! renews both leases, and neither end needs to know the other's clock or the delay between them.

use super::{Grant, Heights, Message, Run};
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
}

struct Promise {
    run: Run,
    /// The holder cannot use the grant without having fenced this.
    fenced: Heights,
    until: Duration,
}

impl Given {
    /// Rule: messages of two runs may cross, so what one has fenced never counts for the other.
    pub fn hear(&mut self, message: &Message, now: Duration) {
        let Message { run, fenced, .. } = *message;
        if let Some(at_us) = message.ask {
            self.ask = Some(Ask { run, at_us, came_at: now, fenced });
        }
        let of_ask = self.ask.iter_mut().map(|ask| (ask.run, &mut ask.fenced));
        let of_promises = self.promises.iter_mut().map(|it| (it.run, &mut it.fenced));
        for (_, known) in of_ask.chain(of_promises).filter(|(of, _)| *of == run) {
            *known = fenced.higher(*known);
        }
    }

    /// Whether the peer has asked within the last `lease`.
    pub fn is_wanted(&self, lease: Duration, now: Duration) -> bool {
        self.ask.as_ref().is_some_and(|ask| now < ask.came_at + lease)
    }

    /// Answers the latest ask.
    pub fn grant(&mut self, floor: Heights, length: Duration, now: Duration) -> Option<Grant> {
        let ask = self.ask.as_ref()?;
        let until = now + with_drift(length);
        self.promises.push(Promise { run: ask.run, fenced: floor.higher(ask.fenced), until });
        Some(Grant {
            to: ask.run,
            asked_at_us: ask.at_us,
            held_us: now.saturating_sub(ask.came_at).as_micros() as u64,
            length_us: length.as_micros() as u64,
            floor,
        })
    }

    pub fn expire(&mut self, now: Duration) {
        self.promises.retain(|promise| promise.until > now);
    }

    /// The most that may be released for this peer's sake.
    pub fn limit(&self) -> Option<Heights> {
        self.promises.iter().map(|promise| promise.fenced).reduce(Heights::lower)
    }

    /// The peer's runs that keep `height` from being released.
    pub fn runs_below(&self, height: Heights) -> impl Iterator<Item = Run> {
        self.promises.iter().filter(move |it| !it.fenced.reaches(height)).map(|it| it.run)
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
    unreached: BTreeMap<Heights, Term>,
    latest: Option<Latest>,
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
        // The lowest floors stay. A replica that trails would otherwise never reach any.
        if self.unreached.len() >= MAX_UNREACHED {
            self.unreached.pop_last();
        }
        let until = (given_at + length).min(now.min(asked_at + MAX_HELD) + longest);
        let term = self.unreached.entry(floor).or_default();
        let asked_at = asked_at.min(now);
        *term = term.later(Term { asked_at, until, since: asked_at });
    }

    /// Rule: a grant counts only once the holder has fenced its floor.
    pub fn reach(&mut self, fenced: Heights) {
        let reached = self.unreached.extract_if(.., |floor, _| fenced.reaches(*floor));
        self.term = reached.map(|(_, term)| term).fold(self.term, Term::later);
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
