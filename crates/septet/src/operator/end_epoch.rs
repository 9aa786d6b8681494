//! `septet operator propose end-epoch`: finds the block after which a log that stands still goes on.

use anyhow::{Context, Result, ensure};
use septet_ledger::{LastBlock, operators::Action};
use std::time::Duration;

/// A sound log has a new block several times in this time, also while it is idle.
const STANDSTILL: Duration = Duration::from_secs(5);

pub(super) fn action(sites: &septet_client::Cluster) -> Result<Action> {
    let ask = || {
        let reports = septet_client::status(sites).into_iter().flatten().map(|it| it.last_blocks);
        latest(&Vec::from_iter(reports.filter(|it| !it.is_empty())), sites.replicas.len())
    };
    let first = ask()?;
    std::thread::sleep(STANDSTILL);
    ensure!(ask()? == first, "the log moves, so `septet site recover` at any site ends its epoch");
    Ok(Action::EndEpoch { after: first.digest })
}

/// Rule: it is the latest that f + 1 sites report. So an honest site has accepted it, and it descends
/// from each block that is final.
fn latest(reports: &[Vec<LastBlock>], sites: usize) -> Result<LastBlock> {
    let faults = sites.saturating_sub(1) / 3;
    let needed = sites - faults;
    ensure!(reports.len() >= needed, "{needed} sites must run this release and be in reach");
    let is_backed =
        |block: &&LastBlock| reports.iter().filter(|it| it.contains(block)).count() > faults;
    let latest = reports.iter().flatten().filter(is_backed).max();
    latest.copied().context("too few sites have the same last block: let them catch up")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_sites_can_neither_name_the_block_nor_hide_one() {
        let at = |view: u8| LastBlock { view: view.into(), height: 5, digest: [view; 32] };
        let (ahead, behind, liar) = (vec![at(1), at(2)], vec![at(1)], vec![at(9); 3]);
        let reports = [&ahead, &ahead, &ahead, &behind, &behind, &liar, &liar].map(Vec::clone);
        assert_eq!(latest(&reports, 7).unwrap(), at(2));
        assert!(latest(&reports[..4], 7).is_err());
    }
}
