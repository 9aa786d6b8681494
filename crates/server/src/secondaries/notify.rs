//! What a primary does unasked: NOTIFY (RFC 1996), and forgetting old versions.
//!
//! A NOTIFY that is answered does not show that the refresh went through: this server may have refused
//! it, or the transfer may have broken off. The secondary would then wait for the SOA's retry time. So
//! reminders follow, at intervals that double, and they begin again when this server has had no lease.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use domain::base::iana::{Opcode, Rcode, Rtype};
use domain::base::{Message, MessageBuilder};
use futures::future::{join_all, join3};
use septet_zone::Name;
use septet_zone::answer::UDP_REPLY_BYTES;
use tokio::net::UdpSocket;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Primary, roll::Failing, watch};
use crate::tsig::{Key, Signer};
use crate::{Exposed, Served, View, uptime};

/// The serial may change a hundred times a second. A secondary hears of it once in this time.
const NOTIFY_PAUSE: Duration = Duration::from_secs(1);
const REPLY_LIMIT: Duration = Duration::from_secs(2);
/// One that gets no reply is sent again after pauses that double up to this.
const LONGEST_RETRY: Duration = Duration::from_secs(8);
/// An idle zone then has 14 reminders on its first day, and one on its second.
const FIRST_REMINDER: Duration = Duration::from_secs(4);
/// A secondary counts as silent once so many in a row have had no reply. One may just be lost.
const SILENT_AFTER: u32 = 2;
const TRIM_PAUSE: Duration = Duration::from_secs(1);

pub struct Target {
    pub to: SocketAddr,
    pub from: Option<IpAddr>,
    pub key: Option<Arc<Key>>,
}

/// Never ends.
pub async fn run(primary: Arc<Primary>, exposed: Exposed) {
    let notifying = join_all(primary.targets.iter().map(|target| target.follow(&exposed)));
    let watching = join_all(primary.targets.iter().map(|target| watch::run(target, &exposed)));
    join3(notifying, watching, trim(&primary, &exposed)).await;
}

async fn trim(primary: &Arc<Primary>, exposed: &Exposed) -> Infallible {
    loop {
        sleep(TRIM_PAUSE).await;
        if let (primary, Some(current)) = (primary.clone(), exposed.current()) {
            // A panic was reported when it happened.
            let _ = spawn_blocking(move || primary.history.trim(&current)).await;
        }
    }
}

/// The version that a refresh would get now. In an outage a secondary gets none.
pub(super) fn on_offer(view: &View, now: Duration) -> Option<&Served> {
    // A mirror's lease always lies a little in the past.
    let has_lease = view.has_lease(now.saturating_sub(view.wait_limit)) && !view.cut_off;
    view.exposed.as_deref().filter(|_| has_lease)
}

/// When one secondary is next told of the serial.
#[derive(Default)]
struct Schedule {
    /// None while no refresh can be served.
    serial: Option<u32>,
    due_at: Duration,
    /// The last pause after silence, and the last after a reply.
    retry: Duration,
    reminder: Duration,
}

impl Schedule {
    fn is_due(&mut self, serial: Option<u32>, now: Duration) -> bool {
        if self.serial != serial {
            *self = Self { serial, ..Self::default() };
        }
        serial.is_some() && now >= self.due_at
    }

    /// Notes the reply to a NOTIFY, if one came.
    fn note(&mut self, reply: Option<Rcode>, now: Duration) {
        let pause = match reply {
            None => {
                self.reminder = Duration::ZERO;
                self.retry = (2 * self.retry).clamp(NOTIFY_PAUSE, LONGEST_RETRY);
                self.retry
            }
            Some(Rcode::NOERROR | Rcode::SERVFAIL) => {
                self.reminder = (2 * self.reminder).max(FIRST_REMINDER);
                self.reminder
            }
            // It wants none (RFC 1996 §3.12).
            Some(_) => Duration::MAX,
        };
        self.due_at = now.saturating_add(pause);
    }
}

