//! A site's side: which updates are overdue, and whether the chair's blocks keep to what it has confirmed.
//!
//! All times are on the uptime.

use super::{
    COSTLIEST_US, RUN_US, beside_overdue_us, is_timely, lane::DATE_MARGIN_MS, part_of_run_us,
};
use crate::mempool::{
    Fingerprint, Held,
    fairness::{time_at_rate, weight_us},
    pool::Pool,
    runs::{Bounds, Run, Watch, Work},
    window::Signers,
};
use bytes::Bytes;
use septet_ledger::{Decided, Site};
use septet_protocol::{timing::MAX_DEBT, wire::Round};
use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

/// Each look takes a step for each registrar.
const LOOKING_PERIOD: Duration = Duration::from_millis(50);
const MAX_REPORT_BYTES: usize = 128 << 10;
/// A confirmation has this much more time than an update, since a busy chair reads its peers' gossip last.
const CONFIRMING_TIME: Duration = Duration::from_millis(300);
/// Enough for a chair to publish a block.
pub(super) const PUT_OFF_FOR: Duration = Duration::from_secs(1);

impl Watch {
    /// They are reported anew, and no later than before.
    pub fn forget_runs(&mut self) {
        (self.runs, self.served, self.unsealed) = Default::default();
    }

    pub(super) fn forget_run(&mut self, owner: u32) {
        self.runs.remove(&owner);
        self.oldest.entry(owner).and_modify(|it| it.arrival = 0);
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    /// Since when the chair has owed a confirmation. One that names a view beyond the next does not count yet.
    pub fn owed_since(&self) -> Option<Duration> {
        let next = (self.accepted.0, self.accepted.1.saturating_add(1));
        let open = self.runs.values().filter(|run| run.confirmed.is_none_or(|it| it > next));
        open.map(|run| run.reported_at + CONFIRMING_TIME).min()
    }

    /// Books a block. Gives the latest view from which on one of its registrars has had more than it may.
    fn note_served(&mut self, round: Round, work: &[Decided], most_us: u32) -> Option<Round> {
        let mut parts_us = BTreeMap::<u32, u32>::new();
        let (mut head_us, mut tail_us) = (0, work.iter().map(|it| it.cost_us).sum::<u32>());
        for update in work {
            if tail_us <= beside_overdue_us(head_us) {
                break;
            }
            (head_us, tail_us) = (head_us + update.cost_us, tail_us - update.cost_us);
            *parts_us.entry(update.owner.0).or_default() += part_of_run_us(update.cost_us);
        }
        let exceeds_from = |(owner, part_us)| {
            let blocks = self.served.entry(owner).or_default();
            blocks.push_front((round, part_us));
            let mut sum_us = 0;
            let at = blocks.iter().position(|(_, part_us)| {
                sum_us += part_us;
                sum_us > most_us
            })?;
            blocks.truncate(at + 1);
            Some(blocks[at].0)
        };
        parts_us.into_iter().filter_map(exceeds_from).max()
    }

    /// Books a block. Gives the work that its chair had unsealed with it, if it knew of the seals up to `then`.
    fn note_unsealed(&mut self, block: Work, then: Duration) -> u64 {
        self.unsealed.retain(|it| it.sealed_at.is_none_or(|at| at > then));
        self.unsealed.extend(Some(block).filter(|it| it.cost_us > 0));
        self.unsealed.iter().map(|it| it.cost_us).sum()
    }
}

impl Pool {
    /// Gives the updates to report to the chair now, and finds fault with it if it has wronged any.
    pub(in crate::mempool) fn report_overdue(
        &mut self,
        signers: Signers,
        exposed_height: u64,
        bounds: Bounds,
    ) -> Vec<Bytes> {
        let (mut watch, now) = (std::mem::take(&mut self.watch), signers.now);
        watch.bounds = Some(bounds);
        for block in watch.unsealed.iter_mut().filter(|it| it.height <= signers.sealed_height) {
            block.sealed_at.get_or_insert(now);
        }
        watch.runs.retain(|_, run| run.arrivals.iter().any(|it| self.is_unproposed(*it)));
        if watch.runs.values().any(|run| run.wronged_at.is_some_and(|it| it <= exposed_height)) {
            self.oversight.found_fault_at = Some(now);
        }
        let mut report = Vec::new();
        if watch.looked_at + LOOKING_PERIOD <= now {
            watch.looked_at = now;
            self.find_oldest(&mut watch, now);
            report = self.report(&mut watch, bounds, now);
        }
        self.watch = watch;
        report
    }

    /// An update is overdue when an honest chair has had time for it by its registrar's rate, and a fair
    /// queue on one core would have reached it.
    fn find_oldest(&self, watch: &mut Watch, now: Duration) {
        let mut fair_times = BTreeMap::new();
        watch.oldest.retain(|owner, it| it.paid_at > now || self.queue.cost_us_of(*owner) > 0);
        for owner in self.queue.owners() {
            let Some(arrival) = self.unproposed(owner).next() else { continue };
            let oldest = watch.oldest.entry(owner).or_default();
            if std::mem::replace(&mut oldest.arrival, arrival) == arrival {
                continue;
            }
            let pending = &self.pending[&arrival];
            let size_us =
                weight_us(pending.update.request().cost_us()).max(RUN_US).next_power_of_two();
            let fair_time = *fair_times
                .entry(size_us)
                .or_insert_with(|| Duration::from_micros(self.queue.capped_us(size_us.into())));
            let due_at = pending.waits_from + self.oversight.turnaround + MAX_DEBT;
            oldest.overdue_at = due_at.max(now + fair_time).max(oldest.paid_at);
        }
    }

