//! What a replica knows of the chair, and of what that owes it. [`super::oversight`] has the rules.

use super::held::Held;
use septet_ledger::Site;
use septet_protocol::{
    Peer,
    wire::{Gossip, Round},
};
use septet_zone::trie::Hash;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The chair of the term that this replica is in, or the next one while a deputy leads.
#[derive(Clone, Copy)]
pub struct Chair {
    /// The epoch, and the term's first view.
    pub term: Round,
    pub peer: Peer,
}

#[derive(Default)]
pub struct Oversight {
    /// None if that is this replica.
    pub chair: Option<Chair>,
    /// The first and the last of the latest views in a row for which this replica has filled a block.
    pub filled: [Round; 2],
    pub finalized_height: u64,
    pub executed_height: u64,
    /// Since when blocks have been finalized without a break, and when that ends unless another is.
    progress: (Duration, Duration),
    /// By height, the accepted blocks that are not executed.
    pub accepted: BTreeMap<u64, Arc<Held>>,
    pub accounts: BTreeMap<u32, Account>,
    /// The token buckets for any update and for those left out: the bytes that were missing from each, and when.
    pub spent: ([usize; 2], Duration),
    pub room_checked_at: Duration,
    /// The finalized height when it last looked at what the chair owes.
    pub reviewed_height: u64,
    /// Since when the chair has owed the oldest update that is not final.
    pub owed_since: Option<Duration>,
    /// See [`Timing::turnaround`](septet_protocol::Timing::turnaround).
    pub turnaround: Duration,
    pub jitter: Duration,
    /// By registrar, the cost that has been decided since `work_since`. [`super::crowds`] has the rule.
    pub work_us: BTreeMap<u32, u64>,
    pub work_since: Duration,
    pub working_until: Duration,
    /// When this replica last found fault with the chair.
    pub found_fault_at: Option<Duration>,
}

/// How the chair has served one registrar.
#[derive(Default)]
pub struct Account {
    /// Its updates up to this number of arrival have been passed on.
    pub passed_up_to: u64,
    /// By this time its rate has covered those.
    pub covered_at: Duration,
    /// Its oldest one does not go again before this time.
    pub again_at: Duration,
    pub excused_until: Duration,
    /// While its proposals are overdue and it has little or nothing in flight: the highest block when that began.
    pub unserved_above: Option<u64>,
    /// How many more of its updates were proposed late than on time, and since when that is above zero.
    pub excess: u32,
    pub late_since: Duration,
}

/// The accepted block that has an update.
#[derive(Clone, Copy)]
pub struct Inclusion {
    pub round: Round,
    pub height: u64,
    pub accepted_at: Duration,
}

impl Oversight {
    /// A new chair owes nothing yet. One that goes on into the next epoch still has what it was sent.
    pub fn begin_term(&mut self, chair: Option<Chair>) {
        let before = std::mem::replace(&mut self.chair, chair);
        let goes_on = |(old, new): (Chair, Chair)| {
            old.peer.identity == new.peer.identity && new.term == (old.term.0 + 1, 1)
        };
        if !before.zip(chair).is_some_and(goes_on) {
            self.accounts.clear();
        }
        self.accounts.values_mut().for_each(|it| (it.excess, it.unserved_above) = (0, None));
        (self.owed_since, self.found_fault_at, self.progress) = Default::default();
    }

    /// This replica fills its block for `round`.
    pub fn note_filled(&mut self, round: Round) {
        let [first, last] = self.filled;
        if round > last {
            self.filled = [if round == (last.0, last.1 + 1) { first } else { round }, round];
        }
    }

    /// The blocks up to `height` are final. It is a break if the next is not within `patience`.
    pub fn note_finalized(&mut self, height: u64, patience: Duration, now: Duration) {
        self.finalized_height = height;
        self.progress = (self.progressing_since(now).unwrap_or(now), now + patience);
    }

    /// Rule: only a chair whose blocks are being finalized can be said to leave something out. Any other is
    /// left to its deadlines, or complaints would end each term of a slow cluster before those had grown.
    pub fn progressing_since(&self, now: Duration) -> Option<Duration> {
        (now < self.progress.1).then_some(self.progress.0)
    }
}

/// See [`super::errands`].
#[derive(Default)]
pub struct Errands {
    /// Those that were handed in at this site alone, and that its peers have yet to be told.
    pub unannounced: Vec<Gossip>,
    /// For each: when it was first seen or last sent to the chair of `term`, and how often it was sent.
    pub reminders: BTreeMap<Hash, (Duration, u32)>,
    pub term: Round,
    pub checked_at: Duration,
    /// Each site's last complaint, and when it came.
    pub complaints: BTreeMap<Site, (Round, Duration)>,
}
