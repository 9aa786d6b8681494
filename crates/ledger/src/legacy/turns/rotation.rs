//! The leader of each view of an epoch.
//!
//! **Rule:** any f + 1 views in a row have different leaders, whoever is benched. So no update waits
//! through more than f views of hostile leaders.
//!
//! The sites take turns in a fixed order, and a benched site's turn goes to a substitute from the
//! far side of that order. The other turns never move. So replicas that do not yet agree on who is
//! benched still agree on most leaders, and can finalize the block that tells them.
//!
//! While nobody is benched, a remote site may [rest](Seating::resting) in most laps.

use super::seating::Seating;
use crate::Site;
use borsh::{BorshDeserialize, BorshSerialize};

/// A change takes effect at least so many laps after the block that decided it.
const NOTICE_LAPS: u64 = 2;
/// The same in views, if all of them may fail until then. A block is usually executed two views later.
const SHORT_NOTICE: u64 = 3;
/// A resting site leads in one of so many laps, since only its own blocks carry its uptime and its accusations.
const RESTING_LAPS: usize = 8;

/// The leaders of an epoch. A lap is one view for each site.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rotation {
    /// Whose turn each view of a lap is.
    order: Vec<Site>,
    /// Who leads those views, before `changes_at` and from that view on. Each repeats, and is
    /// several laps long if a site rests.
    laps: [Vec<Site>; 2],
    changes_at: u64,
}

impl Rotation {
    /// `order` has each of the 3f + 1 sites once, and at most f are `benched`.
    pub fn new(order: Vec<Site>, benched: &[Site]) -> Self {
        let lap = lap(&order, benched);
        Self { order, laps: [lap.clone(), lap], changes_at: 0 }
    }

    /// The same for one lap, and from then on as `seating` has it, unless that would break the Rule.
    pub fn seated(self, seating: Option<&Seating>, benched: &[Site]) -> Self {
        let Some(seating) = seating else { return self };
        let mut order = seating.order();
        let changes_at = order.len() as u64 + 1;
        let mut shifted = (1..changes_at).map(|_| {
            order.rotate_left(1);
            let laps = [self.laps[0].clone(), cycle(&order, benched, seating.resting())];
            Self { order: order.clone(), laps, changes_at }
        });
        shifted.find(Self::keeps_the_rule).unwrap_or(self)
    }

    fn keeps_the_rule(&self) -> bool {
        let (at, faults) = (self.changes_at, (self.order.len() as u64 - 1) / 3);
        let differ = |a, b| self.leader(a) != self.leader(b);
        (at - faults..at).all(|before| (at..=before + faults).all(|after| differ(before, after)))
    }

    /// Views are counted from 1.
    pub fn leader(&self, view: u64) -> Site {
        let lap = &self.laps[usize::from(view >= self.changes_at)];
        lap[(view.wrapping_sub(1) % lap.len() as u64) as usize]
    }

    /// Arranges, after the block of `view`, for just the `benched` to lose their turns. It does
    /// nothing while an earlier change is still to come.
    pub fn bench(&mut self, benched: &[Site], resting: Option<Site>, view: u64) {
        if view >= self.changes_at {
            let notice = NOTICE_LAPS * self.order.len() as u64;
            self.change_to(cycle(&self.order, benched, resting), view, notice);
        }
    }

    /// Gives all sites their turns soon after the block of `view`, in place of any other change.
    pub fn let_all_lead(&mut self, view: u64) {
        self.change_to(self.order.clone(), view, SHORT_NOTICE);
    }

    fn change_to(&mut self, next: Vec<Site>, view: u64, notice: u64) {
        if next == self.laps[1] {
            return;
        }
        let laps = [self.laps[usize::from(view >= self.changes_at)].clone(), next];
        let (sites, earliest) = (self.order.len() as u64, view.min(u64::MAX / 2) + notice);
        let changing_at = |changes_at| Self { changes_at, laps: laps.clone(), ..self.clone() };
        if let Some(next) = (earliest..earliest + sites).map(changing_at).find(Self::keeps_the_rule)
        {
            *self = next;
        }
    }

    /// The rotation of the epoch that follows the block of `view`.
    ///
    /// That view and those around it may have been wasted, and the blocks after it are void. Their
    /// leaders come late in the new order, or they could make the same updates wait twice. So do
    /// the `newcomers`, which may not be ready yet, and last the benched, so that the first turns
    /// have no substitutes.
    pub fn next_epoch(&self, view: u64, benched: &[Site], newcomers: &[Site]) -> Self {
        let faults = (self.order.len() as u64 - 1) / 3;
        let around = view.saturating_sub(faults).saturating_add(1)..view.saturating_add(faults);
        let around = Vec::from_iter(around.map(|view| self.leader(view)));
        let last = self.leader(view);
        let mut order = Vec::from_iter(1..=self.order.len() as Site);
        order.rotate_left((usize::from(last) + faults as usize) % self.order.len());
        order.sort_by_key(|site| {
            (benched.contains(site), *site == last, newcomers.contains(site), around.contains(site))
        });
        Self::new(order, benched)
    }
}

