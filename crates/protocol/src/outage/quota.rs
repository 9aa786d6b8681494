//! How many pledges an outage needs, and whose.
//!
//! **Rule:** f + 1 sites must agree, and all but f of those that are present. That must hold both with
//! and without the sites that know that they have lost votes. If too few are left without them, all
//! sites that are present must agree.
//!
//! **Rule:** it must also hold without any one site whose disk is not confirmed. Such a disk may be an
//! old copy, and the only site that could say so may be down. So f + 1 pledges are enough only if all
//! their disks are confirmed, and otherwise it takes f + 2. If some of those have lost votes, all
//! sites that are present must agree (journal/bug-372-one-old-disk.md).

use super::Doubts;
use std::sync::Arc;

/// The pledges that must leave a fact in no doubt. More pledges never make a quota fail.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Quota {
    /// Of any kind.
    pub sites: usize,
    /// Of sites that have not lost votes. If this is zero, the others count as spare ones too.
    sound: usize,
    /// Of confirmed disks. One more pledge than this does as well, whatever the disks.
    confirmed: usize,
    present: usize,
}

impl Quota {
    /// In a cluster that tolerates so many `faults`, with so many sites `present`, of which some have `lost` votes.
    pub fn of_outage(faults: usize, present: usize, lost: usize) -> Self {
        let (sound, confirmed) = (present.saturating_sub(lost), faults + 1);
        let all_but_f = |sites: usize| sites.saturating_sub(faults).max(faults + 1);
        match sound > faults {
            true => Self { sites: all_but_f(present), sound: all_but_f(sound), confirmed, present },
            false => Self { sites: present.max(faults + 1), sound: 0, confirmed, present },
        }
    }

    /// So many pledges, whoever gives them.
    pub fn any(sites: usize) -> Self {
        Self { sites, sound: 0, confirmed: 0, present: 0 }
    }

    pub fn is_met<'a>(&self, pledges: impl IntoIterator<Item = &'a Arc<Doubts>>) -> bool {
        let (mut sites, mut sound, mut confirmed) = (0, 0, 0);
        for pledge in pledges {
            let is_sound = self.sound == 0 || !pledge.has_lost_votes;
            sites += 1;
            sound += usize::from(is_sound);
            confirmed += usize::from(is_sound && pledge.is_disk_confirmed);
        }
        let counted = if sites >= self.present { sites } else { sound };
        sites >= self.sites
            && sound >= self.sound
            && (confirmed >= self.confirmed || counted > self.confirmed)
    }
}
