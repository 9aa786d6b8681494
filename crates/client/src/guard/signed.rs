//! The hashes of the messages without TSIG that the guard has signed, kept across a restart.
//!
//! Rule: the hash is written before the update is sent. It needs no flush: such a client is on this
//! machine, and retransmits nothing after a loss of power.

use crate::{DEFAULT_LIFETIME, FileError, state_files};
use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Instant, UNIX_EPOCH},
};

#[derive(Default)]
pub(super) struct Signed {
    /// It has a file for each [period], which guards may share. None if nothing is kept.
    folder: Option<PathBuf>,
    /// What earlier runs have signed, and until when that counts.
    inherited: Option<(HashSet<[u8; 32]>, Instant)>,
    swept_in: u64,
}

impl Signed {
    /// `seal_file` is where the guard remembers its newest seal, if anywhere.
    pub fn open(seal_file: Option<&Path>) -> Result<Self, FileError> {
        let folder = seal_file.map(|path| path.with_extension("signed"));
        let mut hashes = HashSet::new();
        if let Some(folder) = &folder {
            let files = state_files::or_empty(folder, files(folder))?;
            for (_, path) in files.into_iter().filter(|it| is_recent(it.0)) {
                hashes.extend(state_files::or_empty(&path, fs::read(&path))?.as_chunks().0);
            }
        }
        let inherited = Some((hashes, Instant::now() + DEFAULT_LIFETIME));
        Ok(Self { folder, inherited, swept_in: 0 })
    }

    pub fn is_inherited(&mut self, hash: &[u8; 32]) -> bool {
        self.inherited.take_if(|(_, until)| *until < Instant::now());
        self.inherited.as_ref().is_some_and(|(hashes, _)| hashes.contains(hash))
    }

    pub fn note(&mut self, hash: &[u8; 32]) -> io::Result<()> {
        let (Some(folder), period) = (&self.folder, period()) else { return Ok(()) };
        if std::mem::replace(&mut self.swept_in, period) != period {
            for (_, path) in files(folder).into_iter().flatten().filter(|it| !is_recent(it.0)) {
                let _tried_again_later = fs::remove_file(path);
            }
        }
        fs::create_dir_all(folder)?;
        let path = folder.join(period.to_string());
        File::options().create(true).append(true).open(path)?.write_all(hash)
    }
}

fn period() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / DEFAULT_LIFETIME.as_secs()
}

fn is_recent(files_period: u64) -> bool {
    files_period >= period().saturating_sub(1)
}

/// Each with its period.
fn files(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let entries: Vec<_> = fs::read_dir(folder)?.collect::<io::Result<_>>()?;
    let dated =
        |entry: &fs::DirEntry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path()));
    Ok(entries.iter().filter_map(dated).collect())
}
