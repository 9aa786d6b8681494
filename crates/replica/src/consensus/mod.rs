//! Agrees on one order of blocks, with commonware's Simplex.
//!
//! Simplex orders digests. [`blocks`] moves and keeps the blocks behind them, [`application`] makes
//! and judges proposals, and the [`timer`] asks the pacemaker when to quit a term. One engine runs for each consensus epoch,
//! and the ledger ends an epoch only when the voters or their keys change. An engine runs on until
//! the block that ended its epoch is sealed and stored, because peers may still need its help to
//! learn of that block.

mod application;
mod batches;
mod blocks;
mod copies;
mod health;
mod horizon;
mod in_flight;
mod leaders;
mod observer;
mod outline;
mod punctuality;
mod resend;
mod simplex;
mod stragglers;
mod timer;
mod votes;

pub use blocks::{Blocks, RETAINED_BLOCKS};
pub use health::PeerHealth;
pub use in_flight::{Ballots, Likely};

use crate::{
    dates::Dates,
    hooks::VoterHooks,
    mempool::Mempool,
    net::{
        budget::Budgets,
        lane::{LinkBlocker, Sending},
        links::RawChannel,
    },
    secrets::Keyring,
    vote_gate::{EpochKeeper, VoteGate},
    votes::{
        Alarm, Channel, Finalizations, Outlet, Reminder, Scheme,
        journal::{Sections, VoteJournal},
        journal_of,
    },
};
use anyhow::{Context as _, bail};
use application::Voter;
use commonware_consensus::{
    simplex::{Config, Engine, ForwardPolicy, SkipPolicy},
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{certificate::Scheme as _, ed25519::PublicKey};
use commonware_macros::select;
use commonware_p2p::utils::mux::{MuxHandle, Muxer, SubReceiver, SubSender};
use commonware_parallel::Sequential;
use commonware_runtime::{Handle, Spawner as _, Supervisor as _};
use commonware_utils::{NZUsize, NonZeroDuration};
use futures::{StreamExt, stream::FuturesUnordered};
use horizon::Horizon;
use leaders::Leaders;
use observer::{Observer, Shortcut};
use resend::OpenVotes;
use septet_follower::{
    Chain, Head, Node,
    runtime::{Reader, Runtime},
};
use septet_ledger::{Affairs, Progress, Site};
use simplex::{EngineRuntime, TolerantBlocker};
use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};
use timer::{Surroundings, ViewTimer};

/// An engine, the alarm of its journal, and that journal.
type Running<E> = (Handle<()>, Alarm, Arc<Sections<E>>);
type EpochChannels = [(SubSender<Sending>, SubReceiver<PublicKey>); 3];

/// Vote journals of so many epochs before the stored one are looked for and removed at start.
const STALE_JOURNALS: u64 = 8;
/// Each message in the voter's mailbox can cost a flush. Those beyond so many wait in a queue that
/// drops what a later finalization covers, so an engine on a slow disk trails by few views.
const MAILBOX_SIZE: NonZeroUsize = NZUsize!(8);

pub struct Consensus<E: Runtime> {
    pub ctx: E,
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub gate: Arc<VoteGate>,
    pub dates: Arc<Dates>,
    pub hooks: Arc<dyn VoterHooks>,
    pub finalizations: Arc<Finalizations>,
    pub likely: Arc<Likely>,
    pub budgets: Arc<Budgets>,
    pub links_made: Reader<BTreeMap<Site, u64>>,
    pub health: Arc<PeerHealth>,
    pub keyring: Arc<Keyring>,
    pub blocks: Arc<Blocks>,
    pub mempool: Arc<Mempool>,
    pub blocker: LinkBlocker,
    /// Of the store. A file of votes grows by no more than that either.
    pub segment_bytes: u64,
}

