//! Puts the stages together. Only this module and [`process`](crate::process) see all of them.

mod disk_failure;
mod stages;
mod status;
#[cfg(test)]
mod testing;

use crate::{
    consensus::{Likely, PeerHealth},
    control::Requests,
    dates::{Confirmation, Dates},
    inside::Conduct,
    mempool::{AckSigner, Mempool},
    net::Net,
    outage::{OutageState, Watcher},
    publish::{Findings, Freshness},
    recovery::Succession,
    secrets::{Keyring, Vault},
    unfit::OrUnfit,
    vote_gate::VoteGate,
    votes::Finalizations,
};
use anyhow::anyhow;
use bytes::Bytes;
use commonware_runtime::{Spawner, Supervisor};
use futures::future::{join, select_all};
use septet_follower::{
    Chain, Folders, Follower, Node,
    runtime::{self, Clocked, Date, Runtime, Uptime, Writer},
    store::{DataFolder, Room, SegmentFiles, Segments, StoreLimits},
    sync::server::Server,
};
use septet_ledger::{
    CannotVote, Cluster, MirrorCard, Notice, Site, SiteCard, Version,
    handover::Report,
    operators::{Mandate, Void},
};
use septet_mirror::Feed;
use septet_protocol::{outage::Policy, timing::as_ms};
use septet_server::{Exposed, ReplyTo, Serials, Verdict, tls::ServerKey};
use std::{
    net::IpAddr,
    sync::{Arc, OnceLock},
    time::Duration,
};

const MAX_REGISTRAR_CONNECTIONS: usize = 3_000;

/// What one incarnation needs to know.
pub struct Config {
    /// The cluster to which it belongs.
    pub cluster: Arc<Cluster>,
    /// Its site.
    pub site: Site,
    /// Its number at that site.
    pub incarnation: u64,
    /// The incarnation has no ticket yet, so no peer has heard from an earlier run of it.
    pub is_new: bool,
    /// Its secrets.
    pub vault: Arc<dyn Vault>,
    /// The site's other data folders, which it reads until its own holds a version that names it.
    pub sources: Vec<Arc<dyn DataFolder>>,
    /// The address for its peer ports.
    pub listen: IpAddr,
    /// [`septet_follower::Honest`], except in the lab.
    pub conduct: Arc<dyn Conduct>,
    /// The operator's choices about stale answers.
    pub policy: Policy,
    /// Where it keeps recent versions for the secondaries.
    pub serials: Arc<Serials>,
    /// The clock of its leases and timers.
    pub uptime: Uptime,
    /// The uptime that goes with its dates, if a time daemon may slew those.
    pub since_boot: Option<Uptime>,
    /// The clock of its blocks.
    pub date: Date,
    /// When its store begins a new segment or image.
    pub store_limits: StoreLimits,
    /// How much of its disk is free.
    pub room: Room,
}

/// One run of one incarnation.
pub struct Replica {
    pub(crate) follower: Arc<Follower>,
    pub(crate) node: Arc<Node>,
    pub(crate) chain: Arc<Chain>,
    pub(crate) dates: Arc<Dates>,
    pub(crate) finalizations: Arc<Finalizations>,
    pub(crate) gate: Arc<VoteGate>,
    pub(crate) outage: Arc<OutageState>,
    pub(crate) health: Arc<PeerHealth>,
    pub(crate) keyring: Arc<Keyring>,
    pub(crate) net: Arc<Net>,
    pub(crate) mempool: Arc<Mempool>,
    pub(crate) ack_signer: Arc<AckSigner>,
    pub(crate) watcher: Arc<Watcher>,
    pub(crate) highest_block: Arc<Writer<u64>>,
    pub(crate) folders: Folders,
    likely: Arc<Likely>,
    freshness: Arc<Freshness>,
    findings: Arc<Findings>,
    server: Arc<Server>,
    conduct: Arc<dyn Conduct>,
    exposed: Exposed,
    tls: ServerKey,
    listen: IpAddr,
    is_new: bool,
    awaited_feed: std::sync::OnceLock<Arc<Feed>>,
}

