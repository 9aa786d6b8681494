//! Turns a failure of the vote journal's disk into the replica's own error.
//!
//! Simplex panics when it cannot write, and a panic is reported as a bug. So the engine never
//! sees the failure: its write hangs, and with it the vote, until the replica has stopped.

use septet_follower::runtime::Watched;
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct Alarm(Arc<Watched<Option<anyhow::Error>>>);

impl Alarm {
    /// Returns only if `work` succeeds.
    pub async fn guard<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> T {
        match work.await {
            Ok(value) => value,
            Err(failure) => {
                self.0.update(|first| _ = first.get_or_insert(failure));
                std::future::pending().await
            }
        }
    }

    pub async fn raised(self) -> anyhow::Error {
        self.0.wait(Option::take).await
    }
}
