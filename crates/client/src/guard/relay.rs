//! Passes on updates that bear a SIG(0).
//!
//! A replica rests after each forgery on a connection, so forgeries must not queue up in front of
//! genuine updates. An update's source is its registrar if `signers` can tell that, and otherwise
//! its address. A registrar, and an address whose update has proved genuine, get connections of their
//! own, on which they can hold up only themselves. All other sources take turns.

use super::{
    Sender,
    gateway::{LANE_KIB, Lane, Room, Verdict, busy, size_kib},
    signers::{PublicKey, Signers},
};
use crate::{Client, Cluster, SignedUpdate};
use domain::base::iana::Rcode;
use septet_ledger::update::Request;
use septet_zone::answer::Transport;
use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, UNIX_EPOCH},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

/// So many registrars, and so many addresses. Each has a connection to every site while it sends
/// updates.
const MAX_FAMILIAR: usize = 16;
/// Anyone can replay a genuine update from invented addresses, which must leave room for TCP.
const MAX_FAMILIAR_OVER_UDP: usize = 8;
/// A familiar source that has sent nothing for this long gives its place to another.
const IDLE: Duration = Duration::from_secs(10);
/// Updates of unknown sources that are under way in one queue. A forgery among them costs the
/// others 50 ms.
const TURNS: usize = 4;
/// The same for registrars that have no connections of their own, and for each of them.
const REGISTRARS_TURNS: (usize, usize) = (1_024, 16);
/// For one source's updates in a queue, and for an address's on connections of its own.
const SOURCE_KIB: usize = 256;
/// For all that wait in one queue. Once half is taken, only a source with nothing waiting gets in.
const QUEUE_KIB: usize = 2_048;
/// The sites take a signature whose inception is up to 10 s ahead of their clocks.
const CLOCK_SLACK: Duration = Duration::from_secs(5);
/// An update that is dated further ahead does not become valid while its sender waits. The sites get
/// only the usual time of an update, in case it is the guard's clock that is wrong.
const FAR_AHEAD: Duration = Duration::from_secs(20);
const FAR_AHEAD_PATIENCE: Duration = Duration::from_secs(2);
const NOT_VALID_YET: &str = "outcome unknown: the SIG(0) is not valid yet, and may take effect once it is: check the clocks";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Registrar(PublicKey),
    /// An IPv4 address or an IPv6 /56. Anyone can forge it over UDP, so the transports are kept apart.
    Address(IpAddr, Transport),
}

impl Source {
    fn transport(self) -> Option<Transport> {
        match self {
            Self::Registrar(_) => None,
            Self::Address(_, transport) => Some(transport),
        }
    }
}

pub(super) struct Relay {
    cluster: Cluster,
    /// It has no connections, and shares what it knows of the roster with all lanes.
    client: Client,
    /// With when each was last used.
    familiar: Mutex<HashMap<Source, (Arc<Lane>, Instant)>>,
    pub signers: Signers,
    of_registrars: Queue,
    over_udp: Queue,
    over_tcp: Queue,
    /// A forgery that is dated ahead gets no verdict, and so keeps its turn for long.
    dated_ahead: Queue,
}

/// A fair queue: each source has a line, and the heads of the lines go in the order of arrival.
struct Queue {
    lane: Lane,
    turns: Semaphore,
    turns_per_source: usize,
    lines: Mutex<Lines>,
}

#[derive(Default)]
struct Lines {
    by_source: HashMap<Source, (Arc<Semaphore>, usize)>,
    kib: usize,
}

/// One update's place in a line. Dropping it leaves the line.
struct Place<'a> {
    queue: &'a Queue,
    source: Source,
    kib: usize,
    head: Arc<Semaphore>,
}

impl Relay {
    pub fn new(cluster: &Cluster, client: Client) -> Self {
        let queue = |(turns, turns_per_source)| Queue {
            lane: Lane::new(client.sibling(cluster), LANE_KIB),
            turns: Semaphore::new(turns),
            turns_per_source,
            lines: Mutex::default(),
        };
        let [over_udp, over_tcp, dated_ahead] = [(TURNS, 1); 3].map(queue);
        let of_registrars = queue(REGISTRARS_TURNS);
        let (cluster, (familiar, signers)) = (cluster.clone(), Default::default());
        Self { cluster, client, familiar, signers, of_registrars, over_udp, over_tcp, dated_ahead }
    }

    pub async fn follow_keys(&self) {
        self.signers.keep_current(&self.cluster).await;
    }