    fn unproposed(&self, owner: u32) -> impl Iterator<Item = u64> {
        self.queue.after(owner, 0).filter(|it| !self.oversight.is_in_flight(&self.pending[it]))
    }

    /// Unconfirmed runs go again, since a link that is made anew loses messages. Then the longest overdue go.
    fn report(&self, watch: &mut Watch, bounds: Bounds, now: Duration) -> Vec<Bytes> {
        let is_lost =
            |run: &Run| run.confirmed.is_none() && run.sent_at + self.oversight.turnaround <= now;
        let to_send = watch.oldest.iter().filter(|(owner, oldest)| match watch.runs.get(owner) {
            Some(run) => is_lost(run),
            None => oldest.overdue_at <= now && self.is_unproposed(oldest.arrival),
        });
        let mut to_send = Vec::from_iter(
            to_send.map(|(owner, it)| (!watch.runs.contains_key(owner), it.overdue_at, *owner)),
        );
        to_send.sort_unstable();
        let (mut report, mut bytes) = (Vec::new(), 0);
        for (is_new, _, owner) in to_send {
            if bytes >= MAX_REPORT_BYTES {
                break;
            }
            let run = watch.runs.entry(owner).or_insert_with(|| self.run_of(owner, now));
            let waiting = run.arrivals.iter().filter(|it| self.is_unproposed(**it));
            let requests = Vec::from_iter(waiting.map(|it| self.pending[it].update.request()));
            run.sent_at = now;
            if is_new {
                let time: Duration = requests.iter().map(|it| time_at_rate(it.cost_us())).sum();
                watch.oldest.entry(owner).or_default().paid_at = now + bounds.other_sites * time;
            }
            bytes += requests.iter().map(|it| it.bytes().len()).sum::<usize>();
            report.extend(requests.iter().map(|it| it.bytes().clone()));
        }
        if watch.runs.is_empty() {
            watch.served.clear();
        }
        report
    }

    fn run_of(&self, owner: u32, now: Duration) -> Run {
        let mut run_us = 0;
        let fits = |arrival: &u64| {
            let pending = &self.pending[arrival];
            run_us += part_of_run_us(pending.update.request().cost_us());
            run_us <= RUN_US && pending.waits_from <= now
        };
        let arrivals = self.unproposed(owner).take_while(fits).collect();
        Run { arrivals, reported_at: now, sent_at: now, confirmed: None, wronged_at: None }
    }

    /// The site `from` has queued these `updates`, after it had filled the block of `filled`.
    pub(in crate::mempool) fn note_confirmed(
        &mut self,
        from: Site,
        filled: Round,
        updates: &[Fingerprint],
    ) {
        if self.oversight.chair.is_none_or(|chair| chair.peer.site != from) {
            return;
        }
        let known = updates.iter().filter_map(|it| self.index.get(it));
        let arrivals: HashSet<u64> = known.map(|it| it.arrival).collect();
        let mut runs = std::mem::take(&mut self.watch.runs);
        for run in runs.values_mut().filter(|run| run.confirmed.is_none()) {
            let is_whole =
                run.arrivals.iter().all(|it| arrivals.contains(it) || !self.is_unproposed(*it));
            run.confirmed = is_whole.then_some(filled);
        }
        self.watch.runs = runs;
    }

    /// Call it after a block is executed. The `work` is that of its genuine updates, or None if it made no version.
    pub(in crate::mempool) fn judge_order(
        &mut self,
        held: &Held,
        work: Option<&[Decided]>,
        follows_last: bool,
    ) {
        let (block, mut watch) = (&held.block, std::mem::take(&mut self.watch));
        let before =
            if follows_last { watch.version_height } else { block.height.saturating_sub(1) };
        watch.version_height = if work.is_some() { block.height } else { before };
        let chair = self.oversight.chair.filter(|it| it.peer.site == block.leader);
        if let Some(Bounds { other_sites, capacity }) = watch.bounds
            && let Some(chair) = chair
        {
            let work = work.unwrap_or_default();
            let cost_us = work.iter().map(|it| u64::from(it.cost_us)).sum();
            // The chair filled it a hop before it came here, and may have seen a seal later.
            let came_at = held.kept_at.get().copied().unwrap_or_default();
            let then = came_at.saturating_sub(2 * self.oversight.turnaround);
            let unsealed_us =
                watch.note_unsealed(Work { height: block.height, cost_us, sealed_at: None }, then);
            let had_room = cost_us < u64::from(COSTLIEST_US)
                && !watch.batches.excuse(block, capacity)
                && unsealed_us + u64::from(COSTLIEST_US) < u64::from(capacity.unsealed_us) / 8 * 7;
            let exceeded_from = match watch.runs.is_empty() || held.round() < chair.term {
                true => None,
                false => watch.note_served(held.round(), work, other_sites * RUN_US),
            };
            let roomy = Some(held.round()).filter(|it| had_room && *it >= chair.term);
            let is_passed_over = |arrival: &u64| {
                self.is_unproposed(*arrival) && {
                    let validity = self.pending[arrival].update.request().validity();
                    is_timely(validity, block.time_ms, 2 * DATE_MARGIN_MS)
                }
            };
            if let Some(unfair_from) = roomy.max(exceeded_from) {
                for run in watch.runs.values_mut() {
                    if run.confirmed.is_some_and(|it| it < unfair_from)
                        && run.arrivals.iter().any(is_passed_over)
                    {
                        run.wronged_at.get_or_insert(before);
                    }
                }
            }
        }
        watch.batches.note(held.round(), block.sign_more);
        self.watch = watch;
    }
}
