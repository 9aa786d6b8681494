//! Tells which registrar has signed an update, so that forgeries need not be waited for.
//!
//! The keys are those that f+1 sites list. They decide only who waits for whom: an update that no
//! known key has signed is relayed too, and every verdict is the sites'.

use super::relay::lock;
use crate::{Cluster, http};
use septet_ledger::{
    Spans, account_key,
    update::{Request, UpdateId},
};
use septet_zone::trie::Key;
use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Mutex,
    thread,
    time::Duration,
};
use tokio::{
    sync::{Notify, oneshot},
    time::sleep,
};

/// An update that no known key has signed has the sites asked, but not more often than this.
const REFRESH_GAP: Duration = Duration::from_secs(10);
/// Room for some 50,000 registrars.
const MAX_LIST_BYTES: u64 = 7 << 20;
/// So many genuine updates are remembered at least, and twice as many at most.
const REMEMBERED: usize = 1 << 17;

pub(super) type PublicKey = [u8; 32];
/// A key, and the dates before it. A site takes what is valid at one of those for a forgery.
type Listed = (PublicKey, Spans);

#[derive(Default)]
pub(super) struct Signers {
    keys: Mutex<HashMap<Key, Listed>>,
    /// Those of `keys` for which the sites have since said NOTAUTH.
    refused: Mutex<HashSet<PublicKey>>,
    is_in_doubt: Notify,
    /// The newer updates, and the older.
    seen: Mutex<[HashSet<UpdateId>; 2]>,
}

impl Signers {
    pub async fn keep_current(&self, cluster: &Cluster) {
        loop {
            self.is_in_doubt.notified().await;
            // A guard that stops does not wait for this thread.
            let (cluster, (sender, listed)) = (cluster.clone(), oneshot::channel());
            let _thread = thread::Builder::new().spawn(move || sender.send(listed_keys(&cluster)));
            let listed = listed.await.unwrap_or_default();
            self.renew(listed);
            sleep(REFRESH_GAP).await;
        }
    }

    /// Only a key that was refused is dropped, so sites that are silent or list too few do no harm.
    fn renew(&self, listed: Vec<(Key, Listed)>) {
        let refused = mem::take(&mut *lock(&self.refused));
        let keys = &mut *lock(&self.keys);
        keys.retain(|_, (key, _)| !refused.contains(key));
        keys.extend(listed);
    }

    /// The key is dropped at the next fetch, unless the sites still list it.
    pub fn doubt(&self, key: PublicKey) {
        lock(&self.refused).insert(key);
        self.is_in_doubt.notify_one();
    }

    pub fn count(&self) -> usize {
        lock(&self.keys).len()
    }

    /// The key that has signed `request`, the first time that it comes. Anyone can send a copy, and
    /// must not do so at the registrar's cost.
    pub fn author(&self, request: &Request) -> Option<PublicKey> {
        let listed = lock(&self.keys).get(&account_key(request.signer())).copied();
        let key = listed.filter(|(_, before)| !request.is_valid_within(before)).map(|it| it.0);
        let Some(key) = key.filter(|key| request.clone().verify(key).is_ok()) else {
            self.is_in_doubt.notify_one();
            return None;
        };
        let [newer, older] = &mut *lock(&self.seen);
        if newer.len() >= REMEMBERED {
            *older = mem::take(newer);
        }
        (!older.contains(&request.id()) && newer.insert(request.id())).then_some(key)
    }
}

fn listed_keys(cluster: &Cluster) -> Vec<(Key, Listed)> {
    let mut votes = HashMap::<_, usize>::new();
    for list in http::get_all(cluster, "/keys", MAX_LIST_BYTES).into_iter().flatten() {
        let entries: Vec<(Key, Listed)> = borsh::from_slice(&list).unwrap_or_default();
        for entry in HashMap::<_, _>::from_iter(entries) {
            *votes.entry(entry).or_default() += 1;
        }
    }
    votes.retain(|_, count| *count >= cluster.threshold());
    votes.into_keys().collect()
}