impl<E: Runtime> Consensus<E> {
    /// Runs an engine for each epoch in which this incarnation is in force.
    pub async fn run(self, channels: [RawChannel; 3]) -> anyhow::Result<()> {
        // An engine cuts off any peer that sends it a message of another epoch.
        let mut muxes = channels.map(|(sender, receiver)| {
            let (muxer, handle) = Muxer::new(self.ctx.child("mux"), sender, receiver);
            muxer.start();
            handle
        });
        self.follow_until_gate_opens(&mut muxes).await?;

        self.health.note_started();
        let health = self.health.clone();
        self.ctx.child("probe").spawn(move |ctx| async move { health.probe_disk(ctx).await });
        let mut engines: BTreeMap<u64, Running<E>> = BTreeMap::new();
        let mut ahead: Option<(u64, EpochChannels)> = None;
        let mut is_first = true;
        let mut cleaned_below = self.stored_epoch().saturating_sub(STALE_JOURNALS);
        loop {
            let (Head { progress, affairs, .. }, stored_epoch) =
                (self.chain.head.get(), self.stored_epoch());
            let epoch = progress.epoch;
            if ahead.as_ref().is_none_or(|ahead| ahead.0 <= epoch) {
                let channels = match ahead.take().filter(|ahead| ahead.0 == epoch) {
                    Some((_, channels)) => channels,
                    None => open(&mut muxes, epoch).await?,
                };
                // The first votes of the next epoch come from peers that get there sooner.
                ahead = Some((epoch + 1, open(&mut muxes, epoch + 1).await?));
                if let Some(scheme) = self.scheme(&progress, &affairs)? {
                    let alarm = Alarm::default();
                    let sections = Arc::new(self.open_journal(epoch, &alarm).await?);
                    let at = (&progress, &affairs, std::mem::take(&mut is_first));
                    let engine = self.engine(at, scheme, sections.clone(), channels);
                    engines.insert(epoch, (engine, alarm, sections));
                } else {
                    self.mempool.begin_term(None);
                    let observer = self.observer(&progress, &affairs, channels);
                    self.ctx.child("observing").spawn(|_| observer);
                }
            }
            // An engine takes a moment to end, and may yet find its journal gone. So its alarm
            // is dropped with it.
            for (ended, (engine, _, sections)) in engines.extract_if(..stored_epoch, |_, _| true) {
                sections.close();
                engine.abort();
                self.health.pacemaker(|it| it.end_epoch(ended));
            }
            // The epoch just before is left, since its engine may not have let go of it yet.
            while cleaned_below + 1 < stored_epoch {
                let _absent = self.ctx.remove(&journal_of(cleaned_below), None).await;
                cleaned_below += 1;
            }
            let mut alarms: FuturesUnordered<_> =
                engines.values().map(|(_, alarm, _)| alarm.clone().raised()).collect();
            let raised = async {
                match alarms.next().await {
                    Some(error) => error,
                    None => std::future::pending().await,
                }
            };
            let current = async {
                match engines.get_mut(&epoch) {
                    Some((engine, ..)) => drop(engine.await),
                    None => std::future::pending().await,
                }
            };
            let is_later = |progress: &Progress| progress.epoch > stored_epoch;
            select! {
                error = raised => return Err(error),
                _ = current => bail!("the ordering engine of epoch {epoch} stopped"),
                _ = self.chain.head.until(|head| head.progress.epoch > epoch) => {},
                _ = self.chain.stored.until(|v| v.as_ref().is_some_and(|v| is_later(&v.state().progress))) => {},
            }
        }
    }

    /// A replica that waits for a late witness follows the log meanwhile. Otherwise its warden could
    /// delete no predecessor's data, and each recovery would leave a copy of the zone behind.
    async fn follow_until_gate_opens(
        &self,
        muxes: &mut [MuxHandle<Sending>; 3],
    ) -> anyhow::Result<()> {
        let mut opened = std::pin::pin!(self.gate.opened());
        select! {
            _ = &mut opened => return Ok(()),
            _ = self.follow_to_rejoin() => {},
            _ = self.gate.closed_by_late_witness() => {},
        }
        loop {
            let Head { progress, affairs, .. } = self.chain.head.get();
            let channels = open(muxes, progress.epoch).await?;
            select! {
                _ = &mut opened => return Ok(()),
                _ = self.observer(&progress, &affairs, channels) => {},
            }
        }
    }

