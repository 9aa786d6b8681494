//! How the sites rule out that their machines were paused.

use super::summary::{Health, Row};
use crate::text::list;
use septet_ledger::{ClockStatus, ClockWay, Site};
use std::collections::BTreeMap;

/// One for each site, unless all share a kernel and count on that.
pub(super) fn lines(rows: &[Row]) -> Vec<String> {
    let clocks = || rows.iter().filter_map(|row| Some((row.id, row.clock?)));
    if clocks().all(|(_, it)| it.way == ClockWay::NeverPaused && !it.asks_peers())
        && rows.iter().all(|row| row.address.ip().is_loopback())
    {
        return Vec::new();
    }
    clocks().map(|(id, clock)| format!("Site {id} {clock}.")).collect()
}

/// A site that has no outside clock is slow, and nothing has failed.
pub(super) fn findings(rows: &[Row]) -> impl Iterator<Item = Option<(Health, String)>> {
    let mut sites = BTreeMap::<_, Vec<Site>>::new();
    for (row, clock) in rows.iter().filter_map(|row| Some((row, row.clock?))) {
        let ClockStatus { is_failing, has_missed_a_pause, .. } = clock;
        let health = if is_failing || has_missed_a_pause { Health::Warning } else { Health::Ok };
        if let Some(advice) = clock.advice().filter(|_| !row.is_faulty) {
            sites.entry((health, advice)).or_default().push(row.id);
        }
    }
    sites.into_iter().map(|((health, advice), sites)| {
        let each = if sites.len() == 1 { "site" } else { "each of sites" };
        Some((health, format!("Answers are slow at {each} {}: {advice}.", list(&sites))))
    })
}
