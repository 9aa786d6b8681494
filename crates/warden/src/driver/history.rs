//! Remembers a seal of the site's history, apart from the replica's own files.
//!
//! Rule: a candidate that the warden has begun cold gets no ticket if its seal disagrees with that one.
//! The old folder may then be the only copy of saved updates, though no process is left to show it.

use borsh::BorshDeserialize;
use septet_ledger::{Charter, ForkProof, PausesProof};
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

/// The encoding of the proof of a fork, if `shown` and the history in `file` should make one.
pub(super) fn compare(file: &Path, shown: &[u8]) -> Option<Vec<u8>> {
    let decode = |mut bytes| <(Charter, Option<PausesProof>)>::deserialize(&mut bytes).ok();
    let kept = fs::read(file).ok()?;
    let ((charter, own), (_, theirs)) = (decode(&kept[..])?, decode(shown)?);
    borsh::to_vec(&ForkProof::between(charter, [own?, theirs?])).ok()
}
