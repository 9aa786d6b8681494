//! Carries the two rounds of each batch between sites (DESIGN.md, section 4).
//!
//! Each batch has a task of its own, so batches overlap, and large ones spread over the [`Crew`].
//! Rule: a replica repeats both rounds on request until it has stored a seal that covers the
//! batch. So a task outlives its signatures, and ends only when it is retired.

use super::{crew::Crew, mailbox::Mailbox};
use crate::{
    hooks::VoterHooks,
    net::{
        inbox::Inbox,
        links::Outbox,
        outgoing::{Departure, Urgency},
    },
    secrets::Keyring,
};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use septet_follower::{
    Chain, Node, Peers,
    runtime::{Reader, Runtime},
};
use septet_ledger::{
    Executed, Messages, Period, Roster, Site, Unsealed,
    keys::{CLUSTER_KEY, KeyNumber, Shares},
};
use septet_protocol::{
    Identity, Peer,
    timetable::Errand,
    wire::{BatchId, SigningMessage as Message},
};
use septet_server::slate;
use septet_threshold::{
    Committed,
    any::{Batch, Share},
};
use septet_zone::trie::Hash;
use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::oneshot;

const PARTS: usize = 4;
/// Up to so many stay together. Each part costs twelve packets, five wake-ups, and several inversions.
const PART_MESSAGES: usize = 384;
/// A packet with so many words fits the lane.
const MAX_ROW_WORDS: usize = 1024;
/// A batch up to this size takes about a millisecond in all, and stays on the runtime's thread.
const SMALL_BATCH_MESSAGES: usize = 32;
/// Packets held from each site for batches that this replica has not yet begun, and their words.
const MAX_EARLY_PACKETS: usize = 1024;
const MAX_EARLY_WORDS: usize = 512 * MAX_ROW_WORDS;
const MAX_RETRY: Duration = Duration::from_secs(1);

pub type Signature = [u8; 64];

/// The key period of a version: this replica's shares, and who holds the others.
#[derive(Clone)]
pub struct Signers {
    shares: Shares,
    roster: Arc<Roster>,
}

/// What one batch signs, and with which key.
struct Part<'a> {
    id: BatchId,
    key: KeyNumber,
    messages: &'a [&'a [u8]],
}

impl Signers {
    /// None if `roster` does not name this incarnation.
    pub fn of(
        node: &Node,
        keyring: &Keyring,
        period: &Period,
        roster: &Arc<Roster>,
    ) -> anyhow::Result<Option<Self>> {
        let shares = node.is_in(roster).then(|| keyring.shares(node.site, period)).transpose()?;
        Ok(shares.map(|shares| Self { shares, roster: roster.clone() }))
    }

    fn share(&self, key: KeyNumber) -> &Arc<Share> {
        self.shares.of(key).expect("a key period has every key that signs in it")
    }

    /// Cuts a version's messages into batches, alike at every site, so that several cores share them.
    fn parts<'a>(
        &self,
        (height, block): (u64, Hash),
        by_key: &'a Messages<'a>,
    ) -> impl Iterator<Item = Part<'a>> {
        let batches = by_key.iter().flat_map(|(key, messages)| {
            let most = MAX_ROW_WORDS / self.share(*key).words();
            let count = messages.len().div_ceil(PART_MESSAGES).clamp(1, PARTS);
            messages
                .chunks(messages.len().div_ceil(count).clamp(1, most))
                .map(|messages| (*key, messages))
        });
        let id = move |part| BatchId { height, block, part };
        batches.zip(0..).map(move |((key, messages), part)| Part { id: id(part), key, messages })
    }
}

pub struct Signer<E> {
    ctx: E,
    crew: Crew,
    node: Arc<Node>,
    chain: Arc<Chain>,
    peers: Arc<Peers>,
    hooks: Arc<dyn VoterHooks>,
    links_made: Reader<BTreeMap<Site, u64>>,
    outbox: Arc<Outbox<Message>>,
    routes: Mutex<Routes>,
}

#[derive(Default)]
struct Routes {
    running: BTreeMap<BatchId, Route>,
    early: BTreeMap<Site, VecDeque<(Peer, Message)>>,
    retired_height: u64,
}

