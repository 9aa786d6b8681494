//! The blocks behind the digests: spreads them, fetches them, keeps them on disk until a stored
//! version covers them, and hands the finalized ones on in order.
//!
//! A block is on disk before this replica votes to finalize it, so at least f + 1 honest disks
//! hold every finalized block. Nobody waits for a disk after that.

use super::{in_flight::Ballots, outline};
use crate::{
    mempool::Held,
    net::{inbox::Inbox, links::Outbox, ration::Ration},
    votes::Finalizations,
};
use commonware_macros::select;
use commonware_runtime::Clock;
use septet_follower::{
    Chain, Node, Peers,
    runtime::{Runtime, Watched, Writer},
    store::Journal,
};
use septet_ledger::{Block, Capacity, Finalized, Progress, Site};
use septet_protocol::{
    Identity, Peer, encode,
    leases::Ballot,
    timetable::Timetable,
    wire::{BlockMessage as Message, Outline, Round},
};
use septet_zone::trie::Hash;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use tokio::sync::mpsc;

/// Blocks held from each site before consensus has named them.
const MAX_OFFERED: usize = 2 * MAX_ANCESTORS;
const MAX_OFFERED_BYTES: usize = 4 * Block::MAX_BYTES;
/// A voter that is further behind its leader has the whole blocks by then.
const MAX_OUTLINES: usize = 4;
/// One that was away may lack hundreds of blocks, and cannot afford a round trip for each.
const MAX_ANCESTORS: usize = 32;
/// Blocks kept below the stored version, for peers that are a little behind.
pub const RETAINED_BLOCKS: u64 = 64;
/// A request of 34 bytes can fetch a whole block, or many small ones.
const WANTED_BYTES_PER_S: u64 = 8 << 20;
const MIN_WANTED_BYTES: usize = 2 << 10;
const SEGMENT_BYTES: u64 = 1 << 20;

pub struct Blocks {
    node: Arc<Node>,
    chain: Arc<Chain>,
    peers: Arc<Peers>,
    highest: Arc<Writer<u64>>,
    outbox: Outbox<Message>,
    shelf: Watched<Shelf>,
    pub ballots: Arc<Ballots>,
}

#[derive(Default)]
struct Shelf {
    /// Blocks that this replica has proposed or accepted, and whether each is on disk.
    kept: BTreeMap<Hash, (Arc<Held>, bool)>,
    unwritten: Vec<Arc<Held>>,
    /// Those that this incarnation may have voted to finalize, in this run or an earlier one.
    certified: BTreeSet<Hash>,
    /// The latest round of those, in this run.
    certified_round: Round,
    /// The epoch, view and block of the earlier runs' last vote to finalize, until this run casts a later one.
    last_vote: Option<((u64, u64), Hash)>,
    offered: BTreeMap<Site, VecDeque<Arc<Held>>>,
    /// The latest from each site.
    outlines: BTreeMap<Site, VecDeque<Arc<Outline>>>,
    /// For each epoch, the latest view known to be finalized, and its block.
    finalized: BTreeMap<u64, (u64, Hash)>,
}

impl Shelf {
    fn kept(&self, digest: &Hash) -> Option<Arc<Held>> {
        self.kept.get(digest).map(|kept| kept.0.clone())
    }

    fn finalized_view(&self, epoch: u64) -> u64 {
        self.finalized.get(&epoch).map_or(0, |(view, _)| *view)
    }

    fn find(&self, digest: &Hash) -> Option<Arc<Held>> {
        let offered =
            || self.offered.values().flatten().find(|held| held.digest == *digest).cloned();
        self.kept(digest).or_else(offered)
    }

    /// Gives the site's earlier offers for which there is no room any more.
    fn offer(&mut self, site: Site, blocks: Vec<Arc<Held>>) -> VecDeque<Arc<Held>> {
        let (offered, mut bytes) = (self.offered.entry(site).or_default(), 0);
        blocks.into_iter().for_each(|held| offered.push_front(held));
        let fitting = offered.iter().take(MAX_OFFERED).take_while(|held| {
            bytes += held.bytes;
            bytes <= MAX_OFFERED_BYTES
        });
        offered.split_off(fitting.count())
    }

