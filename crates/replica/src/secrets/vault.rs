//! Where an incarnation's secrets lie, apart from the zone data.

use crate::files::{FileSystem, OsFiles};
use anyhow::{Context as _, ensure};
use commonware_utils::sync::Mutex;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use zeroize::Zeroizing;

const FORMAT: u8 = 1;
const CHECKSUM_BYTES: usize = blake3::OUT_LEN;
/// A secret is written here first, so that its own name never shows a part of it.
const UNFINISHED: &str = "unfinished";

/// Named secrets. Each call is durable when it returns.
pub trait Vault: Send + Sync + 'static {
    /// The names of all secrets.
    fn list(&self) -> anyhow::Result<Vec<String>>;
    /// Fails if the secret is missing or damaged.
    fn read(&self, name: &str) -> anyhow::Result<Zeroizing<Vec<u8>>>;
    /// All or nothing.
    fn write(&self, name: &str, secret: &[u8]) -> anyhow::Result<()>;
    /// Leaves as little of it as the medium allows.
    fn erase(&self, name: &str) -> anyhow::Result<()>;
    /// Fails while the medium takes no writes, or is away.
    fn probe(&self) -> anyhow::Result<()> {
        Ok(())
    }
}

/// One file for each secret, which only its owner can read.
pub struct Folder {
    files: Arc<dyn FileSystem>,
    path: PathBuf,
    /// Held by whoever uses the file [`UNFINISHED`].
    turn: Mutex<()>,
}

impl Folder {
    /// Opens the vault of one incarnation, or makes an empty one.
    pub fn open(secrets_dir: &Path, incarnation: u64) -> anyhow::Result<Self> {
        Self::open_on(Arc::new(OsFiles), secrets_dir, incarnation)
    }

    /// As [`Self::open`], on any file system.
    pub fn open_on(
        files: Arc<dyn FileSystem>,
        secrets_dir: &Path,
        incarnation: u64,
    ) -> anyhow::Result<Self> {
        let path = secrets_dir.join(incarnation.to_string());
        let made = files.create_dir(&path).and_then(|()| files.flush_dir(secrets_dir));
        made.with_context(|| format!("cannot make {}", path.display()))?;
        let folder = Self { files, path, turn: Mutex::new(()) };
        folder
            .wipe_unfinished()
            .with_context(|| format!("cannot tidy {}", folder.path.display()))?;
        // A killed process may have renamed a secret into place and not lived to flush that.
        folder.sync().with_context(|| format!("cannot flush {}", folder.path.display()))?;
        Ok(folder)
    }

    /// Reads one entry of an incarnation that is not running, if it is a sound file. It changes nothing.
    pub(crate) fn peek(
        secrets_dir: &Path,
        incarnation: u64,
        name: &str,
    ) -> Option<Zeroizing<Vec<u8>>> {
        let path = secrets_dir.join(incarnation.to_string());
        path.join(name).symlink_metadata().ok().filter(|it| it.is_file())?;
        Self { files: Arc::new(OsFiles), path, turn: Mutex::new(()) }.read(name).ok()
    }

    /// Overwrites and removes the file [`UNFINISHED`], if there is one.
    ///
    /// Rule: the folder is flushed first. After a failed flush the disk may still have that file
    /// under a secret's name, and a crash would leave that secret damaged.
    fn wipe_unfinished(&self) -> std::io::Result<()> {
        if !self.files.list(&self.path)?.iter().any(|name| name == UNFINISHED) {
            return Ok(());
        }
        self.sync()?;
        let path = &self.path.join(UNFINISHED);
        let mut file = self.files.open(path)?;
        file.write(&vec![0; file.size()? as usize])?;
        file.flush()?;
        self.files.remove(path)?;
        self.sync()
    }

    fn sync(&self) -> std::io::Result<()> {
        self.files.flush_dir(&self.path)
    }
}

impl Vault for Folder {
    /// A folder that was deleted does not come back. In the sandbox, the folder above it can be listed
    /// only while that is still on the same volume.
    fn probe(&self) -> anyhow::Result<()> {
        let others = self.path.parent().and_then(|parent| self.files.list(parent).ok());
        if others.is_some_and(|names| !names.iter().any(|name| self.path.ends_with(name))) {
            return Ok(());
        }
        let _turn = self.turn.lock();
        self.wipe_unfinished()?;
        self.files.create(&self.path.join(UNFINISHED))?.write(&[0])?;
        Ok(self.wipe_unfinished()?)
    }

