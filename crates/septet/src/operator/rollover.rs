//! The memory that a rollover needs, since every signed RRset then has a second signature.

use septet_ledger::Status;

/// A delegation has an NSEC3 record, and perhaps a DS set. Each grows by 75 bytes in a first rollover.
const MOST_BYTES_PER_NAME: u64 = 2 * 75;

/// What to tell the proposer, from the sites' `reports`. A liar's report can only add a warning.
pub(super) fn memory_notes(reports: &[Status]) -> Vec<String> {
    let grown =
        |it: &Status| it.state_bytes.saturating_add(it.names.saturating_mul(MOST_BYTES_PER_NAME));
    let mb = |bytes: u64| bytes.saturating_mul(Status::PEAK_MEMORY_PERCENT).div_ceil(100_000_000);
    let mut needs = Vec::from_iter(reports.iter().map(|it| (mb(grown(it)), mb(it.state_bytes))));
    needs.sort_unstable();
    let usual = needs.get(needs.len() / 2).map(|(then_mb, now_mb)| {
        format!(
            "during the rollover the zone needs up to {then_mb} MB in each replica, and now {now_mb}"
        )
    });
    let is_short =
        |it: &&Status| grown(it).saturating_mul(it.memory_percent) / it.state_bytes.max(1) >= 100;
    let warnings = reports.iter().filter(is_short).map(|it| {
        format!(
            "warning: site {} may reach its memory_mb, and would then take no updates: raise that to \
             over {} first, and run `septet site recover` there",
            it.id,
            mb(grown(it))
        )
    });
    usual.into_iter().chain(warnings).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_site_that_the_second_signatures_could_fill_is_warned_of() {
        let reports = [(1, 66), (2, 67), (3, 0)].map(|(id, memory_percent)| Status {
            id,
            memory_percent,
            state_bytes: 300_000_000,
            names: if id == 3 { u64::MAX } else { 1_000_000 },
            ..Status::default()
        });
        let [usual, warning] = &memory_notes(&reports)[..] else { panic!("not one warning") };
        assert!(usual.contains("up to 720 MB in each replica, and now 480"), "{usual}");
        assert!(warning.contains("site 2 may reach"), "{warning}");
    }
}
