//! How an epoch's views fall into *terms*, each with one leader, and how far a site votes ahead.

use crate::Affairs;

/// The same for all views of an epoch. The first term begins with view 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// In views. A nullification ends the rest of its term.
    pub length: u64,
    /// A site votes to notarize up to so many views beyond the one that it is in, within that term.
    pub window: u64,
}

impl Terms {
    /// Each view has another leader.
    pub const ROTATING: Self = Self { length: 1, window: 0 };
    /// A chair's term could last for months. At a block every 12 ms, the window covers a round trip of 384 ms.
    pub const STABLE: Self = Self { length: 1 << 30, window: 32 };

    /// The number of the term that `view` is in, counted from 0.
    pub fn number(self, view: u64) -> u64 {
        view.saturating_sub(1) / self.length
    }

    /// Whether the leader of `view` may go on for its whole term. Any other has only the term's first view.
    pub fn has_chair(self, view: u64) -> bool {
        self.length > 1 && Self::is_chaired(self.number(view))
    }

    /// Every other term is a deputy's.
    pub(crate) fn is_chaired(number: u64) -> bool {
        number.is_multiple_of(2)
    }

    /// The first view of the term that `view` is in. View 0 is the epoch's anchor, and a term by itself.
    pub fn start(self, view: u64) -> u64 {
        view - view.saturating_sub(1) % self.length
    }

    /// The first view of the term after that.
    pub fn next_start(self, view: u64) -> u64 {
        view.div_ceil(self.length).saturating_mul(self.length).saturating_add(1)
    }

    /// The latest view in which a site votes while it is in `view`.
    pub fn reach(self, view: u64) -> u64 {
        view.saturating_add(self.window).min(self.next_start(view) - 1)
    }
}

impl Affairs {
    /// Those of the epoch that it is in.
    pub fn terms(&self) -> Terms {
        self.schedule.terms()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn votes_run_ahead_by_the_window_and_never_into_the_next_term() {
        let bounds = |terms: Terms, it| [terms.start(it), terms.reach(it), terms.next_start(it)];
        assert_eq!(
            [0, 1, 9].map(|it| bounds(Terms::ROTATING, it)),
            [[0, 0, 1], [1, 1, 2], [9, 9, 10]]
        );
        let long = |view| bounds(Terms { length: 10, window: 3 }, view);
        assert_eq!([0, 1, 8, 10].map(long), [[0, 0, 1], [1, 4, 11], [1, 10, 11], [1, 10, 11]]);
        assert_eq!(long(11), [11, 14, 21]);
        assert_eq!(long(u64::MAX)[2], u64::MAX);
    }
}
