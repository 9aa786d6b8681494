//! Asks a secondary for its SOA, to find one that replies to NOTIFY and keeps another zone.
//!
//! One that is ahead has a history that this cluster lacks, as after the restore of a backup, and
//! will never transfer by itself. One that gives no SOA may just not allow queries from here.

use std::convert::Infallible;
use std::time::Duration;

use domain::base::{Message, MessageBuilder, Serial, iana::Rtype};
use domain::rdata::Soa;
use septet_zone::Name;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::time::{sleep, timeout};

use super::notify::{Target, on_offer};
use super::roll::Failing;
use crate::{Exposed, uptime};

const PAUSE: Duration = Duration::from_secs(5);
const REPLY_LIMIT: Duration = Duration::from_secs(5);
/// Another primary may be a moment ahead of this one.
const AHEAD_LIMIT: Duration = Duration::from_secs(4);
/// A transfer of a large zone takes minutes. A site's replica lives for ten.
const STUCK_LIMIT: Duration = Duration::from_secs(180);

pub(super) async fn run(target: &Target, exposed: &Exposed) -> Infallible {
    let (mut lag, mut failing) = (Lag::default(), None);
    loop {
        sleep(PAUSE).await;
        let Some(origin) = exposed.current().map(|it| it.snapshot.origin().clone()) else {
            continue;
        };
        let theirs = timeout(REPLY_LIMIT, ask_serial(target, &origin)).await.ok().flatten();
        let ours = on_offer(&exposed.view(), uptime()).map(|it| Serial(it.serial()));
        let differing = theirs.zip(ours).filter(|it| lag.is_lasting(*it, uptime()));
        if let (Some((theirs, ours)), None) = (differing, &failing) {
            let advice = "have it transfer the whole zone, and read its log";
            tracing::warn!(to = %target.to, %theirs, %ours, "a secondary keeps another serial; {advice}");
        }
        failing = differing.map(|_| failing.unwrap_or_else(Failing::begin));
    }
}

/// Over TCP, so that no stranger can forge the reply.
async fn ask_serial(target: &Target, origin: &Name) -> Option<Serial> {
    let socket =
        if target.to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }.ok()?;
    if let Some(from) = target.from {
        socket.bind((from, 0).into()).ok()?;
    }
    let mut stream = socket.connect(target.to).await.ok()?;
    let mut query = MessageBuilder::new_stream_vec().question();
    query.push((origin, Rtype::SOA)).ok()?;
    stream.write_all(query.finish().as_stream_slice()).await.ok()?;
    let mut reply = vec![0; stream.read_u16().await.ok()?.into()];
    stream.read_exact(&mut reply).await.ok()?;
    let reply = Message::from_slice(&reply).ok().filter(|it| it.header().aa())?;
    Some(reply.answer().ok()?.limit_to::<Soa<_>>().next()?.ok()?.data().serial())
}

/// The serial at which a secondary differs from this server, and since when.
#[derive(Default)]
struct Lag(Option<(Serial, Duration)>);

impl Lag {
    fn is_lasting(&mut self, (theirs, ours): (Serial, Serial), now: Duration) -> bool {
        let since = self.0.filter(|it| it.0 == theirs).map_or(now, |it| it.1);
        self.0 = (theirs != ours).then_some((theirs, since));
        self.0.is_some() && now - since >= if theirs < ours { STUCK_LIMIT } else { AHEAD_LIMIT }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first second of an hour in which a secondary with these serials counts as failing.
    fn first_alarm(serials: impl Fn(u32) -> (u32, u32)) -> Option<u32> {
        let mut lag = Lag::default();
        (0..3_600).step_by(5).find(|second| {
            let (theirs, ours) = serials(*second);
            lag.is_lasting((Serial(theirs), Serial(ours)), Duration::from_secs((*second).into()))
        })
    }

    #[test]
    fn a_secondary_fails_if_it_stays_ahead_or_stops_following() {
        assert_eq!(first_alarm(|second| (9_000, second)), Some(5));
        assert_eq!(first_alarm(|second| (u32::MAX, second)), Some(180));
        assert_eq!(first_alarm(|second| (second, second + 50)), None, "it trails, and follows");
        assert_eq!(first_alarm(|second| (7, 7 + u32::from(second >= 1_000))), Some(1_180));
    }
}
