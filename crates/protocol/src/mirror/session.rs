//! The mirror's end of a link: rebuilds the replica's view, on the mirror's own clock.

use super::{
    fences::Sets,
    message::{Cover, Stamp, ToMirror, ToReplica},
    versions::Versions,
};
use crate::leases::{Run, SUBLEASE};
use septet_server::{Served, View};
use septet_zone::{Name, ZoneKey, trie::Trie};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// Only the oldest and the last are remembered.
const MAX_OPEN_ASKS: usize = 256;
/// What a far mirror allows for all that is not distance.
const SLACK: Duration = Duration::from_millis(100);
/// Distance makes no query wait for longer. Resolvers would have given up.
const MAX_FAR_WAIT: Duration = Duration::from_millis(1_500);

/// What no honest replica sends. It ends the link.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum Breach {
    #[error("it sends a message out of turn")]
    OutOfTurn,
    #[error("it sends a version that does not match its seal")]
    FalseVersion,
    #[error("it names a version that it has not sent, or not with a seal")]
    UnknownVersion,
    #[error("it replies to an ask that has not been made")]
    Unasked,
}

/// One link to one incarnation.
pub struct Session {
    origin: Name,
    key: ZoneKey,
    held: Versions,
    sets: Sets,
    /// The leaves of the version that is being sent.
    draft: Option<Trie>,
    /// That of an outlook whose cover is still to come.
    next: Option<View>,
    view: Option<View>,
    asked: Stamp,
    /// The asks that have had no reply, the oldest first.
    open: VecDeque<Stamp>,
    cover: Cover,
    /// The shortest time from an ask to its reply.
    round_trip: Option<Duration>,
}

impl Session {
    /// One that starts from `first`, whose seal has been verified.
    pub fn new(first: Arc<Served>) -> Self {
        let (origin, key) = (first.snapshot.origin().clone(), *first.snapshot.key());
        let (sets, draft, next, view, asked, cover) = Default::default();
        Self {
            origin,
            key,
            held: Versions::starting_from(first),
            sets,
            draft,
            next,
            view,
            asked,
            open: VecDeque::new(),
            cover,
            round_trip: None,
        }
    }

    /// An ask for the queries that arrived before `now`.
    pub fn ask(&mut self, now: Duration) -> ToReplica {
        self.asked = Stamp(now.as_nanos() as u64);
        self.open.truncate(MAX_OPEN_ASKS - 1);
        self.open.push_back(self.asked);
        ToReplica::Ask(self.asked)
    }

    /// When the oldest ask was made that has had no reply yet.
    pub fn unanswered_since(&self) -> Option<Duration> {
        self.open.front().map(|it| Duration::from_nanos(it.0))
    }

    /// The last cover has just been [received](Self::receive).
    pub fn time_reply(&mut self, now: Duration) {
        let taken = now.saturating_sub(Duration::from_nanos(self.cover.asked.0));
        self.round_trip = Some(self.round_trip.map_or(taken, |it| it.min(taken)));
    }

    /// When the last ask that has had a reply left, and when it arrived by the replica's clock.
    pub fn last_exchange(&self) -> Option<(Duration, Duration)> {
        let Cover { asked, heard_at_us, .. } = self.cover;
        (asked.0 > 0).then(|| (Duration::from_nanos(asked.0), Duration::from_micros(heard_at_us)))
    }

    /// The run of the replica that gave that reply.
    pub fn run(&self) -> Run {
        self.cover.run
    }

    /// The shortest time from an ask to its reply.
    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// How long a query may wait under `view`, and the replica be silent.
    ///
    /// Rule: each direction of a sound TCP link may stall for a round trip, as after a lost packet or
    /// whenever BBR measures the route.
    pub(super) fn wait_limit(&self, view: &View) -> Duration {
        let far = self.round_trip.map(|it| (3 * it + SLACK).min(MAX_FAR_WAIT));
        view.wait_limit.max(far.unwrap_or_default())
    }

    /// What queries may see, once the replica has replied.
    pub fn view(&self) -> Option<&View> {
        self.view.as_ref()
    }

