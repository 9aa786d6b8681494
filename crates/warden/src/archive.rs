//! Keeps the closed volumes of the chain of changes in `data/archive`, which outlasts every incarnation.
//!
//! Rule: a replica sends the bytes of a volume to its warden, which copies them unread. Whoever reads a
//! volume verifies it under a seal.
//!
//! Rule: a replica can have a damaged file replaced, but far more slowly than new ones would push it out.
//!
//! Rule: the archive gives way. It leaves as much of the disk free as it takes, and no less than a recovery needs.

use crate::{Folder, driver::reserve, files};
use nix::{errno::Errno, sys::statvfs::statvfs};
use rustix::fs::{Mode, OFlags};
use septet_ledger::{
    chain::MAX_VOLUMES,
    handover::{ArchiveRequest, VolumeName, file_of_volume},
};
use septet_server::shared_file;
use std::{
    fs::{self, File},
    io::{self, BufReader, Read, Write},
    net::Shutdown,
    os::unix::{fs::OpenOptionsExt, net::UnixStream},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

const MAX_ARCHIVE_BYTES: u64 = 96 << 30;
/// A volume has about 4 MiB, unless it ends with the deletion of a very large delegation.
const MAX_VOLUME_BYTES: u64 = 32 << 20;
/// A disk that something else has filled for a while must not cost the whole archive. So old volumes go
/// only until they have freed so many times the room of the new one.
const MAX_FREED_RATIO: u64 = 3;
const BLOCK_BYTES: u64 = 4096;
const REPLACING_TIME: Duration = Duration::from_secs(1);
const DRAFT: &str = "draft";

/// Serves one process, on a thread of its own, until this is dropped.
pub(crate) struct Archivist(Arc<UnixStream>);

impl Archivist {
    pub fn start(channel: UnixStream, folder: &Folder) -> io::Result<Self> {
        let (channel, folder) = (Arc::new(channel), folder.clone());
        let archivist = Self(channel.clone());
        thread::Builder::new().name("archive".into()).spawn(move || {
            let _ended = serve(&channel, &folder);
            channel.shutdown(Shutdown::Both)
        })?;
        Ok(archivist)
    }
}

/// A hostile process can send its own end into the channel, which would then never close.
impl Drop for Archivist {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

fn serve(channel: &UnixStream, folder: &Folder) -> io::Result<()> {
    let (mut input, dir) = (BufReader::new(channel), folder.archive_dir());
    loop {
        let request = borsh::BorshDeserialize::deserialize_reader(&mut input)?;
        let mut take = |name, bytes, closed_at| {
            if bytes > MAX_VOLUME_BYTES {
                io::copy(&mut input.by_ref().take(bytes), &mut io::sink())?;
                return Ok(Err(Errno::EFBIG.into()));
            }
            let mut contents = vec![0; bytes as usize];
            input.read_exact(&mut contents)?;
            let added = add(&dir, (name, closed_at), &contents, || Room::of(folder));
            io::Result::Ok(added.map(|()| None))
        };
        let outcome = match request {
            ArchiveRequest::Open(name) => open(&path(&dir, name)).map(Some),
            ArchiveRequest::Add(name, bytes) => take(name, bytes, None)?,
            ArchiveRequest::Fill(name, bytes, time_s) => {
                if path(&dir, name).exists() {
                    thread::sleep(REPLACING_TIME);
                }
                let closed_at = UNIX_EPOCH + Duration::from_secs(time_s.into());
                take(name, bytes, Some(closed_at.min(SystemTime::now())))?
            }
        };
        let code = outcome.as_ref().err().map(|it| it.raw_os_error().unwrap_or(Errno::EIO as i32));
        let file = outcome.ok().flatten();
        shared_file::send(channel, &code.unwrap_or(0).to_le_bytes(), file.as_ref())?;
    }
}

fn path(dir: &Path, name: VolumeName) -> PathBuf {
    dir.join(file_of_volume(name))
}

fn open(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

struct Room {
    /// What is free on the disk, or will be once a new image has replaced the last.
    free_bytes: u64,
    /// What a recovery needs. The reserve has taken as much, and can be renewed only if this is free too.
    needed_bytes: u64,
}

impl Room {
    fn of(folder: &Folder) -> io::Result<Self> {
        let (disk, active) = (statvfs(&folder.data_dir())?, folder.incarnation().ok());
        let passing = active.map_or(0, |it| reserve::second_image_bytes(folder, it));
        Ok(Self {
            free_bytes: (disk.blocks_available() * disk.fragment_size()).saturating_add(passing),
            needed_bytes: active.map_or(0, |it| reserve::data_bytes(folder, it)),
        })
    }

    /// The size up to which an archive may grow that has `taken` so much.
    fn most_bytes(&self, taken: u64) -> u64 {
        let all = taken.saturating_add(self.free_bytes);
        MAX_ARCHIVE_BYTES.min(all / 2).min(all.saturating_sub(self.needed_bytes))
    }
}

/// What a file of this length takes. A hostile replica could otherwise fill a small disk with tiny ones.
fn on_disk(bytes: u64) -> u64 {
    bytes.max(1).next_multiple_of(BLOCK_BYTES)
}

/// A file has its name only when it is whole and flushed. The oldest go first, by this machine's clock,
/// since a replica chooses the names. One that was `closed_at` an earlier time takes its place among them,
/// and that of its namesake.
fn add(
    dir: &Path,
    (name, closed_at): (VolumeName, Option<SystemTime>),
    contents: &[u8],
    room: impl FnOnce() -> io::Result<Room>,
) -> io::Result<()> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (_turn, path, draft) = (ONE_AT_A_TIME.lock(), path(dir, name), dir.join(DRAFT));
    if closed_at.is_none() && path.try_exists()? {
        return Ok(());
    }
    if !dir.try_exists()? {
        files::create_private_dir(dir).map_err(io::Error::other)?;
        dir.parent().into_iter().try_for_each(|data| File::open(data)?.sync_all())?;
    }
    let _usually_absent = fs::remove_file(&draft);
    let about = |entry: fs::DirEntry| {
        let about = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        Some((about.modified().ok()?, entry.path(), on_disk(about.len())))
    };
    let mut volumes = Vec::from_iter(fs::read_dir(dir)?.flatten().filter_map(about));
    volumes.sort_unstable();
    let (taken, new) = (volumes.iter().map(|it| it.2).sum::<u64>(), on_disk(contents.len() as u64));
    let mut freed = volumes.extract_if(.., |it| it.1 == path).map(|it| it.2).sum::<u64>();
    let (most, mut going) = (room()?.most_bytes(taken), Vec::new());
    let fits =
        |freed, gone| taken - freed + new <= most && volumes.len() - gone < MAX_VOLUMES as usize;
    for (_, oldest, bytes) in volumes.iter().filter(|it| closed_at.is_none_or(|at| it.0 < at)) {
        if fits(freed, going.len()) || freed >= MAX_FREED_RATIO * new {
            break;
        }
        going.push(oldest);
        freed += bytes;
    }
    // An archive that is too large shrinks with each new volume.
    if !fits(freed, going.len()) && (freed < new || closed_at.is_some()) {
        return Err(Errno::ENOSPC.into());
    }
    going.into_iter().try_for_each(fs::remove_file)?;
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(0o400).open(&draft)?;
        file.write_all(contents)?;
        closed_at.into_iter().try_for_each(|at| file.set_modified(at))?;
        file.sync_all()?;
        fs::rename(&draft, &path).and_then(|()| File::open(dir)?.sync_all())
    };
    write().inspect_err(|_| drop(fs::remove_file(&draft)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers(dir: &Path) -> Vec<u64> {
        Vec::from_iter((0..20).filter(|number| path(dir, (*number, [0; 8])).exists()))
    }

    fn new(number: u64) -> (VolumeName, Option<SystemTime>) {
        ((number, [0; 8]), None)
    }

    fn free(free_bytes: u64) -> impl FnOnce() -> io::Result<Room> {
        move || Ok(Room { free_bytes, needed_bytes: 0 })
    }

    /// Bug 2104.
    #[test]
    fn a_fetched_volume_replaces_a_file_that_is_cut_short() {
        let dir = tempfile::tempdir().unwrap();
        let file = path(dir.path(), new(1).0);
        fs::write(&file, "who").unwrap();
        add(dir.path(), (new(1).0, Some(UNIX_EPOCH)), b"whole", free(BLOCK_BYTES)).unwrap();
        assert!(fs::read(file).unwrap() == b"whole", "the damaged file stays");
    }

    /// Bug H22.
    #[test]
    fn the_room_for_a_recovery_lies_within_the_half_that_stays_free() {
        let most = |free_bytes| Room { free_bytes, needed_bytes: 100 }.most_bytes(10);
        assert_eq!([50, 140, 190, 990].map(most), [0, 50, 100, 500]);
    }

    #[test]
    fn a_fetched_volume_pushes_out_only_older_ones_and_goes_before_newer_ones() {
        let data = tempfile::tempdir().unwrap();
        let dir = &data.path().join("archive");
        let room = || free((6 - numbers(dir).len() as u64) * BLOCK_BYTES);
        let fill = |number| {
            let closed_at = Some(UNIX_EPOCH + Duration::from_secs(number));
            add(dir, (new(number).0, closed_at), &[1], room()).is_ok()
        };
        add(dir, new(9), &[1], room()).unwrap();
        assert_eq!([5, 3, 2, 7].map(fill), [true, true, false, true]);
        assert_eq!(numbers(dir), [5, 7, 9]);
        add(dir, new(10), &[1], room()).unwrap();
        assert_eq!(numbers(dir), [7, 9, 10]);
    }

    /// See `journal/bug-k7-flood-shortens-the-history.md`.
    #[test]
    #[should_panic(expected = "a flood has pushed out the changes of an hour ago")]
    fn known_bug_k7_a_flood_leaves_the_changes_before_it() {
        let data = tempfile::tempdir().unwrap();
        let dir = &data.path().join("archive");
        let room = || free((20 - numbers(dir).len() as u64) * BLOCK_BYTES);
        let an_hour_ago = Some(SystemTime::now() - Duration::from_secs(3600));
        add(dir, (new(0).0, an_hour_ago), &[1], room()).unwrap();
        (1..20).for_each(|number| drop(add(dir, new(number), &[1], room())));
        assert!(numbers(dir).contains(&0), "a flood has pushed out the changes of an hour ago");
    }

    #[test]
    fn many_well_packed_volumes_make_room_for_a_large_one() {
        let data = tempfile::tempdir().unwrap();
        let dir = &data.path().join("archive");
        (0..10).for_each(|number| add(dir, new(number), &[1], free(1 << 20)).unwrap());
        add(dir, new(10), &[1; 8 * 4096], free(10 * BLOCK_BYTES)).unwrap();
        assert_eq!(numbers(dir), [8, 9, 10]);
    }

    #[test]
    fn a_new_volume_replaces_none_and_the_oldest_give_way_a_few_at_a_time() {
        let data = tempfile::tempdir().unwrap();
        let dir = &data.path().join("archive");
        let on_disk_of = |disk: u64, number, byte| {
            let room = disk.saturating_sub(numbers(dir).len() as u64) * BLOCK_BYTES;
            add(dir, new(number), &[byte; 100], free(room))
        };
        (0..12).for_each(|number| on_disk_of(20, number, 1).unwrap());
        assert_eq!(numbers(dir), Vec::from_iter(2..12), "it takes half of the disk");
        on_disk_of(20, 11, 2).unwrap();
        assert_eq!(fs::read(path(dir, (11, [0; 8]))).unwrap(), [1; 100]);

        on_disk_of(10, 12, 1).unwrap();
        assert_eq!(numbers(dir), Vec::from_iter(5..13));
        let empty = &data.path().join("other");
        let refused = add(empty, new(0), &[1; 100], free(6000)).unwrap_err();
        assert_eq!((refused.kind(), numbers(empty)), (io::ErrorKind::StorageFull, vec![]));
    }

    #[test]
    fn tiny_files_count_with_the_blocks_that_they_take() {
        let data = tempfile::tempdir().unwrap();
        let dir = &data.path().join("archive");
        for number in 0..20 {
            let room = (20 - numbers(dir).len() as u64) * 4096;
            add(dir, new(number), &[1][..number as usize % 2], free(room)).unwrap();
        }
        assert_eq!(numbers(dir).len(), 10);
    }
}
