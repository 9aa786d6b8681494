//! Remembers which sites have lately been late with their votes to notarize.
//!
//! While none has, this replica goes by its [`Timetable`](septet_protocol::timetable::Timetable).

use septet_protocol::Identity;
use std::{collections::BTreeMap, time::Duration};

/// For so long a site counts as late.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);

/// All times are on the uptime.
#[derive(Clone)]
pub struct Punctuality {
    all_late_until: Duration,
    late_until: BTreeMap<Identity, Duration>,
}

impl Punctuality {
    /// All count as late, as they do when an epoch begins, or a leader is given up.
    pub fn unknown(now: Duration) -> Self {
        Self { all_late_until: now + REMEMBERED_FOR, late_until: BTreeMap::new() }
    }

    /// The votes for one block are due, and those of the `late` have not come.
    pub fn note(&mut self, late: impl IntoIterator<Item = Identity>, now: Duration) {
        self.late_until.retain(|_, until| now < *until);
        self.late_until.extend(late.into_iter().map(|it| (it, now + REMEMBERED_FOR)));
    }

    /// Whether it has become [unknown](Self::unknown) since it was as `before`.
    pub fn has_lapsed_since(&self, before: &Self) -> bool {
        self.all_late_until != before.all_late_until
    }

    pub fn is_late(&self, peer: &Identity, now: Duration) -> bool {
        now < self.all_late_until || self.late_until.contains_key(peer)
    }

    pub fn are_all_punctual(&self, now: Duration) -> bool {
        self.all_late_until <= now && self.late_until.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_late_vote_counts_against_its_site_alone_for_a_second() {
        let (at, [far, near]) = (Duration::from_millis, [[1; 32], [2; 32]]);
        let mut punctuality = Punctuality::unknown(at(0));
        let mut after = |late: Option<Identity>, ms| {
            punctuality.note(late, at(ms));
            let [far, near] = [far, near].map(|it| punctuality.is_late(&it, at(ms)));
            (punctuality.are_all_punctual(at(ms)), far, near)
        };
        assert_eq!(after(None, 900), (false, true, true));
        assert_eq!(after(None, 1_000), (true, false, false));
        assert_eq!(after(Some(far), 1_500), (false, true, false));
        assert_eq!(after(None, 2_400), (false, true, false));
        assert_eq!(after(None, 2_500), (true, false, false));
    }
}
