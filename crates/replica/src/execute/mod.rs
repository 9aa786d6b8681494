//! Executes finalized blocks, and takes each version through signing and sealing.
//!
//! Versions overlap: all that are executed are being signed at once, and signing one never waits
//! for the seal of the one before. They leave in order. A version that a peer has already sealed
//! may come in from the side at any time, and then takes the place of this replica's own work.

mod helper;
mod lag;
mod rehearsing;
mod speculations;
#[cfg(test)]
mod tests;

use crate::{
    attempt::{ExecutionFailed, attempt, attempt_part},
    consensus::Likely,
    mempool::{Held, Mempool},
    outage::OutageState,
    publish::Freshness,
    secrets::Keyring,
    signing::{Signature, Signer, Signers},
};
use anyhow::Context as _;
use commonware_macros::select;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use helper::{ASSEMBLING, EXECUTING, Helper, MIN_ENTRIES};
use lag::Lag;
use rehearsing::Rehearser;
use septet_follower::{
    Head, Node, Tip,
    meter::Stage,
    runtime::Runtime,
    store::{MAX_QUEUED_BATCHES, ToStore},
    sync::{History, Transfers, deltas::Fetched},
};
use septet_ledger::{
    Block, Executed, Finalized, Ledger, Period, ProblemKind, Rehearsal, Roster, State, Step,
    Unsealed, Version, update::Verified,
};
use septet_protocol::{leases::Fence, outage::Lineup, served};
use septet_server::Serials;
use septet_zone::Fact;
use speculations::Speculations;
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::{mpsc, oneshot};

/// No block is executed while this many versions, or signatures, are on their way.
const MAX_VERSIONS: usize = 128;
const MAX_SIGNATURES: usize = 32_768;
/// In the first signing: what eight cores sign during both rounds between continents.
const MAX_FIRST_SIGNATURES: usize = 4 * MAX_SIGNATURES;
const BATCH_AS_UPDATES: usize = 1_024;

/// The neighbouring stages.
pub struct Stages<E> {
    pub node: Arc<Node>,
    pub tip: Arc<Tip>,
    pub serials: Arc<Serials>,
    pub likely: Arc<Likely>,
    pub outage: Arc<OutageState>,
    pub mempool: Arc<Mempool>,
    pub freshness: Arc<Freshness>,
    pub keyring: Arc<Keyring>,
    pub signer: Arc<Signer<E>>,
    pub history: Arc<History>,
    pub transfers: Arc<Transfers>,
    pub store: mpsc::Sender<ToStore>,
}

pub struct Pipeline<E> {
    ctx: E,
    stages: Stages<E>,
    lag: Lag,
    ledger: Ledger,
    speculations: Speculations,
    rehearser: Rehearser,
    signing: VecDeque<Signing>,
    /// Puts the signatures into the tries, which takes half as long as execution.
    assembler: Helper,
    /// Checks the next block's updates, and frees old versions.
    chores: Helper,
    /// The last version whose records are signed.
    signed: State,
    sealing: VecDeque<(Unsealed, Option<Signature>)>,
    /// The last version that is sealed, or the state at genesis.
    sealed: State,
    batches: FuturesUnordered<BoxFuture<'static, Option<Finished>>>,
    /// That of a version which is fenced, and is not released until this is on disk.
    unnoted: Option<Lineup>,
}

struct Signing {
    executed: Arc<Executed>,
    /// None if this incarnation is not among them. It then waits for the sealed version.
    signers: Option<Signers>,
    /// Present from when they are made until assembly takes them.
    signatures: Option<Vec<Signature>>,
}

/// A finalized block, and the check of its updates if that has been begun.
type Queued = (Finalized, Arc<Held>, Option<oneshot::Receiver<Checked>>);
type Checked = Vec<Option<Verified>>;

enum Finished {
    Records { height: u64, signatures: Vec<Signature> },
    Assembly(Result<Box<Unsealed>, ExecutionFailed>),
    Seal { height: u64, signature: Signature },
}

impl<E: Runtime> Pipeline<E> {
    pub fn new(ctx: E, stages: Stages<E>, state: State) -> Self {
        stages.freshness.begin_at(&state);
        Self {
            ledger: Ledger::new(stages.node.cluster.clone(), &state),
            stages,
            speculations: Speculations::default(),
            rehearser: Rehearser::start(ctx.child("rehearse")),
            signing: VecDeque::new(),
            assembler: Helper::start(ctx.child("assemble")),
            chores: Helper::start(ctx.child("chores")),
            signed: state.clone(),
            sealing: VecDeque::new(),
            sealed: state,
            batches: FuturesUnordered::new(),
            unnoted: None,
            lag: Lag::default(),
            ctx,
        }
    }

