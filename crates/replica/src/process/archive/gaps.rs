//! Fetches the volumes that the site's archive lacks, and reports an archive that falls short.
//!
//! Rule: a volume is kept only if the hashes in this replica's sealed books prove it. The warden gets
//! a file that this replica has written from the proven parts.

use super::{Archive, file};
use crate::Replica;
use septet_follower::{
    runtime::Runtime,
    sync::{Shelf, volumes::Fetcher},
};
use septet_ledger::{
    ProblemKind,
    chain::{Chain, Volume},
    handover::ArchiveRequest,
    rescue::Predecessors,
};
use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

/// How often it compares the archive with the books.
const GLANCE: Duration = Duration::from_secs(3);
const FIRST_GLANCE: Duration = Duration::from_millis(100);
/// While it lacks the same volumes, it asks ever less often, down to once in this time.
const LONGEST_REST: Duration = Duration::from_secs(300);
/// After so long a round ends, and the next begins with the newest gap.
const LONGEST_ROUND: Duration = Duration::from_secs(60);
/// To lack changes that are younger than this is a problem.
const LEAST_AGE_S: u64 = 24 * 3600;

/// Never ends. It blocks, and so needs a thread of its own.
pub async fn keep_filling(
    ctx: impl Runtime,
    replica: Arc<Replica>,
    archive: Arc<Archive>,
    predecessors: Option<Predecessors>,
) {
    let transfers = &replica.follower.transfers;
    transfers.allowance.give_way();
    let predecessors = predecessors.filter(|it| replica.node.date_ms() / 1000 < it.expiry_s);
    let earlier = predecessors.map(|it| it.sites).unwrap_or_default();
    let mut fetcher = Fetcher::new(ctx.child("fetcher"), transfers.clone(), &earlier);
    let (mut asked_for, mut rest, mut next_round) = (BTreeSet::new(), GLANCE, ctx.current());
    let (mut obstacle, mut reported) = (None, None);
    loop {
        let stored = replica.stored().filter(|_| replica.chain.is_in_force());
        let Some((stored, shelf)) = stored.zip(transfers.shelf.get()) else {
            ctx.sleep(FIRST_GLANCE).await;
            continue;
        };
        let (chain, now_s) = (Chain::of(&stored.state().books), stored.seal().claim.time_ms / 1000);
        let mut gaps = lacking(&chain, shelf);
        // A round must keep no version in memory.
        drop((chain, stored));
        let names = BTreeSet::from_iter(gaps.iter().map(Volume::name));
        if names != asked_for || ctx.current() >= next_round {
            rest = if names == asked_for { LONGEST_REST.min(2 * rest) } else { GLANCE };
            fetcher.ask_for_offers(&names).await;
            let round = fill(&ctx, &mut fetcher, &archive, &mut gaps).await;
            (asked_for, next_round) = (names, ctx.current() + rest);
            match round {
                Ok(Round::Unfinished) => continue,
                round => obstacle = round.err(),
            }
        }
        let is_young = |it: &Volume| u64::from(it.latest_s) + LEAST_AGE_S > now_s;
        let problem = archive.failure.lock().clone().or_else(|| {
            let cause = obstacle.as_ref().map_or("no other site gives them".into(), cause_of);
            let text = format!("its archive lacks some changes of the last day: {cause}");
            gaps.iter().any(is_young).then_some(text)
        });
        if problem != reported {
            replica.node.problems.clear(ProblemKind::ArchiveIncomplete);
            problem
                .iter()
                .for_each(|it| replica.node.problems.raise(ProblemKind::ArchiveIncomplete, it));
            reported = problem;
        }
        ctx.sleep(GLANCE).await;
    }
}

/// For the operator.
pub fn cause_of(error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::StorageFull => "it has too little room".into(),
        _ => error.to_string(),
    }
}

/// The newest first. Those in the tail are added from there.
fn lacking(chain: &Chain, shelf: &Shelf) -> Vec<Volume> {
    let kept = shelf.list();
    let older = chain.volumes().skip(1).skip_while(|it| chain.has_in_tail(it));
    older.filter(|it| !kept.contains(&it.name())).collect()
}

enum Round {
    Finished,
    Unfinished,
}

/// Takes those that it has added out of `gaps`. Where one has no room, no older one has any.
async fn fill<E: Runtime>(
    ctx: &E,
    fetcher: &mut Fetcher<E>,
    archive: &Archive,
    gaps: &mut Vec<Volume>,
) -> io::Result<Round> {
    let (end, mut at) = (ctx.current() + LONGEST_ROUND, 0);
    while let Some(volume) = gaps.get(at) {
        let verify = |file: &[u8]| file::verify(volume, file);
        let Some(parts) = fetcher.fetch(volume.name(), file::max_bytes(volume), verify).await
        else {
            at += 1;
            continue;
        };
        let file = file::write(&parts);
        let request = ArchiveRequest::Fill(volume.name(), file.len() as u64, volume.latest_s);
        archive.ask(request, &file)?;
        gaps.remove(at);
        if ctx.current() >= end {
            return Ok(Round::Unfinished);
        }
    }
    Ok(Round::Finished)
}
