//! Puts the stages together.

mod disk_failure;

use crate::{
    Conduct, Date, Runtime,
    clock::{self, Clocked},
    consensus::{Blocks, Order},
    execute::{Pipeline, Stages},
    mempool::{Intake, Notary, Reply},
    meter::Meter,
    net::{budget::Budgets, links},
    publish::{Exposer, Freshness, Uptime},
    secrets::{Keyring, Vault},
    shared::{Head, Shared},
    signing::{Resharer, Signer},
    store::{self, DataFolder, Found, Loader, Room, Store, StoreLimits},
    sync::{History, deltas::Follower, server, snapshot},
    unfit::OrUnfit,
    watched::Watched,
};
use anyhow::anyhow;
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_runtime::{Handle, Spawner, Supervisor};
use futures::future::{join, select_all};
use septet_ledger::{
    Affairs, CannotVote, Cluster, Delays, DiskState, Phase, ProblemKind, Progress, Site, SiteCard,
    State, Status, Version,
    operators::{Mandate, Void},
};
use septet_protocol::{Timing, leases::Fence, outage::Policy, timing::as_ms};
use septet_server::{Exposed, Serials, Verdict, tls::ServerKey};
use std::{
    net::IpAddr,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::sync::mpsc;

const MAX_REGISTRAR_CONNECTIONS: usize = 3_000;

/// Finalized blocks, or replies from peers, that may wait for the pipeline.
const PIPELINE_QUEUE: usize = 16;
const FETCH_AGAIN: Duration = Duration::from_millis(500);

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
    /// [`crate::Honest`], except in the lab.
    pub conduct: Arc<dyn Conduct>,
    /// The operator's choices about stale answers.
    pub policy: Policy,
    /// Where it keeps recent versions for the secondaries.
    pub serials: Arc<Serials>,
    /// The clock of its leases and timers.
    pub uptime: Uptime,
    /// The clock of its blocks.
    pub date: Date,
    /// When its store begins a new segment or image.
    pub store_limits: StoreLimits,
    /// How much of its disk is free.
    pub room: Room,
}

/// One run of one incarnation.
pub struct Replica {
    pub(crate) shared: Arc<Shared>,
    pub(crate) keyring: Arc<Keyring>,
    pub(crate) intake: Arc<Intake>,
    pub(crate) notary: Arc<Notary>,
    pub(crate) freshness: Arc<Freshness>,
    exposed: Exposed,
    tls: ServerKey,
    pub(crate) policy: Policy,
    pub(crate) uptime: Uptime,
    pub(crate) listen: IpAddr,
    store_limits: StoreLimits,
    room: Room,
    /// The data folder, unless it is simulated.
    pub(crate) folder: OnceLock<std::path::PathBuf>,
    pub(crate) server: Arc<server::Server>,
    /// Once they are loaded, with the height that earlier runs are known to have stored.
    pub(crate) blocks: OnceLock<(Arc<Blocks>, u64)>,
    sources: Vec<Arc<dyn DataFolder>>,
    is_new: bool,
}

type Task = Handle<anyhow::Result<()>>;