/// The laps that repeat. A substitute is far from its own turn, so laps with and without it can be mixed.
fn cycle(order: &[Site], benched: &[Site], resting: Option<Site>) -> Vec<Site> {
    match resting.filter(|_| benched.is_empty()) {
        Some(site) => [order, &lap(order, &[site]).repeat(RESTING_LAPS - 1)].concat(),
        None => lap(order, benched),
    }
}

/// A substitute is one of the f sites whose own turn is more than f views away in both directions.
/// Each of the other benched sites rules out one of them at most, so one is left.
pub(crate) fn lap(order: &[Site], benched: &[Site]) -> Vec<Site> {
    let (sites, faults) = (order.len(), (order.len() - 1) / 3);
    let mut lap = order.to_vec();
    for turn in (0..sites).filter(|turn| benched.contains(&order[*turn])) {
        let is_near =
            |site| (sites - faults..=sites + faults).any(|k| lap[(turn + k) % sites] == site);
        let mut far = (faults + 1..sites - faults).map(|k| order[(turn + k) % sites]);
        lap[turn] =
            far.find(|site| !benched.contains(site) && !is_near(*site)).unwrap_or(lap[turn]);
    }
    lap
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// Every set of at most f of the sites.
    fn benches(sites: Site) -> Vec<Vec<Site>> {
        let of_mask = |mask: u32| Vec::from_iter((1..=sites).filter(|s| mask >> (s - 1) & 1 == 1));
        (0..1 << sites).map(of_mask).filter(|set| set.len() <= usize::from(sites / 3)).collect()
    }

    #[test]
    fn any_f_plus_one_views_in_a_row_have_different_leaders_through_every_change() {
        for sites in [4, 7, 10] {
            let (lap, window) = (u64::from(sites), usize::from(sites / 3) + 1);
            for (old, new) in benches(sites)
                .iter()
                .flat_map(|old| benches(sites).into_iter().map(move |new| (old, new)))
            {
                let before = Rotation::new((1..=sites).collect(), old);
                let mut after = before.clone();
                after.bench(&new, None, 3);
                let leaders = Vec::from_iter((1..6 * lap).map(|view| after.leader(view)));
                let is_varied = |row: &[Site]| BTreeSet::from_iter(row).len() == window;
                assert!(leaders.windows(window).all(is_varied), "{old:?} {new:?} {leaders:?}");
                assert!((1..3 + 2 * lap).all(|view| before.leader(view) == after.leader(view)));
                assert!(
                    (4 * lap..5 * lap).all(|v| !new.contains(&after.leader(v))),
                    "{old:?} {new:?}"
                );
            }
        }
    }

    #[test]
    fn all_lead_at_short_notice_whether_or_not_another_change_is_to_come() {
        for (old, new) in
            benches(7).iter().flat_map(|old| benches(7).into_iter().map(move |new| (old, new)))
        {
            for view in 4..30 {
                let mut before = Rotation::new((1..=7).collect(), old);
                before.bench(&new, None, 3);
                let mut after = before.clone();
                after.let_all_lead(view);
                let leader = |it| if it <= view { before.leader(it) } else { after.leader(it) };
                let leaders = Vec::from_iter((1..60).map(leader));
                assert!(leaders.windows(3).all(|row| !row[1..].contains(&row[0])), "{leaders:?}");
                let soon = BTreeSet::from_iter((view + 1..=view + 10).map(|it| after.leader(it)));
                assert!(soon.len() == 7 || new.is_empty(), "{old:?} {new:?} {view}");
            }
        }
    }

    #[test]
    fn the_rule_holds_as_sites_are_seated_and_as_a_rest_ends_and_begins() {
        for (sites, remote) in [4, 7, 10].into_iter().flat_map(|n| [1, n / 2, n].map(|it| (n, it)))
        {
            let ms = |a, b| u16::from(a * b) + if [a, b].contains(&remote) { 300 } else { 0 };
            let seating = Seating::of(&crate::Delays::from_fn(sites, ms), crate::Level::NEWEST);
            let first = Rotation::new((1..=sites).collect(), &[]).seated(seating.as_ref(), &[]);
            assert!(first.changes_at > 0);
            for (benched, view) in benches(sites).iter().zip((11..100).cycle()) {
                let mut rotation = first.clone();
                for (benched, view) in [(&[][..], 0), (benched, view), (&[], 2 * view + 40)] {
                    rotation.bench(benched, seating.as_ref().unwrap().resting(), view);
                    let leaders = Vec::from_iter((1..300).map(|view| rotation.leader(view)));
                    let is_varied = |row: &[Site]| !row[1..].contains(&row[0]);
                    assert!(
                        leaders.windows(usize::from(sites / 3) + 1).all(is_varied),
                        "{leaders:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn whoever_led_around_the_end_of_an_epoch_does_not_begin_the_next() {
        for (benched, view) in benches(7).iter().flat_map(|set| (8..15).map(move |v| (set, v))) {
            let old = Rotation::new((1..=7).collect(), benched);
            for newcomer in 1..=7 {
                let new = old.next_epoch(view, benched, &[newcomer]);
                assert!((view - 1..=view + 1).all(|view| old.leader(view) != new.leader(1)));
                assert!(
                    (1..=3).all(|first| ![old.leader(view), newcomer].contains(&new.leader(first)))
                );
            }
        }
    }
}