/// The way to one batch's task.
struct Route {
    mailbox: Arc<Mailbox>,
    /// Opens round 2.
    commit: Option<oneshot::Sender<Done>>,
}

/// Where a batch's signatures go.
type Done = oneshot::Sender<Vec<Signature>>;

impl Drop for Route {
    fn drop(&mut self) {
        self.mailbox.close();
    }
}

impl<E: Runtime> Signer<E> {
    pub fn new(
        ctx: E,
        node: Arc<Node>,
        chain: Arc<Chain>,
        peers: Arc<Peers>,
        hooks: Arc<dyn VoterHooks>,
        links_made: Reader<BTreeMap<Site, u64>>,
        outbox: Outbox<Message>,
    ) -> Self {
        Self {
            crew: Crew::start(&ctx),
            ctx,
            node,
            chain,
            peers,
            hooks,
            links_made,
            outbox: Arc::new(outbox),
            routes: Mutex::default(),
        }
    }

    /// Starts round 1 for the records of a block that is not yet final.
    pub fn prepare(&self, block: (u64, Hash), messages: &Messages, signers: &Signers) {
        signers.parts(block, messages).for_each(|part| self.start(&part, signers));
    }

    /// Signs a version's records, and its block's name. Gives the records' signatures, or nothing if the version is retired first.
    pub fn sign_records(
        &self,
        executed: &Executed,
        signers: &Signers,
    ) -> impl Future<Output = Option<Vec<Signature>>> + use<E> {
        let (messages, records) = (executed.messages(), executed.zone.messages().len());
        let parts = signers.parts((executed.height(), executed.digest()), &messages);
        let parts: Vec<_> = parts.map(|part| self.commit(&part, signers)).collect();
        async move {
            let mut signatures = futures::future::try_join_all(parts).await.ok()?.concat();
            signatures.truncate(records);
            Some(signatures)
        }
    }

    /// Signs a version's seal. Gives nothing if the version is retired first.
    pub fn sign_seal(
        &self,
        unsealed: &Unsealed,
        signers: &Signers,
    ) -> impl Future<Output = Option<Signature>> + use<E> {
        let progress = &unsealed.state.progress;
        let id =
            BatchId { height: progress.height, block: progress.digest, part: BatchId::SEAL_PART };
        let message = unsealed.message(&self.node.cluster);
        let signatures =
            self.commit(&Part { id, key: CLUSTER_KEY, messages: &[&message] }, signers);
        async move { signatures.await.ok()?.pop() }
    }

    /// Rule: round 2 only for messages that this replica derived from finalized blocks. The two
    /// callers take theirs from types that only the execution of such a block can make, and a
    /// batch that was prepared under the same name has the messages of the same block.
    fn commit(&self, part: &Part, signers: &Signers) -> oneshot::Receiver<Vec<Signature>> {
        self.start(part, signers);
        let (done, signatures) = oneshot::channel();
        if let Some(commit) =
            self.routes.lock().running.get_mut(&part.id).and_then(|route| route.commit.take())
        {
            let _ = commit.send(done);
        }
        signatures
    }

