//! Follows the cluster's changes while a plan is sent.
//!
//! Each update requires that its names are untouched since some count, and the sites can tell that only
//! within the window of their chain. So in a long run, an update takes the newest count up to which a seal
//! proves its names untouched.

use super::change::Change;
use septet_client::Cluster;
use septet_ledger::history::{LastChanges, Since};
use septet_zone::Claim;
use std::{
    sync::{Arc, Mutex, Weak},
    thread,
    time::Duration,
};

/// At 10,000 changes a second the window lasts five times as long.
const INTERVAL: Duration = Duration::from_secs(10);

/// The last proof, which reaches back to the plan's count.
#[derive(Clone, Default)]
pub(crate) struct Watch(Arc<Mutex<Option<LastChanges>>>);

impl Watch {
    /// Follows on from the first `count` changes, which `floor` has sealed. The plan has taken its `age`.
    pub fn start(cluster: &Cluster, (count, floor): (u64, Claim), age: Duration) -> Self {
        let (watch, cluster) = (Self::default(), cluster.clone());
        let renew = move |watch: Weak<Mutex<Option<LastChanges>>>| {
            let proven = septet_client::last_changes(&cluster, &floor).map(|mut changes| {
                changes.reach_back(since(count), &septet_client::archive(&cluster));
                changes
            });
            let watch = watch.upgrade()?;
            let mut last = watch.lock().expect("a panic ends the process");
            *last = proven.or(last.take());
            Some(())
        };
        let weak = Arc::downgrade(&watch.0);
        if age > INTERVAL {
            renew(weak.clone());
        }
        thread::spawn(move || {
            thread::sleep(INTERVAL);
            while renew(weak.clone()).is_some() {
                thread::sleep(INTERVAL);
            }
        });
        watch
    }

    /// Lets `change` require a later count, if its names are untouched up to that.
    pub fn advance(&self, change: &mut Change) {
        if let Some(changes) = &*self.0.lock().expect("a panic ends the process") {
            advance(change, changes);
        }
    }
}

fn since(changes: u64) -> Since {
    Since { changes, time_s: u64::MAX }
}

pub(super) fn advance(change: &mut Change, changes: &LastChanges) {
    let Change { name, old, new, untouched_since: Some((count, deleter)), freed_hosts, .. } =
        change
    else {
        return;
    };
    let is_untouched = |name| {
        let deleted = changes.was_deleted_while_free(name, |it| it == *deleter, since(*count));
        [changes.has_changed(name, since(*count)), deleted] == [Some(false); 2]
    };
    let hosts = old.records.iter().chain(&new.records).map(|it| &it.name);
    if hosts.filter(|it| !freed_hosts.contains(it)).chain([&*name]).all(is_untouched) {
        *count = changes.stamp().changes.max(*count);
    }
}
