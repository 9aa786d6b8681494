//! Tells the incarnations' folders that this warden found or made from those that an administrator
//! has put in their place since, by moving a folder or by mounting a volume.
//!
//! Rule: the machine decides about the folders that it knows, by their numbers. Another folder
//! under such a number may hold the site's only share, so no decision is carried out on it.

use crate::{Folder, machine::Action};
use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

/// What stays the same for as long as a folder exists, whatever is written in it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Inode {
    device: u64,
    number: u64,
    /// File systems use numbers again.
    created: Option<SystemTime>,
}

impl Inode {
    pub fn at(path: &Path) -> Option<Self> {
        let about = fs::symlink_metadata(path).ok()?;
        Some(Self { device: about.dev(), number: about.ino(), created: about.created().ok() })
    }
}

pub(super) struct Inventory {
    folder: Folder,
    known: BTreeMap<PathBuf, Inode>,
}

impl Inventory {
    /// One that knows no folder.
    pub fn empty(folder: &Folder) -> Self {
        Self { folder: folder.clone(), known: BTreeMap::new() }
    }

    /// One that knows all that are there now.
    pub fn take(folder: &Folder) -> Self {
        let mut inventory = Self::empty(folder);
        folder.numbers().into_iter().for_each(|number| inventory.add(number));
        inventory
    }

    /// Notes the folders of an incarnation, and forgets any that are gone.
    pub fn add(&mut self, number: u64) {
        self.known.retain(|path, _| !path.try_exists().is_ok_and(|exists| !exists));
        for path in self.paths(number) {
            self.known.extend(Inode::at(&path).map(|inode| (path, inode)));
        }
    }

    /// Whether the machine chose `action` without knowing what is on the disk. While no process
    /// runs, looking again costs nothing, and so any unknown folder counts.
    pub fn contradicts(&self, action: Action, is_idle: bool) -> bool {
        match action {
            Action::Start { .. } if is_idle => {
                self.folder.numbers().into_iter().any(|number| self.is_unknown(number))
            }
            Action::Start { number, .. }
            | Action::EraseSecrets(number)
            | Action::DeleteData(number) => self.is_unknown(number),
            _ => false,
        }
    }

    pub fn inode_of(&self, path: &Path) -> Option<Inode> {
        self.known.get(path).copied()
    }

    pub fn knows(&self, number: u64) -> bool {
        self.paths(number).iter().any(|path| self.known.contains_key(path))
    }

    fn is_unknown(&self, number: u64) -> bool {
        let differs =
            |path: &PathBuf| Inode::at(path).is_some_and(|now| self.known.get(path) != Some(&now));
        self.paths(number).iter().any(differs)
    }

    fn paths(&self, number: u64) -> [PathBuf; 2] {
        [self.folder.secrets_of(number), self.folder.data_of(number)]
    }
}
