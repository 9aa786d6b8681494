//! Notes when a silent site comes back into reach, which ends the waits that its absence caused.
//!
//! While an honest site is away, hostile ones can make every view fail. Nobody can tell that from a
//! slow cluster, so the [back-off](super::backoff) and the [throttle](super::throttle) both grow.
//! Only the site's return shows that they are no longer needed, and a hostile site can feign one.
//!
//! A site that is too far behind to execute blocks is absent too, although it is heard. While it
//! fetches a version it votes only to give views up. So it returns again when it has caught up.
//! So is one that casts no vote for a lap of views, as when its disk hangs, until it votes again.
//!
//! **Rule:** each site's return counts a few times from one finalization to the next. So hostile
//! sites can put those two off only so often, and cannot use up an honest site's turns.

use septet_ledger::Site;
use septet_protocol::timing::PAUSES_END_AFTER_RETURN;
use std::{collections::BTreeMap, time::Duration};

pub(super) const MAX_RETURNS: usize = 4;
/// The promises count a site as faulty for this long after its return.
const CATCHING_UP: Duration = Duration::from_secs(5);

/// The returns that have counted since ordering last kept up.
#[derive(Default)]
pub struct Returns {
    /// Each with its time on the replica's uptime.
    counted: Vec<(Site, Duration)>,
    is_news: bool,
    silent: Vec<Site>,
    behind: Vec<Site>,
    /// When each site was last silent, of those that had been heard before.
    silent_at: BTreeMap<Site, Duration>,
    has_listened: bool,
}

impl Returns {
    /// These sites are now `silent`, and these are heard but far `behind`.
    pub fn note(&mut self, silent: &[Site], behind: Vec<Site>, now: Duration) {
        let was_silent = std::mem::replace(&mut self.silent, silent.into());
        let has_listened = std::mem::replace(&mut self.has_listened, true);
        for site in silent {
            if self.silent_at.contains_key(site) || (has_listened && !was_silent.contains(site)) {
                self.silent_at.insert(*site, now);
            }
        }
        let mut was_behind = std::mem::replace(&mut self.behind, behind);
        was_behind.retain(|site| !self.behind.contains(site));
        for site in was_silent.into_iter().chain(was_behind).filter(|it| !silent.contains(it)) {
            self.count(site, now);
        }
    }

    pub(super) fn is_away(&self, site: Site) -> bool {
        self.silent.contains(&site) || self.behind.contains(&site)
    }

    /// Whether `site` has just been silent. It soon passes certificates on, but votes only when it has caught up.
    pub(super) fn is_catching_up(&self, site: Site, now: Duration) -> bool {
        self.silent_at.get(&site).is_some_and(|at| now < *at + CATCHING_UP)
    }

    /// `site` has returned.
    pub(super) fn count(&mut self, site: Site, now: Duration) {
        if self.counted.iter().filter(|earlier| earlier.0 == site).count() < MAX_RETURNS {
            self.counted.push((site, now));
            self.is_news = true;
        }
    }

    /// A recent view has been finalized.
    pub(super) fn renew(&mut self) {
        self.counted.clear();
    }

    /// Whether a return has counted since the last call.
    pub(super) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.is_news)
    }

    /// Whether a pause that began at `began` is over by `now`.
    pub(super) fn ends_pause(&self, began: Duration, now: Duration) -> bool {
        let ends = |(_, at): &(Site, Duration)| PAUSES_END_AFTER_RETURN.map(|after| *at + after);
        self.counted.iter().flat_map(ends).any(|end| began < end && end <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts(returns: &mut Returns, site: Site, second: u64) -> bool {
        returns.note(&[site], vec![], Duration::from_secs(second));
        returns.note(&[], vec![], Duration::from_secs(second));
        returns.take_news()
    }

    #[test]
    fn a_site_returns_when_it_is_heard_and_again_when_it_has_caught_up() {
        let mut returns = Returns::default();
        let mut counts = |(silent, behind): (&[Site], &[Site])| {
            returns.note(silent, behind.into(), Duration::ZERO);
            returns.take_news()
        };
        let [silent, behind, well]: [(&[Site], &[Site]); 3] =
            [(&[1], &[]), (&[], &[1]), (&[], &[])];
        let news = [behind, silent, behind, behind, well, well].map(&mut counts);
        assert_eq!(news, [false, false, true, false, true, false]);
    }

    #[test]
    fn a_site_that_comes_and_goes_uses_up_only_its_own_returns_until_a_view_is_finalized() {
        let mut returns = Returns::default();
        assert_eq!((0..1_000).filter(|second| counts(&mut returns, 6, *second)).count(), 4);
        assert!(counts(&mut returns, 1, 1_000));
        returns.renew();
        assert!(counts(&mut returns, 6, 1_001));
    }

    #[test]
    fn a_return_ends_two_pauses() {
        let (mut returns, s) = (Returns::default(), Duration::from_secs);
        counts(&mut returns, 1, 100);
        let end = |began| (began..1_000).find(|now| returns.ends_pause(s(began), s(*now)));
        assert_eq!([10, 103, 107].map(end), [Some(101), Some(105), None]);
    }
}
