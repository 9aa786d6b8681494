//! A site's disk: a tree of files and directories, with a page cache in front of it.
//!
//! It promises no more than POSIX does. After a loss of power a file may hold any part of a write
//! that was not flushed, and a directory any of the changes to its entries that were not flushed.

use crate::zone::Dice;
use commonware_runtime::BlobVersion;
use commonware_utils::sync::Mutex;
use rand::RngExt;
use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::Arc,
};

const SECTOR_BYTES: usize = 512;

pub type Inode<T> = Arc<Mutex<T>>;

/// Paths are relative to its root, such as `secrets/2/identity`.
#[derive(Default)]
pub struct Disk(Inode<Dir>);

#[derive(Clone)]
pub enum Node {
    File(Inode<File>),
    Dir(Inode<Dir>),
}

#[derive(Default)]
pub struct Dir {
    cached: BTreeMap<String, Node>,
    durable: BTreeMap<String, Node>,
    unflushed: Vec<Relink>,
}

/// An atomic change to a directory: a creation, a removal or a rename.
struct Relink {
    from: Option<String>,
    to: Option<(String, Node)>,
}

#[derive(Default)]
pub struct File {
    /// What the runtime keeps in a blob's header.
    pub version: BlobVersion,
    pub is_open: bool,
    /// What a read sees.
    pub cached: Vec<u8>,
    durable: Vec<u8>,
    /// Each with its number.
    unflushed: Vec<(u64, Edit)>,
    pub edits: u64,
}

pub enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
}

/// What becomes of the data when a flush reports an error. File systems differ in this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlushFailure {
    /// The data stays dirty, and the next flush writes it.
    Retried,
    /// The data is dropped from the cache too.
    Dropped,
    /// The data is marked clean: reads see it, but no flush ever writes it. Linux's ext4 does this.
    OnlyCached,
}

impl FlushFailure {
    pub const ALL: [Self; 3] = [Self::Retried, Self::Dropped, Self::OnlyCached];
}

impl Edit {
    fn apply(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Write(offset, data) => {
                bytes.resize(bytes.len().max(offset + data.len()), 0);
                bytes[*offset..][..data.len()].copy_from_slice(data);
            }
            Self::Resize(length) => bytes.resize(*length, 0),
        }
    }

    /// What reaches the disk if the power fails.
    fn torn(self, dice: &mut Dice) -> Vec<Self> {
        match (self, dice.random_range(0..5)) {
            (_, 0..2) => Vec::new(),
            (Self::Write(offset, mut data), 2) => {
                tracing::info!("a write is torn");
                data.truncate(dice.random_range(0..=data.len()));
                vec![Self::Write(offset, data)]
            }
            (Self::Write(offset, data), 3) => {
                tracing::info!("a write is torn");
                let sectors = data.chunks(SECTOR_BYTES).zip((offset..).step_by(SECTOR_BYTES));
                let kept = sectors.filter(|_| dice.random());
                kept.map(|(sector, at)| Self::Write(at, sector.into())).collect()
            }
            (whole, _) => vec![whole],
        }
    }
}

impl File {
    pub fn edit(&mut self, edit: Edit) {
        edit.apply(&mut self.cached);
        self.edits += 1;
        self.unflushed.push((self.edits, edit));
    }

    /// Makes the edits up to number `last` durable.
    pub fn flush(&mut self, last: u64) {
        for (_, edit) in self.unflushed.extract_if(.., |edit| edit.0 <= last) {
            edit.apply(&mut self.durable);
        }
    }

    pub fn fail_flush(&mut self, failure: FlushFailure) {
        if failure != FlushFailure::Retried {
            self.unflushed.clear();
        }
        if failure == FlushFailure::Dropped {
            self.drop_cache();
        }
    }

    /// What a read sees that bypasses the cache, and so first writes back the dirty pages.
    pub fn uncached(&self) -> Vec<u8> {
        let mut bytes = self.durable.clone();
        self.unflushed.iter().for_each(|(_, edit)| edit.apply(&mut bytes));
        bytes
    }

