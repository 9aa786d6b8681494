//! A set of dates that takes a fixed room, and errs only by holding too many.

use borsh::{BorshDeserialize, BorshSerialize};

const MAX_SPANS: usize = 8;

/// Spans of Unix times, each with its first and its last, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Spans([Option<(u32, u32)>; MAX_SPANS]);

impl Spans {
    /// Whether one of them ends at `from_s` or later, and begins at `until_s` or earlier.
    pub fn touch(&self, from_s: u32, until_s: u32) -> bool {
        self.iter().any(|(first, last)| from_s <= last && first <= until_s)
    }

    /// These and one more. If there is no room for it, the narrowest gap is closed.
    pub(crate) fn with(&self, first_s: u32, last_s: u32) -> Self {
        let mut spans = Vec::from_iter(self.iter().chain([(first_s, last_s)]));
        spans.sort_unstable();
        let gap = |spans: &[(u32, u32)], at: usize| spans[at].0.saturating_sub(spans[at - 1].1);
        while let Some(at) = (1..spans.len()).min_by_key(|at| gap(&spans, *at))
            && (spans.len() > MAX_SPANS || gap(&spans, at) <= 1)
        {
            let (_, last) = spans.remove(at);
            spans[at - 1].1 = spans[at - 1].1.max(last);
        }
        Self(std::array::from_fn(|at| spans.get(at).copied()))
    }

    /// Removes the lowest and gives its end, if that is before `date_s`.
    pub(crate) fn take_before(&mut self, date_s: u32) -> Option<u32> {
        let (_, last) = self.0[0].take_if(|(_, last)| *last < date_s)?;
        self.0.rotate_left(1);
        Some(last)
    }

    fn iter(&self) -> impl Iterator<Item = (u32, u32)> {
        self.0.into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_lose_no_date_and_keep_the_widest_gap() {
        let firsts = (0..100).map(|k| k * 37 % 100 * 10 + k % 2 * 5_000);
        let all = firsts.clone().fold(Spans::default(), |all, at| all.with(at, at + at % 47));
        assert!(firsts.flat_map(|at| at..=at + at % 47).all(|at| all.touch(at, at)));
        assert!(!all.touch(1_050, 4_999));
    }
}
