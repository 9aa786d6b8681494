//! Keeps the segments of a large zone, which a replica and its successor both map.
//!
//! Rule: no replica can ever write to a segment. It sends the bytes to its warden, which copies them
//! unread into a new file, outside the folders in which a replica may write.
//!
//! Rule: each incarnation has hard links of its own, in `data/segments/N`, and can remove no others.
//! The warden draws the names, so a name never means two files and says nothing to a successor.
//!
//! Rule: a segment is never shrunk before it is freed, since a process may still have it mapped.

pub(crate) mod kept;
#[cfg(test)]
mod tests;

use crate::{Folder, files};
use nix::errno::Errno;
use rustix::fs::{Mode, OFlags};
use septet_ledger::handover::{
    MAX_SEGMENTS, SEGMENT_BYTES, SegmentReply, SegmentRequest, segment_file_name,
};
use septet_server::shared_file;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufReader, ErrorKind, Read, Write},
    net::Shutdown,
    os::unix::{fs::OpenOptionsExt, net::UnixStream},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

/// A flush of no more than this does not hold up the votes, and the kernel caches it in huge pages.
const WRITE_BYTES: u64 = 4 << 20;
const DRAFT: &str = "draft";
/// A replica that runs as root counts as a writer until Landlock has refused it, and may lose its core
/// meanwhile. For all leases of one process, the warden waits for that only so often.
const MAX_LEASE_WAITS: usize = 2000;
const LEASE_WAIT: Duration = Duration::from_millis(1);

/// Serves one process, on a thread of its own, until this is dropped.
pub struct Keeper {
    channel: Arc<UnixStream>,
    links: Arc<Links>,
}

impl Keeper {
    /// The `process` of `incarnation` may also take over the segments of its `sources`, and if it
    /// `may_adopt`, those of any later incarnation.
    pub fn start(
        channel: UnixStream,
        folder: &Folder,
        incarnation: u64,
        (sources, may_adopt): (&[u64], bool),
        process: u32,
    ) -> io::Result<Self> {
        let links = Links {
            folder: folder.clone(),
            incarnation,
            own: folder.segments_of(incarnation),
            data: folder.data_of(incarnation),
            sources: sources.iter().map(|source| folder.segments_of(*source)).collect(),
            may_adopt,
            process,
            in_use: Mutex::default(),
        };
        let (channel, links) = (Arc::new(channel), Arc::new(links));
        let keeper = Self { channel: channel.clone(), links: links.clone() };
        thread::Builder::new().name("segments".into()).spawn(move || {
            kept::note_owner(&links.folder, incarnation);
            let _ended = links.serve(&channel);
            channel.shutdown(Shutdown::Both)
        })?;
        Ok(keeper)
    }

    /// For an understudy at its cue: the process before it may have removed segments that it had opened.
    pub(crate) fn forget_removed(&self) {
        self.links.in_use().retain(|name| self.links.path(*name).exists());
    }

    /// Whether a segment of its process has gone without that process asking for it.
    pub(crate) fn has_lost_a_segment(&self) -> bool {
        let names = self.links.in_use().clone();
        names.into_iter().any(|name| !self.links.path(name).exists())
    }
}

/// A hostile process can send its own end into the channel, which would then never close.
impl Drop for Keeper {
    fn drop(&mut self) {
        let _ = self.channel.shutdown(Shutdown::Both);
    }
}

struct Links {
    folder: Folder,
    incarnation: u64,
    own: PathBuf,
    data: PathBuf,
    sources: Vec<PathBuf>,
    may_adopt: bool,
    process: u32,
    /// The segments that the process has written or opened, and has not removed.
    in_use: Mutex<BTreeSet<u64>>,
}

