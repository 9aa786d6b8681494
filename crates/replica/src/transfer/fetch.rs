//! Fetches one pinned version from all peers at once, in chunks that are each checked on arrival.
//!
//! It starts from whatever tries the replica has, and descends only where their hashes differ
//! from the sealed ones. So an old or damaged disk, or a transfer that broke off, is not wasted.
//! A source that lies or fails is dropped, and a slow one's parts are given to others as well.

use super::{
    Reply, Request,
    source::Source,
    work::{Place, Work},
};
use crate::{Runtime, shared::Shared, watched::Watched};
use anyhow::bail;
use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use septet_ledger::{Summary, Version};
use septet_zone::{
    Claim,
    trie::{Hash, Subtree, Trie},
};
use std::{cmp::Reverse, sync::Arc, time::Duration};

/// Each has one request under way, so between distant sites their number sets the speed. Under a
/// tight limit so many would wait their turn for longer than a source keeps an idle one open.
const CONNECTIONS_PER_SOURCE: usize = 10;
const CONNECTIONS_UNDER_TIGHT_LIMIT: usize = 3;
const TIGHT_BYTES_PER_S: u64 = 5_000_000;
const PART_LIMIT: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// Even an idle zone is sealed several times in this.
const OLD_SEAL_MS: u64 = 10_000;
/// A source is slow if another sends this many times as much.
const SLOW_RATIO: u64 = 8;
/// Checkpoints take no more of the disk than this. A transfer that is faster makes none.
const CHECKPOINT_BYTES_PER_S: u64 = 20 << 20;

pub fn part_limit(shared: &Shared) -> Duration {
    PART_LIMIT + shared.timing.certification
}

/// Asks every peer for its newest version. The answers come newest first.
pub async fn survey<E: Runtime>(
    ctx: &E,
    shared: &Arc<Shared>,
    limit: Duration,
) -> Vec<(Source<E>, Summary)> {
    let ask = |site| async move {
        let mut source = Source::new(ctx.child("source"), shared.clone(), site);
        source.newest(limit).await.ok().map(|summary| (source, summary))
    };
    let mut answers: FuturesUnordered<_> = shared.peers().map(ask).collect();
    let mut offers = Vec::new();
    let mut deadline = ctx.current() + 2 * limit;
    loop {
        select! {
            answer = answers.next() => match answer {
                Some(offer) => offers.extend(offer),
                None => break,
            },
            _ = ctx.sleep_until(deadline) => break,
        }
        // With f + 1 answers one is honest. The version that it names will not stay for long.
        if offers.len() > shared.cluster.faults() {
            deadline = deadline.min(ctx.current() + shared.timing.retry);
        }
    }
    offers.sort_by_key(|(_, summary)| Reverse(summary.seal.claim.height));
    offers
}

/// Turns `tries` into a version above `height`, or as nearly as the peers in reach allow. Now and
/// then during a slow transfer, `checkpoint` is given what has come so far.
pub async fn newer_than<Kept: Future<Output = ()>>(
    ctx: &impl Runtime,
    shared: &Arc<Shared>,
    height: u64,
    tries: &mut [Trie; 2],
    checkpoint: impl Fn([Trie; 2]) -> Kept,
) -> Option<Arc<Version>> {
    // Nothing else can help now, so this waits even for a network far slower than its setting.
    let mut offers = survey(ctx, shared, part_limit(shared)).await;
    let newer = offers.iter().map(|offer| &offer.1).filter(|s| s.seal.claim.height > height);
    // Liars can neither choose an old version for us, nor one that only they hold.
    let summary = newer.take(shared.cluster.faults() + 1).last()?.clone();
    let Claim { height, time_ms, .. } = summary.seal.claim;
    for site in shared.peers().filter(|site| offers.iter().all(|offer| offer.0.site != *site)) {
        shared.pass_over(site, "it offered no version in time");
    }
    for (source, _) in
        offers.extract_if(.., |offer| offer.1.seal.claim.time_ms + OLD_SEAL_MS < time_ms)
    {
        shared.pass_over(source.site, "it offered an old seal");
    }
    tracing::info!(height, sources = offers.len(), "fetching a version");

    let mut work = Work::new(std::mem::take(tries), &summary, shared.cluster.faults());
    work.sources.extend(offers.iter().map(|offer| (offer.0.site, 0)));
    let job = Arc::new(Job { shared: shared.clone(), height, work: Watched::new(work) });
    let started = ctx.current();
    let spawn = |(source, is_spare)| {
        let job = job.clone();
        ctx.child("fetch")
            .dedicated()
            .spawn(move |ctx| async move { job.draw_on(&ctx, source, is_spare).await })
    };
    let is_tight = shared.allowance.bytes_per_s().is_some_and(|limit| limit < TIGHT_BYTES_PER_S);
    let connections = if is_tight { CONNECTIONS_UNDER_TIGHT_LIMIT } else { CONNECTIONS_PER_SOURCE };
    let twins = offers.iter().flat_map(|offer| (1..connections).map(|_| (offer.0.twin(), true)));
    let (twins, sources): (Vec<_>, _) = (twins.collect(), offers.len());
    let firsts = offers.into_iter().map(|(source, _)| (source, false));
    let workers: Vec<_> = firsts.chain(twins).map(spawn).collect();
    job.oversee(ctx, sources, checkpoint).await;
    workers.iter().for_each(|worker| worker.abort());
    job.name_the_slow();
    let bytes;
    (*tries, bytes) = job.work.with(|work| (work.tries.clone(), work.fetched_bytes));
    *shared.fetched.lock() = None;

    let version = Version::verify(&shared.cluster, tries.clone(), summary.seal).ok();
    let elapsed = ctx.current().duration_since(started).unwrap_or_default();
    tracing::info!(bytes, ?elapsed, complete = version.is_some(), "fetching has ended");
    version.map(Arc::new)
}