    pub async fn run(
        mut self,
        mut blocks: mpsc::Receiver<(Finalized, Arc<Held>)>,
        mut fetched: mpsc::Receiver<Fetched>,
    ) -> anyhow::Result<()> {
        let mut next = None;
        loop {
            let is_outrun = self.is_outrun(next.as_ref());
            let (has_room, is_signing) = (self.has_room() && !is_outrun, !self.batches.is_empty());
            let (likely, last) = (self.stages.likely.clone(), *self.ledger.progress());
            let follows = |held: &Held| self.speculations.can_add(held, &last);
            let may_rehearse =
                has_room && self.speculations.has_room() && self.rehearser.block().is_none();
            select! {
                finished = only_if(is_signing, self.batches.next()) => {
                    self.note(finished.flatten())?;
                },
                rehearsed = self.rehearser.finished() => self.speculate(rehearsed?)?,
                block = only_if(has_room, take_next(&mut next, &mut blocks)) => {
                    let (block, held, check) = block.context("ordering has stopped")?;
                    next = blocks.try_recv().ok().map(|it| self.check_ahead(it));
                    if self.rehearser.block().is_some_and(|it| it.digest == held.digest) {
                        let rehearsed = self.rehearser.finished().await?;
                        self.speculate(rehearsed)?;
                    }
                    self.execute(&block, &held, check.and_then(|mut it| it.try_recv().ok()))?;
                },
                fetched = fetched.recv() => match fetched.context("transfer has stopped")? {
                    Fetched::Steps(steps, verdict) => _ = verdict.send(self.follow(steps).await),
                    Fetched::Whole(version) => self.install(version).await,
                },
                held = only_if(may_rehearse, likely.take(&last, follows)) => {
                    self.rehearse(held)?;
                },
                _ = only_if(is_outrun, async { self.ctx.sleep(lag::LOOK_AGAIN).await }) => {},
            }
            if let Some(lineup) = self.unnoted.take() {
                let proof = self.stages.outage.proof_of_handover_to(&lineup);
                self.stages.keyring.note_lineup(lineup, proof.as_deref())?;
                self.stages.outage.end_hold_for_lineup();
                self.stages.freshness.resume();
            }
            self.advance().await?;
        }
    }

    fn has_room(&self) -> bool {
        let signatures: usize = self.signing.iter().map(|s| s.executed.zone.messages().len()).sum();
        let most = if self.ledger.progress().renewal.whole {
            MAX_SIGNATURES
        } else {
            MAX_FIRST_SIGNATURES
        };
        self.signing.len() + self.sealing.len() < MAX_VERSIONS && signatures < most
    }

    /// Whether the `next` block is left for a fetched version to cover. [`lag`] has the rule.
    fn is_outrun(&mut self, next: Option<&Queued>) -> bool {
        let Stages { node, transfers, .. } = &self.stages;
        let (now, held) = (node.meter.now(), next.map(|(_, held, _)| held));
        let held = held.filter(|it| it.block.height > self.ledger.progress().height);
        let late = held.filter(|it| lag::is_late(it, node.timing.backlog, now));
        if transfers.is_late.get() != late.is_some() {
            transfers.is_late.set(late.is_some());
        }
        let is_covered = late.is_some_and(|it| it.block.height <= transfers.sealed_by_peers.get());
        self.lag.rests(is_covered, self.sealed.height(), now)
    }

    /// In a backlog, a block's updates are checked while the one before it is executed. Under
    /// overload many of them were never admitted here, and each costs half of its execution again.
    fn check_ahead(&self, (block, held): (Finalized, Arc<Held>)) -> Queued {
        let (mempool, its) = (self.stages.mempool.clone(), held.clone());
        let is_worth_it = held.block.updates.len() >= MIN_ENTRIES
            && held.block.height > self.ledger.progress().height
            && self.speculations.of(&held).is_none();
        (block, held, is_worth_it.then(|| self.chores.run(move || mempool.checked(&its))))
    }

