//! Keeps up with the peers' sealed versions when this replica's own pipeline does not.
//!
//! Every site is asked now and then, and at once when the pipeline is stuck or outrun. Whichever site's
//! answer gets this replica further is asked again, so a source that stalls costs only its turn.
//!
//! Rule: the pipeline gets only steps that have been applied and checked here. A genuine seal can
//! be put on any changes, and what those cost to apply is the source's choice.

use super::{
    Reply, Request, Role, Spool,
    client::{Forked, Source},
    server::WAIT_FOR_STEP,
    snapshot,
};
use crate::{
    runtime::{Runtime, Watched},
    sync::Transfers,
};
use anyhow::{Context as _, ensure};
use bytes::Bytes;
use futures::{
    StreamExt as _,
    future::{join, join_all, join4},
    stream::FuturesUnordered,
};
use septet_ledger::{ProblemKind, Site, State, Step, Version};
use septet_zone::trie::Trie;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{Mutex, mpsc, oneshot};

/// A source is asked at least every so many pauses, however well things seem to go.
const PAUSES_BETWEEN_POLLS: u32 = 8;
/// Only applying a step shows that it is false, and that holds up the other sources.
const REST_AFTER_LIE: Duration = Duration::from_secs(10);
/// A step with more changes is not tried, and its version is fetched instead. Each false change can
/// cost 160 hashes and 2 kB.
const MAX_CHANGES: usize = 1 << 16;
const LATE_SURVEY_LIMIT: Duration = Duration::from_secs(1);
const LATE_SURVEY_GAP: Duration = Duration::from_millis(250);
const STEPS_LIMIT: Duration = Duration::from_secs(5);
/// An unfinished fetch is given up when steps have got the replica further, and no source has lacked
/// any for so long. Its tries keep old memory and old segments.
const UNFINISHED_LIMIT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
#[error("a step has too many changes")]
struct TooLarge;

/// What comes from peers.
pub enum Fetched {
    /// Checked steps, each with the version that it leads to. The answer says whether any was new.
    Steps(Vec<(Step, Arc<Version>)>, oneshot::Sender<bool>),
    /// A whole version, already checked.
    Whole(Arc<Version>),
}

/// Polls every peer for the steps after its newest version, and passes on those that verify.
pub struct Poller {
    transfers: Arc<Transfers>,
    role: Arc<dyn Role>,
    pipeline: mpsc::Sender<Fetched>,
    /// The sources that, when last asked, no longer had the steps that this replica needs,
    /// each with the height that it asked from.
    lacking: Watched<BTreeMap<Site, u64>>,
    /// How many whole versions it has fetched.
    fetches: Watched<u64>,
    /// The state with which the replica began, until it has a sealed one. The lock is held while
    /// steps are checked and taken, so that those of several sources are applied only once.
    unsealed: Mutex<Option<State>>,
    spool: Option<Arc<dyn Spool>>,
}

impl Poller {
    /// `state` is what the `pipeline` begins with.
    pub fn new(
        transfers: Arc<Transfers>,
        role: Arc<dyn Role>,
        pipeline: mpsc::Sender<Fetched>,
        state: &State,
    ) -> Self {
        let unsealed = Mutex::new(transfers.chain.sealed.get().is_none().then(|| state.clone()));
        Self {
            transfers,
            role,
            pipeline,
            lacking: Watched::default(),
            fetches: Watched::default(),
            unsealed,
            spool: None,
        }
    }

    /// A site that falls behind during the first signing may have to fetch every leaf. That goes into
    /// `spool`. Later fetches bring only what has changed, and stay on the heap.
    pub fn spooling(self, spool: Option<Arc<dyn Spool>>) -> Self {
        Self { spool, ..self }
    }

    /// Finds out when the process has caught up, and keeps it so. Never ends.
    pub async fn run(&self, ctx: impl Runtime) {
        join(self.catch_up(&ctx), self.keep_up(&ctx)).await;
    }

    /// Only fetches, and never finds that the replica has caught up.
    pub async fn keep_up(&self, ctx: &impl Runtime) {
        let following = join_all(self.transfers.node.peers().map(|site| self.follow(ctx, site)));
        let looking =
            join_all(self.transfers.node.peers().map(|site| self.try_other_port(ctx, site)));
        join4(following, looking, self.close_gaps(ctx), self.survey_while_late(ctx)).await;
    }

    /// The height that f + 1 of the peers which answer within `limit` have sealed.
    async fn offered(&self, ctx: &impl Runtime, limit: Duration) -> Option<u64> {
        let offers = snapshot::survey(ctx, &self.transfers, limit).await;
        let faults = self.transfers.node.cluster.faults();
        offers.get(faults).map(|(_, summary)| summary.seal.claim.height)
    }

