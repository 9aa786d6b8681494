//! Rows that go through a third site, where a link is cut (journal/bug-1100-saved-and-never-sealed.md).
//!
//! Ordering goes on while f + 1 sites hear a quorum, but a seal needs a quorum that all have the
//! records' signatures. So a site that hears no quorum asks those that it hears for the others' rows.
//! A row's tag is for its addressee, so the carrier can only lose it.
//!
//! Rule: a site carries only what the addressee has asked for. So hostile sites cannot use up its
//! budget or its places at an honest one.

use septet_ledger::Site;
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// A repeated request counts only after this time.
const PAUSE: Duration = Duration::from_millis(500);
const ROUNDS: u8 = 2;

/// Those of one batch.
#[derive(Default)]
pub struct Detours {
    /// By the asker and the site whose rows it wants: when it asked, and how many are yet to come.
    carried: BTreeMap<(Site, Site), (SystemTime, u8)>,
    /// For each site that wants this one's rows: when it asked, and through whom.
    carriers: BTreeMap<Site, (SystemTime, Site)>,
}

impl Detours {
    /// Whether to pass on the request of `asker` for the rows of `giver`.
    pub fn carry_request(&mut self, asker: Site, giver: Site, now: SystemTime) -> bool {
        renew(&mut self.carried, (asker, giver), ROUNDS, now)
    }

    /// Whether to pass on a row in reply to that.
    pub fn carry_row(&mut self, asker: Site, giver: Site) -> bool {
        let open = self.carried.get_mut(&(asker, giver)).filter(|(_, left)| *left > 0);
        open.map(|(_, left)| *left -= 1).is_some()
    }

    /// Whether to reply through `carrier`. The quickest of several is chosen.
    pub fn choose(&mut self, asker: Site, carrier: Site, now: SystemTime) -> bool {
        renew(&mut self.carriers, asker, carrier, now)
    }

    /// Each asker, and its carrier.
    pub fn chosen(&self) -> impl Iterator<Item = (Site, Site)> {
        self.carriers.iter().map(|(asker, (_, carrier))| (*asker, *carrier))
    }
}

fn renew<K: Ord, V>(
    all: &mut BTreeMap<K, (SystemTime, V)>,
    key: K,
    value: V,
    now: SystemTime,
) -> bool {
    let is_due = all.get(&key).is_none_or(|(at, _)| !(*at..*at + PAUSE).contains(&now));
    if is_due {
        all.insert(key, (now, value));
    }
    is_due
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_carries_one_request_in_a_pause_and_only_the_rows_that_it_asks_for() {
        let (mut detours, start) = (Detours::default(), SystemTime::UNIX_EPOCH);
        assert!(!detours.carry_row(1, 2));
        for now in [start, start + PAUSE] {
            assert!(detours.carry_request(1, 2, now));
            assert!(!detours.carry_row(2, 1) && !detours.carry_row(1, 3));
            assert_eq!([(); 3].map(|()| detours.carry_row(1, 2)), [true, true, false]);
            assert!(!detours.carry_request(1, 2, now + PAUSE / 2) && !detours.carry_row(1, 2));
        }
    }
}
