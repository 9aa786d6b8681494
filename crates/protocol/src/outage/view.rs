//! The one way from an [`Inquiry`](super::Inquiry) to what queries see without a lease.

use super::Superseded;
use crate::Timing;
use septet_server::{Denials, Outage, Served, View};
use std::{sync::Arc, time::Duration};

/// What may be served without a lease.
#[derive(Clone)]
pub struct Conclusion {
    /// See [`View::outage`].
    pub outage: Option<Outage>,
    /// See [`View::awaits_pledges`].
    pub awaits_pledges: bool,
    /// A seal has proven the whole version stale, so not even a guard gets a proof from it.
    pub superseded: Option<Superseded>,
    /// Queries may wait at least this long, since the pledges that cover them come from afar.
    pub patience: Duration,
}

/// That of a site that has yet to ask.
impl Default for Conclusion {
    fn default() -> Self {
        Self { awaits_pledges: true, ..Self::REFUSAL }
    }
}

impl Conclusion {
    /// Every query that no lease covers gets SERVFAIL at once.
    pub const REFUSAL: Self =
        Self { outage: None, awaits_pledges: false, superseded: None, patience: Duration::ZERO };

    /// Sets all of `view` that decides a query which no lease covers. `newest` is the site's newest
    /// version, and signatures expire by `expiry_time_s`.
    pub fn complete(
        &self,
        view: &mut View,
        newest: Option<Arc<Served>>,
        expiry_time_s: Option<u32>,
    ) {
        view.outage = self.outage.clone();
        view.awaits_pledges = self.awaits_pledges && newest.is_some();
        view.fallback = newest.filter(|_| self.superseded.is_none());
        view.wait_limit = view.wait_limit.max(self.patience);
        // The view is used until the next one is published, and its answers have yet to travel.
        view.newest_seal_s = expiry_time_s.map(|time_s| time_s.wrapping_add(1));
    }

    /// The same for a process that cannot get a lease.
    pub fn unleased_view(
        &self,
        newest: Option<Arc<Served>>,
        expiry_time_s: Option<u32>,
        timing: &Timing,
    ) -> View {
        let mut view = View { cut_off: true, wait_limit: timing.query_wait, ..View::default() };
        self.complete(&mut view, newest, expiry_time_s);
        view
    }

    /// For a process that has been giving denials. It goes on doing so, if need be without an SOA.
    pub fn keep_giving_denials(view: &mut View) {
        if let Some(Outage { denials: Denials::Wait { then_refuse }, .. }) = &mut view.outage {
            *then_refuse = false;
        }
    }

    /// Logs what has changed since `old`. True if queries may see a difference.
    pub fn log_change_from(&self, old: &Self) -> bool {
        match (&old.outage, &self.outage) {
            (None, Some(_)) => tracing::warn!("an outage has begun: answers are marked"),
            (Some(_), None) => tracing::info!("it knows of no outage any more"),
            _ => {}
        }
        if let Some(why) = self.superseded.filter(|why| old.superseded != Some(*why)) {
            tracing::warn!("this site refuses all queries: {why}");
        }
        old.outage.is_some()
            || self.outage.is_some()
            || (old.awaits_pledges, old.superseded) != (self.awaits_pledges, self.superseded)
    }
}
