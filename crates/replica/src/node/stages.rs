//! Starts the stages, and gives each what it reads and writes.

use super::Replica;
use crate::{
    consensus::{Blocks, Consensus},
    dates,
    execute::{Pipeline, Stages},
    inside::Inside,
    net::links::{self, Outbox},
    publish::Publisher,
    signing::{Resharer, Signer, TickAsker},
    unfit::OrUnfit,
    vote_gate::{disk, fitness},
};
use commonware_codec::DecodeExt;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_runtime::Handle;
use septet_follower::{
    Follower, Head,
    runtime::Runtime,
    store::{self, Journal, ToStore},
    sync::{self, deltas::Poller},
};
use septet_ledger::{Notice, ProblemKind};
use septet_protocol::{
    leases::Fence,
    wire::{BlockMessage, SigningMessage},
};
use std::sync::Arc;
use tokio::sync::mpsc;

/// Finalized blocks, or replies from peers, that may wait for the pipeline.
const PIPELINE_QUEUE: usize = 16;

type Task = Handle<anyhow::Result<()>>;

impl Replica {
    pub(super) async fn start<E: Runtime>(&self, ctx: &E) -> anyhow::Result<Vec<Task>> {
        let Self { node, chain, gate, dates, keyring, mempool, freshness, .. } = self;
        let Self { exposed, ack_signer, tls, server, listen, .. } = self;
        let Follower { peers, transfers, tip, stored, .. } = &*self.follower;
        sync::hold_steps_until_caught_up(ctx, transfers.clone());
        // Peers that were restored must not go on in the time that a large zone takes to load.
        self.finalizations.read(ctx, keyring.mark().or_unfit()?.epoch).await;
        server.is_loading.set(true);
        let (serving, address) = (server.clone(), *listen);
        let serving = ctx.child("serve").dedicated().spawn(move |ctx| serving.run(ctx, address));
        let known_height = keyring.mark().or_unfit()?.height;
        let (store, state) = self.follower.load(ctx, &self.folders, known_height).await?;
        tip.head.set(Head::of(&state));
        server.is_loading.set(false);
        // No other history knows the identity of a new incarnation, so none makes a link to it.
        if !self.is_new && chain.sealed.height() > 0 {
            peers.doubt_histories(node.peers());
        }

        let card = node.card();
        let link_address = (*listen, card.link_address(node.incarnation).port()).into();
        let key =
            PrivateKey::decode(commonware_codec::Copying(&keyring.identity().as_bytes()[..]))?;
        let (links, linking) = links::start(ctx.child("links"), &self.net, key, link_address);

        let (blocks, block_journal) = self.open_blocks(ctx, links.blocks.0).await?;
        for name in block_journal.damaged_segments() {
            node.problems.raise(ProblemKind::DamagedFile, format!("{name} is damaged"));
        }
        let (blocks, gossip) = (Arc::new(blocks), Arc::new(links.gossip.0));
        let kept = keyring.mark().or_unfit()?;
        gate.compare_with_witness(ctx, kept).await?;
        let stored_before = kept.height.max(gate.witnessed.lost().height);
        // The check of the disk begins on another thread, and with a read that may hang.
        gate.begin_check();
        self.watcher.blocks.get_or_init(|| (blocks.clone(), stored_before));
        let inside = Inside {
            node: node.clone(),
            chain: chain.clone(),
            transfers: transfers.clone(),
            outage: self.outage.clone(),

            keyring: keyring.clone(),
            blocks: blocks.clone(),
            health: self.health.clone(),
            bypass: links.bypass,
            world: Box::new(ctx.child("inside")),
        };
        if let Some(task) = self.conduct.clone().run(inside) {
            ctx.child("conduct").dedicated().spawn(|_| task);
        }
        let signer = Arc::new(self.signer(ctx, links.signing.0));
        let (to_pipeline, finalized) = mpsc::channel(PIPELINE_QUEUE);
        let (from_peers, fetched) = mpsc::channel(PIPELINE_QUEUE);
        let (to_store, sealed) = mpsc::channel(store::MAX_QUEUED_VERSIONS);
        let consensus = Consensus {
            ctx: ctx.child("order"),
            node: node.clone(),
            chain: chain.clone(),
            gate: gate.clone(),
            dates: dates.clone(),
            hooks: self.conduct.clone(),
            finalizations: self.finalizations.clone(),
            likely: self.likely.clone(),
            health: self.health.clone(),
            budgets: self.net.budgets.clone(),
            links_made: self.follower.transfers.links_made.clone(),
            keyring: keyring.clone(),
            blocks: blocks.clone(),
            mempool: mempool.clone(),
            blocker: links.blocker,
            segment_bytes: self.folders.limits.segment_bytes,
        };
        let stages = self.around_pipeline(signer.clone(), to_store);
        let resharer = Resharer {
            ctx: ctx.child("reshare"),
            node: node.clone(),
            chain: chain.clone(),
            peers: peers.clone(),
            gate: gate.clone(),
            keyring: keyring.clone(),
            mempool: mempool.clone(),
            gossip: gossip.clone(),
            released: self.findings.released(),
            notes: Default::default(),
        };
        let tick_asker = TickAsker {
            node: node.clone(),
            chain: chain.clone(),
            exposed: exposed.clone(),
            keyring: keyring.clone(),
            mempool: mempool.clone(),
            gossip: gossip.clone(),
        };
        let publisher = Publisher {
            node: node.clone(),
            chain: chain.clone(),
            dates: dates.clone(),
            outage: self.outage.clone(),
            health: self.health.clone(),
            witnessed: gate.witnessed.clone(),
            gate: gate.clone(),
            findings: self.findings.clone(),
            ballots: blocks.ballots.clone(),
            hooks: self.conduct.clone(),
            freshness: freshness.clone(),
            keyring: keyring.clone(),
            mempool: mempool.clone(),
            gossip: gossip.clone(),
            exposed: exposed.clone(),
            uptime: node.uptime.clone(),
            is_first_run: self.is_new,
            may_be_paused: self.watcher.policy.may_be_paused,
        };
        let on_disk = Fence::fetched(&state);
        let poller = Poller::new(transfers.clone(), gate.clone(), from_peers, &state)
            .spooling(store.arrivals(node, false));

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
            task!(light("gossip"), [mempool], |ctx| mempool.listen(ctx, links.gossip.1)),
            task!(light("date_quorum"), [dates, mempool, gossip], |ctx| {
                dates::quorum::run(ctx, &dates, || mempool.mandates(), &gossip)
            }),
            task!(light("uptimes"), [node, dates, keyring, gossip], |ctx| {
                let sign =
                    |said| Notice::sign(&node.cluster.id, node.site, said, keyring.identity());
                dates::uptimes::run(ctx, &dates, sign, &gossip)
            }),
            task!(heavy("intake"), [mempool], |ctx| mempool.tend(ctx, &gossip)),
            task!(light("offers"), [blocks], |ctx| blocks.listen(ctx, links.blocks.1)),
            task!(light("shelve"), [blocks], |ctx| blocks.write(ctx, block_journal)),
            task!(light("epochs"), [], |_| consensus.run(links.consensus)),
            task!(light("deliver"), [], |ctx| blocks.deliver(ctx, to_pipeline)),
            task!(heavy("pipeline"), [], |ctx| Pipeline::new(ctx, stages, state)
                .run(finalized, fetched)),
            task!(light("sign"), [], |_| signer.listen(links.signing.1)),
            task!(heavy("storing"), [node, exposed, stored], |_| {
                store.run(&node, &exposed, &stored, sealed)
            }),
            task!(heavy("fresh"), [], |ctx| publisher.run(ctx, links.leases, on_disk)),
            task!(heavy("resharing"), [], |_| resharer.run()),
            task!(heavy("fitness"), [gate, keyring], |ctx| {
                fitness::run_or_rejoin(ctx, gate, keyring)
            }),
            task!(light("dates"), [dates], |ctx| dates::watch(ctx, &dates)),
            task!(light("standstill"), [gate], |ctx| disk::watch_for_standstill(ctx, &gate)),
            task!(light("loss"), [gate], |ctx| disk::watch_for_loss(ctx, &gate)),
            task!(light("tls"), [ack_signer, exposed, tls], |_| ack_signer
                .keep_key_current(&exposed, &tls)),
            task!(heavy("follow"), [], |ctx| poller.run(ctx)),
            task!(heavy("ticks"), [], |ctx| tick_asker.run(ctx)),
            serving,
        ])
    }

    pub(crate) async fn open_blocks<E: Runtime>(
        &self,
        ctx: &E,
        outbox: Outbox<BlockMessage>,
    ) -> anyhow::Result<(Blocks, Journal<E>)> {
        let (node, chain) = (self.node.clone(), self.chain.clone());
        let (peers, highest) = (self.follower.peers.clone(), self.highest_block.clone());
        let ctx = ctx.child("blocks");
        Blocks::open(ctx, node, chain, peers, highest, &self.finalizations, outbox).await
    }

    pub(crate) fn signer<E: Runtime>(&self, ctx: &E, outbox: Outbox<SigningMessage>) -> Signer<E> {
        let (node, chain, hooks) = (self.node.clone(), self.chain.clone(), self.conduct.clone());
        let Follower { peers, transfers, .. } = &*self.follower;
        let (peers, links_made) = (peers.clone(), transfers.links_made.clone());
        Signer::new(ctx.child("signer"), node, chain, peers, hooks, links_made, outbox)
    }

    pub(crate) fn around_pipeline<E>(
        &self,
        signer: Arc<Signer<E>>,
        store: mpsc::Sender<ToStore>,
    ) -> Stages<E> {
        Stages {
            node: self.node.clone(),
            likely: self.likely.clone(),
            outage: self.outage.clone(),
            mempool: self.mempool.clone(),
            freshness: self.freshness.clone(),
            keyring: self.keyring.clone(),
            tip: self.follower.tip.clone(),
            serials: self.follower.serials.clone(),
            history: self.follower.history.clone(),
            transfers: self.follower.transfers.clone(),
            signer,
            store,
        }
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
