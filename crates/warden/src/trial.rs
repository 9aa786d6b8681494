//! What a trial is. It is spared the checks that need a second volume, an outside clock or a sandbox.

use septet_ledger::SiteCard;
use std::net::IpAddr;

/// Whether a machine is part of a trial, if it has these `sites` in its genesis file and its links to
/// them at `address`.
///
/// Rule: both must be on loopback. A tunnel can join a loopback to distant sites, and replacements can
/// move a cluster off the machine on which it was founded.
pub(crate) fn is_trial(sites: &[SiteCard], address: IpAddr) -> bool {
    address.is_loopback() && sites.iter().all(|card| card.host.is_loopback())
}