impl Replica {
    /// Reads its secrets. It can then be asked, but has nothing to say until it [runs](Self::run).
    pub fn new(config: Config) -> anyhow::Result<Self> {
        let Config {
            cluster,
            site,
            incarnation,
            is_new,
            vault,
            sources,
            listen,
            conduct,
            policy,
            serials,
            uptime,
            date,
            store_limits,
            room,
        } = config;
        anyhow::ensure!(cluster.group.contains(site), "the genesis file has no site {site}");
        let keyring = Arc::new(Keyring::open(vault).or_unfit()?);
        let affairs = Affairs::at_genesis(&cluster);
        let level = cluster.genesis.first_level();
        let progress = Progress { anchor: cluster.id, level, ..Progress::default() };
        let card = affairs.roster.card(site).expect("checked above").clone();
        let shared = Arc::new(Shared {
            site,
            card: card.into(),
            incarnation,
            identity: keyring.identity().verifying_key().to_bytes(),
            timing: Timing::new(&cluster.genesis.settings),
            date,
            dates: Default::default(),
            conduct,
            head: Watched::new(Head { progress, affairs, version_height: 0 }),
            notarized: Watched::default(),
            sealed: Watched::default(),
            stored: Watched::default(),
            serials,
            has_surveyed: Watched::default(),
            caught_up: Watched::default(),
            disk_is_sound: Watched::default(),
            may_vote: Watched::default(),
            peers_marks: keyring.peers_marks.clone(),
            vouched_at_ms: Watched::default(),
            finalizations: Default::default(),
            rejoining: Default::default(),
            witnessed: crate::vote_gate::fitness::witness::Witnessed::new(is_new),
            has_rejoined: Watched::default(),
            highest_block: Default::default(),
            disk_fault: Watched::default(),
            has_lost_files: Watched::default(),
            journaled_view: Default::default(),
            has_voted: Watched::default(),
            released: Watched::default(),
            outage: Default::default(),
            allowance: Default::default(),
            fetched: Default::default(),
            silent: Default::default(),
            seen_as: Default::default(),
            returns: Default::default(),
            slowness: Default::default(),
            round_trips: Default::default(),
            forked: Default::default(),
            forked_seal: Watched::default(),
            budgets: Budgets::new(cluster.faults()),
            links_made: Watched::default(),
            meter: Meter::new(uptime.clone()),
            known_seals: Default::default(),
            peers_seal: Default::default(),
            problems: Default::default(),
            transferred_bytes: Default::default(),
            lies: Default::default(),
            suspicions: Default::default(),
            passed_over: Default::default(),
            cluster,
        });
        let (freshness, exposed) = Default::default();
        let notary = Arc::new(Notary::new(shared.clone(), keyring.clone()));
        let intake = Arc::new(Intake::new(shared.clone(), notary.clone()));
        let server =
            Arc::new(server::Server::new(shared.clone(), intake.clone(), store_limits.chunk_bytes));
        Ok(Self {
            shared,
            keyring,
            intake,
            notary,
            freshness,
            exposed,
            tls: ServerKey::default(),
            policy,
            uptime,
            listen,
            store_limits,
            room,
            folder: OnceLock::new(),
            server,
            blocks: OnceLock::new(),
            sources,
            is_new,
        })
    }

    /// Replaces the cards of the genesis file with newer ones, before the replica runs. Its own
    /// site's says which machine this is. The others say where to fetch a first version.
    pub fn use_cards(&self, cards: &[SiteCard]) {
        self.shared.head.update(|head| {
            for card in &mut Arc::make_mut(&mut head.affairs.roster).sites {
                *card = cards.iter().find(|new| new.id == card.id).unwrap_or(card).clone();
            }
        });
        if let Some(own) = cards.iter().find(|card| card.id == self.shared.site) {
            *self.shared.card.lock() = own.clone();
        }
    }

    /// Passes on an administrator's word that the date is right, after a long stop.
    pub fn confirm_date(&self, confirmation: crate::Confirmation) {
        self.shared.dates.confirmation.get_or_init(|| confirmation);
    }

    /// Tells it since which uptime its warden has run without a pause.
    pub fn note_vigil(&self, since: Duration) {
        let vigil = septet_server::Vigil::kept(since, self.shared.meter.now());
        *self.shared.dates.vigil.lock() = Some(vigil);
    }

    /// Tells it from which boot of which machine its uptime counts.
    pub fn note_boot(&self, boot_id: u32) {
        self.shared.dates.boot_id.get_or_init(|| boot_id);
    }

    /// Holds an order of the operators until it leads, if the order is in force by its own date.
    pub fn order(&self, mandate: &Mandate) -> Result<(), Void> {
        let roster = self.shared.head.with(|head| head.affairs.roster.clone());
        mandate.check(&self.shared.cluster, &roster, self.shared.date_ms() / 1000)?;
        let level = self.shared.head.with(|head| head.progress.level);
        mandate.proposal.action.check_level(&self.shared.cluster, level)?;
        self.intake.order(mandate);
        Ok(())
    }

    /// From this size of the state on, it has no part in ordering updates. Only the first call counts.
    pub fn limit_state(&self, bytes: u64) {
        self.intake.limit_state(bytes);
    }

