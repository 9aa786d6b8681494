//! Asking the replicas' HTTP ports.

use crate::{Cluster, ReplicaEntry, trust::Vouched};
use borsh::BorshDeserialize;
use septet_ledger::{
    PausesProof, SealedPauses, Site, Status,
    update::acknowledgment::{Finding, SealedRoster, newest_digest},
};
use septet_zone::ZoneKey;
use serde::de::DeserializeOwned;
use std::{
    io::Read,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};
use ureq::{config::ConfigBuilder, typestate::AgentScope};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest silence in the middle of a reply.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// For all of a small request and its reply.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Once enough sites have answered, the rest get as long again, and this.
const STRAGGLER: Duration = Duration::from_millis(100);
pub(crate) const MAX_STATUS_BYTES: u64 = 64 * 1024;

/// What each replica says of itself, in the order of [`Cluster::replicas`]: `None` for one that
/// does not answer. Asks all at once, and blocks for three seconds at most.
///
/// Someone on the path can forge these. [`crate::Reporters`] tells which are genuine.
pub fn status(cluster: &Cluster) -> Vec<Option<Status>> {
    ask_all(cluster, "/status", MAX_STATUS_BYTES)
}

/// The same, but it does not wait for the last f.
pub(crate) fn status_of_quorum(cluster: &Cluster) -> Vec<Option<Status>> {
    at_enough(cluster, status_of, |all| {
        all.iter().filter(|it| it.is_none()).count() < cluster.threshold()
    })
}

/// What one replica says of itself, if it answers within three seconds.
pub fn status_of(replica: &ReplicaEntry) -> Option<Status> {
    ask(replica, "/status", MAX_STATUS_BYTES)
}

/// The newest seal of each replica that shows a genuine one. It asks as [`status`] does.
///
/// Rule: old seals are public, so one counts only if the site has signed it together with a new
/// nonce, under its key in that seal's roster.
pub fn seals(cluster: &Cluster) -> Vec<(Site, SealedPauses)> {
    let Ok(key) = cluster.zone_key() else { return Vec::new() };
    let nonce = rand::random();
    let ask = |it: &ReplicaEntry| Some((it.id, newest_seal(cluster, key, it, nonce)?.sealed));
    at_all(cluster, ask).into_iter().flatten().collect()
}

/// A site's newest seal, with the roster of its version.
pub(crate) struct NewestSeal {
    pub sealed: SealedPauses,
    pub roster: Vouched,
}

/// One site's part of [`seals`].
pub(crate) fn newest_seal(
    cluster: &Cluster,
    key: ZoneKey,
    replica: &ReplicaEntry,
    nonce: u64,
) -> Option<NewestSeal> {
    let (proof, signature, voting_keys): (PausesProof, _, _) =
        ask_encoded(replica, &format!("/seal?{nonce}"))?;
    let sealed = proof.verify(&cluster.origin, &key)?;
    let roster = SealedRoster { seal: sealed.seal.clone(), voting_keys };
    let update = newest_digest(nonce, &sealed.seal);
    let finding = Finding { zone_key: key, update, rcode: 0, extended_error: 0 };
    let roster = Vouched::new(roster, &cluster.origin, &key)?;
    roster.has_signed(replica.id, &finding, &signature).then_some(NewestSeal { sealed, roster })
}

/// The JSON at `path`, if it comes within three seconds.
pub(crate) fn ask<T: DeserializeOwned>(
    replica: &ReplicaEntry,
    path: &str,
    max_bytes: u64,
) -> Option<T> {
    serde_json::from_slice(&read(replica, path, max_bytes)?).ok()
}

/// The same for a string that holds borsh in hexadecimal.
pub(crate) fn ask_encoded<T: BorshDeserialize>(replica: &ReplicaEntry, path: &str) -> Option<T> {
    borsh::from_slice(&hex::decode(ask::<String>(replica, path, MAX_STATUS_BYTES)?).ok()?).ok()
}

