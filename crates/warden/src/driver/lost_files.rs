//! Decides whether a replica whose files were deleted under it may be restarted.
//!
//! Its memory may hold the only copy of the zone. It also still knows its votes, so it can pledge
//! in an outage and withdraw for a rescue. No later process of that incarnation can, unless it rejoins.
//!
//! Rule: it is restarted only when a candidate has the zone, and a scout sees that the log moves or
//! that enough voters are left for a rejoin. In the second case its vote is missed, so that is soon.

use super::{Warden, child::Child};
use crate::machine::Vote;

impl Warden {
    /// Whether the Rule spares the active replica. No replica can remove its data folder itself.
    pub(super) fn must_run_on(&self) -> bool {
        let can_go_on = matches!(self.machine.vote(), Vote::Spare | Vote::Needed)
            || self.watcher.may_rejoin() == Some(true);
        self.loaded_replica().is_some()
            && !self.folder.data_of(self.machine.active()).exists()
            && (self.only_loaded_replica().is_some() || !can_go_on)
    }

    /// The same for a folder that was only emptied, which a thief can do too. So this takes a scout's
    /// word that f other sites have no voter either.
    pub(super) fn is_stranded(&self) -> bool {
        self.claims_lost_files() && self.watcher.may_rejoin() == Some(false)
    }

    pub(super) fn is_to_rejoin(&self) -> bool {
        self.claims_lost_files() && self.watcher.may_rejoin() == Some(true)
    }

    fn claims_lost_files(&self) -> bool {
        self.loaded_replica().is_some_and(|child| child.claims_lost_files)
    }

    fn loaded_replica(&self) -> Option<&Child> {
        self.children.get(&self.machine.active()).filter(|child| child.is_loaded)
    }
}
