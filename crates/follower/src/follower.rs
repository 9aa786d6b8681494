//! Puts a follower's parts together.

use crate::{
    chain::{Chain, Head, SyncProgress, Tip},
    node::Node,
    peers::Peers,
    runtime::{Reader, Runtime, Writer},
    store::{DataFolder, Found, Loader, Preloaded, Room, Seals, Segments, Store, StoreLimits},
    sync::{
        Control, History, Role, Transfers,
        deltas::{Fetched, Poller, has_missed_the_founding},
        server::Server,
        snapshot,
    },
};
use commonware_utils::sync::Mutex;
use futures::future::{FutureExt as _, OptionFuture, join};
use septet_ledger::{Affairs, Progress, Site, SiteCard, State, Version};
use septet_protocol::Timing;
use septet_server::Serials;
use septet_zone::trie::Trie;
use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::sync::mpsc;

const FETCH_AGAIN: Duration = Duration::from_millis(500);

/// The parts of a process that follows sealed versions. It needs no key, and no folder unless it
/// [loads](Self::load).
///
/// Only the code that wires a process together holds all of this. It hands each stage the parts
/// that the stage reads, and each writer to one stage.
#[allow(missing_docs)]
pub struct Follower {
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub peers: Arc<Peers>,
    pub transfers: Arc<Transfers>,
    /// Recent steps and versions, for the peers. Whoever has the `tip` adds to it.
    pub history: Arc<History>,
    /// The same for the secondaries.
    pub serials: Arc<Serials>,
    pub tip: Arc<Tip>,
    /// For the [store](Store::run).
    pub stored: Arc<Writer<Option<Arc<Version>>>>,
    /// The `transfers` have it.
    pub progress: Arc<SyncProgress>,
}

/// Where a follower keeps its versions.
pub struct Folders {
    /// When its store begins a new segment or image.
    pub limits: StoreLimits,
    /// How much of its disk is free.
    pub room: Room,
    /// Its data folder, unless that is simulated.
    pub path: OnceLock<PathBuf>,
    /// Where the segments of a large zone are. Without them, every image holds the whole zone.
    pub segments: OnceLock<Arc<Segments>>,
    /// What an understudy has read of the folder, until it is loaded.
    pub preloaded: Mutex<Option<Preloaded>>,
    /// See [`Store::closings`].
    pub closings: OnceLock<mpsc::Sender<septet_ledger::chain::Chain>>,
    /// The site's other data folders, which it reads until its own holds a version that names it.
    pub sources: Vec<Arc<dyn DataFolder>>,
}

impl Follower {
    /// One that has no version yet. A process without links gives the default for `links_made`.
    pub fn new(node: Node, serials: Arc<Serials>, links_made: Reader<BTreeMap<Site, u64>>) -> Self {
        let affairs = Affairs::at_genesis(&node.cluster);
        let level = node.cluster.genesis.first_level();
        let progress = Progress { anchor: node.cluster.id, level, ..Progress::default() };
        let head = Writer::new(Head { progress, affairs, version_height: 0 });
        let (node, tip) = (Arc::new(node), Arc::new(Tip { head, sealed: Writer::default() }));
        let (stored, progress) = (Arc::new(Writer::default()), Arc::new(SyncProgress::default()));
        let chain = Arc::new(Chain::new(node.clone(), &tip, stored.reader(), &progress));
        let peers = Arc::new(Peers::new(node.cluster.faults()));
        let transfers = Transfers::new(
            node.clone(),
            chain.clone(),
            peers.clone(),
            progress.clone(),
            links_made,
        );
        let (transfers, history) = (Arc::new(transfers), Arc::default());
        Self { node, chain, peers, transfers, history, serials, tip, stored, progress }
    }

    /// Replaces the cards of the genesis file with newer ones, before the process runs. Its own
    /// site's says which machine this is. The others say where to fetch a version that has them.
    pub fn use_cards(&self, cards: &[SiteCard]) {
        self.transfers.tell_of_moves(cards);
        self.tip.head.update(|head| {
            for card in &mut Arc::make_mut(&mut head.affairs.roster).sites {
                *card = cards.iter().find(|new| new.id == card.id).unwrap_or(card).clone();
            }
        });
        if let Some(own) = cards.iter().find(|card| card.id == self.node.site) {
            *self.node.card.lock() = own.clone();
        }
    }

    /// The server of its transfer port, which has yet to be [run](Server::run).
    pub fn server(&self, control: Arc<dyn Control>, chunk_bytes: usize) -> Arc<Server> {
        Arc::new(Server::new(self.transfers.clone(), self.history.clone(), control, chunk_bytes))
    }

    /// Makes the verified `version` its newest, in memory only. False if it has one that is as new.
    pub fn adopt(&self, version: &Arc<Version>) -> bool {
        let is_newer = version.height() > self.tip.sealed.height();
        if is_newer {
            let earlier = self.tip.sealed.get().map(|it| it.state().recent_soas.clone());
            let version =
                &Arc::new(Version::clone(version).after_soas(&earlier.unwrap_or_default()));
            if self.tip.head.with(|head| head.progress.height) < version.height() {
                self.tip.head.set(Head::of(version.state()));
            }
            self.node.timing.follow(&Timing::at(&self.node.cluster, version));
            self.history.push(0, version, None);
            self.tip.sealed.set(Some(version.clone()));
        }
        is_newer
    }