    /// Takes a replica that waits to rejoin into its peers' epoch, which may have no seal. Never ends.
    async fn follow_to_rejoin(&self) {
        loop {
            self.ctx.sleep(self.node.timing.retry).await;
            let trails = self.gate.rejoining().trails_by_an_epoch;
            let newest = || {
                self.finalizations.newest_for_head(&mut self.ctx.child("floor"), &self.chain.head)
            };
            if let Some(proposal) = trails.then(newest).flatten().map(|it| it.proposal) {
                let (epoch, view) = (proposal.round.epoch().get(), proposal.round.view().get());
                self.blocks.finalize(epoch, view, proposal.payload.0);
            }
        }
    }

    async fn open_journal(&self, epoch: u64, alarm: &Alarm) -> anyhow::Result<Sections<E>> {
        let keeper = Arc::new(EpochKeeper { gate: self.gate.clone(), epoch });
        let file_bytes = self.segment_bytes.min(crate::votes::journal::FILE_BYTES);
        let journal = VoteJournal::open(self.ctx.child("votes"), epoch, file_bytes, keeper);
        Ok(Sections::new(self.ctx.child("sections"), journal.await?, alarm.clone()))
    }

    /// Follows the epoch of `progress` without a vote, until it has ended.
    fn observer(
        &self,
        progress: &Progress,
        affairs: &Affairs,
        channels: EpochChannels,
    ) -> impl Future<Output = ()> + use<E> {
        let (epoch, [votes, proofs, _]) = (progress.epoch, channels);
        let (head, blocks) = (self.chain.head.clone(), self.blocks.clone());
        let finalizations = self.finalizations.clone();
        let likely = self.node.timing.fences_early().then(|| self.likely.clone());
        let scheme = Scheme::verifier(&progress.anchor, &affairs.roster);
        let ctx = self.ctx.child("observer");
        async move {
            select! {
                _ = Observer::new(ctx, scheme, epoch).run(votes.1, proofs.1, (&blocks, &finalizations), likely.as_deref()) => {},
                _ = head.until(|head| head.progress.epoch > epoch) => {},
            }
        }
    }

