//! Decides which way each connection takes, and when another takes its place.
//!
//! With each renewal of leases, a replica [reports](Routes::review) to all peers for how long each of
//! its connections has been silent. So the end that dials knows of a stall in either direction, and
//! which third sites hear both ends.
//!
//! Rule: a connection is replaced only by a *spare* one whose handshake is over, and only if it is
//! still silent then. Spares are dialled early, directly and through third sites, since one that
//! proves needless loses no message. A direct spare replaces a relayed connection at once, so no relay
//! can keep a sound link. Relayed spares then stand ready for a while, in case the link fails again.

use super::watchdog::Silence;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_follower::{Node, runtime::Watched};
use septet_protocol::{Identity, Peer, encode};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

/// Spares stand ready for this long after a link was last relayed.
const RELAPSE: Duration = Duration::from_secs(30);
/// Of the silences in a report.
const UNIT: Duration = Duration::from_millis(10);

/// One of a link's two connections. The number is its caller's first byte. That is never 0 or 1: a
/// program that names no protocol takes those, and would count a newer message as a lie.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Control = 2,
    Bulk = 3,
}

impl Kind {
    pub const ALL: [Self; 2] = [Self::Control, Self::Bulk];

    pub fn index(self) -> usize {
        usize::from(self == Self::Bulk)
    }
}

/// The way that a connection takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route {
    Direct,
    Relayed,
}

impl Route {
    /// The first byte of such a call.
    pub fn byte(self, kind: Kind) -> u8 {
        kind as u8 + if self == Self::Relayed { 2 } else { 0 }
    }

    pub fn of(byte: u8) -> Option<(Self, Kind)> {
        let all = Kind::ALL.into_iter().flat_map(|it| [(Self::Direct, it), (Self::Relayed, it)]);
        all.into_iter().find(|(route, kind)| route.byte(*kind) == byte)
    }
}

/// One attempt to make a connection.
#[derive(Clone, Copy)]
pub struct Call {
    pub peer: Peer,
    pub kind: Kind,
    pub route: Route,
    /// Only the end that dials knows it.
    pub relay: Option<Peer>,
    /// What [`Routes::count`] gave when it began.
    pub after: u64,
}

/// What a report says of one connection.
#[derive(BorshDeserialize, BorshSerialize, Clone, Copy)]
struct Row {
    /// The beginning of its peer's identity. A match by chance costs only a needless call.
    peer: [u8; 4],
    /// As its call began.
    first_byte: u8,
    /// In [`UNIT`]s.
    silence: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Health {
    Sound,
    /// Spares are dialled.
    Quiet,
    /// A spare takes its place.
    Stalled,
}

struct Connection {
    call: Call,
    number: u64,
    /// When the first answer on it can have come.
    due_at: Duration,
    silence: Silence,
    /// At the last review.
    health: Health,
}

/// All that is known of the link to one peer. Times are on the uptime.
#[derive(Default)]
struct Contact {
    connections: [Option<Connection>; 2],
    /// By kind: whether the peer has reported since that connection was last made.
    has_reported: [bool; 2],
    reported_at: Duration,
    report: Vec<Row>,
    /// Whether a third site heard the peer at the last review.
    is_witnessed: bool,
    /// From when on a relay is asked for, if the link stays as it is.
    relay_at: Option<Duration>,
    ready_until: Duration,
    /// Those to ask, with the best first.
    relays: Vec<Peer>,
    /// The last f relays that have let a connection stall or break. They may be hostile.
    failed: VecDeque<Peer>,
}

#[derive(Default)]
struct State {
    contacts: BTreeMap<Identity, Contact>,
    count: u64,
    reviewed_at: Duration,
    /// Rule: no silence counts from before the end of this process's own last pause.
    awake_since: Duration,
}

pub struct Routes {
    node: Arc<Node>,
    state: Watched<State>,
}

/// A connection's place among the open ones.
pub struct Entry<'a> {
    routes: &'a Routes,
    pub call: Call,
    number: u64,
    /// Whether it follows one that has worked. So its peer is of this release, and takes its calls.
    pub is_successor: bool,
}

