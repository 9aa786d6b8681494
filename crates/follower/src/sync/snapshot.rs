//! Fetches one pinned version from all peers at once, in chunks that are each checked on arrival.
//!
//! It starts from whatever tries the replica has, and descends only where their hashes differ
//! from the sealed ones. So an old or damaged disk, or a transfer that broke off, is not wasted.
//! Of a part that it has in an older form it fetches only the entries that differ, so that it gets
//! there on any link that is faster than the zone changes, however often its sources are replaced.
//! A source that lies or fails is dropped, and a slow one's parts are given to others as well.
//! Each connection has a [`Window`] of requests under way, so that a long link is kept full.
//! With a [`Spool`], each part of a large zone becomes a segment as soon as it has arrived.
//!
//! Rule: one correct peer that holds a newer version is enough, whatever the others do. An attempt
//! has no time limit while more than f sources serve it, since one of them is correct. With fewer,
//! the sites take turns: the one that has had the fewest comes first, also in the middle of another's
//! turn, and each turn of a site may take twice as long as its last. All that has been fetched is
//! kept from one attempt to the next.

use super::{
    CHUNK_BYTES, Reply, Request, Spool,
    client::Source,
    window::Window,
    work::{Order, Work},
};
use crate::{
    runtime::{Runtime, Watched},
    sync::Transfers,
};
use anyhow::bail;
use commonware_macros::select;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use septet_ledger::{SealedPauses, Site, Summary, Version};
use septet_protocol::Table;
use septet_zone::{
    Claim,
    trie::{Subtree, Trie},
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

/// Once much was fetched twice, a connection waits so long before each further repeat.
const REPEAT_PAUSE: Duration = Duration::from_millis(500);
/// One connection carries at most its send buffer in a round trip, about 13 MB/s at 230 ms.
const CONNECTIONS_PER_SOURCE: usize = 3;
/// A far source that has [proved fast](Window::is_wide) gets one for each so much of its round trip.
/// A narrow link must not get them, since each needs a reply within [`part_limit`].
const ROUND_TRIP_PER_CONNECTION: Duration = Duration::from_millis(25);
/// They share the site's places at the source with all other connections of its two replicas.
const MAX_CONNECTIONS_PER_SOURCE: usize = 6;
const PART_LIMIT: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// Even an idle zone is sealed several times in this.
const OLD_SEAL_MS: u64 = 10_000;
/// A source is slow if another sends this many times as much, also in a round trip of its own.
const SLOW_RATIO: u64 = 8;
/// Checkpoints take no more of the disk than this. A transfer that is faster makes none.
const CHECKPOINT_BYTES_PER_S: u64 = 20 << 20;
/// The time limit of an attempt with few sources doubles at most so often.
const MAX_DOUBLINGS: u32 = 6;
/// How often such an attempt looks for other sources.
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// A patch is asked for if the replica has so much of a part. Less is not worth it, and more gets an outline.
const PATCHED_BYTES: std::ops::Range<usize> = 16 << 10..4 * CHUNK_BYTES;
/// A connection sends no further request while so many digests await their replies. They must fit
/// into the sockets' buffers, or both ends could wait to write.
const MAX_DIGESTS: usize = 6_000;
/// The threads that pack, write and check segments. Each does 50 MB a second, less its waits for the disk.
const SEGMENT_WRITERS: usize = 6;
/// In place of a site: the turn of the highest version that f + 1 sites have reached.
const COMMON: Site = 0;

type Offer<E> = (Source<E>, Summary);

/// How long a source may take to answer one request.
pub fn part_limit(transfers: &Transfers) -> Duration {
    PART_LIMIT + transfers.node.timing.exchange
}

/// Asks every peer for its newest version. The answers come newest first, one for each site.
pub async fn survey<E: Runtime>(
    ctx: &E,
    transfers: &Arc<Transfers>,
    limit: Duration,
) -> Vec<Offer<E>> {
    // With f + 1 answers one is honest.
    let enough = |offers: &[Offer<E>]| offers.len() > transfers.node.cluster.faults();
    survey_until(ctx, transfers, limit, enough).await
}

/// Asks both ports of each site at once. Slower peers get little more time once it has `enough`.
async fn survey_until<E: Runtime>(
    ctx: &E,
    transfers: &Arc<Transfers>,
    limit: Duration,
    enough: impl Fn(&[Offer<E>]) -> bool,
) -> Vec<Offer<E>> {
    let patience = |offers: &[Offer<E>]| enough(offers).then_some(transfers.node.timing.retry);
    survey_with(ctx, transfers, limit, patience).await
}

/// The same, where `patience` says how much more time they get after the offers so far.
async fn survey_with<E: Runtime>(
    ctx: &E,
    transfers: &Arc<Transfers>,
    limit: Duration,
    patience: impl Fn(&[Offer<E>]) -> Option<Duration>,
) -> Vec<Offer<E>> {
    let ports = |site| {
        [Source::new, Source::on_other_port]
            .map(|at| at(ctx.child("source"), transfers.clone(), site))
    };
    let ask = |mut source: Source<E>| async move {
        source.newest(limit).await.ok().map(|summary| (source, summary))
    };
    let mut answers: FuturesUnordered<_> =
        transfers.node.peers().flat_map(ports).map(ask).collect();
    let (mut offers, mut deadline) = (Vec::new(), ctx.current() + limit);
    loop {
        select! {
            answer = answers.next() => match answer {
                Some(offer) => offers.extend(offer),
                None => return offers,
            },
            _ = ctx.sleep_until(deadline) => return offers,
        }
        offers
            .sort_by_key(|(source, it)| (Reverse(it.seal.claim.height), source.is_on_other_port()));
        let mut sites = BTreeSet::new();
        offers.retain(|(source, _)| sites.insert(source.site));
        if let Some(patience) = patience(&offers) {
            deadline = deadline.min(ctx.current() + patience);
        }
    }
}

/// Orders attempts: how many turns the site has had, and its number.
type Turn = (u32, Site);

/// What one attempt to fetch a version passes on to the next.
#[derive(Default)]
pub struct Fetcher {
    /// How many attempts each site's offers have had. Empty while all goes well.
    turns: BTreeMap<Site, u32>,
    is_impatient: bool,
    spool: Option<Arc<dyn Spool>>,
}

impl Fetcher {
    /// One whose first attempt does not wait for the offers of f + 1 sites, of which there may be fewer.
    pub fn impatient() -> Self {
        Self { is_impatient: true, ..Self::default() }
    }

    /// One that keeps a large zone in `spool`, and not on the heap.
    pub fn spooling(spool: Option<Arc<dyn Spool>>) -> Self {
        Self { spool, ..Self::default() }
    }

    /// Changes that, for a fetch that begins with other tries.
    pub fn use_spool(&mut self, spool: Option<Arc<dyn Spool>>) {
        self.spool = spool;
    }

    /// Chooses among the `offers` above `height`, which come newest first.
    fn choose<'a, E: Runtime>(
        &self,
        offers: &'a [Offer<E>],
        height: u64,
        faults: usize,
    ) -> Option<(Turn, &'a Summary)> {
        // Liars can choose neither a version that only they hold, nor an old one while 2f + 1 answer.
        let common = offers.get(faults).map(|(_, summary)| (COMMON, summary));
        let each = offers.iter().map(|(source, summary)| (source.site, summary));
        (common.into_iter().chain(each))
            .filter(|(_, summary)| summary.seal.claim.height > height)
            .map(|(site, summary)| ((self.turns.get(&site).copied().unwrap_or(0), site), summary))
            .min_by_key(|(turn, _)| *turn)
    }

    /// Gives the offers, once f or fewer sources serve `job` and one of them comes before its `turn`.
    async fn earlier_turn<E: Runtime>(&self, ctx: &E, job: &Job, turn: Turn) -> Vec<Offer<E>> {
        let (transfers, faults) = (&job.transfers, job.transfers.node.cluster.faults());
        job.work.until(|work| work.sources.len() <= faults).await;
        let is_earlier = |offers: &[Offer<E>]| {
            let height = job.above.max(transfers.chain.sealed.height());
            self.choose(offers, height, faults).is_some_and(|(other, _)| other < turn)
        };
        loop {
            ctx.sleep(SURVEY_INTERVAL).await;
            let offers = survey_until(ctx, transfers, part_limit(transfers), is_earlier).await;
            if is_earlier(&offers) {
                return offers;
            }
        }
    }

    /// Makes one attempt to turn `tries` into a version above `height`. Now and then during a slow
    /// transfer, `checkpoint` is given what has come so far.
    pub async fn newer_than<E: Runtime, Kept: Future<Output = ()>>(
        &mut self,
        ctx: &E,
        transfers: &Arc<Transfers>,
        height: u64,
        tries: &mut [Trie; 2],
        checkpoint: impl Fn([Trie; 2]) -> Kept,
    ) -> Option<Arc<Version>> {
        let faults = transfers.node.cluster.faults();
        let newer =
            |offers: &[Offer<E>]| offers.partition_point(|it| it.1.seal.claim.height > height);
        // After a failure, quick peers must not keep the only correct holder from being heard.
        let needed = if self.turns.is_empty() { 1 } else { faults + 1 };
        let enough = |offers: &[Offer<E>]| {
            (self.is_impatient || offers.len() > faults) && newer(offers) >= needed
        };
        // A peer passes a seal on before it has fetched the version, so its first offer may be too old.
        let ask_again = async {
            if !self.is_impatient {
                return std::future::pending().await;
            }
            let timing = &transfers.node.timing;
            let mut asked_at = ctx.current();
            loop {
                ctx.sleep_until(asked_at + 2 * timing.retry).await;
                asked_at = ctx.current();
                let offers = survey_until(ctx, transfers, timing.exchange, enough).await;
                if enough(&offers) {
                    return offers;
                }
            }
        };
        // There may be fewer holders than that. So a silent peer is waited for only as long as the failures so far call for.
        let doublings = self.turns.values().sum::<u32>().min(MAX_DOUBLINGS);
        let patience = |offers: &[Offer<E>]| match enough(offers) {
            true => Some(transfers.node.timing.retry),
            false => (newer(offers) > 0).then(|| transfers.node.timing.exchange * (2 << doublings)),
        };
        let mut offers = select! {
            // Nothing else can help now, so this waits even for a network far slower than its setting.
            offers = survey_with(ctx, transfers, part_limit(transfers), patience) => offers,
            offers = ask_again => offers,
        };
        loop {
            match self.take_turn(ctx, transfers, height, offers, tries, &checkpoint).await {
                Ok(version) => return version,
                Err(others) => offers = others,
            }
        }
    }

    /// Fetches the version whose turn it is. If that gives way to other offers, it fails with those.
    async fn take_turn<E: Runtime, Kept: Future<Output = ()>>(
        &mut self,
        ctx: &E,
        transfers: &Arc<Transfers>,
        height: u64,
        mut offers: Vec<Offer<E>>,
        tries: &mut [Trie; 2],
        checkpoint: impl Fn([Trie; 2]) -> Kept,
    ) -> Result<Option<Arc<Version>>, Vec<Offer<E>>> {
        let faults = transfers.node.cluster.faults();
        // A hostile site can make the survey last, and offer what was sealed meanwhile.
        let above = height.max(transfers.chain.sealed.height());
        let Some((turn @ (earlier_turns, site), summary)) = self.choose(&offers, above, faults)
        else {
            self.turns.clear();
            return Ok(None);
        };
        let summary = summary.clone();
        let offerer = if site == COMMON { offers[faults].0.site } else { site };
        let common_height = offers.get(faults).map_or(0, |(_, it)| it.seal.claim.height);
        let Claim { height, time_ms, .. } = summary.seal.claim;
        // The date can go back, so an earlier date alone does not make a seal older.
        let is_old = |seal: Claim| seal.height < height && seal.time_ms + OLD_SEAL_MS < time_ms;
        for site in
            transfers.node.peers().filter(|site| offers.iter().all(|offer| offer.0.site != *site))
        {
            transfers.peers.pass_over(site, "it offered no version in time");
        }
        for (source, _) in offers.extract_if(.., |offer| is_old(offer.1.seal.claim)) {
            transfers.peers.pass_over(source.site, "it offered an old seal");
        }
        tracing::info!(height, sources = offers.len(), "fetching a version");

        if let Some(spool) = self.spool.clone() {
            let (summary, zone) = (summary.clone(), tries[0].clone());
            let recall = move |_| async move { spool.recall(&summary, zone) };
            if let Ok(zone) = ctx.child("recall").dedicated().spawn(recall).await {
                tries[0] = zone;
            }
        }
        let mut work = Work::new(std::mem::take(tries), &summary, faults);
        work.sources.extend(offers.iter().map(|offer| (offer.0.site, 0)));
        let (work, fast) = (Watched::new(work), Watched::default());
        let job = Arc::new(Job {
            transfers: transfers.clone(),
            above,
            height,
            common_height,
            work,
            fast,
            spool: self.spool.clone(),
        });
        let started = ctx.current();
        let spawn = |(source, index)| {
            let job = job.clone();
            ctx.child("fetch")
                .dedicated()
                .spawn(move |ctx| async move { job.draw_on(&ctx, source, index).await })
        };
        let twins = offers
            .iter()
            .flat_map(|(it, _)| (1..job.most_connections(it.site)).map(|index| (it.twin(), index)));
        let twins: Vec<_> = twins.collect();
        let firsts = offers.into_iter().map(|(source, _)| (source, 0));
        let workers: Vec<_> = firsts.chain(twins).map(spawn).collect();
        let write = |spool: &Arc<dyn Spool>| {
            let (job, spool, summary) = (job.clone(), spool.clone(), summary.clone());
            let write = move |ctx| async move { job.write_segments(&ctx, &*spool, &summary).await };
            ctx.child("spool").dedicated().spawn(write).abort_on_drop().join()
        };
        let writers = self.spool.iter().flat_map(|it| [it; SEGMENT_WRITERS]);
        let writers = Vec::from_iter(writers.map(write));
        let limit = part_limit(transfers) * (2 << earlier_turns.min(MAX_DOUBLINGS));
        let cut_short = async {
            select! {
                _ = transfers.chain.sealed.after(height - 1) => None,
                others = self.earlier_turn(ctx, &job, turn) => Some(others),
            }
        };
        // A turn that gives way is not counted, or a hostile site could take each one away.
        let others = job.oversee(ctx, limit, checkpoint, cut_short).await;
        if others.is_none() {
            for site in BTreeSet::from([site, offerer]) {
                *self.turns.entry(site).or_default() += 1;
            }
        }
        workers.iter().for_each(|worker| worker.abort());
        job.name_the_slow();
        job.find_finished();
        job.work.update(|work| work.has_ended = true);
        join_all(writers).await;
        if job.work.with(|work| work.is_done() && work.sources.len() > faults) {
            *self = Self::spooling(self.spool.take());
        }
        let bytes;
        (*tries, bytes) = job.work.with(|work| (work.tries.clone(), work.fetched_bytes));
        transfers.progress.fetched.set(None);

        let version = Version::verify(&transfers.node.cluster, tries.clone(), summary.seal);
        // A hostile source may have offered it with the proof of another version.
        let version =
            version.ok().filter(|version| transfers.chain.agrees_with(&SealedPauses::of(version)));
        let elapsed = ctx.current().duration_since(started).unwrap_or_default();
        tracing::info!(bytes, ?elapsed, complete = version.is_some(), "fetching has ended");
        match others.filter(|_| version.is_none()) {
            Some(others) => Err(others),
            None => Ok(version.map(Arc::new)),
        }
    }
}