    /// Once it has a version, keeps up with those that its peers hand out, and stores none. Never ends.
    pub async fn follow_in_memory(&self, ctx: &impl Runtime, role: Arc<dyn Role>) {
        let (sender, mut fetched) = mpsc::channel(1);
        let transfers = self.transfers.clone();
        let poller = Poller::new(transfers, role, sender, self.chain.sealed.after(0).await.state());
        let taking = async {
            while let Some(fetched) = fetched.recv().await {
                let (version, verdict) = match fetched {
                    Fetched::Steps(mut steps, it) => (steps.pop().map(|step| step.1), Some(it)),
                    Fetched::Whole(version) => (Some(version), None),
                };
                let is_newer = version.is_some_and(|version| self.adopt(&version));
                verdict.map(|verdict| verdict.send(is_newer));
            }
        };
        join(poller.keep_up(ctx), taking).await;
    }

    /// Reads its own folder, which is known to have held the height `stored_before`. Unless that
    /// suffices it reads the site's other folders, and with nothing to believe in any of them it
    /// asks the peers.
    pub async fn load<E: Runtime>(
        &self,
        ctx: &E,
        folders: &Folders,
        stored_before: u64,
    ) -> anyhow::Result<(Store<E>, State)> {
        let serials = Some((&*self.serials, self.node.date_ms()));
        let loader = Loader {
            cluster: &self.node.cluster,
            history: Some(&self.history),
            serials,
            segments: folders.segments.get(),
            preloaded: None,
        };
        let preloaded = folders.preloaded.lock().take();
        let (mut store, own) = Store::open(
            ctx.child("store"),
            folders.limits,
            folders.room.clone(),
            Loader { preloaded: preloaded.as_ref(), ..loader },
            stored_before,
            &self.node.problems,
        )
        .await?;
        drop(preloaded);
        store.seals = folders.path.get().map(|it| Seals::in_folder(it.clone(), &self.node.cluster));
        store.closings = folders.closings.get().cloned();
        // Rule: until it has stored a roster that names it, its predecessor may hold the only copy
        // of that version, and may not be running.
        let is_enough = matches!(&own, Found::Sealed(version)
            if self.node.is_in(&version.state().affairs.roster) && version.height() >= stored_before);
        let sources = if is_enough { &[] } else { &folders.sources[..] };
        let own_version = if let Found::Sealed(it) = &own { Some(it.clone()) } else { None };
        let inherited = store.inherit(own, sources, loader).await;
        // If a newer version cannot be written, its own is still good for marked answers. It checks
        // pledges by that one's roster, and follows its peers from there.
        if let Some(own) = own_version.filter(|_| inherited.is_err()) {
            self.tip.head.set(Head::of(own.state()));
            self.tip.sealed.set(Some(own.clone()));
            self.stored.set(Some(own));
        }
        let version = match inherited? {
            Found::Genesis(state) => {
                if !(store.would_segment(&state.zone)
                    && has_missed_the_founding(ctx, &self.transfers).await)
                {
                    return Ok((store, state));
                }
                tracing::info!("its peers are far ahead, so it gives up the imported zone");
                drop(state);
                store.give_up_imported().await;
                self.fetch(ctx, &mut store, None, true).await?
            }
            Found::Sealed(version) => version,
            Found::Remains(tries) => {
                self.fetch(ctx, &mut store, Some(tries), sources.is_empty()).await?
            }
        };
        tracing::info!(height = version.height(), serial = version.seal().claim.serial, "loaded");
        // It starts on a full disk too, and then fails at its next version.
        store.note_seal(&version).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        self.node.timing.follow(&Timing::at(&self.node.cluster, &version));
        self.history.push_version(&version);
        self.tip.sealed.set(Some(version.clone()));
        self.stored.set(Some(version.clone()));
        Ok((store, version.state().clone()))
    }

    /// Gets a version from the peers, and stores that. It has `remains` of it, or else has given up a
    /// large zone, whose segments will be its only checkpoints.
    async fn fetch<E: Runtime>(
        &self,
        ctx: &E,
        store: &mut Store<E>,
        remains: Option<[Trie; 2]>,
        is_cold: bool,
    ) -> anyhow::Result<Arc<Version>> {
        let (makes_checkpoints, mut tries) = (remains.is_some(), remains.unwrap_or_default());
        let arrivals = store.arrivals(&self.node, is_cold);
        let mut fetcher = snapshot::Fetcher::spooling(arrivals.clone());
        loop {
            self.progress.fetched.set(Some(0.0));
            let checkpoint = |tries| {
                OptionFuture::from(makes_checkpoints.then(|| store.keep_remains(tries))).map(drop)
            };
            let version = fetcher.newer_than(ctx, &self.transfers, 0, &mut tries, checkpoint).await;
            // The last parts can arrive although their segments could not be written.
            let is_written = arrivals.as_ref().map_or(Ok(true), |it| it.check())?;
            if let Some(version) = version.filter(|_| is_written) {
                return store.advance_to(&version).await.map(|()| version);
            }
            ctx.sleep(FETCH_AGAIN).await;
        }
    }

    /// Incarnation 1 of site 7, whose uptime stands still, and whose zone has so many delegations.
    #[cfg(test)]
    pub(crate) fn for_test(delegations: usize) -> Self {
        Self::for_test_in(septet_ledger::testing::Log::new(1, delegations).cluster)
    }

    /// The same in any cluster.
    #[cfg(test)]
    pub(crate) fn for_test_in(cluster: Arc<septet_ledger::Cluster>) -> Self {
        let (uptime, date) = (Arc::new(Duration::default), Arc::new(std::time::SystemTime::now));
        let node = Node { incarnation: 1, ..Node::new(cluster, 7, uptime, date).unwrap() };
        Self::new(node, Arc::default(), Reader::default())
    }
}
