//! One AXFR (RFC 5936) or IXFR (RFC 1995). It holds its version, so no update can disturb it, and
//! has a thread of its own, so that it delays no vote or answer.
//!
//! Rule: a transfer gives an exact version, so that one serial names one zone at all secondaries. It
//! waits for one that has all that this site had published when it was asked.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use septet_zone::Records;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::messages::Messages;
use super::roll::{self, LastTransfer};
use super::{History, NOT_READY, Refusal};
use crate::counts::{self, Event};
use crate::{Exposed, Served};

/// How far the thread runs ahead of the connection.
const QUEUED_MESSAGES: usize = 8;
/// After this an IXFR makes do with the last tick. Knot hangs up after 5 s, and a secondary that is
/// notified always asks just after a tick, so with a long serial period it would never get anything.
const IXFR_PATIENCE: Duration = Duration::from_secs(4);
/// An IXFR begins this long after the next full second, which allows for a secondary's slow clock.
/// NSD 4.6 can take one of two transfers in one second for failed, and then fetches the whole zone. The
/// date keeps them apart also if they come from two primaries (`journal/mirror-primaries.md`).
const IXFR_OFFSET: Duration = Duration::from_millis(50);
/// An AXFR logs its progress after each so many records, which take 5 s or more.
const PROGRESS_RECORDS: u64 = 10_000_000;

pub struct Plan {
    /// The serial that the secondary has. Unless its version is found, it gets the whole zone.
    pub from: Option<u32>,
    /// See [`LastTransfer::entry`].
    pub entry: usize,
    /// The least height of the version that it is to get.
    pub min_height: u64,
    pub is_incremental: bool,
    pub history: Arc<History>,
    /// The places for transfers that run at once, and its own. An IXFR takes that when its second begins.
    pub places: Arc<Semaphore>,
    pub place: Option<OwnedSemaphorePermit>,
}

impl Plan {
    /// None if the site is cut off first.
    async fn wait_for_version(&mut self, exposed: &Exposed) -> Option<Arc<Served>> {
        let (mut views, began) = (exposed.subscribe(), Instant::now());
        if self.place.is_none() {
            let passed = Duration::new(0, UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos());
            tokio::time::sleep(Duration::from_secs(1) - passed + IXFR_OFFSET).await;
            self.place = self.places.clone().acquire_owned().await.ok();
        }
        loop {
            let view = exposed.view();
            let is_late = self.is_incremental && began.elapsed() >= IXFR_PATIENCE;
            match view.exact().filter(|it| is_late || it.height() >= self.min_height) {
                Some(exact) => return Some(self.history.pin(exact)),
                None if view.cut_off => return None,
                // Each renewal of the lease is a new view.
                None => views.changed().await.ok()?,
            }
        }
    }
}

pub struct Transfer {
    pub(super) plan: Plan,
    pub(super) messages: Messages,
    pub(super) client: IpAddr,
}

impl Transfer {
    /// An IXFR that does not wait for its second, if there is a place for it.
    #[cfg(feature = "testing")]
    pub fn without_delay(mut self) -> Self {
        let Plan { place, places, .. } = &mut self.plan;
        *place = place.take().or_else(|| places.clone().try_acquire_owned().ok());
        self
    }

    /// Dropping the receiver ends the transfer.
    pub fn start(mut self, exposed: Exposed) -> mpsc::Receiver<Vec<u8>> {
        let (sender, receiver) = mpsc::channel(QUEUED_MESSAGES);
        tokio::spawn(async move {
            let to = tokio::select! {
                to = self.plan.wait_for_version(&exposed) => to,
                () = sender.closed() => return,
            };
            let Some(to) = to else {
                let Refusal(rcode, code, text) = NOT_READY;
                return drop(
                    self.messages.refusal(rcode, code, text).map(|it| sender.try_send(it)),
                );
            };
            let (client, serial) = (self.client, to.serial());
            tokio::task::spawn_blocking(move || match self.run(&to, &sender) {
                Some(event) => {
                    counts::event(event);
                    roll::note(
                        client,
                        LastTransfer { entry: self.plan.entry, serial, at: crate::uptime() },
                    );
                }
                None => tracing::warn!(%client, serial, "a secondary's transfer was not completed"),
            });
        });
        receiver
    }

    fn run(&mut self, to: &Served, sender: &mpsc::Sender<Vec<u8>>) -> Option<Event> {
        let new = Records::new(&to.snapshot)?;
        let soa = |version: &Records| [version.soa().clone()].into_iter();
        let Some(from) = self.plan.from.and_then(|it| self.plan.history.find(it, to)) else {
            let (client, mut records) = (self.client, 0_u64);
            let counted = new.transfer().inspect(|_| {
                records += 1;
                if records.is_multiple_of(PROGRESS_RECORDS) {
                    tracing::info!(%client, records, "AXFR under way");
                }
            });
            self.messages.send(counted, sender)?;
            tracing::info!(client = %self.client, serial = to.serial(), "AXFR sent");
            return Some(Event::Axfr);
        };
        // All versions in between are condensed into one step (RFC 1995 §6).
        let old = Records::new(&from.snapshot)?;
        let deleted = soa(&old).chain(old.missing_from(&new));
        let added = soa(&new).chain(new.missing_from(&old));
        self.messages.send(soa(&new).chain(deleted).chain(added).chain(soa(&new)), sender)?;
        Some(Event::Ixfr)
    }
}