    async fn survey_while_late(&self, ctx: &impl Runtime) {
        let (transfers, retry) = (&self.transfers, self.transfers.node.timing.retry);
        loop {
            transfers.is_late.until(|is_late| *is_late).await;
            let offered = self.offered(ctx, LATE_SURVEY_LIMIT.max(2 * retry)).await;
            transfers.sealed_by_peers.set(offered.unwrap_or(0));
            ctx.sleep(LATE_SURVEY_GAP).await;
        }
    }

    /// Waits for a height that f + 1 peers have. What fewer have may be a liar's to withhold, and
    /// then it is this replica's vote that the others need in order to seal it again.
    async fn catch_up(&self, ctx: &impl Runtime) {
        let (transfers, limit) = (&self.transfers, 2 * self.transfers.node.timing.exchange);
        let offered = || self.offered(ctx, limit);
        let mut goal = offered().await.unwrap_or(0);
        transfers.progress.has_surveyed.set(true);
        while transfers.chain.sealed.height() < goal {
            let before = transfers.chain.sealed.height();
            commonware_macros::select! {
                _ = transfers.chain.sealed.after(before) => continue,
                _ = ctx.sleep(limit) => {},
            }
            // The peers may have lost power before they had stored what they offered.
            if transfers.chain.fetched.get().is_none() {
                goal = goal.min(offered().await.unwrap_or(goal));
            }
        }
        self.role.disk_is_sound().until(|is_sound| *is_sound).await;
        self.transfers.progress.caught_up.set(true);
    }

    async fn follow(&self, ctx: &impl Runtime, site: Site) {
        let mut source = Source::new(ctx.child("source"), self.transfers.clone(), site);
        let transfers = &self.transfers;
        let (mut was_in_force, mut hurry_until) = (transfers.chain.is_in_force(), ctx.current());
        loop {
            let (is_in_force, sealed) =
                (transfers.chain.is_in_force(), transfers.chain.sealed.get());
            if std::mem::replace(&mut was_in_force, is_in_force) != is_in_force {
                hurry_until = ctx.current() + transfers.node.timing.farewell;
            }
            // An incarnation signs only the versions after the one that names it, and only while it
            // is in force. It long-polls its peers for all others.
            let before = sealed.as_ref().map_or(0, |sealed| sealed.height());
            let signs = is_in_force
                && sealed.is_none_or(|sealed| transfers.node.is_in(&sealed.state().affairs.roster));
            let fetches = self.fetches.get();
            let is_best = self.poll(ctx, &mut source, !signs).await;
            // At its own handover queries wait for those. So it then keeps asking every source,
            // and not only the fastest, which may be hostile and stop.
            let hurries =
                !signs && ctx.current() < hurry_until && transfers.chain.sealed.height() > before;
            if !is_best && !hurries {
                let node = transfers.node.clone();
                commonware_macros::select! {
                    _ = self.pause(ctx) => {},
                    _ = transfers.chain.head.once(move |it| node.is_in(&it.affairs.roster) != is_in_force) => {},
                    // That version is as old as the fetch was long, and its epoch may have ended.
                    _ = self.fetches.until(|now| *now != fetches) => {
                        source = Source::new(ctx.child("source"), transfers.clone(), site);
                    },
                }
            }
        }
    }

    /// While no new version comes, also asks the site's other incarnation, which may be the only
    /// one that holds the next.
    async fn try_other_port(&self, ctx: &impl Runtime, site: Site) {
        loop {
            let before = self.transfers.chain.sealed.height();
            ctx.sleep(self.transfers.node.timing.retry * PAUSES_BETWEEN_POLLS).await;
            if self.transfers.chain.sealed.height() == before {
                let mut source =
                    Source::on_other_port(ctx.child("other"), self.transfers.clone(), site);
                while self.poll(ctx, &mut source, false).await {}
            }
        }
    }