    /// The only leaves that may outlast the link: those of its newest sealed version.
    pub fn sealed_leaves(&self) -> Option<&Trie> {
        self.newest_sealed().map(|it| it.snapshot.trie())
    }

    /// That version.
    pub fn newest_sealed(&self) -> Option<&Served> {
        self.held.0.iter().rfind(|(id, _)| id.is_sealed).map(|(_, it)| &**it)
    }

    /// The sealed versions that it holds, from the oldest to the exposed one.
    pub fn up_to_exposed(&self) -> impl Iterator<Item = &Arc<Served>> {
        let exposed = self.view().and_then(|it| it.exposed.as_ref()).map(|it| it.height());
        let sealed = self.held.0.iter().filter(|(id, _)| id.is_sealed).map(|(_, it)| it);
        sealed.take_while(move |it| Some(it.height()) <= exposed)
    }

    /// Takes the next message. True if the [view](Self::view) has changed.
    pub fn receive(&mut self, message: ToMirror) -> Result<bool, Breach> {
        match message {
            ToMirror::Base(id) => {
                let base = self.held.0.get(&id).ok_or(Breach::UnknownVersion)?;
                self.draft = Some(base.snapshot.trie().clone());
            }
            ToMirror::Changes(changes) => {
                self.draft = Some(self.draft.take().ok_or(Breach::OutOfTurn)?.apply(&changes));
            }
            ToMirror::Version(header) => {
                let (zone, is_sealed) = (self.draft.take(), header.is_sealed);
                let version =
                    header.complete(&self.origin, self.key, zone.ok_or(Breach::OutOfTurn)?);
                self.held.add(&version.ok_or(Breach::FalseVersion)?, is_sealed);
            }
            ToMirror::Sets(sent) => {
                self.sets = self.sets.followed_by(sent).ok_or(Breach::OutOfTurn)?
            }
            ToMirror::Outlook(outlook) => {
                let (view, named) =
                    outlook.resolve(&self.held, &self.sets).ok_or(Breach::UnknownVersion)?;
                self.held.trim(&named);
                self.next = Some(view);
            }
            ToMirror::Cover(cover) => return self.take_cover(cover).map(|()| true),
            ToMirror::Offer(_)
            | ToMirror::Outline(_)
            | ToMirror::Patch(..)
            | ToMirror::Roster(_)
            | ToMirror::Response(_)
            | ToMirror::Warrant(_) => {
                return Err(Breach::OutOfTurn);
            }
        }
        Ok(false)
    }

    /// Rule: a view covers no query that arrived after the last ask left. Only a mirror that can rule out a
    /// pause goes by its grant as well.
    fn take_cover(&mut self, cover: Cover) -> Result<(), Breach> {
        let Cover { asked, leased, sublease_us, pledged, spared, current, heard_at_us: _, run: _ } =
            cover;
        if asked.max(leased).max(pledged).max(spared).max(current) > self.asked {
            return Err(Breach::Unasked);
        }
        let mut view = self.next.take().or(self.view.take()).ok_or(Breach::OutOfTurn)?;
        view.lease_until = leased.covers_until();
        let sublease = Duration::from_micros(sublease_us.into()).min(SUBLEASE);
        (view.granted_since, view.granted_until) = (view.lease_until, view.lease_until + sublease);
        view.outage.iter_mut().for_each(|outage| outage.until = pledged.covers_until());
        view.undecided.iter_mut().for_each(|it| it.spared_until = spared.covers_until());
        view.current_until = current.covers_until();
        self.open.retain(|it| *it > asked);
        (self.view, self.cover) = (Some(view), cover);
        Ok(())
    }

    /// `view`, in which a query may wait for the next ask if the last one was covered. A replica
    /// that is cut off decides each query at once, but it has no ask to wait for.
    pub(super) fn with_hope(&self, mut view: View) -> View {
        view.wait_limit = self.wait_limit(&view);
        view.awaits_grants |= self.cover.leased == self.cover.asked;
        view.awaits_pledges |= self.cover.pledged == self.cover.asked;
        view
    }
}
