//! Fetches the files of the archive of changes that a site lacks.
//!
//! The site's own books say what each must hold. So any address will do as a source, also that of a
//! site from which this cluster was founded again.

use super::{Allowance, Reply, Request, Source, Transfers, shelf::PIECE_BYTES};
use crate::runtime::{Runtime, within};
use anyhow::{Context as _, bail, ensure};
use commonware_runtime::{SinkOf, StreamOf};
use futures::future::join_all;
use septet_ledger::{SiteCard, handover::VolumeName};
use std::{collections::BTreeSet, net::SocketAddr, num::NonZeroU64, sync::Arc, time::Duration};

/// The most that a site fetches. `transfer_mb_per_s` counts it too.
const BYTES_PER_S: Option<NonZeroU64> = NonZeroU64::new(4 << 20);
const OFFER_LIMIT: Duration = Duration::from_secs(2);
const PIECE_LIMIT: Duration = Duration::from_secs(15);

enum Line<E: Runtime> {
    Peer(Source<E>),
    /// A transfer port of the cluster before this one.
    Predecessor(SocketAddr, Option<(SinkOf<E>, StreamOf<E>)>),
}

struct Holder<E: Runtime> {
    line: Line<E>,
    /// What it says that it has.
    offered: BTreeSet<VolumeName>,
    /// It has sent these wrongly or not at all, and is asked for all others before them.
    failed: BTreeSet<VolumeName>,
    /// How long it has taken so far. The least goes next, so a slow one gets few turns.
    took: Duration,
}

/// Fetches volumes from whoever has them.
pub struct Fetcher<E: Runtime> {
    ctx: E,
    transfers: Arc<Transfers>,
    holders: Vec<Holder<E>>,
    budget: Allowance,
}

impl<E: Runtime> Fetcher<E> {
    /// It asks the other sites, and these `predecessors`.
    pub fn new(ctx: E, transfers: Arc<Transfers>, predecessors: &[SiteCard]) -> Self {
        let source = |site| Line::Peer(Source::new(ctx.child("volumes"), transfers.clone(), site));
        let ports = predecessors.iter().flat_map(|it| [0, 1].map(|at| it.transfer_address(at)));
        let earlier = BTreeSet::from_iter(ports).into_iter().map(|it| Line::Predecessor(it, None));
        let holder = |line| {
            let (offered, failed, took) = Default::default();
            Holder { line, offered, failed, took }
        };
        let holders = transfers.node.peers().map(source).chain(earlier).map(holder).collect();
        let budget = Allowance::default();
        budget.limit(BYTES_PER_S, || {});
        Self { ctx, transfers, holders, budget }
    }

    /// Learns who has which of the `lacking` volumes.
    pub async fn ask_for_offers(&mut self, lacking: &BTreeSet<VolumeName>) {
        let Some((&(first, _), &(last, _))) = lacking.first().zip(lacking.last()) else { return };
        let (ctx, transfers) = (&self.ctx, &*self.transfers);
        let asks = self.holders.iter_mut().map(|holder| async move {
            let request = || Request::Volumes { first, last };
            let reply = holder.line.ask(ctx, transfers, request, OFFER_LIMIT).await;
            let names = if let Ok(Reply::Volumes(names)) = reply { names } else { Vec::new() };
            holder.failed.retain(|it| lacking.contains(it));
            let is_wanted = |it: &_| lacking.contains(it) && !holder.failed.contains(it);
            holder.offered = names.into_iter().filter(is_wanted).collect();
            if holder.offered.is_empty() {
                holder.failed.clear();
            }
        });
        join_all(asks).await;
    }

    /// What `verify` makes of the first file of that `name` that it accepts. None is over `max_bytes` long.
    ///
    /// Rule: a source that fails loses its other offers too, so a liar costs one volume in each round.
    pub async fn fetch<T>(
        &mut self,
        name: VolumeName,
        max_bytes: u64,
        verify: impl Fn(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let Self { ctx, transfers, holders, budget } = self;
        loop {
            let offering = holders.iter_mut().filter(|it| it.offered.contains(&name));
            let (holder, began) = (offering.min_by_key(|it| it.took)?, ctx.current());
            let file = holder.line.read(ctx, transfers, budget, (name, max_bytes)).await;
            holder.took += ctx.current().duration_since(began).unwrap_or_default();
            match file.map(|file| verify(&file)) {
                Ok(Some(verified)) => return Some(verified),
                Ok(None) => _ = holder.failed.insert(name),
                Err(error) => tracing::debug!("a volume of the archive was not fetched: {error:#}"),
            }
            holder.offered.clear();
        }
    }
}

impl<E: Runtime> Line<E> {
    /// A file that is longer than `max_bytes`, or that its source cannot read, is given in part.
    async fn read(
        &mut self,
        ctx: &E,
        transfers: &Transfers,
        budget: &Allowance,
        (name, max_bytes): (VolumeName, u64),
    ) -> anyhow::Result<Vec<u8>> {
        let mut file = Vec::new();
        while (file.len() as u64) < max_bytes {
            let request = || Request::Volume { name, offset: file.len() as u64 };
            let piece = match self.ask(ctx, transfers, request, PIECE_LIMIT).await? {
                Reply::Volume(piece) => piece,
                Reply::Lacking => break,
                _ => bail!("that is no piece of it"),
            };
            for allowance in [budget, &transfers.allowance] {
                allowance.spend(ctx, piece.len()).await;
            }
            ensure!(piece.len() <= PIECE_BYTES, "a piece is too long");
            file.extend_from_slice(&piece);
            if piece.len() < PIECE_BYTES {
                break;
            }
        }
        Ok(file)
    }

    async fn ask(
        &mut self,
        ctx: &E,
        transfers: &Transfers,
        request: impl Fn() -> Request,
        limit: Duration,
    ) -> anyhow::Result<Reply> {
        let (address, kept) = match self {
            Self::Peer(source) => return source.ask_either_port(request, limit).await,
            Self::Predecessor(address, kept) => (transfers.node.hooks.route(*address), kept),
        };
        // The other end closes a connection that has been idle.
        for connection in kept.take().map(Some).into_iter().chain([None]) {
            let exchange = async {
                let (mut sink, mut stream) = match connection {
                    Some(connection) => connection,
                    None => ctx.dial(address).await?,
                };
                super::send(&mut sink, &(transfers.node.cluster.greeting(), request())).await?;
                Ok((super::receive(&mut stream, 2 * PIECE_BYTES).await?, (sink, stream)))
            };
            if let Ok((reply, connection)) = within(ctx, limit, exchange).await {
                *kept = Some(connection);
                return Ok(reply);
            }
        }
        None.with_context(|| format!("{address} does not answer"))
    }
}
