//! Who leads each view of the epoch in force.

use crate::{Affairs, Block, Cluster, Ledger, Site, Terms, legacy::turns::Turns, seats::Seats};
use std::sync::Arc;

/// The leaders of an epoch.
#[derive(Clone, Debug, PartialEq)]
pub enum Schedule {
    /// One leader for each term.
    Seats(Seats),
    /// The epoch began at an old level, where each view has another leader. The raise ends it.
    Turns(Turns),
}

impl Schedule {
    pub(crate) fn at_genesis(cluster: &Cluster) -> Self {
        let seats = || Self::Seats(Seats::first(cluster, &cluster.genesis.settings.delays));
        Turns::at_genesis(cluster).map_or_else(seats, Self::Turns)
    }

    /// How its views fall into terms.
    pub fn terms(&self) -> Terms {
        match self {
            Self::Seats(_) => Terms::STABLE,
            Self::Turns(_) => Terms::ROTATING,
        }
    }

    /// The leader of a view of this epoch.
    pub fn leader(&self, view: u64) -> Site {
        match self {
            Self::Seats(seats) => seats.leader(view),
            Self::Turns(turns) => turns.leader(view),
        }
    }

    /// The chair and its deputy, unless leaders take turns.
    pub fn chair_and_deputy(&self) -> Option<[Site; 2]> {
        let Self::Seats(seats) = self else { return None };
        Some(seats.chair_and_deputy())
    }

    /// The sites that are benched, in the order of their numbers. There are at most f.
    pub fn out(&self) -> impl Iterator<Item = Site> + use<> {
        match self {
            Self::Seats(seats) => seats.benched().to_vec().into_iter(),
            Self::Turns(turns) => Vec::from_iter(turns.out()).into_iter(),
        }
    }
}

impl Ledger {
    /// Benches the chairs whose terms have ended before `block`, ends the epoch if a better chair is back, and
    /// seats the next epoch if one begins. The block has the uptimes of the sites that are `heard`.
    pub(crate) fn advance_seats(&mut self, block: &Block, heard: &[Site]) {
        let Self { cluster, affairs, progress, .. } = self;
        let Schedule::Seats(seats) = &*affairs.schedule else { return };
        let places = if progress.renewal.whole { cluster.faults() } else { 0 };
        let (delays, steady_ms) = (affairs.settings(cluster).delays, progress.clock.steady_ms);
        let mut next = seats.after(places, (block, heard), steady_ms);
        let seats = next.as_ref().unwrap_or(seats);
        // An open resharing is about to end the epoch anyway.
        if affairs.open.is_none() && seats.is_change_due((block, heard), &delays, steady_ms) {
            (progress.epoch, progress.anchor) = (block.epoch + 1, progress.digest);
        }
        if progress.epoch > block.epoch {
            next = Some(seats.next_epoch(block, &delays));
        }
        next.into_iter().for_each(|next| affairs.seat(next));
    }

    /// The sites of a new cluster start one by one, so its first chairs may fail through no fault of
    /// theirs. None is benched, and a better placed one returns once `block` has completed the first signing.
    pub(crate) fn seat_anew_if_founded(&mut self, block: &Block) {
        let Self { cluster, affairs, progress, .. } = self;
        if let Schedule::Seats(seats) = &*affairs.schedule
            && progress.renewal.whole
            && seats.has_better_than_leader_of(block, &affairs.settings(cluster).delays)
        {
            self.seat_anew();
        }
    }

    /// Ends the epoch with the last block, and seats the next as if no chair had ever failed.
    pub(crate) fn seat_anew(&mut self) {
        let Self { cluster, affairs, progress, .. } = self;
        if progress.anchor != progress.digest {
            (progress.epoch, progress.anchor) = (progress.epoch + 1, progress.digest);
        }
        let seats = Seats::first(cluster, &affairs.settings(cluster).delays);
        affairs.seat(seats);
    }
}

impl Affairs {
    /// A new `Arc` counts as a change, and a step must have no entry that changes nothing.
    fn seat(&mut self, seats: Seats) {
        let schedule = Schedule::Seats(seats);
        if *self.schedule != schedule {
            self.schedule = Arc::new(schedule);
        }
    }
}