struct Job {
    transfers: Arc<Transfers>,
    /// The height that the replica had.
    above: u64,
    /// That of the version which is fetched.
    height: u64,
    /// The highest that f + 1 sites have offered.
    common_height: u64,
    work: Watched<Work>,
    /// The sources that have filled a wide window.
    fast: Watched<BTreeSet<Site>>,
    spool: Option<Arc<dyn Spool>>,
}

impl Job {
    /// False unless the zone goes into segments.
    fn find_finished(&self) -> bool {
        let zone_bytes = self.work.with(|work| work.tries[0].size_bytes());
        let spool = self.spool.as_ref().filter(|it| zone_bytes >= it.min_zone_bytes());
        spool.inspect(|it| self.work.update(|work| work.find_finished(it.part_bytes()))).is_some()
    }

    /// Returns when the attempt has ended, and no finished part is left.
    async fn write_segments(&self, ctx: &impl Runtime, spool: &dyn Spool, summary: &Summary) {
        self.transfers.allowance.give_way();
        loop {
            self.work.until(|work| work.has_ended || !work.frontier.finished.is_empty()).await;
            let next = |work: &mut Work| (work.frontier.finished.pop_front(), work.has_ended);
            let (prefix, path) = match self.work.update(next) {
                (Some(part), _) => part,
                (None, false) => continue,
                (None, true) => return,
            };
            let (since, mut waited) = (ctx.current(), Duration::ZERO);
            while spool.has_failed() || !spool.may_begin(since + waited, waited) {
                if spool.has_failed() {
                    return;
                }
                ctx.sleep(PROGRESS_INTERVAL).await;
                waited = ctx.current().duration_since(since).unwrap_or_default();
            }
            spool.write(summary, &self.work.with(|work| work.tries[0].clone()), prefix, path);
            let _freed_unlocked = self.work.with(|work| {
                work.tries[0].moved().map(|moved| std::mem::replace(&mut work.tries[0], moved))
            });
        }
    }

