//! The replica's end of a link: what one mirror has asked, and what it has been sent.

use super::{
    fences::Sets,
    message::{Cover, Header, Outlook, Stamp, ToMirror},
    versions::{VersionId, Versions},
};
use crate::{
    encode,
    leases::{Run, SUBLEASE},
};
use bytes::Bytes;
use septet_server::{Served, View};
use septet_zone::trie::Changes;
use std::{collections::VecDeque, iter, sync::Arc, time::Duration};

/// A lease may cover only asks that came a while ago, so their arrivals are kept. These are about as
/// many as a busy mirror sends while a query may wait. An older one counts as not covered.
const MAX_ASKS: usize = 8_192;
/// A message of changes ends after so many bytes.
const PIECE_BYTES: usize = 128 << 10;

/// One of the replica's views, prepared once for all its mirrors.
pub struct Bulletin {
    /// That view.
    pub view: Arc<View>,
    named: Versions,
    sets: Sets,
    /// An encoded [`ToMirror::Outlook`].
    outlook: Bytes,
}

impl Bulletin {
    /// Prepares `view`. Mirrors also get the `recent` sealed versions, for their secondaries.
    pub fn of(view: Arc<View>, recent: &[Arc<Served>]) -> Self {
        let (outlook, named, sets) = Outlook::of(&view, recent);
        Self { view, named, sets, outlook: encode(&ToMirror::Outlook(outlook.into())) }
    }
}

/// The way from a version that a mirror has to one that it lacks.
pub struct Delta {
    from: (VersionId, Arc<Served>),
    to: (VersionId, Arc<Served>),
}

impl Delta {
    /// The same for all that have the same messages.
    pub fn name(&self) -> Bytes {
        encode(&(self.to.0, self.from.0))
    }

    /// Its encoded messages. Each takes a bounded time to make.
    pub fn messages(&self) -> impl Iterator<Item = Bytes> + Send {
        let ((base, from), (id, to)) = (&self.from, &self.to);
        let mut changed = from.snapshot.trie().diff(to.snapshot.trie());
        let pieces = iter::from_fn(move || {
            let (mut piece, mut bytes) = (Changes::new(), 0);
            while bytes < PIECE_BYTES
                && let Some((key, [_, value])) = changed.next()
            {
                bytes += key.len() + value.as_deref().map_or(0, <[u8]>::len);
                piece.insert(key, value.as_deref().map(Bytes::copy_from_slice));
            }
            (!piece.is_empty()).then_some(ToMirror::Changes(piece))
        });
        let end = ToMirror::Version(Header::of(to, id.is_sealed).into());
        iter::once(ToMirror::Base(*base)).chain(pieces).chain([end]).map(|it| encode(&it))
    }
}

/// What a mirror must be sent next, in this order.
pub struct News {
    /// The versions that it lacks.
    pub deltas: Vec<Delta>,
    /// Encoded messages: the sets and the outlook if they have changed, and the cover.
    pub view: Vec<Bytes>,
}

/// One mirror's link, as its replica sees it.
pub struct Subscriber {
    /// With their arrivals, the oldest first.
    asks: VecDeque<(Duration, Stamp)>,
    held: Versions,
    sets: Sets,
    outlook: Bytes,
    cover: Cover,
}

impl Subscriber {
    /// One that has fetched the sealed version `first` from this `run` of the replica.
    pub fn new(first: Arc<Served>, run: Run) -> Self {
        let (asks, sets, outlook) = Default::default();
        let cover = Cover { run, ..Cover::default() };
        Self { asks, held: Versions::starting_from(first), sets, outlook, cover }
    }

    /// Notes an ask that had `arrived` by then.
    pub fn hear(&mut self, stamp: Stamp, arrived: Duration) {
        if self.asks.len() == MAX_ASKS {
            self.asks.pop_front();
        }
        self.asks.push_back((arrived, stamp));
    }

    /// What the mirror has yet to be told, if anything. All of it must then be sent.
    ///
    /// Rule: the view was loaded after the last ask was [heard](Self::hear), as for a query. An
    /// earlier one may lack a fence that the replica has since told its peers of.
    pub fn news(&mut self, Bulletin { view, named, sets, outlook }: &Bulletin) -> Option<News> {
        let cover = Cover {
            asked: self.last_ask_by(Duration::MAX),
            heard_at_us: self.asks.back().map_or(0, |(arrived, _)| arrived.as_micros() as u64),
            run: self.cover.run,
            leased: self.last_ask_by(view.lease_until),
            sublease_us: self.sublease(view).as_micros() as u32,
            pledged: view.outage.as_ref().map(|it| self.last_ask_by(it.until)).unwrap_or_default(),
            spared: view.undecided.map(|it| self.last_ask_by(it.spared_until)).unwrap_or_default(),
            current: self.last_ask_by(view.current_until),
        };
        let before = std::mem::replace(&mut self.outlook, outlook.clone());
        let new_sets = sets.since(&self.sets).inspect(|_| self.sets = sets.clone());
        let has_changed = new_sets.is_some() || before != outlook;
        if std::mem::replace(&mut self.cover, cover) == cover && !has_changed {
            return None;
        }
        let deltas = if has_changed { self.deltas_to(named) } else { Vec::new() };
        let outlook = has_changed.then(|| outlook.clone());
        let new_sets = new_sets.map(|it| encode(&ToMirror::Sets(it)));
        let view =
            new_sets.into_iter().chain(outlook).chain([encode(&ToMirror::Cover(cover))]).collect();
        Some(News { deltas, view })
    }

    /// The way to a sealed `version` that no view names yet, unless the mirror has it. [`News`] without
    /// deltas may go between its messages.
    pub fn delta_ahead(&self, version: Arc<Served>) -> Option<Delta> {
        let id = VersionId::of(&version, true);
        (!self.held.0.contains_key(&id))
            .then(|| Delta { from: self.held.nearest(id), to: (id, version) })
    }

    /// The last message of such a `delta` has just been sent.
    pub fn note_sent(&mut self, delta: &Delta) {
        self.held.add(&delta.to.1, true);
    }

    /// Rule: a sublease does not outlast the replica's own lease.
    fn sublease(&self, view: &View) -> Duration {
        let ask = self.last_arrival_by(view.lease_until).filter(|_| view.offers_sublease);
        ask.map(|(arrived, _)| view.lease_left_at(arrived).min(SUBLEASE)).unwrap_or_default()
    }

    fn last_ask_by(&self, time: Duration) -> Stamp {
        self.last_arrival_by(time).map(|(_, stamp)| stamp).unwrap_or_default()
    }

    fn last_arrival_by(&self, time: Duration) -> Option<(Duration, Stamp)> {
        let count = self.asks.partition_point(|(arrived, _)| *arrived <= time);
        Some(self.asks[count.checked_sub(1)?])
    }

    fn deltas_to(&mut self, named: &Versions) -> Vec<Delta> {
        let mut deltas = Vec::new();
        for (&id, version) in &named.0 {
            if !self.held.0.contains_key(&id) {
                deltas.push(Delta { from: self.held.nearest(id), to: (id, version.clone()) });
            }
            // One that it has already may lie in segments that have been replaced since.
            self.held.add(version, id.is_sealed);
        }
        self.held.trim(&Vec::from_iter(named.0.keys().copied()));
        deltas
    }
}
