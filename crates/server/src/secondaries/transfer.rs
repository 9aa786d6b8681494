//! One AXFR (RFC 5936) or IXFR (RFC 1995). It holds its version, so no update can disturb it, and
//! has a thread of its own, so that it delays no vote or answer.
//!
//! Rule: a transfer gives an exact version, so that one serial names one zone at all secondaries. An
//! AXFR asks for a tick, and waits for a version that has all that was saved before it came. An IXFR
//! takes the last tick: its secondary is notified of each, and would else always ask for the next.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use domain::base::Serial;
use septet_zone::Records;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::messages::Messages;
use super::roll::{self, LastTransfer};
use super::{BUSY, History, NOT_READY, Refusal};
use crate::counts::{self, Event};
use crate::room::TICK;
use crate::{Exposed, Served, View, Wait, uptime};

/// How far the thread runs ahead of the connection.
const QUEUED_MESSAGES: usize = 8;
/// An IXFR waits so long for a tick, if the replica has not seen the last. Knot hangs up after 5 s.
const IXFR_PATIENCE: Duration = Duration::from_secs(4);
/// A transfer waits for a place until that time is up, and at least for this long.
const PLACE_PATIENCE: Duration = Duration::from_millis(500);
/// An IXFR begins this long after the next full second, which allows for a secondary's slow clock.
/// NSD 4.6 can take one of two transfers in one second for failed, and then fetches the whole zone. The
/// date keeps them apart also if they come from two primaries (`journal/mirror-primaries.md`).
const IXFR_OFFSET: Duration = Duration::from_millis(50);
/// An AXFR logs its progress after each so many records, which take 5 s or more.
const PROGRESS_RECORDS: u64 = 10_000_000;

pub struct Plan {
    /// The serial that the secondary has. Unless its version is found, it gets the whole zone.
    pub from: Option<Serial>,
    /// See [`LastTransfer::entry`].
    pub entry: usize,
    pub wait: Wait,
    /// See [`IXFR_OFFSET`].
    pub awaits_its_second: bool,
    pub history: Arc<History>,
    /// For the transfers that run at once. Rule: none is held during a wait.
    pub places: Arc<Semaphore>,
    pub _axfr_place: Option<OwnedSemaphorePermit>,
}

/// What a secondary is sent.
enum Due {
    /// The SOA alone says "nothing new" (RFC 1995 §2).
    Soa(Arc<Served>),
    Zone(Arc<Served>, OwnedSemaphorePermit),
}

impl Plan {
    /// Every wait here has a limit, but that of an AXFR for the next tick.
    async fn wait_for_turn(&mut self, exposed: &Exposed) -> Result<Due, Refusal> {
        let late_at = Instant::now() + IXFR_PATIENCE;
        exposed.want(uptime());
        let fresh = first_of(exposed, |view| view.whole_zone(&mut self.wait, uptime())).await?;
        if self.from.is_some_and(|theirs| theirs >= Serial(fresh.serial())) {
            return Ok(Due::Soa(fresh));
        }
        let (min_height, serial) = (fresh.height(), fresh.serial());
        drop(fresh);
        if self.awaits_its_second {
            let passed = Duration::new(0, UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos());
            sleep(Duration::from_secs(1) - passed + IXFR_OFFSET).await;
        }
        let is_fresh = |version: &Arc<Served>| version.height() >= min_height;
        let exact = first_of(exposed, |view| match view.exact() {
            Some(exact) if is_fresh(exact) => Poll::Ready(Some(exact)),
            _ if view.cut_off => Poll::Ready(None),
            Some(last_tick) if self.from.is_some() && last_tick.serial() == serial => {
                Poll::Ready(Some(last_tick))
            }
            _ if self.from.is_some() && Instant::now() >= late_at => Poll::Ready(None),
            _ => {
                exposed.want_tick_after(serial);
                Poll::Pending
            }
        });
        let (exact, place) = (exact.await?, self.places.clone().acquire_owned());
        let place = timeout_at(late_at.max(Instant::now() + PLACE_PATIENCE), place).await;
        Ok(Due::Zone(exact, place.ok().and_then(Result::ok).ok_or(BUSY)?))
    }
}

