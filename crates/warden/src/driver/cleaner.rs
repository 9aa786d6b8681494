//! Removes the folders that the machine has found needless, each on a thread of its own.
//!
//! Their replica may have been hostile, and may have put anything in them. So no link is followed,
//! only plain files are opened, and neither the stack nor the open files grow with their depth.

use super::{
    inventory::{Inode, Inventory},
    shrink::Shrinker,
};
use crate::{Folder, files, segments};
use anyhow::{Context, Result, ensure};
use nix::{
    errno::Errno,
    fcntl::{AtFlags, OFlag, open, openat},
    libc::{S_IFMT, S_IFREG, S_IRUSR, S_IWUSR},
    sys::stat::{FchmodatFlags, Mode, fchmodat, fstatat},
    unistd::{UnlinkatFlags, unlinkat},
};
use septet_ledger::{Problem, ProblemKind};
use std::{
    ffi::CStr,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    thread,
    time::Duration,
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// So many files of a data folder are kept open, to be freed gradually. Any more are freed at once.
const MAX_OPEN_FILES: usize = 256;
/// An honest replica's secrets come near neither of these. Each file that is overwritten costs a flush.
const MAX_SECRETS: usize = 256;
const MAX_SECRET_BYTES: u64 = 1 << 20;
const VAULT_FORMAT: u8 = 1;
const UNFOLLOWED: OFlag = OFlag::O_NOFOLLOW.union(OFlag::O_CLOEXEC).union(OFlag::O_NONBLOCK);
const FOLDER: OFlag = UNFOLLOWED.union(OFlag::O_DIRECTORY);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Job {
    EraseSecrets(u64),
    DeleteData(u64),
    /// Say that all since the last such job has been tried, and all that had failed once more.
    Announce(u64),
}

impl Job {
    fn path(self, folder: &Folder) -> Option<PathBuf> {
        match self {
            Self::EraseSecrets(number) => Some(folder.secrets_of(number)),
            Self::DeleteData(number) => Some(folder.data_of(number)),
            Self::Announce(_) => None,
        }
    }
}

pub(super) struct Cleaner {
    folder: Folder,
    announce: Arc<dyn Fn(u64) + Send + Sync>,
    /// A job that fails stays here, and is tried again.
    tasks: Vec<Arc<Task>>,
    /// Those of them for which the next announcement waits.
    unannounced: Vec<Arc<Task>>,
    shrinker: Shrinker,
}

struct Task {
    job: Job,
    /// The folder that the warden knows under the job's number. It may be out of reach just now.
    meant: Option<Inode>,
    /// Held during an attempt.
    busy: Mutex<()>,
    tried: OnceLock<()>,
    done: OnceLock<()>,
    error: Mutex<Option<String>>,
}

impl Task {
    fn new(job: Job, meant: Option<Inode>) -> Arc<Self> {
        let (busy, tried, done, error) = Default::default();
        Arc::new(Self { job, meant, busy, tried, done, error })
    }

    fn removes(&self, number: u64) -> bool {
        [Job::EraseSecrets(number), Job::DeleteData(number)].contains(&self.job)
            && self.done.get().is_none()
    }

    fn error(&self) -> MutexGuard<'_, Option<String>> {
        self.error.lock().expect("a panic ends the process")
    }

    /// Tries the job, unless it is done. Returns whether it is done now.
    fn attempt(&self, folder: &Folder, shrinker: &Shrinker) -> bool {
        let _busy = self.busy.lock().expect("a panic ends the process");
        let Some(path) = self.job.path(folder).filter(|_| self.done.get().is_none()) else {
            return true;
        };
        let removed = match self.job {
            // While the job waited, another folder may have been put in the place of its own.
            _ if Inode::at(&path).is_some_and(|found| Some(found) != self.meant) => Ok(()),
            Job::EraseSecrets(_) => erase_secrets(&path),
            Job::Announce(_) => Ok(()),
            Job::DeleteData(number) => {
                segments::kept::forget_owner(folder, number);
                let links =
                    delete_data(&path, shrinker).map(|()| segments::set_aside(folder, number));
                links.map(|links| links.into_iter().for_each(|it| shrinker.unlink(it)))
            }
        };
        let error = removed.err().map(|error| format!("{error:#}"));
        let before = std::mem::replace(&mut *self.error(), error.clone());
        match &error {
            Some(text) if error != before => tracing::warn!("{text}"),
            Some(_) => {}
            None => drop(self.done.set(())),
        }
        let _ = self.tried.set(());
        error.is_none()
    }
}

impl Cleaner {
    pub fn new(folder: Folder, announce: impl Fn(u64) + Send + Sync + 'static) -> Self {
        let (tasks, unannounced, shrinker) = Default::default();
        Self { folder, announce: Arc::new(announce), tasks, unannounced, shrinker }
    }

