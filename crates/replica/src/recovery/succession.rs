//! A replica's side of a recovery (DESIGN.md, section 6): it tells its warden where it stands in
//! the roster, and takes its ticket to the peers.

use super::numbers::proof_that_number_is_taken;
use crate::{outage::Watcher, publish::Freshness, secrets::Keyring, vote_gate::VoteGate};
use commonware_runtime::Clock;
use futures::{StreamExt, stream::FuturesUnordered};
use septet_follower::{
    Chain, Node, Peers,
    runtime::{Clocked, Runtime, Watched},
    sync::{Source, Transfers, repeat, snapshot},
};
use septet_ledger::{
    Affairs, Candidacy, CannotVote, DelaysProof, MAX_INCARNATION_STEP, Member, Notice, ProblemKind,
    RosterProof, SiteCard, Statement, Tenure, Version,
    handover::{Report, Standing, StoredSeal},
};
use septet_protocol::wire::{Reply, Request};
use std::{sync::Arc, time::Duration};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// How often a replica that has no version looks whether any peer has one.
const SOURCE_INTERVAL: Duration = Duration::from_secs(2);
/// How often a replica shows its warden a seal, for which its ticket or the deletion of older data may wait.
const HISTORY_INTERVAL: Duration = Duration::from_secs(1);
/// How often a candidate looks again whether it may ask for its ticket.
const READY_INTERVAL: Duration = Duration::from_secs(1);

/// The stages that it reports on.
pub struct Succession {
    /// It had no ticket when its process began.
    pub is_new: bool,
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub peers: Arc<Peers>,
    pub transfers: Arc<Transfers>,
    pub gate: Arc<VoteGate>,
    pub keyring: Arc<Keyring>,
    pub freshness: Arc<Freshness>,
    pub watcher: Arc<Watcher>,
    pub feed: Option<Arc<septet_mirror::Feed>>,
}

impl Succession {
    /// Tells `report` of every change in its standing, for as long as it runs.
    pub async fn report_to(&self, ctx: impl Runtime, report: impl Fn(Report)) {
        let ctx = Clocked::steady(ctx, self.node.uptime.clone());
        let founded = async {
            let offers =
                snapshot::survey(&ctx, &self.transfers, snapshot::part_limit(&self.transfers))
                    .await;
            if !offers.iter().any(|(_, summary)| summary.seal.claim.whole) {
                report(Report::TooEarly);
            }
        };
        let sourceless = async {
            while self.chain.stored.get().is_none() {
                ctx.sleep(SOURCE_INTERVAL).await;
                let wants_all =
                    self.chain.stored.get().is_none() && self.chain.fetched.get().is_some();
                if wants_all
                    && snapshot::survey(
                        &ctx,
                        &self.transfers,
                        snapshot::part_limit(&self.transfers),
                    )
                    .await
                    .is_empty()
                {
                    report(Report::NoSource);
                }
            }
        };
        let voting = async {
            self.gate.has_voted().until(|has_voted| *has_voted).await;
            report(Report::Voting);
        };
        let lost = async {
            commonware_macros::select! {
                _ = self.gate.has_lost_files().until(|has_lost| *has_lost) => {},
                _ = self.gate.has_rejoined().until(|has_rejoined| *has_rejoined) => {},
            }
            report(Report::FilesLost);
        };
        let forked = async {
            let theirs = self.gate.forked_seal().wait(|seal| seal.clone()).await;
            let proof = septet_ledger::ForkProof::of(&*self.chain.sealed.after(0).await, theirs);
            proof
                .iter()
                .for_each(|proof| report(Report::Forked(septet_protocol::encode(proof).into())));
        };
        let forked_unloaded = async {
            let Some(own) = self.keyring.stored_seal.lock().clone() else { return };
            while self.chain.sealed.get().is_none() {
                if let Some(proof) =
                    septet_follower::sync::forks::compare(&ctx, &self.transfers, &own).await
                {
                    return report(Report::Forked(septet_protocol::encode(&proof).into()));
                }
                ctx.sleep(SOURCE_INTERVAL).await;
            }
        };
        let history = async {
            let mut height = 0;
            loop {
                let version = self.chain.stored.after(height).await;
                height = version.height();
                report(history_of(&version));
                drop(version);
                ctx.sleep(HISTORY_INTERVAL).await;
            }
        };
        let progress = async {
            while !self.chain.caught_up.get() {
                let fetched = self.chain.fetched.get();
                fetched.into_iter().for_each(|done| report(Report::Fetching(done)));
                ctx.sleep(PROGRESS_INTERVAL).await;
            }
        };
        let misnumbered = async {
            commonware_macros::select! {
                _ = self.chain.caught_up.until(|caught_up| *caught_up || !self.is_new) => {},
                proof = proof_that_number_is_taken(&ctx, &self.node, &self.peers, &self.transfers) => {
                    let proof = septet_protocol::encode(&proof).into();
                    report(Report::Standing(self.node.identity, proof));
                },
            }
        };
        let standing = Watched::new(None);
        let established = async {
            self.freshness.start_confirmed().await;
            // The pipeline notes the confirming block just before it moves the head past it. The
            // versions before that block are the only ones that a predecessor can have stored.
            let needed = self.chain.head.with(|head| head.version_height);
            self.chain.stored.after(needed.saturating_sub(1)).await;
            standing.until(|told| *told == Some(Standing::InForce)).await;
            self.chain.stored.get().inspect(|version| report(history_of(version)));
            report(Report::Established);
        };
        let roster = self.watch_roster(&ctx, &standing, &report);
        futures::join!(
            self.report_moves(&report),
            self.report_delays(&report),
            self.gate.report_watermarks(&ctx, || self.watcher.blocks.get().is_some(), &report),
            self.gate.serve_rereads(&ctx),
            founded,
            sourceless,
            voting,
            lost,
            forked,
            forked_unloaded,
            history,
            progress,
            misnumbered,
            roster,
            established
        );
    }

