//! What a process holds against the other sites: lies, suspicions, and [other histories](crate::sync::forks).

use crate::runtime::Watched;
use commonware_utils::sync::Mutex;
use septet_ledger::Site;
use septet_protocol::Identity;
use std::collections::BTreeMap;

/// A record of the peers' misbehaviour, to which each stage adds what it sees.
#[derive(Default)]
pub struct Peers {
    faults: usize,
    forked: Mutex<BTreeMap<Site, Identity>>,
    /// The sites that have yet to show their history, each with how many links have waited for that.
    uncompared: Watched<BTreeMap<Site, u64>>,
    lies: Mutex<BTreeMap<Site, u64>>,
    suspicions: Mutex<BTreeMap<Site, u64>>,
    passed_over: Mutex<BTreeMap<Site, u64>>,
}

impl Peers {
    pub(crate) fn new(faults: usize) -> Self {
        Self { faults, ..Self::default() }
    }

    /// Notes that a transfer went on without `site`. That may happen to an honest one too.
    pub fn pass_over(&self, site: Site, why: impl std::fmt::Display) {
        let mut passed_over = self.passed_over.lock();
        let count = passed_over.entry(site).or_default();
        *count += 1;
        if count.is_power_of_two() {
            tracing::info!(site, times = *count, "passing over a source: {why}");
        }
    }

    /// Notes what `site` has done, unless someone on the path to it has. A transfer port proves no
    /// key, and the path decides how a link's messages are bunched.
    pub fn suspect(&self, site: Site, what: impl std::fmt::Display) {
        let mut suspicions = self.suspicions.lock();
        let count = suspicions.entry(site).or_default();
        *count += 1;
        if count.is_power_of_two() {
            tracing::warn!(site, times = *count, "from a site, or from the path to it: {what}");
        }
    }

    /// Notes that `site` did what no honest replica does. A liar cannot fill the log.
    ///
    /// Rule: only for what its key has vouched for, on a link or in the log.
    pub fn blame(&self, site: Site, what: impl std::fmt::Display) {
        let mut lies = self.lies.lock();
        let count = lies.entry(site).or_default();
        *count += 1;
        if count.is_power_of_two() {
            tracing::warn!(site, lies = *count, "caught a site lying: {what}");
        }
    }

    /// Any of these `sites` may hold another history, since this process may have been restored.
    pub fn doubt_histories(&self, sites: impl Iterator<Item = Site>) {
        self.uncompared.update(|it| sites.for_each(|site| _ = it.entry(site).or_default()));
    }

    /// Notes that `site` has just shown that it holds no other history.
    pub fn note_same_history(&self, site: Site) {
        if self.uncompared.with(|it| it.contains_key(&site)) {
            self.uncompared.update(|it| it.remove(&site));
        }
    }

    /// Waits until the history of `site` is not in doubt.
    pub async fn until_same_history(&self, site: Site) {
        if self.uncompared.with(|it| it.contains_key(&site)) {
            self.uncompared.update(|it| it.get_mut(&site).map(|waits| *waits += 1));
            self.uncompared.until(|it| !it.contains_key(&site)).await;
        }
    }

    /// Returns when somebody next begins [to wait](Self::until_same_history) for `site`.
    pub fn next_wait_for(&self, site: Site) -> impl Future<Output = ()> {
        let before = self.uncompared.with(|it| it.get(&site).copied());
        let is_new = move |waits: &u64| *waits > 0 && Some(*waits) != before;
        async move { self.uncompared.until(|it| it.get(&site).is_some_and(is_new)).await }
    }

    /// Notes which incarnation of `site` has just shown another history, or that none has.
    pub fn note_fork(&self, site: Site, incarnation: Option<Identity>) {
        let mut forked = self.forked.lock();
        let before = match incarnation {
            Some(identity) => forked.insert(site, identity),
            None => forked.remove(&site),
        };
        // A hostile site could change its answer every time.
        if before.is_none() && incarnation.is_some() {
            self.pass_over(site, "it holds another history: see docs/runbooks/rollback.md");
        }
    }

    /// Whether this incarnation of `site` holds another history. Its cold successor does not.
    pub fn is_forked_peer(&self, site: Site, identity: &Identity) -> bool {
        self.forked.lock().get(&site) == Some(identity)
    }

    /// Whether so many sites hold another history that the rest are no quorum.
    pub fn is_forked(&self) -> bool {
        self.forked.lock().len() > self.faults
    }

    /// The sites whose last answer proved another history, and the incarnation that gave it.
    pub fn forked(&self) -> BTreeMap<Site, Identity> {
        self.forked.lock().clone()
    }

    /// How often each site was [blamed](Self::blame).
    pub fn lies(&self) -> BTreeMap<Site, u64> {
        self.lies.lock().clone()
    }

    /// How often each site was [suspected](Self::suspect).
    pub fn suspicions(&self) -> BTreeMap<Site, u64> {
        self.suspicions.lock().clone()
    }

    /// How often each site was [passed over](Self::pass_over).
    pub fn passed_over(&self) -> BTreeMap<Site, u64> {
        self.passed_over.lock().clone()
    }
}