impl Replica {
    /// Reads its secrets. It can then be asked, but has nothing to say until it [runs](Self::run).
    pub fn new(config: Config) -> anyhow::Result<Self> {
        let Config { conduct, store_limits: limits, room, sources, .. } = config;
        let mut node = Node::new(config.cluster, config.site, config.uptime, config.date)?;
        let keyring = Arc::new(Keyring::open(config.vault).or_unfit()?);
        node.incarnation = config.incarnation;
        node.since_boot = config.since_boot.unwrap_or(node.since_boot);
        node.identity = keyring.identity().verifying_key().to_bytes();
        node.hooks = conduct.clone();
        let (links_made, highest_block) = (Writer::default(), Arc::new(Writer::default()));
        let follower = Arc::new(Follower::new(node, config.serials, links_made.reader()));
        let (node, chain) = (|| follower.node.clone(), || follower.chain.clone());
        let peers = || follower.peers.clone();

        let net = Arc::new(Net::new(node(), chain(), peers(), conduct.clone(), links_made));
        let dates = Arc::new(Dates::new(node(), chain()));
        let finalizations = Arc::<Finalizations>::default();
        let gate = Arc::new(VoteGate::new(
            &follower,
            dates.clone(),
            finalizations.clone(),
            keyring.peers_marks.clone(),
            highest_block.reader(),
            config.is_new,
        ));
        let ack_signer = Arc::new(AckSigner::new(node(), chain().stored.clone(), keyring.clone()));
        let disk_fault = gate.disk_fault().clone();
        let (findings, exposed) = (Arc::<Findings>::default(), Exposed::default());
        let mempool = Arc::new(Mempool::new(
            node(),
            chain(),
            dates.clone(),
            disk_fault,
            ack_signer.clone(),
            exposed.clone(),
        ));
        let outage = Arc::new(OutageState::new(
            node(),
            chain(),
            gate.clone(),
            finalizations.clone(),
            findings.released(),
        ));
        let watcher = Arc::new(Watcher {
            node: node(),
            chain: chain(),
            peers: peers(),
            transfers: follower.transfers.clone(),
            gate: gate.clone(),
            finalizations: finalizations.clone(),
            outage: outage.clone(),
            keyring: keyring.clone(),
            exposed: exposed.clone(),
            policy: config.policy,
            silent: findings.silent(),
            blocks: OnceLock::new(),
            lookout: Default::default(),
        });
        let requests = Requests {
            chain: chain(),
            hooks: conduct.clone(),
            gate: gate.clone(),
            outage: outage.clone(),
            mempool: mempool.clone(),
            keyring: keyring.clone(),
        };
        let health = Arc::new(PeerHealth::new(node()));
        Ok(Self {
            server: follower.server(Arc::new(requests), limits.chunk_bytes),
            node: node(),
            chain: chain(),
            follower,
            dates,
            finalizations,
            gate,
            outage,
            health,
            keyring,
            net,
            mempool,
            ack_signer,
            watcher,
            highest_block,
            folders: Folders {
                segments: OnceLock::new(),
                preloaded: Default::default(),
                limits,
                room,
                path: OnceLock::new(),
                closings: OnceLock::new(),
                sources,
            },
            likely: Arc::default(),
            freshness: Arc::default(),
            findings,
            conduct,
            exposed,
            tls: ServerKey::default(),
            listen: config.listen,
            is_new: config.is_new,
            awaited_feed: Default::default(),
        })
    }

    /// See [`Follower::use_cards`].
    pub fn use_cards(&self, cards: &[SiteCard]) {
        self.follower.use_cards(cards);
    }

    /// Says where the segments of a large zone are, before it runs.
    pub fn use_segments(&self, files: impl SegmentFiles) {
        self.folders.segments.get_or_init(|| Segments::new(files));
    }

    /// Passes on an administrator's word that the date is right, after a long stop.
    pub fn confirm_date(&self, confirmation: Confirmation) {
        self.dates.confirmation.get_or_init(|| confirmation);
    }

