//! One AXFR (RFC 5936) or IXFR (RFC 1995). It holds its version, so no update can disturb it, and
//! has a thread of its own, so that it delays no vote or answer.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use septet_zone::{Record, Records};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::messages::Messages;
use crate::Served;
use crate::counts::{self, Event};

/// A secondary that reads slowly cannot hold a version for longer.
const TIME_LIMIT: Duration = Duration::from_secs(3600);
/// How far the thread runs ahead of the connection.
const QUEUED_MESSAGES: usize = 8;

pub struct Plan {
    /// The version that the secondary has. Without one it gets the whole zone.
    pub from: Option<Arc<Served>>,
    pub to: Arc<Served>,
    pub _place: OwnedSemaphorePermit,
}

pub struct Transfer {
    pub(super) plan: Plan,
    pub(super) messages: Messages,
    pub(super) client: IpAddr,
}

impl Transfer {
    /// Dropping the receiver ends the transfer.
    pub fn start(mut self) -> mpsc::Receiver<Vec<u8>> {
        let (sender, receiver) = mpsc::channel(QUEUED_MESSAGES);
        tokio::task::spawn_blocking(move || {
            let (client, serial) = (self.client, self.plan.to.serial());
            match self.run(&sender) {
                Some(event) => counts::event(event),
                None => tracing::warn!(%client, serial, "a secondary's transfer was not completed"),
            }
        });
        receiver
    }

    fn run(&mut self, sender: &mpsc::Sender<Vec<u8>>) -> Option<Event> {
        let new = Records::new(&self.plan.to.snapshot)?;
        let soa = |version: &Records| [version.soa().clone()].into_iter();
        let Some(from) = &self.plan.from else {
            let records = soa(&new).chain(new.all_but_soa()).chain(soa(&new));
            send(&mut self.messages, records, sender)?;
            tracing::info!(client = %self.client, serial = self.plan.to.serial(), "AXFR sent");
            return Some(Event::Axfr);
        };
        // All versions in between are condensed into one step (RFC 1995 §6).
        let old = Records::new(&from.snapshot)?;
        let deleted = soa(&old).chain(old.missing_from(&new));
        let added = soa(&new).chain(new.missing_from(&old));
        send(&mut self.messages, soa(&new).chain(deleted).chain(added).chain(soa(&new)), sender)?;
        Some(Event::Ixfr)
    }
}

fn send(
    messages: &mut Messages,
    records: impl Iterator<Item = Record>,
    sender: &mpsc::Sender<Vec<u8>>,
) -> Option<()> {
    let (mut records, started) = (records.peekable(), Instant::now());
    while records.peek().is_some() {
        let message = messages.next(&mut records).filter(|_| started.elapsed() < TIME_LIMIT)?;
        sender.blocking_send(message).ok()?;
    }
    Some(())
}
