//! Which keys sign the zone, and what comes next in a rollover or a move.

use super::{screen::span, summary::Health};
use crate::text::printable;
use septet_ledger::keys::{KeyReport, KeyState::*, KeysReport};

const RUNBOOK: &str = "See docs/runbooks/roll-key.md.";

/// One line for all keys.
pub(super) fn line(report: &KeysReport) -> String {
    let words =
        |it: &KeyReport| format!("key {} (algorithm {}) is {:?}", it.tag, it.algorithm, it.state);
    Vec::from_iter(report.keys.iter().map(words)).join("; ").to_lowercase()
}

/// `steady_ms` is the log's steady time, and `percent` how much of the zone a new key has signed.
pub(super) fn findings(report: &KeysReport, steady_ms: u64, percent: u8) -> Vec<(Health, String)> {
    let left =
        |key: &KeyReport| span(key.until_ms.unwrap_or(0).saturating_sub(steady_ms).div_ceil(1000));
    let step = |key: &KeyReport| match key.state {
        Active => None,
        Published if key.until_ms.is_none() => None,
        Signing => Some(format!(
            "Key {} has signed {percent}% of the zone, and is published when it is done.",
            key.tag
        )),
        Published => Some(format!(
            "The parent can be given the DS of key {} in {}, and not before.",
            key.tag,
            left(key)
        )),
        Retiring => Some(format!("Key {} leaves the DNSKEY set in {}.", key.tag, left(key))),
        Withdrawn => Some(format!(
            "Key {} stops signing in {}, which ends the rollover.",
            key.tag,
            left(key)
        )),
    };
    let making = report.is_making_key.then(|| "A new key is being made.".into());
    let waits = making.into_iter().chain(report.keys.iter().filter_map(step));
    let mut findings = Vec::from_iter(waits.map(|text| (Health::Ok, text)));
    if let [old @ KeyReport { state: Active, .. }, new @ KeyReport { state: Active, .. }] =
        &report.keys[..]
    {
        let advice = format!(
            "Have the parent replace its DS record with `{}`. Once all its servers have, order \
             `septet operator propose retire-key {} --ds-ttl TTL --parent-ds FILE`. {RUNBOOK}",
            printable(&new.ds),
            old.tag
        );
        findings.push((Health::Warning, advice));
    }
    if let [old, new @ KeyReport { state: Published, until_ms: None, .. }] = &report.keys[..] {
        let advice = format!(
            "The rollover is being cancelled, and the CDS names the old key again. Once the parent \
             has read that, and all its servers have `{}`, order \
             `septet operator propose retire-key {} --ds-ttl TTL --parent-ds FILE` again. {RUNBOOK}",
            printable(&old.ds),
            new.tag
        );
        findings.push((Health::Warning, advice));
    }
    if report.foreign_keys > 0 {
        let advice = "The zone publishes another signer's keys, which can sign any record: remove \
                      them when the move has ended. See docs/runbooks/move.md.";
        findings.push((Health::Warning, advice.into()));
    }
    findings
}
