//! Which releases the sites run, and what remains to be done in an upgrade.

use super::summary::Health;
use crate::text::{list, printable};
use septet_ledger::{Level, Protocol, Site, Status};
use serde::Serialize;
use std::collections::BTreeMap;

/// A bound on what one site can put on the screen.
const MAX_VERSION_CHARS: usize = 32;

/// What one site says that it runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Release {
    /// What it speaks to other sites.
    #[serde(rename = "protocols")]
    pub protocol: Protocol,
    /// The highest level that it knows.
    pub max_level: Level,
    /// Its version.
    #[serde(rename = "release")]
    pub version: String,
}

impl Release {
    pub(super) fn of(report: &Status) -> Self {
        let version = printable(report.release.as_deref().unwrap_or("unknown"));
        let version = version.chars().take(MAX_VERSION_CHARS).collect();
        Self { max_level: report.max_level, protocol: report.protocol, version }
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

    /// The sites that speak another protocol than `release`.
    pub(super) fn apart_from(&self, release: &Release) -> Vec<Site> {
        let groups = self.0.iter().filter(|(other, _)| other.protocol != release.protocol);
        let mut sites = Vec::from_iter(groups.flat_map(|(_, sites)| sites).copied());
        sites.sort_unstable();
        sites
    }

    /// What an upgrade waits for, in a cluster at `level`.
    pub(super) fn finding(&self, level: Option<Level>) -> Option<(Health, String)> {
        let (newest, upgraded) = self.0.last_key_value()?;
        let advice = match &self.apart_from(newest)[..] {
            [] => format!(
                "The cluster is still at level {}, and takes no updates until it has raised itself to level {}",
                level.filter(|level| *level < newest.max_level)?,
                newest.max_level
            ),
            apart => format!(
                "Sites {} run another release than sites {}, and cannot talk to them: finish the upgrade",
                list(apart),
                list(upgraded)
            ),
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
