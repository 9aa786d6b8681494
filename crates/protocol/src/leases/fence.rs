//! What the lease protocol needs to know of a version.

use crate::Identity;
use septet_ledger::{Affairs, OrderedDelays, Progress, State};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// A replica whose newest seal may be older than this trusts no grant, since it may have missed
/// handovers that the rest of the cluster has stopped allowing for.
pub const MAX_ROSTER_AGE: Duration = Duration::from_secs(60);

/// A version that this replica's queries no longer pass.
#[derive(Clone, Debug, Default)]
pub struct Fence {
    /// Its height.
    pub height: u64,
    /// The incarnations that it puts, or leaves, in force.
    pub roster: Vec<Identity>,
    /// It is known to be the very next version. One that was fetched may stand for several.
    pub is_next: bool,
    /// It changes an NSEC3 record that keeps changing, so the fence for those is deferred.
    pub is_contended: bool,
    /// If its open resharing would move a site: the incarnations on the old and on the new machine.
    pub moving: Option<[Identity; 2]>,
    /// Of each incarnation in force, and the earliest of each that may come into force.
    pub voting_keys: BTreeMap<Identity, [u8; 32]>,
    /// The table of delays that it has, unless that is the one of the genesis.
    pub delays: Option<Arc<OrderedDelays>>,
}

impl Fence {
    /// For a version that this replica has just executed.
    pub fn executed(progress: &Progress, affairs: &Affairs) -> Self {
        let (roster, mut voting_keys) = (&affairs.roster, BTreeMap::new());
        for (_, member) in affairs.incarnations() {
            voting_keys.entry(member.identity).or_insert(member.voting_key);
        }
        Self {
            height: progress.height,
            roster: roster.identities(),
            is_next: true,
            is_contended: false,
            moving: affairs.moving(),
            voting_keys,
            delays: affairs.delays.clone(),
        }
    }

    /// Whether it leaves all that leases go by as it is `before`, and defers no fence. A ticket only
    /// adds a key, which decides nothing until the roster or a move names its incarnation.
    pub(super) fn only_changes_records(&self, before: &Self) -> bool {
        let Self { roster, is_contended, moving, voting_keys, delays, height: _, is_next: _ } =
            self;
        (roster, moving, delays) == (&before.roster, &before.moving, &before.delays)
            && before.voting_keys.iter().all(|(of, key)| voting_keys.get(of) == Some(key))
            && !is_contended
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
