//! An image of the whole trie, and an append-only file of the versions since, each checksummed.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::Path;
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use borsh::BorshDeserialize;
use septet_zone::trie::{Changes, Hash, Trie};

use crate::{Store, Workload};

pub struct Journal(File);

impl Store for Journal {
    fn create(folder: &Path, trie: &Trie) -> Result<Journal> {
        write_image(&folder.join("image"), trie, usize::MAX)?;
        Ok(Journal(File::create(folder.join("journal"))?))
    }

    fn commit(&mut self, changes: &Changes) -> Result<()> {
        let version = borsh::to_vec(changes)?;
        self.0.write_all(&borsh::to_vec(&(blake3::hash(&version).as_bytes(), version))?)?;
        Ok(self.0.sync_data()?)
    }

    fn load(folder: &Path) -> Result<Trie> {
        let start = Instant::now();
        let image = Trie::read_from(BufReader::new(File::open(folder.join("image"))?))?;
        println!("  the image: {:.1?}", start.elapsed());
        let journal = fs::read(folder.join("journal"))?;
        let (mut rest, mut versions) = (journal.as_slice(), Vec::new());
        while !rest.is_empty() {
            let (checksum, version) = <(Hash, Vec<u8>)>::deserialize(&mut rest)?;
            ensure!(blake3::hash(&version) == checksum, "a damaged version");
            versions.push(Changes::try_from_slice(&version)?);
        }
        let trie = image.apply(&versions.iter().flat_map(Changes::clone).collect());
        if std::env::var_os("REPLAY_ONE_BY_ONE").is_some() {
            let start = Instant::now();
            versions.iter().fold(image, |trie, changes| trie.apply(changes));
            println!("  replay one by one, on top of the total: {:.1?}", start.elapsed());
        }
        Ok(trie)
    }
}

/// What writing the next image does to commits, if it is synced once or as it goes.
pub fn measure_beside_image(folder: &Path, workload: &mut Workload) -> Result<()> {
    let mut journal = Journal(File::create(folder.join("journal"))?);
    for (manner, sync_bytes) in [("at its end", usize::MAX), ("every 8 MiB", 8 << 20)].repeat(3) {
        let (path, trie, start) = (folder.join("next"), workload.trie.clone(), Instant::now());
        let writer = thread::spawn(move || write_image(&path, &trie, sync_bytes));
        let latencies = workload.commit_while(&mut journal, 20, |_| !writer.is_finished())?;
        writer.join().expect("the writer does not panic")?;
        println!("beside an image synced {manner} ({:.1?}): {latencies}", start.elapsed());
        fs::remove_file(folder.join("next"))?;
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

fn write_image(path: &Path, trie: &Trie, sync_bytes: usize) -> io::Result<()> {
    let mut writer = Syncing { file: File::create(path)?, unsynced_bytes: 0, sync_bytes };
    trie.write_to(&mut writer)?;
    writer.flush()
}

struct Syncing {
    file: File,
    unsynced_bytes: usize,
    sync_bytes: usize,
}

impl Write for Syncing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= self.sync_bytes {
            self.flush()?;
        }
        self.file.write(bytes).inspect(|count| self.unsynced_bytes += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.sync_data()
    }
}
