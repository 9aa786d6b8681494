//! The checks that a whole plan must pass before any of it is sent.

use super::{files::Files, plan::Plan};
use anyhow::{Result, bail, ensure};
use septet_ledger::{Role, Standing};

pub(super) const DEFAULT_PERCENT: f64 = 5.0;
/// A registrar may drop so many of its names in any case, however few it has.
const FEW_NAMES: u64 = 100;

pub(super) fn parse_percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.strip_suffix('%').unwrap_or(text).trim().parse().ok();
    percent.filter(|it| (0.0..=100.0).contains(it)).ok_or("expected a number from 0 to 100")
}

/// Keeps a file that was cut short, or is the wrong one, from doing harm.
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
    let (removed, own) = (plan.net_deletions(), plan.own_delegations as u64);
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
