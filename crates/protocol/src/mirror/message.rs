//! What a mirror and its replica send each other, in Borsh.

use super::{
    fences::{FencePlan, SentSet, Sets},
    recency::{Challenge, Response},
    versions::{VersionId, Versions},
};
use crate::leases::Run;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{RosterProof, SecondaryStatus, Status, Warrant};
use septet_server::{Denials, Outage, Served, Undecided, Unsealed, View};
use septet_zone::{
    Name, Salt, Seal, Snapshot, ZoneKey,
    proof::ProvenLeaf,
    seal,
    trie::{Changes, Hash, Outline, Prefix, Trie},
};
use std::{sync::Arc, time::Duration};

/// An ask's nonce: the mirror's uptime in nanoseconds, read before the ask left. Zero is no ask.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Stamp(pub u64);

impl Stamp {
    /// The last arrival that surely came before the ask.
    pub(super) fn covers_until(self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(1))
    }
}

/// From a mirror.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ToReplica {
    /// Send a part of the offered version, where the mirror has entries with these digests. The
    /// first ask ends such requests.
    Part(Prefix, Vec<u64>),
    /// Say what a query that arrives now may be shown.
    Ask(Stamp),
    /// For the site's status. A mirror sends it only while it answers queries.
    Secondaries(Vec<SecondaryStatus>),
    /// Have the site key sign this.
    Challenge(Challenge),
    /// A transfer waits for the serial to tick beyond this one.
    TickAfter(u32),
    /// For the site's status: how many replies it has lately limited. It is sent with the secondaries.
    RateLimited(u32),
    /// Offer [subleases](crate::leases::SUBLEASE) for the next seconds.
    WantSublease,
    /// As `Part`, where the mirror has nothing. The reply may be larger, and is packed.
    Whole(Prefix),
    /// For the site's status. It is sent with the secondaries, for as long as there are any.
    Troubles(Troubles),
}

/// What is wrong at a mirror that still answers queries.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Troubles {
    /// Its outside clock is down, or has missed a pause.
    pub clock_failing: bool,
    /// How many of its secondaries do not reply to NOTIFY, or keep another zone.
    pub failing_secondaries: u8,
}

impl Troubles {
    /// Those in a mirror's own `status`, if it has any.
    pub fn of(status: &Status) -> Option<Self> {
        let clock_failing = status.clock.is_some_and(|it| it.is_failing || it.has_missed_a_pause);
        Some(Self { clock_failing, failing_secondaries: status.failing_secondaries })
            .filter(|it| *it != Self::default())
    }
}

/// From a replica.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum ToMirror {
    /// The sealed version from which the link starts.
    Offer(Box<Header>),
    /// A part that is too large to send.
    Outline(Outline),
    /// A part: the positions of the mirror's entries that are stale, and a chunk of those it lacks.
    Patch(Vec<u32>, Vec<u8>),
    /// The site's incarnations have changed.
    Roster(Box<RosterProof>),
    /// A new version begins as a copy of this one.
    Base(VersionId),
    /// Some of the leaves in which it differs.
    Changes(Changes),
    /// It is complete.
    Version(Box<Header>),
    /// The sets of facts that the next outlooks name.
    Sets(Vec<SentSet>),
    /// The replica's view has changed. It counts from the next cover on.
    Outlook(Box<Outlook>),
    /// The reply to all asks so far. It comes again whenever it or the view has changed.
    Cover(Cover),
    /// Why the mirror may heed a process that the roster does not name.
    Warrant(Warrant),
    /// To its last challenge.
    Response(Box<Response>),
}

/// All of a [`Served`] but its leaves.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The root of those leaves.
    pub zone_root: Hash,
    /// What they are hashed with.
    pub salt: Option<Salt>,
    pub(super) is_sealed: bool,
    seal: Seal,
    books_root: Hash,
    roster: Vec<[u8; 32]>,
    pauses: Option<ProvenLeaf>,
}

impl Header {
    /// That of `version`.
    pub fn of(version: &Served, is_sealed: bool) -> Self {
        let Served { snapshot, books_root, roster, pauses } = version;
        Self {
            zone_root: snapshot.trie().root(),
            salt: snapshot.trie().salt(),
            is_sealed,
            seal: snapshot.seal().clone(),
            books_root: *books_root,
            roster: roster.clone(),
            pauses: pauses.clone(),
        }
    }

    /// Whether `key` has sealed a whole zone with this root.
    pub fn is_sealed_by(&self, origin: &Name, key: &ZoneKey) -> bool {
        self.adds_up() && self.seal.verify(origin, key)
    }

    fn adds_up(&self) -> bool {
        let claim = &self.seal.claim;
        claim.whole && claim.root == seal::root(&self.zone_root, &self.books_root)
    }

    /// The version with the leaves `zone`, unless they are others or its seal is false.
    pub fn complete(self, origin: &Name, key: ZoneKey, zone: Trie) -> Option<Arc<Served>> {
        let is_sound =
            if self.is_sealed { self.is_sealed_by(origin, &key) } else { self.adds_up() };
        let Self { zone_root, salt, seal, books_root, roster, pauses, .. } = self;
        let zone = zone.with_salt(salt);
        (is_sound && zone.root() == zone_root).then(|| {
            let snapshot = Snapshot::new(origin.clone(), key, zone, seal);
            Arc::new(Served { snapshot, books_root, roster, pauses })
        })
    }
}

