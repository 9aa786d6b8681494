//! Tells when a command has got no usable reply because the sites run too old a release.

use crate::text::printable;
use anyhow::{Result, bail};
use septet_client::Cluster;
use septet_ledger::{Level, Status};

/// Fails, and names their release, if f + 1 sites say that they do not know the `needed` level.
///
/// It believes them without a proof, so call it only where the command has nothing else to give.
pub(crate) fn refuse(sites: &Cluster, needed: Level) -> Result<()> {
    refuse_by(septet_client::status(sites), sites.threshold(), needed)
}

/// What the sites have `told`. Otherwise the error names their release if that is the cause, or is `advice`.
pub(crate) fn told<T>(told: Option<T>, sites: &Cluster, needed: Level, advice: &str) -> Result<T> {
    match told {
        Some(told) => Ok(told),
        None => refuse(sites, needed).and_then(|()| bail!("{advice}")),
    }
}

/// The same, where the sites have told nothing at all. The error is then the `failure` with its cause.
pub(crate) fn heard<T>(
    heard: Option<T>,
    sites: &Cluster,
    needed: Level,
    failure: &str,
) -> Result<T> {
    match heard {
        Some(heard) => Ok(heard),
        None => told(None, sites, needed, &crate::silence::explain(failure, sites)),
    }
}

fn refuse_by(reports: Vec<Option<Status>>, threshold: usize, needed: Level) -> Result<()> {
    let mut older = reports.into_iter().flatten().filter(|it| it.max_level < needed);
    let Some(Status { release, max_level, .. }) = older.nth(threshold - 1) else { return Ok(()) };
    let release = release.map(|it| format!("release {}", printable(&it)));
    bail!(
        "the sites run {}, of level {max_level}, and this needs level {needed}: \
         docs/upgrading.md says which program to use until they are upgraded",
        release.as_deref().unwrap_or("an earlier release")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_release_is_named_once_more_sites_run_it_than_may_lie() {
        let refusal = |levels: &[u32]| {
            let status = Status { release: Some("0.2.0".into()), ..Status::default() };
            let report = |it: &u32| Some(Status { max_level: Level(*it), ..status.clone() });
            refuse_by(levels.iter().map(report).chain([None]).collect(), 2, Level::V9).err()
        };
        let text = refusal(&[8, 10, 8]).unwrap().to_string();
        assert!(text.starts_with("the sites run release 0.2.0, of level 8"), "{text}");
        assert!(refusal(&[8, 10, 10]).is_none() && refusal(&[9, 9, 9]).is_none());
    }
}