impl Routes {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, state: Watched::default() }
    }

    /// How many connections have been made.
    pub fn count(&self) -> u64 {
        self.state.with(|state| state.count)
    }

    /// How a connection to `peer` goes, if there is one.
    pub fn route(&self, peer: Peer, kind: Kind) -> Option<Route> {
        self.state.with(|state| state.connection(peer, kind).map(|it| it.call.route))
    }

    /// Keeps what `peer` reports. One that cannot be read says nothing.
    pub fn hear(&self, peer: Peer, report: &[u8], now: Duration) {
        let report = borsh::from_slice(report).unwrap_or_default();
        self.state.with(|state| {
            let contact = state.contacts.entry(peer.identity).or_default();
            (contact.has_reported, contact.reported_at, contact.report) = ([true; 2], now, report);
        });
    }

    /// Looks at the links to all `peers`, and gives this replica's report.
    pub fn review(&self, peers: &[Peer]) -> Bytes {
        let now = self.node.meter.now();
        let (has_changed, report) = self.state.with(|state| {
            if std::mem::replace(&mut state.reviewed_at, now) + self.node.timing.quiet_link() < now
            {
                state.awake_since = now;
            }
            state.contacts.retain(|identity, contact| {
                contact.open().next().is_some() || peers.iter().any(|it| it.identity == *identity)
            });
            let dialled = peers.iter().filter(|it| it.identity > self.node.identity);
            let changes = dialled.filter(|peer| self.review_link(state, **peer, now)).count();
            let row = |it: &Connection| Row {
                peer: beginning(&it.call.peer.identity),
                first_byte: it.call.route.byte(it.call.kind),
                silence: (it.silence.length(now).min(now.saturating_sub(state.awake_since)))
                    .div_duration_f32(UNIT) as u8,
            };
            (changes > 0, Vec::from_iter(state.contacts.values().flat_map(Contact::open).map(row)))
        });
        if has_changed {
            self.state.update(|_| {});
        }
        encode(&report)
    }

    /// Returns whether that changes what its dialers do.
    fn review_link(&self, state: &mut State, peer: Peer, now: Duration) -> bool {
        let Node { site: me, timing, .. } = &*self.node;
        let (mut relays, awake_since) = (self.witnesses(state, peer, now), state.awake_since);
        let contact = state.contacts.entry(peer.identity).or_default();
        contact.is_witnessed = !relays.is_empty();
        let mut has_changed = false;
        for kind in Kind::ALL {
            let health = self.health(contact, kind, awake_since, now);
            if let Some(connection) = &mut contact.connections[kind.index()] {
                has_changed |= std::mem::replace(&mut connection.health, health) != health;
            }
        }
        if contact.open().any(|it| it.call.route == Route::Relayed) {
            contact.ready_until = now + RELAPSE;
        }
        // A connection that has stalled alone is mended by a direct spare.
        let is_silent = contact.open().filter(|it| it.health != Health::Sound).count() == 2;
        let is_cut = contact.is_witnessed && (is_silent || contact.open().count() < 2);
        // A link that is only being made gets the time for that.
        let wait = if is_silent { Duration::ZERO } else { timing.dead_link(*me, peer.site) };
        contact.relay_at = is_cut.then(|| contact.relay_at.unwrap_or(now + wait));
        if contact.ready_until <= now && contact.relay_at.is_none_or(|at| now < at) {
            relays.clear();
        }
        let way = |from, to| timing.delays.one_way(from, to);
        relays.sort_by_key(|it| {
            (contact.failed.contains(it), way(*me, it.site) + way(it.site, peer.site))
        });
        has_changed | (std::mem::replace(&mut contact.relays, relays) != contact.relays)
    }

    /// The third sites that hear `peer` directly, and that this replica hears directly. One replica of each.
    fn witnesses(&self, state: &State, peer: Peer, now: Duration) -> Vec<Peer> {
        let (quiet, control) = (self.node.timing.quiet_link(), Route::Direct.byte(Kind::Control));
        let hears_it = |row: &Row| {
            (row.peer, row.first_byte) == (beginning(&peer.identity), control)
                && row.silence() < quiet
        };
        let by_site = (state.contacts.values())
            .filter(|it| now < it.reported_at + quiet && it.report.iter().any(hears_it))
            .filter_map(|it| it.connections[Kind::Control.index()].as_ref().map(|it| it.call))
            .filter(|it| it.route == Route::Direct)
            .filter(|it| ![self.node.site, peer.site].contains(&it.peer.site))
            .map(|it| (it.peer.site, it.peer));
        BTreeMap::from_iter(by_site).into_values().collect()
    }

    /// A missing connection counts as stalled.
    fn health(
        &self,
        contact: &Contact,
        kind: Kind,
        awake_since: Duration,
        now: Duration,
    ) -> Health {
        let Some(it) = &contact.connections[kind.index()] else { return Health::Stalled };
        let (timing, ends) = (&self.node.timing, (self.node.site, it.call.peer.site));
        let dead = timing.dead_link(ends.0, ends.1);
        let this = (beginning(&self.node.identity), it.call.route.byte(kind));
        // The first reports after it was made may be about the last one.
        let rows = contact.report.iter().filter(|_| contact.reported_at > it.due_at + dead);
        let theirs = rows.filter(|row| (row.peer, row.first_byte) == this).map(Row::silence);
        let silence = theirs.fold(it.silence.length(now), Duration::max);
        match silence.min(now.saturating_sub(awake_since.max(it.due_at))) {
            // Nobody hears the peer, so the fault is probably its own, or this replica is cut off.
            length if !contact.is_witnessed => match contact.reported_at > it.due_at {
                true if length >= dead => Health::Stalled,
                _ => Health::Sound,
            },
            length if length >= timing.stalled_link(ends.0, ends.1) => Health::Stalled,
            length if length >= timing.quiet_link() => Health::Quiet,
            _ => Health::Sound,
        }
    }

    /// Waits until a direct call is wanted, or with `rank`, one through the relay that has this rank.
    pub async fn next_call(&self, peer: Peer, kind: Kind, rank: Option<usize>) -> Call {
        let wanted = |state: &mut State| {
            let (route, relay) = match rank {
                None => (Route::Direct, None),
                Some(rank) => {
                    (Route::Relayed, Some(*state.contacts.get(&peer.identity)?.relays.get(rank)?))
                }
            };
            Some(Call { peer, kind, route, relay, after: state.count }).filter(|it| state.wants(it))
        };
        self.state.wait(wanted).await
    }

    pub async fn until_needless(&self, call: &Call) {
        self.state.until(|state| !state.wants(call)).await;
    }

    /// Waits until a spare that this end has dialled is to be used, and puts it in the last one's place.
    pub async fn adopt(&self, call: Call, silence: &Silence, round_trip: Duration) -> Entry<'_> {
        let entered = |state: &mut State| {
            let is_due = state.contacts.get(&call.peer.identity).is_none_or(|contact| {
                let now = self.node.meter.now();
                self.health(contact, call.kind, state.awake_since, now) == Health::Stalled
                    || state.connection(call.peer, call.kind).is_some_and(|it| it.yields_to(&call))
            });
            (is_due && state.wants(&call)).then(|| self.enter(state, call, silence, round_trip))
        };
        let entry = self.state.wait(entered).await;
        self.state.update(|_| {});
        entry
    }

    /// The same for a call that the other end has begun to use. Gives nothing if a later one has overtaken it.
    pub fn accept(&self, call: Call, silence: &Silence) -> Option<Entry<'_>> {
        self.state.update(|state| {
            state.is_current(&call).then(|| self.enter(state, call, silence, Duration::ZERO))
        })
    }

    fn enter(
        &self,
        state: &mut State,
        call: Call,
        silence: &Silence,
        round_trip: Duration,
    ) -> Entry<'_> {
        state.count += 1;
        let (number, due_at, silence) =
            (state.count, self.node.meter.now() + round_trip, silence.clone());
        let connection = Connection { call, number, due_at, silence, health: Health::Sound };
        let contact = state.contacts.entry(call.peer.identity).or_default();
        let last = contact.connections[call.kind.index()].replace(connection);
        if let Some(last) = last.filter(|it| !it.yields_to(&call)) {
            contact.note_failure(&last.call, self.node.cluster.faults());
        }
        let is_successor = std::mem::take(&mut contact.has_reported[call.kind.index()]);
        Entry { routes: self, call, number, is_successor }
    }
}

