//! The check before a cluster's level is raised.
//!
//! Five votes for the order may include two liars, so the votes alone could leave only three honest
//! sites that can go on. `propose` and `submit` therefore ask every site which levels it knows.

use crate::{process::say, text::list};
use anyhow::{Result, ensure};
use septet_client::Wanted;
use septet_ledger::{
    Cluster, Level, Site, Status,
    operators::{Action, Void},
};
use septet_zone::{Leaf, names::suffixes};
use std::collections::HashSet;

/// Fails if the levels that the sites report stand against submitting `action`.
pub(super) fn check_order(
    cluster: &Cluster,
    sites: &septet_client::Cluster,
    action: &Action,
) -> Result<()> {
    // Of f + 1 sites one is honest.
    let count = |is_so: &dyn Fn(Level) -> bool| {
        septet_client::signed_status(sites).iter().flatten().filter(|it| is_so(it.level)).count()
    };
    let needed = action.min_level();
    let is_too_low = || {
        let reports = septet_client::current_status(sites);
        reports.iter().filter(|it| it.level < needed).count() > cluster.faults()
    };
    // The first count spares most orders the wait for sites that are behind.
    if needed > cluster.genesis.first_level()
        && count(&|level| level < needed) > cluster.faults()
        && is_too_low()
    {
        return Err(Void::NeedsLevel(needed).into());
    }
    match action {
        // Once the level is reached, the order is only asked for its outcome.
        Action::RaiseLevel { level, without } if count(&|it| it >= *level) <= cluster.faults() => {
            check(cluster, sites, *level, without)
        }
        _ => Ok(()),
    }
}

/// Fails unless every site knows `level`, apart from at most f that are waived in `without`.
pub(super) fn check(
    cluster: &Cluster,
    sites: &septet_client::Cluster,
    level: Level,
    without: &[Site],
) -> Result<()> {
    let count = cluster.genesis.sites.len();
    ensure!(
        sites.origin == cluster.origin && sites.replicas.len() == count,
        "the cluster file and the genesis file are of different clusters"
    );
    judge(&septet_client::signed_status(sites), cluster.faults(), level, without)
}

/// `reports` has an entry for each site, in order.
fn judge(reports: &[Option<Status>], faults: usize, level: Level, without: &[Site]) -> Result<()> {
    ensure!(level > Level::V6, "every cluster is at level {} or higher already", Level::V6);
    ensure!(
        without.iter().all(|site| (1..=reports.len()).contains(&usize::from(*site))),
        "--without takes a site's number, from 1 to {}",
        reports.len()
    );
    ensure!(
        without.len() <= faults,
        "at most {faults} sites can be left behind: each counts as a fault until it is upgraded"
    );
    let (mut silent, mut older) = (Vec::new(), Vec::new());
    for (report, site) in reports.iter().zip(1..).filter(|(_, site)| !without.contains(site)) {
        match report {
            None => silent.push(site),
            Some(report) if report.max_level < level => older.push(site),
            Some(_) => {}
        }
    }
    let waiver = format!("A proposal can leave up to {faults} sites behind, with --without SITE");
    ensure!(
        older.is_empty(),
        "the release at sites {} does not know level {level}: upgrade them first. {waiver}",
        list(&older)
    );
    ensure!(
        silent.is_empty(),
        "sites {} do not answer, so they may not know level {level}. {waiver}",
        list(&silent)
    );
    Ok(())
}

/// Prints each delegation that lies below another, or below a held name.
pub(super) fn list_hidden(sites: &septet_client::Cluster) -> Result<()> {
    let zone = septet_client::fetch(sites, Wanted { owners: true, at_once: true }, |_| {})?;
    let leaves = zone.snapshot.trie().iter().map(|(_, value)| Leaf::new(value));
    let cuts = Vec::from_iter(leaves.filter(Leaf::is_delegation).map(|it| it.name()));
    let held = zone.marked.iter().filter(|it| it.marks.holds.any()).map(|it| it.name.as_slice());
    let registered: HashSet<&[u8]> = cuts.iter().copied().chain(held).collect();
    for cut in cuts {
        if let Some(above) = suffixes(cut).skip(1).find(|it| registered.contains(it)) {
            let [cut, above] = [cut, above].map(domain::base::Name::from_slice);
            say(format_args!("{}. lies below {}.", cut?, above?));
        }
    }
    Ok(())
}

/// The order in words, for those who approve it.
pub(super) fn describe(level: Level, without: &[Site]) -> String {
    let order = format!("raise the cluster to level {level}, which cannot be undone");
    match without {
        [] => order,
        _ => format!("{order}, even if that stops sites {} until they are upgraded", list(without)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Zero stands for a site that does not answer.
    fn complaint(known: [u32; 7], level: u32, without: &[Site]) -> String {
        let report = |max| (max > 0).then(|| Status { max_level: Level(max), ..Status::default() });
        let verdict = judge(&known.map(report), 2, Level(level), without);
        verdict.err().map(|error| error.to_string()).unwrap_or_default()
    }

    #[test]
    fn every_site_must_know_the_level_or_be_waived() {
        assert_eq!(complaint([7, 7, 8, 7, 7, 7, 7], 7, &[]), "");
        let two_behind = [7, 6, 7, 7, 0, 7, 7];
        assert!(complaint(two_behind, 7, &[5]).contains("sites 2 does not know level 7"));
        assert!(complaint(two_behind, 7, &[2]).contains("sites 5 do not answer"));
        assert_eq!(complaint(two_behind, 7, &[2, 5]), "");
        assert!(complaint([7; 7], 8, &[]).contains("does not know level 8"));
    }

    #[test]
    fn a_waiver_leaves_a_quorum() {
        assert!(complaint([7; 7], 7, &[1, 2, 3]).contains("at most 2"));
        assert!(complaint([7; 7], 7, &[0]).contains("from 1 to 7"));
        assert!(complaint([7; 7], 7, &[8]).contains("from 1 to 7"));
        assert!(complaint([7; 7], 6, &[]).contains("already"));
    }
}
