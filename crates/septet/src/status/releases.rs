//! Which releases the sites run, and what remains to be done in an upgrade.

use super::summary::Health;
use crate::text::{list, printable};
use septet_ledger::{Level, Protocols, Site, Status};
use serde::Serialize;
use std::collections::BTreeMap;

/// A bound on what one site can put on the screen.
const MAX_VERSION_CHARS: usize = 32;
/// The only release that reports no version.
const UNNAMED: &str = "9c93cd50";

/// What one site says that it runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Release {
    /// The highest level that it knows.
    pub max_level: Level,
    /// What it speaks to other sites.
    pub protocols: Protocols,
    /// Its version.
    #[serde(rename = "release")]
    pub version: String,
}

impl Release {
    pub(super) fn of(report: &Status) -> Self {
        let version = printable(report.release.as_deref().unwrap_or(UNNAMED));
        let version = version.chars().take(MAX_VERSION_CHARS).collect();
        Self { max_level: report.max_level, protocols: report.protocols, version }
    }
}

/// The sites that have answered, by their release.
#[derive(Default)]
pub struct Releases(BTreeMap<Release, Vec<Site>>);

impl Releases {
    pub(super) fn new(reports: &[(Site, &Status)]) -> Self {
        let mut releases = Self::default();
        for (site, report) in reports {
            releases.0.entry(Release::of(report)).or_default().push(*site);
        }
        releases
    }

    fn sites(&self, holds: impl Fn(&Release) -> bool) -> Vec<Site> {
        let groups = self.0.iter().filter(|(release, _)| holds(release));
        let mut sites = Vec::from_iter(groups.flat_map(|(_, sites)| sites).copied());
        sites.sort_unstable();
        sites
    }

    /// The sites that have no protocol in common with `release`.
    pub(super) fn apart_from(&self, release: &Release) -> Vec<Site> {
        self.sites(|other| other != release && other.protocols.agree(release.protocols).is_err())
    }

    /// The next step of an upgrade, for a cluster at `level`.
    pub(super) fn finding(&self, level: Option<Level>) -> Option<(Health, String)> {
        let newest = self.0.keys().next_back()?;
        let (apart, goal) = (self.apart_from(newest), newest.max_level);
        let older = self.sites(|release| release.max_level < goal);
        let advice = if !apart.is_empty() {
            format!(
                "Sites {} run another release than sites {}, and cannot talk to them: finish the upgrade",
                list(&apart),
                list(&self.0[newest])
            )
        } else if !older.is_empty() {
            format!(
                "Sites {} know level {goal}, and sites {} do not: finish the upgrade",
                list(&self.sites(|it| it.max_level == goal)),
                list(&older)
            )
        } else {
            format!(
                "The cluster is at level {}, and its sites know level {goal}: once all are upgraded, \
                 order `septet operator propose raise-level {goal}`",
                level.filter(|level| *level < goal)?
            )
        };
        Some((Health::Warning, format!("{advice}. See docs/upgrading.md.")))
    }
}

/// Names the sites only if they differ.
impl std::fmt::Display for Releases {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let part = |(release, sites): (&Release, &Vec<Site>)| match self.0.len() {
            1 => release.version.clone(),
            _ => format!("{} at sites {}", release.version, list(sites)),
        };
        match Vec::from_iter(self.0.iter().rev().map(part)).join("; ").as_str() {
            "" => f.write_str("-"),
            parts => f.write_str(parts),
        }
    }
}
