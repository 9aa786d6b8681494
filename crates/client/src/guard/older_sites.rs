//! Tells the guard's operator of sites that do not say which replies must wait (Rule 3.6).

use super::relay::lock;
use crate::{Cluster, http};
use std::{
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

const LOG_GAP: Duration = Duration::from_secs(60);
/// A hostile site may have written it.
const MAX_RELEASE_CHARS: usize = 32;

pub(super) struct OlderSites {
    cluster: Cluster,
    logged_at: Mutex<Option<Instant>>,
}

impl OlderSites {
    pub fn new(cluster: &Cluster) -> Self {
        Self { cluster: cluster.clone(), logged_at: Mutex::default() }
    }

    /// Asks the sites for their releases, and logs those.
    pub fn report(&self) {
        let mut logged_at = lock(&self.logged_at);
        if logged_at.is_some_and(|at| at.elapsed() < LOG_GAP) {
            return;
        }
        *logged_at = Some(Instant::now());
        let cluster = self.cluster.clone();
        // A guard that stops does not wait for this thread.
        let _thread = thread::Builder::new().spawn(move || {
            let named =
                cluster.replicas.iter().zip(http::status(&cluster)).map(|(site, status)| {
                    let Some(status) = status else { return format!("site {} is silent", site.id) };
                    let release = status.release.as_deref().unwrap_or("unknown").escape_default();
                    let release = String::from_iter(release.take(MAX_RELEASE_CHARS));
                    format!("site {} runs release {release} (level {})", site.id, status.max_level)
                });
            tracing::warn!(
                "the sites are older than this guard, and cannot tell it when nsupdate may repeat \
                 itself. Each NOERROR to such a client waits a second until they are upgraded: {}",
                Vec::from_iter(named).join(", ")
            );
        });
    }
}
