//! How many pledges an outage needs, and whose.
//!
//! **Rule:** f + 1 sites must agree, and all but f of those that are present. That must hold both with
//! and without the sites that know that they have lost votes. If too few are left without them, all
//! sites that are present must agree.
//!
//! **Rule:** f + 1 of those pledges must come from confirmed disks. Any number of the others may be old
//! copies, and the only sites that could say so may be down (journal/bug-511-old-disks-make-an-outage.md).

use super::Doubts;
use std::sync::Arc;

/// The pledges that must leave a fact in no doubt. More pledges never make a quota fail.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Quota {
    /// Of any kind.
    pub sites: usize,
    /// Of sites that have not lost votes. If this is zero, the others count as spare ones too.
    sound: usize,
    /// Of confirmed disks.
    confirmed: usize,
}

impl Quota {
    /// In a cluster that tolerates so many `faults`, with so many sites `present`, of which some have `lost` votes.
    pub fn of_outage(faults: usize, present: usize, lost: usize) -> Self {
        let (sound, confirmed) = (present.saturating_sub(lost), faults + 1);
        let all_but_f = |sites: usize| sites.saturating_sub(faults).max(faults + 1);
        match sound > faults {
            true => Self { sites: all_but_f(present), sound: all_but_f(sound), confirmed },
            false => Self { sites: present.max(faults + 1), sound: 0, confirmed },
        }
    }

    /// So many pledges, whoever gives them.
    pub fn any(sites: usize) -> Self {
        Self { sites, sound: 0, confirmed: 0 }
    }

    pub fn is_met<'a>(&self, pledges: impl IntoIterator<Item = &'a Arc<Doubts>>) -> bool {
        let (mut sites, mut sound, mut confirmed) = (0, 0, 0);
        for pledge in pledges {
            let is_sound = self.sound == 0 || !pledge.has_lost_votes;
            sites += 1;
            sound += usize::from(is_sound);
            confirmed += usize::from(is_sound && pledge.is_disk_confirmed);
        }
        sites >= self.sites && sound >= self.sound && confirmed >= self.confirmed
    }
}
