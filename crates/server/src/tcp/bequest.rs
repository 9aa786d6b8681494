//! The updates of one connection that a stopping server leaves to its [heir](crate::HandBack).
//!
//! Rule: the heir knows nothing of an update that has got SERVFAIL here. So it is left no later one,
//! which could pass that.

use std::collections::BTreeMap;

use super::output::framed;
use crate::hatch::MAX_UPDATE_BYTES;

/// The updates, and the replies that they would get from the stopping server. All have their lengths.
#[derive(Default)]
pub struct CutShort {
    pub updates: Vec<u8>,
    pub refusals: Vec<u8>,
}

/// Updates are numbered in the order in which they came.
#[derive(Default)]
pub struct Bequest {
    /// Copies of those that have had no reply, as far as they fit into one message to the heir.
    copies: BTreeMap<u64, Vec<u8>>,
    bytes: usize,
    /// The replies that are not sent, since the heir is to give better ones.
    refusals: BTreeMap<u64, Vec<u8>>,
    first_refused: Option<u64>,
}

impl Bequest {
    /// `is_in_doubt` tells whether any earlier update still lacks its outcome after a SERVFAIL.
    pub fn keep(&mut self, number: u64, update: &[u8], is_in_doubt: impl FnOnce() -> bool) {
        self.first_refused.take_if(|_| !is_in_doubt());
        if self.bytes + 2 + update.len() <= MAX_UPDATE_BYTES {
            self.bytes += 2 + update.len();
            self.copies.insert(number, framed(update));
        }
    }

    /// False if the update cannot be left to the heir, so that its `refusal` must be sent.
    pub fn leave(&mut self, number: u64, refusal: &[u8]) -> bool {
        let has_copy = self.copies.contains_key(&number);
        self.refusals.extend(has_copy.then(|| (number, refusal.to_vec())));
        has_copy
    }

    /// The update has been sent its reply.
    pub fn settle(&mut self, number: u64, has_outcome: bool) {
        self.bytes -= self.copies.remove(&number).map_or(0, |it| it.len());
        if !has_outcome {
            self.first_refused = Some(self.first_refused.map_or(number, |it| it.min(number)));
        }
    }

    /// The refusals that must be sent after all, by the rule.
    pub fn take_barred(&mut self) -> impl Iterator<Item = Vec<u8>> + use<> {
        let barred = self.first_refused.map(|first| self.refusals.split_off(&first));
        barred.unwrap_or_default().into_values()
    }

    /// What is left to the heir, if anything.
    pub fn cut_short(&self) -> Option<CutShort> {
        let mut all = CutShort::default();
        for (number, refusal) in &self.refusals {
            all.updates.extend(&self.copies[number]);
            all.refusals.extend(framed(refusal));
        }
        (!self.refusals.is_empty()).then_some(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_open(numbers: impl IntoIterator<Item = u8>) -> Bequest {
        let mut bequest = Bequest::default();
        numbers.into_iter().for_each(|it| bequest.keep(it.into(), &[it], || false));
        bequest
    }

    fn updates_of(bequest: &Bequest) -> Option<Vec<u8>> {
        bequest.cut_short().map(|it| it.updates)
    }

    #[test]
    fn the_heir_gets_the_open_updates_in_the_order_in_which_they_came() {
        let mut bequest = with_open(1..=3);
        bequest.settle(2, true);
        assert!(bequest.leave(3, b"c") && bequest.leave(1, b"a") && !bequest.leave(2, b"b"));
        assert_eq!(bequest.take_barred().count(), 0);
        assert_eq!(updates_of(&bequest), Some(vec![0, 1, 1, 0, 1, 3]));
    }

    #[test]
    fn the_heir_gets_no_update_that_could_pass_one_whose_outcome_is_unknown() {
        let mut bequest = with_open(1..=3);
        assert!(bequest.leave(1, b"a") && bequest.leave(3, b"c"));
        bequest.settle(2, false);
        assert_eq!(Vec::from_iter(bequest.take_barred()), [b"c"]);
        assert_eq!(updates_of(&bequest), Some(vec![0, 1, 1]));

        for is_in_doubt in [true, false] {
            let mut bequest = with_open([1]);
            bequest.settle(1, false);
            bequest.keep(2, &[2], || is_in_doubt);
            bequest.leave(2, b"b");
            assert_eq!(bequest.take_barred().count(), usize::from(is_in_doubt));
        }
    }
}