    /// Asks for steps once. True if the source is worth asking again at once.
    async fn poll(
        &self,
        ctx: &impl Runtime,
        source: &mut Source<impl Runtime>,
        wait: bool,
    ) -> bool {
        let (after, site) = (self.transfers.chain.sealed.height(), source.site);
        if self.transfers.peers.forked().contains_key(&site) {
            return false;
        }
        match source.ask(Request::Steps { after, wait }, WAIT_FOR_STEP + STEPS_LIMIT).await {
            Ok(Reply::Steps(steps, more)) => {
                // What one port of the site has just said is not undone by the other's silence.
                self.lacking.with(|sites| sites.retain(|of, asked| *of != site || *asked == after));
                match self.take_backlog(source, steps, more).await {
                    Ok((is_further, more)) => return is_further && (more || wait),
                    Err(lie) if lie.is::<TooLarge>() => {
                        self.lacking.update(|sites| sites.insert(site, after));
                        ctx.sleep(REST_AFTER_LIE).await;
                    }
                    Err(lie) => {
                        // An honest site's steps do not fit either, if it holds another history.
                        if !source.newest(STEPS_LIMIT).await.is_err_and(|it| it.is::<Forked>()) {
                            self.transfers.peers.suspect(site, lie);
                        }
                        ctx.sleep(REST_AFTER_LIE).await;
                    }
                }
            }
            Ok(_) => _ = self.lacking.update(|sites| sites.insert(site, after)),
            Err(_) => {}
        }
        false
    }

    /// Offers `steps`, and then the source's next ones for as long as it has `more` and they are of use.
    /// Returns whether the last ones were, and whether it has more still.
    ///
    /// The next steps travel while these are applied. Otherwise a far replica would gain nothing on a
    /// log under its heaviest load.
    async fn take_backlog(
        &self,
        source: &mut Source<impl Runtime>,
        mut steps: Vec<Bytes>,
        mut more: bool,
    ) -> anyhow::Result<(bool, bool)> {
        let is_new = |height: &u64| *height > self.transfers.chain.sealed.height();
        while more && let Some(after) = steps.last().and_then(height_of).filter(is_new) {
            let next =
                source.ask(Request::Steps { after, wait: false }, WAIT_FOR_STEP + STEPS_LIMIT);
            match join(next, self.offer(steps)).await {
                (Ok(Reply::Steps(next, has_more)), Ok(true)) => (steps, more) = (next, has_more),
                (_, is_further) => return Ok((is_further?, true)),
            }
        }
        Ok((self.offer(steps).await?, more))
    }

    /// True if the steps got this replica further.
    async fn offer(&self, steps: Vec<Bytes>) -> anyhow::Result<bool> {
        let mut unsealed = self.unsealed.lock().await;
        let sealed = self.transfers.chain.sealed.get().inspect(|_| *unsealed = None);
        let Some(state) = sealed.as_deref().map(Version::state).or(unsealed.as_ref()) else {
            return Ok(false);
        };
        let mut checked = Vec::new();
        let outcome = self.check(state, &steps, &mut checked);
        if checked.is_empty() {
            return outcome.map(|()| false);
        }
        let (verdict, judged) = oneshot::channel();
        let _ = self.pipeline.send(Fetched::Steps(checked, verdict)).await;
        let is_further = judged.await.unwrap_or(false);
        outcome.map(|()| is_further)
    }

    /// Applies those of `steps` that go on from `state`, as far as they are sound.
    fn check(
        &self,
        state: &State,
        steps: &[Bytes],
        checked: &mut Vec<(Step, Arc<Version>)>,
    ) -> anyhow::Result<()> {
        for step in steps {
            let state = checked.last().map_or(state, |(_, version)| version.state());
            let mut step: Step = borsh::from_slice(step).context("a malformed step")?;
            if step.after != state.height() || step.seal.claim.height <= step.after {
                continue;
            }
            ensure!(step.zone.len() + step.books.len() <= MAX_CHANGES, TooLarge);
            // The seal covers only the result, so a source could pad what we store and pass on.
            step.zone.retain(|key, value| state.zone.read(key).as_deref() != value.as_deref());
            step.books.retain(|key, value| state.books.get(key) != value.as_deref());
            let version = state.follow(&self.transfers.node.cluster, &step);
            checked.push((step, version.context("a step that is not the sealed one")?.into()));
        }
        Ok(())
    }

    async fn pause(&self, ctx: &impl Runtime) {
        let transfers = &self.transfers;
        for _ in 0..PAUSES_BETWEEN_POLLS {
            let (height, executed) =
                (transfers.chain.sealed.height(), transfers.chain.head.with(|h| h.version_height));
            ctx.sleep(transfers.node.timing.retry).await;
            // A replica that does not vote hears of no block, and its vote may wait for a version.
            let expects_more =
                executed > height || !self.role.votes() || transfers.knows_later_revision();
            let is_outrun = transfers.is_late.get() && transfers.sealed_by_peers.get() > executed;
            if is_outrun || (expects_more && transfers.chain.sealed.height() == height) {
                break;
            }
        }
    }

