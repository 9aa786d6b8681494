//! The warden's *notes*: small files that each keep one fact for its later runs.
//!
//! Rule: an error is never taken for a fact. A read gives present, absent or unknown. A write that fails
//! stays *owed*: reads give what it would have stored, and the warden repeats it until it succeeds.

use crate::{
    fault_points::{self, Step},
    files,
};
use anyhow::{Context, Result};
use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};
use tracing::warn;

/// So many reads must fail before a note is unknown.
const READS: usize = 3;

/// What a read of a note has shown.
#[derive(Debug)]
pub enum Reading {
    /// It has this text.
    Present(String),
    /// There is no such file.
    Absent,
    /// It cannot be read, and may be either.
    Unknown(anyhow::Error),
}

impl Reading {
    /// For a note whose presence only calls for more care.
    pub fn may_be_present(&self) -> bool {
        !matches!(self, Self::Absent)
    }

    /// Its text, if it is present. Fails if that is unknown.
    pub fn known(self) -> Result<Option<String>> {
        match self {
            Self::Present(text) => Ok(Some(text)),
            Self::Absent => Ok(None),
            Self::Unknown(error) => Err(error),
        }
    }
}

/// The writes that this process owes: a text for each file, or none if that is to be removed.
/// Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Notes(Arc<Mutex<BTreeMap<PathBuf, Option<String>>>>);

impl Notes {
    /// The note in this file.
    pub fn at(&self, path: PathBuf) -> Note {
        Note { notes: self.clone(), path }
    }

    /// Tries each owed write once more.
    pub fn repeat_writes(&self) {
        let owed = self.owed().clone();
        for (path, text) in owed {
            let _logged_before = self.at(path).settle(text);
        }
    }

    /// It is never held during I/O.
    fn owed(&self) -> MutexGuard<'_, BTreeMap<PathBuf, Option<String>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One note.
pub struct Note {
    notes: Notes,
    path: PathBuf,
}

impl Note {
    /// For messages.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// What this process has last wanted in it, or else what the disk has.
    pub fn read(&self) -> Reading {
        if let Some(owed) = self.notes.owed().get(&self.path).cloned() {
            return owed.map_or(Reading::Absent, Reading::Present);
        }
        let read = || match fault_points::before(Step::Read, &self.path)
            .and_then(|()| fs::read(&self.path))
        {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some),
        };
        match (1..READS).fold(read(), |last, _| last.or_else(|_| read())) {
            Ok(Some(bytes)) => Reading::Present(String::from_utf8_lossy(&bytes).into()),
            Ok(None) => Reading::Absent,
            Err(error) => Reading::Unknown(
                anyhow::Error::new(error).context(format!("cannot read {}", self.path.display())),
            ),
        }
    }

    /// For a warden. A failure is logged, and the write stays owed.
    pub fn write(&self, text: &str) {
        self.try_write(text).unwrap_or_else(|error| warn!("{error:#}; it is tried again"));
    }

    /// For a command, which repeats nothing.
    pub fn try_write(&self, text: &str) -> Result<()> {
        self.owe(Some(text.into()))
    }

    /// Makes an empty note present or absent. That takes no block, so even a full disk mostly has room.
    pub fn set(&self, is_present: bool) {
        match (self.read(), is_present) {
            (Reading::Present(_), true) | (Reading::Absent, false) => {}
            (_, true) => self.write(""),
            (_, false) => self.owe(None).unwrap_or_else(|it| warn!("{it:#}; it is tried again")),
        }
    }

    fn owe(&self, text: Option<String>) -> Result<()> {
        self.notes.owed().insert(self.path.clone(), text.clone());
        self.settle(text)
    }

    fn settle(&self, text: Option<String>) -> Result<()> {
        match &text {
            Some(text) => files::write(&self.path, text)?,
            None => self.remove()?,
        }
        self.notes.owed().retain(|path, owed| (path, &*owed) != (&self.path, &text));
        Ok(())
    }

    fn remove(&self) -> Result<()> {
        fault_points::before(Step::Write, &self.path)
            .and_then(|()| fs::remove_file(&self.path))
            .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
            .and_then(|()| files::sync_entry(&self.path))
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fault_points::Aim;
    use std::ops::Range;

    const LONGEST_FAULT: usize = 5;

    /// Makes, changes and removes a note while these steps fail. Gives the steps that it has taken.
    fn play(struck: Range<usize>) -> Vec<Step> {
        let (dir, notes, steps) = (tempfile::tempdir().unwrap(), Notes::default(), struck.clone());
        let aim = Aim::at(dir.path(), move |it| steps.contains(&it), |_, _| {});
        let note = notes.at(dir.path().join("note"));
        for wanted in [Some(""), Some("text"), None] {
            match wanted {
                Some("text") => note.write("text"),
                wanted => note.set(wanted.is_some()),
            }
            match note.read().known() {
                Ok(found) => assert_eq!(found.as_deref(), wanted, "{struck:?}"),
                Err(_) => assert!(struck.len() >= READS, "{struck:?}"),
            }
            (0..LONGEST_FAULT).for_each(|_| notes.repeat_writes());
            assert_eq!(fs::read_to_string(note.path()).ok().as_deref(), wanted, "{struck:?}");
            assert!(notes.owed().is_empty(), "{struck:?}");
        }
        aim.steps()
    }

    #[test]
    fn no_failed_read_write_or_flush_changes_what_a_note_says_and_the_disk_catches_up() {
        let survey = play(0..0);
        assert!([Step::Read, Step::Write, Step::Flush].iter().all(|it| survey.contains(it)));
        for first in 0..survey.len() {
            (1..=LONGEST_FAULT).for_each(|length| drop(play(first..first + length)));
        }
    }

    #[test]
    fn a_note_that_cannot_be_read_is_not_absent() {
        let dir = tempfile::tempdir().unwrap();
        let note = Notes::default().at(dir.path().join("note"));
        assert!(!note.read().may_be_present());
        std::os::unix::fs::symlink("note", note.path()).unwrap();
        assert!(note.read().may_be_present() && note.read().known().is_err());
    }
}