    /// Tells it, before it runs, what its warden has recalled, and that each vote is to wait for
    /// [`Self::send_vote`].
    pub fn expect_witness(&self, recalled: crate::Recalled) {
        self.gate.expect_witness(recalled);
    }

    /// See [`septet_ledger::handover::Order::SendVote`].
    pub fn send_vote(&self, number: u64) {
        self.gate.send_vote(number);
    }

    /// Passes on an administrator's word that the disk was not restored, which a witness outweighs, and
    /// that the cluster has no successor.
    pub fn confirm_disk(&self) {
        self.gate.confirm_disk();
        self.outage.confirm_no_successor();
    }

    /// Tells it since which uptime its warden has run without a pause.
    pub fn note_vigil(&self, since: Duration) {
        let vigil = septet_server::Vigil::kept(since, (self.node.since_boot)());
        *self.dates.vigil.lock() = Some(vigil);
    }

    /// Tells it from which boot of which machine its uptime counts.
    pub fn note_boot(&self, boot_id: u32) {
        self.dates.boot_id.get_or_init(|| boot_id);
    }

    /// Holds an order of the operators for the leader, if the order is in force by its own date.
    pub fn order(&self, mandate: &Mandate) -> Result<(), Void> {
        self.mempool.check_order(mandate)?;
        if self.stored().is_some_and(|it| it.state().bars_order(&mandate.proposal.action)) {
            return Err(Void::Barred);
        }
        self.mempool.order(mandate);
        Ok(())
    }

    /// From this size of the state on, it has no part in ordering updates. Only the first call counts.
    pub fn limit_state(&self, bytes: u64) {
        self.mempool.limit_state(bytes);
    }

    /// Tells it, before it runs, that it will [call its predecessors](Self::tell_predecessors).
    ///
    /// Rule: a founding incarnation shows nothing until the old sites in reach have stopped answering.
    /// Three of those could otherwise agree on a lower serial than it has shown.
    pub fn expect_predecessors(&self) {
        let mut founders = self.node.cluster.genesis.sites.iter();
        self.freshness
            .withhold_versions(founders.any(|it| it.member.identity == self.node.identity));
    }

    /// Keeps the sites of the cluster before this one from answering, and asks them in an outage
    /// whether this one has been given up too.
    pub async fn tell_predecessors(
        &self,
        ctx: impl Runtime,
        predecessors: septet_ledger::rescue::Predecessors,
    ) {
        let transfers = &self.follower.transfers;
        transfers.ask_predecessors(predecessors.sites.clone());
        let on_told = || self.freshness.withhold_versions(false);
        septet_follower::sync::seal_watch::keep_telling(&ctx, transfers, &predecessors, on_told)
            .await;
    }

    /// What queries see.
    pub fn exposed(&self) -> &Exposed {
        &self.exposed
    }

    /// What serves the `admitted` mirrors, once it is [run](Feed::run).
    pub fn feed(&self, admitted: &[MirrorCard], lower_priority: fn()) -> Feed {
        let identity = self.keyring.identity();
        Feed::new(&self.follower, identity, self.exposed.clone(), admitted, lower_priority)
    }

    /// If it is a candidate, has it wait for the mirrors of `feed` before it asks for its ticket.
    pub fn wait_for_mirrors(&self, feed: &Arc<Feed>) {
        if self.is_new {
            self.awaited_feed.get_or_init(|| feed.clone()).hold_back();
        }
    }

    /// How its server is to run: under its voting key, and behind its conduct's edge.
    pub fn server_options(&self) -> septet_server::Options {
        let (tls, edge) = (self.tls.clone(), self.conduct.edge());
        let serials = self.follower.serials.clone();
        let mut options = septet_server::Options { tls, edge, serials, ..Default::default() };
        let transfers = self.follower.transfers.clone();
        options.is_site = Some(Box::new(move |host| transfers.knows_site_at(host)));
        // Each registrar keeps a connection, and all of them may come through one gateway.
        let registrars = self.node.cluster.genesis.registrars.len();
        options.limits.tcp_connections_per_source += registrars.min(MAX_REGISTRAR_CONNECTIONS);
        options
    }

