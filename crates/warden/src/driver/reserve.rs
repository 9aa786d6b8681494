//! Sets room aside on the disk, so that a replica cannot keep its successor out by filling it.
//!
//! What a hostile replica has written can be deleted only once its successor is in force, since no
//! warden can tell it from versions and votes. So the warden holds a file with the room for one
//! more copy of the zone, and closes it while the old replica is suspended for a recovery, and
//! so cannot take that room too. The file has no name, so no replica can reach
//! it, no backup copies it, and it goes when the warden does.

use crate::Folder;
use anyhow::{Context, Result, ensure};
use nix::{
    fcntl::{FallocateFlags, OFlag, fallocate, open},
    sys::{
        resource::{Resource, getrlimit},
        stat::Mode,
        statvfs::{fstatvfs, statvfs},
    },
};
use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

/// How often the reserve is fitted to the zone.
const INTERVAL: Duration = Duration::from_secs(1);
/// For votes, blocks and the shortest journal.
const MIN_BYTES: u64 = 16 << 20;
const SECRETS_BYTES: u64 = 1 << 20;
/// The reserve takes at most one part in so many of the free room. Several sites may share a disk.
const FREE_ROOM_RATIO: u64 = 8;
/// A disk can also run out of inodes. So many are set aside, as empty files.
const SPARE_FILES: u64 = 256;
/// They take at most one part in so many of the warden's limit on open files.
const OPEN_FILES_RATIO: u64 = 16;
/// An honest replica has two images at most.
const MAX_IMAGES: usize = 16;

/// The two folders may lie on different disks, so each has a reserve.
#[derive(Clone, Copy)]
enum Disk {
    Data,
    Secrets,
}

impl Disk {
    const ALL: [Self; 2] = [Self::Data, Self::Secrets];

    fn dir(self, folder: &Folder) -> PathBuf {
        match self {
            Self::Data => folder.data_dir(),
            Self::Secrets => folder.secrets_dir(),
        }
    }

    fn wanted_bytes(self, folder: &Folder, active: u64) -> u64 {
        match self {
            Self::Data => data_bytes(folder, active),
            Self::Secrets => SECRETS_BYTES,
        }
    }
}

/// Keeps the reserves, each on a thread of its own.
pub(super) struct Reserve {
    /// One for each [`Disk`].
    orders: [mpsc::Sender<Option<u64>>; 2],
    /// The incarnation for whose successor room is kept.
    kept_for: Option<u64>,
}

impl Reserve {
    /// It holds no room yet.
    pub fn start(folder: Folder) -> Self {
        let orders = Disk::ALL.map(|disk| {
            let ((orders, received), folder) = (mpsc::channel(), folder.clone());
            thread::spawn(move || keep(disk, &folder, &received));
            orders
        });
        Self { orders, kept_for: None }
    }

    /// Keeps room for a copy of what incarnation `active` stores, or with `None` gives it up.
    pub fn keep_for(&mut self, active: Option<u64>) {
        if std::mem::replace(&mut self.kept_for, active) != active {
            self.orders.iter().for_each(|orders| _ = orders.send(active));
        }
    }
}

/// Fails if a warden that started now could keep no reserve. Takes hardly any room itself.
pub(crate) fn check(folder: &Folder, active: u64) -> Result<()> {
    let tried = Disk::ALL.into_iter().try_for_each(|disk| {
        let (dir, wanted) = (disk.dir(folder), disk.wanted_bytes(folder, active));
        let file = create(&dir)?;
        ensure_room(&file, &dir, wanted)?;
        grow(&file, 64 << 10)
    });
    tried.context(WARNING)
}

const WARNING: &str = "a replica can keep its successor out by filling the disk";