    fn round_trip(&self, site: Site) -> Duration {
        self.transfers.node.timing.delays.round_trip(self.transfers.node.site, site)
    }

    fn most_connections(&self, site: Site) -> usize {
        let needed = self.round_trip(site).div_duration_f64(ROUND_TRIP_PER_CONNECTION) as usize;
        needed.clamp(CONNECTIONS_PER_SOURCE, MAX_CONNECTIONS_PER_SOURCE)
    }

    /// Returns when the version is here or no source is left. Sources that may all be hostile
    /// could drip for ever, so they have only `limit`. Gives what `cut_short` does, if that is first.
    async fn oversee<T, Kept: Future<Output = ()>>(
        &self,
        ctx: &impl Runtime,
        limit: Duration,
        checkpoint: impl Fn([Trie; 2]) -> Kept,
        cut_short: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let mut cut_short = std::pin::pin!(cut_short);
        let (mut kept_at, mut deadline) = (ctx.current(), None);
        loop {
            if self.work.with(|work| work.sources.len() <= self.transfers.node.cluster.faults())
                && ctx.current() > *deadline.get_or_insert(ctx.current() + limit)
            {
                return None;
            }
            if self.spool.as_ref().is_some_and(|it| it.has_failed()) {
                return None;
            }
            // Segments are checkpoints already.
            let has_segments = self.find_finished();
            let (fraction, tries) = self.work.with(|work| (work.fraction(), work.tries.clone()));
            // Rule: f sites cannot make a replica that has a version say that it is catching up.
            let own_height = self.transfers.chain.sealed.height();
            let is_behind = own_height == 0 || own_height < self.common_height;
            self.transfers.progress.fetched.set(is_behind.then_some(fraction));
            let interval = Duration::from_secs(1 + tries[0].size_bytes() / CHECKPOINT_BYTES_PER_S);
            if !has_segments && ctx.current() > kept_at + interval {
                checkpoint(tries).await;
                kept_at = ctx.current();
            }
            select! {
                _ = self.work.until(|work| work.is_done() || work.sources.is_empty()) => return None,
                outcome = &mut cut_short => return outcome,
                _ = ctx.sleep(PROGRESS_INTERVAL) => {},
            }
        }
    }