    /// What queries see.
    pub fn exposed(&self) -> &Exposed {
        &self.exposed
    }

    /// How its server is to run: under its voting key, and behind its conduct's edge.
    pub fn server_options(&self) -> septet_server::Options {
        let (tls, edge) = (self.tls.clone(), self.shared.conduct.edge());
        let serials = self.shared.serials.clone();
        let mut options = septet_server::Options { tls, edge, serials, ..Default::default() };
        // Each registrar keeps a connection, and all of them may come through one gateway.
        let registrars = self.shared.cluster.genesis.registrars.len();
        options.limits.tcp_connections_per_source += registrars.min(MAX_REGISTRAR_CONNECTIONS);
        options
    }

    /// Its newest version on disk.
    pub fn stored(&self) -> Option<Arc<Version>> {
        self.shared.stored.get()
    }

    /// Takes an update from a client. NOERROR is this replica's acknowledgment.
    pub fn submit(&self, update: Bytes) -> impl Future<Output = Verdict> + use<> {
        let reply = self.submit_for_batch(update);
        self.intake.check_waiting();
        async move { reply.await.0 }
    }

    /// As [`Self::submit`], but the update may wait a little, to be checked together with others.
    /// Also says whether this was the first sender of a genuine, undecided update.
    pub fn submit_for_batch(&self, update: Bytes) -> impl Future<Output = (Verdict, bool)> + use<> {
        let reply = self.intake.submit(update, as_ms(clock::steady(&self.uptime)));
        async move {
            let Reply { verdict, was_first } = reply.await.unwrap_or_else(|_| Reply::displaced());
            (verdict, was_first)
        }
    }

    /// Whether a client already waits here for this update.
    pub fn is_awaited(&self, update: &Bytes) -> bool {
        self.intake.is_awaited(update)
    }

    /// Whether a site, present or pending, is at `address`.
    pub(crate) fn is_site(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        self.shared.head.with(|head| head.affairs.roster.cards().any(|card| card.host == address))
    }

    /// Tells it that no earlier run or incarnation of its site is running any more. After a restart
    /// it releases no version until then, unless a quorum has released its handover.
    pub fn alone(&self) {
        self.freshness.alone();
    }

    /// Gives its leases back, so that nobody waits for them to run out. It vouches for
    /// nothing afterwards.
    pub async fn surrender(&self) {
        let disk_fault = &self.shared.disk_fault;
        commonware_macros::select! {
            _ = self.freshness.surrender() => {},
            _ = disk_fault.until(|fault| *fault == Some(CannotVote::DiskFailing)) => {},
            _ = self.shared.has_lost_files.until(|has_lost| *has_lost) => {},
        }
    }