    async fn watch_roster(
        &self,
        ctx: &impl Runtime,
        told: &Watched<Option<Standing>>,
        report: &impl Fn(Report),
    ) {
        let charter = self.chain.stored.after(0).await.summary().charter;
        self.node.cluster.pin(charter.key);
        report(Report::Chartered(septet_protocol::encode(&charter).into()));
        self.chain
            .stored
            .until(|stored| stored.as_ref().is_some_and(|v| v.seal().claim.whole))
            .await;
        report(Report::Sealed);
        // On a full disk it never catches up, and answers marked all the same.
        let is_stuck = |fault: &Option<_>| fault.is_some_and(CannotVote::ends_leases);
        let caught_up = || self.chain.caught_up.until(|caught_up| *caught_up);
        commonware_macros::select! {
            _ = caught_up() => {},
            _ = self.gate.disk_fault().until(is_stuck) => if !self.chain.is_in_force() {
                caught_up().await;
            },
        }
        self.watcher.wait_for_absences(ctx).await;
        report(Report::Loaded);
        caught_up().await;
        // The store may still be on its way through older rosters, whose numbers would mislead the warden.
        let (mut height, mut asked_with) = (self.chain.sealed.height().saturating_sub(1), None);
        let mut siblings: Vec<(Member, bool)> = Vec::new();
        let keys = self.keyring.first_keys(self.node.incarnation);
        loop {
            // Without a quorum no new version comes, and the peers may have been slow to answer.
            let version = commonware_macros::select! {
                version = self.chain.stored.after(height) => version,
                _ = ctx.sleep(READY_INTERVAL) => {
                    self.chain.stored.after(0).await
                },
            };
            height = version.height();
            let (affairs, site_key) = (&version.state().affairs, self.node.card().site_key);
            let proof = || septet_protocol::encode(&RosterProof::of(&version)).into();
            let standing = self.standing_in(&version);
            if told.get() != Some(standing) {
                report(Report::Standing(self.node.identity, proof()));
                told.set(Some(standing));
            }
            let before = std::mem::take(&mut siblings);
            let others =
                affairs.incarnations_of(&site_key).filter(|it| it.identity != self.node.identity);
            // One that only an open resharing names is reported again when the roster can prove it.
            siblings.extend(others.map(|it| (*it, affairs.roster.names(&site_key, it))));
            let is_news = |(member, is_proven): &&(Member, bool)| {
                before.iter().all(|(known, was_proven)| {
                    known.identity != member.identity || was_proven < is_proven
                })
            };
            for (member, _) in siblings.iter().filter(is_news) {
                report(Report::Ticketed(*member, proof()));
            }
            // It asks once in each run, and again if the log has no use for that ticket any more.
            let needs_ticket = asked_with
                .is_none_or(|seal| self.is_void(affairs, seal) && !self.is_known(affairs));
            if let (Standing::Another(in_force), Some(member)) = (standing, keys)
                && (1..=MAX_INCARNATION_STEP)
                    .contains(&self.node.incarnation.saturating_sub(in_force))
                && needs_ticket
                && !self.peers.is_forked()
                && self.feed.as_ref().is_none_or(|it| it.is_ready_for_handover())
                && self.is_reachable(ctx, affairs).await
                && self.is_close_behind(ctx).await
                // What it has stored meanwhile may show that its number is taken.
                && self.chain.stored.get().is_some_and(|now| self.standing_in(&now) == standing)
            {
                let (cluster, identity) = (&self.node.cluster.id, self.keyring.identity());
                report(history_of(&version));
                report(Report::Ready(Candidacy::sign(
                    cluster,
                    self.node.site,
                    member,
                    identity,
                    version.seal(),
                )));
                asked_with = Some(height);
            }
        }
    }

    /// Hands `ticket` to every peer, again and again until a stored version shows it logged or void.
    pub async fn present(&self, ctx: impl Runtime, ticket: Notice) {
        let ctx = Clocked::steady(ctx, self.node.uptime.clone());
        let Statement::Ticket(Candidacy { member, seal, .. }) = &ticket.statement else { return };
        if member.identity != self.node.identity {
            return tracing::error!("the warden has signed a ticket for another's keys");
        }
        let is_settled =
            |affairs: &Affairs| self.is_known(affairs) || self.is_void(affairs, seal.claim.height);
        let settled =
            self.chain.stored.wait(|v| v.clone().filter(|v| is_settled(&v.state().affairs)));
        commonware_macros::select! {
            version = settled => match self.is_known(&version.state().affairs) {
                true => tracing::info!("recovery: ticket logged"),
                false => tracing::info!("recovery: ticket void"),
            },
            _ = self.hand_out(&ctx, &ticket) => {},
        }
    }

