//! One epoch's table of views, and how far each site has got in it.

use super::{reputation::Review, throttle::Throttle};
use septet_ledger::Site;
use std::{collections::BTreeMap, ops::Range, time::Duration};

/// Views can be much shorter than the longest round trip, and a peer is judged by those before that.
const REMEMBERED_VIEWS: usize = 256;

/// How many leaders have had a turn after the view `from`, up to the view `to`.
pub fn turns_between(from: u64, to: u64) -> usize {
    to.saturating_sub(from) as usize
}

pub struct Views {
    /// Only this replica's own steps add a record, so no peer can push one out.
    records: BTreeMap<u64, View>,
    progress: BTreeMap<Site, Progress>,
    pub throttle: Throttle,
    /// The earliest view that the engine has not left.
    pub current: u64,
    /// The first view that this run's engine has entered.
    pub first: Option<u64>,
    /// The view of the first vote that this replica has seen. It knows nothing of earlier ones.
    first_voted: Option<u64>,
    /// The latest view whose block is known to be notarized and to have updates.
    pub busy: u64,
    /// The latest view that failed after a site had refused a block of updates that this replica accepted.
    pub refused: u64,
}

/// What this replica knows of one view.
#[derive(Clone, Copy, Default)]
pub struct View {
    /// Once the engine has entered it.
    pub timer: Option<Timer>,
    pub has_expired: bool,
    /// When this replica accepted the block, until its vote for that is on disk.
    pub accepted_at: Option<Duration>,
    pub has_updates: bool,
    pub review: Review,
    /// This replica refuses the updates.
    pub refuses: bool,
    /// A site has voted to nullify before its time, which is how it refuses them.
    is_refused: bool,
    /// When this view's certificate let the engine go on.
    left_at: Option<Duration>,
}

/// The times that are fixed when a view is entered.
#[derive(Clone, Copy)]
pub struct Timer {
    pub leader: Site,
    pub entered_at: Duration,
    /// How long the leader may wait for updates.
    pub wait: Duration,
    /// By when an honest leader has proposed, and by when all votes for its block are here.
    pub proposal_due: Duration,
    pub votes_due: Duration,
    /// The most that the back-off adds to both.
    pub backoff: Duration,
    /// The throttle's. A seal above this height ends it, since voters may have waited for that.
    pub pause: Duration,
    pub sealed_height: u64,
}

/// The latest views in which a site has done these things. It can lie only about itself.
#[derive(Default)]
struct Progress {
    voted: Option<u64>,
    nullified: u64,
    sent_certificate: u64,
}

impl Views {
    pub fn new(short_pause: Duration) -> Self {
        Self {
            records: BTreeMap::new(),
            progress: BTreeMap::new(),
            throttle: Throttle::new(short_pause),
            current: 1,
            first: None,
            first_voted: None,
            busy: 0,
            refused: 0,
        }
    }

    pub fn get(&self, view: u64) -> Option<&View> {
        self.records.get(&view)
    }

    /// The record of `view`, which is made if there is none.
    pub fn record(&mut self, view: u64) -> &mut View {
        while self.records.len() > REMEMBERED_VIEWS {
            self.records.pop_first();
        }
        self.records.entry(view).or_default()
    }

    /// A run does not pause in its first view, or restarts could keep a pause from ever ending.
    pub fn enter(&mut self, view: u64, mut timer: Timer) {
        if self.record(view).timer.is_some() {
            return;
        }
        let is_first = *self.first.get_or_insert(view) == view;
        if let Some(pause) = self.throttle.pause(view).filter(|_| !is_first) {
            tracing::warn!(?pause, "ordering pauses, as no view is finalized");
            timer.pause = pause;
        }
        self.record(view).timer = Some(timer);
    }

    /// The engine goes on to the view after `view`. Returns those that were open until now.
    pub fn leave(&mut self, view: u64, has_block: bool, now: Duration) -> Vec<View> {
        if view < self.current {
            return Vec::new();
        }
        let records = self.records.range(self.current..=view).map(|(_, record)| *record);
        let left = Vec::from_iter(records.filter(|record| record.timer.is_some()));
        self.current = view + 1;
        self.throttle.view_ended(view);
        if !left.is_empty() {
            self.record(view).left_at = Some(now);
        }
        if !has_block && left.iter().any(|record| record.has_updates && record.is_refused) {
            self.refused = view;
        }
        left
    }

    /// When this replica accepted the block for which it has now voted.
    pub fn take_accepted_at(&mut self, view: u64) -> Option<Duration> {
        self.records.get_mut(&view)?.accepted_at.take()
    }

    /// Returns for how many turns before this vote `site` has cast none. Votes show what heartbeats
    /// do not: a site can send those while its disk hangs, or while it hears nobody.
    pub fn note_vote(&mut self, view: u64, site: Site, nullifies: bool, now: Duration) -> usize {
        if let Some(View { timer: Some(timer), is_refused, .. }) = self.records.get_mut(&view) {
            // A late block is refused late. A site that only lacks time waits about as long as this one.
            *is_refused |= nullifies && now < timer.votes_due + timer.backoff / 2;
        }
        // A site that is catching up votes in views that are long over.
        if view.saturating_add(1) < self.current {
            return 0;
        }
        let progress = self.progress.entry(site).or_default();
        if nullifies {
            progress.nullified = progress.nullified.max(view);
        }
        let before = progress.voted.unwrap_or(*self.first_voted.get_or_insert(view));
        progress.voted = Some(before.max(view));
        turns_between(before + 1, view)
    }

    pub fn note_certificate(&mut self, view: u64, site: Site) {
        let latest = &mut self.progress.entry(site).or_default().sent_certificate;
        *latest = view.max(*latest);
    }

    /// How many sites have voted to nullify `view`, or a later one.
    pub fn nullified_by(&self, view: u64) -> usize {
        self.progress.values().filter(|it| it.nullified >= view).count()
    }

    /// How many sites have sent a certificate for `view`, or for a later one.
    pub fn certified_by(&self, view: u64) -> usize {
        self.progress.values().filter(|it| it.sent_certificate >= view).count()
    }

    /// Whether `site` has yet to leave a view that this replica left at a time within `when`.
    ///
    /// A site that leaves a view sends everyone the certificate that let it. So a sound peer has this
    /// replica's certificate one delay later, and its own for that view, or a later one, is back here
    /// after another.
    pub fn trails(&self, site: Site, when: Range<Duration>) -> bool {
        let reached = self.progress.get(&site).map_or(0, |it| it.sent_certificate);
        let mut later = self.records.range(reached.saturating_add(1)..);
        later.any(|(_, record)| record.left_at.is_some_and(|at| when.contains(&at)))
    }
}
