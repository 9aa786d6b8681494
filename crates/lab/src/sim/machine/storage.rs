//! The runtime's storage on the simulated disk. It takes the steps that the real runtime takes:
//! a partition is a directory in the incarnation's data folder, and a blob is a file in it.

use super::{
    Host, Life, Machine,
    disk::{File, Inode, split},
    steps,
};
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};
use septet_follower::store::{DataFolder, ReadOnlyFile};
use std::{io, ops::RangeInclusive, sync::Arc};

impl Life {
    fn partition(&self, partition: &str) -> String {
        format!("data/{}/{partition}", self.incarnation)
    }

    /// The data folders of the site's other incarnations, newest first.
    pub fn other_folders(&self) -> Vec<Arc<dyn DataFolder>> {
        let numbers = self.machine.disk.incarnations("data").into_iter().rev();
        let others = numbers.filter(|number| *number != self.incarnation);
        others.map(|number| Arc::new(OtherFolder(self.machine.clone(), number)) as _).collect()
    }

    /// Gives `outcome` to a process that is alive. One that has died at this step never returns.
    async fn survive<T>(&self, outcome: io::Result<T>) -> Result<T, Error> {
        if self.is_dead() {
            std::future::pending::<()>().await;
        }
        Ok(outcome?)
    }

    fn create_blob(&self, path: &str, version: BlobVersion) -> io::Result<()> {
        let (partition, disk) = (split(path).0, &self.machine.disk);
        let is_first = disk.list(partition).unwrap_or_default().is_empty();
        self.make_dirs(partition)?;
        self.make_file(path)?.lock().version = version;
        self.sync_dir(partition)?;
        // The real runtime flushes the parent every time, but only the first time is a new step.
        if is_first { self.sync_dir(split(partition).0) } else { Ok(()) }
    }
}

impl Storage for Host {
    type Blob = OpenBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenBlob, u64, BlobVersion), Error> {
        let (life, name) = (&self.life, hex::encode(name));
        let path = format!("{}/{name}", life.partition(partition));
        if life.machine.disk.node(&path).is_err() {
            life.survive(life.create_blob(&path, *versions.end())).await?;
        }
        let handle = life.handle(&path)?;
        let mut file = handle.file.lock();
        let (size, version) = (file.cached.len() as u64, file.version);
        if !versions.contains(&version) {
            return Err(Error::BlobVersionMismatch { expected: versions, found: version });
        }
        if std::mem::replace(&mut file.is_open, true) {
            return Err(Error::BlobAlreadyOpen(partition.into(), name));
        }
        drop(file);
        let condition = life.machine.condition.lock();
        let writes_left_out = match partition {
            "steps" if condition.flushes_late => 1,
            _ if condition.never_flushed.is_some_and(|it| partition.starts_with(it)) => u64::MAX,
            _ => 0,
        };
        Ok((OpenBlob { handle, writes_left_out }, size, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let (life, dir) = (&self.life, self.life.partition(partition));
        let (path, missing) = match name.map(hex::encode) {
            Some(name) => (format!("{dir}/{name}"), Error::BlobMissing(partition.into(), name)),
            None => (dir, Error::PartitionMissing(partition.into())),
        };
        life.machine.disk.node(&path).map_err(|_| missing)?;
        life.survive(life.remove_all(&path).and_then(|()| life.sync_dir(split(&path).0))).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let names = self.life.machine.disk.list(&self.life.partition(partition));
        let names = names.map_err(|_| Error::PartitionMissing(partition.into()))?;
        Ok(names.iter().filter_map(|name| hex::decode(name).ok()).collect())
    }
}

/// The data folder of the incarnation with this number, as its successor reads it.
struct OtherFolder(Arc<Machine>, u64);

impl DataFolder for OtherFolder {
    fn name(&self) -> String {
        format!("data/{}", self.1)
    }

    fn open_files(&self, partition: &str) -> Vec<(String, Box<dyn ReadOnlyFile>)> {
        let (disk, dir) = (&self.0.disk, format!("{}/{partition}", self.name()));
        let open = |name: String| {
            let file = disk.file(&format!("{dir}/{name}")).ok()?;
            Some((name, Box::new(OtherFile(file)) as _))
        };
        disk.list(&dir).unwrap_or_default().into_iter().filter_map(open).collect()
    }
}

struct OtherFile(Inode<File>);

impl ReadOnlyFile for OtherFile {
    fn size(&self) -> u64 {
        self.0.lock().cached.len() as u64
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.0.lock();
        io::Read::read_exact(&mut file.cached.get(offset as usize..).unwrap_or_default(), buffer)
    }
}

pub struct OpenBlob {
    handle: steps::Handle,
    /// A planted bug: each flush leaves out so many of the last writes.
    writes_left_out: u64,
}

impl Drop for OpenBlob {
    fn drop(&mut self) {
        self.handle.file.lock().is_open = false;
    }
}

impl Blob for OpenBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn read_at(&self, offset: u64, len: usize, how: ReadOptions) -> Result<IoBufsMut, Error> {
        let (file, range) = (self.handle.file.lock(), offset as usize..offset as usize + len);
        let cached = file.cached.get(range.clone()).ok_or(Error::BlobInsufficientLength)?;
        if !how.contains(ReadOptions::DONT_CACHE) {
            return Ok(Vec::from(cached).into());
        }
        // What a failed flush has left only in the cache reads as a hole.
        let mut uncached = file.uncached();
        uncached.resize(file.cached.len(), 0);
        Ok(Vec::from(&uncached[range]).into())
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let data = bufs.into().coalesce().as_ref().to_vec();
        self.handle.life.survive(self.handle.write_at(offset as usize, data)).await?;
        if options.contains(WriteOptions::SYNC) {
            self.sync().await?;
        }
        Ok(())
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.handle.life.survive(self.handle.resize(len as usize)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        let life = &self.handle.life;
        let last = life.survive(self.handle.begin_flush()).await?;
        life.machine.flush().await;
        self.handle.file.lock().flush(last.saturating_sub(self.writes_left_out));
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
