//! The hashes of the messages without TSIG that the guard has signed in the last hour, kept across a restart.
//!
//! Rule: the hash is written before the update is sent. It needs no flush: such a client is on this
//! machine, and retransmits nothing after a loss of power.

use crate::{FileError, state_files};
use septet_server::uptime;
use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

/// Hashes are kept, and forgotten, by periods of this length.
const PERIOD_S: u64 = 120;
/// An hour. No client retransmits for so long. In a longer time, more of those that make the same change
/// again would draw the same message ID.
const KEPT_PERIODS: u64 = 30;

#[derive(Default)]
pub(super) struct Signed {
    /// It has a file for each [period], which guards may share. None if nothing is kept.
    folder: Option<PathBuf>,
    /// The start of each hash, by the last [period of uptime](own_period) in which it counts.
    hashes: BTreeMap<u64, HashSet<[u8; 8]>>,
    swept_in: u64,
}

impl Signed {
    /// `seal_file` is where the guard remembers its newest seal, if anywhere.
    pub fn open(seal_file: Option<&Path>) -> Result<Self, FileError> {
        let folder = seal_file.map(|path| path.with_extension("signed"));
        let mut hashes = BTreeMap::<_, HashSet<_>>::new();
        if let Some(folder) = &folder {
            let files = state_files::or_empty(folder, files(folder))?;
            for (written_in, path) in files.into_iter().filter(|it| is_recent(it.0)) {
                let left = KEPT_PERIODS.saturating_sub(period().saturating_sub(written_in)) + 1;
                let content = state_files::or_empty(&path, fs::read(&path))?;
                let starts = content.as_chunks().0.iter().map(start);
                hashes.entry(own_period() + left).or_default().extend(starts);
            }
        }
        Ok(Self { folder, hashes, swept_in: 0 })
    }

    pub fn has(&mut self, hash: &[u8; 32]) -> bool {
        let now = own_period();
        self.hashes.retain(|last, _| *last >= now);
        self.hashes.values().any(|it| it.contains(&start(hash)))
    }

    pub fn note(&mut self, hash: &[u8; 32]) -> io::Result<()> {
        self.write(hash)?;
        self.hashes.entry(own_period() + KEPT_PERIODS).or_default().insert(start(hash));
        Ok(())
    }

    fn write(&mut self, hash: &[u8; 32]) -> io::Result<()> {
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

fn start(hash: &[u8; 32]) -> [u8; 8] {
    hash.as_chunks().0[0]
}

/// No step of the clock changes it.
fn own_period() -> u64 {
    uptime().as_secs() / PERIOD_S
}

fn period() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / PERIOD_S
}

fn is_recent(files_period: u64) -> bool {
    files_period >= period().saturating_sub(KEPT_PERIODS)
}

/// Each with its period.
fn files(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let entries: Vec<_> = fs::read_dir(folder)?.collect::<io::Result<_>>()?;
    let dated =
        |entry: &fs::DirEntry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path()));
    Ok(entries.iter().filter_map(dated).collect())
}