impl State {
    fn connection(&self, peer: Peer, kind: Kind) -> Option<&Connection> {
        self.contacts.get(&peer.identity)?.connections[kind.index()].as_ref()
    }

    fn is_current(&self, call: &Call) -> bool {
        let present = self.connection(call.peer, call.kind);
        present.is_none_or(|it| it.number <= call.after || it.yields_to(call))
    }

    fn wants(&self, call: &Call) -> bool {
        let present = self.connection(call.peer, call.kind);
        let is_in_doubt = present.is_none_or(|it| it.health != Health::Sound);
        let is_direct = present.is_some_and(|it| it.call.route == Route::Direct);
        let is_offered = |relay| {
            self.contacts.get(&call.peer.identity).is_some_and(|it| it.relays.contains(&relay))
        };
        self.is_current(call)
            && match call.relay {
                None => is_in_doubt || !is_direct,
                Some(relay) => is_offered(relay) && (is_in_doubt || is_direct),
            }
    }
}

impl Contact {
    fn open(&self) -> impl Iterator<Item = &Connection> {
        self.connections.iter().flatten()
    }

    fn note_failure(&mut self, call: &Call, faults: usize) {
        if let Some(relay) = call.relay {
            self.failed.retain(|it| *it != relay);
            self.failed.push_front(relay);
            self.failed.truncate(faults);
        }
    }
}

impl Connection {
    /// Even while it is sound.
    fn yields_to(&self, call: &Call) -> bool {
        (self.call.route, call.route) == (Route::Relayed, Route::Direct)
    }
}