    /// One that stalls or drips has lost its work to the others, mostly before any limit ran out.
    fn name_the_slow(&self) {
        let sent = self.work.with(|work| work.sources.clone());
        let round_trip = |site| self.round_trip(site).as_millis().max(1) as u64;
        for (&site, &chunks) in &sent {
            let outdoes = |(other, more): &(&Site, &u64)| {
                let (own, others) = (round_trip(site), round_trip(**other));
                (chunks + 1) * SLOW_RATIO * own <= **more * others.min(own)
            };
            if let Some(most) = sent.iter().filter(outdoes).map(|(_, more)| more).max() {
                let reason = format!("it sent {chunks} chunks, and another {most}");
                self.transfers.peers.pass_over(site, reason);
            }
        }
    }

    /// A source that has no place for a spare connection is not dropped for that: the replica that
    /// this one replaces has the same share there.
    async fn draw_on(&self, ctx: &impl Runtime, mut source: Source<impl Runtime>, index: usize) {
        let site = source.site;
        self.transfers.allowance.give_way();
        self.fast.until(|fast| index < CONNECTIONS_PER_SOURCE || fast.contains(&site)).await;
        if index > 0 && source.ask(Request::Hold, part_limit(&self.transfers)).await.is_err() {
            return;
        }
        if let Err(error) = self.fetch_parts(ctx, &mut source).await
            && self.work.update(|work| work.drop_source(site))
        {
            self.transfers.peers.pass_over(site, format_args!("{error:#}"));
        }
    }

