//! Stops the zone's growth before it outgrows the memory that a replica may have.
//!
//! All sites hold the same zone, so sites with the same limit would all end at the same update, and
//! could not start again. A site at its limit takes, proposes and votes for no updates but deletions,
//! and no batch of queued glue. It goes on
//! voting for all other blocks, signing and answering.
//!
//! Rule: this goes by the size of the state and not by the memory in use, which a stranger can raise.

use crate::Replica;
use septet_ledger::ProblemKind;
use std::{sync::Arc, time::Duration};

/// A replica reports a problem when it needs so many percent of its limit.
const WARNING_PERCENT: u64 = 80;
const INTERVAL: Duration = Duration::from_millis(250);

/// Call it before `replica` runs. What it returns reports the problem, and never ends.
pub fn limit(replica: Arc<Replica>, memory_bytes: u64) -> impl Future<Output = ()> {
    replica.limit_state(memory_bytes);
    async move {
        let mut told = None;
        loop {
            let finding = match replica.mempool.state_percent() {
                100.. => Some(
                    "the zone needs all of memory_mb, so this site takes no updates but deletions",
                ),
                WARNING_PERCENT.. => {
                    Some("the zone needs most of memory_mb, and updates will stop")
                }
                _ => None,
            };
            if std::mem::replace(&mut told, finding) != finding {
                let problems = &replica.node.problems;
                problems.clear(ProblemKind::ShortOfMemory);
                finding.inspect(|text| problems.raise(ProblemKind::ShortOfMemory, text));
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }
}
