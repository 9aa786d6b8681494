//! Remembers a seal of the site's history, apart from the replica's own files.
//!
//! Rule: a candidate that the warden has begun cold gets a ticket only for a seal that agrees with that
//! one and is no lower. The old folder may otherwise be the only copy of saved updates, though no process
//! is left to show it. A lower seal may be that of restored sites that have yet to fork.
//!
//! Rule: the same holds for each candidate that can read such a one's folder, also under a later warden.

use borsh::BorshDeserialize;
use septet_ledger::{Charter, Cluster, ForkProof, PausesProof};
use std::{
    fs::{self, OpenOptions},
    io::Write,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
    time::Duration,
};

/// A replica cannot have the warden write more often.
const MIN_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Recorder(Option<JoinHandle<()>>);

impl Recorder {
    /// Writes on a thread, since the disk may hang, and in place, since it may be full.
    pub fn note(&mut self, file: PathBuf, history: Vec<u8>) {
        if self.0.as_ref().is_none_or(JoinHandle::is_finished) {
            let write = move || {
                let file = OpenOptions::new().write(true).create(true).truncate(false).open(file);
                let _unnoted = file.and_then(|mut it| it.write_all(&history).and(it.sync_data()));
                thread::sleep(MIN_INTERVAL);
            };
            self.0 = thread::Builder::new().spawn(write).ok();
        }
    }
}

fn decode(mut history: &[u8]) -> Option<(Charter, PausesProof)> {
    let (charter, seal) = <(Charter, Option<PausesProof>)>::deserialize(&mut history).ok()?;
    Some((charter, seal?))
}

/// The height of the seal in `history`, or 0 unless that is genuine.
pub(super) fn height(history: &[u8], cluster: &Cluster) -> u64 {
    let verify = |(charter, seal): (Charter, PausesProof)| {
        seal.verify(&cluster.origin, &charter.verify(cluster)?)
    };
    decode(history).and_then(verify).map_or(0, |sealed| sealed.height())
}

/// The encoding of the proof of a fork, if `shown` and the history in `file` should make one.
pub(super) fn compare(file: &Path, shown: &[u8]) -> Option<Vec<u8>> {
    let ((charter, own), (_, theirs)) = (decode(&fs::read(file).ok()?)?, decode(shown)?);
    borsh::to_vec(&ForkProof::between(charter, [own, theirs])).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thief_cannot_make_up_a_height_that_no_candidate_reaches() {
        let mut log = septet_ledger::testing::Log::serving(1, 0);
        while log.idle(500).is_none() {}
        let version = &log.versions.last().unwrap().0;
        let mut shown =
            borsh::to_vec(&(version.summary().charter, PausesProof::of(version))).unwrap();
        assert_eq!(height(&shown, &log.cluster), version.height());
        let claim = borsh::to_vec(&version.seal().claim).unwrap();
        let at = shown.windows(claim.len()).position(|it| it == claim).unwrap();
        let mut forged = version.seal().claim;
        forged.height += 1 << 40;
        shown[at..][..claim.len()].copy_from_slice(&borsh::to_vec(&forged).unwrap());
        assert_eq!(decode(&shown).unwrap().1.claimed_height(), forged.height);
        assert_eq!(height(&shown, &log.cluster), 0);
    }
}
