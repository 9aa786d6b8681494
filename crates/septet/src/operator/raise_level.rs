//! `raise-level`, for scripts that still order it. The cluster raises its level by itself, so the order
//! changes nothing, and succeeds once that has happened.

use anyhow::{Result, bail, ensure};
use septet_ledger::{Cluster, Level, Site, Status};
use std::time::{Duration, Instant};

/// A script may come here just after the last site's restart.
const PATIENCE: Duration = Duration::from_secs(20);
const ASK_AGAIN: Duration = Duration::from_millis(250);

/// Fails unless the cluster has reached `level`, or does so soon.
pub(super) fn check(
    cluster: &Cluster,
    sites: &septet_client::Cluster,
    level: Level,
    without: &[Site],
) -> Result<()> {
    let (count, faults) = (cluster.genesis.sites.len(), cluster.faults());
    ensure!(
        without.len() <= faults && without.iter().all(|it| (1..=count).contains(&usize::from(*it))),
        "--without takes at most {faults} sites, by their numbers from 1 to {count}"
    );
    ensure!(
        level <= Level::NEWEST,
        "this release does not know level {level}. A cluster raises its level by itself once its \
         sites run a newer one: see docs/upgrading.md"
    );
    let began = Instant::now();
    loop {
        match reached(&septet_client::signed_status(sites), faults) {
            Some(reached) if reached >= level => return Ok(()),
            _ if began.elapsed() < PATIENCE => std::thread::sleep(ASK_AGAIN),
            Some(reached) => bail!(
                "the cluster is at level {reached}, and no order raises it. It does that by itself \
                 once {} sites run this release: see `septet status` and docs/upgrading.md",
                count - faults
            ),
            None => bail!("too few sites tell their level: do they run this release?"),
        }
    }
}

/// The level that f + 1 sites report, of which one is honest.
fn reached(reports: &[Option<Status>], faults: usize) -> Option<Level> {
    let mut levels = Vec::from_iter(reports.iter().flatten().map(|it| it.level));
    levels.sort_unstable();
    levels.into_iter().nth_back(faults)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_sites_cannot_feign_a_level() {
        let of = |levels: &[u32]| {
            let report = |it: &u32| Some(Status { level: Level(*it), ..Status::default() });
            reached(&Vec::from_iter(levels.iter().map(report).chain([None])), 2)
        };
        assert_eq!(
            [of(&[9, 9]), of(&[9, 8, 9, 8]), of(&[9, 8, 9, 9])],
            [None, Some(Level(8)), Some(Level(9))]
        );
    }
}
