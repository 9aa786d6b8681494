//! Keeps the end of an epoch from giving failed leaders their terms again.
//!
//! The log learns of a failed term from the next block. But if a failed chair's last blocks have ended the epoch, that
//! block is void, and the next epoch has the same seats. So two hostile leaders could hold an update up twice.
//!
//! **Rule:** a replica that has quit a leader after the epoch's last block, and before it knew that block to
//! be final, quits that leader at once in the next epoch. Within an epoch that quit would stand too.

use septet_ledger::Site;
use std::collections::{BTreeSet, VecDeque};

/// An epoch's last block is executed long before so many further quits.
const KEPT: usize = 64;

/// This replica's latest quits in one epoch.
#[derive(Default)]
pub struct Quits(VecDeque<Quit>);

struct Quit {
    leader: Site,
    view: u64,
    finalized: u64,
}

impl Quits {
    /// It quits `leader` in `view`, and knows the view `finalized` to be final.
    pub fn note(&mut self, leader: Site, view: u64, finalized: u64) {
        self.0.pop_front_if(|it| (it.leader, it.finalized) == (leader, finalized));
        self.0.push_front(Quit { leader, view, finalized });
        self.0.truncate(KEPT);
    }

    /// The leaders that it is to quit again, if the block of `last_view` has ended the epoch.
    /// More than `faults` fail in a row only if the fault is not theirs.
    pub fn standing(&self, last_view: u64, faults: usize) -> BTreeSet<Site> {
        let standing = self.0.iter().filter(|it| it.finalized < last_view && last_view < it.view);
        let leaders = BTreeSet::from_iter(standing.map(|it| it.leader));
        if leaders.len() <= faults { leaders } else { BTreeSet::new() }
    }
}
