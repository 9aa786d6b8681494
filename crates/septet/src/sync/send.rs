//! Sends a plan's updates, many at a time, and says what has become of those that were not saved.

use super::{change::Change, watch::Watch};
use crate::{process::say, progress::Progress};
use anyhow::Result;
use domain::base::iana::Rcode;
use septet_client::{Cluster, DEFAULT_LIFETIME, Finished, Outcome, Pipeline, RegistrarKey, Update};
use septet_ledger::update::{Refusal, Request};
use septet_zone::Name;
use std::time::{Duration, SystemTime};
use tokio::sync::mpsc;

/// The codes of a prerequisite that has failed (RFC 2136 section 3.2).
pub(crate) const CHANGED: [Rcode; 4] =
    [Rcode::NXDOMAIN, Rcode::YXDOMAIN, Rcode::NXRRSET, Rcode::YXRRSET];

/// Numbers of updates. The rest were not sent.
#[derive(Default)]
pub(crate) struct Outcomes {
    pub saved: usize,
    /// The names that had changed since the zone was read.
    pub overtaken: Vec<Name>,
    pub refused: usize,
    pub unknown: usize,
}

pub(crate) fn send(
    cluster: &Cluster,
    key: RegistrarKey,
    rounds: [Vec<Change>; 3],
    watch: Watch,
    timeout: Duration,
) -> Result<Outcomes> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let _inside = runtime.enter();
    let signer = key.name().clone();
    let pipeline = Pipeline::parallel(cluster, key, timeout);
    crate::update::stop_on_signal(pipeline.clone())?;
    let (mut outcomes, mut progress) = (Outcomes::default(), Progress::new());
    let (count, mut done) = (rounds.iter().map(Vec::len).sum::<usize>(), 0_u32);
    for round in rounds {
        // The pipeline's window bounds it.
        let (sender, mut tasks) = mpsc::unbounded_channel();
        let (feeding, origin, signer) = (pipeline.clone(), cluster.origin.clone(), signer.clone());
        let watch = watch.clone();
        tokio::spawn(async move {
            for mut change in round {
                watch.advance(&mut change);
                let mut updates = change.updates(&origin, &|it| fits(it, &origin, &signer));
                let first = updates.remove(0);
                tokio::select! {
                    biased;
                    () = feeding.stopped() => break,
                    sending = feeding.push(first) => {
                        let all = in_turn(sending, updates, feeding.clone());
                        let _has_failed = sender.send((change.name, tokio::spawn(all)));
                    }
                }
            }
        });
        while let Some((name, task)) = tasks.blocking_recv() {
            let finished = runtime.block_on(task)?;
            if refuses_all(&finished) {
                pipeline.stop();
            }
            if let Some(line) = finished.outcome.and_then(|it| outcomes.count(&name, it)) {
                progress.suspend(|| say(line));
            }
            done += 1;
            progress.show("sending the updates", Some(f64::from(done) / count as f64));
        }
    }
    Ok(outcomes)
}

/// Whether `update` is within the limits of one message from `signer`.
pub(crate) fn fits(update: &Update, origin: &Name, signer: &Name) -> bool {
    // Its signatures are as long as those of the real key.
    let key = RegistrarKey::generate(signer.clone());
    let signed = update.sign(&key, SystemTime::now(), DEFAULT_LIFETIME);
    Request::parse(signed.bytes().clone(), origin).is_ok()
}

/// Sends each of the `rest` when the update before it is saved. Gives the last outcome.
async fn in_turn(
    first: impl Future<Output = Finished>,
    rest: Vec<Update>,
    pipeline: Pipeline,
) -> Finished {
    let mut finished = first.await;
    for update in rest {
        if !matches!(finished.outcome, Some(Outcome::Saved { .. })) {
            break;
        }
        finished = pipeline.push(update).await.await;
    }
    finished
}

/// Whether the following updates would be refused for the same reason.
fn refuses_all(Finished { receipt, .. }: &Finished) -> bool {
    receipt.as_ref().is_some_and(|it| {
        it.rcode == Rcode::NOTAUTH || it.extended_error == Refusal::Braked.extended_error()
    })
}

impl Outcomes {
    /// Gives a line for an update that has failed.
    fn count(&mut self, name: &Name, outcome: Outcome) -> Option<String> {
        let (counter, word, reason) = match outcome {
            Outcome::Saved { .. } => {
                self.saved += 1;
                return None;
            }
            Outcome::Refused { rcode, .. } if CHANGED.contains(&rcode) => {
                self.overtaken.push(name.clone());
                return None;
            }
            Outcome::Refused { rcode, reason, .. } => {
                (&mut self.refused, "refused", reason.unwrap_or_else(|| rcode.to_string()))
            }
            Outcome::Unknown { reason, .. } => (
                &mut self.unknown,
                "unknown",
                reason.unwrap_or_else(|| "too few sites answered".into()),
            ),
        };
        *counter += 1;
        Some(format!("{word} {}: {reason}", name.fmt_with_dot()))
    }
}
