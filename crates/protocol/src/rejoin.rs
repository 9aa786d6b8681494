//! What follows when every site that has kept its votes has given up the same view.
//!
//! A certificate needs the vote of one of those sites. Each has voted to nullify that view, so it
//! finalizes nothing more in that term until it has seen such a finalization, and none can be the
//! first. None has voted in a later term, so no later term had a certificate when they were asked.
//! The lost votes therefore lie in that term and the next, and none of them can help to finalize that
//! view or a later one. `septet-model rejoin` checks this with the code below.

use crate::wire::Round;
use septet_ledger::Terms;

/// A view that a site has voted to nullify, and has not got beyond.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standstill {
    /// Of the view's epoch.
    pub terms: Terms,
    /// The epoch and the view.
    pub round: Round,
}

impl Standstill {
    /// Whether a site whose vote journal ends in `journaled` may still say that it stands here.
    pub fn holds(self, journaled: Round) -> bool {
        let (epoch, view) = self.round;
        (self.round..=(epoch, self.terms.reach(view))).contains(&journaled)
    }

    /// Whether a replica that has rejoined here may vote to nullify `view` of this epoch.
    pub fn may_nullify(self, view: u64) -> bool {
        view >= self.round.1
    }

    /// Whether it may vote to notarize or to finalize a block there.
    pub fn may_vote_for_block(self, view: u64) -> bool {
        view >= self.terms.next_start(self.terms.next_start(self.round.1))
    }

    /// Whether a replica can have voted in `round` though no quorum has gone on without those that
    /// stand here. It may have been the only one to see a certificate of their votes, which let it into a
    /// later view, the next term or the next epoch.
    pub fn explains(self, (epoch, view): Round) -> bool {
        let Self { terms, round: (own_epoch, own_view) } = self;
        let is_reached_from = |entered| (entered..=terms.reach(entered)).contains(&view);
        (epoch, view) <= (own_epoch, terms.reach(terms.reach(own_view).saturating_add(1)))
            || epoch == own_epoch && is_reached_from(terms.next_start(own_view))
            || epoch == own_epoch + 1 && view <= terms.reach(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROTATING: Standstill = Standstill { terms: Terms::ROTATING, round: (1, 9) };
    const STABLE: Standstill = Standstill { terms: Terms { length: 100, window: 4 }, ..ROTATING };

    fn views(is_it: impl Fn(u64) -> bool) -> Vec<u64> {
        (8..=300).filter(|view| is_it(*view)).collect()
    }

    #[test]
    fn a_site_stands_still_while_its_journal_ends_within_the_window() {
        assert_eq!(views(|view| ROTATING.holds((1, view))), [9]);
        assert_eq!(views(|view| STABLE.holds((1, view))), [9, 10, 11, 12, 13]);
        assert!(!STABLE.holds((2, 9)));
    }

    #[test]
    fn a_replica_that_has_rejoined_only_nullifies_until_the_next_term_has_ended() {
        for (rejoined, votes_from) in [(ROTATING, 11), (STABLE, 201)] {
            assert_eq!(views(|view| rejoined.may_nullify(view)), views(|view| view >= 9));
            assert_eq!(views(|it| rejoined.may_vote_for_block(it)), views(|it| it >= votes_from));
        }
    }

    #[test]
    fn lost_votes_reach_two_windows_ahead_and_one_into_the_next_term_or_epoch() {
        assert_eq!(views(|view| ROTATING.explains((1, view))), [8, 9, 10]);
        let expected = Vec::from_iter((8..=18).chain(101..=105));
        assert_eq!(views(|view| STABLE.explains((1, view))), expected);
        let rounds = [(0, 999), (2, 1), (2, 5), (2, 6), (3, 1)];
        assert_eq!(rounds.map(|it| STABLE.explains(it)), [true, true, true, false, false]);
        assert_eq!(rounds.map(|it| ROTATING.explains(it)), [true, true, false, false, false]);
    }
}
