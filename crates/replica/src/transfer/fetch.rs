//! Fetches one pinned version from all peers at once, in chunks that are each checked on arrival.
//!
//! It starts from whatever tries the replica has, and descends only where their hashes differ
//! from the sealed ones. So an old or damaged disk, or a transfer that broke off, is not wasted.
//! A source that lies or fails is dropped, and a slow one's parts are given to others as well.

use super::{Reply, Request, Table, source::Source};
use crate::{Runtime, shared::Shared, watched::Watched};
use anyhow::bail;
use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use septet_ledger::{Site, Summary, Version};
use septet_zone::trie::{EMPTY_HASH, Hash, Outline, Prefix, Subtree, Trie};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const CONNECTIONS_PER_SOURCE: usize = 3;
const PART_LIMIT: Duration = Duration::from_secs(5);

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

/// Turns `tries` into a version above `height`, or as nearly as the peers in reach allow.
pub async fn newer_than(
    ctx: &impl Runtime,
    shared: &Arc<Shared>,
    height: u64,
    tries: &mut [Trie; 2],
) -> Option<Arc<Version>> {
    // Nothing else can help now, so this waits even for a network far slower than its setting.
    let offers = survey(ctx, shared, part_limit(shared)).await;
    let newer = offers.iter().map(|offer| &offer.1).filter(|s| s.seal.claim.height > height);
    // Liars can neither choose an old version for us, nor one that only they hold.
    let summary = newer.take(shared.cluster.faults() + 1).last()?.clone();
    tracing::info!(
        height = summary.seal.claim.height,
        sources = offers.len(),
        "fetching a version"
    );

    let mut work = Work::new(std::mem::take(tries), &summary, shared.cluster.faults());
    let mut sources = Vec::new();
    for (source, _) in &offers {
        work.sources.insert(source.site);
        sources.extend((0..CONNECTIONS_PER_SOURCE).map(|_| source.twin()));
    }
    let job = Arc::new(Job {
        shared: shared.clone(),
        height: summary.seal.claim.height,
        work: Watched::new(work),
    });
    let started = ctx.current();
    let spawn = |source| {
        let job = job.clone();
        ctx.child("fetch")
            .dedicated()
            .spawn(move |ctx| async move { job.draw_on(&ctx, source).await })
    };
    let workers: Vec<_> = sources.into_iter().map(spawn).collect();
    let has_ended = |work: &Work| {
        *shared.fetched.lock() = Some(work.fraction());
        work.parts.is_empty() || work.sources.is_empty()
    };
    job.work.until(has_ended).await;
    workers.iter().for_each(|worker| worker.abort());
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

type Place = (Table, Prefix);

struct Work {
    tries: [Trie; 2],
    /// Where the tries still differ from the version.
    parts: BTreeMap<Place, Part>,
    sources: BTreeSet<Site>,
    faults: usize,
    fetched_bytes: u64,
}

struct Part {
    hash: Hash,
    asked: BTreeSet<Site>,
    outlines: Vec<(Site, Outline)>,
}

impl Job {
    async fn draw_on(&self, ctx: &impl Runtime, mut source: Source<impl Runtime>) {
        self.shared.allowance.give_way();
        let site = source.site;
        while let Some((place, hash)) = self.work.wait(|work| work.next_for(site)).await {
            if let Err(error) = self.fetch_part(ctx, &mut source, place, hash).await {
                tracing::info!(site, "passing over a source: {error:#}");
                self.work.update(|work| work.drop_source(site));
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
                    self.work.update(|work| work.take_chunk(place, subtree, chunk.len()));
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

impl Work {
    fn new(tries: [Trie; 2], summary: &Summary, faults: usize) -> Self {
        let mut work = Self {
            tries,
            parts: BTreeMap::new(),
            sources: BTreeSet::new(),
            faults,
            fetched_bytes: 0,
        };
        for (table, root) in Table::BOTH.into_iter().zip(summary.roots) {
            work.want((table, Prefix::ALL), root);
        }
        work
    }

    fn want(&mut self, place @ (table, prefix): Place, hash: Hash) {
        let trie = &mut self.tries[table as usize];
        if hash == EMPTY_HASH {
            *trie = trie.graft(Trie::default().subtree(prefix));
        } else if trie.hash_of(prefix) != hash {
            self.parts.insert(place, Part { hash, asked: BTreeSet::new(), outlines: Vec::new() });
        }
    }

    /// Nothing if `site` should wait, and an inner nothing if it should stop.
    fn next_for(&mut self, site: Site) -> Option<Option<(Place, Hash)>> {
        if !self.sources.contains(&site) {
            return Some(None);
        }
        let unasked = self.parts.iter().find(|(_, part)| part.asked.is_empty());
        let others = || self.parts.iter().filter(|(_, part)| !part.asked.contains(&site));
        let place = *unasked.or_else(|| others().min_by_key(|(_, part)| part.asked.len()))?.0;
        let part = self.parts.get_mut(&place)?;
        part.asked.insert(site);
        Some(Some((place, part.hash)))
    }

    fn drop_source(&mut self, site: Site) {
        self.sources.remove(&site);
        for part in self.parts.values_mut() {
            part.asked.remove(&site);
        }
        for place in self.parts.keys().copied().collect::<Vec<_>>() {
            self.descend_if_agreed(place);
        }
    }

    fn take_chunk(&mut self, place: Place, subtree: Subtree, bytes: usize) {
        self.fetched_bytes += bytes as u64;
        if self.parts.remove(&place).is_some() {
            let trie = &mut self.tries[place.0 as usize];
            *trie = trie.graft(subtree);
        }
    }

    /// How much of the zone is in place.
    fn fraction(&self) -> f64 {
        let zone = self.parts.keys().filter(|place| place.0 == Table::Zone);
        1.0 - zone.map(|place| 0.5f64.powi(place.1.bits() as i32)).sum::<f64>()
    }

    fn take_outline(&mut self, place: Place, site: Site, outline: Outline) {
        self.fetched_bytes += borsh::object_length(&outline).unwrap_or(0) as u64;
        self.parts.entry(place).and_modify(|part| part.outlines.push((site, outline)));
        self.descend_if_agreed(place);
    }

    /// Any outline that checks is true, but a liar's could cut a part into needless crumbs. So
    /// one is taken when f + 1 sources agree on it, or else the shortest that there is.
    fn descend_if_agreed(&mut self, place: Place) {
        let Some(Part { outlines, .. }) = self.parts.get(&place) else { return };
        let alike = |a: &Outline| outlines.iter().filter(|b| a.parts().eq(b.1.parts())).count();
        let all_heard = self.sources.iter().all(|site| outlines.iter().any(|o| o.0 == *site));
        let good = outlines.iter().map(|o| &o.1).filter(|o| all_heard || alike(o) > self.faults);
        if let Some(outline) = good.min_by_key(|outline| outline.parts().len()) {
            let parts: Vec<_> = outline.parts().collect();
            self.parts.remove(&place);
            for (prefix, hash) in parts {
                self.want((place.0, prefix), hash);
            }
        }
    }
}
