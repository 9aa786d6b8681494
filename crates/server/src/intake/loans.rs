//! Memory that all connections of a server borrow from, in loans of one size.
//!
//! **Rule:** a registrar gets a further loan only while it has less than a quarter of what is free, however
//! many connections it has. So one registrar gets 7 of the 32, and it takes twelve to use them up.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use septet_zone::Owner;

const LOANS: usize = 32;
const FREE_PER_OWN: usize = 4;

/// The connections that have had no verdict yet count as one registrar.
pub type Borrower = Option<Owner>;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Loans(Arc<Mutex<HashMap<Borrower, usize>>>);

/// One connection's part of that memory, until it is dropped.
pub struct Loan(Loans, Borrower);

impl Loans {
    pub fn borrow(&self, borrower: Borrower) -> Option<Loan> {
        let mut lent = self.lent();
        let free = LOANS - lent.values().sum::<usize>();
        (FREE_PER_OWN * lent.get(&borrower).unwrap_or(&0) < free).then(|| {
            *lent.entry(borrower).or_default() += 1;
            Loan(self.clone(), borrower)
        })
    }

    fn lent(&self) -> MutexGuard<'_, HashMap<Borrower, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let mut lent = self.0.lent();
        lent.entry(self.1).and_modify(|count| *count -= 1);
        lent.retain(|_, count| *count > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 773.
    #[test]
    fn no_few_registrars_take_all_loans() {
        let loans = Loans::default();
        let take_all = |it| Vec::from_iter(std::iter::from_fn(|| loans.borrow(Some(Owner(it)))));
        let mut taken = Vec::from_iter((0..13).map(take_all));
        assert_eq!(
            Vec::from_iter(taken.iter().map(Vec::len)),
            [7, 5, 4, 4, 3, 2, 2, 1, 1, 1, 1, 1, 0]
        );
        taken.clear();
        assert_eq!(take_all(12).len(), 7);
    }
}
