//! The failure detector: what heartbeats show of each site, and when a site has recovered.
//!
//! While an honest site is absent or slow, hostile ones can make every term fail. Nobody can tell
//! that from a slow cluster, so the back-off grows. Only the site's recovery
//! shows that they are no longer needed, and a hostile site can feign one.
//!
//! **Rule:** a site has returned when it is heard again, when it is no longer too far behind to
//! execute blocks, and when it votes after a lap of terms without a vote.
//!
//! **Rule:** a slowness has ended when a site that was slow for a while has been well for a while,
//! and so has a quorum. A term cannot show that, if its leader is hostile or has died.
//!
//! **Rule:** each of those counts a few times for a site from one finalization to the next. So
//! hostile sites can take the timeouts back only so often, and cannot use up an honest site's count.

use super::faults_of;
use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

const MAX_RECOVERIES: usize = 4;
/// The promises count a site as faulty for this long after its return.
const CATCHING_UP: Duration = Duration::from_secs(5);
/// Longer than a probe takes to find a disk slow.
const WELL_FOR: Duration = Duration::from_millis(300);
/// A shorter slowness has not made timeouts long. It may be a glimpse of one that goes on.
const SLOW_FOR: Duration = Duration::from_millis(900);
/// The term that a slowness has spoilt may end only after it, and lengthen the timeouts then.
const NEWS_FOR: Duration = Duration::from_secs(1);

/// What has been found beside the views. Heartbeats are the messages that renew leases.
#[derive(Clone, Debug)]
pub enum Report {
    /// The peers that take no part.
    Absent {
        /// They send no heartbeats.
        silent: Vec<Site>,
        /// They are too far behind to execute blocks.
        behind: Vec<Site>,
    },
    /// The peers that have been heard, each with whether its disk or its round trip is slow.
    Paces(Vec<(Site, bool)>),
    /// Whether the last probe of this replica's disk was slow, or the present one is.
    OwnDiskIsSlow(bool),
}

/// What is known of the sites, in all epochs.
pub struct FailureDetector {
    me: Site,
    faults: usize,
    sites: BTreeMap<Site, Standing>,
    has_listened: bool,
    own_disk_is_slow: bool,
    has_return: bool,
    slowness_ended_until: Duration,
}

#[derive(Default)]
struct Standing {
    is_silent: bool,
    is_behind: bool,
    /// When it was last silent, if it had been heard before.
    silent_at: Option<Duration>,
    /// When it was first and last slow, unless it has since been found well.
    slow: Option<(Duration, Duration)>,
    /// Those that have counted since ordering last kept up.
    returns: usize,
    slownesses: usize,
}

impl FailureDetector {
    pub(super) fn new(me: Site, sites: usize) -> Self {
        Self {
            me,
            faults: faults_of(sites),
            sites: (1..=sites as Site).map(|site| (site, Standing::default())).collect(),
            has_listened: false,
            own_disk_is_slow: false,
            has_return: false,
            slowness_ended_until: Duration::ZERO,
        }
    }

    /// Whether `site` is not heard, or is far behind.
    pub fn is_absent(&self, site: Site) -> bool {
        self.sites.get(&site).is_some_and(|it| it.is_silent || it.is_behind)
    }

    /// Whether this replica's heartbeats are to say that its disk is slow.
    pub fn own_disk_is_slow(&self) -> bool {
        self.own_disk_is_slow
    }

    pub(super) fn report(&mut self, report: Report, now: Duration) {
        match report {
            Report::Absent { silent, behind } => self.note_absent(&silent, &behind, now),
            Report::Paces(peers) => self.note_paces(peers, now),
            Report::OwnDiskIsSlow(is_slow) => self.own_disk_is_slow = is_slow,
        }
    }

    fn note_absent(&mut self, silent: &[Site], behind: &[Site], now: Duration) {
        let has_listened = std::mem::replace(&mut self.has_listened, true);
        for (site, it) in &mut self.sites {
            let was_silent = std::mem::replace(&mut it.is_silent, silent.contains(site));
            let was_behind = std::mem::replace(&mut it.is_behind, behind.contains(site));
            if it.is_silent {
                let was_heard = it.silent_at.is_some() || (has_listened && !was_silent);
                it.silent_at = was_heard.then_some(now);
            } else if was_silent || (was_behind && !it.is_behind) {
                self.has_return |= it.count_return();
            }
        }
    }

