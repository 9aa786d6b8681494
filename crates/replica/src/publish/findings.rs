//! What the publisher learns from the leases, and other stages read.

use commonware_utils::sync::Mutex;
use septet_follower::runtime::{Reader, Writer};
use septet_ledger::Site;
use septet_protocol::RoundTrips;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Findings {
    pub(super) released: Writer<u64>,
    pub(super) silent: Writer<Vec<Site>>,
    pub(super) round_trips: Mutex<RoundTrips>,
}

impl Findings {
    /// The height of the newest version that a quorum is known to have released.
    pub fn released(&self) -> Reader<u64> {
        self.released.reader()
    }

    /// The sites that this one does not hear.
    pub fn silent(&self) -> Reader<Vec<Site>> {
        self.silent.reader()
    }

    /// The median round trip to each site that it hears.
    pub fn round_trips_ms(&self) -> BTreeMap<Site, u16> {
        self.round_trips.lock().medians_ms()
    }
}
