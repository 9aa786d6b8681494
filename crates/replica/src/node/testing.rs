//! Replicas that have not begun to run, for the tests of single stages.

use super::{Config, Replica};
use crate::secrets::{self, Folder, Vault};
use septet_follower::{Honest, store::Room};
use septet_ledger::testing::Log;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

impl Replica {
    /// One of site 7, whose uptime stands still, and whose zone has so many delegations.
    pub(crate) fn for_test(delegations: usize) -> Self {
        Self::for_test_at(delegations, Duration::ZERO)
    }

    /// The same, with an `uptime` that stands still there.
    pub(crate) fn for_test_at(delegations: usize, uptime: Duration) -> Self {
        Self::for_test_with(|config| {
            config.cluster = Log::new(1, delegations).cluster;
            config.uptime = Arc::new(move || uptime);
        })
    }

    /// One with the secrets in `vault`.
    pub(crate) fn for_test_on(vault: Arc<dyn Vault>) -> Self {
        Self::for_test_with(|config| config.vault = vault)
    }

    pub(crate) fn for_test_with(change: impl FnOnce(&mut Config)) -> Self {
        let folder = tempfile::tempdir().unwrap();
        secrets::create(folder.path(), 1).unwrap();
        let mut config = Config {
            cluster: Log::new(1, 0).cluster,
            site: 7,
            incarnation: 1,
            is_new: false,
            vault: Arc::new(Folder::open(folder.path(), 1).unwrap()),
            sources: Vec::new(),
            store_limits: Default::default(),
            room: Room::unknown(),
            listen: [127, 0, 0, 1].into(),
            conduct: Arc::new(Honest),
            policy: Default::default(),
            serials: Default::default(),
            uptime: Arc::new(Duration::default),
            since_boot: None,
            date: Arc::new(SystemTime::now),
        };
        change(&mut config);
        Self::new(config).unwrap()
    }
}