    /// Shows the warden each stored roster that has other machines than the last, so that a successor
    /// with no state finds its peers, and may call one that is pending.
    async fn report_moves(&self, report: &impl Fn(Report)) {
        let machines = |cards: &[SiteCard]| Vec::from_iter(cards.iter().map(|card| card.site_key));
        let (mut height, mut told) = (0, machines(&self.node.cluster.genesis.sites));
        loop {
            let version = self.chain.stored.after(height).await;
            height = version.height();
            let roster = &version.state().affairs.roster;
            let mut now = machines(&roster.sites);
            now.extend(roster.pending.as_ref().map(|pending| pending.card.site_key));
            if now != told {
                report(Report::Moved(septet_protocol::encode(&RosterProof::of(&version)).into()));
                told = now;
            }
        }
    }

    /// Shows the warden each table of delays that is ordered, so that it waits long enough for a
    /// replica that retires.
    async fn report_delays(&self, report: &impl Fn(Report)) {
        let mut told = None;
        loop {
            let is_news = |version: &Arc<Version>| version.state().affairs.delays != told;
            let version = self.chain.stored.wait(|it| it.clone().filter(is_news)).await;
            if let Some(proof) = DelaysProof::of(&version) {
                report(Report::Delays(septet_protocol::encode(&proof).into()));
            }
            told = version.state().affairs.delays.clone();
        }
    }

    fn standing_in(&self, version: &Version) -> Standing {
        let own = (self.node.incarnation, self.node.identity);
        Standing::of(&version.state().affairs.roster, &self.node.card().site_key, own)
    }

    fn is_known(&self, affairs: &Affairs) -> bool {
        affairs.incarnations().any(|(_, member)| member.identity == self.node.identity)
    }

    /// Whether the log would refuse a ticket of this machine whose seal has this height.
    fn is_void(&self, affairs: &Affairs, seal_height: u64) -> bool {
        seal_height < affairs.roster.min_seal_height(&self.node.card().site_key)
    }

    /// Rule: a new machine takes a site over only once its peers reach it. It can catch up and be dealt
    /// to by dialling out alone, and more than f such machines would leave no quorum to replace them.
    async fn is_reachable(&self, ctx: &impl Runtime, affairs: &Affairs) -> bool {
        let card = self.node.card();
        let is_pending = affairs.roster.tenure(&card.site_key) == Tenure::Pending;
        let is_reachable = !is_pending || self.is_reached_by_quorum(ctx).await;
        if is_reachable {
            self.node.problems.clear(ProblemKind::Unreachable);
        } else {
            let address = card.transfer_address(self.node.incarnation);
            let text =
                format!("too few sites reach this machine at {address}, so it does not take over");
            self.node.problems.raise(ProblemKind::Unreachable, text);
        }
        is_reachable
    }

    /// Whether it stores what its peers have sealed within the time of one view. One that lags more
    /// would stall the cluster if its vote were needed.
    async fn is_close_behind(&self, ctx: &impl Runtime) -> bool {
        let offers =
            snapshot::survey(ctx, &self.transfers, snapshot::part_limit(&self.transfers)).await;
        let Some((_, summary)) = offers.get(self.node.cluster.faults()) else { return false };
        commonware_macros::select! {
            _ = self.chain.stored.after(summary.seal.claim.height - 1) => true,
            _ = ctx.sleep(self.node.timing.exchange) => false,
        }
    }

    /// Hands a ticket to the peers, any of which can put it in a block. Never ends.
    async fn hand_out(&self, ctx: &impl Runtime, ticket: &Notice) {
        let request = || Request::Ticket(ticket.clone().into());
        repeat(ctx, &self.transfers, self.node.timing.exchange, request, |_, _| {}).await;
    }

    /// Whether so many peers reach this replica, at the address on the pending card, that they are a
    /// quorum with it.
    async fn is_reached_by_quorum(&self, ctx: &impl Runtime) -> bool {
        let reaches = |site| async move {
            let mut source = Source::new(ctx.child("call_back"), self.transfers.clone(), site);
            let request = || Request::CallBack { incarnation: self.node.incarnation };
            let reply =
                source.ask_either_port(request, snapshot::part_limit(&self.transfers)).await;
            matches!(reply, Ok(Reply::Identity(identity)) if identity == self.node.identity)
        };
        let (needed, calls) = (
            self.node.cluster.quorum() - 1,
            FuturesUnordered::from_iter(self.node.peers().map(reaches)),
        );
        calls.filter(|reaches| std::future::ready(*reaches)).take(needed).count().await == needed
    }
}

fn history_of(version: &Version) -> Report {
    Report::History(
        StoredSeal::of(version).map_or_else(Vec::new, |it| septet_protocol::encode(&it).into()),
    )
}
