//! Keeps the bulk of a large zone off the heap, in files that have no name and end with the process.

use crate::progress::Progress;
use bytes::Bytes;
use septet_server::shared_file;
use septet_zone::import::spill::Scratch;
use std::{
    env,
    io::{self, Write},
    path::PathBuf,
    sync::Mutex,
};

/// So much stays on the heap in all, so that a small zone needs no folder that can be written.
const HEAP_BYTES: usize = 32 << 20;
/// Unlike `/tmp`, it is on a disk.
const DEFAULT_FOLDER: &str = "/var/tmp";

/// The scratch files of one pass over a file, and its progress bar.
#[derive(Default)]
pub(crate) struct ScratchFiles {
    kept_bytes: Mutex<usize>,
    progress: Mutex<Option<Progress>>,
}

impl Scratch for ScratchFiles {
    fn keep(&self, bytes: Vec<u8>) -> io::Result<Bytes> {
        let mut kept_bytes = self.kept_bytes.lock().expect("no thread panics with it");
        *kept_bytes += bytes.len();
        if *kept_bytes <= HEAP_BYTES || bytes.is_empty() {
            return Ok(bytes.into());
        }
        drop(kept_bytes);
        let folder = env::var_os("TMPDIR").map_or(DEFAULT_FOLDER.into(), PathBuf::from);
        let map = || {
            let mut file = tempfile::tempfile_in(&folder)?;
            file.write_all(&bytes)?;
            shared_file::map_unlinked(file)
        };
        map().map(Bytes::from_owner).map_err(|error: io::Error| {
            let advice = "set TMPDIR to a folder with 150 free bytes for each name";
            io::Error::new(error.kind(), format!("{}: {error}: {advice}", folder.display()))
        })
    }

    fn show(&self, what: &str, done: Option<f64>) {
        let mut progress = self.progress.lock().expect("no thread panics with it");
        progress.get_or_insert_with(Progress::new).show(what, done);
    }
}