    /// Returns when the source has failed, or has been dropped for a failure on another connection.
    async fn fetch_parts(
        &self,
        ctx: &impl Runtime,
        source: &mut Source<impl Runtime>,
    ) -> anyhow::Result<()> {
        let (site, mut window, mut answered) = (source.site, Window::default(), 0);
        // Each order is kept with the trie whose digests were sent for it.
        let (mut orders, mut requests) = (VecDeque::new(), VecDeque::new());
        let mut has_paused = false;
        loop {
            let digests = |request: &Request| match request {
                Request::Patch { digests, .. } => digests.len(),
                _ => 0,
            };
            let has_room = orders.len() < window.size()
                && requests.iter().map(digests).sum::<usize>() < MAX_DIGESTS;
            let next = |work: &mut Work| {
                // A connection with nothing to do helps with any part. A busy one helps only with
                // those that it has overtaken, or every source would send all of the last parts.
                let must_pause = work.has_repeated_much() && !has_paused;
                let overtaken_by = match (must_pause, orders.is_empty()) {
                    (true, _) => 0,
                    (false, true) => u64::MAX,
                    (false, false) => answered,
                };
                let order = has_room.then(|| work.next_for(site, overtaken_by)).flatten();
                let order = order.map(|it| (it, work.tries[it.place.0 as usize].clone()));
                let is_in_use = work.sources.contains_key(&site);
                let can_go_on = order.is_some() || !orders.is_empty() || must_pause;
                (!is_in_use || can_go_on).then_some((is_in_use, order))
            };
            match self.work.wait(next).await {
                (false, _) => return Ok(()),
                (true, Some((order, own))) => {
                    // The rest of that trie must not stay on the heap for as long as a slow source likes.
                    let own = own.only(order.place.1);
                    requests.push_back(self.request(order, &own));
                    orders.push_back((order, own));
                    has_paused = false;
                    continue;
                }
                (true, None) if orders.is_empty() => {
                    ctx.sleep(REPEAT_PAUSE).await;
                    has_paused = true;
                    continue;
                }
                (true, None) => {}
            }
            let (since, limit) = (ctx.current(), part_limit(&self.transfers));
            let reply = source.ask_ahead(requests.make_contiguous(), limit).await?;
            window.note_reply(since, ctx.current());
            if window.is_wide() && !self.fast.with(|fast| fast.contains(&site)) {
                self.fast.update(|fast| fast.insert(site));
            }
            let (order, own) = orders.pop_front().expect("it has waited for an order");
            let sent_bytes = requests.pop_front().map_or(0, |request| 8 * digests(&request));
            answered = order.number;
            let bytes = self.take(site, order, &own, reply)?;
            self.transfers.allowance.spend(ctx, sent_bytes + bytes).await;
        }
    }

