//! What the publisher does because its machine may be paused: it asks the peers as soon as queries wait
//! for them, gives up a clock that has missed a pause, and grants only while its witness is read.

use crate::vote_gate::fitness::witness::Witnessed;
use septet_protocol::{
    Identity, Peer,
    leases::{Message, Run, URGENT_ASK_PERIOD},
    pauses::PauseWatch,
    publication::{Event, Publication},
};
use septet_server::Exposed;
use std::time::Duration;

const LATELY: Duration = Duration::from_secs(1);

pub struct Pauses {
    exposed: Exposed,
    may_be_paused: bool,
    watch: PauseWatch,
    /// When it last asked at once. An ask's stamp is in whole microseconds.
    asked_at: Duration,
    /// The [lost time](Exposed::lost_time) that has been charged.
    charged: Duration,
}

impl Pauses {
    pub fn new(exposed: Exposed, may_be_paused: bool, run: Run, faults: usize) -> Self {
        let watch = PauseWatch::new(run, faults);
        Self { exposed, may_be_paused, watch, asked_at: Duration::ZERO, charged: Duration::ZERO }
    }

    pub fn hear(&mut self, from: Peer, message: &Message, now: Duration) {
        self.watch.hear(from, message, now);
    }

    /// Lets the replica grant only while its witness shows that the machine was not restored.
    pub fn limit_grants(
        &mut self,
        publication: &mut Publication,
        witnessed: &Witnessed,
        now: Duration,
    ) {
        if self.may_be_paused {
            let before = std::mem::replace(&mut self.charged, self.exposed.lost_time());
            publication.handle(Event::Vouched(witnessed.vouches_until(self.charged - before)), now);
        }
    }

    /// Call it before each step.
    pub fn attend(
        &mut self,
        publication: &mut Publication,
        linked: impl FnOnce() -> Vec<Identity>,
        now: Duration,
    ) {
        let Self { exposed, may_be_paused, watch, .. } = self;
        let seen = |since, until| match may_be_paused {
            true => exposed.parted(since, until),
            false => Some(Duration::ZERO),
        };
        if watch.is_one_missed(seen, now) && !exposed.has_missed_a_pause() {
            tracing::warn!(
                "the peers show that this machine was paused, and it did not notice: it may have \
                 given stale answers, and from now on each waits for the peers"
            );
            exposed.distrust_clock();
            publication.handle(Event::Paused, now);
            self.may_be_paused = true;
        }
        if self.ask_due_at().is_some_and(|at| at <= now) {
            self.asked_at = Duration::from_micros(now.as_micros() as u64);
            publication.handle(Event::Demanded(linked()), now);
        }
    }

    /// When it must next [attend](Self::attend) to the queries that wait already.
    pub fn ask_due_at(&self) -> Option<Duration> {
        (self.may_be_paused && self.exposed.demand().latest() > self.asked_at)
            .then_some(self.asked_at + URGENT_ASK_PERIOD)
    }

    /// Whether queries have lately waited for grants.
    pub fn has_just_asked(&self, now: Duration) -> bool {
        !self.asked_at.is_zero() && now < self.asked_at + LATELY
    }

    /// Waits until further queries need an ask, unless one [is due](Self::ask_due_at) at `due_at`.
    pub async fn demanded(&self, due_at: Option<Duration>) {
        match self.may_be_paused && due_at.is_none() {
            true => self.exposed.demand().reaches(self.asked_at + Duration::from_nanos(1)).await,
            false => std::future::pending().await,
        }
    }
}
