//! The options with which `septet guard` and `septet status` remember a cluster's newest seal.

use anyhow::Result;
use septet_client::{Cluster, RollbackDetector};
use std::{env, path::PathBuf};

/// Where to remember the seal, and whether to give it up.
#[derive(Debug, clap::Args)]
#[group(id = "rollback")]
pub struct Options {
    /// Where the newest seal is remembered, to detect a rollback of the cluster
    /// [default: $STATE_DIRECTORY, $XDG_STATE_HOME/septet or ~/.local/state/septet]
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// Give up the history that a rollback has lost. The report of the rollback names HEIGHT
    #[arg(long, value_name = "HEIGHT")]
    accept_rollback: Option<u64>,
}

impl Options {
    /// Always gives a detector. The error says why it remembers nothing from earlier runs.
    pub fn open(&self, cluster: &Cluster) -> (RollbackDetector, Result<()>) {
        // Nothing is sealed before the key is made.
        let Ok(key) = cluster.zone_key() else {
            return (RollbackDetector::in_memory(cluster), Ok(()));
        };
        let (detector, error) = RollbackDetector::open(&self.folder(), cluster, &key);
        (detector, error.map_or(Ok(()), |error| Err(error.into())))
    }

    /// Whether the user named the folder.
    pub fn is_chosen(&self) -> bool {
        self.state_dir.is_some()
    }

    /// Carries out `--accept-rollback`, if it was given, and says what came of it.
    pub fn accept(&self, detector: &RollbackDetector) -> Option<String> {
        let height = self.accept_rollback?;
        Some(match detector.accept(height) {
            true => {
                format!("Accepted the rollback: the history up to height {height} is given up.")
            }
            false => {
                format!("Ignored --accept-rollback: no rollback from height {height} is known.")
            }
        })
    }

    fn folder(&self) -> PathBuf {
        let first_in = |name| env::var_os(name).and_then(|dirs| env::split_paths(&dirs).next());
        let variable = |name| first_in(name).filter(|dir| dir.is_absolute());
        let home = env::home_dir().unwrap_or_else(|| "/nonexistent".into());
        let of_user = variable("XDG_STATE_HOME").unwrap_or_else(|| home.join(".local/state"));
        let chosen = self.state_dir.clone().or_else(|| variable("STATE_DIRECTORY"));
        chosen.unwrap_or_else(|| of_user.join("septet"))
    }
}
