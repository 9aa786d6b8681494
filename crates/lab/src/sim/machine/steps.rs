//! A process's calls to its disk. Each call that changes the disk is a *step*, at which the
//! machine can crash, the disk can be full, or a flush can fail.

use super::{
    Life, Machine, WARDEN,
    disk::{Disk, Edit, File, Inode, Node, split},
};
use nix::errno::Errno;
use rand::RngExt;
use septet_replica::files::{FileSystem, WritableFile};
use std::{
    io::{self, ErrorKind},
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Op {
    Create,
    Write,
    Truncate,
    Flush,
    FlushDir,
    Rename,
    Delete,
}

/// Is told of each step before it is taken, and may change any machine's condition.
pub trait Trigger: Send + Sync {
    fn before(&self, machine: &Machine, op: Op, path: &str);
}

/// A step that removed or overwrote something, for the checker of deletions.
pub struct Deletion {
    pub path: String,
    /// The incarnation that took the step, or 0 for the warden.
    pub by: u64,
    /// What every crash would have left of the data folders, before the step and after it.
    pub data: [Disk; 2],
}

impl Op {
    pub fn needs_room(self) -> bool {
        matches!(self, Self::Create | Self::Write)
    }

    pub fn is_flush(self) -> bool {
        matches!(self, Self::Flush | Self::FlushDir)
    }
}

impl Life {
    fn disk(&self) -> &Disk {
        &self.machine.disk
    }

    /// Whether the step may be taken. A process that has died takes none.
    fn step(&self, op: Op, path: &str) -> io::Result<()> {
        let trigger = self.machine.condition.lock().trigger.clone();
        if let Some(trigger) = trigger.filter(|_| !self.is_dead()) {
            trigger.before(&self.machine, op, path);
        }
        if self.is_dead() {
            return Err(ErrorKind::Interrupted.into());
        }
        tracing::trace!(target: "septet_lab::disk", "{op:?} {path}");
        self.machine.record(&[&[op as u8], path.as_bytes()].concat());
        let (now, condition) = (self.machine.time.now(), self.machine.condition.lock());
        let error = if op.needs_room() && now < condition.full_until {
            tracing::info!(path, "a write finds the disk full");
            Errno::ENOSPC
        } else if op.is_flush() && now < condition.failing_until {
            tracing::info!(path, failure = ?condition.flush_failure, "a flush fails");
            Errno::EIO
        } else {
            return Ok(());
        };
        self.has_met_disk_error.store(true, Relaxed);
        Err(error.into())
    }

    /// Takes a step that destroys something.
    fn destroy<T>(&self, op: Op, path: &str, work: impl FnOnce() -> T) -> io::Result<T> {
        self.step(op, path).map(|()| self.witness(path, work))
    }

    /// Does `work`, which destroys `path`, and keeps the evidence if the checker wants it.
    fn witness<T>(&self, path: &str, work: impl FnOnce() -> T) -> T {
        let is_watched = crate::sim::check::is_watched(path, self.incarnation);
        let before = is_watched.then(|| self.disk().safe_part("data"));
        let done = work();
        if let Some(before) = before {
            let data = [before, self.disk().safe_part("data")];
            let deletion = Deletion { path: path.into(), by: self.incarnation, data };
            self.machine.condition.lock().deletions.push(deletion);
        }
        done
    }

    pub fn make_dirs(&self, path: &str) -> io::Result<()> {
        if self.disk().node(path).is_ok() {
            return Ok(());
        }
        self.make_dirs(split(path).0)?;
        self.step(Op::Create, path)?;
        self.disk().link(path, Node::Dir(Inode::default()))
    }

    pub fn make_file(&self, path: &str) -> io::Result<Inode<File>> {
        if self.disk().node(path).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.step(Op::Create, path)?;
        let file = Inode::<File>::default();
        self.disk().link(path, Node::File(file.clone())).map(|()| file)
    }

    /// Gives a file a second name.
    pub fn link(&self, file: Inode<File>, path: &str) -> io::Result<()> {
        self.step(Op::Create, path)?;
        self.disk().link(path, Node::File(file))
    }

    pub fn sync_dir(&self, path: &str) -> io::Result<()> {
        self.step(Op::FlushDir, path)?;
        self.disk().flush_dir(path)
    }

    /// What the runtime does at its start: it flushes all that earlier runs left in `dir`.
    pub fn sync_all(&self, dir: &str) -> io::Result<()> {
        self.step(Op::FlushDir, dir)?;
        self.disk().node(dir).map(|dir| dir.flush_all())
    }

    /// Removes a file, or a directory and all in it, entry by entry. Nothing is flushed.
    pub fn remove_all(&self, path: &str) -> io::Result<()> {
        self.disk().node(path)?;
        for name in self.disk().list(path).unwrap_or_default() {
            self.remove_all(&format!("{path}/{name}"))?;
        }
        self.destroy(Op::Delete, path, || self.disk().relink(path, None))?
    }

    pub fn handle(self: &Arc<Self>, path: &str) -> io::Result<Handle> {
        let file = self.disk().file(path)?;
        Ok(Handle { life: self.clone(), path: path.into(), file, offset: 0 })
    }
}

/// An open file.
pub struct Handle {
    pub life: Arc<Life>,
    pub path: String,
    pub file: Inode<File>,
    offset: usize,
}

impl Handle {
    /// On a full disk a part of `data` may be written all the same.
    pub fn write_at(&self, offset: usize, mut data: Vec<u8>) -> io::Result<()> {
        let outcome = self.life.step(Op::Write, &self.path);
        if self.life.is_dead() {
            return outcome;
        }
        if outcome.is_err() {
            data.truncate(self.life.machine.condition.lock().dice.random_range(0..=data.len()));
        }
        self.life.machine.record(&offset.to_le_bytes());
        self.life.machine.record(&data);
        let write = || self.file.lock().edit(Edit::Write(offset, data));
        // The warden writes only to overwrite secrets.
        if self.life.incarnation == WARDEN {
            self.life.witness(&self.path, write)
        } else {
            write()
        }
        outcome
    }

    pub fn resize(&self, length: usize) -> io::Result<()> {
        self.life.machine.record(&length.to_le_bytes());
        self.life.destroy(Op::Truncate, &self.path, || self.file.lock().edit(Edit::Resize(length)))
    }

    /// Gives the number of the last edit that this flush covers.
    pub fn begin_flush(&self) -> io::Result<u64> {
        let outcome = self.life.step(Op::Flush, &self.path);
        let mut file = self.file.lock();
        if outcome.is_err() && !self.life.is_dead() {
            file.fail_flush(self.life.machine.condition.lock().flush_failure);
        }
        outcome.map(|()| file.edits)
    }
}

impl WritableFile for Handle {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.lock().cached.len() as u64)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_at(self.offset, bytes.into()).map(|()| self.offset += bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.begin_flush().map(|last| self.file.lock().flush(last))
    }
}

/// The disk as one process's vault and stamp use it. These calls take no simulated time.
pub struct Files(pub Arc<Life>);

fn text(path: &Path) -> &str {
    path.to_str().expect("the simulator's paths are ASCII")
}

impl FileSystem for Files {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.0.make_dirs(text(path))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.0.disk().list(text(dir))
    }

    fn flush_dir(&self, dir: &Path) -> io::Result<()> {
        self.0.sync_dir(text(dir))
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        Ok(self.0.disk().file(text(path))?.lock().cached.clone())
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        self.0.make_file(text(path))?;
        self.open(path)
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        Ok(Box::new(self.0.handle(text(path))?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let (life, from) = (&self.0, text(from));
        life.destroy(Op::Rename, from, || life.disk().relink(from, Some(text(to))))?
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.0.remove_all(text(path))
    }
}
