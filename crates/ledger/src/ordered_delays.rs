//! The table of delays that the operators have ordered in place of the one in the genesis.
//!
//! Sites execute the order at different times, and one that restarts may have forgotten it. So the
//! books also keep the longest delay that any table has had, which bounds every lease and pledge that
//! was given up to that version. `journal/set-delays.md` has the argument.

use crate::{Affairs, Cluster, Delays, RosterProof, Settings, SiteCard, Version, books};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::trie::Path;
use std::sync::Arc;

/// What the last `set-delays` order has left in the books.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct OrderedDelays {
    /// The table in force.
    pub table: Delays,
    /// The height of the version that put it in force.
    pub height: u64,
    /// The longest round trip in this table or any earlier one. Rule: it never falls.
    pub peak_round_trip_ms: u16,
}

impl Delays {
    /// The table of the sites `from`, for the sites `to`. It says nothing of a new address.
    pub(crate) fn moved(self, from: &[SiteCard], to: &[SiteCard]) -> Self {
        match from.iter().map(|card| card.host).eq(to.iter().map(|card| card.host)) {
            true => self,
            false => Self::uniform(self.longest()),
        }
    }
}

impl Settings {
    /// The same with the `ordered` table, if there is one.
    pub fn under(self, ordered: Option<&OrderedDelays>) -> Self {
        Self { delays: ordered.map_or(self.delays, |it| it.table), ..self }
    }
}

impl Affairs {
    /// Those of the genesis, with the table of delays that is in force.
    pub fn settings(&self, cluster: &Cluster) -> Settings {
        cluster.genesis.settings.under(self.delays.as_deref())
    }

    pub(crate) fn set_delays(&mut self, cluster: &Cluster, table: Delays, height: u64) {
        let longest = table.longest().max(cluster.genesis.settings.delays.longest());
        let before_ms = self.delays.as_ref().map_or(0, |it| it.peak_round_trip_ms);
        let peak_round_trip_ms = before_ms.max((2 * longest).as_millis() as u16);
        self.delays = Some(Arc::new(OrderedDelays { table, height, peak_round_trip_ms }));
    }
}

/// Shows an ordered table to a warden, which holds no state and trusts no replica. It may be old.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct DelaysProof {
    ordered: OrderedDelays,
    path: Path,
    version: RosterProof,
}

impl DelaysProof {
    /// That of `version`, if a table has been ordered by then.
    pub fn of(version: &Version) -> Option<Self> {
        let state = version.state();
        let ordered = state.affairs.delays.as_deref()?.clone();
        let path = state.books.prove(&books::DELAYS)?;
        Some(Self { ordered, path, version: RosterProof::of(version) })
    }

    /// The table, if `cluster` has sealed it.
    pub fn verify(self, cluster: &Cluster) -> Option<OrderedDelays> {
        self.version.verify(cluster)?;
        let root = self.path.root(&books::DELAYS, &books::encode(&self.ordered));
        (root == self.version.summary.roots[1]).then_some(self.ordered)
    }
}
