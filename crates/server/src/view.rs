//! What a replica has decided about freshness, for the server to enforce.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use septet_zone::proof::ProvenLeaf;
use septet_zone::trie::Hash;
use septet_zone::{SignedSerial, Snapshot};

use crate::Fences;

/// A sealed version, with what its proofs need besides the zone.
pub struct Served {
    /// The zone and its seal.
    pub snapshot: Snapshot,
    /// The other half of the seal's root.
    pub books_root: Hash,
    /// The voting keys behind the seal's roster digest, by site.
    pub roster: Vec<[u8; 32]>,
    /// The entry under `books_root` that lists the log's pauses. Guards need it.
    pub pauses: Option<ProvenLeaf>,
}

impl Served {
    /// That of its seal.
    pub fn height(&self) -> u64 {
        self.snapshot.seal().claim.height
    }

    /// That of its SOA.
    pub fn serial(&self) -> u32 {
        self.snapshot.seal().claim.serial
    }
}

/// A version whose records are signed, and whose seal is still being made.
#[derive(Clone)]
pub struct Unsealed {
    /// Its seal has a blank signature, so it gives no proof, no transfer, and no answer that
    /// [shows the version](septet_zone::answer::Shows::Version) by more than its SOA.
    pub served: Arc<Served>,
    /// The facts changed by the versions above it, up to [`View::fenced`].
    pub fences: Fences,
}

/// The fences of blocks that are not known to be final.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Undecided {
    /// The versions up to this height are final.
    pub above: u64,
    /// No later one had been published when this time came, so a query that had arrived by then waits for none.
    pub spared_until: Duration,
}

/// What may be served, marked, although no lease vouches for it.
#[derive(Clone)]
pub struct Outage {
    /// It covers the queries that arrived at or before this time.
    pub until: Duration,
    /// If that is kept in the past because the machine may be paused: from the first ask for its
    /// pledges to their end. Only an [outside clock](crate::outside) makes use of this.
    pub pledged: Range<Duration>,
    /// The source of the answers.
    pub version: Arc<Served>,
    /// What a saved update may have changed since. An answer that reads any of it is refused.
    pub doubts: Fences,
    /// No client has seen a higher serial, or will see a lower one. Otherwise an answer that shows
    /// the version is refused.
    pub is_serial_sure: bool,
    /// What becomes of denials, whose SOA would show the serial, unless that is sure.
    pub denials: Denials,
}

/// How denials are given while the serial is in doubt.
#[derive(Clone, Copy, Debug, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Denials {
    /// With this SOA, which [fits](SignedSerial::fits) the version and which no other site shows.
    WithOlderSoa(SignedSerial),
    /// With no SOA, which some validating resolvers reject.
    WithoutSoa,
    /// The doubt may be about to end, so they wait for as long as any query may.
    Wait {
        /// Whether they are refused after that. Otherwise they go without an SOA.
        then_refuse: bool,
    },
}

impl Outage {
    pub(crate) fn holds_denials(&self) -> bool {
        !self.is_serial_sure && matches!(self.denials, Denials::Wait { .. })
    }

    /// Serves all of `version`, for good.
    pub fn lasting(version: Arc<Served>) -> Outage {
        Outage {
            until: Duration::MAX,
            pledged: Range::default(),
            version,
            doubts: Fences::default(),
            is_serial_sure: true,
            denials: Denials::WithoutSoa,
        }
    }
}

