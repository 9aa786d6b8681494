//! Carries the seal of a cluster that was founded after this one over to the replica's next run.
//!
//! Old sites that restart out of the new ones' reach would otherwise serve their old zone again.

use septet_follower::sync::Transfers;
use septet_zone::Seal;
use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    thread,
};

const FILE: &str = "superseded";

/// Tells `transfers` what an earlier run has left in `folder`, and stores there what this one hears.
pub fn keep(folder: &Path, transfers: &Transfers) {
    let known = fs::read(folder.join(FILE)).ok().and_then(|it| borsh::from_slice(&it).ok());
    let folder = folder.to_owned();
    transfers.keep_successor(known, move |seal| {
        let (folder, seal) = (folder.clone(), seal.clone());
        let warn = |error| tracing::warn!("cannot note that the cluster has a successor: {error}");
        // The refusals must not wait for a disk.
        let work = move || store(&folder, &seal).unwrap_or_else(warn);
        thread::Builder::new().name(FILE.into()).spawn(work).map_or_else(warn, drop);
    });
}

fn store(folder: &Path, seal: &Seal) -> io::Result<()> {
    let draft = folder.join(FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&borsh::to_vec(seal)?)?;
    file.sync_all()?;
    fs::rename(draft, folder.join(FILE))?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Replica;
    use septet_ledger::testing::Log;
    use septet_protocol::outage::{Position, Seals, Superseded};
    use std::time::{Duration, Instant};

    #[test]
    fn a_restarted_replica_still_knows_of_a_successor() {
        let (folder, mut log) = (tempfile::tempdir().unwrap(), Log::serving(1, 0));
        let (own, mut heir) = (log.versions.last().unwrap().0.clone(), log.successor());
        heir.sign_zone();
        let start = || {
            let Replica { follower, .. } = Replica::for_test(0);
            keep(folder.path(), &follower.transfers);
            follower.adopt(&own.clone().into());
            follower.transfers.clone()
        };
        let verdict = |run: &Transfers| {
            run.proven(&own, own.seal().claim.revision()).supersedes(Position::of(&own, 0))
        };
        let first = start();
        assert_eq!(verdict(&first), None);
        let successor = Some(heir.versions.last().unwrap().0.seal().clone());
        first.hear_seals(Seals { successor, ..Seals::default() });
        let deadline = Instant::now() + Duration::from_secs(120);
        while !folder.path().join(FILE).exists() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        assert_eq!([first, start()].map(|it| verdict(&it)), [Some(Superseded::BySuccessor); 2]);
    }
}
