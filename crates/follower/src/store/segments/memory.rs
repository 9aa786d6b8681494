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

/// New segments leave one part in so many of the limit on address space to the heap.
const HEAP_RATIO: u64 = 5;
/// The allocator never gives space back, so the heap can grow into all that it has ever had, and that
/// counts towards its part. So much stays free besides, for a new arena or for stacks.
const UNMAPPED_BYTES: u64 = 1 << 30;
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
    let limit = getrlimit(Resource::As).current.unwrap_or(u64::MAX);
    fits(&status, limit, bytes as u64).unwrap_or(false)
}

/// `status` is in the form of proc_pid_status(5).
fn fits(status: &str, limit: u64, bytes: u64) -> Option<bool> {
    let field = |name: &str| {
        let rest = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(rest.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    let unmapped = limit.saturating_sub(field("VmSize:")? + bytes);
    let idle = field("VmData:")?.saturating_sub(field("RssAnon:")?);
    let wanted = limit / HEAP_RATIO;
    Some(unmapped >= wanted.min(UNMAPPED_BYTES) && unmapped.saturating_add(idle) >= wanted)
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

#[cfg(test)]
mod tests {
    /// A founding of 160 million names has had 11 GB on its heap, when it comes to its last segments.
    #[test]
    fn space_that_the_heap_has_freed_counts_as_room_for_the_heap() {
        let fits = |mapped_gb: u64, heap_gb: u64| {
            let [size, data, heap] = [mapped_gb + 11, 11, heap_gb].map(|gb| gb << 20);
            let status = format!("VmSize:\t{size} kB\nRssAnon:\t{heap} kB\nVmData:\t{data} kB\n");
            super::fits(&status, 31 << 30, 8 << 20).unwrap()
        };
        assert_eq!([fits(17, 4), fits(17, 10), fits(19, 4)], [true, false, false]);
    }
}
