//! Keeps the closed volumes of the chain of changes in `data/archive`, which outlasts every incarnation.
//!
//! Rule: no replica can change or remove a volume. It sends the bytes of a new one to its warden, which
//! copies them unread. Whoever reads a volume verifies it under a seal.
//!
//! Rule: the archive gives way. It leaves as much of the disk free as it takes, and room for a recovery besides.

use crate::{Folder, driver::reserve, files};
use nix::{errno::Errno, sys::statvfs::statvfs};
use rustix::fs::{Mode, OFlags};
use septet_ledger::{
    chain::MAX_VOLUMES,
    handover::{ArchiveRequest, VolumeName},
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
};

const MAX_ARCHIVE_BYTES: u64 = 96 << 30;
/// A volume has about 4 MiB, unless it ends with the deletion of a very large delegation.
const MAX_VOLUME_BYTES: u64 = 32 << 20;
/// A disk that something else has filled for a while must not cost the whole archive.
const MAX_REMOVED_AT_ONCE: usize = 3;
const BLOCK_BYTES: u64 = 4096;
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
        let outcome = match borsh::BorshDeserialize::deserialize_reader(&mut input)? {
            ArchiveRequest::Open(name) => open(&path(&dir, name)).map(Some),
            ArchiveRequest::Add(name, bytes @ ..=MAX_VOLUME_BYTES) => {
                let mut contents = vec![0; bytes as usize];
                input.read_exact(&mut contents)?;
                room_bytes(folder).and_then(|room| add(&dir, name, &contents, room)).map(|()| None)
            }
            ArchiveRequest::Add(_, bytes) => {
                io::copy(&mut input.by_ref().take(bytes), &mut io::sink())?;
                Err(Errno::EFBIG.into())
            }
        };
        let code = outcome.as_ref().err().map(|it| it.raw_os_error().unwrap_or(Errno::EIO as i32));
        let file = outcome.ok().flatten();
        shared_file::send(channel, &code.unwrap_or(0).to_le_bytes(), file.as_ref())?;
    }
}

fn path(dir: &Path, (number, id): VolumeName) -> PathBuf {
    dir.join(format!("{number:08}-{:016x}", u64::from_be_bytes(id)))
}

fn open(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// What is free on the disk, less what a recovery needs.
fn room_bytes(folder: &Folder) -> io::Result<u64> {
    let disk = statvfs(&folder.data_dir())?;
    let needed = folder.incarnation().map_or(0, |active| reserve::data_bytes(folder, active));
    Ok((disk.blocks_available() * disk.fragment_size()).saturating_sub(needed))
}

/// What a file of this length takes. A hostile replica could otherwise fill a small disk with tiny ones.
fn on_disk(bytes: u64) -> u64 {
    bytes.max(1).next_multiple_of(BLOCK_BYTES)
}

/// A file has its name only when it is whole and flushed. The oldest go first, by this machine's clock,
/// since a replica chooses the names.
fn add(dir: &Path, name: VolumeName, contents: &[u8], room_bytes: u64) -> io::Result<()> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (_turn, path, draft) = (ONE_AT_A_TIME.lock(), path(dir, name), dir.join(DRAFT));
    if path.try_exists()? {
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
    let most = MAX_ARCHIVE_BYTES.min((taken + room_bytes) / 2);
    let (mut freed, mut count) = (0, volumes.len() as u64);
    for (_, oldest, bytes) in volumes.iter().take(MAX_REMOVED_AT_ONCE) {
        if taken - freed + new > most || count >= MAX_VOLUMES {
            fs::remove_file(oldest)?;
            (freed, count) = (freed + bytes, count - 1);
        }
    }
    if taken - freed + new > most && freed < new {
        return Err(Errno::ENOSPC.into());
    }
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(0o400).open(&draft)?;
        file.write_all(contents).and_then(|()| file.sync_data())?;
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

    #[test]
    fn a_volume_is_never_replaced_and_the_oldest_give_way_a_few_at_a_time() {
        let data = tempfile::tempdir().unwrap();
        let dir = &data.path().join("archive");
        let on_disk_of = |disk: u64, number, byte| {
            let room = disk.saturating_sub(numbers(dir).len() as u64) * BLOCK_BYTES;
            add(dir, (number, [0; 8]), &[byte; 100], room)
        };
        (0..12).for_each(|number| on_disk_of(20, number, 1).unwrap());
        assert_eq!(numbers(dir), Vec::from_iter(2..12), "it takes half of the disk");
        on_disk_of(20, 11, 2).unwrap();
        assert_eq!(fs::read(path(dir, (11, [0; 8]))).unwrap(), [1; 100]);

        on_disk_of(10, 12, 1).unwrap();
        assert_eq!(numbers(dir), Vec::from_iter(5..13));
        let empty = &data.path().join("other");
        let refused = add(empty, (0, [0; 8]), &[1; 100], 6000).unwrap_err();
        assert_eq!((refused.kind(), numbers(empty)), (io::ErrorKind::StorageFull, vec![]));
    }

    #[test]
    fn tiny_files_count_with_the_blocks_that_they_take() {
        let data = tempfile::tempdir().unwrap();
        let dir = &data.path().join("archive");
        for number in 0..20 {
            let room = (20 - numbers(dir).len() as u64) * 4096;
            add(dir, (number, [0; 8]), &[1][..number as usize % 2], room).unwrap();
        }
        assert_eq!(numbers(dir).len(), 10);
    }
}