    fn start(&self, &Part { id, key, messages }: &Part, signers: &Signers) {
        if self.routes.lock().running.contains_key(&id) {
            return;
        }
        let messages: Vec<Vec<u8>> = messages.iter().map(|message| message.to_vec()).collect();
        let (commit, committed) = oneshot::channel();
        let packets = Arc::new(Mailbox::new());
        let route = Route { mailbox: packets.clone(), commit: Some(commit) };
        let mut routes = self.routes.lock();
        for early in routes.early.values_mut() {
            while let Some(at) = early.iter().position(|(_, message)| message.batch == id) {
                let (peer, message) = early.remove(at).expect("just found");
                route.mailbox.offer(peer, message);
            }
        }
        routes.running.insert(id, route);
        drop(routes);

        let (node, chain, peers) = (self.node.clone(), self.chain.clone(), self.peers.clone());
        let (hooks, links_made, outbox) =
            (self.hooks.clone(), self.links_made.clone(), self.outbox.clone());
        let (share, roster) = (signers.share(key).clone(), signers.roster.clone());
        slate::work_on(&id.block, || self.hooks.sign(id, &share, &messages));
        let is_small = messages.len() <= SMALL_BATCH_MESSAGES;
        // When its packets leave, before its block is final and afterwards.
        let urgencies = match id.part {
            // No update waits for a seal, and between far sites a proof waits long for it anyway.
            BatchId::SEAL_PART if node.timing.is_far() => {
                [Urgency::Later.or_in_time_for(Errand::Spare); 2]
            }
            BatchId::SEAL_PART => [Urgency::Now.into(); 2],
            // Round 1 is needed only when the votes beside it have arrived.
            _ if is_small => [
                Urgency::WithOthers.or_in_time_for(Errand::Finalize),
                Urgency::Now.or_in_time_for(Errand::Share),
            ],
            _ => [Urgency::Now.into(); 2],
        };
        let sign = move |mut ctx: E| async move {
            let mut batch = Batch::start(share, messages, &mut ctx);
            batch.suspect(peers.lies().into_keys());
            let mut rounds = Rounds {
                id,
                batch,
                roster,
                node,
                peers,
                hooks,
                known_links: links_made.get(),
                links_made,
                outbox,
                repeated_at: BTreeMap::new(),
            };
            let until_retired = async {
                rounds.run(&ctx, urgencies, &packets, committed).await;
                while rounds.attend(&ctx, &packets, false).await.is_some() {}
            };
            select! {
                _ = until_retired => {},
                _ = chain.sealed.after(id.height - 1) => {},
            }
            while let Some(queued) = packets.next(rounds.batch.lacks()).await {
                rounds.hear(queued, ctx.current());
            }
        };
        let sign = move |ctx| {
            let mut signing = Box::pin(sign(ctx));
            poll_fn(move |task| slate::work_on(&id.block, || signing.as_mut().poll(task)))
        };
        match self.ctx.child("batch") {
            ctx if is_small => drop(ctx.spawn(sign)),
            ctx => self.crew.run(sign(ctx)),
        }
    }

    /// Routes packets to their batches, and retires those that a stored seal covers.
    pub async fn listen(&self, mut inbox: Inbox<Message>) {
        let mut stored_height = 0;
        loop {
            select! {
                version = self.chain.stored.after(stored_height) => {
                    stored_height = version.height();
                    self.routes.lock().retire(stored_height);
                },
                (peer, message) = inbox.recv() => self.routes.lock().route(peer, message),
            }
        }
    }
}

impl Routes {
    fn retire(&mut self, height: u64) {
        self.retired_height = height;
        self.running.retain(|id, _| id.height > height);
        for early in self.early.values_mut() {
            early.retain(|(_, message)| message.batch.height > height);
        }
    }

    fn route(&mut self, peer: Peer, message: Message) {
        if let Some(route) = self.running.get(&message.batch) {
            route.mailbox.offer(peer, message);
        } else if message.batch.height > self.retired_height
            && message.packet.row().len() <= MAX_ROW_WORDS
        {
            let early = self.early.entry(peer.site).or_default();
            early.push_front((peer, message));
            let mut words = 0;
            let fitting = early.iter().take(MAX_EARLY_PACKETS).take_while(|(_, it)| {
                words += it.packet.row().len();
                words <= MAX_EARLY_WORDS
            });
            early.truncate(fitting.count());
        }
    }
}

struct Rounds {
    id: BatchId,
    batch: Batch,
    roster: Arc<Roster>,
    node: Arc<Node>,
    peers: Arc<Peers>,
    hooks: Arc<dyn VoterHooks>,
    links_made: Reader<BTreeMap<Site, u64>>,
    /// What `links_made` said when this batch last looked.
    known_links: BTreeMap<Site, u64>,
    outbox: Arc<Outbox<Message>>,
    /// With the number of the link that carried it.
    repeated_at: BTreeMap<Site, (SystemTime, Option<u64>)>,
}

