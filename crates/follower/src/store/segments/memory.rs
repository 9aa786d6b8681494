//! Maps segments into this process, and gives back the memory that they make needless.

use bytes::Bytes;
use mimalloc::sys::mi_option_arena_purge_min_size as SMALLEST_PURGE;
use rustix::process::{Resource, getrlimit};
use septet_server::shared_file::LockedFile;
use std::{
    fs::{self, File},
    io,
    sync::{LazyLock, mpsc},
    time::{Duration, Instant},
};

/// New segments leave one part in so many of the limit on address space to the heap. The allocator
/// never gives space back, so a process that has had the whole zone on its heap may lack room for both.
const HEAP_RATIO: u64 = 5;
/// Entries leave the heap with the last version that has them there. An idle cluster keeps a version
/// for some seconds.
const RELEASE_TIME: Duration = Duration::from_secs(30);
const RELEASE_INTERVAL: Duration = Duration::from_millis(500);
/// Usually the allocator gives back only whole huge pages, and half of them keep a few live objects.
const SMALL_PAGE_KIB: std::ffi::c_long = 64;

/// The `length` bytes of a leased `file`, locked in memory.
pub fn map(file: &File, length: usize) -> io::Result<Bytes> {
    let file = Some(LockedFile::map(file, length)?);
    Ok(Bytes::from_owner(Mapping { file, chores: &CHORES }))
}

/// Whether the limit on address space leaves room to map so many more bytes.
pub fn has_room_for(bytes: usize) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let size = status.lines().find_map(|line| line.strip_prefix("VmSize:"));
    let used_kib = size.and_then(|size| size.split_whitespace().next()?.parse::<u64>().ok());
    let limit = getrlimit(Resource::As).current.unwrap_or(u64::MAX);
    used_kib.is_some_and(|kib| (kib << 10) + bytes as u64 <= limit - limit / HEAP_RATIO)
}

/// For a while, all that is freed on the heap goes back to the system.
pub fn release_heap() {
    let _ = CHORES.send(Chore::ReleaseHeap);
}

enum Chore {
    /// That can wait for the disk, and the last thread to hold a version may be one that answers.
    Unmap(LockedFile),
    ReleaseHeap,
}

static CHORES: LazyLock<mpsc::Sender<Chore>> = LazyLock::new(|| {
    let (sender, chores) = mpsc::channel();
    // Without the thread, sending fails and drops the chore.
    let _ = std::thread::Builder::new().name("memory".into()).spawn(move || work(&chores));
    sender
});

fn work(chores: &mpsc::Receiver<Chore>) {
    let mut release_until = Instant::now();
    loop {
        let is_releasing = Instant::now() < release_until;
        if is_releasing {
            let usual = mimalloc::option_get(SMALLEST_PURGE);
            mimalloc::option_set(SMALLEST_PURGE, SMALL_PAGE_KIB);
            mimalloc::collect(true);
            mimalloc::option_set(SMALLEST_PURGE, usual);
        }
        match chores.recv_timeout(if is_releasing { RELEASE_INTERVAL } else { Duration::MAX }) {
            Ok(Chore::Unmap(file)) => drop(file),
            Ok(Chore::ReleaseHeap) => release_until = Instant::now() + RELEASE_TIME,
            Err(_) => {}
        }
    }
}

struct Mapping {
    /// Present until this is dropped.
    file: Option<LockedFile>,
    chores: &'static mpsc::Sender<Chore>,
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        self.file.as_ref().map_or(&[], LockedFile::as_ref)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        drop(self.file.take().map(|file| self.chores.send(Chore::Unmap(file))));
    }
}