    fn list(&self) -> anyhow::Result<Vec<String>> {
        self.files.list(&self.path).with_context(|| format!("cannot list {}", self.path.display()))
    }

    fn read(&self, name: &str) -> anyhow::Result<Zeroizing<Vec<u8>>> {
        let path = self.path.join(name);
        let file = Zeroizing::new(
            self.files.read(&path).with_context(|| format!("cannot read {}", path.display()))?,
        );
        let sound = file
            .split_last_chunk::<CHECKSUM_BYTES>()
            .filter(|(body, sum)| blake3::hash(body) == **sum);
        let (format, secret) = sound
            .and_then(|(body, _)| body.split_first())
            .with_context(|| format!("{} is damaged", path.display()))?;
        ensure!(
            *format == FORMAT,
            "{} is in format {format}: run the release that wrote it",
            path.display()
        );
        Ok(Zeroizing::new(secret.to_vec()))
    }

    fn write(&self, name: &str, secret: &[u8]) -> anyhow::Result<()> {
        let (unfinished, path) = (self.path.join(UNFINISHED), self.path.join(name));
        let _turn = self.turn.lock();
        let body = Zeroizing::new([&[FORMAT], secret].concat());
        let write = || {
            // A call that failed may have left the file.
            self.wipe_unfinished()?;
            let mut file = self.files.create(&unfinished)?;
            file.write(&body)?;
            file.write(blake3::hash(&body).as_bytes())?;
            file.flush()?;
            self.files.rename(&unfinished, &path)?;
            self.sync()
        };
        write().with_context(|| format!("cannot write {}: is the disk full?", path.display()))
    }

    fn erase(&self, name: &str) -> anyhow::Result<()> {
        let (unfinished, path) = (self.path.join(UNFINISHED), self.path.join(name));
        let _turn = self.turn.lock();
        let erase = || {
            self.wipe_unfinished()?;
            // Under its own name, a secret that a crash left half erased would look damaged.
            self.files.rename(&path, &unfinished)?;
            self.wipe_unfinished()
        };
        erase().with_context(|| format!("cannot erase {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::WritableFile;
    use std::{fs, io};

    /// Real files. A folder's entries are durable once they are linked into `durable`.
    struct Disk {
        durable: PathBuf,
        flushes_fail: Mutex<bool>,
    }

    impl FileSystem for Disk {
        fn flush_dir(&self, dir: &Path) -> io::Result<()> {
            if *self.flushes_fail.lock() {
                return Err(io::Error::other("the flush has failed"));
            }
            let _absent = fs::remove_dir_all(&self.durable);
            fs::create_dir_all(&self.durable)?;
            for name in self.list(dir)?.iter().filter(|name| dir.join(name).is_file()) {
                fs::hard_link(dir.join(name), self.durable.join(name))?;
            }
            Ok(())
        }
        fn create_dir(&self, path: &Path) -> io::Result<()> {
            OsFiles.create_dir(path)
        }
        fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
            OsFiles.list(dir)
        }
        fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
            OsFiles.read(path)
        }
        fn create(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
            OsFiles.create(path)
        }
        fn open(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
            OsFiles.open(path)
        }
        fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
            OsFiles.rename(from, to)
        }
        fn remove(&self, path: &Path) -> io::Result<()> {
            OsFiles.remove(path)
        }
    }

    #[test]
    fn failed_flushes_and_a_power_loss_leave_no_secret_damaged() {
        let [cached, after] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let disk =
            Arc::new(Disk { durable: after.path().join("1"), flushes_fail: Mutex::new(false) });
        let vault = Folder::open_on(disk.clone(), cached.path(), 1).unwrap();
        vault.write("key", b"secret").unwrap();
        *disk.flushes_fail.lock() = true;
        assert!(vault.erase("key").is_err() && vault.write("mark", b"probe").is_err());
        assert_eq!(*Folder::open(after.path(), 1).unwrap().read("key").unwrap(), b"secret");
    }
}
