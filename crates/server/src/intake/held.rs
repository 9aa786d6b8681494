//! The updates of one connection that wait for earlier ones, while the rest of it goes on.
//!
//! Their signatures have not been checked. So each connection has only a little memory for them, and
//! one that has brought a registrar's update may borrow more. Beyond that it is not read.

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::loans::{Borrower, Loan, Loans};
use crate::sequencer::Place;

/// About 30 ordinary updates, and 2,700.
const OWN_BYTES: usize = 48 << 10;
const LOAN_BYTES: usize = 4 << 20;

/// An update whose wait is over, and what its [`Place::turn`] has said.
type Released<T> = (T, Place, bool);

pub struct HeldBack<T> {
    /// Each with its bytes.
    turns: FuturesUnordered<BoxFuture<'static, (usize, Released<T>)>>,
    bytes: usize,
    loan: Option<Loan>,
}

impl<T: Send + 'static> HeldBack<T> {
    pub fn new() -> Self {
        Self { turns: FuturesUnordered::new(), bytes: 0, loan: None }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn has_room(&self) -> bool {
        self.bytes < if self.loan.is_some() { LOAN_BYTES } else { OWN_BYTES }
    }

    /// Borrows from `loans` if it needs to.
    pub fn push(
        &mut self,
        update: T,
        bytes: usize,
        place: Place,
        loans: Option<(&Loans, Borrower)>,
    ) {
        let bytes = bytes + place.bytes();
        let turn = async move {
            let may_go = place.turn().await;
            (bytes, (update, place, may_go))
        };
        self.turns.push(turn.boxed());
        self.bytes += bytes;
        if self.bytes >= OWN_BYTES && self.loan.is_none() {
            self.loan = loans.and_then(|(loans, borrower)| loans.borrow(borrower));
        }
    }

    /// Loses nothing if it is cancelled.
    pub async fn next(&mut self) -> Option<Released<T>> {
        let (bytes, released) = self.turns.next().await?;
        self.bytes -= bytes;
        self.loan.take_if(|_| self.bytes < OWN_BYTES);
        Some(released)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sequencer;
    use crate::sequencer::tests::{deleting, testing_the_serial};

    #[test]
    fn a_small_update_counts_for_all_the_names_that_it_waits_for() {
        let (sequencer, mut held) = (Sequencer::default(), HeldBack::new());
        let _open = Vec::from_iter(
            (0..7_000).map(|it| sequencer.enter(&deleting(&[&it.to_string()]), None)),
        );
        held.push((), 100, sequencer.enter(&testing_the_serial(), None), None);
        assert!(!held.has_room());
    }

    #[test]
    fn only_so_many_connections_hold_more_than_a_little() {
        let (loans, sequencer) = (Loans::default(), Sequencer::default());
        const LOANS: usize = 32;
        let registrars = std::cell::Cell::new(0);
        let filled = |loans: Option<_>| {
            let registrar = septet_zone::Owner(registrars.replace(registrars.get() + 1));
            let loans = loans.map(|it| (it, Some(registrar)));
            let mut held = HeldBack::new();
            while held.has_room() {
                held.push((), 16 << 10, sequencer.enter(&[], None), loans);
            }
            held
        };
        assert_eq!(filled(None).bytes, OWN_BYTES);
        let mut borrowers = Vec::from_iter((0..LOANS).map(|_| filled(Some(&loans))));
        assert_eq!(
            [borrowers[LOANS - 1].bytes, filled(Some(&loans)).bytes],
            [LOAN_BYTES, OWN_BYTES]
        );
        while borrowers[0].next().now_or_never().flatten().is_some() {}
        assert_eq!(filled(Some(&loans)).bytes, LOAN_BYTES);
    }
}