    fn drop_cache(&mut self) {
        self.cached = self.uncached();
    }

    fn holding(&self, bytes: &[u8]) -> Node {
        let (version, cached, durable) = (self.version, bytes.into(), bytes.into());
        Node::File(Mutex::new(Self { version, cached, durable, ..Self::default() }).into())
    }
}

impl Relink {
    fn apply(&self, entries: &mut BTreeMap<String, Node>) {
        self.from.iter().for_each(|name| drop(entries.remove(name)));
        entries.extend(self.to.clone());
    }
}

impl Dir {
    fn change(&mut self, relink: Relink) {
        relink.apply(&mut self.cached);
        self.unflushed.push(relink);
    }

    fn flush(&mut self) {
        self.unflushed.clear();
        self.durable = self.cached.clone();
    }

    fn holding(entries: BTreeMap<String, Node>) -> Inode<Self> {
        Mutex::new(Self { cached: entries.clone(), durable: entries, unflushed: Vec::new() }).into()
    }
}

impl Node {
    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::File(one), Self::File(other)) => Arc::ptr_eq(one, other),
            (Self::Dir(one), Self::Dir(other)) => Arc::ptr_eq(one, other),
            _ => false,
        }
    }

    /// A deep copy of what reads see now or, if `only_safe`, of what every crash would leave.
    fn copy(&self, only_safe: bool) -> Self {
        match self {
            Self::File(file) => {
                let file = file.lock();
                let safe = &file.durable[..file.durable.len().min(file.cached.len())];
                file.holding(if only_safe { safe } else { &file.cached })
            }
            Self::Dir(dir) => {
                let Dir { cached, durable, .. } = &*dir.lock();
                let is_safe = |name, node| durable.get(name).is_some_and(|kept| kept.is(node));
                let entries =
                    cached.iter().filter(|(name, node)| !only_safe || is_safe(*name, node));
                let copies = entries.map(|(name, node)| (name.clone(), node.copy(only_safe)));
                Self::Dir(Dir::holding(copies.collect()))
            }
        }
    }

    pub fn flush_all(&self) {
        match self {
            Self::File(file) => file.lock().flush(u64::MAX),
            Self::Dir(dir) => {
                let mut dir = dir.lock();
                dir.flush();
                dir.cached.values().for_each(Self::flush_all);
            }
        }
    }

    fn lose_power(&self, dice: &mut Option<&mut Dice>) {
        match self {
            Self::File(file) => {
                let file = &mut *file.lock();
                for (_, edit) in std::mem::take(&mut file.unflushed) {
                    tracing::info!("a write was not flushed");
                    let parts = dice.as_mut().map(|dice| edit.torn(dice)).unwrap_or_default();
                    parts.iter().for_each(|part| part.apply(&mut file.durable));
                }
                file.drop_cache();
            }
            Self::Dir(dir) => {
                let dir = &mut *dir.lock();
                for relink in std::mem::take(&mut dir.unflushed) {
                    tracing::info!("a directory entry was not flushed");
                    if dice.as_mut().is_some_and(|dice| dice.random()) {
                        relink.apply(&mut dir.durable);
                    }
                }
                dir.cached = dir.durable.clone();
                dir.cached.values().for_each(|node| node.lose_power(dice));
            }
        }
    }
}

/// A path's directory, and its last part.
pub fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

impl Disk {
    pub fn node(&self, path: &str) -> io::Result<Node> {
        if path.is_empty() {
            return Ok(Node::Dir(self.0.clone()));
        }
        let (dir, name) = split(path);
        self.dir(dir)?.lock().cached.get(name).cloned().ok_or(ErrorKind::NotFound.into())
    }