/// The JSON at `path` of each replica, as [`status`] gives it.
pub(crate) fn ask_all<T: DeserializeOwned + Send>(
    cluster: &Cluster,
    path: &str,
    max_bytes: u64,
) -> Vec<Option<T>> {
    let replies = get_all(cluster, path, max_bytes).into_iter();
    replies.map(|json| serde_json::from_slice(&json?).ok()).collect()
}

/// The body at `path` of each replica that answers. Asks all at once.
pub(crate) fn get_all(cluster: &Cluster, path: &str, max_bytes: u64) -> Vec<Option<Vec<u8>>> {
    at_all(cluster, |replica| read(replica, path, max_bytes))
}

fn read(replica: &ReplicaEntry, path: &str, max_bytes: u64) -> Option<Vec<u8>> {
    let mut body = Vec::new();
    get(replica, path, REQUEST_TIMEOUT, max_bytes).ok()?.read_to_end(&mut body).ok()?;
    Some(body)
}

/// Calls `ask` for all replicas at once, and gives the results in their order.
pub(crate) fn at_all<T: Send>(
    cluster: &Cluster,
    ask: impl Fn(&ReplicaEntry) -> Option<T> + Sync,
) -> Vec<Option<T>> {
    thread::scope(|scope| {
        let threads: Vec<_> =
            cluster.replicas.iter().map(|replica| scope.spawn(|| ask(replica))).collect();
        threads.into_iter().map(|thread| thread.join().ok().flatten()).collect()
    })
}

/// As [`at_all`], but it returns soon after the results so far are enough.
pub(crate) fn at_enough<T: Send + 'static>(
    cluster: &Cluster,
    ask: impl Fn(&ReplicaEntry) -> Option<T> + Send + Sync + 'static,
    are_enough: impl Fn(&[Option<T>]) -> bool,
) -> Vec<Option<T>> {
    let (began, ask, (sender, replies)) = (Instant::now(), Arc::new(ask), mpsc::channel());
    for (index, replica) in cluster.replicas.iter().cloned().enumerate() {
        let (ask, sender) = (ask.clone(), sender.clone());
        thread::spawn(move || drop(sender.send((index, ask(&replica)))));
    }
    drop(sender);
    let mut results = Vec::from_iter(cluster.replicas.iter().map(|_| None));
    while !are_enough(&results)
        && let Ok((index, result)) = replies.recv()
    {
        results[index] = result;
    }
    let until = Instant::now() + began.elapsed() + STRAGGLER;
    while let Ok((index, result)) =
        replies.recv_timeout(until.saturating_duration_since(Instant::now()))
    {
        results[index] = result;
    }
    results
}

/// The body at `path`. Reading it fails after `timeout` in all, or past `max_bytes`.
pub(crate) fn get(
    replica: &ReplicaEntry,
    path: &str,
    timeout: Duration,
    max_bytes: u64,
) -> Result<impl Read + use<>, ureq::Error> {
    let response = agent(timeout).get(url(replica, path)).call()?;
    Ok(response.into_body().into_with_config().limit(max_bytes).reader())
}

pub(crate) fn url(replica: &ReplicaEntry, path: &str) -> String {
    format!("http://{}{path}", replica.http_address())
}

pub(crate) fn agent(timeout: Duration) -> ureq::Agent {
    patient_agent(timeout, Duration::ZERO)
}

/// One for a reply that may begin only after a `wait`.
pub(crate) fn patient_agent(timeout: Duration, wait: Duration) -> ureq::Agent {
    config(timeout, wait).build().new_agent()
}

pub(crate) fn config(timeout: Duration, wait: Duration) -> ConfigBuilder<AgentScope> {
    // Neither a proxy from the environment nor a hostile replica's redirect may send us elsewhere.
    ureq::Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_per_read(Some(READ_TIMEOUT + wait))
        .timeout_global(Some(timeout + wait))
}