    /// Runs round 1, which is safe for any input, beside the votes that finalize the block.
    fn rehearse(&mut self, held: Arc<Held>) -> anyhow::Result<()> {
        let Stages { node, mempool, .. } = &self.stages;
        if node.cluster.knows_raise_in(&held.block).is_err() {
            return Ok(());
        }
        let parent = self.speculations.parent_of(&held.block);
        let fork = parent.map_or_else(|| self.ledger.fork(), Rehearsal::fork);
        let (mempool, hooks, its) = (mempool.clone(), node.hooks.clone(), held.clone());
        let (pool, entries) = EXECUTING.after(&self.signed, work_in(&held.block));
        let work = move || {
            let checked = mempool.checked(&its);
            let rehearse = || fork.rehearse(&its.block, its.digest, |at| checked[at].clone());
            attempt(&*hooks, (&its.block, &its.digest), || pool.spread(entries, rehearse)).ok()
        };
        if work_in(&held.block) < rehearsing::MIN_UPDATES {
            return self.speculate((held, work()));
        }
        self.rehearser.begin(held, work);
        Ok(())
    }

    /// Keeps a rehearsal and begins its round 1, unless the log has gone another way meanwhile.
    fn speculate(&mut self, (held, result): (Arc<Held>, Option<Rehearsal>)) -> anyhow::Result<()> {
        // A block whose rehearsal has failed may never become final.
        let Some(mut result) = result else { return Ok(()) };
        let (block, signer) = (&held.block, &self.stages.signer);
        if !self.speculations.can_add(&held, self.ledger.progress()) {
            return Ok(());
        }
        result.rebase(&self.signed);
        let before = match self.speculations.parent_of(block) {
            Some(parent) => (parent.progress().level, parent.serial()),
            None => (self.ledger.progress().level, self.ledger.serial()),
        };
        let may_be_early = self.stages.node.timing.fences_early()
            && (block.epoch, before)
                == (result.progress().epoch, (result.progress().level, result.serial()));
        let faults = self.stages.node.cluster.faults();
        self.stages.freshness.rehearsed(&held, &result, may_be_early, faults);
        // A new share is derived only once the block that ends its resharing is final.
        if let Some((messages, period, roster)) = result.to_sign()
            && self.ledger.affairs().period.as_ref().is_some_and(|it| it.number == period.number)
            && let Some(signers) = self.signers(period, roster)?
        {
            signer.prepare((block.height, held.digest), &messages, &signers);
        }
        self.speculations.add(&held, result);
        Ok(())
    }

    fn signers(&self, period: &Period, roster: &Arc<Roster>) -> anyhow::Result<Option<Signers>> {
        let Stages { node, keyring, .. } = &self.stages;
        Signers::of(node, keyring, period, roster)
    }

    fn execute(
        &mut self,
        finalized: &Finalized,
        held: &Held,
        checked: Option<Checked>,
    ) -> anyhow::Result<()> {
        let Stages { node, tip, outage, mempool, freshness, signer, .. } = &self.stages;
        let (block, progress) = (finalized.block(), self.ledger.progress());
        if (block.parent, block.epoch) != (progress.digest, progress.epoch) {
            let is_void = block.epoch < progress.epoch && block.height > progress.height;
            let why = if is_void { "its epoch has ended" } else { "a fetched version covers it" };
            tracing::debug!(height = block.height, "a finalized block is passed over: {why}");
            return Ok(());
        }
        if let Err(unknown) = node.cluster.knows_raise_in(block) {
            node.problems.raise(ProblemKind::UnknownLevel, unknown);
            return Ok(());
        }
        let begun_at = node.meter.now();
        node.meter.blocks.inc();
        let executed = match self.speculations.finalize(finalized, held.digest) {
            Some(mut rehearsal) => {
                // Or a ledger that always comes from a speculation would never drop an edit.
                rehearsal.rebase(&self.signed);
                self.ledger.adopt(rehearsal, finalized)
            }
            None => {
                let checked = checked.unwrap_or_else(|| mempool.checked(held));
                let (pool, entries) = EXECUTING.after(&self.signed, work_in(block));
                let execute = || self.ledger.execute(finalized, |at| checked[at].clone());
                attempt(&*node.hooks, (block, &held.digest), || pool.spread(entries, execute))?
            }
        };
        node.meter.updates.inc_by(block.updates.len() as u64);
        if executed.is_some() {
            let lineup = Lineup::of(self.ledger.progress(), self.ledger.affairs());
            outage.hold_for_lineup(lineup, &mut self.unnoted);
            mempool.note_rooms(self.ledger.rooms());
        }
        let version =
            executed.as_ref().map_or(tip.head.with(|head| head.version_height), Executed::height);
        let fence = executed.as_ref().map(|executed| {
            let fence = Fence::executed(self.ledger.progress(), self.ledger.affairs());
            (fence.into(), Some((executed.zone.touched().to_vec(), executed.serial())))
        });
        freshness.executed(node, (held, self.ledger.affairs()), version, fence);
        mempool.executed(held, executed.as_ref());
        tip.head.update(|head| {
            head.progress = *self.ledger.progress();
            head.affairs = self.ledger.affairs().clone();
            head.version_height = version;
        });
        let Some(executed) = executed else { return Ok(()) };
        let [kept_at, finalized_at] =
            [&held.kept_at, &held.finalized_at].map(|at| at.get().copied().unwrap_or_default());
        let arrivals = mempool.asked_at(&held.fingerprints);
        node.meter.executed(block.height, arrivals, [kept_at, finalized_at, begun_at]);

        let (signers, height) = (self.signers(&executed.period, &executed.signers)?, block.height);
        if let Some(signers) = &signers {
            let signatures = signer.sign_records(&executed, signers);
            let finished =
                async move { Some(Finished::Records { height, signatures: signatures.await? }) };
            self.batches.push(finished.boxed());
        }
        self.signing.push_back(Signing { executed: Arc::new(executed), signers, signatures: None });
        Ok(())
    }

