//! Plans the updates of a large block on several threads, each as if it came first.
//!
//! Rule: a plan that was made ahead counts only if no earlier update has written anything that it has
//! read. Otherwise the update is planned again in its turn. So the result is that of one thread, however
//! the work was shared. Quotas, the brake and the NSEC3 chain are no part of a plan.

use crate::{
    Level, Role,
    chain::Recorder,
    outcomes::Outcomes,
    update::{Authority, Directory, Plan, Refusal, Request, Verified, limits::REWRITE_BURST_BYTES},
};
use rayon::prelude::*;
use septet_zone::{
    Draft, Owner,
    trie::{Overlay, PREFETCH_KEYS, Reads},
};
use std::{
    cell::RefCell,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// All that an update is planned against.
#[derive(Clone, Copy)]
pub(super) struct Ground<'a> {
    pub zone: &'a Draft,
    pub books: &'a Overlay,
    pub outcomes: &'a Outcomes<'a>,
    pub recorder: &'a Recorder,
    pub level: Level,
}

/// An update whose signature is good, and its registrar.
pub(super) struct Job<'a> {
    pub update: &'a Verified,
    pub owner: Owner,
    pub role: Role,
    /// What that registrar's plans ahead have taken for large delegations.
    pub taken_bytes: &'a AtomicU64,
}

pub(super) struct Planned {
    pub plan: Result<Plan, Refusal>,
    /// From its registrar's bucket for large delegations.
    pub taken_bytes: u64,
    /// The names whose history it has asked for.
    asked: Vec<Vec<u8>>,
}

/// The plan of an update that has no outcome in the books, and what it rests on.
pub(super) struct Forecast {
    planned: Planned,
    zone_reads: Reads,
    books_reads: Reads,
}

impl Ground<'_> {
    pub fn plan(&self, job: &Job, directory: &Directory) -> Planned {
        let (&Self { recorder, level, .. }, asked) = (self, RefCell::default());
        let Job { owner, role, .. } = *job;
        let authority = Authority { owner, role, level, directory, recorder, asked: &asked };
        let mut left_bytes = REWRITE_BURST_BYTES as i64;
        let plan = job.update.plan(authority, (self.zone, self.books), &mut left_bytes);
        let taken_bytes = REWRITE_BURST_BYTES.saturating_add_signed(-left_bytes);
        Planned { plan, taken_bytes, asked: asked.into_inner() }
    }

    /// Each update reads a leaf that is in no cache. Fetching those of several together overlaps the
    /// waits for memory.
    pub fn prefetch<'a>(&self, requests: impl Iterator<Item = &'a Request>) {
        let mut keys = Vec::with_capacity(PREFETCH_KEYS);
        keys.extend(requests.filter_map(|it| it.first_leaf(self.zone.origin())));
        self.zone.prefetch(&keys);
    }

    /// For each group of [`PREFETCH_KEYS`] `jobs`, a forecast of each, if it is worth one.
    pub fn plan_ahead(&self, jobs: &[Option<Job>]) -> Vec<Vec<Option<Forecast>>> {
        let copies = || (self.zone.watched(), self.books.watched(), Directory::default());
        let plan = |(zone, books, directory): &mut (Draft, Overlay, Directory),
                    jobs: &[Option<Job>]| {
            let ground = Ground { zone, books, ..*self };
            ground.prefetch(jobs.iter().flatten().map(|job| job.update.request()));
            jobs.iter().map(|job| ground.forecast(job.as_ref()?, directory)).collect()
        };
        jobs.par_chunks(PREFETCH_KEYS).map_init(copies, plan).collect()
    }

    fn forecast(&self, job: &Job, directory: &Directory) -> Option<Forecast> {
        // The bucket would defer those that follow, so they must not cost this work either.
        (job.taken_bytes.load(Relaxed) < REWRITE_BURST_BYTES).then_some(())?;
        let is_new = !self.outcomes.is_remembered(self.books, job.update.request());
        let planned = is_new.then(|| self.plan(job, directory));
        let (zone_reads, books_reads) = (self.zone.take_reads(), self.books.take_reads());
        let planned = planned?;
        if planned.taken_bytes > 0 {
            job.taken_bytes.fetch_add(planned.taken_bytes, Relaxed);
        }
        Some(Forecast { planned, zone_reads, books_reads })
    }

    /// Its plan, if that is what [`Self::plan`] would give now. The books then still have no outcome.
    pub fn confirm(
        &self,
        Forecast { planned, zone_reads, books_reads }: Forecast,
    ) -> Option<Planned> {
        let is_outdated = self.zone.has_outdated(&zone_reads)
            || self.books.has_outdated(&books_reads)
            || planned.asked.iter().any(|name| self.recorder.has_noted(name));
        (!is_outdated).then_some(planned)
    }
}