    /// What it is doing.
    pub fn status(&self) -> Status {
        let (shared, view) = (&self.shared, self.exposed.view());
        let has_lease = view.exposed.is_some() && view.lease_until >= (self.uptime)();
        let (Head { progress, affairs, .. }, fetched) = (shared.head.get(), *shared.fetched.lock());
        let key = affairs.zone_key(&shared.cluster);
        let (state, fraction) = match () {
            _ if shared.disk_fault.get() == Some(CannotVote::DiskFailing) => (Phase::CutOff, None),
            _ if shared.has_lost_files.get() => (Phase::CutOff, None),
            _ if fetched.is_some() => (Phase::CatchingUp, fetched),
            _ if progress.digest == [0; 32] => (Phase::Starting, None),
            _ if !shared.caught_up.get() => (Phase::CatchingUp, None),
            _ if key.is_none() => (Phase::MakingKey, None),
            _ if !progress.renewal.whole => (Phase::Signing, Some(progress.renewal.fraction())),
            _ if view.cut_off
                && view.exposed.is_none()
                && !self.stored().is_some_and(|v| v.seal().claim.whole) =>
            {
                (Phase::Signing, Some(1.0))
            }
            _ if view.cut_off => (Phase::CutOff, None),
            _ if view.exposed.is_none() => (Phase::CatchingUp, None),
            _ => (Phase::Serving, None),
        };
        let settings = &shared.cluster.genesis.settings;
        let round_trips_ms = shared.round_trips.lock().medians_ms();
        let bound_ms =
            |delays| septet_protocol::bound_ms(settings, delays, shared.cluster.faults());
        let uniform = |ms: &u16| Delays::uniform(Duration::from_millis((*ms).into()) / 2);
        Status {
            settings: Some(*settings),
            bound_ms: Some(bound_ms(settings.delays)),
            measured_bound_ms: round_trips_ms.values().max().map(uniform).map(bound_ms),
            round_trips_ms,
            id: shared.site,
            incarnation: shared.incarnation,
            state,
            has_lease,
            is_disk_unconfirmed: shared.witnessed.disk() == DiskState::Unconfirmed,
            cannot_vote: shared.cannot_vote(),
            problems: shared.problems.list().into_iter().chain(shared.replaced()).collect(),
            serial: view
                .exposed
                .as_ref()
                .filter(|_| !view.cut_off)
                .or(view.fallback.as_ref().filter(|_| !view.is_catching_up))
                .map(|served| served.snapshot.seal().claim.serial),
            height: shared.stored.height(),
            date_ms: Some(shared.date_ms()),
            log_date_ms: (progress.time_ms > 0).then_some(progress.time_ms),
            date_jump_ms: progress.clock.jump_ms(progress.time_ms),
            odometer_s: (progress.time_ms > 0).then(|| progress.clock.odometer_s()),
            skew_ms: shared.skew_ms(),
            not_leading: affairs.schedule.out().collect(),
            silent: shared.silent.lock().clone(),
            roster: affairs.roster.sites.iter().map(|card| card.member.incarnation).collect(),
            release: Some(env!("CARGO_PKG_VERSION").into()),
            protocols: shared.cluster.protocols,
            max_level: shared.cluster.max_level,
            level: progress.level,
            signature_lifetime_s: settings.signature_lifetime_s,
            traffic: shared.meter.traffic(),
            waiting: affairs.roster.waiting.keys().copied().collect(),
            replacing: affairs.roster.pending.as_ref().map(|pending| pending.card.id),
            frozen: self.stored().is_some_and(|version| version.state().is_frozen()),
            key_period: affairs.period.map_or(0, |period| period.number),
            dnskey: key.map(|key| key.dnskey_text(&shared.cluster.origin)),
            progress: fraction,
            renewal: self.stored().and_then(|v| v.state().progress.renewal.urgent_fraction()),
            earliest_expiry_s: (self.stored().map(|version| version.state().progress.renewal))
                .filter(|renewal| renewal.whole)
                .map(|renewal| renewal.earliest_expiry_s(settings)),
            state_bytes: self.stored().map_or(0, |version| {
                version.state().zone.size_bytes() + version.state().books.size_bytes()
            }),
            transferred_bytes: *shared.transferred_bytes.lock(),
            lies: shared.lies.lock().clone(),
            suspicions: shared.suspicions.lock().clone(),
            passed_over: shared.passed_over.lock().clone(),
            ..septet_protocol::status_of_view(&view, Status::default())
        }
    }