    pub fn file(&self, path: &str) -> io::Result<Inode<File>> {
        match self.node(path)? {
            Node::File(file) => Ok(file),
            Node::Dir(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    fn dir(&self, path: &str) -> io::Result<Inode<Dir>> {
        match self.node(path)? {
            Node::Dir(dir) => Ok(dir),
            Node::File(_) => Err(ErrorKind::NotADirectory.into()),
        }
    }

    pub fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        Ok(self.dir(dir)?.lock().cached.keys().cloned().collect())
    }

    /// The numbers of the incarnations that have a folder in `dir`, rising.
    pub fn incarnations(&self, dir: &str) -> Vec<u64> {
        let names = self.list(dir).unwrap_or_default();
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
        numbers.sort_unstable();
        numbers
    }

    /// The paths of all files at or under `path`.
    pub fn files(&self, path: &str) -> Vec<String> {
        match self.list(path) {
            Ok(names) => names.iter().flat_map(|n| self.files(&format!("{path}/{n}"))).collect(),
            Err(_) => self.file(path).iter().map(|_| path.into()).collect(),
        }
    }

    pub fn link(&self, path: &str, node: Node) -> io::Result<()> {
        let (dir, name) = split(path);
        self.dir(dir)?.lock().change(Relink { from: None, to: Some((name.into(), node)) });
        Ok(())
    }

    /// Renames `from` within its directory, or removes it.
    pub fn relink(&self, from: &str, to: Option<&str>) -> io::Result<()> {
        let (node, (dir, name)) = (self.node(from)?, split(from));
        let to = to.map(|to| (split(to).1.into(), node));
        self.dir(dir)?.lock().change(Relink { from: Some(name.into()), to });
        Ok(())
    }

    pub fn flush_dir(&self, path: &str) -> io::Result<()> {
        self.dir(path).map(|dir| dir.lock().flush())
    }

    /// With `dice`, any part of what was not flushed may reach the disk. Without, none does.
    pub fn lose_power(&self, mut dice: Option<&mut Dice>) {
        Node::Dir(self.0.clone()).lose_power(&mut dice);
    }

    /// A copy of what reads see now at `path`.
    pub fn backup(&self, path: &str) -> Option<Node> {
        self.node(path).ok().map(|node| node.copy(false))
    }

    /// Puts `backup` at `path`, or nothing, durably and behind the back of the site's processes.
    pub fn restore(&self, path: &str, backup: Option<Node>) {
        let _absent = match backup {
            Some(node) => self.link(path, node),
            None => self.relink(path, None),
        };
        let _absent = self.flush_dir(split(path).0);
    }

    /// A disk with what every possible crash would leave of this one's folder `name`.
    pub fn safe_part(&self, name: &str) -> Self {
        let copy = self.node(name).map(|node| (name.into(), node.copy(true)));
        Self(Dir::holding(copy.into_iter().collect()))
    }

    /// Whether every possible crash would leave a file in the directory `path` that has `bytes` in it.
    pub fn safely_holds(&self, path: &str, bytes: &[u8]) -> bool {
        let holds = |path: &String| {
            let Ok(file) = self.file(path) else { return false };
            let file = file.lock();
            let safe = &file.durable[..file.durable.len().min(file.cached.len())];
            safe.windows(bytes.len()).rev().any(|part| part == bytes)
        };
        self.files(path).iter().rev().filter(|path| self.is_safely_linked(path)).any(holds)
    }

    fn is_safely_linked(&self, path: &str) -> bool {
        let (dir, name) = split(path);
        let durable = self.dir(dir).ok().and_then(|dir| dir.lock().durable.get(name).cloned());
        let is_linked = durable.zip(self.node(path).ok()).is_some_and(|(kept, now)| kept.is(&now));
        is_linked && (dir.is_empty() || self.is_safely_linked(dir))
    }

    /// Flips one bit of a file, unless it is empty.
    pub fn flip_bit(&self, path: &str, dice: &mut Dice) {
        let Ok(file) = self.file(path) else { return };
        let mut file = file.lock();
        if !file.durable.is_empty() {
            let at = dice.random_range(0..file.durable.len());
            file.durable[at] ^= 1 << dice.random_range(0..8);
            file.drop_cache();
        }
    }
}