    /// Its newest version on disk.
    pub fn stored(&self) -> Option<Arc<Version>> {
        self.chain.stored.get()
    }

    /// Takes an update from a client. NOERROR is this replica's acknowledgment.
    pub fn submit(&self, update: Bytes) -> impl Future<Output = Verdict> + use<> {
        let reply = self.submit_for_batch(update);
        self.mempool.check_waiting();
        reply
    }

    /// As [`Self::submit`], but the update may wait a little, to be checked together with others.
    pub fn submit_for_batch(&self, update: Bytes) -> impl Future<Output = Verdict> + use<> {
        let (to, reply) = ReplyTo::alone();
        self.submit_to(update, to);
        async move { reply.await.verdict }
    }

    pub(crate) fn submit_to(&self, update: Bytes, reply: ReplyTo) {
        self.mempool.submit(update, reply, as_ms(runtime::steady(&self.node.uptime)));
    }

    /// Whether a client already waits here for this update.
    pub fn is_awaited(&self, update: &Bytes) -> bool {
        self.mempool.is_awaited(update)
    }

    /// Whether a site, present or pending, is at `address`.
    pub(crate) fn is_site(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        self.chain.head.with(|head| head.affairs.roster.cards().any(|card| card.host == address))
    }

    /// Tells it that no earlier run or incarnation of its site is running any more. After a restart
    /// it releases no version until then, unless a quorum has released its handover.
    pub fn alone(&self) {
        self.freshness.alone();
    }

    /// Gives its leases back, so that nobody waits for them to run out. It vouches for
    /// nothing afterwards.
    pub async fn surrender(&self) {
        let disk_fault = self.gate.disk_fault();
        commonware_macros::select! {
            _ = self.freshness.surrender() => {},
            _ = disk_fault.until(|fault| fault.is_some_and(CannotVote::ends_leases)) => {},
            _ = self.gate.has_lost_files().until(|has_lost| *has_lost) => {},
        }
    }

    /// Tells `report` of every change in its standing, for as long as it runs.
    pub async fn report_to(&self, ctx: impl Runtime, report: impl Fn(Report)) {
        self.succession().report_to(ctx, report).await;
    }

    /// Hands `ticket` to every peer, again and again until a stored version shows it logged or void.
    pub async fn present(&self, ctx: impl Runtime, ticket: Notice) {
        self.gate.candidate.lock().ticket = Some(ticket.clone());
        self.succession().present(ctx, ticket).await;
    }

    fn succession(&self) -> Succession {
        Succession {
            is_new: self.is_new,
            node: self.node.clone(),
            chain: self.chain.clone(),
            peers: self.follower.peers.clone(),
            transfers: self.follower.transfers.clone(),
            gate: self.gate.clone(),
            keyring: self.keyring.clone(),
            freshness: self.freshness.clone(),
            watcher: self.watcher.clone(),
            feed: self.awaited_feed.get().cloned(),
        }
    }

    /// Runs until something fails that a replica must not survive, such as a write. If the disk
    /// takes no writes then, it stays for the sake of an outage, and returns only when the disk does.
    pub async fn run<E: Runtime>(self: Arc<Self>, ctx: E) -> anyhow::Error {
        let (ctx, replica) = (Clocked::steady(ctx, self.node.uptime.clone()), self.clone());
        // It outlasts the stages, which a failing disk ends.
        let watcher = self.watcher.clone();
        ctx.child("outage").dedicated().spawn(move |ctx| async move {
            join(watcher.watch_seals(&ctx.child("seals")), watcher.watch_for_outage(ctx)).await
        });
        // When this task ends, the runtime aborts all that were started under it.
        let stages = ctx
            .child("stages")
            .dedicated()
            .spawn(move |ctx| async move { select_all(replica.start(&ctx).await?).await.0? });
        let failure = match stages.await {
            Ok(Err(error)) => error,
            Ok(Ok(())) | Err(_) => anyhow!("one of the replica's tasks has ended"),
        };
        self.wait_for_disk(&ctx, &failure).await;
        failure
    }
}