struct Job {
    shared: Arc<Shared>,
    height: u64,
    work: Watched<Work>,
}

impl Job {
    /// Returns when the version is here, or when those that are left of the `sources` may all be
    /// hostile and could drip for ever. The next attempt asks everyone again.
    async fn oversee<Kept: Future<Output = ()>>(
        &self,
        ctx: &impl Runtime,
        sources: usize,
        checkpoint: impl Fn([Trie; 2]) -> Kept,
    ) {
        let too_few = self.shared.cluster.faults().min(sources - 1);
        let mut kept_at = ctx.current();
        loop {
            let (fraction, tries) = self.work.with(|work| (work.fraction(), work.tries.clone()));
            *self.shared.fetched.lock() = Some(fraction);
            let interval = Duration::from_secs(1 + tries[0].size_bytes() / CHECKPOINT_BYTES_PER_S);
            if ctx.current() > kept_at + interval {
                checkpoint(tries).await;
                kept_at = ctx.current();
            }
            select! {
                _ = self.work.until(|work| work.is_done() || work.sources.len() <= too_few) => return,
                _ = ctx.sleep(PROGRESS_INTERVAL) => {},
            }
        }
    }

    /// One that stalls or drips has lost its work to the others, mostly before any limit ran out.
    fn name_the_slow(&self) {
        let sent = self.work.with(|work| work.sources.clone());
        let most = sent.values().copied().max().unwrap_or(0);
        for (site, chunks) in
            sent.into_iter().filter(|(_, chunks)| (chunks + 1) * SLOW_RATIO <= most)
        {
            self.shared
                .pass_over(site, format_args!("it sent {chunks} chunks, and another {most}"));
        }
    }

    /// A source that has no place for a spare connection is not dropped for that: the replica that
    /// this one replaces has the same share there.
    async fn draw_on(&self, ctx: &impl Runtime, mut source: Source<impl Runtime>, is_spare: bool) {
        self.shared.allowance.give_way();
        if is_spare && source.ask(Request::Hold, part_limit(&self.shared)).await.is_err() {
            return;
        }
        let site = source.site;
        while let Some((place, hash)) = self.work.wait(|work| work.next_for(site)).await {
            if let Err(error) = self.fetch_part(ctx, &mut source, place, hash).await
                && self.work.update(|work| work.drop_source(site))
            {
                self.shared.pass_over(site, format_args!("{error:#}"));
            }
        }
    }

    async fn fetch_part(
        &self,
        ctx: &impl Runtime,
        source: &mut Source<impl Runtime>,
        place: Place,
        hash: Hash,
    ) -> anyhow::Result<()> {
        let ((table, prefix), site) = (place, source.site);
        match source
            .ask(Request::Part { height: self.height, table, prefix }, part_limit(&self.shared))
            .await?
        {
            Reply::Chunk(chunk) => {
                if let Some(subtree) =
                    Subtree::decode(prefix, &chunk).ok().filter(|s| s.hash() == hash)
                {
                    self.work.update(|work| work.take_chunk(place, site, subtree, chunk.len()));
                    self.shared.allowance.spend(ctx, chunk.len()).await;
                    return Ok(());
                }
            }
            Reply::Outline(outline)
                if outline.parts().len() > 1 && outline.describes(prefix, &hash) =>
            {
                self.work.update(|work| work.take_outline(place, site, outline));
                return Ok(());
            }
            Reply::Lacking => bail!("it does not hold that version"),
            _ => {}
        }
        self.shared.blame(site, "a chunk that is not the sealed one");
        bail!("it lied")
    }
}
