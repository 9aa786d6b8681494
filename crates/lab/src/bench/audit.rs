//! The checks in full: of a sample during the run, and of every saved update after it.

use super::{
    Run,
    resolvers::Answer,
    survey::{self, Unseen},
};
use crate::{
    cluster, dns,
    dns::Reply,
    model::{Change, Checker, Verdict},
};
use std::{
    sync::{atomic::Ordering::Relaxed, mpsc::Receiver},
    time::{Duration, Instant},
};

/// How long a replica may go without showing one more saved update, once the load has ended.
const CATCH_UP: Duration = Duration::from_secs(30);

/// Judges samples until their senders are gone.
pub(super) fn judge_samples(run: &Run, mut checker: Checker, samples: Receiver<Answer>) {
    for Answer { replica, exchange, sample, .. } in samples {
        let verdict = match Reply::parse(&sample) {
            Ok(reply) => checker.judge(&exchange, &reply),
            Err(problem) => Verdict::Wrong(format!("{problem:#}")),
        };
        run.findings.checked.fetch_add(1, Relaxed);
        run.note(replica, &exchange, verdict);
    }
}

/// Waits for a replica to show the saved updates that it did not at first. Returns the places in the
/// plan of those that it never shows, or has shown wrongly.
pub(super) fn missing_updates(
    run: &Run,
    mut checker: Checker,
    replica: usize,
    unseen: &[Unseen],
) -> Vec<usize> {
    let (mut missing, mut silent) = (Vec::new(), false);
    let mut deadline = Instant::now() + CATCH_UP;
    for &Unseen { place, ref verdict, .. } in unseen.iter().filter(|it| it.replica == replica) {
        let change = &run.model.changes()[place];
        let mut last = verdict.clone().filter(|it| matches!(it, Verdict::Wrong(_)));
        if !silent && last.is_none() {
            cluster::poll(deadline.saturating_duration_since(Instant::now()), || {
                last = look(run, &mut checker, replica, change);
                matches!(last, Some(Verdict::Right | Verdict::Wrong(_))).then_some(())
            });
        }
        let problem = match last {
            Some(Verdict::Right) => {
                deadline = Instant::now() + CATCH_UP;
                continue;
            }
            Some(Verdict::Wrong(problem)) => problem,
            Some(Verdict::Stale) => "a saved update is missing".into(),
            None => {
                silent = true;
                "the replica no longer answers".into()
            }
        };
        let name = run.model.zone().name(change.index);
        run.findings.note_wrong(&run.replicas[replica], &format!("at the end, {name}: {problem}"));
        missing.push(place);
    }
    missing
}

fn look(run: &Run, checker: &mut Checker, replica: usize, change: &Change) -> Option<Verdict> {
    let (address, sent_ns) = (run.replicas[replica].address, run.now_ns());
    let question = survey::question(change);
    let name = question.name(run.model.zone());
    let reply = dns::ask(address, &name, question.rtype, survey::PATIENCE).ok()?;
    survey::judge(run, checker, change, sent_ns, &reply)
}