    /// A kept block and then its ancestors, as far as they are no larger together than one may be.
    fn lineage(&self, digest: &Hash) -> impl Iterator<Item = Arc<Held>> {
        let mut bytes = 0;
        std::iter::successors(self.kept(digest), |held| self.kept(&held.block.parent))
            .take(1 + MAX_ANCESTORS)
            .take_while(move |held| {
                bytes += held.bytes;
                bytes <= Block::MAX_BYTES
            })
    }
}

impl Blocks {
    /// Reads the blocks that an earlier run kept. The journal is for [`Self::write`].
    /// Reads its journal. `highest` is kept at the height of the highest block there.
    pub async fn open<E: Runtime>(
        ctx: E,
        node: Arc<Node>,
        chain: Arc<Chain>,
        peers: Arc<Peers>,
        highest: Arc<Writer<u64>>,
        finalizations: &Finalizations,
        outbox: Outbox<Message>,
    ) -> anyhow::Result<(Self, Journal<E>)> {
        let mut shelf = Shelf { last_vote: *finalizations.last_vote.lock(), ..Shelf::default() };
        let read = |record: bytes::Bytes| {
            let held = Held::new(borsh::from_slice(&record).ok()?);
            // No quorum has voted for it, so only an intruder can have put it there.
            if !held.block.has_bounded_numbers() {
                return Some(0);
            }
            shelf.kept.insert(held.digest, (held.clone(), true));
            shelf.certified.insert(held.digest);
            Some(held.block.height)
        };
        let journal = Journal::open(ctx, "blocks", SEGMENT_BYTES, read).await?;
        let heights = shelf.kept.values().map(|(held, _)| held.block.height);
        highest.set(heights.max().unwrap_or(0));
        let (shelf, ballots) = (Watched::new(shelf), Arc::default());
        Ok((Self { node, chain, peers, highest, outbox, shelf, ballots }, journal))
    }

    pub fn get(&self, digest: &Hash) -> Option<Arc<Held>> {
        self.shelf.with(|shelf| shelf.kept(digest))
    }

    /// The same, or one that a peer has sent and that is not kept.
    pub fn offered(&self, digest: &Hash) -> Option<Arc<Held>> {
        self.shelf.with(|shelf| shelf.find(digest))
    }

    /// Waits for a block, and after `grace` asks f + 1 peers at a time for it.
    pub async fn obtain(&self, clock: &impl Clock, digest: Hash, grace: Duration) -> Arc<Held> {
        self.obtain_with(clock, digest, 0, grace).await
    }

    /// Waits until `leader` has sent what it says is the outline of that block.
    pub async fn outline(&self, leader: Site, digest: Hash) -> Arc<Outline> {
        let find = |shelf: &mut Shelf| {
            shelf.outlines.get(&leader)?.iter().find(|it| it.digest == digest).cloned()
        };
        self.shelf.wait(find).await
    }

    async fn obtain_with(
        &self,
        clock: &impl Clock,
        digest: Hash,
        ancestors: u8,
        grace: Duration,
    ) -> Arc<Held> {
        let ask = async {
            clock.sleep(grace).await;
            let peers: Vec<Site> = self.node.peers().collect();
            let mut turns = peers.iter().cycle().skip(usize::from(digest[0]));
            loop {
                let roster = self.chain.head.with(|head| head.affairs.roster.clone());
                let asked = turns.by_ref().take(self.node.cluster.faults() + 1);
                for card in asked.filter_map(|site| roster.card(*site)) {
                    self.outbox.send(&card.member.identity, &Message::Want(digest, ancestors));
                }
                clock.sleep(self.node.timing.retry).await;
            }
        };
        select! {
            held = self.shelf.wait(|shelf| shelf.find(&digest)) => held,
            never = ask => never,
        }
    }

    /// Keeps a block, and starts to write it.
    pub fn keep(&self, held: &Arc<Held>) {
        held.kept_at.get_or_init(|| self.node.meter.now());
        self.shelf.update(|shelf| {
            shelf.kept.entry(held.digest).or_insert_with(|| {
                shelf.unwritten.push(held.clone());
                (held.clone(), false)
            });
        });
    }

    /// Keeps a block that this replica is about to vote to finalize.
    pub fn certify(&self, held: &Arc<Held>) {
        self.keep(held);
        self.shelf.update(|shelf| {
            shelf.certified.insert(held.digest);
            shelf.certified_round = shelf.certified_round.max(held.round());
            shelf.last_vote.take_if(|(round, _)| *round <= held.round());
        });
        self.ballots.note(Ballot::Certified(held.round(), held.digest));
    }

