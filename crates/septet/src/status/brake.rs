//! The advice when the deletion brake has refused updates.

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
