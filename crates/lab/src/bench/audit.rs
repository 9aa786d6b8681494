//! The checks in full: of a sample during the run, and of every saved update after it.

use super::{Run, resolvers::Answer};
use crate::{
    cluster, dns,
    dns::Reply,
    model::{Change, Checker, Exchange, Question, Subject, Verdict},
};
use domain::base::iana::{Rcode, Rtype};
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

/// Returns the places in the plan of the saved updates that a replica does not show.
pub(super) fn missing_updates(run: &Run, mut checker: Checker, replica: usize) -> Vec<usize> {
    let (mut missing, mut silent) = (Vec::new(), false);
    let mut deadline = Instant::now() + CATCH_UP;
    let changes = run.model.changes().iter().enumerate();
    for (place, change) in changes.filter(|(_, change)| change.saved_ns().is_some()) {
        let mut last = None;
        if !silent {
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
    let question = Question::new(Subject::Name(change.index), Rtype::NS);
    let (address, sent_ns) = (run.replicas[replica].address, run.now_ns());
    let name = question.name(run.model.zone());
    let reply = dns::ask(address, &name, question.rtype, Duration::from_secs(2)).ok();
    let reply = reply.filter(|reply| ![Rcode::SERVFAIL, Rcode::REFUSED].contains(&reply.rcode))?;
    Some(checker.judge(&Exchange { question, sent_ns, received_ns: run.now_ns() }, &reply))
}