    /// Rule: a job waits only for those of the same incarnation, since a hostile one can leave
    /// folders that take any time to remove.
    pub fn add(&mut self, job: Job, inventory: &Inventory) {
        self.tasks.retain(|task| task.done.get().is_none());
        self.unannounced.retain(|task| task.done.get().is_none());
        let task = Task::new(job, job.path(&self.folder).and_then(|it| inventory.inode_of(&it)));
        let earlier = match job {
            Job::Announce(_) => std::mem::take(&mut self.unannounced),
            Job::EraseSecrets(number) | Job::DeleteData(number) => {
                let earlier = self.tasks.iter().filter(|it| it.removes(number)).cloned().collect();
                self.tasks.push(task.clone());
                self.unannounced.push(task.clone());
                earlier
            }
        };
        let (folder, shrinker, announce) =
            (self.folder.clone(), self.shrinker.clone(), self.announce.clone());
        let pending = self.tasks.clone();
        thread::spawn(move || {
            earlier.iter().for_each(|task: &Arc<Task>| *task.tried.wait());
            if let Job::Announce(number) = job {
                // Rule: an operator is not told of a failure whose cause may have ended since.
                for failed in pending.iter().filter(|it| it.error().is_some()) {
                    failed.attempt(&folder, &shrinker);
                }
                return announce(number);
            }
            while !task.attempt(&folder, &shrinker) {
                thread::sleep(RETRY_INTERVAL);
            }
        });
    }

    pub fn is_removing(&self, number: u64) -> bool {
        self.tasks.iter().any(|task| task.removes(number))
    }

    /// Frees without pauses what has been deleted so far, since its room is about to be needed.
    pub fn hurry(&self) {
        self.shrinker.hurry();
    }

    pub fn problem(&self) -> Option<Problem> {
        let text = self.tasks.iter().find_map(|task| task.error().clone())?;
        Some(Problem { kind: ProblemKind::DamagedFile, text })
    }
}

fn erase_secrets(path: &Path) -> Result<()> {
    // Only an administrator can have made it, and what it leads to is not the warden's.
    ensure!(
        !path.is_symlink(),
        "{} is a link: erase the secrets behind it yourself, and then remove it",
        path.display()
    );
    let mut budget = 0..MAX_SECRETS;
    remove(path, |file| {
        let is_ours = has_one_name(&file) || is_of_vault(&file);
        if is_ours && budget.next().is_some() { overwrite(file) } else { Ok(()) }
    })
}

/// A file with a second name could be any file, the site key included.
fn has_one_name(file: &File) -> bool {
    file.metadata().is_ok_and(|about| about.nlink() <= 1)
}

/// A replica's secrets begin with their format's number, and are longer than the site key.
/// No more than that byte is read, so that no share gets into the warden's memory.
fn is_of_vault(file: &File) -> bool {
    let mut first = [0];
    file.metadata().is_ok_and(|about| (33..=MAX_SECRET_BYTES).contains(&about.len()))
        && file.read_exact_at(&mut first, 0).is_ok()
        && first == [VAULT_FORMAT]
}