impl Links {
    fn in_use(&self) -> MutexGuard<'_, BTreeSet<u64>> {
        self.in_use.lock().expect("a panic ends the process")
    }

    fn serve(&self, channel: &UnixStream) -> io::Result<()> {
        let (mut input, mut waits) = (BufReader::new(channel), 0..MAX_LEASE_WAITS);
        loop {
            let mut opened = None;
            let outcome = match borsh::BorshDeserialize::deserialize_reader(&mut input)? {
                SegmentRequest::Write(bytes) => {
                    let mut contents = input.by_ref().take(bytes);
                    let written = self.write(&mut contents);
                    io::copy(&mut contents, &mut io::sink())?;
                    written
                        .inspect(|name| _ = self.in_use().insert(*name))
                        .map(SegmentReply::Written)
                }
                SegmentRequest::Open(name) => self.open(name).map(|file| SegmentReply::Opened {
                    is_leased: self.lease(opened.insert(file), &mut waits),
                }),
                SegmentRequest::List => self.list().map(SegmentReply::Listed),
                SegmentRequest::Remove(name) => kept::link(&self.folder)
                    .inspect(|()| _ = self.in_use().remove(&name))
                    .and_then(|()| fs::remove_file(self.path(name)))
                    .map(|()| SegmentReply::Removed),
            };
            let failed = |error: io::Error| {
                SegmentReply::Failed(error.raw_os_error().unwrap_or(Errno::EIO as i32))
            };
            let reply = borsh::to_vec(&outcome.unwrap_or_else(failed))?;
            shared_file::send(channel, &reply, opened.as_ref())?;
        }
    }

    fn path(&self, name: u64) -> PathBuf {
        self.own.join(segment_file_name(name))
    }

    /// A small zone never has one. Nor does a data folder that is deleted, or not mounted.
    fn make_folder(&self) -> io::Result<()> {
        if !self.own.exists() {
            fs::metadata(&self.data)?;
            let made = files::create_private_dir(&self.own);
            made.map_err(|error| error.downcast().unwrap_or_else(io::Error::other))?;
            kept::note_owner(&self.folder, self.incarnation);
        }
        Ok(())
    }

    /// A file has its name only when it is whole, flushed and closed.
    fn write(&self, contents: &mut io::Take<impl Read>) -> io::Result<u64> {
        if !SEGMENT_BYTES.contains(&contents.limit()) {
            return Err(Errno::EINVAL.into());
        }
        self.make_folder()?;
        if entries(&self.own).count() >= MAX_SEGMENTS {
            return Err(Errno::EDQUOT.into());
        }
        let name = rand::random();
        let draft = self.path(name).with_extension(DRAFT);
        let written = copy(contents, &draft).and_then(|()| fs::rename(&draft, self.path(name)));
        written.map(|()| name).inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    fn open(&self, name: u64) -> io::Result<File> {
        let (path, flags) =
            (self.path(name), OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC);
        let is_later = |links: &fs::DirEntry| {
            let number = links.file_name().to_string_lossy().parse();
            self.may_adopt && number.is_ok_and(|it: u64| it > self.incarnation)
        };
        let later = entries(&self.folder.segments_dir()).filter(is_later).map(|it| it.path());
        let sources = self.sources.iter().cloned().chain(kept::folders(&self.folder)).chain(later);
        let mut others = sources.map(|source| source.join(segment_file_name(name)));
        if !path.try_exists()?
            && let Some(other) = others.find(|other| other.exists())
        {
            self.make_folder()?;
            fs::hard_link(other, &path)?;
        }
        let file = rustix::fs::open(path, OFlags::RDONLY | flags, Mode::empty())?;
        self.in_use().insert(name);
        Ok(file.into())
    }

    fn lease(&self, file: &File, waits: &mut impl Iterator) -> bool {
        loop {
            match shared_file::lease(file, self.process) {
                Err(error) if error.kind() == ErrorKind::WouldBlock && waits.next().is_some() => {
                    thread::sleep(LEASE_WAIT);
                }
                outcome => return outcome.is_ok(),
            }
        }
    }

    /// Also removes the drafts that a crash has left.
    fn list(&self) -> io::Result<Vec<u64>> {
        let mut names = Vec::new();
        let entries = match fs::read_dir(&self.own) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(names),
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            names.extend(u64::from_str_radix(&entry.file_name().to_string_lossy(), 16));
            if entry.path().extension().is_some_and(|it| it == DRAFT) {
                let _ = fs::remove_file(entry.path());
            }
        }
        self.own.ancestors().take(3).try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(names)
    }
}

fn copy(contents: &mut io::Take<impl Read>, path: &Path) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o400).open(path)?;
    let mut buffer = Vec::new();
    while contents.limit() > 0 {
        buffer.resize(contents.limit().min(WRITE_BYTES) as usize, 0);
        contents.read_exact(&mut buffer)?;
        file.write_all(&buffer)?;
        file.sync_data()?;
    }
    Ok(())
}

fn entries(dir: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(dir).into_iter().flatten().map_while(Result::ok)
}

/// The size of an incarnation's segments.
pub(crate) fn size_bytes(folder: &Folder, incarnation: u64) -> u64 {
    let files = entries(&folder.segments_of(incarnation));
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

/// Takes the links of the incarnation whose data folder was just `deleted` out of use, and any that
/// a crash has left of replaced ones. Gives the folders that now hold them, for the caller to free.
pub(crate) fn set_aside(folder: &Folder, deleted: u64) -> Vec<PathBuf> {
    const ASIDE: &str = "removed-";
    if kept::link(folder).is_err() {
        return Vec::new();
    }
    let active = folder.incarnation().unwrap_or(0);
    let is_orphan = |number: u64| {
        (number == deleted || number < active)
            && folder.data_of(number).try_exists().is_ok_and(|exists| !exists)
    };
    let set_aside = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        if name.parse().is_ok_and(is_orphan) {
            let aside = entry.path().with_file_name(format!("{ASIDE}{}", rand::random::<u64>()));
            return fs::rename(entry.path(), &aside).ok().map(|()| aside).or_else(|| {
                // A full disk may have no room for the new name.
                let _ = fs::remove_dir_all(entry.path());
                None
            });
        }
        name.starts_with(ASIDE).then(|| entry.path())
    };
    Vec::from_iter(entries(&folder.segments_dir())).into_iter().filter_map(set_aside).collect()
}