    fn note(&mut self, finished: Option<Finished>) -> Result<(), ExecutionFailed> {
        let meter = &self.stages.node.meter;
        match finished {
            Some(Finished::Records { height, signatures }) => {
                meter.passed(Stage::Signing, height);
                meter.signatures.inc_by(signatures.len() as u64);
                if let Some(waiting) =
                    self.signing.iter_mut().find(|s| s.executed.height() == height)
                {
                    waiting.signatures = Some(signatures);
                }
            }
            Some(Finished::Assembly(unsealed)) => self.start_sealing(*unsealed?),
            Some(Finished::Seal { height, signature }) => {
                if let Some(waiting) =
                    self.sealing.iter_mut().find(|s| s.0.state.height() == height)
                {
                    waiting.1 = Some(signature);
                }
            }
            None => {}
        }
        Ok(())
    }

    /// Moves on every version whose turn has come.
    async fn advance(&mut self) -> Result<(), ExecutionFailed> {
        while let Some(Signing { executed, signatures, .. }) = self.signing.front_mut()
            && let Some(signatures) = signatures.take()
        {
            let (entries, height) = (entries_of(executed), executed.height());
            let (before, executed, hooks) =
                (self.signed.clone(), executed.clone(), self.stages.node.hooks.clone());
            let assemble = move || {
                attempt_part((height, &executed.digest()), || {
                    hooks.assemble(&executed);
                    let changes = executed.zone.leaf_count().max(executed.decided.len());
                    let (pool, entries) = ASSEMBLING.after(&before, changes);
                    pool.spread(entries, || before.assemble(&executed, &signatures))
                })
            };
            if entries >= MIN_ENTRIES {
                let unsealed = self.assembler.run(assemble);
                let finished =
                    async move { Some(Finished::Assembly(unsealed.await.ok()?.map(Box::new))) };
                self.batches.push(finished.boxed());
            } else {
                self.start_sealing(assemble()?);
            }
        }
        while let Some((unsealed, Some(signature))) = self.sealing.pop_front_if(|s| s.1.is_some()) {
            let (version, step) = unsealed.seal(signature);
            self.pass_on(Arc::new(version), Some(&step)).await;
        }
        Ok(())
    }

    /// Takes the first version in signing on to its seal, unless a fetched one has overtaken it.
    fn start_sealing(&mut self, unsealed: Unsealed) {
        let height = unsealed.state.height();
        let first = self.signing.pop_front_if(|first| first.executed.height() == height);
        let Some(Signing { executed, signers: Some(signers), .. }) = first else { return };
        self.stages.node.meter.passed(Stage::Assembling, height);
        let signature = self.stages.signer.sign_seal(&unsealed, &signers);
        let finished = async move { Some(Finished::Seal { height, signature: signature.await? }) };
        self.batches.push(finished.boxed());
        // Denials wait for a renewal or a tick. But nothing is served before the first whole seal.
        let changes_served_zone =
            self.signed.progress.renewal.whole && !executed.zone.messages().is_empty();
        match executed.decides_updates() || changes_served_zone {
            true => self.stages.freshness.offer(unsealed.signed()),
            false => self.stages.freshness.signed(height),
        }
        self.signed = unsealed.state.clone();
        self.ledger.rebase(&self.signed);
        self.sealing.push_back((unsealed, None));
        let entries = entries_of(&executed);
        self.chores.free(executed, entries);
    }