/// All that decides a query's fate. It is published whole, and its times are on [`uptime`](crate::uptime).
/// The default answers SERVFAIL at once.
#[derive(Clone, Default)]
pub struct View {
    /// The newest sealed version that may be served unmarked.
    pub exposed: Option<Arc<Served>>,
    /// If that is not [exact](septet_zone::Claim::is_exact): the exact one with its serial, for transfers.
    pub last_exact: Option<Arc<Served>>,
    /// A newer one than `exposed`, from which ordinary answers come two delays sooner.
    pub unsealed: Option<Unsealed>,
    /// Without this, a query that cannot be answered fresh gets SERVFAIL.
    pub outage: Option<Outage>,
    /// An outage may soon be known, or known to last, so a query that none covers may still wait.
    pub awaits_pledges: bool,
    /// The source of marked proofs, which a guard can compare with those of other sites.
    pub fallback: Option<Arc<Served>>,
    /// The replica is fetching a newer version than `fallback`, and gives no proof from that.
    pub is_catching_up: bool,
    /// The [time](septet_zone::Claim::time_s) of the newest seal that the replica has seen, or a later
    /// one of which it is sure. No signature is sent that has expired by then.
    pub newest_seal_s: Option<u32>,
    /// The facts changed by the versions above `exposed`, up to `fenced`.
    pub fences: Fences,
    /// The height of the newest fenced version. It falls if that one's block does not become final.
    pub fenced: u64,
    /// Present while some of those versions are fenced early.
    pub undecided: Option<Undecided>,
    /// No version beyond the [newest](Self::newest) had been published anywhere when this time came, so a
    /// query that had arrived by then passes all fences.
    pub current_until: Duration,
    /// The lease covers queries that arrived at or before this time, which may be in the past.
    pub lease_until: Duration,
    /// If that is kept in the past because the machine may be paused: when its grants run out.
    /// Only an [outside clock](crate::outside) lets a query go by this.
    pub granted_until: Duration,
    /// None of those grants was asked for earlier.
    pub granted_since: Duration,
    /// By the outside clock, the grants of a query that arrived by the start of this last until its end.
    pub clocked: Range<Duration>,
    /// A mirror may go by this view for a short time after its ask.
    pub offers_sublease: bool,
    /// Out of reach of a quorum, or stalled. No query waits for a lease or a version.
    pub cut_off: bool,
    /// It is only stalled, and grants still come. A query that no lease covers may wait for those.
    pub awaits_grants: bool,
    /// No query waits longer, and every query may wait so long, however it came.
    pub wait_limit: Duration,
}

impl View {
    /// Whether it has a version, and a quorum's grants that have not run out.
    pub fn has_lease(&self, now: Duration) -> bool {
        self.exposed.is_some() && self.lease_until.max(self.granted_until) >= now
    }

    /// The height of the newest fenced version that is final.
    pub fn decided(&self) -> u64 {
        self.undecided.map_or(self.fenced, |it| it.above)
    }

    /// A height that covers all that was published anywhere before `arrived`, if the lease shows one.
    #[inline]
    pub fn needed_by(&self, arrived: Duration) -> Option<u64> {
        let spared = self.undecided.filter(|it| arrived <= it.spared_until);
        let fenced = spared.map_or(self.fenced, |it| it.above);
        let current = self.newest().filter(|_| arrived <= self.current_until);
        (arrived <= self.lease_until).then(|| current.map_or(fenced, |it| fenced.min(it.height())))
    }

    /// How long its lease lasts after an arrival at this time, whatever pause has come since.
    pub fn lease_left_at(&self, arrived: Duration) -> Duration {
        let clocked = if arrived <= self.clocked.start { self.clocked.end } else { Duration::ZERO };
        self.lease_until.max(clocked).saturating_sub(arrived)
    }

    /// The newest exposed version whose serial names its zone.
    pub fn exact(&self) -> Option<&Arc<Served>> {
        self.exposed.iter().chain(&self.last_exact).find(|it| it.snapshot.seal().claim.is_exact())
    }

    /// The version from which ordinary answers come.
    #[inline]
    pub fn newest(&self) -> Option<&Arc<Served>> {
        self.unsealed.as_ref().map(|it| &it.served).or(self.exposed.as_ref())
    }

    /// Whether it gives a validating resolver denials that have no SOA.
    pub fn omits_soa(&self) -> bool {
        let Some(outage) = self.outage.as_ref().filter(|it| !it.is_serial_sure) else {
            return false;
        };
        let time_s = self.newest_seal_s.unwrap_or(outage.version.snapshot.seal().claim.time_s());
        match outage.denials {
            Denials::WithOlderSoa(soa) => !soa.is_valid_at(time_s),
            Denials::WithoutSoa => true,
            Denials::Wait { then_refuse } => !then_refuse,
        }
    }

    /// The view of a server that has no peer to fall behind: it always answers at once, unmarked.
    pub fn settled(version: Served) -> View {
        let (fenced, exposed) = (version.height(), Some(Arc::new(version)));
        let (fallback, lease_until) = (exposed.clone(), Duration::MAX);
        View { exposed, fallback, fenced, lease_until, ..View::default() }
    }
}