    fn note_paces(&mut self, mut heard: Vec<(Site, bool)>, now: Duration) {
        heard.push((self.me, self.own_disk_is_slow));
        let quorum = self.sites.len() - self.faults;
        let mut well = Vec::new();
        for (site, it) in &mut self.sites {
            if heard.contains(&(*site, true)) {
                it.slow.get_or_insert((now, now)).1 = now;
            } else if heard.contains(&(*site, false))
                && it.slow.is_none_or(|(_, last)| last + WELL_FOR <= now)
            {
                well.push(it);
            }
        }
        if well.len() < quorum {
            return;
        }
        for it in well {
            let was_slow = it.slow.take().is_some_and(|(first, last)| first + SLOW_FOR <= last);
            if was_slow && it.slownesses < MAX_RECOVERIES {
                it.slownesses += 1;
                self.slowness_ended_until = now + NEWS_FOR;
            }
        }
    }

    /// `site` has voted again.
    pub(super) fn note_return(&mut self, site: Site) {
        self.has_return |= self.sites.get_mut(&site).is_some_and(|it| it.count_return());
    }

    /// A recent view has been finalized.
    pub(super) fn note_progress(&mut self) {
        for it in self.sites.values_mut() {
            (it.returns, it.slownesses) = Default::default();
        }
    }

    /// Whether `site` has just been silent. It soon passes certificates on, but votes only when it has caught up.
    pub(super) fn is_catching_up(&self, site: Site, now: Duration) -> bool {
        self.sites.get(&site).and_then(|it| it.silent_at).is_some_and(|at| now < at + CATCHING_UP)
    }

    /// Whether a return has counted since the last call.
    pub(super) fn take_return(&mut self) -> bool {
        std::mem::take(&mut self.has_return)
    }

    pub(super) fn has_slowness_ended(&self, now: Duration) -> bool {
        now < self.slowness_ended_until
    }
}

impl Standing {
    fn count_return(&mut self) -> bool {
        self.returns += 1;
        self.returns <= MAX_RECOVERIES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn detector() -> FailureDetector {
        FailureDetector::new(1, 7)
    }

    fn returns(detector: &mut FailureDetector, site: Site, second: u64) -> bool {
        detector.note_absent(&[site], &[], Duration::from_secs(second));
        detector.note_absent(&[], &[], Duration::from_secs(second));
        detector.take_return()
    }

    #[test]
    fn a_site_returns_when_it_is_heard_and_again_when_it_has_caught_up() {
        let mut detector = detector();
        let mut counts = |(silent, behind): (&[Site], &[Site])| {
            detector.note_absent(silent, behind, Duration::ZERO);
            detector.take_return()
        };
        let [silent, behind, well]: [(&[Site], &[Site]); 3] =
            [(&[2], &[]), (&[], &[2]), (&[], &[])];
        let news = [behind, silent, behind, behind, well, well].map(&mut counts);
        assert_eq!(news, [false, false, true, false, true, false]);
    }

    #[test]
    fn a_site_that_comes_and_goes_uses_up_only_its_own_returns_until_a_view_is_finalized() {
        let detector = &mut detector();
        assert_eq!((0..1_000).filter(|second| returns(detector, 6, *second)).count(), 4);
        assert!(returns(detector, 2, 1_000));
        detector.note_progress();
        assert!(returns(detector, 6, 1_001));
    }

    /// Whether a slowness ends in a second in which all sites up to `heard` are heard.
    fn ends(detector: &mut FailureDetector, second: u64, heard: Site, slow: &[Site]) -> bool {
        let peers = Vec::from_iter((2..=heard).map(|site| (site, slow.contains(&site))));
        for ms in (0..1_000).step_by(50) {
            let now = Duration::from_millis(1_000 * second + ms);
            detector.report(Report::OwnDiskIsSlow(slow.contains(&1)), now);
            detector.report(Report::Paces(peers.clone()), now);
        }
        detector.has_slowness_ended(Duration::from_millis(1_000 * second + 950))
    }

    #[test]
    fn a_slowness_ends_only_when_a_quorum_is_well() {
        let detector = &mut detector();
        assert!(!ends(detector, 0, 7, &[1, 2, 3, 4]));
        assert!(!ends(detector, 1, 7, &[1, 2, 3]));
        assert!(!ends(detector, 2, 4, &[]));
        assert!(ends(detector, 3, 5, &[]));
        assert!(!ends(detector, 4, 7, &[]));
    }

    #[test]
    fn a_site_that_feigns_slowness_uses_up_only_its_own_count() {
        let detector = &mut detector();
        let mut feigns = |site, turn: u64| {
            ends(detector, 2 * turn, 7, &[site]) || ends(detector, 2 * turn + 1, 7, &[])
        };
        assert_eq!((0..100).filter(|turn| feigns(6, *turn)).count(), MAX_RECOVERIES);
        assert!(feigns(1, 100));
    }
}
