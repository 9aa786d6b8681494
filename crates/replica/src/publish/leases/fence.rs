//! What the lease protocol needs to know of a version.

use crate::shared::Identity;
use septet_ledger::{Affairs, Progress, State};
use std::{collections::BTreeMap, time::Duration};

/// A replica whose newest seal may be older than this trusts no grant, since it may have missed
/// handovers that the rest of the cluster has stopped allowing for.
pub const MAX_ROSTER_AGE: Duration = Duration::from_secs(60);
/// The half that is added covers the holders' wall clocks, by which they judge a seal's age.
const NEWCOMER_MS: u64 = MAX_ROSTER_AGE.as_millis() as u64 * 3 / 2;

/// A version that this replica's queries no longer pass.
#[derive(Clone, Debug, Default)]
pub struct Fence {
    /// Its height.
    pub height: u64,
    /// The incarnations that it puts, or leaves, in force.
    pub roster: Vec<Identity>,
    /// It is known to be the very next version. One that was fetched may stand for several.
    pub is_next: bool,
    /// Those of `roster` whose site has moved to their machine so lately that a holder may still be
    /// counting the old machine's grants. No warden can know whether that one has ended.
    pub newcomers: Vec<Identity>,
    /// Of each incarnation in force, and the earliest of each that may come into force.
    pub voting_keys: BTreeMap<Identity, [u8; 32]>,
}

impl Fence {
    /// For a version that this replica has just executed.
    pub fn executed(progress: &Progress, affairs: &Affairs) -> Self {
        let (roster, mut voting_keys) = (&affairs.roster, BTreeMap::new());
        for (_, member) in affairs.incarnations() {
            voting_keys.entry(member.identity).or_insert(member.voting_key);
        }
        let is_recent = |at_ms: &u64| progress.clock.steady_ms < at_ms + NEWCOMER_MS;
        let moved = roster
            .sites
            .iter()
            .filter(|card| roster.moved_at_ms.get(&card.id).is_some_and(is_recent));
        let newcomers = moved.map(|card| card.member.identity).collect();
        Self {
            height: progress.height,
            roster: roster.identities(),
            is_next: true,
            newcomers,
            voting_keys,
        }
    }

    /// For a version that this replica has not executed itself.
    pub fn fetched(state: &State) -> Self {
        Self {
            height: state.height(),
            is_next: false,
            ..Self::executed(&state.progress, &state.affairs)
        }
    }
}
