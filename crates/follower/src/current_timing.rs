//! The timeouts of a running process, which follow the operators' orders.

use septet_protocol::Timing;
use std::{ops::Deref, sync::OnceLock};

/// Reads as the newest [`Timing`] that the process has heard of. That may trail its versions by a
/// moment, so whoever gives a lease or a pledge takes the length from the version itself.
///
/// It is a list that only grows, so that readers take no lock. Each link takes an order of the
/// operators within the life of one process.
pub struct CurrentTiming {
    timing: Timing,
    next: OnceLock<Box<Self>>,
}

impl CurrentTiming {
    pub(crate) fn new(timing: Timing) -> Self {
        Self { timing, next: OnceLock::new() }
    }

    /// Goes on to `timing`, if its table is a later one.
    pub fn follow(&self, timing: &Timing) {
        let last = self.last();
        if last.timing.table_height < timing.table_height {
            last.next.get_or_init(|| Self::new(*timing).into()).follow(timing);
        }
    }

    fn last(&self) -> &Self {
        std::iter::successors(Some(self), |it| it.next.get().map(Box::as_ref))
            .last()
            .unwrap_or(self)
    }
}

impl Deref for CurrentTiming {
    type Target = Timing;

    fn deref(&self) -> &Timing {
        &self.last().timing
    }
}
