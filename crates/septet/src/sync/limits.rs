//! The checks that a whole plan must pass before any of it is sent.

use super::{
    change::{Change, Kind},
    files::Files,
    plan::Plan,
};
use anyhow::{Result, bail, ensure};
use septet_ledger::{Role, Standing};
use septet_zone::frame::HOW_TO_CLOSE;

pub(crate) const DEFAULT_PERCENT: f64 = 5.0;
/// A registrar may drop so many of its names in any case, however few it has.
const FEW_NAMES: usize = 100;

pub(crate) fn parse_percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.strip_suffix('%').unwrap_or(text).trim().parse().ok();
    percent.filter(|it| (0.0..=100.0).contains(it)).ok_or("expected a number from 0 to 100")
}

/// Keeps the wrong file from doing harm.
pub(super) fn check_size(plan: &Plan, standing: &Standing, max_percent: Option<f64>) -> Result<()> {
    let (count, limit) = (plan.changes().count(), max_percent.unwrap_or(DEFAULT_PERCENT));
    let percent = (100.0 * count as f64 / plan.delegations.max(1) as f64).min(100.0);
    let advice =
        "Check that the zone file is whole and current, and see the changes with --dry-run";
    ensure!(
        percent <= limit,
        "{count} names would change, which is more than {limit}% of the zone's {} delegations. \
         {advice}. If they are meant, add --max-change {}",
        plan.delegations,
        percent.ceil()
    );
    // All names of a small registrar are within any share of the zone.
    let leaves = |it: &&Change| it.kind() == Kind::Delete || it.net_deletions() > 0;
    let (removed, own) = (plan.changes().filter(leaves).count(), plan.own_delegations);
    ensure!(
        max_percent.is_some()
            || standing.role != Role::Registrar
            || removed <= FEW_NAMES.max(own / 2),
        "{} would lose {removed} of its {own} delegations. {advice}. If they are meant, add \
         --max-change {DEFAULT_PERCENT}",
        standing.registrar
    );
    Ok(())
}

/// Rule: absence from a file removes nothing, unless all files prove that they are whole, or the
/// operator has `stated` just how many records and holds are to go.
pub(super) fn check_removals(plan: &Plan, files: &Files, stated: Option<usize>) -> Result<()> {
    let removals = |change @ Change { name, old, new, .. }: &Change| {
        let is_implied_hold = change.net_deletions() > 0 && !files.zone.marks(name).holds.any();
        let records =
            if is_implied_hold { old.records.len() } else { change.removed_records().count() };
        records + old.holds.iter().filter(|it| !new.holds.has(*it)).count()
    };
    match (plan.changes().map(removals).sum(), stated, &files.unproven) {
        (count, Some(stated), _) if count != stated && count > 0 => bail!(
            "{count} records and holds would be removed, and --removals says {stated}. See the \
             changes with --dry-run"
        ),
        (count @ 1.., None, Some(path)) => bail!(
            "{} does not prove that it is whole, and {count} records and holds would be removed \
             because the files lack them. Have the script that writes it end with this command, if \
             all else has succeeded: {HOW_TO_CLOSE}. Or see the changes with --dry-run, and if they \
             are meant, add --removals {count}",
            path.display()
        ),
        _ => Ok(()),
    }
}

/// Rule: nothing is changed by a line that may be cut. What is left of a name or an address is often
/// another valid one.
pub(super) fn check_ends(plan: &Plan, files: &Files) -> Result<()> {
    for (path, last) in &files.open_ends {
        if let Some(change) = plan.changes().find(|it| last.ends_with(&it.name)) {
            bail!(
                "{} has no newline after its last line, which would change {} and may be cut short. \
                 If the file is whole, add the newline",
                path.display(),
                change.name.fmt_with_dot()
            );
        }
    }
    Ok(())
}

pub(super) fn check_brake(plan: &Plan, standing: &Standing) -> Result<()> {
    let (needed, Standing { registrar, net_deletions, .. }) = (plan.net_deletions(), standing);
    let left = standing.deletions_left().unwrap_or(u64::MAX);
    ensure!(
        needed <= left,
        "{needed} more delegations would leave the DNS than enter it, and the brake on deletions \
         allows {registrar} only {left} more in this hour. The operators can raise its limit: \
         `septet operator propose set-quota {registrar} --deletions-per-hour {}`",
        needed.saturating_add_signed(*net_deletions)
    );
    Ok(())
}