    pub async fn submit(
        &self,
        update: &SignedUpdate,
        from: Sender,
        deadline: Instant,
        room: &Room,
    ) -> Verdict {
        let request = Request::parse(update.bytes().clone(), &self.cluster.origin);
        let request = request.expect("a signed update has been parsed");
        let is_ahead = lead(&request) > CLOCK_SLACK;
        let source = match self.signers.author(&request).filter(|_| !is_ahead) {
            Some(key) => Source::Registrar(key),
            None => Source::Address(septet_server::source_of(from.address.ip()), from.transport()),
        };
        let queue = match source.transport() {
            _ if is_ahead => &self.dated_ahead,
            None => &self.of_registrars,
            Some(Transport::Udp) => &self.over_udp,
            Some(Transport::Tcp) => &self.over_tcp,
        };
        // Not after a good verdict: a site takes a registrar's update for a forgery too, if its key has
        // just been replaced.
        if source.transport().is_none() {
            self.befriend(source);
        }
        let is_far_ahead = lead(&request) > FAR_AHEAD;
        let deadline = if is_far_ahead { Instant::now() + FAR_AHEAD_PATIENCE } else { deadline };
        let verdict = match self.lane_of(source) {
            Some(lane) => lane.submit(update, deadline, room).await,
            None => self.submit_in_turn(update, source, queue, deadline, room).await,
        };
        self.note(source, verdict.rcode);
        match verdict {
            // Also if it has waited behind others of its kind, and no site has seen it.
            Verdict { rcode: Rcode::SERVFAIL, .. } if is_far_ahead => {
                Verdict::unknown(NOT_VALID_YET)
            }
            verdict => verdict,
        }
    }

    async fn submit_in_turn(
        &self,
        update: &SignedUpdate,
        source: Source,
        queue: &Queue,
        deadline: Instant,
        room: &Room,
    ) -> Verdict {
        let Some(place) = queue.enter(source, size_kib(update)) else {
            return busy();
        };
        let Ok(head) = timeout_at(deadline, place.head.acquire()).await else { return busy() };
        if let Some(lane) = self.lane_of(source) {
            drop(head);
            return lane.submit(update, deadline, room).await;
        }
        let Ok(_turn) = timeout_at(deadline, queue.turns.acquire()).await else { return busy() };
        let verdict = queue.lane.submit(update, deadline, room).await;
        // The next in its line must find the source familiar.
        self.note(source, verdict.rcode);
        verdict
    }

    fn lane_of(&self, source: Source) -> Option<Arc<Lane>> {
        lock(&self.familiar).get_mut(&source).map(|(lane, used_at)| {
            *used_at = Instant::now();
            lane.clone()
        })
    }

    fn note(&self, source: Source, rcode: Rcode) {
        const GENUINE: [Rcode; 5] =
            [Rcode::NOERROR, Rcode::NXDOMAIN, Rcode::YXDOMAIN, Rcode::NXRRSET, Rcode::YXRRSET];
        match (source, rcode) {
            (Source::Registrar(key), Rcode::NOTAUTH) => self.signers.doubt(key),
            // Connections that are in use stay open, so they must go on counting.
            (_, Rcode::NOTAUTH) => lock(&self.familiar)
                .retain(|it, (lane, _)| *it != source || Arc::strong_count(lane) > 1),
            _ if GENUINE.contains(&rcode) => self.befriend(source),
            _ => {}
        }
    }

    /// Gives `source` connections of its own, if it has none and there is room.
    fn befriend(&self, source: Source) {
        let familiar = &mut *lock(&self.familiar);
        if familiar.contains_key(&source) {
            return;
        }
        let has_room = |familiar: &HashMap<Source, _>| {
            let count = |over| familiar.keys().filter(|it| it.transport() == over).count();
            let (udp, tcp) = (count(Some(Transport::Udp)), count(Some(Transport::Tcp)));
            match source.transport() {
                None => count(None) < MAX_FAMILIAR,
                Some(Transport::Tcp) => udp + tcp < MAX_FAMILIAR,
                Some(Transport::Udp) => udp + tcp < MAX_FAMILIAR && udp < MAX_FAMILIAR_OVER_UDP,
            }
        };
        if !has_room(familiar) {
            familiar.retain(|_, (_, used_at)| used_at.elapsed() < IDLE);
        }
        if has_room(familiar) {
            let room_kib = source.transport().map_or(LANE_KIB, |_| SOURCE_KIB);
            let lane = Lane::new(self.client.sibling(&self.cluster), room_kib);
            familiar.insert(source, (lane.into(), Instant::now()));
        }
    }
}

impl Queue {
    fn enter(&self, source: Source, kib: usize) -> Option<Place<'_>> {
        let lines = &mut *lock(&self.lines);
        let has_room = match lines.by_source.get(&source) {
            Some((_, own)) => own + kib <= SOURCE_KIB && lines.kib + kib <= QUEUE_KIB / 2,
            None => lines.kib + kib <= QUEUE_KIB,
        };
        has_room.then(|| {
            let new = || (Semaphore::new(self.turns_per_source).into(), 0);
            let line = lines.by_source.entry(source).or_insert_with(new);
            line.1 += kib;
            lines.kib += kib;
            Place { queue: self, source, kib, head: line.0.clone() }
        })
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let lines = &mut *lock(&self.queue.lines);
        lines.kib -= self.kib;
        let (_, own) = lines.by_source.get_mut(&self.source).expect("it is in that line");
        *own -= self.kib;
        if *own == 0 {
            lines.by_source.remove(&self.source);
        }
    }
}

/// How long it is until `request` is valid.
fn lead(request: &Request) -> Duration {
    let inception = Duration::from_secs(request.validity().inception.into());
    inception.saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default())
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