impl Target {
    async fn follow(&self, exposed: &Exposed) -> Infallible {
        let (mut schedule, mut was_failing) = (Schedule::default(), false);
        let (mut unanswered, mut silent) = (0_u32, None);
        loop {
            sleep(NOTIFY_PAUSE).await;
            let zone = |it: &Served| (it.snapshot.origin().clone(), it.serial());
            let (origin, serial) = on_offer(&exposed.view(), uptime()).map(zone).unzip();
            let is_due = schedule.is_due(serial, uptime());
            let Some(origin) = origin.filter(|_| is_due) else { continue };
            let result = self.notify(&origin).await;
            schedule.note(result.as_ref().ok().copied(), uptime());
            unanswered = if result.is_ok() { 0 } else { unanswered.saturating_add(1) };
            silent = (unanswered >= SILENT_AFTER).then(|| silent.unwrap_or_else(Failing::begin));
            let result = result.and_then(|rcode| match rcode {
                Rcode::NOERROR => Ok(()),
                _ => Err(io::Error::other(format!("it replied {rcode}"))),
            });
            if let (Err(error), false) = (&result, was_failing) {
                tracing::warn!(to = %self.to, %error, "NOTIFY failed; check that secondary");
            }
            was_failing = result.is_err();
        }
    }

    /// A reply only decides when the next is sent, so its signature is not checked.
    async fn notify(&self, origin: &Name) -> io::Result<Rcode> {
        let any: IpAddr = match self.to {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((self.from.unwrap_or(any), 0)).await?;
        socket.connect(self.to).await?;
        let id = rand::random();
        socket.send(&self.message(origin, id)?).await?;
        let mut buffer = [0; UDP_REPLY_BYTES];
        let length = timeout(REPLY_LIMIT, socket.recv(&mut buffer)).await??;
        let header = Message::from_slice(&buffer[..length]).map_err(io::Error::other)?.header();
        match header.id() == id {
            true => Ok(header.rcode()),
            false => Err(io::Error::other("its reply is to another message")),
        }
    }

    fn message(&self, origin: &Name, id: u16) -> io::Result<Vec<u8>> {
        let mut message = MessageBuilder::new_vec().question();
        let header = message.header_mut();
        header.set_id(id);
        header.set_opcode(Opcode::NOTIFY);
        header.set_aa(true);
        message.push((origin, Rtype::SOA)).map_err(io::Error::other)?;
        let mut message = message.finish();
        if let Some(key) = self.key.clone() {
            Signer::new(key).sign(&mut message);
        }
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds, of the first 100, in which a NOTIFY goes out.
    fn sent(serial: impl Fn(u64) -> Option<u32>, reply: impl Fn(u64) -> Option<Rcode>) -> Vec<u64> {
        let mut schedule = Schedule::default();
        let mut is_sent = |second: &u64| {
            let now = Duration::from_secs(*second);
            schedule.is_due(serial(*second), now).then(|| schedule.note(reply(*second), now))
        };
        Vec::from_iter((0..100).filter(|it| is_sent(it).is_some()))
    }

    #[test]
    fn reminders_thin_out_and_begin_again_with_a_new_serial_or_lease() {
        let is_answered = |_| Some(Rcode::NOERROR);
        assert_eq!(sent(|_| Some(1), is_answered), [0, 4, 12, 28, 60]);
        let changes = |second| Some(u32::from(second >= 90));
        assert_eq!(sent(changes, is_answered), [0, 4, 12, 28, 60, 90, 94]);
        let has_outage = |second| (!(1..80).contains(&second)).then_some(1);
        assert_eq!(sent(has_outage, is_answered), [0, 80, 84, 92]);
    }

    #[test]
    fn a_secondary_that_was_out_of_reach_is_told_within_seconds_of_its_return() {
        let sent = sent(|_| Some(1), |second| (second >= 50).then_some(Rcode::NOERROR));
        assert_eq!(sent, [0, 1, 3, 7, 15, 23, 31, 39, 47, 55, 59, 67, 83]);
    }
}
