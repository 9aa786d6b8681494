//! Notes when a slowness has ended, which takes back the long timeouts that it has caused.
//!
//! A view cannot show that, if its leader is hostile or has died. So it is measured beside the
//! views. Leases give the round trips, which also cover a peer that is short of processor time. And
//! while its timeouts are lengthened, each replica times small writes to its disk, and tells its peers.
//!
//! **Rule:** a slowness has ended when a site that was slow for a while has been well for a while, and so
//! has a quorum. That counts a few times for each site between finalizations, since a hostile one can feign it.

use super::{backoff::Backoff, returns::MAX_RETURNS};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use septet_follower::{runtime::Runtime, store};
use septet_ledger::Site;
use std::{collections::BTreeMap, pin::pin, time::Duration};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than a probe takes to find a disk slow.
const WELL_FOR: Duration = Duration::from_millis(300);
/// A shorter slowness has not made timeouts long. It may be a glimpse of one that goes on.
const SLOW_FOR: Duration = Duration::from_millis(900);
/// The view that a slowness has spoilt may end only after it, and lengthen the timeouts then.
const NEWS_FOR: Duration = Duration::from_secs(1);

/// Who is slow, or was.
#[derive(Default)]
pub struct Slowness {
    /// This replica's last probe was slow, or the present one is.
    pub own_disk_is_slow: bool,
    /// When each site was first and last slow, on the replica's uptime, unless it has since been found well.
    slow: BTreeMap<Site, (Duration, Duration)>,
    counted: Vec<Site>,
    news_until: Duration,
}

impl Slowness {
    /// `heard` are the sites that are heard now, this one too, each with whether it is slow.
    pub fn note(&mut self, heard: &[(Site, bool)], quorum: usize, now: Duration) {
        for (site, _) in heard.iter().filter(|it| it.1) {
            self.slow.entry(*site).or_insert((now, now)).1 = now;
        }
        let is_well = |site: &Site| self.slow.get(site).is_none_or(|it| it.1 + WELL_FOR <= now);
        let well = Vec::from_iter(heard.iter().map(|(site, _)| *site).filter(is_well));
        if well.len() < quorum {
            return;
        }
        for site in well {
            let times = self.counted.iter().filter(|earlier| **earlier == site).count();
            let spell = self.slow.remove(&site);
            if spell.is_some_and(|(first, last)| first + SLOW_FOR <= last) && times < MAX_RETURNS {
                self.counted.push(site);
                self.news_until = now + NEWS_FOR;
            }
        }
    }

    /// A recent view has been finalized.
    pub(super) fn renew(&mut self) {
        self.counted.clear();
    }

    pub(super) fn has_just_ended(&self, now: Duration) -> bool {
        now < self.news_until
    }
}

/// Times this replica's disk for as long as its timeouts are lengthened.
pub(super) async fn probe_disk(
    ctx: impl Runtime,
    slack: Duration,
    slowness: &Mutex<Slowness>,
    backoff: &Mutex<Backoff>,
) {
    let report = |is_slow| slowness.lock().own_disk_is_slow = is_slow;
    loop {
        ctx.sleep(PROBE_INTERVAL).await;
        if backoff.lock().extra().is_zero() {
            report(false);
            continue;
        }
        let mut probe = pin!(store::probe_small(&ctx));
        select! {
            written = &mut probe => report(written.is_err()),
            _ = ctx.sleep(2 * slack) => {
                report(true);
                let _late = probe.await;
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a slowness ends in a second in which all sites up to `heard` are heard.
    fn ends(slowness: &mut Slowness, second: u64, heard: Site, slow: &[Site]) -> bool {
        let heard = Vec::from_iter((1..=heard).map(|site| (site, slow.contains(&site))));
        for ms in (0..1_000).step_by(50) {
            slowness.note(&heard, 5, Duration::from_millis(1_000 * second + ms));
        }
        slowness.has_just_ended(Duration::from_millis(1_000 * second + 950))
    }

    #[test]
    fn a_slowness_ends_only_when_a_quorum_is_well() {
        let slowness = &mut Slowness::default();
        assert!(!ends(slowness, 0, 7, &[1, 2, 3, 4]));
        assert!(!ends(slowness, 1, 7, &[1, 2, 3]));
        assert!(!ends(slowness, 2, 4, &[]));
        assert!(ends(slowness, 3, 5, &[]));
        assert!(!ends(slowness, 4, 7, &[]));
    }

    #[test]
    fn a_site_that_feigns_slowness_uses_up_only_its_own_turns() {
        let slowness = &mut Slowness::default();
        let mut feigns = |site, turn: u64| {
            ends(slowness, 2 * turn, 7, &[site]) || ends(slowness, 2 * turn + 1, 7, &[])
        };
        assert_eq!((0..100).filter(|turn| feigns(6, *turn)).count(), MAX_RETURNS);
        assert!(feigns(1, 100));
    }
}