    /// Runs until something fails that a replica must not survive, such as a write. If the disk
    /// takes no writes then, it stays for the sake of an outage, and returns only when the disk does.
    pub async fn run<E: Runtime>(self: Arc<Self>, ctx: E) -> anyhow::Error {
        let (ctx, replica) = (Clocked::steady(ctx, self.uptime.clone()), self.clone());
        // It outlasts the stages, which a failing disk ends.
        let watcher = self.clone();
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

    /// Reads its own folder. Unless that suffices it reads the site's other folders, and with
    /// nothing to believe in any of them it asks the peers.
    async fn load<E: Runtime>(
        &self,
        ctx: &E,
        history: &History,
    ) -> anyhow::Result<(Store<E>, State)> {
        let shared = &self.shared;
        let serials = Some((&*shared.serials, shared.date_ms()));
        let loader = Loader { cluster: &shared.cluster, history: Some(history), serials };
        let stored_before = self.keyring.mark().or_unfit()?.height;
        let (mut store, own) = Store::open(
            ctx.child("store"),
            self.store_limits,
            self.room.clone(),
            loader,
            stored_before,
            &shared.problems,
        )
        .await?;
        store.seals =
            self.folder.get().map(|it| crate::store::Seals::in_folder(it.clone(), &shared.cluster));
        let mut fetcher = snapshot::Fetcher::default();
        // Rule: until it has stored a roster that names it, its predecessor may hold the only copy
        // of that version, and may not be running.
        let is_enough = matches!(&own, Found::Sealed(version)
            if shared.is_in(&version.state().affairs.roster) && version.height() >= stored_before);
        let sources = if is_enough { &[] } else { &self.sources[..] };
        let own_version = if let Found::Sealed(it) = &own { Some(it.clone()) } else { None };
        let inherited = store.inherit(own, sources, loader).await;
        // If a newer version cannot be written, its own is still good for marked answers. It checks
        // pledges by that one's roster, and follows its peers from there.
        if let Some(own) = own_version.filter(|_| inherited.is_err()) {
            shared.head.set(Head::of(own.state()));
            shared.sealed.set(Some(own.clone()));
            shared.stored.set(Some(own));
        }
        let version = match inherited? {
            Found::Genesis(state) => return Ok((store, state)),
            Found::Sealed(version) => version,
            Found::Remains(mut tries) => loop {
                *shared.fetched.lock() = Some(0.0);
                let checkpoint = |tries| store.keep_remains(tries);
                if let Some(version) =
                    fetcher.newer_than(ctx, shared, 0, &mut tries, checkpoint).await
                {
                    store.advance_to(&version).await?;
                    break version;
                }
                ctx.sleep(FETCH_AGAIN).await;
            },
        };
        tracing::info!(height = version.height(), serial = version.seal().claim.serial, "loaded");
        // It starts on a full disk too, and then fails at its next version.
        store.note_seal(&version).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        history.push_version(&version);
        shared.sealed.set(Some(version.clone()));
        shared.stored.set(Some(version.clone()));
        Ok((store, version.state().clone()))
    }

    async fn start<E: Runtime>(&self, ctx: &E) -> anyhow::Result<Vec<Task>> {
        let Self {
            shared, keyring, intake, freshness, exposed, notary, tls, listen, uptime, ..
        } = self;
        let (server, history) = (&self.server, self.server.history.clone());
        crate::sync::hold_steps_until_caught_up(ctx, shared.clone());
        // Peers that were restored must not go on in the time that a large zone takes to load.
        shared.finalizations.read(ctx, keyring.mark().or_unfit()?.epoch).await;
        server.is_loading.set(true);
        let (serving, address) = (server.clone(), *listen);
        let serving = ctx.child("serve").dedicated().spawn(move |ctx| serving.run(ctx, address));
        let (store, state) = self.load(ctx, &history).await?;
        shared.head.set(Head::of(&state));
        server.is_loading.set(false);

        let card = shared.card();
        let link_address = (*listen, card.link_address(shared.incarnation).port()).into();
        let key =
            PrivateKey::decode(commonware_codec::Copying(&keyring.identity().as_bytes()[..]))?;
        let (links, linking) = links::start(ctx.child("links"), shared, key, link_address);

        let (blocks, block_journal) =
            Blocks::open(ctx.child("blocks"), shared.clone(), links.blocks.0).await?;
        for name in block_journal.damaged_segments() {
            shared.problems.raise(ProblemKind::DamagedFile, format!("{name} is damaged"));
        }
        let (blocks, gossip) = (Arc::new(blocks), Arc::new(links.gossip.0));
        self.compare_with_witness(ctx).await?;
        let stored_before = keyring.mark().or_unfit()?.height.max(shared.witnessed.lost().height);
        // The check of the disk begins on another thread, and with a read that may hang.
        shared.rejoining.lock().may_lack_saved_updates = true;
        self.blocks.get_or_init(|| (blocks.clone(), stored_before));
        let inside = crate::Inside {
            shared: shared.clone(),
            keyring: keyring.clone(),
            blocks: blocks.clone(),
            bypass: links.bypass,
            world: Box::new(ctx.child("inside")),
        };
        if let Some(task) = shared.conduct.clone().run(inside) {
            ctx.child("conduct").dedicated().spawn(|_| task);
        }
        let signer = Arc::new(Signer::new(ctx.child("signer"), shared.clone(), links.signing.0));
        let (to_pipeline, finalized) = mpsc::channel(PIPELINE_QUEUE);
        let (from_peers, fetched) = mpsc::channel(PIPELINE_QUEUE);
        let (to_store, sealed) = mpsc::channel(store::MAX_QUEUED_VERSIONS);
        let order = Order {
            ctx: ctx.child("order"),
            shared: shared.clone(),
            keyring: keyring.clone(),
            blocks: blocks.clone(),
            intake: intake.clone(),
            blocker: links.blocker,
            segment_bytes: self.store_limits.segment_bytes,
        };
        let stages = Stages {
            shared: shared.clone(),
            intake: intake.clone(),
            freshness: freshness.clone(),
            keyring: keyring.clone(),
            signer: signer.clone(),
            history: history.clone(),
            store: to_store,
        };
        let resharer = Resharer::new(
            ctx.child("reshare"),
            shared.clone(),
            keyring.clone(),
            intake.clone(),
            gossip.clone(),
        );
        let exposer = Exposer {
            shared: shared.clone(),
            freshness: freshness.clone(),
            keyring: keyring.clone(),
            intake: intake.clone(),
            gossip: gossip.clone(),
            exposed: exposed.clone(),
            uptime: uptime.clone(),
            is_first_run: self.is_new,
        };
        let on_disk = Fence::fetched(&state);
        let follower = Follower::new(shared.clone(), from_peers, &state);

        // A task gets its own clones of what is listed. Those that compute get a thread too.
        macro_rules! task {
            ($ctx:expr, [$($clone:ident),*], |$own:pat_param| $work:expr) => {{
                $(let $clone = $clone.clone();)*
                $ctx.spawn(move |$own| async move { Ending::into_result($work.await) })
            }};
        }
        let light = |name| ctx.child(name);
        let heavy = |name| ctx.child(name).dedicated();
        Ok(vec![
            linking,
            task!(light("gossip"), [intake], |ctx| intake.listen(ctx, links.gossip.1)),
            task!(light("date_quorum"), [shared, intake, gossip], |ctx| crate::dates::quorum::run(
                ctx, &shared, &intake, &gossip
            )),
            task!(light("intake"), [intake], |ctx| intake.tend(ctx, &gossip)),
            task!(light("offers"), [blocks], |ctx| blocks.listen(ctx, links.blocks.1)),
            task!(light("shelve"), [blocks], |_| blocks.write(block_journal)),
            task!(light("epochs"), [], |_| order.run(links.consensus)),
            task!(light("deliver"), [], |ctx| blocks.deliver(ctx, to_pipeline)),
            task!(heavy("pipeline"), [], |ctx| Pipeline::new(ctx, stages, state)
                .run(finalized, fetched)),
            task!(light("sign"), [], |_| signer.listen(links.signing.1)),
            task!(heavy("storing"), [shared], |_| store.run(&shared, sealed)),
            task!(heavy("fresh"), [], |ctx| exposer.run(ctx, links.leases, on_disk)),
            task!(heavy("resharing"), [], |_| resharer.run()),
            task!(heavy("fitness"), [shared, keyring], |ctx| {
                crate::vote_gate::fitness::run_or_rejoin(ctx, shared, keyring)
            }),
            task!(light("dates"), [shared], |ctx| crate::dates::watch(ctx, &shared)),
            task!(light("standstill"), [shared], |ctx| {
                crate::node::disk_failure::watch_for_standstill(ctx, &shared)
            }),
            task!(light("loss"), [shared], |ctx| crate::node::disk_failure::watch_for_loss(
                ctx, &shared
            )),
            task!(light("tls"), [notary, exposed, tls], |_| notary
                .keep_key_current(&exposed, &tls)),
            task!(heavy("follow"), [], |ctx| follower.run(ctx)),
            serving,
        ])
    }
}

/// What a task gives if it ends. Some cannot fail.
trait Ending {
    fn into_result(self) -> anyhow::Result<()>;
}

impl Ending for () {
    fn into_result(self) -> anyhow::Result<()> {
        Ok(())
    }
}

impl Ending for anyhow::Result<()> {
    fn into_result(self) -> Self {
        self
    }
}