    async fn follow(&mut self, steps: Vec<(Step, Arc<Version>)>) -> bool {
        let height = self.sealed.height();
        for (step, version) in steps {
            if step.after == self.sealed.height() {
                let before = self.sealed.zone.clone();
                let touched = || septet_zone::touched(&before, &step.zone);
                self.skip_to(version.state(), || Some((touched(), step.seal.claim.serial)));
                self.pass_on(version, Some(&step)).await;
            }
        }
        self.sealed.height() > height
    }

    async fn install(&mut self, version: Arc<Version>) {
        if version.height() > self.sealed.height() {
            let version = Arc::new(Version::clone(&version).after_soas(&self.sealed.recent_soas));
            self.skip_to(version.state(), || None);
            self.pass_on(version, None).await;
        }
    }

    /// Gives up the work that `sealed` makes needless.
    fn skip_to(&mut self, sealed: &State, touched: impl FnOnce() -> Option<(Vec<Fact>, u32)>) {
        let height = sealed.height();
        self.signing.retain(|waiting| waiting.executed.height() > height);
        self.sealing.retain(|waiting| waiting.0.state.height() > height);
        if self.ledger.progress().height < height {
            let lineup = Lineup::of(&sealed.progress, &sealed.affairs);
            self.stages.outage.hold_for_lineup(lineup, &mut self.unnoted);
            self.speculations = Speculations::default();
            self.ledger = Ledger::new(self.stages.node.cluster.clone(), sealed);
            self.stages.mempool.note_rooms(self.ledger.rooms());
            self.stages.freshness.fetched(sealed, touched());
            self.stages.tip.head.set(Head::of(sealed));
        }
        if self.signed.height() < height {
            self.stages.freshness.signed(height);
            self.signed = sealed.clone();
            self.ledger.rebase(sealed);
        }
    }

    async fn pass_on(&mut self, version: Arc<Version>, step: Option<&Step>) {
        let Stages { node, tip, serials, history, store, .. } = &self.stages;
        let version = version.after(tip.sealed.get().as_ref());
        node.meter.passed(Stage::Sealing, version.height());
        node.meter.versions.inc();
        let revision = |version: &Version| version.seal().claim.revision();
        if let Some(step) = step
            && serials.is_on()
            && tip.sealed.get().is_none_or(|before| revision(&before) != revision(&version))
            && let Some(first) = served(&node.cluster, &version)
        {
            serials.push(first, Serials::leaves_in(&step.zone));
        }
        let (entries, step) = (step.map_or(usize::MAX, |it| it.zone.len()), step.map(Step::encode));
        self.chores.free(history.push(self.sealed.height(), &version, step.clone()), entries);
        self.sealed = version.state().clone();
        tip.sealed.set(Some(version.clone()));
        // The store's own task reports its failure.
        if !version.seal().claim.whole {
            let _ =
                store.reserve_many(store.max_capacity().saturating_sub(MAX_QUEUED_BATCHES)).await;
        }
        let _ = store.send(ToStore { version, step }).await;
    }
}

/// About how many updates take as long to execute.
fn work_in(block: &Block) -> usize {
    block.updates.len() + if block.sign_more { BATCH_AS_UPDATES } else { 0 }
}

fn entries_of(executed: &Executed) -> usize {
    executed.zone.messages().len() + executed.decided.len()
}

/// Safe to cancel.
async fn take_next(
    next: &mut Option<Queued>,
    blocks: &mut mpsc::Receiver<(Finalized, Arc<Held>)>,
) -> Option<Queued> {
    match next.take() {
        None => blocks.recv().await.map(|(block, held)| (block, held, None)),
        next => next,
    }
}

async fn only_if<T>(condition: bool, future: impl Future<Output = T>) -> T {
    if condition { future.await } else { std::future::pending().await }
}