fn keep(disk: Disk, folder: &Folder, orders: &mpsc::Receiver<Option<u64>>) {
    let dir = &disk.dir(folder);
    let (mut active, mut file, mut has_warned) = (None, None, false);
    let open_files = getrlimit(Resource::RLIMIT_NOFILE).map_or(0, |(soft, _)| soft);
    let (spare_files, mut spares) = (SPARE_FILES.min(open_files / OPEN_FILES_RATIO), Vec::new());
    loop {
        let is_new = match orders.recv_timeout(INTERVAL) {
            Ok(order) => std::mem::replace(&mut active, order) != order,
            Err(RecvTimeoutError::Timeout) => false,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        let Some(active) = active else {
            file = None;
            spares.clear();
            continue;
        };
        match fit(&mut file, dir, disk.wanted_bytes(folder, active), is_new) {
            Err(error) if !has_warned => {
                tracing::warn!("{WARNING}: {error:#}");
                has_warned = true;
            }
            fitted => has_warned = fitted.is_err(),
        }
        // Just after a handover, the only free inodes may be those that the new replica needs.
        let free_inodes = statvfs(dir).map_or(0, |disk| disk.files_available());
        let count = spare_files.min(free_inodes / FREE_ROOM_RATIO);
        spares.extend((spares.len() as u64..count).map_while(|_| create(dir).ok()));
    }
}

/// A replica can make its images seem small or large. So the reserve shrinks only when a new
/// incarnation takes over, and then by half at most.
fn fit(reserve: &mut Option<File>, dir: &Path, wanted: u64, may_shrink: bool) -> Result<()> {
    let file = match reserve {
        Some(file) => file,
        None => reserve.insert(create(dir)?),
    };
    let held = file.metadata()?.len();
    if wanted > held {
        ensure_room(file, dir, wanted)?;
        grow(file, wanted)?;
    } else if may_shrink && wanted < held / 2 {
        file.set_len(held / 2)?;
    }
    Ok(())
}

/// Room for the largest image, and half as much again for the journals of both replicas.
fn data_bytes(folder: &Folder, active: u64) -> u64 {
    let images = fs::read_dir(folder.data_of(active).join("images")).into_iter().flatten();
    let sizes =
        images.take(MAX_IMAGES).filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()));
    let image = sizes.max().unwrap_or(0);
    image.saturating_add(image / 2 + MIN_BYTES)
}

fn create(dir: &Path) -> Result<File> {
    let flags = OFlag::O_TMPFILE | OFlag::O_WRONLY | OFlag::O_CLOEXEC;
    let file = open(dir, flags, Mode::S_IRUSR | Mode::S_IWUSR).map(File::from);
    file.with_context(|| format!("cannot make a file without a name in {}", dir.display()))
}

fn ensure_room(file: &File, dir: &Path, wanted: u64) -> Result<()> {
    let disk = fstatvfs(file)?;
    let free = disk.blocks_available() * disk.fragment_size() + file.metadata()?.len();
    let needed = wanted.saturating_mul(FREE_ROOM_RATIO);
    ensure!(
        free >= needed,
        "a reserve needs {} MB free for {}",
        needed.div_ceil(1_000_000),
        dir.display()
    );
    Ok(())
}

fn grow(file: &File, bytes: u64) -> Result<()> {
    fallocate(file, FallocateFlags::empty(), 0, bytes.try_into()?)
        .context("cannot set room aside")?;
    // ZFS takes the call, and only sets the file's length.
    ensure!(file.metadata()?.blocks() * 512 >= bytes, "this file system sets no room aside");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_lies_about_its_size_neither_empties_the_reserve_nor_fills_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let mut file = None;
        let mut held_after = |wanted, may_shrink| {
            let _ = fit(&mut file, dir.path(), wanted, may_shrink);
            file.as_ref().unwrap().metadata().unwrap().len()
        };
        assert_eq!(held_after(8192, false), 8192);
        assert_eq!(held_after(u64::MAX / 2, false), 8192);
        assert_eq!(held_after(1, false), 8192);
        assert_eq!(held_after(1, true), 4096);
    }
}
