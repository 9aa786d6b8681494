//! What the vote journal of one epoch tells the gate, and asks it.

use super::{VoteGate, flush_times::Volume};
use crate::votes::journal::Keeper;
use futures::future::BoxFuture;
use septet_ledger::JournalPlace;
use std::{sync::Arc, time::Duration};

pub struct EpochKeeper {
    pub gate: Arc<VoteGate>,
    pub epoch: u64,
}

impl Keeper for EpochKeeper {
    fn note_flush_begins(&self) {
        self.gate.flush_times.lock().disk_busy_since = Some((self.gate.node.uptime)());
    }

    fn note_flush(&self, last_view: u64, time: Duration) {
        self.gate.note_journaled((self.epoch, last_view));
        self.gate.flush_times.lock().disk_busy_since = None;
        self.gate.note_flush(Volume::Disk, time);
    }

    fn may_defer(&self) -> bool {
        self.gate.chain.head.with(|head| head.affairs.open.is_none())
    }

    fn witness(&self, place: JournalPlace) -> BoxFuture<'_, ()> {
        Box::pin(self.gate.wait_for_witness(place))
    }
}