    /// What this incarnation votes with in `epoch`, if it votes there.
    fn scheme(
        &self,
        &Progress { epoch, anchor, .. }: &Progress,
        Affairs { roster, .. }: &Affairs,
    ) -> anyhow::Result<Option<Scheme>> {
        let Node { site, identity, .. } = &*self.node;
        let Some(card) = roster.card(*site).filter(|card| card.member.identity == *identity) else {
            return Ok(None);
        };
        match self.keyring.voting_key(&card.member.voting_key) {
            Ok(key) => {
                let began = self.blocks.get(&anchor).map(|it| (it.block.epoch, it.block.view));
                let rejoined = self.gate.rejoined_in(epoch, began)?;
                let scheme = Scheme::signer(&anchor, roster, *site, key);
                Ok(scheme.map(|scheme| scheme.rejoined_in(rejoined)))
            }
            // The epoch has ended since the caller looked, and its key is erased.
            Err(_) if self.stored_epoch() > epoch => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn stored_epoch(&self) -> u64 {
        self.chain.stored_epoch()
    }

    /// It `is_first` if this process has run no engine before.
    fn engine(
        &self,
        (progress, affairs, is_first): (&Progress, &Affairs, bool),
        scheme: Scheme,
        sections: Arc<Sections<E>>,
        [votes, certificates, repairs]: EpochChannels,
    ) -> Handle<()> {
        let (epoch, timing) = (progress.epoch, &self.node.timing);
        tracing::info!(
            epoch,
            height = progress.height,
            leader = affairs.schedule.leader(1),
            "voting"
        );
        let leaders = Leaders::new(&self.chain.head, epoch, affairs, scheme.participants());
        let around = Surroundings {
            node: self.node.clone(),
            chain: self.chain.clone(),
            dates: self.dates.clone(),
            budgets: self.budgets.clone(),
            health: self.health.clone(),
            mempool: self.mempool.clone(),
        };
        let timer = Arc::new(ViewTimer::new(around, leaders.clone(), epoch));
        if let Some(last) = self.blocks.get(&progress.anchor) {
            self.health.pacemaker(|it| it.note_last_block(last.round()));
        }
        let ctx = self.ctx.child("epoch").with_attribute("number", epoch);
        let parts = ((self.node.clone(), self.blocks.clone()), (leaders.clone(), timer.clone()));
        let open_votes = Arc::new(OpenVotes::new(parts.0, parts.1, epoch));
        let voter = Voter::new(ctx.child("voter"), self, &leaders, &timer, &open_votes);
        // After a rejoin, fewer than f + 1 signers of the last certificate may be left.
        let rejoined_view = scheme.rejoined_view().unwrap_or(0);
        let copies = voter.copies();
        let horizon = Arc::new(Horizon {
            scheme: scheme.clone(),
            timer: timer.clone(),
            rejoined_view,
            copies,
            straggler: self.gate.straggler.clone(),
            hidden_since: Default::default(),
        });
        let outlet = Outlet::new(sections.clone(), &scheme);
        let sender = outlet.sender(Channel::RepeatedVotes, votes.0.clone());
        let stragglers = voter.stragglers();
        let links_made = stragglers.returns.reader();
        let repeats =
            (outlet.sender(Channel::Certificates, certificates.0.clone()), sender.clone());
        let (health, me, new_links) =
            (self.health.clone(), self.node.site, self.links_made.clone());
        let members = leaders.clone();
        let repairs = (outlet.sender(Channel::Repairs, repairs.0), horizon.repairs(repairs.1));
        let certificates = (
            outlet.sender(Channel::Certificates, certificates.0),
            horizon.certificates(certificates.1),
        );
        let floor = self.finalizations.floor(&mut ctx.child("floor"), progress, &scheme);
        let observer = Observer::new(ctx.child("shortcut"), scheme.clone(), epoch);
        let (blocks, finalizations) = (self.blocks.clone(), self.finalizations.clone());
        let inner = Shortcut { inner: certificates.1, observer, blocks, finalizations };
        let (finalizations, identity) = (self.finalizations.clone(), self.node.identity);
        let certificates =
            (certificates.0, Reminder { inner, finalizations, identity, epoch, view: 0 });
        let votes = (outlet.sender(Channel::Votes, votes.0), votes.1);
        let config = Config {
            scheme: scheme.noting(sections.unsent()),
            elector: leaders,
            blocker: TolerantBlocker::new(self.blocker.clone(), self.node.clone()),
            automaton: voter.clone(),
            relay: voter.clone(),
            reporter: outlet.reporter(voter),
            track_historical_votes: false,
            strategy: Sequential,
            partition: journal_of(epoch),
            mailbox_size: MAILBOX_SIZE,
            epoch: Epoch::new(epoch),
            floor,
            replay_buffer: crate::votes::journal::BUFFER_BYTES,
            write_buffer: crate::votes::journal::BUFFER_BYTES,
            page_cache: crate::votes::journal::page_cache(),
            leader_timeout: simplex::PROPOSAL_TIMEOUT,
            certification_timeout: simplex::VIEW_TIMEOUT,
            timeout_retry: timing.retry,
            view_retention: ViewDelta::new(8),
            // A new engine has heard nobody, and would split the vote on a far leader.
            skip: SkipPolicy::Disabled,
            fetch_timeout: NonZeroDuration::new_panic(timing.exchange),
            fetch_retry_delay: timing.pace,
            // The application forwards, also blocks that are certified after their view.
            forward: ForwardPolicy::Disabled,
        };
        let chain = self.chain.clone();
        let ctx = EngineRuntime::new(ctx.child("simplex"), timer, sections.clone());
        // As children of the engine's context, these tasks end with the engine.
        ctx.child("resend")
            .spawn(|ctx| async move { open_votes.resend(&ctx, sender, links_made).await });
        ctx.child("stragglers").spawn(move |ctx| async move {
            futures::join!(
                stragglers.count_returns(&ctx, (&health, &members), new_links, is_first),
                stragglers.resend(&ctx, (me, &members), repeats.0, repeats.1)
            )
        });
        ctx.child("flushes").spawn(|_| async move { sections.run(&chain).await });
        Engine::new(ctx, config).start(votes, certificates, repairs)
    }
}

async fn open(
    [votes, certificates, repairs]: &mut [MuxHandle<Sending>; 3],
    epoch: u64,
) -> anyhow::Result<EpochChannels> {
    let opened = futures::try_join!(
        votes.register(epoch),
        certificates.register(epoch),
        repairs.register(epoch)
    );
    opened.map(Into::into).context("the peer links have failed")
}
