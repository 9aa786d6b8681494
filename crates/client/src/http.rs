//! Asking the replicas' HTTP ports.

use crate::{Cluster, ReplicaEntry, trust::Vouched};
use septet_ledger::{
    PausesProof, SealedPauses, Site, Status,
    update::acknowledgment::{Finding, SealedRoster, newest_digest},
};
use serde::de::DeserializeOwned;
use std::{io::Read, thread, time::Duration};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest silence in the middle of a reply.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// For all of a small request and its reply.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_STATUS_BYTES: u64 = 64 * 1024;

/// What each replica says of itself, in the order of [`Cluster::replicas`]: `None` for one that
/// does not answer. Asks all at once, and blocks for three seconds at most.
pub fn status(cluster: &Cluster) -> Vec<Option<Status>> {
    ask_all(cluster, "/status", MAX_STATUS_BYTES)
}

/// What one replica says of itself, if it answers within three seconds.
pub fn status_of(replica: &ReplicaEntry) -> Option<Status> {
    serde_json::from_reader(get(replica, "/status", REQUEST_TIMEOUT, MAX_STATUS_BYTES).ok()?).ok()
}

/// The newest seal of each replica that shows a genuine one. It asks as [`status`] does.
///
/// Rule: old seals are public, so one counts only if the site has signed it together with a new
/// nonce, under its key in that seal's roster.
pub fn seals(cluster: &Cluster) -> Vec<(Site, SealedPauses)> {
    let Ok(key) = cluster.zone_key() else { return Vec::new() };
    let nonce = rand::random();
    let verified = |(replica, reply): (&ReplicaEntry, Option<String>)| {
        let (proof, signature, voting_keys): (PausesProof, _, _) =
            borsh::from_slice(&hex::decode(reply?).ok()?).ok()?;
        let sealed = proof.verify(&cluster.origin, &key)?;
        let roster = SealedRoster { seal: sealed.seal.clone(), voting_keys };
        let update = newest_digest(nonce, &sealed.seal);
        let finding = Finding { zone_key: key, update, rcode: 0, extended_error: 0 };
        let roster = Vouched::new(roster, &cluster.origin, &key)?;
        roster.has_signed(replica.id, &finding, &signature).then_some((replica.id, sealed))
    };
    let replies = ask_all(cluster, &format!("/seal?{nonce}"), MAX_STATUS_BYTES);
    cluster.replicas.iter().zip(replies).filter_map(verified).collect()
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
    let ask = |replica| {
        let mut body = Vec::new();
        get(replica, path, REQUEST_TIMEOUT, max_bytes).ok()?.read_to_end(&mut body).ok()?;
        Some(body)
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            cluster.replicas.iter().map(|replica| scope.spawn(|| ask(replica))).collect();
        threads.into_iter().map(|thread| thread.join().ok().flatten()).collect()
    })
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

/// The same, in reply to `body`.
pub(crate) fn post(
    replica: &ReplicaEntry,
    (path, body): (&str, &[u8]),
    timeout: Duration,
    max_bytes: u64,
) -> Result<impl Read + use<>, ureq::Error> {
    let response = agent(timeout).post(url(replica, path)).send(body)?;
    Ok(response.into_body().into_with_config().limit(max_bytes).reader())
}

pub(crate) fn url(replica: &ReplicaEntry, path: &str) -> String {
    format!("http://{}{path}", replica.http_address())
}

pub(crate) fn agent(timeout: Duration) -> ureq::Agent {
    // Neither a proxy from the environment nor a hostile replica's redirect may send us elsewhere.
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_per_read(Some(READ_TIMEOUT))
        .timeout_global(Some(timeout))
        .build();
    config.new_agent()
}
