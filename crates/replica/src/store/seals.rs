//! Leaves the newest seal where the warden can read it without loading a version.
//!
//! Rule: a version counts as stored only once its seal is flushed here too. The warden then knows
//! what it would destroy with this folder, even if no process is left that could load it.

use anyhow::Context as _;
use septet_ledger::{
    Version,
    handover::{SEAL_FILES, StoredSeal},
};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
};

/// The two files are overwritten in turn. That needs no room, and a crash tears only one.
pub struct Seals {
    folder: PathBuf,
    files: [Option<File>; 2],
    next: usize,
}

impl Seals {
    /// In the data folder of a real process.
    pub fn in_folder(folder: PathBuf) -> Self {
        let height = |name| {
            let seal = StoredSeal::decode(&fs::read(folder.join(name)).ok()?)?;
            Some(seal.proof.claimed_height())
        };
        let [first, second] = SEAL_FILES.map(height);
        Self { folder, files: [None, None], next: usize::from(first > second) }
    }

    /// When this returns, the seal of `version` is on disk.
    pub fn note(&mut self, version: &Version) -> anyhow::Result<()> {
        let Some(seal) = StoredSeal::of(version) else { return Ok(()) };
        let name = SEAL_FILES[self.next];
        if let Err(error) = self.write(&crate::encode(&seal)) {
            // A failed flush can leave blocks that nobody can read or overwrite.
            self.files[self.next] = None;
            let _absent = fs::remove_file(self.folder.join(name));
            return Err(error).with_context(|| format!("cannot write {name}: is the disk full?"));
        }
        self.next = 1 - self.next;
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = match &mut self.files[self.next] {
            Some(file) => file,
            closed => {
                let path = self.folder.join(SEAL_FILES[self.next]);
                let file = File::options().write(true).create(true).truncate(false).open(path)?;
                File::open(&self.folder)?.sync_all()?;
                closed.insert(file)
            }
        };
        file.write_all_at(bytes, 0)?;
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_write_touches_the_newest_seal_even_after_a_restart() {
        let (dir, mut log) =
            (tempfile::tempdir().unwrap(), septet_ledger::testing::Log::serving(1, 0));
        let (mut seals, mut last) = (Seals::in_folder(dir.path().into()), None);
        for restarts in [false, false, false, true, true, false, true] {
            if restarts {
                seals = Seals::in_folder(dir.path().into());
            }
            while log.idle(500).is_none() {}
            let version = &log.versions.last().unwrap().0;
            seals.note(version).unwrap();
            let read = |name| StoredSeal::decode(&fs::read(dir.path().join(name)).ok()?);
            let mut heights = SEAL_FILES.map(|name| Some(read(name)?.proof.claimed_height()));
            heights.sort();
            assert_eq!(heights, [last, Some(version.height())]);
            last = heights[1];
        }
    }
}
