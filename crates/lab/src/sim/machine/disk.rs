//! An incarnation's data folder. It keeps no more of a write than the runtime's contract does:
//! after a loss of power, any part of one that was not flushed.

use super::{Host, Machine};
use crate::zone::Dice;
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};
use commonware_utils::sync::Mutex;
use rand::RngExt;
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

const SECTOR_BYTES: usize = 512;

type Folder = BTreeMap<Vec<u8>, Arc<Mutex<File>>>;

#[derive(Default)]
pub struct Disk(Mutex<BTreeMap<String, Folder>>);

#[derive(Default)]
struct File {
    version: BlobVersion,
    is_open: bool,
    /// What a read sees.
    cached: Vec<u8>,
    durable: Vec<u8>,
    /// Each with its number.
    unflushed: Vec<(u64, Edit)>,
    edits: u64,
}

enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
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
    fn edit(&mut self, edit: Edit) {
        edit.apply(&mut self.cached);
        self.edits += 1;
        self.unflushed.push((self.edits, edit));
    }

    fn flush(&mut self, last: u64) {
        for (_, edit) in self.unflushed.extract_if(.., |edit| edit.0 <= last) {
            edit.apply(&mut self.durable);
        }
    }
}

impl Disk {
    /// A copy of the folders that are `wanted`, as they read now.
    pub fn copy(&self, wanted: impl Fn(&str) -> bool) -> Self {
        let copy_file = |(name, file): (&Vec<u8>, &Arc<Mutex<File>>)| {
            let File { version, cached, .. } = &*file.lock();
            let (version, cached, durable) = (*version, cached.clone(), cached.clone());
            (name.clone(), Mutex::new(File { version, cached, durable, ..File::default() }).into())
        };
        let folders = self.0.lock();
        let wanted = folders.iter().filter(|(name, _)| wanted(name));
        let copies =
            wanted.map(|(name, files)| (name.clone(), files.iter().map(copy_file).collect()));
        Self(Mutex::new(copies.collect()))
    }

    /// Puts those of `old` in place of the folders that are `chosen`.
    pub fn restore(&self, old: &Self, chosen: impl Fn(&str) -> bool) {
        let mut folders = self.0.lock();
        folders.retain(|name, _| !chosen(name));
        folders.extend(old.copy(chosen).0.into_inner());
    }

    /// The runtime does this when a process starts.
    pub fn flush(&self) {
        self.each_file(|file| file.flush(u64::MAX));
    }

    pub fn lose_power(&self, dice: &mut Dice) {
        self.each_file(|file| {
            for (_, edit) in std::mem::take(&mut file.unflushed) {
                tracing::info!("a write was not flushed");
                edit.torn(dice).iter().for_each(|part| part.apply(&mut file.durable));
            }
            file.cached = file.durable.clone();
        });
    }

    fn each_file(&self, mut work: impl FnMut(&mut File)) {
        self.0.lock().values().flat_map(Folder::values).for_each(|file| work(&mut file.lock()));
    }
}

impl Storage for Host {
    type Blob = OpenFile;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenFile, u64, BlobVersion), Error> {
        let new = || Mutex::new(File { version: *versions.end(), ..File::default() }).into();
        let mut folders = self.life.disk.0.lock();
        let folder = folders.entry(partition.into()).or_default();
        let shared = folder.entry(name.into()).or_insert_with(new).clone();
        let mut file = shared.lock();
        if !versions.contains(&file.version) {
            return Err(Error::BlobVersionMismatch { expected: versions, found: file.version });
        }
        if std::mem::replace(&mut file.is_open, true) {
            return Err(Error::BlobAlreadyOpen(partition.into(), hex::encode(name)));
        }
        let machine = self.life.machine.clone();
        let flushes_late = partition == "steps" && machine.condition.lock().flushes_late;
        let open = OpenFile { file: shared.clone(), machine, flushes_late };
        Ok((open, file.cached.len() as u64, file.version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let mut folders = self.life.disk.0.lock();
        let missing = || Error::PartitionMissing(partition.into());
        let Some(name) = name else {
            return folders.remove(partition).map(drop).ok_or_else(missing);
        };
        let removed = folders.get_mut(partition).ok_or_else(missing)?.remove(name);
        removed.map(drop).ok_or_else(|| Error::BlobMissing(partition.into(), hex::encode(name)))
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let names = self.life.disk.0.lock().get(partition).map(|f| f.keys().cloned().collect());
        names.ok_or_else(|| Error::PartitionMissing(partition.into()))
    }
}

pub struct OpenFile {
    file: Arc<Mutex<File>>,
    machine: Arc<Machine>,
    flushes_late: bool,
}

impl OpenFile {
    fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, Error> {
        let (file, offset) = (self.file.lock(), offset as usize);
        file.cached.get(offset..offset + length).map(Vec::from).ok_or(Error::BlobInsufficientLength)
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.file.lock().is_open = false;
    }
}

impl Blob for OpenFile {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        self.read(offset, len).map(IoBufsMut::from)
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let data = bufs.into().coalesce().as_ref().to_vec();
        self.file.lock().edit(Edit::Write(offset as usize, data));
        if options.contains(WriteOptions::SYNC) {
            self.sync().await?;
        }
        Ok(())
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.file.lock().edit(Edit::Resize(len as usize));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        let last = self.file.lock().edits.saturating_sub(self.flushes_late.into());
        self.machine.flush().await;
        self.file.lock().flush(last);
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
