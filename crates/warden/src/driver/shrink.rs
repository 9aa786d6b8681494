//! Frees large files without holding up the disk.
//!
//! A disk that is told to discard a gigabyte does nothing else meanwhile, and votes wait. So large
//! files are opened before their folder is removed, and then shrunk a little at a time. They have
//! no name by then: if the warden dies halfway, the kernel frees the rest.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

const STEP_BYTES: u64 = 4 << 20;
/// A rest is so many times as long as the step before it, so a busy disk gets longer ones.
const REST_RATIO: u32 = 7;
const MAX_REST: Duration = Duration::from_millis(100);

/// Frees deleted files in the background.
#[derive(Clone, Default)]
pub(super) struct Shrinker {
    /// Counts the calls of [`Self::hurry`].
    hurried: Arc<AtomicU64>,
}

impl Shrinker {
    pub fn is_worth_it(file: &File) -> bool {
        file.metadata().is_ok_and(|about| about.len() > STEP_BYTES)
    }

    /// `files` are open for writing, and have been unlinked.
    pub fn free(&self, files: Vec<File>) {
        let rest = self.rests();
        // A file that cannot be shrunk is freed whole when it is closed.
        thread::spawn(move || files.into_iter().for_each(|file| drop(shrink(&file, &rest))));
    }

    /// Removes a folder of segments one by one. Each is small, and must not be shrunk.
    pub fn unlink(&self, folder: PathBuf) {
        let rest = self.rests();
        thread::spawn(move || {
            for entry in fs::read_dir(&folder).into_iter().flatten().map_while(Result::ok) {
                let (began, about) = (Instant::now(), entry.metadata());
                if fs::remove_file(entry.path()).is_ok() && about.is_ok_and(|it| it.nlink() == 1) {
                    let _ = File::open(&folder).and_then(|folder| folder.sync_all());
                    rest(began.elapsed());
                }
            }
            fs::remove_dir(folder)
        });
    }

    /// Rests after a step that took so long, until the next call of [`Self::hurry`].
    fn rests(&self) -> impl Fn(Duration) + use<> {
        let (hurried, before) = (self.hurried.clone(), self.hurried.load(Relaxed));
        move |took| {
            if hurried.load(Relaxed) == before {
                thread::sleep(MAX_REST.min(took * REST_RATIO));
            }
        }
    }

    /// The files that it has been given so far are freed with no more pauses.
    pub fn hurry(&self) {
        self.hurried.fetch_add(1, Relaxed);
    }
}

fn shrink(file: &File, mut rest: impl FnMut(Duration)) -> io::Result<()> {
    let about = file.metadata()?;
    // One that still has a name could be any file, the site key included.
    if about.nlink() > 0 {
        return Ok(());
    }
    // Counted by the room that it takes, since a hostile replica may leave terabytes of holes.
    let steps = (about.blocks() * 512).div_ceil(STEP_BYTES);
    for left in (0..steps).rev() {
        let began = Instant::now();
        file.set_len(about.len() / steps * left)?;
        file.sync_data()?;
        rest(began.elapsed());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    fn lengths_while_shrinking(file: &File) -> Vec<u64> {
        let mut lengths = vec![file.metadata().unwrap().len()];
        shrink(file, |_| lengths.push(file.metadata().unwrap().len())).unwrap();
        lengths
    }

    fn noise(bytes: u64) -> Vec<u8> {
        let mut noise = vec![0; bytes as usize];
        rand::fill(&mut noise[..]);
        noise
    }

    #[test]
    fn a_file_is_freed_in_small_steps() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&noise(5 * STEP_BYTES / 2)).unwrap();
        file.sync_all().unwrap();
        let lengths = lengths_while_shrinking(&file);
        assert!(lengths.windows(2).all(|pair| pair[0] - pair[1] <= STEP_BYTES), "{lengths:?}");
        assert_eq!(lengths.last(), Some(&0));
    }

    #[test]
    fn holes_take_no_steps() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&noise(1 << 16)).unwrap();
        file.set_len(1 << 36).unwrap();
        assert!(lengths_while_shrinking(&file).len() <= 2);
    }

    #[test]
    fn a_file_that_has_a_name_is_left_alone() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(&noise(1 << 16)).unwrap();
        assert_eq!(lengths_while_shrinking(file.as_file()), [1 << 16]);
    }
}
