//! Removes the folders that the machine has found needless, on a thread of its own.
//!
//! Their replica may have been hostile, and may have put anything in them. So no link is followed,
//! only plain files are opened, and neither the stack nor the open files grow with their depth.

use super::shrink::Shrinker;
use crate::{Folder, files};
use anyhow::{Context, Result};
use nix::{
    dir::Dir,
    errno::Errno,
    fcntl::{OFlag, open, openat},
    sys::stat::{FchmodatFlags, Mode, fchmodat},
    unistd::{UnlinkatFlags, unlinkat},
};
use septet_ledger::{Problem, ProblemKind};
use std::{
    ffi::CStr,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::Path,
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread,
    time::Duration,
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// So many files of a data folder are kept open, to be freed gradually. Any more are freed at once.
const MAX_OPEN_FILES: usize = 256;
/// No secret comes near this.
const MAX_SECRET_BYTES: u64 = 1 << 20;
const UNFOLLOWED: OFlag = OFlag::O_NOFOLLOW.union(OFlag::O_CLOEXEC).union(OFlag::O_NONBLOCK);
const FOLDER: OFlag = UNFOLLOWED.union(OFlag::O_DIRECTORY);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Job {
    EraseSecrets(u64),
    DeleteData(u64),
    /// Say that all before it has been tried.
    Announce(u64),
}

pub(super) struct Cleaner {
    wake: mpsc::SyncSender<()>,
    queue: Arc<Mutex<Queue>>,
    shrinker: Shrinker,
}

#[derive(Default)]
struct Queue {
    /// A job that fails stays here, and is tried again.
    jobs: Vec<Job>,
    error: Option<String>,
}

fn lock(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().expect("a panic ends the process")
}

impl Cleaner {
    pub fn start(folder: Folder, announce: impl Fn(u64) + Send + 'static) -> Self {
        let (wake, woken) = mpsc::sync_channel(1);
        let cleaner = Self { wake, queue: Arc::default(), shrinker: Shrinker::default() };
        let (queue, shrinker) = (cleaner.queue.clone(), cleaner.shrinker.clone());
        thread::spawn(move || {
            loop {
                let has_failed = work(&folder, &queue, &shrinker, &announce);
                let timeout = if has_failed { RETRY_INTERVAL } else { Duration::MAX };
                if woken.recv_timeout(timeout) == Err(mpsc::RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        });
        cleaner
    }

    pub fn add(&self, job: Job) {
        lock(&self.queue).jobs.push(job);
        let _already_woken = self.wake.try_send(());
    }

    pub fn is_removing(&self, number: u64) -> bool {
        let own = [Job::EraseSecrets(number), Job::DeleteData(number)];
        lock(&self.queue).jobs.iter().any(|job| own.contains(job))
    }

    /// Frees without pauses what has been deleted so far, since its room is about to be needed.
    pub fn hurry(&self) {
        self.shrinker.hurry();
    }

    pub fn problem(&self) -> Option<Problem> {
        lock(&self.queue).error.clone().map(|text| Problem { kind: ProblemKind::DamagedFile, text })
    }
}

/// Tries each job once. True if one has failed.
fn work(
    folder: &Folder,
    queue: &Mutex<Queue>,
    shrinker: &Shrinker,
    announce: &dyn Fn(u64),
) -> bool {
    let (jobs, mut error) = (lock(queue).jobs.clone(), None);
    for job in jobs {
        let outcome = match job {
            Job::EraseSecrets(number) => remove(&folder.secrets_of(number), overwrite),
            Job::DeleteData(number) => delete_data(&folder.data_of(number), shrinker),
            Job::Announce(number) => {
                lock(queue).error = error.clone();
                announce(number);
                Ok(())
            }
        };
        match outcome {
            Ok(()) => lock(queue).jobs.retain(|other| *other != job),
            Err(failure) => error = Some(format!("{failure:#}")),
        }
    }
    let before = std::mem::replace(&mut lock(queue).error, error.clone());
    error.iter().filter(|_| before != error).for_each(|error| tracing::warn!("{error}"));
    error.is_some()
}

/// Its files stay open while they lose their names, so that the disk frees none of them at once.
fn delete_data(path: &Path, shrinker: &Shrinker) -> Result<()> {
    let mut open = Vec::new();
    let removed = remove(path, |file| {
        let is_large = Shrinker::is_worth_it(&file) && open.len() < MAX_OPEN_FILES;
        open.extend(is_large.then_some(file));
        Ok(())
    });
    shrinker.free(open);
    removed
}

/// A disk that copies on write may have no room for the zeros. The secret then goes all the same.
fn overwrite(mut file: File) -> io::Result<()> {
    let bytes = file.metadata()?.len().min(MAX_SECRET_BYTES);
    match io::copy(&mut io::repeat(0).take(bytes), &mut file).and_then(|_| file.sync_data()) {
        Err(error) if error.kind() == ErrorKind::StorageFull => Ok(()),
        written => written,
    }
}

/// Removes whatever is at `path`, and first gives each plain file in it to `each`.
fn remove(path: &Path, each: impl FnMut(File) -> io::Result<()>) -> Result<()> {
    let removed = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        Ok(about) if about.is_dir() => empty(path, each).and_then(|()| fs::remove_dir(path)),
        _ => fs::remove_file(path),
    };
    let flushed = removed.and_then(|()| files::sync_entry(path));
    flushed.with_context(|| format!("cannot remove {}", path.display()))
}

/// Walks with one open folder, and climbs back by `..`. Nothing else writes there any more.
fn empty(path: &Path, mut each: impl FnMut(File) -> io::Result<()>) -> io::Result<()> {
    let (mut folder, mut depth) = (open(path, FOLDER, Mode::empty())?, 0_u64);
    loop {
        (folder, depth) = match (remove_entries(&folder, &mut each)?, depth) {
            (Some(inner), _) => (inner, depth + 1),
            (None, 0) => return Ok(()),
            (None, _) => (openat(&folder, "..", FOLDER, Mode::empty())?, depth - 1),
        };
    }
}

/// Removes entries until it meets a folder that is not empty, and returns that folder.
fn remove_entries(
    folder: &OwnedFd,
    each: &mut impl FnMut(File) -> io::Result<()>,
) -> io::Result<Option<OwnedFd>> {
    for entry in Dir::openat(folder, ".", FOLDER, Mode::empty())?.iter() {
        let entry = entry?;
        let name = entry.file_name();
        if name == c"." || name == c".." {
            continue;
        }
        match unlinkat(folder, name, UnlinkatFlags::RemoveDir) {
            Err(Errno::ENOTDIR) => {
                open_plain(folder, name).map(&mut *each).transpose()?;
                unlinkat(folder, name, UnlinkatFlags::NoRemoveDir)?;
            }
            Err(Errno::ENOTEMPTY | Errno::EEXIST) => {
                let _not_ours = fchmodat(folder, name, Mode::S_IRWXU, FchmodatFlags::FollowSymlink);
                return Ok(Some(openat(folder, name, FOLDER, Mode::empty())?));
            }
            removed => removed?,
        }
    }
    Ok(None)
}

/// A file with a second name is left out: it could be any file, the site key included.
fn open_plain(folder: &OwnedFd, name: &CStr) -> Option<File> {
    let file = File::from(openat(folder, name, OFlag::O_WRONLY | UNFOLLOWED, Mode::empty()).ok()?);
    file.metadata().is_ok_and(|about| about.is_file() && about.nlink() <= 1).then_some(file)
}

#[cfg(test)]
mod tests {
    use super::*;
    use nix::sys::stat::mkdirat;
    use std::os::unix::fs::symlink;

    /// A folder in which a hostile replica has laid its traps for `bait`.
    fn trap(dir: &Path, bait: &Path) {
        fs::create_dir_all(dir).unwrap();
        fs::write(dir.join("plain"), "its own").unwrap();
        symlink(bait, dir.join("soft")).unwrap();
        symlink(bait.parent().unwrap(), dir.join("up")).unwrap();
        fs::hard_link(bait, dir.join("hard")).unwrap();
        nix::unistd::mkfifo(&dir.join("pipe"), Mode::S_IRWXU).unwrap();
    }

    /// Returns the error, if a job has failed.
    fn run(folder: &Folder, job: Job) -> Option<Problem> {
        let (done, announced) = mpsc::channel();
        let cleaner = Cleaner::start(folder.clone(), move |number| done.send(number).unwrap());
        [job, Job::Announce(9)].into_iter().for_each(|job| cleaner.add(job));
        assert_eq!(announced.recv(), Ok(9));
        cleaner.problem()
    }

    #[test]
    fn stored_versions_are_shrunk_and_nothing_else_is() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, bait) = (Folder::new(dir.path()), dir.path().join("key"));
        fs::write(&bait, "the site key").unwrap();
        trap(&folder.data_of(1).join("images"), &bait);
        fs::write(folder.data_of(1).join("images/large"), vec![1; 9 << 20]).unwrap();
        let still_open = File::open(folder.data_of(1).join("images/large")).unwrap();
        still_open.sync_all().unwrap();
        assert_eq!(run(&folder, Job::DeleteData(1)), None);
        let is_empty = || still_open.metadata().unwrap().len() == 0;
        assert!(
            (0..60_000).any(|_| is_empty() || (thread::sleep(Duration::from_millis(1)), false).1)
        );
        assert_eq!(fs::read(&bait).unwrap(), b"the site key");
        assert!(!folder.data_of(1).exists());
    }

    #[test]
    fn secrets_are_overwritten_and_nothing_else_is() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, bait) = (Folder::new(dir.path()), dir.path().join("key"));
        fs::write(&bait, "the site key").unwrap();
        [1, 2].iter().for_each(|number| trap(&folder.secrets_of(*number), &bait));
        let still_open = File::open(folder.secrets_of(1).join("plain")).unwrap();
        assert_eq!(run(&folder, Job::EraseSecrets(1)), None);
        assert_eq!(io::read_to_string(still_open).unwrap(), "\0".repeat(7));
        assert_eq!(fs::read(&bait).unwrap(), b"the site key");
        assert!(!folder.secrets_of(1).exists() && folder.secrets_of(2).join("plain").exists());
    }

    /// Root may enter any folder, so the test's thread gives that right up.
    #[test]
    fn an_ordinary_user_removes_folders_of_any_mode() {
        use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
        nix::unistd::setfsuid(65534.into());
        let dir = tempfile::tempdir().unwrap();
        let (top, inner) = (dir.path().join("1"), dir.path().join("1/unlistable/unlistable"));
        let make =
            |path: &Path, mode| fs::DirBuilder::new().recursive(true).mode(mode).create(path);
        make(&top, 0o700).and_then(|()| make(&inner, 0o1300)).unwrap();
        make(&inner.join("closed"), 0).unwrap();
        File::options().write(true).create_new(true).mode(0o0).open(inner.join("file")).unwrap();
        assert!(fs::remove_dir_all(&top).is_err());
        remove(&top, overwrite).unwrap();
        assert!(!top.exists());
    }

    /// A recursive removal overflows its thread's stack here, or runs out of descriptors.
    #[test]
    fn folders_of_any_depth_are_removed() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        fs::create_dir_all(folder.data_of(1)).unwrap();
        let mut inner = open(&folder.data_of(1), FOLDER, Mode::empty()).unwrap();
        for _ in 0..30_000 {
            mkdirat(&inner, "d", Mode::S_IRWXU).unwrap();
            inner = openat(&inner, "d", FOLDER, Mode::empty()).unwrap();
        }
        drop(inner);
        assert_eq!(run(&folder, Job::DeleteData(1)), None);
        assert!(!folder.data_of(1).exists());
    }
}
