//! The highest version that a guard has passed on, kept so that a restart does not lower it.
//!
//! Rule: the file is written before the answer goes out, which outlasts any end of the process.
//! It is flushed once a second, and before an answer whose serial nothing else keeps from falling.

use crate::{FileError, state_files};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

#[derive(Default)]
pub(crate) struct Floor {
    height: AtomicU64,
    flushed: AtomicU64,
    /// None if it is kept only in memory.
    path: Option<PathBuf>,
    progress: Mutex<Progress>,
    pub fault: Option<FileError>,
}

#[derive(Default)]
struct Progress {
    /// It stays open, so that a lack of descriptors cannot keep it from being written.
    file: Option<File>,
    /// What the file lacks, after a failure. Nothing is tried again before the next flush.
    unwritten: Option<Change>,
    is_unflushed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    Rise,
    Reset,
}

impl Floor {
    /// A file that is missing or damaged counts as zero. So does one that the disk fails to read, and
    /// that is kept as its [`Self::fault`].
    pub fn open(path: PathBuf) -> Self {
        let height = File::open(&path).and_then(|file| alone(&file, || read(&file)));
        let fault = height.as_ref().err().and_then(|error| state_files::fault(&path, error));
        Self { height: height.unwrap_or(0).into(), path: Some(path), fault, ..Self::default() }
    }

    /// Makes the file, and says whether there was none.
    pub fn create(&self) -> bool {
        self.path.as_ref().is_none_or(|path| {
            path.try_exists().is_ok_and(|exists| !exists) && create(path).is_ok()
        })
    }

    pub fn height(&self) -> u64 {
        self.height.load(SeqCst)
    }

    /// The height up to which there is nothing left to flush.
    pub fn flushed(&self) -> u64 {
        self.flushed.load(SeqCst)
    }

    /// A full disk does not stop the answers. [`Self::flush`] reports it.
    pub fn raise(&self, height: u64) {
        if height > self.height() {
            let progress = &mut *self.progress();
            if progress.unwritten.is_none() {
                let _reported_later = self.write(progress, height, Change::Rise);
            }
            self.height.fetch_max(height, SeqCst);
        }
    }

    /// For a history that has been given up.
    pub fn forget(&self) {
        let progress = &mut *self.progress();
        self.height.store(0, SeqCst);
        self.flushed.store(0, SeqCst);
        // `septet status` must not make a file that the guard's user cannot write.
        if self.path.as_ref().is_some_and(|path| path.exists()) {
            let _reported_later = self.write(progress, 0, Change::Reset);
        }
    }

    pub fn flush(&self) -> Result<(), FileError> {
        let height = self.height();
        if let Some(path) = &self.path {
            self.flush_file().map_err(|error| FileError::new(path, error))?;
        }
        self.flushed.fetch_max(height, SeqCst);
        Ok(())
    }

    /// No answer waits for the lock while the disk is busy.
    fn flush_file(&self) -> io::Result<()> {
        let mut progress = self.progress();
        if let Some(change) = progress.unwritten {
            self.write(&mut progress, self.height(), change)?;
        }
        let Some(file) = progress.file.as_ref().filter(|_| progress.is_unflushed) else {
            return Ok(());
        };
        let (file, height) = (file.try_clone()?, self.height());
        drop(progress);
        file.sync_data()?;
        let progress = &mut *self.progress();
        progress.is_unflushed &= height != self.height();
        Ok(())
    }

    fn write(&self, progress: &mut Progress, height: u64, change: Change) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        progress.unwritten = Some(change);
        let file = match &progress.file {
            Some(file) => file,
            None => progress.file.insert(create(path)?),
        };
        alone(file, || {
            let height = if change == Change::Rise { height.max(read(file)?) } else { height };
            file.write_all_at([height, !height].map(u64::to_be_bytes).as_flattened(), 0)
        })?;
        (progress.unwritten, progress.is_unflushed) = (None, true);
        Ok(())
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn create(path: &Path) -> io::Result<File> {
    let folder = path.parent().unwrap_or(path);
    fs::create_dir_all(folder)?;
    let file = state_files::open_to_lock(path, File::options().read(true).write(true))?;
    File::open(folder)?.sync_all()?;
    Ok(file)
}

/// Several guards may share the file.
fn alone<T>(file: &File, work: impl FnOnce() -> T) -> T {
    let _unsupported = file.lock();
    let done = work();
    let _unsupported = file.unlock();
    done
}

/// The file holds the height and its complement.
fn read(file: &File) -> io::Result<u64> {
    let mut words = [[0; 8]; 2];
    match file.read_exact_at(words.as_flattened_mut(), 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(0),
        read => read?,
    }
    let [height, complement] = words.map(u64::from_be_bytes);
    Ok(if height == !complement { height } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_guards_that_raise_the_floor_at_the_same_moment_the_higher_is_kept() {
        const ROUNDS: u64 = 500;
        let folder = tempfile::tempdir().unwrap();
        let (path, arrivals) = (folder.path().join("floor"), AtomicU64::new(0));
        // A barrier that sleeps would part them by more than a write takes.
        let meet = |count: u64| {
            arrivals.fetch_add(1, SeqCst);
            while arrivals.load(SeqCst) < 2 * count {
                std::thread::yield_now();
            }
        };
        let falls = |lag: u64| {
            let floor = Floor::open(path.clone());
            let has_fallen = |round: &u64| {
                meet(2 * round - 1);
                floor.raise(2 * round - lag);
                meet(2 * round);
                Floor::open(path.clone()).height() < 2 * round
            };
            (1..=ROUNDS).filter(has_fallen).count()
        };
        std::thread::scope(|scope| {
            let other = scope.spawn(|| falls(1));
            assert_eq!(falls(0) + other.join().unwrap(), 0);
        });
    }
}