impl Row {
    fn silence(&self) -> Duration {
        UNIT * self.silence.into()
    }
}

fn beginning(identity: &Identity) -> [u8; 4] {
    *identity.first_chunk().expect("an identity has 32 bytes")
}

impl Entry<'_> {
    fn is_present(&self, state: &State) -> bool {
        state.connection(self.call.peer, self.call.kind).is_some_and(|it| it.number == self.number)
    }

    pub async fn until_replaced(&self) {
        self.routes.state.until(|state| !self.is_present(state)).await;
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let Self { routes, call, .. } = &*self;
        routes.state.update(|state| {
            if self.is_present(state)
                && let Some(contact) = state.contacts.get_mut(&call.peer.identity)
            {
                contact.connections[call.kind.index()] = None;
                contact.note_failure(call, routes.node.cluster.faults());
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_utils::sync::Mutex;
    use futures::FutureExt as _;

    const KIND: Kind = Kind::Control;

    /// A replica that dials all its peers, and has no link to the last.
    struct Scene {
        routes: Routes,
        now: Arc<Mutex<Duration>>,
        thirds: Vec<Peer>,
        last: Peer,
    }

    impl Scene {
        fn new() -> Self {
            let now = Arc::new(Mutex::new(Duration::from_secs(1)));
            let clock = now.clone();
            let uptime = Arc::new(move || *clock.lock());
            let net = crate::Replica::for_test_with(|config| config.uptime = uptime).net;
            let peer = |site| Peer {
                site,
                identity: std::array::from_fn(|at| if at < 3 { 255 } else { site }),
            };
            let mut thirds = Vec::from_iter(net.node.peers().map(peer));
            let last = thirds.pop().unwrap();
            Self { routes: Routes::new(net.node.clone()), now, thirds, last }
        }

        fn call(&self, peer: Peer, rank: Option<usize>) -> Option<Call> {
            self.routes.next_call(peer, KIND, rank).now_or_never()
        }

        fn adopt(&self, call: Call) -> Option<Entry<'_>> {
            self.routes.adopt(call, &Silence::default(), Duration::ZERO).now_or_never()
        }

        fn link_thirds(&self) -> Vec<Entry<'_>> {
            self.thirds.iter().flat_map(|it| self.adopt(self.call(*it, None)?)).collect()
        }

        /// A second passes, in which only the `witnesses` hear the last peer. Gives the relays that are then asked.
        fn relays_beside(&self, witnesses: &[Peer]) -> Vec<Peer> {
            let (peer, first_byte) = (beginning(&self.last.identity), Route::Direct.byte(KIND));
            for _ in 0..20 {
                *self.now.lock() += Duration::from_millis(50);
                for third in &self.thirds {
                    let silence = if witnesses.contains(third) { 0 } else { 100 };
                    let report = encode(&vec![Row { peer, first_byte, silence }]);
                    self.routes.hear(*third, &report, self.routes.node.meter.now());
                }
                self.routes.review(&[&self.thirds[..], &[self.last]].concat());
            }
            (0..3).filter_map(|rank| self.call(self.last, Some(rank))?.relay).collect()
        }
    }

    #[test]
    fn only_a_site_that_hears_the_peer_is_asked_and_the_last_two_that_failed_are_passed_over() {
        let scene = Scene::new();
        let (_links, thirds) = (scene.link_thirds(), &scene.thirds[..]);
        assert_eq!(scene.relays_beside(&[]), []);
        assert_eq!(scene.relays_beside(&thirds[4..]), thirds[4..]);
        for failed in 0..=2 {
            assert_eq!(scene.relays_beside(thirds), thirds[failed..failed + 3]);
            drop(scene.adopt(scene.call(scene.last, Some(0)).unwrap()).unwrap());
        }
    }

    #[test]
    fn no_relay_keeps_or_takes_a_sound_link() {
        let scene = Scene::new();
        let _links = scene.link_thirds();
        scene.relays_beside(&scene.thirds);
        let [direct, first, second] =
            [None, Some(0), Some(1)].map(|rank| scene.call(scene.last, rank).unwrap());
        let relayed = scene.adopt(first).unwrap();
        assert!(scene.adopt(second).is_none() && scene.relays_beside(&scene.thirds).is_empty());

        let _direct = scene.adopt(direct).unwrap();
        assert!(relayed.until_replaced().now_or_never().is_some());
        assert!(scene.routes.accept(second, &Silence::default()).is_none(), "it came late");
        assert_eq!(scene.relays_beside(&scene.thirds).len(), 3, "spares stand ready");
        assert!(scene.adopt(scene.call(scene.last, Some(0)).unwrap()).is_none());
    }
}
