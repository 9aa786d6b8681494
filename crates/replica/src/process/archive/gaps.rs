//! Fetches the volumes that the site's archive lacks or has damaged, and reports an archive that falls short.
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
    handover::{ArchiveRequest, VolumeName},
    rescue::Predecessors,
};
use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

/// How often it compares the archive with the books, and verifies one file.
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
    let (mut obstacle, mut reported, mut damaged) = (None, None, BTreeSet::new());
    loop {
        let stored = replica.stored().filter(|_| replica.chain.is_in_force());
        let Some((stored, shelf)) = stored.zip(transfers.shelf.get()) else {
            ctx.sleep(FIRST_GLANCE).await;
            continue;
        };
        let (chain, now_s) = (Chain::of(&stored.state().books), stored.seal().claim.time_ms / 1000);
        let older = older_volumes(&chain);
        // A round must keep no version in memory.
        drop((chain, stored));
        let due = due_for_a_check(&older, replica.node.date_ms());
        if let Some(volume) = due.filter(|it| archive.is_damaged(it))
            && damaged.insert(volume.name())
        {
            tracing::warn!(
                "volume {} of its archive is damaged, and is fetched again",
                volume.number
            );
        }
        let mut gaps = lacking(older, shelf, &damaged);
        let names = BTreeSet::from_iter(gaps.iter().map(Volume::name));
        if names != asked_for || ctx.current() >= next_round {
            rest = if names == asked_for { LONGEST_REST.min(2 * rest) } else { GLANCE };
            fetcher.ask_for_offers(&names).await;
            let round = fill(&ctx, &mut fetcher, &archive, &mut gaps).await;
            damaged.retain(|name| gaps.iter().any(|it| it.name() == *name));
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
fn older_volumes(chain: &Chain) -> Vec<Volume> {
    chain.volumes().skip(1).skip_while(|it| chain.has_in_tail(it)).collect()
}

/// It goes by the date, so that each replica goes on where the last one ended.
fn due_for_a_check(volumes: &[Volume], date_ms: u64) -> Option<&Volume> {
    let turn = date_ms / GLANCE.as_millis() as u64;
    volumes.get(turn.checked_rem(volumes.len() as u64)? as usize)
}

fn lacking(mut volumes: Vec<Volume>, shelf: &Shelf, damaged: &BTreeSet<VolumeName>) -> Vec<Volume> {
    let kept = shelf.list();
    volumes.retain(|it| !kept.contains(&it.name()) || damaged.contains(&it.name()));
    volumes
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