    /// The latest round in which this run has certified a block.
    pub fn certified_round(&self) -> Round {
        self.shelf.with(|shelf| shelf.certified_round)
    }

    /// Fetches a block and its ancestors above the height `known`, unless they are more than `most`.
    ///
    /// Rule: it keeps none. Peers that hear of a kept block take this replica for one of its voters.
    pub async fn borrow(
        &self,
        clock: &impl Clock,
        digest: Hash,
        known: &Progress,
        most: u64,
    ) -> Vec<Arc<Held>> {
        let is_near = |held: &Arc<Held>| held.block.height <= known.height + most;
        self.chain(clock, digest, (known.height, known.digest), is_near).await
    }

    /// The block of the earlier runs' last vote to finalize, unless `sealed` is known to cover it.
    ///
    /// Rule: a journal whose end is damaged looks like one that a crash has torn. Only the vote tells.
    pub fn last_voted_above(&self, sealed: &Progress) -> Option<Hash> {
        self.shelf.with(|shelf| {
            // A block of a later view descends from that one, if that is final.
            let is_past = |round, block: &Block| {
                let its = (block.epoch, block.view);
                its >= round && block.height <= sealed.height + u64::from(its > round)
            };
            shelf.last_vote.take_if(|(round, digest)| {
                *digest == sealed.digest
                    || round.0 < sealed.epoch
                    || shelf.kept.values().any(|kept| is_past(*round, &kept.0.block))
            });
            shelf.last_vote.map(|(_, digest)| digest)
        })
    }

    /// The blocks above `height` that its vote may have made final.
    pub fn certified_above(&self, height: u64) -> Vec<Hash> {
        self.shelf.with(|shelf| {
            let is_above =
                |digest: &Hash| shelf.kept(digest).is_some_and(|it| it.block.height > height);
            shelf.certified.iter().copied().filter(is_above).collect()
        })
    }

    /// All that it keeps above `height`.
    pub fn kept_above(&self, height: u64) -> Vec<Arc<Block>> {
        self.shelf.with(|shelf| {
            let kept = shelf.kept.values().map(|(held, _)| held.block.clone());
            kept.filter(|block| block.height > height).collect()
        })
    }

    /// Waits until a kept block is on disk, or a stored version has made it needless.
    pub async fn written(&self, digest: &Hash) {
        self.shelf.until(|shelf| shelf.kept.get(digest).is_none_or(|kept| kept.1)).await;
    }

    pub fn broadcast(self: &Arc<Self>, ctx: &impl Runtime, digest: &Hash) {
        let Some(held) = self.get(digest) else { return };
        let (blocks, whole) = (self.clone(), Message::Block(held.block.clone()));
        let Some(outline) = outline::of(&held, &self.node.timing) else {
            return self.outbox.broadcast(&whole);
        };
        self.outbox.broadcast(&Message::Outline(outline.into()));
        ctx.child("whole").spawn(move |ctx| async move {
            ctx.sleep(outline::VOTE_FIRST).await;
            blocks.outbox.broadcast(&whole);
        });
    }

    /// Sends a notarized block to voters that its leader may have left out.
    pub fn forward(&self, held: &Held, to: BTreeSet<Identity>) {
        self.outbox.send_to_each(to, &Message::Block(held.block.clone()));
    }

    /// See [`Outbox::timetable`].
    pub fn timetable(&self) -> &Watched<Option<Arc<Timetable>>> {
        self.outbox.timetable()
    }

    pub fn finalize(&self, epoch: u64, view: u64, digest: Hash) {
        self.ballots.note(Ballot::Finalized((epoch, view)));
        self.shelf.update(|shelf| {
            let latest = shelf.finalized.entry(epoch).or_default();
            *latest = (view, digest).max(*latest);
        });
    }

    /// The latest view of `epoch` that is known to be finalized.
    pub fn finalized_view(&self, epoch: u64) -> u64 {
        self.shelf.with(|shelf| shelf.finalized_view(epoch))
    }