    /// The tries that a fetch begins with, and the spool for its zone, if any.
    async fn start_of_fetch(&self, ctx: &impl Runtime) -> ([Trie; 2], Option<Arc<dyn Spool>>) {
        let chain = &self.transfers.chain;
        loop {
            let Some(own) = chain.sealed.get() else {
                return (Default::default(), self.spool.clone());
            };
            let State { zone, books, .. } = own.state().clone();
            let is_spooled = !own.seal().claim.whole && zone.has_segments();
            let Some(spool) = self.spool.as_ref().filter(|_| is_spooled) else {
                return ([zone, books], None);
            };
            // The last fetch's segments are then listed in an image.
            chain.stored.after(own.height() - 1).await;
            if let Some(zone) = spool.beside_store(&zone) {
                return ([zone, books], Some(spool.clone()));
            }
            drop((own, zone, books));
            ctx.sleep(self.transfers.node.timing.retry).await;
        }
    }

    /// Fetches a whole version when no source's steps help, or when f + 1 lack them. So a liar can
    /// neither cause that much work, nor prevent it by handing out old steps one at a time.
    async fn close_gaps(&self, ctx: &impl Runtime) {
        let (transfers, mut unfinished) = (&self.transfers, None);
        let mut fetcher = snapshot::Fetcher::default();
        let mut fetched_above = 0;
        loop {
            if unfinished.is_some() {
                let needless = async {
                    transfers.chain.sealed.after(fetched_above).await;
                    ctx.sleep(UNFINISHED_LIMIT).await;
                };
                commonware_macros::select! {
                    _ = self.lacking.until(|sites| !sites.is_empty()) => {},
                    _ = needless => unfinished = None,
                }
            }
            self.lacking.until(|sites| !sites.is_empty()).await;
            let before = transfers.chain.sealed.height();
            // With f + 1 the outcome is known, and at a handover queries wait for the version.
            commonware_macros::select! {
                _ = ctx.sleep(transfers.node.timing.retry * (PAUSES_BETWEEN_POLLS + 2)) => {},
                _ = self.lacking.until(|sites| sites.len() > transfers.node.cluster.faults()) => {},
            }
            let (height, lacking) =
                (transfers.chain.sealed.height(), self.lacking.with(std::mem::take));
            let is_stuck = height == before && !lacking.is_empty();
            if !is_stuck && lacking.len() <= transfers.node.cluster.faults() {
                unfinished = None;
                continue;
            }
            // What was begun from nothing would fetch again all that the replica now has.
            let (mut tries, spool) =
                match unfinished.take().filter(|_| fetched_above > 0 || height == 0) {
                    Some(unfinished) => unfinished,
                    None => self.start_of_fetch(ctx).await,
                };
            fetcher.use_spool(spool.clone());
            let version =
                fetcher.newer_than(ctx, transfers, height, &mut tries, |_| async {}).await;
            if let Some(Err(error)) = spool.as_ref().map(|it| it.check()) {
                transfers.node.problems.raise(ProblemKind::DiskFull, format!("{error:#}"));
            }
            match version {
                Some(version) => {
                    let height = version.height();
                    let _ = self.pipeline.send(Fetched::Whole(version)).await;
                    transfers.chain.sealed.after(height - 1).await;
                    self.lacking.with(BTreeMap::clear);
                    self.fetches.update(|fetches| *fetches += 1);
                }
                None => (unfinished, fetched_above) = (Some((tries, spool)), height),
            }
        }
    }
}

/// Whether 2f + 1 peers have sealed versions, and no longer the steps from the imported zone. Then
/// f + 1 correct sites hold all that the imported zone does.
pub async fn has_missed_the_founding(ctx: &impl Runtime, transfers: &Arc<Transfers>) -> bool {
    let limit = snapshot::part_limit(transfers);
    let is_past = |site| async move {
        let mut source = Source::new(ctx.child("source"), transfers.clone(), site);
        let steps = Request::Steps { after: 0, wait: false };
        source.newest(limit).await.is_ok()
            && matches!(source.ask(steps, limit).await, Ok(Reply::Lacking))
    };
    let mut answers = FuturesUnordered::from_iter(transfers.node.peers().map(is_past));
    let mut needed = 2 * transfers.node.cluster.faults() + 1;
    while (1..=answers.len()).contains(&needed) {
        needed -= usize::from(answers.next().await == Some(true));
    }
    needed == 0
}

/// What the seal of an encoded step alleges.
fn height_of(step: &Bytes) -> Option<u64> {
    Some(borsh::from_slice::<Step>(step).ok()?.seal.claim.height)
}