/// Which asks a view covers. Each stamp stands for the earlier asks too.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Cover {
    /// The last that had arrived when the view was loaded.
    pub asked: Stamp,
    /// When that had arrived, on the replica's uptime. It can show the mirror a [pause](crate::pauses).
    pub heard_at_us: u64,
    /// The replica's. Another run may count its uptime on another machine.
    pub run: Run,
    /// The last whose arrival its lease covers.
    pub leased: Stamp,
    /// The view also covers the queries that arrive for this long after that ask left.
    pub sublease_us: u32,
    /// The last whose arrival its outage covers.
    pub pledged: Stamp,
    /// The last that is [spared](Undecided::spared_until) the early fences.
    pub spared: Stamp,
    /// The last for which the view's newest version is [current](View::current_until).
    pub current: Stamp,
}

/// A [`View`] without its times, and with names in place of its versions.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Outlook {
    exposed: Option<VersionId>,
    unsealed: Option<(VersionId, FencePlan)>,
    outage: Option<(VersionId, FencePlan, bool, Denials)>,
    fallback: Option<VersionId>,
    last_exact: Option<VersionId>,
    /// Sealed versions just below the exposed one. No query sees them, but secondaries may have them.
    recent: Vec<VersionId>,
    fences: FencePlan,
    fenced: u64,
    undecided_above: Option<u64>,
    newest_seal_s: Option<u32>,
    is_catching_up: bool,
    cut_off: bool,
    awaits_grants: bool,
    awaits_pledges: bool,
    wait_limit_us: u64,
    /// Zero.
    reserved: u64,
}

impl Outlook {
    /// That of `view`, and the versions and sets that it names.
    ///
    /// Rule: no pattern here has `..`, so that a new field of a view cannot be forgotten.
    #[rustfmt::skip]
    pub(super) fn of(view: &View, recent: &[Arc<Served>]) -> (Self, Versions, Sets) {
        let View {
            exposed, last_exact, unsealed, outage, fallback, fences, fenced, newest_seal_s,
            is_catching_up, cut_off, awaits_grants, awaits_pledges, wait_limit,
            undecided, lease_until: _, granted_until: _, granted_since: _,
            current_until: _, clocked: _, offers_sublease: _,
        } = view.clone();
        let (mut named, mut sets) = (Versions::default(), Sets::default());
        let outlook = Self {
            exposed: exposed.map(|it| named.add(&it, true)),
            fences: sets.plan(&fences),
            unsealed: unsealed.map(|Unsealed { served, fences }| {
                (named.add(&served, false), sets.plan(&fences))
            }),
            outage: outage.map(|outage| {
                let Outage { version, doubts, is_serial_sure, denials, until: _, pledged: _ } = outage;
                (named.add(&version, true), sets.plan(&doubts), is_serial_sure, denials)
            }),
            fallback: fallback.map(|it| named.add(&it, true)),
            last_exact: last_exact.map(|it| named.add(&it, true)),
            recent: recent.iter().map(|it| named.add(it, true)).collect(),
            undecided_above: undecided.map(|Undecided { above, spared_until: _ }| above),
            wait_limit_us: wait_limit.as_micros() as u64,
            reserved: 0,
            fenced, newest_seal_s, is_catching_up, cut_off, awaits_grants, awaits_pledges,
        };
        (outlook, named, sets)
    }

    /// A view that covers no query yet, and the versions that it names. None unless all are `held`,
    /// each with a seal if its place needs one.
    #[rustfmt::skip]
    pub(super) fn resolve(self, held: &Versions, sets: &Sets) -> Option<(View, Vec<VersionId>)> {
        let Self {
            exposed, last_exact, unsealed, outage, fallback, fences, fenced, newest_seal_s,
            is_catching_up, cut_off, awaits_grants, awaits_pledges, wait_limit_us, reserved: _,
            undecided_above, recent: mut named,
        } = self;
        let mut find = |id: VersionId, needs_seal: bool| {
            named.push(id);
            held.0.get(&id).filter(|_| id.is_sealed || !needs_seal).cloned()
        };
        let mut view = View {
            fences: sets.build(fences)?,
            undecided: undecided_above.map(|above| Undecided { above, spared_until: Duration::ZERO }),
            wait_limit: Duration::from_micros(wait_limit_us),
            fenced, newest_seal_s, is_catching_up, cut_off, awaits_grants, awaits_pledges,
            ..View::default()
        };
        let places = [&mut view.exposed, &mut view.fallback, &mut view.last_exact];
        for (place, id) in places.into_iter().zip([exposed, fallback, last_exact]) {
            if let Some(id) = id {
                *place = Some(find(id, true)?);
            }
        }
        if let Some((id, fences)) = unsealed {
            view.unsealed = Some(Unsealed { served: find(id, false)?, fences: sets.build(fences)? });
        }
        if let Some((id, doubts, is_serial_sure, denials)) = outage {
            let (version, doubts, until) = (find(id, true)?, sets.build(doubts)?, Duration::ZERO);
            view.outage = Some(Outage { until, doubts, is_serial_sure, denials, ..Outage::lasting(version) });
        }
        Some((view, named))
    }
}