/// The first version that `choose` takes from a view. It is asked again as time passes.
async fn first_of(
    exposed: &Exposed,
    mut choose: impl FnMut(&View) -> Poll<Option<&Arc<Served>>>,
) -> Result<Arc<Served>, Refusal> {
    let mut views = exposed.subscribe();
    loop {
        if let Poll::Ready(chosen) = choose(&exposed.view()) {
            return chosen.cloned().ok_or(NOT_READY);
        }
        let _ = timeout(TICK, views.changed()).await;
    }
}

pub struct Transfer {
    pub(super) plan: Plan,
    pub(super) messages: Messages,
    pub(super) client: IpAddr,
}

impl Transfer {
    /// An IXFR that does not wait for its second.
    #[cfg(feature = "testing")]
    pub fn without_delay(mut self) -> Self {
        self.plan.awaits_its_second = false;
        self
    }

    /// Dropping the receiver ends the transfer.
    pub fn start(mut self, exposed: Exposed) -> mpsc::Receiver<Vec<u8>> {
        let (sender, receiver) = mpsc::channel(QUEUED_MESSAGES);
        tokio::spawn(async move {
            let due = tokio::select! {
                due = self.plan.wait_for_turn(&exposed) => due,
                () = sender.closed() => return,
            };
            let reply = match due {
                Ok(Due::Zone(to, place)) => {
                    return drop(tokio::task::spawn_blocking(move || {
                        self.run_and_report(to, &sender);
                        drop(place);
                    }));
                }
                Ok(Due::Soa(version)) => self.messages.soa(&version.snapshot),
                Err(Refusal(rcode, code, text)) => self.messages.refusal(rcode, code, text),
            };
            drop(self);
            reply.into_iter().for_each(|it| drop(sender.try_send(it)));
        });
        receiver
    }

    fn run_and_report(mut self, to: Arc<Served>, sender: &mpsc::Sender<Vec<u8>>) {
        let (client, serial) = (self.client, to.serial());
        let to = self.plan.history.pin(to);
        match self.run(&to, sender) {
            Some(event) => {
                counts::event(event);
                roll::note(client, LastTransfer { entry: self.plan.entry, serial, at: uptime() });
            }
            None => tracing::warn!(%client, serial, "a secondary's transfer was not completed"),
        }
    }

    fn run(&mut self, to: &Served, sender: &mpsc::Sender<Vec<u8>>) -> Option<Event> {
        let new = Records::new(&to.snapshot)?;
        let soa = |version: &Records| [version.soa().clone()].into_iter();
        let Some(from) = self.plan.from.and_then(|it| self.plan.history.find(it.into(), to)) else {
            let (client, mut records) = (self.client, 0_u64);
            let counted = new.transfer().inspect(|_| {
                records += 1;
                if records.is_multiple_of(PROGRESS_RECORDS) {
                    tracing::info!(%client, records, "AXFR under way");
                }
            });
            self.messages.send_from(&[&to.snapshot], counted, sender)?;
            tracing::info!(client = %self.client, serial = to.serial(), "AXFR sent");
            return Some(Event::Axfr);
        };
        // All versions in between are condensed into one step (RFC 1995 §6).
        let old = Records::new(&from.snapshot)?;
        let deleted = soa(&old).chain(old.missing_from(&new));
        let added = soa(&new).chain(new.missing_from(&old));
        self.messages.send_from(
            &[&from.snapshot, &to.snapshot],
            soa(&new).chain(deleted).chain(added).chain(soa(&new)),
            sender,
        )?;
        Some(Event::Ixfr)
    }
}