/// Its files stay open while they lose their names, so that the disk frees none of them at once.
fn delete_data(path: &Path, shrinker: &Shrinker) -> Result<()> {
    let mut open = Vec::new();
    let removed = remove(path, |file| {
        let is_large = Shrinker::is_worth_it(&file) && open.len() < MAX_OPEN_FILES;
        open.extend((is_large && has_one_name(&file)).then_some(file));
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
///
/// It resumes each listing where it left off. On ext4 a listing from the start takes as long as
/// the folder once was large, which would make the time quadratic in its entries.
fn empty(path: &Path, mut each: impl FnMut(File) -> io::Result<()>) -> io::Result<()> {
    let (mut folder, mut from, mut positions) = (open(path, FOLDER, Mode::empty())?, 0, Vec::new());
    loop {
        (folder, from) = match remove_entries(&folder, from, &mut each)? {
            Some((inner, position)) => {
                positions.push(position);
                (inner, 0)
            }
            // Some file systems renumber the entries that are left.
            None if from != 0 => (folder, 0),
            None => match positions.pop() {
                Some(position) => (openat(&folder, "..", FOLDER, Mode::empty())?, position),
                None => return Ok(()),
            },
        };
    }
}

/// Removes the entries from `position` on, until it meets a folder that is not empty. Returns
/// that folder, and its position.
fn remove_entries(
    folder: &OwnedFd,
    mut position: i64,
    each: &mut impl FnMut(File) -> io::Result<()>,
) -> io::Result<Option<(OwnedFd, i64)>> {
    let mut entries = rustix::fs::Dir::read_from(folder)?;
    entries.seek(position)?;
    for entry in entries {
        let entry = entry?;
        let (name, own_position) =
            (entry.file_name(), std::mem::replace(&mut position, entry.offset()));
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
                return Ok(Some((openat(folder, name, FOLDER, Mode::empty())?, own_position)));
            }
            removed => removed?,
        }
    }
    Ok(None)
}

/// A file with a second name gets its mode back once it is open.
fn open_plain(folder: &OwnedFd, name: &CStr) -> Option<File> {
    let about = fstatat(folder, name, AtFlags::AT_SYMLINK_NOFOLLOW).ok()?;
    let set_mode =
        |mode| fchmodat(folder, name, Mode::from_bits_truncate(mode), FchmodatFlags::FollowSymlink);
    let is_shut = about.st_mode & S_IFMT == S_IFREG && !about.st_mode & (S_IRUSR | S_IWUSR) != 0;
    let is_changed = is_shut && set_mode(about.st_mode | S_IRUSR | S_IWUSR).is_ok();
    let opened = openat(folder, name, OFlag::O_RDWR | UNFOLLOWED, Mode::empty());
    if is_changed && about.st_nlink > 1 {
        let _ = set_mode(about.st_mode);
    }
    let file = File::from(opened.ok()?);
    file.metadata().is_ok_and(|about| about.is_file()).then_some(file)
}

#[cfg(test)]
mod tests {
    use super::*;
    use nix::sys::stat::mkdirat;
    use std::{os::unix::fs::symlink, sync::mpsc};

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
        let mut cleaner = Cleaner::new(folder.clone(), move |number| done.send(number).unwrap());
        [job, Job::Announce(9)]
            .into_iter()
            .for_each(|job| cleaner.add(job, &Inventory::take(folder)));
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

    #[test]
    fn a_secret_is_overwritten_under_its_second_name_too() {
        let dir = tempfile::tempdir().unwrap();
        let (top, copy) = (dir.path().join("1"), dir.path().join("copy"));
        fs::create_dir(&top).and_then(|()| fs::write(&copy, [1; 65])).unwrap();
        fs::hard_link(&copy, top.join("summands-1")).unwrap();
        let key = dir.path().join("site.key");
        fs::write(&key, [1; 32])
            .and_then(|()| fs::hard_link(&key, top.join("summands-2")))
            .unwrap();
        erase_secrets(&top).unwrap();
        assert_eq!([copy, key].map(|it| fs::read(it).unwrap()), [vec![0; 65], vec![1; 32]]);
    }

    #[test]
    fn a_folder_that_takes_long_to_remove_holds_up_no_other_incarnations() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        fs::create_dir_all(folder.secrets_of(2)).unwrap();
        let (done, announced) = mpsc::channel();
        let mut cleaner = Cleaner::new(folder.clone(), move |number| done.send(number).unwrap());
        cleaner.tasks.push(Task::new(Job::EraseSecrets(1), None));
        let jobs = [Job::DeleteData(1), Job::Announce(2), Job::EraseSecrets(2), Job::Announce(3)];
        jobs.into_iter().for_each(|job| cleaner.add(job, &Inventory::take(&folder)));
        assert_eq!(announced.recv(), Ok(3));
        assert!(!folder.secrets_of(2).exists() && cleaner.is_removing(1));
    }

    #[test]
    fn a_job_that_had_to_wait_spares_a_folder_that_has_taken_the_place_of_its_own() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        fs::create_dir_all(folder.secrets_of(1)).unwrap();
        let mut cleaner = Cleaner::new(folder.clone(), drop);
        let slow = Task::new(Job::DeleteData(1), None);
        cleaner.tasks.push(slow.clone());
        cleaner.add(Job::EraseSecrets(1), &Inventory::take(&folder));
        fs::rename(folder.secrets_dir(), dir.path().join("aside")).unwrap();
        fs::create_dir_all(folder.secrets_of(1)).unwrap();
        slow.tried.set(()).unwrap();
        cleaner.tasks[1].done.wait();
        assert!(folder.secrets_of(1).exists());
    }

    /// Has a job fail while `secrets/` is out of reach, and ends that. Returns the problem that
    /// the next announcement comes with, and whether the secrets are there then.
    fn after_an_obstacle(has_secrets: bool) -> (Option<Problem>, bool) {
        let dir = tempfile::tempdir().unwrap();
        let (folder, aside) = (Folder::new(dir.path()), dir.path().join("aside"));
        fs::create_dir_all(folder.secrets_of(if has_secrets { 1 } else { 2 })).unwrap();
        let (inventory, (done, announced)) = (Inventory::take(&folder), mpsc::channel());
        let mut cleaner = Cleaner::new(folder.clone(), move |number| done.send(number).unwrap());
        // This stops root too, as a wrong mode would not.
        fs::rename(folder.secrets_dir(), &aside).unwrap();
        fs::write(folder.secrets_dir(), "").unwrap();
        cleaner.add(Job::EraseSecrets(1), &inventory);
        cleaner.add(Job::Announce(2), &inventory);
        assert_eq!(announced.recv(), Ok(2));
        assert!(cleaner.problem().is_some());
        let task = cleaner.tasks[0].clone();
        let no_attempt_between_the_steps = task.busy.lock().unwrap();
        fs::remove_file(folder.secrets_dir()).unwrap();
        fs::rename(&aside, folder.secrets_dir()).unwrap();
        drop(no_attempt_between_the_steps);
        cleaner.add(Job::Announce(3), &inventory);
        assert_eq!(announced.recv(), Ok(3));
        (cleaner.problem(), folder.secrets_of(1).exists())
    }

    #[test]
    fn a_failure_whose_cause_has_ended_is_not_announced() {
        assert_eq!(after_an_obstacle(false).0, None);
    }

    #[test]
    fn secrets_that_were_out_of_reach_at_the_handover_are_erased_later() {
        assert_eq!(after_an_obstacle(true), (None, false));
    }

    #[test]
    fn only_so_many_files_are_overwritten_and_all_are_removed() {
        let dir = tempfile::tempdir().unwrap();
        let plant = |number| {
            let inner = dir.path().join(format!("1/{number}"));
            fs::create_dir_all(&inner).and_then(|()| fs::write(inner.join("file"), "x")).unwrap();
            File::open(inner.join("file")).unwrap()
        };
        let files = Vec::from_iter((0..MAX_SECRETS + 10).map(plant));
        erase_secrets(&dir.path().join("1")).unwrap();
        let kept = files.iter().filter(|file| io::read_to_string(*file).unwrap() == "x");
        assert_eq!((kept.count(), dir.path().join("1").exists()), (10, false));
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

    #[test]
    fn secrets_behind_a_link_are_not_said_to_be_erased() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, moved) = (Folder::new(dir.path()), dir.path().join("moved"));
        [&folder.secrets_dir(), &moved].iter().for_each(|it| fs::create_dir(it).unwrap());
        fs::write(moved.join("share"), "secret").unwrap();
        symlink(&moved, folder.secrets_of(1)).unwrap();
        assert!(run(&folder, Job::EraseSecrets(1)).is_some_and(|it| it.text.contains("is a link")));
        assert_eq!(fs::read(moved.join("share")).unwrap(), b"secret");
    }

    /// Root may write to any file, so the test's thread gives that right up.
    #[test]
    fn a_secret_that_is_read_only_is_overwritten_too() {
        use std::{io::Write, os::unix::fs::OpenOptionsExt};
        nix::unistd::setfsuid(65534.into());
        let dir = tempfile::tempdir().unwrap();
        let (top, bait) = (dir.path().join("1"), dir.path().join("key"));
        let make = |path: &Path| {
            let file = File::options().write(true).create_new(true).mode(0o400).open(path);
            file.unwrap().write_all(b"secret").unwrap();
            File::open(path).unwrap()
        };
        make(&bait);
        trap(&top, &bait);
        let still_open = make(&top.join("share"));
        erase_secrets(&top).unwrap();
        assert_eq!(io::read_to_string(still_open).unwrap(), "\0".repeat(6));
        assert_eq!(fs::metadata(&bait).unwrap().mode() & 0o777, 0o400);
    }

    /// Bug 763. Root may write to any file, so the test's thread gives that right up.
    #[test]
    fn a_secret_that_is_read_only_and_has_a_second_name_is_overwritten_too() {
        use std::os::unix::fs::PermissionsExt;
        nix::unistd::setfsuid(65534.into());
        let dir = tempfile::tempdir().unwrap();
        let [top, copy, key] = ["1", "copy", "site.key"].map(|it| dir.path().join(it));
        fs::create_dir(&top).unwrap();
        for (file, bytes) in [(&copy, 65), (&key, 32)] {
            fs::write(file, vec![1; bytes]).unwrap();
            fs::set_permissions(file, fs::Permissions::from_mode(0o400)).unwrap();
            fs::hard_link(file, top.join(format!("summands-{bytes}"))).unwrap();
        }
        erase_secrets(&top).unwrap();
        assert_eq!(fs::metadata(&key).unwrap().mode() & 0o777, 0o400);
        assert_eq!([copy, key].map(|it| fs::read(it).unwrap()), [vec![0; 65], vec![1; 32]]);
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