    /// Waits until that is at least `view`.
    pub async fn finalization_of(&self, epoch: u64, view: u64) {
        self.shelf.until(|shelf| shelf.finalized_view(epoch) >= view).await;
    }

    /// The height of the latest finalized block of `epoch`, as far as it is known.
    pub fn finalized_height(&self, epoch: u64) -> Option<u64> {
        self.shelf.with(|shelf| Some(shelf.kept(&shelf.finalized.get(&epoch)?.1)?.block.height))
    }

    pub async fn listen(self: Arc<Self>, ctx: impl Runtime, inbox: Inbox<Message>) {
        let mut ration = Ration::new(WANTED_BYTES_PER_S);
        let take = inbox.serve(ctx, move |peer, message, _| match message {
            Message::Want(digest, ancestors) => {
                let now = UNIX_EPOCH + self.node.meter.now();
                let affordable =
                    |held: &Arc<Held>| ration.take(peer, held.bytes.max(MIN_WANTED_BYTES), now);
                let wanted: Vec<_> = self.shelf.with(|shelf| {
                    let lineage = shelf.lineage(&digest).take(1 + usize::from(ancestors));
                    lineage.take_while(affordable).collect()
                });
                self.hand_out(peer, wanted);
            }
            Message::Block(block) => self.take(peer.site, vec![block]),
            Message::Ancestors(blocks) => self.take(peer.site, blocks),
            Message::Outline(outline) => self.take_outline(peer.site, outline),
        });
        take.await
    }

    fn take(&self, site: Site, blocks: Vec<Arc<Block>>) {
        if blocks.len() > MAX_ANCESTORS || !blocks.iter().all(|block| block.is_within_limits()) {
            return self.peers.blame(site, "a block beyond the limits");
        }
        let held: Vec<_> =
            blocks.into_iter().filter(|it| !self.is_kept(it)).map(Held::new).collect();
        // Those that give way are freed outside the lock, which the thread that votes takes too.
        let _displaced = self.shelf.update(|shelf| shelf.offer(site, held));
    }

    /// A far site is sent most blocks several times, since its votes come late.
    fn is_kept(&self, block: &Block) -> bool {
        let is_of_view = |it: &Block| (it.epoch, it.view) == (block.epoch, block.view);
        self.shelf.with(|shelf| shelf.kept.values().any(|(held, _)| is_of_view(&held.block)))
            && self.get(&block.digest()).is_some()
    }

    fn take_outline(&self, site: Site, outline: Arc<Outline>) {
        if outline.updates.len() > Capacity::MOST.updates || !outline.rest.is_within_limits() {
            return self.peers.blame(site, "a block beyond the limits");
        }
        let _displaced = self.shelf.update(|shelf| {
            let outlines = shelf.outlines.entry(site).or_default();
            outlines.push_front(outline);
            outlines.split_off(outlines.len().min(MAX_OUTLINES))
        });
    }

    fn hand_out(&self, peer: Peer, lineage: Vec<Arc<Held>>) {
        let mut blocks = lineage.iter().map(|held| held.block.clone());
        let Some(wanted) = blocks.next() else { return };
        if lineage.len() > 1 {
            self.outbox.send(&peer.identity, &Message::Ancestors(blocks.collect()));
        }
        self.outbox.send(&peer.identity, &Message::Block(wanted));
    }

    /// Writes kept blocks, and drops those that stored versions have left behind.
    pub async fn write(
        &self,
        clock: impl Clock,
        mut journal: Journal<impl Runtime>,
    ) -> anyhow::Result<()> {
        loop {
            self.shelf.until(|shelf| !shelf.unwritten.is_empty()).await;
            let has_gathered = self.gather(&clock).await;
            let batch = self.shelf.with(|shelf| std::mem::take(&mut shelf.unwritten));
            if !has_gathered
                && batch.iter().all(|held| outline::is_large_and_far(held, &self.node.timing))
            {
                clock.sleep(outline::VOTE_FIRST).await;
            }
            let records: Vec<_> =
                batch.iter().map(|h| (h.block.height, encode(&h.block))).collect();
            journal.compresses =
                self.chain.stored.get().is_some_and(|it| !it.state().progress.level.is_old());
            journal.append(&records).await?;
            self.highest.set(records.iter().fold(self.highest.get(), |a, b| a.max(b.0)));

            let needless = self.chain.stored.height().saturating_sub(RETAINED_BLOCKS);
            let epoch = self.chain.head.with(|head| head.progress.epoch);
            self.shelf.update(|shelf| {
                for held in &batch {
                    shelf.kept.entry(held.digest).and_modify(|kept| kept.1 = true);
                }
                shelf.kept.retain(|_, kept| kept.0.block.height > needless);
                shelf.certified.retain(|digest| shelf.kept.contains_key(digest));
                shelf.finalized.retain(|of_epoch, _| *of_epoch >= epoch);
            });
            journal.tend(needless)?;
        }
    }