    fn request(&self, Order { place: (table, prefix), hash, .. }: Order, own: &Trie) -> Request {
        let is_worth_it = PATCHED_BYTES.contains(&own.chunk_bytes(prefix));
        let count = if is_worth_it { MAX_DIGESTS } else { 0 };
        let (height, digests) =
            (self.height, Vec::from_iter(own.digests(prefix, &hash).take(count)));
        match digests.len() {
            0 | MAX_DIGESTS => Request::Part { height, table, prefix },
            _ => Request::Patch { height, table, prefix, digests },
        }
    }

    /// Checks a part and puts it in place. Returns the length of its chunk, if it has one.
    fn take(&self, site: Site, order: Order, own: &Trie, reply: Reply) -> anyhow::Result<usize> {
        let Order { place: place @ (table, prefix), hash, .. } = order;
        let put = |subtree: Option<Subtree>, chunk: &[u8]| {
            let subtree = subtree.filter(|subtree| subtree.hash() == hash)?;
            self.work.update(|work| work.take_chunk(place, site, subtree, chunk.len()));
            Some(chunk.len())
        };
        match reply {
            // Keys that a liar has made to collide take far more memory than their bytes.
            Reply::Patch(_, _, chunk) if !Subtree::is_within(CHUNK_BYTES, &chunk) => {}
            Reply::Chunk(Some(_), _) | Reply::Patch(Some(_), ..) if table != Table::Zone => {}
            Reply::Chunk(salt, chunk) => {
                let part = Subtree::receive((prefix, hash), chunk.clone(), salt, CHUNK_BYTES);
                if let Some(bytes) = put(part, &chunk) {
                    return Ok(bytes);
                }
            }
            Reply::Patch(salt, stale, chunk)
                if PATCHED_BYTES.contains(&own.chunk_bytes(prefix)) =>
            {
                let own = own.with_salt(salt);
                if let Some(bytes) = put(own.patched(prefix, &stale, &chunk).ok(), &chunk) {
                    return Ok(bytes);
                }
            }
            Reply::Outline(outline)
                if outline.parts().len() > 1 && outline.describes(prefix, &hash) =>
            {
                self.work.update(|work| work.take_outline(place, site, outline));
                return Ok(0);
            }
            Reply::Lacking => bail!("it does not hold that version"),
            _ => {}
        }
        self.transfers.peers.suspect(site, "a chunk that is not the sealed one");
        bail!("it lied")
    }
}
