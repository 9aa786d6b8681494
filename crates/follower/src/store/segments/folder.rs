//! The segments in a site's `data/segments`, as a real process reaches them.
//!
//! A replica asks its warden, and maps the files that it gets. Any other reader copies them into
//! its own memory, and so does a replica with a segment that it cannot map safely.

use super::{files::SegmentFiles, memory};
use crate::store::source::READ_ONLY;
use borsh::BorshDeserialize;
use bytes::Bytes;
use commonware_utils::sync::Mutex;
use septet_ledger::handover::{
    SEGMENT_BYTES, SEGMENTS, SegmentReply, SegmentRequest, segment_file_name,
};
use septet_server::shared_file;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    ops::RangeInclusive,
    os::unix::{fs::FileExt, net::UnixStream},
    path::{Path, PathBuf},
    sync::Once,
};

/// See the module.
pub struct SegmentFolder {
    path: PathBuf,
    warden: Option<Mutex<UnixStream>>,
    cannot_lock: Once,
}

impl SegmentFolder {
    /// That of the site's folder `data`, with the channel to the `warden` if there is one.
    pub fn new(data: &Path, warden: Option<UnixStream>) -> Self {
        Self { path: data.join(SEGMENTS), warden: warden.map(Mutex::new), cannot_lock: Once::new() }
    }

    fn ask(
        &self,
        request: SegmentRequest,
        bytes: &[u8],
    ) -> io::Result<(SegmentReply, Option<File>)> {
        let mut warden = self.warden.as_ref().ok_or(ErrorKind::Unsupported)?.lock();
        warden.write_all(&borsh::to_vec(&request)?)?;
        warden.write_all(bytes)?;
        let mut start = [0];
        let file = shared_file::receive(&warden, &mut start)?;
        // Nothing follows a reply, so the buffer takes no more than that.
        match SegmentReply::deserialize_reader(&mut start.chain(io::BufReader::new(&*warden)))? {
            SegmentReply::Failed(code) => Err(io::Error::from_raw_os_error(code)),
            reply => Ok((reply, file)),
        }
    }

    fn names_in(&self, is_wanted: impl Fn(&str) -> bool) -> Option<BTreeSet<u64>> {
        let entries = |dir: &Path| match fs::read_dir(dir) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                Some(Vec::new())
            }
            entries => entries.and_then(Iterator::collect).ok(),
        };
        let name = |file: fs::DirEntry| u64::from_str_radix(file.file_name().to_str()?, 16).ok();
        let mut names = BTreeSet::new();
        for links in entries(&self.path)? {
            if is_wanted(&links.file_name().to_string_lossy()) {
                names.extend(entries(&links.path())?.into_iter().filter_map(name));
            }
        }
        Some(names)
    }

    /// A name means the same file in every incarnation's folder.
    fn find(&self, name: u64) -> io::Result<File> {
        for links in fs::read_dir(&self.path)? {
            let path = links?.path().join(segment_file_name(name));
            if path.is_file() {
                return Ok(rustix::fs::open(path, READ_ONLY, rustix::fs::Mode::empty())?.into());
            }
        }
        Err(ErrorKind::NotFound.into())
    }
}

impl SegmentFiles for SegmentFolder {
    fn open(&self, name: u64) -> io::Result<Bytes> {
        let (file, is_leased) = match self.warden {
            None => (self.find(name)?, false),
            Some(_) => match self.ask(SegmentRequest::Open(name), &[])? {
                (SegmentReply::Opened { is_leased }, Some(file)) => (file, is_leased),
                _ => return Err(unexpected()),
            },
        };
        let about = file.metadata()?;
        if !about.is_file() || !SEGMENT_BYTES.contains(&about.len()) {
            return Err(ErrorKind::InvalidData.into());
        }
        let length = about.len() as usize;
        if is_leased {
            match memory::map(&file, length) {
                Ok(bytes) => return Ok(bytes),
                Err(error) => self.cannot_lock.call_once(|| {
                    tracing::warn!(
                        "a segment is copied, since it cannot be locked in memory: {error}"
                    );
                }),
            }
        } else if self.warden.is_some() {
            static WARNED: Once = Once::new();
            WARNED.call_once(|| tracing::warn!("a segment is copied, since it cannot be leased"));
        }
        let mut copy = vec![0; length];
        file.read_exact_at(&mut copy, 0).map(|()| copy.into())
    }

    fn glance(&self) -> Option<BTreeSet<u64>> {
        self.names_in(|_| true)
    }

    fn names_of(&self, incarnations: RangeInclusive<u64>) -> BTreeSet<u64> {
        let is_wanted = |folder: &str| folder.parse().is_ok_and(|it| incarnations.contains(&it));
        self.names_in(is_wanted).unwrap_or_default()
    }

    fn can_write(&self) -> bool {
        self.warden.is_some()
    }

    fn can_map(&self, bytes: usize) -> bool {
        !self.cannot_lock.is_completed() && memory::has_room_for(bytes)
    }

    fn expect_free_heap(&self) {
        memory::release_heap();
    }

    fn write(&self, bytes: &[u8]) -> io::Result<u64> {
        match self.ask(SegmentRequest::Write(bytes.len() as u64), bytes)?.0 {
            SegmentReply::Written(name) => Ok(name),
            _ => Err(unexpected()),
        }
    }

    fn list(&self) -> io::Result<Vec<u64>> {
        // So the store of a small zone never waits for its warden.
        if !self.path.try_exists()? {
            return Ok(Vec::new());
        }
        match self.ask(SegmentRequest::List, &[])?.0 {
            SegmentReply::Listed(names) => Ok(names),
            _ => Err(unexpected()),
        }
    }

    fn remove(&self, name: u64) -> io::Result<()> {
        self.ask(SegmentRequest::Remove(name), &[]).map(drop)
    }
}

fn unexpected() -> io::Error {
    io::Error::other("the warden's reply is incomplete")
}
