//! Explains why a command gets no usable reply from the sites of a release below level 9.

use crate::text::printable;
use septet_client::Cluster;
use septet_ledger::{Level, Status};

/// Names the release that f + 1 sites say they run, if it is that old. It asks them, and believes them
/// unproven, so use it only where the command has nothing else to give.
pub(crate) fn release_of(sites: &Cluster) -> Option<String> {
    release_in(septet_client::status(sites), sites.threshold())
}

fn release_in(reports: Vec<Option<Status>>, threshold: usize) -> Option<String> {
    let mut older = reports.into_iter().flatten().filter(|it| it.max_level < Level::V9);
    let Status { release, max_level, .. } = older.nth(threshold - 1)?;
    let release =
        release.map_or("an earlier release".into(), |it| format!("release {}", printable(&it)));
    Some(format!("the sites run {release}, of level {max_level}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_release_is_named_once_more_sites_run_it_than_may_lie() {
        let of = |levels: &[u32]| {
            let release = Some("0.2.0".to_owned());
            let report = |it: &u32| {
                Some(Status {
                    max_level: Level(*it),
                    release: release.clone(),
                    ..Status::default()
                })
            };
            release_in(levels.iter().map(report).chain([None]).collect(), 2)
        };
        assert_eq!(of(&[8, 10, 8]).unwrap(), "the sites run release 0.2.0, of level 8");
        assert_eq!([of(&[8, 10, 10]), of(&[9, 9, 9])], [None, None]);
    }
}
