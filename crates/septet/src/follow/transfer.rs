//! Brings the copy of the primary's zone up to date.
//!
//! Rule: a transfer is taken whole or not at all, and never one that leads to an earlier serial or to a
//! zone without delegations. Differences are taken only from a primary that has answered all along, since
//! one that was restored meanwhile reaches the same serials with other records.

use super::{
    row::is_of_signer,
    spool::Spool,
    store::{Copies, Side, Store},
};
use anyhow::Result;
use domain::base::Serial;
use septet_client::primary::{Failure, Primary, Step};
use septet_zone::Name;
use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

/// So often the whole zone is taken in any case, since a primary can be replaced between two polls.
const WHOLE_AGAIN: Duration = Duration::from_secs(24 * 3600);

/// Why the copy stays as it is.
#[derive(Debug, thiserror::Error)]
pub(super) enum Setback {
    #[error("{0}")]
    Failed(Failure),
    #[error(
        "its serial has gone back from {copied} to {found}. If its zone is right, raise its serial \
         above {copied}"
    )]
    WentBack { copied: u32, found: u32 },
    #[error(
        "its serial has gone back, and has only come to {0} again. If its zone is right, raise its \
         serial above that"
    )]
    NotPast(u32),
    #[error("its zone has no delegations")]
    Empty,
    #[error("its IXFR deletes a record that it has never sent")]
    Misfit,
    #[error("this process is ending")]
    Ending,
}

/// Gives the names that have changed. The outer error is the store's.
///
/// `whole_at` is when this process has last taken the whole zone, unless there has been a setback since.
pub(super) fn refresh(
    primary: &Primary,
    store: &mut Store,
    whole_at: &mut Option<Instant>,
    is_ending: &AtomicBool,
) -> Result<Result<Vec<Name>, Setback>> {
    let leads_on = whole_at.is_some_and(|it| it.elapsed() < WHOLE_AGAIN);
    let from = store.progress.serial.filter(|_| leads_on && !store.progress.needs_axfr);
    let mut attempt = |from| match take(primary, store, from, is_ending) {
        Ok(names) => Ok(Ok(names)),
        Err(error) => error.downcast().map(Err),
    };
    let outcome = match attempt(from)? {
        Err(
            why @ (Setback::Misfit | Setback::Failed(Failure::Refused(_) | Failure::Malformed(_))),
        ) if from.is_some() => {
            tracing::debug!("asking for an AXFR, since {why}");
            attempt(None)?
        }
        outcome => outcome,
    };
    if matches!(outcome, Err(Setback::WentBack { .. })) {
        // It may come to this copy's serial again, with other records.
        store.edit(|copies| {
            copies.progress.needs_axfr = true;
            Ok(())
        })?;
    }
    *whole_at = outcome.is_ok().then(|| from.and(*whole_at).unwrap_or_else(Instant::now));
    Ok(outcome)
}

fn take(
    primary: &Primary,
    store: &mut Store,
    from: Option<u32>,
    is_ending: &AtomicBool,
) -> Result<Vec<Name>> {
    let (copied, went_back) = (store.progress.serial, store.progress.needs_axfr);
    let is_news = |found| match copied {
        Some(copied) if copied == found && went_back => Err(Setback::NotPast(copied)),
        Some(copied) if copied == found => Ok(from.is_none()),
        Some(copied) if Serial(found).partial_cmp(&Serial(copied)).is_none_or(|it| it.is_lt()) => {
            Err(Setback::WentBack { copied, found })
        }
        _ => Ok(true),
    };
    if !is_news(primary.serial().map_err(Setback::Failed)?)? {
        return Ok(Vec::new());
    }
    let mut transfer = primary.transfer(from).map_err(Setback::Failed)?;
    let (serial, is_whole) = (transfer.serial(), transfer.is_whole());
    if !is_news(serial)? {
        return Ok(Vec::new());
    }
    let mut spool = Spool::new(&store.dir);
    while let Some(steps) = transfer.next_steps().map_err(Setback::Failed)? {
        spool.push(steps.iter().filter(|it| !is_of_signer(it.record.rtype)))?;
        anyhow::ensure!(!is_ending.load(Ordering::Relaxed), Setback::Ending);
    }
    drop(transfer);
    let messages = spool.into_messages()?;
    if !is_whole {
        return Ok(store.edit(|copies| apply(messages, serial, copies, is_ending))?.1);
    }
    let names =
        store.replace(Side::Primary, |copies| apply(messages, serial, copies, is_ending))?;
    let count = store.progress.delegations[Side::Primary as usize];
    tracing::info!("took the primary's whole zone, with serial {serial} and {count} delegations");
    Ok(names)
}

/// Takes the steps in all `messages` of a transfer that leads to `serial`.
pub(super) fn apply(
    messages: impl IntoIterator<Item = Result<Vec<Step>>>,
    serial: u32,
    copies: &mut Copies,
    is_ending: &AtomicBool,
) -> Result<()> {
    for steps in messages {
        let mut steps = steps?;
        steps.retain(|it| !is_of_signer(it.record.rtype));
        let mut fits = true;
        for at_name in steps.chunk_by(|a, b| a.record.name == b.record.name) {
            copies.change(Side::Primary, &at_name[0].record.name, |row| {
                for Step { is_added, record } in at_name {
                    match is_added {
                        true => row.add(record.rtype, record.ttl, &record.rdata),
                        false => fits &= row.delete(record.rtype, &record.rdata),
                    }
                }
            })?;
        }
        anyhow::ensure!(fits, Setback::Misfit);
        anyhow::ensure!(!is_ending.load(Ordering::Relaxed), Setback::Ending);
    }
    let [at_primary, in_cluster] = copies.progress.delegations;
    anyhow::ensure!(at_primary > 0 || in_cluster == 0, Setback::Empty);
    (copies.progress.serial, copies.progress.needs_axfr) = (Some(serial), false);
    Ok(())
}
