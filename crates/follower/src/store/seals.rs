//! Leaves the newest seal where the warden can read it without loading a version.
//!
//! Rule: a version counts as stored only once its seal is flushed here too. The warden then knows
//! what it would destroy with this folder, even if no process is left that could load it.

use anyhow::Context as _;
use septet_ledger::{
    Cluster, Version,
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
    ///
    /// Rule: the first write spares the newest seal that is whole and on disk. A torn one may claim a
    /// higher height, and a process that was killed may have left one unflushed.
    pub fn in_folder(folder: PathBuf, cluster: &Cluster) -> Self {
        let height = |name| {
            let path = folder.join(name);
            File::open(&path).and_then(|file| file.sync_data()).ok()?;
            Some(StoredSeal::decode(&fs::read(path).ok()?)?.verify(cluster)?.height())
        };
        let [first, second] = SEAL_FILES.map(height);
        Self { folder, files: [None, None], next: usize::from(first > second) }
    }

    /// When this returns, the seal of `version` is on disk.
    pub fn note(&mut self, version: &Version) -> anyhow::Result<()> {
        let Some(seal) = StoredSeal::of(version) else { return Ok(()) };
        let name = SEAL_FILES[self.next];
        if let Err(error) = self.write(&septet_protocol::encode(&seal)) {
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
        let (mut seals, mut last) = (Seals::in_folder(dir.path().into(), &log.cluster), None);
        for restarts in [false, false, false, true, true, false, true] {
            if restarts {
                seals = Seals::in_folder(dir.path().into(), &log.cluster);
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

    /// The first power cut lets only a part of a write reach the disk, and the second may tear the next.
    #[test]
    fn no_write_touches_the_only_seal_that_a_power_cut_has_left_whole() {
        let (dir, mut log) =
            (tempfile::tempdir().unwrap(), septet_ledger::testing::Log::serving(1, 0));
        let [old, whole, new] = [(); 3].map(|()| {
            while log.idle(500).is_none() {}
            log.versions.last().unwrap().0.clone()
        });
        let bytes = |version| septet_protocol::encode(&StoredSeal::of(version).unwrap());
        let files = SEAL_FILES.map(|name| dir.path().join(name));
        for (torn, kept) in [(0, 1), (1, 0)] {
            for cut in (0..bytes(&old).len()).step_by(256) {
                for (head, tail) in [(&new, &old), (&old, &new)] {
                    let mixed = [&bytes(head)[..cut], &bytes(tail)[cut..]].concat();
                    if StoredSeal::decode(&mixed).and_then(|it| it.verify(&log.cluster)).is_some() {
                        continue;
                    }
                    fs::write(&files[torn], mixed).unwrap();
                    fs::write(&files[kept], bytes(&whole)).unwrap();
                    Seals::in_folder(dir.path().into(), &log.cluster).note(&new).unwrap();
                    assert!(fs::read(&files[kept]).unwrap() == bytes(&whole), "torn at {cut}");
                }
            }
        }
    }
}
