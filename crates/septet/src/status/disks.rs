//! The advice for an outage in which sites refuse because nothing has confirmed their disks.

use super::summary::Health;
use crate::text::list;
use septet_ledger::{Phase, Site, Status};

/// Names `site confirm-disk` if that is all that `threshold` sites need in order to serve.
pub(super) fn finding(reports: &[(Site, &Status)], threshold: usize) -> Option<(Health, String)> {
    let refuses = |it: &Status| it.state == Phase::CutOff && !it.is_in_outage;
    let refusing = || reports.iter().filter(|(_, report)| refuses(report));
    let sites = Vec::from_iter(refusing().filter(|it| it.1.is_disk_unconfirmed).map(|it| it.0));
    let advice = format!(
        "Nothing shows that the disks of these sites were not restored, or that no new cluster was \
         founded while they were away: {}. It takes {threshold} confirmed disks to answer queries. Start \
         more sites, or run `septet site confirm-disk ID --dir DIR` at each of these, but only if its \
         disk is no snapshot or backup, and no new cluster has served: see docs/runbooks/last-sites.md.",
        list(&sites)
    );
    (!sites.is_empty() && refusing().count() >= threshold).then_some((Health::Critical, advice))
}