impl Rounds {
    async fn run(
        &mut self,
        ctx: &impl Runtime,
        [first_urgency, urgency]: [Departure; 2],
        packets: &Mailbox,
        mut committed: oneshot::Receiver<Done>,
    ) -> Option<()> {
        // A round 1 that begins only when its block is final is late already.
        let is_late = !committed.is_empty() && self.id.part != BatchId::SEAL_PART;
        self.tell_all(1, false, if is_late { urgency.0.into() } else { first_urgency });
        let done = loop {
            select! {
                done = &mut committed => break done.ok()?,
                open = self.attend(ctx, packets, true) => open?,
            }
        };
        self.hooks.commit(self.id);
        self.batch.commit(Committed::by_finalized_block());

        let mut patience = self.node.timing.retry * 2;
        let mut retry_at = ctx.current() + patience;
        let mut rounds_sent = 1;
        let signatures = loop {
            assert!(
                !self.batch.is_corrupted(),
                "a signature share was miscalculated: test the memory"
            );
            if self.batch.rounds_ready() > rounds_sent {
                self.tell_all(rounds_sent + 1, false, urgency);
                rounds_sent = self.batch.rounds_ready();
            }
            if let Some(signatures) = self.batch.signatures() {
                break signatures.to_vec();
            }
            select! {
                _ = ctx.sleep_until(retry_at) => {
                    self.tell_all(1, true, Urgency::Now.into());
                    patience = (patience * 2).min(MAX_RETRY.max(patience));
                    retry_at = ctx.current() + patience;
                },
                open = self.attend(ctx, packets, true) => open?,
            }
        };
        let _ = done.send(signatures);
        for liar in self.batch.liars() {
            self.peers.blame(liar, "a wrong nonce point or signature share");
        }
        Some(())
    }

    /// Takes one packet, or repeats its own to the sites whose links are new, and then `asks` for theirs.
    /// Gives nothing once the batch is retired.
    async fn attend(&mut self, ctx: &impl Runtime, packets: &Mailbox, asks: bool) -> Option<()> {
        select! {
            _ = self.links_made.until(|made| *made != self.known_links) => {
                let before = std::mem::replace(&mut self.known_links, self.links_made.get());
                let is_new = |id| id != self.node.site && before.get(&id) != self.known_links.get(&id);
                for card in self.roster.sites.iter().filter(|card| is_new(card.id)) {
                    self.tell(card.id, &card.member.identity, 1, asks);
                }
            },
            packet = packets.next(self.batch.lacks()) => self.hear(packet?, ctx.current()),
        }
        Some(())
    }

    fn hear(&mut self, (peer, message): (Peer, Message), now: SystemTime) {
        if self.roster.site_of(&peer.identity) == Some(peer.site) {
            // An honest site waits twice as long before it asks again, unless the answer was lost with a link.
            let link = || self.links_made.with(|made| made.get(&peer.site).copied());
            let is_due = |&(at, its_link): &(SystemTime, _)| {
                !(at..at + self.node.timing.retry).contains(&now) || its_link != link()
            };
            if message.again && self.repeated_at.get(&peer.site).is_none_or(is_due) {
                self.repeated_at.insert(peer.site, (now, link()));
                self.tell(peer.site, &peer.identity, 1, false);
            }
            self.batch.receive(peer.site, message.packet);
        }
    }

    fn tell_all(&self, from_round: u8, again: bool, urgency: Departure) {
        let others = self.roster.sites.iter().filter(|card| card.id != self.node.site);
        let messages = others.flat_map(|card| {
            self.messages(card.id, from_round, again).map(|it| (Some(card.member.identity), it))
        });
        self.outbox.post(urgency, messages);
    }

    fn tell(&self, site: Site, identity: &Identity, from_round: u8, again: bool) {
        self.messages(site, from_round, again).for_each(|it| self.outbox.send(identity, &it));
    }

    fn messages(&self, site: Site, from_round: u8, again: bool) -> impl Iterator<Item = Message> {
        let packets = self.batch.packets_for(site).into_iter();
        packets.filter(move |packet| packet.round() >= from_round).map(move |packet| Message {
            batch: self.id,
            again: again && packet.round() == 1,
            packet,
        })
    }
}
