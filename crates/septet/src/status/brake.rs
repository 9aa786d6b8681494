//! The advice when the deletion brake has refused updates, or a key has made a mass change.

use super::summary::Health;
use crate::text::printable;
use septet_ledger::Standing;

/// A longer list would push all else off the screen.
const MAX_NAMED: usize = 10;

/// For so many braked `keys`.
pub(super) fn finding(keys: u32) -> Option<(Health, String)> {
    let advice = format!(
        "The deletion brake has refused updates of {keys} key{} in the last hour. If those deletions \
         are wrong, suspend the key and restore the names. If they are meant, order `septet operator \
         propose set-quota NAME --deletions-per-hour N`. See docs/registry.md.",
        if keys == 1 { "" } else { "s" }
    );
    (keys > 0).then_some((Health::Warning, advice))
}

/// Which keys those are. The sites tell that only to machines that may export the zone.
pub(super) fn details(braked: &[Standing]) -> impl Iterator<Item = String> {
    braked.iter().take(MAX_NAMED).map(|it| {
        format!(
            "The brake has refused {}, which has removed {} more delegations than it has created in the \
             last hour. Its limit is {}.",
            printable(&it.registrar),
            it.net_deletions.max(0),
            it.deletions_per_hour.unwrap_or_default()
        )
    })
}

/// For so many `keys` that have made a mass change, or were refused one.
pub(super) fn mass_change(keys: u32) -> Option<(Health, String)> {
    let advice = format!(
        "In the last hour, {keys} key{} made or tried a mass change: many names got other name servers, \
         lost their DS records or were deleted. If that is wrong, suspend the key and run `septet undo`. \
         If it is meant, order `septet operator propose set-quota NAME --redirections-per-hour N`. See \
         docs/registry.md.",
        if keys == 1 { " has" } else { "s have" }
    );
    (keys > 0).then_some((Health::Warning, advice))
}

/// As [`details`], for those keys.
pub(super) fn mass_change_details(keys: &[Standing]) -> impl Iterator<Item = String> {
    keys.iter().take(MAX_NAMED).map(|it| {
        let limit = it.redirections_per_hour.map_or("It has no limit".into(), |limit| {
            format!("Its limit of {limit} has refused updates")
        });
        let (registrar, count) = (printable(&it.registrar), it.redirections);
        format!("The key {registrar} has made {count} such changes in the last hour. {limit}.")
    })
}