    /// Lets later blocks share the flush of the first unwritten one, if a timetable says that this is
    /// notarized only much later. Returns whether it has waited.
    async fn gather(&self, clock: &impl Clock) -> bool {
        let spare = |it: Arc<Timetable>| it.until_notarized.checked_sub(self.node.timing.slack / 2);
        let Some(spare) = self.timetable().get().and_then(spare) else { return false };
        let is_awaited =
            |shelf: &Shelf| shelf.unwritten.iter().any(|it| shelf.certified.contains(&it.digest));
        select! {
            _ = self.shelf.until(is_awaited) => {},
            _ = clock.sleep(spare) => {},
        }
        true
    }

    /// Sends on each finalized block that follows the head, in order.
    pub async fn deliver(&self, clock: impl Clock, to: mpsc::Sender<(Finalized, Arc<Held>)>) {
        let mut sent = self.chain.head.with(|head| head.progress);
        let mut reached = None;
        loop {
            // The head jumps when versions come from peers, and when an epoch ends.
            let (epoch, height) = (sent.epoch, sent.height);
            let overtaken = self.chain.head.wait(|head| {
                Some(head.progress).filter(|head| head.height > height || head.epoch > epoch)
            });
            let next = self.next_chain(&clock, epoch, reached, (height, sent.digest));
            let step = select! {
                head = overtaken => Err(head),
                found = next => Ok(found),
            };
            match step {
                Err(head) => (sent, reached) = (head, None),
                Ok((latest, chain)) => {
                    reached = Some(latest);
                    for held in chain.into_iter().rev() {
                        (sent.height, sent.digest) = (held.block.height, held.digest);
                        held.finalized_at.get_or_init(|| self.node.meter.now());
                        let finalized = Finalized::by_consensus(held.block.clone(), held.digest);
                        let _ = to.send((finalized, held)).await;
                    }
                }
            }
        }
    }

    /// Waits for a finalization other than `reached`, and for the chain from it back to `known`.
    async fn next_chain(
        &self,
        clock: &impl Clock,
        epoch: u64,
        reached: Option<(u64, Hash)>,
        known: (u64, Hash),
    ) -> ((u64, Hash), Vec<Arc<Held>>) {
        let newer_than = |old| {
            self.shelf.wait(move |s| s.finalized.get(&epoch).copied().filter(|l| Some(*l) != old))
        };
        let mut latest = newer_than(reached).await;
        loop {
            // One that was away hears of old finalizations first, whose blocks nobody has kept.
            let stale = latest;
            let superseded = async move {
                clock.sleep(self.node.timing.exchange).await;
                newer_than(Some(stale)).await
            };
            let keep = |held: &Arc<Held>| {
                self.keep(held);
                true
            };
            select! {
                chain = self.chain(clock, stale.1, known, keep) => return (latest, chain),
                newer = superseded => latest = newer,
            }
        }
    }

    /// The finalized block `digest` and its ancestors, as far as they come after `known` and are `taken`.
    async fn chain(
        &self,
        clock: &impl Clock,
        mut digest: Hash,
        known: (u64, Hash),
        taken: impl Fn(&Arc<Held>) -> bool,
    ) -> Vec<Arc<Held>> {
        let mut chain: Vec<Arc<Held>> = Vec::new();
        while digest != known.1 {
            let missing = chain.last().map_or(0, |child| child.block.height - known.0 - 1);
            let ancestors = missing.saturating_sub(1).min(MAX_ANCESTORS as u64) as u8;
            let held = self.obtain_with(clock, digest, ancestors, Duration::ZERO).await;
            if held.block.height <= known.0 || !taken(&held) {
                break;
            }
            digest = held.block.parent;
            chain.push(held);
        }
        chain
    }
}
