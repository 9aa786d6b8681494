//! Recognises an unsigned zone file that was cut at the end of a line (journal/sync.md).
//!
//! Such a file is a valid zone, so only the cluster's zone can give it away: the names that it lacks
//! are just those that would follow its last line. Real deletions are spread over the whole file.

use super::{
    change::Change,
    files::Files,
    limits::DEFAULT_PERCENT,
    plan::Plan,
    zone::{Domain, Zone},
};
use anyhow::{Result, bail};
use domain::base::iana::Rtype;
use septet_zone::{Name, nsec3};

/// A whole file passes unless its deletions fall at its end by a chance that is smaller than this.
const MIN_CHANCE: f64 = 1e-4;
/// The sites are asked about the age of so many names at most.
const SAMPLE: usize = 8;
/// Some files have all NS records first, then all DS records, and then all glue.
const SECTIONS: [Rtype; 4] = [Rtype::NS, Rtype::DS, Rtype::A, Rtype::AAAA];

/// Gives what a name is sorted by, if the order has a place for it.
type Order<'a> = &'a dyn Fn(&Name) -> Option<Vec<u8>>;

/// Fails if the zone file seems to have lost its end. A name that `is_new` is no evidence of that,
/// since the file may only be older.
pub(super) fn check(plan: &Plan, files: &Files, is_new: impl Fn(&Name) -> bool) -> Result<()> {
    let Some((path, last)) = &files.last_delegation else { return Ok(()) };
    let as_owners_file = |name: &Name| Some(files.owners.line_number(name)?.to_be_bytes().into());
    let orders: [Order; 5] = [&by_labels, &as_text, &as_dictionary, &by_hash, &as_owners_file];
    for rtype in SECTIONS {
        let has = |domain: &Domain| domain.records.iter().any(|record| record.rtype == rtype);
        let loses = |it: &&Change| it.old.is_in_dns() && has(&it.old) && !has(&it.new);
        let losers = Vec::from_iter(plan.changes().filter(loses).map(|change| &change.name));
        let section = Section { zone: &files.zone, rtype, last, losers };
        if let Some(tail) = orders.iter().find_map(|order| section.lost_tail(order, &is_new)) {
            bail!(
                "{} seems to be cut short. It ends with {}, and lacks the {rtype} records of every \
                 name that would follow ({} in all, such as {}). If the file is whole, add \
                 --max-change {DEFAULT_PERCENT}",
                path.display(),
                last.fmt_with_dot(),
                tail.len(),
                tail[0].fmt_with_dot()
            );
        }
    }
    Ok(())
}

/// The records of one type in the zone file.
struct Section<'a> {
    zone: &'a Zone,
    rtype: Rtype,
    /// The delegation in which the file ends.
    last: &'a Name,
    /// The delegations that would lose all their records of this type.
    losers: Vec<&'a Name>,
}

impl Section<'_> {
    /// The losers after the file's end, if the file is in this `order` and they are too many for chance.
    fn lost_tail(&self, order: Order, is_new: impl Fn(&Name) -> bool) -> Option<Vec<&Name>> {
        let end = order(self.last)?;
        let follows = |name: &Name| order(name).is_some_and(|place| place > end);
        let tail = Vec::from_iter(self.losers.iter().copied().filter(|name| follows(name)));
        tail.first()?;
        let mut keepers = self.zone.delegations_with(self.rtype, self.last);
        let kept = keepers.try_fold(0, |count, name| (!follows(&name)).then_some(count + 1))?;

        let (lost, all) = (self.losers.len(), self.losers.len() + kept);
        let is_unlikely = |last_ones: usize| {
            let chances = (0..last_ones).map(|drawn| (lost - drawn) as f64 / (all - drawn) as f64);
            chances.product::<f64>() < MIN_CHANCE
        };
        let sample = tail.iter().step_by((tail.len() / SAMPLE).max(1)).take(SAMPLE);
        let is_cut =
            is_unlikely(tail.len()) && is_unlikely(sample.filter(|it| !is_new(it)).count());
        is_cut.then_some(tail)
    }
}

/// The canonical order of RFC 4034 section 6.1.
fn by_labels(name: &Name) -> Option<Vec<u8>> {
    Some(Vec::from_iter(name.iter().rev().map(|label| label.as_slice())).join(&0))
}

fn as_text(name: &Name) -> Option<Vec<u8>> {
    Some(name.to_string().into())
}

/// In most locales, `sort` and databases pass over hyphens and dots.
fn as_dictionary(name: &Name) -> Option<Vec<u8>> {
    Some(name.to_string().replace(['-', '.'], "").into())
}

/// That of a zone transfer from a site, and of an export.
fn by_hash(name: &Name) -> Option<Vec<u8>> {
    Some(nsec3::hash(name.as_slice()).into())
}
