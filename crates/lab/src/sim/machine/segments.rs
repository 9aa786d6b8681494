//! The segments of a zone on the simulated disk. These are the steps that the real warden takes for
//! its replica.

use super::{Life, steps::Files};
use bytes::Bytes;
use rand::RngExt;
use septet_follower::store::SegmentFiles;
use septet_ledger::handover::segment_file_name;
use septet_replica::files::FileSystem;
use std::{collections::BTreeSet, io, ops::RangeInclusive, sync::Arc};

const ROOT: &str = "data/segments";

/// One incarnation's links.
pub struct Links {
    life: Arc<Life>,
    own: String,
}

impl Links {
    pub fn new(life: Arc<Life>) -> Self {
        Self { own: format!("{ROOT}/{}", life.incarnation), life }
    }

    fn path(&self, name: u64) -> String {
        format!("{}/{}", self.own, segment_file_name(name))
    }
}

impl SegmentFiles for Links {
    fn open(&self, name: u64) -> io::Result<Bytes> {
        let (disk, path) = (&self.life.machine.disk, self.path(name));
        if disk.node(&path).is_err()
            && let Some(other) =
                disk.files(ROOT).iter().find(|it| it.ends_with(&segment_file_name(name)))
        {
            tracing::info!("a segment is taken over");
            self.life.make_dirs(&self.own)?;
            self.life.link(disk.file(other)?, &path)?;
        }
        Ok(disk.file(&path)?.lock().cached.clone().into())
    }

    fn names_of(&self, incarnations: RangeInclusive<u64>) -> BTreeSet<u64> {
        let name = |path: &String| {
            let (folder, file) = path.strip_prefix(ROOT)?.strip_prefix('/')?.split_once('/')?;
            folder.parse::<u64>().ok().filter(|it| incarnations.contains(it))?;
            u64::from_str_radix(file, 16).ok()
        };
        self.life.machine.disk.files(ROOT).iter().filter_map(name).collect()
    }

    fn can_write(&self) -> bool {
        true
    }

    fn write(&self, bytes: &[u8]) -> io::Result<u64> {
        self.life.make_dirs(&self.own)?;
        let (files, name) =
            (Files(self.life.clone()), self.life.machine.condition.lock().dice.random());
        let (path, draft) = (self.path(name), self.path(name) + ".draft");
        let write = || {
            let mut file = files.create(draft.as_ref())?;
            file.write(bytes)?;
            file.flush()?;
            files.rename(draft.as_ref(), path.as_ref())
        };
        write().map(|()| name).inspect_err(|_| drop(self.life.remove_all(&draft)))
    }

    fn list(&self) -> io::Result<Vec<u64>> {
        let Ok(entries) = self.life.machine.disk.list(&self.own) else { return Ok(Vec::new()) };
        let mut names = Vec::new();
        for entry in entries {
            match u64::from_str_radix(&entry, 16) {
                Ok(name) => names.push(name),
                Err(_) => drop(self.life.remove_all(&format!("{}/{entry}", self.own))),
            }
        }
        [&self.own, ROOT, "data"].into_iter().try_for_each(|dir| self.life.sync_dir(dir))?;
        Ok(names)
    }

    fn remove(&self, name: u64) -> io::Result<()> {
        self.life.remove_all(&self.path(name))
    }
}
